//! Parsing and planning.

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_testkit::{
    Plan, Scenario, ScenarioArguments,
    network::{AccessLink, LinkQueue, compute_failed_pair_ratio},
    plan::Action,
    scenario::{Distribution, LinkClass, Load},
};
use blindcast_transport::{ConnectionKind, shaping::Direction};

const SMOKE: &str = include_str!("../../../../scenarios/smoke.toml");
const FAULTS: &str = include_str!("../../../../scenarios/faults.toml");
const INTERNET: &str = include_str!("../../../../scenarios/internet.toml");

fn parse_scenario(text: &str, overrides: &[&str]) -> Result<Scenario, String> {
    let overrides: Vec<_> = overrides.iter().map(ToString::to_string).collect();
    Scenario::parse(text, &overrides).map_err(|error| error.to_string())
}

/// Returns the number of running tabs after the actions up to `time`.
fn count_online_tabs(plan: &Plan, time: Duration) -> i64 {
    let changes =
        plan.actions.iter().filter(|(at, _)| *at <= time).map(|(_, action)| match action {
            Action::StartTab { .. } => 1,
            Action::StopTab { .. } => -1,
            _ => 0,
        });
    plan.initial_tab_count as i64 + changes.sum::<i64>()
}

#[test]
fn every_scenario_file_is_valid_and_survives_a_round_trip() {
    let entries: Vec<_> =
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios"))
            .unwrap()
            .collect();
    assert!(entries.len() >= 6);
    for entry in entries {
        let scenario =
            parse_scenario(&std::fs::read_to_string(entry.unwrap().path()).unwrap(), &[]).unwrap();
        assert_eq!(parse_scenario(&toml::to_string(&scenario).unwrap(), &[]), Ok(scenario));
    }
}

#[test]
fn errors_name_the_key() {
    for (assignment, expected) in [
        ("colour=1", "colour"),
        ("tabs.quota_gib=1", "quota_gib"),
        ("tabs.lifetime.shape=2", "shape"),
        ("loads.1.viewer_count=5", "viewer_count"),
        ("faults.0.ratio=0.5", "ratio"),
        ("faults.0.kind=melt_router", "melt_router"),
        ("tabs.count=many", "tabs.count"),
        ("tabs.count=0", "tabs.count"),
        ("tabs.count=-1", "tabs.count"),
        ("duration_s=nan", "duration_s"),
        ("links.1.share=0.9", "links"),
        ("links.2.loss_ratio=2", "links[2].loss_ratio"),
        ("links.9.share=1", "below 4"),
        ("faults.0.count=7", "faults[0].count"),
        ("loads.0.seeks_per_s=1e6", "seeks_per_s"),
        ("network.nat={open=0.5}", "network.nat"),
        ("network.peer_rtt_ratio={min=1,max=0.5}", "peer_rtt_ratio.max"),
        ("regions=[{share=1,router_count=1,rtt_ms=[0]}]", "routers.count"),
        ("regions=[{share=1,router_count=1,rtt_ms=[]}]", "regions[0].rtt_ms"),
        ("tabs.arrival_curve=[[5,1],[4,1]]", "arrival_curve[1][0]"),
        ("storage.archive_count=2", "archive_mbit_s"),
        ("faults=[{kind='kill_archive',at_s=1}]", "archive_mbit_s"),
        ("catalog.rendition_mbit_s=[0.1,500]", "catalog.rendition_mbit_s[1]"),
        ("catalog.rendition_mbit_s=[0.1,0.1]", "catalog.rendition_mbit_s[1]"),
        ("links.0.queue_ms=0", "links[0].queue_ms"),
        ("faults=[{kind='destroy_archive',at_s=1}]", "archive_mbit_s"),
        ("faults=[{kind='destroy_archive',at_s=1,duration_s=1}]", "duration_s"),
        ("faults=[{kind='kill_router',at_s=1,target='region'}]", "faults[0].region_index"),
        ("faults=[{kind='kill_router',at_s=1,region_index=0}]", "faults[0].region_index"),
        ("faults=[{kind='kill_router',at_s=1,target='region',region_index=1}]", "from 0 to 0"),
        ("faults=[{kind='slow_router',at_s=1}]", "faults[0].duty_cycle"),
        ("faults=[{kind='slow_router',at_s=1,duty_cycle={run_ms=0,stop_ms=1}}]", "cycle.run_ms"),
        ("seed", "KEY=VALUE"),
    ] {
        let error = parse_scenario(FAULTS, &[assignment]).unwrap_err();
        assert!(error.contains(expected), "{assignment}: {error}");
    }
}

#[test]
fn report_path_is_checked_before_the_run() {
    let is_accepted = |report: &str| {
        let (file, report) = ("../../../scenarios/smoke.toml".into(), Some(report.into()));
        ScenarioArguments { file, report, seed: None, overrides: Vec::new() }
            .load_scenario()
            .is_ok()
    };
    let paths = ["report.json", "src/report.json", "absent/report.json", "src"];
    assert_eq!(paths.map(is_accepted), [true, true, false, false]);
}

