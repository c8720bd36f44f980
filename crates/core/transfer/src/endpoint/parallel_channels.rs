//! Opens parallel channels to a source when packet loss or a long round trip limits each one.
//!
//! Copies and downloads add them as they run. A viewer's fetches are too short for that, and start with as
//! many as the previous one has shown to be needed (journal/parallel-channels.md).

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Priority, Timestamp,
    transfer::{SpareCapacity, TransferMessage},
};

use super::Endpoint;
use crate::{FetchId, SourceSet, access_link::CONGESTED_QUEUE_S};

/// Channels that one reader opens to one source.
pub const MAX_SOURCE_CHANNEL_COUNT: usize = 6;

/// Least time over which a fetch's rate is measured before it gets further channels.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(1500);

/// A fetch that ends sooner than this would not repay a handshake and a slow start.
const MIN_REMAINING_DURATION: Duration = Duration::from_secs(6);

/// Share of the time until a deadline in which channels should deliver. The rest covers lost packets.
const DEADLINE_SHARE: f64 = 0.5;

/// A fetch that is due sooner is planned for this time, since further channels would open too late.
const MIN_PLANNED_DURATION: Duration = Duration::from_secs(1);

/// The verified bytes of a fetch at the start of a measurement.
#[derive(Debug)]
pub(super) struct Checkpoint {
    time: Timestamp,
    verified_bytes: u64,
    /// The channels whose peers were then asked for their spare capacity, and have not answered.
    queried_channels: Vec<ConnectionId>,
}

impl Checkpoint {
    pub(super) fn new(time: Timestamp, verified_bytes: u64) -> Self {
        Self { time, verified_bytes, queried_channels: Vec::new() }
    }
}

impl Endpoint {
    /// Opens as many channels to the holders of a cold pack as carry `byte_count` bytes before `deadline`.
    pub(super) fn connect_holders(
        &mut self,
        now: Timestamp,
        sources: &SourceSet,
        byte_count: u64,
        deadline: Option<Timestamp>,
    ) {
        let Some((deadline, channel_bytes_per_s)) = deadline.zip(self.channel_bytes_per_s) else {
            return;
        };
        if sources.is_hot || self.is_downlink_slow() {
            return;
        }
        let holders = Vec::from_iter(sources.holders.iter().filter(|source| {
            !source.is_fallback
                && !self.faulty_peers.contains(now, source.get_id())
                && self.dialer.can_connect(now, source)
        }));
        let duration_s = DEADLINE_SHARE * (deadline - now).max(MIN_PLANNED_DURATION).as_secs_f64();
        let share_bytes_per_s = (byte_count as f64 / duration_s / holders.len() as f64) as u64;
        for source in holders {
            let bytes_per_s = share_bytes_per_s.min(source.get_payload_bytes_per_s());
            let count = bytes_per_s.div_ceil(channel_bytes_per_s.max(1));
            let count = count.min(MAX_SOURCE_CHANNEL_COUNT as u64) as usize;
            self.dialer.connect(now, source, count, &self.sessions, &mut self.outbox);
        }
    }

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

    /// Asks the sources of `fetch` for their spare capacity, if it is slow although the downlink is not
    /// saturated.
    pub(super) fn measure_bulk_rate(&mut self, now: Timestamp, fetch: FetchId) {
        let is_saturated = self.get_download_status().is_saturated;
        let Some(active) = self.fetches.get_mut(&fetch).filter(|active| active.deadline.is_none())
        else {
            return;
        };
        if now - active.checkpoint.time < MEASUREMENT_DURATION {
            return;
        }
        let previous =
            std::mem::replace(&mut active.checkpoint, Checkpoint::new(now, active.verified_bytes));
        let bytes_per_s = (active.verified_bytes - previous.verified_bytes) as f64
            / (now - previous.time).as_secs_f64();
        let missing_bytes = active.total_bytes.saturating_sub(active.verified_bytes);
        if !is_saturated
            && missing_bytes as f64 > bytes_per_s * MIN_REMAINING_DURATION.as_secs_f64()
        {
            for source in &active.sources.holders {
                let channels = self.dialer.channels.list_outgoing();
                let channels = Vec::from_iter(channels.filter(|(id, _)| *id == source.get_id()));
                if let Some((_, newest)) = channels.last()
                    && newest.connecting_since.is_none()
                    && channels.len() < MAX_SOURCE_CHANNEL_COUNT
                {
                    let echo = TransferMessage::Echo { sent_at: now };
                    self.outbox.send_control(newest.connection, echo);
                    active.checkpoint.queried_channels.push(newest.connection);
                }
            }
            self.add_missing_paths(now, fetch);
        }
        self.measure_downlink_queue(now);
    }

    /// Doubles the channels to the peer of `connection` for a fetch that has asked it, or quadruples
    /// them for urgent repair. Without `spare_capacity` they would only cause duplicate requests.
    pub(super) fn add_parallel_channels(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        spare_capacity: SpareCapacity,
    ) {
        let Some(peer) = self.dialer.channels.get_peer(connection) else { return };
        // A very slow downlink has a queue long before it counts as saturated, and loses its sessions
        // to the first requests of further channels.
        let has_queue = self.access_link.get_downlink_queue_s() >= CONGESTED_QUEUE_S;
        let count = self.dialer.channels.list_outgoing().filter(|(id, _)| *id == peer).count();
        let mut extended_fetches = Vec::new();
        for (&fetch, active) in &mut self.fetches {
            let queries = active.checkpoint.queried_channels.extract_if(.., |id| *id == connection);
            let is_urgent = active.priority == Priority::UrgentRepair;
            let (factor, min_capacity) =
                if is_urgent { (3, SpareCapacity::UrgentRepair) } else { (1, SpareCapacity::All) };
            if queries.count() > 0
                && !has_queue
                && spare_capacity >= min_capacity
                && let Some(source) =
                    active.sources.holders.iter().find(|holder| holder.get_id() == peer)
            {
                let added_count = (factor * count).min(self.dialer.count_spare_channels(is_urgent));
                let count = MAX_SOURCE_CHANNEL_COUNT.min(count + added_count);
                self.dialer.connect(now, source, count, &self.sessions, &mut self.outbox);
                extended_fetches.push(fetch);
            }
        }
        extended_fetches.into_iter().for_each(|fetch| self.add_missing_paths(now, fetch));
    }
}
