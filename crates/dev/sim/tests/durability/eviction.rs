//! Which replicas give way to a copy that finds no space, and which never do.

use std::time::Duration;

use blindcast_catalog::{CatalogView, Command, LeaseId, PackReservation};
use blindcast_client_core::owner::{UploadStage, Uploader};
use blindcast_format::{PackSerial, TitleId};
use blindcast_holder_core::{TabLimits, WriteError};
use blindcast_sim::{AccessLink, ActorId, Control, NodeHandle, World};

use crate::{
    deletion::remove_free_space,
    fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, get_owner, seconds},
    night::start_full_cluster,
};

fn count_deletions(cluster: &mut Cluster) -> u64 {
    cluster.sum_statistic(|repair| repair.deleted_replica_count)
}

#[test]
fn one_directory_archive_never_becomes_the_only_copy() {
    let mut cluster = start_full_cluster();
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(20));
    let uploader = cluster.start_upload(1, 100);
    let error = cluster.finish_upload(uploader).unwrap_err().to_string();
    assert!(error.contains("no space") && error.contains("a second archive"), "{error}");
    assert!(!cluster.list_replica_counts().contains(&0));
}

#[test]
fn upload_into_full_tabs_waits_for_a_restarting_archive() {
    let mut cluster = start_full_cluster();
    let archives = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.world.run_for(seconds(20));
    cluster.world.control(archives[0], Control::Stop { is_silent: false });
    cluster.world.run_for(seconds(3));
    let restart_time = cluster.world.get_time() + seconds(30);
    cluster.world.schedule_control(restart_time, archives[0], Control::Start);
    cluster.save_title(1, 20);
}

#[test]
fn uploads_evict_nothing_from_tabs_with_free_space() {
    let mut cluster = Cluster::start(3, 2, LARGE_QUOTA_BYTES);
    let link = AccessLink { is_relay_only: true, ..get_link() };
    cluster.tabs.extend(cluster.world.start_tabs(3, link, LARGE_QUOTA_BYTES));
    cluster.start_enrolled_archive(200);
    for title in 1..4 {
        cluster.world.run_for(seconds(10));
        cluster.save_title(title, 100);
    }
    assert_eq!(count_deletions(&mut cluster), 0);
}

#[test]
fn closures_evict_nothing_and_do_not_pause_the_repair_of_archived_packs() {
    let mut cluster = Cluster::start_with_title(3, 5);
    cluster.start_enrolled_archive(200);
    cluster.save_title(2, 100);
    for _ in 0..8 {
        cluster.world.run_for(seconds(5));
        cluster.close_tabs(&cluster.tabs.clone());
        cluster.add_tabs(5, LARGE_QUOTA_BYTES);
        cluster.wait_for_three_replicas(seconds(28));
    }
    assert_eq!(count_deletions(&mut cluster), 0);
}

#[test]
fn eviction_spares_the_packs_of_an_open_lease() {
    let mut cluster = Cluster::start(3, 4, LARGE_QUOTA_BYTES);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    let leased = cluster.save_title(1, 20);
    cluster.save_title(2, 100);
    let packs = leased.packs.iter().map(|pack| PackReservation {
        id: pack.id,
        length: pack.length,
        is_parity: false,
    });
    let command = Command::Reserve {
        owner: get_owner().derive_signing_key().get_public_key(),
        lease: LeaseId(1),
        title: TitleId([1; 16]),
        duration: Duration::from_secs(3600),
        packs: packs.collect(),
    };
    cluster.world.commit(command).unwrap();
    assert!(cluster.world.get_catalog().list_leased_serials().unwrap().len() >= 20);
    remove_free_space(&mut cluster);
    cluster.world.run_for(seconds(10));
    cluster.save_title(3, 40);
    let holders = cluster.list_holders();
    assert!(leased.packs.iter().all(|pack| holders[&pack.serial].len() == 3), "{holders:?}");
}

#[test]
fn surplus_gives_way_although_the_last_holder_has_free_space() {
    let mut cluster = Cluster::preload(3, 1, 10, 512 << 10);
    let is_surplus = |index| index % 2 == 0;
    cluster.start_holder(get_link(), 1 << 30, |_| true);
    for _ in 0..5 {
        cluster.start_holder(get_link(), 0, is_surplus);
    }
    cluster.wait_until(seconds(60), |counts| counts.iter().all(|count| *count >= 3));
}

