//! Premieres that exceed the routers' uplinks, in virtual time.

use std::{sync::mpsc, time::Duration};

use blindcast_client_core::reader::Reader;
use blindcast_protocol::{
    Message, Priority,
    locate::{LANE_COUNT, LocateMessage},
    transfer::{ReadOrigin, TransferMessage},
};
use blindcast_sim::{AccessLink, NodeHandle, Options, WorldConfig, simulate};
use blindcast_testkit::{Report, Scenario, evaluator::MAX_STALL_RATIO};

use crate::fixture::Cluster;

const SWARM: &str = include_str!("../../../../../scenarios/swarm.toml");

fn run_premiere(overrides: &[&str]) -> Report {
    let common = ["duration_s=16", "loads.0.play_s=6", "catalog.title_duration_s=60"];
    let overrides: Vec<_> = common.iter().chain(overrides).map(ToString::to_string).collect();
    simulate(&Scenario::parse(SWARM, &overrides).unwrap(), Options::default()).unwrap()
}

fn assert_no_collapse(report: &Report) {
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.playback.stall_ratio < 0.05, "{report}");
    assert!(report.router.viewer_bytes_ratio < 0.2, "{report}");
}

#[test]
fn burst_of_seventeen_times_the_routers_uplinks_spreads_through_tabs() {
    assert_no_collapse(&run_premiere(&["loads.0.window_s=2"]));
}

#[test]
fn seeks_without_a_channel_do_not_wait_for_pushes_to_other_viewers() {
    let scenario = Scenario::parse(include_str!("../busy-router-premiere.toml"), &[]).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    assert_eq!(report.seek.figures.over_2s_count, 0, "{report}");
}

/// Without spare and complete caches the p99 is about 980 ms. Behind the crowd's pushes, cold titles play after 185 ms.
#[test]
fn crowd_waits_for_no_single_lane_and_leaves_the_uplink_to_cold_seeks() {
    let scenario = Scenario::parse(include_str!("../crowd.toml"), &[]).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    let [cold, crowd] = [0, 1].map(|load| &report.loads[load].seek.as_ref().unwrap().figures);
    assert!(crowd.p99_ms < 920.0, "{report}");
    assert!(cold.playable_p50_ms < 160.0, "{report}");
}

/// The router has no crowd, and would need 2 s to send the whole scene to each lane.
#[test]
fn caches_copy_a_repeated_scene_from_each_other() {
    let config =
        WorldConfig { router_link: AccessLink::for_router(30.0, 0.0), ..WorldConfig::new(1, 1) };
    let overrides = ["catalog.video_mbit_s=2.4", "catalog.video_size_cv=0"].map(String::from);
    let link = AccessLink::new(100.0, 20.0);
    let mut cluster = Cluster::start_with_tab_links(config, &overrides, 20, link);
    let (fill_sender, fill_block_counts) = mpsc::channel();
    for &tab in &cluster.tabs {
        let sender = fill_sender.clone();
        cluster.world.intercept_sent(tab, move |_, message| {
            if let Message::Transfer(TransferMessage::Read(read)) = message {
                sender.send(read.get_block_count()).ok();
            }
            true
        });
    }
    let (router_sender, router_block_counts) = mpsc::channel();
    cluster.world.intercept_received(cluster.world.list_routers()[0], move |_, message| {
        if let Message::Transfer(TransferMessage::Read(read)) = message
            && read.priority > Priority::Seek
        {
            router_sender.send(read.get_block_count()).ok();
        }
        true
    });
    let (lane_sender, complete_counts) = mpsc::channel();
    for _ in 0..24 {
        let (reader, sender) = (cluster.start_reader(link, false), lane_sender.clone());
        cluster.world.intercept_received(reader.host, move |_, message| {
            if let Message::Locate(LocateMessage::Located(located)) = message {
                sender.send(located.complete_lanes.iter().filter(|flag| **flag).count()).ok();
            }
            true
        });
        cluster.start_seek(reader);
        cluster.world.run_for(Duration::from_millis(125));
    }
    let complete_counts = Vec::from_iter(complete_counts.try_iter());
    assert!(complete_counts.ends_with(&[LANE_COUNT]), "{complete_counts:?}");
    // The scene has 39 blocks.
    let [fill_count, router_count] =
        [fill_block_counts, router_block_counts].map(|counts| counts.try_iter().sum::<u32>());
    assert!(
        fill_count >= 39 * LANE_COUNT as u32 && router_count == 0,
        "{fill_count}, {router_count}"
    );
}

