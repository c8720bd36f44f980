//! Removes the second replica set of chunks whose first pack has returned.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::{ChunkLocation, PackRef, Revision, TitleId};

use crate::{
    Change, Rejection,
    schema::{PackRow, Packs, RevisionNumbers, Revisions, Titles},
    table::WriteTables,
    transaction::{ApplyResult, Transaction},
};

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn merge_duplicates(
        &mut self,
        title: TitleId,
        confirmed_packs: &[PackRef],
    ) -> ApplyResult {
        let mut record =
            self.tables.get::<Titles>(&title)?.ok_or(Rejection::TitleNotFound { title })?;
        let mut revisions = Vec::new();
        for root in &record.revisions {
            let Some(number) = self.tables.get::<RevisionNumbers>(root)? else { continue };
            revisions.extend(self.tables.get::<Revisions>(&number)?.map(|saved| (number, saved)));
        }
        let (mut first_locations, mut removed, mut kept) =
            (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for (_, saved) in &revisions {
            for (index, segment) in saved.manifest.get_segments().iter().enumerate() {
                let Some(location @ (pack, _)) = saved.get_location(index) else { continue };
                if confirmed_packs.contains(&pack) {
                    first_locations.entry(segment.chunk_id).or_insert(location);
                }
                let is_duplicate =
                    first_locations.get(&segment.chunk_id).is_some_and(|first| first.0 != pack);
                if is_duplicate { &mut removed } else { &mut kept }.insert(pack);
            }
        }
        removed.retain(|pack| !kept.contains(pack));
        for stripe in revisions.iter().flat_map(|(_, saved)| &saved.stripes) {
            if stripe.data.iter().all(|pack| removed.contains(pack)) {
                removed.extend(&stripe.parity);
            } else {
                removed.retain(|pack| !stripe.data.contains(pack));
            }
        }
        for (old_number, saved) in revisions {
            if !saved.packs.iter().any(|pack| removed.contains(pack)) {
                continue;
            }
            let mut revision = Revision::clone(&saved);
            revision.packs.retain(|pack| !removed.contains(pack));
            revision.stripes.retain(|stripe| !removed.contains(&stripe.data[0]));
            for (index, segment) in saved.manifest.get_segments().iter().enumerate() {
                let location =
                    saved.get_location(index).filter(|(pack, _)| !removed.contains(pack));
                let (pack, offset) = location.unwrap_or_else(|| first_locations[&segment.chunk_id]);
                let pack_index =
                    revision.packs.iter().position(|other| *other == pack).unwrap_or_else(|| {
                        revision.packs.push(pack);
                        revision.packs.len() - 1
                    });
                revision.locations[index] = ChunkLocation { pack_index: pack_index as u32, offset };
            }
            let (root, number) = (revision.get_root(), self.counters.next_revision_number);
            self.counters.next_revision_number += 1;
            for pack in revision.list_all_packs() {
                let row = self.tables.get::<Packs>(&pack.serial)?;
                if let Some(row) = row.filter(|row| row.revision == Some(old_number)) {
                    self.tables
                        .insert::<Packs>(pack.serial, PackRow { revision: Some(number), ..row })?;
                }
            }
            self.tables.remove::<Revisions>(&old_number)?;
            self.tables.insert::<Revisions>(number, revision.into())?;
            self.tables.insert::<RevisionNumbers>(root, number)?;
            self.changes.push(Change::RevisionAdded(root));
        }
        for pack in removed {
            record.stored_bytes -= u64::from(pack.length);
            self.remove_pack(record.owner, pack.serial)?;
        }
        Ok(self.tables.insert::<Titles>(title, record)?)
    }
}
