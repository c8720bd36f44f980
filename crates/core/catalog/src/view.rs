//! Synchronous reads of the local replica, which may be behind the leader.

use std::{collections::BTreeSet, sync::Arc};

use blindcast_format::{
    Fingerprint, MerkleRoot, PackSerial, PublicKey, RentalId, Revision, Stripe, Ticket,
    TicketError, TicketId, TitleId, VerifiedTicket,
};
use blindcast_protocol::{
    WallTime,
    locate::Denial,
    owner::TicketNote,
    session::{AccessDenial, Checkpoint, CredentialId},
};

use crate::{
    Archive, CatalogTime, Cluster, DeletedTitle, LivePack, LiveSerials, Member, PackStatus,
    RetentionHold, RevocationTarget, RouterRecord, SerialSet, Title, TitleHead, Totals,
    allowances::read_free_manifest_length,
    checkpoints::{lacks_checkpoint, read_checkpoint},
    conflicts::{is_deletion_suspended, is_service_suspended},
    credentials::{CredentialStatus, read_credential_status},
    notes::list_ticket_notes,
    rentals::{has_revoked_rental, list_revoked_rentals},
    scan_live_serials,
    schema::{
        ApprovedArchives, Archives, Bookings, CheckpointKeys, Clock, Clusters, Counters,
        CurrentTerm, DeletedTitles, DenialCount, Denials, FormerOwners, LeasePacks, Leases,
        Members, OperatorDeletions, OwnerTitles, Packs, RedundantArchives, RepairSources,
        Reservations, RetainedPacks, RetentionHolds, RevisionNumber, RevisionNumbers, Revisions,
        Revocations, RevokedTokens, Routers, Takedowns, TicketNotes, TitleVersions, Titles,
        Tombstones, UncomparedArchives, UnconfirmedRoots,
    },
    serials::find_removal,
    table::{ReadTables, StorageResult, TableKey},
    titles::{compute_head, find_latest_number},
};

/// Packs per read of [`iterate_packs`].
const PACK_PAGE_LENGTH: usize = 4096;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    /// A replica that is behind reports this too. Repeat the check after a read barrier.
    #[error("revision {root} is not in the catalog")]
    NotFound { root: MerkleRoot },
    #[error(transparent)]
    Ticket(#[from] TicketError),
    #[error("the ticket or its issuer has been revoked")]
    Revoked,
    /// Unlike a revocation, a later command can end this, such as `member add`.
    #[error("the ticket or its issuer has been revoked")]
    Suspended,
    #[error("the operator has taken title {title} down")]
    TakenDown { title: TitleId },
    #[error("the router cannot read its catalog")]
    Unavailable,
}

impl From<AccessError> for Denial {
    fn from(error: AccessError) -> Self {
        match error {
            AccessError::NotFound { .. } => Self::NotFound,
            AccessError::Ticket(TicketError::Expired { expiry_s }) => Self::Expired { expiry_s },
            AccessError::Ticket(error) => Self::InvalidTicket(error.to_string()),
            AccessError::Revoked | AccessError::Suspended => Self::Revoked,
            AccessError::TakenDown { .. } => Self::TakenDown,
            AccessError::Unavailable => Self::Unavailable,
        }
    }
}

