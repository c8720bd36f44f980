//! Ground truth about which tab holds which pack, with the checks of P1, P2, P6 and P7.
//!
//! Nobody can act on damage before a store detects it. Until then a damaged replica counts for
//! repair and deletion, but does not make a seek reachable or an acknowledgement valid.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use blindcast_format::{ChunkId, PackSerial, PeerId};
use blindcast_protocol::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{outages::Outages, reachability::Reachability};
use crate::{
    Plan, Scenario,
    history::{ConfirmedPack, SavedPack},
    plan::{Behavior, Machine},
    report::{DurabilityReport, Promise, Violations},
    scenario::Replication,
};

/// The promised count. It is not imported, so that the checker notices a change in the product.
pub(super) const REPLICA_COUNT: usize = 3;

/// How long after a replica disappeared a router may still rely on it: no router can know of a
/// silent departure at once.
const DETECTION_GRACE: Duration = Duration::from_secs(10);

/// Share of the quota that must be free before an archive is expected to refill tabs.
const MIN_REFILL_FREE_RATIO: f64 = 0.15;

/// The share of returning tabs up to which `relies_on_returns` never has an effect.
const MIN_RETURN_PERCENT: usize = 55;

#[derive(Default)]
struct TabState {
    is_honest: bool,
    /// Only honest tabs with data channels count toward the quota.
    has_counted_quota: bool,
    /// False while the tab is stopped or paused.
    is_responsive: bool,
    is_running: bool,
    /// The tab had packs when it last started.
    has_returned: bool,
    /// Without those whose damage has been detected.
    packs: FxHashSet<PackSerial>,
    /// The stored packs that are damaged, each with the time since which it is.
    damaged_packs: FxHashMap<PackSerial, Timestamp>,
}

impl TabState {
    /// Returns whether the store has the pack, intact or damaged.
    fn has_record(&self, serial: PackSerial) -> bool {
        self.packs.contains(&serial) || self.damaged_packs.contains_key(&serial)
    }
}

#[derive(Default)]
struct PackState {
    /// Running tabs whose store holds the pack, dishonest ones included.
    holders: SmallVec<[u32; 4]>,
    /// The departure that took the pack below its required replicas.
    degraded_at: Option<Timestamp>,
    /// The latest deletion of an intact replica by an honest tab that took the pack below three.
    last_eviction: Option<(usize, Timestamp)>,
    length: u32,
    chunk_count: u32,
    /// How often a tab has stored it, up to 255.
    store_count: u8,
    is_saved: bool,
    /// Its title was deleted, so only archive nodes keep it.
    is_retained: bool,
    is_parity: bool,
    /// One bit for each archive node whose store holds the pack.
    archive_mask: u32,
    /// The same for the stores that held the pack when they were erased.
    erased_archive_mask: u32,
    is_unreadable: bool,
    /// At the end of the settling period the pack had no replica, and parity could not restore it.
    is_unrecoverable: bool,
    is_reconstructed: bool,
}

impl PackState {
    /// Returns whether `tab` was a holder.
    fn remove_holder(&mut self, tab: usize) -> bool {
        let index = self.holders.iter().position(|holder| *holder as usize == tab);
        index.map(|index| self.holders.remove(index)).is_some()
    }
}

/// The time from a departure until the pack had its required replicas again.
pub(super) struct RepairSample {
    pub(super) departed_at: Timestamp,
    pub(super) duration_s: f32,
}

