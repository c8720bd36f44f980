//! The checker accepts a correct history, and rejects each kind of incorrect one.

use std::time::Duration;

use blindcast_client_core::reader::ReadReport;
use blindcast_format::{ChunkId, PackSerial, PeerId, SegmentIndex};
use blindcast_protocol::{RouterId, Timestamp, locate::RouterLoad};
use blindcast_testkit::{
    Evaluator, Event, EventKind, Plan, Report, Scenario,
    content::CANARY,
    history::{
        ConfirmedPack, PlayedQuality, RouterTraffic, SavedPack, SavedStripe, SeekRecord,
        TabTraffic, UploadOutcome,
    },
    plan::Behavior,
    report::Promise,
    scenario::{Fault, Replication, Withdrawal},
    secrets::SecretScanner,
};

const PACK: PackSerial = PackSerial(7);

fn load_scenario() -> Scenario {
    Scenario::parse(include_str!("../../../../scenarios/smoke.toml"), &[]).unwrap()
}

fn to_peer_id(tab: usize) -> PeerId {
    PeerId([tab as u8; 16])
}

fn store_pack(tab: usize, pack: PackSerial) -> EventKind {
    EventKind::PackStored { tab, pack, length: 1000, chunk_count: 2 }
}

fn save_pack(serial: PackSerial) -> EventKind {
    let chunk_ids = vec![ChunkId([1; 32]), ChunkId([2; 32])];
    EventKind::RevisionSaved {
        packs: vec![SavedPack {
            serial,
            length: 1000,
            is_parity: false,
            chunk_count: 2,
            chunk_ids,
        }],
        stripes: Vec::new(),
    }
}

fn acknowledge_pack(tabs: &[usize]) -> EventKind {
    EventKind::PackAcknowledged {
        device: None,
        pack: PACK,
        holders: tabs.iter().copied().map(to_peer_id).collect(),
    }
}

fn finish_seek(scheduled_s: u64, error: Option<&str>) -> EventKind {
    let scheduled_at = Timestamp::from_seconds(scheduled_s);
    EventKind::SeekFinished(Box::new(SeekRecord {
        packs: vec![PACK],
        error: error.map(str::to_owned),
        ..SeekRecord::new(0, SegmentIndex(0), scheduled_at)
    }))
}

/// Evaluates `events`, each at its time in seconds, after tabs 0 to 2 of 5 have saved `PACK`.
fn evaluate_events(events: impl IntoIterator<Item = (u64, EventKind)>) -> Report {
    evaluate_in_scenario(load_scenario(), events)
}

fn evaluate_in_scenario(
    scenario: Scenario,
    events: impl IntoIterator<Item = (u64, EventKind)>,
) -> Report {
    evaluate_with_plan(&scenario, Plan::new(&scenario), events)
}

fn evaluate_with_plan(
    scenario: &Scenario,
    mut plan: Plan,
    events: impl IntoIterator<Item = (u64, EventKind)>,
) -> Report {
    plan.viewers.iter_mut().for_each(|viewer| viewer.seeks.clear());
    let mut evaluator = Evaluator::new(scenario, &plan);
    let prefix = (0..5)
        .map(|tab| EventKind::TabStarted { tab, id: to_peer_id(tab) })
        .chain((0..3).map(|tab| store_pack(tab, PACK)))
        .chain([save_pack(PACK), EventKind::MeasurementStarted]);
    for (time_s, kind) in prefix.map(|kind| (0, kind)).chain(events) {
        evaluator.observe(Event { time: Timestamp::from_seconds(time_s), kind });
    }
    evaluator.finish()
}

fn list_violated(report: &Report) -> Vec<Promise> {
    report.violations.iter().map(|(promise, ..)| promise).collect()
}

#[test]
fn accepts_a_repaired_departure_and_measures_it() {
    let report = evaluate_events([
        (1, EventKind::TabStopped { tab: 0 }),
        (2, acknowledge_pack(&[0, 1, 2])),
        (3, finish_seek(2, None)),
        (5, store_pack(3, PACK)),
    ]);
    assert_eq!(list_violated(&report), []);
    assert_eq!((report.repair.departed_bytes, report.repair.p99_s), (1000, 4.0));
    assert_eq!((report.durability.saved_chunk_count, report.seek.figures.p50_ms), (2, 1000.0));
}

