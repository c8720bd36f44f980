//! The stages of one attempt, and the transitions between them.

use std::{mem, sync::Arc};

use blindcast_format::{ChunkId, Epoch, PackRef, Revision};
use blindcast_protocol::{
    Timestamp,
    owner::{NewPack, Request, RequestError, RequestResult, Response, UploadContext},
    storage::Receipt,
};
use rand::RngExt;

use super::{
    SavedUpload, UploadError, UploadEvent, UploadProgress, UploadStage, Uploader,
    hashing::HashPass,
    history::{History, get_epoch, has_any_pack},
    pipeline::Pipeline,
    plan::Plan,
    receipts::verify_receipts,
};
use crate::{job::TaskOutput, source::EncryptedSource};

/// Each concurrent device with different content can cost one attempt.
const MAX_ATTEMPT_COUNT: u32 = 32;

/// Concurrent requests of the final confirmation.
const MAX_CONFIRMING_COUNT: usize = 128;

pub(super) enum Stage {
    Preparing,
    AwaitingSource(History),
    Hashing {
        history: History,
        pass: HashPass,
    },
    Sending {
        history: History,
        pipeline: Box<Pipeline>,
    },
    Confirming(Confirmation),
    Committing(SavedUpload),
    /// Ends the lease, and then reports the result or, without one, starts another attempt.
    Releasing(Option<Result<SavedUpload, UploadError>>),
    Finished,
}

pub(super) struct Confirmation {
    upload: SavedUpload,
    /// `None` for a revision that is already saved.
    expected_revision_count: Option<u32>,
    unrequested: Vec<PackRef>,
    pending_count: usize,
    confirmed_bytes: u64,
}

/// What a pending request is for.
pub(super) enum Purpose {
    Preparation,
    Reservation,
    Renewal,
    Placement { pack: PackRef },
    Confirmation { pack: PackRef, nonce: [u8; 16] },
    Commit,
    Release,
}

