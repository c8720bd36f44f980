//! The driver's contract on real sockets, for both kinds of connection.

mod support;

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use blindcast_native::DriverConfig;
use blindcast_protocol::{ConnectionId, Output, Priority, RequestId, signal::SessionDescription};
use blindcast_testkit::network::AccessLink;
use blindcast_transport::{
    Candidate, CandidateAddress, CandidateKind, ConnectionKind, Description,
};
use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};
use support::{Peer, create_data, create_shape, shape_link};
use tokio::time::timeout;

const KINDS: [ConnectionKind; 2] = [ConnectionKind::WebSocket, ConnectionKind::DataChannel];

/// How long a test watches for an input that must not arrive.
const OBSERVATION_TIME: Duration = Duration::from_millis(400);

async fn open_connection(
    kind: ConnectionKind,
    config: DriverConfig,
) -> (Peer, ConnectionId, Peer, ConnectionId) {
    let (mut local, mut remote) = (Peer::start(config), Peer::start(DriverConfig::default()));
    let (local_connection, remote_connection) = match kind {
        ConnectionKind::WebSocket => local.open_websocket(&mut remote).await,
        ConnectionKind::DataChannel => local.open_channel(&mut remote).await,
    };
    (local, local_connection, remote, remote_connection)
}

#[tokio::test]
async fn delivers_messages_intact_and_in_order_in_both_directions() {
    for (kind, is_lossy) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let config = if is_lossy { create_shape(4, 100, 0.02, 1) } else { DriverConfig::default() };
        let (mut local, local_connection, mut remote, remote_connection) =
            open_connection(kind, config).await;
        let mut rng = StdRng::seed_from_u64(1);
        let mut payloads = Vec::new();
        for request in 0..60 {
            let mut bytes = vec![0; rng.random_range(0..1 << (request % 20))];
            rng.fill_bytes(&mut bytes);
            let bytes = Bytes::from(bytes);
            local.send(local_connection, Priority::Seek, create_data(request, bytes.clone()));
            remote.send(remote_connection, Priority::Bulk, create_data(request, bytes.clone()));
            payloads.push((request, bytes));
        }
        for expected in payloads {
            assert!(local.expect_data().await == expected, "{kind:?}");
            assert!(remote.expect_data().await == expected, "{kind:?}");
        }
    }
}

#[tokio::test]
async fn urgent_message_overtakes_bulk_data_and_discard_drops_the_rest() {
    for kind in KINDS {
        let (local, connection, mut remote, _) =
            open_connection(kind, create_shape(10, 8, 0.0, 0)).await;
        for _ in 0..400 {
            local.send(connection, Priority::Bulk, create_data(1, vec![0; 64 * 1024].into()));
        }
        assert_eq!(remote.expect_data().await.0, 1);
        local.send(connection, Priority::Seek, create_data(2, Bytes::new()));
        while remote.expect_data().await.0 != 2 {}
        local.push(Output::Discard { connection, request: RequestId(1), blocks: None });
        local.send(connection, Priority::Bulk, create_data(3, Bytes::new()));
        while remote.expect_data().await.0 != 3 {}
        let traffic = local.handle.get_traffic();
        let count =
            traffic.websocket_sent.data_message_count + traffic.channel_sent.data_message_count;
        assert!(count < 200, "{kind:?} sent {count} messages");
    }
}

#[tokio::test]
async fn close_and_shutdown_deliver_control_messages_first() {
    for (kind, is_shutdown) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let (local, connection, mut remote, _) =
            open_connection(kind, create_shape(10, 100, 0.0, 0)).await;
        local.send(connection, Priority::Control, create_data(1, vec![0; 100_000].into()));
        if is_shutdown {
            local.handle.shutdown().await;
        } else {
            local.push(Output::Close { connection });
        }
        assert_eq!(remote.expect_data().await.1.len(), 100_000);
        assert_eq!(remote.expect_closed().await, "closed by the remote node", "{kind:?}");
    }
}

#[tokio::test]
async fn silent_node_passes_nothing_and_resumes_without_loss() {
    for kind in KINDS {
        let (mut local, local_connection, mut remote, remote_connection) =
            open_connection(kind, DriverConfig::default()).await;
        local.handle.set_silent(true);
        local.send(local_connection, Priority::Seek, create_data(1, Bytes::new()));
        remote.send(remote_connection, Priority::Seek, create_data(2, Bytes::new()));
        assert!(timeout(OBSERVATION_TIME, remote.receive_input()).await.is_err());
        assert!(local.inputs.is_empty());
        local.handle.set_blocked(true, false);
        assert_eq!(remote.expect_data().await.0, 1);
        assert!(local.inputs.is_empty());
        local.handle.set_silent(false);
        assert_eq!(local.expect_data().await.0, 2);
    }
}

