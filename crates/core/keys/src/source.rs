//! The keyed hash of a source file.

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use blindcast_format::TitleId;
use zeroize::Zeroizing;

use crate::secret::Secret;

/// Hashes a source file under an owner's key, as a stream or as subtrees of its BLAKE3 tree.
pub struct SourceHasher {
    key: Secret,
    stream: Zeroizing<blake3::Hasher>,
}

impl SourceHasher {
    pub(crate) fn new(key: Secret) -> Self {
        Self { stream: Zeroizing::new(blake3::Hasher::new_keyed(&key.0)), key }
    }

    pub fn update(&mut self, bytes: &[u8]) -> &mut Self {
        self.stream.update(bytes);
        self
    }

    pub fn finish(&self) -> SourceDigest {
        SourceDigest(self.stream.finalize().into())
    }

    /// Hashes the concatenated `parts`, which are a subtree that starts at byte `offset`.
    pub fn hash_subtree(&self, offset: u64, parts: &[&[u8]]) -> ChainingValue {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(&self.key.0));
        hasher.set_input_offset(offset);
        parts.iter().fold(&mut *hasher, |hasher, part| hasher.update(part)).finalize_non_root()
    }

    /// There are at least two `subtrees`, and all but the last have one length, a power of two.
    pub fn merge_subtrees(&self, mut subtrees: Vec<ChainingValue>) -> SourceDigest {
        let mode = Mode::KeyedHash(&self.key.0);
        while subtrees.len() > 2 {
            let (pairs, unpaired) = subtrees.as_chunks();
            let parents =
                pairs.iter().map(|[left, right]| merge_subtrees_non_root(left, right, mode));
            subtrees = parents.chain(unpaired.iter().copied()).collect();
        }
        SourceDigest(merge_subtrees_root(&subtrees[0], &subtrees[1], mode).into())
    }
}

/// Keyed hash of one source file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SourceDigest(pub [u8; 32]);

impl SourceDigest {
    /// Returns the ID of the title whose first source this is.
    pub fn to_title_id(&self) -> TitleId {
        TitleId(Secret(self.0).truncate())
    }
}
