//! Payments through the configured provider.

use std::time::Duration;

use blindcast_format::TitleId;

use crate::{
    error::{ApiError, ApiResult, Conflict},
    state::Storefront,
    store::{Order, Payment},
};

impl Storefront {
    pub(crate) fn accepts_payments(&self) -> bool {
        self.stripe.is_some() || self.checkout_url.is_some()
    }

    /// Returns the URL of the page on which the viewer pays for a new order.
    pub(crate) async fn create_payment_page(
        &self,
        title_id: TitleId,
        payment: Payment,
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
        let result =
            stripe.create_session(&payment, description, &format!("title={title_id}")).await;
        let session_id = result.as_ref().ok().map(|session| session.id.clone());
        let record_result = self.database.transact(move |store| match session_id {
            Some(id) => store.set_provider_ids(&payment.order_id, Some(&id), None),
            None => store.cancel_order(&payment.order_id),
        });
        record_result.await?;
        result?.url.ok_or_else(|| ApiError::Provider("the session has no URL".into()))
    }

    /// Ends the wait for a payment, unless the provider knows that the viewer has made it.
    pub(crate) async fn cancel_payment(&self, order: Order) -> ApiResult<()> {
        if let (Some(stripe), Some(session_id)) = (&self.stripe, &order.session_id)
            && !stripe.expire_session(session_id).await?
        {
            return Err(Conflict::PaymentSubmitted.into());
        }
        self.database.transact(move |store| store.cancel_order(&order.payment.order_id)).await
    }

    /// Asks the routers first, so that a payment for a deleted title starts no rental.
    pub(crate) async fn settle_payment(
        &self,
        payment: Payment,
        payment_intent: Option<String>,
    ) -> ApiResult<()> {
        let order_id = payment.order_id.clone();
        let title_id =
            self.database.transact(move |store| store.get_order_title(&order_id)).await?;
        self.refresh_title(title_id, Duration::ZERO).await?;
        let settle_order = self.database.transact(move |store| {
            store.set_provider_ids(&payment.order_id, None, payment_intent.as_deref())?;
            store.settle_order(&payment)
        });
        settle_order.await
    }

    /// Returns through Stripe the due payments that have no running rental. Those that fail stay due.
    ///
    /// A rental that still runs is usable again if its title returns, so its refund waits for its end.
    pub(crate) async fn send_refunds(&self) -> ApiResult<()> {
        let Some(stripe) = &self.stripe else { return Ok(()) };
        let mut result = Ok(());
        for (order_id, payment_intent) in
            self.database.transact(|store| store.list_automatic_refunds()).await?
        {
            match stripe.refund_payment(&payment_intent).await {
                Ok(()) => {
                    self.database.transact(move |store| store.refund_order(&order_id)).await?
                }
                Err(error) => result = Err(error),
            }
        }
        self.lock_status().refund_error =
            result.as_ref().err().map(|error| format!("A refund is due. {error}"));
        result
    }
}