/// What the router core reads. After a storage failure, methods return nothing or `Unknown`.
pub trait CatalogView: Send + Sync {
    fn get_cluster(&self) -> Option<Cluster>;
    fn get_totals(&self) -> Totals;
    /// Returns the routers in ID order.
    fn list_routers(&self) -> Vec<RouterRecord>;
    fn get_member(&self, key: PublicKey) -> Option<Member>;
    fn list_members(&self) -> Vec<(PublicKey, Member)>;
    /// Returns the `Revision::get_catalog_length` that `owner` may still add to all of its titles.
    fn get_free_manifest_length(&self, owner: PublicKey) -> Result<u64, AccessError>;
    fn get_title(&self, title: TitleId) -> Option<Title>;
    /// Returns the titles of `owner`, or all titles, in ID order.
    fn list_titles(&self, owner: Option<PublicKey>) -> Vec<(TitleId, Title)>;
    fn is_taken_down(&self, title: TitleId) -> bool;
    /// Returns true also after a storage failure.
    fn is_revoked(&self, title: TitleId, target: RevocationTarget) -> bool;
    fn list_revoked_rentals(
        &self,
        title: TitleId,
        delegate: PublicKey,
    ) -> Result<Vec<RentalId>, AccessError>;
    /// Returns `Refused` also after a storage failure.
    fn get_credential_status(&self, id: CredentialId) -> CredentialStatus;
    fn list_ticket_notes(&self, title: TitleId) -> Result<Vec<TicketNote>, AccessError>;
    fn has_ticket_note(&self, title: TitleId, ticket: TicketId) -> bool;
    /// Returns the condition of `Command::IfTitleVersion`.
    fn get_title_version(&self, owner: PublicKey, title: TitleId) -> u64;
    /// Returns the revisions of `title` that no upload has seen on an archive.
    fn list_unconfirmed_roots(&self, title: TitleId) -> Vec<MerkleRoot>;
    /// Returns the fingerprints of `Command::RecordRepair`.
    fn list_repair_sources(&self, title: TitleId) -> Result<Vec<Fingerprint>, AccessError>;
    /// Returns true also after a storage failure.
    fn is_token_revoked(&self, digest: [u8; 32]) -> bool;
    fn list_revision_roots(&self) -> Vec<MerkleRoot>;
    /// Takes about a microsecond for a cached revision, and milliseconds for another.
    fn get_revision(&self, root: MerkleRoot) -> Option<Arc<Revision>>;
    /// Returns whether the revision exists and is not cached.
    fn needs_loading(&self, root: MerkleRoot) -> bool;
    fn get_pack(&self, serial: PackSerial) -> PackStatus;
    /// Returns up to `limit` live packs from `start` on, in serial order.
    fn list_packs(&self, start: PackSerial, limit: usize) -> Vec<LivePack>;
    fn get_live_serials(&self) -> LiveSerials;
    fn list_retained_serials(&self) -> Vec<PackSerial>;
    /// Returns the hold on a retained pack, and the strictest one after a storage failure.
    fn get_retention_hold(&self, serial: PackSerial) -> Option<RetentionHold>;
    /// Returns the stripe of a saved data or parity pack, without loading its revision.
    fn get_stripe(&self, serial: PackSerial) -> Option<Stripe>;
    /// Returns `None` until a version 1 catalog is migrated.
    fn get_time(&self) -> Option<CatalogTime>;
    /// Returns whether a lease or a deleted title waits for the clock.
    fn has_deadline(&self) -> bool;
    fn count_denials(&self) -> u64;
    /// Returns the ID in the latest `Command::BeginTerm`.
    fn get_term_id(&self) -> Option<u64>;
    /// `history` is that of this catalog's log.
    fn get_checkpoint(&self, history: u64) -> Option<Checkpoint>;
    /// Returns whether this catalog, of `history`, neither has nor gives up `checkpoint`, and true
    /// after a storage failure.
    fn lacks_checkpoint(&self, history: u64, checkpoint: &Checkpoint) -> bool;
    /// Returns whether `Command::SetCheckpointKey` accepts `key`.
    fn is_checkpoint_key(&self, key: PublicKey) -> bool;
    /// Returns up to `limit` withdrawals of access, from number `start` on.
    fn list_denials(&self, start: u64, limit: usize) -> Vec<AccessDenial>;
    /// Returns the archives in key order, retired ones included.
    fn list_archives(&self) -> Vec<(PublicKey, Archive)>;
    fn get_archive(&self, key: PublicKey) -> Option<Archive>;
    /// Returns whether an archive is enrolled and not retired, and true after a storage failure.
    fn has_archive(&self) -> bool;
    /// Returns the copies for which the operator relies on the archive: 2 if it is declared
    /// redundant, 1 if it is approved, and otherwise 0.
    fn get_approved_copy_count(&self, key: PublicKey) -> u8;
    /// Returns whether another copy may have commands that keep packs which this catalog has given
    /// up, and true after a storage failure.
    fn is_deletion_suspended(&self) -> bool;
    /// Returns the archives that must compare their logs before the catalog can be current, or
    /// `None` after a storage failure.
    fn list_uncompared_archives(&self) -> Option<Vec<PublicKey>>;
    /// Returns the packs, saved or not, for which an upload's lease is open, or `None` after a
    /// storage failure.
    fn list_leased_serials(&self) -> Option<BTreeSet<PackSerial>>;
    /// Returns the part of [`Self::list_leased_serials`] whose titles' bookings have not expired.
    fn list_booked_serials(&self) -> Option<BTreeSet<PackSerial>>;
    /// Returns the lengths of up to `limit` unsaved packs of `title`.
    fn list_reserved_lengths(
        &self,
        owner: PublicKey,
        title: TitleId,
        limit: usize,
    ) -> Result<BTreeSet<u32>, AccessError>;
    fn get_revision_number(&self, root: MerkleRoot) -> Option<RevisionNumber>;
    /// Returns `Ok(None)` if `owner` never had the title. Costs one `get_revision`.
    fn get_head(&self, owner: PublicKey, title: TitleId) -> Result<Option<TitleHead>, AccessError>;
    /// Returns the retained titles of `owner`, or all. A title can be among them more than once.
    fn list_deleted_titles(&self, owner: Option<PublicKey>) -> Vec<(TitleId, DeletedTitle)>;
    /// Returns whether `owner` has a retained `title` whose latest root was `root`.
    fn has_deleted_title(&self, owner: PublicKey, title: TitleId, root: MerkleRoot) -> bool;
    /// Returns whether a deletion of `title`, which is not live, by `requester` is already in effect.
    /// That of the operator also bars every undeletion.
    fn is_deleted_for(&self, requester: PublicKey, title: TitleId) -> bool;
    /// Returns whether a takedown or the operator's deletion bars the undeletion of `root`.
    fn is_undeletion_blocked(&self, title: TitleId, root: MerkleRoot) -> bool;
    /// Returns a revision of a [`DeletedTitle`].
    fn get_deleted_revision(&self, number: RevisionNumber) -> Option<Arc<Revision>>;