#[test]
fn pack_counts_as_archived_once_every_online_archive_has_it() {
    let mut cluster = Cluster::start_with_title(3, 6);
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(10));
    let second = cluster.start_archive(get_link());
    let limits = TabLimits {
        quota_bytes: u64::MAX,
        download_bytes_per_s: Some(100_000),
        ..Default::default()
    };
    cluster.world.run_for(Duration::from_millis(1));
    cluster.world.call_tab(second, |tab, now| tab.set_limits(now, limits)).unwrap();
    cluster.world.run_for(seconds(8));
    let tabs = cluster.get_statistics(0).tabs;
    let stored_count = cluster.world.list_stored_packs(second).len() as u64;
    assert!(stored_count < 22 && tabs.archived_pack_count <= stored_count, "{tabs:?}");
    cluster.world.run_for(seconds(120));
    assert_eq!(cluster.get_statistics(0).tabs.archived_pack_count, 22);
}

#[test]
fn saved_title_takes_the_space_of_an_interrupted_upload() {
    for upload_replica_count in [3, 1] {
        let mut cluster = Cluster::start_with_title(3, 3);
        remove_free_space(&mut cluster);
        let title_holders = cluster.tabs.clone();
        let upload_holders = cluster.add_tabs(3, LARGE_QUOTA_BYTES);
        cluster.world.run_for(seconds(6));
        let uploader = cluster.start_configured_upload(2, 200, |config| {
            config.lease_duration = seconds(3600);
        });
        cluster.wait_until(seconds(30), |counts| counts.len() >= 22 + 40);
        cluster.world.control(uploader.host, Control::Stop { is_silent: false });
        cluster.world.run_for(seconds(10));
        remove_free_space(&mut cluster);
        cluster.close_tabs(&upload_holders[upload_replica_count..]);
        for tab in title_holders {
            cluster.close_tabs(&[tab]);
            cluster.world.run_for(seconds(25));
        }
        let counts = cluster.list_replica_counts();
        assert!(
            counts[..22].iter().all(|count| *count >= upload_replica_count.min(2)),
            "{counts:?}"
        );
    }
}

/// Returns full tabs: three with a saved title, and three with an upload that has just committed.
fn start_full_cluster_with_committed_upload() -> (Cluster, NodeHandle<Uploader>) {
    let mut cluster = Cluster::start_with_title(3, 3);
    remove_free_space(&mut cluster);
    cluster.add_tabs(3, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(6));
    let uploader =
        cluster.start_configured_upload(2, 200, |config| config.lease_duration = seconds(3600));
    let is_committed = |world: &mut World| world.get_catalog().get_title(TitleId([2; 16]));
    cluster.world.run_until(seconds(60), is_committed).unwrap();
    remove_free_space(&mut cluster);
    (cluster, uploader)
}

#[test]
fn saved_title_takes_third_replicas_of_an_upload_that_was_killed_after_its_commit() {
    let (mut cluster, uploader) = start_full_cluster_with_committed_upload();
    cluster.world.control(uploader.host, Control::Stop { is_silent: false });
    cluster.world.run_for(seconds(60));
    for _ in 0..3 {
        cluster.close_tabs(&[cluster.tabs[0]]);
        cluster.world.run_for(seconds(25));
    }
    let counts = cluster.list_replica_counts();
    assert!(counts.iter().all(|count| *count >= 2), "{counts:?}");
}

#[test]
fn upload_that_was_paused_during_its_last_receipts_reports_no_evicted_replica() {
    let (mut cluster, uploader) = start_full_cluster_with_committed_upload();
    // The first receipts age, so the uploader starts another round.
    cluster.world.control(uploader.host, Control::Pause);
    cluster.world.run_for(seconds(2));
    cluster.world.control(uploader.host, Control::Resume);
    let has_most_receipts = |world: &mut World| {
        let progress = world.call(uploader, |uploader, _| uploader.get_progress());
        (progress.stage == UploadStage::Confirming
            && 2 * progress.completed_bytes > progress.total_bytes)
            .then_some(())
    };
    cluster.world.run_until(seconds(60), has_most_receipts).unwrap();
    cluster.world.control(uploader.host, Control::Pause);
    cluster.close_tabs(&cluster.tabs.clone()[..2]);
    cluster.world.run_for(seconds(120));
    assert!(cluster.list_replica_counts()[22..].contains(&2));
    cluster.world.control(uploader.host, Control::Resume);
    let result = cluster.wait_for_upload(uploader);
    let counts = cluster.list_replica_counts();
    assert!(result.is_err() || counts[22..].iter().all(|count| *count == 3), "{counts:?}");
}

