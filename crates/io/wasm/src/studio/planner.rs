//! The segments, frames and sizes of a new film's video tracks. Times are microseconds.

use anyhow::anyhow;
use blindcast_packaging::{
    SECOND, UHD_VERSION, check_limit,
    checks::{MAX_CHAPTER_COUNT, check_video_timing},
    ladder::{DecoderSupport, EncodingTarget, Ladder},
    plan::{
        ChapterMark, CutPoint, Packet, Plan, SourceChapter, compute_audio_lead_ms, find_nearest,
        list_chapter_marks, list_keyframes,
    },
    schedule::{FrameSchedule, Rational},
    to_seconds,
};
use blindcast_title::{FilmOrigin, Metadata, TrackKind};
use serde::{Deserialize, Serialize};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{
    container::ChapterStart,
    environment::RandomAccessFile,
    error::StudioResult,
    tracks::{PacketTable, SpooledStream, TrackSet},
};

/// Segments that are encoded together. An interruption repeats at most this much work.
const SPAN_SEGMENT_COUNT: usize = 10;

#[derive(Deserialize, Tsify)]
pub struct FilmDescription {
    name: String,
    /// Source time of the film's start.
    origin: i64,
    /// Source time of the first sound, or `origin` if that is earlier.
    audio_start: i64,
    duration: i64,
    /// The sorted source times of the decoded frames.
    frame_times: Vec<i64>,
    /// Upright, in square pixels.
    size: [u32; 2],
    chapters: Vec<ChapterStart>,
    packaging_version: u32,
}

#[derive(Serialize, Deserialize, Tsify)]
pub struct VideoTarget {
    name: String,
    size: [u32; 2],
    peak_bit_s: u32,
}

#[derive(Serialize, Tsify)]
pub struct VideoTargets {
    main: VideoTarget,
    renditions: Vec<VideoTarget>,
}

#[derive(Serialize, Tsify)]
pub struct Span {
    frames: Vec<ScheduledFrame>,
}

#[derive(Serialize, Tsify)]
struct ScheduledFrame {
    time: i64,
    duration: i64,
    /// Of the decoded frame that it shows.
    source_time: i64,
    is_key: bool,
}

#[wasm_bindgen]
pub struct FilmPlanner {
    film: FilmDescription,
    marks: Vec<ChapterMark>,
    schedule: FrameSchedule,
    spool: RandomAccessFile,
}

#[wasm_bindgen]
impl FilmPlanner {
    #[wasm_bindgen(constructor)]
    pub fn new(film: Ts<FilmDescription>, spool: RandomAccessFile) -> StudioResult<FilmPlanner> {
        let film = film.to_rust()?;
        let (Some(first), Some(last)) = (film.frame_times.first(), film.frame_times.last()) else {
            return Err(anyhow!("it has no frames").into());
        };
        check_limit("the chapter count", film.chapters.len() as u64, MAX_CHAPTER_COUNT)?;
        let chapters = (film.chapters.iter()).map(|start| SourceChapter {
            times: start.time..start.time,
            title: start.title.clone(),
        });
        let marks = list_chapter_marks(
            chapters.collect(),
            film.origin,
            film.duration,
            film.packaging_version,
        );
        let numerator = (film.frame_times.len() as i64 - 1) * SECOND;
        let mean_rate = Rational { numerator, denominator: (last - first).max(1) };
        let schedule = FrameSchedule::create(
            &film.frame_times,
            film.origin,
            film.duration,
            mean_rate,
            film.packaging_version,
        );
        Ok(Self { film, marks, schedule, spool })
    }

    /// Returns encoded frames per second.
    #[wasm_bindgen(js_name = getMeanFrameRate)]
    pub fn get_mean_frame_rate(&self) -> f64 {
        self.schedule.frames.len() as f64 / to_seconds(self.film.duration)
    }

    /// Cuts at the source's keyframes, or fails with the reason why the video must be encoded.
    #[wasm_bindgen(js_name = planCopy)]
    pub fn plan_copy(&self, source_packets: Ts<PacketTable>) -> StudioResult<TrackSet> {
        let (table, FilmDescription { origin, duration, .. }) =
            (source_packets.to_rust()?, &self.film);
        check_video_timing(
            &self.film.frame_times,
            *origin,
            *duration,
            table.get_mean_bit_s(*duration),
            self.film.packaging_version,
        )
        .map_err(anyhow::Error::msg)?;
        let packets: Vec<_> = (table.times.into_iter().zip(table.lengths).zip(table.is_key))
            .map(|((time, length), is_key)| Packet { time, length, is_key })
            .collect();
        self.create_track_set(&list_keyframes(&packets, *origin, *duration))
    }

    #[wasm_bindgen(js_name = planEncoding)]
    pub fn plan_encoding(&self) -> StudioResult<TrackSet> {
        self.create_track_set(&self.schedule.list_cut_points())
    }

