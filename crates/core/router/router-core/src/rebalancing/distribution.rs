//! How the tabs' gateway sessions, or their standby sessions, are spread over the routers.

use std::collections::BTreeMap;

use blindcast_protocol::{PeerAddress, RouterId, session::SessionSlot};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

/// Mean number of tabs per router below which no session moves.
const MIN_MEAN_COUNT: f64 = 50.0;

/// Rebalancing starts when a router's count differs from the mean by this ratio of the mean.
const START_DEVIATION_RATIO: f64 = 0.25;

/// The difference must also exceed this many standard deviations of the tabs' random choice.
const START_STANDARD_DEVIATION_COUNT: f64 = 4.0;

/// Rebalancing stops when every count is within this ratio of the mean.
const STOP_DEVIATION_RATIO: f64 = 0.1;

/// Share of a router's surplus that moves in one round.
const MOVED_SURPLUS_RATIO: f64 = 0.02;

pub(super) struct Distribution {
    pub(super) slot: SessionSlot,
    pub(super) counts: BTreeMap<RouterId, u32>,
    mean_count: f64,
}

impl Distribution {
    /// Counts the sessions in `slot` that are with one of `routers`.
    pub(super) fn new(
        slot: SessionSlot,
        routers: &[RouterId],
        addresses: impl Iterator<Item = PeerAddress>,
    ) -> Self {
        let mut counts: BTreeMap<_, _> = routers.iter().map(|router| (*router, 0)).collect();
        for router in addresses.filter_map(|address| address.get_router(slot)) {
            counts.entry(router).and_modify(|count| *count += 1);
        }
        let mean_count = f64::from(counts.values().sum::<u32>()) / routers.len().max(1) as f64;
        Self { slot, counts, mean_count }
    }

    /// The tolerance is narrower while `is_rebalancing`.
    pub(super) fn is_uneven(&self, is_rebalancing: bool) -> bool {
        let mean = self.mean_count;
        let tolerance = if is_rebalancing {
            STOP_DEVIATION_RATIO * mean
        } else {
            (START_DEVIATION_RATIO * mean).max(START_STANDARD_DEVIATION_COUNT * mean.sqrt())
        };
        mean >= MIN_MEAN_COUNT
            && self.counts.values().any(|count| (f64::from(*count) - mean).abs() > tolerance)
    }

    /// Returns the router to which the session of `address` moves in this round, if it does.
    pub(super) fn draw_target(
        &self,
        address: &PeerAddress,
        random: &mut StdRng,
    ) -> Option<RouterId> {
        let count = f64::from(*self.counts.get(&address.get_router(self.slot)?)?);
        if random.random::<f64>() * count >= MOVED_SURPLUS_RATIO * (count - self.mean_count) {
            return None;
        }
        let deficits: Vec<_> = (self.counts.iter())
            .map(|(router, count)| (*router, self.mean_count - f64::from(*count)))
            .filter(|(router, deficit)| *deficit > 0.0 && *router != address.gateway)
            .collect();
        let (target, _) = deficits.choose_weighted(random, |(_, deficit)| *deficit).ok()?;
        Some(*target)
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::PeerId;

    use super::*;

    /// Returns whether rebalancing starts, and whether it continues, if router N has `counts[N]` tabs.
    fn assess_counts(counts: &[usize]) -> [bool; 2] {
        let routers: Vec<_> = (0..counts.len() as u16).map(RouterId).collect();
        let addresses = routers.iter().zip(counts).flat_map(|(&gateway, &count)| {
            std::iter::repeat_n(PeerAddress { id: PeerId([0; 16]), gateway, standby: None }, count)
        });
        let distribution = Distribution::new(SessionSlot::Gateway, &routers, addresses);
        [false, true].map(|is_rebalancing| distribution.is_uneven(is_rebalancing))
    }

    #[test]
    fn starts_at_a_larger_deviation_than_it_stops() {
        assert_eq!(assess_counts(&[700, 1150, 1150]), [true, true]);
        assert_eq!(assess_counts(&[800, 1100, 1100]), [false, true]);
        assert_eq!(assess_counts(&[920, 1040, 1040]), [false, false]);
    }

    #[test]
    fn does_not_start_for_random_variation_or_in_a_small_cluster() {
        assert_eq!(assess_counts(&[70, 115, 115]), [false, true]);
        assert_eq!(assess_counts(&[0, 0, 140]), [false, false]);
    }
}
