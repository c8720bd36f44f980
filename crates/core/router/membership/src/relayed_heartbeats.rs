//! Heartbeats that tabs carry between routers that have no connection to each other, and the denials in them.
//!
//! A heartbeat proves that its sender runs only if it echoes a recent stamp of the receiver, so a
//! tab gains nothing by delaying or replaying one. See `journal/relayed-heartbeats.md`.

use std::{collections::BTreeMap, time::Duration};

use blindcast_catalog::CatalogView;
use blindcast_format::{Signed, SigningKey};
use blindcast_protocol::{
    ConnectionId, RouterId, Timestamp,
    session::{HeartbeatStamp, Role, RouterHeartbeat, SessionMessage},
};
use rand::seq::IteratorRandom;

use crate::{
    config::RouterConfig, freshness::CatalogFreshness, router_table::RouterTable, state::Network,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Age up to which an echoed stamp counts. An echo takes two intervals and two tabs' round trips.
const ECHO_TIMEOUT: Duration = Duration::from_secs(5);

/// Rounds in which every tab carries a heartbeat once. A denial needs two such cycles if only one
/// tab connects two routers.
const CYCLE_ROUND_COUNT: usize = 20;

/// Tabs per round in a small cluster, so that the first round probably reaches every router.
const MIN_CARRIER_COUNT: usize = 32;

/// Maximum denials per heartbeat, which bounds its length to about 10 kB.
const MAX_DENIAL_COUNT: usize = 256;

/// Silence after which a router is sent no more denials. It spans several cycles.
const SENDER_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct RelayedHeartbeats {
    key: SigningKey,
    incarnation: u64,
    next_round: Timestamp,
    /// The tabs that have not carried a heartbeat in this cycle.
    unused_connections: Vec<ConnectionId>,
    senders: BTreeMap<RouterId, HeartbeatSender>,
}

struct HeartbeatSender {
    stamp: HeartbeatStamp,
    received_at: Timestamp,
    denial_count: u64,
    /// The connection that delivered `stamp`, and so leads back to the sender.
    connection: ConnectionId,
    /// The latest time of this router that the sender has echoed.
    echoed_time: Option<Timestamp>,
}

impl HeartbeatSender {
    fn is_alive(&self, now: Timestamp) -> bool {
        self.echoed_time.is_some_and(|time| now - time < ECHO_TIMEOUT)
    }

    /// Incarnations have no order, so another one is believed only after this one has fallen silent.
    fn is_superseded_by(&self, now: Timestamp, stamp: HeartbeatStamp) -> bool {
        if stamp.incarnation == self.stamp.incarnation {
            stamp.time > self.stamp.time
        } else {
            !self.is_alive(now)
        }
    }
}

impl RelayedHeartbeats {
    pub(crate) fn new(config: &RouterConfig, incarnation: u64) -> Self {
        // A router that a restore has replaced is thus neither alive nor a source of denials.
        let material = [&config.cluster_secret[..], &config.history.to_le_bytes()].concat();
        let seed = blake3::derive_key("blindcast v5 router heartbeat key", &material);
        Self {
            key: SigningKey::from_seed(&seed),
            incarnation,
            next_round: Timestamp::default(),
            unused_connections: Vec::new(),
            senders: BTreeMap::new(),
        }
    }

    pub(crate) fn is_alive_through_tabs(
        &self,
        now: Timestamp,
        routers: &RouterTable,
        router: RouterId,
    ) -> bool {
        !routers.is_router_live(router)
            && self.senders.get(&router).is_some_and(|sender| sender.is_alive(now))
    }
}

impl Network {
    /// Returns whether `router` is not live, yet exchanges heartbeats with this one through tabs.
    pub fn is_router_alive_through_tabs(&self, now: Timestamp, router: RouterId) -> bool {
        self.relayed.is_alive_through_tabs(now, &self.routers, router)
    }

    /// Live routers get the heartbeat too, because one may be cut off from the leader alone.
    pub(crate) fn send_relayed_heartbeats(&mut self, now: Timestamp, catalog: &dyn CatalogView) {
        self.denials.remove_applied(catalog);
        if now < self.relayed.next_round {
            return;
        }
        self.relayed.next_round = now + HEARTBEAT_INTERVAL;
        let routers: Vec<_> = self
            .routers
            .remotes
            .keys()
            .copied()
            .filter(|router| !self.routers.is_router_live(*router))
            .collect();
        let mut connections = if routers.is_empty() { Vec::new() } else { self.select_carriers() };
        connections.extend(self.routers.remotes.keys().filter_map(|router| {
            let sender = self.relayed.senders.get(router);
            let carrier = sender
                .map(|sender| sender.connection)
                .filter(|connection| self.connections.contains_key(connection));
            self.routers.get_router_connection(*router).or(carrier)
        }));
        connections.sort_unstable();
        connections.dedup();
        let heartbeat = self.create_heartbeat(now, catalog);
        let heartbeat = Box::new(self.relayed.key.sign(heartbeat));
        let message = SessionMessage::Relay { routers, heartbeat };
        connections
            .into_iter()
            .for_each(|connection| self.send_control(connection, message.clone()));
    }

    fn create_heartbeat(&mut self, now: Timestamp, catalog: &dyn CatalogView) -> RouterHeartbeat {
        let (senders, applied_count) = (&self.relayed.senders, catalog.count_denials());
        // A random choice, so that a router that receives nothing cannot hold up the others.
        let first_denial_number = (senders.values())
            .filter(|sender| now - sender.received_at < SENDER_TIMEOUT)
            .map(|sender| sender.denial_count)
            .filter(|count| *count < applied_count)
            .choose(&mut self.random)
            .unwrap_or(applied_count);
        let max_count = if self.shares_log() { MAX_DENIAL_COUNT } else { 0 };
        RouterHeartbeat {
            router: self.config.id,
            stamp: HeartbeatStamp { incarnation: self.relayed.incarnation, time: now },
            echoes: (senders.iter())
                .filter(|(router, _)| !self.routers.is_router_live(**router))
                .map(|(_, sender)| sender.stamp)
                .collect(),
            denial_count: self.denials.get_known_count(),
            first_denial_number,
            denials: catalog.list_denials(first_denial_number, max_count),
        }
    }

    /// Returns the sessions of this round's share of the tabs.
    fn select_carriers(&mut self) -> Vec<ConnectionId> {
        if self.relayed.unused_connections.is_empty() {
            let is_tab = |connection: &ConnectionId| {
                self.get_session(*connection).is_some_and(|session| session.role == Role::Tab)
            };
            self.relayed.unused_connections =
                self.peer_connections.values().copied().filter(is_tab).collect();
        }
        let count = self.peer_connections.len().div_ceil(CYCLE_ROUND_COUNT).max(MIN_CARRIER_COUNT);
        let unused_connections = &mut self.relayed.unused_connections;
        unused_connections.split_off(unused_connections.len().saturating_sub(count))
    }

    pub(crate) fn handle_relayed_heartbeat(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        signed: &Signed<RouterHeartbeat>,
    ) {
        // Many tabs deliver each heartbeat, and only the first costs a signature check.
        let RouterHeartbeat { router, stamp, .. } = *signed.get_unverified();
        let previous = self.relayed.senders.get(&router);
        if previous.is_some_and(|sender| !sender.is_superseded_by(now, stamp))
            || signed.get_signer() != self.relayed.key.get_public_key()
        {
            return;
        }
        let Ok(heartbeat) = signed.verify() else {
            return self
                .refuse_connection(connection, "a relayed heartbeat has an invalid signature");
        };
        let echo =
            heartbeat.echoes.iter().find(|echo| echo.incarnation == self.relayed.incarnation);
        let echoed_time =
            echo.map(|echo| echo.time).max(previous.and_then(|sender| sender.echoed_time));
        let denial_count = heartbeat.denial_count;
        let sender =
            HeartbeatSender { stamp, received_at: now, denial_count, connection, echoed_time };
        self.relayed.senders.insert(router, sender);
        if self.shares_log() && self.routers.remotes.contains_key(&router) {
            self.denials.extend(heartbeat.first_denial_number, &heartbeat.denials);
        }
    }

    /// Returns false if other routers may number their denials in another log.
    fn shares_log(&self) -> bool {
        self.routers.get_catalog_freshness() != CatalogFreshness::RolledBack
    }
}
