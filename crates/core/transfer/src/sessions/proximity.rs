//! Finds the routers of a peer's own region, and moves its sessions to them. After a failure, it finds
//! those that still run.
//!
//! A timing connection ends at the router's challenge. Those that start together are answered in the
//! order of the routers' distances (journal/near-gateways.md).

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Outbox, Output, Timestamp,
    session::{MAX_SITE_RTT, Role, SessionSlot},
};
use rand::seq::{IndexedRandom, SliceRandom};

use super::{
    attempts::{Attempt, MAX_ATTEMPT_COUNT, MAX_GATEWAY_RTT_EXCESS},
    backoff::Phase,
    session::{SESSION_COUNT, Session},
    sites::MAX_STANDBY_DISTANCE,
    state::{Proximity, Sessions, Stage},
};

/// A router within this round trip is on the peer's continent, so a nearer one would gain little.
const NEAR_RTT: Duration = Duration::from_millis(65);

/// Round trips until a challenge arrives: TCP, TLS and the WebSocket upgrade.
const CHALLENGE_RTT_COUNT: u32 = 3;
const NEAR_CHALLENGE_DELAY: Duration = NEAR_RTT.saturating_mul(CHALLENGE_RTT_COUNT);

/// Further routers that a new client races, once, if its first two choices are not near.
const RACED_ROUTER_COUNT: usize = 7;

const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

/// Covers the challenge of a router on another continent.
const RACE_TIMEOUT: Duration = Duration::from_secs(1);

/// Overloaded routers also look silent, so a peer races them about once per outage.
const MIN_FAILOVER_RACE_INTERVAL: Duration = Duration::from_secs(30);

/// Least time from a failure to a survey or a move. Busy routers look distant, and each peer adds
/// a delay of its own.
const SETTLING_DELAY: Duration = Duration::from_secs(15);

/// The interval between moves doubles, because a near router may keep refusing the peer.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(4);
const MAX_MOVE_INTERVAL: Duration = Duration::from_secs(600);

impl Proximity {
    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        let timeout = match self.stage {
            Stage::RaceAt(race_at) => Some(race_at),
            _ => self.close_at,
        };
        timeout.into_iter().chain(self.gateway_return.as_ref().map(|(time, _)| *time)).min()
    }
}

impl Sessions {
    pub(super) fn postpone_moves(&mut self, now: Timestamp) {
        let factor = 1.0 + f64::from(self.peer_id.0[1]) / 64.0;
        self.proximity.settled_at = now + SETTLING_DELAY.mul_f64(factor);
    }

    /// Returns the round trip of `connection` at its challenge, unless it is not a new connection to a router.
    pub(crate) fn estimate_challenge_rtt(
        &self,
        now: Timestamp,
        connection: ConnectionId,
    ) -> Option<Duration> {
        let mut attempts = self.attempts.iter().chain(&self.proximity.timing_connections);
        let attempt = attempts.find(|attempt| attempt.connection == connection)?;
        Some((now - attempt.started_at) / CHALLENGE_RTT_COUNT)
    }

    /// Returns up to `count` routers in a random order.
    pub(crate) fn sample_urls(&mut self, count: usize) -> Vec<String> {
        let mut urls =
            Vec::from_iter(self.candidates.iter().map(|candidate| candidate.url.clone()));
        urls.shuffle(&mut self.rng);
        urls.truncate(count);
        urls
    }

    pub(crate) fn is_untried(&self, now: Timestamp, url: &str) -> bool {
        self.list_unused_candidates()
            .any(|candidate| candidate.url == url && candidate.retry_at <= now)
    }

    /// Connects to the router at `url`, which is the nearest that runs, unless there is a session. Another router's
    /// challenge also suffices, until the session `is_overdue`.
    pub(crate) fn prefer_router(
        &mut self,
        now: Timestamp,
        url: &str,
        is_overdue: bool,
        outbox: &mut Outbox,
    ) {
        self.proximity.nearest_url = Some(url.to_owned());
        if self.sessions.is_empty()
            && (is_overdue || self.get_first_greeted().is_none())
            && self.is_untried(now, url)
        {
            self.open_connection(now, url.to_owned(), None, outbox);
        }
        self.connect(now, outbox);
    }

