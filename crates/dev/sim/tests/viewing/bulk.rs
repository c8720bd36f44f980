//! Fetches without a deadline, as repair and downloads use them.

use std::time::Duration;

use blindcast_client_core::reader::{ReadMode, ReaderEvent};
use blindcast_protocol::{Message, session::Role};
use blindcast_sim::AccessLink;

use crate::{
    fixture::{Cluster, TARGET},
    peer::{Peer, Route},
};

#[test]
fn fetch_resumes_from_the_blocks_of_one_that_failed() {
    let mut cluster = Cluster::start();
    let peer = Peer::start(&mut cluster, Role::Client, Route::Holders);
    let located = peer.locate(&mut cluster, TARGET[0]);
    let chunk_bytes = located.chunks[0].leaf.length as usize;
    let mut received_bytes = 0;
    cluster.world.intercept_received(peer.node.host, move |_, message: &mut Message| {
        message.get_payload_length().is_none_or(|length| {
            received_bytes += length;
            received_bytes <= chunk_bytes * 3 / 4
        })
    });
    assert!(peer.fetch(&mut cluster, &located).is_err());

    cluster.world.intercept_received(peer.node.host, |_, _| true);
    let located = peer.locate(&mut cluster, TARGET[0]);
    let report = peer.fetch(&mut cluster, &located).unwrap();
    assert!(report.direct_bytes + report.relayed_bytes < chunk_bytes as u64 / 2, "{report:?}");
}

#[test]
fn only_a_lossy_path_gets_parallel_channels() {
    let path_counts = [0.0, 0.01].map(|loss_ratio| {
        let mut cluster = Cluster::start_with_overrides(3, &["catalog.video_mbit_s=16".to_owned()]);
        let link = AccessLink { loss_ratio, ..AccessLink::new(40.0, 150.0) };
        let peer = Peer::start_on_link(&mut cluster, Role::Client, Route::Holders, link);
        let mut located = peer.locate(&mut cluster, TARGET[0]);
        located.packs[0].holders.truncate(1);
        let started_at = cluster.world.get_time();
        let report = peer.fetch(&mut cluster, &located).unwrap();
        let duration = cluster.world.get_time() - started_at;
        // One channel carries about 1.3 Mbit/s on the lossy path.
        let mbit_s = f64::from(located.chunks[0].leaf.length) * 8e-6 / duration.as_secs_f64();
        assert!(mbit_s > 2.5, "{mbit_s} Mbit/s at a loss of {loss_ratio}: {report:?}");
        report.path_count
    });
    assert!(matches!(path_counts, [1, 2..=6]), "{path_counts:?}");
}

#[test]
fn download_waits_behind_its_own_reads_on_slow_holders() {
    let mut cluster = Cluster::start_with_overrides(3, &["catalog.video_mbit_s=4".to_owned()]);
    let limits = blindcast_holder_core::TabLimits {
        quota_bytes: 64 << 20,
        upload_bytes_per_s: Some(16_000),
        ..Default::default()
    };
    for &tab in &cluster.tabs {
        cluster.world.call_tab(tab, |tab, now| tab.set_limits(now, limits));
    }
    let reader = cluster.start_reader(AccessLink::new(40.0, 20.0), false);
    let (root, positions) = (cluster.title.link.get_root(), cluster.list_video_positions());
    for &position in &positions {
        cluster
            .world
            .call(reader, |reader, now| reader.read(now, root, &[position], ReadMode::Download));
    }
    cluster.world.run_for(Duration::from_secs(400));
    let events = cluster.world.take_events(reader).into_iter();
    let durations = Vec::from_iter(events.filter_map(|(_, event)| match event {
        ReaderEvent::ReadCompleted { report, .. } => Some(report.completed),
        ReaderEvent::ReadFailed { error, .. } => panic!("{error}"),
        _ => None,
    }));
    assert_eq!(durations.len(), positions.len(), "{durations:?}");
}
