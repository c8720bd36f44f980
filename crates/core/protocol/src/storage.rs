//! Messages between a tab and its gateway about stored packs.
//!
//! An order is a lease. The gateway repeats it with a new capability while the tab reports progress,
//! and the tab abandons it when the capability expires.
//!
//! Challenges are not listed here: they are ordinary block reads.

use blindcast_format::{
    BlockRange, ClusterId, PackRef, PackSerial, PeerId, Signable, Signed, Stripe,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Priority, RequestId, RouterId, capability::SignedCapability, nat::NatProfile, signal::Source,
};

/// Counted holders of a new pack, and of every pack without a backup.
pub const REPLICA_COUNT: usize = 3;

/// Serials per message, and therefore packs per tab. An archive node sends several messages.
pub const MAX_INVENTORY_LENGTH: usize = 131_072;

/// Serials in each of those messages. A router applies one in about 2 ms, for which seeks wait.
pub const ARCHIVE_INVENTORY_PART_LENGTH: usize = 16_384;

/// Packs per `IdentifyPacks`.
pub const MAX_IDENTIFIED_PACK_COUNT: usize = 256;

/// Concurrent copies to one tab. Each needs memory for its pack and a data channel per source.
pub const MAX_SLOT_COUNT: u8 = 32;

/// Messages of equal length in which a tab answers `MeasureUplink`.
pub const PADDING_MESSAGE_COUNT: u32 = 16;

