//! The state of one fetch: its units, its paths and their failures.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{BlockRange, PackRef, PeerId, Slice};
use blindcast_protocol::{
    ConnectionId, Outbox, Priority, Timestamp,
    capability::SignedCapability,
    locate::{ChannelPush, Push},
    transfer::{
        MAX_READ_BLOCK_COUNT, Read, ReadOrigin, RefusalReason, SourceFault, TransferMessage,
    },
};

use super::{
    config::{FetchConfig, ROUTER_STALL_TIMEOUT},
    downlink::{BUFFERED_BYTES, Downlink, DownlinkLoad},
    estimator::PathEstimator,
    pacer::{OutstandingBytes, RequestClass, RequestPacer},
    path::{Path, PathRole, PathState},
    schedule::{PlanInput, PlannedRequest, plan_requests},
    spec::{FetchEvent, FetchId, FetchReport, FetchSpec, PATH_INDEX_BIT_COUNT, create_request_id},
    units::Units,
};

/// Delay before the next request to a server whose refusal may be temporary.
const RETRY_DELAY: Duration = Duration::from_millis(150);

/// A fetch without progress lengthens that delay to this share of its wait, up to the maximum. The
/// requests of a burst then decrease with its length, and its last fetches are delayed by that share.
const BACKOFF_RATIO: f64 = 0.25;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Time in which an idle router completes a push. A busy one names a later deadline, but that is the price of its
/// own bytes, and no reason to leave the holders' channels idle.
const PUSH_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(super) struct Job {
    pub(super) id: FetchId,
    pack: PackRef,
    pub(super) priority: Priority,
    bypasses_caches: bool,
    capability: Option<SignedCapability>,
    pub(super) is_interactive: bool,
    deadline: Option<Timestamp>,
    units: Units,
    paths: Vec<PathState>,
    started_at: Timestamp,
    progress_at: Timestamp,
    starved_at: Timestamp,
    /// This fetch's part of the downlink's used rate.
    pub(super) load: f64,
    /// This fetch's part of the pacer's windows.
    pub(super) repair_bytes: OutstandingBytes,
    /// The position in the pacer's queue, while a request waits there.
    paced_since: Option<Timestamp>,
    is_pathless: bool,
    is_late: bool,
    has_reported_expiry: bool,
    pub(super) tick_at: Timestamp,
    report: FetchReport,
    pub(super) events: Vec<FetchEvent>,
}

impl Job {
    pub(super) fn new(now: Timestamp, id: FetchId, spec: FetchSpec) -> Self {
        Self {
            id,
            pack: spec.pack,
            priority: spec.priority,
            bypasses_caches: spec.bypasses_caches,
            capability: spec.capability,
            is_interactive: spec.is_interactive,
            deadline: spec.deadline,
            units: Units::new(spec.units),
            paths: Vec::new(),
            started_at: now,
            progress_at: now,
            starved_at: now,
            load: 0.0,
            repair_bytes: OutstandingBytes::default(),
            paced_since: None,
            is_pathless: false,
            is_late: false,
            has_reported_expiry: false,
            tick_at: now,
            report: FetchReport::default(),
            events: Vec::new(),
        }
    }

