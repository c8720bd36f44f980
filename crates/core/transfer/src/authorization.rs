//! Checks the capabilities that readers present, and keeps those that this node presents.

use std::collections::VecDeque;

use blindcast_format::{BlockRange, PackSerial, PeerId, PublicKey};
use blindcast_protocol::{
    ConnectionId, RouterId, Timestamp,
    capability::{ClockId, ClockReading, LIFETIME, RouterClocks, SignedCapability},
    transfer::{Read, ReadOrigin, RefusalReason},
};
use rustc_hash::FxHashMap;

/// Verified capabilities that are remembered per connection: those of a reader's concurrent fetches.
const VERIFIED_COUNT_PER_CONNECTION: usize = 4;

/// What a node knows about the routers that issue capabilities.
pub trait Issuers {
    fn is_capability_key(&self, key: PublicKey) -> bool;

    /// Returns the time of a router's `clock` at the local time `now`.
    fn read_clock(&self, now: Timestamp, clock: ClockId) -> Option<Timestamp>;
}

pub(crate) fn check_expiry(
    now: Timestamp,
    issuers: &impl Issuers,
    expiry: ClockReading,
) -> Result<(), RefusalReason> {
    let is_valid = issuers.read_clock(now, expiry.clock).is_some_and(|time| time < expiry.time);
    is_valid.then_some(()).ok_or(RefusalReason::Expired)
}

/// The check that routers, tabs, caches and uploaders apply to the reads of peers.
#[derive(Debug, Default)]
pub struct ReadAuthorizer {
    verified: FxHashMap<ConnectionId, VecDeque<SignedCapability>>,
}

impl ReadAuthorizer {
    /// Checks the `read` of `reader`, and lowers its priority to the granted one.
    pub fn authorize_read(
        &mut self,
        now: Timestamp,
        issuers: &impl Issuers,
        (connection, reader): (ConnectionId, PeerId),
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        let signed = read.capability.as_ref().ok_or(RefusalReason::Denied)?;
        let (grant, expiry) = (&signed.get_unverified().grant, signed.get_unverified().expiry);
        let is_fill = grant.peer != reader;
        let is_upstream = matches!(read.origin, ReadOrigin::Upstream | ReadOrigin::UpstreamIfIdle);
        if (is_fill && !(grant.is_forwardable && is_upstream))
            || !read.slices.iter().all(|blocks| grant.covers(read.pack.serial, *blocks))
        {
            return Err(RefusalReason::Denied);
        }
        check_expiry(now, issuers, expiry)?;
        let verified = self.verified.entry(connection).or_default();
        if !verified.contains(signed) {
            if !issuers.is_capability_key(signed.get_signer()) || signed.verify().is_err() {
                return Err(RefusalReason::Denied);
            }
            verified.truncate(VERIFIED_COUNT_PER_CONNECTION - 1);
            verified.push_front(signed.clone());
        }
        let granted = if is_fill { grant.priority.to_fill_priority() } else { grant.priority };
        read.priority = read.priority.max(granted);
        Ok(())
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.verified.remove(&connection);
    }
}

/// The latest [`RouterClocks`] from each of a peer's routers, with their times of arrival.
#[derive(Debug, Default)]
pub(crate) struct ReportedClocks(Vec<(RouterId, Timestamp, RouterClocks)>);

impl ReportedClocks {
    /// Replaces the report of `router`, and removes those of routers other than `current_routers`.
    pub(crate) fn update(
        &mut self,
        now: Timestamp,
        router: RouterId,
        clocks: RouterClocks,
        current_routers: &[RouterId],
    ) {
        self.0.retain(|(other, ..)| *other != router && current_routers.contains(other));
        self.0.push((router, now, clocks));
    }
}

impl Issuers for ReportedClocks {
    fn is_capability_key(&self, key: PublicKey) -> bool {
        self.0.iter().any(|(.., clocks)| clocks.capability_key == key)
    }

    /// The earlier reading counts: a router that is cut off from the issuer does not notice when
    /// the issuer's machine is suspended, and would have all of its capabilities refused.
    fn read_clock(&self, now: Timestamp, clock: ClockId) -> Option<Timestamp> {
        let times = self.0.iter().filter_map(|(_, received_at, clocks)| {
            let reading = clocks.readings.iter().find(|reading| reading.clock == clock)?;
            Some(reading.time + (now - *received_at))
        });
        times.min()
    }
}

/// The unexpired capabilities that this node has received, oldest first.
#[derive(Debug, Default)]
pub(crate) struct CapabilityStore(VecDeque<(Timestamp, SignedCapability)>);

impl CapabilityStore {
    pub(crate) fn insert(&mut self, now: Timestamp, capability: SignedCapability) {
        while self.0.pop_front_if(|(received_at, _)| now - *received_at >= LIFETIME).is_some() {}
        self.0.push_back((now, capability));
    }

    /// Returns the latest capability that covers `blocks`.
    pub(crate) fn find(&self, serial: PackSerial, blocks: BlockRange) -> Option<SignedCapability> {
        let mut capabilities = self.0.iter().rev().map(|(_, capability)| capability);
        capabilities.find(|signed| signed.get_unverified().grant.covers(serial, blocks)).cloned()
    }
}
