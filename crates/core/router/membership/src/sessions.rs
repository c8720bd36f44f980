//! Sessions of tabs and clients: authentication, rate limits and pings.

use std::{net::IpAddr, time::Duration};

use blindcast_format::Signed;
use blindcast_protocol::{
    ConnectionId, Message, Timestamp,
    locate::LocateMessage,
    nat::NatProfile,
    session::{Hello, Role, SessionMessage},
    transfer::TransferMessage,
};
use blindcast_transfer::TokenBucket;
use bytes::Bytes;

use crate::{
    quotas::LOCATES_PER_S,
    redirects::RedirectBackoff,
    router_table::BASE_ROUTER_TIMEOUT,
    state::{Connection, Network, NetworkEvent, Sender, Session},
};

/// Sessions of tabs and clients, standby sessions included.
pub(crate) const MAX_SESSION_COUNT: usize = 100_000;

/// Sustained rate of messages from one client; tabs may send more. Block data is not counted.
const MAX_REQUESTS_PER_S: u32 = 2000;

/// Seconds of its sustained rate that a session may send at once.
const BURST_DURATION_S: f64 = 4.0;

/// Multiple of the client request rate that a tab may send, since it signals for many viewers.
const TAB_RATE_FACTOR: u32 = 4;

/// Sessions that are told of a changed view in one tick: about 6 Mbit/s with 12 routers.
pub(crate) const VIEW_COUNT_PER_TICK: usize = 700;

/// Idle time after which a gateway pings a tab, per 1,000 sessions, rounded up. A tab notices that
/// both of its routers are silent only after this interval, but pings are a third of the control
/// messages.
const TAB_PING_INTERVAL_STEP: Duration = Duration::from_millis(250);

/// Limit of that idle time.
const MAX_TAB_PING_INTERVAL: Duration = Duration::from_millis(1500);

/// Silence of all tabs, beyond their ping interval, after which a router without a majority serves
/// no viewer. It covers the tabs' failover, and ends before a leader skips a small router.
const ISOLATION_MARGIN: Duration = Duration::from_secs(1);

/// Idle time after which any other session is pinged, to release those of vanished peers.
const PING_INTERVAL: Duration = Duration::from_secs(60);

/// Time after a ping at which a tab counts as silent. It allows three TCP retransmissions.
const PONG_TIMEOUT: Duration = Duration::from_secs(2);

/// Time after a ping at which a session is closed.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);

/// Fills two TCP segments on any Internet path.
static REPLY_PADDING: [u8; 2920] = [0; _];

impl Network {
    /// Turns fast silence detection on or off. Turning it on sends a ping, which measures the RTT.
    pub fn set_monitored(&mut self, now: Timestamp, connection: ConnectionId, is_monitored: bool) {
        let Some(Connection::Session(session)) = self.connections.get_mut(&connection) else {
            return;
        };
        session.is_monitored = is_monitored;
        if is_monitored {
            // The tab has just registered, which may have been a move.
            session.redirects = RedirectBackoff::new(now);
            self.send_ping(now, connection);
            self.schedule_check(connection, now + TAB_PING_INTERVAL_STEP);
        }
    }

    /// Returns the round trip of a session, which need not have been pinged.
    pub fn get_session_rtt(&self, connection: ConnectionId) -> Duration {
        self.get_session(connection)
            .map_or(Duration::ZERO, |session| session.rtt.unwrap_or(session.handshake_rtt))
    }

    pub fn get_nat(&self, connection: ConnectionId) -> NatProfile {
        self.get_session(connection).map(|session| session.nat).unwrap_or_default()
    }

    /// Call it before a short reply that blocks will follow. Linux's BBR takes no RTT sample from a
    /// short packet, so after 10 idle seconds it would hold the blocks to four packets per round trip
    /// (journal/router-sockets.md).
    pub fn pad_reply(&mut self, connection: ConnectionId) {
        self.send_control(connection, SessionMessage::Padding(Bytes::from_static(&REPLY_PADDING)));
    }

