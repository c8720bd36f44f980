//! Commands, their results and the changes that they cause.

use std::{sync::Arc, time::Duration};

use blindcast_format::{
    Fingerprint, MerkleRoot, PackId, PackRef, PackSerial, PublicKey, RentalId, Revision,
    SignedHeader, TicketId, TitleId,
};
use blindcast_protocol::{
    RouterId, WallTime,
    invitation::Invitation,
    session::{Checkpoint, CredentialId},
};
use serde::{Deserialize, Serialize};

use crate::{
    CatalogNode, CatalogTime, Cluster, CommandPosition, Conflict, LeaseId, LivePack, RouterRecord,
    schema::RevisionNumber,
};

/// Longer durations are reduced to this one, which bounds the life of an abandoned upload's packs.
pub const MAX_LEASE_DURATION: Duration = Duration::from_secs(24 * 3600);

/// Open leases per member.
pub const MAX_LEASE_COUNT: usize = 1024;

/// Packs per `Reserve` command.
pub const MAX_RESERVATION_PACK_COUNT: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackReservation {
    pub id: PackId,
    pub length: u32,
    pub is_parity: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RevocationTarget {
    Ticket(TicketId),
    /// Every ticket that this delegate signed for the title.
    Delegate(PublicKey),
    /// Only in logs up to 0.3.0: the ticket with this ID, if this delegate signed it.
    DelegatedTicket(PublicKey, TicketId),
    /// Only in logs of 0.3.0, with the start and end of an interval of ticket IDs. It stops all of
    /// this delegate's tickets of version 1.
    DelegatedInterval(PublicKey, [u64; 2]),
    /// This delegate's tickets that name this rental, and all of its tickets of version 1.
    DelegatedRental(PublicKey, RentalId),
}

impl RevocationTarget {
    pub(crate) fn to_key(self) -> [u8; 33] {
        let mut key = [0; 33];
        match self {
            Self::Ticket(id) => key[1..9].copy_from_slice(&id.0.to_be_bytes()),
            Self::Delegate(delegate) => {
                key[0] = 1;
                key[1..].copy_from_slice(&delegate.0);
            }
            Self::DelegatedTicket(delegate, id) => {
                key[0] = 2;
                key[1..9].copy_from_slice(&id.0.to_be_bytes());
                // Nobody can find a signing key that matches another in 192 bits.
                key[9..].copy_from_slice(&delegate.0[..24]);
            }
            Self::DelegatedInterval(delegate, [start_us, end_us]) => {
                key[0] = 3;
                // A match of 128 bits with a given key is infeasible too.
                key[1..17].copy_from_slice(&delegate.0[..16]);
                key[17..].copy_from_slice([end_us, start_us].map(u64::to_be_bytes).as_flattened());
            }
            Self::DelegatedRental(delegate, rental) => {
                key[0] = 4;
                key[1..17].copy_from_slice(&delegate.0[..16]);
                key[17..].copy_from_slice(&rental.0);
            }
        }
        key
    }
}

/// A log entry. The proposer has authenticated `owner` and `requester`, and proposes the commands
/// that have neither only for the operator or the router itself.
///
/// New variants are appended, because the index is the tag in stored logs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Sets the cluster ID, which cannot change afterwards, and sets or replaces the operator key.
    SetCluster(Cluster),
    /// Enrolls an owner, or changes its name and quota.
    SetMember {
        key: PublicKey,
        name: String,
        quota_bytes: u64,
    },
    /// Freezes an owner's titles: they remain, and only the operator can change them.
    /// Routers honor every ticket that its key signs.
    RemoveMember {
        key: PublicKey,
    },
    /// Adds a router or changes its addresses. Rejected for a removed router.
    SetRouter(RouterRecord),
    RemoveRouter {
        id: RouterId,
    },
    /// Permits a removed router to join again.
    AllowRouter {
        id: RouterId,
    },
    /// Opens or renews a lease, and adds `packs`, which may be empty, to it.
    ///
    /// A pack whose ID is already reserved or saved for the title keeps its serial.
    Reserve {
        owner: PublicKey,
        lease: LeaseId,
        title: TitleId,
        /// Time until the lease expires, unless it is renewed.
        duration: Duration,
        packs: Vec<PackReservation>,
    },
    /// Ends a lease, and removes the unsaved packs that no other lease holds.
    Release {
        owner: PublicKey,
        lease: LeaseId,
    },
    /// Only in version 1 logs: `Commit` if the title has `expected_revision_count` revisions.
    CommitV1 {
        owner: PublicKey,
        lease: LeaseId,
        expected_revision_count: u32,
        revision: Arc<Revision>,
    },
    /// Only in version 1 logs: a deletion with no condition and no retention.
    DeleteTitleV1 {
        requester: PublicKey,
        title: TitleId,
    },
    /// Adds to a title's denylist. `requester` is its owner or the operator.
    Revoke {
        requester: PublicKey,
        title: TitleId,
        target: RevocationTarget,
    },
    /// Stops or resumes delivery of a title, and all changes by its owner. Its packs are kept.
    /// A lift also lets the owner restore the title after the operator has deleted it.
    SetTakedown {
        title: TitleId,
        is_taken_down: bool,
    },
    /// Only in version 1 logs: ends the leases that have expired by the entry's wall time.
    ExpireLeasesV1,
    /// Declares the packs that a restored catalog does not know as removed.
    CollectUnknownPacks,
    /// Deletes a title if `Title::updated` equals `updated`. `requester` is its owner or the
    /// operator. Its roots are refused for ever, and archives keep it for `RETENTION_PERIOD`.
    DeleteTitleVersion {
        requester: PublicKey,
        title: TitleId,
        updated: WallTime,
    },
    /// Saves `revision` and ends the lease.
    ///
    /// Succeeds if its parent is the title's latest root, or if the title already has its root.
    Commit {
        owner: PublicKey,
        lease: LeaseId,
        revision: Arc<Revision>,
    },
    /// Restores the deleted title whose latest root was `root`. `headers` replace those of its
    /// revisions, and continue the tombstone, so that all roots are new.
    Undelete {
        owner: PublicKey,
        title: TitleId,
        root: MerkleRoot,
        headers: Vec<SignedHeader>,
    },
    /// Moves the clock forward to `time`, and ends the leases and retentions that are due.
    AdvanceClock {
        time: CatalogTime,
    },
    /// Enrolls an archive by the key that signs its receipts, or renames it.
    EnrollArchive {
        key: PublicKey,
        name: String,
    },
    /// Ends every wait for an archive. Its commands can still conflict.
    RetireArchive {
        key: PublicKey,
    },
    /// Enrolls a retired archive again.
    AllowArchive {
        key: PublicKey,
    },
    /// Enrolls `key` and spends `invitation`, whose signature and expiry the proposer has checked.
    Join {
        key: PublicKey,
        invitation: Invitation,
    },
    /// Only in version 4 logs: records whether an archive has commands that this catalog lacks.
    SetArchiveConflictV4 {
        key: PublicKey,
        is_conflicting: bool,
    },
    /// Records that a ticket or delegation, whose signature the proposer has checked, exists.
    RegisterCredential(CredentialId),
    /// Like `RemoveMember`, but routers honor only the owner's registered tickets and delegations,
    /// less those registered within `revoked_period` before this command.
    RemoveAndRestrictMember {
        key: PublicKey,
        revoked_period: Option<Duration>,
    },
    /// Adds or replaces the owner's encrypted description of a ticket.
    SaveTicketNote {
        owner: PublicKey,
        title: TitleId,
        ticket: TicketId,
        ciphertext: Vec<u8>,
    },
    /// Ends a token of the operator's API before its expiry.
    RevokeToken {
        digest: [u8; 32],
    },
    /// A leader's first command. `term_id` is random, and so is `serial_gap`, the number of serials
    /// that are skipped, so that logs that diverge after a rollback share no new serial.
    BeginTerm {
        term_id: u64,
        serial_gap: u64,
        /// Makes the catalog wait for every enrolled archive to compare its log.
        is_rollback_possible: bool,
    },
    /// Only in version 4 logs: ends the wait for an archive.
    SetArchiveComparedV4 {
        key: PublicKey,
    },
    /// Lets routers serve although archives have not compared their logs.
    ConfirmHistory,
    /// Like `Commit`, but the lease keeps the revision's packs until `Release`.
    CommitRevision {
        owner: PublicKey,
        lease: LeaseId,
        revision: Arc<Revision>,
        /// Whether the title must be live. A tombstone has the same root as the deleted title.
        is_parent_live: bool,
    },
    /// Replaces the locations of a saved revision, if it still has `expected_number`. `revision`
    /// has the same manifest, keeps the packs and stripes that it saved, and adds reserved packs.
    RelocateRevision {
        owner: PublicKey,
        lease: LeaseId,
        expected_number: RevisionNumber,
        revision: Arc<Revision>,
    },
    /// Like `Reserve`, for the first packs of an upload. It also books the space of the others.
    AdmitUpload {
        owner: PublicKey,
        lease: LeaseId,
        title: TitleId,
        duration: Duration,
        packs: Vec<PackReservation>,
        /// The length of all new packs, including those that an earlier run has reserved.
        planned_bytes: u64,
        /// The length of all live and booked packs for which the proposer's tabs have space.
        max_total_bytes: u64,
    },
    /// Follows `BeginTerm` if the leader signs log positions with a key that the catalog lacks.
    RecordSigningKey {
        key: PublicKey,
    },
    /// Records whether `node` has commands that this catalog neither has nor gives up. If it has
    /// none, it is no longer awaited.
    RecordComparison {
        node: CatalogNode,
        conflict: Option<Conflict>,
    },
    /// Nothing is deleted until the routers at `urls` have answered.
    SetAwaitedRouters {
        urls: Vec<String>,
    },
    /// Allows the overwriting of the copies that end at `position`, or earlier in its term.
    DiscardHistory {
        position: CommandPosition,
    },
    /// Like `RetireArchive`, and the commands that the archive has now cause no conflict.
    ExcludeArchive {
        key: PublicKey,
    },
    /// Declares whether the archive's store alone may replace the replicas on tabs.
    SetArchiveRedundancy {
        key: PublicKey,
        is_redundant: bool,
    },
    /// Follows `BeginTerm` after an upgrade. Earlier entries replay by their own version's rules.
    RaiseSchemaVersion {
        version: u32,
    },
    /// Like `RemoveAndRestrictMember`. `period` ends at the earlier of this entry's time and
    /// `issued`, the operator's, so that neither clock shortens it by being ahead.
    RemoveMemberAndRevoke {
        key: PublicKey,
        issued: WallTime,
        period: Duration,
    },
    /// Confirms that `root` is the title's latest revision, and thereby voids every deletion and
    /// commit of the title that was issued earlier and has yet to arrive.
    AffirmTitle {
        owner: PublicKey,
        title: TitleId,
        root: MerkleRoot,
    },
    /// Applies `command`, a `CommitRevision` or an `Undelete`, if the title's row in `TitleVersions`
    /// is still the one that its sender looked up.
    IfTitleVersion {
        version: u64,
        command: Box<Command>,
    },
    /// Voids every deletion of the live `title` that was issued earlier and has yet to arrive.
    VoidDeletions {
        requester: PublicKey,
        title: TitleId,
    },
    /// `RegisterCredential` and `VoidDeletions`, for a link to `title` that `requester` gives out.
    RegisterLink {
        requester: PublicKey,
        title: TitleId,
        credential: CredentialId,
    },
    /// Records that the source with `fingerprint` repairs a superseded revision of `title`.
    RecordRepair {
        owner: PublicKey,
        title: TitleId,
        fingerprint: Fingerprint,
    },
    /// Lets routers serve although a tab has presented this checkpoint, which the catalog lacks.
    DiscardCheckpoint(Checkpoint),
    /// Removes those of `packs` whose serials are unknown and whose IDs `title` has saved. The
    /// proposer has checked that a lost log reserved them for `owner`.
    RemoveDuplicates {
        owner: PublicKey,
        title: TitleId,
        packs: Vec<PackRef>,
    },
    /// Declares whether the operator relies on the archive, which anyone with the token may have
    /// enrolled. A withdrawal also withdraws its redundancy.
    SetArchiveApproval {
        key: PublicKey,
        is_approved: bool,
    },
    /// Follows `BeginTerm` under a new `cluster_secret`. Tabs may know a lost withdrawal under a
    /// former key, so those stay accepted until the operator gives up a checkpoint.
    SetCheckpointKey {
        key: PublicKey,
    },
    /// `Release` by an upload that reports revision `root` of `title` as saved.
    ReleaseSaved {
        owner: PublicKey,
        lease: LeaseId,
        title: TitleId,
        root: MerkleRoot,
    },
}

