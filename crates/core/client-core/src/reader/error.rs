//! Why a read, or the opening of a title, failed.

use std::sync::Arc;

use blindcast_format::{ChunkIdMismatch, HeaderError, PartMismatch, ProofError};
use blindcast_protocol::{RouterId, locate::Denial, message::VersionMismatch};
use blindcast_transfer::FetchError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Denied(#[from] Denial),
    #[error("no router answered: {0}")]
    RouterUnreachable(String),
    /// A page reloads itself on this error.
    #[error("the routers have been upgraded: {0}")]
    UpgradeRequired(VersionMismatch),
    #[error("router {} sent a reply that failed verification: {cause}", router.0)]
    InvalidReply { router: RouterId, cause: Arc<ReplyError> },
    #[error(transparent)]
    Fetch(#[from] FetchError),
}

impl ReadError {
    pub(crate) fn from_reply(router: RouterId, cause: impl Into<ReplyError>) -> Self {
        Self::InvalidReply { router, cause: Arc::new(cause.into()) }
    }
}

/// Why a router's reply failed verification.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    #[error("the revision header is missing")]
    MissingHeader,
    #[error("chunk count mismatch: expected {expected}, actual {actual}")]
    ChunkCountMismatch { expected: usize, actual: usize },
    #[error("bytes {offset}..{end} are outside a pack of {pack_length} bytes")]
    OutsidePack { offset: u32, end: u32, pack_length: u32 },
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Chunk(#[from] ChunkIdMismatch),
    #[error(transparent)]
    Part(#[from] PartMismatch),
}
