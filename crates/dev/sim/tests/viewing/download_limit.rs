//! A volunteer's download limit also applies to the blocks that its tab caches for viewers.

use std::time::Duration;

use blindcast_client_core::reader::ReadMode;
use blindcast_format::BLOCK_LENGTH;
use blindcast_holder_core::TabLimits;
use blindcast_sim::AccessLink;
use blindcast_transfer::UNIT_BLOCK_COUNT;

use crate::fixture::Cluster;

const CACHE_COUNT: usize = 24;
const READER_COUNT: usize = 60;
const SEEK_INTERVAL: Duration = Duration::from_secs(2);

fn list_received_bytes(Cluster { world, tabs, .. }: &mut Cluster) -> Vec<u64> {
    tabs.iter()
        .map(|&tab| world.call_tab(tab, |tab, _| tab.get_usage().received_bytes).unwrap())
        .collect()
}

/// Makes every video segment hot. Returns the most bytes that a tab received, and the elapsed seconds.
fn measure_fills(download_bytes_per_s: Option<u64>) -> (u64, u64) {
    let mut cluster = Cluster::start_with_overrides(3, &["catalog.video_mbit_s=4".into()]);
    // These tabs have no disk quota, so all bytes that they receive are cache fills.
    cluster.tabs = cluster.world.start_tabs(CACHE_COUNT, AccessLink::new(40.0, 20.0), 0);
    cluster.world.run_for(Duration::from_secs(15));
    let limits = TabLimits { quota_bytes: 0, download_bytes_per_s, ..TabLimits::default() };
    for &tab in &cluster.tabs {
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    }
    let readers =
        [(); READER_COUNT].map(|()| cluster.start_reader(AccessLink::new(40.0, 20.0), false));
    cluster.world.run_for(SEEK_INTERVAL);
    let (start, initial_bytes) = (cluster.world.get_time(), list_received_bytes(&mut cluster));
    let root = cluster.title.link.get_root();
    for position in cluster.list_video_positions() {
        for reader in readers {
            cluster
                .world
                .call(reader, |reader, now| reader.read(now, root, &[position], ReadMode::Seek));
        }
        cluster.world.run_for(SEEK_INTERVAL);
    }
    let duration_s = (cluster.world.get_time() - start).as_secs();
    let totals = list_received_bytes(&mut cluster).into_iter().zip(initial_bytes);
    (totals.map(|(total, initial)| total - initial).max().unwrap(), duration_s)
}

#[test]
fn cache_fills_stay_within_the_download_limit() {
    let (unlimited_bytes, _) = measure_fills(None);
    for limit_bytes_per_s in [4_000, 12_500] {
        let (byte_count, duration_s) = measure_fills(Some(limit_bytes_per_s));
        // The token bucket is charged after a request, so the last unit may exceed the limit.
        let max_bytes = limit_bytes_per_s * duration_s + u64::from(UNIT_BLOCK_COUNT * BLOCK_LENGTH);
        assert!(unlimited_bytes > 2 * max_bytes, "the workload has only {unlimited_bytes} bytes");
        assert!((1..=max_bytes).contains(&byte_count), "{byte_count} bytes, limit {max_bytes}");
    }
}
