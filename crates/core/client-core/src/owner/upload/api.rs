//! The configuration, events and results of an upload.

use std::{io, sync::Arc, time::Duration};

use blindcast_format::{
    ClusterId, Fingerprint, ManifestError, MerkleRoot, PackId, PackRef, PeerId, Revision,
    StripeGeometry, TitleId,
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

#[derive(Clone)]
pub struct UploadConfig {
    pub client: OwnerClientConfig,
    /// See [`crate::owner::OwnerClient::set_cluster_id`].
    pub cluster: Option<ClusterId>,
    pub owner: RootSecret,
    pub title_id: TitleId,
    /// Identifies the input. If a revision of the title has it, that revision is the result.
    pub source_fingerprint: Fingerprint,
    /// Fingerprints that version 1 headers may have for the same input.
    pub equivalent_fingerprints: Vec<Fingerprint>,
    /// If set, a new revision is saved only on top of this one, and may inherit its tracks.
    pub base: Option<BaseRevision>,
    pub known_epochs: KnownEpochs,
    /// Fails instead of creating the title, and makes the source its latest revision even if an
    /// earlier revision has the same fingerprint.
    pub is_revision: bool,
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
            base: None,
            known_epochs: KnownEpochs::default(),
            is_revision: false,
            is_rotating_keys: false,
            lease_duration: Duration::from_secs(3600),
            stall_timeout: Duration::from_secs(180),
            job_count: 4,
            geometry: None,
            target_pack_length: None,
            spool: Arc::new(MemorySpool),
        }
    }
}

#[derive(Debug)]
pub enum UploadEvent {
    /// The source is not saved, or its title needs healing. Call [`super::Uploader::set_source`].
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
}

#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("no progress for {} s: {cause}", timeout.as_secs())]
    Stalled { timeout: Duration, cause: String },
    #[error("quota exceeded: the upload needs {required_bytes} bytes and {free_bytes} are free")]
    QuotaExceeded { required_bytes: u64, free_bytes: u64 },
    #[error("invalid source: {0}")]
    InvalidSource(SourceError),
    #[error("the source changed during the upload")]
    SourceChanged,
    #[error("the title changed during the upload")]
    BaseChanged,
    #[error(
        "a recut or a key rotation cannot keep the tracks {}: add each again with --subtitle or \
         --audio, or drop it with --remove-track",
        .0.join(", ")
    )]
    RetiredTracks(Vec<String>),
    #[error("a track that the revision keeps has lost packs: upload its source to heal it")]
    LostTrack,
    #[error("cannot read the source or use the spool")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("the router's answer for pack {0} lacks valid receipts of 3 distinct tabs")]
    InvalidReceipts(PackId),
    #[error("the router's response does not match the request")]
    InvalidResponse,
    #[error("not saved after {attempt_count} attempts: {cause}")]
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
