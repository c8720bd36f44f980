//! Starts the burst of a seek at the highest known bandwidth of a viewer's downlink.
//!
//! BBR leaves its startup only after three busy round trips without growth, which a seek is too short
//! for. Every seek would thus be sent at 2.9 times the known bandwidth (journal/router-sockets.md).
//! After its startup, BBR would instead keep a low bandwidth that it measured beside other connections.

use std::{os::fd::AsFd, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::socket::{
    ESTIMATE_INTERVAL_LENGTH, MIN_FAST_BYTES_PER_S, PROBE_GAIN, is_restart_due,
};

/// Growth of the bandwidth that shows spare capacity, and the round trips for which it lifts the limit.
const MIN_GROWTH_RATIO: f64 = 1.08;
const GROWTH_RTT_COUNT: u32 = 2;

/// Bytes per round trip that are allowed until a restart, because a session's small messages measure nothing.
const MIN_FLIGHT_LENGTH: f64 = 64.0 * 1024.0;

/// A burst is unlimited until it would queue for this long at the highest bandwidth so far. That is only a lower
/// bound of the link's, because BBR measures no more than one burst per round trip.
const MAX_QUEUE_S: f64 = 0.03;

/// Written bytes that are assumed to be still in the socket.
const UNSENT_LENGTH: f64 = 64.0 * 1024.0;

#[derive(Clone, Copy, Debug)]
struct PathEstimate {
    bytes_per_s: f64,
    rtt: Duration,
}

/// The state of one TCP socket. It has no effect unless the socket uses Linux's BBR.
#[derive(Debug, Default)]
pub(crate) struct PacingLimit {
    written_length: usize,
    written_at: Timestamp,
    /// The latest reading, unless BBR has been restarted since.
    estimate: Option<PathEstimate>,
    /// The written bytes that a link of `peak_bytes_per_s` had not delivered at `written_at`.
    backlog_length: f64,
    peak_bytes_per_s: f64,
    is_restarted: bool,
    /// The bandwidth at the latest growth.
    base_bytes_per_s: f64,
    updated_at: Timestamp,
    unlimited_until: Timestamp,
    limit_bytes_per_s: Option<u32>,
    applied_bytes_per_s: Option<u32>,
}

impl PacingLimit {
    /// Returns the highest bandwidth that the kernel has estimated.
    pub(crate) fn get_peak_bytes_per_s(&self) -> Option<f64> {
        (self.peak_bytes_per_s > 0.0).then_some(self.peak_bytes_per_s)
    }

    /// Call it after each write of `length` bytes to `socket`.
    pub(crate) fn record_write(&mut self, socket: &impl AsFd, length: usize) {
        let now = crate::get_time();
        #[cfg(target_os = "linux")]
        if self.is_restart_due(now) && linux::count_queued_bytes(socket.as_fd()) <= length {
            (self.estimate, self.is_restarted) = (None, true);
            self.limit_bytes_per_s = Some((PROBE_GAIN * self.peak_bytes_per_s) as u32);
            self.apply_limit(socket, self.limit_bytes_per_s);
            // The kernel initializes only an algorithm that differs from the current one.
            socket2::SockRef::from(socket).set_tcp_congestion(b"reno").ok();
            crate::select_congestion_control(socket).ok();
        }
        let is_queuing = self.update_backlog(now, length);
        self.written_length += length;
        if self.written_length >= ESTIMATE_INTERVAL_LENGTH {
            self.written_length = 0;
            #[cfg(target_os = "linux")]
            if let Some(estimate) = linux::read_estimate(socket.as_fd()) {
                self.limit_bytes_per_s = self.update_limit(now, estimate);
            }
        }
        // BBR raises its rate at an acknowledgement, such as that of the reply that precedes a push.
        self.apply_limit(socket, self.limit_bytes_per_s.filter(|_| is_queuing));
    }

    fn apply_limit(&mut self, socket: &impl AsFd, bytes_per_s: Option<u32>) {
        if std::mem::replace(&mut self.applied_bytes_per_s, bytes_per_s) != bytes_per_s {
            #[cfg(target_os = "linux")]
            linux::set_max_pacing_rate(socket.as_fd(), bytes_per_s.unwrap_or(u32::MAX));
        }
    }

    /// Returns whether the bytes written so far may fill the link's queue. On a slow link one frame does.
    fn update_backlog(&mut self, now: Timestamp, length: usize) -> bool {
        let idle_s = (now - std::mem::replace(&mut self.written_at, now)).as_secs_f64();
        self.backlog_length =
            (self.backlog_length - self.peak_bytes_per_s * idle_s).max(0.0) + length as f64;
        self.peak_bytes_per_s < MIN_FAST_BYTES_PER_S
            || self.backlog_length > UNSENT_LENGTH + self.peak_bytes_per_s * MAX_QUEUE_S
    }

    fn is_restart_due(&self, now: Timestamp) -> bool {
        self.estimate.is_some_and(|PathEstimate { bytes_per_s, rtt }| {
            is_restart_due(bytes_per_s / self.peak_bytes_per_s, now - self.written_at, rtt)
        })
    }

    /// Returns the limit in bytes per second, or `None` while the bandwidth grows.
    fn update_limit(&mut self, now: Timestamp, estimate: PathEstimate) -> Option<u32> {
        self.estimate = Some(estimate);
        let growth_duration = GROWTH_RTT_COUNT * estimate.rtt;
        // Growth that is first seen after a pause belongs to the previous burst.
        let is_sending = now - std::mem::replace(&mut self.updated_at, now) <= growth_duration;
        self.peak_bytes_per_s = self.peak_bytes_per_s.max(estimate.bytes_per_s);
        if !is_sending {
            self.base_bytes_per_s = self.peak_bytes_per_s;
        } else if self.peak_bytes_per_s >= MIN_GROWTH_RATIO * self.base_bytes_per_s {
            self.base_bytes_per_s = self.peak_bytes_per_s;
            self.unlimited_until = now + growth_duration;
        }
        let min_length = if self.is_restarted { 0.0 } else { MIN_FLIGHT_LENGTH };
        let min_bytes_per_s = min_length / estimate.rtt.as_secs_f64();
        (self.unlimited_until <= now)
            .then_some((PROBE_GAIN * self.peak_bytes_per_s).max(min_bytes_per_s) as u32)
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "socket2 lacks TCP_CC_INFO, SO_MAX_PACING_RATE and SIOCOUTQ")]
mod linux {
    use std::{
        os::fd::{AsRawFd, BorrowedFd},
        time::Duration,
    };

    use super::PathEstimate;

    pub(super) fn read_estimate(socket: BorrowedFd) -> Option<PathEstimate> {
        // `struct tcp_bbr_info`. That of every other algorithm is shorter.
        let mut fields = [0u32; 5];
        let mut length = size_of_val(&fields) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes to `fields`.
        let status = unsafe {
            libc::getsockopt(
                socket.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_CC_INFO,
                fields.as_mut_ptr().cast(),
                &raw mut length,
            )
        };
        let [bandwidth_low, bandwidth_high, rtt_us, ..] = fields;
        (status == 0 && length as usize == size_of_val(&fields)).then(|| PathEstimate {
            bytes_per_s: (u64::from(bandwidth_high) << 32 | u64::from(bandwidth_low)) as f64,
            rtt: Duration::from_micros(rtt_us.into()),
        })
    }

    /// Returns the bytes that are unsent or unacknowledged, or `usize::MAX` after an error.
    pub(super) fn count_queued_bytes(socket: BorrowedFd) -> usize {
        let mut byte_count: libc::c_int = -1;
        // SAFETY: the kernel writes one `c_int`. `SIOCOUTQ` has the value of `TIOCOUTQ`.
        unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
        byte_count.try_into().unwrap_or(usize::MAX)
    }

    /// A failure leaves the socket unlimited, which costs only latency.
    pub(super) fn set_max_pacing_rate(socket: BorrowedFd, bytes_per_s: u32) {
        // SAFETY: the pointer and the length describe `bytes_per_s`.
        unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MAX_PACING_RATE,
                (&raw const bytes_per_s).cast(),
                size_of::<u32>() as libc::socklen_t,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after each pair of a time in ms and a bandwidth, at an RTT of 64 ms.
    fn list_limits<const N: usize>(samples: [(u64, f64); N]) -> [Option<u32>; N] {
        let (mut limit, rtt) = (PacingLimit::default(), Duration::from_millis(64));
        samples.map(|(time_ms, bytes_per_s)| {
            limit.update_limit(Timestamp(1000 * time_ms), PathEstimate { bytes_per_s, rtt })
        })
    }

    #[test]
    fn first_burst_is_unlimited_until_its_bandwidth_stops_growing() {
        let limits = list_limits([(1000, 1e4), (1100, 1e6), (1200, 4e6), (1300, 4e6), (1400, 4e6)]);
        assert_eq!(limits, [Some(1_024_000), None, None, None, Some(4_500_000)]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn idle_socket_restarts_bbr_only_after_its_bandwidth_has_fallen() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let restarts = [0.9e6, 0.5e6].map(|bytes_per_s| {
            let (mut limit, rtt) = (PacingLimit::default(), Duration::ZERO);
            for bytes_per_s in [1e6, bytes_per_s] {
                limit.update_limit(Timestamp(0), PathEstimate { bytes_per_s, rtt });
            }
            limit.record_write(&stream, 0);
            limit.estimate.is_none()
        });
        assert_eq!(restarts, [false, true]);
    }

    #[test]
    fn burst_is_limited_only_while_it_would_fill_the_queue() {
        let mut limit = PacingLimit { peak_bytes_per_s: 2.5e6, ..PacingLimit::default() };
        let writes = [(1000, 100_000), (1010, 60_000), (1020, 60_000), (1200, 4000)];
        let results =
            writes.map(|(time_ms, length)| limit.update_backlog(Timestamp(1000 * time_ms), length));
        assert_eq!(results, [false, false, true, false]);
    }

    #[test]
    fn later_burst_starts_near_the_peak_bandwidth_and_is_released_by_growth() {
        let limits = list_limits([(1000, 1e6), (5000, 4e6), (9000, 2e6), (9100, 4e6), (9200, 5e6)]);
        assert_eq!(limits[1..], [Some(4_500_000), Some(4_500_000), Some(4_500_000), None]);
    }
}