    /// Checks that the revision of a verified ticket exists, and its expiry, the denylist and
    /// the takedown list. Verifies no signature, so it is cheap enough for every request.
    fn check_access(
        &self,
        now: WallTime,
        title: TitleId,
        ticket: &VerifiedTicket,
    ) -> Result<(), AccessError>;

    /// Verifies the signature chain of `ticket`, then calls [`Self::check_access`].
    fn check_ticket(
        &self,
        now: WallTime,
        ticket: &Ticket,
    ) -> Result<(Arc<Revision>, VerifiedTicket), AccessError>;
}

/// Returns every live pack in serial order, reading one page at a time.
pub fn iterate_packs(view: &dyn CatalogView) -> impl Iterator<Item = LivePack> + '_ {
    let mut start = PackSerial(0);
    let pages = std::iter::from_fn(move || {
        let page = view.list_packs(start, PACK_PAGE_LENGTH);
        start = PackSerial(page.last()?.pack.serial.0 + 1);
        Some(page)
    });
    pages.flatten()
}

/// A backend that runs read transactions. Every such backend is a [`CatalogView`].
pub trait TableSource: Send + Sync {
    type Tables: ReadTables;

    /// Runs `query` on the latest state. Returns `None` after a storage failure.
    fn read<R>(&self, query: impl FnOnce(&Self::Tables) -> StorageResult<R>) -> Option<R>;

    /// Reads a revision. A backend that has to decode it overrides this method with a cache.
    fn load_revision(
        &self,
        tables: &Self::Tables,
        number: RevisionNumber,
    ) -> StorageResult<Option<Arc<Revision>>> {
        tables.get::<Revisions>(&number)
    }

    /// A backend that has to decode the revision overrides this method to skip its manifest.
    fn read_stripes<R>(
        &self,
        tables: &Self::Tables,
        number: RevisionNumber,
        query: impl FnOnce(&[Stripe]) -> Option<R>,
    ) -> StorageResult<Option<R>> {
        Ok(self.load_revision(tables, number)?.and_then(|revision| query(&revision.stripes)))
    }

    fn is_revision_cached(&self, _number: RevisionNumber) -> bool {
        true
    }

    /// A backend on disk overrides this method with a stored summary.
    fn load_live_serials(&self, tables: &Self::Tables) -> StorageResult<SerialSet> {
        scan_live_serials(tables)
    }
}

