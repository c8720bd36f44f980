//! Eviction, the headroom and admission agree on which replicas can give way.

use blindcast_catalog::CatalogView;
use blindcast_holder_core::TabLimits;
use blindcast_router_core::ReplicationMode;
use blindcast_sim::{AccessLink, Control, WorldConfig, run_sweep};

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, seconds};

/// Returns routers with the default replication and one title of about 16 packs of 1 MB.
fn preload_title(router_count: usize) -> Cluster {
    let config = WorldConfig::new(1, router_count);
    let config = WorldConfig { replication: ReplicationMode::Adaptive, ..config };
    Cluster::preload_world(config, 1, 10, 128 << 10)
}

fn start_full_holders(cluster: &mut Cluster, count: usize, is_held: impl Fn(usize) -> bool) {
    for _ in 0..count {
        cluster.start_holder(get_link(), 0, &is_held);
    }
    cluster.world.run_for(seconds(30));
}

/// Returns the packs, parity included, that the headroom holds.
fn count_admissible_packs(cluster: &mut Cluster) -> u64 {
    cluster.get_statistics(0).capacity.headroom_bytes.max(0) as u64 / (3 * PACK_LENGTH)
}

#[test]
fn third_replica_gives_way_beside_a_spare_one_on_the_endangered_packs_holder() {
    for router_count in [1, 3] {
        let mut cluster = preload_title(router_count);
        let is_endangered = |pack| pack % 8 == 0;
        let holders = [(); 2].map(|()| cluster.start_holder(get_link(), 0, is_endangered));
        (0..3).for_each(|_| _ = cluster.start_holder(get_link(), 0, |pack| !is_endangered(pack)));
        cluster.world.run_for(seconds(30));
        cluster.start_returning_holder(LARGE_QUOTA_BYTES, |_| true);
        cluster.world.run_for(seconds(30));
        cluster.close_tabs(&holders);
        cluster.wait_until(seconds(90), |counts| counts.iter().all(|count| *count >= 2));
    }
}

#[test]
fn archived_replicas_give_way_to_an_upload_beside_spare_ones() {
    let mut cluster = preload_title(1);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    start_full_holders(&mut cluster, 2, |_| true);
    cluster.start_returning_holder(LARGE_QUOTA_BYTES, |_| true);
    cluster.world.run_for(seconds(30));
    cluster.save_title(1, 20);
}

#[test]
fn spare_replicas_give_way_to_a_copy_in_a_further_network() {
    let mut cluster = preload_title(1);
    start_full_holders(&mut cluster, 3, |_| true);
    for _ in 0..2 {
        cluster.start_returning_holder(0, |_| true);
    }
    let link = AccessLink { household: Some(1), ..get_link() };
    let household = cluster.world.start_tabs(3, link, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    cluster.save_title(1, 20);
    // The holders in the household are not among `cluster.tabs`.
    cluster.wait_until(seconds(60), |counts| counts.iter().all(|count| *count >= 2));
    cluster.tabs.extend(household);
    cluster.wait_until(seconds(20), |counts| counts.iter().all(|count| *count >= 3));
}

#[test]
fn tab_near_its_daily_limit_keeps_its_replicas() {
    let mut cluster = Cluster::preload(1, 1, 60, 2 << 20);
    let is_endangered = |pack| pack % 2 == 0;
    let holders = [(); 2].map(|()| cluster.start_holder(get_link(), 0, is_endangered));
    cluster.start_holder(get_link(), 0, |_| true);
    cluster.start_holder(get_link(), 0, |pack| !is_endangered(pack));
    let tab = cluster.start_holder(get_link(), 0, |pack| !is_endangered(pack));
    cluster.world.run_for(seconds(30));
    let shortest_length = cluster.preloaded_packs.iter().map(|pack| pack.length).min().unwrap();
    cluster.world.call_tab(tab, |tab, now| {
        let limit = tab.get_usage().get_period_bytes() + u64::from(shortest_length) - 1;
        let limits = TabLimits { quota_bytes: 1 << 30, ..Default::default() };
        tab.set_limits(now, TabLimits { daily_volume_bytes: Some(limit), ..limits });
    });
    let packs = cluster.world.list_stored_packs(tab);
    cluster.close_tabs(&holders);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.world.list_stored_packs(tab), packs);
    assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 0);
}

#[test]
fn headroom_is_within_what_the_daily_limits_allow() {
    let mut cluster = Cluster::start(1, 3, LARGE_QUOTA_BYTES);
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(30));
    for tab in cluster.tabs.clone() {
        cluster.world.call_tab(tab, |tab, now| {
            let limit = tab.get_usage().get_period_bytes() + 150 * PACK_LENGTH;
            let limits = TabLimits { quota_bytes: LARGE_QUOTA_BYTES, ..Default::default() };
            tab.set_limits(now, TabLimits { daily_volume_bytes: Some(limit), ..limits });
        });
    }
    cluster.world.run_for(seconds(3));
    let pack_count = count_admissible_packs(&mut cluster);
    assert!(pack_count > 20, "pack_count={pack_count}");
    cluster.save_title(1, pack_count as u32 - 4);
}

