//! Limits the connection attempts of a peer that has no stable session.
//!
//! After an outage all peers reconnect together. If each repeated its parallel attempts at a fixed
//! rate, the routers would answer every one too late and never recover (journal/router-failover.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;
use rand::{RngExt, rngs::StdRng};

/// Attempts that start without a delay. They suffice for a failover.
const BURST_ATTEMPT_COUNT: u32 = 8;

/// Bounds of the interval between throttled attempts.
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(10);

/// Covers TCP, TLS, the WebSocket upgrade and authentication on a slow link.
const BURST_CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// Longer, so that the late answer of an overloaded router is not wasted.
const THROTTLED_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The phase of the backoff in which an attempt started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Burst,
    Throttled,
}

impl Phase {
    pub(super) fn get_connect_timeout(self) -> Duration {
        match self {
            Self::Burst => BURST_CONNECT_TIMEOUT,
            Self::Throttled => THROTTLED_CONNECT_TIMEOUT,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Backoff {
    attempt_count: u32,
    /// Throttled attempts that timed out.
    timeout_count: u32,
    last_attempt_at: Timestamp,
    /// Scales the next interval, so that peers drift apart.
    jitter: f64,
}

impl Backoff {
    pub(super) fn record_attempt(&mut self, now: Timestamp, rng: &mut StdRng) -> Phase {
        self.attempt_count = self.attempt_count.saturating_add(1);
        if self.attempt_count >= BURST_ATTEMPT_COUNT {
            (self.last_attempt_at, self.jitter) = (now, rng.random_range(0.5..1.0));
        }
        if self.attempt_count > BURST_ATTEMPT_COUNT { Phase::Throttled } else { Phase::Burst }
    }

    pub(super) fn record_timeout(&mut self, phase: Phase) {
        self.timeout_count += u32::from(phase == Phase::Throttled);
    }

    /// The interval starts at `router_interval`, which grows with a router's sessions, and doubles
    /// for each attempt that is pending or has timed out. A refusal costs a router nothing.
    pub(super) fn get_next_attempt_time(
        &self,
        pending_count: usize,
        router_interval: Option<Duration>,
    ) -> Timestamp {
        let factor = 2u32.saturating_pow(self.timeout_count + pending_count as u32);
        let interval = router_interval.unwrap_or_default().max(MIN_INTERVAL).saturating_mul(factor);
        self.last_attempt_at + interval.min(MAX_INTERVAL).mul_f64(self.jitter)
    }
}
