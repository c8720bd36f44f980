//! A peer's sessions with its gateway router and its standby router.
//!
//! A session ends when its link closes, when its router does not answer a ping, or when the other
//! router reports that router as dead. The standby then becomes the gateway without a round trip.

use std::time::Duration;

use blindcast_format::{ClusterId, PeerId, SigningKey};
use blindcast_protocol::{
    LinkId, Outbox, Output, PeerAddress, RouterId, Timestamp,
    session::{ClusterView, Hello, Role, SessionMessage},
};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

const SESSION_COUNT: usize = 2;

/// Covers TCP, TLS, the WebSocket upgrade and authentication on a slow link.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// While no session exists, a further router is tried after this delay, and later ones after twice
/// as long. The head start of the first, random choice balances the routers.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(100);

/// Silence after which the gateway, and the standby, is pinged.
const PING_INTERVALS: [Duration; SESSION_COUNT] = [Duration::from_secs(5), Duration::from_secs(30)];

/// Added to a router's own ping interval, for its timer's granularity.
const PING_INTERVAL_MARGIN: Duration = Duration::from_millis(150);

/// A ping is overdue after two round trips and this margin. If every session's ping is overdue,
/// other routers are tried at once, and the first that answers replaces the sessions.
const PING_OVERDUE_MARGIN: Duration = Duration::from_millis(100);
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// A degraded standby is replaced after this time if another router is known.
const DEGRADED_TIMEOUT: Duration = Duration::from_secs(2);

/// Routers that are slow and not dead would be overloaded if every peer tried all of them.
const MAX_ATTEMPT_COUNT: usize = 5;

/// Delay between the attempts of a new peer after its second. The viewers of a premiere arrive
/// together, so slow answers are normal.
const FIRST_CONNECT_DELAY: Duration = Duration::from_millis(1500);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Candidate {
    url: String,
    is_live: bool,
    retry_at: Timestamp,
    failure_count: u32,
}

#[derive(Debug)]
struct Attempt {
    link: LinkId,
    url: String,
    started_at: Timestamp,
    /// The router's ID and the time of the hello.
    hello: Option<(RouterId, Timestamp)>,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) link: LinkId,
    pub(crate) router: RouterId,
    pub(crate) rtt: Duration,
    url: String,
    received_at: Timestamp,
    /// The router's promise from `SessionMessage::PingInterval`.
    router_ping_interval: Option<Duration>,
    /// Send time of the unanswered ping.
    pinged_at: Option<Timestamp>,
    is_overdue: bool,
    /// When a degraded session is next considered for replacement.
    degraded_check_at: Option<Timestamp>,
}

#[derive(Debug)]
pub(crate) struct Sessions {
    identity: SigningKey,
    peer_id: PeerId,
    role: Role,
    rng: StdRng,
    candidates: Vec<Candidate>,
    attempts: Vec<Attempt>,
    /// The gateway first.
    sessions: Vec<Session>,
    /// When another attempt may become possible.
    connect_at: Option<Timestamp>,
    closed_links: Vec<LinkId>,
    stun_addresses: Vec<String>,
    pub(crate) cluster_id: Option<ClusterId>,
    pub(crate) last_error: Option<String>,
}

impl Sessions {
    pub(crate) fn new(
        router_urls: Vec<String>,
        identity: SigningKey,
        role: Role,
        rng: StdRng,
    ) -> Self {
        let mut sessions = Self {
            peer_id: identity.get_public_key().to_peer_id(),
            identity,
            role,
            rng,
            candidates: Vec::new(),
            attempts: Vec::new(),
            sessions: Vec::new(),
            connect_at: None,
            closed_links: Vec::new(),
            stun_addresses: Vec::new(),
            cluster_id: None,
            last_error: None,
        };
        router_urls.into_iter().for_each(|url| sessions.update_candidate(url, true));
        sessions
    }

    pub(crate) fn get_peer_id(&self) -> PeerId {
        self.peer_id
    }

    pub(crate) fn list(&self) -> &[Session] {
        &self.sessions
    }

    pub(crate) fn get_address(&self) -> Option<PeerAddress> {
        let gateway = self.sessions.first()?.router;
        Some(PeerAddress {
            id: self.peer_id,
            gateway,
            standby: self.sessions.get(1).map(|session| session.router),
        })
    }

