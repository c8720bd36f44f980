//! A home gateway: IPv4 address translation and an IPv6 firewall, over one real IPv4 socket.
//!
//! The socket's real address stands for the public mapping, so ICE and STUN see what they would on
//! the Internet. A symmetric NAT reports a port to each STUN server at which no peer reaches it.
//! An IPv6 address embeds the real address, and its datagrams start with a marker.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use rustc_hash::FxHashMap;
use stun_types::{
    attribute::XorMappedAddress,
    message::{Message, MessageWriteVec},
    prelude::*,
};

use crate::network::{AccessLink, Nat};

/// The address of every host behind a NAT. No network routes it (RFC 7335).
const PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 2);

/// The next 32 bits are the real IPv4 address, so each host has its own /64.
const IPV6_PREFIX: u32 = 0x2001_0db8;

/// Neither STUN nor DTLS starts with this byte (RFC 7983).
const IPV6_MARKER: u8 = 0xfe;

/// A symmetric NAT maps STUN servers to ports from 1 to this one, which no real socket has.
const MAX_SYMMETRIC_PORT: u16 = 64;

/// The filter forgets a destination to which nothing was sent for this long (RFC 4787).
const FILTER_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Gateway {
    link: AccessLink,
    last_send_times: FxHashMap<SocketAddr, Timestamp>,
    /// The public ports of a symmetric NAT, by STUN server.
    symmetric_ports: FxHashMap<SocketAddr, u16>,
}

impl Gateway {
    pub(super) fn new(link: AccessLink) -> Self {
        Self { link, last_send_times: FxHashMap::default(), symmetric_ports: FxHashMap::default() }
    }

    pub(super) fn list_host_ips(&self, real_ip: IpAddr) -> Vec<IpAddr> {
        let ipv4 = if self.link.nat == Nat::Absent { real_ip } else { PRIVATE_IP.into() };
        to_emulated_ipv6(real_ip).filter(|_| self.link.has_ipv6).into_iter().chain([ipv4]).collect()
    }

    /// Returns the real destination, or `None` if `datagram` cannot arrive.
    pub(super) fn translate_outbound(
        &mut self,
        now: Timestamp,
        destination: SocketAddr,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        self.last_send_times.insert(destination, now);
        match destination.ip() {
            IpAddr::V6(ip) if ip.to_bits() >> 96 == IPV6_PREFIX.into() => {
                datagram.insert(0, IPV6_MARKER);
                let real_ip = Ipv4Addr::from_bits((ip.to_bits() >> 64) as u32);
                self.link.has_ipv6.then_some((real_ip, destination.port()).into())
            }
            ip => {
                (ip != PRIVATE_IP && destination.port() > MAX_SYMMETRIC_PORT).then_some(destination)
            }
        }
    }

    /// Returns the source that the node sees, or `None` if `datagram` is filtered.
    pub(super) fn translate_inbound(
        &mut self,
        now: Timestamp,
        mut source: SocketAddr,
        is_from_router: bool,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        if datagram.first() == Some(&IPV6_MARKER) {
            datagram.remove(0);
            source.set_ip(to_emulated_ipv6(source.ip())?);
        } else if is_from_router && self.link.nat == Nat::Symmetric {
            let next_port = self.symmetric_ports.len() as u16 % MAX_SYMMETRIC_PORT + 1;
            replace_mapped_port(datagram, *self.symmetric_ports.entry(source).or_insert(next_port));
        }
        let is_filtering = self.link.nat > Nat::Open || (self.link.has_ipv6 && source.is_ipv6());
        let is_reply =
            || self.last_send_times.get(&source).is_some_and(|time| now - *time < FILTER_TIMEOUT);
        (!is_filtering || is_reply()).then_some(source)
    }
}

fn to_emulated_ipv6(real_ip: IpAddr) -> Option<IpAddr> {
    let IpAddr::V4(ip) = real_ip else { return None };
    Some(
        Ipv6Addr::from_bits(u128::from(IPV6_PREFIX) << 96 | u128::from(ip.to_bits()) << 64 | 1)
            .into(),
    )
}

/// Does nothing unless `datagram` is a STUN server's response.
fn replace_mapped_port(datagram: &mut Vec<u8>, port: u16) -> Option<()> {
    let response = Message::from_bytes(datagram).ok()?;
    let transaction = response.transaction_id();
    let ip = response.attribute::<XorMappedAddress>().ok()?.addr(transaction).ip();
    let mut builder = Message::builder(response.get_type(), transaction, MessageWriteVec::new());
    builder.add_attribute(&XorMappedAddress::new((ip, port).into(), transaction)).ok()?;
    *datagram = builder.finish();
    Some(())
}
