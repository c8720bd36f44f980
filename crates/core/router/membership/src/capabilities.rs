//! Issues read capabilities, and distributes the clocks on which they expire.
//!
//! Each router sends the other routers its own clock and those that it has read directly, so that a
//! restarted router honors earlier capabilities. Its sessions get all clocks that it knows.
//! A capability on an unknown clock is refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use blindcast_format::{BlockRange, PackSerial, PeerId, PublicKey, SigningKey};
use blindcast_protocol::{
    ConnectionId, Priority, RouterId, Timestamp,
    capability::{
        Capability, ClockId, ClockReading, LIFETIME, ReadGrant, RouterClocks, SignedCapability,
    },
};
use blindcast_transfer::Issuers;

use crate::{config::RouterConfig, sessions::VIEW_COUNT_PER_TICK, state::Network};

/// Interval between readings to the other routers. It bounds the time for which they refuse the
/// capabilities of a router whose machine was suspended.
const MESH_INTERVAL: Duration = Duration::from_secs(1);

/// Interval between readings to the sessions, which correct for drift and short suspensions.
const SESSION_INTERVAL: Duration = Duration::from_secs(60);

/// A reading that differs from the expected one by more than this is sent to the sessions at once.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(2);

pub struct CapabilityIssuer {
    key: SigningKey,
    clock: ClockId,
    /// The time for which the machine has been suspended, which `now` omits and the clock includes.
    sleep_duration: Duration,
    /// The latest reading of each other router, and when it arrived.
    remote_clocks: BTreeMap<RouterId, (ClockReading, Timestamp)>,
    /// The last readings of routers that have restarted since, whose capabilities remain valid.
    ended_clocks: Vec<(ClockReading, Timestamp)>,
    /// Each other router's latest readings of further clocks, which may predate this router's start.
    indirect_clocks: BTreeMap<RouterId, (Vec<ClockReading>, Timestamp)>,
    /// The clocks in the latest update of the sessions.
    announced_clocks: Vec<ClockId>,
    next_mesh_update: Timestamp,
    next_session_update: Timestamp,
    /// Sessions that the current update has not reached.
    outdated_connections: Vec<ConnectionId>,
}

impl CapabilityIssuer {
    pub(crate) fn new(config: &RouterConfig, now: Timestamp) -> Self {
        let key_seed = blake3::derive_key("blindcast v2 capability key", &config.cluster_secret);
        let clock_seed = config.derive_seed(&format!("clock {}", now.0));
        Self {
            key: SigningKey::from_seed(&key_seed),
            clock: ClockId(*clock_seed.first_chunk().expect("a seed is longer than a clock ID")),
            sleep_duration: Duration::ZERO,
            remote_clocks: BTreeMap::new(),
            ended_clocks: Vec::new(),
            indirect_clocks: BTreeMap::new(),
            announced_clocks: Vec::new(),
            next_mesh_update: now,
            next_session_update: now,
            outdated_connections: Vec::new(),
        }
    }

    fn read_own_clock(&self, now: Timestamp) -> ClockReading {
        ClockReading { clock: self.clock, time: now + self.sleep_duration }
    }

    /// Advances all clocks by `duration`, for which the machine was suspended before `now`.
    pub fn record_sleep(&mut self, now: Timestamp, duration: Duration) {
        self.sleep_duration += duration;
        // A reading that has arrived since then is replaced within `MESH_INTERVAL`.
        let direct = self.remote_clocks.values_mut().chain(&mut self.ended_clocks);
        let indirect = self.indirect_clocks.values_mut().flat_map(|(readings, _)| readings);
        for reading in direct.map(|(reading, _)| reading).chain(indirect) {
            *reading = reading.advance(duration);
        }
        (self.next_mesh_update, self.next_session_update) = (now, now);
    }

    pub fn issue_capability(&self, now: Timestamp, grant: ReadGrant) -> SignedCapability {
        let expiry = self.read_own_clock(now).advance(LIFETIME);
        Arc::new(self.key.sign(Capability { grant, expiry }))
    }

