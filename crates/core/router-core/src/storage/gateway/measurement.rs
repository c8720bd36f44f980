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

use blindcast_format::PeerId;
use blindcast_protocol::{
    Timestamp,
    signal::BYTES_PER_KBIT,
    storage::{Connectivity, GatewayMessage, MAX_PADDING_LENGTH, PADDING_MESSAGE_COUNT},
};

use super::Gateway;
use crate::storage::Scope;

/// Bytes, which suffice for a slow uplink.
const FIRST_BURST_LENGTH: u32 = 256 << 10;

/// Bytes for a tab with packs that may be slow. Its seeks wait behind the padding.
const SHORT_FIRST_BURST_LENGTH: u32 = 64 << 10;
const MAX_SLOW_KBIT_S: u32 = 8_000;

/// Duration from which a burst is long enough, and the number of such bursts.
const MIN_BURST_DURATION: Duration = Duration::from_millis(120);
const LONG_BURST_COUNT: u32 = 2;

/// A burst is sized for this multiple of that duration, because earlier ones understate the rate.
const BURST_MARGIN_FACTOR: f64 = 1.5;

/// Messages that arrive closer together were probably read from the socket at once.
const MIN_GAP_DURATION: Duration = Duration::from_millis(1);

/// A tab that does not finish a burst in this time gets the rate of what it has sent.
const BURST_TIMEOUT: Duration = Duration::from_secs(8);

/// Limits on concurrent measurements, which bound their share of the router's ingress. A tab counts
/// with the assumed rate until its burst shows a lower one, so slow tabs do not block the queue.
const MAX_MEASUREMENT_COUNT: usize = 128;
const MAX_MEASURED_KBIT_S: u32 = 480_000;
const ASSUMED_KBIT_S: u32 = 40_000;

/// Longest time between updates of a tab's round-trip time.
const MAX_RTT_UPDATE_INTERVAL: Duration = Duration::from_secs(360);

/// Time after its registration for which a tab that has not tested data channels gets no order.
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
}

impl Burst {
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

    fn estimate_kbit_s(&self, now: Timestamp) -> u32 {
        let byte_count = self.length / PADDING_MESSAGE_COUNT * (self.received_count + 1);
        // The factor allows for the round trip and slow start in the elapsed time.
        compute_rate(3 * byte_count, now - self.requested_at)
            .max(self.max_kbit_s)
            .min(ASSUMED_KBIT_S)
    }
}

pub(super) struct Measurement {
    pub(super) uplink_kbit_s: Option<u32>,
    pub(super) rtt_ms: u16,
    burst: Option<Burst>,
    needs_burst: bool,
    next_rtt_update: Timestamp,
    test_deadline: Option<Timestamp>,
}

impl Measurement {
    pub(super) fn new(scope: &mut Scope, uplink_kbit_s: Option<u32>, rtt_ms: u16) -> Self {
        Self {
            uplink_kbit_s,
            rtt_ms,
            burst: None,
            needs_burst: uplink_kbit_s.is_none(),
            next_rtt_update: scope.now,
            // The first tab has no peer to test against.
            test_deadline: (scope.directory.get_tab_count() > 0)
                .then(|| scope.now + CONNECTIVITY_TEST_TIMEOUT),
        }
    }

    pub(super) fn is_complete(&self, connectivity: Connectivity) -> bool {
        self.uplink_kbit_s.is_some()
            && (self.test_deadline.is_none() || connectivity != Connectivity::Untested)
    }

    pub(super) fn is_due(&self, now: Timestamp) -> bool {
        self.needs_burst
            || self.next_rtt_update <= now
            || self.test_deadline.is_some_and(|deadline| deadline <= now)
    }
}

