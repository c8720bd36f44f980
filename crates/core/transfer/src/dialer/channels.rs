//! A peer's data channels: prepared offers, signaling, reuse and expiry.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::{
    ConnectionId, Outbox, Output, PeerAddress, RouterId, Timestamp,
    session::Role,
    signal::{
        MAX_SIGNAL_DELAY, OfferId, PreparedOffer, SessionDescription, SignalBody, SignalMessage,
    },
    transfer::Read,
};
use blindcast_transport::{Description, DtlsRole};

use super::offer_routes::{OfferRoutes, Route};
use crate::sessions::Sessions;

/// Allows for a lost DTLS or SCTP handshake packet, which is retransmitted after a second.
pub(super) const OPEN_TIMEOUT: Duration = Duration::from_secs(4);

/// Interval at which the routes of an unanswered offer are checked.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Time after the driver has failed to prepare an offer in which no other is prepared.
const PREPARE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Time from a peer's first handshake in which its offers are not replaced, unless a channel opens. A browser would
/// construct them on the threads that run those handshakes. Later it has spare ones (journal/new-viewer-in-chromium.md).
const FIRST_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);

/// A prepared offer that was given to a router is not used elsewhere for this long.
const LEND_DURATION: Duration = Duration::from_secs(1);

/// A NAT may drop the mapping of a prepared offer without any sign.
const OFFER_LIFETIME: Duration = Duration::from_secs(120);

/// Longer than any requester's timeout, so that the requester closes first.
const INCOMING_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// At the limit of incoming channels, an offer displaces a peer's second channel that has been idle
/// this long.
const SURPLUS_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Browsers slow down with more than a few dozen connections.
const DEFAULT_MAX_INCOMING_COUNT: usize = 96;

/// Outgoing channels that stay open without traffic.
const MAX_IDLE_OUTGOING_COUNT: usize = 24;

/// Time for which an unused outgoing channel stays open. A tab rarely reads twice from the same
/// peer.
const TAB_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The same for a viewer, which returns to the same holders as it scrubs.
const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
enum Kind {
    Prepared {
        lent_until: Timestamp,
    },
    Outgoing {
        peer: PeerAddress,
        answered_at: Option<Timestamp>,
        routes: OfferRoutes,
    },
    /// `reply_connection` is the session on which the offer arrived last.
    Incoming {
        peer: PeerAddress,
        offer: OfferId,
        reply_connection: ConnectionId,
        /// See `SignalBody::OfferWithRead`.
        first_read: Option<Box<Read>>,
    },
}

#[derive(Debug)]
struct Channel {
    kind: Kind,
    description: Option<SessionDescription>,
    is_open: bool,
    /// Start of the handshake, then time of the latest message.
    active_at: Timestamp,
}

/// An outgoing channel.
#[derive(Clone, Copy)]
pub(crate) struct ChannelStatus {
    pub(crate) connection: ConnectionId,
    /// Start of the handshake, or `None` if the channel is open.
    pub(crate) connecting_since: Option<Timestamp>,
}

/// An outgoing channel that closed without ever opening.
pub(crate) struct ConnectFailure {
    pub(crate) peer: PeerId,
    /// Whether signaling worked, so that the network is the cause.
    pub(crate) is_answered: bool,
}

#[derive(Debug)]
pub(crate) struct Channels {
    channels: BTreeMap<ConnectionId, Channel>,
    open_count: usize,
    outgoing_idle_timeout: Duration,
    pub(crate) max_incoming_count: usize,
    /// No channel needs attention before this time.
    check_at: Option<Timestamp>,
    /// No offer is prepared before this time, which an opening channel ends.
    prepare_at: Timestamp,
    has_dialed: bool,
}

