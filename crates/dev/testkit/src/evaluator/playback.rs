//! Stalls by load and link class, and the bytes that viewers did not need.

use std::collections::BTreeMap;

use crate::{
    plan::ViewerPlan,
    report::{PlaybackReport, compute_ratio},
};

#[derive(Default)]
pub(super) struct PlaybackTotals {
    /// Played and stalled seconds, by load and link class.
    durations_s: BTreeMap<(usize, usize), (f64, f64)>,
    /// By load, the stalled seconds that were spent waiting for an unreachable pack.
    unreachable_durations_s: BTreeMap<usize, f64>,
    received_bytes: u64,
    duplicate_bytes: u64,
}

impl PlaybackTotals {
    pub(super) fn add_playback(&mut self, viewer: &ViewerPlan, played_s: f64, stalled_s: f64) {
        let total = self.durations_s.entry((viewer.load, viewer.link)).or_default();
        *total = (total.0 + played_s, total.1 + stalled_s);
    }

    pub(super) fn add_unreachable_stall(&mut self, load: usize, stalled_s: f64) {
        *self.unreachable_durations_s.entry(load).or_default() += stalled_s;
    }

    pub(super) fn get_unreachable_stall_ratio(&self, load: usize) -> f64 {
        let played_s = self
            .durations_s
            .range((load, 0)..(load + 1, 0))
            .map(|(_, (played_s, _))| played_s)
            .sum();
        compute_ratio(self.unreachable_durations_s.get(&load).copied().unwrap_or(0.0), played_s)
    }

    pub(super) fn add_traffic(&mut self, received_bytes: u64, duplicate_bytes: u64) {
        self.received_bytes += received_bytes;
        self.duplicate_bytes += duplicate_bytes;
    }

    /// `None` selects every load, or every link class.
    pub(super) fn get_stall_ratio(&self, load: Option<usize>, link: Option<usize>) -> f64 {
        let (mut played_s, mut stalled_s) = (0.0, 0.0);
        for (key, durations_s) in &self.durations_s {
            if *key == (load.unwrap_or(key.0), link.unwrap_or(key.1)) {
                played_s += durations_s.0;
                stalled_s += durations_s.1;
            }
        }
        compute_ratio(stalled_s, played_s)
    }

    pub(super) fn summarize(&self) -> PlaybackReport {
        PlaybackReport {
            stall_ratio: self.get_stall_ratio(None, None),
            played_s: self.durations_s.values().map(|(played_s, _)| played_s).sum(),
            duplicate_bytes_ratio: compute_ratio(
                self.duplicate_bytes as f64,
                self.received_bytes as f64,
            ),
        }
    }
}
