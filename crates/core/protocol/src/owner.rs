//! Messages between an owner's or operator's client and a router.
//!
//! Every request is idempotent and carries its own authorization, so a client may repeat it on
//! any router. Requests and responses travel as one or more [`Part`]s of their encoding.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use blindcast_format::{
    ClusterId, Delegation, Epoch, Fingerprint, MerkleRoot, PackId, PackRef, PeerId, PublicKey,
    RentalId, Revision, SegmentRange, Signable, Signed, SignedHeader, StripeGeometry, Ticket,
    TicketId, TitleId, deserialize_until_invalid,
};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

use crate::{
    PeerAddress, Priority, RequestId, RouterId, WallTime, health::TitleState,
    invitation::Invitation, locate::Denial, session::CredentialId, storage::Receipt,
};

/// Bytes per part, which bounds the time for which a long request delays other messages.
pub const MAX_PART_LENGTH: usize = 128 << 10;

/// Bytes of an encoded request. The commit of a revision with the most leaves fits.
pub const MAX_REQUEST_LENGTH: usize = 96 << 20;

/// Bytes of an encoded response, which may hold every revision of a title.
pub const MAX_RESPONSE_LENGTH: usize = 512 << 20;

/// Revisions per title. A reservation reads all of them.
pub const MAX_REVISION_COUNT: usize = 256;

/// Time after a `Request::Reserve` in which the upload's space stays booked and its saved packs are not
/// evicted. It keeps an interrupted upload from blocking others, or repair, until its lease ends.
pub const BOOKING_DURATION: Duration = Duration::from_secs(55);

/// Key ranges in all headers of a [`Request::Undelete`]: 65 tracks of 1,000 chapters per revision.
pub const MAX_UNDELETE_RANGE_COUNT: usize = 16 << 20;

/// Unanswered requests per session.
pub const MAX_PENDING_REQUEST_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerMessage {
    Request {
        id: RequestId,
        authorization: Box<Signed<Authorization>>,
        part: Part,
    },
    Response {
        id: RequestId,
        part: Part,
    },
    /// The request waits for an archive, which has stored other packs meanwhile.
    Progress {
        id: RequestId,
    },
}

/// The signer's statement that the session of `peer` with one router acts for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorization {
    pub cluster: ClusterId,
    /// The URL that the client connected to, so that no router can pass the statement to another.
    pub router_url: String,
    pub peer: PeerId,
}

