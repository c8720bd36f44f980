//! The survey: at its start and after a fault, an archive reads further packs in a random order.
//!
//! Routers keep fewer replicas beside an archive, so they must not wait for the scrub to learn that
//! much of its store is damaged. While many packs fail, the archive reports that its store is failing.
//! A pack passes only when it has been read whole. A probe of one block finds most failures sooner.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{BlockRange, PackRef, PackSerial};
use blindcast_protocol::{Timestamp, storage::TabMessage};

use crate::{Tab, TabEvent, event::ReadPurpose, receipts::BLOCK_COUNT_PER_READ};

/// Least time between the starts of two probes. It finds 4 million unreadable packs within a day.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// Packs in progress, whose concurrent probes keep that rate at a bucket's latency.
const MAX_PACK_COUNT: usize = 8;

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
    probe_count: usize,
    /// The packs whose probes have passed, each with its next block. Only the first is being read.
    probed: VecDeque<(PackSerial, u32)>,
    /// The start of the read of that pack that is in progress.
    read_start: Option<Timestamp>,
    next_probe: Timestamp,
    next_read: Timestamp,
    sample_count: u32,
    failure_count: u32,
    consecutive_pass_count: u32,
    is_failing: bool,
}

impl Survey {
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let probe_time = (self.can_probe() || self.is_idle()).then_some(self.next_probe);
        probe_time.into_iter().chain(self.get_read_time()).min()
    }

    fn get_read_time(&self) -> Option<Timestamp> {
        (self.read_start.is_none() && !self.probed.is_empty()).then_some(self.next_read)
    }

    fn can_probe(&self) -> bool {
        let required_count = if self.is_failing { RECOVERY_PASS_COUNT } else { MIN_PASS_COUNT };
        let pack_count = self.probe_count + self.probed.len();
        pack_count < MAX_PACK_COUNT
            && self.consecutive_pass_count + (pack_count as u32) < required_count
            && self.unread.as_ref().is_none_or(|unread| !unread.is_empty())
    }

    fn is_idle(&self) -> bool {
        self.probe_count == 0 && self.probed.is_empty()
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
    /// A restart forgets a survey, so an archive also begins with one.
    pub(crate) fn start_survey(&mut self, now: Timestamp) {
        if self.archive.is_some() {
            let survey = self.survey.get_or_insert_with(|| Survey {
                next_probe: now,
                next_read: now,
                ..Survey::default()
            });
            survey.consecutive_pass_count = 0;
        }
    }

    /// Starts the reads that are due, or ends the survey.
    pub(crate) fn continue_survey(&mut self, now: Timestamp) {
        let Some(survey) = &mut self.survey else { return };
        let get_pack =
            |serial| self.inventory.get(serial).filter(|pack| self.inventory.is_intact(pack));
        while survey.get_read_time().is_some_and(|time| time <= now) {
            let (serial, start) = survey.probed[0];
            let Some(pack) = get_pack(serial) else {
                survey.probed.pop_front();
                continue;
            };
            let end = pack.get_all_blocks().end.min(start + BLOCK_COUNT_PER_READ);
            survey.read_start = Some(now);
            let blocks = BlockRange { start, end };
            self.events.push_back(TabEvent::read_slice(ReadPurpose::Survey, pack, blocks));
        }
        while survey.next_probe <= now && survey.can_probe() {
            let unread = survey.unread.get_or_insert_with(|| self.inventory.list_intact());
            let bits = hash_words([now.0, unread.len() as u64]);
            let Some(index) = bits.checked_rem(unread.len() as u64) else { break };
            if let Some(pack) = get_pack(unread.swap_remove(index as usize)) {
                (survey.probe_count, survey.next_probe) =
                    (survey.probe_count + 1, now + PROBE_INTERVAL);
                self.events.push_back(create_probe(pack, (bits >> 32) as u32));
            }
        }
        let ended = self.survey.take_if(|survey| survey.is_idle() && !survey.can_probe());
        if ended.is_some_and(|survey| survey.is_failing) {
            self.report_archive_health();
        }
    }

    /// `has_passed` is `None` if the store refused the read.
    pub(crate) fn complete_probe(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        has_passed: Option<bool>,
    ) {
        let Some(survey) = &mut self.survey else { return };
        survey.probe_count -= 1;
        (survey.next_probe, survey.next_read) =
            (survey.next_probe.max(now), survey.next_read.max(now));
        match has_passed {
            Some(false) => self.record_sample(false),
            _ => survey.probed.push_back((serial, 0)),
        }
    }

    /// `has_passed` is `None` if the store refused the read of the blocks before `end`, which is then repeated.
    pub(crate) fn complete_survey_read(
        &mut self,
        now: Timestamp,
        end: u32,
        has_passed: Option<bool>,
    ) {
        let Some(survey) = &mut self.survey else { return };
        let Some(start) = survey.read_start.take() else { return };
        // The store's link is idle for as long as the read took, so viewers keep most of it.
        survey.next_read = now + (now - start);
        survey.next_probe = survey.next_probe.max(now);
        let (serial, next_block) = &mut survey.probed[0];
        let block_count = self.inventory.get(*serial).map_or(0, |pack| pack.get_all_blocks().end);
        match has_passed {
            None => survey.next_read += PROBE_INTERVAL,
            Some(true) if end < block_count => *next_block = end,
            Some(has_passed) => {
                survey.probed.pop_front();
                self.record_sample(has_passed);
            }
        }
    }

    fn record_sample(&mut self, has_passed: bool) {
        let Some(survey) = &mut self.survey else { return };
        survey.sample_count += 1;
        survey.failure_count += u32::from(!has_passed);
        survey.consecutive_pass_count =
            if has_passed { survey.consecutive_pass_count + 1 } else { 0 };
        if survey.failure_count >= MIN_FAILURE_COUNT
            && survey.failure_count >= survey.sample_count / FAILING_SHARE_DIVISOR
            && !std::mem::replace(&mut survey.is_failing, true)
        {
            self.report_archive_health();
        }
    }
}

