//! Cuts encoded samples and subtitles into CMAF and WebVTT segments, and joins segments again.
//!
//! This crate chooses the segment boundaries and writes the CMAF boxes itself, so that every track
//! is cut at the same times. It runs no encoder and builds for `wasm32`.

pub mod channels;
pub mod checks;
pub mod dolby_vision;
mod edit_list;
mod error;
pub mod formats;
pub mod h264;
pub mod inventory;
pub mod ladder;
pub mod language;
pub mod layout;
mod layout_tags;
pub mod matroska;
pub mod mp4;
mod mux;
pub mod plan;
pub mod schedule;
pub mod subtitles;
mod track;
pub mod vp9;
pub mod zero_fill;

pub use edit_list::EditListConverter;
pub use error::{PackagingError, check_limit};
pub use language::number_duplicate_labels;
pub use mp4::{TrackHeader, parse_initialization};
pub use mux::{MuxTrack, Muxer, count_cut_samples, mux_clip, shift_media_segment};
pub use subtitles::{join_subtitle_segments, shift_subtitle_segment};
pub use track::SegmentedTrack;

/// Version of the rules that turn a source into stored segments. A repair uses the version of the
/// saved revision, so that it reproduces that revision's chunks.
pub const PACKAGING_VERSION: u32 = 6;

/// The first packaging version that cuts audio at the exact samples of an edit list. Everything else
/// has the chunks of the version before it.
pub const EXACT_CUT_VERSION: u32 = 4;

/// The first packaging version that keeps 2160p, 40 Mbit/s and HDR, and in which Studio keeps subtitle
/// streams and encodes 5.1 sound. Other films have the chunks of the version before it.
/// See journal/uhd-and-hdr.md.
pub const UHD_VERSION: u32 = 5;

/// The first packaging version that numbers a file's streams by its [`inventory`], follows the declared
/// order of PCM channels, tone-maps with one peak, and refuses a file that ends within a packet. Other
/// films have the chunks of the version before it. See journal/stream-inventory.md.
pub const INVENTORY_VERSION: u32 = 6;

/// Bytes. Three holders with slow uplinks deliver this much well within the seek deadline.
pub const MAX_HD_SEGMENT_LENGTH: u64 = 3 << 20;

/// Bytes, which leave room for encryption in a chunk. Only fast links play such a main track.
const MAX_UHD_SEGMENT_LENGTH: u64 = 15 << 20;

/// Returns the most bytes that a video or audio segment may have.
pub fn get_max_segment_length(packaging_version: u32) -> u64 {
    if packaging_version >= UHD_VERSION { MAX_UHD_SEGMENT_LENGTH } else { MAX_HD_SEGMENT_LENGTH }
}

/// Microseconds per second. Times in this crate are microseconds unless their name says otherwise.
pub const SECOND: i64 = 1_000_000;

/// Returns `value * numerator / denominator`, rounded to the nearest integer.
pub fn rescale(value: i64, numerator: i64, denominator: i64) -> i64 {
    let denominator = i128::from(denominator.max(1));
    (i128::from(value) * i128::from(numerator) + denominator / 2).div_euclid(denominator) as i64
}

pub fn to_seconds(time: i64) -> f64 {
    time as f64 / SECOND as f64
}
