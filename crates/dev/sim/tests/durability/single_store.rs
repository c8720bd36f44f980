//! No saved pack comes to rest on one store, or on stores that the operator does not run.

use std::time::Duration;

use blindcast_catalog::Command;
use blindcast_router_core::ReplicationMode;
use blindcast_sim::{Control, WorldConfig};

use crate::{
    fixture::{Cluster, LARGE_QUOTA_BYTES, derive_archive_key, seconds},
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

/// Anyone with the archive token can enroll further nodes.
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
    let config = WorldConfig { replication: ReplicationMode::Adaptive, ..WorldConfig::new(1, 1) };
    let mut cluster = Cluster::preload_world(config, 2, 100, 128 << 10);
    cluster.start_enrolled_archive(200);
    let bucket = cluster.start_sampled_archive(201, Duration::from_millis(8640));
    cluster.add_tabs(4, LARGE_QUOTA_BYTES * 10);
    cluster.wait_until(seconds(300), |counts| counts.iter().all(|count| *count >= 2));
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