fn create_probe(pack: PackRef, bits: u32) -> TabEvent {
    let start = bits % pack.get_all_blocks().end.max(1);
    TabEvent::read_slice(ReadPurpose::Probe, pack, BlockRange { start, end: start + 1 })
}

pub(crate) fn hash_words(words: [u64; 2]) -> u64 {
    let hash = blake3::hash(words.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use blindcast_format::{PackId, PackTree, Payload, SigningKey};
    use blindcast_protocol::{Node, Priority, storage::ReadError};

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

    /// The tab does not verify a slice, because its store has.
    fn pass_read(tab: &mut Tab, now: Timestamp, token: StoreToken) {
        let slice = PackTree::build(&[0])
            .create_slice(BlockRange { start: 0, end: 1 }, Payload::Bytes(vec![0].into()));
        tab.complete_read(now, token, Ok(slice));
    }

    #[test]
    fn restarted_archive_finds_one_damaged_block_in_each_pack_before_the_first_scrub() {
        let tab = run_archive(Duration::from_secs(3), |tab, now, token| {
            match token.blocks.iter().contains(&7) {
                true => fail_read(tab, now, token),
                false => pass_read(tab, now, token),
            }
        });
        assert!(tab.is_store_failing());
    }

    #[test]
    fn long_reads_yield_to_seeks_and_leave_the_store_idle_half_of_the_time() {
        let read_count = Cell::new(0);
        run_archive(Duration::from_secs(16), |tab, now, token| {
            assert_eq!(token.get_priority(), Some(Priority::Bulk));
            read_count.set(read_count.get() + u32::from(token.blocks.len() > 1));
            pass_read(tab, now, token);
        });
        assert!((45..=50).contains(&read_count.get()), "read_count={}", read_count.get());
    }

    #[test]
    fn latency_does_not_slow_the_survey() {
        let tab =
            run_archive(PROBE_INTERVAL * PACK_COUNT as u32 + Duration::from_secs(1), fail_read);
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
