//! Random histories, in which each payment must end as a rental, a refund or a due refund, and no
//! refund may become due without evidence.
//!
//! Even seeds have a provider that only sends events. Odd ones have Stripe, whose lists and times
//! the storefront can read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use blindcast_listing::{Scope, Share, ShowingChange};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::{co_producers::get_member, replay::create_held_payment, showings::create_schedule, *};
use crate::{
    access::start_access,
    revision::{Revision, RevisionId},
};

const SCOPES: [&str; 3] = ["film", "chapter:1", "chapter:2"];
const FEBRUARY_S: u64 = 31 * 86_400;
const MIN_OUTAGE_S: u64 = 10;
const WRONG_AMOUNT: Amount = Amount(10);

/// A payment in the provider's ledger, or the order of 0 of a wholly credited film.
struct Entry {
    payment: Payment,
    terms: OrderTerms,
    /// See `get_content`.
    content: Option<String>,
    paid_at: u64,
    refunds: Vec<Refund>,
    /// Seconds in which the viewer could get a link that plays the rental.
    played_s: u64,
    /// Its value when the routers last said that they deliver the rental.
    checked_played_s: u64,
    /// The owner has revoked the rental.
    is_revoked: bool,
    /// A restore has lost the order, and the operator has returned the payment by hand.
    is_unknown: bool,
    /// Its event has been delivered at least once.
    is_settled: bool,
    /// When the routers first refused the rental while it ran, unless they have delivered it since.
    refused_at: Option<u64>,
    /// Its rental had ended when the routers first reported the deletion of its revision.
    has_ended_before_deletion: bool,
    /// Its rental has played to its end, and no restore has given it time that the routers deliver.
    has_expired: bool,
    /// Something has happened that justifies a refund.
    has_evidence: bool,
}

impl Entry {
    fn get_remainder(&self) -> u64 {
        self.payment.amount.0 - self.refunds.iter().map(|refund| refund.amount.0).sum::<u64>()
    }

    fn find_rental(&self, store: &Store) -> ApiResult<Option<Rental>> {
        let order = store.find_order(&self.payment.order_id)?;
        let id =
            order.filter(|order| order.payment == self.payment).and_then(|order| order.rental_id);
        let rentals = store.list_viewer_rentals(self.terms.viewer, None)?;
        Ok(rentals.into_iter().find(|rental| Some(rental.id) == id))
    }
}

/// A chapter's title names its content.
fn get_content(revision: &Revision, scope: &Scope) -> Option<String> {
    let Scope::Chapter(number) = scope else { return None };
    Some(revision.metadata.chapters[number - 1].title.clone())
}

fn get_root(revision: &Revision) -> String {
    revision.issuer.header.get_root().to_string()
}

/// What the routers would answer.
#[derive(Default)]
struct Routers {
    is_down: bool,
    is_taken_down: bool,
    lost_roots: BTreeSet<String>,
    /// The number of the one unreadable chapter of each root that has one.
    lost_chapters: BTreeMap<String, usize>,
    /// Each revision has a track `subtitle:N` with the count at its publication.
    deletion_count: usize,
}

impl Routers {
    fn get_subtitle_name(&self) -> String {
        let suffix =
            if self.deletion_count == 0 { "fr".into() } else { self.deletion_count.to_string() };
        format!("subtitle:{suffix}")
    }

    fn find_denial(&self, revision: &Revision) -> Option<TitleDenial> {
        let is_final = revision.metadata.find_track(&self.get_subtitle_name()).is_none();
        let is_refused = is_final || self.is_taken_down;
        let reason = if is_refused { "denied" } else { DATA_LOSS_REASON };
        (is_refused || self.lost_roots.contains(&get_root(revision)))
            .then(|| TitleDenial { reason: reason.into(), is_final, scopes: None })
            .or_else(|| {
                let chapter = Scope::Chapter(*self.lost_chapters.get(&get_root(revision))?);
                let scopes = Some([Scope::Film, chapter].into());
                Some(TitleDenial { reason: "denied".into(), is_final, scopes })
            })
    }

    fn delivers_scope(&self, revision: &Revision, scope: &Scope) -> bool {
        self.find_denial(revision)
            .is_none_or(|denial| denial.scopes.is_some_and(|lost| !lost.contains(scope)))
    }
}

struct History {
    fixture: Fixture,
    rng: StdRng,
    now_s: u64,
    has_stripe: bool,
    ledger: Vec<Entry>,
    /// The index in `ledger` of each undelivered event, and whether it is a refund.
    events: Vec<(usize, bool)>,
    routers: Routers,
    is_outage_ended: bool,
    restored_at: u64,
    /// The published revisions that the routers have, by their roots.
    revisions: BTreeMap<String, DelegatedTitle>,
    /// The offers of each new revision.
    offers: &'static str,
    /// Separate from `rng`, so that co-producers alter no other step of a seed.
    share_rng: StdRng,
    /// The start of each change of a co-producer, its member's number and its share.
    share_changes: Vec<(u64, u8, u16)>,
    /// What the routers have recorded of those changes.
    share_markers: BTreeSet<RentalId>,
    /// The first reaches the routers. The second reaches none from the time `cut_off_at`.
    instances: [InstanceId; 2],
    cut_off_at: Option<u64>,
    /// A machine that has returned after a restore on another one, and is read-only.
    former_fixture: Option<Fixture>,
}

impl History {
    fn new(seed: u64) -> Self {
        Self {
            fixture: Fixture::new(),
            rng: StdRng::seed_from_u64(seed),
            now_s: FEBRUARY_S - 6 * PERIOD_S,
            has_stripe: seed % 2 == 1,
            ledger: Vec::new(),
            events: Vec::new(),
            routers: Routers::default(),
            is_outage_ended: false,
            restored_at: 0,
            revisions: BTreeMap::new(),
            offers: "chapters=1",
            share_rng: StdRng::seed_from_u64(!seed),
            share_changes: Vec::new(),
            share_markers: BTreeSet::new(),
            instances: [(); 2].map(|()| InstanceId::generate()),
            cut_off_at: None,
            former_fixture: None,
        }
    }

