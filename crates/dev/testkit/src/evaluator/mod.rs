//! Checks a history against the promises and summarizes it, in one pass and without storing it.

mod activity;
mod archives;
mod breakdown;
mod orphans;
mod outages;
mod playback;
mod reachability;
mod replicas;
mod seeks;
mod traffic;
mod withdrawals;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_format::PackSerial;
use blindcast_protocol::Timestamp;

use self::{
    activity::RouterSamples,
    archives::ArchiveLoad,
    orphans::DeferredOrphans,
    playback::PlaybackTotals,
    replicas::{REPLICA_COUNT, Replicas},
    seeks::{SEEK_DEADLINE_MS, SeekSample, find_peak_period_s, summarize_seeks},
    traffic::Traffic,
    withdrawals::Withdrawals,
};
use crate::{
    Event, EventKind, Plan, Scenario,
    history::{SeekRecord, UploadOutcome},
    network::compute_failed_pair_ratio,
    plan::{Action, SETTLE_DURATION},
    report::{
        DurabilityReport, HarnessReport, LoadReport, NetworkReport, Percentiles, Promise,
        ReadReport, RepairReport, Report, SeekReport, ServerReport, UploadReport, Violations,
        compute_ratio,
    },
    scenario::{Fault, Load, convert_mbit_s_to_bytes_per_s},
};

/// Periodic traffic samples that arrive this long after the measured period still belong to it.
const SAMPLE_TOLERANCE: Duration = Duration::from_millis(500);

/// Audits and the final read keep finding damage. Damage that is detected later than this after the
/// measured period counts as undetected, because repair has had too little time for it.
const DAMAGE_DETECTION_CUTOFF: Duration = SETTLE_DURATION.saturating_sub(Duration::from_secs(10));

/// A load that is stalled for a larger share of its playback breaks P4.
pub const MAX_STALL_RATIO: f64 = 0.01;

