//! Joins the cache trees of nearby routers, so that one router of a region fills each lane.
//!
//! All routers rank each other alike for a lane, and a lane's first cache takes the first cache of a
//! lower rank as its parent, which excludes cycles (journal/egress-scheduling.md).

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::MerkleRoot;
use blindcast_protocol::{RouterId, Timestamp, locate::LaneRoots, signal::Source};

/// Age at which another router's report of its lane roots expires. Routers report at each sweep,
/// and this allows one report to be late.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct RemoteRoots {
    reports: BTreeMap<MerkleRoot, BTreeMap<RouterId, (Timestamp, Box<LaneRoots>)>>,
}

impl RemoteRoots {
    pub(crate) fn record_report(
        &mut self,
        now: Timestamp,
        router: RouterId,
        roots: Box<LaneRoots>,
    ) {
        self.reports.entry(roots.root).or_default().insert(router, (now, roots));
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.reports.retain(|_, reports| {
            reports.retain(|_, (received_at, _)| now - *received_at < REPORT_TIMEOUT);
            !reports.is_empty()
        });
    }

    /// Returns the parent of `cache`, which is the first cache of `lane` on `own_router`.
    pub(crate) fn find_parent(
        &self,
        own_router: RouterId,
        root: MerkleRoot,
        lane: usize,
        cache: &Source,
    ) -> Option<Source> {
        let candidates = self.reports.get(&root)?.iter().filter_map(|(router, (_, roots))| {
            Some((get_rank(*router, lane), roots.caches[lane]?))
        });
        let own_rank = get_rank(own_router, lane);
        candidates
            .filter(|(rank, parent)| {
                *rank < own_rank
                    && parent.nat.can_connect(cache.nat)
                    && parent.get_id() != cache.get_id()
            })
            .min_by_key(|(rank, _)| *rank)
            .map(|(_, parent)| parent)
    }
}

/// Rendezvous hashing, which spreads the lanes over the routers.
fn get_rank(router: RouterId, lane: usize) -> [u8; 32] {
    blake3::Hasher::new().update(&router.0.to_le_bytes()).update(&[lane as u8]).finalize().into()
}

#[cfg(test)]
mod tests {
    use blindcast_format::PeerId;
    use blindcast_protocol::{PeerAddress, locate::LANE_COUNT};

    use super::*;

    const ROOT: MerkleRoot = MerkleRoot([1; 32]);

    fn create_cache(router: RouterId) -> Source {
        let address =
            PeerAddress { id: PeerId([router.0 as u8; 16]), gateway: router, standby: None };
        Source {
            address,
            uplink_kbit_s: 0,
            rtt_ms: 20,
            is_direct: true,
            nat: Default::default(),
            is_fallback: false,
        }
    }

    #[test]
    fn one_router_fills_each_lane_until_the_reports_expire() {
        let (mut remote, now) = (RemoteRoots::default(), Timestamp::from_seconds(100));
        let routers = [0, 1, 2, 3].map(RouterId);
        for router in routers {
            let caches = [Some(create_cache(router)); LANE_COUNT];
            remote.record_report(now, router, Box::new(LaneRoots { root: ROOT, caches }));
        }
        let count_fillers = |remote: &RemoteRoots, lane| {
            routers
                .iter()
                .filter(|router| {
                    remote.find_parent(**router, ROOT, lane, &create_cache(**router)).is_none()
                })
                .count()
        };
        assert!((0..LANE_COUNT).all(|lane| count_fillers(&remote, lane) == 1));
        remote.remove_expired(now + REPORT_TIMEOUT);
        assert_eq!(count_fillers(&remote, 0), routers.len());
    }
}
