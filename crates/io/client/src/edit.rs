//! The `edit` command.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, ensure};
use blindcast_authoring::{
    history::TitleHistory,
    outcome::{NOT_SAVED, describe_lost_tracks},
    revision::merge_tracks,
    summary::read_saved_metadata,
    tracks::rename_added_tracks,
};
use blindcast_client_core::owner::{Source, SourceRequest, UploadConfig};
use blindcast_format::{Fingerprint, MerkleRoot, TitleId};
use blindcast_keys::RootSecret;
use blindcast_media::{PackageOptions, package_tracks};
use blindcast_protocol::owner::{RequestError, TitleSummary};
use blindcast_title::Metadata;

use crate::{
    ClientConfig, Report,
    input::TrackFiles,
    latest::{TrackRemovals, save_on_latest},
    progress::ProgressDisplay,
    request::fetch_summary,
    save::{create_report, create_upload_config, save_revision},
    source::{create_source, package_for_repair},
};

#[derive(Clone, clap::Args)]
#[command(mut_arg("renditions", |argument| argument.hide(true)))]
#[command(mut_arg("no_renditions", |argument| argument.hide(true)))]
#[command(mut_arg("name", |argument| argument.help("New name of the title")))]
pub struct EditOptions {
    title_id: TitleId,
    #[command(flatten)]
    package: PackageOptions,
    #[command(flatten)]
    removals: TrackRemovals,
    /// The only revision that may be edited
    #[arg(skip)]
    base_root: Option<MerkleRoot>,
}

impl EditOptions {
    pub(crate) fn for_import(
        title_id: TitleId,
        base_root: MerkleRoot,
        package: PackageOptions,
    ) -> Self {
        Self { title_id, package, removals: TrackRemovals::default(), base_root: Some(base_root) }
    }
}

/// Returns whether `latest_root` is the result of the edit with `fingerprint` on `base_root`.
fn is_saved_edit(
    summary: &TitleSummary,
    [base_root, latest_root]: [MerkleRoot; 2],
    fingerprint: Fingerprint,
) -> bool {
    summary.roots.ends_with(&[base_root, latest_root])
        && summary.header.get_unverified().description.source_fingerprint == fingerprint
}

pub(crate) fn edit_title(config: &ClientConfig, options: EditOptions) -> anyhow::Result<Report> {
    let EditOptions { title_id, ref package, ref removals, base_root } = options;
    ensure!(
        package.renditions.is_empty() && !package.no_renditions,
        "renditions are encoded from the video file: use `upload FILE --revision-of {title_id}`, or --remove-track"
    );
    let (owner, display) = (config.get_owner()?, ProgressDisplay::new());
    let files = Arc::new(TrackFiles::open(package, owner, &display)?);
    ensure!(
        !files.0.is_empty() || !removals.names.is_empty() || package.name.is_some(),
        "nothing to change: pass --name, --subtitle, --audio or --remove-track"
    );
    let changes =
        (files.list_digests(), package.describe_settings(), BTreeSet::from_iter(&removals.names));
    let fingerprint =
        owner.compute_fingerprint(title_id, &postcard::to_vec(&("edit", changes, &package.name))?);
    let saved = save_on_latest(config, title_id, |base, latest| {
        latest.ok_or(RequestError::TitleNotFound(title_id)).context(NOT_SAVED)?;
        if let Some((base_root, latest_root)) = base_root.zip(base.root) {
            let roots = [base_root, latest_root];
            ensure!(
                latest_root == base_root
                    || is_saved_edit(&fetch_summary(config, title_id)?, roots, fingerprint),
                "title {title_id} has a later revision that is not on sale: put that on sale with \
                 `publish {title_id} --latest` first"
            );
        }
        let upload = create_upload_config(config, title_id, fingerprint)?;
        let upload = UploadConfig { base: Some(base), is_revision: true, ..upload };
        let (options, files, source_display) = (options.clone(), files.clone(), display.clone());
        let owner = owner.clone();
        save_revision(config, upload, 0, &display, move |request| {
            apply_edit(&owner, request, fingerprint, &options, &files, &source_display)
        })
    })?;
    create_report(config, &saved)
}

fn apply_edit(
    owner: &RootSecret,
    request: SourceRequest,
    fingerprint: Fingerprint,
    options: &EditOptions,
    files: &TrackFiles,
    display: &ProgressDisplay,
) -> anyhow::Result<Source> {
    // The command that applies an edit again is also the one that repairs its first revision.
    let is_repair = request.healed.is_none()
        && request.lost_tracks.iter().any(|lost| {
            !lost.is_latest && lost.header.get_description().source_fingerprint == fingerprint
        });
    ensure!(
        !is_repair,
        "the repair of this edit's revision is incomplete, and {}: repeat the commands that added \
         those tracks. To change the latest revision instead, add `--name` with the title's name, or \
         pass the options to `upload FILE --revision-of {}`",
        describe_lost_tracks(owner, &request.lost_tracks),
        options.title_id
    );
    let revision = request.healed.as_ref().or(request.revisions.last());
    let revision = revision.ok_or(RequestError::TitleNotFound(options.title_id))?;
    let mut latest = read_saved_metadata(owner, revision.get_header())?;
    let history = TitleHistory::open(owner, &request.revisions)?;
    let mut film = None;
    if !files.0.is_empty() {
        ensure!(
            !latest.is_raw(),
            "title {} is a raw file, which has no other tracks",
            options.title_id
        );
        let package = |options: &PackageOptions| Ok(package_tracks(&latest, options)?);
        let film = film.insert(match &request.healed {
            Some(healed) => package_for_repair(&history, healed, &options.package, package)?,
            None => package(&options.package)?,
        });
        files.check_unchanged()?;
        let (added, removed_names) = (&mut film.metadata.tracks, &options.removals.names);
        film.notes.extend(rename_added_tracks(added, &latest.tracks, removed_names));
        film.notes.iter().for_each(|note| display.print_note(note));
    }
    if request.healed.is_some() {
        return create_source(&latest, film);
    }
    // The repeat of an edit from before 0.3.0 must yield the saved metadata, which has no sources.
    let mut saved = request.revisions.iter().map(|saved| saved.get_header().get_description());
    if saved.all(|saved| saved.source_fingerprint != fingerprint) {
        latest.chapter_sources = latest.list_chapter_sources(revision.get_header());
    }
    let added = film.as_ref().map_or(&[][..], |film| &film.metadata.tracks);
    let removals = history.list_pending_removals(&options.removals.names, &[&latest.tracks, added]);
    latest.reset_subtitle_leads(added);
    let tracks = merge_tracks(latest.tracks, added, &removals)?;
    let name = options.package.name.clone().unwrap_or(latest.name);
    create_source(&Metadata { name, tracks, ..latest }, film)
}
