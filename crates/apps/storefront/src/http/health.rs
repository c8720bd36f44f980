//! `GET /healthz`.

use axum::{extract::State, http::StatusCode};

use super::extract::SharedState;

/// Answers `ok`, or one line for each fault. Only a fault of the database gives status 503, because
/// the storefront still serves viewers during the others.
pub(super) async fn get_health(State(storefront): SharedState) -> (StatusCode, String) {
    let storage_error = match storefront.database.check_health().await {
        Ok(()) => storefront.check_authority().await.err(),
        error => error.err(),
    };
    let code =
        if storage_error.is_some() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
    let causes = storefront.lock_status().list_faults().into_iter().filter_map(|(_, cause)| cause);
    let faults = Vec::from_iter(storage_error.iter().map(ToString::to_string).chain(causes));
    (code, if faults.is_empty() { "ok".into() } else { faults.join("\n") })
}
