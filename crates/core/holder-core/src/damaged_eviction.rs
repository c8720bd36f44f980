//! Deletes a damaged replica after each of two other holders has served all of its blocks.
//!
//! The tab then stops serving the replica, and reads one more block from each of those holders. Of two
//! tabs that rely on each other, at least one therefore keeps its replica.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{BlockRange, PackRef, PackSerial};
use blindcast_protocol::{
    Priority, Timestamp,
    signal::Source,
    storage::{CopySources, EvictionOrder, ReadError},
};
use blindcast_transfer::{FetchId, FetchRequest};

use crate::{
    Tab, TabEvent,
    download::{Download, FetchResult},
    event::ReadPurpose,
};

/// Time between two attempts for one pack, each of which downloads it from both sources.
const RETRY_DELAY: Duration = Duration::from_secs(3600);

const PRIORITY: Priority = Priority::UrgentRepair;

#[derive(Default)]
pub(crate) struct Evictions {
    current: Option<Eviction>,
    retry_times: BTreeMap<PackSerial, Timestamp>,
}

struct Eviction {
    pack: PackRef,
    sources: [Source; 2],
    /// The verified ranges of each source whose download has ended. None is empty.
    served_blocks: Vec<Vec<BlockRange>>,
    stage: Stage,
}

enum Stage {
    Downloading(Download),
    /// The store is reading a block that one of the sources has not served.
    Comparing,
    /// The tab no longer serves the replica, and awaits these fetches.
    Probing(Vec<FetchId>),
}

impl Evictions {
    pub(crate) fn is_withheld(&self, pack: &PackRef) -> bool {
        matches!(&self.current, Some(Eviction { pack: other, stage: Stage::Probing(_), .. }) if other == pack)
    }

    pub(crate) fn has_fetch(&self, fetch: FetchId) -> bool {
        self.current.as_ref().is_some_and(|eviction| match &eviction.stage {
            Stage::Downloading(download) => download.find_range(fetch).is_some(),
            Stage::Comparing => false,
            Stage::Probing(fetches) => fetches.contains(&fetch),
        })
    }
}

impl Tab {
    pub(crate) fn handle_eviction_order(&mut self, now: Timestamp, order: EvictionOrder) {
        let EvictionOrder { pack, sources, capability } = order;
        self.endpoint.add_capability(now, capability);
        self.evictions.retry_times.retain(|_, time| *time > now);
        if self.evictions.current.is_some()
            || self.evictions.retry_times.contains_key(&pack.serial)
            || self.deletion_nonces.is_suspended(now, pack.serial)
            || !self.may_evict(&pack)
            || sources[0].get_id() == sources[1].get_id()
        {
            return;
        }
        let sources = sources.map(|source| Source { is_fallback: true, ..source });
        let stage = self.start_source_download(now, pack, sources[0]);
        self.evictions.current = Some(Eviction { pack, sources, served_blocks: Vec::new(), stage });
    }

    pub(crate) fn complete_eviction_fetch(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        result: FetchResult,
    ) {
        let Some(mut eviction) = self.evictions.current.take() else { return };
        match &mut eviction.stage {
            Stage::Downloading(download) => {
                download.record_result(
                    download.find_range(fetch).expect("`has_fetch` was true"),
                    result,
                );
                if download.has_failed_range() {
                    return;
                }
                if download.start_fetches(now, &mut self.endpoint) {
                    let blocks = Vec::from_iter(
                        download.take_slices().iter().map(|slice| slice.get_blocks()),
                    );
                    if blocks.is_empty() {
                        return self.postpone_eviction(now, eviction.pack);
                    }
                    eviction.served_blocks.push(blocks);
                    let Some(&source) = eviction.sources.get(eviction.served_blocks.len()) else {
                        return self.compare_blocks(now, eviction, 0);
                    };
                    eviction.stage = self.start_source_download(now, eviction.pack, source);
                }
            }
            Stage::Comparing => {}
            Stage::Probing(fetches) => {
                fetches.retain(|other| *other != fetch);
                if result.is_err() || !self.may_evict(&eviction.pack) {
                    return fetches.iter().for_each(|fetch| self.endpoint.cancel_fetch(*fetch));
                }
                if fetches.is_empty() {
                    return self.delete_redundant_replica(now, eviction.pack.serial);
                }
            }
        }
        self.evictions.current = Some(eviction);
    }

    /// Continues after the store's read of the block before `end`. An I/O error may be temporary.
    pub(crate) fn complete_eviction_read(
        &mut self,
        now: Timestamp,
        end: u32,
        error: Option<ReadError>,
    ) {
        let Some(eviction) = self.evictions.current.take() else { return };
        match error {
            Some(ReadError::Corrupt) => self.compare_blocks(now, eviction, end),
            _ => self.postpone_eviction(now, eviction.pack),
        }
    }

    fn may_evict(&self, pack: &PackRef) -> bool {
        self.inventory.contains(pack)
            && !self.inventory.is_intact(pack)
            && !self.copies.contains_key(&pack.serial)
            && self.store_health.accepts_writes()
            && self.is_serving()
    }

    fn postpone_eviction(&mut self, now: Timestamp, pack: PackRef) {
        self.evictions.retry_times.insert(pack.serial, now + RETRY_DELAY);
    }

    fn start_source_download(&mut self, now: Timestamp, pack: PackRef, source: Source) -> Stage {
        let sources = CopySources::Holders(vec![source]);
        let mut download = Download::new(pack, sources, PRIORITY, true, |_| None);
        download.uses_cache = false;
        download.start_fetches(now, &mut self.endpoint);
        Stage::Downloading(download)
    }

    /// Reads the first block from `start` that either source lacks, or else starts the probes.
    fn compare_blocks(&mut self, now: Timestamp, eviction: Eviction, start: u32) {
        let Eviction { pack, sources, ref served_blocks, .. } = eviction;
        let mut blocks = (start..pack.get_all_blocks().end).map(select_block);
        let is_served = |block| {
            served_blocks.iter().all(|ranges| ranges.iter().any(|range| range.contains(block)))
        };
        let stage = if let Some(block) = blocks.find(|block| !is_served(*block)) {
            self.events.push_back(TabEvent::read_slice(ReadPurpose::Eviction, pack, block));
            Stage::Comparing
        } else {
            let fetches = sources.into_iter().zip(served_blocks).map(|(source, ranges)| {
                let (blocks, sources) = (select_block(ranges[0].start), vec![source]);
                self.endpoint.start_uncached_fetch(
                    now,
                    FetchRequest { pack, blocks, sources, priority: PRIORITY },
                )
            });
            Stage::Probing(fetches.collect())
        };
        self.evictions.current = Some(Eviction { stage, ..eviction });
    }
}

fn select_block(start: u32) -> BlockRange {
    BlockRange { start, end: start + 1 }
}
