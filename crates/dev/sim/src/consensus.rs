//! A model of Raft around the real catalog state machine.
//!
//! One actor holds the committed log. It commits only while a healthy leader has a quorum, elects
//! a new leader after a delay, and sends entries to each replica with a random lag. It also
//! injects router faults, because only it knows the leader.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use blindcast_catalog::{
    CatalogView, ClockTicker, Command, MAX_SERIAL_GAP, MemoryCatalog, Outcome, Rejection,
};
use blindcast_protocol::{Timestamp, WallTime};
use blindcast_testkit::plan::RouterFaultKind;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use rustc_hash::FxHashMap;

use crate::{
    WorldConfig,
    archived_log::ArchivedLog,
    engine::{Actor, ActorId},
    signal::{
        Context, Control, Signal,
        consensus::{ConsensusSignal, Entry, Proposal},
    },
};

const MAX_VOTER_COUNT: usize = 5;

/// Milliseconds from the loss of a leader, or the return of a quorum, to a new leader.
const ELECTION_DELAY_MS: Range<u64> = 1000..2500;

/// Milliseconds by which a replica that did not propose an entry applies it later.
const REPLICA_LAG_MS: Range<u64> = 0..100;

/// Time to flush an entry on a quorum, besides the round trip.
const FLUSH_DURATION: Duration = Duration::from_millis(3);

/// Time for a restarted replica to receive the entries or the snapshot that it lacks.
const CATCH_UP_DELAY: Duration = Duration::from_millis(500);

/// A proposer reports the catalog as unavailable after this time.
pub(crate) const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);

struct Replica {
    host: ActorId,
    is_running: bool,
    is_paused: bool,
    is_partitioned: bool,
    /// A replica with an erased disk votes again only after it has installed a snapshot.
    votes_from: Option<Timestamp>,
    /// Signals to one replica arrive in order.
    last_arrival: Timestamp,
    /// The one-way delay to each replica, beyond that within a region.
    regional_delays: Vec<Duration>,
    is_lagging: bool,
    wall_clock_offset_s: i32,
    /// The entries and results that the replica has not received, because it lags or is split off.
    held_signals: Vec<ConsensusSignal>,
}

impl Replica {
    fn is_healthy(&self) -> bool {
        self.is_running && !self.is_paused && !self.is_partitioned && !self.is_lagging
    }
}

pub(crate) struct Consensus {
    pub(crate) catalog: MemoryCatalog,
    pub(crate) leader: Option<usize>,
    /// The leader's.
    ticker: Option<ClockTicker>,
    log: Vec<Entry>,
    archived_log: ArchivedLog,
    /// Each with the number of entries that an archive node must have stored.
    archive_barriers: Vec<(usize, Proposal)>,
    replicas: Vec<Replica>,
    latency: Duration,
    election_at: Option<Timestamp>,
    /// Each with its earliest commit time.
    proposals: VecDeque<(Timestamp, Proposal)>,
    /// Routers that wait for a leader in order to catch up.
    joins: Vec<(usize, Option<usize>)>,
    faults: FxHashMap<usize, (RouterFaultKind, Vec<usize>)>,
    /// The boundary of each split in progress.
    split_boundaries: Vec<usize>,
    wake_at: Option<Timestamp>,
    rng: SmallRng,
}

impl Consensus {
    pub(crate) fn new(
        catalog: MemoryCatalog,
        hosts: &[ActorId],
        latency: Duration,
        config: &WorldConfig,
    ) -> Self {
        let get_delay = |from, to| {
            let [from, to] = [from, to].map(|router| config.get_router_link(router));
            Duration::from_secs_f64(config.internet.get_latency_s(&from, &to))
                .saturating_sub(latency)
        };
        let create_replica = |(router, &host)| Replica {
            host,
            is_running: true,
            is_paused: false,
            is_partitioned: false,
            votes_from: Some(Timestamp::default()),
            last_arrival: Timestamp::default(),
            regional_delays: (0..hosts.len()).map(|other| get_delay(router, other)).collect(),
            is_lagging: false,
            wall_clock_offset_s: 0,
            held_signals: Vec::new(),
        };
        Self {
            catalog,
            leader: Some(0),
            ticker: None,
            log: Vec::new(),
            archived_log: ArchivedLog::default(),
            archive_barriers: Vec::new(),
            replicas: hosts.iter().enumerate().map(create_replica).collect(),
            latency,
            election_at: None,
            proposals: VecDeque::new(),
            joins: Vec::new(),
            faults: FxHashMap::default(),
            split_boundaries: Vec::new(),
            wake_at: None,
            rng: SmallRng::seed_from_u64(config.seed),
        }
    }

