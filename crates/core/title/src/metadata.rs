//! The plaintext of a revision's encrypted metadata: one version byte, then postcard.
//!
//! All video and audio tracks share one timeline, so audio segment `n` covers the start of video
//! segment `n`. A subtitle track has one segment per chapter.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use blindcast_format::{Fingerprint, SegmentIndex, TrackIndex, VerifiedHeader};
use serde::{Deserialize, Serialize};

/// Metadata is encoded in the earliest version that has its fields, so that a repeated edit yields the
/// saved bytes. Version 3 lacks the origin's subtitle encodings, version 2 also its streams, and
/// version 1 the origin and chapter sources.
pub const METADATA_VERSION: u8 = 4;

/// A seek fetches and decodes a segment from its start, so its latency grows with this duration.
/// It admits a keyframe interval of 3 s and a short remainder.
pub const MAX_SEGMENT_DURATION_MS: u64 = 3500;

/// How far a chapter start may move to reach a keyframe.
pub const CHAPTER_TOLERANCE_MS: u64 = 250;

/// Length of the parts that replace chapters in a film without any.
pub const PART_DURATION_MS: u64 = 300_000;

/// An encoding ends on a whole frame, and a copy with its sound. This is half a frame at 20 per second.
const END_TOLERANCE_MS: u64 = 25;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    pub name: String,
    /// Version of the rules by which the source was segmented. 0 for a raw file.
    pub packaging_version: u32,
    /// Empty for a raw file.
    pub timeline: Timeline,
    /// In order; the first starts at segment 0. Empty for a raw file.
    pub chapters: Vec<Chapter>,
    /// In the order of the manifest's tracks.
    pub tracks: Vec<Track>,
    /// `None` for a raw file, and for a film that was uploaded before 0.3.0.
    #[serde(skip)]
    pub origin: Option<FilmOrigin>,
    /// See [`Self::list_chapter_sources`]. Empty in a revision from before 0.3.0.
    #[serde(skip)]
    pub chapter_sources: Vec<Fingerprint>,
}

/// What an upload records of its video file, for later uploads. Edits keep it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilmOrigin {
    /// The source fingerprint of the video file without options.
    pub file: Fingerprint,
    /// The tracks that uploads of this file took from other files, or removed from it.
    pub overridden_tracks: BTreeSet<String>,
    /// Whether the upload saved the file's own chapter titles, and none from an edit.
    pub has_own_chapter_titles: bool,
    /// Each chapter's end segment in the first revision with these chapter times.
    pub cut_end_segments: Vec<u32>,
    /// See [`Metadata::get_audio_lead_ms`].
    pub audio_lead_ms: u32,
    /// The track names of the file's audio streams. Empty if they are numbered in order.
    pub audio_names: Vec<String>,
    /// By packaged name, the track name of each subtitle stream of the file that has another.
    pub subtitle_names: BTreeMap<String, String>,
    /// The track names of the file's subtitle streams, including those that were not saved.
    /// Studio records [`Self::UNKNOWN_SUBTITLE_STREAM`] if it leaves out one that ffmpeg may read.
    pub subtitle_streams: BTreeSet<String>,
    /// The file's audio and subtitle streams that this upload removed.
    pub removed_streams: Vec<Track>,
    /// By track name, the audio lead with which kept subtitles were added, if it was another.
    pub subtitle_leads_ms: BTreeMap<String, u32>,
    /// The file's audio and subtitle streams in its order. Empty before 0.4.0, and from its Studio.
    /// From packaging version 6 on, it also has those that were left out: a stream that no revision
    /// has a track for, and that is not in `removed_streams`, was not removed by the owner.
    #[serde(skip)]
    pub streams: Vec<FileStream>,
    /// By the file's language code, the encoding other than UTF-8 in which its subtitle streams were
    /// read. Empty before packaging version 6.
    #[serde(skip)]
    pub subtitle_encodings: BTreeMap<String, String>,
}

/// What a video file says about an audio or subtitle stream. Labels derive from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStream {
    /// The name of its track. In a film that is only packaged, that is the stream's own name.
    pub name: String,
    /// BCP 47 tag.
    pub language: Option<String>,
    pub title: Option<String>,
    /// Whether it is the audio stream that players select.
    pub is_default: bool,
    pub is_forced: bool,
    /// Whether it is flagged for the visually impaired if audio, and else for the hearing impaired.
    pub is_accessible: bool,
}

impl FileStream {
    pub fn is_audio(&self) -> bool {
        self.name.starts_with("audio")
    }
}

