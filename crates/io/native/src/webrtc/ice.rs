//! ICE (RFC 8445) for one connection on the node's shared socket.
//!
//! Like Chromium, a connection sends data on the first path whose check succeeds. Waiting for the
//! nomination would cost the answerer a round trip.

use std::{
    collections::VecDeque,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use blindcast_transport::Description;
use is::{
    Candidate, IceAgentEvent, IceCreds, Protocol,
    stun::{StunMessage, StunPacket, TransId},
};
use rand::distr::{Alphanumeric, SampleString};

use super::udp::to_canonical;
use crate::clock::{to_instant, to_timestamp};

/// Chromium's interval between the first checks. The agent doubles it up to the maximum.
const INITIAL_CHECK_INTERVAL: Duration = Duration::from_millis(48);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// Leaves room for peer-reflexive addresses.
const MAX_ADDRESS_COUNT: usize = Description::MAX_CANDIDATE_COUNT + 8;
const MAX_PENDING_CHECK_COUNT: usize = 2 * MAX_ADDRESS_COUNT;

/// Stand for the shared socket inside the agent, which pairs only candidates of one family. They are
/// never announced or used as addresses. Indexed by whether the family is IPv6.
const LOCAL_ADDRESSES: [SocketAddr; 2] = [
    SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9),
    SocketAddr::new(IpAddr::V6(Ipv6Addr::LOCALHOST), 9),
];

/// Identifies a connection in checks and in tagged datagrams. Unique within a node.
pub(super) type Ufrag = [u8; 4];

pub(super) struct IceAgent {
    agent: is::IceAgent,
    ufrag: Ufrag,
    /// The remote candidates and the sources of authenticated checks.
    addresses: Vec<SocketAddr>,
    /// Transaction, destination and send time.
    pending_checks: VecDeque<(TransId, SocketAddr, Timestamp)>,
    /// Address and RTT.
    selected_path: Option<(SocketAddr, Duration)>,
    deadline: Option<Timestamp>,
    transmits: VecDeque<(SocketAddr, Vec<u8>)>,
}

impl IceAgent {
    pub(super) fn new(ufrag: Ufrag, is_controlling: bool) -> Self {
        let mut agent = is::IceAgent::new(IceCreds {
            ufrag: ufrag.iter().copied().map(char::from).collect(),
            pass: Alphanumeric.sample_string(&mut rand::rng(), 24),
        });
        agent.set_controlling(is_controlling);
        agent.set_timing_advance(Duration::from_millis(1));
        agent.set_initial_stun_rto(INITIAL_CHECK_INTERVAL);
        agent.set_max_stun_rto(MAX_CHECK_INTERVAL);
        for address in LOCAL_ADDRESSES {
            let local = Candidate::host(address, Protocol::Udp);
            agent.add_local_candidate(local.expect("loopback is a valid host address"));
        }
        Self {
            agent,
            ufrag,
            addresses: Vec::new(),
            pending_checks: VecDeque::new(),
            selected_path: None,
            deadline: None,
            transmits: VecDeque::new(),
        }
    }

    pub(super) fn get_ufrag(&self) -> Ufrag {
        self.ufrag
    }

    pub(super) fn get_credentials(&self) -> IceCreds {
        self.agent.local_credentials().clone()
    }

    pub(super) fn get_selected_path(&self) -> Option<(SocketAddr, Duration)> {
        self.selected_path
    }

    pub(super) fn get_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    pub(super) fn add_remote(
        &mut self,
        now: Timestamp,
        remote: &Description,
        addresses: impl Iterator<Item = SocketAddr>,
    ) {
        if self.agent.remote_credentials().is_none() {
            let (ufrag, pass) = (remote.ufrag.clone(), remote.password.clone());
            self.agent.set_remote_credentials(IceCreds { ufrag, pass });
        }
        for address in addresses {
            if let (Ok(candidate), true) =
                (Candidate::host(address, Protocol::Udp), self.add_address(address))
            {
                self.agent.add_remote_candidate(candidate);
            }
        }
        self.run_agent(now);
    }

    /// Returns false if `address` is new and the list is full.
    fn add_address(&mut self, address: SocketAddr) -> bool {
        if !self.addresses.contains(&address) && self.addresses.len() < MAX_ADDRESS_COUNT {
            self.addresses.push(address);
        }
        self.addresses.contains(&address)
    }

    /// Returns when the check that `response` answers was sent, if it was sent to `source`.
    pub(super) fn find_check(
        &self,
        source: SocketAddr,
        response: &StunMessage<'_>,
    ) -> Option<Timestamp> {
        let key = (response.trans_id(), source);
        self.pending_checks.iter().find(|check| (check.0, check.1) == key).map(|check| check.2)
    }

    /// Returns whether `message` proves that `source` is the remote peer.
    pub(super) fn handle_message(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        message: StunMessage<'_>,
    ) -> bool {
        if !self.agent.accepts_message(&message) || !self.add_address(source) {
            return false;
        }
        if message.is_successful_binding_response()
            && let Some(send_time) = self.find_check(source, &message)
        {
            self.selected_path.get_or_insert((source, now - send_time));
        }
        let destination = LOCAL_ADDRESSES[usize::from(source.is_ipv6())];
        let packet = StunPacket { proto: Protocol::Udp, source, destination, message };
        self.agent.handle_packet(to_instant(now), packet);
        self.run_agent(now);
        true
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) {
        if self.deadline.is_some_and(|deadline| deadline <= now) {
            self.run_agent(now);
        }
    }

    /// Until the remote description arrives, the agent only queues checks and needs no timer.
    fn run_agent(&mut self, now: Timestamp) {
        if self.agent.remote_credentials().is_none() {
            return;
        }
        // Each call produces one message at most.
        while self.collect_transmits(now) {}
        self.deadline = self.agent.poll_timeout().map(to_timestamp).or(Some(now));
        while let Some(event) = self.agent.poll_event() {
            if let (IceAgentEvent::NominatedSend { destination, .. }, Some((address, _))) =
                (event, &mut self.selected_path)
            {
                *address = to_canonical(destination);
            }
        }
    }

    /// Advances the agent once and returns whether it has sent anything.
    fn collect_transmits(&mut self, now: Timestamp) -> bool {
        self.agent.handle_timeout(to_instant(now));
        let count = self.transmits.len();
        while let Some(transmit) = self.agent.poll_transmit() {
            let message = StunMessage::parse(&transmit.contents);
            if let Some(check) = message.ok().filter(StunMessage::is_binding_request) {
                self.pending_checks.push_front((check.trans_id(), transmit.destination, now));
                self.pending_checks.truncate(MAX_PENDING_CHECK_COUNT);
            }
            self.transmits.push_back((transmit.destination, transmit.contents.to_vec()));
        }
        self.transmits.len() > count
    }

    pub(super) fn poll_transmit(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.transmits.pop_front()
    }
}
