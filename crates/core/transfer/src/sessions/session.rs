//! One session with a router, and the pings that check its liveness.

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Outbox, RouterId, Timestamp,
    locate::RouterLoad,
    session::{RouterInfo, SessionMessage},
};

use super::sites::Distances;

/// A gateway and a standby.
pub(super) const SESSION_COUNT: usize = 2;

/// Silence after which the gateway, and the standby, is pinged.
const PING_INTERVALS: [Duration; SESSION_COUNT] = [Duration::from_secs(5), Duration::from_secs(30)];

/// Added to a router's own ping interval, for its timer's granularity.
const PING_INTERVAL_MARGIN: Duration = Duration::from_millis(150);

/// A ping is overdue after two round trips and this margin. If every session's ping is overdue,
/// other routers are tried at once, and the first that answers replaces the sessions.
const PING_OVERDUE_MARGIN: Duration = Duration::from_millis(100);

/// Limit of `SessionMessage::ReplyMargin` and of the margin for a queue. It leaves a seek time to replace both routers.
pub(super) const MAX_REPLY_MARGIN: Duration = Duration::from_secs(1);

/// Silence after a ping that ends the session.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// Longest time by which other messages postpone a ping's deadlines. Its pong may be queued behind
/// them, but unlike slices they do not show that the router receives.
const MAX_PONG_QUEUE_DELAY: Duration = Duration::from_secs(3);

/// An overloaded router loses a new session sooner than this.
const STABLE_DURATION: Duration = Duration::from_secs(5);

/// A router whose ping interval is longer than this is busy, and may reply later by the excess.
const IDLE_ROUTER_INTERVAL: Duration = Duration::from_millis(500);

/// Age at which a reported load no longer describes its router.
const LOAD_LIFETIME: Duration = Duration::from_secs(5);

/// The latest interval at which a gateway promised to ping this tab. It applies to all sessions,
/// because a standby that takes over may have failed before it can name its own.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PingPolicy {
    pub(super) router_interval: Option<Duration>,
    /// The latest `SessionMessage::ReplyMargin`.
    pub(super) reply_margin: Duration,
    /// The measured queue of the downlink, which lengthens both round trips that a pong may take.
    pub(super) queue_delay: Duration,
}

impl PingPolicy {
    /// Ignores the long interval of a router that has stopped monitoring this tab, and may be cut off.
    pub(super) fn set_router_interval(&mut self, interval: Duration) {
        if interval < PING_INTERVALS[0] {
            self.router_interval = Some(interval);
        }
    }

    /// Returns whether a gateway that has to be pinged has already missed a ping of its own.
    pub(super) fn is_monitored(self) -> bool {
        self.router_interval.is_some()
    }

    pub(super) fn get_overdue_margin(self) -> Duration {
        let interval = self.router_interval.unwrap_or_default();
        (PING_OVERDUE_MARGIN + 2 * self.queue_delay)
            .max(self.reply_margin)
            .min(MAX_REPLY_MARGIN)
            .max(interval.saturating_sub(IDLE_ROUTER_INTERVAL))
    }
}

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) connection: ConnectionId,
    pub(crate) router: RouterId,
    pub(crate) rtt: Duration,
    pub(crate) url: String,
    pub(super) hello_at: Timestamp,
    started_at: Timestamp,
    received_at: Timestamp,
    /// When the latest slice arrived.
    delivered_at: Timestamp,
    /// Send time of the unanswered ping.
    pinged_at: Option<Timestamp>,
    /// When the latest pong arrived.
    pub(super) ponged_at: Timestamp,
    /// Only a pong or a slice clears it.
    pub(crate) is_overdue: bool,
    /// When a degraded session is next considered for replacement.
    pub(super) degraded_check_at: Option<Timestamp>,
    /// While the router is degraded, the URLs of the routers that it reaches.
    pub(super) partition_urls: Vec<String>,
    /// The load that the router's latest reply reported or, as an overdue pong, showed, and when that arrived.
    pub(super) load: Option<(Timestamp, RouterLoad)>,
    pub(super) distances: Distances,
    /// The routers that this one does not reach.
    pub(crate) dead_routers: Vec<RouterId>,
    /// Of the router's latest view, to which its next `ViewUpdate` applies.
    pub(super) routers: Vec<RouterInfo>,
}

impl Session {
    pub(super) fn new(
        now: Timestamp,
        connection: ConnectionId,
        router: RouterId,
        url: String,
        rtt: Duration,
    ) -> Self {
        Self {
            connection,
            router,
            rtt,
            url,
            hello_at: Timestamp(now.0.saturating_sub(rtt.as_micros() as u64)),
            started_at: now,
            received_at: now,
            delivered_at: now,
            pinged_at: None,
            ponged_at: Timestamp::default(),
            is_overdue: false,
            degraded_check_at: None,
            partition_urls: Vec::new(),
            load: None,
            distances: Distances::default(),
            dead_routers: Vec::new(),
            routers: Vec::new(),
        }
    }

