//! Encodes video as H.264, and an HDR main track as HEVC.
//!
//! x264 with a rate limit is deterministic only on one thread. Encoding therefore runs as
//! independent single-threaded spans, which gives resumed and concurrent uploads the same chunks.
//! A span has one source format, and is decoded once for all sizes.

use std::{collections::BTreeMap, ops::Range};

use blindcast_format::MAX_TRACK_COUNT;
use blindcast_packaging::{
    INVENTORY_VERSION, SECOND, UHD_VERSION,
    ladder::{EncodingTarget, compute_hd_size},
    plan::{CutPoint, Packet, Plan, find_nearest},
    schedule::{FrameSchedule, Rational},
    to_seconds,
};
use rayon::prelude::*;

use super::{
    codecs::create_codec_options,
    hdr::HdrMetadata,
    timing::{check_frame_times, create_filters},
};
use crate::{
    MediaError,
    decode::{DecodedVideo, find_decoder_error},
    ffmpeg::{Invocation, run_pipeline},
    picture::{Color, PictureFormat},
    pool::{choose_process_count, create_pool},
    progress::ProgressTracker,
    source::{Film, VideoStream},
    spool::{SpooledTrack, TrackPart},
};

/// Segments per encoder process. Each process also decodes and discards up to two keyframe intervals.
const SPAN_SEGMENT_COUNT: usize = 10;

/// A short film in 4K or HDR has shorter spans, until it has this many. A number that depended on the
/// machine's cores would change the chunks.
const MIN_UHD_SPAN_COUNT: usize = 32;

/// For most containers, ffmpeg seeks up to 3/23 s earlier than it is asked to.
const SEEK_MARGIN: i64 = SECOND * 3 / 22;

/// Bytes of one argument of a Linux process, with its terminator.
const MAX_ARGUMENT_LENGTH: usize = 128 << 10;

/// Bytes of a filter graph that are reserved for its outputs, so that spans do not depend on them.
const MAX_OUTPUT_FILTERS_LENGTH: usize = 64 * MAX_TRACK_COUNT;

/// Approximate CPU seconds to encode one pixel.
const COST_PER_PIXEL: f64 = 3e-8;

#[derive(Clone, Copy)]
struct Seek {
    /// On the source's clock.
    time: i64,
    /// A source frame that decoding then reaches. It is recognized by its timestamp, and frames are counted from it.
    anchor_index: usize,
}

pub(crate) struct VideoEncoder<'a> {
    film: &'a Film<'a>,
    schedule: FrameSchedule,
    /// Frames per second, from which x264 derives the H.264 level.
    peak_frame_rate: usize,
    /// The format of most frames. It decides the size and the color space of the output.
    main_format: &'a PictureFormat,
    /// Sorted source times.
    keyframe_times: Vec<i64>,
    hdr_metadata: HdrMetadata,
}

impl<'a> VideoEncoder<'a> {
    pub(crate) fn new(film: &'a Film<'a>) -> Self {
        let Film { video, origin, duration, packaging_version, .. } = film;
        let keyframes = video.scan.packets.iter().filter(|packet| packet.is_key);
        let mut keyframe_times: Vec<_> = keyframes.map(|packet| packet.time).collect();
        // A seek to a packet that only the container calls a keyframe yields concealed frames.
        if (1..keyframe_times.len()).contains(&video.decoded.keyframe_times.len()) {
            keyframe_times.clone_from(&video.decoded.keyframe_times);
        }
        keyframe_times.sort_unstable();
        let mut frame_counts = BTreeMap::new();
        for (frames, format) in &video.decoded.runs {
            *frame_counts.entry(format).or_insert(0) += frames.len();
        }
        let (main_format, _) =
            frame_counts.into_iter().max_by_key(|(_, count)| *count).expect("a film has a frame");
        let declared_rate = video.stream.r_frame_rate;
        let schedule = FrameSchedule::create(
            &video.decoded.times,
            *origin,
            *duration,
            declared_rate,
            *packaging_version,
        );
        let peak_frame_rate = schedule.measure_peak_rate();
        Self {
            film,
            schedule,
            peak_frame_rate,
            main_format,
            keyframe_times,
            hdr_metadata: HdrMetadata::default(),
        }
    }

