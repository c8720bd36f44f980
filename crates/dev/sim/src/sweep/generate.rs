//! The scenario of each seed.

use std::ops::Range;

use blindcast_testkit::{
    Plan, Scenario,
    plan::{Action, Behavior, TabPlan},
    random::create_rng,
    scenario::{
        Catalog, DamageFault, Destruction, Direction, Distribution, Fault, LinkClass, Load,
        Network, PremiereLoad, Replication, RouterFault, RouterTarget, Routers, SeekLoad, Storage,
        TabFault, Tabs, UploadLoad,
    },
    workload::LEASE_DURATION,
};
use rand::{RngExt, rngs::StdRng};

use super::{FaultProfile, environment};

const DURATION_S: f64 = 100.0;
const VIDEO_MBIT_S: f64 = 0.4;
const TITLE_DURATION_S: f64 = 40.0;
const TITLE_COUNT: usize = 3;
const PACK_MIB: f64 = 0.25;
const UPLOAD_DURATION_S: f64 = 24.0;

/// Minimum seconds from a restart of all routers to the premiere. Other seeks resume at once.
const PREMIERE_DELAY_S: f64 = 5.0;

/// Seconds between the end of a router fault and the next one.
const FAULT_GAP_S: Range<f64> = 6.0..25.0;

/// Seconds before a fault in which a seek may start and still be in progress when it begins.
const IN_FLIGHT_S: f64 = 2.0;

