//! Repair beside tabs whose links or stores are slower than their measured uplinks.

use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    Message,
    storage::{StorageMessage, TabMessage},
};
use blindcast_router_core::classify_pack;
use blindcast_sim::{AccessLink, ActorId, Control};

use crate::fixture::{Cluster, get_link, seconds};

const QUOTA_BYTES: u64 = 1 << 30;

pub(crate) fn get_asymmetric_link() -> AccessLink {
    AccessLink { downlink_bytes_per_s: 125_000.0, ..AccessLink::new(200.0, 30.0) }
}

#[test]
fn copy_of_a_last_replica_leaves_a_tab_with_an_undeclared_slow_downlink() {
    for router_count in [1, 3] {
        let mut cluster = Cluster::preload(router_count, 1, 60, 3 << 20);
        let holders =
            [(); 3].map(|()| cluster.start_holder(AccessLink::new(100.0, 30.0), 0, |_| true));
        let slow_tabs = cluster.world.start_tabs(2, get_asymmetric_link(), QUOTA_BYTES);
        cluster.tabs.extend(slow_tabs);
        cluster.add_tabs(4, QUOTA_BYTES);
        cluster.world.run_for(seconds(30));
        for holder in holders {
            cluster.close_tabs(&[holder]);
            cluster.world.run_for(seconds(25));
            let counts = cluster.list_replica_counts();
            assert!(counts.iter().all(|count| *count >= 2), "{router_count} routers: {counts:?}");
        }
    }
}

#[test]
fn relayed_copy_of_a_last_replica_leaves_a_tab_with_an_undeclared_slow_downlink() {
    let mut cluster = Cluster::preload(1, 1, 60, 3 << 20);
    let link = AccessLink { is_relay_only: true, ..AccessLink::new(100.0, 30.0) };
    cluster.start_holder(link, 0, |_| true);
    let holders = [(); 2].map(|()| cluster.start_holder(get_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    cluster.tabs.extend(cluster.world.start_tabs(2, get_asymmetric_link(), QUOTA_BYTES));
    cluster.add_tabs(4, QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders);
    cluster.wait_until(seconds(40), |counts| counts.iter().all(|count| *count >= 2));
}

#[test]
fn merge_of_damaged_replicas_leaves_a_tab_with_an_undeclared_slow_downlink() {
    let mut cluster = Cluster::preload(1, 1, 60, 3 << 20);
    cluster.tabs.extend(cluster.world.start_tabs(2, get_asymmetric_link(), QUOTA_BYTES));
    cluster.add_tabs(4, QUOTA_BYTES);
    cluster.world.run_for(seconds(60));
    let holders = [(); 2].map(|()| cluster.start_holder(AccessLink::new(100.0, 30.0), 0, |_| true));
    cluster.world.run_for(seconds(1) / 1000);
    for (holder, block) in holders.into_iter().zip(0..) {
        for pack in &cluster.preloaded_packs {
            cluster.world.damage_blocks(holder, pack.serial, &[block]);
        }
    }
    cluster.close_tabs(&holders);
    cluster.restore_tabs(&holders, Control::Start);
    cluster.wait_until(seconds(75), |counts| !counts.contains(&0));
}

#[test]
fn copy_of_a_last_replica_leaves_a_tab_whose_write_hangs() {
    let mut cluster = Cluster::preload(1, 1, 20, 3 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |_| true));
    let hung_tab = cluster.world.start_tabs(1, get_link(), QUOTA_BYTES)[0];
    cluster.add_tabs(2, QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    cluster.world.intercept_sent(hung_tab, |_, message| {
        !matches!(
            message,
            Message::Storage(StorageMessage::FromTab(
                TabMessage::Stored { .. } | TabMessage::CopyProgress { .. }
            ))
        )
    });
    cluster.close_tabs(&holders[..2]);
    cluster.wait_until(seconds(35), |counts| counts.iter().all(|count| *count >= 2));
}

#[test]
fn copies_from_a_slow_last_replica_keep_their_progress() {
    let mut cluster = Cluster::preload(1, 1, 12, 3 << 20);
    cluster.start_holder(AccessLink::new(1.0, 30.0), 0, |_| true);
    let holders = [(); 2].map(|()| cluster.start_holder(get_link(), 0, |_| true));
    cluster.world.run_for(seconds(30));
    cluster.add_tabs(6, QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders);
    cluster.wait_until(seconds(240), |counts| counts.iter().all(|count| *count >= 2));
    assert_eq!(cluster.sum_statistic(|repair| repair.canceled_copy_count), 0);
}

#[test]
fn tab_with_a_slow_downlink_does_not_delay_a_reconstruction() {
    for (is_declared, timeout_s) in [(true, 20), (false, 45)] {
        let mut cluster = Cluster::preload(1, 1, 30, 3 << 20);
        let link = if is_declared { AccessLink::new(200.0, 30.0) } else { get_asymmetric_link() };
        let slow_tab = cluster.world.start_tabs(1, link, 0)[0];
        let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |index| index == 0));
        for _ in 0..3 {
            cluster.start_holder(AccessLink::new(25.0, 30.0), QUOTA_BYTES, |index| index > 0);
        }
        cluster.world.run_for(seconds(1));
        let download_bytes_per_s = is_declared.then_some(125_000);
        let limits = TabLimits { quota_bytes: 0, download_bytes_per_s, ..TabLimits::default() };
        cluster.world.call_tab(slow_tab, |tab, now| tab.set_limits(now, limits));
        cluster.world.run_for(seconds(30));
        cluster.close_tabs(&holders);
        assert_eq!(cluster.list_replica_counts()[0], 0);
        cluster.wait_until(seconds(timeout_s), |counts| counts[0] > 0);
    }
}

