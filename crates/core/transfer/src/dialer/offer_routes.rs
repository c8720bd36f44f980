//! The routers through which an unanswered offer has been sent.
//!
//! Sessions and the routers' mesh are reliable, so only a failed router loses an offer. A repetition must
//! therefore avoid the routers of the earlier copies, and must not lengthen the queue of a router that is only
//! slow (journal/slow-routers.md).

use std::time::Duration;

use blindcast_protocol::{ConnectionId, PeerAddress, RouterId, Timestamp};

use crate::sessions::Sessions;

/// Age at which an offer takes a further route, as it does whenever that age has doubled: routers need longer to
/// notice a failure.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// An offer and its answer each wait once for a busy router, whose queue may have doubled since.
const QUEUE_DELAY_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) session_connection: ConnectionId,
    /// The router of that session.
    first_router: RouterId,
    /// The router that has the addressee's session.
    last_router: RouterId,
}

impl Route {
    /// Returns every route to `peer` on which no router is suspected, those with one router first.
    fn list_usable(sessions: &Sessions, peer: &PeerAddress) -> Vec<Self> {
        let mut routes = Vec::new();
        for session in sessions.rank_for(peer).filter(|session| !session.is_overdue) {
            let last_routers = [Some(peer.gateway), peer.standby].into_iter().flatten();
            let usable = last_routers.filter(|router| match peer.uses_router(session.router) {
                true => *router == session.router,
                false => !session.dead_routers.contains(router),
            });
            routes.extend(usable.map(|last_router| Self {
                session_connection: session.connection,
                first_router: session.router,
                last_router,
            }));
        }
        routes
    }

    fn count_shared_routers(self, other: Self) -> usize {
        let routers = [self.first_router, self.last_router];
        let shared = routers.into_iter().filter(|router| other.uses_router(*router));
        shared.count()
    }

    fn uses_router(self, router: RouterId) -> bool {
        self.first_router == router || self.last_router == router
    }

    /// Returns the addresses of the sender and the addressee that make the offer and its answer take this route.
    pub(super) fn order_addresses(self, from: PeerAddress, to: PeerAddress) -> [PeerAddress; 2] {
        [from.prefer_router(self.first_router), to.prefer_router(self.last_router)]
    }
}

#[derive(Debug, Default)]
pub(super) struct OfferRoutes {
    /// Those that may still deliver an answer.
    pending: Vec<Route>,
    /// Those that were suspected or that returned a rejection.
    abandoned: Vec<Route>,
    hedge_count: u32,
}

impl OfferRoutes {
    /// Returns the routes of an offer that `router` has forwarded to `peer`.
    pub(super) fn for_forwarded(sessions: &Sessions, router: RouterId, peer: &PeerAddress) -> Self {
        let mut usable = Route::list_usable(sessions, peer).into_iter();
        let route = usable.find(|route| route.first_router == router);
        Self { pending: Vec::from_iter(route), ..Self::default() }
    }

    /// Returns a route for a new version of the offer.
    pub(super) fn get_latest(&self) -> Option<Route> {
        self.pending.last().or(self.abandoned.last()).copied()
    }

    /// Returns a further route that the offer of `started_at` must take now. It needs one working route, and more
    /// once its answer is later than the routers' queues explain.
    pub(super) fn add_route(
        &mut self,
        now: Timestamp,
        started_at: Timestamp,
        sessions: &Sessions,
        peer: &PeerAddress,
    ) -> Option<Route> {
        let usable = Route::list_usable(sessions, peer);
        self.abandoned.extend(self.pending.extract_if(.., |route| !usable.contains(route)));
        let is_hedge = !self.pending.is_empty();
        if is_hedge && now < self.get_hedge_time(now, started_at, sessions) {
            return None;
        }
        let used = self.pending.iter().chain(&self.abandoned);
        let route = usable.into_iter().min_by_key(|route| {
            used.clone().map(|other| route.count_shared_routers(*other)).sum::<usize>()
        })?;
        self.hedge_count += u32::from(is_hedge);
        self.pending.push(route);
        Some(route)
    }

    /// Returns when the offer of `started_at` takes a further route beside its pending ones.
    pub(super) fn get_hedge_time(
        &self,
        now: Timestamp,
        started_at: Timestamp,
        sessions: &Sessions,
    ) -> Timestamp {
        let hedge_delay = HEDGE_DELAY + QUEUE_DELAY_FACTOR * sessions.get_request_delay(now);
        started_at + hedge_delay * (1 << self.hedge_count)
    }

    /// Returns whether another route may still deliver an answer. The addressee may have left only one router.
    pub(super) fn record_rejection(&mut self, session_connection: ConnectionId) -> bool {
        let is_rejected = |route: &mut Route| route.session_connection == session_connection;
        let pending_count = self.pending.len();
        self.abandoned.extend(self.pending.extract_if(.., is_rejected));
        (1..pending_count).contains(&self.pending.len())
    }
}
