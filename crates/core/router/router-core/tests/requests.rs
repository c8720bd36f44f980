//! Costly requests: revisions are read in jobs, and one address cannot exceed its quota.

mod support;

use std::{
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use blindcast_catalog::{
    CatalogView, Command, MemoryCatalog, Outcome, Rejection, TableSource, preload_revision,
    schema::{MemoryTables, RevisionNumber},
    table::StorageResult,
};
use blindcast_format::{
    ClusterId, Revision, SegmentIndex, SigningKey, TicketId, TitleId, TrackIndex,
};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, PeerAddress, RequestId, RouterId, WallTime,
    locate::{Denial, Locate, LocateMessage, ReadMode},
    owner::{
        Authorization, OwnerMessage, Part, Request, RequestError, RequestResult, Response,
        decode_value,
    },
    session::SessionMessage,
    signal::{OfferId, SessionDescription, SignalBody, SignalMessage},
    upgrade::EarlyOpen,
};
use blindcast_router_core::{Router, RouterEvent};
use support::{
    START, create_catalog, create_config, create_revision_with_metadata, create_ticket,
    derive_session_key, open_session, take_messages,
};

/// Its encoding is longer than one part of a request.
const LEAF_COUNT: u32 = 5000;
const SESSION: ConnectionId = ConnectionId::FIRST_ACCEPTED;

/// Records whether its one revision has been read.
struct ColdCatalog {
    tables: MemoryCatalog,
    is_loaded: AtomicBool,
}

impl TableSource for ColdCatalog {
    type Tables = MemoryTables;

    fn read<R>(&self, query: impl FnOnce(&MemoryTables) -> StorageResult<R>) -> Option<R> {
        self.tables.read(query)
    }

    fn load_revision(
        &self,
        tables: &MemoryTables,
        number: RevisionNumber,
    ) -> StorageResult<Option<Arc<Revision>>> {
        self.is_loaded.store(true, Ordering::Relaxed);
        self.tables.load_revision(tables, number)
    }

    fn is_revision_cached(&self, _: RevisionNumber) -> bool {
        self.is_loaded.load(Ordering::Relaxed)
    }
}

struct Fixture {
    router: Router,
    catalog: Arc<ColdCatalog>,
    owner: SigningKey,
    revision: Arc<Revision>,
}

impl Fixture {
    fn start() -> Self {
        Self::start_with_metadata(Vec::new())
    }

    fn start_with_metadata(metadata: Vec<u8>) -> Self {
        let owner = SigningKey::from_seed(&[2; 32]);
        let tables = create_catalog(1, owner.get_public_key());
        let revision = create_revision_with_metadata(&owner, LEAF_COUNT, metadata);
        let member =
            Command::SetMember { key: owner.get_public_key(), name: String::new(), quota_bytes: 1 };
        tables.apply(WallTime(START.0), &member).result.unwrap();
        tables
            .write(|tables| preload_revision(tables, WallTime(START.0), &revision))
            .result
            .unwrap();
        let catalog = Arc::new(ColdCatalog { tables, is_loaded: false.into() });
        let mut router = Router::new(create_config(0), catalog.clone(), START);
        open_session(&mut router, START, SESSION, [192, 0, 2, 1].into());
        Self { router, catalog, owner, revision }
    }

    fn send(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.router.handle_input(START, Input::Received { connection, message: message.into() });
    }

    fn send_request(&mut self, request: &Request) {
        self.send_request_to(self.catalog.list_routers().remove(0).url, request);
    }

    fn send_request_to(&mut self, router_url: String, request: &Request) {
        let peer = derive_session_key(SESSION).get_public_key().to_peer_id();
        let authorization = Box::new(self.owner.sign(Authorization {
            cluster: ClusterId([0; 16]),
            router_url,
            peer,
        }));
        for part in Part::split(request) {
            self.send(
                SESSION,
                OwnerMessage::Request {
                    id: RequestId(1),
                    authorization: authorization.clone(),
                    part,
                },
            );
        }
    }

    /// Requires that the router has started a job, and has neither read the revision nor replied.
    fn run_job(&mut self) {
        assert!(
            !self.catalog.is_loaded.load(Ordering::Relaxed)
                && take_messages(&mut self.router).is_empty()
        );
        let Some(RouterEvent::RunJob(job)) = self.router.poll_event() else { panic!("no job") };
        self.router.handle_job_result(START, job.run(&*self.catalog));
    }

