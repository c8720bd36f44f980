//! Byte and message totals of tabs and routers.

use blindcast_protocol::Timestamp;

use crate::{
    history::{RouterTraffic, TabTraffic},
    report::{Percentiles, RouterActivity, RouterReport, TabReport, compute_ratio},
};

#[derive(Clone, Copy, Default)]
struct TabTotals {
    sent_bytes: u64,
    online_s: f64,
    online_since: Option<Timestamp>,
}

#[derive(Clone)]
pub(super) struct Traffic {
    tabs: Vec<TabTotals>,
    routers: Vec<RouterTraffic>,
    pub(super) repair_bytes: u64,
    pub(super) edge_sent_bytes: u64,
    pub(super) edge_filled_bytes: u64,
}

impl Traffic {
    pub(super) fn new(tab_count: usize, router_count: usize) -> Self {
        Self {
            tabs: vec![TabTotals::default(); tab_count],
            routers: vec![RouterTraffic::default(); router_count],
            repair_bytes: 0,
            edge_sent_bytes: 0,
            edge_filled_bytes: 0,
        }
    }

    /// Forgets everything before `now`.
    pub(super) fn reset(&mut self, now: Timestamp) {
        for tab in &mut self.tabs {
            *tab =
                TabTotals { online_since: tab.online_since.map(|_| now), ..TabTotals::default() };
        }
        self.routers.fill(RouterTraffic::default());
        (self.repair_bytes, self.edge_sent_bytes, self.edge_filled_bytes) = (0, 0, 0);
    }

    pub(super) fn set_online(&mut self, now: Timestamp, tab: usize, is_online: bool) {
        let tab = &mut self.tabs[tab];
        tab.online_s += tab.online_since.map_or(0.0, |since| (now - since).as_secs_f64());
        tab.online_since = is_online.then_some(now);
    }

    /// After the measured period only repair counts, because it answers earlier departures.
    pub(super) fn add_tab_traffic(&mut self, tab: usize, traffic: TabTraffic, is_measured: bool) {
        self.repair_bytes += traffic.repair_bytes;
        self.tabs[tab].sent_bytes += if is_measured { traffic.sent_bytes } else { 0 };
    }

    pub(super) fn add_router_traffic(
        &mut self,
        router: usize,
        traffic: RouterTraffic,
        is_measured: bool,
    ) {
        let total = &mut self.routers[router];
        total.repair_bytes += traffic.repair_bytes;
        total.viewer_bytes += traffic.viewer_bytes;
        total.forwarded_bytes += traffic.forwarded_bytes;
        total.rss_bytes = total.rss_bytes.max(traffic.rss_bytes);
        if is_measured {
            total.interval_s += traffic.interval_s;
            total.control_message_count += traffic.control_message_count;
            total.cpu_s =
                [total.cpu_s, traffic.cpu_s].into_iter().flatten().reduce(std::ops::Add::add);
            let ratios = [total.max_core_busy_ratio, traffic.max_core_busy_ratio];
            total.max_core_busy_ratio = ratios.into_iter().flatten().reduce(f64::max);
        }
    }

    fn compute_upload_gb_per_hour(&self, end: Timestamp) -> f64 {
        let get_online_s = |tab: &TabTotals| {
            tab.online_s + tab.online_since.map_or(0.0, |since| (end - since).as_secs_f64())
        };
        let online_hours = self.tabs.iter().map(get_online_s).sum::<f64>() / 3600.0;
        let sent_gb = self.tabs.iter().map(|tab| tab.sent_bytes).sum::<u64>() as f64 / 1e9;
        compute_ratio(sent_gb, online_hours)
    }

    /// `late` has the totals of the last half of the period that ends at `end`.
    pub(super) fn summarize_tabs(&self, late: Option<&Self>, end: Timestamp) -> TabReport {
        let sent_mb = Percentiles::new(self.tabs.iter().map(|tab| tab.sent_bytes as f64 / 1e6));
        TabReport {
            upload_gb_per_hour: self.compute_upload_gb_per_hour(end),
            late_upload_gb_per_hour: late.map_or(0.0, |late| late.compute_upload_gb_per_hour(end)),
            sent_mb_distribution: sent_mb.list_quantiles(),
        }
    }

    /// Counts a byte that passed several routers, or a router and an edge, once.
    pub(super) fn sum_distinct_viewer_bytes(&self) -> u64 {
        let routers = self.routers.iter();
        let router_bytes: u64 =
            routers.map(|router| router.viewer_bytes.saturating_sub(router.forwarded_bytes)).sum();
        router_bytes.saturating_sub(self.edge_filled_bytes) + self.edge_sent_bytes
    }

    pub(super) fn summarize_routers(
        &self,
        viewer_received_bytes: u64,
        peak_period_s: [f64; 2],
        activities: Vec<RouterActivity>,
    ) -> RouterReport {
        let find_maximum = |get_value: fn(&RouterTraffic) -> Option<f64>| {
            self.routers.iter().filter_map(get_value).reduce(f64::max)
        };
        let viewer_bytes: u64 = self.routers.iter().map(|router| router.viewer_bytes).sum();
        RouterReport {
            repair_bytes: self.routers.iter().map(|router| router.repair_bytes).sum(),
            viewer_bytes_ratio: compute_ratio(viewer_bytes as f64, viewer_received_bytes as f64),
            max_cpu_cores: find_maximum(|router| {
                Some(compute_ratio(router.cpu_s?, router.interval_s))
            }),
            max_core_busy_ratio: find_maximum(|router| router.max_core_busy_ratio),
            max_rss_mib: find_maximum(|router| Some(router.rss_bytes? as f64 / 1024.0 / 1024.0)),
            control_messages_per_s: find_maximum(|router| {
                Some(compute_ratio(router.control_message_count as f64, router.interval_s))
            })
            .unwrap_or(0.0),
            peak_period_s,
            activities,
        }
    }
}