impl Command {
    /// Returns whether the command can withdraw access, so that every router must learn of it.
    pub fn changes_access(&self) -> bool {
        matches!(
            self,
            Self::Revoke { .. }
                | Self::DeleteTitleVersion { .. }
                | Self::SetTakedown { .. }
                | Self::RevokeToken { .. }
                | Self::RemoveMember { .. }
                | Self::RemoveAndRestrictMember { .. }
                | Self::RemoveMemberAndRevoke { .. }
        )
    }

    /// Returns whether routers issue the command again by themselves, so that its loss is harmless.
    pub fn is_bookkeeping(&self) -> bool {
        matches!(
            self,
            Self::AdvanceClock { .. }
                | Self::BeginTerm { .. }
                | Self::SetRouter(_)
                | Self::SetArchiveConflictV4 { .. }
                | Self::SetArchiveComparedV4 { .. }
                | Self::RecordSigningKey { .. }
                | Self::RecordComparison { .. }
                | Self::SetAwaitedRouters { .. }
                | Self::ConfirmHistory
                | Self::RaiseSchemaVersion { .. }
                | Self::SetCheckpointKey { .. }
        )
    }

    /// Returns whether a copy's [`crate::Head`] can be at an entry with this command.
    pub fn can_be_head(&self) -> bool {
        // The first signing key gives a migrated catalog an exact head.
        !self.is_bookkeeping() || matches!(self, Self::RecordSigningKey { .. })
    }

