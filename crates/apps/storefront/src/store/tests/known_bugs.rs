//! Expected failures of restores, and of providers other than Stripe. See docs/known-issues.md.

use super::*;

#[test]
#[should_panic = "the duplicate is kept"]
fn known_bug_duplicate_after_a_restore_is_kept_without_a_payment_time() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=1")).unwrap();
    let chapter = fixture.create_order("chapter:1").unwrap();
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    fixture.record_check(10, None);
    let pay_both = |store: &Store| {
        store.settle_order(&store.create_order(VIEWER, &parse_offer("film"))?)?;
        store.settle_order(&chapter)
    };
    fixture.database.transact_at(10, pay_both).unwrap();
    assert_eq!(fixture.list_refund_reasons(), ["duplicate"], "the duplicate is kept");
}

#[test]
#[should_panic = "the payment has left its month"]
fn known_bug_resent_event_moves_a_payment_to_the_month_of_the_restore() {
    let fixture = Fixture::new();
    let payment = fixture.create_order("film").unwrap();
    fixture.save_backup();
    fixture.transact(|store| store.settle_order(&payment));
    let fixture = fixture.restore_backup();
    fixture.database.transact_at(40 * 86_400, |store| store.settle_order(&payment)).unwrap();
    let earnings = fixture.transact(|store| store.list_earnings(None, None));
    assert_eq!(earnings[0].month, "1970-01", "the payment has left its month");
}

#[test]
#[should_panic = "the second payment is dropped"]
fn known_bug_second_equal_payment_without_an_id_is_dropped() {
    let fixture = Fixture::new();
    let payment = fixture.pay_offer("film");
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!(fixture.list_refund_reasons(), ["duplicate"], "the second payment is dropped");
}

#[test]
#[should_panic = "the voucher has worked twice"]
fn known_bug_voucher_works_again_after_a_restore() {
    let fixture = Fixture::new();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.save_backup();
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    let router_ids = fixture.list_pending_ids().into_iter().collect();
    let fixture = fixture.restore_backup();
    fixture.transact(|store| store.merge_revocations(TITLE_ID, &router_ids));
    let claim = fixture.claim_offer(0, OTHER_VIEWER, "film", Some(&code));
    assert!(claim.is_err(), "the voucher has worked twice");
}
