//! The `upload` command.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, anyhow, ensure};
use blindcast_authoring::{
    history::{FilmChanges, FilmFile, TitleHistory, create_film_matcher},
    identity::{InputKind, UploadInputs},
    outcome::{NOT_SAVED, Unconfirmed, is_latest_unrestored},
    source::{PackagedTracks, SubtitledFilm, create_source},
    summary::{create_mismatch_error, issue_link, read_saved_metadata},
    tracks::{StreamAssignment, resolve_file_name},
};
use blindcast_client_core::owner::{
    BaseRevision, SavedUpload, Source, SourceRequest, UploadConfig, UploadError,
};
use blindcast_format::{Fingerprint, Revision, TicketId, TitleId, VerifiedHeader};
use blindcast_keys::{Link, LinkIssuer, RootSecret};
use blindcast_media::{PackageOptions, PackagedFilm, Rendition, WorkDirectory, package_film};
use blindcast_packaging::{INVENTORY_VERSION, PACKAGING_VERSION, UHD_VERSION};
use blindcast_protocol::owner::{Request, Response};
use blindcast_title::{Metadata, Track};

use crate::{
    ClientConfig, Report,
    importing::ExpectedTitle,
    input::{InputFile, TrackFiles},
    latest::{TrackRemovals, save_on_latest},
    progress::ProgressDisplay,
    request::execute_request,
    save::{create_report, create_upload_config, save_revision},
    source::{FilmTracks, create_raw_source, package_for_repair},
};

#[derive(Default, clap::Args)]
pub struct UploadOptions {
    /// A film in MP4, MOV, MKV or WebM, or any file with --raw
    file: PathBuf,
    #[command(flatten)]
    package: PackageOptions,
    #[command(flatten)]
    removals: TrackRemovals,
    /// Add the file to an existing title as its latest revision, which keeps the title's name,
    /// renditions and other tracks; unchanged chunks are not sent
    #[arg(long, value_name = "TITLE_ID")]
    revision_of: Option<TitleId>,
    /// Save a stream of the file as that track of the title, such as audio=audio:2; a refused
    /// upload prints the choices
    #[arg(long = "map", value_name = "STREAM=TRACK", requires = "revision_of")]
    assignments: Vec<StreamAssignment>,
    /// Store any file byte for byte, instead of packaging a film
    #[arg(long, conflicts_with_all = ["media", "names", "assignments"])]
    raw: bool,
    /// Encrypt under new keys, which no earlier link or storefront has
    #[arg(long)]
    rotate_keys: bool,
    /// With it, the track files only serve to create or to repair the title
    #[arg(skip)]
    imported_title: Option<ExpectedTitle>,
}

/// Returns the subtitle track that a link grants, as one WebVTT document. It blocks.
pub type SubtitleDownloader = fn(&ClientConfig, Link) -> anyhow::Result<String>;

