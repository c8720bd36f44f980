//! The state of a [`Network`]. Its public fields answer queries without sending anything.

use std::{collections::VecDeque, net::IpAddr, time::Duration};

use blindcast_format::{ClusterId, PeerId};
use blindcast_protocol::{
    ConnectionId, Outbox, RouterId, Timestamp, nat::NatProfile, session::Role,
};
use blindcast_transfer::TokenBucket;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    capabilities::CapabilityIssuer, checkpoints::Checkpoints, config::RouterConfig,
    deadlines::DeadlineQueue, denials::RelayedDenials, quotas::Quotas, redirects::RedirectBackoff,
    relayed_heartbeats::RelayedHeartbeats, router_table::RouterTable, suspensions::Suspensions,
};

/// The authenticated remote end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    Peer(PeerId),
    Router(RouterId),
}

#[derive(Clone, Copy, Debug)]
pub enum NetworkEvent {
    ConnectionClosed {
        connection: ConnectionId,
        sender: Sender,
    },
    MeshOpened {
        router: RouterId,
    },
    /// A monitored session did not answer a ping in time, or sent a message after that.
    SilenceChanged {
        connection: ConnectionId,
        is_silent: bool,
    },
    /// The peer is about to close its session and register with another router.
    FailoverAnnounced {
        connection: ConnectionId,
        peer: PeerId,
    },
    /// A router, possibly this one, was added or removed, or changed its liveness or degradation.
    RoutersChanged,
}

pub(crate) enum Connection {
    Challenged { nonce: [u8; 16], remote_ip: IpAddr, sent_at: Timestamp },
    Dialed(Dial),
    Session(Session),
    Mesh(RouterId),
}

pub struct Network {
    pub(crate) config: RouterConfig,
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) random: StdRng,
    pub(crate) outbox: Outbox,
    pub(crate) events: VecDeque<NetworkEvent>,
    pub(crate) connections: FxHashMap<ConnectionId, Connection>,
    pub(crate) peer_connections: FxHashMap<PeerId, ConnectionId>,
    /// Handshake timeouts and session liveness checks.
    pub(crate) checks: DeadlineQueue<ConnectionId>,
    pub(crate) quotas: Quotas,
    pub issuer: CapabilityIssuer,
    pub routers: RouterTable,
    pub(crate) relayed: RelayedHeartbeats,
    pub denials: RelayedDenials,
    pub(crate) checkpoints: Checkpoints,
    /// When this router last reached most routers, or heard from a tab.
    pub(crate) last_contact: Timestamp,
    /// Sessions that have not been sent the current view, and how many this tick may still send.
    pub(crate) outdated_connections: Vec<ConnectionId>,
    pub(crate) remaining_view_count: usize,
    /// Some of those sessions have not been sent the current list of routers either.
    pub(crate) is_router_list_outdated: bool,
    pub(crate) stun_delay: Duration,
    pub(crate) last_tick: Timestamp,
    pub suspensions: Suspensions,
    pub(crate) last_request: u64,
    pub(crate) statistics: NetworkStatistics,
}

pub struct Session {
    pub peer: PeerId,
    pub role: Role,
    pub remote_ip: IpAddr,
    /// Lowest recent round-trip time; `None` until the first pong.
    pub rtt: Option<Duration>,
    /// Time from the challenge to the hello.
    pub(crate) handshake_rtt: Duration,
    pub nat: NatProfile,
    pub(crate) is_monitored: bool,
    /// The value in the latest `SessionMessage::PingInterval`.
    pub(crate) ping_interval: Duration,
    pub(crate) is_silent: bool,
    pub(crate) last_received: Timestamp,
    /// When the latest slice arrived.
    pub delivered_at: Timestamp,
    pub(crate) last_ping: Timestamp,
    /// `Suspensions::get_suspended_duration` at `last_ping`.
    pub(crate) suspended_before_ping: Duration,
    pub(crate) is_pong_pending: bool,
    /// Time of the entry in `Network::checks` that is valid.
    pub(crate) next_check: Timestamp,
    pub(crate) requests: TokenBucket,
    pub(crate) redirects: RedirectBackoff,
}

#[derive(Clone, Copy)]
pub(crate) struct Dial {
    pub(crate) router: RouterId,
    /// Known once the acceptor's challenge has arrived.
    pub(crate) expected_mac: Option<blake3::Hash>,
}

/// Figures of this router.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NetworkStatistics {
    pub router: u16,
    pub is_degraded: bool,
    pub router_count: u32,
    /// Includes this router.
    pub live_routers: Vec<u16>,
    /// Routers that are not live, but whose heartbeats arrive through tabs.
    pub relayed_router_count: u32,
    pub session_count: u64,
    pub refused_connection_count: u64,
    /// Changes of this router's list of live routers, or of its degradation.
    pub view_change_count: u64,
    /// Periods in which the router could not keep up with its sessions, and started no repair.
    pub overload_count: u64,
    /// Requests to tabs to move a session to another router.
    pub redirect_count: u64,
    /// Messages other than block data and padding, on all connections.
    pub received_control_message_count: u64,
    pub sent_control_message_count: u64,
}
