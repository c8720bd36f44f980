//! Segments as MPEG-TS, for players that cannot seek in CMAF over HLS.

use blindcast_packaging::{MuxTrack, TrackHeader, mux_clip};

use crate::{
    MediaError,
    ffmpeg::{Invocation, Process},
};

/// MPEG-TS time of the film's start. The format has no negative decode times.
const MPEGTS_OFFSET_S: u64 = 10;

/// An ffmpeg process for one segment. Its start takes longer than the conversion, so a caller
/// starts it before the segment has arrived.
pub struct MpegTsConverter(Process);

impl MpegTsConverter {
    pub fn start() -> Result<Self, MediaError> {
        Invocation::new_ffmpeg()
            .add_options("-copyts -f mp4 -i pipe:0 -c copy -avoid_negative_ts disabled -muxdelay 0")
            .add_options(&format!("-output_ts_offset {MPEGTS_OFFSET_S}"))
            .add_options("-mpegts_flags initial_discontinuity -f mpegts pipe:1")
            .spawn("converting a segment to MPEG-TS")
            .map(Self)
    }

    /// Converts an H.264 or AAC segment.
    pub fn convert_segment(
        self,
        header: &TrackHeader,
        segment: &[u8],
    ) -> Result<Vec<u8>, MediaError> {
        let track = MuxTrack { header, first_segment: segment, language: None };
        self.0.collect_output(&mux_clip(&[track], 0)?)
    }
}

/// Adds the header that aligns a segment's cues with the output of [`MpegTsConverter`].
pub fn add_mpegts_timestamp_map(segment: &[u8]) -> Vec<u8> {
    let ticks = MPEGTS_OFFSET_S * 90_000;
    let header = format!("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{ticks},LOCAL:00:00:00.000");
    [header.as_bytes(), segment.strip_prefix(b"WEBVTT").unwrap_or(segment)].concat()
}
