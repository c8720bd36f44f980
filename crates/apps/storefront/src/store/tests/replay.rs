//! What a restore keeps of the purchases and changes since its backup.

use std::collections::BTreeSet;

use blindcast_listing::PassTerms;

use super::{super::held_payments::HOLD_DURATION_S, co_producers::get_member, *};

pub(super) fn create_held_payment(payment: &Payment) -> HeldPayment {
    HeldPayment {
        payment: payment.clone(),
        title_id: TITLE_ID,
        is_pass: false,
        session_id: "cs".into(),
        payment_intent: payment.order_id.clone(),
        is_test: false,
        paid_at: None,
    }
}

impl Fixture {
    fn start_checkout(&self, now_s: u64) -> (Payment, OrderTerms) {
        let start = |store: &Store| store.start_order(VIEWER, &parse_offer("film"), [0; 4].into());
        self.database.transact_at(now_s, start).unwrap()
    }

    /// Restores the backup, and applies the IDs that the routers have got until then.
    pub(super) fn restore_with_markers(self, now_s: u64) -> Self {
        let router_ids = BTreeSet::from_iter(self.list_pending_ids());
        let fixture = self.restore_backup();
        fixture
            .database
            .transact_at(now_s, |store| store.merge_revocations(TITLE_ID, &router_ids))
            .unwrap();
        fixture
    }

    /// Acts as the reconciliation with Stripe. Returns false if the payment must be held.
    fn replay_payment(&self, now_s: u64, (payment, terms): &(Payment, OrderTerms)) -> bool {
        let replay = |store: &Store| {
            if !store.recreate_order(terms, payment)? {
                return Ok(false);
            }
            store.mark_recreated_order(&payment.order_id, 0)?;
            store.settle_order(payment).map(|()| true)
        };
        self.database.transact_at(now_s, replay).unwrap()
    }

    /// Publishes the film in a collection, and returns the ID of a pass for it.
    pub(super) fn propose_own_pass(&self, ends_at: u64) -> String {
        let sql = "INSERT INTO title_facets VALUES ('collection:Season', ?) ON CONFLICT DO NOTHING";
        let (collection, currency) = ("Season".into(), "EUR".into());
        let terms = PassTerms {
            collection,
            price: Amount(1000),
            currency,
            starts_at: 0,
            ends_at,
            voucher_count: 0,
        };
        self.transact(|store| {
            store.execute(sql, [TITLE_ID.to_string()])?;
            store.propose_pass(TITLE_ID, &terms, &[])
        })
    }
}

#[test]
fn replay_admits_a_repeated_rental_of_a_title_that_is_unavailable_meanwhile() {
    let (fixture, now_s) = (Fixture::new(), 3 * PERIOD_S);
    fixture.save_backup();
    let checkouts = [0, 2 * PERIOD_S].map(|time_s| {
        let checkout = fixture.start_checkout(time_s);
        fixture.database.transact_at(time_s, |store| store.settle_order(&checkout.0)).unwrap();
        checkout
    });
    let fixture = fixture.restore_with_markers(now_s);
    fixture.record_check(now_s, Some(false));
    assert!(checkouts.iter().all(|checkout| fixture.replay_payment(now_s, checkout)));
    fixture.record_check(now_s + 5, None);
    fixture.assert_no_refund();
    assert!(fixture.list_unlocked(now_s + 5)[0]);
}

#[test]
fn replay_keeps_the_refusal_of_a_payment_whose_title_has_returned() {
    let fixture = Fixture::new();
    fixture.save_backup();
    let checkout = fixture.start_checkout(0);
    fixture.record_check(0, Some(false));
    fixture.transact(|store| {
        store.settle_order(&checkout.0).and_then(|()| store.end_order_rental(&checkout.0.order_id))
    });
    let fixture = fixture.restore_with_markers(0);
    fixture.record_check(0, None);
    assert!(fixture.replay_payment(0, &checkout));
    assert_eq!(
        (fixture.list_evidence(), fixture.list_unlocked(0)[0]),
        (vec!["refusal".into()], false)
    );
}

#[test]
fn replay_rebuilds_a_lost_pass_even_after_its_end_and_does_not_sell_it() {
    for (ends_at, now_s) in [(1000, 50), (40, 50)] {
        let fixture = Fixture::new();
        fixture.save_backup();
        let id = fixture.propose_own_pass(ends_at);
        let checkout = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
        let fixture = fixture.restore_backup();
        assert!(fixture.replay_payment(now_s, &checkout));
        fixture.assert_no_refund();
        assert!(
            fixture.list_unlocked(now_s)[0]
                && !fixture.transact(|store| store.get_pass(&id)).is_on_sale
        );
    }
}

