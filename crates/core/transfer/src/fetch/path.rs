//! One way to obtain blocks, and the model that predicts when its bytes arrive.

use std::{ops::Range, time::Duration};

use blindcast_format::{BlockRange, PeerId};
use blindcast_protocol::{LinkId, Timestamp, transfer::ReadOrigin};

use super::UNIT_BLOCK_COUNT;

/// Bytes that a new data channel or TCP connection sends in its first round trip.
const INITIAL_WINDOW: f64 = 12_000.0;

/// Window increase per acknowledged byte in slow start. Chromium's SCTP adds one packet for every
/// acknowledgement, which covers two.
const SCTP_WINDOW_GAIN: f64 = 0.5;
const TCP_WINDOW_GAIN: f64 = 1.0;

/// Least round trips over which a path's rate is measured.
const CHECKPOINT_RTT_COUNT: f64 = 1.5;

/// Assigns to a path the units whose index modulo `period` is in `residues`.
///
/// Nodes that use the same affinities request the same blocks from the same server, which then
/// needs only that fraction of the pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Affinity {
    pub period: u32,
    pub residues: Range<u32>,
    /// The path takes over another path's unit only if that would arrive after this time. Its server
    /// then fetches the unit too, which costs router egress.
    pub exclusive_until: Timestamp,
}

impl Affinity {
    pub fn get_residue(unit: BlockRange, period: u32) -> u32 {
        unit.start / UNIT_BLOCK_COUNT % period
    }

    pub(super) fn contains(&self, unit: BlockRange) -> bool {
        self.residues.contains(&Self::get_residue(unit, self.period))
    }
}

#[derive(Clone, Debug)]
pub struct Path {
    pub link: LinkId,
    pub origin: ReadOrigin,
    /// The peer that is responsible for the content, or `None` for a router's own reply.
    pub peer: Option<PeerId>,
    pub is_through_router: bool,
    /// Time from a request to its first byte.
    pub rtt: Duration,
    /// Expected payload rate after slow start.
    pub bytes_per_s: u64,
    /// When the link is expected to open, or `None` if it is open.
    pub expected_open_at: Option<Timestamp>,
    /// The path takes a unit only if paths with an earlier value would deliver it after this time.
    pub reserved_until: Timestamp,
    pub affinity: Option<Affinity>,
    /// The holder whose uplink this path shares with other paths of the fetch.
    pub shared_uplink: Option<PeerId>,
}

/// Progress of one path in one fetch.
#[derive(Debug)]
pub(super) struct PathState {
    pub(super) path: Path,
    pub(super) is_failed: bool,
    /// The path failed only because its peer left the sources, so it may be added again.
    pub(super) is_removed: bool,
    /// A server that replied `Busy` gets no request before this time.
    pub(super) paused_until: Timestamp,
    /// Indices of the requested units that the path has not delivered, in request order.
    pub(super) queue: Vec<u32>,
    pub(super) delivered_bytes: u64,
    /// Time of the latest delivery, or of the request that ended an idle period.
    pub(super) progress_at: Timestamp,
    /// Bytes and first window of the current period in which `queue` was never empty.
    period_bytes: f64,
    period_window: f64,
    /// Two earlier deliveries of the period, the older first: time and modeled duration.
    checkpoints: [(Timestamp, f64); 2],
    /// Observed over modeled transfer time since the older checkpoint. After a packet loss the
    /// window stays small, so the recent rate predicts better than the period's mean.
    slowdown: f64,
}

impl Path {
    fn get_window_gain(&self) -> f64 {
        if self.is_through_router { TCP_WINDOW_GAIN } else { SCTP_WINDOW_GAIN }
    }
}

impl PathState {
    /// `link_bytes` is the payload that the link has carried so far, which opened its window.
    pub(super) fn new(now: Timestamp, path: Path, link_bytes: u64) -> Self {
        Self {
            period_window: INITIAL_WINDOW + link_bytes as f64 * path.get_window_gain(),
            path,
            is_failed: false,
            is_removed: false,
            paused_until: Timestamp::default(),
            queue: Vec::new(),
            delivered_bytes: 0,
            progress_at: now,
            period_bytes: 0.0,
            checkpoints: [(now, 0.0); 2],
            slowdown: 1.0,
        }
    }

    pub(super) fn is_usable(&self, now: Timestamp) -> bool {
        !self.is_failed && self.paused_until <= now
    }

