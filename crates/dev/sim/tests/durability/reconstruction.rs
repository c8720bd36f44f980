//! Reconstructions that several tabs share.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use blindcast_format::{PackRef, Revision};
use blindcast_protocol::{
    Message,
    storage::{GatewayMessage, StorageMessage, SumOrder, SumOutput},
};
use blindcast_sim::{ActorId, Control};

use crate::fixture::{Cluster, LARGE_QUOTA_BYTES, seconds};

/// The helpers in the order of their orders, each with its number of rows.
type Shares = Arc<Mutex<Vec<(ActorId, usize)>>>;

/// Saves a title with three local groups. `alter` changes each order that a helper receives.
fn start_cluster(alter: fn(&mut SumOrder)) -> (Cluster, Arc<Revision>, Shares) {
    let mut cluster = Cluster::start(3, 150, LARGE_QUOTA_BYTES);
    let (revision, shares) = (cluster.save_title(1, 228), Shares::default());
    for tab in cluster.tabs.clone() {
        let shares = shares.clone();
        cluster.world.intercept_received(tab, move |_, message| {
            if let Message::Storage(StorageMessage::FromGateway(GatewayMessage::SumRows(order))) =
                message
                && order.output == SumOutput::PartialSum
            {
                shares.lock().unwrap().push((tab, order.terms.len()));
                alter(order);
            }
            true
        });
    }
    (cluster, revision, shares)
}

fn close_holders(cluster: &mut Cluster, packs: &[PackRef]) {
    let holders = cluster.list_holders();
    let tabs: Vec<_> = packs.iter().flat_map(|pack| holders[&pack.serial].clone()).collect();
    cluster.close_tabs(&tabs);
    let lost_count = cluster.list_replica_counts().iter().filter(|count| **count == 0).count();
    assert_eq!(lost_count, packs.len());
}

fn assert_tabs_idle(cluster: &mut Cluster) {
    cluster.world.run_for(seconds(1));
    for &tab in &cluster.tabs {
        let copy_count =
            cluster.world.call_tab(tab, |tab, _| tab.get_statistics().active_copy_count);
        assert_eq!(copy_count, Some(0), "{tab:?}");
    }
}

/// Returns the packs' worth of repair bytes that the tabs have received, less their stored copies.
fn count_row_reads(cluster: &mut Cluster) -> i64 {
    let get_statistics = |tab: &_| cluster.world.call_tab(*tab, |tab, _| tab.get_statistics());
    let byte_counts = cluster
        .tabs
        .iter()
        .filter_map(get_statistics)
        .map(|tab| tab.repair_received_bytes as i64 - 100_000 * tab.copied_pack_count as i64);
    byte_counts.sum::<i64>() / 100_000
}

#[test]
fn spreads_the_local_group_over_helpers() {
    let (mut cluster, revision, shares) = start_cluster(|_| {});
    close_holders(&mut cluster, &[revision.packs[100]]);
    let earlier_count = count_row_reads(&mut cluster);
    // A store accepts only bytes that hash to the pack ID.
    cluster.wait_for_three_replicas(seconds(15));
    let row_counts: Vec<_> = shares.lock().unwrap().iter().map(|(_, count)| *count).collect();
    assert!(row_counts.len() >= 3 && row_counts.iter().sum::<usize>() == 76, "{row_counts:?}");
    let read_count = count_row_reads(&mut cluster) - earlier_count - row_counts.len() as i64;
    assert!((70..=80).contains(&read_count), "read {read_count} packs");
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_reconstruction_count), 0);
    assert_tabs_idle(&mut cluster);
}

#[test]
fn reconstructs_two_packs_of_one_group_and_a_global_parity_pack() {
    let (mut cluster, revision, _) = start_cluster(|_| {});
    let lost = [revision.packs[3], revision.packs[50], revision.stripes[0].parity[6]];
    close_holders(&mut cluster, &lost);
    cluster.wait_for_three_replicas(seconds(15));
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_reconstruction_count), 0);
    assert_tabs_idle(&mut cluster);
}

#[test]
fn one_tab_reconstructs_alone_after_helpers_send_wrong_sums() {
    let (mut cluster, revision, _) = start_cluster(|order| order.terms[0].factor ^= 1);
    close_holders(&mut cluster, &[revision.packs[100]]);
    cluster.wait_for_three_replicas(seconds(20));
    assert_eq!(cluster.sum_statistic(|repair| repair.failed_reconstruction_count), 2);
    assert_tabs_idle(&mut cluster);
}

#[test]
fn another_tab_takes_over_the_share_of_a_departed_helper() {
    for control in [Control::Stop { is_silent: false }, Control::Stop { is_silent: true }] {
        let (mut cluster, revision, shares) = start_cluster(|_| {});
        close_holders(&mut cluster, &[revision.packs[100]]);
        let get_helper = |_: &mut _| shares.lock().unwrap().first().map(|(tab, _)| *tab);
        let helper = cluster.world.run_until(seconds(2), get_helper).unwrap();
        cluster.world.run_for(Duration::from_millis(100));
        cluster.remove_tabs(&[helper], control);
        cluster.wait_for_three_replicas(seconds(9));
        let row_counts: Vec<_> = shares.lock().unwrap().iter().map(|(_, count)| *count).collect();
        assert_eq!(row_counts.iter().sum::<usize>(), 76 + row_counts[0], "{row_counts:?}");
        assert_tabs_idle(&mut cluster);
    }
}

#[test]
fn helpers_drop_their_sums_when_their_gateway_fails() {
    let (mut cluster, revision, shares) = start_cluster(|_| {});
    close_holders(&mut cluster, &[revision.packs[100]]);
    let get_helper = |_: &mut _| shares.lock().unwrap().first().map(|(tab, _)| *tab);
    let helper = cluster.world.run_until(seconds(2), get_helper).unwrap();
    let gateway = cluster.world.call_tab(helper, |tab, _| tab.get_statistics().gateway);
    let router = cluster.routers[usize::from(gateway.flatten().unwrap())];
    cluster.world.control(router, Control::Stop { is_silent: true });
    cluster.wait_until(seconds(20), |counts| counts.iter().all(|count| *count >= 3));
    assert_tabs_idle(&mut cluster);
}
