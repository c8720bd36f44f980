//! The state machine through its public interface, on the in-memory backend.

mod allowances;
mod deletion;
mod guards;
mod history;
mod migration;
mod relocation;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use blindcast_catalog::{
    AccessError, CLOCK_STEP, CatalogView, Change, Cluster, Command, LeaseId, MemoryCatalog,
    Outcome, PackReservation, PackStatus, Rejection, RevocationTarget, TableSource, iterate_packs,
    prepare_restored_catalog,
    schema::{MemoryTables, RevisionNumber},
    table::{StorageError, StorageResult},
};
use blindcast_format::{
    ChunkId, ChunkLocation, ClusterId, Delegation, Manifest, PackId, PackRef, PackSerial,
    PublicKey, Revision, RevisionDescription, Segment, SigningKey, Stripe, Ticket, TicketClaims,
    TicketId, TitleId, TrackHeader, get_parity_pack_length,
};
use blindcast_protocol::WallTime;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const TITLE: TitleId = TitleId([7; 16]);
const OPERATOR: PublicKey = PublicKey([9; 32]);
const PACK_LENGTH: u32 = 1000;
const LEASE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Fixture {
    catalog: MemoryCatalog,
    key: SigningKey,
    owner: PublicKey,
    now: WallTime,
}

fn create_reservation(number: u8) -> PackReservation {
    PackReservation { id: PackId([number; 32]), length: PACK_LENGTH, is_parity: false }
}

impl Fixture {
    fn new() -> Self {
        let key = SigningKey::from_seed(&[1; 32]);
        let (owner, now) = (key.get_public_key(), WallTime::from_unix_seconds(1_000_000_000));
        let fixture = Self { catalog: MemoryCatalog::default(), key, owner, now };
        let cluster = Cluster { id: ClusterId([0; 16]), operator: OPERATOR };
        fixture.apply(Command::SetCluster(cluster)).unwrap();
        fixture.enroll(owner, 100);
        fixture
    }

    fn apply(&self, command: Command) -> Result<Outcome, Rejection> {
        self.catalog.apply(self.now, &command).result
    }

    fn enroll(&self, key: PublicKey, quota_pack_count: u64) {
        let quota_bytes = quota_pack_count * u64::from(PACK_LENGTH);
        self.apply(Command::SetMember { key, name: String::new(), quota_bytes }).unwrap();
    }

    fn create_reserve(&self, lease: u128, packs: Vec<PackReservation>) -> Command {
        let (owner, lease) = (self.owner, LeaseId(lease));
        Command::Reserve { owner, lease, title: TITLE, duration: LEASE_DURATION, packs }
    }

