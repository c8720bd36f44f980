//! A model of one direction of a TCP connection over the shaped link.
//!
//! The real connection is on loopback, so the model decides when each WebSocket frame would arrive.
//! It follows Linux's defaults: an initial window of 10 segments, slow start with HyStart, CUBIC,
//! RACK loss detection with tail loss probes, and window decay while idle.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::{LinkKind, MAX_FRAME_LENGTH};
use bytes::Bytes;

use super::{Direction, Shaper, get_release_time};
use crate::clock::find_earliest;

const SEGMENT_LENGTH: usize = 1448;
const HEADER_LENGTH: usize = 52;

/// Bytes of WebSocket and TLS framing around each frame.
const FRAME_OVERHEAD: usize = 28;

/// Segments.
const INITIAL_WINDOW: f64 = 10.0;
const MIN_WINDOW: f64 = 2.0;

/// Added to the RTT to give the retransmission timeout.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);

const CUBIC_BETA: f64 = 0.7;
const CUBIC_SCALE: f64 = 0.4;

/// Part of one frame in flight.
#[derive(Debug)]
struct Segment {
    frame_number: u64,
    length: usize,
    send_time: Timestamp,
    /// When its acknowledgement arrives, or when the sender detects its loss.
    feedback_time: Timestamp,
    is_lost: bool,
}

#[derive(Debug)]
struct Frame {
    bytes: Bytes,
    /// Bytes whose arrival time is not known yet.
    pending_length: usize,
    arrival_time: Timestamp,
}

#[derive(Debug)]
pub(crate) struct TcpFlow {
    direction: Direction,
    frames: VecDeque<Frame>,
    first_frame_number: u64,
    /// Frame numbers and lengths that wait for the window, with retransmissions first.
    unsent: VecDeque<(u64, usize)>,
    /// Ordered by `feedback_time`.
    in_flight: VecDeque<Segment>,
    window: Window,
    last_send_time: Timestamp,
}

