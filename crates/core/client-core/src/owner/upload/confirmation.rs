//! The rounds of receipts on which "saved" rests.
//!
//! Tabs sign before the commit. One archive then signs for every pack. If that or anything else
//! took time, tabs sign again, so that the result never rests on receipts from before a wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use blindcast_format::{PackRef, PackSerial, Revision};
use blindcast_protocol::{
    Timestamp,
    owner::{CatalogRecord, Holders, NewPack, Request, RequestError, UploadContext},
};

use super::{
    CommitState, SavedUpload, UploadError, UploadProgress, UploadStage, Uploader,
    history::History,
    requests::Purpose,
    stage::{NewRevision, Stage},
};

/// Concurrent requests of a round.
const MAX_CONFIRMING_COUNT: usize = 128;

/// Saved packs per request that adds them to the lease.
const MAX_LEASED_PACK_COUNT: usize = 2048;

/// Older receipts are collected again. It is shorter than the election of a leader.
pub(super) const MAX_RECEIPT_AGE: Duration = Duration::from_secs(1);

/// What a round confirms.
pub(super) enum ConfirmationKind {
    BeforeCommit(Box<NewRevision>),
    /// The revisions of the uploader's repair.
    AlreadySaved,
    /// Has one queue per archive, and ends with the first that is complete.
    Archive(Arc<Revision>),
    /// Replaces receipts that have aged.
    Renewal(Arc<Revision>),
    /// After a long renewal, checks without receipts that every pack still has a holder. Under
    /// churn, no number of rounds would find a long film on three tabs at one instant.
    Presence(Arc<Revision>),
}

#[derive(Default)]
pub(super) struct RequestQueue {
    unrequested: Vec<(PackRef, Holders)>,
    pub(super) pending_count: usize,
    pub(super) confirmed_bytes: u64,
}

pub(super) struct Confirmation {
    kind: ConfirmationKind,
    pub(super) queues: Vec<RequestQueue>,
    total_bytes: u64,
    /// The packs whose return is awaited if they are lost.
    pub(super) awaited_packs: BTreeSet<PackSerial>,
    /// Whether this round has had to wait for one of them.
    pub(super) is_awaiting_return: bool,
    /// Pending requests that add packs to the lease, which precede the receipts.
    pub(super) leasing_count: usize,
}

impl Confirmation {
    /// Each of `lists` has the same packs, in the order of their requests.
    fn new(kind: ConfirmationKind, lists: Vec<Vec<(PackRef, Holders)>>) -> Self {
        let total_bytes = lists[0].iter().map(|(pack, _)| u64::from(pack.length)).sum();
        let create_queue = |mut unrequested: Vec<_>| {
            unrequested.reverse();
            RequestQueue { unrequested, ..RequestQueue::default() }
        };
        let queues = lists.into_iter().map(create_queue).collect();
        Self {
            kind,
            queues,
            total_bytes,
            awaited_packs: BTreeSet::new(),
            is_awaiting_return: false,
            leasing_count: 0,
        }
    }

    /// Returns the index of a queue and its next request, if the window permits one.
    pub(super) fn poll_request(&mut self) -> Option<(usize, PackRef, Holders)> {
        let window = (MAX_CONFIRMING_COUNT / self.queues.len()).max(1);
        let queues = self.queues.iter_mut().enumerate().filter(|_| self.leasing_count == 0);
        queues.filter(|(_, queue)| queue.pending_count < window).find_map(|(index, queue)| {
            let (pack, holders) = queue.unrequested.pop()?;
            queue.pending_count += 1;
            Some((index, pack, holders))
        })
    }

    pub(super) fn needs_receipts(&self) -> bool {
        !matches!(self.kind, ConfirmationKind::Presence(_))
    }

    pub(super) fn is_complete(&self) -> bool {
        self.queues.iter().any(|queue| queue.pending_count == 0 && queue.unrequested.is_empty())
    }

    pub(super) fn get_progress(&self) -> UploadProgress {
        let stage = match self.kind {
            ConfirmationKind::Archive(_) => UploadStage::Archiving,
            _ if self.is_awaiting_return => UploadStage::AwaitingReturn,
            _ => UploadStage::Confirming,
        };
        let completed_bytes = self.queues.iter().map(|queue| queue.confirmed_bytes).max();
        let (completed_bytes, total_bytes) = (completed_bytes.unwrap_or(0), self.total_bytes);
        UploadProgress { stage, completed_bytes, total_bytes }
    }
}