    /// Delivers all events, lets all rentals end, and compares the database with the ledger.
    fn finish_and_check(&mut self) {
        self.events.clone().into_iter().for_each(|event| self.deliver_event(event));
        // A held payment is listed, and counts in no statement.
        for held in self.transact(|store| store.list_held_payments(None)).unwrap() {
            let mut entries = self.ledger.iter_mut();
            entries
                .find(|entry| entry.payment.order_id == held.payment.order_id)
                .unwrap()
                .is_unknown = true;
        }
        self.routers =
            Routers { deletion_count: self.routers.deletion_count, ..Routers::default() };
        self.check_routers();
        self.transact(|store| self.check_credits(store)).unwrap();
        // A showing ends, and then every viewer returns.
        self.advance_clock(25 * PERIOD_S);
        self.transact(|store| {
            let mut rentals = store.list_title_rentals(TITLE_ID)?;
            rentals.retain(|rental| {
                let revision = store.get_revision(rental.revision_id).unwrap();
                rental.is_waiting && self.routers.find_denial(&revision).is_none()
            });
            rentals.iter().try_for_each(|rental| {
                store.start_rental(rental.public_id, rental.get_wait_s(&rentals, self.now_s))
            })
        })
        .unwrap();
        self.advance_clock(25 * PERIOD_S);
        self.transact(|store| self.check_payments(store)).unwrap();
        self.transact(|store| self.check_statement(store)).unwrap();
    }

    fn transact<T>(&self, operation: impl FnMut(&Store) -> ApiResult<T>) -> ApiResult<T> {
        self.fixture.database.transact_at(self.now_s, operation)
    }

    fn deliver_event(&mut self, event: (usize, bool)) {
        self.deliver_event_to(&self.fixture.database, event);
        self.record_settlements(&[event]);
    }

    /// Takes a first settlement that has started no rental for a refusal.
    fn record_settlements(&mut self, events: &[(usize, bool)]) {
        for &(index, _) in events.iter().filter(|(_, is_refund)| !is_refund) {
            let rental = self.transact(|store| self.ledger[index].find_rental(store)).unwrap();
            let is_available = |rental: &Rental| {
                self.transact(|store| store.is_scope_available(rental.revision_id, &rental.scope))
                    .unwrap()
            };
            // A replay can start a rental during a confirmed loss.
            let is_refused = (rental.as_ref())
                .is_some_and(|rental| rental.created_at == self.now_s && !is_available(rental));
            let entry = &mut self.ledger[index];
            let is_refused = is_refused && !entry.has_expired;
            entry.refused_at = entry.refused_at.or(is_refused.then_some(self.now_s));
            entry.has_evidence |= !entry.is_settled && rental.is_none();
            entry.is_settled = true;
        }
    }

    /// Records the evidence in the routers' answers and in the owner's and the provider's actions, and
    /// checks that every due refund has some.
    fn check_evidence(&mut self) {
        let read_entry = |store: &Store, entry: &Entry| {
            let has_refunded_credit = self.ledger.iter().any(|chapter| {
                entry.terms.credit.order_ids.contains(&chapter.payment.order_id)
                    && (!chapter.refunds.is_empty() || chapter.has_evidence)
            });
            let Some(rental) = entry.find_rental(store)? else {
                return Ok((None, false, has_refunded_credit));
            };
            let is_canceled = match rental.showing_id {
                Some(id) => store.find_showing_by_id(id)?.is_none(),
                None => false,
            };
            let revision = store.get_revision(rental.revision_id)?;
            let is_running = self.now_s < rental.expires_at
                && !rental.has_owed_time(self.now_s)
                && !entry.has_expired;
            let refused_at = match self.routers.is_down {
                true => entry.refused_at,
                false if self.routers.delivers_scope(&revision, &rental.scope) => None,
                false => entry.refused_at.or(is_running.then_some(self.now_s)),
            };
            let is_deleted =
                self.routers.find_denial(&revision).is_some_and(|denial| denial.is_final);
            let is_lost = refused_at.is_some_and(|time_s| {
                is_deleted || time_s < rental.starts_at && self.now_s >= time_s + PERIOD_S
            });
            let is_lost = is_lost || is_deleted && entry.checked_played_s == 0;
            let has_ended = is_deleted && !self.routers.is_down && refused_at.is_none();
            Ok((refused_at, has_ended, has_refunded_credit || is_canceled || is_lost))
        };
        let states: Vec<_> = self
            .transact(|store| self.ledger.iter().map(|entry| read_entry(store, entry)).collect())
            .unwrap();
        for (entry, (refused_at, has_ended, has_evidence)) in self.ledger.iter_mut().zip(states) {
            entry.has_ended_before_deletion |= has_ended;
            if !self.routers.is_down && refused_at.is_none() && !has_ended {
                entry.checked_played_s = entry.played_s;
            }
            (entry.refused_at, entry.has_evidence) =
                (refused_at, entry.has_evidence || has_evidence);
        }
        for order in self.transact(|store| store.list_due_refunds(None)).unwrap() {
            let entry = self.ledger.iter().find(|entry| {
                entry.payment.order_id == order.payment.order_id
                    && entry.payment.amount != WRONG_AMOUNT
            });
            // Of a replay's records, the model lacks only the order in which payments have taken seats.
            let can_refuse_replay = |store: &Store| {
                let sql =
                    "SELECT count(*) > 0 FROM showings WHERE seat_count IS NOT NULL OR is_canceled";
                Ok(order.rental_id.is_none()
                    && (store.query_value(sql, ())?
                        || order.chapter_credit.0 > 0
                        || !self.has_stripe && !order.was_pending))
            };
            let is_justified = entry.is_none_or(|entry| entry.has_evidence)
                || self.restored_at > 0 && self.transact(can_refuse_replay).unwrap();
            let describe = |store: &Store| {
                let sql =
                    "SELECT refund_evidence || ', ' || refund_reason FROM orders WHERE id = ?";
                let name: String = store.query_value(sql, [&order.payment.order_id])?;
                Ok((
                    name,
                    store.now_s,
                    entry.map(|entry| (entry.played_s, entry.find_rental(store))),
                ))
            };
            assert!(
                is_justified,
                "a refund is due without evidence: {:?}",
                self.transact(describe)
            );
            // A later publication can move the order away from its deleted revision.
            let entries = self.ledger.iter_mut();
            entries
                .filter(|entry| entry.payment.order_id == order.payment.order_id)
                .for_each(|entry| entry.has_evidence = true);
        }
    }