    /// Lets the tab `peer` read all blocks of the packs `serials`.
    pub fn issue_copy_capability(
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

    /// Delayed readings would prolong capabilities, so their delay is added. `stall_delay` is the
    /// time for which this process may have left them unread.
    ///
    /// A delayed reading looks like one from a machine that was frozen. The sender's reading of
    /// this router's clock tells them apart: it lags by at least the delay, and no longer lags once
    /// a frozen sender has received another.
    pub(crate) fn handle_clocks(
        &mut self,
        now: Timestamp,
        router: RouterId,
        clocks: &RouterClocks,
        stall_delay: Duration,
    ) {
        let Some((&reading, indirect)) = clocks.readings.split_first() else { return };
        let expected = self.read_clock(now, reading.clock);
        let echo = indirect.iter().find(|echo| echo.clock == self.clock);
        let echo_delay = echo.map(|echo| self.read_own_clock(now).time - echo.time);
        let delay = match (expected.map(|time| time - reading.time), echo_delay) {
            (Some(lag), Some(echo_delay)) => lag.min(echo_delay.max(stall_delay)),
            (Some(lag), None) => lag,
            (None, _) => echo_delay.unwrap_or_default().max(stall_delay),
        };
        let reading = reading.advance(delay);
        let indirect = indirect.iter().map(|reading| reading.advance(delay)).collect();
        let previous = self.remote_clocks.insert(router, (reading, now));
        self.ended_clocks.extend(previous.filter(|(previous, _)| previous.clock != reading.clock));
        self.indirect_clocks.insert(router, (indirect, now));
        if expected
            .is_none_or(|time| (time - reading.time).max(reading.time - time) > MAX_CLOCK_ERROR)
        {
            self.next_session_update = now;
        }
    }

    /// A router that has no contact with this one, directly or through tabs, may have missed
    /// denials. Only the capabilities that it issued before the contact ended keep their lifetime.
    fn expire_remote_clocks(
        &mut self,
        now: Timestamp,
        is_alive_through_tabs: impl Fn(RouterId) -> bool,
    ) {
        self.remote_clocks.retain(|router, (reading, received_at)| {
            if is_alive_through_tabs(*router) {
                (*reading, *received_at) = (reading.advance(now - *received_at), now);
            }
            now - *received_at < LIFETIME
        });
        self.ended_clocks.retain(|(_, received_at)| now - *received_at < LIFETIME);
        self.indirect_clocks.retain(|_, (_, received_at)| now - *received_at < 2 * MESH_INTERVAL);
        let mut ids: Vec<_> =
            self.list_distinct_readings(now).iter().map(|reading| reading.clock).collect();
        ids.sort_unstable_by_key(|clock| clock.0);
        if ids != self.announced_clocks {
            (self.announced_clocks, self.next_session_update) = (ids, now);
        }
    }

    fn list_readings(&self, now: Timestamp) -> impl Iterator<Item = ClockReading> {
        let direct = self.remote_clocks.values().chain(&self.ended_clocks).copied();
        let indirect = self.indirect_clocks.values().flat_map(|(readings, received_at)| {
            readings.iter().map(|reading| (*reading, *received_at))
        });
        let remote = direct.chain(indirect);
        std::iter::once(self.read_own_clock(now))
            .chain(remote.map(move |(reading, received_at)| reading.advance(now - received_at)))
    }

    /// Keeps the first, most direct reading of each clock.
    fn list_distinct_readings(&self, now: Timestamp) -> Vec<ClockReading> {
        let mut clocks = BTreeSet::new();
        self.list_readings(now).filter(|reading| clocks.insert(reading.clock.0)).collect()
    }
}

impl Issuers for CapabilityIssuer {
    fn is_capability_key(&self, key: PublicKey) -> bool {
        key == self.key.get_public_key()
    }

    fn read_clock(&self, now: Timestamp, clock: ClockId) -> Option<Timestamp> {
        Some(self.list_readings(now).find(|reading| reading.clock == clock)?.time)
    }
}

impl Network {
    pub(crate) fn send_clocks(&mut self, now: Timestamp, connection: ConnectionId) {
        let capability_key = self.issuer.key.get_public_key();
        let readings = self.issuer.list_distinct_readings(now);
        self.send_control(connection, RouterClocks { capability_key, readings });
    }

    /// Omits indirect readings, which would circulate for ever, and those that a stall has delayed.
    pub(crate) fn send_direct_clocks(&mut self, now: Timestamp) {
        let issuer = &self.issuer;
        let direct = (issuer.remote_clocks.values().chain(&issuer.ended_clocks))
            .filter(|(_, received_at)| {
                self.suspensions.last_stall.is_none_or(|end| *received_at - end > MAX_CLOCK_ERROR)
            })
            .map(|(reading, received_at)| reading.advance(now - *received_at));
        let own = issuer.read_own_clock(now);
        let clocks = RouterClocks {
            capability_key: issuer.key.get_public_key(),
            readings: std::iter::once(own).chain(direct).collect(),
        };
        for connection in self.routers.list_mesh_connections() {
            self.send_control(connection, clocks.clone());
        }
    }

