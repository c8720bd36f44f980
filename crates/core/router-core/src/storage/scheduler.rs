//! A coordinator's choice of the gateway that places a replica.
//!
//! Each gateway advertises how many placements it can take, and each coordinator spends its share
//! once per tick. The backlog thus waits at the coordinators, where it is ordered by urgency.

use blindcast_protocol::{
    RouterId,
    mesh::{Placement, PlacementMethod},
};
use rand::RngExt;

use super::Scope;

/// Factor by which a preferred gateway is more likely to be chosen.
const PREFERENCE_WEIGHT: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GatewayChoice {
    Gateway { router: RouterId, allows_any_tab: bool },
    NoCredit,
    NoSpace,
}

struct Credit {
    router: RouterId,
    remaining: u32,
    max_direct_bytes: u64,
    max_relay_only_bytes: u64,
}

#[derive(Default)]
pub(super) struct GatewayScheduler {
    credits: Vec<Credit>,
}

impl GatewayScheduler {
    pub(super) fn refill_credits(&mut self, scope: &Scope) {
        let coordinator_count = scope.network.list_active_routers().len().max(1) as u32;
        let create_credit = |router| {
            scope.replication.get_load(router).map(|load| Credit {
                router,
                remaining: load.credit.div_ceil(coordinator_count),
                max_direct_bytes: load.direct.max_free_bytes,
                max_relay_only_bytes: load.relay_only.max_free_bytes,
            })
        };
        self.credits = scope.network.list_live_routers().filter_map(create_credit).collect();
    }

    pub(super) fn choose_gateway(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        rejected_by: Option<RouterId>,
    ) -> GatewayChoice {
        let length = u64::from(placement.pack.length);
        let allows_any_tab = placement.allows_any_tab
            || self.credits.iter().all(|credit| credit.max_direct_bytes < length);
        let has_space = |credit: &Credit| {
            credit.max_direct_bytes >= length
                || (allows_any_tab && credit.max_relay_only_bytes >= length)
        };
        if !self.credits.iter().any(has_space) {
            return GatewayChoice::NoSpace;
        }
        let holders = scope.directory.list_counted(placement.pack.serial);
        let mut used_gateways = holders.map(|holder| holder.address.gateway);
        let used_gateways = [used_gateways.next(), used_gateways.next()];
        let get_weight = |credit: &Credit| {
            // After a rejection, a replica on any other gateway is better than none.
            let is_preferred = match rejected_by {
                None => !used_gateways.contains(&Some(credit.router)),
                Some(router) => router != credit.router,
            };
            let is_usable = has_space(credit) && scope.network.is_router_live(credit.router);
            let factor = if is_preferred { PREFERENCE_WEIGHT } else { 1 };
            u64::from(is_usable) * u64::from(credit.remaining) * factor
        };
        let total_weight: u64 = self.credits.iter().map(get_weight).sum();
        if total_weight == 0 {
            return GatewayChoice::NoCredit;
        }
        let mut position = scope.random.random_range(0..total_weight);
        for credit in &mut self.credits {
            let Some(rest) = position.checked_sub(get_weight(credit)) else {
                // A reconstruction takes no slot and is never queued.
                credit.remaining -=
                    u32::from(matches!(placement.method, PlacementMethod::Copy { .. }));
                return GatewayChoice::Gateway { router: credit.router, allows_any_tab };
            };
            position = rest;
        }
        GatewayChoice::NoCredit
    }
}
