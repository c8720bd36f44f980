//! Answers to addresses that name nothing.

use axum::{
    extract::Request,
    http::{StatusCode, Uri},
    middleware::Next,
    response::{Html, IntoResponse, Redirect, Response},
};

use crate::error::ApiError;

/// Characters. A link has at least a Merkle root, a signature and a key.
const MIN_LINK_LENGTH: usize = 128;

const NOT_FOUND_PAGE: &str = r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Page not found</title>
<link rel="stylesheet" href="/style.css">
<main class="page stack">
<h1>There is no page at this address</h1>
<p>If it is a link to a film, copy all of it again, including the part after “#”.</p>
<p><a href="/">All films</a></p>
</main>
</html>
"#;

/// Returns the fragment of a link whose `#` a mail program has escaped or dropped.
fn find_fragment(uri: &Uri) -> Option<&str> {
    let rest = uri.path().strip_prefix("/player")?.trim_start_matches('/');
    let fragment = rest.trim_start_matches("index.html").trim_start_matches("%23");
    let is_base64 =
        fragment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    (is_base64 && fragment.len() >= MIN_LINK_LENGTH).then_some(fragment)
}

/// Wraps the service of the pages' files, which answers 500 to a name that is too long for a file.
pub(super) async fn explain_missing_page(request: Request, next: Next) -> Response {
    let uri = request.uri().clone();
    if let Some(fragment) = find_fragment(&uri) {
        return Redirect::temporary(&format!("/player/#{fragment}")).into_response();
    }
    if uri.path().starts_with("/api/") {
        return ApiError::NotFound("address").into_response();
    }
    let is_too_long = uri.path().len() > 255;
    match next.run(request).await {
        response if response.status() == StatusCode::NOT_FOUND || is_too_long => {
            (StatusCode::NOT_FOUND, Html(NOT_FOUND_PAGE)).into_response()
        }
        response => response,
    }
}
