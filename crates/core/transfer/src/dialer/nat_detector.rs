//! Measures this peer's [`NatProfile`] with what browsers allow: STUN and ICE.
//!
//! Local descriptions show the address families and the mapping, since each has the address that
//! two STUN servers saw. The filter test offers a channel to a tab and discards the candidates of
//! the answer, so the channel opens only if the NAT admits a stranger. See `journal/nat-pairing.md`.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use blindcast_format::PeerId;
use blindcast_protocol::{
    ConnectionId, Outbox, Output, Timestamp,
    nat::{NatBehavior, NatProfile},
    session::Role,
    signal::{OfferId, SessionDescription, SignalBody, SignalMessage, Source},
};
use blindcast_transport::{Candidate, CandidateAddress, CandidateKind, Description};
use rustc_hash::FxHashSet;

use super::channels::{OPEN_TIMEOUT, send_signal};
use crate::sessions::Sessions;

/// Requests for a target of the test of the NAT's filter. A small cluster has none that this peer
/// never contacted. With `EndpointConfig::is_filter_test_repeated`, it limits the failed tests
/// instead.
const MAX_FILTER_TEST_COUNT: u32 = 4;

/// Time from a client's first local description to the test of its NAT's filter, so that its first
/// seek precedes the test. A tab tests at once.
const CLIENT_FILTER_TEST_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct FilterTest {
    connection: ConnectionId,
    target: Source,
    /// The target has answered, so a timeout is evidence of a filter. A test that is not repeated
    /// also needs a target with a public address.
    is_answered: bool,
}

#[derive(Debug)]
pub(crate) struct NatDetector {
    pub(crate) profile: NatProfile,
    role: Role,
    public_ips: Vec<IpAddr>,
    /// The next description is compared with `public_ips`.
    is_move_suspected: bool,
    /// See [`crate::EndpointConfig::is_filter_test_repeated`].
    is_repeating: bool,
    /// Requests for targets since the last answered test.
    attempt_count: u32,
    /// Tests that were answered and timed out.
    failure_count: u32,
    /// The end of the current attempt, and the start of the next.
    deadline: Option<Timestamp>,
    test: Option<FilterTest>,
    /// Peers for which the filter of a shared socket may be open already.
    contacted_peers: FxHashSet<PeerId>,
}

impl NatDetector {
    pub(super) fn new(role: Role, is_repeating: bool) -> Self {
        Self {
            profile: NatProfile::default(),
            role,
            public_ips: Vec::new(),
            is_move_suspected: false,
            is_repeating,
            attempt_count: 0,
            failure_count: 0,
            deadline: None,
            test: None,
            contacted_peers: FxHashSet::default(),
        }
    }

    fn get_filter_test_delay(&self) -> Duration {
        match self.role {
            Role::Tab => Duration::ZERO,
            Role::Client => CLIENT_FILTER_TEST_DELAY,
        }
    }

    /// Returns `profile` without the assumption of a filter that the test has yet to confirm.
    pub(crate) fn get_measured_profile(&self) -> NatProfile {
        match (self.profile.ipv4, self.deadline) {
            (NatBehavior::Restricted, Some(_)) => {
                NatProfile { ipv4: NatBehavior::Unknown, ..self.profile }
            }
            _ => self.profile,
        }
    }

    /// Call it for each new session, which is the first sign of another network. Returns whether a
    /// new description is needed.
    pub(crate) fn suspect_move(&mut self) -> bool {
        self.is_move_suspected = !self.public_ips.is_empty();
        self.is_move_suspected
    }

