//! The health checks, which a router answers even while it can do nothing else.

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header},
    routing::{MethodRouter, get},
};

use crate::faults::Faults;

/// Time after which a browser that was refused the volunteer page requests it again.
const RELOAD_DELAY_S: &str = "5";

/// Succeeds during a fault too, because a restart would not end it.
pub(super) fn create_health_route<S>(faults: &Faults) -> MethodRouter<S> {
    let describe_health = async |State(faults): State<Faults>| {
        faults.describe().map_or("ok\n".to_owned(), |causes| format!("fault: {causes}\n"))
    };
    get(describe_health).with_state(faults.clone())
}

pub(super) fn format_unreadiness(reason: &str) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n"))
}

/// Returns routes that answer every request with the causes in `faults`.
pub(crate) fn create_fault_routes(faults: &Faults) -> Router {
    let refuse_request = async |State(faults): State<Faults>| {
        let reason = faults.describe().unwrap_or("opening the catalog".to_owned());
        (
            [(header::CONNECTION, "close"), (header::REFRESH, RELOAD_DELAY_S)],
            format_unreadiness(&reason),
        )
    };
    let routes = Router::new().route("/health", create_health_route(faults));
    routes.fallback(refuse_request).with_state(faults.clone())
}
