//! Block challenges, and the reputation that follows from them.
//!
//! Only a tab's own answers to its gateway affect its reputation. A report from another peer does
//! no more than cause a challenge. Two failures put a tab on probation: its replicas do not count
//! and it gets no orders, until it passes a series of challenges that doubles with each failure.

use std::time::Duration;

use blindcast_format::{BlockRange, PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, Priority, RequestId, Timestamp,
    mesh::{Exclusion, PlacementOutcome},
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use rand::{RngExt, rngs::StdRng};

use super::{Gateway, probe::Requester};
use crate::storage::Scope;

/// One block at seek priority takes milliseconds; the rest allows for retransmissions.
pub(super) const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(3);

/// Mean time between unprompted challenges of a tab.
const AUDIT_INTERVAL: Duration = Duration::from_secs(60);

/// Minimum time between challenges of one tab that reports cause.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Consecutive passes after which a failure is forgotten and new replicas are only sampled.
const CLEAN_PASS_COUNT: u32 = 8;

/// One in this many new replicas of such a tab is challenged.
const SAMPLING_PERIOD: u32 = 8;

/// Passes that end the probation of a tab with no failure.
const MIN_PROBATION_PASS_COUNT: u32 = 2;

/// Failures beyond this number do not lengthen a probation.
const MAX_FAILURE_EXPONENT: u32 = 8;

/// Wait of a tab on probation that has no pack to be challenged for, per required pass.
const EMPTY_PROBATION_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Audit,
    NewReplica,
    Probe { requester: Requester, nonce: Option<[u8; 16]> },
}

pub(super) struct Challenge {
    peer: PeerId,
    connection: ConnectionId,
    pack: PackRef,
    blocks: BlockRange,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Passed,
    /// The tab's answer shows that its replica is unavailable or corrupt.
    Invalid(Exclusion),
    Unanswered,
}

pub(super) struct Reputation {
    is_on_probation: bool,
    has_recent_failure: bool,
    failure_count: u32,
    consecutive_pass_count: u32,
    next_audit: Timestamp,
    last_failure: Timestamp,
    last_report: Timestamp,
}

impl Reputation {
    pub(super) fn new(scope: &mut Scope, is_trusted: bool) -> Self {
        Self {
            is_on_probation: !is_trusted,
            has_recent_failure: false,
            failure_count: 0,
            consecutive_pass_count: 0,
            next_audit: draw_audit_time(scope),
            last_failure: scope.now,
            last_report: Timestamp::default(),
        }
    }

    pub(super) fn is_trusted(&self) -> bool {
        !self.is_on_probation
    }

    pub(super) fn is_clean(&self) -> bool {
        !self.has_recent_failure
    }

    pub(super) fn is_due(&self, now: Timestamp) -> bool {
        self.next_audit <= now
    }

    pub(super) fn requires_challenge(&self, random: &mut StdRng) -> bool {
        self.consecutive_pass_count < CLEAN_PASS_COUNT || random.random_ratio(1, SAMPLING_PERIOD)
    }

    fn get_backoff_factor(&self) -> u32 {
        1 << self.failure_count.saturating_sub(1).min(MAX_FAILURE_EXPONENT)
    }

    /// Returns whether another challenge should follow at once.
    fn record_pass(&mut self) -> bool {
        self.consecutive_pass_count = self.consecutive_pass_count.saturating_add(1);
        let required_count = MIN_PROBATION_PASS_COUNT * self.get_backoff_factor();
        self.is_on_probation &= self.consecutive_pass_count < required_count;
        if !self.is_on_probation && self.consecutive_pass_count >= CLEAN_PASS_COUNT {
            self.has_recent_failure = false;
        }
        self.is_on_probation || self.has_recent_failure
    }

    /// Returns whether another challenge should follow at once.
    fn record_failure(&mut self, now: Timestamp) -> bool {
        self.is_on_probation |= std::mem::replace(&mut self.has_recent_failure, true);
        // Challenges that were in flight together fail together, which is one event.
        self.failure_count +=
            u32::from(self.failure_count == 0 || now - self.last_failure >= REPORT_INTERVAL);
        (self.consecutive_pass_count, self.last_failure) = (0, now);
        self.next_audit = now + REPORT_INTERVAL * self.get_backoff_factor();
        !self.is_on_probation
    }
}

impl Gateway {
    pub(in crate::storage) fn handle_report(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
    ) {
        let Some(tab) = self.tabs.get_mut(&peer).filter(|tab| tab.record.is_counted()) else {
            return;
        };
        if scope.now - tab.reputation.last_report >= REPORT_INTERVAL {
            tab.reputation.last_report = scope.now;
            self.audit_tab(scope, peer, scope.directory.is_holder(peer, serial).then_some(serial));
        }
    }

    pub(super) fn check_reputation(&mut self, scope: &mut Scope, peer: PeerId) {
        if self.tabs.get(&peer).is_some_and(|tab| tab.reputation.is_due(scope.now)) {
            self.audit_tab(scope, peer, None);
        }
    }

