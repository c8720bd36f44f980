//! A new revision from a video file, which keeps the edits that the title's revisions show.
//!
//! An edit is a revision from the video file of its predecessor. What an edit replaced or removed
//! does not return with a file that still has it, unless the command names it or another video
//! file has changed it since.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, ensure};
use blindcast_client_core::owner::{FilmMatcher, Source};
use blindcast_format::{Fingerprint, Revision, Segment, TrackIndex};
use blindcast_keys::RootSecret;
use blindcast_packaging::{
    EXACT_CUT_VERSION, PACKAGING_VERSION, UHD_VERSION, language::is_language_tag,
};
use blindcast_title::{FilmOrigin, Metadata, Track, TrackKind};

use crate::{
    chapter_titles::{
        TracedChapter, apply_edits, has_outdated_titles, list_chapters, trace_revision,
    },
    revision::{has_limited_support, merge_tracks},
    source::{
        PackagedTracks, SubtitledFilm, create_partial_source, create_source, list_cut_end_segments,
    },
    summary::read_saved_metadata,
    tracks::{get_audio_names, is_embedded, is_remapped, move_default_audio},
};

mod mapping;

struct SavedRevision {
    revision: Arc<Revision>,
    metadata: Metadata,
}

impl SavedRevision {
    fn get_fingerprint(&self) -> Fingerprint {
        self.revision.get_header().get_description().source_fingerprint
    }

    fn get_file(&self) -> Option<Fingerprint> {
        Some(self.metadata.origin.as_ref()?.file)
    }

    fn has_override(&self, name: &str) -> bool {
        self.metadata.origin.as_ref().is_some_and(|origin| origin.overridden_tracks.contains(name))
    }

    /// Returns whether the upload left out a stream that may be for the track `name`.
    fn has_unknown_stream(&self, name: &str) -> bool {
        name.starts_with("subtitle:")
            && self.metadata.origin.as_ref().is_some_and(|origin| {
                origin.subtitle_streams.contains(FilmOrigin::UNKNOWN_SUBTITLE_STREAM)
            })
    }

    /// Returns whether the video file may have a stream for the track `name`.
    fn may_have_stream(&self, name: &str) -> bool {
        self.metadata.origin.as_ref().map_or(self.metadata.find_track(name).is_some(), |origin| {
            origin.subtitle_streams.iter().chain(&origin.audio_names).any(|stream| stream == name)
                || self.has_unknown_stream(name)
        })
    }

    fn get_main_segments(&self) -> &[Segment] {
        self.revision.manifest.get_track_segments(TrackIndex(0))
    }

    fn find_segments(&self, name: &str) -> Option<&[Segment]> {
        Some(self.revision.manifest.get_track_segments(self.metadata.find_track(name)?))
    }
}

/// A revision, with its predecessor first.
type RevisionPair = [SavedRevision; 2];

/// Without a recorded origin, a revision is an edit if `edit`, Studio or `--rendition` can have made it.
fn is_edit([before, after]: &RevisionPair) -> bool {
    if after.get_file().is_some() {
        return before.get_file() == after.get_file()
            && before.get_main_segments() == after.get_main_segments()
            && !is_remapped(&before.metadata, &after.metadata);
    }
    after.metadata.tracks.iter().enumerate().all(|(index, track @ Track { name, .. })| {
        let is_rendition = index > 0 && track.is_video();
        let is_dub = name.strip_prefix("audio:").is_some_and(is_language_tag);
        is_rendition
            || is_dub
            || track.is_subtitle()
            || before.find_segments(name) == after.find_segments(name)
    })
}

/// Returns whether a change of the track `name` is the owner's, and not a video file's. A file that is
/// read in another encoding has other subtitles.
fn is_track_edit(pair: &RevisionPair, name: &str) -> bool {
    let [before, after] = pair.each_ref().map(|saved| {
        let origin = saved.metadata.origin.as_ref();
        origin.map(|origin| &origin.subtitle_encodings).filter(|encodings| !encodings.is_empty())
    });
    (is_edit(pair) && before == after) || pair[1].has_override(name)
}

