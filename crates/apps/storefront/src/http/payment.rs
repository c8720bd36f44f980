//! Checkout, and the payment provider's webhook.

use std::time::Duration;

use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Redirect, Response},
};
use axum_extra::extract::CookieJar;
use blindcast_listing::OfferId;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    SharedState, parse_id,
    session::{identify_buyer, identify_viewer, is_from_browser},
};
use crate::{
    error::{ApiError, ApiResult},
    get_unix_seconds,
    state::Storefront,
    store::Payment,
};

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

#[derive(Deserialize)]
pub(super) struct CheckoutQuery {
    /// The `terms` of the offer that the viewer saw.
    terms: Option<String>,
}

/// Creates an order and sends the viewer to the payment page.
///
/// After a refusal a browser goes to the title's page, which shows the cause and the current offers.
pub(super) async fn start_checkout(
    State(storefront): SharedState,
    Path(offer): Path<String>,
    Query(CheckoutQuery { terms }): Query<CheckoutQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let offer: OfferId = parse_id(&offer, "offer")?;
    let page_url = format!("/?title={}", offer.title_id);
    match create_checkout(&storefront, offer, terms, &headers).await {
        Err(ApiError::Conflict(conflict)) if is_from_browser(&headers) => {
            let url =
                format!("{page_url}&refusal={}", json!(conflict).as_str().unwrap_or_default());
            Ok(Redirect::to(&url).into_response())
        }
        Err(ApiError::NotFound(_) | ApiError::Withdrawn(_)) if is_from_browser(&headers) => {
            Ok(Redirect::to(&page_url).into_response())
        }
        result => Ok(result.into_response()),
    }
}

async fn create_checkout(
    storefront: &Storefront,
    offer: OfferId,
    terms: Option<String>,
    headers: &HeaderMap,
) -> ApiResult<(CookieJar, Redirect)> {
    let mut url = storefront.checkout_url.clone().ok_or(ApiError::NotFound("payment page"))?;
    let (viewer, jar) = identify_buyer(storefront, headers)?;
    let title = storefront.get_available_title(offer.title_id, Duration::ZERO).await?;
    let description = format!("{} ({})", title.listing.name, offer.scope);
    let create_order = storefront.database.transact(move |store| {
        store.get_title(offer.title_id)?.check_terms(&offer.scope, terms.as_deref())?;
        store.create_order(viewer, &offer)
    });
    let payment = create_order.await?;
    url.query_pairs_mut().extend_pairs([
        ("order", payment.order_id),
        ("amount", payment.amount.format_number(&payment.currency)),
        ("currency", payment.currency),
        ("description", description),
    ]);
    Ok((jar, Redirect::to(url.as_str())))
}

/// Ends the wait for a payment that the viewer has abandoned.
pub(super) async fn cancel_checkout(
    State(storefront): SharedState,
    Path(offer): Path<String>,
    jar: CookieJar,
) -> ApiResult<Json<Value>> {
    let offer: OfferId = parse_id(&offer, "offer")?;
    let (viewer, _) = identify_viewer(&storefront, jar);
    let cancel_orders = storefront.database.transact(move |store| {
        let orders = store.list_pending_orders(viewer, offer.title_id)?;
        let mut orders = orders.iter().filter(|order| order.offer == offer);
        orders.try_for_each(|order| store.cancel_order(&order.payment.order_id))
    });
    cancel_orders.await.map(|()| Json(json!({})))
}

/// Asks the routers first, so that a payment for a deleted title starts no rental.
async fn settle_payment(storefront: &Storefront, payment: Payment) -> ApiResult<()> {
    let order_id = payment.order_id.clone();
    let title_id =
        storefront.database.transact(move |store| store.get_order_title(&order_id)).await?;
    storefront.refresh_title(title_id, Duration::ZERO).await?;
    storefront.database.transact(move |store| store.settle_order(&payment)).await
}

pub(super) async fn handle_event(
    State(storefront): SharedState,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult<StatusCode> {
    let secret = storefront.webhook_secret.as_ref().ok_or(ApiError::NotFound("webhook"))?;
    secret.verify_event(&headers, &body, get_unix_seconds())?;
    match serde_json::from_slice(&body).map_err(ApiError::invalid)? {
        Event::Succeeded { order, amount, currency } => {
            let amount = amount.parse().map_err(ApiError::Invalid)?;
            settle_payment(&storefront, Payment { order_id: order, amount, currency }).await?;
        }
        Event::Refunded { order } => {
            storefront.database.transact(move |store| store.refund_order(&order)).await?
        }
        Event::Other => {}
    }
    Ok(StatusCode::NO_CONTENT)
}
