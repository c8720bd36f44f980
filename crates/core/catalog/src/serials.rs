//! The serials of all live packs, without their rows.

use std::collections::BTreeSet;

use blindcast_format::PackSerial;

use crate::{
    schema::Packs,
    table::{ReadTables, StorageResult},
};

/// An upload's serials are consecutive, so the set has about one range per deleted title.
pub type SerialSet = rangemap::RangeSet<u64>;

#[derive(Default)]
pub struct LiveSerials {
    pub(crate) all: SerialSet,
    pub(crate) unsaved: BTreeSet<PackSerial>,
}

impl LiveSerials {
    /// Returns each serial in ascending order, and whether its pack is saved.
    pub fn into_states(self) -> impl Iterator<Item = (PackSerial, bool)> {
        let serials = self.all.into_iter().flatten().map(PackSerial);
        serials.map(move |serial| (serial, !self.unsaved.contains(&serial)))
    }
}

/// Reads the key of every pack.
pub fn scan_live_serials(tables: &impl ReadTables) -> StorageResult<SerialSet> {
    let mut ranges: Vec<std::ops::Range<u64>> = Vec::new();
    tables.visit_keys::<Packs>(|PackSerial(serial)| match ranges.last_mut() {
        Some(range) if range.end == serial => range.end += 1,
        _ => ranges.push(serial..serial + 1),
    })?;
    Ok(ranges.into_iter().collect())
}
