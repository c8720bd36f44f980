//! A router with its catalog replica.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use blindcast_catalog::{CatalogView, Change, MemoryCatalog, Rejection};
use blindcast_protocol::{Output, Timestamp, mesh::CatalogProgress};
use blindcast_router_core::{
    CatalogFreshness, CatalogToken, Router, RouterConfig, RouterEvent, RouterStatistics,
};
use blindcast_testkit::{EventKind, forwarding::ForwardingCounter, history::RouterTraffic};

use crate::{
    consensus::PROPOSAL_TIMEOUT,
    core_thread::CoreThread,
    engine::ActorId,
    host::{Application, Environment},
    signal::{
        Context, Control, Signal,
        consensus::{ConsensusSignal, Proposal, ProposalId},
    },
    workers::{ROUTER_WORKER_COUNT, Workers},
};

pub(crate) struct RouterApplication {
    config: RouterConfig,
    consensus: ActorId,
    consensus_latency: Duration,
    catalog: Arc<MemoryCatalog>,
    /// Log entries in `catalog`, or `None` if the disk is empty.
    applied_count: Option<usize>,
    /// The router refuses clients until `catalog` has this many denials. A real router also does
    /// so while it lacks any other command from before its start, or cannot tell.
    required_denial_count: Option<u64>,
    /// Oldest first, each with its deadline.
    proposals: VecDeque<(Timestamp, ProposalId, CatalogToken)>,
    proposal_count: u64,
    last_sample: (Timestamp, RouterStatistics),
    /// Bytes of IP packets at the latest sample.
    sent_bytes: u64,
    cpu_factor: f64,
    /// Of the current process, unless CPU time is free.
    core_thread: Option<CoreThread>,
    forwarding: ForwardingCounter,
}

impl RouterApplication {
    pub(crate) fn new(
        config: RouterConfig,
        catalog: MemoryCatalog,
        consensus: ActorId,
        consensus_latency: Duration,
        cpu_factor: f64,
    ) -> Self {
        Self {
            config,
            consensus,
            consensus_latency,
            catalog: Arc::new(catalog),
            applied_count: Some(0),
            required_denial_count: None,
            proposals: VecDeque::new(),
            proposal_count: 0,
            last_sample: Default::default(),
            sent_bytes: 0,
            cpu_factor,
            core_thread: None,
            forwarding: ForwardingCounter::default(),
        }
    }

    fn get_index(&self) -> usize {
        self.config.id.0.into()
    }

    /// The model does not tell a replica whether it has a leader, so only the indices can differ.
    fn get_progress(&self) -> CatalogProgress {
        CatalogProgress { has_leader: false, applied_index: self.applied_count.unwrap_or(0) as u64 }
    }

    fn send(&self, environment: &mut Environment<'_, '_>, signal: ConsensusSignal) {
        environment.transmit(
            self.consensus,
            environment.context.now + self.consensus_latency,
            signal.into(),
        );
    }
}

impl Application for RouterApplication {
    type Node = Router;

    fn start_node(&mut self, environment: &mut Environment<'_, '_>) -> Router {
        let now = environment.context.now;
        environment.set_workers(Workers::new(self.cpu_factor, ROUTER_WORKER_COUNT));
        self.proposals.clear();
        self.forwarding = ForwardingCounter::default();
        self.core_thread = (self.cpu_factor > 0.0).then(|| CoreThread::new(self.cpu_factor));
        (self.last_sample, self.sent_bytes) = ((now, RouterStatistics::default()), 0);
        self.send(
            environment,
            ConsensusSignal::Join { router: self.get_index(), applied_count: self.applied_count },
        );
        self.config.seed = self.config.seed.wrapping_add(1);
        let mut router = Router::new(self.config.clone(), self.catalog.clone(), now);
        router.set_catalog_progress(self.get_progress());
        router
    }

    fn get_core_thread(&mut self) -> Option<&mut CoreThread> {
        self.core_thread.as_mut()
    }

    fn observe_output(&mut self, now: Timestamp, output: &Output) {
        self.forwarding.observe_output(output);
        if let Some(thread) = &mut self.core_thread {
            thread.handle_output(now, output);
        }
    }

