//! Decides which path requests which unit.
//!
//! Every unit is planned on the path that is predicted to deliver it first. Only the start of each
//! path's plan is requested, and the rest is planned again when a slice arrives or time passes, so
//! a slow or silent path never holds many units. A requested unit is requested again on another
//! path if that is predicted to be clearly faster. Each time that all of a unit's paths pass their
//! probe timeout, their number doubles.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange};
use blindcast_protocol::Timestamp;

use super::{
    path::{Forecast, PathState},
    window::WindowShare,
};

/// Paths within their probe timeout that may have one unit outstanding at once.
const MAX_COPY_COUNT: usize = 2;

/// Units that a viewer's path may always have outstanding, so that it is never idle for a round trip.
const MIN_QUEUE_LENGTH: usize = 2;

/// Bytes that a viewer's fetch requests at once when there is no choice of path. Bounds the
/// server's queue.
const MAX_SINGLE_PATH_BYTES: f64 = 4.0 * 1024.0 * 1024.0;

/// Growth per round trip that a path's requests allow. Requests that wait at a source are outside the
/// network, and would arrive together if it sped up, so a copy keeps few of them.
const INTERACTIVE_PIPELINE_GAIN: f64 = 2.0;
const BULK_PIPELINE_GAIN: f64 = 1.25;

/// Share of a unit's remaining time that a duplicate or a reserved path must save.
const MIN_GAIN_RATIO: f64 = 0.25;

#[derive(Debug)]
pub(super) struct Unit {
    pub(super) blocks: BlockRange,
    /// Bit `i` is set until block `blocks.start + i` arrives.
    pub(super) missing_mask: u128,
}

impl Unit {
    pub(super) fn new(blocks: BlockRange) -> Self {
        let mut unit = Self { blocks, missing_mask: 0 };
        unit.missing_mask = unit.get_mask(blocks);
        unit
    }

    /// Returns the bits of `blocks`, which the unit must contain.
    pub(super) fn get_mask(&self, blocks: BlockRange) -> u128 {
        u128::MAX >> (128 - blocks.len()) << (blocks.start - self.blocks.start)
    }

    pub(super) fn get_byte_count(&self) -> u32 {
        self.blocks.len() * BLOCK_LENGTH
    }
}

pub(super) struct PlanInput<'a> {
    pub(super) now: Timestamp,
    pub(super) units: &'a [Unit],
    pub(super) paths: &'a [PathState],
    pub(super) is_interactive: bool,
    /// See `Policy::tolerance`.
    pub(super) tolerance: Duration,
    pub(super) window: Option<WindowShare>,
}

/// Times are seconds from now.
struct Candidate<'a> {
    path_index: usize,
    state: &'a PathState,
    forecast: Forecast,
    reserved_s: f64,
    exclusive_s: f64,
    planned_bytes: f64,
    queue_length: usize,
    /// Cleared once a planned unit is left unrequested, to keep requests in plan order.
    can_request: bool,
}

impl Candidate<'_> {
    fn predict_arrival_s(&self, unit: &Unit) -> f64 {
        let byte_count = self.planned_bytes + f64::from(unit.get_byte_count());
        self.forecast.predict_arrival_s(byte_count).max(self.state.estimator.rtt_s)
    }

    /// A server that is still busy with its own units is as likely to be late as the other. An idle
    /// holder needs no fill, so unlike a cache it qualifies even if it owns no unit of the fetch.
    fn may_take_over(&self, current: Choice) -> bool {
        let is_idle_holder = self.state.path.is_through_router && self.state.queue.is_empty();
        current.arrival_s > self.exclusive_s
            && (self.state.delivered_bytes > 0
                || (is_idle_holder && current.candidate_index.is_none()))
            && self.state.queue.len() <= MIN_QUEUE_LENGTH
    }

    fn is_owner(&self, unit: &Unit) -> bool {
        self.state.path.affinity.as_ref().is_some_and(|affinity| affinity.contains(unit.blocks))
    }
}

/// The best prediction for a unit so far.
#[derive(Clone, Copy)]
struct Choice {
    arrival_s: f64,
    reserved_s: f64,
    /// A router is pushing the unit from all holders, so a relay could not be faster.
    is_pushed: bool,
    /// `None` if the unit is already requested.
    candidate_index: Option<usize>,
}

/// The requests for one missing unit.
#[derive(Clone, Copy)]
struct Outstanding {
    unit_index: u32,
    best: Choice,
    copy_count: usize,
    timed_out_count: usize,
}

struct Planner<'a> {
    input: PlanInput<'a>,
    /// Paths that may take units, ordered by `reserved_s`.
    candidates: Vec<Candidate<'a>>,
    /// Requested from paths within their probe timeout.
    outstanding_bytes: f64,
    /// The part of that which can be in the network at once.
    flight_bytes: f64,
    requests: Vec<(usize, u32)>,
}

