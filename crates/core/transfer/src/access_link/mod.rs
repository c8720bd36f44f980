//! Keeps a tab's repair traffic from filling the queues of its household's access link.
//!
//! While the tab transfers data, it sends echoes to its routers in turn. Their delays drive one
//! [`RateController`] for each direction (journal/household-yield.md), and the
//! [`RelayWindow`]. A client only measures the queue of its downlink.

mod controller;
mod delay;
mod relay_window;
#[cfg(test)]
mod tests;

use std::time::Duration;

use blindcast_protocol::{ConnectionId, EgressRate, Priority, Timestamp, transfer::EchoReply};

use self::{
    controller::{RateController, SATURATION_RATIO},
    delay::DelayEstimator,
    relay_window::RelayWindow,
};
use crate::fetch::RequestLimits;

/// The downlink's controller sets a window. Its rates are outstanding bytes over this many seconds.
const WINDOW_DURATION_S: f64 = 0.1;

/// A window that is full for this long has grown to the capacity of the link.
const MIN_SATURATION_DURATION: Duration = Duration::from_secs(3);

/// A received rate that rises by this factor within that time shows spare capacity.
const MIN_GAIN_RATIO: f64 = 1.08;

/// Seconds over which the received rate is averaged.
const AVERAGING_DURATION_S: f64 = 1.0;

/// Seconds over which the readers' demand is averaged. A new copy shows within its first measurement.
const DEMAND_AVERAGING_DURATION_S: f64 = 0.5;

/// Share of repair's rate beyond which further channels gain urgent copies less than they cost.
const MAX_URGENT_SHARE: f64 = 0.6;

/// Share of the uplink at which viewers are served. The rest keeps the modem's queue empty, which
/// would otherwise delay the handshakes of seeks.
const PACED_UPLINK_SHARE: f64 = 0.92;

/// A browser's data channels together send about 10 MB/s of payload, although its sessions measure the whole
/// uplink. Faster pacing would queue seeks behind playback inside the browser (journal/browser-pacing.md).
const MAX_BROWSER_BYTES_PER_S: f64 = 9.8e6;

/// How far seeks run ahead of the paced rate. That fits in a modem's queue, whose overflow would
/// cost a seek a retransmission timeout (journal/uplink-pacing.md).
const SEEK_LEAD: Duration = Duration::from_millis(25);

/// Share of repair's uplink rate that the acknowledgements of its downloads may take while it
/// yields, and their share of a volunteer's upload limit.
const MAX_ACKNOWLEDGEMENT_SHARE: f64 = 0.5;

/// Time after which an unanswered echo is followed by the next.
const ECHO_TIMEOUT: Duration = Duration::from_secs(2);

/// Time from the start of a transfer to the first echo.
const FIRST_ECHO_DELAY: Duration = Duration::from_millis(200);

/// Seconds of queue from which a client's downlink is the bottleneck of its fetches.
pub(crate) const CONGESTED_QUEUE_S: f64 = 0.02;

/// A volunteer's limits in bytes per second, which apply to every priority but control messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimits {
    pub upload_bytes_per_s: Option<u64>,
    pub download_bytes_per_s: Option<u64>,
}

impl RateLimits {
    /// Returns the limit on repair's downloads. Their acknowledgements are charged to
    /// `upload_bytes_per_s` and cannot wait, so a faster download would leave none of it to reads.
    pub fn get_repair_download_bytes_per_s(&self) -> Option<u64> {
        let acknowledged = self.upload_bytes_per_s.map(|rate| compute_download_rate(rate as f64));
        acknowledged.into_iter().chain(self.download_bytes_per_s).min()
    }
}

