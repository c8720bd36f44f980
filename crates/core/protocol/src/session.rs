//! Authentication and liveness on a WebSocket between a peer and a router.
//!
//! A peer (tab, archive node, viewer or uploader) keeps sessions with two routers: its gateway and
//! a standby. Both deliver signaling and reads to it.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use blindcast_format::{
    ClusterId, Delegation, PeerId, PublicKey, RentalId, Signable, Signed, TicketId, TitleId,
    VerifiedTicket,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Timestamp, WallTime, archive::CommandPosition, nat::NatProfile};

/// Routers within this round trip of each other are at one site, and may fail together.
pub const MAX_SITE_RTT: Duration = Duration::from_millis(10);

/// Identifies a router across restarts and disk replacements. It is also its Raft node ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouterId(pub u16);

/// Where messages for a peer are routed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerAddress {
    pub id: PeerId,
    pub gateway: RouterId,
    pub standby: Option<RouterId>,
}

/// One of a peer's two sessions. The discriminant is its rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionSlot {
    Gateway,
    Standby,
}

impl PeerAddress {
    pub fn get_router(&self, slot: SessionSlot) -> Option<RouterId> {
        match slot {
            SessionSlot::Gateway => Some(self.gateway),
            SessionSlot::Standby => self.standby,
        }
    }

    /// Returns the address with which messages take the session with `router` if the peer has one.
    pub fn prefer_router(self, router: RouterId) -> Self {
        match self.standby == Some(router) {
            true => Self { gateway: router, standby: Some(self.gateway), ..self },
            false => self,
        }
    }

    pub fn uses_router(&self, router: RouterId) -> bool {
        self.gateway == router || self.standby == Some(router)
    }
}

/// Returns the part of an address that one subscriber controls. Routers apply limits to it.
pub fn get_client_network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => {
            Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}

/// Returns whether `network` is the router's own machine, where a whole local cluster runs, and
/// so has no limits of its own.
pub fn is_local_network(network: IpAddr) -> bool {
    network == Ipv4Addr::LOCALHOST || network == Ipv6Addr::LOCALHOST
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SessionMessage {
    /// The router's first message on every accepted link, apart from its reply to an `EarlyOpen`.
    Challenge {
        cluster: ClusterId,
        router: RouterId,
        nonce: [u8; 16],
        /// See [`RouterInfo::stun_address`]. `None` while that server delays its answers.
        stun_address: Option<String>,
    },
    /// The peer's reply. Its ID is derived from the signer.
    Hello(Box<Signed<Hello>>),
    /// Accepts the session. The router sends it again when the list of routers changes.
    Welcome(ClusterView),
    /// The router's last message before it closes the link.
    Refuse {
        reason: String,
    },
    /// Either side may send it; the receiver replies at once.
    Ping {
        sequence: u32,
    },
    Pong {
        sequence: u32,
    },
    /// From a router: it pings this session after that much silence, so longer silence is a failure.
    PingInterval(Duration),
    /// From a tab's gateway: use the router at `url` for `slot`. A replaced gateway becomes the
    /// standby. The tab may decline.
    Redirect {
        url: String,
        slot: SessionSlot,
    },
    /// A tab passes it on unchanged to its other router, if that is one of `routers`.
    Relay {
        routers: Vec<RouterId>,
        heartbeat: Box<Signed<RouterHeartbeat>>,
    },
    /// From a peer, whenever its measurement changes.
    Nat(NatProfile),
    /// From a router, and ignored. It fills the first packet of a reply.
    Padding(Bytes),
    /// From a router with many sessions: how much later than usual it may reply during a burst.
    ReplyMargin(Duration),
    /// A tab's last message before it gives up this router for another, so that the close is no departure.
    Failover,
    /// A tab keeps the latest from any router, and presents it to each new or degraded one.
    Checkpoint(Box<Signed<Checkpoint>>),
    /// From a router, for any other change of the view in its latest `Welcome`.
    ViewUpdate(ViewUpdate),
}

/// The latest withdrawal of access in one catalog. The signing key derives from the cluster secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub cluster: ClusterId,
    /// The date of the catalog's bootstrap or restore.
    pub history: u64,
    /// The default if the catalog has recorded no withdrawal.
    pub position: CommandPosition,
    /// Of the command at `position`.
    pub time: WallTime,
    pub denial_count: u64,
}

impl Checkpoint {
    /// Decides only which of two checkpoints is kept.
    pub fn is_older_than(&self, other: &Self) -> bool {
        self.time.0.max(self.history) < other.time.0.max(other.history)
    }
}

