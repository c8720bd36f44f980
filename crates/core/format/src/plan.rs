//! Assignment of chunks to packs, from times and lengths alone.

use std::ops::Range;

use crate::{MAX_PACK_LENGTH, TrackIndex, get_pack_header_length};

/// Bytes. The upper bound of a target length, which leaves room for a parity pack's header.
pub const MAX_TARGET_PACK_LENGTH: u32 = MAX_PACK_LENGTH / 2;

/// Bytes up to which the chunks of one seek stay together, even if they exceed the target length.
const MAX_GROUP_LENGTH: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkShape {
    pub track: TrackIndex,
    pub start_ms: u32,
    /// Bytes of ciphertext, at most `MAX_CHUNK_LENGTH`.
    pub length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedChunk {
    /// Index in the argument of [`plan_packs`].
    pub index: usize,
    /// Byte offsets in the pack.
    pub offset: u32,
    pub length: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackPlan {
    pub chunks: Vec<PlannedChunk>,
    /// Bytes of the encoded pack.
    pub length: u32,
}

/// Splits `chunks` by time into the fewest packs of at most `target_length` bytes, and minimizes
/// the longest pack, which determines the length of parity.
///
/// A chunk of the lowest track shares its pack with the other tracks' chunks that cover its start,
/// so a pack exceeds `target_length` if one such group does. Those that start with it follow it, the
/// shortest first. Audio is thus adjacent to the main video and to the smallest rendition, in which a
/// seek starts, and either pair is one range of blocks.
pub fn plan_packs(chunks: &[ChunkShape], target_length: u32) -> Vec<PackPlan> {
    let mut order: Vec<usize> = (0..chunks.len()).collect();
    let lowest_track = chunks.iter().map(|chunk| chunk.track).min();
    order.sort_by_key(|index| {
        let ChunkShape { track, start_ms, length } = chunks[*index];
        (start_ms, Some(track) != lowest_track, length, track)
    });
    let groups = list_groups(chunks, &order, lowest_track);
    let mut capacities = 0..u64::from(target_length.min(MAX_TARGET_PACK_LENGTH));
    let pack_count = merge_groups(&groups, capacities.end).len();
    while !capacities.is_empty() {
        let capacity = capacities.start.midpoint(capacities.end);
        if merge_groups(&groups, capacity).len() <= pack_count {
            capacities.end = capacity;
        } else {
            capacities.start = capacity + 1;
        }
    }
    let create_plan = |group: Group| {
        let mut length = get_pack_header_length(group.positions.len());
        let planned_chunks = order[group.positions].iter().map(|&index| {
            let chunk = PlannedChunk { index, offset: length, length: chunks[index].length };
            length += chunk.length;
            chunk
        });
        PackPlan { chunks: planned_chunks.collect(), length }
    };
    merge_groups(&groups, capacities.end).into_iter().map(create_plan).collect()
}

/// Consecutive chunks in time order, and their bytes with header entries.
#[derive(Clone)]
struct Group {
    positions: Range<usize>,
    length: u64,
}

/// Ends a group after the chunks that start together with a chunk of the lowest track.
fn list_groups(
    chunks: &[ChunkShape],
    order: &[usize],
    lowest_track: Option<TrackIndex>,
) -> Vec<Group> {
    let entry_length = get_pack_header_length(1) - get_pack_header_length(0);
    let mut groups: Vec<Group> = Vec::new();
    let mut group_start_ms = None;
    for (position, chunk) in order.iter().map(|index| chunks[*index]).enumerate() {
        let length = u64::from(chunk.length) + u64::from(entry_length);
        let is_lowest_track = Some(chunk.track) == lowest_track;
        let is_in_group =
            group_start_ms.is_none_or(|start_ms| start_ms == chunk.start_ms && !is_lowest_track);
        match groups.last_mut() {
            Some(group) if is_in_group && group.length + length <= MAX_GROUP_LENGTH => {
                group.positions.end += 1;
                group.length += length;
            }
            _ => {
                groups.push(Group { positions: position..position + 1, length });
                group_start_ms = None;
            }
        }
        if is_lowest_track {
            group_start_ms = Some(chunk.start_ms);
        }
    }
    groups
}

/// Greedily merges consecutive groups into packs of at most `capacity` bytes.
fn merge_groups(groups: &[Group], capacity: u64) -> Vec<Group> {
    let capacity = capacity.saturating_sub(get_pack_header_length(0).into());
    let mut packs: Vec<Group> = Vec::new();
    for group in groups {
        match packs.last_mut() {
            Some(pack) if pack.length + group.length <= capacity => {
                pack.positions.end = group.positions.end;
                pack.length += group.length;
            }
            _ => packs.push(group.clone()),
        }
    }
    packs
}
