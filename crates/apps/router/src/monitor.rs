//! The dashboard's data: the status of every router, and time series of the whole cluster.
//!
//! Each router polls the others and keeps its own series in memory, from its start.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_catalog::{CatalogView, RouterRecord};
use blindcast_format::TitleId;
use blindcast_native::get_wall_time;
use blindcast_protocol::RouterId;
use blindcast_router_core::{
    CapacityStatistics, HealthStatistics, HotTitle, RouterStatistics, SEEK_LATENCY_BOUNDS_MS,
    TabCounts,
};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;

use crate::{
    RouterStatus,
    process::Server,
    raft::rpc::{Request, Response},
};

/// The resolution of the shortest series.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// Points per series, about one for every two pixels of a chart.
const POINT_COUNT: usize = 360;
const HOT_TITLE_COUNT: usize = 10;

type LatencyCounts = [u64; SEEK_LATENCY_BOUNDS_MS.len() + 1];

/// The time that a series spans.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(crate) enum Span {
    #[default]
    #[serde(rename = "30m")]
    HalfHour,
    #[serde(rename = "6h")]
    SixHours,
    #[serde(rename = "7d")]
    Week,
}

/// Polls per point of each [`Span`].
const POLLS_PER_POINT: [u64; 3] = [1, 12, 336];

#[derive(Clone, Serialize)]
pub(crate) struct RouterEntry {
    #[serde(flatten)]
    router: RouterRecord,
    /// `None` if the router did not answer.
    status: Option<RouterStatus>,
}

#[derive(Clone, Copy, Default)]
struct Counters {
    copied_bytes: u64,
    viewer_bytes: u64,
    latency_counts: LatencyCounts,
}

impl Counters {
    fn new(statistics: &RouterStatistics) -> Self {
        Self {
            copied_bytes: statistics.repair.copied_bytes,
            viewer_bytes: statistics.delivery.viewer_bytes,
            latency_counts: statistics.delivery.seek_latency_counts,
        }
    }

    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            copied_bytes: operation(self.copied_bytes, other.copied_bytes),
            viewer_bytes: operation(self.viewer_bytes, other.viewer_bytes),
            latency_counts: std::array::from_fn(|index| {
                operation(self.latency_counts[index], other.latency_counts[index])
            }),
        }
    }
}

/// The figures that every synchronized router reports for the whole cluster.
#[derive(Clone, Copy, Serialize)]
struct Gauges {
    tabs: TabCounts,
    health: HealthStatistics,
    capacity: CapacityStatistics,
}

#[derive(Clone, Copy)]
struct Sample {
    time_s: u64,
    gauges: Option<Gauges>,
    /// Sums over all routers since this router started.
    counters: Counters,
}

#[derive(Serialize)]
struct Point {
    time_s: u64,
    /// `None` while no router was ready.
    gauges: Option<Gauges>,
    repair_bytes_per_s: u64,
    router_viewer_bytes_per_s: u64,
    seeks_per_s: f64,
    seek_p50_ms: Option<u32>,
    seek_p99_ms: Option<u32>,
}

#[derive(Serialize)]
pub(crate) struct Overview {
    routers: Vec<RouterEntry>,
    hot_titles: Vec<HotTitle>,
    /// Oldest first. The last point is the latest poll.
    points: Vec<Point>,
}

#[derive(Default)]
struct State {
    poll_count: u64,
    routers: Vec<RouterEntry>,
    last_counters: BTreeMap<RouterId, Counters>,
    latest: Option<Sample>,
    series: [VecDeque<Sample>; POLLS_PER_POINT.len()],
}

#[derive(Default)]
pub(crate) struct Monitor(Mutex<State>);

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

fn create_point(previous: &Sample, sample: &Sample) -> Point {
    let elapsed_s = sample.time_s.saturating_sub(previous.time_s).max(1);
    let delta = sample.counters.combine(previous.counters, u64::saturating_sub);
    Point {
        time_s: sample.time_s,
        gauges: sample.gauges,
        repair_bytes_per_s: delta.copied_bytes / elapsed_s,
        router_viewer_bytes_per_s: delta.viewer_bytes / elapsed_s,
        seeks_per_s: delta.latency_counts.iter().sum::<u64>() as f64 / elapsed_s as f64,
        seek_p50_ms: estimate_percentile(&delta.latency_counts, 0.5),
        seek_p99_ms: estimate_percentile(&delta.latency_counts, 0.99),
    }
}

