//! A coordinator's tasks, indexed by what each one waits for.

use std::{cmp::Reverse, collections::BTreeSet};

use blindcast_format::PeerId;
use blindcast_protocol::{
    RequestId, RouterId, Timestamp,
    mesh::{Risk, TaskId, TransferKey},
};
use blindcast_router_directory::{LOST_RISK, PackHealth, SCAN_INTERVAL};
use rustc_hash::FxHashMap;

/// The position of a task in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Copies to archives need no tab's space or slot.
    pub(crate) is_for_tab: bool,
    pub(crate) risk: Reverse<Risk>,
    /// The task found no source or space. Such tasks take turns behind the others.
    pub(crate) is_deferred: bool,
    /// Microseconds: the time at which the task began to wait, less its advance.
    pub(crate) start_us: i64,
}

impl Rank {
    /// Returns the first rank of this one's band: the risks within one power of two. A band whose
    /// tasks cannot start does not hold up the next.
    pub(crate) fn get_band(self) -> Self {
        let risk = Reverse(Risk(u64::MAX >> (self.risk.0.0 | 1).leading_zeros()));
        Self { risk, is_deferred: false, start_us: i64::MIN, ..self }
    }
}

pub(crate) struct Attempt {
    pub(crate) gateway: RouterId,
    pub(crate) request: RequestId,
    /// The transfers that are counted for it.
    pub(crate) transfers: Vec<TransferKey>,
    /// No source counts, so each may be damaged.
    pub(crate) is_fallback: bool,
    /// Of the pack at the start.
    pub(crate) corrupt_holders: Vec<PeerId>,
}

pub(crate) enum Wait {
    /// For its turn.
    Ready,
    Until(Timestamp),
    /// For the end of any transfer of one of these kinds.
    Transfer(Vec<TransferKey>),
}

pub(crate) struct Task {
    pub(crate) rank: Rank,
    /// The health from which `rank` was derived.
    pub(crate) health: PackHealth,
    /// False if the pack has enough replicas, but in too few failure domains.
    pub(crate) lacks_replica: bool,
    pub(crate) wait: Wait,
    /// Tabs keep the pack's decoded parts in memory, and it has no replica.
    pub(crate) is_decoded: bool,
    pub(crate) attempt: Option<Attempt>,
    pub(crate) failure_count: u8,
    /// One of those failures was a copy that left a slow tab.
    pub(crate) has_moved: bool,
    pub(crate) rejection_count: u8,
    /// The latest result of `count_corrupt_replicas`.
    pub(crate) corrupt_count: u8,
    /// A damaged replica has left, so the next attempt copies the others.
    pub(crate) skips_block_repair: bool,
    /// The latest attempt was a block repair. A copy follows, unless there are further replicas to try.
    pub(crate) has_failed_block_repair: bool,
    /// When a gateway first answered `NoSpace`, unless another outcome followed.
    pub(crate) shortage_start: Option<Timestamp>,
    /// Since when only slow tabs have had space for the copy.
    pub(crate) fast_shortage_start: Option<Timestamp>,
}

impl Task {
    /// Returns whether gateways have answered nothing but `NoSpace` for longer than their loads lag.
    pub(crate) fn has_shortage(&self, now: Timestamp) -> bool {
        self.shortage_start.is_some_and(|start| now - start > SCAN_INTERVAL)
    }

    /// Returns whether the failures suggest other sources. One slow tab does not justify a decoding.
    pub(crate) fn has_source_failure(&self) -> bool {
        self.failure_count > u8::from(self.has_moved && self.get_risk() == LOST_RISK)
    }

    pub(crate) fn get_risk(&self) -> Risk {
        self.rank.risk.0
    }

    /// A copy in progress gets its new sources while no other can start, and decoded parts expire.
    fn get_ready_rank(&self) -> Rank {
        if self.attempt.is_some() || self.is_decoded { self.rank.get_band() } else { self.rank }
    }
}

/// Tasks that wake per tick for one kind of transfer. All of a departed archive's are free.
const MAX_WAKE_COUNT: usize = 512;

