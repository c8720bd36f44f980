//! Checks a history against the promises and summarizes it, in one pass and without storing it.

mod outages;
mod replicas;
mod seeks;
mod traffic;

use std::{collections::BTreeSet, time::Duration};

use blindcast_protocol::Timestamp;

use self::{
    replicas::{REPLICA_COUNT, Replicas},
    seeks::{SEEK_DEADLINE_MS, SeekSample, summarize_seeks},
    traffic::Traffic,
};
use crate::{
    Event, EventKind, Plan, Scenario,
    history::{SeekRecord, UploadOutcome},
    plan::SETTLE_DURATION,
    report::{
        DurabilityReport, HarnessReport, LoadReport, Percentiles, PlaybackReport, Promise,
        ReadReport, RepairReport, Report, UploadReport, Violations, compute_ratio,
    },
    scenario::{Fault, Load, convert_mbit_s_to_bytes_per_s},
};

/// Periodic traffic samples that arrive this long after the measured period still belong to it.
const SAMPLE_TOLERANCE: Duration = Duration::from_millis(500);

/// Audits and the final read keep finding damage. Damage that is detected later than this after the
/// measured period counts as undetected, because repair has had too little time for it.
const DAMAGE_DETECTION_CUTOFF: Duration = SETTLE_DURATION.saturating_sub(Duration::from_secs(10));

pub struct Evaluator<'a> {
    scenario: &'a Scenario,
    plan: &'a Plan,
    /// Start of the measured period.
    start: Option<Timestamp>,
    /// The state at the end of the settling period. Repair continues during the final read.
    settled: Option<DurabilityReport>,
    replicas: Replicas,
    traffic: Traffic,
    seeks: Vec<SeekSample>,
    violations: Violations,
    played_s: f64,
    stalled_s: f64,
    viewer_received_bytes: u64,
    wrong_bytes_count: u64,
    /// By device: how long the upload took, and how it ended.
    uploads: Vec<Option<(Duration, UploadOutcome)>>,
}

impl<'a> Evaluator<'a> {
    pub fn new(scenario: &'a Scenario, plan: &'a Plan) -> Self {
        Self {
            scenario,
            plan,
            start: None,
            settled: None,
            replicas: Replicas::new(plan),
            traffic: Traffic::new(plan.tabs.len(), scenario.routers.count),
            seeks: Vec::new(),
            violations: Violations::default(),
            played_s: 0.0,
            stalled_s: 0.0,
            viewer_received_bytes: 0,
            wrong_bytes_count: 0,
            uploads: vec![None; plan.devices.len()],
        }
    }

    /// Takes the next event in order of time. Panics on an index that is not in the plan.
    pub fn observe(&mut self, event: Event) {
        let now = event.time;
        let end = self.start.map(|start| start + self.plan.duration + SAMPLE_TOLERANCE);
        let is_measured = end.is_some_and(|end| now <= end);
        let measured_time = self.start.map_or(now, |start| now.min(start + self.plan.duration));
        if self.settled.is_none() && end.is_some_and(|end| now > end + SETTLE_DURATION) {
            self.replicas.mark_absent_packs();
            self.settled = Some(self.replicas.summarize_durability());
        }
        let (replicas, violations) = (&mut self.replicas, &mut self.violations);
        violations.set_time(self.start.map(|start| now - start));
        match event.kind {
            EventKind::MeasurementStarted => {
                self.start = Some(now);
                self.traffic.reset(now);
                replicas.repairs.clear();
                replicas.departed_bytes = 0;
            }
            EventKind::TabStarted { tab, id } => {
                replicas.start_tab(now, tab, id);
                self.traffic.set_online(measured_time, tab, true);
            }
            EventKind::TabStopped { tab } => {
                replicas.stop_tab(now, tab);
                self.traffic.set_online(measured_time, tab, false);
            }
            EventKind::TabPaused { tab } => replicas.set_responsive(tab, None),
            EventKind::TabResumed { tab } => replicas.set_responsive(tab, Some(now)),
            EventKind::PackStored { tab, pack, length, chunk_count } => {
                replicas.store_pack(now, tab, pack, length, chunk_count);
            }
            EventKind::PackDeleted { tab, pack } => {
                replicas.delete_pack(now, tab, pack, violations)
            }
            EventKind::PackDamaged { tab, pack } => replicas.damage_pack(now, tab, pack),
            EventKind::DamageDetected { tab, pack } => {
                if end.is_none_or(|end| now <= end + DAMAGE_DETECTION_CUTOFF) {
                    replicas.detect_damage(now, tab, pack);
                }
            }
            EventKind::PackReconstructed { pack } => replicas.mark_reconstructed(pack),
            EventKind::PackArchived { pack } => replicas.mark_archived(pack),
            EventKind::PackUnreadable { pack } => replicas.mark_unreadable(pack),
            EventKind::PackAcknowledged { pack, holders } => {
                replicas.check_acknowledgement(now, pack, &holders, violations);
            }
            EventKind::RevisionSaved { packs, stripes } => {
                stripes.into_iter().for_each(|stripe| replicas.outages.add_stripe(stripe));
                packs.into_iter().for_each(|pack| replicas.save_pack(now, pack, violations));
            }
            EventKind::UploadFinished { device, started_at, outcome } => {
                self.uploads[device].get_or_insert((now - started_at, outcome));
            }
            EventKind::SeekFinished(record) => self.observe_seek(now, *record),
            EventKind::PlaybackFinished { played_s, stalled_s, received_bytes, .. } => {
                self.played_s += played_s;
                self.stalled_s += stalled_s;
                self.viewer_received_bytes += received_bytes;
            }
            EventKind::WrongBytesRead { title, track, segment } => {
                self.wrong_bytes_count += 1;
                let text = format!("wrong bytes for {segment:?} of {track:?} of title {title}");
                violations.add(Promise::P3, text);
            }
            EventKind::SavedTitleNotFound { title } => {
                violations
                    .add(Promise::P2, format!("saved title {title} was reported as not found"));
            }
            EventKind::SecretExposed { description } => violations.add(Promise::P5, description),
            EventKind::TabTraffic { tab, traffic } => {
                self.traffic.add_tab_traffic(tab, traffic, is_measured);
            }
            EventKind::RouterTraffic { router, traffic } => {
                self.traffic.add_router_traffic(router, traffic, is_measured);
            }
        }
    }

