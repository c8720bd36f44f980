//! The right to read blocks, which a router signs and the server of a read checks alone.
//!
//! A capability expires on the monotonic clock of the router that issued it. Routers send the
//! readings of all their clocks to their peers, so no wall clock and no Raft leader is involved.

use std::{sync::Arc, time::Duration};

use blindcast_format::{BlockRange, PackSerial, PeerId, PublicKey, Signable, Signed};
use serde::{Deserialize, Serialize};

use crate::{Priority, Timestamp};

/// Bounds the time for which a peer can read after its ticket or order has ended.
pub const LIFETIME: Duration = Duration::from_secs(30);

/// Age at which a capability in use is replaced. The rest of its lifetime covers a failover.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Shared, because every read of a fetch presents it.
pub type SignedCapability = Arc<Signed<Capability>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capability {
    pub grant: ReadGrant,
    pub expiry: ClockReading,
}

impl Signable for Capability {
    const DOMAIN: &'static str = "blindcast v2 read capability";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadGrant {
    pub peer: PeerId,
    pub ranges: Vec<(PackSerial, BlockRange)>,
    /// The highest priority at which a server sends the blocks.
    pub priority: Priority,
    /// The blocks are hot. Caches and edges present this capability to fill themselves.
    pub is_forwardable: bool,
}

impl ReadGrant {
    pub fn covers(&self, serial: PackSerial, blocks: BlockRange) -> bool {
        self.ranges.iter().any(|range| range.0 == serial && range.1.contains(blocks))
    }
}

/// Identifies the monotonic clock of one router process. A restarted router has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockId(pub [u8; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub clock: ClockId,
    pub time: Timestamp,
}

impl ClockReading {
    pub fn advance(self, duration: Duration) -> Self {
        Self { time: self.time + duration, ..self }
    }
}

/// From a router: what its peers and the other routers need to check capabilities.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterClocks {
    /// Signs the capabilities of all routers.
    pub capability_key: PublicKey,
    /// The sender's clock, then the other routers' clocks that it knows.
    pub readings: Vec<ClockReading>,
}
