//! The options of a router's sockets.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpStream, UdpSocket};

use blindcast_native::{bind_listener, bind_udp_socket};
use socket2::SockRef;

#[tokio::test]
async fn unspecified_address_serves_every_ip_version_of_the_host_with_bbr() {
    let address = (Ipv6Addr::UNSPECIFIED, 0).into();
    let (listener, udp) = (bind_listener(address).unwrap(), bind_udp_socket(address).unwrap());
    let algorithms = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
    let has_bbr = algorithms.is_ok_and(|names| names.contains("bbr"));
    for ip in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
        let client = match UdpSocket::bind((ip, 0)) {
            Err(_) if ip.is_ipv6() => continue,
            client => client.unwrap(),
        };
        client.send_to(&[1], (ip, udp.local_addr().unwrap().port())).unwrap();
        assert_eq!(udp.recv_from(&mut [0]).await.unwrap().1.ip().to_canonical(), ip);
        let _stream = TcpStream::connect((ip, listener.local_addr().unwrap().port())).unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        assert!(!has_bbr || SockRef::from(&accepted).tcp_congestion().unwrap().starts_with(b"bbr"));
    }
}