    /// Returns the sessions in order of preference for reaching `peer`: those with a router that
    /// `peer` uses too come first, because they need no second router.
    pub(crate) fn rank_for(&self, peer: &PeerAddress) -> impl Iterator<Item = &Session> {
        let is_reversed = matches!(&self.sessions[..], [gateway, standby]
            if !peer.uses_router(gateway.router) && peer.uses_router(standby.router));
        let (head, tail) = self.sessions.split_at(usize::from(is_reversed));
        tail.iter().chain(head)
    }

    /// Records traffic on `link`. Returns its router if it belongs to a session.
    pub(crate) fn record_traffic(&mut self, now: Timestamp, link: LinkId) -> Option<RouterId> {
        let session = self.sessions.iter_mut().find(|session| session.link == link)?;
        (session.received_at, session.is_overdue) = (now, false);
        Some(session.router)
    }

    /// Pings both routers, because they may have failed together.
    pub(crate) fn check_routers(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.sessions.iter_mut().for_each(|session| session.send_ping(now, outbox));
    }

    /// Returns the router's reason if `message` refuses the session.
    pub(crate) fn handle_message(
        &mut self,
        now: Timestamp,
        link: LinkId,
        message: SessionMessage,
        outbox: &mut Outbox,
    ) -> Option<String> {
        match message {
            SessionMessage::Challenge { cluster, router, nonce } => {
                let attempt = self.attempts.iter_mut().find(|attempt| attempt.link == link)?;
                attempt.hello = Some((router, now));
                self.cluster_id = Some(cluster);
                let hello = self.identity.sign(Hello { router, nonce, role: self.role });
                outbox.send_control(link, SessionMessage::Hello(Box::new(hello)));
            }
            SessionMessage::Welcome(view) => self.handle_welcome(now, link, view, outbox),
            SessionMessage::Refuse { reason } => {
                let is_own_link = self.close(now, link, &reason, outbox);
                self.connect(now, outbox);
                return is_own_link.then_some(reason);
            }
            SessionMessage::Ping { sequence } => {
                outbox.send_control(link, SessionMessage::Pong { sequence })
            }
            SessionMessage::Pong { .. } => {
                let session = self.sessions.iter_mut().find(|session| session.link == link)?;
                let sent_at = session.pinged_at.take()?;
                // The lowest recent sample excludes queueing delay; the factor forgets old routes.
                session.rtt = (now - sent_at).min(session.rtt.mul_f64(1.25));
            }
            SessionMessage::PingInterval(interval) => {
                let session = self.sessions.iter_mut().find(|session| session.link == link)?;
                session.router_ping_interval = Some(interval);
            }
            SessionMessage::Hello(_) => {}
        }
        None
    }

    fn handle_welcome(
        &mut self,
        now: Timestamp,
        link: LinkId,
        view: ClusterView,
        outbox: &mut Outbox,
    ) {
        if let Some(index) = self.attempts.iter().position(|attempt| attempt.link == link)
            && let Some((router, hello_at)) = self.attempts[index].hello
        {
            let Attempt { url, .. } = self.attempts.remove(index);
            // A router that sends but does not receive is never silent, yet answers no ping.
            let is_full = self.sessions.len() == SESSION_COUNT;
            while let Some(overdue) = self
                .sessions
                .iter()
                .find(|session| session.is_overdue || (is_full && session.pinged_at.is_some()))
            {
                self.close(now, overdue.link, "ping timed out", outbox);
            }
            if self.sessions.len() == SESSION_COUNT
                || self.sessions.iter().any(|session| session.router == router)
            {
                // Two URLs may name one router.
                self.delay_candidate(now, &url);
                outbox.push(Output::Close { link });
                return self.connect(now, outbox);
            }
            // The router's own URL identifies it in later views.
            let advertised = view.routers.iter().find(|info| info.id == router);
            self.candidates.iter_mut().filter(|candidate| candidate.url == url).for_each(
                |candidate| {
                    (candidate.failure_count, candidate.is_live) = (0, false);
                },
            );
            let url = advertised.map_or(url, |info| info.url.clone());
            let rtt = now - hello_at;
            self.sessions.push(Session {
                link,
                router,
                rtt,
                url,
                received_at: now,
                router_ping_interval: None,
                pinged_at: None,
                is_overdue: false,
                degraded_check_at: None,
            });
        }
        let Some(session) = self.sessions.iter_mut().find(|session| session.link == link) else {
            return;
        };
        session.degraded_check_at =
            view.is_degraded.then(|| session.degraded_check_at.unwrap_or(now + DEGRADED_TIMEOUT));
        for info in &view.routers {
            let is_live = info.is_live || view.is_degraded;
            self.update_candidate(info.url.clone(), is_live);
            let other = self
                .sessions
                .iter()
                .find(|session| session.router == info.id && session.link != link);
            if let Some(other_link) = other.filter(|_| !is_live).map(|session| session.link) {
                self.close(now, other_link, "another router reports it as dead", outbox);
            }
        }
        self.sessions.sort_by_key(|session| session.degraded_check_at.is_some());
        self.update_stun_servers(&view, outbox);
        self.connect(now, outbox);
    }

