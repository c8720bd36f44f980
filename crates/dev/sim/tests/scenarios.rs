//! Whole scenarios: the promises, and determinism.

use std::time::Duration;

use blindcast_sim::{
    FaultProfile, Options, World, WorldConfig, generate_scenario, run_sweep, simulate,
};
use blindcast_testkit::{
    Report, Scenario,
    evaluator::MAX_STALL_RATIO,
    report::Promise::{P2, P4, P7},
};

const SMOKE: &str = include_str!("../../../../scenarios/smoke.toml");

fn parse_scenario(text: &str, overrides: &[&str]) -> Scenario {
    Scenario::parse(text, &overrides.iter().map(ToString::to_string).collect::<Vec<_>>()).unwrap()
}

fn run_on_threads(scenario: &Scenario, thread_count: usize) -> Report {
    let mut report =
        simulate(scenario, Options { thread_count: Some(thread_count), ..Options::default() })
            .unwrap();
    report.extra["sim"]["resources"].take();
    report
}

#[test]
fn smoke_scenario_keeps_every_promise_with_modeled_and_real_bytes() {
    for has_real_bytes in [false, true] {
        let report =
            simulate(&parse_scenario(SMOKE, &[]), Options { has_real_bytes, ..Options::default() })
                .unwrap();
        assert!(report.violations.is_empty(), "{report}");
        assert_eq!((report.upload.saved_count, report.upload.error_count), (1, 0));
        assert_eq!(
            (report.harness.missing_seek_count, report.durability.saved_chunk_count),
            (0, 208)
        );
        assert!(report.seek.figures.count > 40 && report.repair.departed_bytes > 0);
    }
}

#[test]
fn copies_of_an_upload_are_not_repair() {
    let report =
        run_on_threads(&parse_scenario(SMOKE, &["tabs.lifetime.mean_s=1e6", "faults=[]"]), 1);
    assert_eq!((report.upload.saved_count, report.repair.departed_bytes), (1, 0));
    assert_eq!(report.repair.bytes, 0);
}

#[test]
fn report_depends_on_the_seed_and_not_on_the_thread_count() {
    let mut scenario = generate_scenario(0);
    (scenario.routers.rtt_ms, scenario.links[0].rtt_ms) = (30.0, 40.0);
    let expected = run_on_threads(&scenario, 1);
    for thread_count in [1, 2, 6] {
        assert!(run_on_threads(&scenario, thread_count) == expected, "{thread_count} threads");
    }
    scenario.seed += 1;
    assert_ne!(run_on_threads(&scenario, 1).seek, expected.seek);
}

#[test]
fn seeks_wait_for_the_routers_cpu_time() {
    let run_with_factor = |cpu_factor: f64| {
        let factor = format!("routers.cpu_factor={cpu_factor}");
        let overrides = ["faults=[]", "loads.1.title_count=0", "loads.0.cold_start=true", &factor];
        let report = run_on_threads(&parse_scenario(SMOKE, &overrides), 1);
        (report.router.max_core_busy_ratio.unwrap(), report.seek.figures.p50_ms)
    };
    let [free, measured, slow] = [0.0, 1.0, 100.0].map(run_with_factor);
    assert!(
        free.0 == 0.0 && measured.0 > 0.0 && slow.0 > 10.0 * measured.0,
        "{measured:?}, {slow:?}"
    );
    assert!(
        measured.1 < free.1 + 20.0 && slow.1 > free.1 + 20.0,
        "{free:?}, {measured:?}, {slow:?}"
    );
}

#[test]
fn seeks_wait_for_the_run_phase_of_a_slow_router() {
    let fault = "faults=[{kind='slow_router',at_s=0,duty_cycle={run_ms=20,stop_ms=80}}]";
    let [expected_ms, actual_ms] = ["faults=[]", fault].map(|faults| {
        let report = run_on_threads(&parse_scenario(SMOKE, &["routers.count=1", faults]), 1);
        assert!(report.violations.is_empty(), "{report}");
        report.seek.figures.p50_ms
    });
    assert!(actual_ms > expected_ms + 40.0, "p50 of {actual_ms} ms against {expected_ms} ms");
}

