//! Seek samples and their summaries.

use std::collections::BTreeMap;

use blindcast_protocol::Timestamp;

use super::breakdown::compute_breakdown;
use crate::{
    Scenario,
    history::SeekRecord,
    report::{LinkFigures, Percentiles, SeekFigures, SeekReport, SlowSeek, compute_ratio},
};

/// The latency that P4 promises, in milliseconds.
pub(super) const SEEK_DEADLINE_MS: f64 = 2000.0;

const SLOWEST_SEEK_COUNT: usize = 20;

pub(super) struct SeekSample {
    pub(super) record: SeekRecord,
    pub(super) load: usize,
    pub(super) link: usize,
    /// Infinite for a failed seek.
    pub(super) latency_ms: f64,
    /// Infinite if playback never reached the fitting rendition.
    pub(super) full_quality_ms: f64,
    pub(super) is_reachable: bool,
}

/// `playback_ratios` has the stall ratio and the quality ratio of each link class.
pub(super) fn summarize_seeks(
    scenario: &Scenario,
    samples: &[&SeekSample],
    playback_ratios: impl Iterator<Item = (f64, f64)>,
    start: Timestamp,
) -> SeekReport {
    let mut reachable: Vec<_> = samples.iter().filter(|sample| sample.is_reachable).collect();
    reachable.sort_by(|left, right| right.latency_ms.total_cmp(&left.latency_ms));
    let mut phases: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    for (name, time_ms) in reachable.iter().flat_map(|sample| &sample.record.phases_ms) {
        phases.entry(name).or_default().push(*time_ms);
    }
    let summarize_link = |(link, (stall_ratio, quality_ratio))| {
        let samples = samples.iter().copied().filter(|sample| sample.link == link);
        let figures = compute_figures(&samples.collect::<Vec<_>>());
        LinkFigures { figures, stall_ratio, quality_ratio }
    };
    let describe = |sample: &&&SeekSample| SlowSeek {
        latency_ms: sample.latency_ms,
        at_s: (sample.record.scheduled_at - start).as_secs_f64(),
        load: sample.load,
        link: sample.link,
        record: sample.record.clone(),
    };
    let latencies = Percentiles::new(reachable.iter().map(|sample| sample.latency_ms));
    SeekReport {
        figures: compute_figures(samples),
        by_link: playback_ratios.enumerate().map(summarize_link).collect(),
        phases_ms: phases
            .into_iter()
            .map(|(name, times)| (name.to_owned(), Percentiles::new(times).summarize()))
            .collect(),
        breakdown: compute_breakdown(scenario, reachable.iter().map(|sample| **sample)),
        distribution_ms: latencies.list_quantiles(),
        over_2s_at_s: (reachable.iter().take_while(|sample| sample.latency_ms > SEEK_DEADLINE_MS))
            .map(|sample| (sample.record.scheduled_at - start).as_secs_f64())
            .collect(),
        slowest: reachable.iter().take(SLOWEST_SEEK_COUNT).map(describe).collect(),
    }
}

/// Returns the seconds after `start` at which the first of `samples` started, and 90% had ended.
pub(super) fn find_peak_period_s<'a>(
    samples: impl Iterator<Item = &'a SeekSample> + Clone,
    start: Timestamp,
) -> [f64; 2] {
    let get_start_s = |sample: &SeekSample| (sample.record.scheduled_at - start).as_secs_f64();
    let ends_s = samples.clone().map(|sample| get_start_s(sample) + sample.latency_ms / 1e3);
    [Percentiles::new(samples.map(get_start_s)).get(0.0), Percentiles::new(ends_s).get(0.9)]
}

fn compute_figures(samples: &[&SeekSample]) -> SeekFigures {
    let list_reachable = || samples.iter().filter(|sample| sample.is_reachable);
    let count_if = |predicate: fn(&SeekSample) -> bool| {
        list_reachable().filter(|sample| predicate(sample)).count()
    };
    let latencies = Percentiles::new(list_reachable().map(|sample| sample.latency_ms));
    let playable = Percentiles::new(list_reachable().map(|sample| match sample.record.error {
        Some(_) => f64::INFINITY,
        None => sample.record.playable_ms,
    }));
    let full_quality = Percentiles::new(list_reachable().map(|sample| sample.full_quality_ms));
    let cache_hit_count = samples.iter().filter(|sample| sample.record.is_cache_hit).count();
    SeekFigures {
        count: samples.len(),
        error_count: count_if(|sample| sample.record.error.is_some()),
        unreachable_count: samples.len() - list_reachable().count(),
        over_2s_count: count_if(|sample| sample.latency_ms > SEEK_DEADLINE_MS),
        cache_hit_ratio: compute_ratio(cache_hit_count as f64, samples.len() as f64),
        p50_ms: latencies.get(0.5),
        p90_ms: latencies.get(0.9),
        p99_ms: latencies.get(0.99),
        p999_ms: latencies.get(0.999),
        max_ms: latencies.get(1.0),
        playable_p50_ms: playable.get(0.5),
        playable_p90_ms: playable.get(0.9),
        playable_p99_ms: playable.get(0.99),
        full_quality_p50_ms: full_quality.get(0.5),
        full_quality_p90_ms: full_quality.get(0.9),
    }
}
