//! The faults that do not depend on churn.

use std::time::Duration;

use rand::{RngExt, rngs::StdRng, seq::SliceRandom};

use super::{Action, Machine, Plan, RouterFaultKind, RouterFaultPlan};
use crate::{
    network::Internet,
    random::create_rng,
    scenario::{
        DamageFault, Direction, Fault, MachineFault, RouterFault, RouterTarget, Scenario,
        Undeletion, Withdrawal,
    },
};

pub(super) fn plan_faults(scenario: &Scenario, plan: &mut Plan) {
    let mut withdrawn_titles = scenario.catalog.title_count..plan.catalog.len();
    for (index, fault) in (0..).zip(&scenario.faults) {
        let (kind, fault) = match fault {
            Fault::KillRouter(fault) => (RouterFaultKind::Kill, fault),
            Fault::PauseRouter(fault) => (RouterFaultKind::Pause, fault),
            Fault::SlowRouter(fault) => {
                (RouterFaultKind::Slow(fault.duty_cycle.expect("the scenario is valid")), fault)
            }
            Fault::WipeRouter(fault) => (RouterFaultKind::Wipe, fault),
            Fault::PartitionRouter(fault) => (RouterFaultKind::Partition(fault.direction), fault),
            Fault::LagCatalog(fault) => (RouterFaultKind::LagCatalog, fault),
            Fault::CutRouterLinks(fault) => (RouterFaultKind::CutLinks, fault),
            Fault::DamageStores(fault) => {
                plan.add_damage(fault, create_rng(scenario.seed, "damage", &[index]));
                continue;
            }
            Fault::SplitRouters(fault) => (
                RouterFaultKind::Split { boundary: fault.count },
                &RouterFault {
                    at_s: fault.at_s,
                    // No router fails, so all of them remain targets of other faults.
                    count: 0,
                    target: RouterTarget::default(),
                    region_index: None,
                    direction: Direction::default(),
                    duty_cycle: None,
                    duration_s: fault.duration_s,
                },
            ),
            Fault::FailReads(machine_fault) | Fault::StepClocks(machine_fault) => {
                let is_clock = matches!(fault, Fault::StepClocks(_));
                let rng = create_rng(scenario.seed, "machine fault", &[index]);
                plan.add_machine_fault(scenario, machine_fault, is_clock, rng);
                continue;
            }
            Fault::RevokeLink(Withdrawal { at_s })
            | Fault::DeleteTitle(Withdrawal { at_s })
            | Fault::UndeleteTitle(Undeletion { at_s, .. }) => {
                let title = withdrawn_titles.next().expect("each withdrawal has a title");
                let is_deletion = !matches!(fault, Fault::RevokeLink(_));
                let undeletion_delay = match fault {
                    Fault::UndeleteTitle(fault) => Some(Duration::from_secs_f64(fault.duration_s)),
                    _ => None,
                };
                plan.add_action(*at_s, Action::Withdraw { title, is_deletion, undeletion_delay });
                continue;
            }
            Fault::CloseTabs(_)
            | Fault::PauseTabs(_)
            | Fault::KillArchive(_)
            | Fault::KillEdge(_)
            | Fault::DestroyArchive(_) => continue,
        };
        plan.add_router_fault(scenario, kind, fault);
    }
    plan.add_archive_faults(scenario);
    plan.add_edge_faults(scenario);
}

impl Plan {
    /// Destroys the archive nodes in order of their indices. Returns the time of each destruction.
    fn add_archive_destructions(&mut self, scenario: &Scenario) -> Vec<f64> {
        let mut times_s = Vec::new();
        for fault in &scenario.faults {
            if let Fault::DestroyArchive(fault) = fault {
                times_s.extend(std::iter::repeat_n(fault.at_s, fault.count));
            }
        }
        times_s.sort_by(f64::total_cmp);
        for (archive, time_s) in times_s.iter().enumerate() {
            self.add_action(*time_s, Action::DestroyArchive { archive });
        }
        times_s
    }

