//! Checkout, and the payment provider's webhook, which is signed as Standard Webhooks specifies.

use std::str::FromStr;

use axum::{
    body::Bytes,
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
    response::Redirect,
};
use axum_extra::extract::CookieJar;
use data_encoding::BASE64;
use hmac::{Hmac, KeyInit, Mac};
use serde::Deserialize;
use sha2::Sha256;

use super::{SharedState, parse_id, session::identify_viewer};
use crate::{
    error::{ApiError, ApiResult},
    get_unix_seconds,
    listing::OfferId,
    store::Payment,
};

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
    fn verify_event(&self, headers: &HeaderMap, body: &[u8], now_s: u64) -> ApiResult<()> {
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

#[derive(Deserialize)]
#[serde(tag = "type")]
enum Event {
    #[serde(rename = "payment.succeeded")]
    Succeeded { order: String, amount: String, currency: String },
    #[serde(rename = "payment.refunded")]
    Refunded { order: String },
    /// Acknowledged, so that the provider does not repeat it.
    #[serde(other)]
    Other,
}

/// Creates an order and sends the viewer to the payment page.
pub(super) async fn start_checkout(
    State(storefront): SharedState,
    Path(offer): Path<String>,
    jar: CookieJar,
) -> ApiResult<(CookieJar, Redirect)> {
    let mut url = storefront.checkout_url.clone().ok_or(ApiError::NotFound("payment page"))?;
    let offer: OfferId = parse_id(&offer, "offer")?;
    let (viewer, jar) = identify_viewer(&storefront, jar);
    let title = storefront.get_available_title(offer.title_id).await?;
    let description = format!("{} ({})", title.listing.name, offer.scope);
    let payment =
        storefront.database.transact(move |store| store.create_order(viewer, &offer)).await?;
    url.query_pairs_mut().extend_pairs([
        ("order", payment.order_id),
        ("amount", payment.amount.to_string()),
        ("currency", payment.currency),
        ("description", description),
    ]);
    Ok((jar, Redirect::to(url.as_str())))
}

pub(super) async fn handle_event(
    State(storefront): SharedState,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult<StatusCode> {
    let secret = storefront.webhook_secret.as_ref().ok_or(ApiError::NotFound("webhook"))?;
    secret.verify_event(&headers, &body, get_unix_seconds())?;
    let event = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    let apply_event = storefront.database.transact(move |store| match event {
        Event::Succeeded { order, amount, currency } => {
            let amount = amount.parse().map_err(ApiError::Invalid)?;
            store.settle_order(&Payment { order_id: order, amount, currency })
        }
        Event::Refunded { order } => store.refund_order(&order),
        Event::Other => Ok(()),
    });
    apply_event.await.map(|()| StatusCode::NO_CONTENT)
}
