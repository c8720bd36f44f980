//! The stages of one attempt.

use std::{collections::VecDeque, sync::Arc};

use blindcast_format::Revision;

use super::{
    SavedUpload, UploadError, UploadProgress, UploadStage, confirmation::Confirmation,
    hashing::HashPass, history::History, pipeline::Pipeline,
};
use crate::owner::job::TaskOutput;

pub(super) enum Stage {
    Preparing,
    /// Precedes the repair of a superseded revision, because the run may end at any later step.
    RecordingRepair(Target),
    AwaitingSource(Target),
    Hashing {
        target: Target,
        pass: HashPass,
    },
    Sending {
        target: Target,
        pipeline: Box<Pipeline>,
    },
    /// Holds the relocations that follow the pending one.
    Relocating(VecDeque<Arc<Revision>>),
    Confirming(Confirmation),
    Committing(NewRevision),
    /// Voids the title's late requests, as a commit would, before a saved revision is the result.
    Affirming(Arc<Revision>),
    /// Ends the lease, and then reports the result or, without one, starts another attempt.
    Releasing(Option<Result<SavedUpload, UploadError>>),
    Finished,
}

/// What a source is encrypted for.
pub(super) struct Target {
    pub(super) history: History,
    /// `None` for a new revision.
    pub(super) healed: Option<Arc<Revision>>,
}

pub(super) struct NewRevision {
    pub(super) revision: Arc<Revision>,
    pub(super) new_chunk_count: usize,
    pub(super) history: History,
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
            Self::Preparing | Self::RecordingRepair(_) | Self::AwaitingSource(_) => {
                (UploadStage::Preparing, 0, 0)
            }
            Self::Hashing { pass, .. } => {
                (UploadStage::Hashing, pass.hashed_bytes, pass.total_bytes)
            }
            Self::Sending { pipeline, .. } => {
                (UploadStage::Sending, pipeline.get_sent_bytes(), pipeline.total_bytes)
            }
            Self::Confirming(confirmation) => return confirmation.get_progress(),
            _ => (UploadStage::Confirming, 0, 0),
        };
        UploadProgress { stage, completed_bytes, total_bytes }
    }
}
