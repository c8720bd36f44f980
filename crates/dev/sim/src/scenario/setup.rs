//! Builds the world of a scenario, saves its catalog and schedules its plan.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::anyhow;
use blindcast_catalog::MemoryCatalog;
use blindcast_protocol::{Timestamp, WallTime, owner::Request};
use blindcast_testkit::{
    EventKind, Plan, Scenario,
    network::{Internet, PeerKind},
    plan::{Action, Behavior, Machine},
    random::derive_seed,
    secrets::SecretScanner,
    workload::{derive_identity, describe_saved_stripes},
};

use super::{
    Options, Run,
    clients::VIEWER_LEAD,
    preload::{Preload, preload_catalog},
};
use crate::{
    AccessLink, ActorId, Control, START_TIME, TabSpecification, World, WorldConfig,
    applications::{DeviceApplication, SUCCESSOR_DELAY, Successors, TabApplication},
    engine::HistoryBatch,
    signal::consensus::ConsensusSignal,
    world::create_enrollment,
};

/// The initial tabs start in this interval, after the routers have found each other.
const TAB_START_WINDOW: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(6);

/// Time for the initial tabs to register and to be measured.
const WARM_UP_DURATION: Duration = Duration::from_secs(25);

/// The same per tab of one gateway, which measures a limited number at once.
const WARM_UP_DURATION_PER_TAB: Duration = Duration::from_millis(75);

/// Tabs per thread below which synchronization costs more than another thread gains.
const TABS_PER_THREAD: usize = 1250;

/// The same for the quota of the tabs that depart, which approximates the traffic of repair.
const DEPARTING_BYTES_PER_S_PER_THREAD: f64 = 250e6;

impl<'a> Run<'a> {
    /// Returns a run at the start of its measured period.
    pub(super) fn set_up(
        scenario: &'a Scenario,
        plan: &'a Plan,
        options: Options,
        history: mpsc::SyncSender<HistoryBatch>,
    ) -> anyhow::Result<Self> {
        let catalog = MemoryCatalog::default();
        let mut owners = BTreeSet::new();
        for content in plan.list_contents().filter(|content| owners.insert(content.owner)) {
            catalog
                .apply(
                    WallTime(START_TIME.0),
                    &create_enrollment(content.get_owner().derive_signing_key().get_public_key()),
                )
                .result?;
        }
        let preload = if options.has_real_bytes {
            Preload::default()
        } else {
            preload_catalog(scenario, plan, &catalog)?
        };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let config = WorldConfig {
            seed: scenario.seed,
            router_count: scenario.routers.count,
            replication: scenario.storage.replication,
            relies_on_returns: scenario.storage.relies_on_returns,
            requires_archive: false,
            router_link: AccessLink::for_router(
                scenario.routers.uplink_mbit_s,
                scenario.routers.rtt_ms,
            ),
            edge_links: AccessLink::list_for_edges(scenario),
            router_cpu_factor: scenario.routers.cpu_factor,
            internet: Arc::new(Internet::new(scenario)),
            // One core is left to the evaluator.
            thread_count: options
                .thread_count
                .unwrap_or(estimate_thread_count(scenario).min(core_count - 1))
                .max(1),
            min_peer_rtt: compute_min_peer_rtt(scenario).min(SUCCESSOR_DELAY),
            has_large_units: options.has_large_units,
        };
        let world = World::with_catalog(config, catalog);
        let (tabs, devices, exposures) = (Vec::new(), Vec::new(), mpsc::channel());
        let mut run = Self {
            scenario,
            plan,
            options,
            world,
            history,
            exposures,
            tabs,
            archives: Vec::new(),
            devices,
            undeleting_owners: Vec::new(),
            titles: preload.titles,
        };
        run.add_tabs(preload.inventories);
        if options.has_real_bytes {
            run.scan_traffic();
        }
        let tabs_per_router = (scenario.tabs.count / scenario.routers.count) as u32;
        run.advance(START_TIME + WARM_UP_DURATION.max(WARM_UP_DURATION_PER_TAB * tabs_per_router));
        let stripes = run.titles.iter().flat_map(|title| describe_saved_stripes(&title.revision));
        run.record(EventKind::RevisionSaved { packs: preload.packs, stripes: stripes.collect() });
        if options.has_real_bytes {
            run.upload_catalog()?;
        }
        let start = run.world.get_time() + VIEWER_LEAD.max(plan.get_viewer_lead());
        run.schedule_viewers(start);
        run.schedule_actions(start);
        run.advance(Timestamp(start.0 - 1));
        for (tab, &host) in plan.tabs.iter().zip(&run.tabs).take(plan.initial_tab_count) {
            run.world.set_behavior(host, tab.behavior);
        }
        run.sample_traffic();
        Ok(run)
    }

