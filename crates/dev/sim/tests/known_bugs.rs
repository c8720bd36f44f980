//! Expected failures: each test asserts a promise that an open bug of the README's known issues breaks.

use blindcast_sim::{Options, simulate};
use blindcast_testkit::{Report, Scenario, evaluator::MAX_STALL_RATIO};

fn run_scenario(text: &str, overrides: &[String], options: Options) -> Report {
    let scenario = Scenario::parse(text, overrides).unwrap();
    simulate(&scenario, Options { thread_count: Some(1), ..options }).unwrap()
}

/// late-seeks-on-lossy-paths
#[test]
#[should_panic(expected = "seeks are late")]
fn seeks_on_long_lossy_paths_meet_their_deadline() {
    let overrides = [
        "duration_s=60",
        "tabs.count=40",
        "catalog.title_count=10",
        "catalog.title_duration_s=600",
        "loads.0.duration_s=60",
        "loads.0.viewer_count=100",
    ];
    let mut overrides = Vec::from(overrides.map(String::from));
    overrides.extend((0..4).map(|index| format!("links.{index}.rtt_ms=200")));
    let text = include_str!("../../../../scenarios/lossy.toml");
    let report = run_scenario(text, &overrides, Options::default());
    assert_eq!(report.seek.figures.over_2s_count, 0, "seeks are late: {report}");
}

/// late-seeks-in-splits. The first case has several late seeks, and none without the pauses. At 5.5 Mbit/s one seed
/// in twelve has one.
#[test]
#[should_panic(expected = "seeks are late")]
fn seeks_meet_their_deadline_under_repeated_router_pauses() {
    let cases = [5.5, 4.0].into_iter().flat_map(|rate| (1..=8).map(move |seed| (rate, 10, seed)));
    for (video_mbit_s, title_count, seed) in [(10.0, 6, 2), (8.0, 10, 3)].into_iter().chain(cases) {
        let overrides = [
            format!("seed={seed}"),
            format!("catalog.video_mbit_s={video_mbit_s:.1}"),
            format!("catalog.title_count={title_count}"),
        ];
        let report =
            run_scenario(include_str!("router-pauses.toml"), &overrides, Options::default());
        assert_eq!(report.seek.figures.over_2s_count, 0, "seeks are late: {report}");
    }
}

/// duplicates-delay-sole-holder. Most of these times of the archive's return have a late seek.
#[test]
#[should_panic(expected = "seeks are late")]
fn seeks_to_a_restarted_slow_archive_meet_their_deadline() {
    for downtime_s in [None].into_iter().chain((16..=23).map(Some)) {
        let overrides =
            Vec::from_iter(downtime_s.map(|time| format!("faults.1.duration_s={time}.2")));
        let options = Options { has_real_bytes: true, ..Options::default() };
        let report = run_scenario(include_str!("sweep-24003052.toml"), &overrides, options);
        assert_eq!(report.seek.figures.over_2s_count, 0, "seeks are late: {report}");
    }
}

/// premiere-saturates-router-uplink. About one seed in nine exceeds the limit.
#[test]
#[should_panic(expected = "playback stalls")]
fn premiere_on_a_busy_router_plays_without_stalls() {
    for seed in [47, 5, 8, 1].into_iter().chain(100..140) {
        let overrides = [format!("seed={seed}")];
        let report =
            run_scenario(include_str!("busy-router-premiere.toml"), &overrides, Options::default());
        assert!(report.playback.stall_ratio <= MAX_STALL_RATIO, "playback stalls: {report}");
    }
}

/// announced-playback-stalls-on-router-uplink. The run without the announcement is the control.
#[test]
#[should_panic(expected = "playback stalls with announced=true")]
fn different_parts_of_an_announced_title_play_without_stalls_behind_slow_routers() {
    for seed in 1..=8 {
        for is_announced in [false, true] {
            let mut overrides =
                vec![format!("seed={seed}"), format!("loads.0.announced={is_announced}")];
            overrides.extend(
                ["routers.count=3", "routers.uplink_mbit_s=10", "tabs.count=45"].map(String::from),
            );
            let text = include_str!("announced-playback.toml");
            let report = run_scenario(text, &overrides, Options::default());
            assert!(
                report.playback.stall_ratio <= MAX_STALL_RATIO,
                "playback stalls with announced={is_announced}: {report}"
            );
        }
    }
}