    fn deliver_event_to(&self, database: &Database, (index, is_refund): (usize, bool)) {
        let Entry { payment, terms, paid_at, refunds, is_unknown, .. } = &self.ledger[index];
        let Payment { order_id, amount, currency } = payment;
        if amount.0 == 0 {
            return;
        }
        let result = database.transact_at(self.now_s, |store| {
            if !self.has_stripe {
                return match is_refund {
                    true => store.refund_payment(order_id, Some(*amount), Some(currency)),
                    false => store.settle_order(payment),
                };
            }
            let is_lost = store.find_order(order_id)?.is_none();
            if is_lost && !store.recreate_order(terms, payment)? {
                if let Some(delegated) = self.revisions.get(&terms.root) {
                    store.rebuild_revision(TITLE_ID, &terms.root, delegated)?;
                }
                if !store.recreate_order(terms, payment)? {
                    return store.hold_payment(&create_held_payment(payment), false);
                }
            }
            if is_lost {
                store.mark_recreated_order(order_id, *paid_at)?;
            }
            store.release_held_payment(order_id)?;
            if is_lost || is_refund {
                store.set_provider_ids(order_id, None, Some(order_id))?;
                let mut list = Vec::new();
                for (number, refund) in refunds.iter().enumerate() {
                    let (id, Refund { amount, created_at }) =
                        (format!("{order_id}/{number}"), *refund);
                    // A bank takes back the money of every third payment.
                    if index % 3 == 0 {
                        let (payment_intent, changed_at) = (order_id.clone(), created_at);
                        store.record_dispute(&Dispute {
                            id,
                            payment_intent,
                            amount,
                            changed_at,
                            is_won: false,
                        })?;
                    } else {
                        list.push(ListedRefund {
                            id,
                            refund: *refund,
                            state: RefundState::Succeeded,
                            share_id: None,
                        });
                    }
                }
                store.record_refund_list(order_id, &list)?;
            }
            if is_lost || !is_refund {
                store.set_provider_ids(order_id, None, Some(order_id))?;
                store.date_replayed_payment(order_id, *paid_at)?;
                store.settle_order(payment)?;
                store.set_payment_time(order_id, *paid_at, false)?;
            }
            Ok(())
        });
        assert_eq!(result.err(), is_unknown.then_some(ApiError::NotFound("order")));
    }

    fn purchase_offer(&mut self, viewer: ViewerId, offer: OfferId) {
        let create_order = |store: &Store| {
            let address = (*viewer.0.first_chunk::<4>().unwrap()).into();
            Ok((
                store.start_order(viewer, &offer, address)?,
                store.find_current_revision(TITLE_ID)?,
            ))
        };
        let Ok(((payment, terms), Some(revision))) = self.transact(create_order) else { return };
        let content = get_content(&revision, &offer.scope);
        let session_id = self.has_stripe.then_some("cs");
        self.transact(|store| store.set_provider_ids(&payment.order_id, session_id, None)).unwrap();
        if self.rng.random_bool(0.1) {
            self.transact(|store| store.cancel_order(&payment.order_id)).unwrap();
        }
        let is_wrong = !self.has_stripe && self.rng.random_bool(0.2);
        let wrong = is_wrong.then(|| Payment { amount: WRONG_AMOUNT, ..payment.clone() });
        for payment in wrong.into_iter().chain([payment]) {
            self.add_entry(payment, terms.clone(), content.clone());
        }
    }

    fn add_entry(&mut self, payment: Payment, terms: OrderTerms, content: Option<String>) {
        self.events.push((self.ledger.len(), false));
        self.ledger.push(Entry {
            payment,
            terms,
            content,
            paid_at: self.now_s,
            refunds: Vec::new(),
            played_s: 0,
            checked_played_s: 0,
            is_revoked: false,
            is_unknown: false,
            is_settled: false,
            refused_at: None,
            has_ended_before_deletion: false,
            has_expired: false,
            has_evidence: false,
        });
    }

    /// Does nothing unless the viewer's chapters pay for the whole film.
    fn claim_credited_film(&mut self, viewer: ViewerId) {
        let offer = parse_offer("film");
        let claim = |store: &Store| {
            let previous_id = store.get_latest_rental_id()?;
            let (_, credit) =
                store.get_price_and_credit(viewer, &store.get_title(TITLE_ID)?, &offer.scope)?;
            store.claim_offer(viewer, &offer, None)?;
            let sql = "SELECT * FROM orders WHERE rental_id > ?";
            Ok((store.query_rows(sql, [previous_id], Order::from_row)?.pop(), credit))
        };
        let Ok((Some(order), credit)) = self.transact(claim) else { return };
        let terms = OrderTerms {
            viewer,
            offer,
            root: String::new(),
            rental_period_s: PERIOD_S,
            showing_id: None,
            seat_count: None,
            showing_end: None,
            pass_id: None,
            pass_record: None,
            credit,
        };
        self.add_entry(order.payment, terms, None);
    }

    /// Like `run_step`, but two viewers buy chapters and then the film, and more payments are refunded.
    fn run_step_with_credits(&mut self) {
        let viewer = ViewerId([self.rng.random_range(0..2); 32]);
        let is_on_sale = self.transact(|store| store.get_title(TITLE_ID)).unwrap().denial.is_none();
        match self.rng.random_range(0..20) {
            index @ 0..5 if is_on_sale => {
                self.purchase_offer(viewer, parse_offer(SCOPES[[0, 1, 1, 2, 2][index]]));
            }
            5 | 6 if is_on_sale => self.claim_credited_film(viewer),
            7 if !self.ledger.is_empty() => {
                let index =
                    self.rng.random_range(self.ledger.len().saturating_sub(4)..self.ledger.len());
                let is_partial = self.has_stripe && self.rng.random_bool(0.5);
                self.refund_entry(index, is_partial);
            }
            8..12 => {
                std::mem::take(&mut self.events)
                    .into_iter()
                    .for_each(|event| self.deliver_event(event));
                self.transact(|store| self.check_credits(store)).unwrap();
            }
            _ => self.run_step(),
        }
    }

