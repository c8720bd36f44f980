//! The tracks of a packaged film in a title: matched for a new revision, or as a saved one stores them.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Context;
use blindcast_format::Revision;

use super::{FilmChanges, TitleHistory, is_edit};
use crate::{
    source::PackagedTracks,
    tracks::{
        ContentMatch, MatchRequest, SavedTracks, StreamAssignment, TrackMapping,
        find_packaged_name, match_streams, resolve_file_name,
    },
};

impl TitleHistory {
    /// Returns the track of each stream of `film`, and of each file in `changes.named_tracks`. Fails
    /// with the `--map` options if that of a stream is ambiguous.
    pub fn match_tracks(
        &self,
        film: &Arc<impl PackagedTracks>,
        changes: &FilmChanges,
        assignments: &[StreamAssignment],
    ) -> anyhow::Result<TrackMapping> {
        let (packaged, file_names) = (film.get_metadata(), &changes.named_tracks);
        let latest_tracks = self.get_latest().map_or(&[][..], |latest| &latest.tracks);
        let excluded_names = [&file_names[..], &changes.removed_tracks].concat();
        let file_tracks: Vec<_> = (file_names.iter())
            .map(|name| resolve_file_name(name, latest_tracks, &excluded_names))
            .collect();
        let mut saved = SavedTracks::default();
        let edit_flags = std::iter::once(false).chain(self.revisions.array_windows().map(is_edit));
        for (revision, is_edit) in self.revisions.iter().zip(edit_flags) {
            saved.add_revision(&revision.metadata, is_edit);
        }
        let compare_content = |stream_name: &str, track_name: &str| {
            let Some(name) = find_packaged_name(packaged, file_names, stream_name) else {
                return ContentMatch::None;
            };
            let mut versions = Vec::from_iter(self.revisions.iter().rev());
            versions.retain(|saved| saved.find_segments(track_name).is_some());
            versions.dedup_by_key(|saved| saved.find_segments(track_name));
            match versions
                .iter()
                .position(|saved| self.has_saved_chunks(film, name, saved, track_name))
            {
                Some(0) => ContentMatch::Latest,
                Some(_) => ContentMatch::Earlier,
                None => ContentMatch::None,
            }
        };
        let streams = packaged.origin.as_ref().map_or(&[][..], |origin| &origin.streams);
        let is_omitted = |name: &&String| {
            !file_names.contains(name) && find_packaged_name(packaged, file_names, name).is_none()
        };
        let omitted_names = streams.iter().map(|stream| &stream.name).filter(is_omitted);
        let streams = match_streams(&MatchRequest {
            streams,
            omitted_names: &Vec::from_iter(omitted_names.cloned()),
            saved: &saved,
            assignments,
            stored_tracks: saved.find_stored_tracks(changes.file.plain_fingerprint, streams),
            file_tracks: &file_tracks,
            removed_tracks: &changes.removed_tracks,
            compare_content: &compare_content,
        })?;
        let files = file_names.iter().cloned().zip(file_tracks.into_iter().map(Some)).collect();
        Ok(TrackMapping { streams, files })
    }

    /// Returns the mapping that `healed` stores, with a track for each of the added `file_names`. A
    /// file is left out if a stream of `film` yields the saved chunks of its track.
    pub fn restore_mapping(
        &self,
        film: &Arc<impl PackagedTracks>,
        file_names: &[String],
        healed: &Revision,
    ) -> anyhow::Result<TrackMapping> {
        let saved = self.find_revision(healed).context("the title lacks the repaired revision")?;
        let mut mapping = TrackMapping::from_saved(&saved.metadata);
        mapping.files = file_names.iter().map(|name| (name.clone(), None)).collect();
        let choose_track = |file_name: &String| {
            let name = resolve_file_name(file_name, &saved.metadata.tracks, file_names);
            let is_from_stream = film.get_metadata().tracks.iter().any(|track| {
                mapping.find_stream_track(&track.name) == Some(&name)
                    && self.has_saved_chunks(film, &track.name, saved, &name)
            });
            (file_name.clone(), (!is_from_stream).then_some(name))
        };
        mapping.files = BTreeMap::from_iter(file_names.iter().map(choose_track));
        Ok(mapping)
    }
}
