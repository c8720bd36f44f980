//! Figures that a tab shows to its volunteer.

use blindcast_protocol::nat::NatProfile;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TabState {
    #[default]
    Connecting,
    /// A router has a session with the tab, but not its registration.
    Unregistered,
    Serving,
    Paused,
    VolumeLimitReached,
    StoreUnavailable,
}

/// Counters start at 0 when the tab is constructed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabStatistics {
    pub state: TabState,
    pub gateway: Option<u16>,
    pub is_relay_only: bool,
    pub nat: NatProfile,
    pub uplink_kbit_s: Option<u32>,
    pub pack_count: u64,
    /// The answer to `Tab::request_last_replica_count`.
    pub last_replica_count: u32,
    /// From the same answer, the stored packs that the catalog lacks.
    #[serde(default)]
    pub unknown_pack_count: u32,
    pub stored_bytes: u64,
    /// The configured quota, or less if the store has no room for it.
    pub quota_bytes: u64,
    pub active_copy_count: u32,
    pub copied_pack_count: u64,
    pub reconstructed_pack_count: u64,
    pub failed_copy_count: u64,
    /// Pack bytes sent to viewers, tabs and routers.
    pub sent_bytes: u64,
    /// Pack bytes received for copies, reconstructions and the memory cache.
    pub received_bytes: u64,
    /// The part of `received_bytes` for copies from other tabs and for reconstructions.
    pub repair_received_bytes: u64,
}
