//! The tunables of `network` and `rebalancing`.

use std::time::Duration;

/// Rates that all sessions of one client network share.
#[derive(Clone, Copy, Debug)]
pub struct AddressLimits {
    /// Requests to open, locate or report. A playing viewer sends about one per second.
    pub locates_per_s: f64,
    /// Such requests at once.
    pub locate_burst: f64,
    /// Offers and answers to one addressee. A seek sends at most four offers to a holder.
    pub signals_per_s: f64,
    /// Such messages at once.
    pub signal_burst: f64,
    /// Relayed bytes with seek priority, as a share of the uplink.
    pub seek_uplink_share: f64,
    /// Such bytes at once.
    pub seek_burst_bytes: f64,
    /// Reads while the relay's table of fetches is half full. One network cannot fill the other
    /// half before its fetches time out.
    pub contended_reads_per_s: f64,
    /// Such reads at once.
    pub contended_read_burst: f64,
}

impl Default for AddressLimits {
    fn default() -> Self {
        Self {
            locates_per_s: 500.0,
            locate_burst: 2000.0,
            signals_per_s: 50.0,
            signal_burst: 200.0,
            seek_uplink_share: 0.05,
            seek_burst_bytes: 16e6,
            contended_reads_per_s: 50.0,
            contended_read_burst: 500.0,
        }
    }
}

/// How a router detects failed peers and routers.
#[derive(Clone, Copy, Debug)]
pub struct LivenessConfig {
    /// Time in which a connection must authenticate.
    pub handshake_timeout: Duration,
    /// Idle time after which a gateway pings a tab, per 1,000 sessions, rounded up. A tab notices
    /// that both of its routers are silent only after this interval, but pings are a third of the
    /// control messages.
    pub tab_ping_interval_step: Duration,
    /// Limit of that idle time.
    pub max_tab_ping_interval: Duration,
    /// Idle time after which any other session is pinged, to release those of vanished peers.
    pub ping_interval: Duration,
    /// Time after a ping at which a tab counts as silent. It allows three TCP retransmissions.
    pub pong_timeout: Duration,
    /// Time after a ping at which a session is closed.
    pub close_timeout: Duration,
    /// Added to `RouterConfig::router_timeout` per full 1,000 sessions, and again for each recent
    /// death of a router. A busy router's heartbeats are late, and the failover of its peers would
    /// make the other routers late too (journal/real-machines.md).
    pub router_timeout_step: Duration,
    /// Time for which a death counts as recent.
    pub recent_death_duration: Duration,
    /// Limit of the resulting timeout.
    pub max_router_timeout: Duration,
    /// Duration of a partial partition after which the router with the higher ID sheds its peers.
    pub partial_partition_timeout: Duration,
}

impl Default for LivenessConfig {
    fn default() -> Self {
        Self {
            handshake_timeout: Duration::from_secs(10),
            tab_ping_interval_step: Duration::from_millis(250),
            max_tab_ping_interval: Duration::from_millis(1500),
            ping_interval: Duration::from_secs(60),
            pong_timeout: Duration::from_secs(2),
            close_timeout: Duration::from_secs(30),
            router_timeout_step: Duration::from_millis(100),
            recent_death_duration: Duration::from_secs(20),
            max_router_timeout: Duration::from_secs(5),
            partial_partition_timeout: Duration::from_secs(2),
        }
    }
}

/// When and how fast tabs' sessions move between routers.
#[derive(Clone, Copy, Debug)]
pub struct RebalancingConfig {
    /// Time after a change of the cluster view, or an overload, in which no session moves. It
    /// exceeds a failover, and one step of a rolling restart.
    pub stabilization_delay: Duration,
    /// Time between the checks of a balanced cluster. Each visits every tab of the directory.
    pub check_interval: Duration,
    /// Time between rounds. The directory shows a round's moves before the next one.
    pub round_interval: Duration,
    /// Redirects by one router in a round. A tab sends its whole inventory to a new gateway.
    pub max_redirect_count: usize,
    /// Mean number of tabs per router below which no session moves.
    pub min_mean_count: f64,
    /// Rebalancing starts when a router's count differs from the mean by this ratio of the mean.
    pub start_deviation_ratio: f64,
    /// The difference must also exceed this many standard deviations of the tabs' random choice.
    pub start_standard_deviation_count: f64,
    /// Rebalancing stops when every count is within this ratio of the mean.
    pub stop_deviation_ratio: f64,
    /// Share of a router's surplus that moves in one round.
    pub moved_surplus_ratio: f64,
}

impl Default for RebalancingConfig {
    fn default() -> Self {
        Self {
            stabilization_delay: Duration::from_secs(30),
            check_interval: Duration::from_secs(10),
            round_interval: Duration::from_secs(1),
            max_redirect_count: 100,
            min_mean_count: 50.0,
            start_deviation_ratio: 0.25,
            start_standard_deviation_count: 4.0,
            stop_deviation_ratio: 0.1,
            moved_surplus_ratio: 0.02,
        }
    }
}
