//! A revision together with the keys that a viewer holds for it.

use std::{ops::Range, sync::Arc};

use blindcast_format::{MerkleRoot, SegmentIndex, TrackIndex, VerifiedChunk, VerifiedHeader};
use blindcast_keys::{DecryptError, Grant, GrantError, Link};

use crate::{Metadata, MetadataError, Track};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the link names revision {expected}, but the header is that of revision {actual}")]
    RootMismatch { expected: MerkleRoot, actual: MerkleRoot },
    #[error("the link's keys do not decrypt the title's metadata ({0}); the link may be altered")]
    Decrypt(DecryptError),
    #[error(transparent)]
    Metadata(#[from] MetadataError),
    #[error("the title's metadata does not match the tracks and ranges of its manifest")]
    LayoutMismatch,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SeekError {
    #[error("the link grants no video or audio track; download it instead")]
    NothingToPlay,
    #[error("time {:.3} s is not before the end of the film at {:.3} s", to_seconds(*.time_ms), to_seconds(*.duration_ms))]
    PastEnd { time_ms: u64, duration_ms: u64 },
    #[error("time {:.3} s is in chapter {chapter_number}, which the link does not grant", to_seconds(*.time_ms))]
    ChapterLocked { time_ms: u64, chapter_number: usize },
}

pub(crate) fn to_seconds(time_ms: u64) -> f64 {
    time_ms as f64 / 1000.0
}

/// What must be read to start playback at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeekTarget {
    pub segment: SegmentIndex,
    pub times_ms: Range<u64>,
    /// The first granted video track and the first granted audio track; at least one of them.
    pub chunks: Vec<(TrackIndex, SegmentIndex)>,
}

#[derive(Clone, Debug)]
pub struct OpenTitle {
    header: VerifiedHeader,
    grant: Grant,
    /// Shared by clones, because its timeline grows with the film.
    metadata: Arc<Metadata>,
}

impl OpenTitle {
    pub fn open(link: &Link, header: VerifiedHeader) -> Result<Self, OpenError> {
        let (expected, actual) = (link.get_root(), header.get_root());
        if expected != actual {
            return Err(OpenError::RootMismatch { expected, actual });
        }
        let plaintext = link.grant.decrypt_metadata(&header).map_err(OpenError::Decrypt)?;
        Self::with_metadata(header, link.grant.clone(), Metadata::decode(&plaintext)?)
    }

    /// Returns an error unless `metadata` describes the tracks and key ranges of `header`.
    pub fn with_metadata(
        header: VerifiedHeader,
        grant: Grant,
        metadata: Metadata,
    ) -> Result<Self, OpenError> {
        let has_same_ranges = |(index, track): (TrackIndex, &Track)| {
            let chapter_indices = 0..metadata.chapters.len();
            let expected = chapter_indices.map(|index| metadata.get_track_segments(track, index));
            let actual = header.get_track(index);
            track.is_raw() || actual.is_some_and(|actual| actual.list_ranges().eq(expected))
        };
        if metadata.tracks.len() != header.get_tracks().len()
            || !metadata.iter_tracks().all(has_same_ranges)
        {
            return Err(OpenError::LayoutMismatch);
        }
        Ok(Self { header, grant, metadata: Arc::new(metadata) })
    }

    pub fn get_header(&self) -> &VerifiedHeader {
        &self.header
    }

    pub fn get_grant(&self) -> &Grant {
        &self.grant
    }

    pub fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// Returns the tracks of which the grant opens any part.
    pub fn iter_granted_tracks(&self) -> impl Iterator<Item = (TrackIndex, &Track)> {
        self.metadata.iter_tracks().filter(|(index, _)| self.grant.has_track(*index))
    }

    pub fn iter_granted_segments(&self, track: TrackIndex) -> impl Iterator<Item = SegmentIndex> {
        let ranges = self.grant.list_ranges(&self.header).into_iter();
        let segment_count = self.header.get_segment_count(track);
        let own_ranges = ranges.filter(move |range| range.track == track);
        own_ranges
            .flat_map(move |range| range.start..range.end.min(segment_count))
            .map(SegmentIndex)
    }

    /// Returns whether the grant opens the video or audio of a chapter, indexed from 0.
    pub fn is_chapter_unlocked(&self, chapter_index: usize) -> bool {
        let chapter = self.metadata.chapters.get(chapter_index);
        chapter.is_some_and(|chapter| !self.list_playable_chunks(chapter.first_segment).is_empty())
    }

    fn list_playable_chunks(&self, segment: SegmentIndex) -> Vec<(TrackIndex, SegmentIndex)> {
        let find_track = |has_kind: fn(&Track) -> bool| {
            (self.metadata.iter_tracks())
                .filter(|(index, track)| has_kind(track) && self.grant.allows(*index, segment))
                .min_by_key(|(_, track)| std::cmp::Reverse(track.get_quality_rank()))
        };
        let tracks = [Track::is_video, Track::is_audio].into_iter().filter_map(find_track);
        tracks.map(|(index, _)| (index, segment)).collect()
    }

    pub fn plan_seek(&self, time_ms: u64) -> Result<SeekTarget, SeekError> {
        if !self.iter_granted_tracks().any(|(_, track)| track.is_video() || track.is_audio()) {
            return Err(SeekError::NothingToPlay);
        }
        let timeline = &self.metadata.timeline;
        let duration_ms = timeline.get_duration_ms();
        let segment =
            timeline.find_segment(time_ms).ok_or(SeekError::PastEnd { time_ms, duration_ms })?;
        let chunks = self.list_playable_chunks(segment);
        if chunks.is_empty() {
            let chapter_number = self.metadata.find_chapter(time_ms).unwrap_or(0) + 1;
            return Err(SeekError::ChapterLocked { time_ms, chapter_number });
        }
        Ok(SeekTarget {
            segment,
            times_ms: timeline.get_times_ms(segment.0..segment.0 + 1),
            chunks,
        })
    }

    /// Returns the CMAF header of a video or audio track.
    pub fn decrypt_initialization(&self, track: TrackIndex) -> Result<Vec<u8>, GrantError> {
        self.grant.decrypt_initialization(&self.header, track)
    }

    /// Returns a CMAF segment, a WebVTT document without its padding, or a part of a raw file.
    pub fn decrypt_chunk(&self, chunk: &VerifiedChunk) -> Result<Vec<u8>, GrantError> {
        let mut plaintext = self.grant.decrypt_chunk(&self.header, chunk)?;
        if self.metadata.get_track(chunk.get_leaf().track).is_some_and(Track::is_subtitle) {
            plaintext.truncate(plaintext.trim_ascii_end().len());
            plaintext.extend(b"\n\n");
        }
        Ok(plaintext)
    }
}
