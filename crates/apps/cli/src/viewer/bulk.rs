//! Reads many chunks in order, in bounded memory, with enough reads in flight to fill the link.

use std::{
    collections::VecDeque,
    io::IsTerminal,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use blindcast_client_core::reader::ChunkPosition;
use blindcast_protocol::locate::MAX_LOCATE_CHUNK_COUNT;
use blindcast_title::{OpenTitle, TrackKind};
use tokio::task::JoinHandle;

use super::session::{Session, SessionConfig};

/// Bytes per read, by the upper bounds of its chunks.
const BATCH_LENGTH: u64 = 4 << 20;

/// Reads in flight. The lower limit hides the set-up of a read, and the upper one bounds memory.
const WINDOW: RangeInclusive<usize> = 2..=12;

/// Time over which completed reads are counted. They complete in bursts, so it spans several.
const RATE_INTERVAL: Duration = Duration::from_secs(1);

/// The window grows by one for this many reads per `RATE_INTERVAL`. In a larger window, reads
/// compete for the downlink, look slow, and are requested twice.
const READ_COUNT_PER_WINDOW_STEP: usize = 4;

/// One session's transport runs on one core, so a fast download uses several.
const READ_COUNT_PER_SESSION: usize = 3;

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
    let batches = split_batches(&session.title, &positions[start_index..]);
    let mut completed_count = start_index;
    let mut max_session_count =
        std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2);
    let mut sessions = vec![session.clone()];
    let (mut pending, mut completion_times) = (VecDeque::new(), Vec::<Instant>::new());
    for (index, batch) in batches.iter().enumerate() {
        completion_times.retain(|time| time.elapsed() < RATE_INTERVAL);
        let window = (WINDOW.start() + completion_times.len() / READ_COUNT_PER_WINDOW_STEP)
            .min(*WINDOW.end());
        while sessions.len() < window.div_ceil(READ_COUNT_PER_SESSION).min(max_session_count) {
            match Session::open(config.clone()).await {
                Ok(session) => sessions.push(session),
                // More sessions only add speed.
                Err(_) => max_session_count = sessions.len(),
            }
        }
        let session_count = window.div_ceil(READ_COUNT_PER_SESSION).min(max_session_count);
        for next_index in index + pending.len()..batches.len().min(index + window) {
            let session = sessions[next_index % session_count].clone();
            let batch = batches[next_index].to_vec();
            let read = async move { session.download_chunks(&batch).await };
            pending.push_back(PendingBatch(tokio::spawn(read)));
        }
        let mut next = pending.pop_front().expect("the current batch has been started");
        for (position, plaintext) in batch.iter().zip((&mut next.0).await??) {
            consume_chunk(*position, plaintext)?;
        }
        completed_count += batch.len();
        completion_times.push(Instant::now());
        if batches.len() > 1 && std::io::stderr().is_terminal() {
            let end = if index + 1 == batches.len() { "\n" } else { "" };
            eprint!("\rDownloading: {}%{end}", 100 * completed_count / positions.len());
        }
    }
    Ok(())
}

fn split_batches<'a>(
    title: &OpenTitle,
    positions: &'a [ChunkPosition],
) -> Vec<&'a [ChunkPosition]> {
    let mut batches = Vec::new();
    let (mut start, mut length) = (0, 0);
    for (index, position) in positions.iter().enumerate() {
        length += estimate_length(title, *position);
        let end = index + 1;
        if length >= BATCH_LENGTH || end - start == MAX_LOCATE_CHUNK_COUNT || end == positions.len()
        {
            batches.push(&positions[start..end]);
            (start, length) = (end, 0);
        }
    }
    batches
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
