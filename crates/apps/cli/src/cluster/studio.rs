//! Serves Studio's static files on an origin of their own, from the `cluster` process itself.

use std::{net::Ipv4Addr, path::Path, time::Duration};

use anyhow::Context;
use axum::{Json, Router, routing::get};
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
    let routes = Router::new()
        .route("/config.json", get(Json(config)))
        .fallback_service(ServeDir::new(web_directory.join("studio")));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let invitation = operator.create_invitation(
        "Demo filmmaker".into(),
        INVITATION_QUOTA_BYTES,
        INVITATION_LIFETIME,
        Some(storefront_url),
    );
    Ok(invitation.to_url(&format!("http://127.0.0.1:{port}/")))
}
