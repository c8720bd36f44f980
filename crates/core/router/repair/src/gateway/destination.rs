//! A gateway's choice of the tab that stores a replica, and the free space that it advertises.

use std::{cmp::Reverse, time::Duration};

use blindcast_format::{MAX_PACK_LENGTH, PeerId};
use blindcast_protocol::{
    Timestamp,
    mesh::{
        Destination, GatewayLoad, Placement, PlacementOutcome, Receiver, Risk, TabFilter, TabSpace,
        TaskId, TransferKey,
    },
    storage::{CopySources, REPLICA_COUNT},
};
use blindcast_router_directory::{Directory, PackState, SCAN_INTERVAL, Scope};
use rustc_hash::FxHashMap;

use super::{
    tab::{LocalTab, Tabs},
    visits::Visits,
};
use crate::{
    capacity::merge_largest,
    duration::DURATION_TOLERANCE,
    evictable::SpaceModel,
    placement::{Candidate, HolderSet, UplinkProfile},
    pool::{Pool, SAMPLE_COUNT},
};

/// Concurrent copies to relay-only tabs, whose bytes use the router's egress.
pub(super) const MAX_RELAYED_COUNT: usize = 2;

/// Copies that a gateway starts per tick. Each takes about 40 µs of the core threads, for which seeks wait.
const MAX_CREDIT: u32 = 256;

/// Missing replicas per tab beyond which copies wait for their sources. Ordinary churn leaves about two.
const MAX_BACKLOG_PER_TAB: u64 = 8;

/// Time for which evicted space is kept for copies like the one that caused the eviction.
const RESERVATION_DURATION: Duration = Duration::from_secs(10);

/// Replicas that one scan examines for the headroom, and the least of one tab.
const SPACE_SAMPLE_COUNT: usize = 2048;
const MIN_TAB_SAMPLE_COUNT: usize = 8;

/// A tab's sample takes a pass over all of its replicas, so the scan examines at least one in this many of them, and
/// fewer tabs.
const MAX_SAMPLE_STEP: usize = 32;

#[derive(Default)]
pub(super) struct Destinations {
    /// Tabs with a free slot: the direct ones, then the relay-only ones.
    pools: [Pool<PeerId>; 2],
    /// The copies in progress to relay-only tabs. An archive has its own `receive_limit`.
    relayed_tasks: Vec<(TaskId, PeerId)>,
    /// For each unused eviction on a tab, until when and for a copy of which risk its space is kept.
    reservations: FxHashMap<PeerId, Vec<(Timestamp, Risk)>>,
    pub(super) visits: Visits,
    // Results of the latest scan.
    profile: UplinkProfile,
    load: GatewayLoad,
    mean_pack_length: u32,
}

impl Destinations {
    pub(super) fn index_tab(&mut self, tab: &LocalTab) {
        let is_open = tab.accepts_orders() && tab.count_free_slots() > 0;
        let free_bytes = if is_open { tab.get_free_bytes() } else { 0 };
        self.pools[usize::from(!tab.record.is_direct)].set(tab.session.peer, free_bytes);
        self.pools[usize::from(tab.record.is_direct)].set(tab.session.peer, 0);
    }

    pub(super) fn remove_tab(&mut self, peer: PeerId) {
        self.pools.iter_mut().for_each(|pool| pool.set(peer, 0));
    }

    pub(super) fn record_departure(&mut self, now: Timestamp, tab: &LocalTab) {
        if !tab.record.is_archive {
            self.visits.record_departure(now - tab.arrived_at);
        }
    }

    pub(super) fn finish_task(&mut self, task: TaskId) {
        self.relayed_tasks.retain(|(relayed, _)| *relayed != task);
    }

    pub(super) fn reserve_space(&mut self, now: Timestamp, peer: PeerId, risk: Risk) {
        self.reservations.entry(peer).or_default().push((now + RESERVATION_DURATION, risk));
    }

    /// Returns the number of recent evictions on `peer` whose space no copy has taken.
    pub(super) fn count_reservations(&self, peer: PeerId) -> u64 {
        self.reservations.get(&peer).map_or(0, |reservations| reservations.len() as u64)
    }

