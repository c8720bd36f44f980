//! Single requests to the cluster.

use std::time::Duration;

use anyhow::anyhow;
use blindcast_authoring::{
    outcome::describe_gaps,
    summary::{
        REQUEST_TIMEOUT, create_mismatch_error, create_timeout_error, extract_summary,
        open_deliverable_title,
    },
};
use blindcast_client_core::owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_format::{ClusterId, SigningKey, TitleId};
use blindcast_keys::{Link, LinkIssuer};
use blindcast_protocol::{
    RouterId,
    owner::{Request, RequestError, Response, TitleSummary},
};
use serde_json::json;
use tokio::time::Instant;

use crate::{ClientConfig, Report};

/// Covers a new session, and the 4 s for which a router waits for an archive.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(6);

/// Each waits for an offline archive, so they would take long in sequence.
const MAX_CONCURRENT_WITHDRAWAL_COUNT: usize = 8;

/// Times without progress after which a request fails.
#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    /// Until a router first answers, even with a transient error.
    pub(crate) unanswered: Duration,
    pub(crate) answered: Duration,
}

impl From<Duration> for Timeouts {
    fn from(timeout: Duration) -> Self {
        Self { unanswered: timeout, answered: timeout }
    }
}

/// Sends `request` as `signing_key`, and repeats it across router failures until a timeout.
///
/// A refusal is a [`blindcast_protocol::owner::RequestError`].
pub async fn send_request(
    config: &ClientConfig,
    signing_key: SigningKey,
    request: Request,
) -> anyhow::Result<Response> {
    send_to_cluster(config, &mut None, signing_key, request, REQUEST_TIMEOUT.into()).await
}

/// Signs only for `cluster`. If that is `None`, sets it to the cluster that answered.
async fn send_to_cluster(
    config: &ClientConfig,
    cluster: &mut Option<ClusterId>,
    signing_key: SigningKey,
    request: Request,
    timeouts: Timeouts,
) -> anyhow::Result<Response> {
    let client_config =
        OwnerClientConfig { is_relay_only: true, ..config.create_owner_client_config() };
    let mut client = OwnerClient::new(&client_config, signing_key, blindcast_native::get_time());
    client.set_cluster_id(*cluster);
    let (handle, mut events) = blindcast_native::spawn(client, config.create_driver_config()?)?;
    handle.call(|client, now| client.send_request(now, request));
    let start = Instant::now();
    let mut deadline = start + timeouts.unanswered;
    let result = loop {
        match tokio::time::timeout_at(deadline, events.recv()).await {
            Ok(Some(ClientEvent::Response { result, .. })) => break result.map_err(Into::into),
            Ok(Some(ClientEvent::Receiving)) => deadline = Instant::now() + timeouts.answered,
            Ok(Some(_)) => deadline = deadline.max(start + timeouts.answered),
            Ok(None) => break Err(anyhow!("the network driver stopped")),
            Err(_) => {
                let cause = handle.call(|client, _| client.describe_delay());
                break Err(create_timeout_error(deadline - start, cause));
            }
        }
    };
    *cluster = handle.call(|client, _| client.get_cluster_id());
    config.remember_cluster_urls(handle.call(|client, _| client.get_cluster_urls().to_vec()));
    handle.shutdown().await;
    result
}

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
    let mut cluster = known.value;
    let result =
        runtime.block_on(send_to_cluster(config, &mut cluster, signing_key, request, timeouts));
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

/// Waits until an archive has stored every earlier command, if one is enrolled and answers.
pub(crate) fn confirm_catalog(config: &ClientConfig) -> Receipt {
    let request = Request::ConfirmCatalog { archive: None };
    let is_archived = execute_request_with_timeout(config, request, ARCHIVE_TIMEOUT.into()).is_ok();
    Receipt { is_archived, skipped_routers: Vec::new() }
}

pub(crate) fn fetch_summary(config: &ClientConfig, title: TitleId) -> anyhow::Result<TitleSummary> {
    extract_summary(execute_request(config, Request::GetTitle { title })?, title)
}

/// Returns the issuer of links to the latest revision of `title`, unless it is frozen. Blocks.
pub fn fetch_title(config: &ClientConfig, title: TitleId) -> anyhow::Result<LinkIssuer> {
    open_deliverable_title(config.get_owner()?, &fetch_summary(config, title)?)
}
