//! The text in which people pass on the public key of an owner or a storefront.

use crate::{ParseIdError, PublicKey};

#[derive(Debug, thiserror::Error)]
pub enum MemberKeyError {
    #[error(transparent)]
    Malformed(#[from] ParseIdError),
    #[error("the public key does not match its checksum: a character is mistyped")]
    Mistyped,
}

impl PublicKey {
    /// Returns the hexadecimal key, a hyphen and a checksum.
    pub fn to_checked_text(&self) -> String {
        let checksum = blake3::derive_key("blindcast v1 public key checksum", &self.0);
        format!("{self}-{}", hex::encode(&checksum[..4]))
    }

    /// Parses a key, and verifies its checksum if it has one.
    pub fn from_checked_text(text: &str) -> Result<Self, MemberKeyError> {
        let Some((digits, _)) = text.split_once('-') else { return Ok(text.parse()?) };
        let key: Self = digits.parse()?;
        key.to_checked_text()
            .eq_ignore_ascii_case(text)
            .then_some(key)
            .ok_or(MemberKeyError::Mistyped)
    }
}

#[cfg(test)]
mod tests {
    use crate::{PublicKey, SigningKey};

    fn count_accepted_typing_errors(text: &str) -> usize {
        let variants = (0..text.len()).flat_map(|index| {
            (0..16).map(move |digit| format!("{}{digit:x}{}", &text[..index], &text[index + 1..]))
        });
        variants
            .filter(|variant| variant != text && PublicKey::from_checked_text(variant).is_ok())
            .count()
    }

    #[test]
    fn detects_mistyped_keys() {
        let key = SigningKey::from_seed(&[1; 32]).get_public_key();
        let text = key.to_checked_text();
        assert_eq!(PublicKey::from_checked_text(&text.to_uppercase()).unwrap(), key);
        assert_eq!(count_accepted_typing_errors(&text), 0);
    }
}
