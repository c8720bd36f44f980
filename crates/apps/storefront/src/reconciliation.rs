//! Keeps the orders equal to Stripe's records, whichever events were lost or repeated.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::TitleId;
use blindcast_listing::Amount;

use crate::{
    error::{ApiError, ApiResult},
    payments::record_session,
    state::Storefront,
    store::{Order, Store, get_paid_order_id},
    stripe::{Checkout, OrderEvent, SessionState, Stripe, StripeRefund},
};

/// Seconds by which consecutive lists overlap, which covers the difference to Stripe's clock.
const LIST_OVERLAP_S: u64 = 3600;

/// Seconds after its creation within which Stripe can report that a refund has failed.
const REFUND_FAILURE_PERIOD_S: u64 = 30 * 24 * 3600;

enum Lookup {
    Known {
        is_paid: bool,
    },
    Recreated,
    /// The session is another storefront's.
    Foreign,
    /// The database lacks the order and its revision, and cannot record a payment for them.
    Unfulfillable,
}

impl Storefront {
    pub(crate) async fn apply_stripe_event(
        &self,
        stripe: &Stripe,
        event: OrderEvent,
    ) -> ApiResult<()> {
        match event {
            OrderEvent::Checkout(checkout) => self.apply_checkout(stripe, *checkout, None).await,
            OrderEvent::Refunds { payment_intent, order_id } => {
                let intent = payment_intent.clone();
                let find_order = self.database.transact(move |store| match &order_id {
                    Some(id) => Ok(store.find_order(id)?.map(|_| id.clone())),
                    None => store.find_stripe_order(&intent),
                });
                if let Some(order_id) = find_order.await? {
                    return self.update_refunds(stripe, order_id, &payment_intent).await.map(drop);
                }
                // A restore may have lost the order, whose terms the session has.
                match stripe.find_checkout(&payment_intent).await? {
                    Some(checkout) if checkout.origin.is_some() => {
                        self.apply_checkout(stripe, checkout, None).await
                    }
                    _ => Ok(()),
                }
            }
        }
    }

    /// Brings an order to the state of its session, and recreates it if a restore has lost it.
    /// See [`Store::settle_payment`] for `recovery_id`.
    pub(crate) async fn apply_checkout(
        &self,
        stripe: &Stripe,
        checkout: Checkout,
        recovery_id: Option<u64>,
    ) -> ApiResult<()> {
        let Checkout { session_id, payment, state, is_test, origin, .. } = checkout.clone();
        let find_order = self.database.transact(move |store| {
            let order_id = &payment.order_id;
            if state == SessionState::Abandoned {
                return store.cancel_order(order_id).map(|()| Lookup::Known { is_paid: false });
            }
            let lookup = match (store.find_order(order_id)?, &origin) {
                (Some(order), _) => Lookup::Known { is_paid: order.paid_at.is_some() },
                (None, None) if matches!(state, SessionState::Paid { .. }) => {
                    return Err(ApiError::NotFound("order"));
                }
                (None, Some((key, terms)))
                    if *key == store.signing_key.get_public_key().to_string() =>
                {
                    let mut is_recorded = store.recreate_order(terms, &payment)?;
                    if !is_recorded && let SessionState::Paid { payment_intent } = &state {
                        is_recorded =
                            store.record_unfulfillable_payment(terms, &payment, payment_intent)?;
                    }
                    if !is_recorded {
                        if matches!(state, SessionState::Paid { .. }) {
                            store.revoke_unrecorded_rental(terms.offer.title_id, order_id)?;
                        }
                        return Ok(Lookup::Unfulfillable);
                    }
                    tracing::warn!(order_id, "recreated an order from Stripe's record");
                    Lookup::Recreated
                }
                (None, _) => return Ok(Lookup::Foreign),
            };
            record_session(store, order_id, &session_id, is_test).map(|()| lookup)
        });
        let lookup = find_order.await?;
        let SessionState::Paid { payment_intent } = &checkout.state else { return Ok(()) };
        let payment = checkout.payment.clone();
        match lookup {
            Lookup::Foreign => Ok(()),
            Lookup::Unfulfillable => {
                refund_unknown_payment(stripe, payment_intent, payment.amount).await
            }
            Lookup::Known { is_paid: true } if checkout.changed_at.is_none() => Ok(()),
            Lookup::Known { .. } | Lookup::Recreated => {
                // The refund's event may have arrived while the database lacked the order.
                if matches!(lookup, Lookup::Recreated) || checkout.changed_at.is_none() {
                    self.update_refunds(stripe, payment.order_id.clone(), payment_intent).await?;
                }
                // A restore may have lost the refund that has released this order's credit.
                if checkout.origin.as_ref().is_some_and(|(_, terms)| terms.credit.amount.0 > 0) {
                    let order_id = payment.order_id.clone();
                    let list_orders = move |store: &Store| store.list_competing_orders(&order_id);
                    for (order_id, intent) in self.database.transact(list_orders).await? {
                        self.update_refunds(stripe, order_id, &intent).await?;
                    }
                }
                let changed_at = match checkout.changed_at {
                    None => self.estimate_payment_time(stripe, &checkout.session_id).await?,
                    time_s => time_s,
                };
                self.settle_payment(payment, Some(Checkout { changed_at, ..checkout }), recovery_id)
                    .await
            }
        }
    }

