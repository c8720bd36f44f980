//! What makes a refund due, and the time with which all other losses are repaid.

use super::{
    super::{availability::OWED_TIME_VALIDITY_S, evidence::MAX_UNAVAILABILITY_S},
    showings::create_schedule,
    *,
};
use crate::access::start_access;

const SHOWING_S: u64 = 50;

impl Fixture {
    pub(super) fn list_evidence(&self) -> Vec<String> {
        let sql = "SELECT refund_evidence FROM orders WHERE refund_reason IS NOT NULL ORDER BY 1";
        self.transact(|store| store.query_rows(sql, (), |row| row.get(0)))
    }

    pub(super) fn schedule_showing_at(&self, now_s: u64, start_s: u64, seat_count: Option<u32>) {
        let change = create_schedule(Some(start_s), Some(seat_count));
        self.database
            .transact_at(now_s, |store| store.change_showing(TITLE_ID, change.clone()))
            .unwrap();
    }

    /// Returns the expiry of the link with which the viewer starts to watch at `now_s`.
    fn fetch_link_expiry(&self, now_s: u64) -> Option<u64> {
        let options =
            AccessOptions { grace: Some(Duration::from_secs(GRACE_S)), ..Default::default() };
        let start =
            |store: &Store| start_access(store, VIEWER, TITLE_ID, options, &Default::default());
        let access = self.database.transact_at(now_s, start).unwrap();
        assert!(access.waiting_room.is_none());
        access.link?.0.ticket.get_unverified_claims().expiry_s
    }
}

/// Returns a storefront that has been stopped for the last 2 s of a ticket, and for 10 s more.
fn create_interrupted_ticket() -> (Fixture, u64) {
    let (fixture, expiry_s) = (Fixture::new(), SHOWING_S + PERIOD_S);
    fixture.schedule_showing_at(0, SHOWING_S, None);
    fixture.pay_offer("film");
    fixture.record_heartbeat(expiry_s - 2, Ok(()));
    fixture.resume_service(expiry_s + 10);
    fixture.record_check(expiry_s + 10, None);
    (fixture, expiry_s + 10)
}

#[test]
fn ticket_that_ends_during_downtime_gets_the_lost_time_at_the_next_visit_within_30_days() {
    for delay_s in [0, OWED_TIME_VALIDITY_S - 1, OWED_TIME_VALIDITY_S + 2] {
        let (fixture, end_s) = create_interrupted_ticket();
        let lists = fixture
            .database
            .transact_at(end_s, |store| crate::http::describe_viewer_titles(store, VIEWER));
        let entry = &lists.unwrap()["rentals"][0];
        assert_eq!((entry["owed_s"].as_u64(), entry["starts_at"].as_u64()), (Some(2), None));
        let visit_s = end_s + delay_s;
        let expected = (delay_s < OWED_TIME_VALIDITY_S).then_some(visit_s + 1 + 2 + GRACE_S);
        assert_eq!(fixture.fetch_link_expiry(visit_s), expected);
        assert_eq!(fixture.fetch_link_expiry(visit_s + 3), None);
        fixture.assert_no_refund();
    }
}

#[test]
fn owed_time_neither_prevents_a_deletion_nor_is_refunded_after_one() {
    let (fixture, end_s) = create_interrupted_ticket();
    assert_eq!(
        fixture.database.transact_at(end_s, |store| store.count_paid_rentals(TITLE_ID)),
        Ok(0)
    );
    fixture.record_check(end_s + 1, Some(true));
    fixture.assert_no_refund();
}

#[test]
fn rental_that_has_ended_during_a_lasting_outage_is_listed_as_unavailable() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_check(10, Some(false));
    let describe = |store: &Store| crate::http::describe_viewer_titles(store, VIEWER);
    let lists = fixture.database.transact_at(2 * PERIOD_S, describe).unwrap();
    assert_eq!(lists["ended_rentals"][0]["state"], "unavailable");
}

#[test]
fn owed_time_waits_out_a_later_showing() {
    let ((fixture, end_s), start_s) = (create_interrupted_ticket(), 2 * OWED_TIME_VALIDITY_S);
    fixture.schedule_showing_at(end_s, start_s, None);
    assert_eq!([end_s, start_s + 1].map(|time_s| fixture.fetch_link_expiry(time_s)), [None; 2]);
    assert_eq!(fixture.fetch_link_expiry(start_s + 100), Some(start_s + 103 + GRACE_S));
}

#[test]
fn start_with_the_clock_ahead_refunds_nothing_and_keeps_the_remaining_time() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(11, Ok(()));
    fixture.resume_service(3 * 86_400);
    fixture.assert_no_refund();
    fixture.resume_service(11);
    assert_eq!(fixture.fetch_link_expiry(11), Some(12 + PERIOD_S - 10 + GRACE_S));
}

#[test]
fn restore_without_the_heartbeat_files_refunds_no_rental_that_has_ended_since_the_backup() {
    for is_deleted in [false, true] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(11, Ok(()));
        fixture.save_backup();
        std::fs::remove_dir_all(fixture.get_path("data")).unwrap();
        let fixture = fixture.restore_backup();
        fixture.resume_service(2 * PERIOD_S);
        fixture.record_check(2 * PERIOD_S, is_deleted.then_some(true));
        assert_eq!((fixture.list_refund_reasons(), fixture.list_owed_times()), (vec![], vec![90]));
    }
}

#[test]
fn only_the_monotonic_time_between_the_leaders_answers_counts_as_unavailability() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_check(10, Some(false));
    let denial = TitleDenial { reason: "denied".into(), is_final: false, scopes: None };
    // The clock steps, and then the storefront runs for the rest of the limit.
    for (index, elapsed_s) in [(1, 1), (2, MAX_UNAVAILABILITY_S - 2), (3, 1)] {
        fixture.assert_no_refund();
        let check = |store: &Store| {
            assert_eq!(store.list_revisions_in_use(TITLE_ID)?, [1]);
            store.count_confirmed_time(1, elapsed_s)?;
            store.record_check(TITLE_ID, 1, Some(&denial), store.now_s)
        };
        fixture.database.transact_at(index * 2 * MAX_UNAVAILABILITY_S, check).unwrap();
    }
    assert_eq!(fixture.list_evidence(), ["unavailability"]);
}

#[test]
fn due_refund_names_its_evidence_and_only_what_remains_of_the_payment() {
    let fixture = Fixture::new();
    fixture.schedule_showing_at(0, SHOWING_S, None);
    let payment = fixture.pay_offer("film");
    fixture.transact(|store| {
        store.refund_payment(&payment.order_id, Some(Amount(1000)), None)?;
        store.settle_order(&Payment { amount: Amount(10), ..payment.clone() })?;
        store.change_showing(TITLE_ID, blindcast_listing::ShowingChange::Cancel)
    });
    assert_eq!(fixture.list_evidence(), ["cancellation", "refusal"]);
    let due = fixture.transact(|store| store.list_due_refunds(None));
    assert_eq!(due.iter().map(|order| order.payment.amount.0).sum::<u64>(), 2500 + 10);
}
