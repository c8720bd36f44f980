//! Plaintext titles that any process can regenerate from the scenario's seed.

use std::time::Duration;

use blindcast_format::{Fingerprint, SegmentIndex, TitleId, TrackIndex};
use blindcast_keys::{RootSecret, SourceDigest};
use rand::RngExt;
use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};

use crate::{
    random::{create_rng, derive_seed},
    scenario::{Scenario, convert_mbit_s_to_bytes_per_s},
};

/// Starts every generated segment. It must never reach a router or a tab.
pub const CANARY: &[u8; 24] = b"BLINDCAST PLAINTEXT 7f3a";

/// The largest rendition. The others follow the audio.
pub const VIDEO_TRACK: TrackIndex = TrackIndex(0);

/// Present unless `audio_kbit_s` is 0.
pub const AUDIO_TRACK: TrackIndex = TrackIndex(1);

/// The share of a viewer's downlink that its fitting rendition may take, with audio.
const FITTING_DOWNLINK_SHARE: f64 = 0.7;

/// A title without chapters has key ranges of about this duration.
const RANGE_DURATION: Duration = Duration::from_secs(300);

/// Bytes of the padded cues of one range.
const SUBTITLE_SEGMENT_LENGTH: u32 = 8192;

/// Bytes. Longer draws are cut to this, so that the ciphertext is a valid chunk.
const MAX_SEGMENT_LENGTH: u32 = blindcast_format::MAX_CHUNK_LENGTH - 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackContent {
    /// `video`, `audio`, `video:NUMBER` or `subtitle:LANGUAGE`.
    pub name: String,
    pub segments: Vec<SegmentContent>,
}

impl TrackContent {
    /// Returns the segment count of each key range.
    pub fn list_range_lengths(&self) -> Vec<u32> {
        self.split_ranges().map(|range| range.len() as u32).collect()
    }

