//! Sends the marker and the padding with which a viewer measures its downlink.
//!
//! A marker overtakes the uplink's queue, so a viewer would take the time that its padding waits
//! there for a slow downlink. Probes therefore wait here, and leave one by one.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::{
    ConnectionId, Priority, Timestamp,
    locate::{LocateMessage, MAX_PROBED_BYTES_PER_S, PROBE_LENGTH},
};

use crate::context::Context;

/// Share of the uplink for padding.
const UPLINK_SHARE: f64 = 0.4;

/// The probes of this long an interval may leave together, because timers fire late.
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);

/// A request is ignored if it would wait longer. A repeat may wait twice as long.
const MAX_QUEUE_DURATION: Duration = Duration::from_millis(400);

pub(super) struct ProbeQueue {
    connections: VecDeque<ConnectionId>,
    interval: Duration,
    send_at: Timestamp,
    is_router_slow: bool,
}

impl ProbeQueue {
    pub(super) fn new(uplink_bytes_per_s: u64) -> Self {
        let bytes_per_s = UPLINK_SHARE * uplink_bytes_per_s.max(1) as f64;
        Self {
            connections: VecDeque::new(),
            interval: Duration::from_secs_f64(PROBE_LENGTH as f64 / bytes_per_s),
            send_at: Timestamp::default(),
            is_router_slow: uplink_bytes_per_s < 2 * MAX_PROBED_BYTES_PER_S,
        }
    }

    pub(super) fn push_request(&mut self, connection: ConnectionId, is_repeat: bool) {
        let max_duration = if is_repeat { 2 * MAX_QUEUE_DURATION } else { MAX_QUEUE_DURATION };
        if self.interval * (self.connections.len() as u32) < max_duration {
            self.connections.push_back(connection);
        }
    }

    /// Sends the probes that are due. A router that is not idle drops all requests.
    pub(super) fn send_probes(&mut self, context: &mut Context, is_idle: bool) {
        if !is_idle {
            self.connections.clear();
        }
        while let Some(connection) = self.pop_due_connection(context.now) {
            // Messages of different priorities never share a frame.
            let marker = LocateMessage::ProbeMarker { is_router_slow: self.is_router_slow };
            context.network.send_control(connection, marker);
            let padding = LocateMessage::ProbePadding(vec![0; PROBE_LENGTH].into());
            context.network.send(connection, Priority::Fill, padding);
        }
    }

    fn pop_due_connection(&mut self, now: Timestamp) -> Option<ConnectionId> {
        let connection =
            self.connections.pop_front_if(|_| self.send_at <= now + TIMER_TOLERANCE)?;
        self.send_at = self.send_at.max(now) + self.interval;
        Some(connection)
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.connections.is_empty()).then_some(self.send_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_of_requests_is_bounded_and_leaves_one_by_one() {
        let mut queue = ProbeQueue::new(10_000_000);
        (0..1000).for_each(|connection| queue.push_request(ConnectionId(connection), false));
        queue.push_request(ConnectionId(1000), true);
        let mut connections = Vec::new();
        while let Some(now) = queue.poll_timeout() {
            connections.push(queue.pop_due_connection(now).unwrap().0);
            assert_eq!(queue.pop_due_connection(now), None);
        }
        assert_eq!(connections, (0..134).chain([1000]).collect::<Vec<_>>());
    }
}