    /// Opens 50 sessions from `address`, which each send `message` 100 times. Returns the output.
    fn flood_from(
        &mut self,
        address: [u8; 4],
        message: impl Into<Message>,
    ) -> Vec<(ConnectionId, Message)> {
        let (message, first_connection) = (message.into(), SESSION.0 + 100 * u64::from(address[3]));
        let connections = (first_connection..first_connection + 50).map(ConnectionId);
        connections.clone().for_each(|connection| {
            open_session(&mut self.router, START, connection, IpAddr::from(address))
        });
        connections
            .flat_map(|connection| [connection; 100])
            .for_each(|connection| self.send(connection, message.clone()));
        take_messages(&mut self.router)
    }
}

fn create_locate(fixture: &Fixture) -> LocateMessage {
    let (root, track) = (fixture.revision.get_root(), TrackIndex(0));
    let (offers, connected_peers, failed_peers, lanes) = Default::default();
    let (request, chunks) = (RequestId(2), vec![(track, SegmentIndex(0))]);
    let locate = Locate {
        request,
        root,
        chunks,
        mode: ReadMode::Download,
        urgent_percent: None,
        layout: None,
        other_router: None,
        downlink_bytes_per_s: None,
        is_downlink_slow: false,
        elapsed: Default::default(),
        slack: Default::default(),
        offers,
        connected_peers,
        failed_peers,
        lanes,
    };
    LocateMessage::Locate(Box::new(locate))
}

#[test]
fn viewer_requests_wait_in_order_for_the_job_that_loads_their_revision() {
    let mut fixture = Fixture::start();
    let ticket = Box::new(create_ticket(&fixture.owner, &fixture.revision, TicketId(1)));
    fixture
        .send(SESSION, LocateMessage::Open { request: RequestId(1), ticket, needs_header: false });
    fixture.send(SESSION, create_locate(&fixture));
    fixture.run_job();
    assert!(matches!(
        take_messages(&mut fixture.router)[..],
        [
            (_, Message::Locate(LocateMessage::Opened { .. })),
            (_, Message::Locate(LocateMessage::Located(_)))
        ]
    ));
    assert!(matches!(
        fixture.router.poll_event(),
        Some(RouterEvent::Propose { command: Command::RegisterCredential(_), .. })
    ));
    assert!(fixture.router.poll_event().is_none());
}

#[test]
fn suspended_link_is_refused_only_after_a_read_barrier() {
    let (key, title) = (Fixture::start().owner.get_public_key(), TitleId([1; 16]));
    let set_takedown = |is_taken_down| Command::SetTakedown { title, is_taken_down };
    for (suspension, restoration, denial) in [
        (
            Command::RemoveAndRestrictMember { key, revoked_period: None },
            Command::SetMember { key, name: String::new(), quota_bytes: 1 },
            Denial::Revoked,
        ),
        (set_takedown(true), set_takedown(false), Denial::TakenDown),
    ] {
        let mut fixture = Fixture::start();
        fixture.catalog.is_loaded.store(true, Ordering::Relaxed);
        fixture.router.handle_timeout(START);
        fixture.catalog.tables.apply(WallTime(START.0), &suspension).result.unwrap();
        let failure = Err(Rejection::Unavailable { reason: String::new() });
        for (missed_command, barrier_result, expected) in [
            (None, Ok(Outcome::Done), Some(denial)),
            (None, failure, Some(Denial::Unavailable)),
            (Some(restoration), Ok(Outcome::Done), None),
        ] {
            let ticket = Box::new(create_ticket(&fixture.owner, &fixture.revision, TicketId(1)));
            let request = RequestId(1);
            fixture.send(SESSION, LocateMessage::Open { request, ticket, needs_header: false });
            let Some(RouterEvent::ReadBarrier { token }) = fixture.router.poll_event() else {
                panic!("no read barrier after {suspension:?}")
            };
            if let Some(command) = missed_command {
                fixture.catalog.tables.apply(WallTime(START.0), &command).result.unwrap();
            }
            fixture.router.handle_catalog_result(START, token, barrier_result);
            let actual = match take_messages(&mut fixture.router).pop() {
                Some((_, Message::Locate(LocateMessage::Opened { .. }))) => None,
                Some((_, Message::Locate(LocateMessage::OpenRefused { denial, .. }))) => {
                    Some(denial)
                }
                message => panic!("{message:?}"),
            };
            assert_eq!(actual, expected);
        }
    }
}

