//! Runs a scenario: warm-up, the measured period, settling, and a final read.

mod clients;
mod preload;
mod setup;

use std::{
    cmp::Reverse,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use blindcast_format::TicketId;
use blindcast_protocol::Timestamp;
use blindcast_router_core::RouterStatistics;
use blindcast_testkit::{
    Evaluator, Event, EventKind, Plan, Report, Scenario,
    plan::{Action, SETTLE_DURATION},
    random::derive_seed,
    scenario::Load,
    workload::SavedTitle,
};
use serde_json::{Value, json};

pub use self::preload::model_revision;
use crate::{
    ActorId, World,
    applications::{DeviceApplication, VerifierApplication, WithdrawingOwner},
    engine::HistoryBatch,
    network::AccessLink,
    signal::Control,
};

/// Virtual time between transfers of the history to the evaluator.
const EPOCH_DURATION: Duration = Duration::from_secs(2);

/// Samples of the cluster's state in the measured period.
const TIMELINE_SAMPLE_COUNT: u32 = 60;

/// Virtual time that is allowed for uploading the catalog, and for the final read.
const PHASE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The final read covers every title with real bytes, and modeled titles up to this many bytes.
const MAX_VERIFIED_BYTES: u64 = 10_000_000_000;

/// The links of the final read expire, so that a router whose clock stays ahead refuses them.
const FINAL_LINK_VALIDITY: Duration = PHASE_TIMEOUT;

/// Rate of the harness's own clients, which upload the catalog and read it back.
const HARNESS_LINK_MBIT_S: f64 = 1000.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Without it, the scenario's size decides. It changes no result.
    pub thread_count: Option<usize>,
    /// Uploads the catalog instead of modeling it, and scans all traffic for plaintext and keys.
    pub has_real_bytes: bool,
    /// Each device deletes its title once it is saved, and uploads it again.
    pub reuploads_titles: bool,
    /// See `WorldConfig::has_large_units`.
    pub has_large_units: bool,
    /// Prints each sample of the timeline on standard error.
    pub prints_progress: bool,
}

/// Runs `scenario`. The report does not depend on the machine or on the thread count, but for its
/// `sim.resources` field.
pub fn simulate(scenario: &Scenario, options: Options) -> anyhow::Result<Report> {
    let has_one_device = |load: &Load| !matches!(load, Load::Upload(load) if load.device_count > 1);
    anyhow::ensure!(
        !options.reuploads_titles || scenario.loads.iter().all(has_one_device),
        "--reupload requires device_count = 1 in every upload load"
    );
    let (plan, started_at) = (Plan::new(scenario), Instant::now());
    let (history, batches) = mpsc::sync_channel::<HistoryBatch>(4);
    std::thread::scope(|scope| {
        let evaluation = scope.spawn(|| {
            let mut evaluator = Evaluator::new(scenario, &plan);
            batches
                .into_iter()
                .flat_map(HistoryBatch::into_sorted)
                .for_each(|event| evaluator.observe(event));
            evaluator.finish()
        });
        let mut run = Run::set_up(scenario, &plan, options, history)?;
        let timeline = run.run_measurement(started_at);
        let verified_title_count = run.verify_titles()?;
        let routers: Vec<_> = run.list_router_statistics();
        let edges = Vec::from_iter(
            run.world.list_edges().into_iter().map(|host| run.world.get_edge_load(host)),
        );
        let loads = run.world.engine.list_loads();
        drop(run);
        let mut report = evaluation.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let resources = json!({
            "wall_time_s": started_at.elapsed().as_secs_f64(),
            "signal_count": loads.iter().map(|load| load.signal_count).sum::<u64>(),
            "busy_s_by_thread": loads.iter().map(|load| load.busy_time.as_secs_f64().round()).collect::<Vec<_>>(),
        });
        let extra = json!({
            "timeline": timeline,
            "routers": routers,
            "edges": edges,
            "has_large_units": options.has_large_units,
            "verified_title_count": verified_title_count,
            "resources": resources,
        });
        report.extra.insert("sim".into(), extra);
        Ok(report)
    })
}

struct Run<'a> {
    scenario: &'a Scenario,
    plan: &'a Plan,
    options: Options,
    world: World,
    history: mpsc::SyncSender<HistoryBatch>,
    /// Descriptions of plaintext or keys that routers and tabs received.
    exposures: (mpsc::Sender<String>, mpsc::Receiver<String>),
    /// Hosts by index in the plan.
    tabs: Vec<ActorId>,
    devices: Vec<ActorId>,
    undeleting_owners: Vec<ActorId>,
    archives: Vec<ActorId>,
    titles: Vec<Arc<SavedTitle>>,
}

