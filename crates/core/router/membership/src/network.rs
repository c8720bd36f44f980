//! Authenticated connections to peers and to other routers, and their liveness.

use std::{collections::VecDeque, net::IpAddr, time::Duration};

use blindcast_catalog::CatalogView;
use blindcast_format::{ClusterId, PeerId};
use blindcast_protocol::{
    ConnectionId, EgressRate, Input, Message, Outbox, Output, PeerAddress, Priority, RequestId,
    RouterId, Timestamp,
    mesh::MeshMessage,
    session::SessionMessage,
    storage::{StorageMessage, TabMessage},
    transfer::TransferMessage,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustc_hash::FxHashMap;

use crate::{
    capabilities::CapabilityIssuer,
    checkpoints::Checkpoints,
    config::RouterConfig,
    deadlines::DeadlineQueue,
    denials::RelayedDenials,
    quotas::Quotas,
    relayed_heartbeats::RelayedHeartbeats,
    router_table::RouterTable,
    sessions::VIEW_COUNT_PER_TICK,
    state::{Connection, Dial, Network, NetworkEvent, NetworkStatistics, Sender, Session},
    suspensions::Suspensions,
};

/// Lower request IDs belong to the fetcher of `delivery`.
const FIRST_REQUEST: u64 = 1 << 62;

/// Time in which a connection must authenticate.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

impl Network {
    pub fn new(config: &RouterConfig, now: Timestamp) -> Self {
        let mut outbox = Outbox::default();
        if let Some(bytes_per_s) = config.uplink_bytes_per_s {
            outbox.push(Output::SetEgressRate(EgressRate::for_server(bytes_per_s)));
        }
        let mut random = StdRng::from_seed(config.derive_seed(&format!("network {}", now.0)));
        Self {
            config: config.clone(),
            cluster: None,
            relayed: RelayedHeartbeats::new(config, random.random()),
            denials: RelayedDenials::default(),
            checkpoints: Checkpoints::new(config),
            last_contact: now,
            random,
            outbox,
            events: VecDeque::new(),
            connections: FxHashMap::default(),
            peer_connections: FxHashMap::default(),
            checks: DeadlineQueue::default(),
            quotas: Quotas::default(),
            issuer: CapabilityIssuer::new(config, now),
            routers: RouterTable::new(config),
            outdated_connections: Vec::new(),
            remaining_view_count: 0,
            is_router_list_outdated: false,
            stun_delay: Duration::ZERO,
            last_tick: now,
            suspensions: Suspensions::default(),
            last_request: FIRST_REQUEST,
            statistics: NetworkStatistics::default(),
        }
    }

    pub fn get_router_id(&self) -> RouterId {
        self.config.id
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster
    }

    pub fn get_session(&self, connection: ConnectionId) -> Option<&Session> {
        match self.connections.get(&connection)? {
            Connection::Session(session) => Some(session),
            _ => None,
        }
    }

    pub fn get_sender(&self, connection: ConnectionId) -> Option<Sender> {
        match self.connections.get(&connection)? {
            Connection::Session(session) => Some(Sender::Peer(session.peer)),
            Connection::Mesh(router) => Some(Sender::Router(*router)),
            Connection::Challenged { .. } | Connection::Dialed(_) => None,
        }
    }

    /// Returns the session of `peer` with this router, as its gateway or as its standby.
    pub fn get_peer_connection(&self, peer: PeerId) -> Option<ConnectionId> {
        self.peer_connections.get(&peer).copied()
    }

    /// Returns the next hop to a peer: its session, or the connection to its live gateway or standby.
    ///
    /// A session that `address` does not name comes last, because a peer that departed silently and
    /// returned through other routers has left it behind.
    pub fn find_route(&self, address: &PeerAddress) -> Option<ConnectionId> {
        let address = self.routers.remove_late_router(*address);
        let session = self.get_peer_connection(address.id);
        (session.filter(|_| address.uses_router(self.get_router_id())))
            .or_else(|| self.routers.get_router_connection(address.gateway))
            .or_else(|| self.routers.get_router_connection(address.standby?))
            .or(session)
    }

    /// Returns an ID for a request that this router sends on any connection.
    pub fn allocate_request(&mut self) -> RequestId {
        self.last_request += 1;
        RequestId(self.last_request)
    }

    pub fn send(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        message: impl Into<Message>,
    ) {
        self.push_output(Output::Send {
            connection,
            priority,
            deadline: None,
            message: message.into(),
        });
    }

    pub fn send_control(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.send(connection, Priority::Control, message);
    }

    pub fn push_output(&mut self, output: Output) {
        if matches!(&output, Output::Send { message, .. } if !is_data(message)) {
            self.statistics.sent_control_message_count += 1;
        }
        self.outbox.push(output);
    }

    pub fn set_stun_delay(&mut self, delay: Duration) {
        self.stun_delay = delay;
        self.outbox.push(Output::SetStunDelay(delay));
    }

    /// Sends `reason` and closes the connection.
    pub fn refuse_connection(&mut self, connection: ConnectionId, reason: &str) {
        tracing::debug!(?connection, reason, "refusing connection");
        self.statistics.refused_connection_count += 1;
        self.send_control(connection, SessionMessage::Refuse { reason: reason.to_owned() });
        self.close_connection(connection);
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        self.outbox.push(Output::Close { connection });
        self.remove_connection(connection);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    pub fn poll_event(&mut self) -> Option<NetworkEvent> {
        self.events.pop_front()
    }

    pub fn has_event(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn get_statistics(&self) -> NetworkStatistics {
        NetworkStatistics {
            router: self.config.id.0,
            is_degraded: self.routers.is_degraded(),
            router_count: self.routers.view.routers.len() as u32,
            live_routers: self.routers.list_live_routers().map(|router| router.0).collect(),
            relayed_router_count: (self.routers.remotes.keys())
                .filter(|router| self.is_router_alive_through_tabs(self.last_tick, **router))
                .count() as u32,
            session_count: self.peer_connections.len() as u64,
            overload_count: self.suspensions.overload_count,
            ..self.statistics
        }
    }

    /// Returns a message that another part of the router handles, with its connection and sender.
    pub fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input,
    ) -> Option<(ConnectionId, Sender, Message)> {
        self.detect_stall(now);
        match input {
            Input::Accepted { connection, remote_ip, .. } => {
                self.challenge_connection(now, connection, remote_ip)
            }
            Input::Received { connection, message } => {
                return self.handle_message(now, connection, message);
            }
            Input::Closed { connection, .. } => self.remove_connection(connection),
            Input::Probed { .. }
            | Input::RangeAccepted { .. }
            | Input::Described { .. }
            | Input::Opened { .. } => {}
        }
        None
    }

    pub fn handle_tick(&mut self, now: Timestamp, catalog: &dyn CatalogView) {
        self.detect_stall(now);
        self.last_tick = now;
        if self.cluster.is_none() {
            self.load_routers(now, catalog);
        }
        while let Some(connection) = self.checks.pop_expired(now) {
            match self.connections.get(&connection) {
                Some(Connection::Session(_)) => self.check_session(now, connection),
                Some(Connection::Challenged { .. }) => {
                    self.refuse_connection(connection, "handshake timed out")
                }
                _ => {}
            }
        }
        self.quotas.remove_unused(now);
        self.maintain_mesh_connections(now);
        self.ping_routers(now);
        self.distribute_clocks(now);
        self.remaining_view_count = VIEW_COUNT_PER_TICK;
        self.update_view(now);
        self.send_heartbeats();
        self.send_relayed_heartbeats(now, catalog);
        self.update_checkpoints(catalog);
        self.forward_missing_checkpoint();
        self.check_contact(now);
        self.send_views();
    }

    fn challenge_connection(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        remote_ip: IpAddr,
    ) {
        let Some(cluster) = self.cluster else {
            return self.refuse_connection(connection, "the router has not joined its cluster yet");
        };
        let nonce = self.random.random();
        self.connections
            .insert(connection, Connection::Challenged { nonce, remote_ip, sent_at: now });
        self.checks.push(now + HANDSHAKE_TIMEOUT, connection);
        let router = self.config.id;
        let own_info = self.routers.view.routers.iter().find(|info| info.id == router);
        let stun_address = own_info
            .filter(|_| self.stun_delay.is_zero())
            .and_then(|info| info.stun_address.clone());
        self.send_control(
            connection,
            SessionMessage::Challenge { cluster, router, nonce, stun_address },
        );
    }

    fn handle_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        message: Message,
    ) -> Option<(ConnectionId, Sender, Message)> {
        self.statistics.received_control_message_count += u64::from(!is_data(&message));
        match (self.connections.get(&connection)?, message) {
            (Connection::Session(_), message) => {
                return self.handle_session_message(now, connection, message);
            }
            (&Connection::Mesh(router), Message::Mesh(MeshMessage::Heartbeat(heartbeat))) => {
                self.handle_heartbeat(now, router, heartbeat);
            }
            (&Connection::Mesh(router), Message::Clocks(clocks)) => {
                let max_delay = self.suspensions.get_max_input_delay(now);
                self.issuer.handle_clocks(now, router, &clocks, max_delay)
            }
            (Connection::Mesh(_), Message::Session(SessionMessage::Relay { heartbeat, .. })) => {
                self.handle_relayed_heartbeat(now, connection, &heartbeat);
            }
            (Connection::Mesh(_), Message::Session(SessionMessage::Ping { sequence })) => {
                self.send_control(connection, SessionMessage::Pong { sequence });
            }
            (&Connection::Mesh(router), Message::Session(SessionMessage::Pong { sequence })) => {
                if self.routers.handle_router_pong(now, router, sequence) {
                    self.broadcast_view();
                }
            }
            (&Connection::Mesh(router), message) => {
                // A heartbeat may be waiting behind megabytes that this router has yet to apply.
                self.routers.remotes.entry(router).and_modify(|remote| remote.record_message(now));
                return Some((connection, Sender::Router(router), message));
            }
            (&Connection::Dialed(dial), message) => {
                self.continue_dial(now, connection, dial, message)
            }
            (
                &Connection::Challenged { nonce, remote_ip, sent_at },
                Message::Session(SessionMessage::Hello(hello)),
            ) => self.open_session(now, connection, nonce, remote_ip, now - sent_at, &hello),
            (
                &Connection::Challenged { nonce: challenge, .. },
                Message::Mesh(MeshMessage::Hello { router, nonce, mac }),
            ) => self.accept_router(now, connection, router, [challenge, nonce], mac),
            (Connection::Challenged { .. }, _) => {
                self.refuse_connection(connection, "expected a hello message")
            }
        }
        None
    }

    fn remove_connection(&mut self, connection: ConnectionId) {
        let sender = self.get_sender(connection);
        self.events
            .extend(sender.map(|sender| NetworkEvent::ConnectionClosed { connection, sender }));
        match self.connections.remove(&connection) {
            Some(Connection::Session(session)) => {
                self.peer_connections.remove(&session.peer);
                self.checkpoints.tab_connections.remove(&connection);
            }
            Some(Connection::Mesh(router) | Connection::Dialed(Dial { router, .. })) => {
                self.detach_mesh_connection(router);
            }
            Some(Connection::Challenged { .. }) | None => {}
        }
    }
}

fn is_data(message: &Message) -> bool {
    matches!(
        message,
        Message::Transfer(TransferMessage::Data { .. })
            | Message::Storage(StorageMessage::FromTab(TabMessage::Padding(_)))
    )
}
