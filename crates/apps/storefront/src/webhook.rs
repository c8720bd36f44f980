//! Signatures of payment events, as Standard Webhooks and Stripe specify them.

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

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> ApiResult<&'a str> {
    let value = headers.get(name).and_then(|value| value.to_str().ok());
    value.ok_or_else(|| ApiError::Forbidden(format!("the {name} header is missing")))
}

fn check_timestamp(timestamp: &str, now_s: u64) -> ApiResult<()> {
    if timestamp.parse().is_ok_and(|sent_s| now_s.abs_diff(sent_s) <= TIMESTAMP_TOLERANCE_S) {
        return Ok(());
    }
    Err(ApiError::Forbidden(format!(
        "webhook timestamp {timestamp} is not near the current time {now_s}"
    )))
}

impl WebhookSecret {
    /// Stripe's key is the whole text, which is not decoded.
    pub(crate) fn from_stripe_text(text: &str) -> Result<Self, InvalidSecret> {
        let key = Some(text.trim())
            .filter(|key| key.starts_with("whsec_") && key.len() >= MIN_SECRET_LENGTH);
        key.and_then(|key| Hmac::new_from_slice(key.as_bytes()).ok()).map(Self).ok_or(InvalidSecret)
    }

    /// During a rotation of the secret, a provider sends several `signatures`.
    fn verify_signatures(
        &self,
        prefix: &str,
        body: &[u8],
        mut signatures: impl Iterator<Item = Vec<u8>>,
    ) -> ApiResult<()> {
        let mac = self.0.clone().chain_update(prefix).chain_update(body);
        let is_signed = signatures.any(|signature| mac.clone().verify_slice(&signature).is_ok());
        is_signed
            .then_some(())
            .ok_or_else(|| ApiError::Forbidden("the webhook signature is invalid".into()))
    }

    /// Returns the event's ID, which its repetitions share.
    pub(crate) fn verify_event<'a>(
        &self,
        headers: &'a HeaderMap,
        body: &[u8],
        now_s: u64,
    ) -> ApiResult<&'a str> {
        let (id, timestamp) =
            (get_header(headers, "webhook-id")?, get_header(headers, "webhook-timestamp")?);
        let signatures = (get_header(headers, "webhook-signature")?.split(' '))
            .filter_map(|entry| BASE64.decode(entry.strip_prefix("v1,")?.as_bytes()).ok());
        self.verify_signatures(&format!("{id}.{timestamp}."), body, signatures)?;
        check_timestamp(timestamp, now_s).map(|()| id)
    }

    pub(crate) fn verify_stripe_event(
        &self,
        headers: &HeaderMap,
        body: &[u8],
        now_s: u64,
    ) -> ApiResult<()> {
        let entries = get_header(headers, "stripe-signature")?.split(',');
        let timestamp =
            entries.clone().find_map(|entry| entry.strip_prefix("t=")).unwrap_or_default();
        let signatures = entries.filter_map(|entry| hex::decode(entry.strip_prefix("v1=")?).ok());
        self.verify_signatures(&format!("{timestamp}."), body, signatures)?;
        check_timestamp(timestamp, now_s)
    }
}