    /// Commits `command` regardless of the quorum, and replicates it.
    pub(crate) fn commit(
        &mut self,
        context: &mut Context<'_>,
        command: Command,
        proposer: Option<usize>,
    ) -> Result<Outcome, Rejection> {
        let offset_s = self.leader.map_or(0, |leader| self.replicas[leader].wall_clock_offset_s);
        let time = WallTime(context.now.0.saturating_add_signed(i64::from(offset_s) * 1_000_000));
        let entry = Entry { time, command: Arc::new(command) };
        let result = self.catalog.apply(entry.time, &entry.command).result;
        for router in 0..self.replicas.len() {
            let lag_ms =
                if proposer == Some(router) { 0 } else { self.rng.random_range(REPLICA_LAG_MS) };
            let signal = ConsensusSignal::Append {
                first_index: self.log.len(),
                entries: vec![entry.clone()],
            };
            self.send(context, router, Duration::from_millis(lag_ms), signal);
        }
        self.log.push(entry);
        result
    }

    fn send(
        &mut self,
        context: &mut Context<'_>,
        router: usize,
        delay: Duration,
        signal: ConsensusSignal,
    ) {
        let leader_delay = self.get_leader_delay(router);
        let replica = &mut self.replicas[router];
        let Some(leader_delay) =
            leader_delay.filter(|_| !replica.is_lagging && replica.held_signals.is_empty())
        else {
            return replica.held_signals.push(signal);
        };
        let arrival = context.now + self.latency + leader_delay + delay;
        replica.last_arrival = replica.last_arrival.max(arrival);
        context.send(replica.host, replica.last_arrival, signal.into());
    }

    fn are_connected(&self, left: usize, right: usize) -> bool {
        let is_cut = |(kind, routers): &(RouterFaultKind, Vec<usize>)| {
            *kind == RouterFaultKind::CutLinks
                && routers.contains(&left)
                && routers.contains(&right)
        };
        self.split_boundaries.iter().all(|boundary| (left < *boundary) == (right < *boundary))
            && (left == right || !self.faults.values().any(is_cut))
    }

    /// Returns the regional delay from `router` to the leader, or `None` if it reaches no leader.
    fn get_leader_delay(&self, router: usize) -> Option<Duration> {
        let leader = self.leader.filter(|leader| self.are_connected(router, *leader))?;
        Some(self.replicas[router].regional_delays[leader])
    }

    /// Returns the regional delay from `router` to its nearest quorum, if it votes and reaches one.
    fn get_quorum_delay(&self, now: Timestamp, router: usize) -> Option<Duration> {
        self.list_voters(now).find(|voter| *voter == router)?;
        let voters = self.list_voters(now).filter(|voter| self.are_connected(router, *voter));
        let mut delays =
            Vec::from_iter(voters.map(|voter| self.replicas[router].regional_delays[voter]));
        delays.sort_unstable();
        delays.get(self.replicas.len().min(MAX_VOTER_COUNT) / 2).copied()
    }

    fn set_split(&mut self, context: &mut Context<'_>, boundary: usize, is_split: bool) {
        match self.split_boundaries.iter().position(|other| *other == boundary) {
            Some(index) if !is_split => _ = self.split_boundaries.remove(index),
            _ => self.split_boundaries.push(boundary),
        }
        self.publish_connectivity(context);
    }

    fn publish_connectivity(&self, context: &mut Context<'_>) {
        for (router, replica) in self.replicas.iter().enumerate() {
            let others =
                (0..self.replicas.len()).filter(|other| !self.are_connected(router, *other));
            let hosts = others.map(|other| self.replicas[other].host).collect();
            context.send(replica.host, context.now + self.latency, Signal::SetUnreachable(hosts));
        }
    }

    fn add_proposal(&mut self, now: Timestamp, proposal: Proposal) {
        let quorum_delay = self.leader.and_then(|leader| self.get_quorum_delay(now, leader));
        let time = now
            + self.get_leader_delay(proposal.router).unwrap_or_default()
            + 2 * (self.latency + quorum_delay.unwrap_or_default())
            + FLUSH_DURATION;
        let index = self.proposals.partition_point(|(other, _)| *other <= time);
        self.proposals.insert(index, (time, proposal));
    }

    fn start_fault(&mut self, context: &mut Context<'_>, router: usize, kind: RouterFaultKind) {
        let control = match kind {
            RouterFaultKind::Kill => Control::Stop { is_silent: false },
            RouterFaultKind::Wipe => Control::Wipe,
            RouterFaultKind::Pause => Control::Pause,
            RouterFaultKind::Slow(cycle) => Control::SetDutyCycle(Some(cycle)),
            RouterFaultKind::Partition(direction) => Control::Partition(direction),
            RouterFaultKind::LagCatalog => {
                self.replicas[router].is_lagging = true;
                return;
            }
            RouterFaultKind::CutLinks => return,
            RouterFaultKind::Split { .. } => unreachable!("a split selects no router"),
        };
        self.control_router(context, router, control);
    }