#[test]
fn overrides_replace_values_arrays_and_absent_tables() {
    let overrides = [
        "loads.0.seeks_per_s=7",
        "faults=[]",
        "storage.parity=false",
        "name=a b",
        "tabs.lifetime={distribution='weibull',mean_s=9,shape=0.5}",
    ];
    let scenario = parse_scenario(FAULTS, &overrides).unwrap();
    assert!(matches!(&scenario.loads[0], Load::Seek(load) if load.seeks_per_s == 7.0));
    assert!(scenario.faults.is_empty() && !scenario.storage.parity);
    assert_eq!(scenario.name, "a b");
    assert_eq!(scenario.tabs.lifetime, Distribution::Weibull { mean_s: 9.0, shape: 0.5 });
}

#[test]
fn plan_depends_only_on_the_scenario_and_its_seed() {
    let create_plan = |overrides| Plan::new(&parse_scenario(FAULTS, overrides).unwrap());
    assert_eq!(create_plan(&[]), create_plan(&[]));
    assert_ne!(create_plan(&[]).viewers, create_plan(&["seed=5"]).viewers);
    assert_eq!(create_plan(&[]).viewers, create_plan(&["tabs.count=10"]).viewers);
}

#[test]
fn population_is_stationary_with_heavy_tailed_lifetimes_and_returns() {
    let overrides = [
        "tabs.count=20000",
        "duration_s=1000",
        "tabs.lifetime={distribution='weibull',mean_s=500,shape=0.6}",
        "tabs.return_ratio=0.5",
        "tabs.return_delay={distribution='exponential',mean_s=50}",
    ];
    let plan = Plan::new(&parse_scenario(SMOKE, &overrides).unwrap());
    for time_s in [50, 200, 1000] {
        let actual = count_online_tabs(&plan, Duration::from_secs(time_s));
        assert!((actual - 20_000).abs() < 600, "{actual} tabs at {time_s} s");
    }
    let departures =
        plan.actions.iter().filter(|(_, action)| matches!(action, Action::StopTab { .. }));
    assert!(departures.count().abs_diff(40_000) < 1200);
}

#[test]
fn closed_tabs_stay_away_for_the_duration_of_the_fault() {
    let fault = "faults=[{kind='close_tabs',at_s=5,ratio=0.25,window_s=2,duration_s=8}]";
    let plan = Plan::new(
        &parse_scenario(SMOKE, &["tabs.count=1000", "tabs.lifetime.mean_s=1e12", fault]).unwrap(),
    );
    let actual = [4, 8, 16].map(|time_s| count_online_tabs(&plan, Duration::from_secs(time_s)));
    assert_eq!(actual, [1000, 750, 1000]);
}

#[test]
fn copies_of_a_title_differ_in_the_stated_share_of_segments() {
    let overrides = ["loads.1.title_duration_s=4000", "loads.1.changed_segment_ratio=0.1"];
    let plan = Plan::new(&parse_scenario(SMOKE, &overrides).unwrap());
    let [original, copy] = [0, 1].map(|device| plan.devices[device].content.generate_tracks());
    let changed =
        original[0].segments.iter().zip(&copy[0].segments).filter(|(left, right)| left != right);
    assert!(changed.count().abs_diff(200) < 50);
    assert_eq!(original[1..], copy[1..]);
}

#[test]
fn population_follows_the_arrival_curve_with_returns_included() {
    let overrides = [
        "tabs.count=10000",
        "duration_s=2000",
        "tabs.lifetime.mean_s=100",
        "tabs.return_ratio=0.8",
        "tabs.return_delay={distribution='exponential',mean_s=300}",
        "tabs.arrival_curve=[[0,2],[500,2],[600,0.2],[1300,0.2],[1400,1]]",
    ];
    let plan = Plan::new(&parse_scenario(SMOKE, &overrides).unwrap());
    for (time_s, expected) in
        [(0, 20_000), (500, 20_000), (600, 13_378), (1300, 2000), (2000, 10_000)]
    {
        let actual = count_online_tabs(&plan, Duration::from_secs(time_s));
        assert!((actual - expected).abs() < 500, "{actual} tabs at {time_s} s");
    }
}

#[test]
fn cold_start_gives_each_seek_its_own_viewer() {
    let create_plan = |overrides| Plan::new(&parse_scenario(INTERNET, overrides).unwrap());
    let plan = create_plan(&["loads.0.cold_start=true", "loads.1.open_before_s=120"]);
    let expected_count: usize =
        create_plan(&[]).viewers.iter().map(|viewer| viewer.seeks.len()).sum();
    assert_eq!(plan.viewers.len(), expected_count);
    for viewer in &plan.viewers {
        let expected_s = if viewer.load == 1 { 2.0..=120.0 } else { 0.0..=0.0 };
        assert!(expected_s.contains(&viewer.open_duration.unwrap().as_secs_f64()));
    }
    assert!((80..90).contains(&plan.get_viewer_lead().as_secs()));
}

