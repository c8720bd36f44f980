//! Packs that the store fails to read. They stop counting, and the unavailable ones are retried.

use std::time::Duration;

use blindcast_format::{BlockRange, PackSerial};
use blindcast_protocol::{
    Timestamp,
    storage::{ReadError, TabMessage},
};

use crate::{Tab, TabEvent, event::ReadPurpose, inventory::Fault, receipts::BLOCK_COUNT_PER_READ};

/// Pause after a failed retry, which limits a failing store to one request per second.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Limit of the pause between passes over the unavailable packs, which doubles while none recovers.
const MAX_PASS_DELAY: Duration = Duration::from_secs(16);

/// Reads the unavailable packs in turn, one at a time.
#[derive(Default)]
pub(crate) struct Retries {
    previous: Option<PackSerial>,
    next_read: Option<Timestamp>,
    is_reading: bool,
    pass_delay: Duration,
}

impl Retries {
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_read.filter(|_| !self.is_reading)
    }
}

impl Tab {
    /// Reports a fault that the store found other than in answer to [`TabEvent::ReadSlice`].
    /// Its position is unknown, so a retry reads the whole pack.
    pub fn report_fault(&mut self, now: Timestamp, serial: PackSerial, error: ReadError) {
        let Some(pack) = self.inventory.get(serial) else { return };
        self.record_fault(now, serial, Fault { error, blocks: pack.get_all_blocks() });
    }

    /// Reports a record that is absent or has a wrong length. A retry reads only its last block.
    pub fn report_missing_record(&mut self, now: Timestamp, serial: PackSerial) {
        let Some(pack) = self.inventory.get(serial) else { return };
        let end = pack.get_all_blocks().end;
        let blocks = BlockRange { start: end.saturating_sub(1), end };
        self.record_fault(now, serial, Fault { error: ReadError::Unavailable, blocks });
    }

    /// Returns the number of stored packs that are corrupt or unavailable.
    pub fn get_unreadable_pack_count(&self) -> usize {
        self.inventory.get_fault_count()
    }

    /// Returns how often a pack has become unavailable or corrupt since this tab was constructed.
    pub fn get_recorded_fault_count(&self) -> u64 {
        self.inventory.recorded_fault_count
    }

    /// Returns the serials of the stored packs that have no known fault.
    pub fn list_intact_serials(&self) -> Vec<PackSerial> {
        self.inventory.list_intact()
    }

    /// Returns the total length of the stored packs that are corrupt or unavailable.
    pub fn count_unreadable_bytes(&self) -> u64 {
        self.inventory.count_unreadable_bytes()
    }

    pub(crate) fn record_fault(&mut self, now: Timestamp, serial: PackSerial, fault: Fault) {
        if self.inventory.record_fault(serial, fault) {
            self.send_to_gateway(TabMessage::Unreadable { serial, error: fault.error });
            self.retries.next_read.get_or_insert(now + RETRY_DELAY);
            self.start_survey(now);
        }
    }

    /// Makes a corrupt pack that has been rewritten merely unavailable, so that a retry can end its fault.
    pub(crate) fn replace_corruption(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        blocks: BlockRange,
    ) {
        let fault = self.inventory.get_fault(serial);
        if let Some(pack) = self.inventory.get(serial)
            && fault.is_some_and(|fault| fault.error == ReadError::Corrupt)
        {
            self.inventory.insert(pack);
            self.record_fault(now, serial, Fault { error: ReadError::Unavailable, blocks });
        }
    }

    pub(crate) fn start_due_retry(&mut self, now: Timestamp) {
        if self.retries.poll_timeout().is_none_or(|deadline| deadline > now) {
            return;
        }
        match self.inventory.find_unavailable(self.retries.previous.take()) {
            Some((pack, blocks)) => {
                let blocks = blocks.split(BLOCK_COUNT_PER_READ).next().unwrap_or(blocks);
                self.retries.is_reading = true;
                self.events.push_back(TabEvent::read_slice(ReadPurpose::Retry, pack, blocks));
            }
            None if self.inventory.find_unavailable(None).is_some() => self.start_due_retry(now),
            None => self.retries = Retries::default(),
        }
    }

    pub(crate) fn complete_retry(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        blocks: BlockRange,
        is_ok: bool,
    ) {
        let retries = &mut self.retries;
        let delay = if is_ok {
            retries.pass_delay = Duration::ZERO;
            Duration::ZERO
        } else if self.inventory.find_unavailable(Some(serial)).is_some() {
            RETRY_DELAY
        } else {
            retries.pass_delay = (2 * retries.pass_delay).clamp(RETRY_DELAY, MAX_PASS_DELAY);
            retries.pass_delay
        };
        (retries.previous, retries.next_read, retries.is_reading) =
            (Some(serial), Some(now + delay), false);
        if is_ok && self.inventory.mark_available(serial, blocks) {
            self.deletion_nonces.invalidate_nonces(now, serial);
            self.send_to_gateway(TabMessage::Available { serial });
        } else if is_ok {
            // The next read continues with this pack.
            self.retries.previous = serial.0.checked_sub(1).map(PackSerial);
        }
        self.start_due_retry(now);
    }
}