    /// Takes every local description. Returns true if the peer's public address has changed.
    pub(crate) fn handle_described(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        description: &SessionDescription,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> bool {
        let Ok(mut description) = Description::decode(description) else { return false };
        let addresses: Vec<_> =
            description.candidates.iter().filter_map(get_public_address).collect();
        let has_moved = self.record_addresses(&addresses, outbox);
        self.profile.has_ipv6 |= addresses.iter().any(SocketAddr::is_ipv6);
        if has_several_mappings(&description.candidates) {
            self.profile.ipv4 = NatBehavior::Symmetric;
        } else if self.profile.ipv4 == NatBehavior::Unknown
            && addresses.iter().any(SocketAddr::is_ipv4)
        {
            (self.profile.ipv4, self.deadline) =
                (NatBehavior::Restricted, Some(now + self.get_filter_test_delay()));
        }
        if let Some(test) = self.test.as_ref().filter(|test| test.connection == connection) {
            description.candidates.retain(|candidate| {
                get_public_address(candidate).is_some_and(|address| address.is_ipv4())
            });
            if !description.candidates.is_empty() {
                let body = SignalBody::Offer(description.encode());
                send_signal(
                    sessions,
                    None,
                    test.target.address,
                    OfferId(connection.0),
                    body,
                    outbox,
                );
            }
        }
        has_moved
    }

    /// Starts the measurement again, and returns true, if `addresses` confirm a suspected move.
    fn record_addresses(&mut self, addresses: &[SocketAddr], outbox: &mut Outbox) -> bool {
        let ips: Vec<_> = addresses.iter().map(SocketAddr::ip).collect();
        let has_moved = !ips.is_empty()
            && std::mem::take(&mut self.is_move_suspected)
            && ips.iter().any(|ip| !self.public_ips.contains(ip));
        if has_moved {
            self.end_test(false, outbox);
            *self = Self::new(self.role, self.is_repeating);
        }
        if ips.len() >= self.public_ips.len() {
            self.public_ips = ips;
        }
        has_moved
    }

    /// Starts the filter test if one is due and one of `targets` suits it.
    pub(crate) fn handle_targets(
        &mut self,
        now: Timestamp,
        targets: &[Source],
        outbox: &mut Outbox,
    ) {
        // A failure with a target of unknown NAT proves nothing, so only a retry settles for one.
        let target = targets.iter().find(|target| {
            (target.nat.ipv4 != NatBehavior::Unknown || self.attempt_count > 1 || self.is_repeating)
                && !self.contacted_peers.contains(&target.get_id())
        });
        if let (Some(target), None, Some(_), 1..) =
            (target, &self.test, self.deadline, self.attempt_count)
        {
            let connection = outbox.allocate_connection();
            outbox.push(Output::CreateOffer { connection });
            self.test = Some(FilterTest { connection, target: *target, is_answered: false });
            self.deadline = Some(now + OPEN_TIMEOUT);
        }
    }

    /// Takes every signal. [`super::channels::Channels`] ignores those of the filter test.
    pub(crate) fn handle_signal(&mut self, signal: &SignalMessage, outbox: &mut Outbox) {
        if let (Some(test), SignalBody::Answer(answer)) = (&mut self.test, &signal.body)
            && (signal.offer.0, signal.from.id) == (test.connection.0, test.target.get_id())
        {
            if let Ok(answer) = Description::decode(answer) {
                test.is_answered =
                    self.is_repeating || test.target.nat.ipv4 != NatBehavior::Unknown;
                let answer = Description { candidates: Vec::new(), ..answer }.encode();
                outbox.push(Output::AcceptAnswer { connection: test.connection, answer });
            }
        } else if self.deadline.is_some() && !self.is_repeating {
            self.contacted_peers.insert(signal.from.id);
        }
    }

    pub(crate) fn handle_opened(&mut self, connection: ConnectionId, outbox: &mut Outbox) {
        let Some(test) = self.test.as_ref().filter(|test| test.connection == connection) else {
            return;
        };
        let is_conclusive = !self.contacted_peers.contains(&test.target.get_id());
        if is_conclusive && self.profile.ipv4 == NatBehavior::Restricted {
            self.profile.ipv4 = NatBehavior::Open;
        }
        self.end_test(is_conclusive, outbox);
    }

    fn end_test(&mut self, is_last: bool, outbox: &mut Outbox) {
        if let Some(FilterTest { connection, .. }) = self.test.take() {
            outbox.push(Output::Close { connection });
        }
        if is_last {
            (self.deadline, self.contacted_peers) = Default::default();
        }
    }

    /// Returns whether to ask the gateway for targets.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp, outbox: &mut Outbox) -> bool {
        let Some(deadline) = self.deadline.as_mut().filter(|deadline| **deadline <= now) else {
            return false;
        };
        let max_count = MAX_FILTER_TEST_COUNT;
        let is_answered = self.test.as_ref().map(|test| test.is_answered);
        if is_answered == Some(true) {
            (self.attempt_count, self.failure_count) = (0, self.failure_count + 1);
        }
        *deadline = now + OPEN_TIMEOUT * (1 << self.attempt_count.min(max_count));
        self.attempt_count += 1;
        // One handshake may also time out because either peer was short of CPU time.
        let is_exhausted = if self.is_repeating {
            self.failure_count >= max_count
        } else {
            self.failure_count > 0 || self.attempt_count > max_count
        };
        let is_last = self.profile.ipv4 != NatBehavior::Restricted || is_exhausted;
        self.end_test(is_last, outbox);
        // Unanswered tests have no limit then, so the next one waits for `deadline`.
        let is_delayed = self.is_repeating && is_answered == Some(false);
        !is_last && !is_delayed
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.deadline
    }
}

/// Returns the candidate's address if other networks can reach it.
fn get_public_address(candidate: &Candidate) -> Option<SocketAddr> {
    let CandidateAddress::Ip(address) = candidate.address else { return None };
    let is_public = match address.ip() {
        _ if candidate.kind == CandidateKind::ServerReflexive => true,
        IpAddr::V4(ip) => {
            // Shared address space (RFC 6598), and protocol assignments (RFC 6890).
            let is_translated = matches!(ip.octets(), [100, 64..128, ..] | [192, 0, 0, _]);
            !(is_translated || ip.is_private() || ip.is_loopback() || ip.is_link_local())
        }
        IpAddr::V6(ip) => matches!(ip.segments()[0], 0x2000..0x4000),
    };
    is_public.then_some(address)
}

/// Returns whether STUN servers saw more IPv4 ports than the peer has local IPv4 sockets. A browser
/// that hides its local addresses uses only one interface.
fn has_several_mappings(candidates: &[Candidate]) -> bool {
    let count_ipv4 = |kind| {
        let is_ipv4 = |address| matches!(address, CandidateAddress::Ip(SocketAddr::V4(_)));
        candidates
            .iter()
            .filter(|candidate| candidate.kind == kind && is_ipv4(candidate.address))
            .count()
    };
    count_ipv4(CandidateKind::ServerReflexive) > count_ipv4(CandidateKind::Host).max(1)
}
