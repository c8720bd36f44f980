//! The `upload` command.

use std::{path::PathBuf, sync::Arc, time::Duration};

use blindcast_client_core::owner::{SavedUpload, Source, UploadConfig, UploadError};
use blindcast_format::{Fingerprint, TitleId};
use blindcast_keys::{LinkIssuer, RootSecret};
use blindcast_media::{PackageOptions, WorkDirectory, package_film};
use blindcast_native::memory;
use serde_json::json;

use crate::{
    ClientConfig, FileSpool, Report, RunnerConfig,
    access::{LinkScope, issue_link},
    input::{InputFile, create_film_source, create_raw_source},
    progress::ProgressDisplay,
    run_upload,
};

/// Bytes of input per additional endpoint, so that small uploads open no further sessions.
const BYTES_PER_SENDER: u64 = 128 << 20;
const MAX_SENDER_COUNT: usize = 8;

/// Without a release, each sending thread's arena keeps the pages of its longest queue of slices.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct UploadOptions {
    /// A film in MP4, MOV, MKV or WebM, or any file with --raw
    file: PathBuf,
    #[command(flatten)]
    package: PackageOptions,
    /// Add the file to an existing title as its latest revision; unchanged chunks are not sent
    #[arg(long, value_name = "TITLE_ID")]
    revision_of: Option<TitleId>,
    /// Store any file byte for byte, instead of packaging a film
    #[arg(long, conflicts_with = "media")]
    raw: bool,
    /// Encrypt under new keys, which no earlier link or storefront has
    #[arg(long)]
    rotate_keys: bool,
}

pub(crate) fn upload_file(config: &ClientConfig, options: UploadOptions) -> anyhow::Result<Report> {
    memory::release_large_buffers_promptly();
    let display = ProgressDisplay::new();
    let result = save_file(config, options, &display);
    display.clear();
    let SavedUpload { revision, new_chunk_count, healed_pack_count, .. } = result?;
    let header = revision.get_header();
    let issuer = LinkIssuer::for_owner(config.get_owner()?, header.clone());
    let link = config.format_link(&issue_link(&issuer, &LinkScope::default())?);
    let (title_id, chunk_count) = (header.get_title_id(), header.get_leaf_count());
    let pack_count = revision.list_all_packs().count();
    let healing = match healed_pack_count {
        0 => String::new(),
        count => format!(" Restored {count} lost packs."),
    };
    Ok(Report {
        text: format!(
            "Saved title {title_id}: {chunk_count} chunks ({new_chunk_count} new) in {pack_count} \
             packs, each on 3 tabs.{healing}\n{link}"
        ),
        json: json!({
            "title_id": title_id,
            "merkle_root": header.get_root(),
            "link": link,
            "chunk_count": chunk_count,
            "new_chunk_count": new_chunk_count,
            "pack_count": pack_count,
            "healed_pack_count": healed_pack_count,
            "epoch": header.get_description().epoch,
        }),
    })
}

fn save_file(
    config: &ClientConfig,
    options: UploadOptions,
    display: &ProgressDisplay,
) -> anyhow::Result<SavedUpload> {
    let owner = config.get_owner()?;
    let input = InputFile::open(&options.file)?;
    let track_paths =
        options.package.subtitles.iter().chain(&options.package.audio).map(|file| &file.path);
    let track_files: Vec<_> =
        track_paths.map(|path| InputFile::open(path)).collect::<Result<_, _>>()?;
    let (title_id, fingerprint) = identify_source(owner, &options, &input, &track_files, display)?;
    let upload_config = UploadConfig {
        is_revision: options.revision_of.is_some(),
        is_rotating_keys: options.rotate_keys,
        spool: Arc::new(FileSpool),
        ..UploadConfig::new(
            config.create_owner_client_config(),
            owner.clone(),
            title_id,
            fingerprint,
        )
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let sender_count =
        MAX_SENDER_COUNT.min(core_count / 2).min((input.get_length() / BYTES_PER_SENDER) as usize);
    let runner = RunnerConfig { driver: config.create_driver_config()?, sender_count };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(sender_count + 1)
        .enable_all()
        .build()?;
    runtime.spawn(memory::release_free_memory_periodically(MEMORY_RELEASE_INTERVAL));
    let source_display = display.clone();
    let work = WorkDirectory::open(&fingerprint.0)?;
    let source_work = work.clone();
    let create_source =
        move || create_source(options, input, &track_files, &source_work, &source_display);
    let result = runtime.block_on(run_upload(upload_config, runner, create_source, |progress| {
        display.show_upload(progress);
    }));
    runtime.shutdown_background();
    if result.is_ok() {
        work.remove();
    }
    result.map_err(|error| match error.downcast_ref() {
        // A commit without an answer may still have taken effect.
        Some(UploadError::Stalled { .. }) => {
            error.context("the upload is not confirmed; run it again to resume")
        }
        _ => error.context("the upload is not saved"),
    })
}

/// Returns the title ID, and a fingerprint of everything that determines the revision but for
/// file names.
fn identify_source(
    owner: &RootSecret,
    options: &UploadOptions,
    input: &InputFile,
    track_files: &[InputFile],
    display: &ProgressDisplay,
) -> anyhow::Result<(TitleId, Fingerprint)> {
    // A master and the film that is packaged from it are two titles.
    let domain = if options.raw { b"raw\0" } else { b"film" };
    let digest =
        input.compute_digest(owner, domain, |file| display.wrap_file(file, input.get_length()))?;
    let mut track_digests = Vec::new();
    let tracks = options.package.subtitles.iter().map(|track| (track, b"subt"));
    let tracks = tracks.chain(options.package.audio.iter().map(|track| (track, b"audi")));
    for ((track, domain), file) in tracks.zip(track_files) {
        track_digests.push((&track.language, file.compute_digest(owner, domain, |file| file)?.0));
    }
    track_digests.sort_by_key(|(language, _)| *language);
    let settings = options.package.describe_settings();
    let content = postcard::to_vec(&(digest.0, track_digests, settings, &options.package.name))?;
    let title_id = options.revision_of.unwrap_or(digest.to_title_id());
    Ok((title_id, owner.compute_fingerprint(title_id, &content)))
}

fn create_source(
    options: UploadOptions,
    input: InputFile,
    track_files: &[InputFile],
    work: &WorkDirectory,
    display: &ProgressDisplay,
) -> anyhow::Result<Source> {
    if options.raw {
        return Ok(create_raw_source(input, options.package.name));
    }
    let film = package_film(&input.path, &options.package, work, &|progress| {
        display.show_packaging(progress)
    })?;
    track_files.iter().chain([&input]).try_for_each(InputFile::check_unchanged)?;
    film.notes.iter().for_each(|note| display.print_note(note));
    create_film_source(film)
}
