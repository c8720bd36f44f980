//! The periodic visit of every tab of a gateway, and the load that the gateway advertises.

use blindcast_protocol::mesh::GatewayLoad;

use super::{Gateway, UplinkProfile};
use crate::storage::Scope;

/// Placements that a tab with a free slot is assumed to take per tick.
const CREDIT_PER_OPEN_TAB: usize = 2;

/// Orders in progress per queued placement. A short queue fills each slot as soon as it is free.
const ORDERS_PER_QUEUED_PLACEMENT: usize = 16;

/// Unknown serials per tab that one scan looks up in the catalog.
const UNKNOWN_SERIALS_PER_SCAN: usize = 256;

impl Gateway {
    pub(in crate::storage) fn scan_tabs(&mut self, scope: &mut Scope, mean_pack_length: u32) {
        let now = scope.now;
        self.mean_pack_length = mean_pack_length;
        let (mut load, mut due_tabs, mut uplinks) =
            (GatewayLoad::default(), Vec::new(), Vec::new());
        for (&peer, tab) in &self.tabs {
            if tab.cooldown_end.is_some()
                || !tab.unknown_serials.is_empty()
                || tab.reputation.is_due(now)
                || tab.measurement.is_due(now)
                || tab.orders.iter().any(|order| order.deadline <= now)
            {
                due_tabs.push(peer);
            }
            if !tab.record.is_counted() {
                continue;
            }
            let space = if tab.record.is_direct { &mut load.direct } else { &mut load.relay_only };
            let free_bytes = tab.get_free_bytes();
            space.quota_bytes += tab.get_quota_bytes();
            space.free_bytes += free_bytes;
            space.max_free_bytes = space.max_free_bytes.max(free_bytes);
            space.open_tab_count += u32::from(free_bytes >= mean_pack_length.into());
            space.free_pack_count += self.get_placeable_bytes(tab) / u64::from(mean_pack_length);
            uplinks.push((tab.record.is_direct, tab.record.uplink_kbit_s, tab.get_quota_bytes()));
        }
        if !uplinks.is_empty() {
            let middle = uplinks.len() / 2;
            load.median_quota_bytes = uplinks.select_nth_unstable_by_key(middle, |tab| tab.2).1.2;
        }
        let measured =
            uplinks.into_iter().filter(|(is_direct, uplink, _)| *is_direct && *uplink > 0);
        let used_bytes = load.direct.quota_bytes.saturating_sub(load.direct.free_bytes);
        self.profile = UplinkProfile::compute(
            measured.map(|(_, uplink, quota)| (uplink, quota)).collect(),
            used_bytes,
        );
        self.load = load;

        self.renew_capabilities(scope);
        self.update_row_sources(scope);
        for peer in due_tabs {
            let Some(tab) = self.tabs.get_mut(&peer) else { continue };
            tab.cooldown_end.take_if(|end| *end <= now);
            let lookup_count = tab.unknown_serials.len().min(UNKNOWN_SERIALS_PER_SCAN);
            let serials = tab.unknown_serials.drain(..lookup_count).collect();
            self.add_claims(scope, peer, serials);
            self.expire_orders(scope, peer);
            self.check_reputation(scope, peer);
            self.check_measurements(scope, peer);
            self.refresh_tab(scope, peer);
        }
    }

    pub(in crate::storage) fn compute_load(
        &self,
        scope: &Scope,
        mean_pack_length: u32,
    ) -> GatewayLoad {
        let capacity = CREDIT_PER_OPEN_TAB * self.pools[0].count_fitting(mean_pack_length)
            + self.placements.len() / ORDERS_PER_QUEUED_PLACEMENT
            + 1;
        let credit = capacity.saturating_sub(self.queues.iter().map(|queue| queue.len()).sum());
        let is_closed = scope.network.is_draining() || scope.network.is_overloaded(scope.now);
        let credit = if is_closed { 0 } else { credit as u32 };
        GatewayLoad { credit, tab_count: self.tabs.len() as u32, ..self.load }
    }
}
