//! The faults of archives, machines and networks that profiles add to a scenario.

use std::ops::Range;

use blindcast_testkit::{
    Scenario,
    scenario::{
        Direction, Edges, Fault, GroupFault, LinkClass, MachineFault, NatShares, Network,
        RatioRange, Region, RouterFault, RouterTarget, TabFault, Undeletion, Withdrawal,
    },
};
use rand::{RngExt, rngs::StdRng};

/// Exceeds the time for which archives retain a deleted title.
const MAX_CLOCK_STEP_S: i32 = 100 * 86_400;

fn add_archives(scenario: &mut Scenario, rng: &mut StdRng) {
    scenario.storage.archive_mbit_s = Some([4.0, 15.0, 100.0][rng.random_range(0..3)]);
    scenario.storage.archive_count = Some(rng.random_range(1..=2));
}

pub(super) fn add_archive_restart(scenario: &mut Scenario, period_s: Range<f64>, rng: &mut StdRng) {
    let (at_s, duration_s) = (rng.random_range(period_s), Some(rng.random_range(1.0..30.0)));
    scenario.faults.push(Fault::KillArchive(GroupFault { at_s, count: 1, duration_s }));
}

fn add_split(scenario: &mut Scenario, count: usize, rng: &mut StdRng) {
    let (at_s, duration_s) = (rng.random_range(0.0..25.0), Some(rng.random_range(5.0..150.0)));
    scenario.faults.push(Fault::SplitRouters(GroupFault { at_s, count, duration_s }));
}

fn add_clock_step(scenario: &mut Scenario, rng: &mut StdRng) {
    scenario.faults.push(Fault::StepClocks(MachineFault {
        at_s: rng.random_range(0.0..40.0),
        ratio: rng.random_range(0.3..1.0),
        offset_s: rng.random_range(-MAX_CLOCK_STEP_S..MAX_CLOCK_STEP_S),
        duration_s: Some(rng.random_range(2.0..30.0)),
    }));
}

pub(super) fn add_archive_faults(scenario: &mut Scenario, rng: &mut StdRng) {
    add_archives(scenario, rng);
    scenario.tabs.quota_mib *= 4.0;
    scenario.faults.push(Fault::CloseTabs(TabFault {
        at_s: rng.random_range(5.0..60.0),
        ratio: rng.random_range(0.4..0.7),
        window_s: rng.random_range(0.0..2.0),
        suppress_arrivals_s: 0.0,
        duration_s: None,
    }));
    add_archive_restart(scenario, 0.0..60.0, rng);
}

pub(super) fn add_withdrawals(scenario: &mut Scenario, rng: &mut StdRng) {
    add_archives(scenario, rng);
    add_split(scenario, rng.random_range(1..scenario.routers.count), rng);
    add_clock_step(scenario, rng);
    for create_fault in [Fault::RevokeLink, Fault::DeleteTitle] {
        scenario.faults.push(create_fault(Withdrawal { at_s: rng.random_range(5.0..35.0) }));
    }
}

pub(super) fn add_machine_faults(scenario: &mut Scenario, rng: &mut StdRng) {
    if rng.random() {
        add_archives(scenario, rng);
    }
    add_clock_step(scenario, rng);
    scenario.faults.push(Fault::FailReads(MachineFault {
        at_s: rng.random_range(0.0..50.0),
        ratio: rng.random_range(0.1..1.2_f64).min(1.0),
        offset_s: 0,
        duration_s: Some(rng.random_range(1.0..30.0)),
    }));
}

pub(super) fn add_wide_area_network(scenario: &mut Scenario, rng: &mut StdRng) {
    let symmetric = rng.random_range(0.0..0.25);
    scenario.network = Network {
        peer_rtt_ratio: RatioRange { min: 0.5, max: 1.0 },
        jitter_ms: rng.random_range(0.0..10.0),
        nat: NatShares { open: 0.25, port_restricted: 0.75 - symmetric, symmetric },
        ipv6_ratio: rng.random_range(0.0..0.5),
        browser_costs: true,
    };
    scenario.links.iter_mut().for_each(|link| link.loss_ratio = rng.random_range(0.0..0.005));
    let (rtt_ms, count) =
        (rng.random_range(0.0..200.0), rng.random_range(1..scenario.routers.count));
    scenario.regions = vec![
        Region { share: 0.5, router_count: count, rtt_ms: vec![0.0, rtt_ms] },
        Region {
            share: 0.5,
            router_count: scenario.routers.count - count,
            rtt_ms: vec![rtt_ms, 0.0],
        },
    ];
    if rng.random() {
        add_split(scenario, count, rng);
    }
}

pub(super) fn add_undeletion(scenario: &mut Scenario, rng: &mut StdRng) {
    add_archives(scenario, rng);
    let (at_s, duration_s) = (rng.random_range(5.0..25.0), rng.random_range(0.0..15.0));
    scenario.faults.push(Fault::UndeleteTitle(Undeletion { at_s, duration_s }));
    // The router's catalog may have the deletion and lack the undeletion.
    scenario.faults.push(Fault::LagCatalog(RouterFault {
        at_s: at_s + rng.random_range(0.0..=duration_s),
        count: 1,
        target: RouterTarget::Random,
        region_index: None,
        duty_cycle: None,
        direction: Direction::default(),
        duration_s: Some(rng.random_range(3.0..40.0)),
    }));
    add_archive_restart(scenario, 0.0..at_s, rng);
}

/// Closes a third of the tabs for good, so slowly that working repair keeps up.
fn add_gradual_closure(scenario: &mut Scenario, at_s: f64) {
    scenario.faults.push(Fault::CloseTabs(TabFault {
        at_s,
        ratio: 0.33,
        window_s: 60.0,
        suppress_arrivals_s: 0.0,
        duration_s: None,
    }));
}

pub(super) fn add_cut_link(scenario: &mut Scenario, rng: &mut StdRng) {
    let at_s = rng.random_range(0.0..25.0);
    scenario.faults.push(Fault::CutRouterLinks(RouterFault {
        at_s,
        count: 2,
        target: if rng.random_bool(0.75) { RouterTarget::Leader } else { RouterTarget::Random },
        region_index: None,
        duty_cycle: None,
        direction: Direction::default(),
        duration_s: Some(rng.random_range(5.0..200.0)),
    }));
    add_gradual_closure(scenario, at_s);
}

pub(super) fn add_download_limits(scenario: &mut Scenario, rng: &mut StdRng) {
    let share = rng.random_range(0.15..0.35);
    let download_limit_mbit_s = Some([0.25, 1.0, 4.0][rng.random_range(0..3)]);
    scenario.links[0].share -= share;
    scenario.links.push(LinkClass { share, download_limit_mbit_s, ..scenario.links[0] });
    add_gradual_closure(scenario, rng.random_range(0.0..25.0));
}

pub(super) fn add_edges(scenario: &mut Scenario, rng: &mut StdRng) {
    let edge_count = rng.random_range(1..=3);
    scenario.edges = Some(Edges { count: edge_count, uplink_mbit_s: 100.0 });
    scenario.routers.uplink_mbit_s = rng.random_range(20.0..100.0);
    scenario.routers.wrong_proof_ratio = if rng.random() { 0.05 } else { 0.0 };
    for period_s in [0.0..40.0, 55.0..90.0] {
        scenario.faults.push(Fault::KillEdge(GroupFault {
            at_s: rng.random_range(period_s),
            count: rng.random_range(1..=edge_count),
            duration_s: Some(rng.random_range(0.5..15.0)),
        }));
    }
    add_gradual_closure(scenario, rng.random_range(0.0..25.0));
}
