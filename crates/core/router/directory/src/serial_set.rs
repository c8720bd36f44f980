//! A set of pack serials that stays small for an archive's inventory, and never rehashes.

use std::collections::{BTreeMap, btree_map::Entry};

use blindcast_format::PackSerial;
use blindcast_protocol::mesh::SerialMask;

#[derive(Clone, Default)]
pub struct SerialSet {
    /// The `bits` of each nonempty [`SerialMask`], by its `index`.
    masks: BTreeMap<u64, u64>,
    length: usize,
}

impl SerialSet {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn contains(&self, serial: &PackSerial) -> bool {
        let SerialMask { index, bits } = (*serial).into();
        self.masks.get(&index).is_some_and(|known| known & bits != 0)
    }

    /// Returns the serials in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = PackSerial> + Clone {
        self.list_masks().flat_map(SerialMask::list_serials)
    }

    pub fn list_masks(&self) -> impl ExactSizeIterator<Item = SerialMask> + Clone {
        self.masks.iter().map(|(&index, &bits)| SerialMask { index, bits })
    }

    /// Returns the serials that `other` lacks in ascending order, in one pass over both sets.
    pub(crate) fn list_difference(&self, other: &Self) -> impl Iterator<Item = PackSerial> {
        let mut others = other.list_masks().peekable();
        self.list_masks().flat_map(move |SerialMask { index, bits }| {
            while others.next_if(|other| other.index < index).is_some() {}
            let common_bits =
                others.next_if(|other| other.index == index).map_or(0, |other| other.bits);
            SerialMask { index, bits: bits & !common_bits }.list_serials()
        })
    }

    /// Equals `iter().nth(position)`, but skips whole masks.
    pub fn find_nth(&self, mut position: usize) -> Option<PackSerial> {
        self.list_masks().find_map(|mask| {
            let next_position = position.checked_sub(mask.bits.count_ones() as usize);
            let serial = next_position.map_or_else(|| mask.list_serials().nth(position), |_| None);
            position = next_position.unwrap_or(0);
            serial
        })
    }

    /// Takes a serial or a mask, and returns whether the set has grown.
    pub fn insert(&mut self, serials: impl Into<SerialMask>) -> bool {
        let SerialMask { index, bits } = serials.into();
        if bits == 0 {
            return false;
        }
        let known = self.masks.entry(index).or_default();
        let new_bits = bits & !*known;
        *known |= bits;
        self.length += new_bits.count_ones() as usize;
        new_bits != 0
    }

    pub fn remove(&mut self, serial: PackSerial) -> bool {
        let SerialMask { index, bits } = serial.into();
        let Entry::Occupied(mut known) = self.masks.entry(index) else { return false };
        let was_present = known.get() & bits != 0;
        *known.get_mut() &= !bits;
        if *known.get() == 0 {
            known.remove();
        }
        self.length -= usize::from(was_present);
        was_present
    }

    pub fn pop_last(&mut self) -> Option<SerialMask> {
        let (index, bits) = self.masks.pop_last()?;
        self.length -= bits.count_ones() as usize;
        Some(SerialMask { index, bits })
    }
}

impl<T: Into<SerialMask>> Extend<T> for SerialSet {
    fn extend<I: IntoIterator<Item = T>>(&mut self, serials: I) {
        serials.into_iter().for_each(|serial| _ = self.insert(serial));
    }
}

impl FromIterator<PackSerial> for SerialSet {
    /// Fills the tree's nodes, which single insertions leave half empty.
    fn from_iter<I: IntoIterator<Item = PackSerial>>(serials: I) -> Self {
        let mut masks = Vec::from_iter(serials.into_iter().map(SerialMask::from));
        masks.sort_unstable_by_key(|mask| mask.index);
        let masks = BTreeMap::from_iter(
            (masks.chunk_by(|left, right| left.index == right.index))
                .map(|equal| (equal[0].index, equal.iter().fold(0, |bits, mask| bits | mask.bits))),
        );
        Self { length: masks.values().map(|bits| bits.count_ones() as usize).sum(), masks }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn matches_a_reference_model() {
        let (mut set, mut model) = (SerialSet::default(), BTreeSet::new());
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let start = [0, 1 << 40, u64::MAX - 99][random.random_range(0..3)];
            let serial = PackSerial(start + random.random_range(0..100));
            assert_eq!(set.contains(&serial), model.contains(&serial));
            match random.random() {
                true => assert_eq!(set.insert(serial), model.insert(serial)),
                false => assert_eq!(set.remove(serial), model.remove(&serial)),
            }
            let other = BTreeSet::from_iter(
                model.iter().copied().filter(|_| random.random_bool(0.1)).chain([serial]),
            );
            let other_set = SerialSet::from_iter(other.iter().copied());
            assert!(set.list_difference(&other_set).eq(model.difference(&other).copied()));
            assert!(other_set.list_difference(&set).eq(other.difference(&model).copied()));
            let position = random.random_range(0..=model.len());
            for set in [&set, &SerialSet::from_iter(model.iter().rev().chain(&model).copied())] {
                assert!(set.iter().eq(model.iter().copied()) && set.len() == model.len());
                assert_eq!(set.find_nth(position), model.iter().nth(position).copied());
            }
        }
    }
}