    /// One tab in eight takes a standby in any region, to carry heartbeats if the regions split.
    pub(super) fn needs_near_router(&self, slot: SessionSlot) -> bool {
        slot == SessionSlot::Gateway
            || self.role == Role::Client
            || !self.peer_id.0[0].is_multiple_of(8)
    }

    /// Does nothing unless `connection` is a timing connection. A winner of the race becomes an attempt.
    pub(super) fn record_challenge(&mut self, now: Timestamp, connection: ConnectionId) {
        let Proximity { is_racing, timing_connections, close_at, .. } = &mut self.proximity;
        let Some(index) =
            timing_connections.iter().position(|timing| timing.connection == connection)
        else {
            return;
        };
        let greeted_count = self.attempts.iter().filter(|attempt| attempt.hello.is_some()).count();
        let session_count = self.sessions.iter().filter(|session| !session.is_overdue).count();
        if !*is_racing {
            self.candidates.mark_near(&timing_connections[index].url);
            *close_at = (*close_at).min(Some(now + CHALLENGE_RTT_COUNT * MAX_GATEWAY_RTT_EXCESS));
        } else if session_count + greeted_count < SESSION_COUNT {
            self.attempts.push(timing_connections.remove(index));
            if session_count + greeted_count + 1 == SESSION_COUNT {
                *close_at = Some(now);
            }
        }
    }

    pub(super) fn update_proximity(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.proximity.close_at.take_if(|close_at| *close_at <= now).is_some() {
            for Attempt { connection, .. } in self.proximity.timing_connections.drain(..) {
                outbox.push(Output::Close { connection });
            }
        }
        if self.get_failover_race_time().is_some_and(|race_at| race_at <= now) {
            self.start_failover_race(now, outbox);
        }
        self.update_gateway_return(now, outbox);
        let is_settled = self.are_all_healthy()
            && self.proximity.close_at.is_none()
            && self.proximity.settled_at <= now;
        match self.proximity.stage {
            Stage::New if self.role == Role::Client => {
                self.proximity.stage = Stage::RaceAt(now + NEAR_CHALLENGE_DELAY);
            }
            Stage::New => self.proximity.stage = Stage::Unsurveyed,
            Stage::RaceAt(race_at) if race_at <= now => self.start_race(now, outbox),
            Stage::Unsurveyed if is_settled && self.sessions[0].rtt > NEAR_RTT => {
                self.start_survey(now, outbox)
            }
            Stage::Unsurveyed | Stage::Surveyed
                if is_settled && self.attempts.is_empty() && self.retired.is_none() =>
            {
                self.move_distant_session(now, outbox);
            }
            _ => {}
        }
    }

    /// Needs no connection if a STUN probe has found the nearest router.
    fn start_survey(&mut self, now: Timestamp, outbox: &mut Outbox) {
        (self.proximity.stage, self.proximity.is_racing) = (Stage::Surveyed, false);
        if let Some(nearest_url) = &self.proximity.nearest_url {
            let is_gateway_near = self.get_distance(nearest_url) <= MAX_STANDBY_DISTANCE;
            self.candidates.mark_near(if is_gateway_near {
                &self.sessions[0].url
            } else {
                nearest_url
            });
            return;
        }
        let live = self.candidates.iter().filter(|candidate| candidate.is_live);
        let urls = live.map(|candidate| candidate.url.clone()).collect();
        self.open_timing_connections(now, urls, SURVEY_TIMEOUT, outbox);
    }

    /// Closes the unanswered attempts that a healthy gateway's view shows to be poor standbys.
    pub(super) fn cancel_distant_attempts(&mut self, outbox: &mut Outbox) {
        if !matches!(&self.sessions[..], [only] if only.is_healthy())
            || self.last_error.is_some()
            || !self.needs_near_router(SessionSlot::Standby)
        {
            return;
        }
        for attempt in std::mem::take(&mut self.attempts) {
            let is_nearest = self.proximity.nearest_url.as_ref() == Some(&attempt.url);
            if attempt.hello.is_none() && !is_nearest && self.has_better_standby(&attempt.url) {
                outbox.push(Output::Close { connection: attempt.connection });
            } else {
                self.attempts.push(attempt);
            }
        }
    }

