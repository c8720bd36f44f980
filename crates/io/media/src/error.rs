//! Errors of packaging and muxing. Their messages are shown to uploaders and viewers.

use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum MediaError {
    #[error("cannot read {path:?}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot run {program}: {cause}; install ffmpeg 5.1 or later")]
    MissingProgram { program: &'static str, cause: io::Error },
    #[error("{program} failed while {action}: {diagnostics}")]
    ProgramFailed { program: &'static str, action: String, diagnostics: String },
    #[error("{path:?} is not a readable video file ({cause}); --raw stores any file unchanged")]
    NotMedia { path: PathBuf, cause: String },
    #[error("{path:?} is truncated or damaged: {cause}")]
    Truncated { path: PathBuf, cause: String },
    #[error(
        "the timestamps of {path:?} restart after {time_s:.1} s, as in concatenated recordings; \
         upload the result of `ffmpeg -fflags +genpts -i FILE -map 0:v -map '0:a?' -c copy film.mkv`"
    )]
    TimestampRestart { path: PathBuf, time_s: f64 },
    #[error("{subject} is {actual}, above the limit of {limit}")]
    LimitExceeded { subject: String, actual: u64, limit: u64 },
    #[error("invalid subtitles in {origin}: {cause}")]
    InvalidSubtitles { origin: String, cause: String },
    #[error("track {name:?} is given more than once")]
    DuplicateTrack { name: String },
    #[error("malformed MP4 data: {0}")]
    MalformedMp4(String),
    #[error("I/O error on a temporary file or pipe: {0}")]
    Io(io::Error),
}

impl From<io::Error> for MediaError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl From<bytes::TryGetError> for MediaError {
    fn from(error: bytes::TryGetError) -> Self {
        Self::MalformedMp4(error.to_string())
    }
}

pub(crate) fn check_limit(subject: &str, actual: u64, limit: u64) -> Result<(), MediaError> {
    if actual > limit {
        return Err(MediaError::LimitExceeded { subject: subject.into(), actual, limit });
    }
    Ok(())
}
