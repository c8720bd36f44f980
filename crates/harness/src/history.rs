//! The record of a run: what clients sent and received, and what tabs' stores held.
//!
//! No event about stores comes from a router's view. Indices refer to the lists of the plan.

use blindcast_format::{ChunkId, PackSerial, PeerId, SegmentIndex, TrackIndex};
use blindcast_protocol::Timestamp;
use serde::{Deserialize, Serialize};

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
    /// A tab rebuilt the pack from its stripe.
    PackReconstructed {
        pack: PackSerial,
    },
    /// The archive node flushed the whole pack.
    PackArchived {
        pack: PackSerial,
    },
    /// A read of a saved pack failed after the settling period.
    PackUnreadable {
        pack: PackSerial,
    },
    /// A router told an uploader that `holders` have the pack.
    PackAcknowledged {
        pack: PackSerial,
        holders: Vec<PeerId>,
    },
    /// An uploader was told that a revision is saved. Lists all of its packs, parity included.
    RevisionSaved {
        packs: Vec<SavedPack>,
    },
    UploadFinished {
        device: usize,
        started_at: Timestamp,
        outcome: UploadOutcome,
    },
    SeekFinished(Box<SeekRecord>),
    /// Played and stalled time that followed one seek.
    PlaybackFinished {
        viewer: usize,
        played_s: f64,
        stalled_s: f64,
        received_bytes: u64,
    },
    /// A read returned bytes that differ from the generated source.
    WrongBytesRead {
        title: usize,
        track: TrackIndex,
        segment: SegmentIndex,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPack {
    pub serial: PackSerial,
    pub length: u32,
    pub is_parity: bool,
    pub chunk_count: u32,
    /// For the detection of duplicate replica sets. Empty for a modeled pack.
    pub chunk_ids: Vec<ChunkId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadOutcome {
    Saved,
    Aborted,
    Failed { reason: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeekRecord {
    pub viewer: usize,
    pub segment: SegmentIndex,
    /// The packs that hold the target chunks.
    pub packs: Vec<PackSerial>,
    pub scheduled_at: Timestamp,
    pub started_at: Timestamp,
    pub error: Option<String>,
    pub is_cache_hit: bool,
    /// Verified chunk bytes.
    pub received_bytes: u64,
    /// Milliseconds from `started_at` to the end of each named phase.
    pub phases_ms: Vec<(String, f64)>,
    /// The reader's account of the read, for diagnosis.
    pub details: String,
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
    pub repair_bytes: u64,
    /// Received messages other than chunk data.
    pub control_message_count: u64,
    pub cpu_s: Option<f64>,
    /// The current value, not an increment.
    pub rss_bytes: Option<u64>,
}
