//! A revision's header with all of its leaves.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    HeaderError, Leaf, MAX_CHUNK_LENGTH, MerkleRoot, Proof, RevisionDescription, RevisionHeader,
    Segment, SegmentIndex, SignedHeader, SigningKey, TrackIndex, VerifiedHeader, VerifiedLeaf,
    merkle::MerkleTree,
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("leaf count mismatch: expected {expected}, actual {actual}")]
    LeafCountMismatch { expected: usize, actual: usize },
    #[error("leaf {leaf_index} has {length} bytes: expected 1 to {MAX_CHUNK_LENGTH}")]
    ChunkLength { leaf_index: usize, length: u32 },
    #[error("the leaves do not hash to the signed root")]
    RootMismatch,
}

/// A verified manifest, about 52 bytes per leaf in memory.
///
/// Its encoding is the signed header and the segments. Decoding verifies both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    header: VerifiedHeader,
    segments: Vec<Segment>,
    tree: MerkleTree,
}

impl Manifest {
    /// Builds and signs the manifest of `segments`, which are ordered by track, then by index.
    pub fn sign(
        owner: &SigningKey,
        description: RevisionDescription,
        segments: Vec<Segment>,
    ) -> Result<Self, ManifestError> {
        let tree = build_tree(&description, &segments)?;
        let header = RevisionHeader {
            owner: owner.get_public_key(),
            description,
            leaf_root: tree.get_root(),
        };
        Ok(Self { header: VerifiedHeader::verify_signature(owner.sign(header))?, segments, tree })
    }

    /// Verifies the signature and the leaves. The caller decides whether to trust the owner.
    pub fn verify(header: SignedHeader, segments: Vec<Segment>) -> Result<Self, ManifestError> {
        let header = VerifiedHeader::verify_signature(header)?;
        let tree = build_tree(header.get_description(), &segments)?;
        if tree.get_root() != header.get_signed().get_unverified().leaf_root {
            return Err(ManifestError::RootMismatch);
        }
        Ok(Self { header, segments, tree })
    }

    pub fn get_header(&self) -> &VerifiedHeader {
        &self.header
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.header.get_root()
    }

    /// Returns all segments, by leaf index.
    pub fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    /// Returns no segments for an unknown track.
    pub fn get_track_segments(&self, track: TrackIndex) -> &[Segment] {
        &self.segments[self.header.get_leaf_range(track)]
    }

    /// Returns the last segment of `track` that starts at or before `time_ms`, or else its first.
    pub fn find_segment(&self, track: TrackIndex, time_ms: u32) -> Option<SegmentIndex> {
        let segments = self.get_track_segments(track);
        let count = segments.partition_point(|segment| segment.start_ms <= time_ms);
        (!segments.is_empty()).then_some(SegmentIndex(count.saturating_sub(1) as u32))
    }

    pub fn get_leaf(&self, track: TrackIndex, segment: SegmentIndex) -> Option<VerifiedLeaf> {
        let leaf_index = self.header.get_leaf_index(track, segment)?;
        Some(VerifiedLeaf::new(self.segments[leaf_index].to_leaf(track, segment)))
    }

    pub fn prove(&self, track: TrackIndex, segment: SegmentIndex) -> Option<(Leaf, Proof)> {
        let leaf_index = self.header.get_leaf_index(track, segment)?;
        let proof = self.tree.prove(leaf_index, |index| {
            let (track, segment) = self.header.get_position(index);
            self.segments[index].to_leaf(track, segment).compute_hash()
        });
        Some((self.segments[leaf_index].to_leaf(track, segment), proof))
    }
}

fn build_tree(
    description: &RevisionDescription,
    segments: &[Segment],
) -> Result<MerkleTree, ManifestError> {
    let counts = description.tracks.iter().map(|track| track.get_segment_count());
    let expected = counts.clone().fold(0, u32::saturating_add) as usize;
    if expected != segments.len() {
        return Err(ManifestError::LeafCountMismatch { expected, actual: segments.len() });
    }
    let is_invalid = |segment: &Segment| !(1..=MAX_CHUNK_LENGTH).contains(&segment.length);
    if let Some(leaf_index) = segments.iter().position(is_invalid) {
        return Err(ManifestError::ChunkLength { leaf_index, length: segments[leaf_index].length });
    }
    let positions: Vec<_> = counts
        .enumerate()
        .flat_map(|(track, count)| (0..count).map(move |segment| (track as u16, segment)))
        .collect();
    Ok(MerkleTree::build(segments.len(), |index| {
        let (track, segment) = positions[index];
        segments[index].to_leaf(TrackIndex(track), SegmentIndex(segment)).compute_hash()
    }))
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.header.get_signed(), &self.segments).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (header, segments) = Deserialize::deserialize(deserializer)?;
        Self::verify(header, segments).map_err(de::Error::custom)
    }
}
