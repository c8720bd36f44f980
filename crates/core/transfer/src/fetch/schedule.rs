//! Decides which path requests which unit.
//!
//! Every unit is planned on the path that is predicted to deliver it first. Only the start of each
//! path's plan is requested, and the rest is planned again when a slice arrives or time passes, so
//! a slow or silent path never holds many units. A requested unit is requested again on another
//! path if that is predicted to be clearly faster.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange};
use blindcast_protocol::{Timestamp, transfer::ReadOrigin};

use super::{
    downlink::FlightLimit,
    path::{Forecast, PathState},
};

/// Paths that may have one unit outstanding at once.
const MAX_COPY_COUNT: u8 = 3;

/// A path that is silent for this many times the least gain no longer counts toward that limit.
/// Otherwise several channels to one departed holder would block a unit until they time out.
const SILENCE_GAIN_COUNT: u32 = 10;

/// Once no more than the inverse of this share of the units is missing, affinities are not exclusive.
/// A lost last packet is otherwise repaired only by a retransmission timeout.
const ENDGAME_DIVISOR: usize = 6;

/// Units that a starved seek asks of each idle path.
const PROBE_UNIT_COUNT: usize = 2;

/// Units that a path may always have outstanding, so that it is never idle for a round trip.
const MIN_QUEUE_LENGTH: usize = 2;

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

    pub(super) fn get_byte_count(&self) -> f64 {
        f64::from(self.blocks.len() * BLOCK_LENGTH)
    }
}

pub(super) struct Timing {
    /// Interval between plans when no slice arrives.
    pub(super) tick_interval: Duration,
    /// The least predicted gain that justifies a duplicate request or a reserved path.
    pub(super) min_gain: Duration,
    /// Whether `ENDGAME_DIVISOR` and `PROBE_UNIT_COUNT` apply. During playback they would
    /// cost routers too much.
    pub(super) has_endgame: bool,
}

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
    fn predict_arrival(&self, unit: &Unit) -> f64 {
        self.state.predict_arrival(&self.forecast, self.planned_bytes + unit.get_byte_count())
    }

    /// A server that is still busy with its own units is as likely to be late as the other.
    fn may_take_over(&self, current: Choice) -> bool {
        current.arrival_s > self.exclusive_s
            && self.state.delivered_bytes > 0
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
    /// `None` if the unit is already requested.
    candidate_index: Option<usize>,
}

struct Planner<'a> {
    /// Usable paths, ordered by `reserved_s`.
    candidates: Vec<Candidate<'a>>,
    timing: &'a Timing,
    limit: Option<FlightLimit>,
    /// Requested from paths that are not silent.
    outstanding_bytes: f64,
    /// The part of that which the senders' windows allow in flight at once.
    flight_bytes: f64,
    requests: Vec<(usize, u32)>,
}

/// Returns the requests to send now, as pairs of path index and unit index.
pub(super) fn plan_requests(
    now: Timestamp,
    units: &[Unit],
    paths: &[PathState],
    timing: &Timing,
    limit: Option<FlightLimit>,
) -> Vec<(usize, u32)> {
    let mut planner = Planner {
        candidates: Vec::with_capacity(paths.len()),
        timing,
        limit,
        outstanding_bytes: 0.0,
        flight_bytes: 0.0,
        requests: Vec::new(),
    };
    let get_offset_s = |time: Timestamp| (time.0 as f64 - now.0 as f64) / 1e6;
    let missing_count = units.iter().filter(|unit| unit.missing_mask != 0).count();
    // Bytes that a slow downlink makes late would be as late through a router.
    let min_relay_s = limit.and_then(|limit| limit.predict_completion());
    let is_ending = timing.has_endgame && missing_count * ENDGAME_DIVISOR <= units.len();
    let mut outstanding: Vec<Option<(Choice, u8)>> = vec![None; units.len()];
    for (path_index, state) in paths.iter().enumerate().filter(|(_, state)| state.is_usable(now)) {
        let next_unit_bytes =
            state.queue.first().map_or(0.0, |&index| units[index as usize].get_byte_count());
        let min_reserved_s =
            min_relay_s.filter(|_| state.path.is_through_router).unwrap_or(f64::MIN);
        let mut candidate = Candidate {
            path_index,
            state,
            forecast: state.create_forecast(now, next_unit_bytes),
            reserved_s: get_offset_s(state.path.reserved_until).max(min_reserved_s),
            exclusive_s: state
                .path
                .affinity
                .as_ref()
                .filter(|_| !is_ending)
                .map_or(0.0, |affinity| get_offset_s(affinity.exclusive_until)),
            planned_bytes: 0.0,
            queue_length: state.queue.len(),
            can_request: state.path.expected_open_at.is_none(),
        };
        let is_silent = now - state.progress_at >= SILENCE_GAIN_COUNT * timing.min_gain;
        for &unit_index in &state.queue {
            let unit = &units[unit_index as usize];
            let arrival_s = candidate.predict_arrival(unit);
            candidate.planned_bytes += unit.get_byte_count();
            let choice =
                Choice { arrival_s, reserved_s: candidate.reserved_s, candidate_index: None };
            let (best, copy_count) = outstanding[unit_index as usize].get_or_insert((choice, 0));
            *copy_count += u8::from(!is_silent);
            if arrival_s < best.arrival_s {
                *best = choice;
            }
        }
        if !is_silent {
            planner.outstanding_bytes += candidate.planned_bytes;
            planner.flight_bytes += state.estimate_flight(candidate.planned_bytes);
        }
        planner.candidates.push(candidate);
    }
    planner.candidates.sort_by(|left, right| left.reserved_s.total_cmp(&right.reserved_s));

    let mut requested = Vec::new();
    for (unit_index, unit) in (0..).zip(units).filter(|(_, unit)| unit.missing_mask != 0) {
        match outstanding[unit_index as usize] {
            None => planner.plan_unit(unit_index, unit, None),
            Some((choice, copy_count)) if copy_count < MAX_COPY_COUNT => {
                requested.push((unit_index, choice))
            }
            Some(_) => {}
        }
    }
    if planner.candidates.len() > 1 {
        requested.retain(|(_, choice)| choice.arrival_s > timing.min_gain.as_secs_f64());
        requested.sort_by(|left, right| right.1.arrival_s.total_cmp(&left.1.arrival_s));
        for (unit_index, choice) in requested {
            planner.plan_unit(unit_index, &units[unit_index as usize], Some(choice));
        }
    }
    planner.requests
}

