//! Replicas with blocks that their stores cannot read.

use blindcast_format::{PackSerial, Revision};
use blindcast_holder_core::ReadError;
use blindcast_sim::{ActorId, Control};

use crate::{
    deletion::remove_free_space,
    fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, seconds},
};

/// Damages the replicas of every pack, so that parity restores none. Replica `n` of a pack loses
/// the blocks in `blocks[n]`. The tabs notice when they restart.
fn damage_all_packs(cluster: &mut Cluster, blocks: [&[u32]; 3]) {
    for (serial, holders) in cluster.list_holders() {
        for (tab, blocks) in holders.into_iter().zip(blocks) {
            cluster.world.damage_blocks(tab, serial, blocks);
        }
    }
    let tabs = cluster.tabs.clone();
    cluster.close_tabs(&tabs);
    cluster.restore_tabs(&tabs, Control::Start);
}

fn list_damaged_replicas(cluster: &mut Cluster) -> Vec<(ActorId, PackSerial)> {
    let list_replicas = |&tab| {
        cluster.world.list_damaged_packs(tab).into_iter().map(move |pack| (tab, pack.serial))
    };
    cluster.tabs.iter().flat_map(list_replicas).collect()
}

fn start_cluster(tab_count: usize) -> (Cluster, std::sync::Arc<Revision>) {
    let mut cluster = Cluster::start(3, tab_count, LARGE_QUOTA_BYTES);
    let revision = cluster.save_title(1, 4);
    (cluster, revision)
}

#[test]
fn assembles_a_pack_from_replicas_with_different_damaged_blocks() {
    let (mut cluster, _) = start_cluster(8);
    damage_all_packs(&mut cluster, [&[0, 2, 5], &[1, 3, 6], &[0, 1, 2, 3, 4, 5, 6]]);
    cluster.wait_for_three_replicas(seconds(30));
    cluster.world.run_for(seconds(3));
    assert_eq!(list_damaged_replicas(&mut cluster), []);
    assert_eq!(cluster.sum_statistic(|repair| repair.reconstructed_pack_count), 0);
    cluster.assert_directories_complete();
}

#[test]
fn replaces_damaged_replicas_when_no_other_tab_exists() {
    let (mut cluster, _) = start_cluster(3);
    damage_all_packs(&mut cluster, [&[0], &[1], &[2]]);
    cluster.wait_for_three_replicas(seconds(30));
    cluster.world.run_for(seconds(1));
    cluster.assert_directories_complete();
}

#[test]
fn keeps_replicas_that_lack_the_same_block_until_their_title_is_deleted() {
    let (mut cluster, revision) = start_cluster(8);
    damage_all_packs(&mut cluster, [&[3]; 3]);
    cluster.world.run_for(seconds(120));
    let pack_count = revision.list_all_packs().count();
    assert_eq!(list_damaged_replicas(&mut cluster).len(), 3 * pack_count);
    assert_eq!(cluster.get_statistics(0).health.unavailable_pack_count, pack_count as u64);
    cluster.delete_title(1);
    cluster.world.run_for(seconds(5));
    assert_eq!(list_damaged_replicas(&mut cluster), []);
}

#[test]
fn merges_two_replicas_whose_damage_only_repair_finds() {
    let (mut cluster, _) = start_cluster(8);
    let closed = cluster.find_fullest_tab();
    // The other packs lose the same block everywhere, so that parity restores nothing.
    let target = cluster.world.list_stored_packs(closed)[0].serial;
    for (serial, holders) in cluster.list_holders() {
        for (index, tab) in (0..).zip(holders.into_iter().filter(|tab| *tab != closed)) {
            cluster.world.damage_blocks(tab, serial, &[if serial == target { index } else { 0 }]);
        }
    }
    cluster.close_tabs(&[closed]);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.list_holders()[&target].len(), 3);
    assert!(list_damaged_replicas(&mut cluster).iter().all(|(_, serial)| *serial != target));
}

