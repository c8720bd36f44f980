//! What this router knows about the routers of the catalog, and the cluster view that follows.
//!
//! Two routers are live for each other only if each hears the other.

use std::{collections::BTreeMap, time::Duration};

use blindcast_protocol::{
    ConnectionId, PeerAddress, RouterId, Timestamp,
    mesh::{CatalogProgress, Heartbeat},
    session::{ClusterView, MAX_SITE_RTT},
    signal::Source,
};

use crate::{
    catalog_lag::CatalogLag,
    config::RouterConfig,
    freshness::CatalogFreshness,
    majority::is_majority,
    suspensions::{STALL_RECOVERY_DURATION, STALL_THRESHOLD},
};

/// Silence after which another router is declared dead. It must exceed several round trips.
pub(crate) const BASE_ROUTER_TIMEOUT: Duration = Duration::from_millis(400);

/// Silence after which a live router is avoided where another would do. It has then missed two heartbeats.
const MAX_HEARTBEAT_DELAY: Duration = Duration::from_millis(250);

/// Added to [`BASE_ROUTER_TIMEOUT`] per full 1,000 sessions, and again for each recent death
/// of a router. A busy router's heartbeats are late, and the failover of its peers would make the
/// other routers late too (journal/real-machines.md).
const ROUTER_TIMEOUT_STEP: Duration = Duration::from_millis(100);

/// Time for which a death counts as recent.
const RECENT_DEATH_DURATION: Duration = Duration::from_secs(20);

/// Limit of the resulting timeout.
const MAX_ROUTER_TIMEOUT: Duration = Duration::from_secs(5);

/// Duration of a partial partition after which the router with the higher ID sheds its peers.
const PARTIAL_PARTITION_TIMEOUT: Duration = Duration::from_secs(2);

/// Another router of the catalog.
#[derive(Default)]
pub(crate) struct Remote {
    pub(crate) url: String,
    pub(crate) connection: Option<ConnectionId>,
    pub(crate) is_open: bool,
    pub(crate) last_dial: Timestamp,
    pub(crate) last_heard: Timestamp,
    pub(crate) heartbeat: Option<Heartbeat>,
    pub(crate) rtt: Option<Duration>,
    pub(crate) ping_at: Timestamp,
    pub(crate) is_live: bool,
    /// Only a message clears it. The timeout grows after a death, which must not undo that death.
    pub(crate) has_timed_out: bool,
    /// It has been silent for `MAX_HEARTBEAT_DELAY`.
    is_late: bool,
    /// Until when its loss is attributed to a stall of this process, during which it has declared this one dead.
    stall_loss_until: Timestamp,
    /// Since when this router is dead here while it is live for a live router.
    pub(crate) unreachable_since: Option<Timestamp>,
}