impl<S: TableSource> CatalogView for S {
    fn get_cluster(&self) -> Option<Cluster> {
        self.read(|tables| tables.get::<Clusters>(&()))?
    }

    fn get_totals(&self) -> Totals {
        self.read(|tables| tables.get::<Counters>(&())).flatten().unwrap_or_default().totals
    }

    fn list_routers(&self) -> Vec<RouterRecord> {
        let rows = self.read(|tables| tables.list_all::<Routers>());
        rows.into_iter().flatten().map(|(_, router)| router).collect()
    }

    fn get_member(&self, key: PublicKey) -> Option<Member> {
        self.read(|tables| tables.get::<Members>(&key))?
    }

    fn list_members(&self) -> Vec<(PublicKey, Member)> {
        self.read(|tables| tables.list_all::<Members>()).unwrap_or_default()
    }

    fn get_free_manifest_length(&self, owner: PublicKey) -> Result<u64, AccessError> {
        self.read(|tables| read_free_manifest_length(tables, owner)).ok_or(AccessError::Unavailable)
    }

    fn get_title(&self, title: TitleId) -> Option<Title> {
        self.read(|tables| tables.get::<Titles>(&title))?
    }

    fn list_titles(&self, owner: Option<PublicKey>) -> Vec<(TitleId, Title)> {
        let titles = self.read(|tables| {
            let Some(owner) = owner else { return tables.list_all::<Titles>() };
            let mut titles = Vec::new();
            for (id, ()) in tables.list_prefix::<OwnerTitles, _, _>(owner)? {
                titles.extend(tables.get::<Titles>(&id)?.map(|title| (id, title)));
            }
            Ok(titles)
        });
        titles.unwrap_or_default()
    }

    fn is_taken_down(&self, title: TitleId) -> bool {
        self.read(|tables| tables.get::<Takedowns>(&title)).flatten().is_some()
    }

    fn is_revoked(&self, title: TitleId, target: RevocationTarget) -> bool {
        self.read(|tables| tables.get::<Revocations>(&(title, target.to_key()))) != Some(None)
    }

    fn list_revoked_rentals(
        &self,
        title: TitleId,
        delegate: PublicKey,
    ) -> Result<Vec<RentalId>, AccessError> {
        self.read(|tables| list_revoked_rentals(tables, title, delegate))
            .ok_or(AccessError::Unavailable)
    }

    fn get_credential_status(&self, id: CredentialId) -> CredentialStatus {
        self.read(|tables| read_credential_status(tables, id)).unwrap_or(CredentialStatus::Refused)
    }

    fn list_ticket_notes(&self, title: TitleId) -> Result<Vec<TicketNote>, AccessError> {
        self.read(|tables| list_ticket_notes(tables, title)).ok_or(AccessError::Unavailable)
    }

    fn has_ticket_note(&self, title: TitleId, ticket: TicketId) -> bool {
        self.read(|tables| tables.get::<TicketNotes>(&(title, ticket.0))).flatten().is_some()
    }

    fn get_title_version(&self, owner: PublicKey, title: TitleId) -> u64 {
        self.read(|tables| tables.get::<TitleVersions>(&(owner, title))).flatten().unwrap_or(0)
    }

    fn list_unconfirmed_roots(&self, title: TitleId) -> Vec<MerkleRoot> {
        let rows = self.read(|tables| tables.list_prefix::<UnconfirmedRoots, _, _>(title));
        rows.into_iter().flatten().map(|(root, ())| root).collect()
    }

    fn list_repair_sources(&self, title: TitleId) -> Result<Vec<Fingerprint>, AccessError> {
        let sources = self.read(|tables| tables.get::<RepairSources>(&title));
        Ok(sources.ok_or(AccessError::Unavailable)?.unwrap_or_default())
    }

    fn is_token_revoked(&self, digest: [u8; 32]) -> bool {
        self.read(|tables| tables.get::<RevokedTokens>(&digest)) != Some(None)
    }

    fn list_revision_roots(&self) -> Vec<MerkleRoot> {
        let rows = self.read(|tables| tables.list_all::<RevisionNumbers>());
        rows.into_iter().flatten().map(|(root, _)| root).collect()
    }

