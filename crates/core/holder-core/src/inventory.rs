//! The packs that a tab's store holds.

use std::{collections::BTreeMap, ops::Bound};

use blindcast_format::{BlockRange, PackRef, PackSerial};
use blindcast_protocol::storage::ReadError;

/// A failed read of a stored pack.
#[derive(Clone, Copy)]
pub(crate) struct Fault {
    pub(crate) error: ReadError,
    pub(crate) blocks: BlockRange,
}

#[derive(Default)]
pub(crate) struct Inventory {
    packs: BTreeMap<PackSerial, PackRef>,
    /// Those of `packs` that do not count as replicas.
    faults: BTreeMap<PackSerial, Fault>,
    /// Counts the calls of `record_fault` that changed `faults`.
    pub(crate) recorded_fault_count: u64,
    stored_bytes: u64,
}

impl Inventory {
    pub(crate) fn insert(&mut self, pack: PackRef) {
        self.remove(pack.serial);
        self.packs.insert(pack.serial, pack);
        self.stored_bytes += u64::from(pack.length);
    }

    pub(crate) fn remove(&mut self, serial: PackSerial) -> Option<PackRef> {
        self.faults.remove(&serial);
        self.packs.remove(&serial).inspect(|pack| self.stored_bytes -= u64::from(pack.length))
    }

    /// Returns whether the pack is stored and its condition became worse. Corruption is permanent.
    pub(crate) fn record_fault(&mut self, serial: PackSerial, fault: Fault) -> bool {
        let is_worse = self.packs.contains_key(&serial)
            && self.faults.get(&serial).is_none_or(|known| known.error < fault.error);
        if is_worse {
            self.faults.insert(serial, fault);
            self.recorded_fault_count += 1;
        }
        is_worse
    }

    /// Removes `blocks` from the start of an unavailable pack's fault. Returns whether that ends it.
    pub(crate) fn mark_available(&mut self, serial: PackSerial, blocks: BlockRange) -> bool {
        let is_resolved = |_: &_, fault: &mut Fault| {
            if fault.blocks.start == blocks.start {
                fault.blocks.start = blocks.end;
            }
            fault.error == ReadError::Unavailable && fault.blocks.is_empty()
        };
        self.faults.extract_if(serial..=serial, is_resolved).next().is_some()
    }

    pub(crate) fn get(&self, serial: PackSerial) -> Option<PackRef> {
        self.packs.get(&serial).copied()
    }

    /// Compares every field, because the pack ID is what authorizes a read.
    pub(crate) fn contains(&self, pack: &PackRef) -> bool {
        self.packs.get(&pack.serial) == Some(pack)
    }

    pub(crate) fn is_intact(&self, pack: &PackRef) -> bool {
        self.contains(pack) && !self.faults.contains_key(&pack.serial)
    }

    pub(crate) fn iterate_packs(&self) -> impl Iterator<Item = PackRef> {
        self.packs.values().copied()
    }

    pub(crate) fn list_intact(&self) -> Vec<PackSerial> {
        self.iterate_intact_from(PackSerial(0)).map(|pack| pack.serial).collect()
    }

    /// Returns the intact packs whose serial is at least `start`, by ascending serial.
    pub(crate) fn iterate_intact_from(&self, start: PackSerial) -> impl Iterator<Item = PackRef> {
        let packs = self.packs.range(start..).map(|(_, pack)| *pack);
        packs.filter(|pack| !self.faults.contains_key(&pack.serial))
    }

    pub(crate) fn list_faults(&self) -> Vec<(PackSerial, ReadError)> {
        self.faults.iter().map(|(serial, fault)| (*serial, fault.error)).collect()
    }

    /// Returns the first unavailable pack after `previous`, with the blocks whose read failed.
    pub(crate) fn find_unavailable(
        &self,
        previous: Option<PackSerial>,
    ) -> Option<(PackRef, BlockRange)> {
        let start = previous.map_or(Bound::Unbounded, Bound::Excluded);
        let mut faults = self.faults.range((start, Bound::Unbounded));
        let (serial, fault) = faults.find(|(_, fault)| fault.error == ReadError::Unavailable)?;
        Some((self.get(*serial)?, fault.blocks))
    }

    pub(crate) fn get_pack_count(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn get_fault(&self, serial: PackSerial) -> Option<Fault> {
        self.faults.get(&serial).copied()
    }

    pub(crate) fn get_fault_count(&self) -> usize {
        self.faults.len()
    }

    pub(crate) fn count_unreadable_bytes(&self) -> u64 {
        self.faults.keys().map(|serial| u64::from(self.packs[serial].length)).sum()
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes
    }
}
