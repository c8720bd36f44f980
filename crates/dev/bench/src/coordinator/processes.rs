//! The processes of one machine and the history that they write.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    time::Duration,
};

use anyhow::bail;
use blindcast_native::get_time;
use blindcast_process::process_group::{Process, ProcessGroup};
use blindcast_protocol::Timestamp;
use blindcast_testkit::{EventKind, scenario::DutyCycle};
use rustix::process::Signal;

use super::addresses::UdpAddresses;
use crate::{
    history::{Entry, EntryKind, HistoryReader, HistoryWriter},
    nodes::Role,
    process_name::ProcessName,
    run_directory::{RunDirectory, sleep_until},
    usage::{SAMPLE_INTERVAL, UsageSampler},
};

/// How often a waiting coordinator reads the history.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What the history says so far.
#[derive(Default)]
pub(super) struct Observations {
    pub(super) entries: Vec<Entry>,
    pub(super) ready: BTreeSet<ProcessName>,
    pub(super) finished: BTreeSet<ProcessName>,
    /// The processes that saved a revision.
    pub(super) savers: Vec<ProcessName>,
    /// The router of this machine that most recently became the leader, while it is the leader.
    pub(super) leader: Option<usize>,
}

impl Observations {
    fn add_entry(&mut self, entry: Entry) {
        match &entry.kind {
            EntryKind::RunStarted(_) => self.ready.clear(),
            EntryKind::ProcessReady(name) => _ = self.ready.insert(*name),
            EntryKind::ProcessFinished(name) => _ = self.finished.insert(*name),
            EntryKind::TitleSaved(name) => self.savers.push(*name),
            EntryKind::LeadershipChanged { router, is_leader: true } => self.leader = Some(*router),
            EntryKind::LeadershipChanged { router, is_leader: false } => {
                self.leader.take_if(|leader| leader == router);
            }
            EntryKind::RouterStatus { .. } => return,
            _ => {}
        }
        self.entries.push(entry);
    }
}

pub(super) struct Processes {
    running: BTreeMap<ProcessName, Process>,
    /// Killed and not yet reaped.
    killed: BTreeMap<ProcessName, Process>,
    duty_cycles: BTreeMap<ProcessName, DutyCycle>,
    /// Declared after the processes, so that they end before the directory is deleted.
    group: ProcessGroup,
    directory: RunDirectory,
    udp_addresses: UdpAddresses,
    reader: HistoryReader,
    sampler: UsageSampler,
    next_sample_time: Timestamp,
    pub(super) history: HistoryWriter,
    pub(super) observations: Observations,
    /// During the set-up a failed process ends the run. Later it is only reported.
    pub(super) is_failure_fatal: bool,
}