impl Gateway {
    pub(super) fn check_measurements(&mut self, scope: &mut Scope, peer: PeerId) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let (now, measurement) = (scope.now, &mut tab.measurement);
        if let Some(rtt) = scope.network.get_session(tab.connection).and_then(|session| session.rtt)
        {
            let rtt_ms = rtt.as_millis().min(u16::MAX.into()) as u16;
            if rtt_ms.abs_diff(measurement.rtt_ms) > measurement.rtt_ms / 4 {
                measurement.rtt_ms = rtt_ms;
            }
            // Early samples include the queue that the first burst and the first copies cause.
            measurement.next_rtt_update =
                now + (now - tab.registered_at).min(MAX_RTT_UPDATE_INTERVAL);
        }
        if std::mem::take(&mut measurement.needs_burst) {
            self.measurement_queue.push_back(peer);
        }
        measurement.test_deadline.take_if(|deadline| *deadline <= now);
    }

    pub(super) fn start_measurements(&mut self, scope: &mut Scope) {
        for peer in self.measured_tabs.clone() {
            let burst = self.tabs.get(&peer).and_then(|tab| tab.measurement.burst.as_ref());
            if let Some(burst) =
                burst.filter(|burst| scope.now - burst.requested_at >= BURST_TIMEOUT)
            {
                let byte_count = burst.length / PADDING_MESSAGE_COUNT * burst.received_count.max(1);
                self.finish_measurement(
                    scope,
                    peer,
                    compute_rate(byte_count, BURST_TIMEOUT).max(burst.max_kbit_s),
                );
            }
        }
        let bursts =
            self.measured_tabs.iter().filter_map(|peer| self.tabs.get(peer)?.measurement.burst);
        let mut total_kbit_s: u32 = bursts.map(|burst| burst.estimate_kbit_s(scope.now)).sum();
        while self.measured_tabs.len() < MAX_MEASUREMENT_COUNT
            && total_kbit_s < MAX_MEASURED_KBIT_S
            && let Some(peer) = self.measurement_queue.pop_front()
        {
            let Some(tab) = self.tabs.get_mut(&peer).filter(|tab| tab.measurement.burst.is_none())
            else {
                continue;
            };
            if tab.record.is_responsive {
                self.measured_tabs.push(peer);
                total_kbit_s += ASSUMED_KBIT_S;
                let is_short = tab.status.capacity.free_bytes < tab.status.quota_bytes
                    && tab.measurement.uplink_kbit_s.is_none_or(|kbit_s| kbit_s <= MAX_SLOW_KBIT_S);
                let length = if is_short { SHORT_FIRST_BURST_LENGTH } else { FIRST_BURST_LENGTH };
                self.request_burst(scope, peer, Burst { length, ..Burst::default() });
            } else {
                tab.measurement.needs_burst = true;
            }
        }
    }

    pub(super) fn handle_padding(&mut self, scope: &mut Scope, peer: PeerId, length: usize) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        let Some(burst) = &mut tab.measurement.burst else { return };
        let message_length = burst.length / PADDING_MESSAGE_COUNT;
        if length != message_length as usize {
            return;
        }
        burst.received_at[burst.received_count as usize] = scope.now;
        burst.received_count += 1;
        let rtt = scope
            .network
            .get_session(tab.connection)
            .and_then(|session| session.rtt)
            .unwrap_or_default();
        // The second term limits the effect of an overstated round-trip time.
        let elapsed = scope.now - burst.requested_at;
        let duration = elapsed.saturating_sub(rtt).max(elapsed / 3);
        if burst.received_count >= PADDING_MESSAGE_COUNT / 2 {
            let byte_count = message_length * burst.received_count;
            let arrival_kbit_s =
                compute_rate(byte_count - message_length, scope.now - burst.received_at[0]);
            let kbit_s = compute_rate(byte_count, duration).min(arrival_kbit_s);
            burst.max_kbit_s = burst.max_kbit_s.max(kbit_s);
        }
        if burst.received_count < PADDING_MESSAGE_COUNT {
            return;
        }
        burst.max_kbit_s = burst.max_kbit_s.max(burst.compute_spacing_kbit_s().unwrap_or(0));
        let min_duration = MIN_BURST_DURATION.max(2 * rtt);
        burst.long_burst_count +=
            u32::from(duration >= min_duration || burst.length == MAX_PADDING_LENGTH);
        let burst = *burst;
        if burst.long_burst_count < LONG_BURST_COUNT {
            let length = (f64::from(burst.max_kbit_s)
                * BYTES_PER_KBIT as f64
                * BURST_MARGIN_FACTOR
                * min_duration.as_secs_f64()) as u32;
            self.request_burst(
                scope,
                peer,
                Burst {
                    length: length.max(burst.length + burst.length / 8).min(MAX_PADDING_LENGTH),
                    ..burst
                },
            );
        } else {
            self.finish_measurement(scope, peer, burst.max_kbit_s);
            self.start_measurements(scope);
        }
    }

    fn request_burst(&mut self, scope: &mut Scope, peer: PeerId, burst: Burst) {
        if let Some(tab) = self.tabs.get_mut(&peer) {
            tab.measurement.burst =
                Some(Burst { requested_at: scope.now, received_count: 0, ..burst });
            scope.network.send_control(
                tab.connection,
                GatewayMessage::MeasureUplink { length: burst.length },
            );
        }
    }

    fn finish_measurement(&mut self, scope: &mut Scope, peer: PeerId, kbit_s: u32) {
        tracing::debug!(?peer, kbit_s, "measured an uplink");
        self.send_to_tab(scope, peer, GatewayMessage::UplinkMeasured { kbit_s });
        self.set_uplink(scope, peer, kbit_s);
    }

    pub(super) fn set_uplink(&mut self, scope: &mut Scope, peer: PeerId, kbit_s: u32) {
        let Some(tab) = self.tabs.get_mut(&peer) else { return };
        self.measured_tabs.retain(|measured| *measured != peer);
        (tab.measurement.burst, tab.measurement.uplink_kbit_s) = (None, Some(kbit_s.max(1)));
        self.refresh_tab(scope, peer);
    }
}

/// Returns kbit/s, at least 1.
fn compute_rate(byte_count: u32, duration: Duration) -> u32 {
    (u128::from(byte_count) * 8000 / duration.as_micros().max(1)).clamp(1, u32::MAX.into()) as u32
}
