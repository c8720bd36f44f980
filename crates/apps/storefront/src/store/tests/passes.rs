//! Passes.

use blindcast_listing::{DetailChanges, PassTerms};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

/// The first two have one owner.
const FILM_IDS: [TitleId; 3] = [TITLE_ID, TitleId([5; 16]), TitleId([6; 16])];
const FEBRUARY_S: u64 = 31 * 86_400;
const START_S: u64 = FEBRUARY_S - 200;
const END_S: u64 = FEBRUARY_S + 400;

/// Returns a storefront with a pass of 10 EUR that lacks the consent for its last film.
fn create_pass() -> (Fixture, String) {
    let details = DetailChanges { collections: Some("Season".into()), ..Default::default() };
    let (fixture, changes) =
        (Fixture::new(), ListingChanges { details, ..change_offers("film=3.50") });
    fixture.change_listing(changes.clone()).unwrap();
    fixture.publish_other(FILM_IDS[1], OWNER, changes.clone()).unwrap();
    fixture.publish_other(FILM_IDS[2], 9, changes).unwrap();
    let terms = PassTerms {
        collection: "Season".into(),
        price: Amount(10_000),
        currency: "EUR".into(),
        starts_at: START_S,
        ends_at: END_S,
        voucher_count: 2,
    };
    let id = fixture.transact(|store| store.propose_pass(TITLE_ID, &terms, &[]));
    (fixture, id)
}

impl Fixture {
    fn set_consent(&self, id: &str, is_given: bool) {
        self.transact(|store| store.change_pass_consent(FILM_IDS[2], id, is_given));
    }

    fn list_playable_films(&self, viewer: ViewerId, now_s: u64) -> [bool; 3] {
        FILM_IDS.map(|id| {
            let read_access = |store: &Store| issue_access(store, viewer, id, Default::default());
            self.database.transact_at(now_s, read_access).unwrap().link.is_some()
        })
    }
}

/// Returns the gross and the refunded amount of each film.
fn sum_earnings(store: &Store, month: Option<&str>) -> ApiResult<[[String; 2]; 3]> {
    let earnings = store.list_earnings(None, month)?;
    Ok(FILM_IDS.map(|id| {
        let mut totals = Totals::default();
        earnings
            .iter()
            .filter(|row| row.title_id == id)
            .for_each(|row| totals.add_totals(row.totals));
        let [gross, refunded, _] = totals.format_amounts("EUR");
        [gross, refunded]
    }))
}

#[test]
fn pass_needs_every_consent_and_plays_only_between_its_dates() {
    let (fixture, id) = create_pass();
    let start_order =
        |viewer| fixture.database.transact_at(0, |store| store.start_pass_order(viewer, &id));
    assert_eq!(start_order(VIEWER).err(), Some(Conflict::NotOnSale.into()));
    fixture.set_consent(&id, true);
    let (payment, _) = start_order(VIEWER).unwrap();
    assert_eq!(start_order(VIEWER).err(), Some(Conflict::PaymentPending.into()));
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!(start_order(VIEWER).err(), Some(Conflict::AlreadyRented.into()));
    fixture.set_consent(&id, false);
    assert_eq!(start_order(OTHER_VIEWER).err(), Some(Conflict::NotOnSale.into()));
    for (now_s, expected) in
        [(START_S - 1, false), (START_S, true), (END_S - 1, true), (END_S, false)]
    {
        assert_eq!(fixture.list_playable_films(VIEWER, now_s), [expected; 3], "{now_s}");
    }
    let earnings = fixture.transact(|store| sum_earnings(store, None));
    assert_eq!(earnings.map(|[gross, _]| gross), ["3.33", "3.33", "3.34"]);
}

#[test]
fn proposer_gets_the_unused_codes_again_and_a_holder_sees_when_the_pass_opens() {
    let (fixture, id) = create_pass();
    fixture.set_consent(&id, true);
    let codes = [(); 2]
        .map(|()| fixture.transact(|store| store.create_pass_vouchers(TITLE_ID, &id, 1)).remove(0));
    let list_codes =
        |title_id| fixture.database.transact_at(0, |store| store.list_pass_vouchers(title_id, &id));
    assert_eq!(list_codes(TITLE_ID).unwrap(), codes);
    assert!(matches!(list_codes(FILM_IDS[2]), Err(ApiError::Forbidden(_))));
    fixture.transact(|store| store.redeem_pass_voucher(VIEWER, &id, &codes[0]));
    assert_eq!(list_codes(TITLE_ID).unwrap(), codes[1..]);
    let find_start = |now_s| {
        fixture
            .database
            .transact_at(now_s, |store| store.find_upcoming_pass_start(VIEWER, FILM_IDS[1]))
    };
    assert_eq!([START_S - 1, START_S].map(find_start), [Ok(Some(START_S)), Ok(None)]);
}