/// Returns the track `name` of the revision with `header` as one WebVTT document.
pub(crate) fn download_subtitle_track(
    config: &ClientConfig,
    header: &VerifiedHeader,
    name: &str,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<String> {
    let issuer = LinkIssuer::for_owner(config.get_owner()?, header.clone());
    let link = issue_link(&issuer, &[name.into()], &[], TicketId(rand::random()), None)?;
    download_subtitles(config, link)
}

/// A command whose files have been hashed.
struct Upload {
    options: UploadOptions,
    owner: RootSecret,
    title_id: TitleId,
    input: Arc<InputFile>,
    track_files: TrackFiles,
    display: ProgressDisplay,
    config: ClientConfig,
    download_subtitles: SubtitleDownloader,
}

impl UploadOptions {
    pub(crate) fn for_import(file: &Path, package: PackageOptions, title: ExpectedTitle) -> Self {
        let revision_of = title.base_root.map(|_| title.id);
        Self {
            file: file.into(),
            package,
            revision_of,
            imported_title: Some(title),
            ..Default::default()
        }
    }
}

pub(crate) fn upload_file(
    config: &ClientConfig,
    options: UploadOptions,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<Report> {
    create_report(config, &save_file(config, options, download_subtitles)?.0)
}

/// Also returns whether the resulting revision was saved from exactly these files and options.
pub(crate) fn save_file(
    config: &ClientConfig,
    options: UploadOptions,
    download_subtitles: SubtitleDownloader,
) -> anyhow::Result<(SavedUpload, bool)> {
    let upload = Arc::new(Upload::open(options, config, download_subtitles)?);
    let Upload { ref options, title_id, .. } = *upload;
    let work = upload.open_work_directory()?;
    let (mut is_new_title, mut has_other_name) = (true, false);
    let mut save_on_base = |base: BaseRevision, latest: Option<Metadata>| {
        is_new_title = latest.is_none();
        ensure!(
            !(is_new_title && options.rotate_keys && options.revision_of.is_none()),
            "{NOT_SAVED}: this file is not the first file of a title, so name the title whose keys to \
             rotate with --revision-of, or omit --rotate-keys to save a new title"
        );
        if is_new_title && options.imported_title.is_some_and(|title| title.is_saved) {
            return Err(UploadError::TitleDeleted).context(NOT_SAVED);
        }
        if let Some(root) = options.imported_title.and_then(|title| title.base_root) {
            let file = latest.as_ref().and_then(|latest| Some(latest.origin.as_ref()?.file));
            ensure!(
                base.root == Some(root) && file == Some(upload.compute_plain_fingerprint()),
                "the latest revision of title {title_id} is not on sale, or is from another file: correct \
                 its encoding with `upload FILE --revision-of {title_id}` and `publish {title_id} --latest`"
            );
        }
        latest.iter().try_for_each(|latest| upload.check_kind(latest)).context(NOT_SAVED)?;
        has_other_name = latest.as_ref().is_some_and(|latest| upload.is_renaming(latest));
        let upload_config = UploadConfig {
            equivalent_fingerprints: (upload
                .list_version_1_fingerprints(latest.as_ref())
                .into_iter())
            .chain(
                latest
                    .and_then(|latest| upload.compute_fingerprint_without_kept_subtitles(&latest)),
            )
            .collect(),
            film_matcher: (!options.raw)
                .then(|| create_film_matcher(&upload.owner, upload.compute_plain_fingerprint())),
            base: Some(base),
            is_revision: options.revision_of.is_some(),
            is_repair: upload.is_repair(),
            is_rotating_keys: options.rotate_keys,
            ..create_upload_config(config, title_id, upload.compute_source_fingerprint())?
        };
        let (source_upload, work) = (upload.clone(), work.clone());
        let create_source = move |request| source_upload.create_source(request, &work);
        let length = upload.input.content.length;
        save_revision(config, upload_config, length, &upload.display, create_source)
    };
    let result = save_on_latest(config, title_id, &mut save_on_base).and_then(|saved| {
        // The source fingerprint omits the name, so a run that repaired the title has not applied it.
        // Nor has it replaced kept subtitles.
        let metadata = read_saved_metadata(&upload.owner, saved.revision.get_header())?;
        let is_renaming = options.revision_of.is_some() && upload.is_renaming(&metadata);
        if !is_renaming && upload.compute_fingerprint_without_kept_subtitles(&metadata).is_none() {
            return Ok(saved);
        }
        let mut renamed = save_on_latest(config, title_id, &mut save_on_base)?;
        renamed.healed_pack_count += saved.healed_pack_count;
        Ok(renamed)
    });
    let is_final = result.as_ref().err().is_none_or(|error| {
        matches!(
            error.downcast_ref(),
            Some(UploadError::TitleDeleted | UploadError::OnlyRepaired { .. })
        )
    });
    if is_final {
        work.remove();
    }
    let saved = result.map_err(|error| upload.add_remedy(error))?;
    let metadata = read_saved_metadata(&upload.owner, saved.revision.get_header())?;
    if is_new_title || has_other_name {
        // Another device may have saved the file first. A repair may have its own revision's name.
        upload.check_kind(&metadata)?;
        upload.check_name(&metadata)?;
    }
    if !is_new_title && !options.raw && metadata.packaging_version < PACKAGING_VERSION {
        upload.display.print_note(&format!(
            "an earlier release packaged this film; `upload FILE --revision-of {title_id}` packages it again"
        ));
    }
    let fingerprint = saved.revision.get_header().get_description().source_fingerprint;
    Ok((saved, fingerprint == upload.compute_source_fingerprint()))
}

impl Upload {
    fn open(
        options: UploadOptions,
        config: &ClientConfig,
        download_subtitles: SubtitleDownloader,
    ) -> anyhow::Result<Self> {
        let (owner, display) = (config.get_owner()?.clone(), ProgressDisplay::new());
        let track_files = TrackFiles::open(&options.package, &owner, &display)?;
        let kind = if options.raw { InputKind::Raw } else { InputKind::Film };
        let input = Arc::new(InputFile::open(&options.file, &owner, kind, &display)?);
        // A write during the hashing would have made the digest that of a mixture.
        input.check_version()?;
        let title_id = options.revision_of.unwrap_or(input.content.digest.to_title_id());
        ensure!(
            options
                .imported_title
                .is_none_or(|title| title.id == input.content.digest.to_title_id()),
            "{} changed during the import",
            options.file.display()
        );
        let config = config.clone();
        Ok(Self {
            options,
            owner,
            title_id,
            input,
            track_files,
            display,
            config,
            download_subtitles,
        })
    }

    fn get_inputs(&self) -> UploadInputs<'_> {
        UploadInputs {
            owner: &self.owner,
            title_id: self.title_id,
            digest: self.input.content.digest,
            track_digests: self.track_files.list_digests(),
        }
    }

    fn compute_source_fingerprint(&self) -> Fingerprint {
        let UploadOptions { package, removals, .. } = &self.options;
        self.get_inputs().compute_source_fingerprint(&package.describe_settings(), &removals.names)
    }

    /// If the command names subtitles that `saved` kept from a file with another audio lead, returns
    /// its fingerprint without them. A new revision would have other chunks, so only a repair of
    /// that command's revision can restore them.
    fn compute_fingerprint_without_kept_subtitles(&self, saved: &Metadata) -> Option<Fingerprint> {
        let UploadOptions { package, removals, revision_of, rotate_keys, .. } = &self.options;
        let origin = saved.origin.as_ref().filter(|origin| {
            revision_of.is_some() && !rotate_keys && origin.file == self.compute_plain_fingerprint()
        })?;
        let other_files = self.track_files.0.iter().filter(|(language, file)| {
            !origin.subtitle_leads_ms.contains_key(&self.resolve_subtitle_name(language, saved))
                || package.subtitles.iter().all(|subtitle| subtitle.path != file.path)
        });
        let track_digests: Vec<_> =
            other_files.map(|(language, file)| (&**language, file.content.digest.0)).collect();
        let package = PackageOptions { subtitle_encodings: Vec::new(), ..package.clone() };
        (track_digests.len() < self.track_files.0.len()).then(|| {
            UploadInputs { track_digests, ..self.get_inputs() }
                .compute_source_fingerprint(&package.describe_settings(), &removals.names)
        })
    }

    /// Version 1 fingerprints covered the renditions and `--name`, and no other option existed.
    fn list_version_1_fingerprints(&self, latest: Option<&Metadata>) -> Vec<Fingerprint> {
        let UploadOptions { package, removals, .. } = &self.options;
        if !package.subtitle_encodings.is_empty()
            || package.no_renditions
            || !removals.names.is_empty()
        {
            return Vec::new();
        }
        let sizes: BTreeSet<_> = package.renditions.iter().map(|size| size.short_side).collect();
        self.get_inputs().list_version_1_fingerprints(&sizes, latest.map(|latest| &*latest.name))
    }

    /// Returns whether the command names nothing that it could change in an existing title.
    fn is_repair(&self) -> bool {
        let UploadOptions { revision_of, rotate_keys, imported_title, .. } = self.options;
        let is_plain = self.compute_source_fingerprint() == self.compute_plain_fingerprint();
        (is_plain || imported_title.is_some()) && revision_of.is_none() && !rotate_keys
    }

    /// Returns the fingerprint of the file without options.
    fn compute_plain_fingerprint(&self) -> Fingerprint {
        let inputs = UploadInputs { track_digests: Vec::new(), ..self.get_inputs() };
        inputs.compute_source_fingerprint("", &[])
    }

    fn add_remedy(&self, error: anyhow::Error) -> anyhow::Error {
        if self.options.rotate_keys && error.is::<Unconfirmed>() {
            return anyhow!(
                "{error:#}. The keys are rotated, so omit --rotate-keys from the next run"
            );
        }
        if !is_latest_unrestored(&error) {
            return error;
        }
        let (title_id, raw) = (self.title_id, if self.options.raw { " --raw" } else { "" });
        anyhow!(
            "{error:#}. If a track came from another file, repeat the command that added it, or name \
             that file in this one, or drop the track with `edit {title_id} --remove-track`. \
             If this file yields other bytes than it did, \
             save them as a new revision with `upload FILE{raw} --revision-of {title_id}`, and then \
             run `grant` and `publish --latest`"
        )
    }

    fn is_renaming(&self, saved: &Metadata) -> bool {
        self.options.package.name.as_ref().is_some_and(|name| *name != saved.name)
    }

    fn check_kind(&self, saved: &Metadata) -> anyhow::Result<()> {
        let title_id = self.title_id;
        let describe_kind = |is_raw| if is_raw { "a raw file" } else { "a film" };
        ensure!(
            saved.is_raw() == self.options.raw,
            "title {title_id} is {}, and a revision cannot make it {}: upload the file without --revision-of",
            describe_kind(saved.is_raw()),
            describe_kind(self.options.raw)
        );
        Ok(())
    }

    /// Refuses to turn an existing title into what its owner may take for a separate one.
    fn check_name(&self, saved: &Metadata) -> anyhow::Result<()> {
        let title_id = self.title_id;
        ensure!(
            self.options.revision_of.is_some() || !self.is_renaming(saved),
            "this file is already title {title_id}, named {:?}, and one file is one title: omit --name, \
             rename it with `edit {title_id} --name`, or share it with `grant {title_id} --expires`",
            saved.name
        );
        Ok(())
    }

    /// The key has the files' versions, because an interrupted run cannot have checked its input.
    fn open_work_directory(&self) -> anyhow::Result<WorkDirectory> {
        let versions: Vec<_> = self.track_files.0.iter().map(|(_, file)| file.version).collect();
        let settings = (self.options.package.describe_settings(), self.input.version, versions);
        let key = self.get_inputs().compute_fingerprint(settings);
        Ok(WorkDirectory::open(&key.0)?)
    }

    fn create_source(
        &self,
        request: SourceRequest,
        work: &WorkDirectory,
    ) -> anyhow::Result<Source> {
        match &request.healed {
            Some(healed) => self.create_healing_source(&request, healed, work),
            None => self.create_new_source(&request, work),
        }
    }

    /// Packages the file as it was for the revision `healed`.
    fn create_healing_source(
        &self,
        request: &SourceRequest,
        healed: &Revision,
        work: &WorkDirectory,
    ) -> anyhow::Result<Source> {
        let saved = &read_saved_metadata(&self.owner, healed.get_header())?;
        if self.options.raw {
            return Ok(create_raw_source(&self.input, saved, request));
        }
        let is_own_revision = healed.get_header().get_description().source_fingerprint
            == self.compute_source_fingerprint();
        let mut renditions: Vec<_> = list_renditions(saved).collect();
        // Before version 3, renditions were scaled from the largest, even if that was then removed.
        if saved.packaging_version < 3 && !renditions.is_empty() && is_own_revision {
            renditions.extend(
                self.options.removals.names.iter().filter_map(|name| parse_rendition(name)),
            );
        }
        let subtitle_leads_ms = self.options.package.subtitles.iter().map(|file| {
            let saved_name = self.resolve_subtitle_name(&file.language, saved);
            (format!("subtitle:{}", file.language), saved.get_subtitle_lead_ms(&saved_name))
        });
        let package = PackageOptions {
            no_renditions: renditions.is_empty(),
            renditions,
            packaging_version: Some(saved.packaging_version),
            audio_lead_ms: Some(saved.get_audio_lead_ms()),
            saved_duration_ms: Some(saved.timeline.get_duration_ms()),
            subtitle_leads_ms: subtitle_leads_ms.collect(),
            keeps_shadowed_streams: true,
            prefers_utf8: self.options.package.prefers_utf8
                && !(is_own_revision && saved.packaging_version < INVENTORY_VERSION),
            ..self.options.package.clone()
        };
        let history = TitleHistory::open(&self.owner, &request.revisions)?;
        let film = package_for_repair(&history, healed, &package, |options| {
            self.package_film(options, work)
        })?;
        let film = Arc::new(FilmTracks(film));
        let file_names: Vec<_> = self.iter_file_names().collect();
        let (own_tracks, _) = history.restore_mapping(&film, &file_names, healed)?.apply(film);
        let mut film = SubtitledFilm::new(own_tracks.clone());
        for track @ Track { name, .. } in saved.tracks.iter().filter(|track| track.is_subtitle()) {
            if let Some((number, earlier)) = history.find_copy_source(healed, name)
                && !history.is_reproduced(&own_tracks, healed, name)
                && let Err(error) = (self.check_track_holders(earlier, name))
                    .and_then(|()| self.download_subtitle_track(earlier, name))
                    .and_then(|document| film.add_track(track, &document))
            {
                self.display.print_note(&format!(
                    "{name}: cannot be copied from revision {number}: {error:#}"
                ));
            }
        }
        let packaged = film.get_metadata();
        for (tracks, other, note) in [
            (&saved.tracks, packaged, "not restored, because this command has no source for it"),
            (&packaged.tracks, saved, "left out, because the repaired revision lacks it"),
        ] {
            for track in tracks.iter().filter(|track| other.find_track(&track.name).is_none()) {
                self.display.print_note(&format!("{}: {note}", track.name));
            }
        }
        create_source(saved, Some(Arc::new(film)))
    }

    /// Fails if a pack of the track `name` has no holder, so that no download waits for its timeout.
    fn check_track_holders(&self, saved: &Revision, name: &str) -> anyhow::Result<()> {
        let header = saved.get_header();
        let track = read_saved_metadata(&self.owner, header)?.find_track(name);
        let leaves = header.get_leaf_range(track.context("that revision lacks the track")?);
        let pack_ids: BTreeSet<_> =
            leaves.filter_map(|leaf| Some(saved.get_location(leaf)?.0.id)).collect();
        let request = Request::GetStatus { title: Some(self.title_id) };
        let Response::Status(status) = execute_request(&self.config, request)? else {
            return Err(create_mismatch_error());
        };
        ensure!(
            status
                .packs
                .iter()
                .all(|pack| !pack.holders.is_empty() || !pack_ids.contains(&pack.id)),
            "it is lost there too, so repair that revision and repeat this command"
        );
        Ok(())
    }

    fn download_subtitle_track(&self, saved: &Revision, name: &str) -> anyhow::Result<String> {
        download_subtitle_track(&self.config, saved.get_header(), name, self.download_subtitles)
    }

    fn create_new_source(
        &self,
        request: &SourceRequest,
        work: &WorkDirectory,
    ) -> anyhow::Result<Source> {
        let UploadOptions { ref package, ref removals, revision_of, rotate_keys, .. } =
            self.options;
        let history = TitleHistory::open(&self.owner, &request.revisions)?;
        let (title_id, latest) = (self.title_id, history.get_latest());
        latest.iter().try_for_each(|latest| self.check_name(latest))?;
        let file = FilmFile {
            plain_fingerprint: self.compute_plain_fingerprint(),
            source_fingerprint: self.compute_source_fingerprint(),
            is_first: title_id == self.input.content.digest.to_title_id(),
        };
        ensure!(
            history.is_latest_from_file(file) || revision_of.is_some(),
            "this file is title {title_id}, whose latest revision may be from another file: omit all \
             options to repair it, or add `--revision-of {title_id}` to replace that revision"
        );
        let mut options = package.clone();
        options.name = options.name.or_else(|| Some(latest?.name.clone()));
        if self.options.raw {
            let file_name = self.input.path.file_name().unwrap_or_default().to_string_lossy();
            let name = options.name.unwrap_or_else(|| file_name.into());
            let mut metadata = Metadata::describe_raw_file(name, self.input.content.length);
            latest.inspect(|latest| metadata.tracks[0].label.clone_from(&latest.tracks[0].label));
            return Ok(create_raw_source(&self.input, &metadata, request));
        }
        if let Some(latest) = latest {
            if !options.no_renditions {
                let sizes = BTreeSet::from_iter(list_renditions(latest).chain(options.renditions));
                (options.no_renditions, options.renditions) =
                    (sizes.is_empty(), Vec::from_iter(sizes));
                options.replaces_hd_revision = latest.packaging_version < UHD_VERSION;
            }
            options.keeps_shadowed_streams = true;
            options.saved_duration_ms = Some(latest.timeline.get_duration_ms());
            // Further tracks leave the saved ones as they are.
            options.packaging_version =
                (revision_of.is_none() && !rotate_keys).then_some(latest.packaging_version);
        }
        let film = Arc::new(FilmTracks(self.package_film(&options, work)?));
        let mut changes = FilmChanges {
            file,
            named_tracks: self.iter_file_names().collect(),
            removed_tracks: removals.names.clone(),
            is_replacement: revision_of.is_some(),
        };
        let mapping = history.match_tracks(&film, &changes, &self.options.assignments)?;
        let videos = package.renditions.iter().map(|size| format!("video:{}p", size.short_side));
        changes.named_tracks = mapping.iter_file_tracks().cloned().chain(videos).collect();
        let (film, renamings) = mapping.apply(film);
        let download_subtitles =
            |saved: &Revision, name: &str| self.download_subtitle_track(saved, name);
        let (source, notes) = history.merge_film(film, &changes, download_subtitles)?;
        renamings.iter().chain(&notes).for_each(|note| self.display.print_note(note));
        Ok(source)
    }

    /// Returns the packaged names of the tracks from `--subtitle` and `--audio`.
    fn iter_file_names(&self) -> impl Iterator<Item = String> {
        let PackageOptions { subtitles, audio, .. } = &self.options.package;
        let subtitles = subtitles.iter().map(|file| format!("subtitle:{}", file.language));
        subtitles.chain(audio.iter().map(|file| format!("audio:{}", file.language)))
    }

    /// Returns the name that the subtitle file of `language` has in `saved`.
    fn resolve_subtitle_name(&self, language: &str, saved: &Metadata) -> String {
        let file_names: Vec<_> = self.iter_file_names().collect();
        resolve_file_name(&format!("subtitle:{language}"), &saved.tracks, &file_names)
    }

    fn package_film(
        &self,
        options: &PackageOptions,
        work: &WorkDirectory,
    ) -> anyhow::Result<PackagedFilm> {
        let film = package_film(&self.input.path, options, work, &|progress| {
            self.display.show_packaging(progress)
        })?;
        self.input
            .check_unchanged()
            .and_then(|()| self.track_files.check_unchanged())
            .inspect_err(|_| work.remove())?;
        film.notes.iter().for_each(|note| self.display.print_note(note));
        Ok(film)
    }
}

fn list_renditions(metadata: &Metadata) -> impl Iterator<Item = Rendition> {
    metadata.tracks.iter().filter_map(|track| parse_rendition(&track.name))
}

/// A default rendition can have the source's own size, which `--rendition` may not accept.
fn parse_rendition(track_name: &str) -> Option<Rendition> {
    Some(Rendition {
        short_side: track_name.strip_prefix("video:")?.strip_suffix('p')?.parse().ok()?,
    })
}
