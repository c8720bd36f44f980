//! A fluid model of a host's uplink.
//!
//! Each link with queued messages is one flow, whose rate is constant between events. The driver's
//! pacer serves flows by priority. Behind it, the access link serves them equally, and builds a
//! queue if it is the bottleneck.

use std::time::Duration;

use blindcast_protocol::{EgressRate, LinkId, Priority};

use super::{
    model::{ACKNOWLEDGEMENT_RATIO, QUEUE_GROWTH_RATIO, STANDING_QUEUE_S},
    window::MIN_WINDOW_PACKET_COUNT,
};

/// A message that would finish within this many seconds finishes now, which saves an event.
const FINISH_TOLERANCE_S: f64 = 100e-6;

/// Share of the capacity from which a link counts as saturated.
const SATURATION_RATIO: f64 = 0.99;

/// Seconds over which the rate of acknowledgements is averaged.
const ACKNOWLEDGEMENT_AVERAGING_S: f64 = 1.0;

/// The message that a link is sending.
#[derive(Clone, Copy)]
struct Flow {
    link: LinkId,
    priority: Priority,
    remaining_length: f64,
    /// The rate that the link's congestion window and path allow.
    max_rate: f64,
    /// The upper bound of the current allocation step.
    demand: f64,
    rate: f64,
}

/// Times are seconds on the owner's clock, and rates are bytes per second on the wire.
pub(super) struct Uplink {
    capacity: f64,
    pacing: Option<EgressRate>,
    flows: Vec<Flow>,
    updated_s: f64,
    /// Bytes of short messages since `updated_s`, which the flows have yet to make room for.
    short_length: f64,
    short_busy_until_s: f64,
    /// The mean rate of acknowledgements, and when it was computed.
    acknowledgements: (f64, f64),
    total_rate: f64,
    sent_length: f64,
    saturated_since_s: Option<f64>,
    is_allocated: bool,
}

impl Uplink {
    pub(super) fn new(capacity: f64) -> Self {
        Self {
            capacity,
            pacing: None,
            flows: Vec::new(),
            updated_s: 0.0,
            short_length: 0.0,
            short_busy_until_s: 0.0,
            acknowledgements: (0.0, 0.0),
            total_rate: 0.0,
            sent_length: 0.0,
            saturated_since_s: None,
            is_allocated: true,
        }
    }

    pub(super) fn get_sent_length(&self, now_s: f64) -> u64 {
        (self.sent_length + self.total_rate * (now_s - self.updated_s)) as u64
    }

    pub(super) fn get_queue_delay_s(&self, now_s: f64) -> f64 {
        let saturated_s = self.saturated_since_s.map_or(0.0, |since_s| now_s - since_s);
        (saturated_s * QUEUE_GROWTH_RATIO).min(STANDING_QUEUE_S)
    }

    /// Returns the loss ratio at which Reno fills a full queue with one more flow, or else 0.
    pub(super) fn get_congestion_loss_ratio(
        &self,
        now_s: f64,
        rtt_s: f64,
        packet_length: f64,
    ) -> f64 {
        if self.get_queue_delay_s(now_s) < STANDING_QUEUE_S {
            return 0.0;
        }
        let packet_count = self.capacity * (rtt_s + STANDING_QUEUE_S) / packet_length;
        1.5 / (packet_count / (self.flows.len() + 1) as f64).max(MIN_WINDOW_PACKET_COUNT).powi(2)
    }

    /// Charges the acknowledgements of `received_length` bytes.
    pub(super) fn acknowledge(&mut self, now_s: f64, received_length: f64) {
        self.sent_length += received_length * ACKNOWLEDGEMENT_RATIO;
        let added_rate = received_length * ACKNOWLEDGEMENT_RATIO / ACKNOWLEDGEMENT_AVERAGING_S;
        self.acknowledgements = (self.get_acknowledgement_rate(now_s) + added_rate, now_s);
    }

    fn get_acknowledgement_rate(&self, now_s: f64) -> f64 {
        let (rate, updated_s) = self.acknowledgements;
        rate * ((updated_s - now_s).min(0.0) / ACKNOWLEDGEMENT_AVERAGING_S).exp()
    }

    /// Returns the highest rate that the pacer allows for `priority`.
    pub(super) fn get_paced_rate(&self, priority: Priority) -> f64 {
        let Some(pacing) = self.pacing else { return f64::INFINITY };
        let rate =
            if priority.is_repair() { pacing.repair_bytes_per_s } else { pacing.wire_bytes_per_s };
        let rate = rate.max(1) as f64;
        match pacing.get_lead(priority) {
            Duration::ZERO => rate,
            EgressRate::UNLIMITED_LEAD => f64::INFINITY,
            _ => rate * EgressRate::LEAD_SPEEDUP,
        }
    }

    pub(super) fn set_pacing(&mut self, now_s: f64, rate: EgressRate) {
        self.advance(now_s);
        self.pacing = Some(rate);
    }

    /// Sends a message ahead of all flows. Returns the seconds until it has left the access link.
    pub(super) fn send_short(&mut self, now_s: f64, length: f64) -> f64 {
        self.short_length += length;
        self.short_busy_until_s = self.short_busy_until_s.max(now_s) + length / self.capacity;
        self.short_busy_until_s - now_s + self.get_queue_delay_s(now_s)
    }

    pub(super) fn start_flow(
        &mut self,
        now_s: f64,
        link: LinkId,
        priority: Priority,
        length: f64,
        max_rate: f64,
    ) {
        self.advance(now_s);
        self.flows.push(Flow {
            link,
            priority,
            remaining_length: length,
            max_rate,
            demand: 0.0,
            rate: 0.0,
        });
    }

