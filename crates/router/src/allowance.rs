//! Rate limits.

use std::time::Duration;

use blindcast_protocol::Timestamp;

/// A token bucket, stored as the time at which it is full again.
#[derive(Clone, Copy, Default)]
pub struct Allowance(Timestamp);

impl Allowance {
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
