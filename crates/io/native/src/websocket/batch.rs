//! How many frames are gathered for one write. A seek cannot overtake them, so a slow socket gets one at a
//! time (journal/slow-link-seeks.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_transport::MAX_FRAME_LENGTH;

/// Bytes gathered for one write system call.
const MAX_BATCH_LENGTH: usize = 4 * MAX_FRAME_LENGTH;

/// A socket is slow once a flush has taken this long, until it has taken two batches' bytes without that.
const SLOW_FLUSH_DURATION: Duration = Duration::from_millis(60);

#[derive(Debug, Default)]
pub(super) struct WriteBatch {
    flush_started_at: Option<Timestamp>,
    /// Bytes that are still to be written frame by frame.
    single_frame_bytes: usize,
}

impl WriteBatch {
    /// Returns the unflushed bytes from which no further frame is added.
    pub(super) fn get_max_length(&self) -> usize {
        if self.single_frame_bytes > 0 { MAX_FRAME_LENGTH / 2 } else { MAX_BATCH_LENGTH }
    }

    /// Call it after each attempt to flush `length` bytes.
    pub(super) fn record_flush(&mut self, now: Timestamp, length: usize, is_blocked: bool) {
        let started_at = self.flush_started_at.take().unwrap_or(now);
        if is_blocked {
            self.flush_started_at = Some(started_at);
        } else if now - started_at >= SLOW_FLUSH_DURATION {
            self.single_frame_bytes = 2 * MAX_BATCH_LENGTH;
        } else {
            self.single_frame_bytes = self.single_frame_bytes.saturating_sub(length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_one_frame_from_a_slow_flush_until_the_socket_is_fast_again() {
        let mut batch = WriteBatch::default();
        let mut flush_frame = |start_ms: u64, end_ms: u64| {
            batch.record_flush(Timestamp(1000 * start_ms), MAX_FRAME_LENGTH, true);
            batch.record_flush(Timestamp(1000 * end_ms), MAX_FRAME_LENGTH, false);
            batch.get_max_length()
        };
        assert_eq!(flush_frame(0, 10), MAX_BATCH_LENGTH);
        assert!(flush_frame(10, 100) < MAX_FRAME_LENGTH);
        assert!((0..7).all(|_| flush_frame(5000, 5001) < MAX_FRAME_LENGTH));
        assert_eq!(flush_frame(5001, 5002), MAX_BATCH_LENGTH);
    }
}
