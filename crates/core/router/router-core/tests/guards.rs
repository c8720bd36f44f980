//! What one viewer or member can make a router keep, log or disclose.

mod support;

use std::sync::Arc;

use blindcast_catalog::{Command, MemoryCatalog, Outcome, preload_revision};
use blindcast_format::{
    BlockRange, ClusterId, MAX_TRACK_COUNT, MerkleRoot, PeerId, Revision, RevisionDescription,
    RevisionHeader, SegmentIndex, SignedHeader, SigningKey, Stripe, TicketId, TitleId, TrackHeader,
    TrackIndex,
};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, PeerAddress, Priority, RequestId, RouterId, WallTime,
    locate::{LANE_COUNT, Locate, LocateMessage, Located, ReadMode},
    owner::{
        Authorization, MAX_PART_LENGTH, OwnerMessage, Part, Request, RequestError, RequestResult,
        decode_value,
    },
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};
use blindcast_router_core::{Router, RouterEvent};
use bytes::Bytes;
use support::{
    START, create_catalog, create_config, create_revision, create_ticket, derive_session_key,
    open_session, take_messages,
};

const TITLE: TitleId = TitleId([1; 16]);
const PARTS_PER_MIB: usize = (1 << 20) / MAX_PART_LENGTH;

struct Fixture {
    router: Router,
    catalog: Arc<MemoryCatalog>,
    owner: SigningKey,
    revision: Arc<Revision>,
    session_count: u8,
}

fn get_peer(connection: ConnectionId) -> PeerId {
    derive_session_key(connection).get_public_key().to_peer_id()
}

impl Fixture {
    fn start() -> Self {
        let catalog = Arc::new(create_catalog(1, SigningKey::from_seed(&[9; 32]).get_public_key()));
        let router = Router::new(create_config(0), catalog.clone(), START);
        let owner = SigningKey::from_seed(&[1; 32]);
        let revision = create_revision(&owner, 1);
        let fixture = Self { router, catalog, owner, revision, session_count: 0 };
        fixture.enroll_member(1);
        let preload =
            |tables: &mut _| preload_revision(tables, WallTime(START.0), &fixture.revision);
        fixture.catalog.write(preload).result.unwrap();
        fixture
    }

    fn apply(&self, command: &Command) {
        self.catalog.apply(WallTime(START.0), command).result.unwrap();
    }

    fn enroll_member(&self, seed: u8) -> SigningKey {
        let member = SigningKey::from_seed(&[seed; 32]);
        let key = member.get_public_key();
        self.apply(&Command::SetMember { key, name: String::new(), quota_bytes: 1 });
        member
    }

    fn open_session(&mut self) -> ConnectionId {
        self.session_count += 1;
        let connection =
            ConnectionId(ConnectionId::FIRST_ACCEPTED.0 + u64::from(self.session_count));
        open_session(&mut self.router, START, connection, [192, 0, self.session_count, 1].into());
        connection
    }

    fn send(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.router.handle_input(START, Input::Received { connection, message: message.into() });
    }

    fn send_parts(
        &mut self,
        connection: ConnectionId,
        key: &SigningKey,
        parts: impl IntoIterator<Item = Part>,
    ) {
        let (cluster, peer) = (ClusterId([0; 16]), get_peer(connection));
        let authorization =
            Box::new(key.sign(Authorization { cluster, router_url: "0".into(), peer }));
        for part in parts {
            let authorization = authorization.clone();
            self.send(connection, OwnerMessage::Request { id: RequestId(1), authorization, part });
        }
    }

    /// Sends `length_mib` of a request on a new session.
    fn send_filler(
        &mut self,
        key: &SigningKey,
        length_mib: usize,
        is_complete: bool,
    ) -> ConnectionId {
        let (connection, part_count) = (self.open_session(), length_mib * PARTS_PER_MIB);
        let bytes = Bytes::from(vec![0; MAX_PART_LENGTH]);
        let create_part = |index| Part {
            is_first: index == 0,
            is_last: is_complete && index + 1 == part_count,
            bytes: bytes.clone(),
        };
        self.send_parts(connection, key, (0..part_count).map(create_part));
        connection
    }

    /// Runs the jobs and read barriers, and returns the proposed commands.
    fn run_events(&mut self) -> Vec<Command> {
        let mut commands = Vec::new();
        while let Some(event) = self.router.poll_event() {
            match event {
                RouterEvent::RunJob(job) => {
                    self.router.handle_job_result(START, job.run(&*self.catalog));
                }
                RouterEvent::ReadBarrier { token } => {
                    self.router.handle_catalog_result(START, token, Ok(Outcome::Done));
                }
                RouterEvent::Propose { command, .. } => commands.push(command),
                RouterEvent::ArchiveBarrier { .. } => {}
            }
        }
        commands
    }

    fn take_errors(&mut self) -> Vec<(ConnectionId, RequestError)> {
        let messages = take_messages(&mut self.router).into_iter();
        let errors = messages.filter_map(|(connection, message)| {
            let Message::Owner(OwnerMessage::Response { part, .. }) = message else { return None };
            Some((connection, decode_value::<RequestResult>(&part.bytes).unwrap().err()?))
        });
        errors.collect()
    }

