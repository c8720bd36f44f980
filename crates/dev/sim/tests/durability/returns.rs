//! Tabs that return with their stores.

use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    Message,
    storage::{GatewayMessage, StorageMessage, TabMessage},
};
use blindcast_router_core::ReplicationMode;
use blindcast_sim::{ActorId, Control, WorldConfig};
use blindcast_testkit::plan::Behavior;
use blindcast_testkit::scenario::Direction;

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, get_link, seconds};

/// Returns a cluster of three holders and an empty tab, and a closed tab on which routers placed every pack.
fn replace_holder() -> (Cluster, ActorId) {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.tabs[0];
    cluster.world.run_for(seconds(2));
    cluster.close_tabs(&[tab]);
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(20));
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    (cluster, tab)
}

/// Returns the number of copies that follow the departure of a counted holder after `tab` has returned.
fn count_copies_after_return(cluster: &mut Cluster, tab: ActorId) -> u64 {
    cluster.restore_tabs(&[tab], Control::Start);
    cluster.world.run_for(seconds(1));
    // Without free space, placement does not choose this tab by chance.
    cluster.world.call_tab(tab, |tab, now| {
        let quota_bytes = tab.get_statistics().stored_bytes;
        tab.set_limits(now, TabLimits { quota_bytes, ..Default::default() });
    });
    cluster.world.run_for(seconds(15));
    cluster.close_tabs(&[cluster.tabs[0]]);
    let copy_count = cluster.count_copies();
    cluster.world.run_for(seconds(20));
    for router in 0..3 {
        assert_eq!(cluster.get_statistics(router).health.under_replicated_pack_count, 0);
    }
    cluster.count_copies() - copy_count
}

#[test]
fn returned_replicas_replace_departed_ones_without_a_copy() {
    let (mut cluster, tab) = replace_holder();
    assert_eq!(count_copies_after_return(&mut cluster, tab), 0);
    assert_eq!(cluster.sum_statistic(|repair| repair.promoted_replica_count), 22);
    assert_eq!(cluster.get_statistics(0).tabs.returned_count, 1);
}

#[test]
fn proofs_of_other_packs_promote_no_replica() {
    let (mut cluster, tab) = replace_holder();
    cluster.world.intercept_sent(tab, |_, message| {
        if let Message::Storage(StorageMessage::FromTab(TabMessage::Register(registration))) =
            message
        {
            assert!(registration.proofs.iter().all(Option::is_some));
            registration.proofs.rotate_left(1);
        }
        true
    });
    assert_eq!(count_copies_after_return(&mut cluster, tab), 22);
    assert_eq!(cluster.get_statistics(0).tabs.returned_count, 0);
}

#[test]
fn proofs_do_not_make_discarded_replicas_count() {
    let (mut cluster, tab) = replace_holder();
    cluster.world.control(tab, Control::Start);
    cluster.world.run_for(seconds(15));
    cluster.world.set_behavior(tab, Behavior::Discard);
    cluster.close_tabs(&[cluster.tabs[0]]);
    cluster.wait_for_three_replicas(seconds(10));
}

#[test]
fn returned_replicas_stay_spare_when_their_gateway_fails() {
    let (mut cluster, tab) = replace_holder();
    cluster.restore_tabs(&[tab], Control::Start);
    cluster.world.run_for(seconds(15));
    let gateway =
        cluster.world.call_tab(tab, |tab, _| tab.get_statistics().gateway).unwrap().unwrap();
    cluster
        .world
        .control(cluster.routers[usize::from(gateway)], Control::Stop { is_silent: false });
    cluster.world.run_for(seconds(15));
    cluster.close_tabs(&[cluster.tabs[0]]);
    let copy_count = cluster.count_copies();
    cluster.world.run_for(seconds(20));
    assert_eq!(cluster.sum_statistic(|repair| repair.promoted_replica_count), 22);
    assert_eq!(cluster.count_copies(), copy_count);
}

#[test]
fn returned_replicas_displace_no_counted_one() {
    let mut cluster = Cluster::preload(3, 1, 30, 1 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    for _ in 0..12 {
        cluster.start_returning_holder(0, |_| true);
    }
    cluster.world.run_for(seconds(60));
    assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 20);
    for holder in holders {
        assert_eq!(cluster.world.list_stored_packs(holder).len(), cluster.serials.len());
    }
}

#[test]
fn spare_replicas_give_way_to_an_upload() {
    let mut cluster = Cluster::preload(3, 1, 10, 128 << 10);
    for _ in 0..3 {
        cluster.start_holder(get_link(), 0, |_| true);
    }
    cluster.world.run_for(seconds(30));
    for _ in 0..3 {
        cluster.start_returning_holder(0, |_| true);
    }
    cluster.world.run_for(seconds(30));
    cluster.save_title(1, 40);
    assert!(cluster.list_replica_counts().iter().all(|count| *count >= 3));
}

#[test]
fn spare_replicas_of_a_tab_that_deletes_none_do_not_block_other_evictions() {
    let mut cluster = Cluster::preload(1, 2, 100, 128 << 10);
    let is_endangered = |index| index == 0;
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, is_endangered));
    for _ in 0..3 {
        cluster.start_holder(get_link(), 0, |index| !is_endangered(index));
    }
    cluster.world.run_for(seconds(30));
    let tab = cluster.start_returning_holder(0, |index| !is_endangered(index));
    cluster.world.intercept_received(tab, |_, message| {
        let Message::Storage(StorageMessage::FromGateway(order)) = message else { return true };
        !matches!(order, GatewayMessage::IssueDeletionNonce { .. })
    });
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders[..2]);
    cluster.wait_until(seconds(40), |counts| counts[0] >= 2);
}

#[test]
fn tabs_that_reconnect_after_an_outage_of_the_routers_have_not_returned() {
    let mut cluster = Cluster::start_with_title(1, 4);
    cluster.world.run_for(seconds(90));
    cluster.world.control(cluster.routers[0], Control::Partition(Direction::Both));
    cluster.world.run_for(seconds(90));
    cluster.world.control(cluster.routers[0], Control::Heal);
    cluster.world.run_for(seconds(60));
    let tabs = cluster.get_statistics(0).tabs;
    assert_eq!((tabs.counted_count, tabs.returned_count), (4, 0));
}

#[test]
fn excess_moves_although_closed_tabs_have_lowered_the_targets() {
    let config = WorldConfig::new(1, 1);
    let config =
        WorldConfig { replication: ReplicationMode::Adaptive, relies_on_returns: true, ..config };
    let mut cluster = Cluster::preload_world(config, 1, 10, 128 << 10);
    cluster.world.run_for(seconds(90));
    let holders = [(); 6].map(|()| cluster.start_returning_holder(1 << 30, |_| true));
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders[2..]);
    (0..2).for_each(|_| _ = cluster.start_returning_holder(0, |pack| pack == 0));
    cluster.world.run_for(seconds(30));
    cluster.add_tabs(1, 1 << 30);
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.list_replica_counts()[1], 2);
    (0..2).for_each(|_| _ = cluster.start_returning_holder(1 << 30, |pack| pack == 0));
    cluster.world.call_tab(holders[0], |tab, now| tab.set_limits(now, TabLimits::default()));
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.world.list_stored_packs(holders[0]), []);
}