impl Stage {
    pub(super) fn add_task_output(&mut self, output: TaskOutput) -> Result<(), UploadError> {
        match (self, output) {
            (Self::Hashing { pass, .. }, TaskOutput::ChunkIds { first_leaf_index, chunk_ids }) => {
                pass.add_chunk_ids(first_leaf_index, chunk_ids);
            }
            (Self::Sending { pipeline, .. }, TaskOutput::Pack { slot, pack, chunk_ids }) => {
                pipeline.add_built_pack(slot, pack, chunk_ids)?;
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn get_progress(&self) -> UploadProgress {
        let (stage, completed_bytes, total_bytes) = match self {
            Self::Preparing | Self::AwaitingSource(_) => (UploadStage::Preparing, 0, 0),
            Self::Hashing { pass, .. } => {
                (UploadStage::Hashing, pass.hashed_bytes, pass.total_bytes)
            }
            Self::Sending { pipeline, .. } => {
                (UploadStage::Sending, pipeline.get_sent_bytes(), pipeline.total_bytes)
            }
            Self::Confirming(Confirmation { upload, confirmed_bytes, .. }) => {
                let lengths = upload.revision.list_all_packs().map(|pack| u64::from(pack.length));
                (UploadStage::Confirming, *confirmed_bytes, lengths.sum())
            }
            _ => (UploadStage::Confirming, 0, 0),
        };
        UploadProgress { stage, completed_bytes, total_bytes }
    }
}

impl Uploader {
    pub(super) fn start_attempt(&mut self, now: Timestamp) {
        self.stage = Stage::Preparing;
        let request = Request::PrepareUpload { title: self.config.title_id };
        self.send_request(now, Purpose::Preparation, request);
    }

    /// Abandons the requests and jobs of the current attempt.
    fn end_attempt(&mut self, now: Timestamp) {
        self.client.cancel_requests();
        self.requests.clear();
        self.attempt += 1;
        self.running_job_count = 0;
        self.record_progress(now);
    }

    /// Starts another attempt. The lease is kept, so that its packs need not be sent again.
    fn restart(&mut self, now: Timestamp, cause: &str) -> Result<(), UploadError> {
        tracing::debug!(attempt = self.attempt, cause, "restarting the upload");
        if self.attempt >= MAX_ATTEMPT_COUNT {
            let (attempt_count, cause) = (self.attempt, cause.to_owned());
            return Err(UploadError::TooManyAttempts { attempt_count, cause });
        }
        self.end_attempt(now);
        self.start_attempt(now);
        Ok(())
    }

    fn release_lease(&mut self, now: Timestamp, result: Option<Result<SavedUpload, UploadError>>) {
        self.end_attempt(now);
        self.stage = Stage::Releasing(result);
        if self.next_renewal.take().is_some() {
            // A new lease ID keeps a delayed copy of this request from ending the next lease.
            let lease = mem::replace(&mut self.lease, self.rng.random());
            self.send_request(now, Purpose::Release, Request::Release { lease });
        } else {
            self.handle_released(now);
        }
    }

    fn handle_released(&mut self, now: Timestamp) {
        match mem::replace(&mut self.stage, Stage::Finished) {
            Stage::Releasing(Some(result)) => self.finish(now, result),
            _ => {
                if let Err(error) = self.restart(now, &RequestError::RevisionConflict.to_string()) {
                    self.finish(now, Err(error));
                }
            }
        }
    }

    fn finish(&mut self, now: Timestamp, result: Result<SavedUpload, UploadError>) {
        self.end_attempt(now);
        self.stage = Stage::Finished;
        self.next_renewal = None;
        self.events.push_back(UploadEvent::Finished(result));
    }

    pub(super) fn handle_error(&mut self, now: Timestamp, error: UploadError) {
        match (&self.stage, &error) {
            (Stage::Finished, _) => {}
            // The lease expires by itself.
            (Stage::Releasing(_), _) => self.handle_released(now),
            // The lease is kept, so that a later run resumes.
            (
                _,
                UploadError::Stalled { .. } | UploadError::Request(RequestError::TooFewTabs { .. }),
            ) => {
                self.finish(now, Err(error));
            }
            _ => self.release_lease(now, Some(Err(error))),
        }
    }

    pub(super) fn reserve_packs(
        &mut self,
        now: Timestamp,
        purpose: Purpose,
        packs: Vec<NewPack>,
        planned_bytes: u64,
    ) {
        let (title, duration) = (self.config.title_id, self.config.lease_duration);
        self.send_request(
            now,
            purpose,
            Request::Reserve { lease: self.lease, title, duration, packs, planned_bytes },
        );
    }

    fn place_pack(&mut self, now: Timestamp, pack: PackRef) {
        let request = Request::ConfirmPack { pack, nonce: None, source: self.client.get_address() };
        self.send_request(now, Purpose::Placement { pack }, request);
    }

    /// An offered pack is sent again if it loses its replicas before the receipts.
    fn confirm_pack(&mut self, now: Timestamp, pack: PackRef, is_offered: bool) {
        let nonce = self.rng.random();
        let source = self.client.get_address().filter(|_| is_offered);
        let request = Request::ConfirmPack { pack, nonce: Some(nonce), source };
        self.send_request(now, Purpose::Confirmation { pack, nonce }, request);
    }

    pub(super) fn handle_response(
        &mut self,
        now: Timestamp,
        purpose: Purpose,
        result: RequestResult,
    ) -> Result<(), UploadError> {
        if !matches!(purpose, Purpose::Renewal) {
            self.record_progress(now);
        }
        match (purpose, result, &mut self.stage) {
            (Purpose::Release, _, _) => self.handle_released(now),
            (Purpose::Renewal, Ok(_), _) => {}
            (Purpose::Preparation, Ok(Response::UploadContext(context)), _) => {
                self.handle_context(context)?;
            }
            (
                Purpose::Reservation,
                Ok(Response::Reserved(packs)),
                Stage::Sending { pipeline, .. },
            ) => {
                pipeline.add_reserved_packs(packs)?;
            }
            (
                Purpose::Placement { pack },
                Ok(Response::Receipts(_)),
                Stage::Sending { pipeline, .. },
            ) => {
                pipeline.record_placement(now, pack.serial);
                self.confirm_pack(now, pack, true);
            }
            (Purpose::Confirmation { pack, nonce }, Ok(Response::Receipts(receipts)), stage) => {
                let cluster = self.client.get_cluster_id().ok_or(UploadError::InvalidResponse)?;
                let holders = verify_receipts(&Receipt { cluster, pack, nonce }, &receipts)?;
                self.events.push_back(UploadEvent::PackAcknowledged { pack, holders });
                if let Stage::Sending { pipeline, .. } = stage {
                    pipeline.acknowledge_pack(pack.serial);
                } else if let Stage::Confirming(confirmation) = stage {
                    confirmation.pending_count -= 1;
                    confirmation.confirmed_bytes += u64::from(pack.length);
                }
            }
            (
                Purpose::Confirmation { pack, .. },
                Err(RequestError::NoReplica),
                Stage::Confirming(confirmation),
            ) => {
                confirmation.pending_count -= 1;
                self.lost_packs.insert(pack.serial);
            }
            (
                Purpose::Commit,
                Ok(Response::Committed { is_new: true }),
                Stage::Committing(upload),
            ) => {
                let upload = upload.clone();
                self.finish(now, Ok(upload));
            }
            // The saved revision may use other packs than those that this attempt confirmed.
            (Purpose::Commit, Ok(Response::Committed { is_new: false }), _) => {
                self.restart(now, "the revision was saved concurrently")?;
            }
            (_, Err(RequestError::RevisionConflict), _) => self.release_lease(now, None),
            (_, Err(error @ (RequestError::PackRemoved | RequestError::NoReplica)), _) => {
                self.restart(now, &error.to_string())?
            }
            (_, Err(error), _) => return Err(error.into()),
            (_, Ok(_), _) => return Err(UploadError::InvalidResponse),
        }
        Ok(())
    }

    fn handle_context(&mut self, context: UploadContext) -> Result<(), UploadError> {
        let owner = self.config.owner.derive_signing_key().get_public_key();
        let history = History::verify(context, owner, self.config.title_id)?;
        if self.config.is_title_required && history.0.revisions.is_empty() {
            return Err(RequestError::TitleNotFound(self.config.title_id).into());
        }
        // A deleted title may have used epoch 0, so a rotation never chooses it.
        let rotated_epoch = history.get_unused_epoch().max(Epoch(1));
        self.min_epoch.get_or_insert(if self.config.is_rotating_keys {
            rotated_epoch
        } else {
            Epoch(0)
        });
        match self.find_saved(&history) {
            Some(saved) if !has_any_pack(&saved, &self.lost_packs) => {
                self.start_confirmation(saved, 0, None);
            }
            _ => {
                self.stage = Stage::AwaitingSource(history);
                self.events.extend(self.source.is_none().then_some(UploadEvent::SourceRequired));
            }
        }
        Ok(())
    }

    fn find_saved(&self, history: &History) -> Option<Arc<Revision>> {
        let min_epoch = self.min_epoch.unwrap_or_default();
        history.find_saved(self.config.source_fingerprint, min_epoch).cloned()
    }

    fn start_encryption(&mut self, history: History) -> Result<(), UploadError> {
        let source = self.source.as_ref().expect("the source was provided");
        let (owner, title_id) = (&self.config.owner, self.config.title_id);
        let epoch = self.find_saved(&history).map_or_else(
            || {
                let cut = owner.compute_fingerprint(title_id, &source.cut);
                history.choose_epoch(cut, self.min_epoch.unwrap_or_default())
            },
            |saved| get_epoch(&saved),
        );
        let fingerprint = self.config.source_fingerprint;
        let source = Arc::new(EncryptedSource::new(source, owner, title_id, epoch, fingerprint));
        if history.list_revisions(epoch).next().is_none() {
            let chunk_ids = vec![None; source.chunks.len()];
            return self.start_sending(history, source, chunk_ids);
        }
        self.stage = Stage::Hashing { history, pass: HashPass::new(source) };
        Ok(())
    }

    fn start_sending(
        &mut self,
        history: History,
        source: Arc<EncryptedSource>,
        chunk_ids: Vec<Option<ChunkId>>,
    ) -> Result<(), UploadError> {
        let mut plan = Plan::new(source, chunk_ids, &history, &self.lost_packs);
        if let Some(saved) = self.find_saved(&history) {
            if has_any_pack(&saved, &(&self.lost_packs - &plan.healed_packs)) {
                // The source no longer reproduces a lost pack, and a root has only one layout.
                tracing::warn!("the saved revision cannot be healed: saving a copy under new keys");
                self.min_epoch = Some(history.get_unused_epoch());
                return self.start_encryption(history);
            }
        } else {
            let geometry = self.config.geometry.unwrap_or(history.0.geometry);
            let length = self.config.target_pack_length.unwrap_or(history.0.target_pack_length);
            plan.add_new_groups(length, geometry);
        }
        let required_bytes = plan.get_new_length();
        let free_bytes = history.0.free_quota_bytes;
        if required_bytes > free_bytes {
            return Err(UploadError::QuotaExceeded { required_bytes, free_bytes });
        }
        self.stage = Stage::Sending { history, pipeline: Box::new(Pipeline::new(plan)) };
        Ok(())
    }

    fn finish_sending(
        &mut self,
        history: &History,
        plan: &Plan,
        packs: &[PackRef],
    ) -> Result<(), UploadError> {
        self.healed_pack_count += plan.healed_packs.len();
        if let Some(saved) = self.find_saved(history) {
            self.start_confirmation(saved, 0, None);
        } else {
            let revision = plan.create_revision(&self.config.owner.derive_signing_key(), packs)?;
            let revision_count = history.0.revisions.len() as u32;
            self.start_confirmation(
                revision.into(),
                plan.list_new_leaves().count(),
                Some(revision_count),
            );
        }
        Ok(())
    }

    fn start_confirmation(
        &mut self,
        revision: Arc<Revision>,
        new_chunk_count: usize,
        expected_revision_count: Option<u32>,
    ) {
        let unrequested: Vec<_> = revision.list_all_packs().copied().collect();
        for pack in &unrequested {
            self.lost_packs.remove(&pack.serial);
        }
        let upload =
            SavedUpload { revision, new_chunk_count, healed_pack_count: self.healed_pack_count };
        self.stage = Stage::Confirming(Confirmation {
            upload,
            expected_revision_count,
            unrequested,
            pending_count: 0,
            confirmed_bytes: 0,
        });
    }

    fn finish_confirmation(
        &mut self,
        now: Timestamp,
        confirmation: Confirmation,
    ) -> Result<(), UploadError> {
        let Confirmation { upload, expected_revision_count, .. } = confirmation;
        if has_any_pack(&upload.revision, &self.lost_packs) {
            return self.restart(now, "a pack lost all of its replicas");
        }
        if let Some(expected_revision_count) = expected_revision_count {
            let (lease, revision) = (self.lease, upload.revision.clone());
            let request = Request::Commit { lease, expected_revision_count, revision };
            self.send_request(now, Purpose::Commit, request);
            self.stage = Stage::Committing(upload);
        } else {
            self.release_lease(now, Some(Ok(upload)));
        }
        Ok(())
    }

    /// Starts the jobs and requests that the windows permit, and passes through completed stages.
    pub(super) fn advance_stage(&mut self, now: Timestamp) -> Result<(), UploadError> {
        loop {
            self.start_work(now);
            match mem::replace(&mut self.stage, Stage::Preparing) {
                Stage::AwaitingSource(history) if self.source.is_some() => {
                    self.start_encryption(history)?;
                }
                Stage::Hashing { history, pass } if pass.is_complete() => {
                    self.start_sending(history, pass.source, pass.chunk_ids)?;
                }
                Stage::Sending { history, pipeline } if let Some(packs) = pipeline.get_result() => {
                    self.finish_sending(&history, &pipeline.plan, &packs)?;
                }
                Stage::Confirming(confirmation) if confirmation.pending_count == 0 => {
                    self.finish_confirmation(now, confirmation)?;
                }
                stage => {
                    self.stage = stage;
                    return Ok(());
                }
            }
        }
    }

    fn start_work(&mut self, now: Timestamp) {
        while self.running_job_count < self.config.job_count.max(1) {
            let task = match &mut self.stage {
                Stage::Hashing { pass, .. } => pass.poll_task(),
                Stage::Sending { pipeline, .. } => pipeline.poll_task(&self.config.spool),
                _ => None,
            };
            let Some(task) = task else { break };
            self.running_job_count += 1;
            self.push_job(task);
        }
        if let Stage::Sending { pipeline, .. } = &mut self.stage
            && let Some(packs) = pipeline.poll_reservation()
        {
            let planned_bytes =
                if pipeline.has_reserved_pack() { 0 } else { pipeline.plan.get_new_length() };
            self.reserve_packs(now, Purpose::Reservation, packs, planned_bytes);
        }
        while let Stage::Sending { pipeline, .. } = &mut self.stage
            && self.client.get_address().is_some()
            && let Some(pack) = pipeline.poll_offer(now)
        {
            self.place_pack(now, pack);
        }
        while let Stage::Confirming(confirmation) = &mut self.stage
            && confirmation.pending_count < MAX_CONFIRMING_COUNT
            && let Some(pack) = confirmation.unrequested.pop()
        {
            confirmation.pending_count += 1;
            self.confirm_pack(now, pack, false);
        }
    }
}
