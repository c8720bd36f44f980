//! Estimates a viewer's buffer from its requests, so that waiting viewers precede full buffers.

use std::time::Duration;

use blindcast_format::LocatedChunk;
use blindcast_protocol::{Priority, Timestamp, locate::ReadMode};

/// A player loads this much of a title before its viewer starts it.
const OPENING_DURATION_MS: u64 = 6000;

/// A shorter buffer may run out during one slow read.
const MIN_SAFE_BUFFER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Playhead {
    /// When the viewer will have played everything that it has requested since its last seek.
    buffered_until: Timestamp,
    /// The media time at which the latest request ends.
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

    /// Returns whether `chunks` continue the latest request.
    pub(crate) fn is_next(&self, chunks: &[LocatedChunk]) -> bool {
        let (start_ms, duration_ms) = get_media_span(chunks);
        self.end_ms > 0 && start_ms.abs_diff(self.end_ms) < duration_ms / 2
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
        let duration = Duration::from_millis(duration_ms);
        // A repeated request adds nothing.
        if std::mem::replace(&mut self.end_ms, start_ms + duration_ms) != self.end_ms {
            self.buffered_until = self.buffered_until.max(now) + duration;
        }
        let buffer = (self.buffered_until - now).saturating_sub(duration);
        let limit = if buffer < MIN_SAFE_BUFFER { Priority::Prefill } else { Priority::Playback };
        (mode.get_priority().min(limit), buffer)
    }
}
