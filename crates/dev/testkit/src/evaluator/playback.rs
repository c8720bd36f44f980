//! Stalls and quality by load and link class, and the bytes that viewers did not need.

use std::collections::BTreeMap;

use crate::{
    history::PlayedQuality,
    plan::ViewerPlan,
    report::{PlaybackReport, compute_ratio},
};

#[derive(Clone, Copy, Default)]
struct Totals {
    played_s: f64,
    stalled_s: f64,
    quality: PlayedQuality,
}

impl Totals {
    fn add(&mut self, other: &Self) {
        self.played_s += other.played_s;
        self.stalled_s += other.stalled_s;
        self.quality.played_bytes += other.quality.played_bytes;
        self.quality.fitting_bytes += other.quality.fitting_bytes;
    }
}

#[derive(Default)]
pub(super) struct PlaybackTotals {
    /// By load and link class.
    totals: BTreeMap<(usize, usize), Totals>,
    /// By load, the stalled seconds that were spent waiting for an unreachable pack.
    unreachable_durations_s: BTreeMap<usize, f64>,
    received_bytes: u64,
    duplicate_bytes: u64,
}

impl PlaybackTotals {
    pub(super) fn add_playback(
        &mut self,
        viewer: &ViewerPlan,
        played_s: f64,
        stalled_s: f64,
        quality: PlayedQuality,
    ) {
        let totals = self.totals.entry((viewer.load, viewer.link)).or_default();
        totals.add(&Totals { played_s, stalled_s, quality });
    }

    pub(super) fn add_unreachable_stall(&mut self, load: usize, stalled_s: f64) {
        *self.unreachable_durations_s.entry(load).or_default() += stalled_s;
    }

    pub(super) fn get_unreachable_stall_ratio(&self, load: usize) -> f64 {
        let played_s = self.sum_totals(Some(load), None).played_s;
        compute_ratio(self.unreachable_durations_s.get(&load).copied().unwrap_or(0.0), played_s)
    }

    pub(super) fn add_traffic(&mut self, received_bytes: u64, duplicate_bytes: u64) {
        self.received_bytes += received_bytes;
        self.duplicate_bytes += duplicate_bytes;
    }

    /// `None` selects every load, or every link class.
    fn sum_totals(&self, load: Option<usize>, link: Option<usize>) -> Totals {
        let mut sum = Totals::default();
        for (key, totals) in &self.totals {
            if *key == (load.unwrap_or(key.0), link.unwrap_or(key.1)) {
                sum.add(totals);
            }
        }
        sum
    }

    pub(super) fn get_stall_ratio(&self, load: Option<usize>, link: Option<usize>) -> f64 {
        let Totals { played_s, stalled_s, .. } = self.sum_totals(load, link);
        compute_ratio(stalled_s, played_s)
    }

    pub(super) fn get_quality_ratio(&self, load: Option<usize>, link: Option<usize>) -> f64 {
        let PlayedQuality { played_bytes, fitting_bytes } = self.sum_totals(load, link).quality;
        compute_ratio(played_bytes, fitting_bytes)
    }

    pub(super) fn summarize(&self) -> PlaybackReport {
        PlaybackReport {
            stall_ratio: self.get_stall_ratio(None, None),
            quality_ratio: self.get_quality_ratio(None, None),
            played_s: self.sum_totals(None, None).played_s,
            duplicate_bytes_ratio: compute_ratio(
                self.duplicate_bytes as f64,
                self.received_bytes as f64,
            ),
        }
    }
}
