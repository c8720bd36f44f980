//! Turns the sources of a fetch into direct and relayed paths.
//!
//! Router egress is scarce, so relayed paths are reserved until the fetch's deadline: they carry
//! only the bytes that data channels are predicted to deliver late.

use std::{cmp::Reverse, time::Duration};

use blindcast_protocol::{
    Outbox, Priority, Timestamp,
    locate::{ChannelPush, LANE_COUNT},
    signal::Source,
    transfer::ReadOrigin,
};

use crate::{
    Affinity, FetchSpec, Path, PathRole,
    dialer::{DialedChannel, Dialer},
    failures::RecentFailures,
    sessions::{Session, Sessions},
};

/// A relay through the second-best router is reserved for this much longer.
const SECOND_ROUTER_DELAY: Duration = Duration::from_millis(100);

/// A lane takes over another's late units this long after the routers, which have them already.
const TAKEOVER_DELAY: Duration = Duration::from_millis(300);

/// A router whose requests wait longer is overloaded, so a viewer that has lanes leaves their late units to the others.
const MAX_ROUTER_REQUEST_DELAY: Duration = Duration::from_millis(50);

/// A tab's fill that is due later waits for its parent. One late handshake would otherwise move all of it to a router,
/// where it waits behind all other playback.
const MAX_URGENT_FILL_DELAY: Duration = Duration::from_secs(2);

/// Where the blocks of one fetch come from.
#[derive(Clone, Debug, Default)]
pub struct SourceSet {
    /// Peers that store the pack.
    pub holders: Vec<Source>,
    /// For hot content, the peers that cache the pack: each serves every `lanes.len()`th unit.
    pub lanes: Vec<Option<Source>>,
    /// The lanes whose caches hold all blocks of the fetch, and so serve any unit.
    pub complete_lanes: [bool; LANE_COUNT],
    /// Blocks of the fetch that new channels send unasked.
    pub channel_pushes: Vec<ChannelPush>,
    /// Whether routers cache the pack, and serve what the lanes do not.
    pub is_hot: bool,
    /// Whether every block must come from a holder. It excludes `lanes` and `is_hot`, and seeks ignore it.
    pub bypasses_caches: bool,
}

/// The measures of last resort that a fetch takes. Each level includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Escalation {
    None,
    /// Channels to all holders, and the routers' caches.
    Holders,
    /// The routers' paths to each holder. A busy router cannot refuse those reads.
    Relays,
    /// A new request for the location, at each `FetchEvent::Starved`.
    Relocation,
}

impl Escalation {
    /// Returns the level of a starved fetch that still has a path. The readers of a hot pack starve together, so
    /// only a seek adds work for the routers, and not the playback after it (journal/overload-feedback.md).
    pub(crate) fn for_starvation(sources: &SourceSet, spec: &FetchSpec) -> Self {
        let grant = spec.capability.as_ref().map(|signed| &signed.get_unverified().grant);
        // A viewer that rebuffers also seeks, but a busy router grants it the priority of playback.
        let is_seek = grant.is_some_and(|grant| grant.priority <= Priority::Seek);
        match (sources.is_hot, is_seek) {
            (false, _) => Self::Relocation,
            (true, true) => Self::Relays,
            (true, false) => Self::Holders,
        }
    }
}

pub(crate) struct PathBuilder<'a> {
    pub(crate) now: Timestamp,
    /// A viewer reads saved packs, whose holders the routers know.
    pub(crate) is_viewer: bool,
    pub(crate) sessions: &'a Sessions,
    pub(crate) dialer: &'a mut Dialer,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) faulty_peers: &'a RecentFailures,
}

