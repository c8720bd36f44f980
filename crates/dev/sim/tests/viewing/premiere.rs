//! Premieres that exceed the routers' uplinks, in virtual time.

use blindcast_sim::{Options, simulate};
use blindcast_testkit::{Report, Scenario, evaluator::MAX_STALL_RATIO};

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
