//! The copies that wait for space, and who may use the space that an eviction frees.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use blindcast_format::PackSerial;
use blindcast_protocol::{Timestamp, mesh::TaskId, storage::REPLICA_COUNT};
use blindcast_router_audit::MAX_DELETION_COUNT;
use blindcast_router_directory::{ESSENTIAL_VALUE, SCAN_INTERVAL, Scope};

use crate::{
    capacity::{Capacity, MAX_LAST_EVICTION_COUNT},
    queue::{Rank, Task, TaskQueue},
    risk::DECODED_VALUE,
};

/// Time after an eviction in which its space is not refilled with packs of about the same value.
const EVICTION_MEMORY: Duration = Duration::from_secs(30);

/// Time in which a pack is not evicted for the longer one that could not use its space.
const BACKFILL_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct SpaceDemand {
    /// The values of the copies that have found no space since the last scan.
    pub(super) requests: BTreeMap<PackSerial, i16>,
    /// The time of the latest evictions of archived packs, and the highest value among them.
    last_eviction: Option<(Timestamp, i16)>,
    /// When `list_backfill_tasks` next returns tasks, and the task after which it continues.
    next_backfill: Timestamp,
    backfill_cursor: Option<(Rank, TaskId)>,
    /// The packs that have been started so, each with an expiry and the value of the pack that did not fit.
    backfills: BTreeMap<PackSerial, (Timestamp, i16)>,
    /// The free space is kept for packs with under two replicas.
    pub(super) is_reserved: bool,
    pub(super) is_low: bool,
    pub(super) is_catalog_too_large: bool,
    pub(super) has_evictable_replica: bool,
}

impl SpaceDemand {
    pub(super) fn set_capacity(&mut self, capacity: &Capacity) {
        self.is_reserved = capacity.is_space_reserved;
        self.is_low = capacity.is_space_low;
        self.is_catalog_too_large = capacity.is_catalog_too_large;
        self.has_evictable_replica = capacity.has_evictable_replica;
    }

    /// Returns the values and packs of the most valuable copies that need more space than `deletion_count` replicas free.
    pub(super) fn take_requests(
        &mut self,
        scope: &Scope,
        queue: &TaskQueue,
        deletion_count: usize,
    ) -> Vec<(i16, PackSerial)> {
        // A tab refills at most about one replica per scan.
        let share = scope.directory.get_tab_count() / scope.partitions.get_router_count().max(1);
        let max_count = share.clamp(MAX_LAST_EVICTION_COUNT, MAX_DELETION_COUNT);
        let requests = std::mem::take(&mut self.requests).into_iter();
        let mut values = Vec::from_iter(requests.map(|(serial, value)| (value, serial)));
        // While everything fits, a copy that waits for a slot gets one soon.
        let ready = queue.list_ready_values(max_count * usize::from(self.is_catalog_too_large));
        values
            .extend(ready.into_iter().map(|(value, serial)| (value.min(ESSENTIAL_VALUE), serial)));
        values.sort_by_key(|(value, _)| Reverse(*value));
        values.truncate(max_count.min(values.len()).saturating_sub(deletion_count));
        values
    }

    /// Keeps copies of at most `value` from taking the space that an eviction frees.
    pub(crate) fn record_eviction(&mut self, now: Timestamp, value: i16) {
        self.last_eviction = Some((now, value));
    }

    /// Returns the value of an archived pack's last counted replica.
    pub(crate) fn get_replica_value(&self, scope: &Scope, serial: PackSerial) -> i16 {
        let replica_count = scope.directory.get_pack(serial).get_replica_count();
        let value = scope.directory.popularity.get_value(serial, replica_count);
        let backfill = self.backfills.get(&serial).filter(|(expiry, _)| *expiry > scope.now);
        backfill.map_or(value, |(_, min_value)| value.max(*min_value))
    }

    pub(super) fn request_space(&mut self, serial: PackSerial, task: &Task, max_value: i16) {
        if task.rank.is_for_tab && usize::from(task.health.replica_count) < REPLICA_COUNT {
            let value = if task.is_decoded { DECODED_VALUE } else { task.rank.value.0 };
            self.requests.insert(serial, value.min(max_value));
        }
    }

    /// Returns the highest value that may not refill the space of a recent eviction.
    pub(super) fn get_evicted_value(&self, now: Timestamp) -> Option<i16> {
        self.last_eviction.filter(|(time, _)| now - *time < EVICTION_MEMORY).map(|(_, value)| value)
    }

    /// Returns up to `count` of the tasks after `first`, which may use the space that `first` cannot.
    /// Each scan continues after the previous one. The space of a recent eviction is kept for `first`.
    pub(super) fn list_backfill_tasks(
        &mut self,
        now: Timestamp,
        queue: &TaskQueue,
        first: (Rank, TaskId),
        count: usize,
    ) -> Vec<(Rank, TaskId)> {
        if now < self.next_backfill || self.get_evicted_value(now).is_some() {
            return Vec::new();
        }
        self.next_backfill = now + SCAN_INTERVAL;
        let start = self.backfill_cursor.take().map_or(first, |cursor| cursor.max(first));
        self.backfills.retain(|_, (expiry, _)| *expiry > now);
        let tasks = Vec::from_iter(queue.list_ready_after(start).take(count));
        self.backfill_cursor = tasks.get(count - 1).copied();
        tasks
    }

    /// Records that a copy of `serial` has started in space that a pack of `value` could not use.
    pub(super) fn record_backfill(&mut self, now: Timestamp, serial: PackSerial, value: i16) {
        self.backfills.insert(serial, (now + BACKFILL_LIFETIME, value));
    }
}
