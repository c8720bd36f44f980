//! Surplus replicas, space pressure and collection.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use blindcast_protocol::{
    Message,
    storage::{GatewayMessage, StorageMessage},
};
use blindcast_sim::{AccessLink, ActorId, Control};
use blindcast_testkit::plan::Behavior;

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_link, seconds};

/// Returns a cluster in which three running tabs hold every pack, and a closed one does too.
fn prepare_surplus(quota_bytes: u64) -> (Cluster, ActorId) {
    let mut cluster = Cluster::start(3, 3, quota_bytes);
    cluster.save_title(1, 20);
    let closed_tab = cluster.tabs[0];
    cluster.close_tabs(&[closed_tab]);
    cluster.add_tabs(1, quota_bytes);
    cluster.wait_for_three_replicas(seconds(20));
    (cluster, closed_tab)
}

/// Lowers each quota until no further pack fits.
pub(crate) fn remove_free_space(cluster: &mut Cluster) {
    for &tab in &cluster.tabs {
        cluster.world.call_tab(tab, |tab, now| {
            let quota_bytes = tab.get_statistics().stored_bytes + PACK_LENGTH / 100;
            tab.set_limits(
                now,
                blindcast_holder_core::TabLimits { quota_bytes, ..Default::default() },
            );
        });
    }
}

/// Like `prepare_surplus`, but the closed tab has returned and no tab has space.
fn prepare_shortage(prepare_tabs: impl FnOnce(&mut Cluster)) -> Cluster {
    let (mut cluster, closed_tab) = prepare_surplus(24 * PACK_LENGTH);
    remove_free_space(&mut cluster);
    prepare_tabs(&mut cluster);
    cluster.restore_tabs(&[closed_tab], Control::Start);
    cluster.world.run_for(seconds(1) / 1000);
    remove_free_space(&mut cluster);
    cluster
}

#[test]
fn keeps_surplus_replicas_while_space_is_sufficient() {
    let (mut cluster, closed_tab) = prepare_surplus(LARGE_QUOTA_BYTES);
    cluster.restore_tabs(&[closed_tab], Control::Start);
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.list_replica_counts(), [4; 22]);
}

#[test]
fn deletes_only_as_many_returned_replicas_as_the_reserve_needs() {
    let mut cluster = prepare_shortage(|_| {});
    cluster.wait_until(seconds(10), |counts| {
        assert!(counts.iter().all(|count| *count >= 3));
        counts.iter().sum::<usize>() <= 22 * 4 - 5
    });
    cluster.world.run_for(seconds(60));
    assert!(cluster.list_replica_counts().iter().sum::<usize>() >= 22 * 4 - 11);
}

#[test]
fn deletes_no_replica_because_of_a_discarded_one() {
    let mut cluster = prepare_shortage(|cluster| {
        let discarding_tab = cluster.tabs.pop().unwrap();
        cluster.world.set_behavior(discarding_tab, Behavior::Discard);
    });
    for _ in 0..400 {
        cluster.world.run_for(seconds(1) / 20);
        assert_eq!(cluster.list_replica_counts(), [3; 22]);
    }
    assert!(cluster.sum_statistic(|repair| repair.failed_challenge_count) > 0);
}

#[test]
fn ignores_a_deletion_order_whose_nonce_has_expired() {
    let mut cluster = prepare_shortage(|_| {});
    let order_count = Arc::new(AtomicUsize::new(0));
    for tab in cluster.tabs.clone() {
        let order_count = order_count.clone();
        cluster.world.intercept_received(tab, move |_, message| {
            if let Message::Storage(StorageMessage::FromGateway(GatewayMessage::Delete {
                nonce,
                ..
            })) = message
            {
                // The order of a coordinator that was paused for 6 s after its challenges.
                nonce.0 -= 6_000_000;
                order_count.fetch_add(1, Ordering::Relaxed);
            }
            true
        });
    }
    cluster.world.run_for(seconds(20));
    assert!(order_count.load(Ordering::Relaxed) >= 22);
    assert_eq!(cluster.list_replica_counts(), [4; 22]);
}

