//! Decides which node, or which kind of tab, may receive a task's copy.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    PeerAddress,
    mesh::{Destination, Exclusion, TabFilter, TaskId},
    storage::REPLICA_COUNT,
};
use blindcast_router_directory::{
    ENDANGERED_RISK, LOST_RISK, PackState, SINGLE_DISK_RISK, Scope, UPLOAD_RISK, mix_bits,
};

use super::{
    retry::Obstacle,
    space::{SpaceDemand, compute_space_risk},
};
use crate::{
    duration::{DETOUR_DURATION, DURATION_TOLERANCE, predict_eviction, predict_placement},
    queue::Task,
    scheduler::{GatewayScheduler, SELECTIVE_REJECTION_COUNT},
};

pub(super) struct DestinationPolicy<'a> {
    pub(super) scheduler: &'a GatewayScheduler,
    /// Receives a request for each copy that needs an eviction.
    pub(super) space: &'a mut SpaceDemand,
}

impl DestinationPolicy<'_> {
    pub(super) fn choose_destination(
        &mut self,
        scope: &Scope,
        id: TaskId,
        pack: PackRef,
        task: &mut Task,
    ) -> Result<Destination, Obstacle> {
        if let Some(archive) = id.archive {
            return Ok(Destination::Node(archive));
        }
        // One challenge makes an unordered replica count. Beside counted ones, that would let tabs
        // choose their packs.
        let risk = task.get_risk();
        if risk == LOST_RISK
            && task.failure_count == 0
            && task.rejection_count == 0
            && let Some((holder, _)) = (scope.directory.list_excluded(pack.serial))
                .find(|(holder, reason)| holder.is_counted() && reason.is_extra())
        {
            return Ok(Destination::Node(holder.address.id));
        }
        let reused = find_reusable_holder(scope, pack.serial).map(Destination::Node);
        let mut filter = self.scheduler.choose_filter(scope, pack, task);
        if risk < SINGLE_DISK_RISK && self.space.is_catalog_too_large {
            // Relayed copies would spend the routers' egress on packs that may soon be evicted.
            filter = filter.filter(|filter| !filter.is_relay_only);
            if filter.is_some_and(|filter| filter.allows_unconnectable) {
                return reused.ok_or(Obstacle::Unconnectable);
            }
        }
        if risk >= UPLOAD_RISK
            && let Some(strictest) = filter
        {
            filter = self.avoid_slow_tabs(scope, pack, task, strictest);
            if filter.is_none() {
                return reused.ok_or(Obstacle::Infeasible);
            }
        }
        if filter.is_none_or(|filter| filter.allows_shared_domain && task.failure_count == 0)
            && let Some(destination) = reused
        {
            return Ok(destination);
        }
        match filter {
            None => self.space.request_space(scope, pack, task, LOST_RISK),
            // Cheaper replicas also make room for a copy that routers would otherwise relay.
            Some(filter) if filter.is_relay_only && risk >= SINGLE_DISK_RISK => {
                self.space.request_space(scope, pack, task, UPLOAD_RISK);
            }
            Some(_) => {}
        }
        let adds_domain = filter.is_some_and(|filter| !filter.allows_shared_domain);
        let is_endangered =
            compute_space_risk(scope, pack.serial, task, adds_domain) >= ENDANGERED_RISK;
        let filter = filter.filter(|_| is_endangered || !self.space.is_reserved);
        filter.map(Destination::AnyTab).ok_or(Obstacle::Infeasible)
    }

    /// Turns to relay-only tabs and to evictions if they are predicted to be faster than the tabs that
    /// pass `filter`, or if those keep rejecting `task`. Returns `None` while it waits for an eviction.
    fn avoid_slow_tabs(
        &mut self,
        scope: &Scope,
        pack: PackRef,
        task: &mut Task,
        filter: TabFilter,
    ) -> Option<TabFilter> {
        let duration =
            predict_placement(scope, scope.list_loads(), pack, filter).unwrap_or_default();
        let is_slow = duration > DETOUR_DURATION;
        task.fast_shortage_start = is_slow.then(|| task.fast_shortage_start.unwrap_or(scope.now));
        // Up to this count, a gateway may reject a copy although a tab has a free slot. The count of
        // a lost pack includes its decoding requests.
        let is_rejected =
            task.get_risk() != LOST_RISK && task.rejection_count > 2 * SELECTIVE_REJECTION_COUNT;
        if !is_slow && !is_rejected {
            return Some(filter);
        }
        let waited = scope.now - task.fast_shortage_start.unwrap_or(scope.now);
        let is_worth_waiting = |other: Option<Duration>| {
            waited < DURATION_TOLERANCE
                && other.is_some_and(|other| other + DETOUR_DURATION + waited < duration)
        };
        let relay_filter = TabFilter {
            is_relay_only: true,
            max_duration: None,
            allows_unconnectable: true,
            ..filter
        };
        let relay_duration = predict_placement(scope, scope.list_loads(), pack, relay_filter);
        if is_worth_waiting(relay_duration) {
            return Some(relay_filter);
        }
        self.space.request_space(scope, pack, task, ENDANGERED_RISK);
        // A gateway relays few copies at a time, so both kinds of tab take turns.
        let is_endangered = compute_space_risk(scope, pack.serial, task, false) >= ENDANGERED_RISK;
        if (is_slow || is_endangered)
            && relay_duration.is_some_and(|relay_duration| relay_duration <= duration)
            && mix_bits(scope.now.0 ^ pack.serial.0) & 1 == 0
        {
            return Some(relay_filter);
        }
        let saved = scope.directory.get_packs().get_totals(PackState::Saved);
        let can_evict = task.lacks_replica
            && (self.space.has_evictable_replica
                || (is_endangered && saved.counts_by_replica_count[REPLICA_COUNT] > 0));
        if can_evict && is_worth_waiting(predict_eviction(scope, pack, filter)) {
            task.rejection_count = 0;
            return None;
        }
        Some(filter)
    }
}

/// Returns a tab whose excluded replica a copy can replace, or make count again, without free space.
/// The choice varies with the time, because a tab's store may refuse every write.
pub(super) fn find_reusable_holder(scope: &Scope, serial: PackSerial) -> Option<PeerId> {
    let holders = (scope.directory.list_excluded(serial))
        .filter(|(holder, reason)| holder.is_counted() && *reason != Exclusion::OverQuota);
    let holders = Vec::from_iter(holders.map(|(holder, _)| holder.address.id));
    let index = mix_bits(scope.now.0 ^ serial.0).checked_rem(holders.len() as u64)?;
    Some(holders[index as usize])
}

/// Returns the tab whose spare replica should count: the oldest of those in a further failure domain.
pub(super) fn choose_spare_holder(scope: &Scope, serial: PackSerial) -> Option<PeerAddress> {
    let directory = &*scope.directory;
    let holders = directory.list_spare_holders(serial).filter(|holder| {
        scope.network.routers.is_router_live(holder.address.gateway)
            && !directory.has_replica_in(serial, holder.domain)
    });
    holders.min_by_key(|holder| directory.get_arrival_time(holder)).map(|holder| holder.address)
}
