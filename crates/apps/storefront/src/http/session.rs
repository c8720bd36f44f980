//! Anonymous viewers. A random token in a cookie is a viewer's whole identity.

use axum::http::{HeaderMap, header};
use axum_extra::extract::cookie::{Cookie, CookieJar, SameSite};

use crate::{
    error::{ApiResult, Conflict},
    state::Storefront,
    store::ViewerId,
};

const COOKIE_NAME: &str = "blindcast_viewer";

/// Returns the request's viewer, or a new one, and the jar that sets or renews its cookie.
pub(super) fn identify_viewer(storefront: &Storefront, jar: CookieJar) -> (ViewerId, CookieJar) {
    let token = jar.get(COOKIE_NAME).and_then(|cookie| hex::decode(cookie.value()).ok());
    let token: [u8; 16] =
        token.and_then(|token| token.try_into().ok()).unwrap_or_else(rand::random);
    let cookie = Cookie::build((COOKIE_NAME, hex::encode(token)))
        .path("/api")
        .http_only(true)
        .same_site(SameSite::Lax)
        .secure(storefront.is_https)
        .permanent();
    (ViewerId(blake3::derive_key("blindcast v1 viewer", &token)), jar.add(cookie))
}

/// Returns whether a browser sent the request. Other clients get their cookie with any response.
pub(super) fn is_from_browser(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|value| value.as_bytes().starts_with(b"Mozilla/"))
}

/// Like [`identify_viewer`], but refuses a browser without a cookie. Every page sets one before it
/// shows an offer, so such a browser blocks cookies and would lose its rental.
pub(super) fn identify_buyer(
    storefront: &Storefront,
    headers: &HeaderMap,
) -> ApiResult<(ViewerId, CookieJar)> {
    let jar = CookieJar::from_headers(headers);
    if is_from_browser(headers) && jar.get(COOKIE_NAME).is_none() {
        return Err(Conflict::CookieRequired.into());
    }
    Ok(identify_viewer(storefront, jar))
}
