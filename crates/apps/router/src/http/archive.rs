//! The endpoints of archive nodes.

use std::{
    io::{self, BufReader},
    sync::Arc,
    time::Duration,
};

use axum::{
    Extension, Router,
    body::Body,
    extract::{FromRequestParts, State},
    http::{StatusCode, request::Parts},
    response::{IntoResponse, Response},
    routing::post,
};
use blindcast_format::{PublicKey, Signed};
use blindcast_protocol::archive::{
    ArchivePoll, FORMER_KEYS_HEADER, LABEL_HEADER, OTHER_POLL_HEADER, POLL_HEADER, POLL_PATH,
    POSTPONEMENT_PATH, REPLAY_PATH, decode_text, encode_text,
};
use blindcast_router_core::derive_archive_token;
use futures_util::TryStreamExt;
use tokio_util::io::{StreamReader, SyncIoBridge};
use tower_http::timeout::TimeoutBody;

use super::message::{get_bearer_token, stream_body};
use crate::{
    Secret,
    archive::{
        feed::{PollAnswer, answer_poll, retire_former_keys},
        replay::{FileRequest, Replay},
    },
    raft::Replica,
    store::files::run_blocking,
};

const CONFLICT_MESSAGE: &str = "this archive has confirmed commands that the cluster lacks; \
    restore the cluster while this archive runs, or give them up with `blindcast catalog discard`";

/// Silence after which the router gives up an archive's files, so that another may send its own.
const REPLAY_READ_TIMEOUT: Duration = Duration::from_secs(60);

type Failure = (StatusCode, String);

/// A `blake3::Hash`, because its comparison takes constant time.
#[derive(Clone)]
struct ExpectedToken(blake3::Hash);

/// Proof that a request has the archive token, and a poll that the key has signed.
struct ArchiveRequest(PublicKey, ArchivePoll);

impl<S: Sync> FromRequestParts<S> for ArchiveRequest {
    type Rejection = (StatusCode, &'static str);

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        let token = get_bearer_token(&parts.headers).and_then(|token| token.parse().ok());
        let expected = parts.extensions.get::<ExpectedToken>();
        if expected.is_none_or(|expected| token != Some(expected.0)) {
            return Err((StatusCode::UNAUTHORIZED, "invalid archive token"));
        }
        let decode_poll = || {
            let signed: Signed<ArchivePoll> =
                decode_text(parts.headers.get(POLL_HEADER)?.to_str().ok()?)?;
            Some(Self(signed.get_signer(), signed.verify().ok()?.clone()))
        };
        decode_poll().ok_or((StatusCode::BAD_REQUEST, "missing or invalid poll header"))
    }
}

fn expect_token(secret: &Secret) -> Extension<ExpectedToken> {
    Extension(ExpectedToken(derive_archive_token(secret.as_bytes()).into()))
}

fn to_failure(error: impl Into<anyhow::Error>) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{:#}", error.into()))
}

pub(super) fn create_feed_routes<S>(replica: Arc<Replica>) -> Router<S> {
    let token = expect_token(&replica.config.cluster_secret);
    Router::new().route(POLL_PATH, post(feed_archive)).route_layer(token).with_state(replica)
}

pub(crate) fn create_replay_routes(replay: Arc<Replay>, secret: &Secret) -> Router {
    Router::new()
        .route(POLL_PATH, post(request_files))
        .route(REPLAY_PATH, post(receive_files))
        .route(POSTPONEMENT_PATH, post(postpone_restore))
        .route_layer(expect_token(secret))
        .with_state(replay)
}

async fn feed_archive(
    State(replica): State<Arc<Replica>>,
    ArchiveRequest(key, poll): ArchiveRequest,
) -> Result<Response, Failure> {
    // Also for a retired or conflicting sender, whose former keys may be awaited too.
    let retirement = async {
        !poll.former_keys.is_empty()
            && retire_former_keys(&replica, key, &poll).await.unwrap_or(false)
    };
    let (are_former_keys_retired, answer) =
        tokio::join!(retirement, answer_poll(&replica, key, &poll));
    let mut response = match answer.map_err(to_failure)? {
        PollAnswer::Idle => StatusCode::NO_CONTENT.into_response(),
        PollAnswer::File(label, content) => {
            let body = stream_body(move |output| content.write_file(output));
            ([(LABEL_HEADER, label.to_string())], body).into_response()
        }
        PollAnswer::Conflict => return Err((StatusCode::CONFLICT, CONFLICT_MESSAGE.to_owned())),
        PollAnswer::Retired => {
            let message = format!(
                "this archive is retired; to readmit it, run `blindcast archives add {key}`"
            );
            return Err((StatusCode::GONE, message));
        }
    };
    if are_former_keys_retired {
        response.headers_mut().insert(FORMER_KEYS_HEADER, 1.into());
    }
    if let Some(id) = replica.archives.find_other_poll(key, poll.id) {
        let value = encode_text(&id).parse().map_err(to_failure)?;
        response.headers_mut().insert(OTHER_POLL_HEADER, value);
    }
    Ok(response)
}

async fn request_files(
    State(replay): State<Arc<Replay>>,
    ArchiveRequest(key, poll): ArchiveRequest,
) -> Failure {
    match replay.request_files(key, &poll) {
        Ok(Some(FileRequest::All)) => (StatusCode::PRECONDITION_REQUIRED, String::new()),
        Ok(Some(FileRequest::After(position))) => {
            (StatusCode::PRECONDITION_REQUIRED, encode_text(&position))
        }
        Ok(None) => to_failure(io::Error::other("the router is being restored")),
        Err(error) => to_failure(error),
    }
}

async fn postpone_restore(
    State(replay): State<Arc<Replay>>,
    ArchiveRequest(key, _): ArchiveRequest,
) -> Result<(), Failure> {
    replay.postpone(key).map_err(to_failure)
}

async fn receive_files(
    State(replay): State<Arc<Replay>>,
    ArchiveRequest(key, _): ArchiveRequest,
    body: Body,
) -> Result<StatusCode, Failure> {
    let stream = TimeoutBody::new(REPLAY_READ_TIMEOUT, body);
    let stream = Body::new(stream).into_data_stream().map_err(io::Error::other);
    let input = BufReader::new(SyncIoBridge::new(StreamReader::new(stream)));
    let result = run_blocking(move || replay.receive_files(key, input)).await;
    (result
        .inspect_err(|error| tracing::error!(%key, %error, "cannot replay an archive's catalog")))
    .map(|()| StatusCode::NO_CONTENT)
    .map_err(to_failure)
}
