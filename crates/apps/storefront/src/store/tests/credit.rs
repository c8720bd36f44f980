//! The credit for chapters.

use blindcast_listing::Scope;

use super::*;

const FEBRUARY_S: u64 = 31 * 86_400;

impl Fixture {
    fn get_film_price(&self, now_s: u64) -> Option<u64> {
        let read_price = |store: &Store| {
            store.get_price_and_credit(VIEWER, &store.get_title(TITLE_ID)?, &Scope::Film)
        };
        let (price, credit) = self.database.transact_at(now_s, read_price).unwrap();
        credit.reduce_price(price, "EUR").map(|price| price.0)
    }

    /// Pays for the film, or claims it if nothing remains to be paid.
    fn rent_film(&self, now_s: u64) {
        if self.get_film_price(now_s).is_none() {
            return self.claim_offer(now_s, VIEWER, "film", None).unwrap();
        }
        let pay =
            |store: &Store| store.settle_order(&store.create_order(VIEWER, &parse_offer("film"))?);
        self.database.transact_at(now_s, pay).unwrap();
    }

    fn list_due_amounts(&self, now_s: u64) -> Vec<u64> {
        let orders = self.database.transact_at(now_s, |store| store.list_due_refunds(None));
        orders.unwrap().into_iter().map(|order| order.payment.amount.0).collect()
    }
}

/// Returns a storefront whose viewer has paid `price` for each chapter, and those payments.
fn create_paid_chapters(price: &str) -> (Fixture, [Payment; 2]) {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers(&format!("chapters={price}"))).unwrap();
    let payments = ["chapter:1", "chapter:2"].map(|scope| fixture.pay_offer(scope));
    (fixture, payments)
}

#[test]
fn paid_chapters_count_once_toward_the_film() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=1 chapter:2=2.20")).unwrap();
    let chapter = fixture.pay_offer("chapter:1");
    assert_eq!(
        [0, 29 * 86_400, 30 * 86_400].map(|now_s| fixture.get_film_price(now_s)),
        [2500, 2500, 3500].map(Some)
    );
    let film = fixture.pay_offer("film");
    assert_eq!((film.amount, fixture.get_film_price(2 * PERIOD_S)), (Amount(2500), Some(3500)));
    fixture.transact(|store| store.refund_order(&film.order_id));
    fixture.pay_offer("chapter:2");
    assert_eq!(fixture.get_film_price(0), None, "no provider charges the remaining 0.30");
    fixture.transact(|store| store.refund_payment(&chapter.order_id, Some(Amount(500)), None));
    assert_eq!(fixture.get_film_price(0), Some(800));
    fixture.transact(|store| store.refund_order(&chapter.order_id));
    assert_eq!(fixture.get_film_price(0), Some(1300));
}

#[test]
fn credit_returns_after_an_interruption_of_the_film_but_not_after_its_revocation() {
    let create_fixture = |offers| {
        let fixture = Fixture::new();
        fixture.change_listing(change_offers(offers)).unwrap();
        fixture.pay_offer("chapter:1");
        match fixture.get_film_price(0) {
            Some(_) => drop(fixture.pay_offer("film")),
            None => fixture.claim_offer(50, VIEWER, "film", None).unwrap(),
        }
        fixture
    };
    let prices = ["chapter:1=1", "chapter:1=3.50"].map(|offers| {
        let fixture = create_fixture(offers);
        fixture.transact(|store| {
            store.revoke_rental(TITLE_ID, store.list_title_rentals(TITLE_ID)?[0].id)
        });
        fixture.get_film_price(0)
    });
    // The chapter plays to its end, and the film that its credit has paid for does not.
    let fixture = create_fixture("chapter:1=3.50");
    fixture.record_check(PERIOD_S + 10, None);
    fixture.record_check(PERIOD_S + 11, Some(false));
    assert_eq!(fixture.get_film_price(PERIOD_S + 11), Some(3500));
    fixture.record_check(PERIOD_S + 12, Some(true));
    fixture.record_check(2 * PERIOD_S, None);
    assert_eq!((prices, fixture.get_film_price(2 * PERIOD_S)), ([Some(3500); 2], None));
}

#[test]
fn checkout_loses_the_credit_of_a_refunded_chapter() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=1")).unwrap();
    let chapter = fixture.pay_offer("chapter:1");
    let film = fixture.create_order("film").unwrap();
    fixture.transact(|store| store.refund_order(&chapter.order_id));
    fixture.transact(|store| store.settle_order(&film));
    assert!(
        fixture.get_access(0).link.is_none(),
        "a refunded chapter has lowered the film's price"
    );
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
    assert_eq!(fixture.get_film_price(0), Some(3500));
}

