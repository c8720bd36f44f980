//! The start and the end of an attempt, and of its lease. Every setback starts another attempt.

use std::{collections::BTreeMap, mem};

use blindcast_format::{PackRef, Revision};
use blindcast_protocol::{
    Timestamp,
    owner::{Request, RequestError},
};
use rand::RngExt;

use super::{SavedUpload, UploadError, UploadEvent, Uploader, requests::Purpose, stage::Stage};

/// Each concurrent device with different content can cost one attempt.
const MAX_ATTEMPT_COUNT: u32 = 32;

impl Uploader {
    pub(super) fn start_attempt(&mut self, now: Timestamp) {
        self.stage = Stage::Preparing;
        let request = Request::PrepareUpload { title: self.config.title_id };
        self.send_request(now, Purpose::Preparation, request);
    }

    pub(super) fn cancel_requests(&mut self) {
        self.client.cancel_requests();
        self.requests.clear();
    }

    /// Abandons the requests and jobs of the current attempt.
    fn end_attempt(&mut self, now: Timestamp) {
        self.cancel_requests();
        self.attempt += 1;
        self.running_job_count = 0;
        self.record_progress(now);
    }

    /// Starts another attempt. The lease is kept, so that its packs need not be sent again.
    pub(super) fn restart_attempt(
        &mut self,
        now: Timestamp,
        cause: &str,
    ) -> Result<(), UploadError> {
        tracing::debug!(attempt = self.attempt, cause, "restarting the upload");
        if self.attempt >= MAX_ATTEMPT_COUNT {
            let (attempt_count, cause) = (self.attempt, cause.to_owned());
            return Err(UploadError::TooManyAttempts { attempt_count, cause });
        }
        self.end_attempt(now);
        self.start_attempt(now);
        Ok(())
    }

    pub(super) fn release_lease(
        &mut self,
        now: Timestamp,
        result: Option<Result<SavedUpload, UploadError>>,
    ) {
        self.end_attempt(now);
        let mut saved_root = None;
        if let Some(Ok(saved)) = &result {
            self.remove_duplicates(now, &saved.revision);
            saved_root = Some(saved.revision.get_root());
        }
        (self.stage, self.has_superseded_packs) = (Stage::Releasing(result), false);
        if self.next_renewal.take().is_some() {
            // A new lease ID keeps a delayed copy of this request from ending the next lease.
            let lease = mem::replace(&mut self.lease, self.rng.random());
            let request = match saved_root {
                Some(root) => Request::ReleaseSaved { lease, title: self.config.title_id, root },
                None => Request::Release { lease },
            };
            self.send_request(now, Purpose::Release, request);
        } else if self.requests.is_empty() {
            self.handle_released(now);
        }
    }

    /// Names the packs that an earlier attempt placed under other serials than `saved` has. No lease
    /// ends them if a restore of the catalog has forgotten that attempt.
    fn remove_duplicates(&mut self, now: Timestamp, saved: &Revision) {
        let serials =
            BTreeMap::from_iter(saved.list_all_packs().map(|pack| (pack.id, pack.serial)));
        let is_duplicate =
            |pack: &PackRef| serials.get(&pack.id).is_some_and(|serial| *serial != pack.serial);
        let mut reservations = mem::take(&mut self.reservations);
        reservations.retain(|reservation| reservation.packs.iter().any(is_duplicate));
        if !reservations.is_empty() {
            let request = Request::RemoveDuplicates { title: self.config.title_id, reservations };
            self.send_request(now, Purpose::Release, request);
        }
    }

    pub(super) fn handle_released(&mut self, now: Timestamp) {
        match mem::replace(&mut self.stage, Stage::Finished) {
            Stage::Releasing(Some(result)) => self.finish_upload(now, result),
            _ => {
                if let Err(error) =
                    self.restart_attempt(now, &RequestError::RevisionConflict.to_string())
                {
                    self.finish_upload(now, Err(error));
                }
            }
        }
    }

    pub(super) fn finish_upload(
        &mut self,
        now: Timestamp,
        result: Result<SavedUpload, UploadError>,
    ) {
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
                self.finish_upload(now, Err(error));
            }
            // Those packs may take the quota or the space that this attempt lacks.
            (Stage::Sending { .. }, UploadError::Request(_)) if self.has_superseded_packs => {
                self.release_lease(now, None);
            }
            _ => self.release_lease(now, Some(Err(error))),
        }
    }
}
