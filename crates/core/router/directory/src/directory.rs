//! The replicated directory: every live tab, and the holders of every pack.
//!
//! Only a tab's gateway changes its entry. A registration with a higher counter changes the
//! gateway, so replicas converge in whatever order they receive different gateways' streams.

use std::collections::{BTreeSet, hash_map::Entry};

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::{
    PeerAddress, RouterId, Timestamp,
    mesh::{DirectoryUpdate, Exclusion, SerialMask, TabRecord, TransferKey},
    signal::Source,
};
use blindcast_router_membership::RouterConfig;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::{
    failed_repairs::FailedRepairs,
    pack_table::{Contribution, PackEntry, PackState, PackTable, PackTotals, TabIndex},
    popularity::Popularity,
    serial_set::SerialSet,
    statistics::TabCounts,
    transfers::Transfers,
};

/// Sources per pack that are given to readers and tabs.
pub const MAX_SOURCE_COUNT: usize = 8;

/// The share of returning tabs above which `RouterConfig::relies_on_returns` takes effect, and that
/// above which it stays in effect. A model lost packs at 10%, and none at 40%.
const MIN_RETURN_PERCENTS: [u32; 2] = [70, 55];

/// Detached tabs that one tick removes.
const MAX_REMOVAL_COUNT: usize = 256;

pub struct TabEntry {
    pub record: TabRecord,
    pub packs: SerialSet,
    /// Stored replicas that do not count. Disjoint from `packs`.
    pub excluded_packs: FxHashMap<PackSerial, Exclusion>,
    /// The number of `excluded_packs` that are `Exclusion::Spare`.
    pub spare_count: usize,
    /// When this router first saw the tab's current visit, which a change of gateway does not end.
    pub arrived_at: Timestamp,
    /// Since when no gateway is known to have a session with the tab.
    detached_at: Option<Timestamp>,
}

