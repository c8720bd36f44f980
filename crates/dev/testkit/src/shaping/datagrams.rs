//! The UDP datagrams of one node, on their way through its NAT, its access link and their paths.
//!
//! The sender computes when a datagram reaches the remote link. If the remote host has a shaper
//! too, the datagram leaves early with its remaining delay in a header, and waits there. One system
//! call and one wake-up then carry a batch (journal/bench-cpu.md).

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::{ConnectionKind, shaping::Direction};
use rustc_hash::FxHashMap;

use super::{
    RemoteHosts,
    nat::Gateway,
    wire::{SharedWire, get_release_time},
};
use crate::network::AccessLink;

const IP_AND_UDP_HEADER_LENGTH: u32 = 28;

/// The first bytes of a STUN binding success response.
const BINDING_SUCCESS_PREFIX: [u8; 2] = [1, 1];

/// Precedes a datagram's remaining delay in microseconds. Neither STUN nor DTLS starts with this
/// byte (RFC 7983), and no other marker has its value.
const DELAY_MARKER: u8 = 0xfd;
const DELAY_HEADER_LENGTH: usize = 1 + size_of::<u32>();

/// Bounds a batch, which must fit into the receiver's socket buffer.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(8);

/// A batch leaves at least this long before it is due, which covers a late timer.
const MIN_BATCH_LEAD: Duration = Duration::from_millis(2);

/// The times at which a process wakes up for datagrams. They are as far apart as its link's jitter varies, so
/// rounding to them adds a smaller error than that, and none on average. Processes have different phases.
#[derive(Clone, Copy)]
struct WakeTimes {
    interval_us: u64,
    phase_us: u64,
}

impl WakeTimes {
    fn new(link: &AccessLink) -> Self {
        let interval = Duration::from_secs_f64(link.jitter_s).min(MAX_BATCH_INTERVAL / 2);
        let interval_us = (interval.as_micros() as u64).max(1);
        Self { interval_us, phase_us: u64::from(std::process::id()) * 1000 % interval_us }
    }

    fn round_down(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_sub((time.0 + self.phase_us) % self.interval_us))
    }

    fn get_release_time(self, arrival_time: Timestamp) -> Timestamp {
        self.round_down(Timestamp(get_release_time(arrival_time).0 + self.interval_us / 2))
    }
}

struct Path {
    remote: AccessLink,
    latency: Duration,
    /// The remote host reads the delay header. A STUN server or a browser does not.
    is_remote_shaped: bool,
    /// When the latest batch leaves.
    batch_time: Timestamp,
    /// Batches are read with different delays, which must not reorder their datagrams.
    last_arrival: Timestamp,
}

impl Path {
    fn new(link: &AccessLink, hosts: &RemoteHosts, address: SocketAddr) -> Self {
        let (remote, unknown) = ((hosts.find_host)(address), AccessLink::new(f64::INFINITY, 0.0));
        let located = remote.unwrap_or(AccessLink { is_router: true, ..unknown });
        Self {
            remote: remote.unwrap_or(unknown),
            latency: Duration::from_secs_f64(hosts.internet.get_latency_s(link, &located)),
            is_remote_shaped: !located.is_router,
            batch_time: Timestamp::default(),
            last_arrival: Timestamp::default(),
        }
    }

    /// Returns when a datagram that is sent at `now` leaves. On an idle path it does so at once.
    fn join_batch(&mut self, now: Timestamp, wake_times: WakeTimes) -> Timestamp {
        if self.batch_time < now {
            let interval = self.latency.saturating_sub(MIN_BATCH_LEAD).min(MAX_BATCH_INTERVAL);
            self.batch_time = now.max(wake_times.round_down(self.batch_time + interval));
        }
        self.batch_time
    }
}

struct Datagram {
    remote: SocketAddr,
    bytes: Vec<u8>,
    /// Set if `bytes` starts with a delay header, which is filled in when the datagram leaves.
    arrival_time: Option<Timestamp>,
}

/// Datagrams by time, and then in order of insertion.
#[derive(Default)]
struct DelayQueue {
    datagrams: BTreeMap<(Timestamp, u64), Datagram>,
    insertion_count: u64,
}

impl DelayQueue {
    fn push(&mut self, time: Timestamp, datagram: Datagram) {
        self.insertion_count += 1;
        self.datagrams.insert((time, self.insertion_count), datagram);
    }

