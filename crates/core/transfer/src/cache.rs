//! Verified slices in memory, evicted by the second-chance policy.

use std::collections::{BTreeMap, VecDeque};

use blindcast_format::{BlockRange, PackRef, VerifiedSlice};

/// The pack and the first block of a slice. The pack ID is a part, because it authorizes a read.
type Key = (PackRef, u32);

#[derive(Debug)]
struct Entry {
    slice: VerifiedSlice,
    is_referenced: bool,
}

/// The slices of one pack never overlap.
#[derive(Debug)]
pub(crate) struct SliceCache {
    entries: BTreeMap<Key, Entry>,
    eviction_order: VecDeque<Key>,
    byte_count: usize,
    capacity: usize,
}

impl SliceCache {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { entries: BTreeMap::new(), eviction_order: VecDeque::new(), byte_count: 0, capacity }
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Calls `visit` with each cached slice that overlaps `blocks`, and returns the gaps.
    fn visit_entries(
        &mut self,
        pack: PackRef,
        blocks: BlockRange,
        mut visit: impl FnMut(&mut Entry),
    ) -> Vec<BlockRange> {
        let mut gaps = Vec::new();
        let mut gap_end = blocks.end;
        for (_, entry) in self.entries.range_mut((pack, 0)..(pack, blocks.end)).rev() {
            let cached = entry.slice.get_blocks();
            if cached.end <= blocks.start {
                break;
            }
            gaps.push(BlockRange { start: cached.end, end: gap_end });
            gap_end = cached.start;
            visit(entry);
        }
        gaps.push(BlockRange { start: blocks.start, end: gap_end });
        gaps.retain(|gap| !gap.is_empty());
        gaps.reverse();
        gaps
    }

    /// Passes the cached parts of `blocks` to `consume`, and returns the missing ranges.
    pub(crate) fn read(
        &mut self,
        pack: PackRef,
        blocks: BlockRange,
        mut consume: impl FnMut(VerifiedSlice),
    ) -> Vec<BlockRange> {
        self.visit_entries(pack, blocks, |entry| {
            entry.is_referenced = true;
            consume(entry.slice.narrow(entry.slice.get_blocks().intersect(blocks)));
        })
    }

    pub(crate) fn insert(&mut self, pack: PackRef, slice: &VerifiedSlice) {
        if slice.get_payload().len() > self.capacity {
            return;
        }
        for gap in self.visit_entries(pack, slice.get_blocks(), |_| {}) {
            let slice = slice.narrow(gap);
            self.byte_count += slice.get_payload().len();
            self.entries.insert((pack, gap.start), Entry { slice, is_referenced: false });
            self.eviction_order.push_back((pack, gap.start));
        }
        while self.byte_count > self.capacity {
            let key = self.eviction_order.pop_front().expect("a cache with bytes has entries");
            let entry = self.entries.get_mut(&key).expect("the eviction order lists only entries");
            if std::mem::take(&mut entry.is_referenced) {
                self.eviction_order.push_back(key);
            } else {
                self.byte_count -= entry.slice.get_payload().len();
                self.entries.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{BLOCK_LENGTH, PackId, PackSerial, Slice};

    use super::*;

    const PACK: PackRef =
        PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 64 * BLOCK_LENGTH };

    fn insert_blocks(cache: &mut SliceCache, start: u32, end: u32) {
        cache.insert(PACK, &Slice::model(&PACK, BlockRange { start, end }).verify(&PACK).unwrap());
    }

    fn list_gaps(cache: &mut SliceCache, pack: PackRef, start: u32, end: u32) -> Vec<(u32, u32)> {
        let gaps = cache.read(pack, BlockRange { start, end }, |_| {});
        gaps.iter().map(|gap| (gap.start, gap.end)).collect()
    }

    #[test]
    fn stores_overlapping_slices_once() {
        let mut cache = SliceCache::new(1 << 20);
        insert_blocks(&mut cache, 2, 4);
        insert_blocks(&mut cache, 1, 6);
        insert_blocks(&mut cache, 8, 10);
        assert_eq!(cache.get_byte_count(), 7 * BLOCK_LENGTH as usize);
        assert_eq!(list_gaps(&mut cache, PACK, 0, 9), [(0, 1), (6, 8)]);
    }

    #[test]
    fn evicts_unreferenced_slices_first() {
        let mut cache = SliceCache::new(2 * BLOCK_LENGTH as usize);
        insert_blocks(&mut cache, 0, 1);
        insert_blocks(&mut cache, 1, 2);
        assert_eq!(list_gaps(&mut cache, PACK, 0, 1), []);
        insert_blocks(&mut cache, 2, 3);
        assert_eq!(list_gaps(&mut cache, PACK, 0, 3), [(1, 2)]);
    }

    #[test]
    fn hides_slices_from_a_reader_without_the_pack_id() {
        let mut cache = SliceCache::new(1 << 20);
        insert_blocks(&mut cache, 0, 2);
        assert_eq!(list_gaps(&mut cache, PackRef { id: PackId([2; 32]), ..PACK }, 0, 2), [(0, 2)]);
    }
}
