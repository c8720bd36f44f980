//! The transitions between the stages of an attempt, and the work that each stage starts.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use blindcast_format::{Epoch, PackRef, Revision, TrackIndex};
use blindcast_protocol::{
    Timestamp,
    owner::{MAX_REVISION_COUNT, Request, RequestError, UploadContext},
};

use super::{
    CommitState, UploadError, UploadEvent, Uploader,
    hashing::HashPass,
    history::{History, get_epoch},
    pipeline::Pipeline,
    plan::Plan,
    repair::Repair,
    requests::Purpose,
    stage::{NewRevision, Stage, Target},
};
use crate::owner::{Source, source::EncryptedSource};

impl Uploader {
    pub(super) fn handle_context(
        &mut self,
        now: Timestamp,
        context: UploadContext,
    ) -> Result<(), UploadError> {
        let owner = self.config.owner.derive_signing_key().get_public_key();
        let history = History::verify(context, owner, self.config.title_id)?;
        self.check_deletion(&history)?;
        let revisions = &history.0.revisions;
        let min_epoch = *self.min_epoch.get_or_insert(match self.config.is_rotating_keys {
            true => history.get_unused_epoch().max(self.known_epochs.unused),
            false => Epoch::default(),
        });
        if let Some(latest) = revisions.last() {
            // Only the owner can sign a first revision that descends from a known one.
            let known_root = self.known_epochs.latest_root;
            let is_restored = self.config.restored_root == Some(latest.get_root())
                || known_root.is_some_and(|root| history.has_deleted_ancestor(root));
            self.known_epochs.record_latest(latest.get_header(), is_restored);
        }
        self.latest_root = revisions.last().map(|latest| latest.get_root());
        self.is_repair_recorded =
            history.0.repair_sources.contains(&self.config.source_fingerprint);
        self.archives.clone_from(&history.0.archives);
        self.archive_refusal.clone_from(&history.0.archive_refusal);
        self.offline_archive = history.0.offline_archive;
        let result_index =
            revisions.iter().position(|saved| Some(saved.get_root()) == self.result_root);
        self.repair = match result_index {
            Some(index) => Repair::for_result(&history, index),
            None if self.lost_tracks.is_some() => Repair::default(),
            None => {
                let indices = history.list_source_indices(&self.config, min_epoch);
                Repair::for_source(&history, &indices, &self.config)
            }
        };
        if self.repair.result.is_some() {
            self.commit_state = CommitState::Committed;
        } else {
            (self.result_root, self.commit_state) = (None, CommitState::Uncommitted);
        }
        if !self.repair.is_empty() {
            self.continue_repair(now, history);
            return Ok(());
        }
        if let Err(error) = history.check_base(&self.config) {
            // A run on the next base would not know that this one was a repair.
            self.refuse_revision_after_repair()?;
            return Err(error);
        }
        self.request_source(Target { history, healed: None });
        Ok(())
    }

    /// Fails if the title has been deleted since the previous lookup, even if only another device had
    /// saved it. An upload that depends on no deleted revision may continue on a new live title.
    fn check_deletion(&mut self, history: &History) -> Result<(), UploadError> {
        let (origin, is_live) = (history.get_origin(), !history.0.revisions.is_empty());
        let has_base = self.config.base.as_ref().is_some_and(|base| base.root.is_some());
        let is_dependent =
            has_base || self.config.is_revision || self.commit_state != CommitState::Uncommitted;
        let is_deleted = self.origin.replace(origin).is_some_and(|previous| previous != origin);
        if is_deleted && (is_dependent || !is_live) {
            // The origin is the latest root of the deleted title, which keeps all of its revisions.
            if origin.is_some() && origin == self.result_root {
                self.commit_state = CommitState::Committed;
            } else if self.commit_state == CommitState::Unknown
                && self.last_commit.is_some_and(|(_, parent)| parent == origin)
            {
                self.commit_state = CommitState::Uncommitted;
            }
            return Err(UploadError::TitleDeleted);
        }
        if !is_live {
            self.commit_state = CommitState::Uncommitted;
            if has_base {
                return Err(UploadError::TitleDeleted);
            }
            if self.config.is_revision || self.config.restored_root.is_some() {
                return Err(RequestError::TitleNotFound(self.config.title_id).into());
            }
        }
        Ok(())
    }

