//! The other routers' wall clocks, with which a leader keeps a wrong time out of the log.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use blindcast_native::get_wall_time;
use blindcast_protocol::WallTime;

use crate::raft_types::NodeId;

/// A router whose wall clock is further off accepts expired links, or refuses valid ones.
pub(crate) const MAX_CLOCK_OFFSET_S: u64 = 60;

/// Age from which a reading no longer counts. It spans several of every router's periodic probes.
const READING_LIFETIME: Duration = Duration::from_secs(30);

/// Returns whether more than half of `times_s`, which include `own_s`, are near `own_s`.
pub(crate) fn is_clock_confirmed(own_s: u64, times_s: &[u64]) -> bool {
    let is_near = |time_s: &&u64| time_s.abs_diff(own_s) <= MAX_CLOCK_OFFSET_S;
    2 * times_s.iter().filter(is_near).count() > times_s.len()
}

/// The time in each router's latest response, and when that arrived.
#[derive(Default)]
pub(crate) struct RouterClocks(Mutex<BTreeMap<NodeId, (Instant, WallTime)>>);

impl RouterClocks {
    fn lock_readings(&self) -> MutexGuard<'_, BTreeMap<NodeId, (Instant, WallTime)>> {
        self.0.lock().expect("no thread panics with the lock")
    }

    pub(super) fn record_reading(&self, router: NodeId, time: WallTime) {
        self.lock_readings().insert(router, (Instant::now(), time));
    }

    /// Returns this router's time, unless most routers agree on another.
    pub(super) fn read_majority_time(&self) -> WallTime {
        let mut times = vec![get_wall_time()];
        let readings = self.lock_readings();
        let recent = readings.values().filter(|(arrival, _)| arrival.elapsed() < READING_LIFETIME);
        times.extend(recent.map(|(arrival, time)| *time + arrival.elapsed()));
        let times_s = Vec::from_iter(times.iter().map(|time| time.to_unix_seconds()));
        let index = times_s.iter().position(|time_s| is_clock_confirmed(*time_s, &times_s));
        times[index.unwrap_or(0)]
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::Command;
    use blindcast_format::PublicKey;

    use super::*;
    use crate::test_cluster::TestCluster;

    #[test]
    fn only_the_router_with_the_wrong_clock_reports_it() {
        let times_s = [1000, 1002, 260_000];
        assert_eq!(times_s.map(|own_s| is_clock_confirmed(own_s, &times_s)), [true, true, false]);
        assert!(is_clock_confirmed(5, &[5]));
    }

    #[test]
    fn log_has_the_leader_s_time_unless_most_routers_agree_on_another() {
        let TestCluster { routers: [router], runtime, .. } = &TestCluster::start();
        let (replica, other_time) =
            (&router.server.replica, get_wall_time() + Duration::from_secs(86_400));
        for (id, expected) in [(1, false), (2, true)] {
            replica.rpc.clocks.record_reading(id, other_time);
            runtime
                .block_on(replica.propose(Command::RemoveMember { key: PublicKey([1; 32]) }))
                .unwrap();
            let head = replica.store.catalog.get_version().tables.read_summary().unwrap().head;
            assert_eq!(head.time >= other_time, expected, "{id} other routers");
        }
    }
}
