//! Tabs that can start a copy, indexed by free space for sampling in constant time.

use std::hash::Hash;

use blindcast_format::MAX_PACK_LENGTH;
use rand::{RngExt, rngs::StdRng};
use rustc_hash::FxHashMap;

use super::placement::SAMPLE_COUNT;

pub(super) struct Pool<K> {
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
    pub(super) fn set(&mut self, key: K, free_bytes: u64) {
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
    pub(super) fn list_members(&self) -> impl Iterator<Item = &(K, u64)> {
        self.classes.iter().rev().flatten()
    }

    /// Returns the number of members in the classes in which `length` bytes certainly fit.
    fn count_fitting(&self, length: u32) -> usize {
        self.classes[get_class(length.into()) + 1..].iter().map(Vec::len).sum()
    }

    /// Calls `visit` with a random sample of the members in which `length` bytes fit, or with all
    /// of them if there are few.
    pub(super) fn sample(&self, random: &mut StdRng, length: u32, mut visit: impl FnMut(K)) {
        let (boundary, fitting) = self.classes[get_class(length.into())..].split_at(1);
        let count = self.count_fitting(length);
        if count > SAMPLE_COUNT {
            for _ in 0..SAMPLE_COUNT {
                let member = fitting.iter().flatten().nth(random.random_range(0..count));
                member.into_iter().for_each(|(key, _)| visit(*key));
            }
            return;
        }
        let boundary = &boundary[0];
        let (head, tail) = boundary.split_at(random.random_range(0..=boundary.len()));
        let boundary = tail.iter().chain(head).take(2 * SAMPLE_COUNT);
        let members = fitting.iter().flatten().chain(boundary);
        members.filter(|(_, free)| *free >= u64::from(length)).for_each(|(key, _)| visit(*key));
    }
}

fn get_class(bytes: u64) -> usize {
    let bytes = bytes.clamp(4, 2 * u64::from(MAX_PACK_LENGTH));
    let exponent = bytes.ilog2();
    (4 * exponent) as usize + (bytes >> (exponent - 2) & 3) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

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
            let mut actual = BTreeSet::new();
            pool.sample(&mut random, length, |key| assert!(actual.insert(key)));
            let expected = (0..free_bytes.len()).filter(|key| free_bytes[*key] >= length.into());
            assert!(actual.into_iter().eq(expected));
        }
    }
}
