//! Checks the capabilities that readers present, and keeps those that this node presents.

use std::{collections::VecDeque, time::Duration};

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

#[derive(Debug)]
struct Report {
    router: RouterId,
    connection: ConnectionId,
    received_at: Timestamp,
    /// How much later the report arrived than the earlier ones predict.
    delay: Duration,
    clocks: RouterClocks,
}

/// The latest [`RouterClocks`] from each of a peer's routers.
#[derive(Debug, Default)]
pub(crate) struct ReportedClocks(Vec<Report>);

impl ReportedClocks {
    /// Replaces the report of `router`, and removes those of routers other than `current_routers`.
    ///
    /// A report that waited in the network or for a paused process would set the clocks back, and
    /// prolong capabilities, so its delay is added. A short suspension of the router's machine looks
    /// the same, so a delay is carried over only to reports that follow within a capability's lifetime.
    /// A session's first report is dated `hello_at`, the earliest time at which it can have been sent.
    pub(crate) fn update(
        &mut self,
        now: Timestamp,
        (connection, router): (ConnectionId, RouterId),
        hello_at: Timestamp,
        clocks: RouterClocks,
        current_routers: &[RouterId],
    ) {
        let previous = self.0.iter().find(|report| report.connection == connection);
        let delay = previous.and_then(|previous| {
            let elapsed = now - previous.received_at;
            let carried_delay = if elapsed < LIFETIME { previous.delay } else { Duration::ZERO };
            let expected = previous.clocks.readings.first()?.time + elapsed + carried_delay;
            Some(expected - clocks.readings.first()?.time)
        });
        let delay = delay.unwrap_or(now - hello_at);
        self.0.retain(|report| report.router != router && current_routers.contains(&report.router));
        self.0.push(Report { router, connection, received_at: now, delay, clocks });
    }
}

impl Issuers for ReportedClocks {
    fn is_capability_key(&self, key: PublicKey) -> bool {
        self.0.iter().any(|report| report.clocks.capability_key == key)
    }

    /// The earlier reading counts: a router that is cut off from the issuer does not notice when
    /// the issuer's machine is suspended, and would have all of its capabilities refused.
    fn read_clock(&self, now: Timestamp, clock: ClockId) -> Option<Timestamp> {
        let times = self.0.iter().filter_map(|Report { received_at, delay, clocks, .. }| {
            let reading = clocks.readings.iter().find(|reading| reading.clock == clock)?;
            Some(reading.time + (now - *received_at) + *delay)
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

#[cfg(test)]
mod tests {
    use blindcast_format::SigningKey;

    use super::*;

    /// Applies reports of (hello, arrival, reading), and returns the clock's time after each, in seconds.
    /// The time of its hello identifies a connection.
    fn list_clock_times(reports: &[(u64, u64, u64)]) -> Vec<u64> {
        let (mut reported, clock) = (ReportedClocks::default(), ClockId([1; 8]));
        let to_timestamp = |seconds| Timestamp(0) + Duration::from_secs(seconds);
        let apply_report = |&(hello_s, arrival_s, reading_s): &(u64, u64, u64)| {
            let clocks = RouterClocks {
                capability_key: SigningKey::from_seed(&[2; 32]).get_public_key(),
                readings: vec![ClockReading { clock, time: to_timestamp(reading_s) }],
            };
            let now = to_timestamp(arrival_s);
            let session = (ConnectionId(hello_s), RouterId(0));
            reported.update(now, session, to_timestamp(hello_s), clocks, &[]);
            (reported.read_clock(now, clock).unwrap() - Timestamp(0)).as_secs()
        };
        reports.iter().map(apply_report).collect()
    }

    #[test]
    fn delayed_reports_do_not_set_a_clock_back() {
        let reports = [(0, 0, 0), (0, 68, 60), (0, 68, 62), (0, 70, 70)];
        assert_eq!(list_clock_times(&reports), [0, 68, 68, 70]);
        assert_eq!(list_clock_times(&[(0, 0, 0), (37, 40, 37)]), [0, 40], "on a new connection");
        assert_eq!(list_clock_times(&[(0, 8, 0), (0, 60, 60)]), [8, 60], "on the first connection");
    }

    #[test]
    fn clock_of_a_suspended_router_is_adopted_by_a_later_report_or_a_new_session() {
        assert_eq!(list_clock_times(&[(0, 0, 0), (0, 63, 60), (0, 123, 120)]), [0, 63, 120]);
        assert_eq!(list_clock_times(&[(0, 0, 0), (600, 600, 5)]), [0, 5]);
    }
}
