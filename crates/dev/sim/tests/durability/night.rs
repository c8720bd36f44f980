//! Archives as a storage tier, when the tabs have too little space for the catalog.

use std::ops::Range;

use blindcast_format::PackSerial;
use blindcast_holder_core::TabLimits;
use blindcast_router_core::ReplicationMode;
use blindcast_sim::{Control, WorldConfig};

use crate::fixture::{Cluster, get_link, seconds};

const POPULAR_PACKS: Range<usize> = 128..256;

/// Returns a cluster of 12 full tabs that hold one replica of each of about 550 packs.
pub(crate) fn start_full_cluster() -> Cluster {
    let mut cluster = Cluster::preload(3, 6, 90, 512 << 10);
    for tab in 0..12 {
        cluster.start_holder(get_link(), 0, |pack| pack % 12 == tab);
    }
    cluster
}

fn add_demand(cluster: &mut Cluster) {
    let serial = PackSerial(POPULAR_PACKS.start as u64);
    cluster
        .world
        .call_router(cluster.routers[1], |router, _| router.record_demand(serial, 1 << 30));
}

#[test]
fn full_tabs_replace_unwatched_packs_with_watched_ones_and_then_rest() {
    let mut cluster = start_full_cluster();
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(20));
    add_demand(&mut cluster);
    cluster
        .wait_until(seconds(120), |counts| counts[POPULAR_PACKS].iter().all(|count| *count == 2));
    cluster.world.run_for(seconds(90));
    let copy_count = cluster.count_copies();
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.count_copies(), copy_count);
    assert!(2 * copy_count < 3 * POPULAR_PACKS.len() as u64, "{copy_count} copies");
}

#[test]
fn archived_packs_make_room_for_an_upload() {
    let mut cluster = start_full_cluster();
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(20));
    cluster.save_title(1, 100);
}

#[test]
fn evicts_a_last_replica_only_while_both_archives_have_all_of_its_blocks() {
    let mut cluster = start_full_cluster();
    let archives = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(10));
    cluster.world.control(archives[1], Control::Stop { is_silent: true });
    add_demand(&mut cluster);
    cluster.world.run_for(seconds(60));
    assert!(!cluster.list_replica_counts().contains(&0));

    // Neither archive notices this damage until it reads the block.
    let damaged: Vec<_> =
        cluster.preloaded_packs[256..].iter().step_by(40).map(|pack| pack.serial).collect();
    damaged.iter().for_each(|serial| cluster.world.damage_blocks(archives[0], *serial, &[0]));
    cluster.world.control(archives[1], Control::Start);
    for _ in 0..600 {
        cluster.world.run_for(seconds(1) / 10);
        let holders = cluster.list_holders();
        for pack in cluster.world.list_damaged_packs(archives[0]) {
            assert!(!holders[&pack.serial].is_empty(), "{pack:?}");
        }
    }
    assert!(cluster.list_replica_counts().iter().filter(|count| **count == 0).count() > 100);
}

#[test]
fn refills_the_watched_packs_first_from_both_archives_and_survives_the_loss_of_one() {
    let mut cluster = Cluster::preload(3, 4, 90, 512 << 10);
    let archives = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    add_demand(&mut cluster);
    cluster.world.run_for(seconds(20));
    cluster.add_tabs(24, 1 << 30);
    cluster.wait_until(seconds(60), |counts| !counts[POPULAR_PACKS].contains(&0));
    let stored_count = cluster.list_replica_counts().iter().filter(|count| **count > 0).count();
    assert!(stored_count < POPULAR_PACKS.len() * 3 / 2, "{stored_count} packs");
    let sent_bytes = archives.map(|archive| {
        cluster.world.call_tab(archive, |tab, _| tab.get_statistics().sent_bytes).unwrap()
    });
    assert!(
        sent_bytes[0].max(sent_bytes[1]) < 2 * sent_bytes[0].min(sent_bytes[1]),
        "{sent_bytes:?}"
    );
    cluster.world.control(archives[0], Control::Stop { is_silent: true });
    cluster.wait_until(seconds(120), |counts| !counts.contains(&0));
}

#[test]
fn an_erased_archive_is_refilled_from_the_other_without_any_tab() {
    let mut cluster = Cluster::preload(3, 1, 30, 512 << 10);
    let archives = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(10));
    cluster.world.control(archives[0], Control::Wipe);
    cluster.world.run_for(seconds(1));
    assert_eq!(cluster.world.list_stored_packs(archives[0]), []);
    cluster.world.control(archives[0], Control::Start);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.world.list_stored_packs(archives[0]).len(), cluster.preloaded_packs.len());
}

#[test]
fn demand_mode_keeps_only_watched_packs_on_tabs_while_two_archives_have_the_others() {
    let config = WorldConfig { replication: ReplicationMode::Demand, ..WorldConfig::new(1, 3) };
    let mut cluster = Cluster::preload_world(config, 4, 90, 512 << 10);
    let archives = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    add_demand(&mut cluster);
    cluster.world.run_for(seconds(20));
    cluster.add_tabs(12, 1 << 30);
    cluster.world.run_for(seconds(60));
    for (index, count) in cluster.list_replica_counts().into_iter().enumerate() {
        assert_eq!(count, 2 * usize::from(POPULAR_PACKS.contains(&index)), "pack {index}");
    }
    let serial = cluster.save_title(1, 1).packs[0].serial;
    assert_eq!(cluster.list_holders()[&serial].len(), 3);
    cluster.world.control(archives[0], Control::Stop { is_silent: false });
    cluster.wait_for_three_replicas(seconds(120));
}

#[test]
fn demand_mode_moves_the_excess_of_a_lowered_quota() {
    let config = WorldConfig { replication: ReplicationMode::Demand, ..WorldConfig::new(1, 3) };
    let mut cluster = Cluster::preload_world(config, 1, 30, 512 << 10);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(20));
    let tabs = [0, 1, 2].map(|tab| cluster.start_holder(get_link(), 0, |pack| pack % 3 >= tab));
    cluster.add_tabs(4, 1 << 30);
    cluster.world.run_for(seconds(20));
    assert_eq!(cluster.list_replica_counts()[..3], [1, 2, 3]);
    let limits = TabLimits { quota_bytes: 2 << 20, ..Default::default() };
    cluster.world.call_tab(tabs[0], |tab, now| tab.set_limits(now, limits));
    cluster.world.run_for(seconds(90));
    let stored_bytes = cluster.world.call_tab(tabs[0], |tab, _| tab.get_statistics().stored_bytes);
    assert!(stored_bytes.unwrap() <= limits.quota_bytes, "stored_bytes={stored_bytes:?}");
    assert!(!cluster.list_replica_counts().contains(&0));
}
