//! Measurement of a tab's round-trip time, and the first one of its uplink. The tab reports later
//! estimates itself.
//!
//! The tab sends bursts of padding, larger each time, until two have lasted long enough. A burst's
//! rate is the lower of two estimates that overstate the uplink for different reasons: bytes over
//! the time since the request, less a round trip that may be overstated, and bytes over the time
//! since the first message, which may have been delayed. On a long path, slow start and
//! retransmissions lower both, but most messages still arrive at the spacing of the uplink. The
//! highest of these rates is the result.

use std::time::Duration;

use blindcast_protocol::{
    Timestamp,
    signal::BYTES_PER_KBIT,
    storage::{Connectivity, GatewayMessage, MAX_PADDING_LENGTH, PADDING_MESSAGE_COUNT, TabStatus},
};
use blindcast_router_directory::{Scope, TabSession};

/// Messages that arrive closer together were probably read from the socket at once.
const MIN_GAP_DURATION: Duration = Duration::from_millis(1);

/// Bursts that are repeated because they waited in a queue. A standing queue delays every burst.
const MAX_QUEUED_BURST_COUNT: u32 = 2;

/// Bytes of a measurement's first burst, which suffice for a slow uplink.
const FIRST_BURST_LENGTH: u32 = 256 << 10;

/// The same for a tab with packs, whose seeks wait behind the padding.
const HOLDER_BURST_LENGTH: u32 = 64 << 10;

/// Duration from which a burst is long enough.
const MIN_BURST_DURATION: Duration = Duration::from_millis(120);

/// Bursts of at least `MIN_BURST_DURATION` per measurement.
const LONG_BURST_COUNT: u32 = 2;

/// A burst is sized for this multiple of `MIN_BURST_DURATION`, because earlier ones understate the
/// rate.
const BURST_MARGIN_FACTOR: f64 = 1.5;

/// A tab that does not finish a burst in this time gets the rate of what it has sent.
const BURST_TIMEOUT: Duration = Duration::from_secs(8);

/// A tab counts with this rate toward the limit of concurrent measurements until its burst shows a
/// lower one.
const ASSUMED_KBIT_S: u32 = 40_000;

/// The uplink of a tab that declines its first burst, until the tab reports its own estimate.
const UNMEASURED_KBIT_S: u32 = 1000;

/// Longest time between updates of a tab's round-trip time.
const MAX_RTT_INTERVAL: Duration = Duration::from_secs(360);

/// Time for which a new tab that has not tested data channels gets no order.
const CONNECTIVITY_TEST_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Default)]
struct Burst {
    length: u32,
    requested_at: Timestamp,
    received_at: [Timestamp; PADDING_MESSAGE_COUNT as usize],
    received_count: u32,
    /// Results of this burst and the earlier ones.
    max_kbit_s: u32,
    long_burst_count: u32,
    queued_burst_count: u32,
}

impl Burst {
    /// Returns the rate since the first message. Those that arrived together with it were sent earlier,
    /// so they count only if there is no other.
    fn compute_arrival_kbit_s(&self) -> u32 {
        let times = &self.received_at[..self.received_count as usize];
        let later_index = times.iter().position(|time| *time - times[0] >= MIN_GAP_DURATION);
        let (first_index, last_index) = (later_index.unwrap_or(1) - 1, times.len() - 1);
        let byte_count = self.length / PADDING_MESSAGE_COUNT * (last_index - first_index) as u32;
        compute_rate(byte_count, times[last_index] - times[first_index])
    }

    /// Returns the rate that the median gap between messages shows, if a third of the gaps agree.
    fn compute_spacing_kbit_s(&self) -> Option<u32> {
        let mut gaps: Vec<_> = self.received_at.windows(2).map(|pair| pair[1] - pair[0]).collect();
        gaps.retain(|gap| *gap >= MIN_GAP_DURATION);
        gaps.sort_unstable();
        let median = *gaps.get(gaps.len() / 2)?;
        let agreeing_count = gaps.iter().filter(|gap| gap.abs_diff(median) <= median / 10).count();
        (agreeing_count >= self.received_at.len() / 3)
            .then(|| compute_rate(self.length / PADDING_MESSAGE_COUNT, median))
    }
}

pub struct Measurement {
    session: TabSession,
    uplink_kbit_s: Option<u32>,
    rtt_ms: u16,
    burst: Option<Box<Burst>>,
    registered_at: Timestamp,
    next_rtt_update: Timestamp,
    test_deadline: Option<Timestamp>,
}

impl Measurement {
    pub fn new(
        scope: &Scope,
        session: TabSession,
        uplink_kbit_s: Option<u32>,
        rtt_ms: u16,
    ) -> Self {
        Self {
            session,
            uplink_kbit_s,
            rtt_ms,
            burst: None,
            registered_at: scope.now,
            next_rtt_update: scope.now,
            // The first tab has no peer to test against.
            test_deadline: (scope.directory.get_tab_count() > 0)
                .then(|| scope.now + CONNECTIVITY_TEST_TIMEOUT),
        }
    }

    pub fn get_uplink_kbit_s(&self) -> Option<u32> {
        self.uplink_kbit_s
    }

    pub fn get_rtt_ms(&self) -> u16 {
        self.rtt_ms
    }

    pub fn is_complete(&self, connectivity: Connectivity) -> bool {
        self.uplink_kbit_s.is_some()
            && (self.test_deadline.is_none() || connectivity != Connectivity::Untested)
    }

    pub fn is_due(&self, now: Timestamp) -> bool {
        self.burst.is_some() || self.test_deadline.is_some() || self.next_rtt_update <= now
    }

    pub fn set_uplink(&mut self, kbit_s: u32) {
        (self.burst, self.uplink_kbit_s) = (None, Some(kbit_s.max(1)));
    }

