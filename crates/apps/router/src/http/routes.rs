//! The endpoints that need no operator token.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    body::{Body, to_bytes},
    extract::{FromRequestParts, Request, State, WebSocketUpgrade},
    http::{HeaderMap, HeaderValue, StatusCode, header},
    middleware::{Next, from_fn, from_fn_with_state},
    response::{IntoResponse, Redirect, Response},
    routing::{get, post},
};
use blindcast_catalog::CatalogView;
use blindcast_native::get_time;
use tower_http::services::ServeDir;

use super::{
    api,
    archive::create_feed_routes,
    health::{create_health_route, format_unreadiness},
    listener::RemoteIp,
    message::get_bearer_token,
};
use crate::{
    raft::{
        messages,
        rpc::{MAX_REQUEST_LENGTH, RPC_PATH},
    },
    server::Server,
};

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; \
    style-src 'self'; img-src 'self' data:; worker-src 'self'; connect-src 'self' ws: wss:; \
    base-uri 'none'; form-action 'self'";

pub(crate) fn create_routes(server: Arc<Server>) -> Router {
    let mut routes = Router::new()
        .route("/health", create_health_route(&server.replica.faults))
        .route("/ready", get(get_readiness))
        .route("/config.json", get(get_page_config))
        .route(RPC_PATH, post(handle_replication))
        .merge(create_feed_routes(server.replica.clone()))
        .merge(api::create_routes());
    // The player is never served here: a router that served its script could read its keys.
    if let Some(directory) = &server.replica.config.web_directory {
        routes = routes
            .route("/dashboard", get(async || Redirect::permanent("dashboard/")))
            .nest_service("/dashboard/", ServeDir::new(directory.join("dashboard")))
            .fallback_service(ServeDir::new(directory.join("volunteer")));
    }
    routes
        .layer(from_fn(add_security_headers))
        .layer(from_fn_with_state(server.clone(), upgrade_websocket))
        .layer(from_fn_with_state(server.clone(), limit_request_rate))
        .with_state(server)
}

async fn limit_request_rate(
    State(server): State<Arc<Server>>,
    Extension(RemoteIp(ip)): Extension<RemoteIp>,
    request: Request,
    next: Next,
) -> Response {
    if server.connections.admit_request(get_time(), ip) {
        return next.run(request).await;
    }
    let reason = "too many requests from this address\n";
    (StatusCode::TOO_MANY_REQUESTS, [(header::CONNECTION, "close")], reason).into_response()
}

/// Accepts a WebSocket on any path, so that a router's URL is also that of the volunteer page.
async fn upgrade_websocket(
    State(server): State<Arc<Server>>,
    Extension(RemoteIp(ip)): Extension<RemoteIp>,
    request: Request,
    next: Next,
) -> Response {
    let (mut parts, body) = request.into_parts();
    match (WebSocketUpgrade::from_request_parts(&mut parts, &()).await, server.core.get()) {
        (Ok(upgrade), Some(core)) => core.upgrade(upgrade, ip),
        (Ok(_), None) => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        (Err(_), _) => next.run(Request::from_parts(parts, body)).await,
    }
}

async fn add_security_headers(request: Request, next: Next) -> Response {
    // Other sites embed the volunteer page.
    let is_embeddable = !request.uri().path().starts_with("/dashboard");
    let mut response = next.run(request).await;
    let mut add =
        |name, value| response.headers_mut().append(name, HeaderValue::from_static(value));
    add(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    if !is_embeddable {
        add(header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'");
    }
    add(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    add(header::REFERRER_POLICY, "no-referrer");
    // File names carry no version, so a cached script must not outlive an upgrade.
    add(header::CACHE_CONTROL, "no-cache");
    response
}

async fn get_readiness(State(server): State<Arc<Server>>) -> (StatusCode, String) {
    match server.run_query(Server::describe_unreadiness).await {
        None => (StatusCode::OK, "ready\n".to_owned()),
        Some(reason) => match server.replica.describe_recovery() {
            Some(recovery) if recovery != reason => {
                format_unreadiness(&format!("{reason}; not voting: {recovery}"))
            }
            _ => format_unreadiness(&reason),
        },
    }
}

async fn get_page_config(State(server): State<Arc<Server>>) -> Json<serde_json::Value> {
    let routers = server.replica.store.catalog.list_routers();
    let mut urls: Vec<_> = routers.into_iter().map(|router| router.url).collect();
    if urls.is_empty() {
        urls.clone_from(&server.replica.config.router_urls);
    }
    let storefront_url = &server.replica.config.storefront_url;
    Json(serde_json::json!({ "router_urls": urls, "storefront_url": storefront_url }))
}

async fn handle_replication(
    State(server): State<Arc<Server>>,
    Extension(RemoteIp(ip)): Extension<RemoteIp>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let rpc = &server.replica.rpc;
    let Some((envelope, mac)) =
        get_bearer_token(&headers).and_then(|token| rpc.authenticate(token))
    else {
        return StatusCode::UNAUTHORIZED.into_response();
    };
    server.connections.add_router_address(ip);
    let result = async {
        let body = to_bytes(body, MAX_REQUEST_LENGTH).await?;
        rpc.wait_for_inbound().await;
        match envelope.decode_request(&body)? {
            messages::Request::Status => Ok(messages::Response::Status(serde_json::to_string(
                &server.run_query(Server::get_status).await,
            )?)),
            request => server.replica.handle_request(&envelope, request).await,
        }
    };
    let response = rpc.encode_response(mac, result.await);
    rpc.wait_for_outbound().await;
    response.into_response()
}
