//! Errors of requests. Their messages are shown to viewers and owners.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ApiError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("The storefront has no such {0}.")]
    NotFound(&'static str),
    #[error("This offer requires a payment or a voucher.")]
    PaymentRequired,
    /// The routers no longer deliver the title.
    #[error("This title is unavailable: {0}.")]
    Withdrawn(String),
    #[error("The storefront cannot reach the routers: {0}")]
    ClusterUnreachable(String),
    #[error("The storefront is busy. Try again in a moment.")]
    Busy,
    /// The cause is logged, not sent.
    #[error("The storefront failed to handle the request.")]
    Internal(String),
}

pub(crate) type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub(crate) fn invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }

    pub(crate) fn internal(cause: impl ToString) -> Self {
        Self::Internal(cause.to_string())
    }
}

impl From<rusqlite::Error> for ApiError {
    fn from(error: rusqlite::Error) -> Self {
        Self::internal(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match &self {
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::PaymentRequired => StatusCode::PAYMENT_REQUIRED,
            Self::Withdrawn(_) => StatusCode::GONE,
            Self::ClusterUnreachable(_) | Self::Busy => StatusCode::SERVICE_UNAVAILABLE,
            Self::Internal(cause) => {
                tracing::error!(cause, "a storefront request failed");
                StatusCode::INTERNAL_SERVER_ERROR
            }
        };
        (status, Json(serde_json::json!({ "error": self.to_string() }))).into_response()
    }
}
