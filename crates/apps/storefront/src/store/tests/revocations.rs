//! Revocations across restores of the storefront and of the routers.

use std::collections::BTreeSet;

use blindcast_format::MAX_TICKET_RENTAL_COUNT;

use super::{
    super::revocations::{Origin, get_event_marker},
    backups::create_previous_database,
    *,
};

impl Fixture {
    /// Confirms the queued revocations, and returns them.
    pub(super) fn send_revocations(&self) -> BTreeSet<RentalId> {
        let ids = BTreeSet::from_iter(self.list_pending_ids());
        ids.iter()
            .for_each(|&id| self.transact(|store| store.set_revocation_state(TITLE_ID, id, true)));
        ids
    }

    pub(super) fn merge_revocations(&self, router_ids: &BTreeSet<RentalId>) {
        self.transact(|store| store.merge_revocations(TITLE_ID, router_ids));
    }

    /// Opens a live database of 0.3.0 with a paid and a free rental of the film, after `sql`.
    fn upgrade_version_4(sql: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let key = format!("x'{}', '{TITLE_ID}', 'film'", hex::encode(VIEWER.0));
        let rows = format!(
            "INSERT INTO rentals VALUES (1, {key}, 'payment', 0, 100, 0), (2, {key}, 'free', 0, 200, 0);
            INSERT INTO orders VALUES ('a', {key}, 350, 'EUR', 100, 0, 1, 0);"
        );
        let migration = include_str!("../migrations/4.sql");
        create_previous_database(&directory.path().join(FILE_NAME), "NULL", &rows)
            .execute_batch(&format!(
                "{migration} PRAGMA user_version = 4; PRAGMA journal_mode = WAL; {sql}"
            ))
            .unwrap();
        std::fs::write(directory.path().join("heartbeat"), []).unwrap();
        Self::open_directory(directory)
    }
}

#[test]
fn revocation_after_a_restore_stops_the_lost_links_of_the_rental_and_no_others() {
    // The storefront's clock is a day behind, correct, or a day ahead while it issues the lost link.
    let now_s = crate::clock::get_unix_seconds();
    for time_s in [now_s - 86_400, now_s, now_s + 86_400] {
        let fixture = Fixture::new();
        fixture.claim_offer(time_s, VIEWER, "chapter:2", None).unwrap();
        fixture.save_backup();
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        fixture.claim_offer(time_s, VIEWER, "film", Some(&code)).unwrap();
        fixture.claim_offer(time_s, OTHER_VIEWER, "chapter:2", None).unwrap();
        let lost_link = fixture.list_link_rentals(time_s);
        let other_id = fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].public_id;
        let fixture = fixture.restore_backup();
        fixture.transact(|store| store.repeat_revocation(TITLE_ID, 1));
        assert!(fixture.is_link_revoked(&lost_link) && !fixture.is_link_revoked(&[other_id]));
    }
}

#[test]
fn refund_of_a_recovered_payment_revokes_the_link_from_before_the_restore() {
    for is_refund_first in [false, true] {
        let fixture = Fixture::new();
        fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
        let (saved_link, payment) =
            (fixture.list_link_rentals(0), fixture.create_order("film").unwrap());
        fixture.save_backup();
        fixture.transact(|store| store.settle_order(&payment));
        let lost_link = fixture.list_link_rentals(0);
        let fixture = fixture.restore_backup();
        for is_refund in [is_refund_first, !is_refund_first] {
            fixture.transact(|store| match is_refund {
                true => store.refund_order(&payment.order_id),
                false => store.settle_order(&payment),
            });
        }
        let links = [saved_link, lost_link, fixture.list_link_rentals(0)];
        assert_eq!(links.map(|link| fixture.is_link_revoked(&link)), [false, true, false]);
    }
}

