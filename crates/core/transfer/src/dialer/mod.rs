//! Decides to which peers data channels are opened, and measures what a channel costs.
//!
//! Before a channel opens, only the round trip through the routers is known. The dialer learns
//! how the round trips and handshakes of this peer's channels relate to that.

mod channels;
mod nat_detector;
mod offer_routes;
mod reachability;

use std::time::Duration;

use blindcast_protocol::{
    ConnectionId, Outbox, Timestamp,
    nat::NatBehavior,
    session::Role,
    signal::{SessionDescription, Source},
    transfer::{EchoReply, TransferMessage},
};
use rustc_hash::FxHashMap;

use self::{channels::Channels, nat_detector::NatDetector, reachability::Reachability};
use crate::{failures::RecentFailures, sessions::Sessions};

/// Round trips from an answer to an open channel, until one is measured: ICE, DTLS and SCTP.
const HANDSHAKE_RTT_COUNT: f64 = 3.0;

/// Outgoing channels up to which copies open several to one source.
const MAX_OUTGOING_COUNT: usize = 64;

/// The same for copies of last replicas.
const MAX_URGENT_OUTGOING_COUNT: usize = 80;

/// The downlink per simultaneous offer: its answer, handshake and first flight then take under 400 ms.
const BYTES_PER_S_PER_OFFER: f64 = 40_000.0;

/// One for each holder of a pack.
const MIN_OFFER_COUNT: usize = 3;

/// Returns how many offers a request may carry on a downlink of `bytes_per_s`, if that is known.
pub(crate) fn count_affordable_offers(bytes_per_s: Option<f64>) -> usize {
    bytes_per_s
        .map_or(usize::MAX, |rate| MIN_OFFER_COUNT.max((rate / BYTES_PER_S_PER_OFFER) as usize))
}

/// A duration as a multiple of the round trip through the routers.
#[derive(Debug, Default)]
struct RelayRttRatio(Option<f64>);

impl RelayRttRatio {
    /// A moving average in which a retransmission timeout has little weight.
    fn record_sample(&mut self, duration: Duration, relay_rtt: Duration) {
        let sample = duration.div_duration_f64(relay_rtt);
        self.0 =
            Some(self.0.map_or(sample, |mean| mean + (sample.min(2.0 * mean + 1.0) - mean) / 4.0));
    }
}

#[derive(Debug)]
struct ChannelMeasurement {
    /// `None` if the peer's round trip to its router is unknown.
    relay_rtt: Option<Duration>,
    /// The lowest sample.
    rtt: Option<Duration>,
}

/// An outgoing channel, open or not.
pub(crate) struct DialedChannel {
    pub(crate) connection: ConnectionId,
    pub(crate) rtt: Duration,
    pub(crate) expected_open_at: Option<Timestamp>,
}

#[derive(Debug)]
pub(crate) struct Dialer {
    pub(crate) channels: Channels,
    pub(crate) reachability: Reachability,
    pub(crate) nat: NatDetector,
    pub(crate) unreachable_peers: RecentFailures,
    /// The connection of an `Output::ProbeStunServers`, until the driver describes or closes it.
    pub(crate) unsent_probe: Option<ConnectionId>,
    measurements: FxHashMap<ConnectionId, ChannelMeasurement>,
    rtt_ratio: RelayRttRatio,
    handshake_ratio: RelayRttRatio,
}

impl Dialer {
    pub(crate) fn new(role: Role, is_relay_only: bool, is_filter_test_repeated: bool) -> Self {
        Self {
            channels: Channels::new(role),
            reachability: Reachability::new(is_relay_only),
            nat: NatDetector::new(role, is_filter_test_repeated),
            unreachable_peers: RecentFailures::default(),
            unsent_probe: None,
            measurements: FxHashMap::default(),
            rtt_ratio: RelayRttRatio::default(),
            handshake_ratio: RelayRttRatio::default(),
        }
    }

    pub(crate) fn allow_peers(&mut self, now: Timestamp) {
        self.reachability = Reachability::new(false);
        self.reachability.handle_session_started(now);
    }

    /// Returns whether to ask the gateway for tabs with which to test the network.
    pub(crate) fn handle_test_timeouts(&mut self, now: Timestamp, outbox: &mut Outbox) -> bool {
        let is_dialing = || {
            let channels = &self.channels;
            let has_lent_offer =
                channels.list_available(now).count() < channels.list_prepared().count();
            self.nat.profile.ipv4 != NatBehavior::Unknown
                && (has_lent_offer || channels.list_outgoing().next().is_some())
        };
        self.reachability.handle_timeout(now, is_dialing) | self.nat.handle_timeout(now, outbox)
    }

    /// Returns false if data channels are disabled or known to fail.
    pub(crate) fn is_direct(&self) -> bool {
        self.reachability.is_direct != Some(false)
    }

