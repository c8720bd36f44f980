//! Builds one report from the histories of a run's machines.
//!
//! A history that ends before the final read does is from a machine that failed, or was copied too
//! early. Its tabs count as departed from its last entry. A loss that rests on that assumption
//! alone is an error, unless the user says that the machine failed.

mod events;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, bail, ensure};
use blindcast_protocol::Timestamp;
use blindcast_testkit::{EventKind, Plan, Report, Scenario, plan::SETTLE_DURATION};
use serde::Serialize;
use serde_json::json;

use self::events::{collect_events, count_unreadable_chunks};
pub(crate) use self::events::{evaluate_events, extract_events};
use crate::{
    history::{Entry, EntryKind, HistoryReader, RunHeader},
    process_name::ProcessName,
    topology::Topology,
    usage::{SAMPLE_INTERVAL, UsageSummary, summarize_usage},
};

/// A machine with a higher share of busy CPU time delays its processes measurably.
const SATURATED_BUSY_RATIO: f64 = 0.9;

#[derive(Serialize)]
struct MachineReport {
    index: usize,
    /// False if the history ends early or is missing.
    is_complete: bool,
    #[serde(flatten)]
    usage: UsageSummary,
}

pub(crate) fn merge_files(paths: &[PathBuf], failed_machines: &[usize]) -> anyhow::Result<Report> {
    let mut headers: Vec<RunHeader> = Vec::new();
    let mut histories: BTreeMap<usize, Vec<Entry>> = BTreeMap::new();
    for path in paths {
        let mut reader = HistoryReader::open(path)?;
        let entries = reader.read_new_entries()?;
        let Some(Entry { kind: EntryKind::RunStarted(header), .. }) = entries.first() else {
            bail!("{} is not a history: its first line is not a RunStarted entry", path.display());
        };
        if reader.invalid_line_count > 0 {
            let line_count = reader.invalid_line_count;
            tracing::warn!(path = %path.display(), line_count, "skipped damaged lines");
        }
        let first = headers.first().unwrap_or(header);
        ensure!(
            (&first.scenario, &first.topology) == (&header.scenario, &header.topology),
            "{} has another scenario or topology than {}",
            path.display(),
            paths[0].display()
        );
        headers.push((**header).clone());
        // A replaced machine has a second history.
        let history = histories.entry(header.machine).or_default();
        ensure!(
            history.iter().all(|entry| entry.time != entries[0].time),
            "{} repeats a history of machine {}",
            path.display(),
            header.machine
        );
        history.extend(entries);
    }
    let RunHeader { scenario, topology, .. } = headers.first().context("no history was given")?;
    if let Some(machine) = failed_machines.iter().find(|index| **index >= topology.machine_count) {
        bail!(
            "--failed-machines has {machine}: expected an index below {}",
            topology.machine_count
        );
    }
    let histories: Vec<_> = (0..topology.machine_count)
        .map(|machine| histories.remove(&machine).unwrap_or_default())
        .collect();
    build_report(scenario, &Plan::new(scenario), topology, histories, failed_machines)
}

/// `histories` has one element per machine, in order.
pub(crate) fn build_report(
    scenario: &Scenario,
    plan: &Plan,
    topology: &Topology,
    mut histories: Vec<Vec<Entry>>,
    failed_machines: &[usize],
) -> anyhow::Result<Report> {
    histories.iter_mut().for_each(|entries| entries.sort_by_key(|entry| entry.time));
    let start = find_start_time(plan, &histories)?;
    let end = find_end_time(plan, &histories, start);
    // A running machine records its usage once per interval.
    let is_truncated = |entries: &[Entry]| {
        !is_complete(entries)
            && entries.last().is_none_or(|entry| entry.time + 2 * SAMPLE_INTERVAL < end)
    };
    let truncated_machines: Vec<_> =
        (0..histories.len()).filter(|machine| is_truncated(&histories[*machine])).collect();
    let (events, unchecked_ack_count) =
        collect_events(plan, topology, &histories, &truncated_machines);
    let unreadable_count = count_unreadable_chunks(&events);
    let mut report = evaluate_events(scenario, plan, events).finish();

    let lost_count = report.durability.lost_chunk_count;
    let is_ambiguous =
        |machine: &usize| topology.tabs.contains(*machine) && !failed_machines.contains(machine);
    let ambiguous_machines: Vec<_> = truncated_machines
        .into_iter()
        .filter(is_ambiguous)
        .map(|index| index.to_string())
        .collect();
    ensure!(
        ambiguous_machines.is_empty() || lost_count <= unreadable_count,
        "cannot tell whether {lost_count} chunks are lost: the histories of machines {machines} are \
         missing or end before the run does, and the final read failed for {unreadable_count} \
         chunks. Copy the histories after the commands have exited, or pass \
         --failed-machines {machines} if those machines failed",
        machines = ambiguous_machines.join(",")
    );
    let figures = summarize_run(plan, &histories, start, unchecked_ack_count);
    report.extra.insert("bench".to_owned(), figures);
    Ok(report)
}

