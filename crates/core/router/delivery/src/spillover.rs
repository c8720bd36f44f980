//! Sends new viewers to other routers while this one's core thread is behind.
//!
//! A new viewer connects to the router that answers its STUN request first. Each router delays its answers by what
//! its queue adds to a seek, so that order is the order of predicted arrival (journal/region-failover.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use crate::context::Context;

/// A new viewer's seek takes about 15 round trips, and waits about three times for the core thread.
const ROUND_TRIPS_PER_WAIT: u32 = 5;

/// Exceeds the round trip to any other router.
const MAX_STUN_DELAY: Duration = Duration::from_millis(250);

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Spillover {
    /// The shortest wait of a seek in this interval, which one flooding client cannot raise.
    min_wait: Option<Duration>,
    stun_delay: Duration,
    update_at: Timestamp,
}

impl Spillover {
    pub(crate) fn record_seek(&mut self, wait: Duration) {
        self.min_wait = Some(self.min_wait.map_or(wait, |min_wait| min_wait.min(wait)));
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        if let Some(delay) = self.update_delay(context.now) {
            context.network.set_stun_delay(delay);
        }
    }

    /// Returns the delay if it has changed. Without a seek it halves, so that viewers return.
    fn update_delay(&mut self, now: Timestamp) -> Option<Duration> {
        self.poll_timeout().filter(|timeout| *timeout <= now)?;
        self.update_at = now + UPDATE_INTERVAL;
        let delay =
            self.min_wait.take().map_or(self.stun_delay / 2, |wait| wait / ROUND_TRIPS_PER_WAIT);
        let delay = Duration::from_millis(delay.min(MAX_STUN_DELAY).as_millis() as u64);
        (std::mem::replace(&mut self.stun_delay, delay) != delay).then_some(delay)
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        (self.min_wait.is_some() || !self.stun_delay.is_zero()).then_some(self.update_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_shortest_wait_and_ends_without_seeks() {
        let mut spillover = Spillover::default();
        [3000, 400]
            .into_iter()
            .for_each(|wait_ms| spillover.record_seek(Duration::from_millis(wait_ms)));
        let delays = std::iter::from_fn(|| spillover.update_delay(spillover.poll_timeout()?));
        assert_eq!(
            Vec::from_iter(delays.map(|delay| delay.as_millis())),
            [80, 40, 20, 10, 5, 2, 1, 0]
        );
    }
}
