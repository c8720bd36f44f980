//! What happens to a burst of packets between a host's socket and the receiver's downlink.

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_testkit::network::{AccessLink, Internet, LinkQueue, Path, Transmission};
use blindcast_transport::{ConnectionKind, shaping::Direction};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// No packet arrives sooner. This bounds how far parallel shards may run ahead of each other.
pub(crate) const MIN_LATENCY: Duration = Duration::from_millis(1);

/// Returns the one-way delay from `sender` to `receiver`, without jitter and queues.
pub(crate) fn get_latency(
    internet: &Internet,
    sender: &AccessLink,
    receiver: &AccessLink,
) -> Duration {
    Duration::from_micros((internet.get_latency_s(sender, receiver) * 1e6) as u64).max(MIN_LATENCY)
}

/// The state of a host's access link.
pub(super) struct Modem {
    pub(super) access_link: AccessLink,
    pub(super) uplink: LinkQueue,
    pub(super) downlink: LinkQueue,
    pub(super) rng: SmallRng,
}

impl Modem {
    pub(super) fn new(access_link: AccessLink, seed: u64) -> Self {
        Self {
            access_link,
            uplink: LinkQueue::new(&access_link, Direction::Uplink),
            downlink: LinkQueue::new(&access_link, Direction::Downlink),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Returns what the queues and the jitter add to a round trip.
    pub(super) fn get_round_trip_delay(&self, now: Timestamp, kind: ConnectionKind) -> Duration {
        let directions = [(&self.uplink, Direction::Uplink), (&self.downlink, Direction::Downlink)];
        directions
            .map(|(queue, direction)| {
                queue.get_delay(now, kind) + self.access_link.get_jitter(now, direction)
            })
            .iter()
            .sum()
    }
}

/// The way from a host to the other end of one connection.
pub(super) struct Route {
    kind: ConnectionKind,
    pub(super) remote: AccessLink,
    pub(super) latency: Duration,
    pub(super) rtt: Duration,
    /// The probability that a packet survives both access links.
    pub(super) delivery_ratio: f64,
    /// Packets that arrive before the next random loss.
    intact_count: u64,
}

impl Route {
    pub(super) fn new(
        internet: &Internet,
        modem: &mut Modem,
        kind: ConnectionKind,
        remote: AccessLink,
    ) -> Self {
        let own = &modem.access_link;
        let latency = get_latency(internet, own, &remote);
        let rtt = latency + get_latency(internet, &remote, own);
        let delivery_ratio = (1.0 - own.loss_ratio) * (1.0 - remote.loss_ratio);
        let intact_count = sample_intact_count(delivery_ratio, &mut modem.rng);
        Self { kind, remote, latency, rtt, delivery_ratio, intact_count }
    }
}

/// Samples the geometric distribution, which makes losses independent.
fn sample_intact_count(delivery_ratio: f64, rng: &mut SmallRng) -> u64 {
    if delivery_ratio < 1.0 { rng.random::<f64>().log(delivery_ratio) as u64 } else { u64::MAX }
}

pub(super) struct RoutedPath<'a>(pub(super) &'a mut Modem, pub(super) &'a mut Route);

impl Path for RoutedPath<'_> {
    fn transmit(&mut self, now: Timestamp, length: u32, packet_count: u32) -> Transmission {
        let Self(modem, route) = self;
        let (kind, packet_length) = (route.kind, length.div_ceil(packet_count));
        let queued_count =
            packet_count.min(modem.uplink.get_free_length(now, kind).div_ceil(packet_length));
        let start_time = now + modem.uplink.get_delay(now, kind);
        let exit_time = modem.uplink.push(now, kind, length.min(queued_count * packet_length));
        let (mut lost_count, mut following_count) = (packet_count - queued_count, queued_count);
        while route.intact_count < following_count.into() {
            lost_count += 1;
            following_count -= route.intact_count as u32 + 1;
            route.intact_count = sample_intact_count(route.delivery_ratio, &mut modem.rng);
        }
        route.intact_count -= u64::from(following_count);
        let get_jitter = |sender: &AccessLink, receiver: &AccessLink| {
            sender.get_jitter(now, Direction::Uplink)
                + receiver.get_jitter(now, Direction::Downlink)
        };
        let jitter = get_jitter(&modem.access_link, &route.remote);
        let return_delay =
            get_jitter(&route.remote, &modem.access_link) + modem.downlink.get_delay(now, kind);
        let first_exit_time =
            Timestamp(start_time.0 + (exit_time.0 - start_time.0) / u64::from(packet_count));
        Transmission {
            arrival_time: exit_time + (route.latency + jitter),
            acknowledgement_time: first_exit_time + (route.rtt + jitter + return_delay),
            lost_count,
            following_count: if queued_count < packet_count { 0 } else { following_count },
        }
    }
}
