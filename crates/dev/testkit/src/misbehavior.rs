//! What dishonest tabs and routers do with a read.

use blindcast_format::{BLOCK_LENGTH, PackId, Payload, Revision, SegmentIndex, Slice};
use blindcast_protocol::{Message, locate::LocateMessage};

use crate::plan::Behavior;

/// Returns what a tab with `behavior` serves instead of `slice`, or `None` if it never answers.
///
/// A corrupt tab flips a bit, truncates the payload or swaps its halves, by block index.
pub fn apply_behavior(behavior: Behavior, slice: Slice) -> Option<Slice> {
    match behavior {
        Behavior::Honest | Behavior::Discard => Some(slice),
        Behavior::Stall => None,
        Behavior::Corrupt => {
            let corruption = Corruption::ALL[slice.blocks.start as usize % Corruption::ALL.len()];
            Some(Slice { payload: corruption.apply(&slice.payload), ..slice })
        }
    }
}

/// If `message` locates chunks of `revision`, replaces each with an adjacent segment's valid leaf,
/// proof and location. A segment in the same pack is preferred, since its sources are at hand.
pub fn substitute_proofs(revision: &Revision, message: &mut Message) {
    let Message::Locate(LocateMessage::Located(located)) = message else { return };
    for chunk in &mut located.chunks {
        let (track, index) = (chunk.leaf.track, chunk.leaf.segment.0);
        let neighbors = [index.wrapping_sub(1), index + 1]
            .map(|index| revision.locate(track, SegmentIndex(index)));
        if let Some(neighbor) =
            neighbors.into_iter().flatten().max_by_key(|other| other.pack == chunk.pack)
        {
            *chunk = neighbor;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    Flip,
    Truncate,
    Swap,
}

impl Corruption {
    pub const ALL: [Self; 3] = [Self::Flip, Self::Truncate, Self::Swap];

    /// Returns an altered copy of `payload`, which must not be empty.
    pub fn apply(self, payload: &Payload) -> Payload {
        let middle = payload.len() / 2;
        match (self, payload) {
            (Self::Truncate, _) => payload.slice(0..middle),
            (Self::Flip, Payload::Bytes(bytes)) => {
                let mut bytes = bytes.to_vec();
                bytes[middle] ^= 1;
                Payload::Bytes(bytes.into())
            }
            (Self::Swap, Payload::Bytes(bytes)) => {
                Payload::Bytes([&bytes[middle..], &bytes[..middle]].concat().into())
            }
            (Self::Flip, Payload::Virtual(content)) => {
                content.read_pack(&PackId(payload.compute_hash()), 0..payload.len() as u32)
            }
            (Self::Swap, Payload::Virtual(content)) => {
                content.select_range(BLOCK_LENGTH as usize..BLOCK_LENGTH as usize + payload.len())
            }
        }
    }
}
