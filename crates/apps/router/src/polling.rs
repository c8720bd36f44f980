//! The periodic polls of all routers and scans of all titles that feed the monitor.

use std::{convert::Infallible, sync::Arc, task::Poll, time::Duration};

use blindcast_catalog::CatalogView;
use blindcast_native::get_time;
use blindcast_protocol::RouterId;
use futures_util::future::join_all;
use tokio::time::{Instant, MissedTickBehavior, sleep};

use crate::{
    RouterStatus,
    monitor::RouterEntry,
    raft::messages::{Request, Response},
    server::Server,
    title_scan::scan_titles,
};

/// The resolution of the shortest series.
const POLL_INTERVAL: Duration = Duration::from_secs(5);

const POLL_TIMEOUT: Duration = Duration::from_secs(2);

const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);

const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(60);

/// The pause after a scan of the titles is its duration times this factor, clamped to
/// `MIN_SCAN_INTERVAL..=MAX_SCAN_INTERVAL`.
const SCAN_IDLE_FACTOR: u32 = 30;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Server {
    /// Keeps the titles' states current. Never returns.
    pub(crate) async fn run_title_scans(self: &Arc<Self>) -> Infallible {
        loop {
            let duration = self.refresh_titles().await;
            sleep(MIN_SCAN_INTERVAL.max(duration * SCAN_IDLE_FACTOR).min(MAX_SCAN_INTERVAL)).await;
        }
    }

    /// Gives the monitor the result of a scan that starts after this call, and returns the scan's
    /// duration. Concurrent calls share a scan.
    pub(crate) async fn refresh_titles(self: &Arc<Self>) -> Duration {
        let requested = Instant::now();
        // The guard moves into the scan, which continues if the caller is canceled.
        let mut last_scan = self.last_title_scan.clone().lock_owned().await;
        if let Some((_, duration)) = last_scan.filter(|(started, _)| *started > requested) {
            return duration;
        }
        let Some(core) = self.core.get().cloned() else { return Duration::ZERO };
        // Gateways counted the replicas of this version's titles before the barrier.
        let (started, version) = (Instant::now(), self.replica.store.catalog.get_version());
        let has_passed = self.wait_for_directory_barrier().await;
        self.run_query(move |server| {
            let (catalog, scan_started) = (&*server.replica.store.catalog, Instant::now());
            let mut titles = scan_titles(&*version, catalog, &core);
            // Tabs may already have discarded the packs of a title that was deleted meanwhile.
            titles.retain(|title| catalog.get_title(title.title_id).is_some());
            let is_known = has_passed || !titles.iter().any(|title| title.state.is_unreadable());
            server.monitor.set_titles(is_known.then(|| titles.into()));
            last_scan.insert((started, scan_started.elapsed())).1
        })
        .await
    }

    /// Returns whether the core's directory has every replica that was counted before this call.
    async fn wait_for_directory_barrier(self: &Arc<Self>) -> bool {
        let time = get_time();
        loop {
            let poll = move |server: &Self| match server.core.get() {
                Some(core) => core.call(|router, now| router.poll_directory_barrier(now, time)),
                None => Poll::Ready(false),
            };
            match self.run_query(poll).await {
                Poll::Ready(has_passed) => return has_passed,
                Poll::Pending => sleep(BARRIER_POLL_INTERVAL).await,
            }
        }
    }

    /// Polls all routers. Returns only if the local catalog differs from theirs.
    pub(crate) async fn run_monitor(self: &Arc<Self>) -> anyhow::Result<Infallible> {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            let routers = self.replica.store.catalog.list_routers().into_iter();
            let entries = routers.map(|router| async move {
                RouterEntry { status: self.poll_router(router.id).await, router }
            });
            let entries = join_all(entries).await;
            self.compare_statuses(&Vec::from_iter(entries.iter().flat_map(|entry| &entry.status)))?;
            self.monitor.record_poll(self.started.elapsed().as_secs(), entries);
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