/// A single table of a million tasks would stall the router for a second when it grows.
const SHARD_COUNT: u64 = 509;

#[derive(Default)]
pub(crate) struct TaskQueue {
    /// By serial modulo `SHARD_COUNT`.
    shards: FxHashMap<u64, FxHashMap<TaskId, Task>>,
    ready: BTreeSet<(Rank, TaskId)>,
    timers: BTreeSet<(Timestamp, TaskId)>,
    blocked: FxHashMap<TransferKey, BTreeSet<(Rank, TaskId)>>,
    /// Insertions and removals since the owner reset it.
    pub(crate) update_count: usize,
}

impl TaskQueue {
    pub(crate) fn count_tasks(&self) -> usize {
        self.shards.values().map(FxHashMap::len).sum()
    }

    pub(crate) fn list_tasks(&self) -> impl Iterator<Item = (TaskId, &Task)> {
        self.shards.values().flatten().map(|(id, task)| (*id, task))
    }

    pub(crate) fn get_task(&self, id: TaskId) -> Option<&Task> {
        self.shards.get(&(id.serial.0 % SHARD_COUNT))?.get(&id)
    }

    /// Frees the memory of the shards that have shrunk.
    pub(crate) fn shrink_shards(&mut self) {
        let is_sparse = |shard: &&mut FxHashMap<_, _>| shard.capacity() > 64 + 8 * shard.len();
        self.shards.values_mut().filter(is_sparse).take(8).for_each(FxHashMap::shrink_to_fit);
    }

    /// `id` must not be in the queue.
    pub(crate) fn insert_task(&mut self, id: TaskId, task: Task) {
        match &task.wait {
            Wait::Ready => self.ready.extend([(task.get_ready_rank(), id)]),
            Wait::Until(time) => self.timers.extend([(*time, id)]),
            Wait::Transfer(keys) => {
                for key in keys {
                    self.blocked.entry(*key).or_default().insert((task.rank, id));
                }
            }
        }
        self.update_count += 1;
        self.shards.entry(id.serial.0 % SHARD_COUNT).or_default().insert(id, task);
    }

    pub(crate) fn remove_task(&mut self, id: TaskId) -> Option<Task> {
        let task = self.shards.get_mut(&(id.serial.0 % SHARD_COUNT))?.remove(&id)?;
        self.update_count += 1;
        match &task.wait {
            Wait::Ready => _ = self.ready.remove(&(task.get_ready_rank(), id)),
            Wait::Until(time) => _ = self.timers.remove(&(*time, id)),
            Wait::Transfer(keys) => {
                for key in keys {
                    self.blocked.entry(*key).or_default().remove(&(task.rank, id));
                }
            }
        }
        Some(task)
    }

    /// Returns the first ready task in a band after that of `skipped`.
    pub(crate) fn find_ready(&self, skipped: Option<(Rank, TaskId)>) -> Option<(Rank, TaskId)> {
        let Some((rank, id)) = skipped else { return self.ready.first().copied() };
        let risk = Reverse(Risk(rank.get_band().risk.0.0.div_ceil(2)));
        let end = Rank { risk, is_deferred: true, start_us: i64::MAX, ..rank };
        self.ready.range((end, id)..).next().copied()
    }

    /// Makes ready the tasks that are due, and for each free transfer the first task that waits for it.
    pub(crate) fn wake_tasks(&mut self, now: Timestamp, count_free: impl Fn(TransferKey) -> usize) {
        self.blocked.retain(|_, tasks| !tasks.is_empty());
        let due = self.timers.iter().take_while(|(time, _)| *time <= now).map(|(_, id)| *id);
        let unblocked = self
            .blocked
            .iter()
            .flat_map(|(key, tasks)| tasks.iter().take(count_free(*key).min(MAX_WAKE_COUNT)));
        for id in due.chain(unblocked.map(|(_, id)| *id)).collect::<Vec<_>>() {
            if let Some(task) = self.remove_task(id) {
                self.insert_task(id, Task { wait: Wait::Ready, ..task });
            }
        }
    }
}
