//! One direction of a reliable, ordered connection with congestion control.
//!
//! A flow carries no bytes. It computes when each frame would arrive, from what its [`Path`] says
//! of each burst of packets. Lengths are bytes of IP packets.
//!
//! Polling order: after [`Flow::push_frame`] or [`Flow::advance`], drain [`Flow::pop_frame`], then
//! set a timer for `advance` from [`Flow::get_deadline`].

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::{
    ConnectionKind,
    socket::{ESTIMATE_INTERVAL_LENGTH, SLOW_UNSENT_LENGTH},
};

use super::{
    congestion::{Acknowledgement, Algorithm, Controller},
    delivery_rate::DeliveryState,
    get_send_buffer_length,
};

/// Bursts whose acknowledgements are no further apart become one, so that they do not fragment.
const MERGE_INTERVAL: Duration = Duration::from_millis(2);

/// A flow that has sent this many packets and has had a loss merges bursts over half an RTT. Its
/// losses set its rate, and it would otherwise take most of a simulation's time.
const MIN_COARSE_PACKET_COUNT: u64 = 300;

/// A paced flow sends bursts of this duration, and runs up to this far ahead of its rate.
const PACING_QUANTUM: Duration = Duration::from_millis(2);

pub trait Path {
    /// Sends a burst of `length` bytes in `packet_count` packets.
    fn transmit(&mut self, now: Timestamp, length: u32, packet_count: u32) -> Transmission;
}

pub struct Transmission {
    /// When the last packet arrives, or would arrive.
    pub arrival_time: Timestamp,
    /// When the sender gets the acknowledgement of the first packet, or would get it.
    pub acknowledgement_time: Timestamp,
    pub lost_count: u32,
    /// Packets of the burst that arrive after the last lost one.
    pub following_count: u32,
}

struct Frame<T> {
    content: T,
    /// Bytes whose arrival time is not known yet.
    pending_length: u32,
    arrival_time: Timestamp,
}

#[derive(Clone, Copy)]
struct Fragment {
    frame_number: u64,
    length: u32,
}

/// Packets in flight that arrive.
struct Burst {
    fragment: Fragment,
    /// The packets that arrive up to the end of this burst.
    total_packet_count: u64,
    send_time: Timestamp,
    acknowledgement_time: Timestamp,
    prior_delivery: DeliveryState,
}

/// Lost packets that the sender takes to be in flight.
struct Loss {
    fragment: Fragment,
    /// The `Burst::total_packet_count` whose acknowledgement reveals the loss.
    revealing_packet_count: u64,
    send_time: Timestamp,
    timeout: Timestamp,
}

pub struct Flow<T> {
    algorithm: Algorithm,
    controller: Box<dyn Controller>,
    max_burst_length: u32,
    frames: VecDeque<Frame<T>>,
    first_frame_number: u64,
    /// What waits for the window, with retransmissions first.
    unsent: VecDeque<Fragment>,
    unsent_length: u32,
    bursts: VecDeque<Burst>,
    losses: VecDeque<Loss>,
    flight_length: u32,
    total_packet_count: u64,
    last_send_time: Timestamp,
    last_reduction_time: Timestamp,
    delivery: DeliveryState,
    /// When the sent packets would have left at the pacing rate.
    paced_time: Timestamp,
    /// Pacing, and not the window, holds back the unsent data.
    is_pacing_limited: bool,
}

