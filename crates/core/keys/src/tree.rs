//! The keys below a title key. Each is one domain-separated derivation from its parent.

use std::ops::Range;

use blindcast_format::SegmentIndex;
use serde::{Deserialize, Serialize};

use crate::{DecryptError, cipher, secret::Secret};

macro_rules! define_key {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name(pub(crate) Secret);

        impl $name {
            /// Returns the key material, for test vectors and leak checks.
            pub fn expose_bytes(&self) -> &[u8; 32] {
                &self.0.0
            }
        }
    };
}

macro_rules! implement_encryption {
    ($name:ident, $associated_data:literal) => {
        impl $name {
            pub fn encrypt(&self, plaintext: &[u8]) -> Vec<u8> {
                cipher::encrypt(&self.0, $associated_data, plaintext)
            }

            pub fn decrypt(&self, ciphertext: &[u8]) -> Result<Vec<u8>, DecryptError> {
                cipher::decrypt(&self.0, $associated_data, ciphertext)
            }
        }
    };
}

define_key!(
    /// Opens every revision of one epoch of a title.
    TitleKey
);
define_key!(
    /// Opens names, chapter titles, languages and the timeline.
    MetadataKey
);
define_key!(
    /// Opens one track.
    TrackKey
);
define_key!(
    /// Opens the codec initialization data of one track.
    InitializationKey
);
define_key!(
    /// Opens one range of segments of one track.
    RangeKey
);
define_key!(
    /// Opens one segment of one track.
    ChunkKey
);
implement_encryption!(MetadataKey, b"metadata");
implement_encryption!(InitializationKey, b"initialization");

impl TitleKey {
    pub fn derive_metadata_key(&self) -> MetadataKey {
        MetadataKey(self.0.derive("blindcast v1 metadata key", &[]))
    }

    /// The key depends on the name alone, so adding a track changes no other track's chunks.
    pub fn derive_track_key(&self, track_name: &str) -> TrackKey {
        TrackKey(self.0.derive("blindcast v1 track key", &[track_name.as_bytes()]))
    }
}

impl TrackKey {
    pub fn derive_initialization_key(&self) -> InitializationKey {
        InitializationKey(self.0.derive("blindcast v1 initialization key", &[]))
    }

    pub fn derive_range_key(&self, segments: Range<u32>) -> RangeKey {
        let bounds = [segments.start, segments.end].map(u32::to_le_bytes);
        RangeKey(self.0.derive("blindcast v1 range key", &[bounds.as_flattened()]))
    }
}

impl RangeKey {
    pub fn derive_chunk_key(&self, segment: SegmentIndex) -> ChunkKey {
        ChunkKey(self.0.derive("blindcast v1 chunk key", &[&segment.0.to_le_bytes()]))
    }
}

impl ChunkKey {
    pub fn encrypt(&self, segment: SegmentIndex, plaintext: &[u8]) -> Vec<u8> {
        cipher::encrypt(&self.0, &segment.0.to_le_bytes(), plaintext)
    }

    /// `buffer` holds [`crate::CIPHERTEXT_OVERHEAD`] arbitrary bytes, then the plaintext.
    pub fn encrypt_in_place(&self, segment: SegmentIndex, buffer: &mut [u8]) {
        cipher::encrypt_in_place(&self.0, &segment.0.to_le_bytes(), buffer);
    }

    pub fn decrypt(
        &self,
        segment: SegmentIndex,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, DecryptError> {
        cipher::decrypt(&self.0, &segment.0.to_le_bytes(), ciphertext)
    }

    pub fn create_decryptor(
        &self,
        segment: SegmentIndex,
        ciphertext_length: usize,
        known: cipher::KnownPlaintext,
    ) -> cipher::PrefixDecryptor {
        let associated_data = segment.0.to_le_bytes().into();
        cipher::PrefixDecryptor::new(self.0.clone(), associated_data, ciphertext_length, known)
    }
}
