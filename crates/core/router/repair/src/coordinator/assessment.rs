//! Derives a pack's tasks from the directory: whether a copy is needed and possible, and its rank.

use std::cmp::Reverse;

use blindcast_format::PeerId;
use blindcast_protocol::mesh::{Exclusion, TaskId};
use blindcast_router_directory::{Directory, ESSENTIAL_VALUE, PackState, Scope};
use blindcast_router_membership::ReplicationMode;

use super::destination::find_reusable_holder;
use crate::{
    queue::{Rank, Task, Wait},
    risk::{ENDANGERED_VALUE, Risk, SINGLE_DISK_VALUE, assess_risk, compute_exposure},
    sources::{Sources, count_corrupt_replicas, is_lost},
};

/// Seconds in the queue that are worth one second less for copying a pack's last replica.
const WAIT_PER_EXPOSURE: u32 = 32;

/// Returns the risk and the value of the next copy, or `None` if the pack needs none.
pub(super) fn assess_task(
    directory: &Directory,
    sources: &Sources,
    mode: ReplicationMode,
    id: TaskId,
) -> Option<(Risk, i16)> {
    let entry = directory.get_pack(id.serial);
    let risk = assess_risk(entry.state, entry.health, id.archive.is_some())?;
    let risk = if sources.is_pinned(id.serial) { risk.min(Risk::Unsaved) } else { risk };
    if risk != Risk::Archived || id.archive.is_some() {
        let is_endangered = risk < Risk::Unsaved
            && entry.health.replica_count < 2
            && entry.state != PackState::Retained;
        return Some((risk, if is_endangered { ENDANGERED_VALUE } else { ESSENTIAL_VALUE }));
    }
    let value = directory.popularity.get_value(id.serial, entry.get_replica_count() + 1);
    let is_redundant = entry.health.archive_count >= 2
        || directory
            .list_holders(id.serial)
            .any(|holder| holder.is_archive && holder.is_reliable() && holder.is_store_redundant);
    if entry.health.replica_count == 0 && !is_redundant {
        return Some((Risk::SingleDisk, SINGLE_DISK_VALUE + value));
    }
    // A pack stays on the tabs for one level more, so that noise does not refill it again and again.
    let min_value =
        (directory.popularity.cutoff_level - i16::from(entry.health.replica_count > 0)).max(1);
    let is_left_to_archives = mode == ReplicationMode::Demand
            && (value < min_value || entry.health.domain_count >= 2)
            // Such a replica is deleted only after `REPLICA_COUNT` others pass a challenge.
            && !directory.list_excluded(id.serial).any(|(holder, reason)| {
                !holder.is_archive && reason != Exclusion::Unavailable
            })
            && is_redundant;
    (!is_left_to_archives).then_some((risk, value))
}

/// Returns whether the task has a destination and something to copy. `archives` take copies.
pub(super) fn is_task_possible(
    scope: &Scope,
    sources: &Sources,
    archives: &[PeerId],
    id: TaskId,
) -> bool {
    let (directory, serial) = (&*scope.directory, id.serial);
    let entry = directory.get_pack(serial);
    let is_on_tab = || {
        let excluded = directory.list_excluded(serial).map(|(holder, _)| holder);
        directory.list_holders(serial).chain(excluded).any(|holder| !holder.is_archive)
    };
    match id.archive {
        _ if entry.state == PackState::Retained && is_lost(directory, serial) && !is_on_tab() => {
            false
        }
        Some(archive) => archives.contains(&archive) && !directory.is_holder(archive, serial),
        None if entry.state == PackState::Retained && !scope.is_retention_required(serial) => false,
        None => {
            entry.state == PackState::Saved
                || sources.has_offer(serial)
                || directory.list_holders(serial).count() + directory.list_excluded(serial).count()
                    > 0
        }
    }
}

/// Returns the task with its new `risk` and `value`. It keeps its position in the queue and its
/// retry counts while the pack's health is unchanged.
pub(super) fn update_task(
    scope: &Scope,
    id: TaskId,
    previous: Option<Task>,
    (risk, value): (Risk, i16),
    mean_pack_length: u32,
) -> Task {
    let (directory, serial) = (&*scope.directory, id.serial);
    let entry = directory.get_pack(serial);
    let corrupt_count = count_corrupt_replicas(directory, serial);
    let mut task = match previous {
        Some(task) if (task.rank.risk, task.health) == (risk, entry.health) => Task {
            rank: Rank { value: Reverse(value), is_deferred: false, ..task.rank },
            wait: Wait::Ready,
            ..task
        },
        previous => {
            let min_uplink =
                directory.list_counted(serial).map(|holder| holder.uplink_kbit_s).min();
            let advance =
                WAIT_PER_EXPOSURE * compute_exposure(mean_pack_length, min_uplink.unwrap_or(0));
            let start_us = scope.now.0 as i64 - advance.as_micros() as i64;
            Task {
                rank: Rank {
                    risk,
                    is_for_tab: id.archive.is_none(),
                    value: Reverse(value),
                    is_deferred: false,
                    start_us,
                },
                health: entry.health,
                wait: Wait::Ready,
                is_decoded: false,
                attempt: previous.and_then(|task| task.attempt),
                failure_count: 0,
                rejection_count: 0,
                corrupt_count,
                skips_block_repair: false,
                has_failed_block_repair: false,
                shortage_start: None,
                fast_shortage_start: None,
                has_reusable_holder: false,
            }
        }
    };
    task.has_reusable_holder = find_reusable_holder(scope, serial).is_some();
    let previous_count = std::mem::replace(&mut task.corrupt_count, corrupt_count);
    if risk == Risk::Lost && corrupt_count != previous_count {
        task.failure_count = task.failure_count.min(1);
        task.skips_block_repair = corrupt_count < previous_count;
    }
    task
}
