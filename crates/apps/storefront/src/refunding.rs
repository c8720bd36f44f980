//! Requests the refunds that are due, and follows them at Stripe. The store decides which are due.

use crate::{
    clock::get_unix_seconds,
    error::{ApiError, ApiResult},
    state::Storefront,
    store::{HeldPayment, Store, get_paid_order_id},
    stripe::{Checkout, OrderEvent, Stripe, StripeRefund},
};

/// Seconds after a payment's second failed refund before the next. Each further failure doubles them.
const MIN_RETRY_DELAY_S: u64 = 10;
const MAX_RETRY_DELAY_S: u64 = 24 * 3600;

/// Returns whether a refund can be requested beside `refunds`. Fails during the delay after a failure.
fn can_request_refund(
    payment_intent: &str,
    refunds: &[StripeRefund],
    now_s: u64,
) -> ApiResult<bool> {
    let times_s = refunds.iter().filter(|refund| refund.has_failed()).map(|refund| refund.created);
    let (count, latest_s) = (times_s.clone().count(), times_s.max().unwrap_or(0));
    let delay_s = count.checked_sub(2).map_or(0, |exponent| MIN_RETRY_DELAY_S << exponent.min(32));
    match refunds.iter().any(StripeRefund::is_pending) {
        false if now_s.abs_diff(latest_s) < delay_s.min(MAX_RETRY_DELAY_S) => {
            Err(ApiError::Provider(format!("{count} refunds of {payment_intent} have failed")))
        }
        is_pending => Ok(!is_pending),
    }
}

impl Storefront {
    /// Stores the refunds that Stripe has made for a payment, and returns them.
    pub(crate) async fn update_refunds(
        &self,
        stripe: &Stripe,
        order_id: String,
        payment_intent: &str,
    ) -> ApiResult<Vec<StripeRefund>> {
        let order_id = get_paid_order_id(&order_id).to_owned();
        loop {
            let id = order_id.clone();
            let read_version = move |store: &Store| Ok(store.get_order(&id)?.refund_list_version);
            let version = self.database.transact(read_version.clone()).await?;
            let refunds = stripe.list_refunds(("payment_intent", payment_intent)).await?;
            let list: Vec<_> = refunds.iter().map(StripeRefund::to_listed_refund).collect();
            let (id, intent) = (order_id.clone(), payment_intent.to_owned());
            // A list that has been stored meanwhile may be newer than this one.
            let record_list = self.database.transact(move |store| {
                store.set_provider_ids(&id, None, Some(&intent))?;
                (read_version(store)? == version)
                    .then(|| store.record_refund_list(&id, &list))
                    .transpose()
            });
            if record_list.await?.is_some() {
                return Ok(refunds);
            }
        }
    }

    /// Requests the due refunds and follows the pending ones. Each is due until it has succeeded.
    pub(crate) async fn send_refunds(&self) -> ApiResult<()> {
        let Some(stripe) = &self.stripe else { return Ok(()) };
        let (is_test, mut result) = (stripe.is_test, Ok(()));
        // A refund that was pending in the backup would otherwise be booked at the present time.
        if !is_test && self.database.read_rows(|store| store.is_recovering_payments()).await? {
            result = self.replay_refund_changes(stripe).await;
        }
        for (order_id, intent) in
            self.database.transact(move |store| store.list_automatic_refunds(is_test)).await?
        {
            let attempt = self.send_refund(stripe, order_id, &intent).await;
            result = result.and(self.resolve_dispute(stripe, &intent, attempt).await);
        }
        for (held, is_due) in
            self.database.transact(move |store| store.review_held_payments(is_test)).await?
        {
            let attempt = self.retry_held_payment(stripe, &held, is_due).await;
            result = result.and(self.resolve_dispute(stripe, &held.payment_intent, attempt).await);
        }
        self.lock_status().refund_error =
            result.as_ref().err().map(|error| format!("A refund is due. {error}"));
        result
    }

