//! Tickets, seats and the time of their keys.

use std::collections::BTreeSet;

use blindcast_keys::Link;
use blindcast_listing::ShowingChange;

use super::{
    super::{
        seats::{HOLD_DURATION_S, MAX_HOLD_COUNT_PER_ADDRESS},
        showings::FINAL_PERIOD_S,
    },
    *,
};
use crate::{
    clock::get_unix_seconds,
    release::{Release, ReleaseId, Releases},
};

const START_S: u64 = 10_000;

fn get_viewer(index: u8) -> ViewerId {
    ViewerId([100 + index; 32])
}

pub(super) fn create_schedule(
    start_s: Option<u64>,
    seat_count: Option<Option<u32>>,
) -> ShowingChange {
    ShowingChange::Schedule {
        start: start_s.map(|time_s| (time_s, "Europe/Paris".into())),
        seat_count,
    }
}

impl Fixture {
    fn create_with_showing(seat_count: Option<u32>) -> Self {
        let fixture = Self::new();
        fixture.change_showing(0, create_schedule(Some(START_S), Some(seat_count))).unwrap();
        fixture
    }

    fn change_showing(&self, now_s: u64, change: ShowingChange) -> ApiResult<()> {
        self.database.transact_at(now_s, |store| store.change_showing(TITLE_ID, change.clone()))
    }

    fn get_showing(&self) -> Showing {
        self.transact(|store| store.find_showing(TITLE_ID)).unwrap()
    }

    fn order_ticket(&self, now_s: u64, index: u8) -> ApiResult<Payment> {
        self.database
            .transact_at(now_s, |store| store.create_order(get_viewer(index), &parse_offer("film")))
    }

    fn settle_at(&self, now_s: u64, payment: &Payment) {
        self.database.transact_at(now_s, |store| store.settle_order(payment)).unwrap();
    }

    /// The routers have all revocations that were queued before the restore.
    fn restore_and_merge_revocations(self, now_s: u64) -> Self {
        let router_ids = BTreeSet::from_iter(self.list_pending_ids());
        let fixture = self.restore_backup();
        let merge = |store: &Store| store.merge_revocations(TITLE_ID, &router_ids);
        fixture.database.transact_at(now_s, merge).unwrap();
        fixture.record_check(now_s, None);
        fixture
    }

