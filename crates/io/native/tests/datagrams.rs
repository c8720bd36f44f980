//! STUN, and datagrams that are not what a peer sent.

mod support;

use std::net::SocketAddr;

use blindcast_native::{DriverConfig, serve_stun};
use blindcast_protocol::{Input, Output, signal::SessionDescription};
use blindcast_transport::{Candidate, CandidateAddress, CandidateKind, Description};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use support::Peer;
use tokio::net::UdpSocket;

async fn bind_socket() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn get_host_address(description: &SessionDescription) -> SocketAddr {
    match Description::decode(description).unwrap().candidates[0].address {
        CandidateAddress::Ip(address) => address,
        address => panic!("expected an IP address, actual {address:?}"),
    }
}

/// Forwards datagrams between `ends`, which both see its address. `alter` may add datagrams.
async fn forward_datagrams(
    socket: UdpSocket,
    ends: [SocketAddr; 2],
    mut alter: impl FnMut(&[u8]) -> Vec<Vec<u8>>,
) {
    let mut buffer = [0; 2048];
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await.unwrap();
        for datagram in alter(&buffer[..length]) {
            socket.send_to(&datagram, ends[usize::from(source == ends[0])]).await.unwrap();
        }
    }
}

#[tokio::test]
async fn offer_has_the_address_that_the_stun_server_sees() {
    let mut peer = Peer::start(DriverConfig::default());
    let host_address = get_host_address(&peer.create_offer().await.1);
    let ((server, server_address), (nat, nat_address)) = (bind_socket().await, bind_socket().await);
    // The first datagram that the server gets is not STUN.
    nat.send_to(&[0, 1, 2], server_address).await.unwrap();
    tokio::spawn(serve_stun(server, Default::default));
    tokio::spawn(forward_datagrams(nat, [host_address, server_address], |bytes| {
        vec![bytes.to_vec()]
    }));
    peer.push(Output::SetStunServers { addresses: vec![nat_address.to_string()] });
    let expected =
        [(CandidateKind::Host, host_address), (CandidateKind::ServerReflexive, nat_address)]
            .map(|(kind, address)| Candidate { kind, address: CandidateAddress::Ip(address) });
    assert_eq!(Description::decode(&peer.create_offer().await.1).unwrap().candidates, expected);
}

#[tokio::test]
async fn offer_is_described_although_no_stun_server_answers() {
    let mut peer = Peer::start(DriverConfig::default());
    let (_silent_server, address) = bind_socket().await;
    peer.push(Output::SetStunServers {
        addresses: vec![address.to_string(), "no port".to_owned()],
    });
    assert_eq!(Description::decode(&peer.create_offer().await.1).unwrap().candidates.len(), 1);
}

/// A damaged handshake may fail, because its first records are not authenticated. A channel that
/// opens must work, and neither node may panic.
#[tokio::test]
async fn damaged_copies_of_datagrams_cause_no_panic_and_no_wrong_data() {
    let mut sessions = tokio::task::JoinSet::new();
    for seed in 0..60 {
        sessions.spawn(async move {
            let [mut offerer, mut answerer] =
                [(); 2].map(|()| Peer::start(DriverConfig::default()));
            let (proxy, proxy_address) = bind_socket().await;
            let redirect = |encoded: &SessionDescription| {
                let mut description = Description::decode(encoded).unwrap();
                description.candidates[0].address = CandidateAddress::Ip(proxy_address);
                description.encode()
            };
            let (connection, offer) = offerer.create_offer().await;
            let answer = answerer.accept_offer(redirect(&offer)).await;
            let mut rng = StdRng::seed_from_u64(seed);
            tokio::spawn(forward_datagrams(
                proxy,
                [&offer, &answer].map(get_host_address),
                move |bytes| {
                    let mut damaged = bytes.to_vec();
                    let bound = if rng.random() { bytes.len() } else { bytes.len().min(32) };
                    damaged[rng.random_range(0..bound)] ^= 1 << rng.random_range(0..8);
                    if rng.random_bool(0.3) {
                        damaged.truncate(rng.random_range(0..bound));
                    }
                    vec![damaged, bytes.to_vec()]
                },
            ));
            offerer.push(Output::AcceptAnswer { connection, answer: redirect(&answer) });
            let is_open = matches!(offerer.receive_input().await, Input::Opened { .. });
            if is_open {
                offerer.download(connection, 30_000).await;
            }
            // Panics if the driver has.
            answerer.create_connection(|connection| Output::CreateOffer { connection });
            while !matches!(answerer.receive_input().await, Input::Described { .. }) {}
            is_open
        });
    }
    assert!(sessions.join_all().await.contains(&true));
}