    /// Reads the metadata that an encoding of `targets` needs.
    pub(crate) fn read_hdr_metadata(
        &mut self,
        targets: &[EncodingTarget],
    ) -> Result<(), MediaError> {
        let hdr_runs =
            self.film.video.decoded.runs.iter().filter(|(_, format)| format.color.is_hdr());
        if let Some((frames, _)) = hdr_runs.min_by_key(|(_, format)| format != self.main_format)
            && !targets.is_empty()
        {
            self.hdr_metadata = HdrMetadata::read(self.film, frames.start)?;
        }
        Ok(())
    }

    /// Returns the upright size of the source in square pixels.
    pub(crate) fn get_source_size(&self) -> [u32; 2] {
        self.main_format.get_display_size(self.film.video.stream.get_orientation())
    }

    pub(crate) fn list_cut_points(&self) -> Vec<CutPoint> {
        self.schedule.list_cut_points()
    }

    pub(crate) fn is_source_hdr(&self) -> bool {
        self.main_format.color.is_hdr()
    }

    fn get_output_color(&self, is_hdr: bool) -> Color {
        let color = self.main_format.resolve_color();
        if is_hdr { color.normalize_hdr() } else { color.normalize() }
    }

    /// Describes how the encoding of `target` looks different from the source.
    pub(crate) fn list_alterations(&self, target: EncodingTarget) -> Vec<String> {
        let decoded = &self.film.video.decoded;
        let mut alterations = Vec::new();
        if !target.is_hdr && decoded.runs.iter().any(|(_, format)| format.color.is_hdr()) {
            alterations.push("tone-mapped from HDR to SDR".into());
        }
        if let Some(error) = &decoded.error {
            alterations.push(format!("the decoder concealed damaged data ({error})"));
        }
        let shown =
            self.schedule.frames.chunk_by(|frame, next| frame.source_index == next.source_index);
        if let dropped_count @ 1.. = decoded.times.len() - shown.count() {
            alterations.push(format!("{dropped_count} frames left out, to limit the frame rate"));
        }
        alterations
    }

    /// Returns whether an encoding shows each frame that differs from the assumed ones, and is likely
    /// to show none. A repeated frame could hide a missing one, and a seek into an open GOP logs errors.
    pub(crate) fn can_verify_frames(&self) -> bool {
        let VideoStream { stream, scan, decoded } = &self.film.video;
        let is_open_gop = |[packet, next]: &[Packet; 2]| packet.is_key && next.time < packet.time;
        self.schedule.frames.iter().map(|frame| frame.source_index).eq(0..decoded.times.len())
            && !(decoded.has_interlaced_frames || stream.is_declared_interlaced())
            && decoded.error.is_none()
            && !scan.packets.array_windows().any(is_open_gop)
    }

    pub(crate) fn estimate_cost(&self, targets: &[EncodingTarget]) -> f64 {
        let pixel_count: u32 = targets.iter().map(|target| target.size[0] * target.size[1]).sum();
        self.schedule.frames.len() as f64 * f64::from(pixel_count) * COST_PER_PIXEL
    }

    /// Returns a track for each of `targets`, the first of which is the largest. `seeks_exactly`
    /// requires a progressive source with an index, and a closed GOP at each segment's start.
    pub(crate) fn encode_tracks(
        &self,
        plan: &Plan,
        targets: &[EncodingTarget],
        seeks_exactly: bool,
        tracker: &ProgressTracker,
    ) -> Result<Vec<SpooledTrack>, MediaError> {
        if targets.is_empty() {
            return Ok(Vec::new());
        }
        let frames = &self.schedule.frames;
        let segment_starts: Vec<_> = (plan.get_segment_starts().iter())
            .map(|time| find_nearest(frames, *time, |frame| self.schedule.to_time(frame.tick)))
            .collect();
        let cost_per_frame = self.estimate_cost(targets) / frames.len() as f64;
        let hdr_parameters = self.hdr_metadata.format_x265_parameters();
        let encode_span = |span: Range<usize>| {
            let starts = segment_starts.iter().filter(|start| span.contains(start));
            let keyframes: Vec<_> = starts.map(|start| start - span.start).collect();
            tracker.track_step(cost_per_frame * span.len() as f64, |report_ratio| {
                let mut encode_from = |seek| {
                    let invocation =
                        self.create_invocation(&span, &keyframes, targets, seek, &hdr_parameters);
                    self.encode_span(&span, invocation, targets.len(), report_ratio)
                };
                let exact_seek = seeks_exactly.then(|| self.plan_exact_seek(&span)).flatten();
                for seek in exact_seek.into_iter().chain(self.plan_seek(&span)) {
                    match encode_from(Some(seek)) {
                        // The container's index or keyframe flags are wrong, so the seek missed its anchor.
                        Err(MediaError::Mismatch(_)) => {}
                        result => return result,
                    }
                }
                encode_from(None)
            })
        };
        let spans = self.list_spans(&segment_starts).into_iter();
        let spans = spans.flat_map(|span| self.split_long_span(span, &segment_starts, targets));
        let spans: Vec<_> = spans.collect();
        let pool = create_pool(choose_process_count(spans.len(), rayon::current_num_threads()))?;
        let spans = spans.into_par_iter().with_max_len(1);
        let mut tracks: Vec<Vec<_>> = targets.iter().map(|_| Vec::new()).collect();
        for parts in pool.install(|| spans.map(encode_span).collect::<Result<Vec<_>, _>>())? {
            tracks.iter_mut().zip(parts).for_each(|(track, part)| track.push(part));
        }
        tracks.into_iter().map(|parts| Ok(SpooledTrack::join_parts(parts, plan)?)).collect()
    }

