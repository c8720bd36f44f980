//! A title's latest revision, which the next one keeps except for what a command names.

use anyhow::{Context, bail, ensure};
use blindcast_client_core::owner::{BaseRevision, SavedUpload, UploadError};
use blindcast_format::TitleId;
use blindcast_protocol::owner::RequestError;
use blindcast_title::{Metadata, Track};

use crate::{
    ClientConfig,
    request::{fetch_summary, open_title},
};

/// Each concurrent change of the title costs one attempt.
const MAX_ATTEMPT_COUNT: usize = 16;

#[derive(Clone, Default, clap::Args)]
pub(crate) struct TrackRemovals {
    /// Remove a track, such as subtitle:fr, audio:2 or video:480p
    #[arg(long = "remove-track", value_name = "NAME")]
    pub(crate) names: Vec<String>,
}

/// Calls `save` with the latest revision of `title` and its metadata, again if that is outdated.
pub(crate) fn save_on_latest(
    config: &ClientConfig,
    title: TitleId,
    mut save: impl FnMut(BaseRevision, Option<Metadata>) -> anyhow::Result<SavedUpload>,
) -> anyhow::Result<SavedUpload> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let error =
            match fetch_latest(config, title).and_then(|(base, metadata)| save(base, metadata)) {
                Ok(saved) => return Ok(saved),
                Err(error) => error,
            };
        let consequence = match error.downcast_ref() {
            Some(UploadError::BaseChanged) => continue,
            // The commit may have taken effect.
            Some(UploadError::Stalled { .. }) => {
                "the upload is not confirmed; run it again to resume"
            }
            _ => "the upload is not saved",
        };
        return Err(error).context(consequence);
    }
    bail!("the upload is not saved: title {title} changed {MAX_ATTEMPT_COUNT} times during it")
}

fn fetch_latest(
    config: &ClientConfig,
    title: TitleId,
) -> anyhow::Result<(BaseRevision, Option<Metadata>)> {
    let issuer = match fetch_summary(config, title) {
        Err(error) if error.downcast_ref() == Some(&RequestError::TitleNotFound(title)) => {
            return Ok(Default::default());
        }
        summary => open_title(config, &summary?)?,
    };
    let root = issuer.header.get_root();
    ensure!(
        !config.state.open_title(title)?.value.deleted_roots.contains(&root),
        "the router lists a revision of title {title} that this device deleted: run `delete` again"
    );
    let metadata = Metadata::decode(&issuer.decrypt_metadata()?)?;
    let track_names = metadata.tracks.iter().map(|track| track.name.clone()).collect();
    Ok((BaseRevision { root: Some(root), track_names }, Some(metadata)))
}

/// Replaces the tracks that have the name of an `added` one, appends the others, and removes some.
pub(crate) fn merge_tracks(
    mut tracks: Vec<Track>,
    added: &[Track],
    removals: &TrackRemovals,
) -> anyhow::Result<Vec<Track>> {
    for track in added {
        match tracks.iter_mut().find(|other| other.name == track.name) {
            Some(replaced) => replaced.clone_from(track),
            None => tracks.push(track.clone()),
        }
    }
    let names: Vec<_> = tracks.iter().map(|track| &*track.name).collect();
    for name in &removals.names {
        ensure!(
            names.contains(&&**name),
            "the title has no track {name:?}: its tracks are {}",
            names.join(", ")
        );
        ensure!(name != names[0], "track {name:?} is the title's main track: use `delete`");
    }
    tracks.retain(|track| !removals.names.contains(&track.name));
    blindcast_packaging::number_duplicate_labels(&mut tracks);
    Ok(tracks)
}
