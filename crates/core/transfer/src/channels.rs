//! A peer's data channels: prepared offers, signaling, reuse and expiry.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::{
    LinkId, Outbox, Output, PeerAddress, Timestamp,
    signal::{OfferId, PreparedOffer, SessionDescription, SignalBody, SignalMessage},
};

use crate::sessions::Sessions;

/// Allows for a lost DTLS or SCTP handshake packet, which is retransmitted after a second.
pub(crate) const OPEN_TIMEOUT: Duration = Duration::from_secs(4);

/// An unanswered offer is sent through both routers after this time, and again whenever its age has
/// doubled: a busy router needs longer to notice that the next router on the route has failed.
const RESEND_DELAY: Duration = Duration::from_millis(500);

/// Longer than any requester's idle timeout, so that the requester closes first.
const INCOMING_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Browsers slow down with more than a few dozen connections.
const MAX_INCOMING_COUNT: usize = 96;
const MAX_IDLE_OUTGOING_COUNT: usize = 24;

/// A prepared offer that was given to a router is not used elsewhere for this long.
const LEND_DURATION: Duration = Duration::from_secs(1);

/// A NAT may drop the mapping of a prepared offer without any sign.
const OFFER_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Debug)]
enum Kind {
    Prepared {
        lent_until: Timestamp,
    },
    Outgoing {
        peer: PeerAddress,
        answered_at: Option<Timestamp>,
        resend_at: Option<Timestamp>,
    },
    /// `reply_link` is the session on which the offer arrived last.
    Incoming {
        peer: PeerAddress,
        offer: OfferId,
        reply_link: LinkId,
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
    pub(crate) link: LinkId,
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
    channels: BTreeMap<LinkId, Channel>,
    outgoing_idle_timeout: Duration,
    pub(crate) max_incoming_count: usize,
    /// No channel needs attention before this time.
    check_at: Option<Timestamp>,
    /// No offer is prepared before this time.
    prepare_at: Timestamp,
}

impl Channels {
    pub(crate) fn new(outgoing_idle_timeout: Duration) -> Self {
        Self {
            channels: BTreeMap::new(),
            outgoing_idle_timeout,
            max_incoming_count: MAX_INCOMING_COUNT,
            check_at: None,
            prepare_at: Timestamp::default(),
        }
    }

    pub(crate) fn contains(&self, link: LinkId) -> bool {
        self.channels.contains_key(&link)
    }

    /// Returns the remote peer, whose identity the routers authenticated during signaling.
    pub(crate) fn get_peer(&self, link: LinkId) -> Option<PeerId> {
        match self.channels.get(&link)?.kind {
            Kind::Prepared { .. } => None,
            Kind::Outgoing { peer, .. } | Kind::Incoming { peer, .. } => Some(peer.id),
        }
    }

    /// Returns when the answer to an outgoing channel's offer arrived.
    pub(crate) fn get_answer_time(&self, link: LinkId) -> Option<Timestamp> {
        match self.channels.get(&link)?.kind {
            Kind::Outgoing { answered_at, .. } => answered_at,
            Kind::Prepared { .. } | Kind::Incoming { .. } => None,
        }
    }

    /// Returns whether copies may open parallel channels. Half of the limit is kept for other peers.
    pub(crate) fn has_spare_incoming(&self) -> bool {
        self.list_incoming().len() < self.max_incoming_count / 2
    }

    pub(crate) fn count_open(&self) -> usize {
        self.channels.values().filter(|channel| channel.is_open).count()
    }

