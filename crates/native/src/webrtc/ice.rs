//! An ICE agent (RFC 8445) for one local socket, so that a candidate pair is a remote address.
//!
//! Like Chromium's agent, it answers checks that arrive before the remote description, and it
//! sends data on the first path whose check succeeds without waiting for a nomination.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::Description;
use rand::distr::{Alphanumeric, SampleString};

use super::stun::{Binding, TransactionId, create_check};

/// Chromium's interval between the checks of a connection that has no working path.
const CHECK_INTERVAL: Duration = Duration::from_millis(48);
const FAST_CHECK_COUNT: usize = 40;
const SLOW_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Silence after which the controlling agent checks the selected path. The controlled agent waits
/// one slow interval longer, so an idle link carries one exchange per interval.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// Leaves room for peer-reflexive addresses.
const MAX_PATH_COUNT: usize = Description::MAX_CANDIDATE_COUNT + 8;
const MAX_PENDING_CHECK_COUNT: usize = 32;

/// Identifies a link in checks, responses and tagged datagrams. Unique within a node.
pub(super) type Ufrag = [u8; 4];

#[derive(Debug)]
struct Path {
    address: SocketAddr,
    has_received_check: bool,
    /// Set when a check of ours has succeeded.
    rtt: Option<Duration>,
}

pub(super) struct IceAgent {
    ufrag: Ufrag,
    password: String,
    is_controlling: bool,
    /// The username and the password of outgoing checks.
    remote_credentials: Option<(String, String)>,
    paths: Vec<Path>,
    selected_index: Option<usize>,
    /// Transaction, path index and send time.
    pending_checks: VecDeque<(TransactionId, usize, Timestamp)>,
    check_count: usize,
    last_check_time: Timestamp,
    last_receive_time: Timestamp,
    transmits: VecDeque<(SocketAddr, Vec<u8>)>,
}

impl IceAgent {
    pub(super) fn new(ufrag: Ufrag, is_controlling: bool) -> Self {
        Self {
            ufrag,
            password: Alphanumeric.sample_string(&mut rand::rng(), 24),
            is_controlling,
            remote_credentials: None,
            paths: Vec::new(),
            selected_index: None,
            pending_checks: VecDeque::new(),
            check_count: 0,
            last_check_time: Timestamp::default(),
            last_receive_time: Timestamp::default(),
            transmits: VecDeque::new(),
        }
    }

    pub(super) fn get_ufrag(&self) -> Ufrag {
        self.ufrag
    }

    /// Returns the local ufrag and password.
    pub(super) fn get_credentials(&self) -> (String, String) {
        (self.ufrag.iter().copied().map(char::from).collect(), self.password.clone())
    }

    /// Returns the address and the RTT of the path for data.
    pub(super) fn get_selected_path(&self) -> Option<(SocketAddr, Duration)> {
        let path = &self.paths[self.selected_index?];
        Some((path.address, path.rtt?))
    }

    pub(super) fn list_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.paths.iter().map(|path| path.address)
    }

    /// Returns the time of the last authenticated datagram.
    pub(super) fn get_last_receive_time(&self) -> Timestamp {
        self.last_receive_time
    }

    pub(super) fn record_receive(&mut self, now: Timestamp) {
        self.last_receive_time = now;
    }

    pub(super) fn set_remote(
        &mut self,
        now: Timestamp,
        remote: &Description,
        addresses: impl Iterator<Item = SocketAddr>,
    ) {
        let username = format!("{}:{}", remote.ufrag, self.get_credentials().0);
        self.remote_credentials = Some((username, remote.password.clone()));
        self.last_receive_time = now;
        for address in addresses {
            self.find_or_add_path(address);
        }
        self.handle_timeout(now);
    }

    fn find_or_add_path(&mut self, address: SocketAddr) -> Option<usize> {
        self.paths.iter().position(|path| path.address == address).or_else(|| {
            (self.paths.len() < MAX_PATH_COUNT).then(|| {
                self.paths.push(Path { address, has_received_check: false, rtt: None });
                self.paths.len() - 1
            })
        })
    }

    /// Returns whether `message` proves that `source` is the remote peer.
    pub(super) fn handle_message(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        message: &Binding<'_>,
    ) -> bool {
        let result = if message.is_request() {
            self.handle_request(now, source, message)
        } else {
            self.handle_response(now, source, message)
        };
        result.inspect(|()| self.record_receive(now)).is_some()
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        request: &Binding<'_>,
    ) -> Option<()> {
        request.verify(&self.password).then_some(())?;
        let index = self.find_or_add_path(source)?;
        self.transmits.push_back((source, request.create_response(source, Some(&self.password))));
        let is_first_check = !std::mem::replace(&mut self.paths[index].has_received_check, true);
        if self.paths[index].rtt.is_none() {
            // The peer's check has opened its NAT, so an earlier check of ours may have been lost.
            if is_first_check {
                self.send_check(now, index);
            }
        } else if request.is_nomination() {
            self.selected_index = Some(index);
        }
        Some(())
    }

    fn handle_response(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        response: &Binding<'_>,
    ) -> Option<()> {
        let transaction = response.get_transaction_id();
        let position = self.pending_checks.iter().position(|check| check.0 == transaction)?;
        let (_, index, send_time) = self.pending_checks[position];
        let (_, password) = self.remote_credentials.as_ref()?;
        (self.paths[index].address == source && response.verify(password)).then_some(())?;
        self.pending_checks.remove(position);
        self.paths[index].rtt = Some(now - send_time);
        self.selected_index.get_or_insert(index);
        Some(())
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        if self.remote_credentials.is_none() || self.paths.is_empty() {
            return None;
        }
        let retry_time = self.last_check_time + SLOW_CHECK_INTERVAL;
        Some(match self.selected_index {
            None if self.check_count < FAST_CHECK_COUNT => self.last_check_time + CHECK_INTERVAL,
            None => retry_time,
            Some(_) => {
                let stagger = SLOW_CHECK_INTERVAL * u32::from(!self.is_controlling);
                retry_time.max(self.last_receive_time + KEEPALIVE_INTERVAL + stagger)
            }
        })
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) {
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            // Paths on which checks arrived before the remote description come first in `paths`.
            self.send_check(
                now,
                self.selected_index.unwrap_or(self.check_count % self.paths.len()),
            );
            self.check_count += 1;
        }
    }

    fn send_check(&mut self, now: Timestamp, index: usize) {
        let Some((username, password)) = &self.remote_credentials else { return };
        let mut transaction: TransactionId = rand::random();
        transaction[..self.ufrag.len()].copy_from_slice(&self.ufrag);
        let check = create_check(transaction, username, password, self.is_controlling);
        self.transmits.push_back((self.paths[index].address, check));
        if self.pending_checks.len() == MAX_PENDING_CHECK_COUNT {
            self.pending_checks.pop_front();
        }
        self.pending_checks.push_back((transaction, index, now));
        self.last_check_time = now;
    }

    pub(super) fn poll_transmit(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.transmits.pop_front()
    }
}