#[test]
fn rejects_acknowledgements_without_three_distinct_live_holders() {
    for tabs in [&[1, 2][..], &[1, 2, 2], &[1, 2, 4], &[0, 1, 2], &[1, 2, 3, 4]] {
        let report = evaluate_events([
            (1, EventKind::TabStopped { tab: 0 }),
            (2, store_pack(3, PACK)),
            (30, acknowledge_pack(tabs)),
        ]);
        assert_eq!((list_violated(&report), report.upload.early_ack_count), (vec![Promise::P1], 1));
    }
}

#[test]
fn rejects_a_deletion_that_leaves_one_replica_even_if_repair_follows() {
    let delete = |tab| EventKind::PackDeleted { tab, pack: PACK };
    assert_eq!(list_violated(&evaluate_events([(1, delete(0)), (3, store_pack(3, PACK))])), []);
    let report = evaluate_events([
        (1, delete(0)),
        (2, delete(1)),
        (3, store_pack(3, PACK)),
        (3, store_pack(4, PACK)),
    ]);
    assert_eq!(list_violated(&report), [Promise::P2]);
}

#[test]
fn dishonest_holder_is_no_replica() {
    let evaluate_with_stalling_tab = |events: Vec<EventKind>| {
        let scenario = load_scenario();
        let mut plan = Plan::new(&scenario);
        plan.tabs[2].behavior = Behavior::Stall;
        list_violated(&evaluate_with_plan(
            &scenario,
            plan,
            events.into_iter().map(|kind| (1, kind)),
        ))
    };
    assert_eq!(evaluate_with_stalling_tab(vec![]), [Promise::P7]);
    assert_eq!(evaluate_with_stalling_tab(vec![store_pack(3, PACK)]), []);
    let deletion = EventKind::PackDeleted { tab: 0, pack: PACK };
    assert_eq!(
        evaluate_with_stalling_tab(vec![deletion, store_pack(3, PACK), store_pack(4, PACK)]),
        [Promise::P2]
    );
}

#[test]
fn restarted_tab_is_one_replica_for_a_deletion() {
    let report = evaluate_events([
        (1, EventKind::TabStopped { tab: 2 }),
        (2, EventKind::TabStarted { tab: 2, id: to_peer_id(2) }),
        (3, EventKind::PackDeleted { tab: 0, pack: PACK }),
        (3, EventKind::PackDeleted { tab: 1, pack: PACK }),
    ]);
    assert_eq!(report.violations.get_count(Promise::P2), 1);
}

#[test]
fn damaged_replica_needs_repair_once_detected_and_backs_no_acknowledgement() {
    let damage = |tab| (1, EventKind::PackDamaged { tab, pack: PACK });
    let detect = |tab| (2, EventKind::DamageDetected { tab, pack: PACK });
    let delete = |tab| (30, EventKind::PackDeleted { tab, pack: PACK });
    for (events, expected) in [
        (vec![damage(0)], &[][..]),
        (vec![damage(0), (30, acknowledge_pack(&[0, 1, 2]))], &[Promise::P1]),
        (vec![damage(0), detect(0)], &[Promise::P7]),
        (vec![damage(0), detect(0), (3, store_pack(0, PACK))], &[]),
        (vec![damage(0), detect(0), (3, store_pack(3, PACK)), delete(0)], &[]),
        (vec![damage(0), damage(1), detect(0), detect(1), delete(0)], &[Promise::P2, Promise::P7]),
    ] {
        assert_eq!(list_violated(&evaluate_events(events.clone())), expected, "{events:?}");
    }
}

#[test]
fn online_time_ends_with_the_measured_period() {
    let traffic = TabTraffic { sent_bytes: 1_000_000, repair_bytes: 0 };
    let sample = (1, EventKind::TabTraffic { tab: 0, traffic });
    let expected = evaluate_events([sample.clone()]).tab;
    assert_eq!(evaluate_events([sample, (70, EventKind::TabStopped { tab: 4 })]).tab, expected);
}

#[test]
fn rejects_not_found_for_a_saved_title() {
    let report = evaluate_events([(1, EventKind::SavedTitleNotFound { title: 0 })]);
    assert_eq!(list_violated(&report), [Promise::P2]);
}

#[test]
fn counts_loss_from_the_stores_and_from_the_final_read() {
    let report = evaluate_events((0..3).map(|tab| (1, EventKind::TabStopped { tab })));
    assert_eq!(
        (report.durability.lost_chunk_count, list_violated(&report)),
        (2, vec![Promise::P2, Promise::P7])
    );
    assert_eq!(
        evaluate_events([(1, EventKind::PackUnreadable { pack: PACK })])
            .durability
            .lost_chunk_count,
        2
    );
}

