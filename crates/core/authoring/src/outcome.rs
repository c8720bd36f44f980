//! What the result of an upload or a withdrawal says is in effect.

use std::fmt;

use blindcast_client_core::owner::{CommitState, LostTracks, UploadError};
use blindcast_format::TrackIndex;
use blindcast_keys::RootSecret;
use blindcast_protocol::RouterId;

use crate::summary::read_saved_metadata;

pub const NOT_SAVED: &str = "the upload is not saved";

/// The context of an error that followed the commit.
#[derive(Debug)]
pub struct Unconfirmed;

impl fmt::Display for Unconfirmed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the upload is in effect, but not confirmed; run it again to resume")
    }
}

/// Returns what a command that is in effect has not reached, with a line feed before each sentence.
pub fn describe_gaps(is_archived: bool, skipped_routers: &[RouterId]) -> String {
    let mut text = String::new();
    if !is_archived {
        text +=
            "\nThis is in effect, but not archived yet: a restore of the catalog could undo it.";
    }
    if !skipped_routers.is_empty() {
        let ids: Vec<_> = skipped_routers.iter().map(|id| id.0).collect();
        text += &format!("\nRouters {ids:?} did not answer, and may deliver until they reconnect.");
    }
    text
}

/// Adds to the error of an upload whether it is saved, and which links stay dead.
pub fn explain_failure(
    owner: &RootSecret,
    state: CommitState,
    error: anyhow::Error,
) -> anyhow::Error {
    let consequence = match (error.downcast_ref(), state) {
        (Some(UploadError::Unrestored { lost_tracks, .. }), _) => {
            format!("the repair is incomplete, and {}", describe_lost_tracks(owner, lost_tracks))
        }
        (Some(UploadError::OnlyRepaired { .. }), _) => "no revision was added".into(),
        (Some(UploadError::TitleDeleted), CommitState::Committed) => {
            "the upload was in effect, and `undelete` restores it with the title".into()
        }
        (Some(UploadError::TitleDeleted), CommitState::Unknown) => {
            "the upload may have been in effect, and `undelete` then restores it with the title"
                .into()
        }
        (Some(UploadError::Stalled { .. }), CommitState::Uncommitted) => {
            format!("{NOT_SAVED}; run it again to resume")
        }
        (_, CommitState::Uncommitted) => NOT_SAVED.into(),
        (_, CommitState::Unknown) => {
            "the upload is not confirmed, and may be in effect; run it again to resume".into()
        }
        (_, CommitState::Committed) => return error.context(Unconfirmed),
    };
    error.context(consequence)
}

/// Returns a clause that names the revisions and tracks whose links do not work.
pub fn describe_lost_tracks(owner: &RootSecret, lost_tracks: &[LostTracks]) -> String {
    let describe_revision = |lost: &LostTracks| {
        let (number, suffix) =
            (lost.revision_number, if lost.is_latest { " (the latest)" } else { "" });
        let names = list_lost_names(owner, lost).join(", ");
        let cause = match &list_track_names(owner, lost, &lost.differing_tracks)[..] {
            [] => String::new(),
            names => format!(" (this file now yields other bytes for {})", names.join(", ")),
        };
        format!("links to revision {number}{suffix} cannot read {names}{cause}")
    };
    lost_tracks.iter().map(describe_revision).collect::<Vec<_>>().join("; ")
}

pub fn list_lost_names(owner: &RootSecret, lost: &LostTracks) -> Vec<String> {
    list_track_names(owner, lost, &lost.tracks)
}

fn list_track_names(owner: &RootSecret, lost: &LostTracks, tracks: &[TrackIndex]) -> Vec<String> {
    let metadata = read_saved_metadata(owner, &lost.header).ok();
    let get_name = |index: &TrackIndex| match metadata
        .as_ref()
        .and_then(|metadata| metadata.get_track(*index))
    {
        Some(track) => track.name.clone(),
        None => format!("track {}", index.0 + 1),
    };
    tracks.iter().map(get_name).collect()
}

/// Returns whether `error` is that of a repair after which the latest revision still has lost tracks.
pub fn is_latest_unrestored(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(UploadError::Unrestored { lost_tracks, .. })
        if lost_tracks.iter().any(|lost| lost.is_latest))
}
