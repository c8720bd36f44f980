//! Derives a pack's tasks from the directory: whether a copy is needed and possible, and its rank.

use std::{cmp::Reverse, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::{
    mesh::{Risk, TaskId},
    storage::REPLICA_COUNT,
};
use blindcast_router_directory::{Directory, LOST_RISK, PackState, Scope, UPLOAD_RISK};

use crate::{
    queue::{Rank, Task, Wait},
    sources::{Sources, count_corrupt_replicas, is_lost},
};

/// Seconds in the queue that are worth one second less for copying a pack's last replica.
const WAIT_PER_EXPOSURE: u32 = 32;

/// The need for a pack's next copy.
#[derive(Clone, Copy)]
pub(super) struct Assessment {
    risk: Risk,
    lacks_replica: bool,
}

/// Returns `None` if the pack needs no copy to the task's destination.
pub(super) fn assess_task(
    directory: &Directory,
    sources: &Sources,
    id: TaskId,
) -> Option<Assessment> {
    let (entry, is_pinned) = (directory.get_pack(id.serial), sources.is_pinned(id.serial));
    let (domain_count, is_archived) =
        (usize::from(entry.health.domain_count), entry.health.archive_count > 0);
    let target_count =
        if is_pinned { REPLICA_COUNT } else { directory.get_target_count(id.serial) };
    let is_needed = match (entry.state, id.archive) {
        (PackState::Absent, _) => false,
        // Parity does not restore the pack of a deleted title, so an uncounted replica is its source.
        (state, Some(_)) => domain_count > 0 || is_archived || state == PackState::Retained,
        (PackState::Retained, None) if is_archived => false,
        (_, None) => domain_count < target_count,
    };
    is_needed.then(|| {
        // An archive is a further copy of a pack that has all of its replicas, too.
        let risk = directory.compute_risk(id.serial, domain_count.min(REPLICA_COUNT - 1));
        Assessment {
            risk: if is_pinned { risk.max(UPLOAD_RISK) } else { risk },
            lacks_replica: entry.get_replica_count() < target_count,
        }
    })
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

/// Returns the task with its new assessment. It keeps its position in the queue and its
/// retry counts while the pack's health is unchanged.
pub(super) fn update_task(
    scope: &Scope,
    id: TaskId,
    previous: Option<Task>,
    Assessment { risk, lacks_replica }: Assessment,
    mean_pack_length: u32,
) -> Task {
    let (directory, serial) = (&*scope.directory, id.serial);
    let entry = directory.get_pack(serial);
    let corrupt_count = count_corrupt_replicas(directory, serial);
    let mut task = match previous {
        Some(task) if task.health == entry.health => Task {
            rank: Rank { risk: Reverse(risk), is_deferred: false, ..task.rank },
            lacks_replica,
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
                    is_for_tab: id.archive.is_none(),
                    risk: Reverse(risk),
                    is_deferred: false,
                    start_us,
                },
                health: entry.health,
                lacks_replica,
                wait: Wait::Ready,
                is_decoded: false,
                attempt: previous.and_then(|task| task.attempt),
                failure_count: 0,
                has_moved: false,
                rejection_count: 0,
                corrupt_count,
                skips_block_repair: false,
                has_failed_block_repair: false,
                shortage_start: None,
                fast_shortage_start: None,
            }
        }
    };
    let previous_count = std::mem::replace(&mut task.corrupt_count, corrupt_count);
    if risk == LOST_RISK && corrupt_count != previous_count {
        task.failure_count = task.failure_count.min(1);
        task.skips_block_repair = corrupt_count < previous_count;
    }
    task
}

/// A pack may be left with its slowest holder while it waits. Returns how long that holder would
/// take to send it, which moves its task ahead of others of the same risk.
fn compute_exposure(pack_length: u32, min_uplink_kbit_s: u32) -> Duration {
    let exposure_ms = (u64::from(pack_length) * 8).checked_div(min_uplink_kbit_s.into());
    Duration::from_millis(exposure_ms.unwrap_or(0))
}
