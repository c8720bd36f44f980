//! What the owner of a fetch requests, and the events that it receives.

use std::time::Duration;

use blindcast_format::{BlockRange, PackRef, PeerId, VerifiedSlice};
use blindcast_protocol::{
    Priority, RequestId, Timestamp, capability::SignedCapability, transfer::SourceFault,
};
use serde::{Deserialize, Serialize};

/// Blocks per unit of a viewer's fetch and of an [`Affinity`](crate::Affinity). Small units show a path's progress early.
pub const UNIT_BLOCK_COUNT: u32 = 2;

/// A request ID holds the fetch ID above these bits and the path index in them.
pub(super) const PATH_INDEX_BIT_COUNT: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchId(pub u64);

#[derive(Debug)]
pub struct FetchSpec {
    pub pack: PackRef,
    /// Disjoint ranges in the order of need. Each is requested as one slice.
    pub units: Vec<BlockRange>,
    pub priority: Priority,
    /// Whether a viewer waits, which justifies duplicate requests for small gains.
    pub is_interactive: bool,
    /// When the blocks are needed. Reads name it to their servers.
    pub deadline: Option<Timestamp>,
    /// Whether routers must read every block from a holder.
    pub bypasses_caches: bool,
    /// `None` in a router.
    pub capability: Option<SignedCapability>,
}

/// How a completed fetch went. Durations count from its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchReport {
    /// Until the first data channel was open, or `None` if none opened.
    pub first_channel_delay: Option<Duration>,
    pub first_slice_delay: Duration,
    /// Bytes received over data channels, duplicates included.
    pub direct_bytes: u64,
    /// Bytes received from routers, duplicates included.
    pub relayed_bytes: u64,
    /// Paths that delivered a slice.
    pub path_count: u32,
    /// The mean rate of the data channels among them.
    pub channel_bytes_per_s: Option<u64>,
}

#[derive(Debug)]
pub enum FetchEvent {
    /// Has at least one block that no earlier slice of this fetch had.
    Slice {
        fetch: FetchId,
        slice: VerifiedSlice,
    },
    Completed {
        fetch: FetchId,
        report: FetchReport,
    },
    /// No slice has arrived for `idle_duration`, or no path is left. Repeats until the owner adds a
    /// working path or cancels the fetch. Time in which servers may hold the reads does not count.
    Starved {
        fetch: FetchId,
        idle_duration: Duration,
    },
    /// A seek is incomplete well after its deadline, although slices may arrive. Occurs once.
    Late {
        fetch: FetchId,
    },
    /// A server has refused a seek's capability as expired. Occurs once.
    CapabilityExpired {
        fetch: FetchId,
    },
    /// A router has found no holder of a hot pack that a viewer waits for.
    UpstreamMissing {
        fetch: FetchId,
    },
    SourceFailed {
        fetch: FetchId,
        peer: PeerId,
        pack: PackRef,
        fault: SourceFault,
    },
}

pub(super) fn create_request_id(fetch: FetchId, path_index: usize) -> RequestId {
    RequestId(fetch.0 << PATH_INDEX_BIT_COUNT | path_index as u64)
}
