//! The configuration, events and results of an upload.

use std::{io, sync::Arc, time::Duration};

use blindcast_format::{
    ClusterId, Fingerprint, ManifestError, MerkleRoot, PackId, PackRef, PeerId, PublicKey,
    Revision, StripeGeometry, TitleId, TrackIndex, VerifiedHeader,
};
use blindcast_keys::RootSecret;
use blindcast_protocol::owner::RequestError;

use crate::owner::{Job, KnownEpochs, MemorySpool, OwnerClientConfig, SourceError, Spool};

/// The latest revision of a title, from which a source was derived.
#[derive(Clone, Default)]
pub struct BaseRevision {
    /// `None` if the title did not exist.
    pub root: Option<MerkleRoot>,
    /// By track index.
    pub track_names: Vec<String>,
}

/// Returns whether a revision is from an upload's video file, or `None` if it does not record that.
pub type FilmMatcher = Arc<dyn Fn(&VerifiedHeader) -> Option<bool> + Send + Sync>;

#[derive(Clone)]
pub struct UploadConfig {
    pub client: OwnerClientConfig,
    /// See [`crate::owner::OwnerClient::set_cluster_id`].
    pub cluster: Option<ClusterId>,
    pub owner: RootSecret,
    pub title_id: TitleId,
    /// Identifies the input. The upload repairs the revisions that have it, and unless
    /// `is_revision` is set, the last of them is the result.
    pub source_fingerprint: Fingerprint,
    /// Fingerprints that version 1 headers may have for the same input.
    pub equivalent_fingerprints: Vec<Fingerprint>,
    /// If set, a repair also covers the revisions from the same video file with other options.
    pub film_matcher: Option<FilmMatcher>,
    /// If set, a new revision is saved only on top of this one, and may inherit its tracks.
    pub base: Option<BaseRevision>,
    pub known_epochs: KnownEpochs,
    /// Fails instead of creating the title, and succeeds only if the latest revision has the
    /// content that the source yields.
    pub is_revision: bool,
    /// Takes the title's first revision for one of this source, whatever its fingerprint, and so
    /// adds no revision to an existing title.
    pub is_repair: bool,
    /// An undeleted revision, which is the result. The source inherits all of its tracks.
    pub restored_root: Option<MerkleRoot>,
    /// Starts a new epoch, so that no existing grant opens the revision.
    pub is_rotating_keys: bool,
    /// How long the packs of an interrupted upload remain, and therefore how long it can resume.
    pub lease_duration: Duration,
    /// The upload fails after this long without progress.
    pub stall_timeout: Duration,
    /// Concurrent long jobs. Each holds one chunk in memory.
    pub job_count: usize,
    /// Replaces the router's geometry, for experiments.
    pub geometry: Option<StripeGeometry>,
    /// Replaces the router's target pack length, for experiments.
    pub target_pack_length: Option<u32>,
    pub spool: Arc<dyn Spool>,
}

impl UploadConfig {
    pub fn new(
        client: OwnerClientConfig,
        owner: RootSecret,
        title_id: TitleId,
        source_fingerprint: Fingerprint,
    ) -> Self {
        Self {
            client,
            owner,
            title_id,
            source_fingerprint,
            cluster: None,
            equivalent_fingerprints: Vec::new(),
            film_matcher: None,
            base: None,
            known_epochs: KnownEpochs::default(),
            is_revision: false,
            is_repair: false,
            restored_root: None,
            is_rotating_keys: false,
            lease_duration: Duration::from_secs(3600),
            stall_timeout: super::STALL_TIMEOUT,
            job_count: 4,
            geometry: None,
            target_pack_length: None,
            spool: Arc::new(MemorySpool),
        }
    }
}

#[derive(Debug)]
pub enum UploadEvent {
    /// Answer [`super::Uploader::get_source_request`] with [`super::Uploader::set_source`]. It
    /// occurs once for each revision to heal, and once for a new revision.
    SourceRequired,
    Job(Job),
    /// `holders` are distinct tabs that signed a fresh receipt. Repeated before the commit.
    PackAcknowledged {
        pack: PackRef,
        holders: Vec<PeerId>,
    },
    /// The last event.
    Finished(Result<SavedUpload, UploadError>),
}

/// What the uploader needs a source for.
#[derive(Clone)]
pub struct SourceRequest {
    /// The title's saved revisions, oldest first.
    pub revisions: Vec<Arc<Revision>>,
    /// The revision to heal, whose tracks the source must list in order. `None` for a new one.
    pub healed: Option<Arc<Revision>>,
    /// What a repair that preceded the new revision could not restore.
    pub lost_tracks: Vec<LostTracks>,
}

