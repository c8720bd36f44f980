//! The scrub: a rate-limited read of the whole store, repeated for as long as the tab serves.
//!
//! A store verifies every slice that it reads, and its driver reports a damaged or missing record.
//! The scrub therefore only has to request the reads. See `journal/damaged-replicas.md`.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackSerial};
use blindcast_protocol::Timestamp;

use crate::{TabEvent, event::ReadPurpose, inventory::Inventory, survey::hash_words};

/// Time between batches of reads. A tab wakes about as often for its gateway's pings.
const BATCH_INTERVAL: Duration = Duration::from_secs(1);

/// Blocks per read, which bounds its memory and the time for which its hashing delays a seek.
const BLOCK_COUNT_PER_READ: u32 = 16;

/// Reads per batch. Their rate is about half of that at which repair writes to a typical tab.
const MIN_BATCH_READ_COUNT: u64 = 4;

/// A store that would take longer than this, such as an archive's, gets larger batches.
const MAX_PASS_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);

/// Idle time before each pass, so that a small store is not read continuously.
const PASS_DELAY: Duration = Duration::from_secs(20);

/// Has at most one read in progress, so a slow store slows the scrub.
pub(crate) struct Scrub {
    /// The next read starts at `next_block` of this pack, or else at the next intact pack.
    serial: PackSerial,
    next_block: u32,
    next_batch: Timestamp,
    remaining_read_count: u64,
    is_reading: bool,
    /// The packs before the random start have not been read yet, so they follow with no delay.
    is_first_pass: bool,
    /// If set, a batch is one block of the next pack, and this is the time between batches.
    sample_interval: Option<Duration>,
    /// Selects the sampled block. It advances with each pass, so all blocks get their turn.
    sample_index: u32,
}

impl Scrub {
    /// Starts at a random pack, so that a node that restarts during every pass still reads all.
    pub(crate) fn new(
        now: Timestamp,
        inventory: &Inventory,
        seed: u64,
        sample_interval: Option<Duration>,
    ) -> Self {
        let serials = inventory.list_intact();
        let index = seed.checked_rem(serials.len() as u64);
        Self {
            serial: index.map_or(PackSerial(0), |index| serials[index as usize]),
            next_block: 0,
            next_batch: now + PASS_DELAY,
            remaining_read_count: 0,
            is_reading: false,
            is_first_pass: true,
            sample_interval,
            sample_index: seed as u32,
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.is_reading).then_some(self.next_batch)
    }

