//! Confirmation of a pack for an uploader: fresh receipts from three counted tabs or an archive.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial, PeerId, Signed};
use blindcast_protocol::{
    PeerAddress, RequestId, Timestamp,
    mesh::{Evidence, EvidenceKind, GatewayLoad, GatewayRequest, Offer},
    owner::Holders,
    signal::Source,
    storage::{REPLICA_COUNT, Receipt},
};
use blindcast_router_directory::{PackState, Scope};
use blindcast_router_membership::DeadlineQueue;
use rustc_hash::FxHashMap;

use crate::sources::OFFER_LIFETIME;

/// Timeout of a pack's confirmation. It exceeds the timeout of the first copy from an uploader, for
/// a pack of the recommended length.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(900);

/// Minimum time between the progress reports of one confirmation.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Period at which a confirmation repeats its offers and failed requests.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);

/// Duration of a shortage of tabs or sources after which a confirmation fails.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConfirmationId(u64);

pub type ConfirmationResult = Result<Vec<Signed<Receipt>>, ConfirmationError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmationError {
    #[error("only {tab_count} tabs are online: saving requires {REPLICA_COUNT}")]
    TooFewTabs { tab_count: usize },
    #[error("no further tab has space for the pack")]
    NoSpace,
    /// A confirmation with an uploader restores the pack.
    #[error("no online tab holds the pack")]
    NoReplica,
    #[error("no enrolled archive is online")]
    ArchiveOffline,
    #[error("no archive stored the pack within {CONFIRMATION_TIMEOUT:?}: it may be full")]
    ArchiveTimeout,
    #[error("the pack was removed from the catalog")]
    PackRemoved,
    #[error(
        "the pack reached {replica_count} of {REPLICA_COUNT} tabs within {CONFIRMATION_TIMEOUT:?}"
    )]
    Timeout { replica_count: usize },
}

struct ReceiptRequest {
    request: RequestId,
    tab: PeerId,
    expiry: Timestamp,
    receipt: Option<Signed<Receipt>>,
}

struct Confirmation {
    pack: PackRef,
    uploader: Option<Source>,
    nonce: Option<[u8; 16]>,
    holders: Holders,
    requests: Vec<ReceiptRequest>,
    started: Timestamp,
    /// When there last were enough tabs, space and a source.
    last_feasible: Timestamp,
    last_report: Timestamp,
    /// The awaited archive's number of packs at the previous check.
    archive_pack_count: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    pending: BTreeMap<ConfirmationId, Confirmation>,
    by_serial: BTreeSet<(PackSerial, ConfirmationId)>,
    by_request: FxHashMap<RequestId, ConfirmationId>,
    retries: DeadlineQueue<ConfirmationId>,
    results: VecDeque<(ConfirmationId, ConfirmationResult)>,
    pub(crate) progress_reports: Vec<ConfirmationId>,
    last_id: u64,
}

impl Confirmations {
    pub(crate) fn start(
        &mut self,
        scope: &mut Scope,
        pack: PackRef,
        uploader: Option<Source>,
        nonce: Option<[u8; 16]>,
        holders: Holders,
    ) -> ConfirmationId {
        self.last_id += 1;
        let (id, now) = (ConfirmationId(self.last_id), scope.now);
        let confirmation = Confirmation {
            pack,
            uploader,
            nonce,
            holders,
            requests: Vec::new(),
            started: now,
            last_feasible: now,
            last_report: now,
            archive_pack_count: None,
        };
        self.pending.insert(id, confirmation);
        self.by_serial.insert((pack.serial, id));
        self.retries.push(now + CONFIRMATION_INTERVAL, id);
        self.advance_confirmation(scope, id);
        id
    }

    pub(crate) fn cancel(&mut self, id: ConfirmationId) {
        if let Some(confirmation) = self.pending.remove(&id) {
            self.by_serial.remove(&(confirmation.pack.serial, id));
            for sent in confirmation.requests {
                self.by_request.remove(&sent.request);
            }
        } else {
            self.results.retain(|(result_id, _)| *result_id != id);
        }
    }

    pub(crate) fn poll_result(&mut self) -> Option<(ConfirmationId, ConfirmationResult)> {
        self.results.pop_front()
    }

