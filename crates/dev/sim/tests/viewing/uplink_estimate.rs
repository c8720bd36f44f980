//! A holder's wrong estimate of its uplink makes no seek late.

use std::{sync::mpsc, time::Duration};

use blindcast_client_core::reader::ReadMode;
use blindcast_protocol::{
    Message,
    storage::{GatewayMessage, StorageMessage},
};
use blindcast_sim::{AccessLink, Control, TabSpecification, WorldConfig};
use blindcast_testkit::plan::Behavior;

use crate::fixture::Cluster;

#[test]
fn seek_exceeds_a_low_measurement_of_its_only_holder() {
    for is_relay_only in [false, true] {
        let mut cluster = Cluster::start_with_overrides(3, &["catalog.video_mbit_s=3".into()]);
        let holder = cluster.holders[0];
        for &tab in &cluster.tabs {
            cluster.world.control(tab, Control::Stop { is_silent: false });
        }
        cluster.world.intercept_received(holder, |_, message| {
            if let Message::Storage(StorageMessage::FromGateway(GatewayMessage::UplinkMeasured {
                kbit_s,
            })) = message
            {
                *kbit_s = 300;
            }
            true
        });
        cluster.world.control(holder, Control::Start);
        cluster.world.run_for(Duration::from_secs(20));
        let statistics = cluster.world.call_tab(holder, |tab, _| tab.get_statistics()).unwrap();
        assert_eq!(statistics.uplink_kbit_s, Some(300));
        let viewer = cluster.start_reader(AccessLink::new(100.0, 20.0), is_relay_only);
        cluster.world.run_for(Duration::from_secs(5));
        cluster.start_seek(viewer);
        let latency = cluster.finish_seek(viewer).unwrap();
        assert!(latency < Duration::from_secs(2), "{latency:?}, relay only: {is_relay_only}");
    }
}

#[test]
fn archive_that_restarts_while_viewers_wait_measures_its_uplink() {
    let share = measure_restarted_archive(1, Duration::from_secs(1));
    assert!((0.75..1.05).contains(&share), "the archive measured {share} of its uplink");
}

/// The downtime decides how many blocks precede the first burst in the archive's sockets.
#[test]
fn blocks_that_precede_a_burst_do_not_distort_its_measurement() {
    for seed in 2..=20 {
        let share = measure_restarted_archive(seed, Duration::from_millis(1000 + 37 * (seed - 1)));
        assert!(
            (0.8..1.2).contains(&share),
            "seed {seed}: the archive measured {share} of its uplink"
        );
    }
}

/// Returns the share of its uplink that an archive measures when it restarts while viewers wait.
fn measure_restarted_archive(seed: u64, downtime: Duration) -> f64 {
    let mut cluster = Cluster::start_world(
        WorldConfig::new(seed, 3),
        &["catalog.video_mbit_s=1".into(), "catalog.video_size_cv=0".into()],
    );
    let uplink_mbit_s = 4.0;
    let archive = cluster.world.add_tab(TabSpecification {
        index: None,
        seed: [255; 32],
        access_link: AccessLink::new(uplink_mbit_s, 40.0),
        quota_bytes: u64::MAX,
        behavior: Behavior::Honest,
        packs: Vec::new(),
    });
    cluster.world.control(archive, Control::Start);
    cluster.world.run_for(Duration::from_secs(60));
    for &tab in &cluster.tabs {
        cluster.world.control(tab, Control::Stop { is_silent: false });
    }
    let viewers = [(); 6].map(|_| cluster.start_reader(AccessLink::new(100.0, 40.0), false));
    cluster.world.run_for(Duration::from_secs(5));
    cluster.world.control(archive, Control::Stop { is_silent: false });
    let (sender, results) = mpsc::channel();
    cluster.world.intercept_received(archive, move |_, message| {
        if let Message::Storage(StorageMessage::FromGateway(GatewayMessage::UplinkMeasured {
            kbit_s,
        })) = message
        {
            sender.send(*kbit_s).unwrap();
        }
        true
    });
    let root = cluster.title.link.get_root();
    for (viewer, position) in viewers.into_iter().zip(cluster.list_video_positions()) {
        cluster
            .world
            .call(viewer, |reader, now| reader.read(now, root, &[position], ReadMode::Seek));
    }
    cluster.world.run_for(downtime);
    cluster.world.control(archive, Control::Start);
    cluster.world.run_for(Duration::from_secs(20));
    f64::from(results.try_recv().unwrap()) / (1000.0 * uplink_mbit_s)
}
