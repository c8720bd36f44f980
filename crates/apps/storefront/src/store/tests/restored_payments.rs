//! Which payments a restored database refunds. A restore reads the real clock, so its clock is
//! ahead of these tests' times.

use super::{showings::create_schedule, *};
use crate::clock::{ClockLead, ClockSample};

const DAY_S: u64 = 86_400;

impl Fixture {
    fn open_session(&self, now_s: u64, scope: &str) -> (Payment, OrderTerms) {
        let start = |store: &Store| {
            let checkout = store.start_order(VIEWER, &parse_offer(scope), [0; 4].into())?;
            store.set_provider_ids(&checkout.0.order_id, Some("cs"), None).map(|()| checkout)
        };
        self.database.transact_at(now_s, start).unwrap()
    }

    /// Acts as Stripe's event of a payment from `paid_at`.
    fn apply_payment(&self, now_s: u64, (payment, terms): &(Payment, OrderTerms), paid_at: u64) {
        let apply = |store: &Store| {
            if store.find_order(&payment.order_id)?.is_none() {
                assert!(store.recreate_order(terms, payment)?);
                store.mark_recreated_order(&payment.order_id, 0)?;
            }
            store.date_replayed_payment(&payment.order_id, paid_at)?;
            store.settle_order(payment)
        };
        self.database.transact_at(now_s, apply).unwrap();
    }

    fn restore_on_new_machine(self) -> Self {
        std::fs::remove_dir_all(self.get_path("data")).unwrap();
        self.restore_backup()
    }

    /// Acts as the first check after a start, which finds the title deleted.
    fn resume_with_deleted_title(&self, now_s: u64) {
        let file = self.database.get_heartbeat_file();
        self.database.transact_at(now_s, |store| store.record_downtime(&file, 10)).unwrap();
        self.record_check(now_s, Some(true));
        self.database.transact_at(now_s, |store| store.end_outage()).unwrap();
    }

    /// Returns the numbers of due refunds, and of payments that the operator must decide.
    fn count_unsettled_payments(&self) -> (usize, usize) {
        (
            self.list_refund_reasons().len(),
            self.transact(|store| store.list_undecided_payments(None)).len(),
        )
    }
}

fn create_chapter_fixture() -> Fixture {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=1")).unwrap();
    fixture
}

#[test]
fn ticket_opens_its_showing_after_a_restored_start_with_the_clock_ahead() {
    let fixture = Fixture::new();
    fixture.schedule_showing_at(0, 50, None);
    fixture.pay_offer("film");
    fixture.record_heartbeat(5, Ok(()));
    fixture.save_backup();
    let fixture = fixture.restore_on_new_machine();
    for now_s in [3 * DAY_S, 10] {
        fixture.resume_service(now_s);
        fixture.record_check(now_s, None);
    }
    assert!(fixture.get_access(10).waiting_room.is_some() && fixture.list_unlocked(50)[0]);
    let order = |store: &Store| store.create_order(VIEWER, &parse_offer("film"));
    assert_eq!(fixture.database.transact_at(10, order), Err(Conflict::AlreadyRented.into()));
}

#[test]
fn rental_is_protected_until_its_own_expiry_after_a_start_with_the_clock_ahead() {
    for (now_s, is_restored, count) in
        [(20, false, 1), (20, true, 1), (PERIOD_S + 1, false, 0), (PERIOD_S + 1, true, 0)]
    {
        let mut fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(11, Ok(()));
        fixture.save_backup();
        fixture.resume_service(3 * DAY_S);
        fixture.record_heartbeat(12, Ok(()));
        if is_restored {
            fixture = fixture.restore_backup();
        }
        fixture.record_check(now_s, None);
        let count_rentals = |store: &Store| store.count_paid_rentals(TITLE_ID);
        assert_eq!(fixture.database.transact_at(now_s, count_rentals), Ok(count));
        let schedule =
            |store: &Store| store.change_showing(TITLE_ID, create_schedule(Some(DAY_S), None));
        assert_eq!(fixture.database.transact_at(now_s, schedule).is_err(), count == 1);
        fixture.record_check(now_s, Some(true));
        assert_eq!(fixture.count_unsettled_payments(), (count as usize, 0));
    }
}

#[test]
fn payment_after_a_restore_with_the_clock_ahead_is_judged() {
    let fixture = Fixture::new();
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    let checkout = fixture.open_session(10, "film");
    fixture.record_check(11, Some(false));
    fixture.apply_payment(12, &checkout, 12);
    assert_eq!(fixture.list_evidence(), ["refusal"]);
}

#[test]
fn unplayed_rental_after_a_restore_with_the_clock_ahead_waits_only_for_its_period() {
    let fixture = Fixture::new();
    let start_within = Some(Duration::from_secs(DAY_S));
    fixture.change_listing(ListingChanges { start_within, ..Default::default() }).unwrap();
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    fixture.record_check(0, None);
    fixture.pay_offer("film");
    [10, 10 + PERIOD_S].into_iter().for_each(|now_s| fixture.record_check(now_s, Some(false)));
    assert_eq!(fixture.list_evidence(), ["unavailability"]);
}

