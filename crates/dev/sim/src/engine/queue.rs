//! The pending signals of one shard.
//!
//! Actors of different groups cannot affect each other within the shard's lookahead. Signals are
//! therefore taken in batches of that duration, and group by group, which keeps an actor's state in
//! the processor's cache. The result is that of the strict order of time.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use blindcast_protocol::Timestamp;

/// Identifies a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ActorId(pub(crate) u32);

/// A signal with its delivery time. `order` is unique, and independent of the sharding.
pub(super) struct Envelope<S> {
    pub(super) time: Timestamp,
    pub(super) order: u64,
    pub(super) to: ActorId,
    pub(super) signal: S,
}

/// The low bits of a time in microseconds that one bucket spans.
const BUCKET_BIT_COUNT: u32 = 11;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    group: u32,
    time: Timestamp,
    order: u64,
    slot: u32,
}

/// Which actors may run ahead of each other, and how far.
#[derive(Clone, Copy)]
pub(crate) struct Grouping {
    /// The actors up to this one are one group, and each later one is its own.
    pub(crate) last_shared_actor: ActorId,
    pub(crate) lookahead: Duration,
}

/// Signals stay in a slab, so that only small keys move.
pub(super) struct Queue<S> {
    grouping: Grouping,
    /// The signals from `batch_end` on, in no order within a bucket.
    buckets: BTreeMap<u64, Vec<Key>>,
    /// In descending order.
    batch: Vec<Key>,
    batch_end: Timestamp,
    /// Signals before `batch_end` that were sent during the batch.
    additions: BinaryHeap<Reverse<Key>>,
    slots: Vec<Option<(ActorId, S)>>,
    free_slots: Vec<u32>,
}

impl<S> Queue<S> {
    pub(super) fn new(grouping: Grouping) -> Self {
        Self {
            grouping,
            buckets: BTreeMap::new(),
            batch: Vec::new(),
            batch_end: Timestamp::default(),
            additions: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
        }
    }

    pub(super) fn push(&mut self, Envelope { time, order, to, signal }: Envelope<S>) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some((to, signal));
        let key = Key { group: to.max(self.grouping.last_shared_actor).0, time, order, slot };
        if time < self.batch_end {
            self.additions.push(Reverse(key));
        } else {
            self.buckets.entry(time.0 >> BUCKET_BIT_COUNT).or_default().push(key);
        }
    }

    /// Successive calls must have the same `end` until one returns `None`.
    pub(super) fn pop_before(&mut self, end: Timestamp) -> Option<Envelope<S>> {
        if self.batch.is_empty() && self.additions.is_empty() {
            self.start_batch(end)?;
        }
        let addition = self.additions.peek();
        let key = self.batch.pop_if(|key| addition.is_none_or(|addition| *key < addition.0));
        let key = key.or_else(|| self.additions.pop().map(|key| key.0))?;
        Some(self.take_envelope(key))
    }

    /// Removes the signals to the groups that `is_selected` accepts. No batch may be in progress.
    pub(super) fn remove_signals(
        &mut self,
        is_selected: impl Fn(ActorId) -> bool,
    ) -> Vec<Envelope<S>> {
        let mut keys = Vec::new();
        self.buckets.retain(|_, bucket| {
            keys.extend(bucket.extract_if(.., |key| is_selected(ActorId(key.group))));
            !bucket.is_empty()
        });
        keys.into_iter().map(|key| self.take_envelope(key)).collect()
    }

    fn take_envelope(&mut self, Key { time, order, slot, .. }: Key) -> Envelope<S> {
        self.free_slots.push(slot);
        let (to, signal) = self.slots[slot as usize].take().expect("a key names an occupied slot");
        Envelope { time, order, to, signal }
    }

    fn start_batch(&mut self, end: Timestamp) -> Option<()> {
        let times = self.buckets.values().next()?.iter().map(|key| key.time);
        self.batch_end = end.min(times.min().filter(|time| *time < end)? + self.grouping.lookahead);
        while let Some(mut bucket) = self.buckets.first_entry() {
            self.batch.extend(bucket.get_mut().extract_if(.., |key| key.time < self.batch_end));
            if !bucket.get().is_empty() {
                break;
            }
            bucket.remove();
        }
        self.batch.sort_unstable_by(|left, right| right.cmp(left));
        Some(())
    }
}
