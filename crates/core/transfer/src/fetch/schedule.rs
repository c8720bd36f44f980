//! Decides which path requests which unit (journal/fetch-planner.md).
//!
//! Every unit is planned on the path that is predicted to deliver it first. Only the start of each
//! path's plan is requested, and planning stops once every pipeline is full, so a slow or silent
//! path never holds many units. A unit is requested again in five cases:
//!
//! - All of its paths have passed their probe timeout. Their number then doubles.
//! - Another path is predicted to be clearly faster, and either the receive window has room, or the
//!   unit is so far back in its queue that the end of the fetch will cancel it.
//! - A viewer's seek would get the unit late, and another connection is predicted to be clearly faster.
//! - Its router or cache is silent after the seek's deadline, and another path is idle.
//! - A seek has starved, and the receive window and a holder's pipeline have room.

use blindcast_protocol::{Timestamp, transfer::ReadOrigin};

use super::{
    config::FetchConfig,
    downlink::DownlinkQueue,
    estimator::Forecast,
    path::{PathRole, PathState},
    units::{Unit, Units},
};

/// `Busy` replies after which a path gets no optional request.
const MAX_BUSY_COUNT: u32 = 2;

/// After `PlanInput::late_at`, a unit that has this many live paths may get another, because they may
/// all wait for one silent holder or router.
const MAX_LATE_LIVE_COUNT: usize = 3;

/// The most that a server is assumed to have passed to its socket. It discards the later bytes of a
/// canceled read.
const MAX_COMMITTED_BYTES: f64 = 256.0 * 1024.0;

/// Share of a unit's remaining time that a duplicate or a reserved path must save, besides
/// `FetchConfig::tolerance`.
const MIN_GAIN_RATIO: f64 = 0.25;

pub(super) struct PlanInput<'a> {
    pub(super) now: Timestamp,
    pub(super) config: &'a FetchConfig,
    pub(super) units: &'a Units,
    pub(super) paths: &'a [PathState],
    pub(super) downlink: DownlinkQueue,
    /// The fetch is a seek that has had a `FetchEvent::Starved` after its first slice.
    pub(super) has_starved: bool,
    /// For a viewer's seek that has passed its deadline, the time after which a unit is late.
    pub(super) late_at: Option<Timestamp>,
    /// Planning stops after the first request that starts beyond this many bytes.
    pub(super) max_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PlannedRequest {
    pub(super) path_index: usize,
    /// A busy router may refuse it, because another path is delivering the unit.
    pub(super) is_optional: bool,
    pub(super) unit_index: usize,
}

/// A path that may take units. Times are seconds from now.
struct Candidate<'a> {
    path_index: usize,
    state: &'a PathState,
    forecast: Forecast,
    reserved_s: f64,
    planned_bytes: f64,
    planned_count: usize,
    pipeline_bytes: f64,
}

impl Candidate<'_> {
    fn can_request(&self, config: &FetchConfig) -> bool {
        self.state.path.expected_open_at.is_none()
            && !self.state.is_timed_out
            && (self.planned_bytes < self.pipeline_bytes
                || self.planned_count < config.min_queue_length)
    }

    fn is_open_holder(&self) -> bool {
        let path = &self.state.path;
        path.origin == ReadOrigin::Store
            && path.expected_open_at.is_none()
            && !self.state.is_timed_out
    }

    fn is_owner(&self, unit: &Unit) -> bool {
        self.state.path.affinity.as_ref().is_some_and(|affinity| affinity.contains(unit.blocks))
    }
}

/// When a unit would arrive from a candidate.
#[derive(Clone, Copy)]
struct Arrival {
    time_s: f64,
    candidate_index: usize,
}

/// A missing unit that is requested.
#[derive(Clone, Copy)]
struct Outstanding {
    unit_index: usize,
    earliest: Arrival,
    /// Its paths that are within their probe timeout.
    live_count: usize,
    /// A server may have sent it.
    is_committed: bool,
}

struct Planner<'a> {
    input: PlanInput<'a>,
    /// Ordered by `reserved_s`.
    candidates: Vec<Candidate<'a>>,
    /// The sum over the candidates that are within their probe timeout.
    planned_bytes: f64,
    min_rtt_s: f64,
    requests: Vec<PlannedRequest>,
}

