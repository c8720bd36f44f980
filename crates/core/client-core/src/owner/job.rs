//! Work that blocks or needs much CPU time. A driver runs it on any thread, or inline.

use std::{
    fmt, io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use blindcast_format::{
    BlockRange, ChunkId, ParityCode, ParityEncoder, Slice, encode_pack_header,
    get_pack_header_length,
};
use blindcast_transfer::ReadToken;

use crate::owner::{Spool, SpooledBytes, SpooledPack, source::EncryptedSource};

/// The parity encoders of one stripe, which the jobs of its data packs share.
#[derive(Default)]
pub(crate) struct SharedEncoders(Vec<Mutex<Option<ParityEncoder>>>);

impl SharedEncoders {
    pub(crate) fn new(code: ParityCode, pack_length: u32) -> Self {
        let create_encoder = |index| Mutex::new(Some(ParityEncoder::new(code, index, pack_length)));
        Self((0..code.parity_count).map(create_encoder).collect())
    }

    fn lock_encoder(&self, index: usize) -> MutexGuard<'_, Option<ParityEncoder>> {
        self.0[index].lock().expect("no job panics while it encodes parity")
    }

    fn add_row_part(&self, row: usize, offset: u32, bytes: &[u8]) {
        // Concurrent rows start at different encoders, so they rarely wait for each other.
        for index in (0..self.0.len()).map(|offset| (row + offset) % self.0.len()) {
            // A finished encoder is a local one that does not cover this row.
            if let Some(encoder) = self.lock_encoder(index).as_mut() {
                encoder.add_row_part(row, offset as usize, bytes);
            }
        }
    }
}

pub(crate) enum PackContent {
    Data { source: Arc<EncryptedSource>, leaf_indices: Vec<usize>, row: usize },
    Parity { index: usize },
}

pub(crate) enum Task {
    HashChunks {
        source: Arc<EncryptedSource>,
        leaf_indices: Range<usize>,
    },
    BuildPack {
        slot: usize,
        content: PackContent,
        encoders: Arc<SharedEncoders>,
        spool: Arc<dyn Spool>,
    },
    ReadSlice {
        token: ReadToken,
        pack: Arc<SpooledPack>,
        blocks: BlockRange,
    },
}

pub(crate) enum TaskOutput {
    ChunkIds { first_leaf_index: usize, chunk_ids: Vec<ChunkId> },
    Pack { slot: usize, pack: SpooledPack, chunk_ids: Vec<ChunkId> },
    Slice { token: ReadToken, slice: Slice },
}

/// Pass the result of [`Job::run`] to [`crate::owner::Uploader::complete_job`].
pub struct Job {
    pub(crate) attempt: u32,
    pub(crate) task: Task,
}

pub struct JobResult {
    pub(crate) attempt: u32,
    pub(crate) output: io::Result<TaskOutput>,
}

impl Job {
    /// Returns whether the job only reads a slice from the spool, which needs no other thread.
    pub fn is_short(&self) -> bool {
        matches!(self.task, Task::ReadSlice { .. })
    }

    pub fn run(self) -> JobResult {
        JobResult { attempt: self.attempt, output: self.task.run() }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").field("attempt", &self.attempt).finish_non_exhaustive()
    }
}

impl Task {
    fn run(self) -> io::Result<TaskOutput> {
        match self {
            Self::HashChunks { source, leaf_indices } => {
                let first_leaf_index = leaf_indices.start;
                let mut buffer = Vec::new();
                let hash_chunk = |leaf_index| source.read_chunk(leaf_index, &mut buffer);
                let chunk_ids = leaf_indices.map(hash_chunk).collect::<io::Result<_>>()?;
                Ok(TaskOutput::ChunkIds { first_leaf_index, chunk_ids })
            }
            Self::BuildPack { slot, content, encoders, spool } => {
                let (pack, chunk_ids) = match content {
                    PackContent::Data { source, leaf_indices, row } => {
                        let (bytes, chunk_ids) = write_data_pack(&*spool, &source, &leaf_indices)?;
                        let add_part =
                            |offset, part: &[u8]| encoders.add_row_part(row, offset, part);
                        (SpooledPack::hash_bytes(bytes, add_part)?, chunk_ids)
                    }
                    PackContent::Parity { index } => {
                        let encoder = encoders.lock_encoder(index).take();
                        let encoded = encoder.expect("each parity pack is built once").finish();
                        let mut bytes = spool.allocate(encoded.bytes.len() as u32)?;
                        bytes.write(0, &encoded.bytes)?;
                        (SpooledPack::hash_bytes(bytes, |_, _| ())?, encoded.chunk_ids)
                    }
                };
                Ok(TaskOutput::Pack { slot, pack, chunk_ids })
            }
            Self::ReadSlice { token, pack, blocks } => {
                Ok(TaskOutput::Slice { token, slice: pack.read_slice(blocks)? })
            }
        }
    }
}

/// Encrypts the chunks into the spool one at a time, so that no job holds a pack in memory.
fn write_data_pack(
    spool: &dyn Spool,
    source: &EncryptedSource,
    leaf_indices: &[usize],
) -> io::Result<(Box<dyn SpooledBytes>, Vec<ChunkId>)> {
    let lengths = leaf_indices.iter().map(|index| source.get_length(*index));
    let mut offset = get_pack_header_length(leaf_indices.len());
    let mut bytes = spool.allocate(offset + lengths.clone().sum::<u32>())?;
    let (mut chunk, mut chunk_ids) = (Vec::new(), Vec::new());
    for &leaf_index in leaf_indices {
        chunk_ids.push(source.read_chunk(leaf_index, &mut chunk)?);
        bytes.write(offset, &chunk)?;
        offset += chunk.len() as u32;
    }
    bytes.write(0, &encode_pack_header(&chunk_ids, lengths))?;
    Ok((bytes, chunk_ids))
}