impl Signable for Authorization {
    const DOMAIN: &'static str = "blindcast v2 owner authorization";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `UploadContext`.
    PrepareUpload {
        title: TitleId,
    },
    /// Opens or renews a lease and adds `packs` to it. Answered by `Reserved`.
    Reserve {
        lease: u128,
        title: TitleId,
        duration: Duration,
        packs: Vec<NewPack>,
        /// All that the upload will add, for which the catalog books space. 0 books none.
        planned_bytes: u64,
        /// `planned_bytes` includes parity that the upload can omit. See [`get_spare_limit`].
        has_optional_parity: bool,
    },
    /// Answered by `Receipts` once `holders` have the pack. If it has no replica, a tab
    /// copies it from `source`.
    ConfirmPack {
        pack: PackRef,
        /// `None` asks for an answer without receipts once the pack has its first replica.
        nonce: Option<[u8; 16]>,
        source: Option<PeerAddress>,
        holders: Holders,
    },
    /// Succeeds once `archive`, or else any enrolled one, has stored a catalog that has `record`,
    /// or without an archive if none is enrolled. Fails with [`RequestError::RecordMissing`].
    ConfirmCatalog {
        record: CatalogRecord,
        archive: Option<PublicKey>,
    },
    /// Ends a lease, which removes the unsaved packs that no other lease holds.
    Release {
        lease: u128,
    },
    /// Answered by `Titles`: those of the owner, or all for the operator.
    ListTitles,
    /// Answered by `Title`.
    GetTitle {
        title: TitleId,
    },
    /// Answered by `Status`.
    GetStatus {
        title: Option<TitleId>,
    },
    /// Prepares the routers for a premiere of the title's latest revision.
    Announce {
        title: TitleId,
    },
    /// Like `Announce`, for the revision of `ticket`, from the delegate that has signed it.
    AnnounceShowing {
        ticket: Box<Ticket>,
    },
    /// Keeps the link with `ticket` working if its owner is removed before anyone has opened it.
    /// Includes `VoidDeletions`.
    RegisterTicket {
        ticket: Box<Ticket>,
    },
    RevokeTicket {
        title: TitleId,
        ticket: TicketId,
    },
    /// From the delegate that `delegation` names. Refused if its title is frozen: its owner has
    /// been removed, or it is taken down.
    CheckOwner {
        delegation: Box<Signed<Delegation>>,
    },
    RevokeDelegate {
        title: TitleId,
        delegate: PublicKey,
    },
    /// Deletes the title if [`TitleSummary::updated`] still equals `updated`. A router that was
    /// paused may execute a copy of the request after the title has been uploaded again.
    DeleteTitleVersion {
        title: TitleId,
        updated: WallTime,
    },
    /// Answered by `DeletedTitles`: those of the owner that archives retain.
    ListDeletedTitles,
    /// Restores the deleted title whose latest root was `root`. Its `headers` are signed again,
    /// each with the previous one as its parent, and the first with [`DeletedTitleSummary::parent`].
    Undelete {
        title: TitleId,
        root: MerkleRoot,
        /// From [`DeletedTitleSummary::title_version`].
        title_version: u64,
        #[serde(deserialize_with = "deserialize_headers")]
        headers: Vec<SignedHeader>,
    },
    /// Enrolls the caller. Succeeds without spending the invitation if it is a member already.
    Join {
        invitation: Box<Signed<Invitation>>,
    },
    /// Stores the owner's encrypted description of a ticket, until the title is deleted.
    SaveTicketNote {
        title: TitleId,
        ticket: TicketId,
        ciphertext: Vec<u8>,
    },
    /// Answered by `TicketNotes`.
    ListTicketNotes {
        title: TitleId,
    },
    /// Saves `revision` if its parent is the title's latest root, and the title is live exactly if
    /// `is_parent_live`. The lease protects its packs until `Release`. Answered by `Committed`.
    CommitRevision {
        lease: u128,
        revision: Arc<Revision>,
        is_parent_live: bool,
        /// From [`UploadContext::title_version`].
        title_version: u64,
    },
    /// Moves chunks of a saved revision from packs that have no holder into the reserved packs that
    /// `revision` adds. Answered by `Committed`.
    RelocateRevision {
        lease: u128,
        revision: Arc<Revision>,
    },
    /// From the delegate that signed `ticket`. Answered by `TicketStatus`, or by
    /// [`RequestError::Denied`]. Either reflects every command that was committed before the request.
    GetTicketStatus {
        ticket: Box<Ticket>,
    },
    /// From the delegate that `delegation` names. Permanently stops its tickets for the title that
    /// name `rental`, and those of version 1, which may cover any rental.
    RevokeRental {
        rental: RentalId,
        delegation: Box<Signed<Delegation>>,
    },
    /// Answered by `RevokedRentals` without a leader too, so the answer may lack later revocations.
    ListRevokedRentals {
        title: TitleId,
    },
    /// From an upload that adds no revision. If `root` is still the latest, voids the title's earlier
    /// deletions and commits that have yet to arrive. Answered by `Committed`.
    AffirmTitle {
        title: TitleId,
        root: MerkleRoot,
    },
    /// Voids the title's earlier deletions that have yet to arrive, before it is published.
    VoidDeletions {
        title: TitleId,
    },
    /// Adds to [`UploadContext::repair_sources`], before the source restores its first pack.
    RecordRepair {
        title: TitleId,
        fingerprint: Fingerprint,
    },
    /// Lets holders delete the packs of the caller's `reservations` that a restore has forgotten,
    /// and that `title` has saved again under other serials.
    RemoveDuplicates {
        title: TitleId,
        reservations: Vec<Reservation>,
    },
    /// `Release` by an upload that reports revision `root` of `title` as saved.
    ReleaseSaved {
        lease: u128,
        title: TitleId,
        root: MerkleRoot,
    },
}

