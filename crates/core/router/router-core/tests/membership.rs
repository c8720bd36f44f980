//! Routers with thousands of sessions, whose own traffic can make their heartbeats late.

mod support;

use std::{collections::VecDeque, net::Ipv4Addr, sync::Arc, time::Duration};

use blindcast_catalog::{Command, MemoryCatalog, Outcome, preload_revision};
use blindcast_format::{PublicKey, SigningKey, TicketId};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, RequestId, RouterId, Timestamp, WallTime,
    capability::LIFETIME,
    locate::{Denial, LocateMessage},
    mesh::{Batch, CatalogProgress, MeshMessage},
    session::{Role, SessionMessage},
    storage::TabMessage,
};
use blindcast_router_core::{Router, RouterEvent};
use support::{
    START, create_catalog, create_config, create_large_catalog, create_registration,
    create_revision, create_ticket, open_session, open_session_as, take_messages,
};

const ROUTER_COUNT: usize = 3;
const STEP: Duration = Duration::from_millis(10);

/// Each router sends this many messages per step, in the order in which it queued them.
const MESSAGES_PER_STEP: usize = 80;

/// Sessions have the connection IDs from this one on.
const FIRST_SESSION: u64 = 1 << 60;

/// Returns the acceptor's ID for a connection of `dialer`.
fn to_accepted_connection(dialer: usize, connection: ConnectionId) -> ConnectionId {
    ConnectionId(
        ConnectionId::FIRST_ACCEPTED.0 + connection.0 * ROUTER_COUNT as u64 + dialer as u64,
    )
}

struct Cluster {
    now: Timestamp,
    catalog: Arc<MemoryCatalog>,
    routers: Vec<Router>,
    queues: Vec<VecDeque<Output>>,
    /// Both directions of every mesh connection: a router and its connection, then the other end.
    connections: Vec<[(usize, ConnectionId); 2]>,
    /// The number of batches that each direction has delivered.
    batch_counts: Vec<u64>,
    paused_router: Option<usize>,
    /// The routers between which every message is lost.
    cut_link: Option<[usize; 2]>,
    /// The number of clocks in the latest report of router 0 to a session.
    reported_clock_count: usize,
    /// The views and their updates that router 0 has sent to that session.
    sent_views: Vec<SessionMessage>,
    /// Models a backlog of directory updates ahead of every heartbeat.
    replaces_heartbeats_with_batches: bool,
}

impl Cluster {
    fn start(session_count: u64) -> Self {
        Self::start_with(create_catalog(ROUTER_COUNT as u16, PublicKey([0; 32])), session_count)
    }