/// The viewer then opens the title again, which passes a read barrier.
#[test]
fn read_of_an_open_title_gets_no_final_denial_for_a_suspension() {
    let (key, title) = (Fixture::start().owner.get_public_key(), TitleId([1; 16]));
    for suspension in [
        Command::RemoveAndRestrictMember { key, revoked_period: None },
        Command::SetTakedown { title, is_taken_down: true },
    ] {
        let mut fixture = Fixture::start();
        fixture.catalog.is_loaded.store(true, Ordering::Relaxed);
        fixture.router.handle_timeout(START);
        let ticket = Box::new(create_ticket(&fixture.owner, &fixture.revision, TicketId(1)));
        let request = RequestId(1);
        fixture.send(SESSION, LocateMessage::Open { request, ticket, needs_header: false });
        fixture.catalog.tables.apply(WallTime(START.0), &suspension).result.unwrap();
        fixture.send(SESSION, create_locate(&fixture));
        match take_messages(&mut fixture.router).pop() {
            Some((_, Message::Locate(LocateMessage::LocateRefused { denial, .. }))) => {
                assert_eq!(denial, Denial::Unavailable, "{suspension:?}");
            }
            message => panic!("{message:?}"),
        }
    }
}

/// Only the result of a proposal waits until the other routers have applied the first deletion.
#[test]
fn repeated_deletion_is_proposed_again() {
    let mut fixture = Fixture::start();
    let title = fixture.revision.get_header().get_title_id();
    let updated = fixture.catalog.get_title(title).unwrap().updated;
    for updated in [updated, updated, Default::default()] {
        fixture.send_request(&Request::DeleteTitleVersion { title, updated });
        let Some(RouterEvent::Propose { token, command }) = fixture.router.poll_event() else {
            panic!("no proposal")
        };
        let result = fixture.catalog.tables.apply(WallTime(START.0), &command).result;
        fixture.router.handle_catalog_result(START, token, result);
        if let Some(RouterEvent::ArchiveBarrier { token, .. }) = fixture.router.poll_event() {
            fixture.router.handle_catalog_result(START, token, Ok(Outcome::Done));
        }
    }
}

#[test]
fn refuses_an_authorization_that_the_owner_gave_to_another_router() {
    let mut fixture = Fixture::start();
    fixture.send_request_to("wss://other.example".into(), &Request::ListTitles);
    assert!(fixture.router.poll_event().is_none());
    let [(_, Message::Owner(OwnerMessage::Response { part, .. }))] =
        &take_messages(&mut fixture.router)[..]
    else {
        panic!("no response")
    };
    assert!(matches!(
        decode_value::<RequestResult>(&part.bytes),
        Ok(Err(RequestError::UrlMismatch { .. }))
    ));
}

#[test]
fn title_list_is_read_in_a_job() {
    let mut fixture = Fixture::start();
    fixture.send_request(&Request::ListTitles);
    let Some(RouterEvent::ReadBarrier { token }) = fixture.router.poll_event() else {
        panic!("no barrier")
    };
    fixture.router.handle_catalog_result(START, token, Ok(Outcome::Done));
    fixture.run_job();
    let Some((_, Message::Owner(OwnerMessage::Response { part, .. }))) =
        take_messages(&mut fixture.router).pop()
    else {
        panic!("no response");
    };
    let response = decode_value::<RequestResult>(&part.bytes).unwrap();
    assert!(matches!(response, Ok(Response::Titles(titles)) if titles.len() == 1));
}

#[test]
fn long_commit_is_verified_in_a_job() {
    let mut fixture = Fixture::start();
    let revision = fixture.revision.clone();
    fixture.send_request(&Request::CommitRevision {
        lease: 1,
        revision,
        is_parent_live: false,
        title_version: 0,
    });
    fixture.run_job();
    assert!(matches!(fixture.router.poll_event(), Some(RouterEvent::Propose { .. })));
}

#[test]
fn sessions_of_one_address_share_a_quota_of_signals_to_a_peer() {
    let mut fixture = Fixture::start();
    let id = derive_session_key(SESSION).get_public_key().to_peer_id();
    let to = PeerAddress { id, gateway: RouterId(0), standby: None };
    let body = SignalBody::Offer(SessionDescription(Default::default()));
    let signal = SignalMessage { from: to, to, offer: OfferId(1), body };
    for address in [[192, 0, 2, 2], [192, 0, 2, 3]] {
        let messages = fixture.flood_from(address, signal.clone());
        let forwarded_count =
            messages.iter().filter(|(connection, _)| *connection == SESSION).count();
        assert_eq!((forwarded_count, messages.len()), (200, 5000), "the others are rejected");
    }
}

