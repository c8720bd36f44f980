//! Repair that needs far more than its sources can send at once.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use blindcast_protocol::{
    Message,
    signal::{SignalBody, SignalMessage},
    storage::{GatewayMessage, StorageMessage},
};
use blindcast_sim::AccessLink;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::fixture::{Cluster, seconds};

const GIB: u64 = 1 << 30;

fn create_link(uplink_mbit_s: f64) -> AccessLink {
    AccessLink { downlink_bytes_per_s: 25e6, ..AccessLink::new(uplink_mbit_s, 30.0) }
}

/// Returns every choice of 3 of `tab_count` tabs.
fn list_triples(tab_count: usize) -> Vec<[usize; 3]> {
    let pairs = (0..tab_count).flat_map(|third| (0..third).map(move |second| (second, third)));
    pairs.flat_map(|(second, third)| (0..second).map(move |first| [first, second, third])).collect()
}

fn sum_pack_bytes(cluster: &Cluster) -> u64 {
    cluster.preloaded_packs.iter().map(|pack| u64::from(pack.length)).sum()
}

/// Returns a cluster in which 3 holders of a 1 GB title have closed, and 4 packs are lost.
fn lose_four_packs(holder_count: usize, free_bytes: u64, empty_tab_count: usize) -> Cluster {
    let (mut cluster, triples) =
        (Cluster::preload(3, 1, 1000, 8 << 20), list_triples(holder_count));
    for tab in 0..holder_count + empty_tab_count {
        let get_holders = |pack| {
            if [5, 6, 50, 100].contains(&pack) {
                triples[0]
            } else {
                triples[1 + pack * 29 % (triples.len() - 1)]
            }
        };
        let free_bytes = if tab < holder_count { free_bytes } else { GIB };
        cluster
            .start_holder(create_link(30.0), free_bytes, |pack| get_holders(pack).contains(&tab));
    }
    cluster.world.run_for(seconds(20));
    cluster.close_tabs(&cluster.tabs.clone()[..3]);
    assert_eq!(cluster.list_replica_counts().iter().filter(|count| **count == 0).count(), 4);
    cluster
}

#[test]
fn copies_last_replicas_first_and_restores_four_packs_with_one_read_of_their_stripe() {
    for free_bytes in [GIB, 0] {
        let mut cluster = lose_four_packs(9, free_bytes, 6);
        let copied_after = cluster.wait_until(seconds(60), |counts| !counts.contains(&1));
        assert!(cluster.list_replica_counts().contains(&0));
        let restored_after = copied_after
            + cluster.wait_until(seconds(120) - copied_after, |counts| !counts.contains(&0));
        cluster.wait_for_three_replicas(seconds(60));
        // The departed tabs held as many bytes as the stripe has.
        let ratio = cluster.sum_received_bytes() as f64 / sum_pack_bytes(&cluster) as f64;
        println!(
            "last replicas: {copied_after:?}; lost packs: {restored_after:?}; {ratio:.2} stripes"
        );
        assert!(ratio < 2.15, "read {ratio} times the stripe");
        assert_eq!(cluster.count_failed_attempts(), 0);
    }
}

#[test]
fn restores_four_packs_although_every_tab_is_full() {
    let mut cluster = lose_four_packs(12, 0, 0);
    let duration = cluster.wait_until(seconds(120), |counts| !counts.contains(&0));
    println!("lost packs: {duration:?}");
    assert_eq!(cluster.count_failed_attempts(), 0);
}

/// Counts the messages that `is_counted` accepts among those that the cluster's tabs receive from now on.
fn count_received_messages(
    cluster: &mut Cluster,
    is_counted: fn(&Message) -> bool,
) -> impl Fn() -> usize + use<> {
    let count = Arc::new(AtomicUsize::new(0));
    for &tab in &cluster.tabs {
        let count = count.clone();
        cluster.world.intercept_received(tab, move |_, message| {
            count.fetch_add(is_counted(message).into(), Ordering::Relaxed);
            true
        });
    }
    move || count.load(Ordering::Relaxed)
}

