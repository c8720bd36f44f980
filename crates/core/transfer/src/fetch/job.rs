//! The state of one fetch: its units, its paths and their failures.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{PackRef, PeerId, Slice};
use blindcast_protocol::{
    ConnectionId, Outbox, Priority, Timestamp,
    capability::SignedCapability,
    locate::Push,
    transfer::{MAX_READ_BLOCK_COUNT, Read, ReadOrigin, RefusalReason, TransferMessage},
};

use super::{
    FetchEvent, FetchId, FetchReport, FetchSpec, PATH_INDEX_BIT_COUNT, SourceFault,
    create_request_id,
    estimator::PathEstimator,
    pacer::RequestPacer,
    path::{Path, PathState},
    schedule::{PlanInput, Unit, plan_requests},
    window::ReceiveWindow,
};

struct Policy {
    /// Delay that is not worth a duplicate request or a relay. It is also the interval between plans
    /// when no slice arrives, and the margin of the probe timeout.
    tolerance: Duration,
    /// Interval between `Starved` events.
    starvation_interval: Duration,
    /// A path that has requests and delivers nothing for this long has failed.
    stall_timeout: Duration,
}

const SEEK_POLICY: Policy = Policy {
    tolerance: Duration::from_millis(25),
    starvation_interval: Duration::from_millis(500),
    stall_timeout: Duration::from_secs(4),
};

const PLAYBACK_POLICY: Policy = Policy {
    tolerance: Duration::from_millis(200),
    starvation_interval: Duration::from_secs(1),
    stall_timeout: Duration::from_secs(6),
};

/// Bulk transfers yield to all other traffic at the sender, so long gaps are normal.
const BULK_POLICY: Policy = Policy {
    tolerance: Duration::from_millis(1500),
    starvation_interval: Duration::from_secs(4),
    stall_timeout: Duration::from_secs(25),
};

/// Delay before the next request to a server whose refusal may be temporary.
const RETRY_DELAY: Duration = Duration::from_millis(150);

/// A peer that sent nothing for this long while other paths completed the fetch is reported: a
/// holder during a seek, and any peer during playback, which allows for a cache's own fill.
const SUSPICIOUS_SEEK_SILENCE: Duration = Duration::from_millis(300);
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(900);

#[derive(Debug)]
pub(super) struct Job {
    id: FetchId,
    pack: PackRef,
    pub(super) priority: Priority,
    capability: Option<SignedCapability>,
    pub(super) is_interactive: bool,
    deadline: Option<Timestamp>,
    units: Vec<Unit>,
    missing_unit_count: usize,
    paths: Vec<PathState>,
    started_at: Timestamp,
    progress_at: Timestamp,
    starved_at: Timestamp,
    first_direct_request_at: Option<Timestamp>,
    /// This fetch's part of the receive window.
    flight_bytes: u64,
    /// This fetch's part of the pacer's window.
    pub(super) repair_bytes: u64,
    /// Since when a request has waited for the pacer.
    pub(super) paced_since: Option<Timestamp>,
    is_pathless: bool,
    pub(super) tick_at: Timestamp,
    report: FetchReport,
}

impl Job {
    pub(super) fn new(now: Timestamp, id: FetchId, spec: FetchSpec) -> Self {
        Self {
            id,
            pack: spec.pack,
            priority: spec.priority,
            capability: spec.capability,
            is_interactive: spec.is_interactive,
            deadline: spec.deadline,
            missing_unit_count: spec.units.len(),
            units: spec.units.into_iter().map(Unit::new).collect(),
            paths: Vec::new(),
            started_at: now,
            progress_at: now,
            starved_at: now,
            first_direct_request_at: None,
            flight_bytes: 0,
            repair_bytes: 0,
            paced_since: None,
            is_pathless: false,
            tick_at: now,
            report: FetchReport::default(),
        }
    }

