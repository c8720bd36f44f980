//! Connects the range servers that routers offer to an endpoint's fetches.

use blindcast_protocol::{Input, Timestamp, locate::Located};

use super::Endpoint;
use crate::{FetchSpec, Path};

impl Endpoint {
    /// Lets the later fetches of the blocks of `located` use the range servers that it offers.
    pub fn add_range_offers(&mut self, now: Timestamp, located: &Located) {
        let capability = located.capability.clone();
        for connection in self.ranges.add_offers(now, capability, &located.range_offers) {
            self.fetcher.handle_connection_closed(now, connection, &mut self.outbox);
        }
    }

    pub(super) fn build_range_paths(&mut self, now: Timestamp, spec: &FetchSpec) -> Vec<Path> {
        let is_usable = |server| !self.faulty_peers.contains(now, server);
        self.ranges.build_paths(now, spec, is_usable, &mut self.outbox)
    }

    pub(super) fn handle_range_input(&mut self, now: Timestamp, input: Input) {
        match input {
            Input::Received { connection, message } => {
                if let Some(reply) = self.ranges.translate_reply(connection, message) {
                    self.handle_reply(now, connection, reply);
                }
            }
            Input::Closed { connection, reason } => {
                if let Some(server) = self.ranges.remove_connection(connection) {
                    tracing::debug!(?server, reason, "a range server failed");
                    self.faulty_peers.insert(now, server);
                }
                self.fetcher.handle_connection_closed(now, connection, &mut self.outbox);
            }
            _ => {}
        }
    }
}