    /// Returns the source frames that have the format of the output frame at `index`.
    fn find_run(&self, index: usize) -> &(Range<usize>, PictureFormat) {
        let (runs, frame) = (&self.film.video.decoded.runs, self.schedule.frames[index]);
        &runs[runs.partition_point(|(frames, _)| frames.end <= frame.source_index)]
    }

    /// Divides the output frames at every few of `segment_starts`, and at each change of format.
    fn list_spans(&self, segment_starts: &[usize]) -> Vec<Range<usize>> {
        let (frame_count, segment_count) = (self.schedule.frames.len(), segment_starts.len());
        let mut span_count = segment_count.div_ceil(SPAN_SEGMENT_COUNT);
        let size = self.get_source_size();
        if self.film.packaging_version >= UHD_VERSION
            && (self.is_source_hdr() || compute_hd_size(size)[0] + 2 < size[0])
        {
            span_count = span_count.max(segment_count.min(MIN_UHD_SPAN_COUNT));
        }
        let mut boundaries: Vec<_> = (0..span_count)
            .map(|index| segment_starts[index * segment_count / span_count])
            .chain(
                (1..frame_count)
                    .filter(|index| self.find_run(*index).0 != self.find_run(index - 1).0),
            )
            .chain([frame_count])
            .collect();
        boundaries.sort_unstable();
        boundaries.dedup();
        boundaries.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Halves `span` until each filter graph fits one argument. A graph lists irregular frames singly.
    fn split_long_span(
        &self,
        span: Range<usize>,
        segment_starts: &[usize],
        targets: &[EncodingTarget],
    ) -> Vec<Range<usize>> {
        let measure_graph =
            |targets| self.create_filter_graph(&span, targets, self.plan_seek(&span)).len();
        let graph_length = match self.film.packaging_version {
            ..3 => measure_graph(targets),
            _ => measure_graph(&[]) + MAX_OUTPUT_FILTERS_LENGTH,
        };
        let inner_starts: Vec<_> = segment_starts
            .iter()
            .filter(|start| (span.start + 1..span.end).contains(start))
            .collect();
        match inner_starts.get(inner_starts.len() / 2) {
            Some(&&middle) if graph_length >= MAX_ARGUMENT_LENGTH => {
                [span.start..middle, middle..span.end]
                    .map(|half| self.split_long_span(half, segment_starts, targets))
                    .concat()
            }
            _ => vec![span],
        }
    }

    /// Returns the source frames of `span`, with one more on each side for the deinterlacer.
    fn get_source_frames(&self, span: &Range<usize>) -> Range<usize> {
        let (frames, (run, _)) = (&self.schedule.frames, self.find_run(span.start));
        let start = frames[span.start].source_index.saturating_sub(1).max(run.start);
        start..run.end.min(frames[span.end - 1].source_index + 2)
    }

    /// Returns a seek that decodes nothing before `span`, if that starts at a keyframe of the source.
    fn plan_exact_seek(&self, span: &Range<usize>) -> Option<Seek> {
        let DecodedVideo { timestamps, times, .. } = &self.film.video.decoded;
        let anchor_index = self.schedule.frames[span.start].source_index;
        let time = timestamps[anchor_index].filter(|time| *time == times[anchor_index])?;
        let index = self.keyframe_times.binary_search(&time).ok().filter(|index| *index > 0)?;
        // An index by decode times must not lead to the next keyframe.
        let is_isolated =
            self.keyframe_times.get(index + 1).is_none_or(|next| next - time > 3 * SEEK_MARGIN);
        is_isolated.then_some(Seek { time: time + SEEK_MARGIN, anchor_index })
    }

    /// Returns `None` if `span` has to be decoded from the start of the source.
    fn plan_seek(&self, span: &Range<usize>) -> Option<Seek> {
        let DecodedVideo { timestamps, times, .. } = &self.film.video.decoded;
        let anchor_index = (0..=self.get_source_frames(span).start)
            .rfind(|index| timestamps[*index] == Some(times[*index]))?;
        // One keyframe earlier than necessary, for open GOPs and for inexact container indexes.
        let count_until = |end| self.keyframe_times.partition_point(|time| *time <= end);
        let start = times[anchor_index];
        let count = count_until(start).saturating_sub(1).min(count_until(start - SECOND / 2));
        (count > 1).then(|| Seek { time: self.keyframe_times[count - 1], anchor_index })
    }

    /// Returns one part for each output of `invocation`.
    fn encode_span(
        &self,
        span: &Range<usize>,
        invocation: Invocation,
        output_count: usize,
        report_ratio: &mut dyn FnMut(f64),
    ) -> Result<Vec<TrackPart>, MediaError> {
        let [start, end] = [span.start, span.end].map(|index| self.schedule.get_frame_time(index));
        let Film { input, video, .. } = self.film;
        let directory = input.run_step(vec![invocation], |pipeline, directory| {
            let action = format!("encoding the video from {:.1} s", to_seconds(start));
            let report_time = &mut |time| report_ratio(time as f64 / (end - start) as f64);
            let log = run_pipeline(pipeline, directory, &action, report_time)?;
            match find_decoder_error(&log, video.stream).filter(|_| video.decoded.is_unverified) {
                Some(diagnostics) => {
                    Err(MediaError::ProgramFailed { program: "ffmpeg", action, diagnostics })
                }
                None => Ok(()),
            }
        })?;
        let read_part = |output_index| {
            let mut part = TrackPart::read(&directory, output_index, start)?;
            check_frame_times(
                &part,
                span.clone().map(|index| self.schedule.get_frame_time(index)),
            )?;
            // x264's decode times start before the span, and could overlap the previous one.
            let decode_times = part.list_presentation_ticks();
            for (sample, decode_time) in part.samples.iter_mut().zip(decode_times) {
                sample.shift_decode_time((decode_time - sample.decode_time) as i32);
            }
            let last = part.samples.last_mut().expect("a part has a sample");
            last.duration = (part.header.to_ticks(end) - last.decode_time) as u32;
            Ok(part)
        };
        (0..output_count).map(read_part).collect()
    }

    /// `keyframes` count from the start of `span`.
    fn create_invocation(
        &self,
        span: &Range<usize>,
        keyframes: &[usize],
        targets: &[EncodingTarget],
        seek: Option<Seek>,
        hdr_parameters: &str,
    ) -> Invocation {
        // A change of size that the plan lacks restarts the filters, whose frames then have wrong times.
        let restarts_filters = u8::from(self.film.video.decoded.is_unverified);
        let mut invocation = Invocation::new_ffmpeg()
            .add_options("-copyts -filter_complex_threads 1 -threads 1")
            .add_options(&format!("-noautorotate -reinit_filter {restarts_filters}"));
        if let Some(seek_s) = seek.map(|seek| to_seconds(seek.time)) {
            invocation = invocation
                .add_options(&format!("-noaccurate_seek -seek_timestamp 1 -ss {seek_s:.6}"));
        }
        invocation = (self.film.input.add_to(invocation))
            .add_argument("-filter_complex", self.create_filter_graph(span, targets, seek));
        let Rational { numerator, denominator } = self.schedule.tick_rate;
        let conditions: String = keyframes.iter().map(|index| format!("+eq(n,{index})")).collect();
        for (index, &target) in targets.iter().enumerate() {
            invocation = invocation
                .add_options(&format!(
                    "-map [output{index}] -fps_mode passthrough \
                     -enc_time_base {denominator}/{numerator} -force_key_frames expr:0{conditions}"
                ))
                .add_options(&create_codec_options(
                    target,
                    self.film.packaging_version,
                    self.peak_frame_rate,
                    hdr_parameters,
                ))
                .add_options(&self.get_output_color(target.is_hdr).to_options())
                .add_track_output(index);
        }
        invocation
    }

    fn create_filter_graph(
        &self,
        span: &Range<usize>,
        targets: &[EncodingTarget],
        seek: Option<Seek>,
    ) -> String {
        let (stream, decoded) = (self.film.video.stream, &self.film.video.decoded);
        let (mut source_frames, (_, format)) =
            (self.get_source_frames(span), self.find_run(span.start));
        let anchor_index = seek.map_or(0, |seek| seek.anchor_index);
        source_frames.start = source_frames.start.max(anchor_index);
        let mut filters = Vec::new();
        if seek.is_some() {
            let anchor_time = decoded.times[anchor_index];
            filters.push(format!("settb=AVTB,select='st(0,max(ld(0),eq(pts,{anchor_time})))'"));
        }
        let hidden_count = if seek.is_some() { 0 } else { decoded.hidden_head_count };
        let [start, end] = [source_frames.start, source_frames.end]
            .map(|index| hidden_count + index - anchor_index);
        filters.push(format!("trim=start_frame={start}:end_frame={end}"));
        if decoded.is_unverified {
            // A later frame must not take the position of one that the decoder did not return.
            let last_time = decoded.times[self.schedule.frames[span.end - 1].source_index];
            filters.push(format!("settb=AVTB,select='lte(pts,{last_time})'"));
        }
        if decoded.runs.len() > 1 {
            filters.push(format.create_input_filters());
        }
        if decoded.has_interlaced_frames {
            filters.push("bwdif=mode=send_frame:deint=interlaced".into());
        } else if stream.is_declared_interlaced() {
            let parity = if stream.field_order.starts_with('t') { "tff" } else { "bff" };
            filters.push(format!("bwdif=mode=send_frame:deint=all:parity={parity}"));
        }
        filters.push(create_filters(
            self.schedule.tick_rate,
            &self.schedule.frames[span.clone()],
            source_frames.start,
        ));
        if decoded.is_unverified {
            // The check of the frames' times then finds an interlaced frame missing.
            filters.push("select='eq(interlace_type,PROGRESSIVE)'".into());
        }
        format!(
            "[0:{}]{},{}",
            stream.index,
            filters.join(","),
            self.create_outputs(format, targets)
        )
    }

    /// Returns the end of a filter graph, which turns frames of `format` into each of `targets`.
    fn create_outputs(&self, format: &PictureFormat, targets: &[EncodingTarget]) -> String {
        let convert_to = |size, is_hdr| {
            let orientation = self.film.video.stream.get_orientation();
            let peak_nits = (self.film.packaging_version >= INVENTORY_VERSION)
                .then(|| self.hdr_metadata.get_peak_nits());
            let color = self.get_output_color(is_hdr);
            format.create_conversion_filters(orientation, size, &color, peak_nits)
        };
        // From version 3 on, a track does not depend on which others are encoded with it.
        let hd_size = match self.film.packaging_version {
            ..3 => targets[0].size,
            _ => compute_hd_size(self.get_source_size()),
        };
        let (mut graph, mut indices) = (String::new(), 0..targets.len());
        if let Some(main) = targets.first().filter(|target| !target.is_rendition)
            && (main.is_hdr || main.size != hd_size)
        {
            let output = format!("{},setsar=1[output0]", convert_to(main.size, main.is_hdr));
            indices.start = 1;
            if indices.is_empty() {
                return output;
            }
            graph = format!("split[main][rest];[main]{output};[rest]");
        }
        graph += &format!("{},split={}", convert_to(hd_size, false), indices.len());
        graph.extend(indices.clone().map(|index| format!("[full{index}]")));
        for index in indices {
            let [width, height] = targets[index].size;
            graph += &format!(";[full{index}]scale={width}:{height},setsar=1[output{index}]");
        }
        graph
    }
}
