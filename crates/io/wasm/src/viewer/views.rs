//! What the player's page learns about a title and a seek. None of it is a key.

use std::time::Duration;

use blindcast_client_core::reader::ReadReport;
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_title::{OpenTitle, Track, TrackKind};
use bytes::Bytes;
use serde::Serialize;
use tsify::Tsify;

#[derive(Serialize, Tsify)]
pub struct TitleView {
    name: String,
    duration_s: f64,
    chapters: Vec<ChapterView>,
    tracks: Vec<TrackView>,
}

#[derive(Serialize, Tsify)]
struct ChapterView {
    title: String,
    start_s: f64,
    end_s: f64,
    is_unlocked: bool,
}

#[derive(Serialize, Tsify)]
struct TrackView {
    index: u16,
    name: String,
    label: String,
    language: Option<String>,
    #[tsify(type = r#""video" | "audio" | "subtitle" | "raw""#)]
    kind: &'static str,
    /// Whether the track's segments of each chapter can be decrypted.
    is_unlocked_by_chapter: Vec<bool>,
}

impl TitleView {
    pub(super) fn new(title: &OpenTitle) -> Self {
        let metadata = title.get_metadata();
        let to_seconds = |time_ms| Duration::from_millis(time_ms).as_secs_f64();
        let chapters = metadata.chapters.iter().enumerate().map(|(index, chapter)| {
            let times_ms = metadata.get_chapter_times_ms(index);
            ChapterView {
                title: chapter.title.clone(),
                start_s: to_seconds(times_ms.start),
                end_s: to_seconds(times_ms.end),
                is_unlocked: title.is_chapter_unlocked(index),
            }
        });
        let tracks =
            metadata.iter_tracks().map(|(index, track)| TrackView::new(title, index, track));
        Self {
            name: metadata.name.clone(),
            duration_s: to_seconds(metadata.timeline.get_duration_ms()),
            chapters: chapters.collect(),
            tracks: tracks.collect(),
        }
    }
}

impl TrackView {
    fn new(title: &OpenTitle, index: TrackIndex, track: &Track) -> Self {
        let metadata = title.get_metadata();
        let is_unlocked = |chapter_index| {
            let first_segment = metadata.get_track_segments(track, chapter_index).start;
            title.get_grant().allows(index, SegmentIndex(first_segment))
        };
        Self {
            index: index.0,
            name: track.name.clone(),
            label: track.label.clone(),
            language: track.language.clone(),
            kind: match track.kind {
                TrackKind::Video { .. } => "video",
                TrackKind::Audio { .. } => "audio",
                TrackKind::Subtitle => "subtitle",
                TrackKind::Raw { .. } => "raw",
            },
            is_unlocked_by_chapter: (0..metadata.chapters.len()).map(is_unlocked).collect(),
        }
    }
}

#[derive(Serialize, Tsify)]
pub struct Loaded {
    #[tsify(type = "Uint8Array<ArrayBuffer>")]
    pub(super) bytes: Bytes,
    /// From the first slice to the last. It excludes handshakes, which say nothing about bandwidth.
    pub(super) transfer_ms: f64,
}

/// The phases of a seek, in milliseconds from its start.
#[derive(Serialize, Tsify)]
pub struct SeekReport {
    located_ms: f64,
    connected_ms: Option<f64>,
    first_slice_ms: f64,
    completed_ms: f64,
    direct_bytes: u64,
    relayed_bytes: u64,
}

impl From<ReadReport> for SeekReport {
    fn from(report: ReadReport) -> Self {
        let to_milliseconds = |duration: Duration| duration.as_secs_f64() * 1000.0;
        Self {
            located_ms: to_milliseconds(report.located),
            connected_ms: report.connected.map(to_milliseconds),
            first_slice_ms: to_milliseconds(report.first_slice),
            completed_ms: to_milliseconds(report.completed),
            direct_bytes: report.direct_bytes,
            relayed_bytes: report.relayed_bytes,
        }
    }
}

#[derive(Serialize, Tsify)]
pub struct TransferView {
    pub(super) received_bytes: u64,
    pub(super) shared_bytes: u64,
    pub(super) channel_count: usize,
}
