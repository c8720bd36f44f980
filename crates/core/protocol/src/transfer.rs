//! Block reads. Seeks, playback, relay, cache fills, repair and uploads all use these messages.

use std::time::Duration;

use blindcast_format::{BlockRange, PackRef, Slice};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PeerAddress, Priority, RequestId, Timestamp, capability::SignedCapability};

/// Blocks per slice, which bounds the length of a data message.
pub const MAX_SLICE_BLOCK_COUNT: u32 = 128;

/// Blocks per read, which bounds what one message makes a server queue.
pub const MAX_READ_BLOCK_COUNT: u32 = 512;

/// The ID of a prefetch whose end the cache does not report with `LocateMessage::SceneCopied`.
pub const UNREPORTED_PREFETCH: RequestId = RequestId(0);

/// Servers shorten a longer `Read::deadline` to this, so that no read waits until it times out.
pub const MAX_READ_DEADLINE: Duration = Duration::from_secs(3);

/// Bytes in one flight of a [`Probe`].
pub const MAX_PROBE_LENGTH: u32 = 256 * 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferMessage {
    Read(Box<Read>),
    /// Some of the blocks of `request`. Slices may arrive in any order.
    Data {
        request: RequestId,
        slice: Slice,
    },
    /// No further data follows for `request`, except that of its other reads if this one was `UpstreamIfIdle`.
    Refuse {
        request: RequestId,
        reason: RefusalReason,
    },
    /// The requester no longer needs the unsent blocks of `request`.
    Cancel {
        request: RequestId,
    },
    /// From a router to a caching peer: fill the cache, because a reader is about to connect.
    Prefetch(Box<Read>),
    /// Measures the delay of a link. The receiver replies at once.
    Echo {
        sent_at: Timestamp,
    },
    EchoReply(EchoReply),
    /// The requester no longer needs the unsent slices of `request` that are within `blocks`.
    CancelBlocks {
        request: RequestId,
        blocks: BlockRange,
    },
    Probe(Probe),
}

/// A flight of padding, which warms up a viewer's session and measures its downlink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Probe {
    /// From a viewer that has opened a title and has read nothing. A router may ignore it.
    Request {
        byte_count: u32,
    },
    /// From the router, directly before `End`.
    Start,
    End(Bytes),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EchoReply {
    /// Copied from the echo.
    pub sent_at: Timestamp,
    /// On the clock of the node that replies.
    pub remote_time: Timestamp,
    pub spare_capacity: SpareCapacity,
}

/// The reads for which a node could send more over further data channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpareCapacity {
    None,
    /// `Priority::UrgentRepair`, at the expense of `Priority::Bulk`.
    UrgentRepair,
    All,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Successive reads of one fetch share this ID, so that one `Cancel` ends them all.
    pub request: RequestId,
    pub pack: PackRef,
    /// Disjoint ranges in the order of need. The server sends each as one slice, or as several if it has them in parts.
    pub slices: Vec<BlockRange>,
    pub priority: Priority,
    /// Time until the reader needs the slices, or `None` if no viewer waits for them. A router sends
    /// the earliest first.
    pub deadline: Option<Duration>,
    pub origin: ReadOrigin,
    /// `None` only in a router's own reads, on links that authenticate it as a router.
    pub capability: Option<SignedCapability>,
}

impl Read {
    /// Returns whether the slices are disjoint parts of the pack within the size limits.
    pub fn is_valid(&self) -> bool {
        let mut ascending = self.slices.clone();
        ascending.sort_unstable();
        let pack_blocks = self.pack.get_all_blocks();
        self.priority != Priority::Control
            && self.slices.len() <= MAX_READ_BLOCK_COUNT as usize
            && self.slices.iter().all(|&blocks| {
                pack_blocks.contains(blocks) && blocks.len() <= MAX_SLICE_BLOCK_COUNT
            })
            && ascending.is_sorted_by(|left, right| left.end <= right.start)
            && self.get_block_count() <= MAX_READ_BLOCK_COUNT
    }

    /// Returns whether this may be a router's challenge, for whose refusal a busy holder would stop counting.
    pub fn can_be_challenge(&self) -> bool {
        self.origin == ReadOrigin::Store && self.get_block_count() == 1
    }

    pub fn get_block_count(&self) -> u32 {
        self.slices.iter().map(|blocks| blocks.len()).sum()
    }
}

/// Where the server gets blocks that are not in its memory cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReadOrigin {
    /// The server's own store.
    Store,
    /// A router reads from this peer.
    Relay(PeerAddress),
    /// A router reads from whichever holders deliver first.
    Holders,
    /// A router reads from any holder, and a caching peer from its parent, once for all readers.
    Upstream,
    /// `Upstream`, from a reader that has another path. A router whose uplink is busy refuses it.
    UpstreamIfIdle,
    /// `Holders`, but no router answers from its cache, so a reply proves that a holder has the blocks.
    UncachedHolders,
    /// The same for `Relay`.
    UncachedRelay(PeerAddress),
}

impl ReadOrigin {
    /// Returns the uncached variant of a router's read from holders, and any other origin unchanged.
    pub fn bypass_caches(self) -> Self {
        match self {
            Self::Holders => Self::UncachedHolders,
            Self::Relay(address) => Self::UncachedRelay(address),
            origin => origin,
        }
    }

    /// Returns the origin that selects the same sources, and that a cache may answer.
    pub fn allow_caches(self) -> Self {
        match self {
            Self::UncachedHolders => Self::Holders,
            Self::UncachedRelay(address) => Self::Relay(address),
            origin => origin,
        }
    }

    pub fn is_uncached(self) -> bool {
        self != self.allow_caches()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalReason {
    /// The server, or the peer that it relays, does not have the pack or is offline.
    Missing,
    /// The server is at a rate or queue limit. A later read may succeed.
    Busy,
    /// The read is malformed, or its capability does not allow it.
    Denied,
    /// The capability has expired, or the server does not know its clock yet. A later read may
    /// succeed.
    Expired,
}

/// How a source failed a reader. A router audits the source before it acts on such a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceFault {
    /// It sent a slice at or near `blocks` that failed verification.
    Corrupt {
        blocks: BlockRange,
    },
    Missing,
    Stalled,
}
