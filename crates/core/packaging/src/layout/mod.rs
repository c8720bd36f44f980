//! The stored order of a video segment's frames, which lets a seek skip those that it never decodes.
//!
//! A reordered segment has the length of its CMAF fragment. Its sample data is the *head*, with the
//! frames to which others may refer, and then the *tail*, with the deferred frames. Both are in
//! decode order. docs/contributor/formats.md has the format, and journal/segment-layout.md the
//! alternatives.

mod index;
mod segment;
#[cfg(test)]
mod tests;

pub use index::{SeekIndex, SeekShares};
pub use segment::{SegmentTable, StoredSample, reorder_segment, restore_segment};

/// The first packaging version whose segments may be reordered.
pub const MIN_PACKAGING_VERSION: u32 = 2;
