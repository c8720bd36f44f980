//! Requests from a tab to its driver.

use blindcast_format::{BlockRange, ClusterId, MerkleRoot, PackRef, Payload};
use blindcast_transfer::ReadToken;
use bytes::Bytes;

/// Matches `Tab::complete_read` to a `TabEvent::ReadSlice`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreToken(pub(crate) ReadPurpose);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    Peer(ReadToken),
    /// Precedes a receipt. `end` is the end of the block range.
    Verification {
        end: u32,
    },
    Scrub,
}

#[derive(Debug)]
pub enum TabEvent {
    /// Persist `cluster` as `TabConfig::cluster`. This event precedes the first `WritePack`.
    BindCluster { cluster: ClusterId },
    /// Verify the blocks and answer with `Tab::complete_read`. If the record is damaged or missing,
    /// first call `Tab::mark_damaged` or `Tab::forget_pack`.
    ReadSlice { token: StoreToken, pack: PackRef, blocks: BlockRange },
    /// Check `payload` with `verify_pack`, write and flush it, then call `Tab::complete_write`.
    /// It replaces a damaged record of the pack.
    WritePack { pack: PackRef, payload: Payload, is_reconstructed: bool },
    /// Needs no answer. It takes effect before any later `WritePack`.
    DeletePack { pack: PackRef },
    /// Archive nodes only. Write and flush `bytes`, then call `Tab::complete_manifest_write`.
    WriteManifest { root: MerkleRoot, bytes: Bytes },
    /// A router refused the session, or belongs to another cluster. The tab keeps retrying.
    Refused { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// The tab reduces its quota to the bytes that it stores.
    #[error("the store is full")]
    Full,
    #[error("invalid pack: {0}")]
    Invalid(String),
    #[error("store write failed: {0}")]
    Io(String),
}