    fn get_first_time(&self) -> Option<Timestamp> {
        self.datagrams.first_key_value().map(|((time, _), _)| *time)
    }

    fn pop_if(&mut self, is_due: impl Fn(Timestamp) -> bool) -> Option<(Timestamp, Datagram)> {
        let entry = self.datagrams.first_entry().filter(|entry| is_due(entry.key().0))?;
        Some((entry.key().0, entry.remove()))
    }
}

pub(super) struct Datagrams {
    link: AccessLink,
    hosts: Arc<RemoteHosts>,
    wire: SharedWire,
    wake_times: WakeTimes,
    pub(super) gateway: Gateway,
    paths: FxHashMap<SocketAddr, Path>,
    /// Received from the socket, by the time at which they reach the NAT and the downlink.
    in_flight: DelayQueue,
    /// By release time. Indexed by [`Direction`].
    delayed: [DelayQueue; 2],
}

impl Datagrams {
    pub(super) fn new(link: AccessLink, hosts: Arc<RemoteHosts>, wire: SharedWire) -> Self {
        Self {
            link,
            hosts,
            wire,
            wake_times: WakeTimes::new(&link),
            gateway: Gateway::new(link),
            paths: FxHashMap::default(),
            in_flight: DelayQueue::default(),
            delayed: Default::default(),
        }
    }

    /// Returns `None` if the datagram is lost or filtered.
    pub(super) fn send_datagram(
        &mut self,
        now: Timestamp,
        destination: SocketAddr,
        mut bytes: Vec<u8>,
    ) -> Option<()> {
        // DTLS starts when an ICE check succeeds, so this delays a handshake exactly once.
        let is_check_response = bytes.starts_with(&BINDING_SUCCESS_PREFIX);
        let remote = self.gateway.translate_outbound(now, destination, &mut bytes)?;
        let exit_time = self.pass_link(now, Direction::Uplink, &bytes)?;
        let (link, wake_times, path) = (self.link, self.wake_times, self.get_path(remote));
        let time = exit_time + path.latency;
        let (release_time, arrival_time) = if is_check_response {
            // Later datagrams overtake this one.
            (get_release_time(time + link.get_handshake_delay(&path.remote)), None)
        } else if path.is_remote_shaped {
            bytes.splice(..0, [DELAY_MARKER; DELAY_HEADER_LENGTH]);
            (path.join_batch(now, wake_times), Some(time))
        } else {
            (get_release_time(time), None)
        };
        self.delayed[Direction::Uplink as usize]
            .push(release_time, Datagram { remote, bytes, arrival_time });
        Some(())
    }

    pub(super) fn receive_datagram(
        &mut self,
        now: Timestamp,
        remote: SocketAddr,
        mut bytes: Vec<u8>,
    ) {
        let mut time = now;
        if let Some(&[DELAY_MARKER, ref delay_us @ ..]) = bytes.first_chunk::<DELAY_HEADER_LENGTH>()
        {
            let delay = Duration::from_micros(u32::from_be_bytes(*delay_us).into());
            bytes.drain(..DELAY_HEADER_LENGTH);
            let path = self.get_path(remote);
            time = path.last_arrival.max(now + delay);
            path.last_arrival = time;
        }
        self.in_flight.push(time, Datagram { remote, bytes, arrival_time: None });
    }

    pub(super) fn pop_datagrams(
        &mut self,
        now: Timestamp,
        direction: Direction,
    ) -> Vec<(SocketAddr, Vec<u8>)> {
        while direction == Direction::Downlink
            && let Some((time, datagram)) =
                self.in_flight.pop_if(|time| self.wake_times.get_release_time(time) <= now)
        {
            self.enter_downlink(time, datagram);
        }
        let queue = &mut self.delayed[direction as usize];
        let release = |(_, Datagram { remote, mut bytes, arrival_time })| {
            if let Some(time) = arrival_time {
                let delay_us = (time - now).as_micros() as u32;
                bytes[1..DELAY_HEADER_LENGTH].copy_from_slice(&delay_us.to_be_bytes());
            }
            (remote, bytes)
        };
        std::iter::from_fn(|| queue.pop_if(|time| time <= now)).map(release).collect()
    }

    pub(super) fn get_deadline(&self, direction: Direction) -> Option<Timestamp> {
        let arrival_time =
            self.in_flight.get_first_time().filter(|_| direction == Direction::Downlink);
        let release_time = self.delayed[direction as usize].get_first_time();
        let entry_time = arrival_time.map(|time| self.wake_times.get_release_time(time));
        release_time.into_iter().chain(entry_time).min()
    }

