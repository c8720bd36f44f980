//! The candidates that a host's STUN servers reveal, and the paths that ICE finds from them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use blindcast_protocol::{ConnectionId, signal::SessionDescription};
use blindcast_testkit::network::{AccessLink, Nat};
use blindcast_transport::{Candidate, CandidateAddress, CandidateKind, Description, DtlsRole};

use super::packet::{Families, Socket};
use crate::engine::ActorId;

const PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(192, 168, 0, 2);
const FIRST_PORT: u16 = 50_000;

/// Each household, and each other host, has a /24 network of its own.
pub(super) fn get_public_ip(host: ActorId, link: &AccessLink) -> Ipv4Addr {
    let household = link.household.map(|index| u32::from(index) + (9 << 16));
    Ipv4Addr::from_bits(household.unwrap_or(host.0 + (11 << 16)) << 8 | 1)
}

/// Returns the offer or answer of `socket`, which its fingerprint encodes.
pub(super) fn describe_socket(
    socket: Socket,
    link: &AccessLink,
    stun_server_count: usize,
) -> SessionDescription {
    let public_ip = get_public_ip(socket.host, link);
    let create_candidate = |kind, ip: IpAddr, mapping: usize| Candidate {
        kind,
        address: CandidateAddress::Ip((ip, FIRST_PORT + mapping as u16).into()),
    };
    let host_ip = if link.nat == Nat::Absent { public_ip } else { PRIVATE_IP };
    let mut candidates = vec![create_candidate(CandidateKind::Host, host_ip.into(), 0)];
    if link.has_ipv6 {
        let ip = Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(public_ip.to_bits()) << 64 | 1);
        candidates.push(create_candidate(CandidateKind::Host, ip.into(), 0));
    }
    let max_mapping_count = match link.nat {
        _ if link.is_relay_only => 0,
        Nat::Absent => 0,
        Nat::Open | Nat::PortRestricted => 1,
        Nat::Symmetric => Description::MAX_CANDIDATE_COUNT - candidates.len(),
    };
    for mapping in 0..stun_server_count.min(max_mapping_count) {
        candidates.push(create_candidate(
            CandidateKind::ServerReflexive,
            public_ip.into(),
            mapping,
        ));
    }
    let mut fingerprint = [0; 32];
    postcard::to_slice(&(socket.host.0, socket.incarnation, socket.connection.0), &mut fingerprint)
        .expect("three integers fit in a fingerprint");
    let (ufrag, password, role) = ("u".repeat(4), "p".repeat(24), DtlsRole::Either);
    let is_socket_shared = !link.is_browser;
    Description { ufrag, password, fingerprint, role, is_socket_shared, candidates }.encode()
}

pub(super) fn parse_description(
    description: &SessionDescription,
) -> Option<(Socket, Families, DtlsRole)> {
    let description = Description::decode(description).ok()?;
    let (host, incarnation, connection) = postcard::from_bytes(&description.fingerprint).ok()?;
    let mut families = Families::default();
    for candidate in description.candidates {
        if let CandidateAddress::Ip(address) = candidate.address {
            families.has_ipv4 |= address.is_ipv4() && address.ip() != PRIVATE_IP;
            families.has_ipv6 |= address.is_ipv6();
        }
    }
    Some((
        Socket { host: ActorId(host), incarnation, connection: ConnectionId(connection) },
        families,
        description.role,
    ))
}

/// Takes the connection of each end, with the families in which it has the other's candidates.
pub(super) fn can_connect(left: (&AccessLink, Families), right: (&AccessLink, Families)) -> bool {
    left.0.can_connect_over_ipv4(right.0, [left.1.has_ipv4, right.1.has_ipv4])
        || (left.1.has_ipv6 && right.1.has_ipv6 && left.0.can_connect_over_ipv6(right.0))
}
