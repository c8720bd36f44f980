//! Schedules the messages of all of a node's connections and reassembles the received ones.
//!
//! Priorities are strict across the node, except under `Saturation`. Within a priority, `Schedule`
//! orders the connections, and each one sends by deadline and otherwise in FIFO order. Frames leave
//! only for connections that the driver marks as writable, so messages wait here, where they can be
//! overtaken or discarded, and not in a socket.
//!
//! Polling order: after any other call, drain [`Multiplexer::poll_transmit`], marking each connection
//! that becomes full, then [`Multiplexer::poll_failure`], then set a timer from
//! [`Multiplexer::poll_timeout`].

mod backpressure;

use std::{collections::VecDeque, ops::Range, sync::Arc};

use blindcast_format::Slice;
use blindcast_protocol::{
    ConnectionId, EgressRate, Message, Priority, RequestId, Timestamp, message::DecodeError,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    ConnectionError, Limits,
    frame::{Fragmenter, Frame, MAX_FRAME_LENGTH, Reassembler, parse_frame},
    pacer::Pacer,
    saturation::Saturation,
    schedule::Schedule,
    traffic::Traffic,
};

const PRIORITY_COUNT: usize = Priority::ALL.len();

/// Bytes. A data channel is writable while less than this waits for its congestion window.
pub const MAX_BUFFERED_LENGTH: usize = 64 * 1024;

/// Observes the encoding of each received message.
pub type Tap = Arc<dyn Fn(&[u8]) + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionKind {
    WebSocket,
    DataChannel,
}