    /// Returns the films' orders that have credited `entry`.
    fn list_crediting_entries(&self, entry: &Entry) -> Vec<&Entry> {
        let has_credited =
            |film: &&Entry| film.terms.credit.order_ids.contains(&entry.payment.order_id);
        self.ledger
            .iter()
            .filter(|film| film.payment.amount != WRONG_AMOUNT)
            .filter(has_credited)
            .collect()
    }

    /// Checks, after the delivery of all events, that payments cover the credit of each running rental,
    /// and that none pays for two.
    fn check_credits(&self, store: &Store) -> ApiResult<()> {
        let mut remainders = BTreeMap::<_, u64>::new();
        for chapter in self.ledger.iter().filter(|entry| entry.payment.amount != WRONG_AMOUNT) {
            let mut running_count = 0;
            for film in self.list_crediting_entries(chapter) {
                let rental = film.find_rental(store)?.filter(|rental| rental.is_active(self.now_s));
                // A chapter's refund after the end of the film's rental takes no owed time. An undecided
                // rental does not play.
                let sql = "SELECT count(*) > 0 FROM rentals JOIN orders ON rental_id = rentals.id
                    WHERE rentals.id = ? AND ended_at IS NULL AND NOT is_undecided";
                if store.query_value(sql, [rental.map(|rental| rental.id)])? {
                    let key = (&film.payment.order_id, film.terms.credit.amount);
                    *remainders.entry(key).or_default() += chapter.get_remainder();
                    running_count += 1;
                }
            }
            assert!(running_count <= 1, "{:?} pays for {running_count} films", chapter.payment);
        }
        for ((order_id, credit), remainder) in remainders {
            assert!(remainder >= credit.0, "{remainder} remains for {credit:?} of {order_id}");
        }
        Ok(())
    }

    fn refund_entry(&mut self, index: usize, is_partial: bool) {
        let entry = &mut self.ledger[index];
        let amount = Amount(if is_partial { 100 } else { u64::MAX }.min(entry.get_remainder()));
        entry.refunds.extend((amount.0 > 0).then_some(Refund { created_at: self.now_s, amount }));
        self.events.push((index, true));
    }

    fn send_automatic_refunds(&mut self) {
        for (order_id, _) in self.transact(|store| store.list_automatic_refunds(false)).unwrap() {
            let index = self.ledger.iter().position(|entry| entry.payment.order_id == order_id);
            self.deliver_event((index.unwrap(), true));
            if self.transact(|store| store.is_refund_sendable(&order_id)).unwrap() {
                self.transact(|store| store.end_order_rental(&order_id)).unwrap();
                self.refund_entry(index.unwrap(), false);
            }
        }
    }

    fn publish_revision(&mut self) {
        self.check_evidence();
        let (cut, subtitle) = (self.rng.random_range(0..2), self.routers.get_subtitle_name());
        let tracks = ["video", ["audio:de", "audio:fr"][self.rng.random_range(0..2)], &subtitle];
        let chapters =
            [["A", "B"], ["A", "B"], ["A", "C"], ["B", "A"]][self.rng.random_range(0..4)];
        let publish = |store: &Store| {
            let title = create_title_with(store.signing_key, cut, &chapters, &tracks);
            if self.routers.find_denial(&Revision::open(&title, store.signing_key)?).is_some() {
                return Ok(None);
            }
            let denial = self.routers.find_denial(&store.find_current_revision(TITLE_ID)?.unwrap());
            let is_restoration = denial.is_some_and(|denial| denial.is_final);
            store.publish_title(
                TITLE_ID,
                Some(&title),
                change_offers(self.offers),
                is_restoration,
            )?;
            Ok(Some((get_root(&Revision::open(&title, store.signing_key)?), title)))
        };
        let result = self.transact(publish).map(|revision| self.revisions.extend(revision));
        assert!(
            result.is_ok()
                || self.find_showing().is_some_and(|showing| showing.is_final(self.now_s)),
            "{result:?}"
        );
    }

    /// Acts as `Storefront::refresh_title` and the heartbeat job.
    fn check_routers(&mut self) {
        self.former_fixture
            .iter()
            .chain([&self.fixture])
            .for_each(|fixture| self.check_routers_from(fixture));
        self.is_outage_ended = !self.routers.is_down;
        if let Some(start_s) = self.cut_off_at {
            let record_outage = |store: &Store| {
                store.start_instance_outage(self.instances[1], start_s)?;
                store.has_outage()
            };
            let has_outage = self.transact(record_outage).unwrap();
            assert!(
                self.routers.is_down || !has_outage,
                "a cut-off instance has started an outage"
            );
        }
        self.record_expiries();
        self.check_evidence();
    }

    fn record_expiries(&mut self) {
        let read_state = |store: &Store, entry: &Entry| {
            let Some(rental) = entry.find_rental(store)? else { return Ok(entry.has_expired) };
            let revision = store.get_revision(rental.revision_id)?;
            match !self.routers.is_down && self.routers.delivers_scope(&revision, &rental.scope) {
                true => Ok(rental.expires_at <= self.now_s),
                false => Ok(entry.has_expired),
            }
        };
        let states: Vec<_> = self
            .transact(|store| self.ledger.iter().map(|entry| read_state(store, entry)).collect())
            .unwrap();
        self.ledger.iter_mut().zip(states).for_each(|(entry, state)| entry.has_expired = state);
    }

    fn check_routers_from(&self, fixture: &Fixture) {
        let file = fixture.database.get_heartbeat_file();
        let check = |store: &Store| {
            if self.routers.is_down {
                return store.start_outage(store.now_s);
            }
            if !self.is_outage_ended {
                store.record_downtime(&file, MIN_OUTAGE_S)?;
            }
            for id in store.list_revisions_in_use(TITLE_ID)? {
                let denial = self.routers.find_denial(&*store.get_revision(id)?);
                store.count_confirmed_time(id, store.now_s)?;
                store.record_check(TITLE_ID, id, denial.as_ref(), store.now_s)?;
            }
            store.record_service(self.instances[0], store.now_s)?;
            store.end_outage()
        };
        fixture.database.transact_at(self.now_s, check).unwrap();
        if !self.routers.is_down {
            fixture.record_heartbeat(self.now_s, Ok(()));
        }
    }

