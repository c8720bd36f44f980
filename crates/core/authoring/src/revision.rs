//! A title's latest revision, which the next one keeps except for what an edit names.

use anyhow::ensure;
use blindcast_client_core::owner::{BaseRevision, KnownEpochs};
use blindcast_format::{MerkleRoot, VerifiedHeader};
use blindcast_keys::RootSecret;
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
}

impl TitleState {
    pub fn record_deletion(&mut self, latest: &VerifiedHeader, roots: &[MerkleRoot]) {
        self.epochs.record_deletion(latest.get_description());
        self.deleted_roots.extend(roots);
    }
}

pub fn open_latest(
    owner: &RootSecret,
    summary: &TitleSummary,
    state: &TitleState,
) -> anyhow::Result<(BaseRevision, Metadata)> {
    let issuer = open_title(owner, summary)?;
    let (title, root) = (issuer.header.get_title_id(), issuer.header.get_root());
    ensure!(
        !state.deleted_roots.contains(&root),
        "the router lists a revision of title {title} that this device deleted: delete it again"
    );
    let metadata = read_metadata(&issuer)?;
    let track_names = metadata.tracks.iter().map(|track| track.name.clone()).collect();
    Ok((BaseRevision { root: Some(root), track_names }, metadata))
}

/// Replaces the tracks that have the name of an `added` one, appends the others, and removes some.
pub fn merge_tracks(
    mut tracks: Vec<Track>,
    added: &[Track],
    removed_names: &[String],
) -> anyhow::Result<Vec<Track>> {
    for track in added {
        match tracks.iter_mut().find(|other| other.name == track.name) {
            Some(replaced) => replaced.clone_from(track),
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
    tracks.retain(|track| !removed_names.contains(&track.name));
    blindcast_packaging::number_duplicate_labels(&mut tracks);
    Ok(tracks)
}

/// Returns the metadata of a packaged `film`, with the other tracks of the `latest` revision.
pub fn merge_film(
    latest: Option<Metadata>,
    film: &Metadata,
    removed_names: &[String],
) -> anyhow::Result<Metadata> {
    let is_packaged = |name: &str| film.find_track(name).is_some();
    let has_same_timeline = latest.as_ref().is_some_and(|latest| latest.timeline == film.timeline);
    // The same cut can share chunks with the latest revision, which needs the same stored form.
    let base = latest.as_ref().filter(|_| has_same_timeline);
    let packaging_version = base.unwrap_or(film).packaging_version;
    let mut tracks = latest.map(|latest| latest.tracks).unwrap_or_default();
    tracks.retain(|track| !track.is_video() || is_packaged(&track.name));
    let tracks = merge_tracks(tracks, &film.tracks, removed_names)?;
    for track in tracks.iter().filter(|track| track.is_audio() && !is_packaged(&track.name)) {
        ensure!(
            has_same_timeline,
            "track {} does not fit the new video's segments: add it again with --audio, or drop it with --remove-track",
            track.name
        );
    }
    Ok(Metadata { tracks, packaging_version, ..film.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_title_keeps_its_packaging_version_until_a_recut() {
        let create_film = |packaging_version, duration_ms| Metadata {
            packaging_version,
            timeline: vec![duration_ms].into(),
            ..Metadata::describe_raw_file("film".into(), 0)
        };
        for (duration_ms, expected) in [(2000, 1), (1000, 2)] {
            let merged = merge_film(Some(create_film(1, 2000)), &create_film(2, duration_ms), &[]);
            assert_eq!(merged.unwrap().packaging_version, expected);
        }
    }
}
