//! A coordinator's choice of the gateway that places a replica or decodes a stripe.
//!
//! Each gateway advertises how much it can start, and each coordinator spends its share once per
//! tick. The backlog thus waits at the coordinators, where it is ordered by risk.

use std::time::Duration;

use blindcast_format::PackRef;
use blindcast_protocol::{
    RouterId,
    mesh::{GatewayLoad, TabFilter},
};
use blindcast_router_directory::{SCAN_INTERVAL, SINGLE_DISK_RISK, Scope, mix_bits};
use rand::seq::IndexedMutRandom;

use crate::{
    duration::{DURATION_TOLERANCE, predict_placement},
    queue::Task,
};

/// Rejections after which a pack may be left with slow holders. Routers relay its copy only after
/// several times as many, and much later if it is archived.
pub(crate) const SELECTIVE_REJECTION_COUNT: u8 = 4;

/// Failed copies after which a replica in a holder's failure domain is better than none.
const SELECTIVE_FAILURE_COUNT: u8 = 3;

/// Preference for a gateway that no holder uses, and again for one in no holder's region.
const DISTINCT_GATEWAY_FACTOR: u64 = 64;

/// Two gateways whose round trips differ by this much are in different regions.
const MIN_REGION_DISTANCE: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(crate) struct GatewayScheduler {
    /// The credits and decoders are those left of this coordinator's share.
    loads: Vec<(RouterId, GatewayLoad)>,
}

impl GatewayScheduler {
    pub(crate) fn refill_credits(&mut self, scope: &Scope, coordinator_count: u32) {
        let get_share = |router| {
            let load = scope.replication.get_load(router)?;
            let [credit, decoder_count] = [load.credit, load.decoder_count]
                .map(|count| count.div_ceil(coordinator_count.max(1)));
            Some((router, GatewayLoad { credit, decoder_count, ..*load }))
        };
        self.loads = scope.network.routers.list_live_routers().filter_map(get_share).collect();
    }

    pub(crate) fn has_credit(&self) -> bool {
        self.loads.iter().any(|(_, load)| load.credit > 0)
    }

    pub(crate) fn has_decoder(&self) -> bool {
        self.loads.iter().any(|(_, load)| load.decoder_count > 0)
    }

    /// Returns whether a direct tab in a further failure domain has space for `pack`.
    pub(crate) fn has_direct_space(&self, scope: &Scope, pack: PackRef) -> bool {
        self.loads.iter().any(|(_, load)| has_space(scope, load, pack, TabFilter::default()))
    }

    /// Returns the strictest filter that a tab with space for `pack` passes.
    pub(crate) fn choose_filter(
        &self,
        scope: &Scope,
        pack: PackRef,
        task: &Task,
    ) -> Option<TabFilter> {
        let lacks_replica = task.lacks_replica;
        let is_selective = !lacks_replica || task.failure_count < SELECTIVE_FAILURE_COUNT;
        let is_archived = task.get_risk() < SINGLE_DISK_RISK;
        let allows_slow_holders = task.rejection_count >= SELECTIVE_REJECTION_COUNT
            || (task.health.replica_count < 2 && !is_archived);
        let max_rejection_count = SELECTIVE_REJECTION_COUNT * if is_archived { 16 } else { 2 };
        let filters = [(false, false), (false, true), (true, false), (true, true)].into_iter();
        let mut filters = filters
            .filter(
                |(allows_shared_domain, _)| {
                    if *allows_shared_domain { lacks_replica } else { is_selective }
                },
            )
            .map(|(allows_shared_domain, is_relay_only)| TabFilter {
                is_relay_only,
                allows_shared_domain,
                allows_slow_holders,
                max_duration: None,
                allows_unconnectable: is_relay_only || task.rejection_count >= max_rejection_count,
            })
            .filter(|filter| {
                self.loads.iter().any(|(_, load)| has_space(scope, load, pack, *filter))
            });
        let strictest = filters.next()?;
        // Space in a shared domain may be that of the holders, so the filters take turns after `NoSpace`.
        let shortage = task.shortage_start.map_or(Duration::ZERO, |start| scope.now - start);
        let is_skipped = strictest.allows_shared_domain
            && shortage.as_millis() / SCAN_INTERVAL.as_millis() % 2 == 1;
        let filter = filters.next().filter(|_| is_skipped).unwrap_or(strictest);
        let max_duration = predict_placement(scope, scope.list_loads(), pack, filter)
            .filter(|_| task.rejection_count < 2 * SELECTIVE_REJECTION_COUNT)
            .map(|duration| duration + DURATION_TOLERANCE);
        Some(TabFilter { max_duration, ..filter })
    }

    /// Spends a credit of a gateway that has space for `pack` on a tab that passes `filter`.
    pub(crate) fn choose_gateway(
        &mut self,
        scope: &mut Scope,
        pack: PackRef,
        filter: TabFilter,
        is_retry: bool,
    ) -> Option<RouterId> {
        let mut candidates: Vec<_> = (self.loads.iter_mut())
            .filter(|(router, load)| {
                load.credit > 0
                    && scope.network.routers.is_router_live(*router)
                    && has_space(scope, load, pack, filter)
                    && filter.max_duration.filter(|_| is_retry).is_none_or(|max_duration| {
                        predict_placement(scope, [&*load].into_iter(), pack, filter)
                            .is_some_and(|duration| duration <= max_duration)
                    })
            })
            .collect();
        let holders: Vec<_> = scope
            .directory
            .list_counted(pack.serial)
            .map(|holder| holder.address.gateway)
            .collect();
        let get_weight = |(router, load): &&mut (RouterId, GatewayLoad)| {
            let get_rtt = |router| scope.network.routers.get_router_rtt(router);
            let is_new_region = holders
                .iter()
                .all(|holder| get_rtt(*holder).abs_diff(get_rtt(*router)) >= MIN_REGION_DISTANCE);
            let preference_count = u32::from(!holders.contains(router)) + u32::from(is_new_region);
            u64::from(load.credit)
                * DISTINCT_GATEWAY_FACTOR.pow(if is_retry { 0 } else { preference_count })
        };
        let (router, load) = candidates.choose_weighted_mut(scope.random, get_weight).ok()?;
        load.credit -= 1;
        Some(*router)
    }

    /// Spends a decoder of the gateway that `key` selects. The coordinators of one stripe's packs use
    /// the same key, so that the gateway merges their requests.
    pub(crate) fn choose_decoding_gateway(&mut self, key: u64) -> Option<RouterId> {
        let candidates = self.loads.iter_mut().filter(|(_, load)| load.decoder_count > 0);
        let (router, load) =
            candidates.max_by_key(|(router, _)| mix_bits(key << 16 | u64::from(router.0)))?;
        load.decoder_count -= 1;
        Some(*router)
    }
}

fn has_space(scope: &Scope, load: &GatewayLoad, pack: PackRef, filter: TabFilter) -> bool {
    let space = if filter.is_relay_only { &load.relay_only } else { &load.direct };
    space.emptiest_tabs.iter().any(|&(domain, free_bytes)| {
        free_bytes >= u64::from(pack.length)
            && (filter.allows_shared_domain || !scope.directory.has_replica_in(pack.serial, domain))
    })
}
