//! An owner's HTTP client.

use std::{net::IpAddr, time::Duration};

use anyhow::{Context, bail, ensure};
use blindcast_client::ClientConfig;
use blindcast_format::{PublicKey, SigningKey, TitleId};
use blindcast_listing::{Action, OwnerRequest, encode_request, prove_membership};
use reqwest::{Certificate, Client, RequestBuilder, StatusCode, Url};
use serde_json::Value;
use tokio::runtime::Runtime;

/// Longer than the storefront's own timeout, so that its answer arrives first.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error("the storefront refused the request: {cause}")]
pub(super) struct Refusal {
    pub(super) status: StatusCode,
    cause: String,
}

pub(super) struct StorefrontClient {
    pub(super) url: Url,
    pub(super) public_key: PublicKey,
    signing_key: SigningKey,
    http: Client,
    runtime: Runtime,
}

impl StorefrontClient {
    /// Connects to `url`, or else to the configured storefront.
    pub(super) fn connect(config: &ClientConfig, url: Option<Url>) -> anyhow::Result<Self> {
        let url = match (url, &config.storefront_url) {
            (Some(url), _) => url,
            (None, Some(text)) => {
                text.parse().with_context(|| format!("invalid storefront_url {text:?}"))?
            }
            (None, None) => bail!("no storefront: pass --storefront, or configure storefront_url"),
        };
        let url = url.join("/").with_context(|| format!("{url} is not an HTTP or HTTPS URL"))?;
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        ensure!(
            url.scheme() == "https" || is_loopback,
            "{url} is not HTTPS, and would expose title keys"
        );
        let pem = config.create_driver_config()?.trusted_certificates_pem.unwrap_or_default();
        let mut builder = blindcast_process::http::create_client_builder()
            .timeout(REQUEST_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT);
        if url.scheme() == "https" {
            builder = builder.tls_certs_merge(Certificate::from_pem_bundle(&pem)?);
        } else {
            builder = builder.no_proxy().tls_certs_only([]);
        }
        let http = builder.build()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut settings = runtime.block_on(fetch_json(http.get(url.join("config.json")?)))?;
        let public_key = settings.get_mut("public_key").map(Value::take).unwrap_or_default();
        let public_key = serde_json::from_value(public_key)
            .with_context(|| format!("{url} is not a storefront"))?;
        let signing_key = config.get_owner()?.derive_signing_key();
        Ok(Self { url, public_key, signing_key, http, runtime })
    }

    pub(super) fn send_action(&self, title_id: TitleId, action: Action) -> anyhow::Result<Value> {
        let request = self.signing_key.sign(OwnerRequest {
            storefront: self.public_key,
            created_at: crate::clock::get_unix_seconds(),
            nonce: rand::random(),
            title_id,
            action,
            membership: prove_membership(&self.signing_key, self.public_key),
        });
        let request = self.http.post(self.url.join("api/owner")?).body(encode_request(&request));
        self.runtime.block_on(fetch_json(request))
    }

    /// Returns the BLAKE3 hash of the file at `path`.
    pub(super) fn fetch_hash(&self, path: &str) -> anyhow::Result<String> {
        let request = self.http.get(self.url.join(path)?);
        let fetch = async { request.send().await?.error_for_status()?.bytes().await };
        Ok(blake3::hash(&self.runtime.block_on(fetch)?).to_string())
    }
}

/// Returns the lines that say where the revocations of `reply` have not arrived yet.
pub(super) fn describe_reply_gaps(reply: &Value) -> String {
    let routers: Vec<_> =
        serde_json::from_value(reply["skipped_routers"].clone()).unwrap_or_default();
    blindcast_authoring::outcome::describe_gaps(reply["is_archive_pending"] != true, &routers)
}

async fn fetch_json(request: RequestBuilder) -> anyhow::Result<Value> {
    let response = request.send().await.context("cannot reach the storefront")?;
    let status = response.status();
    let body: Value = response.json().await.unwrap_or_default();
    match body["error"].as_str() {
        // The storefront may have applied the request, and says so.
        Some(cause) if status == StatusCode::BAD_GATEWAY => bail!("{cause}"),
        // A commit may have succeeded, also at an instance that the proxy has tried before.
        Some(cause) if status.is_server_error() => {
            bail!("the storefront did not confirm the request: {cause}")
        }
        Some(cause) => Err(Refusal { status, cause: cause.into() }.into()),
        None if !status.is_success() || !body.is_object() => {
            bail!("the storefront's reply has status {status} and is not the expected JSON")
        }
        None => Ok(body),
    }
}