    fn end_fault(&mut self, context: &mut Context<'_>, router: usize, kind: RouterFaultKind) {
        let control = match kind {
            RouterFaultKind::Kill | RouterFaultKind::Wipe => Control::Start,
            RouterFaultKind::Pause => Control::Resume,
            RouterFaultKind::Slow(_) => Control::SetDutyCycle(None),
            RouterFaultKind::Partition(_) => Control::Heal,
            RouterFaultKind::LagCatalog => {
                self.replicas[router].is_lagging = false;
                return;
            }
            RouterFaultKind::CutLinks => return,
            RouterFaultKind::Split { .. } => unreachable!("a split selects no router"),
        };
        self.control_router(context, router, control);
    }

    fn control_router(&mut self, context: &mut Context<'_>, router: usize, control: Control) {
        let replica = &mut self.replicas[router];
        match control {
            Control::Start => replica.is_running = true,
            Control::Stop { .. } | Control::Wipe => {
                (replica.is_running, replica.is_paused, replica.is_partitioned) =
                    (false, false, false);
                replica.votes_from = replica.votes_from.filter(|_| control != Control::Wipe);
            }
            Control::Pause | Control::Resume => replica.is_paused = control == Control::Pause,
            Control::Partition(_) | Control::Heal => {
                replica.is_partitioned = control != Control::Heal
            }
            Control::SetWallClockOffset { seconds } => replica.wall_clock_offset_s = seconds,
            Control::DamageDisk
            | Control::Sample
            | Control::SetDutyCycle(_)
            | Control::StartRunPhase
            | Control::MoveToHousehold(_)
            | Control::SetReadsFailing(_) => {}
        }
        context.send(replica.host, context.now + self.latency, Signal::Control(control));
    }

    fn list_voters(&self, now: Timestamp) -> impl Iterator<Item = usize> + Clone + use<'_> {
        (0..self.replicas.len().min(MAX_VOTER_COUNT)).filter(move |router| {
            let replica = &self.replicas[*router];
            replica.is_healthy() && replica.votes_from.is_some_and(|time| time <= now)
        })
    }

    fn update_leader(&mut self, context: &mut Context<'_>) {
        let is_electable = |router: &usize| self.get_quorum_delay(context.now, *router).is_some();
        let candidates: Vec<usize> = self.list_voters(context.now).filter(is_electable).collect();
        let has_quorum = !candidates.is_empty();
        if self.leader.take_if(|leader| !candidates.contains(leader)).is_some() {
            self.ticker = None;
            // The next leader may or may not have each entry in flight. No proposer gets a result.
            for (_, proposal) in std::mem::take(&mut self.proposals) {
                if let Some(command) = proposal.command.filter(|_| has_quorum && self.rng.random())
                {
                    self.commit(context, command, None).ok();
                }
            }
        }
        if self.leader.is_some() || !has_quorum {
            self.election_at = None;
        } else if self.election_at.is_none() {
            let delay = Duration::from_millis(self.rng.random_range(ELECTION_DELAY_MS));
            self.election_at = Some(context.now + delay);
        } else if self.election_at.take_if(|time| *time <= context.now).is_some() {
            self.leader = candidates.into_iter().choose(&mut self.rng);
        }
    }

    fn feed_archives(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        for poll in self.archived_log.take_polls(self.log.len()) {
            let (first_index, entries) =
                (poll.stored_count, self.log[poll.stored_count..].to_vec());
            let time = now + poll.rtt + FLUSH_DURATION;
            context.send(poll.host, time, ConsensusSignal::Append { first_index, entries }.into());
        }
        for (entry_count, barrier) in std::mem::take(&mut self.archive_barriers) {
            if self.archived_log.is_confirmed(&self.catalog, entry_count, barrier.archive) {
                let signal = ConsensusSignal::Result { id: barrier.id, result: Ok(Outcome::Done) };
                self.send(context, barrier.router, Duration::ZERO, signal);
            } else if barrier.deadline > now {
                self.archive_barriers.push((entry_count, barrier));
            }
        }
    }

    /// Does what only a leader can do. Returns when to continue.
    fn run_leader(&mut self, context: &mut Context<'_>) -> Option<Timestamp> {
        let now = context.now;
        if self.ticker.is_none() {
            let (term_id, serial_gap) =
                (self.rng.random(), self.rng.random_range(0..MAX_SERIAL_GAP));
            let command = Command::BeginTerm { term_id, serial_gap, is_rollback_possible: false };
            self.commit(context, command, None).ok();
        }
        for router in 0..self.replicas.len() {
            if !self.replicas[router].is_lagging && self.get_leader_delay(router).is_some() {
                for signal in std::mem::take(&mut self.replicas[router].held_signals) {
                    self.send(context, router, Duration::ZERO, signal);
                }
            }
        }
        for (router, applied_count) in std::mem::take(&mut self.joins) {
            if self.get_leader_delay(router).is_none() {
                self.joins.push((router, applied_count));
            } else if let Some(first_index) = applied_count {
                let entries = self.log[first_index..].to_vec();
                let delay = if entries.is_empty() { Duration::ZERO } else { CATCH_UP_DELAY };
                self.send(context, router, delay, ConsensusSignal::Append { first_index, entries });
            } else {
                let signal = ConsensusSignal::Snapshot {
                    applied_count: self.log.len(),
                    catalog: Box::new(self.catalog.clone()),
                };
                self.send(context, router, CATCH_UP_DELAY, signal);
                self.replicas[router].votes_from = Some(now + 2 * CATCH_UP_DELAY);
            }
        }
        while let Some((_, proposal)) = self.proposals.pop_front_if(|(time, _)| *time <= now) {
            if proposal.needs_archive {
                self.archive_barriers.push((self.log.len(), proposal));
                continue;
            }
            let Proposal { router, id, command, deadline, .. } = proposal;
            if deadline > now && self.get_leader_delay(router).is_some() {
                let result = command.map_or(Ok(Outcome::Done), |command| {
                    self.commit(context, command, Some(router))
                });
                self.send(context, router, Duration::ZERO, ConsensusSignal::Result { id, result });
            }
        }
        let ticker = self.ticker.get_or_insert_with(|| ClockTicker::new(now));
        let (command, next_step) = (ticker.poll_command(now, &self.catalog), ticker.poll_timeout());
        if let Some(command) = command {
            self.commit(context, command, None).ok();
        }
        self.feed_archives(context);
        self.proposals.front().map(|(time, _)| *time).into_iter().chain([next_step]).min()
    }
}