    fn update_stun_servers(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        let find_address = |session: &Session| {
            view.routers.iter().find(|info| info.id == session.router)?.stun_address.clone()
        };
        let addresses: Vec<String> =
            self.sessions.iter().take(1).filter_map(find_address).collect();
        if addresses != self.stun_addresses {
            self.stun_addresses.clone_from(&addresses);
            outbox.push(Output::SetStunServers { addresses });
        }
    }

    fn update_candidate(&mut self, url: String, is_live: bool) {
        match self.candidates.iter_mut().find(|candidate| candidate.url == url) {
            Some(candidate) => candidate.is_live = is_live,
            None => self.candidates.push(Candidate {
                url,
                is_live,
                retry_at: Timestamp::default(),
                failure_count: 0,
            }),
        }
    }

    fn delay_candidate(&mut self, now: Timestamp, url: &str) {
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.url == url) {
            let delay =
                (MIN_RETRY_DELAY * (1 << candidate.failure_count.min(8))).min(MAX_RETRY_DELAY);
            candidate.retry_at = now + delay.mul_f64(self.rng.random_range(0.5..1.0));
            candidate.failure_count += 1;
        }
    }

    /// Ends the session or attempt on `link`. Returns false if there is none.
    fn close(&mut self, now: Timestamp, link: LinkId, reason: &str, outbox: &mut Outbox) -> bool {
        let session_url = self
            .sessions
            .extract_if(.., |session| session.link == link)
            .next()
            .map(|session| session.url);
        let attempt_url = self
            .attempts
            .extract_if(.., |attempt| attempt.link == link)
            .next()
            .map(|attempt| attempt.url);
        let Some(url) = session_url.or(attempt_url) else { return false };
        outbox.push(Output::Close { link });
        self.closed_links.push(link);
        self.delay_candidate(now, &url);
        self.last_error = Some(format!("router {url}: {reason}"));
        true
    }

    pub(crate) fn handle_closed(
        &mut self,
        now: Timestamp,
        link: LinkId,
        reason: &str,
        outbox: &mut Outbox,
    ) {
        if self.close(now, link, reason, outbox) {
            self.connect(now, outbox);
        }
    }

    fn is_cut_off(&self) -> bool {
        !self.sessions.is_empty() && self.sessions.iter().all(|session| session.is_overdue)
    }

    fn list_unused_candidates(&self) -> impl Iterator<Item = &Candidate> {
        // With no healthy session, no report of a dead router is trustworthy.
        let is_view_trusted = self
            .sessions
            .iter()
            .any(|session| session.degraded_check_at.is_none() && !session.is_overdue);
        self.candidates.iter().filter(move |candidate| {
            (candidate.is_live || !is_view_trusted)
                && !self.sessions.iter().any(|session| session.url == candidate.url)
                && !self.attempts.iter().any(|attempt| attempt.url == candidate.url)
        })
    }

    /// Starts attempts until there are enough, and sets `connect_at`.
    pub(crate) fn connect(&mut self, now: Timestamp, outbox: &mut Outbox) {
        loop {
            let is_new = self.last_error.is_none() && self.attempts.len() > 1;
            let hedge_delay = if is_new {
                FIRST_CONNECT_DELAY
            } else {
                CONNECT_HEDGE_DELAY * self.attempts.len().min(2) as u32
            };
            let hedge_at = self
                .attempts
                .last()
                .map(|attempt| attempt.started_at + hedge_delay)
                .filter(|_| self.sessions.is_empty());
            self.connect_at = hedge_at.filter(|hedge_at| *hedge_at > now);
            let is_complete = !self.sessions.is_empty()
                && self.sessions.len() + self.attempts.len() >= SESSION_COUNT;
            if (is_complete && !self.is_cut_off())
                || self.connect_at.is_some()
                || self.attempts.len() >= MAX_ATTEMPT_COUNT
            {
                return;
            }
            let ready = self.list_unused_candidates().filter(|candidate| candidate.retry_at <= now);
            let urls: Vec<String> = ready.map(|candidate| candidate.url.clone()).collect();
            let Some(url) = urls.choose(&mut self.rng).cloned() else {
                self.connect_at =
                    self.list_unused_candidates().map(|candidate| candidate.retry_at).min();
                return;
            };
            let link = outbox.allocate_link();
            outbox.push(Output::Connect { link, url: url.clone() });
            self.attempts.push(Attempt { link, url, started_at: now, hello: None });
        }
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.poll_timeout().is_none_or(|timeout| timeout > now) {
            return;
        }
        let expired_attempts =
            self.attempts.iter().filter(|attempt| attempt.started_at + CONNECT_TIMEOUT <= now);
        let mut failures: Vec<_> =
            expired_attempts.map(|attempt| (attempt.link, "connection timed out")).collect();
        let has_alternative = self.list_unused_candidates().next().is_some();
        for (index, session) in self.sessions.iter_mut().enumerate() {
            if session.get_ping_timeout(index) <= now {
                match session.pinged_at {
                    None => session.send_ping(now, outbox),
                    // Any message that arrived after the ping shows that the router is running.
                    Some(pinged_at) if session.received_at > pinged_at => session.pinged_at = None,
                    Some(_) if session.is_overdue => {
                        failures.push((session.link, "ping timed out"))
                    }
                    Some(_) => session.is_overdue = true,
                }
            }
            if session.degraded_check_at.is_some_and(|check_at| check_at <= now) {
                session.degraded_check_at = Some(now + DEGRADED_TIMEOUT);
                if index > 0 && has_alternative {
                    failures.push((session.link, "router is degraded"));
                }
            }
        }
        if self.sessions.iter().any(|session| session.is_overdue) {
            self.check_routers(now, outbox);
        }
        for (link, reason) in failures {
            self.close(now, link, reason, outbox);
        }
        self.connect(now, outbox);
    }

    /// Returns the link of a session that has ended.
    pub(crate) fn poll_closed_link(&mut self) -> Option<LinkId> {
        self.closed_links.pop()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let session_timeouts = self.sessions.iter().enumerate().map(|(index, session)| {
            let ping_timeout = session.get_ping_timeout(index);
            session.degraded_check_at.map_or(ping_timeout, |check_at| check_at.min(ping_timeout))
        });
        let attempt_timeouts =
            self.attempts.iter().map(|attempt| attempt.started_at + CONNECT_TIMEOUT);
        session_timeouts.chain(attempt_timeouts).chain(self.connect_at).min()
    }
}

impl Session {
    fn send_ping(&mut self, now: Timestamp, outbox: &mut Outbox) {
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
    fn get_ping_timeout(&self, index: usize) -> Timestamp {
        match (self.pinged_at, self.router_ping_interval.filter(|_| index == 0)) {
            (Some(pinged_at), _) if self.is_overdue => pinged_at + PING_TIMEOUT + 2 * self.rtt,
            (Some(pinged_at), _) => pinged_at + self.get_overdue_margin() + 2 * self.rtt,
            (None, Some(interval)) => self.received_at + interval + PING_INTERVAL_MARGIN + self.rtt,
            (None, None) => self.received_at + PING_INTERVALS[index],
        }
    }
}
