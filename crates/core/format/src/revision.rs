//! A manifest with the locations of its chunks, as the catalog stores it.
//!
//! Locations are outside the Merkle root: readers treat them as hints and verify what they receive.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    Leaf, MAX_LEAF_COUNT, MAX_PACK_LENGTH, Manifest, MerkleRoot, PackRef, PackSerial, Proof,
    Segment, SegmentIndex, Stripe, TrackIndex, VerifiedHeader, deserialize_until_invalid,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkLocation {
    /// Index in [`Revision::packs`].
    pub pack_index: u32,
    /// Byte offset of the chunk in the pack.
    pub offset: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub manifest: Manifest,
    /// The data packs that hold the revision's chunks, deduplicated ones included.
    pub packs: Vec<PackRef>,
    /// The location of each leaf, by leaf index.
    #[serde(deserialize_with = "deserialize_locations")]
    pub locations: Vec<ChunkLocation>,
    /// Stripes over the packs that this revision added to the title.
    #[serde(deserialize_with = "deserialize_stripes")]
    pub stripes: Vec<Stripe>,
}

fn deserialize_locations<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Vec<ChunkLocation>, D::Error> {
    deserialize_until_invalid(input, |locations| locations.len() > MAX_LEAF_COUNT as usize)
}

fn deserialize_stripes<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Stripe>, D::Error> {
    deserialize_until_invalid(input, |stripes: &[Stripe]| {
        stripes.last().is_some_and(|stripe| stripe.data.is_empty() || stripe.parity.is_empty())
    })
}

/// A router's answer about one chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatedChunk {
    pub leaf: Leaf,
    pub proof: Proof,
    pub pack: PackRef,
    /// Byte offset of the chunk in the pack.
    pub offset: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RevisionError {
    #[error("location count mismatch: expected {expected}, actual {actual}")]
    LocationCountMismatch { expected: usize, actual: usize },
    #[error("the location of leaf {0} is outside the revision's packs")]
    LocationOutOfRange(usize),
    #[error("{0:?} is listed twice, or its length is not in 1..={MAX_PACK_LENGTH}")]
    InvalidPack(PackSerial),
    #[error("stripe {0} has an invalid geometry, or a row that is not an unstriped data pack")]
    InvalidStripe(usize),
}

impl Revision {
    /// Bytes that each segment, and each mention of a pack, counts in [`Self::get_catalog_length`].
    pub const CATALOG_LENGTH_PER_ITEM: u64 = 64;

    pub fn get_header(&self) -> &VerifiedHeader {
        self.manifest.get_header()
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.manifest.get_root()
    }

    /// Returns the pack and the byte offset of a leaf.
    pub fn get_location(&self, leaf_index: usize) -> Option<(PackRef, u32)> {
        let location = self.locations.get(leaf_index)?;
        Some((*self.packs.get(location.pack_index as usize)?, location.offset))
    }

    pub fn locate(&self, track: TrackIndex, segment: SegmentIndex) -> Option<LocatedChunk> {
        let (pack, offset) =
            self.get_location(self.get_header().get_leaf_index(track, segment)?)?;
        let (leaf, proof) = self.manifest.prove(track, segment)?;
        Some(LocatedChunk { leaf, proof, pack, offset })
    }

    pub fn list_parity_packs(&self) -> impl Iterator<Item = &PackRef> {
        self.stripes.iter().flat_map(|stripe| &stripe.parity)
    }

    /// Returns the data packs, then the parity packs.
    pub fn list_all_packs(&self) -> impl Iterator<Item = &PackRef> {
        self.packs.iter().chain(self.list_parity_packs())
    }

    /// Returns the data packs that hold a leaf, then the parity over them, each with whether it is
    /// parity. A relocated revision also lists lost packs that it does not use.
    pub fn list_used_packs(&self) -> Vec<(PackRef, bool)> {
        let indices = BTreeSet::from_iter(self.locations.iter().map(|leaf| leaf.pack_index));
        let data: Vec<_> =
            indices.into_iter().filter_map(|index| self.packs.get(index as usize)).collect();
        let used = BTreeSet::from_iter(data.iter().copied());
        let stripes =
            self.stripes.iter().filter(|stripe| stripe.data.iter().all(|pack| used.contains(pack)));
        let parity = stripes.flat_map(|stripe| &stripe.parity).map(|pack| (*pack, true));
        data.into_iter().map(|pack| (*pack, false)).chain(parity).collect()
    }

    /// Returns an estimate of the bytes that the revision occupies in memory.
    pub fn get_memory_length(&self) -> usize {
        const TREE_LENGTH_PER_LEAF: usize = 8;
        let description = self.get_header().get_description();
        let track_lengths = description.tracks.iter().map(|track| {
            size_of_val(track) + track.initialization.len() + size_of_val(&*track.range_lengths)
        });
        let leaf_length = size_of::<Segment>() + size_of::<ChunkLocation>() + TREE_LENGTH_PER_LEAF;
        description.metadata.len()
            + track_lengths.sum::<usize>()
            + self.locations.len() * leaf_length
            + 2 * size_of_val(&*self.packs)
    }

    /// Returns the length that counts toward the catalog's limits. Unlike
    /// [`Self::get_memory_length`], it is the same in every build.
    pub fn get_catalog_length(&self) -> u64 {
        let stripe_pack_count = self.stripes.iter().flat_map(Stripe::list_packs).count();
        self.get_header_length()
            + (self.locations.len() + self.packs.len() + stripe_pack_count) as u64
                * Self::CATALOG_LENGTH_PER_ITEM
    }

    /// Returns the header's part of [`Self::get_catalog_length`].
    pub fn get_header_length(&self) -> u64 {
        let description = self.get_header().get_description();
        let track_lengths = (description.tracks.iter())
            .map(|track| track.initialization.len() + 4 * track.range_lengths.len());
        (description.metadata.len() + track_lengths.sum::<usize>()) as u64
    }

    /// Checks that every leaf lies in a pack and that the stripes are well formed.
    pub fn validate(&self) -> Result<(), RevisionError> {
        let segments = self.manifest.get_segments();
        let (expected, actual) = (segments.len(), self.locations.len());
        if expected != actual {
            return Err(RevisionError::LocationCountMismatch { expected, actual });
        }
        let mut serials = BTreeSet::new();
        for pack in self.list_all_packs() {
            if !serials.insert(pack.serial) || !(1..=MAX_PACK_LENGTH).contains(&pack.length) {
                return Err(RevisionError::InvalidPack(pack.serial));
            }
        }
        for (leaf_index, segment) in segments.iter().enumerate() {
            self.get_location(leaf_index)
                .filter(|(pack, offset)| offset.saturating_add(segment.length) <= pack.length)
                .ok_or(RevisionError::LocationOutOfRange(leaf_index))?;
        }
        let mut unstriped: BTreeSet<_> = self.packs.iter().collect();
        let invalid_stripe = self.stripes.iter().position(|stripe| {
            !stripe.is_well_formed() || !stripe.data.iter().all(|pack| unstriped.remove(pack))
        });
        invalid_stripe.map_or(Ok(()), |index| Err(RevisionError::InvalidStripe(index)))
    }
}
