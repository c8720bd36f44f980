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

/// Hashes a file block by block.
pub struct InputHasher {
    hasher: SourceHasher,
    length: u64,
    block_hashes: Vec<blake3::Hash>,
}

/// Identifies a file's content, and proves that a block which is read later is a part of it.
pub struct HashedInput {
    pub digest: SourceDigest,
    pub length: u64,
    block_hashes: Vec<blake3::Hash>,
}

impl InputHasher {
    pub fn new(owner: &RootSecret, kind: InputKind) -> Self {
        let mut hasher = owner.create_source_hasher();
        hasher.update(match kind {
            InputKind::Film => b"film",
            InputKind::Raw => b"raw\0",
            InputKind::Subtitles => b"subt",
            InputKind::Audio => b"audi",
        });
        Self { hasher, length: 0, block_hashes: Vec::new() }
    }

    /// Returns the result after the last block, which is the first one shorter than `BLOCK_LENGTH`.
    pub fn add_block(&mut self, block: &[u8]) -> Option<HashedInput> {
        self.length += block.len() as u64;
        self.hasher.update(block);
        self.block_hashes.push(blake3::hash(block));
        (block.len() < BLOCK_LENGTH as usize).then(|| HashedInput {
            digest: self.hasher.finish(),
            length: self.length,
            block_hashes: std::mem::take(&mut self.block_hashes),
        })
    }
}

impl HashedInput {
    /// Returns the length of each block. An empty file has one.
    pub fn list_block_lengths(&self) -> impl Iterator<Item = u32> {
        let indices = 0..self.length.div_ceil(BLOCK_LENGTH).max(1);
        indices.map(|index| BLOCK_LENGTH.min(self.length - index * BLOCK_LENGTH) as u32)
    }

    pub fn has_block(&self, index: usize, block: &[u8]) -> bool {
        self.block_hashes.get(index) == Some(&blake3::hash(block))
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
