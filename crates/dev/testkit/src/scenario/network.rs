//! The `[network]` and `[[regions]]` tables.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The RTT of two peers over the sum of their RTTs to a router.
    pub peer_rtt_ratio: RatioRange,
    pub jitter_ms: f64,
    pub nat: NatShares,
    pub ipv6_ratio: f64,
    /// Tabs and viewers have Chromium's handshake time and data channel rate limits.
    pub browser_costs: bool,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            peer_rtt_ratio: RatioRange { min: 0.5, max: 0.5 },
            jitter_ms: 0.0,
            nat: NatShares { open: 1.0, ..NatShares::default() },
            ipv6_ratio: 0.0,
            browser_costs: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RatioRange {
    pub min: f64,
    pub max: f64,
}

impl Default for RatioRange {
    fn default() -> Self {
        Network::default().peer_rtt_ratio
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NatShares {
    pub open: f64,
    pub port_restricted: f64,
    pub symmetric: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub share: f64,
    /// Routers are assigned to the regions in order of their indices.
    #[serde(default)]
    pub router_count: usize,
    /// Added to every path to the region of the same index.
    pub rtt_ms: Vec<f64>,
}
