//! Verified slices in memory, in a segmented LRU cache.
//!
//! A slice is protected once it has been read, so a download that passes through evicts no popular
//! scene (journal/scene-cache.md).

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackRef, VerifiedSlice};
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::UNIT_BLOCK_COUNT;

/// Bytes of hot content that a caching peer keeps in memory.
pub(crate) const PEER_CACHE_CAPACITY: usize = 16 << 20;

/// Share of the capacity that protected slices may keep. New slices wait in the rest for a reader.
const PROTECTED_SHARE: f64 = 0.75;

/// An aligned unit, or one block of it. The pack ID is a part, because it authorizes a read.
type Key = (PackRef, BlockRange);

pub(crate) trait CacheEntry: Clone {
    fn get_byte_count(&self) -> usize;
}

impl CacheEntry for VerifiedSlice {
    fn get_byte_count(&self) -> usize {
        self.get_payload().len()
    }
}

/// A slice without its payload.
impl CacheEntry for BlockRange {
    fn get_byte_count(&self) -> usize {
        (self.len() * BLOCK_LENGTH) as usize
    }
}

#[derive(Debug)]
struct Segment<T> {
    slices: LruCache<Key, T, FxBuildHasher>,
    byte_count: usize,
}

impl<T: CacheEntry> Segment<T> {
    fn new() -> Self {
        Self { slices: LruCache::unbounded_with_hasher(FxBuildHasher), byte_count: 0 }
    }

    /// `key` must be absent.
    fn insert(&mut self, key: Key, slice: T) {
        self.byte_count += slice.get_byte_count();
        self.slices.put(key, slice);
    }

    fn remove(&mut self, key: &Key) -> Option<T> {
        self.slices.pop(key).inspect(|slice| self.byte_count -= slice.get_byte_count())
    }

    /// Removes the least recently used slice if the segment has more than `capacity` bytes.
    fn pop_excess(&mut self, capacity: usize) -> Option<(Key, T)> {
        let key = *self.slices.peek_lru().filter(|_| self.byte_count > capacity)?.0;
        Some((key, self.remove(&key)?))
    }
}

#[derive(Debug)]
pub(crate) struct SliceCache<T = VerifiedSlice> {
    probationary: Segment<T>,
    protected: Segment<T>,
    capacity: usize,
}

impl<T: CacheEntry> SliceCache<T> {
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

    fn read_slice(&mut self, key: Key) -> Option<T> {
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

    /// `blocks` must be an aligned unit, or one block of it.
    fn insert_slice(&mut self, pack: PackRef, blocks: BlockRange, slice: T) {
        if self.contains(&(pack, blocks)) || self.contains(&(pack, get_unit(blocks))) {
            return;
        }
        for block in blocks.split(1) {
            self.probationary.remove(&(pack, block));
            self.protected.remove(&(pack, block));
        }
        self.probationary.insert((pack, blocks), slice);
        while self.probationary.pop_excess(self.capacity - self.protected.byte_count).is_some() {}
    }
}

impl SliceCache {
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
            self.insert_slice(pack, part.get_blocks(), part);
        }
    }
}

/// Predicts the content of another peer's cache, by applying its eviction policy to its fills and reads.
#[derive(Debug)]
pub struct CacheModel(SliceCache<BlockRange>);

impl Default for CacheModel {
    fn default() -> Self {
        Self(SliceCache::new(PEER_CACHE_CAPACITY))
    }
}

impl CacheModel {
    pub fn has_unit(&self, pack: PackRef, unit: BlockRange) -> bool {
        unit.split(1).all(|block| self.0.has_block(pack, block))
    }

    /// Protects `unit` if it is cached. It must be an aligned unit, or one block of it.
    pub fn record_read(&mut self, pack: PackRef, unit: BlockRange) {
        self.0.read_slice((pack, get_unit(unit))).or_else(|| self.0.read_slice((pack, unit)));
    }

    pub fn record_fill(&mut self, pack: PackRef, blocks: BlockRange) {
        for part in blocks.split_aligned(UNIT_BLOCK_COUNT) {
            self.0.insert_slice(pack, part, part);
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
    use blindcast_format::{PackId, PackSerial};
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
    fn model_evicts_the_same_units_as_the_cache() {
        let pack = PackRef { length: 4096 * BLOCK_LENGTH, ..PACK };
        let (mut cache, mut model) = (SliceCache::new(PEER_CACHE_CAPACITY), CacheModel::default());
        let list_units = |start, end| BlockRange { start, end }.split_aligned(UNIT_BLOCK_COUNT);
        for (start, end) in [(1, 301), (100, 200), (302, 2002), (1500, 2400), (0, 50)] {
            for unit in list_units(start, end) {
                model.record_read(pack, unit);
                for gap in cache.read(pack, unit, |_| {}) {
                    cache.insert(pack, &model_slice(&pack, gap).verify(&pack).unwrap());
                    model.record_fill(pack, gap);
                }
            }
            for block in pack.get_all_blocks().split(1) {
                assert_eq!(model.has_unit(pack, block), cache.has_block(pack, block), "{block:?}");
            }
        }
        assert!(!model.has_unit(pack, BlockRange { start: 400, end: 402 }));
    }

    #[test]
    fn hides_slices_from_a_reader_without_the_pack_id() {
        let mut cache = SliceCache::new(1 << 20);
        insert_blocks(&mut cache, 0, 2);
        assert_eq!(list_gaps(&mut cache, PackRef { id: PackId([2; 32]), ..PACK }, 0, 2), [(0, 2)]);
    }
}
