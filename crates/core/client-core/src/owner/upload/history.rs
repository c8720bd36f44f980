//! Decisions that depend on a title's saved revisions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use blindcast_format::{
    Epoch, Fingerprint, MerkleRoot, PackRef, PublicKey, Revision, TitleId, TrackHeader, TrackIndex,
    VerifiedHeader,
};
use blindcast_protocol::owner::UploadContext;

use super::{UploadConfig, UploadError};
use crate::owner::{
    KnownEpochs, Source,
    source::{InheritedTracks, KeyVersion},
};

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

    /// Returns the root that precedes the live revisions, which only a deletion changes.
    pub(super) fn get_origin(&self) -> Option<MerkleRoot> {
        let first = self.0.revisions.first();
        first.map_or(self.0.parent, |first| first.get_header().get_description().parent)
    }

    /// Returns whether signed headers lead from the origin back to `root`. Each root is the hash of
    /// a header that names its parent, so routers cannot forge the chain.
    pub(super) fn has_deleted_ancestor(&self, root: MerkleRoot) -> bool {
        let parents: BTreeMap<_, _> = (self.0.deleted_headers.iter())
            .filter_map(|header| VerifiedHeader::verify_signature(header.clone()).ok())
            .map(|header| (header.get_root(), header.get_description().parent))
            .collect();
        std::iter::successors(self.get_origin(), |child| *parents.get(child)?)
            .any(|ancestor| ancestor == root)
    }

    /// Returns the indices of the configured source's revisions from `min_epoch` on.
    pub(super) fn list_source_indices(
        &self,
        config: &UploadConfig,
        min_epoch: Epoch,
    ) -> Vec<usize> {
        let revisions = &self.0.revisions;
        let get_fingerprint =
            |index: usize| revisions[index].get_header().get_description().source_fingerprint;
        let is_of_source = |index: &usize| {
            let fingerprint = get_fingerprint(*index);
            get_epoch(&revisions[*index]) >= min_epoch
                && (fingerprint == config.source_fingerprint
                    || config.equivalent_fingerprints.contains(&fingerprint)
                    || (config.is_repair && fingerprint == get_fingerprint(0)))
        };
        (0..revisions.len()).filter(is_of_source).collect()
    }

    /// Returns whether each range key of the latest epoch would open the same chapter of `source`,
    /// or none. A range key depends only on the bounds of its segments.
    pub(super) fn can_keep_keys(&self, source: &Source, cut: Fingerprint) -> bool {
        let Some(latest) = self.0.revisions.last() else { return false };
        let range_lengths = source.tracks[0].range_lengths.clone();
        let main_track = TrackHeader { range_lengths, ..TrackHeader::default() };
        let indices: BTreeMap<_, _> =
            main_track.list_ranges().map(|range| (range.start, range.end)).zip(0..).collect();
        let has_moved_range = |saved: &Revision| {
            let tracks = saved.get_header().get_track(TrackIndex(0)).into_iter();
            tracks.flat_map(TrackHeader::list_ranges).enumerate().any(|(index, range)| {
                indices.get(&(range.start, range.end)).is_some_and(|other| *other != index)
            })
        };
        // The ranges of a raw file, whose cut is empty, are not granted singly.
        latest.get_header().get_description().cut_fingerprint == cut
            && (source.cut.is_empty()
                || !self.list_revisions(get_epoch(latest)).any(has_moved_range))
    }

    /// Keeps the latest revision's keys if `can_keep_keys` and they are not retired.
    /// Otherwise `source` opens an epoch, with keys that no other source can have had.
    pub(super) fn choose_keys(
        &self,
        source: Fingerprint,
        can_keep_keys: bool,
        known: KnownEpochs,
    ) -> KeyVersion {
        match self.0.revisions.last().map(|revision| revision.get_header().get_description()) {
            Some(latest) if can_keep_keys && latest.epoch >= known.current => latest.into(),
            _ => {
                let epoch = self.get_unused_epoch().max(known.get_min_new_epoch(source));
                KeyVersion { epoch, salt: Some(source) }
            }
        }
    }

    /// Fails if the configured base is not the latest revision.
    pub(super) fn check_base(&self, config: &UploadConfig) -> Result<(), UploadError> {
        let latest = self.0.revisions.last().map(|revision| revision.get_root());
        let is_current = config.base.as_ref().is_none_or(|base| base.root == latest);
        if is_current { Ok(()) } else { Err(UploadError::BaseChanged) }
    }

    /// Looks up the tracks that `source` inherits. Their chunks must be encrypted in `epoch`.
    pub(super) fn find_inherited_tracks<'a>(
        &'a self,
        config: &UploadConfig,
        source: &'a Source,
        epoch: Epoch,
    ) -> Result<InheritedTracks<'a>, UploadError> {
        let find_track = |name: &'a str| {
            let base = config.base.as_ref()?;
            let revision = self
                .list_revisions(epoch)
                .find(|revision| Some(revision.get_root()) == base.root)?;
            let track = TrackIndex(base.track_names.iter().position(|other| other == name)? as u16);
            Some((
                name,
                (
                    revision.get_header().get_track(track)?,
                    revision.manifest.get_track_segments(track),
                ),
            ))
        };
        let names =
            source.tracks.iter().filter(|track| track.is_inherited()).map(|track| &track.name);
        let tracks: Option<_> = names.clone().map(|name| find_track(name)).collect();
        tracks.ok_or_else(|| UploadError::RetiredTracks(names.cloned().collect()))
    }

    pub(super) fn list_saved_packs(&self) -> BTreeSet<PackRef> {
        self.0.revisions.iter().flat_map(|revision| revision.list_all_packs()).copied().collect()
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