/// Returns whether two packaging versions yield the same chapters, labels and subtitle chunks, as long
/// as they yield the same segments.
fn has_comparable_rules(first: u32, second: u32) -> bool {
    first == second || first.min(second) + 1 >= EXACT_CUT_VERSION
}

/// Returns whether `film` keeps a size, a codec or keyframes of its file that the rules of `saved` did not.
fn has_upgraded_video(saved: &Metadata, film: &Metadata) -> bool {
    let describe_video = |metadata: &Metadata| match &metadata.tracks.first()?.kind {
        TrackKind::Video { codec, height, .. } => Some((codec.starts_with("avc1"), *height)),
        _ => None,
    };
    (saved.packaging_version < UHD_VERSION && film.packaging_version >= UHD_VERSION)
        && (saved.timeline != film.timeline || describe_video(saved) != describe_video(film))
}

fn has_same_times(first: &Metadata, second: &Metadata) -> bool {
    first.chapters.len() == second.chapters.len()
        && (0..first.chapters.len())
            .all(|index| first.get_chapter_times_ms(index) == second.get_chapter_times_ms(index))
}

/// Returns the matcher of the revisions from the video file with the plain fingerprint `file`.
pub fn create_film_matcher(owner: &RootSecret, file: Fingerprint) -> FilmMatcher {
    let owner = owner.clone();
    Arc::new(move |header| {
        let origin = read_saved_metadata(&owner, header).ok()?.origin;
        let is_plain = header.get_description().source_fingerprint == file;
        origin.map(|origin| origin.file == file).or(is_plain.then_some(true))
    })
}

/// A title's saved revisions, oldest first.
pub struct TitleHistory {
    owner: RootSecret,
    revisions: Vec<SavedRevision>,
}

/// Identifies the video file of an upload.
#[derive(Clone, Copy)]
pub struct FilmFile {
    /// The source fingerprint of the file without options.
    pub plain_fingerprint: Fingerprint,
    pub source_fingerprint: Fingerprint,
    /// Whether the title's ID derives from this file.
    pub is_first: bool,
}

/// What a command says about the tracks of a new revision.
pub struct FilmChanges {
    pub file: FilmFile,
    /// The tracks that its options add or replace.
    pub named_tracks: Vec<String>,
    pub removed_tracks: Vec<String>,
    /// The command also replaces what earlier packaging rules made of the same file.
    pub is_replacement: bool,
}

impl FilmChanges {
    fn is_named(&self, name: &String) -> bool {
        self.named_tracks.contains(name) || self.removed_tracks.contains(name)
    }
}

impl TitleHistory {
    pub fn open(owner: &RootSecret, revisions: &[Arc<Revision>]) -> anyhow::Result<Self> {
        let open_revision = |revision: &Arc<Revision>| {
            let metadata = read_saved_metadata(owner, revision.get_header())?;
            Ok(SavedRevision { revision: revision.clone(), metadata })
        };
        let revisions = revisions.iter().map(open_revision).collect::<anyhow::Result<_>>()?;
        Ok(Self { owner: owner.clone(), revisions })
    }

    pub fn get_latest(&self) -> Option<&Metadata> {
        self.revisions.last().map(|saved| &saved.metadata)
    }

    /// Returns whether the latest revision is from `file`, or is an edit of one that is.
    pub fn is_latest_from_file(&self, file: FilmFile) -> bool {
        let Some((first, latest)) = self.revisions.first().zip(self.revisions.last()) else {
            return true;
        };
        if let Some(fingerprint) = latest.get_file() {
            return fingerprint == file.plain_fingerprint;
        }
        let edit_count =
            self.revisions.array_windows().rev().take_while(|pair| is_edit(pair)).count();
        self.revisions.iter().rev().take(edit_count + 1).any(|saved| {
            [file.plain_fingerprint, file.source_fingerprint].contains(&saved.get_fingerprint())
                || (file.is_first && saved.get_fingerprint() == first.get_fingerprint())
        })
    }

