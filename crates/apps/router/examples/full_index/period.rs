//! One router's load over a measured period.

use std::time::Instant;

use blindcast_router_core::RouterStatistics;
use serde_json::{Value, json};

use crate::process::Process;

pub(crate) struct Sample {
    time: Instant,
    cpu_s: f64,
    core_thread_cpu_s: f64,
    statistics: RouterStatistics,
}

impl Sample {
    pub(crate) fn take(router: &Process, statistics: RouterStatistics) -> anyhow::Result<Self> {
        let (cpu_s, core_thread_cpu_s) = (router.read_cpu_s()?, router.read_core_thread_cpu_s());
        Ok(Self { time: Instant::now(), cpu_s, core_thread_cpu_s, statistics })
    }
}

/// A peak is the highest rate between two samples.
pub(crate) fn summarize_period(samples: &[Sample]) -> Option<Value> {
    let [first, .., last] = samples else { return None };
    let compute_rate = |start: &Sample, end: &Sample, get_total: fn(&Sample) -> f64| {
        let rate = (get_total(end) - get_total(start)) / (end.time - start.time).as_secs_f64();
        (rate * 100.0).round() / 100.0
    };
    let compute_mean = |get_total| compute_rate(first, last, get_total);
    let compute_peak = |get_total| {
        samples
            .windows(2)
            .map(|pair| compute_rate(&pair[0], &pair[1], get_total))
            .fold(0.0, f64::max)
    };
    let backlogs = [first, last].map(|sample| sample.statistics.health.backlog_replica_count);
    Some(json!({
        "mean_cores": compute_mean(|sample| sample.cpu_s),
        "peak_cores": compute_peak(|sample| sample.cpu_s),
        "core_thread_mean": compute_mean(|sample| sample.core_thread_cpu_s),
        "core_thread_peak": compute_peak(|sample| sample.core_thread_cpu_s),
        "control_messages_per_s": compute_mean(|sample| {
            let network = &sample.statistics.network;
            (network.received_control_message_count + network.sent_control_message_count) as f64
        }),
        "peak_viewer_mbit_s": compute_peak(|sample| sample.statistics.delivery.viewer_bytes as f64 * 8e-6),
        "departures_per_s": compute_mean(|sample| sample.statistics.repair.departure_count as f64),
        "copies_per_s": compute_mean(|sample| sample.statistics.repair.copied_pack_count as f64),
        "false_silences_per_s": compute_mean(|sample| sample.statistics.repair.false_silent_count as f64),
        "view_change_count": last.statistics.network.view_change_count - first.statistics.network.view_change_count,
        "overload_count": last.statistics.network.overload_count - first.statistics.network.overload_count,
        "failed_challenges_per_s": compute_mean(|sample| sample.statistics.repair.failed_challenge_count as f64),
        "first_and_last_backlog": backlogs,
        "counted_tab_count": last.statistics.tabs.counted_count,
    }))
}
