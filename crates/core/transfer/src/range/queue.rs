//! The forecast of a range server's uplink.

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// Share of an uplink that the pacer's margin and the packets' headers leave for payload.
const PAYLOAD_SHARE: f64 = 0.9;

/// Bounds the backlog, from which canceled reads are not removed.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct ServerQueue {
    payload_bytes_per_s: f64,
    busy_until: Timestamp,
}

impl ServerQueue {
    pub fn new(now: Timestamp, uplink_bytes_per_s: u64, backlog: Duration) -> Self {
        Self {
            payload_bytes_per_s: PAYLOAD_SHARE * uplink_bytes_per_s.max(1) as f64,
            busy_until: now + backlog.min(MAX_BACKLOG),
        }
    }

    pub fn get_payload_bytes_per_s(&self) -> f64 {
        self.payload_bytes_per_s
    }

    pub fn get_backlog(&self, now: Timestamp) -> Duration {
        self.busy_until - now
    }

    pub fn reserve_bytes(&mut self, now: Timestamp, byte_count: u64) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.payload_bytes_per_s);
        self.busy_until = now + (self.get_backlog(now) + duration).min(MAX_BACKLOG);
    }
}
