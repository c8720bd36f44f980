//! The requests that a fetch sends before any reply.

use std::time::Duration;

use blindcast_format::{PackId, PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, Message, Outbox, Output, PeerAddress, Priority, RouterId, Timestamp,
    transfer::{Read, ReadOrigin, TransferMessage},
};
use blindcast_transfer::{FetchId, FetchSpec, Fetcher, Path};

const NOW: Timestamp = Timestamp(1_000_000_000);
const ROUTER_CONNECTION: ConnectionId = ConnectionId(100);

fn create_channel(peer: u8) -> Path {
    Path {
        connection: ConnectionId(peer.into()),
        origin: ReadOrigin::Store,
        peer: Some(PeerId([peer; 16])),
        is_through_router: false,
        rtt: Duration::from_millis(40),
        bytes_per_s: 1_000_000,
        expected_open_at: None,
        reserved_until: Timestamp::default(),
        is_persistent: false,
        affinity: None,
        shared_uplink: None,
    }
}

fn create_router_path(origin: ReadOrigin) -> Path {
    Path {
        connection: ROUTER_CONNECTION,
        origin,
        peer: None,
        is_through_router: true,
        ..create_channel(0)
    }
}

fn start_fetch(priority: Priority, paths: Vec<Path>) -> (Fetcher, FetchId, Outbox) {
    let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 << 20 };
    let units = pack.get_all_blocks().split_aligned(2).collect();
    let spec = FetchSpec {
        deadline: None,
        pack,
        units,
        priority,
        is_interactive: priority == Priority::Seek,
        capability: None,
    };
    let (mut fetcher, mut outbox) = (Fetcher::default(), Outbox::default());
    let fetch = fetcher.start(NOW, spec, paths, &mut outbox);
    (fetcher, fetch, outbox)
}

/// Returns each message's connection with its read, or with `None` for a cancellation.
fn drain_requests(outbox: &mut Outbox) -> Vec<(ConnectionId, Option<Read>)> {
    let convert = |output| match output {
        Output::Send {
            connection,
            message: Message::Transfer(TransferMessage::Read(read)),
            ..
        } => (connection, Some(*read)),
        Output::Send {
            connection,
            message: Message::Transfer(TransferMessage::Cancel { .. }),
            ..
        } => (connection, None),
        other => panic!("unexpected output {other:?}"),
    };
    std::iter::from_fn(|| outbox.pop()).map(convert).collect()
}

#[test]
fn higher_priority_replaces_the_outstanding_requests() {
    let (mut fetcher, fetch, mut outbox) = start_fetch(Priority::Bulk, vec![create_channel(1)]);
    let expected = drain_requests(&mut outbox).remove(0).1.unwrap().slices;
    fetcher.set_priority(fetch, Priority::Playback, &mut outbox);
    fetcher.add_paths(NOW, fetch, Vec::new(), &mut outbox);
    let [(_, None), (_, Some(read))] = &drain_requests(&mut outbox)[..] else {
        panic!("expected a cancellation and a read")
    };
    assert_eq!((read.priority, &read.slices), (Priority::Playback, &expected));
}

#[test]
fn removed_peer_gives_up_its_units_and_can_be_added_again() {
    let (mut fetcher, fetch, mut outbox) = start_fetch(Priority::Bulk, vec![create_channel(1)]);
    let expected = drain_requests(&mut outbox).remove(0).1.unwrap().slices;
    for (removed, added) in [(1, 2), (2, 1)] {
        fetcher.remove_peer(fetch, PeerId([removed; 16]), &mut outbox);
        fetcher.add_paths(NOW, fetch, vec![create_channel(added)], &mut outbox);
        let [(_, None), (connection, Some(read))] = &drain_requests(&mut outbox)[..] else {
            panic!("expected a cancellation and a read")
        };
        assert_eq!((*connection, &read.slices), (ConnectionId(added.into()), &expected));
    }
}

#[test]
fn late_seek_relays_only_if_that_adds_capacity() {
    let holder = PeerAddress { id: PeerId([1; 16]), gateway: RouterId(0), standby: None };
    for (shared_uplink, is_relayed) in [(None, true), (Some(holder.id), false)] {
        let reserved_until = NOW + Duration::from_millis(400);
        let relay = create_router_path(ReadOrigin::Relay(holder));
        let paths = vec![
            Path { shared_uplink, ..create_channel(1) },
            Path { shared_uplink, reserved_until, ..relay },
        ];
        let requests = drain_requests(&mut start_fetch(Priority::Seek, paths).2);
        assert_eq!(
            requests.iter().any(|(connection, _)| *connection == ROUTER_CONNECTION),
            is_relayed
        );
    }
}

#[test]
fn read_from_a_router_is_optional_only_beside_a_channel() {
    let router = create_router_path(ReadOrigin::Upstream);
    for (paths, expected) in [
        (vec![router.clone()], ReadOrigin::Upstream),
        (vec![router, create_channel(1)], ReadOrigin::UpstreamIfIdle),
    ] {
        let requests = drain_requests(&mut start_fetch(Priority::Seek, paths).2);
        let (_, read) =
            requests.into_iter().find(|(connection, _)| *connection == ROUTER_CONNECTION).unwrap();
        assert_eq!(read.unwrap().origin, expected);
    }
}
