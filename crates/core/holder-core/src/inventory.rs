//! The packs that a tab's store holds.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::{PackRef, PackSerial};

#[derive(Default)]
pub(crate) struct Inventory {
    packs: BTreeMap<PackSerial, PackRef>,
    /// Those of `packs` that have unreadable blocks.
    damaged: BTreeSet<PackSerial>,
    stored_bytes: u64,
}

impl Inventory {
    pub(crate) fn insert(&mut self, pack: PackRef) {
        self.remove(pack.serial);
        self.packs.insert(pack.serial, pack);
        self.stored_bytes += u64::from(pack.length);
    }

    pub(crate) fn remove(&mut self, serial: PackSerial) -> Option<PackRef> {
        self.damaged.remove(&serial);
        self.packs.remove(&serial).inspect(|pack| self.stored_bytes -= u64::from(pack.length))
    }

    /// Returns whether the pack is stored and was not marked before.
    pub(crate) fn mark_damaged(&mut self, serial: PackSerial) -> bool {
        self.packs.contains_key(&serial) && self.damaged.insert(serial)
    }

    pub(crate) fn get(&self, serial: PackSerial) -> Option<PackRef> {
        self.packs.get(&serial).copied()
    }

    /// Compares every field, because the pack ID is what authorizes a read.
    pub(crate) fn contains(&self, pack: &PackRef) -> bool {
        self.packs.get(&pack.serial) == Some(pack)
    }

    pub(crate) fn is_intact(&self, pack: &PackRef) -> bool {
        self.contains(pack) && !self.damaged.contains(&pack.serial)
    }

    pub(crate) fn list_intact(&self) -> Vec<PackSerial> {
        self.iterate_intact_from(PackSerial(0)).map(|pack| pack.serial).collect()
    }

    /// Returns the intact packs whose serial is at least `start`, by ascending serial.
    pub(crate) fn iterate_intact_from(&self, start: PackSerial) -> impl Iterator<Item = PackRef> {
        let packs = self.packs.range(start..).map(|(_, pack)| *pack);
        packs.filter(|pack| !self.damaged.contains(&pack.serial))
    }

    pub(crate) fn list_damaged(&self) -> Vec<PackSerial> {
        self.damaged.iter().copied().collect()
    }

    pub(crate) fn get_pack_count(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }
}
