//! The requests and cancellations that a fetch sends.

use std::time::Duration;

use blindcast_format::{BlockRange, PackId, PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, Message, Outbox, Output, Priority, RequestId, Timestamp,
    transfer::{Read, ReadOrigin, TransferMessage},
};
use blindcast_testkit::modeled::model_slice;
use blindcast_transfer::{Affinity, FetchId, FetchSpec, Fetcher, Path, PathRole, Proxy};

const NOW: Timestamp = Timestamp(1_000_000_000);
const ROUTER_CONNECTION: ConnectionId = ConnectionId(100);

fn create_channel(peer: u8) -> Path {
    Path {
        connection: ConnectionId(peer.into()),
        origin: ReadOrigin::Store,
        peer: Some(PeerId([peer; 16])),
        role: PathRole::Direct,
        rtt: Duration::from_millis(40),
        bytes_per_s: 1_000_000,
        expected_open_at: None,
        start_delay: Duration::ZERO,
        is_persistent: false,
        affinity: None,
    }
}

fn create_router_path(origin: ReadOrigin) -> Path {
    Path {
        connection: ROUTER_CONNECTION,
        origin,
        peer: None,
        role: PathRole::Relay,
        ..create_channel(0)
    }
}

fn create_spec(priority: Priority) -> FetchSpec {
    let pack = PackRef { serial: PackSerial(1), id: PackId([1; 32]), length: 1 << 20 };
    let units = pack.get_all_blocks().split_aligned(2).collect();
    FetchSpec {
        deadline: None,
        pack,
        units,
        priority,
        is_interactive: priority == Priority::Seek,
        bypasses_caches: false,
        capability: None,
    }
}

fn start_fetch(priority: Priority, paths: Vec<Path>) -> (Fetcher, FetchId, Outbox) {
    let (mut fetcher, mut outbox) = (Fetcher::default(), Outbox::default());
    let fetch = fetcher.start(NOW, create_spec(priority), paths, &mut outbox);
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
    for (bytes_per_s, is_relayed) in [(10_000_000, true), (1_000_000, false)] {
        let role = PathRole::Reserve { until: NOW + Duration::from_millis(400) };
        let relay = Path { role, bytes_per_s, ..create_router_path(ReadOrigin::Holders) };
        let paths = vec![create_channel(1), relay];
        let requests = drain_requests(&mut start_fetch(Priority::Seek, paths).2);
        assert_eq!(requests.iter().any(|request| request.0 == ROUTER_CONNECTION), is_relayed);
    }
}

