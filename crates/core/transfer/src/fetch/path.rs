//! One way to obtain blocks, and the prediction of when its bytes arrive.

use std::{collections::VecDeque, ops::Range, time::Duration};

use blindcast_format::{BlockRange, PeerId};
use blindcast_protocol::{ConnectionId, RequestId, Timestamp, transfer::ReadOrigin};

use super::{
    downlink::DownlinkLoad,
    estimator::{Forecast, PathEstimator},
    spec::UNIT_BLOCK_COUNT,
    units::Units,
};

/// Seconds for which requested bytes may wait at the downlink.
const MAX_QUEUE_S: f64 = 0.2;

/// Assigns to a path the units whose index modulo `period` is in `residues`.
///
/// Nodes that use the same affinities request the same blocks from the same server, which then
/// needs only that fraction of the pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Affinity {
    pub period: u32,
    pub residues: Range<u32>,
    /// The path takes over no other path's unit before this time. Its server would fetch the unit
    /// too, which costs router egress.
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
    /// The first request of a fetch is sent at once, but waits this long for handshakes and a queue.
    pub start_delay: Duration,
    /// The connection outlives fetches and may have a large congestion window, so the first requests
    /// are sized by `bytes_per_s`.
    pub is_persistent: bool,
    pub affinity: Option<Affinity>,
}

impl Path {
    pub(super) fn is_channel(&self) -> bool {
        self.role == PathRole::Direct && !self.is_persistent
    }

    pub(super) fn is_holder_channel(&self) -> bool {
        self.is_channel() && self.origin == ReadOrigin::Store
    }

    pub(super) fn is_router(&self) -> bool {
        self.role != PathRole::Direct && self.peer.is_none()
    }

    /// Returns whether a router or a cache chooses the source.
    pub(super) fn is_server(&self) -> bool {
        matches!(self.origin, ReadOrigin::Holders | ReadOrigin::Upstream)
    }

    /// Returns whether the likely cause of this path's silence also delays `other`. Routers and caches
    /// may wait for any holder. A relay to one holder more often has a silent router.
    pub(super) fn shares_source(&self, other: &Self) -> bool {
        self.connection == other.connection
            || match (self.origin, other.origin) {
                (ReadOrigin::Store, ReadOrigin::Store) => self.peer == other.peer,
                (ReadOrigin::Store, ReadOrigin::Relay(address)) => self.peer == Some(address.id),
                _ => self.is_server() && other.is_server(),
            }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct UnitRequest {
    pub(super) unit_index: usize,
    pub(super) byte_count: u32,
    pub(super) sent_at: Timestamp,
    /// A busy server refuses it, and still serves the path's other requests.
    pub(super) is_optional: bool,
}

/// Progress of one path in one fetch.
#[derive(Debug)]
pub(super) struct PathState {
    pub(super) path: Path,
    pub(super) request: RequestId,
    /// A router started the request.
    pub(super) is_pushed: bool,
    /// A busy server may hold the units until this time: the end of its push, or the deadline of
    /// a read that no viewer waits for yet.
    pub(super) held_until: Timestamp,
    pub(super) is_failed: bool,
    /// The path failed only because its peer left the sources, so it may be added again.
    pub(super) is_removed: bool,
    /// The probe timeout has passed since the latest delivery.
    pub(super) is_timed_out: bool,
    /// The router has had no source since the latest delivery. Its units also go to another path.
    pub(super) is_suspect: bool,
    /// A server that replied `Busy` gets no request before this time.
    pub(super) paused_until: Timestamp,
    /// Its `Busy` replies in this fetch.
    pub(super) busy_count: u32,
    /// The requested units that the path has not delivered, in request order.
    pub(super) queue: VecDeque<UnitRequest>,
    pub(super) queued_bytes: u64,
    pub(super) delivered_bytes: u64,
    /// Bytes of canceled requests that the server may have sent already. They count as progress.
    canceled_bytes: u64,
    added_at: Timestamp,
    /// When the first request was sent.
    first_request_at: Option<Timestamp>,
    /// Time of the latest delivery, or of the request that ended an idle period.
    pub(super) progress_at: Timestamp,
    /// When the first unit of `queue` is expected.
    expected_at: Timestamp,
    /// The most bytes, since `progress_at`, that may have shared the downlink with the next unit.
    interleaved_bytes: f64,
    /// The time that those bytes take on the downlink.
    downlink_wait: Duration,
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
            Some(previous) if path.role == PathRole::Direct => previous.resume_from(initial),
            // A router's load and its sources change between fetches.
            Some(previous) => previous.restart_from(initial),
            None => initial,
        };
        Self {
            estimator,
            path,
            request,
            is_pushed: false,
            held_until: now,
            is_failed: false,
            is_removed: false,
            is_timed_out: false,
            is_suspect: false,
            paused_until: Timestamp::default(),
            busy_count: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
            delivered_bytes: 0,
            canceled_bytes: 0,
            added_at: now,
            first_request_at: None,
            progress_at: now,
            expected_at: now,
            interleaved_bytes: 0.0,
            downlink_wait: Duration::ZERO,
            busy_at: now,
        }
    }

