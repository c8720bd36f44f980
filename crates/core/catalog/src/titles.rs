//! Saving revisions and revoking access to them.

use std::{collections::BTreeSet, sync::Arc};

use blindcast_format::{Fingerprint, MerkleRoot, PackRef, PublicKey, Revision, TitleId};
use blindcast_protocol::{WallTime, owner::MAX_REVISION_COUNT, session::AccessDenial};

use crate::{
    Applied, Change, Outcome, Rejection, RevocationTarget, Title, TitleHead,
    allowances::AccessRow,
    history::has_version,
    schema::{
        Archives, Clusters, DenialCount, Denials, OwnerTitles, PackRow, Packs, RepairSources,
        Reservations, RevisionNumber, RevisionNumbers, Revisions, Revocations, Titles, Tombstones,
        UnconfirmedRoots,
    },
    table::{ReadTables, StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction, check_limit},
};

/// Saves `revision` without a lease or a quota check, for a catalog whose packs already exist.
///
/// The serials of its new packs must be consecutive from `Totals::next_serial`, in any order.
pub fn preload_revision(
    tables: &mut impl WriteTables,
    now: WallTime,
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

/// Loads the revisions of `title` one at a time, oldest first.
pub(crate) fn visit_revisions(
    tables: &impl ReadTables,
    title: TitleId,
    mut visit: impl FnMut(&Revision),
) -> StorageResult<()> {
    for root in tables.get::<Titles>(&title)?.into_iter().flat_map(|row| row.revisions) {
        if let Some(number) = tables.get::<RevisionNumbers>(&root)?
            && let Some(revision) = tables.get::<Revisions>(&number)?
        {
            visit(&revision);
        }
    }
    Ok(())
}

/// Returns the head of a title from its latest revision, if it is live, and its tombstone.
pub(crate) fn compute_head(
    latest: Option<&Revision>,
    tombstone: Option<TitleHead>,
) -> Option<TitleHead> {
    let Some(header) = latest.map(Revision::get_header) else { return tombstone };
    let next_epoch = header.get_description().epoch.get_next();
    let next_epoch = tombstone.map_or(next_epoch, |head| head.next_epoch.max(next_epoch));
    Some(TitleHead { root: header.get_root(), next_epoch })
}

/// Returns the number of the latest revision of `title`, if `owner` has that title.
pub(crate) fn find_latest_number(
    tables: &impl ReadTables,
    (owner, title): (PublicKey, TitleId),
) -> StorageResult<Option<RevisionNumber>> {
    let record = tables.get::<Titles>(&title)?.filter(|record| record.owner == owner);
    let root = record.and_then(|mut record| record.revisions.pop());
    root.map_or(Ok(None), |root| tables.get::<RevisionNumbers>(&root))
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn list_saved_packs(&self, title: TitleId) -> StorageResult<BTreeSet<PackRef>> {
        let mut packs = BTreeSet::new();
        visit_revisions(self.tables, title, |revision| packs.extend(revision.list_all_packs()))?;
        Ok(packs)
    }

    pub(crate) fn commit(
        &mut self,
        owner: PublicKey,
        revision: &Arc<Revision>,
        check_condition: impl FnOnce(&Self) -> ApplyResult,
    ) -> ApplyResult<Outcome> {
        let (root, title) = (revision.get_root(), revision.get_header().get_title_id());
        if revision.get_header().get_owner() != owner {
            return Err(Rejection::NotAuthorized { requester: owner, title }.into());
        }
        let member = self.authorize_upload(owner, title)?;
        let is_new = self.tables.get::<RevisionNumbers>(&root)?.is_none();
        if is_new {
            check_condition(self)?;
            let previous_count = self.count_revisions(title)?;
            check_limit("revision count", previous_count + 1, MAX_REVISION_COUNT)?;
            let length = revision.get_catalog_length();
            self.check_manifest_allowance((owner, title), &member, length)?;
            let added_bytes = self.save_packs(owner, self.list_unsaved_packs(revision)?)?;
            self.update_usage(owner, |usage| usage.manifest_length += length)?;
            if let Some(mut sources) = self.tables.get::<RepairSources>(&title)? {
                // They outlive a deletion for the sake of an undeletion alone.
                let fingerprint = revision.get_header().get_description().source_fingerprint;
                sources.retain(|other| previous_count > 0 && *other != fingerprint);
                self.tables.insert::<RepairSources>(title, sources)?;
            }
            self.insert_revision(revision, added_bytes)?;
            let archives = self.tables.list_all::<Archives>()?;
            if has_version(self.tables, 6)? && archives.iter().any(|(_, row)| !row.is_retired) {
                self.tables.insert::<UnconfirmedRoots>((title, root), ())?;
            }
        }
        Ok(Outcome::Committed { root, is_new })
    }

    pub(crate) fn confirm_root(
        &mut self,
        scope @ (_, title): (PublicKey, TitleId),
        root: MerkleRoot,
    ) -> StorageResult<()> {
        if self.tables.get::<OwnerTitles>(&scope)?.is_some() {
            self.tables.remove::<UnconfirmedRoots>(&(title, root))?;
        }
        Ok(())
    }

    /// Keeps as many sources as a title can have revisions.
    pub(crate) fn record_repair(
        &mut self,
        owner: PublicKey,
        title: TitleId,
        fingerprint: Fingerprint,
    ) -> ApplyResult {
        self.authorize_change(owner, title)?;
        let mut sources = self.tables.get::<RepairSources>(&title)?.unwrap_or_default();
        sources.retain(|other| *other != fingerprint);
        sources.push(fingerprint);
        sources.drain(..sources.len().saturating_sub(MAX_REVISION_COUNT));
        Ok(self.tables.insert::<RepairSources>(title, sources)?)
    }

    /// Assigns reserved packs to the next revision number, and returns their total length.
    pub(crate) fn save_packs(
        &mut self,
        owner: PublicKey,
        packs: Vec<(PackRef, PackRow)>,
    ) -> StorageResult<u64> {
        let number = Some(self.counters.next_revision_number);
        let mut added_bytes = 0;
        for (pack, row) in packs {
            self.tables.remove::<Reservations>(&((owner, row.title), pack.id))?;
            self.tables.insert::<Packs>(pack.serial, PackRow { revision: number, ..row })?;
            self.changes.push(Change::PackSaved(pack.serial));
            added_bytes += u64::from(pack.length);
        }
        Ok(added_bytes)
    }

    /// Checks that the title of `revision` is live exactly if the uploader found it so.
    pub(crate) fn check_liveness(&self, revision: &Revision, is_live: bool) -> ApplyResult {
        let title = revision.get_header().get_title_id();
        if self.tables.get::<Titles>(&title)?.is_some() != is_live {
            return Err(Rejection::ParentMismatch { title }.into());
        }
        Ok(())
    }

    fn read_latest_revision(
        &self,
        scope: (PublicKey, TitleId),
    ) -> StorageResult<Option<Arc<Revision>>> {
        let number = find_latest_number(self.tables, scope)?;
        number.map_or(Ok(None), |number| self.tables.get::<Revisions>(&number))
    }

    pub(crate) fn read_head(
        &self,
        scope: (PublicKey, TitleId),
    ) -> StorageResult<Option<TitleHead>> {
        let latest = self.read_latest_revision(scope)?;
        Ok(compute_head(latest.as_deref(), self.tables.get::<Tombstones>(&scope)?))
    }

    /// Checks that `revision` continues the title's head, in its current epoch or an unused one.
    pub(crate) fn check_parent(&self, revision: &Revision) -> ApplyResult {
        let description = revision.get_header().get_description();
        let (title, epoch) = (description.title_id, description.epoch);
        let scope = (revision.get_header().get_owner(), title);
        let latest = self.read_latest_revision(scope)?;
        let head = compute_head(latest.as_deref(), self.tables.get::<Tombstones>(&scope)?);
        if description.parent != head.map(|head| head.root) {
            return Err(Rejection::ParentMismatch { title }.into());
        }
        if head.is_some_and(|head| epoch < head.next_epoch)
            && latest.is_none_or(|latest| latest.get_header().get_description().epoch != epoch)
        {
            let reason = format!("epoch {} of title {title} is retired", epoch.0);
            return Err(Rejection::Invalid { reason }.into());
        }
        Ok(())
    }

    fn count_revisions(&self, title: TitleId) -> StorageResult<usize> {
        Ok(self.tables.get::<Titles>(&title)?.map_or(0, |row| row.revisions.len()))
    }

    pub(crate) fn check_revision_count(&self, revision: &Revision, expected: u32) -> ApplyResult {
        let actual = self.count_revisions(revision.get_header().get_title_id())? as u32;
        if actual != expected {
            return Err(Rejection::RevisionConflict { expected, actual }.into());
        }
        Ok(())
    }

    /// Checks that every pack of `revision` is live in its title, and returns the unsaved ones.
    pub(crate) fn list_unsaved_packs(
        &self,
        revision: &Revision,
    ) -> ApplyResult<Vec<(PackRef, PackRow)>> {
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

    pub(crate) fn insert_revision(
        &mut self,
        revision: &Arc<Revision>,
        added_bytes: u64,
    ) -> StorageResult<()> {
        let header = revision.get_header();
        let (root, owner, title) = (header.get_root(), header.get_owner(), header.get_title_id());
        let number = self.counters.next_revision_number;
        self.counters.next_revision_number += 1;
        self.tables.insert::<RevisionNumbers>(root, number)?;
        self.tables.insert::<Revisions>(number, revision.clone())?;
        let mut row = self.tables.get::<Titles>(&title)?.unwrap_or_else(|| {
            self.counters.totals.title_count += 1;
            Title { owner, revisions: Vec::new(), stored_bytes: 0, updated: self.wall_time }
        });
        row.revisions.push(root);
        row.stored_bytes += added_bytes;
        row.updated = self.wall_time;
        self.tables.insert::<Titles>(title, row)?;
        self.changes.push(Change::RevisionAdded(root));
        self.tables.insert::<OwnerTitles>((owner, title), ())
    }

    /// Returns the title if `requester` is the operator, or its owner while it is not frozen.
    pub(crate) fn authorize_change(
        &self,
        requester: PublicKey,
        title: TitleId,
    ) -> ApplyResult<Title> {
        let row = self.tables.get::<Titles>(&title)?.ok_or(Rejection::TitleNotFound { title })?;
        let operator = self.tables.get::<Clusters>(&())?.map(|cluster| cluster.operator);
        if Some(requester) == operator {
            return Ok(row);
        }
        if requester != row.owner {
            return Err(Rejection::NotAuthorized { requester, title }.into());
        }
        // Version 1 froze no title.
        if self.is_migrated() {
            self.authorize_upload(requester, title)?;
        }
        Ok(row)
    }

    pub(crate) fn revoke(
        &mut self,
        requester: PublicKey,
        title: TitleId,
        target: RevocationTarget,
    ) -> ApplyResult {
        let owner = self.authorize_change(requester, title)?.owner;
        if self.tables.get::<Revocations>(&(title, target.to_key()))?.is_none() {
            let kind = match target {
                RevocationTarget::Ticket(_) | RevocationTarget::Delegate(_) => {
                    AccessRow::Revocation
                }
                _ => AccessRow::DelegatedRevocation,
            };
            // The operator's revocations have no limit.
            if requester == owner {
                self.add_access_row(owner, kind)?;
            }
            self.tables.insert::<Revocations>((title, target.to_key()), ())?;
            self.record_denial(match target {
                RevocationTarget::Ticket(ticket) => AccessDenial::Ticket(title, ticket),
                RevocationTarget::Delegate(delegate) => AccessDenial::Delegate(title, delegate),
                RevocationTarget::DelegatedTicket(delegate, ticket) => {
                    AccessDenial::DelegatedTicket(title, delegate, ticket)
                }
                RevocationTarget::DelegatedInterval(delegate, interval) => {
                    AccessDenial::DelegatedInterval(title, delegate, interval)
                }
                RevocationTarget::DelegatedRental(delegate, rental) => {
                    AccessDenial::DelegatedRental(title, delegate, rental)
                }
            })?;
        }
        Ok(())
    }

    pub(crate) fn record_denial(&mut self, denial: AccessDenial) -> StorageResult<()> {
        if !self.is_migrated() {
            return Ok(());
        }
        let number = self.tables.get::<DenialCount>(&())?.unwrap_or(0);
        self.tables.insert::<DenialCount>((), number + 1)?;
        self.tables.insert::<Denials>(number, denial)
    }
}
