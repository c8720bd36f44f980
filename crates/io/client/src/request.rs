//! Single requests to the cluster.

use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use blindcast_client_core::owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_format::{SigningKey, TitleId, VerifiedHeader};
use blindcast_keys::LinkIssuer;
use blindcast_protocol::owner::{Request, Response, TitleSummary};

use crate::ClientConfig;

/// Covers a router failover followed by a leader election.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// Sends `request` as `signing_key`, and repeats it across router failures until a timeout.
///
/// A refusal is a [`blindcast_protocol::owner::RequestError`].
pub async fn send_request(
    config: &ClientConfig,
    signing_key: SigningKey,
    request: Request,
) -> anyhow::Result<Response> {
    let client_config =
        OwnerClientConfig { is_relay_only: true, ..config.create_owner_client_config() };
    let client = OwnerClient::new(&client_config, signing_key, blindcast_native::get_time());
    let (handle, mut events) = blindcast_native::spawn(client, config.create_driver_config()?)?;
    handle.call(|client, now| client.send_request(now, request));
    let response = tokio::time::timeout(REQUEST_TIMEOUT, async {
        loop {
            match events.recv().await {
                Some(ClientEvent::Response { result, .. }) => return Ok(result?),
                Some(_) => {}
                None => bail!("the network driver stopped"),
            }
        }
    });
    let result = response.await.unwrap_or_else(|_| {
        let cause = handle.call(|client, _| client.describe_delay());
        let cause = cause.as_deref().unwrap_or("the router has not answered");
        Err(anyhow!("no result within {} s: {cause}", REQUEST_TIMEOUT.as_secs()))
    });
    handle.shutdown().await;
    result
}

/// Sends `request` as the configured owner, and blocks until it has a result.
pub(crate) fn execute_request(config: &ClientConfig, request: Request) -> anyhow::Result<Response> {
    let signing_key = config.get_owner()?.derive_signing_key();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(send_request(config, signing_key, request));
    runtime.shutdown_background();
    result
}

pub(crate) fn create_mismatch_error() -> anyhow::Error {
    anyhow!("the router's response does not match the request")
}

/// Verifies that the configured owner signed the header of `summary`.
pub(crate) fn open_title(
    config: &ClientConfig,
    summary: &TitleSummary,
) -> anyhow::Result<LinkIssuer> {
    let header = VerifiedHeader::verify_signature(summary.header.clone())?;
    let issuer = LinkIssuer::for_owner(config.get_owner()?, header);
    let is_own = issuer.header.get_owner() == issuer.signing_key.get_public_key();
    ensure!(is_own, "title {} belongs to another owner", issuer.header.get_title_id());
    Ok(issuer)
}

pub(crate) fn fetch_summary(config: &ClientConfig, title: TitleId) -> anyhow::Result<TitleSummary> {
    let Response::Title(summary) = execute_request(config, Request::GetTitle { title })? else {
        return Err(create_mismatch_error());
    };
    Ok(*summary)
}

/// Returns the issuer of links to the latest revision of `title`. Blocks.
pub fn fetch_title(config: &ClientConfig, title: TitleId) -> anyhow::Result<LinkIssuer> {
    let issuer = open_title(config, &fetch_summary(config, title)?)?;
    ensure!(issuer.header.get_title_id() == title, create_mismatch_error());
    Ok(issuer)
}
