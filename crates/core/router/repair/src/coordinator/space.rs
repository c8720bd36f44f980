//! The copies that wait for space.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{Timestamp, mesh::Risk};
use blindcast_router_directory::{
    ENDANGERED_RISK, EVICTION_FACTOR, LOST_RISK, PackState, SINGLE_DISK_RISK, Scope, UPLOAD_RISK,
};

use crate::{capacity::Capacity, queue::Task, scheduler::GatewayScheduler};

/// Time in which a pack is not evicted for the longer one that could not use its space.
const BACKFILL_LIFETIME: Duration = Duration::from_secs(3600);

/// A copy that needs an eviction.
pub(crate) type SpaceRequest = (Risk, PackRef);

#[derive(Default)]
pub(crate) struct SpaceDemand {
    /// The copies that have found no space since the last scan.
    pub(super) requests: BTreeMap<PackSerial, SpaceRequest>,
    /// The most valuable request since the start of the previous scan, and that of the current one.
    first_requests: [Option<SpaceRequest>; 2],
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

    /// Returns the requests since the previous call, the most valuable first.
    pub(crate) fn take_requests(&mut self, now: Timestamp) -> Vec<SpaceRequest> {
        self.first_requests = [self.first_requests[1], None];
        self.backfills.retain(|_, (expiry, _)| *expiry > now);
        let mut requests = Vec::from_iter(std::mem::take(&mut self.requests).into_values());
        requests.sort_by_key(|(risk, _)| Reverse(*risk));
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
        if task.rank.is_for_tab && task.lacks_replica {
            let request = (compute_space_risk(scope, pack.serial, task).min(max_risk), pack);
            self.requests.insert(pack.serial, request);
            // No backfill may keep space from a copy that prevents a loss.
            let request = Some(request).filter(|(risk, _)| *risk < SINGLE_DISK_RISK);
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

/// Returns what the task's copy is worth in the competition for space. That is less than its rank
/// where the copy may be futile, or adds only a failure domain.
pub(super) fn compute_space_risk(scope: &Scope, serial: PackSerial, task: &Task) -> Risk {
    let is_data =
        || matches!(scope.catalog.get_pack(serial), PackStatus::Live(live) if !live.is_parity);
    let max_risk = if scope.directory.get_pack(serial).state == PackState::Retained
        || task.health.replica_count >= 2
    {
        UPLOAD_RISK
    } else if task.is_decoded && is_data() {
        LOST_RISK
    } else {
        ENDANGERED_RISK
    };
    task.get_risk().min(max_risk)
}
