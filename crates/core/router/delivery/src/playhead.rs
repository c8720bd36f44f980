//! Estimates a viewer's buffer from its requests, so that waiting viewers precede full buffers.

use std::time::Duration;

use blindcast_format::LocatedChunk;
use blindcast_protocol::{
    Priority, Timestamp,
    locate::{MIN_SAFE_BUFFER, ReadMode},
};

/// A player loads this much of a title before its viewer starts it.
const OPENING_DURATION_MS: u64 = 6000;

#[derive(Default)]
pub(crate) struct Playhead {
    /// When the viewer reaches `start_ms`, unless it pauses.
    reached_at: Timestamp,
    /// The media time at which the latest request starts.
    start_ms: u64,
    /// The media time at which the latest reply ends.
    end_ms: u64,
}

/// Returns the start and the duration, in milliseconds, of the media that all `chunks` have.
fn get_media_span(chunks: &[LocatedChunk]) -> (u64, u64) {
    let leaves = chunks.iter().map(|chunk| &chunk.leaf);
    let start_ms = leaves.clone().map(|leaf| u64::from(leaf.start_ms)).max().unwrap_or(0);
    (start_ms, leaves.map(|leaf| u64::from(leaf.duration_ms)).min().unwrap_or(0))
}

impl Playhead {
    /// Returns whether the viewer has not played beyond the title's opening.
    pub(crate) fn is_waiting(&self) -> bool {
        self.end_ms <= OPENING_DURATION_MS
    }

    /// Returns whether `chunks` follow the latest request, and at most one segment follows its reply.
    pub(crate) fn is_next(&self, chunks: &[LocatedChunk]) -> bool {
        let (start_ms, duration_ms) = get_media_span(chunks);
        let margin_ms = duration_ms / 2;
        self.end_ms > 0 && (self.start_ms + margin_ms..self.end_ms + margin_ms).contains(&start_ms)
    }

    /// Records that the viewer may read up to the end of `chunks` without a request.
    pub(crate) fn record_later_segment(&mut self, chunks: &[LocatedChunk]) {
        let (start_ms, duration_ms) = get_media_span(chunks);
        self.end_ms = start_ms + duration_ms;
    }

    /// Returns the priority of the request, and the buffer that precedes its chunks.
    pub(crate) fn record_request(
        &mut self,
        now: Timestamp,
        mode: ReadMode,
        chunks: &[LocatedChunk],
    ) -> (Priority, Duration) {
        let (start_ms, duration_ms) = get_media_span(chunks);
        match mode {
            ReadMode::Seek => *self = Self::default(),
            ReadMode::Playback => {}
            ReadMode::Download | ReadMode::Prepare => return (mode.get_priority(), Duration::ZERO),
        }
        // Media beyond the latest reply was skipped, and an earlier segment replaces a buffered one.
        let buffered_ms = start_ms.min(self.end_ms).saturating_sub(self.start_ms);
        let replaced = Duration::from_millis(self.start_ms.saturating_sub(start_ms));
        let buffer =
            (self.reached_at + Duration::from_millis(buffered_ms) - now).saturating_sub(replaced);
        *self = Self { reached_at: now + buffer, start_ms, end_ms: start_ms + duration_ms };
        let limit = if buffer < MIN_SAFE_BUFFER { Priority::Prefill } else { Priority::Playback };
        (mode.get_priority().min(limit), buffer)
    }
}
