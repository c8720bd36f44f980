//! Detection of plaintext and keys in bytes that a router or a tab sees.

use blindcast_format::{Epoch, SegmentIndex};
use rustc_hash::FxHashMap;

use crate::{TitleContent, content::CANARY};

const WORD_LENGTH: usize = 8;

/// Only one word in this many bytes is looked up. Every secret is long enough to contain one.
const STRIDE: usize = CANARY.len() - WORD_LENGTH;

pub struct SecretScanner {
    /// For each word in a secret, the index of the secret and the offset of the word.
    words: FxHashMap<[u8; WORD_LENGTH], (usize, usize)>,
    patterns: Vec<Vec<u8>>,
    /// What each pattern is.
    descriptions: Vec<String>,
}

impl SecretScanner {
    /// Searches for the canary and for every key of the first epoch of `titles`.
    pub fn new<'a>(titles: impl IntoIterator<Item = &'a TitleContent>) -> Self {
        let (mut patterns, mut descriptions) =
            (vec![CANARY.to_vec()], vec!["plaintext".to_owned()]);
        for content in titles {
            let mut add_key = |name: &str, key: &[u8; 32]| {
                patterns.push(key.to_vec());
                descriptions.push(format!("a {name} of title {}", content.title));
            };
            let salt = Some(content.compute_source_fingerprint());
            let title_key =
                content.get_owner().derive_title_key(content.get_title_id(), Epoch(0), salt);
            add_key("root secret", content.get_owner().expose_bytes());
            add_key("title key", title_key.expose_bytes());
            add_key("metadata key", title_key.derive_metadata_key().expose_bytes());
            for track in content.generate_tracks() {
                let track_key = title_key.derive_track_key(&track.name);
                add_key("track key", track_key.expose_bytes());
                add_key("initialization key", track_key.derive_initialization_key().expose_bytes());
                let mut start = 0;
                for length in track.list_range_lengths() {
                    let range_key = track_key.derive_range_key(start..start + length);
                    add_key("range key", range_key.expose_bytes());
                    for segment in (start..start + length).map(SegmentIndex) {
                        add_key("chunk key", range_key.derive_chunk_key(segment).expose_bytes());
                    }
                    start += length;
                }
            }
        }
        let mut words = FxHashMap::default();
        for (index, pattern) in patterns.iter().enumerate() {
            let windows = pattern.array_windows().take(STRIDE).enumerate();
            words.extend(windows.map(|(offset, word)| (*word, (index, offset))));
        }
        Self { words, patterns, descriptions }
    }

    /// Returns a description of the first secret in `bytes`.
    pub fn find_secret(&self, bytes: &[u8]) -> Option<&str> {
        (0..bytes.len()).step_by(STRIDE).find_map(|position| {
            let &(index, offset) = self.words.get(bytes[position..].first_chunk()?)?;
            let is_match =
                bytes[position.checked_sub(offset)?..].starts_with(&self.patterns[index]);
            is_match.then(|| self.descriptions[index].as_str())
        })
    }
}
