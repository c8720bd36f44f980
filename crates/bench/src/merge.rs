//! Builds one report from the histories of a run's machines.
//!
//! A machine that failed leaves a partial history or none. Its tabs count as departed from its last
//! entry, and acknowledgements that name them afterwards cannot be checked. The report says so.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use blindcast_format::{PeerId, SigningKey};
use blindcast_harness::{Evaluator, Event, EventKind, Plan, Report, Scenario};
use blindcast_protocol::Timestamp;
use serde::Serialize;
use serde_json::json;

use crate::{
    history::{Entry, EntryKind, HistoryReader, RunHeader},
    nodes::ProcessName,
    topology::Topology,
    usage::{UsageSummary, summarize_usage},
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

pub(crate) fn merge_files(paths: &[PathBuf]) -> anyhow::Result<Report> {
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
    let histories: Vec<_> = (0..topology.machine_count)
        .map(|machine| histories.remove(&machine).unwrap_or_default())
        .collect();
    build_report(scenario, &Plan::new(scenario), topology, histories)
}

/// `histories` has one element per machine, in order.
pub(crate) fn build_report(
    scenario: &Scenario,
    plan: &Plan,
    topology: &Topology,
    mut histories: Vec<Vec<Entry>>,
) -> anyhow::Result<Report> {
    histories.iter_mut().for_each(|entries| entries.sort_by_key(|entry| entry.time));
    let entries = || histories.iter().flatten();
    let start = entries()
        .find(|entry| matches!(entry.kind, EntryKind::Event(EventKind::MeasurementStarted)))
        .context("the histories end before the measured period")?
        .time;
    let (events, unchecked_ack_count) = collect_events(plan, topology, &histories);
    let mut report = evaluate_events(scenario, plan, events).finish();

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
    let (mut saved_count, mut verified_count) = (0, 0);
    for entry in entries() {
        match &entry.kind {
            EntryKind::ProcessFailed { description } => failures.push(description),
            EntryKind::RouterFaultStarted { fault, router } => {
                let at_s = (entry.time - start).as_secs_f64();
                let kind = plan.router_faults[*fault].kind;
                faults.push(json!({ "at_s": at_s, "kind": kind, "router": router }));
            }
            EntryKind::TitleSaved(ProcessName::Device(_)) => saved_count += 1,
            EntryKind::TitleVerified => verified_count += 1,
            _ => {}
        }
    }
    let unverified_count = (plan.catalog.len() + saved_count).saturating_sub(verified_count);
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
    let figures = json!({
        "machines": machines,
        "router_faults": faults,
        "process_failures": failures,
        "unverified_revision_count": unverified_count,
        "unchecked_ack_count": unchecked_ack_count,
    });
    report.extra.insert("bench".to_owned(), figures);
    Ok(report)
}

/// Feeds `events` to a new evaluator in order of time.
pub(crate) fn evaluate_events<'a>(
    scenario: &'a Scenario,
    plan: &'a Plan,
    mut events: Vec<Event>,
) -> Evaluator<'a> {
    events.sort_by_key(|event| event.time);
    let mut evaluator = Evaluator::new(scenario, plan);
    let mut has_started = false;
    for event in events {
        // Every machine records the start.
        if event.kind != EventKind::MeasurementStarted || !std::mem::replace(&mut has_started, true)
        {
            evaluator.observe(event);
        }
    }
    evaluator
}

/// Returns the events of one machine's `entries`, and stops its tabs wherever the machine failed.
pub(crate) fn extract_events(entries: &[Entry], has_failed: bool) -> Vec<Event> {
    let (mut events, mut running_tabs) = (Vec::new(), BTreeSet::new());
    let mut last_time = Timestamp::default();
    let stop_tabs = |tabs: BTreeSet<usize>, time| {
        tabs.into_iter().map(move |tab| Event { time, kind: EventKind::TabStopped { tab } })
    };
    for entry in entries {
        match &entry.kind {
            EntryKind::RunStarted(_) => {
                events.extend(stop_tabs(std::mem::take(&mut running_tabs), last_time));
            }
            EntryKind::Event(kind) => {
                match kind {
                    EventKind::TabStarted { tab, .. } => running_tabs.insert(*tab),
                    EventKind::TabStopped { tab } => running_tabs.remove(tab),
                    _ => false,
                };
                events.push(Event { time: entry.time, kind: kind.clone() });
            }
            _ => {}
        }
        last_time = entry.time;
    }
    if has_failed {
        events.extend(stop_tabs(running_tabs, last_time));
    }
    events
}

fn is_complete(entries: &[Entry]) -> bool {
    entries.iter().any(|entry| matches!(entry.kind, EntryKind::RunFinished))
}

/// Returns all events but the acknowledgements that name an unobserved tab, and their number.
fn collect_events(
    plan: &Plan,
    topology: &Topology,
    histories: &[Vec<Entry>],
) -> (Vec<Event>, usize) {
    let mut events = Vec::new();
    let mut observed_until: BTreeMap<PeerId, Timestamp> = BTreeMap::new();
    for (machine, entries) in histories.iter().enumerate() {
        events.extend(extract_events(entries, !is_complete(entries)));
        if !is_complete(entries) {
            let end = entries.last().map(|entry| entry.time).unwrap_or_default();
            for tab in topology.tabs.list_nodes(machine, plan.tabs.len()) {
                let key = SigningKey::from_seed(&plan.tabs[tab].seed).get_public_key();
                observed_until.insert(key.to_peer_id(), end);
            }
        }
    }
    let event_count = events.len();
    events.retain(|event| match &event.kind {
        EventKind::PackAcknowledged { holders, .. } => {
            holders.iter().all(|id| observed_until.get(id).is_none_or(|end| event.time <= *end))
        }
        _ => true,
    });
    let unchecked_ack_count = event_count - events.len();
    (events, unchecked_ack_count)
}