#[derive(Default)]
pub(super) struct Replicas {
    tabs: Vec<TabState>,
    tab_indices: FxHashMap<PeerId, usize>,
    packs: FxHashMap<PackSerial, PackState>,
    /// Replicas that stopped or were deleted within the grace period, oldest first.
    recent_removals: VecDeque<(Timestamp, usize, PackSerial)>,
    chunk_packs: FxHashMap<ChunkId, PackSerial>,
    detected_damage_count: u64,
    /// For each archive node, whether it runs.
    archives: Vec<bool>,
    archive_stop_times: FxHashMap<usize, Timestamp>,
    /// The machines whose stores fail every read.
    failing_machines: FxHashSet<Machine>,
    replication: Replication,
    relies_on_returns: bool,
    /// `relies_on_returns` is set, and enough of the running tabs have returned.
    are_tabs_returning: bool,
    tab_quota_bytes: u64,
    /// Of the running tabs that count toward the quota.
    total_quota_bytes: u64,
    used_quota_bytes: u64,
    /// Of all saved packs, parity included.
    saved_bytes: u64,
    pub(super) outages: Outages,
    pub(super) reachability: Reachability,
    pub(super) repairs: Vec<RepairSample>,
    pub(super) departed_bytes: u64,
    /// Of the second and third replicas of new packs, which tabs copy as they do for repair.
    pub(super) upload_copy_bytes: u64,
    pub(super) early_ack_count: u64,
    pub(super) duplicate_set_count: u64,
}

impl Replicas {
    pub(super) fn new(scenario: &Scenario, plan: &Plan) -> Self {
        let tabs = plan.tabs.iter().map(|tab| TabState {
            is_honest: tab.behavior == Behavior::Honest,
            has_counted_quota: tab.behavior == Behavior::Honest
                && !scenario.links[tab.link].relay_only,
            ..TabState::default()
        });
        Self {
            tabs: tabs.collect(),
            archives: vec![false; scenario.storage.get_archive_count()],
            replication: scenario.storage.replication,
            relies_on_returns: scenario.storage.relies_on_returns,
            tab_quota_bytes: scenario.tabs.get_quota_bytes(),
            ..Self::default()
        }
    }

    pub(super) fn start_tab(&mut self, now: Timestamp, tab: usize, id: PeerId) {
        self.tab_indices.insert(id, tab);
        if !std::mem::replace(&mut self.tabs[tab].is_running, true) {
            self.total_quota_bytes += self.get_counted_quota_bytes(tab);
            let state = &mut self.tabs[tab];
            state.has_returned = !(state.packs.is_empty() && state.damaged_packs.is_empty());
            self.update_return_share();
        }
        self.tabs[tab].is_responsive = true;
        for serial in self.tabs[tab].packs.clone() {
            self.add_holder(now, tab, serial);
        }
    }

    pub(super) fn stop_tab(&mut self, now: Timestamp, tab: usize) {
        if !std::mem::take(&mut self.tabs[tab].is_running) {
            return;
        }
        self.total_quota_bytes -= self.get_counted_quota_bytes(tab);
        self.tabs[tab].is_responsive = false;
        self.update_return_share();
        for serial in self.tabs[tab].packs.clone() {
            self.lose_replica(now, tab, serial);
        }
    }

    fn update_return_share(&mut self) {
        if self.relies_on_returns {
            let running = self.tabs.iter().filter(|tab| tab.is_running);
            let returned_count = running.clone().filter(|tab| tab.has_returned).count();
            self.are_tabs_returning = 100 * returned_count > MIN_RETURN_PERCENT * running.count();
        }
    }

    fn get_counted_quota_bytes(&self, tab: usize) -> u64 {
        if self.tabs[tab].has_counted_quota { self.tab_quota_bytes } else { 0 }
    }

    /// Returns whether two running archives hold the pack.
    fn is_backed(&self, pack: &PackState) -> bool {
        let archives = self.archives.iter().enumerate();
        archives
            .filter(|(index, is_running)| **is_running && pack.archive_mask & 1 << index != 0)
            .count()
            >= 2
    }

    /// Returns the number of replicas that P7 requires, unless demand replication waives them all.
    fn get_required_count(&self, serial: PackSerial) -> usize {
        let is_waived = self.replication == Replication::Adaptive
            && self.packs.get(&serial).is_some_and(|pack| self.is_backed(pack));
        let may_rely_on_returns = self.are_tabs_returning && self.replication != Replication::Full;
        let is_awaited = may_rely_on_returns && self.has_weak_backup(serial);
        REPLICA_COUNT - usize::from(is_waived || is_awaited)
    }

