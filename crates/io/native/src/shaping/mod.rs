//! In-process emulation of an access link: one uplink queue and one downlink queue per node.
//!
//! UDP datagrams and the modeled TCP segments of WebSockets share both queues. A datagram waits
//! half of the sender's RTT, so the RTT between two peers is the mean of their values. A WebSocket
//! frame waits half of the RTT in each direction, because routers add no delay.

mod tcp;

use std::time::Duration;

use blindcast_protocol::Timestamp;
use rand::{RngExt, SeedableRng, rngs::StdRng};
pub(crate) use tcp::TcpFlow;

/// The longest wait in a queue, as in a typical home gateway. Later packets are dropped.
const BUFFER_DURATION: Duration = Duration::from_millis(50);

/// Bytes. Lets a slow link take a sender's initial window.
const MIN_BUFFER_LENGTH: f64 = 32.0 * 1024.0;

/// Packets are released this early, which cancels the mean lateness of tokio's millisecond timers
/// and lets one wake-up release a batch.
const RELEASE_ADVANCE: Duration = Duration::from_micros(800);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkShape {
    pub uplink_bit_s: u64,
    pub downlink_bit_s: u64,
    /// Round-trip time to a router.
    pub rtt: Duration,
    /// Applies to each packet in each direction.
    pub loss_ratio: f64,
    pub seed: u64,
}

impl LinkShape {
    /// Returns the shape of a router's link: an uplink rate, and no delay or loss.
    pub fn limit_uplink(uplink_bit_s: u64) -> Self {
        Self {
            uplink_bit_s,
            downlink_bit_s: u64::MAX,
            rtt: Duration::ZERO,
            loss_ratio: 0.0,
            seed: 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Uplink,
    Downlink,
}

impl Direction {
    fn reverse(self) -> Self {
        match self {
            Self::Uplink => Self::Downlink,
            Self::Downlink => Self::Uplink,
        }
    }
}

/// A FIFO queue in front of a link of a fixed rate.
#[derive(Debug)]
struct Queue {
    ns_per_byte: f64,
    max_delay: Duration,
    /// Nanoseconds since the Unix epoch at which the last queued packet has left.
    idle_time_ns: u64,
}

impl Queue {
    fn new(bit_s: u64) -> Self {
        let ns_per_byte = 8e9 / bit_s.max(1) as f64;
        let min_delay = Duration::from_nanos((MIN_BUFFER_LENGTH * ns_per_byte) as u64);
        Self { ns_per_byte, max_delay: BUFFER_DURATION.max(min_delay), idle_time_ns: 0 }
    }

    fn get_delay(&self, now: Timestamp) -> Duration {
        Timestamp(self.idle_time_ns / 1000) - now
    }

    /// Returns when the last bit of the packet leaves.
    fn push(&mut self, now: Timestamp, wire_length: usize) -> Timestamp {
        let duration_ns = (wire_length as f64 * self.ns_per_byte) as u64;
        self.idle_time_ns = self.idle_time_ns.max(now.0 * 1000) + duration_ns;
        Timestamp(self.idle_time_ns / 1000)
    }
}

#[derive(Debug)]
pub struct Shaper {
    shape: LinkShape,
    /// Indexed by [`Direction`].
    queues: [Queue; 2],
    rng: StdRng,
}

impl Shaper {
    pub fn new(shape: LinkShape) -> Self {
        let queues = [shape.uplink_bit_s, shape.downlink_bit_s].map(Queue::new);
        Self { shape, queues, rng: StdRng::seed_from_u64(shape.seed) }
    }

    pub(crate) fn get_rtt(&self) -> Duration {
        self.shape.rtt
    }

    /// Returns when to release a datagram of `length` bytes, or `None` if it is lost.
    pub fn schedule_datagram(
        &mut self,
        now: Timestamp,
        direction: Direction,
        length: usize,
    ) -> Option<Timestamp> {
        const IP_AND_UDP_HEADER_LENGTH: usize = 28;
        let departure_time = self.transmit(now, direction, length + IP_AND_UDP_HEADER_LENGTH)?;
        Some(get_release_time(match direction {
            Direction::Uplink => departure_time + self.shape.rtt / 2,
            Direction::Downlink => departure_time,
        }))
    }

    /// Returns when a packet leaves the queue, or `None` if it is dropped or lost.
    fn transmit(
        &mut self,
        now: Timestamp,
        direction: Direction,
        wire_length: usize,
    ) -> Option<Timestamp> {
        let queue = self.get_queue(direction);
        if queue.get_delay(now) > queue.max_delay {
            return None;
        }
        let departure_time = queue.push(now, wire_length);
        let loss_ratio = self.shape.loss_ratio;
        (loss_ratio == 0.0 || self.rng.random::<f64>() >= loss_ratio).then_some(departure_time)
    }

    fn get_queue(&mut self, direction: Direction) -> &mut Queue {
        &mut self.queues[direction as usize]
    }
}

fn get_release_time(arrival_time: Timestamp) -> Timestamp {
    Timestamp(arrival_time.0.saturating_sub(RELEASE_ADVANCE.as_micros() as u64))
}