    fn add_tabs(&mut self, mut inventories: Vec<Vec<(blindcast_format::PackRef, u32)>>) {
        let (scenario, initial_count) = (self.scenario, self.plan.initial_tab_count);
        let archive_packs = inventories.pop().unwrap_or_default();
        let mut inventories = inventories.into_iter();
        for (index, tab) in self.plan.tabs.iter().enumerate() {
            let host = self.world.add_tab(TabSpecification {
                index: Some(index),
                seed: tab.seed,
                access_link: AccessLink::for_peer(scenario, PeerKind::Tab, index, tab.link),
                quota_bytes: scenario.tabs.get_quota_bytes(),
                behavior: if index < initial_count { Behavior::Honest } else { tab.behavior },
                packs: inventories.next().unwrap_or_default(),
            });
            self.world.prove_initial_packs(host);
            if let Some(mbit_s) = scenario.links[tab.link].download_limit_mbit_s {
                self.world.inspect(host, |tab: &mut TabApplication| {
                    tab.download_bytes_per_s = Some((mbit_s * 1e6 / 8.0) as u64);
                });
            }
            self.tabs.push(host);
            if index < initial_count {
                let offset = (TAB_START_WINDOW.end - TAB_START_WINDOW.start)
                    .mul_f64(index as f64 / initial_count as f64);
                self.world.schedule_control(
                    START_TIME + TAB_START_WINDOW.start + offset,
                    host,
                    Control::Start,
                );
            }
        }
        for archive in 0..scenario.storage.get_archive_count() {
            let seed = derive_seed(scenario.seed, "archive", &[archive as u64]);
            let (key, name) =
                (derive_identity(&seed).0.get_public_key(), format!("archive {archive}"));
            self.world.enroll_approved_archive(key, name);
            let host = self.world.add_tab(TabSpecification {
                index: None,
                seed,
                access_link: AccessLink::for_archive(scenario, archive),
                quota_bytes: u64::MAX / 2,
                behavior: Behavior::Honest,
                packs: archive_packs.clone(),
            });
            self.world.schedule_control(START_TIME + TAB_START_WINDOW.start, host, Control::Start);
            self.archives.push(host);
        }
    }

    /// Checks P5 on every message that a router, a tab or the archive node receives.
    fn scan_traffic(&mut self) {
        let scanner = Arc::new(SecretScanner::new(self.plan.list_contents()));
        let stores = self.tabs.iter().chain(&self.archives).copied();
        for host in
            self.world.list_routers().into_iter().chain(self.world.list_edges()).chain(stores)
        {
            let (scanner, exposures) = (scanner.clone(), self.exposures.0.clone());
            self.world.intercept_received(host, move |_, message| {
                if let Some(secret) = scanner.find_secret(&message.encode()) {
                    exposures.send(format!("{host:?} received {secret}")).ok();
                }
                true
            });
        }
    }

    fn upload_catalog(&mut self) -> anyhow::Result<()> {
        let mut hosts = Vec::new();
        for content in &self.plan.catalog {
            let seed = derive_seed(self.scenario.seed, "catalog device", &[content.title as u64]);
            let host =
                self.add_device(None, content, seed, self.get_harness_link(), Successors::None);
            self.world.control(host, Control::Start);
            hosts.push(host);
        }
        self.wait_for_exit::<DeviceApplication>(&hosts, "the upload of the catalog")?;
        for (title, host) in hosts.into_iter().enumerate() {
            let result =
                self.world.inspect(host, |device: &mut DeviceApplication| device.result.take());
            let result = result.expect("a device exits with a result");
            self.titles.push(
                result.map_err(|reason| {
                    anyhow!("cannot save title {title} of the catalog: {reason}")
                })?,
            );
        }
        Ok(())
    }