    /// Returns the node whose copy the command gives up, unless it is meant to end a conflict.
    pub fn get_abandoned_node(&self) -> Option<CatalogNode> {
        match *self {
            Self::RemoveRouter { id } => Some(CatalogNode::Router(id)),
            Self::RetireArchive { key } => Some(CatalogNode::Archive(key)),
            _ => None,
        }
    }

    /// Identifies the state that the command sets, if another of the operator's can set it back.
    pub(crate) fn get_setting_key(&self) -> Option<[u8; 33]> {
        let (tag, id): (u8, &[u8]) = match self {
            Self::SetTakedown { title, .. } => (0, &title.0),
            Self::SetMember { key, .. }
            | Self::RemoveMember { key }
            | Self::RemoveAndRestrictMember { key, .. }
            | Self::RemoveMemberAndRevoke { key, .. } => (1, &key.0),
            Self::RemoveRouter { id } | Self::AllowRouter { id } => (2, &id.0.to_be_bytes()),
            Self::RetireArchive { key }
            | Self::ExcludeArchive { key }
            | Self::AllowArchive { key } => (3, &key.0),
            Self::SetArchiveRedundancy { key, .. } | Self::SetArchiveApproval { key, .. } => {
                (4, &key.0)
            }
            _ => return None,
        };
        let mut key = [0; 33];
        key[0] = tag;
        key[1..=id.len()].copy_from_slice(id);
        Some(key)
    }

