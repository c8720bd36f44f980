//! Expected failures of restores, and of providers other than Stripe. See docs/known-issues.md.

use super::*;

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
#[should_panic = "the owner cannot name the rental"]
fn known_bug_lost_rental_of_a_voucher_cannot_be_revoked_until_it_is_claimed_again() {
    let fixture = Fixture::new();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.save_backup();
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    let fixture = fixture.restore_with_markers(0);
    let rentals = fixture.transact(|store| store.list_title_rentals(TITLE_ID));
    assert_eq!(rentals.len(), 1, "the owner cannot name the rental");
}
