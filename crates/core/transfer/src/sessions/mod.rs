//! A peer's sessions with its gateway router and its standby router.
//!
//! A session ends when its connection closes, when its router does not answer a ping, or when the other
//! router reports that router as dead. The standby then becomes the gateway without a round trip.

mod attempts;
mod backoff;
mod candidates;
mod checkpoint;
mod proximity;
mod redirection;
mod session;
mod sites;
mod state;
#[cfg(test)]
mod tests;

use std::time::Duration;

use blindcast_format::{PeerId, SigningKey};
use blindcast_protocol::{
    ConnectionId, Outbox, Output, PeerAddress, RouterId, Timestamp,
    locate::RouterLoad,
    message::VersionMismatch,
    nat::NatProfile,
    session::{ClusterView, Hello, Role, SessionMessage, SessionSlot},
};
use rand::{rngs::StdRng, seq::IndexedRandom};

use self::{
    attempts::{Attempt, MAX_ATTEMPT_COUNT},
    backoff::Backoff,
    candidates::{Candidate, Candidates},
    session::{MAX_REPLY_MARGIN, PingPolicy, SESSION_COUNT},
    sites::Distances,
    state::Proximity,
};

pub(crate) use self::{session::Session, state::Sessions};
/// Interval between attempts to replace a degraded standby. It stays until another router answers,
/// because it may be the only one that runs.
const DEGRADED_TIMEOUT: Duration = Duration::from_secs(2);

