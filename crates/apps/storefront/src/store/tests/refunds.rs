use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

#[derive(Clone, Copy, Debug)]
enum Event {
    Paid(u64),
    Refunded(Option<u64>),
}

/// Returns whether the film plays, the amounts that are due, and the gross and net earnings.
fn apply_events(events: &[Event]) -> (bool, Vec<u64>, [String; 2]) {
    let fixture = Fixture::new();
    let order = fixture.create_order("film").unwrap();
    for event in events {
        fixture.transact(|store| match *event {
            Event::Paid(sum) => {
                store.settle_order(&Payment { amount: Amount(sum), ..order.clone() })
            }
            Event::Refunded(sum) => store.refund_payment(&order.order_id, sum.map(Amount), None),
        });
    }
    let due = fixture.transact(|store| store.list_due_refunds(None));
    let totals = fixture.transact(|store| store.list_earnings(None, None))[0].totals;
    let [gross, _, net] = totals.format_amounts("EUR");
    let due = due.iter().map(|order| order.payment.amount.0).collect();
    (fixture.list_unlocked(0)[0], due, [gross, net])
}

#[test]
fn one_refund_matches_one_payment_in_every_order_of_events() {
    use Event::{Paid, Refunded};
    for (events, is_playable, due, earnings) in [
        ([Paid(1000), Paid(3500), Refunded(Some(3500))], false, &[1000][..], ["4.50", "1.00"]),
        ([Paid(1000), Paid(3500), Refunded(None)], true, &[], ["4.50", "3.50"]),
        ([Paid(1000), Paid(2000), Refunded(None)], false, &[2000], ["3.00", "2.00"]),
        ([Paid(3500), Refunded(Some(1000)), Refunded(Some(9000))], true, &[], ["3.50", "2.50"]),
        ([Paid(3500), Refunded(Some(1000)), Refunded(None)], false, &[], ["3.50", "0.00"]),
    ] {
        for indices in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let events = indices.map(|index| events[index]).repeat(2);
            let expected = (is_playable, due.to_vec(), earnings.map(String::from));
            assert_eq!(apply_events(&events), expected, "{events:?}");
        }
    }
}

#[test]
fn canceled_order_starts_no_rental_once_its_offer_is_withdrawn() {
    for is_canceled in [false, true] {
        let fixture = Fixture::new();
        let payment = fixture.create_order("film").unwrap();
        if is_canceled {
            fixture.transact(|store| store.cancel_order(&payment.order_id));
        }
        fixture.transact(|store| store.unlist_title(TITLE_ID));
        fixture.transact(|store| store.settle_order(&payment));
        assert_eq!(fixture.list_unlocked(0)[0], !is_canceled);
        assert_eq!(fixture.list_refund_reasons().len(), usize::from(is_canceled));
    }
}

#[test]
fn stripe_refund_that_fails_after_its_success_is_due() {
    let fixture = Fixture::new();
    let Payment { order_id, amount, .. } = fixture.pay_offer("film");
    for refunds in [vec![Refund { created_at: 0, amount }], Vec::new()] {
        fixture
            .transact(|store| store.set_stripe_refunds(&order_id, refunds.clone(), false, false));
    }
    assert_eq!(fixture.list_refund_reasons(), ["failed refund"]);
}

#[test]
fn statement_of_an_ended_month_waits_for_a_reconciliation() {
    let (fixture, end_s) = (Fixture::new(), 31 * 86_400);
    for (reconciled_s, now_s, is_available) in [
        (None, end_s, true),
        (Some(end_s - 2), end_s - 1, true),
        (Some(end_s - 1), end_s, false),
        (Some(end_s), end_s, true),
    ] {
        fixture.transact(|store| store.set_reconciliation_time(reconciled_s));
        let list_rows = |store: &Store| crate::statement::list_rows(store, "1970-01", None);
        assert_eq!(fixture.database.transact_at(now_s, list_rows).is_ok(), is_available);
    }
}