    /// Returns whether the queued units are expected to arrive.
    pub(super) fn is_live(&self) -> bool {
        !self.is_timed_out && !self.is_suspect
    }

    /// Returns whether the queued units can be forecast. Until a server delivers, its source is unknown.
    pub(super) fn has_forecast(&self, now: Timestamp) -> bool {
        (self.path.is_holder_channel() || self.delivered_bytes > 0 || self.get_overdue_s(now) > 0.0)
            && (self.is_pushed || self.held_until <= now)
    }

    /// A sender that waits for acknowledgements pauses for up to a round trip, and a unit waits for
    /// the others on the downlink. Neither is late.
    pub(super) fn get_overdue_s(&self, now: Timestamp) -> f64 {
        ((now - self.expected_at).as_secs_f64()
            - self.estimator.rtt_s.max(self.downlink_wait.as_secs_f64()))
        .max(0.0)
    }

    /// Returns the bytes per second that the path is about to deliver, with `added_bytes` requested.
    pub(super) fn predict_load(&self, now: Timestamp, added_bytes: f64) -> f64 {
        let horizon_s = 2.0 * self.estimator.rtt_s + MAX_QUEUE_S;
        let bytes_per_s = (self.queued_bytes as f64 + added_bytes) / horizon_s;
        let overdue_s = if self.queue.is_empty() { 0.0 } else { self.get_overdue_s(now) };
        match (self.is_timed_out, self.delivered_bytes > 0 || overdue_s > 0.0) {
            (true, _) => 0.0,
            (false, true) => bytes_per_s.min(self.forecast_sender(overdue_s).bytes_per_s),
            (false, false) => bytes_per_s,
        }
    }

    /// Returns the requested bytes that keep the sender busy, even if its rate grows by `gain`.
    pub(super) fn get_pipeline_bytes(&self, gain: f64) -> f64 {
        // A holder's session restarts from its initial window after a pause.
        let is_warm = self.path.is_persistent && self.path.is_server() && self.delivered_bytes == 0;
        let speedup = self.path.bytes_per_s as f64 / self.estimator.get_bytes_per_s();
        self.estimator.get_pipeline_bytes(gain) * if is_warm { speedup.max(1.0) } else { 1.0 }
    }

    pub(super) fn record_request(
        &mut self,
        now: Timestamp,
        units: &mut Units,
        unit_index: usize,
        is_optional: bool,
    ) {
        let byte_count = units[unit_index].get_byte_count();
        units.add_request(unit_index, self.path.role != PathRole::Direct);
        self.queued_bytes += u64::from(byte_count);
        self.first_request_at.get_or_insert(now);
        self.queue.push_back(UnitRequest { unit_index, byte_count, sent_at: now, is_optional });
        if self.queue.len() == 1 {
            self.record_progress(now);
        }
    }

    /// A push arrives as if it had been requested a round trip earlier.
    pub(super) fn record_opening(&mut self, now: Timestamp) {
        if self.path.expected_open_at.take().is_some() {
            self.path.start_delay = Duration::ZERO;
            let sent_at = Timestamp(now.0.saturating_sub(self.path.rtt.as_micros() as u64));
            self.queue.iter_mut().for_each(|request| request.sent_at = sent_at);
            self.record_progress(now);
        }
    }

    /// Returns what is left of `Path::start_delay`.
    fn get_start_delay(&self, now: Timestamp) -> Duration {
        self.first_request_at.unwrap_or(now) + self.path.start_delay - now
    }

    /// Excludes the start's share of the time until the first delivery from all measurements.
    fn end_start_delay(&mut self, now: Timestamp) {
        let delay = std::mem::take(&mut self.path.start_delay);
        let Some(requested_at) = self.first_request_at.filter(|_| !delay.is_zero()) else { return };
        let share = delay.div_duration_f64(delay + self.path.rtt);
        let started_at = requested_at + (now - requested_at).mul_f64(share).min(delay);
        self.progress_at = self.progress_at.max(started_at);
        self.queue.iter_mut().for_each(|request| request.sent_at = request.sent_at.max(started_at));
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
        self.end_start_delay(now);
        let Some(position) = self.find_request(unit_index) else {
            if let Some(remaining_bytes) = self.canceled_bytes.checked_sub(byte_count as u64) {
                self.canceled_bytes = remaining_bytes;
                self.record_progress(now);
            }
            return None;
        };
        let request = self.queue[position];
        // A push starts a round trip before its fetch.
        let lead = if self.is_pushed && request.sent_at == self.added_at {
            self.path.rtt
        } else {
            Duration::ZERO
        };
        let latency = now - request.sent_at + lead;
        self.estimator.record_delivery(byte_count as f64, latency, now - self.progress_at);
        if !units[unit_index].is_missing() {
            // A unit that was overtaken waits for a slower source of the server, so it is expected last.
            self.queue.rotate_left(position);
            self.queue.pop_front();
            self.queued_bytes -= u64::from(request.byte_count);
            units.remove_request(unit_index);
        }
        self.record_progress(now);
        Some(request.sent_at)
    }