    /// Returns the unsent bytes of the flow of `link`, if it had one.
    pub(super) fn stop_flow(&mut self, now_s: f64, link: LinkId) -> Option<f64> {
        self.advance(now_s);
        let index = self.flows.iter().position(|flow| flow.link == link)?;
        Some(self.flows.swap_remove(index).remaining_length)
    }

    /// Removes a flow whose message is complete.
    pub(super) fn pop_finished(&mut self, now_s: f64) -> Option<LinkId> {
        self.advance(now_s);
        let is_finished = |flow: &Flow| flow.remaining_length <= flow.rate * FINISH_TOLERANCE_S;
        let index = self.flows.iter().position(is_finished)?;
        Some(self.flows.swap_remove(index).link)
    }

    /// Discounts the time for which the host was paused.
    pub(super) fn skip_to(&mut self, now_s: f64) {
        (self.updated_s, self.saturated_since_s, self.is_allocated) = (now_s, None, false);
    }

    /// If flows have changed, allocates their rates and returns when the first one will finish.
    pub(super) fn reallocate(&mut self) -> Option<f64> {
        if std::mem::replace(&mut self.is_allocated, true) {
            return None;
        }
        self.flows
            .iter_mut()
            .for_each(|flow| (flow.demand, flow.rate) = (flow.max_rate, flow.max_rate));
        let acknowledgement_rate = self.get_acknowledgement_rate(self.updated_s);
        if self.pacing.is_some() {
            let limits = Priority::ALL.map(|priority| self.get_paced_rate(priority));
            let mut used_rate = acknowledgement_rate.min(limits[Priority::Bulk as usize] / 2.0);
            self.flows.sort_by_key(|flow| flow.priority);
            for flows in self.flows.chunk_by_mut(|left, right| left.priority == right.priority) {
                let limit = (limits[flows[0].priority as usize] - used_rate).max(0.0);
                used_rate += share_equally(flows, limit);
            }
            self.flows.iter_mut().for_each(|flow| flow.demand = flow.rate);
        }
        let capacity = (self.capacity - acknowledgement_rate).max(self.capacity / 2.0);
        self.total_rate = share_equally(&mut self.flows, capacity);
        let is_saturated = self.total_rate >= SATURATION_RATIO * capacity;
        self.saturated_since_s =
            is_saturated.then(|| self.saturated_since_s.unwrap_or(self.updated_s));
        let active_flows = self.flows.iter().filter(|flow| flow.rate > 0.0);
        let durations = active_flows.map(|flow| flow.remaining_length / flow.rate);
        durations.reduce(f64::min).map(|duration_s| self.updated_s + duration_s)
    }

    fn advance(&mut self, now_s: f64) {
        self.is_allocated = false;
        let elapsed_s = now_s - self.updated_s;
        if elapsed_s <= 0.0 {
            return;
        }
        self.sent_length += self.total_rate * elapsed_s;
        // Short messages use spare capacity first, and then displace the flows.
        let limit = self.capacity.min(self.get_paced_rate(Priority::Bulk).max(self.total_rate));
        let excess_length = self.short_length - (limit - self.total_rate) * elapsed_s;
        let displaced_s = (excess_length / limit).clamp(0.0, elapsed_s);
        for flow in &mut self.flows {
            flow.remaining_length =
                (flow.remaining_length - flow.rate * (elapsed_s - displaced_s)).max(0.0);
        }
        (self.updated_s, self.short_length) = (now_s, 0.0);
    }
}

/// Sets max-min fair rates within `limit` and each flow's demand. Returns their sum.
fn share_equally(flows: &mut [Flow], limit: f64) -> f64 {
    let total_demand: f64 = flows.iter().map(|flow| flow.demand).sum();
    if total_demand <= limit {
        return total_demand;
    }
    let mut level = limit / flows.len() as f64;
    loop {
        let satisfied = flows.iter().filter(|flow| flow.demand <= level);
        let (count, demand) =
            satisfied.fold((0, 0.0), |(count, sum), flow| (count + 1, sum + flow.demand));
        let next_level = (limit - demand) / (flows.len() - count).max(1) as f64;
        if next_level <= level {
            break;
        }
        level = next_level;
    }
    flows.iter_mut().for_each(|flow| flow.rate = flow.demand.min(level));
    limit
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_seek_and_bulk(uplink: &mut Uplink) -> Option<f64> {
        uplink.start_flow(0.0, LinkId(1), Priority::Bulk, 1e6, 1e9);
        uplink.start_flow(0.0, LinkId(2), Priority::Seek, 900.0, 1e9);
        uplink.reallocate()
    }

    #[test]
    fn unpaced_flows_share_the_link_equally_and_build_a_queue() {
        let mut uplink = Uplink::new(1000.0);
        assert_eq!(start_seek_and_bulk(&mut uplink), Some(1.8));
        assert_eq!(uplink.get_queue_delay_s(1.0), STANDING_QUEUE_S);
    }

    #[test]
    fn paced_flows_obey_priorities_and_build_no_queue() {
        let mut uplink = Uplink::new(1000.0);
        uplink.set_pacing(0.0, EgressRate::limit_all(900));
        assert_eq!(start_seek_and_bulk(&mut uplink), Some(1.0));
        assert_eq!(uplink.get_queue_delay_s(1.0), 0.0);
        assert_eq!((uplink.pop_finished(1.0), uplink.pop_finished(1.0)), (Some(LinkId(2)), None));
    }

    #[test]
    fn window_limited_flow_leaves_its_share_to_the_others() {
        let mut uplink = Uplink::new(1000.0);
        uplink.start_flow(0.0, LinkId(1), Priority::Bulk, 1e6, 100.0);
        uplink.start_flow(0.0, LinkId(2), Priority::Bulk, 900.0, 1e9);
        assert_eq!(uplink.reallocate(), Some(1.0));
    }
}
