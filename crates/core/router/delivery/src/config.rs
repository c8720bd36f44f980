//! How much a router sends to viewers, and to which of them (journal/egress-scheduling.md).

use std::time::Duration;

use blindcast_router_membership::{DEFAULT_RELAY_SHARE, RouterConfig};

#[derive(Clone, Copy, Debug)]
pub(crate) struct DeliveryConfig {
    /// Bytes that the router may send for each byte that its viewers locate. The starts of seeks,
    /// and viewers that reach no peer, are served beyond it. Default: 0.18.
    pub(crate) relay_share: f64,
    /// Share of the uplink that the router may use however little its viewers locate. Default: 0.01.
    pub(crate) min_uplink_share: f64,
    /// Time constant over which both shares are averaged. Default: 15 min.
    pub(crate) budget_window: Duration,
    /// A seek that peers would complete later is relayed even if the budget is spent. Default: 600 ms.
    pub(crate) max_budget_deadline: Duration,
    /// The same for a router with a long backlog. Default: 900 ms.
    pub(crate) max_load_deadline: Duration,
    /// The backlog at which that deadline is half of its maximum. Default: 40 ms.
    pub(crate) half_load_backlog: Duration,
    /// Backlog above which a viewer whose peers would be late gets no push. The limit is lower if its
    /// channels open soon. Default: 200 ms.
    pub(crate) max_push_backlog: Duration,
    /// That limit rises by this multiple of the seek's lateness, of which at most `max_push_backlog`
    /// counts. Default: 2.
    pub(crate) lateness_weight: f64,
    /// Lateness is the time that the viewer has waited, or that by which peers would exceed this
    /// duration, which leaves a margin below the limit of 2 s. Default: 1.4 s.
    pub(crate) max_peer_duration: Duration,
    /// A viewer does not relay bytes that new channels deliver by this time. Default: 420 ms.
    pub(crate) min_hedge_deadline: Duration,
    /// Reads that are due within this time are the router's backlog. Default: 2.5 s.
    pub(crate) backlog_horizon: Duration,
    /// Backlog up to which the router serves readers that have another path. Beyond it, their reads
    /// would delay the fills that end the overload (journal/premiere-overload.md). Default: 100 ms.
    pub(crate) max_idle_backlog: Duration,
    /// Routers within this round trip of each other share one cache tree. Default: 50 ms.
    pub(crate) max_region_rtt: Duration,
    /// Time from a seek's request at which the start of its push is due. Default: 150 ms.
    pub(crate) start_deadline: Duration,
    /// The same for the remainder. Default: 400 ms.
    pub(crate) push_deadline: Duration,
    /// Added to both if data channels could take over, less the time that the viewer has waited.
    /// Default: 300 ms.
    pub(crate) push_slack: Duration,
    /// The least share of a seek that its first frame needs: the audio and a key frame. Default: 0.2.
    pub(crate) first_frame_share: f64,
}

impl DeliveryConfig {
    pub(crate) fn new(config: &RouterConfig) -> Self {
        Self { relay_share: config.relay_share, ..Self::default() }
    }
}

impl Default for DeliveryConfig {
    fn default() -> Self {
        Self {
            relay_share: DEFAULT_RELAY_SHARE,
            min_uplink_share: 0.01,
            budget_window: Duration::from_secs(900),
            max_budget_deadline: Duration::from_millis(600),
            max_load_deadline: Duration::from_millis(900),
            half_load_backlog: Duration::from_millis(40),
            max_push_backlog: Duration::from_millis(200),
            lateness_weight: 2.0,
            max_peer_duration: Duration::from_millis(1400),
            min_hedge_deadline: Duration::from_millis(420),
            backlog_horizon: Duration::from_millis(2500),
            max_idle_backlog: Duration::from_millis(100),
            push_deadline: Duration::from_millis(400),
            max_region_rtt: Duration::from_millis(50),
            start_deadline: Duration::from_millis(150),
            push_slack: Duration::from_millis(300),
            first_frame_share: 0.2,
        }
    }
}
