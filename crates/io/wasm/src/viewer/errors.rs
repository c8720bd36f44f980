//! Errors with the names by which the page chooses its message and its recovery.

use std::fmt::Display;

use blindcast_client_core::{
    playback::MediaError,
    reader::{Denial, ReadError},
};
use serde::Serialize;
use tsify::Tsify;
use wasm_bindgen::JsValue;

#[derive(Serialize, Tsify)]
pub(super) struct ErrorView {
    #[tsify(type = "string")]
    name: &'static str,
    message: String,
}

impl ErrorView {
    pub(super) fn from_invalid_link(error: impl Display) -> Self {
        Self { name: "InvalidLinkError", message: error.to_string() }
    }
}

impl From<ReadError> for ErrorView {
    fn from(error: ReadError) -> Self {
        let name = match error {
            ReadError::Denied(Denial::InvalidTicket(_)) => return Self::from_invalid_link(error),
            ReadError::Denied(Denial::Expired { .. }) => "ExpiredError",
            ReadError::Denied(Denial::Revoked) => "RevokedError",
            ReadError::Denied(Denial::NotFound) => "NotFoundError",
            ReadError::Denied(Denial::TakenDown) => "TakenDownError",
            ReadError::Denied(_) => "DeniedError",
            ReadError::RouterUnreachable(_) => "RouterUnreachableError",
            ReadError::UpgradeRequired(_) => "UpgradeRequiredError",
            _ => "NetworkError",
        };
        Self { name, message: error.to_string() }
    }
}

impl From<MediaError> for ErrorView {
    fn from(error: MediaError) -> Self {
        match error {
            MediaError::Key(_) => Self::from_invalid_link(error),
            MediaError::Malformed(_) => Self { name: "DecodeError", message: error.to_string() },
        }
    }
}

impl From<ErrorView> for JsValue {
    fn from(view: ErrorView) -> Self {
        let error = js_sys::Error::new(&view.message);
        error.set_name(view.name);
        error.into()
    }
}
