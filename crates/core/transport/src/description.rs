//! The content of a `SessionDescription`: one version byte, then postcard.
//!
//! Every connection has one negotiated data channel with ID 0 on SCTP port 5000, so a description holds
//! only what differs between connections.

use std::net::SocketAddr;

use blindcast_protocol::signal::SessionDescription;
use serde::{Deserialize, Serialize};

const DESCRIPTION_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub ufrag: String,
    pub password: String,
    /// SHA-256 of the DTLS certificate.
    pub fingerprint: [u8; 32],
    pub role: DtlsRole,
    /// The peer has one UDP socket for all of its connections. Two such peers tag their datagrams,
    /// because addresses cannot distinguish two connections between them.
    pub is_socket_shared: bool,
    /// In descending preference.
    pub candidates: Vec<Candidate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DtlsRole {
    /// An offer, which lets the answerer choose.
    Either,
    Client,
    Server,
}

/// A UDP candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub kind: CandidateKind,
    pub address: CandidateAddress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CandidateKind {
    Host,
    ServerReflexive,
    Relayed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CandidateAddress {
    Ip(SocketAddr),
    /// A browser's `UUID.local` name, which only other browsers resolve.
    Mdns {
        uuid: [u8; 16],
        port: u16,
    },
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DescriptionError {
    #[error("unsupported description version {actual:?}: expected {DESCRIPTION_VERSION}")]
    UnsupportedVersion { actual: Option<u8> },
    #[error("malformed description: {0}")]
    Malformed(String),
    #[error("ICE {name} must have {min_length} to 256 characters of [A-Za-z0-9+/]")]
    InvalidCredential { name: &'static str, min_length: usize },
    #[error(
        "description has {actual} candidates: at most {} are allowed",
        Description::MAX_CANDIDATE_COUNT
    )]
    TooManyCandidates { actual: usize },
    #[error("SDP has no valid `a={name}` attribute")]
    MissingAttribute { name: &'static str },
}

impl Description {
    /// Bounds the connectivity checks that a remote peer can cause.
    pub const MAX_CANDIDATE_COUNT: usize = 16;

    pub fn encode(&self) -> SessionDescription {
        let bytes = postcard::to_vec(&(DESCRIPTION_VERSION, self));
        SessionDescription(bytes.expect("every field has an encoding").into())
    }

    pub fn decode(description: &SessionDescription) -> Result<Self, DescriptionError> {
        let Some((&DESCRIPTION_VERSION, body)) = description.0.split_first() else {
            let actual = description.0.first().copied();
            return Err(DescriptionError::UnsupportedVersion { actual });
        };
        postcard::from_bytes::<Self>(body)
            .map_err(|error| DescriptionError::Malformed(error.to_string()))?
            .validate()
    }

    /// Applies the grammar of RFC 8839, which also keeps a peer from injecting SDP lines.
    pub(crate) fn validate(self) -> Result<Self, DescriptionError> {
        for (name, value, min_length) in
            [("ufrag", &self.ufrag, 4), ("password", &self.password, 22)]
        {
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"+/".contains(&byte);
            if !(min_length..=256).contains(&value.len()) || !value.bytes().all(is_allowed) {
                return Err(DescriptionError::InvalidCredential { name, min_length });
            }
        }
        match self.candidates.len() {
            0..=Self::MAX_CANDIDATE_COUNT => Ok(self),
            actual => Err(DescriptionError::TooManyCandidates { actual }),
        }
    }
}
