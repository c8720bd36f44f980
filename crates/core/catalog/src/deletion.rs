//! Deletion of titles, their retention for archives, and their restoration.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindcast_format::{
    Manifest, MerkleRoot, PublicKey, Revision, RevisionDescription, SignedHeader, TitleId,
    VerifiedHeader,
};
use blindcast_protocol::{WallTime, session::AccessDenial};

use crate::{
    CatalogTime, Change, DeletedTitle, Member, Rejection, RetentionHold, Title,
    schema::{
        Archives, DeletedTitles, FinalDeletions, FormerOwners, OperatorDeletions, OwnerTitles,
        PackRow, RetainedPacks, RetentionHolds, RevisionNumber, RevisionNumbers, Revisions, Titles,
        Tombstones, UnconfirmedRoots,
    },
    table::{StorageResult, TableKey, WriteTables},
    transaction::{ApplyResult, Transaction},
};

/// Time for which archives keep a deleted title.
pub const RETENTION_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);

/// Multiple of a member's quota that its live and deleted titles may take on an archive. A deletion
/// therefore frees quota at once, and cycles of uploads and deletions still cannot fill an archive.
const ARCHIVE_QUOTA_FACTOR: u64 = 2;

/// Puts at least `hold` on every deleted title.
pub fn hold_deleted_titles(
    tables: &mut impl WriteTables,
    hold: RetentionHold,
) -> StorageResult<()> {
    let rows = tables.list_all::<DeletedTitles>()?;
    for number in rows.into_iter().flat_map(|(_, deleted)| deleted.revision_numbers) {
        if tables.get::<RetentionHolds>(&number)? < Some(hold) {
            tables.insert::<RetentionHolds>(number, hold)?;
        }
    }
    Ok(())
}

