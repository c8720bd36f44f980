//! The parameters of a simulated cluster.

use std::{sync::Arc, time::Duration};

use blindcast_router_core::ReplicationMode;
use blindcast_testkit::network::{AccessLink, Internet};

#[derive(Clone, Debug)]
pub struct WorldConfig {
    pub seed: u64,
    pub router_count: usize,
    pub router_link: AccessLink,
    /// One for each edge. Its round trip must not be shorter than the routers'.
    pub edge_links: Vec<AccessLink>,
    /// Multiplies the CPU time of the threads of routers and edges. With 0 it is free.
    pub router_cpu_factor: f64,
    pub replication: ReplicationMode,
    pub relies_on_returns: bool,
    pub requires_archive: bool,
    pub internet: Arc<Internet>,
    /// It changes no result.
    pub thread_count: usize,
    /// With several threads, no path to a peer may have a shorter RTT. A higher value runs faster.
    pub min_peer_rtt: Duration,
    /// Tabs copy packs in longer requests, which saves about 30% of the CPU time. It is off by
    /// default because real tabs do not, and is meant for long runs (journal/simulator-speed.md).
    pub has_large_units: bool,
}

impl WorldConfig {
    /// Returns the configuration of a single-threaded world with fast routers, whose CPU is free,
    /// and three replicas of every pack.
    pub fn new(seed: u64, router_count: usize) -> Self {
        let router_link = AccessLink::for_router(1000.0, 0.0);
        Self {
            seed,
            router_count,
            router_link,
            edge_links: Vec::new(),
            router_cpu_factor: 0.0,
            replication: ReplicationMode::Full,
            relies_on_returns: false,
            requires_archive: false,
            internet: Arc::default(),
            thread_count: 1,
            min_peer_rtt: Duration::ZERO,
            has_large_units: false,
        }
    }

    pub(crate) fn get_router_link(&self, router: usize) -> AccessLink {
        AccessLink { region: self.internet.get_router_region(router), ..self.router_link }
    }

    /// Routers exchange messages with a short latency, so they get threads of their own.
    pub(crate) fn get_router_shard_count(&self) -> usize {
        let max_count = (self.thread_count / 4).clamp(1, self.router_count);
        self.router_count.div_ceil(self.router_count.div_ceil(max_count))
    }
}
