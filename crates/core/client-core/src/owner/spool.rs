//! Encoded packs, from their construction until tabs hold them.

use std::{io, ops::Range};

use blindcast_format::{BlockRange, PackId, PackTree, PackTreeBuilder, Payload, Slice};
use bytes::Bytes;

/// Blocks that are hashed and added to the parity together, while they are in the CPU's cache.
const PART_BLOCK_COUNT: u32 = 16;

/// Temporary storage for ciphertext.
pub trait Spool: Send + Sync {
    fn allocate(&self, length: u32) -> io::Result<Box<dyn SpooledBytes>>;
}

/// Stored bytes, which are freed on drop. Every byte is written before it is read.
pub trait SpooledBytes: Send + Sync {
    fn get_length(&self) -> u32;
    fn write(&mut self, offset: u32, bytes: &[u8]) -> io::Result<()>;
    fn read(&self, range: Range<u32>) -> io::Result<Bytes>;
}

/// Keeps packs in memory, which suits simulations and small titles.
pub struct MemorySpool;

impl Spool for MemorySpool {
    fn allocate(&self, length: u32) -> io::Result<Box<dyn SpooledBytes>> {
        Ok(Box::new(vec![0; length as usize]))
    }
}

impl SpooledBytes for Vec<u8> {
    fn get_length(&self) -> u32 {
        self.len() as u32
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> io::Result<()> {
        self[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn read(&self, range: Range<u32>) -> io::Result<Bytes> {
        Ok(Bytes::copy_from_slice(&self[range.start as usize..range.end as usize]))
    }
}

pub struct SpooledPack {
    pub(crate) id: PackId,
    pub(crate) length: u32,
    tree: PackTree,
    bytes: Box<dyn SpooledBytes>,
}

impl SpooledPack {
    /// Computes the ID and the tree of the encoded pack in `bytes`. `visit_part` gets each part of
    /// it with its offset.
    pub(crate) fn hash_bytes(
        bytes: Box<dyn SpooledBytes>,
        mut visit_part: impl FnMut(u32, &[u8]),
    ) -> io::Result<Self> {
        let length = bytes.get_length();
        let mut builder = PackTreeBuilder::new(length);
        for blocks in BlockRange::cover(0..length).split(PART_BLOCK_COUNT) {
            let range = blocks.to_byte_range(length);
            let part = bytes.read(range.clone())?;
            builder.add_blocks(blocks, &part);
            visit_part(range.start, &part);
        }
        let (id, tree) = builder.finish();
        Ok(Self { id, length, tree, bytes })
    }

    /// `blocks` must be a part of the pack.
    pub fn read_slice(&self, blocks: BlockRange) -> io::Result<Slice> {
        let bytes = self.bytes.read(blocks.to_byte_range(self.length))?;
        Ok(self.tree.create_slice(blocks, Payload::Bytes(bytes)))
    }
}