    pub(crate) fn handle_pack_changed(&mut self, scope: &mut Scope, serial: PackSerial) {
        if self.by_serial.is_empty() {
            return;
        }
        let range = (serial, ConfirmationId(0))..=(serial, ConfirmationId(u64::MAX));
        let ids: Vec<_> = self.by_serial.range(range).map(|(_, id)| *id).collect();
        ids.into_iter().for_each(|id| self.advance_confirmation(scope, id));
    }

    pub(crate) fn handle_evidence(
        &mut self,
        scope: &mut Scope,
        request: RequestId,
        evidence: Evidence,
    ) {
        let Some(id) = self.by_request.remove(&request) else { return };
        let mut requests =
            self.pending.get_mut(&id).into_iter().flat_map(|pending| &mut pending.requests);
        let Some(sent) = requests.find(|sent| sent.request == request) else { return };
        if let Evidence::Receipt(receipt) = evidence {
            sent.receipt = Some(*receipt);
            sent.expiry = scope.now + OFFER_LIFETIME;
            self.advance_confirmation(scope, id);
        } else {
            sent.expiry = scope.now + CONFIRMATION_INTERVAL / 2;
        }
    }

    pub(crate) fn handle_tick(&mut self, scope: &mut Scope) {
        while let Some(id) = self.retries.pop_expired(scope.now) {
            let Some(confirmation) = self.pending.get_mut(&id) else { continue };
            if let Err(error) = confirmation.check_feasibility(scope) {
                self.finish_confirmation(id, Err(error));
            } else {
                self.progress_reports
                    .extend(confirmation.check_archive_progress(scope).then_some(id));
                self.retries.push(scope.now + CONFIRMATION_INTERVAL, id);
                self.advance_confirmation(scope, id);
            }
        }
    }

    fn advance_confirmation(&mut self, scope: &mut Scope, id: ConfirmationId) {
        let Some(confirmation) = self.pending.get_mut(&id) else { return };
        let Confirmation { pack, uploader, nonce, .. } = *confirmation;
        let mut holders: Vec<_> =
            scope.directory.list_counted(pack.serial).map(|holder| holder.address).collect();
        if let Some(uploader) = uploader.filter(|_| holders.is_empty()) {
            scope.send_offer(pack.serial, Offer::Uploader(uploader));
        }
        if scope.directory.get_pack(pack.serial).state == PackState::Saved
            && confirmation.holders != Holders::TabsOrArchive
        {
            scope.send_offer(pack.serial, Offer::Pin);
        }
        let is_for_archive = matches!(confirmation.holders, Holders::Archive(_));
        let mut required_count = REPLICA_COUNT;
        if is_for_archive || holders.len() < REPLICA_COUNT {
            let mut archives = confirmation.list_archives(scope);
            archives.retain(|archive| scope.directory.is_holder(archive.id, pack.serial));
            if is_for_archive || !archives.is_empty() {
                (holders, required_count) = (archives, 1);
            }
        }
        let Some(nonce) = nonce else {
            if !holders.is_empty() {
                self.finish_confirmation(id, Ok(Vec::new()));
            }
            return;
        };
        let requests = &mut confirmation.requests;
        // A repetition keeps an unanswered request's position in its gateway's queue.
        let repetition_time = scope.now + 2 * CONFIRMATION_INTERVAL;
        for sent in requests.iter_mut() {
            if sent.expiry <= scope.now
                && self.by_request.contains_key(&sent.request)
                && let Some(holder) = holders.iter().find(|holder| holder.id == sent.tab)
            {
                let (request, tab, kind) =
                    (sent.request, sent.tab, EvidenceKind::Receipt { nonce });
                scope.send_request(
                    holder.gateway,
                    GatewayRequest::GetEvidence { request, tab, pack, kind },
                );
                sent.expiry = repetition_time;
            }
        }
        let is_stale = |sent: &mut ReceiptRequest| {
            sent.expiry <= scope.now || holders.iter().all(|holder| holder.id != sent.tab)
        };
        for sent in requests.extract_if(.., is_stale) {
            self.by_request.remove(&sent.request);
        }
        let receipts = requests.iter().filter_map(|sent| sent.receipt.as_ref());
        if receipts.clone().count() >= required_count {
            let receipts = receipts.take(required_count).cloned().collect();
            return self.finish_confirmation(id, Ok(receipts));
        }
        for holder in holders.iter().filter(|_| holders.len() >= required_count) {
            if requests.iter().all(|sent| sent.tab != holder.id) {
                let request =
                    scope.request_evidence(*holder, pack, EvidenceKind::Receipt { nonce });
                let expiry = repetition_time;
                requests.push(ReceiptRequest { request, tab: holder.id, expiry, receipt: None });
                self.by_request.insert(request, id);
            }
        }
    }

