//! Decides whether this router's directory is complete enough to act on missing replicas.

use std::time::Duration;

use blindcast_protocol::{PeerAddress, Timestamp};

use super::Scope;

/// Time in which the tabs of a failed gateway register elsewhere before their packs are repaired.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

/// The same for a tab whose standby failed too. It learns of that only from its own timeouts.
const RECONNECTION_GRACE_PERIOD: Duration = Duration::from_secs(20);

/// After a restart of all routers, repair waits until no inventory has arrived for this long.
const REGISTRATION_QUIET_PERIOD: Duration = Duration::from_secs(4);

/// Limit of that wait, and of the wait of a router that reaches neither most routers nor most tabs.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// Time after a change of the cluster view in which a closed session is probably a failover.
const FAILOVER_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct Synchronization {
    started: Timestamp,
    last_view_change: Timestamp,
    /// When this router last reached most routers or most tabs.
    last_connected: Timestamp,
    last_minority: Timestamp,
    is_established: bool,
    allows_repair: bool,
}

impl Synchronization {
    pub(super) fn new(now: Timestamp) -> Self {
        Self {
            started: now,
            last_view_change: now,
            last_connected: now,
            last_minority: now,
            is_established: false,
            allows_repair: false,
        }
    }

    pub(super) fn is_established(&self) -> bool {
        self.is_established
    }

    pub(super) fn allows_repair(&self) -> bool {
        self.allows_repair
    }

    /// Returns false while tabs may be missing from the gateways' loads because routers failed.
    pub(super) fn is_view_complete(&self, now: Timestamp) -> bool {
        self.allows_repair && now - self.last_minority >= GRACE_PERIOD
    }

    pub(super) fn are_tabs_moving(&self, scope: &Scope) -> bool {
        scope.network.is_recovering(scope.now)
            || scope.network.is_draining()
            || scope.now - self.last_view_change < FAILOVER_PERIOD
    }

    pub(super) fn handle_routers_changed(&mut self, scope: &mut Scope) {
        self.last_view_change = scope.now;
        self.update_readiness(scope);
    }

    /// A router that loses its majority is degraded until it has the snapshot of every router that
    /// is live for it or for another. Its links open one at a time.
    pub(super) fn update_readiness(&mut self, scope: &mut Scope) {
        if !scope.network.has_majority() {
            self.last_minority = scope.now;
            scope.network.set_synchronized(scope.now, false);
        } else if scope.network.is_degraded()
            && has_all_snapshots(scope)
            && (!scope.network.is_router_missing()
                || scope.now - self.last_minority >= GRACE_PERIOD)
        {
            scope.network.set_synchronized(scope.now, true);
        }
    }

    pub(super) fn handle_tick(&mut self, scope: &mut Scope) {
        let now = scope.now;
        self.update_readiness(scope);
        let last_growth = scope.directory.last_inventory_growth.max(self.started);
        self.is_established |= scope.list_loads().any(|load| load.is_established)
            || now - last_growth >= REGISTRATION_QUIET_PERIOD
            || now - self.started >= MAX_WAIT;

        // Tabs leave a router that is cut off, and come to one that survives the others.
        let reachable_tab_count: u32 = scope.list_loads().map(|load| load.tab_count).sum();
        if scope.network.has_majority()
            || reachable_tab_count as usize * 2 > scope.directory.get_tab_count()
        {
            self.last_connected = now;
        }
        let is_connected = self.last_connected == now || now - self.last_connected >= MAX_WAIT;
        self.allows_repair = self.is_established
            && is_connected
            && has_all_snapshots(scope)
            && !scope.network.is_recovering(now);
        if self.allows_repair {
            let (network, replication) = (&*scope.network, &*scope.replication);
            scope.directory.remove_detached(|PeerAddress { gateway, standby, .. }, detached_at| {
                // A gateway whose link is open again is about to send its snapshot.
                let is_snapshot_pending = network.get_mesh_link(gateway).is_some()
                    && replication.get_load(gateway).is_none();
                let has_live_router = [Some(gateway), standby]
                    .into_iter()
                    .flatten()
                    .any(|router| network.is_router_live(router));
                let grace_period =
                    if has_live_router { GRACE_PERIOD } else { RECONNECTION_GRACE_PERIOD };
                !is_snapshot_pending && now - detached_at >= grace_period
            });
        }
    }
}

fn has_all_snapshots(scope: &Scope) -> bool {
    scope.list_loads().count() == scope.network.list_live_routers().count()
}
