//! Tabs that corrupt, stall, discard or lie.

use std::{collections::BTreeMap, sync::mpsc, time::Duration};

use blindcast_format::PackSerial;
use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    Message, Priority,
    mesh::{DirectoryUpdate, MeshMessage},
    storage::{ReadError, Registration, StorageMessage, TabMessage},
    transfer::TransferMessage,
};
use blindcast_sim::{AccessLink, ActorId, Control};
use blindcast_testkit::plan::Behavior;

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, get_link, seconds};

const MISBEHAVIORS: [Behavior; 3] = [Behavior::Corrupt, Behavior::Stall, Behavior::Discard];

#[test]
fn stops_counting_a_tab_that_misbehaves_unobserved() {
    for behavior in MISBEHAVIORS {
        let mut cluster = Cluster::start_with_title(3, 8);
        let tab = cluster.find_fullest_tab();
        cluster.world.set_behavior(tab, behavior);
        cluster.tabs.retain(|other| *other != tab);
        cluster.wait_for_three_replicas(seconds(100));
        cluster.world.run_for(seconds(1));
        cluster.assert_directories_complete();
    }
}

#[test]
fn saves_an_upload_only_on_honest_tabs() {
    let mut cluster = Cluster::start(3, 9, LARGE_QUOTA_BYTES);
    for behavior in MISBEHAVIORS {
        let tab = cluster.tabs.pop().unwrap();
        cluster.world.set_behavior(tab, behavior);
    }
    cluster.save_title(1, 20);
    assert!(cluster.list_replica_counts().iter().all(|count| *count == 3));
}

fn check_recovery_from_probation(cluster: &mut Cluster) {
    let tab = cluster.tabs[0];
    cluster.world.set_behavior(tab, Behavior::Stall);
    let is_on_probation =
        |cluster: &mut Cluster| cluster.get_statistics(0).tabs.probation_count == 1;
    assert!((0..100).any(|_| {
        cluster.world.run_for(seconds(1));
        is_on_probation(cluster)
    }));
    cluster.world.set_behavior(tab, Behavior::Honest);
    cluster.world.run_for(seconds(20));
    cluster.assert_directories_complete();
}

#[test]
fn counts_a_tab_again_after_it_recovers() {
    check_recovery_from_probation(&mut Cluster::start_with_title(3, 3));
}

#[test]
fn earlier_failures_do_not_lengthen_the_probation_of_a_tab_that_has_passed_since() {
    let mut cluster = Cluster::start_with_title(3, 3);
    for _ in 0..5 {
        check_recovery_from_probation(&mut cluster);
        cluster.world.run_for(seconds(900));
    }
}

#[test]
fn never_counts_an_inventory_that_the_tab_lacks() {
    let mut cluster = Cluster::start_with_title(3, 3);
    cluster.close_tabs(&[cluster.tabs[0]]);
    let serials: Vec<_> = cluster.serials.iter().copied().collect();
    let dishonest_tab = cluster.add_tabs(1, 0)[0];
    cluster.world.intercept_sent(dishonest_tab, move |_, message| {
        if let Message::Storage(StorageMessage::FromTab(TabMessage::Register(registration))) =
            message
        {
            registration.inventory.clone_from(&serials);
        }
        true
    });
    cluster.world.run_for(seconds(1) / 2);
    for _ in 0..300 {
        cluster.world.run_for(seconds(1) / 10);
        assert_eq!(cluster.get_statistics(1).health.under_replicated_pack_count, 22);
    }
    assert_eq!(cluster.get_statistics(1).tabs.probation_count, 1);
}

#[test]
fn tab_that_awaits_its_first_challenges_is_not_on_probation() {
    let mut cluster = Cluster::preload(3, 1, 10, 1 << 20);
    cluster.start_holder(AccessLink::new(2.0, 30.0), 0, |_| true);
    let mut counts = Vec::new();
    for _ in 0..300 {
        cluster.world.run_for(seconds(1) / 100);
        let tabs = cluster.get_statistics(0).tabs;
        counts.push([tabs.probation_count, tabs.unverified_count, tabs.counted_count]);
    }
    counts.dedup();
    assert_eq!(counts, [[0, 0, 0], [0, 1, 0], [0, 0, 1]]);
}

#[test]
fn ignores_false_reports_about_an_honest_tab() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let honest_tab = cluster.find_fullest_tab();
    let peer = cluster.world.call_tab(honest_tab, |tab, _| tab.get_peer_id()).unwrap();
    let serial = cluster.world.list_stored_packs(honest_tab)[0].serial;
    let reporter = cluster.add_tabs(1, 0)[0];
    cluster.world.run_for(seconds(5));
    cluster.world.intercept_sent(reporter, move |_, message| {
        if let Message::Storage(StorageMessage::FromTab(TabMessage::CountLastReplicas)) = message {
            *message = TabMessage::Report { peer, serial }.into();
        }
        true
    });
    let (copy_count, passed_count) =
        (cluster.count_copies(), cluster.sum_statistic(|repair| repair.passed_challenge_count));
    for _ in 0..60 {
        cluster.world.call_tab(reporter, |tab, _| tab.request_last_replica_count());
        cluster.world.run_for(seconds(1));
    }
    assert!(cluster.sum_statistic(|repair| repair.passed_challenge_count) >= passed_count + 25);
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_challenge_count), 0);
    assert_eq!(cluster.count_copies(), copy_count);
    cluster.remove_tabs(&[reporter], Control::Wipe);
    cluster.world.run_for(seconds(1));
    cluster.assert_directories_complete();
}

