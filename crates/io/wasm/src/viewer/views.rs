//! What the player's page learns about a title and a seek. None of it is a key.

use std::time::Duration;

use blindcast_client_core::{
    playback::{Keyframe, StreamEvent},
    reader::ReadReport,
};
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_packaging::parse_initialization;
use blindcast_title::{OpenTitle, Track, TrackKind};
use bytes::Bytes;
use serde::Serialize;
use tsify::Tsify;

use super::errors::ErrorView;

#[derive(Serialize, Tsify)]
pub struct TitleView {
    id: String,
    name: String,
    duration_s: f64,
    /// The start of each segment.
    keyframe_times_s: Vec<f64>,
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
    /// For a video or audio track, the type of its `SourceBuffer`.
    mime_type: Option<String>,
    /// For a video track.
    picture: Option<PictureView>,
    /// For a raw track, its bytes.
    length: Option<u64>,
    /// Whether the track's segments of each chapter can be decrypted.
    is_unlocked_by_chapter: Vec<bool>,
}

#[derive(Serialize, Tsify)]
struct PictureView {
    codec: String,
    width: u32,
    height: u32,
    peak_bit_s: u32,
    /// False for a track that the link does not grant.
    is_hdr: bool,
}

#[derive(Serialize, Tsify)]
pub struct KeyframeView {
    #[tsify(type = "Uint8Array")]
    data: Bytes,
    #[tsify(type = "Uint8Array | undefined")]
    description: Option<Bytes>,
}

impl From<Keyframe> for KeyframeView {
    fn from(Keyframe { data, description }: Keyframe) -> Self {
        Self { data: data.into(), description: description.map(Into::into) }
    }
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
            id: title.get_header().get_title_id().to_string(),
            name: metadata.name.clone(),
            duration_s: to_seconds(metadata.timeline.get_duration_ms()),
            keyframe_times_s: metadata
                .timeline
                .iter()
                .map(|times_ms| to_seconds(times_ms.start))
                .collect(),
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
        let kind = match track.kind {
            TrackKind::Video { .. } => "video",
            TrackKind::Audio { .. } => "audio",
            TrackKind::Subtitle => "subtitle",
            TrackKind::Raw { .. } => "raw",
        };
        let codec = track.get_codec_and_rate();
        Self {
            index: index.0,
            name: track.name.clone(),
            label: track.label.clone(),
            language: track.language.clone(),
            kind,
            mime_type: codec.map(|(codec, _)| format!("{kind}/mp4; codecs=\"{codec}\"")),
            picture: match track.kind.clone() {
                TrackKind::Video { codec, peak_bit_s, width, height } => {
                    let is_hdr = (title.decrypt_initialization(index).ok()).is_some_and(|bytes| {
                        parse_initialization(&bytes).is_ok_and(|header| header.is_hdr())
                    });
                    Some(PictureView { codec, width, height, peak_bit_s, is_hdr })
                }
                _ => None,
            },
            length: match track.kind {
                TrackKind::Raw { length, .. } => Some(length),
                _ => None,
            },
            is_unlocked_by_chapter: (0..metadata.chapters.len()).map(is_unlocked).collect(),
        }
    }
}

/// A `StreamEvent`.
#[derive(Serialize, Tsify)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum StreamMessage {
    Append {
        track: u16,
        #[tsify(type = "Uint8Array<ArrayBuffer>")]
        bytes: Bytes,
    },
    PrerollRewritten {
        keyframe_s: f64,
    },
    Remove {
        start_s: f64,
    },
    RestartRequired,
    SeekCompleted {
        report: SeekReport,
    },
    Ended,
    ErrorChanged {
        error: Option<ErrorView>,
    },
    Failed {
        error: ErrorView,
    },
}

impl From<StreamEvent> for StreamMessage {
    fn from(event: StreamEvent) -> Self {
        match event {
            StreamEvent::Append { track, media } => {
                Self::Append { track: track.0, bytes: media.into() }
            }
            StreamEvent::PrerollRewritten { keyframe } => {
                Self::PrerollRewritten { keyframe_s: keyframe.as_secs_f64() }
            }
            StreamEvent::Remove { start } => Self::Remove { start_s: start.as_secs_f64() },
            StreamEvent::RestartRequired => Self::RestartRequired,
            StreamEvent::SeekCompleted(report) => Self::SeekCompleted { report: report.into() },
            StreamEvent::Ended => Self::Ended,
            StreamEvent::ErrorChanged(error) => Self::ErrorChanged { error: error.map(Into::into) },
            StreamEvent::Failed(error) => Self::Failed { error: error.into() },
        }
    }
}

/// The phases of a seek, in milliseconds from its start.
#[derive(Serialize, Tsify)]
pub(super) struct SeekReport {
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
