//! Rental rules in virtual time.

mod audience;
mod availability;
mod backups;
mod co_producers;
mod conservation;
mod credit;
mod databases;
mod deadlines;
mod devices;
mod discovery;
mod evidence;
mod failovers;
mod faults;
mod known_bugs;
mod migrations;
mod outages;
mod passes;
mod payments;
mod publishing;
mod receipts;
mod refunds;
mod rentals;
mod replay;
mod requests;
mod restored_payments;
mod revocations;
mod settlement;
mod showings;
mod subtitles;
mod televisions;
mod windows;

use std::time::Duration;

use blindcast_format::{
    ChunkId, Epoch, Fingerprint, Manifest, RentalId, RevisionDescription, Segment, SegmentIndex,
    SigningKey, TitleId, TrackHeader, TrackIndex,
};
use blindcast_keys::{DelegatedTitle, RootSecret};
use blindcast_listing::{Amount, ListingChanges, OfferId};
use blindcast_title::{Chapter, Metadata, Track, TrackKind};

use self::databases::{TestSchema, open_sqlite};
use super::{transaction::RETENTION_S, *};
use crate::{
    access::{Access, AccessOptions, issue_access, issue_available_access},
    error::{ApiError, ApiResult, Conflict},
};

const TITLE_ID: TitleId = TitleId([1; 16]);
/// The byte that the root secret of the title's owner repeats.
const OWNER: u8 = 4;
const VIEWER: ViewerId = ViewerId([2; 32]);
const OTHER_VIEWER: ViewerId = ViewerId([3; 32]);
const PERIOD_S: u64 = 100;
const GRACE_S: u64 = 30;

struct Fixture {
    database: Database,
    directory: tempfile::TempDir,
    /// `None` for SQLite.
    schema: Option<TestSchema>,
}

fn parse_offer(scope: &str) -> OfferId {
    OfferId { title_id: TITLE_ID, scope: scope.parse().unwrap() }
}

fn change_offers(offers: &str) -> ListingChanges {
    let offers = offers.split_whitespace().map(|text| text.parse().unwrap()).collect();
    ListingChanges { offers, ..Default::default() }
}

/// Returns a title with two chapters of one segment, a video track and a subtitle track.
fn create_title(
    delegate: &SigningKey,
    cut: u8,
    chapter_titles: [&str; 2],
    subtitle: &str,
) -> DelegatedTitle {
    create_title_with(delegate, cut, &chapter_titles, &["video", subtitle])
}

fn create_title_with(
    delegate: &SigningKey,
    cut: u8,
    chapter_titles: &[&str],
    track_names: &[&str],
) -> DelegatedTitle {
    create_owned_title(delegate, (TITLE_ID, OWNER), cut, chapter_titles, track_names)
}

/// Each chapter has one segment, and the content that its title names. A track's name gives its kind.
fn create_owned_title(
    delegate: &SigningKey,
    (title_id, owner): (TitleId, u8),
    cut: u8,
    chapter_titles: &[&str],
    track_names: &[&str],
) -> DelegatedTitle {
    let tracks = track_names.iter().map(|&name| {
        let kind = match name.split(':').next() {
            Some("subtitle") => TrackKind::Subtitle,
            Some("audio") => {
                TrackKind::Audio { codec: "mp4a".into(), peak_bit_s: 1, channel_count: 2 }
            }
            _ => TrackKind::Video { codec: "avc1".into(), peak_bit_s: 1, width: 2, height: 2 },
        };
        Track { name: name.into(), label: name.into(), language: None, kind }
    });
    let chapters = (chapter_titles.iter().zip(0..))
        .map(|(&title, index)| Chapter { title: title.into(), first_segment: SegmentIndex(index) });
    let (chapter_count, owner) = (chapter_titles.len(), RootSecret::from_bytes([owner; 32]));
    let metadata = Metadata {
        name: "Film".into(),
        packaging_version: 1,
        origin: None,
        chapter_sources: chapter_titles
            .iter()
            .map(|title| owner.compute_fingerprint(title_id, title.as_bytes()))
            .collect(),
        timeline: vec![2000; chapter_count].into(),
        chapters: chapters.collect(),
        tracks: tracks.collect(),
    };
    let title_key = owner.derive_title_key(title_id, Epoch(0), None);
    let create_track_header = |track: &Track| {
        let key = title_key.derive_track_key(&track.name).derive_initialization_key();
        TrackHeader {
            range_lengths: vec![1; chapter_count],
            initialization: key.encrypt(&[]).into(),
        }
    };
    let description = RevisionDescription {
        title_id,
        parent: None,
        epoch: Epoch(0),
        key_salt: None,
        source_fingerprint: Fingerprint::default(),
        cut_fingerprint: Fingerprint([cut; 16]),
        tracks: metadata.tracks.iter().map(create_track_header).collect(),
        metadata: title_key.derive_metadata_key().encrypt(&metadata.encode()).into(),
    };
    let segment = Segment { start_ms: 0, duration_ms: 2000, length: 1, chunk_id: ChunkId([0; 32]) };
    let manifest = Manifest::sign(
        &owner.derive_signing_key(),
        description,
        vec![segment; chapter_count * track_names.len()],
    )
    .unwrap();
    DelegatedTitle::create(&owner, manifest.get_header(), delegate.get_public_key(), None)
}

