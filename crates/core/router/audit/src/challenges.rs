//! The block challenges of one tab, and the reputation that follows from them.
//!
//! Only a tab's own answers to its gateway affect its reputation. A report from another peer does
//! no more than cause a challenge. Two failures put a tab on probation: its replicas do not count
//! and it gets no orders, until it passes a series of challenges that doubles with each failure.
//!
//! Challenges wait in a queue, and only a few are in flight, so that a tab never fails on the
//! router's own backlog.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackRef, PackSerial};
use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    mesh::{EvidenceKind, Exclusion, TabRecord},
    signal::BYTES_PER_KBIT,
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use blindcast_router_directory::{Scope, TabSession};
use rand::RngExt;

/// The replies in flight take a tab's uplink for this time beyond the round trip, which is the delay
/// that they add to a seek.
const WINDOW_DURATION: Duration = Duration::from_millis(100);

/// Challenges in flight to one tab.
const MAX_WINDOW_COUNT: usize = 64;

/// Unpassed challenges that start probation: those of a failover, and two more.
const MAX_UNPASSED_COUNT: u8 = 3;

/// One block at seek priority takes milliseconds; the rest allows for retransmissions.
pub(crate) const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(3);

/// The most that a tab can postpone its probation by sending other blocks.
const MAX_FILL_QUEUE_DELAY: Duration = Duration::from_secs(20);

/// Time between unprompted challenges of a tab.
const MEAN_CHALLENGE_INTERVAL: Duration = Duration::from_secs(60);

/// Time between challenges that reports cause, and between failures that count separately.
const MIN_CHALLENGE_INTERVAL: Duration = Duration::from_secs(1);

/// Consecutive passes after which a failure is forgotten and new replicas are only sampled.
const CLEAN_PASS_COUNT: u32 = 8;

/// One in this many new replicas of a tab with `CLEAN_PASS_COUNT` passes is challenged.
const SAMPLING_PERIOD: u32 = 8;

/// Passes that end the probation of a tab with no failure.
const MIN_PROBATION_PASS_COUNT: u32 = 2;

/// Failures that each double a probation.
const MAX_BACKOFF_EXPONENT: u32 = 8;

/// The shortest probation of a tab that failed, and has no pack to be challenged for.
const EMPTY_PROBATION_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Audit,
    NewReplica,
    /// A replica that the tab reports and no order produced.
    Claim,
    Evidence {
        requester: (RouterId, RequestId),
        kind: EvidenceKind,
    },
}

pub struct Challenge {
    pub pack: PackRef,
    pub purposes: Vec<Purpose>,
    request: RequestId,
    blocks: BlockRange,
    sent_at: Timestamp,
    /// The part of the router's suspended duration that `deadline` accounts for.
    suspended_duration: Duration,
    deadline: Timestamp,
    decides_probation: bool,
}

/// A challenge that has not been sent. It serves every request for its pack, since it follows them.
struct QueuedChallenge {
    pack: PackRef,
    /// Each with the time of its latest request.
    purposes: Vec<(Purpose, Timestamp)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    /// The tab's answer shows that its replica is unavailable or corrupt.
    Invalid(Exclusion),
    Unanswered,
}

pub struct Auditor {
    session: TabSession,
    challenges: Vec<Challenge>,
    queue: VecDeque<QueuedChallenge>,
    is_on_probation: bool,
    /// The only cause of `is_on_probation` is a new inventory.
    is_unverified: bool,
    has_recent_failure: bool,
    /// See `TabRecord::unpassed_challenge_count`.
    unpassed_count: u8,
    /// Falls by one for each `CLEAN_PASS_COUNT` consecutive passes outside probation.
    failure_count: u32,
    consecutive_pass_count: u32,
    next_audit: Timestamp,
    last_failure: Timestamp,
    last_report: Timestamp,
}