#[test]
fn replay_refuses_a_payment_only_if_an_earlier_rental_has_certainly_covered_it() {
    // The film is paid at 10 s.
    for (is_film_saved, paid_at, now_s, refund_count) in [
        (true, 20, 30, 1),
        (true, 5, 30, 1),
        (true, 20, 20 + PERIOD_S, 0),
        (false, 20, 30, 1),
        (false, 5, 30, 0),
        (false, 20, 20 + PERIOD_S, 0),
    ] {
        let fixture = create_chapter_fixture();
        let [chapter, film] = ["chapter:1", "film"].map(|scope| fixture.open_session(0, scope));
        if is_film_saved {
            fixture.apply_payment(10, &film, 10);
        }
        fixture.record_heartbeat(if is_film_saved { 11 } else { 1 }, Ok(()));
        fixture.save_backup();
        let fixture = fixture.restore_on_new_machine();
        fixture.resume_service(now_s);
        fixture.record_check(now_s, None);
        fixture.apply_payment(now_s, &film, 10);
        fixture.apply_payment(now_s, &chapter, paid_at);
        let reasons = fixture.list_refund_reasons();
        assert_eq!(reasons, vec!["duplicate"; refund_count], "{is_film_saved}, {paid_at}, {now_s}");
    }
}

#[test]
fn deletion_before_a_restore_refunds_only_a_rental_that_cannot_have_ended() {
    for has_payment in [false, true] {
        for (now_s, expected) in [(PERIOD_S, (1, 0)), (2 * PERIOD_S, (0, 1))] {
            let fixture = Fixture::new();
            let start_within = Some(Duration::from_secs(DAY_S));
            fixture.change_listing(ListingChanges { start_within, ..Default::default() }).unwrap();
            fixture.record_heartbeat(5, Ok(()));
            fixture.save_backup();
            let checkout = fixture.open_session(10, "film");
            if has_payment {
                fixture.apply_payment(10, &checkout, 10);
                fixture.record_heartbeat(11, Ok(()));
                fixture.save_backup();
            }
            let fixture = fixture.restore_on_new_machine();
            fixture.resume_with_deleted_title(now_s);
            fixture.apply_payment(now_s, &checkout, 10);
            fixture.record_check(now_s + 1, Some(true));
            assert_eq!(fixture.count_unsettled_payments(), expected, "{has_payment}, {now_s}");
        }
    }
}

#[test]
fn deletion_after_a_restored_title_has_played_refunds_a_rental_that_still_waits() {
    let fixture = Fixture::new();
    let start_within = Some(Duration::from_secs(DAY_S));
    fixture.change_listing(ListingChanges { start_within, ..Default::default() }).unwrap();
    fixture.pay_offer("film");
    fixture.record_heartbeat(1, Ok(()));
    fixture.save_backup();
    let fixture = fixture.restore_on_new_machine();
    fixture.resume_service(20);
    fixture.record_check(20, None);
    fixture.record_check(10 * PERIOD_S, Some(true));
    assert_eq!(fixture.count_unsettled_payments(), (1, 0));
}

#[test]
fn backup_from_before_a_loss_keeps_or_lists_the_refund_of_a_rental_that_has_ended_in_it() {
    for (has_files, expected) in [(true, (1, 0)), (false, (0, 1))] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(5, Ok(()));
        fixture.save_backup();
        fixture.record_check(10, Some(false));
        fixture.record_heartbeat(2 * PERIOD_S, Ok(()));
        let fixture =
            if has_files { fixture.restore_backup() } else { fixture.restore_on_new_machine() };
        fixture.resume_service(2 * PERIOD_S + 1);
        fixture.record_check(2 * PERIOD_S + 1, Some(false));
        assert_eq!(fixture.count_unsettled_payments(), (0, 0));
        fixture.record_check(2 * PERIOD_S + 2, Some(true));
        assert_eq!(fixture.count_unsettled_payments(), expected);
    }
}

#[test]
fn database_that_takes_over_repays_the_time_in_which_it_was_read_only() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.record_heartbeat(9, Ok(()));
    let file = fixture.database.get_heartbeat_file();
    fixture.database.transact_at(10, |store| store.set_superseded(&file, true)).unwrap();
    fixture.record_heartbeat(49, Ok(()));
    fixture.database.transact_at(50, |store| store.set_superseded(&file, false)).unwrap();
    fixture.record_heartbeat(50, Ok(()));
    fixture.resume_service(50);
    assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 41]);
}

#[test]
fn backup_of_a_read_only_database_is_as_old_as_its_last_service() {
    let fixture = Fixture::new();
    let file = fixture.database.get_heartbeat_file();
    fixture.database.transact_at(3, |store| store.mark_reached()).unwrap();
    fixture.database.transact_at(10, |store| store.set_superseded(&file, true)).unwrap();
    fixture.save_backup();
    assert_eq!(
        fixture.restore_backup().transact(|store| store.list_lost_intervals())[0].start_at,
        3
    );
}