    /// Returns whether `releases` publish the key `id` by the real clock, after their periodic job.
    fn has_release_key(&self, releases: &Releases, id: ReleaseId) -> ApiResult<bool> {
        let request = async {
            releases.discard_obsolete_entries(&self.database).await?;
            releases.get_release(&self.database, id).await
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(request).map(|release| matches!(release, Release::Published(_)))
    }

    fn count_tickets(&self) -> u64 {
        self.transact(|store| store.count_tickets(&store.find_showing(TITLE_ID)?.unwrap()))
    }
}

#[test]
fn ticket_gets_only_a_sealed_link_before_the_start_and_its_period_counts_from_then() {
    let fixture = Fixture::create_with_showing(None);
    fixture.pay_offer("film");
    fixture.rent_subtitles(5);
    let Access { link, waiting_room, .. } = fixture.get_access(START_S - 1);
    assert!(link.is_none() && fixture.start_playback(START_S - 1).is_none());
    let unsealed =
        fixture.get_showing().release_key.unseal_link(&waiting_room.unwrap().0.sealed_link);
    assert_eq!(
        unsealed.unwrap().parse::<Link>().unwrap(),
        fixture.get_access(START_S).link.unwrap().0
    );
    assert_eq!(fixture.list_unlocked(START_S), [true; 3]);
    assert_eq!(fixture.list_expiries(), [START_S + PERIOD_S; 2]);
    // The film lasts 4 s.
    let claim_chapter = |now_s| fixture.claim_offer(now_s, OTHER_VIEWER, "chapter:2", None);
    assert_eq!(
        [0, START_S + 3].map(claim_chapter),
        [(); 2].map(|()| Err(Conflict::NotOnSale.into()))
    );
    assert_eq!(claim_chapter(START_S + 4), Ok(()));
}

#[test]
fn showing_needs_a_film_that_nobody_can_play_and_turns_open_orders_into_tickets() {
    let fixture = Fixture::new();
    fixture.change_listing(change_offers("chapter:1=1")).unwrap();
    let payments = [("film", VIEWER), ("chapter:1", get_viewer(1))].map(|(scope, viewer)| {
        fixture.transact(|store| store.create_order(viewer, &parse_offer(scope)))
    });
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    let schedule =
        |now_s, start_s| fixture.change_showing(now_s, create_schedule(Some(start_s), None));
    assert!(schedule(50, START_S).unwrap_err().to_string().contains("has rentals until"));
    assert!(schedule(200, 200).unwrap_err().to_string().contains("not within the next"));
    schedule(200, START_S).unwrap();
    payments.iter().for_each(|payment| fixture.settle_at(300, payment));
    assert_eq!(
        (fixture.count_tickets(), fixture.list_refund_reasons()),
        (1, vec!["unavailable".into()])
    );
    assert_eq!([300, START_S].map(|now_s| fixture.list_unlocked(now_s)[0]), [false, true]);
}

#[test]
fn checkout_holds_a_seat_and_a_late_payment_without_one_is_refunded() {
    let fixture = Fixture::create_with_showing(Some(2));
    let [first, second] = [0, 1].map(|index| fixture.order_ticket(0, index).unwrap());
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    assert_eq!(fixture.order_ticket(HOLD_DURATION_S - 1, 2), Err(Conflict::SoldOut.into()));
    assert_eq!(fixture.claim_offer(1, VIEWER, "film", Some(&code)), Err(Conflict::SoldOut.into()));
    fixture.settle_at(10, &first);
    let third = fixture.order_ticket(HOLD_DURATION_S, 2).unwrap();
    [&second, &third].into_iter().for_each(|payment| fixture.settle_at(HOLD_DURATION_S, payment));
    let due = fixture.transact(|store| store.list_due_refunds(None));
    assert_eq!((fixture.count_tickets(), &due[0].payment, due.len()), (2, &second, 1));
    // A refund and a canceled checkout each free their seat.
    fixture.transact(|store| store.refund_order(&first.order_id));
    let canceled = fixture.order_ticket(HOLD_DURATION_S, 3).unwrap();
    fixture.transact(|store| store.cancel_order(&canceled.order_id));
    fixture.claim_offer(HOLD_DURATION_S, VIEWER, "film", Some(&code)).unwrap();
    assert_eq!(fixture.order_ticket(HOLD_DURATION_S, 4), Err(Conflict::SoldOut.into()));
}

#[test]
fn one_address_holds_few_seats_and_can_still_buy_all() {
    let fixture = Fixture::create_with_showing(Some(MAX_HOLD_COUNT_PER_ADDRESS as u32 + 1));
    let payments = Vec::from_iter((0..15).map(|index| {
        let address = format!("2001:db8::{index}").parse().unwrap();
        fixture
            .transact(|store| store.start_order(get_viewer(index), &parse_offer("film"), address))
            .0
    }));
    assert!(!fixture.transact(|store| store.is_sold_out(&store.find_showing(TITLE_ID)?.unwrap())));
    payments.iter().rev().for_each(|payment| fixture.settle_at(1, payment));
    assert_eq!((fixture.count_tickets(), fixture.list_refund_reasons().len()), (11, 4));
}

#[test]
fn limit_can_be_added_raised_and_lowered_to_the_taken_seats() {
    let fixture = Fixture::create_with_showing(None);
    let set_limit = |count| fixture.change_showing(0, create_schedule(None, Some(count)));
    let mut index = 0;
    let mut buy_tickets = |max_count| {
        for _ in 0..max_count {
            index += 1;
            fixture.order_ticket(0, index).iter().for_each(|payment| fixture.settle_at(0, payment));
        }
        fixture.count_tickets()
    };
    buy_tickets(3);
    assert!(set_limit(Some(2)).unwrap_err().to_string().contains("with 3 sold or held"));
    for (limit, order_count, expected) in
        [(Some(20), 2, 5), (Some(7), 5, 7), (Some(9), 5, 9), (None, 3, 12)]
    {
        set_limit(limit).unwrap();
        assert_eq!(buy_tickets(order_count), expected);
    }
}

#[test]
fn concurrent_instances_sell_each_seat_once() {
    let fixture = Fixture::create_with_showing(Some(25));
    let payment_count = std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|instance| {
            let database = fixture.open_instance(&instance.to_string());
            scope.spawn(move || {
                let buy_ticket = |index: &u8| {
                    // All share an address, so most checkouts hold no seat.
                    let start = |store: &Store| {
                        store.start_order(
                            get_viewer(20 * instance + index),
                            &parse_offer("film"),
                            [0; 4].into(),
                        )
                    };
                    database.transact_at(0, start)
                };
                let results = Vec::from_iter((0..20).map(|index| buy_ticket(&index)));
                assert!(results.iter().all(|result| matches!(
                    result,
                    Ok(_) | Err(ApiError::Conflict(Conflict::SoldOut))
                )));
                let settle = |(payment, _)| {
                    database.transact_at(0, |store| store.settle_order(&payment)).unwrap()
                };
                results.into_iter().flatten().map(settle).count()
            })
        });
        threads.into_iter().map(|thread| thread.join().unwrap()).sum::<usize>()
    });
    assert_eq!(
        (fixture.count_tickets(), fixture.list_refund_reasons().len()),
        (25, payment_count - 25)
    );
}