    pub(super) fn get_load(&self, tabs: &Tabs) -> GatewayLoad {
        GatewayLoad { tab_count: tabs.len() as u32, ..self.load }
    }

    /// Returns how many further copies can start now.
    pub(super) fn compute_credit(&self, tabs: &Tabs) -> u32 {
        let count_placements = |(peer, free_bytes): &(PeerId, u64)| {
            let pack_count = free_bytes / u64::from(self.mean_pack_length.max(1));
            pack_count.min(tabs[peer].count_free_slots() as u64) as u32
        };
        let open_tabs = self.pools[0].list_members().take(MAX_CREDIT as usize);
        // The further credit serves short packs and relay-only tabs.
        open_tabs.map(count_placements).sum::<u32>().min(MAX_CREDIT) + 1
    }

    pub(super) fn scan_tabs(&mut self, scope: &Scope, tabs: &Tabs, model: SpaceModel) {
        let mean_pack_length = model.mean_pack_length;
        let (mut load, mut quotas, mut uplinks) = (GatewayLoad::default(), Vec::new(), Vec::new());
        let volunteers = tabs.values().filter(|tab| !tab.record.is_archive);
        self.visits
            .record_presence(SCAN_INTERVAL, volunteers.map(|tab| scope.now - tab.arrived_at));
        let silent_tabs = tabs.values().filter(|tab| tab.is_silent && !tab.record.is_archive);
        load.silent_quota_bytes = silent_tabs.map(LocalTab::get_quota_bytes).sum();
        let can_relay = self.can_relay_copy(scope.now, tabs, true);
        let counted_tabs = Vec::from_iter(tabs.values().filter(|tab| tab.record.is_counted()));
        let evictable_sizes = estimate_evictable_sizes(scope, &counted_tabs, model);
        for (tab, evictable_bytes) in counted_tabs.into_iter().zip(evictable_sizes) {
            let space = if tab.record.is_direct { &mut load.direct } else { &mut load.relay_only };
            // A quota that neither free space nor packs account for would make space seem short.
            let entry = scope.directory.get_tab(tab.session.peer);
            let held_count =
                entry.map_or(0, |entry| entry.packs.len() + entry.excluded_packs.len());
            let pack_count = tab.orders.get_count() + held_count;
            let free_bytes = tab.get_free_bytes();
            let quota_bytes = tab
                .get_quota_bytes()
                .min(free_bytes + pack_count as u64 * u64::from(MAX_PACK_LENGTH));
            load.returned_tab_count += u32::from(tab.record.has_returned);
            space.quota_bytes += quota_bytes;
            space.free_bytes += free_bytes;
            match tab.record.is_volume_low {
                true => load.low_volume_quota_bytes += quota_bytes,
                false => load.largest_quotas = merge_largest(load.largest_quotas, [quota_bytes]),
            }
            let capacity = &tab.status.capacity;
            let evictable_bytes = (evictable_bytes + tab.inventory.measure_requested_moves(scope))
                .saturating_sub(capacity.excess_bytes)
                .min(capacity.get_reclaimable_bytes())
                .min(quota_bytes.saturating_sub(free_bytes));
            load.evictable_bytes += evictable_bytes;
            let tab_space = TabSpace { tab: tab.session.peer, free_bytes, evictable_bytes };
            record_tab_space(&mut load.emptiest_tabs, tab_space, |tab| tab.free_bytes);
            record_tab_space(&mut load.most_evictable_tabs, tab_space, |tab| tab.evictable_bytes);
            record_free_space(&mut space.emptiest_tabs, tab.record.domain, free_bytes);
            let mut receiver = tab.describe_receiver(scope.now);
            receiver.has_free_slot &= tab.record.is_direct || can_relay;
            let duration = |tab: &Receiver| tab.predict_copy_duration(mean_pack_length);
            record_receiver(&mut space.fastest_tabs, receiver, |tab| {
                let is_full = tab.free_bytes < mean_pack_length.into();
                (is_full, duration(tab), !tab.has_free_slot, Reverse(tab.free_bytes))
            });
            if held_count > 0
                && tab.record.max_refill_length > 0
                && free_bytes < MAX_PACK_LENGTH.into()
            {
                record_receiver(&mut space.fastest_full_tabs, receiver, |tab| {
                    (duration(tab), tab.free_bytes)
                });
            }
            space.open_tab_count += u32::from(free_bytes >= mean_pack_length.into());
            space.free_pack_count += free_bytes / u64::from(mean_pack_length);
            quotas.push(quota_bytes);
            if tab.record.is_direct && tab.record.uplink_kbit_s > 0 {
                uplinks.push((tab.record.uplink_kbit_s, quota_bytes));
            }
        }
        quotas.sort_unstable();
        load.median_quota_bytes = quotas.get(quotas.len() / 2).copied().unwrap_or(0);
        let used_bytes = load.direct.quota_bytes.saturating_sub(load.direct.free_bytes);
        self.profile = UplinkProfile::compute(uplinks, used_bytes);
        (self.load, self.mean_pack_length) = (load, mean_pack_length);
        self.reservations.retain(|_, reservations| {
            reservations.retain(|(end, _)| *end > scope.now);
            !reservations.is_empty()
        });
    }