    /// Returns the sessions whose request the router has dropped for lack of memory.
    fn take_dropped_sessions(&mut self) -> Vec<ConnectionId> {
        let errors = self.take_errors().into_iter();
        let is_dropped = |error: &RequestError| {
            error.is_transient() && error.to_string().contains("limit of unanswered requests")
        };
        errors.filter(|(_, error)| is_dropped(error)).map(|(connection, _)| connection).collect()
    }

    /// Requires that the owner's `request` is refused without a proposal, and returns the cause.
    fn expect_refusal(&mut self, request: &Request) -> String {
        let connection = self.open_session();
        self.send_parts(connection, &self.owner.clone(), Part::split(request));
        assert_eq!(self.run_events().len(), 0, "the request entered the log");
        let [(_, error)] = &self.take_errors()[..] else { panic!("expected one error") };
        assert!(!error.is_transient(), "{error}");
        error.to_string()
    }

    fn create_header(&self, track_count: usize) -> SignedHeader {
        let header = self.revision.get_header().get_signed().get_unverified().clone();
        let mut tracks = header.description.tracks.clone();
        tracks.resize(track_count, TrackHeader::default());
        let description = RevisionDescription { tracks, ..header.description };
        self.owner.sign(RevisionHeader { description, ..header })
    }

    fn open_viewer(&mut self) -> ConnectionId {
        let connection = self.open_session();
        let ticket = Box::new(create_ticket(&self.owner, &self.revision, TicketId(1)));
        let request = RequestId(1);
        self.send(connection, LocateMessage::Open { request, ticket, needs_header: false });
        connection
    }

    fn locate_chunk(&mut self, connection: ConnectionId) -> Located {
        let locate = Locate {
            request: RequestId(2),
            root: self.revision.get_root(),
            chunks: vec![(TrackIndex(0), SegmentIndex(0))],
            mode: ReadMode::Playback,
            urgent_percent: None,
            layout: None,
            other_router: None,
            downlink_bytes_per_s: None,
            is_downlink_slow: false,
            elapsed: Default::default(),
            slack: Default::default(),
            offers: Vec::new(),
            connected_peers: Vec::new(),
            failed_peers: Vec::new(),
            lanes: vec![None; LANE_COUNT],
        };
        self.send(connection, LocateMessage::Locate(Box::new(locate)));
        let messages = take_messages(&mut self.router).into_iter();
        let mut answers = messages.filter_map(|(_, message)| match message {
            Message::Locate(LocateMessage::Located(located)) => Some(*located),
            _ => None,
        });
        answers.next().expect("the router answers")
    }

    /// Makes the title hot, and returns the number of caches that a new viewer is sent to.
    fn count_assigned_caches(&mut self, is_sharing: bool) -> usize {
        for _ in 0..8 {
            let viewer = self.open_viewer();
            self.locate_chunk(viewer);
        }
        let viewer = self.open_viewer();
        if is_sharing {
            self.send(viewer, LocateMessage::Share { rtt_ms: 1 });
        }
        self.locate_chunk(viewer).lanes.iter().flatten().count()
    }

    fn add_sharers(&mut self, open: fn(&mut Self) -> ConnectionId) {
        for _ in 0..LANE_COUNT {
            let sharer = open(self);
            self.send(sharer, LocateMessage::Share { rtt_ms: 1 });
        }
    }
}

#[test]
fn only_a_viewer_that_shares_is_sent_to_other_viewers() {
    let mut fixture = Fixture::start();
    fixture.add_sharers(Fixture::open_viewer);
    assert_eq!(fixture.count_assigned_caches(false), 0);
    assert_eq!(fixture.count_assigned_caches(true), LANE_COUNT);
    assert_eq!(fixture.count_assigned_caches(false), 0, "the sharers are caches by now");
}

#[test]
fn sharer_without_a_link_gets_no_viewer() {
    let mut fixture = Fixture::start();
    fixture.add_sharers(Fixture::open_session);
    assert_eq!(fixture.count_assigned_caches(true), 0);
}

#[test]
fn reads_that_wait_for_a_fill_are_limited_per_session() {
    let mut fixture = Fixture::start();
    let (viewer, other_viewer) = (fixture.open_viewer(), fixture.open_viewer());
    let id = get_peer(fixture.open_session());
    let origin = ReadOrigin::Relay(PeerAddress { id, gateway: RouterId(0), standby: None });
    let count_refusals = |fixture: &mut Fixture, connection, read_count| {
        let read = Read {
            request: RequestId(3),
            pack: fixture.revision.packs[0],
            slices: vec![BlockRange { start: 0, end: 1 }],
            priority: Priority::Bulk,
            deadline: None,
            origin,
            capability: Some(fixture.locate_chunk(connection).capability),
        };
        for _ in 0..read_count {
            fixture.send(connection, TransferMessage::Read(Box::new(read.clone())));
        }
        let is_refusal = |message: &Message| {
            matches!(
                message,
                Message::Transfer(TransferMessage::Refuse { reason: RefusalReason::Busy, .. })
            )
        };
        take_messages(&mut fixture.router).iter().filter(|(_, message)| is_refusal(message)).count()
    };
    assert_eq!(count_refusals(&mut fixture, viewer, 1100), 1100 - 1024);
    assert_eq!(count_refusals(&mut fixture, other_viewer, 1), 0);
    fixture.send(viewer, TransferMessage::Cancel { request: RequestId(3) });
    assert_eq!(count_refusals(&mut fixture, viewer, 1), 0);
}

