//! Errors of requests. Their messages are shown to viewers and owners.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};

/// Why a viewer's money or voucher was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Conflict {
    #[error("Your rental already includes this, so you were not charged.")]
    AlreadyRented,
    #[error(
        "Your earlier payment includes this and is not confirmed yet, so you were not charged again."
    )]
    PaymentPending,
    #[error("The payment provider has your payment, and has not confirmed it yet.")]
    PaymentSubmitted,
    #[error("The payment page could not be opened, so you were not charged. Try again later.")]
    CheckoutFailed,
    #[error("This offer has changed, so you were not charged. Check it and try again.")]
    TermsChanged,
    #[error(
        "A rental needs a cookie, so you were not charged. Allow cookies for this site and try again."
    )]
    CookieRequired,
    #[error("These subtitles are for another version of the film than the one that you rented.")]
    OtherVersion,
    #[error("You have rented too many separate chapters. Rent adjacent ones, or the whole film.")]
    TooManyChapters,
    #[error("You have too many rentals of this film. Wait until one of them has ended.")]
    TooManyRentals,
    #[error("This offer is not on sale at the moment, so you were not charged.")]
    NotOnSale,
    #[error("The premiere is sold out, so you were not charged.")]
    SoldOut,
    #[error("Your network has taken its share of the free seats. Try from another connection.")]
    TooManySeats,
    #[error("This is not offered in your country.")]
    OtherCountry,
    #[error(
        "Your rental is playing on too many other devices. Close it on one of them, and try again."
    )]
    TooManyDevices,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ApiError {
    #[error(transparent)]
    Conflict(#[from] Conflict),
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Forbidden(String),
    /// A publication's `base_version` is not the current version of the listing.
    #[error("The listing has been changed meanwhile, so nothing was published.")]
    StaleListing,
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
    #[error("The request has {length} bytes: expected at most {limit}.")]
    TooLarge { length: usize, limit: usize },
    /// The client's address has used up its share.
    #[error("The storefront is busy. Try again in a moment.")]
    TooManyRequests,
    /// A concurrent transaction has aborted this one, which is then repeated.
    #[error("The storefront is busy. Try again in a moment.")]
    Serialization(String),
    #[error("The storefront cannot use its database: {0}")]
    Storage(String),
    #[error("The payment provider failed: {0}")]
    Provider(String),
    /// The provider charges no such small amount.
    #[error("The payment provider failed: {0}")]
    AmountTooSmall(String),
    /// The storefront has applied the request, and keeps sending its revocations.
    #[error(
        "This is in effect at the storefront, which keeps sending it to the routers, but they have not confirmed it: {0}"
    )]
    Unconfirmed(String),
    /// A proxy repeats a request whose instance has died.
    #[error("This request has been applied, but its reply was lost.")]
    AlreadyApplied,
    /// The provider's account has no such object, as after a change of the account.
    #[error("The payment provider failed: {0}")]
    ProviderObjectMissing(String),
    /// Stripe stores such a result under the request's idempotency key.
    #[error("The payment provider failed: {0}")]
    ProviderServer(String),
    #[error("The payment provider refuses the refund of a disputed payment.")]
    PaymentDisputed,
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

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match &self {
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::PaymentRequired => StatusCode::PAYMENT_REQUIRED,
            Self::Withdrawn(_) => StatusCode::GONE,
            Self::Conflict(_) | Self::StaleListing => StatusCode::CONFLICT,
            Self::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            Self::TooManyRequests => StatusCode::TOO_MANY_REQUESTS,
            Self::ClusterUnreachable(_)
            | Self::Busy
            | Self::Serialization(_)
            | Self::Storage(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Provider(_)
            | Self::ProviderObjectMissing(_)
            | Self::ProviderServer(_)
            | Self::PaymentDisputed
            | Self::AmountTooSmall(_)
            | Self::AlreadyApplied
            | Self::Unconfirmed(_) => StatusCode::BAD_GATEWAY,
            Self::Internal(cause) => {
                tracing::error!(cause, "a storefront request failed");
                StatusCode::INTERNAL_SERVER_ERROR
            }
        };
        (status, Json(serde_json::json!({ "error": self.to_string() }))).into_response()
    }
}