#[test]
fn tab_whose_uplink_carries_only_fills_is_not_put_on_probation() {
    let mut cluster = Cluster::start_with_title(3, 6);
    let (tab, copy_count) = (cluster.find_fullest_tab(), cluster.count_copies());
    // Priorities are strict, so continuous fills starve every other read.
    cluster.world.intercept_received(tab, |_, message| {
        !matches!(message, Message::Transfer(TransferMessage::Read(read))
            if read.priority > Priority::Fill)
    });
    for _ in 0..200 {
        cluster.world.run_for(seconds(1));
        assert_eq!(cluster.get_statistics(0).tabs.probation_count, 0);
    }
    assert!(cluster.sum_statistic(|repair| repair.failed_challenge_count) >= 2);
    assert_eq!(cluster.count_copies(), copy_count);
}

#[test]
fn receipts_of_a_long_title_fail_no_challenge_of_slow_holders() {
    let mut cluster = Cluster::start(3, 3, LARGE_QUOTA_BYTES);
    cluster.save_title(1, 200);
    for (tab, bytes_per_s) in cluster.tabs.iter().zip([250_000, 375_000]) {
        let upload_bytes_per_s = Some(bytes_per_s);
        let limits = TabLimits {
            quota_bytes: LARGE_QUOTA_BYTES,
            upload_bytes_per_s,
            ..TabLimits::default()
        };
        cluster.world.call_tab(*tab, |tab, now| tab.set_limits(now, limits));
    }
    cluster.world.run_for(seconds(5));
    cluster.save_title(1, 200);
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_challenge_count), 0);
}

#[test]
fn slow_tab_that_returns_to_full_tabs_causes_no_copy() {
    // The reserve of free space takes about 120 of these packs.
    let mut cluster = Cluster::preload(3, 1, 500, 1 << 20);
    for _ in 0..3 {
        cluster.start_holder(AccessLink::new(100.0, 30.0), 1 << 20, |_| true);
    }
    cluster.world.run_for(seconds(30));
    cluster.start_holder(AccessLink::new(2.0, 30.0), 0, |_| true);
    cluster.world.run_for(seconds(90));
    assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 100);
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_challenge_count), 0);
    assert_eq!(cluster.count_copies(), 0);
}

/// Makes `tab` register again each second for `duration_s`, as a dishonest tab would.
fn repeat_registration(
    cluster: &mut Cluster,
    tab: ActorId,
    inventory: Vec<PackSerial>,
    duration_s: u64,
) {
    let (mut status, mut counter) = (None, 100);
    cluster.world.intercept_sent(tab, move |_, message| {
        let Message::Storage(StorageMessage::FromTab(sent)) = message else { return true };
        match (&*sent, status) {
            (TabMessage::Status(latest), _) => status = Some(*latest),
            (TabMessage::CountLastReplicas, Some(status)) => {
                counter += 1;
                *sent = TabMessage::Register(Box::new(Registration {
                    counter,
                    status,
                    uplink_kbit_s: Some(u32::MAX),
                    archive_token: None,
                    inventory: inventory.clone(),
                    proofs: Vec::new(),
                }));
            }
            _ => {}
        }
        true
    });
    cluster.world.run_for(seconds(1));
    let limits = TabLimits { quota_bytes: LARGE_QUOTA_BYTES, ..TabLimits::default() };
    cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    for _ in 0..duration_s {
        cluster.world.call_tab(tab, |tab, _| tab.request_last_replica_count());
        cluster.world.run_for(seconds(1));
    }
}

#[test]
fn claims_of_a_trusted_tab_do_not_count_before_their_challenges() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.add_tabs(1, LARGE_QUOTA_BYTES)[0];
    cluster.world.run_for(seconds(1));
    cluster.world.intercept_received(tab, |_, message| !matches!(message, Message::Transfer(_)));
    let inventory = Vec::from_iter(cluster.serials.clone());
    repeat_registration(&mut cluster, tab, inventory, 2);
    assert_eq!(cluster.get_statistics(0).health.pack_counts_by_replica_count, [0, 0, 0, 22, 0]);
}

#[test]
fn repeated_registrations_do_not_keep_a_tab_counted() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let (tab, inventory) = (cluster.tabs[0], Vec::from_iter(cluster.serials.clone()));
    cluster.world.intercept_received(tab, |_, message| !matches!(message, Message::Transfer(_)));
    repeat_registration(&mut cluster, tab, inventory, 10);
    assert_eq!(cluster.get_statistics(0).health.under_replicated_pack_count, 22);
}