impl Store<'_> {
    /// Each viewer has an address of its own.
    fn create_order(&self, viewer: ViewerId, offer: &OfferId) -> ApiResult<Payment> {
        let address = *viewer.0.first_chunk::<4>().unwrap();
        Ok(self.start_order(viewer, offer, address.into())?.0)
    }

    /// All of these events have the same ID.
    fn refund_payment(
        &self,
        order_id: &str,
        amount: Option<Amount>,
        currency: Option<&str>,
    ) -> ApiResult<()> {
        self.record_refund_event(order_id, (amount, currency), "event")
    }

    fn create_voucher(&self, offer: &OfferId) -> ApiResult<String> {
        Ok(self.create_vouchers(offer, 1)?.remove(0))
    }

    fn refund_order(&self, order_id: &str) -> ApiResult<()> {
        self.refund_payment(order_id, None, None)
    }
}

impl Fixture {
    fn new() -> Self {
        Self::create_empty(TestSchema::create()).publish_first_revision()
    }

    /// For the faults of a file, and for the databases of earlier releases.
    fn create_in_sqlite() -> Self {
        Self::create_empty(None).publish_first_revision()
    }

    fn publish_first_revision(self) -> Self {
        let changes = ListingChanges {
            rental_period: Some(Duration::from_secs(PERIOD_S)),
            // Rentals start with their purchase, unless a test changes this.
            start_within: Some(Duration::ZERO),
            ..change_offers("film=3.50 chapter:2=free subtitle:fr=1")
        };
        self.publish_revision(0, ["Act 1", "Act 2"], "subtitle:fr", changes).unwrap();
        self
    }

    fn publish_revision(
        &self,
        cut: u8,
        chapter_titles: [&str; 2],
        subtitle: &str,
        changes: ListingChanges,
    ) -> ApiResult<()> {
        self.database.transact_at(0, |store| {
            let title = create_title(store.signing_key, cut, chapter_titles, subtitle);
            let is_restoration =
                store.find_title(TITLE_ID)?.is_some_and(|title| title.denial.is_some());
            store.publish_title(TITLE_ID, Some(&title), changes.clone(), is_restoration)
        })
    }

    fn change_listing(&self, changes: ListingChanges) -> ApiResult<()> {
        self.database
            .transact_at(0, |store| store.publish_title(TITLE_ID, None, changes.clone(), false))
    }

    fn set_denial(&self, denial: Option<&str>) {
        self.transact(|store| {
            store.set_denial(TITLE_ID, store.get_title(TITLE_ID)?.revision_id, denial)
        });
    }

    fn create_order(&self, scope: &str) -> ApiResult<Payment> {
        self.database.transact_at(0, |store| store.create_order(VIEWER, &parse_offer(scope)))
    }

    fn pay_offer(&self, scope: &str) -> Payment {
        let payment = self.create_order(scope).unwrap();
        self.transact(|store| store.settle_order(&payment));
        payment
    }

    fn list_refund_reasons(&self) -> Vec<String> {
        let orders = self.transact(|store| store.list_due_refunds(Some(TITLE_ID)));
        orders.into_iter().filter_map(|order| order.refund_reason).collect()
    }

    fn count_sendable_refunds(&self, now_s: u64) -> usize {
        let orders = self.transact(|store| store.list_due_refunds(None));
        let is_sendable = |order: &&Order| {
            let read = |store: &Store| store.is_refund_sendable(&order.payment.order_id);
            self.database.transact_at(now_s, read).unwrap()
        };
        orders.iter().filter(is_sendable).count()
    }

    fn transact<T>(&self, operation: impl FnMut(&Store) -> ApiResult<T>) -> T {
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

    /// Rents the subtitles, which have a price, with a voucher.
    fn rent_subtitles(&self, now_s: u64) {
        let code = self.transact(|store| store.create_voucher(&parse_offer("subtitle:fr")));
        self.claim_offer(now_s, VIEWER, "subtitle:fr", Some(&code)).unwrap();
    }

    fn get_access(&self, now_s: u64) -> Access {
        self.get_access_with(now_s, AccessOptions::default())
    }

    fn get_access_with(&self, now_s: u64, options: AccessOptions) -> Access {
        let options = AccessOptions { grace: Some(Duration::from_secs(GRACE_S)), ..options };
        self.database
            .transact_at(now_s, |store| issue_access(store, VIEWER, TITLE_ID, options))
            .unwrap()
    }

    fn get_claims(&self, now_s: u64) -> blindcast_format::TicketClaims {
        self.get_access(now_s).link.unwrap().0.ticket.get_unverified_claims().clone()
    }

    fn list_link_rentals(&self, now_s: u64) -> Vec<RentalId> {
        self.get_access(now_s).link.unwrap().0.ticket.get_unverified_rental_ids().unwrap().into()
    }

    fn list_pending_ids(&self) -> Vec<RentalId> {
        let pending = self.transact(|store| store.list_pending_revocations(None));
        pending.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns whether the queued revocations stop a link that names `rental_ids`.
    fn is_link_revoked(&self, rental_ids: &[RentalId]) -> bool {
        self.list_pending_ids().iter().any(|id| rental_ids.contains(id))
    }

    /// Returns which of the video's two chapters and the subtitles the viewer has keys for.
    fn list_unlocked(&self, now_s: u64) -> [bool; 3] {
        let link = self.get_access(now_s).link;
        [(0, 0), (0, 1), (1, 0)].map(|(track, segment)| {
            let (track, segment) = (TrackIndex(track), SegmentIndex(segment));
            link.as_ref().is_some_and(|(link, _)| link.grant.allows(track, segment))
        })
    }
}