#[test]
fn tells_unrecoverable_chunks_from_those_that_await_reconstruction() {
    let evaluate_departures = |tab_count| {
        let serial = PackSerial(8);
        let parity =
            SavedPack { serial, length: 1000, is_parity: true, chunk_count: 1, chunk_ids: vec![] };
        let stripes = vec![SavedStripe { packs: vec![PACK, serial], parity_count: 1 }];
        let saved =
            [store_pack(3, serial), EventKind::RevisionSaved { packs: vec![parity], stripes }];
        let departures = (0..tab_count).map(|tab| EventKind::TabStopped { tab });
        let report =
            evaluate_events(saved.into_iter().chain(departures).map(|kind| (1, kind))).durability;
        let stripe_counts = report.outage.stripe_counts_by_max_absent_count;
        (report.lost_chunk_count, report.unrecoverable_chunk_count, stripe_counts)
    };
    assert_eq!([3, 4].map(evaluate_departures), [(2, 0, vec![0, 1]), (2, 2, vec![0, 0, 1])]);
}

#[test]
fn excuses_only_the_replicas_that_exceed_the_quotas() {
    // The pack has 1,000 bytes, and two of the five tabs are left.
    let is_violated = |stopped_tabs: [usize; 3], total_quota_bytes: f64| {
        let mut scenario = load_scenario();
        scenario.links.iter_mut().for_each(|link| link.relay_only = false);
        scenario.tabs.quota_mib = total_quota_bytes / 2.0 / f64::from(1 << 20);
        let report = evaluate_in_scenario(
            scenario,
            stopped_tabs.map(|tab| (1, EventKind::TabStopped { tab })),
        );
        list_violated(&report) == [Promise::P7]
    };
    let quotas = [3100.0, 2900.0, 2100.0, 1900.0];
    assert_eq!(quotas.map(|quota| is_violated([0, 3, 4], quota)), [true, false, false, false]);
    assert_eq!(quotas.map(|quota| is_violated([0, 1, 4], quota)), [true, true, true, false]);
}

#[test]
fn closed_stores_excuse_a_third_replica_only_while_most_tabs_have_returned() {
    let count_under_replicated = |returning_tabs: &[usize]| {
        let mut scenario = load_scenario();
        scenario.storage.relies_on_returns = true;
        let restarts = returning_tabs.iter().flat_map(|&tab| {
            [EventKind::TabStopped { tab }, EventKind::TabStarted { tab, id: to_peer_id(tab) }]
        });
        let departures = [2, 3].map(|tab| EventKind::TabStopped { tab });
        let events = [store_pack(3, PACK)].into_iter().chain(restarts).chain(departures);
        let report = evaluate_in_scenario(scenario, events.map(|kind| (1, kind)));
        report.durability.under_replicated_pack_count
    };
    assert_eq!([&[0, 1][..], &[0], &[]].map(count_under_replicated), [0, 1, 1]);
}

#[test]
fn repair_after_the_settling_period_does_not_count() {
    let evaluate_repair_at = |time_s| {
        let departures = (0..3).map(|tab| (1, EventKind::TabStopped { tab }));
        let returns =
            (0..3).map(|tab| (time_s, EventKind::TabStarted { tab, id: to_peer_id(tab) }));
        let durability = evaluate_events(departures.chain(returns)).durability;
        (durability.lost_chunk_count, durability.under_replicated_pack_count)
    };
    assert_eq!([79, 81].map(evaluate_repair_at), [(0, 0), (2, 1)]);
}

#[test]
fn failed_seek_is_infinite_unless_no_replica_was_reachable() {
    let report = evaluate_events([(3, finish_seek(2, Some("timeout"))), (6, finish_seek(3, None))]);
    assert_eq!((report.seek.figures.error_count, report.violations.get_count(Promise::P4)), (1, 2));
    assert!(serde_json::to_value(&report).unwrap()["seek"]["p99_ms"].is_null());

    let pauses = (0..3).map(|tab| (1, EventKind::TabPaused { tab }));
    let report = evaluate_events(
        pauses.chain([(3, EventKind::TabResumed { tab: 0 }), (4, finish_seek(2, Some("timeout")))]),
    );
    assert_eq!((report.seek.figures.unreachable_count, list_violated(&report)), (1, vec![]));
}