    /// Heals the next revision that has lost packs, or else confirms all of them.
    fn continue_repair(&mut self, now: Timestamp, history: History) {
        match self.repair.poll_healed_revision(&self.losses) {
            None => self.confirm_saved_revisions(now),
            healed
                if !self.is_repair_recorded
                    && self.repair.result.is_none()
                    && !self.repair.has_latest_revision() =>
            {
                let (title, fingerprint) = (self.config.title_id, self.config.source_fingerprint);
                let request = Request::RecordRepair { title, fingerprint };
                self.send_request(now, Purpose::RepairRecord, request);
                self.stage = Stage::RecordingRepair(Target { history, healed });
            }
            healed => self.request_source(Target { history, healed }),
        }
    }

    pub(super) fn handle_repair_record(&mut self) {
        self.is_repair_recorded = true;
        match mem::replace(&mut self.stage, Stage::Preparing) {
            Stage::RecordingRepair(target) => self.request_source(target),
            stage => self.stage = stage,
        }
    }

    /// Continues after a confirmation of saved revisions that found nothing more to heal.
    pub(super) fn finish_repair(&mut self, now: Timestamp) -> Result<(), UploadError> {
        let lost_tracks = self.repair.list_lost_tracks(&self.losses);
        // A superseded export whose picture is intact has nothing to replace, so this is a repair.
        let is_superseded_export = self.config.film_matcher.is_some()
            && !self.repair.has_latest_revision()
            && lost_tracks.iter().all(|lost| !lost.tracks.contains(&TrackIndex(0)));
        if !lost_tracks.is_empty()
            && (self.repair.result.is_some() || self.has_repaired || is_superseded_export)
        {
            let healed_pack_count = self.healed_pack_count;
            return Err(
                self.explain_loss(UploadError::Unrestored { healed_pack_count, lost_tracks })
            );
        }
        if let Some(result) = self.repair.result.clone() {
            let root = self.latest_root.expect("a title with a saved result is live");
            let request = Request::AffirmTitle { title: self.config.title_id, root };
            self.send_request(now, Purpose::Affirmation, request);
            self.stage = Stage::Affirming(result);
            return Ok(());
        }
        let is_repeated_repair =
            self.is_repair_recorded && !self.config.is_rotating_keys && lost_tracks.is_empty();
        if self.has_repaired && self.repair.latest_source_root.is_some() {
            self.result_root = self.repair.latest_source_root;
        } else if !self.repair.has_latest_revision() && (self.has_repaired || is_repeated_repair) {
            let healed_pack_count = self.healed_pack_count;
            return Err(UploadError::OnlyRepaired { healed_pack_count, is_superseded: true });
        }
        self.lost_tracks = Some(lost_tracks);
        self.restart_attempt(now, "the saved revisions of the source are confirmed")
    }

    /// The command that saved a revision is also the one that repairs it. A run that restored
    /// packs cannot know whether the owner also wants that revision back as the latest.
    fn refuse_revision_after_repair(&self) -> Result<(), UploadError> {
        if self.has_repaired {
            let healed_pack_count = self.healed_pack_count;
            return Err(UploadError::OnlyRepaired { healed_pack_count, is_superseded: false });
        }
        Ok(())
    }

    fn request_source(&mut self, target: Target) {
        self.events
            .extend(self.find_source(&target).is_none().then_some(UploadEvent::SourceRequired));
        self.stage = Stage::AwaitingSource(target);
    }

    fn find_source(&self, target: &Target) -> Option<&Source> {
        self.sources.get(&target.healed.as_deref().map(Revision::get_root))
    }

    fn start_encryption(&mut self, now: Timestamp, target: Target) -> Result<(), UploadError> {
        let source = self.find_source(&target).expect("the source was provided");
        let (owner, title_id) = (&self.config.owner, self.config.title_id);
        if let Some(healed) = &target.healed {
            let pass = self.hash_passes.get(&healed.get_root()).cloned().unwrap_or_else(|| {
                let description = healed.get_header().get_description();
                HashPass::new(EncryptedSource::for_revision(source, owner, description).into())
            });
            self.stage = Stage::Hashing { target, pass };
            return Ok(());
        }
        let (history, fingerprint) = (&target.history, self.config.source_fingerprint);
        let mut known = self.known_epochs;
        if self.config.is_rotating_keys {
            known.current = history.get_unused_epoch().max(known.unused);
        }
        let cut = owner.compute_fingerprint(title_id, &source.cut);
        let can_keep_keys = history.can_keep_keys(source, cut);
        let keys = history.choose_keys(fingerprint, can_keep_keys, known);
        let is_new_epoch = history.list_revisions(keys.epoch).next().is_none();
        if is_new_epoch
            && can_keep_keys
            && !self.config.is_rotating_keys
            && source.tracks[0].is_inherited()
        {
            return Err(UploadError::RetiredKeys);
        }
        let inherited = history.find_inherited_tracks(&self.config, source, keys.epoch)?;
        let parent = history.get_parent();
        let source =
            EncryptedSource::new(source, &inherited, owner, title_id, parent, keys, fingerprint);
        let pass = HashPass::new(source.into());
        if is_new_epoch {
            return self.start_sending(now, target, pass);
        }
        self.stage = Stage::Hashing { target, pass };
        Ok(())
    }

