//! The packs that a tab's store holds.

use std::collections::BTreeMap;

use blindcast_format::{PackRef, PackSerial};

#[derive(Default)]
pub(crate) struct Inventory {
    packs: BTreeMap<PackSerial, PackRef>,
    stored_bytes: u64,
}

impl Inventory {
    pub(crate) fn insert(&mut self, pack: PackRef) {
        self.remove(pack.serial);
        self.packs.insert(pack.serial, pack);
        self.stored_bytes += u64::from(pack.length);
    }

    pub(crate) fn remove(&mut self, serial: PackSerial) -> Option<PackRef> {
        self.packs.remove(&serial).inspect(|pack| self.stored_bytes -= u64::from(pack.length))
    }

    pub(crate) fn get(&self, serial: PackSerial) -> Option<PackRef> {
        self.packs.get(&serial).copied()
    }

    /// Compares every field, because the pack ID is what authorizes a read.
    pub(crate) fn contains(&self, pack: &PackRef) -> bool {
        self.packs.get(&pack.serial) == Some(pack)
    }

    pub(crate) fn list_serials(&self) -> Vec<PackSerial> {
        self.packs.keys().copied().collect()
    }

    pub(crate) fn get_pack_count(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }
}
