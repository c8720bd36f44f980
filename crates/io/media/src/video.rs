//! Whether video can be copied, and how it is encoded otherwise.
//!
//! x264 with a rate limit is deterministic only on one thread. Encoding therefore runs as
//! independent single-threaded spans, which gives resumed and concurrent uploads the same chunks.

use std::{ops::Range, path::Path};

use crate::{
    MAX_SEGMENT_LENGTH, SECOND,
    ffmpeg::{FILM_FORMATS, Invocation},
    plan::{CutPoint, Plan},
    probe::{Rational, Stream},
    rescale,
    scan::StreamScan,
    to_seconds,
};

/// Encoded pictures fit this box in either orientation; larger ones would exceed the segment limit.
const MAX_LONG_SIDE: u32 = 1920;
pub(crate) const MAX_SHORT_SIDE: u32 = 1080;

/// Frames per second of encoded video. Slower sources repeat frames and faster ones drop them.
const FRAME_RATES: Range<f64> = 10.0..61.0;

/// Peak bits per second for each pixel of the picture.
const PEAK_BIT_S_PER_PIXEL: u64 = 5;
const MIN_PEAK_BIT_S: u64 = 500_000;

/// Segments per encoder process. Each process also decodes and discards up to two keyframe intervals.
const SPAN_SEGMENT_COUNT: usize = 10;

const TONE_MAPPING_FILTERS: &str = "zscale=t=linear:npl=100,format=gbrpf32le,zscale=p=bt709,\
    tonemap=hable:desat=0,zscale=t=bt709:m=bt709:r=tv,";

fn is_interlaced(stream: &Stream) -> bool {
    matches!(&*stream.field_order, "tt" | "bb" | "tb" | "bt")
}

fn is_high_dynamic_range(stream: &Stream) -> bool {
    matches!(&*stream.color_transfer, "smpte2084" | "arib-std-b67")
}

/// Returns the reason why browsers could not play a copy of the stream, if there is one.
pub(crate) fn find_encoding_reason(stream: &Stream, scan: &StreamScan) -> Option<String> {
    let Stream { codec_name, pix_fmt, width, height, .. } = stream;
    Some(if !matches!(&**codec_name, "h264" | "vp9" | "av1") {
        format!("browsers do not all play {codec_name} in MP4")
    } else if !matches!(&**pix_fmt, "yuv420p" | "yuvj420p") || stream.profile.contains("4:4:4") {
        format!("browsers do not all play profile {} with pixel format {pix_fmt}", stream.profile)
    } else if width % 2 == 1 || height % 2 == 1 {
        format!("its size {width}x{height} is odd")
    } else if stream.get_rotation() != 0 {
        format!("it is rotated by {} degrees", stream.get_rotation())
    } else if is_interlaced(stream) {
        "it is interlaced".into()
    } else if scan.has_hidden_packets {
        "an edit list hides some of its frames".into()
    } else if scan.lacks_timestamps {
        "it lacks presentation timestamps".into()
    } else {
        return None;
    })
}

/// Returns the width and height after rotation, rounded down to even numbers.
pub(crate) fn get_upright_size(stream: &Stream) -> [u32; 2] {
    let [width, height] = [stream.width, stream.height].map(|side| side / 2 * 2);
    if stream.get_rotation() % 180 == 90 { [height, width] } else { [width, height] }
}

/// Scales `size` down, never up, until its shorter side is at most `short_side`.
pub(crate) fn fit_size(size: [u32; 2], short_side: u32) -> [u32; 2] {
    let [width, height] = size.map(f64::from);
    let factor = (f64::from(short_side) / width.min(height))
        .min(f64::from(MAX_LONG_SIDE) / width.max(height))
        .min(1.0);
    [width, height].map(|side| ((side * factor / 2.0).round() as u32).max(1) * 2)
}

/// Encodes one video stream at a constant frame rate.
pub(crate) struct VideoEncoder<'a> {
    path: &'a Path,
    stream: &'a Stream,
    /// Source time of the film's start.
    origin: i64,
    /// Sorted source times.
    keyframe_times: Vec<i64>,
    frame_rate: Rational,
}

impl<'a> VideoEncoder<'a> {
    pub(crate) fn new(path: &'a Path, stream: &'a Stream, scan: &StreamScan, origin: i64) -> Self {
        let keyframes = scan.packets.iter().filter(|packet| packet.is_key);
        let mut keyframe_times: Vec<_> = keyframes.map(|packet| packet.time).collect();
        keyframe_times.sort_unstable();
        Self { path, stream, origin, keyframe_times, frame_rate: choose_frame_rate(stream, scan) }
    }

    fn to_frame(&self, time: i64) -> i64 {
        rescale(time, self.frame_rate.numerator, self.frame_rate.denominator * SECOND)
    }

    fn to_time(&self, frame: i64) -> i64 {
        rescale(frame, self.frame_rate.denominator * SECOND, self.frame_rate.numerator)
    }

    /// Returns every output frame, since the encoder can make any of them a keyframe.
    pub(crate) fn list_cut_points(&self, duration: i64) -> Vec<CutPoint> {
        let frames = 0..=self.to_frame(duration).max(1);
        frames.map(|frame| CutPoint { time: self.to_time(frame), offset: 0 }).collect()
    }