#[test]
fn payment_for_a_lost_showing_is_held_until_that_is_scheduled_again_or_for_seven_days_of_uptime() {
    let fixture = Fixture::new();
    fixture.save_backup();
    fixture.schedule_showing_at(0, 1000, None);
    let (checkout, fixture) = (fixture.start_checkout(0), fixture.restore_backup());
    assert!(!fixture.replay_payment(1, &checkout));
    let held = create_held_payment(&checkout.0);
    fixture.database.transact_at(1, |store| store.hold_payment(&held, false)).unwrap();
    assert_eq!(fixture.transact(|store| store.list_held_payments(None)).len(), 1);
    for (uptime_s, due_count) in [(HOLD_DURATION_S, 0), (1, 1)] {
        let review = |store: &Store| {
            store.prune_rows(uptime_s).and_then(|()| store.review_held_payments(false))
        };
        let payments = fixture.database.transact_at(10 * HOLD_DURATION_S, review).unwrap();
        assert_eq!(payments.iter().filter(|(_, is_due)| *is_due).count(), due_count);
    }
    fixture.schedule_showing_at(2, 1000, None);
    assert!(fixture.replay_payment(3, &checkout) && fixture.get_access(3).waiting_room.is_some());
}

#[test]
fn withdrawal_of_a_pass_and_a_later_consent_survive_a_restore() {
    for changes in [&[false][..], &[false, true], &[false, true, false]] {
        let fixture = Fixture::new();
        let id = fixture.propose_own_pass(1000);
        fixture.save_backup();
        for is_given in changes {
            fixture.transact(|store| store.change_pass_consent(TITLE_ID, &id, *is_given));
        }
        let pass = fixture.restore_with_markers(0).transact(|store| store.get_pass(&id));
        assert_eq!(Some(&pass.is_on_sale), changes.last());
    }
}

#[test]
fn seat_of_a_lost_voucher_waits_for_it_unless_its_ticket_was_revoked() {
    for is_revoked in [false, true] {
        let fixture = Fixture::new();
        fixture.schedule_showing_at(0, 1000, Some(1));
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        fixture.save_backup();
        fixture.claim_offer(0, OTHER_VIEWER, "film", Some(&code)).unwrap();
        if is_revoked {
            fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
        }
        let fixture = fixture.restore_with_markers(0);
        fixture.record_check(0, None);
        assert_eq!(
            fixture.create_order("film").err(),
            (!is_revoked).then_some(Conflict::SoldOut.into())
        );
        assert_eq!(fixture.claim_offer(0, OTHER_VIEWER, "film", Some(&code)).is_ok(), !is_revoked);
    }
}

#[test]
fn showing_whose_final_cut_is_lost_starts_only_when_that_is_published_again() {
    let fixture = Fixture::new();
    fixture.schedule_showing_at(0, 50, None);
    fixture.pay_offer("film");
    fixture.save_backup();
    let publish_cut = |store: &Store| {
        let title = create_title(store.signing_key, 1, ["A", "B"], "subtitle:fr");
        store.publish_title(TITLE_ID, Some(&title), change_offers("chapters=none"), false)
    };
    fixture.transact(publish_cut);
    let fixture = fixture.restore_with_markers(51);
    fixture.record_check(51, None);
    assert!(fixture.get_access(51).link.is_none());
    fixture.database.transact_at(51, publish_cut).unwrap();
    fixture.record_check(51, None);
    assert_eq!(fixture.get_access(51).link.map(|(_, revision_id)| revision_id), Some(2));
}

#[test]
fn ended_month_has_no_statement_until_the_routers_have_returned_its_shares() {
    let (fixture, now_s) = (Fixture::new(), crate::clock::get_unix_seconds());
    fixture.save_backup();
    let (checkout, fixture) = (fixture.start_checkout(0), fixture.restore_backup());
    fixture.replay_payment(now_s + 1, &checkout);
    let (month, later_s) = (crate::clock::format_month(now_s + 1), now_s + 40 * 86_400);
    let check_month =
        || fixture.database.transact_at(later_s, |store| store.check_month_completion(&month));
    assert!(check_month().is_err());
    fixture.record_check(now_s + 1, None);
    assert_eq!(check_month(), Ok(()));
}

