//! The storefront's health and the names of its titles, for the dashboard.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::TitleId;
use reqwest::{Client, StatusCode, Url, header::CONTENT_TYPE};
use serde::Serialize;

/// Shorter than the dashboard's timeout for the whole overview.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
#[serde(tag = "state", content = "cause", rename_all = "snake_case")]
pub(crate) enum StorefrontHealth {
    /// The configuration has no `storefront_url`.
    Unmonitored,
    Healthy,
    /// It serves viewers, and reports these faults.
    Faulty(String),
    /// Like `Faulty`, but its database cannot record purchases.
    Failing(String),
    /// No storefront has answered this router. Viewers may still reach it.
    Unreachable(String),
}

impl StorefrontHealth {
    /// Requests `/healthz` of the storefront at `url`.
    pub(crate) async fn fetch(client: &Client, url: Option<&str>) -> Self {
        let Some(url) = url else { return Self::Unmonitored };
        (request_health(client, url).await)
            .unwrap_or_else(|error| Self::Unreachable(format!("{url}: {}", error.root_cause())))
    }
}

async fn request_health(client: &Client, url: &str) -> anyhow::Result<StorefrontHealth> {
    let request = client.get(Url::parse(url)?.join("/healthz")?).timeout(REQUEST_TIMEOUT);
    let response = request.send().await?;
    let status = response.status();
    // A reverse proxy's error pages, and other sites, are HTML.
    let content_type = response.headers().get(CONTENT_TYPE);
    let is_text = content_type.is_some_and(|value| value.as_bytes().starts_with(b"text/plain"));
    anyhow::ensure!(
        is_text && matches!(status, StatusCode::OK | StatusCode::SERVICE_UNAVAILABLE),
        "/healthz answered with status {status}, and not as a storefront does"
    );
    Ok(match response.text().await? {
        text if status != StatusCode::OK => StorefrontHealth::Failing(text),
        text if text == "ok" => StorefrontHealth::Healthy,
        text => StorefrontHealth::Faulty(text),
    })
}

/// Returns the public names of the titles `ids`, by ID. Without an answer the dashboard shows IDs.
pub(crate) async fn fetch_title_names(
    client: &Client,
    url: Option<&str>,
    ids: &[TitleId],
) -> Option<BTreeMap<String, String>> {
    let ids = Vec::from_iter(ids.iter().map(TitleId::to_string)).join(",");
    let url = Url::parse(url.filter(|_| !ids.is_empty())?).ok()?;
    let request = client.get(url.join(&format!("/api/names?ids={ids}")).ok()?);
    request.timeout(REQUEST_TIMEOUT).send().await.ok()?.error_for_status().ok()?.json().await.ok()
}
