//! Finds the packs of this coordinator that may need a task.

use std::collections::VecDeque;

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::Timestamp;
use blindcast_router_directory::{PackState, SCAN_INTERVAL, Scope};

use super::has_cleanup;
use crate::queue::TaskQueue;

/// Packs of a scan per tick. With an empty directory every pack needs a task, and seeks wait for each tick.
const EVALUATIONS_PER_TICK: usize = 4096;

/// Pages of the pack table that a scan reads per tick. Navalia's takes 1.6 s.
const PAGES_PER_TICK: usize = 64;

#[derive(Default)]
pub(super) struct PackScan {
    pub(super) is_requested: bool,
    last_start: Timestamp,
    /// The pages that the current scan has not read.
    unread_pages: VecDeque<u64>,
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
        let table = scope.directory.get_packs();
        if self.is_requested
            && self.unread_pages.is_empty()
            && scope.now - self.last_start >= SCAN_INTERVAL
        {
            (self.is_requested, self.last_start) = (false, scope.now);
            self.unread_pages.extend(table.list_pages());
            self.unevaluated.clear();
        }
        if !self.unread_pages.is_empty() {
            let pages = self.unread_pages.drain(..self.unread_pages.len().min(PAGES_PER_TICK));
            let packs = pages.flat_map(|page| table.list_page(page)).filter(|(serial, entry)| {
                scope.partitions.is_own(*serial)
                    && (usize::from(entry.health.domain_count)
                        < scope.directory.get_target_count(*serial)
                        || entry.state == PackState::Retained
                        || archives
                            .iter()
                            .any(|archive| !scope.directory.is_holder(*archive, *serial))
                        || has_cleanup(scope.directory, *serial))
            });
            self.unevaluated.extend(packs.map(|(serial, _)| serial));
            if self.unread_pages.is_empty() {
                self.unevaluated.extend(queue.list_tasks().map(|(id, _)| id.serial));
            }
        }
        let count = self.unevaluated.len().min(EVALUATIONS_PER_TICK);
        let serials = self.unevaluated.drain(..count).collect();
        if self.unevaluated.is_empty() {
            self.unevaluated.shrink_to_fit();
        }
        serials
    }
}