    /// Returns the times of the entry's rental, if the viewer gets a link that plays it, now or when it starts.
    fn find_playback_times(&self, store: &Store, entry: &Entry) -> ApiResult<Option<Range<u64>>> {
        let rental = entry.find_rental(store)?.filter(|rental| rental.is_active(self.now_s));
        let Some(rental) = rental.filter(|_| !self.routers.is_down) else { return Ok(None) };
        let fetch_access = |revision_id: Option<RevisionId>| {
            let options = AccessOptions { revision_id, ..Default::default() };
            issue_available_access(
                store,
                entry.terms.viewer,
                TITLE_ID,
                options,
                &Default::default(),
            )
        };
        for version in fetch_access(None).map_or(Vec::new(), |access| access.versions) {
            if version.rentals.contains(&rental)
                && self.routers.delivers_scope(&version.revision, &rental.scope)
            {
                assert_eq!(get_content(&version.revision, &rental.scope), entry.content);
                let access = fetch_access(Some(version.revision_id))?;
                let showing =
                    store.find_showing(TITLE_ID)?.filter(|showing| showing.starts_at > self.now_s);
                assert_eq!(
                    access.link.is_some(),
                    showing.is_none(),
                    "a link must wait for the showing"
                );
                let (link, revision_id) = access.link.unwrap_or_else(|| {
                    let (room, revision_id) = access.waiting_room.unwrap();
                    let link = showing.as_ref().unwrap().release_key.unseal_link(&room.sealed_link);
                    (link.unwrap().parse().unwrap(), revision_id)
                });
                let segment = SegmentIndex((rental.scope != Scope::Chapter(1)).into());
                assert!(
                    revision_id == version.revision_id && link.grant.allows(TrackIndex(0), segment)
                );
                let wait_s = rental.get_wait_s(&version.rentals, self.now_s);
                let start_s = showing.map_or(self.now_s + wait_s, |showing| showing.starts_at);
                return Ok(Some(start_s..rental.expires_at));
            }
        }
        Ok(None)
    }

    fn advance_clock(&mut self, duration_s: u64) {
        let list_ends = |store: &Store| -> ApiResult<Vec<_>> {
            self.ledger.iter().map(|entry| self.find_playback_times(store, entry)).collect()
        };
        let ends = self.transact(list_ends).unwrap();
        for (entry, times_s) in self.ledger.iter_mut().zip(ends) {
            let end_s = self.now_s + duration_s;
            entry.played_s +=
                times_s.map_or(0, |times_s| end_s.min(times_s.end).saturating_sub(times_s.start));
        }
        self.now_s += duration_s;
        self.check_routers();
    }

    fn stop_storefront(&mut self) {
        self.now_s += self.rng.random_range(MIN_OUTAGE_S..PERIOD_S);
        self.is_outage_ended = false;
        self.check_routers();
    }

    /// The storefront runs for a moment with its clock three days ahead, and reaches the routers.
    fn start_with_clock_ahead(&mut self) {
        if !self.routers.is_down {
            self.fixture.resume_service(self.now_s + 3 * 86_400);
            self.check_routers();
        }
    }

    fn change_routers(&mut self) {
        let revision = self.transact(|store| store.find_current_revision(TITLE_ID)).unwrap();
        match self.rng.random_range(0..10) {
            0 | 1 => self.routers.is_down = true,
            2 => self.routers.is_taken_down = true,
            3 | 4 => self.routers.lost_roots.extend(revision.as_deref().map(get_root)),
            5 => {
                self.routers.deletion_count += 1;
                self.revisions.clear();
            }
            6 => self.routers.lost_roots.clear(),
            _ => (self.routers.is_down, self.routers.is_taken_down) = (false, false),
        }
        self.check_routers();
    }

    /// Like `run_step`, but single chapters are also lost and return.
    fn run_step_with_partial_losses(&mut self) {
        let revision = self.transact(|store| store.find_current_revision(TITLE_ID)).unwrap();
        match self.rng.random_range(0..16) {
            0 => self.routers.lost_chapters.clear(),
            1 => {
                let number = self.rng.random_range(1..=2);
                self.routers.lost_chapters.insert(get_root(&revision.unwrap()), number);
            }
            _ => return self.run_step(),
        }
        self.check_routers();
    }

    fn find_showing(&self) -> Option<Showing> {
        self.transact(|store| store.find_showing(TITLE_ID)).unwrap()
    }

    /// The storefront refuses many of these changes.
    fn change_showing(&mut self, is_cancellation: bool) {
        let start_s = self.now_s + self.rng.random_range(1..4 * PERIOD_S);
        let seat_count = self.rng.random_bool(0.8).then(|| self.rng.random_range(1..5));
        let change = if is_cancellation {
            ShowingChange::Cancel
        } else {
            create_schedule(Some(start_s), Some(seat_count))
        };
        let result = self.transact(|store| store.change_showing(TITLE_ID, change.clone()));
        assert!(matches!(result, Ok(()) | Err(ApiError::Invalid(_))), "{result:?}");
        if is_cancellation && result.is_ok() && !self.routers.is_down {
            self.publish_revision();
            self.change_showing(false);
        }
    }

    /// Three instances get all undelivered events at once, each in another order.
    fn deliver_events_concurrently(&mut self) {
        let events = std::mem::take(&mut self.events);
        let orders = [(); 3].map(|()| {
            let mut events = events.clone();
            events.shuffle(&mut self.rng);
            events
        });
        let (history, barrier) = (&*self, &std::sync::Barrier::new(orders.len()));
        std::thread::scope(|scope| {
            for (index, events) in orders.into_iter().enumerate() {
                let database = history.fixture.open_instance(&index.to_string());
                scope.spawn(move || {
                    barrier.wait();
                    events.into_iter().for_each(|event| history.deliver_event_to(&database, event));
                });
            }
        });
        self.record_settlements(&events);
    }