pub struct Evaluator<'a> {
    scenario: &'a Scenario,
    plan: &'a Plan,
    /// Start of the measured period.
    start: Option<Timestamp>,
    /// The state at the end of the settling period. Repair continues during the final read.
    settled: Option<DurabilityReport>,
    /// Uploads that had not ended when `settled` was recorded.
    unfinished_upload_count: usize,
    deferred_orphans: Option<DeferredOrphans>,
    /// The device that received each pack's acknowledgement.
    pack_devices: BTreeMap<PackSerial, usize>,
    replicas: Replicas,
    traffic: Traffic,
    router_samples: RouterSamples,
    seeks: Vec<SeekSample>,
    /// By viewer and planned time of the seek, until [`Self::finish`] adds them to the samples.
    full_quality_delays_ms: BTreeMap<(usize, Timestamp), f64>,
    violations: Violations,
    /// The traffic since the middle of the measured period.
    late_traffic: Option<Traffic>,
    playback: PlaybackTotals,
    archive_load: ArchiveLoad,
    withdrawals: Withdrawals,
    viewer_received_bytes: u64,
    /// Routers and archives count the final read like a viewer, and the report must not.
    has_final_read_started: bool,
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
            unfinished_upload_count: 0,
            deferred_orphans: None,
            pack_devices: BTreeMap::new(),
            replicas: Replicas::new(scenario, plan),
            traffic: Traffic::new(plan.tabs.len(), scenario.routers.count),
            router_samples: RouterSamples::new(&scenario.routers),
            seeks: Vec::new(),
            full_quality_delays_ms: BTreeMap::new(),
            violations: Violations::default(),
            late_traffic: None,
            playback: PlaybackTotals::default(),
            archive_load: ArchiveLoad::default(),
            withdrawals: Withdrawals::default(),
            viewer_received_bytes: 0,
            has_final_read_started: false,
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
        if let Some(end) = end.filter(|end| self.settled.is_none() && now > *end + SETTLE_DURATION)
        {
            self.replicas.mark_absent_packs();
            self.settled = Some(self.replicas.summarize_durability());
            let devices = Vec::from_iter(
                (0..self.uploads.len()).filter(|device| self.uploads[*device].is_none()),
            );
            self.unfinished_upload_count = devices.len();
            let extension = self.plan.get_upload_extension(self.scenario.routers.count);
            self.deferred_orphans = (!devices.is_empty() && !extension.is_zero()).then(|| {
                DeferredOrphans::new(end + SETTLE_DURATION + extension, devices, &self.replicas)
            });
        }
        if let Some(orphans) = &mut self.deferred_orphans {
            orphans.check_deadline(now, &self.replicas);
        }
        if let Some(middle) = self.start.map(|start| start + self.plan.duration / 2)
            && self.late_traffic.is_none()
            && now > middle + SAMPLE_TOLERANCE
        {
            self.late_traffic.insert(self.traffic.clone()).reset(middle);
        }
        let traffic_totals = std::iter::once(&mut self.traffic).chain(&mut self.late_traffic);
        let (replicas, violations) = (&mut self.replicas, &mut self.violations);
        violations.set_time(self.start.map(|start| now - start));
        match event.kind {
            EventKind::MeasurementStarted => {
                self.start = Some(now);
                self.traffic.reset(now);
                replicas.repairs.clear();
                (replicas.departed_bytes, replicas.upload_copy_bytes) = (0, 0);
            }
            EventKind::TabStarted { tab, id } => {
                replicas.start_tab(now, tab, id);
                traffic_totals.for_each(|totals| totals.set_online(measured_time, tab, true));
            }
            EventKind::TabStopped { tab } => {
                replicas.stop_tab(now, tab);
                traffic_totals.for_each(|totals| totals.set_online(measured_time, tab, false));
            }
            EventKind::TabPaused { tab } => replicas.set_responsive(now, tab, false),
            EventKind::TabResumed { tab } => replicas.set_responsive(now, tab, true),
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
            EventKind::ArchiveStarted { archive } => {
                replicas.set_archive_running(now, archive, true)
            }
            EventKind::ArchiveStopped { archive } => {
                replicas.set_archive_running(now, archive, false)
            }
            EventKind::ArchiveErased { archive } => replicas.erase_archive(archive),
            EventKind::PackArchived { archive, pack } => replicas.mark_archived(now, archive, pack),
            EventKind::ArchivedPackDeleted { archive, pack } => {
                replicas.delete_archived_pack(now, archive, pack, violations)
            }
            EventKind::ArchiveTraffic { interval_s, sent_bytes, direct_viewer_bytes } => {
                if !self.has_final_read_started {
                    self.archive_load.viewer_bytes += direct_viewer_bytes;
                }
                if is_measured {
                    self.archive_load.add_traffic(interval_s, sent_bytes, replicas.can_refill());
                }
            }
            EventKind::EdgeTraffic { sent_bytes, filled_bytes } => {
                if !self.has_final_read_started {
                    self.traffic.edge_sent_bytes += sent_bytes;
                    self.traffic.edge_filled_bytes += filled_bytes;
                }
            }
            EventKind::FinalReadStarted => self.has_final_read_started = true,
            EventKind::ChunksRequested { pack, byte_count } => {
                self.archive_load.add_request(byte_count, replicas.is_on_tab(pack))
            }
            EventKind::ViewerFinished { received_bytes, duplicate_bytes } => {
                self.playback.add_traffic(received_bytes, duplicate_bytes)
            }
            EventKind::ReadFailureChanged { machine, is_failing } => {
                replicas.set_reads_failing(now, machine, is_failing)
            }
            EventKind::DeletionRequested { packs } => {
                packs.into_iter().for_each(|pack| replicas.mark_retained(now, pack))
            }
            EventKind::AccessWithdrawn { title } => {
                _ = self.withdrawals.confirmation_times.insert(title, now)
            }
            EventKind::AccessGranted { title, requested_at } => {
                _ = self.withdrawals.last_read_times.insert(title, requested_at)
            }
            EventKind::PlaybackStalled { viewer, packs, requested_at, stalled_s } => {
                if !replicas.reachability.is_reachable(&packs, requested_at..now) {
                    self.playback.add_unreachable_stall(self.plan.viewers[viewer].load, stalled_s);
                }
            }
            EventKind::PackUnreadable { pack } => replicas.mark_unreadable(pack),
            EventKind::PackAcknowledged { device, pack, holders } => {
                self.pack_devices.extend(device.map(|device| (pack, device)));
                replicas.check_acknowledgement(now, pack, &holders, violations);
            }
            EventKind::RevisionSaved { packs, stripes } => {
                stripes.into_iter().for_each(|stripe| replicas.outages.add_stripe(stripe));
                packs.into_iter().for_each(|pack| replicas.save_pack(now, pack, violations));
            }
            EventKind::UploadConfirmed { packs } => replicas.check_upload(now, &packs, violations),
            EventKind::UploadFinished { device, started_at, outcome } => {
                self.uploads[device].get_or_insert((now - started_at, outcome));
            }
            EventKind::SeekFinished(record) => self.observe_seek(now, *record),
            EventKind::PlaybackFinished {
                viewer,
                played_s,
                stalled_s,
                received_bytes,
                quality,
            } => {
                self.playback.add_playback(
                    &self.plan.viewers[viewer],
                    played_s,
                    stalled_s,
                    quality,
                );
                self.viewer_received_bytes += received_bytes;
            }
            EventKind::FullQualityPlayed { viewer, scheduled_at, delay_ms } => {
                self.full_quality_delays_ms.insert((viewer, scheduled_at), delay_ms);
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
                traffic_totals.for_each(|totals| totals.add_tab_traffic(tab, traffic, is_measured));
            }
            EventKind::RouterTraffic { router, mut traffic } => {
                if self.has_final_read_started {
                    (traffic.viewer_bytes, traffic.forwarded_bytes) = (0, 0);
                }
                if let Some(start) = self.start.filter(|_| is_measured) {
                    self.router_samples.add_sample(router, now - start, &traffic);
                }
                self.traffic.add_router_traffic(router, traffic, is_measured);
            }
        }
    }

    /// Returns whether every saved pack has its required replicas and no other pack has any.
    /// The cost is linear in the number of packs.
    pub fn is_converged(&self) -> bool {
        let durability = self.replicas.summarize_durability();
        durability.under_replicated_pack_count == 0 && durability.orphan_chunk_count == 0
    }

    /// Checks P2, P6 and P7 on the final state of the stores.
    fn check_durability(&mut self) -> DurabilityReport {
        if self.settled.is_none() {
            self.replicas.mark_absent_packs();
        }
        let mut durability = self.replicas.summarize_durability();
        if let Some(settled) = self.settled.take() {
            let DurabilityReport { lost_chunk_count, lost_bytes, lost_packs, .. } = durability;
            durability = DurabilityReport { lost_chunk_count, lost_bytes, lost_packs, ..settled };
        }
        if let Some(orphans) = self.deferred_orphans.take() {
            durability.orphan_chunk_count =
                orphans.count_chunks(&self.replicas, &self.pack_devices);
        }
        let (required_bytes, quota_bytes) = self.replicas.get_required_and_quota_bytes();
        durability.required_quota_ratio = compute_ratio(required_bytes, quota_bytes);
        let [absent, single, _] = durability.unarchived_pack_counts_by_replica_count;
        // No repair can restore replicas that do not fit. But no usable quota may stay free, and a
        // third replica gives way to the second one of an unarchived pack.
        let fitting_replica_count = REPLICA_COUNT as f64 / durability.required_quota_ratio;
        let repairable_count = match fitting_replica_count {
            3.0.. => durability.under_replicated_pack_count - durability.optional_pack_count,
            2.0.. => absent + single,
            _ => 0,
        };
        let orphan_subject = match self.unfinished_upload_count {
            0 => "stored chunks are unreferenced",
            _ => "stored chunks are unreferenced, and an upload is still running",
        };
        for (promise, count, subject) in [
            (Promise::P2, durability.lost_chunk_count, "saved chunks are lost"),
            (Promise::P6, durability.orphan_chunk_count, orphan_subject),
            (Promise::P7, repairable_count, "saved packs lack a replica"),
            (
                Promise::P7,
                if repairable_count == 0 { durability.placeable_pack_count } else { 0 },
                "saved packs lack a replica that fits into free quota",
            ),
        ] {
            if count > 0 {
                self.violations.add(promise, format!("{count} {subject} at the end of the run"));
            }
        }
        durability
    }

    /// Adds a failed seek for each planned one that has no record. Returns their number.
    fn fail_unfinished_seeks(&mut self, start: Timestamp) -> usize {
        let recorded = self.seeks.iter().map(|sample| &sample.record);
        let recorded: BTreeSet<_> = recorded.map(|seek| (seek.viewer, seek.scheduled_at)).collect();
        let recorded_count = self.seeks.len();
        for plan in &self.plan.viewers {
            for &(offset, segment) in &plan.seeks {
                let (viewer, scheduled_at) = (plan.viewer, start + offset);
                if !recorded.contains(&(viewer, scheduled_at)) {
                    let error = Some("the seek did not end".into());
                    let record =
                        SeekRecord { error, ..SeekRecord::new(viewer, segment, scheduled_at) };
                    self.observe_seek(scheduled_at, record);
                }
            }
        }
        self.seeks.len() - recorded_count
    }

    fn summarize_seeks(&self, load: Option<usize>, start: Timestamp) -> SeekReport {
        let is_selected = |sample: &&SeekSample| load.is_none_or(|load| load == sample.load);
        let samples: Vec<_> = self.seeks.iter().filter(is_selected).collect();
        let playback_ratios = (0..self.scenario.links.len()).map(Some).map(|link| {
            (self.playback.get_stall_ratio(load, link), self.playback.get_quality_ratio(load, link))
        });
        summarize_seeks(self.scenario, &samples, playback_ratios, start)
    }

    /// Summarizes the load of index `load`, and checks its stalls.
    fn check_load(&mut self, load: usize, start: Timestamp) -> LoadReport {
        let kind = match self.scenario.loads[load] {
            Load::Seek(_) => "seek",
            Load::Premiere(_) => "premiere",
            Load::Upload(_) => "upload",
        };
        let stall_ratio = self.playback.get_stall_ratio(Some(load), None);
        if stall_ratio > MAX_STALL_RATIO {
            let text =
                format!("load {load} stalled for {:.2}% of its playback", stall_ratio * 100.0);
            self.violations.add(Promise::P4, text);
        }
        let premiere_viewer =
            self.plan.viewers.iter().find(|viewer| kind == "premiere" && viewer.load == load);
        LoadReport {
            kind,
            seek: (kind != "upload").then(|| self.summarize_seeks(Some(load), start)),
            stall_ratio,
            unreachable_stall_ratio: self.playback.get_unreachable_stall_ratio(load),
            quality_ratio: self.playback.get_quality_ratio(Some(load), None),
            segment_size_ratio: premiere_viewer.and_then(|viewer| {
                let (_, segment) = viewer.seeks.first()?;
                Some(self.plan.catalog[viewer.title].compute_segment_size_ratio(*segment))
            }),
        }
    }

    pub fn finish(mut self) -> Report {
        let start = self.start.unwrap_or_default();
        self.violations.set_time(None);
        let durability = self.check_durability();
        let withdrawn_titles = self.plan.actions.iter().filter_map(|(_, action)| match action {
            Action::Withdraw { title, .. } => Some(*title),
            _ => None,
        });
        let withdrawal = self.withdrawals.check(withdrawn_titles, &mut self.violations);
        let missing_seek_count = self.fail_unfinished_seeks(start);
        for SeekSample { record, full_quality_ms, .. } in &mut self.seeks {
            let delay_ms = self.full_quality_delays_ms.get(&(record.viewer, record.scheduled_at));
            *full_quality_ms = delay_ms.copied().unwrap_or(*full_quality_ms);
        }
        let loads =
            (0..self.scenario.loads.len()).map(|load| self.check_load(load, start)).collect();
        let lags =
            self.seeks.iter().map(|sample| sample.record.started_at - sample.record.scheduled_at);
        let is_premiere = |load: &Load| matches!(load, Load::Premiere(_));
        let has_premiere = self.scenario.loads.iter().any(is_premiere);
        let peak_seeks = (self.seeks.iter())
            .filter(|sample| is_premiere(&self.scenario.loads[sample.load]) == has_premiere);
        let peak_period_s = find_peak_period_s(peak_seeks, start);
        let activities = self.router_samples.summarize(peak_period_s);
        Report {
            name: self.scenario.name.clone(),
            seed: self.scenario.seed,
            seek: self.summarize_seeks(None, start),
            loads,
            playback: self.playback.summarize(),
            network: NetworkReport { failed_pair_ratio: compute_failed_pair_ratio(self.scenario) },
            archive: self.archive_load.summarize(self.scenario),
            read: ReadReport { wrong_bytes_count: self.wrong_bytes_count },
            withdrawal,
            durability,
            upload: self.summarize_uploads(),
            repair: self.summarize_repairs(start),
            tab: self
                .traffic
                .summarize_tabs(self.late_traffic.as_ref(), start + self.plan.duration),
            router: self.traffic.summarize_routers(
                self.viewer_received_bytes,
                peak_period_s,
                activities,
            ),
            server: ServerReport {
                viewer_bytes_ratio: compute_ratio(
                    (self.traffic.sum_distinct_viewer_bytes() + self.archive_load.viewer_bytes)
                        as f64,
                    self.viewer_received_bytes as f64,
                ),
            },
            harness: HarnessReport {
                schedule_lag_p99_ms: Percentiles::new(lags.map(|lag| lag.as_secs_f64() * 1e3))
                    .get(0.99),
                missing_seek_count,
            },
            violations: self.violations,
            extra: serde_json::Map::new(),
        }
    }

    fn observe_seek(&mut self, now: Timestamp, record: SeekRecord) {
        let viewer = &self.plan.viewers[record.viewer];
        let latency_start = self.replicas.reachability.find_latency_start(
            &record.packs,
            record.scheduled_at..now,
            Duration::from_secs_f64(SEEK_DEADLINE_MS / 1e3),
        );
        let is_reachable = latency_start.is_some();
        let latency_start = latency_start.unwrap_or(record.scheduled_at);
        let latency_ms = match record.error {
            Some(_) => f64::INFINITY,
            None => (now - latency_start).as_secs_f64() * 1e3,
        };
        if is_reachable && latency_ms > SEEK_DEADLINE_MS {
            let result = record.error.clone().unwrap_or_else(|| format!("{latency_ms:.0} ms"));
            let mut text =
                format!("seek of viewer {} to {:?}: {result}", record.viewer, record.segment);
            if latency_start > record.scheduled_at {
                text += &format!(", with a replica reachable for {:.3?}", now - latency_start);
            }
            self.violations.add(Promise::P4, text);
        }
        self.viewer_received_bytes += record.received_bytes;
        let (load, link, full_quality_ms) = (viewer.load, viewer.link, f64::INFINITY);
        self.seeks.push(SeekSample {
            record,
            load,
            link,
            latency_ms,
            full_quality_ms,
            is_reachable,
        });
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
            bytes: self.traffic.repair_bytes.saturating_sub(self.replicas.upload_copy_bytes),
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