    fn get_host(&self, machine: Machine) -> ActorId {
        match machine {
            Machine::Router(router) => self.world.list_routers()[router],
            Machine::Archive(archive) => self.archives[archive],
            Machine::Tab(tab) => self.tabs[tab],
        }
    }

    fn schedule_actions(&mut self, start: Timestamp) {
        let devices = self.add_planned_devices();
        for &host in self.world.list_routers().iter().chain(&self.archives) {
            for time_s in 1..=self.plan.duration.as_secs() {
                self.world.schedule_control(
                    start + Duration::from_secs(time_s),
                    host,
                    Control::Sample,
                );
            }
        }
        for &(offset, action) in &self.plan.actions {
            let (time, consensus) = (start + offset, self.world.consensus);
            let (host, control) = match action {
                Action::StartTab { tab } => (self.tabs[tab], Control::Start),
                Action::StopTab { tab, is_silent } => (self.tabs[tab], Control::Stop { is_silent }),
                Action::PauseTab { tab } => (self.tabs[tab], Control::Pause),
                Action::ResumeTab { tab } => (self.tabs[tab], Control::Resume),
                Action::DamageStore { tab } => (self.tabs[tab], Control::DamageDisk),
                Action::KillArchive { archive } => {
                    (self.archives[archive], Control::Stop { is_silent: false })
                }
                Action::DestroyArchive { archive } => (self.archives[archive], Control::Wipe),
                Action::StartArchive { archive } => (self.archives[archive], Control::Start),
                Action::KillEdge { edge } => {
                    (self.world.list_edges()[edge], Control::Stop { is_silent: false })
                }
                Action::StartEdge { edge } => (self.world.list_edges()[edge], Control::Start),
                Action::StartUpload { device } => (devices[device], Control::Start),
                Action::AbortUpload { device } => {
                    (devices[device], Control::Stop { is_silent: false })
                }
                Action::SetReadsFailing { machine, is_failing } => {
                    (self.get_host(machine), Control::SetReadsFailing(is_failing))
                }
                Action::SetClockOffset { machine, offset_s } => {
                    (self.get_host(machine), Control::SetWallClockOffset { seconds: offset_s })
                }
                Action::Withdraw { title, is_deletion, undeletion_delay } => {
                    (self.add_withdrawal(title, is_deletion, undeletion_delay), Control::Start)
                }
                Action::Announce { title } => {
                    let content = &self.plan.catalog[title];
                    let request = Request::Announce { title: content.get_title_id() };
                    (self.add_requester(content, request, None), Control::Start)
                }
                Action::StartRouterFault { fault } => {
                    let plan = self.plan.router_faults[fault].clone();
                    self.world.engine.send(
                        consensus,
                        time,
                        ConsensusSignal::StartFault { fault, plan }.into(),
                    );
                    continue;
                }
                Action::EndRouterFault { fault } => {
                    self.world.engine.send(
                        consensus,
                        time,
                        ConsensusSignal::EndFault { fault }.into(),
                    );
                    continue;
                }
            };
            self.world.schedule_control(time, host, control);
        }
    }
}

fn compute_min_peer_rtt(scenario: &Scenario) -> Duration {
    let rtt_ms = scenario.links.iter().map(|link| link.rtt_ms).fold(f64::INFINITY, f64::min);
    let ratio = (2.0 * scenario.network.peer_rtt_ratio.min).min(1.0);
    Duration::from_millis((rtt_ms * ratio) as u64).saturating_sub(Duration::from_micros(2))
}

fn estimate_thread_count(Scenario { tabs, .. }: &Scenario) -> usize {
    let bytes_per_s =
        tabs.count as f64 * tabs.get_quota_bytes() as f64 / tabs.lifetime.get_mean_s();
    (tabs.count / TABS_PER_THREAD).max((bytes_per_s / DEPARTING_BYTES_PER_S_PER_THREAD) as usize)
}
