//! Chooses a standby, and the routers to try after a failure, by the gateway's round trips to them.
//!
//! The routers of one site fail together, so the best standby is at another site that is near
//! (journal/region-failover.md).

use std::time::Duration;

use blindcast_protocol::{
    Outbox, RouterId, Timestamp,
    session::{ClusterView, MAX_SITE_RTT},
};

use super::{attempts::MAX_GATEWAY_RTT_EXCESS, backoff::Backoff, state::Sessions};

/// A more distant standby would make the seeks during a single router's failure late.
pub(super) const MAX_STANDBY_DISTANCE: Duration = Duration::from_millis(50);

/// Chromium delays a WebSocket by a time that doubles with each pending one, which is up to 10 ms for the eighth.
const MAX_RACED_COUNT: usize = 8;

/// Silent routers of one rank after which those of the next are tried first.
const MAX_SILENT_COUNT: usize = 2;

/// One router's round trips to all routers.
#[derive(Clone, Debug, Default)]
pub(super) struct Distances(Vec<(RouterId, Duration)>);

impl Distances {
    pub(super) fn from_view(view: &ClusterView) -> Self {
        let routers = view.routers.iter();
        Self(routers.map(|info| (info.id, Duration::from_millis(info.rtt_ms.into()))).collect())
    }
}

/// How well a router replaces the gateway. The best is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// A near site, or for the peers that it has no room for, the gateway's.
    PreferredSite,
    /// The other one of those.
    NearSite,
    /// In steps of `MAX_GATEWAY_RTT_EXCESS`.
    Distant(u128),
}

impl Rank {
    fn from_distance(distance: Duration, prefers_other_site: bool) -> Self {
        if distance > MAX_STANDBY_DISTANCE {
            Self::Distant(distance.as_millis() / MAX_GATEWAY_RTT_EXCESS.as_millis())
        } else if (distance > MAX_SITE_RTT) == prefers_other_site {
            Self::PreferredSite
        } else {
            Self::NearSite
        }
    }
}

impl Sessions {
    /// Starts the first attempts. See [`crate::EndpointConfig::raced_count`].
    pub(crate) fn start_first_attempts(
        &mut self,
        now: Timestamp,
        raced_count: usize,
        outbox: &mut Outbox,
    ) {
        self.is_url_order_kept = raced_count > 0;
        let first = self.candidates.iter().take(raced_count.min(MAX_RACED_COUNT));
        for url in Vec::from_iter(first.map(|candidate| candidate.url.clone())) {
            // Together they count as one attempt.
            self.backoff = Backoff::default();
            self.open_connection(now, url, None, outbox);
        }
    }

    /// Two sites at the same distance from the gateway count as one.
    pub(crate) fn list_sites(&self) -> Vec<Vec<String>> {
        let live = self
            .candidates
            .iter()
            .filter(|candidate| candidate.is_live && self.cluster_urls.contains(&candidate.url));
        let mut routers = Vec::from_iter(
            (live.filter(|_| !self.sessions.is_empty()))
                .map(|candidate| (self.get_router_distance(candidate.router), &candidate.url)),
        );
        routers.sort_unstable();
        let sites = routers.chunk_by(|nearer, further| further.0 - nearer.0 <= MAX_SITE_RTT);
        sites.map(|site| site.iter().map(|(_, url)| (*url).clone()).collect()).collect()
    }

    /// Returns the round trip to `router` from the present or latest gateway, or zero if it is unknown.
    fn get_router_distance(&self, router: Option<RouterId>) -> Duration {
        let entry = self.get_distances().0.iter().find(|(id, _)| Some(*id) == router);
        entry.map_or(Duration::ZERO, |(_, distance)| *distance)
    }

    fn get_distances(&self) -> &Distances {
        self.sessions.first().map_or(&self.last_distances, |session| &session.distances)
    }

    /// Near sites with fewer routers than the gateway's get a share of its peers in proportion. A slow router
    /// looks like such a site, and would otherwise be the standby of all (journal/viewer-balance.md).
    fn prefers_other_site(&self) -> bool {
        let count_within = |limit| {
            self.get_distances().0.iter().filter(|(_, distance)| *distance <= limit).count()
        };
        let site_count = count_within(MAX_SITE_RTT);
        let near_count = count_within(MAX_STANDBY_DISTANCE) - site_count;
        usize::from(self.peer_id.0[3]) * site_count.saturating_sub(1) < 256 * near_count
    }

    pub(super) fn get_distance(&self, url: &str) -> Duration {
        let candidate = self.candidates.iter().find(|candidate| candidate.url == url);
        self.get_router_distance(candidate.and_then(|candidate| candidate.router))
    }

    fn get_rank(&self, url: &str) -> Rank {
        Rank::from_distance(self.get_distance(url), self.prefers_other_site())
    }

    /// Returns whether several routers are dead. The nearest others then have their peers, so standbys go anywhere.
    pub(super) fn has_site_failed(&self) -> bool {
        self.sessions.first().is_some_and(|gateway| gateway.dead_routers.len() >= MAX_SILENT_COUNT)
    }

    /// Returns whether another live router would be a better standby than the one at `url`.
    pub(super) fn has_better_standby(&self, url: &str) -> bool {
        let (rank, gateway) =
            (self.get_rank(url), self.sessions.first().map(|session| session.router));
        let mut others =
            self.candidates.iter().filter(|other| other.is_live && other.router != gateway);
        let prefers_other_site = self.prefers_other_site();
        !self.has_site_failed()
            && others.any(|other| {
                other.router.is_some()
                    && Rank::from_distance(
                        self.get_router_distance(other.router),
                        prefers_other_site,
                    ) < rank
            })
    }

    /// Keeps the best of `urls`. Attempts that run together reach several sites, and the first to answer wins.
    pub(super) fn retain_best_routers(&self, urls: &mut Vec<String>) {
        let overdue =
            self.sessions.iter().filter(|session| session.is_overdue).map(|session| &session.url);
        let silent = overdue.chain(self.attempts.iter().map(|attempt| &attempt.url));
        let silent_ranks = Vec::from_iter(silent.map(|url| self.get_rank(url)));
        let get_key = |url: &String| {
            let rank = self.get_rank(url);
            (silent_ranks.iter().filter(|other| **other == rank).count() / MAX_SILENT_COUNT, rank)
        };
        let best = urls.iter().map(get_key).min();
        urls.retain(|url| Some(get_key(url)) == best);
    }
}
