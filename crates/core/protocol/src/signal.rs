//! WebRTC signaling through routers.

use std::time::Duration;

use blindcast_format::PeerId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PeerAddress, nat::NatProfile, transfer::Read};

/// Converts the `kbit_s` rates of wire messages to bytes per second.
pub const BYTES_PER_KBIT: u64 = 125;

/// The most that a handshake waits for busy routers. A router discards a signal that has waited longer.
pub const MAX_SIGNAL_DELAY: Duration = Duration::from_secs(4);

/// Channels that one seek can open. Several to one holder shorten slow start
/// (journal/cold-seek.md).
pub const PREPARED_OFFER_COUNT: usize = 12;

/// Stands in for an uplink that has not been measured.
const ASSUMED_UPLINK_KBIT_S: u32 = 30_000;

/// An offer or answer with all of its candidates, in the encoding of `blindcast_transport::Description`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionDescription(pub Bytes);

impl SessionDescription {
    /// Bytes. Routers discard longer descriptions.
    pub const MAX_LENGTH: usize = 2048;
}

/// Identifies an offer among those of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OfferId(pub u64);

/// Travels peer, router, optionally a second router, peer.
///
/// The first router replaces `from.id` with the ID of the authenticated session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignalMessage {
    pub from: PeerAddress,
    pub to: PeerAddress,
    pub offer: OfferId,
    pub body: SignalBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignalBody {
    Offer(SessionDescription),
    Answer(SessionDescription),
    /// The addressee is offline, accepts no direct connection, or is at its connection limit.
    Reject,
    /// Only from a router: an `Offer` whose channel starts with this read of the offerer.
    OfferWithRead(SessionDescription, Box<Read>),
}

/// A peer that may have a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub address: PeerAddress,
    /// Measured uplink rate, or 0 if unknown.
    pub uplink_kbit_s: u32,
    /// Round-trip time to its gateway. In `Located`, to the router that replies.
    pub rtt_ms: u16,
    /// False if data channels to this peer are known to fail.
    pub is_direct: bool,
    pub nat: NatProfile,
    /// True for a source of last resort: a suspected holder or an archive node.
    pub is_fallback: bool,
}

impl Source {
    pub fn get_id(&self) -> PeerId {
        self.address.id
    }

    pub fn get_rtt(&self) -> Duration {
        Duration::from_millis(self.rtt_ms.into())
    }

    /// Returns the expected payload rate: the uplink less packet headers.
    pub fn get_payload_bytes_per_s(&self) -> u64 {
        let uplink_kbit_s =
            if self.uplink_kbit_s == 0 { ASSUMED_UPLINK_KBIT_S } else { self.uplink_kbit_s };
        u64::from(uplink_kbit_s) * BYTES_PER_KBIT * 9 / 10
    }
}

/// An offer that a reader created before it knew the addressee, which a router chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparedOffer {
    pub id: OfferId,
    pub description: SessionDescription,
}