    /// Returns whether every saved pack has three replicas and no other pack has any.
    /// The cost is linear in the number of packs.
    pub fn is_converged(&self) -> bool {
        let durability = self.replicas.summarize_durability();
        durability.under_replicated_pack_count == 0 && durability.orphan_chunk_count == 0
    }

    pub fn finish(mut self) -> Report {
        let start = self.start.unwrap_or_default();
        if self.settled.is_none() {
            self.replicas.mark_absent_packs();
        }
        let mut durability = self.replicas.summarize_durability();
        if let Some(settled) = self.settled.take() {
            let DurabilityReport { lost_chunk_count, lost_bytes, lost_packs, .. } = durability;
            durability = DurabilityReport { lost_chunk_count, lost_bytes, lost_packs, ..settled };
        }
        let is_direct = |tab: &usize| !self.scenario.links[self.plan.tabs[*tab].link].relay_only;
        let tab_count = self.replicas.list_honest_running_tabs().filter(is_direct).count();
        let required_bytes =
            REPLICA_COUNT as u64 * (durability.saved_bytes + durability.parity_bytes);
        durability.required_quota_ratio = compute_ratio(
            required_bytes as f64,
            tab_count as f64 * self.scenario.tabs.get_quota_bytes() as f64,
        );
        // No repair can restore replicas that do not fit, but a third gives way to a second.
        let fitting_replica_count = REPLICA_COUNT as f64 / durability.required_quota_ratio;
        let repairable_count = match fitting_replica_count {
            3.0.. => durability.under_replicated_pack_count,
            2.0.. => durability.endangered_pack_count,
            _ => 0,
        };
        self.violations.set_time(None);
        for (promise, count, subject) in [
            (Promise::P2, durability.lost_chunk_count, "saved chunks are lost"),
            (Promise::P6, durability.orphan_chunk_count, "stored chunks are unreferenced"),
            (Promise::P7, repairable_count, "saved packs lack a replica"),
        ] {
            if count > 0 {
                self.violations.add(promise, format!("{count} {subject} at the end of the run"));
            }
        }
        let summarize_load = |load: Option<usize>| {
            let is_selected = |sample: &&SeekSample| load.is_none_or(|load| load == sample.load);
            let samples: Vec<_> = self.seeks.iter().filter(is_selected).collect();
            summarize_seeks(&samples, self.scenario.links.len(), start)
        };
        let loads = self.scenario.loads.iter().enumerate().map(|(index, load)| match load {
            Load::Seek(_) => LoadReport { kind: "seek", seek: Some(summarize_load(Some(index))) },
            Load::Premiere(_) => {
                LoadReport { kind: "premiere", seek: Some(summarize_load(Some(index))) }
            }
            Load::Upload(_) => LoadReport { kind: "upload", seek: None },
        });
        let lags =
            self.seeks.iter().map(|sample| sample.record.started_at - sample.record.scheduled_at);
        let planned_seek_count: usize =
            self.plan.viewers.iter().map(|viewer| viewer.seeks.len()).sum();
        Report {
            name: self.scenario.name.clone(),
            seed: self.scenario.seed,
            seek: summarize_load(None),
            loads: loads.collect(),
            playback: PlaybackReport {
                stall_ratio: compute_ratio(self.stalled_s, self.played_s),
                played_s: self.played_s,
            },
            read: ReadReport { wrong_bytes_count: self.wrong_bytes_count },
            durability,
            upload: self.summarize_uploads(),
            repair: self.summarize_repairs(start),
            tab: self.traffic.summarize_tabs(start + self.plan.duration),
            router: self.traffic.summarize_routers(self.viewer_received_bytes),
            harness: HarnessReport {
                schedule_lag_p99_ms: Percentiles::new(lags.map(|lag| lag.as_secs_f64() * 1e3))
                    .get(0.99),
                missing_seek_count: planned_seek_count.saturating_sub(self.seeks.len()),
            },
            violations: self.violations,
            extra: serde_json::Map::new(),
        }
    }

