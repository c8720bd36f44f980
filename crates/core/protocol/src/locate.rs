//! Opening a title and locating its chunks.

use std::{sync::Arc, time::Duration};

use blindcast_format::{
    BlockRange, ChunkId, ChunkTree, LocatedChunk, MerkleRoot, PackRef, PackSerial, PeerId,
    SegmentIndex, SignedHeader, Ticket, TrackIndex,
};
use serde::{Deserialize, Serialize};

use crate::{
    PeerAddress, Priority, RequestId, RouterId,
    capability::{RENEWAL_INTERVAL, SignedCapability},
    nat::NatProfile,
    range::RangeOffer,
    seek_layout::SeekLayout,
    signal::{OfferId, PreparedOffer, Source},
    transfer::{Read, ReadOrigin, SourceFault},
};

/// Chunks per request.
pub const MAX_LOCATE_CHUNK_COUNT: usize = 32;

/// Entries in each list of offers or peers of a request.
pub const MAX_LOCATE_PEER_COUNT: usize = 64;

/// Caches over which hot content is striped. Each lane carries every `LANE_COUNT`th unit.
pub const LANE_COUNT: usize = 12;

/// Chunks that are at most this many blocks apart in a pack are granted and fetched as one range.
const MAX_GAP_BLOCK_COUNT: u32 = 2;

/// A reader repeats a request to the same router only after this time, when that router has dropped it.
pub const LOCATE_TIMEOUT: Duration = Duration::from_secs(6);

/// Time for which a reply's sources and lanes apply to its `Located::later_chunks`.
pub const LOCATION_LIFETIME: Duration = RENEWAL_INTERVAL;

/// Playback with a shorter buffer has `Priority::Prefill`, because one slow read may stall it.
pub const MIN_SAFE_BUFFER: Duration = Duration::from_secs(5);

pub type ChunkPosition = (TrackIndex, SegmentIndex);

/// Returns the blocks that contain `chunk`.
pub fn get_chunk_blocks(chunk: &LocatedChunk) -> BlockRange {
    BlockRange::cover(chunk.offset..chunk.offset.saturating_add(chunk.leaf.length))
}

