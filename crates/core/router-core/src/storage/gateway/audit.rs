//! The block challenges of one tab, and the reputation that follows from them.
//!
//! Only a tab's own answers to its gateway affect its reputation. A report from another peer does
//! no more than cause a challenge. Two failures put a tab on probation: its replicas do not count
//! and it gets no orders, until it passes a series of challenges that doubles with each failure.

use blindcast_format::{BlockRange, PackRef, PackSerial};
use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    mesh::{EvidenceKind, Exclusion},
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use rand::RngExt;

use crate::storage::scope::{Scope, TabSession};

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Audit,
    NewReplica,
    Evidence { requester: (RouterId, RequestId), kind: EvidenceKind },
}

pub(super) struct Challenge {
    pub(super) pack: PackRef,
    pub(super) purpose: Purpose,
    request: RequestId,
    blocks: BlockRange,
    deadline: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Passed,
    /// The tab's answer shows that its replica is unavailable or corrupt.
    Invalid(Exclusion),
    Unanswered,
}

pub(super) struct Auditor {
    session: TabSession,
    challenges: Vec<Challenge>,
    is_on_probation: bool,
    has_recent_failure: bool,
    failure_count: u32,
    consecutive_pass_count: u32,
    next_audit: Timestamp,
    last_failure: Timestamp,
    last_report: Timestamp,
}