/// Panics unless [`FaultProfile::has_scenario`] holds for the profile of `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let rng = &mut create_rng(seed, "sweep", &[]);
    let profile = FaultProfile::from_seed(seed);
    let mut scenario = generate_base(seed, profile, rng);
    let mut upload = UploadLoad {
        start_s: rng.random_range(2.0..20.0),
        title_count: 2,
        title_duration_s: UPLOAD_DURATION_S,
        device_count: rng.random_range(2..=3),
        abort_ratio: 0.3,
        changed_segment_ratio: if rng.random() { 0.0 } else { 0.3 },
        stagger_s: rng.random_range(0.0..0.5),
    };
    let mut first_fault_s = upload.start_s + rng.random_range(0.0..3.0);
    let create_absence = |rng: &mut StdRng, at_s, ratio| TabFault {
        at_s,
        ratio,
        window_s: rng.random_range(0.0..4.0),
        suppress_arrivals_s: 0.0,
        duration_s: Some(rng.random_range(4.0..25.0)),
    };
    match profile {
        FaultProfile::RacingUploads | FaultProfile::QuorumLoss => {}
        FaultProfile::SpareReplicas
        | FaultProfile::Households
        | FaultProfile::DailyLimits
        | FaultProfile::ReadOnlyStore
        | FaultProfile::DamagedArchive => panic!("seed {seed} has no scenario"),
        FaultProfile::LateCollection => {
            (upload.device_count, upload.abort_ratio, upload.title_count) = (2, 0.6, 3);
            upload.stagger_s = LEASE_DURATION.as_secs_f64() + rng.random_range(-1.0..2.0);
            first_fault_s = upload.start_s + upload.stagger_s - rng.random_range(0.0..4.0);
        }
        FaultProfile::LongUpload => {
            scenario.tabs.lifetime = Distribution::Exponential { mean_s: 100.0 };
            scenario.tabs.count += 15;
            upload.title_duration_s *= 5.0;
            upload.title_count = 1;
        }
        FaultProfile::SurplusDeletion | FaultProfile::FalseSurplus => {
            scenario.tabs.lifetime = Distribution::Exponential { mean_s: 2000.0 };
            scenario.tabs.discard_ratio =
                if profile == FaultProfile::FalseSurplus { 0.1 } else { 0.0 };
            let catalog_mib = TITLE_COUNT as f64 * TITLE_DURATION_S * VIDEO_MBIT_S / 8.0;
            // Only these tabs keep replicas, and the catalog must fit on them.
            let is_useful = |tab: &&TabPlan| {
                tab.behavior == Behavior::Honest && !scenario.links[tab.link].relay_only
            };
            let useful_count =
                Plan::new(&scenario).tabs[..scenario.tabs.count].iter().filter(is_useful).count();
            scenario.tabs.quota_mib =
                3.0 * catalog_mib * rng.random_range(1.75..2.05) / useful_count as f64;
            for at_s in [5.0, 25.0, 45.0, 65.0] {
                scenario.faults.push(Fault::CloseTabs(create_absence(rng, at_s, 0.25)));
            }
            (upload.title_count, first_fault_s) = (0, rng.random_range(15.0..35.0));
        }
        FaultProfile::DishonestTabs => {
            (scenario.tabs.corrupt_ratio, scenario.tabs.stall_ratio, scenario.tabs.discard_ratio) =
                (0.05, 0.04, 0.03);
        }
        FaultProfile::Reupload => {
            (upload.device_count, upload.abort_ratio, upload.title_count) = (1, 0.0, 3);
            for create_fault in [Fault::PauseTabs, Fault::CloseTabs] {
                let at_s = upload.start_s + rng.random_range(1.0..8.0);
                scenario.faults.push(create_fault(create_absence(rng, at_s, 0.2)));
            }
            first_fault_s += rng.random_range(0.0..4.0);
        }
        FaultProfile::LaggingCatalog => {
            (upload.title_count, upload.stagger_s) = (3, rng.random_range(0.0..8.0));
            scenario.faults.push(Fault::LagCatalog(RouterFault {
                at_s: upload.start_s + rng.random_range(-2.0..2.0),
                count: rng.random_range(1..=(scenario.routers.count - 1) / 2),
                target: RouterTarget::Random,
                region_index: None,
                duty_cycle: None,
                direction: Direction::default(),
                duration_s: Some(rng.random_range(3.0..60.0)),
            }));
            first_fault_s += rng.random_range(0.0..15.0);
        }
        FaultProfile::DamagedReplicas => {
            for at_s in [upload.start_s, rng.random_range(30.0..80.0)] {
                let (ratio, window_s) = (rng.random_range(0.05..0.4), rng.random_range(0.0..10.0));
                scenario.faults.push(Fault::DamageStores(DamageFault { at_s, ratio, window_s }));
            }
        }
        FaultProfile::Archives => environment::add_archive_faults(&mut scenario, rng),
        FaultProfile::Withdrawals => environment::add_withdrawals(&mut scenario, rng),
        FaultProfile::MachineFaults => environment::add_machine_faults(&mut scenario, rng),
        FaultProfile::WideAreaNetwork => environment::add_wide_area_network(&mut scenario, rng),
        FaultProfile::Undeletion => environment::add_undeletion(&mut scenario, rng),
        FaultProfile::CutLink => environment::add_cut_link(&mut scenario, rng),
        FaultProfile::DownloadLimits => environment::add_download_limits(&mut scenario, rng),
        FaultProfile::Edges => environment::add_edges(&mut scenario, rng),
        FaultProfile::ReturningTabs
        | FaultProfile::LyingReturns
        | FaultProfile::DestroyedArchive
        | FaultProfile::FullReplication => {
            add_returns(&mut scenario, profile, rng);
            upload.title_count = 1;
        }
        FaultProfile::SpaceExhaustion => {
            exhaust_space(&mut scenario, rng);
            (upload.title_count, first_fault_s) = (0, rng.random_range(15.0..60.0));
        }
        FaultProfile::MassAbsence | FaultProfile::WideStripe => {
            if profile == FaultProfile::WideStripe {
                scenario.catalog.title_count = 1;
                scenario.catalog.title_duration_s *= 5.0;
            }
            let (at_s, ratio) = (rng.random_range(5.0..50.0), rng.random_range(0.2..0.6));
            let fault = create_absence(rng, at_s, ratio);
            scenario.faults.push(if rng.random() {
                Fault::CloseTabs(fault)
            } else {
                Fault::PauseTabs(fault)
            });
        }
    }
    scenario.loads.push(Load::Upload(upload));
    add_router_faults(&mut scenario, profile, first_fault_s, rng);
    scenario
}

