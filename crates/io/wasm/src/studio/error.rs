//! Errors as the page receives them.

use blindcast_authoring::outcome::is_latest_unrestored;
use blindcast_client_core::owner::UploadError;
use blindcast_protocol::owner::RequestError;
use wasm_bindgen::JsValue;

pub struct StudioError(anyhow::Error);

pub(super) type StudioResult<T = ()> = Result<T, StudioError>;

impl<E: Into<anyhow::Error>> From<E> for StudioError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl From<StudioError> for JsValue {
    fn from(StudioError(error): StudioError) -> Self {
        let converted = js_sys::Error::new(&format!("{error:#}"));
        if matches!(error.downcast_ref(), Some(UploadError::BaseChanged)) {
            converted.set_name("BaseChangedError");
        } else if matches!(error.downcast_ref(), Some(UploadError::QuotaExceeded { .. })) {
            converted.set_name("MemberQuotaError");
        } else if is_latest_unrestored(&error) {
            converted.set_name("UnrestoredError");
        } else if matches!(error.downcast_ref(), Some(RequestError::Refused(_))) {
            converted.set_name("RefusedError");
        } else if matches!(error.downcast_ref(), Some(RequestError::TitleNotFound(_))) {
            converted.set_name("TitleNotFoundError");
        }
        converted.into()
    }
}
