//! The periodic visit of every tab of a gateway, and the load that the gateway advertises.

use blindcast_catalog::PackStatus;
use blindcast_format::PeerId;
use blindcast_protocol::{
    mesh::{DirectoryUpdate, Exclusion, GatewayLoad},
    storage::REPLICA_COUNT,
};

use super::{Gateway, UplinkProfile};
use crate::storage::Scope;

/// Tabs whose free slots are advertised. They suffice for one tick.
const MAX_ADVERTISED_TAB_COUNT: usize = 256;

/// Replicas that move off a tab above its quota at a time.
const MAX_MOVE_COUNT: usize = 16;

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
                || tab.orders.iter().any(|order| order.lease.is_due(now))
                || tab.status.capacity.excess_bytes > 0
                || tab.has_moving_replicas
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
            record_free_space(&mut space.emptiest_tabs, tab.record.domain, free_bytes);
            space.open_tab_count += u32::from(free_bytes >= mean_pack_length.into());
            space.free_pack_count += free_bytes / u64::from(mean_pack_length);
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

        for peer in due_tabs {
            let Some(tab) = self.tabs.get_mut(&peer) else { continue };
            tab.cooldown_end.take_if(|end| *end <= now);
            let lookup_count = tab.unknown_serials.len().min(UNKNOWN_SERIALS_PER_SCAN);
            let serials = tab.unknown_serials.drain(..lookup_count).collect();
            self.add_claims(scope, peer, serials);
            self.move_excess_replicas(scope, peer);
            self.renew_orders(scope, peer);
            self.check_reputation(scope, peer);
            self.check_measurements(scope, peer);
            self.refresh_tab(scope, peer);
        }
    }

    pub(in crate::storage) fn compute_load(&self, scope: &Scope) -> GatewayLoad {
        let count_placements = |(peer, free_bytes): &(PeerId, u64)| {
            let pack_count = free_bytes / u64::from(self.mean_pack_length.max(1));
            pack_count.min(self.tabs[peer].count_free_slots() as u64) as u32
        };
        let open_tabs = self.pools[0].list_members().take(MAX_ADVERTISED_TAB_COUNT);
        // The further credit serves short packs and relay-only tabs.
        let credit = open_tabs.map(count_placements).sum::<u32>() + 1;
        let decoder_count = self.reconstructions.count_free_helpers(self.tabs.len()) as u32;
        let load = GatewayLoad { tab_count: self.tabs.len() as u32, ..self.load };
        let is_closed = scope.network.is_draining() || scope.network.is_overloaded(scope.now);
        if is_closed { load } else { GatewayLoad { credit, decoder_count, ..load } }
    }

    /// Stops counting some replicas of a tab above its quota, so that repair replaces and then deletes
    /// them. Such a replica counts again if its pack needs it, or if the quota suffices again.
    fn move_excess_replicas(&mut self, scope: &mut Scope, peer: PeerId) {
        let Some((tab, entry)) = self.tabs.get_mut(&peer).zip(scope.directory.get_tab(peer)) else {
            return;
        };
        let mut excess_bytes =
            if tab.record.is_counted() { tab.status.capacity.excess_bytes } else { 0 };
        if !std::mem::replace(&mut tab.has_moving_replicas, excess_bytes > 0) {
            return;
        }
        let get_count = |serial| scope.directory.get_pack(serial).get_replica_count();
        let moving =
            entry.excluded_packs.iter().filter(|(_, reason)| **reason == Exclusion::OverQuota);
        let movable = entry.packs.iter().filter(|serial| get_count(**serial) >= REPLICA_COUNT);
        let candidates =
            moving.map(|(serial, _)| (*serial, true)).chain(movable.map(|serial| (*serial, false)));
        let mut updates = Vec::new();
        for (serial, is_moving) in candidates.take(MAX_MOVE_COUNT) {
            let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { continue };
            if excess_bytes > 0 && get_count(serial) >= REPLICA_COUNT - 1 {
                excess_bytes = excess_bytes.saturating_sub(live.pack.length.into());
                let reason = Exclusion::OverQuota;
                updates.extend((!is_moving).then_some(DirectoryUpdate::Exclude {
                    tab: peer,
                    serial,
                    reason,
                }));
            } else if is_moving {
                updates.push(DirectoryUpdate::Add { tab: peer, serial });
            }
        }
        updates.into_iter().for_each(|update| scope.publish_update(update));
    }
}

/// Keeps `emptiest` the tabs with the most free bytes in distinct domains, in descending order.
fn record_free_space(emptiest: &mut [(u32, u64); REPLICA_COUNT], domain: u32, free_bytes: u64) {
    let index =
        emptiest.iter().position(|(other, _)| *other == domain).unwrap_or(REPLICA_COUNT - 1);
    if free_bytes > emptiest[index].1 {
        emptiest[index] = (domain, free_bytes);
        emptiest.sort_by_key(|(_, free_bytes)| std::cmp::Reverse(*free_bytes));
    }
}