#[test]
fn move_replaces_the_key_and_moves_the_tickets_even_across_a_restore() {
    for start_s in [START_S / 2, 2 * START_S] {
        let mut fixture = Fixture::create_with_showing(Some(5));
        fixture.pay_offer("film");
        fixture.save_backup();
        let sealed_link = fixture.get_access(0).waiting_room.unwrap().0.sealed_link;
        fixture.change_showing(10, create_schedule(Some(start_s), None)).unwrap();
        fixture.record_heartbeat(20, Ok(()));
        for _ in 0..2 {
            assert!(fixture.get_showing().release_key.unseal_link(&sealed_link).is_err());
            assert_eq!(
                [start_s - 1, start_s].map(|now_s| fixture.start_playback(now_s)),
                [None, Some(start_s + PERIOD_S)]
            );
            fixture = fixture.restore_backup();
            // The routers lack the marker, so only the heartbeat file has the move.
            fixture.record_check(30, None);
        }
        let late_move = fixture
            .change_showing(start_s - FINAL_PERIOD_S, create_schedule(Some(3 * START_S), None));
        assert!(late_move.unwrap_err().to_string().contains("cannot move"));
    }
}

#[test]
fn cancellation_refunds_tickets_and_open_orders_and_puts_nothing_on_sale() {
    for now_s in [10, START_S + 1] {
        let fixture = Fixture::create_with_showing(Some(5));
        fixture.pay_offer("film");
        let ticket_ids = fixture.list_link_rentals(START_S);
        let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
        fixture.claim_offer(0, OTHER_VIEWER, "film", Some(&code)).unwrap();
        let late = fixture.order_ticket(0, 0).unwrap();
        fixture.change_showing(now_s, ShowingChange::Cancel).unwrap();
        fixture.settle_at(now_s, &late);
        fixture.record_check(now_s, Some(false));
        fixture.record_check(now_s, None);
        assert_eq!(fixture.list_refund_reasons(), ["unavailable"; 2]);
        assert!(
            fixture.is_link_revoked(&ticket_ids)
                && fixture.get_access(now_s).find_revision_id().is_none()
        );
        assert_eq!(fixture.order_ticket(now_s, 1), Err(ApiError::NotFound("offer")));
        fixture.change_listing(change_offers("")).unwrap();
        fixture.claim_offer(now_s, OTHER_VIEWER, "film", Some(&code)).unwrap();
    }
}

#[test]
fn routers_copy_restores_a_cancellation_even_after_the_showings_end() {
    for (now_s, has_ticket) in [(20, false), (20, true), (2 * START_S, false)] {
        let fixture = Fixture::create_with_showing(Some(5));
        let (id, _) = (fixture.get_showing().id, has_ticket.then(|| fixture.pay_offer("film")));
        fixture.save_backup();
        fixture.change_showing(5, create_schedule(Some(3 * START_S), None)).unwrap();
        fixture.change_showing(10, ShowingChange::Cancel).unwrap();
        let fixture = fixture.restore_and_merge_revocations(now_s);
        assert!(fixture.transact(|store| store.find_showing_by_id(id)).is_none());
        assert_eq!(fixture.order_ticket(now_s, 1), Err(ApiError::NotFound("offer")));
        assert_eq!(fixture.list_refund_reasons().len(), usize::from(has_ticket));
    }
}

