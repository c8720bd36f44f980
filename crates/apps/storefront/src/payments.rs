//! Payments through the configured provider.

use std::time::Duration;

use crate::{
    error::{ApiError, ApiResult, Conflict},
    state::Storefront,
    store::{Order, OrderTerms, Payment, Store},
    stripe::SessionState,
};

pub(crate) enum PaymentSource {
    Stripe {
        payment_intent: String,
        paid_at: Option<u64>,
    },
    /// The event of another provider, with that provider's ID of the payment.
    Event(Option<String>),
}

impl Storefront {
    pub(crate) fn accepts_payments(&self) -> bool {
        self.stripe.is_some() || self.checkout_url.is_some()
    }

    /// Returns the URL of the page on which the viewer pays for a new order.
    pub(crate) async fn create_payment_page(
        &self,
        payment: Payment,
        terms: &OrderTerms,
        description: &str,
    ) -> ApiResult<String> {
        let Some(stripe) = &self.stripe else {
            let mut url = self.checkout_url.clone().ok_or(ApiError::NotFound("payment page"))?;
            url.query_pairs_mut().extend_pairs([
                ("order", &*payment.order_id),
                ("amount", &payment.amount.format_number(&payment.currency)),
                ("currency", &payment.currency),
                ("description", description),
            ]);
            return Ok(url.into());
        };
        let key = self.database.get_public_key().await?;
        let result = stripe.create_session(&payment, terms, key, description).await;
        let session_id = result.as_ref().ok().map(|session| session.id.clone());
        let is_test = stripe.is_test;
        let record_result = self.database.transact(move |store| match &session_id {
            Some(id) => record_session(store, &payment.order_id, id, is_test),
            None => store.cancel_order(&payment.order_id),
        });
        record_result.await?;
        result?.url.ok_or_else(|| ApiError::Provider("the session has no URL".into()))
    }

    /// Ends the wait for a payment, unless the provider knows that the viewer has made it.
    pub(crate) async fn cancel_payment(&self, order: Order) -> ApiResult<()> {
        if let (Some(stripe), Some(session_id)) = (&self.stripe, &order.session_id)
            && (stripe.is_test || !order.is_test)
        {
            let checkout = match stripe.fetch_checkout(session_id).await {
                // A key of test mode sees no session of live mode.
                Err(ApiError::ProviderObjectMissing(_)) if order.is_test == stripe.is_test => {
                    let id = order.payment.order_id;
                    return self
                        .database
                        .transact(move |store| store.cancel_unverified_order(&id))
                        .await;
                }
                Ok(checkout) if checkout.state == SessionState::Open => {
                    stripe.expire_session(session_id).await?
                }
                checkout => checkout?,
            };
            if checkout.state != SessionState::Abandoned {
                self.apply_checkout(stripe, checkout, None).await?;
                return Err(Conflict::PaymentSubmitted.into());
            }
        }
        self.database.transact(move |store| store.cancel_order(&order.payment.order_id)).await
    }

    /// Asks the routers first, so that a payment for a deleted title starts no rental.
    /// See [`Store::settle_payment`] for `recovery_id`.
    pub(crate) async fn settle_payment(
        &self,
        payment: Payment,
        source: PaymentSource,
        recovery_id: Option<u64>,
    ) -> ApiResult<()> {
        let order_id = payment.order_id.clone();
        let title_ids =
            self.database.read_rows(move |store| store.list_settlement_titles(&order_id));
        for title_id in title_ids.await? {
            self.check_title(title_id, Duration::ZERO).await?;
        }
        let settle_order = self.database.transact(move |store| match &source {
            PaymentSource::Stripe { payment_intent, paid_at } => {
                store.set_provider_ids(&payment.order_id, None, Some(payment_intent))?;
                store.date_replayed_payment(&payment.order_id, paid_at.unwrap_or(store.now_s))?;
                let is_first = store.get_order(&payment.order_id)?.paid_at.is_none();
                let marker = store.settle_payment(&payment, recovery_id)?;
                paid_at.iter().try_for_each(|time_s| {
                    store.set_payment_time(&payment.order_id, *time_s, is_first)
                })?;
                Ok(marker)
            }
            // Only Stripe's payments take seats in a replay.
            PaymentSource::Event(Some(id)) => {
                store.settle_named_payment(&payment, id, recovery_id).map(|()| None)
            }
            PaymentSource::Event(None) => store.settle_payment(&payment, recovery_id).map(|_| None),
        });
        let Some((title_id, marker)) = settle_order.await? else { return Ok(()) };
        match self.send_revocation(title_id, marker).await {
            // A title that the routers refuse sells no seat.
            Err(ApiError::Withdrawn(_)) => Ok(()),
            result => result,
        }
    }
}

pub(crate) fn record_session(
    store: &Store,
    order_id: &str,
    session_id: &str,
    is_test: bool,
) -> ApiResult<()> {
    store.set_provider_ids(order_id, Some(session_id), None)?;
    if is_test { store.mark_test_order(order_id) } else { Ok(()) }
}
