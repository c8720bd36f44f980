//! Changes of many packs at once, which must not take the core thread from seeks for long.

mod support;

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use blindcast_format::PackSerial;
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, Timestamp,
    mesh::{DirectoryUpdate, MeshMessage},
    session::Role,
    storage::{
        ARCHIVE_INVENTORY_PART_LENGTH, MAX_INVENTORY_LENGTH, Registration, TabMessage, TabStatus,
    },
};
use blindcast_router_core::{Router, derive_archive_token};
use support::{START, create_config, create_large_catalog, create_registration, open_session_as};

const STEP: Duration = Duration::from_millis(2);
const PACK_COUNT: u64 = MAX_INVENTORY_LENGTH as u64;

/// Two routers. All nodes register with the first.
struct Pair {
    now: Timestamp,
    routers: [Router; 2],
    /// Each router's ID for the connection between them.
    mesh: Option<[ConnectionId; 2]>,
    /// The replicas that each step has sent in registrations.
    sent_counts: Vec<usize>,
}

impl Pair {
    fn new() -> Self {
        let catalog = Arc::new(create_large_catalog(2));
        let routers = [0, 1].map(|id| Router::new(create_config(id), catalog.clone(), START));
        Self { now: START, routers, mesh: None, sent_counts: Vec::new() }
    }

    fn register_node(&mut self, number: u64, registration: Registration) -> ConnectionId {
        let connection = ConnectionId(ConnectionId::FIRST_ACCEPTED.0 + number);
        let address = Ipv4Addr::LOCALHOST.into();
        open_session_as(Role::Tab, &mut self.routers[0], self.now, connection, address);
        self.send_message(connection, TabMessage::Register(Box::new(registration)));
        connection
    }

    /// Registers an archive that has every pack.
    fn register_archive(&mut self, number: u64) -> ConnectionId {
        let archive_token = Some(derive_archive_token(&create_config(0).cluster_secret));
        let registration = Registration { archive_token, ..create_registration(0) };
        let connection = self.register_node(number, registration);
        let serials = Vec::from_iter((0..PACK_COUNT).map(PackSerial));
        for part in serials.chunks(ARCHIVE_INVENTORY_PART_LENGTH) {
            let (serials, is_last) = (part.to_vec(), part.last() == serials.last());
            self.send_message(connection, TabMessage::ArchiveInventory { serials, is_last });
        }
        connection
    }

    fn send_message(&mut self, connection: ConnectionId, message: TabMessage) {
        let input = Input::Received { connection, message: message.into() };
        self.routers[0].handle_input(self.now, input);
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.routers[0].handle_input(self.now, Input::Closed { connection, reason: String::new() });
    }

    fn run_step(&mut self) {
        self.now += STEP;
        self.sent_counts.push(0);
        for sender in 0..2 {
            self.routers[sender].handle_timeout(self.now);
            while let Some(output) = self.routers[sender].poll_output() {
                self.transmit_output(sender, output);
            }
        }
    }

    fn transmit_output(&mut self, sender: usize, output: Output) {
        let input = match (output, self.mesh) {
            (Output::Connect { connection: dialed, .. }, _) => {
                let connection = ConnectionId(2 * ConnectionId::FIRST_ACCEPTED.0 + dialed.0);
                self.mesh.insert([connection; 2])[sender] = dialed;
                let remote_ip = Ipv4Addr::LOCALHOST.into();
                Input::Accepted { connection, remote_ip, early_open: None }
            }
            (Output::Send { connection, message, .. }, Some(ends))
                if connection == ends[sender] =>
            {
                if let Message::Mesh(MeshMessage::Batch(batch)) = &message {
                    for update in batch.updates.iter() {
                        if let DirectoryUpdate::Register { serials, .. } = update {
                            *self.sent_counts.last_mut().unwrap() += serials.len();
                        }
                    }
                }
                Input::Received { connection: ends[1 - sender], message }
            }
            _ => return,
        };
        self.routers[1 - sender].handle_input(self.now, input);
    }

    fn run_until(&mut self, description: &str, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(self.sent_counts.len() < 1500, "no step within 3 s shows that {description}");
            self.run_step();
        }
    }

    fn count_archived_packs(&self) -> [u64; 2] {
        self.routers.each_ref().map(|router| router.get_statistics().tabs.archived_pack_count)
    }
}

#[test]
fn snapshot_is_sent_in_slices_and_includes_the_changes_between_them() {
    let mut pair = Pair::new();
    pair.register_archive(0);
    let tabs = Vec::from_iter(
        (1..=40).map(|number| pair.register_node(number, create_registration(4000))),
    );
    pair.run_until("the snapshot has begun", |pair| pair.sent_counts.last() > Some(&0));
    assert!(pair.routers[1].get_statistics().network.is_degraded);
    for connection in tabs.into_iter().step_by(2) {
        let status = TabStatus { is_serving: false, ..create_registration(0).status };
        pair.send_message(connection, TabMessage::Status(status));
    }
    pair.register_archive(41);
    pair.run_until("the snapshot has ended", |pair| {
        !pair.routers[1].get_statistics().network.is_degraded
    });
    pair.run_until("both routers count all packs", |pair| {
        pair.count_archived_packs() == [PACK_COUNT; 2]
    });
    for tabs in pair.routers.each_ref().map(|router| router.get_statistics().tabs) {
        assert_eq!(
            [tabs.unverified_count, tabs.unresponsive_count, tabs.archive_count],
            [20, 20, 2]
        );
    }
    let max_count = pair.sent_counts.iter().max();
    assert!(max_count <= Some(&40_000), "one step has sent {max_count:?} replicas");
}

#[test]
fn departure_of_an_archive_shows_at_once_and_reaches_the_totals_in_slices() {
    let mut pair = Pair::new();
    let connection = pair.register_archive(0);
    pair.run_until("both routers count all packs", |pair| {
        pair.count_archived_packs() == [PACK_COUNT; 2]
    });
    pair.send_message(
        connection,
        TabMessage::Status(TabStatus { is_serving: false, ..create_registration(0).status }),
    );
    assert_eq!(pair.routers[0].get_pack_health(PackSerial(0)).archive_count, 0);
    assert!(pair.count_archived_packs()[0] >= PACK_COUNT - 4096);
    pair.close_connection(connection);
    pair.run_until("no pack is archived", |pair| pair.count_archived_packs() == [0; 2]);
}