#[test]
fn seek_is_late_after_any_two_seconds_with_a_reachable_replica() {
    let pause = |time_s, tab| (time_s, EventKind::TabPaused { tab });
    let resume = |time_s, tab| (time_s, EventKind::TabResumed { tab });
    // Tab 0 is the only responsive holder when the seek starts at 2 s. The seek ends at 12 s.
    for (events, expected_ms) in [
        (vec![pause(11, 0)], Some(10_000.0)),
        (vec![resume(3, 1), pause(3, 0)], Some(10_000.0)),
        (vec![pause(3, 0), resume(9, 1)], Some(3000.0)),
        (vec![pause(3, 0), resume(11, 1)], None),
        (vec![pause(3, 0), resume(5, 1), pause(6, 1)], None),
    ] {
        let history =
            [vec![pause(1, 1), pause(1, 2)], events.clone(), vec![(12, finish_seek(2, None))]];
        let report = evaluate_events(history.concat());
        let is_late = list_violated(&report) == [Promise::P4];
        assert_eq!(is_late.then_some(report.seek.figures.max_ms), expected_ms, "{events:?}");
    }
}

#[test]
fn unfinished_seek_is_a_failed_seek() {
    let scenario = load_scenario();
    let report = Evaluator::new(&scenario, &Plan::new(&scenario)).finish();
    let expected = report.harness.missing_seek_count;
    assert!(expected > 0 && report.seek.figures.playable_p50_ms.is_infinite());
    assert_eq!(report.seek.figures.error_count, expected);
    assert_eq!(report.violations.get_count(Promise::P4), expected as u64);
}

#[test]
fn rejects_a_load_that_stalls_for_over_one_percent() {
    for (stalled_s, expected) in [(0.9, &[][..]), (1.1, &[Promise::P4])] {
        let playback = EventKind::PlaybackFinished {
            viewer: 0,
            played_s: 100.0,
            stalled_s,
            received_bytes: 0,
            quality: PlayedQuality::default(),
        };
        let report = evaluate_events([(1, playback)]);
        assert_eq!(list_violated(&report), expected);
        assert_eq!(report.loads[0].stall_ratio, stalled_s / 100.0);
    }
}

/// The first of `archive_count` archive nodes, which have 8 Mbit/s, runs and holds `PACK`.
fn evaluate_with_archives(
    archive_count: usize,
    quota_bytes: f64,
    events: impl IntoIterator<Item = (u64, EventKind)>,
) -> Report {
    evaluate_with_replication(Replication::Full, archive_count, quota_bytes, events)
}

fn evaluate_with_replication(
    replication: Replication,
    archive_count: usize,
    quota_bytes: f64,
    events: impl IntoIterator<Item = (u64, EventKind)>,
) -> Report {
    let mut scenario = load_scenario();
    scenario.storage.replication = replication;
    scenario.links.iter_mut().for_each(|link| link.relay_only = false);
    scenario.tabs.quota_mib = quota_bytes / f64::from(1 << 20);
    (scenario.storage.archive_mbit_s, scenario.storage.archive_count) =
        (Some(8.0), Some(archive_count));
    let prefix = [
        EventKind::ArchiveStarted { archive: 0 },
        EventKind::PackArchived { archive: 0, pack: PACK },
    ];
    evaluate_in_scenario(scenario, prefix.into_iter().map(|kind| (0, kind)).chain(events))
}

#[test]
fn pack_on_a_running_archive_is_reachable() {
    let seeks = [
        (3, finish_seek(2, Some("timeout"))),
        (4, EventKind::ArchiveStopped { archive: 0 }),
        (6, finish_seek(5, Some("timeout"))),
    ];
    let report = evaluate_with_archives(
        1,
        1e6,
        (0..3).map(|tab| (1, EventKind::TabPaused { tab })).chain(seeks),
    );
    assert_eq!((report.seek.figures.error_count, report.seek.figures.unreachable_count), (1, 1));
}

