//! The fetches of one copy: a whole pack, or the decoded parts of one.
//!
//! A source that refuses one block leaves the whole fetch. Replicas that do not count may each lack
//! other blocks, so a range that none of them delivers is fetched again in halves.

use blindcast_format::{BlockRange, PackRef, Payload, VerifiedSlice, assemble_pack};
use blindcast_protocol::{Priority, Timestamp, signal::Source, storage::CopySources};
use blindcast_transfer::{Endpoint, FetchError, FetchId, FetchRequest};

/// The content of a fetch, joined and as verified slices.
pub(crate) type FetchResult = Result<(Payload, Vec<VerifiedSlice>), FetchError>;

enum State {
    Waiting,
    Fetching(FetchId),
    /// The fetch failed, and resumes when the order is repeated.
    Failed,
    Fetched(Payload),
    /// No source has the blocks.
    Missing,
}

struct Range {
    pack: PackRef,
    blocks: BlockRange,
    state: State,
}

pub(crate) struct Download {
    sources: CopySources,
    priority: Priority,
    /// Blocks of earlier fetches, which other sources may have served, are reused.
    pub(crate) uses_cache: bool,
    ranges: Vec<Range>,
    /// The fetched blocks with their proofs, if the download continues after a missing block.
    slices: Option<Vec<VerifiedSlice>>,
    /// The highest result of `measure_progress`, now and at the latest failure.
    fetched_bytes: u64,
    fetched_bytes_at_failure: u64,
    /// Bytes of the completed fetches with their duplicates, and those that the statistics have.
    reported_bytes: u64,
    counted_bytes: u64,
}

impl Download {
    /// `find_local_part` returns the content of a part that this tab decoded.
    pub(crate) fn new(
        pack: PackRef,
        sources: CopySources,
        priority: Priority,
        allows_missing_blocks: bool,
        find_local_part: impl Fn(&PackRef) -> Option<Payload>,
    ) -> Self {
        let create_range = |pack: PackRef| Range {
            pack,
            blocks: pack.get_all_blocks(),
            state: find_local_part(&pack).map_or(State::Waiting, State::Fetched),
        };
        let ranges = list_inputs(pack, &sources).into_iter().map(create_range).collect();
        Self {
            sources,
            priority,
            uses_cache: true,
            ranges,
            slices: allows_missing_blocks.then(Vec::new),
            fetched_bytes: 0,
            fetched_bytes_at_failure: 0,
            reported_bytes: 0,
            counted_bytes: 0,
        }
    }

    pub(crate) fn get_sources(&self) -> &CopySources {
        &self.sources
    }

    /// Returns whether `sources` serve the bytes that this download fetches.
    pub(crate) fn can_resume(&self, pack: PackRef, sources: &CopySources) -> bool {
        list_inputs(pack, sources) == list_inputs(pack, &self.sources)
    }

    pub(crate) fn update_order(
        &mut self,
        now: Timestamp,
        sources: CopySources,
        priority: Priority,
        endpoint: &mut Endpoint,
    ) {
        let is_changed = (&sources, priority) != (&self.sources, self.priority);
        let has_new_holder = matches!((&sources, &self.sources), (CopySources::Holders(holders), CopySources::Holders(known))
            if holders.iter().any(|holder| known.iter().all(|other| other.get_id() != holder.get_id())));
        (self.sources, self.priority) = (sources, priority);
        for (index, range) in self.ranges.iter_mut().enumerate() {
            match range.state {
                State::Failed => range.state = State::Waiting,
                State::Missing if has_new_holder => range.state = State::Waiting,
                State::Fetching(fetch) if is_changed => {
                    endpoint.set_fetch_priority(fetch, priority);
                    endpoint.replace_sources(now, fetch, list_sources(&self.sources, index));
                }
                _ => {}
            }
        }
    }

