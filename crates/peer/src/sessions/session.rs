//! One session with a router, and the pings that check its liveness.

use std::time::Duration;

use blindcast_protocol::{LinkId, Outbox, RouterId, Timestamp, session::SessionMessage};

use super::SESSION_COUNT;

/// Silence after which the gateway, and the standby, is pinged.
const PING_INTERVALS: [Duration; SESSION_COUNT] = [Duration::from_secs(5), Duration::from_secs(30)];

/// Added to a router's own ping interval, for its timer's granularity.
const PING_INTERVAL_MARGIN: Duration = Duration::from_millis(150);

/// A ping is overdue after two round trips and this margin. If every session's ping is overdue,
/// other routers are tried at once, and the first that answers replaces the sessions.
const PING_OVERDUE_MARGIN: Duration = Duration::from_millis(100);
const PING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) link: LinkId,
    pub(crate) router: RouterId,
    pub(crate) rtt: Duration,
    pub(super) url: String,
    received_at: Timestamp,
    /// The router's promise from `SessionMessage::PingInterval`.
    pub(super) router_ping_interval: Option<Duration>,
    /// Send time of the unanswered ping.
    pinged_at: Option<Timestamp>,
    pub(super) is_overdue: bool,
    /// When a degraded session is next considered for replacement.
    pub(super) degraded_check_at: Option<Timestamp>,
}

impl Session {
    pub(super) fn new(
        now: Timestamp,
        link: LinkId,
        router: RouterId,
        url: String,
        rtt: Duration,
    ) -> Self {
        Self {
            link,
            router,
            rtt,
            url,
            received_at: now,
            router_ping_interval: None,
            pinged_at: None,
            is_overdue: false,
            degraded_check_at: None,
        }
    }

    pub(super) fn is_pinged(&self) -> bool {
        self.pinged_at.is_some()
    }

    pub(super) fn record_traffic(&mut self, now: Timestamp) {
        (self.received_at, self.is_overdue) = (now, false);
    }

    pub(super) fn handle_pong(&mut self, now: Timestamp) {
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
        outbox: &mut Outbox,
    ) -> bool {
        if self.get_ping_timeout(index) <= now {
            match self.pinged_at {
                None => self.send_ping(now, outbox),
                // Any message that arrived after the ping shows that the router is running.
                Some(pinged_at) if self.received_at > pinged_at => self.pinged_at = None,
                Some(_) if self.is_overdue => return false,
                Some(_) => self.is_overdue = true,
            }
        }
        true
    }

    pub(super) fn send_ping(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.pinged_at.is_none() {
            self.pinged_at = Some(now);
            outbox.send_control(self.link, SessionMessage::Ping { sequence: 0 });
        }
    }

    /// A router's ping interval grows with its load, and so does the delay of its replies.
    fn get_overdue_margin(&self) -> Duration {
        PING_OVERDUE_MARGIN.max(
            self.router_ping_interval
                .unwrap_or_default()
                .saturating_sub(Duration::from_millis(500)),
        )
    }

    /// Returns when the next ping is due, overdue or failed. `index` is 0 for the gateway.
    pub(super) fn get_ping_timeout(&self, index: usize) -> Timestamp {
        match (self.pinged_at, self.router_ping_interval.filter(|_| index == 0)) {
            (Some(pinged_at), _) if self.is_overdue => pinged_at + PING_TIMEOUT + 2 * self.rtt,
            (Some(pinged_at), _) => pinged_at + self.get_overdue_margin() + 2 * self.rtt,
            (None, Some(interval)) => self.received_at + interval + PING_INTERVAL_MARGIN + self.rtt,
            (None, None) => self.received_at + PING_INTERVALS[index],
        }
    }
}
