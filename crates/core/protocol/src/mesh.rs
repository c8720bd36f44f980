//! Messages on links between routers.
//!
//! Each pair of routers has one link, which the router with the lower ID opens. After the
//! acceptor's `SessionMessage::Challenge`, both prove that they have the cluster secret.

use std::{sync::Arc, time::Duration};

use blindcast_format::{PackRef, PackSerial, PeerId, Signed};
use serde::{Deserialize, Serialize};

use crate::{
    PeerAddress, RequestId, RouterId, Timestamp,
    nat::NatProfile,
    signal::Source,
    storage::{CopySources, DeletionNonce, REPLICA_COUNT, Receipt},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MeshMessage {
    Hello { router: RouterId, nonce: [u8; 16], mac: [u8; 32] },
    Accept { mac: [u8; 32] },
    Heartbeat(Heartbeat),
    Batch(Box<Batch>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Routers whose heartbeats the sender receives, which exposes a one-way partition.
    pub heard: Vec<RouterId>,
    /// Those of them that hear the sender too, which exposes a partial partition.
    pub live: Vec<RouterId>,
    /// Those of `live` that are degraded.
    pub degraded: Vec<RouterId>,
    pub is_degraded: bool,
    pub progress: CatalogProgress,
    /// The sender is degraded because its catalog is behind that of a live router.
    pub is_behind: bool,
}

/// How a router's catalog follows the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogProgress {
    pub has_leader: bool,
    pub applied_index: u64,
}

/// One element of the ordered stream that replicates a gateway's part of the directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// Counts from 0 on each link. The first batches are a snapshot.
    pub sequence: u64,
    pub updates: Arc<[DirectoryUpdate]>,
    /// True once this batch or an earlier one completes the snapshot.
    pub is_snapshot_complete: bool,
    pub load: GatewayLoad,
    /// For the receiver alone. They are handled after `updates`.
    pub requests: Vec<RouterRequest>,
}

/// Receivers ignore an update of a registered tab unless its sender is the tab's gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryUpdate {
    /// Replaces the tab's record and inventory, unless the directory has a higher counter.
    Register {
        record: Box<TabRecord>,
        serials: Vec<PackSerial>,
    },
    SetRecord(Box<TabRecord>),
    Add {
        tab: PeerId,
        serial: PackSerial,
    },
    Remove {
        tab: PeerId,
        serial: PackSerial,
    },
    /// The tab probably moved to another gateway. It remains counted for a grace period.
    Detach {
        tab: PeerId,
    },
    Depart {
        tab: PeerId,
    },
    /// The replica does not count, and is a fallback source until `Add`, `Remove` or `Register`.
    Exclude {
        tab: PeerId,
        serial: PackSerial,
        reason: Exclusion,
    },
    /// The sender, as a coordinator, started or ended transfers.
    AddTransfers {
        key: TransferKey,
        change: i16,
    },
    /// Viewers requested bytes of a group of packs from the sender.
    AddDemand {
        group: u64,
        byte_count: u64,
        /// `byte_count` is the sender's decayed sum over all routers, from a snapshot.
        is_total: bool,
    },
    /// Repair has tried every way to restore the pack from the corrupt replicas of `holders`. This
    /// holds until the pack has no excluded replica.
    RepairFailed {
        serial: PackSerial,
        holders: Vec<PeerId>,
    },
    /// Like `Add` for each of `serials`. An archive's inventory takes 1 MB that way, and not 90.
    AddMany {
        tab: PeerId,
        serials: SerialMask,
    },
}

/// The serials `LENGTH * index + position` for each position that is set in `bits`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SerialMask {
    pub index: u64,
    pub bits: u64,
}

impl SerialMask {
    pub const LENGTH: u64 = u64::BITS as u64;

    pub fn list_serials(self) -> impl Iterator<Item = PackSerial> + Clone {
        let (start, mut bits) = (self.index.wrapping_mul(Self::LENGTH), self.bits);
        std::iter::from_fn(move || {
            let position = u64::from(bits.trailing_zeros());
            bits &= bits.checked_sub(1)?;
            Some(PackSerial(start + position))
        })
    }
}

