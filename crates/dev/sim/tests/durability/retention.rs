//! The replicas of deleted titles, which `undelete` may need.

use std::collections::BTreeSet;

use blindcast_catalog::{CatalogView, Command, RETENTION_PERIOD};
use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    Message,
    storage::{GatewayMessage, StorageMessage},
};
use blindcast_router_core::CatalogFreshness;
use blindcast_sim::Control;

use crate::fixture::{
    Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, derive_archive_key, get_link, seconds,
};

#[test]
fn router_without_a_leader_deletes_no_replica_of_a_deleted_title() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_enrolled_archive(255);
    cluster.world.control(archive, Control::Stop { is_silent: false });
    cluster.delete_title(1);
    cluster.world.run_for(seconds(1));
    let others = cluster.routers[1..].to_vec();
    for router in &others {
        cluster.world.control(*router, Control::Stop { is_silent: false });
    }
    cluster.world.control(archive, Control::Start);
    cluster.world.run_for(seconds(90));
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
    let counts = cluster.list_replica_counts();
    assert!(counts.len() == 22 && counts.iter().all(|count| *count >= 3), "{counts:?}");
    others.iter().for_each(|router| cluster.world.control(*router, Control::Start));
    cluster.wait_until(seconds(30), <[usize]>::is_empty);
}

#[test]
fn unconfirmed_router_discards_nothing_until_its_catalog_is_current() {
    let mut cluster = Cluster::start_with_title(1, 4);
    let (router, returning_tab) = (cluster.routers[0], cluster.find_fullest_tab());
    let set_freshness = |cluster: &mut Cluster, freshness| {
        cluster.world.call_router(router, |core, now| core.set_catalog_freshness(now, freshness));
    };
    set_freshness(&mut cluster, CatalogFreshness::Unconfirmed);
    cluster.delete_title(1);
    cluster.close_tabs(&[returning_tab]);
    let time = cluster.world.get_catalog().get_time().unwrap() + 2 * RETENTION_PERIOD;
    cluster.world.commit(Command::AdvanceClock { time }).unwrap();
    cluster.restore_tabs(&[returning_tab], Control::Start);
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.list_replica_counts(), [3; 22]);
    set_freshness(&mut cluster, CatalogFreshness::Current);
    cluster.wait_until(seconds(5), <[usize]>::is_empty);
}

#[test]
fn deletion_repairs_the_archive_before_it_takes_the_replicas() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let archive = cluster.start_enrolled_archive(255);
    cluster.world.run_for(seconds(10));
    for serial in cluster.serials.iter().step_by(4) {
        cluster.world.damage_blocks(archive, *serial, &[3]);
    }
    cluster.delete_title(1);
    cluster.wait_until(seconds(60), <[usize]>::is_empty);
    assert_eq!(cluster.world.list_damaged_packs(archive), []);
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
}

#[test]
fn tabs_keep_a_deleted_title_for_the_successor_of_a_retired_archive() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let key = derive_archive_key(255);
    cluster.world.commit(Command::EnrollArchive { key, name: "vault".to_owned() }).unwrap();
    cluster.delete_title(1);
    cluster.world.commit(Command::RetireArchive { key }).unwrap();
    // A title that is deleted while no archive is enrolled goes at once.
    cluster.save_title(2, 5);
    cluster.delete_title(2);
    cluster.world.run_for(seconds(10));
    assert_eq!(cluster.list_replica_counts(), [3; 22]);
    let successor = cluster.start_enrolled_archive(254);
    cluster.wait_until(seconds(30), <[usize]>::is_empty);
    assert_eq!(cluster.world.list_stored_packs(successor).len(), 22);
}

#[test]
fn deletion_is_repeated_for_a_tab_that_received_its_order_too_late() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let (tab, mut delayed_serials) = (cluster.tabs[0], BTreeSet::new());
    cluster.world.intercept_received(tab, move |_, message| {
        if let Message::Storage(StorageMessage::FromGateway(GatewayMessage::Delete {
            serial,
            nonce,
        })) = message
            && delayed_serials.insert(*serial)
        {
            // The order reaches a tab that was paused for 6 s after it issued the nonce.
            nonce.0 -= 6_000_000;
        }
        true
    });
    let serial = *cluster.serials.first().unwrap();
    cluster.world.damage_blocks(tab, serial, &[0, 1, 2, 3, 4, 5, 6]);
    cluster.delete_title(1);
    cluster.wait_until(seconds(30), <[usize]>::is_empty);
    assert_eq!(cluster.world.list_damaged_packs(tab), []);
}