#[test]
fn closing_every_tab_loses_the_catalog_unless_an_archive_runs() {
    let overrides = [
        "duration_s=60",
        "loads=[]",
        "tabs.lifetime.mean_s=30",
        "faults=[{kind='close_tabs',at_s=1,ratio=1}]",
    ];
    let mut scenario = parse_scenario(SMOKE, &overrides);
    let durability = run_on_threads(&scenario, 1).durability;
    assert_eq!(durability.lost_chunk_count, durability.saved_chunk_count);

    scenario.storage.archive_mbit_s = Some(100.0);
    let durability = run_on_threads(&scenario, 1).durability;
    assert_eq!((durability.lost_chunk_count, durability.under_replicated_pack_count), (0, 0));
}

#[test]
fn server_bytes_include_an_archives_channels_and_count_relayed_bytes_once() {
    let measure_ratios = |overrides: &[&str]| {
        let overrides = [&["loads.1.title_count=0"], overrides].concat();
        let Report { router, server, .. } = run_on_threads(&parse_scenario(SMOKE, &overrides), 1);
        (router.viewer_bytes_ratio, server.viewer_bytes_ratio)
    };
    let (router_ratio, server_ratio) = measure_ratios(&[
        "routers.uplink_mbit_s=5",
        "storage={archive_mbit_s=100}",
        "faults=[{kind='close_tabs',at_s=0,ratio=1,suppress_arrivals_s=99}]",
    ]);
    assert!(router_ratio < 0.9 && server_ratio > 0.95, "{router_ratio}, {server_ratio}");
    // No two peers connect, and a holder often has other routers than its reader.
    let (router_ratio, server_ratio) =
        measure_ratios(&["routers.count=6", "network={nat={symmetric=1}}", "faults=[]"]);
    assert!((0.95..router_ratio - 0.05).contains(&server_ratio), "{router_ratio}, {server_ratio}");
}

#[test]
fn catalog_without_tabs_is_lost_only_with_the_last_archive() {
    let run_destruction = |count| {
        let faults = format!(
            "faults=[{{kind='destroy_archive',at_s=1,count={count}}},\
             {{kind='close_tabs',at_s=1,ratio=1,suppress_arrivals_s=99}}]"
        );
        let overrides =
            ["storage={archive_mbit_s=100,archive_count=2}", "loads.1.title_count=0", &faults];
        run_on_threads(&parse_scenario(SMOKE, &overrides), 1)
    };
    assert_eq!(run_destruction(1).durability.lost_chunk_count, 0);
    let durability = run_destruction(2).durability;
    assert_eq!(durability.lost_chunk_count, durability.saved_chunk_count);
}

#[test]
fn seeks_are_unreachable_only_while_every_archive_is_killed() {
    let count_unreachable = |killed_count| {
        let faults = format!(
            "faults=[{{kind='close_tabs',at_s=1,ratio=1,suppress_arrivals_s=99}},\
             {{kind='kill_archive',at_s=5,count={killed_count},duration_s=5}}]"
        );
        let overrides =
            ["storage={archive_mbit_s=100,archive_count=2}", "loads.1.title_count=0", &faults];
        run_on_threads(&parse_scenario(SMOKE, &overrides), 1).seek.figures.unreachable_count
    };
    assert_eq!(count_unreachable(1), 0);
    assert!(count_unreachable(2) > 0);
}

#[test]
fn split_separates_the_routers_and_leaves_the_leader_to_the_majority() {
    let mut world = World::new(WorldConfig::new(1, 5));
    let routers = world.list_routers();
    world.run_for(Duration::from_secs(5));
    world.split_routers(2, Duration::from_secs(40));
    for expected in [[2, 2, 3, 3, 3], [5; 5]] {
        world.run_for(Duration::from_secs(30));
        let count_live = |host: &_| {
            world.call_router(*host, |router, _| router.get_statistics().network.live_routers.len())
        };
        assert_eq!(Vec::from_iter(routers.iter().filter_map(count_live)), expected);
        assert!(routers[2..].contains(&world.get_leader().unwrap()));
    }
}

