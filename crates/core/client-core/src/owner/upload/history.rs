//! Decisions that depend on a title's saved revisions.

use std::sync::Arc;

use blindcast_format::{Epoch, Fingerprint, MerkleRoot, PublicKey, Revision, TitleId};
use blindcast_protocol::owner::UploadContext;

use super::{UploadConfig, UploadError};
use crate::owner::source::KeyVersion;

/// Limits the saved revisions that can be the result of an upload.
#[derive(Clone, Copy, Default)]
pub(super) struct ReuseBounds {
    pub(super) min_epoch: Epoch,
    pub(super) min_revision_index: usize,
}

/// The router's context, with revisions that are signed by the owner for this title.
pub(super) struct History(pub(super) UploadContext);

impl History {
    pub(super) fn verify(
        context: UploadContext,
        owner: PublicKey,
        title_id: TitleId,
    ) -> Result<Self, UploadError> {
        let is_valid = context.revisions.iter().all(|revision| {
            let header = revision.get_header();
            (header.get_owner(), header.get_title_id()) == (owner, title_id)
                && revision.validate().is_ok()
        });
        if is_valid { Ok(Self(context)) } else { Err(UploadError::InvalidResponse) }
    }

    /// Returns the lowest epoch above those of all revisions, deleted ones included.
    pub(super) fn get_unused_epoch(&self) -> Epoch {
        let epochs = self.0.revisions.iter().map(|revision| get_epoch(revision).get_next());
        epochs.fold(self.0.next_epoch, Epoch::max)
    }

    pub(super) fn get_parent(&self) -> Option<MerkleRoot> {
        self.0.revisions.last().map(|revision| revision.get_root()).or(self.0.parent)
    }

    pub(super) fn compute_reuse_bounds(&self, config: &UploadConfig) -> ReuseBounds {
        let mut bounds = ReuseBounds::default();
        if config.is_rotating_keys {
            bounds.min_epoch = self.get_unused_epoch();
        }
        if config.is_revision {
            bounds.min_revision_index = self.0.revisions.len().saturating_sub(1);
        }
        bounds
    }

    /// Returns the latest revision of the configured source that is within `bounds`.
    pub(super) fn find_saved(
        &self,
        config: &UploadConfig,
        bounds: ReuseBounds,
    ) -> Option<&Arc<Revision>> {
        self.0.revisions.iter().skip(bounds.min_revision_index).rfind(|revision| {
            let description = revision.get_header().get_description();
            description.epoch >= bounds.min_epoch
                && description.source_fingerprint == config.source_fingerprint
        })
    }

    /// Keeps the latest revision's keys unless the film was recut or `min_epoch` excludes them.
    /// Otherwise `source` opens an epoch, with keys that no other source can have had.
    pub(super) fn choose_keys(
        &self,
        source: Fingerprint,
        cut: Fingerprint,
        min_epoch: Epoch,
    ) -> KeyVersion {
        match self.0.revisions.last().map(|revision| revision.get_header().get_description()) {
            Some(latest) if latest.cut_fingerprint == cut && latest.epoch >= min_epoch => {
                latest.into()
            }
            _ => KeyVersion { epoch: self.get_unused_epoch().max(min_epoch), salt: Some(source) },
        }
    }

    /// Returns the revisions whose chunks a revision of `epoch` can share, oldest first.
    pub(super) fn list_revisions(&self, epoch: Epoch) -> impl Iterator<Item = &Revision> + Clone {
        let revisions = self.0.revisions.iter().map(Arc::as_ref);
        revisions.filter(move |revision| get_epoch(revision) == epoch)
    }
}

pub(super) fn get_epoch(revision: &Revision) -> Epoch {
    revision.get_header().get_description().epoch
}
