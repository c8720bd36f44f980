//! Signatures of payment events, as Standard Webhooks specifies them.

use std::str::FromStr;

use axum::http::HeaderMap;
use data_encoding::BASE64;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::error::{ApiError, ApiResult};

/// Seconds by which an event's timestamp may differ from the clock.
const TIMESTAMP_TOLERANCE_S: u64 = 300;

/// Bytes; the minimum of Standard Webhooks.
const MIN_SECRET_LENGTH: usize = 24;

pub(crate) struct WebhookSecret(Hmac<Sha256>);

#[derive(Debug, thiserror::Error)]
#[error("the webhook secret must be whsec_ and at least {MIN_SECRET_LENGTH} bytes in base64")]
pub(crate) struct InvalidSecret;

impl FromStr for WebhookSecret {
    type Err = InvalidSecret;

    fn from_str(text: &str) -> Result<Self, InvalidSecret> {
        let encoded = text.trim().strip_prefix("whsec_").ok_or(InvalidSecret)?;
        let key =
            BASE64.decode(encoded.as_bytes()).ok().filter(|key| key.len() >= MIN_SECRET_LENGTH);
        key.and_then(|key| Hmac::new_from_slice(&key).ok()).map(Self).ok_or(InvalidSecret)
    }
}

impl WebhookSecret {
    pub(crate) fn verify_event(
        &self,
        headers: &HeaderMap,
        body: &[u8],
        now_s: u64,
    ) -> ApiResult<()> {
        let get_header = |name| {
            let value = headers.get(name).and_then(|value| value.to_str().ok());
            value.ok_or_else(|| ApiError::Forbidden(format!("the {name} header is missing")))
        };
        let (id, timestamp) = (get_header("webhook-id")?, get_header("webhook-timestamp")?);
        let mac = self.0.clone().chain_update(format!("{id}.{timestamp}.")).chain_update(body);
        // During a rotation of the secret, the provider sends several signatures.
        let is_signed = (get_header("webhook-signature")?.split(' '))
            .filter_map(|entry| BASE64.decode(entry.strip_prefix("v1,")?.as_bytes()).ok())
            .any(|signature| mac.clone().verify_slice(&signature).is_ok());
        if !is_signed {
            return Err(ApiError::Forbidden("the webhook signature is invalid".into()));
        }
        if !timestamp.parse().is_ok_and(|sent_s| now_s.abs_diff(sent_s) <= TIMESTAMP_TOLERANCE_S) {
            let cause =
                format!("webhook-timestamp {timestamp} is not near the current time {now_s}");
            return Err(ApiError::Forbidden(cause));
        }
        Ok(())
    }
}