impl ConnectionKind {
    /// Estimates the bytes of the IP packets that carry a frame.
    pub fn estimate_wire_length(self, frame_length: usize) -> usize {
        // The framing of WebSocket and TLS is a sixth of a short control message's packet.
        let (frame_overhead, packet_payload_length, packet_overhead) = match self {
            Self::WebSocket => (28, 1448, 52),
            Self::DataChannel => (0, 1160, 78),
        };
        let length = frame_length + frame_overhead;
        length + length.div_ceil(packet_payload_length) * packet_overhead
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Transmit<F = Vec<u8>> {
    /// Send `frame` as one binary message.
    Frame { connection: ConnectionId, frame: F },
    /// Send a whole data message on a connection from [`Multiplexer::add_range_connection`].
    Data { connection: ConnectionId, request: RequestId, slice: Slice },
    /// The multiplexer has removed a closing connection. Close it after the frames that it was given.
    Close { connection: ConnectionId },
}

struct Connection<F: Frame> {
    kind: ConnectionKind,
    fragmenters: [Fragmenter<F>; PRIORITY_COUNT],
    reassemblers: [Reassembler; PRIORITY_COUNT],
    /// The deadline with which the connection is in the schedule of each priority, if it is.
    entries: [Option<Timestamp>; PRIORITY_COUNT],
    is_writable: bool,
    is_closing: bool,
    is_trusted: bool,
    is_range: bool,
    /// Whether each of `fragmenters` has a frame, so that one frame reads only its own.
    has_frames: [bool; PRIORITY_COUNT],
    /// Bytes in all of `fragmenters`, indexed by whether the message is data.
    queued_lengths: [usize; 2],
}

impl<F: Frame> Connection<F> {
    fn get_reassembly_length(&self) -> usize {
        self.reassemblers.iter().map(Reassembler::get_allocated_length).sum()
    }

    fn get_queued_length(&self, is_data: bool) -> usize {
        self.queued_lengths[usize::from(is_data)]
    }

    /// Returns the connection's share of `Multiplexer::untrusted_queued_length`.
    fn get_untrusted_length(&self) -> usize {
        if self.is_trusted { 0 } else { self.queued_lengths.iter().sum() }
    }

    /// Changes the queue of `priority`, and updates the sums that include it.
    fn update_queue<R>(
        &mut self,
        priority: Priority,
        untrusted_length: &mut usize,
        update: impl FnOnce(&mut Fragmenter<F>) -> R,
    ) -> R {
        *untrusted_length -= self.get_untrusted_length();
        let fragmenter = &mut self.fragmenters[priority as usize];
        let other_lengths = [false, true].map(|is_data| {
            self.queued_lengths[usize::from(is_data)] - fragmenter.get_queued_length(is_data)
        });
        let result = update(fragmenter);
        self.queued_lengths = [false, true].map(|is_data| {
            other_lengths[usize::from(is_data)] + fragmenter.get_queued_length(is_data)
        });
        self.has_frames[priority as usize] = !fragmenter.is_empty();
        *untrusted_length += self.get_untrusted_length();
        result
    }
}

/// Calls that name an unknown connection do nothing.
#[derive(Default)]
pub struct Multiplexer<F: Frame = Vec<u8>> {
    limits: Limits,
    connections: FxHashMap<ConnectionId, Box<Connection<F>>>,
    websockets: FxHashSet<ConnectionId>,
    schedules: [Schedule; PRIORITY_COUNT],
    pacer: Option<Pacer>,
    saturation: Saturation,
    reassembly_length: usize,
    untrusted_queued_length: usize,
    /// Stays set once a connection has been untrusted.
    has_untrusted_connections: bool,
    closed_connections: VecDeque<ConnectionId>,
    failures: VecDeque<(ConnectionId, ConnectionError)>,
    traffic: Traffic,
    sent_wire_bytes: u64,
    sent_control_bytes: u64,
    tap: Option<Tap>,
}

impl Multiplexer {
    pub fn new(limits: Limits) -> Self {
        Self::with_limits(limits)
    }
}

impl<F: Frame + Default> Multiplexer<F> {
    pub fn with_limits(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }
}

impl<F: Frame> Multiplexer<F> {
    pub fn set_tap(&mut self, tap: Option<Tap>) {
        self.tap = tap;
    }

    pub fn get_traffic(&self) -> Traffic {
        self.traffic
    }

    /// Returns the argument of `Node::set_sent_bytes`.
    pub fn get_sent_wire_bytes(&self) -> u64 {
        self.sent_wire_bytes
    }

    /// Returns the argument of `Node::set_sent_control_bytes`.
    pub fn get_sent_control_bytes(&self) -> u64 {
        self.sent_control_bytes
    }

    /// Adds a connection that is not writable yet.
    pub fn add_connection(&mut self, connection: ConnectionId, kind: ConnectionKind) {
        let state = Connection {
            kind,
            fragmenters: Default::default(),
            reassemblers: Default::default(),
            entries: Default::default(),
            is_writable: false,
            is_closing: false,
            is_trusted: kind == ConnectionKind::WebSocket,
            is_range: false,
            has_frames: Default::default(),
            queued_lengths: [0; 2],
        };
        self.connections.insert(connection, Box::new(state));
        self.websockets.extend((kind == ConnectionKind::WebSocket).then_some(connection));
        self.has_untrusted_connections |= kind == ConnectionKind::DataChannel;
    }

    /// Adds the server's end of a range connection, which is writable and untrusted. It takes only data
    /// messages. They are scheduled like frames, but not encoded, so that another thread can do that.
    pub fn add_range_connection(&mut self, connection: ConnectionId) {
        self.add_connection(connection, ConnectionKind::WebSocket);
        self.connections.entry(connection).and_modify(|state| state.is_range = true);
        self.set_trusted(connection, false);
        self.set_writable(connection, true);
    }

    /// Drops a connection and everything queued for it.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(state) = self.connections.remove(&connection) {
            self.reassembly_length -= state.get_reassembly_length();
            self.untrusted_queued_length -= state.get_untrusted_length();
            self.websockets.remove(&connection);
        }
    }

    /// A WebSocket starts as trusted, and a data channel as untrusted. See [`Limits`].
    pub fn set_trusted(&mut self, connection: ConnectionId, is_trusted: bool) {
        let Some(state) = self.connections.get_mut(&connection) else { return };
        self.untrusted_queued_length -= state.get_untrusted_length();
        self.has_untrusted_connections |= !is_trusted;
        state.is_trusted = is_trusted;
        self.untrusted_queued_length += state.get_untrusted_length();
    }