impl Auditor {
    pub fn new(scope: &mut Scope, session: TabSession, record: &TabRecord) -> Self {
        Self {
            session,
            challenges: Vec::new(),
            queue: VecDeque::new(),
            is_on_probation: !record.is_trusted,
            is_unverified: record.is_unverified,
            unpassed_count: record.unpassed_challenge_count,
            has_recent_failure: false,
            failure_count: 0,
            consecutive_pass_count: 0,
            next_audit: draw_audit_time(scope),
            last_failure: scope.now,
            last_report: Timestamp::default(),
        }
    }

    pub fn is_trusted(&self) -> bool {
        !self.is_on_probation
    }

    pub fn is_unverified(&self) -> bool {
        self.is_on_probation && self.is_unverified
    }

    pub fn get_unpassed_count(&self) -> u8 {
        self.unpassed_count
    }

    /// Records a failure, or a registration or resumption, which may have abandoned a challenge.
    pub fn record_unpassed(&mut self) {
        self.unpassed_count = self.unpassed_count.saturating_add(1);
        if self.unpassed_count >= MAX_UNPASSED_COUNT {
            (self.is_on_probation, self.consecutive_pass_count) = (true, 0);
            self.is_unverified = false;
        }
    }

    pub fn get_queue_length(&self) -> usize {
        self.queue.len()
    }

    /// Keeps a claim out of the directory even if its pending challenge passes.
    pub fn withdraw_claim(&mut self, serial: PackSerial) {
        for sent in self.challenges.iter_mut().filter(|sent| sent.pack.serial == serial) {
            sent.purposes.retain(|purpose| *purpose != Purpose::Claim);
        }
        for queued in self.queue.iter_mut().filter(|queued| queued.pack.serial == serial) {
            queued.purposes.retain(|(purpose, _)| *purpose != Purpose::Claim);
        }
    }

    pub fn is_clean(&self) -> bool {
        !self.has_recent_failure
    }

    pub fn is_due(&self, now: Timestamp) -> bool {
        self.next_audit <= now || self.challenges.iter().any(|pending| pending.deadline <= now)
    }

    /// Returns whether the tab's next new replica is challenged before it counts.
    pub fn requires_challenge(&self, scope: &mut Scope) -> bool {
        self.consecutive_pass_count < CLEAN_PASS_COUNT
            || scope.random.random_ratio(1, SAMPLING_PERIOD)
    }

    pub fn handle_report(&mut self, scope: &mut Scope, serial: PackSerial) {
        if let Some(tab) = scope.directory.get_tab(self.session.peer)
            && tab.record.is_counted()
            && scope.now - self.last_report >= MIN_CHALLENGE_INTERVAL
        {
            self.last_report = scope.now;
            self.start_audit(scope, tab.is_serving(serial).then_some(serial));
        }
    }

    pub fn start_due_audit(&mut self, scope: &mut Scope) {
        if self.next_audit <= scope.now {
            self.start_audit(scope, None);
        }
    }

    /// Challenges `serial`, or a random pack of the tab.
    pub fn start_audit(&mut self, scope: &mut Scope, serial: Option<PackSerial>) {
        // A tab on probation is due again soon, in case this call sends no challenge.
        self.next_audit = match self.is_on_probation {
            true => scope.now + CHALLENGE_TIMEOUT,
            false => draw_audit_time(scope),
        };
        let tab = scope.directory.get_tab(self.session.peer);
        let Some(tab) = tab.filter(|tab| tab.record.is_responsive) else { return };
        let serial = serial.or_else(|| {
            let spare =
                tab.excluded_packs.iter().filter(|(_, reason)| **reason == Exclusion::Spare);
            let index = scope.random.random_range(0..(tab.packs.len() + tab.spare_count).max(1));
            let find_spare = || spare.map(|(serial, _)| *serial).nth(index - tab.packs.len());
            tab.packs.find_nth(index).or_else(find_spare)
        });
        match serial.map(|serial| scope.catalog.get_pack(serial).to_pack_ref()) {
            Some(Some(pack)) => self.send_challenge(scope, pack, Purpose::Audit),
            Some(None) => {}
            None => {
                // Its next replicas are challenged before they count.
                let delay = EMPTY_PROBATION_DELAY * self.get_backoff_factor();
                self.is_on_probation &=
                    self.failure_count > 0 && scope.now - self.last_failure < delay;
            }
        }
    }

