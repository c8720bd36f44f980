//! When offers are on sale, and when rentals start.

use blindcast_listing::{Window, WindowChange};

use super::*;
use crate::access::start_access;

const START_PERIOD_S: u64 = 1000;

impl Fixture {
    fn create_with_waiting_rentals() -> Self {
        let (fixture, start_within) = (Self::new(), Some(Duration::from_secs(START_PERIOD_S)));
        fixture.change_listing(ListingChanges { start_within, ..Default::default() }).unwrap();
        fixture
    }

    /// Acts as the player. Returns the link's expiry without its grace period.
    pub(super) fn start_playback(&self, now_s: u64) -> Option<u64> {
        let options = AccessOptions { grace: Some(Duration::ZERO), ..Default::default() };
        let start =
            |store: &Store| start_access(store, VIEWER, TITLE_ID, options, &Default::default());
        self.database
            .transact_at(now_s, start)
            .unwrap()
            .link?
            .0
            .ticket
            .get_unverified_claims()
            .expiry_s
    }
}

#[test]
fn period_starts_with_the_first_link_or_at_the_end_of_the_wait() {
    for (first_s, expiry_s) in [(0, 101), (500, 601), (START_PERIOD_S + 50, START_PERIOD_S + 101)] {
        let fixture = Fixture::create_with_waiting_rentals();
        fixture.pay_offer("film");
        // A link that starts nothing, as on a full disk, lasts only one period too.
        assert_eq!(fixture.get_claims(first_s).expiry_s, Some(expiry_s + GRACE_S));
        assert_eq!(fixture.list_expiries(), [START_PERIOD_S + 101]);
        let expiries_s =
            [first_s, first_s + 10, expiry_s].map(|now_s| fixture.start_playback(now_s));
        assert_eq!(expiries_s, [Some(expiry_s), Some(expiry_s), None]);
    }
}

#[test]
fn extension_starts_with_its_rental_and_keeps_waiting_if_that_is_refunded() {
    for (is_refunded, expiry_s) in [(false, 701), (true, 601)] {
        let fixture = Fixture::create_with_waiting_rentals();
        let payment = fixture.pay_offer("film");
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        fixture.claim_offer(10, VIEWER, "film", Some(&code)).unwrap();
        if is_refunded {
            fixture
                .database
                .transact_at(20, |store| store.refund_order(&payment.order_id))
                .unwrap();
        }
        assert_eq!([500, 550].map(|now_s| fixture.start_playback(now_s)), [Some(expiry_s); 2]);
    }
}

#[test]
fn waiting_rental_loses_nothing_in_an_outage_and_a_restore_keeps_its_start() {
    let fixture = Fixture::create_with_waiting_rentals();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.resume_service(300);
    fixture.save_backup();
    assert_eq!(fixture.start_playback(400), Some(501));
    fixture.record_heartbeat(450, Ok(()));
    let fixture = fixture.restore_backup();
    fixture.resume_service(470);
    assert_eq!((fixture.start_playback(480), fixture.list_refund_reasons()), (Some(521), vec![]));
}

#[test]
fn rental_that_starts_while_the_clock_is_behind_keeps_its_period() {
    let fixture = Fixture::create_with_waiting_rentals();
    fixture.pay_offer("film");
    fixture.record_heartbeat(700, Ok(()));
    let sequence = fixture.transact(|store| store.get_next_loss_sequence());
    assert_eq!(fixture.start_playback(200), Some(301));
    fixture.transact(|store| store.correct_start_times(1, sequence, 500));
    assert_eq!(fixture.start_playback(710), Some(801));
}

#[test]
fn offer_is_sold_only_in_its_window_and_a_pending_payment_outlasts_it() {
    let fixture = Fixture::new();
    let set_window = |scope, opens_at, closes_at| {
        let windows = vec![WindowChange::new(scope, Window { opens_at, closes_at }).unwrap()];
        fixture.change_listing(ListingChanges { windows, ..Default::default() })
    };
    assert!(
        set_window("chapter:1", Some(1), None).unwrap_err().to_string().contains("has no offer")
    );
    set_window("all", Some(10), Some(20)).unwrap();
    fixture.change_listing(change_offers("film=4")).unwrap();
    let order_at = |now_s| {
        fixture
            .database
            .transact_at(now_s, |store| store.create_order(VIEWER, &parse_offer("film")))
    };
    for now_s in [9, 20] {
        assert_eq!(order_at(now_s), Err(Conflict::NotOnSale.into()));
        assert_eq!(
            fixture.claim_offer(now_s, VIEWER, "chapter:2", None),
            Err(Conflict::NotOnSale.into())
        );
    }
    let payment = order_at(19).unwrap();
    fixture.database.transact_at(30, |store| store.settle_order(&payment)).unwrap();
    assert_eq!(fixture.list_unlocked(30), [true, true, false]);
    let count_titles = |now_s, query| {
        fixture
            .database
            .transact_at(now_s, |store| store.search_titles(query, &[], 0, 9))
            .unwrap()
            .len()
    };
    assert_eq!(
        [(0, ""), (19, "film"), (20, ""), (20, "film")]
            .map(|(now_s, query)| count_titles(now_s, query)),
        [1, 1, 0, 0]
    );
    set_window("chapters", None, None).unwrap();
    assert_eq!(count_titles(20, ""), 1);
}

#[test]
fn change_of_a_listing_keeps_its_position_in_the_catalog() {
    let fixture = Fixture::new();
    let other_id = TitleId([9; 16]);
    let publish = |now_s, id| {
        let publish = |store: &Store| {
            let title = create_title(store.signing_key, 0, ["Act 1", "Act 2"], "subtitle:fr");
            store.publish_title(id, Some(&title), change_offers("film=1"), false)?;
            Ok(store.search_titles("", &[], 0, 1)?[0].id)
        };
        fixture.database.transact_at(now_s, publish).unwrap()
    };
    assert_eq!([publish(1, other_id), publish(2, TITLE_ID)], [other_id; 2]);
    fixture.transact(|store| store.unlist_title(TITLE_ID));
    assert_eq!(publish(3, TITLE_ID), TITLE_ID);
}