/// Returns whether `headers` exceed the limits of a [`Request::Undelete`].
pub fn are_headers_excessive(headers: &[SignedHeader]) -> bool {
    let counts = headers.iter().map(|header| header.get_unverified().description.count_ranges());
    headers.len() > MAX_REVISION_COUNT || counts.sum::<usize>() > MAX_UNDELETE_RANGE_COUNT
}

fn deserialize_headers<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<SignedHeader>, D::Error> {
    deserialize_until_invalid(input, are_headers_excessive)
}

/// The effect of an earlier request. A restore of the catalog may have undone it since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogRecord {
    /// The caller's enrollment.
    Membership,
    Revision(MerkleRoot),
    /// The registration of a link, and its ticket's note if it has one.
    Link {
        credential: CredentialId,
        note: Option<(TitleId, TicketId)>,
    },
}

/// Whose receipts confirm a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holders {
    /// `REPLICA_COUNT` distinct tabs.
    Tabs,
    /// The enrolled archive with this key.
    Archive(PublicKey),
    /// Tabs or any enrolled archive, for a pack whose bytes the command does not have.
    TabsOrArchive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPack {
    pub id: PackId,
    pub length: u32,
    pub is_parity: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The answer to every request that names no other.
    Done,
    UploadContext(Box<UploadContext>),
    Reserved(Reservation),
    Receipts(Vec<Signed<Receipt>>),
    /// If `is_new` is false, the catalog keeps the packs of an earlier commit of the same root.
    Committed {
        is_new: bool,
        /// Whether an archive is enrolled after the commit.
        has_archive: bool,
    },
    Titles(Vec<TitleSummary>),
    Title(Box<TitleSummary>),
    Status(Status),
    /// The answer to a revocation or a deletion, which is in effect whether it is archived or not.
    Withdrawn {
        is_archived: bool,
        /// The routers that did not answer, and may not have applied it.
        skipped_routers: Vec<RouterId>,
    },
    DeletedTitles(Vec<DeletedTitleSummary>),
    TicketNotes(Vec<TicketNote>),
    TicketStatus {
        /// The segments of the revision that the online nodes can neither serve nor reconstruct, in order.
        unreadable_ranges: Vec<SegmentRange>,
        /// All that the ticket's delegate has revoked for the title.
        revoked_rentals: Vec<RentalId>,
    },
    /// Those that the caller has revoked for the title.
    RevokedRentals(Vec<RentalId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    /// In the order of the request's packs.
    pub packs: Vec<PackRef>,
    /// A MAC under the cluster secret, which shows a restored catalog whose packs these were.
    pub proof: [u8; 32],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TicketNote {
    pub ticket: TicketId,
    pub ciphertext: Vec<u8>,
    pub is_revoked: bool,
}

/// Returns the bytes up to which uploads with optional parity may fill a cluster or a member's quota.
///
/// That parity is at most a third of an upload, and so takes at most a ninth of `capacity_bytes`.
pub fn get_spare_limit(capacity_bytes: u64) -> u64 {
    capacity_bytes / 3
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadContext {
    /// The title's saved revisions, oldest first.
    pub revisions: Vec<Arc<Revision>>,
    /// The title's latest root, even if it was deleted.
    pub parent: Option<MerkleRoot>,
    /// Raised by each command that confirms the title, or its deletion, without a change.
    pub title_version: u64,
    /// Above every epoch that the title has used, before a deletion too.
    pub next_epoch: Epoch,
    /// The headers of the title's retained deletions, if an undeletion has restored an earlier epoch.
    pub deleted_headers: Vec<SignedHeader>,
    /// The sources that have repaired a superseded revision. A repeat does not make it the latest.
    pub repair_sources: Vec<Fingerprint>,
    /// The enrolled archives.
    pub archives: Vec<PublicKey>,
    /// If the cluster requires an archive and has none: the revisions that no upload has reported as
    /// saved since their commits beside one, and the error for an upload with such a result.
    pub archive_refusal: Option<(Vec<MerkleRoot>, RequestError)>,
    /// One of `archives` that is offline, and so may have the packs that no online node has.
    pub offline_archive: Option<PublicKey>,
    pub target_pack_length: u32,
    /// The distinct lengths of a sample of the packs of the title's unfinished uploads.
    pub reserved_lengths: BTreeSet<u32>,
    pub geometry: StripeGeometry,
    /// The owner's quota less its saved titles.
    pub free_quota_bytes: u64,
    /// The greatest `Revision::get_catalog_length` for which the title and its owner have room.
    pub free_manifest_length: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TitleSummary {
    /// Of the latest revision.
    pub header: SignedHeader,
    /// Of all revisions, oldest first.
    pub roots: Vec<MerkleRoot>,
    /// One replica of all revisions, parity included.
    pub stored_bytes: u64,
    pub updated: WallTime,
    pub is_taken_down: bool,
    /// Whether a link from a delegate, such as a storefront, has been opened.
    pub is_delegated: bool,
    /// The router's clock, by which links expire.
    pub router_time: WallTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletedTitleSummary {
    /// Of all revisions, oldest first.
    pub headers: Vec<SignedHeader>,
    /// The latest root of the title ID, which may be that of a later upload.
    pub parent: Option<MerkleRoot>,
    /// See [`UploadContext::title_version`].
    pub title_version: u64,
    pub deleted: WallTime,
    pub remaining_retention: Duration,
    /// The operator has deleted the title or taken it down, so it cannot be restored before a lift.
    pub is_blocked: bool,
    /// The latest revision needs a pack that no node has, and that parity cannot restore.
    pub is_lost: bool,
}

/// Replica health of the cluster or of one title, as one router sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub tab_count: u64,
    pub pack_count: u64,
    /// Packs with fewer counted holders than required, unavailable ones included.
    pub under_replicated_pack_count: u64,
    /// Packs with no counted holder.
    pub unavailable_pack_count: u64,
    /// Unused quota of all tabs.
    pub free_bytes: u64,
    /// `None` for the cluster, and while a pack may be on tabs that the router does not know yet.
    pub state: Option<TitleState>,
    /// Like `state`, for the latest revision alone.
    pub latest_state: Option<TitleState>,
    /// Empty for the cluster.
    pub packs: Vec<PackHolders>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackHolders {
    pub id: PackId,
    pub length: u32,
    pub is_parity: bool,
    pub holders: Vec<PeerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    #[error("{0}")]
    Unavailable(String),
    #[error("too few tabs: {online_count} online, and a pack is saved on 3 distinct tabs")]
    TooFewTabs { online_count: u64 },
    #[error("no space: the online tabs have too little free quota for 3 replicas")]
    NoSpace,
    #[error(
        "no space: the tabs keep a replica of every pack, because there is only one \
         archive; add tabs or a second archive"
    )]
    NoSpaceWithSingleArchive,
    #[error(
        "no space: the tabs keep a replica of every pack until the operator has approved two \
         archives with `blindcast archives approve KEY`"
    )]
    NoSpaceWithUnapprovedArchive,
    #[error("the tabs or the member's quota have no spare space for optional parity")]
    NoSpareSpace,
    #[error("no tab holds the pack")]
    NoReplica,
    #[error("the catalog removed a pack: its lease expired or its title was deleted")]
    PackRemoved,
    #[error("another upload saved a revision of the title first")]
    RevisionConflict,
    #[error("title {0} is not in the catalog")]
    TitleNotFound(TitleId),
    #[error("{0}")]
    Refused(String),
    #[error("not archived: {0}")]
    NotArchived(String),
    /// Reported by the client, which then signs nothing.
    #[error("the router names cluster {actual}: expected cluster {expected}")]
    ClusterMismatch { expected: ClusterId, actual: ClusterId },
    #[error("the router accepts owners' requests only at {expected}, not at {actual}")]
    UrlMismatch { expected: String, actual: String },
    #[error(transparent)]
    Denied(Denial),
    #[error("a restore of the catalog or a deletion has undone the change")]
    RecordMissing,
}

impl RequestError {
    /// Returns whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_)
                | Self::TooFewTabs { .. }
                | Self::NoSpace
                | Self::NoSpaceWithSingleArchive
                | Self::NoSpaceWithUnapprovedArchive
                | Self::NotArchived(_)
                | Self::UrlMismatch { .. }
        )
    }
}

