//! Requests for a receipt or a deletion nonce that wait for one tab's answer.

use std::collections::VecDeque;

use blindcast_format::{PackRef, PackSerial, Signed};
use blindcast_protocol::{
    RequestId, RouterId, Timestamp,
    mesh::{Evidence, EvidenceKind, RouterRequest},
    storage::{DeletionNonce, GatewayMessage, Receipt},
};
use blindcast_router_directory::{Scope, TabSession};

use crate::{challenges::CHALLENGE_TIMEOUT, deletion::DELETION_TIMEOUT};

/// The router that requested evidence, and its ID for the request.
pub type Requester = (RouterId, RequestId);

struct PendingRequest {
    request: RequestId,
    requester: Requester,
    expected_receipt: Option<Receipt>,
    deadline: Timestamp,
}

pub struct EvidenceRequests {
    session: TabSession,
    pending: Vec<PendingRequest>,
    /// The receipts that other routers have recently requested, oldest first.
    receipts: VecDeque<(Timestamp, PackSerial)>,
}

impl EvidenceRequests {
    pub fn new(session: TabSession) -> Self {
        Self { session, pending: Vec::new(), receipts: VecDeque::new() }
    }

    pub fn has_recent_receipt(&self, now: Timestamp, serial: PackSerial) -> bool {
        let mut recent =
            self.receipts.iter().rev().take_while(|(time, _)| now - *time <= DELETION_TIMEOUT);
        recent.any(|(_, other)| *other == serial)
    }

    /// Returns whether the tab has yet to answer this request, which its requester has repeated.
    pub fn is_pending(&self, now: Timestamp, requester: Requester) -> bool {
        self.pending.iter().any(|pending| pending.requester == requester && pending.deadline > now)
    }

    /// Unless `kind` is a deletion nonce, the tab must have just passed a challenge of `pack`.
    pub fn request_evidence(
        &mut self,
        scope: &mut Scope,
        requester: Requester,
        pack: PackRef,
        kind: EvidenceKind,
    ) {
        if matches!(kind, EvidenceKind::Receipt { .. }) {
            let now = scope.now;
            while self.receipts.pop_front_if(|(time, _)| now - *time > DELETION_TIMEOUT).is_some() {
            }
            self.receipts.push_back((now, pack.serial));
        }
        let request = scope.network.allocate_request();
        let (message, expected_receipt) = match (kind, scope.network.get_cluster_id()) {
            (EvidenceKind::DeletionNonce(condition), _) => {
                let is_eviction = condition.waiting_pack.is_some();
                (
                    GatewayMessage::IssueDeletionNonce {
                        request,
                        serial: pack.serial,
                        is_eviction,
                    },
                    None,
                )
            }
            (EvidenceKind::Receipt { nonce }, Some(cluster)) => (
                GatewayMessage::SignReceipt { request, pack, nonce },
                Some(Receipt { cluster, pack, nonce }),
            ),
            _ => return send_evidence(scope, requester, Evidence::Passed),
        };
        let deadline = scope.now + CHALLENGE_TIMEOUT;
        self.pending.retain(|pending| pending.deadline > scope.now);
        self.pending.push(PendingRequest { request, requester, expected_receipt, deadline });
        scope.send_to_tab(self.session, message);
    }

    pub fn handle_receipt(
        &mut self,
        scope: &mut Scope,
        request: RequestId,
        receipt: Option<Box<Signed<Receipt>>>,
    ) {
        let Some(pending) = self.take_request(request) else { return };
        let receipt = receipt.filter(|receipt| {
            receipt.get_signer().to_peer_id() == self.session.peer
                && receipt.verify().is_ok_and(|value| Some(*value) == pending.expected_receipt)
        });
        send_evidence(
            scope,
            pending.requester,
            receipt.map_or(Evidence::Failed, Evidence::Receipt),
        );
    }

    pub fn handle_deletion_nonce(
        &mut self,
        scope: &mut Scope,
        request: RequestId,
        nonce: DeletionNonce,
    ) {
        if let Some(pending) = self.take_request(request) {
            send_evidence(scope, pending.requester, Evidence::DeletionNonce(nonce));
        }
    }

    fn take_request(&mut self, request: RequestId) -> Option<PendingRequest> {
        self.pending.extract_if(.., |pending| pending.request == request).next()
    }
}

pub fn send_evidence(scope: &mut Scope, (router, request): Requester, evidence: Evidence) {
    scope.send_request(router, RouterRequest::Evidence { request, evidence });
}
