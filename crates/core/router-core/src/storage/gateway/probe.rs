//! Probes: another router's requests for a challenge, a receipt or a deletion nonce.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial, PeerId, Signed};
use blindcast_protocol::{
    RequestId, RouterId,
    mesh::{ProbeKind, ProbeOutcome, RouterRequest},
    storage::{DeletionNonce, GatewayMessage, Receipt},
};

use super::{
    Gateway,
    audit::{CHALLENGE_TIMEOUT, Purpose},
};
use crate::storage::Scope;

/// Time for which the space of an evicted replica is kept for the packs that caused the eviction.
/// It covers several retries of their coordinators.
const RESERVATION_DURATION: Duration = Duration::from_secs(10);

/// The router that sent a probe, and its ID for it.
pub(super) type Requester = (RouterId, RequestId);

/// A probe that waits for a tab's receipt or deletion nonce.
pub(super) struct ForwardedProbe {
    peer: PeerId,
    requester: Requester,
    expected_receipt: Option<Receipt>,
}

impl Gateway {
    pub(in crate::storage) fn start_probe(
        &mut self,
        scope: &mut Scope,
        requester: Requester,
        peer: PeerId,
        pack: PackRef,
        kind: ProbeKind,
    ) {
        let is_reliable = self.tabs.get(&peer).is_some_and(|tab| tab.record.is_reliable());
        let is_counted = is_reliable && scope.directory.is_holder(peer, pack.serial);
        if !is_counted && kind != ProbeKind::DeletionNonce {
            return send_outcome(scope, requester, ProbeOutcome::Failed);
        }
        match kind {
            ProbeKind::Challenge => {
                self.send_challenge(scope, peer, pack, Purpose::Probe { requester, nonce: None })
            }
            ProbeKind::Receipt { nonce } => {
                self.send_challenge(
                    scope,
                    peer,
                    pack,
                    Purpose::Probe { requester, nonce: Some(nonce) },
                );
            }
            ProbeKind::DeletionNonce => {
                let request = self.forward_probe(
                    scope,
                    ForwardedProbe { peer, requester, expected_receipt: None },
                );
                self.send_to_tab(scope, peer, GatewayMessage::IssueDeletionNonce { request });
            }
        }
    }

    /// Continues after the probe's challenge. `passed` is `None` if it failed.
    pub(super) fn continue_probe(
        &mut self,
        scope: &mut Scope,
        requester: Requester,
        passed: Option<(PeerId, PackRef)>,
        nonce: Option<[u8; 16]>,
    ) {
        match (passed, nonce.zip(scope.network.get_cluster_id())) {
            (None, _) => send_outcome(scope, requester, ProbeOutcome::Failed),
            (Some(_), None) => send_outcome(scope, requester, ProbeOutcome::Passed),
            (Some((peer, pack)), Some((nonce, cluster))) => {
                let expected_receipt = Some(Receipt { cluster, pack, nonce });
                let request =
                    self.forward_probe(scope, ForwardedProbe { peer, requester, expected_receipt });
                self.send_to_tab(scope, peer, GatewayMessage::SignReceipt { request, pack, nonce });
            }
        }
    }

    pub(super) fn handle_receipt(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        request: RequestId,
        receipt: Option<Box<Signed<Receipt>>>,
    ) {
        let Some(probe) = self.take_probe(peer, request) else { return };
        let receipt = receipt.filter(|receipt| {
            receipt.get_signer().to_peer_id() == peer
                && receipt.verify().is_ok_and(|value| Some(*value) == probe.expected_receipt)
        });
        send_outcome(
            scope,
            probe.requester,
            receipt.map_or(ProbeOutcome::Failed, ProbeOutcome::Receipt),
        );
    }

    pub(super) fn handle_deletion_nonce(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        request: RequestId,
        nonce: DeletionNonce,
    ) {
        if let Some(probe) = self.take_probe(peer, request) {
            send_outcome(scope, probe.requester, ProbeOutcome::DeletionNonce(nonce));
        }
    }

    pub(in crate::storage) fn forward_deletion(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        nonce: DeletionNonce,
        is_reserved: bool,
    ) {
        if let Some(tab) = self.tabs.get_mut(&peer).filter(|_| is_reserved) {
            tab.reservation_end = scope.now + RESERVATION_DURATION;
        }
        self.send_to_tab(scope, peer, GatewayMessage::Delete { serial, nonce });
    }

    fn forward_probe(&mut self, scope: &mut Scope, probe: ForwardedProbe) -> RequestId {
        let request = scope.network.allocate_request();
        self.forwarded_probes.insert(request, probe);
        self.request_deadlines.push(scope.now + CHALLENGE_TIMEOUT, request);
        request
    }

    fn take_probe(&mut self, peer: PeerId, request: RequestId) -> Option<ForwardedProbe> {
        self.forwarded_probes.get(&request).filter(|probe| probe.peer == peer)?;
        self.forwarded_probes.remove(&request)
    }
}

fn send_outcome(scope: &mut Scope, (router, request): Requester, outcome: ProbeOutcome) {
    scope.send_request(router, RouterRequest::Probed { request, outcome });
}