impl Channels {
    pub(super) fn new(role: Role) -> Self {
        Self {
            channels: BTreeMap::new(),
            open_count: 0,
            outgoing_idle_timeout: match role {
                Role::Tab => TAB_IDLE_TIMEOUT,
                Role::Client => CLIENT_IDLE_TIMEOUT,
            },
            max_incoming_count: DEFAULT_MAX_INCOMING_COUNT,
            check_at: None,
            prepare_at: Timestamp::default(),
            has_dialed: false,
        }
    }

    pub(crate) fn contains(&self, connection: ConnectionId) -> bool {
        self.channels.contains_key(&connection)
    }

    /// Returns the remote peer, whose identity the routers authenticated during signaling.
    pub(crate) fn get_peer(&self, connection: ConnectionId) -> Option<PeerId> {
        match self.channels.get(&connection)?.kind {
            Kind::Prepared { .. } => None,
            Kind::Outgoing { peer, .. } | Kind::Incoming { peer, .. } => Some(peer.id),
        }
    }

    /// Returns when the answer to an outgoing channel's offer arrived.
    pub(crate) fn get_answer_time(&self, connection: ConnectionId) -> Option<Timestamp> {
        match self.channels.get(&connection)?.kind {
            Kind::Outgoing { answered_at, .. } => answered_at,
            Kind::Prepared { .. } | Kind::Incoming { .. } => None,
        }
    }

    /// Returns the read that came with the offer of an incoming channel, once.
    pub(crate) fn take_first_read(&mut self, connection: ConnectionId) -> Option<Box<Read>> {
        match &mut self.channels.get_mut(&connection)?.kind {
            Kind::Incoming { first_read, .. } => first_read.take(),
            Kind::Prepared { .. } | Kind::Outgoing { .. } => None,
        }
    }

    /// Returns whether copies may open parallel channels. Half of the limit is kept for other peers.
    pub(crate) fn has_spare_incoming(&self) -> bool {
        self.list_incoming().len() < self.max_incoming_count / 2
    }

    pub(crate) fn count_open(&self) -> usize {
        self.open_count
    }

    pub(crate) fn list_outgoing(&self) -> impl DoubleEndedIterator<Item = (PeerId, ChannelStatus)> {
        self.channels.iter().filter_map(|(&connection, channel)| match channel.kind {
            Kind::Outgoing { peer, .. } => Some((
                peer.id,
                ChannelStatus {
                    connection,
                    connecting_since: (!channel.is_open).then_some(channel.active_at),
                },
            )),
            _ => None,
        })
    }

    fn find_outgoing(&self, peer_id: PeerId) -> Vec<ChannelStatus> {
        self.list_outgoing().filter(|(id, _)| *id == peer_id).map(|(_, status)| status).collect()
    }

    fn schedule_check(&mut self, at: Timestamp) {
        self.check_at = Some(self.check_at.map_or(at, |check_at| check_at.min(at)));
    }

    fn create_offer(&mut self, now: Timestamp, outbox: &mut Outbox) -> ConnectionId {
        let connection = outbox.allocate_connection();
        outbox.push(Output::CreateOffer { connection });
        let kind = Kind::Prepared { lent_until: Timestamp::default() };
        self.channels.insert(
            connection,
            Channel { kind, description: None, is_open: false, active_at: now },
        );
        self.schedule_check(now + OFFER_LIFETIME);
        connection
    }

    /// Creates offers until `offer_count` are prepared.
    pub(crate) fn prepare_offers(
        &mut self,
        now: Timestamp,
        offer_count: usize,
        outbox: &mut Outbox,
    ) {
        if now < self.prepare_at {
            return;
        }
        for _ in self.list_prepared().count()..offer_count {
            self.create_offer(now, outbox);
        }
    }

    pub(crate) fn list_open(&self) -> impl Iterator<Item = ConnectionId> {
        self.channels
            .iter()
            .filter(|(_, channel)| channel.is_open)
            .map(|(&connection, _)| connection)
    }