/// Bytes per answer to `MeasureUplink`.
pub const MAX_PADDING_LENGTH: u32 = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StorageMessage {
    FromTab(TabMessage),
    FromGateway(GatewayMessage),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TabMessage {
    /// Makes the receiver this tab's gateway.
    Register(Box<Registration>),
    /// The tab is registering with another gateway.
    Unregister,
    /// Part of an archive node's inventory. These messages follow its registration.
    ArchiveInventory {
        serials: Vec<PackSerial>,
        is_last: bool,
    },
    Status(TabStatus),
    /// The bytes that an archive node has sent since its previous such message.
    ArchiveEgress {
        byte_count: u64,
    },
    /// Whether so many samples of an archive's store fail that its unread packs cannot be relied on.
    ArchiveHealth {
        is_store_failing: bool,
    },
    /// The store verified and flushed the pack.
    Stored {
        serial: PackSerial,
        capacity: Capacity,
    },
    CopyFailed {
        serial: PackSerial,
        reason: CopyFailure,
        capacity: Capacity,
    },
    /// The pack was deleted.
    Dropped {
        serial: PackSerial,
        capacity: Capacity,
    },
    /// A source of a copy sent invalid blocks or none. The source's gateway checks the claim.
    Report {
        peer: PeerId,
        serial: PackSerial,
    },
    Padding(Bytes),
    /// The burst that `MeasureUplink` requests would take too much of the daily volume.
    MeasurementDeclined,
    /// The tab's own estimate of its uplink has changed.
    UplinkEstimated {
        kbit_s: u32,
    },
    /// `None` if the tab does not hold the pack.
    Receipt {
        request: RequestId,
        receipt: Option<Box<Signed<Receipt>>>,
    },
    DeletionNonce {
        request: RequestId,
        nonce: DeletionNonce,
    },
    /// A read of the pack failed. The tab keeps the record and serves what it can. These messages
    /// also follow a registration, whose inventory omits such packs.
    Unreadable {
        serial: PackSerial,
        error: ReadError,
    },
    /// A pack that was unavailable is readable again.
    Available {
        serial: PackSerial,
    },
    /// Answers a repeated `Copy` with the verified bytes so far.
    CopyProgress {
        serial: PackSerial,
        byte_count: u64,
    },
    /// Answers a repeated `Decode`, and reports its end.
    Decoding {
        request: RequestId,
        status: DecodingStatus,
    },
    /// The gateway answers with `LastReplicaCount`, at most once per second.
    CountLastReplicas,
    /// The tab still has the pack, because the nonce of a `Delete` had expired or the store failed.
    DeletionRefused {
        serial: PackSerial,
    },
    /// Precedes the registration of a store that has lost its cluster ID. Serials mean other packs
    /// in another cluster, which could have the tab delete them.
    IdentifyPacks(Vec<PackRef>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GatewayMessage {
    /// The tab is not registered, because the directory has a registration with this counter.
    StaleRegistration {
        counter: u64,
    },
    /// Requests `length` bytes of `Padding`.
    MeasureUplink {
        length: u32,
    },
    UplinkMeasured {
        kbit_s: u32,
    },
    /// Repeating an order replaces its sources, priority and capability.
    Copy(Box<CopyOrder>),
    /// Replaces a decoding with another request ID.
    Decode(Box<DecodingOrder>),
    CancelDecoding,
    CancelCopy {
        serial: PackSerial,
    },
    /// The ordered replica counts. The tab stores `proof`, and presents it when it registers.
    Placed {
        serial: PackSerial,
        proof: PlacementProof,
    },
    SignReceipt {
        request: RequestId,
        pack: PackRef,
        nonce: [u8; 16],
    },
    IssueDeletionNonce {
        request: RequestId,
        serial: PackSerial,
        /// The deletion makes room for a copy, so a tab that accepts none does not answer.
        is_eviction: bool,
    },
    /// Deletes a replica whose other copies passed challenges, unless `nonce` has expired.
    Delete {
        serial: PackSerial,
        nonce: DeletionNonce,
    },
    /// Invalidates the nonces for the replica, because another's deletion may rely on it.
    KeepReplica {
        serial: PackSerial,
    },
    /// Deletes a pack whose deletion the catalog has logged.
    Discard {
        serial: PackSerial,
    },
    LastReplicaCount {
        /// Saved packs of which no other tab or archive has a copy that counts.
        count: u32,
        /// Packs that the catalog lacks, as after a restore. Nothing counts or repairs their copies.
        unknown_count: u32,
    },
    EvictDamaged(Box<EvictionOrder>),
    /// `is_own` if the catalog has one of the packs, and none of their serials names another pack.
    PacksIdentified {
        is_own: bool,
    },
}

/// Has a tab delete its damaged replica, if `sources` serve every block of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictionOrder {
    pub pack: PackRef,
    /// The replicas that remain.
    pub sources: [Source; 2],
    pub capability: SignedCapability,
}

/// Why a store returned no bytes, from the less to the more severe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadError {
    /// Any I/O error, absent file or object, or timeout. It says nothing about the stored bytes.
    Unavailable,
    /// The store read bytes that fail verification.
    Corrupt,
}

impl From<TabMessage> for crate::Message {
    fn from(message: TabMessage) -> Self {
        Self::Storage(StorageMessage::FromTab(message))
    }
}

impl From<GatewayMessage> for crate::Message {
    fn from(message: GatewayMessage) -> Self {
        Self::Storage(StorageMessage::FromGateway(message))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    /// Increases with every registration of one store. The highest counter names the gateway.
    pub counter: u64,
    pub status: TabStatus,
    /// Result of an earlier measurement, used until the gateway repeats it.
    pub uplink_kbit_s: Option<u32>,
    /// Proves that the operator runs this node as an archive.
    pub archive_token: Option<[u8; 32]>,
    pub inventory: Vec<PackSerial>,
    /// In the order of `inventory`. It may be shorter.
    pub proofs: Vec<Option<PlacementProof>>,
}

/// A MAC over a tab's ID and a pack's serial, which shows that a router placed that replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementProof(pub [u8; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabStatus {
    pub standby: Option<RouterId>,
    pub capacity: Capacity,
    /// The volunteer's limit, or less if the store is known to be too small for it.
    pub quota_bytes: u64,
    /// The volunteer's limit on the upload rate.
    pub max_uplink_kbit_s: Option<u32>,
    /// The download rate that the volunteer's limits allow.
    pub max_downlink_kbit_s: Option<u32>,
    /// The download rate, if the latest copies appeared to saturate the link. Slow sources can too.
    pub saturated_downlink_kbit_s: Option<u32>,
    pub connectivity: Connectivity,
    /// False while the tab is paused or past its volume limit. It then keeps its packs, uncounted.
    pub is_serving: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// Quota less stored packs. Copies in progress are not subtracted.
    pub free_bytes: u64,
    /// Number of concurrent copies that the tab accepts.
    pub slot_count: u8,
    /// Number of concurrent copies that may read from the tab. With 0, only those without another source do.
    pub send_limit: u8,
    /// Stored bytes beyond the quota.
    pub excess_bytes: u64,
    /// The most that evictions can raise `free_bytes` to, if the daily limit or a store that refuses
    /// writes or deletions bounds it.
    pub max_free_bytes: Option<u64>,
}

impl Capacity {
    /// Returns the bytes by which evictions could raise `free_bytes`, at most.
    pub fn get_reclaimable_bytes(&self) -> u64 {
        self.max_free_bytes.unwrap_or(u64::MAX).saturating_sub(self.free_bytes)
    }
}

/// Whether data channels to other tabs open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Connectivity {
    Untested,
    Direct,
    RelayOnly,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyOrder {
    pub pack: PackRef,
    pub sources: CopySources,
    /// If the sources lack blocks, a tab without a record of the pack stores the others as a corrupt
    /// replica. The copy still fails.
    pub allows_missing_blocks: bool,
    pub priority: Priority,
    pub capability: SignedCapability,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopySources {
    Holders(Vec<Source>),
    Uploaders(Vec<Source>),
    /// The consecutive parts of a reconstructed pack, each with the tab that decoded it.
    Parts(Vec<(PackRef, Source)>),
}

impl CopySources {
    /// Returns whether a tab with `nat` needs no relay other than for sources that always need one.
    pub fn can_connect(&self, nat: NatProfile) -> bool {
        let is_reached = |source: &Source| source.is_direct && source.nat.can_connect(nat);
        match self {
            Self::Holders(sources) | Self::Uploaders(sources) => {
                sources.iter().any(is_reached) || sources.iter().all(|source| !source.is_direct)
            }
            Self::Parts(parts) => {
                parts.iter().all(|(_, source)| is_reached(source) || !source.is_direct)
            }
        }
    }
}

/// Has a tab decode one block range of the lost packs of a stripe, and serve it from memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecodingOrder {
    pub request: RequestId,
    pub stripe: Stripe,
    pub targets: Vec<PackSerial>,
    pub blocks: BlockRange,
    /// Sources of each row of `stripe`, the best first; empty for an unavailable row.
    pub sources: Vec<Vec<Source>>,
    /// The only target is read from its damaged replicas, and only the blocks that they lack are
    /// decoded. `blocks` is the whole shard.
    pub is_block_repair: bool,
    pub priority: Priority,
    pub capability: SignedCapability,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DecodingStatus {
    Reading {
        byte_count: u64,
    },
    /// The part of each target.
    Finished(Vec<PackRef>),
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyFailure {
    /// The sources did not deliver the pack.
    Sources,
    /// The tab has no free slot or space, or is paused.
    Refused,
    /// The store failed to write.
    Store,
    /// The bytes hash to the pack ID but not to the chunk IDs in the pack's header.
    InvalidPack,
    /// An archive has rewritten the pack, and still cannot read it.
    Unreadable,
}

/// A tab's statement that it holds a pack whose IDs it recomputed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub cluster: ClusterId,
    pub pack: PackRef,
    /// Chosen by the uploader, so that a receipt cannot predate its request.
    pub nonce: [u8; 16],
}

impl Signable for Receipt {
    const DOMAIN: &'static str = "blindcast v1 pack receipt";
}

/// Limits the validity of a `Delete` order to a few seconds on the tab's own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionNonce(pub u64);
