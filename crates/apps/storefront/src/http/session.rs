//! Anonymous viewers. A random token in a cookie is a viewer's whole identity.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use axum::{
    Json,
    extract::{FromRequestParts, Request, State, rejection::JsonRejection},
    http::{HeaderMap, header, request::Parts},
    middleware::Next,
    response::Response,
};
use axum_extra::extract::CookieJar;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    cookie::{create_cookie, find_token, hash_token, parse_token},
    extract::SharedState,
};
use crate::{
    error::{ApiError, ApiResult, Conflict},
    state::Storefront,
    store::{ReceiptLink, ViewerId, run_for_client},
};

/// Returns a new viewer and its token.
pub(super) fn create_viewer() -> (ViewerId, String) {
    let token = rand::random();
    (hash_token(token), hex::encode(token))
}

/// Returns the request's viewer, or a new one, and the jar that sets or renews its cookie.
///
/// The viewer can become an alias at any time, so the store resolves it in each transaction.
pub(super) fn identify_viewer(storefront: &Storefront, jar: CookieJar) -> (ViewerId, CookieJar) {
    let token = find_token(&jar).unwrap_or_else(rand::random);
    (hash_token(token), jar.add(create_cookie(storefront.is_https(), token)))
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

/// Counts the request's work toward the share of its address. A provider's events, which do no work
/// before their signature is verified, come from a few addresses for all viewers.
pub(super) async fn attribute_request(
    ClientAddress(address): ClientAddress,
    request: Request,
    next: Next,
) -> Response {
    let is_event = request.uri().path().starts_with("/api/webhooks/");
    run_for_client((!is_event).then(|| address.into()), next.run(request)).await
}

/// Returns whether a browser sent the request. Other clients get their cookie with any response.
pub(super) fn is_from_browser(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|value| value.as_bytes().starts_with(b"Mozilla/"))
}

/// Returns whether a page of another origin may have started the navigation. Without `Sec-Fetch-Site`,
/// which older browsers lack, it must have the `Referer` that the storefront's own links send.
pub(super) fn is_from_other_origin(storefront: &Storefront, headers: &HeaderMap) -> bool {
    let get_text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    if let Some(site) = get_text("sec-fetch-site") {
        return matches!(site, "cross-site" | "same-site");
    }
    let is_own_url = |url: Url| {
        // A proxy may pass the host without its port.
        let requested =
            get_text("host").and_then(|host| Url::parse(&format!("http://{host}")).ok());
        requested.iter().chain(&storefront.public_url).any(|own| own.host() == url.host())
    };
    get_text("accept").is_some_and(|types| types.starts_with("text/html"))
        && !get_text("referer").and_then(|text| text.parse().ok()).is_some_and(is_own_url)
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

pub(super) async fn get_recovery_code(
    State(storefront): SharedState,
    jar: CookieJar,
) -> ApiResult<Json<Recovery>> {
    let token = find_token(&jar).ok_or(Conflict::CookieRequired)?;
    let (viewer, database) = (hash_token(token), &storefront.database);
    // The code is also given while the database fails.
    if database.read_rows(move |store| store.has_migrated_shares(viewer)).await == Ok(true) {
        database.transact(move |store| store.mark_browser_token(viewer)).await?;
    }
    Ok(Json(Recovery { code: hex::encode(token) }))
}

/// Requires a JSON body, which a form on another site cannot send.
pub(super) async fn redeem_recovery_code(
    State(storefront): SharedState,
    headers: HeaderMap,
    recovery: Result<Json<Recovery>, JsonRejection>,
) -> ApiResult<(CookieJar, Json<Value>)> {
    let code = recovery.map_err(ApiError::invalid)?.0.code;
    let (viewer, jar) = identify_buyer(&storefront, &headers)?;
    if let Some(link) = ReceiptLink::from_code(&code) {
        storefront.confirm_address(link.sender).await?;
    }
    let open_link = storefront.database.transact(move |store| {
        match (parse_token(&code), ReceiptLink::from_code(&code)) {
            (Some(token), _) => store.merge_viewers(viewer, hash_token(token)),
            (_, Some(link)) => store.open_receipt_link(viewer, link),
            _ => Err(ApiError::invalid("This link is incomplete. Copy all of it again.")),
        }
    });
    open_link.await?;
    Ok((jar, Json(json!({}))))
}
