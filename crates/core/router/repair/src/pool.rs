//! Tabs that can start a copy, indexed by free space for sampling in constant time.

use std::hash::Hash;

use blindcast_format::MAX_PACK_LENGTH;
use rand::{RngExt, rngs::StdRng};
use rustc_hash::FxHashMap;

/// Candidates that are compared for one replica. It also bounds the share of placements that a
/// tab can attract with a forged measurement.
pub(crate) const SAMPLE_COUNT: usize = 8;

pub(crate) struct Pool<K> {
    /// Members and their free bytes, in four size classes per power of two.
    classes: Vec<Vec<(K, u64)>>,
    positions: FxHashMap<K, (usize, usize)>,
}

impl<K> Default for Pool<K> {
    fn default() -> Self {
        let classes = (0..=get_class(u64::MAX)).map(|_| Vec::new()).collect();
        Self { classes, positions: FxHashMap::default() }
    }
}

impl<K: Copy + Eq + Hash> Pool<K> {
    /// Adds or updates `key`, or removes it if `free_bytes` is 0.
    pub(crate) fn set(&mut self, key: K, free_bytes: u64) {
        let class = get_class(free_bytes);
        if let Some(&(old_class, index)) = self.positions.get(&key) {
            if old_class == class && free_bytes > 0 {
                self.classes[class][index].1 = free_bytes;
                return;
            }
            self.positions.remove(&key);
            self.classes[old_class].swap_remove(index);
            if let Some((moved, _)) = self.classes[old_class].get(index) {
                self.positions.insert(*moved, (old_class, index));
            }
        }
        if free_bytes > 0 {
            self.positions.insert(key, (class, self.classes[class].len()));
            self.classes[class].push((key, free_bytes));
        }
    }

    /// Returns the members, roughly by descending free space.
    pub(crate) fn list_members(&self) -> impl Iterator<Item = &(K, u64)> {
        self.classes.iter().rev().flatten()
    }

    /// Returns a random sample of the members in which `length` bytes fit, or all if there are few.
    pub(crate) fn sample(&self, random: &mut StdRng, length: u32) -> Vec<K> {
        let (boundary, fitting) = self.classes[get_class(length.into())..].split_at(1);
        let count: usize = fitting.iter().map(Vec::len).sum();
        if count > SAMPLE_COUNT {
            let draw_member = |_| fitting.iter().flatten().nth(random.random_range(0..count));
            return (0..SAMPLE_COUNT).filter_map(draw_member).map(|(key, _)| *key).collect();
        }
        let boundary = &boundary[0];
        let (head, tail) = boundary.split_at(random.random_range(0..=boundary.len()));
        let boundary = tail.iter().chain(head).take(2 * SAMPLE_COUNT);
        let members = fitting.iter().flatten().chain(boundary);
        members.filter(|(_, free)| *free >= u64::from(length)).map(|(key, _)| *key).collect()
    }
}

fn get_class(bytes: u64) -> usize {
    let bytes = bytes.clamp(4, 2 * u64::from(MAX_PACK_LENGTH));
    let exponent = bytes.ilog2();
    (4 * exponent) as usize + (bytes >> (exponent - 2) & 3) as usize
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn samples_exactly_the_members_with_enough_space() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut pool, mut free_bytes) = (Pool::default(), [0; 8]);
        for _ in 0..5000 {
            let key = random.random_range(0..free_bytes.len());
            free_bytes[key] = random.random_range(0..1u64 << 28) >> random.random_range(0..30);
            pool.set(key, free_bytes[key]);
            let length = random.random_range(0..MAX_PACK_LENGTH) >> random.random_range(0..26) | 1;
            let mut actual = pool.sample(&mut random, length);
            actual.sort_unstable();
            let expected = (0..free_bytes.len()).filter(|key| free_bytes[*key] >= length.into());
            assert!(actual.into_iter().eq(expected));
        }
    }
}
