//! Anonymous viewers. A random token in a cookie is a viewer's whole identity.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use axum::{
    Json,
    extract::{FromRequestParts, Request, State, rejection::JsonRejection},
    http::{HeaderMap, HeaderValue, header, request::Parts},
    middleware::Next,
    response::Response,
};
use axum_extra::extract::cookie::{Cookie, CookieJar, SameSite};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::extract::SharedState;
use crate::{
    error::{ApiError, ApiResult, Conflict},
    state::Storefront,
    store::ViewerId,
};

const COOKIE_NAME: &str = "blindcast_viewer";

/// Has the token of a TV, or of an embedded player, which may get no cookies. No other origin can send it.
const TOKEN_HEADER: &str = "x-blindcast-viewer";

type Token = [u8; 16];

fn parse_token(text: &str) -> Option<Token> {
    hex::decode(text).ok()?.try_into().ok()
}

fn find_token(jar: &CookieJar) -> Option<Token> {
    parse_token(jar.get(COOKIE_NAME)?.value())
}

/// Treats the token in [`TOKEN_HEADER`] as the request's cookie, without replacing the browser's own.
pub(super) async fn accept_token_header(mut request: Request, next: Next) -> Response {
    let token =
        request.headers().get(TOKEN_HEADER).and_then(|value| parse_token(value.to_str().ok()?));
    let Some(token) = token else { return next.run(request).await };
    let cookie = HeaderValue::try_from(format!("{COOKIE_NAME}={}", hex::encode(token)));
    request.headers_mut().insert(header::COOKIE, cookie.expect("hexadecimal digits are valid"));
    let mut response = next.run(request).await;
    response.headers_mut().remove(header::SET_COOKIE);
    response
}

fn hash_token(token: Token) -> ViewerId {
    ViewerId(blake3::derive_key("blindcast v1 viewer", &token))
}

/// Returns a new viewer and its token, for [`TOKEN_HEADER`].
pub(crate) fn create_viewer() -> (ViewerId, String) {
    let token = rand::random();
    (hash_token(token), hex::encode(token))
}

/// Returns the request's viewer, or a new one, and the jar that sets or renews its cookie.
///
/// The viewer can become an alias at any time, so the store resolves it in each transaction.
pub(super) fn identify_viewer(storefront: &Storefront, jar: CookieJar) -> (ViewerId, CookieJar) {
    let token = find_token(&jar).unwrap_or_else(rand::random);
    let cookie = Cookie::build((COOKIE_NAME, hex::encode(token)))
        .path("/api")
        .http_only(true)
        .same_site(SameSite::Lax)
        .secure(storefront.public_url.as_ref().is_some_and(|url| url.scheme() == "https"))
        .permanent();
    (hash_token(token), jar.add(cookie))
}

/// The address of the connection's peer, or the one that it reports if it is a trusted proxy.
pub(super) struct ClientAddress(pub(super) IpAddr);

impl FromRequestParts<Arc<Storefront>> for ClientAddress {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        storefront: &Arc<Storefront>,
    ) -> ApiResult<Self> {
        let peer = parts
            .extensions
            .get::<SocketAddr>()
            .ok_or_else(|| ApiError::internal("the request has no peer"))?;
        let (peer, headers) = (peer.ip().to_canonical(), &parts.headers);
        // A client can send the header too, so only the last entry is the proxy's.
        let header = headers.get_all("x-forwarded-for").iter().next_back();
        let reported =
            header.and_then(|value| value.to_str().ok()?.rsplit(',').next()?.trim().parse().ok());
        Ok(Self(reported.filter(|_| storefront.trusted_proxies.contains(&peer)).unwrap_or(peer)))
    }
}

/// Returns whether a browser sent the request. Other clients get their cookie with any response.
pub(super) fn is_from_browser(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|value| value.as_bytes().starts_with(b"Mozilla/"))
}

/// Returns whether a browser reports that a page of another origin has started the request.
pub(super) fn is_from_other_origin(headers: &HeaderMap) -> bool {
    headers.get("sec-fetch-site").is_some_and(|value| value == "cross-site" || value == "same-site")
}

/// Like [`identify_viewer`], but refuses a browser without a cookie. Every page sets one before it
/// shows an offer, so such a browser blocks cookies and would lose its rental.
pub(super) fn identify_buyer(
    storefront: &Storefront,
    headers: &HeaderMap,
) -> ApiResult<(ViewerId, CookieJar)> {
    let jar = CookieJar::from_headers(headers);
    if is_from_browser(headers) && find_token(&jar).is_none() {
        return Err(Conflict::CookieRequired.into());
    }
    Ok(identify_viewer(storefront, jar))
}

/// Gives another browser the same rentals.
#[derive(Serialize, Deserialize)]
pub(super) struct Recovery {
    code: String,
}

pub(super) async fn get_recovery_code(jar: CookieJar) -> ApiResult<Json<Recovery>> {
    Ok(Json(Recovery { code: hex::encode(find_token(&jar).ok_or(Conflict::CookieRequired)?) }))
}

/// Requires a JSON body, which a form on another site cannot send.
pub(super) async fn redeem_recovery_code(
    State(storefront): SharedState,
    headers: HeaderMap,
    recovery: Result<Json<Recovery>, JsonRejection>,
) -> ApiResult<(CookieJar, Json<Value>)> {
    let token = parse_token(&recovery.map_err(ApiError::invalid)?.code)
        .ok_or_else(|| ApiError::invalid("This link is incomplete. Copy all of it again."))?;
    let (viewer, jar) = identify_buyer(&storefront, &headers)?;
    storefront
        .database
        .transact(move |store| store.merge_viewers(viewer, hash_token(token)))
        .await?;
    Ok((jar, Json(json!({}))))
}
