//! Chooses how much of a seek to push: the length at which waiting and egress cost least together.
//!
//! Waiting costs its square, so that scarce egress goes to the slowest seeks. The start of playback
//! outweighs the end of the segment, so only an overloaded router declines it
//! (journal/push-cost-model.md).

use std::time::Duration;

use blindcast_transfer::Forecast;

/// Weight of the wait for the start of playback, relative to that for the whole seek.
const START_WEIGHT: f64 = 6.0;

/// The state of a push after some of the seek's units. Times are seconds from the seek's start.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Prefix {
    pub(crate) byte_count: f64,
    pub(crate) arrival_s: f64,
    /// Of all of its bytes, in squared seconds.
    pub(crate) price: f64,
}

#[derive(Debug)]
pub(crate) struct SeekCost {
    /// The viewer's data channels, from its request.
    pub(crate) peers: Forecast,
    /// Time for which the viewer had waited at its request.
    pub(crate) elapsed: Duration,
    pub(crate) total_bytes: f64,
    /// The bytes that the first frame needs, and when a push would deliver them.
    pub(crate) start: Prefix,
    pub(crate) media_duration: Duration,
}

impl SeekCost {
    fn predict_peers_s(&self, byte_count: f64) -> f64 {
        if byte_count > 0.0 {
            self.elapsed.as_secs_f64() + self.peers.predict_arrival_s(byte_count)
        } else {
            0.0
        }
    }

    pub(crate) fn predict_completion_s(&self, pushed: Prefix) -> f64 {
        pushed.arrival_s.max(self.predict_peers_s(self.total_bytes - pushed.byte_count))
    }

    /// Returns the earliest start of playback that does not wait for the peers later.
    fn predict_playable_s(&self, pushed: Prefix) -> f64 {
        let lead_bytes = pushed.byte_count - self.start.byte_count;
        let lead_s = lead_bytes.max(0.0) / self.total_bytes * self.media_duration.as_secs_f64();
        // Channels deliver out of order, so their first bytes play only with about a start's worth.
        let next_bytes = self.start.byte_count.min(self.total_bytes - pushed.byte_count);
        self.start.arrival_s.max(self.predict_peers_s(next_bytes) - lead_s)
    }

    fn get_cost(&self, pushed: Prefix) -> f64 {
        let has_start = pushed.byte_count >= self.start.byte_count;
        let playable_s = if has_start {
            self.predict_playable_s(pushed)
        } else {
            self.predict_peers_s(self.start.byte_count)
        };
        START_WEIGHT * playable_s.powi(2) + self.predict_completion_s(pushed).powi(2) + pushed.price
    }

    /// Returns the index of the cheapest of `prefixes`, which ascend from the empty one.
    pub(crate) fn choose_prefix(&self, prefixes: &[Prefix]) -> usize {
        let costs = prefixes.iter().map(|prefix| self.get_cost(*prefix)).enumerate();
        costs.min_by(|left, right| left.1.total_cmp(&right.1)).map_or(0, |(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::EgressBudget;

    /// Returns the pushed tenths of a segment of 1 MB, whose first frame needs two.
    fn count_pushed_tenths(backlog_ms: u64) -> usize {
        let mut budget = EgressBudget::new(0.2, 10_000_000);
        budget.record_seek(1e6);
        let price = budget.get_price(Duration::from_millis(backlog_ms));
        let prefixes = Vec::from_iter((0..=10).map(|index| {
            let byte_count = f64::from(index) * 1e5;
            Prefix { byte_count, arrival_s: 0.1 + byte_count / 5e6, price: price * byte_count }
        }));
        let rtt = Duration::from_millis(50);
        let cost = SeekCost {
            peers: Forecast::for_new_connections(6 * rtt, rtt, (12, true), 1e7),
            elapsed: Duration::ZERO,
            total_bytes: 1e6,
            start: prefixes[2],
            media_duration: Duration::from_secs(2),
        };
        cost.choose_prefix(&prefixes)
    }

    #[test]
    fn push_shrinks_to_the_start_of_playback_and_ends_only_near_a_stall() {
        let [idle, busy, stalling] = [0, 300, 590].map(count_pushed_tenths);
        assert!(
            idle >= 9 && (2..=5).contains(&busy) && stalling == 0,
            "{idle}, {busy}, {stalling}"
        );
    }
}