    /// Returns whether no command that was issued before this one may undo it.
    pub(crate) fn is_withdrawal(&self) -> bool {
        (self.changes_access() && !self.is_restoration())
            || matches!(
                self,
                Self::RemoveMember { .. }
                    | Self::RemoveRouter { .. }
                    | Self::RetireArchive { .. }
                    | Self::ExcludeArchive { .. }
            )
    }

    /// Returns whether the command can undo a withdrawal.
    pub fn is_restoration(&self) -> bool {
        matches!(
            self,
            Self::SetTakedown { is_taken_down: false, .. }
                | Self::SetMember { .. }
                // It lifts the restriction of an earlier removal.
                | Self::RemoveMember { .. }
                | Self::AllowRouter { .. }
                | Self::AllowArchive { .. }
        )
    }

    /// Returns whether the catalog can reject the command for a change that its sender had not seen.
    pub fn can_be_superseded(&self) -> bool {
        self.get_setting_key().is_some()
    }

    /// Returns whether any withdrawal supersedes the command, and not only a change of its setting.
    pub(crate) fn yields_to_withdrawals(&self) -> bool {
        // A retirement relies on the copies of the other archives.
        self.is_restoration()
            || matches!(self, Self::RetireArchive { .. } | Self::ExcludeArchive { .. })
    }