/// Returns 110 readers whose lanes are connected. A lane has three caches, and the target has four units.
fn start_waiting_audience() -> (Cluster, Vec<NodeHandle<Reader>>) {
    let config =
        WorldConfig { router_link: AccessLink::for_router(100.0, 0.0), ..WorldConfig::new(1, 1) };
    let overrides =
        ["catalog.video_mbit_s=0.35", "catalog.audio_kbit_s=16", "catalog.video_size_cv=0"];
    let link = AccessLink::new(10.0, 20.0);
    let mut cluster = Cluster::start_with_tab_links(config, &overrides.map(String::from), 45, link);
    let readers =
        Vec::from_iter((0..110).map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false)));
    cluster.world.run_for(Duration::from_secs(12));
    (cluster, readers)
}

#[test]
fn idle_router_sends_the_first_scene_to_every_cache_of_a_waiting_audience() {
    let (mut cluster, readers) = start_waiting_audience();
    let (sender, fill_units) = mpsc::channel();
    cluster.world.intercept_received(cluster.world.list_routers()[0], move |_, message| {
        if let Message::Transfer(TransferMessage::Read(read)) = message
            && read.priority == Priority::Fill
        {
            sender.send(read.slices[0]).ok();
        }
        true
    });
    readers[..2].iter().for_each(|reader| cluster.start_seek(*reader));
    cluster.world.run_for(Duration::from_millis(200));
    let fill_units = Vec::from_iter(fill_units.try_iter());
    let cache_count = fill_units.iter().filter(|unit| **unit == fill_units[0]).count();
    assert_eq!(cache_count, 3, "{fill_units:?}");
}

#[test]
fn short_seek_reads_single_blocks_from_lanes_that_have_copied_its_scene() {
    let (mut cluster, readers) = start_waiting_audience();
    let (sender, block_counts) = mpsc::channel();
    cluster.world.intercept_sent(readers[30].host, move |_, message| {
        if let Message::Transfer(TransferMessage::Read(read)) = message {
            sender.send(read.get_block_count()).ok();
        }
        true
    });
    for &reader in &readers[..=30] {
        cluster.start_seek(reader);
        cluster.world.run_for(Duration::from_millis(100));
    }
    cluster.finish_seek(readers[30]).unwrap();
    let block_counts = Vec::from_iter(block_counts.try_iter());
    assert!(
        block_counts.len() >= 6 && block_counts.iter().all(|count| *count == 1),
        "{block_counts:?}"
    );
}

/// If the router pushes every seek in the small rendition, the median is about 830 ms.
#[test]
fn router_declines_small_pushes_that_exceed_its_uplink() {
    let overrides = [
        "routers.uplink_mbit_s=100",
        "catalog.rendition_mbit_s=[0.55]",
        "loads.1.cold_start=false",
        "loads.1.open_before_s=2.1",
        "loads.1.start_s=3",
        "loads.1.window_s=0.3",
    ];
    let scenario =
        Scenario::parse(include_str!("../crowd.toml"), &overrides.map(String::from)).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    let crowd = &report.loads[1].seek.as_ref().unwrap().figures;
    assert!(crowd.over_2s_count == 0 && crowd.p50_ms < 640.0, "{report}");
}

/// If a start in a small rendition asks for no lanes, 532 of the 600 seeks are late.
#[test]
fn crowd_of_new_viewers_starts_in_time_with_and_without_a_small_rendition() {
    for renditions in ["[]", "[0.55]"] {
        let overrides =
            ["routers.uplink_mbit_s=100".into(), format!("catalog.rendition_mbit_s={renditions}")];
        let scenario = Scenario::parse(include_str!("../crowd.toml"), &overrides).unwrap();
        let report = simulate(&scenario, Options::default()).unwrap();
        assert_eq!(report.loads[1].seek.as_ref().unwrap().figures.over_2s_count, 0, "{report}");
    }
}

/// If all playback takes turns, the other titles stall for 63%.
#[test]
fn premiere_without_udp_that_overloads_the_router_spares_other_titles() {
    let overrides = [
        "duration_s=20",
        "routers.uplink_mbit_s=100",
        "tabs.count=40",
        "links.0.share=0.1",
        "links.1.share=0.1",
        "links.2.share=0.8",
        "loads.0={kind='seek',start_s=8,duration_s=4,viewer_count=4,seeks_per_s=1,zipf_exponent=9.0,play_s=8}",
        "loads.1.viewer_count=50",
        "loads.1.play_s=15",
    ];
    let scenario =
        Scenario::parse(include_str!("../crowd.toml"), &overrides.map(String::from)).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.loads[1].stall_ratio > 0.5, "the premiere is no overload: {report}");
    assert!(report.loads[0].stall_ratio < 0.1, "{report}");
}

