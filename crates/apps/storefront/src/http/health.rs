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
    let status = storefront.lock_status();
    let faults = [
        storage_error.map(|error| error.to_string()),
        status.router_error.clone(),
        status.refund_error.clone(),
        status.mail_error.clone(),
        status.reconciliation_error.clone(),
        status
            .clock
            .get_recent_step_s()
            .map(|step_s| format!("The wall clock has stepped by {step_s} s.")),
    ];
    let faults: Vec<_> = faults.into_iter().flatten().collect();
    (code, if faults.is_empty() { "ok".into() } else { faults.join("\n") })
}
