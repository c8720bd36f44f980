//! The `upload` command.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use anyhow::ensure;
use blindcast_authoring::{
    identity::{InputKind, UploadInputs},
    revision::merge_film,
    summary::read_metadata,
};
use blindcast_client_core::owner::{Source, UploadConfig};
use blindcast_format::{Fingerprint, TitleId};
use blindcast_keys::{LinkIssuer, RootSecret};
use blindcast_media::{PackageOptions, Rendition, WorkDirectory, package_film};
use blindcast_title::Metadata;

use crate::{
    ClientConfig, Report,
    edit::{EditOptions, edit_title},
    input::{InputFile, TrackFiles},
    latest::{TrackRemovals, save_on_latest},
    progress::ProgressDisplay,
    save::{create_report, create_upload_config, save_revision},
    source::{create_raw_source, create_source},
};

#[derive(clap::Args)]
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
    /// Store any file byte for byte, instead of packaging a film
    #[arg(long, conflicts_with_all = ["media", "names"])]
    raw: bool,
    /// Encrypt under new keys, which no earlier link or storefront has
    #[arg(long)]
    rotate_keys: bool,
}

/// A command whose files have been hashed.
struct Upload {
    options: UploadOptions,
    owner: RootSecret,
    title_id: TitleId,
    input: Arc<InputFile>,
    track_files: TrackFiles,
    display: ProgressDisplay,
}

pub(crate) fn upload_file(config: &ClientConfig, options: UploadOptions) -> anyhow::Result<Report> {
    let upload = Arc::new(Upload::open(options, config.get_owner()?.clone())?);
    let Upload { ref options, title_id, .. } = *upload;
    let mut is_new_title = true;
    let saved = save_on_latest(config, title_id, |base, latest| {
        is_new_title = latest.is_none();
        latest.iter().try_for_each(|latest| upload.check_identity(latest))?;
        let upload_config = UploadConfig {
            equivalent_fingerprints: upload.list_version_1_fingerprints(latest.as_ref()),
            base: Some(base),
            is_revision: options.revision_of.is_some(),
            is_rotating_keys: options.rotate_keys,
            ..create_upload_config(config, title_id, upload.compute_source_fingerprint())?
        };
        let package = upload.complete_options(latest.as_ref());
        let work = upload.open_work_directory(&package)?;
        let (source_upload, source_work) = (upload.clone(), work.clone());
        let create_source = move || source_upload.create_source(package, latest, &source_work);
        save_revision(
            config,
            upload_config,
            upload.input.content.length,
            &upload.display,
            create_source,
        )
        .inspect(|_| work.remove())
    })?;
    let issuer = LinkIssuer::for_owner(&upload.owner, saved.revision.get_header().clone());
    let metadata = read_metadata(&issuer)?;
    if is_new_title {
        // Another device may have saved the file first.
        upload.check_identity(&metadata)?;
    } else if options.revision_of.is_some() && upload.is_renaming(&metadata) {
        // The file was already the latest revision.
        let package = PackageOptions { name: options.package.name.clone(), ..Default::default() };
        return edit_title(config, EditOptions { title_id, package, removals: Default::default() });
    }
    create_report(config, &saved)
}

impl Upload {
    fn open(options: UploadOptions, owner: RootSecret) -> anyhow::Result<Self> {
        let display = ProgressDisplay::new();
        let track_files = TrackFiles::open(&options.package, &owner, &display)?;
        let kind = if options.raw { InputKind::Raw } else { InputKind::Film };
        let input = Arc::new(InputFile::open(&options.file, &owner, kind, &display)?);
        // A write during the hashing would have made the digest that of a mixture.
        input.check_version()?;
        let title_id = options.revision_of.unwrap_or(input.content.digest.to_title_id());
        Ok(Self { options, owner, title_id, input, track_files, display })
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

    fn is_renaming(&self, saved: &Metadata) -> bool {
        self.options.package.name.as_ref().is_some_and(|name| *name != saved.name)
    }

    /// Refuses to turn an existing title into what its owner may take for a separate one.
    fn check_identity(&self, saved: &Metadata) -> anyhow::Result<()> {
        let title_id = self.title_id;
        let describe_kind = |is_raw| if is_raw { "a raw file" } else { "a film" };
        ensure!(
            saved.is_raw() == self.options.raw,
            "title {title_id} is {}, and a revision cannot make it {}: upload the file without --revision-of",
            describe_kind(saved.is_raw()),
            describe_kind(self.options.raw)
        );
        ensure!(
            self.options.revision_of.is_some() || !self.is_renaming(saved),
            "this file is already title {title_id}, named {:?}, and one file is one title: omit --name, \
             rename it with `edit {title_id} --name`, or share it with `grant {title_id} --expires`",
            saved.name
        );
        Ok(())
    }

    /// Adds the name and the renditions of the `latest` revision to the options.
    fn complete_options(&self, latest: Option<&Metadata>) -> PackageOptions {
        let mut package = self.options.package.clone();
        let Some(latest) = latest else { return package };
        package.name.get_or_insert_with(|| latest.name.clone());
        if !package.no_renditions {
            let sizes = latest
                .tracks
                .iter()
                .filter_map(|track| track.name.strip_prefix("video:")?.parse().ok());
            package.renditions = sizes
                .chain(package.renditions)
                .collect::<BTreeSet<Rendition>>()
                .into_iter()
                .collect();
        }
        package
    }

    /// The key has the files' versions, because an interrupted run cannot have checked its input.
    fn open_work_directory(&self, package: &PackageOptions) -> anyhow::Result<WorkDirectory> {
        let versions: Vec<_> = self.track_files.0.iter().map(|(_, file)| file.version).collect();
        let settings = (package.describe_settings(), self.input.version, versions);
        let key = self.get_inputs().compute_fingerprint(settings);
        Ok(WorkDirectory::open(&key.0)?)
    }

    fn create_source(
        &self,
        package: PackageOptions,
        latest: Option<Metadata>,
        work: &WorkDirectory,
    ) -> anyhow::Result<Source> {
        if self.options.raw {
            return Ok(create_raw_source(&self.input, package.name));
        }
        let film = package_film(&self.input.path, &package, work, &|progress| {
            self.display.show_packaging(progress)
        })?;
        self.input
            .check_unchanged()
            .and_then(|()| self.track_files.check_unchanged())
            .inspect_err(|_| work.clone().remove())?;
        film.notes.iter().for_each(|note| self.display.print_note(note));

        let mut metadata = merge_film(latest, &film.metadata, &self.options.removals.names)?;
        if self.options.rotate_keys {
            metadata.packaging_version = film.metadata.packaging_version;
        }
        create_source(&metadata, Some(film))
    }
}
