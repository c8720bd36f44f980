//! Grants: the keys that open a part of one revision.

use std::{collections::BTreeMap, ops::Range};

use blindcast_format::{
    MAX_TICKET_RANGE_COUNT, SegmentIndex, SegmentRange, TrackHeader, TrackIndex, VerifiedChunk,
    VerifiedHeader,
};
use serde::{Deserialize, Serialize};

use crate::{ChunkKey, DecryptError, InitializationKey, MetadataKey, RangeKey, TitleKey, TrackKey};

/// What to grant of one track.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackSelection {
    pub track: TrackIndex,
    pub name: String,
    /// Indices of ranges (chapters) from 0, or `None` for the whole track.
    pub range_indices: Option<Vec<usize>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GrantError {
    #[error("the revision has no track {}", .0.0)]
    UnknownTrack(TrackIndex),
    #[error("range index {index} is out of bounds: track {name:?} has {count} ranges")]
    UnknownRange { name: String, index: usize, count: usize },
    #[error("the link does not grant track {}", .0.0)]
    TrackLocked(TrackIndex),
    #[error("the link does not grant segment {} of track {}", .1.0, .0.0)]
    SegmentLocked(TrackIndex, SegmentIndex),
    #[error(
        "the link would have {0} separate ranges, and routers accept {MAX_TICKET_RANGE_COUNT}: grant fewer tracks, or adjacent chapters"
    )]
    RangeCount(usize),
    #[error(transparent)]
    Decrypt(#[from] DecryptError),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum TrackGrant {
    Whole(TrackKey),
    /// Range keys by the bounds of their segments.
    Ranges(InitializationKey, BTreeMap<(u32, u32), RangeKey>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    metadata_key: MetadataKey,
    tracks: BTreeMap<TrackIndex, TrackGrant>,
}

impl Grant {
    /// Derives the keys for `selections`. Selections of one track add up.
    pub fn derive(
        title_key: &TitleKey,
        header: &VerifiedHeader,
        selections: &[TrackSelection],
    ) -> Result<Self, GrantError> {
        let metadata_key = title_key.derive_metadata_key();
        let mut grant = Self { metadata_key, tracks: BTreeMap::new() };
        for TrackSelection { track, name, range_indices } in selections {
            let track_header = get_track_header(header, *track)?;
            let track_key = title_key.derive_track_key(name);
            let initialization_key = track_key.derive_initialization_key();
            // Detects a name or title key that does not belong to this track.
            initialization_key.decrypt(&track_header.initialization)?;
            let Some(range_indices) = range_indices else {
                grant.add_track(*track, TrackGrant::Whole(track_key));
                continue;
            };
            let ranges: Vec<_> = track_header.list_ranges().collect();
            let mut range_keys = BTreeMap::new();
            for &index in range_indices {
                let range = ranges.get(index).ok_or_else(|| GrantError::UnknownRange {
                    name: name.clone(),
                    index,
                    count: ranges.len(),
                })?;
                range_keys
                    .insert((range.start, range.end), track_key.derive_range_key(range.clone()));
            }
            grant.add_track(*track, TrackGrant::Ranges(initialization_key, range_keys));
        }
        Ok(grant)
    }

    /// Adds the keys of `other`, which is a grant for the same revision.
    pub fn merge(&mut self, other: Self) {
        for (track, track_grant) in other.tracks {
            self.add_track(track, track_grant);
        }
    }

    fn add_track(&mut self, track: TrackIndex, addition: TrackGrant) {
        match (self.tracks.get_mut(&track), addition) {
            (Some(TrackGrant::Whole(_)), _) => {}
            (Some(TrackGrant::Ranges(_, keys)), TrackGrant::Ranges(_, added_keys)) => {
                keys.extend(added_keys);
            }
            (_, addition) => drop(self.tracks.insert(track, addition)),
        }
    }

    /// Returns whether the grant opens any part of `track`.
    pub fn has_track(&self, track: TrackIndex) -> bool {
        self.tracks.contains_key(&track)
    }

    pub fn allows(&self, track: TrackIndex, segment: SegmentIndex) -> bool {
        self.tracks.get(&track).is_some_and(|track_grant| match track_grant {
            TrackGrant::Whole(_) => true,
            TrackGrant::Ranges(_, keys) => {
                keys.keys().any(|(start, end)| (*start..*end).contains(&segment.0))
            }
        })
    }

    /// Returns the granted segments in order, with adjacent ranges merged.
    pub fn list_ranges(&self, header: &VerifiedHeader) -> Vec<SegmentRange> {
        let mut ranges: Vec<SegmentRange> = Vec::new();
        for (&track, track_grant) in &self.tracks {
            let bounds = match track_grant {
                TrackGrant::Whole(_) => vec![(0, header.get_segment_count(track))],
                TrackGrant::Ranges(_, keys) => keys.keys().copied().collect(),
            };
            for (start, end) in bounds.into_iter().filter(|(start, end)| start < end) {
                match ranges.last_mut() {
                    Some(last) if last.track == track && last.end == start => last.end = end,
                    _ => ranges.push(SegmentRange { track, start, end }),
                }
            }
        }
        ranges
    }

    pub fn decrypt_metadata(&self, header: &VerifiedHeader) -> Result<Vec<u8>, DecryptError> {
        self.metadata_key.decrypt(&header.get_description().metadata)
    }

    pub fn decrypt_initialization(
        &self,
        header: &VerifiedHeader,
        track: TrackIndex,
    ) -> Result<Vec<u8>, GrantError> {
        let key = match self.tracks.get(&track).ok_or(GrantError::TrackLocked(track))? {
            TrackGrant::Whole(track_key) => track_key.derive_initialization_key(),
            TrackGrant::Ranges(key, _) => key.clone(),
        };
        Ok(key.decrypt(&get_track_header(header, track)?.initialization)?)
    }

    pub fn derive_chunk_key(
        &self,
        header: &VerifiedHeader,
        track: TrackIndex,
        segment: SegmentIndex,
    ) -> Result<ChunkKey, GrantError> {
        let find_range_key = |range: Range<u32>| match self.tracks.get(&track)? {
            TrackGrant::Whole(track_key) => Some(track_key.derive_range_key(range)),
            TrackGrant::Ranges(_, keys) => keys.get(&(range.start, range.end)).cloned(),
        };
        let range_key = (get_track_header(header, track)?.find_range(segment))
            .and_then(find_range_key)
            .ok_or(GrantError::SegmentLocked(track, segment))?;
        Ok(range_key.derive_chunk_key(segment))
    }

    pub fn decrypt_chunk(
        &self,
        header: &VerifiedHeader,
        chunk: &VerifiedChunk,
    ) -> Result<Vec<u8>, GrantError> {
        let leaf = chunk.get_leaf();
        let ciphertext = chunk.get_payload().as_bytes().ok_or(DecryptError::Malformed)?;
        let key = self.derive_chunk_key(header, leaf.track, leaf.segment)?;
        Ok(key.decrypt(leaf.segment, ciphertext)?)
    }

    /// Returns the material of every key in the grant, for leak checks.
    pub fn expose_keys(&self) -> Vec<&[u8; 32]> {
        let mut keys = vec![self.metadata_key.expose_bytes()];
        for track_grant in self.tracks.values() {
            match track_grant {
                TrackGrant::Whole(track_key) => keys.push(track_key.expose_bytes()),
                TrackGrant::Ranges(initialization_key, range_keys) => {
                    keys.push(initialization_key.expose_bytes());
                    keys.extend(range_keys.values().map(RangeKey::expose_bytes));
                }
            }
        }
        keys
    }
}

fn get_track_header(
    header: &VerifiedHeader,
    track: TrackIndex,
) -> Result<&TrackHeader, GrantError> {
    header.get_track(track).ok_or(GrantError::UnknownTrack(track))
}