    fn reserve_packs(
        &self,
        lease: u128,
        packs: Vec<PackReservation>,
    ) -> Result<Vec<PackRef>, Rejection> {
        match self.apply(self.create_reserve(lease, packs))? {
            Outcome::Reserved { packs, .. } => Ok(packs),
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }

    fn reserve(&self, lease: u128, numbers: &[u8]) -> Result<Vec<PackRef>, Rejection> {
        self.reserve_packs(lease, numbers.iter().copied().map(create_reservation).collect())
    }

    fn advance_clock(&self, duration: Duration) {
        self.apply(Command::AdvanceClock { time: self.catalog.get_time().unwrap() + duration })
            .unwrap();
    }

    fn create_deletion(&self, requester: PublicKey) -> Command {
        let updated = self.catalog.get_title(TITLE).map(|title| title.updated).unwrap_or_default();
        Command::DeleteTitleVersion { requester, title: TITLE, updated }
    }

    /// Returns the title's next revision, in a new epoch, with one chunk in each of `packs`.
    fn create_revision(&self, packs: &[PackRef]) -> Revision {
        let head = self.catalog.get_head(self.owner, TITLE).unwrap();
        let track = TrackHeader { range_lengths: vec![packs.len() as u32], ..Default::default() };
        let description = RevisionDescription {
            title_id: TITLE,
            parent: head.map(|head| head.root),
            epoch: head.map(|head| head.next_epoch).unwrap_or_default(),
            key_salt: None,
            source_fingerprint: Default::default(),
            cut_fingerprint: Default::default(),
            tracks: vec![track],
            metadata: Default::default(),
        };
        let to_segment = |pack: &PackRef| Segment {
            start_ms: 0,
            duration_ms: 1,
            length: 1,
            chunk_id: ChunkId(pack.id.0),
        };
        let segments = packs.iter().map(to_segment).collect();
        let indices = 0..packs.len() as u32;
        Revision {
            manifest: Manifest::sign(&self.key, description, segments).unwrap(),
            packs: packs.to_vec(),
            locations: indices.map(|pack_index| ChunkLocation { pack_index, offset: 0 }).collect(),
            stripes: Vec::new(),
        }
    }

    fn create_commit(&self, lease: u128, revision: Revision) -> Command {
        Command::Commit { owner: self.owner, lease: LeaseId(lease), revision: Arc::new(revision) }
    }

    fn commit(&self, lease: u128, packs: &[PackRef]) -> Result<Outcome, Rejection> {
        self.apply(self.create_commit(lease, self.create_revision(packs)))
    }

    fn release(&self, lease: u128) {
        self.apply(Command::Release { owner: self.owner, lease: LeaseId(lease) }).unwrap();
    }

    fn list_live_packs(&self) -> Vec<PackRef> {
        iterate_packs(&self.catalog).map(|live| live.pack).collect()
    }

    fn get_used_bytes(&self) -> u64 {
        self.catalog.get_member(self.owner).map_or(0, |member| member.used_bytes)
    }
}

#[test]
fn concurrent_uploads_share_packs_and_survive_each_other() {
    let fixture = Fixture::new();
    let packs = fixture.reserve(1, &[1, 2]).unwrap();
    assert_eq!(fixture.reserve(2, &[1, 2]).unwrap(), packs);
    assert_eq!(fixture.reserve(3, &[1, 2]).unwrap(), packs);
    fixture.release(1);
    let racing_commit = fixture.create_commit(3, fixture.create_revision(&packs));
    assert!(matches!(fixture.commit(2, &packs), Ok(Outcome::Committed { is_new: true, .. })));
    assert!(matches!(fixture.apply(racing_commit), Ok(Outcome::Committed { is_new: false, .. })));
    assert_eq!(fixture.reserve(4, &[1, 2]).unwrap(), packs);
    fixture.release(4);
    assert_eq!(fixture.list_live_packs(), packs);
    assert_eq!(fixture.get_used_bytes(), 2 * u64::from(PACK_LENGTH));
    assert!(!fixture.catalog.has_deadline());
}

#[test]
fn loser_of_a_commit_replans_and_its_unused_packs_are_removed() {
    let fixture = Fixture::new();
    let winner = fixture.reserve(1, &[1, 2]).unwrap();
    let loser = fixture.reserve(2, &[1, 3]).unwrap();
    let losing_commit = fixture.create_commit(2, fixture.create_revision(&loser));
    fixture.commit(1, &winner).unwrap();
    assert_eq!(fixture.apply(losing_commit), Err(Rejection::ParentMismatch { title: TITLE }));
    let replanned = fixture.reserve(2, &[1, 4]).unwrap();
    fixture.commit(2, &replanned).unwrap();
    assert_eq!(fixture.list_live_packs(), [winner[0], winner[1], replanned[1]]);
    assert_eq!(fixture.catalog.get_pack(loser[1].serial), PackStatus::Removed);
}

#[test]
fn expired_lease_cannot_commit_and_its_serials_are_not_reused() {
    let mut fixture = Fixture::new();
    let packs = fixture.reserve(1, &[1]).unwrap();
    fixture.advance_clock(LEASE_DURATION / 2);
    fixture.reserve(1, &[]).unwrap();
    fixture.now += 1000 * LEASE_DURATION;
    fixture.advance_clock(LEASE_DURATION);
    assert_eq!(
        fixture.list_live_packs(),
        packs,
        "the lease is renewed, and ignores the wall clock"
    );
    fixture.advance_clock(CLOCK_STEP);
    assert_ne!(fixture.reserve(1, &[1]).unwrap(), packs);
    assert_eq!(fixture.commit(1, &packs), Err(Rejection::PackNotReserved { pack: packs[0] }));
}

#[test]
fn enforces_enrollment_quota_and_ownership() {
    let fixture = Fixture::new();
    let key = SigningKey::from_seed(&[2; 32]);
    let (owner, requester) = (fixture.owner, key.get_public_key());
    fixture.enroll(owner, 2);
    assert!(matches!(fixture.reserve(1, &[1, 2, 3]), Err(Rejection::QuotaExceeded { .. })));
    let packs = fixture.reserve(1, &[1, 2, 2]).unwrap();

    let mut other = Fixture { key, owner: requester, ..fixture.clone() };
    assert_eq!(other.reserve(1, &[1]), Err(Rejection::NotEnrolled { owner: requester }));
    other.enroll(requester, 2);
    assert_eq!(other.commit(1, &packs[..2]), Err(Rejection::PackNotReserved { pack: packs[0] }));

    fixture.commit(1, &packs[..2]).unwrap();
    fixture.enroll(requester, 2);
    other.catalog = fixture.catalog.clone();
    let denied = Rejection::NotAuthorized { requester, title: TITLE };
    assert_eq!(other.reserve(1, &[5]), Err(denied.clone()));
    assert_eq!(other.apply(other.create_deletion(requester)), Err(denied));

    fixture.apply(Command::RemoveMember { key: owner }).unwrap();
    assert_eq!(fixture.reserve(2, &[]), Err(Rejection::NotEnrolled { owner }));
    fixture.apply(fixture.create_deletion(OPERATOR)).unwrap();
    assert_eq!((fixture.list_live_packs(), fixture.catalog.get_member(owner)), (vec![], None));
    assert_eq!(other.list_live_packs().len(), 2, "a clone is independent");
}

#[test]
fn finds_the_stripe_of_data_and_parity_packs() {
    let fixture = Fixture::new();
    let data = fixture.reserve(1, &[1, 2]).unwrap();
    let length = get_parity_pack_length([PACK_LENGTH].into_iter());
    let reservation = PackReservation { length, is_parity: true, ..create_reservation(3) };
    let parity = fixture.reserve_packs(1, vec![reservation]).unwrap();
    let stripe = Stripe { data: data.clone(), parity };
    let revision = Revision { stripes: vec![stripe.clone()], ..fixture.create_revision(&data) };
    fixture.apply(fixture.create_commit(1, revision)).unwrap();
    for pack in stripe.list_packs() {
        assert_eq!(fixture.catalog.get_stripe(pack.serial).as_ref(), Some(&stripe));
    }
}

#[test]
fn denies_revoked_tickets_and_those_of_a_title_that_is_taken_down() {
    let fixture = Fixture::new();
    let Ok(Outcome::Committed { root, .. }) = fixture.commit(1, &fixture.reserve(1, &[1]).unwrap())
    else {
        panic!("the commit failed");
    };
    let delegate = SigningKey::from_seed(&[3; 32]);
    let delegation =
        Delegation { delegate: delegate.get_public_key(), title_id: TITLE, expiry_s: None };
    let create_claims =
        |id| TicketClaims { id: TicketId(id), root, ranges: Vec::new(), expiry_s: None };
    let tickets = [
        Ticket::issue(&fixture.key, None, create_claims(1)),
        Ticket::issue(&fixture.key, None, create_claims(2)),
        Ticket::issue(&delegate, Some(fixture.key.sign(delegation.clone())), create_claims(3)),
    ];
    let list_denials = || {
        tickets
            .each_ref()
            .map(|ticket| fixture.catalog.check_ticket(Default::default(), ticket).err())
    };
    assert_eq!(list_denials(), [None, None, None]);
    let (requester, title) = (fixture.owner, TITLE);
    for target in [
        RevocationTarget::Ticket(TicketId(1)),
        RevocationTarget::Delegate(delegate.get_public_key()),
    ] {
        fixture.apply(Command::Revoke { requester, title, target }).unwrap();
    }
    assert_eq!(list_denials(), [Some(AccessError::Revoked), None, Some(AccessError::Revoked)]);
    fixture.apply(Command::SetTakedown { title, is_taken_down: true }).unwrap();
    assert_eq!(list_denials()[1], Some(AccessError::TakenDown { title }));
    assert_eq!(fixture.reserve(3, &[2]), Err(Rejection::TakenDown { title }));

    // A delegation names no root, so its revocation must outlive a deletion.
    fixture.apply(Command::SetTakedown { title, is_taken_down: false }).unwrap();
    fixture.apply(fixture.create_deletion(requester)).unwrap();
    fixture.commit(1, &fixture.reserve(1, &[1]).unwrap()).unwrap();
    let root = fixture.catalog.get_title(title).unwrap().revisions[0];
    let claims = TicketClaims { root, ..create_claims(4) };
    let ticket = Ticket::issue(&delegate, Some(fixture.key.sign(delegation)), claims);
    assert_eq!(
        fixture.catalog.check_ticket(fixture.now, &ticket).err(),
        Some(AccessError::Revoked)
    );
}

/// A replica on a disk that fails to read revisions.
struct DamagedCatalog(MemoryCatalog);

impl TableSource for DamagedCatalog {
    type Tables = MemoryTables;

