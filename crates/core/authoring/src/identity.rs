//! The digests of input files, and the fingerprints of the revisions that are made from them.

use std::collections::BTreeSet;

use blindcast_format::{Fingerprint, TitleId};
use blindcast_keys::{RootSecret, SourceDigest, SourceHasher};
use serde::Serialize;

/// Bytes of a raw file's segment. Another length would prevent deduplication against saved revisions.
pub const BLOCK_LENGTH: u64 = 1 << 20;

/// The digest covers it, so a master and the film that is packaged from it are two titles.
#[derive(Clone, Copy)]
pub enum InputKind {
    Film,
    Raw,
    Subtitles,
    Audio,
}

/// The hash of one block, which is also a node of the digest's BLAKE3 tree.
///
/// The kind's 4 bytes precede the file, so a subtree ends 4 bytes before its block does.
#[derive(PartialEq)]
struct BlockHash {
    subtree: [u8; 32],
    /// The bytes of the block that are in the next subtree, padded with zeros.
    remainder: [u8; 4],
}

/// Hashes a file block by block.
pub struct InputHasher(Option<HashedInput>);

/// Identifies a file's content, and proves that a block which is read later is a part of it.
pub struct HashedInput {
    pub digest: SourceDigest,
    pub length: u64,
    hasher: SourceHasher,
    domain: [u8; 4],
    block_hashes: Vec<BlockHash>,
}

impl InputHasher {
    pub fn new(owner: &RootSecret, kind: InputKind) -> Self {
        let domain = *match kind {
            InputKind::Film => b"film",
            InputKind::Raw => b"raw\0",
            InputKind::Subtitles => b"subt",
            InputKind::Audio => b"audi",
        };
        let (hasher, digest) = (owner.create_source_hasher(), SourceDigest([0; 32]));
        Self(Some(HashedInput { digest, length: 0, hasher, domain, block_hashes: Vec::new() }))
    }

    /// Returns the result after the last block, which is the first one shorter than `BLOCK_LENGTH`.
    pub fn add_block(&mut self, block: &[u8]) -> Option<HashedInput> {
        let input = self.0.as_mut()?;
        input.length += block.len() as u64;
        input.block_hashes.push(input.hash_block(input.block_hashes.len(), block));
        let mut input = self.0.take_if(|_| block.len() < BLOCK_LENGTH as usize)?;
        let mut subtrees: Vec<_> = input.block_hashes.iter().map(|hash| hash.subtree).collect();
        if let (_, remainder @ [_, ..]) = split_block(block) {
            subtrees.push(
                input.hasher.hash_subtree(subtrees.len() as u64 * BLOCK_LENGTH, &[remainder]),
            );
        }
        input.digest = match subtrees.len() {
            1 => input.hasher.update(&input.domain).update(block).finish(),
            _ => input.hasher.merge_subtrees(subtrees),
        };
        Some(input)
    }
}

/// Returns the bytes of `block` in its own subtree, and those in the next.
fn split_block(block: &[u8]) -> (&[u8], &[u8]) {
    block.split_at(block.len().min(BLOCK_LENGTH as usize - 4))
}

impl HashedInput {
    /// Returns the length of each block. An empty file has one.
    pub fn list_block_lengths(&self) -> impl Iterator<Item = u32> {
        let indices = 0..self.length.div_ceil(BLOCK_LENGTH).max(1);
        indices.map(|index| BLOCK_LENGTH.min(self.length - index * BLOCK_LENGTH) as u32)
    }

    pub fn has_block(&self, index: usize, block: &[u8]) -> bool {
        self.block_hashes.get(index).is_some_and(|hash| *hash == self.hash_block(index, block))
    }

    fn hash_block(&self, index: usize, block: &[u8]) -> BlockHash {
        let prefix = self.block_hashes[..index].last().map_or(self.domain, |hash| hash.remainder);
        let ((body, suffix), mut remainder) = (split_block(block), [0; 4]);
        remainder[..suffix.len()].copy_from_slice(suffix);
        BlockHash {
            subtree: self.hasher.hash_subtree(index as u64 * BLOCK_LENGTH, &[&prefix, body]),
            remainder,
        }
    }
}

/// The files of one upload.
pub struct UploadInputs<'a> {
    pub owner: &'a RootSecret,
    pub title_id: TitleId,
    pub digest: SourceDigest,
    /// The language and digest of each subtitle and audio file, in language order.
    pub track_digests: Vec<(&'a str, [u8; 32])>,
}

impl UploadInputs<'_> {
    pub fn compute_fingerprint(&self, settings: impl Serialize) -> Fingerprint {
        let content = postcard::to_vec(&(self.digest.0, &self.track_digests, settings));
        let content = content.expect("digests and settings have an encoding");
        self.owner.compute_fingerprint(self.title_id, &content)
    }

    /// Covers the content of the files and the explicit media options, but no name.
    pub fn compute_source_fingerprint(
        &self,
        settings: &str,
        removed_tracks: &[String],
    ) -> Fingerprint {
        self.compute_fingerprint((settings, BTreeSet::from_iter(removed_tracks)))
    }

    /// Version 1 fingerprints covered the renditions' sizes and an explicit name.
    pub fn list_version_1_fingerprints(
        &self,
        sizes: &BTreeSet<u32>,
        name: Option<&str>,
    ) -> Vec<Fingerprint> {
        [None, name].map(|name| self.compute_fingerprint((sizes, name))).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_hashes_merge_to_the_digest_and_cover_every_byte() {
        let (owner, block_length) = (RootSecret::from_bytes([1; 32]), BLOCK_LENGTH as usize);
        let content: Vec<_> = (0..6 * block_length).map(|index| (index % 251) as u8).collect();
        let near_ends = [1, 2, 5].map(|count| count * block_length - 5..count * block_length + 2);
        for length in near_ends.into_iter().flatten().chain([0, 1]) {
            let (file, mut hasher) =
                (&content[..length], InputHasher::new(&owner, InputKind::Film));
            let mut blocks = file.chunks(block_length).chain([&[][..]]);
            let input = blocks.find_map(|block| hasher.add_block(block)).unwrap();
            assert_eq!(
                input.digest,
                owner.create_source_hasher().update(b"film").update(file).finish()
            );
            for (index, block) in file.chunks(block_length).enumerate() {
                assert!(input.has_block(index, block));
                for offset in [0, block.len() - 1] {
                    let mut changed = block.to_vec();
                    changed[offset] ^= 1;
                    assert!(!input.has_block(index, &changed));
                }
            }
        }
    }
}
