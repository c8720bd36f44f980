//! Dense table from pack serial to holders, with a histogram of replica counts.

use std::collections::BTreeMap;

use blindcast_format::PackSerial;
use rustc_hash::FxHashMap;

/// Entries per page. Serials are sequential, but jump after a catalog restore.
const PAGE_LENGTH: usize = 4096;

/// Holders stored in an entry: three, and a silent one whose replacement has arrived.
const INLINE_HOLDER_COUNT: usize = 4;

/// Index of a tab in the directory.
pub(super) type TabIndex = u32;

/// What this router's catalog says about a pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum PackState {
    /// Removed, or not known yet.
    #[default]
    Absent,
    Unsaved,
    Saved,
}

#[derive(Clone, Copy, Default)]
pub(super) struct PackEntry {
    holders: [TabIndex; INLINE_HOLDER_COUNT],
    inline_count: u8,
    pub(super) state: PackState,
    pub(super) counted_count: u16,
}

impl PackEntry {
    pub(super) fn get_replica_count(&self) -> usize {
        self.counted_count.into()
    }
}

#[derive(Default)]
pub(super) struct PackTable {
    pages: Vec<Box<[PackEntry]>>,
    page_indices: FxHashMap<u64, usize>,
    /// Further holders of the entries whose inline array is full.
    overflow: BTreeMap<PackSerial, Vec<TabIndex>>,
    /// Packs by state and by number of counted holders, the last column being "more than 3".
    histogram: [[i64; 5]; 3],
}

impl PackTable {
    pub(super) fn get(&self, serial: PackSerial) -> PackEntry {
        let (page, offset) = split_serial(serial);
        self.page_indices.get(&page).map(|index| self.pages[*index][offset]).unwrap_or_default()
    }

    /// Loads the entries into the processor's cache. Here the loads overlap, and in an update each
    /// waits for the one before.
    pub(super) fn prefetch<'a>(&self, serials: impl IntoIterator<Item = &'a PackSerial>) {
        let counts = serials.into_iter().map(|serial| self.get(*serial).inline_count);
        std::hint::black_box(counts.fold(0, u8::wrapping_add));
    }

    pub(super) fn list_holders(&self, serial: PackSerial) -> impl Iterator<Item = TabIndex> + '_ {
        let entry = self.get(serial);
        let inline_count = usize::from(entry.inline_count);
        let overflow = (inline_count == INLINE_HOLDER_COUNT).then(|| self.overflow.get(&serial));
        let overflow = overflow.flatten().into_iter().flatten().copied();
        entry.holders.into_iter().take(inline_count).chain(overflow)
    }

    /// Returns the packs that are not absent, in the same order on every call.
    pub(super) fn list_live(&self) -> impl Iterator<Item = (PackSerial, &PackEntry)> {
        let entries = self.page_indices.iter().flat_map(|(page, index)| {
            (page * PAGE_LENGTH as u64..).map(PackSerial).zip(&self.pages[*index])
        });
        entries.filter(|(_, entry)| entry.state != PackState::Absent)
    }

    pub(super) fn get_histogram(&self, state: PackState) -> [u64; 5] {
        self.histogram[state as usize].map(|count| count.max(0) as u64)
    }

    pub(super) fn set_state(&mut self, serial: PackSerial, state: PackState) {
        self.modify_entry(serial, |entry| entry.state = state);
    }

    pub(super) fn clear_states(&mut self) {
        self.pages.iter_mut().flatten().for_each(|entry| entry.state = PackState::Absent);
        self.histogram = Default::default();
    }

    /// Records that a holder started or stopped being counted.
    pub(super) fn adjust_count(&mut self, serial: PackSerial, change: i16) {
        self.modify_entry(serial, |entry| {
            entry.counted_count = entry.counted_count.wrapping_add_signed(change);
        });
    }

    pub(super) fn add_holder(&mut self, serial: PackSerial, tab: TabIndex, is_counted: bool) {
        let is_inline = self.modify_entry(serial, |entry| {
            entry.counted_count = entry.counted_count.wrapping_add(is_counted.into());
            let Some(slot) = entry.holders.get_mut(usize::from(entry.inline_count)) else {
                return false;
            };
            *slot = tab;
            entry.inline_count += 1;
            true
        });
        if !is_inline {
            self.overflow.entry(serial).or_default().push(tab);
        }
    }

    /// `tab` must be a holder.
    pub(super) fn remove_holder(&mut self, serial: PackSerial, tab: TabIndex, is_counted: bool) {
        // The last holder takes the position of the removed one.
        let is_full = usize::from(self.get(serial).inline_count) == INLINE_HOLDER_COUNT;
        let last_overflow = is_full.then(|| self.pop_overflow(serial, tab)).flatten();
        self.modify_entry(serial, |entry| {
            entry.counted_count = entry.counted_count.wrapping_sub(is_counted.into());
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
        self.histogram[entry.state as usize][entry.get_replica_count().min(4)] -= 1;
        let result = change(entry);
        self.histogram[entry.state as usize][entry.get_replica_count().min(4)] += 1;
        result
    }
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
        for _ in 0..20_000 {
            let (index, tab) = (random.random_range(0..4), random.random_range(0..9));
            let (serial, is_counted) = (serials[index], tab % 3 != 0);
            if model[index].insert(tab) {
                table.add_holder(serial, tab, is_counted);
            } else {
                model[index].remove(&tab);
                table.remove_holder(serial, tab, is_counted);
            }
            let mut holders: Vec<_> = table.list_holders(serial).collect();
            holders.sort_unstable();
            assert!(holders.iter().eq(&model[index]));
            let mut expected = [0; 5];
            for holders in &model {
                expected[holders.iter().filter(|tab| *tab % 3 != 0).count().min(4)] += 1;
            }
            assert_eq!(table.get_histogram(PackState::Saved), expected);
        }
    }
}
