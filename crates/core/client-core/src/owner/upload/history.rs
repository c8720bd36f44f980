//! Decisions that depend on a title's saved revisions.

use std::sync::Arc;

use blindcast_format::{Epoch, Fingerprint, PublicKey, Revision, TitleId};
use blindcast_protocol::owner::UploadContext;

use super::{UploadConfig, UploadError};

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

    /// Returns the lowest epoch above those of all revisions.
    pub(super) fn get_unused_epoch(&self) -> Epoch {
        let epochs = self.0.revisions.iter().map(|revision| get_epoch(revision));
        epochs.max().map_or(Epoch(0), |epoch| Epoch(epoch.0.saturating_add(1)))
    }

    pub(super) fn compute_reuse_bounds(&self, config: &UploadConfig) -> ReuseBounds {
        let mut bounds = ReuseBounds::default();
        if config.is_rotating_keys {
            // A deleted title may have used epoch 0, so a rotation never chooses it.
            bounds.min_epoch = self.get_unused_epoch().max(Epoch(1));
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
        let mut revisions = self.0.revisions.iter().enumerate().skip(bounds.min_revision_index);
        let saved = revisions.rfind(|(index, revision)| {
            let fingerprint = get_source_fingerprint(revision);
            get_epoch(revision) >= bounds.min_epoch
                && (fingerprint == config.source_fingerprint
                    || fingerprint == compute_rollback_fingerprint(config, *index))
        });
        saved.map(|(_, revision)| revision)
    }

    /// Returns the source fingerprint of a new revision of `epoch`.
    pub(super) fn choose_fingerprint(&self, config: &UploadConfig, epoch: Epoch) -> Fingerprint {
        let mut fingerprints = self.list_revisions(epoch).map(get_source_fingerprint);
        if fingerprints.any(|fingerprint| fingerprint == config.source_fingerprint) {
            compute_rollback_fingerprint(config, self.0.revisions.len())
        } else {
            config.source_fingerprint
        }
    }

    /// Keeps the latest revision's epoch unless the film was recut or `min_epoch` excludes it.
    pub(super) fn choose_epoch(&self, cut: Fingerprint, min_epoch: Epoch) -> Epoch {
        match self.0.revisions.last().map(|revision| revision.get_header().get_description()) {
            Some(latest) if latest.cut_fingerprint == cut && latest.epoch >= min_epoch => {
                latest.epoch
            }
            _ => self.get_unused_epoch().max(min_epoch),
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

fn get_source_fingerprint(revision: &Revision) -> Fingerprint {
    revision.get_header().get_description().source_fingerprint
}

/// A revision that repeats an earlier one needs its own fingerprint, or both would have one root.
fn compute_rollback_fingerprint(config: &UploadConfig, revision_index: usize) -> Fingerprint {
    let index_bytes = (revision_index as u64).to_le_bytes();
    let content = [&b"rollback"[..], &config.source_fingerprint.0, &index_bytes].concat();
    config.owner.compute_fingerprint(config.title_id, &content)
}