    pub(crate) fn list_prepared(&self) -> impl DoubleEndedIterator<Item = ConnectionId> {
        let prepared = self
            .channels
            .iter()
            .filter(|(_, channel)| matches!(channel.kind, Kind::Prepared { .. }));
        prepared.map(|(&connection, _)| connection)
    }

    pub(crate) fn has_undescribed_offer(&self) -> bool {
        self.list_prepared().any(|connection| self.channels[&connection].description.is_none())
    }

    /// Returns the prepared offers that no router holds, the oldest first.
    pub(crate) fn list_available(
        &self,
        now: Timestamp,
    ) -> impl DoubleEndedIterator<Item = ConnectionId> {
        let is_available = move |channel: &Channel| matches!(channel.kind, Kind::Prepared { lent_until } if lent_until <= now);
        self.channels
            .iter()
            .filter(move |(_, channel)| is_available(channel))
            .map(|(&connection, _)| connection)
    }

    /// Returns up to `max_count` offers that a router may forward to peers of its choice.
    pub(crate) fn lend_offers(&mut self, now: Timestamp, max_count: usize) -> Vec<PreparedOffer> {
        let lend = |(connection, channel): (&ConnectionId, &mut Channel)| match (
            &mut channel.kind,
            &channel.description,
        ) {
            (Kind::Prepared { lent_until }, Some(description)) if *lent_until <= now => {
                *lent_until = now + LEND_DURATION;
                Some(PreparedOffer { id: OfferId(connection.0), description: description.clone() })
            }
            _ => None,
        };
        self.channels.iter_mut().filter_map(lend).take(max_count).collect()
    }

    pub(crate) fn release_offer(&mut self, offer: OfferId) {
        if let Some(Channel { kind: Kind::Prepared { lent_until }, .. }) =
            self.channels.get_mut(&ConnectionId(offer.0))
        {
            *lent_until = Timestamp::default();
        }
    }

    /// Dedicates a prepared offer to `peer`, to which `router` has forwarded it. The first binding of an offer wins.
    pub(crate) fn bind_offer(
        &mut self,
        sent_at: Timestamp,
        offer: OfferId,
        (router, peer): (RouterId, PeerAddress),
        sessions: &Sessions,
    ) {
        self.start_handshake(
            sent_at,
            offer,
            peer,
            OfferRoutes::for_forwarded(sessions, router, &peer),
        );
    }

    fn start_handshake(
        &mut self,
        now: Timestamp,
        offer: OfferId,
        peer: PeerAddress,
        routes: OfferRoutes,
    ) {
        if let Some(channel) = self.channels.get_mut(&ConnectionId(offer.0))
            && matches!(channel.kind, Kind::Prepared { .. })
        {
            channel.kind = Kind::Outgoing { peer, answered_at: None, routes };
            channel.active_at = now;
            self.schedule_check(now + ROUTE_CHECK_INTERVAL);
            if !std::mem::replace(&mut self.has_dialed, true) {
                self.prepare_at = now + FIRST_REPLACEMENT_DELAY;
            }
        }
    }

