//! Moves a session to the router that the gateway names, or that an idle viewer has drawn. A session ends only after its replacement
//! has started, so a failed attempt changes nothing.

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Outbox, Output, Timestamp,
    session::{MAX_SITE_RTT, SessionSlot},
};

use super::{
    attempts::MAX_GATEWAY_RTT_EXCESS,
    session::{SESSION_COUNT, Session},
    state::{RetiredSession, Sessions},
};

/// Time for which a replaced session stays open, for the offers and relayed reads in flight.
const RETIREMENT_DURATION: Duration = Duration::from_secs(5);

/// Least time from a viewer's start to its return. It outlasts the connections of an audience that arrives together.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(4);

impl Sessions {
    /// Draws one of the first attempts. The first router to answer becomes the gateway, so a few milliseconds, or a
    /// moment's load, would decide the routers' shares of a waiting audience for good (journal/viewer-balance.md).
    pub(crate) fn schedule_gateway_return(&mut self, now: Timestamp) {
        let [choice, phase] = [4, 5].map(|index| usize::from(self.peer_id.0[index]));
        let attempt = self.attempts.get(choice * self.attempts.len() / 256);
        let return_at = now + MIN_RETURN_DELAY.mul_f64(1.0 + phase as f64 / 128.0);
        self.proximity.gateway_return = attempt.map(|attempt| (return_at, attempt.url.clone()));
    }

    pub(crate) fn cancel_gateway_return(&mut self) {
        self.proximity.gateway_return = None;
    }

    pub(super) fn update_gateway_return(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let Some((_, url)) = self.proximity.gateway_return.take_if(|(time, _)| *time <= now) else {
            return;
        };
        if !self.are_all_healthy() || self.get_distance(&url) > MAX_SITE_RTT {
            return;
        }
        if self.sessions[1].url == url {
            self.sessions.swap(0, 1);
        } else {
            self.handle_redirect(
                now,
                self.sessions[0].connection,
                url,
                SessionSlot::Gateway,
                outbox,
            );
        }
    }

    pub(super) fn are_all_healthy(&self) -> bool {
        self.sessions.len() == SESSION_COUNT && self.sessions.iter().all(Session::is_healthy)
    }

    pub(super) fn handle_redirect(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        url: String,
        slot: SessionSlot,
        outbox: &mut Outbox,
    ) {
        let is_idle = self.attempts.is_empty() && self.retired.is_none();
        let is_distant = match slot {
            SessionSlot::Gateway => self.candidates.is_distant(&url),
            SessionSlot::Standby => self.needs_near_router(slot) && self.has_better_standby(&url),
        };
        if is_distant
            || !(is_idle && self.are_all_healthy() && self.sessions[0].connection == connection)
        {
            return;
        }
        if self.list_unused_candidates().any(|candidate| candidate.url == url) {
            self.reset_backoff(now);
            self.open_connection(now, url, Some(slot), outbox);
        } else if self.sessions[1].url == url && self.is_near_enough(&self.sessions[1], slot) {
            self.sessions.swap(slot as usize, 1);
        }
    }

    /// Puts `session` in `slot` and retires the standby. Returns false if `session` is declined.
    ///
    /// The previous gateway keeps a session in either case, so the previous address stays usable.
    pub(super) fn complete_redirect(
        &mut self,
        now: Timestamp,
        session: Session,
        slot: SessionSlot,
    ) -> bool {
        if self.has_router(session.router) || !self.is_near_enough(&session, slot) {
            return false;
        }
        let Session { connection, router, .. } = std::mem::replace(&mut self.sessions[1], session);
        self.retired =
            Some(RetiredSession { connection, router, close_at: now + RETIREMENT_DURATION });
        self.sessions.swap(slot as usize, 1);
        true
    }

    fn is_near_enough(&self, session: &Session, slot: SessionSlot) -> bool {
        slot == SessionSlot::Standby || session.rtt <= self.sessions[0].rtt + MAX_GATEWAY_RTT_EXCESS
    }

    pub(super) fn close_retired_session(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if let Some(retired) = self.retired.take_if(|retired| retired.close_at <= now) {
            outbox.push(Output::Close { connection: retired.connection });
            self.closed_connections.push(retired.connection);
        }
    }
}