/// Replaces the `requests` of idle paths when a fetch has made no progress.
///
/// Predictions prefer each untried path in turn, so with many dead ones they are slow to find one
/// that works. The path that delivered last gets all missing units, and a seek probes all others.
pub(super) fn add_starvation_requests(
    now: Timestamp,
    units: &[Unit],
    paths: &[PathState],
    timing: &Timing,
    requests: &mut Vec<(usize, u32)>,
) {
    let missing = (0..).zip(units).filter(|(_, unit)| unit.missing_mask != 0);
    let idle = paths.iter().enumerate().filter(|(_, state)| {
        state.is_usable(now) && state.queue.is_empty() && state.path.expected_open_at.is_none()
    });
    let proven = idle.clone().filter(|(_, state)| state.delivered_bytes > 0);
    let proven_index = proven.max_by_key(|(_, state)| state.progress_at).map(|(index, _)| index);
    for (path_index, PathState { path, .. }) in idle {
        let is_lane = path.affinity.is_some() && path.origin == ReadOrigin::Upstream;
        let unit_count = match proven_index == Some(path_index) {
            true => units.len(),
            false if timing.has_endgame && !is_lane => PROBE_UNIT_COUNT,
            false => continue,
        };
        requests.retain(|(index, _)| *index != path_index);
        let unit_indices = missing.clone().take(unit_count).map(|(unit_index, _)| unit_index);
        requests.extend(unit_indices.map(|unit_index| (path_index, unit_index)));
    }
}

impl Planner<'_> {
    fn plan_unit(&mut self, unit_index: u32, unit: &Unit, outstanding: Option<Choice>) {
        let Some(Choice { arrival_s, candidate_index: Some(index), .. }) =
            self.choose_path(unit_index, unit, outstanding)
        else {
            return;
        };
        let is_only_path = self.candidates.len() == 1;
        let candidate = &mut self.candidates[index];
        // A later request would leave the sender idle. The second round trip covers model errors.
        let horizon = 2 * candidate.state.path.rtt
            + self.timing.tick_interval.min(Duration::from_millis(100));
        let previous_flight_bytes = candidate.state.estimate_flight(candidate.planned_bytes);
        candidate.planned_bytes += unit.get_byte_count();
        candidate.can_request &= arrival_s <= horizon.as_secs_f64()
            || candidate.queue_length < MIN_QUEUE_LENGTH
            || candidate.is_owner(unit)
            || (is_only_path && candidate.planned_bytes < super::MAX_SINGLE_PATH_BYTES);
        let added_bytes =
            candidate.state.estimate_flight(candidate.planned_bytes) - previous_flight_bytes;
        candidate.can_request &= self.limit.is_none_or(|limit| {
            limit.has_room(self.flight_bytes, added_bytes, candidate.state.path.rtt)
        });
        if candidate.can_request {
            self.outstanding_bytes += unit.get_byte_count();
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
        let byte_count =
            sharing.map(|other| other.planned_bytes).sum::<f64>() + unit.get_byte_count();
        path.rtt.as_secs_f64() + byte_count / path.bytes_per_s.max(1) as f64
    }

    fn choose_path(
        &self,
        unit_index: u32,
        unit: &Unit,
        outstanding: Option<Choice>,
    ) -> Option<Choice> {
        // A duplicate queues at the downlink behind everything that is already requested.
        let downlink_rate = outstanding.and(self.limit).map(|limit| limit.bytes_per_s);
        let min_arrival_s = downlink_rate.map_or(0.0, |rate| self.outstanding_bytes / rate);
        let create_choice = |index: usize, candidate: &Candidate| Choice {
            arrival_s: candidate
                .predict_arrival(unit)
                .max(min_arrival_s)
                .max(self.bound_relay_arrival(candidate, unit)),
            reserved_s: candidate.reserved_s,
            candidate_index: Some(index),
        };
        let owner =
            self.candidates.iter().enumerate().find(|(_, candidate)| candidate.is_owner(unit));
        let mut best =
            outstanding.or_else(|| owner.map(|(index, candidate)| create_choice(index, candidate)));
        let mut is_committed = best.is_some();
        for (index, candidate) in self.candidates.iter().enumerate() {
            let is_foreign = candidate.state.path.affinity.is_some() && !candidate.is_owner(unit);
            if (is_foreign && best.is_some_and(|current| !candidate.may_take_over(current)))
                || (outstanding.is_some() && candidate.state.queue.contains(&unit_index))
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
                self.timing.min_gain.as_secs_f64().max(current.arrival_s / 4.0)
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