#[test]
fn second_replica_gives_way_to_a_reconstructed_pack() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 30, 512 << 10);
        // Two packs have no replica, a quarter of the others have two, and no tab has space.
        for tab in 0..3 {
            cluster.start_holder(get_link(), 0, |pack| {
                ![5, 6].contains(&pack)
                    && (pack % 3 == tab || (pack % 4 == 0 && (pack + 1) % 3 == tab))
            });
        }
        cluster.wait_until(seconds(120), |counts| !counts.contains(&0));
        cluster.world.run_for(seconds(10));
        let deletion_count = count_deletions(&mut cluster);
        cluster.world.run_for(seconds(60));
        assert!(deletion_count <= 8, "deletion_count={deletion_count}");
        assert_eq!(count_deletions(&mut cluster), deletion_count);
        assert!(!cluster.list_replica_counts().contains(&0));
    }
}

/// In the secret order, one of the three tabs is the last holder of the only pack with three replicas.
#[test]
fn third_replica_gives_way_whichever_of_its_holders_has_the_endangered_pack() {
    for (router_count, sole_holder) in
        [1, 3].into_iter().flat_map(|count| [0, 1, 2].map(|tab| (count, tab)))
    {
        let mut cluster = Cluster::preload(router_count, 1, 30, 512 << 10);
        let mut indices = Vec::from_iter(0..cluster.preloaded_packs.len());
        indices.sort_by_key(|index| cluster.preloaded_packs[*index].length);
        let [shortest_index, .., longest_index] = indices[..] else { unreachable!() };
        for tab in 0..3 {
            cluster.start_holder(get_link(), 0, |pack| match pack {
                index if index == shortest_index => tab == sole_holder,
                index if index == longest_index => true,
                _ => pack % 3 != tab,
            });
        }
        cluster.wait_until(seconds(60), |counts| counts.iter().all(|count| *count >= 2));
    }
}

#[test]
fn second_replica_does_not_give_way_to_a_reconstructed_parity_pack() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 30, 512 << 10);
        // The last parity pack has no replica, all other packs have two, and no tab has space.
        let absent_index = cluster.preloaded_packs.len() - 1;
        for tab in 0..3 {
            cluster.start_holder(get_link(), 0, |pack| pack != absent_index && pack % 3 != tab);
        }
        cluster.world.run_for(seconds(120));
        assert_eq!(count_deletions(&mut cluster), 0);
        cluster.add_tabs(3, LARGE_QUOTA_BYTES);
        cluster.wait_for_three_replicas(seconds(120));
    }
}

#[test]
fn surplus_replicas_on_full_tabs_count_again_once_the_other_holders_have_left() {
    let mut cluster = Cluster::start_with_title(3, 3);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    let full_tabs = cluster.tabs.clone();
    cluster.world.run_for(seconds(10));
    cluster.close_tabs(&full_tabs);
    let large_tabs = cluster.add_tabs(3, LARGE_QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(30));
    // The copies of this title find no space, and must not hold up those that need none.
    let serials = cluster.serials.clone();
    cluster.save_title(2, 20);
    cluster.restore_tabs(&full_tabs, Control::Start);
    cluster.world.run_for(seconds(10));
    cluster.tabs.clone_from(&full_tabs);
    remove_free_space(&mut cluster);
    cluster.world.run_for(seconds(2));
    cluster.close_tabs(&large_tabs);
    cluster.world.run_for(seconds(20));
    for (serial, holders) in cluster.list_holders() {
        let count = cluster.get_pack_health(serial).replica_count;
        assert!(!serials.contains(&serial) || usize::from(count) == holders.len(), "{serial:?}");
    }
    cluster.save_title(3, 5);
}

#[test]
fn uploads_evict_the_packs_of_any_coordinator_from_any_tab() {
    let mut cluster = Cluster::start(5, 3, 10 * PACK_LENGTH);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    for title in 1..=8 {
        cluster.world.run_for(seconds(6));
        cluster.save_title(title, 4);
    }
}

