//! Rental rules in virtual time.

use std::time::Duration;

use blindcast_format::{
    ChunkId, Epoch, Fingerprint, Manifest, RevisionDescription, Segment, SegmentIndex, TitleId,
    TrackHeader, TrackIndex,
};
use blindcast_keys::{DelegatedTitle, RootSecret};
use blindcast_title::{Chapter, Metadata, Track, TrackKind};

use super::*;
use crate::{
    access::{Access, issue_access},
    listing::{Amount, Listing, Offer, OfferId},
};

const TITLE_ID: TitleId = TitleId([1; 16]);
const VIEWER: ViewerId = ViewerId([2; 32]);
const OTHER_VIEWER: ViewerId = ViewerId([3; 32]);
const PERIOD_S: u64 = 100;
const GRACE_S: u64 = 30;

struct Fixture {
    database: Database,
    signing_key: SigningKey,
}

fn parse_offer(scope: &str) -> OfferId {
    OfferId { title_id: TITLE_ID, scope: scope.parse().unwrap() }
}

/// Returns a title with two chapters of one segment, a video track and a subtitle track.
fn create_title(delegate: &SigningKey) -> DelegatedTitle {
    let video = TrackKind::Video { codec: "avc1".into(), peak_bit_s: 1, width: 2, height: 2 };
    let tracks = [("video", video), ("subtitle:fr", TrackKind::Subtitle)]
        .map(|(name, kind)| Track { name: name.into(), label: name.into(), language: None, kind });
    let chapters =
        [0, 1].map(|index| Chapter { title: "".into(), first_segment: SegmentIndex(index) });
    let metadata = Metadata {
        name: "Film".into(),
        packaging_version: 1,
        timeline: vec![2000; 2].into(),
        chapters: chapters.into(),
        tracks: tracks.into(),
    };
    let owner = RootSecret::from_bytes([4; 32]);
    let title_key = owner.derive_title_key(TITLE_ID, Epoch(0), None);
    let create_track_header = |track: &Track| {
        let key = title_key.derive_track_key(&track.name).derive_initialization_key();
        TrackHeader { range_lengths: vec![1, 1], initialization: key.encrypt(&[]).into() }
    };
    let description = RevisionDescription {
        title_id: TITLE_ID,
        parent: None,
        epoch: Epoch(0),
        key_salt: None,
        source_fingerprint: Fingerprint::default(),
        cut_fingerprint: Fingerprint::default(),
        tracks: metadata.tracks.iter().map(create_track_header).collect(),
        metadata: title_key.derive_metadata_key().encrypt(&metadata.encode()).into(),
    };
    let segment = Segment { start_ms: 0, duration_ms: 2000, length: 1, chunk_id: ChunkId([0; 32]) };
    let manifest =
        Manifest::sign(&owner.derive_signing_key(), description, vec![segment; 4]).unwrap();
    DelegatedTitle::create(&owner, manifest.get_header(), delegate.get_public_key(), None)
}

impl Fixture {
    fn new() -> Self {
        let connection = Connection::open_in_memory().unwrap();
        let (database, signing_key) = Database::initialize(connection).unwrap();
        let offers = [("film", Some(Amount(350))), ("chapter:2", None), ("subtitle:fr", None)];
        let listing = Listing {
            name: "Film".into(),
            description: String::new(),
            currency: "EUR".into(),
            rental_period_s: PERIOD_S,
            offers: offers
                .map(|(scope, price)| Offer { scope: scope.parse().unwrap(), price })
                .into(),
        };
        let title = create_title(&signing_key);
        database
            .transact_at(0, |store| store.save_title(TITLE_ID, &title, &listing, None))
            .unwrap();
        Self { database, signing_key }
    }

    fn transact<T>(&self, operation: impl FnOnce(&Store) -> ApiResult<T>) -> T {
        self.database.transact_at(0, operation).unwrap()
    }

