//! ICE and STUN through the emulated NATs of the test kit.

mod support;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use blindcast_native::{DriverConfig, serve_stun};
use blindcast_protocol::{Input, Output};
use blindcast_testkit::{
    network::{AccessLink, Nat},
    shaping::{RemoteHosts, Shaper},
};
use blindcast_transport::{Description, DtlsRole};
use futures_util::future::join_all;
use support::Peer;
use tokio::{net::UdpSocket, time::timeout};

fn start_peer(link: AccessLink, server: SocketAddr) -> Peer {
    let find_host = move |address| (address == server).then(|| AccessLink::for_router(1e3, 0.0));
    let hosts = RemoteHosts { find_host: Box::new(find_host), ..RemoteHosts::default() };
    let shaper = Arc::new(Shaper::new(link, hosts.into()));
    let peer = Peer::start(DriverConfig { shaper: Some(shaper), ..DriverConfig::default() });
    peer.push(Output::SetStunServers { addresses: vec![server.to_string()] });
    peer
}

async fn check_pair(links: [AccessLink; 2], role: DtlsRole, server: SocketAddr) {
    let [mut offerer, mut answerer] = links.map(|link| start_peer(link, server));
    let (connection, offer) = offerer.create_offer().await;
    let offer = Description { role, ..Description::decode(&offer).unwrap() }.encode();
    offerer.push(Output::AcceptAnswer { connection, answer: answerer.accept_offer(offer).await });
    if links[0].can_connect_over_ipv4(&links[1], [true; 2])
        || links[0].can_connect_over_ipv6(&links[1])
    {
        offerer.expect_open().await;
        offerer.download(connection, 50_000).await;
    } else {
        assert!(timeout(Duration::from_secs(2), offerer.expect_open()).await.is_err(), "{links:?}");
    }
}

#[tokio::test]
async fn pairs_connect_exactly_when_the_simulator_lets_them() {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let server = socket.local_addr().unwrap();
    tokio::spawn(serve_stun(socket, Duration::default));
    let links = [Nat::Open, Nat::PortRestricted, Nat::Symmetric].map(|nat| {
        [false, true].map(|has_ipv6| AccessLink { nat, has_ipv6, ..AccessLink::new(100.0, 10.0) })
    });
    let links = links.as_flattened();
    let pairs = links.iter().flat_map(|offerer| links.iter().map(|answerer| [*offerer, *answerer]));
    for role in [DtlsRole::Either, DtlsRole::Client] {
        join_all(pairs.clone().map(|pair| check_pair(pair, role, server))).await;
    }
}

#[tokio::test]
async fn probe_names_the_server_that_answers_first_before_any_websocket_is_open() {
    let (delayed, prompt) = (
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
    );
    let addresses =
        Vec::from([&delayed, &prompt].map(|socket| socket.local_addr().unwrap().to_string()));
    let expected = addresses[1].clone();
    tokio::spawn(serve_stun(delayed, || Duration::from_secs(1)));
    tokio::spawn(serve_stun(prompt, Duration::default));
    let (handle, inputs) =
        blindcast_native::spawn(Default::default(), DriverConfig::default()).unwrap();
    let mut peer = Peer { handle, inputs };
    peer.create_connection(|connection| Output::ProbeStunServers { connection, addresses });
    // Once as the requests leave, and once with the first answer.
    peer.expect_description().await;
    peer.expect_description().await;
    let input = peer.receive_input().await;
    assert!(
        matches!(&input, Input::Probed { address: Some(actual), .. } if *actual == expected),
        "{input:?}"
    );
}
