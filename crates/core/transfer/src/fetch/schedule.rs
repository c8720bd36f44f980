//! Decides which path requests which unit (journal/fetch-cost-model.md).
//!
//! A request costs the time until its unit would arrive, plus its price:
//!
//! - The arrival is the latest that its resources allow: the path, the holders' uplinks and, for a
//!   copy, the downlink. A resource that is silent delays every request that shares it.
//! - A server's bytes, a copy and another cache's unit must save a margin, and a server's are worth
//!   nothing before its deadline.
//!
//! Each missing unit, the latest first, is planned on the path that costs least, if that is less than
//! waiting for its current requests. First requests, hedges and failover differ only in that wait. Only
//! the start of each path's plan is requested, so a slow or silent path never holds many units.

use blindcast_protocol::{Timestamp, transfer::ReadOrigin};

use super::{
    config::FetchConfig,
    downlink::{BUFFERED_BYTES, DownlinkLoad},
    estimator::Forecast,
    path::{PathRole, PathState},
    units::{Unit, Units},
};

/// `Busy` replies after which a path gets only units that have no other path.
const MAX_BUSY_COUNT: u32 = 2;

/// Share of its own time that a priced request must save, and at least `FetchConfig::tolerance`.
const MARGIN_RATIO: f64 = 0.2;

/// Multiple of its length so far for which an unexplained pause is expected to go on.
const SILENCE_WEIGHT: f64 = 3.0;

/// The cost of a request that is worthwhile only for a unit that has no other path.
const LAST_RESORT_S: f64 = f64::MAX;

pub(super) struct PlanInput<'a> {
    pub(super) now: Timestamp,
    pub(super) config: &'a FetchConfig,
    pub(super) is_seek: bool,
    pub(super) units: &'a Units,
    pub(super) paths: &'a [PathState],
    pub(super) downlink: DownlinkLoad,
    /// Whether the downlink has evidently been idle for a part of the fetch.
    pub(super) is_lagging: bool,
    /// The time until the fetch's deadline, which is zero once that has passed.
    pub(super) slack_s: f64,
    /// The same until a push should be complete.
    pub(super) push_slack_s: f64,
    /// Time after which a unit is late enough to risk a full downlink for it.
    pub(super) late_at: Timestamp,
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
    /// Its requests cost at least this much.
    reserved_s: f64,
    planned_bytes: f64,
    planned_count: usize,
    /// The part of `planned_bytes` that this plan requests.
    requested_bytes: f64,
    pipeline_bytes: f64,
}

impl Candidate<'_> {
    fn is_owner(&self, unit: &Unit) -> bool {
        self.state.path.affinity.as_ref().is_some_and(|affinity| affinity.contains(unit.blocks))
    }
}

/// An outstanding request for a missing unit.
#[derive(Clone, Copy)]
struct Outstanding<'a> {
    unit_index: usize,
    state: &'a PathState,
    /// Infinite if the request is presumed lost, and zero if nothing is known of its path yet.
    arrival_s: f64,
    /// Its server may have sent it, so that a cancellation would come too late.
    is_committed: bool,
}

struct Planner<'a> {
    input: PlanInput<'a>,
    candidates: Vec<Candidate<'a>>,
    /// The lowest `reserved_s` of a candidate within its probe timeout. A first request has no cheaper
    /// choice, so it pays no price there.
    min_reserved_s: f64,
    /// The sum over those candidates.
    planned_bytes: f64,
    /// Of the requests of all paths, with those of this plan.
    outstanding_bytes: f64,
    /// Of the units that are outstanding twice.
    copied_bytes: f64,
    has_affinity: bool,
    /// Whether a channel to a holder is opening, or open and within its probe timeout.
    has_holder_channel: bool,
}

