//! A title's latest revision, which the next one keeps except for what an edit names.

use anyhow::ensure;
use blindcast_client_core::owner::{BaseRevision, KnownEpochs};
use blindcast_format::{MerkleRoot, VerifiedHeader};
use blindcast_keys::RootSecret;
use blindcast_packaging::ladder::DecoderSupport;
use blindcast_protocol::owner::TitleSummary;
use blindcast_title::{Metadata, Track};
use serde::{Deserialize, Serialize};

use crate::summary::{open_title, read_metadata};

/// Attempts to save a revision. Each concurrent change of the title costs one.
pub const MAX_ATTEMPT_COUNT: usize = 16;

/// What a device remembers of a title, so that it need not trust routers for it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TitleState {
    pub epochs: KnownEpochs,
    deleted_roots: Vec<MerkleRoot>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_undeletion: Option<Undeletion>,
}

/// An `undelete` that this device has requested and not confirmed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Undeletion {
    pub deleted_root: MerkleRoot,
    pub restored_root: MerkleRoot,
    /// The later deletions that have lost packs.
    #[serde(default)]
    pub skipped_roots: Vec<MerkleRoot>,
}

impl TitleState {
    pub fn has_deleted(&self, root: MerkleRoot) -> bool {
        self.deleted_roots.contains(&root)
    }

    pub fn record_deletion(&mut self, latest: &VerifiedHeader, roots: &[MerkleRoot]) {
        self.epochs.record_latest(latest, false);
        self.epochs.record_deletion(latest.get_description());
        self.deleted_roots.extend(roots);
    }
}

/// Returns the base and the metadata from which an edit starts.
pub fn open_latest(
    owner: &RootSecret,
    summary: &TitleSummary,
    state: &TitleState,
) -> anyhow::Result<(BaseRevision, Metadata)> {
    let issuer = open_title(owner, summary)?;
    let (title, root) = (issuer.header.get_title_id(), issuer.header.get_root());
    ensure!(
        !state.has_deleted(root),
        "the router lists a revision of title {title} that this device deleted: delete it again"
    );
    let mut metadata = read_metadata(&issuer)?;
    metadata.chapter_sources = metadata.list_chapter_sources(&issuer.header);
    let track_names = metadata.tracks.iter().map(|track| track.name.clone()).collect();
    Ok((BaseRevision { root: Some(root), track_names }, metadata))
}

/// Returns whether many devices cannot play the main one of `tracks`.
pub(crate) fn has_limited_support(tracks: &[Track]) -> bool {
    let codec = tracks[0].get_codec_and_rate().map(|(codec, _)| codec);
    codec.is_some_and(|codec| matches!(DecoderSupport::from_codec(codec), DecoderSupport::Limited))
}

/// Replaces the tracks that have the name of an `added` one, appends the others, and removes some.
/// A replaced track keeps its label.
pub fn merge_tracks(
    mut tracks: Vec<Track>,
    added: &[Track],
    removed_names: &[String],
) -> anyhow::Result<Vec<Track>> {
    for track in added {
        match tracks.iter_mut().find(|other| other.name == track.name) {
            Some(replaced) => *replaced = Track { label: replaced.label.clone(), ..track.clone() },
            None => tracks.push(track.clone()),
        }
    }
    let names: Vec<_> = tracks.iter().map(|track| &*track.name).collect();
    for name in removed_names {
        ensure!(
            names.contains(&&**name),
            "the title has no track {name:?}: its tracks are {}",
            names.join(", ")
        );
        ensure!(name != names[0], "track {name:?} is the title's main track: use `delete`");
    }
    let count_renditions =
        |tracks: &[Track]| tracks.iter().skip(1).filter(|track| track.is_video()).count();
    let had_rendition = count_renditions(&tracks) > 0;
    tracks.retain(|track| !removed_names.contains(&track.name));
    ensure!(
        !(had_rendition && count_renditions(&tracks) == 0 && has_limited_support(&tracks)),
        "that would remove the title's only H.264 track, and many devices cannot play its main one: \
         keep a rendition, or add another with `upload FILE --rendition`"
    );
    blindcast_packaging::number_duplicate_labels(&mut tracks);
    Ok(tracks)
}