    /// Returns the time of a payment without an event, which decides its month and its shares. A bank
    /// debit succeeds days after its submission, at the time of the event that Stripe lists.
    ///
    /// Any other payment gets the earliest possible time, so that its late event does not move it: that
    /// of its submission, but not before the last reconciliation, which would have found it.
    async fn estimate_payment_time(
        &self,
        stripe: &Stripe,
        session_id: &str,
    ) -> ApiResult<Option<u64>> {
        let submitted_at = stripe.fetch_submission_time(session_id).await?;
        let reconciled_at =
            self.database.transact(|store| store.find_reconciliation_time()).await?;
        let Some(earliest_s) =
            submitted_at.zip(reconciled_at).map(|(first, second)| first.max(second))
        else {
            return Ok(None);
        };
        Ok(stripe.fetch_success_time(session_id, earliest_s).await?.or(Some(earliest_s)))
    }

    /// Stores the refunds that Stripe has made for a payment, and returns them.
    async fn update_refunds(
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
            let id = order_id.clone();
            // A list that has been stored meanwhile may be newer than this one.
            let record_list = self.database.transact(move |store| {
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
        for (order_id, payment_intent) in
            self.database.transact(move |store| store.list_automatic_refunds(is_test)).await?
        {
            result = result.and(self.send_refund(stripe, order_id, &payment_intent).await);
        }
        self.lock_status().refund_error =
            result.as_ref().err().map(|error| format!("A refund is due. {error}"));
        result
    }

    async fn send_refund(&self, stripe: &Stripe, order_id: String, intent: &str) -> ApiResult<()> {
        let refunds = self.update_refunds(stripe, order_id.clone(), intent).await?;
        if refunds.iter().any(StripeRefund::is_pending) {
            return Ok(());
        }
        let id = order_id.clone();
        // The rental ends first, so that its title's return cannot cancel a requested refund.
        let start_refund = self.database.transact(move |store| {
            store
                .is_refund_sendable(&id)?
                .then(|| store.end_order_rental(&id).and_then(|()| store.find_share_remainder(&id)))
                .transpose()
        });
        if let Some(share) = start_refund.await? {
            let attempts =
                refunds.iter().filter(|refund| refund.find_share_id() == Some(&order_id));
            match share {
                Some(share) => stripe.refund_share(intent, &share, attempts.count()).await?,
                None => stripe.refund_payment(intent).await?,
            }
            self.update_refunds(stripe, order_id, intent).await?;
        }
        Ok(())
    }

    /// Applies each of `checkouts`, which come with their titles, and ends the `recoveries` of seats
    /// whose sessions have all been applied.
    async fn replay_checkouts(
        &self,
        stripe: &Stripe,
        mut checkouts: Vec<(Option<TitleId>, Checkout)>,
        recoveries: BTreeMap<TitleId, u64>,
        mut failed_ids: BTreeSet<TitleId>,
        start_s: u64,
    ) -> ApiResult<()> {
        if !recoveries.is_empty() {
            // Abandoned sessions release their seats first. An acknowledged payment has had a seat
            // unless it has a marker, and the other payments get those that remain.
            let late_ids = stripe.list_unacknowledged_sessions(start_s).await?;
            let ranks = BTreeMap::from_iter(late_ids.into_iter().zip(0..));
            checkouts.sort_by_key(|(title_id, checkout)| {
                let is_ticket = title_id.is_some_and(|id| recoveries.contains_key(&id));
                let is_paid = matches!(checkout.state, SessionState::Paid { .. });
                (!is_ticket, is_ticket.then(|| (is_paid, ranks.get(&checkout.session_id))))
            });
        }
        let mut result = Ok(());
        for (title_id, checkout) in checkouts {
            let recovery_id = title_id.and_then(|id| recoveries.get(&id).copied());
            // A later payment could take the seat of the one that has failed.
            if recovery_id.is_some() && title_id.is_some_and(|id| failed_ids.contains(&id)) {
                continue;
            }
            let order_id = checkout.payment.order_id.clone();
            match self.apply_checkout(stripe, checkout, recovery_id).await {
                Ok(()) => {}
                Err(ApiError::NotFound(_)) => tracing::error!(
                    order_id,
                    "Stripe lists a payment with an unknown order and no terms: refund it by hand"
                ),
                error => {
                    failed_ids.extend(title_id);
                    result = result.and(error);
                }
            }
        }
        let mut recovered = recoveries;
        recovered.retain(|id, _| !failed_ids.contains(id));
        result.and(self.database.transact(move |store| store.end_seat_recoveries(&recovered)).await)
    }

    /// Returns the session of an unpaid order, unless the API key cannot see it.
    async fn fetch_order_checkout(
        &self,
        stripe: &Stripe,
        order: Order,
    ) -> ApiResult<Option<Checkout>> {
        match order.session_id.as_deref() {
            Some(id) if order.is_test == stripe.is_test => match stripe.fetch_checkout(id).await {
                // The order stays listed, so the key of its account can still settle it.
                Err(ApiError::ProviderObjectMissing(_)) => {
                    tracing::error!(
                        order_id = order.payment.order_id,
                        session_id = id,
                        "the Stripe account lacks the session of an unpaid order: \
                         look for a payment in the account that created it"
                    );
                    Ok(None)
                }
                checkout => checkout.map(Some),
            },
            _ if order.is_test => self.cancel_payment(order).await.map(|()| None),
            _ => Ok(None),
        }
    }

    /// Applies what has happened at Stripe since the last reconciliation, which includes the
    /// failures of older refunds.
    pub(crate) async fn reconcile_payments(&self) -> ApiResult<()> {
        let database = &self.database;
        let recoveries = database.read_rows(|store| store.list_seat_recoveries()).await?;
        let Some(stripe) = &self.stripe else {
            // After a change to another provider, neither statements nor seats wait for Stripe.
            if self.checkout_url.is_some() {
                database.transact(|store| store.set_reconciliation_time(None)).await?;
            }
            return database.transact(move |store| store.end_seat_recoveries(&recoveries)).await;
        };
        let end_s = database.transact(|store| Ok(store.now_s)).await?;
        let (mut result, mut checkouts, mut failed_ids) = (Ok(()), Vec::new(), BTreeSet::new());
        for order in database.transact(|store| store.list_stripe_orders()).await? {
            let title_id = order.offer.title_id;
            match self.fetch_order_checkout(stripe, order).await {
                Ok(checkout) => {
                    checkouts.extend(checkout.map(|checkout| (Some(title_id), checkout)))
                }
                Err(error) => {
                    failed_ids.insert(title_id);
                    result = result.and(Err(error));
                }
            }
        }
        let start_s = database.transact(|store| store.get_reconciliation_time()).await?;
        let start_s = start_s.saturating_sub(LIST_OVERLAP_S);
        match stripe.list_checkouts(start_s).await {
            Ok(listed) => checkouts.extend(listed.into_iter().map(|checkout| {
                (checkout.origin.as_ref().map(|(_, terms)| terms.offer.title_id), checkout)
            })),
            Err(error) => {
                failed_ids.extend(recoveries.keys());
                result = result.and(Err(error));
            }
        }
        result = result
            .and(self.replay_checkouts(stripe, checkouts, recoveries, failed_ids, start_s).await);
        let list_start = start_s.saturating_sub(REFUND_FAILURE_PERIOD_S).to_string();
        for refund in stripe.list_refunds(("created[gte]", &list_start)).await? {
            let is_known = refund.created < start_s && refund.to_refund().is_some();
            if let (Some(payment_intent), false) = (refund.payment_intent, is_known) {
                let event = OrderEvent::Refunds { payment_intent, order_id: None };
                result = result.and(self.apply_stripe_event(stripe, event).await);
            }
        }
        result?;
        // A key of test mode lists nothing of live mode.
        if stripe.is_test {
            return Ok(());
        }
        database.transact(move |store| store.set_reconciliation_time(Some(end_s))).await
    }
}

/// No row records this refund, so the call fails, and is repeated, until Stripe has made it.
async fn refund_unknown_payment(
    stripe: &Stripe,
    payment_intent: &str,
    amount: Amount,
) -> ApiResult<()> {
    let is_refunded = |refunds: &[StripeRefund]| {
        let amounts = refunds.iter().filter_map(|refund| Some(refund.to_refund()?.amount.0));
        amounts.sum::<u64>() >= amount.0
    };
    let list_refunds = || stripe.list_refunds(("payment_intent", payment_intent));
    let mut refunds = list_refunds().await?;
    if !is_refunded(&refunds) && !refunds.iter().any(StripeRefund::is_pending) {
        tracing::warn!(payment_intent, "refunding a payment for a revision that is not published");
        stripe.refund_payment(payment_intent).await?;
        refunds = list_refunds().await?;
    }
    if is_refunded(&refunds) {
        return Ok(());
    }
    Err(ApiError::Provider(format!("the refund of {payment_intent} is pending")))
}
