//! Deterministic authenticated encryption: the SIV construction with keyed BLAKE3 and XChaCha20.
//!
//! A ciphertext is a version byte, a 24-byte tag over the associated data and the plaintext, and
//! the plaintext encrypted with the tag as the nonce. Reusing a key reveals only whether two
//! plaintexts are equal, which deduplication requires.

use std::ops::Range;

use chacha20::{
    XChaCha20,
    cipher::{KeyIvInit, StreamCipher, StreamCipherSeek},
};
use rangemap::RangeSet;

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

fn create_keystream(key: &Secret, tag: &[u8; TAG_LENGTH]) -> XChaCha20 {
    let stream_key = key.derive("blindcast v1 siv stream key", &[]);
    XChaCha20::new((&stream_key.0).into(), tag.into())
}

/// Encrypts in place. `buffer` holds `CIPHERTEXT_OVERHEAD` arbitrary bytes, then the plaintext.
pub(crate) fn encrypt_in_place(key: &Secret, associated_data: &[u8], buffer: &mut [u8]) {
    let (prefix, body) = buffer.split_at_mut(CIPHERTEXT_OVERHEAD);
    let tag = compute_tag(key, associated_data, body);
    create_keystream(key, &tag).apply_keystream(body);
    prefix[0] = VERSION;
    prefix[1..].copy_from_slice(&tag);
}

pub(crate) fn encrypt(key: &Secret, associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
    let mut buffer = [&[0; CIPHERTEXT_OVERHEAD], plaintext].concat();
    encrypt_in_place(key, associated_data, &mut buffer);
    buffer
}

fn split_tag(ciphertext: &[u8]) -> Result<(&[u8; TAG_LENGTH], &[u8]), DecryptError> {
    (ciphertext.strip_prefix(&[VERSION]))
        .and_then(|remainder| remainder.split_first_chunk())
        .ok_or(DecryptError::Malformed)
}

fn check_match(expected: &[u8], actual: &[u8]) -> Result<(), DecryptError> {
    let is_equal = constant_time_eq::constant_time_eq(expected, actual);
    if is_equal { Ok(()) } else { Err(DecryptError::TagMismatch) }
}

pub(crate) fn decrypt(
    key: &Secret,
    associated_data: &[u8],
    ciphertext: &[u8],
) -> Result<Vec<u8>, DecryptError> {
    let (tag, body) = split_tag(ciphertext)?;
    let mut plaintext = body.to_vec();
    create_keystream(key, tag).apply_keystream(&mut plaintext);
    check_match(tag, &compute_tag(key, associated_data, &plaintext))?;
    Ok(plaintext)
}

/// Bytes that every plaintext of a format has. A wrong key yields them with probability 2^-128.
#[derive(Clone, Copy, Debug)]
pub struct KnownPlaintext {
    pub offset: usize,
    pub bytes: [u8; 16],
}

/// Decrypts a ciphertext as its parts arrive, in any order.
///
/// The tag covers the whole plaintext, so it cannot protect a part. The caller therefore proves
/// each part against the Merkle root, and known plaintext tests the key before any byte is released.
pub struct PrefixDecryptor {
    key: Secret,
    associated_data: Vec<u8>,
    known: KnownPlaintext,
    /// The version and the tag, then plaintext. Parts stay ciphertext until the tag has arrived.
    buffer: Vec<u8>,
    received: RangeSet<usize>,
    keystream: Option<XChaCha20>,
    is_released: bool,
}

impl PrefixDecryptor {
    pub(crate) fn new(
        key: Secret,
        associated_data: Vec<u8>,
        ciphertext_length: usize,
        known: KnownPlaintext,
    ) -> Self {
        let (buffer, received) = (vec![0; ciphertext_length], RangeSet::new());
        Self { key, associated_data, known, buffer, received, keystream: None, is_released: false }
    }

    /// Decrypts the bytes of `part` that are new. A part that completes the ciphertext is checked
    /// against the tag.
    pub fn push_part_at(&mut self, offset: usize, part: &[u8]) -> Result<(), DecryptError> {
        self.is_released = false;
        let end = offset.checked_add(part.len()).filter(|end| *end <= self.buffer.len());
        let range = offset..end.ok_or(DecryptError::Malformed)?;
        let mut encrypted: Vec<_> = self.received.gaps(&range).collect();
        for gap in &encrypted {
            self.buffer[gap.clone()].copy_from_slice(&part[gap.start - offset..gap.end - offset]);
            self.received.insert(gap.clone());
        }
        let is_complete = self.get_prefix().len() == self.buffer.len();
        if self.get_prefix().len() < CIPHERTEXT_OVERHEAD && !is_complete {
            return Ok(());
        }
        let tag = *split_tag(self.get_prefix())?.0;
        let keystream = self.keystream.get_or_insert_with(|| {
            encrypted = self.received.iter().cloned().collect();
            create_keystream(&self.key, &tag)
        });
        for range in encrypted {
            let [start, end] =
                [range.start, range.end].map(|end| end.saturating_sub(CIPHERTEXT_OVERHEAD));
            keystream.seek(start);
            keystream.apply_keystream(&mut self.buffer[CIPHERTEXT_OVERHEAD..][start..end]);
        }
        let plaintext = &self.get_prefix()[CIPHERTEXT_OVERHEAD..];
        let KnownPlaintext { offset, bytes } = &self.known;
        match plaintext.get(*offset..offset + bytes.len()) {
            Some(actual) => check_match(bytes, actual)?,
            None if is_complete => return Err(DecryptError::Malformed),
            None => return Ok(()),
        }
        if is_complete {
            check_match(&tag, &compute_tag(&self.key, &self.associated_data, plaintext))?;
        }
        self.is_released = true;
        Ok(())
    }

    fn get_prefix(&self) -> &[u8] {
        &self.buffer[..self.received.get(&0).map_or(0, |range| range.end)]
    }

    /// Returns the bytes of ciphertext that were pushed, without repetitions.
    pub fn get_received_length(&self) -> usize {
        self.received.iter().map(Range::len).sum()
    }

    /// Returns the plaintext up to the first gap. It is empty until the key is tested, and after an error.
    pub fn get_plaintext(&self) -> &[u8] {
        if self.is_released { &self.get_prefix()[CIPHERTEXT_OVERHEAD..] } else { &[] }
    }

    /// Returns a `range` of the plaintext, if the key is tested and all of the range has arrived.
    pub fn get_range(&self, range: Range<usize>) -> Option<&[u8]> {
        let [start, end] =
            [range.start, range.end].map(|end| end.saturating_add(CIPHERTEXT_OVERHEAD));
        let bytes = self.buffer.get(start..end).filter(|_| self.is_released)?;
        self.received.gaps(&(start..end)).next().is_none().then_some(bytes)
    }
}
