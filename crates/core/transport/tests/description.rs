//! The description codec and its conversion to and from SDP.

mod support;

use blindcast_transport::{
    Candidate, CandidateAddress, CandidateKind, Description, DescriptionError, DtlsRole,
};
use support::BROWSER_SDP;

#[test]
fn reads_browser_sdp_and_omits_tcp_candidates() {
    let description = Description::from_sdp(BROWSER_SDP).unwrap();
    assert_eq!((description.ufrag.as_str(), description.role), ("a+B/", DtlsRole::Either));
    assert_eq!(description.fingerprint, std::array::from_fn(|index| index as u8));
    let kinds: Vec<_> = description.candidates.iter().map(|candidate| candidate.kind).collect();
    assert_eq!(
        kinds,
        [CandidateKind::Host, CandidateKind::ServerReflexive, CandidateKind::Relayed]
    );
    let address = CandidateAddress::Ip("203.0.113.7:50001".parse().unwrap());
    assert_eq!(description.candidates[1].address, address);
}

#[test]
fn survives_both_encodings() {
    let description = Description::from_sdp(BROWSER_SDP).unwrap();
    let encoded = description.encode();
    assert!(encoded.0.len() <= 120, "{} bytes", encoded.0.len());
    let sdp = Description::decode(&encoded).unwrap().to_sdp();
    assert!(sdp.contains(" 00010203-0405-4607-8809-0a0b0c0d0e0f.local 50000 typ host\r\n"));
    assert_eq!(Description::from_sdp(&sdp).unwrap(), description);
}

#[test]
fn rejects_credentials_that_would_inject_sdp_lines() {
    let ufrag = "abcd\r\na=ice-lite".to_owned();
    let description = Description { ufrag, ..Description::from_sdp(BROWSER_SDP).unwrap() };
    let expected = DescriptionError::InvalidCredential { name: "ufrag", min_length: 4 };
    assert_eq!(Description::decode(&description.encode()), Err(expected));
}

#[test]
fn names_a_missing_attribute() {
    let result = Description::from_sdp(&BROWSER_SDP.replace("sha-256", "sha-1"));
    assert_eq!(result, Err(DescriptionError::MissingAttribute { name: "fingerprint" }));
}

#[test]
fn candidate_limit_drops_local_hosts_and_refuses_remote_excess() {
    let hosts: String =
        (1..40).map(|port| format!("a=candidate:1 1 udp 1 10.0.0.1 {port} typ host\r\n")).collect();
    let mut description = Description::from_sdp(&(hosts + BROWSER_SDP)).unwrap();
    assert_eq!(description.candidates.len(), Description::MAX_CANDIDATE_COUNT);
    assert!(matches!(
        description.candidates[14],
        Candidate { kind: CandidateKind::ServerReflexive, .. }
    ));
    description.candidates.push(description.candidates[0]);
    let expected = DescriptionError::TooManyCandidates { actual: 17 };
    assert_eq!(Description::decode(&description.encode()), Err(expected));
}