/// A lost standby is replaced within this multiple of `SessionMessage::ReplyMargin`, which grows with a router's
/// sessions.
const STANDBY_SPREAD_FACTOR: u32 = 8;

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
            candidates: Candidates::default(),
            proximity: Proximity::default(),
            ping_policy: PingPolicy::default(),
            attempts: Vec::new(),
            backoff: Backoff::default(),
            sessions: Vec::new(),
            last_distances: Distances::default(),
            delivered_at: Timestamp::default(),
            standby_at: Timestamp::default(),
            retired: None,
            connect_at: None,
            closed_connections: Vec::new(),
            stun_addresses: Vec::new(),
            nat: NatProfile::default(),
            checkpoint: None,
            cluster_id: None,
            cluster_urls: Vec::new(),
            is_url_order_kept: false,
            last_error: None,
            last_refusal: None,
            required_upgrade: None,
        };
        router_urls.into_iter().for_each(|url| sessions.candidates.update(url, None, true));
        sessions
    }

    pub(crate) fn get_peer_id(&self) -> PeerId {
        self.peer_id
    }

    pub(crate) fn get_last_error(&self) -> Option<&str> {
        self.last_refusal.as_deref().or(self.last_error.as_deref())
    }

    pub(crate) fn list(&self) -> &[Session] {
        &self.sessions
    }

    /// Returns the attempt that sent its hello first, unless there is a session.
    pub(crate) fn get_first_greeted(&self) -> Option<(RouterId, ConnectionId)> {
        let attempts = self.attempts.iter().filter(|_| self.sessions.is_empty());
        let greeted = attempts.filter_map(|attempt| Some((attempt.hello?, attempt.connection)));
        greeted
            .min_by_key(|((_, hello_at), _)| *hello_at)
            .map(|((router, _), connection)| (router, connection))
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

    /// Records traffic on `connection`. Returns its router if it belongs to a session.
    pub(crate) fn record_traffic(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
    ) -> Option<RouterId> {
        if let Some(retired) =
            self.retired.as_ref().filter(|retired| retired.connection == connection)
        {
            return Some(retired.router);
        }
        let session = self.sessions.iter_mut().find(|session| session.connection == connection)?;
        session.record_traffic(now);
        Some(session.router)
    }

    /// Returns when the hello of the session on `connection` was sent.
    pub(crate) fn get_hello_time(&self, connection: ConnectionId) -> Option<Timestamp> {
        Some(self.sessions.iter().find(|session| session.connection == connection)?.hello_at)
    }

    /// Records that `connection` has delivered requested blocks.
    pub(crate) fn record_slice(&mut self, now: Timestamp, connection: ConnectionId) {
        self.delivered_at = now;
        let sessions = self.sessions.iter_mut().filter(|session| session.connection == connection);
        sessions.for_each(|session| session.record_slice(now));
        // A viewer that reads through its only router needs a second path now, in case that router is slow.
        let is_only_session = matches!(&self.sessions[..], [only] if only.connection == connection);
        if is_only_session && self.role == Role::Client && now < self.standby_at {
            (self.standby_at, self.connect_at) = (now, Some(now));
        }
    }

    pub(crate) fn record_load(&mut self, now: Timestamp, router: RouterId, load: RouterLoad) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.router == router) {
            session.load = Some((now, load));
        }
    }

    /// Returns the longest time for which a request has lately waited at one of the routers.
    pub(crate) fn get_request_delay(&self, now: Timestamp) -> Duration {
        self.sessions.iter().map(|session| session.get_request_delay(now)).max().unwrap_or_default()
    }

    pub(crate) fn set_nat(&mut self, nat: NatProfile, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.nat, nat) != nat && nat != NatProfile::default() {
            let greeted = self.attempts.iter().filter(|attempt| attempt.hello.is_some());
            let connections = self.sessions.iter().map(|session| session.connection);
            for connection in connections.chain(greeted.map(|attempt| attempt.connection)) {
                outbox.send_control(connection, SessionMessage::Nat(nat));
            }
        }
    }

    /// The measured queue consists of slices, so it has drained by the time since the latest one.
    pub(crate) fn set_queue_delay(&mut self, now: Timestamp, queue_delay: Duration) {
        self.ping_policy.queue_delay = queue_delay.saturating_sub(now - self.delivered_at);
    }

    /// Tries another router at once if the standby is degraded, because the holders that a read
    /// needs may be in another partition.
    pub(crate) fn expedite_replacement(&mut self, now: Timestamp) {
        let time = self.get_hedge_time(false).unwrap_or(now).max(now);
        if let Some(standby) = self.sessions.get_mut(1) {
            standby.degraded_check_at = standby.degraded_check_at.min(Some(time));
        }
    }

    /// Starts one attempt unless two routers answer pings as soon as their load explains. Several start only after
    /// the reply margin, which is about a second at large routers (journal/silent-routers.md).
    pub(crate) fn replace_missing_router(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let is_answering = |session: &&Session| {
            session.is_healthy() && !session.is_pong_late(now, 2 * session.get_request_delay(now))
        };
        let is_missing = self.sessions.iter().filter(is_answering).count() < SESSION_COUNT;
        if is_missing && self.attempts.is_empty() && !self.sessions.is_empty() {
            self.start_attempt(now, outbox);
        }
    }

    pub(crate) fn are_all_isolated(&self) -> bool {
        !self.sessions.is_empty() && self.sessions.iter().all(Session::is_isolated)
    }

    /// Pings both routers, because they may have failed together. Waiting viewers call it repeatedly, so a large or
    /// busy router that has just answered is spared.
    pub(crate) fn check_routers(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let interval =
            self.ping_policy.reply_margin.max(self.get_request_delay(now)).min(MAX_REPLY_MARGIN);
        let unconfirmed =
            self.sessions.iter_mut().filter(|session| now - session.ponged_at >= interval);
        unconfirmed.for_each(|session| session.send_ping(now, outbox));
    }

    /// Returns the router's reason if `message` refuses the session.
    pub(crate) fn handle_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        message: SessionMessage,
        outbox: &mut Outbox,
    ) -> Option<String> {
        // Any peer can open a data channel, and routers hold this peer responsible for what it relays.
        if !self.is_router_connection(connection) {
            return None;
        }
        match message {
            SessionMessage::Challenge { cluster, router, nonce, .. } => {
                self.record_challenge(now, connection);
                let attempt =
                    self.attempts.iter_mut().find(|attempt| attempt.connection == connection)?;
                attempt.hello = Some((router, now));
                self.cluster_id = Some(cluster);
                let hello = self.identity.sign(Hello { router, nonce, role: self.role });
                outbox.send_control(connection, SessionMessage::Hello(Box::new(hello)));
                self.present_checkpoint(connection, outbox);
                if self.nat != NatProfile::default() {
                    outbox.send_control(connection, SessionMessage::Nat(self.nat));
                }
            }
            SessionMessage::Welcome(view) => self.handle_welcome(now, connection, view, outbox),
            SessionMessage::ViewUpdate(update) => {
                let session =
                    self.sessions.iter().find(|session| session.connection == connection)?;
                let view = update.apply_to(session.routers.clone());
                self.handle_welcome(now, connection, view, outbox)
            }
            SessionMessage::Checkpoint(signed) => {
                self.handle_checkpoint(connection, signed, outbox)
            }
            SessionMessage::Refuse { reason } => {
                // A refused redirect leaves both sessions as they were.
                let is_failure =
                    self.close(now, connection, &reason, outbox) && !self.are_all_healthy();
                if is_failure {
                    self.last_refusal.clone_from(&self.last_error);
                }
                self.connect(now, outbox);
                return is_failure.then_some(reason);
            }
            SessionMessage::Ping { sequence } => {
                outbox.send_control(connection, SessionMessage::Pong { sequence })
            }
            SessionMessage::Pong { .. } => {
                let was_cut_off = self.is_cut_off();
                self.sessions
                    .iter_mut()
                    .find(|session| session.connection == connection)?
                    .handle_pong(now);
                if was_cut_off {
                    self.cancel_failover(outbox);
                }
                self.close_unreachable_session(now, outbox);
                self.promote_standby();
            }
            SessionMessage::PingInterval(interval) => {
                self.sessions.iter().find(|session| session.connection == connection)?;
                self.ping_policy.set_router_interval(interval);
            }
            SessionMessage::ReplyMargin(margin) => {
                self.sessions.iter().find(|session| session.connection == connection)?;
                self.ping_policy.reply_margin = margin;
            }
            SessionMessage::Redirect { url, slot } => {
                self.handle_redirect(now, connection, url, slot, outbox)
            }
            SessionMessage::Relay { ref routers, .. } => {
                let mut others =
                    self.sessions.iter().filter(|session| session.connection != connection);
                let other = others.find(|session| routers.contains(&session.router))?;
                outbox.send_control(other.connection, message);
            }
            SessionMessage::Hello(_)
            | SessionMessage::Nat(_)
            | SessionMessage::Padding(_)
            | SessionMessage::Failover => {}
        }
        None
    }

    /// Treats a router of another wire version as one that refuses the session.
    pub(crate) fn handle_mismatch(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        mismatch: VersionMismatch,
        outbox: &mut Outbox,
    ) -> Option<String> {
        self.attempts.iter().find(|attempt| attempt.connection == connection)?;
        if mismatch.is_local_outdated() {
            self.required_upgrade = Some(mismatch);
        }
        self.handle_message(
            now,
            connection,
            SessionMessage::Refuse { reason: mismatch.to_string() },
            outbox,
        )
    }

    fn handle_welcome(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        view: ClusterView,
        outbox: &mut Outbox,
    ) {
        if view.is_degraded {
            self.present_checkpoint(connection, outbox);
        }
        let is_new_session = self.sessions.iter().all(|session| session.connection != connection);
        if let Some(index) =
            self.attempts.iter().position(|attempt| attempt.connection == connection)
            && let Some((router, hello_at)) = self.attempts[index].hello
        {
            let Attempt { url, slot, .. } = self.attempts.remove(index);
            // The router's own URL identifies it in later views.
            let advertised = view.routers.iter().find(|info| info.id == router);
            let advertised_url = advertised.map_or(&url, |info| &info.url).clone();
            let mut session = Session::new(now, connection, router, advertised_url, now - hello_at);
            session.partition_urls = list_partition_urls(&view);
            let is_accepted = match slot.filter(|_| self.are_all_healthy()) {
                Some(slot) => !view.is_degraded && self.complete_redirect(now, session, slot),
                None => self.add_session(now, session, outbox),
            };
            if !is_accepted {
                self.candidates.record_failure(now, &url, &mut self.rng);
                outbox.push(Output::Close { connection });
                return self.connect(now, outbox);
            }
            self.candidates.record_success(&url);
            (self.last_refusal, self.required_upgrade) = (None, None);
            tracing::debug!(peer = ?self.peer_id, ?now, url, "session started");
        }
        let Some(session) =
            self.sessions.iter_mut().find(|session| session.connection == connection)
        else {
            return;
        };
        let was_healthy = !is_new_session && session.degraded_check_at.is_none();
        session.degraded_check_at =
            view.is_degraded.then(|| session.degraded_check_at.unwrap_or(now + DEGRADED_TIMEOUT));
        session.partition_urls = list_partition_urls(&view);
        session.distances = Distances::from_view(&view);
        session.routers.clone_from(&view.routers);
        let dead_routers = view.routers.iter().filter(|info| !info.is_live);
        let dead_routers = Vec::from_iter(dead_routers.map(|info| info.id));
        let has_failure = dead_routers.iter().any(|router| !session.dead_routers.contains(router));
        session.dead_routers = dead_routers;
        // This view also has new round trips, for which all peers would move during the failover of others.
        if has_failure && !is_new_session {
            self.postpone_moves(now);
        }
        // Two routers that fail together are probably on the smaller side of a split. Both
        // replacements start at once, so one silent router on the other side causes no delay.
        if let [gateway, standby] = &mut self.sessions[..]
            && let Some(check_at) = &mut standby.degraded_check_at
            && gateway.degraded_check_at.is_some()
            && was_healthy
        {
            *check_at = now;
            self.start_attempt(now, outbox);
        }
        for info in &view.routers {
            let is_live = info.is_live || view.is_degraded;
            self.candidates.update(info.url.clone(), Some(info.id), is_live);
            let other = self
                .sessions
                .iter()
                .find(|session| session.router == info.id && session.connection != connection);
            if let Some(other_connection) =
                other.filter(|_| !is_live).map(|session| session.connection)
            {
                self.close(now, other_connection, "another router reports it as dead", outbox);
            }
        }
        // Either router may be degraded only because the other has failed.
        for session in &mut self.sessions {
            if view.routers.iter().any(|info| info.id == session.router && !info.is_live) {
                session.send_ping(now, outbox);
            }
        }
        self.close_unreachable_session(now, outbox);
        self.promote_standby();
        if is_new_session {
            self.cancel_distant_attempts(outbox);
        }
        self.update_stun_servers(&view, outbox);
        self.cluster_urls = view.routers.into_iter().map(|info| info.url).collect();
        self.connect(now, outbox);
    }

    /// A degraded router's report that the other router is dead proves nothing alone, because it may
    /// be the one that is cut off. An overdue ping confirms the report.
    fn close_unreachable_session(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let is_reported = |session: &Session| {
            self.sessions.iter().any(|other| {
                !other.is_pinged()
                    && !other.partition_urls.is_empty()
                    && !other.partition_urls.contains(&session.url)
            })
        };
        let failed =
            self.sessions.iter().find(|session| session.is_overdue && is_reported(session));
        if let Some(connection) = failed.map(|session| session.connection) {
            self.handle_closed(now, connection, "another router reports it as dead", outbox);
        }
    }

    /// Replaces a degraded gateway with a standby that has answered its last ping, if the standby is
    /// healthy or the gateway has not answered.
    fn promote_standby(&mut self) {
        if let [gateway, standby] = &self.sessions[..]
            && gateway.degraded_check_at.is_some()
            && (standby.is_healthy() || gateway.is_overdue)
            && !standby.is_pinged()
        {
            self.sessions.swap(0, 1);
        }
    }

    /// Adds `session` in place of any that has failed. Returns false if it is not needed.
    fn add_session(&mut self, now: Timestamp, session: Session, outbox: &mut Outbox) -> bool {
        // A router that sends but does not receive is never silent, yet answers no ping.
        let is_full = self.sessions.len() == SESSION_COUNT;
        let is_suspected = |other: &Session| {
            // Of two degraded routers, either may have the tabs.
            let is_useful = !session.partition_urls.is_empty()
                && other.degraded_check_at.is_some()
                && !other.is_pong_late(now, Duration::ZERO);
            other.is_overdue || (is_full && other.is_pong_due(now) && !is_useful)
        };
        while let Some(overdue) = self.sessions.iter().find(|other| is_suspected(other)) {
            self.close(now, overdue.connection, "ping timed out", outbox);
        }
        // Two URLs may name one router.
        if self.has_router(session.router) {
            return false;
        }
        // A degraded router replaces it too if it is in another partition, which has other tabs.
        if let Some(standby) = self.sessions.get(1)
            && self.sessions.iter().all(|other| !session.partition_urls.contains(&other.url))
            && standby.degraded_check_at.is_some()
        {
            self.close(now, standby.connection, "router is degraded", outbox);
        }
        let is_needed = self.sessions.len() < SESSION_COUNT;
        self.sessions.extend(is_needed.then_some(session));
        is_needed
    }

    pub(crate) fn is_router_connection(&self, connection: ConnectionId) -> bool {
        let mut attempts = self.attempts.iter().chain(&self.proximity.timing_connections);
        self.sessions.iter().any(|session| session.connection == connection)
            || attempts.any(|attempt| attempt.connection == connection)
            || self.retired.as_ref().is_some_and(|retired| retired.connection == connection)
    }

    pub(crate) fn is_attempt(&self, connection: ConnectionId) -> bool {
        self.attempts.iter().any(|attempt| attempt.connection == connection)
    }

    fn has_router(&self, router: RouterId) -> bool {
        self.sessions.iter().any(|session| session.router == router)
    }

    /// Uses the gateway and the next live router.
    fn update_stun_servers(&mut self, view: &ClusterView, outbox: &mut Outbox) {
        let gateway = self.sessions.first().map(|session| session.router);
        let Some(index) = view.routers.iter().position(|info| Some(info.id) == gateway) else {
            return;
        };
        let (earlier, later) = view.routers.split_at(index);
        let routers =
            later.iter().chain(earlier).filter(|info| info.is_live || Some(info.id) == gateway);
        self.set_stun_servers(routers.filter_map(|info| info.stun_address.clone()), outbox);
    }

    /// Returns the first of the STUN servers that new offers use.
    pub(crate) fn get_stun_address(&self) -> Option<&String> {
        self.stun_addresses.first()
    }

    /// Uses the first two of `addresses`, which reveal a symmetric NAT.
    pub(crate) fn set_stun_servers(
        &mut self,
        addresses: impl Iterator<Item = String>,
        outbox: &mut Outbox,
    ) {
        let addresses = Vec::from_iter(addresses.take(2));
        if addresses != self.stun_addresses {
            self.stun_addresses.clone_from(&addresses);
            outbox.push(Output::SetStunServers { addresses });
        }
    }

    /// Ends the session or attempt on `connection`. Returns false if there is none.
    fn close(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reason: &str,
        outbox: &mut Outbox,
    ) -> bool {
        self.reset_backoff(now);
        if let Some(gateway) =
            self.sessions.first().filter(|session| session.connection == connection)
        {
            self.last_distances.clone_from(&gateway.distances);
        }
        let session_url = self
            .sessions
            .extract_if(.., |session| session.connection == connection)
            .next()
            .map(|session| session.url);
        if session_url.is_some() {
            // The router may not have noticed its fault yet, and may remain the only one that a viewer reaches.
            if self.role == Role::Tab {
                outbox.send_control(connection, SessionMessage::Failover);
            }
            self.postpone_moves(now);
            // All peers of a large router lose it together, and another's promotion of them comes first.
            let spread =
                STANDBY_SPREAD_FACTOR * self.ping_policy.reply_margin.min(MAX_REPLY_MARGIN);
            self.standby_at = now + spread.mul_f64(f64::from(self.peer_id.0[2]) / 255.0);
        }
        let attempt_url = self
            .attempts
            .extract_if(.., |attempt| attempt.connection == connection)
            .next()
            .map(|attempt| attempt.url);
        let Some(url) = session_url.or(attempt_url) else { return false };
        outbox.push(Output::Close { connection });
        tracing::debug!(peer = ?self.peer_id, ?now, url, reason, "closing a router connection");
        self.closed_connections.push(connection);
        self.candidates.record_failure(now, &url, &mut self.rng);
        self.last_error = Some(format!("router {url}: {reason}"));
        true
    }

    pub(crate) fn handle_closed(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reason: &str,
        outbox: &mut Outbox,
    ) {
        if self.close(now, connection, reason, outbox) {
            self.connect(now, outbox);
        }
    }

    /// Closes all attempts but the first after a late pong. The routers were only slow, and the others probably are too.
    fn cancel_failover(&mut self, outbox: &mut Outbox) {
        let surplus = self.attempts.drain(self.attempts.len().min(1)..);
        for Attempt { connection, .. } in surplus.chain(self.proximity.timing_connections.drain(..))
        {
            outbox.push(Output::Close { connection });
        }
    }

    fn is_cut_off(&self) -> bool {
        !self.sessions.is_empty() && self.sessions.iter().all(|session| session.is_overdue)
    }

    fn list_unused_candidates(&self) -> impl Iterator<Item = &Candidate> {
        // With no healthy session, no report of a dead router is trustworthy.
        let is_view_trusted = self.sessions.iter().any(Session::is_healthy);
        // A second hello to one router would end the session of the first.
        let racing = self.proximity.timing_connections.iter().filter(|_| self.proximity.is_racing);
        let attempts = self.attempts.iter().chain(racing);
        self.candidates.iter().filter(move |candidate| {
            (candidate.is_live || !is_view_trusted)
                && !self.sessions.iter().any(|session| session.url == candidate.url)
                && !attempts.clone().any(|attempt| attempt.url == candidate.url)
        })
    }

    /// Starts attempts until there are enough, and sets `connect_at`.
    pub(crate) fn connect(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.update_proximity(now, outbox);
        loop {
            let is_urgent = match &self.sessions[..] {
                [] => true,
                // The tabs are probably elsewhere.
                [only] if only.degraded_check_at.is_some() => true,
                [only] if only.is_healthy() && !only.is_pinged() && now < self.standby_at => {
                    self.connect_at = Some(self.standby_at);
                    return;
                }
                _ => false,
            };
            let hedge_at = self.get_hedge_time(self.last_error.is_none()).filter(|_| is_urgent);
            self.connect_at = hedge_at.filter(|hedge_at| *hedge_at > now);
            let hedge_at = self.get_standby_hedge_time(now).filter(|_| !is_urgent);
            let is_complete = !is_urgent
                && self.sessions.len() + self.attempts.len() >= SESSION_COUNT
                && hedge_at.is_none_or(|hedge_at| hedge_at > now);
            if is_complete && !self.is_cut_off() {
                self.connect_at = hedge_at;
                return;
            }
            if self.connect_at.is_some() || self.attempts.len() >= MAX_ATTEMPT_COUNT {
                return;
            }
            if !self.start_attempt(now, outbox) {
                let retry_at =
                    self.list_unused_candidates().map(|candidate| candidate.retry_at).min();
                self.connect_at =
                    retry_at.map(|retry_at| retry_at.max(self.get_next_attempt_time()));
                return;
            }
        }
    }

    /// Does nothing unless a session is stable.
    fn reset_backoff(&mut self, now: Timestamp) {
        if self.sessions.iter().any(|session| session.is_stable(now)) {
            self.backoff = Backoff::default();
        }
    }

    fn get_next_attempt_time(&self) -> Timestamp {
        self.backoff.get_next_attempt_time(self.attempts.len(), self.ping_policy.router_interval)
    }

    /// Returns false if no router may be tried now.
    fn start_attempt(&mut self, now: Timestamp, outbox: &mut Outbox) -> bool {
        self.reset_backoff(now);
        if self.get_next_attempt_time() > now {
            return false;
        }
        let ready = self.list_unused_candidates().filter(|candidate| candidate.retry_at <= now);
        let is_across_split = |url: &String| {
            self.sessions.iter().all(|session| !session.partition_urls.contains(url))
        };
        let mut urls = Vec::from_iter(ready.map(|candidate| candidate.url.clone()));
        let degraded = self.sessions.iter().filter(|session| session.degraded_check_at.is_some());
        if degraded.count() == SESSION_COUNT && urls.iter().any(&is_across_split) {
            urls.retain(is_across_split);
        } else if (self.needs_near_router(SessionSlot::Standby) && !self.has_site_failed())
            || !self.sessions.iter().any(Session::is_healthy)
        {
            self.retain_best_routers(&mut urls);
        }
        let is_ordered = self.is_url_order_kept && self.last_error.is_none();
        let chosen = if is_ordered { urls.first() } else { urls.choose(&mut self.rng) };
        let Some(url) = chosen.cloned() else { return false };
        self.open_connection(now, url, None, outbox);
        true
    }

    fn open_connection(
        &mut self,
        now: Timestamp,
        url: String,
        slot: Option<SessionSlot>,
        outbox: &mut Outbox,
    ) {
        let connection = outbox.allocate_connection();
        tracing::debug!(peer = ?self.peer_id, ?now, url, "connecting to a router");
        outbox.push(Output::Connect { connection, url: url.clone(), early_open: None });
        let phase = self.backoff.record_attempt(now, &mut self.rng);
        self.attempts.push(Attempt { connection, url, started_at: now, phase, slot, hello: None });
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.poll_timeout().is_none_or(|timeout| timeout > now) {
            return;
        }
        self.close_retired_session(now, outbox);
        let expired_attempts = self.attempts.iter().filter(|attempt| attempt.get_deadline() <= now);
        expired_attempts.clone().for_each(|attempt| self.backoff.record_timeout(attempt.phase));
        let mut failures: Vec<_> =
            expired_attempts.map(|attempt| (attempt.connection, "connection timed out")).collect();
        let mut needs_replacement = false;
        let was_gateway_pinged = self.sessions.first().is_some_and(Session::is_pinged);
        for (index, session) in self.sessions.iter_mut().enumerate() {
            let was_overdue = session.is_overdue;
            if !session.check_liveness(now, index, self.ping_policy, outbox) {
                failures.push((session.connection, "ping timed out"));
            }
            needs_replacement |= session.is_isolated() && session.is_overdue && !was_overdue;
            if session.degraded_check_at.is_some_and(|check_at| check_at <= now) {
                session.degraded_check_at = Some(now + DEGRADED_TIMEOUT);
                needs_replacement |= index > 0;
            }
        }
        let is_gateway_late = self.ping_policy.is_monitored()
            && self.sessions.first().is_some_and(Session::is_pinged)
            && !was_gateway_pinged;
        if is_gateway_late || self.sessions.iter().any(|session| session.is_overdue) {
            self.check_routers(now, outbox);
        }
        for (connection, reason) in failures {
            self.close(now, connection, reason, outbox);
        }
        self.close_unreachable_session(now, outbox);
        self.promote_standby();
        if needs_replacement && self.attempts.len() < MAX_ATTEMPT_COUNT {
            self.start_attempt(now, outbox);
        }
        self.connect(now, outbox);
    }

    /// Returns the connection of a session that has ended.
    pub(crate) fn poll_closed_connection(&mut self) -> Option<ConnectionId> {
        self.closed_connections.pop()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let session_timeouts = self.sessions.iter().enumerate().map(|(index, session)| {
            let ping_timeout = session.get_ping_timeout(index, self.ping_policy);
            session.degraded_check_at.map_or(ping_timeout, |check_at| check_at.min(ping_timeout))
        });
        let attempt_timeouts = self.attempts.iter().map(Attempt::get_deadline);
        let close_at = self.retired.as_ref().map(|retired| retired.close_at);
        session_timeouts
            .chain(attempt_timeouts)
            .chain(self.connect_at)
            .chain(close_at)
            .chain(self.proximity.poll_timeout())
            .chain(self.get_failover_race_time())
            .min()
    }
}

fn list_partition_urls(view: &ClusterView) -> Vec<String> {
    let reached = view.routers.iter().filter(|info| view.is_degraded && info.is_live);
    reached.map(|info| info.url.clone()).collect()
}