    /// Returns 1 if only version 1 logs can have the command, and 2 if it needs a migrated catalog.
    pub(crate) fn get_schema_version(&self) -> Option<u32> {
        match self {
            Self::CommitV1 { .. } | Self::DeleteTitleV1 { .. } | Self::ExpireLeasesV1 => Some(1),
            Self::DeleteTitleVersion { .. }
            | Self::Commit { .. }
            | Self::Undelete { .. }
            | Self::AdvanceClock { .. }
            | Self::EnrollArchive { .. }
            | Self::RetireArchive { .. }
            | Self::ExcludeArchive { .. }
            | Self::AllowArchive { .. }
            | Self::BeginTerm { .. }
            | Self::CommitRevision { .. }
            | Self::AdmitUpload { .. }
            | Self::RelocateRevision { .. } => Some(2),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The result of every command but `Reserve` and `Commit`, and of a read barrier.
    Done,
    /// `packs` is in the order of the command's reservations.
    Reserved { packs: Vec<PackRef>, expires: CatalogTime },
    /// If `is_new` is false, the catalog keeps the pack layout of the earlier commit.
    Committed { root: MerkleRoot, is_new: bool },
    /// Reported by the replication layer, never by `apply`: a command that changes access is in
    /// effect on every router but these, which did not answer.
    Propagated { skipped_routers: Vec<RouterId> },
    /// A reservation exceeded the member's quota, which ended its lease.
    LeaseEnded { cause: Rejection },
}

/// Why a command had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the catalog belongs to another cluster ID")]
    ClusterMismatch,
    #[error("owner {owner} is not an enrolled member")]
    NotEnrolled { owner: PublicKey },
    #[error("key {requester} is neither the owner of title {title} nor the operator")]
    NotAuthorized { requester: PublicKey, title: TitleId },
    #[error("title {title} is not in the catalog")]
    TitleNotFound { title: TitleId },
    #[error("the operator has taken title {title} down")]
    TakenDown { title: TitleId },
    #[error(
        "quota exceeded: {used_bytes} bytes used and {requested_bytes} requested of {quota_bytes}"
    )]
    QuotaExceeded { used_bytes: u64, requested_bytes: u64, quota_bytes: u64 },
    #[error("the title changed during the upload: expected {expected} revisions, actual {actual}")]
    RevisionConflict { expected: u32, actual: u32 },
    #[error("pack {} is neither reserved nor saved for this title: its lease ended", pack.id)]
    PackNotReserved { pack: PackRef },
    #[error("router {} was removed from the cluster", id.0)]
    RouterRemoved { id: RouterId },
    #[error("{name} {actual} exceeds the limit of {limit}")]
    LimitExceeded { name: String, actual: u64, limit: u64 },
    #[error("invalid command: {reason}")]
    Invalid { reason: String },
    /// Reported by the replication layer, never by `apply`. The command may still take effect.
    #[error("the catalog is unavailable: {reason}")]
    Unavailable { reason: String },
    #[error(
        "title {title} gained a revision, a link or a publication during its deletion, or was \
         uploaded again, and is kept"
    )]
    TitleUpdated { title: TitleId },
    #[error("title {title} was changed or deleted during the upload")]
    ParentMismatch { title: TitleId },
    #[error("title {title} was uploaded again after its deletion: delete that upload first")]
    TitleExists { title: TitleId },
    #[error("no archive is enrolled, and tabs do not keep deleted titles")]
    NoArchive,
    #[error("archive {key} is not enrolled")]
    ArchiveNotFound { key: PublicKey },
    #[error("the operator has retired archive {key}")]
    ArchiveRetired { key: PublicKey },
    #[error(
        "quota exceeded: archives keep {retained_bytes} bytes of your deleted titles, and all of \
         your titles may take {limit_bytes}; wait until they expire, or ask for a larger quota"
    )]
    RetentionExceeded { retained_bytes: u64, limit_bytes: u64 },
    #[error("the invitation has already been used: ask the operator for another")]
    InvitationUsed,
    #[error(
        "a withdrawal or a change of the same setting was committed after this command was issued"
    )]
    Superseded,
    #[error("no space: the upload needs {required_bytes} bytes, and {free_bytes} are free")]
    NoSpace { required_bytes: u64, free_bytes: u64 },
    #[error("the operator has deleted title {title}, and has not allowed its restoration")]
    DeletedByOperator { title: TitleId },
}

/// An effect of a command that routers act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// A lease reserved a new pack, or a retained pack was restored.
    PackAdded(LivePack),
    PackSaved(PackSerial),
    /// The pack is no longer live: tabs may delete it, and archives keep it.
    PackRetained(PackSerial),
    /// Final: every holder may delete the pack, which was live or retained.
    PackRemoved(PackSerial),
    RevisionAdded(MerkleRoot),
    RevisionRemoved(MerkleRoot),
    RoutersChanged,
    ArchivesChanged,
    /// A withdrawal of access has advanced the catalog's checkpoint.
    CheckpointChanged,
    /// Anything may have changed, as after a snapshot installation. Compare with the view again.
    Reset,
}