    fn get_config(&self) -> &'static FetchConfig {
        FetchConfig::for_class(self.priority, self.is_interactive)
    }

    fn is_seek(&self) -> bool {
        self.is_interactive && self.priority <= Priority::Seek
    }

    fn get_late_time(&self) -> Timestamp {
        self.deadline.unwrap_or_default().max(self.started_at)
            + self.get_config().starvation_interval
    }

    /// Logs one step of an interactive fetch. Its pack and its start time identify the fetch.
    fn trace_step(&self, now: Timestamp, step: std::fmt::Arguments) {
        if self.is_interactive {
            let (serial, elapsed_ms) = (self.pack.serial.0, (now - self.started_at).as_millis());
            let (start, priority) = (self.started_at.0, self.priority);
            tracing::trace!("pack {serial} start {start} {priority:?} +{elapsed_ms} ms: {step}");
        }
    }

    pub(super) fn get_request_class(&self) -> RequestClass {
        let is_direct = |state: &PathState| !state.is_failed && state.path.role == PathRole::Direct;
        if !self.priority.is_repair() {
            RequestClass::Viewer
        } else if self.paths.iter().any(is_direct) {
            RequestClass::DirectRepair
        } else {
            RequestClass::RelayedRepair
        }
    }

    pub(super) fn get_pacer_entry(&self) -> Option<(Priority, Timestamp, FetchId)> {
        Some((self.priority, self.paced_since?, self.id))
    }

    pub(super) fn set_priority(&mut self, priority: Priority, outbox: &mut Outbox) {
        if priority < std::mem::replace(&mut self.priority, priority) {
            self.cancel_requests(outbox);
            self.paths.iter_mut().for_each(|state| state.clear_queue(&mut self.units));
        }
    }

    pub(super) fn renew_capability(&mut self, capability: &SignedCapability) {
        let grant = &capability.get_unverified().grant;
        if self.units.iter().all(|unit| grant.covers(self.pack.serial, unit.blocks)) {
            self.capability = Some(capability.clone());
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.units.is_complete()
    }

    pub(super) fn get_path(&self, path_index: usize) -> Option<&Path> {
        self.paths.get(path_index).filter(|state| !state.is_failed).map(|state| &state.path)
    }

    pub(super) fn has_path(&self) -> bool {
        self.paths.iter().any(|state| !state.is_failed)
    }

    pub(super) fn is_queued_at_router(&self) -> bool {
        self.paths.iter().any(|state| state.path.is_router() && !state.queue.is_empty())
            && !self.paths.iter().any(|state| state.is_suspect)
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
        if path.role == PathRole::Direct && path.expected_open_at.is_none() {
            self.report.first_channel_delay.get_or_insert(now - self.started_at);
        }
        self.trace_step(now, format_args!("path {} is {path:?}", self.paths.len()));
        let request = create_request_id(self.id, self.paths.len());
        let mut state = PathState::new(now, path, request, estimator);
        if self.priority > Priority::Seek && state.path.origin != ReadOrigin::Store {
            state.held_until = self.deadline.unwrap_or(now);
        }
        self.paths.push(state);
    }

    pub(super) fn add_pushed_path(&mut self, now: Timestamp, path: Path, push: &Push) {
        self.trace_step(now, format_args!("path {} pushes {push:?}", self.paths.len()));
        let mut state = PathState::new(now, path, push.request, None);
        (state.is_pushed, state.held_until) = (true, now + push.expected_duration);
        for unit_index in 0..self.units.len() {
            if push.units.contains(&self.units[unit_index].blocks) {
                state.record_request(now, &mut self.units, unit_index, false);
            }
        }
        self.paths.push(state);
    }

    /// Returns the index of `path`.
    pub(super) fn add_pushing_channel(
        &mut self,
        now: Timestamp,
        path: Path,
        push: &ChannelPush,
    ) -> usize {
        self.trace_step(now, format_args!("path {} is {path:?} with {push:?}", self.paths.len()));
        let start_delay = (path.expected_open_at.unwrap_or(now) - now).saturating_sub(path.rtt / 2);
        let mut state = PathState::new(now, Path { start_delay, ..path }, push.request, None);
        let unit_index =
            self.units.list_unrequested().find(|index| self.units[*index].blocks == push.blocks);
        if let Some(unit_index) = unit_index {
            state.record_request(now, &mut self.units, unit_index, false);
        }
        self.paths.push(state);
        self.paths.len() - 1
    }

    pub(super) fn open_connection(&mut self, now: Timestamp, connection: ConnectionId) {
        self.trace_step(now, format_args!("{connection:?} opened"));
        self.report.first_channel_delay.get_or_insert(now - self.started_at);
        for state in list_paths(&mut self.paths, connection) {
            state.record_opening(now);
        }
    }

    pub(super) fn record_rtt(&mut self, connection: ConnectionId, rtt: Duration) {
        for state in list_paths(&mut self.paths, connection) {
            state.estimator.record_rtt(rtt, state.path.bytes_per_s);
        }
    }

    pub(super) fn record_busy_server(&mut self, now: Timestamp, connection: ConnectionId) {
        for state in list_paths(&mut self.paths, connection).filter(|_| !self.is_interactive) {
            state.busy_at = now;
        }
    }

    /// Returns the paths that have delivered.
    pub(super) fn list_estimators(&self) -> impl Iterator<Item = (&Path, PathEstimator)> {
        let measured =
            self.paths.iter().filter(|state| !state.is_failed && state.delivered_bytes > 0);
        measured.map(|state| (&state.path, state.estimator))
    }

    pub(super) fn close_connection(&mut self, connection: ConnectionId) {
        for state in list_paths(&mut self.paths, connection) {
            state.is_failed = true;
            state.clear_queue(&mut self.units);
        }
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId, outbox: &mut Outbox) {
        for path_index in 0..self.paths.len() {
            let PathState { path, is_failed, .. } = &self.paths[path_index];
            let is_relay = matches!(path.origin, ReadOrigin::Relay(address) if address.id == peer);
            if !is_failed && (is_relay || path.peer == Some(peer)) {
                self.fail_path(path_index, None, outbox);
                self.paths[path_index].is_removed = true;
            }
        }
    }

    pub(super) fn handle_slice(
        &mut self,
        now: Timestamp,
        path_index: usize,
        slice: Slice,
        link: Option<&mut Downlink>,
        outbox: &mut Outbox,
    ) {
        let blocks = slice.blocks;
        let queued = self.paths[path_index].queue.iter().map(|request| request.unit_index);
        let found_index = queued
            .clone()
            .chain(0..self.units.len())
            .find(|index| self.units[*index].blocks.contains(blocks));
        let (is_requested, unit_index) =
            (found_index.is_some(), found_index.or(queued.min()).unwrap_or(0));
        let Some(slice) = is_requested.then(|| slice.verify(&self.pack).ok()).flatten() else {
            // A router verifies what it relays, so its path names no peer that would be at fault.
            let blocks = self.units[unit_index].blocks;
            let fault = Some(SourceFault::Corrupt { blocks });
            return self.fail_path(path_index, fault, outbox);
        };
        self.trace_step(now, format_args!("path {path_index} delivered unit {unit_index}"));
        let state = &mut self.paths[path_index];
        let byte_count = slice.get_payload().len();
        if self.report.path_count == 0 {
            self.report.first_slice_delay = now - self.started_at;
        }
        self.report.path_count += u32::from(state.delivered_bytes == 0);
        if state.path.role == PathRole::Direct {
            self.report.direct_bytes += byte_count as u64;
        } else {
            self.report.relayed_bytes += byte_count as u64;
        }
        let is_new = self.units.record_blocks(unit_index, blocks);
        if is_new {
            self.progress_at = now;
            self.events.push(FetchEvent::Slice { fetch: self.id, slice });
        }
        let sent_at = state.record_delivery(now, &mut self.units, unit_index, byte_count);
        if let Some((link, sent_at)) = link.zip(sent_at) {
            let is_pushed = state.is_pushed && sent_at == self.started_at;
            // A push starts a round trip before its fetch, and a retransmission may release it all at once.
            let lead = state.path.rtt * is_pushed.into();
            let sent_at = Timestamp(sent_at.0.saturating_sub(lead.as_micros() as u64));
            let rtts = self.paths.iter().map(|state| if is_pushed { lead } else { state.path.rtt });
            link.record_delivery(now, sent_at, rtts.min().unwrap_or_default(), byte_count as u32);
        }
        if is_new {
            self.cancel_complete_unit(unit_index, outbox);
        }
    }

    pub(super) fn remove_blocks(&mut self, blocks: BlockRange, outbox: &mut Outbox) {
        for unit_index in 0..self.units.len() {
            let part = self.units[unit_index].blocks.intersect(blocks);
            if !part.is_empty() && self.units.record_blocks(unit_index, part) {
                self.cancel_complete_unit(unit_index, outbox);
            }
        }
    }

    /// Cancels the remaining requests for a unit if it is complete. They may share one holder's uplink
    /// with the missing units.
    fn cancel_complete_unit(&mut self, unit_index: usize, outbox: &mut Outbox) {
        let unit = &self.units[unit_index];
        if unit.is_missing() || unit.request_count == 0 || !self.is_interactive {
            return;
        }
        let blocks = unit.blocks;
        for state in &mut self.paths {
            if state.remove_request(&mut self.units, unit_index) {
                let cancel = TransferMessage::CancelBlocks { request: state.request, blocks };
                outbox.send_control(state.path.connection, cancel);
            }
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Timestamp,
        path_index: usize,
        reason: RefusalReason,
        outbox: &mut Outbox,
    ) {
        self.trace_step(now, format_args!("path {path_index} refused: {reason:?}"));
        if reason == RefusalReason::Expired
            && self.is_seek()
            && !std::mem::replace(&mut self.has_reported_expiry, true)
        {
            self.events.push(FetchEvent::CapabilityExpired { fetch: self.id });
        }
        let state = &mut self.paths[path_index];
        state.busy_count += u32::from(reason == RefusalReason::Busy);
        let Path { role, origin, .. } = state.path;
        // During a failover, a router may see the holder a moment later.
        let is_relay_retried =
            self.is_interactive && role != PathRole::Direct && origin != ReadOrigin::Upstream;
        if is_relay_retried || matches!(reason, RefusalReason::Busy | RefusalReason::Expired) {
            // A refused hedge says nothing about the paths that the fetch is waiting for. A holder that returns
            // gets paths of its own, so only those are retried quickly.
            let is_lasting = origin == ReadOrigin::Holders
                || (reason == RefusalReason::Busy && origin != ReadOrigin::Upstream);
            let waited = if is_lasting { now - self.progress_at } else { Duration::ZERO };
            state.paused_until =
                now + waited.mul_f64(BACKOFF_RATIO).clamp(RETRY_DELAY, MAX_RETRY_DELAY);
            // A near router without a route must not keep the units from a distant one that has one.
            state.is_suspect = role != PathRole::Direct && reason != RefusalReason::Busy;
            return match reason {
                RefusalReason::Busy => state.remove_refused(&mut self.units),
                _ => state.clear_queue(&mut self.units),
            };
        }
        if reason == RefusalReason::Missing && role != PathRole::Direct && self.is_interactive {
            self.events.push(FetchEvent::UpstreamMissing { fetch: self.id });
        }
        let is_missing = reason == RefusalReason::Missing && origin == ReadOrigin::Store;
        let fault = is_missing.then_some(SourceFault::Missing);
        self.fail_path(path_index, fault, outbox);
    }

    fn fail_path(&mut self, path_index: usize, fault: Option<SourceFault>, outbox: &mut Outbox) {
        self.cancel_path(path_index, outbox);
        let state = &mut self.paths[path_index];
        state.is_failed = true;
        state.clear_queue(&mut self.units);
        let (fetch, pack) = (self.id, self.pack);
        let create_event = |(peer, fault)| FetchEvent::SourceFailed { fetch, peer, pack, fault };
        self.events.extend(state.path.peer.zip(fault).map(create_event));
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

    pub(super) fn report_completion(&mut self, now: Timestamp) {
        // Caches that are silent together wait for their fills, and replacing them would add fills.
        let caches = self.paths.iter().filter(|state| state.path.affinity.is_some());
        let silent_count = caches.clone().filter(|state| state.delivered_bytes == 0).count();
        let is_overloaded = 2 * silent_count > caches.count();
        let config = self.get_config();
        for state in self.paths.iter().filter(|state| !is_overloaded && state.delivered_bytes == 0)
        {
            let max_silence = match state.path.origin {
                ReadOrigin::Store => config.max_holder_silence,
                _ => config.max_cache_silence,
            };
            if let Some(peer) = state.path.peer
                && state.is_timed_out
                && now - state.progress_at >= max_silence
            {
                let (fetch, pack, fault) = (self.id, self.pack, SourceFault::Stalled);
                self.events.push(FetchEvent::SourceFailed { fetch, peer, pack, fault });
            }
        }
        let is_used = |state: &&PathState| state.path.is_channel() && state.delivered_bytes > 0;
        let opened_at = self.started_at + self.report.first_channel_delay.unwrap_or_default();
        let total_duration = (now - opened_at) * self.paths.iter().filter(is_used).count() as u32;
        self.report.channel_bytes_per_s =
            (1000 * self.report.direct_bytes).checked_div(total_duration.as_millis() as u64);
        self.events.push(FetchEvent::Completed { fetch: self.id, report: self.report });
    }

    /// Fails stalled paths, sends the next requests and moves `tick_at` past `now`. `has_turn` is
    /// false if another fetch is ahead of this one at the pacer.
    pub(super) fn advance(
        &mut self,
        now: Timestamp,
        link: Option<&mut Downlink>,
        pacer: &mut RequestPacer,
        has_turn: bool,
        outbox: &mut Outbox,
    ) {
        let config = self.get_config();
        if self.tick_at <= now {
            self.tick_at = now + config.tolerance;
            self.fail_stalled_paths(now, outbox);
        }
        let mut link = link.filter(|_| self.is_interactive);
        let downlink = self.update_load(now, link.as_deref_mut());
        let interleaved_bytes = if link.is_some() { self.count_interleaved_bytes() } else { 0.0 };
        let busy_at = link.as_ref().map_or(now, |link| link.delivered_at.max(self.started_at));
        for state in &mut self.paths {
            // The handshake may have failed, so other paths take the block that it was to push.
            if state.path.expected_open_at.is_some_and(|open_at| open_at + 2 * state.path.rtt < now)
            {
                state.clear_queue(&mut self.units);
            }
            state.update_downlink_wait(downlink, interleaved_bytes, busy_at);
            state.check_probe_timeout(now, now - self.progress_at, config.tolerance);
        }
        let requests = self.choose_requests(now, downlink, pacer, has_turn);
        self.send_requests(now, requests, outbox);
        self.update_load(now, link);

        let has_path = self.has_path();
        let is_idle = now - self.progress_at.max(self.starved_at) >= config.starvation_interval
            && now - self.progress_at >= downlink.get_transfer_duration(interleaved_bytes);
        if is_idle || (!has_path && !self.is_pathless) {
            self.starved_at = now;
            let waiting = self.paths.iter().filter(|state| !state.queue.is_empty());
            let held_until = waiting.map(|state| state.held_until).min().unwrap_or_default();
            self.events.push(FetchEvent::Starved {
                fetch: self.id,
                idle_duration: now - self.progress_at.max(held_until),
            });
        }
        self.is_pathless = !has_path;
        if self.is_seek()
            && now >= self.get_late_time()
            && !std::mem::replace(&mut self.is_late, true)
        {
            self.events.push(FetchEvent::Late { fetch: self.id });
        }
    }

    fn fail_stalled_paths(&mut self, now: Timestamp, outbox: &mut Outbox) {
        for path_index in 0..self.paths.len() {
            let state = &self.paths[path_index];
            let silence = now - state.progress_at.max(state.busy_at).max(state.held_until);
            let timeout = match state.path.is_router() {
                true => ROUTER_STALL_TIMEOUT,
                false => self.get_config().stall_timeout,
            };
            if !state.queue.is_empty() && silence >= timeout {
                self.fail_path(path_index, Some(SourceFault::Stalled), outbox);
            }
        }
    }

    pub(super) fn update_outstanding(&mut self, pacer: &mut RequestPacer) {
        let queued_bytes = self.paths.iter().map(|state| state.queued_bytes).sum();
        let current = OutstandingBytes::new(self.get_request_class(), queued_bytes);
        pacer.replace_outstanding(&mut self.repair_bytes, current);
    }

    fn update_load(&mut self, now: Timestamp, link: Option<&mut Downlink>) -> DownlinkLoad {
        link.map_or(DownlinkLoad::UNLIMITED, |link| {
            let load = self.paths.iter().map(|state| state.predict_load(now, 0.0)).sum();
            let live = self.paths.iter().filter(|state| state.is_live());
            link.record_outstanding(now, live.map(|state| state.queued_bytes).sum());
            link.replace_load(&mut self.load, load)
        })
    }

    /// Returns the bytes of one unit on every connection that may be sending. The downlink may carry
    /// that many before any unit is complete.
    fn count_interleaved_bytes(&self) -> f64 {
        let sending = self.paths.iter().filter(|state| !state.is_timed_out);
        let units: BTreeMap<_, _> = sending
            .filter_map(|state| Some((state.path.connection, state.queue.front()?.byte_count)))
            .collect();
        units.into_values().map(u64::from).sum::<u64>() as f64
    }

    /// Returns whether `link` could have carried much more than the fetch has received. A retransmission holds back
    /// slices while the link stays busy. A delivery releases them, so half of the lag suffices at that time.
    fn is_lagging(&self, now: Timestamp, link: DownlinkLoad) -> bool {
        let received_bytes = (self.report.direct_bytes + self.report.relayed_bytes) as f64;
        let count_idle_bytes = |time: Timestamp| {
            link.bytes_per_s * (time - self.started_at).as_secs_f64() - received_bytes
        };
        count_idle_bytes(now) >= BUFFERED_BYTES
            || count_idle_bytes(self.progress_at) >= BUFFERED_BYTES / 2.0
    }

    /// Returns the planned requests that the pacer allows now.
    fn choose_requests(
        &mut self,
        now: Timestamp,
        downlink: DownlinkLoad,
        pacer: &mut RequestPacer,
        has_turn: bool,
    ) -> Vec<PlannedRequest> {
        let class = self.get_request_class();
        self.update_outstanding(pacer);
        // Direct fetches take turns. Relayed ones share one bottleneck, so the oldest goes first: a
        // partial copy protects nothing.
        let queued_at = if class == RequestClass::RelayedRepair { self.started_at } else { now };
        if !has_turn || pacer.get_ready_time(class).is_none_or(|ready_at| ready_at > now) {
            self.paced_since.get_or_insert(queued_at);
            if self.paths.iter().all(|state| state.queue.is_empty()) {
                self.progress_at = now;
            }
            return Vec::new();
        }
        let max_bytes = pacer.get_window_room(class);
        if class == RequestClass::RelayedRepair
            && let Some(unit_length) = pacer.get_relayed_unit_length()
        {
            self.units.split_unrequested(unit_length, max_bytes);
        }
        let slack_s = self.deadline.map_or(f64::MAX, |deadline| (deadline - now).as_secs_f64());
        let mut requests = plan_requests(PlanInput {
            now,
            config: self.get_config(),
            is_seek: self.is_seek(),
            units: &self.units,
            paths: &self.paths,
            downlink,
            is_lagging: self.is_lagging(now, downlink),
            slack_s,
            push_slack_s: slack_s.min((self.started_at + PUSH_TIMEOUT - now).as_secs_f64()),
            late_at: match self.is_interactive {
                true => self.get_late_time(),
                false => Timestamp(u64::MAX),
            },
            max_bytes,
        });
        let first_paced_index = requests.iter().position(|request| {
            let byte_count = self.units[request.unit_index].get_byte_count();
            !pacer.admit_request(now, class, byte_count, &mut self.repair_bytes)
        });
        self.paced_since = first_paced_index.map(|_| queued_at);
        requests.truncate(first_paced_index.unwrap_or(requests.len()));
        requests
    }

    /// Returns whether a direct path works or, unless the handshake of a seek or of its fill is overdue, may open.
    fn has_direct_path(&self, now: Timestamp) -> bool {
        self.paths.iter().any(|PathState { path, is_failed, .. }| {
            let is_overdue = path.expected_open_at.is_some_and(|open_at| open_at <= now);
            !is_failed
                && path.role == PathRole::Direct
                && !(is_overdue && self.priority <= Priority::Seek)
        })
    }

    fn send_requests(
        &mut self,
        now: Timestamp,
        mut requests: Vec<PlannedRequest>,
        outbox: &mut Outbox,
    ) {
        let unit_lengths =
            requests.iter().map(|request| self.units[request.unit_index].blocks.len());
        let Some(max_unit_length) = unit_lengths.max() else { return };
        requests.sort_unstable();
        let path_requests = requests.chunk_by(|left, right| {
            (left.path_index, left.is_optional) == (right.path_index, right.is_optional)
        });
        for batch in path_requests
            .flat_map(|batch| batch.chunks((MAX_READ_BLOCK_COUNT / max_unit_length) as usize))
        {
            let PathState { path, request, .. } = &self.paths[batch[0].path_index];
            // A router's hot blocks go first to cache fills and to readers that have no other path.
            let origin = match path.origin {
                origin if path.role == PathRole::Direct => origin,
                origin if self.bypasses_caches => origin.bypass_caches(),
                ReadOrigin::Upstream if batch[0].is_optional || self.has_direct_path(now) => {
                    ReadOrigin::UpstreamIfIdle
                }
                origin => origin,
            };
            let read = Read {
                request: *request,
                pack: self.pack,
                slices: batch.iter().map(|request| self.units[request.unit_index].blocks).collect(),
                priority: self.priority,
                deadline: self.deadline.map(|deadline| deadline - now),
                origin,
                capability: self.capability.clone(),
            };
            outbox.send_control(path.connection, TransferMessage::Read(Box::new(read)));
            let is_optional = origin == ReadOrigin::UpstreamIfIdle;
            for &PlannedRequest { path_index, unit_index, .. } in batch {
                self.trace_step(now, format_args!("path {path_index} requested unit {unit_index}"));
                let state = &mut self.paths[path_index];
                state.record_request(now, &mut self.units, unit_index, is_optional);
            }
        }
    }
}

fn list_paths(paths: &mut [PathState], id: ConnectionId) -> impl Iterator<Item = &mut PathState> {
    paths.iter_mut().filter(move |state| state.path.connection == id)
}
