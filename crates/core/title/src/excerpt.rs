//! The granted chapters of a film, joined into one timeline that starts at 0 and has no gaps.

use std::ops::Range;

use blindcast_format::{SegmentIndex, TrackIndex};

use crate::OpenTitle;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExcerptChapter {
    /// Index among all chapters of the film.
    pub index: usize,
    /// In the excerpt's time.
    pub times_ms: Range<u64>,
    /// Duration of the locked chapters before this one: film time minus excerpt time.
    pub skipped_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExcerptSegment {
    pub index: SegmentIndex,
    pub duration_ms: u64,
    /// As in [`ExcerptChapter`].
    pub skipped_ms: u64,
}

impl OpenTitle {
    /// Returns the chapters whose video or audio the grant opens.
    pub fn list_excerpt_chapters(&self) -> Vec<ExcerptChapter> {
        let metadata = self.get_metadata();
        let mut end_ms = 0;
        let append_chapter = |index| {
            let film_times_ms = metadata.get_chapter_times_ms(index);
            let skipped_ms = film_times_ms.start - end_ms;
            let times_ms = end_ms..film_times_ms.end - skipped_ms;
            end_ms = times_ms.end;
            ExcerptChapter { index, times_ms, skipped_ms }
        };
        let indices = (0..metadata.chapters.len()).filter(|index| self.is_chapter_unlocked(*index));
        indices.map(append_chapter).collect()
    }

    /// Returns the granted segments of a track that belong to the excerpt, in order.
    pub fn list_excerpt_segments(&self, track_index: TrackIndex) -> Vec<ExcerptSegment> {
        let metadata = self.get_metadata();
        let Some(track) = metadata.get_track(track_index) else { return Vec::new() };
        let mut segments = Vec::new();
        for ExcerptChapter { index, skipped_ms, .. } in self.list_excerpt_chapters() {
            let range = metadata.get_track_segments(track, index);
            if self.get_grant().allows(track_index, SegmentIndex(range.start)) {
                segments.extend(range.map(SegmentIndex).map(|index| {
                    let times_ms = metadata.get_segment_times_ms(track, index);
                    ExcerptSegment { index, duration_ms: times_ms.end - times_ms.start, skipped_ms }
                }));
            }
        }
        segments
    }
}