    /// Like `run_step`, with showings, concurrent instances, and rentals that wait for their first link.
    fn run_step_with_showings(&mut self) {
        let viewer = ViewerId([self.rng.random_range(0..6); 32]);
        let is_on_sale = self.transact(|store| store.get_title(TITLE_ID)).unwrap().denial.is_none();
        match self.rng.random_range(0..24) {
            0 | 1 if is_on_sale => self.change_showing(false),
            2 if self.rng.random_bool(0.5) => self.change_showing(true),
            3 | 4 if !self.events.is_empty() => self.deliver_events_concurrently(),
            5..8 if is_on_sale => self.purchase_offer(viewer, parse_offer("film")),
            8 | 9 => drop(self.transact(|store| {
                start_access(store, viewer, TITLE_ID, Default::default(), &Default::default())
            })),
            _ => self.run_step(),
        }
        let Some(showing @ Showing { seat_count: Some(seat_count), .. }) = self.find_showing()
        else {
            return;
        };
        let sql = "SELECT count(*), count(rental_id) FROM seats WHERE showing_id = ?";
        let read_counts = |store: &Store| {
            let counts = store
                .query_row(sql, [showing.id], |row| Ok((row.get::<u32>(0)?, row.get::<u64>(1)?)))?;
            Ok((counts, store.count_tickets(&showing)?))
        };
        let (counts, ticket_count) = self.transact(read_counts).unwrap();
        assert_eq!(counts, (seat_count, ticket_count), "each ticket must have a seat of its own");
    }

    /// Adds, changes or removes one of three co-producers. The storefront refuses some of these changes.
    fn change_co_producer(&mut self) {
        let number = self.share_rng.random_range(1..=3);
        let share = self.share_rng.random_bool(0.7).then(|| self.share_rng.random_range(0..6000));
        let change = |store: &Store| {
            store.set_co_producer(TITLE_ID, get_member(number), None, share.map(Share))
        };
        let Ok(ids) = self.transact(change) else { return };
        if !self.share_markers.is_superset(&BTreeSet::from_iter(ids.clone())) {
            let previous_s = self.share_changes.last().map_or(0, |change| change.0);
            self.share_changes.push((previous_s.max(self.now_s) + 1, number, share.unwrap_or(0)));
            self.share_markers.extend(ids);
        }
    }

    fn run_step(&mut self) {
        if self.share_rng.random_bool(0.06) {
            self.change_co_producer();
        }
        let [viewer, other] = [(); 2].map(|()| ViewerId([self.rng.random_range(0..6); 32]));
        let offer = parse_offer(SCOPES[self.rng.random_range(0..SCOPES.len())]);
        let is_on_sale = self.transact(|store| store.get_title(TITLE_ID)).unwrap().denial.is_none();
        let index = self.rng.random_range(0..self.ledger.len().max(1));
        match self.rng.random_range(0..24) {
            0..5 if is_on_sale => self.purchase_offer(viewer, offer),
            5..11 if !self.events.is_empty() => {
                let index = self.rng.random_range(0..self.events.len());
                self.deliver_event(self.events[index]);
                if self.rng.random_bool(0.7) {
                    self.events.swap_remove(index);
                }
            }
            11 if !self.ledger.is_empty() => {
                let is_partial = self.has_stripe && self.rng.random_bool(0.5);
                self.refund_entry(index, is_partial);
            }
            12 if is_on_sale => drop(self.transact(|store| {
                store.claim_offer(viewer, &offer, Some(&store.create_voucher(&offer)?))
            })),
            13 => drop(self.transact(|store| store.merge_viewers(viewer, other))),
            14 if !self.ledger.is_empty() && self.rng.random_bool(0.3) => {
                let revoke = |store: &Store| {
                    let rental = self.ledger[index].find_rental(store)?;
                    rental.map(|rental| store.revoke_rental(TITLE_ID, rental.id)).transpose()
                };
                self.ledger[index].is_revoked |= self.transact(revoke).unwrap().is_some();
            }
            15 => self.send_automatic_refunds(),
            16 if self.rng.random_bool(0.5) => self.stop_storefront(),
            16 if self.share_rng.random_bool(0.3) => self.start_with_clock_ahead(),
            17 | 18 => self.change_routers(),
            choice if (choice == 19 || !is_on_sale && choice < 5) && !self.routers.is_down => {
                self.publish_revision();
            }
            _ => {
                let duration_s = self.rng.random_range(MIN_OUTAGE_S..PERIOD_S / 3);
                self.advance_clock(duration_s);
            }
        }
    }

    /// Loses `step_count` steps, and then follows the manual: the provider repeats its events, and
    /// payments that get 404 are returned outside the storefront.
    fn restore_backup(mut self, step_count: usize, run_step: fn(&mut Self)) -> Self {
        self.fixture.save_backup();
        let saved_count = self.ledger.len();
        (0..step_count).for_each(|_| run_step(&mut self));
        if self.rng.random_bool(0.5) {
            std::fs::remove_dir_all(self.fixture.directory.path().join("data")).unwrap();
        } else if !self.routers.is_down && self.share_rng.random_bool(0.5) {
            // After a failover, only the heartbeat file shows that the database is behind.
            self.check_routers();
            let copy = rusqlite::Connection::open(self.fixture.get_path("backup")).unwrap();
            copy.execute("UPDATE clock SET backup_at = NULL", []).unwrap();
        }
        self.fixture = self.fixture.restore_backup();
        self.resume_after_restore(saved_count);
        self
    }

