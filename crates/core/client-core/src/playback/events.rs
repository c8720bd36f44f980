//! What a player asks of a stream, and what it gets back.

use std::time::Duration;

use blindcast_format::TrackIndex;

use super::{load::MediaError, tracks::TrackSelection};
use crate::reader::{ReadError, ReadReport};

#[derive(Clone, Debug, Default)]
pub struct StreamRequest {
    pub start: Duration,
    /// The film time at which the stream ends.
    pub end: Duration,
    pub tracks: TrackSelection,
    /// Reads one segment of the smallest rendition, for a picture during scrubbing.
    pub is_preview: bool,
    /// Lets Chromium decode while the first segment arrives. The video before `start` then cannot be
    /// shown.
    pub rewrites_preroll: bool,
}

#[derive(Debug)]
pub enum StreamEvent<M = Vec<u8>> {
    /// For a Media Source, an initialization segment or complete fragments.
    Append {
        track: TrackIndex,
        media: M,
    },
    /// A browser that presents the frame at `keyframe` does not support `rewrites_preroll`.
    PrerollRewritten {
        keyframe: Duration,
    },
    /// The media after `start` is going to be appended again, in another rendition.
    Remove {
        start: Duration,
    },
    /// The media at the playhead needs another rendition, so the player must start again there.
    RestartRequired,
    /// The first segment is whole.
    SeekCompleted(ReadReport),
    Ended,
    /// A read is being retried after this error, or has recovered.
    ErrorChanged(Option<ReadError>),
    Failed(MediaError),
}