#[test]
fn full_tab_gives_up_a_damaged_replica_for_an_intact_one() {
    let (mut cluster, revision) = start_cluster(3);
    let (tab, serial) = (cluster.tabs[0], revision.packs[0].serial);
    cluster.world.damage_blocks(tab, serial, &[1]);
    cluster.world.call_tab(tab, |tab, now| {
        let quota_bytes = tab.get_statistics().stored_bytes;
        tab.set_limits(now, blindcast_holder_core::TabLimits { quota_bytes, ..Default::default() });
        tab.report_fault(now, serial, ReadError::Corrupt);
    });
    cluster.wait_for_three_replicas(seconds(70));
}

#[test]
fn retry_of_a_missing_record_reads_only_its_last_block() {
    use blindcast_protocol::Node;

    let (mut cluster, revision) = start_cluster(3);
    let pack = revision.packs[0];
    let ranges = cluster.world.call_tab(cluster.tabs[0], |tab, now| {
        tab.report_missing_record(now, pack.serial);
        tab.handle_timeout(now + seconds(1));
        Vec::from_iter(std::iter::from_fn(|| tab.poll_event()).filter_map(|event| match event {
            blindcast_holder_core::TabEvent::ReadSlice { pack: read, blocks, .. }
                if read == pack =>
            {
                Some((blocks.start, blocks.end))
            }
            _ => None,
        }))
    });
    let end = pack.get_all_blocks().end;
    assert!(end > 1);
    assert_eq!(ranges.unwrap(), [(end - 1, end)]);
}

#[test]
fn scrub_finds_damage_that_no_peer_reads() {
    let mut cluster = Cluster::start_with_title(3, 6);
    for (block, (serial, holders)) in (0..7).cycle().zip(cluster.list_holders()) {
        cluster.world.damage_blocks(holders[0], serial, &[block]);
    }
    cluster.wait_for_three_replicas(seconds(30));
    cluster.world.run_for(seconds(3));
    assert_eq!(list_damaged_replicas(&mut cluster), []);
    cluster.assert_directories_complete();
}

#[test]
fn does_not_count_a_new_replica_that_is_found_damaged_during_its_first_challenge() {
    let (mut cluster, _) = start_cluster(3);
    cluster.close_tabs(&[cluster.tabs[0]]);
    let tab = cluster.add_tabs(1, LARGE_QUOTA_BYTES)[0];
    let first_pack = (0..10_000).find_map(|_| {
        cluster.world.run_for(seconds(1) / 1000);
        cluster.world.list_stored_packs(tab).pop()
    });
    let serial = first_pack.unwrap().serial;
    cluster.world.damage_blocks(tab, serial, &[0]);
    cluster.world.call_tab(tab, |tab, now| tab.report_fault(now, serial, ReadError::Corrupt));
    cluster.wait_for_three_replicas(seconds(10));
    cluster.world.run_for(seconds(1));
    cluster.assert_directories_complete();
}

#[test]
fn unrecoverable_packs_delay_no_other_repair() {
    let mut cluster = Cluster::start(3, 6, LARGE_QUOTA_BYTES);
    cluster.save_title(1, 120);
    damage_all_packs(&mut cluster, [&[3]; 3]);
    cluster.world.run_for(seconds(600));
    let failure_count = cluster.count_failed_attempts();
    let start = cluster.world.get_time();
    cluster.save_title(2, 20);
    let duration = cluster.world.get_time() - start;
    assert!(duration < seconds(8), "the upload took {duration:?}");
    cluster.world.run_for(seconds(120));
    let retry_count = cluster.count_failed_attempts() - failure_count;
    assert!(retry_count < 2 * 120, "{retry_count} retries");
}

#[test]
fn merges_replicas_with_different_bad_sectors() {
    let (mut cluster, _) = start_cluster(8);
    cluster.tabs.iter().for_each(|tab| cluster.world.report_damage_as_io_error(*tab));
    damage_all_packs(&mut cluster, [&[1], &[3], &[5]]);
    cluster.wait_for_three_replicas(seconds(60));
}

#[test]
fn never_counts_a_replica_with_a_bad_sector_that_was_found_at_start() {
    let (mut cluster, revision) = start_cluster(3);
    cluster.tabs.iter().for_each(|tab| cluster.world.report_damage_as_io_error(*tab));
    damage_all_packs(&mut cluster, [&[5]; 3]);
    for _ in 0..30 {
        cluster.world.run_for(seconds(1) / 2);
        for pack in revision.list_all_packs() {
            assert_eq!(cluster.get_pack_health(pack.serial).replica_count, 0);
        }
    }
}