#[test]
fn decoding_waits_until_the_last_replicas_of_its_stripe_are_copied() {
    let (mut cluster, lost_pack) = (Cluster::preload(3, 1, 100, 2 << 20), 5);
    let [holders, lost_holders] = [false, true].map(|is_lost| {
        [(); 3].map(|()| {
            cluster.start_holder(create_link(30.0), 0, |pack| (pack == lost_pack) == is_lost)
        })
    });
    cluster.add_tabs(6, GIB);
    cluster.world.run_for(seconds(20));
    let count_orders = count_received_messages(&mut cluster, |message| {
        matches!(message, Message::Storage(StorageMessage::FromGateway(GatewayMessage::Decode(_))))
    });
    cluster.close_tabs(&holders[1..]);
    cluster.world.run_for(seconds(2));
    cluster.close_tabs(&lost_holders);
    let count_last = |counts: &[usize]| counts.iter().filter(|count| **count == 1).count();
    cluster.wait_until(seconds(90), |counts| count_last(counts) <= 1);
    assert_eq!(count_orders(), 0, "a decoding competed with the last replicas");
    assert!(cluster.list_replica_counts().contains(&0));
    cluster.wait_for_three_replicas(seconds(60));
}

/// Leaves 12 packs of 16 MB on one tab with `link`. Returns the channels that it is offered for each copy.
fn measure_channels_per_copy(link: AccessLink) -> f64 {
    let mut cluster = Cluster::preload(3, 1, 170, 16 << 20);
    let holders = [(); 3].map(|()| cluster.start_holder(link, 0, |_| true));
    for _ in 0..24 {
        cluster.start_holder(link, GIB, |_| false);
    }
    cluster.world.run_for(seconds(20));
    let count_offers = count_received_messages(&mut cluster, |message| {
        matches!(message, Message::Signal(SignalMessage { body: SignalBody::Offer(_), .. }))
    });
    cluster.close_tabs(&holders[1..]);
    cluster.world.run_for(seconds(15));
    let copy_count =
        cluster.sum_statistic(|repair| repair.active_copy_count + repair.copied_pack_count);
    count_offers() as f64 / copy_count as f64
}

#[test]
fn last_replicas_open_parallel_channels_only_if_their_source_could_send_more() {
    let lossy_link = AccessLink { rtt_s: 0.075, loss_ratio: 0.005, ..create_link(30.0) };
    let [saturated, lossy] = [create_link(30.0), lossy_link].map(measure_channels_per_copy);
    assert!(saturated < 1.5 && lossy > 2.0, "channels per copy: {saturated} and {lossy}");
}

#[test]
fn refills_from_a_slow_archive_at_the_rate_of_its_uplink() {
    for (router_count, pack_length) in [(3, 1 << 20), (12, 1 << 20), (3, 16 << 20)] {
        let mut cluster = Cluster::preload(router_count, 1, 139, pack_length);
        cluster.start_archive(create_link(15.0));
        cluster.world.run_for(seconds(10));
        cluster.add_tabs(24, GIB);
        let ideal = Duration::from_secs_f64(sum_pack_bytes(&cluster) as f64 * 8.0 / 15e6);
        let duration = cluster.wait_until(ideal.div_f64(0.8), |counts| !counts.contains(&0));
        println!("{:.0}% of the uplink", 100.0 * ideal.div_duration_f64(duration));
        assert_eq!(cluster.count_failed_attempts(), 0);
        assert_eq!(cluster.sum_statistic(|repair| repair.reconstructed_pack_count), 0);
    }
}

/// Closes 24 of 30 tabs. Returns the time in which the packs that keep one replica get a second.
fn measure_last_replicas(has_archive: bool) -> (Cluster, Duration) {
    let (mut cluster, triples) = (Cluster::preload(3, 14, 31, 2 << 20), list_triples(30));
    for tab in 0..30 {
        let is_held = |pack: usize| triples[pack * 1237 % triples.len()].contains(&tab);
        cluster.start_holder(AccessLink::new(500.0, 10.0), GIB / 4, is_held);
    }
    if has_archive {
        cluster.start_archive(create_link(30.0));
    }
    cluster.world.run_for(seconds(20));
    cluster.close_tabs(&cluster.tabs.clone()[6..]);
    let initial = cluster.list_replica_counts();
    let is_done = |counts: &[usize]| {
        counts.iter().zip(&initial).all(|(count, initial)| *initial != 1 || *count > 1)
    };
    let duration = cluster.wait_until(seconds(30), is_done);
    (cluster, duration)
}

