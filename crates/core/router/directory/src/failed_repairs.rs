//! The sets of corrupt replicas from which repair could not restore a pack.
//!
//! A failure applies to every subset of the replicas that it read, and to no other set. Routers keep
//! the maximal sets, so they agree whatever the order of the reports (journal/damaged-replicas.md).

use blindcast_format::{PackSerial, PeerId};
use blindcast_protocol::mesh::DirectoryUpdate;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct FailedRepairs(FxHashMap<PackSerial, Vec<Vec<PeerId>>>);

impl FailedRepairs {
    /// Returns whether one repair of the pack has failed with all of `holders`.
    pub(crate) fn contains(&self, serial: PackSerial, holders: &[PeerId]) -> bool {
        self.0.get(&serial).into_iter().flatten().any(|tried| is_subset(holders, tried))
    }

    pub(crate) fn insert(&mut self, serial: PackSerial, holders: &[PeerId]) {
        if !self.contains(serial, holders) {
            let sets = self.0.entry(serial).or_default();
            sets.retain(|tried| !is_subset(tried, holders));
            sets.push(holders.to_vec());
        }
    }

    pub(crate) fn remove_pack(&mut self, serial: PackSerial) {
        self.0.remove(&serial);
    }

    pub(crate) fn create_snapshot(&self) -> impl Iterator<Item = DirectoryUpdate> {
        self.0.iter().flat_map(|(&serial, sets)| {
            sets.iter()
                .cloned()
                .map(move |holders| DirectoryUpdate::RepairFailed { serial, holders })
        })
    }
}

fn is_subset(holders: &[PeerId], others: &[PeerId]) -> bool {
    holders.iter().all(|holder| others.contains(holder))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_apply_to_subsets_and_not_to_unions_in_any_order() {
        let [first, second, third] = [1, 2, 3].map(|number| PeerId([number; _]));
        let (serial, mut reports) = (PackSerial(0), [&[first][..], &[first, second], &[third]]);
        for _ in 0..reports.len() {
            reports.rotate_left(1);
            let mut failures = FailedRepairs::default();
            reports.iter().for_each(|holders| failures.insert(serial, holders));
            assert!(failures.contains(serial, &[second]) && failures.contains(serial, &[third]));
            assert!(!failures.contains(serial, &[first, third]));
            assert_eq!(failures.create_snapshot().count(), 2);
        }
    }
}
