//! The dashboard's data: the status of every router, and time series of the whole cluster.
//!
//! Each router polls the others and keeps its own series in memory, from its start.

mod costs;
mod series;
mod storefront;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_catalog::RouterRecord;
use blindcast_format::TitleId;
use blindcast_native::get_wall_time;
use blindcast_protocol::RouterId;
use blindcast_router_core::{HotTitle, RouterStatistics};
use serde::{Deserialize, Serialize};

pub(crate) use self::storefront::{StorefrontHealth, fetch_title_names};
use self::{
    costs::{CostMeter, Costs},
    series::{Counters, Gauges, Point, Series},
};
use crate::{
    ArchiveStatus, RouterStatus,
    title_scan::{TitleCounts, TitleHealth, count_titles},
};

const HOT_TITLE_COUNT: usize = 10;
const LISTED_TITLE_COUNT: usize = 100;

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
    pub(crate) router: RouterRecord,
    /// `None` if the router did not answer.
    pub(crate) status: Option<RouterStatus>,
}

#[derive(Serialize)]
pub(crate) struct Overview {
    routers: Vec<RouterEntry>,
    /// Of the latest poll. `None` while no router is ready.
    gauges: Option<Gauges>,
    costs: Costs,
    title_counts: Option<TitleCounts>,
    /// The worst titles.
    titles: Vec<TitleHealth>,
    archives: Vec<ArchiveStatus>,
    storefront: StorefrontHealth,
    hot_titles: Vec<HotTitle>,
    /// Those of `titles` and `hot_titles` that the storefront has published, by ID.
    title_names: BTreeMap<String, String>,
    /// Oldest first.
    points: Vec<Point>,
}

#[derive(Default)]
struct State {
    routers: Vec<RouterEntry>,
    gauges: Option<Gauges>,
    cost_meter: CostMeter,
    last_poll_s: u64,
    last_counters: BTreeMap<RouterId, Counters>,
    series: [Series; POLLS_PER_POINT.len()],
    /// `None` until the first scan, and while the router waits for tabs that may hold a missing pack.
    titles: Option<Arc<[TitleHealth]>>,
}

#[derive(Default)]
pub(crate) struct Monitor(Mutex<State>);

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

    pub(crate) fn get_titles(&self) -> Option<Arc<[TitleHealth]>> {
        self.lock().titles.clone()
    }

    pub(crate) fn set_titles(&self, titles: Option<Arc<[TitleHealth]>>) {
        self.lock().titles = titles;
    }

    /// Returns the titles that an overview lists.
    pub(crate) fn list_overview_titles(&self) -> Vec<TitleId> {
        let state = self.lock();
        let worst = state.titles.as_deref().into_iter().flatten().take(LISTED_TITLE_COUNT);
        let hot = list_hot_titles(&state.routers).into_iter().map(|title| title.title_id);
        worst.map(|title| title.title_id).chain(hot).collect()
    }

    pub(crate) fn get_overview(
        &self,
        span: Span,
        uptime: Duration,
        archives: Vec<ArchiveStatus>,
        storefront: StorefrontHealth,
        title_names: BTreeMap<String, String>,
    ) -> Overview {
        let state = self.lock();
        let start_s = get_wall_time().to_unix_seconds().saturating_sub(uptime.as_secs());
        let mut points = Vec::from(state.series[span as usize].points.clone());
        points.iter_mut().for_each(|point| point.time_s += start_s);
        let titles = state.titles.as_deref();
        Overview {
            routers: state.routers.clone(),
            gauges: state.gauges,
            costs: state.cost_meter.get_costs(),
            title_counts: titles.map(count_titles),
            titles: titles.into_iter().flatten().take(LISTED_TITLE_COUNT).copied().collect(),
            archives,
            storefront,
            hot_titles: list_hot_titles(&state.routers),
            title_names,
            points,
        }
    }

    pub(crate) fn record_poll(&self, uptime_s: u64, routers: Vec<RouterEntry>) {
        let mut state = self.lock();
        let mut total_increase = Counters::default();
        for status in routers.iter().filter_map(|entry| entry.status.as_ref()) {
            let (Some(statistics), Some(traffic)) = (&status.statistics, &status.traffic) else {
                continue;
            };
            let current = Counters::new(statistics, traffic.websocket_sent.control_bytes);
            let previous = state.last_counters.insert(status.id, current).unwrap_or(current);
            // A counter that decreased belongs to a router that restarted.
            let increase =
                current.combine(previous, |new, old| new.checked_sub(old).unwrap_or(new));
            total_increase = total_increase.combine(increase, u64::saturating_add);
        }
        let ready = list_statistics(&routers).find(|(_, router)| !router.network.is_degraded);
        state.gauges = ready.map(|(_, statistics)| Gauges::new(statistics));
        let is_unready =
            |entry: &&RouterEntry| entry.status.as_ref().is_none_or(|status| !status.is_ready);
        let unready_count = routers.iter().filter(is_unready).count();
        let elapsed_s = uptime_s - std::mem::replace(&mut state.last_poll_s, uptime_s);
        let tab_count = ready.map_or(0, |(_, statistics)| statistics.tabs.counted_count);
        state.cost_meter.record_poll(elapsed_s, tab_count, total_increase);
        let point = Point::new(uptime_s, elapsed_s, total_increase, state.gauges, unready_count);
        for (series, polls_per_point) in state.series.iter_mut().zip(POLLS_PER_POINT) {
            series.record_poll(point, polls_per_point);
        }
        state.routers = routers;
    }
}
