//! One way to obtain blocks, and the prediction of when its bytes arrive.

use std::{ops::Range, time::Duration};

use blindcast_format::{BlockRange, PeerId};
use blindcast_protocol::{ConnectionId, RequestId, Timestamp, transfer::ReadOrigin};

use super::{UNIT_BLOCK_COUNT, estimator::PathEstimator};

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
    pub connection: ConnectionId,
    pub origin: ReadOrigin,
    /// The peer that is responsible for the content, or `None` for a router's own reply.
    pub peer: Option<PeerId>,
    pub is_through_router: bool,
    /// Measured, or derived from other measurements until the path has its own.
    pub rtt: Duration,
    /// The payload rate that the source advertises for this path.
    pub bytes_per_s: u64,
    /// When the connection is expected to open, or `None` if it is open.
    pub expected_open_at: Option<Timestamp>,
    /// The path takes a unit only if paths with an earlier value would deliver it after this time.
    pub reserved_until: Timestamp,
    /// The connection outlives fetches and may have a large congestion window, so the first requests
    /// are sized by `bytes_per_s`.
    pub is_persistent: bool,
    pub affinity: Option<Affinity>,
    /// The holder whose uplink this path shares with other paths of the fetch.
    pub shared_uplink: Option<PeerId>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct UnitRequest {
    pub(super) unit_index: u32,
    sent_at: Timestamp,
}

/// Progress of one path in one fetch.
#[derive(Debug)]
pub(super) struct PathState {
    pub(super) path: Path,
    pub(super) request: RequestId,
    /// The router started the request, so its bytes cost no more than those of a channel.
    pub(super) is_pushed: bool,
    pub(super) is_failed: bool,
    /// The path failed only because its peer left the sources, so it may be added again.
    pub(super) is_removed: bool,
    /// A server that replied `Busy` gets no request before this time.
    pub(super) paused_until: Timestamp,
    /// The requested units that the path has not delivered, in request order.
    pub(super) queue: Vec<UnitRequest>,
    pub(super) delivered_bytes: u64,
    /// Time of the latest delivery, or of the request that ended an idle period.
    pub(super) progress_at: Timestamp,
    /// When the server last said that its uplink is full, which a relay would not change.
    pub(super) busy_at: Timestamp,
    pub(super) estimator: PathEstimator,
}

/// When the next bytes of a path arrive. Times are seconds from now.
pub(super) struct Forecast {
    start_s: f64,
    bytes_per_s: f64,
    /// The round trip in which the rate doubles, and the rate at which it stops.
    slow_start: Option<(f64, f64)>,
    /// The probe timeout: the next unit has taken twice its expected time, and the tolerance.
    pub(super) is_timed_out: bool,
}

impl Forecast {
    pub(super) fn predict_arrival_s(&self, byte_count: f64) -> f64 {
        let duration_s = byte_count / self.bytes_per_s;
        self.start_s
            + self.slow_start.map_or(duration_s, |(rtt_s, max_bytes_per_s)| {
                (rtt_s * (1.0 + duration_s / rtt_s).log2())
                    .max(byte_count / max_bytes_per_s)
                    .min(duration_s)
            })
    }
}

impl PathState {
    pub(super) fn new(
        now: Timestamp,
        path: Path,
        request: RequestId,
        estimator: Option<PathEstimator>,
    ) -> Self {
        Self {
            estimator: estimator.unwrap_or_else(|| PathEstimator::new(path.rtt, path.bytes_per_s)),
            path,
            request,
            is_pushed: false,
            is_failed: false,
            is_removed: false,
            paused_until: Timestamp::default(),
            queue: Vec::new(),
            delivered_bytes: 0,
            progress_at: now,
            busy_at: now,
        }
    }

    pub(super) fn is_usable(&self, now: Timestamp) -> bool {
        !self.is_failed && self.paused_until <= now
    }

    /// Returns the requested bytes that keep the sender busy, even if its rate grows by `gain`.
    pub(super) fn get_pipeline_bytes(&self, gain: f64) -> f64 {
        let is_unmeasured = self.path.is_persistent && self.delivered_bytes == 0;
        let speedup = if is_unmeasured {
            self.path.bytes_per_s as f64 / self.estimator.get_bytes_per_s()
        } else {
            1.0
        };
        speedup.max(1.0) * self.estimator.get_pipeline_bytes(gain)
    }

    pub(super) fn record_request(&mut self, now: Timestamp, unit_index: u32) {
        if self.queue.is_empty() {
            self.progress_at = now;
        }
        self.queue.push(UnitRequest { unit_index, sent_at: now });
    }

    pub(super) fn record_delivery(&mut self, now: Timestamp, unit_index: u32, byte_count: usize) {
        if let Some(request) = self.queue.iter().find(|request| request.unit_index == unit_index) {
            self.estimator.record_delivery(
                byte_count as f64,
                now - request.sent_at,
                now - self.progress_at,
            );
        }
        self.progress_at = now;
        self.delivered_bytes += byte_count as u64;
    }

    /// `next_unit_bytes` is the length of `queue[0]`. The longer a handshake or a unit is overdue,
    /// the later it is expected.
    pub(super) fn create_forecast(
        &self,
        now: Timestamp,
        next_unit_bytes: u32,
        tolerance: Duration,
    ) -> Forecast {
        let (rtt_s, bytes_per_s) = (self.estimator.rtt_s, self.estimator.get_bytes_per_s());
        let slow_start =
            self.estimator.is_in_slow_start.then_some((rtt_s, self.path.bytes_per_s as f64));
        let mut forecast = Forecast { start_s: 0.0, bytes_per_s, slow_start, is_timed_out: false };
        let Some(next) = self.queue.first() else {
            let open_s = self.path.expected_open_at.map_or(0.0, |expected| {
                (expected - now).as_secs_f64().max(rtt_s / 2.0 + (now - expected).as_secs_f64())
            });
            return Forecast { start_s: open_s + rtt_s, ..forecast };
        };
        let (unit_bytes, silence_s) =
            (f64::from(next_unit_bytes), (now - self.progress_at).as_secs_f64());
        let first_byte_s = (rtt_s - (self.progress_at - next.sent_at).as_secs_f64()).max(0.0);
        let expected_s = first_byte_s + forecast.predict_arrival_s(unit_bytes);
        let overdue_s = silence_s - expected_s;
        if overdue_s > 0.0 {
            (forecast.bytes_per_s, forecast.slow_start) =
                (unit_bytes / (silence_s - first_byte_s), None);
        }
        Forecast {
            start_s: overdue_s.abs() - forecast.predict_arrival_s(unit_bytes),
            is_timed_out: overdue_s > expected_s.max(rtt_s) + tolerance.as_secs_f64(),
            ..forecast
        }
    }
}
