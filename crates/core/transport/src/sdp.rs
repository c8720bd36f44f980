//! Conversion between a [`Description`] and the SDP of a browser's `RTCPeerConnection`.

use std::net::SocketAddr;

use crate::{Candidate, CandidateAddress, CandidateKind, Description, DescriptionError, DtlsRole};

const ROLE_NAMES: [(DtlsRole, &str); 3] =
    [(DtlsRole::Either, "actpass"), (DtlsRole::Client, "active"), (DtlsRole::Server, "passive")];

/// SDP name and the type preference that RFC 8445 recommends, indexed by [`CandidateKind`].
const CANDIDATE_TYPES: [(CandidateKind, &str, u32); 3] = [
    (CandidateKind::Host, "host", 126),
    (CandidateKind::ServerReflexive, "srflx", 100),
    (CandidateKind::Relayed, "relay", 0),
];

impl Description {
    /// Reads a browser's local description. Candidates that connections cannot use (TCP) are omitted.
    pub fn from_sdp(sdp: &str) -> Result<Self, DescriptionError> {
        let mut candidates = Vec::new();
        for candidate in list_attributes(sdp, "candidate").filter_map(parse_candidate) {
            if !candidates.contains(&candidate) {
                candidates.push(candidate);
            }
        }
        // Reflexive and relayed candidates are few and reach furthest, so the limit drops hosts.
        candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.kind));
        candidates.truncate(Self::MAX_CANDIDATE_COUNT);
        candidates.sort_by_key(|candidate| candidate.kind);
        let description = Self {
            ufrag: parse_attribute(sdp, "ice-ufrag", |value| Some(value.to_owned()))?,
            password: parse_attribute(sdp, "ice-pwd", |value| Some(value.to_owned()))?,
            fingerprint: parse_attribute(sdp, "fingerprint", |value| {
                decode_hex(value.strip_prefix("sha-256 ")?, ':')
            })?,
            role: parse_attribute(sdp, "setup", |value| {
                ROLE_NAMES.iter().find(|(_, name)| *name == value).map(|(role, _)| *role)
            })?,
            is_socket_shared: false,
            candidates,
        };
        description.validate()
    }

    /// Returns SDP for `setRemoteDescription`, as an offer or an answer.
    pub fn to_sdp(&self) -> String {
        let fingerprint = self.fingerprint.map(|byte| format!("{byte:02X}")).join(":");
        let mut lines = vec![
            "v=0".to_owned(),
            "o=- 1 1 IN IP4 0.0.0.0".to_owned(),
            "s=-".to_owned(),
            "t=0 0".to_owned(),
            "a=group:BUNDLE 0".to_owned(),
            "m=application 9 UDP/DTLS/SCTP webrtc-datachannel".to_owned(),
            "c=IN IP4 0.0.0.0".to_owned(),
            "a=mid:0".to_owned(),
            format!("a=ice-ufrag:{}", self.ufrag),
            format!("a=ice-pwd:{}", self.password),
            format!("a=fingerprint:sha-256 {fingerprint}"),
            format!("a=setup:{}", ROLE_NAMES[self.role as usize].1),
            "a=sctp-port:5000".to_owned(),
            format!("a=max-message-size:{}", crate::MAX_FRAME_LENGTH),
        ];
        lines.extend(self.candidates.iter().zip(0..).map(format_candidate));
        lines.join("\r\n") + "\r\n"
    }
}

fn list_attributes<'a>(sdp: &'a str, name: &'static str) -> impl Iterator<Item = &'a str> {
    sdp.lines()
        .filter_map(move |line| line.strip_prefix("a=")?.strip_prefix(name)?.strip_prefix(':'))
}

fn parse_attribute<T>(
    sdp: &str,
    name: &'static str,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<T, DescriptionError> {
    list_attributes(sdp, name).find_map(parse).ok_or(DescriptionError::MissingAttribute { name })
}

fn decode_hex<const LENGTH: usize>(text: &str, separator: char) -> Option<[u8; LENGTH]> {
    hex::decode(text.replace(separator, "")).ok()?.try_into().ok()
}

fn parse_candidate(value: &str) -> Option<Candidate> {
    let fields: Vec<_> = value.split_whitespace().collect();
    let [_foundation, "1", protocol, _priority, host, port, "typ", type_name, ..] = fields[..]
    else {
        return None;
    };
    let port = port.parse().ok()?;
    let address = match host.strip_suffix(".local") {
        Some(name) => CandidateAddress::Mdns { uuid: decode_hex(name, '-')?, port },
        None => CandidateAddress::Ip(SocketAddr::new(host.parse().ok()?, port)),
    };
    let &(kind, ..) = CANDIDATE_TYPES.iter().find(|(_, name, _)| *name == type_name)?;
    protocol.eq_ignore_ascii_case("udp").then_some(Candidate { kind, address })
}

fn format_candidate((candidate, index): (&Candidate, u32)) -> String {
    let (host, port) = match candidate.address {
        CandidateAddress::Ip(address) => (address.ip().to_string(), address.port()),
        CandidateAddress::Mdns { uuid, port } => {
            let groups = [0..4, 4..6, 6..8, 8..10, 10..16].map(|range| hex::encode(&uuid[range]));
            (groups.join("-") + ".local", port)
        }
    };
    let (_, type_name, type_preference) = CANDIDATE_TYPES[candidate.kind as usize];
    let priority = type_preference << 24 | (u32::from(u16::MAX) - index) << 8 | 255;
    let related = if candidate.kind == CandidateKind::Host { "" } else { " raddr 0.0.0.0 rport 0" };
    format!("a=candidate:{index} 1 udp {priority} {host} {port} typ {type_name}{related}")
}