    pub(super) fn record_request(&mut self, now: Timestamp, unit_index: u32) {
        if self.queue.is_empty() {
            (self.checkpoints, self.progress_at) = ([(now, 0.0); 2], now);
            self.period_window +=
                std::mem::take(&mut self.period_bytes) * self.path.get_window_gain();
        }
        self.queue.push(unit_index);
    }

    /// Also resets the measured rate, which was that of the requests' priority.
    pub(super) fn clear_requests(&mut self) {
        self.queue.clear();
        self.slowdown = 1.0;
    }

    pub(super) fn record_delivery(&mut self, now: Timestamp, byte_count: usize) {
        self.progress_at = now;
        self.delivered_bytes += byte_count as u64;
        self.period_bytes += byte_count as f64;
        let modeled = self.model_duration(self.period_window, self.period_bytes);
        // Deliveries come in one burst per round trip, so a shorter interval would be noise.
        if now - self.checkpoints[1].0 >= self.path.rtt.mul_f64(CHECKPOINT_RTT_COUNT) {
            self.checkpoints = [self.checkpoints[1], (now, modeled)];
        }
        let (since, modeled_before) = self.checkpoints[0];
        self.slowdown =
            ((now - since).as_secs_f64() / (modeled - modeled_before).max(1e-6)).max(0.1);
    }

    /// Returns the most bytes in flight at once while the path delivers `byte_count` bytes.
    pub(super) fn estimate_flight(&self, byte_count: f64) -> f64 {
        let gain = self.path.get_window_gain();
        let window = self.period_window + self.period_bytes * gain;
        byte_count.min(window.max((window + gain * byte_count) / (1.0 + gain)))
    }

    /// Seconds from a request until `byte_count` bytes have arrived, with slow start from `window`.
    fn model_duration(&self, window: f64, byte_count: f64) -> f64 {
        let rtt = self.path.rtt.as_secs_f64().max(0.0005);
        let rate = self.path.bytes_per_s.max(1) as f64;
        // Slow start ends when the window reaches the bandwidth-delay product.
        let gain = self.path.get_window_gain();
        let slow_start_bytes = byte_count.min((rate * rtt - window) / gain).max(0.0);
        let round_count = if slow_start_bytes > 0.0 {
            (1.0 + gain * slow_start_bytes / window).log(1.0 + gain)
        } else {
            0.0
        };
        rtt + ((round_count - 0.5).max(0.0) * rtt + (byte_count - slow_start_bytes) / rate)
            .max(byte_count / rate)
    }

    /// Fixes the prediction for the time `now`. `next_unit_bytes` is the length of `queue[0]`.
    pub(super) fn create_forecast(&self, now: Timestamp, next_unit_bytes: f64) -> Forecast {
        if self.queue.is_empty() {
            // The longer a handshake is overdue, the later it is expected to finish.
            let open_delay = self.path.expected_open_at.map_or(Duration::ZERO, |expected| {
                (expected - now).max(self.path.rtt / 2 + (now - expected))
            });
            return Forecast {
                offset: open_delay.as_secs_f64(),
                window: self.period_window + self.period_bytes * self.path.get_window_gain(),
                base_bytes: 0.0,
                slowdown: self.slowdown,
            };
        }
        let get_modeled = |byte_count| self.model_duration(self.period_window, byte_count);
        let delivered_modeled =
            if self.period_bytes > 0.0 { get_modeled(self.period_bytes) } else { 0.0 };
        let next_modeled = get_modeled(self.period_bytes + next_unit_bytes);
        let (since, modeled_before) = self.checkpoints[0];
        let least_slowdown =
            (now - since).as_secs_f64() / (next_modeled - modeled_before).max(1e-6);
        let slowdown = self.slowdown.max(least_slowdown);
        // The longer the next unit is overdue, the later it is expected.
        let due_in = self.slowdown * (next_modeled - delivered_modeled)
            - (now - self.progress_at).as_secs_f64();
        Forecast {
            offset: due_in.abs() - slowdown * next_modeled,
            window: self.period_window,
            base_bytes: self.period_bytes,
            slowdown,
        }
    }

    /// Seconds from the forecast's time until `byte_count` further bytes have arrived.
    pub(super) fn predict_arrival(&self, forecast: &Forecast, byte_count: f64) -> f64 {
        forecast.offset
            + forecast.slowdown
                * self.model_duration(forecast.window, forecast.base_bytes + byte_count)
    }
}

pub(super) struct Forecast {
    offset: f64,
    window: f64,
    base_bytes: f64,
    slowdown: f64,
}
