//! Time series whose points keep the worst value of their interval.

use std::collections::VecDeque;

use blindcast_router_core::{
    CapacityStatistics, DeliveryStatistics, HealthStatistics, RouterStatistics,
    SEEK_LATENCY_BOUNDS_MS, TabCounts,
};
use serde::Serialize;

/// Points per series, about one for every two pixels of a chart.
const POINT_COUNT: usize = 360;

type LatencyCounts = [u64; SEEK_LATENCY_BOUNDS_MS.len() + 1];

#[derive(Clone, Copy, Default)]
pub(super) struct Counters {
    pub(super) copied_bytes: u64,
    pub(super) router_sent_bytes: u64,
    pub(super) archive_sent_bytes: u64,
    viewer_bytes: u64,
    latency_counts: LatencyCounts,
}

impl Counters {
    pub(super) fn new(statistics: &RouterStatistics, sent_control_bytes: u64) -> Self {
        let DeliveryStatistics { viewer_bytes, repair_bytes, .. } = statistics.delivery;
        Self {
            router_sent_bytes: sent_control_bytes + viewer_bytes + repair_bytes,
            archive_sent_bytes: statistics.repair.archive_sent_bytes,
            copied_bytes: statistics.repair.copied_bytes,
            viewer_bytes,
            latency_counts: statistics.delivery.seek_latency_counts,
        }
    }

    pub(super) fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            copied_bytes: operation(self.copied_bytes, other.copied_bytes),
            router_sent_bytes: operation(self.router_sent_bytes, other.router_sent_bytes),
            archive_sent_bytes: operation(self.archive_sent_bytes, other.archive_sent_bytes),
            viewer_bytes: operation(self.viewer_bytes, other.viewer_bytes),
            latency_counts: std::array::from_fn(|index| {
                operation(self.latency_counts[index], other.latency_counts[index])
            }),
        }
    }
}

/// The figures that every synchronized router reports for the whole cluster.
#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Gauges {
    tabs: TabCounts,
    health: HealthStatistics,
    capacity: CapacityStatistics,
}

impl Gauges {
    pub(super) fn new(&RouterStatistics { tabs, health, capacity, .. }: &RouterStatistics) -> Self {
        Self { tabs, health, capacity }
    }

    /// Takes the worse value of each figure that has one. The others stay those of `self`.
    fn merge_worst(mut self, earlier: Self) -> Self {
        macro_rules! merge_fields {
            ($choose:ident: $($group:ident . $field:ident $([$index:literal])?),*) => {$(
                self.$group.$field$([$index])? =
                    self.$group.$field$([$index])?.$choose(earlier.$group.$field$([$index])?);
            )*};
        }
        merge_fields!(min:
            tabs.counted_count, tabs.archive_count, tabs.archived_pack_count,
            capacity.quota_bytes, capacity.free_bytes, capacity.headroom_bytes
        );
        merge_fields!(max:
            tabs.unresponsive_count, tabs.probation_count, tabs.unverified_count,
            tabs.relay_only_count, tabs.unarchived_pack_count,
            health.pack_counts_by_replica_count[0], health.pack_counts_by_replica_count[1],
            health.pack_counts_by_replica_count[2], health.under_replicated_pack_count,
            health.unavailable_pack_count, health.shared_domain_pack_count,
            health.backlog_replica_count, capacity.required_bytes
        );
        self
    }
}

#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Point {
    /// The end of the interval. A series has seconds of uptime, which no clock step reorders.
    pub(super) time_s: u64,
    /// `None` if no router was ready during the whole interval.
    gauges: Option<Gauges>,
    unready_router_count: usize,
    repair_bytes_per_s: u64,
    router_viewer_bytes_per_s: u64,
    seeks_per_s: f64,
    seek_p50_ms: Option<u32>,
    seek_p99_ms: Option<u32>,
}

