//! Links that are given out before a showing, and the key that opens them all at its start.

use data_encoding::BASE64URL_NOPAD;
use zeroize::Zeroizing;

use crate::{DecodeError, Link, cipher, secret::Secret};

const ASSOCIATED_DATA: &[u8] = b"sealed link";

/// Random, and public from the start of its showing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReleaseKey(Secret);

impl ReleaseKey {
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Secret(bytes))
    }

    pub fn to_text(&self) -> String {
        BASE64URL_NOPAD.encode(&self.0.0)
    }

    pub fn from_text(text: &str) -> Result<Self, DecodeError> {
        let bytes =
            BASE64URL_NOPAD.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self::from_bytes).ok_or(DecodeError::Malformed("release key"))
    }

    /// Returns a public name of the key.
    pub fn derive_name(&self) -> u64 {
        u64::from_le_bytes(self.0.derive("blindcast v1 release key name", &[]).truncate())
    }

    pub fn seal_link(&self, link: &Link) -> String {
        let fragment = Zeroizing::new(link.to_fragment());
        BASE64URL_NOPAD.encode(&cipher::encrypt(&self.0, ASSOCIATED_DATA, fragment.as_bytes()))
    }

    /// Returns the link's fragment.
    pub fn unseal_link(&self, sealed: &str) -> Result<String, DecodeError> {
        (BASE64URL_NOPAD.decode(sealed.as_bytes()).ok())
            .and_then(|ciphertext| cipher::decrypt(&self.0, ASSOCIATED_DATA, &ciphertext).ok())
            .and_then(|plaintext| String::from_utf8(plaintext).ok())
            .ok_or(DecodeError::Malformed("sealed link"))
    }
}
