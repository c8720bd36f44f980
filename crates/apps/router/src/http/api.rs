//! The endpoints that need an operator token.

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Body,
    extract::{FromRequestParts, Path, Query},
    http::{StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use blindcast_catalog::{
    CatalogNode, CatalogView, Command, Conflict, Head, Outcome, Rejection, RouterRecord,
    SavedSummary,
};
use blindcast_format::{MerkleRoot, TitleId};
use blindcast_native::get_wall_time;
use blindcast_process::files::record_backup_time;
use blindcast_protocol::WallTime;
use blindcast_router_core::ArchivePacks;

use super::{
    message::{get_bearer_token, stream_body},
    metrics::encode_metrics,
};
use crate::{
    ArchiveStatus, RouterStatus, TitleHealth,
    monitor::{Overview, Span, StorefrontHealth, fetch_title_names},
    operator::{CommandReceipt, MemberEntry, Scope, verify_token},
    server::Server,
    store::{backup::write_backup, files::run_blocking},
    title_scan::count_archive_packs,
};

type ApiResult<T> = Result<T, ApiError>;

struct ApiError(StatusCode, String);

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(serde_json::json!({ "error": self.1 }))).into_response()
    }
}

pub(super) fn create_routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/api/v1/status", get(get_status))
        .route("/api/v1/overview", get(get_overview))
        .route("/api/v1/routers", get(list_routers))
        .route("/api/v1/archives", get(list_archives))
        .route("/api/v1/archives/packs", get(list_archive_packs))
        .route("/api/v1/conflicts", get(list_conflicts))
        .route("/api/v1/summary", post(get_summary))
        .route("/api/v1/titles", get(list_titles))
        .route("/api/v1/members", get(list_members))
        .route("/api/v1/titles/{id}/updated", get(get_title_version))
        .route("/api/v1/commands", post(execute_command))
        .route("/api/v1/confirmation", post(confirm_log))
        .route("/api/v1/revoked-tokens", post(revoke_token_locally))
        .route("/api/v1/backup", get(get_backup))
        .route("/api/v1/backup/completion", post(record_backup))
}

/// Proof that a request has a token of any scope.
struct Observer(Arc<Server>, Scope);

/// Proof that a request has a token of [`Scope::Administer`].
struct Administrator(Arc<Server>);

impl FromRequestParts<Arc<Server>> for Observer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> ApiResult<Self> {
        let cluster = server.replica.store.catalog.get_cluster().ok_or_else(|| {
            let reason = server.describe_unreadiness().unwrap_or_default();
            ApiError(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("the router has no catalog: {reason}"),
            )
        })?;
        let token = get_bearer_token(&parts.headers).unwrap_or_default();
        let (scope, digest) = verify_token(token, cluster.operator, get_wall_time())
            .map_err(|error| ApiError(StatusCode::UNAUTHORIZED, error.to_string()))?;
        let is_relayed = move |server: &Server| {
            let core = server.core.get();
            core.is_some_and(|core| {
                core.call(|router, _| router.has_relayed_token_revocation(digest))
            })
        };
        // In this order, because a revocation stops counting as relayed once the catalog has it.
        if (scope == Scope::Monitor && server.run_query(is_relayed).await)
            || server.replica.store.catalog.is_token_revoked(digest)
            || server.replica.store.revoked_tokens.contains(digest)
        {
            return Err(ApiError(
                StatusCode::UNAUTHORIZED,
                "the operator has revoked the token".to_owned(),
            ));
        }
        Ok(Self(server.clone(), scope))
    }
}

impl FromRequestParts<Arc<Server>> for Administrator {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> ApiResult<Self> {
        match Observer::from_request_parts(parts, server).await? {
            Observer(server, Scope::Administer) => Ok(Self(server)),
            _ => {
                Err(ApiError(StatusCode::FORBIDDEN, "the token permits only monitoring".to_owned()))
            }
        }
    }
}