impl Uploader {
    /// Returns the packs that `revision` uses, with whether each is parity and must be on tabs.
    /// Only those whose chunks the source inherits may rest on an archive.
    fn list_result_packs(&self, revision: &Revision) -> Vec<(PackRef, bool, Holders)> {
        let (header, source) =
            (revision.get_header(), self.sources.get(&Some(revision.get_root())));
        let is_inherited = |leaf_index: &usize| {
            let track = usize::from(header.get_position(*leaf_index).0.0);
            let track = source.and_then(|source| source.tracks.get(track));
            self.config.restored_root.is_some() || track.is_some_and(|track| track.is_inherited())
        };
        let leaves = (0..header.get_leaf_count()).filter(|index| !is_inherited(index));
        let mut own_packs: BTreeSet<_> =
            leaves.filter_map(|index| Some(revision.get_location(index)?.0)).collect();
        for stripe in &revision.stripes {
            if stripe.data.iter().any(|pack| own_packs.contains(pack)) {
                own_packs.extend(&stripe.parity);
            }
        }
        let choose_holders = |(pack, is_parity)| {
            let needs_tabs = own_packs.contains(&pack) || self.archives.is_empty();
            (pack, is_parity, if needs_tabs { Holders::Tabs } else { Holders::TabsOrArchive })
        };
        revision.list_used_packs().into_iter().map(choose_holders).collect()
    }

    /// Like [`Self::list_result_packs`], without the parity that could not be restored.
    fn list_confirmed_packs(&self, revision: &Revision) -> Vec<(PackRef, Holders)> {
        let packs = self.list_result_packs(revision).into_iter();
        let packs = packs.filter(|(pack, ..)| !self.losses.is_lost(pack.serial));
        packs.map(|(pack, _, holders)| (pack, holders)).collect()
    }

    pub(super) fn confirm_new_revision(&mut self, now: Timestamp, new: NewRevision) {
        let (packs, saved_packs) =
            (self.list_result_packs(&new.revision), new.history.list_saved_packs());
        let awaited = packs.iter().map(|(pack, ..)| pack.serial).collect();
        self.start_first_round(
            now,
            ConfirmationKind::BeforeCommit(Box::new(new)),
            packs,
            awaited,
            &saved_packs,
        );
    }

    pub(super) fn confirm_saved_revisions(&mut self, now: Timestamp) {
        let mut awaited = self.repair.list_awaited_packs(&self.losses);
        let mut packs = BTreeMap::new();
        for (pack, is_parity) in
            self.repair.iter_revisions().flat_map(|saved| saved.list_used_packs())
        {
            let holders =
                if self.archives.is_empty() { Holders::Tabs } else { Holders::TabsOrArchive };
            packs.insert(pack, (pack, is_parity, holders));
        }
        for entry @ (pack, _, holders) in
            self.repair.result.iter().flat_map(|result| self.list_result_packs(result))
        {
            // No answer tells whether an archive is about to refill the tabs.
            if holders == Holders::Tabs && !self.archives.is_empty() {
                awaited.insert(pack.serial);
            }
            packs.insert(pack, entry);
        }
        let (saved_packs, packs) = (packs.keys().copied().collect(), packs.into_values().collect());
        self.start_first_round(now, ConfirmationKind::AlreadySaved, packs, awaited, &saved_packs);
    }

    /// Adds `saved_packs` to the lease first, so that routers evict no replica that has signed.
    fn start_first_round(
        &mut self,
        now: Timestamp,
        kind: ConfirmationKind,
        packs: Vec<(PackRef, bool, Holders)>,
        awaited_packs: BTreeSet<PackSerial>,
        saved_packs: &BTreeSet<PackRef>,
    ) {
        let evictable: Vec<_> = (packs.iter().filter(|_| !self.archives.is_empty()))
            .filter(|(pack, _, holders)| *holders == Holders::Tabs && saved_packs.contains(pack))
            .map(|&(PackRef { id, length, .. }, is_parity, _)| NewPack { id, length, is_parity })
            .collect();
        let batches = evictable.chunks(MAX_LEASED_PACK_COUNT);
        let leasing_count = batches.len();
        batches.for_each(|batch| self.reserve_packs(now, Purpose::Leasing, batch.into(), 0));
        self.losses.log_awaited_packs(&awaited_packs);
        let packs = packs.into_iter().map(|(pack, _, holders)| (pack, holders)).collect();
        let confirmation = Confirmation::new(kind, vec![packs]);
        (self.receipt_time, self.has_response_gap) = (now, false);
        self.stage =
            Stage::Confirming(Confirmation { awaited_packs, leasing_count, ..confirmation });
    }

    pub(super) fn finish_confirmation(
        &mut self,
        now: Timestamp,
        confirmation: Confirmation,
    ) -> Result<(), UploadError> {
        let has_new_loss = self.losses.take_change();
        match confirmation.kind {
            ConfirmationKind::BeforeCommit(new) if !self.losses.has_lost_pack(&new.revision) => {
                self.commit_revision(now, *new);
            }
            ConfirmationKind::AlreadySaved if !has_new_loss => self.finish_repair(now)?,
            ConfirmationKind::Archive(revision) => {
                // The other archives' requests are still pending.
                self.cancel_requests();
                self.renew_receipts(now, revision);
            }
            ConfirmationKind::Renewal(revision) | ConfirmationKind::Presence(revision)
                if !has_new_loss && self.has_response_gap =>
            {
                self.renew_receipts(now, revision);
            }
            ConfirmationKind::Renewal(revision) if !has_new_loss && self.has_aged_receipts(now) => {
                let packs = self.list_confirmed_packs(&revision).into_iter();
                let packs = packs.map(|(pack, _)| (pack, Holders::TabsOrArchive)).collect();
                let kind = ConfirmationKind::Presence(revision);
                self.stage = Stage::Confirming(Confirmation::new(kind, vec![packs]));
            }
            ConfirmationKind::Renewal(revision) | ConfirmationKind::Presence(revision)
                if !has_new_loss =>
            {
                self.report_saved(now, revision);
            }
            _ => self.restart_attempt(now, "a pack lost all of its replicas")?,
        }
        Ok(())
    }

