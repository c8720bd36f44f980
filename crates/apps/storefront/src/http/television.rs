//! Connecting a TV to a viewer's rentals (journal/televisions.md).

use axum::{
    Json,
    extract::{Path, State, rejection::JsonRejection},
    http::HeaderMap,
};
use axum_extra::extract::CookieJar;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    extract::SharedState,
    session::{create_viewer, identify_buyer, identify_viewer},
};
use crate::error::{ApiError, ApiResult};

type ViewerResponse = ApiResult<(CookieJar, Json<Value>)>;

/// Returns a code to show, and the token with which the TV makes its further requests.
pub(super) async fn create_code(State(storefront): SharedState) -> ApiResult<Json<Value>> {
    let (viewer, token) = create_viewer();
    let television =
        storefront.database.transact(move |store| store.create_television(viewer)).await?;
    Ok(Json(json!({ "code": television.code, "connected_at": null, "token": token })))
}

pub(super) async fn get_own_state(
    State(storefront): SharedState,
    jar: CookieJar,
) -> ApiResult<Json<Value>> {
    let (viewer, _) = identify_viewer(&storefront, jar);
    let television =
        storefront.database.read_rows(move |store| store.find_television(viewer)).await?;
    Ok(Json(json!(television.ok_or(ApiError::NotFound("TV"))?)))
}

pub(super) async fn list_televisions(
    State(storefront): SharedState,
    jar: CookieJar,
) -> ViewerResponse {
    let (viewer, jar) = identify_viewer(&storefront, jar);
    let televisions =
        storefront.database.read_rows(move |store| store.list_televisions(viewer)).await?;
    Ok((jar, Json(json!({ "televisions": televisions }))))
}

#[derive(Deserialize)]
pub(super) struct Confirmation {
    code: String,
}

/// Requires a JSON body, which a form on another site cannot send.
pub(super) async fn connect_television(
    State(storefront): SharedState,
    headers: HeaderMap,
    confirmation: Result<Json<Confirmation>, JsonRejection>,
) -> ViewerResponse {
    let Json(Confirmation { code }) = confirmation.map_err(ApiError::invalid)?;
    let (viewer, jar) = identify_buyer(&storefront, &headers)?;
    storefront.database.transact(move |store| store.connect_television(viewer, &code)).await?;
    Ok((jar, Json(json!({}))))
}

pub(super) async fn disconnect_television(
    State(storefront): SharedState,
    Path(code): Path<String>,
    jar: CookieJar,
) -> ViewerResponse {
    let (viewer, jar) = identify_viewer(&storefront, jar);
    storefront.database.transact(move |store| store.disconnect_television(viewer, &code)).await?;
    Ok((jar, Json(json!({}))))
}