#[test]
fn address_that_floods_locate_requests_is_refused_until_its_quota_refills() {
    let mut fixture = Fixture::start();
    let is_refusal = |(_, message): &&(_, Message)| {
        matches!(message, Message::Session(SessionMessage::Refuse { .. }))
    };
    let messages = fixture.flood_from([192, 0, 2, 2], LocateMessage::FindProbeTargets);
    assert_eq!(messages.iter().filter(is_refusal).count(), 30);
    let (connection, later) = (ConnectionId(SESSION.0 + 1), START + Duration::from_secs(1));
    open_session(&mut fixture.router, later, connection, [192, 0, 2, 2].into());
    fixture.router.handle_input(
        later,
        Input::Received { connection, message: LocateMessage::FindProbeTargets.into() },
    );
    assert!(matches!(
        take_messages(&mut fixture.router)[..],
        [(_, Message::Locate(LocateMessage::ProbeTargets(_)))]
    ));
}

#[test]
fn revision_that_an_owner_s_request_names_is_loaded_in_a_job() {
    let Fixture { owner, revision, .. } = Fixture::start();
    let ticket = Box::new(create_ticket(&owner, &revision, TicketId(1)));
    for request in
        [Request::RegisterTicket { ticket }, Request::RelocateRevision { lease: 1, revision }]
    {
        let mut fixture = Fixture::start();
        fixture.send_request(&request);
        assert!(!fixture.catalog.is_loaded.load(Ordering::Relaxed));
        let Some(RouterEvent::RunJob(job)) = fixture.router.poll_event() else { panic!("no job") };
        job.run(&*fixture.catalog);
        assert!(fixture.catalog.is_loaded.load(Ordering::Relaxed));
    }
}

#[test]
fn job_result_holds_the_revision_until_its_request_is_handled() {
    let Fixture { owner, revision, .. } = Fixture::start();
    for is_viewer in [true, false] {
        let mut fixture = Fixture::start();
        let ticket = Box::new(create_ticket(&owner, &revision, TicketId(1)));
        if is_viewer {
            let open = LocateMessage::Open { request: RequestId(1), ticket, needs_header: false };
            fixture.send(SESSION, open);
        } else {
            fixture.send_request(&Request::RegisterTicket { ticket });
        }
        let Some(RouterEvent::RunJob(job)) = fixture.router.poll_event() else { panic!("no job") };
        let reference_count = Arc::strong_count(&fixture.revision);
        let result = job.run(&*fixture.catalog);
        assert_eq!(Arc::strong_count(&fixture.revision), reference_count + 1);
        fixture.router.handle_job_result(START, result);
        assert_eq!(Arc::strong_count(&fixture.revision), reference_count);
    }
}

#[test]
fn revision_that_is_evicted_during_a_read_barrier_is_loaded_in_another_job() {
    let mut fixture = Fixture::start();
    let stranger = SigningKey::from_seed(&[3; 32]);
    let ticket = Box::new(create_ticket(&stranger, &fixture.revision, TicketId(1)));
    fixture.send_request(&Request::RegisterTicket { ticket });
    fixture.run_job();
    let Some(RouterEvent::ReadBarrier { token }) = fixture.router.poll_event() else {
        panic!("no barrier")
    };
    fixture.catalog.is_loaded.store(false, Ordering::Relaxed);
    fixture.router.handle_catalog_result(START, token, Ok(Outcome::Done));
    fixture.run_job();
    assert!(matches!(take_messages(&mut fixture.router)[..], [(_, Message::Owner(_))]));
    assert!(fixture.router.poll_event().is_none());
}

/// Accepts `connection` with a request for the header, and returns what the router sends.
fn open_early(
    fixture: &mut Fixture,
    connection: ConnectionId,
    signer: &SigningKey,
) -> Vec<(ConnectionId, Message)> {
    let ticket = create_ticket(signer, &fixture.revision, TicketId(1));
    let early_open = Some(Box::new(EarlyOpen { request: RequestId(1), ticket }));
    let remote_ip = [192, 0, 2, 2].into();
    fixture.router.handle_input(START, Input::Accepted { connection, remote_ip, early_open });
    take_messages(&mut fixture.router)
}