    /// Sends only the queued control messages of `connection`, then yields [`Transmit::Close`].
    pub fn close_connection(&mut self, connection: ConnectionId) {
        let Some(state) = self.connections.get_mut(&connection) else { return };
        state.is_closing = true;
        for &priority in &Priority::ALL[1..] {
            state.update_queue(priority, &mut self.untrusted_queued_length, std::mem::take);
        }
        if !state.has_frames[Priority::Control as usize] {
            self.finish_closing(connection);
        }
    }

    /// Marks whether `connection` is open and its transport has room for another frame.
    pub fn set_writable(&mut self, connection: ConnectionId, is_writable: bool) {
        let Some(state) = self.connections.get_mut(&connection) else { return };
        if state.is_writable != is_writable {
            state.is_writable = is_writable;
            schedule_connection(
                &mut self.schedules,
                connection,
                state,
                self.has_untrusted_connections,
            );
        }
    }

    pub fn set_egress_rate(&mut self, now: Timestamp, rate: EgressRate) {
        let mut pacer = Pacer::new(now, rate);
        if let Some(previous) = self.pacer.take() {
            pacer.inherit_credit(previous);
        }
        self.pacer = Some(pacer);
    }

    pub fn send(&mut self, connection: ConnectionId, priority: Priority, message: Message) {
        self.send_with_deadline(connection, priority, None, message);
    }

    /// See `Output::Send`.
    pub fn send_with_deadline(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        deadline: Option<Timestamp>,
        message: Message,
    ) {
        let Some(state) = self.connections.get_mut(&connection).filter(|state| !state.is_closing)
        else {
            return;
        };
        let is_data = message.get_payload_length().is_some();
        state.update_queue(priority, &mut self.untrusted_queued_length, |fragmenter| {
            fragmenter.push(message, deadline)
        });
        schedule_connection(&mut self.schedules, connection, state, self.has_untrusted_connections);
        let limit = match is_data {
            true => self.limits.max_queued_payload_length,
            false => self.limits.get_max_message_length(state.kind),
        };
        if state.get_queued_length(is_data) > limit {
            if is_data && state.is_trusted {
                return self.shed_excess_data(connection);
            }
            self.fail_connection(connection, ConnectionError::QueueLimit { limit });
        }
        let bytes_per_s = self.pacer.as_ref().and_then(Pacer::get_server_rate).unwrap_or(0);
        let limit = self.limits.get_max_untrusted_queued_length(bytes_per_s);
        while self.untrusted_queued_length > limit {
            let largest =
                self.connections.iter().max_by_key(|(_, state)| state.get_untrusted_length());
            let (&connection, _) =
                largest.expect("untrusted_queued_length is a sum over the connections");
            self.fail_connection(connection, ConnectionError::QueueLimit { limit });
        }
    }

    /// See `Output::Discard`.
    pub fn discard(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        blocks: Option<Range<u32>>,
    ) {
        if let Some(state) = self.connections.get_mut(&connection).filter(|state| !state.is_closing)
        {
            for priority in Priority::ALL {
                state.update_queue(priority, &mut self.untrusted_queued_length, |fragmenter| {
                    fragmenter.discard(request, blocks.as_ref())
                });
            }
            schedule_connection(
                &mut self.schedules,
                connection,
                state,
                self.has_untrusted_connections,
            );
        }
    }

    /// Passes each message that `frame` completes to `deliver`. An invalid frame fails the connection.
    pub fn receive_frame(
        &mut self,
        connection: ConnectionId,
        frame: &[u8],
        mut deliver: impl FnMut(Message),
    ) {
        self.charge_acknowledgements(connection, frame.len());
        let mut messages = Vec::new();
        let result = self.read_frame(connection, frame, |message| messages.push(message));
        messages
            .into_iter()
            .filter_map(|message| self.admit_message(connection, message))
            .for_each(&mut deliver);
        if let Err(error) = result {
            self.fail_connection(connection, error);
        }
        let limit = self.limits.max_reassembly_length;
        while self.reassembly_length > limit {
            let largest = self.connections.iter().max_by_key(|(_, state)| {
                let length = state.get_reassembly_length();
                (length > 0 && !state.is_trusted, length)
            });
            let (&connection, _) =
                largest.expect("reassembly_length is a sum over the connections");
            self.fail_connection(connection, ConnectionError::ReassemblyLimit { limit });
        }
    }

