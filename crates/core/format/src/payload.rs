//! Ciphertext bytes.

use std::{fmt::Debug, ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PackId;

/// Content that has no bytes in memory. Only the test kit implements this.
pub trait VirtualPayload: Debug + Send + Sync {
    fn get_length(&self) -> usize;
    /// Returns a value that is equal exactly for equal content.
    fn get_identity(&self) -> u128;
    /// Returns `range` of this content, which continues with the rest of its pack.
    fn select_range(&self, range: Range<usize>) -> Payload;
    /// Returns the correct content of `bytes` of any pack.
    fn read_pack(&self, pack_id: &PackId, bytes: Range<u32>) -> Payload;
}

impl PartialEq for dyn VirtualPayload {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for dyn VirtualPayload {}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Bytes(Bytes),
    /// It has no encoding, so a peer cannot send it.
    #[serde(skip)]
    Virtual(Arc<dyn VirtualPayload>),
}

impl Payload {
    /// Calls [`VirtualPayload::read_pack`], or returns `None` for real bytes.
    pub(crate) fn read_virtual_pack(&self, pack_id: &PackId, bytes: Range<u32>) -> Option<Self> {
        match self {
            Self::Bytes(_) => None,
            Self::Virtual(content) => Some(content.read_pack(pack_id, bytes)),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Virtual(content) => content.get_length(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the content, or `None` for a virtual payload.
    pub fn as_bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Bytes(bytes) => Some(bytes),
            Self::Virtual(_) => None,
        }
    }

    /// Returns `range` of this payload without copying. Panics if `range` is out of bounds.
    pub fn slice(&self, range: Range<usize>) -> Self {
        assert!(range.end <= self.len(), "range {range:?} exceeds length {}", self.len());
        match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.slice(range)),
            Self::Virtual(content) => content.select_range(range),
        }
    }

    /// Joins adjacent parts of one pack.
    pub fn concatenate<'a>(parts: impl Iterator<Item = &'a Payload> + Clone) -> Self {
        let length: usize = parts.clone().map(Self::len).sum();
        match parts.clone().next() {
            Some(first) if first.len() == length => first.clone(),
            Some(Self::Virtual(first)) => first.select_range(0..length),
            _ => {
                let mut buffer = Vec::with_capacity(length);
                parts.filter_map(Self::as_bytes).for_each(|bytes| buffer.extend_from_slice(bytes));
                Self::Bytes(buffer.into())
            }
        }
    }

    /// Returns the BLAKE3 hash of the content, or of the identity of a virtual payload.
    pub fn compute_hash(&self) -> [u8; 32] {
        match self {
            Self::Bytes(bytes) => blake3::hash(bytes).into(),
            Self::Virtual(content) => blake3::hash(&content.get_identity().to_le_bytes()).into(),
        }
    }
}
