//! The player in other sites' frames, and oEmbed (journal/embedding.md).

use axum::{
    Json,
    extract::{Query, Request, State},
    http::{HeaderMap, HeaderValue, StatusCode, Uri, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use reqwest::Url;
use serde::Deserialize;
use serde_json::json;

use super::{
    CONTENT_SECURITY_POLICY,
    extract::{SharedState, parse_id},
    previews::{create_preview_tags, insert_tags},
};
use crate::{
    error::{ApiError, ApiResult},
    state::Storefront,
    store::StoredTitle,
};

/// CSS pixels of a frame whose consumer sets no limit.
const DEFAULT_WIDTH: u32 = 640;

#[derive(Deserialize)]
struct PageQuery {
    title: String,
    embed: Option<String>,
}

fn parse_page_query(uri: &Uri) -> Option<PageQuery> {
    Query::try_from_uri(uri).ok().map(|Query(query)| query)
}

async fn find_available_title(storefront: &Storefront, title_id: &str) -> ApiResult<StoredTitle> {
    let title_id = parse_id(title_id, "title")?;
    let title = storefront.database.read_rows(move |store| store.get_title(title_id)).await?;
    title.denial.is_none().then_some(title).ok_or(ApiError::NotFound("title"))
}

/// Fails unless the title's owner allows a site to embed it.
async fn find_embeddable_title(storefront: &Storefront, title_id: &str) -> ApiResult<StoredTitle> {
    let title = find_available_title(storefront, title_id).await?;
    let is_embeddable = !title.listing.embed_sites.is_empty();
    is_embeddable.then_some(title).ok_or(ApiError::NotFound("embeddable title"))
}

fn find_base_url(storefront: &Storefront, headers: &HeaderMap) -> Option<Url> {
    let parse_host =
        || format!("http://{}", headers.get(header::HOST)?.to_str().ok()?).parse().ok();
    storefront.public_url.clone().or_else(parse_host)
}

pub(super) fn escape_attribute(text: &str) -> String {
    text.replace('&', "&amp;").replace('"', "&quot;").replace('<', "&lt;").replace('>', "&gt;")
}

/// Lets the allowed sites frame `/player/?title=ID&embed`, and adds the tags of previews and of
/// oEmbed to a title's other pages.
pub(super) async fn adapt_title_pages(
    State(storefront): SharedState,
    request: Request,
    next: Next,
) -> Response {
    let (uri, headers) = (request.uri(), request.headers());
    let is_player = uri.path() == "/player/";
    let query = parse_page_query(uri).filter(|_| is_player || uri.path() == "/");
    let Some(query) = query else { return next.run(request).await };
    if is_player && query.embed.is_some() {
        return match find_embeddable_title(&storefront, &query.title).await {
            Ok(title) => allow_sites(next.run(request).await, &title.listing.embed_sites),
            Err(_) => next.run(request).await,
        };
    }
    // A viewer's browser gets the player compressed, and without waiting for the database.
    if is_player && headers.get("sec-fetch-dest").is_some_and(|value| value == "document") {
        return next.run(request).await;
    }
    let page_url = (find_base_url(&storefront, headers))
        .and_then(|url| url.join(uri.path_and_query()?.as_str()).ok());
    let (Ok(title), Some(page_url)) =
        (find_available_title(&storefront, &query.title).await, page_url)
    else {
        return next.run(request).await;
    };
    let mut tags = create_preview_tags(&storefront.site.site_name, &page_url, &title);
    if !title.listing.embed_sites.is_empty() {
        tags.extend(create_discovery_link(&page_url, &title));
    }
    insert_tags(request, next, &tags).await
}

fn allow_sites(mut response: Response, sites: &[String]) -> Response {
    let policy = response.headers().get(header::CONTENT_SECURITY_POLICY);
    let policy = policy.and_then(|value| value.to_str().ok()).unwrap_or(CONTENT_SECURITY_POLICY);
    let policy =
        policy.replace("frame-ancestors 'none'", &format!("frame-ancestors {}", sites.join(" ")));
    if let Ok(policy) = HeaderValue::try_from(policy) {
        response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
    }
    response
}

fn create_discovery_link(base_url: &Url, title: &StoredTitle) -> Option<String> {
    let page_url = base_url.join(&format!("/?title={}", title.id)).ok()?;
    let mut url = base_url.join("/api/oembed").ok()?;
    url.query_pairs_mut().append_pair("url", page_url.as_str());
    let href = escape_attribute(url.as_str());
    Some(format!(r#"<link rel="alternate" type="application/json+oembed" href="{href}" />"#))
}

#[derive(Deserialize)]
pub(super) struct OembedQuery {
    url: String,
    maxwidth: Option<u32>,
    maxheight: Option<u32>,
    format: Option<String>,
}

pub(super) async fn get_oembed(
    State(storefront): SharedState,
    Query(query): Query<OembedQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    if query.format.is_some_and(|format| format != "json") {
        return Ok((StatusCode::NOT_IMPLEMENTED, "The only format is json.").into_response());
    }
    let page = query.url.parse().ok().and_then(|uri| parse_page_query(&uri));
    let title =
        find_embeddable_title(&storefront, &page.ok_or(ApiError::NotFound("title"))?.title).await?;
    let player_url = find_base_url(&storefront, &headers)
        .and_then(|url| url.join(&format!("/player/?title={}&embed", title.id)).ok())
        .ok_or_else(|| ApiError::invalid("The request has no valid Host header."))?;
    let limits = [query.maxwidth, query.maxheight.map(|height| height.saturating_mul(16) / 9)];
    let width = limits.into_iter().flatten().fold(DEFAULT_WIDTH, u32::min);
    let height = width * 9 / 16;
    let [source, name] = [player_url.as_str(), &title.listing.name].map(escape_attribute);
    let html = format!(
        "<iframe src=\"{source}\" title=\"{name}\" width=\"{width}\" height=\"{height}\" \
         allow=\"autoplay; fullscreen; picture-in-picture\" style=\"border:0;max-width:100%\"></iframe>"
    );
    let reply = json!({
        "version": "1.0",
        "type": "video",
        "title": title.listing.name,
        "author_name": title.listing.filmmaker,
        "provider_name": storefront.site.site_name,
        "width": width,
        "height": height,
        "html": html,
    });
    Ok(Json(reply).into_response())
}
