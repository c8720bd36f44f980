//! The signed revision header: everything that a viewer needs to verify leaves and derive keys.
//!
//! The header contains the root of the leaf tree, and its own hash is the revision's Merkle root.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Leaf, MerkleRoot, Proof, PublicKey, RevisionDescription, SegmentIndex, Signable,
    SignatureError, Signed, TitleId, TrackHeader, TrackIndex, VerifiedLeaf, merkle,
};

/// Leaves per revision: 1 TiB of raw data, or days of a film with many tracks.
pub const MAX_LEAF_COUNT: u32 = 1 << 20;
pub const MAX_TRACK_COUNT: usize = 256;
/// Bytes of an encoded header. A feature film needs about 20,000.
pub const MAX_HEADER_LENGTH: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionHeader {
    pub owner: PublicKey,
    pub description: RevisionDescription,
    /// Root of the tree over all leaves, ordered by track and then by segment.
    pub leaf_root: [u8; 32],
}

impl Signable for RevisionHeader {
    const DOMAIN: &'static str = "blindcast v1 revision header";
}

pub type SignedHeader = Signed<RevisionHeader>;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("revision header of owner {owner:?} is signed by {signer:?}")]
    SignerMismatch { owner: PublicKey, signer: PublicKey },
    #[error("Merkle root mismatch: expected {expected}, actual {actual}")]
    RootMismatch { expected: MerkleRoot, actual: MerkleRoot },
    #[error("revision has {0} tracks: expected 1 to {MAX_TRACK_COUNT}")]
    TrackCount(usize),
    #[error("revision has {0} chunks: expected 1 to {MAX_LEAF_COUNT}")]
    LeafCount(u64),
    #[error("revision header has {0} bytes: expected at most {MAX_HEADER_LENGTH}")]
    Length(usize),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("leaf position mismatch: expected {expected:?}, actual {actual:?}")]
    PositionMismatch { expected: (TrackIndex, SegmentIndex), actual: (TrackIndex, SegmentIndex) },
    #[error("the revision has no {segment:?} in {track:?}")]
    OutOfRange { track: TrackIndex, segment: SegmentIndex },
    #[error("the proof of {segment:?} in {track:?} does not hash to the Merkle root")]
    HashMismatch { track: TrackIndex, segment: SegmentIndex },
}

/// A header that is within the limits and signed by its owner. Clones share the content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeader(Arc<HeaderState>);

#[derive(Debug, PartialEq, Eq)]
struct HeaderState {
    signed: SignedHeader,
    root: MerkleRoot,
    length: usize,
    /// Index of each track's first leaf, then the leaf count.
    track_offsets: Vec<u32>,
}

impl VerifiedHeader {
    /// Verifies that `signed` is the header of the revision `expected`.
    pub fn verify(signed: SignedHeader, expected: MerkleRoot) -> Result<Self, HeaderError> {
        let header = Self::verify_signature(signed)?;
        match header.get_root() {
            actual if actual == expected => Ok(header),
            actual => Err(HeaderError::RootMismatch { expected, actual }),
        }
    }

    /// Verifies the limits and the signature. The caller decides whether to trust the owner.
    pub fn verify_signature(signed: SignedHeader) -> Result<Self, HeaderError> {
        let header = signed.verify()?;
        if header.owner != signed.get_signer() {
            let (owner, signer) = (header.owner, signed.get_signer());
            return Err(HeaderError::SignerMismatch { owner, signer });
        }
        let tracks = &header.description.tracks;
        if !(1..=MAX_TRACK_COUNT).contains(&tracks.len()) {
            return Err(HeaderError::TrackCount(tracks.len()));
        }
        let leaf_count = tracks.iter().map(|track| u64::from(track.get_segment_count())).sum();
        if !(1..=u64::from(MAX_LEAF_COUNT)).contains(&leaf_count) {
            return Err(HeaderError::LeafCount(leaf_count));
        }
        let encoding = postcard::to_vec(header).expect("a header has an encoding");
        if encoding.len() > MAX_HEADER_LENGTH {
            return Err(HeaderError::Length(encoding.len()));
        }
        let root = MerkleRoot(blake3::derive_key(RevisionHeader::DOMAIN, &encoding));
        let track_offsets = list_track_offsets(tracks);
        Ok(Self(Arc::new(HeaderState { signed, root, length: encoding.len(), track_offsets })))
    }

    pub fn get_signed(&self) -> &SignedHeader {
        &self.0.signed
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.0.root
    }

    /// Returns the bytes of the encoding, without the signature.
    pub fn get_length(&self) -> usize {
        self.0.length
    }

    pub fn get_owner(&self) -> PublicKey {
        self.0.signed.get_signer()
    }

    pub fn get_description(&self) -> &RevisionDescription {
        &self.0.signed.get_unverified().description
    }

    pub fn get_title_id(&self) -> TitleId {
        self.get_description().title_id
    }

    pub fn get_tracks(&self) -> &[TrackHeader] {
        &self.get_description().tracks
    }

    pub fn get_track(&self, track: TrackIndex) -> Option<&TrackHeader> {
        self.get_tracks().get(usize::from(track.0))
    }

    /// Returns the leaf indices of `track`, which are none for an unknown track.
    pub fn get_leaf_range(&self, track: TrackIndex) -> Range<usize> {
        match self.0.track_offsets.get(usize::from(track.0)..) {
            Some([start, end, ..]) => *start as usize..*end as usize,
            _ => 0..0,
        }
    }

    /// Returns 0 for an unknown track.
    pub fn get_segment_count(&self, track: TrackIndex) -> u32 {
        self.get_leaf_range(track).len() as u32
    }

    pub fn get_leaf_count(&self) -> usize {
        self.0.track_offsets.last().map_or(0, |count| *count as usize)
    }

    /// Returns the position of a leaf among all leaves of the revision.
    pub fn get_leaf_index(&self, track: TrackIndex, segment: SegmentIndex) -> Option<usize> {
        self.get_leaf_range(track).nth(segment.0 as usize)
    }

    /// Inverts [`Self::get_leaf_index`] for an index below the leaf count.
    pub fn get_position(&self, leaf_index: usize) -> (TrackIndex, SegmentIndex) {
        let offsets = &self.0.track_offsets;
        let track = offsets.partition_point(|offset| *offset as usize <= leaf_index) - 1;
        (TrackIndex(track as u16), SegmentIndex(leaf_index as u32 - offsets[track]))
    }

    /// Verifies that `leaf` is this revision's leaf for the requested `track` and `segment`.
    pub fn verify_leaf(
        &self,
        track: TrackIndex,
        segment: SegmentIndex,
        leaf: Leaf,
        proof: &Proof,
    ) -> Result<VerifiedLeaf, ProofError> {
        let (expected, actual) = ((track, segment), (leaf.track, leaf.segment));
        if expected != actual {
            return Err(ProofError::PositionMismatch { expected, actual });
        }
        let index =
            self.get_leaf_index(track, segment).ok_or(ProofError::OutOfRange { track, segment })?;
        let root = merkle::fold_proof(leaf.compute_hash(), index, self.get_leaf_count(), proof);
        if root != Some(self.0.signed.get_unverified().leaf_root) {
            return Err(ProofError::HashMismatch { track, segment });
        }
        Ok(VerifiedLeaf::new(leaf))
    }
}

fn list_track_offsets(tracks: &[TrackHeader]) -> Vec<u32> {
    let ends = tracks.iter().scan(0, |end, track| {
        *end += track.get_segment_count();
        Some(*end)
    });
    [0].into_iter().chain(ends).collect()
}