    /// Challenges `serial`, or a random pack of the tab.
    pub(super) fn audit_tab(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: Option<PackSerial>,
    ) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let reputation = &mut tab.reputation;
        // A tab on probation is due again soon, in case this call sends no challenge.
        reputation.next_audit = if reputation.is_on_probation {
            scope.now + CHALLENGE_TIMEOUT
        } else {
            draw_audit_time(scope)
        };
        let Some(entry) = scope.directory.get_tab(peer).filter(|_| tab.record.is_responsive) else {
            return;
        };
        let serial = serial.or_else(|| {
            entry.packs.iter().nth(scope.random.random_range(0..entry.packs.len().max(1))).copied()
        });
        match serial.map(|serial| scope.catalog.get_pack(serial).to_pack_ref()) {
            Some(Some(pack)) => self.send_challenge(scope, peer, pack, Purpose::Audit),
            Some(None) => {}
            None => {
                // Its next replicas are challenged before they count.
                let delay = EMPTY_PROBATION_DELAY * reputation.get_backoff_factor();
                reputation.is_on_probation &=
                    reputation.failure_count > 0 && scope.now - reputation.last_failure < delay;
            }
        }
    }

    pub(super) fn send_challenge(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        pack: PackRef,
        purpose: Purpose,
    ) {
        let Some(connection) = self.tabs.get(&peer).map(|tab| tab.connection) else { return };
        let start = scope.random.random_range(0..pack.get_all_blocks().end.max(1));
        let (request, blocks) =
            (scope.network.allocate_request(), BlockRange { start, end: start + 1 });
        self.challenges.insert(request, Challenge { peer, connection, pack, blocks, purpose });
        self.request_deadlines.push(scope.now + CHALLENGE_TIMEOUT, request);
        let read = Read {
            deadline: None,
            request,
            pack,
            slices: vec![blocks],
            priority: Priority::Seek,
            origin: ReadOrigin::Store,
            capability: None,
        };
        scope.network.send_control(connection, TransferMessage::Read(Box::new(read)));
    }

    pub(in crate::storage) fn is_challenge_reply(&self, message: &TransferMessage) -> bool {
        matches!(message, TransferMessage::Data { request, .. } | TransferMessage::Refuse { request, .. }
            if self.challenges.contains_key(request))
    }

    pub(in crate::storage) fn handle_challenge_reply(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        message: TransferMessage,
    ) {
        let (TransferMessage::Data { request, .. } | TransferMessage::Refuse { request, .. }) =
            message
        else {
            return;
        };
        let Some(challenge) =
            self.challenges.get(&request).filter(|challenge| challenge.connection == connection)
        else {
            return;
        };
        let verdict = match message {
            TransferMessage::Data { slice, .. } => {
                let is_valid =
                    slice.blocks == challenge.blocks && slice.verify(&challenge.pack).is_ok();
                if is_valid { Verdict::Passed } else { Verdict::Invalid(Exclusion::Corrupt) }
            }
            TransferMessage::Refuse { reason: RefusalReason::Missing, .. } => {
                Verdict::Invalid(Exclusion::Unavailable)
            }
            // Any other refusal is judged at the timeout, like no answer.
            _ => return,
        };
        self.conclude_challenge(scope, request, verdict);
    }

    pub(super) fn expire_challenge(&mut self, scope: &mut Scope, request: RequestId) {
        if !self.challenges.contains_key(&request) {
            return;
        }
        if scope.network.is_recovering(scope.now) {
            self.request_deadlines.push(scope.now + CHALLENGE_TIMEOUT, request);
        } else {
            self.conclude_challenge(scope, request, Verdict::Unanswered);
        }
    }

    fn conclude_challenge(&mut self, scope: &mut Scope, request: RequestId, verdict: Verdict) {
        let Some(Challenge { peer, connection, pack, purpose, .. }) =
            self.challenges.remove(&request)
        else {
            return;
        };
        let serial = pack.serial;
        let tab = self.tabs.get_mut(&peer).filter(|tab| tab.connection == connection);
        let is_new_replica = matches!(purpose, Purpose::NewReplica);
        let is_registered = tab.is_some();
        // A paused or silent tab is already uncounted, and a pack may be deleted during a challenge.
        // A tab that declares each challenged pack unavailable must not keep its other packs counted.
        let is_claimed = is_new_replica
            || scope.directory.is_holder(peer, serial)
            || scope.directory.get_exclusion(peer, serial) == Some(Exclusion::Unavailable);
        let tab = tab.filter(|tab| tab.record.is_responsive && is_claimed);
        let is_judged = tab.is_some();
        let mut needs_follow_up = false;
        if let Some(tab) = tab {
            if verdict == Verdict::Passed {
                scope.statistics.passed_challenge_count += 1;
                needs_follow_up = tab.reputation.record_pass();
            } else {
                tracing::debug!(?peer, serial = serial.0, ?verdict, "challenge failed");
                scope.statistics.failed_challenge_count += 1;
                needs_follow_up = tab.reputation.record_failure(scope.now);
            }
            if let Verdict::Invalid(reason) = verdict {
                self.exclude_replica(scope, peer, serial, reason);
            }
            self.refresh_tab(scope, peer);
        }
        match (purpose, verdict) {
            (Purpose::Probe { requester, nonce }, _) => {
                let is_passed = is_judged && verdict == Verdict::Passed;
                self.continue_probe(scope, requester, is_passed.then_some((peer, pack)), nonce);
            }
            (Purpose::NewReplica, _) if !is_registered => {}
            (Purpose::NewReplica, Verdict::Passed) => {
                self.accept_replica(scope, peer, serial, PlacementOutcome::Stored)
            }
            (Purpose::NewReplica, Verdict::Invalid(_)) if is_judged => {
                self.finish_order(scope, peer, serial, PlacementOutcome::Failed)
            }
            (Purpose::NewReplica, _) if needs_follow_up => {
                return self.send_challenge(scope, peer, pack, purpose);
            }
            // The tab is uncounted now, so the replica is only a fallback source.
            (Purpose::NewReplica, _) => {
                self.accept_replica(scope, peer, serial, PlacementOutcome::Failed)
            }
            (Purpose::Audit, _) => {}
        }
        if needs_follow_up {
            self.audit_tab(scope, peer, None);
        }
    }
}

fn draw_audit_time(scope: &mut Scope) -> Timestamp {
    scope.now + AUDIT_INTERVAL.mul_f64(scope.random.random_range(0.5..1.5))
}
