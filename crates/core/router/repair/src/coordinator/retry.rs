//! The delay of a task that did not start, or whose attempt ended without a replica.

use std::time::Duration;

use blindcast_protocol::{Timestamp, mesh::TransferKey};
use blindcast_router_directory::{SCAN_INTERVAL, Scope};

use crate::queue::{Rank, Task, Wait};

/// A task's first delay, which doubles with each retry.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Limit of a task's delay after failures.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

/// Limit of a task's delay after failures if every source is damaged or on probation.
const MAX_FALLBACK_DELAY: Duration = Duration::from_secs(300);

/// Limit of a task's delay after rejections, which transfer no byte.
const MAX_REJECTION_DELAY: Duration = Duration::from_millis(300);

/// Delay of an archived pack that finds no connectable tab while space is short.
const UNCONNECTABLE_DELAY: Duration = Duration::from_secs(60);

/// The first delay after a copy that left an archive's pack unreadable, and how often it doubles.
const MIN_REWRITE_DELAY: Duration = Duration::from_secs(120);
const MAX_REWRITE_EXPONENT: u8 = 9;

/// Why a task did not start.
pub(super) enum Obstacle {
    /// No copy to a tab can start in this tick.
    Saturated,
    /// Nothing can restore the pack, or take it, until the cluster changes.
    Infeasible,
    NoCredit,
    /// Routers would have to relay a copy whose space another pack can use.
    Unconnectable,
    Busy(Vec<TransferKey>),
}

pub(super) fn postpone_task(scope: &Scope, task: &mut Task, obstacle: &Obstacle) -> Wait {
    let now = scope.now;
    match obstacle {
        Obstacle::Saturated => Wait::Ready,
        Obstacle::Busy(keys) => Wait::Transfer(keys.clone()),
        Obstacle::NoCredit => Wait::Until(now + record_rejection(task)),
        Obstacle::Unconnectable => {
            task.rejection_count = 0;
            Wait::Until(now + UNCONNECTABLE_DELAY)
        }
        Obstacle::Infeasible => {
            defer_task(now, task);
            Wait::Until(now + SCAN_INTERVAL)
        }
    }
}

/// Moves the task behind the others of its band.
pub(super) fn defer_task(now: Timestamp, task: &mut Task) {
    // Tasks arise tab by tab. Equal times order them by serial, which spreads their sources.
    let start_us = (now.0 - now.0 % SCAN_INTERVAL.as_micros() as u64) as i64;
    task.rank = Rank { is_deferred: true, start_us, ..task.rank };
}

/// Counts a failed copy, and returns the delay. `is_fallback` says that every source was damaged or
/// on probation. A change of the pack's holders ends the delay.
pub(super) fn record_failure(task: &mut Task, is_fallback: bool) -> Duration {
    back_off(
        &mut task.failure_count,
        if is_fallback { MAX_FALLBACK_DELAY } else { MAX_RETRY_DELAY },
    )
}

/// Counts a copy that an archive has stored and cannot read, and returns the delay.
pub(super) fn record_futile_rewrite(task: &mut Task) -> Duration {
    let exponent = task.failure_count.min(MAX_REWRITE_EXPONENT);
    task.failure_count = task.failure_count.saturating_add(1);
    MIN_REWRITE_DELAY * (1 << exponent)
}

/// Counts a copy that a gateway ended because its tab was too slow, and returns the delay.
pub(super) fn record_slow_copy(task: &mut Task) -> Duration {
    task.failure_count = task.failure_count.saturating_add(1);
    (task.has_moved, task.rejection_count, task.fast_shortage_start) = (true, 0, None);
    MIN_RETRY_DELAY
}

/// Counts a copy that no gateway took, and returns the delay.
pub(super) fn record_rejection(task: &mut Task) -> Duration {
    back_off(&mut task.rejection_count, MAX_REJECTION_DELAY)
}

/// Counts one more retry, and returns its delay.
fn back_off(retry_count: &mut u8, max_delay: Duration) -> Duration {
    let delay = MIN_RETRY_DELAY * (1 << (*retry_count).min(16));
    *retry_count = retry_count.saturating_add(1);
    delay.min(max_delay)
}
