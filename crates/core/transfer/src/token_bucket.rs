//! Rate limits.

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// One client may use this share of the uplink, after a burst that covers a few seeks.
const RELAY_UPLINK_SHARE: f64 = 0.5;
const RELAY_BURST_BYTES: f64 = 32e6;

/// The same for the bytes with seek priority of one client network.
const SEEK_UPLINK_SHARE: f64 = 0.05;
const SEEK_BURST_BYTES: f64 = 16e6;

/// A token bucket, stored as the time at which it is full again.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket(Timestamp);

impl TokenBucket {
    /// Spends `amount` unless the bucket, which holds `burst` and refills at `rate_per_s`, is empty.
    pub fn try_spend(&mut self, now: Timestamp, amount: f64, rate_per_s: f64, burst: f64) -> bool {
        let is_allowed = (self.0 - now).as_secs_f64() * rate_per_s < burst;
        if is_allowed {
            self.0 = self.0.max(now) + Duration::from_secs_f64(amount / rate_per_s);
        }
        is_allowed
    }

    pub fn is_full(&self, now: Timestamp) -> bool {
        self.0 <= now
    }
}

/// The bytes that a server sends for one session, or for one client network.
#[derive(Debug, Default)]
pub struct RelayBucket(pub TokenBucket);

impl RelayBucket {
    pub fn try_spend(&mut self, now: Timestamp, byte_count: f64, uplink_bytes_per_s: u64) -> bool {
        let bytes_per_s = RELAY_UPLINK_SHARE * uplink_bytes_per_s as f64;
        self.0.try_spend(now, byte_count, bytes_per_s, RELAY_BURST_BYTES)
    }
}

/// The bytes that a server sends with seek priority to one client network.
#[derive(Debug, Default)]
pub struct SeekBucket(pub TokenBucket);

impl SeekBucket {
    pub fn try_spend(&mut self, now: Timestamp, byte_count: f64, uplink_bytes_per_s: u64) -> bool {
        let bytes_per_s = SEEK_UPLINK_SHARE * uplink_bytes_per_s as f64;
        self.0.try_spend(now, byte_count, bytes_per_s, SEEK_BURST_BYTES)
    }
}
