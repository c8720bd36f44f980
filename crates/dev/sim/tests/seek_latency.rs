//! The main job on a reduced `internet.toml`, in virtual time: seeks beside churn, a premiere and
//! a router's failure. A change that lowers a figure should lower its limit too.

use blindcast_sim::{Options, simulate};
use blindcast_testkit::Scenario;

const SCENARIO: &str = include_str!("../../../../scenarios/internet.toml");

/// For cold seeks, and the premiere's connected and new viewers. Each is about 1.25 times the
/// highest figure of seeds 1 to 5.
const MAX_P99_MS: [f64; 3] = [960.0, 920.0, 1900.0];

#[test]
fn seek_p99_stays_within_its_limit() {
    let overrides = [
        "duration_s=50",
        "tabs.count=250",
        "catalog.title_count=10",
        "catalog.title_duration_s=100",
        "loads.0.duration_s=50",
        "loads.0.viewer_count=80",
        "loads.0.seeks_per_s=6",
        "loads.1.viewer_count=100",
        "loads.1.play_s=6",
        "loads.2.viewer_count=100",
        "loads.2.play_s=6",
    ];
    let scenario = Scenario::parse(SCENARIO, &overrides.map(String::from)).unwrap();
    let report = simulate(&scenario, Options { thread_count: Some(1), ..Options::default() });
    let report = report.unwrap();
    assert!(report.violations.is_empty(), "{report}");
    assert_eq!(report.loads.len(), MAX_P99_MS.len());
    for (load, max_p99_ms) in report.loads.iter().zip(MAX_P99_MS) {
        let seeks = &load.seek.as_ref().unwrap().figures;
        assert!(seeks.count >= 100 && seeks.p99_ms <= max_p99_ms, "limit {max_p99_ms}: {report}");
    }
}
