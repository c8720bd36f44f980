//! A coordinator's choice of the gateway that places a replica or decodes a stripe.
//!
//! Each gateway advertises how much it can start, and each coordinator spends its share once per
//! tick. The backlog thus waits at the coordinators, where it is ordered by risk.

use std::time::Duration;

use blindcast_format::{MAX_PACK_LENGTH, PackRef};
use blindcast_protocol::{
    RouterId,
    mesh::{GatewayLoad, TabFilter},
    storage::REPLICA_COUNT,
};
use blindcast_router_directory::{PackState, SCAN_INTERVAL, Scope, mix_bits};
use rand::seq::IndexedMutRandom;

use crate::{queue::Task, risk::Risk};

/// Rejections after which a pack may be left with slow holders. Routers relay its copy only after
/// several times as many, and much later if it is archived.
pub(crate) const SELECTIVE_REJECTION_COUNT: u8 = 4;

/// Failed copies after which a replica in a holder's failure domain is better than none.
const SELECTIVE_FAILURE_COUNT: u8 = 3;

/// A tab whose downlink needs longer for its copies gets one only if no faster tab takes it.
pub(crate) const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(10);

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

    /// Returns whether any direct tab, even a holder, has space for `pack`.
    pub(crate) fn has_any_space(&self, pack: PackRef) -> bool {
        self.loads.iter().any(|(_, load)| load.direct.emptiest_tabs[0].1 >= u64::from(pack.length))
    }

    /// Returns the strictest filter that a tab with space for `pack` passes.
    pub(crate) fn choose_filter(
        &self,
        scope: &Scope,
        pack: PackRef,
        task: &Task,
    ) -> Option<TabFilter> {
        let lacks_replica = usize::from(task.health.replica_count) < REPLICA_COUNT;
        let is_selective = !lacks_replica || task.failure_count < SELECTIVE_FAILURE_COUNT;
        let is_archived = task.rank.risk == Risk::Archived;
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
                allows_slow_downlink: is_relay_only
                    || task.rejection_count >= 2 * SELECTIVE_REJECTION_COUNT
                    || !self.loads.iter().any(|(_, load)| has_fast_tab(scope, load, pack)),
                allows_unconnectable: is_relay_only || task.rejection_count >= max_rejection_count,
                allows_reserved_space: false,
            })
            .filter(|filter| {
                self.loads.iter().any(|(_, load)| has_space(scope, load, pack, *filter))
            });
        let strictest = filters.next()?;
        // Space in a shared domain may be that of the holders, so the filters take turns after `NoSpace`.
        let shortage = task.shortage_start.map_or(Duration::ZERO, |start| scope.now - start);
        let is_skipped = strictest.allows_shared_domain
            && shortage.as_millis() / SCAN_INTERVAL.as_millis() % 2 == 1;
        Some(filters.next().filter(|_| is_skipped).unwrap_or(strictest))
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
                    && (!is_retry || filter.allows_slow_downlink || has_fast_tab(scope, load, pack))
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
    can_store_pack(scope, &space.emptiest_tabs, pack, filter.allows_shared_domain)
}

/// Returns whether a tab that is not known to be slow has space for `pack`, with or without a free slot.
pub(crate) fn has_fast_space(
    scope: &Scope,
    pack: PackRef,
    is_relay_only: bool,
    allows_shared_domain: bool,
) -> bool {
    scope.list_loads().any(|load| {
        let space = if is_relay_only { &load.relay_only } else { &load.direct };
        can_store_pack(scope, &space.emptiest_fast_tabs, pack, allows_shared_domain)
    })
}

/// Returns whether a tab that is not known to be slow lacks space for `pack`, and is in a domain
/// that `filter` allows. Only a tab without space evicts.
pub(crate) fn has_full_fast_tab(scope: &Scope, pack: PackRef, filter: TabFilter) -> bool {
    let spaces = scope.list_loads().flat_map(|load| [&load.direct, &load.relay_only]);
    spaces.flat_map(|space| space.fullest_fast_tabs).any(|(domain, missing_bytes)| {
        missing_bytes + u64::from(pack.length) > MAX_PACK_LENGTH.into()
            && (filter.allows_shared_domain || !scope.directory.has_replica_in(pack.serial, domain))
    })
}

/// Returns whether `pack` is short enough for a tab whose download limit is slow for a mean pack.
pub(crate) fn fits_limited_backlog(scope: &Scope, pack: PackRef, filter: TabFilter) -> bool {
    scope.list_loads().any(|load| {
        let space = if filter.is_relay_only { &load.relay_only } else { &load.direct };
        can_store_pack(scope, &space.emptiest_limited_tabs, pack, filter.allows_shared_domain)
    })
}

/// Returns whether a direct tab with a download limit could receive `pack` within `duration_s`.
pub(crate) fn has_limited_tab(scope: &Scope, pack: PackRef, duration_s: f64) -> bool {
    scope.list_loads().any(|load| {
        let tabs = (load.fastest_limited_tabs)
            .map(|(domain, bytes_per_s)| (domain, (bytes_per_s as f64 * duration_s) as u64));
        can_store_pack(scope, &tabs, pack, false)
            && can_store_pack(scope, &load.direct.emptiest_tabs, pack, false)
    })
}

/// Returns whether `pack` is unarchived or unsaved, and the only fast tabs with space for it are relay-only.
pub(crate) fn is_relay_faster(scope: &Scope, pack: PackRef, requires_proof: bool) -> bool {
    let has_direct_space = has_fast_space(scope, pack, false, false);
    let has_relayed_space = scope.list_loads().any(|load| {
        let tabs = match requires_proof {
            true => &load.proven_relay_only_tabs,
            false => &load.relay_only.emptiest_fast_tabs,
        };
        can_store_pack(scope, tabs, pack, false)
    });
    let entry = scope.directory.get_pack(pack.serial);
    (entry.health.archive_count == 0 || entry.state == PackState::Unsaved)
        && has_relayed_space
        && !has_direct_space
}

/// Each of `tabs` is a failure domain and a number of free bytes.
fn can_store_pack(
    scope: &Scope,
    tabs: &[(u32, u64)],
    pack: PackRef,
    allows_shared_domain: bool,
) -> bool {
    tabs.iter().any(|&(domain, free_bytes)| {
        free_bytes >= u64::from(pack.length)
            && (allows_shared_domain || !scope.directory.has_replica_in(pack.serial, domain))
    })
}

/// Returns whether a tab of `load` with a fast downlink could add a failure domain to `pack`.
pub(crate) fn has_fast_tab(scope: &Scope, load: &GatewayLoad, pack: PackRef) -> bool {
    can_store_pack(scope, &load.fast_tabs, pack, false)
}
