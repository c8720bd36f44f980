//! Anonymous viewers. A random token in a cookie is a viewer's whole identity.

use axum_extra::extract::cookie::{Cookie, CookieJar, SameSite};

use crate::{server::Storefront, store::ViewerId};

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
