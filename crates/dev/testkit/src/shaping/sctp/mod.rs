//! An SCTP association (RFC 9260) with one reliable ordered stream, as a data channel needs.
//!
//! It sends and acknowledges as Chromium does, for the tabs and viewers of `browser_costs`. The
//! native driver's tests compare it with `dcsctp`, the port of Chromium's implementation, which
//! takes too much CPU time for a benchmark (journal/webrtc-stack.md).

mod congestion;
mod packet;
mod receiver;
mod sender;

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::{SctpAssociation, SctpError};
use bytes::{BufMut, Bytes};

use self::{
    congestion::MAX_BACKOFF,
    packet::{
        Init, chunk_type, find_cookie, finish_packet, list_chunks, start_packet, write_element,
    },
    receiver::{RECEIVE_WINDOW, Receiver},
    sender::Sender,
};

/// Packets that one sent message, acknowledgement or timeout may release.
const MAX_BURST: usize = 4;

/// The driver handles a batch of acknowledgements before it refills the send queue, so a burst
/// that finds no data stays available for this long.
const BURST_LIFETIME: Duration = Duration::from_millis(1);

const INITIAL_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
enum State {
    Connecting {
        /// The INIT or COOKIE ECHO packet that awaits its reply.
        request: Vec<u8>,
        /// Known from the INIT ACK.
        remote: Option<Init>,
        timeout: Duration,
        deadline: Timestamp,
    },
    Established {
        remote_tag: u32,
        sender: Box<Sender>,
        receiver: Receiver,
    },
}

#[derive(Debug)]
pub struct BrowserAssociation {
    local: Init,
    state: State,
    control_packets: VecDeque<Vec<u8>>,
    burst: Burst,
    /// The buffer in which a packet is built.
    packet: Vec<u8>,
}

/// Packets that may be sent now.
#[derive(Debug, Default)]
struct Burst {
    packet_count: usize,
    expiry: Timestamp,
}

impl Burst {
    fn extend(&mut self, now: Timestamp) {
        if self.packet_count == 0 || now >= self.expiry {
            *self = Self { packet_count: 0, expiry: now + BURST_LIFETIME };
        }
        self.packet_count += MAX_BURST;
    }
}

impl BrowserAssociation {
    /// Starts the handshake. In WebRTC both ends do so at once.
    pub fn connect(now: Timestamp, verification_tag: u32, first_tsn: u32) -> Self {
        let receive_window = RECEIVE_WINDOW as u32;
        let local = Init { verification_tag: verification_tag.max(1), receive_window, first_tsn };
        let request = create_packet(0, chunk_type::INIT, |packet| local.write(packet));
        let control_packets = VecDeque::from([request.clone()]);
        Self {
            local,
            state: create_connecting_state(now, request, None),
            control_packets,
            burst: Burst::default(),
            packet: Vec::new(),
        }
    }

    fn get_sender(&self) -> Option<&Sender> {
        if let State::Established { sender, .. } = &self.state { Some(sender) } else { None }
    }

    fn handle_handshake_chunk(
        &mut self,
        now: Timestamp,
        kind: u8,
        mut value: &[u8],
    ) -> Result<(), SctpError> {
        match (kind, &self.state) {
            (chunk_type::INIT, _) => {
                let remote = Init::read(&mut value)?;
                let reply =
                    create_packet(remote.verification_tag, chunk_type::INIT_ACK, |packet| {
                        self.local.write(packet);
                        remote.write_cookie(packet);
                    });
                self.control_packets.push_back(reply);
            }
            (chunk_type::INIT_ACK, State::Connecting { remote: None, .. }) => {
                let remote = Init::read(&mut value)?;
                let cookie = find_cookie(value).ok_or(SctpError::Closed)?;
                let tag = remote.verification_tag;
                let request =
                    create_packet(tag, chunk_type::COOKIE_ECHO, |packet| packet.put_slice(cookie));
                self.control_packets.push_back(request.clone());
                self.state = create_connecting_state(now, request, Some(remote));
            }
            (chunk_type::COOKIE_ECHO, _) => {
                let remote = Init::read(&mut value)?;
                let reply = create_packet(remote.verification_tag, chunk_type::COOKIE_ACK, |_| ());
                self.control_packets.push_back(reply);
                self.establish(remote);
            }
            (chunk_type::COOKIE_ACK, &State::Connecting { remote: Some(remote), .. }) => {
                self.establish(remote);
            }
            _ => {}
        }
        Ok(())
    }

    fn establish(&mut self, remote: Init) {
        if !self.is_established() {
            self.state = State::Established {
                remote_tag: remote.verification_tag,
                sender: Box::new(Sender::new(&self.local, &remote)),
                receiver: Receiver::new(remote.first_tsn),
            };
        }
    }
}