#[test]
fn clock_that_is_behind_refunds_no_rental_that_ended_before_a_deletion() {
    for is_restored in [false, true] {
        let mut fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_heartbeat(5, Ok(()));
        fixture.save_backup();
        fixture.claim_offer(50, OTHER_VIEWER, "chapter:2", None).unwrap();
        fixture.record_check(PERIOD_S + 5, None);
        fixture.record_check(PERIOD_S + 6, Some(true));
        fixture.record_heartbeat(PERIOD_S + 7, Ok(()));
        if is_restored {
            fixture = fixture.restore_backup();
        }
        for now_s in [10, 30, 2 * PERIOD_S] {
            fixture.resume_with_deleted_title(now_s);
            fixture.record_heartbeat(now_s, Ok(()));
            assert_eq!(fixture.count_unsettled_payments(), (0, 0), "{is_restored}, {now_s}");
        }
    }
}

#[test]
fn time_that_has_repaid_a_gap_makes_no_refund_of_a_deletion_within_it() {
    // The rental's own period ends at 101 s, and the downtime has added 40 s.
    for (deleted_at, expected) in [(60, (1, 0)), (PERIOD_S + 10, (0, 1))] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture.record_check(10, None);
        fixture.record_heartbeat(10, Ok(()));
        fixture.database.transact_at(10, |store| store.mark_reached()).unwrap();
        fixture.resume_service(50);
        let file = fixture.database.get_heartbeat_file();
        fixture.database.transact_at(50, |store| store.set_superseded(&file, true)).unwrap();
        fixture.record_check(deleted_at, Some(true));
        assert_eq!(fixture.count_unsettled_payments(), expected);
    }
}

#[test]
fn replay_keeps_the_payment_of_a_session_whose_order_was_canceled() {
    let fixture = Fixture::new();
    let checkout = fixture.open_session(0, "film");
    fixture.transact(|store| store.cancel_order(&checkout.0.order_id));
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    fixture.record_check(10, Some(false));
    fixture.apply_payment(10, &checkout, 5);
    fixture.assert_no_refund();
}

#[test]
fn deletion_while_the_clock_is_ahead_is_refunded_after_its_correction() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let before = fixture.sample_clock(10, 10);
    fixture.record_check(DAY_S, None);
    fixture.record_check(DAY_S + 1, Some(true));
    let last = fixture.sample_clock(DAY_S + 1, 19);
    fixture
        .database
        .transact_at(20, |store| store.rewind_times(ClockLead { before, last }))
        .unwrap();
    fixture.record_check(20, Some(true));
    assert_eq!(fixture.count_unsettled_payments(), (1, 0));
}

impl Fixture {
    fn sample_clock(&self, wall_s: u64, monotonic_s: u64) -> ClockSample {
        let (latest_rental_id, loss_sequence) = self
            .transact(|store| Ok((store.get_latest_rental_id()?, store.get_next_loss_sequence()?)));
        ClockSample { wall_s, monotonic_s, latest_rental_id, loss_sequence }
    }
}

#[test]
fn correction_of_the_clock_refunds_a_rental_of_its_lead_only_if_that_was_running() {
    for (deleted_s, refund_count) in [(PERIOD_S + 30, 0), (PERIOD_S - 30, 1)] {
        let fixture = Fixture::new();
        let before = fixture.sample_clock(10, 10);
        fixture.buy_offer(DAY_S + 20, VIEWER, "film");
        fixture.record_check(DAY_S + deleted_s, None);
        fixture.record_heartbeat(DAY_S + deleted_s, Ok(()));
        fixture.record_check(DAY_S + deleted_s + 1, Some(false));
        let (end_s, last_s) = (deleted_s + 5, deleted_s + 4);
        let lead = ClockLead { before, last: fixture.sample_clock(DAY_S + last_s, last_s) };
        // Each instance sees the correction.
        for _ in 0..2 {
            fixture.database.transact_at(end_s, |store| store.rewind_times(lead)).unwrap();
        }
        fixture.record_check(end_s, Some(true));
        assert_eq!(fixture.count_unsettled_payments(), (refund_count, 0));
    }
}

#[test]
fn rental_that_has_ended_before_the_backup_is_not_undecided() {
    let (fixture, backup_s) = (Fixture::new(), 2 * PERIOD_S);
    fixture.pay_offer("film");
    let checkout = fixture.open_session(backup_s, "film");
    fixture.apply_payment(backup_s, &checkout, backup_s);
    fixture.record_check(backup_s, None);
    fixture.record_heartbeat(backup_s, Ok(()));
    fixture.save_backup();
    let fixture = fixture.restore_on_new_machine();
    fixture.resume_with_deleted_title(backup_s + 20);
    assert_eq!(fixture.count_unsettled_payments(), (1, 0));
}