    /// Returns the channels to `peer`, and starts those that are missing from `channel_count`.
    pub(crate) fn connect(
        &mut self,
        now: Timestamp,
        peer: PeerAddress,
        channel_count: usize,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Vec<ChannelStatus> {
        let mut channels = self.find_outgoing(peer.id);
        for channel in channels.iter().filter(|channel| channel.connecting_since.is_none()) {
            self.record_traffic(now, channel.connection);
        }
        while channels.len() < channel_count {
            let connection = self.start_channel(now, peer, sessions, outbox);
            channels.push(ChannelStatus { connection, connecting_since: Some(now) });
        }
        channels
    }

    fn start_channel(
        &mut self,
        now: Timestamp,
        peer: PeerAddress,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> ConnectionId {
        let prepared = self.list_available(now).next();
        let connection = prepared.unwrap_or_else(|| self.create_offer(now, outbox));
        self.start_handshake(now, OfferId(connection.0), peer, OfferRoutes::default());
        self.send_description(now, connection, sessions, outbox);
        connection
    }

    /// Sends an offer on its latest route, and an answer on the offer's session.
    fn send_description(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) {
        let Some(Channel { kind, description: Some(description), active_at, .. }) =
            self.channels.get_mut(&connection)
        else {
            return;
        };
        match kind {
            Kind::Prepared { .. } => {}
            Kind::Outgoing { peer, routes, .. } => {
                let route = routes.get_latest();
                if let Some(route) =
                    route.or_else(|| routes.add_route(now, *active_at, sessions, peer))
                {
                    send_offer(sessions, route, *peer, connection, description, outbox);
                }
            }
            Kind::Incoming { peer, offer, reply_connection, .. } => {
                let body = SignalBody::Answer(description.clone());
                send_signal(sessions, Some(*reply_connection), *peer, *offer, body, outbox);
            }
        }
    }

    pub(crate) fn handle_described(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        description: SessionDescription,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) {
        if let Some(channel) = self.channels.get_mut(&connection) {
            channel.description = Some(description);
            self.send_description(now, connection, sessions, outbox);
        }
    }

    /// Returns a connection to close: that of a rejected offer, or an idle one that an offer displaces.
    pub(crate) fn handle_signal(
        &mut self,
        now: Timestamp,
        session_connection: ConnectionId,
        signal: SignalMessage,
        is_accepting: bool,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Option<ConnectionId> {
        let SignalMessage { from, offer, body, .. } = signal;
        let first_read = match &body {
            SignalBody::OfferWithRead(_, read) => Some(read.clone()),
            _ => None,
        };
        let answer = match body {
            SignalBody::Offer(description) | SignalBody::OfferWithRead(description, _) => {
                if !(is_accepting
                    && self.accept_offer(
                        now,
                        session_connection,
                        from,
                        (PreparedOffer { id: offer, description }, first_read),
                        sessions,
                        outbox,
                    ))
                {
                    send_signal(
                        sessions,
                        Some(session_connection),
                        from,
                        offer,
                        SignalBody::Reject,
                        outbox,
                    );
                    return None;
                }
                let is_over_limit = self.list_incoming().len() > self.max_incoming_count;
                return is_over_limit.then(|| self.find_surplus_channel(now)).flatten();
            }
            SignalBody::Answer(description) => Some(description),
            SignalBody::Reject => None,
        };
        // The reply may overtake the router's message that names the offer's addressee.
        self.start_handshake(now, offer, from, OfferRoutes::default());
        let connection = ConnectionId(offer.0);
        let Kind::Outgoing { peer, answered_at, routes } =
            &mut self.channels.get_mut(&connection)?.kind
        else {
            return None;
        };
        if peer.id != from.id {
            return None;
        }
        let Some(answer) = answer else {
            let is_failed = answered_at.is_none() && !routes.record_rejection(session_connection);
            return is_failed.then_some(connection);
        };
        answered_at.get_or_insert(now);
        outbox.push(Output::AcceptAnswer { connection, answer });
        None
    }

    /// Returns the incoming channel that has been idle for longest, of those whose peer has another.
    fn find_surplus_channel(&self, now: Timestamp) -> Option<ConnectionId> {
        let mut open = Vec::from_iter(self.channels.iter().filter_map(|(&connection, channel)| {
            let Kind::Incoming { peer, .. } = channel.kind else { return None };
            channel.is_open.then_some((peer.id, channel.active_at, connection))
        }));
        open.sort_unstable();
        let surplus = open.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        let (active_at, connection) = surplus.map(|pair| (pair[0].1, pair[0].2)).min()?;
        (now - active_at >= SURPLUS_IDLE_TIMEOUT).then_some(connection)
    }

    fn accept_offer(
        &mut self,
        now: Timestamp,
        session_connection: ConnectionId,
        from: PeerAddress,
        (offer, first_read): (PreparedOffer, Option<Box<Read>>),
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> bool {
        let mut incoming_count = 0;
        for (&connection, channel) in &mut self.channels {
            let Kind::Incoming { peer, offer: known_offer, reply_connection, .. } =
                &mut channel.kind
            else {
                continue;
            };
            if (peer.id, *known_offer) == (from.id, offer.id) {
                (*peer, *reply_connection) = (from, session_connection);
                self.send_description(now, connection, sessions, outbox);
                return true;
            }
            incoming_count += 1;
        }
        if incoming_count >= self.max_incoming_count && self.find_surplus_channel(now).is_none() {
            return false;
        }
        let connection = outbox.allocate_connection();
        let description = match first_read {
            Some(_) => make_offerer_dtls_client(offer.description),
            None => offer.description,
        };
        outbox.push(Output::AcceptOffer { connection, offer: description });
        let kind = Kind::Incoming {
            peer: from,
            offer: offer.id,
            reply_connection: session_connection,
            first_read,
        };
        self.channels.insert(
            connection,
            Channel { kind, description: None, is_open: false, active_at: now },
        );
        self.schedule_check(now + OPEN_TIMEOUT);
        true
    }

    /// Returns false if `connection` is not a data channel.
    pub(crate) fn handle_opened(&mut self, now: Timestamp, connection: ConnectionId) -> bool {
        let Some(channel) = self.channels.get_mut(&connection) else { return false };
        self.open_count += usize::from(!channel.is_open);
        self.prepare_at = self.prepare_at.min(now);
        (channel.is_open, channel.active_at, channel.description) = (true, now, None);
        self.schedule_check(now + self.outgoing_idle_timeout);
        true
    }

    /// Returns false if `connection` is not a data channel.
    pub(crate) fn record_traffic(&mut self, now: Timestamp, connection: ConnectionId) -> bool {
        self.channels.get_mut(&connection).map(|channel| channel.active_at = now).is_some()
    }

    /// Delays further offers if `connection` is a prepared one, since the browser may be at its limit.
    pub(crate) fn handle_driver_failure(&mut self, now: Timestamp, connection: ConnectionId) {
        if self
            .channels
            .get(&connection)
            .is_some_and(|channel| matches!(channel.kind, Kind::Prepared { .. }))
        {
            self.prepare_at = now + PREPARE_RETRY_DELAY;
            self.schedule_check(self.prepare_at);
        }
    }

    pub(crate) fn remove(&mut self, connection: ConnectionId) -> Option<ConnectFailure> {
        let channel = self.channels.remove(&connection)?;
        self.open_count -= usize::from(channel.is_open);
        match channel {
            Channel { kind: Kind::Outgoing { peer, answered_at, .. }, is_open: false, .. } => {
                Some(ConnectFailure { peer: peer.id, is_answered: answered_at.is_some() })
            }
            _ => None,
        }
    }

    pub(crate) fn list_incoming(&self) -> Vec<ConnectionId> {
        let incoming = self
            .channels
            .iter()
            .filter(|(_, channel)| matches!(channel.kind, Kind::Incoming { .. }));
        incoming.map(|(&connection, _)| connection).collect()
    }

    /// Sends offers on further routes, and returns the connections to close.
    pub(crate) fn handle_timeout(
        &mut self,
        now: Timestamp,
        is_used: impl Fn(ConnectionId) -> bool,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Vec<ConnectionId> {
        if self.check_at.take_if(|check_at| *check_at <= now).is_none() {
            return Vec::new();
        }
        let (mut expired, mut idle, mut timeouts) = (Vec::new(), Vec::new(), Vec::new());
        // An offer and its answer each wait once for a busy router.
        let handshake_timeout =
            OPEN_TIMEOUT + (2 * sessions.get_request_delay(now)).min(MAX_SIGNAL_DELAY);
        for (&connection, channel) in &mut self.channels {
            let timeout = match &mut channel.kind {
                Kind::Prepared { lent_until } => {
                    OFFER_LIFETIME.max(*lent_until - channel.active_at)
                }
                Kind::Outgoing { .. } if channel.is_open => {
                    if is_used(connection) {
                        channel.active_at = now;
                    } else {
                        idle.push((channel.active_at, connection));
                    }
                    self.outgoing_idle_timeout
                }
                Kind::Outgoing { answered_at: Some(_), .. } => handshake_timeout,
                Kind::Outgoing { peer, routes, .. } => {
                    if let Some(description) = &channel.description
                        && let Some(route) =
                            routes.add_route(now, channel.active_at, sessions, peer)
                    {
                        send_offer(sessions, route, *peer, connection, description, outbox);
                    }
                    let hedge_at = routes.get_hedge_time(now, channel.active_at, sessions);
                    timeouts.extend((hedge_at > now).then_some(hedge_at));
                    timeouts.push(now + ROUTE_CHECK_INTERVAL);
                    handshake_timeout
                }
                Kind::Incoming { .. } if channel.is_open => INCOMING_IDLE_TIMEOUT,
                Kind::Incoming { .. } => handshake_timeout,
            };
            match channel.active_at + timeout {
                expires_at if expires_at <= now => expired.push(connection),
                expires_at => timeouts.push(expires_at),
            }
        }
        timeouts.extend(Some(self.prepare_at).filter(|prepare_at| *prepare_at > now));
        self.check_at = timeouts.into_iter().min();
        idle.sort_unstable();
        expired.extend(
            idle.iter().rev().skip(MAX_IDLE_OUTGOING_COUNT).map(|&(_, connection)| connection),
        );
        expired
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.check_at
    }
}

/// The DTLS server's end of a channel opens half a round trip before the client's, so the end that sends first must be
/// the server. By default that is the offerer (journal/new-viewer-round-trips.md). The driver rejects a malformed `offer`.
fn make_offerer_dtls_client(offer: SessionDescription) -> SessionDescription {
    Description::decode(&offer)
        .map_or(offer, |description| Description { role: DtlsRole::Client, ..description }.encode())
}

fn send_offer(
    sessions: &Sessions,
    route: Route,
    to: PeerAddress,
    connection: ConnectionId,
    description: &SessionDescription,
    outbox: &mut Outbox,
) {
    if let Some(from) = sessions.get_address() {
        let [from, to] = route.order_addresses(from, to);
        let (offer, body) = (OfferId(connection.0), SignalBody::Offer(description.clone()));
        outbox.send_control(route.session_connection, SignalMessage { from, to, offer, body });
    }
}

/// Sends on `preferred_connection` if that session still exists, and otherwise on the best one for `to`.
pub(crate) fn send_signal(
    sessions: &Sessions,
    preferred_connection: Option<ConnectionId>,
    to: PeerAddress,
    offer: OfferId,
    body: SignalBody,
    outbox: &mut Outbox,
) {
    let preferred =
        sessions.list().iter().find(|session| Some(session.connection) == preferred_connection);
    if let (Some(session), Some(from)) =
        (preferred.or_else(|| sessions.rank_for(&to).next()), sessions.get_address())
    {
        outbox.send_control(session.connection, SignalMessage { from, to, offer, body });
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackRef, PackSerial, SigningKey};
    use blindcast_protocol::{Priority, RequestId, RouterId, session::Role, transfer::ReadOrigin};
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn offer_at_the_limit_displaces_only_an_idle_second_channel() {
        let mut channels = Channels::new(Role::Tab);
        channels.max_incoming_count = 3;
        let (identity, rng) = (SigningKey::from_seed(&[1; 32]), StdRng::seed_from_u64(1));
        let (sessions, outbox) =
            (Sessions::new(Vec::new(), identity, Role::Tab, rng), &mut Outbox::default());
        let offers: [(u64, u8, &[u8]); 6] = [
            (0, 1, &[1]),
            (1, 2, &[1, 2]),
            (2, 2, &[1, 2, 2]),
            (5, 3, &[1, 2, 2]),
            (6, 3, &[1, 2, 3]),
            (20, 4, &[1, 2, 3]),
        ];
        for (time_s, peer, expected_peers) in offers {
            let now = Timestamp(time_s * 1_000_000);
            let from = PeerAddress { id: PeerId([peer; 16]), gateway: RouterId(0), standby: None };
            let body = SignalBody::Offer(SessionDescription(Default::default()));
            let signal = SignalMessage { from, to: from, offer: OfferId(time_s), body };
            let displaced =
                channels.handle_signal(now, ConnectionId(0), signal, true, &sessions, outbox);
            displaced.and_then(|connection| channels.remove(connection));
            let connections = channels.list_incoming();
            if channels.count_open() < connections.len() {
                channels.handle_opened(now, connections[connections.len() - 1]);
            }
            let peers =
                connections.iter().map(|connection| channels.get_peer(*connection).unwrap().0[0]);
            assert_eq!(Vec::from_iter(peers), expected_peers, "time_s {time_s}");
        }
    }

    fn create_sessions(role: Role) -> Sessions {
        Sessions::new(Vec::new(), SigningKey::from_seed(&[1; 32]), role, StdRng::seed_from_u64(1))
    }

    const PEER: PeerAddress =
        PeerAddress { id: PeerId([1; 16]), gateway: RouterId(0), standby: None };

    #[test]
    fn answerer_is_the_dtls_server_only_if_it_sends_first() {
        let offer = Description {
            ufrag: "u".repeat(4),
            password: "p".repeat(22),
            fingerprint: [0; 32],
            role: DtlsRole::Either,
            is_socket_shared: false,
            candidates: Vec::new(),
        };
        let read = Read {
            request: RequestId(1),
            pack: PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 },
            slices: Vec::new(),
            priority: Priority::Seek,
            deadline: None,
            origin: ReadOrigin::Store,
            capability: None,
        };
        for (body, expected) in [
            (SignalBody::Offer(offer.encode()), DtlsRole::Either),
            (SignalBody::OfferWithRead(offer.encode(), Box::new(read)), DtlsRole::Client),
        ] {
            let signal = SignalMessage { from: PEER, to: PEER, offer: OfferId(1), body };
            let (sessions, mut outbox) = (create_sessions(Role::Tab), Outbox::default());
            let (mut channels, now) = (Channels::new(Role::Tab), Timestamp(0));
            channels.handle_signal(now, ConnectionId(0), signal, true, &sessions, &mut outbox);
            let Some(Output::AcceptOffer { offer, .. }) = outbox.pop() else {
                panic!("expected AcceptOffer");
            };
            assert_eq!(Description::decode(&offer).unwrap().role, expected);
        }
    }

    #[test]
    fn offers_are_replaced_at_once_except_during_the_first_handshakes() {
        let (sessions, outbox) = (create_sessions(Role::Client), &mut Outbox::default());
        let mut channels = Channels::new(Role::Client);
        channels.prepare_offers(Timestamp(0), 4, outbox);
        for (time_ms, is_opened, expected_count) in [(0, false, 3), (200, true, 4), (201, false, 4)]
        {
            let now = Timestamp(time_ms * 1000);
            let offer = OfferId(channels.list_prepared().next().unwrap().0);
            channels.bind_offer(now, offer, (RouterId(0), PEER), &sessions);
            if is_opened {
                channels.handle_opened(now, ConnectionId(offer.0));
            }
            channels.prepare_offers(now, 4, outbox);
            assert_eq!(channels.list_prepared().count(), expected_count, "time_ms {time_ms}");
        }
    }
}
