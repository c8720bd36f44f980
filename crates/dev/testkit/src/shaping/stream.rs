//! One direction of a WebSocket over the shaped link.
//!
//! The real connection has no delay, so a model decides when each frame would arrive.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::{
    ConnectionKind,
    shaping::{Direction, StreamShaper},
};
use bytes::Bytes;

use super::wire::{SharedWire, get_release_time};
use crate::network::{
    Algorithm, Flow, Path, Transmission, get_send_buffer_length, get_wire_length,
};

const KIND: ConnectionKind = ConnectionKind::WebSocket;

/// Bytes for each segment, of which every second one is acknowledged.
const ACKNOWLEDGEMENT_LENGTH: u32 = 26;

/// How often a connection to an unreachable router retransmits.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

struct TcpPath {
    wire: SharedWire,
    /// The direction of the data, and that of the acknowledgements.
    directions: [Direction; 2],
    /// Indexed by [`Direction`].
    latencies: [Duration; 2],
    /// Frames that are received by this time were sent with the response to the upgrade.
    opened_at: Option<Timestamp>,
}

impl Path for TcpPath {
    fn transmit(&mut self, now: Timestamp, length: u32, _: u32) -> Transmission {
        let (mut wire, [forward, reverse]) = (self.wire.lock(), self.directions);
        let queue_delay = wire.get_queue(forward).get_delay(now, KIND);
        let exit_time = wire.transmit(now, forward, KIND, length);
        let has_arrived = forward == Direction::Downlink && self.opened_at == Some(now);
        let latency = if has_arrived { Duration::ZERO } else { self.latencies[forward as usize] };
        let arrival_time = exit_time.unwrap_or(now + queue_delay) + latency;
        let return_delay = wire.transmit_reliably(now, reverse, KIND, ACKNOWLEDGEMENT_LENGTH) - now;
        Transmission {
            arrival_time,
            acknowledgement_time: arrival_time + return_delay + self.latencies[reverse as usize],
            lost_count: exit_time.is_none().into(),
            following_count: 0,
        }
    }
}

/// A TCP connection, segment by segment.
pub(super) struct TcpStream {
    flow: Flow<Bytes>,
    path: TcpPath,
}

impl TcpStream {
    pub(super) fn new(wire: SharedWire, direction: Direction, latencies: [Duration; 2]) -> Self {
        let mut directions = [Direction::Uplink, Direction::Downlink];
        directions.rotate_left(direction as usize);
        let algorithm = match direction {
            Direction::Uplink => wire.lock().link.get_algorithm(KIND),
            Direction::Downlink => Algorithm::Bbr,
        };
        Self {
            flow: Flow::new(algorithm, latencies.iter().sum(), 1),
            path: TcpPath { wire, directions, latencies, opened_at: None },
        }
    }
}

impl StreamShaper for TcpStream {
    fn is_empty(&self) -> bool {
        self.flow.is_empty()
    }

    fn has_capacity(&self) -> bool {
        self.flow.is_writable(KIND)
    }

    fn push_frame(&mut self, now: Timestamp, frame: Bytes) {
        let length = get_wire_length(KIND, frame.len());
        self.flow.push_frame(now, &mut self.path, frame, length);
    }

    fn pop_frame(&mut self, now: Timestamp) -> Option<Bytes> {
        self.path.opened_at.get_or_insert(now);
        self.flow.advance(now, &mut self.path);
        self.flow.get_arrival_time().filter(|time| get_release_time(*time) <= now)?;
        self.flow.pop_frame().map(|(.., frame)| frame)
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        let release_time = self.flow.get_arrival_time().map(get_release_time);
        release_time.into_iter().chain(self.flow.get_deadline()).min()
    }
}

/// A connection that only waits for the link's queue.
pub(super) struct RateLimitedStream {
    wire: SharedWire,
    direction: Direction,
    /// Each with its release time.
    frames: VecDeque<(Timestamp, Bytes)>,
    length: usize,
}

impl RateLimitedStream {
    pub(super) fn new(wire: SharedWire, direction: Direction) -> Self {
        Self { wire, direction, frames: VecDeque::new(), length: 0 }
    }
}

impl StreamShaper for RateLimitedStream {
    fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    fn has_capacity(&self) -> bool {
        self.length < get_send_buffer_length(KIND)
    }

    fn push_frame(&mut self, now: Timestamp, frame: Bytes) {
        let length = get_wire_length(KIND, frame.len());
        let exit_time = self.wire.lock().transmit_reliably(now, self.direction, KIND, length);
        self.length += frame.len();
        self.frames.push_back((get_release_time(exit_time), frame));
    }

    fn pop_frame(&mut self, now: Timestamp) -> Option<Bytes> {
        let (_, frame) = self.frames.pop_front_if(|(time, _)| *time <= now)?;
        self.length -= frame.len();
        Some(frame)
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.frames.front().map(|(time, _)| *time)
    }
}

/// A connection between two routers, which passes nothing while they are split.
pub(super) struct SplittableStream {
    stream: Box<dyn StreamShaper>,
    wire: SharedWire,
    url: String,
    retransmission_time: Option<Timestamp>,
}

impl SplittableStream {
    pub(super) fn new(stream: Box<dyn StreamShaper>, wire: SharedWire, url: &str) -> Self {
        Self { stream, wire, url: url.to_owned(), retransmission_time: None }
    }
}

impl StreamShaper for SplittableStream {
    /// The end of the stream does not cross a split either.
    fn is_empty(&self) -> bool {
        self.retransmission_time.is_none() && self.stream.is_empty()
    }

    fn has_capacity(&self) -> bool {
        self.stream.has_capacity()
    }

    fn push_frame(&mut self, now: Timestamp, frame: Bytes) {
        self.stream.push_frame(now, frame);
    }

    fn pop_frame(&mut self, now: Timestamp) -> Option<Bytes> {
        let is_reachable = self.wire.lock().is_reachable(&self.url);
        self.retransmission_time = (!is_reachable).then(|| now + RETRANSMISSION_INTERVAL);
        is_reachable.then(|| self.stream.pop_frame(now))?
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.retransmission_time.or(self.stream.get_deadline())
    }
}
