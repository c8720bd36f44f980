//! The message envelope and its encoding: one version byte, then postcard.

use serde::{Deserialize, Serialize};

use crate::{
    locate::LocateMessage, mesh::MeshMessage, owner::OwnerMessage, session::SessionMessage,
    signal::SignalMessage, storage::StorageMessage, transfer::TransferMessage,
};

pub const WIRE_VERSION: u8 = 1;

/// Send priority, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Pings, signaling, orders and requests.
    Control,
    /// Blocks that a cache fetches for the seeks of many viewers.
    Fill,
    Seek,
    /// Blocks that a cache fetches for the playback of many viewers.
    Prefill,
    /// Playback, downloads, and repair of a pack's last replica.
    Playback,
    /// Other repair, uploads and probes.
    Bulk,
}

impl Priority {
    pub const ALL: [Self; 6] =
        [Self::Control, Self::Fill, Self::Seek, Self::Prefill, Self::Playback, Self::Bulk];
}

/// Matches replies to a request. Unique among the sender's outstanding requests of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

macro_rules! define_message {
    ($($variant:ident($body:ty),)*) => {
        /// Any message on any link. New variants are appended, because the index is the wire tag.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum Message {
            $($variant($body),)*
        }

        $(impl From<$body> for Message {
            fn from(body: $body) -> Self {
                Self::$variant(body)
            }
        })*
    };
}

define_message! {
    Session(SessionMessage),
    Signal(SignalMessage),
    Transfer(TransferMessage),
    Locate(LocateMessage),
    Storage(StorageMessage),
    Mesh(MeshMessage),
    Owner(OwnerMessage),
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("empty message")]
    Empty,
    #[error("unsupported wire version {actual}: expected {WIRE_VERSION}")]
    UnsupportedVersion { actual: u8 },
    #[error("malformed message: {0}")]
    Malformed(String),
}

impl Message {
    /// Returns the pack bytes of a `TransferMessage::Data`, and `None` for any other message.
    pub fn get_payload_length(&self) -> Option<usize> {
        match self {
            Self::Transfer(TransferMessage::Data { slice, .. }) => Some(slice.payload.len()),
            _ => None,
        }
    }

    /// Panics on a modeled payload, which exists only in the simulator.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_vec(&(WIRE_VERSION, self))
            .expect("messages with real payloads have an encoding")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            None => Err(DecodeError::Empty),
            Some((&WIRE_VERSION, body)) => postcard::from_bytes(body)
                .map_err(|error| DecodeError::Malformed(error.to_string())),
            Some((&actual, _)) => Err(DecodeError::UnsupportedVersion { actual }),
        }
    }
}