impl FilmOrigin {
    /// Stands for streams that were left out, and may have the name of any subtitle track.
    pub const UNKNOWN_SUBTITLE_STREAM: &str = "subtitle:*";

    /// Returns the origin of a packaged film. The upload that saves it sets the other fields.
    pub fn from_audio_lead(audio_lead_ms: u32) -> Self {
        Self { audio_lead_ms, ..Self::default() }
    }
}

/// The unit of rental: each track has one range key per chapter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chapter {
    pub title: String,
    pub first_segment: SegmentIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Track {
    /// Input of the track key: `video`, `video:480p`, `audio`, `audio:2`, `subtitle:fr` or `raw`.
    pub name: String,
    /// Text for a menu.
    pub label: String,
    /// BCP 47 tag.
    pub language: Option<String>,
    pub kind: TrackKind,
}

/// `codec` is an RFC 6381 string, and `peak_bit_s` is the bit rate of the densest segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrackKind {
    Video { codec: String, peak_bit_s: u32, width: u32, height: u32 },
    Audio { codec: String, peak_bit_s: u32, channel_count: u8 },
    Subtitle,
    Raw { length: u64 },
}

impl Track {
    pub fn is_video(&self) -> bool {
        matches!(self.kind, TrackKind::Video { .. })
    }

    pub fn is_audio(&self) -> bool {
        matches!(self.kind, TrackKind::Audio { .. })
    }

    pub fn is_subtitle(&self) -> bool {
        self.kind == TrackKind::Subtitle
    }

    pub fn is_raw(&self) -> bool {
        matches!(self.kind, TrackKind::Raw { .. })
    }

    /// Returns the pixels per frame, which is 0 for a track that is not video.
    fn count_pixels(&self) -> u64 {
        match self.kind {
            TrackKind::Video { width, height, .. } => u64::from(width) * u64::from(height),
            _ => 0,
        }
    }

    /// Orders video tracks by quality. A copy with wide pixels stores fewer than its rendition.
    pub fn get_quality_rank(&self) -> (bool, u64) {
        (self.name == "video", self.count_pixels())
    }

    /// Returns the codec string and the peak bits per second of a video or audio track.
    pub fn get_codec_and_rate(&self) -> Option<(&str, u64)> {
        match &self.kind {
            TrackKind::Video { codec, peak_bit_s, .. }
            | TrackKind::Audio { codec, peak_bit_s, .. } => Some((codec, u64::from(*peak_bit_s))),
            TrackKind::Subtitle | TrackKind::Raw { .. } => None,
        }
    }

    /// Returns whether `selector` is this track's name, or `video` or `audio` for all of a kind.
    pub fn matches_selector(&self, selector: &str) -> bool {
        self.name == selector
            || (selector == "video" && self.is_video())
            || (selector == "audio" && self.is_audio())
    }
}

/// Segment boundaries in milliseconds from 0. Encoded as durations, 2 bytes per segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
pub struct Timeline {
    end_times_ms: Vec<u64>,
}

impl From<Vec<u32>> for Timeline {
    fn from(durations_ms: Vec<u32>) -> Self {
        let end_times_ms = durations_ms.into_iter().scan(0, |end_ms, duration_ms| {
            *end_ms += u64::from(duration_ms);
            Some(*end_ms)
        });
        Self { end_times_ms: end_times_ms.collect() }
    }
}

impl From<Timeline> for Vec<u32> {
    fn from(timeline: Timeline) -> Self {
        timeline.iter().map(|times_ms| (times_ms.end - times_ms.start) as u32).collect()
    }
}

impl Timeline {
    pub fn get_segment_count(&self) -> u32 {
        self.end_times_ms.len() as u32
    }

    pub fn get_duration_ms(&self) -> u64 {
        self.end_times_ms.last().copied().unwrap_or(0)
    }

    /// Returns the start of `segment`, or the duration for an index past the last segment.
    pub fn get_start_ms(&self, segment: SegmentIndex) -> u64 {
        let preceding_count = self.end_times_ms.len().min(segment.0 as usize);
        self.end_times_ms[..preceding_count].last().copied().unwrap_or(0)
    }

    pub fn get_times_ms(&self, segments: Range<u32>) -> Range<u64> {
        let get_start_ms = |segment| self.get_start_ms(SegmentIndex(segment));
        get_start_ms(segments.start)..get_start_ms(segments.end)
    }