    /// Each `kill_archive` fault kills the first archive nodes that are running.
    fn add_archive_faults(&mut self, scenario: &Scenario) {
        let destruction_times_s = self.add_archive_destructions(scenario);
        let is_intact = |archive: usize, time_s: f64| {
            let destruction_s = destruction_times_s.get(archive);
            destruction_s.is_none_or(|limit_s| time_s.min(scenario.duration_s) < *limit_s)
        };
        let mut faults = Vec::from_iter(scenario.faults.iter().filter_map(|fault| match fault {
            Fault::KillArchive(fault) => Some(fault),
            _ => None,
        }));
        faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        let mut restart_times_s = vec![0.0; scenario.storage.get_archive_count()];
        for fault in faults {
            let archives = restart_times_s.iter_mut().enumerate();
            let running = archives.filter(|(archive, restart_s)| {
                **restart_s <= fault.at_s && is_intact(*archive, fault.at_s)
            });
            for (archive, restart_s) in running.take(fault.count) {
                *restart_s = fault.at_s + fault.duration_s.unwrap_or(scenario.duration_s);
                self.add_action(fault.at_s, Action::KillArchive { archive });
                if is_intact(archive, *restart_s) {
                    self.add_action(*restart_s, Action::StartArchive { archive });
                }
            }
        }
    }

    /// Each `kill_edge` fault kills the first edges that are running.
    fn add_edge_faults(&mut self, scenario: &Scenario) {
        let mut faults = Vec::from_iter(scenario.faults.iter().filter_map(|fault| match fault {
            Fault::KillEdge(fault) => Some(fault),
            _ => None,
        }));
        faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        let mut restart_times_s = vec![0.0; scenario.get_edge_count()];
        for fault in faults {
            let edges = restart_times_s.iter_mut().enumerate();
            let running = edges.filter(|(_, restart_s)| **restart_s <= fault.at_s);
            for (edge, restart_s) in running.take(fault.count) {
                *restart_s = fault.at_s + fault.duration_s.unwrap_or(scenario.duration_s);
                self.add_action(fault.at_s, Action::KillEdge { edge });
                self.add_action(*restart_s, Action::StartEdge { edge });
            }
        }
    }

    fn add_router_fault(
        &mut self,
        scenario: &Scenario,
        kind: RouterFaultKind,
        fault: &RouterFault,
    ) {
        let index = self.router_faults.len();
        let mut random_order: Vec<usize> = (0..scenario.routers.count).collect();
        random_order.shuffle(&mut create_rng(scenario.seed, "router fault", &[index as u64]));
        let (mut count, target) = (fault.count, fault.target);
        if let Some(region) = fault.region_index {
            let internet = Internet::new(scenario);
            random_order
                .retain(|router| usize::from(internet.get_router_region(*router)) == region);
            count = random_order.len();
        }
        self.router_faults.push(RouterFaultPlan { kind, count, target, random_order });
        self.add_action(fault.at_s, Action::StartRouterFault { fault: index });
        let end_s = fault.at_s + fault.duration_s.unwrap_or(scenario.duration_s);
        self.add_action(end_s, Action::EndRouterFault { fault: index });
    }

    fn add_damage(&mut self, fault: &DamageFault, mut rng: StdRng) {
        for tab in 0..self.tabs.len() {
            if rng.random_bool(fault.ratio) {
                let time_s = fault.at_s + fault.window_s * rng.random::<f64>();
                self.add_action(time_s, Action::DamageStore { tab });
            }
        }
    }

    fn add_machine_fault(
        &mut self,
        scenario: &Scenario,
        fault: &MachineFault,
        is_clock: bool,
        mut rng: StdRng,
    ) {
        let routers = (0..scenario.routers.count).filter(|_| is_clock).map(Machine::Router);
        let archives = (0..scenario.storage.get_archive_count()).map(Machine::Archive);
        let machines = routers.chain(archives).chain((0..self.tabs.len()).map(Machine::Tab));
        let end_s = fault.at_s + fault.duration_s.unwrap_or(scenario.duration_s);
        for machine in machines.filter(|_| rng.random_bool(fault.ratio)) {
            for (time_s, is_failing, offset_s) in
                [(fault.at_s, true, fault.offset_s), (end_s, false, 0)]
            {
                let action = match is_clock {
                    true => Action::SetClockOffset { machine, offset_s },
                    false => Action::SetReadsFailing { machine, is_failing },
                };
                self.add_action(time_s, action);
            }
        }
    }
}
