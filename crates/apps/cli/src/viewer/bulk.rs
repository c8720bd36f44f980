//! Reads many chunks in order, in bounded memory, with enough reads in flight to fill the link.

use std::{
    collections::VecDeque,
    io::IsTerminal,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use blindcast_client_core::reader::ChunkPosition;
use blindcast_client_core::reader::ReadMode;
use blindcast_protocol::locate::MAX_LOCATE_CHUNK_COUNT;
use blindcast_title::{OpenTitle, TrackKind};
use tokio::task::JoinHandle;

use super::session::{Session, SessionConfig};

/// Bytes per read, by the upper bounds of its chunks. A read has at least one chunk. One that fails
/// keeps nothing, so the length doubles after a fast read and halves after a slow one.
const BATCH_LENGTHS: RangeInclusive<u64> = 256 << 10..=4 << 20;

/// A read that takes longer is slow, and so is the link: a second read would compete with it.
const MAX_FAST_READ_DURATION: Duration = Duration::from_secs(4);

/// Reads in flight on a fast link. The lower limit hides the set-up of a read, and the upper one
/// bounds memory.
const WINDOW: RangeInclusive<usize> = 2..=12;

/// Time over which completed reads are counted. They complete in bursts, so it spans several.
const RATE_INTERVAL: Duration = Duration::from_secs(1);

/// The window grows by one for this many reads per `RATE_INTERVAL`. In a larger window, reads
/// compete for the downlink, look slow, and are requested twice.
const READ_COUNT_PER_WINDOW_STEP: usize = 4;

/// One session's transport runs on one core, so a fast download uses several.
const READ_COUNT_PER_SESSION: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
struct ReadLimits {
    batch_length: u64,
    max_window: usize,
}

impl ReadLimits {
    const INITIAL: Self = Self { batch_length: *BATCH_LENGTHS.start(), max_window: 1 };

    fn record_read(&mut self, wait_duration: Duration) {
        let (length, max_window) = match wait_duration <= MAX_FAST_READ_DURATION {
            true => (2 * self.batch_length, *WINDOW.end()),
            false => (self.batch_length / 2, 1),
        };
        *self = Self {
            batch_length: length.clamp(*BATCH_LENGTHS.start(), *BATCH_LENGTHS.end()),
            max_window,
        };
    }
}

/// Aborts its task on drop, which cancels the read.
struct PendingBatch(JoinHandle<anyhow::Result<Vec<Vec<u8>>>>);

impl Drop for PendingBatch {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Passes the plaintext of each of `positions` from `start_index` on to `consume_chunk`, in order.
///
/// `consume_chunk` may block, because the sessions run on the runtime's other threads.
pub(super) async fn stream_chunks(
    session: &Session,
    config: &SessionConfig,
    positions: &[ChunkPosition],
    start_index: usize,
    mut consume_chunk: impl FnMut(ChunkPosition, Vec<u8>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut completed_count, mut requested_count) = (start_index, start_index);
    let mut max_session_count =
        std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2);
    let mut sessions = vec![session.clone()];
    let (mut pending, mut completion_times) = (VecDeque::new(), Vec::<Instant>::new());
    let (mut limits, mut batch_count) = (ReadLimits::INITIAL, 0);
    while completed_count < positions.len() {
        completion_times.retain(|time| time.elapsed() < RATE_INTERVAL);
        let window = (WINDOW.start() + completion_times.len() / READ_COUNT_PER_WINDOW_STEP)
            .min(limits.max_window);
        while sessions.len() < window.div_ceil(READ_COUNT_PER_SESSION).min(max_session_count) {
            match Session::open(config.clone()).await {
                Ok(session) => sessions.push(session),
                // More sessions only add speed.
                Err(_) => max_session_count = sessions.len(),
            }
        }
        let session_count = window.div_ceil(READ_COUNT_PER_SESSION).min(max_session_count);
        while pending.len() < window && requested_count < positions.len() {
            let session = sessions[batch_count % session_count].clone();
            let batch =
                take_batch(&session.title, &positions[requested_count..], limits.batch_length)
                    .to_vec();
            (requested_count, batch_count) = (requested_count + batch.len(), batch_count + 1);
            let read =
                async move { session.read_chunks_with_retries(&batch, ReadMode::Download).await };
            pending.push_back(PendingBatch(tokio::spawn(read)));
        }
        let mut next = pending.pop_front().expect("the current batch has been started");
        let wait_start = Instant::now();
        let chunks = (&mut next.0).await??;
        if limits.batch_length == *BATCH_LENGTHS.end() {
            completion_times.push(Instant::now());
        }
        limits.record_read(wait_start.elapsed());
        for plaintext in chunks {
            consume_chunk(positions[completed_count], plaintext)?;
            completed_count += 1;
        }
        if batch_count > 1 && std::io::stderr().is_terminal() {
            let end = if completed_count == positions.len() { "\n" } else { "" };
            eprint!("\rDownloading: {}%{end}", 100 * completed_count / positions.len());
        }
    }
    Ok(())
}

/// Returns the first of `positions` that together reach `min_length` bytes.
fn take_batch<'a>(
    title: &OpenTitle,
    positions: &'a [ChunkPosition],
    min_length: u64,
) -> &'a [ChunkPosition] {
    let mut length = 0;
    let is_needed = |position: &&ChunkPosition| {
        let is_needed = length < min_length;
        length += estimate_length(title, **position);
        is_needed
    };
    &positions[..positions.iter().take(MAX_LOCATE_CHUNK_COUNT).take_while(is_needed).count()]
}

/// Returns an upper bound for video and audio. Subtitle chunks are negligible.
fn estimate_length(title: &OpenTitle, (index, segment): ChunkPosition) -> u64 {
    let metadata = title.get_metadata();
    let Some(track) = metadata.get_track(index) else { return 0 };
    match track.kind {
        TrackKind::Video { peak_bit_s, .. } | TrackKind::Audio { peak_bit_s, .. } => {
            let times_ms = metadata.get_segment_times_ms(track, segment);
            u64::from(peak_bit_s) * (times_ms.end - times_ms.start) / 8000
        }
        TrackKind::Raw { length } => {
            length / u64::from(title.get_header().get_segment_count(index).max(1))
        }
        TrackKind::Subtitle => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_link_has_one_short_read_in_flight() {
        let mut limits = ReadLimits::INITIAL;
        let mut read_at_rate = |bytes_per_s: f64| {
            for _ in 0..8 {
                limits
                    .record_read(Duration::from_secs_f64(limits.batch_length as f64 / bytes_per_s));
            }
            limits
        };
        assert_eq!(read_at_rate(10e6), ReadLimits { batch_length: 4 << 20, max_window: 12 });
        assert_eq!(read_at_rate(50e3), ReadLimits::INITIAL);
    }
}