#[test]
fn catalog_that_exceeds_the_quotas_is_an_error() {
    let error = simulate(&parse_scenario(SMOKE, &["catalog.title_count=30"]), Options::default())
        .unwrap_err();
    assert!(error.to_string().contains("does not fit"), "{error}");
}

#[test]
fn third_replica_gives_way_to_a_pack_that_is_longer_than_every_gap() {
    let report = run_sweep(523..524);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn pack_without_a_replica_gets_the_space_of_an_evicted_third_one() {
    let report = run_sweep([30859, 31563, 32315]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn tabs_leave_a_silent_standby_after_a_loss_of_quorum() {
    let report = run_sweep([31135, 31751]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn reconstruction_avoids_rows_whose_holders_are_on_probation() {
    let report = run_sweep([1509]);
    assert!(report.failures.is_empty(), "{report}");
}

/// In this scenario, sweep seed 910085, 10 of 22 tabs turn dishonest at once, so placement decides
/// whether two parity packs suffice.
#[test]
fn dishonest_tabs_cost_only_packs_that_parity_cannot_restore() {
    let scenario =
        parse_scenario(include_str!("dishonest-half.toml"), &["storage.stripe_parity_count=2"]);
    let options = Options { has_real_bytes: true, ..Options::default() };
    let report = simulate(&scenario, options).unwrap();
    let durability = &report.durability;
    assert_eq!(durability.lost_chunk_count, durability.unrecoverable_chunk_count, "{report}");
    // Only packs without any honest replica may lack one.
    let absent_count = durability.unarchived_pack_counts_by_replica_count[0];
    assert_eq!(durability.under_replicated_pack_count, absent_count, "{report}");
    for (promise, count, examples) in report.violations.iter() {
        let is_caused_by_loss = match promise {
            P2 => count == 1 && examples[0].contains("saved chunks are lost"),
            P4 | P7 => durability.lost_chunk_count > 0,
            _ => false,
        };
        assert!(is_caused_by_loss, "{report}");
    }
    assert_eq!((report.seek.figures.over_2s_count, report.harness.missing_seek_count), (0, 0));
    assert_eq!(report.upload.error_count, 0, "{report}");
    for load in &report.loads {
        assert!(load.stall_ratio - load.unreachable_stall_ratio <= MAX_STALL_RATIO, "{report}");
    }
}

#[test]
fn seeks_find_the_tabs_when_no_partition_has_a_majority() {
    let scenario = parse_scenario(include_str!("split-and-partition.toml"), &[]);
    let options = Options { has_real_bytes: true, ..Options::default() };
    let report = simulate(&scenario, options).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    let report = run_sweep([765, 910759, 910845, 920316, 932957, 933084, 941756]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn title_survives_ten_dishonest_tabs_of_twenty_two() {
    let options = Options { has_real_bytes: true, thread_count: Some(1), ..Options::default() };
    // The round trip changes the placement, and leaves the same tabs dishonest.
    for overrides in
        [&[][..], &["routers.rtt_ms=5"], &["routers.rtt_ms=10"], &["routers.rtt_ms=15"]]
    {
        let scenario = parse_scenario(include_str!("dishonest-half.toml"), overrides);
        let report = simulate(&scenario, options).unwrap();
        assert_eq!(report.durability.lost_chunk_count, 0, "{report}");
    }
}

#[test]
fn saved_sweep_scenarios_break_no_promise() {
    for text in [include_str!("sweep-25001437.toml"), include_str!("sweep-25001693.toml")] {
        let options = Options { has_real_bytes: true, ..Options::default() };
        let report = simulate(&parse_scenario(text, &[]), options).unwrap();
        assert!(report.violations.is_empty(), "{report}");
    }
}

#[test]
fn restarted_router_serves_no_link_whose_withdrawal_it_lacks() {
    let scenario = parse_scenario(include_str!("sweep-47110268.toml"), &[]);
    let options = Options { has_real_bytes: true, ..Options::default() };
    let report = simulate(&scenario, options).unwrap();
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn gateway_collects_deleted_packs_that_a_stale_router_had_copied() {
    let report = run_sweep([932860]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn tabs_that_were_paused_during_a_deletion_keep_no_orphans() {
    let report = run_sweep([41000201, 41000217, 41000393, 41000409, 41000681]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn hot_reads_leave_silent_holders_and_slow_caches() {
    let report = run_sweep([910284, 932061]);
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn randomized_faults_break_no_promise() {
    use FaultProfile::*;
    let list_seeds = |profile| {
        // An archive serves a viewer in only about 40% of that profile's seeds.
        let seed_count = if profile == Archives { 10 } else { 3 };
        (0..).filter(move |seed| FaultProfile::from_seed(*seed) == profile).take(seed_count)
    };
    let later_seeds =
        [LaggingCatalog, DamagedReplicas, Archives, Withdrawals, MachineFaults, WideAreaNetwork]
            .into_iter()
            .flat_map(list_seeds);
    let cycle_seeds = (FaultProfile::LATER_CYCLES.into_iter())
        .flat_map(|(start, cycle)| (start..).take(3 * cycle.len()));
    let first_seeds = 0..3 * FaultProfile::CYCLE.len() as u64;
    let report = run_sweep(first_seeds.chain(later_seeds).chain(cycle_seeds));
    assert!(report.failures.is_empty(), "{report}");
    assert!(report.coverage.values().all(|seed_count| *seed_count > 0), "{report}");
}

/// Routers refuse optional parity in these profiles, but a cluster can shrink after its uploads.
#[test]
fn scarce_space_breaks_no_promise_with_seven_parity_packs() {
    use FaultProfile::*;
    let is_scarce = |seed: &u64| {
        matches!(FaultProfile::from_seed(*seed), SurplusDeletion | FalseSurplus | SpaceExhaustion)
    };
    for seed in (0..2 * FaultProfile::CYCLE.len() as u64).filter(is_scarce) {
        let mut scenario = blindcast_sim::generate_scenario(seed);
        scenario.storage.stripe_parity_count = Some(7);
        // Five more packs of 0.25 MiB enlarge a title of 2.7 MiB by this factor.
        scenario.tabs.quota_mib *= 1.46;
        let options = Options { has_real_bytes: true, thread_count: Some(1), ..Options::default() };
        let report = simulate(&scenario, options).unwrap();
        assert!(blindcast_sim::list_problems(&report).is_empty(), "{report}");
    }
}

#[test]
fn premiere_plays_without_stalls_at_routers_with_fewer_tabs_than_lanes() {
    for tab_count in ["tabs.count=15", "tabs.count=9"] {
        let scenario = parse_scenario(include_str!("premiere-few-caches.toml"), &[tab_count]);
        let report = run_on_threads(&scenario, 1);
        assert!(report.playback.stall_ratio <= MAX_STALL_RATIO, "{tab_count}: {report}");
    }
}

#[test]
fn short_archived_packs_fill_the_space_that_a_long_one_cannot_use() {
    let options = Options { has_large_units: true, thread_count: Some(1), ..Options::default() };
    for seed in 1..=3 {
        let text = include_str!("long-pack-blocks-short-copies.toml");
        let report =
            simulate(&Scenario::parse(text, &[format!("seed={seed}")]).unwrap(), options).unwrap();
        let count = report.durability.placeable_pack_count;
        assert_eq!(count, 0, "packs that fit lack a replica: {report}");
    }
}

/// The split ends at `duration_s`. With these values an upload ends after the settling period.
#[test]
fn racing_uploads_leave_no_orphan_after_a_long_split() {
    for duration_s in ["100.0", "103.0", "103.2"] {
        let overrides = [format!("duration_s={duration_s}")];
        let scenario = Scenario::parse(include_str!("sweep-83011933.toml"), &overrides).unwrap();
        let options = Options { has_real_bytes: true, thread_count: Some(1), ..Options::default() };
        let report = simulate(&scenario, options).unwrap();
        assert_eq!(
            (report.durability.orphan_chunk_count, report.upload.error_count),
            (0, 0),
            "{report}"
        );
    }
}
