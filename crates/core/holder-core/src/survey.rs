//! The survey: after a fault, an archive reads one block of further packs in a random order.
//!
//! Routers keep fewer replicas beside an archive, so they must not wait for the scrub to learn that
//! most of its store is damaged. A single fault costs `MIN_PASS_COUNT` reads. While many samples
//! fail, the archive reports that its store is failing, and continues until it has read every pack.

use std::time::Duration;

use blindcast_format::{BlockRange, PackSerial};
use blindcast_protocol::{Timestamp, storage::TabMessage};

use crate::{Tab, TabEvent, event::ReadPurpose};

/// Least time between the starts of two reads. It checks 4 million packs within a day.
const READ_INTERVAL: Duration = Duration::from_millis(20);

/// Consecutive passes that end a survey. A store with 10% of damage yields them once in 850 tries.
const MIN_PASS_COUNT: u32 = 64;

/// The same once the store is failing, which is high enough not to occur at `FAILING_SHARE_DIVISOR`.
const RECOVERY_PASS_COUNT: u32 = 256;

/// The store is failing after this many failures, if they are one in `FAILING_SHARE_DIVISOR` samples.
const MIN_FAILURE_COUNT: u32 = 4;
const FAILING_SHARE_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct Survey {
    /// The packs that have not been sampled, or `None` before the first read.
    unread: Option<Vec<PackSerial>>,
    next_read: Timestamp,
    is_reading: bool,
    sample_count: u32,
    failure_count: u32,
    consecutive_pass_count: u32,
    is_failing: bool,
}

impl Survey {
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.is_reading).then_some(self.next_read)
    }
}

impl Tab {
    /// Returns whether so many samples fail that the packs which have not been read cannot be relied on.
    pub fn is_store_failing(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.is_failing)
    }

    pub(crate) fn report_archive_health(&mut self) {
        self.send_to_gateway(TabMessage::ArchiveHealth {
            is_store_failing: self.is_store_failing(),
        });
    }

    /// Does nothing on a volunteer's tab, whose scrub is short and whose replicas replace no others.
    pub(crate) fn start_survey(&mut self, now: Timestamp) {
        if self.archive.is_some() {
            self.survey.get_or_insert_with(|| Survey { next_read: now, ..Survey::default() });
        }
    }

    /// Starts the next read if it is due, or ends the survey.
    pub(crate) fn continue_survey(&mut self, now: Timestamp) {
        let is_due = |survey: &&mut Survey| survey.poll_timeout().is_some_and(|time| time <= now);
        let Some(survey) = self.survey.as_mut().filter(is_due) else { return };
        let unread = survey.unread.get_or_insert_with(|| self.inventory.list_intact());
        let required_count = if survey.is_failing { RECOVERY_PASS_COUNT } else { MIN_PASS_COUNT };
        while survey.consecutive_pass_count < required_count && !unread.is_empty() {
            let hash =
                blake3::hash([now.0, unread.len() as u64].map(u64::to_le_bytes).as_flattened());
            let bits =
                u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
            let serial = unread.swap_remove((bits % unread.len() as u64) as usize);
            if let Some(pack) =
                self.inventory.get(serial).filter(|pack| self.inventory.is_intact(pack))
            {
                let start = (bits >> 32) as u32 % pack.get_all_blocks().end.max(1);
                let blocks = BlockRange { start, end: start + 1 };
                (survey.is_reading, survey.next_read) = (true, now + READ_INTERVAL);
                return self.events.push_back(TabEvent::read_slice(
                    ReadPurpose::Survey,
                    pack,
                    blocks,
                ));
            }
        }
        if self.survey.take().is_some_and(|survey| survey.is_failing) {
            self.report_archive_health();
        }
    }

    /// A read that the store refused as a whole has neither passed nor failed.
    pub(crate) fn complete_survey_read(
        &mut self,
        now: Timestamp,
        has_passed: bool,
        has_failed: bool,
    ) {
        let Some(survey) = &mut self.survey else { return };
        (survey.is_reading, survey.next_read) = (false, survey.next_read.max(now));
        survey.sample_count += u32::from(has_passed || has_failed);
        survey.failure_count += u32::from(has_failed);
        survey.consecutive_pass_count =
            if has_failed { 0 } else { survey.consecutive_pass_count + u32::from(has_passed) };
        if survey.failure_count >= MIN_FAILURE_COUNT
            && survey.failure_count >= survey.sample_count / FAILING_SHARE_DIVISOR
            && !std::mem::replace(&mut survey.is_failing, true)
        {
            self.report_archive_health();
        }
    }
}