    fn handle_event(
        &mut self,
        router: &mut Router,
        environment: &mut Environment<'_, '_>,
        event: RouterEvent,
    ) {
        let needs_archive = matches!(event, RouterEvent::ArchiveBarrier { .. });
        let (token, command, archive) = match event {
            RouterEvent::Propose { token, command } => (token, Some(command), None),
            RouterEvent::ReadBarrier { token } => (token, None, None),
            RouterEvent::ArchiveBarrier { token, archive } => (token, None, archive),
            RouterEvent::RunJob(job) => {
                return router.handle_job_result(environment.context.now, job.run(&*self.catalog));
            }
        };
        self.proposal_count += 1;
        let (id, deadline) =
            (ProposalId(self.proposal_count), environment.context.now + PROPOSAL_TIMEOUT);
        self.proposals.push_back((deadline, id, token));
        environment.context.schedule(deadline, Signal::ApplicationTimer);
        self.send(
            environment,
            ConsensusSignal::Propose(Proposal {
                router: self.get_index(),
                id,
                command,
                deadline,
                needs_archive,
                archive,
            }),
        );
    }

    fn handle_timer(&mut self, router: &mut Router, environment: &mut Environment<'_, '_>) {
        let now = environment.context.now;
        while let Some((_, _, token)) =
            self.proposals.pop_front_if(|(deadline, ..)| *deadline <= now)
        {
            router.handle_catalog_result(
                now,
                token,
                Err(Rejection::Unavailable { reason: "no leader answered".into() }),
            );
        }
    }

    fn handle_consensus(
        &mut self,
        router: &mut Router,
        environment: &mut Environment<'_, '_>,
        signal: ConsensusSignal,
    ) {
        let now = environment.context.now;
        match signal {
            ConsensusSignal::Append { first_index, entries } => {
                // After a gap, the answer to this replica's join brings the missing entries.
                let Some(applied_count) =
                    self.applied_count.as_mut().filter(|count| **count >= first_index)
                else {
                    return;
                };
                for entry in entries.iter().skip(*applied_count - first_index) {
                    *applied_count += 1;
                    router.handle_catalog_changes(
                        now,
                        &self.catalog.apply(entry.time, &entry.command).changes,
                    );
                }
            }
            ConsensusSignal::Snapshot { applied_count, catalog } => {
                self.applied_count = Some(applied_count);
                self.catalog.copy_from(&catalog);
                router.handle_catalog_changes(now, &[Change::Reset]);
            }
            ConsensusSignal::RequireDenials(denial_count) => {
                if self.catalog.count_denials() < denial_count {
                    self.required_denial_count = Some(denial_count);
                    router.set_catalog_freshness(now, CatalogFreshness::Unconfirmed);
                }
            }
            ConsensusSignal::Result { id, result } => {
                let index = self.proposals.iter().position(|(_, pending, _)| *pending == id);
                if let Some((_, _, token)) = index.and_then(|index| self.proposals.remove(index)) {
                    router.handle_catalog_result(now, token, result);
                }
            }
            _ => unreachable!("only the consensus actor receives other signals"),
        }
        let catalog = &self.catalog;
        if self.required_denial_count.take_if(|count| *count <= catalog.count_denials()).is_some() {
            router.set_catalog_freshness(now, CatalogFreshness::Current);
        }
        router.set_catalog_progress(self.get_progress());
    }

    fn handle_control(
        &mut self,
        router: &mut Router,
        environment: &mut Environment<'_, '_>,
        control: Control,
    ) {
        if let (Control::Pause, Some(thread)) = (control, &mut self.core_thread) {
            thread.handle_pause();
        }
        if matches!(control, Control::Sample | Control::Stop { .. } | Control::Wipe) {
            let (now, statistics) = (environment.context.now, router.get_statistics());
            let (time, earlier) = &self.last_sample;
            let ratio = self.core_thread.as_mut().map_or(0.0, CoreThread::take_max_busy_ratio);
            let busy_duration = self.core_thread.as_mut().map(CoreThread::take_busy_duration);
            let sent_bytes = environment.get_sent_bytes();
            let traffic = RouterTraffic {
                sent_bytes: sent_bytes - std::mem::replace(&mut self.sent_bytes, sent_bytes),
                core_cpu_s: Some(busy_duration.unwrap_or_default().as_secs_f64()),
                max_core_busy_ratio: Some(ratio),
                forwarded_bytes: self.forwarding.take_byte_count(),
                ..RouterTraffic::between(earlier, &statistics, now - *time)
            };
            environment
                .context
                .record(EventKind::RouterTraffic { router: self.get_index(), traffic });
            self.last_sample = (now, statistics);
        }
    }

    fn erase_disk(&mut self, _: &mut Context<'_>) {
        (self.catalog, self.applied_count) = (Arc::default(), None);
    }
}