#[test]
fn clock_that_is_behind_dates_neither_a_payment_nor_a_change_of_shares_too_early() {
    let fixture = Fixture::new();
    let order_id = fixture.pay_offer("film").order_id;
    let (order, changes) = fixture.transact(|store| {
        store.set_payment_time(&order_id, 120, true)?;
        store.set_payment_time(&order_id, 130, false)?;
        store.set_co_producer(TITLE_ID, get_member(1), None, Some(blindcast_listing::Share(1)))?;
        Ok((store.get_order(&order_id)?, store.list_co_producer_changes(TITLE_ID)?))
    });
    assert_eq!((order.paid_at, changes[0].starts_at), (Some(120), 121));
}

#[test]
fn database_that_serves_again_after_another_one_is_restored() {
    let fixture = Fixture::new();
    let file = fixture.database.get_heartbeat_file();
    fixture.database.transact_at(3, |store| store.mark_reached()).unwrap();
    for (now_s, is_superseded) in [(5, false), (10, true), (15, true), (20, false)] {
        fixture
            .database
            .transact_at(now_s, |store| store.set_superseded(&file, is_superseded))
            .unwrap();
        assert_eq!(fixture.transact(|store| store.is_superseded()), is_superseded);
    }
    let intervals = fixture.transact(|store| store.list_lost_intervals());
    assert_eq!(
        Vec::from_iter(intervals.iter().map(|lost| (lost.start_at, lost.end_at))),
        [(3, 20)]
    );
}

#[test]
fn restore_keeps_the_expiry_of_a_rental_that_followed_a_revoked_one() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    fixture.record_heartbeat(1, Ok(()));
    fixture.save_backup();
    fixture.database.transact_at(10, |store| store.revoke_rental(TITLE_ID, 1)).unwrap();
    fixture.record_heartbeat(50, Ok(()));
    assert_eq!(fixture.restore_with_markers(50).list_expiries()[1], 11 + PERIOD_S);
}

#[test]
fn restore_keeps_a_start_that_the_backup_has_and_the_heartbeat_file_lacks() {
    let fixture = Fixture::new();
    let start_within = Some(Duration::from_secs(10 * PERIOD_S));
    fixture.change_listing(ListingChanges { start_within, ..Default::default() }).unwrap();
    fixture.pay_offer("film");
    fixture.record_heartbeat(1, Ok(()));
    let start = |store: &Store| {
        crate::access::start_access(
            store,
            VIEWER,
            TITLE_ID,
            Default::default(),
            &Default::default(),
        )
    };
    fixture.database.transact_at(2, start).unwrap();
    fixture.save_backup();
    assert_eq!(fixture.restore_backup().list_expiries(), [3 + PERIOD_S]);
}

#[test]
fn restore_during_a_loss_keeps_the_refund_of_a_rental_that_has_ended_in_it() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(5, Ok(()));
    fixture.record_check(10, Some(false));
    fixture.record_heartbeat(2 * PERIOD_S, Ok(()));
    fixture.save_backup();
    let fixture = fixture.restore_with_markers(2 * PERIOD_S);
    fixture.record_check(2 * PERIOD_S + 1, Some(true));
    assert_eq!(fixture.list_evidence(), ["deletion"]);
}

#[test]
fn ended_month_has_no_statement_while_one_of_its_payments_is_held() {
    let fixture = Fixture::new();
    let held =
        HeldPayment { paid_at: Some(1), ..create_held_payment(&fixture.start_checkout(0).0) };
    let check_month = || {
        fixture.database.transact_at(40 * 86_400, |store| store.check_month_completion("1970-01"))
    };
    fixture.transact(|store| store.hold_payment(&held, false));
    assert!(check_month().is_err());
    fixture.transact(|store| store.hold_payment(&held, true));
    assert_eq!(check_month(), Ok(()));
}

#[test]
fn held_ticket_is_retried_before_a_new_buyer_takes_its_seat() {
    let fixture = Fixture::new();
    let held = create_held_payment(&fixture.start_checkout(0).0);
    let hold_at =
        |now_s| fixture.database.transact_at(now_s, |store| store.hold_payment(&held, false));
    hold_at(1).unwrap();
    fixture.schedule_showing_at(2, 1000, Some(1));
    let publish = |store: &Store| store.publish_title(TITLE_ID, None, Default::default(), false);
    fixture.database.transact_at(2, publish).unwrap();
    let check = |store: &Store| store.check_seat_recovery(&store.get_title(TITLE_ID)?);
    assert_eq!(fixture.database.transact_at(2, check), Err(ApiError::Busy));
    hold_at(3).unwrap();
    assert_eq!(fixture.database.transact_at(3, check), Ok(()));
}