/// Leaves one tab with the four data packs and two parity packs, and adds four empty tabs. Row `n`
/// loses the blocks in `blocks[n]`.
fn start_with_damaged_last_replicas(blocks: [&[u32]; 6]) -> Cluster {
    let (mut cluster, revision) = start_cluster(3);
    let tabs = cluster.tabs.clone();
    assert_eq!(revision.list_all_packs().count(), blocks.len());
    for (pack, blocks) in revision.list_all_packs().zip(blocks) {
        cluster.world.damage_blocks(tabs[0], pack.serial, blocks);
    }
    cluster.close_tabs(&tabs);
    cluster.restore_tabs(&tabs[..1], Control::Start);
    cluster.add_tabs(4, LARGE_QUOTA_BYTES);
    cluster
}

#[test]
fn parity_restores_last_replicas_while_no_block_has_more_erasures_than_parity_rows() {
    let cases: [[&[u32]; 6]; 4] = [
        [&[1], &[3], &[5], &[], &[], &[]],
        // Each row needs its own intact blocks, because two others lack them.
        [&[0, 1], &[1, 6], &[2, 6], &[0, 2], &[4], &[4]],
        [&[0, 1, 2, 3, 4, 5, 6], &[0], &[2], &[6], &[4], &[]],
        [&[1, 2, 3, 4, 5, 6], &[4], &[5], &[6], &[0], &[0]],
    ];
    for blocks in cases {
        start_with_damaged_last_replicas(blocks).wait_for_three_replicas(seconds(120));
    }
}

#[test]
fn intact_blocks_of_an_unrecoverable_last_replica_outlive_its_tab() {
    let (mut cluster, revision) = start_cluster(3);
    let tabs = cluster.tabs.clone();
    for pack in revision.list_all_packs() {
        cluster.world.damage_blocks(tabs[0], pack.serial, &[0, 3]);
        cluster.world.damage_blocks(tabs[1], pack.serial, &[1, 2, 4, 5, 6]);
    }
    cluster.close_tabs(&tabs[1..]);
    // The second generation of tabs copies from the first.
    for _ in 0..2 {
        let previous_tabs = cluster.tabs.clone();
        cluster.add_tabs(5, LARGE_QUOTA_BYTES);
        cluster.world.run_for(seconds(600));
        for tab in previous_tabs {
            cluster.close_tabs(&[tab]);
            cluster.world.run_for(seconds(30));
            let replica_count = list_damaged_replicas(&mut cluster).len();
            assert_eq!(replica_count, 3 * revision.list_all_packs().count());
        }
    }
    cluster.restore_tabs(&tabs[1..2], Control::Start);
    cluster.wait_for_three_replicas(seconds(60));
    cluster.world.run_for(seconds(10));
    assert_eq!(list_damaged_replicas(&mut cluster), []);
}

#[test]
fn parity_restores_bad_sectors_beyond_the_first_read_of_long_last_replicas() {
    let mut cluster = Cluster::preload(3, 1, 30, 3 << 20);
    let tab = cluster.start_holder(get_link(), 0, |_| true);
    cluster.world.run_for(seconds(1));
    cluster.world.report_damage_as_io_error(tab);
    let mut packs = cluster.preloaded_packs.clone();
    packs.retain(|pack| pack.get_all_blocks().end > 90);
    assert!(packs.len() > 8, "{packs:?}");
    for (block, pack) in (66..90).step_by(2).cycle().zip(&packs) {
        cluster.world.damage_blocks(tab, pack.serial, &[block]);
    }
    cluster.close_tabs(&[tab]);
    cluster.restore_tabs(&[tab], Control::Start);
    for _ in 0..10 {
        cluster.world.run_for(seconds(1) / 2);
        for (_, serial) in list_damaged_replicas(&mut cluster) {
            assert_eq!(cluster.get_pack_health(serial).replica_count, 0);
        }
    }
    cluster.add_tabs(3, 1 << 30);
    cluster.wait_for_three_replicas(seconds(180));
}