/// Lets most tabs leave and return several times, with more replicas than the quotas hold.
fn add_returns(scenario: &mut Scenario, profile: FaultProfile, rng: &mut StdRng) {
    scenario.tabs.count += 10;
    scenario.tabs.lifetime =
        Distribution::Weibull { mean_s: 80.0, shape: rng.random_range(0.6..1.0) };
    scenario.tabs.return_ratio = rng.random_range(0.8..1.0);
    scenario.tabs.quota_mib = rng.random_range(75.0..110.0) / scenario.tabs.count as f64;
    let archive_count = match profile {
        FaultProfile::DestroyedArchive | FaultProfile::FullReplication => 2,
        _ => rng.random_range(0..=2),
    };
    if archive_count > 0 {
        scenario.storage.archive_mbit_s = Some(100.0);
        scenario.storage.archive_count = Some(archive_count);
    }
    if profile == FaultProfile::LyingReturns {
        (scenario.tabs.corrupt_ratio, scenario.tabs.discard_ratio) = (0.04, 0.06);
    } else if profile == FaultProfile::DestroyedArchive {
        // An upload waits for every enrolled archive, so this follows it.
        let at_s = rng.random_range(60.0..90.0);
        scenario.faults.push(Fault::DestroyArchive(Destruction { at_s, count: 1 }));
    } else if profile == FaultProfile::FullReplication {
        scenario.storage.replication = Replication::Full;
        environment::add_archive_restart(scenario, 0.0..90.0, rng);
    }
}

/// Closes tabs gradually, until the others have room for about 2.5 replicas of every pack.
fn exhaust_space(scenario: &mut Scenario, rng: &mut StdRng) {
    scenario.tabs.lifetime = Distribution::Exponential { mean_s: 1e9 };
    scenario.faults.push(Fault::CloseTabs(TabFault {
        at_s: 5.0,
        ratio: 0.45,
        window_s: DURATION_S - 10.0,
        suppress_arrivals_s: 0.0,
        duration_s: None,
    }));
    let plan = Plan::new(scenario);
    let is_closed = |tab| {
        let mut actions = plan.actions.iter().map(|(_, action)| action);
        actions.any(|action| matches!(*action, Action::StopTab { tab: other, .. } if other == tab))
    };
    let is_direct = |tab: usize| !scenario.links[plan.tabs[tab].link].relay_only;
    let remaining_count =
        (0..plan.tabs.len()).filter(|tab| is_direct(*tab) && !is_closed(*tab)).count();
    let source_bytes: u64 = plan.catalog.iter().map(|title| title.compute_source_length()).sum();
    let parity_mib = 2.0 * PACK_MIB * TITLE_COUNT as f64;
    let catalog_mib = source_bytes as f64 / f64::from(1 << 20) + parity_mib;
    scenario.tabs.quota_mib = catalog_mib * rng.random_range(2.45..2.8) / remaining_count as f64;
}

fn generate_base(seed: u64, profile: FaultProfile, rng: &mut StdRng) -> Scenario {
    let create_link = |share, uplink_mbit_s, rtt_ms, loss_ratio, relay_only| LinkClass {
        share,
        uplink_mbit_s,
        downlink_mbit_s: 100.0,
        rtt_ms,
        loss_ratio,
        queue_ms: None,
        relay_only,
        download_limit_mbit_s: None,
    };
    let slow_uplink_mbit_s = if profile == FaultProfile::LongUpload { 2.0 } else { 5.0 };
    Scenario {
        name: format!("sweep {profile:?}"),
        seed,
        duration_s: DURATION_S,
        routers: Routers {
            cpu_factor: 1.0,
            count: rng.random_range(3..=6),
            uplink_mbit_s: 100.0,
            rtt_ms: rng.random_range(0.0..20.0),
            wrong_proof_ratio: if profile == FaultProfile::DishonestTabs { 0.05 } else { 0.0 },
        },
        edges: None,
        tabs: Tabs {
            count: rng.random_range(20..=36),
            quota_mib: 8.0,
            lifetime: Distribution::Weibull {
                mean_s: rng.random_range(300.0..1000.0),
                shape: rng.random_range(0.6..1.2),
            },
            link_index: None,
            silent_departure_ratio: rng.random(),
            return_ratio: rng.random(),
            return_delay: Some(Distribution::Exponential { mean_s: 10.0 }),
            corrupt_ratio: 0.0,
            stall_ratio: 0.0,
            discard_ratio: 0.0,
            arrival_curve: Vec::new(),
        },
        network: Network::default(),
        regions: Vec::new(),
        links: vec![
            create_link(0.55, 30.0, rng.random_range(5.0..40.0), 0.0, false),
            create_link(0.4, slow_uplink_mbit_s, rng.random_range(30.0..70.0), 0.0005, false),
            create_link(0.05, 15.0, 45.0, 0.0, true),
        ],
        catalog: Catalog {
            owner_count: 2,
            title_count: TITLE_COUNT,
            title_duration_s: TITLE_DURATION_S,
            segment_duration_s: 2.0,
            video_mbit_s: VIDEO_MBIT_S,
            rendition_mbit_s: Vec::new(),
            video_size_cv: 0.3,
            audio_kbit_s: 32.0,
            subtitle_track_count: 1,
        },
        storage: Storage { pack_mib: Some(PACK_MIB), ..Storage::default() },
        loads: Vec::new(),
        faults: Vec::new(),
    }
}