#[test]
fn restored_database_recovers_revocations_and_their_due_refunds_from_the_routers() {
    for (is_denied, is_payment_lost) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let fixture = Fixture::new();
        fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
        let payment = fixture.create_order("film").unwrap();
        for is_backup in [is_payment_lost, !is_payment_lost] {
            match is_backup {
                true => fixture.save_backup(),
                false => fixture.transact(|store| store.settle_order(&payment)),
            }
        }
        fixture.set_denial(is_denied.then_some("taken down"));
        fixture.transact(|store| store.end_order_rental(&payment.order_id));
        let router_ids = fixture.send_revocations();
        let fixture = fixture.restore_backup();
        fixture.merge_revocations(&router_ids);
        fixture.transact(|store| store.settle_order(&payment));
        assert_eq!(fixture.list_unlocked(0), [false, true, false]);
        assert!(fixture.list_link_rentals(0).iter().all(|id| !router_ids.contains(id)));
        assert_eq!(fixture.list_refund_reasons().len(), usize::from(is_denied));
        assert_eq!(fixture.list_pending_ids(), []);
    }
}

#[test]
fn revocation_is_sent_again_only_on_request_or_if_the_routers_lack_it() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    let id = fixture.list_link_rentals(0)[0];
    let expected = BTreeSet::from([id, get_event_marker(id)]);
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    for expected in [&expected, &BTreeSet::new()] {
        fixture.transact(|store| store.refund_order(&payment.order_id));
        assert_eq!(fixture.send_revocations(), *expected);
    }
    fixture.merge_revocations(&expected);
    assert_eq!(fixture.list_pending_ids(), []);
    fixture.merge_revocations(&BTreeSet::new());
    assert_eq!(fixture.send_revocations(), expected);
    fixture.transact(|store| store.repeat_revocation(TITLE_ID, 1));
    assert_eq!(fixture.transact(|store| store.list_pending_revocations(Some(2))), []);
    assert_eq!(fixture.send_revocations(), [id].into());
}

#[test]
fn upgrade_gives_rentals_reproducible_ids_and_keeps_only_unconfirmed_revocations() {
    let interval = format!(
        "INSERT INTO lost_intervals VALUES (1, 5, 6, 5000000, 6000000), (2, 5, 6, 0, 1);
        INSERT INTO interval_revocations SELECT '{TITLE_ID}', 1,"
    );
    let expected = Fixture::upgrade_version_4("").list_link_rentals(0);
    for (sql, pending_count, interval_count) in [
        (format!("INSERT INTO confirmed_revocations VALUES ('7', '{TITLE_ID}', 1)"), 0, 0),
        (format!("INSERT INTO pending_revocations VALUES ('7', '{TITLE_ID}', NULL)"), 1, 0),
        (format!("{interval} 1"), 0, 1),
        (format!("{interval} 0"), 1, 1),
    ] {
        let fixture = Fixture::upgrade_version_4(&sql);
        assert_eq!(fixture.list_link_rentals(0), expected);
        assert_eq!(fixture.list_pending_ids().len(), pending_count, "{sql}");
        assert_eq!(fixture.transact(|store| store.list_lost_intervals()).len(), interval_count);
        assert!(!fixture.is_link_revoked(&expected));
        assert_eq!(
            fixture.transact(|store| Ok(store.derive_rental_id(Origin::Order("a"), 0))),
            expected[1]
        );
    }
}

#[test]
fn link_names_no_more_rentals_than_routers_accept() {
    let fixture = Fixture::new();
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    let first_id = fixture.list_link_rentals(0)[0];
    let sql = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION SELECT n + 1 FROM numbers WHERE n < ?)
        INSERT INTO rentals (viewer, title_id, scope, revision_id, source, created_at, expires_at, public_id)
        SELECT viewer, title_id, scope, revision_id, source, created_at, expires_at, substr('00000000000000000000000000000000' || n, length('' || n) + 1)
        FROM numbers, rentals WHERE id = 1";
    fixture.transact(|store| store.execute(sql, [MAX_TICKET_RENTAL_COUNT]));
    let ids = fixture.list_link_rentals(0);
    assert_eq!((ids.len(), ids.last()), (MAX_TICKET_RENTAL_COUNT, Some(&first_id)));
    assert_eq!(fixture.create_order("film"), Err(Conflict::TooManyRentals.into()));
}

