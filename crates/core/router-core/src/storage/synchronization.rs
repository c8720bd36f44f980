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

/// Limit of the wait of a router whose stalls follow each other too closely for it to recover. It
/// stays live for the other routers, so none of them would repair its packs.
const MAX_STALL_WAIT: Duration = Duration::from_secs(20);

/// Time after a change of the cluster view in which a closed session is probably a failover.
const FAILOVER_PERIOD: Duration = Duration::from_secs(2);

/// The reason for which a router orders no repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Suspension {
    AwaitingInventories,
    Disconnected,
    AwaitingSnapshots,
    RecoveringFromStall,
}

pub(super) struct Synchronization {
    started: Timestamp,
    last_view_change: Timestamp,
    /// When this router last reached most routers or most tabs.
    last_connected: Timestamp,
    last_minority: Timestamp,
    /// When inventories may last have been on their way. The quiet period starts no earlier.
    last_incomplete: Timestamp,
    last_tick: Timestamp,
    /// Start of the current series of stalls.
    stalling_since: Option<Timestamp>,
    is_established: bool,
    suspension: Option<Suspension>,
}

impl Synchronization {
    pub(super) fn new(now: Timestamp) -> Self {
        Self {
            started: now,
            last_view_change: now,
            last_connected: now,
            last_minority: now,
            last_incomplete: now,
            last_tick: now,
            stalling_since: None,
            is_established: false,
            suspension: Some(Suspension::AwaitingInventories),
        }
    }

    pub(super) fn is_established(&self) -> bool {
        self.is_established
    }

    pub(super) fn allows_repair(&self) -> bool {
        self.suspension.is_none()
    }

    /// Returns false while tabs may be missing from the gateways' loads because routers failed.
    pub(super) fn is_view_complete(&self, now: Timestamp) -> bool {
        self.allows_repair() && now - self.last_minority >= GRACE_PERIOD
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
        if !self.is_established && may_miss_inventories(scope) {
            self.last_incomplete = now;
        }
        let last_growth = scope.directory.last_inventory_growth.max(self.last_incomplete);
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
        self.record_stalls(scope);
        let suspension = self.find_suspension(scope);
        if std::mem::replace(&mut self.suspension, suspension) != suspension {
            let router = scope.network.get_router_id().0;
            tracing::debug!(router, ?suspension, "the suspension of repair changed");
        }
        if self.allows_repair() {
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

    /// A stall in which the tabs may have moved to other gateways starts a new series.
    fn record_stalls(&mut self, scope: &Scope) {
        let gap = scope.now - std::mem::replace(&mut self.last_tick, scope.now);
        let since = self.stalling_since.filter(|_| gap < GRACE_PERIOD).unwrap_or(scope.now);
        self.stalling_since = scope.network.is_recovering(scope.now).then_some(since);
    }

    fn find_suspension(&self, scope: &Scope) -> Option<Suspension> {
        let now = scope.now;
        if !self.is_established {
            Some(Suspension::AwaitingInventories)
        } else if self.last_connected != now && now - self.last_connected < MAX_WAIT {
            Some(Suspension::Disconnected)
        } else if !has_all_snapshots(scope) {
            Some(Suspension::AwaitingSnapshots)
        } else if self.stalling_since.is_some_and(|since| now - since < MAX_STALL_WAIT) {
            Some(Suspension::RecoveringFromStall)
        } else {
            None
        }
    }
}

/// Returns whether inventories may be unread, or at tabs that backed off during an outage.
fn may_miss_inventories(scope: &Scope) -> bool {
    scope.catalog.get_totals().pack_count > 0
        && (scope.network.is_recovering(scope.now)
            || scope.network.is_overloaded(scope.now)
            || scope.directory.get_tab_count() == 0)
}

fn has_all_snapshots(scope: &Scope) -> bool {
    scope.list_loads().count() == scope.network.list_live_routers().count()
}