/// Runs a premiere with `overrides` whose viewers without UDP need more than the routers' uplinks.
fn run_relayed_premiere([connected_count, new_count]: [u32; 2], overrides: &[&str]) -> Report {
    let premiere = "kind='premiere',start_s=1,window_s=6,play_s=16,buffer_s=30,position_ratio=0.4";
    let loads = format!(
        "loads=[{{{premiere},viewer_count={connected_count}}},{{{premiere},viewer_count={new_count},cold_start=true}}]"
    );
    let common = ["duration_s=25", "catalog.title_count=1", "catalog.title_duration_s=200", &loads];
    let overrides = Vec::from_iter(common.iter().chain(overrides).map(ToString::to_string));
    let text = include_str!("../../../../../scenarios/population-internet.toml");
    let options = Options { thread_count: Some(1), ..Options::default() };
    simulate(&Scenario::parse(text, &overrides).unwrap(), options).unwrap()
}

fn assert_direct_viewers_play(viewer_counts: [u32; 2], overrides: &[&str]) {
    let report = run_relayed_premiere(viewer_counts, overrides);
    let stall_ratio = report.loads[0].seek.as_ref().unwrap().by_link[0].stall_ratio;
    assert!(stall_ratio <= MAX_STALL_RATIO, "viewers with data channels stall: {report}");
}

/// If single viewers' reads displace the fills, the others stall for 90%.
#[test]
fn overloaded_uplink_spares_viewers_with_data_channels() {
    assert_direct_viewers_play(
        [100, 50],
        &["routers.count=1", "routers.uplink_mbit_s=5", "tabs.count=200"],
    );
}

/// If starved playback relays from the holders and locates again, the replies displace even the fills.
#[test]
fn starved_playback_does_not_sustain_an_overload() {
    let overrides = ["seed=22", "routers.count=1", "routers.uplink_mbit_s=10", "tabs.count=500"];
    assert_direct_viewers_play([200, 200], &overrides);
}

/// The pack is hot if `reader_count` is above 1. The last reader's requests are dropped.
fn assert_new_channels_send_a_block(router_count: usize, reader_count: usize) {
    let config = WorldConfig {
        router_link: AccessLink::for_router(10.0, 0.0),
        ..WorldConfig::new(1, router_count)
    };
    let mut cluster = Cluster::start_with_tab_links(config, &[], 20, AccessLink::new(40.0, 20.0));
    let readers = Vec::from_iter(
        (0..reader_count).map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false)),
    );
    let host = readers[reader_count - 1].host;
    cluster.world.run_for(Duration::from_millis(400));
    let (mut pushes, (sender, deliveries)) = (Vec::new(), mpsc::channel());
    let is_read =
        |message: &Message| matches!(message, Message::Transfer(TransferMessage::Read(_)));
    cluster.world.intercept_sent(host, move |_, message| !is_read(message));
    cluster.world.intercept_received(host, move |_, message| {
        match message {
            Message::Locate(LocateMessage::Located(located)) => {
                pushes.extend(located.channel_pushes.clone())
            }
            Message::Transfer(TransferMessage::Data { request, slice }) => {
                pushes.retain(|push| (push.request, push.blocks) != (*request, slice.blocks));
                sender.send(pushes.len()).ok();
            }
            _ => {}
        }
        true
    });
    readers.into_iter().for_each(|reader| cluster.start_seek(reader));
    cluster.world.run_for(Duration::from_secs(3));
    let missing_counts = Vec::from_iter(deliveries.try_iter());
    assert!(missing_counts[0] > 0 && missing_counts.ends_with(&[0]), "{missing_counts:?}");
}

/// If control messages overfill the uplinks, the routers lose each other's heartbeats, and announce those changes
/// to every session until the viewers have left. Playback then stalls for over 200%.
#[test]
fn control_messages_after_a_failover_do_not_sustain_an_overload() {
    let overrides = [
        "seed=33",
        "routers.count=3",
        "routers.uplink_mbit_s=7",
        "tabs.count=700",
        "faults=[{at_s=3,kind='pause_router',target='leader',duration_s=6}]",
    ];
    let report = run_relayed_premiere([400, 200], &overrides);
    let figures = &report.loads[0].seek.as_ref().unwrap().by_link[0];
    assert!(figures.figures.over_2s_count == 0 && figures.stall_ratio < 0.15, "{report}");
    assert!(report.server.viewer_bytes_ratio < 0.3, "{report}");
}

#[test]
fn new_caches_send_a_block_without_a_request() {
    assert_new_channels_send_a_block(1, 3);
}

#[test]
fn holders_of_every_router_send_a_block_without_a_request() {
    assert_new_channels_send_a_block(4, 1);
}

