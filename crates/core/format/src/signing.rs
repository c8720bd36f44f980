//! Domain-separated Ed25519 signatures over the postcard encoding of a value.

use std::fmt;

pub use ed25519_dalek::Signature;
use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

pub use crate::ids::PublicKey;
use crate::{PeerId, key_pair::KeyPair, signature_cache::SignatureCacheKey};

/// A type whose values can be signed.
pub trait Signable: Serialize {
    /// Unique, versioned name of the type. A signature is valid only for its own domain.
    const DOMAIN: &'static str;
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature of {signer:?} in domain {domain:?}")]
pub struct SignatureError {
    pub domain: &'static str,
    pub signer: PublicKey,
}

/// Ed25519 private key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(KeyPair);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(KeyPair::from_seed(seed))
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.get_public_key())
    }

    pub fn sign<T: Signable>(&self, value: T) -> Signed<T> {
        let digest = compute_digest(&value);
        let signed =
            Signed { value, signer: self.get_public_key(), signature: self.0.sign_digest(&digest) };
        signed.get_cache_key(&digest).into_iter().for_each(SignatureCacheKey::record_valid);
        signed
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(for {:?})", self.get_public_key())
    }
}

impl PublicKey {
    pub fn to_peer_id(&self) -> PeerId {
        let hash = blake3::derive_key("blindcast v1 peer id", &self.0);
        PeerId(*hash.first_chunk().expect("a hash is longer than a peer ID"))
    }
}

/// A value with its signer's public key and signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    value: T,
    signer: PublicKey,
    signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Joins a signature that was stored alone with its value. [`Self::verify`] checks the result.
    pub fn from_parts(value: T, signer: PublicKey, signature: Signature) -> Self {
        Self { value, signer, signature }
    }

    pub fn get_signature(&self) -> Signature {
        self.signature
    }

    /// Returns the value if the signature is valid. The caller decides whether to trust the signer.
    pub fn verify(&self) -> Result<&T, SignatureError> {
        let digest = compute_digest(&self.value);
        let cache_key = self.get_cache_key(&digest);
        if !cache_key.as_ref().is_some_and(SignatureCacheKey::is_cached) {
            VerifyingKey::from_bytes(&self.signer.0)
                .and_then(|key| key.verify_strict(&digest, &self.signature))
                .map_err(|_| SignatureError { domain: T::DOMAIN, signer: self.signer })?;
            cache_key.into_iter().for_each(SignatureCacheKey::record_valid);
        }
        Ok(&self.value)
    }

    fn get_cache_key(&self, digest: &[u8; 32]) -> Option<SignatureCacheKey> {
        SignatureCacheKey::new(digest, &self.signer.0, &self.signature.to_bytes())
    }

    pub fn get_signer(&self) -> PublicKey {
        self.signer
    }

    /// Returns the value without checking the signature.
    pub fn get_unverified(&self) -> &T {
        &self.value
    }
}

fn compute_digest<T: Signable>(value: &T) -> [u8; 32] {
    let encoding = postcard::to_vec(value).expect("signable values have an encoding");
    blake3::derive_key(T::DOMAIN, &encoding)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Signable for u8 {
        const DOMAIN: &'static str = "blindcast test byte";
    }

    #[test]
    fn cache_accepts_no_other_value_signer_or_signature() {
        crate::enable_signature_cache(1);
        let other = SigningKey::from_seed(&[2; 32]).sign(7_u8);
        let signed = SigningKey::from_seed(&[1; 32]).sign(7_u8);
        assert!(Signed { value: 8, ..signed }.verify().is_err());
        assert!(Signed { signer: other.signer, ..signed }.verify().is_err());
        let forged = Signed { signature: other.signature, ..signed };
        assert!(forged.verify().is_err() && forged.verify().is_err());
        assert_eq!((signed.verify(), other.verify()), (Ok(&7), Ok(&7)));
    }
}
