//! The units of one fetch, and how many paths have each one outstanding.

use blindcast_format::{BLOCK_LENGTH, BlockRange};

#[derive(Debug)]
pub(super) struct Unit {
    pub(super) blocks: BlockRange,
    /// Bit `i` is set until block `blocks.start + i` arrives.
    missing_mask: u128,
    pub(super) request_count: usize,
    /// A router may still send it as one slice, so it is not split.
    is_relayed: bool,
}

impl Unit {
    /// Returns the bits of `blocks`, which the unit must contain.
    fn get_mask(&self, blocks: BlockRange) -> u128 {
        u128::MAX >> (128 - blocks.len()) << (blocks.start - self.blocks.start)
    }

    pub(super) fn get_byte_count(&self) -> u32 {
        self.blocks.len() * BLOCK_LENGTH
    }

    pub(super) fn is_missing(&self) -> bool {
        self.missing_mask != 0
    }

    fn is_unrequested(&self) -> bool {
        self.is_missing() && self.request_count == 0
    }
}

/// Indices are in the order of need.
#[derive(Debug)]
pub(super) struct Units {
    units: Vec<Unit>,
    missing_count: usize,
    /// All earlier units are requested or complete.
    first_unrequested_index: usize,
}

impl Units {
    pub(super) fn new(ranges: Vec<BlockRange>) -> Self {
        let create_unit = |blocks| {
            let unit = Unit { blocks, missing_mask: 0, request_count: 0, is_relayed: false };
            Unit { missing_mask: unit.get_mask(blocks), ..unit }
        };
        Self {
            missing_count: ranges.len(),
            units: ranges.into_iter().map(create_unit).collect(),
            first_unrequested_index: 0,
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    pub(super) fn list_unrequested(&self) -> impl Iterator<Item = usize> {
        (self.first_unrequested_index..self.units.len())
            .filter(|index| self.units[*index].is_unrequested())
    }

    pub(super) fn count_bytes(&self, predicate: impl Fn(&&Unit) -> bool) -> f64 {
        self.units.iter().filter(predicate).map(Unit::get_byte_count).sum::<u32>().into()
    }

    pub(super) fn add_request(&mut self, index: usize, is_relayed: bool) {
        self.units[index].is_relayed |= is_relayed;
        self.units[index].request_count += 1;
        let next_index = self.list_unrequested().next().unwrap_or(self.units.len());
        self.first_unrequested_index = next_index;
    }

    /// Shortens the next unrequested units to `max_length` blocks, until they cover `byte_count` bytes.
    /// Their other blocks become the last units, so that every index stays valid.
    pub(super) fn split_unrequested(&mut self, max_length: u32, mut byte_count: u64) {
        let mut index = self.first_unrequested_index;
        while let Some(unit) = self.units.get_mut(index).filter(|_| byte_count > 0) {
            index += 1;
            if !unit.is_unrequested() {
                continue;
            }
            let mut tail = None;
            if unit.blocks.len() > max_length && !unit.is_relayed {
                let start = unit.blocks.start + max_length;
                let blocks = BlockRange { start, ..unit.blocks };
                tail =
                    Some(Unit { blocks, missing_mask: unit.missing_mask >> max_length, ..*unit });
                unit.blocks.end = start;
                unit.missing_mask &= unit.get_mask(unit.blocks);
                self.missing_count -= usize::from(!unit.is_missing());
            }
            if unit.is_missing() {
                byte_count = byte_count.saturating_sub(unit.get_byte_count().into());
            }
            self.missing_count += usize::from(tail.as_ref().is_some_and(Unit::is_missing));
            self.units.extend(tail);
        }
    }

    pub(super) fn remove_request(&mut self, index: usize) {
        self.units[index].request_count -= 1;
        if self.units[index].is_unrequested() {
            self.first_unrequested_index = self.first_unrequested_index.min(index);
        }
    }

    /// Returns whether one of `blocks`, which the unit at `index` must contain, was missing.
    pub(super) fn record_blocks(&mut self, index: usize, blocks: BlockRange) -> bool {
        let unit = &mut self.units[index];
        let new_mask = unit.missing_mask & unit.get_mask(blocks);
        unit.missing_mask ^= new_mask;
        self.missing_count -= usize::from(new_mask != 0 && !unit.is_missing());
        new_mask != 0
    }
}

impl std::ops::Deref for Units {
    type Target = [Unit];

    fn deref(&self) -> &[Unit] {
        &self.units
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_keeps_every_missing_block_and_every_relayed_unit() {
        let mut units = Units::new(BlockRange { start: 0, end: 24 }.split(8).collect());
        units.add_request(0, true);
        units.remove_request(0);
        units.record_blocks(1, BlockRange { start: 8, end: 10 });
        units.split_unrequested(2, u64::from(12 * BLOCK_LENGTH));
        let indices = Vec::from_iter(units.list_unrequested());
        let ranges = indices.iter().map(|index| units[*index].blocks);
        let ranges = Vec::from_iter(ranges.map(|blocks| (blocks.start, blocks.end)));
        assert_eq!(ranges, [(0, 8), (16, 18), (10, 12), (18, 24), (12, 16)]);
        for index in indices {
            assert!(!units.is_complete());
            units.record_blocks(index, units[index].blocks);
        }
        assert!(units.is_complete());
    }
}