    /// After a success, the caller starts the copy and later calls `finish_task`.
    pub(super) fn choose_destination(
        &mut self,
        scope: &mut Scope,
        tabs: &Tabs,
        placement: &Placement,
        destination: Destination,
    ) -> Result<PeerId, PlacementOutcome> {
        let pack = placement.pack;
        let peer = match destination {
            Destination::AnyTab(filter) => {
                let peer = self.choose_tab(scope, tabs, placement, filter)?;
                if let Some(reservations) = self.reservations.get_mut(&peer) {
                    reservations.sort_by_key(|(_, risk)| *risk);
                    reservations.pop();
                }
                peer
            }
            Destination::Node(peer) => {
                let is_open = |node: &&LocalTab| {
                    node.record.is_reliable()
                        && !node.orders.is_suspended()
                        && node.orders.find_pack(pack.serial).is_none()
                };
                let node = tabs.get(&peer).filter(is_open).ok_or(PlacementOutcome::Busy)?;
                let has_space = node.get_free_bytes() >= pack.length.into()
                    || scope.directory.get_exclusion(peer, pack.serial).is_some();
                has_space.then_some(peer).ok_or(PlacementOutcome::NoSpace)?
            }
        };
        if !tabs[&peer].record.is_direct && placement.task.archive.is_none() {
            self.relayed_tasks.push((placement.task, peer));
        }
        Ok(peer)
    }

    /// Returns whether a further copy to a relay-only tab may start. For an urgent one, up to
    /// `MAX_RELAYED_COUNT` copies to slow tabs do not count.
    fn can_relay_copy(&self, now: Timestamp, tabs: &Tabs, is_urgent: bool) -> bool {
        let destinations = self.relayed_tasks.iter().filter_map(|(_, peer)| tabs.get(peer));
        let exempt = destinations.filter(|tab| {
            is_urgent && tab.describe_receiver(now).predict_copy_duration(0) > DURATION_TOLERANCE
        });
        let exempt_count = exempt.take(MAX_RELAYED_COUNT).count();
        self.relayed_tasks.len() - exempt_count < MAX_RELAYED_COUNT
    }