impl Point {
    /// `increase` is that of all routers' counters in the last `elapsed_s` seconds.
    pub(super) fn new(
        time_s: u64,
        elapsed_s: u64,
        increase: Counters,
        gauges: Option<Gauges>,
        unready_router_count: usize,
    ) -> Self {
        let elapsed_s = elapsed_s.max(1);
        Self {
            time_s,
            gauges,
            unready_router_count,
            repair_bytes_per_s: increase.copied_bytes / elapsed_s,
            router_viewer_bytes_per_s: increase.viewer_bytes / elapsed_s,
            seeks_per_s: increase.latency_counts.iter().sum::<u64>() as f64 / elapsed_s as f64,
            seek_p50_ms: estimate_percentile(&increase.latency_counts, 0.5),
            seek_p99_ms: estimate_percentile(&increase.latency_counts, 0.99),
        }
    }

    fn merge_worst(self, earlier: Self) -> Self {
        Self {
            time_s: self.time_s,
            gauges: self.gauges.into_iter().chain(earlier.gauges).reduce(Gauges::merge_worst),
            unready_router_count: self.unready_router_count.max(earlier.unready_router_count),
            repair_bytes_per_s: self.repair_bytes_per_s.max(earlier.repair_bytes_per_s),
            router_viewer_bytes_per_s: self
                .router_viewer_bytes_per_s
                .max(earlier.router_viewer_bytes_per_s),
            seeks_per_s: self.seeks_per_s.max(earlier.seeks_per_s),
            seek_p50_ms: self.seek_p50_ms.max(earlier.seek_p50_ms),
            seek_p99_ms: self.seek_p99_ms.max(earlier.seek_p99_ms),
        }
    }
}

#[derive(Default)]
pub(super) struct Series {
    pub(super) points: VecDeque<Point>,
    poll_count: u64,
}

impl Series {
    pub(super) fn record_poll(&mut self, point: Point, polls_per_point: u64) {
        match self.points.back_mut().filter(|_| !self.poll_count.is_multiple_of(polls_per_point)) {
            Some(last) => *last = point.merge_worst(*last),
            None => self.points.push_back(point),
        }
        if self.points.len() > POINT_COUNT {
            self.points.pop_front();
        }
        self.poll_count += 1;
    }
}

/// Interpolates within the bucket. Latencies above the last bound are reported as that bound.
fn estimate_percentile(counts: &LatencyCounts, ratio: f64) -> Option<u32> {
    let mut rank = ratio * counts.iter().sum::<u64>() as f64;
    let mut lower = 0;
    for (&count, upper) in counts.iter().zip(SEEK_LATENCY_BOUNDS_MS) {
        if count > 0 && rank <= count as f64 {
            return Some(lower + (f64::from(upper - lower) * rank / count as f64).round() as u32);
        }
        rank -= count as f64;
        lower = upper;
    }
    (rank > 0.0).then_some(lower)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn point_shows_an_outage_of_one_poll() {
        let mut series = Series::default();
        for (time_s, counted_count) in (0..).zip([9, 0, 9, 9]) {
            let mut gauges = Gauges::default();
            gauges.tabs.counted_count = counted_count;
            gauges.health.pack_counts_by_replica_count[0] = 9 - counted_count;
            series.record_poll(Point { time_s, gauges: Some(gauges), ..Point::default() }, 3);
        }
        let values = series.points.iter().map(|point| {
            let Gauges { tabs, health, .. } = point.gauges.unwrap();
            (point.time_s, tabs.counted_count, health.pack_counts_by_replica_count[0])
        });
        assert_eq!(Vec::from_iter(values), [(2, 0, 9), (3, 9, 0)]);
    }

    #[test]
    fn interpolates_percentiles_and_caps_them_at_the_last_bound() {
        let mut counts = LatencyCounts::default();
        assert_eq!(estimate_percentile(&counts, 0.5), None);
        counts[1] = 98;
        counts[SEEK_LATENCY_BOUNDS_MS.len()] = 2;
        let (lower, upper) = (SEEK_LATENCY_BOUNDS_MS[0], SEEK_LATENCY_BOUNDS_MS[1]);
        assert_eq!(estimate_percentile(&counts, 0.49), Some((lower + upper) / 2));
        assert_eq!(estimate_percentile(&counts, 0.99), SEEK_LATENCY_BOUNDS_MS.last().copied());
    }
}
