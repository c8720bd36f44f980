//! Turns the sources of a fetch into direct and relayed paths.
//!
//! Router egress is scarce, so relayed paths are reserved until the fetch's deadline: they carry
//! only the bytes that data channels are predicted to deliver late.

use std::time::Duration;

use blindcast_protocol::{Outbox, Timestamp, signal::Source, transfer::ReadOrigin};

use crate::{
    Affinity, Path,
    dialer::{DialedChannel, Dialer},
    failures::RecentFailures,
    sessions::{Session, Sessions},
};

/// A relay through the second-best router is reserved for this much longer.
const SECOND_ROUTER_DELAY: Duration = Duration::from_millis(100);

/// A lane takes over another's late units this long after the routers, which have them already.
const TAKEOVER_DELAY: Duration = Duration::from_millis(700);

/// Deadline of a fetch that has none. Relay then starts only when every data channel has failed.
const UNLIMITED_DURATION: Duration = Duration::from_secs(86_400);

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
    pub(crate) dialer: &'a mut Dialer,
    pub(crate) outbox: &'a mut Outbox,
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
            let affinity = Affinity {
                period,
                residues: start..end,
                exclusive_until: relay_at + TAKEOVER_DELAY,
            };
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
        if !self.dialer.can_connect(self.now, source) {
            return Vec::new();
        }
        let channels = self.dialer.connect(self.now, source, 1, self.sessions, self.outbox);
        let create_path = |channel: &DialedChannel| Path {
            connection: channel.connection,
            origin,
            peer: Some(source.get_id()),
            is_through_router: false,
            rtt: channel.rtt,
            bytes_per_s: source.get_payload_bytes_per_s() / channels.len() as u64,
            expected_open_at: channel.expected_open_at,
            reserved_until: Timestamp::default(),
            is_persistent: false,
            affinity: affinity.clone(),
            shared_uplink: None,
        };
        channels.iter().map(create_path).collect()
    }
}

/// Returns the path on which the router of `session` pushes blocks from `origin`.
pub(crate) fn build_push_path(
    session: &Session,
    origin: ReadOrigin,
    holders: &[Source],
    reserved_until: Timestamp,
) -> Path {
    let holder_rtt = holders.iter().map(Source::get_rtt).min().unwrap_or_default();
    Path {
        origin,
        rtt: session.rtt + holder_rtt,
        ..build_router_path(session, None, reserved_until)
    }
}

/// Returns the path that relays `source`, or that reads the router's cache if there is no source.
fn build_router_path(
    session: &Session,
    source: Option<&Source>,
    reserved_until: Timestamp,
) -> Path {
    Path {
        connection: session.connection,
        origin: source.map_or(ReadOrigin::Upstream, |source| ReadOrigin::Relay(source.address)),
        peer: None,
        is_through_router: true,
        rtt: session.rtt + source.map_or(Duration::ZERO, Source::get_rtt),
        bytes_per_s: source.map_or(u64::MAX, Source::get_payload_bytes_per_s),
        expected_open_at: None,
        reserved_until,
        is_persistent: false,
        affinity: None,
        shared_uplink: None,
    }
}
