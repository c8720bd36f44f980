//! Opening and authenticating connections between routers.

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Message, Output, RouterId, Timestamp, mesh::MeshMessage, session::SessionMessage,
};
use rand::RngExt;

use crate::state::{Connection, Dial, Network, NetworkEvent};

const REDIAL_INTERVAL: Duration = Duration::from_millis(250);

/// Least silence after which a connection, open or not, is replaced. A new connection starts with a snapshot.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// Interval between measurements of the round trip to another router (journal/near-gateways.md).
const PING_INTERVAL: Duration = Duration::from_secs(1);

impl Network {
    /// A ping's sequence number is the low bits of its send time.
    pub(crate) fn ping_routers(&mut self, now: Timestamp) {
        for remote in self.routers.remotes.values_mut().filter(|remote| remote.ping_at <= now) {
            remote.ping_at = now + PING_INTERVAL;
            if let Some(connection) = remote.connection.filter(|_| remote.is_open) {
                self.outbox
                    .send_control(connection, SessionMessage::Ping { sequence: now.0 as u32 });
            }
        }
    }

    pub(crate) fn maintain_mesh_connections(&mut self, now: Timestamp) {
        let connection_timeout = CONNECTION_TIMEOUT
            .max(self.routers.get_router_timeout(self.peer_connections.len()) * 2);
        let mut expired_connections = Vec::new();
        for (&router, remote) in &mut self.routers.remotes {
            let idle_time = now - remote.last_heard.max(remote.last_dial);
            match remote.connection {
                Some(connection) if idle_time > connection_timeout => {
                    expired_connections.push(connection);
                }
                None if router > self.config.id && idle_time >= REDIAL_INTERVAL => {
                    let connection = self.outbox.allocate_connection();
                    (remote.connection, remote.last_dial) = (Some(connection), now);
                    self.connections.insert(
                        connection,
                        Connection::Dialed(Dial { router, expected_mac: None }),
                    );
                    self.outbox.push(Output::Connect {
                        connection,
                        url: remote.url.clone(),
                        early_open: None,
                    });
                }
                _ => {}
            }
        }
        expired_connections.into_iter().for_each(|connection| self.close_connection(connection));
    }

    pub(crate) fn continue_dial(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        dial: Dial,
        message: Message,
    ) {
        match message {
            Message::Session(SessionMessage::Challenge {
                cluster,
                router,
                nonce: challenge,
                ..
            }) if Some(cluster) == self.cluster && router == dial.router => {
                let (own_id, nonce) = (self.config.id, self.random.random());
                let expected_mac = Some(self.compute_mac(router, own_id, [challenge, nonce]));
                self.connections
                    .insert(connection, Connection::Dialed(Dial { router, expected_mac }));
                let mac = self.compute_mac(own_id, router, [challenge, nonce]).into();
                self.send_control(connection, MeshMessage::Hello { router: own_id, nonce, mac });
            }
            Message::Mesh(MeshMessage::Accept { mac })
                if dial.expected_mac.is_some_and(|expected| expected == mac) =>
            {
                self.attach_mesh_connection(now, connection, dial.router);
            }
            reply => {
                tracing::debug!(router = dial.router.0, ?reply, "mesh handshake failed");
                self.close_connection(connection);
            }
        }
    }

    pub(crate) fn accept_router(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        router: RouterId,
        nonces: [[u8; 16]; 2],
        mac: [u8; 32],
    ) {
        let own_id = self.config.id;
        if self.compute_mac(router, own_id, nonces) != mac {
            return self
                .refuse_connection(connection, "the routers have different cluster secrets");
        }
        let Some(remote) = self.routers.remotes.get(&router).filter(|_| router < own_id) else {
            return self.refuse_connection(
                connection,
                &format!("router {} is not in the catalog", router.0),
            );
        };
        if let Some(previous) = remote.connection {
            self.close_connection(previous);
        }
        let mac = self.compute_mac(own_id, router, nonces).into();
        self.send_control(connection, MeshMessage::Accept { mac });
        self.attach_mesh_connection(now, connection, router);
    }

    fn attach_mesh_connection(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        router: RouterId,
    ) {
        let Some(remote) = self.routers.remotes.get_mut(&router) else {
            return self.close_connection(connection);
        };
        (remote.connection, remote.is_open) = (Some(connection), true);
        remote.record_message(now);
        self.connections.insert(connection, Connection::Mesh(router));
        self.events.push_back(NetworkEvent::MeshOpened { router });
        self.forward_missing_checkpoint();
        self.send_direct_clocks(now);
        self.send_heartbeats();
    }

    pub(crate) fn detach_mesh_connection(&mut self, router: RouterId) {
        if let Some(remote) = self.routers.remotes.get_mut(&router) {
            (remote.connection, remote.is_open, remote.heartbeat) = (None, false, None);
        }
        self.update_view(self.last_tick);
    }

    /// Comparisons of the returned type take constant time.
    fn compute_mac(&self, from: RouterId, to: RouterId, nonces: [[u8; 16]; 2]) -> blake3::Hash {
        let key = blake3::derive_key("blindcast v1 mesh link", &self.config.cluster_secret);
        let mut hasher = blake3::Hasher::new_keyed(&key);
        hasher.update(&from.0.to_le_bytes()).update(&to.0.to_le_bytes());
        hasher.update(nonces.as_flattened()).finalize()
    }
}
