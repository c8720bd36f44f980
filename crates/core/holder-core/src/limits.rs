//! Rate limits, the volume limit, pausing, and the answer to an uplink measurement.

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{
    EgressRate, Output, Priority, Timestamp,
    signal::BYTES_PER_KBIT,
    storage::{MAX_PADDING_LENGTH, PADDING_MESSAGE_COUNT, TabMessage},
    time::WallTime,
};
use blindcast_transfer::RateLimits;
use bytes::Bytes;

use crate::{Tab, TabLimits, TabState, Usage};

static PADDING: [u8; (MAX_PADDING_LENGTH / PADDING_MESSAGE_COUNT) as usize] = [0; _];

/// Seeks that outweigh a burst up to this length wait for its result, because they are not paced yet and
/// could fill a slow uplink for seconds. The gateway requests longer bursts only of a faster uplink.
const MAX_EXCLUSIVE_BURST_LENGTH: u32 = 256 << 10;

/// A burst is sent only if the rest of the daily volume is at least this multiple of its length.
const MIN_VOLUME_PER_BURST: u64 = 20;

/// One part in this many of the daily volume is kept for sending. A tab that spent all of it on copies
/// would pause, and none of its replicas would count.
const SENDING_RESERVE_DIVISOR: u64 = 10;

/// Blocks that are also kept for each stored pack: its receipts, and its challenges as a witness.
const CHALLENGE_RESERVE_BLOCK_COUNT: u64 = 4;

/// Those take at most one part in this many, so that a large store with a low limit still fills.
const MAX_CHALLENGE_RESERVE_DIVISOR: u64 = 4;

/// Bytes that a tab may have to transfer for each that it stores: it passes a new pack on to two
/// tabs and an archive.
const COPY_TRAFFIC_FACTOR: u64 = 4;

/// The gateway learns the remaining volume again when it has fallen by one part in this many.
const VOLUME_REPORT_DIVISOR: u64 = 16;

#[derive(Default)]
pub(crate) struct VolumeMeter {
    /// The totals of earlier processes, and the current period.
    pub(crate) usage: Usage,
    pub(crate) wall_time: Option<WallTime>,
    /// Wire bytes of this process.
    pub(crate) sent_bytes: u64,
    pub(crate) is_limit_reached: bool,
    /// The result of `get_copy_volume` in the latest status.
    pub(crate) reported_bytes: Option<u64>,
}

impl Tab {
    pub(crate) fn is_serving(&self) -> bool {
        !self.is_paused && !self.volume.is_limit_reached && self.store_health.is_available()
    }

    pub(crate) fn get_state(&self) -> TabState {
        match self.gateway {
            _ if self.is_paused => TabState::Paused,
            _ if self.volume.is_limit_reached => TabState::VolumeLimitReached,
            _ if !self.store_health.is_available() => TabState::StoreUnavailable,
            Some(_) => TabState::Serving,
            None if self.endpoint.get_address().is_some() => TabState::Unregistered,
            None => TabState::Connecting,
        }
    }

    /// Returns the totals that the driver saves for `TabConfig::usage`.
    pub fn get_usage(&self) -> Usage {
        let mut usage = self.volume.usage;
        usage.sent_bytes += self.volume.sent_bytes;
        usage.received_bytes += self.endpoint.get_totals().received_bytes;
        usage.delivered_bytes += self.endpoint.get_totals().served_bytes.iter().sum::<u64>();
        usage.copied_pack_count += self.statistics.copied_pack_count;
        usage.reconstructed_pack_count += self.statistics.reconstructed_pack_count;
        usage
    }

    /// Returns the bytes that the tab may still transfer in the current period.
    pub(crate) fn get_remaining_volume(&self) -> u64 {
        let subtract_used = |limit: u64| limit.saturating_sub(self.get_usage().get_period_bytes());
        self.limits.daily_volume_bytes.map_or(u64::MAX, subtract_used)
    }

    /// Returns the pack bytes that the tab can still receive and pass on today, if it has a limit.
    pub(crate) fn get_copy_volume(&self) -> Option<u64> {
        let block_count = self.inventory.get_pack_count() as u64 * CHALLENGE_RESERVE_BLOCK_COUNT;
        let limit = self.limits.daily_volume_bytes?;
        let reserved_bytes = limit / SENDING_RESERVE_DIVISOR
            + (block_count * u64::from(BLOCK_LENGTH)).min(limit / MAX_CHALLENGE_RESERVE_DIVISOR);
        Some(self.get_remaining_volume().saturating_sub(reserved_bytes) / COPY_TRAFFIC_FACTOR)
    }

    pub(crate) fn check_volume(&mut self, now: Timestamp) {
        let total_bytes = self.get_usage().get_total_bytes();
        let is_report_due = (self.volume.reported_bytes).zip(self.get_copy_volume()).is_some_and(
            |(bytes, current_bytes)| current_bytes < bytes - bytes / VOLUME_REPORT_DIVISOR,
        );
        let VolumeMeter { usage, wall_time, .. } = &mut self.volume;
        if wall_time.is_some_and(|time| usage.update_period(time, total_bytes)) || is_report_due {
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

    pub(crate) fn get_rate_limits(&self) -> RateLimits {
        let TabLimits { upload_bytes_per_s, download_bytes_per_s, .. } = self.limits;
        RateLimits { upload_bytes_per_s, download_bytes_per_s }
    }

    pub(crate) fn apply_rates(&mut self) {
        self.endpoint.set_rate_limits(self.get_rate_limits());
    }

    pub(crate) fn send_padding(&mut self, now: Timestamp, length: u32) {
        let Some(gateway) = self.gateway else { return };
        if self.get_remaining_volume() < MIN_VOLUME_PER_BURST * u64::from(length) {
            return self.send_to_gateway(TabMessage::MeasurementDeclined);
        }
        let is_unlimited = self.limits.upload_bytes_per_s.is_none();
        let is_exclusive = is_unlimited
            && length <= MAX_EXCLUSIVE_BURST_LENGTH
            && self.endpoint.count_recent_seek_bytes(now) > u64::from(length);
        let (priority, first_paced_priority) = if is_exclusive {
            (Priority::Fill, Priority::Seek)
        } else {
            (Priority::Seek, Priority::Playback)
        };
        if is_unlimited {
            // Until the result arrives, other transfers would share the uplink with the burst.
            self.endpoint.push_output(Output::SetEgressRate(EgressRate {
                first_paced_priority,
                max_lead: EgressRate::UNLIMITED_LEAD,
                ..EgressRate::limit_all(1)
            }));
        }
        let bytes = Bytes::from_static(
            &PADDING[..PADDING.len().min((length / PADDING_MESSAGE_COUNT) as usize)],
        );
        for _ in 0..PADDING_MESSAGE_COUNT {
            self.endpoint.send_to_router(gateway, priority, TabMessage::Padding(bytes.clone()));
        }
    }

    /// Takes the gateway's measurement as the first estimate, which the endpoint then updates.
    pub(crate) fn start_pacing(&mut self, kbit_s: u32) {
        self.statistics.uplink_kbit_s = Some(kbit_s);
        self.endpoint.start_pacing(u64::from(kbit_s) * BYTES_PER_KBIT);
        self.apply_rates();
    }

    pub(crate) fn report_uplink(&mut self, bytes_per_s: u64) {
        let kbit_s = (bytes_per_s / BYTES_PER_KBIT).try_into().unwrap_or(u32::MAX);
        self.statistics.uplink_kbit_s = Some(kbit_s);
        self.send_to_gateway(TabMessage::UplinkEstimated { kbit_s });
    }
}
