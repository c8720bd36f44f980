//! The locate requests that a router has read and not yet handled (journal/ordered-overload.md).
//!
//! Reading a request is cheap, and answering it causes most of a router's other work and control messages. So
//! requests wait here while the core thread or the uplink is behind with that work, and pings, sessions and fills
//! are not delayed (journal/overload-feedback.md). The request that is due first is next: a seek is due at once,
//! and playback by its remaining buffer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_protocol::{
    ConnectionId, Input, Message, RequestId, Timestamp,
    locate::{LOCATE_TIMEOUT, Locate, LocateMessage},
};

use crate::FairQueue;

/// Requests yield to a client network that has waited this long for its turn. One is still handled in
/// each such interval, so that no flood of other messages stops them.
const MAX_TURN_DELAY: Duration = Duration::from_millis(5);

/// The same interval while requests wait for the uplink.
const MAX_UPLINK_DELAY: Duration = Duration::from_millis(100);

/// Bytes of all requests. A further one is handled in its connection's turn.
const MAX_TOTAL_SIZE: usize = 32 << 20;

type RequestKey = (ConnectionId, RequestId);

struct Entry {
    arrived_at: Timestamp,
    due_at: Timestamp,
    locate: Box<Locate>,
}

#[derive(Default)]
pub struct RequestQueue {
    entries: BTreeMap<RequestKey, Entry>,
    order: BTreeSet<(Timestamp, RequestKey)>,
    total_size: usize,
    /// The latest time at which a request left, or the queue was empty.
    served_at: Timestamp,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Returns `input`, which has waited for `delay`, unless it is a request and now waits here.
    pub fn admit_input(&mut self, now: Timestamp, delay: Duration, input: Input) -> Option<Input> {
        match input {
            Input::Received {
                connection,
                message: Message::Locate(LocateMessage::Locate(locate)),
            } if self.total_size + locate.estimate_size() <= MAX_TOTAL_SIZE => {
                if self.is_empty() {
                    self.served_at = now;
                }
                let key = (connection, locate.request);
                self.remove_entry(key);
                let arrived_at = Timestamp(now.0.saturating_sub(delay.as_micros() as u64));
                let due_at = arrived_at + locate.slack.min(LOCATE_TIMEOUT);
                self.total_size += locate.estimate_size();
                self.order.insert((due_at, key));
                self.entries.insert(key, Entry { arrived_at, due_at, locate });
                return None;
            }
            Input::Received {
                connection,
                message: Message::Locate(LocateMessage::CancelLocate { request }),
            } => drop(self.remove_entry((connection, request))),
            Input::Closed { connection, .. } => self.remove_connection(connection),
            _ => {}
        }
        Some(input)
    }

    /// Returns when the next request may leave. `reply_at` is from `Multiplexer::get_reply_time`.
    pub fn poll_timeout(&self, reply_at: Timestamp) -> Option<Timestamp> {
        (!self.is_empty()).then(|| reply_at.min(self.served_at + MAX_UPLINK_DELAY))
    }