    /// The part of [`Self::receive_frame`] that charges the egress for `length` received bytes.
    pub fn charge_acknowledgements(&mut self, connection: ConnectionId, length: usize) {
        if self.is_data_channel(connection) {
            let wire_length = length / EgressRate::BYTES_PER_ACKNOWLEDGEMENT_BYTE;
            self.sent_wire_bytes += wire_length as u64;
            self.pacer.iter_mut().for_each(|pacer| pacer.charge(Priority::Control, wire_length));
        }
    }

    fn is_data_channel(&self, connection: ConnectionId) -> bool {
        self.connections
            .get(&connection)
            .is_none_or(|state| state.kind == ConnectionKind::DataChannel)
    }

    pub fn poll_transmit(&mut self, now: Timestamp) -> Option<Transmit<F>> {
        if let Some(connection) = self.closed_connections.pop_front() {
            return Some(Transmit::Close { connection });
        }
        if let Some(pacer) = &mut self.pacer {
            pacer.refill(now);
        }
        if self.saturation.take_websocket_turn()
            && let Some((priority, connection)) = self.find_waiting_websocket()
            && let Some(transmit) = self.create_transmit(now, connection, priority)
        {
            return Some(transmit);
        }
        for priority in Priority::ALL {
            if !self.schedules[priority as usize].is_empty()
                && self.pacer.as_ref().is_some_and(|pacer| !pacer.allows(priority))
            {
                break;
            }
            while let Some(connection) = self.schedules[priority as usize].pop(now) {
                let Some(state) = self.connections.get_mut(&connection) else { continue };
                state.entries[priority as usize] = None;
                if let Some(transmit) = self.create_transmit(now, connection, priority) {
                    return Some(transmit);
                }
            }
        }
        None
    }

    /// Returns a connection that the multiplexer has removed because of an error. The driver closes it.
    pub fn poll_failure(&mut self) -> Option<(ConnectionId, ConnectionError)> {
        self.failures.pop_front()
    }

