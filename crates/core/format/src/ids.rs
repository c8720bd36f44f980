//! Identifiers. Hashes are hexadecimal in human-readable encodings and raw bytes in binary ones.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BLOCK_LENGTH, BlockRange};

#[derive(Debug, thiserror::Error)]
#[error("invalid {type_name} {text:?}: expected {digit_count} hexadecimal digits")]
pub struct ParseIdError {
    type_name: &'static str,
    text: String,
    digit_count: usize,
}

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({})", stringify!($name), hex::encode(&self.0[..4]))
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| ParseIdError {
                    type_name: stringify!($name),
                    text: text.to_owned(),
                    digit_count: 2 * $length,
                })?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_id!(
    /// BLAKE3 hash of a chunk's authenticated ciphertext.
    ChunkId, 32
);
define_id!(
    /// BLAKE3 hash of a whole pack. Tabs serve a pack only to readers that name this ID.
    PackId, 32
);
define_id!(
    /// Keyed hash of a title's first source file.
    TitleId, 16
);
define_id!(
    /// Root of a revision's Merkle tree, and the revision's identifier.
    MerkleRoot, 32
);
define_id!(
    /// Hash of the public key of a tab, archive node, viewer or uploader.
    PeerId, 16
);
define_id!(
    /// Random value chosen at bootstrap. Pack serials are meaningful only within one cluster.
    ClusterId, 16
);
define_id!(
    /// Permanent name of a rental, by which its storefront revokes every ticket that covers it.
    RentalId, 16
);
define_id!(
    /// Ed25519 verifying key.
    PublicKey, 32
);

/// Number that the catalog assigns to a pack at reservation and never reuses.
///
/// A re-uploaded pack has a new serial, so a late deletion of the old one cannot affect it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackSerial(pub u64);

/// Position of a track in a revision's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TrackIndex(pub u16);

/// Position of a segment in its track, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentIndex(pub u32);

/// Everything that is required to request a pack and to verify any block range of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackRef {
    pub serial: PackSerial,
    pub id: PackId,
    /// Length of the whole pack in bytes.
    pub length: u32,
}

impl PackRef {
    pub fn get_all_blocks(&self) -> BlockRange {
        BlockRange { start: 0, end: self.length.div_ceil(BLOCK_LENGTH) }
    }
}