impl Remote {
    pub(crate) fn record_message(&mut self, now: Timestamp) {
        (self.last_heard, self.has_timed_out, self.is_late) = (now, false, false);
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

pub struct RouterTable {
    own_id: RouterId,
    pub(crate) remotes: BTreeMap<RouterId, Remote>,
    /// When another router was declared dead, and the number of sessions here at that time.
    recent_deaths: Vec<(Timestamp, usize)>,
    pub(crate) view: ClusterView,
    pub(crate) is_draining: bool,
    pub(crate) has_machine_fault: bool,
    pub(crate) is_synchronized: bool,
    /// As the host has assessed it.
    pub(crate) catalog_freshness: CatalogFreshness,
    pub(crate) is_removed: bool,
    /// What follows from the checkpoint that the catalog lacks, if a tab has presented one.
    pub(crate) checkpoint_freshness: Option<CatalogFreshness>,
    catalog_lag: CatalogLag,
}

impl RouterTable {
    pub(crate) fn new(config: &RouterConfig) -> Self {
        Self {
            own_id: config.id,
            remotes: BTreeMap::new(),
            recent_deaths: Vec::new(),
            view: ClusterView { routers: Vec::new(), is_degraded: true },
            is_draining: false,
            has_machine_fault: false,
            is_synchronized: false,
            catalog_freshness: CatalogFreshness::Current,
            is_removed: false,
            checkpoint_freshness: None,
            catalog_lag: CatalogLag::default(),
        }
    }

    /// Returns the authenticated connections to other routers, live or not.
    pub(crate) fn list_mesh_connections(&self) -> Vec<ConnectionId> {
        self.remotes.keys().filter_map(|router| self.get_mesh_connection(*router)).collect()
    }

    pub(crate) fn create_heartbeat(&self) -> Heartbeat {
        let heard = self.remotes.iter().filter(|(_, remote)| remote.is_heard());
        Heartbeat {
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
        }
    }

    /// Returns the connection to another router if that router is live.
    pub fn get_router_connection(&self, router: RouterId) -> Option<ConnectionId> {
        self.remotes.get(&router).filter(|remote| remote.is_live)?.connection
    }

    /// Returns whether `router` is live, but has missed its latest heartbeats. A large one is declared dead only
    /// a second later.
    pub fn is_router_late(&self, router: RouterId) -> bool {
        self.remotes.get(&router).is_some_and(|remote| remote.is_live && remote.is_late)
    }

    /// Returns `address` without a late router, if its other one is live and timely.
    pub(crate) fn remove_late_router(&self, address: PeerAddress) -> PeerAddress {
        let is_timely = |router| self.is_router_live(router) && !self.is_router_late(router);
        let Some(standby) = address.standby else { return address };
        [(address.gateway, standby), (standby, address.gateway)]
            .into_iter()
            .find(|(router, other)| self.is_router_late(*other) && is_timely(*router))
            .map_or(address, |(gateway, _)| PeerAddress { gateway, standby: None, ..address })
    }

    /// Returns the authenticated connection to another router, live or not.
    pub fn get_mesh_connection(&self, router: RouterId) -> Option<ConnectionId> {
        self.remotes.get(&router).filter(|remote| remote.is_open)?.connection
    }

    pub fn is_router_live(&self, router: RouterId) -> bool {
        router == self.own_id || self.get_router_connection(router).is_some()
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

    pub fn get_catalog_freshness(&self) -> CatalogFreshness {
        use CatalogFreshness::{Current, Removed, Superseded, Unconfirmed};
        match (self.catalog_freshness, self.checkpoint_freshness) {
            _ if self.is_removed => Removed,
            (Current, Some(freshness)) | (Unconfirmed, Some(freshness @ Superseded)) => freshness,
            (freshness, _) => freshness,
        }
    }

    /// Returns whether a tab has presented a checkpoint that the catalog lacks.
    pub fn lacks_checkpoint(&self) -> bool {
        self.checkpoint_freshness.is_some()
    }

    /// Returns the lowest recent round trip to `router`: zero for this one, and before a measurement.
    pub fn get_router_rtt(&self, router: RouterId) -> Duration {
        self.remotes.get(&router).and_then(|remote| remote.rtt).unwrap_or_default()
    }

    /// Returns the view with the current round trips, whose changes are not announced.
    pub(crate) fn create_view(&self) -> ClusterView {
        let mut view = self.view.clone();
        for info in &mut view.routers {
            info.rtt_ms = self.get_router_rtt(info.id).as_millis().try_into().unwrap_or(u16::MAX);
        }
        view
    }

    /// Makes each `Source::rtt_ms` the round trip from this router, and leaves late routers out of the addresses.
    /// A peer's gateway is near it.
    pub fn add_distances(&self, mut sources: Vec<Source>) -> Vec<Source> {
        for source in &mut sources {
            let rtt = source.get_rtt() + self.get_router_rtt(source.address.gateway);
            source.rtt_ms = rtt.as_millis().try_into().unwrap_or(u16::MAX);
            source.address = self.remove_late_router(source.address);
        }
        sources
    }

    /// Returns whether this is the first measurement, and shows that `router` is at another site.
    pub(crate) fn handle_router_pong(
        &mut self,
        now: Timestamp,
        router: RouterId,
        sequence: u32,
    ) -> bool {
        let sample = Duration::from_micros((now.0 as u32).wrapping_sub(sequence).into());
        let Some(remote) = self.remotes.get_mut(&router) else { return false };
        // The lowest sample excludes queueing delay; its growth forgets an old route.
        let rtt = remote.rtt.map_or(sample, |rtt| sample.min(rtt + rtt / 8));
        remote.rtt.replace(rtt).is_none() && rtt > MAX_SITE_RTT
    }

    pub(crate) fn get_router_timeout(&self, session_count: usize) -> Duration {
        compute_router_timeout(&self.recent_deaths, session_count)
    }

    /// Returns whether the view changed. `is_recovering` is [`crate::suspensions::Suspensions::is_recovering`].
    pub(crate) fn refresh_view(
        &mut self,
        now: Timestamp,
        session_count: usize,
        is_recovering: bool,
    ) -> bool {
        self.recent_deaths.retain(|(died_at, _)| now - *died_at < RECENT_DEATH_DURATION);
        let own_id = self.own_id;
        let mut is_changed = false;
        for info in &mut self.view.routers {
            if let Some(remote) = self.remotes.get_mut(&info.id) {
                // A failover does not explain a silence that began before it, so routers that fail together get the
                // same timeout.
                let death_count = (self.recent_deaths).partition_point(|(died_at, _)| {
                    *died_at < remote.last_heard + BASE_ROUTER_TIMEOUT
                });
                let timeout =
                    compute_router_timeout(&self.recent_deaths[..death_count], session_count);
                remote.is_late = now - remote.last_heard > MAX_HEARTBEAT_DELAY;
                remote.has_timed_out |= now - remote.last_heard > timeout;
                remote.is_live = remote.is_heard() && remote.hears(own_id);
                if info.is_live && !remote.is_live {
                    if is_recovering && !remote.has_timed_out {
                        remote.stall_loss_until = now + STALL_RECOVERY_DURATION;
                    } else {
                        self.recent_deaths.push((now, session_count));
                    }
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
        // Peers would otherwise leave the healthy routers that this view lists as dead.
        let has_stall_loss =
            self.remotes.values().any(|remote| !remote.is_live && now < remote.stall_loss_until);
        let is_degraded = self.is_partially_partitioned(now)
            || has_stall_loss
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
    /// this one. Neither of the two has a complete directory until one of them has no tabs. A router that stalls
    /// is no evidence of that, because its timeouts exclude its stalls (journal/bugs/slow-router-delays-seeks.md).
    fn is_partially_partitioned(&mut self, now: Timestamp) -> bool {
        let dead_routers: Vec<_> = (self.remotes.range(..self.own_id))
            .map(|(router, _)| *router)
            .filter(|router| {
                let mut others = (self.remotes.values())
                    .filter(|other| other.is_live && now - other.last_heard < STALL_THRESHOLD);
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

/// Counts the sessions that the router had at each of `deaths` too: those may have left it
/// since, but they are still a load on the cluster.
fn compute_router_timeout(deaths: &[(Timestamp, usize)], session_count: usize) -> Duration {
    let session_count = deaths.iter().map(|(_, count)| *count).fold(session_count, usize::max);
    let step_count = session_count / 1000 * (1 + deaths.len());
    (BASE_ROUTER_TIMEOUT + ROUTER_TIMEOUT_STEP * step_count as u32).min(MAX_ROUTER_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::session::RouterInfo;

    use super::*;

    #[test]
    fn routers_that_fall_silent_together_have_the_same_timeout() {
        let mut table = RouterTable::new(&RouterConfig::new(RouterId(0), [0; 32], 0));
        let to_time = |time_ms: u64| Timestamp(time_ms * 1000);
        // The last one falls silent during the failover of the others.
        for (id, last_heard_ms) in (1..).map(RouterId).zip([0, 50, 100, 1400]) {
            let heartbeat = Some(Heartbeat { heard: vec![RouterId(0)], ..Heartbeat::default() });
            let last_heard = to_time(last_heard_ms);
            let remote = Remote { is_open: true, last_heard, heartbeat, ..Remote::default() };
            table.remotes.insert(id, remote);
            let url = String::new();
            let info = RouterInfo { id, url, stun_address: None, is_live: true, rtt_ms: 0 };
            table.view.routers.push(info);
        }
        for time_ms in (0..10_000).step_by(10) {
            table.refresh_view(to_time(time_ms), 9000, false);
        }
        let death_times = Vec::from_iter(table.recent_deaths.iter().map(|(time, _)| *time));
        assert_eq!(death_times, [1310, 1360, 1410, 5410].map(to_time));
    }
}
