//! Records every read of a viewer, and compares all that it returns with the source.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use blindcast_client_core::{
    playback::ChunkSource,
    reader::{ChunkPosition, ReadId, ReadOptions, ReadProgress, Reader, ReaderEvent},
};
use blindcast_format::{BlockRange, MerkleRoot, Payload, SegmentIndex};
use blindcast_protocol::Timestamp;

use super::{SavedTitle, duplicates::DuplicateCounter};
use crate::{Event, EventKind};

/// What the players of one viewer share.
pub(super) struct Client {
    pub(super) reader: Reader,
    pub(super) title: Arc<SavedTitle>,
    pub(super) is_title_open: bool,
    pub(super) duplicates: DuplicateCounter,
    pub(super) events: VecDeque<Event>,
}

impl Client {
    pub(super) fn record(&mut self, time: Timestamp, kind: EventKind) {
        self.events.push_back(Event { time, kind });
    }
}

pub(super) struct SegmentRead {
    id: ReadId,
    pub(super) positions: Vec<ChunkPosition>,
    pub(super) started_at: Timestamp,
    /// The pack bytes that the viewer had received when the read started.
    earlier_bytes: u64,
    /// The ciphertext of the source, by chunk.
    expected_chunks: Vec<Option<Payload>>,
}

impl SegmentRead {
    pub(super) fn has_segment(&self, segment: SegmentIndex) -> bool {
        self.positions.iter().any(|position| position.1 == segment)
    }
}

/// The reader, as one player uses it.
pub(super) struct RecordingSource<'a> {
    pub(super) client: &'a mut Client,
    /// The player's running reads.
    pub(super) reads: &'a mut Vec<SegmentRead>,
}

impl RecordingSource<'_> {
    /// Checks the bytes in `event`, if it is of one of the player's reads. Returns a read that ended.
    pub(super) fn check_event(
        &mut self,
        now: Timestamp,
        event: &ReaderEvent,
    ) -> Option<SegmentRead> {
        match event {
            ReaderEvent::ReadProgressed { read, index, part } => {
                let read = self.reads.iter_mut().find(|other| other.id == *read)?;
                let (title, position @ (track, segment)) =
                    (&self.client.title, read.positions[*index]);
                if !title.is_expected_part(position, part, &mut read.expected_chunks[*index]) {
                    let title = title.content.title;
                    self.client.record(now, EventKind::WrongBytesRead { title, track, segment });
                }
                None
            }
            ReaderEvent::ReadCompleted { read, chunks, .. } => {
                let read = self.remove_read(*read, true)?;
                for kind in self.client.title.list_wrong_reads(&read.positions, chunks) {
                    self.client.record(now, kind);
                }
                Some(read)
            }
            ReaderEvent::ReadFailed { read, .. } => self.remove_read(*read, false),
            ReaderEvent::TitleOpened { .. } | ReaderEvent::OpenFailed { .. } => None,
        }
    }

    fn remove_read(&mut self, id: ReadId, is_complete: bool) -> Option<SegmentRead> {
        let read = self.reads.remove(self.reads.iter().position(|read| read.id == id)?);
        let Client { title, duplicates, .. } = self.client;
        let extents = read.positions.iter().map(|position| title.get_extent(*position));
        let received_bytes = duplicates.received_bytes - read.earlier_bytes;
        duplicates.finish_read(
            extents.map(|(pack, bytes)| (pack, BlockRange::cover(bytes))),
            if is_complete { u64::MAX } else { received_bytes },
        );
        Some(read)
    }
}

impl ChunkSource for RecordingSource<'_> {
    fn start_read(
        &mut self,
        now: Timestamp,
        root: MerkleRoot,
        chunks: &[ChunkPosition],
        options: ReadOptions,
    ) -> ReadId {
        let client = &mut *self.client;
        let extents = Vec::from_iter(chunks.iter().map(|chunk| client.title.get_extent(*chunk)));
        for extents in extents.chunk_by(|left, right| left.0 == right.0) {
            let byte_count = extents.iter().map(|(_, bytes)| bytes.len() as u64).sum();
            client
                .record(now, EventKind::ChunksRequested { pack: extents[0].0.serial, byte_count });
        }
        let id = client.reader.start_read(now, root, chunks, options);
        self.reads.push(SegmentRead {
            id,
            positions: chunks.to_vec(),
            started_at: now,
            earlier_bytes: client.duplicates.received_bytes,
            expected_chunks: vec![None; chunks.len()],
        });
        id
    }

    fn cancel_read(&mut self, read: ReadId) {
        self.client.reader.cancel_read(read);
        self.remove_read(read, false);
    }

    fn abort_read(&mut self, now: Timestamp, read: ReadId) {
        self.client.reader.abort_read(now, read);
        self.remove_read(read, false);
    }

    fn get_progress(&self, read: ReadId) -> Option<ReadProgress> {
        self.client.reader.get_progress(read)
    }

    fn get_downlink_bit_s(&self) -> Option<f64> {
        self.client.reader.get_downlink_bit_s()
    }

    fn is_downlink_slow(&self) -> bool {
        self.client.reader.is_downlink_slow()
    }

    fn get_router_delay(&self, now: Timestamp) -> Duration {
        self.client.reader.get_router_delay(now)
    }

    fn is_router_busy(&self) -> bool {
        self.client.reader.is_router_busy()
    }

    fn get_rtt(&self) -> Duration {
        self.client.reader.get_rtt()
    }

    fn get_read_overhead_bytes(&self) -> u32 {
        self.client.reader.get_read_overhead_bytes()
    }
}