#[test]
fn routers_copy_restores_the_last_move_and_never_undoes_a_later_one() {
    let fixture = Fixture::create_with_showing(None);
    fixture.save_backup();
    for start_s in [4 * START_S, 3 * START_S] {
        fixture.change_showing(10, create_schedule(Some(start_s), None)).unwrap();
    }
    let router_ids = BTreeSet::from_iter(fixture.list_pending_ids());
    let fixture = fixture.restore_and_merge_revocations(20);
    fixture.pay_offer("film");
    assert_eq!(fixture.get_showing().starts_at, 3 * START_S);
    assert!(fixture.start_playback(START_S).is_none());
    fixture.change_showing(30, create_schedule(Some(2 * START_S), None)).unwrap();
    for ids in [BTreeSet::new(), router_ids] {
        fixture.transact(|store| store.merge_revocations(TITLE_ID, &ids));
    }
    assert_eq!(fixture.get_showing().starts_at, 2 * START_S);
}

#[test]
fn tickets_move_to_a_later_cut_and_subtitles_that_it_lacks_are_refunded() {
    let fixture = Fixture::create_with_showing(None);
    ["film", "subtitle:fr"].iter().for_each(|scope| drop(fixture.pay_offer(scope)));
    let (late, previous_key) =
        (fixture.order_ticket(0, 0).unwrap(), fixture.get_showing().release_key);
    fixture.publish_revision(1, ["A", "B"], "subtitle:de", change_offers("chapters=none")).unwrap();
    fixture.settle_at(1, &late);
    assert_eq!((fixture.get_access(START_S).link.unwrap().1, fixture.count_tickets()), (2, 2));
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
    assert!(fixture.get_showing().release_key != previous_key);
}

#[test]
fn restored_showing_gives_no_key_until_the_routers_have_answered() {
    for is_moved in [false, true] {
        let fixture = Fixture::create_with_showing(None);
        fixture.pay_offer("film");
        fixture.save_backup();
        let (id, releases) = (ReleaseId::from(&fixture.get_showing()), Releases::default());
        if is_moved {
            fixture.change_showing(10, create_schedule(Some(2 * START_S), None)).unwrap();
        }
        let router_ids = BTreeSet::from_iter(fixture.list_pending_ids());
        let fixture = fixture.restore_backup();
        // The backup's showing runs at the first time, and has ended at the second.
        let list_links = || [START_S, START_S + 50].map(|now_s| fixture.list_unlocked(now_s)[0]);
        assert_eq!(list_links(), [false; 2]);
        assert_eq!(fixture.has_release_key(&Releases::default(), id), Ok(false));
        // A router without a leader may lack the marker.
        fixture.transact(|store| store.add_revocations(TITLE_ID, &BTreeSet::new()));
        assert_eq!(list_links(), [false; 2]);
        fixture.transact(|store| store.merge_revocations(TITLE_ID, &router_ids));
        fixture.record_check(20, None);
        assert_eq!(list_links(), [!is_moved; 2]);
        let expected = if is_moved { Err(ApiError::NotFound("showing")) } else { Ok(true) };
        assert_eq!(fixture.has_release_key(&releases, id), expected);
    }
}

#[test]
fn restored_showing_of_a_deleted_title_ends() {
    let fixture = Fixture::create_with_showing(None);
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    fixture.record_check(2 * START_S, Some(true));
    let showing = fixture.database.transact_at(2 * START_S, |store| store.find_showing(TITLE_ID));
    assert!(showing.unwrap().is_none());
}

#[test]
fn restored_showing_ends_although_the_revision_on_sale_has_lost_its_data() {
    let fixture = Fixture::create_with_showing(None);
    fixture.save_backup();
    let fixture = fixture.restore_backup();
    let denial = TitleDenial { reason: DATA_LOSS_REASON.into(), is_final: false, scopes: None };
    let showing = fixture.database.transact_at(2 * START_S, |store| {
        store.record_check(TITLE_ID, 1, Some(&denial), store.now_s)?;
        store.find_showing(TITLE_ID)
    });
    assert!(showing.unwrap().is_none());
}

#[test]
fn cancellation_in_the_final_period_withdraws_the_key() {
    let (fixture, now_s) = (Fixture::new(), get_unix_seconds());
    fixture.change_showing(now_s, create_schedule(Some(now_s + FINAL_PERIOD_S), None)).unwrap();
    let (id, releases) = (ReleaseId::from(&fixture.get_showing()), Releases::default());
    assert!(fixture.has_release_key(&releases, id).is_ok());
    fixture.change_showing(now_s, ShowingChange::Cancel).unwrap();
    assert_eq!(fixture.has_release_key(&releases, id), Err(ApiError::NotFound("showing")));
}