    /// Returns the next request and the time since its arrival, unless it waits for `reply_at` or yields to the next
    /// of `turns`.
    pub fn pop_input(
        &mut self,
        now: Timestamp,
        reply_at: Timestamp,
        turns: &FairQueue,
    ) -> Option<(Input, Duration)> {
        let is_yielding =
            turns.get_turn_delay(now) >= MAX_TURN_DELAY && now - self.served_at < MAX_TURN_DELAY;
        if is_yielding || now < self.poll_timeout(reply_at)? {
            return None;
        }
        loop {
            let &(_, key) = self.order.first()?;
            let Entry { arrived_at, locate, .. } = self.remove_entry(key)?;
            if now - arrived_at < LOCATE_TIMEOUT {
                self.served_at = now;
                let message = LocateMessage::Locate(locate).into();
                return Some((Input::Received { connection: key.0, message }, now - arrived_at));
            }
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        let keys = (connection, RequestId(0))..=(connection, RequestId(u64::MAX));
        while let Some((&key, _)) = self.entries.range(keys.clone()).next() {
            self.remove_entry(key);
        }
    }

    fn remove_entry(&mut self, key: RequestKey) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.order.remove(&(entry.due_at, key));
        self.total_size -= entry.locate.estimate_size();
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::MerkleRoot;
    use blindcast_protocol::locate::ReadMode;

    use super::*;

    const START: Timestamp = Timestamp(100_000_000);

    fn create_input(connection: u64, message: LocateMessage) -> Input {
        Input::Received { connection: ConnectionId(connection), message: message.into() }
    }

    fn create_request(connection: u64, slack_ms: u64, lane_count: usize) -> Input {
        let locate = Locate {
            slack: Duration::from_millis(slack_ms),
            lanes: vec![None; lane_count],
            ..Locate::new(RequestId(1), MerkleRoot([0; 32]), Vec::new(), ReadMode::Seek)
        };
        create_input(connection, LocateMessage::Locate(Box::new(locate)))
    }

    /// Connection N has a request with the slack at index N.
    fn create_queue(slacks_ms: &[u64]) -> RequestQueue {
        let mut queue = RequestQueue::default();
        for (connection, &slack_ms) in (0..).zip(slacks_ms) {
            let request = create_request(connection, slack_ms, 0);
            assert!(queue.admit_input(START, Duration::ZERO, request).is_none());
        }
        queue
    }

    fn drain_queue(queue: &mut RequestQueue, now: Timestamp, turns: &FairQueue) -> Vec<u64> {
        let inputs = std::iter::from_fn(|| queue.pop_input(now, now, turns));
        inputs.map(|(input, _)| input.get_connection().0).collect()
    }

    #[test]
    fn seeks_precede_playback_until_it_is_due() {
        let mut queue = create_queue(&[2000, 0, 500, 100]);
        let now = START + Duration::from_millis(200);
        queue.admit_input(now, Duration::ZERO, create_request(4, 0, 0));
        assert_eq!(drain_queue(&mut queue, now, &FairQueue::default()), [1, 3, 4, 2, 0]);
    }

    #[test]
    fn requests_yield_to_late_turns_but_do_not_stop() {
        let (mut queue, mut turns) = (create_queue(&[0, 1, 2]), FairQueue::default());
        turns.push([192, 0, 2, 1].into(), ConnectionId(9), START);
        assert_eq!(drain_queue(&mut queue, START + MAX_TURN_DELAY, &turns), [0]);
        turns.pop(START + MAX_TURN_DELAY);
        turns.pop(START + MAX_TURN_DELAY);
        assert_eq!(drain_queue(&mut queue, START + MAX_TURN_DELAY, &turns), [1, 2]);
    }

    #[test]
    fn requests_wait_for_the_uplink_but_do_not_stop() {
        let (mut queue, turns) = (create_queue(&[0, 1]), FairQueue::default());
        let reply_at = START + MAX_UPLINK_DELAY * 3 / 2;
        for expected in [START + MAX_UPLINK_DELAY, reply_at] {
            assert_eq!(queue.poll_timeout(reply_at), Some(expected));
            assert!(queue.pop_input(Timestamp(expected.0 - 1), reply_at, &turns).is_none());
            assert!(queue.pop_input(expected, reply_at, &turns).is_some());
        }
        assert_eq!(queue.poll_timeout(reply_at), None);
    }

    #[test]
    fn drops_the_requests_that_no_reader_waits_for() {
        let mut queue = create_queue(&[0, 0, 0]);
        let now = START + LOCATE_TIMEOUT;
        for connection in 3..6 {
            queue.admit_input(now, Duration::ZERO, create_request(connection, 0, 0));
        }
        let cancel = create_input(3, LocateMessage::CancelLocate { request: RequestId(1) });
        let close = Input::Closed { connection: ConnectionId(5), reason: String::new() };
        for input in [cancel, close] {
            assert!(queue.admit_input(now, Duration::ZERO, input).is_some());
        }
        assert_eq!(drain_queue(&mut queue, now, &FairQueue::default()), [4]);
        assert_eq!(queue.total_size, 0);
    }

    #[test]
    fn request_beyond_the_memory_limit_is_not_queued() {
        let mut queue = RequestQueue::default();
        let is_queued = |connection: &u64| {
            queue
                .admit_input(START, Duration::ZERO, create_request(*connection, 0, 1 << 19))
                .is_none()
        };
        assert_eq!((0..10).filter(is_queued).count(), 3);
    }
}
