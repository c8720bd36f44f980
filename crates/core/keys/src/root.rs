//! An owner's root secret, its recovery code, and the values derived from it.

use blindcast_format::{Epoch, Fingerprint, RevisionDescription, SigningKey, TicketId, TitleId};
use data_encoding::{Encoding, Specification};
use zeroize::Zeroizing;

use crate::{DecryptError, SourceHasher, TitleKey, cipher, secret::Secret};

const RECOVERY_CODE_VERSION: u8 = 1;
const CHECKSUM_LENGTH: usize = 7;
const RECOVERY_CODE_GROUP_LENGTH: usize = 8;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryCodeError {
    #[error("malformed recovery code: expected 8 groups of 8 letters and digits")]
    Malformed,
    #[error("recovery code checksum mismatch: a character is mistyped")]
    ChecksumMismatch,
    #[error("unsupported recovery code version {0}: expected {RECOVERY_CODE_VERSION}")]
    UnsupportedVersion(u8),
}

/// The one secret from which all of an owner's keys are derived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RootSecret(Secret);

impl RootSecret {
    /// `bytes` must be uniformly random.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Secret(bytes))
    }

    /// Returns the key material, for test vectors and leak checks.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    pub fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.0.derive("blindcast v1 owner signing key", &[]).0)
    }

    /// See [`RevisionDescription::key_salt`] for `salt`.
    pub fn derive_title_key(
        &self,
        title_id: TitleId,
        epoch: Epoch,
        salt: Option<Fingerprint>,
    ) -> TitleKey {
        let epoch = epoch.0.to_le_bytes();
        TitleKey(match salt {
            None => self.0.derive("blindcast v1 title key", &[&title_id.0, &epoch]),
            Some(salt) => self.0.derive("blindcast v2 title key", &[&title_id.0, &epoch, &salt.0]),
        })
    }

    /// Returns the title key of the revision that `description` belongs to.
    pub fn derive_revision_key(&self, description: &RevisionDescription) -> TitleKey {
        self.derive_title_key(description.title_id, description.epoch, description.key_salt)
    }

    pub fn create_source_hasher(&self) -> SourceHasher {
        SourceHasher::new(self.0.derive("blindcast v1 source hash key", &[]))
    }

    fn derive_note_key(&self, title_id: TitleId) -> Secret {
        self.0.derive("blindcast v1 ticket note key", &[&title_id.0])
    }

    /// Encrypts the owner's private description of a ticket. No link or storefront has the key.
    pub fn encrypt_note(&self, title_id: TitleId, ticket: TicketId, note: &[u8]) -> Vec<u8> {
        cipher::encrypt(&self.derive_note_key(title_id), &ticket.0.to_le_bytes(), note)
    }

    pub fn decrypt_note(
        &self,
        title_id: TitleId,
        ticket: TicketId,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, DecryptError> {
        cipher::decrypt(&self.derive_note_key(title_id), &ticket.0.to_le_bytes(), ciphertext)
    }

    /// Returns the public fingerprint of `content`. Fingerprints of two titles are unrelated.
    pub fn compute_fingerprint(&self, title_id: TitleId, content: &[u8]) -> Fingerprint {
        Fingerprint(self.0.derive("blindcast v1 fingerprint", &[&title_id.0, content]).truncate())
    }

    /// Encodes a version, the secret and a checksum in Crockford's base 32.
    pub fn to_recovery_code(&self) -> Zeroizing<String> {
        let mut bytes = Zeroizing::new([&[RECOVERY_CODE_VERSION][..], &self.0.0].concat());
        let checksum = compute_checksum(&bytes);
        bytes.extend(checksum);
        let mut code = Zeroizing::new(create_base32().encode(&bytes));
        code.pop();
        code
    }

    /// Ignores case, hyphens, white space and a byte order mark, and reads `O` as `0` and `I` or
    /// `L` as `1`.
    pub fn from_recovery_code(code: &str) -> Result<Self, RecoveryCodeError> {
        let code = code.trim_start_matches('\u{feff}');
        let bytes = create_base32().decode(code.as_bytes()).map(Zeroizing::new);
        let bytes = bytes.map_err(|_| RecoveryCodeError::Malformed)?;
        let Some((content @ [version, secret @ ..], checksum)) = bytes.split_first_chunk::<33>()
        else {
            return Err(RecoveryCodeError::Malformed);
        };
        if checksum != compute_checksum(content) {
            return Err(RecoveryCodeError::ChecksumMismatch);
        }
        if *version != RECOVERY_CODE_VERSION {
            return Err(RecoveryCodeError::UnsupportedVersion(*version));
        }
        Ok(Self::from_bytes(*secret))
    }
}

fn compute_checksum(content: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    Secret(blake3::derive_key("blindcast v1 recovery code checksum", content)).truncate()
}

fn create_base32() -> Encoding {
    let mut specification = Specification::new();
    specification.symbols = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".into();
    specification.translate.from = "abcdefghjkmnpqrstvwxyzOoIiLl".into();
    specification.translate.to = "ABCDEFGHJKMNPQRSTVWXYZ001111".into();
    specification.ignore = " \t\r\n".into();
    specification.wrap.width = RECOVERY_CODE_GROUP_LENGTH;
    specification.wrap.separator = "-".into();
    specification.encoding().expect("the base 32 specification is consistent")
}