impl From<PackSerial> for SerialMask {
    fn from(serial: PackSerial) -> Self {
        Self { index: serial.0 / Self::LENGTH, bits: 1 << (serial.0 % Self::LENGTH) }
    }
}

/// A kind of transfer of which a node has a bounded number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransferKey {
    pub node: PeerId,
    /// The node is the destination, not a source.
    pub is_inbound: bool,
    /// Such a transfer does not wait for those that are not expedited.
    pub is_expedited: bool,
    /// The node is a source of a copy to an archive. Such transfers leave one free for copies to tabs.
    pub is_for_archive: bool,
}

/// Why a stored replica does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exclusion {
    Unavailable,
    Corrupt,
    /// The tab stores more than its quota, so the replica moves to another.
    OverQuota,
    /// The pack has its target without this replica, which a router once placed. Readers use it,
    /// and it counts again as soon as the pack needs it.
    Spare,
    /// The same without a `PlacementProof`. If it counted as easily, tabs could choose their packs.
    Unordered,
}

impl Exclusion {
    /// Returns whether the replica is intact, and excluded only because its pack has enough others.
    pub fn is_extra(self) -> bool {
        matches!(self, Self::Spare | Self::Unordered)
    }
}

/// What a further replica of a pack is worth. It orders all copies and evictions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Risk(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabRecord {
    pub address: PeerAddress,
    /// See `Registration::counter`.
    pub counter: u64,
    /// Identifies the failure domain: the tabs that are likely to depart together.
    pub domain: u32,
    /// Measured, and reduced to the volunteer's limit. 0 if unknown.
    pub uplink_kbit_s: u32,
    pub rtt_ms: u16,
    /// Concurrent copies from the node.
    pub send_limit: u8,
    /// Concurrent copies for which a coordinator names the node. 0 while an archive takes none.
    pub receive_limit: u8,
    pub is_direct: bool,
    pub nat: NatProfile,
    pub is_archive: bool,
    /// The copies for which the operator relies on the archive: 2 if its store is redundant.
    pub approved_copy_count: u8,
    /// See `TabMessage::ArchiveHealth`.
    pub is_store_failing: bool,
    /// The tab needs the rest of its daily volume for the packs that no other holder can send.
    pub is_volume_low: bool,
    /// The longest pack that the tab could take after evictions. 0 if they would free nothing.
    pub max_refill_length: u32,
    /// False while the tab is silent or paused.
    pub is_responsive: bool,
    /// False while the tab is on probation or `is_unverified`.
    pub is_trusted: bool,
    /// The tab is untrusted only because the first challenges of its inventory are pending.
    pub is_unverified: bool,
    /// The tab began this visit with a replica that a router had placed.
    pub has_returned: bool,
    /// Failed challenges, and registrations and resumptions, since the tab last passed a challenge.
    pub unpassed_challenge_count: u8,
}

impl TabRecord {
    pub fn is_counted(&self) -> bool {
        self.is_reliable() && !self.is_archive
    }

    pub fn is_reliable(&self) -> bool {
        self.is_responsive && self.is_trusted
    }

    /// Returns whether the node is an archive that now serves repair only at `Priority::UrgentRepair`.
    pub fn is_refill_spent(&self) -> bool {
        self.is_archive && self.send_limit == 0
    }

    /// Orders the registrations of one tab.
    pub fn get_version(&self) -> (u64, RouterId) {
        (self.counter, self.address.gateway)
    }
}

/// Capacity of the counted tabs of one gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayLoad {
    /// Further `Place` requests that the gateway can start now.
    pub credit: u32,
    /// Further tabs that may decode.
    pub decoder_count: u32,
    /// False after a restart of all routers, until the tabs have had time to register again.
    pub is_established: bool,
    pub tab_count: u32,
    /// Counted tabs with `TabRecord::has_returned`.
    pub returned_tab_count: u32,
    pub median_quota_bytes: u64,
    /// The quotas of the counted tabs with `TabRecord::is_volume_low`, which may soon pause.
    pub low_volume_quota_bytes: u64,
    /// The quotas of the silent tabs, which count again if they answer before their sessions end.
    pub silent_quota_bytes: u64,
    /// The largest quotas of single tabs without `TabRecord::is_volume_low`, in descending order.
    pub largest_quotas: [u64; REPLICA_COUNT],
    /// The sum of the tabs' `TabSpace::evictable_bytes`.
    pub evictable_bytes: u64,
    /// The tabs with the most free bytes, and those with the most evictable ones.
    pub emptiest_tabs: [Option<TabSpace>; REPLICA_COUNT],
    pub most_evictable_tabs: [Option<TabSpace>; REPLICA_COUNT],
    pub direct: Space,
    pub relay_only: Space,
}

