//! No saved pack comes to rest on one store, or on stores that the operator does not run.

use std::time::Duration;

use blindcast_catalog::Command;
use blindcast_holder_core::ReadError;
use blindcast_router_core::ReplicationMode;
use blindcast_sim::{ActorId, Control, WorldConfig};

use crate::{
    fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, derive_archive_key, get_link, seconds},
    night::start_full_cluster,
};

#[test]
fn one_archive_replaces_last_replicas_only_while_the_operator_declares_it_redundant() {
    let mut cluster = start_full_cluster();
    cluster.start_enrolled_archive(200);
    for (title, is_redundant) in [(1, false), (2, true), (3, false)] {
        let key = derive_archive_key(200);
        cluster.world.commit(Command::SetArchiveRedundancy { key, is_redundant }).unwrap();
        cluster.world.run_for(seconds(20));
        let uploader = cluster.start_upload(title, 100);
        assert_eq!(cluster.finish_upload(uploader).is_ok(), is_redundant, "title {title}");
    }
}

#[test]
fn nodes_that_the_token_enrolls_replace_no_last_replica_until_two_are_approved() {
    let mut cluster = start_full_cluster();
    _ = [200, 201].map(|seed| cluster.start_unapproved_archive(seed));
    for (title, seed) in [(1, 200), (2, 201)] {
        cluster.world.run_for(seconds(20));
        let uploader = cluster.start_upload(title, 100);
        let result = cluster.finish_upload(uploader);
        assert!(!cluster.list_replica_counts().contains(&0), "only the token's nodes have a pack");
        let error = result.unwrap_err().to_string();
        assert!(error.contains("archives approve"), "{error}");
        let key = derive_archive_key(seed);
        cluster.world.commit(Command::SetArchiveApproval { key, is_approved: true }).unwrap();
    }
    cluster.world.run_for(seconds(20));
    cluster.save_title(3, 100);
}

#[test]
fn unapproved_archives_back_no_pack_in_demand_mode() {
    let config = WorldConfig { replication: ReplicationMode::Demand, ..WorldConfig::new(1, 1) };
    let mut cluster = Cluster::preload_world(config, 1, 10, 128 << 10);
    _ = [200, 201].map(|seed| cluster.start_unapproved_archive(seed));
    cluster.add_tabs(4, LARGE_QUOTA_BYTES);
    cluster.wait_until(seconds(60), |counts| counts.iter().all(|count| *count >= 2));
}

#[test]
fn last_replica_stays_while_an_enrolled_archive_lacks_its_pack() {
    let mut cluster = start_full_cluster();
    let (key, name) = (derive_archive_key(199), "offline".to_owned());
    cluster.world.commit(Command::EnrollArchive { key, name }).unwrap();
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(20));
    let uploader = cluster.start_upload(1, 100);
    cluster.world.run_for(seconds(60));
    cluster.world.control(uploader.host, Control::Stop { is_silent: false });
    assert!(!cluster.list_replica_counts().contains(&0));
    cluster.world.commit(Command::RetireArchive { key }).unwrap();
    cluster.world.run_for(seconds(90));
    cluster.save_title(2, 100);
}

#[test]
fn archive_whose_samples_fail_backs_no_pack_until_it_has_been_checked() {
    let (mut cluster, bucket) = start_cluster_with_bucket(100, 128 << 10);
    let packs = cluster.preloaded_packs.clone();
    for pack in packs.iter().skip(1).step_by(2) {
        let blocks = Vec::from_iter(pack.get_all_blocks().iter());
        cluster.world.damage_blocks(bucket, pack.serial, &blocks);
    }
    let is_backed = |cluster: &mut Cluster, index: usize| {
        cluster.get_pack_health(packs[index].serial).is_backed
    };
    let is_distrusted = (0..30).any(|_| {
        cluster.world.run_for(seconds(1));
        (0..packs.len()).all(|index| !is_backed(&mut cluster, index))
    });
    assert!(is_distrusted, "the archive still backs packs after 30 s");
    cluster.world.run_for(seconds(240));
    assert_eq!(cluster.world.list_damaged_packs(bucket), []);
    assert!((0..packs.len()).all(|index| is_backed(&mut cluster, index)));
}