#[test]
fn repeated_claim_after_a_restore_revokes_the_link_of_the_lost_rental() {
    for scope in ["chapter:2", "film"] {
        let fixture = Fixture::new();
        let codes =
            [(); 2].map(|()| fixture.transact(|store| store.create_voucher(&parse_offer("film"))));
        fixture.save_backup();
        fixture.claim_offer(0, OTHER_VIEWER, scope, Some(&codes[1])).unwrap();
        let other_id = fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].public_id;
        fixture.claim_offer(0, VIEWER, scope, Some(&codes[0])).unwrap();
        let lost_link = fixture.list_link_rentals(0);
        let fixture = fixture.restore_backup();
        fixture.record_check(0, None);
        fixture.claim_offer(0, VIEWER, scope, Some(&codes[0])).unwrap();
        fixture.transact(|store| store.revoke_rental(TITLE_ID, store.get_latest_rental_id()?));
        assert!(fixture.is_link_revoked(&lost_link) && !fixture.is_link_revoked(&[other_id]));
    }
}

#[test]
fn claim_after_a_revoked_or_expired_one_gets_a_new_id() {
    let (fixture, mut ids) = (Fixture::new(), BTreeSet::new());
    for time_s in [0, 2 * PERIOD_S, 2 * PERIOD_S] {
        fixture.claim_offer(time_s, VIEWER, "chapter:2", None).unwrap();
        assert!(ids.insert(fixture.list_link_rentals(time_s)));
        if time_s > 0 {
            fixture.transact(|store| store.revoke_rental(TITLE_ID, store.get_latest_rental_id()?));
        }
    }
}

#[test]
fn downtime_of_a_restore_refunds_no_rental_that_was_revoked_without_a_refund() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.save_backup();
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
    let router_ids = fixture.send_revocations();
    let fixture = fixture.restore_backup();
    // Another title's check ends the downtime before this title's revocations are merged.
    fixture.transact(|store| store.start_outage(10));
    fixture.database.transact_at(2 * PERIOD_S, |store| store.end_outage()).unwrap();
    fixture.merge_revocations(&router_ids);
    assert_eq!((fixture.list_refund_reasons(), fixture.list_pending_ids()), (vec![], vec![]));
}

#[test]
fn restore_keeps_a_refund_due_that_has_failed_after_it_ended_its_rental() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    fixture.save_backup();
    let record_refund = |fixture: &Fixture, state| {
        let refund = Refund { created_at: 0, amount: payment.amount };
        let list = [ListedRefund { id: "re_1".into(), refund, state, share_id: None }];
        fixture.transact(|store| store.record_refund_list(&payment.order_id, &list));
    };
    record_refund(&fixture, RefundState::Succeeded);
    record_refund(&fixture, RefundState::Failed);
    let router_ids = fixture.send_revocations();
    fixture.merge_revocations(&router_ids);
    assert_eq!(fixture.list_refund_reasons(), ["failed refund"]);
    let fixture = fixture.restore_backup();
    record_refund(&fixture, RefundState::Failed);
    fixture.merge_revocations(&router_ids);
    assert_eq!((fixture.list_unlocked(0), fixture.list_refund_reasons().len()), ([false; 3], 1));
}

