//! Messages between a tab and its gateway about stored packs.
//!
//! Challenges are not listed here: they are ordinary block reads.

use blindcast_format::{
    ClusterId, MerkleRoot, PackId, PackRef, PackSerial, PeerId, Signable, Signed, Stripe, Term,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Priority, RequestId, RouterId, capability::SignedCapability, signal::Source};

/// Counted holders per pack.
pub const REPLICA_COUNT: usize = 3;

/// Serials per message, and therefore packs per tab. An archive node sends several messages.
pub const MAX_INVENTORY_LENGTH: usize = 131_072;

/// Concurrent copies per tab, those from slow sources included. Each needs a data channel per source, and browsers allow few.
pub const MAX_SLOT_COUNT: u8 = 28;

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
        manifests: Vec<MerkleRoot>,
        is_last: bool,
    },
    Status(TabStatus),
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
    ManifestStored {
        root: MerkleRoot,
        is_ok: bool,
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
    /// The tab serves the partial sum under the pack's serial and this hash, until `CancelCopy`.
    PartialSum {
        serial: PackSerial,
        id: PackId,
    },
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
    /// Repeating an order adds its sources and sets its priority.
    Copy(Box<CopyOrder>),
    Reconstruct(Box<ReconstructionOrder>),
    /// Replaces the sources of a reconstruction in progress.
    UpdateSources {
        serial: PackSerial,
        sources: Vec<Vec<Source>>,
    },
    CancelCopy {
        serial: PackSerial,
    },
    SignReceipt {
        request: RequestId,
        pack: PackRef,
        nonce: [u8; 16],
    },
    IssueDeletionNonce {
        request: RequestId,
    },
    /// Deletes a replica whose other copies passed challenges, unless `nonce` has expired.
    Delete {
        serial: PackSerial,
        nonce: DeletionNonce,
    },
    /// Deletes a pack whose deletion the catalog has logged.
    Discard {
        serial: PackSerial,
    },
    /// Consecutive bytes of a revision's signed manifest, for an archive node.
    ManifestPart {
        root: MerkleRoot,
        bytes: Bytes,
        is_last: bool,
    },
    /// One step of a reconstruction that several tabs share.
    SumRows(Box<SumOrder>),
    /// Precedes an order, and is repeated while the order runs.
    Authorize(SignedCapability),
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabStatus {
    pub standby: Option<RouterId>,
    pub capacity: Capacity,
    pub quota_bytes: u64,
    /// The volunteer's limit on the upload rate.
    pub max_uplink_kbit_s: Option<u32>,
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
    pub sources: Vec<Source>,
    pub priority: Priority,
    /// The sources are uploaders, so the copy is not repair.
    pub is_upload: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReconstructionOrder {
    pub pack: PackRef,
    pub stripe: Stripe,
    /// Sources of each row of `stripe`; empty for an unavailable row.
    pub sources: Vec<Vec<Source>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumOrder {
    /// The pack that is being reconstructed.
    pub pack: PackRef,
    /// Bytes of the sum.
    pub shard_length: u32,
    pub terms: Vec<Term>,
    /// Sources of each term.
    pub sources: Vec<Vec<Source>>,
    pub output: SumOutput,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SumOutput {
    /// The tab keeps the sum in memory and reports `PartialSum`.
    PartialSum,
    /// The sum is the pack, which the tab stores.
    DataPack,
    /// The same for a parity pack.
    ParityPack,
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