/// Returns a cluster whose packs are on two tabs, one directory and the returned bucket.
fn start_cluster_with_bucket(title_mb: u32, pack_length: u32) -> (Cluster, ActorId) {
    let config = WorldConfig { replication: ReplicationMode::Adaptive, ..WorldConfig::new(1, 1) };
    let mut cluster = Cluster::preload_world(config, 2, title_mb, pack_length);
    cluster.start_enrolled_archive(200);
    let bucket = cluster.start_sampled_archive(201, Duration::from_millis(8640));
    cluster.add_tabs(4, LARGE_QUOTA_BYTES * 10);
    cluster.wait_until(seconds(300), |counts| counts.iter().all(|count| *count >= 2));
    (cluster, bucket)
}

/// Returns the number of packs that count as backed although their copy on `archive` is damaged.
fn count_falsely_backed_packs(cluster: &mut Cluster, archive: ActorId) -> usize {
    let damaged = cluster.world.list_damaged_packs(archive);
    damaged.iter().filter(|pack| cluster.get_pack_health(pack.serial).is_backed).count()
}

#[test]
fn archive_with_partly_damaged_packs_backs_none_of_them_after_its_first_fault() {
    // The packs have 128 blocks. One in each is found only by reading them whole.
    for (damaged_block_count, is_io_error) in [(32, false), (1, false), (32, true)] {
        let (mut cluster, bucket) = start_cluster_with_bucket(100, 2 << 20);
        if is_io_error {
            cluster.world.report_damage_as_io_error(bucket);
        }
        let packs = cluster.preloaded_packs.clone();
        for (index, pack) in (0..).zip(&packs) {
            let end = pack.get_all_blocks().end;
            let blocks = (0..damaged_block_count).map(|offset| (37 * index + offset) % end);
            cluster.world.damage_blocks(bucket, pack.serial, &Vec::from_iter(blocks));
        }
        let error = if is_io_error { ReadError::Unavailable } else { ReadError::Corrupt };
        cluster.world.call_tab(bucket, |tab, now| tab.report_fault(now, packs[0].serial, error));
        cluster.world.run_for(seconds(2));
        for _ in 0..60 {
            let count = count_falsely_backed_packs(&mut cluster, bucket);
            assert_eq!(count, 0, "{damaged_block_count} blocks, {error:?}");
            cluster.world.run_for(seconds(2));
        }
        assert_eq!(cluster.world.list_damaged_packs(bucket), []);
        assert!(packs.iter().all(|pack| cluster.get_pack_health(pack.serial).is_backed));
    }
}

#[test]
fn archive_with_unreadable_packs_takes_an_upload_during_its_survey() {
    let mut cluster = Cluster::preload(1, 10, 1000, 128 << 10);
    let bucket = cluster.start_sampled_archive(201, Duration::from_millis(8640));
    for _ in 0..3 {
        cluster.start_holder(get_link(), 10 * LARGE_QUOTA_BYTES, |_| true);
    }
    cluster.world.run_for(seconds(10));
    cluster.world.report_damage_as_io_error(bucket);
    for pack in cluster.preloaded_packs.clone() {
        let blocks = Vec::from_iter(pack.get_all_blocks().iter());
        cluster.world.damage_blocks(bucket, pack.serial, &blocks);
    }
    // The gateway challenges an archive about once a minute.
    cluster.world.run_for(seconds(90));
    let start = cluster.world.get_time();
    cluster.save_title(1, 4);
    assert!(cluster.world.get_time() - start < seconds(15));
    assert_eq!(cluster.world.call_tab(bucket, |tab, _| tab.is_store_failing()), Some(true));
}

