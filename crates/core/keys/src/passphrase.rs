//! A root secret that is encrypted under a passphrase.
//!
//! The text is a prefix with the version, and then a salt and a ciphertext in base64url. The key is
//! Argon2id of the passphrase in Unicode form NFKC.

use argon2::{Algorithm, Argon2, Params, Version};
use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::{
    CIPHERTEXT_OVERHEAD, RootSecret,
    cipher::{decrypt, encrypt},
    secret::Secret,
};

const PREFIX: &str = "blindcast-key-1.";
const SALT_LENGTH: usize = 16;

/// Characters. A stolen key file permits offline guessing.
const MIN_PASSPHRASE_LENGTH: usize = 10;

/// The second recommended option of RFC 9106, which fits a browser's worker.
const MEMORY_KIB: u32 = 64 << 10;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PassphraseError {
    #[error("the passphrase is too short: expected at least {MIN_PASSPHRASE_LENGTH} characters")]
    TooShort,
    #[error("the passphrase is incorrect")]
    Incorrect,
    #[error("the protected key is damaged or of a later version")]
    Malformed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectedSecret(pub String);

impl ProtectedSecret {
    /// `salt` must be random.
    pub fn encrypt(
        secret: &RootSecret,
        passphrase: &str,
        salt: [u8; SALT_LENGTH],
    ) -> Result<Self, PassphraseError> {
        if passphrase.chars().count() < MIN_PASSPHRASE_LENGTH {
            return Err(PassphraseError::TooShort);
        }
        let key = derive_key(passphrase, &salt);
        let ciphertext = encrypt(&key, PREFIX.as_bytes(), secret.expose_bytes());
        Ok(Self(format!("{PREFIX}{}", BASE64URL_NOPAD.encode(&[&salt[..], &ciphertext].concat()))))
    }

    pub fn decrypt(&self, passphrase: &str) -> Result<RootSecret, PassphraseError> {
        let text = self.0.strip_prefix(PREFIX).ok_or(PassphraseError::Malformed)?;
        let bytes = BASE64URL_NOPAD.decode(text.as_bytes()).unwrap_or_default();
        let (salt, ciphertext) = (bytes.split_first_chunk())
            .filter(|(_, ciphertext)| ciphertext.len() == CIPHERTEXT_OVERHEAD + 32)
            .ok_or(PassphraseError::Malformed)?;
        let plaintext = decrypt(&derive_key(passphrase, salt), PREFIX.as_bytes(), ciphertext);
        let plaintext = Zeroizing::new(plaintext.map_err(|_| PassphraseError::Incorrect)?);
        Ok(RootSecret::from_bytes(plaintext[..].try_into().expect("the length was checked")))
    }
}

fn derive_key(passphrase: &str, salt: &[u8; SALT_LENGTH]) -> Secret {
    let passphrase = Zeroizing::new(passphrase.nfkc().collect::<String>());
    let parameters =
        Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the parameters are valid");
    let mut key = Secret([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, &mut key.0)
        .expect("the salt and the key have valid lengths");
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_only_with_its_passphrase_in_any_unicode_form() {
        let secret = RootSecret::from_bytes([7; 32]);
        let protected = ProtectedSecret::encrypt(&secret, "caf\u{e9} du port", [1; 16]).unwrap();
        assert_eq!(protected.decrypt("cafe\u{301} du port").as_ref(), Ok(&secret));
        assert_eq!(protected.decrypt("cafe du port"), Err(PassphraseError::Incorrect));
        for length in 0..protected.0.len() {
            let truncated = ProtectedSecret(protected.0[..length].into());
            assert_eq!(truncated.decrypt(""), Err(PassphraseError::Malformed));
        }
        assert_eq!(
            ProtectedSecret::encrypt(&secret, "short", [1; 16]),
            Err(PassphraseError::TooShort)
        );
    }
}