    fn read<R>(&self, query: impl FnOnce(&MemoryTables) -> StorageResult<R>) -> Option<R> {
        self.0.read(query)
    }

    fn load_revision(
        &self,
        _: &MemoryTables,
        _: RevisionNumber,
    ) -> StorageResult<Option<Arc<Revision>>> {
        Err(StorageError("input/output error".into()))
    }
}

#[test]
fn reports_an_unreadable_revision_as_unavailable_and_not_as_deleted() {
    let fixture = Fixture::new();
    let packs = fixture.reserve(1, &[1]).unwrap();
    let root = fixture.create_revision(&packs).get_root();
    fixture.commit(1, &packs).unwrap();
    let claims = TicketClaims { id: TicketId(1), root, ranges: Vec::new(), expiry_s: None };
    let ticket = Ticket::issue(&fixture.key, None, claims);
    let result = DamagedCatalog(fixture.catalog).check_ticket(Default::default(), &ticket);
    assert_eq!(result.err(), Some(AccessError::Unavailable));
}

#[test]
fn lifts_the_takedown_of_a_deleted_title_but_not_of_an_unknown_one() {
    let fixture = Fixture::new();
    let set_takedown =
        |is_taken_down| fixture.apply(Command::SetTakedown { title: TITLE, is_taken_down });
    assert_eq!(set_takedown(false), Err(Rejection::TitleNotFound { title: TITLE }));
    fixture.commit(1, &fixture.reserve(1, &[1]).unwrap()).unwrap();
    set_takedown(true).unwrap();
    fixture.apply(fixture.create_deletion(OPERATOR)).unwrap();
    assert_eq!(set_takedown(false), Ok(Outcome::Done));
    assert!(!fixture.catalog.is_taken_down(TITLE));
}

#[test]
fn restored_catalog_neither_removes_nor_reuses_later_serials() {
    let fixture = Fixture::new();
    let abandoned = fixture.reserve(1, &[1]).unwrap()[0];
    fixture.release(1);
    let in_progress = fixture.reserve(2, &[2]).unwrap()[0];
    let restored = fixture.clone();
    let later = fixture.reserve(2, &[3]).unwrap()[0];

    let mut second = restored.clone();
    restored.catalog.write(|tables| prepare_restored_catalog(tables, fixture.now));
    let get_statuses =
        || [abandoned, in_progress, later].map(|pack| restored.catalog.get_pack(pack.serial));
    let after_restore = restored.reserve(3, &[4]).unwrap()[0];
    assert!(after_restore.serial > later.serial);
    assert_eq!(get_statuses(), [PackStatus::Removed, PackStatus::Unknown, PackStatus::Unknown]);
    restored.apply(Command::CollectUnknownPacks).unwrap();
    assert_eq!(get_statuses(), [PackStatus::Removed; 3]);

    second.now += Duration::from_secs(5);
    second.catalog.write(|tables| prepare_restored_catalog(tables, second.now));
    assert!(second.reserve(3, &[4]).unwrap()[0].serial > after_restore.serial);
    assert_eq!(second.catalog.get_pack(after_restore.serial), PackStatus::Unknown);
}

fn generate_command(fixture: &Fixture, random: &mut StdRng, plans: &mut [Vec<PackRef>]) -> Command {
    let lease = random.random_range(0..plans.len());
    let owner = fixture.owner;
    match random.random_range(0..10) {
        0 => Command::Release { owner, lease: LeaseId(lease as u128) },
        1 => Command::AdvanceClock { time: fixture.catalog.get_time().unwrap() + LEASE_DURATION },
        2 => fixture.create_deletion(owner),
        3..6 if !plans[lease].is_empty() => {
            let revision = fixture.create_revision(&plans[lease]);
            fixture.create_commit(lease as u128, revision)
        }
        _ => {
            let packs: Vec<_> =
                (0..2).map(|_| create_reservation(random.random_range(0..12))).collect();
            plans[lease] =
                fixture.clone().reserve_packs(lease as u128, packs.clone()).unwrap_or_default();
            fixture.create_reserve(lease as u128, packs)
        }
    }
}

#[test]
fn random_commands_keep_the_invariants() {
    for seed in 0..40 {
        let (mut fixture, mut random) = (Fixture::new(), StdRng::seed_from_u64(seed));
        fixture.enroll(fixture.owner, 8);
        let (mut plans, mut expected) = (vec![Vec::new(); 4], BTreeSet::<PackSerial>::new());
        for _ in 0..200 {
            fixture.now += LEASE_DURATION / 10;
            let command = generate_command(&fixture, &mut random, &mut plans);
            let applied = fixture.catalog.apply(fixture.now, &command);
            assert!(applied.result.is_ok() || applied.changes.is_empty(), "seed {seed}");
            for change in applied.changes {
                match change {
                    Change::PackAdded(live) => assert!(expected.insert(live.pack.serial)),
                    Change::PackRemoved(serial) | Change::PackRetained(serial) => {
                        assert!(expected.remove(&serial))
                    }
                    _ => {}
                }
            }
            assert_eq!(fixture.catalog.apply(fixture.now, &command).changes, [], "seed {seed}");
            let packs = fixture.list_live_packs();
            assert!(packs.iter().map(|pack| &pack.serial).eq(&expected), "seed {seed}");
            let states =
                iterate_packs(&fixture.catalog).map(|live| (live.pack.serial, live.is_saved));
            assert!(fixture.catalog.get_live_serials().into_states().eq(states), "seed {seed}");
            let serials = (0..fixture.catalog.get_totals().next_serial).map(PackSerial);
            let mut statuses = serials.map(|serial| fixture.catalog.get_pack(serial));
            assert!(statuses.all(|status| status != PackStatus::Unknown), "seed {seed}");
            let ids: BTreeSet<_> = packs.iter().map(|pack| pack.id).collect();
            assert_eq!(ids.len(), packs.len(), "seed {seed}: a pack has two serials");
            assert_eq!(fixture.get_used_bytes(), packs.len() as u64 * u64::from(PACK_LENGTH));
            assert_eq!(fixture.catalog.get_totals().pack_bytes, fixture.get_used_bytes());
        }
        fixture.advance_clock(LEASE_DURATION + CLOCK_STEP);
        let roots = fixture.catalog.list_revision_roots();
        let revisions = roots.iter().map(|root| fixture.catalog.get_revision(*root).unwrap());
        let referenced: BTreeSet<_> =
            revisions.flat_map(|revision| revision.packs.clone()).collect();
        assert_eq!(fixture.list_live_packs(), Vec::from_iter(referenced), "seed {seed}");
    }
}

#[test]
fn forgotten_pack_is_removed_only_if_its_title_has_saved_the_same_bytes() {
    let lost = Fixture::new();
    let fixture = lost.clone();
    let forgotten = lost.reserve(1, &[1, 2, 3]).unwrap();
    fixture.catalog.write(|tables| prepare_restored_catalog(tables, fixture.now));
    let saved = fixture.reserve(1, &[2]).unwrap();
    fixture.commit(1, &saved).unwrap();
    let list_statuses = || forgotten.iter().map(|pack| fixture.catalog.get_pack(pack.serial));
    for _ in 0..2 {
        let packs = [&forgotten[..], &saved].concat();
        fixture
            .apply(Command::RemoveDuplicates { owner: fixture.owner, title: TITLE, packs })
            .unwrap();
        assert!(list_statuses().eq([
            PackStatus::Unknown,
            PackStatus::Removed,
            PackStatus::Unknown
        ]));
        assert_eq!(fixture.list_live_packs(), saved);
    }
    fixture.apply(Command::CollectUnknownPacks).unwrap();
    assert!(list_statuses().all(|status| status == PackStatus::Removed));
}

/// Only the uploader that has ended could have named the forgotten serial.
#[test]
#[should_panic(expected = "restore-orphans-ended-upload")]
fn repeat_of_an_ended_upload_removes_its_forgotten_packs() {
    let lost = Fixture::new();
    let fixture = lost.clone();
    let forgotten = lost.reserve(1, &[1]).unwrap()[0];
    fixture.catalog.write(|tables| prepare_restored_catalog(tables, fixture.now));
    fixture.commit(2, &fixture.reserve(2, &[1]).unwrap()).unwrap();
    let status = fixture.catalog.get_pack(forgotten.serial);
    assert_eq!(status, PackStatus::Removed, "restore-orphans-ended-upload");
}
