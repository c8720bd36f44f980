//! Decryption of a chunk whose end has not arrived.

use blindcast_format::{Epoch, SegmentIndex};
use blindcast_keys::{
    CIPHERTEXT_OVERHEAD, ChunkKey, DecryptError, KnownPlaintext, PrefixDecryptor,
};

use crate::{create_owner, get_title_id};

const SEGMENT: SegmentIndex = SegmentIndex(1);
const KNOWN: KnownPlaintext = KnownPlaintext { offset: 4, bytes: *b"sixteen bytes..." };

fn derive_key(track_name: &str) -> ChunkKey {
    let owner = create_owner();
    let title_key = owner.derive_title_key(get_title_id(&owner), Epoch(0), None);
    title_key.derive_track_key(track_name).derive_range_key(0..2).derive_chunk_key(SEGMENT)
}

/// Returns a plaintext, its ciphertext under the video key, and a decryptor with another's key.
fn start_decryption(track_name: &str) -> (Vec<u8>, Vec<u8>, PrefixDecryptor) {
    let plaintext = [&[9; 4][..], &KNOWN.bytes, &Vec::from_iter(0..=255)].concat();
    let ciphertext = derive_key("video").encrypt(SEGMENT, &plaintext);
    let decryptor = derive_key(track_name).create_decryptor(SEGMENT, ciphertext.len(), KNOWN);
    (plaintext, ciphertext, decryptor)
}

#[test]
fn releases_each_prefix_that_contains_the_known_plaintext() {
    for part_length in [1, 7, 25, 64, 100, 1000] {
        let (plaintext, ciphertext, mut decryptor) = start_decryption("video");
        for part in ciphertext.chunks(part_length) {
            decryptor.push_part_at(decryptor.get_received_length(), part).unwrap();
            let length = decryptor.get_received_length().saturating_sub(CIPHERTEXT_OVERHEAD);
            let expected = &plaintext[..if length < 20 { 0 } else { length }];
            assert_eq!(decryptor.get_plaintext(), expected);
        }
        assert_eq!(decryptor.get_plaintext(), plaintext);
    }
}

#[test]
fn releases_nothing_under_a_wrong_key() {
    let (_, ciphertext, mut decryptor) = start_decryption("audio");
    let result = decryptor.push_part_at(0, &ciphertext[..100]);
    assert!(decryptor.get_plaintext().is_empty(), "P3 (a wrong key released wrong bytes)");
    assert_eq!(result, Err(DecryptError::TagMismatch));
}

#[test]
fn checks_the_tag_with_the_last_part() {
    let (_, mut ciphertext, mut decryptor) = start_decryption("video");
    ciphertext[200] ^= 1;
    decryptor.push_part_at(0, &ciphertext[..100]).unwrap();
    assert_eq!(decryptor.push_part_at(100, &ciphertext[100..]), Err(DecryptError::TagMismatch));
    assert!(decryptor.get_plaintext().is_empty());
}

#[test]
fn releases_ranges_in_any_order_only_after_the_key_is_tested() {
    for track_name in ["video", "audio"] {
        let (plaintext, ciphertext, mut decryptor) = start_decryption(track_name);
        decryptor.push_part_at(200, &ciphertext[200..250]).unwrap();
        assert_eq!(decryptor.get_range(180..220), None);
        let is_accepted = decryptor.push_part_at(0, &ciphertext[..100]).is_ok();
        assert_eq!(is_accepted, track_name == "video");
        assert_eq!(decryptor.get_range(180..220), is_accepted.then(|| &plaintext[180..220]));
        assert_eq!(decryptor.get_range(70..180), None);
        assert_eq!(decryptor.push_part_at(50, &ciphertext[50..]).is_ok(), is_accepted);
        assert_eq!(decryptor.get_plaintext() == plaintext, is_accepted);
    }
}