    /// Returns whether a running archive or the stores of two closed, honest tabs hold the pack.
    fn has_weak_backup(&self, serial: PackSerial) -> bool {
        let archive_mask = self.packs.get(&serial).map_or(0, |pack| pack.archive_mask);
        let mut archives = self.archives.iter().enumerate();
        let closed_tabs = self.tabs.iter().filter(|tab| tab.is_honest && !tab.is_running);
        archives.any(|(index, is_running)| *is_running && archive_mask & 1 << index != 0)
            || closed_tabs.filter(|tab| tab.packs.contains(&serial)).nth(1).is_some()
    }

    /// Returns the bytes of three replicas of every saved pack, and those of the tabs' quotas.
    pub(super) fn get_required_and_quota_bytes(&self) -> (f64, f64) {
        (REPLICA_COUNT as f64 * self.saved_bytes as f64, self.total_quota_bytes as f64)
    }

    /// Returns whether a saved pack has no replica on a tab, although the tabs have room.
    pub(super) fn can_refill(&self) -> bool {
        let max_used_bytes = (1.0 - MIN_REFILL_FREE_RATIO) * self.total_quota_bytes as f64;
        self.outages.has_absent_pack() && (self.used_quota_bytes as f64) < max_used_bytes
    }

    pub(super) fn is_on_tab(&self, serial: PackSerial) -> bool {
        self.packs.get(&serial).is_some_and(|pack| !pack.holders.is_empty())
    }

    pub(super) fn damage_pack(&mut self, now: Timestamp, tab: usize, serial: PackSerial) {
        self.tabs[tab].damaged_packs.entry(serial).or_insert(now);
        self.update_reachability(now, serial);
    }

    pub(super) fn detect_damage(&mut self, now: Timestamp, tab: usize, serial: PackSerial) {
        if self.tabs[tab].packs.remove(&serial) {
            self.detected_damage_count += 1;
            if self.tabs[tab].is_running {
                self.lose_replica(now, tab, serial);
            }
        }
    }

    /// Removes a holder that repair has to replace.
    fn lose_replica(&mut self, now: Timestamp, tab: usize, serial: PackSerial) {
        let required_count = self.get_required_count(serial);
        let pack = self.remove_holder(now, tab, serial);
        if pack.is_saved {
            if pack.holders.len() < required_count {
                pack.degraded_at.get_or_insert(now);
            }
            self.departed_bytes += u64::from(pack.length);
        }
    }

    pub(super) fn set_responsive(&mut self, now: Timestamp, tab: usize, is_responsive: bool) {
        self.tabs[tab].is_responsive = is_responsive;
        self.update_machine_reachability(now, Machine::Tab(tab));
    }

    pub(super) fn store_pack(
        &mut self,
        now: Timestamp,
        tab: usize,
        serial: PackSerial,
        length: u32,
        chunk_count: u32,
    ) {
        let pack = self.packs.entry(serial).or_default();
        if pack.length == 0 {
            (pack.length, pack.chunk_count) = (length, chunk_count);
        }
        if (1..REPLICA_COUNT).contains(&pack.store_count.into()) {
            self.upload_copy_bytes += u64::from(length);
        }
        pack.store_count = pack.store_count.saturating_add(1);
        self.tabs[tab].damaged_packs.remove(&serial);
        if self.tabs[tab].packs.insert(serial) && self.tabs[tab].is_running {
            self.add_holder(now, tab, serial);
        } else {
            self.update_reachability(now, serial);
        }
    }