impl Signable for Checkpoint {
    const DOMAIN: &'static str = "blindcast v5 catalog checkpoint";
}

/// What a router tells those that it cannot reach. The signing key derives from the cluster secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterHeartbeat {
    pub router: RouterId,
    pub stamp: HeartbeatStamp,
    /// The latest stamp from each of those routers.
    pub echoes: Vec<HeartbeatStamp>,
    /// The number of the first of the catalog's denials that the sender lacks.
    pub denial_count: u64,
    pub first_denial_number: u64,
    /// Consecutive denials that another router lacks.
    pub denials: Vec<AccessDenial>,
}

impl Signable for RouterHeartbeat {
    const DOMAIN: &'static str = "blindcast v2 router heartbeat";
}

/// A time on the clock of one router process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeartbeatStamp {
    /// Chosen at random when the process starts.
    pub incarnation: u64,
    pub time: Timestamp,
}

/// Names a ticket or a delegation that `owner` signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CredentialId {
    pub owner: PublicKey,
    pub digest: [u8; 32],
}

impl CredentialId {
    /// Stands for any delegation of `title`, because the digest of one does not reveal its title.
    pub fn for_delegated_title(owner: PublicKey, title: TitleId) -> Self {
        let mut digest = *b"delegated title\0................";
        digest[16..].copy_from_slice(&title.0);
        Self { owner, digest }
    }
}

impl From<&VerifiedTicket> for CredentialId {
    fn from(ticket: &VerifiedTicket) -> Self {
        Self { owner: ticket.get_owner(), digest: ticket.get_credential_digest() }
    }
}

impl From<&Signed<Delegation>> for CredentialId {
    fn from(delegation: &Signed<Delegation>) -> Self {
        Self { owner: delegation.get_signer(), digest: delegation.compute_credential_digest() }
    }
}

/// The tickets that one catalog command has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AccessDenial {
    Title(TitleId),
    Ticket(TitleId, TicketId),
    Delegate(TitleId, PublicKey),
    /// Every ticket and delegation of this owner that the catalog has not registered.
    UnregisteredCredentials(PublicKey),
    Credential(CredentialId),
    /// Only from releases up to 0.3.0: the ticket with this ID, if this delegate signed it.
    DelegatedTicket(TitleId, PublicKey, TicketId),
    /// The token of the operator's API with this digest.
    Token([u8; 32]),
    /// Only from 0.3.0: this delegate's tickets of version 1. The numbers are unused.
    DelegatedInterval(TitleId, PublicKey, [u64; 2]),
    /// This delegate's tickets that name this rental, and all of its tickets of version 1.
    DelegatedRental(TitleId, PublicKey, RentalId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub router: RouterId,
    pub nonce: [u8; 16],
    pub role: Role,
}

impl Signable for Hello {
    const DOMAIN: &'static str = "blindcast v1 session hello";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A tab or archive node, which then registers its store with its gateway.
    Tab,
    /// A viewer, uploader or operator.
    Client,
}

/// One router's view of all routers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterView {
    pub routers: Vec<RouterInfo>,
    /// The sender is draining, unsynchronized or outdated, or reaches no more than half of the routers.
    /// Peers prefer any other router and ignore its `is_live` values.
    pub is_degraded: bool,
}

/// A `ClusterView` without the routers' addresses. Every session gets one when a router fails, which is when the
/// other routers' uplinks have the least to spare (journal/router-uplink-bytes.md).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewUpdate {
    /// `RouterInfo::is_live` and `RouterInfo::rtt_ms`, in the order of `ClusterView::routers`.
    pub routers: Vec<(bool, u16)>,
    pub is_degraded: bool,
}

impl ViewUpdate {
    pub fn apply_to(self, mut routers: Vec<RouterInfo>) -> ClusterView {
        for (info, state) in routers.iter_mut().zip(self.routers) {
            (info.is_live, info.rtt_ms) = state;
        }
        ClusterView { routers, is_degraded: self.is_degraded }
    }
}

impl From<&ClusterView> for ViewUpdate {
    fn from(view: &ClusterView) -> Self {
        let routers = view.routers.iter().map(|info| (info.is_live, info.rtt_ms)).collect();
        Self { routers, is_degraded: view.is_degraded }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterInfo {
    pub id: RouterId,
    pub url: String,
    /// `host:port` of the router's STUN server.
    pub stun_address: Option<String>,
    pub is_live: bool,
    /// The round trip from the sender of the view.
    pub rtt_ms: u16,
}