    fn claim_offer(
        &self,
        now_s: u64,
        viewer: ViewerId,
        scope: &str,
        code: Option<&str>,
    ) -> ApiResult<()> {
        self.database
            .transact_at(now_s, |store| store.claim_offer(viewer, &parse_offer(scope), code))
    }

    fn get_access(&self, now_s: u64) -> Access {
        let grace = Some(Duration::from_secs(GRACE_S));
        let issue = |store: &Store| issue_access(store, &self.signing_key, grace, VIEWER, TITLE_ID);
        self.database.transact_at(now_s, issue).unwrap()
    }

    /// Returns which of the video's two chapters and the subtitles the viewer has keys for.
    fn list_unlocked(&self, now_s: u64) -> [bool; 3] {
        let link = self.get_access(now_s).link;
        [(0, 0), (0, 1), (1, 0)].map(|(track, segment)| {
            let (track, segment) = (TrackIndex(track), SegmentIndex(segment));
            link.as_ref().is_some_and(|link| link.grant.allows(track, segment))
        })
    }
}

#[test]
fn expires_each_rental_separately_and_grants_grace_only_to_issued_links() {
    let fixture = Fixture::new();
    assert_eq!(fixture.claim_offer(0, VIEWER, "film", None), Err(ApiError::PaymentRequired));
    assert_eq!(fixture.claim_offer(0, VIEWER, "chapter:1", None), Err(ApiError::NotFound("offer")));
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    fixture.claim_offer(50, VIEWER, "chapter:2", None).unwrap();
    fixture.claim_offer(50, VIEWER, "subtitle:fr", None).unwrap();
    assert_eq!(fixture.list_unlocked(PERIOD_S), [false, true, true]);
    let ticket = fixture.get_access(PERIOD_S).link.unwrap().ticket;
    assert_eq!(ticket.get_unverified_claims().expiry_s, Some(PERIOD_S + 1 + GRACE_S));
    assert_eq!(fixture.list_unlocked(PERIOD_S + 1), [false, false, true]);
    let access = fixture.get_access(PERIOD_S + 51);
    assert!(access.link.is_none() && access.has_expired_rental);
}

#[test]
fn redeems_a_voucher_once() {
    let fixture = Fixture::new();
    let codes =
        [(); 2].map(|()| fixture.transact(|store| store.create_voucher(&parse_offer("film"))));
    let other_code = fixture.transact(|store| store.create_voucher(&parse_offer("chapter:2")));
    for code in ["AAAA-AAAA-AAAA-AAAA", "", &other_code] {
        assert!(fixture.claim_offer(0, VIEWER, "film", Some(code)).is_err());
    }
    let retyped = codes[0].to_lowercase().replace('-', " ");
    fixture.claim_offer(0, VIEWER, "film", Some(&retyped)).unwrap();
    fixture.claim_offer(1, VIEWER, "film", Some(&codes[0])).unwrap();
    assert!(fixture.claim_offer(1, OTHER_VIEWER, "film", Some(&codes[0])).is_err());
    assert_eq!(fixture.list_unlocked(PERIOD_S), [true, true, false]);
    assert!(fixture.claim_offer(PERIOD_S + 1, VIEWER, "film", Some(&codes[0])).is_err());

    fixture.claim_offer(2, VIEWER, "film", Some(&codes[1])).unwrap();
    assert_eq!(fixture.get_access(2).rentals[0].expires_at, 2 * PERIOD_S + 1);
}

#[test]
fn settles_an_order_once_whatever_the_order_of_events() {
    let fixture = Fixture::new();
    let create_order =
        || fixture.transact(|store| store.create_order(VIEWER, &parse_offer("film")));
    let refunded = create_order();
    fixture.transact(|store| store.refund_order(&refunded.order_id));
    fixture.transact(|store| store.settle_order(&refunded));
    let paid = create_order();
    let underpaid = Payment { amount: Amount(1), ..paid.clone() };
    assert!(fixture.database.transact_at(0, |store| store.settle_order(&underpaid)).is_err());
    assert_eq!(fixture.list_unlocked(0), [false; 3]);

    (0..3).for_each(|_| fixture.transact(|store| store.settle_order(&paid)));
    assert_eq!(fixture.transact(|store| store.list_title_rentals(TITLE_ID)).len(), 1);
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
}