impl SctpAssociation for BrowserAssociation {
    fn is_established(&self) -> bool {
        matches!(self.state, State::Established { .. })
    }

    fn get_unsent_length(&self) -> usize {
        self.get_sender().map_or(0, Sender::get_unsent_length)
    }

    fn is_idle(&mut self) -> bool {
        self.get_sender().is_none_or(Sender::is_idle)
    }

    fn send_message(&mut self, now: Timestamp, message: Bytes) {
        if let State::Established { sender, .. } = &mut self.state {
            sender.push_message(message);
            self.burst.extend(now);
        }
    }

    fn abort(&mut self) {
        if let State::Established { remote_tag, .. } = self.state {
            self.control_packets.push_back(create_packet(remote_tag, chunk_type::ABORT, |_| ()));
        }
    }

    fn handle_packet(
        &mut self,
        now: Timestamp,
        packet: &[u8],
        mut deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<(), SctpError> {
        let mut has_data = false;
        for chunk in list_chunks(packet) {
            match (chunk.tag, &mut self.state) {
                ([chunk_type::DATA, flags], State::Established { receiver, .. }) => {
                    receiver.handle_data(flags, chunk.value, &mut deliver)?;
                    has_data = true;
                }
                ([chunk_type::SACK, _], State::Established { sender, .. }) => {
                    sender.handle_sack(now, chunk.value)?;
                    self.burst.extend(now);
                }
                ([chunk_type::HEARTBEAT, _], State::Established { remote_tag, .. }) => {
                    let reply = create_packet(*remote_tag, chunk_type::HEARTBEAT_ACK, |packet| {
                        packet.put_slice(chunk.value);
                    });
                    self.control_packets.push_back(reply);
                }
                ([chunk_type::ABORT | chunk_type::SHUTDOWN, _], _) => {
                    return Err(SctpError::Closed);
                }
                ([kind, _], _) => self.handle_handshake_chunk(now, kind, chunk.value)?,
            }
        }
        if let (true, State::Established { receiver, .. }) = (has_data, &mut self.state) {
            receiver.finish_packet(now);
            if receiver.is_ack_due(now) {
                self.burst.extend(now);
            }
        }
        Ok(())
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        match &mut self.state {
            State::Connecting { request, timeout, deadline, .. } if *deadline <= now => {
                self.control_packets.push_back(request.clone());
                *timeout = (*timeout * 2).min(MAX_BACKOFF);
                *deadline = now + *timeout;
            }
            State::Connecting { .. } => {}
            State::Established { sender, receiver, .. } => {
                if sender.handle_timeout(now) || receiver.is_ack_due(now) {
                    self.burst.extend(now);
                }
            }
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        match &self.state {
            State::Connecting { deadline, .. } => Some(*deadline),
            State::Established { sender, receiver, .. } => {
                sender.get_deadline().into_iter().chain(receiver.get_deadline()).min()
            }
        }
    }

    fn poll_packet(&mut self, now: Timestamp) -> Option<Bytes> {
        if let Some(control_packet) = self.control_packets.pop_front() {
            return Some(control_packet.into());
        }
        let State::Established { remote_tag, sender, receiver } = &mut self.state else {
            return None;
        };
        if self.burst.packet_count == 0 {
            return None;
        }
        let packet = &mut self.packet;
        start_packet(packet, *remote_tag);
        if sender.is_fast_retransmit_due() {
            // It has a packet of its own, in addition to the burst.
            self.burst.packet_count += 1;
        } else if receiver.is_ack_due(now) || sender.has_data_to_send() {
            receiver.write_ack(packet);
        }
        sender.write_chunks(now, packet);
        let has_chunks = finish_packet(packet);
        if has_chunks {
            self.burst.packet_count -= 1;
        } else if sender.has_data_to_send() {
            self.burst.packet_count = 0;
        }
        has_chunks.then(|| Bytes::copy_from_slice(packet))
    }
}

fn create_connecting_state(now: Timestamp, request: Vec<u8>, remote: Option<Init>) -> State {
    let timeout = INITIAL_HANDSHAKE_TIMEOUT;
    State::Connecting { request, remote, timeout, deadline: now + timeout }
}

fn create_packet(
    verification_tag: u32,
    kind: u8,
    write_value: impl FnOnce(&mut Vec<u8>),
) -> Vec<u8> {
    let mut packet = Vec::new();
    start_packet(&mut packet, verification_tag);
    write_element(&mut packet, [kind, 0], write_value);
    finish_packet(&mut packet);
    packet
}
