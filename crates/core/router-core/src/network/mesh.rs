//! Opening and authenticating links between routers.

use std::time::Duration;

use blindcast_protocol::{
    LinkId, Message, Output, RouterId, Timestamp, mesh::MeshMessage, session::SessionMessage,
};
use rand::RngExt;

use super::{Link, Network, NetworkEvent};

const REDIAL_INTERVAL: Duration = Duration::from_millis(250);

/// Least silence after which a link, open or not, is replaced. A new link starts with a snapshot.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct Dial {
    pub(super) router: RouterId,
    /// Known once the acceptor's challenge has arrived.
    expected_mac: Option<blake3::Hash>,
}

impl Network {
    pub(super) fn maintain_mesh_links(&mut self, now: Timestamp) {
        let link_timeout = LINK_TIMEOUT.max(self.get_router_timeout() * 2);
        let mut expired_links = Vec::new();
        for (&router, remote) in &mut self.remotes {
            let idle_time = now - remote.last_heard.max(remote.last_dial);
            match remote.link {
                Some(link) if idle_time > link_timeout => {
                    expired_links.push(link);
                }
                None if router > self.config.id && idle_time >= REDIAL_INTERVAL => {
                    let link = self.outbox.allocate_link();
                    (remote.link, remote.last_dial) = (Some(link), now);
                    self.links.insert(link, Link::Dialed(Dial { router, expected_mac: None }));
                    self.outbox.push(Output::Connect { link, url: remote.url.clone() });
                }
                _ => {}
            }
        }
        expired_links.into_iter().for_each(|link| self.close_link(link));
    }

    pub(super) fn continue_dial(
        &mut self,
        now: Timestamp,
        link: LinkId,
        dial: Dial,
        message: Message,
    ) {
        match message {
            Message::Session(SessionMessage::Challenge { cluster, router, nonce: challenge })
                if Some(cluster) == self.cluster && router == dial.router =>
            {
                let (own_id, nonce) = (self.config.id, self.random.random());
                let expected_mac = Some(self.compute_mac(router, own_id, [challenge, nonce]));
                self.links.insert(link, Link::Dialed(Dial { router, expected_mac }));
                let mac = self.compute_mac(own_id, router, [challenge, nonce]).into();
                self.send_control(link, MeshMessage::Hello { router: own_id, nonce, mac });
            }
            Message::Mesh(MeshMessage::Accept { mac })
                if dial.expected_mac.is_some_and(|expected| expected == mac) =>
            {
                self.attach_mesh_link(now, link, dial.router);
            }
            reply => {
                tracing::debug!(router = dial.router.0, ?reply, "mesh handshake failed");
                self.close_link(link);
            }
        }
    }

    pub(super) fn accept_router(
        &mut self,
        now: Timestamp,
        link: LinkId,
        router: RouterId,
        nonces: [[u8; 16]; 2],
        mac: [u8; 32],
    ) {
        let own_id = self.config.id;
        if self.compute_mac(router, own_id, nonces) != mac {
            return self.refuse_link(link, "the routers have different cluster secrets");
        }
        let Some(remote) = self.remotes.get(&router).filter(|_| router < own_id) else {
            return self.refuse_link(link, &format!("router {} is not in the catalog", router.0));
        };
        if let Some(previous) = remote.link {
            self.close_link(previous);
        }
        let mac = self.compute_mac(own_id, router, nonces).into();
        self.send_control(link, MeshMessage::Accept { mac });
        self.attach_mesh_link(now, link, router);
    }

    fn attach_mesh_link(&mut self, now: Timestamp, link: LinkId, router: RouterId) {
        let Some(remote) = self.remotes.get_mut(&router) else { return self.close_link(link) };
        (remote.link, remote.is_open) = (Some(link), true);
        remote.record_message(now);
        self.links.insert(link, Link::Mesh(router));
        self.events.push_back(NetworkEvent::MeshOpened { router });
        self.send_clocks(now, link);
        self.send_heartbeats();
    }

    pub(super) fn detach_mesh_link(&mut self, router: RouterId) {
        if let Some(remote) = self.remotes.get_mut(&router) {
            (remote.link, remote.is_open, remote.heartbeat) = (None, false, None);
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