pub type RequestResult = Result<Response, RequestError>;

/// Consecutive bytes of an encoded [`Request`] or [`RequestResult`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: Bytes,
}

impl Part {
    pub fn split(value: &impl Serialize) -> Vec<Self> {
        let encoding = Bytes::from(postcard::to_vec(value).expect("requests have an encoding"));
        let part_count = encoding.len().div_ceil(MAX_PART_LENGTH);
        let create_part = |(index, bytes)| Self {
            is_first: index == 0,
            is_last: index + 1 == part_count,
            bytes: encoding.slice_ref(bytes),
        };
        encoding.chunks(MAX_PART_LENGTH).enumerate().map(create_part).collect()
    }

    pub fn is_whole(&self) -> bool {
        self.is_first && self.is_last
    }

    /// All values of several parts have one priority, so their parts never interleave.
    pub fn get_priority(&self) -> Priority {
        if self.is_whole() { Priority::Control } else { Priority::Playback }
    }
}

/// Decoding a revision verifies its manifest.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    postcard::from_bytes(bytes)
        .map_err(|error| format!("malformed message, or one of a later version: {error}"))
}

/// Joins the parts that arrive on one link.
#[derive(Debug, Default)]
pub struct PartAssembler {
    partial: Option<(RequestId, Vec<u8>)>,
}