/// Returns a cluster whose first three tabs are full of one title. Another lacks two replicas.
fn start_shortage(prepare_tab: impl FnOnce(&mut Cluster, ActorId)) -> (Cluster, Vec<PackSerial>) {
    let mut cluster = Cluster::start_with_title(3, 3);
    let (tab, serials) = (cluster.tabs[0], Vec::from_iter(cluster.serials.clone()));
    remove_free_space(&mut cluster);
    let other_tabs = cluster.add_tabs(3, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(6));
    cluster.save_title(2, 20);
    cluster.world.run_for(seconds(6));
    prepare_tab(&mut cluster, tab);
    cluster.close_tabs(&other_tabs[1..]);
    (cluster, serials)
}

#[test]
fn tab_keeps_serving_the_replicas_that_its_store_cannot_delete() {
    let (mut cluster, serials) = start_shortage(|cluster, tab| cluster.world.make_read_only(tab));
    cluster.world.run_for(seconds(60));
    assert!(count_deletions(&mut cluster) > 0);
    let statistics = cluster.world.call_tab(cluster.tabs[0], |tab, _| tab.get_statistics());
    assert_eq!(statistics.unwrap().pack_count as usize, serials.len());
    cluster.close_tabs(&cluster.tabs.clone()[1..]);
    cluster.world.run_for(seconds(5));
    assert!(serials.iter().all(|serial| cluster.get_pack_health(*serial).replica_count == 1));
}

#[test]
fn nothing_is_evicted_from_a_tab_that_accepts_no_pack_after_failed_writes() {
    let (mut cluster, serials) = start_shortage(|cluster, tab| {
        // The suspension doubles with each failure, to 128 s.
        for delay_s in [3, 5, 9, 17, 33, 65, 0] {
            let error = Err(WriteError::Full);
            cluster.world.call_tab(tab, |tab, now| tab.complete_write(now, PackSerial(0), error));
            cluster.world.run_for(seconds(delay_s));
        }
    });
    cluster.world.run_for(seconds(60));
    assert!(count_deletions(&mut cluster) > 0);
    assert_eq!(cluster.world.list_stored_packs(cluster.tabs[0]).len(), serials.len());
}

#[test]
fn churn_does_not_leave_one_directory_archive_as_the_only_copy() {
    for router_count in [1, 5] {
        let mut cluster = Cluster::start(router_count, 6, 16 * PACK_LENGTH);
        cluster.start_enrolled_archive(200);
        for title in 1..=7 {
            cluster.world.run_for(seconds(6));
            cluster.save_title(title, 6);
        }
        for tab in cluster.tabs.clone() {
            cluster.close_tabs(&[tab]);
            cluster.add_tabs(1, 16 * PACK_LENGTH);
            cluster.world.run_for(seconds(40));
            let counts = cluster.list_replica_counts();
            assert!(!counts.contains(&0), "{router_count} routers: {counts:?}");
        }
    }
}

#[test]
fn first_replicas_evict_second_ones_when_one_of_two_archives_is_lost() {
    let mut cluster = Cluster::preload(3, 1, 10, 512 << 10);
    let archives = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    let pack_count = cluster.preloaded_packs.len();
    for _ in 0..3 {
        cluster.start_holder(get_link(), 0, |pack| pack >= pack_count / 2);
    }
    cluster.world.run_for(seconds(30));
    assert!(cluster.list_replica_counts().contains(&0));
    cluster.world.control(archives[0], Control::Wipe);
    cluster.wait_until(seconds(60), |counts| !counts.contains(&0));
}

#[test]
fn packs_that_only_one_directory_archive_has_count_in_the_headroom() {
    let mut cluster = Cluster::preload(3, 1, 10, 512 << 10);
    cluster.start_enrolled_archive(200);
    cluster.add_tabs(3, 2 << 20);
    cluster.world.run_for(seconds(30));
    assert!(cluster.get_statistics(0).capacity.headroom_bytes < -(3 << 20));
}

/// Returns a cluster whose empty tabs have quotas of `pack_counts` packs.
fn start_uneven_cluster(pack_counts: &[u64]) -> Cluster {
    let mut cluster = Cluster::start(3, 0, 0);
    pack_counts.iter().for_each(|count| drop(cluster.add_tabs(1, count * PACK_LENGTH)));
    cluster.world.run_for(seconds(30));
    cluster
}

