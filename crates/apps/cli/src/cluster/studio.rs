//! Serves Studio's static files on an origin of their own, from the `cluster` process itself.

use std::{fs, net::Ipv4Addr, path::Path, time::Duration};

use anyhow::Context;
use axum::{
    Json, Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY},
    middleware::map_response,
    response::{Html, Response},
    routing::get,
};
use blindcast_router::OperatorClient;
use serde_json::json;
use tokio::net::TcpListener;
use tower_http::services::ServeDir;

use super::directory::ClusterDirectory;

const INVITATION_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
const INVITATION_QUOTA_BYTES: u64 = 500_000_000_000;

/// Returns Studio's URL, with an invitation for one member.
pub(super) async fn start_studio_server(
    directory: &ClusterDirectory,
    web_directory: &Path,
    operator: &OperatorClient,
) -> anyhow::Result<String> {
    let (port, storefront_url) = (directory.state.studio_port, directory.get_storefront_url());
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listener.with_context(|| format!("cannot serve Studio on port {port}"))?;
    let config =
        json!({ "router_urls": directory.list_router_urls(), "storefront_url": storefront_url });
    let page_path = web_directory.join("studio/index.html");
    let page = fs::read_to_string(&page_path)
        .with_context(|| format!("cannot read {}", page_path.display()))?;
    let serve_page = get(([(CONTENT_SECURITY_POLICY, create_policy_header(&page)?)], Html(page)));
    let routes = Router::new()
        .route("/", serve_page.clone())
        .route("/index.html", serve_page)
        .route("/config.json", get(Json(config)))
        .fallback_service(ServeDir::new(web_directory.join("studio")))
        // A browser would otherwise run the previous release's scripts after an upgrade.
        .layer(map_response(async |page: Response| ([(CACHE_CONTROL, "no-cache")], page)));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let invitation = operator.create_invitation(
        "Demo filmmaker".into(),
        INVITATION_QUOTA_BYTES,
        INVITATION_LIFETIME,
        Some(storefront_url),
    );
    Ok(invitation.to_url(&format!("http://127.0.0.1:{port}/")))
}

/// Returns the policy of the `meta` element in `page`, plus `frame-ancestors`, which browsers accept
/// only in a header.
fn create_policy_header(page: &str) -> anyhow::Result<String> {
    let policy = page.split('"').find(|value| value.starts_with("default-src "));
    let policy = policy.context("Studio's index.html has no content security policy")?;
    Ok(format!("{policy}; frame-ancestors 'none'"))
}
