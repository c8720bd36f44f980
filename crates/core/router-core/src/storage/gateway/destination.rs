//! A gateway's choice of the tab that stores a replica.

use blindcast_format::PeerId;
use blindcast_protocol::mesh::{Destination, Placement, PlacementOutcome, TabFilter};

use super::{Gateway, LocalTab};
use crate::storage::{
    Scope,
    placement::{Candidate, HolderSet, SAMPLE_COUNT},
};

/// Concurrent copies to relay-only tabs, whose bytes use this router's egress.
const MAX_RELAY_ORDER_COUNT: usize = 2;

impl Gateway {
    pub(super) fn choose_destination(
        &self,
        scope: &mut Scope,
        placement: &Placement,
        destination: Destination,
    ) -> Result<PeerId, PlacementOutcome> {
        let pack = placement.pack;
        let peer = match destination {
            Destination::AnyTab(filter) => return self.choose_tab(scope, placement, filter),
            Destination::Node(peer) => peer,
        };
        let is_open = |node: &&LocalTab| {
            node.record.is_reliable()
                && node.cooldown_end.is_none()
                && node.find_order(pack.serial).is_none()
        };
        let node = self.tabs.get(&peer).filter(is_open).ok_or(PlacementOutcome::Busy)?;
        let has_space = node.get_free_bytes() >= pack.length.into()
            || scope.directory.get_exclusion(peer, pack.serial).is_some();
        has_space.then_some(peer).ok_or(PlacementOutcome::NoSpace)
    }

    /// Returns the best of a sample of the tabs with space and a free slot.
    fn choose_tab(
        &self,
        scope: &mut Scope,
        placement: &Placement,
        filter: TabFilter,
    ) -> Result<PeerId, PlacementOutcome> {
        let pack = placement.pack;
        let (now, directory, serial) = (scope.now, &*scope.directory, pack.serial);
        let mut holders = HolderSet::default();
        directory
            .list_counted(serial)
            .for_each(|holder| holders.add(holder.uplink_kbit_s, holder.nat));
        let is_eligible = |tab: &LocalTab| {
            tab.get_free_bytes() >= pack.length.into()
                && (filter.allows_reserved_space || tab.reservation_end <= now)
                && (filter.allows_shared_domain
                    || !directory.has_replica_in(serial, tab.record.domain))
                && !directory.is_holder(tab.record.address.id, serial)
                && tab.find_order(serial).is_none()
        };
        let mut best = None;
        let is_open = !filter.is_relay_only || self.relay_order_count < MAX_RELAY_ORDER_COUNT;
        // Most of a sample is ineligible only where one household has most of the tabs.
        for _ in (0..SAMPLE_COUNT).filter(|_| is_open) {
            self.pools[usize::from(filter.is_relay_only)].sample(
                scope.random,
                pack.length,
                |peer| {
                    let tab = &self.tabs[&peer];
                    if is_eligible(tab)
                        && (filter.allows_unconnectable
                            || placement.sources.can_connect(tab.record.nat))
                    {
                        // A copy cannot use the intact blocks of its own tab's damaged replica.
                        let is_excluded = directory.get_exclusion(peer, serial).is_some();
                        let cost = (
                            is_excluded,
                            self.profile.compute_cost(&holders, &create_candidate(tab)),
                        );
                        best =
                            best.filter(|(lowest, _)| *lowest <= cost).or(Some((cost, tab.record)));
                    }
                },
            );
            if let Some((_, record)) = best {
                let is_accepted = filter.allows_slow_holders
                    || !self.profile.is_too_slow(&holders, record.uplink_kbit_s);
                return is_accepted.then_some(record.address.id).ok_or(PlacementOutcome::Busy);
            }
        }
        let mut tabs =
            self.tabs.values().filter(|tab| tab.record.is_direct != filter.is_relay_only);
        let has_space = tabs.any(|tab| tab.record.is_counted() && is_eligible(tab));
        Err(if has_space { PlacementOutcome::Busy } else { PlacementOutcome::NoSpace })
    }
}

fn create_candidate(tab: &LocalTab) -> Candidate {
    let free_ratio = tab.get_free_bytes() as f32 / tab.get_quota_bytes().max(1) as f32;
    Candidate {
        uplink_kbit_s: tab.record.uplink_kbit_s,
        nat: tab.record.nat,
        fill_ratio: 1.0 - free_ratio.min(1.0),
        load_ratio: tab.orders.len() as f32 / tab.get_slot_count() as f32,
    }
}