#[test]
fn code_that_a_restore_has_lost_is_not_created_again() {
    let (fixture, id) = create_pass();
    let create_codes = |store: &Store| store.create_pass_vouchers(TITLE_ID, &id, 1);
    fixture.save_backup();
    let lost_codes = fixture.transact(create_codes);
    assert_ne!(fixture.restore_backup().transact(create_codes), lost_codes);
}

#[test]
fn proposal_that_names_its_films_gives_others_of_the_collection_no_share_and_no_veto() {
    let (fixture, id) = create_pass();
    let terms = fixture.transact(|store| store.get_pass(&id)).terms;
    let propose = |ids: &[TitleId]| {
        fixture.database.transact_at(0, |store| store.propose_pass(TITLE_ID, &terms, ids))
    };
    let id = propose(&FILM_IDS[1..2]).unwrap();
    let films = fixture.transact(|store| store.list_pass_films(&id));
    let shares = Vec::from_iter(films.iter().map(|film| (film.title_id, film.share.0)));
    assert_eq!(shares, [(TITLE_ID, 5000), (FILM_IDS[1], 5000)]);
    assert!(fixture.transact(|store| store.get_pass(&id)).is_on_sale);
    assert!(propose(&[TitleId([77; 16])]).unwrap_err().to_string().contains("is not published in"));
}

