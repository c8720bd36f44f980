//! Where a request has its viewer's token (journal/viewer-cookie.md).
//!
//! Any host of the storefront's domain can set a cookie for it, except one with the prefix `__Host-`.
//! That prefix needs HTTPS.

use axum::{
    extract::{Request, State},
    http::{HeaderMap, HeaderValue, header},
    middleware::Next,
    response::Response,
};
use axum_extra::extract::cookie::{Cookie, CookieJar, SameSite};

use super::{extract::SharedState, session::is_from_browser};
use crate::{error::ApiResult, state::Storefront, store::ViewerId};

const HOST_COOKIE_NAME: &str = "__Host-blindcast_viewer";
const PLAIN_COOKIE_NAME: &str = "blindcast_viewer";

/// Has the token of a TV, or of an embedded player, which may get no cookies. No other origin can send it.
const TOKEN_HEADER: &str = "x-blindcast-viewer";

/// Plain cookies of one request that are looked up.
const MAX_CANDIDATE_COUNT: usize = 16;

pub(super) type Token = [u8; 16];

pub(super) fn parse_token(text: &str) -> Option<Token> {
    hex::decode(text).ok()?.try_into().ok()
}

pub(super) fn hash_token(token: Token) -> ViewerId {
    ViewerId(blake3::derive_key("blindcast v1 viewer", &token))
}

/// Returns the token that [`select_token`] has selected.
pub(super) fn find_token(jar: &CookieJar) -> Option<Token> {
    parse_token(jar.get(HOST_COOKIE_NAME)?.value())
}

pub(super) fn create_cookie(is_https: bool, token: Token) -> Cookie<'static> {
    let (name, path) = if is_https { (HOST_COOKIE_NAME, "/") } else { (PLAIN_COOKIE_NAME, "/api") };
    let cookie = Cookie::build((name, hex::encode(token))).path(path).secure(is_https);
    cookie.http_only(true).same_site(SameSite::Lax).permanent().build()
}

/// Returns the distinct tokens in the cookies called `name`. Names are not decoded, because browsers
/// do not protect a prefix that is escaped.
fn list_tokens(headers: &HeaderMap, name: &str) -> Vec<Token> {
    let lines = headers.get_all(header::COOKIE).iter();
    let pairs = lines.flat_map(|line| line.as_bytes().split(|byte| *byte == b';'));
    let values = pairs.filter_map(|pair| {
        str::from_utf8(pair.trim_ascii()).ok()?.strip_prefix(name)?.strip_prefix('=')
    });
    let mut tokens = Vec::from_iter(values.filter_map(parse_token));
    tokens.dedup();
    tokens
}

/// Returns `token` with its last bytes replaced by a hash of the others and of `plain`, so that the
/// browser's later requests show which plain cookie it had before this token.
fn bind_token(mut token: Token, plain: Token) -> Token {
    let (secret, tag) = token.split_at_mut(12);
    let hash = blake3::derive_key("blindcast v1 viewer binding", &[secret, &plain[..]].concat());
    tag.copy_from_slice(&hash[..tag.len()]);
    token
}

/// Another host may have set a browser's plain cookie, so with HTTPS it counts only if it is the only
/// one whose viewer has bought something before the storefront began to use the prefix.
///
/// A restored database may regain that purchase later, so there a new token is bound to the cookie.
async fn adopt_plain_token(storefront: &Storefront, plain: Vec<Token>) -> ApiResult<Option<Token>> {
    let select = storefront.database.read_rows(move |store| {
        let mut earlier = Vec::new();
        for token in &plain {
            earlier
                .extend(store.has_purchase_before_renaming(hash_token(*token))?.then_some(*token));
        }
        Ok(match (&earlier[..], &plain[..]) {
            ([token], _) => Some(*token),
            (_, [token]) if !store.list_lost_intervals()?.is_empty() => {
                Some(bind_token(rand::random(), *token))
            }
            _ => None,
        })
    });
    select.await
}

/// Gives `token` the rentals of `plain`, to which it is bound, if that would be adopted now.
async fn join_plain_token(storefront: &Storefront, token: Token, plain: Token) -> ApiResult<()> {
    let (viewer, earlier, database) = (hash_token(token), hash_token(plain), &storefront.database);
    if database.read_rows(move |store| store.has_shadowed_rentals(viewer, earlier)).await? {
        database.transact(move |store| store.join_viewer(viewer, earlier, None)).await?;
    }
    Ok(())
}

async fn find_cookie_token(
    storefront: &Storefront,
    headers: &HeaderMap,
) -> ApiResult<Option<Token>> {
    let (protected, mut plain) =
        (list_tokens(headers, HOST_COOKIE_NAME), list_tokens(headers, PLAIN_COOKIE_NAME));
    if plain.is_empty() || !storefront.is_https() || !is_from_browser(headers) {
        return Ok(protected.into_iter().chain(plain).next());
    }
    plain.truncate(MAX_CANDIDATE_COUNT);
    let Some(&token) = protected.first() else {
        return adopt_plain_token(storefront, plain).await;
    };
    if let Some(plain) = plain.into_iter().find(|plain| bind_token(token, *plain) == token)
        && let Err(error) = join_plain_token(storefront, token, plain).await
    {
        tracing::debug!(%error, "a later request joins the viewer of the plain cookie");
    }
    Ok(Some(token))
}

/// Replaces the request's cookies by one with its viewer's token. A token in [`TOKEN_HEADER`] does
/// not replace the browser's own.
pub(super) async fn select_token(
    State(storefront): SharedState,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let headers = request.headers_mut();
    let header_token =
        headers.get(TOKEN_HEADER).and_then(|value| parse_token(value.to_str().ok()?));
    let token = match header_token {
        None => find_cookie_token(&storefront, headers).await?,
        token => token,
    };
    headers.remove(header::COOKIE);
    if let Some(token) = token {
        let cookie = HeaderValue::try_from(format!("{HOST_COOKIE_NAME}={}", hex::encode(token)));
        headers.insert(header::COOKIE, cookie.expect("hexadecimal digits are valid"));
    }
    let mut response = next.run(request).await;
    if header_token.is_some() {
        response.headers_mut().remove(header::SET_COOKIE);
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_name_has_the_protection_of_the_prefix() {
        let [first, second] = [[1; 16], [2; 16]].map(hex::encode);
        let line =
            format!("%5F_Host-blindcast_viewer={first}; é=1; __Host-blindcast_viewer={second}");
        let headers = HeaderMap::from_iter([(
            header::COOKIE,
            HeaderValue::from_bytes(line.as_bytes()).unwrap(),
        )]);
        assert_eq!(list_tokens(&headers, HOST_COOKIE_NAME), [[2; 16]]);
        assert!(list_tokens(&headers, PLAIN_COOKIE_NAME).is_empty());
        let cookie = create_cookie(true, [2; 16]);
        assert_eq!(
            (cookie.path(), cookie.secure(), cookie.domain()),
            (Some("/"), Some(true), None)
        );
    }
}