fn to_api_error(rejection: Rejection) -> ApiError {
    let status = match rejection {
        Rejection::Unavailable { .. } => StatusCode::SERVICE_UNAVAILABLE,
        Rejection::Superseded => StatusCode::PRECONDITION_FAILED,
        _ => StatusCode::CONFLICT,
    };
    ApiError(status, rejection.to_string())
}

fn to_internal_error(error: impl std::fmt::Display) -> ApiError {
    ApiError(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

async fn get_metrics(Observer(server, _): Observer) -> ApiResult<impl IntoResponse> {
    let text = encode_metrics(&server.run_query(Server::get_status).await);
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text.map_err(to_internal_error)?))
}

async fn get_status(Observer(server, _): Observer) -> Json<RouterStatus> {
    Json(server.run_query(Server::get_status).await)
}

#[derive(serde::Deserialize)]
struct OverviewQuery {
    #[serde(default)]
    span: Span,
}

async fn get_overview(
    Observer(server, _): Observer,
    Query(query): Query<OverviewQuery>,
) -> Json<Overview> {
    let url = server.replica.config.storefront_url.as_deref();
    let (client, ids) = (&server.replica.rpc.client, server.monitor.list_overview_titles());
    let (storefront, names) =
        tokio::join!(StorefrontHealth::fetch(client, url), fetch_title_names(client, url, &ids));
    let (uptime, names) = (server.started.elapsed(), names.unwrap_or_default());
    let archives = server.replica.archives.list_statuses(&server.replica.store.catalog);
    Json(server.monitor.get_overview(query.span, uptime, archives, storefront, names))
}

#[derive(serde::Deserialize)]
struct RoutersQuery {
    /// The reply has every change that was committed before the request, which needs a leader.
    #[serde(default)]
    is_linearizable: bool,
}

async fn list_routers(
    Observer(server, _): Observer,
    Query(query): Query<RoutersQuery>,
) -> ApiResult<Json<Vec<RouterRecord>>> {
    if query.is_linearizable {
        server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    }
    Ok(Json(server.replica.store.catalog.list_routers()))
}

async fn list_archives(Observer(server, _): Observer) -> ApiResult<Json<Vec<ArchiveStatus>>> {
    let replica = &server.replica;
    replica.wait_for_barrier().await.map_err(to_api_error)?;
    Ok(Json(replica.archives.list_statuses(&replica.store.catalog)))
}

async fn list_conflicts(
    Observer(server, _): Observer,
) -> ApiResult<Json<Vec<(CatalogNode, Conflict)>>> {
    server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    Ok(Json(Vec::from_iter(server.replica.list_conflicts())))
}

/// Returns the catalog's summary, and whether it supersedes the one that ends at `saved_head`.
async fn get_summary(
    Observer(server, _): Observer,
    Json(saved_head): Json<Head>,
) -> ApiResult<Json<(SavedSummary, bool)>> {
    server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    let version = server.replica.store.catalog.get_version();
    let summary = version.tables.read_summary().map_err(to_internal_error)?;
    let history = server.replica.rpc.get_history().map_err(to_internal_error)?;
    let history = history.map(|history| history.created).unwrap_or_default();
    let is_later = summary.supersedes(saved_head);
    Ok(Json((
        SavedSummary { head: summary.head, history, retirements: summary.retirements },
        is_later,
    )))
}

async fn list_archive_packs(Observer(server, _): Observer) -> ApiResult<Json<Vec<ArchivePacks>>> {
    server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    let query = |server: &Server| server.core.get().map(count_archive_packs);
    Ok(Json(server.run_query(query).await.unwrap_or_default()))
}

async fn list_titles(Observer(server, _): Observer) -> ApiResult<Json<Vec<TitleHealth>>> {
    // Replica health is soft state, and matters most when the catalog has no leader.
    _ = server.replica.wait_for_barrier().await;
    server.refresh_titles().await;
    let cause = "the router is starting, or waiting for tabs to register";
    let create_error = || ApiError(StatusCode::SERVICE_UNAVAILABLE, cause.to_owned());
    Ok(Json(server.monitor.get_titles().ok_or_else(create_error)?.to_vec()))
}

