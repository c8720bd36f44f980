//! Where the time of seeks and of routers went.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::Summary;

/// The steps of a seek, each named after the phase that ends it.
pub(crate) const STEP_NAMES: [&str; 4] = ["opened", "located", "first_slice", "completed"];

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SeekBreakdown {
    pub all: SeekGroup,
    pub slowest_percent: SeekGroup,
    /// By the viewer's region.
    pub by_region: Vec<SeekGroup>,
}

/// Some of the successful seeks. Each ratio is a share of them, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SeekGroup {
    pub count: usize,
    pub latency_ms: Summary,
    /// Until the title is open, from then until a router's reply, the first slice and the last one.
    pub steps_ms: [Summary; STEP_NAMES.len()],
    pub link_ratios: Vec<f64>,
    pub region_ratios: Vec<f64>,
    /// A router of another region named the sources.
    pub remote_router_ratio: f64,
    /// The viewer sent more than one request for that.
    pub hedged_ratio: f64,
    /// The request waited over 100 ms for the router's core thread.
    pub busy_core_ratio: f64,
    /// The router's uplink had a backlog of over 100 ms.
    pub busy_uplink_ratio: f64,
    /// The share of the bytes that came from routers and edges, and not over data channels.
    pub server_bytes_ratio: f64,
}

/// Shares of one router's time. The core thread and the uplink work in parallel.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct RouterActivity {
    /// The means over `RouterReport::peak_period_s`.
    pub computing_ratio: f64,
    pub sending_ratio: f64,
    /// Each sample's end in seconds of the measured period, with both ratios.
    pub samples: Vec<[f64; 3]>,
}

pub(super) fn format_percents(ratios: impl IntoIterator<Item = f64>) -> String {
    Vec::from_iter(ratios.into_iter().map(|ratio| format!("{:.0}", ratio * 100.0))).join("/") + "%"
}

impl Display for SeekGroup {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [opened, located, first_slice, completed] = self.steps_ms;
        write!(
            formatter,
            "{} ms = open {opened} + locate {located} + first byte {first_slice} + rest {completed}; \
             links {}, regions {}, remote router {}, hedged {}, busy core {}, busy uplink {}, \
             servers' bytes {}",
            self.latency_ms,
            format_percents(self.link_ratios.iter().copied()),
            format_percents(self.region_ratios.iter().copied()),
            format_percents([self.remote_router_ratio]),
            format_percents([self.hedged_ratio]),
            format_percents([self.busy_core_ratio]),
            format_percents([self.busy_uplink_ratio]),
            format_percents([self.server_bytes_ratio]),
        )
    }
}