impl<T: WriteTables> Transaction<'_, T> {
    /// Refuses new packs. Purging early instead would let a stolen key destroy deleted titles.
    pub(crate) fn check_retention(
        &self,
        owner: PublicKey,
        member: &Member,
        requested_bytes: u64,
    ) -> ApplyResult {
        if requested_bytes == 0 || !self.has_archive()? {
            return Ok(());
        }
        let first = ((owner, TableKey::MIN), TableKey::MIN);
        let rows = self.tables.list_while::<DeletedTitles>(&first, |key| key.0.0 == owner)?;
        let retained_bytes = rows.iter().map(|(_, deleted)| deleted.record.stored_bytes).sum();
        let limit_bytes = member.quota_bytes.saturating_mul(ARCHIVE_QUOTA_FACTOR);
        if member.used_bytes + requested_bytes + retained_bytes > limit_bytes {
            return Err(Rejection::RetentionExceeded { retained_bytes, limit_bytes }.into());
        }
        Ok(())
    }

    fn has_archive(&self) -> StorageResult<bool> {
        Ok(self.tables.list_all::<Archives>()?.iter().any(|(_, archive)| !archive.is_retired))
    }

    pub(crate) fn delete_title(
        &mut self,
        requester: PublicKey,
        title: TitleId,
        updated: WallTime,
    ) -> ApplyResult {
        let record = self.authorize_change(requester, title)?;
        if record.updated != updated {
            return Err(Rejection::TitleUpdated { title }.into());
        }
        let scope = (record.owner, title);
        let head = self.read_head(scope)?.ok_or(Rejection::TitleNotFound { title })?;
        self.tables.insert::<Tombstones>(scope, head)?;
        if self.has_term()? {
            self.tables.insert::<FormerOwners>((title, record.owner), ())?;
            if self.tables.list_all::<Archives>()?.is_empty() {
                self.tables.insert::<FinalDeletions>((title, head.root), ())?;
            }
            if requester != record.owner {
                let earlier = self.tables.list_prefix::<DeletedTitles, _, _>(scope)?;
                for root in earlier.into_iter().map(|(root, _)| root).chain([head.root]) {
                    self.tables.insert::<OperatorDeletions>((title, root), ())?;
                }
            }
        }
        self.record_denial(AccessDenial::Title(title))?;
        self.remove_ticket_notes(record.owner, title)?;
        for pack in self.list_saved_packs(title)? {
            if let Some(row) = self.take_pack(record.owner, pack.serial)? {
                self.tables.insert::<RetainedPacks>(pack.serial, row)?;
                self.changes.push(Change::PackRetained(pack.serial));
            }
        }
        let deleted = DeletedTitle {
            revision_numbers: self.unlist_title(title, &record)?,
            record: Title { updated: self.wall_time, ..record },
            purge_time: self.compute_deadline(RETENTION_PERIOD),
        };
        Ok(self.tables.insert::<DeletedTitles>((scope, head.root), deleted)?)
    }

    /// Replays a deletion of a version 1 log, which had no condition and no retention.
    pub(crate) fn delete_title_v1(&mut self, requester: PublicKey, title: TitleId) -> ApplyResult {
        let record = self.authorize_change(requester, title)?;
        for pack in self.list_saved_packs(title)? {
            self.remove_pack(record.owner, pack.serial)?;
        }
        for number in self.unlist_title(title, &record)? {
            self.tables.remove::<Revisions>(&number)?;
        }
        Ok(())
    }

    /// Removes the title and its roots, and returns the numbers of its revisions.
    fn unlist_title(
        &mut self,
        title: TitleId,
        record: &Title,
    ) -> StorageResult<Vec<RevisionNumber>> {
        let mut numbers = Vec::new();
        for root in &record.revisions {
            numbers.extend(self.tables.get::<RevisionNumbers>(root)?);
            self.tables.remove::<RevisionNumbers>(root)?;
            self.tables.remove::<UnconfirmedRoots>(&(title, *root))?;
            self.changes.push(Change::RevisionRemoved(*root));
        }
        self.tables.remove::<Titles>(&title)?;
        self.tables.remove::<OwnerTitles>(&(record.owner, title))?;
        self.counters.totals.title_count -= 1;
        Ok(numbers)
    }

    pub(crate) fn purge_deleted_titles(&mut self, time: CatalogTime) -> StorageResult<()> {
        self.purge_matching_titles(|_, deleted, hold| {
            deleted.purge_time <= time && hold != Some(RetentionHold::AwaitsCollection)
        })
    }

    /// Before the first archive enrolls, tabs erase a deleted title unless it has a hold. That
    /// archive must not make such a title appear restorable.
    pub(crate) fn purge_final_deletions(&mut self) -> StorageResult<()> {
        let deletions = BTreeMap::from_iter(self.tables.list_all::<FinalDeletions>()?);
        for key in deletions.keys() {
            self.tables.remove::<FinalDeletions>(key)?;
        }
        self.purge_matching_titles(|key, _, hold| deletions.contains_key(&key) && hold.is_none())
    }

    fn purge_matching_titles(
        &mut self,
        is_purged: impl Fn((TitleId, MerkleRoot), &DeletedTitle, Option<RetentionHold>) -> bool,
    ) -> StorageResult<()> {
        for (key @ ((owner, title), root), deleted) in self.tables.list_all::<DeletedTitles>()? {
            let number = deleted.revision_numbers.first();
            let hold =
                number.map_or(Ok(None), |number| self.tables.get::<RetentionHolds>(number))?;
            if !is_purged((title, root), &deleted, hold) {
                continue;
            }
            for number in deleted.revision_numbers {
                self.tables.remove::<RetentionHolds>(&number)?;
                let revision = self.tables.get::<Revisions>(&number)?;
                for pack in revision.iter().flat_map(|revision| revision.list_all_packs()) {
                    if self.tables.get::<RetainedPacks>(&pack.serial)?.is_some() {
                        self.tables.remove::<RetainedPacks>(&pack.serial)?;
                        self.record_pack_removal(owner, pack.serial)?;
                    }
                }
                let length = revision.map_or(0, |revision| revision.get_catalog_length());
                self.update_usage(owner, |usage| {
                    usage.manifest_length = usage.manifest_length.saturating_sub(length);
                })?;
                self.tables.remove::<Revisions>(&number)?;
            }
            self.tables.remove::<FinalDeletions>(&(title, root))?;
            self.tables.remove::<OperatorDeletions>(&(title, root))?;
            self.tables.remove::<DeletedTitles>(&key)?;
        }
        Ok(())
    }

    pub(crate) fn undelete_title(
        &mut self,
        scope @ (owner, title): (PublicKey, TitleId),
        root: MerkleRoot,
        headers: &[SignedHeader],
    ) -> ApplyResult {
        let member = self.authorize_upload(owner, title)?;
        if let Some(record) = self.tables.get::<Titles>(&title)? {
            let first = headers.first().cloned().map(VerifiedHeader::verify_signature);
            let is_repeated =
                matches!(first, Some(Ok(header)) if record.revisions.contains(&header.get_root()));
            return if is_repeated { Ok(()) } else { Err(Rejection::TitleExists { title }.into()) };
        }
        let deleted = self.tables.get::<DeletedTitles>(&(scope, root))?;
        let deleted = deleted.ok_or(Rejection::TitleNotFound { title })?;
        if self.tables.get::<OperatorDeletions>(&(title, root))?.is_some() {
            return Err(Rejection::DeletedByOperator { title }.into());
        }
        if !self.has_archive()? {
            return Err(Rejection::NoArchive.into());
        }
        member.check_quota(deleted.record.stored_bytes)?;
        let revisions = self.replace_headers(scope, &deleted.revision_numbers, headers)?;

        // A relocated revision may use a pack that a later one saved.
        let old_numbers = deleted.revision_numbers.iter().copied();
        let new_numbers =
            BTreeMap::from_iter(old_numbers.zip(self.counters.next_revision_number..));
        for (old_number, revision) in deleted.revision_numbers.into_iter().zip(revisions) {
            let mut added_bytes = 0;
            for pack in revision.list_all_packs() {
                let Some(row) = self.tables.get::<RetainedPacks>(&pack.serial)? else { continue };
                let revision = row.revision.and_then(|number| new_numbers.get(&number).copied());
                self.tables.remove::<RetainedPacks>(&pack.serial)?;
                self.insert_pack(pack.serial, PackRow { revision, ..row })?;
                added_bytes += u64::from(row.length);
            }
            self.update_member(owner, |member| member.used_bytes += added_bytes)?;
            self.tables.remove::<Revisions>(&old_number)?;
            self.tables.remove::<RetentionHolds>(&old_number)?;
            self.insert_revision(&revision, added_bytes)?;
        }
        Ok(self.tables.remove::<DeletedTitles>(&(scope, root))?)
    }

    /// Returns the deleted revisions with `headers`, which must differ from theirs only in forming
    /// a chain of parents from the tombstone.
    fn replace_headers(
        &self,
        scope: (PublicKey, TitleId),
        numbers: &[RevisionNumber],
        headers: &[SignedHeader],
    ) -> ApplyResult<Vec<Arc<Revision>>> {
        let create_error = || Rejection::Invalid {
            reason: "the headers do not match the deleted revisions".into(),
        };
        if headers.len() != numbers.len() {
            return Err(create_error().into());
        }
        let mut parent = self.read_head(scope)?.map(|head| head.root);
        let mut revisions = Vec::new();
        for (number, header) in numbers.iter().zip(headers) {
            let deleted = self.tables.get::<Revisions>(number)?.ok_or_else(create_error)?;
            let manifest = Manifest::verify(header.clone(), deleted.manifest.get_segments().into());
            let manifest = manifest.map_err(|_| create_error())?;
            let expected =
                RevisionDescription { parent, ..deleted.get_header().get_description().clone() };
            let header = manifest.get_header();
            if (header.get_owner(), header.get_description()) != (scope.0, &expected) {
                return Err(create_error().into());
            }
            parent = Some(manifest.get_root());
            revisions.push(Arc::new(Revision { manifest, ..Arc::unwrap_or_clone(deleted) }));
        }
        Ok(revisions)
    }
}
