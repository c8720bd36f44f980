//! One way to obtain blocks, and the prediction of when its bytes arrive.

use std::{collections::VecDeque, ops::Range, time::Duration};

use blindcast_format::{BlockRange, PeerId};
use blindcast_protocol::{ConnectionId, RequestId, Timestamp, transfer::ReadOrigin};

use super::{
    UNIT_BLOCK_COUNT,
    estimator::{Forecast, PathEstimator},
    units::Units,
};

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

/// When a fetch uses a path. All roles but `Direct` pass through a router, whose egress is scarce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathRole {
    /// A connection to the holder or the cache itself.
    Direct,
    /// Takes every unit that it would deliver first.
    Relay,
    /// Takes a unit only if the paths that are reserved for less time would deliver it after `until`.
    Reserve { until: Timestamp },
    /// Takes units only after every direct path has failed.
    Fallback,
}

#[derive(Clone, Debug)]
pub struct Path {
    pub connection: ConnectionId,
    pub origin: ReadOrigin,
    /// The peer that is responsible for the content, or `None` for a router's own reply.
    pub peer: Option<PeerId>,
    pub role: PathRole,
    /// Measured, or derived from other measurements until the path has its own.
    pub rtt: Duration,
    /// The payload rate that the source advertises for this path.
    pub bytes_per_s: u64,
    /// When the connection is expected to open, or `None` if it is open.
    pub expected_open_at: Option<Timestamp>,
    /// The connection outlives fetches and may have a large congestion window, so the first requests
    /// are sized by `bytes_per_s`.
    pub is_persistent: bool,
    pub affinity: Option<Affinity>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct UnitRequest {
    pub(super) unit_index: usize,
    pub(super) byte_count: u32,
    pub(super) sent_at: Timestamp,
}

/// Progress of one path in one fetch.
#[derive(Debug)]
pub(super) struct PathState {
    pub(super) path: Path,
    pub(super) request: RequestId,
    /// If a router started the request, when it expects the last unit to arrive.
    pub(super) pushed_until: Option<Timestamp>,
    pub(super) is_failed: bool,
    /// The path failed only because its peer left the sources, so it may be added again.
    pub(super) is_removed: bool,
    /// The probe timeout has passed since the latest delivery.
    pub(super) is_timed_out: bool,
    /// The router has had no source since the latest delivery. Its units also go to another path.
    pub(super) is_suspect: bool,
    /// A server that replied `Busy` gets no request before this time.
    pub(super) paused_until: Timestamp,
    /// The requested units that the path has not delivered, in request order.
    pub(super) queue: VecDeque<UnitRequest>,
    pub(super) queued_bytes: u64,
    pub(super) delivered_bytes: u64,
    /// Time of the latest delivery, or of the request that ended an idle period.
    pub(super) progress_at: Timestamp,
    /// When the first unit of `queue` is expected.
    expected_at: Timestamp,
    /// When the server last said that its uplink is full, which a relay would not change.
    pub(super) busy_at: Timestamp,
    pub(super) estimator: PathEstimator,
}

impl PathState {
    /// `previous` is the path's estimator in an earlier fetch.
    pub(super) fn new(
        now: Timestamp,
        path: Path,
        request: RequestId,
        previous: Option<PathEstimator>,
    ) -> Self {
        let initial = PathEstimator::new(path.rtt, path.bytes_per_s);
        let estimator = match previous {
            Some(previous) if path.role == PathRole::Direct => previous,
            // A router's load and its sources change between fetches.
            Some(previous) => previous.restart_from(initial),
            None => initial,
        };
        Self {
            estimator,
            path,
            request,
            pushed_until: None,
            is_failed: false,
            is_removed: false,
            is_timed_out: false,
            is_suspect: false,
            paused_until: Timestamp::default(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            delivered_bytes: 0,
            progress_at: now,
            expected_at: now,
            busy_at: now,
        }
    }

    /// Returns whether the queued units are expected to arrive.
    pub(super) fn is_live(&self) -> bool {
        !self.is_timed_out && !self.is_suspect
    }

    /// Returns whether the forecast of the queued units rests on more than the initial assumptions.
    pub(super) fn is_measured(&self, now: Timestamp) -> bool {
        self.pushed_until.is_none_or(|pushed_until| pushed_until < now)
            && (self.delivered_bytes > 0 || self.expected_at < now)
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

    pub(super) fn record_request(&mut self, now: Timestamp, units: &mut Units, unit_index: usize) {
        let byte_count = units[unit_index].get_byte_count();
        units.add_request(unit_index);
        self.queued_bytes += u64::from(byte_count);
        self.queue.push_back(UnitRequest { unit_index, byte_count, sent_at: now });
        if self.queue.len() == 1 {
            self.record_progress(now);
        }
    }

    /// Records a slice that `units` has recorded. Returns when this path requested it, if it did.
    pub(super) fn record_delivery(
        &mut self,
        now: Timestamp,
        units: &mut Units,
        unit_index: usize,
        byte_count: usize,
    ) -> Option<Timestamp> {
        self.delivered_bytes += byte_count as u64;
        self.is_suspect = false;
        let position = self.queue.iter().position(|request| request.unit_index == unit_index)?;
        let request = self.queue[position];
        self.estimator.record_delivery(
            byte_count as f64,
            now - request.sent_at,
            now - self.progress_at,
        );
        if !units[unit_index].is_missing() {
            self.queue.remove(position);
            self.queued_bytes -= u64::from(request.byte_count);
            units.remove_request(unit_index);
        }
        self.record_progress(now);
        Some(request.sent_at)
    }

    pub(super) fn clear_queue(&mut self, units: &mut Units) {
        self.queue.drain(..).for_each(|request| units.remove_request(request.unit_index));
        (self.queued_bytes, self.is_timed_out) = (0, false);
    }

    fn record_progress(&mut self, now: Timestamp) {
        (self.progress_at, self.is_timed_out) = (now, false);
        if let Some(next) = self.queue.front() {
            let forecast = self.estimator.create_forecast(self.path.bytes_per_s);
            let expected_s = self.get_first_byte_delay_s(next)
                + forecast.predict_arrival_s(next.byte_count.into());
            self.expected_at = now + Duration::from_secs_f64(expected_s);
        }
    }

    /// Returns the seconds from `progress_at` to the earliest reply to `request`.
    fn get_first_byte_delay_s(&self, request: &UnitRequest) -> f64 {
        (self.estimator.rtt_s - (self.progress_at - request.sent_at).as_secs_f64()).max(0.0)
    }

    /// Applies the probe timeout: the next unit is overdue by its expected time or by a
    /// retransmission's round trip, and by `margin`.
    pub(super) fn check_probe_timeout(&mut self, now: Timestamp, margin: Duration) {
        if !self.queue.is_empty() && self.expected_at + margin < now {
            let allowance = (self.expected_at - self.progress_at)
                .max(Duration::from_secs_f64(self.estimator.rtt_s))
                .max(self.path.rtt);
            self.is_timed_out |= self.expected_at + allowance + margin < now;
        }
    }

    /// The longer a handshake or a unit is overdue, the later it is expected.
    pub(super) fn create_forecast(&self, now: Timestamp) -> Forecast {
        let rtt_s = self.estimator.rtt_s;
        let mut forecast = self.estimator.create_forecast(self.path.bytes_per_s);
        let Some(next) = self.queue.front() else {
            let open_s = self.path.expected_open_at.map_or(0.0, |expected| {
                (expected - now).as_secs_f64().max(rtt_s / 2.0 + (now - expected).as_secs_f64())
            });
            return Forecast { start_s: open_s + rtt_s, ..forecast };
        };
        let unit_bytes = f64::from(next.byte_count);
        if self.expected_at < now {
            let transfer_s =
                (now - self.progress_at).as_secs_f64() - self.get_first_byte_delay_s(next);
            (forecast.bytes_per_s, forecast.slow_start) = (unit_bytes / transfer_s, None);
        }
        let remaining_s = (self.expected_at - now).max(now - self.expected_at).as_secs_f64();
        Forecast { start_s: remaining_s - forecast.predict_arrival_s(unit_bytes), ..forecast }
    }
}