#[test]
fn last_replica_may_be_evicted_only_for_lack_of_space_and_with_enough_archives() {
    use Replication::{Demand, Full};
    let evaluate_eviction = |replication, archive_count, quota_bytes, tab_count| {
        let second_archive = [
            EventKind::ArchiveStarted { archive: 1 },
            EventKind::PackArchived { archive: 1, pack: PACK },
        ];
        let deletions = (0..tab_count).map(|tab| EventKind::PackDeleted { tab, pack: PACK });
        let events = second_archive.into_iter().filter(|_| archive_count == 2).chain(deletions);
        let events = events.map(|kind| (1, kind));
        list_violated(&evaluate_with_replication(replication, archive_count, quota_bytes, events))
    };
    // Three replicas of 1,000 bytes fit into five quotas of 600 bytes.
    assert_eq!(evaluate_eviction(Full, 1, 590.0, 2), []);
    assert_eq!(evaluate_eviction(Full, 1, 590.0, 3), [Promise::P2]);
    assert_eq!(evaluate_eviction(Full, 2, 590.0, 3), []);
    assert_eq!(evaluate_eviction(Full, 2, 610.0, 3), [Promise::P7]);
    assert_eq!(evaluate_eviction(Demand, 2, 1e6, 3), []);
    assert_eq!(evaluate_eviction(Demand, 1, 1e6, 2), [Promise::P7]);
    let deletion = (1, EventKind::ArchivedPackDeleted { archive: 0, pack: PACK });
    assert_eq!(list_violated(&evaluate_with_archives(1, 1e6, [deletion])), [Promise::P2]);
}

#[test]
fn adaptive_replication_waives_one_replica_only_while_two_running_archives_hold_the_pack() {
    use Replication::{Adaptive, Full};
    let start = EventKind::ArchiveStarted { archive: 1 };
    let store = EventKind::PackArchived { archive: 1, pack: PACK };
    let stop = EventKind::ArchiveStopped { archive: 1 };
    let cases = [
        (Adaptive, vec![&start, &store], 1, &[][..]),
        (Adaptive, vec![&start, &store], 2, &[Promise::P7]),
        (Adaptive, vec![&start], 1, &[Promise::P7]),
        (Adaptive, vec![&start, &store, &stop], 1, &[Promise::P7]),
        (Adaptive, vec![&start, &store, &stop, &start], 1, &[]),
        (Full, vec![&start, &store], 1, &[Promise::P7]),
    ];
    for (replication, archive_events, departure_count, expected) in cases {
        let departures = (0..departure_count).map(|tab| EventKind::TabStopped { tab });
        let events = Vec::from_iter(archive_events.into_iter().cloned().chain(departures));
        let timed_events = events.iter().map(|kind| (1, kind.clone()));
        let report = evaluate_with_replication(replication, 2, 1e6, timed_events);
        assert_eq!(list_violated(&report), expected, "{replication:?} after {events:?}");
    }
}

#[test]
fn archived_pack_must_use_free_quota_even_if_three_replicas_do_not_fit() {
    for (stopped_tabs, expected) in [([0, 3, 4], &[][..]), ([0, 1, 4], &[Promise::P7])] {
        let departures = stopped_tabs.map(|tab| (1, EventKind::TabStopped { tab }));
        assert_eq!(list_violated(&evaluate_with_archives(1, 1100.0, departures)), expected);
    }
}

#[test]
fn measures_the_archive_while_a_pack_is_on_no_tab() {
    let request = |byte_count| EventKind::ChunksRequested { pack: PACK, byte_count };
    let send = |sent_bytes| EventKind::ArchiveTraffic {
        interval_s: 1.0,
        sent_bytes,
        direct_viewer_bytes: 0,
    };
    let departures = (0..3).map(|tab| EventKind::TabStopped { tab });
    let events = [request(300), send(100_000)]
        .into_iter()
        .chain(departures)
        .chain([request(100), send(500_000)]);
    let report = evaluate_with_archives(1, 1e6, events.map(|kind| (1, kind))).archive;
    assert_eq!(
        (report.viewer_bytes_ratio, report.sent_bytes, report.busy_ratio),
        (0.25, 600_000, 0.5)
    );
}

