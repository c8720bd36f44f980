//! WebRTC signaling through routers.

use blindcast_format::PeerId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PeerAddress;

/// An offer or answer with all of its candidates, in an encoding that only drivers interpret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionDescription(pub Bytes);

impl SessionDescription {
    /// Bytes. Routers discard longer descriptions.
    pub const MAX_LENGTH: usize = 2048;
}

/// Identifies an offer among those of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OfferId(pub u64);

/// Travels peer, router, optionally a second router, peer.
///
/// The first router replaces `from.id` with the ID of the authenticated session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignalMessage {
    pub from: PeerAddress,
    pub to: PeerAddress,
    pub offer: OfferId,
    pub body: SignalBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignalBody {
    Offer(SessionDescription),
    Answer(SessionDescription),
    /// The addressee is offline, accepts no direct connection, or is at its connection limit.
    Reject,
}

/// A peer that may have a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub address: PeerAddress,
    /// Measured uplink rate, or 0 if unknown.
    pub uplink_kbit_s: u32,
    /// Round-trip time to its gateway.
    pub rtt_ms: u16,
    /// False if data channels to this peer are known to fail.
    pub is_direct: bool,
    /// True for a source of last resort: a suspected holder or an archive node.
    pub is_fallback: bool,
}

impl Source {
    pub fn get_id(&self) -> PeerId {
        self.address.id
    }
}