    /// Sends a challenge of `pack` now, or once earlier ones have ended.
    pub fn send_challenge(&mut self, scope: &mut Scope, pack: PackRef, purpose: Purpose) {
        let is_evidence = matches!(purpose, Purpose::Evidence { .. });
        if is_evidence && self.challenges.iter().any(|sent| sent.purposes.contains(&purpose)) {
            return;
        }
        let index = self.queue.iter().position(|queued| queued.pack == pack).unwrap_or_else(|| {
            self.queue.push_back(QueuedChallenge { pack, purposes: Vec::new() });
            self.queue.len() - 1
        });
        let purposes = &mut self.queue[index].purposes;
        purposes.retain(|(other, _)| *other != purpose);
        purposes.push((purpose, scope.now));
        // The tab's reputation and its new replicas do not wait for other routers' requests.
        if !is_evidence && let Some(queued) = self.queue.remove(index) {
            let is_own = |other: &QueuedChallenge| {
                other
                    .purposes
                    .iter()
                    .any(|(purpose, _)| !matches!(purpose, Purpose::Evidence { .. }))
            };
            self.queue.insert(self.queue.iter().take_while(|other| is_own(other)).count(), queued);
        }
        self.send_queued_challenges(scope);
    }

    /// Drops the requests for evidence that were not repeated in time, or that can no longer succeed.
    pub fn send_queued_challenges(&mut self, scope: &mut Scope) {
        let Some(record) = scope.directory.get_tab(self.session.peer).map(|tab| tab.record) else {
            return;
        };
        let duration = WINDOW_DURATION + Duration::from_millis(record.rtt_ms.into());
        let bytes_per_s = u64::from(record.uplink_kbit_s) * BYTES_PER_KBIT;
        let window_count = bytes_per_s as f64 * duration.as_secs_f64() / f64::from(BLOCK_LENGTH);
        while self.challenges.len() < (window_count as usize).clamp(1, MAX_WINDOW_COUNT)
            && let Some(QueuedChallenge { pack, purposes }) = self.queue.pop_front()
        {
            let is_awaited = |(purpose, time): &(Purpose, Timestamp)| {
                !matches!(purpose, Purpose::Evidence { .. })
                    || (record.is_reliable() && scope.now - *time < CHALLENGE_TIMEOUT)
            };
            let purposes = purposes.into_iter().filter(is_awaited).map(|(purpose, _)| purpose);
            let purposes = Vec::from_iter(purposes);
            if !purposes.is_empty() {
                self.send_read(scope, pack, purposes);
            }
        }
    }

    fn send_read(&mut self, scope: &mut Scope, pack: PackRef, purposes: Vec<Purpose>) {
        let start = scope.random.random_range(0..pack.get_all_blocks().end.max(1));
        let (request, blocks) =
            (scope.network.allocate_request(), BlockRange { start, end: start + 1 });
        let (sent_at, deadline) = (scope.now, scope.now + CHALLENGE_TIMEOUT);
        let suspended_duration = scope.network.suspensions.get_suspended_duration();
        // The router's own fills can delay `Priority::Seek` beyond `CHALLENGE_TIMEOUT`, which must not
        // start probation. Other challenges may be many, and would starve seeks at `Priority::Fill`.
        let decides_probation =
            self.has_recent_failure && !self.is_on_probation && purposes.contains(&Purpose::Audit);
        self.challenges.push(Challenge {
            pack,
            purposes,
            request,
            blocks,
            sent_at,
            suspended_duration,
            deadline,
            decides_probation,
        });
        let read = Read {
            deadline: None,
            request,
            pack,
            slices: vec![blocks],
            priority: if decides_probation { Priority::Fill } else { Priority::Seek },
            origin: ReadOrigin::Store,
            capability: None,
        };
        scope.send_to_tab(self.session, TransferMessage::Read(Box::new(read)));
    }

