use super::*;

#[test]
fn settles_an_order_once_whatever_the_order_of_events() {
    let fixture = Fixture::new();
    let create_order =
        || fixture.transact(|store| store.create_order(VIEWER, &parse_offer("film")));
    let refunded = create_order();
    fixture.transact(|store| store.refund_order(&refunded.order_id));
    fixture.transact(|store| store.settle_order(&refunded));
    let paid = create_order();
    let underpaid = Payment { amount: Amount(1), ..paid.clone() };
    fixture.transact(|store| store.settle_order(&underpaid));
    assert_eq!(fixture.list_unlocked(0), [false; 3]);

    (0..3).for_each(|_| fixture.transact(|store| store.settle_order(&paid)));
    assert_eq!(fixture.transact(|store| store.list_title_rentals(TITLE_ID)).len(), 1);
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
}

#[test]
fn takes_neither_money_nor_a_voucher_for_what_is_pending_or_rented() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=1")).unwrap();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("chapter:1")));
    let assert_refusals = |expected: Conflict| {
        assert_eq!(fixture.create_order("film"), Err(expected.into()));
        assert_eq!(fixture.create_order("chapter:1"), Err(expected.into()));
        assert_eq!(fixture.claim_offer(0, VIEWER, "chapter:1", Some(&code)), Err(expected.into()));
    };
    let payment = fixture.create_order("film").unwrap();
    assert_refusals(Conflict::PaymentPending);
    fixture.transact(|store| store.settle_order(&payment));
    assert_refusals(Conflict::AlreadyRented);
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:1", Some(&code)).unwrap();
}

#[test]
fn stripe_order_stays_pending_until_stripe_reports_its_result() {
    let fixture = Fixture::new();
    let create_later_order = |viewer| {
        let create_order = |store: &Store| store.create_order(viewer, &parse_offer("film"));
        fixture.database.transact_at(5 * 86_400, create_order).map(drop)
    };
    let order_id = fixture.create_order("film").unwrap().order_id;
    fixture.transact(|store| store.set_provider_ids(&order_id, Some("cs_1"), None));
    fixture.transact(|store| store.create_order(OTHER_VIEWER, &parse_offer("film")));
    assert_eq!(create_later_order(OTHER_VIEWER), Ok(()));
    assert_eq!(create_later_order(VIEWER), Err(Conflict::PaymentPending.into()));
    fixture.transact(|store| store.cancel_order(&order_id));
    assert_eq!(create_later_order(VIEWER), Ok(()));
}

#[test]
fn second_payment_after_a_cancellation_is_due_for_a_refund() {
    let fixture = Fixture::new();
    let canceled = fixture.create_order("film").unwrap();
    fixture.transact(|store| store.cancel_order(&canceled.order_id));
    fixture.pay_offer("film");
    fixture.transact(|store| store.settle_order(&canceled));
    assert_eq!(fixture.list_refund_reasons(), ["duplicate"]);
    fixture.transact(|store| store.refund_order(&canceled.order_id));
    assert!(fixture.list_refund_reasons().is_empty());
    assert_eq!(fixture.get_claims(0).expiry_s, Some(PERIOD_S + 1 + GRACE_S));
}

#[test]
fn payments_are_due_for_a_refund_while_their_title_is_unavailable() {
    let fixture = Fixture::new();
    let late = fixture.transact(|store| store.create_order(OTHER_VIEWER, &parse_offer("film")));
    fixture.pay_offer("film");
    fixture.set_denial(Some("taken down"));
    fixture.transact(|store| store.settle_order(&late));
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"; 2]);
    fixture.set_denial(None);
    fixture.transact(|store| store.settle_order(&late));
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
    assert_eq!(fixture.transact(|store| store.count_paid_rentals(TITLE_ID)), 1);
}

#[test]
fn rental_is_extended_by_a_denial_or_refunded_if_it_expires_during_it() {
    for (end_s, extension_s, refund_count) in [(PERIOD_S, PERIOD_S - 10, 0), (PERIOD_S + 1, 0, 1)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        for (now_s, denial) in
            [(10, Some("taken down")), (20, Some("deleted")), (end_s, None), (end_s + 5, None)]
        {
            let set_denial = |store: &Store| store.set_denial(TITLE_ID, 1, denial);
            fixture.database.transact_at(now_s, set_denial).unwrap();
        }
        let rentals = fixture.transact(|store| store.list_title_rentals(TITLE_ID));
        assert_eq!(rentals[0].expires_at, PERIOD_S + 1 + extension_s);
        assert_eq!(fixture.list_refund_reasons().len(), refund_count);
    }
}