#[test]
fn headroom_is_what_uploads_can_use_beside_a_small_third_tab() {
    let mut cluster = start_uneven_cluster(&[1000, 1000, 20]);
    let headroom_bytes = cluster.get_statistics(0).capacity.headroom_bytes;
    assert_eq!(headroom_bytes, (3 * 20 * PACK_LENGTH / 100 * 94) as i64);
    cluster.save_title(1, 12);
    let uploader = cluster.start_upload(2, 12);
    assert!(cluster.finish_upload(uploader).unwrap_err().to_string().contains("no space"));
}

#[test]
fn headroom_follows_the_free_space_if_small_tabs_hold_the_same_packs() {
    let mut cluster = Cluster::preload(3, 1, 10, 512 << 10);
    for free_bytes in [0, 0, 1 << 30] {
        cluster.start_holder(get_link(), free_bytes, |_| true);
    }
    cluster.add_tabs(1, 1 << 30);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.get_statistics(0).capacity.headroom_bytes, 0);
}

/// Uploads titles that each need 70% of the headroom before parity.
fn assert_headroom_is_usable(cluster: &mut Cluster, title_count: u8) {
    for title in 1..=title_count {
        let headroom_bytes = cluster.get_statistics(0).capacity.headroom_bytes;
        let pack_count = headroom_bytes as u64 / 3 / PACK_LENGTH * 7 / 10;
        assert!(pack_count > 0, "headroom_bytes {headroom_bytes} fits no pack of title {title}");
        let uploader = cluster.start_upload(title, pack_count as u32);
        let result = cluster.finish_upload(uploader).map(drop);
        assert!(result.is_ok(), "headroom_bytes {headroom_bytes} is not usable: {result:?}");
        cluster.world.run_for(seconds(20));
    }
}

#[test]
fn headroom_excludes_the_replicas_that_a_small_tab_keeps_beside_one_archive() {
    let mut cluster = start_uneven_cluster(&[1000, 1000, 30]);
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(30));
    assert_headroom_is_usable(&mut cluster, 4);
}

#[test]
fn headroom_is_usable_beside_several_small_tabs() {
    assert_headroom_is_usable(&mut start_uneven_cluster(&[200, 200, 20, 20, 20, 20, 20]), 1);
}

#[test]
fn headroom_is_usable_on_unequal_tabs_with_up_to_two_archives() {
    for pack_counts in [&[200, 200, 20, 20, 20][..], &[400, 30, 30, 30], &[200, 100, 50, 25, 12]] {
        for (archive_count, title_count) in [(0, 1), (1, 3), (2, 3)] {
            let mut cluster = start_uneven_cluster(pack_counts);
            (0..archive_count).for_each(|index| _ = cluster.start_enrolled_archive(200 + index));
            cluster.world.run_for(seconds(30));
            assert_headroom_is_usable(&mut cluster, title_count);
        }
    }
}

#[test]
fn routers_do_not_count_archives_as_their_tabs() {
    let mut cluster = start_uneven_cluster(&[20; 3]);
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(30));
    let counts = (0..3).map(|router| cluster.get_statistics(router).tabs.local_count);
    assert_eq!(counts.sum::<u64>(), 3);
}

#[test]
fn upload_of_short_packs_fits_beside_an_archived_catalog_of_long_packs() {
    let mut cluster = Cluster::preload(3, 1, 20, 1 << 20);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    cluster.add_tabs(4, 40 * PACK_LENGTH);
    cluster.world.run_for(seconds(30));
    let headroom_bytes = cluster.get_statistics(0).capacity.headroom_bytes;
    let uploader = cluster.start_upload(9, 30);
    cluster.world.run_for(seconds(2));
    let used_bytes = headroom_bytes - cluster.get_statistics(0).capacity.headroom_bytes;
    assert!(used_bytes <= 3 * 40 * PACK_LENGTH as i64, "used_bytes={used_bytes}");
    cluster.finish_upload(uploader).unwrap();
}

#[test]
fn upload_evicts_the_archived_replicas_of_tabs_above_their_quotas() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::start(router_count, 3, LARGE_QUOTA_BYTES);
        _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
        cluster.save_title(1, 12);
        remove_free_space(&mut cluster);
        cluster.world.run_for(seconds(10));
        // Most replicas of this tab must move, and no other tab can take one.
        let limits = TabLimits { quota_bytes: 5 * PACK_LENGTH, ..Default::default() };
        cluster.world.call_tab(cluster.tabs[0], |tab, now| tab.set_limits(now, limits));
        cluster.world.run_for(seconds(10));
        cluster.save_title(2, 2);
    }
}

