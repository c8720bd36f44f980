//! Fetches for a waiting viewer: a router sends their start, and their progress is readable.

use std::ops::Range;

use blindcast_format::{BLOCK_LENGTH, BlockRange, LocatedChunk, PackRef, Payload, VerifiedSlice};
use blindcast_protocol::{
    Priority, Timestamp,
    locate::{Push, get_chunk_blocks},
};

use super::Endpoint;
use crate::{FetchId, FetchSpec, PathRole, SourceSet, UNIT_BLOCK_COUNT, paths::build_router_path};

pub struct SeekRequest<'a> {
    pub pack: PackRef,
    pub blocks: BlockRange,
    /// All chunks of the seek.
    pub chunks: &'a [LocatedChunk],
    pub sources: SourceSet,
    /// Bytes that would arrive later are relayed.
    pub deadline: Timestamp,
    pub pushes: Vec<Push>,
}

/// Returns the units of `blocks` in the order in which a seek needs them. Shorter chunks come first,
/// because nothing plays without its audio. A unit is split at a chunk boundary, so that the end of the
/// video does not precede its start.
pub fn list_seek_units(
    chunks: &[LocatedChunk],
    pack: PackRef,
    blocks: BlockRange,
) -> Vec<BlockRange> {
    let get_min_chunk_length = |unit: BlockRange| {
        let overlapping = chunks.iter().filter(|chunk| {
            chunk.pack == pack && !get_chunk_blocks(chunk).intersect(unit).is_empty()
        });
        overlapping.map(|chunk| chunk.leaf.length).min().unwrap_or(u32::MAX)
    };
    let mut units = Vec::new();
    for unit in blocks.split_aligned(UNIT_BLOCK_COUNT) {
        let unit_blocks: Vec<_> = unit.split_aligned(1).collect();
        let runs = unit_blocks
            .chunk_by(|left, right| get_min_chunk_length(*left) == get_min_chunk_length(*right));
        units.extend(
            runs.map(|run| BlockRange { start: run[0].start, end: run[run.len() - 1].end }),
        );
    }
    units.sort_by_cached_key(|unit| get_min_chunk_length(*unit));
    units
}

impl Endpoint {
    /// Starts a fetch that also reports `EndpointEvent::FetchProgressed`.
    pub fn start_seek(&mut self, now: Timestamp, request: SeekRequest) -> FetchId {
        let SeekRequest { pack, blocks, chunks, sources, deadline, pushes } = request;
        let spec = FetchSpec {
            pack,
            units: list_seek_units(chunks, pack, blocks),
            priority: Priority::Seek,
            is_interactive: true,
            deadline: Some(deadline),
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

    /// Returns the length of the verified prefix of `bytes`, which are offsets in the pack of `fetch`.
    pub fn get_verified_length(&self, fetch: FetchId, bytes: Range<u32>) -> u32 {
        self.list_verified_parts(fetch, bytes).iter().map(|part| part.len() as u32).sum()
    }

    /// Returns the verified prefix of `bytes`.
    pub fn read_verified(&self, fetch: FetchId, bytes: Range<u32>) -> Payload {
        Payload::concatenate(self.list_verified_parts(fetch, bytes).iter())
    }

    fn list_verified_parts(&self, fetch: FetchId, mut bytes: Range<u32>) -> Vec<Payload> {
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