impl Actor<Signal> for Consensus {
    fn handle_signal(&mut self, context: &mut Context<'_>, signal: Signal) {
        let Signal::Consensus(signal) = signal else { return };
        let now = context.now;
        match *signal {
            ConsensusSignal::Propose(proposal) => self.add_proposal(now, proposal),
            ConsensusSignal::Poll(poll) => self.archived_log.record_poll(poll),
            ConsensusSignal::Join { router, applied_count } => {
                self.joins.push((router, applied_count));
                if let denial_count @ 1.. = self.catalog.count_denials() {
                    let signal = ConsensusSignal::RequireDenials(denial_count);
                    context.send(self.replicas[router].host, now + self.latency, signal.into());
                }
            }
            ConsensusSignal::StartFault { fault, plan } => {
                let is_slow = |router| {
                    self.faults.values().any(|(kind, routers)| {
                        matches!(kind, RouterFaultKind::Slow(_)) && routers.contains(&router)
                    })
                };
                let routers = plan.select_routers(self.leader, |router| {
                    self.replicas[router].is_healthy() && !is_slow(router)
                });
                routers.iter().for_each(|router| self.start_fault(context, *router, plan.kind));
                if let RouterFaultKind::Split { boundary } = plan.kind {
                    self.set_split(context, boundary, true);
                }
                self.faults.insert(fault, (plan.kind, routers));
                if plan.kind == RouterFaultKind::CutLinks {
                    self.publish_connectivity(context);
                }
            }
            ConsensusSignal::EndFault { fault } => {
                let (kind, routers) =
                    self.faults.remove(&fault).expect("a fault starts before it ends");
                if let RouterFaultKind::Split { boundary } = kind {
                    self.set_split(context, boundary, false);
                } else if kind == RouterFaultKind::CutLinks {
                    self.publish_connectivity(context);
                }
                routers.into_iter().for_each(|router| self.end_fault(context, router, kind));
            }
            ConsensusSignal::SetSplit { boundary, is_split } => {
                self.set_split(context, boundary, is_split)
            }
            ConsensusSignal::Control { router, control } => {
                self.control_router(context, router, control)
            }
            ConsensusSignal::Wake => self.wake_at = self.wake_at.filter(|time| *time > now),
            ConsensusSignal::Append { .. }
            | ConsensusSignal::RequireDenials(_)
            | ConsensusSignal::Snapshot { .. }
            | ConsensusSignal::Result { .. } => {
                unreachable!("only routers receive these signals")
            }
        }
        self.update_leader(context);
        let next_work =
            if self.leader.is_some() { self.run_leader(context) } else { self.election_at };
        let promotions = self
            .replicas
            .iter()
            .filter_map(|replica| replica.votes_from)
            .filter(|time| *time > now);
        if let Some(time) = promotions.chain(next_work).min()
            && self.wake_at.is_none_or(|armed| time < armed)
        {
            self.wake_at = Some(time);
            context.schedule(time, ConsensusSignal::Wake.into());
        }
    }
}
