//! Scenario viewers, which run the player's stream on a film with renditions.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use blindcast_client_core::playback::PlaybackPolicy;
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_sim::{AccessLink, Options, simulate};
use blindcast_testkit::{
    EventKind, Plan, Report, Scenario,
    content::VIDEO_TRACK,
    plan::ViewerPlan,
    report::Promise,
    workload::{SavedTitle, Viewer},
};

use crate::fixture::{Cluster, TIMEOUT};

const SMOKE: &str = include_str!("../../../../../scenarios/smoke.toml");

const RENDITIONS: [&str; 3] =
    ["catalog.video_mbit_s=4", "catalog.rendition_mbit_s=[0.5,1]", "catalog.video_size_cv=0"];

/// Runs `smoke.toml` with [`RENDITIONS`] and viewers that play for 10 s.
fn run_scenario(overrides: &[&str], options: Options) -> Report {
    let common = [
        "catalog.title_count=1",
        "tabs.lifetime.mean_s=1e6",
        "loads=[{kind='seek',duration_s=4,viewer_count=8,seeks_per_s=2,periodic=true,play_s=10}]",
    ];
    let overrides =
        Vec::from_iter(RENDITIONS.iter().chain(&common).chain(overrides).map(ToString::to_string));
    simulate(&Scenario::parse(SMOKE, &overrides).unwrap(), options).unwrap()
}

/// Plays `title` from its start on a link of `mbit_s`, and returns the viewer's history.
fn run_viewer(
    cluster: &mut Cluster,
    title: Arc<SavedTitle>,
    mbit_s: f64,
    (play_s, buffer_s): (u64, Option<u64>),
) -> Vec<EventKind> {
    let plan = ViewerPlan {
        seeks: vec![(Duration::from_secs(2), SegmentIndex(0))],
        play_duration: Duration::from_secs(play_s),
        buffer_duration: buffer_s.map(Duration::from_secs),
        ..Plan::new(&Scenario::parse(SMOKE, &[]).unwrap()).viewers.swap_remove(0)
    };
    let router_urls = cluster.world.get_router_urls();
    let viewer = cluster.world.spawn(
        AccessLink::new(mbit_s, 20.0),
        move |now| Viewer::new(plan.clone(), title.clone(), router_urls.clone(), now),
        |_, _, event| Some(event),
    );
    cluster.world.call(viewer, Viewer::set_measurement_start);
    let is_finished = |viewer: &mut Viewer, _| viewer.is_finished().then_some(());
    cluster.world.run_until(TIMEOUT, |world| world.call(viewer, is_finished)).unwrap();
    cluster.world.take_events(viewer).into_iter().map(|(_, event)| event.kind).collect()
}

/// Returns the reads of a viewer that plays a title with one track of eight 2 s segments.
fn count_reads(play_s: u64, buffer_s: Option<u64>) -> u64 {
    let mut cluster = Cluster::start_with_overrides(3, &["catalog.audio_kbit_s=0".into()]);
    let title = cluster.title.clone();
    let history = run_viewer(&mut cluster, title, 100.0, (play_s, buffer_s));
    history.iter().filter(|kind| matches!(kind, EventKind::ChunksRequested { .. })).count() as u64
}

#[test]
fn viewers_on_fast_links_reach_the_largest_rendition_with_modeled_and_real_bytes() {
    for has_real_bytes in [false, true] {
        let report = run_scenario(&[], Options { has_real_bytes, ..Options::default() });
        assert!(report.violations.is_empty(), "{report}");
        assert!(report.seek.figures.full_quality_p50_ms < 10_000.0, "{report}");
        assert!(report.playback.quality_ratio > 0.5, "{report}");
        assert_eq!(report.loads[0].quality_ratio, report.playback.quality_ratio);
    }
}

#[test]
fn viewers_on_slow_links_play_a_smaller_rendition() {
    let links = "links=[{share=0,uplink_mbit_s=40,downlink_mbit_s=200,rtt_ms=20},\
                 {share=1,uplink_mbit_s=1,downlink_mbit_s=2.5,rtt_ms=20}]";
    let overrides = [links, "tabs.link_index=0", "loads.0.buffer_s=30"];
    // Single seeds stall for 1 to 7%.
    let stall_ratios = [1, 2, 3, 4, 5, 6, 7, 8].map(|seed| {
        let seed = format!("seed={seed}");
        let adaptive = run_scenario(&[&overrides[..], &[&seed]].concat(), Options::default());
        assert!(adaptive.playback.quality_ratio > 0.5, "{adaptive}");
        adaptive.playback.stall_ratio
    });
    let mean_ratio = stall_ratios.iter().sum::<f64>() / stall_ratios.len() as f64;
    assert!(mean_ratio < 0.05, "stall_ratios {stall_ratios:?}");

    let overrides = [&overrides[..], &["catalog.rendition_mbit_s=[]"]].concat();
    let fixed = run_scenario(&overrides, Options::default());
    assert!(fixed.playback.stall_ratio > 0.5, "{fixed}");
    assert_eq!(fixed.playback.quality_ratio, 1.0);
    assert_eq!(fixed.seek.figures.full_quality_p90_ms, fixed.seek.figures.playable_p90_ms);
}

#[test]
fn viewers_end_their_playback_when_every_pack_is_lost() {
    let overrides = [
        "faults=[{kind='close_tabs',at_s=5,ratio=1,suppress_arrivals_s=99}]",
        "loads.0.buffer_s=2",
        "loads.0.play_s=8",
    ];
    let report = run_scenario(&overrides, Options::default());
    assert!(report.playback.played_s > 40.0 && report.playback.stall_ratio > 0.1, "{report}");
    assert!(report.loads[0].unreachable_stall_ratio > 0.1, "{report}");
    assert!(report.violations.get_count(Promise::P4) > 0, "{report}");
}

#[test]
fn viewer_reports_wrong_bytes_in_every_rendition() {
    let mut tracks = BTreeSet::new();
    for mbit_s in [1.0, 2.5, 100.0] {
        let mut cluster = Cluster::start_with_overrides(3, &RENDITIONS.map(String::from));
        // The viewer expects other video than the cluster has, and the same audio.
        let content = cluster.title.content.derive_copy(1, 1.0);
        let title = Arc::new(SavedTitle::new(content, cluster.title.revision.clone()));
        for kind in run_viewer(&mut cluster, title, mbit_s, (12, Some(30))) {
            if let EventKind::WrongBytesRead { track, .. } = kind {
                tracks.insert(track);
            }
        }
    }
    assert_eq!(tracks, [VIDEO_TRACK, TrackIndex(2), TrackIndex(3)].into());
}

#[test]
fn viewer_reads_as_far_ahead_as_the_policy_allows() {
    let initial_buffer_s = PlaybackPolicy::default().initial_buffer_duration.as_secs();
    for (play_s, buffer_s) in [(1, 30), (3, 30), (5, 2)] {
        let read_count = count_reads(play_s, Some(buffer_s));
        // The last report of the playhead precedes the end of the playback.
        let end_s = play_s + buffer_s.min(initial_buffer_s + play_s);
        assert_eq!(read_count, end_s.div_ceil(2), "play_s {play_s}, buffer_s {buffer_s}");
    }
}

#[test]
fn viewer_without_a_buffer_reads_only_the_segments_that_it_plays() {
    assert_eq!([0, 7, 8].map(|play_s| count_reads(play_s, None)), [1, 4, 4]);
}

#[test]
fn viewer_reads_each_segment_once_and_stops_at_the_end_of_the_title() {
    assert_eq!([None, Some(10)].map(|buffer_s| count_reads(20, buffer_s)), [8, 8]);
}
