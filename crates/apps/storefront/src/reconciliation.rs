//! Keeps the orders equal to Stripe's records, whichever events were lost or repeated.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::{Ticket, TicketClaims, TicketId, TitleId};
use blindcast_keys::{DelegatedTitle, LinkIssuer};

use crate::{
    error::{ApiError, ApiResult},
    payments::{PaymentSource, record_session},
    revision::Revision,
    state::Storefront,
    store::{HeldPayment, Order, OrderTerms, Store},
    stripe::{Checkout, OrderEvent, SessionState, Stripe},
};

/// Seconds by which consecutive lists overlap, which covers the difference to Stripe's clock.
const LIST_OVERLAP_S: u64 = 3600;

/// Seconds after its creation within which Stripe can report that a refund has failed.
const REFUND_FAILURE_PERIOD_S: u64 = 30 * 24 * 3600;

enum Lookup {
    Known {
        is_paid: bool,
    },
    /// The time is that of a payment that was held.
    Recreated(Option<u64>),
    /// The session is another storefront's.
    Foreign,
    /// The database lacks the order, and what it is for.
    Lost,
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
                self.apply_refunds(stripe, &payment_intent, order_id).await
            }
            OrderEvent::Dispute(dispute) => {
                let payment_intent = dispute.payment_intent.clone();
                self.database.transact(move |store| store.record_dispute(&dispute)).await?;
                self.apply_refunds(stripe, &payment_intent, None).await
            }
        }
    }

    async fn apply_refunds(
        &self,
        stripe: &Stripe,
        payment_intent: &str,
        order_id: Option<String>,
    ) -> ApiResult<()> {
        let intent = payment_intent.to_owned();
        let find_order = self.database.transact(move |store| match &order_id {
            Some(id) => Ok(store.find_order(id)?.map(|_| id.clone())),
            None => store.find_stripe_order(&intent),
        });
        if let Some(order_id) = find_order.await? {
            return self.update_refunds(stripe, order_id, payment_intent).await.map(drop);
        }
        // A restore may have lost the order, whose terms the session has.
        match stripe.find_checkout(payment_intent).await? {
            Some(checkout) if checkout.origin.is_some() => {
                self.apply_checkout(stripe, checkout, None).await
            }
            _ => Ok(()),
        }
    }

    /// Records the session of an order, which it recreates if a restore has lost it.
    async fn find_session_order(&self, checkout: &Checkout) -> ApiResult<Lookup> {
        let Checkout {
            session_id, payment, state, is_test, origin, created_at, changed_at, ..
        } = checkout.clone();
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
                    if !store.recreate_order(terms, &payment)? {
                        return Ok(Lookup::Lost);
                    }
                    store.mark_recreated_order(order_id, created_at.unwrap_or(store.now_s))?;
                    tracing::warn!(order_id, "recreated an order from Stripe's record");
                    Lookup::Recreated(store.release_held_payment(order_id)?)
                }
                (None, _) => return Ok(Lookup::Foreign),
            };
            // An event may repeat an earlier state.
            if changed_at.is_none() && !matches!(state, SessionState::Paid { .. }) {
                store.unmark_unpaid_order(order_id)?;
            }
            record_session(store, order_id, &session_id, is_test).map(|()| lookup)
        });
        find_order.await
    }

    /// Stores the revision of `terms` if the routers have it, and the title's present key opens it.
    async fn rebuild_revision(&self, terms: &OrderTerms) -> ApiResult<()> {
        let (title_id, root_text) = (terms.offer.title_id, terms.root.clone());
        let current = self.database.read_rows(move |store| store.find_current_revision(title_id));
        let (Some(current), Ok(root)) = (current.await?, root_text.parse()) else { return Ok(()) };
        let LinkIssuer { header, title_key, signing_key, delegation } = &current.issuer;
        let Some(delegation) = delegation.clone().filter(|_| header.get_root() != root) else {
            return Ok(());
        };
        let claims =
            TicketClaims { id: TicketId(rand::random()), root, ranges: Vec::new(), expiry_s: None };
        let ticket =
            Ticket::issue_for_rentals(signing_key, Some(delegation.clone()), claims, Vec::new());
        let Ok((_, header)) = self.open_ticket(ticket).await? else { return Ok(()) };
        let delegated = DelegatedTitle {
            header: header.get_signed().clone(),
            title_key: title_key.clone(),
            delegation,
        };
        if Revision::open(&delegated, signing_key).is_err() {
            return Ok(());
        }
        self.database
            .transact(move |store| store.rebuild_revision(title_id, &root_text, &delegated))
            .await
    }

    /// Keeps a payment until its owner has published again what it is for.
    async fn hold_payment(
        &self,
        stripe: &Stripe,
        checkout: &Checkout,
        payment_intent: &str,
    ) -> ApiResult<()> {
        let Some((_, terms)) = &checkout.origin else { return Ok(()) };
        let held = HeldPayment {
            payment: checkout.payment.clone(),
            title_id: terms.offer.title_id,
            is_pass: terms.pass_id.is_some(),
            session_id: checkout.session_id.clone(),
            payment_intent: payment_intent.into(),
            is_test: checkout.is_test,
            paid_at: checkout.changed_at.or(checkout.paid_at),
        };
        let refunds = stripe.list_refunds(("payment_intent", payment_intent)).await?;
        let refunded: u64 =
            refunds.iter().filter_map(|refund| Some(refund.to_refund()?.amount.0)).sum();
        let hold_payment = self.database.transact(move |store| {
            let disputed = store.sum_disputes(&held.payment_intent)?;
            store.hold_payment(&held, refunded + disputed.0 >= held.payment.amount.0)
        });
        hold_payment.await
    }

    /// Brings an order to the state of its session, and recreates it if a restore has lost it.
    /// See [`Store::settle_payment`] for `recovery_id`.
    pub(crate) async fn apply_checkout(
        &self,
        stripe: &Stripe,
        checkout: Checkout,
        recovery_id: Option<u64>,
    ) -> ApiResult<()> {
        let mut lookup = self.find_session_order(&checkout).await?;
        let SessionState::Paid { payment_intent } = &checkout.state else { return Ok(()) };
        if let (Lookup::Lost, Some((_, terms))) = (&lookup, &checkout.origin) {
            self.rebuild_revision(terms).await?;
            lookup = self.find_session_order(&checkout).await?;
        }
        let (is_recreated, held_time_s) = match lookup {
            Lookup::Foreign => return Ok(()),
            Lookup::Lost => return self.hold_payment(stripe, &checkout, payment_intent).await,
            Lookup::Known { is_paid: true } if checkout.changed_at.is_none() => return Ok(()),
            Lookup::Known { .. } => (false, None),
            Lookup::Recreated(time_s) => (true, time_s),
        };
        let payment = checkout.payment.clone();
        // The refund's event may have arrived while the database lacked the order.
        if is_recreated || checkout.changed_at.is_none() {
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
        let changed_at = match checkout.changed_at.or(checkout.paid_at).or(held_time_s) {
            None => self.estimate_payment_time(stripe, &checkout.session_id).await?,
            time_s => time_s,
        };
        let source =
            PaymentSource::Stripe { payment_intent: payment_intent.clone(), paid_at: changed_at };
        self.settle_payment(payment, source, recovery_id).await
    }

    /// Returns the time of a payment without an event, which decides its month and its shares.
    ///
    /// Unless Stripe lists its event, it gets the earliest possible time, so that a late event does not
    /// move it: that of its submission, but not before the last reconciliation, which would have found it.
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
        Ok(stripe.list_payment_times(earliest_s).await?.remove(session_id).or(Some(earliest_s)))
    }

    /// Dates the successes and failures of refunds since the last reconciliation.
    pub(crate) async fn replay_refund_changes(&self, stripe: &Stripe) -> ApiResult<()> {
        let start_s = self.database.read_rows(|store| store.get_reconciliation_time()).await?;
        let changes = stripe.list_refund_changes(start_s.saturating_sub(LIST_OVERLAP_S)).await?;
        let record = move |store: &Store| {
            changes.iter().try_for_each(|change| store.record_refund_change(change))
        };
        self.database.transact(record).await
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
        if self.database.read_rows(|store| store.is_recovering_payments()).await? {
            self.replay_refund_changes(stripe).await?;
            let times_s = stripe.list_payment_times(start_s).await?;
            for (_, checkout) in &mut checkouts {
                checkout.paid_at = times_s.get(&checkout.session_id).copied();
            }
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
        let (end_s, interval_id) =
            database.transact(|store| Ok((store.now_s, store.get_latest_interval_id()?))).await?;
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
        let mut refunds = stripe.list_refunds(("created[gte]", &list_start)).await?;
        refunds.retain(|refund| refund.created >= start_s || refund.to_refund().is_none());
        for intent in
            BTreeSet::from_iter(refunds.into_iter().filter_map(|refund| refund.payment_intent))
        {
            result = result.and(self.apply_refunds(stripe, &intent, None).await);
        }
        let unlisted_s = database.read_rows(|store| store.find_unlisted_dispute_time()).await?;
        for event in stripe.list_dispute_events(unlisted_s.unwrap_or(start_s)).await? {
            result = result.and(self.apply_stripe_event(stripe, event).await);
        }
        result?;
        // A key of test mode lists nothing of live mode.
        if stripe.is_test {
            return Ok(());
        }
        database.transact(move |store| store.record_reconciliation(end_s, interval_id)).await
    }
}