#[test]
fn a_quarter_of_the_pairs_cannot_connect_on_the_internet() {
    let actual = compute_failed_pair_ratio(&parse_scenario(INTERNET, &[]).unwrap());
    assert!((actual - 0.251).abs() < 0.001, "{actual}");
}

#[test]
fn queue_ms_sets_the_queue_of_both_directions() {
    let scenario = parse_scenario(INTERNET, &["links.1.queue_ms=200"]).unwrap();
    for direction in [Direction::Uplink, Direction::Downlink] {
        let [default_length, long_length] = [None, scenario.links[1].queue_ms].map(|queue_ms| {
            let link = AccessLink::from(&LinkClass { queue_ms, ..scenario.links[1] });
            LinkQueue::new(&link, direction)
                .get_free_length(Timestamp::default(), ConnectionKind::WebSocket)
        });
        assert!(long_length.abs_diff(4 * default_length) <= 4, "{long_length}, {default_length}");
    }
}

#[test]
fn region_fault_selects_every_healthy_router_of_its_region() {
    let overrides = [
        "routers.count=5",
        "regions=[{share=0.5,router_count=2,rtt_ms=[0,9]},{share=0.5,router_count=3,rtt_ms=[9,0]}]",
        "faults=[{kind='pause_router',at_s=1,target='region',region_index=1}]",
    ];
    let plan = Plan::new(&parse_scenario(SMOKE, &overrides).unwrap());
    for (failed_router, expected) in [(0, &[2, 3, 4][..]), (3, &[2, 4])] {
        let mut actual =
            plan.router_faults[0].select_routers(Some(1), |router| router != failed_router);
        actual.sort_unstable();
        assert_eq!(actual, expected);
    }
}

#[test]
fn renditions_have_the_times_and_the_size_variation_of_the_main_track() {
    let overrides = ["catalog.video_mbit_s=4", "catalog.rendition_mbit_s=[2,0.5]"];
    let content = &Plan::new(&parse_scenario(SMOKE, &overrides).unwrap()).catalog[0];
    let tracks = content.generate_tracks();
    for (track, divisor) in [(2, 2), (3, 8)] {
        assert_eq!(tracks[track].segments.len(), tracks[0].segments.len());
        for (small, main) in tracks[track].segments.iter().zip(&tracks[0].segments) {
            assert_eq!((small.start_ms, small.length), (main.start_ms, main.length / divisor));
        }
    }
    // With 128 kbit/s of audio, the renditions fit from 0.9, 3.04 and 5.9 Mbit/s.
    let actual = [0.1, 3.0, 3.1, 5.8, 6.0].map(|mbit_s| content.find_fitting_rendition(mbit_s).0);
    assert_eq!(actual, [3, 3, 2, 2, 0]);
}

#[test]
fn destroyed_archive_is_neither_restarted_nor_killed() {
    let overrides = [
        "storage={archive_mbit_s=100,archive_count=2}",
        "faults=[{kind='kill_archive',at_s=1},{kind='destroy_archive',at_s=2},\
         {kind='kill_archive',at_s=3,count=2,duration_s=1}]",
    ];
    let plan = Plan::new(&parse_scenario(SMOKE, &overrides).unwrap());
    let actions = plan.actions.iter().map(|(_, action)| *action);
    let expected = [
        Action::KillArchive { archive: 0 },
        Action::DestroyArchive { archive: 0 },
        Action::KillArchive { archive: 1 },
        Action::StartArchive { archive: 1 },
    ];
    let actual = actions.filter(|action| format!("{action:?}").contains("Archive"));
    assert_eq!(Vec::from_iter(actual), expected);
}

#[test]
fn kill_edge_takes_the_first_running_edges_and_needs_one() {
    let faults = "faults=[{kind='kill_edge',at_s=1,duration_s=3},\
                  {kind='kill_edge',at_s=2,count=2,duration_s=1}]";
    let error = parse_scenario(SMOKE, &[faults]).unwrap_err().to_string();
    assert!(error.contains("this fault needs an edge"), "{error}");
    let scenario = parse_scenario(SMOKE, &[faults, "edges={count=2,uplink_mbit_s=100}"]).unwrap();
    let actions = Plan::new(&scenario).actions.into_iter().map(|(_, action)| action);
    let expected = [
        Action::KillEdge { edge: 0 },
        Action::KillEdge { edge: 1 },
        Action::StartEdge { edge: 1 },
        Action::StartEdge { edge: 0 },
    ];
    let actual = actions.filter(|action| format!("{action:?}").contains("Edge"));
    assert_eq!(Vec::from_iter(actual), expected);
}
