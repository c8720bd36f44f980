//! Routes and the headers of every response.

mod audience;
mod authority;
mod browse;
mod co_producers;
mod cookie;
mod devices;
mod embedding;
mod extract;
mod fallback;
mod health;
mod listener;
mod owner;
mod owner_body;
mod passes;
mod payment;
mod player_policy;
mod previews;
mod receipts;
mod rent;
mod sale;
mod session;
mod showing;
mod television;

use std::{path::PathBuf, sync::Arc, time::Duration};

pub(crate) use audience::ScreenerOpenings;
use axum::{
    Json, Router,
    body::to_bytes,
    extract::{DefaultBodyLimit, Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{delete, get, post, put},
};
use extract::SharedState;
pub(crate) use listener::{bind_listener, serve_connections};
pub(crate) use owner_body::OwnerRequestLimits;
use serde_json::{Value, json};
use tower_http::{services::ServeDir, timeout::TimeoutLayer};
#[cfg(test)]
pub(crate) use {browse::summarize_title, rent::describe_viewer_titles};

use crate::state::Storefront;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; \
    style-src 'self'; font-src 'self'; img-src 'self' data:; media-src blob:; worker-src 'self' blob:; \
    connect-src 'self' ws: wss: http: https:; base-uri 'none'; form-action 'self'; frame-ancestors 'none'";

/// Bytes. Each read is a round trip to another thread, and one covers the player's compressed module.
const FILE_READ_LENGTH: usize = 512 << 10;

/// Bytes of a claim or a payment event.
const MAX_BODY_LENGTH: usize = 64 << 10;

/// Covers an owner's upload of a poster and a request to the routers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) fn create_router(storefront: Arc<Storefront>, web_directory: Option<PathBuf>) -> Router {
    let viewer_routes = Router::new()
        .route("/api/titles/{title}/access", get(rent::get_access))
        .route("/api/titles/{title}/rentals", get(rent::get_title_rentals))
        .route("/api/tv", get(television::get_own_state).post(television::create_code))
        .route("/api/tvs", get(television::list_televisions).post(television::connect_television))
        .route("/api/tvs/{code}", delete(television::disconnect_television))
        .route("/api/recovery", get(session::get_recovery_code).post(session::redeem_recovery_code))
        .route("/api/passes", get(passes::list_passes))
        .route("/api/passes/{pass}", get(passes::get_pass))
        .route("/api/receipts", post(receipts::set_address))
        .route("/api/titles/{title}/position", post(receipts::save_position))
        .route("/api/titles/{title}/progress", post(audience::report_progress))
        .route(
            "/api/titles/{title}/device",
            put(devices::renew_lease).delete(devices::release_lease),
        )
        .route("/api/rentals", get(rent::list_rentals))
        .route("/api/offers/{offer}/claim", post(sale::claim_offer))
        .route(
            "/api/offers/{offer}/checkout",
            get(sale::start_checkout).delete(sale::cancel_checkout),
        )
        .route_layer(middleware::from_fn_with_state(storefront.clone(), cookie::select_token));
    let router = viewer_routes
        .route("/healthz", get(health::get_health))
        .route("/config.json", get(get_config).layer(middleware::map_response(allow_any_origin)))
        .route("/api/titles", get(browse::list_titles))
        .route(
            "/api/facets",
            get(browse::list_facets).layer(middleware::map_response(allow_any_origin)),
        )
        .route("/api/names", get(browse::list_names))
        .route("/api/titles/{title}", get(browse::get_title))
        .route("/api/titles/{title}/poster", get(browse::get_poster))
        .route("/api/titles/{title}/showing.ics", get(showing::get_calendar))
        .route("/api/releases/{showing}/{key}", get(showing::get_release))
        .route(
            "/api/oembed",
            get(embedding::get_oembed).layer(middleware::map_response(allow_any_origin)),
        )
        .route("/api/database/{token}", get(authority::answer_probe))
        .route("/api/time", get(showing::get_time))
        .route("/api/branding", get(get_branding))
        .route("/api/webhooks/stripe", post(payment::handle_stripe_event))
        .route("/api/webhooks/payment", post(payment::handle_event))
        .route(
            "/api/owner",
            post(owner::handle_request).layer(middleware::map_response(allow_any_origin)),
        );
    let router = match &storefront.site.branding_dir {
        Some(directory) => router.nest_service("/branding", ServeDir::new(directory)),
        None => router,
    };
    let router = match web_directory {
        Some(directory) => router
            .fallback_service(
                Router::new()
                    .fallback_service(
                        ServeDir::new(&directory)
                            .with_buf_chunk_size(FILE_READ_LENGTH)
                            .precompressed_br()
                            .precompressed_gzip(),
                    )
                    .layer(middleware::from_fn(fallback::explain_missing_page)),
            )
            .layer(middleware::map_response_with_state(
                directory.clone(),
                player_policy::add_player_policy,
            ))
            .layer(middleware::from_fn_with_state(
                storefront.clone(),
                embedding::adapt_title_pages,
            )),
        None => router.fallback(async || {
            (StatusCode::NOT_FOUND, "No pages: run `cargo xtask build-web` and pass --web-dir.")
        }),
    };
    router
        .layer(middleware::from_fn_with_state(storefront.clone(), authority::require_authority))
        .layer(DefaultBodyLimit::max(MAX_BODY_LENGTH))
        .layer(TimeoutLayer::with_status_code(StatusCode::REQUEST_TIMEOUT, REQUEST_TIMEOUT))
        .layer(middleware::from_fn_with_state(storefront.clone(), session::attribute_request))
        .layer(middleware::from_fn(convert_api_errors))
        .layer(middleware::map_response(add_headers))
        .with_state(storefront)
}