    fn get_revision(&self, root: MerkleRoot) -> Option<Arc<Revision>> {
        read_revision(self, root).ok()
    }

    fn needs_loading(&self, root: MerkleRoot) -> bool {
        let number = self.read(|tables| tables.get::<RevisionNumbers>(&root)).flatten();
        number.is_some_and(|number| !self.is_revision_cached(number))
    }

    fn get_pack(&self, serial: PackSerial) -> PackStatus {
        self.read(|tables| read_pack_status(tables, serial)).unwrap_or(PackStatus::Unknown)
    }

    fn list_packs(&self, start: PackSerial, limit: usize) -> Vec<LivePack> {
        let mut indices = 0..limit;
        let rows =
            self.read(|tables| tables.list_while::<Packs>(&start, |_| indices.next().is_some()));
        rows.into_iter().flatten().map(|(serial, row)| row.to_live_pack(serial)).collect()
    }

    fn get_live_serials(&self) -> LiveSerials {
        let serials = self.read(|tables| {
            let reservations = tables.list_all::<Reservations>()?.into_iter();
            let unsaved = reservations.map(|(_, reservation)| reservation.serial).collect();
            Ok(LiveSerials { all: self.load_live_serials(tables)?, unsaved })
        });
        serials.unwrap_or_default()
    }

    fn list_retained_serials(&self) -> Vec<PackSerial> {
        let mut serials = Vec::new();
        self.read(|tables| tables.visit_keys::<RetainedPacks>(|serial| serials.push(serial)));
        serials
    }

    fn get_retention_hold(&self, serial: PackSerial) -> Option<RetentionHold> {
        let hold = self.read(|tables| {
            let number = tables.get::<RetainedPacks>(&serial)?.and_then(|row| row.revision);
            number.map_or(Ok(None), |number| tables.get::<RetentionHolds>(&number))
        });
        hold.unwrap_or(Some(RetentionHold::AwaitsCollection))
    }

    fn get_stripe(&self, serial: PackSerial) -> Option<Stripe> {
        let has_pack = |stripe: &&Stripe| stripe.list_packs().any(|pack| pack.serial == serial);
        self.read(|tables| match tables.get::<Packs>(&serial)?.and_then(|row| row.revision) {
            Some(number) => {
                self.read_stripes(tables, number, |stripes| stripes.iter().find(has_pack).cloned())
            }
            None => Ok(None),
        })?
    }

    fn get_time(&self) -> Option<CatalogTime> {
        self.read(|tables| tables.get::<Clock>(&()))?
    }

    fn has_deadline(&self) -> bool {
        let has_deadline = self.read(|tables| {
            let has_deadline = tables.find_first::<Leases>(&TableKey::MIN)?.is_some()
                || tables.find_first::<DeletedTitles>(&TableKey::MIN)?.is_some();
            Ok(has_deadline && !is_service_suspended(tables)?)
        });
        has_deadline == Some(true)
    }

    fn count_denials(&self) -> u64 {
        self.read(|tables| tables.get::<DenialCount>(&())).flatten().unwrap_or(0)
    }

    fn get_term_id(&self) -> Option<u64> {
        self.read(|tables| tables.get::<CurrentTerm>(&()))?
    }

    fn get_checkpoint(&self, history: u64) -> Option<Checkpoint> {
        self.read(|tables| read_checkpoint(tables, history))?
    }

    fn is_checkpoint_key(&self, key: PublicKey) -> bool {
        self.read(|tables| tables.get::<CheckpointKeys>(&key)).flatten().is_some()
    }

    fn lacks_checkpoint(&self, history: u64, checkpoint: &Checkpoint) -> bool {
        self.read(|tables| lacks_checkpoint(tables, history, checkpoint)) != Some(false)
    }

    fn list_denials(&self, start: u64, limit: usize) -> Vec<AccessDenial> {
        let is_included = |number: &u64| number - start < limit as u64;
        let rows = self.read(|tables| tables.list_while::<Denials>(&start, is_included));
        rows.into_iter().flatten().map(|(_, denial)| denial).collect()
    }

    fn list_archives(&self) -> Vec<(PublicKey, Archive)> {
        self.read(|tables| tables.list_all::<Archives>()).unwrap_or_default()
    }