    fn split_ranges(&self) -> impl Iterator<Item = &[SegmentContent]> {
        self.segments.chunk_by(|left, right| left.range == right.range)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentContent {
    pub start_ms: u32,
    pub duration_ms: u32,
    /// Plaintext bytes.
    pub length: u32,
    /// 0 for the original, otherwise the number of the copy that changed this segment.
    pub version: u32,
    /// Index of the key range that contains the segment.
    range: u32,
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
    rendition_bytes_per_s: Vec<f64>,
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
            rendition_bytes_per_s: (catalog.rendition_mbit_s.iter().copied())
                .map(convert_mbit_s_to_bytes_per_s)
                .collect(),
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

    pub fn get_title_id(&self) -> TitleId {
        SourceDigest(self.get_source_hash()).to_title_id()
    }

    /// Differs between copies of a title that have different segments.
    pub fn compute_source_fingerprint(&self) -> Fingerprint {
        let segments = self.generate_tracks().swap_remove(0).segments.into_iter();
        let versions: Vec<_> = segments.flat_map(|segment| segment.version.to_le_bytes()).collect();
        self.get_owner().compute_fingerprint(self.get_title_id(), &versions)
    }

    pub fn get_owner(&self) -> RootSecret {
        RootSecret::from_bytes(derive_owner_secret(self.seed, self.owner))
    }

    pub fn get_segment_duration(&self) -> Duration {
        self.segment_duration
    }

    /// Returns the number of segments in the video track, and in the audio track if there is one.
    pub fn get_segment_count(&self) -> u32 {
        self.duration.as_micros().div_ceil(self.segment_duration.as_micros()) as u32
    }

    pub fn has_audio(&self) -> bool {
        self.audio_bytes_per_s > 0.0
    }

    /// Returns the largest rendition, and the audio track if there is one.
    pub fn get_main_tracks(&self) -> &'static [TrackIndex] {
        if self.has_audio() { &[VIDEO_TRACK, AUDIO_TRACK] } else { &[VIDEO_TRACK] }
    }

    /// Returns each rendition with its mean bytes per second, starting with the largest.
    pub fn iter_video_tracks(&self) -> impl Iterator<Item = (TrackIndex, f64)> {
        let tracks = (self.get_main_tracks().len() as u16..).map(TrackIndex);
        let renditions = tracks.zip(self.rendition_bytes_per_s.iter().copied());
        [(VIDEO_TRACK, self.video_bytes_per_s)].into_iter().chain(renditions)
    }

    /// Returns the mean rate of `track`, or `None` if it is not video.
    pub fn get_video_bytes_per_s(&self, track: TrackIndex) -> Option<f64> {
        self.iter_video_tracks().find(|video| video.0 == track).map(|video| video.1)
    }

    /// Returns the rendition against which the report measures a viewer's quality: the best whose
    /// mean rate fits the downlink, or else the smallest. It is independent of the player's policy.
    pub fn find_fitting_rendition(&self, downlink_mbit_s: f64) -> TrackIndex {
        let budget = FITTING_DOWNLINK_SHARE * convert_mbit_s_to_bytes_per_s(downlink_mbit_s);
        let mut videos = Vec::from_iter(self.iter_video_tracks());
        videos.sort_by(|left, right| left.1.total_cmp(&right.1));
        let fitting = videos.iter().rfind(|video| video.1 + self.audio_bytes_per_s <= budget);
        fitting.unwrap_or(&videos[0]).0
    }

    /// Returns the length of a video segment over the mean of the title.
    pub fn compute_segment_size_ratio(&self, segment: SegmentIndex) -> f64 {
        let segments = self.generate_segments(self.video_bytes_per_s, self.video_size_cv, 0.0);
        let total_length: f64 = segments.iter().map(|segment| f64::from(segment.length)).sum();
        f64::from(segments[segment.0 as usize].length) * segments.len() as f64 / total_length
    }

    pub fn list_track_names(&self) -> Vec<String> {
        let main = ["video", "audio"].into_iter().take(self.get_main_tracks().len());
        let renditions =
            (1..=self.rendition_bytes_per_s.len()).map(|index| format!("video:{index}"));
        let subtitles = (0..self.subtitle_track_count).map(|index| format!("subtitle:x{index}"));
        main.map(str::to_owned).chain(renditions).chain(subtitles).collect()
    }

    pub fn generate_tracks(&self) -> Vec<TrackContent> {
        let mut tracks: Vec<TrackContent> = Vec::new();
        for (track, name) in (0..).map(TrackIndex).zip(self.list_track_names()) {
            let segments = match self.get_video_bytes_per_s(track) {
                Some(bytes_per_s) => self.generate_segments(
                    bytes_per_s,
                    self.video_size_cv,
                    self.changed_segment_ratio,
                ),
                None if name == "audio" => self.generate_segments(self.audio_bytes_per_s, 0.0, 0.0),
                None => (tracks[0].split_ranges())
                    .map(|range| SegmentContent {
                        duration_ms: range.iter().map(|segment| segment.duration_ms).sum(),
                        length: SUBTITLE_SEGMENT_LENGTH,
                        version: 0,
                        ..range[0]
                    })
                    .collect(),
            };
            tracks.push(TrackContent { name, segments });
        }
        tracks
    }

    /// Writes the plaintext of `content`, which is `segment` of `track`, to a buffer of its length.
    pub fn fill_plaintext(
        &self,
        track: TrackIndex,
        segment: SegmentIndex,
        content: &SegmentContent,
        buffer: &mut [u8],
    ) {
        let indices = [self.title as u64, track.0.into(), segment.0.into(), content.version.into()];
        let key = derive_seed(self.seed, "plaintext", &indices);
        let (prefix, body) = buffer.split_at_mut(CANARY.len());
        prefix.copy_from_slice(CANARY);
        blake3::Hasher::new_keyed(&key).finalize_xof().fill(body);
    }

    pub fn compute_source_length(&self) -> u64 {
        let segments = self.generate_tracks().into_iter().flat_map(|track| track.segments);
        segments.map(|segment| u64::from(segment.length)).sum()
    }

    fn generate_segments(
        &self,
        bytes_per_s: f64,
        size_cv: f64,
        changed_ratio: f64,
    ) -> Vec<SegmentContent> {
        let mut length_rng = create_rng(self.seed, "lengths", &[self.title as u64]);
        let mut change_rng =
            create_rng(self.seed, "changes", &[self.title as u64, self.copy.into()]);
        let factor = LogNormal::from_mean_cv(1.0, size_cv).expect("video_size_cv is validated");
        let range_length = RANGE_DURATION.div_duration_f64(self.segment_duration).ceil() as u32;
        (0..self.get_segment_count())
            .map(|index| {
                let start = self.segment_duration * index;
                let duration = self.segment_duration.min(self.duration - start);
                let length = bytes_per_s * duration.as_secs_f64() * factor.sample(&mut length_rng);
                SegmentContent {
                    start_ms: start.as_millis() as u32,
                    duration_ms: duration.as_millis() as u32,
                    length: (length as u32).clamp(2 * CANARY.len() as u32, MAX_SEGMENT_LENGTH),
                    version: if change_rng.random_bool(changed_ratio) { self.copy } else { 0 },
                    range: index / range_length,
                }
            })
            .collect()
    }
}

/// Returns the bytes of the root secret of the owner with index `owner`.
pub fn derive_owner_secret(seed: u64, owner: usize) -> [u8; 32] {
    derive_seed(seed, "owner", &[owner as u64])
}
