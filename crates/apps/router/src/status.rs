//! One router's state, as the operator's commands, the dashboard and the metrics report it.

use blindcast_catalog::Totals;
use blindcast_native::Traffic;
use blindcast_protocol::RouterId;
use blindcast_router_core::RouterStatistics;
use serde::{Deserialize, Serialize};

use crate::title_scan::TitleCounts;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterStatus {
    pub id: RouterId,
    pub version: String,
    pub uptime_s: u64,
    /// Unix time on the router's clock.
    pub wall_time_s: u64,
    /// The router accepts all sessions and has a synchronized directory.
    pub is_ready: bool,
    /// Why the router is not ready.
    pub reason: Option<String>,
    /// What the router waits for before it votes. It may repair meanwhile.
    pub recovery: Option<String>,
    pub is_leader: bool,
    /// False while uploads cannot proceed through this router.
    pub has_leader: bool,
    pub leader: Option<RouterId>,
    pub is_voter: bool,
    pub voters: Vec<RouterId>,
    /// `voters` is the union of an old and a new set, and a quorum needs a majority of each.
    pub is_changing_voters: bool,
    pub learners: Vec<RouterId>,
    pub connection_count: usize,
    pub refused_connection_count: u64,
    pub catalog: CatalogStatistics,
    /// `None` until the router has a catalog to serve, as are `traffic` and `titles`.
    pub statistics: Option<RouterStatistics>,
    pub traffic: Option<Traffic>,
    pub titles: Option<TitleCounts>,
    /// Enrolled archive nodes that are offline or refuse to follow the log.
    pub failed_archive_count: usize,
    /// Archive nodes that must compare their logs before the routers serve.
    pub awaited_archive_count: usize,
    /// Nodes with commands that the catalog lacks, for which the routers refuse all sessions.
    #[serde(default)]
    pub conflict_count: usize,
    /// Archive nodes that claim such commands without a valid signature. Nothing is deleted meanwhile.
    #[serde(default)]
    pub unverified_conflict_count: usize,
    /// The routers that `routers confirm` has skipped. Nothing is deleted until they answer.
    #[serde(default)]
    pub awaited_routers: Vec<String>,
    /// Unix time at which the TLS certificate in use expires.
    pub certificate_expiry_s: Option<u64>,
    /// Unix time of the latest complete backup from this router, or 0.
    pub backup_time_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogStatistics {
    pub term: u64,
    pub applied_index: Option<u64>,
    /// The last log entry that the slowest online archive node has stored.
    pub archived_index: Option<u64>,
    /// Hash of all rows at `applied_index`, which is equal on all routers.
    pub digest: Option<String>,
    /// The term ID and index of the last applied command. It differs between diverged catalogs.
    #[serde(default)]
    pub last_command: Option<String>,
    pub totals: Totals,
    pub revision_cache_hit_count: u64,
    pub revision_cache_miss_count: u64,
}