fn list_statistics(routers: &[RouterEntry]) -> impl Iterator<Item = (RouterId, &RouterStatistics)> {
    let statuses = routers.iter().filter_map(|entry| entry.status.as_ref());
    statuses.filter_map(|status| Some((status.id, status.statistics.as_ref()?)))
}

fn list_hot_titles(routers: &[RouterEntry]) -> Vec<HotTitle> {
    let mut titles = BTreeMap::<TitleId, HotTitle>::new();
    for title in list_statistics(routers).flat_map(|(_, router)| &router.delivery.hot_titles) {
        let empty = HotTitle { title_id: title.title_id, viewer_count: 0, cache_count: 0 };
        let total = titles.entry(title.title_id).or_insert(empty);
        total.viewer_count += title.viewer_count;
        total.cache_count += title.cache_count;
    }
    let mut titles: Vec<_> = titles.into_values().collect();
    titles.sort_by_key(|title| std::cmp::Reverse(title.viewer_count));
    titles.truncate(HOT_TITLE_COUNT);
    titles
}

impl Monitor {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics with the monitor lock")
    }

    fn record_poll(&self, time_s: u64, routers: Vec<RouterEntry>) {
        let mut state = self.lock();
        let mut counters = state.latest.map(|sample| sample.counters).unwrap_or_default();
        for (id, statistics) in list_statistics(&routers) {
            let current = Counters::new(statistics);
            let previous = state.last_counters.insert(id, current).unwrap_or(current);
            // A counter that decreased belongs to a router that restarted.
            let increase =
                current.combine(previous, |new, old| new.checked_sub(old).unwrap_or(new));
            counters = counters.combine(increase, u64::saturating_add);
        }
        let ready = list_statistics(&routers).find(|(_, router)| !router.network.is_degraded);
        let gauges = ready.map(|(_, &RouterStatistics { tabs, health, capacity, .. })| Gauges {
            tabs,
            health,
            capacity,
        });
        let (sample, poll_count) = (Sample { time_s, gauges, counters }, state.poll_count);
        for (series, period) in state.series.iter_mut().zip(POLLS_PER_POINT) {
            if poll_count.is_multiple_of(period) {
                if series.len() == POINT_COUNT {
                    series.pop_front();
                }
                series.push_back(sample);
            }
        }
        state.poll_count += 1;
        state.latest = Some(sample);
        state.routers = routers;
    }

    pub(crate) fn get_overview(&self, span: Span) -> Overview {
        let state = self.lock();
        let mut samples: Vec<_> = state.series[span as usize].iter().chain(&state.latest).collect();
        samples.dedup_by_key(|sample| sample.time_s);
        let previous_samples = samples.first().into_iter().chain(&samples);
        Overview {
            routers: state.routers.clone(),
            hot_titles: list_hot_titles(&state.routers),
            points: previous_samples.zip(&samples).map(|(a, b)| create_point(a, b)).collect(),
        }
    }
}

impl Server {
    /// Polls all routers. Never returns.
    pub(crate) async fn run_monitor(self: &Arc<Self>) {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            let routers = self.replica.store.catalog.list_routers().into_iter();
            let entries = routers.map(|router| async move {
                RouterEntry { status: self.poll_router(router.id).await, router }
            });
            let entries = join_all(entries).await;
            self.monitor.record_poll(get_wall_time().to_unix_seconds(), entries);
        }
    }

    async fn poll_router(self: &Arc<Self>, id: RouterId) -> Option<RouterStatus> {
        if id == self.replica.config.id {
            return Some(self.run_query(Self::get_status).await);
        }
        match self.replica.rpc.call(id.0, &Request::Status, POLL_TIMEOUT).await {
            Ok(Response::Status(json)) => serde_json::from_str(&json).ok(),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
