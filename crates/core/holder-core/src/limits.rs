//! Rate limits, the volume limit, pausing, and the answer to an uplink measurement.

use std::time::Duration;

use blindcast_protocol::{
    EgressRate, Output, Priority, Timestamp,
    signal::BYTES_PER_KBIT,
    storage::{MAX_PADDING_LENGTH, PADDING_MESSAGE_COUNT, TabMessage},
};
use bytes::Bytes;

use crate::{Tab, TabState};

/// The period of `TabLimits::daily_volume_bytes`.
const VOLUME_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// Share of the measured uplink at which playback and repair are sent. The rest keeps the queue of
/// the volunteer's modem empty, which would otherwise delay the handshakes of seeks.
const PACED_UPLINK_PERCENT: u64 = 92;

/// How far seeks run ahead of the paced rate. That fits in a modem's queue, whose overflow would cost
/// a seek a retransmission timeout (journal/uplink-pacing.md).
const SEEK_LEAD: Duration = Duration::from_millis(25);

/// A measurement above this rate says more about the two processes than about the link.
const MAX_PACED_UPLINK_KBIT_S: u32 = 400_000;

/// Stands for no pacing.
const UNLIMITED_BYTES_PER_S: u64 = 1 << 40;

static PADDING: [u8; (MAX_PADDING_LENGTH / PADDING_MESSAGE_COUNT) as usize] = [0; _];

pub(crate) struct VolumePeriod {
    start: Timestamp,
    /// Bytes that the tab transferred before `start`.
    earlier_bytes: u64,
    is_limit_reached: bool,
}

impl VolumePeriod {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self { start: now, earlier_bytes: 0, is_limit_reached: false }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.is_limit_reached.then(|| self.start + VOLUME_PERIOD)
    }
}

impl Tab {
    pub(crate) fn is_serving(&self) -> bool {
        !self.is_paused && !self.volume.is_limit_reached
    }

    pub(crate) fn get_state(&self) -> TabState {
        match (self.is_paused, self.volume.is_limit_reached, self.gateway) {
            (true, ..) => TabState::Paused,
            (_, true, _) => TabState::VolumeLimitReached,
            (.., None) => TabState::Connecting,
            (.., Some(_)) => TabState::Serving,
        }
    }

    /// Returns the bytes that the tab may still transfer in the current period.
    pub(crate) fn get_remaining_volume(&self) -> u64 {
        let subtract_used = |limit: u64| {
            limit.saturating_sub(self.get_transferred_bytes() - self.volume.earlier_bytes)
        };
        self.limits.daily_volume_bytes.map_or(u64::MAX, subtract_used)
    }

    fn get_transferred_bytes(&self) -> u64 {
        let totals = self.endpoint.get_totals();
        totals.served_bytes.iter().sum::<u64>() + totals.received_bytes
    }

    pub(crate) fn check_volume(&mut self, now: Timestamp) {
        if now - self.volume.start >= VOLUME_PERIOD {
            (self.volume.start, self.volume.earlier_bytes) = (now, self.get_transferred_bytes());
            self.report_status();
        }
        let is_limit_reached = self.get_remaining_volume() == 0;
        if std::mem::replace(&mut self.volume.is_limit_reached, is_limit_reached)
            != is_limit_reached
        {
            self.apply_serving_state(now);
        }
    }

    pub(crate) fn apply_serving_state(&mut self, now: Timestamp) {
        // The status precedes the refusals, so that the gateway does not take them for faults.
        self.report_status();
        self.endpoint.set_serving(now, self.is_serving());
        if !self.is_serving() {
            self.refuse_all_copies();
        }
    }

    pub(crate) fn apply_rates(&mut self) {
        let measured =
            self.statistics.uplink_kbit_s.filter(|kbit_s| *kbit_s <= MAX_PACED_UPLINK_KBIT_S);
        let paced =
            measured.map(|kbit_s| u64::from(kbit_s) * BYTES_PER_KBIT * PACED_UPLINK_PERCENT / 100);
        self.set_egress_rate(paced.unwrap_or(UNLIMITED_BYTES_PER_S), SEEK_LEAD);
        self.endpoint.set_bulk_fetch_rate(self.limits.download_bytes_per_s);
        // The downlink of an access link is rarely slower than its uplink. Copies do not quite reach a
        // download limit, so only half of it counts.
        let uplink_bytes_per_s = u64::from(measured.unwrap_or(0)) * BYTES_PER_KBIT;
        self.slots.min_downlink_bytes_per_s = uplink_bytes_per_s
            .min(self.limits.download_bytes_per_s.map_or(u64::MAX, |limit| limit / 2));
    }

    pub(crate) fn send_padding(&mut self, length: u32) {
        let Some(gateway) = self.gateway else { return };
        if self.limits.upload_bytes_per_s.is_none() {
            // Until the result arrives, other transfers would share the uplink with the burst.
            self.set_egress_rate(1, EgressRate::UNLIMITED_LEAD);
        }
        let bytes = Bytes::from_static(
            &PADDING[..PADDING.len().min((length / PADDING_MESSAGE_COUNT) as usize)],
        );
        for _ in 0..PADDING_MESSAGE_COUNT {
            self.endpoint.send_to_router(
                gateway,
                Priority::Seek,
                TabMessage::Padding(bytes.clone()),
            );
        }
    }

    /// The volunteer's limit applies to every priority but control messages.
    fn set_egress_rate(&mut self, paced_bytes_per_s: u64, max_lead: Duration) {
        let rate = match self.limits.upload_bytes_per_s {
            Some(limit) => EgressRate::limit_all(limit.min(paced_bytes_per_s)),
            None => EgressRate {
                wire_bytes_per_s: paced_bytes_per_s,
                first_paced_priority: Priority::Playback,
                max_lead,
            },
        };
        self.endpoint.push_output(Output::SetEgressRate(rate));
    }
}
