//! Limits a tab's requests, and so the replies on its downlink.
//!
//! Sources answer after different delays, so paced requests still arrive in bursts. Only a window on
//! the outstanding bytes bounds the downlink's queue (journal/household-yield.md).

use std::time::Duration;

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::Timestamp;

use crate::store_reads::MAX_SEEK_DURATION;

/// Units that fit in the relay window, unless they are single blocks.
const MIN_WINDOW_UNIT_COUNT: u64 = 4;

/// Unused rate that may be spent at once. It covers a timer that fires late.
const BURST_DURATION: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
struct TokenBucket {
    bytes_per_s: Option<u64>,
    /// When the requests so far will have arrived at that rate.
    busy_until: Timestamp,
}

impl TokenBucket {
    fn charge(&mut self, now: Timestamp, byte_count: u32) {
        if let Some(bytes_per_s) = self.bytes_per_s {
            let earliest = Timestamp(now.0.saturating_sub(BURST_DURATION.as_micros() as u64));
            let cost_s = f64::from(byte_count) / bytes_per_s.max(1) as f64;
            self.busy_until = self.busy_until.max(earliest) + Duration::from_secs_f64(cost_s);
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RequestLimits {
    pub(crate) total_bytes_per_s: Option<u64>,
    pub(crate) repair_bytes_per_s: Option<u64>,
    pub(crate) repair_window_bytes: Option<u64>,
    /// Applies, beside `repair_window_bytes`, to repair that has no direct path.
    pub(crate) relay_window_bytes: Option<u64>,
}

/// Which limits apply to the requests of a fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestClass {
    Viewer,
    DirectRepair,
    RelayedRepair,
}

/// Bytes that are requested for repair and not delivered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct OutstandingBytes {
    total: u64,
    relayed: u64,
}

impl OutstandingBytes {
    pub(super) fn new(class: RequestClass, byte_count: u64) -> Self {
        Self {
            total: if class == RequestClass::Viewer { 0 } else { byte_count },
            relayed: if class == RequestClass::RelayedRepair { byte_count } else { 0 },
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct RequestPacer {
    total: TokenBucket,
    repair: TokenBucket,
    window_bytes: Option<u64>,
    relay_window_bytes: Option<u64>,
    outstanding: OutstandingBytes,
    /// The integral of its total over time in byte-seconds, up to the timestamp.
    occupancy: (f64, Timestamp),
}

impl RequestPacer {
    pub(crate) fn set_limits(&mut self, limits: RequestLimits) {
        if self.total.bytes_per_s != limits.total_bytes_per_s {
            self.total =
                TokenBucket { bytes_per_s: limits.total_bytes_per_s, ..TokenBucket::default() };
        }
        self.repair.bytes_per_s = limits.repair_bytes_per_s;
        self.window_bytes = limits.repair_window_bytes;
        self.relay_window_bytes = limits.relay_window_bytes;
    }

    /// Pauses relayed copies for the limit of a seek. They would delay the reads and acknowledgements of
    /// the seeks that have waited for the failover (journal/bugs/copying-relay-holder-fails-over-late.md).
    pub(crate) fn handle_session_closed(&mut self, now: Timestamp) {
        if self.has_relayed_requests() {
            self.repair.busy_until = self.repair.busy_until.max(now + MAX_SEEK_DURATION);
        }
    }

    /// Returns the integral of repair's outstanding bytes over time, in byte-seconds.
    pub(crate) fn get_occupancy(&self, now: Timestamp) -> f64 {
        self.occupancy.0 + self.outstanding.total as f64 * (now - self.occupancy.1).as_secs_f64()
    }

    pub(super) fn update_occupancy(&mut self, now: Timestamp) {
        self.occupancy = (self.get_occupancy(now), now);
    }

    /// Replaces one fetch's part of the outstanding bytes.
    pub(super) fn replace_outstanding(
        &mut self,
        counted: &mut OutstandingBytes,
        current: OutstandingBytes,
    ) {
        let previous = std::mem::replace(counted, current);
        self.outstanding.total = self.outstanding.total + current.total - previous.total;
        self.outstanding.relayed = self.outstanding.relayed + current.relayed - previous.relayed;
    }

    /// Returns the time from which a request of `class` may be sent, unless a window is full.
    pub(super) fn get_ready_time(&self, class: RequestClass) -> Option<Timestamp> {
        if class == RequestClass::Viewer {
            return Some(self.total.busy_until);
        }
        (self.get_window_room(class) > 0).then(|| self.get_repair_ready_time())
    }

    /// Returns the time from which the rates allow a request for repair.
    pub(crate) fn get_repair_ready_time(&self) -> Timestamp {
        self.total.busy_until.max(self.repair.busy_until)
    }

    /// Returns the bytes that the windows still allow for requests of `class`.
    pub(super) fn get_window_room(&self, class: RequestClass) -> u64 {
        let room = compute_room(self.window_bytes, self.outstanding.total);
        match class {
            RequestClass::Viewer => u64::MAX,
            RequestClass::DirectRepair => room,
            RequestClass::RelayedRepair => {
                room.min(compute_room(self.relay_window_bytes, self.outstanding.relayed))
            }
        }
    }

    pub(crate) fn has_relayed_requests(&self) -> bool {
        self.outstanding.relayed > 0
    }

    pub(crate) fn is_relay_window_full(&self) -> bool {
        compute_room(self.relay_window_bytes, self.outstanding.relayed) == 0
    }

    /// Returns the most blocks of one relayed request. The request that fills the window may exceed it.
    pub(super) fn get_relayed_unit_length(&self) -> Option<u32> {
        let block_count =
            self.relay_window_bytes? / MIN_WINDOW_UNIT_COUNT / u64::from(BLOCK_LENGTH);
        Some(1 << block_count.clamp(1, u32::MAX.into()).ilog2())
    }

    /// Returns whether `byte_count` bytes may be requested now, and if so charges them.
    pub(super) fn admit_request(
        &mut self,
        now: Timestamp,
        class: RequestClass,
        byte_count: u32,
        counted: &mut OutstandingBytes,
    ) -> bool {
        if self.get_ready_time(class).is_none_or(|ready_at| ready_at > now) {
            return false;
        }
        self.total.charge(now, byte_count);
        if class != RequestClass::Viewer {
            self.repair.charge(now, byte_count);
            let current = OutstandingBytes::new(class, counted.total + u64::from(byte_count));
            self.replace_outstanding(counted, current);
        }
        true
    }
}

fn compute_room(window_bytes: Option<u64>, outstanding_bytes: u64) -> u64 {
    window_bytes.map_or(u64::MAX, |bytes| bytes.saturating_sub(outstanding_bytes))
}