    /// The machine dies, and a restored copy takes over. The machine returns read-only, and after
    /// `step_count` steps the public URL leads to it again. An instance is cut off meanwhile.
    fn fail_over_and_back(mut self, step_count: usize) -> Self {
        self.transact(|store| store.mark_reached()).unwrap();
        self.fixture.save_backup();
        let (saved_count, directory) = (self.ledger.len(), tempfile::tempdir().unwrap());
        std::fs::copy(self.fixture.get_path("backup"), directory.path().join(FILE_NAME)).unwrap();
        let former = std::mem::replace(&mut self.fixture, Fixture::open_directory(directory));
        self.resume_after_restore(saved_count);
        (0..step_count / 2).for_each(|_| self.run_step());
        let file = former.database.get_heartbeat_file();
        former.database.transact_at(self.now_s, |store| store.set_superseded(&file, true)).unwrap();
        (self.former_fixture, self.cut_off_at) = (Some(former), Some(self.now_s));
        self.stop_storefront();
        (0..step_count / 2).for_each(|_| self.run_step());
        self.fixture = self.former_fixture.take().unwrap();
        self.transact(|store| store.set_superseded(&file, false)).unwrap();
        self.resume_after_restore(saved_count);
        self
    }

    /// `saved_count` is the length of `ledger` at the backup.
    fn resume_after_restore(&mut self, saved_count: usize) {
        // A restore reads the real clock.
        self.restored_at = self.now_s;
        let sql = "UPDATE lost_intervals SET end_at = ?";
        self.transact(|store| store.execute(sql, [self.restored_at])).unwrap();
        self.stop_storefront();
        self.transact(|store| store.add_revocations(TITLE_ID, &self.share_markers)).unwrap();
        assert_eq!(self.transact(|store| store.list_lost_intervals()).unwrap().len(), 1);
        for (index, entry) in self.ledger.iter_mut().enumerate() {
            entry.is_unknown =
                (!self.has_stripe || entry.payment.amount.0 == 0) && index >= saved_count;
            self.events.push((index, false));
            self.events.extend((!entry.refunds.is_empty()).then_some((index, true)));
        }
    }

    /// Returns the time that is recorded as lost for a rental that had ended when its revision was
    /// deleted. If a restore has left that unknown, the operator must be told.
    fn count_unusable_time(&self, store: &Store, entry: &Entry) -> ApiResult<u64> {
        let Some(rental) = entry.find_rental(store)? else { return Ok(0) };
        let undecided = store.list_undecided_payments(None)?;
        if undecided.iter().any(|order| order.rental_id == Some(rental.id)) {
            assert!(entry.paid_at <= self.restored_at, "{rental:?} has no reason to be undecided");
            let sql = "SELECT count(*) > 0 FROM confirmed_losses WHERE revision_id = ? AND scope = ? AND started_at < ?";
            let parameters =
                (rental.revision_id, rental.scope.to_string(), entry.paid_at + PERIOD_S);
            assert!(
                !store.query_value::<bool>(sql, parameters)?,
                "{rental:?} cannot have ended before its loss"
            );
            return Ok(PERIOD_S);
        }
        let is_deleted =
            self.routers.find_denial(&*store.get_revision(rental.revision_id)?).is_some();
        let may_have_played = entry.played_s > 0 || entry.paid_at <= self.restored_at;
        if !((is_deleted || rental.is_revoked)
            && entry.has_ended_before_deletion
            && may_have_played)
        {
            return Ok(0);
        }
        let loss_start_s =
            store.get_loss_start(rental.revision_id, Some(&rental.scope.to_string()))?;
        Ok(rental.expires_at.saturating_sub(rental.starts_at.max(loss_start_s.unwrap_or(0))))
    }

    fn check_payments(&self, store: &Store) -> ApiResult<()> {
        let due = store.list_due_refunds(None)?;
        for entry @ Entry { payment, played_s, .. } in &self.ledger {
            let is_due = due.iter().any(|order| {
                let id = order.intended_order_id.as_ref().unwrap_or(&order.payment.order_id);
                *id == payment.order_id
                    && order.intended_order_id.is_some() == (payment.amount == WRONG_AMOUNT)
            });
            let is_refunded = entry.get_remainder() == 0;
            assert!(!(is_due && is_refunded), "{payment:?} is refunded and due");
            // A chapter's payment may play as the film, but only while the film's own is not returned.
            let mut is_transferred = false;
            for film in self
                .list_crediting_entries(entry)
                .into_iter()
                .filter(|_| payment.amount != WRONG_AMOUNT)
            {
                let order = store.find_order(&film.payment.order_id)?;
                let is_kept = order.is_some_and(|order| {
                    order.rental_id.is_some()
                        && order.refund_reason.is_none()
                        && order.refunded_at.is_none()
                });
                is_transferred |= is_kept;
                assert!(!(is_kept && is_due), "{payment:?} is due although it has paid for a film");
                assert!(
                    !is_kept
                        || film.played_s + self.count_unusable_time(store, film)? >= PERIOD_S
                        || film.is_revoked,
                    "{:?}",
                    film.payment
                );
            }
            if !(is_due || is_refunded || is_transferred || entry.is_revoked || entry.is_unknown) {
                let rental = entry.find_rental(store)?;
                assert!(
                    *played_s + self.count_unusable_time(store, entry)? >= PERIOD_S,
                    "{payment:?} played {played_s} s as {rental:?}"
                );
            }
        }
        Ok(())
    }

    /// Compares a co-producer's `part` with the exact one. Each period between changes rounds by under a cent.
    fn check_share(&self, number: u8, part: Totals, times_s: &Range<u64>) {
        let (mut exact, mut periods) = ([0.0; 2], BTreeSet::new());
        for entry in self.ledger.iter().filter(|entry| !entry.is_unknown) {
            let count = self.share_changes.partition_point(|change| change.0 <= entry.paid_at);
            let change = self.share_changes[..count].iter().rfind(|change| change.1 == number);
            let share = change.map_or(0.0, |change| f64::from(change.2) / 10_000.0);
            let refunds = entry.refunds.iter().map(|refund| (1, refund.created_at, refund.amount));
            for (index, time_s, amount) in refunds.chain([(0, entry.paid_at, entry.payment.amount)])
            {
                if share > 0.0 && times_s.contains(&time_s) {
                    exact[index] += share * amount.0 as f64 / 1000.0;
                    periods.insert(count);
                }
            }
        }
        for (text, exact) in part.format_amounts("EUR").iter().zip(exact) {
            let error = (text.parse::<f64>().unwrap() - exact).abs();
            assert!(error <= 0.01 * periods.len() as f64, "member {number} gets {text} of {exact}");
        }
    }

