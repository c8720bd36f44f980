//! Configuration of a router.

use blindcast_protocol::RouterId;
use serde::{Deserialize, Serialize};

/// Sizes the relay limits if no uplink is configured: 1 Gbit/s.
const DEFAULT_UPLINK_BYTES_PER_S: u64 = 125_000_000;

/// The default of [`RouterConfig::relay_share`] (journal/egress-scheduling.md).
pub const DEFAULT_RELAY_SHARE: f64 = 0.18;

/// How many replicas the tabs keep of a pack that archives back. Any other pack has
/// three. All routers should have the same value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicationMode {
    /// Two, and three of the most watched packs.
    #[default]
    Adaptive,
    /// Three. Fewer packs are lost if all archives fail at once, but volunteers send up to three
    /// times as much. See `journal/replica-value.md`.
    Full,
    /// Two of the most watched packs and none of the others, which saves most of the volunteers'
    /// traffic. It is not the default because the archives then serve the other packs and hold
    /// their only copies. See `journal/archive-tier.md`.
    Demand,
}

#[derive(Clone)]
pub struct RouterConfig {
    pub id: RouterId,
    /// Shared by all routers. It authenticates mesh connections and keys the deletion order and
    /// the proofs of placement.
    pub cluster_secret: [u8; 32],
    /// Rate of all egress, or `None` to send without pacing.
    pub uplink_bytes_per_s: Option<u64>,
    /// The public URL of the range endpoint, or `None` if the router has none.
    pub range_url: Option<String>,
    /// Memory for the ciphertext that the router has relayed. The default holds a premiere's first minutes.
    pub scene_cache_bytes: usize,
    /// Identifies the log of one bootstrap or restore, in which denials are numbered.
    pub history: u64,
    /// Random, except in simulations.
    pub seed: u64,
    /// Whether the sessions of one client network share rate limits.
    pub has_address_limits: bool,
    pub replication: ReplicationMode,
    /// Lets one directory archive, or the stores of closed tabs, replace a pack's third replica while
    /// most tabs are returning ones. That saves 30 to 40% of the volunteers' traffic without two
    /// archives. It is off because packs are lost if fans stop returning; turn it on only if the
    /// dashboard has shown over 70% of returning tabs for weeks. See `journal/returning-tabs.md`.
    pub relies_on_returns: bool,
    /// Refuses uploads of new packs while no archive is enrolled.
    pub requires_archive: bool,
    /// Bytes that the router may send for each byte that its viewers locate. The starts of seeks,
    /// and viewers that reach no peer, are served beyond it.
    pub relay_share: f64,
}

impl RouterConfig {
    pub fn new(id: RouterId, cluster_secret: [u8; 32], seed: u64) -> Self {
        Self {
            id,
            cluster_secret,
            uplink_bytes_per_s: None,
            range_url: None,
            scene_cache_bytes: 256 << 20,
            history: 0,
            seed,
            has_address_limits: true,
            replication: ReplicationMode::default(),
            relies_on_returns: false,
            requires_archive: false,
            relay_share: DEFAULT_RELAY_SHARE,
        }
    }

    pub fn get_uplink_bytes_per_s(&self) -> u64 {
        self.uplink_bytes_per_s.unwrap_or(DEFAULT_UPLINK_BYTES_PER_S).max(1)
    }

    /// Returns a seed that is distinct for each `purpose` and router, and secret.
    pub fn derive_seed(&self, purpose: &str) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("blindcast v1 router seed");
        hasher.update(&self.cluster_secret).update(&self.seed.to_le_bytes());
        hasher.update(&self.id.0.to_le_bytes()).update(purpose.as_bytes()).finalize().into()
    }
}

/// Returns the token with which an archive node registers. It does not reveal the secret.
pub fn derive_archive_token(cluster_secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("blindcast v1 archive token", cluster_secret)
}
