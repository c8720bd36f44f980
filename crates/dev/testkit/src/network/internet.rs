//! The delays between access links.

use super::AccessLink;
use crate::{Scenario, random::hash_to_ratio, scenario::RatioRange};

/// The default has one region, in which the RTT of two peers is the mean of their own.
#[derive(Clone, Debug, Default)]
pub struct Internet {
    peer_rtt_ratio: RatioRange,
    /// By region of the sender, then of the receiver.
    region_rtts_ms: Vec<Vec<f64>>,
    router_regions: Vec<u16>,
}

impl Internet {
    pub fn new(scenario: &Scenario) -> Self {
        let regions = &scenario.regions;
        Self {
            peer_rtt_ratio: scenario.network.peer_rtt_ratio,
            region_rtts_ms: regions.iter().map(|region| region.rtt_ms.clone()).collect(),
            router_regions: ((0..).zip(regions))
                .flat_map(|(index, region)| std::iter::repeat_n(index, region.router_count))
                .collect(),
        }
    }

    pub fn get_router_region(&self, router: usize) -> u16 {
        self.router_regions.get(router).copied().unwrap_or(0)
    }

    /// Returns the one-way delay from `sender` to `receiver`, without jitter and queues.
    pub fn get_latency_s(&self, sender: &AccessLink, receiver: &AccessLink) -> f64 {
        let rtt_s = match (sender.is_router, receiver.is_router) {
            (true, _) => receiver.rtt_s,
            (false, true) => sender.rtt_s,
            (false, false) => {
                let RatioRange { min, max } = self.peer_rtt_ratio;
                let (low, high) = (sender.seed.min(receiver.seed), sender.seed.max(receiver.seed));
                let ratio = min + (max - min) * hash_to_ratio(low, high);
                (sender.rtt_s + receiver.rtt_s) * ratio
            }
        };
        let rtts_ms = self.region_rtts_ms.get(usize::from(sender.region));
        (rtt_s + rtts_ms.map_or(0.0, |rtts_ms| rtts_ms[usize::from(receiver.region)] / 1e3)) / 2.0
    }
}