/// The tracks of a saved revision that have a chunk on no online node.
#[derive(Clone, Debug)]
pub struct LostTracks {
    pub header: VerifiedHeader,
    /// Counted from 1.
    pub revision_number: usize,
    pub is_latest: bool,
    pub tracks: Vec<TrackIndex>,
    /// Those of `tracks` for whose lost chunks the source has other bytes.
    pub differing_tracks: Vec<TrackIndex>,
}

/// Whether the result of an upload is in the catalog, which an error does not tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitState {
    Uncommitted,
    /// The commit was sent, and its outcome is not known.
    Unknown,
    Committed,
}

#[derive(Clone, Debug)]
pub struct SavedUpload {
    /// As the catalog stores it.
    pub revision: Arc<Revision>,
    /// Chunks that the title did not have before this upload's commit.
    pub new_chunk_count: usize,
    /// Saved packs that had no replica and were uploaded again.
    pub healed_pack_count: usize,
    /// Whether an archive confirmed every pack and the catalog. False only if none is enrolled.
    pub is_archived: bool,
    /// Of earlier revisions from the same input, which `revision` supersedes.
    pub lost_tracks: Vec<LostTracks>,
}

#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("no progress for {} s: {cause}", timeout.as_secs())]
    Stalled { timeout: Duration, cause: String },
    #[error(
        "quota exceeded: the upload needs at least {}, and your quota has {} free",
        bytesize::ByteSize(*required_bytes).display().si(),
        bytesize::ByteSize(*free_bytes).display().si()
    )]
    QuotaExceeded { required_bytes: u64, free_bytes: u64 },
    #[error("the title has reached the limit of {0} revisions")]
    TooManyRevisions(usize),
    #[error(
        "the revision has {segment_count} segments, and the catalog has room for {free_count} more \
         of this title: upload the file as a new title, or if it is one, ask for a larger quota"
    )]
    TooManySegments { segment_count: u64, free_count: u64 },
    #[error("invalid source: {0}")]
    InvalidSource(SourceError),
    #[error("the source changed during the upload")]
    SourceChanged,
    #[error("the title changed during the upload")]
    BaseChanged,
    #[error(
        "a recut or a key rotation cannot keep the tracks {}: add each again with --subtitle, \
         with --audio or as a stream of the film, or drop it with --remove-track",
        .0.join(", ")
    )]
    RetiredTracks(Vec<String>),
    #[error(
        "this device has seen newer keys than those of the title's latest revision, and routers \
         cannot prove that an `undelete` followed them: edit on the device that restored the title, \
         or upload its file with --revision-of and --rotate-keys"
    )]
    RetiredKeys,
    #[error(
        "the tracks {}, which the revision keeps, have lost packs: upload their files to heal \
         them, or remove them",
        .0.join(", ")
    )]
    LostTrack(Vec<String>),
    #[error("the title was deleted during the upload")]
    TitleDeleted,
    #[error("the source cannot restore all lost packs ({healed_pack_count} restored)")]
    Unrestored { healed_pack_count: usize, lost_tracks: Vec<LostTracks> },
    #[error(
        "no online node has some packs, and archive {0} is offline: the operator must start it, \
         or run `blindcast archives retire` if it is lost"
    )]
    ArchiveOffline(PublicKey),
    #[error(
        "only an archive has some packs, which the source cannot reproduce, and it has not copied \
         them to tabs: its --daily-refill-gb may be used up"
    )]
    NotRefilled,
    #[error(
        "{healed_pack_count} lost packs were restored, and a repair never changes the latest \
         revision: {}",
        if *is_superseded {
            "to replace that with these files, add --rotate-keys to `upload`, or --name to `edit`"
        } else {
            "repeat the command only if its files are to replace that revision"
        }
    )]
    OnlyRepaired { healed_pack_count: usize, is_superseded: bool },
    #[error("cannot read the source or use the spool")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("the router's answer for pack {0} lacks valid receipts of 3 distinct tabs")]
    InvalidReceipts(PackId),
    #[error("the router's response does not match the request")]
    InvalidResponse,
    #[error("no result after {attempt_count} attempts: {cause}")]
    TooManyAttempts { attempt_count: u32, cause: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadStage {
    /// Looking the title up, or waiting for the source.
    Preparing,
    /// Comparing the source with the title's saved chunks.
    Hashing,
    Sending,
    /// Collecting fresh receipts for every pack, and committing.
    Confirming,
    /// Like `Confirming`, while a lost pack that the source cannot rebuild may still return.
    AwaitingReturn,
    /// Waiting until an archive has every pack and the commit.
    Archiving,
}

/// Progress within a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadProgress {
    pub stage: UploadStage,
    pub completed_bytes: u64,
    pub total_bytes: u64,
}
