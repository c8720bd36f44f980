//! The default replication: a backup replaces the third replica of a pack that few people watch.

use blindcast_format::PackSerial;
use blindcast_router_core::ReplicationMode;
use blindcast_sim::{ActorId, Control, WorldConfig};

use crate::fixture::{Cluster, get_link, seconds};

/// Returns a cluster of about 700 packs that only its archives have.
fn start_archives(archive_count: u8) -> (Cluster, Vec<ActorId>) {
    let config = WorldConfig { replication: ReplicationMode::default(), ..WorldConfig::new(1, 3) };
    let mut cluster = Cluster::preload_world(config, 4, 170, 512 << 10);
    let archives =
        (0..archive_count).map(|index| cluster.start_enrolled_archive(200 + index)).collect();
    cluster.world.run_for(seconds(10));
    (cluster, archives)
}

fn assert_replica_counts(cluster: &mut Cluster, get_expected: impl Fn(usize) -> usize) {
    let expected = Vec::from_iter((0..cluster.serials.len()).map(get_expected));
    cluster.wait_until(seconds(240), |counts| counts == expected);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.list_replica_counts(), expected);
    let health = cluster.get_statistics(0).health;
    assert_eq!((health.under_replicated_pack_count, health.backlog_replica_count), (0, 0));
}

#[test]
fn backed_packs_have_two_replicas_and_watched_ones_three_until_an_archive_is_destroyed() {
    let (mut cluster, archives) = start_archives(2);
    cluster
        .world
        .call_router(cluster.routers[1], |router, _| router.record_demand(PackSerial(0), 1 << 32));
    cluster.add_tabs(8, 1 << 30);
    assert_replica_counts(&mut cluster, |index| if index < 128 { 3 } else { 2 });
    let serial = cluster.save_title(1, 1).packs[0].serial;
    assert_eq!(cluster.list_holders()[&serial].len(), 3);
    cluster.world.control(archives[0], Control::Wipe);
    assert_replica_counts(&mut cluster, |_| 3);
}

#[test]
fn one_directory_archive_replaces_no_replica() {
    let (mut cluster, _) = start_archives(1);
    cluster.add_tabs(8, 1 << 30);
    assert_replica_counts(&mut cluster, |_| 3);
}

#[test]
fn tab_cannot_choose_to_be_the_third_holder_of_a_backed_pack() {
    let (mut cluster, _) = start_archives(2);
    cluster.add_tabs(4, 1 << 30);
    assert_replica_counts(&mut cluster, |_| 2);
    cluster.start_holder(get_link(), 1 << 30, |_| true);
    cluster.world.run_for(seconds(20));
    let counts = cluster.get_statistics(0).health.pack_counts_by_replica_count;
    assert_eq!(counts, [0, 0, cluster.serials.len() as u64, 0, 0]);
}

#[test]
fn closed_stores_replace_the_third_replica_only_while_most_tabs_return() {
    for relies_on_returns in [false, true] {
        let replication = ReplicationMode::default();
        let config = WorldConfig { replication, relies_on_returns, ..WorldConfig::new(1, 3) };
        let mut cluster = Cluster::preload_world(config, 1, 10, 512 << 10);
        for _ in 0..3 {
            cluster.start_holder(get_link(), 0, |_| true);
        }
        cluster.world.run_for(seconds(30));
        for _ in 0..2 {
            cluster.start_returning_holder(0, |_| true);
        }
        cluster.add_tabs(1, 1 << 30);
        // These raise the share of returning tabs.
        for _ in 0..8 {
            cluster.start_returning_holder(0, |index| index == 0);
        }
        cluster.world.run_for(seconds(10));
        cluster.close_tabs(&cluster.tabs.clone()[..3]);
        cluster.world.run_for(seconds(30));
        assert_eq!(cluster.list_replica_counts()[1], if relies_on_returns { 2 } else { 3 });
        cluster.add_tabs(10, 1 << 30);
        assert_eq!(cluster.get_statistics(0).health.under_replicated_pack_count, 0);
        cluster.wait_until(seconds(30), |counts| counts.iter().all(|count| *count >= 3));
    }
}

#[test]
fn routers_learn_what_archives_send() {
    let (mut cluster, archives) = start_archives(2);
    cluster.add_tabs(8, 1 << 30);
    assert_replica_counts(&mut cluster, |_| 2);
    let get_sent_bytes =
        |archive: &_| cluster.world.call_tab(*archive, |tab, _| tab.get_statistics().sent_bytes);
    let payload_bytes: u64 = archives.iter().filter_map(get_sent_bytes).sum();
    let reported_bytes = cluster.sum_statistic(|repair| repair.archive_sent_bytes);
    assert!((payload_bytes..payload_bytes * 5 / 4).contains(&reported_bytes), "{reported_bytes}");
}
