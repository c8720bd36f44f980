//! The saved packs that no node has and parity cannot restore. Repair needs no space for them.

use blindcast_format::{PackRef, PackSerial};
use blindcast_router_directory::{Directory, PackState, Scope, SerialSet};
use rustc_hash::FxHashMap;

use crate::{coordinator::MAX_STRIPE_LOOKUP_COUNT, sources::list_determined};

#[derive(Default)]
pub(crate) struct LostPacks {
    lengths: FxHashMap<PackSerial, u32>,
    byte_count: u64,
    /// Packs whose stripes must be examined.
    changed_serials: SerialSet,
}

impl LostPacks {
    pub(crate) fn new(directory: &Directory) -> Self {
        let saved = directory.get_packs().get_totals(PackState::Saved);
        let has_absent_pack = saved.counts_by_replica_count[0] > saved.archived_counts[0];
        let packs = directory.get_packs().list_live().take_while(|_| has_absent_pack);
        let serials = packs
            .filter(|(_, entry)| (entry.health.replica_count, entry.health.archive_count) == (0, 0))
            .map(|(serial, _)| serial);
        let mut packs = Self::default();
        packs.changed_serials.extend(serials);
        packs
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub(crate) fn handle_pack_changed(&mut self, directory: &Directory, serial: PackSerial) {
        if self.remove_pack(serial) || is_absent(directory, serial) {
            self.changed_serials.insert(serial);
        }
    }

    pub(crate) fn examine_stripes(&mut self, scope: &Scope) {
        let directory = &*scope.directory;
        for _ in 0..MAX_STRIPE_LOOKUP_COUNT {
            let Some(serial) = self.changed_serials.find_nth(0) else { return };
            self.changed_serials.remove(serial);
            let is_target = |row| is_absent(directory, row);
            let (packs, recoverable): (Vec<PackRef>, _) = match scope.catalog.get_stripe(serial) {
                Some(stripe) => (
                    stripe.list_packs().copied().collect(),
                    list_determined(directory, &stripe, is_target, |row| directory.has_copy(row)),
                ),
                None => (Vec::from_iter(scope.catalog.get_pack(serial).to_pack_ref()), Vec::new()),
            };
            for PackRef { serial, length, .. } in packs {
                self.changed_serials.remove(serial);
                self.remove_pack(serial);
                if is_target(serial) && !recoverable.contains(&serial) {
                    self.lengths.insert(serial, length);
                    self.byte_count += u64::from(length);
                }
            }
        }
    }

    /// Returns whether the pack was lost.
    fn remove_pack(&mut self, serial: PackSerial) -> bool {
        self.lengths
            .remove(&serial)
            .inspect(|length| self.byte_count -= u64::from(*length))
            .is_some()
    }
}

fn is_absent(directory: &Directory, serial: PackSerial) -> bool {
    directory.get_pack(serial).state == PackState::Saved && !directory.has_copy(serial)
}