/// Returns the requests to send now.
pub(super) fn plan_requests(input: PlanInput) -> Vec<PlannedRequest> {
    let mut planner = Planner::new(input);
    if planner.candidates.iter().any(|candidate| !candidate.state.is_live()) {
        planner.plan_lost_units();
    }
    if planner.plan_unrequested_units()
        && planner.candidates.iter().any(|candidate| candidate.can_request(planner.input.config))
    {
        planner.plan_duplicates();
        if planner.input.has_starved {
            planner.plan_holder_copies();
        }
        if let Some(late_at) = planner.input.late_at {
            planner.plan_silent_path_copies(late_at);
        }
    }
    planner.requests
}

impl<'a> Planner<'a> {
    fn new(input: PlanInput<'a>) -> Self {
        let PlanInput { now, config, paths, late_at, .. } = input;
        let has_direct_path =
            paths.iter().any(|state| !state.is_failed && state.path.role == PathRole::Direct);
        let create_candidate = |(path_index, state): (usize, &'a PathState)| {
            // The offer may be lost in a silent router, and the units that are planned here would wait.
            let is_handshake_late = state
                .path
                .expected_open_at
                .is_some_and(|open_at| late_at.is_some() && open_at + state.path.rtt < now);
            let reserved_s = match state.path.role {
                _ if state.is_failed || now < state.paused_until || is_handshake_late => {
                    return None;
                }
                PathRole::Fallback if has_direct_path && state.queue.is_empty() => return None,
                PathRole::Fallback => f64::MAX,
                PathRole::Reserve { until } => (until.0 as f64 - now.0 as f64) / 1e6,
                PathRole::Direct | PathRole::Relay => f64::MIN,
            };
            Some(Candidate {
                path_index,
                state,
                forecast: state.create_forecast(now),
                reserved_s,
                planned_bytes: state.queued_bytes as f64,
                planned_count: state.queue.len(),
                pipeline_bytes: state.get_pipeline_bytes(config.pipeline_gain),
            })
        };
        let mut candidates = Vec::with_capacity(paths.len());
        candidates.extend(paths.iter().enumerate().filter_map(create_candidate));
        candidates.sort_by(|left, right| left.reserved_s.total_cmp(&right.reserved_s));
        // Routers order reads by deadline, so a viewer without peers shows them all of its demand.
        let has_only_routers = candidates.iter().all(|Candidate { state, .. }| {
            state.path.role != PathRole::Direct
                && matches!(state.path.origin, ReadOrigin::Holders | ReadOrigin::Upstream)
        });
        if candidates.len() == 1 || has_only_routers {
            for candidate in &mut candidates {
                candidate.pipeline_bytes = candidate.pipeline_bytes.max(config.single_path_bytes);
            }
        }
        let live = candidates.iter().filter(|candidate| !candidate.state.is_timed_out);
        let planned_bytes = live.map(|candidate| candidate.planned_bytes).sum();
        let rtts_s = candidates.iter().map(|candidate| candidate.state.estimator.rtt_s);
        let min_rtt_s = rtts_s.fold(f64::MAX, f64::min);
        Self { input, candidates, planned_bytes, min_rtt_s, requests: Vec::new() }
    }

    /// Returns the outstanding units in ascending order.
    fn list_outstanding(&self) -> Vec<Outstanding> {
        let mut outstanding = Vec::new();
        for (candidate_index, Candidate { state, forecast, .. }) in
            self.candidates.iter().enumerate()
        {
            let mut byte_count = 0.0;
            for request in &state.queue {
                byte_count += f64::from(request.byte_count);
                if self.input.units[request.unit_index].is_missing() {
                    let time_s = forecast.predict_arrival_s(byte_count);
                    outstanding.push(Outstanding {
                        unit_index: request.unit_index,
                        earliest: Arrival { time_s, candidate_index },
                        live_count: usize::from(state.is_live()),
                        is_committed: byte_count <= MAX_COMMITTED_BYTES,
                    });
                }
            }
        }
        outstanding.sort_by_key(|unit| unit.unit_index);
        outstanding.dedup_by(|copy, unit| {
            let is_same = copy.unit_index == unit.unit_index;
            if is_same {
                unit.live_count += copy.live_count;
                unit.is_committed |= copy.is_committed;
                if copy.earliest.time_s < unit.earliest.time_s {
                    unit.earliest = copy.earliest;
                }
            }
            is_same
        });
        outstanding
    }