#[tokio::test]
async fn shaped_link_is_no_faster_than_its_rate_and_delay() {
    for kind in KINDS {
        let (mut local, connection, _remote, _) =
            open_connection(kind, create_shape(100, 8, 0.0, 0)).await;
        let start = Instant::now();
        local.download(connection, 1).await;
        // Between peers the RTT is the mean of their values, and the remote peer's is 0.
        let rtt_ms = if kind == ConnectionKind::WebSocket { 100 } else { 50 };
        assert!(start.elapsed() > Duration::from_millis(rtt_ms - 2), "{kind:?}");
        let start = Instant::now();
        local.download(connection, 1_000_000).await;
        assert!(start.elapsed() > Duration::from_secs(1), "{kind:?}");
    }
}

#[tokio::test]
async fn router_uplink_is_shared_by_its_links() {
    let mut router = Peer::start(shape_link(AccessLink::for_router(8.0, 0.0)));
    let [mut first, mut second] = [(); 2].map(|()| Peer::start(DriverConfig::default()));
    let connections =
        [first.open_websocket(&mut router).await.0, second.open_websocket(&mut router).await.0];
    let start = Instant::now();
    tokio::join!(first.download(connections[0], 250_000), second.download(connections[1], 250_000));
    assert!(start.elapsed() > Duration::from_millis(500));
}

#[tokio::test]
async fn tap_sees_every_received_message() {
    let tapped = Arc::new(Mutex::new(Vec::new()));
    let sink = tapped.clone();
    let tap = Arc::new(move |bytes: &[u8]| sink.lock().unwrap().push(bytes.to_vec()));
    let config = DriverConfig { tap: Some(tap), ..DriverConfig::default() };
    let (mut local, _, remote, connection) =
        open_connection(ConnectionKind::DataChannel, config).await;
    let message = create_data(1, vec![9; 50_000].into());
    remote.send(connection, Priority::Seek, message.clone());
    local.expect_data().await;
    assert!(*tapped.lock().unwrap() == [message.encode()]);
}

#[tokio::test]
async fn oversized_message_closes_its_connection() {
    let config = DriverConfig { max_websocket_message_length: 1000, ..DriverConfig::default() };
    let (mut local, _, mut remote, connection) =
        open_connection(ConnectionKind::WebSocket, config).await;
    remote.send(connection, Priority::Seek, create_data(1, vec![0; 2000].into()));
    assert!(local.expect_closed().await.contains("exceeds the limit of 1000 bytes"));
    remote.expect_closed().await;
}

#[tokio::test]
async fn write_errors_before_the_read_side_ends_only_close_the_connection() {
    let (local, _, mut remote, connection) =
        open_connection(ConnectionKind::WebSocket, DriverConfig::default()).await;
    remote.handle.set_blocked(true, false);
    // A silent node drops its sockets without a closing handshake.
    local.handle.set_silent(true);
    local.handle.shutdown().await;
    for _ in 0..10 {
        remote.send(connection, Priority::Control, create_data(1, Bytes::new()));
        tokio::time::sleep(Duration::from_millis(10)).await;
        // Each change makes the driver poll the connection again.
        remote.handle.set_silent(true);
        tokio::task::yield_now().await;
        remote.handle.set_blocked(true, false);
    }
    remote.handle.set_silent(false);
    remote.expect_closed().await;
}

#[tokio::test]
async fn invalid_url_is_named() {
    let mut peer = Peer::start(DriverConfig::default());
    peer.create_connection(|connection| Output::Connect {
        early_open: None,
        connection,
        url: "ftp://127.0.0.1/".to_owned(),
    });
    let expected = "cannot connect to ftp://127.0.0.1/: the URL must start with ws:// or wss://";
    assert_eq!(peer.expect_closed().await, expected);
}

#[tokio::test]
async fn simultaneous_channels_between_two_nodes_stay_separate() {
    let [mut first, mut second] = [1, 2].map(|seed| Peer::start(create_shape(100, 100, 0.0, seed)));
    let (first_connection, first_offer) = first.create_offer().await;
    let (second_connection, second_offer) = second.create_offer().await;
    let first_answer = second.accept_offer(first_offer).await;
    let second_answer = first.accept_offer(second_offer).await;
    first.push(Output::AcceptAnswer { connection: first_connection, answer: first_answer });
    second.push(Output::AcceptAnswer { connection: second_connection, answer: second_answer });
    for _ in 0..2 {
        first.expect_open().await;
        second.expect_open().await;
    }
    tokio::join!(
        first.download(first_connection, 30_000),
        second.download(second_connection, 20_000)
    );
}