impl Processes {
    pub(super) fn new(
        group: ProcessGroup,
        directory: RunDirectory,
        history_path: &std::path::Path,
        udp_addresses: UdpAddresses,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            running: BTreeMap::new(),
            killed: BTreeMap::new(),
            duty_cycles: BTreeMap::new(),
            group,
            directory,
            udp_addresses,
            history: HistoryWriter::open(history_path)?,
            reader: HistoryReader::open(history_path)?,
            sampler: UsageSampler::new()?,
            next_sample_time: get_time() + SAMPLE_INTERVAL,
            observations: Observations::default(),
            is_failure_fatal: true,
        })
    }

    /// Starts a process, after its predecessor of the same name has ended.
    pub(super) fn start(&mut self, role: Role) -> anyhow::Result<()> {
        let name = role.get_name();
        self.kill_and_wait(name);
        let mut arguments: Vec<OsString> = vec![
            "bench-process".into(),
            self.directory.get_path().into(),
            serde_json::to_string(&role)?.into(),
        ];
        let addresses = self.udp_addresses.list_addresses(&role)?;
        arguments.extend(addresses.iter().map(|address| address.to_string().into()));
        let log_path = self.directory.get_log_directory().join(format!("{name}.log"));
        self.running.insert(name, self.group.spawn(arguments, &log_path)?);
        Ok(())
    }

    pub(super) fn send_signal(&mut self, name: ProcessName, signal: Signal) {
        if let Some(process) = self.running.get_mut(&name) {
            process.send_signal(signal);
        }
    }

    /// The process is stopped and continued during [`Self::wait_until`].
    pub(super) fn set_duty_cycle(&mut self, name: ProcessName, cycle: Option<DutyCycle>) {
        self.duty_cycles.remove(&name);
        self.duty_cycles.extend(cycle.map(|cycle| (name, cycle)));
        self.send_signal(name, Signal::CONT);
    }

    /// Returns the time of the next change of a phase.
    fn apply_duty_cycles(&mut self) -> Option<Timestamp> {
        let phase_ends = self.duty_cycles.iter().filter_map(|(name, cycle)| {
            let (is_stopped, end) = cycle.get_phase(get_time());
            let signal = if is_stopped { Signal::STOP } else { Signal::CONT };
            self.running.get_mut(name)?.send_signal(signal);
            Some(end)
        });
        phase_ends.min()
    }

    /// Sends SIGKILL without waiting for the process to end.
    pub(super) fn kill(&mut self, name: ProcessName) {
        self.send_signal(name, Signal::KILL);
        self.killed.extend(self.running.remove_entry(&name));
    }

    pub(super) fn kill_and_wait(&mut self, name: ProcessName) {
        drop((self.running.remove(&name), self.killed.remove(&name)));
    }

    pub(super) fn kill_all(&mut self) {
        self.running.values_mut().for_each(|process| process.send_signal(Signal::KILL));
        self.running.clear();
    }

    /// Returns how many clients that `is_selected` accepts have not finished.
    pub(super) fn count_unfinished(&self, is_selected: impl Fn(&ProcessName) -> bool) -> usize {
        let names = self.running.keys().filter(|name| is_selected(name));
        names.filter(|name| !self.observations.finished.contains(name)).count()
    }

    /// Returns the running processes that `is_selected` accepts and that are not ready yet.
    pub(super) fn list_unready(
        &self,
        is_selected: impl Fn(&ProcessName) -> bool,
    ) -> Vec<ProcessName> {
        let names = self.running.keys().copied().filter(is_selected);
        names.filter(|name| !self.observations.ready.contains(name)).collect()
    }

    pub(super) fn read_history(&mut self) -> anyhow::Result<()> {
        let entries = self.reader.read_new_entries()?;
        entries.into_iter().for_each(|entry| self.observations.add_entry(entry));
        Ok(())
    }

    /// Observes the processes until `is_done` or `deadline`, and returns whether `is_done` held.
    pub(super) async fn wait_until(
        &mut self,
        deadline: Timestamp,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> anyhow::Result<bool> {
        loop {
            self.read_history()?;
            if is_done(self) {
                return Ok(true);
            }
            if get_time() >= deadline {
                return Ok(false);
            }
            if get_time() >= self.next_sample_time {
                self.next_sample_time = get_time() + SAMPLE_INTERVAL;
                self.reap_processes()?;
                let pids =
                    self.running.iter().map(|(name, child)| (name.get_kind(), child.get_pid()));
                self.history.append(EntryKind::Usage(Box::new(self.sampler.take_sample(pids)?)));
            }
            let phase_end = self.apply_duty_cycles().unwrap_or(deadline);
            sleep_until(deadline.min(phase_end).min(get_time() + POLL_INTERVAL)).await;
        }
    }

    /// Observes the processes until `future` completes.
    pub(super) async fn wait_for<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            output = future => Ok(output),
            Err(error) = self.wait_until(Timestamp(u64::MAX), |_| false) => Err(error),
        }
    }

    fn reap_processes(&mut self) -> anyhow::Result<()> {
        self.killed.retain(|_, process| process.poll_exit().is_none());
        let ended: Vec<_> =
            self.running.extract_if(.., |_, process| process.poll_exit().is_some()).collect();
        // A client records that it has finished before it exits.
        self.read_history()?;
        for (name, mut process) in ended {
            let Err(error) = process.ensure_running(&name.to_string()) else { continue };
            if self.observations.finished.contains(&name)
                && process.poll_exit().is_some_and(|status| status.success())
            {
                continue;
            }
            if self.is_failure_fatal {
                bail!(error);
            }
            tracing::error!("{error}");
            self.history.append(EntryKind::ProcessFailed { description: error.to_string() });
            if let ProcessName::Tab(tab) = name {
                self.history.record(EventKind::TabStopped { tab });
            }
        }
        Ok(())
    }
}