    fn find_request(&self, unit_index: usize) -> Option<usize> {
        self.queue.iter().position(|request| request.unit_index == unit_index)
    }

    /// Returns whether it removed a request for the unit. A silent path keeps its last request, without
    /// which it would count as idle, and its peer would not be reported.
    pub(super) fn remove_request(&mut self, units: &mut Units, unit_index: usize) -> bool {
        let is_silent =
            self.is_timed_out || (self.path.peer.is_some() && self.delivered_bytes == 0);
        let position = self.find_request(unit_index).filter(|_| !is_silent || self.queue.len() > 1);
        let Some(request) = position.and_then(|position| self.queue.remove(position)) else {
            return false;
        };
        self.queued_bytes -= u64::from(request.byte_count);
        self.canceled_bytes += u64::from(request.byte_count);
        units.remove_request(unit_index);
        true
    }

    pub(super) fn clear_queue(&mut self, units: &mut Units) {
        self.queue.drain(..).for_each(|request| units.remove_request(request.unit_index));
        (self.queued_bytes, self.is_timed_out) = (0, false);
    }

    /// Removes the requests that a `Busy` reply refers to: the optional ones, or else all.
    pub(super) fn remove_refused(&mut self, units: &mut Units) {
        let has_optional = self.queue.iter().any(|request| request.is_optional);
        self.queue.retain(|request| {
            let is_kept = has_optional && !request.is_optional;
            if !is_kept {
                self.queued_bytes -= u64::from(request.byte_count);
                units.remove_request(request.unit_index);
            }
            is_kept
        });
        self.is_timed_out &= !self.queue.is_empty();
    }

    fn record_progress(&mut self, now: Timestamp) {
        (self.progress_at, self.is_timed_out, self.interleaved_bytes) = (now, false, 0.0);
        if let Some(next) = self.queue.front() {
            let forecast = self.forecast_sender(0.0);
            let waited_s = (now - next.sent_at).as_secs_f64();
            let expected_s = (self.estimator.rtt_s - waited_s).max(0.0)
                + forecast.predict_arrival_s(next.byte_count.into());
            self.expected_at =
                now + self.get_start_delay(now) + Duration::from_secs_f64(expected_s);
        }
    }

    /// `byte_count` bytes may be sharing `link`, which has completed no slice since `busy_at`. Once it
    /// could have carried them, it no longer explains a pause.
    pub(super) fn update_downlink_wait(
        &mut self,
        link: DownlinkLoad,
        byte_count: f64,
        busy_at: Timestamp,
    ) {
        self.interleaved_bytes = self.interleaved_bytes.max(byte_count);
        let max_wait = busy_at + link.get_transfer_duration(byte_count) - self.expected_at;
        self.downlink_wait = link.get_transfer_duration(self.interleaved_bytes).min(max_wait);
    }

    /// Applies the probe timeout: the next unit is late by its expected time or by the two round
    /// trips of a retransmission, by its wait at the downlink, and by `tolerance`.
    ///
    /// A holder's channel that stops while all other paths are done has usually lost its last packets,
    /// and waits for SCTP's timer. It gets no such allowance after `fetch_silence` of a round trip.
    pub(super) fn check_probe_timeout(
        &mut self,
        now: Timestamp,
        fetch_silence: Duration,
        tolerance: Duration,
    ) {
        let late_at = self.expected_at + self.downlink_wait + tolerance;
        if !self.queue.is_empty() && self.held_until.max(late_at) < now {
            let rtt = Duration::from_secs_f64(self.estimator.rtt_s);
            let is_tail_loss = self.path.is_channel()
                && self.path.origin == ReadOrigin::Store
                && self.delivered_bytes > 0
                && fetch_silence > rtt + tolerance;
            self.is_timed_out |=
                is_tail_loss || late_at + (self.expected_at - self.progress_at).max(2 * rtt) < now;
        }
    }

    fn forecast_sender(&self, overdue_s: f64) -> Forecast {
        self.estimator.create_forecast(self.path.bytes_per_s, self.path.is_channel(), overdue_s)
    }

    /// The longer a handshake or a unit is overdue, the later it is expected.
    pub(super) fn create_forecast(&self, now: Timestamp) -> Forecast {
        let rtt_s = self.estimator.rtt_s;
        let Some(next) = self.queue.front() else {
            let open_s = self.path.expected_open_at.map_or(0.0, |expected| {
                (expected - now).as_secs_f64().max(rtt_s / 2.0 + (now - expected).as_secs_f64())
            });
            let forecast = self.forecast_sender(0.0);
            return Forecast {
                start_s: open_s + self.get_start_delay(now).as_secs_f64() + rtt_s,
                ..forecast
            };
        };
        let overdue_s = self.get_overdue_s(now);
        let forecast = self.forecast_sender(overdue_s);
        // A longer pause is usually a retransmission timeout, which lasts several round trips.
        let remaining_s =
            (self.expected_at - now).max(now - self.expected_at).as_secs_f64() + 2.0 * overdue_s;
        let start_s = remaining_s - forecast.predict_arrival_s(next.byte_count.into());
        Forecast { start_s, ..forecast }
    }
}