/// Returns the tabs with three damaged replicas of each of six packs, the original ones first. Every
/// entry of `originals` lists the blocks that one lacks. Another title then falls to one replica, and
/// no tab has space.
fn start_shortage_beside_damaged_replicas(
    originals: &[&[u32]],
    prepare_tabs: impl FnOnce(&mut Cluster),
) -> (Cluster, Vec<ActorId>) {
    let (mut cluster, revision) = start_cluster(3);
    let (tabs, original_count) = (cluster.tabs.clone(), originals.len());
    for (tab, blocks) in tabs.iter().zip(originals) {
        for pack in revision.list_all_packs() {
            cluster.world.damage_blocks(*tab, pack.serial, blocks);
        }
    }
    cluster.close_tabs(&tabs);
    cluster.restore_tabs(&tabs[..original_count], Control::Start);
    cluster.add_tabs(3 - original_count, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(120));
    assert_eq!(list_damaged_replicas(&mut cluster).len(), 18);
    prepare_tabs(&mut cluster);
    remove_free_space(&mut cluster);
    let damaged_tabs = cluster.tabs.clone();
    let intact_tabs = cluster.add_tabs(3, 7 * PACK_LENGTH);
    cluster.world.run_for(seconds(6));
    cluster.serials.clear();
    cluster.save_title(2, 4);
    remove_free_space(&mut cluster);
    cluster.close_tabs(&intact_tabs[1..]);
    cluster.world.run_for(seconds(120));
    let damaged = list_damaged_replicas(&mut cluster);
    for pack in revision.list_all_packs() {
        let replica_count = damaged.iter().filter(|(_, serial)| *serial == pack.serial).count();
        assert!(replica_count >= 2, "{damaged:?}");
        let list_blocks = |tab: &_| cluster.world.list_intact_blocks(*tab, pack.serial);
        let intact_blocks = Vec::from_iter(cluster.tabs.iter().flat_map(list_blocks));
        for block in pack.get_all_blocks().iter() {
            let initial_count = originals.iter().filter(|blocks| !blocks.contains(&block)).count();
            let copy_count = intact_blocks.iter().filter(|intact| **intact == block).count();
            assert!(
                copy_count >= initial_count.min(2),
                "block {block} of {pack:?} has {copy_count} of {initial_count} copies"
            );
        }
    }
    (cluster, damaged_tabs)
}

#[test]
fn third_partial_copies_give_way_to_second_replicas() {
    let redundant_third: &[&[u32]] = &[&[0, 1], &[0, 2], &[0, 1, 2]];
    for (originals, unique_count) in [(&redundant_third[..1], 0), (redundant_third, 2)] {
        let (mut cluster, tabs) = start_shortage_beside_damaged_replicas(originals, |_| {});
        let holders = cluster.list_holders();
        assert!(holders.values().all(|tabs| tabs.len() >= 2), "{holders:?}");
        for tab in &tabs[..unique_count] {
            assert_eq!(cluster.world.list_damaged_packs(*tab).len(), 6);
        }
    }
}

#[test]
fn third_partial_copies_give_way_after_their_tabs_restart() {
    for originals in [&[&[0, 1][..]][..], &[&[0, 1], &[0, 1, 2]]] {
        let (mut cluster, _) = start_shortage_beside_damaged_replicas(originals, |cluster| {
            for tab in cluster.tabs.clone() {
                cluster.close_tabs(&[tab]);
                cluster.restore_tabs(&[tab], Control::Start);
                cluster.world.run_for(seconds(30));
            }
        });
        let holders = cluster.list_holders();
        assert!(
            holders.values().all(|tabs| tabs.len() >= 2),
            "a pack has one replica: {holders:?}"
        );
    }
}

#[test]
fn damaged_replicas_that_have_unique_blocks_never_give_way() {
    let originals: [&[u32]; 3] = [&[0, 1, 2], &[0, 2, 3], &[0, 1, 3]];
    let (mut cluster, _) = start_shortage_beside_damaged_replicas(&originals, |_| {});
    assert_eq!(list_damaged_replicas(&mut cluster).len(), 18);
}