#[test]
fn upload_names_the_single_archive_when_a_tab_that_it_needs_has_only_last_replicas() {
    let mut cluster = Cluster::preload(3, 1, 1, 128 << 10);
    cluster.start_holder(get_link(), 0, |pack| pack % 2 == 0);
    cluster.world.run_for(seconds(5));
    // These replicas could give way, but their tabs have space for the upload anyway.
    for _ in 0..2 {
        cluster.start_holder(get_link(), LARGE_QUOTA_BYTES, |pack| pack % 2 == 1);
    }
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(30));
    let uploader = cluster.start_upload(1, 20);
    let error = cluster.finish_upload(uploader).unwrap_err().to_string();
    assert!(error.contains("no space") && error.contains("a second archive"), "{error}");
}

#[test]
fn admitted_upload_that_does_not_fit_waits_for_evictions_only_once() {
    for (quota_count, pack_count) in (12..16).flat_map(|count| [(count, 2), (count, 3)]) {
        let mut cluster = Cluster::start(1, 4, quota_count * PACK_LENGTH);
        cluster.start_enrolled_archive(200);
        let refusal = (1..30).find_map(|title| {
            let (start, uploader) =
                (cluster.world.get_time(), cluster.start_upload(title, pack_count));
            Some((cluster.finish_upload(uploader).err()?, cluster.world.get_time() - start))
        });
        let (error, duration) = refusal.unwrap();
        assert!(error.to_string().contains("no space"), "{error}");
        assert!(duration < seconds(42), "refused after {duration:?}");
    }
    // An upload within the headroom fits, unless the tabs lose space after its admission.
    let mut cluster = Cluster::start(1, 3, 44 * PACK_LENGTH);
    cluster.start_enrolled_archive(200);
    cluster.save_title(1, 10);
    cluster.world.run_for(seconds(10));
    let (start, uploader) = (cluster.world.get_time(), cluster.start_upload(2, 30));
    let is_admitted =
        |world: &mut World| (world.get_catalog().get_totals().pack_count > 12).then_some(());
    cluster.world.run_until(seconds(10), is_admitted).unwrap();
    let limits = TabLimits { quota_bytes: 28 * PACK_LENGTH, ..Default::default() };
    cluster.world.call_tab(cluster.tabs[0], |tab, now| tab.set_limits(now, limits));
    let error = cluster.finish_upload(uploader).unwrap_err();
    assert!(error.to_string().contains("no space"), "{error}");
    let duration = cluster.world.get_time() - start;
    // A shorter duration means that the upload did not wait, so that nothing was tested.
    assert!((seconds(10)..seconds(20)).contains(&duration), "refused after {duration:?}");
}

#[test]
fn decoded_pack_never_leaves_another_pack_with_only_a_damaged_replica() {
    let mut cluster = Cluster::preload(3, 2, 10, 512 << 10);
    // The first title lacks two packs. The last packs of the second have two replicas.
    let first_index = cluster.preloaded_packs.len() * 3 / 4;
    let tabs = [0, 1, 2].map(|tab| {
        cluster.start_holder(get_link(), 0, |pack| {
            ![2, 3].contains(&pack)
                && (pack % 3 == tab || (pack >= first_index && (pack + 1) % 3 == tab))
        })
    });
    cluster.world.run_for(seconds(3));
    let packs = cluster.preloaded_packs.clone();
    for (index, pack) in packs.iter().enumerate().skip(first_index) {
        for block in 0..2 {
            cluster.world.damage_blocks(tabs[(index + block) % 3], pack.serial, &[block as u32]);
        }
    }
    for _ in 0..1200 {
        cluster.world.run_for(seconds(1) / 10);
        let damaged = tabs.map(|tab| cluster.world.list_damaged_packs(tab)).concat();
        let intact = cluster.list_holders();
        for pack in &damaged {
            let damaged_count = damaged.iter().filter(|other| *other == pack).count();
            let replica_count = damaged_count + intact[&pack.serial].len();
            assert!(replica_count >= 2, "the only replica of {:?} is damaged", pack.serial);
        }
    }
    assert!(!cluster.list_replica_counts().contains(&0));
}

