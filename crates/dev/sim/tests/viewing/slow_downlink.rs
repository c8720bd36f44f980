//! Playback on the slowest downlink that the bit rate ladder supports.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use blindcast_client_core::playback::PlaybackPolicy;
use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{Message, transfer::TransferMessage};
use blindcast_sim::{AccessLink, Options, simulate};
use blindcast_testkit::{Scenario, content::AUDIO_TRACK};

use crate::fixture::Cluster;

const DOWNLINK_MBIT_S: f64 = 1.5;
const LOWEST_VIDEO_MBIT_S: f64 = 0.65;
const AUDIO_MBIT_S: f64 = 0.128;
const SEGMENT_DURATION: Duration = Duration::from_secs(2);

/// Plays the title. Returns the stall duration, and the received blocks per distinct block.
fn measure_playback(video_mbit_s: f64, link: AccessLink) -> (Duration, f64) {
    let overrides = [format!("catalog.video_mbit_s={video_mbit_s}")];
    let mut cluster = Cluster::start_with_overrides(3, &overrides);
    let reader = cluster.start_reader(link, false);
    let received_blocks = Arc::new(Mutex::new(Vec::new()));
    let blocks = received_blocks.clone();
    cluster.world.intercept_received(reader.host, move |_, message| {
        if let Message::Transfer(TransferMessage::Data { slice, .. }) = message {
            let bytes = slice.payload.as_bytes().unwrap();
            blocks.lock().unwrap().extend(bytes.chunks(BLOCK_LENGTH as usize).map(<[u8]>::to_vec));
        }
        true
    });
    let transfer_duration =
        SEGMENT_DURATION.mul_f64((video_mbit_s + AUDIO_MBIT_S) / DOWNLINK_MBIT_S);
    let started_at = cluster.world.get_time();
    let root = cluster.title.link.get_root();
    let (mut buffer_end, mut stall_duration) = (None::<Duration>, Duration::ZERO);
    for position in cluster.list_video_positions() {
        let positions = [position, (AUDIO_TRACK, position.1)];
        let lead =
            buffer_end.unwrap_or_default().saturating_sub(cluster.world.get_time() - started_at);
        let options = PlaybackPolicy::plan_read(lead, SEGMENT_DURATION, transfer_duration);
        cluster
            .world
            .call(reader, |reader, now| reader.read_with_options(now, root, &positions, options));
        cluster.finish_read(reader, &positions).unwrap();
        let now = cluster.world.get_time() - started_at;
        let needed_at = buffer_end.unwrap_or(now);
        stall_duration += now.saturating_sub(needed_at);
        buffer_end = Some(needed_at.max(now) + SEGMENT_DURATION);
    }
    let blocks = received_blocks.lock().unwrap();
    (stall_duration, blocks.len() as f64 / blocks.iter().collect::<BTreeSet<_>>().len() as f64)
}

#[test]
fn lowest_rendition_plays_without_stalls_and_with_few_duplicate_blocks() {
    for (rtt_ms, buffer_s) in [(40.0, 0.05), (40.0, 0.3), (100.0, 1.0)] {
        let link =
            AccessLink { is_browser: true, buffer_s, ..AccessLink::new(DOWNLINK_MBIT_S, rtt_ms) };
        let (stall_duration, received_ratio) = measure_playback(LOWEST_VIDEO_MBIT_S, link);
        assert_eq!(stall_duration, Duration::ZERO, "buffer_s {buffer_s}");
        assert!(received_ratio < 1.1, "buffer_s {buffer_s}: received_ratio {received_ratio}");
    }
}

/// Asserts P4 for `slow-links.toml` with all viewers on its slowest link.
fn assert_slowest_link_keeps_promises(overrides: &[&str]) {
    let common = [
        "duration_s=50",
        "loads.0.duration_s=40",
        "loads.0.seeks_per_s=1.2",
        "tabs.count=40",
        "catalog.title_count=2",
        "links.1.share=1.0",
        "links.2.share=0.0",
        "links.3.share=0.0",
    ];
    let overrides = Vec::from_iter(common.iter().chain(overrides).map(ToString::to_string));
    let text = include_str!("../../../../../scenarios/slow-links.toml");
    let report = simulate(&Scenario::parse(text, &overrides).unwrap(), Options::default()).unwrap();
    assert!(report.violations.is_empty(), "{overrides:?}: {report}");
}

#[test]
fn seeks_that_interrupt_playback_are_in_time_on_the_slowest_link() {
    assert_slowest_link_keeps_promises(&["loads.0.viewer_count=12"]);
}

#[test]
fn small_film_plays_on_a_still_slower_link_with_and_without_channels() {
    for relay_only in ["links.1.relay_only=false", "links.1.relay_only=true"] {
        assert_slowest_link_keeps_promises(&[
            relay_only,
            "loads.0.viewer_count=30",
            "links.1.downlink_mbit_s=0.7",
            "catalog.rendition_mbit_s=[0.2]",
            "catalog.audio_kbit_s=48",
        ]);
    }
}

/// slow-links-seek-late. About one seed in ten has a late seek.
#[test]
#[should_panic(expected = "P4")]
fn seeks_that_interrupt_playback_are_in_time_on_the_slowest_link_with_any_seed() {
    for seed in [13, 27, 24, 28].into_iter().chain(100..170) {
        assert_slowest_link_keeps_promises(&["loads.0.viewer_count=12", &format!("seed={seed}")]);
    }
}