    /// Records the dispute because of which Stripe has refused a refund, if that is the `result`.
    async fn resolve_dispute(
        &self,
        stripe: &Stripe,
        intent: &str,
        result: ApiResult<()>,
    ) -> ApiResult<()> {
        if result != Err(ApiError::PaymentDisputed) {
            return result;
        }
        let disputes = stripe.list_disputes(intent, get_unix_seconds()).await?;
        let result = if disputes.is_empty() { result } else { Ok(()) };
        for dispute in disputes {
            self.apply_stripe_event(stripe, OrderEvent::Dispute(dispute)).await?;
        }
        result
    }

    async fn send_refund(&self, stripe: &Stripe, order_id: String, intent: &str) -> ApiResult<()> {
        let refunds = self.update_refunds(stripe, order_id.clone(), intent).await?;
        let id = order_id.clone();
        let is_due = self.database.read_rows(move |store| store.is_refund_sendable(&id)).await?;
        if !is_due || !can_request_refund(intent, &refunds, get_unix_seconds())? {
            return Ok(());
        }
        self.check_authority().await?;
        let id = order_id.clone();
        // The rental ends first, so that its title's return cannot cancel a requested refund.
        let start_refund = self.database.transact(move |store| {
            if !store.is_refund_sendable(&id)? {
                return Ok(None);
            }
            store.end_order_rental(&id)?;
            Ok(Some((store.find_share_remainder(&id)?, store.get_order(&id)?.refund_error_count)))
        });
        match start_refund.await? {
            None => return Ok(()),
            Some((None, _)) => stripe.refund_payment(intent).await?,
            Some((Some(share), error_count)) => {
                let own = refunds.iter().filter(|refund| refund.find_share_id() == Some(&order_id));
                // A server error leaves open whether Stripe has made the refund. So the key changes
                // only when a later run has found no refund, and has got the error again.
                let result =
                    stripe.refund_share(intent, &share, own.count() as u64 + error_count / 2).await;
                if matches!(result, Err(ApiError::ProviderServer(_))) {
                    let count_error =
                        move |store: &Store| store.count_refund_error(&share.order_id, error_count);
                    self.database.transact(count_error).await?;
                }
                result?;
            }
        }
        self.update_refunds(stripe, order_id, intent).await.map(drop)
    }

    /// Tries again to serve a held payment, and otherwise refunds it if that `is_due`.
    async fn retry_held_payment(
        &self,
        stripe: &Stripe,
        held: &HeldPayment,
        is_due: bool,
    ) -> ApiResult<()> {
        let checkout =
            Checkout { paid_at: held.paid_at, ..stripe.fetch_checkout(&held.session_id).await? };
        self.apply_checkout(stripe, checkout.clone(), None).await?;
        let (id, intent) = (held.payment.order_id.clone(), &held.payment_intent);
        if !is_due || !self.database.read_rows(move |store| store.is_payment_held(&id)).await? {
            return Ok(());
        }
        let refunds = stripe.list_refunds(("payment_intent", intent)).await?;
        if can_request_refund(intent, &refunds, get_unix_seconds())? {
            self.check_authority().await?;
            stripe.refund_payment(intent).await?;
            self.apply_checkout(stripe, checkout, None).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_after_failed_refunds_doubles_up_to_a_day() {
        let refund = serde_json::json!({
            "id": "re", "created": 1000, "amount": 1, "currency": "eur", "status": "failed",
        });
        for (count, expected_s) in [(1, 0), (2, 10), (3, 20), (4, 40), (2000, MAX_RETRY_DELAY_S)] {
            let refunds: Vec<StripeRefund> =
                serde_json::from_value(vec![refund.clone(); count].into()).unwrap();
            let can_request =
                |delay_s| can_request_refund("pi", &refunds, 1000 + delay_s) == Ok(true);
            assert!(
                can_request(expected_s) && (count == 1 || !can_request(expected_s - 1)),
                "{count}"
            );
        }
    }
}
