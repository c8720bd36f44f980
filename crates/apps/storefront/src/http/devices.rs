//! A player's lease on one of its rental's devices.

use axum::{
    Json,
    extract::{Path, State},
};
use axum_extra::extract::CookieJar;
use serde_json::{Value, json};

use super::{
    extract::{SharedState, parse_id},
    session::identify_viewer,
};
use crate::error::ApiResult;

pub(super) async fn renew_lease(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    jar: CookieJar,
) -> ApiResult<Json<Value>> {
    let (title_id, (device, _)) =
        (parse_id(&title_id, "title")?, identify_viewer(&storefront, jar));
    let database = &storefront.database;
    let is_needed =
        database.read_rows(move |store| store.needs_device_lease(device, title_id)).await?;
    if is_needed {
        database.transact(move |store| store.acquire_device_lease(device, title_id)).await?;
    }
    Ok(Json(json!({ "needs_device_lease": is_needed })))
}

pub(super) async fn release_lease(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    jar: CookieJar,
) -> ApiResult<Json<Value>> {
    let (title_id, (device, _)) =
        (parse_id(&title_id, "title")?, identify_viewer(&storefront, jar));
    storefront.database.transact(move |store| store.release_device_lease(device, title_id)).await?;
    Ok(Json(json!({})))
}
