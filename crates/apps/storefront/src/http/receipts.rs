//! A viewer's address for receipts, and the positions that a receipt's link restores.

use axum::{
    Json,
    extract::{Path, State, rejection::JsonRejection},
    http::HeaderMap,
};
use axum_extra::extract::CookieJar;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    extract::{SharedState, parse_id},
    session::{identify_buyer, identify_viewer},
};
use crate::{
    error::{ApiError, ApiResult},
    store::Position,
};

/// Bytes, by RFC 5321.
const MAX_ADDRESS_LENGTH: usize = 254;

#[derive(Deserialize)]
pub(super) struct ReceiptRequest {
    address: String,
    #[serde(default)]
    language: String,
}

/// Converts the domain to ASCII, which every mail server accepts.
fn parse_address(text: &str) -> Option<lettre::Address> {
    let address: lettre::Address = text.trim().parse().ok()?;
    let url = reqwest::Url::parse(&format!("http://{}", address.domain())).ok()?;
    // A local host or an IP address would reach machines behind the mail server.
    let is_public = |domain: &&str| domain.trim_end_matches('.').contains('.');
    let address = lettre::Address::new(address.user(), url.domain().filter(is_public)?).ok()?;
    (address.to_string().len() <= MAX_ADDRESS_LENGTH).then_some(address)
}

/// Sends nothing by itself. Requires a JSON body, which a form on another site cannot send.
pub(super) async fn set_address(
    State(storefront): SharedState,
    headers: HeaderMap,
    request: Result<Json<ReceiptRequest>, JsonRejection>,
) -> ApiResult<(CookieJar, Json<Value>)> {
    storefront.mailer.as_ref().ok_or(ApiError::NotFound("mail server"))?;
    let Json(ReceiptRequest { address, language }) = request.map_err(ApiError::invalid)?;
    let address = parse_address(&address)
        .ok_or_else(|| ApiError::invalid("This is not an email address."))?;
    let language = String::from_iter(language.chars().take(2));
    let (viewer, jar) = identify_buyer(&storefront, &headers)?;
    let save_address = storefront
        .database
        .transact(move |store| store.set_receipt_address(viewer, address.as_ref(), &language));
    storefront.send_markers(std::future::ready(Ok(save_address.await?))).await;
    Ok((jar, Json(json!({}))))
}

pub(super) async fn save_position(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    jar: CookieJar,
    position: Result<Json<Position>, JsonRejection>,
) -> ApiResult<Json<Value>> {
    let (title_id, Json(position)) =
        (parse_id(&title_id, "title")?, position.map_err(ApiError::invalid)?);
    let (viewer, _) = identify_viewer(&storefront, jar);
    storefront
        .database
        .transact(move |store| store.save_position(viewer, title_id, position))
        .await?;
    Ok(Json(json!({})))
}

#[cfg(test)]
mod tests {
    #[test]
    fn address_has_a_public_domain_in_ascii() {
        let parse = |text| super::parse_address(text).map(|address| address.to_string());
        assert_eq!(parse(" Ana@Müller.example ").unwrap(), "Ana@xn--mller-kva.example");
        for text in ["ana@localhost", "ana@10.0.0.1", "ana@[10.0.0.1]", "ana@[::1]", "ana"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
