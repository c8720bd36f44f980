//! Heartbeats between routers, and the cluster view that follows from them.
//!
//! Two routers are live for each other only if each hears the other.

use std::time::Duration;

use blindcast_catalog::CatalogView;
use blindcast_protocol::{
    ConnectionId, RouterId, Timestamp,
    mesh::{CatalogProgress, Heartbeat, MeshMessage},
    session::RouterInfo,
};

use crate::{
    freshness::CatalogFreshness,
    majority::is_majority,
    state::{Network, NetworkEvent, Remote},
};

/// Gap between ticks from which this process considers that it did not run.
const STALL_THRESHOLD: Duration = Duration::from_millis(300);

/// Time after a stall in which unread messages may still change the directory.
const STALL_RECOVERY_DURATION: Duration = Duration::from_secs(1);

/// Added to `RouterConfig::router_timeout` per full 1,000 sessions, and again for each recent death
/// of a router. A busy router's heartbeats are late, and the failover of its peers would make the
/// other routers late too (journal/real-machines.md).
const ROUTER_TIMEOUT_STEP: Duration = Duration::from_millis(100);

/// Time for which a death counts as recent.
const RECENT_DEATH_DURATION: Duration = Duration::from_secs(20);

/// Limit of the resulting timeout.
const MAX_ROUTER_TIMEOUT: Duration = Duration::from_secs(5);

/// Duration of a partial partition after which the router with the higher ID sheds its peers.
const PARTIAL_PARTITION_TIMEOUT: Duration = Duration::from_secs(2);

impl Remote {
    pub(crate) fn record_message(&mut self, now: Timestamp) {
        (self.last_heard, self.has_timed_out) = (now, false);
    }

    fn is_heard(&self) -> bool {
        self.is_open && !self.has_timed_out
    }

    fn reaches(&self, router: RouterId) -> bool {
        self.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.live.contains(&router))
    }

    /// Returns whether `router` is live for this one, and may have peers.
    fn reaches_healthy(&self, router: RouterId) -> bool {
        self.reaches(router)
            && self.heartbeat.as_ref().is_some_and(|latest| !latest.degraded.contains(&router))
    }

    fn hears(&self, router: RouterId) -> bool {
        self.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.heard.contains(&router))
    }
}

impl Network {
    /// Returns the connection to another router if that router is live.
    pub fn get_router_connection(&self, router: RouterId) -> Option<ConnectionId> {
        self.remotes.get(&router).filter(|remote| remote.is_live)?.connection
    }

    /// Returns the authenticated connection to another router, live or not.
    pub fn get_mesh_connection(&self, router: RouterId) -> Option<ConnectionId> {
        self.remotes.get(&router).filter(|remote| remote.is_open)?.connection
    }

    pub fn is_router_live(&self, router: RouterId) -> bool {
        router == self.config.id || self.get_router_connection(router).is_some()
    }

    /// Returns the live routers in ID order, including this one.
    pub fn list_live_routers(&self) -> impl Iterator<Item = RouterId> + Clone {
        self.view.routers.iter().filter(|router| router.is_live).map(|router| router.id)
    }

    /// Returns the live routers that are not degraded, or if there is none, those that are not behind.
    pub fn list_active_routers(&self) -> Vec<RouterId> {
        let is_healthy = |router: &RouterId| match self.remotes.get(router) {
            Some(remote) => remote.heartbeat.as_ref().is_some_and(|latest| !latest.is_degraded),
            None => !self.is_degraded(),
        };
        let healthy: Vec<_> = self.list_live_routers().filter(is_healthy).collect();
        let is_current = |router: &RouterId| match self.remotes.get(router) {
            Some(remote) => remote.heartbeat.as_ref().is_some_and(|latest| !latest.is_behind),
            None => !self.is_catalog_behind(),
        };
        if healthy.is_empty() {
            self.list_live_routers().filter(is_current).collect()
        } else {
            healthy
        }
    }

    /// Returns whether a router that is not live here is live for one that is.
    pub fn is_router_missing(&self) -> bool {
        self.remotes.keys().any(|router| self.is_live_only_elsewhere(*router))
    }

    /// The same for a router that is not degraded, and so keeps its tabs.
    pub fn is_healthy_router_missing(&self) -> bool {
        let others = self.remotes.values().filter(|other| other.is_live);
        let mut dead_routers = self.remotes.keys().filter(|router| !self.is_router_live(**router));
        dead_routers.any(|router| others.clone().any(|other| other.reaches_healthy(*router)))
    }