#[test]
fn only_succeeded_refunds_count_and_no_change_of_state_alters_an_ended_month() {
    use RefundState::{Failed, Pending, Succeeded};
    for seed in 0..16 {
        let (fixture, mut rng) = (Fixture::new(), StdRng::seed_from_u64(seed));
        let order_id = fixture.pay_offer("film").order_id;
        let sum_earnings = |month: Option<&str>| {
            let mut totals = Totals::default();
            let rows = fixture.transact(|store| store.list_earnings(None, month));
            rows.iter().for_each(|row| totals.add_totals(row.totals));
            totals.format_amounts("EUR")
        };
        let (mut list, mut statements) = (Vec::<ListedRefund>::new(), Vec::new());
        for month_index in 0..8 {
            let now_s = month_index * 31 * 86_400;
            for _ in 0..3 {
                let state = [Pending, Succeeded, Failed][rng.random_range(0..3)];
                let index = rng.random_range(0..=list.len());
                match list.get_mut(index) {
                    Some(listed) if listed.state == Failed => {}
                    Some(listed) => listed.state = state,
                    None => {
                        let refund = Refund { created_at: now_s, amount: Amount(100) };
                        list.push(ListedRefund {
                            id: index.to_string(),
                            refund,
                            state,
                            share_id: None,
                        });
                    }
                }
                let record = |store: &Store| store.record_refund_list(&order_id, &list);
                fixture.database.transact_at(now_s, record).unwrap();
                let count = list.iter().filter(|listed| listed.state == Succeeded).count();
                let expected = Amount(100 * count as u64).format_number("EUR");
                assert_eq!(sum_earnings(None)[1], expected, "seed {seed}: {list:?}");
            }
            let month = format!("1970-{:02}", month_index + 1);
            statements.push((sum_earnings(Some(&month)), month));
            for (expected, month) in &statements {
                assert_eq!(sum_earnings(Some(month)), *expected, "seed {seed}, {month}");
            }
        }
    }
}

#[test]
fn every_reconciliation_finds_the_failure_of_an_old_refund() {
    use std::{
        collections::BTreeMap,
        sync::{Arc, Mutex},
    };

    use axum::{Json, extract::Query, routing::get};
    use serde_json::json;

    let fixture = Fixture::new();
    let Payment { order_id, amount, .. } = fixture.pay_offer("film");
    let created_at = crate::clock::get_unix_seconds() - 10 * 86_400;
    fixture.transact(|store| {
        store.set_provider_ids(&order_id, Some("cs"), Some("pi"))?;
        store.set_stripe_refunds(&order_id, vec![Refund { created_at, amount }], false, false)
    });
    let refund_status = Arc::new(Mutex::new(""));
    let listed_status = refund_status.clone();
    let list_refunds = async move |Query(query): Query<BTreeMap<String, String>>| {
        let refund = json!({
            "id": "re", "payment_intent": "pi", "created": created_at, "amount": 350,
            "currency": "eur", "status": *listed_status.lock().unwrap(),
        });
        let start_s: u64 = query.get("created[gte]").map_or(0, |text| text.parse().unwrap());
        let data = Vec::from_iter((created_at >= start_s).then_some(refund));
        Json(json!({ "data": data, "has_more": false }))
    };
    let routes = (axum::Router::new().route("/v1/refunds", get(list_refunds)))
        .fallback(async || Json(json!({ "data": [], "has_more": false })));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let storefront =
        create_storefront(fixture.database.clone(), start_stripe_mock(&runtime, routes));
    for (status, expected) in [("succeeded", &[][..]), ("failed", &["failed refund"])] {
        *refund_status.lock().unwrap() = status;
        runtime.block_on(storefront.reconcile_payments()).unwrap();
        assert_eq!(fixture.list_refund_reasons(), expected);
    }
}

pub(super) fn start_stripe_mock(
    runtime: &tokio::runtime::Runtime,
    routes: axum::Router,
) -> reqwest::Url {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    runtime.spawn(axum::serve(listener, routes).into_future());
    url
}

