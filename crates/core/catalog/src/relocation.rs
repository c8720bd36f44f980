//! New locations for the chunks of a saved revision whose packs are lost.
//!
//! A revision may share a pack with an earlier one, and its source then cannot reproduce that pack.
//! A relocation only adds packs, so every other revision keeps its own.

use std::sync::Arc;

use blindcast_format::{PublicKey, Revision};

use crate::{
    Change, LeaseId, Outcome, Rejection,
    schema::{PackRow, Packs, RevisionNumber, RevisionNumbers, Revisions, Titles},
    table::WriteTables,
    transaction::{ApplyResult, Transaction},
};

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn relocate_revision(
        &mut self,
        owner: PublicKey,
        lease: LeaseId,
        expected_number: RevisionNumber,
        revision: &Arc<Revision>,
    ) -> ApplyResult<Outcome> {
        let (root, title) = (revision.get_root(), revision.get_header().get_title_id());
        self.authorize_upload(owner, title)?;
        let conflict = || Rejection::ParentMismatch { title };
        let mut record = self.tables.get::<Titles>(&title)?.ok_or_else(conflict)?;
        if !record.revisions.contains(&root) {
            return Err(conflict().into());
        }
        let old_number = self.tables.get::<RevisionNumbers>(&root)?.ok_or_else(conflict)?;
        let old = self.tables.get::<Revisions>(&old_number)?.ok_or_else(conflict)?;
        if old == *revision {
            return Ok(Outcome::Committed { root, is_new: false });
        }
        if old_number != expected_number {
            return Err(conflict().into());
        }
        let unsaved_packs = self.list_unsaved_packs(revision)?;
        let mut own_packs = Vec::new();
        for pack in revision.list_all_packs() {
            let row = self.tables.get::<Packs>(&pack.serial)?;
            let own_row = row.filter(|row| row.revision == Some(old_number));
            own_packs.extend(own_row.map(|row| (pack.serial, row)));
        }
        let mut old_own_count = 0;
        for pack in old.list_all_packs() {
            let row = self.tables.get::<Packs>(&pack.serial)?;
            old_own_count += usize::from(row.is_some_and(|row| row.revision == Some(old_number)));
        }
        // Another device's relocation may have added packs that this one does not know.
        if own_packs.len() != old_own_count
            || !revision.stripes.starts_with(&old.stripes)
            || revision.manifest != old.manifest
        {
            return Err(conflict().into());
        }
        let added_length = revision.get_catalog_length().saturating_sub(old.get_catalog_length());
        self.check_relocated_length(title, added_length)?;

        self.update_usage(owner, |usage| usage.manifest_length += added_length)?;
        // A new number, because caches of revisions are never invalidated.
        let number = self.counters.next_revision_number;
        record.stored_bytes += self.save_packs(owner, unsaved_packs)?;
        for (serial, row) in own_packs {
            self.tables.insert::<Packs>(serial, PackRow { revision: Some(number), ..row })?;
        }
        self.counters.next_revision_number += 1;
        self.tables.remove::<Revisions>(&old_number)?;
        self.tables.insert::<Revisions>(number, revision.clone())?;
        self.tables.insert::<RevisionNumbers>(root, number)?;
        self.tables.insert::<Titles>(title, record)?;
        self.changes.push(Change::RevisionAdded(root));
        self.release_unsaved_packs(owner, lease)?;
        Ok(Outcome::Committed { root, is_new: true })
    }
}
