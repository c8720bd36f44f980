//! The message envelope and its encoding: one version byte, then postcard.

use serde::{Deserialize, Serialize};

use crate::{
    capability::RouterClocks, locate::LocateMessage, mesh::MeshMessage, owner::OwnerMessage,
    range::RangeMessage, session::SessionMessage, signal::SignalMessage, storage::StorageMessage,
    transfer::TransferMessage,
};

/// The first byte of every message in every version, so that any two programs detect a mismatch.
pub const WIRE_VERSION: u8 = 5;

/// Bytes. Growing from nothing would reallocate a signal's encoding six times.
const INITIAL_ENCODING_CAPACITY: usize = 512;

/// Send priority, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Pings, signaling, orders and requests.
    Control,
    /// Blocks that a cache fetches for the seeks of many viewers, or for the playback of a popular pack.
    Fill,
    Seek,
    /// Blocks that a cache fetches for the playback of many viewers, and playback with a short buffer.
    Prefill,
    /// Playback and downloads.
    Playback,
    /// Repair of a pack that has at most one replica.
    UrgentRepair,
    /// Other repair, and uploads.
    Bulk,
}

impl Priority {
    pub const ALL: [Self; 7] = [
        Self::Control,
        Self::Fill,
        Self::Seek,
        Self::Prefill,
        Self::Playback,
        Self::UrgentRepair,
        Self::Bulk,
    ];

    /// Returns whether no viewer waits, so that the traffic yields to a volunteer's household.
    pub fn is_repair(self) -> bool {
        self >= Self::UrgentRepair
    }

    /// Returns the priority at which a cache fetches the blocks for a reader of this priority.
    ///
    /// A fill outranks its readers. Otherwise readers that hedge around a late fill would delay it
    /// further, and all readers would end up on the router.
    pub fn to_fill_priority(self) -> Self {
        match self {
            Self::Seek => Self::Fill,
            Self::Playback => Self::Prefill,
            priority => priority,
        }
    }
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
            /// Delivered instead of a message of another wire version, before its link fails.
            #[serde(skip)]
            Incompatible(VersionMismatch),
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
    Clocks(RouterClocks),
    Locate(LocateMessage),
    Storage(StorageMessage),
    Mesh(MeshMessage),
    Owner(OwnerMessage),
    Range(RangeMessage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the remote node uses wire version {remote_version} and this program uses version \
    {WIRE_VERSION}: {}",
    if self.is_local_outdated() {
        "upgrade this program, or reload this page"
    } else {
        "the remote node must be upgraded"
    }
)]
pub struct VersionMismatch {
    pub remote_version: u8,
}

impl VersionMismatch {
    pub fn is_local_outdated(self) -> bool {
        self.remote_version > WIRE_VERSION
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("empty message")]
    Empty,
    #[error(transparent)]
    UnsupportedVersion(#[from] VersionMismatch),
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
        // `to_extend` would make a call for each byte of a hash.
        let buffer = Vec::with_capacity(INITIAL_ENCODING_CAPACITY);
        let mut bytes = postcard::serialize_with_flavor(&(WIRE_VERSION, self), buffer)
            .expect("messages with real payloads have an encoding");
        // The limits of send queues count only the length.
        bytes.shrink_to_fit();
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            None => Err(DecodeError::Empty),
            Some((&WIRE_VERSION, body)) => postcard::from_bytes(body)
                .map_err(|error| DecodeError::Malformed(error.to_string())),
            Some((&remote_version, _)) => Err(VersionMismatch { remote_version }.into()),
        }
    }
}
