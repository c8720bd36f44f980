//! Tab arrivals, departures, returns and mass faults.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use rand_distr::{Distribution as _, Exp1, Gamma};

use super::{Action, Behavior, Plan, TabPlan, arrival_curve::ArrivalCurve, sample_link};
use crate::{
    random::create_rng,
    scenario::{Distribution, Fault, Scenario, TabFault},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Arrive,
    /// Ignored unless the tab is still in the online period numbered `session`.
    Depart {
        tab: usize,
        session: u32,
    },
    Return {
        tab: usize,
    },
    StartFault {
        fault: usize,
    },
    ApplyFault {
        tab: usize,
        session: u32,
        fault: usize,
    },
    Resume {
        tab: usize,
        session: u32,
    },
}

#[derive(Clone, Copy, Default)]
struct TabState {
    session: u32,
    is_online: bool,
    is_paused: bool,
}

struct Churn<'a> {
    scenario: &'a Scenario,
    plan: &'a mut Plan,
    rng: StdRng,
    steps: BinaryHeap<Reverse<(Duration, Step)>>,
    states: Vec<TabState>,
    now: Duration,
    arrivals_suppressed_until: Duration,
    /// Returns that have not replaced the arrival of a new tab yet.
    unmatched_return_count: usize,
}

pub(super) fn plan_churn(scenario: &Scenario, plan: &mut Plan) {
    let mut churn = Churn {
        scenario,
        plan,
        rng: create_rng(scenario.seed, "churn", &[]),
        steps: BinaryHeap::new(),
        states: Vec::new(),
        now: Duration::ZERO,
        arrivals_suppressed_until: Duration::ZERO,
        unmatched_return_count: 0,
    };
    for _ in 0..churn.plan.initial_tab_count {
        let tab = churn.create_tab();
        let lifetime_s = sample_residual(scenario.tabs.lifetime, &mut churn.rng);
        churn.begin_session(tab, lifetime_s);
    }
    churn.schedule_arrival();
    for (index, fault) in scenario.faults.iter().enumerate() {
        if let Fault::CloseTabs(fault) | Fault::PauseTabs(fault) = fault {
            churn.schedule(fault.at_s, Step::StartFault { fault: index });
        }
    }
    while let Some(Reverse((time, step))) = churn.steps.pop() {
        churn.now = time;
        churn.run_step(step);
    }
    churn.now = churn.plan.duration;
    for tab in 0..churn.states.len() {
        churn.run_step(Step::Resume { tab, session: churn.states[tab].session });
    }
}

impl<'a> Churn<'a> {
    fn run_step(&mut self, step: Step) {
        let tabs = &self.scenario.tabs;
        match step {
            Step::Arrive => {
                self.schedule_arrival();
                if self.unmatched_return_count > 0 {
                    self.unmatched_return_count -= 1;
                } else if self.now >= self.arrivals_suppressed_until {
                    let tab = self.create_tab();
                    self.start_tab(tab);
                }
            }
            Step::Depart { tab, session } if self.is_in_session(tab, session) => {
                self.stop_tab(tab);
                if let Some(delay) = tabs.return_delay
                    && self.rng.random_bool(tabs.return_ratio)
                {
                    let delay_s = sample_duration(delay, &mut self.rng);
                    self.schedule_on_curve(delay_s, Step::Return { tab });
                }
            }
            Step::Return { tab } => {
                self.unmatched_return_count += 1;
                self.start_tab(tab);
            }
            Step::StartFault { fault } => self.start_fault(fault),
            Step::ApplyFault { tab, session, fault } if self.is_in_session(tab, session) => {
                let (is_pause, fault) = self.get_fault(fault);
                let recovery = if !is_pause {
                    self.stop_tab(tab);
                    Step::Return { tab }
                } else if !std::mem::replace(&mut self.states[tab].is_paused, true) {
                    self.record(Action::PauseTab { tab });
                    Step::Resume { tab, session }
                } else {
                    return;
                };
                if let Some(duration_s) = fault.duration_s {
                    self.schedule(duration_s, recovery);
                }
            }
            Step::Resume { tab, session } if self.is_in_session(tab, session) => {
                if std::mem::take(&mut self.states[tab].is_paused) {
                    self.record(Action::ResumeTab { tab });
                }
            }
            Step::Depart { .. } | Step::ApplyFault { .. } | Step::Resume { .. } => {}
        }
    }

    /// Returns whether the fault pauses tabs, and its parameters.
    fn get_fault(&self, index: usize) -> (bool, &'a TabFault) {
        match &self.scenario.faults[index] {
            Fault::CloseTabs(fault) => (false, fault),
            Fault::PauseTabs(fault) => (true, fault),
            _ => unreachable!("only tab faults are scheduled"),
        }
    }