#[test]
fn damaged_replica_never_gives_way_if_a_block_would_have_one_copy() {
    for originals in [&[&[0, 1][..], &[0, 2], &[0, 3]][..], &[&[0, 1], &[0, 2]]] {
        let (mut cluster, _) = start_shortage_beside_damaged_replicas(originals, |_| {});
        assert_eq!(list_damaged_replicas(&mut cluster).len(), 18);
    }
}

#[test]
fn failed_deletion_of_a_damaged_replica_is_not_repeated_on_old_evidence() {
    let (mut cluster, revision) = start_cluster(3);
    let survivor = cluster.tabs[0];
    for (pack, block) in revision.list_all_packs().zip(0..) {
        cluster.world.damage_blocks(survivor, pack.serial, &[block]);
    }
    cluster.world.make_read_only(survivor);
    cluster.close_tabs(&[survivor]);
    cluster.restore_tabs(&[survivor], Control::Start);
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 0);
    let others = Vec::from_iter(cluster.tabs.iter().copied().filter(|tab| *tab != survivor));
    cluster.close_tabs(&others);
    cluster.world.make_writable(survivor);
    cluster.world.run_for(seconds(120));
    assert_eq!(cluster.world.list_stored_packs(survivor).len(), 6);
    cluster.add_tabs(3, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(700));
    assert_eq!(list_damaged_replicas(&mut cluster), []);
    assert_eq!(cluster.list_replica_counts(), [3; 6]);
}

#[test]
fn undeletable_damaged_replica_does_not_suspend_other_deletions() {
    let (mut cluster, _) = start_cluster(3);
    let (tab, serial) = (cluster.tabs[0], *cluster.serials.first().unwrap());
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(10));
    cluster.world.damage_blocks(tab, serial, &[0]);
    cluster.world.make_read_only(tab);
    cluster.close_tabs(&[tab]);
    cluster.restore_tabs(&[tab], Control::Start);
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.sum_statistic(|repair| repair.deleted_replica_count), 1);
    cluster.world.make_writable(tab);
    cluster.delete_title(1);
    cluster.world.run_for(seconds(60));
    let packs = cluster.world.list_stored_packs(tab);
    assert!(packs.iter().all(|pack| pack.serial == serial), "{packs:?}");
}

#[test]
fn full_tabs_merge_their_replicas_although_one_is_read_only() {
    for read_only_index in 0..3 {
        let (mut cluster, revision) = start_cluster(3);
        let tabs = cluster.tabs.clone();
        for (tab, block) in tabs.iter().zip(0..) {
            for pack in revision.list_all_packs() {
                cluster.world.damage_blocks(*tab, pack.serial, &[block]);
            }
        }
        cluster.world.make_read_only(tabs[read_only_index]);
        cluster.close_tabs(&tabs);
        for tab in &tabs {
            cluster.restore_tabs(&[*tab], Control::Start);
            cluster.world.run_for(seconds(1) / 100);
            remove_free_space(&mut cluster);
            cluster.world.run_for(seconds(1));
        }
        cluster.world.run_for(seconds(120));
        let damaged = list_damaged_replicas(&mut cluster);
        assert!(damaged.iter().all(|(tab, _)| *tab == tabs[read_only_index]), "{damaged:?}");
    }
}

#[test]
fn failed_merge_is_final_if_the_stripe_allows_no_block_repair() {
    for holder_count in [1, 3] {
        let mut cluster = Cluster::preload(3, 1, 8, 1 << 20);
        let serial = cluster.preloaded_packs[0].serial;
        for _ in 0..holder_count {
            cluster.start_holder(get_link(), 0, |index| index == 0);
        }
        cluster.world.run_for(seconds(10));
        damage_all_packs(&mut cluster, [&[3]; 3]);
        cluster.world.run_for(seconds(120));
        assert_eq!(list_damaged_replicas(&mut cluster).len(), holder_count);
        for router in cluster.routers.clone() {
            let health =
                cluster.world.call_router(router, |router, _| router.get_repaired_health(serial));
            assert_eq!(health.unwrap().replica_count, 0, "{holder_count} holders");
        }
    }
}