    fn start_race(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.proximity.stage = Stage::Unsurveyed;
        let is_unanswered = self.sessions.is_empty() && self.get_first_greeted().is_none();
        if is_unanswered && self.last_error.is_none() && self.proximity.nearest_url.is_none() {
            let mut urls: Vec<_> =
                self.list_unused_candidates().map(|candidate| candidate.url.clone()).collect();
            urls.shuffle(&mut self.rng);
            urls.truncate(RACED_ROUTER_COUNT);
            self.proximity.is_racing = true;
            self.proximity.raced_urls.clone_from(&urls);
            self.open_timing_connections(now, urls, RACE_TIMEOUT, outbox);
        }
    }

    /// Returns when a peer without a working router races the untried ones, because its attempts
    /// have had no challenge. A new peer first starts all of its attempts. The delay grows with the routers' load, like that of an overdue ping.
    pub(super) fn get_failover_race_time(&self) -> Option<Timestamp> {
        let is_unanswered = self.attempts.first()?.phase == Phase::Burst
            && self.attempts.iter().all(|attempt| attempt.hello.is_none())
            && self.sessions.iter().all(|session| session.is_overdue);
        let is_early = self.cluster_urls.is_empty() && self.attempts.len() < MAX_ATTEMPT_COUNT;
        if !is_unanswered || is_early || self.proximity.close_at.is_some() {
            return None;
        }
        let rtt = self.sessions.iter().map(|session| session.rtt).fold(NEAR_RTT, Duration::max);
        let delay = CHALLENGE_RTT_COUNT * rtt + self.ping_policy.get_overdue_margin();
        Some((self.attempts.last()?.started_at + delay).max(self.proximity.next_failover_race_at))
    }

    fn start_failover_race(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.proximity.is_racing = true;
        self.proximity.next_failover_race_at = now + MIN_FAILOVER_RACE_INTERVAL;
        let ready = self.list_unused_candidates().filter(|candidate| candidate.retry_at <= now);
        let mut urls = Vec::from_iter(ready.map(|candidate| candidate.url.clone()));
        if self.cluster_urls.is_empty() {
            urls.retain(|url| !self.proximity.raced_urls.contains(url));
        }
        self.open_timing_connections(now, urls, RACE_TIMEOUT, outbox);
    }

    fn open_timing_connections(
        &mut self,
        now: Timestamp,
        urls: Vec<String>,
        timeout: Duration,
        outbox: &mut Outbox,
    ) {
        self.proximity.close_at = Some(now + timeout);
        for url in urls {
            let connection = outbox.allocate_connection();
            outbox.push(Output::Connect { connection, url: url.clone(), early_open: None });
            let timing = Attempt {
                connection,
                url,
                started_at: now,
                phase: Phase::Burst,
                slot: None,
                hello: None,
            };
            self.proximity.timing_connections.push(timing);
        }
    }

    fn move_distant_session(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let is_distant =
            |session: &Session| session.rtt > NEAR_RTT && self.candidates.is_distant(&session.url);
        let [gateway, standby] = [&self.sessions[0], &self.sessions[1]];
        // A new viewer's round trips include the routers' queues, and its lanes would change with its gateway.
        let is_measured = self.role == Role::Tab || self.last_error.is_some();
        let distance = self.get_distance(&standby.url);
        let is_standby_nearer =
            is_measured && distance > MAX_SITE_RTT && standby.rtt + distance / 2 < gateway.rtt;
        if is_standby_nearer || (is_distant(gateway) && !self.candidates.is_distant(&standby.url)) {
            self.sessions.swap(0, 1);
        }
        let unused = self.list_unused_candidates();
        let (slot, urls) = if self.sessions[0].rtt > NEAR_RTT
            && self.candidates.is_distant(&self.sessions[0].url)
        {
            let near = unused.filter(|candidate| candidate.is_near);
            (SessionSlot::Gateway, Vec::from_iter(near.map(|candidate| candidate.url.clone())))
        } else if self.has_better_standby(&self.sessions[1].url) {
            let mut urls = Vec::from_iter(unused.map(|candidate| candidate.url.clone()));
            self.retain_best_routers(&mut urls);
            (SessionSlot::Standby, urls)
        } else {
            return;
        };
        if self.needs_near_router(slot)
            && let Some(url) = urls.choose(&mut self.rng)
        {
            let interval =
                (2 * self.proximity.move_interval).clamp(MIN_MOVE_INTERVAL, MAX_MOVE_INTERVAL);
            (self.proximity.move_interval, self.proximity.settled_at) = (interval, now + interval);
            self.reset_backoff(now);
            self.open_connection(now, url.clone(), Some(slot), outbox);
        }
    }
}
