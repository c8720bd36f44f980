//! Issues read capabilities, and distributes the clocks on which they expire.
//!
//! Each router sends its clock to the other routers, and all clocks that it knows to its sessions.
//! A capability on an unknown clock is refused.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindcast_format::{BlockRange, PackSerial, PeerId, PublicKey, SigningKey};
use blindcast_protocol::{
    ConnectionId, Priority, RouterId, Timestamp,
    capability::{
        Capability, ClockId, ClockReading, LIFETIME, ReadGrant, RouterClocks, SignedCapability,
    },
};
use blindcast_transfer::Issuers;

use super::{
    sessions::VIEW_COUNT_PER_TICK,
    state::{CapabilityIssuer, Network},
};
use crate::RouterConfig;

/// Interval between readings to the other routers. It bounds the time for which they refuse the
/// capabilities of a router whose machine was suspended.
const MESH_INTERVAL: Duration = Duration::from_secs(1);

/// Interval between readings to the sessions, which correct for drift and short suspensions.
const SESSION_INTERVAL: Duration = Duration::from_secs(60);

/// A reading that differs from the expected one by more than this is sent to the sessions at once.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(2);

impl CapabilityIssuer {
    pub(super) fn new(config: &RouterConfig, now: Timestamp) -> Self {
        let key_seed = blake3::derive_key("blindcast v2 capability key", &config.cluster_secret);
        let clock_seed = config.derive_seed(&format!("clock {}", now.0));
        Self {
            key: SigningKey::from_seed(&key_seed),
            clock: ClockId(*clock_seed.first_chunk().expect("a seed is longer than a clock ID")),
            remote_clocks: BTreeMap::new(),
            next_mesh_update: now,
            next_session_update: now,
            outdated_connections: Vec::new(),
        }
    }

    fn list_readings(&self, now: Timestamp) -> impl Iterator<Item = ClockReading> {
        let remote = self.remote_clocks.values();
        std::iter::once(ClockReading { clock: self.clock, time: now })
            .chain(remote.map(move |(reading, received_at)| reading.advance(now - *received_at)))
    }
}

impl Issuers for Network {
    fn is_capability_key(&self, key: PublicKey) -> bool {
        key == self.issuer.key.get_public_key()
    }

    fn read_clock(&self, now: Timestamp, clock: ClockId) -> Option<Timestamp> {
        Some(self.issuer.list_readings(now).find(|reading| reading.clock == clock)?.time)
    }
}

impl Network {
    pub(crate) fn issue_capability(&self, now: Timestamp, grant: ReadGrant) -> SignedCapability {
        let expiry = ClockReading { clock: self.issuer.clock, time: now + LIFETIME };
        Arc::new(self.issuer.key.sign(Capability { grant, expiry }))
    }

    /// Lets the tab `peer` read all blocks of the packs `serials`.
    pub(crate) fn issue_copy_capability(
        &self,
        now: Timestamp,
        peer: PeerId,
        priority: Priority,
        serials: impl IntoIterator<Item = PackSerial>,
    ) -> SignedCapability {
        let all_blocks = BlockRange { start: 0, end: u32::MAX };
        let ranges = serials.into_iter().map(|serial| (serial, all_blocks)).collect();
        self.issue_capability(now, ReadGrant { peer, ranges, priority, is_forwardable: false })
    }

    pub(super) fn send_clocks(&mut self, now: Timestamp, connection: ConnectionId) {
        let capability_key = self.issuer.key.get_public_key();
        let readings = self.issuer.list_readings(now).collect();
        self.send_control(connection, RouterClocks { capability_key, readings });
    }

    pub(super) fn handle_clocks(
        &mut self,
        now: Timestamp,
        router: RouterId,
        clocks: &RouterClocks,
    ) {
        let Some(&reading) = clocks.readings.first() else { return };
        let expected = self.read_clock(now, reading.clock);
        self.issuer.remote_clocks.insert(router, (reading, now));
        if expected
            .is_none_or(|time| (time - reading.time).max(reading.time - time) > MAX_CLOCK_ERROR)
        {
            self.issuer.next_session_update = now;
        }
    }

    /// A router that has no contact with this one, directly or through tabs, may have missed
    /// denials. Only the capabilities that it issued before the contact ended keep their lifetime.
    fn expire_remote_clocks(&mut self, now: Timestamp) {
        let mut clocks = std::mem::take(&mut self.issuer.remote_clocks);
        clocks.retain(|router, (reading, received_at)| {
            if self.is_router_alive_through_tabs(now, *router) {
                (*reading, *received_at) = (reading.advance(now - *received_at), now);
            }
            let is_expired = now - *received_at >= LIFETIME;
            if is_expired {
                self.issuer.next_session_update = now;
            }
            !is_expired
        });
        self.issuer.remote_clocks = clocks;
    }

    /// Called on every tick. Sessions are updated at the pace of cluster views.
    pub(super) fn distribute_clocks(&mut self, now: Timestamp) {
        self.expire_remote_clocks(now);
        if self.issuer.next_session_update <= now {
            self.issuer.next_session_update = now + SESSION_INTERVAL;
            self.issuer.outdated_connections = self.peer_connections.values().copied().collect();
        }
        let remaining_count =
            self.issuer.outdated_connections.len().saturating_sub(VIEW_COUNT_PER_TICK);
        let mut connections = self.issuer.outdated_connections.split_off(remaining_count);
        if self.issuer.next_mesh_update <= now {
            self.issuer.next_mesh_update = now + MESH_INTERVAL;
            connections
                .extend(self.remotes.keys().filter_map(|router| self.get_mesh_connection(*router)));
        }
        connections.into_iter().for_each(|connection| self.send_clocks(now, connection));
    }
}
