//! The routes' part of [`crate::authority`].

use axum::{
    Json,
    extract::{Path, Request, State},
    http::{Method, header::HOST},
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
    let (path, host) = (request.uri().path(), request.headers().get(HOST));
    // Neither a probe nor a load balancer's health check is a viewer's request.
    if let Some(host) = host.and_then(|host| host.to_str().ok())
        && path.starts_with("/api/")
        && !path.starts_with("/api/database/")
    {
        storefront.record_request_host(host).await;
    }
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD | Method::OPTIONS);
    if !is_read || path.ends_with("/checkout") {
        storefront.check_authority().await?;
    }
    Ok(next.run(request).await)
}