    fn commit_revision(&mut self, now: Timestamp, new: NewRevision) {
        let (lease, revision) = (self.lease, new.revision.clone());
        let is_parent_live = !new.history.0.revisions.is_empty();
        self.last_commit = Some((revision.get_root(), new.history.get_parent()));
        (self.result_root, self.commit_state) = (Some(revision.get_root()), CommitState::Unknown);
        let title_version = new.history.0.title_version;
        let request = Request::CommitRevision { lease, revision, is_parent_live, title_version };
        self.send_request(now, Purpose::Commit, request);
        self.stage = Stage::Committing(new);
    }

    /// Repeats only the commit if another command has confirmed the title without changing it.
    pub(super) fn resolve_commit_conflict(
        &mut self,
        now: Timestamp,
        context: UploadContext,
    ) -> Result<(), UploadError> {
        let owner = self.config.owner.derive_signing_key().get_public_key();
        let history = History::verify(context, owner, self.config.title_id)?;
        match mem::replace(&mut self.stage, Stage::Preparing) {
            Stage::Committing(new)
                if history.0.title_version != new.history.0.title_version
                    && history.get_parent() == new.history.get_parent()
                    && history.get_origin() == new.history.get_origin() =>
            {
                self.commit_revision(now, NewRevision { history, ..new });
                Ok(())
            }
            _ => {
                self.has_superseded_packs = true;
                self.restart_attempt(now, &RequestError::RevisionConflict.to_string())
            }
        }
    }

    /// Continues once `revision` is in the catalog and on tabs. Where archives are enrolled, one of
    /// them must also have all of its packs and the commit. `has_archive` must be current if the
    /// attempt knows no archive. Otherwise routers refuse the requests for a retired one.
    pub(super) fn start_archiving(
        &mut self,
        now: Timestamp,
        revision: Arc<Revision>,
        has_archive: bool,
    ) -> Result<(), UploadError> {
        (self.result_root, self.commit_state) = (Some(revision.get_root()), CommitState::Committed);
        if self.archives.is_empty() {
            if has_archive {
                return self.restart_attempt(now, "an archive has enrolled");
            }
            self.renew_receipts(now, revision);
            return Ok(());
        }
        // An archive copies in the revision's order.
        let packs = self.list_confirmed_packs(&revision);
        let list_requests =
            |key: &_| packs.iter().map(|(pack, _)| (*pack, Holders::Archive(*key))).collect();
        let lists = self.archives.iter().map(list_requests).collect();
        let record = CatalogRecord::Revision(revision.get_root());
        let mut confirmation = Confirmation::new(ConfirmationKind::Archive(revision), lists);
        for (queue_index, key) in self.archives.clone().into_iter().enumerate() {
            confirmation.queues[queue_index].pending_count += 1;
            let request = Request::ConfirmCatalog { record, archive: Some(key) };
            self.send_request(now, Purpose::CatalogConfirmation { queue_index }, request);
        }
        self.stage = Stage::Confirming(confirmation);
        Ok(())
    }

    fn has_aged_receipts(&self, now: Timestamp) -> bool {
        now - self.receipt_time > MAX_RECEIPT_AGE
    }

    fn renew_receipts(&mut self, now: Timestamp, revision: Arc<Revision>) {
        if !self.has_aged_receipts(now) {
            return self.report_saved(now, revision);
        }
        (self.receipt_time, self.has_response_gap) = (now, false);
        let packs = self.list_confirmed_packs(&revision);
        self.stage =
            Stage::Confirming(Confirmation::new(ConfirmationKind::Renewal(revision), vec![packs]));
    }

    fn report_saved(&mut self, now: Timestamp, revision: Arc<Revision>) {
        let mut lost_tracks = self.lost_tracks.clone().unwrap_or_default();
        lost_tracks.retain(|lost| lost.header.get_root() != revision.get_root());
        lost_tracks.iter_mut().for_each(|lost| lost.is_latest = false);
        let upload = SavedUpload {
            revision,
            new_chunk_count: self.new_chunk_count,
            healed_pack_count: self.healed_pack_count,
            is_archived: !self.archives.is_empty(),
            lost_tracks,
        };
        self.release_lease(now, Some(Ok(upload)));
    }
}