#[test]
fn repeated_pauses_do_not_keep_a_tab_counted() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.tabs[0];
    cluster.world.intercept_received(tab, |_, message| !matches!(message, Message::Transfer(_)));
    for is_paused in [true, false].repeat(4) {
        cluster.world.call_tab(tab, |tab, now| tab.set_paused(now, is_paused));
        cluster.world.run_for(seconds(1));
    }
    assert_eq!(cluster.get_statistics(0).health.under_replicated_pack_count, 22);
}

#[test]
fn routers_replicate_only_the_unreadable_packs_that_exist() {
    let mut cluster = Cluster::start_with_title(2, 4);
    let (sender, excluded) = mpsc::channel();
    for router in &cluster.routers {
        let sender = sender.clone();
        cluster.world.intercept_sent(*router, move |_, message| {
            let Message::Mesh(MeshMessage::Batch(batch)) = message else { return true };
            for update in batch.updates.iter() {
                if let DirectoryUpdate::Exclude { serial, .. } = update {
                    sender.send(*serial).unwrap();
                }
            }
            true
        });
    }
    let (tab, known) = (cluster.tabs[0], *cluster.serials.first().unwrap());
    let mut serials = vec![known, PackSerial(u64::MAX / 2)];
    cluster.world.intercept_sent(tab, move |_, message| {
        if let Message::Storage(StorageMessage::FromTab(sent @ TabMessage::CountLastReplicas)) =
            message
        {
            let serial = serials.pop().unwrap();
            *sent = TabMessage::Unreadable { serial, error: ReadError::Unavailable };
        }
        true
    });
    for _ in 0..2 {
        cluster.world.run_for(seconds(1));
        cluster.world.call_tab(tab, |tab, _| tab.request_last_replica_count());
    }
    cluster.world.run_for(seconds(1));
    assert_eq!(Vec::from_iter(excluded.try_iter()), [known]);
}

#[test]
fn tabs_that_bring_their_own_copy_displace_no_placed_replica() {
    let mut cluster = Cluster::preload(3, 1, 10, 1 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    for _ in 0..12 {
        cluster.start_holder(get_link(), 0, |_| true);
    }
    cluster.world.run_for(seconds(60));
    assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 0);
    for holder in holders {
        assert_eq!(cluster.world.list_stored_packs(holder).len(), cluster.serials.len());
    }
}

#[test]
fn surplus_replicas_restore_a_pack_whose_counted_holders_have_left() {
    let mut cluster = Cluster::preload(3, 1, 10, 1 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 1 << 30, |_| true));
    cluster.world.run_for(seconds(30));
    cluster.start_holder(get_link(), 1 << 30, |_| true);
    cluster.add_tabs(2, 1 << 30);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders);
    cluster.wait_for_three_replicas(seconds(30));
    cluster.world.run_for(seconds(10));
    cluster.assert_directories_complete();
}

/// Returns the longest time from a router's read to its answer, until every pack has three replicas.
fn measure_challenge_delay(cluster: &mut Cluster) -> Duration {
    let (sender, receiver) = mpsc::channel();
    for router in cluster.routers.clone() {
        let sender = sender.clone();
        let record_time = move |now, message: &mut Message| {
            let request = match message {
                Message::Transfer(TransferMessage::Read(read)) => read.request,
                Message::Transfer(TransferMessage::Data { request, .. }) => *request,
                _ => return true,
            };
            sender.send(((router, request), now)).is_ok()
        };
        cluster.world.intercept_sent(router, record_time.clone());
        cluster.world.intercept_received(router, record_time);
    }
    cluster.wait_for_three_replicas(seconds(300));
    let mut start_times = BTreeMap::new();
    let delays = receiver.try_iter().map(|(key, now)| now - *start_times.entry(key).or_insert(now));
    delays.max().unwrap()
}

#[test]
fn fast_download_delays_no_challenge_of_a_tab_with_a_slow_uplink() {
    let link = AccessLink { downlink_bytes_per_s: 50e6, ..AccessLink::new(400.0, 30.0) };
    let mut cluster = Cluster::preload(3, 1, 600, 2 << 20);
    _ = [0, 1].map(|_| cluster.start_holder(link, 0, |_| true));
    cluster.world.run_for(seconds(20));
    let (quota_bytes, upload_bytes_per_s) = (1 << 30, Some(250_000));
    let tab = cluster.start_holder(link, quota_bytes, |_| false);
    cluster.world.run_for(seconds(1) / 1000);
    let limits = TabLimits { quota_bytes, upload_bytes_per_s, ..Default::default() };
    cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits)).unwrap();
    let delay = measure_challenge_delay(&mut cluster);
    assert!(delay < seconds(1) / 2, "delay={delay:?}");
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_challenge_count), 0);
}