    pub(crate) fn get_load(&self, now: Timestamp) -> Option<RouterLoad> {
        self.load
            .filter(|(received_at, _)| now - *received_at < LOAD_LIFETIME)
            .map(|(_, load)| load)
    }

    pub(super) fn get_request_delay(&self, now: Timestamp) -> Duration {
        self.get_load(now).unwrap_or_default().request_delay
    }

    pub(super) fn is_stable(&self, now: Timestamp) -> bool {
        now - self.started_at >= STABLE_DURATION
    }

    pub(super) fn is_healthy(&self) -> bool {
        self.degraded_check_at.is_none() && !self.is_overdue
    }

    /// Returns whether the router is degraded and reaches no other.
    pub(super) fn is_isolated(&self) -> bool {
        self.partition_urls.len() == 1
    }

    pub(super) fn is_pinged(&self) -> bool {
        self.pinged_at.is_some()
    }

    /// Returns since when the session has owed a pong and delivered no slice.
    fn get_wait_start(&self) -> Option<Timestamp> {
        Some(self.pinged_at?.max(self.delivered_at))
    }

    /// Returns whether a ping has been unanswered for a round trip.
    pub(super) fn is_pong_due(&self, now: Timestamp) -> bool {
        self.get_wait_start().is_some_and(|start| now - start >= self.rtt)
    }

    /// Has no margin for the peer's access link, so it ends a session only after another router has answered.
    pub(super) fn is_pong_late(&self, now: Timestamp, margin: Duration) -> bool {
        self.get_wait_start().is_some_and(|start| now - start > 2 * self.rtt + margin)
    }

    pub(super) fn record_traffic(&mut self, now: Timestamp) {
        self.received_at = now;
    }

    /// A router sends slices only on request, so one that stops receiving soon has none to send.
    pub(super) fn record_slice(&mut self, now: Timestamp) {
        (self.delivered_at, self.is_overdue) = (now, false);
    }

    pub(super) fn handle_pong(&mut self, now: Timestamp) {
        if let Some(start) = self.get_wait_start().filter(|_| self.is_overdue) {
            let request_delay = (now - start).saturating_sub(self.rtt);
            self.load =
                Some((now, RouterLoad { request_delay, ..self.get_load(now).unwrap_or_default() }));
        }
        (self.is_overdue, self.ponged_at) = (false, now);
        if let Some(sent_at) = self.pinged_at.take() {
            // The lowest recent sample excludes queueing delay; the factor forgets old routes.
            self.rtt = (now - sent_at).min(self.rtt.mul_f64(1.25));
        }
    }

    /// Sends a ping that is due. Returns false once a ping has timed out.
    pub(super) fn check_liveness(
        &mut self,
        now: Timestamp,
        index: usize,
        policy: PingPolicy,
        outbox: &mut Outbox,
    ) -> bool {
        if self.get_ping_timeout(index, policy) <= now {
            match self.pinged_at {
                None => self.send_ping(now, outbox),
                Some(_) if self.is_overdue => return false,
                Some(_) => self.is_overdue = true,
            }
        }
        true
    }

    pub(super) fn send_ping(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.pinged_at.is_none() {
            self.pinged_at = Some(now);
            outbox.send_control(self.connection, SessionMessage::Ping { sequence: 0 });
        }
    }

    /// Returns when the next ping is due, overdue or failed. `index` is 0 for the gateway.
    pub(super) fn get_ping_timeout(&self, index: usize, policy: PingPolicy) -> Timestamp {
        // An isolated router may be isolated because it receives nothing.
        let queue_delay = if self.is_isolated() { Duration::ZERO } else { MAX_PONG_QUEUE_DELAY };
        let wait_start =
            self.get_wait_start().map(|time| self.received_at.clamp(time, time + queue_delay));
        // The queue of a busy router may have doubled since its latest reply.
        let wait_start = wait_start.map(|start| start + 2 * self.get_request_delay(start));
        match (wait_start, policy.router_interval.filter(|_| index == 0)) {
            (Some(start), _) if self.is_overdue => start + PING_TIMEOUT + 2 * self.rtt,
            (Some(start), _) => start + policy.get_overdue_margin() + 2 * self.rtt,
            (None, Some(interval)) => self.received_at + interval + PING_INTERVAL_MARGIN + self.rtt,
            (None, None) => self.received_at + PING_INTERVALS[index],
        }
    }
}