impl GatewayLoad {
    /// Returns `emptiest_tabs` and `most_evictable_tabs`, each tab once.
    pub fn list_largest_spaces(&self) -> impl Iterator<Item = TabSpace> + Clone {
        let others =
            self.most_evictable_tabs.iter().filter(|tab| !self.emptiest_tabs.contains(tab));
        self.emptiest_tabs.iter().chain(others).flatten().copied()
    }
}

/// What an upload can use of one tab.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabSpace {
    pub tab: PeerId,
    pub free_bytes: u64,
    /// What the eviction of all replicas that give way to an upload would add to `free_bytes`.
    pub evictable_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub quota_bytes: u64,
    pub free_bytes: u64,
    /// Failure domain and free bytes of the emptiest tabs in distinct domains, the emptiest first.
    pub emptiest_tabs: [(u32, u64); REPLICA_COUNT],
    /// In distinct domains, the tabs that would receive a pack of the mean length soonest: of those
    /// that have space for it, and of those that must evict.
    pub fastest_tabs: [Option<Receiver>; REPLICA_COUNT],
    pub fastest_full_tabs: [Option<Receiver>; REPLICA_COUNT],
    /// Packs of the catalog's mean length that fit.
    pub free_pack_count: u64,
    /// Tabs in which one such pack fits.
    pub open_tab_count: u32,
}

/// A tab as the destination of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receiver {
    pub domain: u32,
    pub free_bytes: u64,
    pub has_free_slot: bool,
    /// What the copies in progress have yet to receive.
    pub backlog_bytes: u64,
    /// The download limit or a lower measured rate. `None` if only the sources are known to limit it.
    pub bytes_per_s: Option<u64>,
}

