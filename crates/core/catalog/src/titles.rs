//! Saving revisions, deleting titles and revoking access to them.

use std::{collections::BTreeSet, sync::Arc};

use blindcast_format::{PackRef, PublicKey, Revision, TitleId};
use blindcast_protocol::Timestamp;

use crate::{
    Applied, Change, LeaseId, Outcome, Rejection, RevocationTarget, Title,
    apply::{ApplyResult, Transaction, check_limit},
    schema::{
        Clusters, OwnerTitles, PackRow, Packs, Reservations, RevisionNumbers, Revisions,
        Revocations, Titles,
    },
    table::{ReadTables, StorageResult, WriteTables},
};

/// Revisions per title. A reservation reads all of them.
const MAX_REVISION_COUNT: usize = 256;

/// Saves `revision` without a lease or a quota check, for a catalog whose packs already exist.
///
/// The serials of its new packs must be consecutive from `Totals::next_serial`, in any order.
pub fn preload_revision(
    tables: &mut impl WriteTables,
    now: Timestamp,
    revision: &Arc<Revision>,
) -> StorageResult<Applied> {
    Transaction::run(tables, now, |transaction| {
        let header = revision.get_header();
        let next_serial = transaction.counters.totals.next_serial;
        let data_packs = revision.packs.iter().map(|pack| (*pack, false));
        let parity_packs = revision.list_parity_packs().map(|pack| (*pack, true));
        let mut packs: Vec<_> = data_packs.chain(parity_packs).collect();
        packs.retain(|(pack, _)| pack.serial.0 >= next_serial);
        packs.sort_unstable();
        if !packs.iter().zip(next_serial..).all(|((pack, _), serial)| pack.serial.0 == serial) {
            let reason = format!("preloaded serials are not consecutive from {next_serial}");
            return Err(Rejection::Invalid { reason }.into());
        }
        let (title, number) = (header.get_title_id(), transaction.counters.next_revision_number);
        let mut added_bytes = 0;
        for (PackRef { id, length, .. }, is_parity) in packs {
            transaction.add_pack(PackRow {
                id,
                length,
                title,
                is_parity,
                revision: Some(number),
            })?;
            added_bytes += u64::from(length);
        }
        transaction.update_member(header.get_owner(), |member| member.used_bytes += added_bytes)?;
        transaction.insert_revision(revision, added_bytes)?;
        Ok(Outcome::Committed { root: revision.get_root(), is_new: true })
    })
}

/// Returns the revisions of `title`, oldest first.
fn list_revisions(tables: &impl ReadTables, title: TitleId) -> StorageResult<Vec<Arc<Revision>>> {
    let mut revisions = Vec::new();
    for root in tables.get::<Titles>(&title)?.into_iter().flat_map(|row| row.revisions) {
        if let Some(number) = tables.get::<RevisionNumbers>(&root)? {
            revisions.extend(tables.get::<Revisions>(&number)?);
        }
    }
    Ok(revisions)
}