#[test]
fn excess_of_archived_packs_waits_for_space_and_then_moves() {
    let mut cluster = Cluster::start_with_title(3, 3);
    _ = [200, 201].map(|seed| cluster.start_enrolled_archive(seed));
    remove_free_space(&mut cluster);
    cluster.world.run_for(seconds(10));
    let (tab, limits) =
        (cluster.tabs[0], TabLimits { quota_bytes: 3 * PACK_LENGTH, ..Default::default() });
    cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    cluster.world.run_for(seconds(120));
    assert_eq!(cluster.list_replica_counts(), [3; 22]);
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.world.list_stored_packs(tab).len(), 3);
    cluster.assert_directories_complete();
}

#[test]
fn upload_fits_into_the_empty_tabs_that_replace_those_of_a_lost_title() {
    let mut cluster = Cluster::start(3, 3, 40 * PACK_LENGTH);
    cluster.save_title(1, 20);
    cluster.close_tabs(&cluster.tabs.clone());
    cluster.add_tabs(3, 40 * PACK_LENGTH);
    cluster.world.run_for(seconds(600));
    let uploader = cluster.start_upload(2, 20);
    cluster.finish_upload(uploader).unwrap_or_else(|error| panic!("{error}"));
}

/// Returns the bytes that the headroom leaves for the saved packs.
fn get_kept_bytes(cluster: &mut Cluster) -> u64 {
    let capacity = cluster.get_statistics(0).capacity;
    (capacity.quota_bytes / 100 * 94).saturating_sub_signed(capacity.headroom_bytes)
}

#[test]
fn lost_packs_need_no_space_after_a_router_restart_and_until_a_holder_returns() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tabs = cluster.tabs.clone();
    cluster.close_tabs(&tabs);
    cluster.add_tabs(3, LARGE_QUOTA_BYTES);
    cluster.world.control(cluster.routers[0], Control::Stop { is_silent: false });
    cluster.world.run_for(seconds(5));
    cluster.world.control(cluster.routers[0], Control::Start);
    cluster.world.run_for(seconds(90));
    assert_eq!(get_kept_bytes(&mut cluster), 0);
    cluster.restore_tabs(&tabs[..1], Control::Start);
    cluster.world.run_for(seconds(2));
    assert_eq!(get_kept_bytes(&mut cluster), cluster.get_statistics(0).capacity.required_bytes);
}

#[test]
fn absent_pack_keeps_its_space_while_parity_can_restore_it() {
    let mut cluster = Cluster::preload(3, 1, 10, 512 << 10);
    let slow_link = AccessLink::new(2.0, 30.0);
    cluster.start_holder(slow_link, 0, |pack| pack >= 10);
    cluster.world.run_for(seconds(90));
    let required_bytes = cluster.get_statistics(0).capacity.required_bytes;
    assert!(get_kept_bytes(&mut cluster) < required_bytes);
    cluster.start_holder(slow_link, 0, |pack| (1..10).contains(&pack));
    cluster.world.run_for(seconds(3));
    assert_eq!(cluster.get_statistics(0).health.unavailable_pack_count, 1);
    assert_eq!(get_kept_bytes(&mut cluster), required_bytes);
}

#[test]
fn upload_reports_too_few_tabs_when_their_stores_hang() {
    for delay_ms in [0, 150, 300, 1000] {
        let mut cluster = Cluster::start(3, 3, LARGE_QUOTA_BYTES);
        let uploader = cluster.start_upload(1, 600);
        cluster.world.run_for(Duration::from_millis(delay_ms));
        for tab in cluster.tabs.clone() {
            cluster.world.call_tab(tab, |tab, now| tab.set_store_status(now, Err("hung".into())));
        }
        let error = cluster.finish_upload(uploader).unwrap_err().to_string();
        assert!(error.contains("too few tabs"), "delay_ms={delay_ms}: {error}");
    }
}

#[test]
fn router_restart_keeps_the_headroom_of_a_partly_archived_catalog() {
    let mut cluster = Cluster::preload(3, 1, 100, 8 << 20);
    let archive = cluster.start_archive(get_link());
    _ = [0, 1, 2].map(|_| cluster.start_holder(get_link(), LARGE_QUOTA_BYTES, |_| true));
    cluster.world.run_for(seconds(10));
    cluster.world.make_read_only(archive);
    cluster.save_title(1, 40);
    let expected = get_kept_bytes(&mut cluster);
    cluster.world.control(cluster.routers[0], Control::Stop { is_silent: false });
    cluster.world.run_for(seconds(5));
    cluster.world.control(cluster.routers[0], Control::Start);
    cluster.world.run_for(seconds(30));
    assert_eq!(get_kept_bytes(&mut cluster), expected);
}