    /// Returns `None` if the datagram is lost or filtered.
    fn enter_downlink(&mut self, time: Timestamp, mut datagram: Datagram) -> Option<()> {
        let Datagram { remote, bytes, .. } = &mut datagram;
        let is_from_router = self.get_path(*remote).remote.is_router;
        *remote = self.gateway.translate_inbound(time, *remote, is_from_router, bytes)?;
        let exit_time = self.pass_link(time, Direction::Downlink, bytes)?;
        let release_time = self.wake_times.get_release_time(exit_time);
        self.delayed[Direction::Downlink as usize].push(release_time, datagram);
        Some(())
    }

    fn pass_link(&self, now: Timestamp, direction: Direction, bytes: &[u8]) -> Option<Timestamp> {
        let length = bytes.len() as u32 + IP_AND_UDP_HEADER_LENGTH;
        self.wire.lock().transmit(now, direction, ConnectionKind::DataChannel, length)
    }

    fn get_path(&mut self, remote: SocketAddr) -> &mut Path {
        self.paths.entry(remote).or_insert_with(|| Path::new(&self.link, &self.hosts, remote))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATAGRAM_COUNT: u8 = 100;
    const SEND_INTERVAL: Duration = Duration::from_micros(500);

    /// Sends datagrams of 1,250 bytes at twice the uplink's rate over a path of 20 ms. Returns the
    /// number of times at which some left the sender, and each datagram with its time of delivery.
    fn transfer_datagrams(is_receiver_known: bool) -> (usize, Vec<(u8, Duration)>) {
        let link = AccessLink {
            downlink_bytes_per_s: f64::INFINITY,
            buffer_s: 1.0,
            ..AccessLink::new(10.0, 40.0)
        };
        let find_host = Box::new(move |_| is_receiver_known.then_some(link));
        let hosts = Arc::new(RemoteHosts { find_host, ..RemoteHosts::default() });
        let [mut sender, mut receiver] =
            [(); 2].map(|()| Datagrams::new(link, hosts.clone(), SharedWire::new(link)));
        let (address, start) = (SocketAddr::from(([127, 0, 0, 1], 5000)), Timestamp(1_000_000));
        let (mut batch_count, mut deliveries) = (0, Vec::new());
        for step in 0..u8::MAX {
            let now = start + SEND_INTERVAL * step.into();
            if step < DATAGRAM_COUNT {
                sender.send_datagram(now, address, vec![step + 20; 1222]).unwrap();
            }
            let batch = sender.pop_datagrams(now, Direction::Uplink);
            batch_count += usize::from(!batch.is_empty());
            for (_, bytes) in batch {
                assert!(is_receiver_known || bytes.len() == 1222);
                receiver.receive_datagram(now, address, bytes);
            }
            for (_, bytes) in receiver.pop_datagrams(now, Direction::Downlink) {
                assert_eq!(bytes, [bytes[0]; 1222]);
                deliveries.push((bytes[0] - 20, now - start));
            }
        }
        (batch_count, deliveries)
    }

    #[test]
    fn wake_times_are_few_and_add_no_mean_delay() {
        let wake_times =
            WakeTimes::new(&AccessLink { jitter_s: 0.004, ..AccessLink::new(10.0, 40.0) });
        let times = (0..40_000).map(|offset_us| Timestamp(1_000_000 + offset_us));
        let mut release_times =
            Vec::from_iter(times.clone().map(|time| wake_times.get_release_time(time).0));
        let exact_sum: u64 = times.map(|time| get_release_time(time).0).sum();
        assert!(release_times.iter().sum::<u64>().abs_diff(exact_sum) <= 40_000);
        release_times.dedup();
        assert!((10..=11).contains(&release_times.len()), "{release_times:?}");
    }

    #[test]
    fn batches_change_neither_the_order_nor_the_time_of_delivery() {
        // The uplink passes one datagram per millisecond, and the release is one step early.
        let get_delivery =
            |index| (index, Duration::from_millis(21 + u64::from(index)) - SEND_INTERVAL);
        let expected = Vec::from_iter((0..DATAGRAM_COUNT).map(get_delivery));
        assert_eq!(transfer_datagrams(false), (DATAGRAM_COUNT.into(), expected.clone()));
        assert_eq!(transfer_datagrams(true), (8, expected));
    }
}
