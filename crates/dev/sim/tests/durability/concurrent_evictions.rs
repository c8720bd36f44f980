//! Evictions of one pack's second and third replicas that overlap, also during faults.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use blindcast_format::PackSerial;
use blindcast_protocol::{
    Message, Timestamp,
    storage::{GatewayMessage, StorageMessage, TabMessage},
};
use blindcast_sim::{Control, WorldConfig};
use blindcast_testkit::scenario::Direction;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::fixture::{Cluster, get_link, seconds};

/// Starts full tabs on which most packs have one replica, and the others three.
fn start_cluster(seed: u64, random: &mut StdRng) -> Cluster {
    let router_count = *[3, 3, 5].choose(random).unwrap();
    let config = WorldConfig::new(seed, router_count);
    let mut cluster = Cluster::preload_world(config, 1, 30, 512 << 10);
    let (tab_count, complete_ratio) = (random.random_range(3..6), random.random_range(0.05..0.4));
    let placements = Vec::from_iter(cluster.preloaded_packs.iter().map(|_| {
        (random.random_range(0..tab_count), if random.random_bool(complete_ratio) { 3 } else { 1 })
    }));
    for tab in 0..tab_count {
        cluster.start_holder(get_link(), 0, |pack| {
            let (offset, replica_count) = placements[pack];
            (tab + offset) % tab_count < replica_count
        });
    }
    cluster
}

/// The durations lie on both sides of the 5 s for which nonces and witnesses are valid.
fn schedule_faults(cluster: &mut Cluster, random: &mut StdRng) {
    let hosts = [&cluster.routers[..], &cluster.tabs].concat();
    for _ in 0..random.random_range(0..14) {
        let time =
            cluster.world.get_time() + Duration::from_millis(random.random_range(3000..30_000));
        let duration_ms = *[100, 900, 2500, 4900, 5100, 7000].choose(random).unwrap();
        let (start, end) = match random.random_range(0..4) {
            0 => (Control::Stop { is_silent: random.random() }, Control::Start),
            1 => (Control::Partition(Direction::Both), Control::Heal),
            _ => (Control::Pause, Control::Resume),
        };
        let host = *hosts.choose(random).unwrap();
        cluster.world.schedule_control(time, host, start);
        cluster.world.schedule_control(time + Duration::from_millis(duration_ms), host, end);
    }
}

/// Returns when each pack's holder was last asked to rehash it.
fn record_rehashes(cluster: &mut Cluster) -> Arc<Mutex<BTreeMap<PackSerial, Timestamp>>> {
    let times = Arc::new(Mutex::new(BTreeMap::new()));
    for &tab in &cluster.tabs {
        let times = times.clone();
        cluster.world.intercept_received(tab, move |now, message| {
            if let Message::Storage(StorageMessage::FromGateway(GatewayMessage::SignReceipt {
                pack,
                ..
            })) = message
            {
                times.lock().unwrap().insert(pack.serial, now);
            }
            true
        });
    }
    times
}

/// Returns the number of evictions. A second replica may give way only within a nonce's lifetime
/// after the first was rehashed, and only to a pack that has been decoded.
fn check_evictions(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = start_cluster(seed, &mut random);
    schedule_faults(&mut cluster, &mut random);
    let rehash_times = record_rehashes(&mut cluster);
    let (mut previous_holders, mut eviction_count) = (cluster.list_holders(), 0);
    let decoding_time = record_decodings(&mut cluster);
    for _ in 0..800 {
        cluster.world.run_for(seconds(1) / 20);
        let (now, holders) = (cluster.world.get_time(), cluster.list_holders());
        for (serial, previous) in &previous_holders {
            let count = holders.get(serial).map_or(0, Vec::len);
            let is_for_decoded_pack =
                rehash_times.lock().unwrap().get(serial).is_some_and(|time| {
                    now - *time <= seconds(5) + seconds(1) / 20
                        && decoding_time.lock().unwrap().is_some_and(|start| start <= *time)
                });
            assert!(
                count >= previous.len().min(2 - usize::from(is_for_decoded_pack)),
                "seed={seed}: {serial:?} has {count} replicas"
            );
            eviction_count += usize::from(count < previous.len());
        }
        previous_holders = holders;
    }
    eviction_count
}

/// Returns when a tab first reported a decoded part.
fn record_decodings(cluster: &mut Cluster) -> Arc<Mutex<Option<Timestamp>>> {
    let time = Arc::new(Mutex::new(None));
    for &tab in &cluster.tabs {
        let time = time.clone();
        cluster.world.intercept_sent(tab, move |now, message| {
            if let Message::Storage(StorageMessage::FromTab(TabMessage::Decoding { .. })) = message
            {
                time.lock().unwrap().get_or_insert(now);
            }
            true
        });
    }
    time
}

#[test]
fn concurrent_evictions_keep_two_replicas_of_an_unarchived_pack() {
    let eviction_count: usize = (0..32).map(check_evictions).sum();
    assert!(eviction_count > 100, "eviction_count={eviction_count}");
}
