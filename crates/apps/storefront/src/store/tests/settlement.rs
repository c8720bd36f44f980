//! Refunds that would rest on what a restored backup says about a title.

use super::*;

#[test]
fn denial_in_a_backup_refunds_a_rental_only_after_the_routers_have_confirmed_it() {
    for is_final in [None, Some(true)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_check(10, Some(true));
        fixture.save_backup();
        let fixture = fixture.restore_backup();
        assert_eq!(fixture.count_sendable_refunds(20), 0);
        fixture.record_check(20, is_final);
        assert_eq!(fixture.count_sendable_refunds(20), usize::from(is_final.is_some()));
    }
}

#[test]
fn denial_in_a_backup_refuses_no_payment() {
    let fixture = Fixture::new();
    let payment = fixture.create_order("film").unwrap();
    fixture.record_check(10, Some(true));
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    let settle = || fixture.database.transact_at(20, |store| store.settle_payment(&payment, None));
    assert_eq!(settle(), Err(ApiError::Busy));
    fixture.record_check(20, None);
    assert_eq!((settle(), fixture.list_unlocked(21)[0]), (Ok(None), true));
}

#[test]
fn rental_whose_revocation_was_lost_is_not_refunded_for_the_downtime() {
    let (fixture, now_s) = (Fixture::new(), 2 * PERIOD_S);
    fixture.pay_offer("film");
    fixture.record_heartbeat(1, Ok(()));
    fixture.save_backup();
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
    let router_ids = fixture.list_pending_ids().into_iter().collect();
    let fixture = fixture.restore_backup();
    // The check of another title ends the downtime.
    fixture.resume_service(now_s);
    assert_eq!(fixture.count_sendable_refunds(now_s), 0);
    fixture.transact(|store| store.merge_revocations(TITLE_ID, &router_ids));
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn due_refund_has_its_earlier_revision_checked_after_a_restore() {
    let (fixture, now_s) = (Fixture::new(), 2 * PERIOD_S);
    fixture.pay_offer("film");
    fixture.publish_revision(1, ["A", "B"], "subtitle:fr", change_offers("chapters=none")).unwrap();
    fixture.record_check(10, Some(true));
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    assert_eq!(fixture.count_sendable_refunds(now_s), 0);
    fixture.record_check(now_s, Some(true));
    assert_eq!(fixture.count_sendable_refunds(now_s), 1);
}