    /// Returns when the egress rate allows the next frame, if one is waiting for it.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let is_waiting = |priority: &Priority| !self.schedules[*priority as usize].is_empty();
        Some(self.pacer.as_ref()?.get_ready_time(Priority::ALL.into_iter().find(is_waiting)?))
    }

    /// Returns the time from which the egress has room for the reply to a request, and for the signals and orders
    /// that it causes: when no control message waits for the rate, and those have left the fills their share.
    pub fn get_reply_time(&self) -> Timestamp {
        let Some(pacer) = &self.pacer else { return Timestamp::default() };
        let is_waiting = |priority: Priority| !self.schedules[priority as usize].is_empty();
        let control_at =
            is_waiting(Priority::Control).then(|| pacer.get_ready_time(Priority::Control));
        let share_at = is_waiting(Priority::Fill).then(|| pacer.get_control_share_time());
        control_at.max(share_at).unwrap_or_default()
    }

    /// Returns the writable WebSocket that has the unsent message of the highest priority.
    fn find_waiting_websocket(&self) -> Option<(Priority, ConnectionId)> {
        let waiting = self.websockets.iter().filter_map(|&connection| {
            let state = self.connections.get(&connection).filter(|state| state.is_writable)?;
            let index = state.has_frames.iter().position(|has_frame| *has_frame)?;
            Some((Priority::ALL[index], connection))
        });
        waiting.min()
    }

    fn create_transmit(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        priority: Priority,
    ) -> Option<Transmit<F>> {
        let state = self.connections.get_mut(&connection)?;
        if !state.is_writable || !state.has_frames[priority as usize] {
            return None;
        }
        let counters = match state.kind {
            ConnectionKind::WebSocket => &mut self.traffic.websocket_sent,
            ConnectionKind::DataChannel => &mut self.traffic.channel_sent,
        };
        let (is_range, untrusted_length) = (state.is_range, &mut self.untrusted_queued_length);
        let (length, transmit) = state.update_queue(priority, untrusted_length, |fragmenter| {
            if is_range {
                let (request, slice) = fragmenter.pop_data()?;
                let length = slice.payload.len() + size_of_val(&slice.proof[..]);
                counters.record_message(priority, length, Some(slice.payload.len()));
                return Some((length, Transmit::Data { connection, request, slice }));
            }
            let frame = fragmenter.create_frame(priority, MAX_FRAME_LENGTH, counters);
            Some((frame.get_length(), Transmit::Frame { connection, frame }))
        })?;
        let wire_length = state.kind.estimate_wire_length(length);
        self.sent_wire_bytes += wire_length as u64;
        if priority == Priority::Control {
            self.sent_control_bytes += wire_length as u64;
        }
        if let Some(pacer) = &mut self.pacer {
            pacer.charge(priority, wire_length);
        }
        if state.kind == ConnectionKind::DataChannel {
            self.saturation.record_channel_frame(now, priority);
        }
        let is_finished = state.is_closing && !state.has_frames[priority as usize];
        if is_finished {
            self.finish_closing(connection);
        } else {
            // Only its first frame is preferred, so that a router's backlog does not delay all pongs.
            schedule_connection(&mut self.schedules, connection, state, false);
        }
        Some(transmit)
    }

    fn read_frame(
        &mut self,
        connection: ConnectionId,
        frame: &[u8],
        mut deliver: impl FnMut(Message),
    ) -> Result<(), ConnectionError> {
        let Some(state) = self.connections.get_mut(&connection).filter(|state| !state.is_closing)
        else {
            return Ok(());
        };
        let mut limit = self.limits.get_max_message_length(state.kind);
        if !state.is_trusted {
            limit = limit.min(self.limits.max_channel_message_length);
        }
        let counters = match state.kind {
            ConnectionKind::WebSocket => &mut self.traffic.websocket_received,
            ConnectionKind::DataChannel => &mut self.traffic.channel_received,
        };
        let (priority, mut stream) = parse_frame(frame)?;
        let reassembler = &mut state.reassemblers[priority as usize];
        while !stream.is_empty() {
            self.reassembly_length -= reassembler.get_allocated_length();
            let result = reassembler.read_message(&mut stream, limit);
            self.reassembly_length += reassembler.get_allocated_length();
            let Some(bytes) = result? else { break };
            if let Some(tap) = &self.tap {
                tap(&bytes);
            }
            let message = Message::decode(&bytes).inspect_err(|error| {
                if let DecodeError::UnsupportedVersion(mismatch) = error {
                    deliver(Message::Incompatible(*mismatch));
                }
            })?;
            counters.record_message(priority, bytes.len(), message.get_payload_length());
            deliver(message);
        }
        Ok(())
    }

    fn finish_closing(&mut self, connection: ConnectionId) {
        self.remove_connection(connection);
        self.closed_connections.push_back(connection);
    }

    fn fail_connection(&mut self, connection: ConnectionId, error: ConnectionError) {
        self.remove_connection(connection);
        self.failures.push_back((connection, error));
    }
}

fn schedule_connection<F: Frame>(
    schedules: &mut [Schedule; PRIORITY_COUNT],
    connection: ConnectionId,
    state: &mut Connection<F>,
    has_untrusted_connections: bool,
) {
    // A router's heartbeat must not wait for a message to each of thousands of sessions.
    let is_preferred = has_untrusted_connections && state.is_trusted;
    for (index, schedule) in schedules.iter_mut().enumerate() {
        if !state.is_writable || !state.has_frames[index] {
            continue;
        }
        let deadline = state.fragmenters[index].get_deadline().unwrap_or_default();
        match state.entries[index].replace(deadline) {
            Some(previous) => schedule.move_deadline(connection, previous, deadline),
            None if is_preferred && index == Priority::Control as usize => {
                schedule.push_front(connection)
            }
            None => schedule.push(connection, deadline),
        }
    }
}