#[test]
fn checkout_keeps_a_credit_that_expires_but_not_one_that_is_partly_refunded() {
    for is_refunded in [false, true] {
        let (fixture, now_s) = (Fixture::new(), 30 * 86_400);
        fixture.change_listing(change_offers("chapter:1=1")).unwrap();
        let chapter = fixture.pay_offer("chapter:1");
        let create_order = |store: &Store| store.create_order(VIEWER, &parse_offer("film"));
        let film = fixture.database.transact_at(now_s - 1, create_order).unwrap();
        assert_eq!(film.amount, Amount(2500));
        if is_refunded {
            fixture
                .transact(|store| store.refund_payment(&chapter.order_id, Some(Amount(500)), None));
        }
        fixture.database.transact_at(now_s, |store| store.settle_order(&film)).unwrap();
        assert_eq!(fixture.get_access(now_s).link.is_none(), is_refunded);
        assert_eq!(fixture.list_refund_reasons().len(), usize::from(is_refunded));
    }
}

#[test]
fn refund_of_a_credited_chapter_ends_the_film_and_returns_its_other_payments() {
    for (price, due_amounts, film_price) in [("1", vec![1500], 2500), ("2", vec![], 1500)] {
        let (fixture, chapters) = create_paid_chapters(price);
        fixture.rent_film(0);
        let link_ids = fixture.list_link_rentals(0);
        fixture.transact(|store| store.refund_order(&chapters[0].order_id));
        assert_eq!(fixture.list_unlocked(0), [false, true, false]);
        // The film, its refund marker, the chapter and its event marker.
        assert!(fixture.is_link_revoked(&link_ids) && fixture.list_pending_ids().len() == 4);
        assert_eq!(fixture.list_due_amounts(0), due_amounts);
        assert_eq!(fixture.get_film_price(0), Some(film_price));
    }
}

#[test]
fn film_continues_while_the_remaining_payments_cover_its_price() {
    let (fixture, chapters) = create_paid_chapters("3.50");
    fixture.rent_film(0);
    fixture.transact(|store| store.refund_order(&chapters[0].order_id));
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
    fixture.transact(|store| store.refund_payment(&chapters[1].order_id, Some(Amount(10)), None));
    assert_eq!(fixture.list_unlocked(0), [false, true, false]);
}

#[test]
fn refund_of_a_credited_chapter_after_the_films_expiry_makes_no_other_refund_due() {
    let (fixture, chapters) = create_paid_chapters("1");
    fixture.rent_film(0);
    let refund = |store: &Store| store.refund_order(&chapters[0].order_id);
    fixture.database.transact_at(2 * PERIOD_S, refund).unwrap();
    assert!(fixture.list_due_amounts(2 * PERIOD_S).is_empty());
}

#[test]
fn interrupted_chapter_is_due_a_refund_only_with_the_film_that_it_pays_for() {
    for (return_s, expected) in [(PERIOD_S + 20, vec![]), (2 * PERIOD_S, vec![1000, 1000, 1500])] {
        let (fixture, chapters) = create_paid_chapters("1");
        fixture.rent_film(50);
        fixture.record_check(PERIOD_S - 10, None);
        fixture.record_check(PERIOD_S - 9, Some(false));
        let is_sendable = |store: &Store| store.is_refund_sendable(&chapters[0].order_id);
        fixture.record_check(PERIOD_S + 10, Some(false));
        assert_eq!(fixture.database.transact_at(PERIOD_S + 10, is_sendable), Ok(false));
        fixture.record_check(PERIOD_S + 11, Some(true));
        fixture.record_check(return_s, None);
        assert_eq!(fixture.list_due_amounts(3 * PERIOD_S), expected);
        let read_states =
            |store: &Store| Ok([is_sendable(store)?, store.has_due_refund(VIEWER, TITLE_ID)?]);
        let states = fixture.database.transact_at(3 * PERIOD_S, read_states);
        assert_eq!(states, Ok([!expected.is_empty(); 2]));
    }
}