async fn list_members(Administrator(server): Administrator) -> ApiResult<Json<Vec<MemberEntry>>> {
    server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    let members = server.replica.store.catalog.list_members().into_iter();
    Ok(Json(members.map(|(key, member)| MemberEntry { key, member }).collect()))
}

/// Returns the condition of a deletion, and the title's roots.
async fn get_title_version(
    Administrator(server): Administrator,
    Path(title): Path<TitleId>,
) -> ApiResult<Json<(WallTime, Vec<MerkleRoot>)>> {
    server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    let catalog = &server.replica.store.catalog;
    // A repeated deletion waits for the routers again, with a version that no later upload has.
    let version = catalog.get_title(title).map(|row| (row.updated, row.revisions)).or_else(|| {
        catalog.is_deleted_for(catalog.get_cluster()?.operator, title).then(Default::default)
    });
    Ok(Json(version.ok_or(Rejection::TitleNotFound { title }).map_err(to_api_error)?))
}

#[derive(serde::Deserialize)]
struct CommandQuery {
    /// The log index that the sender saw before it issued the command.
    base_index: Option<u64>,
}

async fn execute_command(
    Administrator(server): Administrator,
    Query(query): Query<CommandQuery>,
    Json(command): Json<Command>,
) -> ApiResult<Json<CommandReceipt>> {
    if matches!(command, Command::CollectUnknownPacks) && server.replica.has_conflict() {
        let reason = "another node has confirmed commands that may have saved the unknown packs";
        return Err(ApiError(StatusCode::CONFLICT, reason.to_owned()));
    }
    let result = match query.base_index {
        Some(index) => server.replica.propose_at_index(command.clone(), index).await,
        None => server.replica.propose(command.clone()).await,
    };
    let skipped_routers = match result.map_err(to_api_error)? {
        Outcome::Propagated { skipped_routers } => skipped_routers,
        _ => Vec::new(),
    };
    tracing::info!(?command, "executed an operator command");
    Ok(Json(CommandReceipt {
        is_archive_pending: server.replica.wait_for_archive(None).await.is_err(),
        skipped_routers,
    }))
}

async fn confirm_log(Administrator(server): Administrator) -> ApiResult<()> {
    // Read first, because a wait that starts after this statement concerns other routers' volumes.
    let is_awaiting_archive = !server.replica.list_awaited_archives().is_empty();
    let result = server.replica.confirm_log();
    result.map_err(|error| ApiError(StatusCode::CONFLICT, error.to_string()))?;
    tracing::warn!("the operator has confirmed that the volume was not rolled back");
    if is_awaiting_archive && server.replica.find_leader().is_some() {
        server.replica.propose(Command::ConfirmHistory).await.map_err(to_api_error)?;
    }
    server.discard_missing_checkpoint().await.map_err(to_api_error)?;
    Ok(())
}

/// Needs no leader, and affects only this router.
async fn revoke_token_locally(
    Administrator(server): Administrator,
    Json(digest): Json<[u8; 32]>,
) -> ApiResult<()> {
    let write_file = move || {
        server.replica.store.revoked_tokens.insert(digest)?;
        server.replica.store.check_directory()
    };
    run_blocking(write_file).await.map_err(to_internal_error)
}

/// Streams a backup that has every command committed before the request.
async fn get_backup(Administrator(server): Administrator) -> ApiResult<Body> {
    server.replica.wait_for_barrier().await.map_err(to_api_error)?;
    let version = server.replica.store.catalog.get_version();
    Ok(stream_body(move |output| write_backup(&version, output)))
}

/// Records that the operator has verified and stored a backup.
async fn record_backup(Administrator(server): Administrator) -> ApiResult<()> {
    let write_time = move || {
        server.replica.store.check_directory()?;
        record_backup_time(&server.replica.config.data_directory)
    };
    run_blocking(write_time).await.map_err(to_internal_error)
}