    pub fn handle_timeouts(&mut self, scope: &mut Scope) {
        let now = scope.now;
        if let Some(rtt) = self.get_session_rtt(scope) {
            let rtt_ms = rtt.as_millis().min(u16::MAX.into()) as u16;
            if rtt_ms.abs_diff(self.rtt_ms) > self.rtt_ms / 4 {
                self.rtt_ms = rtt_ms;
            }
            // Early samples include the queue that the first burst and the first copies cause.
            self.next_rtt_update = now + (now - self.registered_at).min(MAX_RTT_INTERVAL);
        }
        self.test_deadline.take_if(|deadline| *deadline <= now);
        if let Some(burst) = self.burst.take_if(|burst| now - burst.requested_at >= BURST_TIMEOUT) {
            let byte_count = burst.length / PADDING_MESSAGE_COUNT * burst.received_count.max(1);
            let kbit_s = compute_rate(byte_count, now - burst.requested_at);
            self.finish_measurement(scope, kbit_s.max(burst.max_kbit_s));
        }
    }

    /// Requests the first burst if `allows_start`. Returns the kbit/s that the current one may take.
    pub fn supervise_burst(
        &mut self,
        scope: &mut Scope,
        allows_start: bool,
        status: &TabStatus,
    ) -> Option<u32> {
        if allows_start && self.uplink_kbit_s.is_none() && self.burst.is_none() {
            let has_packs = status.capacity.free_bytes < status.quota_bytes;
            let length = if has_packs { HOLDER_BURST_LENGTH } else { FIRST_BURST_LENGTH };
            self.request_burst(scope, Burst { length, ..Burst::default() });
        }
        let burst = self.burst.as_ref()?;
        let byte_count = burst.length / PADDING_MESSAGE_COUNT * (burst.received_count + 1);
        // The factor allows for the round trip and slow start in the elapsed time.
        let kbit_s = compute_rate(3 * byte_count, scope.now - burst.requested_at);
        Some(kbit_s.max(burst.max_kbit_s).min(ASSUMED_KBIT_S))
    }

    pub fn handle_padding(&mut self, scope: &mut Scope, length: usize) {
        let rtt = self.get_session_rtt(scope).unwrap_or_default();
        let Some(burst) = self.burst.as_deref_mut() else { return };
        let message_length = burst.length / PADDING_MESSAGE_COUNT;
        if length != message_length as usize {
            return;
        }
        burst.received_at[burst.received_count as usize] = scope.now;
        burst.received_count += 1;
        // The second term limits the effect of an overstated round-trip time.
        let elapsed = scope.now - burst.requested_at;
        let duration = elapsed.saturating_sub(rtt).max(elapsed / 3);
        if burst.received_count >= PADDING_MESSAGE_COUNT / 2 {
            let byte_count = message_length * burst.received_count;
            let kbit_s = compute_rate(byte_count, duration).min(burst.compute_arrival_kbit_s());
            burst.max_kbit_s = burst.max_kbit_s.max(kbit_s);
        }
        if burst.received_count < PADDING_MESSAGE_COUNT {
            return;
        }
        burst.max_kbit_s = burst.max_kbit_s.max(burst.compute_spacing_kbit_s().unwrap_or(0));
        let min_duration = MIN_BURST_DURATION.max(2 * rtt);
        // A burst that mostly waited behind earlier traffic has measured that queue, and not the uplink.
        let is_queued = 2 * (burst.received_at[0] - burst.requested_at) > elapsed;
        if duration >= min_duration
            && is_queued
            && burst.queued_burst_count < MAX_QUEUED_BURST_COUNT
        {
            burst.queued_burst_count += 1;
        } else if duration >= min_duration || burst.length == MAX_PADDING_LENGTH {
            burst.long_burst_count += 1;
        }
        let burst = *burst;
        if burst.long_burst_count >= LONG_BURST_COUNT {
            return self.finish_measurement(scope, burst.max_kbit_s);
        }
        let bytes_per_s = f64::from(burst.max_kbit_s) * BYTES_PER_KBIT as f64;
        let length = (bytes_per_s * BURST_MARGIN_FACTOR * min_duration.as_secs_f64()) as u32;
        let length = length.max(burst.length + burst.length / 8).min(MAX_PADDING_LENGTH);
        self.request_burst(scope, Burst { length, ..burst });
    }

    /// Ends the measurement with the result of the earlier bursts.
    pub fn handle_decline(&mut self, scope: &mut Scope) {
        if let Some(Burst { max_kbit_s, .. }) = self.burst.as_deref().copied() {
            self.finish_measurement(
                scope,
                if max_kbit_s == 0 { UNMEASURED_KBIT_S } else { max_kbit_s },
            );
        }
    }

    fn get_session_rtt(&self, scope: &Scope) -> Option<Duration> {
        scope.network.get_session(self.session.connection)?.rtt
    }

    fn request_burst(&mut self, scope: &mut Scope, burst: Burst) {
        self.burst = Some(Box::new(Burst { requested_at: scope.now, received_count: 0, ..burst }));
        scope.send_to_tab(self.session, GatewayMessage::MeasureUplink { length: burst.length });
    }

    fn finish_measurement(&mut self, scope: &mut Scope, kbit_s: u32) {
        tracing::debug!(peer = ?self.session.peer, kbit_s, "measured an uplink");
        scope.send_to_tab(self.session, GatewayMessage::UplinkMeasured { kbit_s });
        self.set_uplink(kbit_s);
    }
}

/// Returns kbit/s, at least 1.
fn compute_rate(byte_count: u32, duration: Duration) -> u32 {
    (u128::from(byte_count) * 8000 / duration.as_micros().max(1)).clamp(1, u32::MAX.into()) as u32
}
