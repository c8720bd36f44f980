//! Free loopback ports for servers that restart on the same address.

use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped server.
const SERVER_PORTS: Range<u16> = 10_000..32_000;

const MAX_ATTEMPT_COUNT: usize = 10_000;

/// Returns `count` distinct ports that are free for both TCP and UDP.
pub fn find_free_ports(count: usize) -> anyhow::Result<Vec<u16>> {
    let sockets: Vec<_> = std::iter::repeat_with(|| rand::random_range(SERVER_PORTS))
        .take(MAX_ATTEMPT_COUNT)
        .filter_map(|port| {
            let address = (Ipv4Addr::LOCALHOST, port);
            Some((port, TcpListener::bind(address).ok()?, UdpSocket::bind(address).ok()?))
        })
        .take(count)
        .collect();
    anyhow::ensure!(
        sockets.len() == count,
        "found {} free loopback ports in {SERVER_PORTS:?}: expected {count}",
        sockets.len()
    );
    Ok(sockets.into_iter().map(|(port, ..)| port).collect())
}
