//! The HTTP requests of one connection to a range endpoint.

use std::{
    convert::Infallible,
    future::poll_fn,
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use blindcast_native::{RangeChunk, RangeConnection, RangeResponse, get_time};
use blindcast_transport::range::{MAX_REQUEST_LENGTH, RANGE_PATH, parse_request};
use http_body_util::{BodyExt, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Body, Frame, Incoming},
    header::{self, HeaderValue},
};

use crate::ConnectionLimiter;

/// The share of a request to a router's main port that a read counts as. One seek makes several.
const READ_WEIGHT: f64 = 0.05;

/// Answers `/ready`: returns why the server is not ready, unless it is.
pub type ReadinessCheck = Arc<dyn Fn() -> Option<String> + Send + Sync>;

pub(crate) struct RangeService {
    pub(crate) connection: RangeConnection,
    pub(crate) ip: IpAddr,
    pub(crate) limiter: Arc<ConnectionLimiter>,
    pub(crate) readiness: Option<ReadinessCheck>,
}

impl RangeService {
    pub(crate) async fn answer_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<ResponseBody>, Infallible> {
        let (status, content_type, body) = match self.route_request(request).await {
            Ok(response) => {
                (StatusCode::OK, "application/octet-stream", ResponseBody::Read(response))
            }
            Err((status, text)) => {
                (status, "text/plain; charset=utf-8", ResponseBody::Text(Some(text + "\n")))
            }
        };
        let mut response = Response::new(body);
        *response.status_mut() = status;
        // A token authorizes each read, and no cookie does, so any page may send one.
        for (name, value) in [
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
            (header::CONTENT_TYPE, content_type),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ] {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
        Ok(response)
    }

    /// Returns a status and a text for anything but a read.
    async fn route_request(
        &self,
        request: Request<Incoming>,
    ) -> Result<RangeResponse, (StatusCode, String)> {
        if !self.limiter.admit_weighted_request(get_time(), self.ip, READ_WEIGHT) {
            return Err((
                StatusCode::TOO_MANY_REQUESTS,
                "too many requests from this address".into(),
            ));
        }
        match (request.method(), request.uri().path(), &self.readiness) {
            (&Method::POST, RANGE_PATH, _) => self.start_read(request.into_body()).await,
            (&Method::GET, "/ready", Some(describe_unreadiness)) => match describe_unreadiness() {
                None => Err((StatusCode::OK, "ready".into())),
                Some(reason) => Err((StatusCode::SERVICE_UNAVAILABLE, reason)),
            },
            _ => Err((StatusCode::NOT_FOUND, format!("expected POST {RANGE_PATH}"))),
        }
    }

    async fn start_read(&self, body: Incoming) -> Result<RangeResponse, (StatusCode, String)> {
        let body = Limited::new(body, MAX_REQUEST_LENGTH).collect().await.map_err(|error| {
            let reason = format!("expected a body of at most {MAX_REQUEST_LENGTH} bytes: {error}");
            (StatusCode::BAD_REQUEST, reason)
        })?;
        let read = parse_request(&body.to_bytes())
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let response = self.connection.start_read(read);
        poll_fn(|context| response.poll_start(context)).await;
        Ok(response)
    }
}

pub(crate) enum ResponseBody {
    Read(RangeResponse),
    Text(Option<String>),
}

impl Body for ResponseBody {
    type Data = RangeChunk;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<RangeChunk>, Infallible>>> {
        let chunk = match self.get_mut() {
            Self::Read(response) => response.poll_chunk(context),
            Self::Text(text) => Poll::Ready(text.take().map(RangeChunk::from)),
        };
        chunk.map(|chunk| chunk.map(|chunk| Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Self::Read(response) => response.is_complete(),
            Self::Text(text) => text.is_none(),
        }
    }
}
