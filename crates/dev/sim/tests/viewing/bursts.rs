//! Bursts of seeks beyond a holder's or a router's uplink.

use blindcast_sim::{Options, simulate};
use blindcast_testkit::{Report, Scenario};

fn run_burst(overrides: &[&str]) -> Report {
    let overrides = Vec::from_iter(overrides.iter().map(ToString::to_string));
    let scenario = Scenario::parse(include_str!("../archive-burst.toml"), &overrides).unwrap();
    simulate(&scenario, Options { thread_count: Some(1), ..Options::default() }).unwrap()
}

#[test]
fn archive_serves_a_burst_at_the_rate_of_its_uplink() {
    let report = run_burst(&[]);
    let figures = &report.seek.figures;
    assert_eq!(figures.error_count, 0, "{report}");
    // Each seek reads 2 MB through 1 Gbit/s.
    let transfer_ms = figures.count as f64 * 16.0;
    assert!(figures.count > 250 && figures.max_ms < 1.2 * transfer_ms, "{report}");
}

#[test]
fn routers_relay_a_burst_for_each_other_without_failures() {
    let report = run_burst(&[
        "routers.uplink_mbit_s=100",
        "duration_s=40",
        "faults.0.suppress_arrivals_s=40",
    ]);
    assert!(report.seek.figures.count > 250 && report.seek.figures.error_count == 0, "{report}");
}

#[test]
fn fast_router_keeps_the_slow_viewers_of_a_burst_connected() {
    let scenario = Scenario::parse(include_str!("../slow-viewers.toml"), &[]).unwrap();
    let options = Options { thread_count: Some(1), has_large_units: true, ..Options::default() };
    let report = simulate(&scenario, options).unwrap();
    // A viewer whose connection closes reads its segment again.
    assert!(report.seek.figures.count > 270 && report.router.viewer_bytes_ratio < 1.1, "{report}");
    assert_eq!(report.seek.figures.over_2s_count, 0, "{report}");
}