#[test]
fn decoding_keeps_no_element_after_the_first_that_exceeds_a_limit() {
    let fixture = Fixture::start();
    let reencode = |request: &Request| {
        let parts = Part::split(request);
        decode_value(&Vec::from_iter(parts.iter().flat_map(|part| part.bytes.to_vec()))).unwrap()
    };
    let headers = vec![fixture.create_header(1000); 300];
    let Request::Undelete { headers, .. } = reencode(&Request::Undelete {
        title: TITLE,
        root: MerkleRoot([7; 32]),
        title_version: 0,
        headers,
    }) else {
        panic!("expected Undelete")
    };
    let track_count = headers[0].get_unverified().description.tracks.len();
    assert_eq!((headers.len(), track_count), (257, MAX_TRACK_COUNT + 1));

    let stripes = vec![Stripe { data: Vec::new(), parity: Vec::new() }; 1000];
    let revision = Arc::new(Revision { stripes, ..(*fixture.revision).clone() });
    let request =
        Request::CommitRevision { lease: 1, revision, is_parent_live: true, title_version: 0 };
    let Request::CommitRevision { revision, .. } = reencode(&request) else {
        panic!("expected CommitRevision")
    };
    assert_eq!(revision.stripes.len(), 1);
}

#[test]
fn request_beyond_a_limit_does_not_enter_the_log() {
    let mut fixture = Fixture::start();
    let root = MerkleRoot([7; 32]);
    for (title, headers, expected) in [
        (TITLE, vec![fixture.create_header(16_384); 8], "invalid revision header"),
        (TITLE, vec![fixture.create_header(1); 257], "limit of 256 revisions"),
        (TitleId([7; 16]), vec![fixture.create_header(1)], "not in the catalog"),
    ] {
        let cause =
            fixture.expect_refusal(&Request::Undelete { title, root, title_version: 0, headers });
        assert!(cause.contains(expected), "{cause}");
    }
    let stripes = vec![Stripe { data: Vec::new(), parity: Vec::new() }; 1000];
    let revision = Arc::new(Revision { stripes, ..(*fixture.revision).clone() });
    let request =
        Request::CommitRevision { lease: 1, revision, is_parent_live: true, title_version: 0 };
    assert!(fixture.expect_refusal(&request).contains("stripe 0"));
}

#[test]
fn long_request_of_a_removed_member_is_refused_at_its_first_part() {
    let mut fixture = Fixture::start();
    let owner = fixture.owner.clone();
    fixture.apply(&Command::RemoveMember { key: owner.get_public_key() });
    fixture.send_filler(&owner, 1, false);
    fixture.run_events();
    let [(_, error)] = &fixture.take_errors()[..] else { panic!("expected one error") };
    assert!(error.to_string().contains("not an enrolled member"), "{error}");
}

#[test]
fn incomplete_requests_share_a_budget_and_yield_to_shorter_ones() {
    let mut fixture = Fixture::start();
    let [first, second, third] = [2, 3, 4].map(|seed| fixture.enroll_member(seed));
    let longest = fixture.send_filler(&first, 90, false);
    assert_eq!(fixture.take_dropped_sessions(), []);
    let beyond_share = fixture.send_filler(&first, 10, false);
    assert_eq!(fixture.take_dropped_sessions(), [beyond_share]);
    fixture.send_filler(&second, 38, false);
    assert_eq!(fixture.take_dropped_sessions(), []);
    fixture.send_filler(&third, 1, true);
    assert_eq!(fixture.take_dropped_sessions(), [longest]);
}

#[test]
fn queued_request_stays_in_the_budget_until_its_job_ends() {
    let mut fixture = Fixture::start();
    let owner = fixture.owner.clone();
    let connection = fixture.send_filler(&owner, 90, true);
    fixture.router.handle_input(START, Input::Closed { connection, reason: String::new() });
    let next = fixture.send_filler(&owner, 10, true);
    assert_eq!(fixture.take_dropped_sessions(), [next]);
    fixture.run_events();
    fixture.send_filler(&owner, 10, true);
    assert_eq!(fixture.take_dropped_sessions(), []);
}

#[test]
fn whole_request_replaces_an_incomplete_one_with_its_id() {
    let mut fixture = Fixture::start();
    let owner = fixture.owner.clone();
    let connection = fixture.send_filler(&owner, 1, false);
    fixture.send_parts(connection, &owner, Part::split(&Request::ListTitles));
    fixture.run_events();
    take_messages(&mut fixture.router);
    let last_part = Part { is_first: false, is_last: true, bytes: Bytes::new() };
    fixture.send_parts(connection, &owner, [last_part]);
    assert!(fixture.router.poll_event().is_none(), "the router kept bytes outside its budget");
}
