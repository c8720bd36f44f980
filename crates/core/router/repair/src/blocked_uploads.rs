//! Ends the deadlock of uploads that each keep a part of the space that the others need.
//!
//! Admission counts only new packs, but an upload also needs three replicas of the archived packs
//! that it reuses, and those give way to nothing else. Of the uploads that lack replicas, the one
//! that lacks the fewest bytes may evict the others' archived ones, which increases its lead.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackSerial, TitleId};
use blindcast_protocol::storage::REPLICA_COUNT;
use blindcast_router_directory::{PackState, Scope};
use rand::seq::IteratorRandom;

/// The bytes of an upload's missing replicas, and its title. The lower one has precedence.
type Rank = (u64, TitleId);

/// The leased packs of the uploads that lack a replica. Any other upload may report its result.
pub(crate) struct BlockedUploads(BTreeMap<PackSerial, Rank>);

impl BlockedUploads {
    pub(crate) fn new(scope: &Scope, leased_serials: &BTreeSet<PackSerial>) -> Self {
        let (mut titles, mut missing_bytes) = (Vec::new(), BTreeMap::<_, u64>::new());
        for &serial in leased_serials {
            let PackStatus::Live(live) = scope.catalog.get_pack(serial) else { continue };
            let replica_count = scope.directory.get_pack(serial).get_replica_count();
            *missing_bytes.entry(live.title).or_default() +=
                u64::from(live.pack.length) * REPLICA_COUNT.saturating_sub(replica_count) as u64;
            titles.push((serial, live.title));
        }
        let ranks =
            titles.into_iter().map(|(serial, title)| (serial, (missing_bytes[&title], title)));
        Self(ranks.filter(|(_, (byte_count, _))| *byte_count > 0).collect())
    }

    /// Returns up to `max_count` of the archived packs that give way to another upload.
    pub(crate) fn sample_yielding_packs(
        &self,
        scope: &mut Scope,
        max_count: usize,
    ) -> Vec<PackSerial> {
        let (first_rank, directory) = (self.0.values().min(), &*scope.directory);
        let packs = self.0.iter().filter(|(serial, rank)| {
            let entry = directory.get_pack(**serial);
            Some(*rank) > first_rank
                && entry.state == PackState::Saved
                && entry.health.archive_count > 0
        });
        packs.map(|(serial, _)| *serial).sample(scope.random, max_count)
    }

    /// Returns whether the upload of the pack `waiting` has precedence over that of `stored`.
    pub(crate) fn precedes(&self, waiting: PackSerial, stored: PackSerial) -> bool {
        self.0.get(&waiting).is_some_and(|rank| Some(rank) < self.0.get(&stored))
    }
}