    fn plan_lost_units(&mut self) {
        let config = self.input.config;
        for unit in self.list_outstanding().into_iter().filter(|unit| unit.live_count == 0) {
            // A silent cache usually waits for its fill, so it keeps its forecast.
            let path = &self.candidates[unit.earliest.candidate_index].state.path;
            let current = path.affinity.is_some().then_some(unit.earliest);
            // A silent router's other paths look idle, so the first copy takes a channel if one is open.
            let needs_channel = path.role != PathRole::Direct
                && self.candidates.iter().any(Candidate::is_open_holder);
            for copy_index in 0..self.input.units[unit.unit_index].request_count {
                self.plan_copy(unit.unit_index, current, |candidate| {
                    (current.is_none() || candidate.can_request(config))
                        && (copy_index > 0 || !needs_channel || candidate.is_open_holder())
                });
            }
        }
    }

    /// Returns false if `max_bytes` ended the plan.
    fn plan_unrequested_units(&mut self) -> bool {
        let PlanInput { config, units, max_bytes, .. } = self.input;
        let (mut slots, mut requested_bytes, mut has_room) = (Vec::new(), 0, true);
        let has_affinity =
            self.candidates.iter().any(|candidate| candidate.state.path.affinity.is_some());
        for unit_index in units.list_unrequested() {
            if !has_room || !self.candidates.iter().any(|candidate| candidate.can_request(config)) {
                break;
            }
            let unit = &units[unit_index];
            let owner = self.candidates.iter().position(|candidate| candidate.is_owner(unit));
            let current = owner.map(|index| self.predict_arrival(index, unit));
            let Some(arrival) = self.find_earlier_arrival(unit, current, |_| true).or(current)
            else {
                break;
            };
            let candidate = &self.candidates[arrival.candidate_index];
            let is_requested = candidate.can_request(config)
                || (candidate.is_owner(unit)
                    && candidate.state.path.expected_open_at.is_none()
                    && !candidate.state.is_timed_out);
            if is_requested {
                slots.push((
                    arrival.time_s,
                    PlannedRequest {
                        path_index: candidate.path_index,
                        is_optional: false,
                        unit_index,
                    },
                ));
                has_room = requested_bytes < max_bytes;
                requested_bytes += u64::from(unit.get_byte_count());
            }
            self.add_unit(arrival.candidate_index, unit);
        }
        // The plan decides how many units a path gets. The earliest arrivals take those needed first.
        if !has_affinity {
            slots.sort_by(|left, right| left.0.total_cmp(&right.0));
            for ((_, request), unit_index) in slots.iter_mut().zip(units.list_unrequested()) {
                request.unit_index = unit_index;
            }
        }
        self.requests.extend(slots.into_iter().map(|(_, request)| request));
        has_room
    }

    fn plan_duplicates(&mut self) {
        let PlanInput { now, config, late_at, .. } = self.input;
        let max_live_count =
            if late_at.is_some_and(|time| time <= now) { MAX_LATE_LIVE_COUNT } else { 1 };
        let mut outstanding = self.list_outstanding();
        outstanding.retain(|unit| {
            let state = self.candidates[unit.earliest.candidate_index].state;
            (1..=max_live_count).contains(&unit.live_count)
                && unit.earliest.time_s > config.tolerance.as_secs_f64()
                && state.is_measured(now)
                && (state.is_pushed || state.held_until <= now)
        });
        outstanding.sort_by(|left, right| right.earliest.time_s.total_cmp(&left.earliest.time_s));
        let mut duplicate_bytes = self.input.units.count_duplicate_bytes() as f64;
        for unit in outstanding {
            let is_late =
                late_at.is_some_and(|time| unit.earliest.time_s > (time - now).as_secs_f64());
            if (unit.live_count == 1 && self.plan_faster_copy(unit))
                || (is_late && self.plan_late_copy(unit, duplicate_bytes))
            {
                duplicate_bytes += f64::from(self.input.units[unit.unit_index].get_byte_count());
            }
        }
    }

