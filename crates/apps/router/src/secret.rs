//! Random secrets: the cluster secret that routers share, and the operator's key seed.

use std::{fmt, str::FromStr};

use blindcast_format::SigningKey;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zeroize::Zeroizing;

/// 32 random bytes, hexadecimal in configuration files.
#[derive(Clone)]
pub struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    pub fn generate() -> Self {
        Self(Zeroizing::new(rand::random()))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn to_hex(&self) -> String {
        hex::encode(self.as_bytes())
    }

    /// Returns the operator's signing key, if this is the operator secret.
    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&blake3::derive_key("blindcast v1 operator key", self.as_bytes()))
    }

    /// Returns the key with which routers sign log positions, if this is the cluster secret.
    pub(crate) fn to_position_key(&self) -> SigningKey {
        SigningKey::from_seed(&blake3::derive_key("blindcast v4 position key", self.as_bytes()))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

impl FromStr for Secret {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = Zeroizing::new([0; 32]);
        hex::decode_to_slice(text, &mut *bytes)
            .map_err(|_| "invalid secret: expected 64 hexadecimal digits")?;
        Ok(Self(bytes))
    }
}

impl Serialize for Secret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_hex())
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
