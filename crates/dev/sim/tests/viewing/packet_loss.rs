//! P4 on fast links that lose packets.

use blindcast_sim::{Options, simulate};
use blindcast_testkit::Scenario;

#[test]
fn loss_is_not_taken_for_a_slow_downlink() {
    let overrides = [
        "duration_s=20",
        "loads.0.duration_s=20",
        "tabs.lifetime.mean_s=1000000",
        "links.0.loss_ratio=0.012",
    ];
    let text = include_str!("../../../../../scenarios/repair.toml");
    let scenario = Scenario::parse(text, &overrides.map(str::to_owned)).unwrap();
    let report = simulate(&scenario, Options::default()).unwrap();
    assert!(report.violations.is_empty(), "{report}");
}