    fn start_sending(
        &mut self,
        now: Timestamp,
        target: Target,
        pass: HashPass,
    ) -> Result<(), UploadError> {
        self.hash_passes
            .extend(target.healed.as_ref().map(|healed| (healed.get_root(), pass.clone())));
        let history = &target.history;
        let mut plan = Plan::new(pass.source, pass.chunk_ids, history, &self.losses);
        let new_leaves = if let Some(healed) = &target.healed {
            let source = &self.sources[&Some(healed.get_root())];
            let mut revisions = Vec::new();
            // Another export has its own picture, and may share the other tracks.
            let picture = healed.manifest.get_track_segments(TrackIndex(0));
            let has_other_export = (history.list_revisions(get_epoch(healed)))
                .any(|saved| saved.manifest.get_track_segments(TrackIndex(0)) != picture);
            if self.repair.compare_lost_chunks(healed, source, &plan.chunk_ids, &self.losses)
                || has_other_export
            {
                self.repair.shared_packs.append(&mut plan.shared_packs);
                revisions.extend(&history.0.revisions);
            }
            // Other exports may inherit the moved chunks. They come first, because only a covered
            // revision's loss makes the next run resume an interrupted relocation.
            revisions.retain(|saved| get_epoch(saved) == get_epoch(healed));
            revisions.sort_by_key(|saved| self.repair.is_covered(saved));
            plan.add_relocations(revisions.into_iter(), &self.losses)
        } else if let Some(latest) = history.0.revisions.last()
            // A revision also records its source, so that the source can repair it.
            && self.lost_tracks.is_some()
            && (plan.is_equal_to(latest)
                // A film's metadata records the options, which a repair may have added.
                || (self.has_repaired && self.config.film_matcher.is_some() && plan.has_same_chunks(latest)))
        {
            self.assign_source(latest);
            (self.result_root, self.commit_state) =
                (Some(latest.get_root()), CommitState::Committed);
            self.repair = Repair::for_result(history, history.0.revisions.len() - 1);
            self.continue_repair(now, target.history);
            return Ok(());
        } else {
            self.refuse_revision_after_repair()?;
            if history.0.revisions.len() >= MAX_REVISION_COUNT {
                return Err(UploadError::TooManyRevisions(MAX_REVISION_COUNT));
            }
            let segment_count = plan.source.chunks.len() as u64;
            let free_count = history.0.free_manifest_length / Revision::CATALOG_LENGTH_PER_ITEM;
            if segment_count > free_count {
                return Err(UploadError::TooManySegments { segment_count, free_count });
            }
            self.check_inherited_chunks(&plan)?;
            plan.list_new_leaves()
        };
        let geometry = self.config.geometry.unwrap_or(history.0.geometry);
        let required_geometry = geometry.remove_optional_parity();
        let geometry = if self.is_space_scarce { required_geometry } else { geometry };
        let length = self
            .config
            .target_pack_length
            .unwrap_or_else(|| plan.choose_pack_length(&new_leaves, &history.0));
        plan.add_new_groups(&new_leaves, length, geometry);
        let data_count = plan.new_groups.iter().map(|group| group.data.len()).sum();
        self.has_optional_parity =
            geometry.plan_stripes(data_count) != required_geometry.plan_stripes(data_count);
        let required_bytes = plan.get_new_length();
        let free_bytes = history.0.free_quota_bytes;
        // The router refuses optional parity that exceeds the quota, and the next plan is checked.
        if required_bytes > free_bytes && !self.has_optional_parity {
            return Err(UploadError::QuotaExceeded { required_bytes, free_bytes });
        }
        self.stage = Stage::Sending { target, pipeline: Box::new(Pipeline::new(plan)) };
        Ok(())
    }

