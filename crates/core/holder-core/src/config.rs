//! Configuration of a tab.

use std::time::Duration;

use blindcast_format::{ClusterId, PackRef, SigningKey};
use blindcast_transfer::EndpointConfig;
use serde::{Deserialize, Serialize};

use crate::Usage;

pub struct TabConfig {
    pub router_urls: Vec<String>,
    /// Kept in the store, so that an evicted store also loses its identity.
    pub identity: SigningKey,
    pub seed: u64,
    /// The cluster of an earlier `TabEvent::BindCluster`. The tab refuses any other cluster.
    pub cluster: Option<ClusterId>,
    /// The store has lost its `cluster`, so its packs are offered only to a cluster that knows them.
    pub is_cluster_lost: bool,
    /// Packs in the store that are not known to be damaged.
    pub inventory: Vec<PackRef>,
    /// Packs with bytes that fail verification.
    pub damaged_packs: Vec<PackRef>,
    /// Packs that the store lists but could not read. They count once a retry succeeds.
    pub unavailable_packs: Vec<PackRef>,
    /// The content of the latest `TabEvent::WriteProofs`. It is ignored if it is damaged.
    pub proofs: Vec<u8>,
    pub limits: TabLimits,
    /// Opens no data channel, which hides the tab's IP address from peers.
    pub is_relay_only: bool,
    /// See [`EndpointConfig::is_filter_test_repeated`].
    pub is_filter_test_repeated: bool,
    /// See [`EndpointConfig::is_browser`].
    pub is_browser: bool,
    /// Result of an earlier measurement. Without it, the gateway measures before it places packs.
    pub uplink_kbit_s: Option<u32>,
    /// Limits the scrub to one block per interval, for a store that charges for reads, such as a
    /// bucket. Otherwise it rereads every block; see `journal/damaged-replicas.md`.
    pub scrub_sample_interval: Option<Duration>,
    /// See [`EndpointConfig::paced_unit_duration`].
    pub paced_unit_duration: Duration,
    /// The last `Tab::get_usage` of the previous process.
    pub usage: Usage,
    pub archive: Option<ArchiveConfig>,
}

impl TabConfig {
    /// Returns the configuration of a tab with an empty store and no rate or volume limit.
    pub fn new(
        router_urls: Vec<String>,
        identity: SigningKey,
        seed: u64,
        quota_bytes: u64,
    ) -> Self {
        Self {
            router_urls,
            identity,
            seed,
            cluster: None,
            is_cluster_lost: false,
            inventory: Vec::new(),
            damaged_packs: Vec::new(),
            unavailable_packs: Vec::new(),
            proofs: Vec::new(),
            limits: TabLimits { quota_bytes, ..TabLimits::default() },
            is_relay_only: false,
            is_filter_test_repeated: false,
            is_browser: false,
            uplink_kbit_s: None,
            scrub_sample_interval: None,
            paced_unit_duration: EndpointConfig::DEFAULT_PACED_UNIT_DURATION,
            usage: Usage::default(),
            archive: None,
        }
    }
}

/// Limits that the volunteer sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabLimits {
    /// Total length of stored packs. The gateway moves any excess to other tabs.
    pub quota_bytes: u64,
    pub upload_bytes_per_s: Option<u64>,
    pub download_bytes_per_s: Option<u64>,
    /// Bytes sent and received in 24 hours, after which the tab pauses until that period ends.
    pub daily_volume_bytes: Option<u64>,
}

/// Makes the node an archive: it stores every saved pack and the catalog, and is never counted.
#[derive(Default)]
pub struct ArchiveConfig {
    /// Derived from the cluster secret.
    pub token: [u8; 32],
    /// Bytes that repair may read in 24 hours. Reads by viewers are neither counted nor limited.
    pub daily_refill_bytes: Option<u64>,
}
