//! Decides whether this router's directory is complete enough to act on missing replicas.

use std::time::Duration;

use blindcast_protocol::{PeerAddress, Timestamp};
use blindcast_router_membership::CatalogFreshness;

use crate::{pack_table::PackState, scope::Scope};

/// Time in which the tabs of a failed gateway register elsewhere.
pub const FAILOVER_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// The same for a tab whose standby failed too. Repair also waits at most this long on a router
/// that is isolated or keeps stalling.
const RECONNECTION_GRACE_PERIOD: Duration = Duration::from_secs(20);

/// Time after a change of the cluster view in which a closed session is probably a failover.
const VIEW_CHANGE_PERIOD: Duration = Duration::from_secs(2);

/// After a restart of all routers, repair waits until the counted replicas grow by less.
const MIN_GROWTH_PERCENT: u64 = 1;

/// The time over which that growth is measured.
const GROWTH_PERIOD: Duration = Duration::from_secs(4);

/// Limit of the wait for `MIN_GROWTH_PERCENT`.
const MAX_STARTUP_WAIT: Duration = Duration::from_secs(60);

pub struct Synchronization {
    started: Timestamp,
    last_view_change: Timestamp,
    /// The end of the grace period that follows the latest lack of a majority, or refusal of all tabs.
    minority_grace_end: Timestamp,
    /// When inventories may last have been on their way, and the counted replicas at that time.
    last_growth: (Timestamp, u64),
    last_tick: Timestamp,
    /// Since when this router has been isolated or stalling.
    impaired_since: Option<Timestamp>,
    is_established: bool,
    allows_repair: bool,
}

impl Synchronization {
    pub fn new(now: Timestamp) -> Self {
        Self {
            started: now,
            last_view_change: now,
            minority_grace_end: now + FAILOVER_GRACE_PERIOD,
            last_growth: (now, 0),
            last_tick: now,
            impaired_since: None,
            is_established: false,
            allows_repair: false,
        }
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    pub fn allows_repair(&self) -> bool {
        self.allows_repair
    }

    /// Returns false while tabs may be missing from the gateways' loads because routers failed.
    pub fn is_view_complete(&self, now: Timestamp) -> bool {
        self.allows_repair() && now >= self.minority_grace_end
    }

    pub fn are_tabs_moving(&self, scope: &Scope) -> bool {
        scope.network.suspensions.is_recovering(scope.now)
            || scope.network.routers.is_draining()
            || scope.now - self.last_view_change < VIEW_CHANGE_PERIOD
    }

    pub fn handle_routers_changed(&mut self, scope: &mut Scope) {
        self.last_view_change = scope.now;
        self.update_readiness(scope);
    }

    /// A router that loses its majority is degraded until it has the snapshot of every router that
    /// is live for it or for another. Its connections open one at a time.
    pub fn update_readiness(&mut self, scope: &mut Scope) {
        // The router refuses all tabs meanwhile.
        if scope.network.routers.get_catalog_freshness() == CatalogFreshness::RolledBack {
            self.minority_grace_end = scope.now + FAILOVER_GRACE_PERIOD;
        }
        if !scope.network.routers.has_majority() {
            self.minority_grace_end = scope.now + FAILOVER_GRACE_PERIOD;
            scope.network.set_synchronized(scope.now, false);
        } else if scope.network.routers.is_degraded()
            && has_all_snapshots(scope)
            && (!scope.network.routers.is_router_missing() || scope.now >= self.minority_grace_end)
        {
            scope.network.set_synchronized(scope.now, true);
        }
    }

    pub fn handle_tick(&mut self, scope: &mut Scope) {
        let now = scope.now;
        self.update_readiness(scope);
        if !self.is_established {
            let counts =
                scope.directory.get_packs().get_totals(PackState::Saved).counts_by_replica_count;
            let replica_count: u64 =
                (0..).zip(counts).map(|(replicas, packs)| replicas * packs).sum();
            if may_miss_inventories(scope)
                || 100 * replica_count > (100 + MIN_GROWTH_PERCENT) * self.last_growth.1
            {
                self.last_growth = (now, replica_count);
            }
            self.is_established = scope.list_loads().any(|load| load.is_established)
                || now - self.last_growth.0 >= GROWTH_PERIOD
                || now - self.started >= MAX_STARTUP_WAIT;
        }
        // After a stall in which the tabs may have moved to other gateways, the wait starts again.
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        let since = self.impaired_since.filter(|_| gap < FAILOVER_GRACE_PERIOD).unwrap_or(now);
        self.impaired_since = is_impaired(scope).then_some(since);
        let allows_repair = self.is_established
            && has_all_snapshots(scope)
            && self.impaired_since.is_none_or(|since| now - since >= RECONNECTION_GRACE_PERIOD);
        if std::mem::replace(&mut self.allows_repair, allows_repair) != allows_repair {
            tracing::debug!(
                router = scope.network.get_router_id().0,
                allows_repair,
                "repair was suspended or resumed"
            );
        }
        if allows_repair {
            remove_departed_tabs(scope);
        }
    }
}

/// Removes the tabs that no gateway has claimed within their grace period.
fn remove_departed_tabs(scope: &mut Scope) {
    let (now, network, replication) = (scope.now, &*scope.network, &*scope.replication);
    scope.directory.remove_detached(|PeerAddress { gateway, standby, .. }, detached_at| {
        let mut routers = [Some(gateway), standby].into_iter().flatten();
        // That router replaces the tab if it departs, though it cannot tell this one.
        if routers.clone().any(|router| network.is_router_alive_through_tabs(now, router)) {
            *detached_at = now;
        }
        // A gateway whose connection is open again is about to send its snapshot.
        let is_snapshot_pending = network.routers.get_mesh_connection(gateway).is_some()
            && replication.get_load(gateway).is_none();
        let has_live_router = routers.any(|router| network.routers.is_router_live(router));
        let grace_period =
            if has_live_router { FAILOVER_GRACE_PERIOD } else { RECONNECTION_GRACE_PERIOD };
        !is_snapshot_pending && now - *detached_at >= grace_period
    });
}

/// Returns whether this router has just stalled, or reaches neither most routers nor most tabs.
fn is_impaired(scope: &Scope) -> bool {
    // Tabs leave a router that is cut off, and come to one that survives the others.
    let reachable_tab_count: u32 = scope.list_loads().map(|load| load.tab_count).sum();
    let is_connected = scope.network.routers.has_majority()
        || reachable_tab_count as usize * 2 > scope.directory.get_tab_count();
    !is_connected || scope.network.suspensions.is_recovering(scope.now)
}

/// Returns whether inventories may be unread, or at tabs that backed off during an outage.
fn may_miss_inventories(scope: &Scope) -> bool {
    scope.catalog.get_totals().pack_count > 0
        && (scope.network.suspensions.is_recovering(scope.now)
            || scope.network.suspensions.is_overloaded(scope.now)
            || scope.directory.has_changes()
            || scope.directory.get_tab_count() == 0)
}

fn has_all_snapshots(scope: &Scope) -> bool {
    scope.list_loads().count() == scope.network.routers.list_live_routers().count()
}