#[test]
fn refill_from_an_archive_delays_neither_last_replicas_nor_an_upload() {
    let ((_, expected), (mut cluster, actual)) =
        (measure_last_replicas(false), measure_last_replicas(true));
    println!("{actual:?} with an archive, {expected:?} without");
    assert!(actual <= expected + seconds(1), "{actual:?} with an archive, {expected:?} without");
    cluster.save_title(1, 1);
    assert!(cluster.list_replica_counts().iter().filter(|count| **count == 0).count() > 50);
}

#[test]
fn fills_a_new_tab_over_lossy_paths() {
    let link = AccessLink { rtt_s: 0.075, loss_ratio: 0.0015, ..create_link(30.0) };
    let (mut cluster, triples) = (Cluster::preload(3, 4, 3700, 16 << 20), list_triples(40));
    for tab in 0..40 {
        cluster.start_holder(link, 0, |pack| triples[pack * 1237 % triples.len()].contains(&tab));
    }
    cluster.start_holder(link, 20 * GIB, |_| false);
    cluster.world.run_for(seconds(20));
    cluster.close_tabs(&[cluster.tabs[0]]);
    cluster.world.run_for(seconds(60));
    let mbit_s = cluster.sum_received_bytes() * 8 / 60_000_000;
    println!("{mbit_s} Mbit/s");
    assert!(mbit_s >= 60, "filled at {mbit_s} Mbit/s");
    assert_eq!(cluster.count_failed_attempts(), 0);
}

/// Returns the bytes of the copies that finish in each 15 s of overload, after which the backlog must drain.
fn measure_overload(seed: u64) -> Vec<u64> {
    let (mut cluster, triples) = (Cluster::preload(3, 4, 250, 2 << 20), list_triples(30));
    for tab in 0..30 {
        cluster.start_holder(create_link(4.0), GIB / 16, |pack| {
            triples[pack * 1237 % triples.len()].contains(&tab)
        });
    }
    cluster.start_archive(create_link(15.0));
    cluster.world.run_for(seconds(20));
    // One departure per 2.5 s is six times the churn that takes 45% of the uplinks.
    let mut random = StdRng::seed_from_u64(seed);
    let (mut copied_bytes, mut interval_bytes) = (0, Vec::new());
    for _ in 0..4 {
        for _ in 0..6 {
            cluster.close_tabs(&[cluster.tabs[random.random_range(0..30)]]);
            cluster.tabs.extend(cluster.world.start_tabs(1, create_link(4.0), GIB / 6));
            cluster.world.run_for(seconds(5) / 2);
        }
        let total_bytes = cluster.sum_statistic(|repair| repair.copied_bytes);
        interval_bytes.push(total_bytes - std::mem::replace(&mut copied_bytes, total_bytes));
    }
    println!("{interval_bytes:?}");
    assert!(cluster.get_statistics(0).health.backlog_replica_count > 200);
    cluster.wait_until(seconds(240), |counts| counts.iter().all(|count| *count >= 3));
    interval_bytes
}

#[test]
fn keeps_its_throughput_while_departures_outpace_it_and_then_drains_the_backlog() {
    let (interval_bytes, mut peak_bytes) = (measure_overload(1), 0);
    for &bytes in &interval_bytes {
        peak_bytes = bytes.max(peak_bytes);
        assert!(5 * bytes >= 4 * peak_bytes, "{interval_bytes:?}");
    }
}

/// The sum shows a smaller decline than one run can, whose departures interrupt random copies.
#[test]
fn keeps_its_mean_throughput_over_six_runs_of_overload() {
    let runs = Vec::from_iter((1..=6).map(measure_overload));
    let mut peak_bytes = 0;
    for interval in 0..4 {
        let bytes: u64 = runs.iter().map(|interval_bytes| interval_bytes[interval]).sum();
        peak_bytes = bytes.max(peak_bytes);
        assert!(100 * bytes >= 85 * peak_bytes, "{runs:?}");
    }
}
