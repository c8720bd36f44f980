//! Departures, returns and reconstruction.

use blindcast_holder_core::TabLimits;
use blindcast_sim::{AccessLink, Control};

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, seconds};

#[test]
fn replaces_each_replica_of_a_closed_tab_once() {
    let mut cluster = Cluster::start_with_title(3, 12);
    let tab = cluster.find_fullest_tab();
    let departed_count = cluster.world.list_stored_packs(tab).len() as u64;
    cluster.close_tabs(&[tab]);
    let copy_count = cluster.count_copies();
    cluster.wait_for_three_replicas(seconds(3));
    cluster.world.run_for(seconds(20));
    assert_eq!(cluster.count_copies() - copy_count, departed_count);
    cluster.assert_directories_complete();
}

#[test]
fn places_replicas_on_distinct_gateways() {
    let mut cluster = Cluster::start_with_title(4, 40);
    let mut distinct_count = 0;
    for holders in cluster.list_holders().into_values() {
        let get_gateway = |tab| cluster.world.call_tab(tab, |tab, _| tab.get_statistics().gateway);
        let gateways: std::collections::BTreeSet<_> =
            holders.into_iter().map(get_gateway).collect();
        distinct_count += usize::from(gateways.len() == 3);
    }
    assert!(distinct_count >= 19, "{distinct_count} of 22 packs have three gateways");
}

#[test]
fn detects_a_silent_departure_within_seconds_and_no_false_one() {
    let mut cluster = Cluster::start_with_title(3, 12);
    cluster.world.run_for(seconds(300));
    assert_eq!(cluster.sum_statistic(|repair| repair.silent_count), 0);
    let tab = cluster.find_fullest_tab();
    cluster.remove_tabs(&[tab], Control::Stop { is_silent: true });
    cluster.wait_for_three_replicas(seconds(6));
    assert_eq!(cluster.sum_statistic(|repair| repair.silent_count), 1);
}

#[test]
fn counts_a_returning_tab_again() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.tabs[0];
    cluster.close_tabs(&[tab]);
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.get_statistics(0).health.under_replicated_pack_count, 22);
    cluster.restore_tabs(&[tab], Control::Start);
    let copy_count = cluster.count_copies();
    cluster.world.run_for(seconds(3));
    cluster.assert_directories_complete();
    assert_eq!(cluster.count_copies(), copy_count);
}

#[test]
fn reconstructs_data_and_parity_packs_without_a_replica() {
    let mut cluster = Cluster::start(3, 80, LARGE_QUOTA_BYTES);
    let revision = cluster.save_title(1, 20);
    let holders = cluster.list_holders();
    let lost = [revision.packs[3].serial, revision.stripes[0].parity[1].serial];
    cluster.close_tabs(&lost.map(|serial| holders[&serial].clone()).concat());
    assert_eq!(cluster.list_replica_counts().iter().filter(|count| **count == 0).count(), 2);
    // A store accepts only bytes that hash to the pack ID.
    cluster.wait_for_three_replicas(seconds(10));
    assert_eq!(cluster.sum_statistic(|repair| repair.reconstructed_pack_count), 2);
}

#[test]
fn reconstructs_without_waiting_for_an_uploader_that_has_left() {
    let mut cluster = Cluster::start(3, 80, LARGE_QUOTA_BYTES);
    let uploader = cluster.start_upload(1, 1);
    let serial = cluster.wait_for_upload(uploader).unwrap().packs[0].serial;
    cluster.world.control(uploader.host, Control::Stop { is_silent: true });
    let holders = cluster.list_holders();
    cluster.close_tabs(&holders[&serial]);
    cluster.wait_for_three_replicas(seconds(5));
}

#[test]
fn copies_the_last_replicas_of_a_slow_tab_in_turn() {
    // The tab needs about 4 s per pack. All of its packs at once would take 90 s each.
    let mut cluster = Cluster::start_with_title(3, 3);
    let fast_tabs = cluster.tabs[1..].to_vec();
    let (quota_bytes, upload_bytes_per_s) = (LARGE_QUOTA_BYTES, Some(28_000));
    let limits = TabLimits { quota_bytes, upload_bytes_per_s, ..TabLimits::default() };
    cluster.world.call_tab(cluster.tabs[0], |tab, now| tab.set_limits(now, limits));
    cluster.world.run_for(seconds(1));
    cluster.close_tabs(&fast_tabs);
    cluster.add_tabs(8, LARGE_QUOTA_BYTES);
    let count_copied = |counts: &[usize]| counts.iter().filter(|count| **count > 1).count();
    cluster.wait_until(seconds(65), |counts| count_copied(counts) >= 11);
    cluster.wait_for_three_replicas(seconds(65));
}

#[test]
fn reports_a_stripe_beyond_its_parity_and_heals_it_by_upload() {
    let mut cluster = Cluster::start_with_title(3, 6);
    cluster.close_tabs(&cluster.tabs.clone());
    cluster.add_tabs(6, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    assert_eq!(cluster.get_statistics(1).health.unavailable_pack_count, 22);
    cluster.save_title(1, 20);
    cluster.wait_for_three_replicas(seconds(15));
    cluster.world.run_for(seconds(1));
    cluster.assert_directories_complete();
}

#[test]
fn repairs_packs_of_an_upload_in_progress() {
    let mut cluster = Cluster::start(3, 12, LARGE_QUOTA_BYTES);
    let uploader = cluster.start_upload(1, 200);
    cluster.wait_until(seconds(10), |counts| counts.len() >= 40);
    cluster.close_tabs(&cluster.tabs.clone()[..5]);
    cluster.finish_upload(uploader).unwrap();
    assert!(cluster.list_replica_counts().iter().all(|count| *count == 3));
}

#[test]
fn uses_relay_only_tabs_only_when_space_is_short() {
    let mut cluster = Cluster::start(3, 0, 0);
    let direct_tabs = cluster.add_tabs(4, 22 * PACK_LENGTH);
    let relay_link = AccessLink { is_relay_only: true, ..get_link() };
    let relay_tabs = cluster.world.start_tabs(2, relay_link, LARGE_QUOTA_BYTES);
    cluster.tabs.extend(&relay_tabs);
    cluster.world.run_for(seconds(10));
    cluster.save_title(1, 20);
    assert!(relay_tabs.iter().all(|tab| cluster.world.list_stored_packs(*tab).is_empty()));
    cluster.close_tabs(&direct_tabs[..2]);
    cluster.wait_for_three_replicas(seconds(30));
}

#[test]
fn gives_every_pack_a_fast_holder() {
    let mut cluster = Cluster::start(3, 0, 0);
    let fast_tabs = cluster.world.start_tabs(24, AccessLink::new(100.0, 30.0), 12 * PACK_LENGTH);
    let slow_tabs = cluster.world.start_tabs(36, AccessLink::new(10.0, 30.0), 12 * PACK_LENGTH);
    cluster.tabs = [&fast_tabs[..], &slow_tabs].concat();
    cluster.world.run_for(seconds(10));
    cluster.save_title(1, 100);
    let holders = cluster.list_holders();
    let slow_packs =
        holders.values().filter(|holders| holders.iter().all(|tab| slow_tabs.contains(tab)));
    // Random placement would leave 22% of the packs without one.
    assert!(slow_packs.clone().count() <= 2, "{} packs have no fast holder", slow_packs.count());
}