#[test]
fn breakdown_has_the_steps_of_seeks_and_the_routers_use_until_most_have_ended() {
    let load = RouterLoad { backlog: Duration::from_millis(300), ..RouterLoad::default() };
    let phases =
        [("opened", 100.0), ("located", 300.0), ("first_slice", 600.0), ("completed", 1e3)];
    let seek = SeekRecord {
        packs: vec![PACK],
        phases_ms: phases.map(|(name, time_ms)| (name.to_owned(), time_ms)).to_vec(),
        report: Some(ReadReport {
            direct_bytes: 300,
            relayed_bytes: 100,
            router: Some((RouterId(0), load)),
            ..ReadReport::default()
        }),
        ..SeekRecord::new(0, SegmentIndex(0), Timestamp::from_seconds(1))
    };
    let uplink_bytes_per_s = load_scenario().routers.uplink_mbit_s * 1e6 / 8.0;
    let sample_router = |ratio: f64| EventKind::RouterTraffic {
        router: 0,
        traffic: RouterTraffic {
            interval_s: 1.0,
            core_cpu_s: Some(ratio),
            sent_bytes: (ratio / 2.0 * uplink_bytes_per_s) as u64,
            ..Default::default()
        },
    };
    let Report { seek, router, .. } = evaluate_events([
        (1, sample_router(0.1)),
        (2, EventKind::SeekFinished(Box::new(seek))),
        (2, sample_router(0.5)),
        (3, sample_router(0.9)),
    ]);
    let group = seek.breakdown.slowest_percent;
    assert_eq!(group.steps_ms.map(|step| step.p50), [100.0, 200.0, 300.0, 400.0]);
    let ratios = (group.busy_core_ratio, group.busy_uplink_ratio, group.server_bytes_ratio);
    assert_eq!(ratios, (0.0, 1.0, 0.25));
    let activity = &router.activities[0];
    assert_eq!(router.peak_period_s, [1.0, 2.0]);
    assert_eq!((activity.computing_ratio, activity.sending_ratio), (0.5, 0.25));
}

#[test]
fn server_bytes_are_those_of_routers_and_archives_without_the_final_read() {
    let send = |direct_viewer_bytes| EventKind::ArchiveTraffic {
        interval_s: 1.0,
        sent_bytes: 900,
        direct_viewer_bytes,
    };
    let relay = |ratio| EventKind::RouterTraffic {
        router: 0,
        traffic: RouterTraffic {
            viewer_bytes: 50,
            forwarded_bytes: 10,
            max_core_busy_ratio: Some(ratio),
            ..Default::default()
        },
    };
    let play = EventKind::PlaybackFinished {
        viewer: 0,
        played_s: 1.0,
        stalled_s: 0.0,
        received_bytes: 1000,
        quality: PlayedQuality::default(),
    };
    let final_read = [EventKind::FinalReadStarted, send(500), relay(0.0)];
    let events = [send(300), relay(0.5), relay(0.25), play].into_iter().chain(final_read);
    let Report { router, server, .. } =
        evaluate_with_archives(1, 1e6, events.map(|kind| (1, kind)));
    assert_eq!((router.viewer_bytes_ratio, server.viewer_bytes_ratio), (0.1, 0.38));
    assert_eq!(router.max_core_busy_ratio, Some(0.5));
}

#[test]
fn late_upload_rate_covers_the_last_half_of_the_measured_period() {
    let send = |sent_bytes| EventKind::TabTraffic {
        tab: 0,
        traffic: TabTraffic { sent_bytes, repair_bytes: 0 },
    };
    // Five tabs are online for 20 s.
    let report = evaluate_events([(10, send(300_000_000)), (20, send(100_000_000))]).tab;
    let actual = [report.upload_gb_per_hour, report.late_upload_gb_per_hour];
    assert_eq!(actual.map(|rate| (rate * 10.0).round()), [144.0, 72.0]);
}

#[test]
fn withdrawn_link_must_read_before_and_stop_within_30_seconds() {
    let withdraw = (5, EventKind::AccessWithdrawn { title: load_scenario().catalog.title_count });
    let read = |time_s| {
        (
            time_s,
            EventKind::AccessGranted {
                title: load_scenario().catalog.title_count,
                requested_at: Timestamp::from_seconds(time_s),
            },
        )
    };
    for (events, is_violation) in [
        (vec![withdraw.clone(), read(35)], false),
        (vec![withdraw.clone(), read(36)], true),
        (vec![withdraw], true),
        (vec![read(1)], true),
    ] {
        let faults = vec![Fault::RevokeLink(Withdrawal { at_s: 5.0 })];
        let report = evaluate_in_scenario(Scenario { faults, ..load_scenario() }, events);
        assert_eq!(report.violations.get_count(Promise::Withdrawal), u64::from(is_violation));
    }
}

