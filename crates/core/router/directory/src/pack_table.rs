//! Dense table from pack serial to holders, with a histogram of replica counts.
//!
//! A change of a node concerns all of its packs, of which an archive has millions. The table
//! therefore only records it. Lookups reflect it at once, and the totals once each pack has been
//! passed to [`PackTable::refresh_entry`].

use std::collections::BTreeMap;

use blindcast_format::PackSerial;
use blindcast_protocol::{mesh::SerialMask, storage::REPLICA_COUNT};
use blindcast_router_membership::ReplicationMode;
use rustc_hash::FxHashMap;

use crate::risk::BACKED_REPLICA_COUNT;

/// Entries per page. Serials are sequential, but jump with each term of a leader.
const PAGE_LENGTH: usize = 4096;

/// Holders stored in an entry: three tabs and two archives.
const INLINE_HOLDER_COUNT: usize = 5;

/// Replicas in closed tabs that replace a live one. At 70% of returns, one of them returns in 91% of cases.
const MIN_OFFLINE_COUNT: u8 = 2;

/// Limit of a pack's count of such replicas, which includes those of tabs that never return.
const MAX_OFFLINE_COUNT: u8 = 12;

/// Index of a tab in the directory.
pub(crate) type TabIndex = u32;

/// What this router's catalog says about a pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PackState {
    /// Removed, or not known yet.
    #[default]
    Absent,
    Unsaved,
    Saved,
    /// Its title is deleted. Tabs keep it only until an archive has it.
    Retained,
}

/// What a tab's replicas add to the health of their packs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Contribution {
    #[default]
    None,
    /// The tab's index is a holder only of entries that have not been refreshed.
    Departed,
    Replica {
        domain: u32,
    },
    Archive {
        approved_copy_count: u8,
    },
    /// An archive whose samples fail. It counts only for packs that have no other copy.
    FailingArchive,
}

/// The copies of a pack that count: intact, and on responsive, trusted holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PackHealth {
    /// Replicas on tabs.
    pub replica_count: u8,
    /// Distinct failure domains among those tabs, up to 3.
    pub domain_count: u8,
    pub archive_count: u8,
    /// Two approved archives or a redundant one have the pack, so it survives the loss of any one disk.
    pub is_backed: bool,
    /// The replicas that the backup replaces under the `ReplicationMode`.
    pub waived_count: u8,
}

impl PackHealth {
    /// Returns the number of replicas with which the pack is safe.
    pub fn get_required_count(self) -> u8 {
        REPLICA_COUNT as u8 - self.waived_count
    }
}

#[derive(Clone, Copy, Default)]
pub struct PackEntry {
    holders: [TabIndex; INLINE_HOLDER_COUNT],
    /// Bytes, or 0 if unknown. The catalog's summary, from which a router starts, has no lengths.
    length: u32,
    inline_count: u8,
    /// Replicas that have departed and not returned.
    offline_count: u8,
    pub state: PackState,
    pub health: PackHealth,
}

impl PackEntry {
    pub fn get_replica_count(&self) -> usize {
        self.health.replica_count.into()
    }

    pub fn get_length(&self) -> Option<u32> {
        (self.length > 0).then_some(self.length)
    }
}

