//! The state of [`Sessions`], whose methods are in the other modules.

use std::time::Duration;

use blindcast_format::{ClusterId, PeerId, Signed, SigningKey};
use blindcast_protocol::{
    ConnectionId, RouterId, Timestamp,
    message::VersionMismatch,
    nat::NatProfile,
    session::{Checkpoint, Role},
};
use rand::rngs::StdRng;

use super::{
    attempts::Attempt,
    backoff::Backoff,
    candidates::Candidates,
    session::{PingPolicy, Session},
    sites::Distances,
};

#[derive(Debug)]
pub(crate) struct Sessions {
    pub(super) identity: SigningKey,
    pub(super) peer_id: PeerId,
    pub(super) role: Role,
    pub(super) rng: StdRng,
    pub(super) candidates: Candidates,
    pub(super) proximity: Proximity,
    pub(super) ping_policy: PingPolicy,
    pub(super) attempts: Vec<Attempt>,
    pub(super) backoff: Backoff,
    /// The gateway first.
    pub(super) sessions: Vec<Session>,
    /// Those of the latest gateway, while there is no session.
    pub(super) last_distances: Distances,
    /// When the latest slice arrived on any connection.
    pub(super) delivered_at: Timestamp,
    /// A healthy gateway gets no new standby earlier.
    pub(super) standby_at: Timestamp,
    pub(super) retired: Option<RetiredSession>,
    /// When another attempt may become possible.
    pub(super) connect_at: Option<Timestamp>,
    pub(super) closed_connections: Vec<ConnectionId>,
    pub(super) stun_addresses: Vec<String>,
    /// What every router that has the hello has been told.
    pub(super) nat: NatProfile,
    /// The latest that any router has sent.
    pub(super) checkpoint: Option<Box<Signed<Checkpoint>>>,
    pub(crate) cluster_id: Option<ClusterId>,
    /// The routers of the latest cluster view.
    pub(crate) cluster_urls: Vec<String>,
    pub(super) is_url_order_kept: bool,
    pub(super) last_error: Option<String>,
    /// The latest refusal since a session started. It explains more than a later connection error.
    pub(super) last_refusal: Option<String>,
    /// Set if a router of a later wire version has answered since a session started.
    pub(crate) required_upgrade: Option<VersionMismatch>,
}

#[derive(Debug, Default)]
pub(super) struct Proximity {
    pub(super) stage: Stage,
    /// The router that has answered a STUN request first.
    pub(super) nearest_url: Option<String>,
    pub(super) timing_connections: Vec<Attempt>,
    pub(super) close_at: Option<Timestamp>,
    /// The timing connections are those of a race, whose winners become attempts.
    pub(super) is_racing: bool,
    /// The routers of a new client's race. Its next one leaves them out.
    pub(super) raced_urls: Vec<String>,
    /// No race that replaces failed sessions starts earlier.
    pub(super) next_failover_race_at: Timestamp,
    /// No survey or move starts earlier.
    pub(super) settled_at: Timestamp,
    pub(super) move_interval: Duration,
    /// When an idle viewer returns to the router of this URL, which it has drawn at random.
    pub(super) gateway_return: Option<(Timestamp, String)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    New,
    /// A client that has had no challenge by then races further routers.
    RaceAt(Timestamp),
    Unsurveyed,
    /// The survey of all routers has started or ended.
    Surveyed,
}

/// A replaced standby session. It still receives requests, but is not in the peer's address.
#[derive(Debug)]
pub(super) struct RetiredSession {
    pub(super) connection: ConnectionId,
    pub(super) router: RouterId,
    pub(super) close_at: Timestamp,
}