/// Adds router faults one after another, and seeks at all times when some router is running.
fn add_router_faults(
    scenario: &mut Scenario,
    profile: FaultProfile,
    mut at_s: f64,
    rng: &mut StdRng,
) {
    let router_count = scenario.routers.count;
    let (mut seeks_from_s, mut premiere_from_s) = (0.0, 0.0);
    let split_end_s = scenario.faults.iter().find_map(|fault| match fault {
        Fault::SplitRouters(split) => Some(split.at_s + split.duration_s?),
        _ => None,
    });
    while at_s < DURATION_S - 15.0 {
        let duration_s = if rng.random_bool(0.25) {
            rng.random_range(0.1..1.5)
        } else {
            rng.random_range(2.0..15.0)
        };
        let count = if profile == FaultProfile::QuorumLoss {
            rng.random_range(router_count / 2 + 1..=router_count)
        } else {
            1
        };
        let fault = RouterFault {
            at_s,
            count,
            target: if rng.random() { RouterTarget::Leader } else { RouterTarget::Random },
            region_index: None,
            duty_cycle: None,
            direction: [Direction::Both, Direction::Inbound, Direction::Outbound]
                [rng.random_range(0..3)],
            duration_s: Some(duration_s),
        };
        // Erasing a majority of the disks loses the catalog, which only a backup restores. A wiped
        // router stays empty while a lagging one, or a split, leaves the cluster without a quorum.
        // No lease expires then either, so such a split must end in time for the collection of orphans.
        let has_wipe = scenario.faults.iter().any(|fault| matches!(fault, Fault::WipeRouter(_)));
        let is_recoverable = split_end_s
            .is_none_or(|end_s| end_s < if has_wipe { at_s - FAULT_GAP_S.end } else { DURATION_S });
        let may_wipe = count == 1
            && !scenario
                .faults
                .iter()
                .any(|fault| matches!(fault, Fault::LagCatalog(_) | Fault::CutRouterLinks(_)));
        let wipe = if is_recoverable { Fault::WipeRouter } else { Fault::KillRouter };
        let kinds = [Fault::KillRouter, Fault::PauseRouter, Fault::PartitionRouter, wipe];
        scenario.faults.push(kinds[rng.random_range(0..if may_wipe { 4 } else { 3 })](fault));
        if count == router_count {
            add_seeks(scenario, seeks_from_s..at_s - IN_FLIGHT_S);
            seeks_from_s = at_s + duration_s;
            premiere_from_s = seeks_from_s + PREMIERE_DELAY_S;
        }
        at_s += duration_s + rng.random_range(FAULT_GAP_S);
    }
    add_seeks(scenario, seeks_from_s..DURATION_S);
    if premiere_from_s < DURATION_S - 5.0 {
        scenario.loads.push(Load::Premiere(PremiereLoad {
            start_s: rng.random_range(premiere_from_s..DURATION_S - 5.0),
            window_s: 3.0,
            viewer_count: 16,
            play_s: 6.0,
            title_index: 0,
            position_ratio: rng.random(),
            announced: rng.random_bool(0.25),
            sharing_ratio: 0.3,
            cold_start: false,
            buffer_s: None,
            open_before_s: None,
        }));
    }
}

fn add_seeks(scenario: &mut Scenario, period_s: Range<f64>) {
    if period_s.is_empty() {
        return;
    }
    let (start_s, duration_s) = (period_s.start, period_s.end - period_s.start);
    scenario.loads.push(Load::Seek(SeekLoad {
        start_s,
        duration_s,
        viewer_count: 8,
        seeks_per_s: 2.0,
        zipf_exponent: 0.5,
        play_s: 3.0,
        periodic: false,
        cold_start: false,
        buffer_s: None,
    }));
}