    fn start_fault(&mut self, index: usize) {
        let (_, fault) = self.get_fault(index);
        let suppressed_until = self.now + Duration::from_secs_f64(fault.suppress_arrivals_s);
        self.arrivals_suppressed_until = self.arrivals_suppressed_until.max(suppressed_until);
        let mut online_tabs: Vec<usize> =
            (0..self.states.len()).filter(|tab| self.states[*tab].is_online).collect();
        online_tabs.shuffle(&mut self.rng);
        online_tabs.truncate((online_tabs.len() as f64 * fault.ratio).round() as usize);
        for tab in online_tabs {
            let delay_s = fault.window_s * self.rng.random::<f64>();
            let session = self.states[tab].session;
            self.schedule(delay_s, Step::ApplyFault { tab, session, fault: index });
        }
    }

    fn create_tab(&mut self) -> usize {
        let (tabs, tab) = (&self.scenario.tabs, self.states.len());
        let mut rng = create_rng(self.scenario.seed, "tab", &[tab as u64]);
        let behavior = match rng.random::<f64>() {
            draw if draw < tabs.corrupt_ratio => Behavior::Corrupt,
            draw if draw < tabs.corrupt_ratio + tabs.stall_ratio => Behavior::Stall,
            draw if draw < tabs.corrupt_ratio + tabs.stall_ratio + tabs.discard_ratio => {
                Behavior::Discard
            }
            _ => Behavior::Honest,
        };
        let link = tabs.link_index.unwrap_or(sample_link(self.scenario, &mut rng));
        self.plan.tabs.push(TabPlan { link, behavior, seed: rng.random() });
        self.states.push(TabState::default());
        tab
    }

    fn start_tab(&mut self, tab: usize) {
        self.record(Action::StartTab { tab });
        let lifetime_s = sample_duration(self.scenario.tabs.lifetime, &mut self.rng);
        self.begin_session(tab, lifetime_s);
    }

    fn begin_session(&mut self, tab: usize, lifetime_s: f64) {
        let session = self.states[tab].session + 1;
        self.states[tab] = TabState { session, is_online: true, is_paused: false };
        self.schedule(lifetime_s, Step::Depart { tab, session });
    }

    fn stop_tab(&mut self, tab: usize) {
        self.states[tab].is_online = false;
        let is_silent = self.rng.random_bool(self.scenario.tabs.silent_departure_ratio);
        self.record(Action::StopTab { tab, is_silent });
    }

    fn is_in_session(&self, tab: usize, session: u32) -> bool {
        self.states[tab].is_online && self.states[tab].session == session
    }

    fn schedule_arrival(&mut self) {
        let tabs = &self.scenario.tabs;
        let mean_s = tabs.lifetime.get_mean_s() / tabs.count as f64;
        let delay_s = sample_duration(Distribution::Exponential { mean_s }, &mut self.rng);
        self.schedule_on_curve(delay_s, Step::Arrive);
    }

    fn schedule_on_curve(&mut self, delay_s: f64, step: Step) {
        let curve = ArrivalCurve(&self.scenario.tabs.arrival_curve);
        self.schedule(curve.scale_delay(self.now.as_secs_f64(), delay_s), step);
    }

    /// Drops `step` if it falls after the measured period.
    fn schedule(&mut self, delay_s: f64, step: Step) {
        if delay_s < (self.plan.duration - self.now).as_secs_f64() {
            let time = (self.now + Duration::from_secs_f64(delay_s)).min(self.plan.duration);
            self.steps.push(Reverse((time, step)));
        }
    }

    fn record(&mut self, action: Action) {
        self.plan.actions.push((self.now, action));
    }
}

fn get_scale(distribution: Distribution) -> f64 {
    distribution.get_mean_s() / libm::tgamma(1.0 + distribution.get_shape().recip())
}

fn sample_duration(distribution: Distribution, rng: &mut StdRng) -> f64 {
    let exponential: f64 = Exp1.sample(rng);
    get_scale(distribution) * exponential.powf(distribution.get_shape().recip())
}

/// Samples the remaining lifetime of a tab in a stationary population: a uniform fraction of a
/// length-biased lifetime.
fn sample_residual(distribution: Distribution, rng: &mut StdRng) -> f64 {
    let exponent = distribution.get_shape().recip();
    let gamma = Gamma::new(1.0 + exponent, 1.0).expect("the shape is validated");
    get_scale(distribution) * gamma.sample(rng).powf(exponent) * rng.random::<f64>()
}
