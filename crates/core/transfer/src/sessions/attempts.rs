//! Connection attempts to routers, and how soon a peer without a session starts another.

use std::time::Duration;

use blindcast_protocol::{ConnectionId, RouterId, Timestamp, session::SessionSlot};

use super::{backoff::Phase, state::Sessions};

/// Routers that are slow and not dead would be overloaded if every peer tried all of them.
pub(super) const MAX_ATTEMPT_COUNT: usize = 5;

/// Delay before the second attempt. It favors the first, random choice, which balances the routers.
/// After a failure, further attempts follow at intervals of `2 * HEDGE_DELAY`.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

/// A connection takes four round trips, so the second attempt finishes first, and becomes the
/// gateway, if its round trip is shorter by more than `HEDGE_DELAY / 4`.
pub(super) const MAX_GATEWAY_RTT_EXCESS: Duration = HEDGE_DELAY.checked_div(4).unwrap();

/// Covers the welcome of a router on another continent.
const STANDBY_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Least delay between the later attempts of a new peer.
const NEW_PEER_HEDGE_DELAY: Duration = Duration::from_millis(300);

/// A new peer also waits for a welcome: `WELCOME_DELAY_FACTOR` times as long as the challenge took,
/// up to `MAX_WELCOME_DELAY`. The viewers of a premiere arrive together, so a slow router is
/// normal, but a fast one that falls silent has failed.
const WELCOME_DELAY_FACTOR: u32 = 4;
const MAX_WELCOME_DELAY: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(super) struct Attempt {
    pub(super) connection: ConnectionId,
    pub(super) url: String,
    pub(super) started_at: Timestamp,
    pub(super) phase: Phase,
    /// Set if a redirect started the attempt.
    pub(super) slot: Option<SessionSlot>,
    /// The router's ID and the time of the hello.
    pub(super) hello: Option<(RouterId, Timestamp)>,
}

impl Attempt {
    pub(super) fn get_deadline(&self) -> Timestamp {
        self.started_at + self.phase.get_connect_timeout()
    }

    fn get_expected_welcome_time(&self) -> Option<Timestamp> {
        let (_, hello_at) = self.hello?;
        Some(
            hello_at + (WELCOME_DELAY_FACTOR * (hello_at - self.started_at)).min(MAX_WELCOME_DELAY),
        )
    }
}

impl Sessions {
    /// Returns when a peer with one session starts a second attempt beside one that is late.
    pub(super) fn get_standby_hedge_time(&self, now: Timestamp) -> Option<Timestamp> {
        let ([_], [attempt]) = (&self.sessions[..], &self.attempts[..]) else { return None };
        Some(attempt.started_at + STANDBY_HEDGE_DELAY + 2 * self.get_request_delay(now))
    }

    /// Returns when to start a further attempt, or `None` if there is none.
    pub(super) fn get_hedge_time(&self, is_new_peer: bool) -> Option<Timestamp> {
        let attempts = &self.attempts;
        let last_started_at = attempts.last()?.started_at;
        if !is_new_peer || (attempts.len() < 2 && self.proximity.nearest_url.is_none()) {
            return Some(last_started_at + HEDGE_DELAY * attempts.len().min(2) as u32);
        }
        let welcome_times = attempts.iter().filter_map(Attempt::get_expected_welcome_time);
        welcome_times.chain([last_started_at + NEW_PEER_HEDGE_DELAY]).max()
    }
}