    /// The renditions depend on the main video and the audio that `tracks` has. `is_copied` says
    /// whether that video is a copy.
    #[wasm_bindgen(js_name = listTargets)]
    pub fn list_targets(
        &self,
        tracks: &TrackSet,
        is_copied: bool,
    ) -> StudioResult<Ts<VideoTargets>> {
        let (mut video_bit_s, mut audio_bit_s) = (0, 0);
        let (version, mut support) = (self.film.packaging_version, DecoderSupport::Universal);
        for track in &tracks.metadata.tracks {
            match track.kind {
                TrackKind::Video { peak_bit_s, ref codec, .. } => {
                    (video_bit_s, support) = (peak_bit_s, DecoderSupport::from_codec(codec));
                }
                TrackKind::Audio { peak_bit_s, .. } => audio_bit_s = peak_bit_s.max(audio_bit_s),
                TrackKind::Subtitle | TrackKind::Raw { .. } => {}
            }
        }
        let ladder = Ladder::new(self.film.size, &tracks.plan);
        let name_target =
            |name, EncodingTarget { size, peak_bit_s, .. }| VideoTarget { name, size, peak_bit_s };
        let mut sides = ladder.list_default_sides(video_bit_s, audio_bit_s, version);
        if is_copied && support != DecoderSupport::Universal && version >= UHD_VERSION {
            sides.insert(0, ladder.get_fallback_side());
            sides.dedup();
        }
        let renditions = sides.into_iter().filter_map(|side| {
            Some(name_target(format!("video:{side}p"), ladder.create_rendition_target(side)?))
        });
        let main = name_target("video".into(), ladder.create_main_target(false, version));
        Ok(VideoTargets { main, renditions: renditions.collect() }.into_ts()?)
    }

    /// Returns `undefined` past the last span.
    #[wasm_bindgen(js_name = getSpan)]
    pub fn get_span(&self, tracks: &TrackSet, span_index: usize) -> StudioResult<Option<Ts<Span>>> {
        let Self { schedule, film, .. } = self;
        let starts = tracks.plan.get_segment_starts().iter().skip(span_index * SPAN_SEGMENT_COUNT);
        let key_indices: Vec<_> = (starts.take(SPAN_SEGMENT_COUNT + 1))
            .map(|time| find_nearest(&schedule.frames, *time, |frame| schedule.to_time(frame.tick)))
            .collect();
        let Some(&start) = key_indices.first() else { return Ok(None) };
        let end = key_indices.get(SPAN_SEGMENT_COUNT).copied().unwrap_or(schedule.frames.len());
        let frames = (start..end).map(|index| ScheduledFrame {
            time: schedule.get_frame_time(index),
            duration: schedule.get_frame_time(index + 1) - schedule.get_frame_time(index),
            source_time: film.frame_times[schedule.frames[index].source_index],
            is_key: key_indices.contains(&index),
        });
        Ok(Some(Span { frames: frames.collect() }.into_ts()?))
    }

    #[wasm_bindgen(js_name = addCopiedVideo)]
    pub fn add_copied_video(
        &self,
        tracks: &mut TrackSet,
        stream: Ts<SpooledStream>,
    ) -> StudioResult {
        let track = tracks.cut_segments(stream.to_rust()?)?;
        let expected_times = self.film.frame_times.iter().map(|time| time - self.film.origin);
        Ok(tracks.add_video("video".into(), self.film.size, track, expected_times)?)
    }

    #[wasm_bindgen(js_name = addEncodedVideo)]
    pub fn add_encoded_video(
        &self,
        tracks: &mut TrackSet,
        target: Ts<VideoTarget>,
        stream: Ts<SpooledStream>,
    ) -> StudioResult {
        let (target, track) = (target.to_rust()?, tracks.cut_segments(stream.to_rust()?)?);
        let expected_times =
            (0..self.schedule.frames.len()).map(|index| self.schedule.get_frame_time(index));
        Ok(tracks.add_video(target.name, target.size, track, expected_times)?)
    }
}

impl FilmPlanner {
    fn create_track_set(&self, points: &[CutPoint]) -> StudioResult<TrackSet> {
        let plan = Plan::create(points, &self.marks, self.film.packaging_version);
        let plan = plan.map_err(anyhow::Error::msg)?;
        let lead_ms = compute_audio_lead_ms(self.film.origin, self.film.audio_start);
        let metadata = Metadata {
            name: self.film.name.clone(),
            packaging_version: self.film.packaging_version,
            origin: Some(FilmOrigin::from_audio_lead(lead_ms)),
            chapter_sources: Vec::new(),
            timeline: plan.to_timeline(),
            chapters: plan.chapters.clone(),
            tracks: Vec::new(),
        };
        Ok(TrackSet::new(metadata, plan, self.spool.clone()))
    }
}