#[test]
fn starved_seek_to_a_hot_pack_does_not_locate_again() {
    let config =
        WorldConfig { router_link: AccessLink::for_router(10.0, 0.0), ..WorldConfig::new(1, 1) };
    let mut cluster = Cluster::start_with_tab_links(config, &[], 20, AccessLink::new(40.0, 20.0));
    let readers = [(); 3].map(|()| cluster.start_reader(AccessLink::new(100.0, 20.0), false));
    cluster.world.run_for(Duration::from_millis(400));
    readers.into_iter().for_each(|reader| cluster.start_seek(reader));
    cluster.world.run_for(Duration::from_millis(100));
    let (sender, messages) = mpsc::channel();
    cluster.world.intercept_sent(readers[2].host, move |_, message| {
        sender.send(message.clone()).ok();
        true
    });
    cluster.world.intercept_received(readers[2].host, |_, message| {
        !matches!(message, Message::Transfer(TransferMessage::Data { .. }))
    });
    cluster.world.run_for(Duration::from_secs(3));
    let mut origins = Vec::new();
    for message in messages.try_iter() {
        assert!(!matches!(message, Message::Locate(LocateMessage::Locate(_))), "{message:?}");
        if let Message::Transfer(TransferMessage::Read(read)) = message {
            origins.push(read.origin);
        }
    }
    assert!(origins.contains(&ReadOrigin::Store), "the reader did not starve: {origins:?}");
}

/// If peers wait for the first frame, the p99 is over 2 s.
#[test]
fn crowd_that_starts_relayed_uses_peers_as_soon_as_the_router_is_busy() {
    let scenario = Scenario::parse(include_str!("../crowd.toml"), &[]).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.loads[1].seek.as_ref().unwrap().figures.p99_ms < 1300.0, "{report}");
}

#[test]
fn running_seeks_move_to_lanes_when_peers_are_allowed() {
    let measure_max_latency = |are_peers_allowed: bool| {
        let router_link = AccessLink::for_router(10.0, 0.0);
        let config = WorldConfig { router_link, ..WorldConfig::new(1, 2) };
        let overrides = ["catalog.video_mbit_s=1.8", "catalog.video_size_cv=0"].map(String::from);
        let mut cluster = Cluster::start_world(config, &overrides);
        let link = AccessLink::new(100.0, 20.0);
        let readers = Vec::from_iter((0..24).map(|_| cluster.start_reader(link, true)));
        cluster.world.run_for(Duration::from_secs(1));
        for &reader in &readers {
            cluster.start_seek(reader);
            cluster.world.run_for(Duration::from_millis(10));
        }
        for &reader in readers.iter().filter(|_| are_peers_allowed) {
            cluster.world.call(reader, |reader, now| reader.allow_peers(now, false));
        }
        readers.into_iter().map(|reader| cluster.finish_seek(reader).unwrap()).max().unwrap()
    };
    let [relayed, direct] = [false, true].map(measure_max_latency);
    println!("{direct:?} with peers, and {relayed:?} without");
    assert!(direct < relayed.mul_f64(0.7), "{direct:?} with peers, and {relayed:?} without");
}

#[test]
fn full_caches_take_further_viewers_when_no_tab_is_idle() {
    assert_no_collapse(&run_premiere(&[
        "routers.count=1",
        "tabs.count=24",
        "loads.0.viewer_count=130",
        "loads.0.window_s=4",
        "loads.0.sharing_ratio=0",
    ]));
}

#[test]
fn waiting_audience_seeks_without_a_handshake_and_without_an_announcement() {
    let report = run_premiere(&["loads.0.viewer_count=60", "loads.0.window_s=3", "tabs.count=100"]);
    assert_no_collapse(&report);
    let phases_ms = &report.seek.phases_ms;
    assert!(phases_ms["connected"].p50 <= phases_ms["located"].p50 + 5.0, "{report}");
}

#[test]
fn announced_premiere_fills_every_cache_through_the_tree() {
    assert_no_collapse(&run_premiere(&[
        "duration_s=80",
        "loads.0.announced=true",
        "loads.0.start_s=62",
    ]));
}

#[test]
fn different_parts_of_an_announced_title_play_without_stalls() {
    for tab_mbit_s in [50, 20] {
        for seed in 1..=8 {
            let overrides = [format!("seed={seed}"), format!("links.0.uplink_mbit_s={tab_mbit_s}")];
            let text = include_str!("../announced-playback.toml");
            let report =
                simulate(&Scenario::parse(text, &overrides).unwrap(), Options::default()).unwrap();
            assert!(report.playback.stall_ratio <= MAX_STALL_RATIO, "{overrides:?}: {report}");
        }
    }
}
