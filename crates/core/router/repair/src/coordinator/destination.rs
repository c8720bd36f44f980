//! Decides which node, or which kind of tab, may receive a task's copy.

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    mesh::{Destination, Exclusion, TabFilter, TaskId},
    storage::REPLICA_COUNT,
};
use blindcast_router_directory::{ESSENTIAL_VALUE, PackState, Scope, mix_bits};

use super::{retry::Obstacle, space::SpaceDemand};
use crate::{
    queue::Task,
    risk::{DECODED_VALUE, ENDANGERED_VALUE, Risk},
    scheduler::{
        GatewayScheduler, MAX_BACKLOG_DURATION, SELECTIVE_REJECTION_COUNT, fits_limited_backlog,
        has_fast_space, has_full_fast_tab,
    },
};

pub(super) struct DestinationPolicy<'a> {
    pub(super) scheduler: &'a GatewayScheduler,
    /// Receives a request for each copy that needs an eviction.
    pub(super) space: &'a mut SpaceDemand,
    /// Whether an archive takes copies.
    pub(super) has_archive: bool,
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
        // One challenge makes a surplus replica count. Beside counted ones, that would let tabs
        // choose their packs.
        if task.rank.risk == Risk::Lost
            && task.failure_count == 0
            && task.rejection_count == 0
            && let Some((holder, _)) = (scope.directory.list_excluded(pack.serial))
                .find(|(holder, reason)| holder.is_counted() && *reason == Exclusion::Surplus)
        {
            return Ok(Destination::Node(holder.address.id));
        }
        let reused = find_reusable_holder(scope, pack.serial).map(Destination::Node);
        if self.space.get_evicted_value(scope.now).is_some_and(|value| task.rank.value.0 <= value) {
            return reused.ok_or(Obstacle::Saturated);
        }
        let mut filter = self.scheduler.choose_filter(scope, pack, task);
        if filter.is_none_or(|filter| filter.is_relay_only && self.space.is_catalog_too_large)
            && task.rank.risk == Risk::Archived
        {
            // Relayed copies would spend the routers' egress on packs that may soon be evicted.
            if reused.is_some() || !self.scheduler.has_any_space(pack) {
                return reused.ok_or(Obstacle::NoSpace);
            }
            filter = None;
        }
        if task.rank.risk == Risk::Archived
            && self.space.is_catalog_too_large
            && filter.is_some_and(|filter| filter.allows_unconnectable)
        {
            return reused.ok_or(Obstacle::Unconnectable);
        }
        if task.rank.risk <= Risk::Unsaved
            && let Some(strictest) = filter
        {
            filter = self.avoid_slow_tabs(scope, pack, task, strictest);
            if filter.is_none() {
                return reused.ok_or(Obstacle::Infeasible);
            }
        }
        match filter {
            None => self.space.request_space(id.serial, task, DECODED_VALUE),
            // Archived packs also make room for a copy that routers would otherwise relay.
            Some(filter)
                if filter.is_relay_only
                    && task.rank.risk != Risk::Archived
                    && scope.directory.has_archived_replica() =>
            {
                self.space.request_space(id.serial, task, ESSENTIAL_VALUE);
            }
            Some(_) => {}
        }
        if filter.is_none_or(|filter| filter.allows_shared_domain && task.failure_count == 0)
            && let Some(destination) = reused
        {
            return Ok(destination);
        }
        let is_endangered = task.rank.value.0 == ENDANGERED_VALUE;
        let filter = filter.filter(|_| is_endangered || !self.space.is_reserved);
        let allows_reserved_space =
            is_endangered || (task.rank.risk != Risk::Archived && self.has_archive);
        Ok(Destination::AnyTab(TabFilter {
            allows_reserved_space,
            ..filter.ok_or(Obstacle::Infeasible)?
        }))
    }

    /// Turns to relay-only tabs and to evictions if the tabs that pass `filter` are all slow, or keep
    /// rejecting `task`. Returns `None` while it waits for an eviction. It passes over slow tabs for
    /// `max_backlog_duration` at most, which is less than they would need.
    fn avoid_slow_tabs(
        &mut self,
        scope: &Scope,
        pack: PackRef,
        task: &mut Task,
        filter: TabFilter,
    ) -> Option<TabFilter> {
        let has_space =
            |is_relay_only| has_fast_space(scope, pack, is_relay_only, filter.allows_shared_domain);
        let is_slow = !has_space(filter.is_relay_only);
        task.fast_shortage_start = is_slow.then(|| task.fast_shortage_start.unwrap_or(scope.now));
        // Up to this count, a gateway may reject a copy although a tab has a free slot. The count of
        // a lost pack includes its decoding requests.
        let is_rejected =
            task.rank.risk != Risk::Lost && task.rejection_count > 2 * SELECTIVE_REJECTION_COUNT;
        if !is_slow && !is_rejected {
            return Some(filter);
        }
        // A limited tab finishes such a pack sooner than a wait for an eviction or a relay's slot may end.
        let is_short = fits_limited_backlog(scope, pack, filter);
        let skips_slow_tabs = !(is_short && is_rejected)
            && (task.fast_shortage_start)
                .is_some_and(|start| scope.now - start < MAX_BACKLOG_DURATION);
        let is_endangered = task.rank.value.0 == ENDANGERED_VALUE;
        let can_relay = (is_slow || is_endangered) && has_space(true);
        if !(can_relay && skips_slow_tabs) {
            self.space.request_space(pack.serial, task, ENDANGERED_VALUE);
        }
        // A gateway relays few copies at a time, so both kinds of tab then take turns.
        if can_relay && (skips_slow_tabs || mix_bits(scope.now.0 ^ pack.serial.0) & 1 == 0) {
            return Some(TabFilter {
                is_relay_only: true,
                allows_slow_downlink: true,
                allows_unconnectable: true,
                ..filter
            });
        }
        let saved = scope.directory.get_packs().get_totals(PackState::Saved);
        let can_evict = usize::from(task.health.replica_count) < REPLICA_COUNT
            && (self.space.has_evictable_replica
                || (is_endangered && saved.counts_by_replica_count[REPLICA_COUNT] > 0));
        if skips_slow_tabs && can_evict && !is_short && has_full_fast_tab(scope, pack, filter) {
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