#[test]
fn deleted_title_leaves_the_tabs_and_stays_on_the_archive() {
    let evaluate_deletion = |tab_count, last_event: Option<EventKind>| {
        let deletions = (0..tab_count).map(|tab| EventKind::PackDeleted { tab, pack: PACK });
        let events = [EventKind::DeletionRequested { packs: vec![PACK] }]
            .into_iter()
            .chain(deletions)
            .chain(last_event);
        list_violated(&evaluate_with_archives(1, 1e6, events.map(|kind| (1, kind))))
    };
    assert_eq!(evaluate_deletion(3, None), []);
    assert_eq!(evaluate_deletion(2, None), [Promise::P6]);
    assert_eq!(
        evaluate_deletion(3, Some(EventKind::ArchivedPackDeleted { archive: 0, pack: PACK })),
        [Promise::P2]
    );
}

#[test]
fn rejects_orphans_and_duplicate_replica_sets() {
    let report = evaluate_events([(1, store_pack(4, PackSerial(8)))]);
    assert_eq!(
        (report.durability.orphan_chunk_count, list_violated(&report)),
        (2, vec![Promise::P6])
    );
    let report = evaluate_events(
        (0..3)
            .map(|tab| (1, store_pack(tab, PackSerial(8))))
            .chain([(2, save_pack(PackSerial(8)))]),
    );
    assert_eq!((report.upload.duplicate_set_count, list_violated(&report)), (2, vec![Promise::P6]));
}

#[test]
fn scanner_finds_plaintext_and_keys_at_any_offset() {
    let plan = Plan::new(&load_scenario());
    let scanner = SecretScanner::new(&plan.catalog);
    let title = &plan.catalog[1];
    let track_key = title
        .get_owner()
        .derive_title_key(
            title.get_title_id(),
            Default::default(),
            Some(title.compute_source_fingerprint()),
        )
        .derive_track_key("audio");
    let chunk_key = track_key.derive_range_key(0..30).derive_chunk_key(SegmentIndex(29));
    for offset in 0..40 {
        let scan = |secret: &[u8]| scanner.find_secret(&[&vec![0; offset], secret].concat());
        assert_eq!(scan(CANARY), Some("plaintext"));
        assert_eq!(scan(chunk_key.expose_bytes()), Some("a chunk key of title 1"));
        assert_eq!(scan(&title.get_title_id().0), None);
    }
}

fn confirm_upload(tabs: &[usize]) -> EventKind {
    let (acknowledged_at, holders) =
        (Timestamp::from_seconds(1), tabs.iter().copied().map(to_peer_id).collect());
    EventKind::UploadConfirmed {
        packs: vec![ConfirmedPack { serial: PACK, acknowledged_at, holders }],
    }
}

#[test]
fn judges_a_saved_upload_by_its_receipts_deletions_and_readability() {
    let count_violations = |events: Vec<EventKind>, tabs: &[usize]| {
        let events = events.into_iter().map(|kind| (2, kind));
        evaluate_events(events.chain([(30, confirm_upload(tabs))]))
            .violations
            .get_count(Promise::P1)
    };
    let stop_tabs = |count| (0..count).map(|tab| EventKind::TabStopped { tab }).collect();
    assert_eq!(count_violations(stop_tabs(2), &[0, 1, 2]), 0);
    assert_eq!(count_violations(stop_tabs(3), &[0, 1, 2]), 1);
    assert_eq!(count_violations(Vec::new(), &[]), 1);
    assert_eq!(
        count_violations(vec![EventKind::PackDeleted { tab: 0, pack: PACK }], &[0, 1, 2]),
        1
    );
}

#[test]
fn saved_upload_needs_one_archive_with_every_pack() {
    let serial = PackSerial(8);
    for (archive, expected_count) in [(0, 0), (1, 1)] {
        let EventKind::UploadConfirmed { mut packs } = confirm_upload(&[0, 1, 2]) else { panic!() };
        packs.push(ConfirmedPack { serial, ..packs[0].clone() });
        let events = [
            EventKind::PackArchived { archive, pack: serial },
            EventKind::UploadConfirmed { packs },
        ];
        let report = evaluate_with_archives(2, 1e6, events.map(|kind| (2, kind)));
        assert_eq!(report.violations.get_count(Promise::P1), expected_count);
    }
}

