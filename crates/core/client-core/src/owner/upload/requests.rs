//! The requests of an attempt, and what each response means for it.

use std::mem;

use blindcast_format::{PackRef, Signed};
use blindcast_protocol::{
    Timestamp,
    owner::{BOOKING_DURATION, Holders, NewPack, Request, RequestError, RequestResult, Response},
    storage::Receipt,
};
use rand::RngExt;

use super::{
    UploadError, UploadEvent, Uploader,
    losses::Losses,
    receipts::{has_archive_receipt, verify_receipts},
    stage::Stage,
};

/// What a pending request is for.
pub(super) enum Purpose {
    Preparation,
    RepairRecord,
    Reservation,
    Renewal,
    Placement {
        pack: PackRef,
    },
    /// Adds saved packs to the lease.
    Leasing,
    /// `queue_index` is 0 outside a round of receipts. Without `nonce`, a holder is enough.
    Confirmation {
        queue_index: usize,
        pack: PackRef,
        nonce: Option<[u8; 16]>,
        holders: Holders,
    },
    CatalogConfirmation {
        queue_index: usize,
    },
    Commit,
    /// Follows a commit that was refused for a conflict.
    ConflictLookup,
    Affirmation,
    Relocation,
    /// Of the lease, or of duplicate packs.
    Release,
}

impl Uploader {
    pub(super) fn reserve_packs(
        &mut self,
        now: Timestamp,
        purpose: Purpose,
        packs: Vec<NewPack>,
        planned_bytes: u64,
    ) {
        let (title, duration) = (self.config.title_id, self.config.lease_duration);
        let (lease, has_optional_parity) = (self.lease, self.has_optional_parity);
        self.send_request(
            now,
            purpose,
            Request::Reserve { lease, title, duration, packs, planned_bytes, has_optional_parity },
        );
    }

    pub(super) fn place_pack(&mut self, now: Timestamp, pack: PackRef) {
        let request = Request::ConfirmPack {
            pack,
            nonce: None,
            source: self.client.get_address(),
            holders: Holders::Tabs,
        };
        self.send_request(now, Purpose::Placement { pack }, request);
    }

    /// An offered pack is sent again if it loses its replicas before the receipts.
    pub(super) fn confirm_pack(
        &mut self,
        now: Timestamp,
        queue_index: usize,
        pack: PackRef,
        holders: Holders,
    ) {
        let is_offered = matches!(self.stage, Stage::Sending { .. });
        let needs_receipts =
            !matches!(&self.stage, Stage::Confirming(round) if !round.needs_receipts());
        let nonce = needs_receipts.then(|| self.rng.random());
        let source = self.client.get_address().filter(|_| is_offered);
        let request = Request::ConfirmPack { pack, nonce, source, holders };
        self.send_request(
            now,
            Purpose::Confirmation { queue_index, pack, nonce, holders },
            request,
        );
    }

