//! The first bytes of every stored file: a type tag and the format version.

pub const STORE_VERSION: u16 = 1;

pub(crate) const PREAMBLE_LENGTH: usize = 8;

pub(crate) type Tag = [u8; 6];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// In an identity file, this means that another release owns the store: leave it unchanged.
    #[error("unsupported store version {actual}: expected {STORE_VERSION}")]
    UnsupportedVersion { actual: u16 },
    #[error("file does not start with the type tag {expected:?}")]
    TagMismatch { expected: String },
    #[error("file length mismatch: expected {expected} bytes, actual {actual}")]
    LengthMismatch { expected: u64, actual: u64 },
    #[error("checksum mismatch")]
    ChecksumMismatch,
}

pub(crate) fn encode_preamble(tag: &Tag) -> Vec<u8> {
    [&tag[..], &STORE_VERSION.to_le_bytes()].concat()
}

/// Checks the preamble and the length of `bytes`, and returns what follows the preamble.
pub(crate) fn strip_preamble<'a>(
    tag: &Tag,
    bytes: &'a [u8],
    expected_length: u64,
) -> Result<&'a [u8], FormatError> {
    let length_error =
        FormatError::LengthMismatch { expected: expected_length, actual: bytes.len() as u64 };
    let Some(([actual_tag @ .., low, high], body)) = bytes.split_first_chunk::<PREAMBLE_LENGTH>()
    else {
        return Err(length_error);
    };
    if actual_tag != tag {
        return Err(FormatError::TagMismatch { expected: tag.escape_ascii().to_string() });
    }
    match u16::from_le_bytes([*low, *high]) {
        STORE_VERSION if bytes.len() as u64 == expected_length => Ok(body),
        STORE_VERSION => Err(length_error),
        actual => Err(FormatError::UnsupportedVersion { actual }),
    }
}
