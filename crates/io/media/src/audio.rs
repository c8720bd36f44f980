//! Whether audio can be copied, and how it is encoded otherwise.

use std::path::Path;

use crate::{
    SECOND,
    ffmpeg::{FILM_FORMATS, Invocation},
    plan::{MIN_SEGMENT_DURATION, Plan},
    probe::Stream,
    rescale,
    scan::StreamScan,
    to_seconds,
};

pub(crate) const ENCODED_CODEC: &str = "mp4a.40.2";

const SAMPLE_RATE: i64 = 48_000;

/// Samples that ffmpeg's AAC encoder emits before the first input sample.
const PRIMING_SAMPLE_COUNT: i64 = 1024;

const BIT_S_PER_CHANNEL: u32 = 80_000;

/// A longer silence without packets stalls a browser's playback.
const MAX_GAP: i64 = MIN_SEGMENT_DURATION * 4 / 5;

/// Returns the RFC 6381 codec string of a stream that can be copied, or why it cannot.
pub(crate) fn check_copy(
    stream: &Stream,
    scan: &StreamScan,
    origin: i64,
    plan: &Plan,
) -> Result<&'static str, String> {
    let codec = match (&*stream.codec_name, &*stream.profile) {
        ("aac", "LC") => ENCODED_CODEC,
        ("aac", "HE-AAC") => "mp4a.40.5",
        ("aac", "HE-AACv2") => "mp4a.40.29",
        ("opus", _) => "opus",
        (name, _) => return Err(format!("browsers do not all play {name} in MP4")),
    };
    // Other AAC layouts need a program configuration element, which Chromium rejects.
    if !matches!(&*stream.channel_layout, "mono" | "stereo" | "5.1") {
        let Stream { channels, channel_layout, .. } = stream;
        return Err(format!("browsers do not all play {channels} channels as {channel_layout:?}"));
    }
    let last_start = plan.get_segment_starts().last().copied().unwrap_or(0);
    let (start, end) = (scan.first_time - origin, scan.end_time - origin);
    if start > MAX_GAP || end < last_start + MAX_GAP.min((plan.get_duration() - last_start) / 2) {
        let [start_s, end_s] = [start.max(0), end].map(to_seconds);
        return Err(format!("it covers only {start_s:.1} s to {end_s:.1} s of the film"));
    }
    if scan.max_gap > MAX_GAP {
        return Err(format!("it has a gap of {:.1} s", to_seconds(scan.max_gap)));
    }
    Ok(codec)
}

pub(crate) fn get_encoded_channel_count(stream: &Stream) -> u32 {
    match stream.channels {
        0..=1 => 1,
        2..=5 => 2,
        _ => 6,
    }
}

/// Returns an invocation that covers the whole film, with the time of its first sample.
pub(crate) fn create_encoding(
    path: &Path,
    stream: &Stream,
    origin: i64,
    duration: i64,
) -> (Invocation, i64) {
    let channel_count = get_encoded_channel_count(stream);
    let filters = format!(
        "asetpts=PTS-({:.6})/TB,aresample={SAMPLE_RATE}:async=1:first_pts=0,\
         aformat=channel_layouts={channel_count}c,apad,atrim=end_sample={}",
        to_seconds(origin),
        rescale(duration, SAMPLE_RATE, SECOND),
    );
    let invocation = Invocation::new_ffmpeg()
        .add_options("-copyts")
        .add_input(path, FILM_FORMATS)
        .add_options(&format!("-map 0:{}", stream.index))
        .add_argument("-af", filters)
        .add_options(&format!(
            "-c:a aac -aac_coder fast -b:a {}",
            channel_count * BIT_S_PER_CHANNEL
        ))
        .add_options("-flags +bitexact");
    (invocation, -rescale(PRIMING_SAMPLE_COUNT, SECOND, SAMPLE_RATE))
}