#[derive(Default)]
pub struct PackTable {
    pub(crate) mode: ReplicationMode,
    /// See `RouterConfig::relies_on_returns`. It is false while too few tabs return.
    are_returns_expected: bool,
    pages: Vec<Box<[PackEntry]>>,
    page_indices: FxHashMap<u64, usize>,
    /// Further holders of the entries whose inline array is full.
    overflow: BTreeMap<PackSerial, Vec<TabIndex>>,
    /// By tab index.
    contributions: Vec<Contribution>,
    /// The `health` of an entry may predate a change of `contributions` or `are_returns_expected`.
    pub(crate) has_stale_entries: bool,
    /// By pack state.
    totals: [PackTotals; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PackTotals {
    /// Packs with 0, 1, 2, 3, and more than 3 replicas.
    pub counts_by_replica_count: [u64; 5],
    /// Packs with fewer replicas than they require, and the sum of those that they lack.
    pub under_replicated_count: u64,
    pub missing_replica_count: u64,
    /// Packs that require fewer than 3 replicas.
    pub waived_count: u64,
    /// Packs with fewer failure domains than they require, of which one has several replicas.
    pub shared_domain_count: u64,
    /// The part of `counts_by_replica_count` that an archive has.
    pub archived_counts: [u64; 5],
    /// Packs by the number of archives that have them. The last entry includes higher numbers.
    counts_by_archive_count: [u64; 8],
    /// The packs of known length that 0, 1, and more archives have.
    pub known_lengths: [LengthTotals; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LengthTotals {
    pub pack_count: u64,
    pub byte_count: u64,
}

impl PackTotals {
    /// Returns the number of packs that at least `archive_count` archives have.
    pub fn count_archived(&self, archive_count: usize) -> u64 {
        let counts = &self.counts_by_archive_count;
        counts[archive_count.min(counts.len() - 1)..].iter().sum()
    }

    fn add_pack(&mut self, health: PackHealth, length: u32, change: i64) {
        let add = |count: &mut u64| *count = count.saturating_add_signed(change);
        if length > 0 {
            let known = &mut self.known_lengths[usize::from(health.archive_count.min(2))];
            add(&mut known.pack_count);
            known.byte_count = known.byte_count.saturating_add_signed(change * i64::from(length));
        }
        add(&mut self.counts_by_replica_count[usize::from(health.replica_count.min(4))]);
        if health.archive_count > 0 {
            add(&mut self.archived_counts[usize::from(health.replica_count.min(4))]);
        }
        let last_index = self.counts_by_archive_count.len() - 1;
        add(&mut self.counts_by_archive_count[usize::from(health.archive_count).min(last_index)]);
        let required_count = health.get_required_count();
        if health.domain_count < health.replica_count.min(required_count) {
            add(&mut self.shared_domain_count);
        }
        if health.replica_count < required_count {
            add(&mut self.under_replicated_count);
            (health.replica_count..required_count)
                .for_each(|_| add(&mut self.missing_replica_count));
        }
        if health.waived_count > 0 {
            add(&mut self.waived_count);
        }
    }
}

impl PackTable {
    pub fn get(&self, serial: PackSerial) -> PackEntry {
        let mut entry = self.get_stored(serial);
        if self.has_stale_entries {
            entry.health = self.derive_health(serial, &entry);
        }
        entry
    }

    fn get_stored(&self, serial: PackSerial) -> PackEntry {
        let (page, offset) = split_serial(serial);
        self.page_indices.get(&page).map(|index| self.pages[*index][offset]).unwrap_or_default()
    }

    /// Loads the entries into the processor's cache. Here the loads overlap, and in an update each
    /// waits for the one before.
    pub(crate) fn prefetch<'a>(&self, serials: impl IntoIterator<Item = &'a PackSerial>) {
        let counts = serials.into_iter().map(|serial| self.get_stored(*serial).inline_count);
        std::hint::black_box(counts.fold(0, u8::wrapping_add));
    }

    /// The result may include departed tabs.
    pub(crate) fn list_holders(&self, serial: PackSerial) -> impl Iterator<Item = TabIndex> + '_ {
        self.list_entry_holders(serial, self.get_stored(serial))
    }

    fn list_entry_holders(
        &self,
        serial: PackSerial,
        entry: PackEntry,
    ) -> impl Iterator<Item = TabIndex> {
        let inline_count = usize::from(entry.inline_count);
        let overflow = (inline_count == INLINE_HOLDER_COUNT).then(|| self.overflow.get(&serial));
        let overflow = overflow.flatten().into_iter().flatten().copied();
        entry.holders.into_iter().take(inline_count).chain(overflow)
    }

    pub(crate) fn list_contributions(
        &self,
        serial: PackSerial,
    ) -> impl Iterator<Item = Contribution> {
        self.list_holders(serial).map(|tab| self.contributions[tab as usize])
    }

    /// Returns the packs that are not absent, in the same order on every call. Like the totals, this
    /// and the following lists may lag behind [`Self::get`].
    pub fn list_live(&self) -> impl Iterator<Item = (PackSerial, &PackEntry)> {
        self.list_pages().flat_map(|page| self.list_page(page))
    }

    fn list_pages(&self) -> impl Iterator<Item = u64> {
        self.page_indices.keys().copied()
    }

    /// Returns the serials of all pages.
    pub fn list_masks(&self) -> impl Iterator<Item = SerialMask> {
        let count = PAGE_LENGTH as u64 / SerialMask::LENGTH;
        let indices = self.list_pages().flat_map(move |page| page * count..(page + 1) * count);
        indices.map(|index| SerialMask { index, bits: u64::MAX })
    }

    /// Returns the part of [`Self::list_live`] in one of [`Self::list_pages`].
    fn list_page(&self, page: u64) -> impl Iterator<Item = (PackSerial, &PackEntry)> {
        let entries = self.page_indices.get(&page).map_or(&[][..], |index| &self.pages[*index]);
        let serials = (page * PAGE_LENGTH as u64..).map(PackSerial);
        serials.zip(entries).filter(|(_, entry)| entry.state != PackState::Absent)
    }

    /// Returns the entries whose serials are `residue` modulo `modulus`, which divides `PAGE_LENGTH`.
    pub fn list_residue_class(
        &self,
        residue: u64,
        modulus: u64,
    ) -> impl Iterator<Item = (PackSerial, &PackEntry)> {
        self.page_indices.iter().flat_map(move |(page, index)| {
            (residue..PAGE_LENGTH as u64).step_by(modulus as usize).map(move |offset| {
                (
                    PackSerial(page * PAGE_LENGTH as u64 + offset),
                    &self.pages[*index][offset as usize],
                )
            })
        })
    }

    /// Returns the saved packs of unknown length among `count` entries from `start`, in an order that
    /// repeats. `count` must divide both `start` and `PAGE_LENGTH`.
    pub fn list_unknown_lengths(&self, start: usize, count: usize) -> Vec<PackSerial> {
        let mut pages = self.page_indices.iter();
        let Some((page, index)) = pages.nth(start / PAGE_LENGTH % self.pages.len().max(1)) else {
            return Vec::new();
        };
        let entries = (page * PAGE_LENGTH as u64..).map(PackSerial).zip(&self.pages[*index]);
        (entries.skip(start % PAGE_LENGTH).take(count))
            .filter(|(_, entry)| entry.state == PackState::Saved && entry.length == 0)
            .map(|(serial, _)| serial)
            .collect()
    }

    pub fn get_totals(&self, state: PackState) -> PackTotals {
        self.totals[state as usize]
    }

    pub(crate) fn set_state(&mut self, serial: PackSerial, state: PackState) {
        self.modify_entry(serial, |entry| entry.state = state);
    }

    pub(crate) fn set_length(&mut self, serial: PackSerial, length: u32) {
        self.modify_entry(serial, |entry| entry.length = length);
    }

    /// Records that a replica has departed, or returned if `change` is negative.
    pub(crate) fn add_offline_replica(&mut self, serial: PackSerial, change: i8) {
        self.modify_entry(serial, |entry| {
            entry.offline_count =
                entry.offline_count.saturating_add_signed(change).min(MAX_OFFLINE_COUNT);
        });
    }

    pub fn are_returns_expected(&self) -> bool {
        self.are_returns_expected
    }

    /// The caller must refresh every entry.
    pub(crate) fn set_returns_expected(&mut self, is_expected: bool) {
        (self.are_returns_expected, self.has_stale_entries) = (is_expected, true);
    }

    pub(crate) fn clear_states(&mut self) {
        self.pages.iter_mut().flatten().for_each(|entry| entry.state = PackState::Absent);
        self.totals = Default::default();
    }

    /// Returns whether the contribution changed. The caller must then refresh the entries of `tab`.
    pub(crate) fn set_contribution(&mut self, tab: TabIndex, contribution: Contribution) -> bool {
        let length = self.contributions.len().max(tab as usize + 1);
        self.contributions.resize(length, Contribution::None);
        let previous = std::mem::replace(&mut self.contributions[tab as usize], contribution);
        self.has_stale_entries |= previous != contribution;
        previous != contribution
    }

    /// Removes the pack's departed holders, and updates the totals.
    pub(crate) fn refresh_entry(&mut self, serial: PackSerial) {
        if !self.has_stale_entries {
            return;
        }
        let find_departed = |table: &Self| {
            let mut holders = table.list_holders(serial);
            holders.find(|tab| table.contributions[*tab as usize] == Contribution::Departed)
        };
        while let Some(tab) = find_departed(self) {
            self.remove_holder(serial, tab);
        }
        let entry = self.get_stored(serial);
        // `modify_entry` would allocate a page for a serial that has none.
        if entry.health != self.derive_health(serial, &entry) {
            self.modify_entry(serial, |_| ());
        }
    }

    /// The contribution of `tab` must have been set.
    pub(crate) fn add_holder(&mut self, serial: PackSerial, tab: TabIndex) {
        self.refresh_entry(serial);
        if usize::from(self.get_stored(serial).inline_count) == INLINE_HOLDER_COUNT {
            self.overflow.entry(serial).or_default().push(tab);
        }
        self.modify_entry(serial, |entry| {
            if let Some(slot) = entry.holders.get_mut(usize::from(entry.inline_count)) {
                *slot = tab;
                entry.inline_count += 1;
            }
        });
    }

    /// `tab` must be a holder.
    pub(crate) fn remove_holder(&mut self, serial: PackSerial, tab: TabIndex) {
        // The last holder takes the position of the removed one.
        let is_full = usize::from(self.get_stored(serial).inline_count) == INLINE_HOLDER_COUNT;
        let last_overflow = is_full.then(|| self.pop_overflow(serial, tab)).flatten();
        self.modify_entry(serial, |entry| {
            let holders = &mut entry.holders[..usize::from(entry.inline_count)];
            let Some(position) = holders.iter().position(|holder| *holder == tab) else { return };
            holders[position] = last_overflow.unwrap_or(holders[holders.len() - 1]);
            entry.inline_count -= u8::from(last_overflow.is_none());
        });
    }

    /// Removes the last overflow holder and returns it. If `tab` is in the list, it replaces `tab`.
    fn pop_overflow(&mut self, serial: PackSerial, tab: TabIndex) -> Option<TabIndex> {
        let holders = self.overflow.get_mut(&serial)?;
        let last = holders.pop()?;
        holders.iter_mut().filter(|holder| **holder == tab).for_each(|holder| *holder = last);
        if holders.is_empty() {
            self.overflow.remove(&serial);
        }
        Some(last)
    }

    fn modify_entry<R>(
        &mut self,
        serial: PackSerial,
        change: impl FnOnce(&mut PackEntry) -> R,
    ) -> R {
        let (page, offset) = split_serial(serial);
        let index = *self.page_indices.entry(page).or_insert_with(|| {
            self.pages.push(vec![PackEntry::default(); PAGE_LENGTH].into());
            self.pages.len() - 1
        });
        let entry = &mut self.pages[index][offset];
        self.totals[entry.state as usize].add_pack(entry.health, entry.length, -1);
        let result = change(entry);
        let mut entry = *entry;
        entry.health = self.derive_health(serial, &entry);
        self.pages[index][offset] = entry;
        self.totals[entry.state as usize].add_pack(entry.health, entry.length, 1);
        result
    }

    fn derive_health(&self, serial: PackSerial, entry: &PackEntry) -> PackHealth {
        let holders = self.list_entry_holders(serial, *entry);
        let health = compute_health(holders.map(|tab| self.contributions[tab as usize]));
        let has_weak_backup = health.archive_count > 0 || entry.offline_count >= MIN_OFFLINE_COUNT;
        let required_count = match self.mode {
            ReplicationMode::Full => REPLICA_COUNT,
            ReplicationMode::Demand if health.is_backed => 0,
            _ if health.is_backed || health.archive_count >= 2 => BACKED_REPLICA_COUNT,
            _ if has_weak_backup && self.are_returns_expected => BACKED_REPLICA_COUNT,
            _ => REPLICA_COUNT,
        };
        PackHealth { waived_count: (REPLICA_COUNT - required_count) as u8, ..health }
    }
}

/// Counts failure domains up to `REPLICA_COUNT`.
fn compute_health(holders: impl Iterator<Item = Contribution>) -> PackHealth {
    let (mut health, mut domains) = (PackHealth::default(), [0; REPLICA_COUNT]);
    let (mut has_failing_archive, mut approved_count) = (false, 0);
    for contribution in holders {
        match contribution {
            Contribution::FailingArchive => has_failing_archive = true,
            Contribution::None | Contribution::Departed => {}
            Contribution::Archive { approved_copy_count } => {
                approved_count = approved_copy_count.saturating_add(approved_count);
                health.archive_count = health.archive_count.saturating_add(1);
            }
            Contribution::Replica { domain } => {
                health.replica_count = health.replica_count.saturating_add(1);
                let count = usize::from(health.domain_count);
                if count < REPLICA_COUNT && !domains[..count].contains(&domain) {
                    domains[count] = domain;
                    health.domain_count += 1;
                }
            }
        }
    }
    if health.replica_count == 0 {
        health.archive_count = health.archive_count.max(has_failing_archive.into());
    }
    PackHealth { is_backed: is_backing([approved_count]), ..health }
}

/// Returns whether archives with these values of `TabRecord::approved_copy_count` may replace the
/// tabs. Whoever has the archive token can enroll nodes, so only approved copies count.
pub fn is_backing(approved_copy_counts: impl IntoIterator<Item = u8>) -> bool {
    approved_copy_counts.into_iter().fold(0, u8::saturating_add) >= 2
}

fn split_serial(serial: PackSerial) -> (u64, usize) {
    (serial.0 / PAGE_LENGTH as u64, (serial.0 % PAGE_LENGTH as u64) as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn matches_a_reference_model_through_overflow() {
        let serials = [0, 4095, 4096, 1 << 51].map(PackSerial);
        let mut table = PackTable::default();
        let mut model = serials.map(|_| BTreeSet::new());
        let mut random = StdRng::seed_from_u64(1);
        serials.iter().for_each(|serial| table.set_state(*serial, PackState::Saved));
        let mut contributions = [Contribution::None; 9];
        table.set_contribution(8, Contribution::None);
        for _ in 0..20_000 {
            let (index, tab) = (random.random_range(0..4), random.random_range(0..9));
            let serial = serials[index];
            contributions[tab as usize] = match random.random_range(0..6) {
                0 => Contribution::None,
                1 => Contribution::Archive { approved_copy_count: 1 },
                domain => Contribution::Replica { domain },
            };
            table.set_contribution(tab, contributions[tab as usize]);
            if model[index].insert(tab) {
                table.add_holder(serial, tab);
            } else {
                model[index].remove(&tab);
                table.remove_holder(serial, tab);
            }
            let mut holders: Vec<_> = table.list_holders(serial).collect();
            holders.sort_unstable();
            assert!(holders.iter().eq(&model[index]));
            let mut expected = PackTotals::default();
            for (serial, holders) in serials.iter().zip(&model) {
                let (mut domains, mut health) = (BTreeSet::new(), PackHealth::default());
                for contribution in holders.iter().map(|tab| contributions[*tab as usize]) {
                    health.archive_count +=
                        u8::from(matches!(contribution, Contribution::Archive { .. }));
                    if let Contribution::Replica { domain } = contribution {
                        domains.insert(domain);
                        health.replica_count += 1;
                    }
                }
                health.domain_count = domains.len().min(3) as u8;
                health.is_backed = health.archive_count >= 2;
                health.waived_count = health.is_backed.into();
                assert_eq!(table.get(*serial).health, health);
                expected.add_pack(health, 0, 1);
                table.refresh_entry(*serial);
            }
            assert_eq!(table.get_totals(PackState::Saved), expected);
        }
    }
}
