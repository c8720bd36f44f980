//! The load on the archive nodes.

use crate::{
    Scenario,
    report::{ArchiveReport, compute_ratio},
    scenario::convert_mbit_s_to_bytes_per_s,
};

#[derive(Default)]
pub(super) struct ArchiveLoad {
    requested_bytes: u64,
    /// The part of `requested_bytes` whose pack was on no tab.
    archive_only_bytes: u64,
    sent_bytes: u64,
    /// Totals of the traffic samples in which the archives had packs to refill.
    refill_sent_bytes: u64,
    refill_s: f64,
    /// Chunk bytes for viewers that passed no router.
    pub(super) viewer_bytes: u64,
}

impl ArchiveLoad {
    pub(super) fn add_request(&mut self, byte_count: u64, is_on_tab: bool) {
        self.requested_bytes += byte_count;
        self.archive_only_bytes += if is_on_tab { 0 } else { byte_count };
    }

    pub(super) fn add_traffic(&mut self, interval_s: f64, sent_bytes: u64, can_refill: bool) {
        self.sent_bytes += sent_bytes;
        if can_refill {
            self.refill_sent_bytes += sent_bytes;
            self.refill_s += interval_s;
        }
    }

    pub(super) fn summarize(&self, scenario: &Scenario) -> ArchiveReport {
        let rate = convert_mbit_s_to_bytes_per_s(scenario.storage.archive_mbit_s.unwrap_or(0.0));
        ArchiveReport {
            viewer_bytes_ratio: compute_ratio(
                self.archive_only_bytes as f64,
                self.requested_bytes as f64,
            ),
            sent_bytes: self.sent_bytes,
            busy_ratio: compute_ratio(self.refill_sent_bytes as f64, self.refill_s * rate),
        }
    }
}
