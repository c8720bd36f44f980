//! The measured period: churn, uploads and faults at their planned times.

use std::{fs, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_testkit::{
    EventKind,
    history::UploadOutcome,
    plan::{Action, RouterFaultKind},
};
use rustix::process::Signal;

use super::Coordinator;
use crate::{
    history::EntryKind,
    nodes::{HEAL_SIGNAL, Role, list_partition_signals},
    process_name::ProcessName,
};

impl Coordinator {
    pub(super) async fn run_actions(&mut self, start: Timestamp) -> anyhow::Result<()> {
        let start_at = format!("{}.{:06}", start.to_seconds(), start.0 % 1_000_000);
        tracing::info!(start_at, "measuring for {:?}", self.plan.duration);
        self.processes.wait_until(start, |_| false).await?;
        self.processes.is_failure_fatal = false;
        self.processes.history.append_at(start, EntryKind::Event(EventKind::MeasurementStarted));
        for index in self.next_action..self.plan.actions.len() {
            let (offset, action) = self.plan.actions[index];
            if self.is_local(action) {
                self.processes.wait_until(start + offset, |_| false).await?;
                self.run_action(index, start)?;
            }
        }
        self.processes.wait_until(start + self.plan.duration, |_| false).await?;
        Ok(())
    }

    /// Starts the tabs that are online at `offset`, and drops the actions before it.
    pub(super) fn skip_past_actions(&mut self, offset: Duration) -> anyhow::Result<()> {
        self.next_action = self.plan.actions.partition_point(|(time, _)| *time < offset);
        let mut is_online = vec![false; self.plan.tabs.len()];
        is_online[..self.plan.initial_tab_count].fill(true);
        for (_, action) in &self.plan.actions[..self.next_action] {
            match *action {
                Action::StartTab { tab } => is_online[tab] = true,
                Action::StopTab { tab, .. } => is_online[tab] = false,
                _ => {}
            }
        }
        let tabs = self.topology.tabs.list_nodes(self.machine, self.plan.tabs.len());
        tabs.into_iter().filter(|tab| is_online[*tab]).try_for_each(|tab| self.start_tab(tab))
    }

    fn is_local(&self, action: Action) -> bool {
        let machine = match action {
            Action::StartTab { tab }
            | Action::StopTab { tab, .. }
            | Action::PauseTab { tab }
            | Action::DamageStore { tab }
            | Action::ResumeTab { tab } => self.topology.tabs.get_machine(tab),
            Action::KillArchive { archive }
            | Action::DestroyArchive { archive }
            | Action::StartArchive { archive } => self.topology.tabs.get_machine(archive),
            Action::StartUpload { device } | Action::AbortUpload { device } => {
                self.topology.clients.get_machine(device)
            }
            Action::KillEdge { edge } | Action::StartEdge { edge } => {
                self.topology.routers.get_machine(edge)
            }
            Action::Announce { title } => self.topology.clients.get_machine(title),
            _ => self.machine,
        };
        machine == self.machine
    }

    fn run_action(&mut self, index: usize, start: Timestamp) -> anyhow::Result<()> {
        let processes = &mut self.processes;
        match self.plan.actions[index].1 {
            Action::StartTab { tab } => self.start_tab(tab)?,
            Action::StopTab { tab, is_silent } => self.stop_tab(tab, is_silent, index),
            Action::PauseTab { tab } => {
                processes.send_signal(ProcessName::Tab(tab), Signal::STOP);
                processes.history.record(EventKind::TabPaused { tab });
            }
            Action::ResumeTab { tab } => {
                processes.send_signal(ProcessName::Tab(tab), Signal::CONT);
                processes.history.record(EventKind::TabResumed { tab });
            }
            Action::DamageStore { .. }
            | Action::Withdraw { .. }
            | Action::SetReadsFailing { .. }
            | Action::SetClockOffset { .. } => unreachable!("run_machine rejects this fault"),
            Action::KillArchive { archive } => {
                processes.kill(ProcessName::Archive(archive));
                processes.history.record(EventKind::ArchiveStopped { archive });
            }
            Action::DestroyArchive { archive } => {
                let name = ProcessName::Archive(archive);
                processes.kill_and_wait(name);
                processes.history.record(EventKind::ArchiveStopped { archive });
                processes.history.record(EventKind::ArchiveErased { archive });
                // Nothing reads the store again, so its objects may stay in a bucket.
                let directory = self.directory.get_data_directory(name);
                tokio::task::spawn_blocking(|| fs::remove_dir_all(directory));
            }
            Action::StartArchive { archive } => self.start_archive(archive)?,
            Action::KillEdge { edge } => processes.kill(ProcessName::Edge(edge)),
            Action::StartEdge { edge } => processes.start(Role::Edge { edge })?,
            Action::StartUpload { device } => processes.start(Role::Device { device })?,
            Action::AbortUpload { device } => {
                processes.kill(ProcessName::Device(device));
                // The evaluator keeps a device's first outcome.
                let outcome = UploadOutcome::Aborted;
                processes.history.record(EventKind::UploadFinished {
                    device,
                    started_at: start,
                    outcome,
                });
            }
            Action::Announce { title } => processes.start(Role::Announcer { title })?,
            Action::StartRouterFault { fault } => self.start_router_fault(fault)?,
            Action::EndRouterFault { fault } => self.end_router_fault(fault)?,
        }
        Ok(())
    }

    pub(super) fn start_tab(&mut self, tab: usize) -> anyhow::Result<()> {
        let plan = self.plan.tabs[tab];
        let id = plan.derive_peer_id();
        self.processes.history.record(EventKind::TabStarted { tab, id });
        self.processes.start(Role::Tab { tab, plan })
    }

    pub(super) fn start_archive(&mut self, archive: usize) -> anyhow::Result<()> {
        self.processes.history.record(EventKind::ArchiveStarted { archive });
        self.processes.start(Role::Archive { archive })
    }

    /// A silent tab stays stopped, with its sockets open, until it returns or the run ends.
    fn stop_tab(&mut self, tab: usize, is_silent: bool, action_index: usize) {
        let name = ProcessName::Tab(tab);
        match is_silent {
            true => self.processes.send_signal(name, Signal::STOP),
            false => self.processes.kill(name),
        }
        self.processes.history.record(EventKind::TabStopped { tab });
        let later_actions = &self.plan.actions[action_index..];
        let will_return =
            later_actions.iter().any(|(_, action)| *action == Action::StartTab { tab });
        if !will_return && !self.config.is_scanning_secrets {
            // Otherwise the disk would hold every byte that repair ever copied.
            let directory = self.directory.get_data_directory(name);
            tokio::task::spawn_blocking(|| fs::remove_dir_all(directory));
        }
    }

    fn start_router_fault(&mut self, fault: usize) -> anyhow::Result<()> {
        let plan = &self.plan.router_faults[fault];
        let is_healthy =
            |router| self.faulty_routers.values().flatten().all(|other| *other != router);
        let leader = self.processes.observations.leader;
        let mut routers = plan.select_routers(leader, is_healthy);
        if self.topology.machine_count > 1 && plan.is_leader_targeted() {
            // Only the leader's machine knows that it has the leader.
            routers.retain(|router| Some(*router) == leader);
        }
        for router in self.list_local_routers(&routers) {
            let name = ProcessName::Router(router);
            self.processes.history.append(EntryKind::RouterFaultStarted { fault, router });
            let is_slow = matches!(plan.kind, RouterFaultKind::Slow(_));
            self.processes.observations.leader.take_if(|leader| *leader == router && !is_slow);
            match plan.kind {
                RouterFaultKind::Kill => self.processes.kill(name),
                RouterFaultKind::Pause => self.processes.send_signal(name, Signal::STOP),
                RouterFaultKind::Slow(cycle) => self.processes.set_duty_cycle(name, Some(cycle)),
                RouterFaultKind::Partition(direction) => {
                    for signal in list_partition_signals(direction) {
                        self.processes.send_signal(name, *signal);
                    }
                }
                RouterFaultKind::LagCatalog | RouterFaultKind::CutLinks => {
                    unreachable!("run_machine rejects this fault")
                }
                RouterFaultKind::Split { .. } => unreachable!("a split selects no router"),
                RouterFaultKind::Wipe => {
                    self.processes.kill_and_wait(name);
                    fs::remove_dir_all(self.directory.get_data_directory(name))?;
                }
            }
        }
        self.faulty_routers.insert(fault, routers);
        Ok(())
    }

    fn end_router_fault(&mut self, fault: usize) -> anyhow::Result<()> {
        let routers = self.faulty_routers.remove(&fault).unwrap_or_default();
        for router in self.list_local_routers(&routers) {
            let name = ProcessName::Router(router);
            match self.plan.router_faults[fault].kind {
                RouterFaultKind::Kill | RouterFaultKind::Wipe => {
                    self.processes.start(Role::Router { router })?
                }
                RouterFaultKind::Pause => self.processes.send_signal(name, Signal::CONT),
                RouterFaultKind::Slow(_) => self.processes.set_duty_cycle(name, None),
                RouterFaultKind::Partition(_) => self.processes.send_signal(name, HEAL_SIGNAL),
                RouterFaultKind::LagCatalog | RouterFaultKind::CutLinks => {
                    unreachable!("run_machine rejects this fault")
                }
                RouterFaultKind::Split { .. } => unreachable!("a split selects no router"),
            }
        }
        Ok(())
    }

    fn list_local_routers(&self, routers: &[usize]) -> Vec<usize> {
        let is_local = |router: &usize| self.topology.routers.get_machine(*router) == self.machine;
        routers.iter().copied().filter(is_local).collect()
    }
}