/// Returns the requests to send now, as pairs of path index and unit index, and the bytes in flight
/// after them.
pub(super) fn plan_requests(input: PlanInput) -> (Vec<(usize, u32)>, f64) {
    let (units, candidates) = (input.units, Vec::with_capacity(input.paths.len()));
    let mut planner = Planner {
        input,
        candidates,
        outstanding_bytes: 0.0,
        flight_bytes: 0.0,
        requests: Vec::new(),
    };
    let mut outstanding = planner.add_candidates();
    for (unit_index, _) in (0..).zip(units).filter(|(_, unit)| unit.missing_mask != 0) {
        if outstanding.binary_search_by_key(&unit_index, |unit| unit.unit_index).is_err() {
            if !planner.candidates.iter().any(|candidate| candidate.can_request) {
                return (planner.requests, planner.flight_bytes);
            }
            planner.plan_unit(unit_index, None);
        }
    }
    outstanding.retain(|unit| {
        unit.copy_count - unit.timed_out_count < MAX_COPY_COUNT
            && unit.best.arrival_s > planner.input.tolerance.as_secs_f64()
    });
    outstanding.sort_by(|left, right| right.best.arrival_s.total_cmp(&left.best.arrival_s));
    for unit in outstanding {
        let added_count = if unit.timed_out_count == unit.copy_count { unit.copy_count } else { 1 };
        (0..added_count).for_each(|_| planner.plan_unit(unit.unit_index, Some(unit.best)));
    }
    (planner.requests, planner.flight_bytes)
}

