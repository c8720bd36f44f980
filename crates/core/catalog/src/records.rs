//! Rows of the catalog that are visible to its readers.

use blindcast_format::{ClusterId, MerkleRoot, PackRef, PublicKey, TitleId};
use blindcast_protocol::{RouterId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    pub id: ClusterId,
    pub operator: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterRecord {
    pub id: RouterId,
    /// WebSocket URL for peers and other routers.
    pub url: String,
    /// `host:port` of the router's STUN server.
    pub stun_address: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub quota_bytes: u64,
    /// Total length of one replica of the member's reserved and saved packs, parity included.
    pub used_bytes: u64,
    /// False for a removed member that still has titles or leases.
    pub is_enrolled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Title {
    pub owner: PublicKey,
    /// Oldest first; never empty.
    pub revisions: Vec<MerkleRoot>,
    /// Total length of one replica of the title's saved packs, parity included.
    pub stored_bytes: u64,
    pub updated: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub title_count: u64,
    /// Reserved and saved packs.
    pub pack_count: u64,
    /// Total length of one replica of those packs.
    pub pack_bytes: u64,
    /// The serial that the next new pack gets. Serials are sequential, but jump after a restore.
    pub next_serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LivePack {
    pub pack: PackRef,
    pub title: TitleId,
    /// False while only leases hold the pack.
    pub is_saved: bool,
    pub is_parity: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackStatus {
    Live(LivePack),
    /// Final, even on a stale replica: holders may delete the pack.
    Removed,
    /// This replica is behind, was restored from an older backup, or failed to read. Keep the pack.
    Unknown,
}