    fn finish_confirmation(&mut self, id: ConfirmationId, result: ConfirmationResult) {
        self.cancel(id);
        self.results.push_back((id, result));
    }
}

impl Confirmation {
    /// Returns the online archives whose receipt would confirm the pack.
    fn list_archives(&self, scope: &Scope) -> Vec<PeerAddress> {
        let enrolled = (self.holders != Holders::Tabs).then(|| scope.list_enrolled_archives());
        let mut archives: Vec<_> = enrolled.into_iter().flatten().flatten().collect();
        if let Holders::Archive(key) = self.holders {
            archives.retain(|archive| archive.id == key.to_peer_id());
        }
        archives
    }

    /// Returns whether a report is due: the pack is queued for an archive that has stored others.
    fn check_archive_progress(&mut self, scope: &Scope) -> bool {
        let Holders::Archive(key) = self.holders else { return false };
        let archive = scope.directory.get_tab(key.to_peer_id());
        let Some(archive) = archive.filter(|node| !node.packs.contains(&self.pack.serial)) else {
            return false;
        };
        let previous_count = self.archive_pack_count.replace(archive.packs.len());
        let is_due = previous_count.is_some_and(|count| archive.packs.len() > count)
            && scope.now - self.last_report >= PROGRESS_INTERVAL;
        if is_due {
            self.last_report = scope.now;
        }
        is_due
    }

    fn check_feasibility(&mut self, scope: &Scope) -> Result<(), ConfirmationError> {
        let serial = self.pack.serial;
        let replica_count = scope.directory.get_pack(serial).get_replica_count();
        if matches!(scope.catalog.get_pack(serial), PackStatus::Retained(_) | PackStatus::Removed) {
            return Err(ConfirmationError::PackRemoved);
        }
        if scope.now - self.started >= CONFIRMATION_TIMEOUT {
            return Err(match self.holders {
                Holders::Archive(_) => ConfirmationError::ArchiveTimeout,
                _ => ConfirmationError::Timeout { replica_count },
            });
        }
        let counted_tabs = scope.directory.list_tabs().filter(|tab| tab.record.is_counted());
        let tab_count = counted_tabs.take(REPLICA_COUNT).count();
        let archives = self.list_archives(scope);
        let is_archived =
            archives.iter().any(|archive| scope.directory.is_holder(archive.id, serial));
        let shortage = if is_archived {
            self.last_feasible = scope.now;
            return Ok(());
        } else if matches!(self.holders, Holders::Archive(_)) && archives.is_empty() {
            ConfirmationError::ArchiveOffline
        } else if tab_count < REPLICA_COUNT {
            ConfirmationError::TooFewTabs { tab_count }
        } else if replica_count == 0 && self.uploader.is_none() {
            ConfirmationError::NoReplica
        } else if replica_count < REPLICA_COUNT && !has_upload_space(scope, self.pack) {
            ConfirmationError::NoSpace
        } else {
            self.last_feasible = scope.now;
            return Ok(());
        };
        if scope.now - self.last_feasible >= SHORTAGE_TIMEOUT { Err(shortage) } else { Ok(()) }
    }
}

/// Returns whether a further tab has space for `pack`, or replicas that give way to it.
pub(crate) fn has_upload_space(scope: &Scope, pack: PackRef) -> bool {
    scope.list_loads().flat_map(GatewayLoad::list_largest_spaces).any(|space| {
        space.free_bytes + space.evictable_bytes >= pack.length.into()
            && !scope.directory.is_holder(space.tab, pack.serial)
    })
}