    fn get_archive(&self, key: PublicKey) -> Option<Archive> {
        self.read(|tables| tables.get::<Archives>(&key))?
    }

    fn has_archive(&self) -> bool {
        let archives = self.read(|tables| tables.list_all::<Archives>());
        archives.is_none_or(|archives| archives.iter().any(|(_, archive)| !archive.is_retired))
    }

    fn get_approved_copy_count(&self, key: PublicKey) -> u8 {
        let count = self.read(|tables| match tables.get::<RedundantArchives>(&key)? {
            Some(()) => Ok(2),
            None => Ok(tables.get::<ApprovedArchives>(&key)?.is_some().into()),
        });
        count.unwrap_or(0)
    }

    fn is_deletion_suspended(&self) -> bool {
        self.read(is_deletion_suspended).unwrap_or(true)
    }

    fn list_uncompared_archives(&self) -> Option<Vec<PublicKey>> {
        let rows = self.read(|tables| tables.list_all::<UncomparedArchives>())?;
        Some(
            rows.into_iter()
                .filter(|(_, is_confirmed)| !is_confirmed)
                .map(|(key, _)| key)
                .collect(),
        )
    }

    fn list_leased_serials(&self) -> Option<BTreeSet<PackSerial>> {
        let mut serials = BTreeSet::new();
        self.read(|tables| tables.visit_keys::<LeasePacks>(|key| _ = serials.insert(key.1)))?;
        Some(serials)
    }

    fn list_booked_serials(&self) -> Option<BTreeSet<PackSerial>> {
        self.read(|tables| {
            let (time, mut serials) = (tables.get::<Clock>(&())?, BTreeSet::new());
            for (key @ (owner, _), lease) in tables.list_all::<Leases>()? {
                let booking = tables.get::<Bookings>(&(owner, lease.title))?;
                if booking.map(|booking| booking.expires) > time {
                    let packs = tables.list_prefix::<LeasePacks, _, _>(key)?;
                    serials.extend(packs.into_iter().map(|(serial, ())| serial));
                }
            }
            Ok(serials)
        })
    }

    fn list_reserved_lengths(
        &self,
        owner: PublicKey,
        title: TitleId,
        limit: usize,
    ) -> Result<BTreeSet<u32>, AccessError> {
        let lengths = self.read(|tables| {
            let mut lengths = BTreeSet::new();
            for (_, row) in
                tables.list_prefix::<Reservations, _, _>((owner, title))?.iter().take(limit)
            {
                lengths.extend(tables.get::<Packs>(&row.serial)?.map(|pack| pack.length));
            }
            Ok(lengths)
        });
        lengths.ok_or(AccessError::Unavailable)
    }

    fn get_revision_number(&self, root: MerkleRoot) -> Option<RevisionNumber> {
        self.read(|tables| tables.get::<RevisionNumbers>(&root))?
    }

    fn get_head(&self, owner: PublicKey, title: TitleId) -> Result<Option<TitleHead>, AccessError> {
        let head = self.read(|tables| {
            let number = find_latest_number(tables, (owner, title))?;
            let latest = number.map_or(Ok(None), |number| self.load_revision(tables, number))?;
            Ok(compute_head(latest.as_deref(), tables.get::<Tombstones>(&(owner, title))?))
        });
        head.ok_or(AccessError::Unavailable)
    }

    fn list_deleted_titles(&self, owner: Option<PublicKey>) -> Vec<(TitleId, DeletedTitle)> {
        let rows = self.read(|tables| tables.list_all::<DeletedTitles>()).into_iter().flatten();
        rows.filter(|(_, deleted)| owner.is_none_or(|owner| deleted.record.owner == owner))
            .map(|(((_, title), _), deleted)| (title, deleted))
            .collect()
    }

    fn has_deleted_title(&self, owner: PublicKey, title: TitleId, root: MerkleRoot) -> bool {
        self.read(|tables| tables.get::<DeletedTitles>(&((owner, title), root))).flatten().is_some()
    }