#[test]
fn relay_takes_the_first_units_while_a_channel_opens() {
    let open_at = NOW + Duration::from_millis(400);
    let role = PathRole::Reserve { until: open_at + Duration::from_millis(400) };
    let paths = vec![
        Path { expected_open_at: Some(open_at), ..create_channel(1) },
        Path { role, bytes_per_s: 10_000_000, ..create_router_path(ReadOrigin::Holders) },
    ];
    let (connection, read) = drain_requests(&mut start_fetch(Priority::Seek, paths).2).remove(0);
    assert_eq!((connection, read.unwrap().slices[0].start), (ROUTER_CONNECTION, 0));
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

#[test]
fn seek_after_its_deadline_leaves_no_unit_to_overdue_handshakes() {
    let mut paths = Vec::from_iter(
        (1..=12).map(|peer| Path { expected_open_at: Some(NOW), ..create_channel(peer) }),
    );
    paths.push(create_router_path(ReadOrigin::Holders));
    let spec = FetchSpec { deadline: Some(NOW), ..create_spec(Priority::Seek) };
    let (expected, mut outbox) = (spec.units.clone(), Outbox::default());
    Fetcher::new(true).start(NOW + Duration::from_millis(100), spec, paths, &mut outbox);
    let requests = drain_requests(&mut outbox).into_iter();
    assert_eq!(Vec::from_iter(requests.flat_map(|(_, read)| read.unwrap().slices)), expected);
}

#[test]
fn late_seek_requests_the_unit_of_a_silent_cache_on_an_idle_path() {
    let rtt = Duration::from_millis(300);
    let affinity = Some(Affinity { period: 1, residues: 0..1, exclusive_until: NOW });
    let cache = Path { origin: ReadOrigin::Upstream, rtt, affinity, ..create_channel(1) };
    for (idle_path, expected_origin) in [
        (create_channel(2), ReadOrigin::Store),
        (create_router_path(ReadOrigin::Upstream), ReadOrigin::UpstreamIfIdle),
    ] {
        let mut spec = FetchSpec { deadline: Some(NOW), ..create_spec(Priority::Seek) };
        spec.units.truncate(1);
        let (mut fetcher, mut outbox) = (Fetcher::new(true), Outbox::default());
        fetcher.start(NOW, spec, vec![cache.clone(), Path { rtt, ..idle_path }], &mut outbox);
        let origins = [400, 500].map(|elapsed_ms| {
            fetcher.handle_timeout(NOW + Duration::from_millis(elapsed_ms), &mut outbox);
            Vec::from_iter(
                drain_requests(&mut outbox).into_iter().map(|(_, read)| read.unwrap().origin),
            )
        });
        assert_eq!(origins, [[ReadOrigin::Upstream], [expected_origin]]);
    }
}

#[test]
fn router_spreads_a_seek_evenly_although_one_holder_was_fast_before() {
    let create_session = |peer| Path { is_persistent: true, ..create_channel(peer) };
    let (mut fetcher, fetch, mut outbox) = start_fetch(Priority::Seek, vec![create_session(1)]);
    let Read { request, pack, slices, .. } = drain_requests(&mut outbox).remove(0).1.unwrap();
    for (delay_ms, &blocks) in (45..).step_by(5).zip(&slices) {
        let reply = TransferMessage::Data { request, slice: model_slice(&pack, blocks) };
        let now = NOW + Duration::from_millis(delay_ms);
        fetcher.handle_reply(now, ConnectionId(1), reply, &mut outbox);
    }
    fetcher.cancel(fetch, &mut outbox);
    let (mut spec, mut outbox) = (create_spec(Priority::Seek), Outbox::default());
    spec.units.truncate(6);
    let paths = Vec::from_iter((1..=3).map(create_session));
    fetcher.start(NOW + Duration::from_secs(5), spec, paths, &mut outbox);
    let requests = drain_requests(&mut outbox).into_iter();
    assert_eq!(Vec::from_iter(requests.map(|(_, read)| read.unwrap().slices.len())), [2; 3]);
}

fn drain_canceled_blocks(outbox: &mut Outbox) -> Vec<(ConnectionId, BlockRange)> {
    let convert = |output| match output {
        Output::Send {
            connection,
            message: Message::Transfer(TransferMessage::CancelBlocks { blocks, .. }),
            ..
        } => Some((connection, blocks)),
        _ => None,
    };
    std::iter::from_fn(|| outbox.pop()).filter_map(convert).collect()
}

#[test]
fn delivered_units_are_canceled_on_a_silent_path_except_its_last() {
    let (mut fetcher, fetch, mut outbox) = start_fetch(Priority::Seek, vec![create_channel(1)]);
    let units = drain_requests(&mut outbox).remove(0).1.unwrap().slices;
    let now = NOW + Duration::from_secs(1);
    fetcher.add_paths(now, fetch, vec![create_channel(2)], &mut outbox);
    let Read { request, pack, .. } = drain_requests(&mut outbox).remove(0).1.unwrap();
    for &blocks in &units {
        let reply = TransferMessage::Data { request, slice: model_slice(&pack, blocks) };
        fetcher.handle_reply(now, ConnectionId(2), reply, &mut outbox);
        let expected = (Some(&blocks) != units.last()).then_some((ConnectionId(1), blocks));
        assert_eq!(drain_canceled_blocks(&mut outbox), Vec::from_iter(expected));
    }
}

#[test]
fn proxy_cancels_blocks_upstream_when_no_reader_waits_for_them() {
    let (mut proxy, mut fetcher) = (Proxy::new(1 << 20), Fetcher::default());
    let (FetchSpec { pack, units, priority, .. }, mut outbox) =
        (create_spec(Priority::Seek), Outbox::default());
    let (request, readers) = (RequestId(1), [ConnectionId(11), ConnectionId(12)]);
    let (slices, origin) = (units[..2].to_vec(), ReadOrigin::Holders);
    let read = Read { request, pack, slices, priority, deadline: None, origin, capability: None };
    let upstream = proxy.handle_read(NOW, Some(readers[0]), read.clone(), &mut outbox).unwrap();
    let fill = fetcher.start(NOW, upstream.to_fetch_spec(), vec![create_channel(1)], &mut outbox);
    proxy.register_fill(fill, upstream);
    assert!(proxy.handle_read(NOW, Some(readers[1]), read, &mut outbox).is_none());
    for (reader, blocks, expected) in [
        (readers[0], units[1], (vec![], vec![])),
        (readers[0], units[0], (vec![], vec![])),
        (readers[1], units[1], (vec![], vec![(ConnectionId(1), units[1])])),
        (readers[1], units[0], (vec![fill], vec![])),
    ] {
        let fills = proxy.cancel_blocks(reader, request, blocks, &mut fetcher, &mut outbox);
        assert_eq!((fills, drain_canceled_blocks(&mut outbox)), expected);
    }
    assert_eq!((proxy.get_waiter_count(), proxy.get_fill_count()), (0, 0));
}

#[test]
fn cache_gets_the_first_request_for_its_units_however_slow_it_seems() {
    let affinity = Some(Affinity { period: 1, residues: 0..1, exclusive_until: NOW });
    let cache = Path { origin: ReadOrigin::Upstream, affinity, ..create_channel(1) };
    let role = PathRole::Reserve { until: NOW + Duration::from_millis(100) };
    let router = Path { role, bytes_per_s: u64::MAX, ..create_router_path(ReadOrigin::Upstream) };
    let requests = drain_requests(&mut start_fetch(Priority::Seek, vec![cache, router]).2);
    assert_eq!(Vec::from_iter(requests.iter().map(|request| request.0)), [ConnectionId(1)]);
}

#[test]
fn idle_session_of_a_fast_holder_gets_only_what_its_initial_window_needs() {
    let create_session =
        |peer| Path { is_persistent: true, bytes_per_s: 10_000_000, ..create_channel(peer) };
    let paths = vec![create_session(1), create_session(2)];
    let requests = drain_requests(&mut start_fetch(Priority::Seek, paths).2).into_iter();
    assert_eq!(Vec::from_iter(requests.map(|(_, read)| read.unwrap().slices.len())), [2, 2]);
}

#[test]
fn near_holder_takes_the_units_of_a_distant_one_before_they_are_overdue() {
    let distant = Path { rtt: Duration::from_millis(400), ..create_channel(1) };
    let mut spec = create_spec(Priority::Seek);
    spec.units.truncate(1);
    let (mut fetcher, mut outbox) = (Fetcher::default(), Outbox::default());
    let fetch = fetcher.start(NOW, spec, vec![distant], &mut outbox);
    fetcher.add_paths(NOW, fetch, vec![create_channel(2)], &mut outbox);
    let connections = drain_requests(&mut outbox).into_iter().map(|request| request.0);
    assert_eq!(Vec::from_iter(connections), [ConnectionId(1), ConnectionId(2)]);
}

#[test]
fn seek_outlasts_the_queue_of_a_router_but_not_a_silent_holder() {
    let actual = [create_router_path(ReadOrigin::Holders), create_channel(1)].map(|path| {
        let (mut fetcher, fetch, mut outbox) = start_fetch(Priority::Seek, vec![path]);
        fetcher.handle_timeout(NOW + Duration::from_secs(10), &mut outbox);
        fetcher.has_path(fetch)
    });
    assert_eq!(actual, [true, false]);
}

#[test]
fn router_copies_the_unit_of_a_working_channel_only_once_the_seek_is_late() {
    let distant = Path { rtt: Duration::from_millis(900), ..create_channel(1) };
    let mut spec = FetchSpec { deadline: Some(NOW), ..create_spec(Priority::Seek) };
    spec.units.truncate(1);
    let (mut fetcher, mut outbox) = (Fetcher::default(), Outbox::default());
    let fetch = fetcher.start(NOW, spec, vec![distant], &mut outbox);
    fetcher.add_paths(NOW, fetch, vec![create_router_path(ReadOrigin::Holders)], &mut outbox);
    let connections = [400, 500].map(|elapsed_ms| {
        fetcher.handle_timeout(NOW + Duration::from_millis(elapsed_ms), &mut outbox);
        Vec::from_iter(drain_requests(&mut outbox).into_iter().map(|request| request.0))
    });
    assert_eq!(connections, [[ConnectionId(1)], [ROUTER_CONNECTION]]);
}

#[test]
fn router_copies_the_unit_of_a_slow_channel_at_once_for_playback() {
    let distant = Path { rtt: Duration::from_millis(900), ..create_channel(1) };
    let mut spec =
        FetchSpec { deadline: Some(NOW), is_interactive: true, ..create_spec(Priority::Playback) };
    spec.units.truncate(1);
    let (mut fetcher, mut outbox) = (Fetcher::default(), Outbox::default());
    let fetch = fetcher.start(NOW, spec, vec![distant], &mut outbox);
    fetcher.add_paths(NOW, fetch, vec![create_router_path(ReadOrigin::Holders)], &mut outbox);
    let connections = drain_requests(&mut outbox).into_iter().map(|request| request.0);
    assert_eq!(Vec::from_iter(connections), [ConnectionId(1), ROUTER_CONNECTION]);
}
