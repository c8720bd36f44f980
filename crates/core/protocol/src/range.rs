//! Reads of hot ciphertext over HTTPS, from the range endpoint of a router or of an edge.
//!
//! A viewer cannot prove its peer ID there, and it shows its capability to every tab. It therefore
//! also presents a token: a MAC of that capability under a key of the one server that it names. The
//! token grants what the capability grants, and ends with it (journal/range-endpoint.md).

use std::{fmt, sync::Arc, time::Duration};

use blindcast_format::{PeerId, Signable, Signed};
use serde::{Deserialize, Serialize};

use crate::{WallTime, capability::SignedCapability, transfer::Read};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RangeMessage {
    /// From a viewer, as one HTTP request. Its `request` is not reused on the connection.
    Read(Box<RangeRead>),
    /// From an edge to each of its routers. The reply is `Joined` or `JoinRefused`.
    Join(Box<Signed<EdgeClaims>>),
    Joined(RangeKey),
    /// Also ends the membership of an edge whose token has expired or has been revoked.
    JoinRefused {
        reason: String,
        /// The refusal rests on the sender's clock.
        is_expiry: bool,
    },
    /// From an edge to its routers, several times per second.
    Load(ServerLoad),
    /// Between routers: the load of the sender's own endpoint, or of one of its edges.
    Status(Box<ServerStatus>),
    /// From a router, with the header of a title for whose seeks it offers these edges. The viewer may connect to
    /// their URLs while it requests its tokens.
    Preconnect(Box<[(PeerId, Arc<str>)]>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeRead {
    pub token: RangeToken,
    pub read: Read,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RangeToken(pub [u8; 32]);

/// Creates and checks the tokens of one server. Routers derive it from the cluster secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct RangeKey([u8; 32]);

impl RangeKey {
    pub fn derive(cluster_secret: &[u8; 32], server: PeerId) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("blindcast v1 range key");
        Self(hasher.update(cluster_secret).update(&server.0).finalize().into())
    }

    pub fn create_token(&self, capability: &SignedCapability) -> RangeToken {
        let encoding = postcard::to_vec(capability).expect("a capability has an encoding");
        RangeToken(blake3::keyed_hash(&self.0, &encoding).into())
    }

    /// Compares in constant time.
    pub fn is_token_valid(&self, token: RangeToken, capability: &SignedCapability) -> bool {
        blake3::Hash::from(self.create_token(capability).0) == token.0
    }
}

impl fmt::Debug for RangeToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RangeToken(redacted)")
    }
}

impl fmt::Debug for RangeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RangeKey(redacted)")
    }
}

/// A server from which a viewer may read the blocks of the capability in the same `Located`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeOffer {
    pub server: PeerId,
    pub url: Arc<str>,
    pub token: RangeToken,
    pub is_edge: bool,
    /// The router's estimate of the viewer's round trip to the server.
    pub rtt: Duration,
    /// The payload rate of the server's uplink.
    pub bytes_per_s: u64,
    /// The expected wait of a read at that uplink.
    pub backlog: Duration,
    /// A seek leaves to data channels the bytes that they deliver within this time.
    pub peer_allowance: Duration,
}

/// The content of an edge's token, which the operator signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeClaims {
    /// Routers send viewers only here, so a stolen token attracts none.
    pub url: String,
    pub expires: WallTime,
}

impl Signable for EdgeClaims {
    const DOMAIN: &'static str = "blindcast v1 edge token";
}

pub fn format_edge_token(token: &Signed<EdgeClaims>) -> String {
    hex::encode(postcard::to_vec(token).expect("claims have an encoding"))
}

/// Returns `None` unless `text` is an edge's token with a valid signature.
pub fn parse_edge_token(text: &str) -> Option<Signed<EdgeClaims>> {
    let token: Signed<EdgeClaims> = postcard::from_bytes(&hex::decode(text.trim()).ok()?).ok()?;
    token.verify().is_ok().then_some(token)
}

/// A server's own figures. Those of an edge are not verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerLoad {
    pub uplink_bytes_per_s: u64,
    /// Time that the uplink needs for the admitted seeks, and for playback with a short buffer.
    pub backlog: Duration,
    pub connection_count: u64,
    pub cached_bytes: u64,
    /// Chunk bytes since the process started.
    pub sent_bytes: u64,
    pub filled_bytes: u64,
    pub refused_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    pub server: PeerId,
    pub url: Arc<str>,
    pub is_edge: bool,
    /// The round trip between the sender and the server.
    pub distance: Duration,
    pub load: ServerLoad,
}
