//! Redirects of tabs to other routers, and how often one tab receives them.

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, RouterId, Timestamp,
    session::{SessionMessage, SessionSlot},
};

use crate::state::{Connection, Network};

/// A tab's previous address stays usable for one move, and viewers keep it while they play a pack.
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_secs(60);

/// The interval grows with each redirect, because a tab that is far from its target always declines.
const REDIRECT_INTERVAL_FACTOR: u32 = 4;
const MAX_REDIRECT_INTERVAL: Duration = Duration::from_secs(3600);

/// When a tab may next be redirected by its gateway.
pub(crate) struct RedirectBackoff {
    next_redirect: Timestamp,
    interval: Duration,
}

impl RedirectBackoff {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self { next_redirect: now + MIN_REDIRECT_INTERVAL, interval: MIN_REDIRECT_INTERVAL }
    }

    fn record_redirect(&mut self, now: Timestamp) {
        self.next_redirect = now + self.interval;
        self.interval = (self.interval * REDIRECT_INTERVAL_FACTOR).min(MAX_REDIRECT_INTERVAL);
    }
}

impl Network {
    pub fn allows_redirect(&self, now: Timestamp, connection: ConnectionId) -> bool {
        self.get_session(connection).is_some_and(|session| session.redirects.next_redirect <= now)
    }

    pub fn send_redirect(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        target: RouterId,
        slot: SessionSlot,
    ) {
        if let Some(info) = self.routers.view.routers.iter().find(|info| info.id == target)
            && let Some(Connection::Session(session)) = self.connections.get_mut(&connection)
        {
            session.redirects.record_redirect(now);
            self.statistics.redirect_count += 1;
            self.send_control(connection, SessionMessage::Redirect { url: info.url.clone(), slot });
        }
    }
}
