//! Plaintext titles that any process can regenerate from the scenario's seed.

use std::time::Duration;

use blindcast_format::{SegmentIndex, TrackIndex};
use rand::RngExt;
use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};

use crate::{
    random::{create_rng, derive_seed},
    scenario::{Scenario, convert_mbit_s_to_bytes_per_s},
};

/// Starts every generated segment. It must never reach a router or a tab.
pub const CANARY: &[u8; 24] = b"BLINDCAST PLAINTEXT 7f3a";

pub const VIDEO_TRACK: TrackIndex = TrackIndex(0);

/// Present unless `audio_kbit_s` is 0.
pub const AUDIO_TRACK: TrackIndex = TrackIndex(1);

/// A title without chapters has key ranges of about this duration.
const RANGE_DURATION: Duration = Duration::from_secs(300);

/// Bytes of the padded cues of one range.
const SUBTITLE_SEGMENT_LENGTH: u32 = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrackKind {
    Video,
    Audio,
    Subtitle,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackContent {
    pub kind: TrackKind,
    /// `video`, `audio` or `subtitle:LANGUAGE`.
    pub name: String,
    pub segments: Vec<SegmentContent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentContent {
    pub start: Duration,
    pub duration: Duration,
    /// Plaintext bytes.
    pub length: u32,
    /// Index of the key range that contains the segment.
    pub range: u32,
    /// 0 for the original, otherwise the number of the copy that changed this segment.
    version: u32,
}

/// One copy of a title. It is small; [`Self::generate_tracks`] expands it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TitleContent {
    /// Catalog titles count from 0, and uploaded titles follow them.
    pub title: usize,
    pub owner: usize,
    seed: u64,
    duration: Duration,
    segment_duration: Duration,
    video_bytes_per_s: f64,
    video_size_cv: f64,
    audio_bytes_per_s: f64,
    subtitle_track_count: usize,
    copy: u32,
    changed_segment_ratio: f64,
}

impl TitleContent {
    /// Returns the original copy of a title that is shaped like those of the catalog.
    pub fn new(scenario: &Scenario, title: usize, duration_s: f64) -> Self {
        let catalog = &scenario.catalog;
        Self {
            title,
            owner: title % catalog.owner_count,
            seed: scenario.seed,
            duration: Duration::from_secs_f64(duration_s),
            segment_duration: Duration::from_secs_f64(catalog.segment_duration_s),
            video_bytes_per_s: convert_mbit_s_to_bytes_per_s(catalog.video_mbit_s),
            video_size_cv: catalog.video_size_cv,
            audio_bytes_per_s: convert_mbit_s_to_bytes_per_s(catalog.audio_kbit_s / 1e3),
            subtitle_track_count: catalog.subtitle_track_count,
            copy: 0,
            changed_segment_ratio: 0.0,
        }
    }

    /// Returns a copy in which `changed_segment_ratio` of the video segments have other bytes.
    /// Copy 0 is the original.
    pub fn derive_copy(&self, copy: u32, changed_segment_ratio: f64) -> Self {
        Self { copy, changed_segment_ratio, ..self.clone() }
    }

    /// Stands for the hash of the source file. All copies of a title share it.
    pub fn get_source_hash(&self) -> [u8; 32] {
        derive_seed(self.seed, "source", &[self.title as u64])
    }

    /// Returns the bytes of the owner's root secret.
    pub fn get_owner_secret(&self) -> [u8; 32] {
        derive_owner_secret(self.seed, self.owner)
    }

    pub fn get_segment_duration(&self) -> Duration {
        self.segment_duration
    }

    /// Returns the number of segments in the video track, and in the audio track if there is one.
    pub fn get_segment_count(&self) -> u32 {
        self.duration.as_micros().div_ceil(self.segment_duration.as_micros()) as u32
    }

    /// Returns the tracks that a viewer plays.
    pub fn get_played_tracks(&self) -> &'static [TrackIndex] {
        if self.audio_bytes_per_s > 0.0 { &[VIDEO_TRACK, AUDIO_TRACK] } else { &[VIDEO_TRACK] }
    }

    pub fn generate_tracks(&self) -> Vec<TrackContent> {
        let timeline = self.generate_segments(1, self.audio_bytes_per_s, 0.0);
        let mut video = self.generate_segments(0, self.video_bytes_per_s, self.video_size_cv);
        let mut rng = create_rng(self.seed, "changes", &[self.title as u64, self.copy.into()]);
        for segment in &mut video {
            segment.version =
                if rng.random_bool(self.changed_segment_ratio) { self.copy } else { 0 };
        }
        let cues: Vec<_> = timeline
            .chunk_by(|left, right| left.range == right.range)
            .map(|range| SegmentContent {
                duration: range.iter().map(|segment| segment.duration).sum(),
                length: SUBTITLE_SEGMENT_LENGTH,
                ..range[0]
            })
            .collect();
        let create_track =
            |kind, name: &str, segments| TrackContent { kind, name: name.into(), segments };
        let mut tracks = vec![create_track(TrackKind::Video, "video", video)];
        if self.audio_bytes_per_s > 0.0 {
            tracks.push(create_track(TrackKind::Audio, "audio", timeline));
        }
        tracks.extend((0..self.subtitle_track_count).map(|index| {
            create_track(TrackKind::Subtitle, &format!("subtitle:x{index}"), cues.clone())
        }));
        tracks
    }

    /// Returns the plaintext of `content`, which is `segment` of `track` in the generated tracks.
    pub fn generate_plaintext(
        &self,
        track: TrackIndex,
        segment: SegmentIndex,
        content: &SegmentContent,
    ) -> Vec<u8> {
        let indices = [self.title as u64, track.0.into(), segment.0.into(), content.version.into()];
        let key = derive_seed(self.seed, "plaintext", &indices);
        let mut plaintext = vec![0; content.length as usize];
        let (prefix, body) = plaintext.split_at_mut(CANARY.len());
        prefix.copy_from_slice(CANARY);
        blake3::Hasher::new_keyed(&key).finalize_xof().fill(body);
        plaintext
    }

    pub fn compute_source_length(&self) -> u64 {
        let segments = self.generate_tracks().into_iter().flat_map(|track| track.segments);
        segments.map(|segment| u64::from(segment.length)).sum()
    }

    fn generate_segments(
        &self,
        stream: u64,
        bytes_per_s: f64,
        size_cv: f64,
    ) -> Vec<SegmentContent> {
        let mut rng = create_rng(self.seed, "lengths", &[self.title as u64, stream]);
        let factor = LogNormal::from_mean_cv(1.0, size_cv).expect("video_size_cv is validated");
        let range_length = RANGE_DURATION.div_duration_f64(self.segment_duration).ceil() as u32;
        (0..self.get_segment_count())
            .map(|index| {
                let start = self.segment_duration * index;
                let duration = self.segment_duration.min(self.duration - start);
                let length = bytes_per_s * duration.as_secs_f64() * factor.sample(&mut rng);
                let length = (length as u32).max(2 * CANARY.len() as u32);
                SegmentContent { start, duration, length, range: index / range_length, version: 0 }
            })
            .collect()
    }
}

/// Returns the bytes of the root secret of the owner with index `owner`.
pub fn derive_owner_secret(seed: u64, owner: usize) -> [u8; 32] {
    derive_seed(seed, "owner", &[owner as u64])
}
