//! Answers to addresses that name nothing.

use axum::{
    extract::Request,
    http::{StatusCode, Uri, header},
    middleware::Next,
    response::{Html, IntoResponse, Redirect, Response},
};

use crate::{error::ApiError, language::Texts};

/// Characters. A link has at least a Merkle root, a signature and a key.
const MIN_LINK_LENGTH: usize = 128;

const ESCAPED_HASH: &str = "%23";

fn render_missing_page(texts: &Texts) -> String {
    let Texts { language, missing_page, missing_page_advice, all_films, .. } = texts;
    format!(
        r#"<!doctype html>
<html lang="{language}">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{missing_page}</title>
<link rel="stylesheet" href="/style.css">
<main class="page stack">
<h1>{missing_page}</h1>
<p>{missing_page_advice}</p>
<p><a href="/">{all_films}</a></p>
</main>
</html>
"#
    )
}

fn is_base64(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

/// Returns the intact form of a link whose `#` a mail program has escaped or dropped.
fn repair_link(uri: &Uri) -> Option<String> {
    let Some(rest) = uri.path().strip_prefix("/player") else {
        let code = uri.path().strip_prefix("/%23rentals=").filter(|code| is_base64(code))?;
        return Some(format!("/#rentals={code}"));
    };
    let rest = rest.trim_start_matches('/').trim_start_matches("index.html");
    let (query, fragment) = match uri.query().and_then(|query| query.split_once(ESCAPED_HASH)) {
        Some((query, fragment)) => (format!("?{query}"), fragment),
        None => (String::new(), rest.trim_start_matches(ESCAPED_HASH)),
    };
    (is_base64(fragment) && fragment.len() >= MIN_LINK_LENGTH)
        .then(|| format!("/player/{query}#{fragment}"))
}

/// Wraps the service of the pages' files, which answers 500 to a name that is too long for a file.
pub(super) async fn explain_missing_page(request: Request, next: Next) -> Response {
    let uri = request.uri().clone();
    if let Some(link) = repair_link(&uri) {
        return Redirect::temporary(&link).into_response();
    }
    if uri.path().starts_with("/api/") {
        return ApiError::NotFound("address").into_response();
    }
    let is_too_long = uri.path().len() > 255;
    let texts = Texts::from_headers(request.headers());
    match next.run(request).await {
        response if response.status() == StatusCode::NOT_FOUND || is_too_long => {
            let headers = [(header::VARY, "accept-language")];
            (StatusCode::NOT_FOUND, headers, Html(render_missing_page(texts))).into_response()
        }
        response => response,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_hash_is_restored_after_a_query_and_in_a_receipt() {
        let repair = |text: &str| repair_link(&text.parse().unwrap());
        let fragment = "Ab-_9".repeat(80);
        for link in [format!("/player/?t=12m34s#{fragment}"), "/#rentals=0aF9".into()] {
            assert_eq!(repair(&link.replace('#', ESCAPED_HASH)), Some(link));
        }
        for text in ["/player/?t=20%23short", "/player/?title=1", "/?query=%23rentals=0"] {
            assert_eq!(repair(text), None, "{text}");
        }
    }
}