    /// Returns the first read of a batch, if one is due.
    pub(crate) fn handle_timeout(
        &mut self,
        now: Timestamp,
        inventory: &Inventory,
    ) -> Option<TabEvent> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        let read_count = inventory.get_stored_bytes()
            / u64::from(BLOCK_COUNT_PER_READ * BLOCK_LENGTH)
            + inventory.get_pack_count() as u64;
        let max_batch_count = MAX_PASS_DURATION.as_secs() / BATCH_INTERVAL.as_secs();
        self.remaining_read_count = match self.sample_interval {
            Some(_) => 1,
            None => read_count.div_ceil(max_batch_count).max(MIN_BATCH_READ_COUNT),
        };
        self.next_batch = now + self.sample_interval.unwrap_or(BATCH_INTERVAL);
        self.start_read(now, inventory)
    }

    /// Returns the next read of the batch.
    pub(crate) fn complete_read(
        &mut self,
        now: Timestamp,
        inventory: &Inventory,
        is_ok: bool,
    ) -> Option<TabEvent> {
        self.is_reading = false;
        if !is_ok {
            // Further reads of the record would only repeat the error.
            self.next_block = u32::MAX;
        }
        self.start_read(now, inventory)
    }

    fn start_read(&mut self, now: Timestamp, inventory: &Inventory) -> Option<TabEvent> {
        let remaining_read_count = self.remaining_read_count.checked_sub(1)?;
        let next_read = inventory.iterate_intact_from(self.serial).find_map(|pack| {
            let start = if pack.serial == self.serial { self.next_block } else { 0 };
            let unread = BlockRange { start, ..pack.get_all_blocks() };
            Some((pack, unread.split(BLOCK_COUNT_PER_READ).next()?))
        });
        let Some((pack, mut blocks)) = next_read else {
            (self.serial, self.next_block) = (PackSerial(0), 0);
            if std::mem::take(&mut self.is_first_pass) {
                return self.start_read(now, inventory);
            }
            self.next_batch = self.next_batch.max(now + PASS_DELAY);
            self.sample_index = self.sample_index.wrapping_add(1);
            return None;
        };
        (self.serial, self.next_block, self.is_reading) = (pack.serial, blocks.end, true);
        if self.sample_interval.is_some() {
            // Damage at one position of all packs must not escape a whole pass.
            let offset = hash_words([pack.serial.0, 0]) as u32;
            let start = self.sample_index.wrapping_add(offset) % pack.get_all_blocks().end;
            (blocks, self.next_block) = (BlockRange { start, end: start + 1 }, u32::MAX);
        }
        self.remaining_read_count = remaining_read_count;
        Some(TabEvent::read_slice(ReadPurpose::Scrub, pack, blocks))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use blindcast_format::{PackId, PackRef};

    use super::*;
    use crate::{ReadError, inventory::Fault};

    const MIB: u32 = 1 << 20;

    fn create_inventory(lengths: &[u32]) -> Inventory {
        let mut inventory = Inventory::default();
        for (serial, &length) in (0..).map(PackSerial).zip(lengths) {
            inventory.insert(PackRef { serial, id: PackId([0; 32]), length });
        }
        inventory
    }

    /// Returns the time, the serial and the index of each block that is read before `end_s`.
    fn list_read_blocks(inventory: &Inventory, seed: u64, end_s: u64) -> Vec<(u64, u64, u32)> {
        run_scrub(Scrub::new(Timestamp(0), inventory, seed, None), inventory, end_s)
    }

    fn run_scrub(mut scrub: Scrub, inventory: &Inventory, end_s: u64) -> Vec<(u64, u64, u32)> {
        let mut reads = Vec::new();
        while let Some(now) = scrub.poll_timeout().filter(|now| now.to_seconds() < end_s) {
            let mut event = scrub.handle_timeout(now, inventory);
            while let Some(TabEvent::ReadSlice { pack, blocks, .. }) = event {
                assert!(scrub.handle_timeout(now + PASS_DELAY, inventory).is_none());
                let time_s = now.to_seconds();
                reads.extend(blocks.iter().map(|block| (time_s, pack.serial.0, block)));
                event = scrub.complete_read(now, inventory, true);
            }
        }
        reads
    }

    #[test]
    fn cycles_through_every_intact_block_at_one_mib_per_second() {
        let mut inventory = create_inventory(&[1, 3 * MIB + 1, MIB, 2 * MIB]);
        let fault = Fault { error: ReadError::Corrupt, blocks: BlockRange { start: 0, end: 1 } };
        inventory.record_fault(PackSerial(2), fault);
        let reads = list_read_blocks(&inventory, 1, 100);
        let expected = [(1, 193), (3, 128), (0, 1)]
            .into_iter()
            .flat_map(|(serial, block_count)| (0..block_count).map(move |block| (serial, block)));
        assert!(reads.len() > 3 * expected.clone().count());
        let actual = reads.iter().map(|&(_, serial, block)| (serial, block));
        assert!(actual.eq(expected.cycle().take(reads.len())));
        let batch_lengths = reads.chunk_by(|left, right| left.0 == right.0).map(<[_]>::len);
        assert_eq!(batch_lengths.max(), Some((MIB / BLOCK_LENGTH) as usize));
    }

    #[test]
    fn sampling_reaches_every_block_within_its_budget() {
        let inventory = create_inventory(&[1, 4 * BLOCK_LENGTH, 6 * BLOCK_LENGTH]);
        let scrub = Scrub::new(Timestamp(0), &inventory, 1, Some(Duration::from_secs(100)));
        let reads = run_scrub(scrub, &inventory, 3000);
        assert!(reads.windows(2).all(|pair| pair[1].0 - pair[0].0 >= 100), "{reads:?}");
        let blocks: BTreeSet<_> = reads.iter().map(|&(_, serial, block)| (serial, block)).collect();
        assert_eq!(blocks.len(), 11);
    }

    #[test]
    fn one_pass_samples_every_position_of_a_pack() {
        let inventory = create_inventory(&[4 * BLOCK_LENGTH; 40]);
        let scrub = Scrub::new(Timestamp(0), &inventory, 1, Some(Duration::from_secs(1)));
        let reads = run_scrub(scrub, &inventory, PASS_DELAY.as_secs() + 40);
        assert_eq!(BTreeSet::from_iter(reads.iter().map(|&(.., block)| block)).len(), 4);
    }

    #[test]
    fn first_pass_has_one_delay_from_any_starting_pack() {
        let inventory = create_inventory(&[MIB; 5]);
        for seed in 0..5 {
            let reads = list_read_blocks(&inventory, seed, PASS_DELAY.as_secs() + 5);
            let blocks: BTreeSet<_> =
                reads.iter().map(|&(_, serial, block)| (serial, block)).collect();
            assert_eq!(blocks.len() as u32, 5 * MIB / BLOCK_LENGTH, "seed {seed}");
        }
    }

    #[test]
    fn reads_a_large_store_fast_enough_for_the_longest_pass() {
        let inventory = create_inventory(&vec![64 * MIB; 400_000]);
        let block_count = list_read_blocks(&inventory, 0, PASS_DELAY.as_secs() + 1).len() as u64;
        let pass_s = inventory.get_stored_bytes() / (block_count * u64::from(BLOCK_LENGTH));
        assert!((28..30).contains(&(pass_s / (24 * 3600))), "a pass takes {pass_s} s");
    }
}