    pub(crate) fn list_outgoing(&self) -> impl DoubleEndedIterator<Item = (PeerId, ChannelStatus)> {
        self.channels.iter().filter_map(|(&link, channel)| match channel.kind {
            Kind::Outgoing { peer, .. } => Some((
                peer.id,
                ChannelStatus {
                    link,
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

    fn create_offer(&mut self, now: Timestamp, outbox: &mut Outbox) -> LinkId {
        let link = outbox.allocate_link();
        outbox.push(Output::CreateOffer { link });
        let kind = Kind::Prepared { lent_until: Timestamp::default() };
        self.channels
            .insert(link, Channel { kind, description: None, is_open: false, active_at: now });
        self.schedule_check(now + OFFER_LIFETIME);
        link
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

    pub(crate) fn list_prepared(&self) -> impl DoubleEndedIterator<Item = LinkId> {
        let prepared = self
            .channels
            .iter()
            .filter(|(_, channel)| matches!(channel.kind, Kind::Prepared { .. }));
        prepared.map(|(&link, _)| link)
    }

    /// Returns the offers that a router may forward to peers of its choice.
    pub(crate) fn lend_offers(&mut self, now: Timestamp) -> Vec<PreparedOffer> {
        let lend = |(link, channel): (&LinkId, &mut Channel)| match (
            &mut channel.kind,
            &channel.description,
        ) {
            (Kind::Prepared { lent_until }, Some(description)) if *lent_until <= now => {
                *lent_until = now + LEND_DURATION;
                Some(PreparedOffer { id: OfferId(link.0), description: description.clone() })
            }
            _ => None,
        };
        self.channels.iter_mut().filter_map(lend).collect()
    }

    pub(crate) fn release_offer(&mut self, offer: OfferId) {
        if let Some(Channel { kind: Kind::Prepared { lent_until }, .. }) =
            self.channels.get_mut(&LinkId(offer.0))
        {
            *lent_until = Timestamp::default();
        }
    }

    /// Dedicates a prepared offer to `peer`. The first binding of an offer wins.
    pub(crate) fn bind_offer(&mut self, now: Timestamp, offer: OfferId, peer: PeerAddress) {
        if let Some(channel) = self.channels.get_mut(&LinkId(offer.0))
            && matches!(channel.kind, Kind::Prepared { .. })
        {
            channel.kind =
                Kind::Outgoing { peer, answered_at: None, resend_at: Some(now + RESEND_DELAY) };
            channel.active_at = now;
            self.schedule_check(now + RESEND_DELAY);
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
            self.record_traffic(now, channel.link);
        }
        while channels.len() < channel_count {
            let link = self.start_channel(now, peer, sessions, outbox);
            channels.push(ChannelStatus { link, connecting_since: Some(now) });
        }
        channels
    }

    fn start_channel(
        &mut self,
        now: Timestamp,
        peer: PeerAddress,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> LinkId {
        let is_available = |channel: &Channel| matches!(channel.kind, Kind::Prepared { lent_until } if lent_until <= now);
        let prepared =
            self.channels.iter().find(|(_, channel)| is_available(channel)).map(|(&link, _)| link);
        let link = prepared.unwrap_or_else(|| self.create_offer(now, outbox));
        self.bind_offer(now, OfferId(link.0), peer);
        self.send_description(link, None, sessions, outbox);
        link
    }

    /// Sends an offer on `session_link` if there is one, and an answer on the offer's session.
    fn send_description(
        &self,
        link: LinkId,
        session_link: Option<LinkId>,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) {
        let Some(Channel { kind, description: Some(description), .. }) = self.channels.get(&link)
        else {
            return;
        };
        match *kind {
            Kind::Prepared { .. } => {}
            Kind::Outgoing { peer, .. } => {
                let body = SignalBody::Offer(description.clone());
                send_signal(sessions, session_link, peer, OfferId(link.0), body, outbox);
            }
            Kind::Incoming { peer, offer, reply_link } => {
                let body = SignalBody::Answer(description.clone());
                send_signal(sessions, Some(reply_link), peer, offer, body, outbox);
            }
        }
    }

    pub(crate) fn handle_described(
        &mut self,
        link: LinkId,
        description: SessionDescription,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) {
        if let Some(channel) = self.channels.get_mut(&link) {
            channel.description = Some(description);
            self.send_description(link, None, sessions, outbox);
        }
    }

    /// Returns the link to close if `signal` rejects an offer.
    pub(crate) fn handle_signal(
        &mut self,
        now: Timestamp,
        session_link: LinkId,
        signal: SignalMessage,
        is_accepting: bool,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Option<LinkId> {
        let SignalMessage { from, offer, body, .. } = signal;
        let answer = match body {
            SignalBody::Offer(description) => {
                if !(is_accepting
                    && self.accept_offer(
                        now,
                        session_link,
                        from,
                        PreparedOffer { id: offer, description },
                        sessions,
                        outbox,
                    ))
                {
                    send_signal(
                        sessions,
                        Some(session_link),
                        from,
                        offer,
                        SignalBody::Reject,
                        outbox,
                    );
                }
                return None;
            }
            SignalBody::Answer(description) => Some(description),
            SignalBody::Reject => None,
        };
        // The reply may overtake the router's message that names the offer's addressee.
        self.bind_offer(now, offer, from);
        let link = LinkId(offer.0);
        let Kind::Outgoing { peer, answered_at, resend_at } =
            &mut self.channels.get_mut(&link)?.kind
        else {
            return None;
        };
        if peer.id != from.id {
            return None;
        }
        let Some(answer) = answer else { return answered_at.is_none().then_some(link) };
        (*answered_at, *resend_at) = (answered_at.or(Some(now)), None);
        outbox.push(Output::AcceptAnswer { link, answer });
        None
    }

    fn accept_offer(
        &mut self,
        now: Timestamp,
        session_link: LinkId,
        from: PeerAddress,
        offer: PreparedOffer,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> bool {
        let mut incoming_count = 0;
        for (&link, channel) in &mut self.channels {
            let Kind::Incoming { peer, offer: known_offer, reply_link } = &mut channel.kind else {
                continue;
            };
            if (peer.id, *known_offer) == (from.id, offer.id) {
                *reply_link = session_link;
                self.send_description(link, None, sessions, outbox);
                return true;
            }
            incoming_count += 1;
        }
        if incoming_count >= self.max_incoming_count {
            return false;
        }
        let link = outbox.allocate_link();
        outbox.push(Output::AcceptOffer { link, offer: offer.description });
        let kind = Kind::Incoming { peer: from, offer: offer.id, reply_link: session_link };
        self.channels
            .insert(link, Channel { kind, description: None, is_open: false, active_at: now });
        self.schedule_check(now + OPEN_TIMEOUT);
        true
    }

    /// Returns false if `link` is not a data channel.
    pub(crate) fn handle_opened(&mut self, now: Timestamp, link: LinkId) -> bool {
        let Some(channel) = self.channels.get_mut(&link) else { return false };
        (channel.is_open, channel.active_at, channel.description) = (true, now, None);
        self.schedule_check(now + self.outgoing_idle_timeout);
        true
    }

    /// Returns false if `link` is not a data channel.
    pub(crate) fn record_traffic(&mut self, now: Timestamp, link: LinkId) -> bool {
        self.channels.get_mut(&link).map(|channel| channel.active_at = now).is_some()
    }

    /// Delays further offers if `link` is a prepared one, since the browser may be at its limit.
    pub(crate) fn handle_driver_failure(&mut self, now: Timestamp, link: LinkId) {
        if self
            .channels
            .get(&link)
            .is_some_and(|channel| matches!(channel.kind, Kind::Prepared { .. }))
        {
            self.prepare_at = now + RESEND_DELAY;
            self.schedule_check(self.prepare_at);
        }
    }

    pub(crate) fn remove(&mut self, link: LinkId) -> Option<ConnectFailure> {
        match self.channels.remove(&link)? {
            Channel { kind: Kind::Outgoing { peer, answered_at, .. }, is_open: false, .. } => {
                Some(ConnectFailure { peer: peer.id, is_answered: answered_at.is_some() })
            }
            _ => None,
        }
    }

    pub(crate) fn list_incoming(&self) -> Vec<LinkId> {
        let incoming = self
            .channels
            .iter()
            .filter(|(_, channel)| matches!(channel.kind, Kind::Incoming { .. }));
        incoming.map(|(&link, _)| link).collect()
    }

    /// Resends offers, and returns the links to close.
    pub(crate) fn handle_timeout(
        &mut self,
        now: Timestamp,
        is_used: impl Fn(LinkId) -> bool,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Vec<LinkId> {
        if self.check_at.take_if(|check_at| *check_at <= now).is_none() {
            return Vec::new();
        }
        let (mut expired, mut resent, mut idle, mut timeouts) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (&link, channel) in &mut self.channels {
            let timeout = match &mut channel.kind {
                Kind::Prepared { lent_until } => {
                    OFFER_LIFETIME.max(*lent_until - channel.active_at)
                }
                Kind::Outgoing { .. } if channel.is_open => {
                    if is_used(link) {
                        channel.active_at = now;
                    } else {
                        idle.push((channel.active_at, link));
                    }
                    self.outgoing_idle_timeout
                }
                Kind::Outgoing { resend_at, .. } => {
                    if let Some(resend_at) = resend_at.as_mut().filter(|at| **at <= now) {
                        *resend_at = now + (now - channel.active_at).max(RESEND_DELAY);
                        resent.push(link);
                    }
                    timeouts.extend(*resend_at);
                    OPEN_TIMEOUT
                }
                Kind::Incoming { .. } if channel.is_open => INCOMING_IDLE_TIMEOUT,
                Kind::Incoming { .. } => OPEN_TIMEOUT,
            };
            match channel.active_at + timeout {
                expires_at if expires_at <= now => expired.push(link),
                expires_at => timeouts.push(expires_at),
            }
        }
        self.check_at = timeouts.into_iter().min();
        for link in resent {
            for session in sessions.list() {
                self.send_description(link, Some(session.link), sessions, outbox);
            }
        }
        idle.sort_unstable();
        expired.extend(idle.iter().rev().skip(MAX_IDLE_OUTGOING_COUNT).map(|&(_, link)| link));
        expired
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.check_at
    }
}

/// Sends on `preferred_link` if that session still exists, and otherwise on the best one for `to`.
pub(crate) fn send_signal(
    sessions: &Sessions,
    preferred_link: Option<LinkId>,
    to: PeerAddress,
    offer: OfferId,
    body: SignalBody,
    outbox: &mut Outbox,
) {
    let preferred = sessions.list().iter().find(|session| Some(session.link) == preferred_link);
    if let (Some(session), Some(from)) =
        (preferred.or_else(|| sessions.rank_for(&to).next()), sessions.get_address())
    {
        outbox.send_control(session.link, SignalMessage { from, to, offer, body });
    }
}
