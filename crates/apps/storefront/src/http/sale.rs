//! Claims and checkouts of offers and passes.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State, rejection::JsonRejection},
    http::HeaderMap,
    response::{IntoResponse, Redirect, Response},
};
use axum_extra::extract::CookieJar;
use blindcast_format::TitleId;
use blindcast_listing::OfferId;
use futures_util::future::try_join_all;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    extract::{SharedState, parse_id},
    passes::parse_pass_id,
    session::{
        ClientAddress, identify_buyer, identify_viewer, is_from_browser, is_from_other_origin,
    },
};
use crate::{
    cluster::CHECK_VALIDITY,
    error::{ApiError, ApiResult, Conflict},
    language::Texts,
    state::Storefront,
    store::{OrderTerms, Payment, Store, ViewerId},
};

/// What the routes below `/api/offers/` sell. A pass's text form is `pass:ID`.
#[derive(Clone)]
enum Product {
    Offer(OfferId),
    Pass(String),
}

impl Product {
    fn from_text(text: &str) -> ApiResult<Self> {
        match text.strip_prefix("pass:") {
            Some(id) => parse_pass_id(id).map(Self::Pass),
            None => parse_id(text, "offer").map(Self::Offer),
        }
    }

    fn get_page_url(&self) -> String {
        match self {
            Self::Offer(offer) => format!("/?title={}", offer.title_id),
            Self::Pass(id) => format!("/?pass={id}"),
        }
    }

    async fn is_free(&self, storefront: &Storefront) -> ApiResult<bool> {
        let Self::Offer(offer) = self.clone() else { return Ok(false) };
        let read = storefront.database.read_rows(move |store| {
            let listing = store.get_title(offer.title_id)?.listing;
            Ok(listing.find_offer(&offer.scope).is_none_or(|offer| offer.price.is_none()))
        });
        read.await
    }

    /// Records an answer of the routers about each film that is at most `max_age` old, and returns the films.
    async fn check_titles(
        &self,
        storefront: &Storefront,
        max_age: Duration,
    ) -> ApiResult<Vec<TitleId>> {
        let title_ids = self.list_titles(storefront).await?;
        try_join_all(title_ids.iter().map(|id| storefront.check_title(*id, max_age))).await?;
        Ok(title_ids)
    }

    async fn list_titles(&self, storefront: &Storefront) -> ApiResult<Vec<TitleId>> {
        match self.clone() {
            Self::Offer(offer) => Ok(vec![offer.title_id]),
            Self::Pass(id) => {
                let films = storefront.database.read_rows(move |store| store.list_pass_films(&id));
                Ok(films.await?.iter().map(|film| film.title_id).collect())
            }
        }
    }
}

/// A viewer's request for a product.
struct SaleRequest {
    viewer: ViewerId,
    address: IpAddr,
    product: Product,
    /// The `terms` of the offer that the viewer saw.
    terms: Option<String>,
}

impl SaleRequest {
    /// Runs `sell` after the checks that need more than the database: the viewer's country and terms,
    /// and the routers' answers about `title_ids`, which are from [`Product::check_titles`].
    async fn run_sale<T: Send + 'static>(
        self,
        storefront: &Arc<Storefront>,
        title_ids: Vec<TitleId>,
        mut sell: impl FnMut(&Store, &Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let state = storefront.clone();
        let sale = storefront.database.transact(move |store| {
            if let Product::Offer(offer) = &self.product {
                store.prefetch_checkout(self.viewer, offer.title_id)?;
            }
            for id in &title_ids {
                let title = match (state.get_available_title(store, *id), &self.product) {
                    (Err(ApiError::Withdrawn(_)), Product::Pass(_)) => {
                        Err(Conflict::NotOnSale.into())
                    }
                    (result, _) => result,
                }?;
                state.check_territory(&title.listing, self.address)?;
                if let Product::Offer(offer) = &self.product {
                    store.check_terms(self.viewer, &title, &offer.scope, self.terms.as_deref())?;
                }
            }
            sell(store, &self)
        });
        sale.await
    }

