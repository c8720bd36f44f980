//! The Ed25519 signer of each platform. Signatures are deterministic, so both give the same bytes.
//!
//! A router signs each reply and each copy order on its core thread. AWS-LC, which the native programs link for TLS,
//! is faster at that (journal/core-thread-cost.md). Every platform verifies with `ed25519_dalek`, because libraries
//! differ in the signatures that they accept.

use ed25519_dalek::Signature;

#[cfg(not(target_family = "wasm"))]
#[derive(Clone)]
pub(crate) struct KeyPair(std::sync::Arc<aws_lc_rs::signature::Ed25519KeyPair>);

#[cfg(not(target_family = "wasm"))]
impl KeyPair {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        let key_pair = aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(seed);
        Self(key_pair.expect("any 32 bytes are a seed").into())
    }

    pub(crate) fn get_public_key(&self) -> [u8; 32] {
        let public_key = aws_lc_rs::signature::KeyPair::public_key(&*self.0);
        public_key.as_ref().try_into().expect("a public key has 32 bytes")
    }

    pub(crate) fn sign_digest(&self, digest: &[u8; 32]) -> Signature {
        Signature::from_slice(self.0.sign(digest).as_ref()).expect("a signature has 64 bytes")
    }
}

#[cfg(target_family = "wasm")]
#[derive(Clone)]
pub(crate) struct KeyPair(ed25519_dalek::SigningKey);

#[cfg(target_family = "wasm")]
impl KeyPair {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    pub(crate) fn get_public_key(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub(crate) fn sign_digest(&self, digest: &[u8; 32]) -> Signature {
        ed25519_dalek::Signer::sign(&self.0, digest)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    proptest::proptest! {
        #[test]
        fn native_key_pair_matches_that_of_browsers(seed: [u8; 32], digest: [u8; 32]) {
            let (actual, expected) = (KeyPair::from_seed(&seed), SigningKey::from_bytes(&seed));
            assert_eq!(actual.get_public_key(), expected.verifying_key().to_bytes());
            assert_eq!(actual.sign_digest(&digest), expected.sign(&digest));
        }
    }
}