    pub(super) fn handle_response(
        &mut self,
        now: Timestamp,
        purpose: Purpose,
        result: RequestResult,
    ) -> Result<(), UploadError> {
        self.has_response_gap |=
            now - mem::replace(&mut self.last_response, now) > BOOKING_DURATION / 2;
        if !matches!(purpose, Purpose::Renewal) {
            self.record_progress(now);
        }
        match (purpose, result, &mut self.stage) {
            (Purpose::Release, _, _) if self.requests.is_empty() => self.handle_released(now),
            (Purpose::Release, _, _) => {}
            (Purpose::Renewal, Ok(_), _) => {}
            (Purpose::Preparation, Ok(Response::UploadContext(context)), _) => {
                self.handle_context(now, *context)?;
            }
            (Purpose::RepairRecord, Ok(Response::Done), _) => self.handle_repair_record(),
            (Purpose::RepairRecord, Err(error @ RequestError::TitleNotFound(_)), _) => {
                self.restart_attempt(now, &error.to_string())?;
            }
            (
                Purpose::Reservation,
                Ok(Response::Reserved(reservation)),
                Stage::Sending { pipeline, .. },
            ) => {
                pipeline.add_reserved_packs(reservation.packs.clone())?;
                self.reservations.push(reservation);
            }
            (
                Purpose::Placement { pack },
                Ok(Response::Receipts(_)),
                Stage::Sending { pipeline, .. },
            ) => {
                pipeline.record_placement(now, pack.serial);
                self.confirm_pack(now, 0, pack, Holders::Tabs);
            }
            (
                Purpose::Confirmation { queue_index, pack, nonce, holders },
                Ok(Response::Receipts(receipts)),
                stage,
            ) => {
                if let Stage::Sending { pipeline, .. } = stage {
                    pipeline.acknowledge_pack(pack.serial);
                } else if let Stage::Confirming(confirmation) = stage {
                    confirmation.queues[queue_index].pending_count -= 1;
                    confirmation.queues[queue_index].confirmed_bytes += u64::from(pack.length);
                }
                if let Some(nonce) = nonce {
                    self.check_receipts(now, pack, nonce, holders, &receipts)?;
                }
                self.losses.record_presence(pack.serial);
            }
            (
                Purpose::Confirmation {
                    queue_index,
                    pack,
                    holders: holders @ (Holders::Tabs | Holders::TabsOrArchive),
                    ..
                },
                Err(RequestError::NoReplica),
                Stage::Confirming(confirmation),
            ) => {
                let is_awaited = confirmation.awaited_packs.contains(&pack.serial);
                if self.losses.record_absence(now, pack.serial, is_awaited) {
                    confirmation.is_awaiting_return = true;
                    self.confirm_pack(now, queue_index, pack, holders);
                } else {
                    confirmation.queues[queue_index].pending_count -= 1;
                }
            }
            (Purpose::Leasing, Ok(Response::Reserved(_)), Stage::Confirming(confirmation)) => {
                confirmation.leasing_count -= 1;
            }
            (
                Purpose::Commit,
                Ok(Response::Committed { is_new: true, has_archive }),
                Stage::Committing(new),
            ) => {
                self.new_chunk_count = new.new_chunk_count;
                let revision = new.revision.clone();
                self.known_epochs.record_latest(revision.get_header(), false);
                self.start_archiving(now, revision, has_archive)?;
            }
            (
                Purpose::Affirmation,
                Ok(Response::Committed { has_archive, .. }),
                Stage::Affirming(revision),
            ) => {
                // A revision that was saved once is only checked and repaired, which needs no archive.
                if let Some((roots, refusal)) = self.archive_refusal.take()
                    && roots.contains(&revision.get_root())
                    && !has_archive
                {
                    return Err(refusal.into());
                }
                let revision = revision.clone();
                self.start_archiving(now, revision, has_archive)?;
            }
            (Purpose::Affirmation, Err(error @ RequestError::RevisionConflict), _) => {
                // A result that this upload has only found may no longer be the latest revision.
                let own_root = self.last_commit.map(|(root, _)| root);
                self.result_root
                    .take_if(|root| ![own_root, self.config.restored_root].contains(&Some(*root)));
                self.restart_attempt(now, &error.to_string())?;
            }
            (
                Purpose::CatalogConfirmation { queue_index },
                Ok(Response::Done),
                Stage::Confirming(confirmation),
            ) => {
                confirmation.queues[queue_index].pending_count -= 1;
            }
            (Purpose::Relocation, Ok(Response::Committed { .. }), Stage::Relocating(remaining)) => {
                let remaining = mem::take(remaining);
                self.relocate_next_revision(now, remaining)?;
            }
            // An archive was online and refilled no tab in time, so another wait would not end.
            (Purpose::Relocation, Err(RequestError::NoReplica), _)
                if self.offline_archive.is_none() =>
            {
                return Err(UploadError::NotRefilled);
            }
            // An abandoned pack may have returned.
            (
                Purpose::Relocation,
                Err(RequestError::RevisionConflict | RequestError::NoReplica),
                _,
            ) => {
                self.losses = Losses::default();
                self.release_lease(now, None);
            }
            // The saved revision may use other packs than those that this attempt confirmed.
            (Purpose::Commit, Ok(Response::Committed { is_new: false, .. }), _) => {
                self.restart_attempt(now, "the revision was saved concurrently")?;
            }
            (_, Err(error @ RequestError::NoSpareSpace), _) => {
                self.is_space_scarce = true;
                self.restart_attempt(now, &error.to_string())?;
            }
            (Purpose::Commit, Err(RequestError::RevisionConflict), _) => {
                let request = Request::PrepareUpload { title: self.config.title_id };
                self.send_request(now, Purpose::ConflictLookup, request);
            }
            (Purpose::ConflictLookup, Ok(Response::UploadContext(context)), _) => {
                self.resolve_commit_conflict(now, *context)?;
            }
            // The next attempt usually builds the same packs.
            (_, Err(error @ RequestError::RevisionConflict), _) => {
                self.has_superseded_packs = true;
                self.restart_attempt(now, &error.to_string())?;
            }
            (
                _,
                Err(
                    error @ (RequestError::PackRemoved
                    | RequestError::NoReplica
                    | RequestError::RecordMissing),
                ),
                _,
            ) => self.restart_attempt(now, &error.to_string())?,
            (_, Err(error), _) => return Err(error.into()),
            (_, Ok(_), _) => return Err(UploadError::InvalidResponse),
        }
        Ok(())
    }

    fn check_receipts(
        &mut self,
        now: Timestamp,
        pack: PackRef,
        nonce: [u8; 16],
        holders: Holders,
        receipts: &[Signed<Receipt>],
    ) -> Result<(), UploadError> {
        let cluster = self.client.get_cluster_id().ok_or(UploadError::InvalidResponse)?;
        let expected = Receipt { cluster, pack, nonce };
        match holders {
            Holders::Archive(key) if has_archive_receipt(&expected, receipts, &[key]) => {}
            Holders::Archive(_) => return Err(UploadError::InvalidResponse),
            Holders::TabsOrArchive if has_archive_receipt(&expected, receipts, &self.archives) => {}
            Holders::TabsOrArchive if receipts.len() == 1 => {
                self.restart_attempt(now, "a receipt is not of an enrolled archive")?;
            }
            Holders::Tabs | Holders::TabsOrArchive => {
                let holders = verify_receipts(&expected, receipts)?;
                self.events.push_back(UploadEvent::PackAcknowledged { pack, holders });
            }
        }
        Ok(())
    }
}