/// Returns the ascending block ranges that a reader fetches for `chunks`.
pub fn list_block_ranges<'a>(
    chunks: impl IntoIterator<Item = &'a LocatedChunk>,
) -> Vec<(PackRef, BlockRange)> {
    let mut ranges: Vec<_> =
        chunks.into_iter().map(|chunk| (chunk.pack, get_chunk_blocks(chunk))).collect();
    ranges.sort_unstable();
    ranges.dedup_by(|(next_pack, next), (pack, blocks)| {
        let is_adjacent = next_pack == pack && next.start <= blocks.end + MAX_GAP_BLOCK_COUNT;
        if is_adjacent {
            blocks.end = blocks.end.max(next.end);
        }
        is_adjacent
    });
    ranges
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LocateMessage {
    /// Authorizes later requests of this session for the ticket's revision, replacing an earlier
    /// ticket. The reply is `Opened` or `OpenRefused`.
    Open {
        request: RequestId,
        ticket: Box<Ticket>,
        needs_header: bool,
    },
    Opened {
        request: RequestId,
        header: Option<Box<SignedHeader>>,
        load: Box<RouterLoad>,
    },
    OpenRefused {
        request: RequestId,
        denial: Denial,
    },
    /// The reply is `Located` or `LocateRefused`.
    Locate(Box<Locate>),
    Located(Box<Located>),
    /// The reader no longer needs the reply. A busy router then drops the request.
    CancelLocate {
        request: RequestId,
    },
    LocateRefused {
        request: RequestId,
        denial: Denial,
    },
    /// From a router: a premiere of `root` is announced, so keep lanes connected for `duration`.
    Premiere {
        root: MerkleRoot,
        duration: Duration,
    },
    /// From a viewer, for the operator's latency histogram. Also for a late seek that ends incomplete.
    SeekCompleted {
        latency_ms: u16,
    },
    Report {
        peer: PeerId,
        pack: PackRef,
        fault: SourceFault,
    },
    /// From a viewer that opted to serve hot content to other viewers.
    Share {
        rtt_ms: u16,
    },
    /// From a router to a cache: fill from this cache of the same lane, or from the router.
    SetParent(Option<CacheParent>),
    /// From a router to a cache.
    CopyScene(Box<SceneCopy>),
    /// From a cache to a router: it has all blocks of that prefetch or copy.
    SceneCopied {
        request: RequestId,
    },
    /// Asks for tabs with which to test whether data channels work.
    FindProbeTargets,
    ProbeTargets(Vec<Source>),
    /// Between routers: viewers of the sender requested a pack.
    Demand(Demand),
    /// Between routers: the owner or operator announced a premiere of this revision.
    Announce {
        root: MerkleRoot,
    },
    /// From a router to a holder, or to that holder's router. The reply, if any, is `ChunkTree`.
    ReadChunkTree(Box<TreeRequest>),
    /// Follows `Located` for a seek, so that the viewer can verify the start of a long chunk.
    ChunkTree(Arc<ChunkTree>),
    /// Between routers: send a part of a seek to a viewer that has sessions with both.
    PushOrder(Box<PushOrder>),
    /// Between routers, whenever the sender's backlog has grown.
    EgressLoad(EgressLoad),
    /// Between routers, every few seconds while a title is hot.
    LaneRoots(Box<LaneRoots>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneRoots {
    pub root: MerkleRoot,
    /// The sender's first cache of each lane.
    pub caches: [Option<Source>; LANE_COUNT],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CacheParent {
    pub source: Source,
    /// Seeks are filled from the router, which saves a hop.
    pub is_playback_only: bool,
}

/// Has a cache fetch units of a scene from other sources than its parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SceneCopy {
    pub read: Read,
    /// The first cache of each lane that has a unit of `read`. Without any, the routers send them.
    pub lanes: [Option<Source>; LANE_COUNT],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushOrder {
    pub viewer: PeerId,
    pub push: Push,
    pub priority: Priority,
    /// The first units, which playback needs in order to start.
    pub urgent_count: u32,
    /// Time by which the other units yield to the pushes of viewers that have no other path.
    pub slack: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EgressLoad {
    /// The router's uplink.
    pub bytes_per_s: u64,
    /// Time that it needs for the urgent reads that it has admitted.
    pub backlog: Duration,
    /// The part of that for seeks and fills.
    pub seek_backlog: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TreeRequest {
    pub holder: PeerAddress,
    pub pack: PackRef,
    pub offset: u32,
    pub length: u32,
    pub chunk_id: ChunkId,
}

/// Blocks that a router sends behind `Located`, as if the viewer had read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Push {
    /// The sender: the router that replies, or the request's `other_router`.
    pub router: RouterId,
    /// Names the blocks in `Data`, `Refuse` and `Cancel`.
    pub request: RequestId,
    pub pack: PackRef,
    /// Units of one of the request's block ranges, in the order of need.
    pub units: Vec<BlockRange>,
    pub origin: ReadOrigin,
    /// The router's forecast of the time from `Located` to the last unit.
    pub expected_duration: Duration,
}

/// A block that a cache or a holder sends as the channel of `offer` opens, a round trip before a request could reach it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChannelPush {
    pub offer: OfferId,
    pub request: RequestId,
    pub serial: PackSerial,
    pub blocks: BlockRange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMode {
    /// The viewer is waiting.
    Seek,
    /// The viewer has seconds of buffered video.
    Playback,
    Download,
    /// Locates the chunks and opens channels, but transfers nothing.
    Prepare,
}

impl ReadMode {
    pub fn get_priority(self) -> Priority {
        match self {
            Self::Seek => Priority::Seek,
            Self::Playback | Self::Download | Self::Prepare => Priority::Playback,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate {
    pub request: RequestId,
    pub root: MerkleRoot,
    pub chunks: Vec<ChunkPosition>,
    pub mode: ReadMode,
    /// Asks the router to send the start of a seek itself. The value is the share of the bytes that
    /// the viewer needs for its first frame.
    pub urgent_percent: Option<u8>,
    /// Orders the pushed blocks of one chunk, and leaves some out.
    pub layout: Option<SeekLayout>,
    /// The reader's other router, which may send a part of the push.
    pub other_router: Option<RouterId>,
    /// The highest payload rate that the reader has measured.
    pub downlink_bytes_per_s: Option<u32>,
    /// That rate has filled the downlink. Otherwise it is only a lower bound.
    pub is_downlink_slow: bool,
    /// Time for which the reader has already waited, for example to connect.
    pub elapsed: Duration,
    /// Time by which a busy router lets the seeks of others precede this request.
    pub slack: Duration,
    /// The router forwards these to the sources that are neither connected nor failed.
    pub offers: Vec<PreparedOffer>,
    /// Peers to which the reader has a channel.
    pub connected_peers: Vec<PeerId>,
    /// Peers that the reader avoids. The router does not assign them as its caches.
    pub failed_peers: Vec<PeerId>,
    /// The reader's working lanes for this revision. Empty if it cannot use data channels.
    pub lanes: Vec<Option<PeerId>>,
}

impl Locate {
    /// Returns the request of a reader without data channels, which asks for no push.
    pub fn new(
        request: RequestId,
        root: MerkleRoot,
        chunks: Vec<ChunkPosition>,
        mode: ReadMode,
    ) -> Self {
        Self {
            request,
            root,
            chunks,
            mode,
            urgent_percent: None,
            layout: None,
            other_router: None,
            elapsed: Duration::ZERO,
            slack: Duration::ZERO,
            downlink_bytes_per_s: None,
            is_downlink_slow: false,
            offers: Vec::new(),
            connected_peers: Vec::new(),
            failed_peers: Vec::new(),
            lanes: Vec::new(),
        }
    }

    /// Returns about the bytes that the request occupies in memory.
    pub fn estimate_size(&self) -> usize {
        let descriptions = self.offers.iter().map(|offer| offer.description.0.len());
        size_of::<Self>()
            + size_of_val(&self.chunks[..])
            + size_of_val(&self.offers[..])
            + descriptions.sum::<usize>()
            + size_of_val(&self.connected_peers[..])
            + size_of_val(&self.failed_peers[..])
            + size_of_val(&self.lanes[..])
    }

    /// Returns whether the reader, whose network is `nat`, would read `source` over a data channel.
    pub fn can_connect(&self, nat: NatProfile, source: &Source) -> bool {
        !self.lanes.is_empty()
            && source.is_direct
            && source.nat.can_connect(nat)
            && !source.is_fallback
            && !self.failed_peers.contains(&source.get_id())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Located {
    pub request: RequestId,
    /// In the order of the request.
    #[serde(with = "crate::located_chunks")]
    pub chunks: Vec<LocatedChunk>,
    /// For the playback of a large audience, and its seeks at an overloaded router: the same tracks of the following segments, segment
    /// by segment. For `LOCATION_LIFETIME` the reader may play them without a further request.
    /// They are sent after `VerifiedHeader::omit_proofs`.
    #[serde(with = "crate::located_chunks")]
    pub later_chunks: Vec<LocatedChunk>,
    /// Those of `chunks` first.
    pub packs: Vec<PackSources>,
    /// Grants the blocks of `chunks` and `later_chunks`. Repeating the request renews it.
    pub capability: SignedCapability,
    /// Replacements for the request's lanes, by lane index.
    pub lanes: Vec<Option<Source>>,
    /// For a seek: the lanes whose caches hold all of its blocks in the first hot pack, and not only their own.
    pub complete_lanes: [bool; LANE_COUNT],
    pub forwarded_offers: Vec<(OfferId, PeerAddress)>,
    pub pushes: Vec<Push>,
    pub channel_pushes: Vec<ChannelPush>,
    /// HTTPS servers for the blocks of hot packs, the best first.
    pub range_offers: Vec<RangeOffer>,
    /// A read may relay the bytes that its data channels would deliver later than this.
    pub seek_deadline: Duration,
    pub load: RouterLoad,
}

/// How busy a router was when it replied. A viewer answers a high load with smaller renditions and other
/// routers, and never with more requests. The default is an idle router.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterLoad {
    /// Time for which the request waited for the router's core thread.
    pub request_delay: Duration,
    /// Time that the uplink needs for the admitted seeks and fills, which precede a further seek.
    pub seek_backlog: Duration,
    /// The same including playback that is due soon.
    pub backlog: Duration,
    /// The price of the uplink: the time from the start of a seek after which its bytes are worth relaying.
    pub relay_deadline: Duration,
    /// Requests have been waiting. The reader then plays all of `Located::later_chunks` before it sends another.
    pub is_overloaded: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackSources {
    pub serial: PackSerial,
    pub holders: Vec<Source>,
    /// The reader must use its lanes and the routers' caches, which protects the holders.
    pub is_hot: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand {
    pub serial: PackSerial,
    /// The viewer and the blocks of the latest request.
    pub viewer: PeerId,
    pub blocks: BlockRange,
    pub is_seek: bool,
    /// The request continues the playback of a hot pack.
    pub is_hot: bool,
    pub request_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error("the title is not in the catalog; it may have been deleted")]
    NotFound,
    #[error("the link expired at Unix time {expiry_s}")]
    Expired { expiry_s: u64 },
    #[error("the link has been revoked")]
    Revoked,
    #[error("the operator has taken the title down")]
    TakenDown,
    #[error("the link's ticket is invalid: {0}")]
    InvalidTicket(String),
    #[error("the link does not grant segment {} of track {}", segment.0, track.0)]
    NotGranted { track: TrackIndex, segment: SegmentIndex },
    #[error("the request exceeds a limit: {0}")]
    LimitExceeded(String),
    /// This router cannot answer now. Another router, or a later request, may succeed.
    #[error("the router cannot confirm the title with the catalog's leader")]
    Unavailable,
    /// The session has not opened the revision.
    #[error("the title is not open on this router")]
    NotOpen,
    /// Only in the answer to `GetTicketStatus`. Unlike `Revoked`, it ends with `member add`.
    #[error("the operator has suspended its owner's membership")]
    Suspended,
    /// Only in the answer to `GetTicketStatus`. Unlike `NotFound`, it rests on a record of the deletion.
    #[error("the title has been deleted")]
    Deleted,
}