impl Receiver {
    /// Returns the time that the tab's downlink needs for its copies and `length` further bytes.
    pub fn predict_copy_duration(&self, length: u32) -> Duration {
        let byte_count = self.backlog_bytes + u64::from(length);
        let duration_ms = self.bytes_per_s.map(|rate| 1000 * byte_count / rate.max(1));
        Duration::from_millis(duration_ms.unwrap_or(0))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RouterRequest {
    /// To a pack's coordinator. Repeated until a tab holds the pack.
    Offer {
        serial: PackSerial,
        offer: Offer,
    },
    /// To the coordinator: the result of `Place`.
    Placed {
        task: TaskId,
        request: RequestId,
        outcome: PlacementOutcome,
    },
    /// Answers `GetEvidence`.
    Evidence {
        request: RequestId,
        evidence: Evidence,
    },
    Gateway(GatewayRequest),
    /// To the coordinator: parity did not restore the blocks that the replicas of `holders` lack.
    BlockRepairFailed {
        serial: PackSerial,
        holders: Vec<PeerId>,
    },
    /// Asks for `BarrierPassed`. `time` is on the sender's clock.
    Barrier {
        time: Timestamp,
    },
    /// Follows every directory update that its sender published before it received the `Barrier`.
    BarrierPassed {
        time: Timestamp,
    },
}

/// A request that concerns the receiver's own tabs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GatewayRequest {
    /// Makes one replica. Without a destination, only replaces the sources and urgency of the
    /// placement in progress.
    Place(Placement, Option<Destination>),
    CancelPlacement {
        task: TaskId,
        request: RequestId,
    },
    /// Makes the tab's `Exclusion::Spare` replica count.
    Promote {
        tab: PeerId,
        serial: PackSerial,
    },
    /// Has repair move the tab's replica elsewhere, if `waiting_pack` needs its space.
    Move {
        tab: PeerId,
        serial: PackSerial,
        waiting_pack: PackRef,
    },
    /// Decodes the lost packs of this pack's stripe. Offers follow if the gateway can.
    Reconstruct {
        serial: PackSerial,
        /// False after failures, because a wrong part does not show which of several tabs made it.
        allows_sharing: bool,
    },
    /// The parts that the gateway offered could not be assembled.
    DiscardParts {
        serial: PackSerial,
    },
    /// The gateway's `Register` was ignored: the directory has one with this counter.
    StaleRegistration {
        tab: PeerId,
        counter: u64,
    },
    /// A reader or another tab reported the tab.
    Audit {
        tab: PeerId,
        serial: PackSerial,
    },
    GetEvidence {
        request: RequestId,
        tab: PeerId,
        pack: PackRef,
        kind: EvidenceKind,
    },
    /// The gateway forwards it to the tab if `condition` still holds.
    Delete {
        tab: PeerId,
        serial: PackSerial,
        nonce: DeletionNonce,
        condition: DeletionCondition,
        /// The risk of the copy for which the freed space is kept.
        waiting_risk: Option<Risk>,
    },
    /// The gateway sends the tab an `EvictionOrder` if that makes space for `waiting_pack`.
    EvictDamaged {
        tab: PeerId,
        pack: PackRef,
        sources: Box<[Source; 2]>,
        waiting_pack: PackRef,
    },
}

impl From<GatewayRequest> for RouterRequest {
    fn from(request: GatewayRequest) -> Self {
        Self::Gateway(request)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub task: TaskId,
    /// Distinguishes the attempts of a task.
    pub request: RequestId,
    pub pack: PackRef,
    pub sources: CopySources,
    /// See `CopyOrder::allows_missing_blocks`.
    pub allows_missing_blocks: bool,
    /// The copy precedes other repair on its sources' uplinks.
    pub is_urgent: bool,
    /// Decides whether the copy may use space that an eviction has freed.
    pub risk: Risk,
    /// Failed attempts so far. Each halves the rate that the copy must reach.
    pub failure_count: u8,
}

/// A pack's need for one more copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub serial: PackSerial,
    /// The archive node that lacks the pack, or `None` for a replica on a tab.
    pub archive: Option<PeerId>,
}

/// A source of a pack that is not a holder, or a claim on its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offer {
    Uploader(Source),
    /// An uploader waits for receipts, so the pack is copied like an upload and is not evicted.
    Pin,
    /// `Parts` follows.
    Decoding,
    Parts(Vec<(PackRef, Source)>),
    /// A copy to this tab's free space lets an eviction make space for an endangered pack.
    Gap(PeerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// An archive, or a tab that replaces its unreadable record and so needs no free space.
    Node(PeerId),
    AnyTab(TabFilter),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabFilter {
    pub is_relay_only: bool,
    /// The tab may be in the failure domain of a holder.
    pub allows_shared_domain: bool,
    /// The tab may leave the pack with slow holders only.
    pub allows_slow_holders: bool,
    /// The limit of `Receiver::predict_copy_duration`.
    pub max_duration: Option<Duration>,
    /// The tab may be unable to open a data channel to any source.
    pub allows_unconnectable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementOutcome {
    Stored,
    /// No suitable tab has a free slot, or the tab left.
    Busy,
    /// Every tab of the gateway is full or already holds the pack.
    NoSpace,
    Failed,
    /// The gateway ended an urgent copy that was far slower than its sources.
    TooSlow,
    /// Such a copy continues, because no fast tab has space. Each scan repeats this until the copy ends.
    NoFastSpace,
    /// See `CopyFailure::Unreadable`.
    Unreadable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EvidenceKind {
    /// Read and verify a random block.
    Challenge,
    /// A challenge, and then a signature.
    Receipt {
        nonce: [u8; 16],
    },
    DeletionNonce(DeletionCondition),
}

/// The coordinator's view of a replica that it deletes, which the tab's gateway verifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionCondition {
    pub exclusion: Option<Exclusion>,
    /// The pack for which an eviction frees space. The tab must lack that pack, and the space.
    pub waiting_pack: Option<PackRef>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Evidence {
    Failed,
    Passed,
    Receipt(Box<Signed<Receipt>>),
    DeletionNonce(DeletionNonce),
}