    /// An honest tab may give up a saved pack only if two other honest tabs hold it, or one and a
    /// running archive, or two running archives. Simulated archives are directories, not buckets.
    pub(super) fn delete_pack(
        &mut self,
        now: Timestamp,
        tab: usize,
        serial: PackSerial,
        violations: &mut Violations,
    ) {
        let was_damaged = self.tabs[tab].damaged_packs.remove(&serial).is_some();
        if self.tabs[tab].packs.remove(&serial) {
            let is_ordered = self.tabs[tab].is_honest && !was_damaged;
            let pack = self.remove_holder(now, tab, serial);
            if is_ordered && pack.holders.len() < REPLICA_COUNT {
                pack.last_eviction = Some((tab, now));
            }
        } else if !was_damaged {
            return;
        }
        let pack = &self.packs[&serial];
        let holder_count = self.list_honest_holders(pack).count();
        if !self.tabs[tab].is_honest || !pack.is_saved || holder_count >= REPLICA_COUNT - 1 {
            return;
        }
        let has_record = |other: &usize| {
            let state = &self.tabs[*other];
            state.is_honest && state.has_record(serial)
        };
        // A tab that has restarted is both a recent and a current holder.
        let mut holders: FxHashSet<_> =
            self.list_recent_holders(now, serial).filter(has_record).collect();
        holders.extend(self.list_honest_holders(pack));
        if holders.len() + self.count_recent_archives(now, pack) < REPLICA_COUNT - 1 {
            let text =
                format!("tab {tab} deleted saved {serial:?}, leaving {holder_count} replicas");
            violations.add(Promise::P2, text);
        }
    }

    pub(super) fn mark_reconstructed(&mut self, serial: PackSerial) {
        self.packs.entry(serial).or_default().is_reconstructed = true;
    }

    pub(super) fn set_archive_running(&mut self, now: Timestamp, archive: usize, is_running: bool) {
        if std::mem::replace(&mut self.archives[archive], is_running) && !is_running {
            self.archive_stop_times.insert(archive, now);
        }
        self.update_machine_reachability(now, Machine::Archive(archive));
    }

    /// Counts the archives that have `pack` and can have passed a recent challenge.
    fn count_recent_archives(&self, now: Timestamp, pack: &PackState) -> usize {
        let is_recent_holder = |archive: &usize| {
            let stopped_at = self.archive_stop_times.get(archive);
            let mask = match stopped_at.is_none_or(|time| now - *time <= DETECTION_GRACE) {
                true => pack.archive_mask | pack.erased_archive_mask,
                false if self.archives[*archive] => pack.archive_mask,
                false => 0,
            };
            mask & 1 << archive != 0
        };
        (0..self.archives.len()).filter(is_recent_holder).count()
    }

    pub(super) fn erase_archive(&mut self, archive: usize) {
        for pack in self.packs.values_mut() {
            pack.erased_archive_mask |= pack.archive_mask & 1 << archive;
            pack.archive_mask &= !(1 << archive);
        }
    }

    pub(super) fn mark_archived(&mut self, now: Timestamp, archive: usize, serial: PackSerial) {
        self.packs.entry(serial).or_default().archive_mask |= 1 << archive;
        self.update_reachability(now, serial);
    }

    pub(super) fn delete_archived_pack(
        &mut self,
        now: Timestamp,
        archive: usize,
        serial: PackSerial,
        violations: &mut Violations,
    ) {
        let pack = self.packs.entry(serial).or_default();
        if (pack.is_saved || pack.is_retained) && pack.archive_mask & 1 << archive != 0 {
            violations.add(Promise::P2, format!("archive {archive} deleted saved {serial:?}"));
        }
        pack.archive_mask &= !(1 << archive);
        self.update_reachability(now, serial);
    }

    pub(super) fn set_reads_failing(&mut self, now: Timestamp, machine: Machine, is_failing: bool) {
        match is_failing {
            true => self.failing_machines.insert(machine),
            false => self.failing_machines.remove(&machine),
        };
        self.update_machine_reachability(now, machine);
    }

    pub(super) fn mark_retained(&mut self, now: Timestamp, serial: PackSerial) {
        let pack = self.packs.entry(serial).or_default();
        if std::mem::take(&mut pack.is_saved) {
            (pack.is_retained, pack.degraded_at) = (true, None);
            self.saved_bytes -= u64::from(pack.length);
            self.outages.end_outage(now, serial);
        }
    }