/// Connects with an answer that `alter` has changed, and returns the offerer and the answerer.
async fn connect_with_answer(alter: impl FnOnce(&mut Description)) -> [Peer; 2] {
    let [mut offerer, mut answerer] = [(); 2].map(|()| Peer::start(DriverConfig::default()));
    let (connection, offer) = offerer.create_offer().await;
    let mut answer = Description::decode(&answerer.accept_offer(offer).await).unwrap();
    alter(&mut answer);
    offerer.push(Output::AcceptAnswer { connection, answer: answer.encode() });
    [offerer, answerer]
}

#[tokio::test]
async fn rejects_certificate_with_other_fingerprint() {
    let [mut offerer, _answerer] = connect_with_answer(|answer| answer.fingerprint[0] ^= 1).await;
    assert!(offerer.expect_closed().await.contains("does not match the fingerprint"));
}

#[tokio::test]
async fn does_not_connect_with_wrong_ice_password() {
    let [mut offerer, _answerer] = connect_with_answer(|answer| answer.password.push('x')).await;
    assert!(timeout(OBSERVATION_TIME, offerer.receive_input()).await.is_err());
}

#[tokio::test]
async fn connects_to_peer_with_only_mdns_candidates() {
    let address = CandidateAddress::Mdns { uuid: [1; 16], port: 9 };
    let candidates = vec![Candidate { kind: CandidateKind::Host, address }];
    let [mut offerer, _answerer] =
        connect_with_answer(|answer| answer.candidates = candidates).await;
    offerer.expect_open().await;
}

#[tokio::test]
async fn repeated_answer_adds_candidates() {
    let [mut offerer, mut answerer] = [(); 2].map(|()| Peer::start(DriverConfig::default()));
    let remove_candidates = |encoded: &SessionDescription| {
        Description { candidates: Vec::new(), ..Description::decode(encoded).unwrap() }.encode()
    };
    let (connection, offer) = offerer.create_offer().await;
    let answer = answerer.accept_offer(remove_candidates(&offer)).await;
    offerer.push(Output::AcceptAnswer { connection, answer: remove_candidates(&answer) });
    assert!(timeout(OBSERVATION_TIME, offerer.receive_input()).await.is_err());
    offerer.push(Output::AcceptAnswer { connection, answer });
    offerer.expect_open().await;
}

#[tokio::test]
async fn malformed_offer_closes_its_connection() {
    let mut peer = Peer::start(DriverConfig::default());
    let offer = SessionDescription(Bytes::from_static(&[9]));
    peer.create_connection(|connection| Output::AcceptOffer { connection, offer });
    assert!(peer.expect_closed().await.contains("unsupported description version"));
}

#[tokio::test]
async fn blocked_udp_opens_no_channel() {
    let mut blocked =
        Peer::start(shape_link(AccessLink { is_relay_only: true, ..AccessLink::new(100.0, 0.0) }));
    let mut other = Peer::start(DriverConfig::default());
    let (connection, offer) = blocked.create_offer().await;
    blocked.push(Output::AcceptAnswer { connection, answer: other.accept_offer(offer).await });
    assert!(timeout(OBSERVATION_TIME, blocked.receive_input()).await.is_err());
}

#[tokio::test]
async fn idle_channel_stays_open_and_silent_peer_is_detected() {
    let open = || open_connection(ConnectionKind::DataChannel, DriverConfig::default());
    let (mut idle, idle_connection, _idle_remote, _) = open().await;
    let (mut abandoned, _, silent, _) = open().await;
    silent.handle.set_silent(true);
    assert_eq!(abandoned.expect_closed().await, "nothing received for 15s");
    tokio::time::sleep(Duration::from_secs(2)).await;
    idle.download(idle_connection, 1).await;
}

#[tokio::test]
async fn range_connections_of_a_trusting_node_share_one_limit() {
    let (mut server, mut clients, mut connections) =
        (Peer::start(DriverConfig::default()), Vec::new(), Vec::new());
    for _ in 0..7 {
        clients.push(server.handle.accept_range([127, 0, 0, 1].into()));
        connections.push(server.receive_input().await.get_connection());
    }
    // Each is within the limit of one connection, and together they have 420 MiB.
    let bytes = Bytes::from(vec![0; 60 << 20]);
    server.push_all(connections.into_iter().map(|connection| Output::Send {
        connection,
        priority: Priority::Seek,
        deadline: None,
        message: create_data(1, bytes.clone()),
    }));
    let reason = server.expect_closed().await;
    assert!(reason.ends_with(&format!("limit of {} bytes", 384 << 20)), "{reason}");
}