#[test]
fn ticket_lasts_as_long_as_a_longer_cut() {
    let fixture = Fixture::create_with_showing(None);
    let rental_period = Some(Duration::from_secs(1));
    fixture.change_listing(ListingChanges { rental_period, ..Default::default() }).unwrap();
    fixture.pay_offer("film");
    fixture.transact(|store| {
        let title = create_title_with(store.signing_key, 1, &["A", "B", "C"], &["video"]);
        store.publish_title(TITLE_ID, Some(&title), change_offers("chapters=none"), false)
    });
    assert_eq!(fixture.list_expiries(), [START_S + 6]);
}

#[test]
fn seats_wait_for_the_reconciliation_that_recovers_lost_tickets() {
    for (seat_count, has_stripe) in [(Some(1), true), (Some(1), false), (None, true)] {
        let fixture = Fixture::create_with_showing(seat_count);
        fixture.transact(|store| store.set_reconciliation_time(has_stripe.then_some(0)));
        fixture.save_backup();
        let fixture = fixture.restore_backup();
        let check_seats = |fixture: &Fixture| {
            let check = |store: &Store| store.check_seat_recovery(&store.get_title(TITLE_ID)?);
            fixture.database.transact_at(get_unix_seconds() + 86_400, check)
        };
        let expected =
            if seat_count.is_some() && has_stripe { Err(ApiError::Busy) } else { Ok(()) };
        assert_eq!(check_seats(&fixture), expected);
        // A replay that began before another restore does not cover that one.
        let outdated_ids = fixture.transact(|store| store.list_seat_recoveries());
        let fixture = fixture.restore_backup();
        fixture.transact(|store| store.end_seat_recoveries(&outdated_ids));
        assert_eq!(check_seats(&fixture), expected);
        fixture.transact(|store| store.end_seat_recoveries(&store.list_seat_recoveries()?));
        assert_eq!(check_seats(&fixture), Ok(()));
    }
}

type Session = (Payment, OrderTerms);

impl Fixture {
    /// Returns a storefront that uses Stripe, with a backup in which its only seat is free.
    fn create_with_backup_of_one_seat() -> Self {
        let fixture = Self::create_with_showing(Some(1));
        fixture.transact(|store| store.set_reconciliation_time(Some(0)));
        fixture.save_backup();
        fixture
    }

    fn start_session(&self, now_s: u64, index: u8) -> Session {
        let start = |store: &Store| {
            store.start_order(get_viewer(index), &parse_offer("film"), [index; 4].into())
        };
        self.database.transact_at(now_s, start).unwrap()
    }

    /// Acts as the reconciliation if `is_replay`, and otherwise as the payment's event.
    fn apply_session(&self, (payment, terms): &Session, is_replay: bool) -> ApiResult<()> {
        self.database.transact_at(HOLD_DURATION_S, |store| {
            if store.find_order(&payment.order_id)?.is_none() {
                store.recreate_order(terms, payment)?;
            }
            let recovery_id = store.list_seat_recoveries()?.remove(&TITLE_ID);
            store.settle_payment(payment, recovery_id.filter(|_| is_replay)).map(drop)
        })
    }

    fn list_due_payments(&self) -> Vec<Payment> {
        let orders = self.transact(|store| store.list_due_refunds(None));
        orders.into_iter().map(|order| order.payment).collect()
    }
}

#[test]
fn payment_that_found_no_seat_takes_none_from_a_lost_ticket() {
    let fixture = Fixture::create_with_backup_of_one_seat();
    let refused = fixture.start_session(0, 0);
    let ticket = fixture.start_session(HOLD_DURATION_S, 1);
    [&ticket, &refused].iter().for_each(|session| fixture.apply_session(session, false).unwrap());
    let router_ids = BTreeSet::from_iter(fixture.list_pending_ids());
    let fixture = fixture.restore_backup();
    assert_eq!(fixture.apply_session(&refused, false), Err(ApiError::Busy));
    // The routers have not answered, so the seat is taken, but the lost ticket is not refunded.
    assert_eq!(
        [&refused, &ticket].map(|session| fixture.apply_session(session, true)),
        [Ok(()), Err(ApiError::Busy)]
    );
    fixture.transact(|store| store.merge_revocations(TITLE_ID, &router_ids));
    fixture.record_check(HOLD_DURATION_S, None);
    fixture.apply_session(&ticket, true).unwrap();
    assert_eq!((fixture.count_tickets(), fixture.list_due_payments()), (1, vec![refused.0]));
}