    pub(crate) fn open_session(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        nonce: [u8; 16],
        remote_ip: IpAddr,
        handshake_rtt: Duration,
        hello: &Signed<Hello>,
    ) {
        if self.peer_connections.len() >= MAX_SESSION_COUNT {
            return self.refuse_connection(
                connection,
                &format!("the router is at its limit of {MAX_SESSION_COUNT} sessions"),
            );
        }
        let role = match hello.verify() {
            Ok(hello) if hello.router == self.config.id && hello.nonce == nonce => hello.role,
            _ => {
                return self.refuse_connection(
                    connection,
                    "the hello message does not sign the challenge",
                );
            }
        };
        let freshness = self.routers.get_catalog_freshness();
        if let Some(reason) = freshness.describe_refusal()
            && !(role == Role::Tab && freshness.accepts_tabs())
        {
            return self.refuse_connection(connection, reason);
        }
        let peer = hello.get_signer().to_peer_id();
        if let Some(previous) = self.get_peer_connection(peer) {
            self.refuse_connection(previous, "a newer session has the same identity");
        }
        let session = Session {
            peer,
            role,
            remote_ip,
            rtt: None,
            handshake_rtt,
            nat: NatProfile::default(),
            is_monitored: false,
            ping_interval: PING_INTERVAL,
            is_silent: false,
            last_received: now,
            delivered_at: Timestamp::default(),
            last_ping: now,
            suspended_before_ping: self.suspensions.get_suspended_duration(),
            is_pong_pending: false,
            next_check: now,
            requests: TokenBucket::default(),
            redirects: RedirectBackoff::new(now),
        };
        self.connections.insert(connection, Connection::Session(session));
        self.peer_connections.insert(peer, connection);
        self.schedule_check(connection, now + PING_INTERVAL);
        self.send_control(connection, SessionMessage::Welcome(self.routers.create_view()));
        self.send_clocks(now, connection);
        if role == Role::Tab {
            self.checkpoints.tab_connections.insert(connection);
            self.send_checkpoint(connection);
        }
        // Peers allow a large router the same extra time as its fellow routers do.
        let margin = self
            .routers
            .get_router_timeout(self.peer_connections.len())
            .saturating_sub(BASE_ROUTER_TIMEOUT);
        if !margin.is_zero() {
            self.send_control(connection, SessionMessage::ReplyMargin(margin));
        }
    }