impl PathBuilder<'_> {
    pub(crate) fn build_paths(
        &mut self,
        sources: &SourceSet,
        deadline: Option<Timestamp>,
        escalation: Escalation,
    ) -> Vec<Path> {
        let is_starved = escalation > Escalation::None;
        let get_role = |delay: Duration| {
            deadline.map_or(PathRole::Fallback, |deadline| PathRole::Reserve {
                until: deadline + delay,
            })
        };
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
            let is_complete = sources.complete_lanes.get(*lane as usize) == Some(&true);
            let affinity = (!is_complete).then(|| Affinity {
                period,
                residues: start..end,
                exclusive_until: deadline.unwrap_or(self.now) + TAKEOVER_DELAY,
            });
            paths.extend(self.build_direct_paths(source, ReadOrigin::Upstream, affinity));
        }
        let spares_routers = !lanes.is_empty()
            && !is_starved
            && match self.is_viewer {
                true => self.sessions.get_request_delay(self.now) > MAX_ROUTER_REQUEST_DELAY,
                false => {
                    deadline.is_some_and(|deadline| deadline - self.now > MAX_URGENT_FILL_DELAY)
                }
            };
        if sources.is_hot && !spares_routers {
            // A viewer uses both routers at once, to shorten slow start. A cache prefers its gateway.
            let delay =
                if sources.holders.is_empty() { SECOND_ROUTER_DELAY } else { Duration::ZERO };
            for (rank, session) in (0..).zip(self.sessions.list()) {
                paths.push(build_router_path(
                    session,
                    ReadOrigin::Upstream,
                    &[],
                    get_role(rank * delay),
                ));
            }
        }
        let is_preferred = |source: &Source| {
            !source.is_fallback && !self.faulty_peers.contains(self.now, source.get_id())
        };
        let is_exhaustive =
            is_starved || !(sources.is_hot || sources.holders.iter().any(is_preferred));
        let mut holders = sources.holders.clone();
        holders.retain(|source| is_exhaustive || (!sources.is_hot && is_preferred(source)));
        for source in &holders {
            paths.extend(self.build_direct_paths(source, ReadOrigin::Store, None));
        }
        if sources.is_hot && escalation < Escalation::Relays {
            return paths;
        }
        let router_count = if deadline.is_some() || is_starved { 2 } else { 1 };
        if self.is_viewer && !holders.is_empty() {
            // A block of a router's own tab costs no other router its egress.
            let mut sessions: Vec<&Session> =
                self.sessions.list().iter().take(router_count).collect();
            sessions.sort_by_key(|session| {
                let local =
                    holders.iter().filter(|source| source.address.uses_router(session.router));
                Reverse(local.map(Source::get_payload_bytes_per_s).sum::<u64>())
            });
            for (rank, session) in (0..).zip(sessions) {
                let role = get_role(rank * SECOND_ROUTER_DELAY);
                paths.push(build_router_path(session, ReadOrigin::Holders, &holders, role));
            }
        }
        // A router may have cached what no holder has.
        if self.is_viewer && sources.holders.is_empty() && !sources.is_hot {
            for session in self.sessions.list() {
                let path = build_router_path(session, ReadOrigin::Holders, &[], PathRole::Fallback);
                paths.push(Path { is_persistent: false, ..path });
            }
        }
        // During a failover, a router may reach a holder that it does not list yet.
        for source in holders.iter().filter(|_| is_starved || !self.is_viewer) {
            let origin = ReadOrigin::Relay(source.address);
            for (rank, session) in
                (0..).zip(self.sessions.rank_for(&source.address).take(router_count))
            {
                let role = get_role(rank * SECOND_ROUTER_DELAY);
                paths.push(build_router_path(session, origin, &[*source], role));
            }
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
            role: PathRole::Direct,
            rtt: channel.rtt,
            bytes_per_s: source.get_payload_bytes_per_s() / channels.len() as u64,
            expected_open_at: channel.expected_open_at,
            start_delay: Duration::ZERO,
            is_persistent: false,
            affinity: affinity.clone(),
        };
        channels.iter().map(create_path).collect()
    }
}

/// Returns the path on which the router of `session` reads from `holders`, or from its cache if
/// there are none.
pub(crate) fn build_router_path(
    session: &Session,
    origin: ReadOrigin,
    holders: &[Source],
    role: PathRole,
) -> Path {
    let uplinks = holders.iter().map(Source::get_payload_bytes_per_s);
    Path {
        connection: session.connection,
        origin,
        peer: None,
        role,
        rtt: session.rtt + holders.iter().map(Source::get_rtt).min().unwrap_or_default(),
        bytes_per_s: uplinks.reduce(u64::saturating_add).unwrap_or(u64::MAX),
        expected_open_at: None,
        start_delay: Duration::ZERO,
        is_persistent: origin == ReadOrigin::Holders,
        affinity: None,
    }
}