    /// Returns the segment that contains `time_ms`, or `None` at or past the end.
    pub fn find_segment(&self, time_ms: u64) -> Option<SegmentIndex> {
        let index = self.end_times_ms.partition_point(|&end_ms| end_ms <= time_ms);
        (index < self.end_times_ms.len()).then_some(SegmentIndex(index as u32))
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        (0..self.get_segment_count()).map(|segment| self.get_times_ms(segment..segment + 1))
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetadataError {
    #[error("unsupported metadata version {actual}: expected {METADATA_VERSION}")]
    UnsupportedVersion { actual: u8 },
    #[error("malformed title metadata: {0}")]
    Malformed(String),
}

impl Metadata {
    /// Describes a file that is stored byte for byte.
    pub fn describe_raw_file(name: String, length: u64) -> Self {
        let kind = TrackKind::Raw { length };
        let track = Track { name: "raw".into(), label: "File".into(), language: None, kind };
        Self {
            name,
            packaging_version: 0,
            origin: None,
            chapter_sources: Vec::new(),
            timeline: Timeline::default(),
            chapters: Vec::new(),
            tracks: vec![track],
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let bytes = match (&self.origin, &self.chapter_sources[..]) {
            (None, []) => postcard::to_vec(&(1u8, self)),
            (origin @ Some(FilmOrigin { streams, subtitle_encodings: encodings, .. }), sources)
                if !encodings.is_empty() =>
            {
                postcard::to_vec(&(METADATA_VERSION, self, origin, sources, streams, encodings))
            }
            (origin @ Some(FilmOrigin { streams, .. }), sources) if !streams.is_empty() => {
                postcard::to_vec(&(3u8, self, origin, sources, streams))
            }
            (origin, sources) => postcard::to_vec(&(2u8, self, origin, sources)),
        };
        bytes.expect("metadata has an encoding")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MetadataError> {
        let decoded = match bytes.split_first() {
            None => return Err(MetadataError::Malformed("no version byte".into())),
            Some((1, body)) => postcard::from_bytes(body),
            Some((2, body)) => {
                postcard::from_bytes(body).map(|(metadata, origin, chapter_sources)| Self {
                    origin,
                    chapter_sources,
                    ..metadata
                })
            }
            Some((&METADATA_VERSION, body)) => postcard::from_bytes(body).map(
                |(metadata, origin, chapter_sources, streams, subtitle_encodings)| {
                    let origin = Option::map(origin, |origin| FilmOrigin {
                        streams,
                        subtitle_encodings,
                        ..origin
                    });
                    Self { origin, chapter_sources, ..metadata }
                },
            ),
            Some((3, body)) => {
                postcard::from_bytes(body).map(|(metadata, origin, chapter_sources, streams)| {
                    let origin = Option::map(origin, |origin| FilmOrigin { streams, ..origin });
                    Self { origin, chapter_sources, ..metadata }
                })
            }
            Some((&actual, _)) => return Err(MetadataError::UnsupportedVersion { actual }),
        };
        let metadata = decoded.map_err(|error| MetadataError::Malformed(error.to_string()))?;
        metadata.validate().map_err(|cause| MetadataError::Malformed(cause.into()))?;
        Ok(metadata)
    }

    fn validate(&self) -> Result<(), &'static str> {
        let names: BTreeSet<_> = self.tracks.iter().map(|track| &track.name).collect();
        if names.is_empty() || names.len() != self.tracks.len() || names.len() > u16::MAX.into() {
            return Err("expected 1 to 65535 tracks with distinct names");
        }
        if ![0, self.chapters.len()].contains(&self.chapter_sources.len()) {
            return Err("expected one source for each chapter");
        }
        if self.tracks.iter().any(Track::is_raw) {
            let is_valid = self.tracks.len() == 1 && self.chapters.is_empty();
            return if is_valid { Ok(()) } else { Err("a raw file has other tracks or chapters") };
        }
        let starts_at_zero = self.chapters.first().is_some_and(|first| first.first_segment.0 == 0);
        let has_empty_chapter =
            (0..self.chapters.len()).any(|index| self.get_chapter_segments(index).is_empty());
        if !starts_at_zero || has_empty_chapter {
            return Err("the chapters do not partition the timeline");
        }
        Ok(())
    }

    pub fn is_raw(&self) -> bool {
        self.tracks.iter().any(Track::is_raw)
    }

    /// Returns how long the video file's sound starts before the film does. Added audio and
    /// subtitle files count their time from that sound.
    pub fn get_audio_lead_ms(&self) -> u32 {
        self.origin.as_ref().map_or(0, |origin| origin.audio_lead_ms)
    }

    /// Returns the audio lead by which the cues of the subtitle file of track `name` were shifted.
    pub fn get_subtitle_lead_ms(&self, name: &str) -> u32 {
        let lead_ms = self.origin.as_ref().and_then(|origin| origin.subtitle_leads_ms.get(name));
        lead_ms.copied().unwrap_or(self.get_audio_lead_ms())
    }

    /// Records that an edit has packaged `added` with this revision's own audio lead.
    pub fn reset_subtitle_leads(&mut self, added: &[Track]) {
        if let Some(origin) = &mut self.origin {
            origin
                .subtitle_leads_ms
                .retain(|name, _| added.iter().all(|track| track.name != *name));
        }
    }

    pub fn get_track(&self, track: TrackIndex) -> Option<&Track> {
        self.tracks.get(usize::from(track.0))
    }

    pub fn iter_tracks(&self) -> impl Iterator<Item = (TrackIndex, &Track)> {
        self.tracks.iter().enumerate().map(|(index, track)| (TrackIndex(index as u16), track))
    }

    pub fn find_track(&self, name: &str) -> Option<TrackIndex> {
        self.iter_tracks().find(|(_, track)| track.name == name).map(|(index, _)| index)
    }

    /// Returns the video and audio segments of a chapter. Panics if `chapter_index` is too large.
    pub fn get_chapter_segments(&self, chapter_index: usize) -> Range<u32> {
        let next = self.chapters.get(chapter_index + 1);
        let end = next.map_or(self.timeline.get_segment_count(), |next| next.first_segment.0);
        self.chapters[chapter_index].first_segment.0..end
    }

    pub fn get_chapter_times_ms(&self, chapter_index: usize) -> Range<u64> {
        self.timeline.get_times_ms(self.get_chapter_segments(chapter_index))
    }

    /// Returns whether the chapter times of `other` differ, but only as those of two exports of one
    /// cut can: a chapter or part starts at a keyframe near its nominal time.
    pub fn differs_by_keyframes(&self, other: &Self) -> bool {
        let [own_starts, other_starts] = [self, other].map(|metadata| {
            let chapters = metadata.chapters.iter();
            Vec::from_iter(
                chapters.map(|chapter| metadata.timeline.get_start_ms(chapter.first_segment)),
            )
        });
        let has_parts = |starts: &[u64]| {
            (0..).zip(starts).all(|(index, start_ms)| {
                start_ms.abs_diff(index * PART_DURATION_MS) <= MAX_SEGMENT_DURATION_MS / 2
            })
        };
        let has_same_marks = (own_starts.iter().zip(&other_starts))
            .all(|(own_ms, other_ms)| own_ms.abs_diff(*other_ms) <= 2 * CHAPTER_TOLERANCE_MS);
        let end_distance_ms =
            self.timeline.get_duration_ms().abs_diff(other.timeline.get_duration_ms());
        own_starts.len() == other_starts.len()
            && end_distance_ms <= END_TOLERANCE_MS
            && (own_starts != other_starts || end_distance_ms > 0)
            && (has_same_marks || (has_parts(&own_starts) && has_parts(&other_starts)))
    }

    /// Identifies each chapter's picture and sound. A chapter that has equal sources and times in
    /// two revisions has the same content; with other sources, that is unknown.
    ///
    /// `header` is that of this metadata. Its chunks identify the chapters if no source is recorded.
    pub fn list_chapter_sources(&self, header: &VerifiedHeader) -> Vec<Fingerprint> {
        if !self.chapter_sources.is_empty() {
            return self.chapter_sources.clone();
        }
        let leaf_root = header.get_signed().get_unverified().leaf_root;
        vec![Fingerprint(std::array::from_fn(|index| leaf_root[index])); self.chapters.len()]
    }

    /// Returns the index of the chapter that contains `time_ms`.
    pub fn find_chapter(&self, time_ms: u64) -> Option<usize> {
        let segment = self.timeline.find_segment(time_ms)?;
        self.chapters.partition_point(|chapter| chapter.first_segment <= segment).checked_sub(1)
    }

    /// Returns the segments of `track` in a chapter, which are the extent of one range key.
    pub fn get_track_segments(&self, track: &Track, chapter_index: usize) -> Range<u32> {
        if track.is_subtitle() {
            chapter_index as u32..chapter_index as u32 + 1
        } else {
            self.get_chapter_segments(chapter_index)
        }
    }

    /// Returns the time that `segment` of `track` covers, or an empty range if there is none.
    pub fn get_segment_times_ms(&self, track: &Track, segment: SegmentIndex) -> Range<u64> {
        if !track.is_subtitle() {
            self.timeline.get_times_ms(segment.0..segment.0.saturating_add(1))
        } else if (segment.0 as usize) < self.chapters.len() {
            self.get_chapter_times_ms(segment.0 as usize)
        } else {
            0..0
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Two chapters of 2 and 3 segments; video, a rendition, audio and French subtitles.
    pub(crate) fn create_metadata() -> Metadata {
        let create_track = |name: &str, kind| Track {
            name: name.into(),
            label: name.into(),
            language: name.strip_prefix("subtitle:").map(Into::into),
            kind,
        };
        let create_video = |height| TrackKind::Video {
            codec: "avc1.64001f".into(),
            peak_bit_s: height * 1000,
            width: height * 2,
            height,
        };
        let audio =
            TrackKind::Audio { codec: "mp4a.40.2".into(), peak_bit_s: 128_000, channel_count: 2 };
        let create_chapter = |title: &str, segment| Chapter {
            title: title.into(),
            first_segment: SegmentIndex(segment),
        };
        Metadata {
            name: "Harbour".into(),
            packaging_version: 1,
            origin: None,
            chapter_sources: Vec::new(),
            timeline: vec![2000, 2002, 1998, 2000, 500].into(),
            chapters: vec![create_chapter("One", 0), create_chapter("Two", 2)],
            tracks: vec![
                create_track("video", create_video(720)),
                create_track("video:360p", create_video(360)),
                create_track("audio", audio),
                create_track("subtitle:fr", TrackKind::Subtitle),
            ],
        }
    }

    #[test]
    fn finds_segments_and_chapters_at_boundaries() {
        let metadata = Metadata::decode(&create_metadata().encode()).unwrap();
        assert_eq!(metadata, create_metadata());
        let segments = [0, 1999, 2000, 4002, 8499, 8500]
            .map(|time_ms| metadata.timeline.find_segment(time_ms).map(|segment| segment.0));
        assert_eq!(segments, [Some(0), Some(0), Some(1), Some(2), Some(4), None]);
        let chapters = [4001, 4002, 8500].map(|time_ms| metadata.find_chapter(time_ms));
        assert_eq!(chapters, [Some(0), Some(1), None]);
        assert_eq!(metadata.get_chapter_times_ms(1), 4002..8500);
    }

    #[test]
    fn distinguishes_other_keyframes_from_a_recut() {
        let create_film = |[start_ms, end_ms]: [u32; 2]| Metadata {
            timeline: vec![1, start_ms - 1, end_ms - start_ms].into(),
            ..create_metadata()
        };
        for (first, second, expected) in [
            ([298_300, 310_000], [301_700, 310_000], true),
            ([4000, 9000], [4500, 9000], true),
            ([4000, 9000], [4000, 9020], true),
            ([4000, 9000], [4000, 9000], false),
            ([4000, 9000], [4600, 9000], false),
            ([4000, 9000], [4000, 9040], false),
            ([300_000, 310_000], [302_000, 310_000], false),
        ] {
            let actual = create_film(first).differs_by_keyframes(&create_film(second));
            assert_eq!(actual, expected, "{first:?} and {second:?}");
        }
    }

    #[test]
    fn rejects_other_versions_truncation_and_inconsistent_chapters() {
        let streams = vec![FileStream { is_accessible: true, ..FileStream::default() }];
        let subtitle_encodings = BTreeMap::from([("rus".into(), "KOI8-R".into())]);
        for (version, origin, source_count) in [
            (1, None, 0),
            (2, None, 2),
            (2, Some(FilmOrigin::default()), 2),
            (3, Some(FilmOrigin { streams: streams.clone(), ..FilmOrigin::default() }), 2),
            (4, Some(FilmOrigin { streams, subtitle_encodings, ..FilmOrigin::default() }), 2),
        ] {
            let chapter_sources = vec![Fingerprint([1; 16]); source_count];
            let metadata = Metadata { origin, chapter_sources, ..create_metadata() };
            let bytes = metadata.encode();
            assert_eq!((bytes[0], Metadata::decode(&bytes)), (version, Ok(metadata)));
            for length in 0..bytes.len() {
                assert!(Metadata::decode(&bytes[..length]).is_err());
            }
        }
        assert_eq!(Metadata::decode(&[5]), Err(MetadataError::UnsupportedVersion { actual: 5 }));
        let metadata =
            Metadata { chapter_sources: vec![Fingerprint([1; 16])], ..create_metadata() };
        assert!(Metadata::decode(&metadata.encode()).is_err());
        let mut metadata = create_metadata();
        metadata.chapters[1].first_segment = SegmentIndex(5);
        assert!(Metadata::decode(&metadata.encode()).is_err());
    }
}