#[test]
fn slow_tab_does_not_delay_a_reconstruction_that_uses_every_tab() {
    let mut cluster = Cluster::preload(1, 1, 240, 3 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |index| index == 20));
    // Most packs end before the last share, so one slow tab would have little to read.
    let slow_tabs = cluster.world.start_tabs(3, AccessLink::new(200.0, 30.0), 0);
    cluster.world.run_for(seconds(1));
    let download_bytes_per_s = Some(125_000);
    let limits = TabLimits { quota_bytes: 0, download_bytes_per_s, ..TabLimits::default() };
    for tab in slow_tabs {
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    }
    for _ in 0..3 {
        cluster.start_holder(AccessLink::new(200.0, 30.0), QUOTA_BYTES, |index| index != 20);
    }
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders);
    cluster.wait_until(seconds(45), |counts| counts[20] > 0);
}

fn overstate_uplink(cluster: &mut Cluster, tab: ActorId, uplink_kbit_s: u32) {
    cluster.world.intercept_sent(tab, move |_, message| {
        let Message::Storage(StorageMessage::FromTab(sent)) = message else { return true };
        if let TabMessage::Register(registration) = sent {
            registration.uplink_kbit_s = Some(uplink_kbit_s);
        }
        !matches!(sent, TabMessage::UplinkEstimated { .. })
    });
}

#[test]
fn decoders_do_not_return_to_a_source_that_a_slow_row_has_left() {
    let mut cluster = Cluster::preload(1, 1, 240, 3 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |index| index == 20));
    let link = AccessLink { downlink_bytes_per_s: 50e6, ..AccessLink::new(1.0, 30.0) };
    let slow_tab = cluster.start_holder(link, 0, |index| index != 20);
    overstate_uplink(&mut cluster, slow_tab, 5_000_000);
    for _ in 0..2 {
        cluster.start_holder(AccessLink::new(200.0, 10.0), QUOTA_BYTES, |index| index != 20);
    }
    cluster.world.start_tabs(8, AccessLink::new(400.0, 10.0), 0);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders);
    cluster.wait_until(seconds(30), |counts| counts[20] > 0);
}

#[test]
fn source_with_an_overstated_uplink_does_not_delay_a_reconstruction() {
    for uplink_kbit_s in [100_000, 5_000_000] {
        let mut cluster = Cluster::preload(1, 1, 240, 3 << 20);
        let holders = [(); 3].map(|()| cluster.start_holder(get_link(), 0, |index| index == 20));
        let slow_tab = cluster.start_holder(AccessLink::new(1.0, 30.0), 0, |index| index != 20);
        overstate_uplink(&mut cluster, slow_tab, uplink_kbit_s);
        for _ in 0..2 {
            cluster.start_holder(AccessLink::new(100.0, 30.0), QUOTA_BYTES, |index| index != 20);
        }
        cluster.world.start_tabs(8, AccessLink::new(400.0, 30.0), 0);
        cluster.world.run_for(seconds(30));
        cluster.close_tabs(&holders);
        cluster.wait_until(seconds(30), |counts| counts[20] > 0);
    }
}

#[test]
fn decoding_that_began_during_the_probation_of_its_sources_leaves_a_slow_tab() {
    let mut cluster = Cluster::preload(1, 1, 30, 3 << 20);
    cluster.world.start_tabs(1, get_asymmetric_link(), 0);
    cluster.world.run_for(seconds(60));
    for _ in 0..3 {
        cluster.start_holder(AccessLink::new(25.0, 200.0), QUOTA_BYTES, |index| index > 0);
    }
    cluster.wait_until(seconds(60), |counts| counts[0] > 0);
}

#[test]
fn surplus_replicas_count_again_once_they_are_the_only_ones() {
    let mut cluster = Cluster::preload(1, 1, 30, 3 << 20);
    let survivor = cluster.start_holder(AccessLink::new(5.0, 30.0), 0, |_| true);
    for _ in 0..2 {
        cluster.start_holder(get_link(), 0, |_| true);
    }
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&[survivor]);
    cluster.add_tabs(1, QUOTA_BYTES);
    cluster.wait_for_three_replicas(seconds(60));
    let holders = cluster.tabs.clone();
    cluster.world.run_for(seconds(1));
    cluster.restore_tabs(&[survivor], Control::Start);
    cluster.add_tabs(3, QUOTA_BYTES);
    cluster.world.run_for(seconds(30));
    cluster.close_tabs(&holders);
    let serials = cluster.serials.clone();
    for _ in 0..50 {
        cluster.world.run_for(seconds(1) / 10);
        for &serial in &serials {
            let health = (cluster.world)
                .call_router(cluster.routers[0], |router, _| router.get_readable_health(serial));
            assert!(!classify_pack(health.unwrap(), false).is_unreadable(), "{serial:?}");
        }
    }
    assert!(serials.iter().all(|serial| cluster.get_pack_health(*serial).replica_count > 0));
}
