//! Requests from a tab to its driver.

use blindcast_format::{BlockRange, ClusterId, PackRef, PackSerial, Payload, VerifiedSlice};
use blindcast_protocol::Priority;
use blindcast_transfer::ReadToken;

/// Matches `Tab::complete_read` to a `TabEvent::ReadSlice`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreToken {
    pub(crate) purpose: ReadPurpose,
    pub(crate) serial: PackSerial,
    pub(crate) blocks: BlockRange,
}

impl StoreToken {
    /// Returns `None` for the tab's own reads, apart from those of a survey.
    pub fn get_priority(&self) -> Option<Priority> {
        match self.purpose {
            ReadPurpose::Peer(token) => Some(token.get_priority()),
            ReadPurpose::Probe | ReadPurpose::Survey => Some(Priority::Bulk),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    Peer(ReadToken),
    /// Precedes a receipt.
    Verification,
    Scrub,
    /// Tests how far an archive's damage extends: one block of a pack, and then all.
    Probe,
    Survey,
    /// Tests whether a copy has ended its pack's fault.
    Rewrite,
    /// Tests whether an unavailable pack is readable again.
    Retry,
    /// Tests whether a damaged replica has a block that the others lack.
    Eviction,
}

#[derive(Debug)]
pub enum TabEvent {
    /// Persist `cluster` as `TabConfig::cluster`. This event precedes the first `WritePack`.
    BindCluster { cluster: ClusterId },
    /// Verify the blocks and answer with `Tab::complete_read`.
    ReadSlice { token: StoreToken, pack: PackRef, blocks: BlockRange },
    /// Check `payload` with `verify_pack`, write and flush it, then call `Tab::complete_write`.
    /// It replaces a corrupt or unavailable record of the pack.
    WritePack { pack: PackRef, payload: Payload, is_reconstructed: bool },
    /// Write and flush `create_partial_record`, then call `Tab::complete_write`. The store has no
    /// record of the pack.
    WritePartialPack { pack: PackRef, slices: Vec<VerifiedSlice> },
    /// Call `Tab::fail_deletion` if it fails. It takes effect before any later `WritePack`.
    DeletePack { pack: PackRef },
    /// Replace the file `PROOFS_NAME`, which becomes `TabConfig::proofs`. A failure needs no answer.
    WriteProofs { file: Vec<u8> },
    /// A router refused the session, or belongs to another cluster. The tab keeps retrying.
    Refused { reason: String },
}

impl TabEvent {
    pub(crate) fn read_slice(purpose: ReadPurpose, pack: PackRef, blocks: BlockRange) -> Self {
        Self::ReadSlice { token: StoreToken { purpose, serial: pack.serial, blocks }, pack, blocks }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("no space is left on the store's volume")]
    Full,
    #[error("invalid pack: {0}")]
    Invalid(String),
    #[error("store write failed: {0}")]
    Io(String),
}