/// Returns the requests to send now.
pub(super) fn plan_requests(input: PlanInput) -> Vec<PlannedRequest> {
    let PlanInput { units, max_bytes, .. } = input;
    let mut planner = Planner::new(input);
    let outstanding = planner.list_outstanding();
    let mut waits = Vec::from_iter(
        outstanding.chunk_by(|left, right| left.unit_index == right.unit_index).map(|requests| {
            let arrivals_s = requests.iter().map(|request| request.arrival_s);
            (requests[0].unit_index, arrivals_s.fold(f64::INFINITY, f64::min), requests)
        }),
    );
    waits.retain(|(_, wait_s, _)| *wait_s > planner.input.config.tolerance.as_secs_f64());
    let lost = Vec::from_iter(waits.extract_if(.., |wait| wait.1.is_infinite()));
    // Of equal waits the last unit comes first, because its server is least likely to have sent it.
    waits.sort_by(|left, right| left.1.total_cmp(&right.1));
    let unrequested = units.list_unrequested().map(|index| (index, f64::INFINITY, &[][..]));

    let (mut first_requests, mut copies, mut requested_bytes) = (Vec::new(), Vec::new(), 0);
    for (unit_index, wait_s, requests) in
        lost.into_iter().chain(unrequested).chain(waits.into_iter().rev())
    {
        if !planner.has_room() {
            break;
        }
        let Some((arrival_s, path_index)) = planner.plan_unit(&units[unit_index], wait_s, requests)
        else {
            continue;
        };
        let request = PlannedRequest { path_index, is_optional: wait_s.is_finite(), unit_index };
        match requests {
            [] => first_requests.push((arrival_s, request)),
            _ => copies.push(request),
        }
        if requested_bytes >= max_bytes {
            break;
        }
        requested_bytes += u64::from(units[unit_index].get_byte_count());
    }
    // The plan decides how many units a path gets. The earliest arrivals take those needed first.
    if !planner.has_affinity {
        first_requests.sort_by(|left, right| left.0.total_cmp(&right.0));
        for ((_, request), unit_index) in first_requests.iter_mut().zip(units.list_unrequested()) {
            request.unit_index = unit_index;
        }
    }
    copies.extend(first_requests.into_iter().map(|(_, request)| request));
    copies
}

impl<'a> Planner<'a> {
    fn new(input: PlanInput<'a>) -> Self {
        let PlanInput { now, config, paths, slack_s, .. } = input;
        let has_direct_path =
            paths.iter().any(|state| !state.is_failed && state.path.role == PathRole::Direct);
        let is_usable = |(_, state): &(usize, &PathState)| {
            // The offer may be lost in a silent router, and the units that are planned here would wait.
            let is_handshake_late = state.path.expected_open_at.is_some_and(|open_at| {
                let overdue = now - open_at;
                (slack_s == 0.0 && overdue > state.path.rtt)
                    || (state.path.affinity.is_some()
                        && overdue > state.path.rtt.mul_f64(SILENCE_WEIGHT))
            });
            !state.is_failed
                && (state.paused_until <= now || !state.queue.is_empty())
                && !is_handshake_late
        };
        let create_candidate = |(path_index, state): (usize, &'a PathState)| Candidate {
            path_index,
            state,
            forecast: state.create_forecast(now),
            reserved_s: match state.path.role {
                PathRole::Direct | PathRole::Relay => 0.0,
                PathRole::Reserve { until } => (until - now).as_secs_f64().max(f64::MIN_POSITIVE),
                PathRole::Fallback if has_direct_path => f64::INFINITY,
                PathRole::Fallback => LAST_RESORT_S,
            },
            planned_bytes: state.queued_bytes as f64,
            planned_count: state.queue.len(),
            requested_bytes: 0.0,
            pipeline_bytes: state.get_pipeline_bytes(config.pipeline_gain),
        };
        let mut candidates = Vec::with_capacity(paths.len());
        candidates.extend(paths.iter().enumerate().filter(is_usable).map(create_candidate));
        // Routers order reads by deadline, so a viewer without peers shows them all of its demand.
        let has_only_routers = (candidates.iter()).all(|Candidate { state, .. }| {
            state.path.role != PathRole::Direct && state.path.is_server()
        });
        if candidates.len() == 1 || has_only_routers {
            for candidate in &mut candidates {
                candidate.pipeline_bytes = candidate.pipeline_bytes.max(config.single_path_bytes);
            }
        }
        let live = candidates.iter().filter(|candidate| !candidate.state.is_timed_out);
        Self {
            min_reserved_s: live.clone().map(|path| path.reserved_s).fold(LAST_RESORT_S, f64::min),
            has_holder_channel: live.clone().any(|path| path.state.path.is_holder_channel()),
            outstanding_bytes: paths.iter().map(|state| state.queued_bytes as f64).sum(),
            planned_bytes: live.map(|candidate| candidate.planned_bytes).sum(),
            copied_bytes: input
                .units
                .count_bytes(|unit| unit.is_missing() && unit.request_count > 1),
            has_affinity: candidates.iter().any(|path| path.state.path.affinity.is_some()),
            input,
            candidates,
        }
    }