    fn get_policy(&self) -> &'static Policy {
        match (self.is_interactive, self.priority <= Priority::Seek) {
            (true, true) => &SEEK_POLICY,
            (true, false) => &PLAYBACK_POLICY,
            (false, _) => &BULK_POLICY,
        }
    }

    pub(super) fn set_priority(&mut self, priority: Priority, outbox: &mut Outbox) {
        if priority < std::mem::replace(&mut self.priority, priority) {
            self.cancel_requests(outbox);
            self.paths.iter_mut().for_each(|state| state.queue.clear());
        }
    }

    pub(super) fn renew_capability(&mut self, capability: &SignedCapability) {
        let grant = &capability.get_unverified().grant;
        if self.units.iter().all(|unit| grant.covers(self.pack.serial, unit.blocks)) {
            self.capability = Some(capability.clone());
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.missing_unit_count == 0
    }

    pub(super) fn get_path(&self, path_index: usize) -> Option<&Path> {
        self.paths.get(path_index).filter(|state| !state.is_failed).map(|state| &state.path)
    }

    pub(super) fn has_path(&self) -> bool {
        self.paths.iter().any(|state| !state.is_failed)
    }

    pub(super) fn uses_connection(&self, connection: ConnectionId) -> bool {
        self.paths.iter().any(|state| state.path.connection == connection && !state.is_failed)
    }

    pub(super) fn add_path(
        &mut self,
        now: Timestamp,
        path: Path,
        estimator: Option<PathEstimator>,
    ) {
        let is_known = self.paths.iter().any(|state| {
            !state.is_removed
                && (state.path.connection, state.path.origin) == (path.connection, path.origin)
        });
        if is_known || self.paths.len() >= 1 << PATH_INDEX_BIT_COUNT {
            return;
        }
        if !path.is_through_router && path.expected_open_at.is_none() {
            self.report.first_channel_delay.get_or_insert(now - self.started_at);
        }
        let request = create_request_id(self.id, self.paths.len());
        self.paths.push(PathState::new(now, path, request, estimator));
    }

    pub(super) fn add_pushed_path(&mut self, now: Timestamp, path: Path, push: &Push) {
        let mut state = PathState::new(now, path, push.request, None);
        state.is_pushed = true;
        for (unit_index, unit) in (0..).zip(&self.units) {
            if push.units.contains(&unit.blocks) {
                state.record_request(now, unit_index);
            }
        }
        self.paths.push(state);
    }

    pub(super) fn open_connection(&mut self, now: Timestamp, connection: ConnectionId) {
        self.report.first_channel_delay.get_or_insert(now - self.started_at);
        for state in self.paths.iter_mut().filter(|state| state.path.connection == connection) {
            state.path.expected_open_at = None;
        }
    }

    pub(super) fn record_rtt(&mut self, connection: ConnectionId, rtt: Duration) {
        for state in self.paths.iter_mut().filter(|state| state.path.connection == connection) {
            state.estimator.record_rtt(rtt, state.path.bytes_per_s);
        }
    }

    pub(super) fn record_busy_server(&mut self, now: Timestamp, connection: ConnectionId) {
        for state in self
            .paths
            .iter_mut()
            .filter(|state| state.path.connection == connection && !self.is_interactive)
        {
            state.busy_at = now;
        }
    }

    pub(super) fn get_estimator(&self, path_index: usize) -> PathEstimator {
        self.paths[path_index].estimator
    }

    pub(super) fn close_connection(&mut self, connection: ConnectionId) {
        for state in self.paths.iter_mut().filter(|state| state.path.connection == connection) {
            state.is_failed = true;
            state.queue.clear();
        }
    }

    pub(super) fn remove_peer(
        &mut self,
        peer: PeerId,
        outbox: &mut Outbox,
        events: &mut VecDeque<FetchEvent>,
    ) {
        for path_index in 0..self.paths.len() {
            let PathState { path, is_failed, .. } = &self.paths[path_index];
            let is_relay = matches!(path.origin, ReadOrigin::Relay(address) if address.id == peer);
            if !is_failed && (is_relay || path.peer == Some(peer)) {
                self.fail_path(path_index, None, outbox, events);
                self.paths[path_index].is_removed = true;
            }
        }
    }

    pub(super) fn handle_slice(
        &mut self,
        now: Timestamp,
        path_index: usize,
        slice: Slice,
        outbox: &mut Outbox,
        events: &mut VecDeque<FetchEvent>,
    ) {
        let blocks = slice.blocks;
        let queued = self.paths[path_index].queue.iter().map(|request| request.unit_index as usize);
        let found_index = queued
            .clone()
            .chain(0..self.units.len())
            .find(|index| self.units[*index].blocks.contains(blocks));
        let (is_requested, unit_index) =
            (found_index.is_some(), found_index.or(queued.min()).unwrap_or(0));
        let Some(slice) = is_requested.then(|| slice.verify(&self.pack).ok()).flatten() else {
            // A router verifies what it relays, so its invalid slice is not the holder's fault.
            let is_holder_at_fault = !self.paths[path_index].path.is_through_router;
            let blocks = self.units[unit_index].blocks;
            let fault = is_holder_at_fault.then_some(SourceFault::Corrupt { blocks });
            return self.fail_path(path_index, fault, outbox, events);
        };
        let (unit, state) = (&mut self.units[unit_index], &mut self.paths[path_index]);
        let byte_count = slice.get_payload().len();
        if self.report.path_count == 0 {
            self.report.first_slice_delay = now - self.started_at;
        }
        self.report.path_count += u32::from(state.delivered_bytes == 0);
        if state.path.is_through_router {
            self.report.relayed_bytes += byte_count as u64;
        } else {
            self.report.direct_bytes += byte_count as u64;
        }
        state.record_delivery(now, unit_index as u32, byte_count);
        let mask = unit.get_mask(blocks);
        if unit.missing_mask & mask != 0 {
            unit.missing_mask &= !mask;
            self.missing_unit_count -= usize::from(unit.missing_mask == 0);
            self.progress_at = now;
            events.push_back(FetchEvent::Slice { fetch: self.id, slice });
        }
        if unit.missing_mask == 0 {
            state.queue.retain(|request| request.unit_index as usize != unit_index);
        }
    }

    /// Returns whether a viewer seeks over several channels, which can overflow its downlink together.
    fn uses_window(&self) -> bool {
        self.is_interactive
            && self.priority == Priority::Seek
            && self.paths.len() > 1
            && self.paths.iter().any(|state| !state.path.is_through_router)
    }

    /// Returns the mean rate of a seek's channels since its first request. Slices complete in bursts,
    /// so a shorter interval would overstate it.
    pub(super) fn measure_seek_rate(&self, now: Timestamp) -> Option<f64> {
        let elapsed_s =
            (now - self.first_direct_request_at.filter(|_| self.uses_window())?).as_secs_f64();
        let rtt_s = self.paths.iter().map(|state| state.estimator.rtt_s).reduce(f64::min)?;
        Some(self.report.direct_bytes as f64 / (elapsed_s - rtt_s).max(rtt_s))
    }

    pub(super) fn release_window(&mut self, window: &mut ReceiveWindow) {
        window.flight_bytes -= std::mem::take(&mut self.flight_bytes);
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Timestamp,
        path_index: usize,
        reason: RefusalReason,
        outbox: &mut Outbox,
        events: &mut VecDeque<FetchEvent>,
    ) {
        let state = &mut self.paths[path_index];
        let Path { is_through_router, origin, .. } = state.path;
        // During a failover, a router may see the holder a moment later.
        let is_relay_retried =
            self.is_interactive && is_through_router && origin != ReadOrigin::Upstream;
        if is_relay_retried || matches!(reason, RefusalReason::Busy | RefusalReason::Expired) {
            state.paused_until = now + RETRY_DELAY;
            if reason == RefusalReason::Missing {
                // A near router without a route must not keep the units from a distant one that has one.
                state.path.reserved_until =
                    state.path.reserved_until.max(state.paused_until) + RETRY_DELAY;
            }
            return state.queue.clear();
        }
        let is_missing = reason == RefusalReason::Missing && origin == ReadOrigin::Store;
        let fault = is_missing.then_some(SourceFault::Missing);
        self.fail_path(path_index, fault, outbox, events);
    }

    fn fail_path(
        &mut self,
        path_index: usize,
        fault: Option<SourceFault>,
        outbox: &mut Outbox,
        events: &mut VecDeque<FetchEvent>,
    ) {
        self.cancel_path(path_index, outbox);
        let state = &mut self.paths[path_index];
        state.is_failed = true;
        state.queue.clear();
        if let (Some(peer), Some(fault)) = (state.path.peer, fault) {
            events.push_back(FetchEvent::SourceFailed {
                fetch: self.id,
                peer,
                pack: self.pack,
                fault,
            });
        }
    }

    fn cancel_path(&self, path_index: usize, outbox: &mut Outbox) {
        let state = &self.paths[path_index];
        if !state.queue.is_empty() {
            let request = state.request;
            outbox.send_control(state.path.connection, TransferMessage::Cancel { request });
        }
    }

    pub(super) fn cancel_requests(&self, outbox: &mut Outbox) {
        (0..self.paths.len()).for_each(|path_index| self.cancel_path(path_index, outbox));
    }

    pub(super) fn report_completion(&self, now: Timestamp, events: &mut VecDeque<FetchEvent>) {
        // Caches that are silent together wait for their fills, and replacing them would add fills.
        let caches = self.paths.iter().filter(|state| state.path.affinity.is_some());
        let silent_count = caches.clone().filter(|state| state.delivered_bytes == 0).count();
        let is_overloaded = 2 * silent_count > caches.count();
        let is_reporting = self.is_interactive && !is_overloaded;
        for state in self.paths.iter().filter(|state| is_reporting && state.delivered_bytes == 0) {
            let is_holder_seek =
                self.priority <= Priority::Seek && state.path.origin == ReadOrigin::Store;
            let max_silence =
                if is_holder_seek { SUSPICIOUS_SEEK_SILENCE } else { SUSPICIOUS_SILENCE };
            if let Some(peer) = state.path.peer
                && !state.queue.is_empty()
                && now - state.progress_at >= max_silence
            {
                let fault = SourceFault::Stalled;
                events.push_back(FetchEvent::SourceFailed {
                    fetch: self.id,
                    peer,
                    pack: self.pack,
                    fault,
                });
            }
        }
        events.push_back(FetchEvent::Completed { fetch: self.id, report: self.report });
    }

    /// Fails stalled paths, sends the next requests and moves `tick_at` past `now`. `has_turn` is
    /// false if another fetch is ahead of this one at the pacer.
    pub(super) fn advance(
        &mut self,
        now: Timestamp,
        window: &mut ReceiveWindow,
        pacer: &mut RequestPacer,
        has_turn: bool,
        outbox: &mut Outbox,
        events: &mut VecDeque<FetchEvent>,
    ) {
        let policy = self.get_policy();
        for path_index in 0..self.paths.len() {
            let state = &self.paths[path_index];
            let silence = now - state.progress_at.max(state.busy_at);
            if !state.queue.is_empty() && silence >= policy.stall_timeout {
                self.fail_path(path_index, Some(SourceFault::Stalled), outbox, events);
            }
        }
        if self.tick_at <= now {
            self.tick_at = now + policy.tolerance;
        }

        let requests = self.choose_requests(now, window, pacer, has_turn);
        self.send_requests(now, requests, outbox);
        let has_path = self.has_path();
        let is_idle = now - self.progress_at.max(self.starved_at) >= policy.starvation_interval;
        if is_idle || (!has_path && !self.is_pathless) {
            self.starved_at = now;
            events.push_back(FetchEvent::Starved {
                fetch: self.id,
                idle_duration: now - self.progress_at,
            });
        }
        self.is_pathless = !has_path;
    }

    /// Returns the planned requests that the window and the pacer allow now.
    fn choose_requests(
        &mut self,
        now: Timestamp,
        window: &mut ReceiveWindow,
        pacer: &mut RequestPacer,
        has_turn: bool,
    ) -> Vec<(usize, u32)> {
        let queued =
            self.paths.iter().flat_map(|state| &state.queue).filter(|_| self.priority.is_repair());
        let queued_bytes = queued
            .map(|request| u64::from(self.units[request.unit_index as usize].get_byte_count()));
        pacer.replace_outstanding(&mut self.repair_bytes, queued_bytes.sum());
        if !has_turn || pacer.get_ready_time(self.priority).is_none_or(|ready_at| ready_at > now) {
            self.paced_since.get_or_insert(now);
            if self.paths.iter().all(|state| state.queue.is_empty()) {
                self.progress_at = now;
            }
            return Vec::new();
        }
        self.release_window(window);
        // Starvation shows that slow paths hold the window while the downlink is idle.
        let has_starved = self.starved_at > self.started_at;
        let share = (self.uses_window() && !has_starved).then(|| {
            let fetch_bytes: u32 = self.units.iter().map(Unit::get_byte_count).sum();
            window.get_share(fetch_bytes.into())
        });
        let (mut requests, flight_bytes) = plan_requests(PlanInput {
            now,
            units: &self.units,
            paths: &self.paths,
            is_interactive: self.is_interactive,
            tolerance: self.get_policy().tolerance,
            window: share.flatten(),
        });
        if share.is_some() {
            self.flight_bytes = flight_bytes as u64;
            window.flight_bytes += self.flight_bytes;
        }
        let first_paced_index = requests.iter().position(|&(_, unit_index)| {
            !pacer.admit_request(
                now,
                self.priority,
                self.units[unit_index as usize].get_byte_count(),
                &mut self.repair_bytes,
            )
        });
        self.paced_since = first_paced_index.map(|_| now);
        requests.truncate(first_paced_index.unwrap_or(requests.len()));
        requests
    }

    fn send_requests(
        &mut self,
        now: Timestamp,
        mut requests: Vec<(usize, u32)>,
        outbox: &mut Outbox,
    ) {
        requests.sort_unstable();
        let unit_lengths =
            requests.iter().map(|&(_, unit_index)| self.units[unit_index as usize].blocks.len());
        let max_unit_length = unit_lengths.max().unwrap_or(1);
        let path_requests = requests.chunk_by(|left, right| left.0 == right.0);
        for batch in path_requests
            .flat_map(|batch| batch.chunks((MAX_READ_BLOCK_COUNT / max_unit_length) as usize))
        {
            let path_index = batch[0].0;
            // A hedge yields to cache fills and to readers that have no path but the router.
            // An unreserved relay is a primary path, so its requests keep their priority.
            let Path { origin, is_through_router, reserved_until, .. } =
                self.paths[path_index].path;
            let is_primary_relay =
                matches!(origin, ReadOrigin::Relay(_)) && reserved_until == Timestamp::default();
            let is_hedge = is_through_router
                && !is_primary_relay
                && self.paths.iter().any(|state| {
                    !state.is_failed
                        && !state.path.is_through_router
                        && state
                            .path
                            .expected_open_at
                            .is_none_or(|open_at| self.priority != Priority::Seek || now < open_at)
                });
            let state = &mut self.paths[path_index];
            if !state.path.is_through_router {
                self.first_direct_request_at.get_or_insert(now);
            }
            batch.iter().for_each(|&(_, unit_index)| state.record_request(now, unit_index));
            let read = Read {
                request: state.request,
                pack: self.pack,
                slices: batch
                    .iter()
                    .map(|&(_, unit_index)| self.units[unit_index as usize].blocks)
                    .collect(),
                priority: match self.priority {
                    Priority::Seek if is_hedge => Priority::Prefill,
                    priority => priority,
                },
                deadline: self.deadline.map(|deadline| deadline - now),
                origin: match state.path.origin {
                    ReadOrigin::Upstream if is_hedge => ReadOrigin::UpstreamIfIdle,
                    origin => origin,
                },
                capability: self.capability.clone(),
            };
            outbox.send_control(state.path.connection, TransferMessage::Read(Box::new(read)));
        }
    }
}
