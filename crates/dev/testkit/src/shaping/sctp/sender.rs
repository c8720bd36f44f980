//! Fragmentation, retransmission and flow control.

use std::collections::{BTreeSet, VecDeque};

use blindcast_protocol::Timestamp;
use blindcast_transport::SctpError;
use bytes::{Buf, BufMut, Bytes};

use super::{
    congestion::{CongestionWindow, RttEstimator},
    packet::{
        BINARY_PROTOCOL, DATA_HEADER_LENGTH, Init, MAX_PACKET_LENGTH, chunk_type, data_flag,
        write_element,
    },
};

/// SACKs that must report a chunk as missing before it is retransmitted.
const LOSS_REPORT_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ChunkState {
    InFlight { report_count: u8 },
    Lost,
    Acked,
}

#[derive(Debug)]
struct Chunk {
    payload: Bytes,
    flags: u8,
    sequence: u16,
    state: ChunkState,
    /// `None` after a retransmission, which makes an RTT sample ambiguous.
    send_time: Option<Timestamp>,
}

fn get_chunk_length(payload_length: usize) -> usize {
    (DATA_HEADER_LENGTH + payload_length).next_multiple_of(4)
}

/// TSNs are 64 bits wide here and are truncated on the wire.
#[derive(Debug)]
pub(super) struct Sender {
    unsent: VecDeque<Bytes>,
    unsent_length: usize,
    is_message_started: bool,
    next_sequence: u16,
    /// The chunks after the cumulative acknowledgement, from `first_tsn`.
    outstanding: VecDeque<Chunk>,
    first_tsn: u64,
    lost_tsns: BTreeSet<u64>,
    flight_length: usize,
    peer_window: usize,
    window: CongestionWindow,
    /// Fast recovery ends when all TSNs before this one are acknowledged.
    recovery_end_tsn: Option<u64>,
    /// One packet of lost chunks may be sent regardless of the window.
    is_fast_retransmit_due: bool,
    rtt: RttEstimator,
    backoff_count: u32,
    deadline: Option<Timestamp>,
}

impl Sender {
    pub(super) fn new(local: &Init, remote: &Init) -> Self {
        Self {
            unsent: VecDeque::new(),
            unsent_length: 0,
            is_message_started: false,
            next_sequence: 0,
            outstanding: VecDeque::new(),
            first_tsn: local.first_tsn.into(),
            lost_tsns: BTreeSet::new(),
            flight_length: 0,
            peer_window: remote.receive_window as usize,
            window: CongestionWindow::new(remote.receive_window as usize),
            recovery_end_tsn: None,
            is_fast_retransmit_due: false,
            rtt: RttEstimator::default(),
            backoff_count: 0,
            deadline: None,
        }
    }

    pub(super) fn get_unsent_length(&self) -> usize {
        self.unsent_length
    }