    /// Returns true once every range is fetched or missing.
    pub(crate) fn start_fetches(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool {
        // The ranges of one pack take turns, so that a block that no source has ends the copy early.
        let max_count = if matches!(self.sources, CopySources::Parts(_)) { usize::MAX } else { 1 };
        let pending = self
            .ranges
            .iter_mut()
            .enumerate()
            .filter(|(_, range)| !matches!(range.state, State::Fetched(_) | State::Missing));
        let mut is_complete = true;
        for (index, range) in pending.take(max_count) {
            is_complete = false;
            if let State::Waiting = range.state {
                let sources = list_sources(&self.sources, index);
                let request = FetchRequest {
                    pack: range.pack,
                    blocks: range.blocks,
                    sources,
                    priority: self.priority,
                };
                range.state = State::Fetching(match self.uses_cache {
                    true => endpoint.start_fetch(now, request),
                    false => endpoint.start_uncached_fetch(now, request),
                });
            }
        }
        is_complete
    }

    /// Returns the index of the range that `fetch` reads.
    pub(crate) fn find_range(&self, fetch: FetchId) -> Option<usize> {
        self.ranges
            .iter()
            .position(|range| matches!(range.state, State::Fetching(other) if other == fetch))
    }

    /// Returns false if the download should end. See `fail_range`.
    pub(crate) fn record_result(&mut self, index: usize, result: FetchResult) -> bool {
        let (payload, slices) = match result {
            Ok(content) => content,
            Err(error) => return self.fail_range(index, &error),
        };
        if let Some(all_slices) = &mut self.slices {
            all_slices.extend(slices);
        }
        self.ranges[index].state = State::Fetched(payload);
        true
    }

    /// Returns false if the copy should end, because its sources fail and it has not advanced since
    /// its previous failure. Sources that are only slow are left to the gateway's lease.
    fn fail_range(&mut self, index: usize, error: &FetchError) -> bool {
        let Range { pack, blocks, .. } = self.ranges[index];
        let is_refused = matches!(error, FetchError::SourcesExhausted { .. })
            && matches!(&self.sources, CopySources::Holders(holders) if holders.iter().all(|holder| holder.is_fallback));
        // The resolution falls within a long gap, so that an absent record costs few fetches.
        let gap = self.ranges[..index]
            .iter()
            .rev()
            .take_while(|range| matches!(range.state, State::Missing));
        let min_block_count = (gap.map(|range| range.blocks.len()).sum::<u32>() / 2).max(1);
        if is_refused && self.slices.is_some() && blocks.len() <= min_block_count {
            self.ranges[index].state = State::Missing;
            return true;
        }
        if is_refused && blocks.len() > 1 {
            let halves = blocks.split(blocks.len().div_ceil(2));
            self.ranges.splice(
                index..=index,
                halves.map(|blocks| Range { pack, blocks, state: State::Waiting }),
            );
            return true;
        }
        self.ranges[index].state = State::Failed;
        std::mem::replace(&mut self.fetched_bytes_at_failure, self.fetched_bytes)
            < self.fetched_bytes
            || matches!(error, FetchError::Timeout { .. })
    }

    /// Returns the verified bytes so far.
    pub(crate) fn measure_progress(&mut self, endpoint: &Endpoint) -> u64 {
        let count_bytes = |range: &Range| match &range.state {
            State::Waiting | State::Failed | State::Missing => 0,
            State::Fetching(fetch) => endpoint.get_fetch_progress(*fetch),
            State::Fetched(payload) => payload.len() as u64,
        };
        self.fetched_bytes = self.fetched_bytes.max(self.ranges.iter().map(count_bytes).sum());
        self.fetched_bytes
    }

    /// Returns the bytes of repair that arrived since the previous call, so that a copy counts even
    /// if it never ends. `reported_bytes` are those of a fetch that has just completed.
    pub(crate) fn take_repair_bytes(&mut self, endpoint: &Endpoint, reported_bytes: u64) -> u64 {
        self.reported_bytes += reported_bytes;
        let total_bytes = self.measure_progress(endpoint).max(self.reported_bytes);
        let new_bytes = total_bytes - std::mem::replace(&mut self.counted_bytes, total_bytes);
        if matches!(self.sources, CopySources::Uploaders(_)) { 0 } else { new_bytes }
    }

    pub(crate) fn cancel_fetches(&self, endpoint: &mut Endpoint) {
        for range in &self.ranges {
            if let State::Fetching(fetch) = range.state {
                endpoint.cancel_fetch(fetch);
            }
        }
    }

    pub(crate) fn has_failed_range(&self) -> bool {
        self.ranges.iter().any(|range| matches!(range.state, State::Failed))
    }

    pub(crate) fn list_missing_blocks(&self) -> impl Iterator<Item = BlockRange> {
        let missing = self.ranges.iter().filter(|range| matches!(range.state, State::Missing));
        missing.map(|range| range.blocks)
    }

    /// Returns the fetched blocks of a download that allows missing ones.
    pub(crate) fn take_slices(&mut self) -> Vec<VerifiedSlice> {
        self.slices.take().unwrap_or_default()
    }

    /// Returns `None` if decoded parts do not form `pack`.
    pub(crate) fn join_ranges(&self, pack: &PackRef) -> Option<Payload> {
        let payloads = self.ranges.iter().filter_map(|range| match &range.state {
            State::Fetched(payload) => Some(payload),
            _ => None,
        });
        match self.sources {
            CopySources::Parts(_) => assemble_pack(pack, &Vec::from_iter(payloads.cloned())).ok(),
            _ => Some(Payload::concatenate(payloads)),
        }
    }
}

fn list_inputs(pack: PackRef, sources: &CopySources) -> Vec<PackRef> {
    match sources {
        CopySources::Parts(parts) => parts.iter().map(|(part, _)| *part).collect(),
        CopySources::Holders(_) | CopySources::Uploaders(_) => vec![pack],
    }
}

fn list_sources(sources: &CopySources, range_index: usize) -> Vec<Source> {
    match sources {
        CopySources::Parts(parts) => vec![parts[range_index].1],
        CopySources::Holders(sources) | CopySources::Uploaders(sources) => sources.clone(),
    }
}
