//! Figures for the dashboard, metrics and reports. Counters start at 0 with the router.

use blindcast_catalog::CatalogView;
use blindcast_format::PublicKey;
use serde::{Deserialize, Serialize};

/// Figures of the whole cluster, except `local_count`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TabCounts {
    /// Tabs whose replicas count.
    pub counted_count: u64,
    /// Silent or paused tabs.
    pub unresponsive_count: u64,
    pub probation_count: u64,
    /// Tabs that await the first challenges of their inventories.
    pub unverified_count: u64,
    /// Counted tabs that only a relay can reach.
    pub relay_only_count: u64,
    /// Counted tabs that brought replicas of an earlier visit.
    #[serde(default)]
    pub returned_count: u64,
    pub archive_count: u64,
    /// Saved packs that every connected archive node can read.
    pub archived_pack_count: u64,
    /// The other saved packs, and the remaining packs of deleted titles that such a node lacks.
    pub unarchived_pack_count: u64,
    /// Tabs whose gateway is this router, without archive nodes.
    pub local_count: u64,
}

/// The packs of one online archive node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ArchivePacks {
    pub key: PublicKey,
    /// Saved packs, and those of deleted titles.
    pub pack_count: u64,
    /// Those of which no counted tab and no other archive has a copy.
    pub sole_copy_count: u64,
}

impl TabCounts {
    /// Returns whether fewer archive nodes are online than `catalog` has enrolled.
    pub fn is_archive_offline(&self, catalog: &dyn CatalogView) -> bool {
        let enrolled =
            catalog.list_archives().into_iter().filter(|(_, archive)| !archive.is_retired);
        self.archive_count < enrolled.count() as u64
    }
}

/// Figures of the whole cluster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HealthStatistics {
    /// Saved packs.
    pub pack_count: u64,
    /// Packs of uploads in progress.
    pub unsaved_pack_count: u64,
    /// Saved packs with 0, 1, 2, 3, and more than 3 counted holders.
    pub pack_counts_by_replica_count: [u64; 5],
    /// Saved packs with fewer counted holders than the `replication` setting requires.
    pub under_replicated_pack_count: u64,
    /// Saved packs with no counted holder. Parity or an archive node may still restore them.
    pub unavailable_pack_count: u64,
    /// Saved packs that lack a failure domain and have several replicas in one.
    #[serde(default)]
    pub shared_domain_pack_count: u64,
    /// Copies that would restore the required holders of every saved pack.
    pub backlog_replica_count: u64,
}

/// Figures of the whole cluster, in bytes of replicas.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CapacityStatistics {
    /// Sum of the quotas of the counted tabs.
    pub quota_bytes: u64,
    /// The part of `quota_bytes` on relay-only tabs.
    pub relay_only_quota_bytes: u64,
    pub free_bytes: u64,
    /// Counted tabs with free space for a pack of the mean length.
    pub open_tab_count: u32,
    /// Three replicas of every saved or reserved pack, or two where a backup replaces the third.
    pub required_bytes: u64,
    /// Quota less the replicas that eviction keeps, and less the share that repair needs. It is at
    /// most what fits on three distinct tabs within their daily limits. Uploads stop at 0.
    pub headroom_bytes: i64,
    /// Time until the headroom is 0 at the recent decline of its share of the quota, if any.
    pub exhaustion_s: Option<u64>,
    pub recommended_pack_length: u32,
}

/// Figures of this router, as coordinator or as gateway.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RepairStatistics {
    pub is_coordinating: bool,
    /// Packs that this router coordinates and that lack a replica.
    pub task_count: u64,
    pub active_copy_count: u64,
    pub copied_pack_count: u64,
    pub copied_bytes: u64,
    /// Spare replicas that counted again, each in place of a copy.
    #[serde(default)]
    pub promoted_replica_count: u64,
    pub failed_copy_count: u64,
    pub canceled_copy_count: u64,
    pub reconstructed_pack_count: u64,
    pub failed_reconstruction_count: u64,
    /// Replicas whose deletion this router ordered, apart from those of deleted titles.
    pub deleted_replica_count: u64,
    /// Replicas of packs that the catalog removed.
    pub collected_replica_count: u64,
    /// Replicas on this gateway's nodes of packs that the catalog lacks, as after a restore.
    #[serde(default)]
    pub unknown_replica_count: u64,
    /// All bytes that the archive nodes of this gateway have sent.
    #[serde(default)]
    pub archive_sent_bytes: u64,
    pub departure_count: u64,
    /// How long this gateway's tabs have stayed in about the last day, once enough have left.
    pub mean_visit_s: Option<u64>,
    pub median_visit_s: Option<u64>,
    /// Tabs that did not answer a ping in time.
    pub silent_count: u64,
    /// Silent tabs that answered later.
    pub false_silent_count: u64,
    pub passed_challenge_count: u64,
    pub failed_challenge_count: u64,
}
