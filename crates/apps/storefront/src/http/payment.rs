//! Checkout, and the payment provider's webhook.

use std::{net::IpAddr, sync::Arc, time::Duration};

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
    extract::SharedState,
    passes::{Product, check_pass_films},
    session::{
        ClientAddress, identify_buyer, identify_viewer, is_from_browser, is_from_other_origin,
    },
};
use crate::{
    clock::get_unix_seconds,
    error::{ApiError, ApiResult, Conflict},
    state::Storefront,
    store::{OrderTerms, Payment, ViewerId},
    stripe::parse_event,
};

#[derive(Deserialize)]
#[serde(tag = "type")]
enum Event {
    #[serde(rename = "payment.succeeded")]
    Succeeded { order: String, amount: String, currency: String },
    #[serde(rename = "payment.refunded")]
    Refunded { order: String, amount: Option<String>, currency: Option<String> },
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
    ClientAddress(address): ClientAddress,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let product = Product::from_text(&offer)?;
    let page_url = product.get_page_url();
    // Another site could otherwise send a viewer to the payment of an offer that it has misdescribed.
    if is_from_other_origin(&headers) {
        return Ok(Redirect::to(&page_url).into_response());
    }
    let conflict = match create_checkout(&storefront, product, terms, address, &headers).await {
        Ok(redirect) => return Ok(redirect.into_response()),
        Err(error) if !is_from_browser(&headers) => return Err(error),
        Err(ApiError::Conflict(conflict)) => conflict,
        Err(ApiError::NotFound(_) | ApiError::Withdrawn(_)) => Conflict::TermsChanged,
        Err(error) => {
            tracing::warn!(?error, "a checkout failed");
            Conflict::CheckoutFailed
        }
    };
    let url = format!("{page_url}&refusal={}", json!(conflict).as_str().unwrap_or_default());
    Ok(Redirect::to(&url).into_response())
}

async fn create_checkout(
    storefront: &Arc<Storefront>,
    product: Product,
    terms: Option<String>,
    address: IpAddr,
    headers: &HeaderMap,
) -> ApiResult<(CookieJar, Redirect)> {
    if !storefront.accepts_payments() {
        return Err(ApiError::NotFound("payment page"));
    }
    let (viewer, jar) = identify_buyer(storefront, headers)?;
    let (payment, terms, description) = match product {
        Product::Offer(offer) => {
            create_offer_order(storefront, viewer, offer, terms, address).await?
        }
        Product::Pass(id) => {
            check_pass_films(storefront, &id, address).await?;
            let create_order = storefront.database.transact(move |store| {
                store.refuse_television(viewer)?;
                let (payment, terms) = store.start_pass_order(viewer, &id)?;
                Ok((payment, terms, format!("{} (Pass)", store.get_pass(&id)?.terms.collection)))
            });
            create_order.await?
        }
    };
    Ok((jar, Redirect::to(&storefront.create_payment_page(payment, &terms, &description).await?)))
}

/// Returns the order with its description for the payment page.
async fn create_offer_order(
    storefront: &Arc<Storefront>,
    viewer: ViewerId,
    offer: OfferId,
    terms: Option<String>,
    address: IpAddr,
) -> ApiResult<(Payment, OrderTerms, String)> {
    storefront.check_title(offer.title_id, Duration::ZERO).await?;
    let state = storefront.clone();
    let create_order = storefront.database.transact(move |store| {
        store.prefetch_checkout(viewer, offer.title_id)?;
        store.refuse_television(viewer)?;
        let title = state.get_available_title(store, offer.title_id)?;
        state.check_territory(&title.listing, address)?;
        title.check_terms(&offer.scope, terms.as_deref())?;
        let revision = store.get_revision(title.revision_id)?;
        let label = offer.scope.create_label(&revision.metadata);
        let (payment, terms) = store.start_order(viewer, &offer, address)?;
        let label = if terms.showing_id.is_some() && offer.scope.is_playable() {
            "Premiere ticket"
        } else {
            &label
        };
        Ok((payment, terms, format!("{} ({label})", title.listing.name)))
    });
    create_order.await
}

/// Ends the wait for a payment that the viewer has abandoned.
pub(super) async fn cancel_checkout(
    State(storefront): SharedState,
    Path(offer): Path<String>,
    jar: CookieJar,
) -> ApiResult<Json<Value>> {
    let (product, (viewer, _)) = (Product::from_text(&offer)?, identify_viewer(&storefront, jar));
    let orders = storefront.database.transact(move |store| {
        store.refuse_television(viewer)?;
        match &product {
            Product::Pass(id) => store.list_pending_pass_orders(viewer, id),
            Product::Offer(offer) => {
                let mut orders = store.list_pending_orders(viewer, offer.title_id)?;
                orders.retain(|order| order.offer == *offer);
                Ok(orders)
            }
        }
    });
    for order in orders.await? {
        storefront.cancel_payment(order).await?;
    }
    Ok(Json(json!({})))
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
    secret.verify_event(&headers, &body, get_unix_seconds())?;
    match serde_json::from_slice(&body).map_err(ApiError::invalid)? {
        Event::Succeeded { order, amount, currency } => {
            let amount = amount.parse().map_err(ApiError::Invalid)?;
            check_currency(&currency)?;
            storefront
                .settle_payment(Payment { order_id: order, amount, currency }, None, None)
                .await?;
        }
        Event::Refunded { order, amount, currency } => {
            let amount = amount.map(|text| text.parse()).transpose().map_err(ApiError::Invalid)?;
            currency.as_deref().map(check_currency).transpose()?;
            let order_id = order.clone();
            storefront.database.transact(move |store| store.revoke_lost_order(&order_id)).await?;
            storefront
                .database
                .transact(move |store| store.refund_payment(&order, amount, currency.as_deref()))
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
