//! Finds the packs of this coordinator that may need a task.

use std::collections::VecDeque;

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::Timestamp;
use blindcast_router_directory::{PackState, SCAN_INTERVAL, Scope};

use super::has_cleanup;
use crate::queue::TaskQueue;

/// Packs of a scan per tick. With an empty directory every pack needs a task, and creating
/// millions in one step outlasts the router timeout, which starts another scan on every router.
const EVALUATIONS_PER_TICK: usize = 16_384;

#[derive(Default)]
pub(super) struct PackScan {
    pub(super) is_requested: bool,
    last_start: Timestamp,
    /// Packs that the last scan found and that may have no task yet.
    pub(super) unevaluated: VecDeque<PackSerial>,
}

impl PackScan {
    /// Starts a requested scan if one is due, and returns the packs to evaluate in this tick.
    pub(super) fn take_packs(
        &mut self,
        scope: &Scope,
        archives: &[PeerId],
        queue: &TaskQueue,
    ) -> Vec<PackSerial> {
        // A scan reads the whole pack table, and the cluster view may change many times per second.
        if self.is_requested && scope.now - self.last_start >= SCAN_INTERVAL {
            (self.is_requested, self.last_start) = (false, scope.now);
            let packs = scope.directory.get_packs().list_live().filter(|(serial, entry)| {
                scope.partitions.is_own(*serial)
                    && (usize::from(entry.health.domain_count)
                        < scope.directory.get_target_count(*serial)
                        || entry.state == PackState::Retained
                        || archives
                            .iter()
                            .any(|archive| !scope.directory.is_holder(*archive, *serial))
                        || has_cleanup(scope.directory, *serial))
            });
            let queued = queue.list_tasks().map(|(id, _)| id.serial);
            self.unevaluated = packs.map(|(serial, _)| serial).chain(queued).collect();
        }
        let count = self.unevaluated.len().min(EVALUATIONS_PER_TICK);
        let serials = self.unevaluated.drain(..count).collect();
        if self.unevaluated.is_empty() {
            self.unevaluated.shrink_to_fit();
        }
        serials
    }
}