impl<T> Flow<T> {
    /// `rtt` is that with empty queues. Longer bursts cost less time and are less exact.
    pub fn new(algorithm: Algorithm, rtt: Duration, max_burst_packet_count: u32) -> Self {
        Self {
            algorithm,
            controller: algorithm.create_controller(rtt),
            max_burst_length: max_burst_packet_count * algorithm.get_packet_length(),
            frames: VecDeque::new(),
            first_frame_number: 0,
            unsent: VecDeque::new(),
            unsent_length: 0,
            bursts: VecDeque::new(),
            losses: VecDeque::new(),
            flight_length: 0,
            total_packet_count: 0,
            last_send_time: Timestamp::default(),
            last_reduction_time: Timestamp::default(),
            delivery: DeliveryState::default(),
            paced_time: Timestamp::default(),
            is_pacing_limited: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Returns whether a driver would give the socket of a connection of `kind` another frame.
    pub fn is_writable(&self, kind: ConnectionKind) -> bool {
        let limit = if self.is_slow() { SLOW_UNSENT_LENGTH } else { get_send_buffer_length(kind) };
        (self.unsent_length as usize) < limit
    }

    /// Returns whether a driver would give the socket one frame at a time.
    pub fn is_slow(&self) -> bool {
        let sent_length = self.total_packet_count * u64::from(self.algorithm.get_packet_length());
        sent_length >= ESTIMATE_INTERVAL_LENGTH as u64 && self.controller.is_slow()
    }

    pub fn push_frame(&mut self, now: Timestamp, path: &mut impl Path, content: T, length: u32) {
        self.advance(now, path);
        if self.flight_length + self.unsent_length == 0 {
            self.controller.handle_restart(now, now - self.last_send_time);
        }
        if self.unsent_length == 0 {
            self.delivery.record_write(now, self.flight_length);
        }
        let frame_number = self.first_frame_number + self.frames.len() as u64;
        self.unsent.push_back(Fragment { frame_number, length });
        self.unsent_length += length;
        self.frames.push_back(Frame { content, pending_length: length, arrival_time: now });
        self.fill_window(now, path);
    }

    /// Returns when all of the first frame arrives, if that is known.
    pub fn get_arrival_time(&self) -> Option<Timestamp> {
        self.frames
            .front()
            .filter(|frame| frame.pending_length == 0)
            .map(|frame| frame.arrival_time)
    }

    /// Removes the first frame if its arrival time is known. Returns its number and that time.
    pub fn pop_frame(&mut self) -> Option<(u64, Timestamp, T)> {
        let frame = self.frames.pop_front_if(|frame| frame.pending_length == 0)?;
        self.first_frame_number += 1;
        Some((self.first_frame_number - 1, frame.arrival_time, frame.content))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let is_waiting = self.unsent_length > 0 || !self.losses.is_empty();
        self.get_next_event_time().filter(|_| is_waiting)
    }

    fn get_next_event_time(&self) -> Option<Timestamp> {
        let send_time = self.is_pacing_limited.then_some(self.paced_time);
        self.get_feedback_time().into_iter().chain(send_time).min()
    }

    /// Returns the time of the next acknowledgement or retransmission timeout.
    fn get_feedback_time(&self) -> Option<Timestamp> {
        // Each acknowledgement restarts the retransmission timer.
        let acknowledgement_time = self.bursts.front().map(|burst| burst.acknowledgement_time);
        acknowledgement_time.or(self.losses.front().map(|loss| loss.timeout))
    }

    /// Processes the acknowledgements and timeouts up to `now`, each at its own time.
    pub fn advance(&mut self, now: Timestamp, path: &mut impl Path) {
        let mut time = self.last_send_time;
        while let Some(event_time) = self.get_next_event_time().filter(|time| *time <= now) {
            time = time.max(event_time);
            if self.get_feedback_time() == Some(event_time) {
                match self.bursts.pop_front() {
                    Some(burst) => self.acknowledge(time, path, &burst),
                    None => self.retransmit(time, path, None),
                }
            }
            self.fill_window(time, path);
        }
    }

    /// Applies a queue beyond the path: frames after `frame_number` are acknowledged from `time` on.
    pub fn delay_acknowledgements(&mut self, frame_number: u64, time: Timestamp) {
        let bursts = self.bursts.iter_mut().take_while(|burst| burst.acknowledgement_time < time);
        for burst in bursts.filter(|burst| burst.fragment.frame_number > frame_number) {
            burst.acknowledgement_time = time;
        }
    }

    /// Reduces the window for a packet of `send_time` that was dropped beyond the path.
    pub fn report_loss(&mut self, now: Timestamp, send_time: Timestamp) {
        if send_time >= self.last_reduction_time {
            self.last_reduction_time = now;
            self.controller.handle_loss(now, false);
        }
    }

    fn acknowledge(&mut self, time: Timestamp, path: &mut impl Path, burst: &Burst) {
        let packet_length = f64::from(self.algorithm.get_packet_length());
        let &Burst { send_time, fragment: Fragment { length, .. }, .. } = burst;
        // The packets after the one that reveals a loss do not open the window.
        let recovering_count = self
            .losses
            .front()
            .map_or(0, |loss| burst.total_packet_count.saturating_sub(loss.revealing_packet_count));
        let packet_count = f64::from(length) / packet_length;
        self.controller.handle_acknowledgement(&Acknowledgement {
            time,
            send_time,
            packet_count: (packet_count - recovering_count as f64).max(packet_count.min(1.0)),
            outstanding_count: f64::from(self.flight_length + self.unsent_length) / packet_length,
            is_recovering: send_time < self.last_reduction_time,
            flight_count: f64::from(self.flight_length - length) / packet_length,
            sample: self.delivery.record_delivery(time, send_time, length, &burst.prior_delivery),
        });
        self.flight_length -= length;
        self.retransmit(time, path, Some(burst.total_packet_count));
    }

    /// Queues the losses that `acknowledged_count` packets reveal, or all of them at a timeout.
    fn retransmit(
        &mut self,
        now: Timestamp,
        path: &mut impl Path,
        acknowledged_count: Option<u64>,
    ) {
        let is_revealed = |loss: &mut Loss| {
            acknowledged_count.is_none_or(|count| loss.revealing_packet_count <= count)
        };
        let (mut index, mut is_new_episode) = (0, false);
        while let Some(Loss { fragment, send_time, .. }) = self.losses.pop_front_if(is_revealed) {
            is_new_episode |= send_time >= self.last_reduction_time || acknowledged_count.is_none();
            self.flight_length -= fragment.length;
            self.unsent_length += fragment.length;
            self.unsent.insert(index, fragment);
            index += 1;
        }
        if is_new_episode {
            self.last_reduction_time = now;
            // The other algorithms send a tail loss probe before a timeout.
            let is_timeout = acknowledged_count.is_none() && self.algorithm == Algorithm::Sctp;
            self.controller.handle_loss(now, is_timeout);
            // The first retransmission does not wait for the window.
            self.send_burst(now, path, self.algorithm.get_packet_length());
        }
    }

    fn fill_window(&mut self, now: Timestamp, path: &mut impl Path) {
        let packet_length = self.algorithm.get_packet_length();
        let bytes_per_s =
            self.controller.get_pacing_rate().map(|rate| rate * f64::from(packet_length));
        self.is_pacing_limited = false;
        while self.unsent_length > 0 {
            let flight_count = (self.flight_length + packet_length / 2) / packet_length;
            let free_count = (self.controller.get_window() as u32).saturating_sub(flight_count);
            let free_length = free_count.saturating_mul(packet_length);
            self.is_pacing_limited = free_count > 0 && self.paced_time > now + PACING_QUANTUM;
            match bytes_per_s {
                _ if free_count == 0 || self.is_pacing_limited => return,
                None => _ = self.send_burst(now, path, free_length),
                Some(bytes_per_s) => {
                    let quantum = (bytes_per_s * PACING_QUANTUM.as_secs_f64()) as u32;
                    let max_length = (quantum / packet_length).max(2) * packet_length;
                    let length = self.send_burst(now, path, free_length.min(max_length));
                    let duration_us = f64::from(length) / bytes_per_s * 1e6;
                    self.paced_time = Timestamp(self.paced_time.max(now).0 + duration_us as u64);
                }
            }
        }
    }

    /// Sends up to `max_length` bytes of the first unsent fragment, and returns their number.
    fn send_burst(&mut self, now: Timestamp, path: &mut impl Path, max_length: u32) -> u32 {
        let packet_length = self.algorithm.get_packet_length();
        let Fragment { frame_number, length } = self.unsent[0];
        let length = length.min(max_length).min(self.max_burst_length);
        self.unsent[0].length -= length;
        self.unsent.pop_front_if(|fragment| fragment.length == 0);
        self.unsent_length -= length;
        self.flight_length += length;
        self.last_send_time = now;

        let packet_count = length.div_ceil(packet_length);
        let Transmission { arrival_time, acknowledgement_time, lost_count, following_count } =
            path.transmit(now, length, packet_count);
        let lost_length = length.min(lost_count * packet_length);
        self.total_packet_count += u64::from(packet_count - lost_count);
        if lost_count > 0 {
            let is_only_packet = self.flight_length + self.unsent_length <= packet_length;
            self.losses.push_back(Loss {
                fragment: Fragment { frame_number, length: lost_length },
                revealing_packet_count: self.total_packet_count - u64::from(following_count)
                    + self.algorithm.get_reordering_threshold(),
                send_time: now,
                timeout: now
                    + self.algorithm.get_loss_timeout(acknowledgement_time - now, is_only_packet),
            });
        }
        if lost_length < length {
            let fragment = Fragment { frame_number, length: length - lost_length };
            let frame = &mut self.frames[(frame_number - self.first_frame_number) as usize];
            frame.pending_length -= fragment.length;
            frame.arrival_time = frame.arrival_time.max(arrival_time);
            let total_packet_count = self.total_packet_count;
            self.add_burst(Burst {
                fragment,
                total_packet_count,
                send_time: now,
                acknowledgement_time,
                prior_delivery: self.delivery,
            });
        }
        length
    }

    fn add_burst(&mut self, mut burst: Burst) {
        if let Some(last) = self.bursts.back_mut() {
            burst.acknowledgement_time = burst.acknowledgement_time.max(last.acknowledgement_time);
            let length = last.fragment.length + burst.fragment.length;
            let is_coarse = self.total_packet_count >= MIN_COARSE_PACKET_COUNT
                && self.last_reduction_time != Timestamp::default();
            let half_rtt = (burst.acknowledgement_time - burst.send_time) / 2;
            let max_gap = if is_coarse { half_rtt } else { MERGE_INTERVAL };
            let gap = (burst.acknowledgement_time - last.acknowledgement_time)
                * (last.send_time != burst.send_time).into();
            if gap <= max_gap && length <= self.max_burst_length {
                last.acknowledgement_time += gap * burst.fragment.length / length;
                last.fragment = Fragment { length, ..burst.fragment };
                last.total_packet_count = burst.total_packet_count;
                return;
            }
        }
        self.bursts.push_back(burst);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, rngs::StdRng};

    use super::*;
    use crate::random::create_rng;

    const RTT: Duration = Duration::from_millis(40);

    /// A path of unlimited rate with a loss ratio.
    struct LossyPath(f64, StdRng);

    impl Path for LossyPath {
        fn transmit(&mut self, now: Timestamp, _: u32, packet_count: u32) -> Transmission {
            let lost = Vec::from_iter((0..packet_count).filter(|_| self.1.random_bool(self.0)));
            Transmission {
                arrival_time: now + RTT / 2,
                acknowledgement_time: now + RTT,
                lost_count: lost.len() as u32,
                following_count: lost.last().map_or(0, |index| packet_count - index - 1),
            }
        }
    }

    fn measure_duration_s(
        algorithm: Algorithm,
        burst_count: u32,
        length: u32,
        loss_ratio: f64,
    ) -> f64 {
        let path = &mut LossyPath(loss_ratio, create_rng(1, "loss", &[]));
        let mut flow = Flow::new(algorithm, RTT, burst_count);
        flow.push_frame(Timestamp(0), path, (), length);
        while let Some(deadline) = flow.get_deadline() {
            flow.advance(deadline, path);
        }
        (flow.get_arrival_time().unwrap() - Timestamp(0)).as_secs_f64()
    }

    #[test]
    fn slow_start_doubles_for_tcp_and_grows_by_half_for_sctp() {
        for burst_count in [1, 16] {
            // A megabyte is 67 initial windows of TCP, and 81 of SCTP.
            assert_eq!(measure_duration_s(Algorithm::Cubic, burst_count, 1_000_000, 0.0), 0.26);
            assert_eq!(measure_duration_s(Algorithm::Sctp, burst_count, 1_000_000, 0.0), 0.38);
        }
    }

    #[test]
    fn loss_limits_throughput_as_the_square_root_formula_predicts() {
        let expected = 1238.0 / 0.04 * (1.5_f64 / 0.005).sqrt();
        for burst_count in [1, 16] {
            let actual = 1e8 / measure_duration_s(Algorithm::Sctp, burst_count, 100_000_000, 0.005);
            assert!((actual / expected - 1.0).abs() < 0.15, "expected {expected}, actual {actual}");
        }
    }
}