    fn is_deleted_for(&self, requester: PublicKey, title: TitleId) -> bool {
        let is_operator = self.get_cluster().is_some_and(|cluster| cluster.operator == requester);
        let result = self.read(|tables| {
            let is_owner = tables.get::<Tombstones>(&(requester, title))?.is_some();
            if is_owner || !is_operator {
                return Ok(is_owner);
            }
            let owners = tables.list_prefix::<FormerOwners, _, _>(title)?;
            for (owner, ()) in &owners {
                for (root, _) in tables.list_prefix::<DeletedTitles, _, _>((*owner, title))? {
                    if tables.get::<OperatorDeletions>(&(title, root))?.is_none() {
                        return Ok(false);
                    }
                }
            }
            Ok(!owners.is_empty())
        });
        result.unwrap_or(false)
    }

    fn is_undeletion_blocked(&self, title: TitleId, root: MerkleRoot) -> bool {
        let deletion = self.read(|tables| tables.get::<OperatorDeletions>(&(title, root)));
        deletion.flatten().is_some() || self.is_taken_down(title)
    }

    fn get_deleted_revision(&self, number: RevisionNumber) -> Option<Arc<Revision>> {
        self.read(|tables| self.load_revision(tables, number))?
    }

    fn check_access(
        &self,
        now: WallTime,
        title: TitleId,
        ticket: &VerifiedTicket,
    ) -> Result<(), AccessError> {
        ticket.check_expiry(now.to_unix_seconds())?;
        let denial = self.read(|tables| find_denial(tables, title, ticket));
        denial.ok_or(AccessError::Unavailable)?.map_or(Ok(()), Err)
    }

    fn check_ticket(
        &self,
        now: WallTime,
        ticket: &Ticket,
    ) -> Result<(Arc<Revision>, VerifiedTicket), AccessError> {
        let revision = read_revision(self, ticket.get_root())?;
        let title = revision.get_header().get_title_id();
        let ticket =
            ticket.verify(revision.get_header().get_owner(), title, now.to_unix_seconds())?;
        self.check_access(now, title, &ticket)?;
        Ok((revision, ticket))
    }
}

/// Separates a storage failure from a missing revision, after which a viewer asks no other router.
fn read_revision(
    source: &impl TableSource,
    root: MerkleRoot,
) -> Result<Arc<Revision>, AccessError> {
    let revision = source.read(|tables| match tables.get::<RevisionNumbers>(&root)? {
        Some(number) => source.load_revision(tables, number),
        None => Ok(None),
    });
    revision.ok_or(AccessError::Unavailable)?.ok_or(AccessError::NotFound { root })
}

fn read_pack_status(tables: &impl ReadTables, serial: PackSerial) -> StorageResult<PackStatus> {
    if let Some(row) = tables.get::<Packs>(&serial)? {
        return Ok(PackStatus::Live(row.to_live_pack(serial)));
    }
    if let Some(row) = tables.get::<RetainedPacks>(&serial)? {
        return Ok(PackStatus::Retained(row.to_live_pack(serial).pack));
    }
    Ok(find_removal(tables, serial.0)?.map_or(PackStatus::Unknown, |_| PackStatus::Removed))
}

fn find_denial(
    tables: &impl ReadTables,
    title: TitleId,
    ticket: &VerifiedTicket,
) -> StorageResult<Option<AccessError>> {
    let claims = ticket.get_claims();
    if tables.get::<RevisionNumbers>(&claims.root)?.is_none() {
        return Ok(Some(AccessError::NotFound { root: claims.root }));
    }
    if tables.get::<Takedowns>(&title)?.is_some() {
        return Ok(Some(AccessError::TakenDown { title }));
    }
    let delegated = ticket.get_delegate().into_iter().flat_map(|key| {
        [RevocationTarget::Delegate(key), RevocationTarget::DelegatedTicket(key, claims.id)]
    });
    for target in delegated.chain([RevocationTarget::Ticket(claims.id)]) {
        if tables.get::<Revocations>(&(title, target.to_key()))?.is_some() {
            return Ok(Some(AccessError::Revoked));
        }
    }
    if let Some(delegate) = ticket.get_delegate()
        && has_revoked_rental(tables, title, delegate, ticket.get_rental_ids())?
    {
        return Ok(Some(AccessError::Revoked));
    }
    if read_credential_status(tables, CredentialId::from(ticket))? == CredentialStatus::Refused {
        return Ok(Some(AccessError::Suspended));
    }
    Ok(None)
}
