//! What `merge` reports as lost when histories end early.

use std::time::Duration;

use blindcast_format::PackSerial;
use blindcast_testkit::{history::SavedPack, report::Promise};

use super::*;
use crate::history::HistoryWriter;

const TAB_MACHINE: usize = 0;
const CLIENT_MACHINE: usize = 1;
const PACK: PackSerial = PackSerial(1);
const CHUNK_COUNT: u32 = 5;

/// Seconds. The settling period ends at 90.
const START_S: u64 = 10;
const FINAL_READ_S: u64 = 100;
const EXIT_S: u64 = 400;

/// One title, whose only pack is on three tabs of one machine.
struct Run {
    histories: [Vec<(u64, EntryKind)>; 2],
}

impl Run {
    fn new() -> Self {
        let text = include_str!("../../../../../scenarios/smoke.toml");
        let overrides = ["duration_s=20", "catalog.title_count=1", "loads=[]"].map(str::to_owned);
        let scenario = Scenario::parse(text, &overrides).unwrap();
        let histories = [TAB_MACHINE, CLIENT_MACHINE].map(|machine| {
            let topology = Topology::new(2, 0, 1).unwrap();
            let header = RunHeader { scenario: scenario.clone(), topology, machine };
            let mut entries = vec![
                (0, EntryKind::RunStarted(Box::new(header))),
                (START_S, EntryKind::Event(EventKind::MeasurementStarted)),
                (EXIT_S, EntryKind::RunFinished),
            ];
            entries.extend((1..EXIT_S).map(|time_s| (time_s, EntryKind::Usage(Box::default()))));
            entries
        });
        let mut run = Self { histories };
        let (length, chunk_count) = (1000, CHUNK_COUNT);
        for (tab, plan) in Plan::new(&scenario).tabs.iter().enumerate().take(3) {
            run.add_event(TAB_MACHINE, 1, EventKind::TabStarted { tab, id: plan.derive_peer_id() });
            let stored = EventKind::PackStored { tab, pack: PACK, length, chunk_count };
            run.add_event(TAB_MACHINE, 2, stored);
        }
        let pack =
            SavedPack { serial: PACK, length, is_parity: false, chunk_count, chunk_ids: vec![] };
        let saved = EventKind::RevisionSaved { packs: vec![pack], stripes: vec![] };
        run.add_event(CLIENT_MACHINE, 3, saved);
        run.histories[CLIENT_MACHINE].push((FINAL_READ_S, EntryKind::TitleVerified));
        run
    }

    fn add_event(&mut self, machine: usize, time_s: u64, kind: EventKind) {
        self.histories[machine].push((time_s, EntryKind::Event(kind)));
    }

    /// Merges copies of the histories that were made at `copy_times_s`.
    fn merge_copies(
        &self,
        copy_times_s: [u64; 2],
        failed_machines: &[usize],
    ) -> anyhow::Result<Report> {
        let directory = tempfile::tempdir().unwrap();
        let paths = [TAB_MACHINE, CLIENT_MACHINE].map(|machine| {
            let path = directory.path().join(machine.to_string());
            let writer = HistoryWriter::open(&path).unwrap();
            for (time_s, kind) in &self.histories[machine] {
                if *time_s <= copy_times_s[machine] {
                    writer.append_at(Timestamp(1) + Duration::from_secs(*time_s), kind.clone());
                }
            }
            path
        });
        merge_files(&paths, failed_machines)
    }
}

#[track_caller]
fn assert_lost(report: anyhow::Result<Report>) {
    let report = report.unwrap();
    assert_eq!(report.durability.lost_chunk_count, u64::from(CHUNK_COUNT));
    assert_eq!(report.violations.get_count(Promise::P2), 1);
}

#[test]
fn reports_no_loss_for_histories_copied_between_the_settling_period_and_the_exit() {
    for (copy_time_s, unverified_count) in [(FINAL_READ_S - 5, 1), (FINAL_READ_S, 0), (200, 0)] {
        let report = Run::new().merge_copies([copy_time_s - 1, copy_time_s], &[]).unwrap();
        assert!(report.violations.is_empty(), "{report}");
        assert_eq!(report.durability.saved_chunk_count, u64::from(CHUNK_COUNT));
        assert_eq!((report.repair.departed_bytes, report.repair.p99_s), (0, 0.0));
        assert_eq!(report.extra["bench"]["unverified_revision_count"], unverified_count);
    }
}

#[test]
fn loss_that_only_a_truncated_history_implies_needs_a_declared_failure() {
    for copy_times_s in [[50, 50], [50, EXIT_S], [FINAL_READ_S - 5, EXIT_S]] {
        let error = Run::new().merge_copies(copy_times_s, &[]).unwrap_err().to_string();
        assert!(error.contains("histories of machines 0 are missing or end"), "{error}");
        assert_lost(Run::new().merge_copies(copy_times_s, &[TAB_MACHINE]));
    }
}

#[test]
fn failed_final_read_is_a_loss_wherever_the_histories_end() {
    let mut run = Run::new();
    run.add_event(CLIENT_MACHINE, FINAL_READ_S, EventKind::PackUnreadable { pack: PACK });
    for copy_time_s in [50, 200, EXIT_S] {
        assert_lost(run.merge_copies([copy_time_s, 200], &[]));
    }
}

#[test]
fn recorded_departures_are_a_loss_in_histories_copied_before_the_exit() {
    let mut run = Run::new();
    (0..3).for_each(|tab| run.add_event(TAB_MACHINE, 20, EventKind::TabStopped { tab }));
    assert_lost(run.merge_copies([200, 200], &[]));
}

#[test]
fn rejects_histories_of_different_runs() {
    let mut run = Run::new();
    run.histories[CLIENT_MACHINE].iter_mut().for_each(|(time_s, _)| *time_s += EXIT_S);
    let error = run.merge_copies([u64::MAX; 2], &[]).unwrap_err().to_string();
    assert!(error.contains("different runs"), "{error}");
}
