//! Saving a revision and reporting it, for `upload`, `edit` and `undelete`.

use std::{sync::Arc, time::Duration};

use blindcast_authoring::{
    outcome::{describe_lost_tracks, list_lost_names},
    summary::issue_link,
};
use blindcast_client_core::owner::{LostTracks, SavedUpload, Source, SourceRequest, UploadConfig};
use blindcast_format::{Fingerprint, TicketId, TitleId};
use blindcast_keys::LinkIssuer;
use blindcast_native::memory;
use serde_json::json;

use crate::{
    ClientConfig, FileSpool, Report, RunnerConfig, progress::ProgressDisplay,
    request::register_link, run_upload,
};

/// Bytes of input per additional endpoint, so that small uploads open no further sessions.
const BYTES_PER_SENDER: u64 = 128 << 20;
const MAX_SENDER_COUNT: usize = 8;

/// Without a release, each sending thread's arena keeps the pages of its longest queue of slices.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_millis(200);

/// Bounds the time by which the registration of its link delays "Saved", while the receipts age.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn create_upload_config(
    config: &ClientConfig,
    title_id: TitleId,
    fingerprint: Fingerprint,
) -> anyhow::Result<UploadConfig> {
    let (client, owner) = (config.create_owner_client_config(), config.get_owner()?.clone());
    Ok(UploadConfig {
        cluster: config.state.open_cluster_id(&config.router_urls)?.value,
        known_epochs: config.state.open_title(title_id)?.value.epochs,
        spool: Arc::new(FileSpool),
        ..UploadConfig::new(client, owner, title_id, fingerprint)
    })
}

/// Blocks until the upload ends. `input_length` is in bytes, and sets the number of threads.
pub(crate) fn save_revision(
    config: &ClientConfig,
    upload: UploadConfig,
    input_length: u64,
    display: &ProgressDisplay,
    create_source: impl Fn(SourceRequest) -> anyhow::Result<Source> + Send + Sync + 'static,
) -> anyhow::Result<SavedUpload> {
    memory::release_large_buffers_promptly();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let sender_count =
        MAX_SENDER_COUNT.min(core_count / 2).min((input_length / BYTES_PER_SENDER) as usize);
    let runner = RunnerConfig { driver: config.create_driver_config()?, sender_count };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(sender_count + 1)
        .enable_all()
        .build()?;
    runtime.spawn(memory::release_free_memory_periodically(MEMORY_RELEASE_INTERVAL));
    let mut state = config.state.open_title(upload.title_id)?;
    let report_state = |progress, epochs| {
        display.show_upload(progress);
        state.update_value(|state| state.epochs = epochs);
    };
    let result = runtime.block_on(run_upload(upload, runner, create_source, report_state));
    runtime.shutdown_background();
    display.clear();
    result
}

pub(crate) fn create_report(config: &ClientConfig, saved: &SavedUpload) -> anyhow::Result<Report> {
    let SavedUpload {
        ref revision,
        new_chunk_count,
        healed_pack_count,
        is_archived,
        ref lost_tracks,
    } = *saved;
    let header = revision.get_header();
    let owner = config.get_owner()?;
    let issuer = LinkIssuer::for_owner(owner, header.clone());
    let link = issue_link(&issuer, &[], &[], TicketId(rand::random()), None)?;
    if let Err(error) = register_link(config, &link, REGISTRATION_TIMEOUT) {
        tracing::warn!("routers will register the link when it is first opened: {error:#}");
    }
    let link = config.format_link(&link);
    let (title_id, chunk_count) = (header.get_title_id(), header.get_leaf_count());
    let pack_count = revision.list_used_packs().len();
    let holders = if is_archived {
        "each on an archive and each new one on 3 tabs"
    } else {
        "each on 3 tabs"
    };
    let healing = match healed_pack_count {
        0 => String::new(),
        count => format!(" Restored {count} lost packs."),
    };
    let losses = match &lost_tracks[..] {
        [] => String::new(),
        lost => format!(" Earlier {}: replace them.", describe_lost_tracks(owner, lost)),
    };
    let describe_losses = |lost: &LostTracks| json!({ "merkle_root": lost.header.get_root(), "tracks": list_lost_names(owner, lost) });
    Ok(Report {
        text: format!(
            "Saved title {title_id}: {chunk_count} chunks ({new_chunk_count} new) in {pack_count} \
             packs, {holders}.{healing}{losses}\n{link}"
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
            "is_archived": is_archived,
            "lost_revisions": lost_tracks.iter().map(describe_losses).collect::<Vec<_>>(),
        }),
    })
}
