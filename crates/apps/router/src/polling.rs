//! The periodic polls of all routers and scans of all titles that feed the monitor.

use std::{convert::Infallible, sync::Arc, time::Duration};

use blindcast_catalog::CatalogView;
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

impl Server {
    /// Keeps the titles' states current. Never returns.
    pub(crate) async fn run_title_scans(self: &Arc<Self>) -> Infallible {
        loop {
            let started = Instant::now();
            let scan = |server: &Self| {
                Some(scan_titles(&*server.replica.store.catalog, server.core.get()?).into())
            };
            let titles = self.run_query(scan).await;
            self.monitor.set_titles(titles);
            sleep(
                MIN_SCAN_INTERVAL.max(started.elapsed() * SCAN_IDLE_FACTOR).min(MAX_SCAN_INTERVAL),
            )
            .await;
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
