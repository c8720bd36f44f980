//! Segments as MPEG-TS, for players that cannot seek in CMAF over HLS.

use std::io::{Seek, Write};

use blindcast_packaging::{MuxTrack, TrackHeader, mux_clip};

use crate::{MediaError, ffmpeg::Invocation};

/// MPEG-TS time of the film's start. The format has no negative decode times.
const MPEGTS_OFFSET_S: u64 = 10;

/// Converts an H.264 or AAC segment.
pub fn convert_to_mpegts(header: &TrackHeader, segment: &[u8]) -> Result<Vec<u8>, MediaError> {
    let mut input = tempfile::tempfile()?;
    let track = MuxTrack { header, first_segment: segment, language: None };
    input.write_all(&mux_clip(&[track], 0)?)?;
    input.rewind()?;
    Invocation::new_ffmpeg()
        .add_options("-copyts -f mp4 -i pipe:0 -c copy -avoid_negative_ts disabled -muxdelay 0")
        .add_options(&format!("-output_ts_offset {MPEGTS_OFFSET_S}"))
        .add_options("-mpegts_flags initial_discontinuity -f mpegts pipe:1")
        .set_stdin(input)
        .run("converting a segment to MPEG-TS")
}

/// Adds the header that aligns a segment's cues with the output of `convert_to_mpegts`.
pub fn add_mpegts_timestamp_map(segment: &[u8]) -> Vec<u8> {
    let ticks = MPEGTS_OFFSET_S * 90_000;
    let header = format!("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{ticks},LOCAL:00:00:00.000");
    [header.as_bytes(), segment.strip_prefix(b"WEBVTT").unwrap_or(segment)].concat()
}