    /// Called on every tick. Sessions are updated at the pace of cluster views.
    pub(crate) fn distribute_clocks(&mut self, now: Timestamp) {
        self.issuer.expire_remote_clocks(now, |router| {
            self.relayed.is_alive_through_tabs(now, &self.routers, router)
        });
        if self.issuer.next_session_update <= now {
            self.issuer.next_session_update = now + SESSION_INTERVAL;
            self.issuer.outdated_connections = self.peer_connections.values().copied().collect();
        }
        let remaining_count =
            self.issuer.outdated_connections.len().saturating_sub(VIEW_COUNT_PER_TICK);
        let connections = self.issuer.outdated_connections.split_off(remaining_count);
        if self.issuer.next_mesh_update <= now {
            self.issuer.next_mesh_update = now + MESH_INTERVAL;
            self.send_direct_clocks(now);
        }
        connections.into_iter().for_each(|connection| self.send_clocks(now, connection));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::suspensions::Suspensions;

    #[test]
    fn suspension_of_the_machine_counts_toward_a_capability_s_lifetime() {
        let (config, now) = (RouterConfig::new(RouterId(0), [1; 32], 1), Timestamp(0));
        let mut issuer = CapabilityIssuer::new(&config, now);
        let issue_expiry = |issuer: &CapabilityIssuer| {
            let peer = issuer.key.get_public_key().to_peer_id();
            issuer.issue_copy_capability(now, peer, Priority::Control, []).get_unverified().expiry
        };
        let earlier = issue_expiry(&issuer);
        issuer.record_sleep(now, LIFETIME);
        let later = issue_expiry(&issuer);
        assert_eq!(issuer.read_clock(now, earlier.clock), Some(earlier.time));
        assert_eq!(later, earlier.advance(LIFETIME));
    }

    #[test]
    fn reading_that_the_network_has_delayed_does_not_set_a_clock_back() {
        for (has_echo, is_clock_known) in [(false, true), (true, true), (true, false)] {
            let config = RouterConfig::new(RouterId(0), [1; 32], 1);
            let mut issuer = CapabilityIssuer::new(&config, Timestamp(0));
            let first = ClockReading { clock: ClockId([2; 8]), time: Timestamp(0) };
            let now = Timestamp(0) + Duration::from_secs(4);
            let messages = [(first.time, first), (now, first.advance(MESH_INTERVAL))];
            for (arrival, reading) in messages.into_iter().skip(usize::from(!is_clock_known)) {
                let capability_key = issuer.key.get_public_key();
                let echo = has_echo.then(|| issuer.read_own_clock(reading.time));
                let readings = std::iter::once(reading).chain(echo).collect();
                let clocks = RouterClocks { capability_key, readings };
                let stall_delay = Suspensions::default().get_max_input_delay(arrival);
                issuer.handle_clocks(arrival, RouterId(1), &clocks, stall_delay);
            }
            assert_eq!(issuer.read_clock(now, first.clock), Some(now), "has_echo={has_echo}");
        }
    }

    #[test]
    fn reading_that_a_stall_has_delayed_does_not_set_a_clock_back() {
        let to_timestamp = |seconds| Timestamp(0) + Duration::from_secs(seconds);
        for is_clock_known in [true, false] {
            let config = RouterConfig::new(RouterId(0), [1; 32], 1);
            let mut issuer = CapabilityIssuer::new(&config, Timestamp(0));
            let (mut suspensions, clock) = (Suspensions::default(), ClockId([2; 8]));
            let mut apply_reading = |suspensions: &Suspensions, arrival_s, reading_s| {
                let now = to_timestamp(arrival_s);
                let reading = ClockReading { clock, time: to_timestamp(reading_s) };
                let readings = vec![reading, issuer.read_own_clock(now)];
                let clocks = RouterClocks { capability_key: issuer.key.get_public_key(), readings };
                issuer.handle_clocks(
                    now,
                    RouterId(1),
                    &clocks,
                    suspensions.get_max_input_delay(now),
                );
                (issuer.read_clock(now, clock).unwrap() - Timestamp(0)).as_secs()
            };
            if is_clock_known {
                assert_eq!(apply_reading(&suspensions, 0, 0), 0);
            }
            suspensions.detect_stall(to_timestamp(25), to_timestamp(0));
            assert_eq!(apply_reading(&suspensions, 25, 0), 25);
            suspensions.detect_stall(to_timestamp(26), to_timestamp(25));
            assert_eq!(apply_reading(&suspensions, 26, 1), 26);
            // An earlier reading beside a current echo means that the sender's machine was frozen.
            assert_eq!(apply_reading(&suspensions, 60, 30), 30);
        }
    }
}
