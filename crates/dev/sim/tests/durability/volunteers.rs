//! Measurements of tabs, and the limits that volunteers set.

use std::time::Duration;

use blindcast_holder_core::{TabLimits, TabState};
use blindcast_sim::{AccessLink, Control, TabSpecification};
use blindcast_testkit::plan::Behavior;

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, seconds};

#[test]
fn measures_uplinks() {
    let mut cluster = Cluster::start(1, 0, 0);
    for (mbit_s, rtt_ms) in [(1.0, 30.0), (10.0, 45.0), (10.0, 200.0), (30.0, 30.0), (100.0, 20.0)]
    {
        let tab =
            cluster.world.start_tabs(1, AccessLink::new(mbit_s, rtt_ms), LARGE_QUOTA_BYTES)[0];
        cluster.world.run_for(seconds(10));
        let kbit_s =
            cluster.world.call_tab(tab, |tab, _| tab.get_statistics().uplink_kbit_s).flatten();
        let ratio = f64::from(kbit_s.unwrap()) / (mbit_s * 1000.0);
        assert!(
            (0.85..=1.0).contains(&ratio),
            "{kbit_s:?} kbit/s on {mbit_s} Mbit/s at {rtt_ms} ms"
        );
    }
}

#[test]
fn replaces_the_replicas_of_a_paused_tab_and_keeps_its_store() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let tab = cluster.find_fullest_tab();
    let packs = cluster.world.list_stored_packs(tab);
    cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, true));
    cluster.tabs.retain(|other| *other != tab);
    cluster.wait_for_three_replicas(seconds(5));
    cluster.world.run_for(seconds(200));
    assert_eq!(cluster.world.list_stored_packs(tab), packs);
    cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, false));
    cluster.world.run_for(seconds(1));
    assert_eq!(
        cluster.get_statistics(0).health.pack_counts_by_replica_count[4],
        packs.len() as u64
    );
}

#[test]
fn stops_at_the_volume_limit_and_within_the_quota() {
    let mut cluster = Cluster::start(3, 5, LARGE_QUOTA_BYTES);
    let (limited_tab, small_tab) = (cluster.tabs[0], cluster.tabs[1]);
    let limits = TabLimits { quota_bytes: LARGE_QUOTA_BYTES, ..TabLimits::default() };
    let volume_limits = TabLimits { daily_volume_bytes: Some(10 * PACK_LENGTH), ..limits };
    let quota_limits = TabLimits { quota_bytes: 2 * PACK_LENGTH, ..limits };
    cluster.world.call_tab(limited_tab, |tab, now| tab.set_limits(now, volume_limits));
    cluster.world.call_tab(small_tab, |tab, now| tab.set_limits(now, quota_limits));
    cluster.save_title(1, 100);
    let statistics = cluster.world.call_tab(limited_tab, |tab, _| tab.get_statistics()).unwrap();
    assert_eq!(statistics.state, TabState::VolumeLimitReached);
    assert!(statistics.sent_bytes + statistics.received_bytes < 12 * PACK_LENGTH, "{statistics:?}");
    assert_eq!(cluster.world.list_stored_packs(small_tab).len(), 2);
}

#[test]
fn uplink_measurement_leaves_most_of_the_daily_volume() {
    for daily_volume_bytes in [1_000_000, 5_000_000, 30_000_000] {
        let mut cluster = Cluster::start(1, 0, 0);
        let tab = cluster.world.start_tabs(1, AccessLink::new(200.0, 20.0), LARGE_QUOTA_BYTES)[0];
        let limits = TabLimits {
            quota_bytes: LARGE_QUOTA_BYTES,
            daily_volume_bytes: Some(daily_volume_bytes),
            ..TabLimits::default()
        };
        cluster.world.run_for(Duration::from_millis(1));
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits)).unwrap();
        cluster.world.run_for(seconds(5));
        let (usage, statistics) =
            cluster.world.call_tab(tab, |tab, _| (tab.get_usage(), tab.get_statistics())).unwrap();
        assert!(usage.sent_bytes < daily_volume_bytes / 4, "{usage:?} of {daily_volume_bytes}");
        assert_eq!(statistics.state, TabState::Serving);
        assert!(statistics.uplink_kbit_s >= Some(1000), "{statistics:?}");
    }
}

#[test]
fn new_tab_does_not_take_paused_tabs_for_a_blocked_network() {
    let mut cluster = Cluster::start(1, 2, LARGE_QUOTA_BYTES);
    for tab in cluster.tabs.clone() {
        cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, true));
    }
    cluster.world.run_for(seconds(1));
    let tab = cluster.world.start_tabs(1, get_link(), LARGE_QUOTA_BYTES)[0];
    cluster.world.run_for(seconds(20));
    assert_eq!(
        cluster.world.call_tab(tab, |tab, _| tab.get_statistics().is_relay_only),
        Some(false)
    );
}

