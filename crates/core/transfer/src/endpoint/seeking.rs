//! Fetches for a waiting viewer: a router sends their start, and their progress is readable.

use std::ops::Range;

use blindcast_format::{BLOCK_LENGTH, BlockRange, LocatedChunk, PackRef, Payload, VerifiedSlice};
use blindcast_protocol::{
    Priority, Timestamp,
    locate::{Push, get_chunk_blocks},
    seek_layout::SeekLayout,
};

use super::Endpoint;
use crate::{FetchId, FetchSpec, PathRole, SourceSet, UNIT_BLOCK_COUNT, paths::build_router_path};

pub struct SeekRequest<'a> {
    pub pack: PackRef,
    pub blocks: BlockRange,
    /// All chunks of the seek.
    pub chunks: &'a [LocatedChunk],
    pub layout: Option<SeekLayout>,
    pub sources: SourceSet,
    /// Bytes that would arrive later are relayed.
    pub deadline: Timestamp,
    pub pushes: Vec<Push>,
}

/// Returns the units of `blocks` that a seek needs, in the order of need. Shorter chunks come first,
/// because nothing plays without its audio. A unit is split at a chunk boundary, so that the end of the
/// video does not precede its start.
pub fn list_seek_units(
    chunks: &[LocatedChunk],
    layout: Option<SeekLayout>,
    pack: PackRef,
    blocks: BlockRange,
) -> Vec<BlockRange> {
    let reordered = layout
        .and_then(|layout| Some((layout, chunks.get(usize::from(layout.chunk_index))?)))
        .filter(|(_, chunk)| chunk.pack == pack);
    let is_skipped = |block: u32| {
        reordered
            .is_some_and(|(layout, chunk)| layout.get_skipped_blocks(chunk).iter().contains(&block))
    };
    let get_min_chunk_length = |block: u32| {
        let overlapping = chunks
            .iter()
            .filter(|chunk| chunk.pack == pack && get_chunk_blocks(chunk).iter().contains(&block));
        overlapping.map(|chunk| chunk.leaf.length).min().unwrap_or(u32::MAX)
    };
    let rank_block = |block: u32| {
        let length = get_min_chunk_length(block);
        let reordered = reordered.filter(|(_, chunk)| chunk.leaf.length == length);
        (length, reordered.map_or(0, |(layout, chunk)| layout.rank_block(chunk, block)))
    };
    let mut units = Vec::new();
    for unit in blocks.split_aligned(UNIT_BLOCK_COUNT) {
        let needed: Vec<_> = unit.iter().filter(|block| !is_skipped(*block)).collect();
        let runs = needed.chunk_by(|left, right| {
            left + 1 == *right && get_min_chunk_length(*left) == get_min_chunk_length(*right)
        });
        units.extend(runs.map(|run| BlockRange { start: run[0], end: run[0] + run.len() as u32 }));
    }
    units.sort_by_cached_key(|unit| unit.iter().map(rank_block).min());
    units
}

impl Endpoint {
    /// Starts a fetch that also reports `EndpointEvent::FetchProgressed`.
    pub fn start_seek(&mut self, now: Timestamp, request: SeekRequest) -> FetchId {
        let SeekRequest { pack, blocks, chunks, layout, sources, deadline, pushes } = request;
        let spec = FetchSpec {
            pack,
            units: list_seek_units(chunks, layout, pack, blocks),
            priority: Priority::Seek,
            is_interactive: true,
            deadline: Some(deadline),
            bypasses_caches: false,
            capability: self.capabilities.find(pack.serial, blocks),
        };
        let role = PathRole::Reserve { until: deadline };
        let pushes = pushes
            .into_iter()
            .filter_map(|push| {
                let session =
                    self.sessions.list().iter().find(|session| session.router == push.router)?;
                Some((build_router_path(session, push.origin, &sources.holders, role), push))
            })
            .collect();
        let fetch = self.register_fetch(now, (spec, pushes), sources, Some(deadline), Vec::new());
        self.fetches.entry(fetch).and_modify(|active| active.is_reporting_progress = true);
        self.process_changes(now);
        fetch
    }

    /// Cancels `fetch` and, for playback, closes the channels to its holders. They cannot take back what
    /// SCTP has queued, and on a lossy link those bytes would compete with all of the next seek. On a slow
    /// link one queued unit takes a second or more, so the channels of all earlier fetches close too.
    pub fn abort_fetch(&mut self, now: Timestamp, fetch: FetchId) {
        let Some(active) = self.fetches.get(&fetch) else { return };
        let is_slow = self.is_downlink_slow();
        let is_loaded = |peer| {
            let is_holder = active.sources.holders.iter().any(|holder| holder.get_id() == peer);
            !active.sources.is_hot && (is_slow || (is_holder && !active.is_reporting_progress))
        };
        let connections: Vec<_> = (self.dialer.channels.list_outgoing())
            .filter(|(peer, channel)| channel.connecting_since.is_none() && is_loaded(*peer))
            .map(|(_, channel)| channel.connection)
            .collect();
        self.cancel_fetch(fetch);
        connections.into_iter().for_each(|connection| self.close_channel(now, connection));
    }

    /// Returns the verified prefix of `bytes`, which are offsets in the pack of `fetch`.
    pub fn list_verified_parts(&self, fetch: FetchId, mut bytes: Range<u32>) -> Vec<Payload> {
        let slices: &[VerifiedSlice] =
            self.fetches.get(&fetch).map_or(&[], |active| &active.slices);
        let mut parts = Vec::new();
        while !bytes.is_empty()
            && let Some(slice) = slices
                .iter()
                .find(|slice| slice.get_blocks().iter().contains(&(bytes.start / BLOCK_LENGTH)))
        {
            let (offset, payload) = (slice.get_blocks().start * BLOCK_LENGTH, slice.get_payload());
            let end = payload.len().min((bytes.end - offset) as usize);
            parts.push(payload.slice(end.min((bytes.start - offset) as usize)..end));
            bytes.start = slice.get_blocks().end * BLOCK_LENGTH;
        }
        parts
    }
}