    fn is_live_only_elsewhere(&self, router: RouterId) -> bool {
        !self.is_router_live(router)
            && self.remotes.values().any(|other| other.is_live && other.reaches(router))
    }

    pub fn has_majority(&self) -> bool {
        is_majority(&self.view.routers, |router| router.is_live)
    }

    pub fn is_degraded(&self) -> bool {
        self.view.is_degraded
    }

    pub fn is_catalog_behind(&self) -> bool {
        self.catalog_lag.is_behind
    }

    /// Takes effect at the next tick.
    pub fn set_catalog_progress(&mut self, progress: CatalogProgress) {
        self.catalog_lag.progress = progress;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Returns whether this process recently did not run, so that its state may be stale.
    pub fn is_recovering(&self, now: Timestamp) -> bool {
        self.last_stall.is_some_and(|end| now - end < STALL_RECOVERY_DURATION)
    }

    pub fn start_drain(&mut self, now: Timestamp) {
        self.is_draining = true;
        self.update_view(now);
    }

    pub fn set_machine_fault(&mut self, now: Timestamp, has_fault: bool) {
        self.has_machine_fault = has_fault;
        self.update_view(now);
    }

    /// Records whether the directory has caught up since this router last lacked a majority.
    pub fn set_synchronized(&mut self, now: Timestamp, is_synchronized: bool) {
        if std::mem::replace(&mut self.is_synchronized, is_synchronized) != is_synchronized {
            self.update_view(now);
        }
    }

    pub fn get_catalog_freshness(&self) -> CatalogFreshness {
        self.catalog_freshness
    }

    pub fn set_catalog_freshness(&mut self, now: Timestamp, freshness: CatalogFreshness) {
        self.catalog_freshness = freshness;
        if let (CatalogFreshness::RolledBack, Some(reason)) =
            (freshness, freshness.describe_refusal())
        {
            let connections: Vec<_> = self.peer_connections.values().copied().collect();
            connections
                .into_iter()
                .for_each(|connection| self.refuse_connection(connection, reason));
        }
        self.update_view(now);
    }

    pub fn load_routers(&mut self, now: Timestamp, catalog: &dyn CatalogView) {
        self.cluster = self.cluster.or_else(|| catalog.get_cluster().map(|cluster| cluster.id));
        let records = catalog.list_routers();
        let is_listed = |router: &RouterId| records.iter().any(|record| record.id == *router);
        let removed: Vec<_> = self.remotes.extract_if(.., |id, _| !is_listed(id)).collect();
        removed
            .iter()
            .filter_map(|(_, remote)| remote.connection)
            .for_each(|connection| self.close_connection(connection));
        for record in records.iter().filter(|record| record.id != self.config.id) {
            self.remotes.entry(record.id).or_default().url.clone_from(&record.url);
        }
        let routers: Vec<_> = (records.into_iter())
            .map(|record| RouterInfo {
                is_live: self.is_router_live(record.id),
                id: record.id,
                url: record.url,
                stun_address: record.stun_address,
            })
            .collect();
        if routers != self.view.routers {
            self.view.routers = routers;
            self.refresh_view(now);
            self.announce_view();
        }
    }

    /// Keeps a pause of this process from counting as silence of the other routers.
    pub(crate) fn detect_stall(&mut self, now: Timestamp) {
        let gap = now - self.last_tick.max(self.last_stall.unwrap_or_default());
        if gap >= STALL_THRESHOLD {
            self.last_stall = Some(now);
            self.suspended_duration += gap;
            for remote in self.remotes.values_mut() {
                remote.last_heard = now.min(remote.last_heard + gap);
            }
        }
    }

    pub(crate) fn handle_heartbeat(
        &mut self,
        now: Timestamp,
        router: RouterId,
        heartbeat: Heartbeat,
    ) {
        let Some(remote) = self.remotes.get_mut(&router) else { return };
        remote.record_message(now);
        let state = (heartbeat.is_degraded, heartbeat.is_behind);
        let previous = remote.heartbeat.replace(heartbeat);
        if previous
            .as_ref()
            .is_none_or(|previous| (previous.is_degraded, previous.is_behind) != state)
        {
            self.events.push_back(NetworkEvent::RoutersChanged);
        }
        if previous != remote.heartbeat || !remote.is_live {
            self.update_view(now);
        }
    }

    /// Counts the sessions that the router had at each recent death too: those may have left it
    /// since, but they are still a load on the cluster.
    pub(crate) fn get_router_timeout(&self) -> Duration {
        let session_counts = self.recent_deaths.iter().map(|(_, session_count)| *session_count);
        let session_count = session_counts.fold(self.peer_connections.len(), usize::max);
        let step_count = session_count / 1000 * (1 + self.recent_deaths.len());
        let base = self.config.router_timeout;
        (base + ROUTER_TIMEOUT_STEP * step_count as u32).min(MAX_ROUTER_TIMEOUT.max(base))
    }

    pub(crate) fn send_heartbeats(&mut self) {
        let heard = self.remotes.iter().filter(|(_, remote)| remote.is_heard());
        let heartbeat = Heartbeat {
            heard: heard.map(|(router, _)| *router).collect(),
            live: self.list_live_routers().collect(),
            degraded: (self.remotes.iter())
                .filter(|(_, remote)| remote.is_live)
                .filter(|(_, remote)| {
                    remote.heartbeat.as_ref().is_some_and(|last| last.is_degraded)
                })
                .map(|(router, _)| *router)
                .collect(),
            is_degraded: self.is_degraded(),
            progress: self.catalog_lag.progress,
            is_behind: self.is_catalog_behind(),
        };
        let connections: Vec<_> =
            self.remotes.keys().filter_map(|id| self.get_mesh_connection(*id)).collect();
        for connection in connections {
            self.send_control(connection, MeshMessage::Heartbeat(heartbeat.clone()));
        }
    }

    pub(crate) fn update_view(&mut self, now: Timestamp) {
        if self.refresh_view(now) {
            self.announce_view();
        }
    }

    fn announce_view(&mut self) {
        tracing::info!(
            router = self.config.id.0,
            live_routers = ?self.list_live_routers().map(|router| router.0).collect::<Vec<_>>(),
            is_degraded = self.view.is_degraded,
            "cluster view changed",
        );
        self.statistics.view_change_count += 1;
        self.events.push_back(NetworkEvent::RoutersChanged);
        self.send_heartbeats();
        self.broadcast_view();
    }

    /// Returns whether the view changed.
    fn refresh_view(&mut self, now: Timestamp) -> bool {
        self.recent_deaths.retain(|(died_at, _)| now - *died_at < RECENT_DEATH_DURATION);
        let (own_id, timeout) = (self.config.id, self.get_router_timeout());
        let mut is_changed = false;
        for info in &mut self.view.routers {
            if let Some(remote) = self.remotes.get_mut(&info.id) {
                remote.has_timed_out |= now - remote.last_heard > timeout;
                remote.is_live = remote.is_heard() && remote.hears(own_id);
                if info.is_live && !remote.is_live {
                    self.recent_deaths.push((now, self.peer_connections.len()));
                }
                is_changed |=
                    std::mem::replace(&mut info.is_live, remote.is_live) != remote.is_live;
            }
        }
        let is_listed = self.view.routers.iter().any(|info| info.id == own_id);
        let was_behind = self.is_catalog_behind();
        let live_remotes = self.remotes.values().filter(|remote| remote.is_live);
        let progress = live_remotes.filter_map(|remote| Some(remote.heartbeat.as_ref()?.progress));
        self.catalog_lag.compare_progress(now, progress);
        is_changed |= self.is_catalog_behind() != was_behind;
        let is_degraded = self.is_partially_partitioned(now)
            || self.is_catalog_behind()
            || !is_listed
            || self.is_draining
            || self.has_machine_fault
            || self.catalog_freshness == CatalogFreshness::Outdated
            || !self.is_synchronized
            || !self.has_majority();
        is_changed | (std::mem::replace(&mut self.view.is_degraded, is_degraded) != is_degraded)
    }

    /// Returns whether a healthy router with a lower ID exchanges heartbeats with others but not with
    /// this one. Neither of the two has a complete directory until one of them has no tabs.
    fn is_partially_partitioned(&mut self, now: Timestamp) -> bool {
        let dead_routers: Vec<_> = (self.remotes.range(..self.config.id))
            .map(|(router, _)| *router)
            .filter(|router| {
                let mut others = self.remotes.values().filter(|other| other.is_live);
                !self.is_router_live(*router) && others.any(|other| other.reaches_healthy(*router))
            })
            .collect();
        let mut is_partitioned = false;
        for (router, remote) in &mut self.remotes {
            let since = remote.unreachable_since.unwrap_or(now);
            remote.unreachable_since = dead_routers.contains(router).then_some(since);
            is_partitioned |=
                remote.unreachable_since.is_some() && now - since >= PARTIAL_PARTITION_TIMEOUT;
        }
        is_partitioned
    }
}