#[test]
fn replayed_early_open_gets_only_the_header() {
    let mut fixture = Fixture::start();
    fixture.catalog.is_loaded.store(true, Ordering::Relaxed);
    let owner = fixture.owner.clone();
    let victim = PeerAddress {
        id: derive_session_key(SESSION).get_public_key().to_peer_id(),
        gateway: RouterId(0),
        standby: None,
    };
    let body = SignalBody::Offer(SessionDescription(Default::default()));
    let offer = SignalMessage { from: victim, to: victim, offer: OfferId(1), body };
    for (index, request) in [(1, create_locate(&fixture).into()), (2, Message::from(offer))] {
        let connection = ConnectionId(SESSION.0 + index);
        let actual = open_early(&mut fixture, connection, &owner);
        assert!(
            matches!(
                actual[..],
                [
                    (_, Message::Locate(LocateMessage::Opened { header: Some(_), .. })),
                    (_, Message::Session(SessionMessage::Challenge { .. }))
                ]
            ),
            "{actual:?}"
        );
        fixture.send(connection, request);
        let actual = take_messages(&mut fixture.router);
        assert!(
            matches!(actual[..], [(to, Message::Session(SessionMessage::Refuse { .. }))] if to == connection),
            "{actual:?}"
        );
        assert_eq!(fixture.router.get_statistics().network.session_count, 1);
    }
}

#[test]
fn busy_router_sends_a_long_header_only_behind_the_hello() {
    for (length, is_busy, is_early) in
        [(20_000, false, true), (20_000, true, false), (2000, true, true)]
    {
        let mut fixture = Fixture::start_with_metadata(vec![0; length]);
        fixture.catalog.is_loaded.store(true, Ordering::Relaxed);
        let owner = fixture.owner.clone();
        let ticket = Box::new(create_ticket(&owner, &fixture.revision, TicketId(1)));
        let open = LocateMessage::Open { request: RequestId(1), ticket, needs_header: true };
        fixture.send(SESSION, open.clone());
        if is_busy {
            // A push starts a backlog, which control messages then prolong.
            let LocateMessage::Locate(locate) = create_locate(&fixture) else { unreachable!() };
            let seek = Locate { mode: ReadMode::Seek, urgent_percent: Some(100), ..*locate };
            fixture.send(SESSION, LocateMessage::Locate(Box::new(seek)));
            fixture.router.set_sent_control_bytes(1 << 30);
        }
        take_messages(&mut fixture.router);
        let has_header = |messages: Vec<(ConnectionId, Message)>| {
            messages.iter().any(|(_, message)| {
                matches!(message, Message::Locate(LocateMessage::Opened { header: Some(_), .. }))
            })
        };
        let early_reply = open_early(&mut fixture, ConnectionId(SESSION.0 + 1), &owner);
        assert_eq!(has_header(early_reply), is_early, "{length} bytes, busy: {is_busy}");
        fixture.send(SESSION, open);
        assert!(has_header(take_messages(&mut fixture.router)));
    }
}

#[test]
fn early_open_gets_no_header_without_a_valid_ticket_and_loads_no_revision() {
    let mut fixture = Fixture::start();
    let signers = [(false, fixture.owner.clone()), (true, SigningKey::from_seed(&[3; 32]))];
    for (index, (is_loaded, signer)) in (1..).zip(signers) {
        fixture.catalog.is_loaded.store(is_loaded, Ordering::Relaxed);
        let actual = open_early(&mut fixture, ConnectionId(SESSION.0 + index), &signer);
        assert!(
            matches!(actual[..], [(_, Message::Session(SessionMessage::Challenge { .. }))]),
            "{actual:?}"
        );
        assert_eq!(fixture.catalog.is_loaded.load(Ordering::Relaxed), is_loaded);
        assert!(fixture.router.poll_event().is_none());
    }
}

#[test]
fn viewer_without_a_header_is_pinged_before_it_can_seek() {
    for needs_header in [false, true] {
        let mut fixture = Fixture::start();
        fixture.catalog.is_loaded.store(true, Ordering::Relaxed);
        let ticket = Box::new(create_ticket(&fixture.owner, &fixture.revision, TicketId(1)));
        let open = LocateMessage::Open { request: RequestId(1), ticket, needs_header };
        fixture.send(SESSION, open.clone());
        let messages = take_messages(&mut fixture.router);
        assert_eq!(messages.len(), 1 + usize::from(needs_header), "{messages:?}");
        if let (_, Message::Session(SessionMessage::Ping { sequence })) = messages[0] {
            fixture.send(SESSION, SessionMessage::Pong { sequence });
            fixture.send(SESSION, open);
        } else {
            assert!(!needs_header, "{messages:?}");
        }
        let is_ping = |message: &Message| matches!(message, Message::Session(_));
        assert!(!take_messages(&mut fixture.router).iter().any(|(_, message)| is_ping(message)));
    }
}
