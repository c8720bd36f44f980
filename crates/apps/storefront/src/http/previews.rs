//! The Open Graph tags from which messengers and social networks preview a title's address.

use axum::{
    body::{Body, to_bytes},
    extract::Request,
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use reqwest::Url;

use super::{browse::TitleSummary, embedding::escape_attribute};
use crate::store::StoredTitle;

/// Characters. Previews show fewer.
const MAX_DESCRIPTION_LENGTH: usize = 300;

/// Bytes. The player's page includes its worker's script.
const MAX_PAGE_LENGTH: usize = 1 << 20;

/// `page_url` is the absolute address of the requested page.
pub(super) fn create_preview_tags(site_name: &str, page_url: &Url, title: &StoredTitle) -> String {
    let poster_url = (TitleSummary::from(title).poster_url)
        .and_then(|path| page_url.join(&format!("{path}&size=page")).ok());
    let description = title.listing.description.chars().take(MAX_DESCRIPTION_LENGTH).collect();
    let properties = [
        ("og:type", "video.movie".into()),
        ("og:site_name", site_name.into()),
        ("og:title", title.listing.name.clone()),
        ("og:description", description),
        ("og:url", page_url.to_string()),
        ("og:image", poster_url.map(String::from).unwrap_or_default()),
    ];
    let tags =
        properties.into_iter().filter(|(_, content)| !content.is_empty()).map(|(name, content)| {
            format!(r#"<meta property="{name}" content="{}" />"#, escape_attribute(&content))
        });
    tags.chain([r#"<meta name="twitter:card" content="summary" />"#.into()]).collect()
}

/// Serves the requested page with `tags` in its head.
pub(super) async fn insert_tags(mut request: Request, next: Next, tags: &str) -> Response {
    // These refer to the file, which the response differs from.
    for name in
        [header::ACCEPT_ENCODING, header::IF_MODIFIED_SINCE, header::IF_NONE_MATCH, header::RANGE]
    {
        request.headers_mut().remove(name);
    }
    let (mut parts, body) = next.run(request).await.into_parts();
    let Ok(page) = to_bytes(body, MAX_PAGE_LENGTH).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    for name in [header::CONTENT_LENGTH, header::LAST_MODIFIED, header::ETAG] {
        parts.headers.remove(name);
    }
    // `no-store` would keep the page out of the browser's back-forward cache.
    parts.headers.insert(header::CACHE_CONTROL, header::HeaderValue::from_static("no-cache"));
    // Crawlers read only the start of a page, and the head may end with long scripts.
    let page = String::from_utf8_lossy(&page).replacen("</title>", &format!("</title>{tags}"), 1);
    Response::from_parts(parts, Body::from(page))
}
