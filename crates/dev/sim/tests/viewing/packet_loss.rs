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

/// One channel to each of three holders carries about half of the film's bit rate.
#[test]
fn playback_opens_the_channels_that_a_lossy_path_needs() {
    let overrides = [
        "duration_s=20",
        "tabs.count=30",
        "catalog.title_count=4",
        "catalog.title_duration_s=300",
        "loads.0.duration_s=20",
        "loads.0.seeks_per_s=1",
        "loads.0.viewer_count=30",
    ];
    let mut overrides = Vec::from(overrides.map(String::from));
    overrides.extend((0..4).map(|index| format!("links.{index}.loss_ratio=0.01")));
    let text = include_str!("../../../../../scenarios/lossy.toml");
    let report = simulate(&Scenario::parse(text, &overrides).unwrap(), Options::default()).unwrap();
    assert_eq!(report.seek.figures.over_2s_count, 0, "{report}");
    assert!(report.server.viewer_bytes_ratio < 0.25, "{report}");
}
