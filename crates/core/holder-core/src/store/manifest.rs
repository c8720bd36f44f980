//! An archived manifest: preamble, then the revision as the routers sent it.

use blindcast_format::MerkleRoot;

use crate::store::preamble::{FormatError, Tag, encode_preamble, strip_preamble};

const MANIFEST_TAG: Tag = *b"BCMANI";
const MANIFEST_SUFFIX: &str = ".manifest";

pub fn format_manifest_name(root: &MerkleRoot) -> String {
    format!("{root}{MANIFEST_SUFFIX}")
}

pub fn parse_manifest_name(name: &str) -> Option<MerkleRoot> {
    name.strip_suffix(MANIFEST_SUFFIX)?.parse().ok()
}

pub fn encode_manifest(revision: &[u8]) -> Vec<u8> {
    [&encode_preamble(&MANIFEST_TAG), revision].concat()
}

/// Returns the encoded revision, which its owner's signature authenticates.
pub fn decode_manifest(bytes: &[u8]) -> Result<&[u8], FormatError> {
    strip_preamble(&MANIFEST_TAG, bytes, bytes.len() as u64)
}
