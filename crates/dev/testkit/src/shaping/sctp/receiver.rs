//! Reordering, message reassembly and selective acknowledgements.

use std::{collections::VecDeque, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_transport::MAX_FRAME_LENGTH;
use blindcast_transport::SctpError;
use bytes::{Buf, BufMut};

use super::packet::{BINARY_PROTOCOL, chunk_type, data_flag, write_element};

/// Bytes of chunks that may wait for an earlier one.
pub(super) const RECEIVE_WINDOW: usize = 5 * 1024 * 1024;

/// Bounds the reordering buffer's slots. A full window of full chunks needs about half of them.
const MAX_TSN_DISTANCE: usize = 8192;

/// Chromium's limit per SACK, and its delay of an acknowledgement.
const MAX_GAP_BLOCK_COUNT: usize = 20;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, PartialEq, Eq)]
enum AckState {
    /// Nothing has been received; the first packet is acknowledged at once.
    Initial,
    Idle,
    Delayed(Timestamp),
    Due,
}

#[derive(Debug)]
pub(super) struct Receiver {
    next_tsn: u32,
    /// Slot `index` holds the flags and the payload of TSN `next_tsn + index`.
    reordered: VecDeque<Option<(u8, Box<[u8]>)>>,
    reordered_length: usize,
    message: Vec<u8>,
    ack_state: AckState,
}

impl Receiver {
    pub(super) fn new(first_tsn: u32) -> Self {
        Self {
            next_tsn: first_tsn,
            reordered: VecDeque::new(),
            reordered_length: 0,
            message: Vec::new(),
            ack_state: AckState::Initial,
        }
    }

    pub(super) fn handle_data(
        &mut self,
        flags: u8,
        mut value: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), SctpError> {
        let index = value.try_get_u32()?.wrapping_sub(self.next_tsn) as usize;
        let (stream, _sequence) = (value.try_get_u16()?, value.try_get_u16()?);
        let protocol = value.try_get_u32()?;
        if stream != 0 || protocol != BINARY_PROTOCOL {
            return Err(SctpError::InvalidMessage);
        }
        if index == 0 {
            self.reordered.pop_front();
            self.append_chunk(flags, value, deliver)?;
            while let Some(Some((flags, payload))) =
                self.reordered.pop_front_if(|slot| slot.is_some())
            {
                self.reordered_length -= payload.len();
                self.append_chunk(flags, &payload, deliver)?;
            }
        } else if index < MAX_TSN_DISTANCE && self.reordered_length < RECEIVE_WINDOW {
            self.reordered.resize(self.reordered.len().max(index + 1), None);
            self.reordered[index].get_or_insert_with(|| {
                self.reordered_length += value.len();
                (flags, value.into())
            });
        }
        if index != 0 || !self.reordered.is_empty() || flags & data_flag::IMMEDIATE != 0 {
            self.ack_state = AckState::Due;
        }
        Ok(())
    }

    /// With one stream and no interleaving, TSN order is message order.
    fn append_chunk(
        &mut self,
        flags: u8,
        payload: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), SctpError> {
        self.next_tsn = self.next_tsn.wrapping_add(1);
        if self.message.len() + payload.len() > MAX_FRAME_LENGTH {
            return Err(SctpError::InvalidMessage);
        }
        self.message.extend_from_slice(payload);
        if flags & data_flag::END != 0 {
            deliver(&self.message);
            self.message.clear();
        }
        Ok(())
    }

    /// Called after each packet with data. Every second one is acknowledged without delay.
    pub(super) fn finish_packet(&mut self, now: Timestamp) {
        self.ack_state = match self.ack_state {
            AckState::Idle => AckState::Delayed(now + ACKNOWLEDGEMENT_DELAY),
            _ => AckState::Due,
        };
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        if let AckState::Delayed(deadline) = self.ack_state { Some(deadline) } else { None }
    }

    pub(super) fn is_ack_due(&self, now: Timestamp) -> bool {
        self.ack_state == AckState::Due || self.get_deadline().is_some_and(|time| time <= now)
    }

    /// Writes a SACK chunk if any received data is unacknowledged.
    pub(super) fn write_ack(&mut self, packet: &mut Vec<u8>) {
        if matches!(self.ack_state, AckState::Initial | AckState::Idle) {
            return;
        }
        self.ack_state = AckState::Idle;
        let gap_blocks = self.list_gap_blocks();
        write_element(packet, [chunk_type::SACK, 0], |packet| {
            packet.put_u32(self.next_tsn.wrapping_sub(1));
            packet.put_u32(RECEIVE_WINDOW.saturating_sub(self.reordered_length) as u32);
            packet.put_u16(gap_blocks.len() as u16);
            packet.put_u16(0);
            gap_blocks.as_flattened().iter().for_each(|offset| packet.put_u16(*offset));
        });
    }

    /// Returns the first and last offsets, from the cumulative TSN, of each received run.
    fn list_gap_blocks(&self) -> Vec<[u16; 2]> {
        let mut blocks: Vec<[u16; 2]> = Vec::new();
        for (_, offset) in self.reordered.iter().zip(1..).filter(|(slot, _)| slot.is_some()) {
            let is_full = blocks.len() == MAX_GAP_BLOCK_COUNT;
            match blocks.last_mut() {
                Some([_, last]) if *last + 1 == offset => *last = offset,
                _ if is_full => break,
                _ => blocks.push([offset, offset]),
            }
        }
        blocks
    }
}