    /// Returns `names` without those that an earlier revision had and `tracks` lack, so that the
    /// command that removed them can be repeated.
    pub fn list_pending_removals(&self, names: &[String], tracks: &[&[Track]]) -> Vec<String> {
        let is_pending = |name: &&String| {
            tracks.iter().copied().flatten().any(|track| track.name == **name)
                || self.revisions.iter().all(|saved| saved.metadata.find_track(name).is_none())
        };
        names.iter().filter(is_pending).cloned().collect()
    }

    /// Returns the owner's changes of a value, latest first, back to the last change that a video
    /// file is known to have made.
    fn list_edits<'a, T: PartialEq>(
        &'a self,
        get_value: impl Fn(&'a SavedRevision) -> T,
        is_by_owner: impl Fn(&RevisionPair) -> bool,
    ) -> Vec<&'a RevisionPair> {
        (self.revisions.array_windows().rev())
            .filter(|[before, after]| get_value(before) != get_value(after))
            .take_while(|pair| is_by_owner(pair) || pair[1].get_file().is_none())
            .filter(|pair| is_by_owner(pair))
            .collect()
    }

    /// Returns whether an edit changed a property away from the value that `film` has.
    fn is_superseded<T: PartialEq>(
        &self,
        film: &Metadata,
        get_value: impl Fn(&Metadata) -> Option<T>,
        is_by_owner: impl Fn(&RevisionPair) -> bool,
    ) -> bool {
        let edits = self.list_edits(|saved| get_value(&saved.metadata), is_by_owner);
        edits.iter().any(|[before, _]| get_value(&before.metadata) == get_value(film))
    }

    /// Returns the chapters of the latest revision, with the titles that edits have replaced.
    fn trace_chapters(&self) -> Vec<TracedChapter<'_>> {
        let first = self.revisions.first().map(|saved| list_chapters(&saved.metadata));
        self.revisions.array_windows().fold(first.unwrap_or_default(), |saved, pair| {
            trace_revision(&saved, list_chapters(&pair[1].metadata), is_edit(pair))
        })
    }

    /// Returns whether the latest video file itself has the current chapter titles.
    fn has_exported_titles(&self) -> bool {
        let export = self.revisions.array_windows().rev().find(|pair| !is_edit(pair));
        export.zip(self.get_latest()).is_some_and(|([_, export], latest)| {
            let Metadata { origin, chapters, .. } = &export.metadata;
            origin.as_ref().is_some_and(|origin| origin.has_own_chapter_titles)
                && *chapters == latest.chapters
        })
    }

    /// Returns whether a revision has the track `name`, or its upload removed that from the file.
    fn has_had_track(&self, name: &str) -> bool {
        self.revisions.iter().any(|SavedRevision { metadata, .. }| {
            let removed = metadata.origin.iter().flat_map(|origin| &origin.removed_streams);
            removed.chain(&metadata.tracks).any(|track| track.name == name)
        })
    }

    /// Returns whether an option removed the track `name` since the title last had it.
    fn is_removed_by_option(&self, name: &str) -> bool {
        (self.revisions.iter().rev())
            .take_while(|saved| saved.metadata.find_track(name).is_none())
            .any(|saved| saved.has_override(name))
    }

    /// Returns whether the command that first saved a video file overrode or left out its track
    /// `name`, and no video file has changed that track since. No revision shows what the file has.
    /// An option overrides nothing unless its own or an earlier video file has such a stream.
    fn has_unsaved_original(&self, name: &str) -> bool {
        let is_change_by_upload = |pair @ [before, after]: &RevisionPair| {
            before.find_segments(name) != after.find_segments(name) && !is_edit(pair)
        };
        let change_index = self
            .revisions
            .array_windows()
            .rposition(is_change_by_upload)
            .map_or(0, |index| index + 1);
        self.revisions
            .get(change_index)
            .is_some_and(|saved| saved.has_override(name) || saved.has_unknown_stream(name))
            && self.revisions.iter().enumerate().any(|(index, saved)| {
                saved.may_have_stream(name) && (index <= change_index || saved.has_override(name))
            })
    }

    /// `kept_names` are the tracks that the revision inherits although `film` has them.
    fn create_origin(
        &self,
        film: &Metadata,
        changes: &FilmChanges,
        kept_names: &[String],
    ) -> FilmOrigin {
        let file = changes.file.plain_fingerprint;
        let mut overridden_tracks =
            match self.get_latest().and_then(|latest| latest.origin.as_ref()) {
                Some(origin) if origin.file == file => origin.overridden_tracks.clone(),
                _ => BTreeSet::from_iter(kept_names.iter().cloned()),
            };
        let named =
            film.tracks.iter().filter(|track| !track.is_video() && changes.is_named(&track.name));
        overridden_tracks.extend(named.map(|track| track.name.clone()));
        // A removal also counts for a stream that only an earlier video file has. Studio removes
        // lost tracks, which is no choice of the owner.
        let is_earlier_stream = |name: &&String| {
            self.revisions.iter().any(|saved| {
                saved.metadata.tracks.iter().any(|track| {
                    track.name == **name
                        && !track.is_video()
                        && (is_embedded(track) || saved.may_have_stream(name))
                })
            })
        };
        let removals = changes.removed_tracks.iter().filter(|_| changes.is_replacement);
        overridden_tracks.extend(removals.filter(is_earlier_stream).cloned());
        let is_removed_stream =
            |track: &&Track| !track.is_video() && changes.removed_tracks.contains(&track.name);
        let cut = self.find_same_times(film).map_or(film, |saved| &saved.metadata);
        FilmOrigin {
            file,
            overridden_tracks,
            cut_end_segments: list_cut_end_segments(cut),
            removed_streams: film.tracks.iter().filter(is_removed_stream).cloned().collect(),
            ..film.origin.clone().unwrap_or_default()
        }
    }

    /// Returns the latest revision with the chapter times of `film`.
    fn find_same_times(&self, film: &Metadata) -> Option<&SavedRevision> {
        self.revisions.iter().rfind(|saved| has_same_times(&saved.metadata, film))
    }

    /// A chapter keeps its saved source if it is from the same video file, or has the same chunks.
    /// Every audio track is compared too, because chapters can share a still picture. `source` has
    /// all tracks of `film`.
    fn identify_chapters(
        &self,
        film: &Metadata,
        source: &Source,
        file: FilmFile,
    ) -> anyhow::Result<Vec<Fingerprint>> {
        let Some(SavedRevision { revision, metadata }) = self.find_same_times(film) else {
            return Ok(vec![file.plain_fingerprint; film.chapters.len()]);
        };
        let mut sources = metadata.list_chapter_sources(revision.get_header());
        if self.is_latest_from_file(file)
            && self.get_latest().is_some_and(|latest| has_same_times(latest, film))
        {
            return Ok(sources);
        }
        for (track, details) in film.iter_tracks() {
            let is_compared = details.name == "video" || details.is_audio();
            let Some(saved_track) = metadata.find_track(&details.name).filter(|_| is_compared)
            else {
                continue;
            };
            let matches =
                source.compare_ranges(track.0.into(), &self.owner, revision, saved_track)?;
            for (source, _) in sources.iter_mut().zip(matches).filter(|(_, is_equal)| !is_equal) {
                *source = file.plain_fingerprint;
            }
        }
        Ok(sources)
    }

    /// Returns the source of a revision with the tracks of `film` and the other tracks of the
    /// latest revision, and notes on where it differs from `film`. `download_subtitles` returns
    /// the named track of a revision as one WebVTT document.
    pub fn merge_film(
        &self,
        film: Arc<impl PackagedTracks>,
        changes: &FilmChanges,
        download_subtitles: impl Fn(&Revision, &str) -> anyhow::Result<String>,
    ) -> anyhow::Result<(Source, Vec<String>)> {
        let (packaged, mut notes) = (film.get_metadata(), Vec::new());
        let whole_film = create_source(packaged, Some(film.clone()))?;
        let chapter_sources = self.identify_chapters(packaged, &whole_film, changes.file)?;
        let mut metadata = Metadata { chapter_sources, ..packaged.clone() };
        let Some(latest) = self.get_latest() else {
            let tracks = merge_tracks(Vec::new(), &packaged.tracks, &changes.removed_tracks)?;
            let origin = Some(self.create_origin(packaged, changes, &[]));
            return Ok((
                create_source(&Metadata { tracks, origin, ..metadata }, Some(film))?,
                notes,
            ));
        };
        // With the same file and rules, every change since its first revision is the owner's.
        let is_same_file = self.is_latest_from_file(changes.file)
            && (!changes.is_replacement
                || has_comparable_rules(latest.packaging_version, PACKAGING_VERSION))
            && !has_upgraded_video(latest, packaged)
            && !is_remapped(latest, packaged);
        let edited = if is_same_file && packaged.chapters.len() == latest.chapters.len() {
            list_chapters(latest)
        } else {
            let (saved, chapters) = (self.trace_chapters(), list_chapters(packaged));
            if self.has_exported_titles() && !has_outdated_titles(&saved, &chapters) {
                chapters
            } else {
                apply_edits(&saved, chapters)
            }
        };
        for (index, chapter) in metadata.chapters.iter_mut().enumerate() {
            let title = edited[index].title;
            if title != chapter.title {
                notes.push(format!("chapter {}: keeps its edited title {title:?}", index + 1));
                chapter.title = title.into();
            }
        }

        let mut tracks = latest.tracks.clone();
        tracks.retain(|track| !track.is_video() || packaged.find_track(&track.name).is_some());
        let (mut added, mut kept_names) = (Vec::new(), Vec::new());
        for (index, track @ Track { name, .. }) in packaged.tracks.iter().enumerate() {
            let find_track =
                |metadata: &Metadata| metadata.get_track(metadata.find_track(name)?).cloned();
            let is_named = changes.is_named(name);
            if let Some(saved) = tracks.iter_mut().find(|saved| saved.name == *name) {
                let old = saved.language.as_deref().unwrap_or("und");
                if let Some(new) = &track.language
                    && old != new
                {
                    notes.push(format!("{name}: language {new} replaces language {old}"));
                }
                let get_label = |metadata: &Metadata| Some(find_track(metadata)?.label);
                if !is_same_file && !self.is_superseded(packaged, get_label, is_edit) {
                    saved.label.clone_from(&track.label);
                }
                // An edit can also replace a stream that has taken the name of an added dub.
                let is_editable_audio = !is_embedded(track)
                    && (self.revisions.iter())
                        .any(|saved| get_audio_names(&saved.metadata).contains(name));
                if (track.is_subtitle() || is_editable_audio)
                    && !is_named
                    && self.has_other_subtitles(
                        packaged,
                        &whole_film,
                        index,
                        is_same_file,
                        &mut notes,
                    )?
                {
                    kept_names.push(name.clone());
                    continue;
                }
            } else {
                // Its name identifies an audio stream, even if its tag was added or omitted.
                let get_language = |metadata: &Metadata| {
                    Some(find_track(metadata)?.language.filter(|_| !is_embedded(track)))
                };
                let is_by_owner = |pair: &RevisionPair| is_track_edit(pair, name);
                // The owner removed a rendition beside a main track that every device could play,
                // or beside another rendition that this film lacks.
                let has_rendition = |tracks: &[Track]| tracks.iter().skip(1).any(Track::is_video);
                let is_new_fallback = track.is_video()
                    && has_limited_support(&packaged.tracks)
                    && (!has_limited_support(&latest.tracks)
                        || (has_rendition(&latest.tracks) && !has_rendition(&tracks)))
                    && !has_rendition(&added);
                if !(is_named || is_new_fallback)
                    && ((is_same_file && self.has_had_track(name))
                        || self.is_removed_by_option(name)
                        || self.is_superseded(packaged, get_language, is_by_owner))
                {
                    notes.push(format!("{name}: left out, because it was removed from the title"));
                    continue;
                }
            }
            added.push(track.clone());
        }
        let removals = self.list_pending_removals(&changes.removed_tracks, &[&tracks, &added]);
        metadata.tracks = merge_tracks(tracks, &added, &removals)?;
        move_default_audio(&mut metadata.tracks, packaged);
        let is_inherited = |track: &&Track| {
            packaged.find_track(&track.name).is_none() || kept_names.contains(&track.name)
        };
        let inherited: Vec<_> = metadata.tracks.iter().filter(is_inherited).collect();
        for track in inherited.iter().filter(|track| track.is_audio()) {
            let remedy = match is_embedded(track) {
                true => "export the film with that stream",
                false => "add it again with --audio",
            };
            ensure!(
                latest.timeline == packaged.timeline,
                "track {} does not fit the new video's segments: {remedy}, or drop it with --remove-track",
                track.name
            );
        }
        if let (None, lead_ms @ 1..) = (&latest.origin, packaged.get_audio_lead_ms()) {
            notes.extend(inherited.iter().map(|Track { name, .. }| {
                format!("{name}: an earlier release may have saved it {lead_ms} ms late; add its file again")
            }));
        }
        let mut origin = self.create_origin(packaged, changes, &kept_names);
        origin.has_own_chapter_titles = metadata.chapters == packaged.chapters;
        // A repeat must yield the origin that the edits since its first run have kept.
        if let Some(saved) = latest.origin.as_ref().filter(|saved| saved.file == origin.file) {
            origin.has_own_chapter_titles = saved.has_own_chapter_titles;
        }
        origin.subtitle_leads_ms = (inherited.iter().filter(|track| track.is_subtitle()))
            .map(|track| (track.name.clone(), latest.get_subtitle_lead_ms(&track.name)))
            .filter(|(_, lead_ms)| *lead_ms != origin.audio_lead_ms)
            .collect();
        let mut subtitled = SubtitledFilm::new(film.clone());
        // A subtitle segment ends with its chapter, so the saved ones do not fit moved chapters.
        let is_cut_again = latest.differs_by_keyframes(packaged);
        for track @ Track { name, .. } in
            inherited.into_iter().filter(|track| is_cut_again && track.is_subtitle())
        {
            let revision = &self.revisions[self.revisions.len() - 1].revision;
            let document = download_subtitles(revision, name).with_context(|| {
                format!("cannot read track {name} to keep it; add it again with --subtitle, or drop it with --remove-track")
            })?;
            subtitled.add_track(track, &document)?;
            kept_names.retain(|kept| kept != name);
            if self.has_unsaved_original(name) || !self.list_track_edits(name).is_empty() {
                origin.overridden_tracks.insert(name.clone());
            }
        }
        metadata.origin = Some(origin);
        Ok((create_partial_source(&metadata, Some(Arc::new(subtitled)), &kept_names)?, notes))
    }

    /// Returns the number and the revision from which [`Self::merge_film`] may have copied the
    /// subtitle track `name` that `healed` has.
    pub fn find_copy_source(&self, healed: &Revision, name: &str) -> Option<(usize, &Revision)> {
        let segments = Some(self.find_revision(healed)?.find_segments(name)?);
        let index =
            self.revisions.iter().position(|saved| saved.find_segments(name) == segments)?;
        let (before, copy) = (self.revisions[..index].last()?, &self.revisions[index]);
        let is_copy = (copy.get_file().is_some() && before.find_segments(name).is_some())
            && before.metadata.differs_by_keyframes(&copy.metadata);
        is_copy.then_some((index, &before.revision))
    }

    fn list_track_edits(&self, name: &str) -> Vec<&RevisionPair> {
        self.list_edits(|saved| saved.find_segments(name), |pair| is_track_edit(pair, name))
    }

    /// Returns whether the track `name` of `film` is known to yield the chunks that it has in `healed`.
    pub fn is_reproduced(
        &self,
        film: &Arc<impl PackagedTracks>,
        healed: &Revision,
        name: &str,
    ) -> bool {
        (self.find_revision(healed))
            .is_some_and(|saved| self.has_saved_chunks(film, name, saved, name))
    }

    fn find_revision(&self, revision: &Revision) -> Option<&SavedRevision> {
        self.revisions.iter().find(|saved| saved.revision.get_root() == revision.get_root())
    }

    /// Returns whether the track `packaged_name` of `film` is known to yield the chunks of the track
    /// `name` of `saved`.
    fn has_saved_chunks(
        &self,
        film: &Arc<impl PackagedTracks>,
        packaged_name: &str,
        saved: &SavedRevision,
        name: &str,
    ) -> bool {
        let mut metadata = film.get_metadata().clone();
        metadata.tracks.retain(|track| track.name == packaged_name);
        let (Some(saved_track), [_]) = (saved.metadata.find_track(name), &metadata.tracks[..])
        else {
            return false;
        };
        create_source(&metadata, Some(film.clone())).is_ok_and(|mut source| {
            // A chunk's key depends on its track's name.
            source.tracks[0].name = name.into();
            source.has_saved_track(0, &self.owner, &saved.revision, saved_track).unwrap_or(false)
        })
    }

    /// Returns whether the latest revision has, in place of the embedded subtitles at `index` in
    /// `film`, a track from another file. `source` has all tracks of `film`.
    fn has_other_subtitles(
        &self,
        film: &Metadata,
        source: &Source,
        index: usize,
        is_same_file: bool,
        notes: &mut Vec<String>,
    ) -> anyhow::Result<bool> {
        let (name, latest) =
            (&film.tracks[index].name, self.revisions.last().expect("a track is saved"));
        let has_embedded_track = |saved: &SavedRevision| {
            let track = saved.metadata.find_track(name);
            track.map_or(Ok(false), |track| {
                source.has_saved_track(index, &self.owner, &saved.revision, track)
            })
        };
        if has_embedded_track(latest)? {
            return Ok(false);
        }
        // After a recut or under other rules, the same stream yields other chunks.
        let is_comparable = film.timeline == latest.metadata.timeline
            && has_comparable_rules(film.packaging_version, latest.metadata.packaging_version);
        let edits = self.list_track_edits(name);
        let may_be_edited =
            !edits.is_empty() || latest.has_override(name) || latest.get_file().is_none();
        let mut is_kept = (is_same_file && may_be_edited) || self.has_unsaved_original(name);
        for [before, after] in edits {
            is_kept = is_kept
                || has_embedded_track(before)?
                || (!is_comparable && after.find_segments(name) == latest.find_segments(name));
        }
        notes.push(match is_kept {
            true if film.tracks[index].is_audio() => {
                format!("{name}: left out, because the title has this track from another file")
            }
            false if film.tracks[index].is_audio() => format!("{name}: replaces the saved track"),
            true => {
                format!("{name}: left out, because the title has these subtitles from another file")
            }
            false => format!("{name}: replaces the saved subtitles"),
        });
        Ok(is_kept)
    }
}
