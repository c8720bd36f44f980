//! Decisions that depend on a title's saved revisions.

use std::{collections::BTreeSet, sync::Arc};

use blindcast_format::{Epoch, Fingerprint, PackSerial, PublicKey, Revision, TitleId};
use blindcast_protocol::owner::UploadContext;

use super::UploadError;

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

    /// Returns the latest revision of the source whose epoch is at least `min_epoch`.
    pub(super) fn find_saved(
        &self,
        source: Fingerprint,
        min_epoch: Epoch,
    ) -> Option<&Arc<Revision>> {
        self.0.revisions.iter().rfind(|revision| {
            let description = revision.get_header().get_description();
            description.source_fingerprint == source && description.epoch >= min_epoch
        })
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

pub(super) fn has_any_pack(revision: &Revision, serials: &BTreeSet<PackSerial>) -> bool {
    revision.list_all_packs().any(|pack| serials.contains(&pack.serial))
}