    fn start_with(catalog: MemoryCatalog, session_count: u64) -> Self {
        let catalog = Arc::new(catalog);
        let create_router = |id| Router::new(create_config(id), catalog.clone(), START);
        let mut cluster = Self {
            now: START,
            routers: (0..ROUTER_COUNT as u16).map(create_router).collect(),
            catalog: catalog.clone(),
            queues: (0..ROUTER_COUNT).map(|_| VecDeque::new()).collect(),
            connections: Vec::new(),
            batch_counts: Vec::new(),
            paused_router: None,
            cut_link: None,
            reported_clock_count: 0,
            sent_views: Vec::new(),
            replaces_heartbeats_with_batches: false,
        };
        cluster.run_for(Duration::from_secs(2));
        for router in &mut cluster.routers {
            for connection in (FIRST_SESSION..FIRST_SESSION + session_count).map(ConnectionId) {
                open_session(router, cluster.now, connection, Ipv4Addr::LOCALHOST.into());
            }
        }
        cluster.assert_all_are_live();
        cluster
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            for index in (0..ROUTER_COUNT)
                .filter(|index| Some(*index) != self.paused_router)
                .collect::<Vec<_>>()
            {
                self.routers[index].handle_timeout(self.now);
                for _ in 0..MESSAGES_PER_STEP {
                    self.queues[index]
                        .pop_front()
                        .into_iter()
                        .for_each(|output| self.transmit(index, output));
                }
            }
            for (router, queue) in self.routers.iter_mut().zip(&mut self.queues) {
                queue.extend(std::iter::from_fn(|| router.poll_output()));
            }
        }
    }

    fn transmit(&mut self, sender: usize, output: Output) {
        let find_direction = |connection| {
            self.connections.iter().position(|[from, _]| *from == (sender, connection))
        };
        match output {
            Output::Connect { connection, url, .. } => {
                let ends = [
                    (sender, connection),
                    (url.parse().unwrap(), to_accepted_connection(sender, connection)),
                ];
                self.connections.extend([ends, [ends[1], ends[0]]]);
                self.batch_counts.extend([0, 0]);
                let input = Input::Accepted {
                    early_open: None,
                    connection: ends[1].1,
                    remote_ip: Ipv4Addr::LOCALHOST.into(),
                };
                self.routers[ends[1].0].handle_input(self.now, input);
            }
            Output::Send { connection, message, .. } if connection.0 == FIRST_SESSION => {
                match message {
                    Message::Session(SessionMessage::Ping { sequence }) => {
                        let message = SessionMessage::Pong { sequence }.into();
                        self.routers[sender]
                            .handle_input(self.now, Input::Received { connection, message });
                    }
                    Message::Session(
                        view @ (SessionMessage::Welcome(_) | SessionMessage::ViewUpdate(_)),
                    ) if sender == 0 => self.sent_views.push(view),
                    Message::Clocks(clocks) if sender == 0 => {
                        self.reported_clock_count = clocks.readings.len()
                    }
                    _ => {}
                }
            }
            Output::Send { connection, mut message, .. } => {
                let Some(direction) = find_direction(connection) else { return };
                let ends = self.connections[direction].map(|(router, _)| router);
                if self.cut_link.is_some_and(|link| ends.iter().all(|end| link.contains(end))) {
                    return;
                }
                if self.replaces_heartbeats_with_batches
                    && matches!(message, Message::Mesh(MeshMessage::Heartbeat(_)))
                {
                    let (updates, load, requests) = Default::default();
                    let batch =
                        Batch { sequence: 0, updates, is_snapshot_complete: true, load, requests };
                    message = MeshMessage::Batch(Box::new(batch)).into();
                }
                if let Message::Mesh(MeshMessage::Batch(batch)) = &mut message {
                    batch.sequence = self.batch_counts[direction];
                    self.batch_counts[direction] += 1;
                }
                let (receiver, connection) = self.connections[direction][1];
                self.routers[receiver]
                    .handle_input(self.now, Input::Received { connection, message });
            }
            Output::Close { connection } => {
                let Some(direction) = find_direction(connection) else { return };
                let (receiver, connection) = self.connections[direction][1];
                self.routers[receiver]
                    .handle_input(self.now, Input::Closed { connection, reason: String::new() });
            }
            _ => {}
        }
    }

    fn set_progress(&mut self, states: [(bool, u64); ROUTER_COUNT]) {
        for (router, (has_leader, applied_index)) in self.routers.iter_mut().zip(states) {
            router.set_catalog_progress(CatalogProgress { has_leader, applied_index });
        }
    }

    fn list_degraded_routers(&self) -> Vec<usize> {
        let is_degraded = |index: &usize| self.routers[*index].get_statistics().network.is_degraded;
        (0..ROUTER_COUNT).filter(is_degraded).collect()
    }

    fn count_view_changes(&self, router: usize) -> u64 {
        self.routers[router].get_statistics().network.view_change_count
    }

    #[track_caller]
    fn assert_all_are_live(&self) {
        for router in &self.routers {
            let network = router.get_statistics().network;
            assert_eq!((network.live_routers.len(), network.is_degraded), (ROUTER_COUNT, false));
        }
    }
}

#[test]
fn session_gets_the_addresses_of_routers_again_only_when_their_list_changes() {
    let mut cluster = Cluster::start(1);
    cluster.paused_router = Some(2);
    cluster.run_for(Duration::from_secs(1));
    let [SessionMessage::ViewUpdate(update)] = &cluster.sent_views[..] else {
        panic!("expected one update, actual {:?}", cluster.sent_views);
    };
    assert_eq!(Vec::from_iter(update.routers.iter().map(|state| state.0)), [true, true, false]);
    let changes = cluster
        .catalog
        .apply(WallTime(START.0), &Command::RemoveRouter { id: RouterId(2) })
        .changes;
    cluster.routers[0].handle_catalog_changes(cluster.now, &changes);
    cluster.run_for(Duration::from_secs(1));
    assert!(
        matches!(&cluster.sent_views[1], SessionMessage::Welcome(view) if view.routers.len() == 2),
        "{:?}",
        cluster.sent_views
    );
}

#[test]
fn tab_that_announces_a_failover_stays_in_the_directory_after_its_close() {
    for is_announced in [false, true] {
        let mut router = Router::new(create_config(0), Arc::new(create_large_catalog(1)), START);
        // Shortly after a start or a change of the view, every close counts as a failover.
        let (connection, mut now) = (ConnectionId::FIRST_ACCEPTED, START);
        while now < START + Duration::from_secs(10) {
            now += STEP;
            router.handle_timeout(now);
            take_messages(&mut router);
        }
        open_session_as(Role::Tab, &mut router, now, connection, Ipv4Addr::LOCALHOST.into());
        let registration = TabMessage::Register(Box::new(create_registration(0))).into();
        let failover = is_announced.then(|| SessionMessage::Failover.into());
        for message in std::iter::once(registration).chain(failover) {
            router.handle_input(now, Input::Received { connection, message });
        }
        router.handle_input(now, Input::Closed { connection, reason: String::new() });
        router.handle_timeout(now + Duration::from_secs(1));
        take_messages(&mut router);
        let statistics = router.get_statistics();
        let counts = (statistics.tabs.counted_count, statistics.repair.departure_count);
        assert_eq!(counts, if is_announced { (1, 0) } else { (0, 1) });
    }
}

