//! Errors of segmenting and muxing. Their messages are shown to uploaders and viewers.

#[derive(Debug, thiserror::Error)]
pub enum PackagingError {
    #[error("{subject} is {actual}, above the limit of {limit}")]
    LimitExceeded { subject: String, actual: u64, limit: u64 },
    #[error("invalid subtitles in {origin}: {cause}")]
    InvalidSubtitles { origin: String, cause: String },
    #[error("malformed MP4 data: {0}")]
    MalformedMp4(String),
    /// The reader or writer that the caller supplied failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<bytes::TryGetError> for PackagingError {
    fn from(error: bytes::TryGetError) -> Self {
        Self::MalformedMp4(error.to_string())
    }
}

pub fn check_limit(subject: &str, actual: u64, limit: u64) -> Result<(), PackagingError> {
    if actual > limit {
        return Err(PackagingError::LimitExceeded { subject: subject.into(), actual, limit });
    }
    Ok(())
}