/// Gives the errors of extractors, fallbacks and layers the form of the handlers' errors.
async fn convert_api_errors(request: Request, next: Next) -> Response {
    let is_api = request.uri().path().starts_with("/api/");
    let response = next.run(request).await;
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let is_json = content_type.is_some_and(|value| value == "application/json");
    if !is_api || is_json || response.status().as_u16() < 400 {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let text = to_bytes(body, MAX_BODY_LENGTH).await.unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    let parameter = text
        .strip_prefix("Failed to deserialize query string: ")
        .and_then(|rest| rest.split_once(':'));
    let cause = match parameter {
        Some((name, _)) => format!("This address has an invalid {name}. Copy all of it again."),
        None if text.is_empty() => parts.status.to_string(),
        None => text.into(),
    };
    parts.headers.remove(header::CONTENT_TYPE);
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts, Json(json!({ "error": cause }))).into_response()
}

/// Lets Studio, on its own origin, call the routes that use no cookie.
async fn allow_any_origin(mut response: Response) -> Response {
    response
        .headers_mut()
        .insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response
}

async fn add_headers(mut response: Response) -> Response {
    // Pages are revalidated. API responses hold keys and are never stored.
    let is_file = response.headers().contains_key(header::LAST_MODIFIED);
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, if is_file { "no-cache" } else { "no-store" }),
    ] {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

async fn get_config(State(storefront): SharedState) -> Json<Value> {
    // A player with a link needs only the routers, so it works without the database.
    let public_key = storefront.database.get_public_key().await.ok();
    Json(json!({
        "router_urls": storefront.client_config.list_router_urls(),
        "router_sites": storefront.router_session.list_sites(),
        "public_key": public_key,
        "answers_probes": true,
    }))
}

async fn get_branding(State(storefront): SharedState) -> Json<Value> {
    let mut reply = storefront.site.describe_site(&storefront.client_config.list_router_urls());
    reply["has_receipts"] = json!(storefront.mailer.is_some());
    Json(reply)
}
