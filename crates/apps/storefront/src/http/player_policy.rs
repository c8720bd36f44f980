//! The content security policy of the player's page, which has an inline script.

use std::path::PathBuf;

use axum::{
    extract::State,
    http::{HeaderValue, Uri, header},
    response::Response,
};

use super::CONTENT_SECURITY_POLICY;

/// Allows the scripts whose hashes the page's own policy names. The page is read for each request,
/// because `web_directory` may be updated while the storefront runs.
pub(super) async fn add_player_policy(
    State(web_directory): State<PathBuf>,
    uri: Uri,
    mut response: Response,
) -> Response {
    if matches!(uri.path(), "/player/" | "/player/index.html")
        && let Ok(page) = tokio::fs::read_to_string(web_directory.join("player/index.html")).await
        && let Some(hash) = page.split('\'').find(|source| source.starts_with("sha256-"))
        && let Ok(policy) = HeaderValue::try_from(
            CONTENT_SECURITY_POLICY.replace("script-src", &format!("script-src '{hash}'")),
        )
    {
        response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
    }
    response
}