#[test]
fn refund_takes_its_period_back_from_later_extensions() {
    let fixture = Fixture::new();
    let payments = [(); 3].map(|()| {
        let payment = fixture.transact(|store| store.create_order(VIEWER, &parse_offer("film")));
        fixture.transact(|store| store.settle_order(&payment));
        payment
    });
    let ticket_id = fixture.get_access(0).link.unwrap().ticket.get_unverified_claims().id;
    for (index, period_count) in [(1, 2), (1, 2), (0, 1)] {
        fixture.transact(|store| store.refund_order(&payments[index].order_id));
        assert_eq!(fixture.get_access(0).rentals[0].expires_at, period_count * PERIOD_S + 1);
    }
    let pending = fixture.transact(|store| store.list_pending_revocations());
    assert!(pending.contains(&(TITLE_ID, ticket_id)));
}

#[test]
fn rental_of_the_film_renews_an_expired_chapter() {
    let fixture = Fixture::new();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    fixture.claim_offer(2 * PERIOD_S, VIEWER, "film", Some(&code)).unwrap();
    assert!(!fixture.get_access(2 * PERIOD_S).has_expired_rental);
}

#[test]
fn revokes_every_ticket_that_covered_a_rental() {
    let fixture = Fixture::new();
    let get_ticket_id = || fixture.get_access(0).link.unwrap().ticket.get_unverified_claims().id;
    let mut expected = ["chapter:2", "subtitle:fr"].map(|scope| {
        fixture.claim_offer(0, VIEWER, scope, None).unwrap();
        (TITLE_ID, get_ticket_id())
    });
    fixture.transact(|store| store.revoke_rental(TITLE_ID, 1));
    let mut pending = fixture.transact(|store| store.list_pending_revocations());
    pending.sort();
    expected.sort();
    assert_eq!(pending, expected);
    assert!(!expected.contains(&(TITLE_ID, get_ticket_id())));
    assert_eq!(fixture.list_unlocked(0), [false, false, true]);
}

#[test]
fn prunes_only_unpaid_orders_and_free_rentals_and_refuses_a_repeated_nonce() {
    let fixture = Fixture::new();
    fixture.transact(|store| store.record_nonce([5; 16]));
    assert!(fixture.database.transact_at(1, |store| store.record_nonce([5; 16])).is_err());
    fixture.claim_offer(0, VIEWER, "chapter:2", None).unwrap();
    let [paid, unpaid] = [(); 2]
        .map(|()| fixture.transact(|store| store.create_order(VIEWER, &parse_offer("film"))));
    fixture.transact(|store| store.settle_order(&paid));
    assert_eq!(fixture.get_access(0).rentals.len(), 2);
    fixture.database.transact_at(2 * RETENTION_S, |store| store.prune_rows()).unwrap();
    let rentals = fixture.transact(|store| store.list_title_rentals(TITLE_ID));
    assert_eq!(rentals.iter().map(|rental| &*rental.source).collect::<Vec<_>>(), ["payment"]);
    assert!(fixture.database.transact_at(0, |store| store.settle_order(&unpaid)).is_err());
}

#[test]
fn counts_only_active_rentals_that_were_paid_for() {
    let fixture = Fixture::new();
    let count_rentals =
        |now_s| fixture.database.transact_at(now_s, |store| store.count_paid_rentals(TITLE_ID));
    fixture.claim_offer(0, OTHER_VIEWER, "chapter:2", None).unwrap();
    let code = fixture.transact(|store| store.create_voucher(&parse_offer("film")));
    fixture.claim_offer(0, VIEWER, "film", Some(&code)).unwrap();
    assert_eq!([0, PERIOD_S + 1].map(count_rentals), [Ok(1), Ok(0)]);
}