#[test]
fn keeps_three_replicas_when_coordinators_change_during_deletion() {
    for delay_ms in (0..2400).step_by(150) {
        let mut cluster = prepare_shortage(|_| {});
        let pause_time = cluster.world.get_time() + seconds(delay_ms) / 1000;
        let router = cluster.routers[delay_ms as usize / 150 % 3];
        cluster.world.schedule_control(pause_time, router, Control::Pause);
        cluster.world.schedule_control(pause_time + seconds(2), router, Control::Resume);
        for _ in 0..300 {
            cluster.world.run_for(seconds(1) / 20);
            assert!(
                cluster.list_replica_counts().iter().all(|count| *count >= 3),
                "delay {delay_ms} ms"
            );
        }
        assert!(cluster.sum_statistic(|repair| repair.deleted_replica_count) > 0);
    }
}

#[test]
fn gives_up_third_replicas_for_second_ones_when_space_runs_out() {
    let mut cluster = Cluster::start(3, 12, 7 * PACK_LENGTH);
    cluster.save_title(1, 20);
    remove_free_space(&mut cluster);
    let holders = cluster.list_holders().into_values().next().unwrap();
    cluster.close_tabs(&holders[..2]);
    assert!(cluster.list_replica_counts().contains(&1));
    cluster.wait_until(seconds(120), |counts| {
        assert!(!counts.contains(&0));
        !counts.contains(&1)
    });
    let uploader = cluster.start_upload(2, 1);
    assert!(cluster.finish_upload(uploader).unwrap_err().to_string().contains("no space"));
}

fn assert_full_cluster_reconstructs(relay_only_count: usize) {
    let mut cluster = Cluster::start(3, 80, LARGE_QUOTA_BYTES);
    let serial = cluster.save_title(1, 20).packs[0].serial;
    remove_free_space(&mut cluster);
    let link = AccessLink { is_relay_only: true, ..get_link() };
    cluster.tabs.extend(cluster.world.start_tabs(relay_only_count, link, LARGE_QUOTA_BYTES));
    cluster.world.run_for(seconds(10));
    let holders = cluster.list_holders();
    cluster.close_tabs(&holders[&serial]);
    cluster.wait_until(seconds(30), |counts| counts.iter().all(|count| *count >= 2));
}

#[test]
fn evicts_a_third_replica_for_a_reconstruction() {
    assert_full_cluster_reconstructs(0);
}

#[test]
fn evicts_for_a_reconstruction_although_relay_only_tabs_have_space() {
    assert_full_cluster_reconstructs(3);
}

#[test]
fn collects_a_deleted_title_also_from_a_tab_that_was_offline() {
    let mut cluster = Cluster::start_with_title(3, 3);
    let tab = cluster.tabs[0];
    cluster.close_tabs(&[tab]);
    cluster.delete_title(1);
    cluster.wait_until(seconds(2), <[usize]>::is_empty);
    // The same packs under new serials, which the late deletion must not affect.
    cluster.add_tabs(1, LARGE_QUOTA_BYTES);
    cluster.world.run_for(seconds(3));
    cluster.save_title(1, 20);
    cluster.restore_tabs(&[tab], Control::Start);
    cluster.wait_for_three_replicas(seconds(3));
    assert_eq!(cluster.world.list_stored_packs(tab), []);
}

#[test]
fn collects_an_abandoned_upload_when_its_lease_ends() {
    let mut cluster = Cluster::start(3, 6, LARGE_QUOTA_BYTES);
    let uploader = cluster.start_upload(1, 200);
    cluster.wait_until(seconds(10), |counts| counts.len() >= 20);
    cluster.world.control(uploader.host, Control::Stop { is_silent: true });
    let duration = cluster.wait_until(seconds(30), <[usize]>::is_empty);
    assert!(duration > seconds(15), "collected after {duration:?}, within the lease");
    cluster.world.run_for(seconds(60));
    assert_eq!(cluster.list_replica_counts(), [0; 0]);
}
