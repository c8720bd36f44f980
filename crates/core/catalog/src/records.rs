//! Rows of the catalog that are visible to its readers.

use std::{ops::Add, time::Duration};

use blindcast_format::{ClusterId, Epoch, MerkleRoot, PackRef, PublicKey, TitleId};
use blindcast_protocol::{RouterId, Timestamp, WallTime};
use serde::{Deserialize, Serialize};

/// Microseconds on the catalog's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CatalogTime(pub u64);

impl Add<Duration> for CatalogTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self((Timestamp(self.0) + duration).0)
    }
}

/// Names one upload attempt among those of an owner. The uploader chooses it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub u128);

/// Number of a commit. It is never repeated, so a cache keyed by it needs no invalidation.
pub type RevisionNumber = u64;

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
    /// False for a removed member.
    pub is_enrolled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Title {
    pub owner: PublicKey,
    /// Oldest first; never empty.
    pub revisions: Vec<MerkleRoot>,
    /// Total length of one replica of the title's saved packs, parity included.
    pub stored_bytes: u64,
    pub updated: WallTime,
}

/// What a title's next revision continues. A deletion stores it for ever, as the tombstone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TitleHead {
    /// The latest root, which is the next revision's parent.
    pub root: MerkleRoot,
    /// Above every epoch that the title has used.
    pub next_epoch: Epoch,
}

/// A title that archives keep until `purge_time`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedTitle {
    /// Its `updated` is the time of the deletion.
    pub record: Title,
    pub revision_numbers: Vec<RevisionNumber>,
    pub purge_time: CatalogTime,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    pub name: String,
    /// A retired archive counts for nothing, and cannot enroll itself again.
    pub is_retired: bool,
    /// Always false from schema version 5 on, which has the table `Conflicts`.
    pub is_conflicting_v4: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub title_count: u64,
    /// Reserved and saved packs.
    pub pack_count: u64,
    /// Total length of one replica of those packs.
    pub pack_bytes: u64,
    /// The serial that the next new pack gets. Serials are sequential, but jump with each term.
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
    /// Its title was deleted and can be restored: archives keep the pack, and tabs until one has it.
    Retained(PackRef),
    /// A logged command removed it. Final, even on a stale replica: every holder may delete it.
    Removed,
    /// This replica is behind, damaged or restored from an older backup. Keep the pack.
    Unknown,
}

impl PackStatus {
    /// Returns the pack if it is live or retained.
    pub fn to_pack_ref(self) -> Option<PackRef> {
        match self {
            Self::Live(LivePack { pack, .. }) | Self::Retained(pack) => Some(pack),
            Self::Removed | Self::Unknown => None,
        }
    }
}

/// Why tabs keep a deleted title's packs, even while no archive is enrolled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetentionHold {
    /// An archive was retired after the deletion, so its successor may need the replicas.
    AwaitsArchive,
    /// A restored backup may lack an undeletion. Nothing is deleted or purged before
    /// `Command::CollectUnknownPacks`.
    AwaitsCollection,
}