#[test]
fn restore_after_any_step_of_a_revocation_keeps_its_refund_due() {
    for step_count in 1..=2 {
        let fixture = Fixture::new();
        let payment = fixture.pay_offer("film");
        let id = fixture.list_link_rentals(0)[0];
        fixture.save_backup();
        fixture.set_denial(Some("taken down"));
        fixture.transact(|store| store.end_order_rental(&payment.order_id));
        let steps = fixture.transact(|store| store.list_revocation_steps(TITLE_ID, id));
        let fixture = fixture.restore_backup();
        fixture.merge_revocations(&steps[..step_count].iter().copied().collect());
        assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
        assert_eq!(fixture.list_unlocked(0), [false; 3]);
        assert_eq!(fixture.is_link_revoked(&[id]), step_count == 1);
    }
}

#[test]
fn refund_of_an_order_that_a_restore_has_lost_revokes_its_link() {
    let fixture = Fixture::new();
    fixture.save_backup();
    let (payment, lost_link) = (fixture.pay_offer("film"), fixture.list_link_rentals(0));
    let fixture = fixture.restore_backup();
    for order_id in [&fixture.pay_offer("film").order_id, "", "another shop's"] {
        fixture.transact(|store| store.revoke_lost_order(order_id));
    }
    assert_eq!(fixture.list_pending_ids(), []);
    fixture.transact(|store| store.revoke_lost_order(&payment.order_id));
    assert_eq!(fixture.list_pending_ids(), lost_link);
}

#[test]
fn restore_keeps_the_rental_of_an_order_whose_refund_was_another_payments() {
    // The price, a refund without an amount, and a wrong amount, to which that refund then belongs.
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let apply_event = |fixture: &Fixture, payment: &Payment, event_index: usize| {
        fixture.transact(|store| match event_index {
            0 => store.settle_order(payment),
            1 => store.refund_order(&payment.order_id),
            _ => store.settle_order(&Payment { amount: Amount(1000), ..payment.clone() }),
        });
    };
    for (history, saved_count) in [([0, 1, 2], 0), ([0, 1, 2], 1), ([0, 1, 2], 2), ([1, 0, 2], 0)] {
        for (repetition, merge_index) in orders.iter().flat_map(|order| [(order, 0), (order, 3)]) {
            let case = format!("{history:?}, {saved_count}, {repetition:?}, {merge_index}");
            let fixture = Fixture::new();
            let payment = fixture.create_order("film").unwrap();
            history[..saved_count].iter().for_each(|&event| apply_event(&fixture, &payment, event));
            fixture.save_backup();
            history[saved_count..].iter().for_each(|&event| apply_event(&fixture, &payment, event));
            let (lost_link, router_ids) =
                (fixture.list_link_rentals(0), fixture.send_revocations());
            let fixture = fixture.restore_backup();
            let (earlier, later) = repetition.split_at(merge_index);
            earlier.iter().for_each(|&event| apply_event(&fixture, &payment, event));
            fixture.merge_revocations(&router_ids);
            later.iter().for_each(|&event| apply_event(&fixture, &payment, event));
            assert_eq!(fixture.list_unlocked(0), [true, true, false], "{case}");
            let link = fixture.list_link_rentals(0);
            assert!(!fixture.is_link_revoked(&link) && !router_ids.contains(&link[0]), "{case}");
            assert_eq!(fixture.list_refund_reasons(), [""; 0], "{case}");
            fixture.transact(|store| {
                store.refund_payment(&payment.order_id, Some(payment.amount), None)
            });
            assert!(
                fixture.is_link_revoked(&lost_link) && fixture.is_link_revoked(&link),
                "{case}"
            );
        }
    }
}