#[test]
fn statement_books_each_refund_once_in_its_own_month_and_keeps_names_as_text() {
    let fixture = Fixture::new();
    let (name, filmmaker) = (Some("=1+1, \"Été\"".into()), Some(" @me".into()));
    fixture.change_listing(ListingChanges { name, filmmaker, ..Default::default() }).unwrap();
    let payment = fixture.pay_offer("film");
    let refunds = [(1, 1000), (40, 2500)]
        .map(|(day, amount)| Refund { created_at: day * 86_400, amount: Amount(amount) });
    for (day, count) in [(1, 1), (2, 1), (65, 2), (70, 2)] {
        let record = |store: &Store| {
            store.set_stripe_refunds(&payment.order_id, refunds[..count].into(), false, false)
        };
        fixture.database.transact_at(day * 86_400, record).unwrap();
    }
    let format_statement = |month, member| {
        let rows = fixture.transact(|store| crate::statement::list_rows(store, month, member));
        crate::statement::format_csv(rows).unwrap()
    };
    let january = format_statement("1970-01", None);
    assert!(january.contains(r#","'=1+1, ""Été""","' @me","EUR",1,3.50,1.00,2.50"#), "{january}");
    assert!(
        format_statement("1970-02", None).ends_with(r#""total","","","EUR",0,0.00,2.50,-2.50"#)
    );
    let other_member = Some(SigningKey::from_seed(&[0; 32]).get_public_key());
    for text in [format_statement("1970-03", None), format_statement("1970-01", other_member)] {
        assert_eq!(text.lines().count(), 1);
    }
}

#[test]
fn payment_of_the_wrong_amount_is_due_for_a_refund_that_ends_no_rental() {
    for (amount, currency) in [(1000, "EUR"), (9000, "EUR"), (3500, "USD")] {
        let fixture = Fixture::new();
        let expected = fixture.create_order("film").unwrap();
        let wrong =
            Payment { amount: Amount(amount), currency: currency.into(), ..expected.clone() };
        (0..2).for_each(|_| fixture.transact(|store| store.settle_order(&wrong)));
        assert_eq!(fixture.list_refund_reasons(), ["wrong amount"]);
        let due = fixture.transact(|store| store.list_due_refunds(None)).remove(0);
        assert_eq!(Payment { order_id: due.intended_order_id.unwrap(), ..due.payment }, wrong);
        assert!(fixture.create_order("film").is_ok(), "the viewer cannot pay again");

        fixture.transact(|store| store.settle_order(&expected));
        (0..2).for_each(|_| fixture.transact(|store| store.refund_order(&wrong.order_id)));
        fixture.transact(|store| store.settle_order(&wrong));
        assert!(fixture.list_refund_reasons().is_empty());
        assert_eq!(fixture.list_unlocked(0), [true, true, false]);
        fixture.transact(|store| {
            store.refund_payment(&expected.order_id, Some(expected.amount), Some("eur"))
        });
        assert_eq!(fixture.list_unlocked(0), [false; 3]);
    }
}

#[test]
fn payment_of_the_wrong_amount_is_not_due_if_its_refund_arrived_first() {
    let fixture = Fixture::new();
    let wrong = Payment { amount: Amount(1000), ..fixture.create_order("film").unwrap() };
    fixture.transact(|store| store.refund_order(&wrong.order_id));
    fixture.transact(|store| store.settle_order(&wrong));
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn refund_that_names_a_wrong_amount_spares_the_correct_payment_in_any_event_order() {
    for event_order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let fixture = Fixture::new();
        let expected = fixture.create_order("film").unwrap();
        let wrong = Payment { amount: Amount(1000), ..expected.clone() };
        for event in event_order.repeat(2) {
            fixture.transact(|store| match event {
                0 => store.settle_order(&expected),
                1 => store.settle_order(&wrong),
                _ => store.refund_payment(&wrong.order_id, Some(wrong.amount), None),
            });
        }
        assert_eq!(fixture.list_unlocked(0), [true, true, false], "{event_order:?}");
        assert!(fixture.list_refund_reasons().is_empty(), "{event_order:?}");
    }
}

#[test]
fn voucher_works_once_more_if_its_rental_expired_during_a_denial() {
    for (end_s, is_returned) in [(PERIOD_S, false), (PERIOD_S + 1, true)] {
        let fixture = Fixture::new();
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
        fixture.set_denial(Some("taken down"));
        assert_eq!(fixture.transact(|store| store.count_returned_vouchers(TITLE_ID)), 1);
        fixture.database.transact_at(end_s, |store| store.set_denial(TITLE_ID, 1, None)).unwrap();
        let redeem_at = |now_s| fixture.claim_offer(now_s, VIEWER, "film", Some(&code)).is_ok();
        assert_eq!([10 * PERIOD_S, 20 * PERIOD_S].map(redeem_at), [is_returned, false]);
    }
}

#[test]
fn first_reconciliation_includes_the_orders_from_before_a_republication() {
    let fixture = Fixture::new();
    let offer = parse_offer("film");
    fixture.database.transact_at(100, |store| store.create_order(VIEWER, &offer)).unwrap();
    let start_s = fixture.database.transact_at(9000, |store| {
        store.execute("UPDATE titles SET published_at = 8000", ())?;
        store.get_reconciliation_time()
    });
    assert_eq!(start_s, Ok(100));
}
