//! Single requests to the cluster.

use std::time::Duration;

use blindcast_authoring::{
    outcome::describe_gaps,
    summary::{REQUEST_TIMEOUT, create_mismatch_error, extract_summary, open_deliverable_title},
};
use blindcast_format::TitleId;
use blindcast_keys::{Link, LinkIssuer};
use blindcast_protocol::{
    RouterId,
    owner::{CatalogRecord, Request, RequestError, Response, TitleSummary},
};
use serde_json::json;

use crate::{
    ClientConfig, Report,
    request_session::{RequestSession, Timeouts},
};

/// Covers a new session, and the 4 s for which a router waits for an archive.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(6);

/// Each waits for an offline archive, so they would take long in sequence.
const MAX_CONCURRENT_WITHDRAWAL_COUNT: usize = 8;

/// Sends `request` as the configured owner, and blocks until it has a result.
pub(crate) fn execute_request(config: &ClientConfig, request: Request) -> anyhow::Result<Response> {
    execute_request_with_timeout(config, request, REQUEST_TIMEOUT.into())
}

pub(crate) fn execute_request_with_timeout(
    config: &ClientConfig,
    request: Request,
    timeouts: Timeouts,
) -> anyhow::Result<Response> {
    let signing_key = config.get_owner()?.derive_signing_key();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut known = config.state.open_cluster_id(&config.router_urls)?;
    let (result, cluster) = runtime.block_on(async {
        let session = RequestSession::open(config, known.value, signing_key)?;
        let result = session.send_request(request, timeouts).await;
        let cluster = session.get_cluster_id();
        config.remember_cluster_urls(session.list_cluster_urls());
        session.close().await;
        anyhow::Ok((result, cluster))
    })?;
    runtime.shutdown_background();
    known.update_value(|value| *value = cluster);
    result.map_err(|error| match (error.downcast_ref(), known.path) {
        (Some(RequestError::ClusterMismatch { .. }), Some(path)) => error.context(format!(
            "router_urls led to another cluster before; if the operator has replaced it, delete {}",
            path.display()
        )),
        _ => error,
    })
}

/// Has the routers log `link`, so that it keeps working if its owner is removed.
pub(crate) fn register_link(
    config: &ClientConfig,
    link: &Link,
    timeout: Duration,
) -> anyhow::Result<()> {
    let request = Request::RegisterTicket { ticket: link.ticket.clone().into() };
    execute_request_with_timeout(config, request, timeout.into()).map(drop)
}

/// Keeps an earlier `delete` of `title` that has failed from taking effect later. Blocks.
pub fn void_deletions(config: &ClientConfig, title: TitleId) -> anyhow::Result<()> {
    execute_request(config, Request::VoidDeletions { title }).map(drop)
}

/// How far a command that is in effect has spread.
pub(crate) struct Receipt {
    is_archived: bool,
    skipped_routers: Vec<RouterId>,
}

impl Receipt {
    pub(crate) fn extend_report(&self, mut report: Report) -> Report {
        report.text += &describe_gaps(self.is_archived, &self.skipped_routers);
        report.json["is_archive_pending"] = (!self.is_archived).into();
        report.json["skipped_routers"] = json!(self.skipped_routers);
        report
    }
}

/// Sends a revocation or a deletion.
pub(crate) fn execute_withdrawal(
    config: &ClientConfig,
    request: Request,
) -> anyhow::Result<Receipt> {
    match execute_request(config, request)? {
        Response::Withdrawn { is_archived, skipped_routers } => {
            Ok(Receipt { is_archived, skipped_routers })
        }
        _ => Err(create_mismatch_error()),
    }
}

/// Sends `requests`, and returns a receipt with the gaps of all.
pub(crate) fn execute_withdrawals(
    config: &ClientConfig,
    requests: Vec<Request>,
) -> anyhow::Result<Receipt> {
    let mut total = Receipt { is_archived: true, skipped_routers: Vec::new() };
    let batches = requests.chunks(MAX_CONCURRENT_WITHDRAWAL_COUNT).flat_map(|batch| {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(
                batch
                    .iter()
                    .map(|request| scope.spawn(|| execute_withdrawal(config, request.clone()))),
            );
            Vec::from_iter(
                threads.into_iter().map(|thread| thread.join().expect("a request does not panic")),
            )
        })
    });
    for receipt in batches {
        let receipt = receipt?;
        total.is_archived &= receipt.is_archived;
        total.skipped_routers.extend(receipt.skipped_routers);
    }
    total.skipped_routers.sort();
    total.skipped_routers.dedup();
    Ok(total)
}

/// Waits until an archive has stored `record`, if one is enrolled and answers. Fails if the catalog
/// no longer has it.
pub(crate) fn confirm_catalog(
    config: &ClientConfig,
    record: CatalogRecord,
) -> anyhow::Result<Receipt> {
    let request = Request::ConfirmCatalog { record, archive: None };
    match execute_request_with_timeout(config, request, ARCHIVE_TIMEOUT.into()) {
        Err(error) if error.downcast_ref() == Some(&RequestError::RecordMissing) => {
            Err(error.context("the command is not in effect; run it again"))
        }
        result => Ok(Receipt { is_archived: result.is_ok(), skipped_routers: Vec::new() }),
    }
}

pub(crate) fn fetch_summary(config: &ClientConfig, title: TitleId) -> anyhow::Result<TitleSummary> {
    extract_summary(execute_request(config, Request::GetTitle { title })?, title)
}

/// Returns the issuer of links to the latest revision of `title`, unless it is frozen. Blocks.
pub fn fetch_title(config: &ClientConfig, title: TitleId) -> anyhow::Result<LinkIssuer> {
    open_deliverable_title(config.get_owner()?, &fetch_summary(config, title)?)
}