#[test]
fn second_archive_is_incomplete_until_it_has_the_packs_of_deleted_titles() {
    let mut cluster = Cluster::start_with_title(3, 6);
    // Without an archive, these packs go at once.
    cluster.delete_title(1);
    cluster.wait_until(seconds(5), <[usize]>::is_empty);
    cluster.start_enrolled_archive(200);
    cluster.save_title(2, 20);
    cluster.delete_title(2);
    cluster.wait_until(seconds(60), <[usize]>::is_empty);
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 0);
    let second = cluster.start_enrolled_archive(201);
    cluster.world.run_until(seconds(30), |world| world.list_stored_packs(second).pop()).unwrap();
    let missing_count = 22 - cluster.world.list_stored_packs(second).len() as u64;
    let tabs = cluster.get_statistics(0).tabs;
    assert!(missing_count > 0 && tabs.unarchived_pack_count >= missing_count, "{tabs:?}");
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 0);
}

#[test]
fn deleted_title_counts_as_unarchived_while_only_an_offline_archive_has_it() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let former = cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(10));
    cluster.delete_title(1);
    cluster.wait_until(seconds(60), <[usize]>::is_empty);
    cluster.world.control(former, Control::Stop { is_silent: false });
    cluster.start_enrolled_archive(201);
    cluster.world.run_for(seconds(90));
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 22);
    cluster.world.commit(Command::RetireArchive { key: derive_archive_key(200) }).unwrap();
    cluster.world.run_for(seconds(5));
    assert_eq!(cluster.get_statistics(0).tabs.unarchived_pack_count, 0);
}

/// Returns a cluster whose enrolled archive has never run, and whose only running tab has surplus
/// replicas of a deleted title.
fn start_with_only_surplus_replicas() -> Cluster {
    let mut cluster = Cluster::start_with_title(3, 3);
    let (tab, key) = (cluster.tabs[0], derive_archive_key(255));
    cluster.world.commit(Command::EnrollArchive { key, name: "vault".to_owned() }).unwrap();
    cluster.close_tabs(&[tab]);
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(20));
    let counted_tabs = cluster.tabs.clone();
    cluster.restore_tabs(&[tab], Control::Start);
    cluster.world.run_for(seconds(10));
    cluster.delete_title(1);
    cluster.world.run_for(seconds(1));
    cluster.close_tabs(&counted_tabs);
    cluster
}

#[test]
fn archive_copies_a_deleted_title_from_surplus_replicas() {
    let mut cluster = start_with_only_surplus_replicas();
    let archive = cluster.start_archive(get_link());
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
    cluster.wait_until(seconds(60), <[usize]>::is_empty);
}

#[test]
fn deleted_title_is_repaired_from_surplus_replicas_while_the_archive_is_offline() {
    let mut cluster = start_with_only_surplus_replicas();
    cluster.add_tabs(2, LARGE_QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(60));
    assert_eq!(cluster.list_replica_counts(), [3; 22]);
}

#[test]
fn archive_copies_a_deleted_title_from_the_excess_of_a_lowered_quota() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let key = derive_archive_key(255);
    cluster.world.commit(Command::EnrollArchive { key, name: "vault".to_owned() }).unwrap();
    let limits = TabLimits { quota_bytes: 2 * PACK_LENGTH, ..TabLimits::default() };
    cluster.world.call_tab(cluster.tabs[0], |tab, now| tab.set_limits(now, limits));
    cluster.world.run_for(seconds(20));
    cluster.delete_title(1);
    cluster.world.run_for(seconds(1));
    cluster.close_tabs(&cluster.tabs.clone()[1..]);
    let archive = cluster.start_archive(get_link());
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 22);
}

#[test]
fn lowered_quota_moves_live_and_deleted_packs_while_the_archive_is_offline() {
    for quota_pack_count in [50, 10] {
        let mut cluster = Cluster::start(3, 3, LARGE_QUOTA_BYTES);
        _ = [1, 2].map(|title| cluster.save_title(title, 40));
        let key = derive_archive_key(255);
        cluster.world.commit(Command::EnrollArchive { key, name: "vault".to_owned() }).unwrap();
        cluster.add_tabs(2, LARGE_QUOTA_BYTES);
        let pack_count = cluster.serials.len();
        cluster.delete_title(1);
        let (tab, quota_bytes) = (cluster.tabs[0], quota_pack_count * PACK_LENGTH);
        let limits = TabLimits { quota_bytes, ..TabLimits::default() };
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
        cluster.world.run_for(seconds(90));
        assert_eq!(cluster.world.list_stored_packs(tab).len() as u64, quota_pack_count);
        assert_eq!(cluster.list_replica_counts(), vec![3; pack_count]);
    }
}
