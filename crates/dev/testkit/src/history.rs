//! The record of a run: what clients sent and received, and what tabs' stores held.
//!
//! No event about stores comes from a router's view. Indices refer to the lists of the plan.

use std::time::Duration;

use blindcast_client_core::reader::ReadReport;
use blindcast_format::{
    ChunkId, PackSerial, Payload, PeerId, SegmentIndex, TrackIndex, decode_pack_header,
};
use blindcast_holder_core::TabStatistics;
use blindcast_protocol::{Timestamp, range::ServerLoad};
use blindcast_router_core::RouterStatistics;
use serde::{Deserialize, Serialize};

use crate::plan::Machine;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub time: Timestamp,
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EventKind {
    MeasurementStarted,
    /// The tab runs, with whatever its store held when it stopped.
    TabStarted {
        tab: usize,
        id: PeerId,
    },
    TabStopped {
        tab: usize,
    },
    TabPaused {
        tab: usize,
    },
    TabResumed {
        tab: usize,
    },
    /// The store flushed the whole pack.
    PackStored {
        tab: usize,
        pack: PackSerial,
        length: u32,
        chunk_count: u32,
    },
    /// The store deleted the pack, on the tab's request or because it discards packs.
    PackDeleted {
        tab: usize,
        pack: PackSerial,
    },
    /// A block of the stored pack became unreadable, which the tab does not know yet.
    PackDamaged {
        tab: usize,
        pack: PackSerial,
    },
    /// The store told the tab that the pack is damaged.
    DamageDetected {
        tab: usize,
        pack: PackSerial,
    },
    /// Every read of a store starts or stops to fail with an I/O error.
    ReadFailureChanged {
        machine: Machine,
        is_failing: bool,
    },
    /// The owner asks for the deletion of the title that has `packs`.
    DeletionRequested {
        packs: Vec<PackSerial>,
    },
    /// The owner was told that the title is deleted, or that its link is revoked.
    AccessWithdrawn {
        title: usize,
    },
    /// A read with the link that is to be withdrawn has succeeded.
    AccessGranted {
        title: usize,
        requested_at: Timestamp,
    },
    /// Playback waited for a read of `packs`. `PlaybackFinished` includes this time.
    PlaybackStalled {
        viewer: usize,
        packs: Vec<PackSerial>,
        requested_at: Timestamp,
        stalled_s: f64,
    },
    /// A tab rebuilt the pack from its stripe.
    PackReconstructed {
        pack: PackSerial,
    },
    /// The archive node runs, with whatever its store held when it stopped.
    ArchiveStarted {
        archive: usize,
    },
    ArchiveStopped {
        archive: usize,
    },
    /// The store of the archive node, which is stopped, lost all of its packs.
    ArchiveErased {
        archive: usize,
    },
    /// The archive node flushed the whole pack.
    PackArchived {
        archive: usize,
        pack: PackSerial,
    },
    ArchivedPackDeleted {
        archive: usize,
        pack: PackSerial,
    },
    /// What an archive node sent in the last `interval_s`.
    ArchiveTraffic {
        interval_s: f64,
        /// Bytes of IP packets.
        sent_bytes: u64,
        /// Chunk bytes sent on data channels, repair aside. Routers count those that they relay.
        direct_viewer_bytes: u64,
    },
    /// Chunk bytes since the edge's previous event. Routers count the `filled_bytes` that they sent.
    EdgeTraffic {
        sent_bytes: u64,
        filled_bytes: u64,
    },
    /// Later traffic is that of the final read.
    FinalReadStarted,
    /// A read of a saved pack failed after the settling period.
    PackUnreadable {
        pack: PackSerial,
    },
    /// A router told an uploader that `holders` have the pack.
    PackAcknowledged {
        /// Index in the plan, or `None` for an upload of the initial catalog.
        #[serde(default)]
        device: Option<usize>,
        pack: PackSerial,
        holders: Vec<PeerId>,
    },
    /// An uploader was told that a revision is saved. Lists all of its packs, parity included.
    RevisionSaved {
        packs: Vec<SavedPack>,
        stripes: Vec<SavedStripe>,
    },
    /// An uploader reported success. Lists each pack of its source, parity included.
    UploadConfirmed {
        packs: Vec<ConfirmedPack>,
    },
    UploadFinished {
        device: usize,
        started_at: Timestamp,
        outcome: UploadOutcome,
    },
    /// A viewer started to read `byte_count` bytes of chunks in `pack`.
    ChunksRequested {
        pack: PackSerial,
        byte_count: u64,
    },
    /// All pack bytes that one viewer received, and those that were repeated or canceled.
    ViewerFinished {
        received_bytes: u64,
        duplicate_bytes: u64,
    },
    SeekFinished(Box<SeekRecord>),
    /// Played and stalled time that followed one seek.
    PlaybackFinished {
        viewer: usize,
        played_s: f64,
        stalled_s: f64,
        received_bytes: u64,
        quality: PlayedQuality,
    },
    /// The playback after the seek at `scheduled_at` reached the viewer's fitting rendition, or a
    /// better one, `delay_ms` after that time.
    FullQualityPlayed {
        viewer: usize,
        scheduled_at: Timestamp,
        delay_ms: f64,
    },
    /// A read returned bytes that differ from the generated source.
    WrongBytesRead {
        title: usize,
        track: TrackIndex,
        segment: SegmentIndex,
    },
    /// A router told a client that a saved title does not exist.
    SavedTitleNotFound {
        title: usize,
    },
    /// A router or a tab received or stored plaintext or a key.
    SecretExposed {
        description: String,
    },
    /// Increments since the tab's previous event of this kind.
    TabTraffic {
        tab: usize,
        traffic: TabTraffic,
    },
    /// Increments since the router's previous event of this kind, or since it started.
    RouterTraffic {
        router: usize,
        traffic: RouterTraffic,
    },
}