    /// Returns whether a channel between this peer and `source` is expected to open.
    pub(crate) fn can_connect(&self, now: Timestamp, source: &Source) -> bool {
        self.is_direct()
            && source.is_direct
            && source.nat.can_connect(self.nat.profile)
            && !self.unreachable_peers.contains(now, source.get_id())
    }

    /// Returns the channels to `source`, and starts those that are missing from `channel_count`.
    pub(crate) fn connect(
        &mut self,
        now: Timestamp,
        source: &Source,
        channel_count: usize,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Vec<DialedChannel> {
        let Some(gateway) = sessions.list().first() else { return Vec::new() };
        let relay_rtt = gateway.rtt + source.get_rtt();
        let expected_rtt = relay_rtt.mul_f64(self.rtt_ratio.0.unwrap_or(1.0));
        let open_delay =
            relay_rtt.mul_f64(1.0 + self.handshake_ratio.0.unwrap_or(HANDSHAKE_RTT_COUNT));
        let channels = self.channels.connect(now, source.address, channel_count, sessions, outbox);
        let dialed = channels.into_iter().map(|channel| {
            let measurement =
                self.measurements.entry(channel.connection).or_insert(ChannelMeasurement {
                    relay_rtt: (source.rtt_ms > 0).then_some(relay_rtt),
                    rtt: None,
                });
            DialedChannel {
                connection: channel.connection,
                rtt: measurement.rtt.unwrap_or(expected_rtt),
                expected_open_at: channel.connecting_since.map(|since| since + open_delay),
            }
        });
        dialed.collect()
    }

    /// Returns how many further parallel channels a fetch may open.
    pub(crate) fn count_spare_channels(&self, is_urgent: bool) -> usize {
        let max_count = if is_urgent { MAX_URGENT_OUTGOING_COUNT } else { MAX_OUTGOING_COUNT };
        max_count.saturating_sub(self.channels.list_outgoing().count())
    }

    /// Returns the prepared offers and open channels that a change of the public address has made useless.
    pub(crate) fn handle_described(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        description: SessionDescription,
        sessions: &Sessions,
        outbox: &mut Outbox,
    ) -> Vec<ConnectionId> {
        self.unsent_probe.take_if(|probe| *probe == connection);
        let has_moved = self.nat.handle_described(now, connection, &description, sessions, outbox);
        self.channels.handle_described(now, connection, description, sessions, outbox);
        if self.nat.profile.ipv4 == NatBehavior::Symmetric {
            // STUN has shown that UDP works, although most reachability tests would fail.
            self.reachability.handle_channel_opened();
        }
        if !has_moved {
            return Vec::new();
        }
        self.unreachable_peers = RecentFailures::default();
        let channels = self.channels.list_prepared().chain(self.channels.list_open());
        channels.filter(|other| *other < connection).collect()
    }

    /// Returns false if `connection` is not a data channel.
    pub(crate) fn handle_opened(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        outbox: &mut Outbox,
    ) -> bool {
        self.nat.handle_opened(connection, outbox);
        if !self.channels.handle_opened(now, connection) {
            return false;
        }
        self.reachability.handle_channel_opened();
        if let Some(answered_at) = self.channels.get_answer_time(connection) {
            // It precedes the first read, so its reply waits behind no data.
            outbox.send_control(connection, TransferMessage::Echo { sent_at: now });
            if let Some(relay_rtt) =
                self.measurements.get(&connection).and_then(|measurement| measurement.relay_rtt)
            {
                self.handshake_ratio.record_sample(now - answered_at, relay_rtt);
            }
        }
        true
    }

    /// Returns the channel's round-trip time if `reply` has changed it.
    pub(crate) fn handle_echo(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reply: EchoReply,
    ) -> Option<Duration> {
        let measurement = self.measurements.get_mut(&connection)?;
        // The peer may have altered `sent_at`.
        let sample = now - reply.sent_at.max(self.channels.get_answer_time(connection)?);
        if let (None, Some(relay_rtt)) = (measurement.rtt, measurement.relay_rtt) {
            self.rtt_ratio.record_sample(sample, relay_rtt);
        }
        measurement.rtt.is_none_or(|rtt| sample < rtt).then(|| *measurement.rtt.insert(sample))
    }

    pub(crate) fn remove_connection(&mut self, now: Timestamp, connection: ConnectionId) {
        self.measurements.remove(&connection);
        self.unsent_probe.take_if(|probe| *probe == connection);
        let Some(failure) = self.channels.remove(connection) else { return };
        let mut others = self.channels.list_outgoing();
        if !others.any(|(peer, status)| peer == failure.peer && status.connecting_since.is_none()) {
            self.unreachable_peers.insert(now, failure.peer);
            if failure.is_answered {
                self.reachability.handle_handshake_failed(now);
            }
        }
    }
}