#[test]
fn tabs_keep_a_deleted_titles_packs_while_a_router_may_have_further_commands() {
    for has_archive in [false, true] {
        let mut cluster = Cluster::start_with_title(3, 3);
        if has_archive {
            cluster.start_enrolled_archive(200);
        }
        let urls = vec!["wss://router.example.org".to_owned()];
        cluster.world.commit(Command::SetAwaitedRouters { urls }).unwrap();
        cluster.delete_title(1);
        cluster.world.run_for(seconds(30));
        assert_eq!(cluster.list_replica_counts(), [3; 22]);
        cluster.world.commit(Command::SetAwaitedRouters { urls: Vec::new() }).unwrap();
        cluster.wait_until(seconds(30), <[usize]>::is_empty);
    }
}

#[test]
fn damaged_pack_of_an_archive_is_restored_although_its_daily_refill_limit_is_spent() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 10, 512 << 10);
        let archive = cluster.start_enrolled_archive(200);
        cluster.world.limit_refills(archive, 1);
        cluster.add_tabs(3, LARGE_QUOTA_BYTES);
        cluster.world.run_for(seconds(30));
        let list_absent_serials = |cluster: &mut Cluster| {
            let absent = cluster.list_holders().into_iter().filter(|(_, tabs)| tabs.is_empty());
            Vec::from_iter(absent.map(|(serial, _)| serial))
        };
        let serials = list_absent_serials(&mut cluster);
        assert_eq!(serials.len(), cluster.preloaded_packs.len() - 1);
        cluster.world.damage_blocks(archive, serials[0], &[3]);
        cluster.world.run_for(seconds(90));
        assert_eq!(cluster.world.list_damaged_packs(archive), []);
        assert_eq!(list_absent_serials(&mut cluster), serials[1..], "the limit still applies");
    }
}

#[test]
fn silent_archive_is_not_counted_as_a_tab() {
    let mut cluster = Cluster::start(1, 3, LARGE_QUOTA_BYTES);
    let archive = cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(5));
    cluster.world.control(archive, Control::Pause);
    cluster.world.run_for(seconds(5));
    let tabs = cluster.get_statistics(0).tabs;
    assert_eq!([tabs.archive_count, tabs.unresponsive_count, tabs.counted_count], [0, 0, 3]);
}

#[test]
fn packs_that_stay_unreadable_after_a_rewrite_are_neither_counted_nor_copied_without_end() {
    let mut cluster = Cluster::start_with_title(1, 3);
    let archive = cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(10));
    let serials = Vec::from_iter(cluster.serials.iter().copied().step_by(2));
    cluster.world.set_unreadable_packs(archive, serials.clone());
    cluster.world.run_for(seconds(40));
    let count_received_packs = |cluster: &mut Cluster| {
        let statistics = cluster.world.call_tab(archive, |tab, _| tab.get_statistics());
        statistics.unwrap().received_bytes / PACK_LENGTH
    };
    let initial_count = count_received_packs(&mut cluster);
    for _ in 0..600 {
        cluster.world.run_for(seconds(1));
        assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, serials.len() as u64);
    }
    let pack_count = count_received_packs(&mut cluster) - initial_count;
    assert!(pack_count <= 3 * serials.len() as u64, "pack_count={pack_count}");
    cluster.save_title(2, 4);
    cluster.world.set_unreadable_packs(archive, Vec::new());
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 0);
}

#[test]
fn rewritten_corrupt_pack_counts_once_its_reads_recover() {
    let mut cluster = Cluster::start_with_title(1, 3);
    let archive = cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(10));
    let serial = *cluster.serials.first().unwrap();
    cluster.world.set_unreadable_packs(archive, vec![serial]);
    cluster.world.call_tab(archive, |tab, now| tab.report_fault(now, serial, ReadError::Corrupt));
    cluster.world.run_for(seconds(5));
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 1);
    cluster.world.set_unreadable_packs(archive, Vec::new());
    cluster.world.run_for(seconds(20));
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 0);
}
