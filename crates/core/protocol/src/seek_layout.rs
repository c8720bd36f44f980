//! The parts of a chunk that a seek needs, if its frames are not stored in the order of playback.

use std::ops::Range;

use blindcast_format::{BLOCK_LENGTH, BlockRange, LocatedChunk};
use serde::{Deserialize, Serialize};

/// A shorter chunk arrives about as soon as its tree would, so it gets none and is verified whole.
pub const MIN_TREE_CHUNK_LENGTH: u32 = 6 * BLOCK_LENGTH;

/// Bytes by which the urgent part of the tail ends before that of the head, whose last bytes are a
/// margin that the first frame rarely needs (journal/segment-layout.md).
const URGENT_TAIL_LEAD: i64 = 8 * BLOCK_LENGTH as i64;

/// Playback consumes a head, which starts the chunk, and a tail, which ends it, in parallel. The bytes
/// between them are not read. Positions are shares of the chunk's length, in which `u16::MAX` is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeekLayout {
    /// The index of the chunk in the request.
    pub chunk_index: u8,
    pub head_end: u16,
    pub tail_start: u16,
    /// The first frames need the head and the tail up to these positions.
    pub urgent_ends: [u16; 2],
}

fn to_offset(share: u16, length: u32) -> u32 {
    (u64::from(share) * u64::from(length) / u64::from(u16::MAX)) as u32
}

impl SeekLayout {
    /// Returns the head and the tail of a chunk of `length` bytes, as whole blocks of the chunk's tree.
    pub fn get_byte_ranges(&self, length: u32) -> [Range<u32>; 2] {
        if length < MIN_TREE_CHUNK_LENGTH {
            return [0..length, length..length];
        }
        let head_end =
            (to_offset(self.head_end, length) + 1).next_multiple_of(BLOCK_LENGTH).min(length);
        let tail_start = to_offset(self.tail_start, length) / BLOCK_LENGTH * BLOCK_LENGTH;
        [0..head_end, tail_start.max(head_end)..length]
    }

    /// Returns the blocks of the pack that lie between the head and the tail of `chunk`.
    pub fn get_skipped_blocks(&self, chunk: &LocatedChunk) -> BlockRange {
        let [head, tail] = self.get_byte_ranges(chunk.leaf.length);
        let start = (chunk.offset + head.end).div_ceil(BLOCK_LENGTH);
        BlockRange { start, end: start.max((chunk.offset + tail.start) / BLOCK_LENGTH) }
    }

    /// Returns a key that sorts the pack's blocks of `chunk` in the order of need. After their urgent
    /// parts, the head and the tail advance in proportion.
    pub fn rank_block(&self, chunk: &LocatedChunk, block: u32) -> i64 {
        let offset = (block * BLOCK_LENGTH).saturating_sub(chunk.offset);
        let ranges = self.get_byte_ranges(chunk.leaf.length);
        let index = usize::from(offset >= ranges[0].end);
        // A block that has bytes of both ranges is needed as early as the tail's start.
        let has_tail = !ranges[1].is_empty() && offset + BLOCK_LENGTH > ranges[1].start;
        let rank_in = |index: usize| {
            let urgent_end = i64::from(to_offset(self.urgent_ends[index], chunk.leaf.length));
            match i64::from(offset) - urgent_end {
                distance @ ..=0 => distance - [0, URGENT_TAIL_LEAD][index],
                distance => (distance << 16) / (i64::from(ranges[index].end) - urgent_end).max(1),
            }
        };
        rank_in(index).min(rank_in(usize::from(has_tail)))
    }
}
