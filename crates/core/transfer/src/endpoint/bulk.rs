//! Fetches without a deadline: copies and downloads.
//!
//! They open parallel channels to a source when packet loss or a long round trip limits each one
//! (journal/parallel-channels.md).

use std::time::Duration;

use blindcast_protocol::{Priority, Timestamp, transfer::TransferMessage};

use super::Endpoint;
use crate::FetchId;

const MAX_SOURCE_CHANNEL_COUNT: usize = 6;

/// Least time over which a fetch's rate is measured before it gets further channels.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(1500);

/// A fetch that ends sooner than this would not repay a handshake and a slow start.
const MIN_REMAINING_DURATION: Duration = Duration::from_secs(6);

/// The verified bytes of a fetch at the start of a measurement.
#[derive(Clone, Copy, Debug)]
pub(super) struct Checkpoint {
    pub(super) time: Timestamp,
    pub(super) verified_bytes: u64,
}

impl Endpoint {
    /// Asks the sources of a starved `fetch` whether they are only busy.
    pub(super) fn query_silent_sources(&mut self, now: Timestamp, fetch: FetchId) {
        let Some(active) = self.fetches.get(&fetch).filter(|active| active.deadline.is_none())
        else {
            return;
        };
        for (peer, status) in self.dialer.channels.list_outgoing() {
            if status.connecting_since.is_none()
                && active.sources.holders.iter().any(|source| source.get_id() == peer)
            {
                self.outbox.send_control(status.connection, TransferMessage::Echo { sent_at: now });
            }
        }
    }

    /// Doubles the channels to each source that has spare capacity, if `fetch` is slow although the
    /// downlink is not saturated. Urgent repair precedes the copies that keep a source busy, so it
    /// quadruples its channels to any source.
    pub(super) fn add_parallel_channels(&mut self, now: Timestamp, fetch: FetchId) {
        let is_saturated = self.get_download_status().is_saturated;
        let Some(active) = self.fetches.get_mut(&fetch).filter(|active| active.deadline.is_none())
        else {
            return;
        };
        let current = Checkpoint { time: now, verified_bytes: active.verified_bytes };
        if now - active.checkpoint.time < MEASUREMENT_DURATION {
            return;
        }
        let previous = std::mem::replace(&mut active.checkpoint, current);
        self.measure_downlink_queue(now);
        let active = &self.fetches[&fetch];
        let bytes_per_s = (current.verified_bytes - previous.verified_bytes) as f64
            / (now - previous.time).as_secs_f64();
        let missing_bytes = active.total_bytes.saturating_sub(active.verified_bytes);
        if is_saturated
            || missing_bytes as f64 <= bytes_per_s * MIN_REMAINING_DURATION.as_secs_f64()
        {
            return;
        }
        for source in &active.sources.holders {
            let peer = source.get_id();
            let count = self.dialer.channels.list_outgoing().filter(|(id, _)| *id == peer).count();
            if (1..MAX_SOURCE_CHANNEL_COUNT).contains(&count) {
                let added_count = match active.priority {
                    Priority::UrgentRepair => (3 * count).min(self.dialer.count_urgent_channels()),
                    _ => count.min(self.dialer.count_spare_channels(now, peer, &mut self.outbox)),
                };
                let count = MAX_SOURCE_CHANNEL_COUNT.min(count + added_count);
                self.dialer.connect(now, source, count, &self.sessions, &mut self.outbox);
            }
        }
        self.add_missing_paths(now, fetch);
    }
}