    /// Returns the index of the challenge that `reply` answers.
    pub fn find_challenge(&self, reply: &TransferMessage) -> Option<usize> {
        self.challenges.iter().position(|pending| {
            matches!(reply, TransferMessage::Data { request, .. } | TransferMessage::Refuse { request, .. }
                if *request == pending.request)
        })
    }

    pub fn judge_reply(&mut self, reply: TransferMessage) -> Option<(Challenge, Verdict)> {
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
    pub fn take_expired(&mut self, scope: &Scope) -> Vec<Challenge> {
        let session = scope.network.get_session(self.session.connection);
        let delivered_at = session.map(|session| session.delivered_at).unwrap_or_default();
        let is_expired = |pending: &mut Challenge| {
            if pending.decides_probation {
                // It waits behind the earlier fills, so each of their slices renews its timeout.
                let renewed_at = delivered_at.min(pending.sent_at + MAX_FILL_QUEUE_DELAY);
                pending.deadline = pending.deadline.max(renewed_at + CHALLENGE_TIMEOUT);
            }
            let total = scope.network.suspensions.get_suspended_duration();
            pending.deadline += total - std::mem::replace(&mut pending.suspended_duration, total);
            pending.deadline <= scope.now && !scope.network.suspensions.is_overloaded(scope.now)
        };
        self.challenges.extract_if(.., is_expired).collect()
    }

    /// Returns whether another challenge should follow at once.
    pub fn record_verdict(
        &mut self,
        scope: &mut Scope,
        challenge: &Challenge,
        verdict: Verdict,
    ) -> bool {
        let (now, serial) = (scope.now, challenge.pack.serial);
        if verdict == Verdict::Passed {
            scope.statistics.passed_challenge_count += 1;
            self.unpassed_count = 0;
            self.consecutive_pass_count = self.consecutive_pass_count.saturating_add(1);
            let required_count = MIN_PROBATION_PASS_COUNT * self.get_backoff_factor();
            self.is_on_probation &= self.consecutive_pass_count < required_count;
            self.has_recent_failure &=
                self.is_on_probation || self.consecutive_pass_count < CLEAN_PASS_COUNT;
            if !self.is_on_probation && self.consecutive_pass_count.is_multiple_of(CLEAN_PASS_COUNT)
            {
                self.failure_count = self.failure_count.saturating_sub(1);
            }
            return self.is_on_probation || self.has_recent_failure;
        }
        tracing::debug!(peer = ?self.session.peer, serial = serial.0, ?verdict, "challenge failed");
        scope.statistics.failed_challenge_count += 1;
        // Challenges that were in flight together time out together, which is one event.
        if verdict == Verdict::Unanswered && challenge.sent_at < self.last_failure {
            return false;
        }
        self.is_on_probation |= std::mem::replace(&mut self.has_recent_failure, true);
        self.is_unverified = false;
        self.record_unpassed();
        self.failure_count +=
            u32::from(self.failure_count == 0 || now - self.last_failure >= MIN_CHALLENGE_INTERVAL);
        (self.consecutive_pass_count, self.last_failure) = (0, now);
        self.next_audit = now + MIN_CHALLENGE_INTERVAL * self.get_backoff_factor();
        !self.is_on_probation
    }

    fn get_backoff_factor(&self) -> u32 {
        1 << self.failure_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT)
    }
}

fn draw_audit_time(scope: &mut Scope) -> Timestamp {
    scope.now + MEAN_CHALLENGE_INTERVAL.mul_f64(scope.random.random_range(0.5..1.5))
}
