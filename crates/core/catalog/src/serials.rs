//! Sets of pack serials: the live ones, and the removed ones.

use std::{collections::BTreeSet, ops::Range};

use blindcast_format::PackSerial;

use crate::{
    schema::{Packs, RemovedSerials},
    table::{ReadTables, StorageResult, WriteTables},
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
    let mut ranges: Vec<Range<u64>> = Vec::new();
    tables.visit_keys::<Packs>(|PackSerial(serial)| match ranges.last_mut() {
        Some(range) if range.end == serial => range.end += 1,
        _ => ranges.push(serial..serial + 1),
    })?;
    Ok(ranges.into_iter().collect())
}

/// Returns the maximal range of removed serials that contains `serial`.
pub(crate) fn find_removal(
    tables: &impl ReadTables,
    serial: u64,
) -> StorageResult<Option<Range<u64>>> {
    let row = tables.find_first::<RemovedSerials>(&PackSerial(serial.saturating_add(1)))?;
    Ok(row.map(|(end, start)| start.0..end.0).filter(|range| range.contains(&serial)))
}

/// Records `serials`, none of which is removed yet, and merges them with adjacent ranges.
pub(crate) fn record_removal(
    tables: &mut impl WriteTables,
    serials: Range<u64>,
) -> StorageResult<()> {
    let (start, end) = (PackSerial(serials.start), serials.end);
    let merged_start = tables.get::<RemovedSerials>(&start)?.unwrap_or(start);
    let merged_end = find_removal(tables, end)?.map_or(end, |next| next.end);
    tables.remove::<RemovedSerials>(&start)?;
    tables.insert::<RemovedSerials>(PackSerial(merged_end), merged_start)
}