#[test]
fn wholly_credited_film_has_a_device_limit_and_prevents_a_deletion() {
    let (fixture, now_s) = (Fixture::new(), FEBRUARY_S);
    fixture.change_listing(change_offers("chapters=2")).unwrap();
    let chapter_s = now_s - 2 * PERIOD_S;
    for scope in ["chapter:1", "chapter:2"] {
        let pay =
            |store: &Store| store.settle_order(&store.create_order(VIEWER, &parse_offer(scope))?);
        fixture.database.transact_at(chapter_s, pay).unwrap();
    }
    fixture.rent_film(now_s);
    let read_state = |store: &Store| {
        (11..14).try_for_each(|byte| store.merge_viewers(ViewerId([byte; 32]), VIEWER))?;
        let row_count = store.list_earnings(None, Some("1970-02"))?.len();
        Ok((
            store.needs_device_lease(VIEWER, TITLE_ID)?,
            store.count_paid_rentals(TITLE_ID)?,
            row_count,
        ))
    };
    assert_eq!(fixture.database.transact_at(now_s, read_state), Ok((true, 1, 0)));
}

#[test]
fn recreated_film_keeps_its_credit_in_either_order_of_the_payments() {
    for (indices, is_refunded) in [([0, 1], false), ([1, 0], false), ([0, 1], true), ([1, 0], true)]
    {
        let fixture = Fixture::new();
        fixture.change_listing(change_offers("chapter:1=1")).unwrap();
        fixture.save_backup();
        let orders = ["chapter:1", "film"].map(|scope| {
            fixture.transact(|store| {
                let order = store.start_order(VIEWER, &parse_offer(scope), [0; 4].into())?;
                store.settle_order(&order.0).map(|()| order)
            })
        });
        let fixture = fixture.restore_backup();
        for index in indices {
            let (payment, terms) = &orders[index];
            let refund = Refund { created_at: 0, amount: payment.amount };
            let refunds = Vec::from_iter((is_refunded && index == 0).then_some(refund));
            fixture.transact(|store| {
                store.recreate_order(terms, payment)?;
                store.set_stripe_refunds(&payment.order_id, refunds.clone(), false, false)?;
                store.settle_order(payment)
            });
        }
        assert_eq!(fixture.list_unlocked(0), [!is_refunded, !is_refunded, false]);
        assert_eq!(fixture.list_due_amounts(0), Vec::from_iter(is_refunded.then_some(2500)));
        assert_eq!(fixture.get_film_price(2 * PERIOD_S), Some(3500));
    }
}

#[test]
fn voucher_is_used_instead_of_a_credit_that_covers_the_film() {
    let (fixture, _) = create_paid_chapters("2");
    let refusal = fixture.claim_offer(0, VIEWER, "film", Some("WRONG"));
    assert!(matches!(refusal, Err(ApiError::Forbidden(_))), "{refusal:?}");
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    assert_eq!(fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].source, "voucher");
    assert_eq!(fixture.get_film_price(0), None, "the credit remains");
}

#[test]
fn credit_is_not_spent_beside_a_pending_payment_for_the_film() {
    let (fixture, _) = create_paid_chapters("1");
    fixture.create_order("film").unwrap();
    fixture.change_listing(change_offers("film=2")).unwrap();
    assert_eq!(fixture.claim_offer(0, VIEWER, "film", None), Err(Conflict::PaymentPending.into()));
}

#[test]
fn terms_with_a_credit_are_refused_once_that_has_shrunk() {
    let (fixture, [chapter, _]) = create_paid_chapters("1");
    let check_terms = || {
        fixture.database.transact_at(0, |store| {
            let title = store.get_title(TITLE_ID)?;
            let terms = format!("{}-2000", title.hash_terms(title.get_offer(&Scope::Film)?));
            store.check_terms(VIEWER, &title, &Scope::Film, Some(&terms))
        })
    };
    assert_eq!(check_terms(), Ok(()));
    fixture.transact(|store| store.refund_order(&chapter.order_id));
    assert_eq!(check_terms(), Err(Conflict::TermsChanged.into()));
}

#[test]
fn only_the_remainder_that_the_provider_has_refused_is_waived_and_not_on_a_television() {
    let ((fixture, _), television) = (create_paid_chapters("1.50"), ViewerId([9; 32]));
    fixture.transact(|store| {
        store.connect_television(VIEWER, &store.create_television(television)?.code)
    });
    let waive = |viewer, amount| {
        fixture.database.transact_at(0, |store| {
            store.waive_remainder(viewer, &parse_offer("film"), Amount(amount))
        })
    };
    assert_eq!(waive(VIEWER, 499), Err(Conflict::TermsChanged.into()));
    assert_eq!(waive(OTHER_VIEWER, 3500), Err(Conflict::TermsChanged.into()));
    assert!(matches!(waive(television, 500), Err(ApiError::Forbidden(_))));
    assert_eq!(waive(VIEWER, 500), Ok(()));
    assert_eq!(fixture.create_order("film"), Err(Conflict::AlreadyRented.into()));
}