impl TabEntry {
    /// Returns whether the tab has a replica that readers use: a whole or a spare one.
    pub fn is_serving(&self, serial: PackSerial) -> bool {
        self.packs.contains(&serial) || self.excluded_packs.get(&serial) == Some(&Exclusion::Spare)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Replica {
    Absent,
    Excluded(Exclusion),
    Whole,
}

#[derive(Default)]
pub struct Directory {
    tabs: Vec<Option<TabEntry>>,
    free_indices: Vec<TabIndex>,
    indices: FxHashMap<PeerId, TabIndex>,
    packs: PackTable,
    /// The inverse of the tabs' `excluded_packs`.
    excluded_holders: FxHashMap<PackSerial, SmallVec<[TabIndex; 4]>>,
    /// Only of the keys of `excluded_holders`.
    failed_repairs: FailedRepairs,
    detached: FxHashSet<PeerId>,
    archives: BTreeSet<PeerId>,
    /// See `RouterConfig::relies_on_returns`.
    relies_on_returns: bool,
    /// Packs whose state or holders have changed since [`Self::take_changed_packs`] returned them.
    changed_packs: SerialSet,
    /// Nodes whose packs are yet to be added to `changed_packs`, each with them if it has departed.
    changed_tabs: Vec<(TabIndex, Option<SerialSet>)>,
    /// Indices that are free once no changed pack remains.
    departed_indices: Vec<TabIndex>,
    pub transfers: Transfers,
    pub popularity: Popularity,
}

impl Directory {
    pub fn new(config: &RouterConfig) -> Self {
        let mut directory = Self { relies_on_returns: config.relies_on_returns, ..Self::default() };
        directory.packs.mode = config.replication;
        directory
    }

    /// Takes the numbers of all tabs and of returning ones.
    pub fn update_return_ratio(&mut self, tab_count: u32, returned_count: u32) {
        let was_expected = self.packs.are_returns_expected();
        let min_percent = MIN_RETURN_PERCENTS[usize::from(was_expected)];
        let is_expected = self.relies_on_returns && 100 * returned_count > min_percent * tab_count;
        if is_expected != was_expected {
            self.packs.set_returns_expected(is_expected);
            self.mark_all_packs();
        }
    }

    /// Makes [`Self::take_changed_packs`] return every pack, and every absent serial of their pages.
    pub fn mark_all_packs(&mut self) {
        self.changed_packs.extend(self.packs.list_masks());
    }

    pub fn has_changes(&self) -> bool {
        !(self.changed_packs.is_empty() && self.changed_tabs.is_empty())
    }

    /// Returns some of the changed packs, which the totals then reflect. The highest serials come
    /// first, because uploads wait for them. Listing a node's packs is charged to `budget`.
    pub fn take_changed_packs(&mut self, budget: &mut usize) -> Option<SerialMask> {
        while *budget > 0
            && let Some((index, departed)) = self.changed_tabs.pop()
        {
            let tab = self.tabs[index as usize].as_ref().map(|tab| &tab.packs);
            let Some(packs) = departed.as_ref().or(tab) else { continue };
            *budget = budget.saturating_sub(packs.list_masks().len());
            self.changed_packs.extend(packs.list_masks());
        }
        let mask = (*budget > 0).then(|| self.changed_packs.pop_last()).flatten();
        for serial in mask.into_iter().flat_map(SerialMask::list_serials) {
            self.packs.refresh_entry(serial);
        }
        if !self.has_changes() {
            self.packs.has_stale_entries = false;
            self.free_indices.append(&mut self.departed_indices);
        }
        mask
    }

    pub fn get_tab(&self, peer: PeerId) -> Option<&TabEntry> {
        self.tabs[*self.indices.get(&peer)? as usize].as_ref()
    }

    /// Returns the record of a later registration of the same tab.
    pub fn find_newer_record(&self, record: &TabRecord) -> Option<&TabRecord> {
        let known = &self.get_tab(record.address.id)?.record;
        (known.get_version() > record.get_version()).then_some(known)
    }

    /// Reads the pack's entry, which callers have usually just read. The tab's tree would take several cache misses.
    pub fn is_holder(&self, peer: PeerId, serial: PackSerial) -> bool {
        let index = self.indices.get(&peer);
        index.is_some_and(|index| self.packs.list_holders(serial).any(|holder| holder == *index))
    }

    pub fn get_exclusion(&self, peer: PeerId, serial: PackSerial) -> Option<Exclusion> {
        let mut holders = self.list_excluded(serial);
        holders.find(|(record, _)| record.address.id == peer).map(|(_, reason)| reason)
    }

    pub fn get_tab_count(&self) -> usize {
        self.indices.len()
    }

    pub fn list_tabs(&self) -> impl Iterator<Item = &TabEntry> {
        self.tabs.iter().flatten()
    }

    pub fn list_archives(&self) -> impl Iterator<Item = &TabRecord> {
        let nodes = self.archives.iter().filter_map(|peer| self.get_tab(*peer));
        nodes.map(|node| &node.record).filter(|record| record.is_archive)
    }

    pub fn count_free_transfers(&self, key: TransferKey) -> usize {
        self.get_tab(key.node)
            .map_or(usize::MAX, |node| self.transfers.count_free(&node.record, key))
    }

    pub fn has_replica_in(&self, serial: PackSerial, domain: u32) -> bool {
        self.packs
            .list_contributions(serial)
            .any(|holder| holder == Contribution::Replica { domain })
    }

    /// Returns the packs that have an excluded replica.
    pub fn list_excluded_serials(&self) -> impl Iterator<Item = PackSerial> {
        self.excluded_holders.keys().copied()
    }

    /// Returns the responsive nodes that have a corrupt replica of the pack.
    pub fn list_corrupt_holders(&self, serial: PackSerial) -> impl Iterator<Item = PeerId> {
        self.list_excluded(serial)
            .filter(|(holder, reason)| holder.is_responsive && *reason == Exclusion::Corrupt)
            .map(|(holder, _)| holder.address.id)
    }

    /// Returns whether [`Self::list_corrupt_holders`] has replicas that no failed repair read together.
    pub fn has_untried_replicas(&self, serial: PackSerial) -> bool {
        let holders = Vec::from_iter(self.list_corrupt_holders(serial));
        !holders.is_empty() && !self.failed_repairs.contains(serial, &holders)
    }

    /// Like [`Self::has_copy`], but false if all copies are corrupt and their repair has failed.
    pub fn has_restorable_copy(&self, serial: PackSerial) -> bool {
        let holders = Vec::from_iter(self.list_excluded(serial).map(|(node, _)| node.address.id));
        self.list_holders(serial).next().is_some()
            || self.list_excluded(serial).any(|(_, reason)| reason != Exclusion::Corrupt)
            || !(holders.is_empty() || self.failed_repairs.contains(serial, &holders))
    }

    /// Returns the counted tabs that have a spare replica of the pack.
    pub fn list_spare_holders(&self, serial: PackSerial) -> impl Iterator<Item = &TabRecord> {
        self.list_excluded(serial)
            .filter(|(holder, reason)| *reason == Exclusion::Spare && holder.is_counted())
            .map(|(holder, _)| holder)
    }

    /// Returns when `tab` arrived. The earlier that was, the longer it is likely to stay.
    pub fn get_arrival_time(&self, tab: &TabRecord) -> Option<Timestamp> {
        self.get_tab(tab.address.id).map(|entry| entry.arrived_at)
    }

    pub fn get_packs(&self) -> &PackTable {
        &self.packs
    }

    pub fn get_pack(&self, serial: PackSerial) -> PackEntry {
        self.packs.get(serial)
    }

    /// Returns every tab that claims the whole pack, counted or not.
    pub fn list_holders(&self, serial: PackSerial) -> impl Iterator<Item = &TabRecord> {
        let tabs = self.packs.list_holders(serial).flat_map(|index| &self.tabs[index as usize]);
        tabs.map(|tab| &tab.record)
    }

    pub fn list_excluded(
        &self,
        serial: PackSerial,
    ) -> impl Iterator<Item = (&TabRecord, Exclusion)> {
        let indices = self.excluded_holders.get(&serial).into_iter().flatten();
        let tabs = indices.flat_map(|index| &self.tabs[*index as usize]);
        tabs.filter_map(move |tab| Some((&tab.record, *tab.excluded_packs.get(&serial)?)))
    }

    pub fn has_copy(&self, serial: PackSerial) -> bool {
        self.list_holders(serial).next().is_some() || self.list_excluded(serial).next().is_some()
    }

    pub fn list_counted(&self, serial: PackSerial) -> impl Iterator<Item = &TabRecord> {
        self.list_holders(serial).filter(|record| record.is_counted())
    }

    /// Returns the counted and spare holders, fastest first, and then the other candidates.
    ///
    /// An archive is no fallback if the holders' uplinks sum to less than `min_kbit_s`. If there are
    /// too many sources, `seed` decides which are left out.
    pub fn get_sources(&self, serial: PackSerial, min_kbit_s: u64, seed: u64) -> Vec<Source> {
        let mut holders: Vec<_> = self.list_holders(serial).collect();
        let mut excluded = Vec::new();
        for (record, reason) in self.list_excluded(serial) {
            if reason == Exclusion::Spare { &mut holders } else { &mut excluded }.push(record);
        }
        if holders.len() + excluded.len() > MAX_SOURCE_COUNT {
            let sample = sample_sources(&holders, &excluded, seed);
            holders.retain(|record| sample.contains(&record.address.id));
            excluded.retain(|record| sample.contains(&record.address.id));
        }
        holders.sort_by_key(|record| {
            let rank = (record.is_counted(), record.is_responsive, record.is_trusted);
            std::cmp::Reverse((rank, record.uplink_kbit_s))
        });
        let excluded = (excluded.into_iter())
            .map(|record| Source { is_fallback: true, ..create_source(record) });
        let direct = holders.iter().filter(|record| record.is_counted() && record.is_direct);
        let sum_kbit_s: u64 = direct.map(|record| u64::from(record.uplink_kbit_s)).sum();
        let describe_holder = |record: &TabRecord| {
            let is_needed = sum_kbit_s < min_kbit_s && record.is_reliable();
            let is_fallback = !(record.is_counted() || is_needed);
            Source { is_fallback, ..create_source(record) }
        };
        holders.into_iter().map(describe_holder).chain(excluded).collect()
    }

    /// Returns the start of the snapshot of `router`, on which its later updates build.
    pub(crate) fn start_snapshot(&self, router: RouterId) -> Vec<DirectoryUpdate> {
        self.transfers.create_snapshot(router).chain(self.popularity.create_snapshot()).collect()
    }

    /// Returns the updates that replace the entry of `tab`, if `router` is its gateway.
    pub(crate) fn create_tab_snapshot(
        &self,
        router: RouterId,
        tab: PeerId,
    ) -> Vec<DirectoryUpdate> {
        let Some(entry) = self
            .get_tab(tab)
            .filter(|entry| entry.record.address.gateway == router && entry.detached_at.is_none())
        else {
            return Vec::new();
        };
        let (record, is_archive) = (Box::new(entry.record), entry.record.is_archive);
        let serials = entry.packs.iter().take_while(|_| !is_archive).collect();
        let mut updates = vec![DirectoryUpdate::Register { record, serials }];
        let masks = entry.packs.list_masks().take_while(|_| is_archive);
        updates.extend(masks.map(|serials| DirectoryUpdate::AddMany { tab, serials }));
        let exclude = |(&serial, &reason)| DirectoryUpdate::Exclude { tab, serial, reason };
        updates.extend(entry.excluded_packs.iter().map(exclude));
        updates
    }

    /// Every snapshot ends with these, because they apply only after one of the pack's exclusions.
    pub(crate) fn finish_snapshot(&self) -> impl Iterator<Item = DirectoryUpdate> {
        self.failed_repairs.create_snapshot()
    }

    /// Returns the packs of `node`, excluded ones too, of which no other node has a counted copy.
    pub fn list_sole_copies(&self, node: &TabEntry) -> impl Iterator<Item = PackEntry> {
        let held = node.packs.iter().map(|serial| (serial, node.record.is_reliable()));
        let excluded = node.excluded_packs.keys().map(|serial| (*serial, false));
        held.chain(excluded).filter_map(|(serial, is_counted)| {
            let entry = self.get_pack(serial);
            let count = entry.get_replica_count() + usize::from(entry.health.archive_count);
            (count == usize::from(is_counted)).then_some(entry)
        })
    }

    /// `are_archives_online` says that no enrolled archive is missing from the directory.
    pub fn count_tabs(&self, are_archives_online: bool) -> TabCounts {
        let mut counts = TabCounts::default();
        for TabEntry { record, .. } in self.list_tabs() {
            if record.is_archive {
                counts.archive_count += u64::from(record.is_reliable());
            } else if !record.is_responsive {
                counts.unresponsive_count += 1;
            } else if record.is_unverified {
                counts.unverified_count += 1;
            } else if !record.is_trusted {
                counts.probation_count += 1;
            } else {
                counts.counted_count += 1;
                counts.relay_only_count += u64::from(!record.is_direct);
                counts.returned_count += u64::from(record.has_returned);
            }
        }
        let saved = self.packs.get_totals(PackState::Saved);
        let retained = self.packs.get_totals(PackState::Retained);
        let archive_count = self.list_archives().count().max(1);
        counts.archived_pack_count = saved.count_archived(archive_count);
        // A deleted title's pack that has no copy is gone for good, once every archive has listed its packs.
        let is_complete =
            are_archives_online && self.list_archives().all(|node| node.receive_limit > 0);
        let gone_count = u64::from(is_complete)
            * (retained.counts_by_replica_count[0] - retained.archived_counts[0]);
        let count_unarchived =
            |totals: PackTotals| totals.count_archived(0) - totals.count_archived(archive_count);
        counts.unarchived_pack_count =
            count_unarchived(saved) + count_unarchived(retained) - gone_count;
        counts
    }

    pub fn set_pack_state(&mut self, serial: PackSerial, state: PackState) {
        self.packs.set_state(serial, state);
        self.changed_packs.insert(serial);
    }

    pub fn set_pack_length(&mut self, serial: PackSerial, length: u32) {
        self.packs.set_length(serial, length);
    }

    /// Replaces the state of every pack. Does not add to `changed_packs`.
    pub fn load_pack_states(&mut self, packs: impl Iterator<Item = (PackSerial, PackState)>) {
        self.packs.clear_states();
        packs.for_each(|(serial, state)| self.packs.set_state(serial, state));
    }

    /// Starts the grace period of every tab of `gateway`, and forgets that router's transfers.
    pub fn detach_gateway(&mut self, now: Timestamp, gateway: RouterId) {
        self.transfers.remove_coordinator(gateway);
        for tab in self.tabs.iter_mut().flatten() {
            if tab.record.address.gateway == gateway && tab.detached_at.is_none() {
                tab.detached_at = Some(now);
                self.detached.insert(tab.record.address.id);
            }
        }
    }

    /// Removes the detached tabs for which `is_expired` accepts the address and the time of
    /// detachment, which it may also change.
    pub(crate) fn remove_detached(
        &mut self,
        is_expired: impl Fn(PeerAddress, &mut Timestamp) -> bool,
    ) {
        let is_expired = |peer: &PeerId| {
            let tab = self.indices.get(peer).and_then(|index| self.tabs[*index as usize].as_mut());
            tab.is_some_and(|tab| {
                tab.detached_at.as_mut().is_some_and(|time| is_expired(tab.record.address, time))
            })
        };
        let expired: Vec<_> =
            self.detached.iter().copied().filter(is_expired).take(MAX_REMOVAL_COUNT).collect();
        expired.into_iter().for_each(|peer| self.remove_tab(peer));
    }

    /// Applies an update from the gateway `origin`.
    pub fn apply_update(&mut self, now: Timestamp, origin: RouterId, update: &DirectoryUpdate) {
        let peer = match update {
            DirectoryUpdate::Register { record, serials } => {
                return self.register_tab(now, record, serials);
            }
            DirectoryUpdate::AddTransfers { key, change } => {
                return self.transfers.add_transfers(origin, *key, *change);
            }
            DirectoryUpdate::AddDemand { group, byte_count, is_total } => {
                return self.popularity.add_demand(*group, *byte_count, *is_total);
            }
            DirectoryUpdate::RepairFailed { serial, holders } => {
                if self.excluded_holders.contains_key(serial) {
                    self.failed_repairs.insert(*serial, holders);
                }
                return;
            }
            DirectoryUpdate::SetRecord(record) => record.address.id,
            DirectoryUpdate::Add { tab, .. }
            | DirectoryUpdate::AddMany { tab, .. }
            | DirectoryUpdate::Remove { tab, .. }
            | DirectoryUpdate::Exclude { tab, .. }
            | DirectoryUpdate::Detach { tab }
            | DirectoryUpdate::Depart { tab } => *tab,
        };
        let Some(&index) = self.indices.get(&peer) else { return };
        let Some(tab) = &mut self.tabs[index as usize] else { return };
        if tab.record.address.gateway != origin {
            return;
        }
        match *update {
            DirectoryUpdate::SetRecord(ref record) => self.set_record(now, index, record),
            DirectoryUpdate::Add { serial, .. } => self.set_replica(index, serial, Replica::Whole),
            DirectoryUpdate::AddMany { serials, .. } => serials
                .list_serials()
                .for_each(|serial| self.set_replica(index, serial, Replica::Whole)),
            DirectoryUpdate::Remove { serial, .. } => {
                self.set_replica(index, serial, Replica::Absent)
            }
            DirectoryUpdate::Exclude { serial, reason, .. } => {
                self.set_replica(index, serial, Replica::Excluded(reason))
            }
            DirectoryUpdate::Detach { .. } => {
                tab.detached_at.get_or_insert(now);
                self.detached.insert(peer);
            }
            DirectoryUpdate::Depart { .. } => self.remove_tab(peer),
            DirectoryUpdate::Register { .. }
            | DirectoryUpdate::AddTransfers { .. }
            | DirectoryUpdate::AddDemand { .. }
            | DirectoryUpdate::RepairFailed { .. } => {}
        }
    }

    fn set_replica(&mut self, index: TabIndex, serial: PackSerial, replica: Replica) {
        let Some(tab) = &mut self.tabs[index as usize] else { return };
        self.changed_packs.insert(serial);
        if replica == Replica::Whole && tab.packs.insert(serial) {
            self.packs.add_holder(serial, index);
        } else if replica != Replica::Whole && tab.packs.remove(serial) {
            self.packs.remove_holder(serial, index);
        }
        let (reason, previous) = match replica {
            Replica::Excluded(reason) => (Some(reason), tab.excluded_packs.insert(serial, reason)),
            _ => (None, tab.excluded_packs.remove(&serial)),
        };
        let count_spare = |reason| usize::from(reason == Some(Exclusion::Spare));
        tab.spare_count = tab.spare_count + count_spare(reason) - count_spare(previous);
        if reason.is_some() && previous.is_none() {
            self.excluded_holders.entry(serial).or_default().push(index);
        } else if reason.is_none()
            && previous.is_some()
            && let Entry::Occupied(mut holders) = self.excluded_holders.entry(serial)
        {
            holders.get_mut().retain(|holder| *holder != index);
            if holders.get().is_empty() {
                holders.remove();
                self.failed_repairs.remove_pack(serial);
            }
        }
    }

    fn remove_excluded_replicas(&mut self, index: TabIndex) {
        let tab = self.tabs[index as usize].iter();
        let serials: Vec<_> = tab.flat_map(|tab| tab.excluded_packs.keys()).copied().collect();
        serials.into_iter().for_each(|serial| self.set_replica(index, serial, Replica::Absent));
    }

    fn register_tab(&mut self, now: Timestamp, record: &TabRecord, serials: &[PackSerial]) {
        let peer = record.address.id;
        if self.find_newer_record(record).is_some() {
            return;
        }
        if self.relies_on_returns && record.has_returned && !self.indices.contains_key(&peer) {
            serials.iter().for_each(|serial| self.packs.add_offline_replica(*serial, -1));
        }
        // An archive lists its packs after each registration.
        if record.is_archive {
            self.remove_tab(peer);
        }
        let index = *self.indices.entry(peer).or_insert_with(|| {
            self.free_indices.pop().unwrap_or_else(|| {
                self.tabs.push(None);
                self.tabs.len() as TabIndex - 1
            })
        });
        self.set_record(now, index, record);
        self.archives.extend(record.is_archive.then_some(peer));
        self.remove_excluded_replicas(index);
        self.detached.remove(&peer);
        let Some(tab) = &mut self.tabs[index as usize] else { return };
        tab.detached_at = None;
        // A tab that changes its gateway lists the same packs, in ascending order.
        if tab.packs.iter().eq(serials.iter().copied()) {
            return;
        }
        let packs: SerialSet = serials.iter().copied().collect();
        let added_serials = Vec::from_iter(packs.list_difference(&tab.packs));
        self.packs.prefetch(&added_serials);
        for serial in tab.packs.list_difference(&packs) {
            self.packs.remove_holder(serial, index);
            self.changed_packs.insert(serial);
        }
        for serial in added_serials {
            self.packs.add_holder(serial, index);
            self.changed_packs.insert(serial);
        }
        tab.packs = packs;
    }

    fn set_record(&mut self, now: Timestamp, index: TabIndex, record: &TabRecord) {
        let tab = self.tabs[index as usize].get_or_insert_with(|| TabEntry {
            record: *record,
            packs: SerialSet::default(),
            excluded_packs: FxHashMap::default(),
            spare_count: 0,
            arrived_at: now,
            detached_at: None,
        });
        tab.record = *record;
        let contribution = match (record.is_reliable(), record.is_archive) {
            (false, _) => Contribution::None,
            (true, true) if record.is_store_failing => Contribution::FailingArchive,
            (true, true) => {
                Contribution::Archive { approved_copy_count: record.approved_copy_count }
            }
            (true, false) => Contribution::Replica { domain: record.domain },
        };
        if self.packs.set_contribution(index, contribution) {
            self.changed_tabs.push((index, None));
            let extra = tab.excluded_packs.iter().filter(|(_, reason)| reason.is_extra());
            self.changed_packs.extend(extra.map(|(serial, _)| *serial));
        }
    }

    fn remove_tab(&mut self, peer: PeerId) {
        let Some(index) = self.indices.remove(&peer) else { return };
        if let Some(tab) = self.tabs[index as usize].as_ref().filter(|_| self.relies_on_returns)
            && tab.record.is_trusted
            && !tab.record.is_archive
        {
            let serials = tab.packs.iter().chain(tab.excluded_packs.keys().copied());
            for serial in serials.filter(|serial| tab.is_serving(*serial)) {
                self.packs.add_offline_replica(serial, 1);
            }
        }
        self.remove_excluded_replicas(index);
        let Some(tab) = self.tabs[index as usize].take() else { return };
        self.archives.remove(&peer);
        self.detached.remove(&peer);
        self.packs.set_contribution(index, Contribution::Departed);
        self.changed_tabs.push((index, Some(tab.packs)));
        self.departed_indices.push(index);
    }
}

/// Selects `MAX_SOURCE_COUNT` sources by nothing that a tab can merely state: the archives, the counted
/// holders of distinct domains, the other counted ones, and then the rest, each in a random order.
pub fn sample_sources(holders: &[&TabRecord], excluded: &[&TabRecord], seed: u64) -> Vec<PeerId> {
    let holders = holders.iter().map(|record| (*record, record.is_reliable()));
    let mut sources = Vec::from_iter(holders.chain(excluded.iter().map(|record| (*record, false))));
    sources.shuffle(&mut StdRng::seed_from_u64(seed));
    let mut domains = FxHashSet::default();
    sources.sort_by_cached_key(|&(record, is_reliable)| {
        let is_repeated = !domains.insert((is_reliable, record.domain));
        (!is_reliable, !record.is_archive, is_repeated)
    });
    sources.iter().take(MAX_SOURCE_COUNT).map(|(record, _)| record.address.id).collect()
}

pub fn create_source(record: &TabRecord) -> Source {
    Source {
        address: record.address,
        uplink_kbit_s: record.uplink_kbit_s,
        rtt_ms: record.rtt_ms,
        is_direct: record.is_direct,
        nat: record.nat,
        is_fallback: !record.is_counted(),
    }
}

#[cfg(test)]
mod tests {
    use blindcast_protocol::mesh::Risk;
    use blindcast_router_membership::ReplicationMode;
    use rand::RngExt;

    use super::*;

    fn create_record(number: u8, domain: u32, mbit_s: u32, is_archive: bool) -> TabRecord {
        let id = PeerId([number; _]);
        TabRecord {
            address: PeerAddress { id, gateway: RouterId(0), standby: None },
            counter: 1,
            domain,
            uplink_kbit_s: 1000 * mbit_s,
            rtt_ms: 0,
            send_limit: 1,
            receive_limit: 1,
            is_direct: true,
            nat: Default::default(),
            is_archive,
            approved_copy_count: is_archive.into(),
            is_store_failing: false,
            is_volume_low: false,
            max_refill_length: 0,
            is_responsive: true,
            is_trusted: true,
            is_unverified: false,
            has_returned: false,
            unpassed_challenge_count: 0,
        }
    }

    /// Returns whether readers use an archive beside one tab, given both uplinks in Mbit/s.
    fn is_archive_read(tab_mbit_s: u32, archive_mbit_s: u32) -> bool {
        let (mut directory, serial) = (Directory::default(), PackSerial(0));
        for (mbit_s, is_archive) in [(tab_mbit_s, false), (archive_mbit_s, true)] {
            let record = create_record(is_archive.into(), 0, mbit_s, is_archive);
            directory.register_tab(Timestamp(0), &record, &[serial]);
        }
        !directory.get_sources(serial, 24_000, 0)[1].is_fallback
    }

    const MODES: [ReplicationMode; 3] =
        [ReplicationMode::Adaptive, ReplicationMode::Full, ReplicationMode::Demand];

    /// Returns the risk that the next copy of a saved pack lowers, or `None` if it needs no copy.
    /// One tab in each of `domains` holds the pack.
    fn assess_pack(mode: ReplicationMode, domains: &[u32], archive_count: u8) -> Option<Risk> {
        let (mut directory, serial) = (Directory::default(), PackSerial(0));
        directory.packs.mode = mode;
        directory.set_pack_state(serial, PackState::Saved);
        let tabs = (0..).zip(domains).map(|(id, domain)| create_record(id, *domain, 10, false));
        let archives = (0..archive_count).map(|index| create_record(100 + index, 100, 10, true));
        for record in tabs.chain(archives) {
            directory.register_tab(Timestamp(0), &record, &[serial]);
        }
        let domain_count = usize::from(directory.get_pack(serial).health.domain_count);
        (domain_count < directory.get_target_count(serial))
            .then(|| directory.compute_risk(serial, domain_count))
    }

    #[test]
    fn replicas_in_one_domain_count_once() {
        for mode in MODES {
            for archive_count in 0..3 {
                let assess = |domains: &[u32]| assess_pack(mode, domains, archive_count);
                assert_eq!(assess(&[0, 0, 0]), assess(&[0]), "{mode:?}, {archive_count} archives");
                assert_eq!(assess(&[0, 0, 1]), assess(&[0, 1]));
                assert_eq!(assess(&[0, 1, 2]), None);
            }
            assert_eq!(assess_pack(mode, &[0, 0, 0], 0), Some(crate::risk::ENDANGERED_RISK));
            assert!(assess_pack(mode, &[0, 0, 1], 0).is_some());
        }
    }

    #[test]
    fn a_further_domain_or_archive_never_moves_a_pack_ahead() {
        for mode in MODES {
            let assess =
                |count, archive_count| assess_pack(mode, &[0, 1, 2][..count], archive_count);
            for count in 0..3 {
                assert!(assess(count, 0).is_some() && assess(count, 1).is_some());
                for archive_count in 0..3 {
                    let risk = assess(count, archive_count);
                    for safer in
                        [assess(count + 1, archive_count), assess(count, archive_count + 1)]
                    {
                        assert!(safer <= risk, "{mode:?}: {safer:?} precedes {risk:?}");
                    }
                }
            }
        }
    }

    /// Takes changed packs until `budget` is spent, and returns their number.
    fn take_changes(directory: &mut Directory, mut budget: usize) -> usize {
        let mut count = 0;
        while let Some(mask) = directory.take_changed_packs(&mut budget) {
            count += mask.list_serials().count();
            budget = budget.saturating_sub(mask.list_serials().count());
        }
        count
    }

    #[test]
    fn lookups_are_exact_while_changes_of_nodes_reach_the_totals_in_slices() {
        let (mut directory, mut random) = (Directory::default(), StdRng::seed_from_u64(1));
        let serials = Vec::from_iter((0..300).map(PackSerial));
        serials.iter().for_each(|serial| directory.set_pack_state(*serial, PackState::Saved));
        let mut nodes: [Option<(TabRecord, Vec<PackSerial>)>; 8] = Default::default();
        for round in 1..=1000 {
            let number = random.random_range(0..8);
            let mut record = create_record(number, number.into(), 10, number < 2);
            record.is_responsive = random.random_bool(0.7);
            let node = &mut nodes[usize::from(number)];
            match (random.random_range(0..3), &mut *node) {
                (0, Some(_)) => {
                    *node = None;
                    directory.remove_tab(record.address.id);
                }
                (1, Some((known, _))) => {
                    *known = record;
                    let update = DirectoryUpdate::SetRecord(Box::new(record));
                    directory.apply_update(Timestamp(0), RouterId(0), &update);
                }
                _ => {
                    let packs = serials.iter().copied().filter(|_| random.random_bool(0.8));
                    let (_, packs) = node.insert((record, packs.collect()));
                    directory.register_tab(Timestamp(0), &record, packs);
                }
            }
            assert!(take_changes(&mut directory, 100) < 100 + 64);
            let mut counts = [0; 5];
            for serial in &serials {
                let holders =
                    nodes.iter().flatten().filter(|(_, packs)| packs.binary_search(serial).is_ok());
                let holders = Vec::from_iter(holders.map(|(record, _)| record));
                let mut listed = Vec::from_iter(directory.list_holders(*serial));
                listed.sort_by_key(|record| record.address.id);
                assert_eq!(listed, holders);
                let is_holder = holders.iter().any(|holder| holder.address.id == record.address.id);
                assert_eq!(directory.is_holder(record.address.id, *serial), is_holder);
                let replica_count = holders.iter().filter(|record| record.is_counted()).count();
                assert_eq!(directory.get_pack(*serial).get_replica_count(), replica_count);
                counts[replica_count.min(4)] += 1;
            }
            if round % 10 == 0 {
                take_changes(&mut directory, usize::MAX);
                let totals = directory.get_packs().get_totals(PackState::Saved);
                assert_eq!(totals.counts_by_replica_count, counts);
            }
        }
        assert!(directory.tabs.len() < 20, "the indices of departed tabs are reused");
    }

    #[test]
    fn restarts_of_an_archive_are_not_offline_replicas() {
        let mut directory = Directory { relies_on_returns: true, ..Directory::default() };
        let serial = PackSerial(0);
        directory.set_pack_state(serial, PackState::Saved);
        directory.update_return_ratio(1, 1);
        for (is_archive, expected_count) in [(true, 3), (false, 2)] {
            for number in 0..2 {
                let record = create_record(number, 0, 10, is_archive);
                directory.register_tab(Timestamp(0), &record, &[serial]);
                directory.remove_tab(record.address.id);
            }
            assert_eq!(directory.get_target_count(serial), expected_count);
        }
    }

    #[test]
    fn archive_joins_only_slow_holders() {
        assert!(is_archive_read(10, 5) && !is_archive_read(60, 250));
    }

    #[test]
    fn stated_uplinks_hide_no_source() {
        let (mut directory, serial) = (Directory::default(), PackSerial(0));
        let fast_tabs = (0..20).map(|number| create_record(number, 0, 1_000_000, false));
        let others = [create_record(20, 1, 1, false), create_record(21, 2, 1, true)];
        fast_tabs
            .chain(others)
            .for_each(|record| directory.register_tab(Timestamp(0), &record, &[serial]));
        let mut listed = BTreeSet::new();
        for seed in 0..50 {
            let sources = directory.get_sources(serial, 0, seed);
            let numbers = Vec::from_iter(sources.iter().map(|source| source.address.id.0[0]));
            assert!(
                numbers.len() == MAX_SOURCE_COUNT && numbers.ends_with(&[20, 21]),
                "{numbers:?}"
            );
            listed.extend(numbers);
        }
        assert_eq!(listed.len(), 22);
    }
}