    /// Returns the best of a sample of the tabs with space and a free slot.
    fn choose_tab(
        &self,
        scope: &mut Scope,
        tabs: &Tabs,
        placement: &Placement,
        filter: TabFilter,
    ) -> Result<PeerId, PlacementOutcome> {
        let (pack, serial, directory) = (placement.pack, placement.pack.serial, &*scope.directory);
        let backlog_count =
            directory.get_packs().get_totals(PackState::Saved).missing_replica_count;
        let is_repair_behind = placement.is_urgent
            || backlog_count > MAX_BACKLOG_PER_TAB * directory.get_tab_count() as u64;
        let mut holders = HolderSet::new(directory.get_sufficient_count(serial), is_repair_behind);
        for holder in directory.list_counted(serial) {
            holders.add(holder.uplink_kbit_s, holder.nat);
        }
        let is_eligible = |tab: &&LocalTab| {
            tab.get_free_bytes() >= pack.length.into()
                // No replica that gave way is worth half as much.
                && (self.reservations.get(&tab.session.peer).into_iter().flatten())
                    .all(|(_, risk)| 2 * placement.risk.0 > risk.0)
                && (filter.allows_shared_domain
                    || !directory.has_replica_in(serial, tab.record.domain))
                && !directory.is_holder(tab.session.peer, serial)
                && tab.orders.find_pack(serial).is_none()
        };
        let now = scope.now;
        let predict_duration =
            |tab: &LocalTab| tab.describe_receiver(now).predict_copy_duration(pack.length);
        let compute_cost = |tab: &LocalTab| {
            let departure_ratio = self.visits.estimate_departure_ratio(now - tab.arrived_at);
            let cost = self.profile.compute_cost(&holders, &create_candidate(tab, departure_ratio));
            // A partial copy adds nothing on a tab with a damaged replica, and little in its domain.
            let overlap = placement.allows_missing_blocks.then(|| {
                let damaged = directory.list_excluded(serial).map(|(holder, _)| holder);
                let neighbors = damaged.filter(|holder| holder.domain == tab.record.domain);
                neighbors.map(|holder| holder.address.id == tab.session.peer).max()
            });
            // Floats that are not negative have the order of their bits.
            (
                overlap,
                predict_duration(tab).as_secs() / DURATION_TOLERANCE.as_secs(),
                cost.to_bits(),
            )
        };
        let is_first_replica = matches!(placement.sources, CopySources::Uploaders(_));
        let is_open = !filter.is_relay_only || self.can_relay_copy(now, tabs, placement.is_urgent);
        // Most of a sample is ineligible only where one household has most of the tabs.
        for _ in (0..SAMPLE_COUNT).filter(|_| is_open) {
            let sample =
                self.pools[usize::from(filter.is_relay_only)].sample(scope.random, pack.length);
            let best = (sample.iter().map(|peer| &tabs[peer]).filter(is_eligible))
                .filter(|tab| {
                    filter.allows_unconnectable || placement.sources.can_connect(tab.record.nat)
                })
                .filter(|tab| !is_first_replica || can_forward_replica(directory, tab))
                .min_by_key(|tab| compute_cost(tab));
            if let Some(tab) = best {
                let is_accepted =
                    filter.max_duration.is_none_or(|limit| predict_duration(tab) <= limit)
                        && (filter.allows_slow_holders
                            || !self.profile.is_too_slow(&holders, tab.record.uplink_kbit_s));
                return is_accepted.then_some(tab.session.peer).ok_or(PlacementOutcome::Busy);
            }
        }
        let mut tabs = tabs.values().filter(|tab| tab.record.is_direct != filter.is_relay_only);
        let has_space = tabs.any(|tab| tab.record.is_counted() && is_eligible(&tab));
        Err(if has_space { PlacementOutcome::Busy } else { PlacementOutcome::NoSpace })
    }
}

/// Returns the bytes on each of `tabs` that give way to an upload. Of many tabs only some are
/// examined, and the others get their mean per replica.
fn estimate_evictable_sizes(scope: &Scope, tabs: &[&LocalTab], model: SpaceModel) -> Vec<u64> {
    let entries = Vec::from_iter(tabs.iter().map(|tab| scope.directory.get_tab(tab.session.peer)));
    let replica_count = entries.iter().flatten().map(|entry| entry.packs.len()).sum();
    let (sample_count, step) = plan_sample(tabs.len(), replica_count);
    let (mut sampled_bytes, mut sampled_count) = (0, 0);
    let estimates = Vec::from_iter(entries.into_iter().enumerate().map(|(index, entry)| {
        let entry = entry?;
        let held_count = (entry.packs.len() + entry.excluded_packs.len()) as u64;
        let byte_count =
            (index % step == 0).then(|| model.estimate_evictable_bytes(scope, entry, sample_count));
        sampled_bytes += byte_count.unwrap_or(0);
        sampled_count += byte_count.map_or(0, |_| held_count);
        Some((byte_count, held_count))
    }));
    let mean_bytes = sampled_bytes / sampled_count.max(1);
    let get_size = |(byte_count, held_count): (Option<u64>, u64)| {
        byte_count.unwrap_or(mean_bytes * held_count)
    };
    estimates.into_iter().map(|estimate| estimate.map_or(0, get_size)).collect()
}