impl TcpFlow {
    pub(crate) fn new(direction: Direction) -> Self {
        Self {
            direction,
            frames: VecDeque::new(),
            first_frame_number: 0,
            unsent: VecDeque::new(),
            in_flight: VecDeque::new(),
            window: Window::new(),
            last_send_time: Timestamp::default(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Returns whether the socket would accept another frame.
    pub(crate) fn has_capacity(&self, shaper: &Shaper) -> bool {
        let length: usize = if shaper.get_rtt().is_zero() {
            self.frames.iter().map(|frame| frame.bytes.len()).sum()
        } else {
            self.unsent.iter().map(|(_, length)| length).sum()
        };
        length < 2 * MAX_FRAME_LENGTH
    }

    pub(crate) fn push_frame(&mut self, now: Timestamp, shaper: &mut Shaper, bytes: Bytes) {
        let length = bytes.len() + FRAME_OVERHEAD;
        if shaper.get_rtt().is_zero() {
            // A router's link only limits the rate. The peer's end models the connection.
            let wire_length = LinkKind::WebSocket.estimate_wire_length(length);
            let arrival_time = shaper.get_queue(self.direction).push(now, wire_length);
            self.frames.push_back(Frame { bytes, pending_length: 0, arrival_time });
            return;
        }
        self.advance(now, shaper);
        if self.in_flight.is_empty() {
            self.window.decay(now - self.last_send_time, shaper.get_rtt());
        }
        self.unsent.push_back((self.first_frame_number + self.frames.len() as u64, length));
        self.frames.push_back(Frame { bytes, pending_length: length, arrival_time: now });
        self.send_segments(now, shaper);
    }

    /// Returns the next frame that has arrived.
    pub(crate) fn pop_frame(&mut self, now: Timestamp, shaper: &mut Shaper) -> Option<Bytes> {
        self.advance(now, shaper);
        self.get_release_time().filter(|release_time| *release_time <= now)?;
        self.first_frame_number += 1;
        self.frames.pop_front().map(|frame| frame.bytes)
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let is_waiting = |segment: &&Segment| segment.is_lost || !self.unsent.is_empty();
        let feedback_time =
            self.in_flight.iter().find(is_waiting).map(|segment| segment.feedback_time);
        find_earliest([self.get_release_time(), feedback_time])
    }

    fn get_release_time(&self) -> Option<Timestamp> {
        let frame = self.frames.front().filter(|frame| frame.pending_length == 0)?;
        Some(get_release_time(frame.arrival_time))
    }

    /// Processes the acknowledgements and losses up to `now`, each at its own time.
    fn advance(&mut self, now: Timestamp, shaper: &mut Shaper) {
        while let Some(segment) = self.in_flight.pop_front_if(|next| next.feedback_time <= now) {
            let time = segment.feedback_time;
            if segment.is_lost {
                self.window.handle_loss(time, segment.send_time);
                self.unsent.push_front((segment.frame_number, segment.length));
            } else if 2.0 * (self.in_flight.len() + 1) as f64 > self.window.segment_count
                || !self.unsent.is_empty()
            {
                self.window.handle_acknowledgement(time, segment.send_time, shaper.get_rtt());
            }
            self.send_segments(time, shaper);
        }
    }

    fn send_segments(&mut self, now: Timestamp, shaper: &mut Shaper) {
        let rtt = shaper.get_rtt();
        while (self.in_flight.len() as f64) < self.window.segment_count.floor()
            && let Some((frame_number, unsent_length)) = self.unsent.pop_front()
        {
            let length = unsent_length.min(SEGMENT_LENGTH);
            if length < unsent_length {
                self.unsent.push_front((frame_number, unsent_length - length));
            }
            let queue_delay = shaper.get_queue(self.direction).get_delay(now);
            let departure_time = shaper.transmit(now, self.direction, length + HEADER_LENGTH);
            // Every second segment is acknowledged, through the queue of the other direction.
            let reverse_queue = shaper.get_queue(self.direction.reverse());
            let return_delay = reverse_queue.push(now, HEADER_LENGTH / 2) - now + rtt;
            let feedback_time = match departure_time {
                Some(departure_time) => {
                    let index = (frame_number - self.first_frame_number) as usize;
                    let frame = &mut self.frames[index];
                    frame.pending_length -= length;
                    frame.arrival_time = frame.arrival_time.max(departure_time + rtt / 2);
                    departure_time + return_delay
                }
                // A later segment reveals the loss after the reordering window; otherwise a probe.
                None if self.unsent.is_empty() => now + queue_delay + return_delay + rtt,
                None => now + queue_delay + return_delay + rtt / 4,
            };
            let is_lost = departure_time.is_none();
            let index =
                self.in_flight.partition_point(|other| other.feedback_time <= feedback_time);
            let segment = Segment { frame_number, length, send_time: now, feedback_time, is_lost };
            self.in_flight.insert(index, segment);
            self.last_send_time = now;
        }
    }
}

/// CUBIC's congestion window (RFC 9438), in segments.
#[derive(Debug)]
struct Window {
    segment_count: f64,
    slow_start_threshold: f64,
    /// The window before the last reduction.
    plateau: f64,
    epoch_start: Timestamp,
    last_reduction_time: Timestamp,
}

impl Window {
    fn new() -> Self {
        Self {
            segment_count: INITIAL_WINDOW,
            slow_start_threshold: f64::MAX,
            plateau: 0.0,
            epoch_start: Timestamp::default(),
            last_reduction_time: Timestamp::default(),
        }
    }

    fn handle_acknowledgement(&mut self, now: Timestamp, send_time: Timestamp, rtt: Duration) {
        const HYSTART_MIN_WINDOW: f64 = 16.0;
        const HYSTART_DELAY: Duration = Duration::from_millis(16);
        if send_time < self.last_reduction_time {
            return;
        }
        if self.segment_count < self.slow_start_threshold {
            self.segment_count += 1.0;
            if self.segment_count >= HYSTART_MIN_WINDOW && now - send_time > rtt + HYSTART_DELAY {
                self.slow_start_threshold = self.segment_count;
            }
            (self.plateau, self.epoch_start) = (0.0, now);
            return;
        }
        let elapsed_s = (now - self.epoch_start + rtt).as_secs_f64();
        let plateau_s = (self.plateau * (1.0 - CUBIC_BETA) / CUBIC_SCALE).cbrt();
        let target = self.plateau.max(self.slow_start_threshold)
            + CUBIC_SCALE * (elapsed_s - plateau_s).powi(3);
        let reno_growth = 3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA);
        let growth = (target - self.segment_count).min(self.segment_count / 2.0).max(reno_growth);
        self.segment_count += growth / self.segment_count;
    }

    fn handle_loss(&mut self, now: Timestamp, send_time: Timestamp) {
        if send_time >= self.last_reduction_time {
            self.plateau = self.segment_count;
            self.segment_count = (self.segment_count * CUBIC_BETA).max(MIN_WINDOW);
            self.slow_start_threshold = self.segment_count;
            (self.epoch_start, self.last_reduction_time) = (now, now);
        }
    }

    /// Halves the window for each retransmission timeout of idle time (RFC 2861).
    fn decay(&mut self, idle_time: Duration, rtt: Duration) {
        let timeout_count = idle_time.div_duration_f64(rtt + MIN_TIMEOUT).floor();
        if timeout_count >= 1.0 {
            self.slow_start_threshold = self.slow_start_threshold.max(0.75 * self.segment_count);
            let floor = INITIAL_WINDOW.min(self.segment_count);
            self.segment_count = (self.segment_count / timeout_count.exp2()).max(floor);
            self.epoch_start += idle_time;
        }
    }
}
