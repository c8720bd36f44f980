//! Deterministic authenticated encryption: the SIV construction with keyed BLAKE3 and XChaCha20.
//!
//! A ciphertext is a version byte, a 24-byte tag over the associated data and the plaintext, and
//! the plaintext encrypted with the tag as the nonce. Reusing a key reveals only whether two
//! plaintexts are equal, which deduplication requires.

use chacha20::{
    XChaCha20,
    cipher::{KeyIvInit, StreamCipher},
};

use crate::secret::Secret;

const VERSION: u8 = 1;
const TAG_LENGTH: usize = 24;

/// Bytes by which a ciphertext is longer than its plaintext.
pub const CIPHERTEXT_OVERHEAD: usize = 1 + TAG_LENGTH;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecryptError {
    #[error("ciphertext is truncated or of an unsupported version")]
    Malformed,
    #[error("decryption failed: the key does not belong to this ciphertext")]
    TagMismatch,
}

fn compute_tag(key: &Secret, associated_data: &[u8], plaintext: &[u8]) -> [u8; TAG_LENGTH] {
    // The associated data enters through the key, so the plaintext stays aligned for SIMD hashing.
    let tag_key = key.derive("blindcast v1 siv tag key", &[associated_data]);
    Secret(blake3::keyed_hash(&tag_key.0, plaintext).into()).truncate()
}

fn apply_keystream(key: &Secret, tag: &[u8; TAG_LENGTH], buffer: &mut [u8]) {
    let stream_key = key.derive("blindcast v1 siv stream key", &[]);
    XChaCha20::new((&stream_key.0).into(), tag.into()).apply_keystream(buffer);
}

/// Encrypts in place. `buffer` holds `CIPHERTEXT_OVERHEAD` arbitrary bytes, then the plaintext.
pub(crate) fn encrypt_in_place(key: &Secret, associated_data: &[u8], buffer: &mut [u8]) {
    let (prefix, body) = buffer.split_at_mut(CIPHERTEXT_OVERHEAD);
    let tag = compute_tag(key, associated_data, body);
    apply_keystream(key, &tag, body);
    prefix[0] = VERSION;
    prefix[1..].copy_from_slice(&tag);
}

pub(crate) fn encrypt(key: &Secret, associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
    let mut buffer = [&[0; CIPHERTEXT_OVERHEAD], plaintext].concat();
    encrypt_in_place(key, associated_data, &mut buffer);
    buffer
}

pub(crate) fn decrypt(
    key: &Secret,
    associated_data: &[u8],
    ciphertext: &[u8],
) -> Result<Vec<u8>, DecryptError> {
    let (tag, body) = (ciphertext.strip_prefix(&[VERSION]))
        .and_then(|remainder| remainder.split_first_chunk())
        .ok_or(DecryptError::Malformed)?;
    let mut plaintext = body.to_vec();
    apply_keystream(key, tag, &mut plaintext);
    if !constant_time_eq::constant_time_eq(tag, &compute_tag(key, associated_data, &plaintext)) {
        return Err(DecryptError::TagMismatch);
    }
    Ok(plaintext)
}