impl Run<'_> {
    /// Runs the measured period and the settling period. Returns the timeline.
    fn run_measurement(&mut self, started_at: Instant) -> Vec<Value> {
        let start = self.world.get_time();
        self.record(EventKind::MeasurementStarted);
        let interval = (self.plan.duration / TIMELINE_SAMPLE_COUNT).max(EPOCH_DURATION);
        let mut timeline = Vec::new();
        let duration = self.plan.duration;
        for end in [duration / 2, duration, duration + SETTLE_DURATION].map(|offset| start + offset)
        {
            while self.world.get_time() < end {
                self.advance(end.min(self.world.get_time() + interval));
                let sample = self.sample_cluster(start);
                if self.options.prints_progress {
                    eprintln!("{:.0} s elapsed: {sample}", started_at.elapsed().as_secs_f64());
                }
                timeline.push(sample);
            }
            self.sample_traffic();
        }
        let is_uploading = self.devices.iter().any(|&host| {
            self.world.inspect(host, |device: &mut DeviceApplication| device.result.is_none())
        });
        if is_uploading {
            let end =
                self.world.get_time() + self.plan.get_upload_extension(self.scenario.routers.count);
            while self.world.get_time() < end {
                self.advance(end.min(self.world.get_time() + interval));
            }
        }
        timeline
    }

    /// Reads saved titles in full. Returns their number.
    fn verify_titles(&mut self) -> anyhow::Result<usize> {
        let uploads = self.devices.iter().filter_map(|&host| {
            self.world.inspect(host, |device: &mut DeviceApplication| device.result.clone()?.ok())
        });
        let mut titles: Vec<_> = uploads.collect();
        titles.dedup_by_key(|title| title.revision.get_root());
        for &host in &self.undeleting_owners {
            let title = self
                .world
                .inspect(host, |owner: &mut WithdrawingOwner| owner.get_undeleted_title());
            titles.push(title.ok_or_else(|| anyhow::anyhow!("an undeletion did not end"))?);
        }
        let mut byte_count = 0;
        let deleted_titles =
            Vec::from_iter(self.plan.actions.iter().filter_map(|(_, action)| match action {
                Action::Withdraw { title, is_deletion: true, .. } => Some(*title),
                _ => None,
            }));
        let catalog =
            self.titles.iter().filter(|title| !deleted_titles.contains(&title.content.title));
        titles.extend(catalog.cloned().take_while(|title| {
            byte_count +=
                title.revision.packs.iter().map(|pack| u64::from(pack.length)).sum::<u64>();
            self.options.has_real_bytes || byte_count <= MAX_VERIFIED_BYTES
        }));
        let mut verifiers = Vec::new();
        for (index, title) in (0..).zip(&titles) {
            let seed = derive_seed(self.scenario.seed, "verifier", &[index]);
            let expiry_s = Some((self.world.get_time() + FINAL_LINK_VALIDITY).to_seconds());
            let title = SavedTitle::with_ticket(
                title.content.clone(),
                title.revision.clone(),
                TicketId(2),
                expiry_s,
            );
            let host = self.add_verifier(Arc::new(Arc::new(title).into()), seed, true);
            self.world.control(host, Control::Start);
            verifiers.push(host);
        }
        self.wait_for_exit::<VerifierApplication>(&verifiers, "the final read")?;
        Ok(titles.len())
    }

    fn wait_for_exit<A: crate::host::Application>(
        &mut self,
        hosts: &[ActorId],
        activity: &str,
    ) -> anyhow::Result<()> {
        let deadline = self.world.get_time() + PHASE_TIMEOUT;
        loop {
            self.advance(self.world.get_time() + EPOCH_DURATION);
            if hosts.iter().all(|&host| self.world.call_host(host, |_: &mut A, _, _| ()).is_none())
            {
                return Ok(());
            }
            anyhow::ensure!(
                self.world.get_time() < deadline,
                "{activity} did not end within {PHASE_TIMEOUT:?} of virtual time"
            );
        }
    }

    fn get_harness_link(&self) -> AccessLink {
        AccessLink::for_server(self.scenario, HARNESS_LINK_MBIT_S)
    }

    fn advance(&mut self, end: Timestamp) {
        while self.world.get_time() < end {
            self.world.engine.run_until(end.min(self.world.get_time() + EPOCH_DURATION));
            // The evaluator ends early only by a panic, which is raised again when it is joined.
            self.history.send(self.world.engine.take_history()).ok();
            while let Ok(description) = self.exposures.1.try_recv() {
                self.record(EventKind::SecretExposed { description });
            }
        }
    }

    fn record(&self, kind: EventKind) {
        self.history.send(HistoryBatch::from(Event { time: self.world.get_time(), kind })).ok();
    }

    /// Makes every tab and router record its traffic, which takes one microsecond.
    fn sample_traffic(&mut self) {
        for host in self
            .world
            .list_routers()
            .into_iter()
            .chain(self.world.list_edges())
            .chain(self.tabs.iter().chain(&self.archives).copied())
        {
            self.world.control(host, Control::Sample);
        }
        self.advance(self.world.get_time() + Duration::from_micros(1));
    }

    fn list_router_statistics(&mut self) -> Vec<RouterStatistics> {
        let hosts = self.world.list_routers().into_iter();
        hosts
            .filter_map(|host| self.world.call_router(host, |router, _| router.get_statistics()))
            .collect()
    }

    /// Returns the routers' own view, for diagnosis. No figure of the report depends on it.
    fn sample_cluster(&mut self, start: Timestamp) -> Value {
        let routers = self.list_router_statistics();
        let sum =
            |get_count: fn(&RouterStatistics) -> u64| routers.iter().map(get_count).sum::<u64>();
        let view = routers.iter().min_by_key(|router| {
            (router.network.is_degraded, Reverse(router.network.live_routers.len()))
        });
        json!({
            "time_s": (self.world.get_time() - start).as_secs_f64().round(),
            "tab_count": view.map(|router| router.tabs.counted_count),
            "packs_by_replica_count": view.map(|router| router.health.pack_counts_by_replica_count),
            "free_ratio": view.map(|router| (router.capacity.free_bytes * 1000 / router.capacity.quota_bytes.max(1)) as f64 / 1000.0),
            "active_copy_count": sum(|router| router.repair.active_copy_count),
            "copied_pack_count": sum(|router| router.repair.copied_pack_count),
            "failed_copy_count": sum(|router| router.repair.failed_copy_count),
            "reconstructed_pack_count": sum(|router| router.repair.reconstructed_pack_count),
        })
    }
}