/// Returns the bytes per second whose acknowledgements take their share of `uplink_bytes_per_s`.
fn compute_download_rate(uplink_bytes_per_s: f64) -> u64 {
    let ratio = EgressRate::BYTES_PER_ACKNOWLEDGEMENT_BYTE as f64;
    (MAX_ACKNOWLEDGEMENT_SHARE * uplink_bytes_per_s * ratio) as u64
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counters {
    pub(crate) sent_bytes: u64,
    pub(crate) received_bytes: u64,
    /// The integral of repair's outstanding bytes over time, in byte-seconds.
    pub(crate) window_occupancy: f64,
    /// Whether a relayed request waits for its window now.
    pub(crate) is_relay_window_full: bool,
}

#[derive(Debug, Default)]
pub(crate) struct AccessLink {
    pub(crate) limits: RateLimits,
    pub(crate) is_browser: bool,
    /// Of the uplink and of the downlink. `None` in a client, and until a tab's first measurement.
    controllers: Option<[RateController; 2]>,
    relay_window: RelayWindow,
    /// By session, the one with the latest reply first.
    delays: Vec<(ConnectionId, DelayEstimator)>,
    /// The start of the current interval, or `None` while the node is idle.
    interval_start: Option<(Timestamp, Counters)>,
    has_transfer: bool,
    received_bytes_per_s: f64,
    /// The received rate when the window became full, or at its latest gain since.
    plateau_bytes_per_s: f64,
    /// The rate at which readers request bytes above `Priority::Bulk`, at the time of the latest read.
    urgent_demand: (f64, Timestamp),
    echo_at: Option<Timestamp>,
    /// The session and time of the latest echo.
    last_echo: Option<(ConnectionId, Timestamp)>,
}

impl AccessLink {
    /// The downlink of an access link is rarely slower than its uplink, so it starts there too.
    pub(crate) fn start(&mut self, uplink_bytes_per_s: u64) {
        let capacity = uplink_bytes_per_s as f64;
        self.controllers =
            Some([RateController::new(capacity), RateController::for_window(capacity)]);
    }

    pub(crate) fn get_uplink_bytes_per_s(&self) -> Option<u64> {
        self.controllers.as_ref().map(|[uplink, _]| uplink.capacity as u64)
    }

    pub(crate) fn is_uplink_saturated(&self) -> bool {
        self.interval_start.is_some()
            && self.controllers.as_ref().is_some_and(|[uplink, _]| {
                uplink.is_saturated
                    || self
                        .limits
                        .upload_bytes_per_s
                        .is_some_and(|limit| uplink.reaches(limit as f64))
            })
    }

    /// Returns whether urgent repair could take much of the uplink from `Priority::Bulk`.
    pub(crate) fn has_urgent_capacity(&self, now: Timestamp) -> bool {
        let repair_bytes_per_s = self.get_egress_rate().repair_bytes_per_s as f64;
        self.get_urgent_demand(now) < MAX_URGENT_SHARE * repair_bytes_per_s
    }

    fn get_urgent_demand(&self, now: Timestamp) -> f64 {
        let (bytes_per_s, time) = self.urgent_demand;
        bytes_per_s * (-(now - time).as_secs_f64() / DEMAND_AVERAGING_DURATION_S).exp()
    }

    /// Returns the queueing delay of the downlink that the latest echoes of all routers show.
    pub(crate) fn get_downlink_queue_s(&self) -> f64 {
        self.delays
            .iter()
            .map(|(_, delay)| delay.get_queues()[1].delay_s)
            .reduce(f64::min)
            .unwrap_or(0.0)
    }

    /// Returns the longest queueing delay of a session's downlink while the tab transfers data.
    pub(crate) fn get_session_queue_delay(&self) -> Duration {
        let delays = self.delays.iter().filter(|_| self.interval_start.is_some());
        let delays_s = delays.map(|(_, delay)| delay.get_queues()[1].delay_s);
        Duration::from_secs_f64(delays_s.fold(0.0, f64::max))
    }

    pub(crate) fn get_download_status(&self) -> DownloadStatus {
        let (Some([_, downlink]), Some((sampled_at, _))) = (&self.controllers, self.interval_start)
        else {
            let is_saturated =
                self.controllers.is_none() && self.get_downlink_queue_s() >= CONGESTED_QUEUE_S;
            return DownloadStatus { bytes_per_s: 0, is_saturated };
        };
        let limits = self.get_request_limits();
        let mut rates = [limits.total_bytes_per_s, limits.repair_bytes_per_s].into_iter().flatten();
        let is_limited =
            rates.any(|limit| self.received_bytes_per_s >= SATURATION_RATIO * limit as f64);
        let congested_at = self.relay_window.congested_at;
        let is_saturated = is_limited
            || downlink.full_duration >= MIN_SATURATION_DURATION
            || congested_at.is_some_and(|time| sampled_at - time < MIN_SATURATION_DURATION);
        DownloadStatus { bytes_per_s: self.received_bytes_per_s as u64, is_saturated }
    }

    /// Returns a lower bound of a tab's downlink rate.
    pub(crate) fn estimate_downlink_bytes_per_s(&self) -> Option<u64> {
        Some(self.get_uplink_bytes_per_s()?.max(self.received_bytes_per_s as u64))
    }

    pub(crate) fn get_egress_rate(&self) -> EgressRate {
        let (paced, repair) = self.controllers.as_ref().map_or(
            (EgressRate::UNLIMITED_BYTES_PER_S, EgressRate::UNLIMITED_BYTES_PER_S),
            |[uplink, _]| {
                let paced = PACED_UPLINK_SHARE * uplink.get_probed_capacity();
                let max_rate = if self.is_browser { MAX_BROWSER_BYTES_PER_S } else { f64::MAX };
                (uplink.limit.max(paced).min(max_rate) as u64, uplink.limit as u64)
            },
        );
        let rate = match self.limits.upload_bytes_per_s {
            Some(limit) => EgressRate::limit_all(limit.min(paced)),
            None => EgressRate {
                first_paced_priority: Priority::Prefill,
                max_lead: SEEK_LEAD,
                ..EgressRate::limit_all(paced)
            },
        };
        EgressRate { repair_bytes_per_s: repair.min(rate.wire_bytes_per_s), ..rate }
    }

    pub(crate) fn get_request_limits(&self) -> RequestLimits {
        let limits = RequestLimits {
            total_bytes_per_s: self.limits.download_bytes_per_s,
            ..RequestLimits::default()
        };
        let Some([uplink, downlink]) = &self.controllers else { return limits };
        let limit = self.limits.upload_bytes_per_s.map(|limit| limit as f64);
        let uplink_rates = uplink.is_yielding().then_some(uplink.limit).into_iter().chain(limit);
        RequestLimits {
            repair_bytes_per_s: uplink_rates.map(compute_download_rate).min(),
            repair_window_bytes: Some((downlink.limit * WINDOW_DURATION_S) as u64),
            relay_window_bytes: Some(self.relay_window.get_byte_count()),
            ..limits
        }
    }

    /// Records that the node sends or receives blocks.
    pub(crate) fn record_transfer(&mut self, now: Timestamp, counters: Counters) {
        self.has_transfer = true;
        if self.controllers.is_some() && self.interval_start.is_none() {
            self.interval_start = Some((now, counters));
            self.echo_at = Some(now + FIRST_ECHO_DELAY);
        }
    }

    /// Records that a reader has requested `byte_count` bytes from the node.
    pub(crate) fn record_read(&mut self, now: Timestamp, priority: Priority, byte_count: u64) {
        if priority < Priority::Bulk {
            let added_rate = byte_count as f64 / DEMAND_AVERAGING_DURATION_S;
            self.urgent_demand = (self.get_urgent_demand(now) + added_rate, now);
        }
        let Some([uplink, _]) = &mut self.controllers else { return };
        uplink.has_repair_read |= priority.is_repair();
        uplink.has_viewer_read |= !priority.is_repair();
        if priority <= Priority::Seek {
            uplink.seek_bytes += byte_count;
        }
    }

    /// Records that the node answers a read on `connection`, which may be a session.
    pub(crate) fn record_reader(&mut self, now: Timestamp, connection: ConnectionId) {
        let sessions = self.delays.iter_mut().filter(|(session, _)| *session == connection);
        sessions.for_each(|(_, delay)| delay.loaded_until = now + ECHO_TIMEOUT);
    }

    /// Returns the new ones of `sessions`. An echo on each measures its delay before any transfer.
    pub(crate) fn update_sessions(
        &mut self,
        now: Timestamp,
        mut sessions: Vec<ConnectionId>,
    ) -> Vec<ConnectionId> {
        self.delays.retain(|(connection, _)| sessions.contains(connection));
        sessions.retain(|session| self.delays.iter().all(|(connection, _)| connection != session));
        self.delays
            .extend(sessions.iter().map(|connection| (*connection, DelayEstimator::new(now))));
        sessions
    }

    /// Returns the session on which to send an echo.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) -> Option<ConnectionId> {
        self.echo_at.take_if(|echo_at| *echo_at <= now)?;
        let connections = self.delays.iter().map(|(connection, _)| *connection);
        let connection = connections
            .min_by_key(|connection| self.last_echo.is_some_and(|(last, _)| last == *connection));
        // At a low rate, one step of a probe can pass without a request or a frame.
        let is_probing = self.controllers.as_ref().is_some_and(|[uplink, _]| uplink.is_probing());
        let is_active =
            std::mem::take(&mut self.has_transfer) || self.is_uplink_saturated() || is_probing;
        let Some(connection) = connection.filter(|_| is_active) else {
            // The link may change while no transfer observes it.
            (self.interval_start, self.relay_window) = (None, RelayWindow::default());
            self.controllers.iter_mut().for_each(|[uplink, _]| uplink.reset_probes());
            return None;
        };
        (self.last_echo, self.echo_at) = (Some((connection, now)), Some(now + ECHO_TIMEOUT));
        Some(connection)
    }

    /// Returns whether the rates may have changed.
    pub(crate) fn handle_echo(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reply: EchoReply,
        counters: Counters,
    ) -> bool {
        let Some(index) = self.delays.iter().position(|(session, _)| *session == connection) else {
            return false;
        };
        self.delays.swap(0, index);
        self.delays[0].1.record_echo(now, reply.sent_at, reply.remote_time);
        let is_latest = self.last_echo == Some((connection, reply.sent_at));
        let (Some(controllers), Some(start), true) =
            (&mut self.controllers, &mut self.interval_start, is_latest)
        else {
            return false;
        };
        let (started_at, start) = std::mem::replace(start, (now, counters));
        let elapsed_s = (now - started_at).as_secs_f64();
        let received_bytes = (counters.received_bytes - start.received_bytes) as f64;
        self.received_bytes_per_s = (self.received_bytes_per_s * AVERAGING_DURATION_S
            + received_bytes)
            / (AVERAGING_DURATION_S + elapsed_s);
        if controllers[1].full_duration.is_zero()
            || self.received_bytes_per_s > MIN_GAIN_RATIO * self.plateau_bytes_per_s
        {
            self.plateau_bytes_per_s = self.received_bytes_per_s;
            controllers[1].full_duration = Duration::ZERO;
        }
        // An echo behind a slice may wait for the session's congestion window, and not for the link. Only
        // an idle session can show that the uplink is slower than its estimate.
        controllers[0].has_idle_session =
            self.delays.iter().any(|(_, delay)| delay.loaded_until <= now);
        let byte_counts = [
            counters.sent_bytes.saturating_sub(start.sent_bytes),
            ((counters.window_occupancy - start.window_occupancy) / WINDOW_DURATION_S) as u64,
        ];
        let intervals = controllers.iter_mut().enumerate().map(|(index, controller)| {
            let queues: Vec<_> =
                self.delays.iter().map(|(_, delay)| delay.get_queues()[index]).collect();
            controller.update(byte_counts[index], now - started_at, now - reply.sent_at, &queues)
        });
        let is_full = counters.is_relay_window_full;
        let interval = intervals.chain(is_full.then_some(RelayWindow::SAMPLE_INTERVAL)).min();
        self.echo_at = interval.map(|interval| now.max(reply.sent_at + interval));
        let (rtt, queue_delay) = (now - reply.sent_at, self.get_session_queue_delay());
        self.relay_window.update(now, rtt, queue_delay, self.received_bytes_per_s, is_full);
        true
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.echo_at
    }
}

/// The use of a tab's downlink in about the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DownloadStatus {
    pub bytes_per_s: u64,
    /// The link or a limit, and not the sources, bounds the rate, so more copies would gain nothing.
    pub is_saturated: bool,
}