    /// Returns whether it planned a request.
    fn plan_faster_copy(&mut self, unit: Outstanding) -> bool {
        let config = self.input.config;
        // A duplicate must find the downlink idle when its first byte arrives.
        let has_room = self.input.downlink.backlog_s <= self.min_rtt_s;
        if unit.is_committed && !has_room {
            return false;
        }
        let current = &self.candidates[unit.earliest.candidate_index].state.path;
        // Routers are busy together, so one repeats another's cold blocks only after the deadline.
        let request = self.plan_copy(unit.unit_index, Some(unit.earliest), |candidate| {
            let path = &candidate.state.path;
            candidate.can_request(config)
                && (path.connection, path.origin) != (current.connection, current.origin)
                && (has_room || path.role == PathRole::Direct)
                && ([current.role, path.role].contains(&PathRole::Direct)
                    || (path.origin != ReadOrigin::Upstream && candidate.reserved_s <= 0.0))
        });
        request.is_some()
    }

    /// Requests a late unit on another connection although the receive window may be full, because the
    /// window's rate may be only that of the slow path. `duplicate_bytes` are already outstanding
    /// twice. Returns whether it planned a request.
    fn plan_late_copy(&mut self, unit: Outstanding, duplicate_bytes: f64) -> bool {
        let PlanInput { config, downlink, .. } = self.input;
        // On a full downlink this is about one unit. Otherwise the duplicates raise the measured rate.
        let max_bytes = config.pipeline_gain * downlink.bytes_per_s * self.min_rtt_s;
        if unit.is_committed && duplicate_bytes > max_bytes && downlink.backlog_s > self.min_rtt_s {
            return false;
        }
        let current = &self.candidates[unit.earliest.candidate_index].state.path;
        // The second router is all that a viewer without peers has. Viewers of a hot pack are late together.
        let is_optional = current.origin != ReadOrigin::Holders
            || self
                .candidates
                .iter()
                .any(|candidate| candidate.state.path.role == PathRole::Direct);
        let request = self.plan_copy(unit.unit_index, Some(unit.earliest), |candidate| {
            let PathState { path, queue, busy_count, .. } = candidate.state;
            // After a refusal, all queued units of the path are requested again.
            candidate.can_request(config)
                && path.connection != current.connection
                && *busy_count < MAX_BUSY_COUNT
                && (path.role == PathRole::Direct || queue.len() <= config.min_queue_length)
        });
        request.map(|request| request.is_optional = is_optional).is_some()
    }

    /// Caches and routers may all wait for one silent holder, which no forecast of their paths shows.
    fn plan_holder_copies(&mut self) {
        let config = self.input.config;
        for unit in self.list_outstanding() {
            if self.input.downlink.backlog_s <= self.min_rtt_s {
                self.plan_copy(unit.unit_index, None, |candidate| {
                    candidate.is_open_holder() && candidate.can_request(config)
                });
            }
        }
    }

    /// The forecast of a router's or a cache's path does not show that the server has failed, or waits
    /// for its own source.
    fn plan_silent_path_copies(&mut self, late_at: Timestamp) {
        let now = self.input.now;
        let mut outstanding = self.list_outstanding();
        outstanding.retain(|unit| {
            let state = self.candidates[unit.earliest.candidate_index].state;
            let is_silent = state.path.origin != ReadOrigin::Store
                && (now - state.progress_at).as_secs_f64() > state.estimator.rtt_s;
            ((state.is_pushed && state.delivered_bytes == 0) || (is_silent && late_at <= now))
                && unit.live_count <= 1
                && self.requests.iter().all(|request| request.unit_index != unit.unit_index)
        });
        outstanding.sort_by(|left, right| right.earliest.time_s.total_cmp(&left.earliest.time_s));
        for unit in outstanding {
            let state = self.candidates[unit.earliest.candidate_index].state;
            // A full downlink causes gaps too, but a push that never started does not load it.
            let is_unstarted_push = state.is_pushed && state.delivered_bytes == 0;
            if !is_unstarted_push && self.input.downlink.backlog_s > self.min_rtt_s {
                continue;
            }
            let is_cache = state.path.affinity.is_some();
            let request = self.plan_copy(unit.unit_index, None, |candidate| {
                let PathState { path, busy_count, .. } = candidate.state;
                let is_router_cache = path.role != PathRole::Direct
                    && path.origin == ReadOrigin::Upstream
                    && *busy_count < MAX_BUSY_COUNT;
                (candidate.is_open_holder() || (is_cache && is_router_cache))
                    && candidate.planned_count == 0
            });
            if let Some(request) = request {
                request.is_optional = is_cache;
            }
        }
    }

