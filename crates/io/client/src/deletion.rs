//! The `delete` and `undelete` commands.

use std::{
    fmt::Write,
    io::{self, IsTerminal},
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_authoring::{
    revision::{MAX_ATTEMPT_COUNT, Undeletion},
    summary::{
        create_mismatch_error, is_deletion_repeatable, open_title, read_metadata,
        read_saved_metadata,
    },
};
use blindcast_client_core::owner::{SourceRequest, UploadConfig, UploadError};
use blindcast_format::{MerkleRoot, TitleId, VerifiedHeader};
use blindcast_keys::LinkIssuer;
use blindcast_protocol::owner::{
    DeletedTitleSummary, Request, RequestError, Response, TitleSummary,
};
use blindcast_title::Metadata;
use serde_json::json;

use crate::{
    ClientConfig, Report,
    progress::ProgressDisplay,
    request::{Receipt, execute_request, execute_withdrawal, fetch_summary},
    save::{create_report, create_upload_config, save_revision},
    source::create_source,
    titles::format_name,
};

/// Returns the number of running paid rentals of a title, which only its storefront knows, or
/// `None` if no storefront is configured.
pub type RentalCounter = fn(&ClientConfig, TitleId) -> anyhow::Result<Option<u64>>;

#[derive(clap::Args)]
pub struct DeleteOptions {
    title_id: TitleId,
    /// Do not ask for confirmation on a terminal
    #[arg(long)]
    yes: bool,
    /// Delete even while paid rentals run, and do not ask
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct UndeleteOptions {
    /// Without it, the command lists the titles that can be restored
    title_id: Option<TitleId>,
    /// Which deletion of the title to undo, as the list shows it [default: the latest]
    #[arg(long, value_name = "MERKLE_ROOT", requires = "title_id")]
    root: Option<MerkleRoot>,
    /// Return a title that has lost packs to the catalog, for a repair by `upload`
    #[arg(long, requires = "title_id")]
    force: bool,
}

pub(crate) fn delete_title(
    config: &ClientConfig,
    options: DeleteOptions,
    count_rentals: RentalCounter,
) -> anyhow::Result<Report> {
    let title = options.title_id;
    let summary = match fetch_summary(config, title) {
        Err(error) if error.downcast_ref() == Some(&RequestError::TitleNotFound(title)) => {
            return repeat_deletion(config, title);
        }
        summary => summary?,
    };
    let issuer = open_title(config.get_owner()?, &summary)?;
    if !options.force {
        let check_rentals = || {
            let rental_count = count_rentals(config, title).context(
                "cannot ask the storefront for paid rentals; --force deletes without asking",
            )?;
            ensure!(
                rental_count.is_some() || !summary.is_delegated,
                "title {title} was published and may have paid rentals: configure storefront_url, or pass --force"
            );
            let rental_count = rental_count.unwrap_or(0);
            ensure!(
                rental_count == 0,
                "title {title} has {rental_count} running paid rentals: run `unpublish` and wait until they end, or pass --force"
            );
            Ok(())
        };
        check_rentals()?;
        if !options.yes && io::stdin().is_terminal() {
            confirm_deletion(&read_metadata(&issuer)?)?;
            // A rental may have been paid while the question was open.
            check_rentals()?;
        }
    }
    let mut state = config.state.open_title(title)?;
    let receipt = send_deletion(config, title, summary.clone()).map_err(explain_missing_answer)?;
    state.update_value(|state| state.record_deletion(&issuer.header, &summary.roots));
    Ok(receipt.extend_report(Report {
        json: json!({ "title_id": title }),
        text: format!(
            "Deleted title {title}. If the cluster has an archive, `undelete` restores it for 30 days."
        ),
    }))
}

fn send_deletion(
    config: &ClientConfig,
    title: TitleId,
    mut seen: TitleSummary,
) -> anyhow::Result<Receipt> {
    let send_request =
        |updated| execute_withdrawal(config, Request::DeleteTitleVersion { title, updated });
    for _ in 1..MAX_ATTEMPT_COUNT {
        match send_request(seen.updated) {
            Err(error) if matches!(error.downcast_ref(), Some(RequestError::Refused(_))) => {
                let current = fetch_summary(config, title).ok();
                seen = current
                    .filter(|current| is_deletion_repeatable(&seen, current))
                    .ok_or(error)?;
            }
            result => return result,
        }
    }
    send_request(seen.updated)
}

/// A request that no router has refused may still arrive, until a later command for the title.
fn explain_missing_answer(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref::<RequestError>() {
        Some(refusal) if !refusal.is_transient() => error,
        _ => error.context("the command is not confirmed, and may still take effect"),
    }
}

/// Waits until the routers enforce an earlier deletion. They refuse a title that the owner never had.
fn repeat_deletion(config: &ClientConfig, title: TitleId) -> anyhow::Result<Report> {
    let mut state = config.state.open_title(title)?;
    // No later upload has this version.
    let request = Request::DeleteTitleVersion { title, updated: Default::default() };
    let receipt = execute_withdrawal(config, request)?;
    state.update_value(|state| state.epochs.current_source = None);
    Ok(receipt.extend_report(Report {
        json: json!({ "title_id": title }),
        text: format!("Title {title} was already deleted."),
    }))
}

fn confirm_deletion(metadata: &Metadata) -> anyhow::Result<()> {
    eprint!("Delete \"{}\"? All of its links stop working for good. [y/N] ", format_name(metadata));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "nothing was deleted");
    Ok(())
}

/// A deleted title whose headers the configured owner signed.
struct DeletedTitle {
    summary: DeletedTitleSummary,
    latest: VerifiedHeader,
}

fn fetch_deleted_titles(config: &ClientConfig) -> anyhow::Result<Vec<DeletedTitle>> {
    let Response::DeletedTitles(mut summaries) =
        execute_request(config, Request::ListDeletedTitles)?
    else {
        return Err(create_mismatch_error());
    };
    summaries.sort_by_key(|summary| (summary.remaining_retention, summary.deleted));
    let owner = config.get_owner()?.derive_signing_key().get_public_key();
    let verify_summary = |summary: DeletedTitleSummary| {
        let mut latest = None;
        for header in &summary.headers {
            let header = latest.insert(VerifiedHeader::verify_signature(header.clone())?);
            let title_id = summary.headers[0].get_unverified().description.title_id;
            ensure!(
                (header.get_owner(), header.get_title_id()) == (owner, title_id),
                create_mismatch_error()
            );
        }
        Ok(DeletedTitle { summary, latest: latest.ok_or_else(create_mismatch_error)? })
    };
    summaries.into_iter().map(verify_summary).collect()
}

pub(crate) fn undelete_title(
    config: &ClientConfig,
    options: UndeleteOptions,
) -> anyhow::Result<Report> {
    let titles = fetch_deleted_titles(config)?;
    let Some(title) = options.title_id else { return list_deleted_titles(config, titles) };
    let live = match fetch_summary(config, title) {
        Err(error) if error.downcast_ref() == Some(&RequestError::TitleNotFound(title)) => None,
        summary => Some(open_title(config.get_owner()?, &summary?)?.header),
    };
    let is_requested = |deleted_root| options.root.is_none_or(|root| root == deleted_root);
    let pending = config.state.open_title(title)?.value.pending_undeletion.clone();
    let pending = pending.filter(|pending| {
        is_requested(pending.deleted_root)
            && live.as_ref().is_some_and(|live| live.get_root() == pending.restored_root)
    });
    let mut deletions = titles;
    deletions.retain(|DeletedTitle { latest, .. }| {
        latest.get_title_id() == title && is_requested(latest.get_root())
    });
    // The latest deletion that is not lost, or else the latest.
    let index = deletions.iter().rposition(|deleted| !deleted.summary.is_lost);
    let skipped = index.map(|index| deletions.split_off(index + 1)).unwrap_or_default();
    let is_resumed = pending.is_some();
    let skipped_roots = pending.map_or_else(
        || skipped.iter().map(|deleted| deleted.latest.get_root()).collect(),
        |pending| pending.skipped_roots,
    );
    let restored = match (live, deletions.pop()) {
        (Some(live), _) if is_resumed => live,
        (None, Some(deleted)) if deleted.summary.is_lost && !options.force => bail!(
            "title {title} is not among those that `undelete` lists, and stays deleted, because some of its packs are absent or damaged beyond repair; upload the file again, or pass --force to return the rest to the catalog"
        ),
        (_, Some(deleted)) => request_undeletion(config, deleted, skipped_roots.clone())?,
        (Some(_), None) => bail!(
            "title {title} is not deleted, and so not among those that `undelete` lists; `grant` issues a link to it"
        ),
        (None, None) => bail!(
            "title {title} is not among those that `undelete` lists, which are none if no archive is enrolled, or was at the deletion"
        ),
    };

    // A repair from a source without content collects the receipts for the restored packs.
    let fingerprint = restored.get_description().source_fingerprint;
    let upload = create_upload_config(config, title, fingerprint)?;
    let owner = upload.owner.clone();
    let inherit_tracks = move |request: SourceRequest| {
        let healed = request.healed.ok_or(UploadError::TitleDeleted)?;
        create_source(&read_saved_metadata(&owner, healed.get_header())?, None)
    };
    let upload = UploadConfig { restored_root: Some(restored.get_root()), ..upload };
    let saved = save_revision(config, upload, 0, &ProgressDisplay::new(), inherit_tracks).map_err(
        |error| match error.downcast_ref() {
            Some(
                UploadError::TitleDeleted | UploadError::Request(RequestError::TitleNotFound(_)),
            ) => {
                anyhow!("title {title} is deleted again, by a `delete` or a restore of the catalog")
            }
            _ => error.context(format!(
                "title {title} is in the catalog again, but not confirmed; see `status`"
            )),
        },
    )?;
    config.state.open_title(title)?.update_value(|state| state.pending_undeletion = None);
    let mut report = create_report(config, &saved)?;
    report.text.insert_str(
        0,
        "Earlier links stay refused: run `grant`, and `publish --latest` for rentals.\n",
    );
    for root in &skipped_roots {
        write!(
            report.text,
            "\nSkipped the later deletion {root}, because some of its packs are absent or damaged beyond repair."
        )?;
    }
    report.json["skipped_roots"] = json!(skipped_roots);
    Ok(report)
}

/// Returns the latest header of the restored title.
fn request_undeletion(
    config: &ClientConfig,
    DeletedTitle { summary, latest }: DeletedTitle,
    skipped_roots: Vec<MerkleRoot>,
) -> anyhow::Result<VerifiedHeader> {
    let (signing_key, mut parent) = (config.get_owner()?.derive_signing_key(), summary.parent);
    let mut headers = Vec::new();
    for header in summary.headers {
        let mut header = header.get_unverified().clone();
        header.description.parent = parent;
        let header = signing_key.sign(header);
        parent = Some(VerifiedHeader::verify_signature(header.clone())?.get_root());
        headers.push(header);
    }
    let (title, root) = (latest.get_title_id(), latest.get_root());
    let restored = headers.last().cloned().ok_or_else(create_mismatch_error)?;
    let restored = VerifiedHeader::verify_signature(restored)?;
    let pending =
        Undeletion { deleted_root: root, restored_root: restored.get_root(), skipped_roots };
    config.state.open_title(title)?.update_value(|state| state.pending_undeletion = Some(pending));
    let request = Request::Undelete { title, root, title_version: summary.title_version, headers };
    execute_request(config, request).map_err(|error| match error.downcast_ref() {
        Some(RequestError::RevisionConflict) => {
            anyhow!("title {title} was deleted again during this command")
        }
        _ => explain_missing_answer(error),
    })?;
    Ok(restored)
}

fn list_deleted_titles(config: &ClientConfig, titles: Vec<DeletedTitle>) -> anyhow::Result<Report> {
    let mut text = format!("{:32}  DAYS LEFT  {:64}  NAME", "TITLE ID", "MERKLE ROOT");
    let mut entries = Vec::new();
    for DeletedTitle { summary, latest } in
        titles.into_iter().filter(|title| !title.summary.is_blocked && !title.summary.is_lost)
    {
        let (title_id, root) = (latest.get_title_id(), latest.get_root());
        let metadata = read_metadata(&LinkIssuer::for_owner(config.get_owner()?, latest))?;
        let remaining_s = summary.remaining_retention.as_secs();
        write!(
            text,
            "\n{title_id}  {:>9}  {root}  {}",
            remaining_s / (24 * 3600),
            format_name(&metadata)
        )?;
        entries.push(json!({
            "title_id": title_id,
            "name": metadata.name,
            "merkle_root": root,
            "deleted_at": summary.deleted.to_unix_seconds(),
            "remaining_s": remaining_s,
        }));
    }
    if entries.is_empty() {
        text = "No deleted titles.".into();
    }
    Ok(Report { json: json!({ "titles": entries }), text })
}