    pub(crate) fn handle_session_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        message: Message,
    ) -> Option<(ConnectionId, Sender, Message)> {
        let Some(Connection::Session(session)) = self.connections.get_mut(&connection) else {
            return None;
        };
        let (peer, sender) = (session.peer, Sender::Peer(session.peer));
        session.last_received = now;
        session.is_pong_pending = false;
        if session.role == Role::Tab {
            self.last_contact = now;
        }
        if matches!(message, Message::Transfer(TransferMessage::Data { .. })) {
            session.delivered_at = now;
        } else {
            let factor = if session.role == Role::Tab { TAB_RATE_FACTOR } else { 1 };
            let rate = f64::from(MAX_REQUESTS_PER_S * factor);
            if !session.requests.try_spend(now, 1.0, rate, rate * BURST_DURATION_S) {
                self.refuse_connection(
                    connection,
                    &format!("more than {rate} requests per second"),
                );
                return None;
            }
        }
        if let Message::Session(SessionMessage::Pong { sequence }) = message
            && sequence == session.last_ping.0 as u32
        {
            // Queues inflate samples, so the estimate falls at once and rises slowly.
            let sample = now - session.last_ping;
            session.rtt = Some(session.rtt.map_or(sample, |rtt| sample.min(rtt + rtt / 32)));
        }
        if let Message::Session(SessionMessage::Nat(nat)) = message {
            session.nat = nat;
        }
        // A page connects before it has loaded the module that signs its hello, so its handshake overstates the
        // round trip. It has sent no ticket with its upgrade either, and its pong precedes its first seek.
        let needs_rtt = session.rtt.is_none()
            && matches!(message, Message::Locate(LocateMessage::Open { needs_header: true, .. }));
        if std::mem::take(&mut session.is_silent) {
            self.events.push_back(NetworkEvent::SilenceChanged { connection, is_silent: false });
            self.schedule_check(connection, now + TAB_PING_INTERVAL_STEP);
        }
        if needs_rtt {
            self.send_ping(now, connection);
        }
        match message {
            Message::Session(SessionMessage::Ping { sequence }) => {
                self.send_control(connection, SessionMessage::Pong { sequence });
            }
            Message::Session(SessionMessage::Pong { .. } | SessionMessage::Nat(_)) => {}
            Message::Session(SessionMessage::Failover) => {
                self.events.push_back(NetworkEvent::FailoverAnnounced { connection, peer });
            }
            Message::Session(SessionMessage::Relay { heartbeat, .. }) => {
                self.handle_relayed_heartbeat(now, connection, &heartbeat);
            }
            // A peer chooses its role, so a client may have opened a tab's session.
            Message::Locate(LocateMessage::Open { .. }) | Message::Owner(_)
                if let Some(reason) = self.routers.get_catalog_freshness().describe_refusal() =>
            {
                self.refuse_connection(connection, reason);
            }
            Message::Locate(_) if !self.admit_locate(now, connection) => {
                let reason = format!(
                    "more than {} locate requests per second from this address",
                    LOCATES_PER_S
                );
                self.refuse_connection(connection, &reason);
            }
            message => return Some((connection, sender, message)),
        }
        None
    }

    /// Returns whether a withdrawal of access may have been confirmed without this router: a tab has
    /// shown one, or neither most routers nor any tab could have.
    pub fn may_lack_denials(&self, now: Timestamp) -> bool {
        self.routers.lacks_checkpoint()
            || (now - self.last_contact > self.get_tab_ping_interval() + ISOLATION_MARGIN
                && !self.routers.has_majority())
    }

    /// Without a majority, pings a tab in time even if this router is only the standby of all.
    pub(crate) fn check_contact(&mut self, now: Timestamp) {
        if self.routers.has_majority() {
            self.last_contact = now;
        } else if now - self.last_contact > self.get_tab_ping_interval() + ISOLATION_MARGIN / 4 {
            let is_idle = |connection: &ConnectionId| {
                self.get_session(*connection).is_some_and(|session| !session.is_pong_pending)
            };
            let idle = self.checkpoints.tab_connections.iter().copied().find(is_idle);
            idle.into_iter().for_each(|connection| self.send_ping(now, connection));
        }
    }

    fn get_tab_ping_interval(&self) -> Duration {
        let step_count = self.peer_connections.len().div_ceil(1000) as u32;
        (TAB_PING_INTERVAL_STEP * step_count).min(MAX_TAB_PING_INTERVAL)
    }

    pub(crate) fn check_session(&mut self, now: Timestamp, connection: ConnectionId) {
        let monitored_interval = self.get_tab_ping_interval();
        let Some(Connection::Session(session)) = self.connections.get_mut(&connection) else {
            return;
        };
        if now < session.next_check {
            return;
        }
        let interval = if session.is_monitored { monitored_interval } else { PING_INTERVAL };
        if std::mem::replace(&mut session.ping_interval, interval) != interval {
            self.outbox.send_control(connection, SessionMessage::PingInterval(interval));
        }
        // Pongs that arrived while this process did not run, or was overloaded, are still unread.
        let wait_start = session.last_ping
            + (self.suspensions.get_suspended_duration() - session.suspended_before_ping);
        let next_check = if !session.is_pong_pending {
            let due = session.last_received + interval;
            if now < due {
                due
            } else {
                self.send_ping(now, connection);
                now + interval.min(PONG_TIMEOUT)
            }
        } else if now - wait_start < PONG_TIMEOUT {
            (wait_start + PONG_TIMEOUT).min(now + interval)
        } else if now - wait_start < CLOSE_TIMEOUT {
            if session.is_monitored && !std::mem::replace(&mut session.is_silent, true) {
                self.events.push_back(NetworkEvent::SilenceChanged { connection, is_silent: true });
            }
            wait_start + CLOSE_TIMEOUT
        } else {
            return self.close_connection(connection);
        };
        self.schedule_check(connection, next_check);
    }

    /// Replaces a broadcast in progress, so that a session receives only the latest view.
    pub(crate) fn broadcast_view(&mut self) {
        self.outdated_connections = self.peer_connections.values().copied().collect();
        self.send_views();
    }

    /// Small clusters are told at once. In a large one, the views are paced so that they do not
    /// delay the heartbeats, which would change the view again.
    pub(crate) fn send_views(&mut self) {
        if self.outdated_connections.is_empty() {
            return self.is_router_list_outdated = false;
        }
        let view = self.routers.create_view();
        let message = match self.is_router_list_outdated {
            true => SessionMessage::Welcome(view),
            false => SessionMessage::ViewUpdate((&view).into()),
        };
        let is_small = self.peer_connections.len() <= VIEW_COUNT_PER_TICK;
        while (is_small || self.remaining_view_count > 0)
            && let Some(connection) = self.outdated_connections.pop()
        {
            self.remaining_view_count = self.remaining_view_count.saturating_sub(1);
            self.send_control(connection, message.clone());
        }
    }

    fn send_ping(&mut self, now: Timestamp, connection: ConnectionId) {
        if let Some(Connection::Session(session)) = self.connections.get_mut(&connection) {
            (session.last_ping, session.is_pong_pending) = (now, true);
            session.suspended_before_ping = self.suspensions.get_suspended_duration();
            self.send_control(connection, SessionMessage::Ping { sequence: now.0 as u32 });
        }
    }

    fn schedule_check(&mut self, connection: ConnectionId, time: Timestamp) {
        if let Some(Connection::Session(session)) = self.connections.get_mut(&connection) {
            session.next_check = time;
            self.checks.push(time, connection);
        }
    }
}