    pub(super) fn mark_unreadable(&mut self, serial: PackSerial) {
        self.packs.entry(serial).or_default().is_unreadable = true;
    }

    pub(super) fn check_acknowledgement(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        holders: &[PeerId],
        violations: &mut Violations,
    ) {
        let is_holder = |tab: &usize| {
            let state = &self.tabs[*tab];
            let damaged_at = state.damaged_packs.get(&serial);
            damaged_at.is_none_or(|time| now - *time <= DETECTION_GRACE)
                && (state.is_running && state.packs.contains(&serial)
                    || self.list_recent_holders(now, serial).any(|other| other == *tab))
        };
        let tabs = holders.iter().filter_map(|id| self.tab_indices.get(id).copied());
        let actual = tabs.filter(is_holder).collect::<FxHashSet<_>>().len();
        let named = holders.len();
        if actual < REPLICA_COUNT.max(named) {
            self.early_ack_count += 1;
            let text =
                format!("{serial:?} acknowledged on {named} tabs, of which {actual} held it");
            violations.add(Promise::P1, text);
        }
    }

    /// Checks an upload's success: three tabs have acknowledged each pack and none has had to delete
    /// it since, each pack is readable, and one archive has all of them.
    pub(super) fn check_upload(
        &self,
        now: Timestamp,
        packs: &[ConfirmedPack],
        violations: &mut Violations,
    ) {
        let (unknown_pack, mut archive_mask) = (PackState::default(), u32::MAX);
        for ConfirmedPack { serial, acknowledged_at, holders } in packs {
            let pack = self.packs.get(serial).unwrap_or(&unknown_pack);
            // The confirmation may have been on its way when the archive was erased.
            archive_mask &= pack.archive_mask | pack.erased_archive_mask;
            let is_evicted = pack.last_eviction.is_some_and(|(tab, time)| {
                time >= *acknowledged_at
                    && holders.iter().any(|id| self.tab_indices.get(id) == Some(&tab))
            });
            let fault = if FxHashSet::from_iter(holders).len() < REPLICA_COUNT {
                "no acknowledgement of three tabs"
            } else if is_evicted {
                "an acknowledged replica that was deleted"
            } else if pack.holders.is_empty()
                && pack.archive_mask == 0
                && self.list_recent_holders(now, *serial).next().is_none()
            {
                "no replica"
            } else {
                continue;
            };
            violations.add(Promise::P1, format!("an upload was saved with {fault} for {serial:?}"));
        }
        let has_archive = self.archives.contains(&true) || !self.archive_stop_times.is_empty();
        if has_archive && archive_mask == 0 {
            violations.add(
                Promise::P1,
                "an upload was saved, and no archive has all of its packs".into(),
            );
        }
    }

    pub(super) fn save_pack(
        &mut self,
        now: Timestamp,
        saved: SavedPack,
        violations: &mut Violations,
    ) {
        let (serial, required_count) = (saved.serial, self.get_required_count(saved.serial));
        let pack = self.packs.entry(serial).or_default();
        if std::mem::replace(&mut pack.is_saved, true) {
            return;
        }
        (pack.length, pack.chunk_count) = (saved.length, saved.chunk_count);
        self.saved_bytes += u64::from(saved.length);
        pack.is_parity = saved.is_parity;
        pack.degraded_at = (pack.holders.len() < required_count).then_some(now);
        for chunk in saved.chunk_ids.into_iter().filter(|_| !saved.is_parity) {
            let first = *self.chunk_packs.entry(chunk).or_insert(serial);
            if first != serial {
                self.duplicate_set_count += 1;
                violations.add(Promise::P6, format!("{chunk:?} is in {first:?} and {serial:?}"));
            }
        }
    }

