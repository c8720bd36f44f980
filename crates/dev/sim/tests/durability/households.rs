//! Tabs that share a failure domain.

use blindcast_sim::{AccessLink, ActorId};

use crate::{
    deletion::remove_free_space,
    fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, seconds},
    slow_tabs::get_asymmetric_link,
};

fn add_household(cluster: &mut Cluster, tab_count: usize, quota_bytes: u64) -> Vec<ActorId> {
    let link = AccessLink { household: Some(1), ..get_link() };
    let tabs = cluster.world.start_tabs(tab_count, link, quota_bytes);
    cluster.tabs.extend(&tabs);
    cluster.world.run_for(seconds(10));
    tabs
}

#[test]
fn reports_replicas_in_one_household_and_spreads_them_when_space_appears() {
    let mut cluster = Cluster::start(3, 0, 0);
    let household = add_household(&mut cluster, 3, 24 * PACK_LENGTH);
    cluster.save_title(1, 20);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.get_statistics(0).health.shared_domain_pack_count, 22);
    cluster.add_tabs(2, 24 * PACK_LENGTH);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.get_statistics(0).health.shared_domain_pack_count, 0);
    remove_free_space(&mut cluster);
    cluster.world.run_for(seconds(10));
    assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 0);
    cluster.close_tabs(&household);
    assert_eq!(cluster.list_replica_counts(), [2; 22]);
}

#[test]
fn gives_a_household_one_replica_of_a_pack_while_there_is_space_elsewhere() {
    for tab_count in [3, 30] {
        let mut cluster = Cluster::start(3, 2, LARGE_QUOTA_BYTES);
        let household = add_household(&mut cluster, tab_count, LARGE_QUOTA_BYTES);
        cluster.save_title(1, 100);
        for holders in cluster.list_holders().values() {
            let household_count = holders.iter().filter(|tab| household.contains(tab)).count();
            assert_eq!((holders.len(), household_count), (3, 1));
        }
    }
}

#[test]
fn copy_of_a_pack_in_one_household_leaves_a_tab_with_a_slow_downlink() {
    let mut cluster = Cluster::preload(1, 1, 60, 3 << 20);
    let link = AccessLink::new(100.0, 30.0);
    let household_link = AccessLink { household: Some(1), ..link };
    let household = [(); 2].map(|()| cluster.start_holder(household_link, 0, |_| true));
    let other_holder = cluster.start_holder(link, 0, |_| true);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&[other_holder]);
    cluster.tabs.extend(cluster.world.start_tabs(2, get_asymmetric_link(), 1 << 30));
    cluster.add_tabs(4, 1 << 30);
    cluster.world.run_for(seconds(40));
    cluster.close_tabs(&household);
    let counts = cluster.list_replica_counts();
    assert!(!counts.contains(&0), "{counts:?}");
}
