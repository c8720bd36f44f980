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

/// Sends nothing by itself. Requires a JSON body, which a form on another site cannot send.
pub(super) async fn set_address(
    State(storefront): SharedState,
    headers: HeaderMap,
    request: Result<Json<ReceiptRequest>, JsonRejection>,
) -> ApiResult<(CookieJar, Json<Value>)> {
    storefront.mailer.as_ref().ok_or(ApiError::NotFound("mail server"))?;
    let Json(ReceiptRequest { address, language }) = request.map_err(ApiError::invalid)?;
    // A local host or an IP address would reach machines behind the mail server.
    let has_public_domain = |address: &lettre::Address| {
        let suffix = address.domain().rsplit_once('.').map(|(_, suffix)| suffix);
        suffix.is_some_and(|suffix| suffix.starts_with(char::is_alphabetic))
    };
    let address = (Some(address.trim()).filter(|text| text.len() <= MAX_ADDRESS_LENGTH))
        .and_then(|text| text.parse().ok().filter(has_public_domain))
        .ok_or_else(|| ApiError::invalid("This is not an email address."))?;
    let language = String::from_iter(language.chars().take(2));
    let (viewer, jar) = identify_buyer(&storefront, &headers)?;
    let save_address = storefront
        .database
        .transact(move |store| store.set_receipt_address(viewer, address.as_ref(), &language));
    save_address.await.map(|()| (jar, Json(json!({}))))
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
