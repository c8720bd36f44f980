//! Key bytes and the key derivation function.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

/// 256 secret bits: redacted in `Debug`, compared in constant time and zeroized on drop.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Secret(pub(crate) [u8; 32]);

impl Secret {
    /// Derives a child key. Each `context` has one layout of `parameters`, in which only the last
    /// may vary in length.
    pub(crate) fn derive(&self, context: &str, parameters: &[&[u8]]) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(context));
        hasher.update(&self.0);
        for parameter in parameters {
            hasher.update(parameter);
        }
        Self(hasher.finalize().into())
    }

    pub(crate) fn truncate<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        *self.0.first_chunk().expect("a truncated value is shorter than a key")
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        constant_time_eq::constant_time_eq(&self.0, &other.0)
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("redacted")
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}
