//! The pending signals of one shard.

use std::{cmp::Reverse, collections::BinaryHeap};

use blindcast_protocol::Timestamp;

use super::ActorId;

/// A signal with its delivery time. `order` is unique, and independent of the sharding.
pub(super) struct Envelope<S> {
    pub(super) time: Timestamp,
    pub(super) order: u64,
    pub(super) to: ActorId,
    pub(super) signal: S,
}

/// Signals stay in a slab, so that the heap moves only small keys.
pub(super) struct Queue<S> {
    /// Time and order as one integer, and the slot.
    keys: BinaryHeap<Reverse<(u128, u32)>>,
    slots: Vec<Option<(ActorId, S)>>,
    free_slots: Vec<u32>,
}

impl<S> Queue<S> {
    pub(super) fn new() -> Self {
        Self { keys: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new() }
    }

    pub(super) fn push(&mut self, envelope: Envelope<S>) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some((envelope.to, envelope.signal));
        let key = u128::from(envelope.time.0) << 64 | u128::from(envelope.order);
        self.keys.push(Reverse((key, slot)));
    }

    pub(super) fn pop_before(&mut self, end: Timestamp) -> Option<(Timestamp, ActorId, S)> {
        let &Reverse((key, slot)) = self.keys.peek()?;
        let time = Timestamp((key >> 64) as u64);
        if time >= end {
            return None;
        }
        self.keys.pop();
        self.free_slots.push(slot);
        let (to, signal) = self.slots[slot as usize].take().expect("a key names an occupied slot");
        Some((time, to, signal))
    }
}
