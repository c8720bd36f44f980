//! The state of a [`Network`]. Each other module has the methods for one of its jobs.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    time::Duration,
};

use blindcast_format::{ClusterId, PeerId, SigningKey};
use blindcast_protocol::{
    ConnectionId, Outbox, RouterId, Timestamp,
    capability::{ClockId, ClockReading},
    mesh::Heartbeat,
    nat::NatProfile,
    session::{ClusterView, HeartbeatStamp, Role},
};
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    catalog_lag::CatalogLag,
    config::RouterConfig,
    deadlines::DeadlineQueue,
    denials::RelayedDenials,
    freshness::CatalogFreshness,
    token_bucket::{RelayBucket, TokenBucket},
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
    pub(crate) issuer: CapabilityIssuer,
    pub(crate) remotes: BTreeMap<RouterId, Remote>,
    pub(crate) relayed: RelayedHeartbeats,
    pub denials: RelayedDenials,
    /// When another router was declared dead, and the number of sessions here at that time.
    pub(crate) recent_deaths: Vec<(Timestamp, usize)>,
    pub(crate) view: ClusterView,
    /// Sessions that have not been sent the current view, and how many this tick may still send.
    pub(crate) outdated_connections: Vec<ConnectionId>,
    pub(crate) remaining_view_count: usize,
    pub(crate) is_draining: bool,
    pub(crate) has_machine_fault: bool,
    pub(crate) is_synchronized: bool,
    pub(crate) catalog_freshness: CatalogFreshness,
    pub(crate) catalog_lag: CatalogLag,
    pub(crate) last_tick: Timestamp,
    /// End of the latest period in which this process did not run.
    pub(crate) last_stall: Option<Timestamp>,
    /// When the driver last had a backlog of unread messages from all sessions.
    pub(crate) last_overload: Option<Timestamp>,
    /// The total time of stalls and overloads, which does not count against a peer that must answer.
    pub(crate) suspended_duration: Duration,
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
    pub(crate) last_ping: Timestamp,
    /// `Network::suspended_duration` at `last_ping`.
    pub(crate) suspended_before_ping: Duration,
    pub(crate) is_pong_pending: bool,
    /// Time of the entry in `Network::checks` that is valid.
    pub(crate) next_check: Timestamp,
    pub(crate) requests: TokenBucket,
    pub(crate) redirects: RedirectBackoff,
}

pub(crate) struct CapabilityIssuer {
    pub(crate) key: SigningKey,
    pub(crate) clock: ClockId,
    /// The latest reading of each other router, and when it arrived.
    pub(crate) remote_clocks: BTreeMap<RouterId, (ClockReading, Timestamp)>,
    /// The last readings of routers that have restarted since, whose capabilities remain valid.
    pub(crate) ended_clocks: Vec<(ClockReading, Timestamp)>,
    /// Each other router's latest readings of further clocks, which may predate this router's start.
    pub(crate) indirect_clocks: BTreeMap<RouterId, (Vec<ClockReading>, Timestamp)>,
    /// The clocks in the latest update of the sessions.
    pub(crate) announced_clocks: Vec<ClockId>,
    pub(crate) next_mesh_update: Timestamp,
    pub(crate) next_session_update: Timestamp,
    /// Sessions that the current update has not reached.
    pub(crate) outdated_connections: Vec<ConnectionId>,
}

/// When a tab may next be redirected by its gateway.
pub(crate) struct RedirectBackoff {
    pub(crate) next_redirect: Timestamp,
    pub(crate) interval: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Dial {
    pub(crate) router: RouterId,
    /// Known once the acceptor's challenge has arrived.
    pub(crate) expected_mac: Option<blake3::Hash>,
}

/// Another router of the catalog.
#[derive(Default)]
pub(crate) struct Remote {
    pub(crate) url: String,
    pub(crate) connection: Option<ConnectionId>,
    pub(crate) is_open: bool,
    pub(crate) last_dial: Timestamp,
    pub(crate) last_heard: Timestamp,
    pub(crate) heartbeat: Option<Heartbeat>,
    pub(crate) rtt: Option<Duration>,
    pub(crate) ping_at: Timestamp,
    pub(crate) is_live: bool,
    /// Only a message clears it. The timeout grows after a death, which must not undo that death.
    pub(crate) has_timed_out: bool,
    /// Since when this router is dead here while it is live for a live router.
    pub(crate) unreachable_since: Option<Timestamp>,
}

pub(crate) struct RelayedHeartbeats {
    pub(crate) key: SigningKey,
    pub(crate) incarnation: u64,
    pub(crate) next_round: Timestamp,
    /// The tabs that have not carried a heartbeat in this cycle.
    pub(crate) unused_connections: Vec<ConnectionId>,
    pub(crate) senders: BTreeMap<RouterId, HeartbeatSender>,
}

pub(crate) struct HeartbeatSender {
    pub(crate) stamp: HeartbeatStamp,
    pub(crate) received_at: Timestamp,
    pub(crate) denial_count: u64,
    /// The connection that delivered `stamp`, and so leads back to the sender.
    pub(crate) connection: ConnectionId,
    /// The latest time of this router that the sender has echoed.
    pub(crate) echoed_time: Option<Timestamp>,
}

/// Addressees share this many token buckets, so that a network's state has a fixed size.
pub(crate) const ADDRESSEE_BUCKET_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Quota {
    pub(crate) locates: TokenBucket,
    pub(crate) signals: [TokenBucket; ADDRESSEE_BUCKET_COUNT],
    pub(crate) seek_bytes: TokenBucket,
    pub(crate) relay_bytes: RelayBucket,
    pub(crate) contended_reads: TokenBucket,
}

/// A quota outlives its sessions until it is full again, so that reconnecting gains nothing.
#[derive(Default)]
pub(crate) struct Quotas {
    pub(crate) by_network: FxHashMap<IpAddr, Box<Quota>>,
    pub(crate) sweep_at: Timestamp,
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
