//! The survey: at its start and after a fault, an archive checks further packs in a random order.
//!
//! Routers keep fewer replicas beside an archive, so they must not wait for the scrub to learn that
//! much of its store is damaged. While many packs fail, the archive reports that its store is failing.
//! One block says little about the rest of its pack, so a sample is a whole pack after any fault.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BlockRange, PackSerial};
use blindcast_protocol::{Timestamp, storage::TabMessage};

use crate::{Tab, TabEvent, event::ReadPurpose, receipts::BLOCK_COUNT_PER_READ};

/// Least time between the starts of two reads. It finds 4 million unreadable packs within a day.
const READ_INTERVAL: Duration = Duration::from_millis(20);

/// Reads in progress, which keep that rate at a bucket's latency.
const MAX_READ_COUNT: usize = 8;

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
    /// The packs whose reading has begun, each with its next block.
    continuations: VecDeque<(PackSerial, u32)>,
    /// A sample is a whole pack instead of one block.
    reads_whole_packs: bool,
    next_read: Timestamp,
    read_count: usize,
    sample_count: u32,
    failure_count: u32,
    consecutive_pass_count: u32,
    is_failing: bool,
}

impl Survey {
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let has_work = self.needs_sample() || !self.continuations.is_empty();
        (self.read_count == 0 || (has_work && self.read_count < MAX_READ_COUNT))
            .then_some(self.next_read)
    }

    fn needs_sample(&self) -> bool {
        let required_count = if self.is_failing { RECOVERY_PASS_COUNT } else { MIN_PASS_COUNT };
        self.consecutive_pass_count < required_count
            && self.unread.as_ref().is_none_or(|unread| !unread.is_empty())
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
    /// A restart forgets a survey, so an archive also begins with one, for which `has_fault` is false.
    pub(crate) fn start_survey(&mut self, now: Timestamp, has_fault: bool) {
        if self.archive.is_none() {
            return;
        }
        let survey =
            self.survey.get_or_insert_with(|| Survey { next_read: now, ..Survey::default() });
        if has_fault && !survey.reads_whole_packs {
            let Survey { next_read, read_count, .. } = *survey;
            *survey =
                Survey { reads_whole_packs: true, next_read, read_count, ..Survey::default() };
        }
    }

    /// Starts the next read if it is due, or ends the survey.
    pub(crate) fn continue_survey(&mut self, now: Timestamp) {
        let is_due = |survey: &&mut Survey| survey.poll_timeout().is_some_and(|time| time <= now);
        let Some(survey) = self.survey.as_mut().filter(is_due) else { return };
        survey.unread.get_or_insert_with(|| self.inventory.list_intact());
        loop {
            let continuation = survey.continuations.pop_front();
            let needs_sample = survey.needs_sample();
            let unread = survey.unread.get_or_insert_default();
            let bits = hash_words([now.0, unread.len() as u64]);
            let (serial, start) = match continuation {
                Some(continuation) => continuation,
                None if needs_sample => {
                    (unread.swap_remove((bits % unread.len() as u64) as usize), 0)
                }
                None => break,
            };
            let pack = self.inventory.get(serial).filter(|pack| self.inventory.is_intact(pack));
            let Some(pack) = pack else { continue };
            let end = pack.get_all_blocks().end;
            let blocks = if survey.reads_whole_packs {
                BlockRange { start, end: end.min(start + BLOCK_COUNT_PER_READ) }
            } else {
                let start = (bits >> 32) as u32 % end.max(1);
                BlockRange { start, end: start + 1 }
            };
            (survey.read_count, survey.next_read) = (survey.read_count + 1, now + READ_INTERVAL);
            return self.events.push_back(TabEvent::read_slice(ReadPurpose::Survey, pack, blocks));
        }
        if self.survey.take_if(|survey| survey.read_count == 0).is_some_and(|end| end.is_failing) {
            self.report_archive_health();
        }
    }

    /// `has_passed` is `None` if the store refused the read, which is then repeated.
    pub(crate) fn complete_survey_read(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        blocks: BlockRange,
        has_passed: Option<bool>,
    ) {
        let Some(survey) = &mut self.survey else { return };
        (survey.read_count, survey.next_read) = (survey.read_count - 1, survey.next_read.max(now));
        let end = self.inventory.get(serial).map_or(0, |pack| pack.get_all_blocks().end);
        match has_passed {
            None => return survey.continuations.push_back((serial, blocks.start)),
            Some(true) if survey.reads_whole_packs && blocks.end < end => {
                return survey.continuations.push_back((serial, blocks.end));
            }
            Some(true) => survey.consecutive_pass_count += 1,
            Some(false) => {
                (survey.failure_count, survey.consecutive_pass_count) =
                    (survey.failure_count + 1, 0);
            }
        }
        survey.sample_count += 1;
        if survey.failure_count >= MIN_FAILURE_COUNT
            && survey.failure_count >= survey.sample_count / FAILING_SHARE_DIVISOR
            && !std::mem::replace(&mut survey.is_failing, true)
        {
            self.report_archive_health();
        }
    }
}

pub(crate) fn hash_words(words: [u64; 2]) -> u64 {
    let hash = blake3::hash(words.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackRef, SigningKey};
    use blindcast_protocol::{Node, storage::ReadError};

    use super::*;
    use crate::{ArchiveConfig, StoreToken, TabConfig};

    const PACK_COUNT: u64 = 500;

    /// Runs a new archive for `duration`. Its store answers each read with `answer` after 160 ms.
    fn run_archive(duration: Duration, answer: impl Fn(&mut Tab, Timestamp, StoreToken)) -> Tab {
        let create_pack =
            |serial| PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 << 20 };
        let config = TabConfig {
            inventory: (0..PACK_COUNT).map(create_pack).collect(),
            archive: Some(ArchiveConfig::default()),
            ..TabConfig::new(Vec::new(), SigningKey::from_seed(&[1; 32]), 1, 1 << 40)
        };
        let mut now = Timestamp::default();
        let (mut tab, mut reads, end) = (Tab::new(config, now), VecDeque::new(), now + duration);
        while now < end {
            tab.handle_timeout(now);
            while let Some(TabEvent::ReadSlice { token, .. }) = tab.poll_event() {
                reads.push_back((now + Duration::from_millis(160), token));
            }
            now += Duration::from_millis(10);
            while let Some((_, token)) = reads.pop_front_if(|(time, _)| *time <= now) {
                answer(&mut tab, now, token);
            }
        }
        tab
    }

    fn fail_read(tab: &mut Tab, now: Timestamp, token: StoreToken) {
        tab.complete_read(now, token, Err(ReadError::Corrupt));
    }

    #[test]
    fn restarted_archive_finds_its_damage_before_the_first_scrub() {
        assert!(run_archive(Duration::from_secs(1), fail_read).is_store_failing());
    }

    #[test]
    fn latency_does_not_slow_the_survey() {
        let tab =
            run_archive(READ_INTERVAL * PACK_COUNT as u32 + Duration::from_secs(1), fail_read);
        assert_eq!(tab.get_unreadable_pack_count() as u64, PACK_COUNT);
    }

    #[test]
    fn refused_reads_do_not_end_the_survey() {
        let tab = run_archive(Duration::from_secs(15), |tab, now, token| {
            match tab.is_store_failing() || now > Timestamp::from_seconds(1) {
                true => tab.refuse_read(now, token),
                false => fail_read(tab, now, token),
            }
        });
        assert!(tab.is_store_failing());
    }
}
