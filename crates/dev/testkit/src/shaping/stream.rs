//! One direction of a WebSocket over the shaped link.
//!
//! The real connection has no delay, so a model decides when each frame would arrive. Its buffers would
//! hold a second of a slow link, beyond the reach of the sender's priorities and cancellations. The receiver of
//! a slow flow therefore tells the sender how many bytes the modeled socket accepts (journal/slow-link-stalls.md).

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::{
    ConnectionKind,
    shaping::{Direction, StreamShaper},
    socket::SLOW_UNSENT_LENGTH,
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

/// Starts a frame that has the total bytes below which the sender may add a frame. No other frame has version 0.
const LIMIT_MARKER: u8 = 0;

const NO_LIMIT: u64 = u64::MAX;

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
    total_length: u64,
    /// The limit that the sender has, or `None` if it takes no feedback.
    reported_limit: Option<u64>,
}

impl TcpStream {
    pub(super) fn new(
        wire: SharedWire,
        direction: Direction,
        latencies: [Duration; 2],
        has_feedback: bool,
    ) -> Self {
        let mut directions = [Direction::Uplink, Direction::Downlink];
        directions.rotate_left(direction as usize);
        let algorithm = match direction {
            Direction::Uplink => wire.lock().link.get_algorithm(KIND),
            Direction::Downlink => Algorithm::Bbr,
        };
        Self {
            flow: Flow::new(algorithm, latencies.iter().sum(), 1),
            path: TcpPath { wire, directions, latencies, opened_at: None },
            total_length: 0,
            reported_limit: has_feedback.then_some(NO_LIMIT),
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
        self.total_length += frame.len() as u64;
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

    fn poll_feedback(&mut self) -> Option<Bytes> {
        let limit = match (self.flow.is_slow(), self.has_capacity()) {
            (false, _) => NO_LIMIT,
            (true, true) => self.total_length + SLOW_UNSENT_LENGTH as u64,
            (true, false) => self.reported_limit?.min(self.total_length),
        };
        (std::mem::replace(self.reported_limit.as_mut()?, limit) != limit)
            .then(|| [&[LIMIT_MARKER][..], &limit.to_le_bytes()].concat().into())
    }
}

/// A connection that only waits for the link's queue.
pub(super) struct RateLimitedStream {
    wire: SharedWire,
    direction: Direction,
    /// Each with its release time.
    frames: VecDeque<(Timestamp, Bytes)>,
    length: usize,
    total_length: u64,
    limit: u64,
}

impl RateLimitedStream {
    pub(super) fn new(wire: SharedWire, direction: Direction) -> Self {
        Self {
            wire,
            direction,
            frames: VecDeque::new(),
            length: 0,
            total_length: 0,
            limit: NO_LIMIT,
        }
    }
}

impl StreamShaper for RateLimitedStream {
    fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    fn has_capacity(&self) -> bool {
        self.length < get_send_buffer_length(KIND) && self.total_length < self.limit
    }

    fn push_frame(&mut self, now: Timestamp, frame: Bytes) {
        let length = get_wire_length(KIND, frame.len());
        let exit_time = self.wire.lock().transmit_reliably(now, self.direction, KIND, length);
        self.length += frame.len();
        self.total_length += frame.len() as u64;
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

    fn handle_feedback(&mut self, frame: &[u8]) -> bool {
        let bytes = frame.strip_prefix(&[LIMIT_MARKER]).and_then(|bytes| bytes.try_into().ok());
        bytes.map(|bytes| self.limit = u64::from_le_bytes(bytes)).is_some()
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

#[cfg(test)]
mod tests {
    use blindcast_transport::MAX_FRAME_LENGTH;

    use super::*;
    use crate::network::AccessLink;

    /// Sends for 5 s through a socket that buffers 16 frames. Returns the frames that were delivered, and those
    /// that the sender has released beyond them.
    fn count_frames(downlink_mbit_s: f64, has_feedback: bool) -> (usize, usize) {
        let router = SharedWire::new(AccessLink::for_router(1000.0, 0.0));
        let viewer = SharedWire::new(AccessLink::new(downlink_mbit_s, 60.0));
        let mut sender = RateLimitedStream::new(router, Direction::Uplink);
        let latencies = [Duration::from_millis(30); 2];
        let mut receiver = TcpStream::new(viewer, Direction::Downlink, latencies, has_feedback);
        let (mut socket, mut sent_count, mut delivered_count) = (VecDeque::new(), 0, 0);
        for now in (1000..6000).map(|ms| Timestamp(1000 * ms)) {
            if sender.has_capacity() && socket.len() < 16 {
                sender.push_frame(now, vec![0x10; MAX_FRAME_LENGTH].into());
                sent_count += 1;
            }
            socket.extend(sender.pop_frame(now));
            delivered_count += std::iter::from_fn(|| receiver.pop_frame(now)).count();
            if let Some(frame) = socket.pop_front_if(|_| receiver.has_capacity()) {
                assert!(!sender.handle_feedback(&frame));
                receiver.push_frame(now, frame);
            }
            assert!(receiver.poll_feedback().is_none_or(|frame| sender.handle_feedback(&frame)));
        }
        (delivered_count, sent_count - delivered_count)
    }

    #[test]
    fn feedback_keeps_frames_in_the_sender_of_a_slow_link_at_the_same_rate() {
        let [without, with] = [false, true].map(|has_feedback| count_frames(1.5, has_feedback));
        assert!(without.1 > 16 && with.1 <= 4, "without {without:?}, with {with:?}");
        assert!(with.0.abs_diff(without.0) <= 1, "without {without:?}, with {with:?}");
    }

    #[test]
    fn feedback_does_not_limit_a_fast_link() {
        let [without, with] = [false, true].map(|has_feedback| count_frames(50.0, has_feedback));
        assert!(with.0 * 100 >= without.0 * 99, "without {without:?}, with {with:?}");
    }
}
