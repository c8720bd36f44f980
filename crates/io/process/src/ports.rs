//! Free loopback ports for servers that restart on the same address.

use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped server.
/// Above 10080, the highest port to which browsers refuse to connect.
const SERVER_PORTS: Range<u16> = 10_081..32_000;

const MAX_ATTEMPT_COUNT: usize = 10_000;

/// Claims `port` among the Blindcast processes of this network namespace until this process ends.
///
/// A port is unbound until its node starts and while the node is down, so a concurrent cluster
/// would otherwise find it free.
#[cfg(target_os = "linux")]
fn reserve_port(port: u16) -> bool {
    use std::os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    };

    SocketAddr::from_abstract_name(format!("blindcast-port-{port}"))
        .and_then(|address| UnixDatagram::bind_addr(&address))
        .map(std::mem::forget)
        .is_ok()
}

/// Only Linux has abstract socket addresses.
#[cfg(not(target_os = "linux"))]
fn reserve_port(_port: u16) -> bool {
    true
}

/// Returns `count` distinct ports that are free for both TCP and UDP, and reserves them.
pub fn find_free_ports(count: usize) -> anyhow::Result<Vec<u16>> {
    let sockets: Vec<_> = std::iter::repeat_with(|| rand::random_range(SERVER_PORTS))
        .take(MAX_ATTEMPT_COUNT)
        .filter(|port| reserve_port(*port))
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn browsers_block_no_server_port() {
        assert!(SERVER_PORTS.into_iter().all(|port| port > 10_080));
    }

    #[test]
    fn returned_port_stays_reserved_while_unbound() {
        assert!(!reserve_port(find_free_ports(1).unwrap()[0]));
    }
}