/// Telling 6,000 sessions of a view takes a router 750 ms, longer than an idle router's timeout.
#[test]
fn one_paused_router_causes_no_further_view_changes() {
    let mut cluster = Cluster::start(6000);
    let before = [0, 1].map(|router| cluster.count_view_changes(router));
    cluster.paused_router = Some(2);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.routers[0].get_statistics().network.live_routers, [0, 1]);
    cluster.paused_router = None;
    cluster.run_for(Duration::from_secs(20));
    cluster.assert_all_are_live();
    let change_counts = [0, 1].map(|router| cluster.count_view_changes(router) - before[router]);
    assert_eq!(change_counts, [2, 2], "expected one death and one return");
    assert!(cluster.queues.iter().all(|queue| queue.len() < MESSAGES_PER_STEP));
}

/// A capability is refused if its clock is not in the report.
#[test]
fn capabilities_of_an_isolated_router_end_after_one_lifetime() {
    let mut cluster = Cluster::start(1);
    cluster.run_for(Duration::from_secs(40));
    cluster.paused_router = Some(2);
    cluster.run_for(LIFETIME - Duration::from_secs(2));
    assert_eq!(cluster.reported_clock_count, 3);
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(cluster.reported_clock_count, 2);
    cluster.paused_router = None;
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.reported_clock_count, 3);
}

#[test]
fn directory_updates_keep_a_router_live_while_its_heartbeats_wait() {
    let mut cluster = Cluster::start(0);
    let before = cluster.count_view_changes(0);
    cluster.replaces_heartbeats_with_batches = true;
    cluster.run_for(Duration::from_secs(5));
    cluster.assert_all_are_live();
    assert_eq!(cluster.count_view_changes(0), before);
}

#[test]
fn follower_that_is_cut_off_from_the_leader_alone_is_degraded_and_the_leader_is_not() {
    let mut cluster = Cluster::start(0);
    cluster.cut_link = Some([0, 2]);
    cluster.set_progress([(false, 7), (true, 7), (true, 7)]);
    cluster.run_for(Duration::from_secs(4));
    for _ in 0..20 {
        assert_eq!(cluster.list_degraded_routers(), [0]);
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.cut_link = None;
    cluster.set_progress([(true, 7); 3]);
    cluster.run_for(Duration::from_secs(5));
    cluster.assert_all_are_live();
}

#[test]
fn without_a_leader_only_a_router_that_lacks_an_entry_is_degraded() {
    let mut cluster = Cluster::start(0);
    cluster.set_progress([(false, 7), (false, 6), (false, 7)]);
    cluster.run_for(Duration::from_secs(4));
    assert!(cluster.list_degraded_routers().is_empty());
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.list_degraded_routers(), [1]);
}

#[test]
fn router_that_trails_a_growing_log_briefly_is_not_degraded() {
    let mut cluster = Cluster::start(0);
    for index in 2..20 {
        cluster.set_progress([(true, index), (true, index - 2), (true, index)]);
        cluster.run_for(Duration::from_secs(1));
        cluster.assert_all_are_live();
    }
}

#[test]
fn router_that_is_behind_does_not_assert_a_takedown() {
    let (owner, catalog) = (SigningKey::from_seed(&[1; 32]), create_catalog(3, PublicKey([0; 32])));
    let revision = create_revision(&owner, 1);
    catalog.write(|tables| preload_revision(tables, WallTime(START.0), &revision)).result.unwrap();
    let title = revision.get_header().get_title_id();
    let takedown = Command::SetTakedown { title, is_taken_down: true };
    catalog.apply(WallTime(START.0), &takedown).result.unwrap();
    let mut cluster = Cluster::start_with(catalog, 1);
    cluster.set_progress([(false, 7), (true, 8), (true, 8)]);
    cluster.run_for(Duration::from_secs(3));
    for (router, expected) in [(0, Denial::Unavailable), (1, Denial::TakenDown)] {
        let ticket = Box::new(create_ticket(&owner, &revision, TicketId(1)));
        let open = LocateMessage::Open { request: RequestId(1), ticket, needs_header: false };
        let input =
            Input::Received { connection: ConnectionId(FIRST_SESSION), message: open.into() };
        cluster.routers[router].handle_input(cluster.now, input);
        // The router that is behind answers without a barrier.
        if router == 1
            && let Some(RouterEvent::ReadBarrier { token }) = cluster.routers[router].poll_event()
        {
            cluster.routers[router].handle_catalog_result(cluster.now, token, Ok(Outcome::Done));
        }
        let actual = take_messages(&mut cluster.routers[router]).pop();
        let Some((_, Message::Locate(LocateMessage::OpenRefused { denial, .. }))) = actual else {
            panic!("expected a refusal, actual {actual:?}");
        };
        assert_eq!(denial, expected);
    }
}