#[test]
fn registers_again_after_a_copy_of_its_store_has_run() {
    for seed in 0..24 {
        // With three routers, the two processes keep replacing each other's sessions.
        let router_count = if seed < 8 { 6 } else { 3 };
        let mut cluster = Cluster::start(router_count, 0, 0);
        let specification = TabSpecification {
            index: Some(0),
            seed: [seed; 32],
            access_link: get_link(),
            quota_bytes: LARGE_QUOTA_BYTES,
            behavior: Behavior::Honest,
            packs: Vec::new(),
        };
        let [original, copy] = [(); 2].map(|()| cluster.world.add_tab(specification.clone()));
        cluster.world.control(original, Control::Start);
        cluster.world.run_for(seconds(5));
        cluster.world.control(copy, Control::Start);
        cluster.world.run_for(seconds(1 + u64::from(seed)));
        cluster.world.control(copy, Control::Stop { is_silent: false });
        cluster.world.run_for(seconds(15));
        cluster.tabs = vec![original];
        cluster.assert_directories_complete();
    }
}

#[test]
fn moves_packs_off_a_tab_whose_quota_was_lowered_once_there_is_space() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let (tab, limits) =
        (cluster.tabs[0], TabLimits { quota_bytes: 2 * PACK_LENGTH, ..TabLimits::default() });
    cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.list_replica_counts(), [3; 22]);
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    for _ in 0..300 {
        cluster.world.run_for(seconds(1) / 10);
        assert!(cluster.list_replica_counts().iter().all(|count| *count >= 3));
    }
    assert_eq!(cluster.world.list_stored_packs(tab).len(), 2);
    cluster.assert_directories_complete();
}

#[test]
fn tab_whose_replicas_do_not_count_deletes_its_excess_once_others_hold_it() {
    for (is_restarted, is_paused) in [(false, true), (true, true), (true, false)] {
        let mut cluster = Cluster::start_with_title(3, 3);
        let tab = cluster.tabs.remove(0);
        if is_restarted {
            cluster.close_tabs(&[tab]);
            cluster.add_tabs(usize::from(!is_paused), LARGE_QUOTA_BYTES);
            cluster.world.run_for(seconds(30));
            cluster.world.control(tab, Control::Start);
            cluster.world.run_for(seconds(1) / 100);
        }
        cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, is_paused)).unwrap();
        cluster.world.run_for(seconds(10));
        let limits = TabLimits { quota_bytes: 2 * PACK_LENGTH, ..TabLimits::default() };
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
        if is_paused {
            cluster.world.run_for(seconds(30));
            assert_eq!(cluster.world.list_stored_packs(tab).len(), 22);
            cluster.add_tabs(1, LARGE_QUOTA_BYTES);
        }
        cluster.world.run_for(seconds(30));
        assert_eq!(cluster.list_replica_counts(), [3; 22]);
        let pack_count = cluster.world.list_stored_packs(tab).len();
        assert_eq!(pack_count, 2, "is_restarted: {is_restarted}, is_paused: {is_paused}");
    }
}

#[test]
fn usage_counts_sent_bytes_and_not_those_queued_behind_the_upload_limit() {
    const LIMIT_BYTES_PER_S: u64 = 50_000;
    let mut cluster = Cluster::start_with_title(3, 6);
    let (quota_bytes, upload_bytes_per_s) = (LARGE_QUOTA_BYTES, Some(LIMIT_BYTES_PER_S));
    let limits = TabLimits { quota_bytes, upload_bytes_per_s, ..TabLimits::default() };
    let departing_tab = cluster.find_fullest_tab();
    cluster.tabs.retain(|tab| *tab != departing_tab);
    for &tab in &cluster.tabs {
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    }
    let list_sent_bytes = |Cluster { world, tabs, .. }: &mut Cluster| -> Vec<u64> {
        tabs.iter()
            .filter_map(|&tab| world.call_tab(tab, |tab, _| tab.get_usage().sent_bytes))
            .collect()
    };
    let before = list_sent_bytes(&mut cluster);
    cluster.world.control(departing_tab, Control::Stop { is_silent: false });
    cluster.world.run_for(seconds(4));
    let sent =
        list_sent_bytes(&mut cluster).into_iter().zip(before).map(|(after, before)| after - before);
    let max_bytes = sent.max().unwrap();
    assert!(
        (LIMIT_BYTES_PER_S..5 * LIMIT_BYTES_PER_S).contains(&max_bytes),
        "sent {max_bytes} bytes"
    );
}