#[test]
fn ticket_of_a_lost_showing_is_not_given_to_the_backups_canceled_one() {
    let (fixture, now_s) = (Fixture::new(), crate::clock::get_unix_seconds());
    fixture.schedule_showing_at(now_s, now_s + 1000, None);
    fixture.save_backup();
    let mut checkout = fixture.start_checkout(now_s);
    checkout.1.showing_id = checkout.1.showing_id.map(|id| id + 1);
    assert!(!fixture.restore_backup().replay_payment(now_s, &checkout));
}

#[test]
fn undated_payment_is_a_duplicate_of_a_purchase_within_its_earliest_period() {
    for (bought_s, expected) in [(10, &["duplicate"][..]), (PERIOD_S + 10, &[])] {
        let fixture = Fixture::new();
        fixture.change_listing(change_offers("chapter:1=1")).unwrap();
        let chapter = fixture.create_order("chapter:1").unwrap();
        fixture.save_backup();
        let fixture = fixture.restore_backup();
        fixture.record_check(bought_s, None);
        fixture.buy_offer(bought_s, VIEWER, "film");
        fixture.database.transact_at(bought_s, |store| store.settle_order(&chapter)).unwrap();
        assert_eq!(fixture.list_refund_reasons(), expected);
    }
}

#[test]
fn voucher_whose_rental_a_restore_has_lost_works_only_for_its_viewer() {
    let phone = ViewerId([8; 32]);
    for (claimant, is_revoked) in [(VIEWER, false), (phone, false), (VIEWER, true)] {
        let fixture = Fixture::new();
        let [code, unused] =
            [(); 2].map(|()| fixture.transact(|store| store.create_voucher(&parse_offer("film"))));
        fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
        fixture.save_backup();
        fixture.transact(|store| store.merge_viewers(phone, VIEWER));
        fixture.claim_offer(0, phone, "film", Some(&code)).unwrap();
        let markers = fixture.transact(|store| store.list_voucher_markers(phone, TITLE_ID));
        assert_eq!(
            Vec::from_iter(markers.into_iter().map(|(_, id)| id)),
            fixture.list_pending_ids()
        );
        if is_revoked {
            fixture.transact(|store| store.revoke_rental(TITLE_ID, store.get_latest_rental_id()?));
        }
        let fixture = fixture.restore_with_markers(0);
        let claim = |viewer, code: &str| fixture.claim_offer(0, viewer, "film", Some(code));
        assert!(matches!(claim(OTHER_VIEWER, &code), Err(ApiError::ClusterUnreachable(_))));
        fixture.record_check(0, None);
        let refusal = Err(ApiError::Forbidden("This voucher code has already been used.".into()));
        assert_eq!(claim(OTHER_VIEWER, &code), refusal);
        assert_eq!(claim(claimant, &code), if is_revoked { refusal.clone() } else { Ok(()) });
        assert_eq!([claim(OTHER_VIEWER, &code), claim(OTHER_VIEWER, &unused)], [refusal, Ok(())]);
    }
}

#[test]
fn refund_of_a_chapter_stops_the_link_of_a_credited_film_that_a_restore_has_lost() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=3.50")).unwrap();
    let chapter = fixture.pay_offer("chapter:1");
    fixture.save_backup();
    fixture.claim_offer(0, VIEWER, "film", None).unwrap();
    let film_id = fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].public_id;
    let fixture = fixture.restore_backup();
    fixture.transact(|store| store.refund_order(&chapter.order_id));
    assert!(fixture.is_link_revoked(&[film_id]));
}

#[test]
fn storefront_remembers_a_deletion_that_the_routers_have_lost() {
    use blindcast_client_core::reader::Denial;
    let fixture = Fixture::new();
    let denials = [Some(Denial::NotFound), Some(Denial::Deleted), Some(Denial::NotFound), None];
    let records = denials.map(|denial| {
        fixture.set_denial(denial.map(|denial| denial.to_string()).as_deref());
        fixture.transact(|store| store.has_deletion_record(TITLE_ID))
    });
    assert_eq!(records, [false, true, true, false]);
}

#[test]
fn restore_loses_exactly_the_publications_after_its_backup_within_one_second() {
    let fixture = Fixture::new();
    let publish = |fixture: &Fixture| {
        fixture.change_listing(change_offers("film=4")).unwrap();
        fixture.transact(|store| store.list_change_times(TITLE_ID))
    };
    let kept = publish(&fixture);
    fixture.save_backup();
    assert_eq!((&kept[..], &publish(&fixture)[..]), (&[1, 2][..], &[1, 2, 3][..]));
    assert_eq!(fixture.restore_backup().transact(|store| store.list_change_times(TITLE_ID)), kept);
}
