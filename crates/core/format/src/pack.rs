//! The pack encoding.
//!
//! A pack is a magic number with the version, a chunk count, one ID and length per chunk, and then
//! the chunks. Integers are 32 bits, little endian.

use std::ops::Range;

use bytes::Bytes;

use crate::{ChunkId, ChunkIdMismatch, PackId, PackRef, Payload};

/// Bytes per pack, which a tab must be able to hold in memory.
pub const MAX_PACK_LENGTH: u32 = 64 << 20;

const MAGIC: &[u8; 4] = b"BCP\x01";
const PREFIX_LENGTH: usize = MAGIC.len() + 4;
const ENTRY_LENGTH: usize = 32 + 4;

/// Returns the offset of the first chunk in a pack of `chunk_count` chunks.
pub const fn get_pack_header_length(chunk_count: usize) -> u32 {
    (PREFIX_LENGTH + ENTRY_LENGTH * chunk_count) as u32
}

/// Returns the bytes that precede the first chunk.
pub fn encode_pack_header(chunk_ids: &[ChunkId], lengths: impl Iterator<Item = u32>) -> Vec<u8> {
    let mut header = [*MAGIC, (chunk_ids.len() as u32).to_le_bytes()].concat();
    for (chunk_id, length) in chunk_ids.iter().zip(lengths) {
        header.extend(chunk_id.0);
        header.extend(length.to_le_bytes());
    }
    header
}

/// A pack under construction. The caller writes each chunk in place.
pub struct PackBuilder {
    bytes: Vec<u8>,
    chunks: Vec<Range<usize>>,
}

impl PackBuilder {
    /// Allocates a pack whose chunks have `chunk_lengths` and contain zeros.
    pub fn new(chunk_lengths: impl ExactSizeIterator<Item = u32>) -> Self {
        let mut end = get_pack_header_length(chunk_lengths.len()) as usize;
        let chunks = chunk_lengths
            .map(|length| {
                end += length as usize;
                end - length as usize..end
            })
            .collect();
        Self { bytes: vec![0; end], chunks }
    }

    pub fn get_chunk_mut(&mut self, index: usize) -> &mut [u8] {
        &mut self.bytes[self.chunks[index].clone()]
    }

    /// Computes the chunk IDs and the pack ID.
    pub fn finish(mut self) -> EncodedPack {
        let chunk_ids: Vec<_> = (self.chunks.iter())
            .map(|range| ChunkId::compute(&self.bytes[range.clone()]))
            .collect();
        let header =
            encode_pack_header(&chunk_ids, self.chunks.iter().map(|range| range.len() as u32));
        self.bytes[..header.len()].copy_from_slice(&header);
        let id = PackId(blake3::hash(&self.bytes).into());
        EncodedPack { id, bytes: self.bytes.into(), chunk_ids }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedPack {
    pub id: PackId,
    pub bytes: Bytes,
    pub chunk_ids: Vec<ChunkId>,
}

/// Encodes `chunks` as one pack.
pub fn encode_pack(chunks: &[impl AsRef<[u8]>]) -> EncodedPack {
    let mut builder = PackBuilder::new(chunks.iter().map(|chunk| chunk.as_ref().len() as u32));
    for (index, chunk) in chunks.iter().enumerate() {
        builder.get_chunk_mut(index).copy_from_slice(chunk.as_ref());
    }
    builder.finish()
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackEntry {
    pub chunk_id: ChunkId,
    /// Byte offsets of the chunk in the pack.
    pub bytes: Range<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PackError {
    #[error("pack length mismatch: expected {expected} bytes, actual {actual}")]
    LengthMismatch { expected: u64, actual: u64 },
    #[error("pack ID mismatch: expected {expected}, actual {actual}")]
    IdMismatch { expected: PackId, actual: PackId },
    #[error("pack header is truncated, empty or of an unsupported version")]
    InvalidHeader,
    #[error(transparent)]
    Chunk(#[from] ChunkIdMismatch),
}

/// Decodes the header of a pack of `pack_length` bytes that starts with `prefix`.
pub fn decode_pack_header(prefix: &[u8], pack_length: u32) -> Result<Vec<PackEntry>, PackError> {
    let (count, remainder) = (prefix.strip_prefix(MAGIC))
        .and_then(|remainder| remainder.split_first_chunk())
        .ok_or(PackError::InvalidHeader)?;
    let encoded_entries = (remainder.as_chunks::<ENTRY_LENGTH>().0)
        .get(..u32::from_le_bytes(*count) as usize)
        .filter(|entries| !entries.is_empty())
        .ok_or(PackError::InvalidHeader)?;
    let mut end = u64::from(get_pack_header_length(encoded_entries.len()));
    let mut entries = Vec::with_capacity(encoded_entries.len());
    for [chunk_id @ .., byte_0, byte_1, byte_2, byte_3] in encoded_entries {
        let start = end;
        end += u64::from(u32::from_le_bytes([*byte_0, *byte_1, *byte_2, *byte_3]));
        entries.push(PackEntry { chunk_id: ChunkId(*chunk_id), bytes: start as u32..end as u32 });
    }
    if end != u64::from(pack_length) {
        return Err(PackError::LengthMismatch { expected: end, actual: pack_length.into() });
    }
    Ok(entries)
}

/// Recomputes the pack ID and every chunk ID of `payload`.
pub fn verify_pack(pack: &PackRef, payload: &Payload) -> Result<(), PackError> {
    let (expected, actual) = (u64::from(pack.length), payload.len() as u64);
    if expected != actual {
        return Err(PackError::LengthMismatch { expected, actual });
    }
    if payload.read_virtual_pack(&pack.id, 0..pack.length).as_ref() == Some(payload) {
        return Ok(());
    }
    let actual = PackId(payload.compute_hash());
    let Some(bytes) = payload.as_bytes().filter(|_| actual == pack.id) else {
        return Err(PackError::IdMismatch { expected: pack.id, actual });
    };
    for PackEntry { chunk_id: expected, bytes: range } in decode_pack_header(bytes, pack.length)? {
        let actual = ChunkId::compute(&bytes[range.start as usize..range.end as usize]);
        if expected != actual {
            return Err(ChunkIdMismatch { expected, actual }.into());
        }
    }
    Ok(())
}
