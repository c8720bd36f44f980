//! Reads many chunks in order, in bounded memory, with enough reads in flight to fill the link.

use std::{collections::VecDeque, io::IsTerminal};

use blindcast_protocol::locate::MAX_LOCATE_CHUNK_COUNT;
use blindcast_reader::{ChunkPosition, ReadMode};
use blindcast_title::{OpenTitle, TrackKind};
use tokio::task::JoinHandle;

use super::session::{Session, SessionConfig};

/// Bytes per read, by the upper bounds of its chunks.
const BATCH_LENGTH: u64 = 4 << 20;

/// Reads in flight. With `BATCH_LENGTH` it bounds memory.
const MAX_PENDING_BATCH_COUNT: usize = 12;

/// One session's transport runs on one core, so a large download uses several.
const MAX_SESSION_COUNT: usize = 4;

/// Batches that justify the handshakes of one more session.
const BATCH_COUNT_PER_SESSION: usize = 16;

/// Aborts its task on drop, which cancels the read.
struct PendingBatch(JoinHandle<anyhow::Result<Vec<Vec<u8>>>>);

impl Drop for PendingBatch {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Passes the plaintext of each of `positions` to `consume_chunk`, in order.
///
/// `consume_chunk` may block, because the sessions run on the runtime's other threads.
pub(super) async fn stream_chunks(
    session: &Session,
    config: &SessionConfig,
    positions: &[ChunkPosition],
    mut consume_chunk: impl FnMut(ChunkPosition, Vec<u8>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let batches = split_batches(&session.title, positions);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let session_count = (batches.len() / BATCH_COUNT_PER_SESSION).min(core_count / 2);
    let mut sessions = vec![session.clone()];
    while sessions.len() < session_count.min(MAX_SESSION_COUNT) {
        sessions.push(Session::open(config.clone()).await?);
    }
    let mut unstarted = batches.iter().zip(sessions.iter().cycle());
    let mut pending = VecDeque::new();
    for (index, batch) in batches.iter().enumerate() {
        // The window opens gradually, so that the first bytes arrive soon on a slow link.
        let window = (2 + 2 * index).min(MAX_PENDING_BATCH_COUNT);
        let started = unstarted.by_ref().take(window - pending.len()).map(|(batch, session)| {
            let (batch, session) = (batch.to_vec(), session.clone());
            let read = async move { Ok(session.read_chunks(&batch, ReadMode::Download).await?.0) };
            PendingBatch(tokio::spawn(read))
        });
        pending.extend(started);
        let mut next = pending.pop_front().expect("the current batch has been started");
        for (position, plaintext) in batch.iter().zip((&mut next.0).await??) {
            consume_chunk(*position, plaintext)?;
        }
        if batches.len() > 1 && std::io::stderr().is_terminal() {
            let end = if index + 1 == batches.len() { "\n" } else { "" };
            eprint!("\rDownloading: {}%{end}", 100 * (index + 1) / batches.len());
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