    fn observe_seek(&mut self, now: Timestamp, record: SeekRecord) {
        let viewer = &self.plan.viewers[record.viewer];
        let latency_ms = match record.error {
            Some(_) => f64::INFINITY,
            None => (now - record.scheduled_at).as_secs_f64() * 1e3,
        };
        let is_reachable =
            record.packs.iter().all(|pack| self.replicas.is_reachable(*pack, record.scheduled_at));
        if is_reachable && latency_ms > SEEK_DEADLINE_MS {
            let result = record.error.clone().unwrap_or_else(|| format!("{latency_ms:.0} ms"));
            let text =
                format!("seek of viewer {} to {:?}: {result}", record.viewer, record.segment);
            self.violations.add(Promise::P4, text);
        }
        self.viewer_received_bytes += record.received_bytes;
        let (load, link) = (viewer.load, viewer.link);
        self.seeks.push(SeekSample { record, load, link, latency_ms, is_reachable });
    }

    fn summarize_uploads(&self) -> UploadReport {
        let (mut saved_titles, mut errors) = (BTreeSet::new(), Vec::new());
        let (mut source_bytes, mut capacity_bytes) = (0.0, 0.0);
        for (index, (device, upload)) in self.plan.devices.iter().zip(&self.uploads).enumerate() {
            match upload {
                Some((duration, UploadOutcome::Saved)) => {
                    saved_titles.insert(device.content.title);
                    let uplink_mbit_s = self.scenario.links[device.link].uplink_mbit_s;
                    source_bytes += device.content.compute_source_length() as f64;
                    capacity_bytes +=
                        duration.as_secs_f64() * convert_mbit_s_to_bytes_per_s(uplink_mbit_s);
                }
                Some((_, UploadOutcome::Aborted)) => {}
                Some((_, UploadOutcome::Failed { reason })) => {
                    errors.push(format!("device {index}: {reason}"))
                }
                None => errors.push(format!("device {index}: the upload did not end")),
            }
        }
        UploadReport {
            saved_count: saved_titles.len(),
            error_count: errors.len(),
            goodput_ratio: compute_ratio(source_bytes, capacity_bytes),
            early_ack_count: self.replicas.early_ack_count,
            duplicate_set_count: self.replicas.duplicate_set_count,
            errors,
        }
    }

    fn summarize_repairs(&self, start: Timestamp) -> RepairReport {
        let collect_durations = |departed_before: Timestamp| {
            let repairs = self.replicas.repairs.iter();
            let repaired = repairs.map(|sample| (sample.departed_at, f64::from(sample.duration_s)));
            let unrepaired = self.replicas.list_unrepaired().map(|time| (time, f64::INFINITY));
            let samples = repaired.chain(unrepaired).filter(|(time, _)| *time < departed_before);
            Percentiles::new(samples.map(|(_, duration_s)| duration_s))
        };
        let tab_fault_times = self.scenario.faults.iter().filter_map(|fault| match fault {
            Fault::CloseTabs(fault) | Fault::PauseTabs(fault) => Some(fault.at_s),
            Fault::DamageStores(fault) => Some(fault.at_s),
            _ => None,
        });
        let first_tab_fault = tab_fault_times.reduce(f64::min).map(Duration::from_secs_f64);
        let durations = collect_durations(Timestamp(u64::MAX));
        RepairReport {
            bytes: self.traffic.repair_bytes,
            departed_bytes: self.replicas.departed_bytes,
            count: self.replicas.repairs.len(),
            p50_s: durations.get(0.5),
            p99_s: durations.get(0.99),
            p99_before_tab_faults_s: match first_tab_fault {
                Some(offset) => collect_durations(start + offset).get(0.99),
                None => durations.get(0.99),
            },
        }
    }
}
