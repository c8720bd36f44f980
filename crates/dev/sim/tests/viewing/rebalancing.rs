//! Tabs move to a restarted router, and neither viewers nor repair notice.

use std::time::Duration;

use blindcast_client_core::reader::Reader;
use blindcast_protocol::{
    Message,
    session::{SessionMessage, SessionSlot},
};
use blindcast_router_core::RouterStatistics;
use blindcast_sim::{AccessLink, ActorId, Control, NodeHandle};

use crate::fixture::Cluster;

const ROUTER_COUNT: usize = 4;
const TABS_PER_ROUTER: u64 = 60;

/// Covers the stabilization delay, the moves of gateways, and those of the standbys that they become.
const REBALANCING_DURATION: Duration = Duration::from_secs(480);

impl Cluster {
    fn start_with_tabs(tabs_per_router: u64) -> Self {
        let mut cluster = Self::start_with_routers(ROUTER_COUNT);
        let added_count = ROUTER_COUNT * tabs_per_router as usize - cluster.tabs.len();
        let link = AccessLink::new(10.0, 20.0);
        cluster.tabs.extend(cluster.world.start_tabs(added_count, link, 64 << 20));
        cluster.world.run_for(Duration::from_secs(10));
        cluster
    }

    fn restart_routers(&mut self, router_count: usize) {
        for control in [Control::Stop { is_silent: false }, Control::Start] {
            for router in self.world.list_routers().into_iter().take(router_count) {
                self.world.control(router, control);
            }
            self.world.run_for(Duration::from_secs(10));
        }
    }

    fn get_gateway(&mut self, tab: ActorId) -> usize {
        self.world.call_tab(tab, |tab, _| tab.get_statistics().gateway).flatten().unwrap().into()
    }

    #[track_caller]
    fn seek_and_stop(&mut self, reader: NodeHandle<Reader>) {
        self.start_seek(reader);
        let latency = self.finish_seek(reader).unwrap();
        assert!(latency < Duration::from_secs(2), "{latency:?}");
        self.world.control(reader.host, Control::Stop { is_silent: false });
    }

    fn redirect_at_next_ping(&mut self, tab: ActorId, target: usize) {
        let (url, slot) = (self.world.get_router_urls().remove(target), SessionSlot::Gateway);
        let mut redirect = Some(SessionMessage::Redirect { url, slot });
        self.world.intercept_received(tab, move |_, message| {
            if matches!(message, Message::Session(SessionMessage::Ping { .. }))
                && let Some(redirect) = redirect.take()
            {
                *message = redirect.into();
            }
            true
        });
    }

    fn list_counts(&mut self, get_count: fn(&RouterStatistics) -> u64) -> Vec<u64> {
        let routers = self.world.list_routers().into_iter();
        let read_count = |host| {
            self.world.call_router(host, |router, _| get_count(&router.get_statistics())).unwrap()
        };
        routers.map(read_count).collect()
    }

    fn count_redirects(&mut self) -> u64 {
        self.list_counts(|statistics| statistics.network.redirect_count).iter().sum()
    }

    /// Returns the number of gateway sessions of each router, and that of its other sessions.
    fn list_session_counts(&mut self) -> [Vec<u64>; 2] {
        [
            self.list_counts(|router| router.tabs.local_count),
            self.list_counts(|router| router.network.session_count - router.tabs.local_count),
        ]
    }

    #[track_caller]
    fn assert_balanced_without_repair(&mut self, previous_copy_counts: Vec<u64>) {
        let tolerance = TABS_PER_ROUTER / 10;
        // The uploader keeps its sessions, at most one on each router.
        for (counts, client_count) in self.list_session_counts().iter().zip([0, 1]) {
            let expected = TABS_PER_ROUTER - tolerance..=TABS_PER_ROUTER + tolerance + client_count;
            assert!(counts.iter().all(|count| expected.contains(count)), "{counts:?}");
        }
        assert_eq!(self.list_counts(count_copies), previous_copy_counts);
        let departure_counts = self.list_counts(|statistics| statistics.repair.departure_count);
        assert_eq!(departure_counts, [0; ROUTER_COUNT]);
    }
}

fn count_copies(RouterStatistics { repair, .. }: &RouterStatistics) -> u64 {
    repair.copied_pack_count + repair.canceled_copy_count + repair.failed_copy_count
}

#[test]
fn tabs_return_to_restarted_routers_during_seeks_and_then_stay() {
    for router_count in [1, 2] {
        let mut cluster = Cluster::start_with_tabs(TABS_PER_ROUTER);
        cluster.restart_routers(router_count);
        let session_counts = cluster.list_session_counts().concat();
        assert_eq!(session_counts[0], 0);
        let missing_session_count: u64 =
            session_counts.iter().map(|count| TABS_PER_ROUTER.saturating_sub(*count)).sum();
        let copy_counts = cluster.list_counts(count_copies);
        let seek_count = 60;
        for index in 0..seek_count {
            let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), index % 2 == 0);
            cluster.seek_and_stop(reader);
            cluster.world.run_for(REBALANCING_DURATION / seek_count);
        }
        cluster.assert_balanced_without_repair(copy_counts);
        let redirect_count = cluster.count_redirects();
        assert!(redirect_count <= missing_session_count * 5 / 4, "{redirect_count} redirects");
        cluster.world.run_for(Duration::from_secs(120));
        assert_eq!(cluster.count_redirects(), redirect_count);
    }
}

#[test]
fn tabs_that_close_the_session_at_a_redirect_cause_no_repair() {
    let mut cluster = Cluster::start_with_tabs(TABS_PER_ROUTER);
    for &tab in &cluster.tabs {
        cluster.world.intercept_received(tab, |_, message| {
            if matches!(message, Message::Session(SessionMessage::Redirect { .. })) {
                *message = SessionMessage::Refuse { reason: "malformed message".to_owned() }.into();
            }
            true
        });
    }
    cluster.restart_routers(1);
    let copy_counts = cluster.list_counts(count_copies);
    cluster.world.run_for(2 * REBALANCING_DURATION);
    cluster.assert_balanced_without_repair(copy_counts);
}

#[test]
fn no_tab_moves_in_a_balanced_a_small_or_an_unstable_cluster() {
    let mut cluster = Cluster::start_with_tabs(TABS_PER_ROUTER / 2);
    cluster.restart_routers(1);
    cluster.world.run_for(Duration::from_secs(90));
    assert_eq!(cluster.count_redirects(), 0);

    let mut cluster = Cluster::start_with_tabs(TABS_PER_ROUTER);
    cluster.world.run_for(Duration::from_secs(90));
    assert_eq!(cluster.count_redirects(), 0);
    (0..5).for_each(|_| cluster.restart_routers(1));
    assert_eq!(cluster.count_redirects(), 0);
}

#[test]
fn seek_completes_while_all_holders_move() {
    for is_relay_only in [false, true] {
        let mut cluster = Cluster::start_with_routers(ROUTER_COUNT);
        for delay_ms in (0..400).step_by(10) {
            let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), is_relay_only);
            cluster.world.run_for(Duration::from_secs(10));
            let mut moves = Vec::new();
            for holder in cluster.holders.clone() {
                let target = (cluster.get_gateway(holder) + 1) % ROUTER_COUNT;
                cluster.redirect_at_next_ping(holder, target);
                moves.push((holder, target));
            }
            cluster.world.run_for(Duration::from_millis(delay_ms));
            cluster.seek_and_stop(reader);
            cluster.world.run_for(Duration::from_secs(1));
            assert!(moves.iter().all(|(holder, target)| cluster.get_gateway(*holder) == *target));
        }
    }
}