    pub(super) fn has_data_to_send(&self) -> bool {
        !self.unsent.is_empty() || !self.lost_tsns.is_empty()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.unsent.is_empty() && self.outstanding.is_empty()
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    pub(super) fn push_message(&mut self, message: Bytes) {
        self.unsent_length += message.len();
        self.unsent.push_back(message);
    }

    pub(super) fn handle_sack(
        &mut self,
        now: Timestamp,
        mut value: &[u8],
    ) -> Result<(), SctpError> {
        let acked_count = value.try_get_u32()?.wrapping_add(1).wrapping_sub(self.first_tsn as u32);
        let (acked_count, peer_window) = (acked_count as usize, value.try_get_u32()?);
        let (gap_block_count, _duplicate_count) = (value.try_get_u16()?, value.try_get_u16()?);
        if acked_count > self.outstanding.len() {
            // A reordered SACK, whose cumulative TSN is behind.
            return Ok(());
        }
        self.peer_window = peer_window as usize;
        if gap_block_count == 0
            && let Some(last) = self.outstanding.range(..acked_count).next_back()
            && let (Some(send_time), true) = (last.send_time, last.state != ChunkState::Acked)
        {
            self.rtt.add_sample(now - send_time);
        }
        let flight_length = self.flight_length;
        let mut acked_length: usize = (0..acked_count).map(|index| self.mark_acked(index)).sum();
        self.outstanding.drain(..acked_count);
        self.first_tsn += acked_count as u64;
        self.recovery_end_tsn.take_if(|end_tsn| *end_tsn <= self.first_tsn);
        let is_recovering = self.recovery_end_tsn.is_some();

        // Chunks count as missing below the highest newly acknowledged one (section 7.2.4).
        let (mut block_end, mut missing_end) = (0, 0);
        for _ in 0..gap_block_count {
            let start = usize::from(value.try_get_u16()?).saturating_sub(1).max(block_end);
            block_end =
                usize::from(value.try_get_u16()?).min(self.outstanding.len()).max(block_end);
            for index in start..block_end {
                let length = self.mark_acked(index);
                acked_length += length;
                if length > 0 || (is_recovering && acked_count > 0) {
                    missing_end = index;
                }
            }
        }
        let has_loss = self.report_missing(missing_end);
        if acked_count > 0 {
            self.window.grow(flight_length, acked_length, is_recovering);
            (self.deadline, self.backoff_count) = (None, 0);
        }
        if has_loss && !is_recovering {
            self.window.halve();
            self.recovery_end_tsn = Some(self.first_tsn + self.outstanding.len() as u64);
            self.is_fast_retransmit_due = true;
            if self.lost_tsns.contains(&self.first_tsn) {
                self.deadline = None;
            }
        }
        self.start_timer(now);
        Ok(())
    }

    /// Returns the chunk's length if it was not acknowledged before, and 0 otherwise.
    fn mark_acked(&mut self, index: usize) -> usize {
        let chunk = &mut self.outstanding[index];
        let length = get_chunk_length(chunk.payload.len());
        match std::mem::replace(&mut chunk.state, ChunkState::Acked) {
            ChunkState::InFlight { .. } => self.flight_length -= length,
            ChunkState::Lost => drop(self.lost_tsns.remove(&(self.first_tsn + index as u64))),
            ChunkState::Acked => return 0,
        }
        length
    }

    /// Counts a report for each chunk in flight before `end`. Returns whether one is now lost.
    fn report_missing(&mut self, end: usize) -> bool {
        let lost_count = self.lost_tsns.len();
        for index in 0..end {
            if let ChunkState::InFlight { report_count } = &mut self.outstanding[index].state {
                *report_count += 1;
                if *report_count == LOSS_REPORT_COUNT {
                    self.mark_lost(index);
                }
            }
        }
        self.lost_tsns.len() > lost_count
    }

    fn mark_lost(&mut self, index: usize) {
        let chunk = &mut self.outstanding[index];
        if let ChunkState::InFlight { .. } = chunk.state {
            chunk.state = ChunkState::Lost;
            self.flight_length -= get_chunk_length(chunk.payload.len());
            self.lost_tsns.insert(self.first_tsn + index as u64);
        }
    }

    fn start_timer(&mut self, now: Timestamp) {
        if self.deadline.is_none() && !self.outstanding.is_empty() {
            self.deadline = Some(now + self.rtt.get_timeout(self.backoff_count));
        }
    }

    /// Returns whether the retransmission timer has expired.
    pub(super) fn handle_timeout(&mut self, now: Timestamp) -> bool {
        if self.deadline.take_if(|deadline| *deadline <= now).is_none() {
            return false;
        }
        self.window.collapse();
        (0..self.outstanding.len()).for_each(|index| self.mark_lost(index));
        self.backoff_count += 1;
        self.start_timer(now);
        true
    }

    /// Fills `packet` with lost chunks, then with new ones, as far as the windows allow.
    pub(super) fn write_chunks(&mut self, now: Timestamp, packet: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_fast_retransmit_due) {
            return self.write_lost_chunks(packet, MAX_PACKET_LENGTH);
        }
        let peer_window = if self.flight_length == 0 { usize::MAX } else { self.peer_window };
        let allowance =
            self.window.get_length().min(peer_window).saturating_sub(self.flight_length);
        let max_length = MAX_PACKET_LENGTH.min(packet.len() + allowance / 4 * 4);
        self.write_lost_chunks(packet, max_length);
        // Like Chromium, this fills the rest of the window even with a very short chunk.
        while let Some(message) = self.unsent.front()
            && let free_length @ 1.. = max_length.saturating_sub(packet.len() + DATA_HEADER_LENGTH)
        {
            let chunk = self.split_chunk(now, free_length.min(message.len()));
            self.outstanding.push_back(chunk);
            self.write_chunk(self.outstanding.len() - 1, packet);
        }
        self.start_timer(now);
    }

    /// Writes, in order, each lost chunk that keeps `packet` within `max_length`.
    fn write_lost_chunks(&mut self, packet: &mut Vec<u8>, max_length: usize) {
        let mut next_tsn = self.first_tsn;
        while packet.len() + DATA_HEADER_LENGTH < max_length
            && let Some(&tsn) = self.lost_tsns.range(next_tsn..).next()
        {
            next_tsn = tsn + 1;
            let index = (tsn - self.first_tsn) as usize;
            let chunk = &mut self.outstanding[index];
            if packet.len() + get_chunk_length(chunk.payload.len()) <= max_length {
                chunk.send_time = None;
                self.lost_tsns.remove(&tsn);
                self.write_chunk(index, packet);
            }
        }
    }

    pub(super) fn is_fast_retransmit_due(&self) -> bool {
        self.is_fast_retransmit_due
    }

    fn split_chunk(&mut self, now: Timestamp, payload_length: usize) -> Chunk {
        let payload = self.unsent[0].split_to(payload_length);
        self.unsent_length -= payload_length;
        let mut flags = if self.is_message_started { 0 } else { data_flag::BEGINNING };
        let sequence = self.next_sequence;
        self.is_message_started = self.unsent.pop_front_if(|rest| rest.is_empty()).is_none();
        if !self.is_message_started {
            flags |= data_flag::END;
            self.next_sequence = sequence.wrapping_add(1);
        }
        Chunk { payload, flags, sequence, state: ChunkState::Lost, send_time: Some(now) }
    }

    fn write_chunk(&mut self, index: usize, packet: &mut Vec<u8>) {
        let chunk = &mut self.outstanding[index];
        chunk.state = ChunkState::InFlight { report_count: 0 };
        self.flight_length += get_chunk_length(chunk.payload.len());
        let immediate = if self.window.needs_immediate_ack() { data_flag::IMMEDIATE } else { 0 };
        write_element(packet, [chunk_type::DATA, chunk.flags | immediate], |packet| {
            packet.put_u32((self.first_tsn + index as u64) as u32);
            packet.put_u16(0);
            packet.put_u16(chunk.sequence);
            packet.put_u32(BINARY_PROTOCOL);
            packet.put_slice(&chunk.payload);
        });
    }
}
