//! A timer queue for large numbers of coarse deadlines.

use std::collections::{BTreeMap, VecDeque};

use blindcast_protocol::Timestamp;

/// Microseconds to which deadlines are rounded up.
const RESOLUTION_US: u64 = 50_000;

/// Entries cannot be canceled: the consumer ignores those that no longer apply.
pub struct DeadlineQueue<T> {
    buckets: BTreeMap<u64, VecDeque<T>>,
}

impl<T> Default for DeadlineQueue<T> {
    fn default() -> Self {
        Self { buckets: BTreeMap::new() }
    }
}

impl<T> DeadlineQueue<T> {
    pub fn push(&mut self, deadline: Timestamp, value: T) {
        self.buckets.entry(deadline.0.div_ceil(RESOLUTION_US)).or_default().push_back(value);
    }

    pub fn pop_expired(&mut self, now: Timestamp) -> Option<T> {
        let mut bucket =
            self.buckets.first_entry().filter(|bucket| *bucket.key() <= now.0 / RESOLUTION_US)?;
        let value = bucket.get_mut().pop_front();
        if bucket.get().is_empty() {
            bucket.remove();
        }
        value
    }
}