impl Planner<'_> {
    /// Returns the outstanding units in ascending order.
    fn add_candidates(&mut self) -> Vec<Outstanding> {
        let PlanInput { now, units, paths, is_interactive, tolerance, window } = self.input;
        let get_offset_s = |time: Timestamp| (time.0 as f64 - now.0 as f64) / 1e6;
        // Bytes that a slow downlink makes late would be as late through a router.
        let min_relay_s = window.map(|window| {
            let missing = units.iter().filter(|unit| unit.missing_mask != 0);
            f64::from(missing.map(Unit::get_byte_count).sum::<u32>()) / window.bytes_per_s
        });
        let may_relay = is_interactive
            || paths.iter().all(|state| state.is_failed || state.path.is_through_router);
        let mut outstanding = Vec::new();
        for (path_index, state) in paths.iter().enumerate() {
            let path = &state.path;
            if !state.is_usable(now)
                || (path.is_through_router && !may_relay && state.queue.is_empty())
            {
                continue;
            }
            let min_reserved_s = min_relay_s.filter(|_| path.is_through_router).unwrap_or(f64::MIN);
            let reserved_s = get_offset_s(path.reserved_until).max(min_reserved_s);
            let next_unit = state.queue.first().map(|request| &units[request.unit_index as usize]);
            let forecast =
                state.create_forecast(now, next_unit.map_or(0, Unit::get_byte_count), tolerance);
            let mut planned_bytes = 0.0;
            for request in &state.queue {
                let unit = &units[request.unit_index as usize];
                planned_bytes += f64::from(unit.get_byte_count());
                let arrival_s = forecast.predict_arrival_s(planned_bytes);
                // A duplicate of a push that is on time would only compete with it on the downlink.
                let is_on_time =
                    state.is_pushed && arrival_s <= reserved_s && !forecast.is_timed_out;
                let arrival_s = if is_on_time { 0.0 } else { arrival_s };
                outstanding.extend((unit.missing_mask != 0).then_some(Outstanding {
                    unit_index: request.unit_index,
                    best: Choice {
                        arrival_s,
                        reserved_s: if state.is_pushed { f64::MIN } else { reserved_s },
                        is_pushed: state.is_pushed && !forecast.is_timed_out,
                        candidate_index: None,
                    },
                    copy_count: 1,
                    timed_out_count: forecast.is_timed_out.into(),
                }));
            }
            if !forecast.is_timed_out {
                self.outstanding_bytes += planned_bytes;
                self.flight_bytes += state.estimator.bound_flight_bytes(planned_bytes);
            }
            self.candidates.push(Candidate {
                path_index,
                state,
                reserved_s,
                exclusive_s: path
                    .affinity
                    .as_ref()
                    .map_or(0.0, |affinity| get_offset_s(affinity.exclusive_until)),
                planned_bytes,
                queue_length: state.queue.len(),
                can_request: path.expected_open_at.is_none() && !forecast.is_timed_out,
                forecast,
            });
        }
        self.candidates.sort_by(|left, right| left.reserved_s.total_cmp(&right.reserved_s));
        outstanding.sort_by_key(|unit| unit.unit_index);
        outstanding.dedup_by(|copy, unit| {
            let is_same = copy.unit_index == unit.unit_index;
            if is_same {
                unit.copy_count += 1;
                unit.timed_out_count += copy.timed_out_count;
                unit.best =
                    if copy.best.arrival_s < unit.best.arrival_s { copy.best } else { unit.best };
            }
            is_same
        });
        outstanding
    }

    fn plan_unit(&mut self, unit_index: u32, outstanding: Option<Choice>) {
        let unit = &self.input.units[unit_index as usize];
        let choice = self.choose_path(unit_index, unit, outstanding);
        let Some(index) = choice.and_then(|choice| choice.candidate_index) else { return };
        let is_only_path = self.input.is_interactive && self.candidates.len() == 1;
        let candidate = &mut self.candidates[index];
        let (estimator, unit_bytes) =
            (&candidate.state.estimator, f64::from(unit.get_byte_count()));
        let (gain, min_queue_length) = if self.input.is_interactive {
            (INTERACTIVE_PIPELINE_GAIN, MIN_QUEUE_LENGTH)
        } else {
            (BULK_PIPELINE_GAIN, 1)
        };
        let pipeline_bytes = if is_only_path {
            MAX_SINGLE_PATH_BYTES
        } else {
            candidate.state.get_pipeline_bytes(gain)
        };
        let added_bytes = estimator.bound_flight_bytes(candidate.planned_bytes + unit_bytes)
            - estimator.bound_flight_bytes(candidate.planned_bytes);
        // A unit is as long as the queue of a slow link, so the window is rounded to the nearest one.
        let has_window = self.flight_bytes == 0.0
            || self.input.window.is_none_or(|window| {
                self.flight_bytes + added_bytes / 2.0 < window.get_byte_count(estimator.rtt_s)
            });
        candidate.can_request &= has_window
            && (candidate.planned_bytes < pipeline_bytes
                || candidate.queue_length < min_queue_length
                || candidate.is_owner(unit));
        candidate.planned_bytes += unit_bytes;
        if candidate.can_request {
            self.outstanding_bytes += unit_bytes;
            self.flight_bytes += added_bytes;
            candidate.queue_length += 1;
            self.requests.push((candidate.path_index, unit_index));
        }
    }

    /// Returns the seconds until a holder has sent `unit` after everything that is planned on its
    /// uplink. A relay avoids a handshake and a lossy path, but adds no capacity.
    fn bound_relay_arrival(&self, relay: &Candidate, unit: &Unit) -> f64 {
        let path = &relay.state.path;
        if !path.is_through_router || path.shared_uplink.is_none() {
            return 0.0;
        }
        let sharing = self
            .candidates
            .iter()
            .filter(|other| other.state.path.shared_uplink == path.shared_uplink);
        let byte_count = sharing.map(|other| other.planned_bytes).sum::<f64>()
            + f64::from(unit.get_byte_count());
        relay.state.estimator.rtt_s + byte_count / path.bytes_per_s.max(1) as f64
    }

    fn choose_path(
        &self,
        unit_index: u32,
        unit: &Unit,
        outstanding: Option<Choice>,
    ) -> Option<Choice> {
        // A duplicate queues at the downlink behind everything that is already requested.
        let window = outstanding.and(self.input.window);
        let min_arrival_s =
            window.map_or(0.0, |window| self.outstanding_bytes / window.bytes_per_s);
        let create_choice = |index: usize, candidate: &Candidate| Choice {
            arrival_s: candidate
                .predict_arrival_s(unit)
                .max(min_arrival_s)
                .max(self.bound_relay_arrival(candidate, unit)),
            reserved_s: candidate.reserved_s,
            is_pushed: false,
            candidate_index: Some(index),
        };
        let has_unit = |candidate: &Candidate| {
            candidate.state.queue.iter().any(|request| request.unit_index == unit_index)
                || self.requests.contains(&(candidate.path_index, unit_index))
        };
        let owner =
            self.candidates.iter().enumerate().find(|(_, candidate)| candidate.is_owner(unit));
        let mut best =
            outstanding.or_else(|| owner.map(|(index, candidate)| create_choice(index, candidate)));
        let mut is_committed = best.is_some();
        for (index, candidate) in self.candidates.iter().enumerate() {
            let is_foreign = candidate.state.path.affinity.is_some() && !candidate.is_owner(unit);
            if (is_foreign && best.is_some_and(|current| !candidate.may_take_over(current)))
                || (candidate.state.path.is_through_router
                    && outstanding.is_some_and(|current| current.is_pushed))
                || (outstanding.is_some() && (!candidate.can_request || has_unit(candidate)))
            {
                continue;
            }
            let Some(current) = best else {
                best = Some(create_choice(index, candidate));
                continue;
            };
            let is_costlier = candidate.reserved_s > current.reserved_s;
            if is_costlier && current.arrival_s <= candidate.reserved_s {
                break;
            }
            let min_gain_s = if is_committed || is_costlier {
                self.input.tolerance.as_secs_f64().max(MIN_GAIN_RATIO * current.arrival_s)
            } else {
                0.0
            };
            let choice = create_choice(index, candidate);
            if choice.arrival_s + min_gain_s < current.arrival_s {
                (best, is_committed) = (Some(choice), false);
            }
        }
        best
    }
}
