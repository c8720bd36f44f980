//! Domain-separated Ed25519 signatures over the postcard encoding of a value.

use std::fmt;

use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::PeerId;
pub use crate::ids::PublicKey;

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
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign<T: Signable>(&self, value: T) -> Signed<T> {
        let signature = self.0.sign(&compute_digest(&value));
        Signed { value, signer: self.get_public_key(), signature }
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
    /// Returns the value if the signature is valid. The caller decides whether to trust the signer.
    pub fn verify(&self) -> Result<&T, SignatureError> {
        VerifyingKey::from_bytes(&self.signer.0)
            .and_then(|key| key.verify_strict(&compute_digest(&self.value), &self.signature))
            .map(|()| &self.value)
            .map_err(|_| SignatureError { domain: T::DOMAIN, signer: self.signer })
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
