//! Packages a film into CMAF and WebVTT segments, and muxes segments back into files.
//!
//! ffmpeg demuxes, encodes and writes the final containers. This crate chooses the segment
//! boundaries and writes the CMAF boxes itself, so that every track is cut at the same times.

mod audio;
mod edit_list;
mod error;
mod export;
mod ffmpeg;
mod idr;
mod language;
mod mp4;
mod mux;
mod options;
mod package;
mod plan;
mod probe;
mod scan;
mod source;
mod spool;
mod subtitles;
mod video;

pub use edit_list::EditListConverter;
pub use error::MediaError;
pub use export::{Container, Export, ExportChapter, ExportRequest, ExportSubtitle};
pub use mp4::{TrackHeader, parse_initialization};
pub use mux::{MuxTrack, Muxer, convert_to_mpegts, mux_clip, shift_media_segment};
pub use options::{PackageOptions, Rendition, SubtitleFile};
pub use package::{PackagedFilm, package_film};
pub use subtitles::{add_mpegts_timestamp_map, join_subtitle_segments, shift_subtitle_segment};

/// Changes when the same source and the same ffmpeg would give different playable segments. It is
/// under every Merkle root, so after a change no upload can heal an earlier revision.
pub const PACKAGING_VERSION: u32 = 1;

/// Bytes. Three holders with slow uplinks deliver this much well within the seek deadline.
pub const MAX_SEGMENT_LENGTH: u64 = 3 << 20;

/// Microseconds per second. Times in this crate are microseconds unless their name says otherwise.
const SECOND: i64 = 1_000_000;

/// Returns `value * numerator / denominator`, rounded to the nearest integer.
fn rescale(value: i64, numerator: i64, denominator: i64) -> i64 {
    let denominator = i128::from(denominator.max(1));
    (i128::from(value) * i128::from(numerator) + denominator / 2).div_euclid(denominator) as i64
}

fn to_seconds(time: i64) -> f64 {
    time as f64 / SECOND as f64
}
