//! Turns the sources of a fetch into direct and relayed paths.
//!
//! Router egress is scarce, so relayed paths are reserved until the fetch's deadline: they carry
//! only the bytes that data channels are predicted to deliver late.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::{Outbox, Timestamp, signal::Source, transfer::ReadOrigin};

use crate::{
    Affinity, Path,
    channels::{ChannelStatus, Channels},
    sessions::{Session, Sessions},
};

/// Round trips from sending an offer until the channel opens: signaling, ICE, DTLS and SCTP.
const HANDSHAKE_RTT_COUNT: f64 = 5.0;

/// Expected payload rate of a router's reply to `ReadOrigin::Upstream`.
const ROUTER_BYTES_PER_S: u64 = 6_000_000;

/// A relay through the second-best router is reserved for this much longer.
const SECOND_ROUTER_DELAY: Duration = Duration::from_millis(100);

/// Deadline of a fetch that has none. Relay then starts only when every data channel has failed.
const UNLIMITED_DURATION: Duration = Duration::from_secs(86_400);

const FAILURE_MEMORY_DURATION: Duration = Duration::from_secs(30);
const MAX_FAILURE_COUNT: usize = 32;

/// Peers that failed recently.
#[derive(Debug, Default)]
pub(crate) struct RecentFailures(VecDeque<(PeerId, Timestamp)>);

impl RecentFailures {
    pub(crate) fn insert(&mut self, now: Timestamp, peer: PeerId) {
        if self.0.len() == MAX_FAILURE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((peer, now + FAILURE_MEMORY_DURATION));
    }

    pub(crate) fn list(&self, now: Timestamp) -> impl Iterator<Item = PeerId> {
        self.0.iter().filter(move |(_, until)| *until > now).map(|(peer, _)| *peer)
    }

    pub(crate) fn contains(&self, now: Timestamp, peer: PeerId) -> bool {
        self.list(now).any(|failed| failed == peer)
    }
}

/// Where the blocks of one fetch come from.
#[derive(Clone, Debug, Default)]
pub struct SourceSet {
    /// Peers that store the pack.
    pub holders: Vec<Source>,
    /// For hot content, the peers that cache the pack: each serves every `lanes.len()`th unit.
    pub lanes: Vec<Option<Source>>,
    /// Whether routers cache the pack, and serve what the lanes do not.
    pub is_hot: bool,
}

pub(crate) struct PathBuilder<'a> {
    pub(crate) now: Timestamp,
    pub(crate) sessions: &'a Sessions,
    pub(crate) channels: &'a mut Channels,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) is_direct: bool,
    pub(crate) unreachable_peers: &'a RecentFailures,
    pub(crate) faulty_peers: &'a RecentFailures,
}

impl PathBuilder<'_> {
    /// `is_starved` adds the sources of last resort.
    pub(crate) fn build_paths(
        &mut self,
        sources: &SourceSet,
        deadline: Option<Timestamp>,
        is_starved: bool,
    ) -> Vec<Path> {
        let relay_at = deadline.unwrap_or(self.now + UNLIMITED_DURATION);
        let mut paths = Vec::new();
        // A cache also serves the empty lanes next to its own, so all readers make it fetch the same.
        let lanes: Vec<(u32, Source)> = (0..)
            .zip(&sources.lanes)
            .filter_map(|(lane, source)| Some((lane, (*source)?)))
            .filter(|(_, source)| !self.faulty_peers.contains(self.now, source.get_id()))
            .collect();
        let period = sources.lanes.len() as u32;
        for (index, (lane, source)) in lanes.iter().enumerate() {
            let start = if index == 0 { 0 } else { *lane };
            let end = lanes.get(index + 1).map_or(period, |(next_lane, _)| *next_lane);
            let affinity = Affinity { period, residues: start..end, exclusive_until: relay_at };
            paths.extend(self.build_direct_paths(source, ReadOrigin::Upstream, Some(affinity)));
        }
        if sources.is_hot {
            // A viewer uses both routers at once, to shorten slow start. A cache prefers its gateway.
            let delay =
                if sources.holders.is_empty() { SECOND_ROUTER_DELAY } else { Duration::ZERO };
            for (rank, session) in (0..).zip(self.sessions.list()) {
                paths.push(build_router_path(session, None, relay_at + rank * delay));
            }
        }
        let is_preferred = |source: &Source| {
            !source.is_fallback && !self.faulty_peers.contains(self.now, source.get_id())
        };
        let is_exhaustive =
            is_starved || !(sources.is_hot || sources.holders.iter().any(is_preferred));
        let holders = sources
            .holders
            .iter()
            .filter(|source| is_exhaustive || (!sources.is_hot && is_preferred(source)));
        for source in holders.collect::<Vec<_>>() {
            let first_index = paths.len();
            paths.extend(self.build_direct_paths(source, ReadOrigin::Store, None));
            let sessions = self
                .sessions
                .rank_for(&source.address)
                .take(if deadline.is_some() || is_starved { 2 } else { 1 });
            for (rank, session) in (0..).zip(sessions) {
                paths.push(build_router_path(
                    session,
                    Some(source),
                    relay_at + rank * SECOND_ROUTER_DELAY,
                ));
            }
            let shared_uplink = deadline.map(|_| source.get_id());
            paths[first_index..].iter_mut().for_each(|path| path.shared_uplink = shared_uplink);
        }
        paths
    }

    /// Returns a path for each channel to `source`, and opens a channel if there is none.
    fn build_direct_paths(
        &mut self,
        source: &Source,
        origin: ReadOrigin,
        affinity: Option<Affinity>,
    ) -> Vec<Path> {
        let is_reachable = self.is_direct
            && source.is_direct
            && !self.unreachable_peers.contains(self.now, source.get_id());
        let Some(gateway) = self.sessions.list().first().filter(|_| is_reachable) else {
            return Vec::new();
        };
        let rtt = (gateway.rtt + source.get_rtt()) / 2;
        let channels = self.channels.connect(self.now, source.address, self.sessions, self.outbox);
        let create_path = |channel: &ChannelStatus| Path {
            link: channel.link,
            origin,
            peer: Some(source.get_id()),
            is_through_router: false,
            rtt,
            bytes_per_s: source.get_payload_bytes_per_s() / channels.len() as u64,
            expected_open_at: channel
                .connecting_since
                .map(|since| since + rtt.mul_f64(HANDSHAKE_RTT_COUNT)),
            reserved_until: Timestamp::default(),
            affinity: affinity.clone(),
            shared_uplink: None,
        };
        channels.iter().map(create_path).collect()
    }
}

/// Returns the path that relays `source`, or that reads the router's cache if there is no source.
fn build_router_path(
    session: &Session,
    source: Option<&Source>,
    reserved_until: Timestamp,
) -> Path {
    Path {
        link: session.link,
        origin: source.map_or(ReadOrigin::Upstream, |source| ReadOrigin::Relay(source.address)),
        peer: None,
        is_through_router: true,
        rtt: session.rtt + source.map_or(Duration::ZERO, Source::get_rtt),
        bytes_per_s: source.map_or(ROUTER_BYTES_PER_S, Source::get_payload_bytes_per_s),
        expected_open_at: None,
        reserved_until,
        affinity: None,
        shared_uplink: None,
    }
}