    /// Records whether a running archive node, or an honest, running, unpaused tab, can read the
    /// intact pack from `now` on.
    fn update_reachability(&mut self, now: Timestamp, serial: PackSerial) {
        let Some(pack) = self.packs.get(&serial) else { return };
        let is_readable = |machine| !self.failing_machines.contains(&machine);
        let is_archived = self.archives.iter().enumerate().any(|(archive, is_running)| {
            pack.archive_mask & 1 << archive != 0
                && *is_running
                && is_readable(Machine::Archive(archive))
        });
        let is_reachable = is_archived
            || self.list_honest_holders(pack).any(|tab| {
                self.tabs[tab].is_responsive
                    && !self.tabs[tab].damaged_packs.contains_key(&serial)
                    && is_readable(Machine::Tab(tab))
            });
        self.reachability.set_reachable(now, serial, is_reachable);
    }

    fn update_machine_reachability(&mut self, now: Timestamp, machine: Machine) {
        let serials = match machine {
            Machine::Tab(tab) => Vec::from_iter(self.tabs[tab].packs.iter().copied()),
            _ => Vec::from_iter(self.packs.keys().copied()),
        };
        serials.into_iter().for_each(|serial| self.update_reachability(now, serial));
    }

    fn list_honest_holders(&self, pack: &PackState) -> impl Iterator<Item = usize> {
        pack.holders.iter().map(|tab| *tab as usize).filter(|tab| self.tabs[*tab].is_honest)
    }

    /// Returns the responsive tabs whose quota counts, each with its free bytes, the most first.
    fn list_free_space(&self) -> Vec<(&TabState, u64)> {
        let compute_free_bytes = |tab: &TabState| {
            let damaged = tab.damaged_packs.keys().filter(|serial| !tab.packs.contains(serial));
            let packs = tab.packs.iter().chain(damaged).filter_map(|serial| self.packs.get(serial));
            self.tab_quota_bytes.saturating_sub(packs.map(|pack| u64::from(pack.length)).sum())
        };
        let tabs = self.tabs.iter().filter(|tab| tab.has_counted_quota && tab.is_responsive);
        let mut free_space = Vec::from_iter(tabs.map(|tab| (tab, compute_free_bytes(tab))));
        free_space.sort_by_key(|(_, free_bytes)| Reverse(*free_bytes));
        free_space
    }

    /// Returns the departure times of the packs that still lack a replica.
    pub(super) fn list_unrepaired(&self) -> impl Iterator<Item = Timestamp> {
        self.packs.values().filter_map(|pack| pack.degraded_at)
    }

    /// Marks the saved packs that have no honest replica now as lost, whatever repair does later.
    pub(super) fn mark_absent_packs(&mut self) {
        let absent = self.packs.iter().filter(|(_, pack)| pack.is_saved && !self.is_present(pack));
        let absent: FxHashSet<_> = absent.map(|(serial, _)| *serial).collect();
        for (serial, pack) in self.packs.iter_mut().filter(|(serial, _)| absent.contains(serial)) {
            pack.is_unreadable = true;
            pack.is_unrecoverable =
                !self.outages.is_recoverable(*serial, |other| !absent.contains(&other));
        }
    }

    fn is_present(&self, pack: &PackState) -> bool {
        pack.archive_mask != 0 || self.list_honest_holders(pack).next().is_some()
    }

    /// Returns the packs that honest tabs hold and that no saved revision has, with their chunk counts.
    pub(super) fn list_unsaved_packs(&self) -> impl Iterator<Item = (PackSerial, u64)> {
        let is_stored = |pack: &PackState| self.list_honest_holders(pack).next().is_some();
        let unsaved = self.packs.iter().filter(move |(_, pack)| !pack.is_saved && is_stored(pack));
        unsaved.map(|(serial, pack)| (*serial, pack.chunk_count.into()))
    }

