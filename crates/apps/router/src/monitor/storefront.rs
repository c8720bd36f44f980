//! The storefront's health, for the dashboard.

use std::time::Duration;

use reqwest::{Client, Url};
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
    Down(String),
}

impl StorefrontHealth {
    /// Requests `/healthz` of the storefront at `url`.
    pub(crate) async fn fetch(client: &Client, url: Option<&str>) -> Self {
        let Some(url) = url else { return Self::Unmonitored };
        match request_health(client, url).await {
            Ok(text) if text == "ok" => Self::Healthy,
            Ok(text) => Self::Faulty(text),
            Err(error) => Self::Down(format!("{url}: {}", error.root_cause())),
        }
    }
}

async fn request_health(client: &Client, url: &str) -> anyhow::Result<String> {
    let request = client.get(Url::parse(url)?.join("/healthz")?).timeout(REQUEST_TIMEOUT);
    let response = request.send().await?;
    let status = response.status();
    anyhow::ensure!(status.is_success(), "/healthz answered with status {status}");
    Ok(response.text().await?)
}
