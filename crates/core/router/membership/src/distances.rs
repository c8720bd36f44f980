//! Measures the round trips between routers. A peer's gateway is near it, so these also give the
//! distances of peers (journal/near-gateways.md).

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, RouterId, Timestamp, session::SessionMessage, signal::Source,
};

use crate::state::Network;

const PING_INTERVAL: Duration = Duration::from_secs(1);

impl Network {
    /// Returns the lowest recent round trip to `router`: zero for this one, and before a measurement.
    pub fn get_router_rtt(&self, router: RouterId) -> Duration {
        self.remotes.get(&router).and_then(|remote| remote.rtt).unwrap_or_default()
    }

    /// Makes each `Source::rtt_ms` the round trip from this router.
    pub fn add_distances(&self, mut sources: Vec<Source>) -> Vec<Source> {
        for source in &mut sources {
            let rtt = source.get_rtt() + self.get_router_rtt(source.address.gateway);
            source.rtt_ms = rtt.as_millis().try_into().unwrap_or(u16::MAX);
        }
        sources
    }

    /// A ping's sequence number is the low bits of its send time.
    pub(crate) fn ping_routers(&mut self, now: Timestamp) {
        for remote in self.remotes.values_mut().filter(|remote| remote.ping_at <= now) {
            remote.ping_at = now + PING_INTERVAL;
            if let Some(connection) = remote.connection.filter(|_| remote.is_open) {
                self.outbox
                    .send_control(connection, SessionMessage::Ping { sequence: now.0 as u32 });
            }
        }
    }

    pub(crate) fn answer_router_ping(&mut self, connection: ConnectionId, sequence: u32) {
        self.send_control(connection, SessionMessage::Pong { sequence });
    }

    pub(crate) fn handle_router_pong(&mut self, now: Timestamp, router: RouterId, sequence: u32) {
        let sample = Duration::from_micros((now.0 as u32).wrapping_sub(sequence).into());
        if let Some(remote) = self.remotes.get_mut(&router) {
            // The lowest sample excludes queueing delay; its growth forgets an old route.
            remote.rtt = Some(remote.rtt.map_or(sample, |rtt| sample.min(rtt + rtt / 8)));
        }
    }
}