    /// Summarizes the current state as if the run ended now.
    pub(super) fn summarize_durability(&self) -> DurabilityReport {
        let mut report = DurabilityReport {
            last_replica_loss_count: self.outages.get_count(),
            damaged_replica_count: self.detected_damage_count,
            outage: self.outages.summarize(),
            orphan_chunk_count: self.list_unsaved_packs().map(|(_, chunk_count)| chunk_count).sum(),
            ..DurabilityReport::default()
        };
        let free_space = self.list_free_space();
        for (serial, pack) in &self.packs {
            let chunk_count = u64::from(pack.chunk_count);
            let honest_count = self.list_honest_holders(pack).count();
            if !pack.is_saved {
                continue;
            }
            report.saved_pack_count += 1;
            report.stored_bytes += u64::from(pack.length) * pack.holders.len() as u64;
            if honest_count < self.get_required_count(*serial) {
                report.under_replicated_pack_count += 1;
                report.endangered_pack_count += u64::from(honest_count < REPLICA_COUNT - 1);
                if pack.archive_mask == 0 {
                    report.unarchived_pack_counts_by_replica_count[honest_count] += 1;
                }
                if self.replication == Replication::Demand && pack.archive_mask.count_ones() >= 2 {
                    report.optional_pack_count += 1;
                } else {
                    let mut destinations = (free_space.iter())
                        .take_while(|(_, free_bytes)| *free_bytes >= u64::from(pack.length));
                    report.placeable_pack_count +=
                        u64::from(destinations.any(|(tab, _)| !tab.has_record(*serial)));
                }
            }
            report.over_replicated_pack_count += u64::from(pack.holders.len() > REPLICA_COUNT);
            if pack.is_parity {
                report.parity_bytes += u64::from(pack.length);
                continue;
            }
            report.saved_bytes += u64::from(pack.length);
            report.saved_chunk_count += chunk_count;
            report.reconstructed_chunk_count += if pack.is_reconstructed { chunk_count } else { 0 };
            if pack.is_unreadable || !self.is_present(pack) {
                report.unrecoverable_chunk_count += u64::from(pack.is_unrecoverable) * chunk_count;
                report.lost_chunk_count += chunk_count;
                report.lost_bytes += u64::from(pack.length);
                report.lost_packs.push(*serial);
            }
        }
        report.lost_packs.sort_unstable();
        report.lost_packs.truncate(DurabilityReport::LISTED_PACK_COUNT);
        report
    }

    fn list_recent_holders(
        &self,
        now: Timestamp,
        serial: PackSerial,
    ) -> impl Iterator<Item = usize> {
        let removals = self.recent_removals.iter();
        let recent = removals
            .filter(move |(time, _, pack)| *pack == serial && now - *time <= DETECTION_GRACE);
        recent.map(|(_, tab, _)| *tab)
    }

    fn add_holder(&mut self, now: Timestamp, tab: usize, serial: PackSerial) {
        let required_count = self.get_required_count(serial);
        let pack = self.packs.entry(serial).or_default();
        if !pack.remove_holder(tab) && self.tabs[tab].has_counted_quota {
            self.used_quota_bytes += u64::from(pack.length);
        }
        pack.holders.push(tab as u32);
        if pack.holders.len() == 1 {
            self.outages.end_outage(now, serial);
        }
        if pack.holders.len() >= required_count
            && let Some(departed_at) = pack.degraded_at.take()
        {
            let duration_s = (now - departed_at).as_secs_f32();
            self.repairs.push(RepairSample { departed_at, duration_s });
        }
        self.update_reachability(now, serial);
    }

    fn remove_holder(&mut self, now: Timestamp, tab: usize, serial: PackSerial) -> &mut PackState {
        while self.recent_removals.front().is_some_and(|(time, ..)| now - *time > DETECTION_GRACE) {
            self.recent_removals.pop_front();
        }
        self.recent_removals.push_back((now, tab, serial));
        let pack = self.packs.entry(serial).or_default();
        if pack.remove_holder(tab) && self.tabs[tab].has_counted_quota {
            self.used_quota_bytes -= u64::from(pack.length);
        }
        if pack.is_saved && pack.holders.is_empty() {
            self.outages.start_outage(now, serial);
        }
        self.update_reachability(now, serial);
        self.packs.entry(serial).or_default()
    }
}