#[test]
fn payment_that_names_one_share_opens_nothing_and_is_due_a_refund() {
    let (fixture, id) = create_pass();
    fixture.set_consent(&id, true);
    let (payment, _) = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
    let share =
        fixture.transact(|store| store.get_order(&format!("{}-1", payment.order_id))).payment;
    fixture.transact(|store| store.settle_order(&share));
    assert_eq!(fixture.list_playable_films(VIEWER, START_S), [false; 3]);
    assert_eq!(fixture.list_refund_reasons(), ["wrong amount"]);
    fixture.transact(|store| store.refund_order(&share.order_id));
    fixture.transact(|store| store.settle_order(&payment));
    assert_eq!(fixture.list_playable_films(VIEWER, START_S), [true; 3]);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn only_the_proposer_creates_vouchers_and_only_the_agreed_number() {
    let (fixture, id) = create_pass();
    let create = |title_id, count| {
        fixture.database.transact_at(0, |store| store.create_pass_vouchers(title_id, &id, count))
    };
    assert!(matches!(create(FILM_IDS[2], 1), Err(ApiError::Forbidden(_))));
    let code = create(FILM_IDS[1], 1).unwrap().remove(0);
    assert!(create(TITLE_ID, 2).unwrap_err().to_string().contains("of which 1 remain"));
    let redeem = |viewer| {
        fixture.database.transact_at(0, |store| store.redeem_pass_voucher(viewer, &id, &code))
    };
    assert_eq!(redeem(VIEWER), Err(Conflict::NotOnSale.into()));
    fixture.set_consent(&id, true);
    assert_eq!([redeem(VIEWER), redeem(VIEWER)], [Ok(()), Ok(())]);
    assert!(matches!(redeem(OTHER_VIEWER), Err(ApiError::Forbidden(_))));
    assert_eq!(fixture.list_playable_films(VIEWER, START_S), [true; 3]);
}

/// Sells the pass, refunds 6 EUR of it and deletes its first film. Returns that film's due refund.
fn create_due_share() -> (Fixture, Payment) {
    let (fixture, id) = create_pass();
    fixture.set_consent(&id, true);
    let (payment, _) = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
    fixture.transact(|store| store.settle_order(&payment));
    fixture.transact(|store| store.refund_payment(&payment.order_id, Some(Amount(6000)), None));
    fixture.record_check(0, Some(true));
    let due = fixture.transact(|store| store.list_due_refunds(None)).remove(0).payment;
    (fixture, due)
}

fn list_refunded_amounts(fixture: &Fixture) -> [String; 3] {
    fixture.transact(|store| sum_earnings(store, None)).map(|[_, refunded]| refunded)
}

#[test]
fn due_refund_of_a_share_excludes_its_earlier_refunds() {
    let (fixture, due) = create_due_share();
    assert_eq!(due.amount, Amount(1340));
    fixture.transact(|store| store.refund_payment(&due.order_id, Some(due.amount), None));
    assert_eq!(list_refunded_amounts(&fixture), ["3.33", "2.00", "2.01"]);
    assert!(fixture.list_refund_reasons().is_empty());
}

#[test]
fn refund_event_of_a_share_without_an_amount_lowers_no_other_film() {
    let (fixture, due) = create_due_share();
    fixture.transact(|store| store.refund_order(&due.order_id));
    assert_eq!(list_refunded_amounts(&fixture), ["3.33", "2.00", "2.01"]);
    assert_eq!(fixture.list_playable_films(VIEWER, START_S), [false, true, true]);
}

fn create_sold_pass() -> Fixture {
    let (fixture, id) = create_pass();
    fixture.set_consent(&id, true);
    let (payment, _) = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
    fixture.transact(|store| store.settle_order(&payment));
    fixture
}

impl Fixture {
    /// Asserts that no refund is due, and that all films of the pass play until `expiry_s`.
    fn assert_pass_expiry(&self, expiry_s: u64) {
        assert_eq!(self.transact(|store| store.list_due_refunds(None)).len(), 0);
        assert_eq!(self.list_playable_films(VIEWER, expiry_s - 1), [true; 3]);
        assert_eq!(self.list_playable_films(VIEWER, expiry_s), [false; 3]);
    }
}

#[test]
fn outage_at_the_end_of_a_pass_extends_it_and_refunds_nothing() {
    let fixture = create_sold_pass();
    fixture.database.transact_at(END_S - 10, |store| store.start_outage(END_S - 10)).unwrap();
    fixture.database.transact_at(END_S + 1, |store| store.end_outage()).unwrap();
    fixture.assert_pass_expiry(END_S + 11);
}

#[test]
fn restore_extends_a_pass_that_has_ended_in_an_outage() {
    for is_ended_before_restore in [false, true] {
        let fixture = create_sold_pass();
        fixture.record_heartbeat(END_S - 10, Ok(()));
        fixture.save_backup();
        if is_ended_before_restore {
            fixture.resume_service(END_S + 1);
            fixture.record_heartbeat(END_S + 1, Ok(()));
        }
        let fixture = fixture.restore_backup();
        fixture.resume_service(END_S + 50);
        fixture.assert_pass_expiry(END_S + 60);
    }
}

#[test]
fn restore_extends_a_pass_that_has_ended_while_the_database_lacked_it() {
    let (fixture, id) = create_pass();
    let rename_backup = |fixture: &Fixture, source, target| {
        std::fs::rename(fixture.get_path(source), fixture.get_path(target)).unwrap();
    };
    fixture.set_consent(&id, true);
    fixture.record_heartbeat(1, Ok(()));
    fixture.save_backup();
    rename_backup(&fixture, "backup", "before-sale");
    let (payment, _) = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
    fixture.transact(|store| store.settle_order(&payment));
    fixture.record_heartbeat(END_S - 10, Ok(()));
    fixture.save_backup();
    rename_backup(&fixture, "backup", "after-sale");
    rename_backup(&fixture, "before-sale", "backup");
    let fixture = fixture.restore_backup();
    fixture.resume_service(END_S + 5);
    fixture.record_heartbeat(END_S + 5, Ok(()));
    rename_backup(&fixture, "after-sale", "backup");
    let fixture = fixture.restore_backup();
    fixture.resume_service(END_S + 5);
    fixture.assert_pass_expiry(END_S + 15);
}

#[test]
fn restore_during_an_outage_of_reads_refunds_no_pass_that_has_ended_in_it() {
    let fixture = create_sold_pass();
    fixture.record_heartbeat(END_S - 20, Ok(()));
    fixture.save_backup();
    fixture.transact(|store| {
        store.start_read_outage(TITLE_ID, store.get_title(TITLE_ID)?.revision_id, END_S - 10)
    });
    // Routers without a leader still answer, so the heartbeats continue.
    fixture.record_heartbeat(END_S + 5, Ok(()));
    let fixture = fixture.restore_backup();
    fixture.resume_service(END_S + 20);
    assert_eq!(fixture.count_sendable_refunds(END_S + 20), 0);
    fixture.record_check(END_S + 30, None);
    assert_eq!(fixture.list_refund_reasons().len(), 0);
    assert_eq!(fixture.list_expiries(), [END_S + 40]);
}

#[test]
fn share_that_has_ended_before_a_confirmed_denial_is_extended_and_not_refunded() {
    let (fixture, now_s) = (create_sold_pass(), END_S + 1);
    let start_outage = |store: &Store| {
        store.start_read_outage(TITLE_ID, store.get_title(TITLE_ID)?.revision_id, END_S - 10)
    };
    fixture.record_check(END_S - 10, None);
    fixture.database.transact_at(now_s, start_outage).unwrap();
    fixture.record_check(now_s, Some(true));
    fixture.assert_no_refund();
    fixture.record_check(now_s + 9, None);
    assert_eq!(fixture.list_expiries(), [END_S + 20]);
}

/// A pass's payment in the provider's ledger.
struct Sale {
    payment: Payment,
    terms: OrderTerms,
    paid_at: u64,
    refunds: Vec<ListedRefund>,
}

impl Sale {
    fn get_remainder(&self) -> u64 {
        let succeeded = self.refunds.iter().filter(|listed| listed.state == RefundState::Succeeded);
        self.payment.amount.0 - succeeded.map(|listed| listed.refund.amount.0).sum::<u64>()
    }
}

struct History {
    fixture: Fixture,
    pass_id: String,
    rng: StdRng,
    now_s: u64,
    has_stripe: bool,
    sales: Vec<Sale>,
}

impl History {
    fn transact<T>(&self, operation: impl FnMut(&Store) -> ApiResult<T>) -> T {
        self.fixture.database.transact_at(self.now_s, operation).unwrap()
    }

    /// Reports the payment of a sale, or its refunds, or both.
    fn report_sale(&self, index: usize, has_payment: bool, has_refunds: bool) {
        let Sale { payment, terms, paid_at, refunds } = &self.sales[index];
        self.transact(|store| {
            let id = &payment.order_id;
            let is_lost = store.find_order(id)?.is_none();
            assert!(!is_lost || store.recreate_order(terms, payment)?);
            if self.has_stripe && (has_refunds || is_lost) {
                store.record_refund_list(id, refunds)?;
            }
            for listed in refunds.iter().filter(|_| has_refunds && !self.has_stripe) {
                store.refund_payment(
                    listed.share_id.as_ref().unwrap_or(id),
                    Some(listed.refund.amount),
                    None,
                )?;
            }
            if has_payment {
                store.set_provider_ids(id, None, self.has_stripe.then_some(id))?;
                store.settle_order(payment)?;
                store.set_payment_time(id, *paid_at, false)?;
            }
            Ok(())
        });
    }

    fn report_all_sales(&self) {
        (0..self.sales.len()).for_each(|index| self.report_sale(index, true, true));
    }

    /// Two refunds of one amount would look like a repeated event, except to Stripe.
    fn add_refund(&mut self, index: usize, amount: u64, share_id: Option<String>) {
        let sale = &mut self.sales[index];
        let refund =
            Refund { created_at: self.now_s, amount: Amount(amount.min(sale.get_remainder())) };
        let is_repeated = |other: &ListedRefund| {
            (other.refund.amount, &other.share_id) == (refund.amount, &share_id)
        };
        if refund.amount.0 > 0 && (self.has_stripe || !sale.refunds.iter().any(is_repeated)) {
            let id = format!("{}/{}", sale.payment.order_id, sale.refunds.len());
            sale.refunds.push(ListedRefund { id, refund, state: RefundState::Succeeded, share_id });
        }
    }

    /// Each due refund must lower the earnings of its own film, and of no other.
    fn send_due_refunds(&mut self) {
        self.report_all_sales();
        for order in self.transact(|store| store.list_due_refunds(None)) {
            let id = order.payment.order_id;
            if !self.transact(|store| store.is_refund_sendable(&id)) {
                continue;
            }
            let listed = self.transact(|store| store.list_automatic_refunds(false));
            assert_eq!(
                listed.contains(&(id.clone(), get_paid_order_id(&id).into())),
                self.has_stripe
            );
            let remainder = self.transact(|store| store.find_share_remainder(&id)).unwrap().amount;
            let index =
                self.sales.iter().position(|sale| sale.payment.order_id == get_paid_order_id(&id));
            let before = self.transact(|store| sum_earnings(store, None));
            self.add_refund(index.unwrap(), remainder.0, Some(id.clone()));
            self.report_sale(index.unwrap(), false, true);
            let after = self.transact(|store| sum_earnings(store, None));
            assert_eq!(
                [0, 1, 2].map(|film| before[film] != after[film]),
                FILM_IDS.map(|film| film == order.offer.title_id)
            );
        }
    }

    fn run_step(&mut self) {
        let index = self.rng.random_range(0..self.sales.len().max(1));
        let (viewer, film_id) =
            (ViewerId([self.rng.random_range(0..12); 32]), FILM_IDS[self.rng.random_range(0..3)]);
        let is_unusual = self.rng.random_bool(0.25);
        match self.rng.random_range(0..12) {
            0..3 => {
                let start_order = |store: &Store| store.start_pass_order(viewer, &self.pass_id);
                let Ok((payment, terms)) =
                    self.fixture.database.transact_at(self.now_s, start_order)
                else {
                    return;
                };
                if is_unusual {
                    self.transact(|store| store.cancel_order(&payment.order_id));
                }
                self.sales.push(Sale { payment, terms, paid_at: self.now_s, refunds: Vec::new() });
            }
            3 | 4 if !self.sales.is_empty() => self.report_sale(index, !is_unusual, is_unusual),
            5 if !self.sales.is_empty() => {
                let amount = if is_unusual { u64::MAX } else { 10 * self.rng.random_range(1..400) };
                self.add_refund(index, amount, None);
            }
            6 if self.has_stripe && !self.sales.is_empty() => {
                self.sales[index]
                    .refunds
                    .iter_mut()
                    .take(1)
                    .for_each(|listed| listed.state = RefundState::Failed);
            }
            7 => self.transact(|store| {
                let denial = TitleDenial { reason: "deleted".into(), is_final: true, scopes: None };
                let revision_id = store.get_title(film_id)?.revision_id;
                store.record_check(film_id, revision_id, is_unusual.then_some(&denial), store.now_s)
            }),
            8 => self.send_due_refunds(),
            _ => self.now_s += self.rng.random_range(1..30),
        }
    }

    fn check_sales(&self, store: &Store) -> ApiResult<()> {
        let mut totals = Totals::default();
        store.list_earnings(None, None)?.iter().for_each(|row| totals.add_totals(row.totals));
        let net = Amount(self.sales.iter().map(Sale::get_remainder).sum());
        assert_eq!(totals.format_amounts("EUR")[2], net.format_number("EUR"));
        let count = self.sales.len() as u64;
        let expected = [3330, 3330, 3340].map(|share| Amount(count * share).format_number("EUR"));
        assert_eq!(sum_earnings(store, None)?.map(|[gross, _]| gross), expected);
        for sale in &self.sales {
            let rentals = store.list_viewer_rentals(sale.terms.viewer, None)?;
            for share in store.list_shares(&sale.payment.order_id)? {
                let rental = rentals.iter().find(|rental| Some(rental.id) == share.rental_id);
                let is_served =
                    rental.is_some_and(|rental| !rental.is_revoked && rental.expires_at >= END_S);
                let is_refunded = share.refunded_at.is_some();
                assert!(
                    is_served || is_refunded || share.refund_reason.is_some(),
                    "{:?}",
                    share.payment
                );
                assert!(!(is_served && is_refunded), "{:?}", share.payment);
            }
        }
        Ok(())
    }
}

/// Even seeds have a provider that only sends events, and odd ones have Stripe and a restore.
#[test]
fn every_share_is_served_or_refunded_and_the_statement_equals_the_ledger() {
    let (seed_count, mut refund_count) =
        (std::env::var("SEED_COUNT").map_or(12, |text| text.parse().unwrap()), 0);
    for seed in 0..seed_count {
        println!("seed {seed}");
        let ((fixture, pass_id), rng) = (create_pass(), StdRng::seed_from_u64(seed));
        fixture.set_consent(&pass_id, true);
        let mut history = History {
            fixture,
            pass_id,
            rng,
            now_s: START_S - 100,
            has_stripe: seed % 2 == 1,
            sales: Vec::new(),
        };
        (0..20).for_each(|_| history.run_step());
        if history.has_stripe {
            history.fixture.save_backup();
            (0..15).for_each(|_| history.run_step());
            history.fixture = history.fixture.restore_backup();
        }
        while history.now_s < FEBRUARY_S {
            history.run_step();
        }
        history.report_all_sales();
        let january = history.transact(|store| sum_earnings(store, Some("1970-01")));
        (0..60).for_each(|_| history.run_step());
        history.report_all_sales();
        history.transact(|store| history.check_sales(store));
        assert_eq!(history.transact(|store| sum_earnings(store, Some("1970-01"))), january);
        let refunds = history.sales.iter().flat_map(|sale| &sale.refunds);
        refund_count += refunds.filter(|listed| listed.share_id.is_some()).count() as u64;
    }
    assert!(refund_count > seed_count, "the histories have only {refund_count} refunds of shares");
}

#[test]
fn refund_of_a_due_share_counts_in_full_before_and_after_a_later_partial_refund() {
    for is_reordered in [false, true] {
        let (fixture, id) = create_pass();
        fixture.set_consent(&id, true);
        let (payment, _) = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
        fixture.transact(|store| store.settle_order(&payment));
        fixture.record_check(0, Some(true));
        let due = fixture.transact(|store| store.list_due_refunds(None)).remove(0).payment;
        let mut events = [(due.order_id, None), (payment.order_id, Some(Amount(2000)))];
        events.rotate_left(is_reordered.into());
        for ((order_id, amount), now_s) in events.iter().zip(1..) {
            let refund = |store: &Store| store.refund_payment(order_id, *amount, None);
            fixture.database.transact_at(now_s, refund).unwrap();
        }
        let earnings = fixture.transact(|store| sum_earnings(store, None));
        assert_eq!(earnings.map(|[_, refunded]| refunded), ["3.33", "0.99", "1.01"]);
    }
}

#[test]
fn replay_of_a_failed_and_repeated_refund_of_one_share_spares_the_others() {
    let (fixture, id) = create_pass();
    fixture.set_consent(&id, true);
    let (payment, _) = fixture.transact(|store| store.start_pass_order(VIEWER, &id));
    fixture.transact(|store| store.settle_order(&payment));
    fixture.record_check(0, Some(true));
    let share = fixture.transact(|store| store.list_due_refunds(None)).remove(0).payment;
    let (refund, state) = (Refund { created_at: 1, amount: share.amount }, RefundState::Succeeded);
    let listed = ListedRefund { id: "re".into(), refund, state, share_id: Some(share.order_id) };
    fixture.transact(|store| {
        store.record_refund_list(&payment.order_id, std::slice::from_ref(&listed))
    });
    let replay = |store: &Store| {
        super::refunds::replay_failed_refund(store, &payment.order_id, &listed, 5, true)
    };
    fixture.database.transact_at(9, replay).unwrap();
    let earnings = fixture.transact(|store| sum_earnings(store, None));
    assert_eq!(earnings.map(|[_, refunded]| refunded), ["3.33", "0.00", "0.00"]);
    assert_eq!(fixture.list_playable_films(VIEWER, START_S), [false, true, true]);
    assert!(fixture.transact(|store| store.list_due_refunds(None)).is_empty());
}

#[test]
fn pass_voucher_whose_rentals_a_restore_has_lost_works_only_for_its_viewer() {
    let (fixture, id) = create_pass();
    fixture.set_consent(&id, true);
    let code = fixture.transact(|store| store.create_pass_vouchers(TITLE_ID, &id, 1)).remove(0);
    fixture.save_backup();
    fixture.transact(|store| store.redeem_pass_voucher(VIEWER, &id, &code));
    let router_ids = fixture.transact(|store| store.list_voucher_markers(VIEWER, TITLE_ID));
    let router_ids = router_ids.into_iter().map(|(_, id)| id).collect();
    let fixture = fixture.restore_backup();
    fixture.transact(|store| store.merge_revocations(TITLE_ID, &router_ids));
    fixture.record_check(0, None);
    let redeem = |viewer| {
        fixture.database.transact_at(0, |store| store.redeem_pass_voucher(viewer, &id, &code))
    };
    assert!(matches!([OTHER_VIEWER, VIEWER].map(redeem), [Err(ApiError::Forbidden(_)), Ok(())]));
    assert_eq!(fixture.list_playable_films(VIEWER, START_S), [true; 3]);
}