    /// Returns the requests in the order of their units.
    fn list_outstanding(&self) -> Vec<Outstanding<'a>> {
        let mut outstanding = Vec::new();
        for &Candidate { state, forecast, .. } in &self.candidates {
            let (is_forecast, mut byte_count) = (state.has_forecast(self.input.now), 0.0);
            // A silent cache usually waits for its fill, so it keeps its forecast.
            let is_lost = !state.is_live() && state.path.affinity.is_none();
            // No forecast shows that a server waits for its own source. Any pause counts as overdue once
            // the fetch is late beside an idle downlink, or if a push has not started by the deadline. Channels
            // do not wait beyond the push's own forecast, because a busy router inflates its session's round trip.
            let PlanInput { now, slack_s, late_at, downlink, .. } = self.input;
            let is_due = slack_s == 0.0 || (self.has_holder_channel && state.held_until <= now);
            let is_late =
                (late_at <= now && state.path.origin != ReadOrigin::Store && !downlink.is_used())
                    || (is_due && state.is_pushed && state.delivered_bytes == 0);
            let min_s =
                f64::from(is_late) * SILENCE_WEIGHT * (now - state.progress_at).as_secs_f64();
            for request in &state.queue {
                byte_count += f64::from(request.byte_count);
                let arrival_s = match (is_lost, is_forecast || is_late) {
                    (true, _) => f64::INFINITY,
                    (false, true) => forecast.predict_arrival_s(byte_count).max(min_s),
                    (false, false) => 0.0,
                };
                if self.input.units[request.unit_index].is_missing() {
                    outstanding.push(Outstanding {
                        unit_index: request.unit_index,
                        state,
                        arrival_s,
                        is_committed: byte_count <= BUFFERED_BYTES,
                    });
                }
            }
        }
        outstanding.sort_by_key(|request| request.unit_index);
        outstanding
    }

    fn has_room(&self) -> bool {
        self.candidates
            .iter()
            .any(|candidate| candidate.reserved_s.is_finite() && self.can_request(candidate, false))
    }

    /// The owner of a unit gets it at once, so that its server starts the fill.
    fn can_request(&self, candidate: &Candidate, is_owner: bool) -> bool {
        candidate.state.path.expected_open_at.is_none()
            && !candidate.state.is_timed_out
            && (is_owner
                || candidate.planned_bytes < candidate.pipeline_bytes
                || candidate.planned_count < self.input.config.min_queue_length)
    }

    /// Plans `unit` on its cheapest path, if that costs less than `wait_s` for its `requests`. Returns
    /// the arrival and the path index if the request is to be sent now.
    fn plan_unit(
        &mut self,
        unit: &Unit,
        wait_s: f64,
        requests: &[Outstanding],
    ) -> Option<(f64, usize)> {
        let offers = self.candidates.iter().enumerate().filter_map(|(index, candidate)| {
            let (cost_s, arrival_s) = self.compute_cost(candidate, unit, wait_s, requests)?;
            (cost_s < wait_s).then_some((cost_s, arrival_s, index))
        });
        let (_, arrival_s, index) = offers
            .min_by(|left, right| left.0.total_cmp(&right.0).then(left.1.total_cmp(&right.1)))?;
        let (candidate, byte_count) = (&self.candidates[index], f64::from(unit.get_byte_count()));
        // Flows that overfill a slow link lose packets, and delay the seek that cancels them.
        let PlanInput { downlink, config, .. } = self.input;
        let is_in_window = requests.is_empty()
            && candidate.state.path.is_channel()
            && self.outstanding_bytes < config.min_window_bytes;
        let is_requested = self.can_request(candidate, candidate.is_owner(unit))
            && (is_in_window || !(downlink.is_slow && downlink.is_used()));
        let candidate = &mut self.candidates[index];
        candidate.planned_bytes += byte_count;
        candidate.planned_count += 1;
        self.planned_bytes += byte_count;
        if is_requested {
            let Candidate { state, requested_bytes, .. } = candidate;
            let previous_load = state.predict_load(self.input.now, *requested_bytes);
            *requested_bytes += byte_count;
            self.outstanding_bytes += byte_count;
            self.input.downlink.used_bytes_per_s +=
                state.predict_load(self.input.now, *requested_bytes) - previous_load;
            self.copied_bytes += if requests.is_empty() { 0.0 } else { byte_count };
        }
        is_requested.then_some((arrival_s, candidate.path_index))
    }

    /// Returns the cost and the arrival of a request for `unit`, or `None` if the path cannot take it.
    fn compute_cost(
        &self,
        candidate: &Candidate,
        unit: &Unit,
        wait_s: f64,
        requests: &[Outstanding],
    ) -> Option<(f64, f64)> {
        let PlanInput { now, config, units, push_slack_s, .. } = self.input;
        let Candidate { state, forecast, planned_bytes, reserved_s, .. } = *candidate;
        let (is_owner, is_hedge) = (candidate.is_owner(unit), wait_s.is_finite());
        // A push that pauses usually arrives whole, so a path waits while it could still replace all of it.
        let can_wait = || forecast.predict_arrival_s(units.count_bytes(|_| true)) < push_slack_s;
        if (state.is_timed_out && !is_owner)
            || now < state.paused_until
            || (is_hedge && !self.can_hedge(candidate))
            || requests.iter().any(|request| std::ptr::eq(request.state, state))
            || (requests.iter().any(|request| request.state.is_pushed) && can_wait())
        {
            return None;
        }
        let byte_count = f64::from(unit.get_byte_count());
        let mut arrival_s = forecast.predict_arrival_s(planned_bytes + byte_count);
        if state.path.origin == ReadOrigin::Holders {
            // A router avoids a handshake and a lossy path, but adds nothing to the holders' uplinks.
            let uplinks_s =
                (self.planned_bytes + byte_count) / state.path.bytes_per_s.max(1) as f64;
            arrival_s = arrival_s.max(state.estimator.rtt_s + uplinks_s);
        }
        let shared =
            requests.iter().filter(|request| request.state.path.shares_source(&state.path));
        arrival_s += shared.map(|request| request.state.get_overdue_s(now)).fold(0.0, f64::max);
        if is_hedge {
            arrival_s = arrival_s.max(self.predict_downlink_s(byte_count, wait_s, requests));
        }
        let is_foreign = state.path.affinity.is_some() && !is_owner;
        // Only a request shows whether a cache is slow, and the servers of hot packs are often busy.
        let is_early = requests.is_empty() && reserved_s > f64::MIN_POSITIVE;
        let is_unfit = state.busy_count >= MAX_BUSY_COUNT
            || (is_foreign && !self.may_take_over(state, unit))
            || (is_early && self.has_affinity && self.has_ready_cache(unit));
        let floor_s = if is_unfit {
            LAST_RESORT_S
        } else if reserved_s > self.min_reserved_s || (is_hedge && reserved_s < LAST_RESORT_S) {
            reserved_s
        } else if is_hedge || (self.has_affinity && !is_owner) {
            0.0
        } else {
            return Some((arrival_s, arrival_s));
        };
        let margin_s = config.tolerance.as_secs_f64().max(MARGIN_RATIO * arrival_s);
        Some((floor_s.max(arrival_s + margin_s), arrival_s))
    }

    /// A router that pushes has already weighed the caches' handshakes against its uplink.
    fn has_ready_cache(&self, unit: &Unit) -> bool {
        let has_push = self.input.paths.iter().any(|state| state.is_pushed);
        self.candidates.iter().any(|owner @ Candidate { state, .. }| {
            let is_ready = state.is_live() && (has_push || state.path.expected_open_at.is_none());
            is_ready && state.path.is_channel() && owner.is_owner(unit)
        })
    }

    /// The readers of a hot pack are late together, so a server gets only a few of their hedges. A router reads a
    /// cold pack from the holders that the channels reach sooner, so it hedges only for a seek that is late anyway.
    /// Playback on a lossy link would stall by then.
    fn can_hedge(&self, candidate: &Candidate) -> bool {
        let path = &candidate.state.path;
        let is_hot_server = path.role != PathRole::Direct && path.origin == ReadOrigin::Upstream;
        let is_detour = path.is_router() && !is_hot_server && self.has_holder_channel;
        self.can_request(candidate, false)
            && (!is_detour || !self.input.is_seek || self.input.late_at <= self.input.now)
            && (!is_hot_server || candidate.planned_count <= self.input.config.min_queue_length)
    }

    /// Returns the time in which the unused part of the downlink would carry a copy.
    fn predict_downlink_s(&self, byte_count: f64, wait_s: f64, requests: &[Outstanding]) -> f64 {
        let PlanInput { now, downlink, late_at, .. } = self.input;
        let spare_s = byte_count / (downlink.bytes_per_s - downlink.used_bytes_per_s).max(0.0);
        if downlink.is_slow {
            if self.input.is_lagging { spare_s } else { f64::INFINITY }
        } else if requests.iter().all(|request| !request.is_committed) {
            // The copy cancels those requests, so it adds no bytes.
            0.0
        } else if wait_s > (late_at - now).as_secs_f64() {
            // The rate may be only that of a slow path, so the copies are assumed to have a link of their
            // own. They raise the rate if that is true.
            spare_s.min((self.copied_bytes + byte_count) / downlink.bytes_per_s)
        } else {
            spare_s
        }
    }

    /// A server that is still busy with its own units is as likely to be late as the unit's owner. An
    /// idle holder needs no fill, so unlike a cache it qualifies before its first delivery.
    fn may_take_over(&self, state: &PathState, unit: &Unit) -> bool {
        let is_idle_holder = state.path.role != PathRole::Direct && state.queue.is_empty();
        state
            .path
            .affinity
            .as_ref()
            .is_none_or(|affinity| affinity.exclusive_until <= self.input.now)
            && (state.delivered_bytes > 0 || (is_idle_holder && unit.request_count > 0))
            && state.queue.len() <= self.input.config.min_queue_length
    }
}