#[test]
fn restore_before_the_routers_know_of_a_reassigned_refund_keeps_the_paid_rental() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (repetition, merge_index) in orders.iter().flat_map(|order| [(order, 0), (order, 3)]) {
        // The routers have the first step of the rental's revocation, or all of them.
        for (is_revoked_by_owner, step_count) in [(false, 1), (false, 2), (true, 1)] {
            let fixture = Fixture::new();
            let payment = fixture.pay_offer("film");
            let id = fixture.list_link_rentals(0)[0];
            fixture.save_backup();
            fixture.transact(|store| match is_revoked_by_owner {
                true => store.revoke_rental(TITLE_ID, 1).map(drop),
                false => store.refund_order(&payment.order_id),
            });
            let steps = fixture.transact(|store| store.list_revocation_steps(TITLE_ID, id));
            let router_ids = BTreeSet::from_iter(steps.into_iter().take(step_count));
            let fixture = fixture.restore_backup();
            let apply_event = |event_index: &usize| {
                fixture.transact(|store| match event_index {
                    0 => store.settle_order(&payment),
                    1 => store.refund_payment(&payment.order_id, None, None),
                    _ => store.settle_order(&Payment { amount: Amount(1000), ..payment.clone() }),
                })
            };
            // An owner's revocation stands if the refund never applied to its rental.
            let repetition = if is_revoked_by_owner { &[2, 1, 0] } else { repetition };
            repetition[..merge_index].iter().for_each(apply_event);
            fixture.merge_revocations(&router_ids);
            repetition[merge_index..].iter().for_each(apply_event);
            let case = format!("{repetition:?}, {merge_index}, {step_count}");
            assert_eq!(fixture.list_unlocked(0)[0], !is_revoked_by_owner, "{case}");
            assert!(is_revoked_by_owner || fixture.list_link_rentals(0) != [id], "{case}");
            assert_eq!(fixture.list_refund_reasons(), [""; 0], "{case}");
        }
    }
}

#[test]
fn restore_keeps_the_revocation_of_a_rental_that_has_replaced_a_refunded_one() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    fixture.save_backup();
    fixture.transact(|store| {
        store.refund_order(&payment.order_id)?;
        store.settle_order(&Payment { amount: Amount(1000), ..payment.clone() })?;
        store.revoke_rental(TITLE_ID, store.get_latest_rental_id()?)
    });
    let router_ids = fixture.send_revocations();
    let fixture = fixture.restore_backup();
    fixture.merge_revocations(&router_ids);
    assert_eq!(fixture.list_unlocked(0), [false; 3]);
}

#[test]
fn claim_after_expiries_revocations_and_restores_gets_a_link_that_routers_accept() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    for seed in 0..4 {
        let (mut fixture, mut rng) = (Fixture::new(), StdRng::seed_from_u64(seed));
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        let (mut now_s, mut router_ids) = (0, BTreeSet::new());
        fixture.save_backup();
        for step in 0..30 {
            match rng.random_range(0..5) {
                0 => now_s += 2 * PERIOD_S,
                1 => fixture.save_backup(),
                2 => {
                    fixture = fixture.restore_backup();
                    fixture.save_backup();
                }
                // A revocation during a takedown returns the voucher.
                action => {
                    let revoke_rentals = |store: &Store| {
                        store.set_denial(TITLE_ID, 1, (action == 3).then_some("taken down"))?;
                        for rental in store.list_active_rentals(VIEWER, TITLE_ID)? {
                            store.revoke_rental(TITLE_ID, rental.id)?;
                        }
                        store.set_denial(TITLE_ID, 1, None)
                    };
                    fixture.database.transact_at(now_s, revoke_rentals).unwrap();
                }
            }
            router_ids.extend(fixture.send_revocations());
            let merge = |store: &Store| store.merge_revocations(TITLE_ID, &router_ids);
            fixture.database.transact_at(now_s, merge).unwrap();
            let has_film = fixture.claim_offer(now_s, VIEWER, "film", Some(&code)).is_ok();
            fixture.claim_offer(now_s, VIEWER, "chapter:2", None).unwrap();
            assert_eq!(fixture.list_unlocked(now_s), [has_film, true, false], "{seed}, {step}");
            let link = fixture.list_link_rentals(now_s);
            assert!(link.iter().all(|id| !router_ids.contains(id)), "{seed}, {step}");
        }
    }
}
