//! The identity, cluster, usage and proofs files: preamble, value, then the BLAKE3 hash of both.

use std::collections::BTreeMap;

use blindcast_format::{ClusterId, PackSerial, SigningKey};
use blindcast_protocol::storage::PlacementProof;

use crate::Usage;
use crate::store::preamble::{FormatError, PREAMBLE_LENGTH, Tag, encode_preamble, strip_preamble};

/// Holds the seed of the store's signing key, so that identity and packs are deleted together.
pub const IDENTITY_NAME: &str = "identity";

/// Names the cluster that assigned the stored pack serials. It is flushed before the first pack.
pub const CLUSTER_NAME: &str = "cluster";

/// Holds a volunteer's [`Usage`]. It is rewritten in place, and its length is constant.
pub const USAGE_NAME: &str = "usage";

/// Holds the proofs that routers placed the packs. A store without it has the same packs.
pub const PROOFS_NAME: &str = "proofs";

/// Holds the nine integers of a [`Usage`], each of which takes at most 8 bytes.
const USAGE_LENGTH: usize = 80;

const USAGE_TAG: Tag = *b"BCUSAG";
const PROOFS_TAG: Tag = *b"BCPROF";
const IDENTITY_TAG: Tag = *b"BCIDEN";
const CLUSTER_TAG: Tag = *b"BCCLUS";

pub fn encode_identity(seed: &[u8; 32]) -> Vec<u8> {
    encode_value(&IDENTITY_TAG, seed)
}

pub fn decode_identity(bytes: &[u8]) -> Result<SigningKey, FormatError> {
    decode_value(&IDENTITY_TAG, bytes).map(SigningKey::from_seed)
}

pub fn encode_cluster(cluster: &ClusterId) -> Vec<u8> {
    encode_value(&CLUSTER_TAG, &cluster.0)
}

pub fn decode_cluster(bytes: &[u8]) -> Result<ClusterId, FormatError> {
    decode_value(&CLUSTER_TAG, bytes).map(|value| ClusterId(*value))
}

pub fn encode_usage(usage: &Usage) -> Vec<u8> {
    let mut value = [0; USAGE_LENGTH];
    postcard::to_slice(usage, &mut value).expect("USAGE_LENGTH holds nine values below 2^56");
    encode_value(&USAGE_TAG, &value)
}

pub fn decode_usage(bytes: &[u8]) -> Result<Usage, FormatError> {
    let value = decode_value::<USAGE_LENGTH>(&USAGE_TAG, bytes)?;
    postcard::from_bytes(value).map_err(|_| FormatError::ChecksumMismatch)
}

pub fn encode_proofs(proofs: &BTreeMap<PackSerial, PlacementProof>) -> Vec<u8> {
    let entries = proofs.iter().flat_map(|(serial, proof)| [serial.0.to_le_bytes(), proof.0]);
    encode_value(&PROOFS_TAG, Vec::from_iter(entries).as_flattened())
}

pub fn decode_proofs(bytes: &[u8]) -> Result<BTreeMap<PackSerial, PlacementProof>, FormatError> {
    let body = strip_preamble(&PROOFS_TAG, bytes, bytes.len() as u64)?;
    let value = &body[..body.len().saturating_sub(blake3::OUT_LEN)];
    if encode_value(&PROOFS_TAG, value) != bytes {
        return Err(FormatError::ChecksumMismatch);
    }
    let entries = value.as_chunks::<8>().0.as_chunks::<2>().0.iter();
    Ok(entries
        .map(|&[serial, proof]| (PackSerial(u64::from_le_bytes(serial)), PlacementProof(proof)))
        .collect())
}

/// Returns whether `error`, from decoding the file `bytes`, shows another release and not damage.
/// The version field can be damaged too, so it counts only if the file's checksum is valid.
pub fn is_from_other_release(bytes: &[u8], error: &FormatError) -> bool {
    matches!(error, FormatError::UnsupportedVersion { .. })
        && (bytes.split_last_chunk())
            .is_some_and(|(body, checksum)| blake3::hash(body) == *checksum)
}

fn encode_value(tag: &Tag, value: &[u8]) -> Vec<u8> {
    let mut bytes = encode_preamble(tag);
    bytes.extend_from_slice(value);
    let checksum = blake3::hash(&bytes);
    bytes.extend_from_slice(checksum.as_bytes());
    bytes
}

fn decode_value<'a, const LENGTH: usize>(
    tag: &Tag,
    bytes: &'a [u8],
) -> Result<&'a [u8; LENGTH], FormatError> {
    let body = strip_preamble(tag, bytes, (PREAMBLE_LENGTH + LENGTH + blake3::OUT_LEN) as u64)?;
    body.first_chunk()
        .filter(|value| encode_value(tag, &value[..]) == bytes)
        .ok_or(FormatError::ChecksumMismatch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_encoded_values() {
        let key = decode_identity(&encode_identity(&[7; 32])).unwrap();
        assert_eq!(key.get_public_key(), SigningKey::from_seed(&[7; 32]).get_public_key());
        assert_eq!(decode_cluster(&encode_cluster(&ClusterId([3; 16]))), Ok(ClusterId([3; 16])));
    }

    #[test]
    fn rejects_every_truncation_and_flipped_byte() {
        let valid = encode_identity(&[7; 32]);
        for index in 0..valid.len() {
            let mut flipped = valid.clone();
            flipped[index] ^= 0x10;
            assert!(decode_identity(&flipped).is_err(), "flipped byte {index}");
            assert!(decode_identity(&valid[..index]).is_err(), "truncated to {index} bytes");
        }
    }

    #[test]
    fn decodes_proofs_unless_they_are_truncated() {
        let proofs = BTreeMap::from(
            [3, 1 << 40].map(|serial| (PackSerial(serial), PlacementProof([serial as u8; 8]))),
        );
        let valid = encode_proofs(&proofs);
        assert_eq!(decode_proofs(&valid), Ok(proofs));
        assert!((0..valid.len()).all(|length| decode_proofs(&valid[..length]).is_err()));
    }

    #[test]
    fn distinguishes_another_release_from_every_flipped_bit() {
        let is_foreign =
            |bytes: &[u8]| is_from_other_release(bytes, &decode_identity(bytes).unwrap_err());
        let valid = encode_identity(&[7; 32]);
        for bit_index in 0..8 * valid.len() {
            let mut flipped = valid.clone();
            flipped[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!is_foreign(&flipped), "flipped bit {bit_index}");
        }
        let body = b"BCIDEN\x02\x00another layout";
        assert!(is_foreign(&[&body[..], blake3::hash(body).as_bytes()].concat()));
    }

    #[test]
    fn reports_other_version_regardless_of_length() {
        let error = decode_cluster(b"BCCLUS\x02\x00").unwrap_err();
        assert_eq!(error, FormatError::UnsupportedVersion { actual: 2 });
    }
}
