//! Encoded packs, from their construction until tabs hold them.

use std::{io, ops::Range};

use blindcast_format::{BlockRange, EncodedPack, PackId, PackTree, Payload, Slice};
use bytes::Bytes;

/// Temporary storage for ciphertext.
pub trait Spool: Send + Sync {
    fn store(&self, bytes: Bytes) -> io::Result<Box<dyn SpooledBytes>>;
}

/// Stored bytes, which are freed on drop.
pub trait SpooledBytes: Send + Sync {
    fn read(&self, range: Range<u32>) -> io::Result<Bytes>;
}

/// Keeps packs in memory, which suits simulations and small titles.
pub struct MemorySpool;

impl Spool for MemorySpool {
    fn store(&self, bytes: Bytes) -> io::Result<Box<dyn SpooledBytes>> {
        Ok(Box::new(bytes))
    }
}

impl SpooledBytes for Bytes {
    fn read(&self, range: Range<u32>) -> io::Result<Bytes> {
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

pub struct SpooledPack {
    pub(crate) id: PackId,
    pub(crate) length: u32,
    tree: PackTree,
    bytes: Box<dyn SpooledBytes>,
}

impl SpooledPack {
    pub(crate) fn store(spool: &dyn Spool, pack: &EncodedPack) -> io::Result<Self> {
        let (tree, bytes) = (PackTree::build(&pack.bytes), spool.store(pack.bytes.clone())?);
        Ok(Self { id: pack.id, length: pack.bytes.len() as u32, tree, bytes })
    }

    /// `blocks` must be a part of the pack.
    pub fn read_slice(&self, blocks: BlockRange) -> io::Result<Slice> {
        let bytes = self.bytes.read(blocks.to_byte_range(self.length))?;
        Ok(self.tree.create_slice(blocks, Payload::Bytes(bytes)))
    }
}
