//! The payment providers' webhooks.

use axum::{
    body::Bytes,
    extract::State,
    http::{HeaderMap, StatusCode},
};
use serde::Deserialize;

use super::extract::SharedState;
use crate::{
    clock::get_unix_seconds,
    error::{ApiError, ApiResult},
    payments::PaymentSource,
    store::Payment,
    stripe::parse_event,
};

#[derive(Deserialize)]
#[serde(tag = "type")]
enum Event {
    #[serde(rename = "payment.succeeded")]
    Succeeded { order: String, amount: String, currency: String, payment: Option<String> },
    #[serde(rename = "payment.refunded")]
    Refunded { order: String, amount: Option<String>, currency: Option<String> },
    /// Acknowledged, so that the provider does not repeat it.
    #[serde(other)]
    Other,
}

fn check_currency(code: &str) -> ApiResult<()> {
    if code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_alphabetic()) {
        return Ok(());
    }
    Err(ApiError::Invalid(format!("invalid currency {code:?}: expected a code such as EUR")))
}

pub(super) async fn handle_event(
    State(storefront): SharedState,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult<StatusCode> {
    let secret = storefront.webhook_secret.as_ref().ok_or(ApiError::NotFound("webhook"))?;
    let event_id = secret.verify_event(&headers, &body, get_unix_seconds())?.to_owned();
    match serde_json::from_slice(&body).map_err(ApiError::invalid)? {
        Event::Succeeded { order, amount, currency, payment } => {
            let amount = amount.parse().map_err(ApiError::Invalid)?;
            check_currency(&currency)?;
            let source = PaymentSource::Event(payment.filter(|id| !id.is_empty()));
            storefront
                .settle_payment(Payment { order_id: order, amount, currency }, source, None)
                .await?;
        }
        Event::Refunded { order, amount, currency } => {
            let amount = amount.map(|text| text.parse()).transpose().map_err(ApiError::Invalid)?;
            currency.as_deref().map(check_currency).transpose()?;
            let order_id = order.clone();
            storefront.database.transact(move |store| store.revoke_lost_order(&order_id)).await?;
            storefront
                .database
                .transact(move |store| {
                    store.record_refund_event(&order, (amount, currency.as_deref()), &event_id)
                })
                .await?
        }
        Event::Other => {}
    }
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn handle_stripe_event(
    State(storefront): SharedState,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult<StatusCode> {
    let stripe = storefront.stripe.as_ref().ok_or(ApiError::NotFound("webhook"))?;
    stripe.webhook_secret.verify_stripe_event(&headers, &body, get_unix_seconds())?;
    if let Some(event) = parse_event(&serde_json::from_slice(&body).map_err(ApiError::invalid)?) {
        storefront.apply_stripe_event(stripe, event).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
