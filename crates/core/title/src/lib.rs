//! A title as a viewer sees it. Sans-IO, and shared by the command line and the browser player.

mod dash;
mod excerpt;
mod hls;
mod metadata;
mod open;
mod select;

pub use excerpt::{ExcerptChapter, ExcerptSegment};
pub use hls::{Playlists, Resource, SegmentFormat};
pub use metadata::{
    CHAPTER_TOLERANCE_MS, Chapter, FileStream, FilmOrigin, MAX_SEGMENT_DURATION_MS,
    METADATA_VERSION, Metadata, MetadataError, PART_DURATION_MS, Timeline, Track, TrackKind,
};
pub use open::{OpenError, OpenTitle, SeekError, SeekTarget};
pub use select::SelectError;