#[test]
fn defers_only_the_packs_of_an_upload_that_a_split_delayed() {
    const UPLOADED_PACK: PackSerial = PackSerial(8);
    const ORPHAN_PACK: PackSerial = PackSerial(9);
    // The settling period ends at 160 s, and the extension at 220 s.
    let count_orphans = |split: &str, saved_s: u64, orphan_deleted_s: u64| {
        let text = include_str!("../../sim/tests/sweep-83011933.toml");
        let scenario = Scenario::parse(text, &[format!("faults.0.{split}")]).unwrap();
        let holders = Vec::from_iter((0..3).map(to_peer_id));
        let finish_upload = |device| {
            let (started_at, outcome) = (Timestamp::default(), UploadOutcome::Saved);
            EventKind::UploadFinished { device, started_at, outcome }
        };
        let acknowledge = |device, pack| EventKind::PackAcknowledged {
            device: Some(device),
            pack,
            holders: holders.clone(),
        };
        let mut events = Vec::from_iter((0..3).map(|tab| (110, store_pack(tab, UPLOADED_PACK))));
        events.extend((0..3).map(|tab| (110, store_pack(tab, ORPHAN_PACK))));
        events.extend([(111, acknowledge(0, UPLOADED_PACK)), (111, acknowledge(1, ORPHAN_PACK))]);
        events.extend((1..6).map(|device| (120, finish_upload(device))));
        events.extend(
            (0..3).map(|tab| (orphan_deleted_s, EventKind::PackDeleted { tab, pack: ORPHAN_PACK })),
        );
        events.extend([(saved_s, save_pack(UPLOADED_PACK)), (saved_s, finish_upload(0))]);
        events.sort_by_key(|(time_s, _)| *time_s);
        evaluate_in_scenario(scenario, events).durability.orphan_chunk_count
    };
    assert_eq!(count_orphans("count=2", 215, 155), 0);
    assert_eq!(count_orphans("count=2", 215, 165), 2, "the orphan of another upload");
    assert_eq!(count_orphans("count=2", 225, 155), 2, "an upload that exceeds the extension");
    assert_eq!(count_orphans("count=1", 165, 155), 2, "a split that leaves a majority");
    assert_eq!(count_orphans("duration_s=90", 165, 155), 2, "a split that ends earlier");
    assert_eq!(count_orphans("at_s=90", 175, 155), 2, "a split of 10 s");
}

#[test]
fn full_quality_is_infinite_for_a_seek_that_never_reaches_it() {
    let mut scenario = load_scenario();
    scenario.loads.truncate(1);
    let plan = Plan::new(&scenario);
    let mut evaluator = Evaluator::new(&scenario, &plan);
    let time = Timestamp::default();
    evaluator.observe(Event { time, kind: EventKind::MeasurementStarted });
    let seeks =
        plan.viewers.iter().flat_map(|plan| plan.seeks.iter().map(|seek| (plan.viewer, seek)));
    for (index, (viewer, &(offset, segment))) in seeks.enumerate() {
        let (scheduled_at, delay_ms) = (time + offset, 700.0);
        let record = Box::new(SeekRecord::new(viewer, segment, scheduled_at));
        evaluator.observe(Event { time: scheduled_at, kind: EventKind::SeekFinished(record) });
        if index % 4 > 0 {
            let kind = EventKind::FullQualityPlayed { viewer, scheduled_at, delay_ms };
            evaluator.observe(Event { time: scheduled_at, kind });
        }
    }
    let report = evaluator.finish();
    for seek in [&report.seek, report.loads[0].seek.as_ref().unwrap()] {
        let actual = [seek.figures.full_quality_p50_ms, seek.figures.full_quality_p90_ms];
        assert_eq!(actual, [700.0, f64::INFINITY]);
    }
}

#[test]
fn premiere_reports_the_size_of_its_target_segment() {
    let premiere =
        "loads.1={kind='premiere',window_s=1,viewer_count=1,title_index=1,position_ratio=0.5}";
    let scenario =
        Scenario::parse(include_str!("../../../../scenarios/smoke.toml"), &[premiere.into()])
            .unwrap();
    let plan = Plan::new(&scenario);
    let report = Evaluator::new(&scenario, &plan).finish();
    let segments = plan.catalog[1].generate_tracks().swap_remove(0).segments;
    let mean_length = segments.iter().map(|segment| f64::from(segment.length)).sum::<f64>() / 30.0;
    let expected = f64::from(segments[15].length) / mean_length;
    assert_eq!(report.loads[0].segment_size_ratio, None);
    assert!((report.loads[1].segment_size_ratio.unwrap() - expected).abs() < 1e-9);
}
