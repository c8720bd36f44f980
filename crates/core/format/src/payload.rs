//! Ciphertext bytes, or a description of them in simulations.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PackId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Bytes(Bytes),
    /// Stands for `length` bytes at `offset` of the pack whose ID starts with `origin`.
    ///
    /// Only the simulator creates this variant. It has no encoding, so a peer cannot send it.
    #[serde(skip)]
    Modeled {
        origin: u64,
        offset: u32,
        length: u32,
    },
}

impl Payload {
    /// Describes `bytes` of the pack `pack_id` without content.
    pub fn model(pack_id: &PackId, bytes: Range<u32>) -> Self {
        let origin = pack_id.0.first_chunk().expect("a pack ID is longer than 8 bytes");
        let length = bytes.end - bytes.start;
        Self::Modeled { origin: u64::from_le_bytes(*origin), offset: bytes.start, length }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Modeled { length, .. } => *length as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the content, or `None` for a modeled payload.
    pub fn as_bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Bytes(bytes) => Some(bytes),
            Self::Modeled { .. } => None,
        }
    }

    /// Returns `range` of this payload without copying. Panics if `range` is out of bounds.
    pub fn slice(&self, range: Range<usize>) -> Self {
        assert!(range.end <= self.len(), "range {range:?} exceeds length {}", self.len());
        match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.slice(range)),
            Self::Modeled { origin, offset, .. } => Self::Modeled {
                origin: *origin,
                offset: offset + range.start as u32,
                length: range.len() as u32,
            },
        }
    }

    /// Joins adjacent parts of one pack.
    pub fn concatenate<'a>(parts: impl Iterator<Item = &'a Payload> + Clone) -> Self {
        let length: usize = parts.clone().map(Self::len).sum();
        match parts.clone().next() {
            Some(first) if first.len() == length => first.clone(),
            Some(&Self::Modeled { origin, offset, .. }) => {
                Self::Modeled { origin, offset, length: length as u32 }
            }
            _ => {
                let mut buffer = Vec::with_capacity(length);
                parts.filter_map(Self::as_bytes).for_each(|bytes| buffer.extend_from_slice(bytes));
                Self::Bytes(buffer.into())
            }
        }
    }

    /// Returns the BLAKE3 hash of the content, or of the description for a modeled payload.
    pub fn compute_hash(&self) -> [u8; 32] {
        match self {
            Self::Bytes(bytes) => blake3::hash(bytes).into(),
            Self::Modeled { origin, offset, length } => {
                let position = u64::from(*offset) << 32 | u64::from(*length);
                blake3::hash([origin.to_le_bytes(), position.to_le_bytes()].as_flattened()).into()
            }
        }
    }
}
