//! The copies that wait for space.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{
    Timestamp,
    mesh::{Risk, TabRecord},
};
use blindcast_router_directory::{
    ENDANGERED_RISK, EVICTION_FACTOR, LOST_RISK, PackState, SINGLE_DISK_RISK, Scope, UPLOAD_RISK,
    mix_bits,
};

use crate::{capacity::Capacity, queue::Task, scheduler::GatewayScheduler};

/// Time in which a pack is not evicted for the longer one that could not use its space.
const BACKFILL_LIFETIME: Duration = Duration::from_secs(3600);

/// A copy that needs an eviction.
#[derive(Clone, Copy)]
pub(crate) struct WaitingCopy {
    pub(crate) pack: PackRef,
    /// It is of use only in a further failure domain.
    pub(crate) needs_domain: bool,
}

impl WaitingCopy {
    /// Returns whether the copy would add nothing on `tab`.
    pub(crate) fn is_redundant_on(&self, scope: &Scope, tab: &TabRecord) -> bool {
        scope.directory.is_holder(tab.address.id, self.pack.serial)
            || (self.needs_domain && scope.directory.has_replica_in(self.pack.serial, tab.domain))
    }
}

pub(crate) type SpaceRequest = (Risk, WaitingCopy);

#[derive(Default)]
pub(crate) struct SpaceDemand {
    /// The copies that have found no space since the last scan.
    pub(super) requests: BTreeMap<PackSerial, SpaceRequest>,
    /// The most valuable request since the start of the previous scan, and that of the current one.
    first_requests: [Option<(Risk, PackRef)>; 2],
    /// The packs that took a gap which a longer one could not use, each with an expiry and that one's risk.
    backfills: BTreeMap<PackSerial, (Timestamp, Risk)>,
    /// The free space is kept for packs with under two replicas.
    pub(super) is_reserved: bool,
    pub(super) is_low: bool,
    pub(super) is_catalog_too_large: bool,
    pub(super) has_evictable_replica: bool,
}

impl SpaceDemand {
    pub(super) fn set_capacity(&mut self, capacity: &Capacity) {
        self.is_reserved = capacity.is_space_reserved;
        self.is_low = capacity.is_space_low;
        self.is_catalog_too_large = capacity.is_catalog_too_large;
        self.has_evictable_replica = capacity.has_evictable_replica;
    }

    /// Returns the requests since the previous call, the most valuable first. Those that need only a
    /// domain follow the uploads, which they would otherwise starve if no other domain can make space.
    pub(crate) fn take_requests(&mut self, now: Timestamp) -> Vec<SpaceRequest> {
        self.first_requests = [self.first_requests[1], None];
        self.backfills.retain(|_, (expiry, _)| *expiry > now);
        let mut requests = Vec::from_iter(std::mem::take(&mut self.requests).into_values());
        requests.sort_by_key(|(risk, copy)| {
            let priority = if copy.needs_domain { risk.0.min(UPLOAD_RISK.0 - 1) } else { risk.0 };
            // A scan serves only some, so endangered packs take turns in case no eviction helps those.
            (Reverse(priority), (*risk > UPLOAD_RISK).then(|| mix_bits(now.0 ^ copy.pack.serial.0)))
        });
        requests
    }

    /// Returns the risk of the copy whose gap the pack has filled. Evicting it for a copy of that
    /// risk would repeat both without end.
    pub(crate) fn get_backfill_risk(&self, serial: PackSerial) -> Risk {
        self.backfills.get(&serial).map_or(Risk::default(), |(_, risk)| *risk)
    }

    pub(super) fn request_space(
        &mut self,
        scope: &Scope,
        pack: PackRef,
        task: &Task,
        max_risk: Risk,
    ) {
        let is_confined = task.health.replica_count >= 2 && task.get_risk() >= ENDANGERED_RISK;
        let needs_domain =
            (is_confined || !task.lacks_replica) && has_full_tab_elsewhere(scope, pack.serial);
        if task.rank.is_for_tab && (task.lacks_replica || needs_domain) {
            let risk = compute_space_risk(scope, pack.serial, task, needs_domain).min(max_risk);
            self.requests.insert(pack.serial, (risk, WaitingCopy { pack, needs_domain }));
            // No backfill may keep space from a copy that prevents a loss.
            let request = (risk < SINGLE_DISK_RISK && !needs_domain).then_some((risk, pack));
            self.first_requests = self.first_requests.map(|first| first.max(request));
        }
    }

    /// Records that a copy of `risk` has started.
    pub(super) fn record_copy(
        &mut self,
        scope: &Scope,
        scheduler: &GatewayScheduler,
        serial: PackSerial,
        risk: Risk,
    ) {
        if let Some((waiting_risk, waiting_pack)) = self.first_requests[0]
            && waiting_risk.0 >= EVICTION_FACTOR * risk.0
            && !scheduler.has_direct_space(scope, waiting_pack)
        {
            self.backfills.insert(serial, (scope.now + BACKFILL_LIFETIME, waiting_risk));
        }
    }
}

/// Returns whether an eviction could make space in a failure domain that lacks the pack.
fn has_full_tab_elsewhere(scope: &Scope, serial: PackSerial) -> bool {
    let spaces = scope.list_loads().flat_map(|load| [&load.direct, &load.relay_only]);
    let mut tabs = spaces.flat_map(|space| space.fastest_full_tabs.iter().flatten());
    tabs.any(|tab| !scope.directory.has_replica_in(serial, tab.domain))
}

/// Returns what the task's copy is worth in the competition for space. That is less than its rank
/// where the copy may be futile, or is a third replica unless it `adds_domain`.
pub(super) fn compute_space_risk(
    scope: &Scope,
    serial: PackSerial,
    task: &Task,
    adds_domain: bool,
) -> Risk {
    let is_data =
        || matches!(scope.catalog.get_pack(serial), PackStatus::Live(live) if !live.is_parity);
    let max_risk = if scope.directory.get_pack(serial).state == PackState::Retained
        || (task.health.replica_count >= 2 && !adds_domain)
    {
        UPLOAD_RISK
    } else if task.is_decoded && is_data() {
        LOST_RISK
    } else {
        ENDANGERED_RISK
    };
    task.get_risk().min(max_risk)
}