pub(super) fn create_storefront(database: Database, url: reqwest::Url) -> crate::state::Storefront {
    let stripe =
        crate::stripe::Stripe::new(url.clone(), "sk_live_mock", &format!("whsec_{:032}", 0), url);
    crate::state::Storefront {
        database,
        instance: InstanceId::generate(),
        client_config: Default::default(),
        router_session: Default::default(),
        public_url: None,
        trusted_proxies: Vec::new(),
        check_queues: ClientQueues::new(128),
        checkout_queues: ClientQueues::new(1),
        owner_limits: Default::default(),
        screener_openings: Default::default(),
        releases: Default::default(),
        popular_titles: Default::default(),
        grace: None,
        checkout_url: None,
        webhook_secret: None,
        stripe: Some(stripe.unwrap()),
        mailer: None,
        countries: None,
        site: Default::default(),
        status: Default::default(),
        authority: crate::authority::Authority::create_acting(),
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn instances_request_each_refund_once_even_if_one_dies_before_stripe_answers() {
    use std::{
        collections::BTreeMap,
        sync::{Arc, Mutex},
    };

    use axum::{Form, Json, extract::Query, routing::get};
    use serde_json::json;

    use crate::maintenance::send_refunds;

    let fixture = Fixture::create_empty(Some(TestSchema::require())).publish_first_revision();
    let intents = Vec::from_iter((0..6).map(|index| format!("pi_{index}")));
    for (intent, index) in intents.iter().zip(10..) {
        fixture.transact(|store| {
            let payment = store.create_order(ViewerId([index; 32]), &parse_offer("film"))?;
            store.set_provider_ids(&payment.order_id, Some("cs"), Some(intent))?;
            store.settle_order(&payment)
        });
    }
    fixture.record_check(0, Some(true));
    // Unlike Stripe, the mock accepts a second refund.
    let (requests, received) =
        (Arc::new(Mutex::new(Vec::<String>::new())), Arc::new(tokio::sync::Notify::new()));
    let describe_refund = |intent: &String| json!({ "id": intent, "payment_intent": intent, "created": 1, "amount": 350, "currency": "eur", "status": "succeeded" });
    let (listed, created, notifier) = (requests.clone(), requests.clone(), received.clone());
    let list_refunds = async move |Query(query): Query<BTreeMap<String, String>>| {
        let requests = listed.lock().unwrap();
        let data = requests
            .iter()
            .filter(|intent| **intent == query["payment_intent"])
            .map(describe_refund);
        Json(json!({ "data": Vec::from_iter(data), "has_more": false }))
    };
    let create_refund = async move |Form(form): Form<BTreeMap<String, String>>| {
        tokio::time::sleep(Duration::from_millis(50)).await;
        created.lock().unwrap().push(form["payment_intent"].clone());
        notifier.notify_one();
        tokio::time::sleep(Duration::from_millis(50)).await;
        Json(describe_refund(&form["payment_intent"]))
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let url = start_stripe_mock(
        &runtime,
        axum::Router::new().route("/v1/refunds", get(list_refunds).post(create_refund)),
    );
    let [dying, others @ ..] =
        ["0", "1", "2"].map(|name| create_storefront(fixture.open_instance(name), url.clone()));
    runtime.block_on(async {
        tokio::select! {
            result = send_refunds(&dying) => panic!("the job has ended with {result:?}"),
            () = received.notified() => {}
        }
    });
    // The dead instance's lease runs out.
    assert_eq!(
        fixture
            .transact(|store| store.execute("UPDATE leases SET renewed_at = renewed_at - 14", ())),
        1
    );
    let results = runtime.block_on(futures_util::future::join_all(others.iter().map(send_refunds)));
    let mut actual = requests.lock().unwrap().clone();
    actual.sort();
    assert_eq!(
        (results, actual, fixture.list_refund_reasons()),
        (vec![Ok(()), Ok(())], intents, vec![])
    );
}

impl Fixture {
    /// The newest is first.
    fn list_monthly_nets(&self) -> Vec<String> {
        let rows = self.transact(|store| store.list_earnings(None, None));
        rows.iter().map(|row| row.totals.format_amounts("EUR")[2].clone()).collect()
    }

    fn get_net_amount(&self) -> String {
        let mut totals = Totals::default();
        self.transact(|store| store.list_earnings(None, None))
            .iter()
            .for_each(|row| totals.add_totals(row.totals));
        totals.format_amounts("EUR")[2].clone()
    }
}

#[test]
fn dispute_leaves_the_earnings_until_it_is_won_and_makes_no_refund_due() {
    let fixture = Fixture::new();
    let Payment { order_id, amount, .. } = fixture.pay_offer("film");
    // The event of the withdrawal is repeated after that of the win.
    for (is_won, expected) in [(false, "0.00"), (false, "0.00"), (true, "3.50"), (false, "3.50")] {
        let dispute =
            Dispute { id: "dp".into(), payment_intent: "pi".into(), amount, changed_at: 0, is_won };
        fixture.transact(|store| {
            store.set_provider_ids(&order_id, None, Some("pi"))?;
            store.record_dispute(&dispute)?;
            store.record_refund_list(&order_id, &[])
        });
        assert_eq!((&*fixture.get_net_amount(), fixture.list_unlocked(0)[0]), (expected, false));
        fixture.assert_no_refund();
    }
}

#[test]
fn won_dispute_of_a_partly_refunded_payment_is_credited_in_its_own_month() {
    let (fixture, later_s) = (Fixture::new(), 40 * 86_400);
    let Payment { order_id, amount, .. } = fixture.pay_offer("film");
    let refund = Refund { created_at: 1, amount: Amount(500) };
    let list =
        [ListedRefund { id: "re".into(), refund, state: RefundState::Succeeded, share_id: None }];
    for (changed_at, is_won) in [(2, false), (2, false), (later_s, true), (later_s, true)] {
        let dispute =
            Dispute { id: "dp".into(), payment_intent: "pi".into(), amount, changed_at, is_won };
        let record = |store: &Store| {
            store.set_provider_ids(&order_id, None, Some("pi"))?;
            store.record_dispute(&dispute)?;
            store.record_refund_list(&order_id, &list)
        };
        fixture.database.transact_at(changed_at, record).unwrap();
    }
    assert_eq!(fixture.list_monthly_nets(), ["3.00", "0.00"]);
}

#[test]
fn equal_refunds_count_once_for_each_event_id_at_the_time_of_its_first_delivery() {
    let fixture = Fixture::new();
    let order_id = fixture.pay_offer("film").order_id;
    for (now_s, event_id, currency, expected) in
        [(1, "a", None, "1.75"), (2, "a", Some("EUR"), "1.75"), (3, "b", None, "0.00")]
    {
        let record = |store: &Store| {
            store.record_refund_event(&order_id, (Some(Amount(1750)), currency), event_id)
        };
        fixture.database.transact_at(now_s, record).unwrap();
        assert_eq!(fixture.get_net_amount(), expected);
    }
    let sql = "SELECT created_at FROM refunds ORDER BY 1";
    assert_eq!(
        fixture.transact(|store| store.query_rows(sql, (), |row| row.get::<u64>(0))),
        [1, 3]
    );
    assert!(!fixture.list_unlocked(3)[0]);
}

#[test]
fn repeated_event_of_a_refunded_wrong_payment_changes_no_month() {
    let fixture = Fixture::new();
    let payment = Payment { amount: Amount(10), ..fixture.create_order("film").unwrap() };
    let settle = |store: &Store| store.settle_named_payment(&payment, "first", None);
    fixture.transact(settle);
    fixture.transact(|store| store.refund_payment(&payment.order_id, Some(payment.amount), None));
    fixture.database.transact_at(40 * 86_400, settle).unwrap();
    assert_eq!(fixture.list_monthly_nets(), ["0.00"]);
}

#[test]
fn second_payment_of_the_same_amount_is_due_a_refund_that_ends_no_rental() {
    for (amount, expected) in [(3500, &["duplicate"][..]), (10, &["wrong amount"; 2])] {
        let fixture = Fixture::new();
        let payment = Payment { amount: Amount(amount), ..fixture.create_order("film").unwrap() };
        for (now_s, id) in (0..).zip(["first", "first", "second", "first", "second"]) {
            let settle = |store: &Store| store.settle_named_payment(&payment, id, None);
            fixture.database.transact_at(now_s, settle).unwrap();
        }
        assert_eq!(fixture.list_refund_reasons(), expected);
        fixture
            .transact(|store| store.refund_payment(&payment.order_id, Some(payment.amount), None));
        assert_eq!(fixture.list_refund_reasons().len(), expected.len() - 1);
        assert_eq!(fixture.list_unlocked(5)[0], amount == 3500);
    }
}

#[test]
fn refund_that_turns_out_to_be_a_later_payments_leaves_its_month_unchanged() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    fixture.transact(|store| store.refund_payment(&payment.order_id, Some(Amount(1000)), None));
    let wrong = Payment { amount: Amount(1000), ..payment };
    fixture.database.transact_at(40 * 86_400, |store| store.settle_order(&wrong)).unwrap();
    assert_eq!(fixture.list_monthly_nets(), ["1.00", "2.50"]);
}

#[test]
fn replay_books_each_change_of_a_refund_or_dispute_in_the_month_of_its_event() {
    let [february_s, march_s, april_s] = [40, 70, 100].map(|day| day * 86_400);
    for is_dispute in [false, true] {
        let fixture = Fixture::new();
        let order_id = fixture.pay_offer("film").order_id;
        let (refund, amount) = (Refund { created_at: 0, amount: Amount(1000) }, Amount(1000));
        let create = |state| ListedRefund { id: "re".into(), refund, state, share_id: None };
        let replay = |store: &Store| {
            store.set_provider_ids(&order_id, None, Some("pi"))?;
            for (changed_at, is_undone) in [(february_s, false), (march_s, true)] {
                if is_dispute {
                    let (id, payment_intent) = ("dp".into(), "pi".into());
                    store.record_dispute(&Dispute {
                        id,
                        payment_intent,
                        amount,
                        changed_at,
                        is_won: is_undone,
                    })?;
                    store.record_refund_list(&order_id, &[])?;
                } else {
                    let refund = create(if is_undone {
                        RefundState::Failed
                    } else {
                        RefundState::Succeeded
                    });
                    store.record_refund_change(&RefundChange {
                        refund,
                        had_succeeded: is_undone,
                        changed_at,
                    })?;
                }
            }
            store.record_refund_list(
                &order_id,
                &Vec::from_iter((!is_dispute).then(|| create(RefundState::Failed))),
            )
        };
        for _ in 0..2 {
            fixture.database.transact_at(april_s, replay).unwrap();
            assert_eq!(fixture.list_monthly_nets(), ["1.00", "-1.00", "3.50"], "{is_dispute}");
        }
    }
}

#[test]
fn share_is_requested_in_tens_of_minor_units_and_with_a_new_key_after_a_stored_error() {
    use std::sync::{Arc, Mutex};

    use axum::{
        Form, Json,
        http::{HeaderMap, StatusCode},
        routing::get,
    };

    let fixture = Fixture::new();
    let id = fixture.propose_own_pass(1000);
    fixture.transact(|store| {
        let (payment, _) = store.start_pass_order(VIEWER, &id)?;
        store.set_provider_ids(&payment.order_id, None, Some("pi"))?;
        store.settle_order(&payment)?;
        store.execute("UPDATE orders SET amount = 3333, currency = 'KWD'", ())
    });
    fixture.record_check(0, Some(true));
    let requests = Arc::new(Mutex::new(Vec::new()));
    let received = requests.clone();
    let create_refund = async move |headers: HeaderMap,
                                    Form(form): Form<
        std::collections::BTreeMap<String, String>,
    >| {
        received.lock().unwrap().push((headers["idempotency-key"].clone(), form["amount"].clone()));
        StatusCode::INTERNAL_SERVER_ERROR
    };
    let list_refunds = async || Json(serde_json::json!({ "data": [], "has_more": false }));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let routes = axum::Router::new().route("/v1/refunds", get(list_refunds).post(create_refund));
    let storefront =
        create_storefront(fixture.database.clone(), start_stripe_mock(&runtime, routes));
    (0..3).for_each(|_| assert!(runtime.block_on(storefront.send_refunds()).is_err()));
    let (keys, amounts): (Vec<_>, Vec<_>) = requests.lock().unwrap().iter().cloned().unzip();
    assert_eq!((keys[0] == keys[1], keys[1] == keys[2]), (true, false));
    assert_eq!(amounts, ["3340"; 3]);
}

#[test]
fn payment_whose_refund_was_anothers_stays_admitted_while_its_title_is_unavailable() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    fixture.transact(|store| store.refund_order(&payment.order_id));
    fixture.record_check(0, Some(false));
    fixture
        .transact(|store| store.settle_order(&Payment { amount: Amount(10), ..payment.clone() }));
    fixture.record_check(5, None);
    fixture.assert_no_refund();
    assert!(fixture.list_unlocked(5)[0]);
}

#[test]
fn first_reconciliation_after_the_upgrade_books_the_disputes_of_the_open_month() {
    use axum::{Json, extract::Query, routing::get};
    use serde_json::json;

    let (fixture, month) = (Fixture::new(), crate::clock::parse_month("2020-02").unwrap());
    let order_id = fixture.pay_offer("film").order_id;
    fixture.transact(|store| {
        store.set_provider_ids(&order_id, Some("cs"), Some("pi"))?;
        store.set_reconciliation_time(Some(month.end - 1))
    });
    fixture.repeat_migration_statement("UPDATE clock SET unlisted_disputes_at");
    let list_events = async move |Query(query): Query<Vec<(String, String)>>| {
        let start = query.iter().find(|(name, _)| name == "created[gte]");
        let start_s: u64 = start.unwrap().1.parse().unwrap();
        let events = [(month.start - 1, 100), (month.start, 250)].into_iter();
        let data = events.filter(|(time_s, _)| *time_s >= start_s).map(|(time_s, amount)| json!({
            "id": format!("evt_{amount}"), "type": "charge.dispute.closed", "created": time_s,
            "data": { "object": {
                "id": format!("dp_{amount}"), "payment_intent": "pi", "amount": amount, "currency": "eur", "status": "lost",
            } },
        }));
        Json(json!({ "data": Vec::from_iter(data), "has_more": false }))
    };
    let routes = (axum::Router::new().route("/v1/events", get(list_events)))
        .fallback(async || Json(json!({ "data": [], "has_more": false })));
    let runtime = super::deadlines::create_runtime();
    let storefront =
        create_storefront(fixture.database.clone(), start_stripe_mock(&runtime, routes));
    runtime.block_on(storefront.reconcile_payments()).unwrap();
    let read_state =
        |store: &Store| Ok((store.sum_refunds(&order_id)?, store.find_unlisted_dispute_time()?));
    assert_eq!(fixture.transact(read_state), (Amount(2500), None));
}

/// Replays the failure at `failed_at` of a refund that succeeded at once, and its repetition if there is one.
pub(super) fn replay_failed_refund(
    store: &Store,
    order_id: &str,
    failed: &ListedRefund,
    failed_at: u64,
    is_repeated: bool,
) -> ApiResult<bool> {
    let refund = ListedRefund { state: RefundState::Failed, ..failed.clone() };
    store.record_refund_change(&RefundChange {
        refund: refund.clone(),
        had_succeeded: true,
        changed_at: failed_at,
    })?;
    let repetition = ListedRefund {
        id: "repetition".into(),
        refund: Refund { created_at: failed_at, ..failed.refund },
        ..failed.clone()
    };
    store.record_refund_list(
        order_id,
        &Vec::from_iter([refund].into_iter().chain(is_repeated.then_some(repetition))),
    )
}

#[test]
fn replayed_failure_of_a_partial_refund_keeps_its_month_and_ends_no_rental() {
    let [february_s, march_s] = [40, 70].map(|day| day * 86_400);
    for (is_saved, is_repeated) in [(true, true), (false, true), (true, false), (false, false)] {
        let fixture = Fixture::new();
        let order_id = fixture.pay_offer("film").order_id;
        let (refund, state) =
            (Refund { created_at: 1, amount: Amount(2000) }, RefundState::Succeeded);
        let listed = ListedRefund { id: "re".into(), refund, state, share_id: None };
        fixture.transact(|store| {
            store.record_refund_list(&order_id, &Vec::from_iter(is_saved.then(|| listed.clone())))
        });
        for _ in 0..2 {
            let replay = |store: &Store| {
                replay_failed_refund(store, &order_id, &listed, february_s, is_repeated)
            };
            fixture.database.transact_at(march_s, replay).unwrap();
            assert_eq!(
                fixture.list_monthly_nets(),
                [if is_repeated { "0.00" } else { "2.00" }, "1.50"]
            );
            assert!(fixture.list_refund_reasons().is_empty() && fixture.list_unlocked(0)[0]);
        }
    }
}
