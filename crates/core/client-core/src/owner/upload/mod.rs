//! The uploader.
//!
//! One attempt looks the title up, and confirms and heals the revisions that the source has saved
//! before. For a new revision it then sends the missing packs, collects fresh receipts for every
//! pack, commits, and waits for an archive. A lost race, lease or pack starts another attempt.
//!
//! Packs are deterministic and keep their serials, so a later attempt, a
//! later process or a concurrent device transfers only what no tab holds.

mod api;
mod attempt;
mod confirmation;
mod hashing;
mod history;
mod losses;
mod pipeline;
mod plan;
mod receipts;
mod repair;
mod requests;
mod stage;
mod transitions;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use blindcast_format::{BlockRange, Epoch, MerkleRoot, PackRef, PublicKey};
use blindcast_protocol::{
    Input, Node, Output, PeerAddress, RequestId, Timestamp,
    owner::{BOOKING_DURATION, Request, RequestError, Reservation},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub use self::api::{
    BaseRevision, CommitState, FilmMatcher, LostTracks, SavedUpload, SourceRequest, UploadConfig,
    UploadError, UploadEvent, UploadProgress, UploadStage,
};
use self::{
    confirmation::MAX_RECEIPT_AGE, hashing::HashPass, losses::Losses, repair::Repair,
    requests::Purpose, stage::Stage,
};
use crate::owner::{
    ClientEvent, Job, JobResult, KnownEpochs, OwnerClient, OwnerClientConfig, Source, SpooledPack,
    job::{Task, TaskOutput},
};

/// How long a lack of tabs or space may last. It covers the tabs' return to a restarted router.
const CAPACITY_TIMEOUT: Duration = Duration::from_secs(5);

/// Limits the stall timeout until a router first answers, and for the release of a lease.
pub const SHORT_TIMEOUT: Duration = Duration::from_secs(30);

/// The default of [`UploadConfig::stall_timeout`].
pub const STALL_TIMEOUT: Duration = Duration::from_secs(180);

/// A timer that is later than this shows that the process did not run.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(5);

/// Lets a lease survive several delayed renewals.
const RENEWALS_PER_LEASE_DURATION: u32 = 4;

/// Saves one source. See [`UploadEvent`] for the driver's duties.
pub struct Uploader {
    config: UploadConfig,
    client: OwnerClient,
    rng: StdRng,
    /// By the root of the revision that each heals, and `None` for a new revision.
    sources: BTreeMap<Option<MerkleRoot>, Source>,
    /// The complete passes over `sources`, by root.
    hash_passes: BTreeMap<MerkleRoot, HashPass>,
    stage: Stage,
    /// Counts from 0. Results of the jobs of earlier attempts are discarded.
    attempt: u32,
    running_job_count: usize,
    requests: BTreeMap<RequestId, Purpose>,
    lease: u128,
    /// Of all attempts.
    reservations: Vec<Reservation>,
    /// `None` while no lease has been requested.
    next_renewal: Option<Timestamp>,
    /// The lease has the packs of an attempt that lost a race, which the next may not need.
    has_superseded_packs: bool,
    /// The latest plan has more parity than its geometry requires.
    has_optional_parity: bool,
    /// A router has refused optional parity, so later plans omit it.
    is_space_scarce: bool,
    /// The lowest epoch that the result may have. `None` until the first lookup of the title.
    min_epoch: Option<Epoch>,
    /// The title's origin at the latest lookup. See `History::get_origin`.
    origin: Option<Option<MerkleRoot>>,
    /// The result, once it is known or its commit has been sent.
    result_root: Option<MerkleRoot>,
    commit_state: CommitState,
    /// The root and the parent of the revision in the latest commit.
    last_commit: Option<(MerkleRoot, Option<MerkleRoot>)>,
    /// The title's latest revision at the latest lookup.
    latest_root: Option<MerkleRoot>,
    new_chunk_count: usize,
    repair: Repair,
    /// Whether packs were restored for a saved revision of the source.
    has_repaired: bool,
    /// Whether the catalog records that a run of this source has repaired a superseded revision.
    is_repair_recorded: bool,
    /// What a finished repair could not restore. `Some` once a new revision may follow it.
    lost_tracks: Option<Vec<LostTracks>>,
    /// The start of the latest round of the tabs' receipts.
    receipt_time: Timestamp,
    last_response: Timestamp,
    /// The booking may have lapsed since `receipt_time`, which lets routers evict replicas.
    has_response_gap: bool,
    known_epochs: KnownEpochs,
    /// The enrolled archives at the latest lookup.
    archives: Vec<PublicKey>,
    /// See `UploadContext::archive_refusal`.
    archive_refusal: Option<(Vec<MerkleRoot>, RequestError)>,
    offline_archive: Option<PublicKey>,
    losses: Losses,
    healed_pack_count: usize,
    /// Whether any router has answered, even with a transient error.
    has_response: bool,
    last_progress: Timestamp,
    /// The first report of a lack of tabs or space since the last progress.
    shortage_start: Option<Timestamp>,
    events: VecDeque<UploadEvent>,
}

impl Uploader {
    pub fn new(config: UploadConfig, now: Timestamp) -> Self {
        let mut rng = StdRng::from_seed(config.client.seed);
        let client_config = OwnerClientConfig { seed: rng.random(), ..config.client.clone() };
        let mut uploader = Self {
            client: OwnerClient::new(&client_config, config.owner.derive_signing_key(), now),
            known_epochs: config.known_epochs,
            archives: Vec::new(),
            archive_refusal: None,
            offline_archive: None,
            result_root: config.restored_root,
            config,
            lease: rng.random(),
            reservations: Vec::new(),
            rng,
            sources: BTreeMap::new(),
            hash_passes: BTreeMap::new(),
            stage: Stage::Preparing,
            attempt: 0,
            running_job_count: 0,
            requests: BTreeMap::new(),
            next_renewal: None,
            has_superseded_packs: false,
            min_epoch: None,
            origin: None,
            commit_state: CommitState::Uncommitted,
            last_commit: None,
            latest_root: None,
            new_chunk_count: 0,
            repair: Repair::default(),
            has_repaired: false,
            is_repair_recorded: false,
            has_optional_parity: false,
            is_space_scarce: false,
            lost_tracks: None,
            receipt_time: now,
            last_response: now,
            has_response_gap: false,
            losses: Losses::default(),
            healed_pack_count: 0,
            has_response: false,
            last_progress: now,
            shortage_start: None,
            events: VecDeque::new(),
        };
        uploader.client.set_cluster_id(uploader.config.cluster);
        uploader.start_attempt(now);
        uploader
    }

    /// Returns `Some` from [`UploadEvent::SourceRequired`] until [`Self::set_source`].
    pub fn get_source_request(&self) -> Option<SourceRequest> {
        let Stage::AwaitingSource(target) = &self.stage else { return None };
        Some(SourceRequest {
            revisions: target.history.0.revisions.clone(),
            healed: target.healed.clone(),
            lost_tracks: self.lost_tracks.clone().unwrap_or_default(),
        })
    }

    /// Provides the requested source, or in advance that of a new revision.
    pub fn set_source(&mut self, now: Timestamp, source: Source) {
        self.record_progress(now);
        let validation = source.validate().map_err(UploadError::InvalidSource);
        let healed = self.get_source_request().and_then(|request| request.healed);
        self.sources.insert(healed.map(|revision| revision.get_root()), source);
        self.advance_upload(now, validation);
    }

    pub fn complete_job(&mut self, now: Timestamp, result: JobResult) {
        let step = match result.output {
            Ok(TaskOutput::Slice { token, slice }) => {
                self.client.complete_read(token, Some(slice));
                Ok(())
            }
            _ if result.attempt != self.attempt => Ok(()),
            Ok(output) => {
                self.running_job_count -= 1;
                self.record_progress(now);
                self.stage.add_task_output(output)
            }
            Err(error) => Err(error.into()),
        };
        self.advance_upload(now, step);
    }

    /// Names endpoints on other threads that serve packs instead of this node, because one thread
    /// limits the rate of its data channels. They answer reads through [`Self::record_read`].
    pub fn set_senders(&mut self, senders: Vec<PeerAddress>) {
        self.client.set_senders(senders);
    }

    /// Accounts for a read of `blocks`, and returns the pack if it is on offer.
    pub fn record_read(
        &mut self,
        now: Timestamp,
        pack: PackRef,
        blocks: BlockRange,
    ) -> Option<Arc<SpooledPack>> {
        let content = self.find_offered_pack(now, pack, blocks);
        self.advance_upload(now, Ok(()));
        content
    }

    pub fn get_progress(&self) -> UploadProgress {
        self.stage.get_progress()
    }

    /// While the uploader waits for a new revision's source, fails if `required_bytes` cannot fit.
    pub fn check_quota(&self, required_bytes: u64) -> Result<(), UploadError> {
        let Stage::AwaitingSource(target) = &self.stage else { return Ok(()) };
        match target.history.0.free_quota_bytes {
            free_bytes if free_bytes < required_bytes => {
                Err(UploadError::QuotaExceeded { required_bytes, free_bytes })
            }
            _ => Ok(()),
        }
    }

    pub fn get_commit_state(&self) -> CommitState {
        self.commit_state
    }

    /// Returns the next value of [`UploadConfig::known_epochs`], which the driver stores.
    pub fn get_known_epochs(&self) -> KnownEpochs {
        self.known_epochs
    }

    fn find_offered_pack(
        &mut self,
        now: Timestamp,
        pack: PackRef,
        blocks: BlockRange,
    ) -> Option<Arc<SpooledPack>> {
        let Stage::Sending { pipeline, .. } = &mut self.stage else { return None };
        let (content, is_progress) = pipeline.record_read(pack, blocks)?;
        if is_progress {
            self.record_progress(now);
        }
        Some(content)
    }

    fn record_progress(&mut self, now: Timestamp) {
        self.last_progress = now;
        self.shortage_start = None;
    }

    fn send_request(&mut self, now: Timestamp, purpose: Purpose, request: Request) {
        if let Request::Reserve { .. } = request {
            let duration = self.config.lease_duration.min(BOOKING_DURATION);
            self.next_renewal = Some(now + duration / RENEWALS_PER_LEASE_DURATION);
        }
        self.requests.insert(self.client.send_request(now, request), purpose);
    }

    fn push_job(&mut self, task: Task) {
        self.events.push_back(UploadEvent::Job(Job { attempt: self.attempt, task }));
    }

    /// Handles the result of the latest step, then takes every step that has become possible.
    fn advance_upload(&mut self, now: Timestamp, mut step: Result<(), UploadError>) {
        loop {
            if let Err(error) = step.and_then(|()| self.advance_stage(now)) {
                self.handle_error(now, error);
            }
            let Some(event) = self.client.poll_event() else { return };
            step = self.handle_client_event(now, event);
        }
    }

    fn handle_client_event(
        &mut self,
        now: Timestamp,
        event: ClientEvent,
    ) -> Result<(), UploadError> {
        self.has_response |= !matches!(event, ClientEvent::ReadRequested { .. });
        match event {
            ClientEvent::Response { id, result } => {
                if let Some(purpose) = self.requests.remove(&id) {
                    return self.handle_response(now, purpose, result);
                }
            }
            ClientEvent::Receiving => self.record_progress(now),
            ClientEvent::Retrying {
                error:
                    RequestError::Unavailable(_)
                    | RequestError::NotArchived(_)
                    | RequestError::UrlMismatch { .. },
            } => {}
            ClientEvent::Retrying { error } => {
                if now - *self.shortage_start.get_or_insert(now) >= CAPACITY_TIMEOUT {
                    return Err(error.into());
                }
            }
            ClientEvent::ReadRequested { token, pack, blocks } => {
                match self.find_offered_pack(now, pack, blocks) {
                    Some(pack) => self.push_job(Task::ReadSlice { token, pack, blocks }),
                    None => self.client.complete_read(token, None),
                }
            }
        }
        Ok(())
    }

    /// Returns `None` while the uploader waits for its driver alone.
    fn get_stall_timeout(&self) -> Option<Duration> {
        let limit = match self.stage {
            Stage::AwaitingSource(_) | Stage::Hashing { .. } | Stage::Finished => return None,
            // The receipts would age, and the lease expires by itself.
            Stage::Releasing(Some(Ok(_))) => MAX_RECEIPT_AGE,
            Stage::Releasing(_) => SHORT_TIMEOUT,
            _ if !self.has_response => SHORT_TIMEOUT,
            _ => Duration::MAX,
        };
        Some(self.config.stall_timeout.min(limit))
    }

    /// Restarts the timeouts if the process was stopped, because that is no fault of the cluster.
    fn detect_suspension(&mut self, now: Timestamp) {
        if self
            .poll_timeout()
            .is_some_and(|timeout| now - timeout.max(self.last_progress) >= MAX_TIMER_DELAY)
        {
            self.record_progress(now);
        }
    }

    fn check_deadlines(&mut self, now: Timestamp) -> Result<(), UploadError> {
        if let Some(timeout) = self.get_stall_timeout()
            && self.last_progress + timeout <= now
        {
            let default_cause = match self.stage {
                _ if self.get_progress().stage == UploadStage::Archiving => {
                    "no archive has confirmed the upload"
                }
                Stage::Sending { .. } | Stage::Confirming(_) => "a pack has not reached 3 tabs",
                _ => "the router has not answered",
            };
            let cause = self.client.describe_delay().unwrap_or_else(|| default_cause.into());
            return Err(UploadError::Stalled { timeout, cause });
        }
        if self.next_renewal.is_some_and(|renewal| renewal <= now) {
            self.reserve_packs(now, Purpose::Renewal, Vec::new(), 0);
        }
        Ok(())
    }
}

impl Node for Uploader {
    type Event = UploadEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.detect_suspension(now);
        self.client.handle_input(now, input);
        self.advance_upload(now, Ok(()));
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.detect_suspension(now);
        self.client.handle_timeout(now);
        let step = self.check_deadlines(now);
        self.advance_upload(now, step);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.client.poll_output()
    }

    fn poll_event(&mut self) -> Option<UploadEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let timeouts = [
            self.client.poll_timeout(),
            self.next_renewal,
            self.get_stall_timeout().map(|timeout| self.last_progress + timeout),
        ];
        timeouts.into_iter().flatten().min()
    }
}