impl EventKind {
    pub fn for_edge_traffic(earlier: ServerLoad, later: ServerLoad) -> Self {
        Self::EdgeTraffic {
            sent_bytes: later.sent_bytes - earlier.sent_bytes,
            filled_bytes: later.filled_bytes - earlier.filled_bytes,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPack {
    pub serial: PackSerial,
    pub length: u32,
    pub is_parity: bool,
    pub chunk_count: u32,
    /// For the detection of duplicate replica sets. Empty for a modeled pack.
    pub chunk_ids: Vec<ChunkId>,
}

/// The latest acknowledgement that an uploader got for a pack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfirmedPack {
    pub serial: PackSerial,
    pub acknowledged_at: Timestamp,
    /// Empty if no acknowledgement came.
    pub holders: Vec<PeerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedStripe {
    /// The data packs, and then the parity packs.
    pub packs: Vec<PackSerial>,
    pub parity_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadOutcome {
    Saved,
    Aborted,
    Failed { reason: String },
}

/// The video of a playback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlayedQuality {
    /// No segment counts more than it has in the fitting rendition.
    pub played_bytes: f64,
    /// What the same film times have in the viewer's fitting rendition.
    pub fitting_bytes: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeekRecord {
    pub viewer: usize,
    pub segment: SegmentIndex,
    /// The packs that hold the target chunks.
    pub packs: Vec<PackSerial>,
    pub scheduled_at: Timestamp,
    pub started_at: Timestamp,
    /// From `scheduled_at` to the earliest start from which the segment plays without a stall.
    pub playable_ms: f64,
    pub error: Option<String>,
    pub is_cache_hit: bool,
    /// Verified chunk bytes.
    pub received_bytes: u64,
    /// Milliseconds from `started_at` to the end of each named phase.
    pub phases_ms: Vec<(String, f64)>,
    /// The reader's account of the read that ended the seek, unless that failed.
    pub report: Option<ReadReport>,
}

impl SeekRecord {
    /// Returns the record of a seek that started on time, without a result.
    pub fn new(viewer: usize, segment: SegmentIndex, scheduled_at: Timestamp) -> Self {
        Self {
            viewer,
            segment,
            packs: Vec::new(),
            scheduled_at,
            started_at: scheduled_at,
            playable_ms: 0.0,
            error: None,
            is_cache_hit: false,
            received_bytes: 0,
            phases_ms: Vec::new(),
            report: None,
        }
    }
}

/// Chunk bytes, without protocol overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabTraffic {
    pub sent_bytes: u64,
    /// Received in order to copy or reconstruct packs, failed attempts included.
    pub repair_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouterTraffic {
    /// Length of the interval that the other fields cover.
    pub interval_s: f64,
    /// Chunk bytes sent to anyone, repair aside.
    pub viewer_bytes: u64,
    /// The part of `viewer_bytes` that went to other routers.
    pub forwarded_bytes: u64,
    pub repair_bytes: u64,
    /// Received messages other than chunk data.
    pub control_message_count: u64,
    /// Bytes of all IP packets.
    pub sent_bytes: u64,
    pub cpu_s: Option<f64>,
    /// The part of `cpu_s` on the core thread.
    pub core_cpu_s: Option<f64>,
    /// The highest use of the core thread over one second.
    pub max_core_busy_ratio: Option<f64>,
    /// The current value, not an increment.
    pub rss_bytes: Option<u64>,
}

impl TabTraffic {
    pub fn between(earlier: &TabStatistics, later: &TabStatistics) -> Self {
        Self {
            sent_bytes: later.sent_bytes - earlier.sent_bytes,
            repair_bytes: later.repair_received_bytes - earlier.repair_received_bytes,
        }
    }
}

impl RouterTraffic {
    /// Leaves `forwarded_bytes`, `sent_bytes` and the figures of the process to the caller.
    pub fn between(
        earlier: &RouterStatistics,
        later: &RouterStatistics,
        interval: Duration,
    ) -> Self {
        let subtract =
            |get_count: fn(&RouterStatistics) -> u64| get_count(later) - get_count(earlier);
        Self {
            interval_s: interval.as_secs_f64(),
            viewer_bytes: subtract(|router| router.delivery.viewer_bytes),
            repair_bytes: subtract(|router| router.delivery.repair_bytes),
            control_message_count: subtract(|router| router.network.received_control_message_count),
            ..Self::default()
        }
    }
}

/// Returns the number of chunks in a pack. A modeled or malformed pack counts as one.
pub fn count_chunks(pack: &Payload) -> u32 {
    let entries =
        pack.as_bytes().and_then(|bytes| decode_pack_header(bytes, bytes.len() as u32).ok());
    entries.map_or(1, |entries| entries.len() as u32)
}