#[test]
fn upload_within_the_headroom_is_admitted_beside_a_backed_catalog() {
    let mut cluster = preload_title(1);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.add_tabs(3, 30 * PACK_LENGTH);
    cluster.world.run_for(seconds(60));
    assert!(count_admissible_packs(&mut cluster) >= 22);
    cluster.save_title(1, 20);
}

#[test]
fn headroom_excludes_spare_replicas_on_fewer_than_three_tabs() {
    for (returning_count, is_space_expected) in [(2, false), (3, true)] {
        let mut cluster = preload_title(1);
        start_full_holders(&mut cluster, 3, |_| true);
        for _ in 0..returning_count {
            cluster.start_returning_holder(0, |_| true);
        }
        cluster.world.run_for(seconds(30));
        let pack_count = count_admissible_packs(&mut cluster);
        assert_eq!(pack_count > 0, is_space_expected, "pack_count={pack_count}");
    }
}

#[test]
fn read_only_tab_does_not_block_the_evictions_of_others() {
    let mut cluster = Cluster::preload(1, 2, 80, 128 << 10);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    let tab = cluster.start_holder(get_link(), 0, |_| true);
    cluster.world.make_read_only(tab);
    for index in 0..3 {
        cluster.start_holder(get_link(), 0, |pack| pack % 3 != index);
    }
    cluster.world.run_for(seconds(60));
    // This needs more space than the third replicas of the other tabs have.
    let uploader = cluster.start_upload(1, 450);
    cluster.world.run_for(seconds(120));
    cluster.finish_upload(uploader).unwrap();
}

#[test]
fn upload_that_fits_beside_two_large_tabs_is_saved() {
    let mut cluster = Cluster::start(3, 3, LARGE_QUOTA_BYTES);
    cluster.start_enrolled_archive(200);
    cluster.save_title(1, 200);
    cluster.close_tabs(&[cluster.tabs[0]]);
    cluster.add_tabs(1, 30 * PACK_LENGTH);
    cluster.world.run_for(seconds(60));
    cluster.save_title(2, 10);
}

/// In these seeds the smallest of four to seven tabs fill first, or one stops taking copies near its daily limit.
#[test]
fn upload_of_nearly_all_of_the_headroom_is_saved_on_few_tabs() {
    let offsets = [465, 915, 968, 1063, 1273, 10_072, 11_442, 12_303];
    let report = run_sweep(offsets.map(|offset| 4_280_000_000 + offset));
    assert!(report.failures.is_empty(), "{report}");
}

/// In these seeds, the challenges for an upload's evictions would use up a tab's last volume.
#[test]
fn upload_of_nearly_all_of_the_headroom_is_saved_beside_a_tab_near_its_daily_limit() {
    let offsets = [512, 12_117, 22_337, 22_692, 22_842, 202_772];
    let report = run_sweep(offsets.map(|offset| 4_280_000_000 + offset));
    assert!(report.failures.is_empty(), "{report}");
}

/// In these seeds, several coordinators would evict from such a tab for free space that it cannot offer.
#[test]
fn tab_near_its_daily_limit_gives_up_no_replicas_for_the_reserve() {
    let report = run_sweep([20_957, 31_922, 202_422].map(|offset| 4_280_000_000 + offset));
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn gaps_that_are_each_too_short_for_an_endangered_pack_are_joined() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 30, 512 << 10);
        let lengths = Vec::from_iter(cluster.preloaded_packs.iter().map(|pack| pack.length));
        let longest_index = (0..lengths.len()).max_by_key(|index| lengths[*index]).unwrap();
        for tab in 0..4 {
            let gap_bytes = if tab == 0 { 0 } else { lengths[longest_index] - 1 };
            cluster.start_holder(get_link(), gap_bytes.into(), |pack| match pack {
                index if index == longest_index => tab == 0,
                _ => tab == 0 || tab == 1 + pack % 3,
            });
        }
        cluster.wait_until(seconds(60), |counts| counts.iter().all(|count| *count >= 2));
    }
}

#[test]
fn admitted_upload_waits_for_silent_tabs_whose_space_it_needs() {
    let mut cluster = Cluster::start(3, 10, 20 * PACK_LENGTH);
    let uploader = cluster.start_upload(1, 50);
    cluster.world.run_until(seconds(10), |world| {
        (world.get_catalog().get_totals().pack_count > 0).then_some(())
    });
    let silent_tabs = cluster.tabs[..6].to_vec();
    cluster.remove_tabs(&silent_tabs, Control::Pause);
    cluster.world.run_for(seconds(22));
    cluster.restore_tabs(&silent_tabs, Control::Resume);
    cluster.finish_upload(uploader).unwrap();
}

/// In this seed, one tab has the only gap and the only replica of eight packs. A ninth needs that gap.
#[test]
fn packs_that_cannot_use_a_gap_do_not_starve_one_that_can() {
    let report = run_sweep([4_280_002_482]);
    assert!(report.failures.is_empty(), "{report}");
}

/// In this seed, three coordinators keep choosing the second and the third replicas of the same two packs.
#[test]
fn coordinators_do_not_cancel_each_others_evictions_forever() {
    let report = run_sweep([4_280_004_596]);
    assert!(report.failures.is_empty(), "{report}");
}
