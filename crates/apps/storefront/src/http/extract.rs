//! What handlers extract from every request.

use std::{str::FromStr, sync::Arc};

use axum::extract::State;

use crate::{
    error::{ApiError, ApiResult},
    state::Storefront,
};

pub(super) type SharedState = State<Arc<Storefront>>;

/// Parses the ID of a `kind` of resource in a URL path.
pub(super) fn parse_id<T: FromStr>(text: &str, kind: &'static str) -> ApiResult<T> {
    text.parse().map_err(|_| ApiError::NotFound(kind))
}