    /// Fails if a new revision inherits a chunk whose pack is abandoned.
    fn check_inherited_chunks(&self, plan: &Plan) -> Result<(), UploadError> {
        let chunks = plan.list_new_leaves().into_iter().map(|index| &plan.source.chunks[index]);
        let tracks: BTreeSet<_> =
            chunks.filter(|chunk| chunk.is_inherited()).map(|chunk| chunk.shape.track.0).collect();
        let get_name = |track| self.sources[&None].tracks[usize::from(track)].name.clone();
        let names: Vec<_> = tracks.into_iter().map(get_name).collect();
        if names.is_empty() {
            Ok(())
        } else {
            Err(self.explain_loss(UploadError::LostTrack(names)))
        }
    }

    /// Returns `error`, which reports lost packs, unless an offline archive may have them.
    fn explain_loss(&self, error: UploadError) -> UploadError {
        self.offline_archive.map_or(error, UploadError::ArchiveOffline)
    }

    /// Makes the source of a new revision the one that heals `revision`.
    fn assign_source(&mut self, revision: &Revision) {
        self.sources.insert(Some(revision.get_root()), self.sources[&None].clone());
        self.hash_passes.remove(&revision.get_root());
    }

    fn finish_sending(
        &mut self,
        now: Timestamp,
        Target { history, healed }: Target,
        plan: &Plan,
        packs: &[PackRef],
    ) -> Result<(), UploadError> {
        self.healed_pack_count += plan.healed_packs.len();
        if healed.is_none() {
            let revision =
                Arc::new(plan.create_revision(&self.config.owner.derive_signing_key(), packs)?);
            self.assign_source(&revision);
            let new_chunk_count = plan.list_new_leaves().len();
            self.confirm_new_revision(now, NewRevision { revision, new_chunk_count, history });
            return Ok(());
        }
        let (relocations, left_pack_count) = plan.create_relocations(packs);
        self.healed_pack_count += left_pack_count;
        self.has_repaired |= self.healed_pack_count > 0;
        if relocations.is_empty() {
            self.continue_repair(now, history);
            return Ok(());
        }
        self.relocate_next_revision(now, relocations)
    }

    pub(super) fn relocate_next_revision(
        &mut self,
        now: Timestamp,
        mut relocations: VecDeque<Arc<Revision>>,
    ) -> Result<(), UploadError> {
        let Some(revision) = relocations.pop_front() else {
            return self.restart_attempt(now, "saved revisions were relocated");
        };
        let request = Request::RelocateRevision { lease: self.lease, revision };
        self.send_request(now, Purpose::Relocation, request);
        self.stage = Stage::Relocating(relocations);
        Ok(())
    }

    /// Starts the jobs and requests that the windows permit, and passes through completed stages.
    pub(super) fn advance_stage(&mut self, now: Timestamp) -> Result<(), UploadError> {
        loop {
            self.start_work(now);
            match mem::replace(&mut self.stage, Stage::Preparing) {
                Stage::AwaitingSource(target) if self.find_source(&target).is_some() => {
                    self.start_encryption(now, target)?;
                }
                Stage::Hashing { target, pass } if pass.is_complete() => {
                    self.start_sending(now, target, pass)?;
                }
                Stage::Sending { target, pipeline } if let Some(packs) = pipeline.get_result() => {
                    self.finish_sending(now, target, &pipeline.plan, &packs)?;
                }
                Stage::Confirming(confirmation) if confirmation.is_complete() => {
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
        if let Stage::Sending { target, pipeline } = &mut self.stage
            && let Some(packs) = pipeline.poll_reservation()
        {
            // A repair is not subject to admission: its new packs only replace lost ones.
            let needs_admission = target.healed.is_none() && !pipeline.has_reserved_pack();
            let planned_bytes = if needs_admission { pipeline.plan.get_new_length() } else { 0 };
            self.reserve_packs(now, Purpose::Reservation, packs, planned_bytes);
        }
        while let Stage::Sending { pipeline, .. } = &mut self.stage
            && self.client.get_address().is_some()
            && let Some(pack) = pipeline.poll_offer(now)
        {
            self.place_pack(now, pack);
        }
        while let Stage::Confirming(confirmation) = &mut self.stage
            && let Some((queue_index, pack, holders)) = confirmation.poll_request()
        {
            self.confirm_pack(now, queue_index, pack, holders);
        }
    }
}