#[test]
fn lost_tickets_restore_a_raised_limit() {
    for seat_count in [Some(2), None] {
        let fixture = Fixture::create_with_backup_of_one_seat();
        fixture.change_showing(0, create_schedule(None, Some(seat_count))).unwrap();
        let sessions = [0, 1].map(|index| fixture.start_session(0, index));
        let fixture = fixture.restore_and_merge_revocations(1);
        sessions.iter().for_each(|session| fixture.apply_session(session, true).unwrap());
        assert_eq!((fixture.count_tickets(), fixture.get_showing().seat_count), (2, seat_count));
    }
}

#[test]
fn restored_move_cancels_the_refund_of_a_ticket_that_seemed_to_have_expired() {
    let (fixture, now_s) = (Fixture::create_with_showing(None), 2 * START_S);
    fixture.pay_offer("film");
    fixture.record_heartbeat(1, Ok(()));
    fixture.save_backup();
    fixture.change_showing(10, create_schedule(Some(3 * START_S), None)).unwrap();
    let router_ids = BTreeSet::from_iter(fixture.list_pending_ids());
    let fixture = fixture.restore_backup();
    // The check of another title ends the downtime.
    fixture.resume_service(now_s);
    assert_eq!(fixture.count_sendable_refunds(now_s), 0);
    let merge = |store: &Store| store.merge_revocations(TITLE_ID, &router_ids);
    fixture.database.transact_at(now_s, merge).unwrap();
    fixture.record_check(now_s, None);
    assert_eq!(
        (fixture.list_due_payments(), fixture.list_unlocked(3 * START_S)[0]),
        (vec![], true)
    );
}

#[test]
fn late_payment_for_an_ended_showing_takes_only_a_free_seat_of_the_next_one() {
    let fixture = Fixture::create_with_showing(Some(3));
    let payments = [0, 1, 2].map(|index| fixture.order_ticket(START_S - 1, index).unwrap());
    let now_s = START_S + 100;
    fixture.change_showing(now_s, create_schedule(Some(2 * START_S), Some(Some(2)))).unwrap();
    fixture.settle_at(now_s, &fixture.order_ticket(now_s, 3).unwrap());
    payments.iter().for_each(|payment| fixture.settle_at(now_s, payment));
    assert_eq!(fixture.count_tickets(), 2);
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"; 2]);
}

#[test]
fn grace_period_of_an_earlier_rental_is_no_ticket() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    let options = AccessOptions { proof: fixture.get_access(0).proof, ..Default::default() };
    let now_s = PERIOD_S + 2;
    assert!(fixture.get_access_with(now_s, options).link.is_some());
    fixture.change_showing(now_s, create_schedule(Some(now_s + 15), None)).unwrap();
    for now_s in [now_s, now_s + 15] {
        assert_eq!(fixture.get_access_with(now_s, options).find_revision_id(), None);
    }
}

#[test]
fn one_network_takes_only_a_part_of_the_free_seats() {
    for (seat_count, expected_count) in [(30, 10), (200, 20)] {
        let fixture = Fixture::create_with_showing(Some(seat_count));
        fixture.change_listing(change_offers("film=free")).unwrap();
        let claim_seat = |index: u8, address: &str| {
            let (viewer, offer) = (ViewerId([index; 32]), parse_offer("film"));
            fixture.database.transact_at(0, |store| {
                store.claim_offer(viewer, &offer, None)?;
                store.count_free_seat(viewer, &offer, address.parse().unwrap())
            })
        };
        let results = (0..30).map(|index| claim_seat(index, &format!("2001:db8::{index}")));
        assert_eq!(results.filter(Result::is_ok).count(), expected_count);
        assert_eq!(claim_seat(30, "2001:db8::1"), Err(Conflict::TooManySeats.into()));
        assert_eq!([claim_seat(0, "2001:db8::1"), claim_seat(30, "192.0.2.1")], [Ok(()), Ok(())]);
    }
}