impl Auditor {
    pub(super) fn new(scope: &mut Scope, session: TabSession, is_trusted: bool) -> Self {
        Self {
            session,
            challenges: Vec::new(),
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
        self.next_audit <= now || self.challenges.iter().any(|pending| pending.deadline <= now)
    }

    /// Returns whether the tab's next new replica is challenged before it counts.
    pub(super) fn requires_challenge(&self, scope: &mut Scope) -> bool {
        self.consecutive_pass_count < scope.config.audit.clean_pass_count
            || scope.random.random_ratio(1, scope.config.audit.sampling_period)
    }

    pub(super) fn handle_report(&mut self, scope: &mut Scope, serial: PackSerial) {
        if let Some(tab) = scope.directory.get_tab(self.session.peer)
            && tab.record.is_counted()
            && scope.now - self.last_report >= scope.config.audit.min_interval
        {
            self.last_report = scope.now;
            self.start_audit(scope, tab.packs.get(&serial).copied());
        }
    }

    pub(super) fn start_due_audit(&mut self, scope: &mut Scope) {
        if self.next_audit <= scope.now {
            self.start_audit(scope, None);
        }
    }

    /// Challenges `serial`, or a random pack of the tab.
    pub(super) fn start_audit(&mut self, scope: &mut Scope, serial: Option<PackSerial>) {
        // A tab on probation is due again soon, in case this call sends no challenge.
        self.next_audit = match self.is_on_probation {
            true => scope.now + scope.config.audit.challenge_timeout,
            false => draw_audit_time(scope),
        };
        let tab = scope.directory.get_tab(self.session.peer);
        let Some(tab) = tab.filter(|tab| tab.record.is_responsive) else { return };
        let serial = serial.or_else(|| {
            tab.packs.iter().nth(scope.random.random_range(0..tab.packs.len().max(1))).copied()
        });
        match serial.map(|serial| scope.catalog.get_pack(serial).to_pack_ref()) {
            Some(Some(pack)) => self.send_challenge(scope, pack, Purpose::Audit),
            Some(None) => {}
            None => {
                // Its next replicas are challenged before they count.
                let delay =
                    scope.config.audit.empty_probation_delay * self.get_backoff_factor(scope);
                self.is_on_probation &=
                    self.failure_count > 0 && scope.now - self.last_failure < delay;
            }
        }
    }

    pub(super) fn send_challenge(&mut self, scope: &mut Scope, pack: PackRef, purpose: Purpose) {
        let start = scope.random.random_range(0..pack.get_all_blocks().end.max(1));
        let (request, blocks) =
            (scope.network.allocate_request(), BlockRange { start, end: start + 1 });
        let deadline = scope.now + scope.config.audit.challenge_timeout;
        self.challenges.push(Challenge { pack, purpose, request, blocks, deadline });
        let read = Read {
            deadline: None,
            request,
            pack,
            slices: vec![blocks],
            priority: Priority::Seek,
            origin: ReadOrigin::Store,
            capability: None,
        };
        scope.send_to_tab(self.session, TransferMessage::Read(Box::new(read)));
    }

    /// Returns the index of the challenge that `reply` answers.
    pub(super) fn find_challenge(&self, reply: &TransferMessage) -> Option<usize> {
        self.challenges.iter().position(|pending| {
            matches!(reply, TransferMessage::Data { request, .. } | TransferMessage::Refuse { request, .. }
                if *request == pending.request)
        })
    }

    pub(super) fn judge_reply(&mut self, reply: TransferMessage) -> Option<(Challenge, Verdict)> {
        let index = self.find_challenge(&reply)?;
        let Challenge { pack, blocks, .. } = self.challenges[index];
        let verdict = match reply {
            TransferMessage::Data { slice, .. } => {
                let is_valid = slice.blocks == blocks && slice.verify(&pack).is_ok();
                if is_valid { Verdict::Passed } else { Verdict::Invalid(Exclusion::Corrupt) }
            }
            TransferMessage::Refuse { reason: RefusalReason::Missing, .. } => {
                Verdict::Invalid(Exclusion::Unavailable)
            }
            // Any other refusal is judged at the timeout, like no answer.
            _ => return None,
        };
        Some((self.challenges.swap_remove(index), verdict))
    }

    /// Returns no challenge while replies may be unread because this router is overloaded or stalled.
    pub(super) fn take_expired(&mut self, scope: &Scope) -> Vec<Challenge> {
        let is_expired = |pending: &mut Challenge| {
            if pending.deadline <= scope.now && scope.network.is_recovering(scope.now) {
                pending.deadline = scope.now + scope.config.audit.challenge_timeout;
            }
            pending.deadline <= scope.now && !scope.network.is_overloaded(scope.now)
        };
        self.challenges.extract_if(.., is_expired).collect()
    }

    /// Returns whether another challenge should follow at once.
    pub(super) fn record_verdict(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        verdict: Verdict,
    ) -> bool {
        let (now, config) = (scope.now, &scope.config.audit);
        if verdict == Verdict::Passed {
            scope.statistics.passed_challenge_count += 1;
            self.consecutive_pass_count = self.consecutive_pass_count.saturating_add(1);
            let required_count = config.min_probation_pass_count * self.get_backoff_factor(scope);
            self.is_on_probation &= self.consecutive_pass_count < required_count;
            self.has_recent_failure &=
                self.is_on_probation || self.consecutive_pass_count < config.clean_pass_count;
            return self.is_on_probation || self.has_recent_failure;
        }
        tracing::debug!(peer = ?self.session.peer, serial = serial.0, ?verdict, "challenge failed");
        scope.statistics.failed_challenge_count += 1;
        self.is_on_probation |= std::mem::replace(&mut self.has_recent_failure, true);
        // Challenges that were in flight together fail together, which is one event.
        self.failure_count +=
            u32::from(self.failure_count == 0 || now - self.last_failure >= config.min_interval);
        (self.consecutive_pass_count, self.last_failure) = (0, now);
        self.next_audit = now + config.min_interval * self.get_backoff_factor(scope);
        !self.is_on_probation
    }

    fn get_backoff_factor(&self, scope: &Scope) -> u32 {
        1 << self.failure_count.saturating_sub(1).min(scope.config.audit.max_backoff_exponent)
    }
}

fn draw_audit_time(scope: &mut Scope) -> Timestamp {
    scope.now + scope.config.audit.mean_interval.mul_f64(scope.random.random_range(0.5..1.5))
}