impl PartAssembler {
    /// Returns the ID and the length of the incomplete value.
    pub fn get_partial(&self) -> Option<(RequestId, usize)> {
        self.partial.as_ref().map(|(id, bytes)| (*id, bytes.len()))
    }

    /// Returns the value once it is complete, or why it is invalid. Ignores the remaining parts
    /// of a value whose start is missing or that exceeded `max_length`.
    pub fn add_part<T: DeserializeOwned>(
        &mut self,
        id: RequestId,
        part: Part,
        max_length: usize,
    ) -> Option<Result<T, String>> {
        Some(self.join_part(id, part, max_length)?.and_then(|bytes| decode_value(&bytes)))
    }

    /// Like [`Self::add_part`], but leaves [`decode_value`] to the caller.
    pub fn join_part(
        &mut self,
        id: RequestId,
        part: Part,
        max_length: usize,
    ) -> Option<Result<Vec<u8>, String>> {
        let mut bytes = if part.is_first {
            self.partial.take_if(|(partial_id, _)| *partial_id == id);
            Vec::new()
        } else {
            self.partial.take().filter(|(partial_id, _)| *partial_id == id)?.1
        };
        if bytes.len() + part.bytes.len() > max_length {
            return Some(Err(format!("message exceeds the limit of {max_length} bytes")));
        }
        bytes.extend_from_slice(&part.bytes);
        if part.is_last {
            return Some(Ok(bytes));
        }
        self.partial = Some((id, bytes));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 4 * MAX_PART_LENGTH;

    #[test]
    fn joins_parts_around_a_whole_value_and_drops_incomplete_or_long_ones() {
        let (long, short) = (vec![7u8; 2 * MAX_PART_LENGTH], vec![1u8]);
        let [first, middle, last] = Part::split(&long).try_into().unwrap();
        let mut assembler = PartAssembler::default();
        let mut add_part = |id, part: &Part, limit| {
            assembler.add_part::<Vec<u8>>(RequestId(id), part.clone(), limit)
        };
        assert_eq!(add_part(1, &first, LIMIT), None);
        assert_eq!(add_part(2, &Part::split(&short)[0], LIMIT), Some(Ok(short)));
        assert_eq!(add_part(1, &middle, LIMIT), None);
        assert_eq!(add_part(1, &last, LIMIT), Some(Ok(long)));

        assert_eq!(add_part(3, &last, LIMIT), None);
        assert_eq!(add_part(4, &first, LIMIT), None);
        assert!(add_part(4, &last, LIMIT).unwrap().unwrap_err().contains("malformed"));
        assert_eq!(add_part(5, &first, MAX_PART_LENGTH), None);
        assert!(add_part(5, &middle, MAX_PART_LENGTH).unwrap().unwrap_err().contains("limit"));
        assert_eq!(add_part(5, &last, MAX_PART_LENGTH), None);
    }
}