    /// Returns the order with its description for the payment page.
    fn start_order(
        &self,
        store: &Store,
        texts: &Texts,
    ) -> ApiResult<(Payment, OrderTerms, String)> {
        let ((payment, terms), name, label) = match &self.product {
            Product::Pass(id) => {
                let order = store.start_pass_order(self.viewer, id)?;
                (order, store.get_pass(id)?.terms.collection, texts.pass.into())
            }
            Product::Offer(offer) => {
                let title = store.get_title(offer.title_id)?;
                let label = match title.showing.is_some() && offer.scope.is_playable() {
                    true => texts.ticket.into(),
                    false => texts.create_label(
                        &offer.scope,
                        &store.get_revision(title.revision_id)?.metadata,
                    ),
                };
                (store.start_order(self.viewer, offer, self.address)?, title.listing.name, label)
            }
        };
        Ok((payment, terms, format!("{name} ({label})")))
    }
}

#[derive(Deserialize)]
pub(super) struct Claim {
    voucher: Option<String>,
    /// The `terms` of the offer that the viewer saw.
    terms: Option<String>,
}

/// Requires a JSON body, which a form on another site cannot send.
pub(super) async fn claim_offer(
    State(storefront): SharedState,
    Path(offer): Path<String>,
    ClientAddress(address): ClientAddress,
    headers: HeaderMap,
    claim: Result<Json<Claim>, JsonRejection>,
) -> ApiResult<(CookieJar, Json<Value>)> {
    let Json(Claim { voucher, terms }) = claim.map_err(ApiError::invalid)?;
    let (product, (viewer, jar)) =
        (Product::from_text(&offer)?, identify_buyer(&storefront, &headers)?);
    // A voucher or a credit is spent only on a current answer.
    let max_age = if product.is_free(&storefront).await? { CHECK_VALIDITY } else { Duration::ZERO };
    let has_voucher = voucher.is_some();
    // A proxy that reports no address stands for all viewers.
    let client_address = Some(address).filter(|each| !storefront.trusted_proxies.contains(each));
    let claim = move |store: &Store, request: &SaleRequest| match (&request.product, &voucher) {
        (Product::Offer(offer), code) => {
            store.claim_offer(viewer, offer, code.as_deref())?;
            client_address.map_or(Ok(()), |address| store.count_free_seat(viewer, offer, address))
        }
        (Product::Pass(id), Some(code)) => store.redeem_pass_voucher(viewer, id, code),
        (Product::Pass(_), None) => Err(ApiError::PaymentRequired),
    };
    let title_ids = product.check_titles(&storefront, max_age).await?;
    let marked_id = title_ids.first().copied().filter(|_| has_voucher);
    SaleRequest { viewer, address, product, terms }.run_sale(&storefront, title_ids, claim).await?;
    if let Some(id) = marked_id {
        let markers =
            storefront.database.read_rows(move |store| store.list_voucher_markers(viewer, id));
        tokio::join!(storefront.send_sale_markers(id), storefront.send_markers(markers));
    }
    Ok((jar, Json(json!({}))))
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
    if is_from_other_origin(&storefront, &headers) {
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
    let page_url = product.get_page_url();
    let title_ids = product.check_titles(storefront, Duration::ZERO).await?;
    // All viewers share the rate limit of the Stripe account.
    let _slot = match storefront.stripe {
        Some(_) => storefront.checkout_queues.acquire_slot().await?,
        None => None,
    };
    let request = SaleRequest { viewer, address, product, terms };
    let texts = Texts::from_headers(headers);
    let order =
        request.run_sale(storefront, title_ids, move |store, sale| sale.start_order(store, texts));
    let (payment, terms, description) = order.await?;
    let remainder = payment.amount;
    let url = match storefront.create_payment_page(payment, &terms, &description).await {
        // The minimum depends on the account's own currency and on the exchange rate.
        Err(ApiError::AmountTooSmall(_)) if terms.credit.amount.0 > 0 => {
            let waive = move |store: &Store| store.waive_remainder(viewer, &terms.offer, remainder);
            storefront.database.transact(waive).await.map(|()| page_url)?
        }
        result => result?,
    };
    Ok((jar, Redirect::to(&url)))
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