#[test]
fn tab_learns_how_many_last_replicas_it_holds_even_while_paused() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.tabs[0];
    for (closed_count, is_paused, expected) in
        [(1, false, 0), (0, true, 0), (1, true, 22), (0, false, 22)]
    {
        cluster.close_tabs(&cluster.tabs.clone()[1..][..closed_count]);
        cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, is_paused));
        cluster.world.run_for(seconds(1));
        cluster.world.call_tab(tab, |tab, _| tab.request_last_replica_count());
        cluster.world.run_for(seconds(2));
        let actual = cluster.world.call_tab(tab, |tab, _| tab.get_statistics().last_replica_count);
        assert_eq!(actual, Some(expected));
    }
}

#[test]
fn surplus_replicas_count_as_last_ones_once_the_other_holders_have_left() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.tabs[0];
    cluster.close_tabs(&[tab]);
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(20));
    let other_tabs = cluster.tabs.clone();
    cluster.restore_tabs(&[tab], Control::Start);
    cluster.world.run_for(seconds(10));
    cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, true));
    for (closed_tabs, expected) in [(&other_tabs[..2], 0), (&other_tabs[2..], 22)] {
        cluster.close_tabs(closed_tabs);
        cluster.world.run_for(seconds(1));
        cluster.world.call_tab(tab, |tab, _| tab.request_last_replica_count());
        cluster.world.run_for(seconds(2));
        let actual = cluster.world.call_tab(tab, |tab, _| tab.get_statistics().last_replica_count);
        assert_eq!(actual, Some(expected));
    }
}

#[test]
fn repair_passes_over_tabs_with_a_download_limit() {
    // With one router, a gateway has both kinds of tab. With five, some have only slow ones.
    for router_count in [1, 5] {
        let mut cluster = Cluster::preload(router_count, 1, 60, 3 << 20);
        let holders =
            [(); 3].map(|()| cluster.start_holder(AccessLink::new(100.0, 30.0), 0, |_| true));
        let limits = TabLimits {
            quota_bytes: 1 << 30,
            download_bytes_per_s: Some(125_000),
            ..TabLimits::default()
        };
        for tab in &cluster.add_tabs(8, 1 << 30)[..4] {
            cluster.world.run_for(seconds(1));
            cluster.world.call_tab(*tab, |tab, now| tab.set_limits(now, limits));
        }
        cluster.world.run_for(seconds(30));
        for holder in holders {
            cluster.close_tabs(&[holder]);
            cluster.world.run_for(seconds(20));
            let counts = cluster.list_replica_counts();
            assert!(counts.iter().all(|count| *count >= 2), "{router_count} routers: {counts:?}");
        }
    }
}

#[test]
fn copy_of_a_last_replica_leaves_a_slow_tab_for_a_fast_one() {
    let mut cluster = Cluster::preload(3, 1, 6, 3 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |_| true));
    let slow_tab = cluster.add_tabs(1, 1 << 30)[0];
    cluster.world.run_for(seconds(1));
    let limits = TabLimits {
        quota_bytes: 1 << 30,
        download_bytes_per_s: Some(60_000),
        ..TabLimits::default()
    };
    cluster.world.call_tab(slow_tab, |tab, now| tab.set_limits(now, limits));
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders[..1]);
    cluster.world.run_for(seconds(2));
    cluster.add_tabs(1, 1 << 30);
    cluster.world.run_for(seconds(8));
    cluster.close_tabs(&holders[1..2]);
    cluster.wait_until(seconds(25), |counts| counts.iter().all(|count| *count >= 2));
}

#[test]
fn slow_tab_gets_only_the_first_replicas_that_it_can_forward() {
    for router_count in [1, 3] {
        let (quota_bytes, upload_bytes_per_s) = (1 << 30, Some(375_000));
        let mut cluster = Cluster::start(router_count, 3, quota_bytes);
        let limits = TabLimits { quota_bytes, upload_bytes_per_s, ..TabLimits::default() };
        cluster.world.call_tab(cluster.tabs[0], |tab, now| tab.set_limits(now, limits));
        cluster.world.run_for(seconds(5));
        let start = cluster.world.get_time();
        let uploader = cluster
            .start_configured_upload(1, 1000, |config| config.target_pack_length = Some(1 << 20));
        cluster.finish_upload(uploader).unwrap();
        // The slow tab needs 90 s to send a third of the title.
        let elapsed = cluster.world.get_time() - start;
        assert!(elapsed < seconds(60), "router_count={router_count}, elapsed={elapsed:?}");
    }
}