/// Returns the replicas to examine on a tab, and the interval between the examined tabs.
fn plan_sample(tab_count: usize, replica_count: usize) -> (usize, usize) {
    let total_count = SPACE_SAMPLE_COUNT.max(replica_count / MAX_SAMPLE_STEP);
    let sample_count = (total_count / tab_count.max(1)).max(MIN_TAB_SAMPLE_COUNT);
    (sample_count, (tab_count * sample_count).div_ceil(SPACE_SAMPLE_COUNT))
}

/// Returns whether `tab` has a free transfer for one more pack from an uploader. It becomes that
/// pack's only source, so it must not receive such packs faster than it sends them.
fn can_forward_replica(directory: &Directory, tab: &LocalTab) -> bool {
    let key = TransferKey {
        node: tab.session.peer,
        is_inbound: false,
        is_expedited: true,
        is_for_archive: false,
    };
    directory.count_free_transfers(key) > tab.orders.count_copies_from_uploaders()
}

fn create_candidate(tab: &LocalTab, departure_ratio: f32) -> Candidate {
    let free_ratio = tab.get_free_bytes() as f32 / tab.get_quota_bytes().max(1) as f32;
    Candidate {
        uplink_kbit_s: tab.record.uplink_kbit_s,
        nat: tab.record.nat,
        departure_ratio,
        fill_ratio: 1.0 - free_ratio.min(1.0),
        load_ratio: tab.orders.get_count() as f32 / tab.get_slot_count() as f32,
    }
}

/// Keeps `largest` the tabs with the highest sizes, in descending order.
fn record_tab_space(
    largest: &mut [Option<TabSpace>; REPLICA_COUNT],
    tab: TabSpace,
    get_size: fn(&TabSpace) -> u64,
) {
    if largest[REPLICA_COUNT - 1].is_none_or(|last| get_size(&tab) > get_size(&last)) {
        largest[REPLICA_COUNT - 1] = Some(tab);
        largest.sort_by_key(|tab| Reverse(tab.as_ref().map(get_size)));
    }
}

/// Keeps `emptiest` the tabs with the most free bytes in distinct domains, in descending order.
fn record_free_space(emptiest: &mut [(u32, u64); REPLICA_COUNT], domain: u32, free_bytes: u64) {
    let index =
        emptiest.iter().position(|(other, _)| *other == domain).unwrap_or(REPLICA_COUNT - 1);
    if free_bytes > emptiest[index].1 {
        emptiest[index] = (domain, free_bytes);
        emptiest.sort_by_key(|(_, free_bytes)| Reverse(*free_bytes));
    }
}

/// Keeps `best` the receivers with the lowest keys in distinct domains, in ascending order.
fn record_receiver<K: Ord>(
    best: &mut [Option<Receiver>; REPLICA_COUNT],
    receiver: Receiver,
    get_key: impl Fn(&Receiver) -> K,
) {
    let is_replaced =
        |other: &Option<Receiver>| other.is_none_or(|other| other.domain == receiver.domain);
    let index = best.iter().position(is_replaced).unwrap_or(REPLICA_COUNT - 1);
    if best[index].is_none_or(|other| get_key(&receiver) < get_key(&other)) {
        best[index] = Some(receiver);
        best.sort_by_key(|tab| (tab.is_none(), tab.as_ref().map(&get_key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_passes_over_a_bounded_number_of_replicas() {
        assert_eq!(plan_sample(10, 2000), (204, 1));
        for replicas_per_tab in [300, 1800, 20_000] {
            let (_, step) = plan_sample(3333, 3333 * replicas_per_tab);
            let passed_count = 3333_usize.div_ceil(step) * replicas_per_tab;
            assert!(passed_count < 100_000, "{passed_count} with {replicas_per_tab} per tab");
        }
    }
}
