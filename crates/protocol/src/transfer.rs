//! Block reads. Seeks, playback, relay, cache fills, repair and uploads all use these messages.

use blindcast_format::{BlockRange, PackRef, Slice};
use serde::{Deserialize, Serialize};

use crate::{PeerAddress, Priority, RequestId};

/// Blocks per slice, which bounds the length of a data message.
pub const MAX_SLICE_BLOCK_COUNT: u32 = 128;

/// Slices per read.
pub const MAX_READ_SLICE_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferMessage {
    Read(Box<Read>),
    /// Some of the blocks of `request`. Slices may arrive in any order.
    Data {
        request: RequestId,
        slice: Slice,
    },
    /// No further data follows for `request`.
    Refuse {
        request: RequestId,
        reason: RefusalReason,
    },
    /// The requester no longer needs the unsent blocks of `request`.
    Cancel {
        request: RequestId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub request: RequestId,
    pub pack: PackRef,
    /// Disjoint ranges. The server sends each as one slice, or as several if it has them in parts.
    pub slices: Vec<BlockRange>,
    pub priority: Priority,
    pub origin: ReadOrigin,
}

/// Where the server gets blocks that are not in its memory cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadOrigin {
    /// The server's own store.
    Store,
    /// A router reads from this peer.
    Relay(PeerAddress),
    /// A router reads from any holder, and a caching peer from its parent, once for all readers.
    Upstream,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalReason {
    /// The server, or the peer that it relays, does not have the pack or is offline.
    Missing,
    /// The server is at a rate or queue limit. A later read may succeed.
    Busy,
    /// The read is malformed, or the session has no right to read.
    Denied,
    /// The peer that a router relays sent blocks that failed verification.
    Corrupt,
}
