//! The stages of one attempt.

use blindcast_format::PackRef;
use blindcast_protocol::owner::Holders;

use super::{
    SavedUpload, UploadError, UploadProgress, UploadStage, hashing::HashPass, history::History,
    pipeline::Pipeline,
};
use crate::owner::job::TaskOutput;

pub(super) enum Stage {
    Preparing,
    AwaitingSource(History),
    Hashing {
        history: History,
        pass: HashPass,
    },
    Sending {
        history: History,
        pipeline: Box<Pipeline>,
    },
    Confirming(Confirmation),
    Committing(SavedUpload),
    /// Ends the lease, and then reports the result or, without one, starts another attempt.
    Releasing(Option<Result<SavedUpload, UploadError>>),
    Finished,
}

/// What a round of receipts confirms.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ConfirmationKind {
    BeforeCommit,
    AlreadySaved,
    Archive,
}

pub(super) struct Confirmation {
    pub(super) upload: SavedUpload,
    pub(super) kind: ConfirmationKind,
    pub(super) unrequested: Vec<(PackRef, Holders)>,
    pub(super) pending_count: usize,
    pub(super) confirmed_bytes: u64,
}

impl Confirmation {
    pub(super) fn new(
        upload: SavedUpload,
        kind: ConfirmationKind,
        unrequested: Vec<(PackRef, Holders)>,
    ) -> Self {
        Self { upload, kind, unrequested, pending_count: 0, confirmed_bytes: 0 }
    }
}

impl Stage {
    pub(super) fn add_task_output(&mut self, output: TaskOutput) -> Result<(), UploadError> {
        match (self, output) {
            (Self::Hashing { pass, .. }, TaskOutput::ChunkIds { first_leaf_index, chunk_ids }) => {
                pass.add_chunk_ids(first_leaf_index, chunk_ids);
            }
            (Self::Sending { pipeline, .. }, TaskOutput::Pack { slot, pack, chunk_ids }) => {
                pipeline.add_built_pack(slot, pack, chunk_ids)?;
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn get_progress(&self) -> UploadProgress {
        let (stage, completed_bytes, total_bytes) = match self {
            Self::Preparing | Self::AwaitingSource(_) => (UploadStage::Preparing, 0, 0),
            Self::Hashing { pass, .. } => {
                (UploadStage::Hashing, pass.hashed_bytes, pass.total_bytes)
            }
            Self::Sending { pipeline, .. } => {
                (UploadStage::Sending, pipeline.get_sent_bytes(), pipeline.total_bytes)
            }
            Self::Confirming(Confirmation { upload, kind, confirmed_bytes, .. }) => {
                let stage = match kind {
                    ConfirmationKind::Archive => UploadStage::Archiving,
                    _ => UploadStage::Confirming,
                };
                let lengths = upload.revision.list_all_packs().map(|pack| u64::from(pack.length));
                (stage, *confirmed_bytes, lengths.sum())
            }
            _ => (UploadStage::Confirming, 0, 0),
        };
        UploadProgress { stage, completed_bytes, total_bytes }
    }
}
