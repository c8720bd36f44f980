//! Verified slices in memory, in a segmented LRU cache.
//!
//! A slice is protected once it has been read, so a download that passes through evicts no popular
//! scene (journal/scene-cache.md).

use blindcast_format::{BlockRange, PackRef, VerifiedSlice};
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::UNIT_BLOCK_COUNT;

/// Share of the capacity that protected slices may keep. New slices wait in the rest for a reader.
const PROTECTED_SHARE: f64 = 0.75;

/// An aligned unit, or one block of it. The pack ID is a part, because it authorizes a read.
type Key = (PackRef, BlockRange);

#[derive(Debug)]
struct Segment {
    slices: LruCache<Key, VerifiedSlice, FxBuildHasher>,
    byte_count: usize,
}

impl Segment {
    fn new() -> Self {
        Self { slices: LruCache::unbounded_with_hasher(FxBuildHasher), byte_count: 0 }
    }

    /// `key` must be absent.
    fn insert(&mut self, key: Key, slice: VerifiedSlice) {
        self.byte_count += slice.get_payload().len();
        self.slices.put(key, slice);
    }

    fn remove(&mut self, key: &Key) -> Option<VerifiedSlice> {
        self.slices.pop(key).inspect(|slice| self.byte_count -= slice.get_payload().len())
    }

    /// Removes the least recently used slice if the segment has more than `capacity` bytes.
    fn pop_excess(&mut self, capacity: usize) -> Option<(Key, VerifiedSlice)> {
        let key = *self.slices.peek_lru().filter(|_| self.byte_count > capacity)?.0;
        Some((key, self.remove(&key)?))
    }
}

#[derive(Debug)]
pub(crate) struct SliceCache {
    probationary: Segment,
    protected: Segment,
    capacity: usize,
}

impl SliceCache {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { probationary: Segment::new(), protected: Segment::new(), capacity }
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.probationary.byte_count + self.protected.byte_count
    }

    fn contains(&self, key: &Key) -> bool {
        self.protected.slices.contains(key) || self.probationary.slices.contains(key)
    }

    pub(crate) fn has_block(&self, pack: PackRef, block: BlockRange) -> bool {
        self.contains(&(pack, get_unit(block))) || self.contains(&(pack, block))
    }

    fn read_slice(&mut self, key: Key) -> Option<VerifiedSlice> {
        let Some(slice) = self.probationary.remove(&key) else {
            return self.protected.slices.get(&key).cloned();
        };
        self.protected.insert(key, slice.clone());
        let capacity = (PROTECTED_SHARE * self.capacity as f64) as usize;
        while let Some((key, demoted)) = self.protected.pop_excess(capacity) {
            self.probationary.insert(key, demoted);
        }
        Some(slice)
    }

    /// Passes the cached parts of `blocks` to `consume` in order, and returns the missing ranges.
    pub(crate) fn read(
        &mut self,
        pack: PackRef,
        blocks: BlockRange,
        mut consume: impl FnMut(VerifiedSlice),
    ) -> Vec<BlockRange> {
        let mut gaps: Vec<BlockRange> = Vec::new();
        for part in blocks.split_aligned(UNIT_BLOCK_COUNT) {
            if let Some(slice) = self.read_slice((pack, get_unit(part))) {
                consume(slice.narrow(part));
                continue;
            }
            for block in part.split(1) {
                match (self.read_slice((pack, block)), gaps.last_mut()) {
                    (Some(slice), _) => consume(slice),
                    (None, Some(gap)) if gap.end == block.start => gap.end = block.end,
                    (None, _) => gaps.push(block),
                }
            }
        }
        gaps
    }

    /// Stores `slice` in the units of a seek, which is then served without hashing.
    pub(crate) fn insert(&mut self, pack: PackRef, slice: &VerifiedSlice) {
        for part in slice.split_aligned(UNIT_BLOCK_COUNT) {
            let blocks = part.get_blocks();
            if self.contains(&(pack, blocks)) || self.contains(&(pack, get_unit(blocks))) {
                continue;
            }
            for block in blocks.split(1) {
                self.probationary.remove(&(pack, block));
                self.protected.remove(&(pack, block));
            }
            self.probationary.insert((pack, blocks), part);
            while self.probationary.pop_excess(self.capacity - self.protected.byte_count).is_some()
            {
            }
        }
    }
}

/// Returns the aligned unit that contains `part`.
fn get_unit(part: BlockRange) -> BlockRange {
    const { assert!(UNIT_BLOCK_COUNT <= 2, "a key must be a unit or one block") };
    let start = part.start - part.start % UNIT_BLOCK_COUNT;
    BlockRange { start, end: start + UNIT_BLOCK_COUNT }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{BLOCK_LENGTH, PackId, PackSerial};
    use blindcast_testkit::modeled::model_slice;

    use super::*;

    const PACK: PackRef =
        PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 64 * BLOCK_LENGTH };

    fn insert_blocks(cache: &mut SliceCache, start: u32, end: u32) {
        cache.insert(PACK, &model_slice(&PACK, BlockRange { start, end }).verify(&PACK).unwrap());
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
    fn keeps_a_popular_scene_while_a_download_passes() {
        let mut cache = SliceCache::new(16 * BLOCK_LENGTH as usize);
        insert_blocks(&mut cache, 0, 8);
        assert_eq!(list_gaps(&mut cache, PACK, 0, 8), []);
        insert_blocks(&mut cache, 8, 64);
        assert_eq!(cache.get_byte_count(), 16 * BLOCK_LENGTH as usize);
        assert_eq!(list_gaps(&mut cache, PACK, 0, 64), [(8, 56)]);
    }

    #[test]
    fn hides_slices_from_a_reader_without_the_pack_id() {
        let mut cache = SliceCache::new(1 << 20);
        insert_blocks(&mut cache, 0, 2);
        assert_eq!(list_gaps(&mut cache, PackRef { id: PackId([2; 32]), ..PACK }, 0, 2), [(0, 2)]);
    }
}
