//! The routes' part of [`crate::authority`].

use axum::{
    Json,
    extract::{Path, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};

use super::extract::SharedState;
use crate::{authority::ProbeReply, error::ApiResult};

pub(super) async fn answer_probe(
    State(storefront): SharedState,
    Path(token): Path<i64>,
) -> ApiResult<Json<ProbeReply>> {
    storefront
        .database
        .read_rows(move |store| ProbeReply::answer_probe(store, token))
        .await
        .map(Json)
}

/// Refuses checkouts and all requests but reads while another database serves the storefront.
pub(super) async fn require_authority(
    State(storefront): SharedState,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD | Method::OPTIONS);
    if !is_read || request.uri().path().ends_with("/checkout") {
        storefront.check_authority().await?;
    }
    Ok(next.run(request).await)
}
