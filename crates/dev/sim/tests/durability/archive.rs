//! Archive nodes.

use blindcast_catalog::{CatalogView, Command, RETENTION_PERIOD};
use blindcast_holder_core::TabLimits;
use blindcast_sim::{AccessLink, Control};

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, get_link, seconds};

#[test]
fn restores_the_catalog_after_the_loss_of_every_tab() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_archive(get_link());
    cluster.save_title(2, 10);
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 34);
    cluster.assert_directories_complete();

    cluster.close_tabs(&cluster.tabs.clone());
    cluster.world.control(archive, Control::Stop { is_silent: true });
    cluster.world.run_for(seconds(600));
    cluster.world.control(archive, Control::Start);
    cluster.add_tabs(6, LARGE_QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(30));
    assert_eq!(cluster.sum_statistic(|repair| repair.reconstructed_pack_count), 0);
}

#[test]
fn collects_deleted_packs_from_the_archive_after_the_retention_period() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_archive(get_link());
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.get_statistics(0).tabs.archived_pack_count, 22);
    cluster.delete_title(1);
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
    let time = cluster.world.get_catalog().get_time().unwrap() + RETENTION_PERIOD;
    cluster.world.commit(Command::AdvanceClock { time }).unwrap();
    cluster.world.run_for(seconds(2));
    assert_eq!(cluster.world.list_stored_packs(archive), []);
}

#[test]
fn keeps_every_pack_through_read_errors_and_counts_it_again() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_archive(get_link());
    cluster.world.run_for(seconds(10));
    let tab = cluster.find_fullest_tab();
    let packs = cluster.world.list_stored_packs(tab);
    for (are_failing, duration_s, expected) in [(true, 120, (3, 0)), (false, 20, (4, 1))] {
        cluster.world.set_reads_failing(archive, are_failing);
        cluster.world.set_reads_failing(tab, are_failing);
        cluster.world.run_for(seconds(duration_s));
        for pack in &packs {
            let health = cluster.get_pack_health(pack.serial);
            assert_eq!((health.replica_count, health.archive_count), expected);
        }
        assert_eq!(cluster.world.list_stored_packs(tab), packs);
        assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
    }
}

#[test]
fn stops_counting_a_retired_archive() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_archive(get_link());
    let key = blindcast_testkit::workload::derive_identity(&[255; 32]).0.get_public_key();
    cluster.world.commit(Command::EnrollArchive { key, name: "vault".to_owned() }).unwrap();
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.get_statistics(0).tabs.archived_pack_count, 22);
    cluster.world.commit(Command::RetireArchive { key }).unwrap();
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.get_statistics(0).tabs.archived_pack_count, 0);
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
}

#[test]
fn tabs_keep_a_deleted_title_until_the_archive_has_it() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_enrolled_archive(255);
    cluster.world.control(archive, Control::Stop { is_silent: false });
    cluster.delete_title(1);
    for control in [Control::Stop { is_silent: false }, Control::Start] {
        cluster.routers.iter().for_each(|router| cluster.world.control(*router, control));
        cluster.world.run_for(seconds(20));
    }
    for tab in cluster.tabs.clone() {
        cluster.close_tabs(&[tab]);
        cluster.add_tabs(1, LARGE_QUOTA_BYTES);
        cluster.world.run_for(seconds(10));
    }
    assert_eq!(cluster.list_replica_counts(), [3; 22]);
    assert_eq!(cluster.world.list_stored_packs(archive), []);
    cluster.world.control(archive, Control::Start);
    cluster.wait_until(seconds(30), <[usize]>::is_empty);
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
}

#[test]
fn departures_forecast_exhaustion_only_if_the_packs_fill_much_of_the_quota() {
    for (quota_bytes, is_expected) in [(5 << 30, false), (15 << 20, true)] {
        let mut cluster = Cluster::preload(1, 1, 10, 512 << 10);
        let tabs = cluster.add_tabs(8, quota_bytes);
        let source = cluster.start_holder(get_link(), 0, |_| true);
        cluster.wait_for_three_replicas(seconds(60));
        cluster.close_tabs(&[source]);
        cluster.world.run_for(seconds(900));
        for tab in &tabs[..3] {
            cluster.close_tabs(&[*tab]);
            cluster.world.run_for(seconds(240));
        }
        let exhaustion_s = cluster.get_statistics(0).capacity.exhaustion_s;
        let is_imminent = exhaustion_s.is_some_and(|time_s| (1..6 * 3600).contains(&time_s));
        assert_eq!(is_imminent, is_expected, "{exhaustion_s:?}");
    }
}

#[test]
fn archive_whose_reads_fail_still_has_the_only_copies() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_enrolled_archive(255);
    cluster.world.run_for(seconds(10));
    cluster.close_tabs(&cluster.tabs.clone());
    cluster.world.set_reads_failing(archive, true);
    cluster.world.run_for(seconds(120));
    let archives = cluster.world.call_router(cluster.routers[0], |router, _| {
        router.list_archive_packs(&router.list_serials())
    });
    let counts = archives.unwrap().into_iter().map(|packs| packs.sole_copy_count);
    assert_eq!(Vec::from_iter(counts), [22]);
}

/// The two remaining uplinks need about 9 s for the title.
fn check_repair_beside_slow_archive(mut cluster: Cluster, link: AccessLink) {
    cluster.world.run_for(seconds(30));
    cluster.tabs.extend(cluster.world.start_tabs(3, link, 1 << 30));
    cluster.world.run_for(seconds(30));
    // The archive starts empty.
    cluster.preloaded_packs.clear();
    let archive = cluster.start_archive(link);
    cluster.world.run_for(seconds(1) / 1000);
    let download_bytes_per_s = Some(125_000);
    let limits = TabLimits { quota_bytes: u64::MAX, download_bytes_per_s, ..TabLimits::default() };
    cluster.world.call_tab(archive, |tab, now| tab.set_limits(now, limits)).unwrap();
    cluster.world.run_for(seconds(8));
    cluster.close_tabs(&[cluster.tabs[0]]);
    cluster.wait_until(seconds(20), |counts| counts.iter().all(|count| *count >= 3));
    cluster.world.run_for(seconds(400));
    assert_eq!(cluster.world.list_stored_packs(archive).len(), cluster.serials.len());
}

#[test]
fn copies_to_a_slow_archive_do_not_stall_repair() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 32, 3 << 20);
        _ = [(); 3].map(|()| cluster.start_holder(AccessLink::new(16.0, 30.0), 0, |_| true));
        check_repair_beside_slow_archive(cluster, get_link());
    }
}

#[test]
fn repair_continues_when_the_send_limit_falls_to_the_copies_of_a_slow_archive() {
    let (mut cluster, link) = (Cluster::preload(1, 1, 32, 3 << 20), AccessLink::new(1000.0, 1.0));
    let holders = [(); 3].map(|()| cluster.start_holder(link, 0, |_| true));
    cluster.world.run_for(seconds(1) / 1000);
    let upload_bytes_per_s = Some(2_000_000);
    let limits = TabLimits { quota_bytes: 1 << 30, upload_bytes_per_s, ..TabLimits::default() };
    for holder in holders {
        cluster.world.call_tab(holder, |tab, now| tab.set_limits(now, limits)).unwrap();
    }
    check_repair_beside_slow_archive(cluster, link);
}