/// Returns the start of the measured period.
fn find_start_time(plan: &Plan, histories: &[Vec<Entry>]) -> anyhow::Result<Timestamp> {
    let starts = (histories.iter().flatten())
        .filter(|entry| matches!(entry.kind, EntryKind::Event(EventKind::MeasurementStarted)))
        .map(|entry| entry.time);
    let earliest = starts.clone().min().context("the histories end before the measured period")?;
    let spread = starts.fold(earliest, Timestamp::max) - earliest;
    ensure!(
        spread < plan.duration + SETTLE_DURATION,
        "the histories are from different runs: their measured periods start {spread:.0?} apart"
    );
    Ok(earliest)
}

/// Returns the time after which no departure of a tab affects what is lost: the end of the final
/// read or, if that is incomplete, of the settling period and the recorded part of the read.
fn find_end_time(plan: &Plan, histories: &[Vec<Entry>], start: Timestamp) -> Timestamp {
    let is_read_result = |entry: &&Entry| {
        matches!(
            entry.kind,
            EntryKind::TitleVerified | EntryKind::Event(EventKind::PackUnreadable { .. })
        )
    };
    let settled_at = start + plan.duration + SETTLE_DURATION;
    match histories.iter().flatten().filter(is_read_result).map(|entry| entry.time).max() {
        Some(time) if count_unverified_revisions(plan, histories) == 0 => time,
        Some(time) => time.max(settled_at),
        None => settled_at,
    }
}

fn is_complete(entries: &[Entry]) -> bool {
    entries.iter().any(|entry| matches!(entry.kind, EntryKind::RunFinished))
}

fn count_unverified_revisions(plan: &Plan, histories: &[Vec<Entry>]) -> usize {
    let count_entries = |is_counted: fn(&EntryKind) -> bool| {
        histories.iter().flatten().filter(|entry| is_counted(&entry.kind)).count()
    };
    let upload_count =
        count_entries(|kind| matches!(kind, EntryKind::TitleSaved(ProcessName::Device(_))));
    let verified_count = count_entries(|kind| matches!(kind, EntryKind::TitleVerified));
    (plan.catalog.len() + upload_count).saturating_sub(verified_count)
}

/// Returns the report's `bench` object, and logs a warning for each reason to distrust the run.
fn summarize_run(
    plan: &Plan,
    histories: &[Vec<Entry>],
    start: Timestamp,
    unchecked_ack_count: usize,
) -> serde_json::Value {
    let summarize_machine = |(index, entries): (usize, &Vec<Entry>)| {
        let measured = entries
            .iter()
            .filter(|entry| entry.time > start && entry.time <= start + plan.duration);
        let samples: Vec<_> = measured
            .filter_map(|entry| match &entry.kind {
                EntryKind::Usage(sample) => Some(&**sample),
                _ => None,
            })
            .collect();
        MachineReport { index, is_complete: is_complete(entries), usage: summarize_usage(&samples) }
    };
    let machines: Vec<_> = histories.iter().enumerate().map(summarize_machine).collect();
    let (mut failures, mut faults) = (Vec::new(), Vec::new());
    for entry in histories.iter().flatten() {
        match &entry.kind {
            EntryKind::ProcessFailed { description } => failures.push(description),
            EntryKind::RouterFaultStarted { fault, router } => {
                let at_s = (entry.time - start).as_secs_f64();
                let kind = plan.router_faults[*fault].kind;
                faults.push(json!({ "at_s": at_s, "kind": kind, "router": router }));
            }
            _ => {}
        }
    }
    let unverified_count = count_unverified_revisions(plan, histories);
    let count_machines =
        |predicate: fn(&&MachineReport) -> bool| machines.iter().filter(predicate).count();
    for (count, subject) in [
        (failures.len(), "processes failed"),
        (unverified_count, "saved revisions were not read at the end"),
        (count_machines(|machine| !machine.is_complete), "machines have an incomplete history"),
        (
            count_machines(|machine| machine.usage.peak_busy_ratio > SATURATED_BUSY_RATIO),
            "machines ran out of CPU, which may have added latency",
        ),
    ] {
        if count > 0 {
            tracing::warn!("{count} {subject}; see `bench` in the report");
        }
    }
    json!({
        "machines": machines,
        "router_faults": faults,
        "process_failures": failures,
        "unverified_revision_count": unverified_count,
        "unchecked_ack_count": unchecked_ack_count,
    })
}