    /// Returns an invocation for each span of the film, with the time of its first frame.
    pub(crate) fn list_spans(&self, plan: &Plan, size: [u32; 2]) -> Vec<(Invocation, i64)> {
        let frames: Vec<_> = plan.boundaries.iter().map(|&time| self.to_frame(time)).collect();
        let segment_count = frames.len() - 1;
        let span_count = segment_count.div_ceil(SPAN_SEGMENT_COUNT);
        let peak_bit_s = choose_peak_bit_s(plan, size);
        let get_first_segment = |span: usize| span * segment_count / span_count;
        (0..span_count)
            .map(|span| &frames[get_first_segment(span)..=get_first_segment(span + 1)])
            .map(|frames| (self.create_span(frames, size, peak_bit_s), self.to_time(frames[0])))
            .collect()
    }

    /// `frames` holds the first frame of each segment, then the frame after the span.
    fn create_span(&self, frames: &[i64], size: [u32; 2], peak_bit_s: u64) -> Invocation {
        let start = self.origin + self.to_time(frames[0]);
        let mut invocation = Invocation::new_ffmpeg().add_options("-copyts -filter_threads 1");
        // One keyframe earlier than necessary, for open groups and for inexact container indexes.
        let preceding_count = self.keyframe_times.partition_point(|&time| time <= start);
        if preceding_count > 2 {
            let seek_s = to_seconds(self.keyframe_times[preceding_count - 2]);
            invocation = invocation
                .add_options(&format!("-noaccurate_seek -seek_timestamp 1 -ss {seek_s:.6}"));
        }
        // A quarter frame early, so that rounding cannot move a keyframe to the next frame.
        let keyframe_times: Vec<_> = (frames[..frames.len() - 1].iter())
            .map(|frame| (self.to_time(frame - frames[0]) - self.to_time(1) / 4).max(0))
            .map(|time| format!("{:.6}", to_seconds(time)))
            .collect();
        let frame_count = (frames[frames.len() - 1] - frames[0]).max(1);
        invocation
            .add_options("-threads 2")
            .add_input(self.path, FILM_FORMATS)
            .add_options(&format!("-map 0:{} -frames:v {frame_count}", self.stream.index))
            .add_argument("-vf", self.create_filters(start, size))
            .add_argument("-force_key_frames", keyframe_times.join(","))
            .add_options("-c:v libx264 -threads 1 -preset faster -crf 20 -forced-idr 1 -g 1000")
            .add_options("-x264-params scenecut=0:stitchable=1:cpu-independent=1")
            .add_options(&format!("-maxrate {peak_bit_s} -bufsize {peak_bit_s}"))
    }

    fn create_filters(&self, start: i64, [width, height]: [u32; 2]) -> String {
        let Rational { numerator, denominator } = self.frame_rate;
        let deinterlacing = if is_interlaced(self.stream) { "bwdif=mode=send_frame," } else { "" };
        let tone_mapping =
            if is_high_dynamic_range(self.stream) { TONE_MAPPING_FILTERS } else { "" };
        // `tpad` repeats the last frame while the audio continues, and the second `fps` drops the lead-in.
        format!(
            "{deinterlacing}settb=AVTB,setpts=PTS-({start}),fps={numerator}/{denominator}:\
             eof_action=pass,tpad=stop=-1:stop_mode=clone,fps={numerator}/{denominator}:\
             start_time=0,crop=trunc(iw/2)*2:trunc(ih/2)*2:0:0,scale={width}:{height},\
             {tone_mapping}format=yuv420p"
        )
    }
}

/// Returns the declared rate if the frames follow it, or else the rate of the median interval.
fn choose_frame_rate(stream: &Stream, scan: &StreamScan) -> Rational {
    let mut times: Vec<_> = scan.packets.iter().map(|packet| packet.time).collect();
    times.sort_unstable();
    let mut intervals: Vec<_> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
    intervals.sort_unstable();
    let median = intervals.get(intervals.len() / 2).copied().unwrap_or(SECOND).max(1000);
    let measured = 1.0 / to_seconds(median);
    let mut rate = stream.r_frame_rate;
    // Matroska's millisecond timestamps are up to 6% off at 60 frames per second.
    if (rate.to_f64() / measured - 1.0).abs() > 0.07 || rate.to_f64() < FRAME_RATES.start {
        rate =
            Rational { numerator: measured.max(FRAME_RATES.start).round() as i64, denominator: 1 };
    }
    rate.denominator *= (rate.to_f64() / FRAME_RATES.end).ceil() as i64;
    rate
}

/// With a buffer of one second, a segment holds at most `peak_bit_s * (duration + 1 s)` bits.
fn choose_peak_bit_s(plan: &Plan, [width, height]: [u32; 2]) -> u64 {
    let longest = plan.boundaries.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
    let usable_bits = MAX_SEGMENT_LENGTH * 8 * 95 / 100;
    let limit_bit_s = rescale(usable_bits as i64, SECOND, longest + SECOND) as u64;
    (u64::from(width * height) * PEAK_BIT_S_PER_PIXEL).max(MIN_PEAK_BIT_S).min(limit_bit_s)
}