    /// Only Stripe tells the time of a payment or refund, so other providers have one sum.
    fn check_statement(&self, store: &Store) -> ApiResult<()> {
        let months = [(Some("1970-01"), 0..FEBRUARY_S), (Some("1970-02"), FEBRUARY_S..u64::MAX)];
        for (month, times_s) in
            months.into_iter().filter(|_| self.has_stripe).chain([(None, 0..u64::MAX)])
        {
            let entries = self.ledger.iter().filter(|entry| !entry.is_unknown);
            let paid = entries.clone().filter(|entry| times_s.contains(&entry.paid_at));
            let gross: u64 = paid.map(|entry| entry.payment.amount.0).sum();
            let refunds = entries.flat_map(|entry| &entry.refunds);
            let refunds = refunds.filter(|refund| times_s.contains(&refund.created_at));
            let refunded = refunds.map(|refund| refund.amount.0).sum();
            let (mut totals, mut parts) = (Totals::default(), BTreeMap::<_, Totals>::new());
            for row in store.list_earnings(None, month)? {
                for (member, part) in store.divide_earnings(&row)? {
                    totals.add_totals(part);
                    parts.entry(member).or_default().add_totals(part);
                }
            }
            for number in (1..=3).filter(|_| month.is_some()) {
                self.check_share(
                    number,
                    parts.remove(&get_member(number)).unwrap_or_default(),
                    &times_s,
                );
            }
            let expected = [gross, refunded].map(|sum| Amount(sum).format_number("EUR"));
            assert_eq!(totals.format_amounts("EUR")[..2], expected, "{month:?}");
        }
        Ok(())
    }
}

#[test]
fn every_payment_plays_for_its_period_or_is_refunded_and_the_statement_equals_the_ledger() {
    let seed_count = std::env::var("SEED_COUNT").map_or(24, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut history = History::new(seed);
        history.check_routers();
        (0..70).for_each(|_| history.run_step());
        history = history.restore_backup(20, History::run_step);
        (0..70).for_each(|_| history.run_step());
        history.finish_and_check();
    }
}

#[test]
fn returning_machine_and_cut_off_instance_conserve_payments() {
    let seed_count = std::env::var("SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut history = History::new(seed);
        let start_within = Some(Duration::from_secs(seed / 2 % 2 * 3 * PERIOD_S));
        history
            .fixture
            .change_listing(ListingChanges { start_within, ..Default::default() })
            .unwrap();
        history.check_routers();
        (0..50).for_each(|_| history.run_step());
        history = history.fail_over_and_back(50);
        (0..50).for_each(|_| history.run_step());
        history.finish_and_check();
    }
}

#[test]
fn restore_keeps_each_rentals_compensation_and_partial_losses_conserve_payments() {
    // The extension of each rental, and whether it is due a refund if it has ended.
    let list_compensations = |history: &History| -> BTreeMap<u64, (u64, bool)> {
        let sql = "SELECT id, extension_s, expires_at <= ? AND id IN (
                SELECT rental_id FROM orders WHERE refund_reason = 'unavailable' AND rental_id IS NOT NULL
            ) FROM rentals WHERE NOT is_revoked";
        let read_row =
            |row: &super::super::values::Row| Ok((row.get(0)?, (row.get(1)?, row.get(2)?)));
        let rows = history.transact(|store| store.query_rows(sql, [store.now_s], read_row));
        rows.unwrap().into_iter().collect()
    };
    let seed_count = std::env::var("SEED_COUNT").map_or(24, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut history = History::new(seed);
        history.check_routers();
        (0..70).for_each(|_| history.run_step_with_partial_losses());
        history.fixture.save_backup();
        let saved_count = history.ledger.len();
        (0..40).for_each(|_| history.run_step_with_partial_losses());
        history.routers.is_down = false;
        history.check_routers();
        let expected = list_compensations(&history);
        history.fixture = history.fixture.restore_backup();
        for (id, actual) in list_compensations(&history) {
            assert!(
                expected.get(&id).is_none_or(|expected| *expected == actual),
                "rental {id}: {actual:?}, {expected:?}"
            );
        }
        history.resume_after_restore(saved_count);
        (0..50).for_each(|_| history.run_step_with_partial_losses());
        history.finish_and_check();
    }
}

#[test]
fn showings_and_concurrent_instances_conserve_payments_and_seats_across_a_restore() {
    let seed_count = std::env::var("SEED_COUNT").map_or(16, |text| text.parse().unwrap());
    let mut ticket_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut history = History::new(seed);
        let start_within = Some(Duration::from_secs(3 * PERIOD_S));
        history
            .fixture
            .change_listing(ListingChanges { start_within, ..Default::default() })
            .unwrap();
        history.check_routers();
        history.change_showing(false);
        (0..50).for_each(|_| history.run_step_with_showings());
        history = history.restore_backup(20, History::run_step_with_showings);
        (0..70).for_each(|_| history.run_step_with_showings());
        history.finish_and_check();
        let sql = "SELECT count(showing_id) FROM rentals";
        ticket_count += history.transact(|store| store.query_value::<u64>(sql, ())).unwrap();
    }
    assert!(ticket_count > 2 * seed_count, "the histories have only {ticket_count} tickets");
}

#[test]
fn chapters_pay_for_one_film_and_their_refunds_end_it_across_a_restore() {
    let seed_count = std::env::var("SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    // Films with a payment of their own, and wholly credited ones.
    let mut film_counts = [0; 2];
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut history = History { offers: "chapters=1.80", ..History::new(seed) };
        history.fixture.change_listing(change_offers(history.offers)).unwrap();
        history.check_routers();
        (0..70).for_each(|_| history.run_step_with_credits());
        history = history.restore_backup(25, History::run_step_with_credits);
        (0..70).for_each(|_| history.run_step_with_credits());
        history.finish_and_check();
        for film in history.ledger.iter().filter(|entry| entry.terms.credit.amount.0 > 0) {
            film_counts[usize::from(film.payment.amount.0 == 0)] += 1;
        }
    }
    assert!(film_counts.iter().all(|count| *count >= seed_count), "too few films: {film_counts:?}");
}