/// The condition of `Command::DeleteTitleVersion`, for the title's current `row`.
pub fn check_title_version(
    title: TitleId,
    row: Option<Title>,
    updated: Timestamp,
) -> Result<(), Rejection> {
    match row {
        None => Err(Rejection::TitleNotFound { title }),
        Some(row) if row.updated != updated => Err(Rejection::TitleUpdated { title }),
        Some(_) => Ok(()),
    }
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn list_saved_packs(&self, title: TitleId) -> StorageResult<BTreeSet<PackRef>> {
        let revisions = list_revisions(self.tables, title)?;
        Ok(revisions.iter().flat_map(|revision| revision.list_all_packs()).copied().collect())
    }

    pub(crate) fn commit(
        &mut self,
        owner: PublicKey,
        lease: LeaseId,
        expected: u32,
        revision: &Arc<Revision>,
    ) -> ApplyResult<Outcome> {
        let (root, title) = (revision.get_root(), revision.get_header().get_title_id());
        if revision.get_header().get_owner() != owner {
            return Err(Rejection::NotAuthorized { requester: owner, title }.into());
        }
        self.authorize_upload(owner, title)?;
        let is_new = self.tables.get::<RevisionNumbers>(&root)?.is_none();
        if is_new {
            let actual = self.tables.get::<Titles>(&title)?.map_or(0, |row| row.revisions.len());
            if actual != expected as usize {
                return Err(Rejection::RevisionConflict { expected, actual: actual as u32 }.into());
            }
            check_limit("revision count", actual + 1, MAX_REVISION_COUNT)?;
            let number = Some(self.counters.next_revision_number);
            let mut added_bytes = 0;
            for (pack, row) in self.list_unsaved_packs(revision)? {
                self.tables.remove::<Reservations>(&((owner, title), pack.id))?;
                self.tables.insert::<Packs>(pack.serial, PackRow { revision: number, ..row })?;
                self.changes.push(Change::PackSaved(pack.serial));
                added_bytes += u64::from(pack.length);
            }
            self.insert_revision(revision, added_bytes)?;
        }
        self.end_lease(owner, lease)?;
        Ok(Outcome::Committed { root, is_new })
    }

    /// Checks that every pack of `revision` is live in its title, and returns the unsaved ones.
    fn list_unsaved_packs(&self, revision: &Revision) -> ApplyResult<Vec<(PackRef, PackRow)>> {
        let validation = revision.validate();
        validation.map_err(|error| Rejection::Invalid { reason: error.to_string() })?;
        let scope = (revision.get_header().get_owner(), revision.get_header().get_title_id());
        let mut unsaved_packs = Vec::new();
        for &pack in revision.list_all_packs() {
            let row = self.tables.get::<Packs>(&pack.serial)?;
            let row = row
                .filter(|row| row.to_live_pack(pack.serial).pack == pack && row.title == scope.1)
                .ok_or(Rejection::PackNotReserved { pack })?;
            if row.revision.is_none() {
                // Two owners can reserve under one title ID until the first of them commits.
                let reservation = self.tables.get::<Reservations>(&(scope, pack.id))?;
                if reservation.is_none_or(|reservation| reservation.serial != pack.serial) {
                    return Err(Rejection::PackNotReserved { pack }.into());
                }
                unsaved_packs.push((pack, row));
            }
        }
        Ok(unsaved_packs)
    }

    fn insert_revision(&mut self, revision: &Arc<Revision>, added_bytes: u64) -> StorageResult<()> {
        let header = revision.get_header();
        let (root, owner, title) = (header.get_root(), header.get_owner(), header.get_title_id());
        let number = self.counters.next_revision_number;
        self.counters.next_revision_number += 1;
        self.tables.insert::<RevisionNumbers>(root, number)?;
        self.tables.insert::<Revisions>(number, revision.clone())?;
        let mut row = self.tables.get::<Titles>(&title)?.unwrap_or_else(|| {
            self.counters.totals.title_count += 1;
            Title { owner, revisions: Vec::new(), stored_bytes: 0, updated: self.now }
        });
        row.revisions.push(root);
        row.stored_bytes += added_bytes;
        row.updated = self.now;
        self.tables.insert::<Titles>(title, row)?;
        self.changes.push(Change::RevisionAdded(root));
        self.tables.insert::<OwnerTitles>((owner, title), ())
    }

    /// Returns the title if `requester` is its owner or the operator.
    pub(crate) fn authorize_title(
        &self,
        requester: PublicKey,
        title: TitleId,
    ) -> ApplyResult<Title> {
        let row = self.tables.get::<Titles>(&title)?.ok_or(Rejection::TitleNotFound { title })?;
        let operator = self.tables.get::<Clusters>(&())?.map(|cluster| cluster.operator);
        if requester != row.owner && Some(requester) != operator {
            return Err(Rejection::NotAuthorized { requester, title }.into());
        }
        Ok(row)
    }

    pub(crate) fn delete_title(&mut self, requester: PublicKey, title: TitleId) -> ApplyResult {
        let row = self.authorize_title(requester, title)?;
        for pack in self.list_saved_packs(title)? {
            self.remove_pack(row.owner, pack.serial)?;
        }
        for root in row.revisions {
            if let Some(number) = self.tables.get::<RevisionNumbers>(&root)? {
                self.tables.remove::<Revisions>(&number)?;
            }
            self.tables.remove::<RevisionNumbers>(&root)?;
            self.changes.push(Change::RevisionRemoved(root));
        }
        self.tables.remove::<Titles>(&title)?;
        self.tables.remove::<OwnerTitles>(&(row.owner, title))?;
        self.counters.totals.title_count -= 1;
        Ok(())
    }

    pub(crate) fn revoke(
        &mut self,
        requester: PublicKey,
        title: TitleId,
        target: RevocationTarget,
    ) -> ApplyResult {
        self.authorize_title(requester, title)?;
        self.tables.insert::<Revocations>((title, target.to_key()), ())?;
        Ok(())
    }
}
