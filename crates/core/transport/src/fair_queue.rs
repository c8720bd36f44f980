//! The order in which a node handles the messages of connections that it does not trust.
//!
//! Client networks take turns of equal duration, and within a turn the network's connections alternate
//! every few messages. No client is slowed while the node has spare time, and one that floods the
//! node delays a message of another network by one turn (journal/abusive-clients.md).

use std::{collections::VecDeque, net::IpAddr, time::Duration};

use blindcast_protocol::{ConnectionId, Timestamp};
use rustc_hash::FxHashMap;

/// A turn ends with the first connection after this time. It spans dozens of ordinary messages.
const TURN_DURATION: Duration = Duration::from_micros(250);

/// The offers of one seek stay together, and so their answers often share a write.
pub const MAX_INPUTS_PER_TURN: usize = 12;

/// The node is overloaded if no connection waited less than this during a whole window. A flood delays
/// only its own network, so it cannot cause that while any other client is active.
const OVERLOAD_WAIT: Duration = Duration::from_millis(50);
const OVERLOAD_WINDOW: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct FairQueue {
    /// The waiting connections of each network in `order`, and since when each waits.
    connections: FxHashMap<IpAddr, VecDeque<(ConnectionId, Timestamp)>>,
    /// Each with the time since which it waits for its turn.
    order: VecDeque<(IpAddr, Timestamp)>,
    /// Start of the first network's turn.
    turn_start: Option<Timestamp>,
    /// Since when every connection has waited too long.
    late_since: Option<Timestamp>,
    last_wait: Duration,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        !self.is_empty() && self.late_since.is_some_and(|since| now - since >= OVERLOAD_WINDOW)
    }

    /// Returns the time for which the latest connection from `pop` had waited.
    pub fn get_last_wait(&self) -> Duration {
        self.last_wait
    }

    /// Returns the time since the first network began to wait for its turn. A flood does not lengthen it.
    pub(crate) fn get_turn_delay(&self, now: Timestamp) -> Duration {
        self.order.front().map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    /// Adds a connection that is not waiting yet.
    pub fn push(&mut self, network: IpAddr, connection: ConnectionId, now: Timestamp) {
        let connections = self.connections.entry(network).or_insert_with(|| {
            self.order.push_back((network, now));
            VecDeque::new()
        });
        connections.push_back((connection, now));
    }

    /// Removes and returns the connection whose messages are next.
    pub fn pop(&mut self, now: Timestamp) -> Option<ConnectionId> {
        if self.turn_start.take_if(|start| now - *start >= TURN_DURATION).is_some()
            && let Some((network, _)) = self.order.pop_front()
        {
            self.order.push_back((network, now));
        }
        loop {
            let Some((network, _)) = self.order.front() else {
                self.late_since = None;
                return None;
            };
            if let Some((connection, since)) =
                self.connections.get_mut(network).and_then(VecDeque::pop_front)
            {
                self.turn_start.get_or_insert(now);
                self.last_wait = now - since;
                self.late_since =
                    (now - since >= OVERLOAD_WAIT).then(|| self.late_since.unwrap_or(now));
                return Some(connection);
            }
            self.connections.remove(network);
            self.order.pop_front();
            self.turn_start = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn network_with_many_busy_connections_delays_another_by_one_turn() {
        let (busy, quiet) = ([192, 0, 2, 1].into(), [192, 0, 2, 2].into());
        let (mut fair_queue, start) = (FairQueue::default(), Timestamp(0));
        (0..1000).for_each(|connection| fair_queue.push(busy, ConnectionId(connection), start));
        fair_queue.push(quiet, ConnectionId(1000), start);
        let served: Vec<_> =
            (0..5).map(|index| fair_queue.pop(start + TURN_DURATION / 2 * index)).collect();
        assert_eq!(served, [0, 1, 1000, 2, 3].map(|connection| Some(ConnectionId(connection))));
        while fair_queue.pop(start).is_some() {}
        assert!(fair_queue.is_empty() && fair_queue.connections.is_empty());
    }

    #[test]
    fn is_overloaded_only_while_every_network_waits() {
        let (busy, quiet) = ([192, 0, 2, 1].into(), [192, 0, 2, 2].into());
        let (mut fair_queue, start) = (FairQueue::default(), Timestamp(0));
        (0..1000).for_each(|connection| fair_queue.push(busy, ConnectionId(connection), start));
        let later = start + OVERLOAD_WAIT + OVERLOAD_WINDOW;
        fair_queue.pop(start + OVERLOAD_WAIT);
        fair_queue.pop(later);
        assert!(fair_queue.is_overloaded(later));
        fair_queue.push(quiet, ConnectionId(1000), later);
        assert_eq!(fair_queue.pop(later + TURN_DURATION), Some(ConnectionId(1000)));
        assert!(!fair_queue.is_overloaded(later + TURN_DURATION));
    }
}