    /// Plans a further request for a unit, if an eligible candidate is faster than `current`.
    fn plan_copy(
        &mut self,
        unit_index: usize,
        current: Option<Arrival>,
        is_eligible: impl Fn(&Candidate) -> bool,
    ) -> Option<&mut PlannedRequest> {
        let unit = &self.input.units[unit_index];
        let arrival = self.find_earlier_arrival(unit, current, |candidate| {
            let path_index = candidate.path_index;
            is_eligible(candidate)
                && candidate.state.queue.iter().all(|request| request.unit_index != unit_index)
                && !self.requests.iter().any(|request| {
                    (request.path_index, request.unit_index) == (path_index, unit_index)
                })
        });
        let Arrival { candidate_index, .. } = arrival?;
        let candidate = &self.candidates[candidate_index];
        let (path_index, can_request) =
            (candidate.path_index, candidate.can_request(self.input.config));
        self.add_unit(candidate_index, unit);
        can_request.then(|| {
            self.requests.push_mut(PlannedRequest { path_index, is_optional: false, unit_index })
        })
    }

    fn add_unit(&mut self, candidate_index: usize, unit: &Unit) {
        let (candidate, byte_count) =
            (&mut self.candidates[candidate_index], f64::from(unit.get_byte_count()));
        candidate.planned_bytes += byte_count;
        candidate.planned_count += 1;
        self.planned_bytes += byte_count;
        self.input.downlink.backlog_s += byte_count / self.input.downlink.bytes_per_s;
    }

    fn predict_arrival(&self, candidate_index: usize, unit: &Unit) -> Arrival {
        let Candidate { state, forecast, planned_bytes, .. } = &self.candidates[candidate_index];
        let byte_count = f64::from(unit.get_byte_count());
        // A router avoids a handshake and a lossy path, but adds nothing to the holders' uplinks.
        let uplink_s = match state.path.origin {
            ReadOrigin::Holders => {
                (self.planned_bytes + byte_count) / state.path.bytes_per_s.max(1) as f64
            }
            _ => 0.0,
        };
        let time_s = forecast.predict_arrival_s(planned_bytes + byte_count);
        Arrival { time_s: time_s.max(state.estimator.rtt_s + uplink_s), candidate_index }
    }

    /// Returns the earliest arrival of `unit` from an eligible candidate, if that is clearly before
    /// `current`.
    fn find_earlier_arrival(
        &self,
        unit: &Unit,
        current: Option<Arrival>,
        is_eligible: impl Fn(&Candidate) -> bool,
    ) -> Option<Arrival> {
        let config = self.input.config;
        let mut found = None;
        for (index, candidate) in self.candidates.iter().enumerate() {
            if candidate.state.is_timed_out || !is_eligible(candidate) {
                continue;
            }
            let Some(best) = found.or(current) else {
                found = Some(self.predict_arrival(index, unit));
                continue;
            };
            let is_costlier =
                candidate.reserved_s > self.candidates[best.candidate_index].reserved_s;
            if is_costlier && best.time_s <= candidate.reserved_s {
                break;
            }
            if !self.may_take_over(candidate, unit) {
                continue;
            }
            let min_gain_s = if found.is_none() || is_costlier {
                config.tolerance.as_secs_f64().max(MIN_GAIN_RATIO * best.time_s)
            } else {
                0.0
            };
            let arrival = self.predict_arrival(index, unit);
            if arrival.time_s + min_gain_s < best.time_s {
                found = Some(arrival);
            }
        }
        found
    }

    /// A server that is still busy with its own units is as likely to be late as the unit's owner. An
    /// idle holder needs no fill, so unlike a cache it qualifies before its first delivery.
    fn may_take_over(&self, candidate: &Candidate, unit: &Unit) -> bool {
        let state = candidate.state;
        let Some(affinity) = state.path.affinity.as_ref().filter(|_| !candidate.is_owner(unit))
        else {
            return true;
        };
        let is_idle_holder = state.path.role != PathRole::Direct && state.queue.is_empty();
        affinity.exclusive_until <= self.input.now
            && (state.delivered_bytes > 0 || (is_idle_holder && unit.request_count > 0))
            && state.queue.len() <= self.input.config.min_queue_length
    }
}
