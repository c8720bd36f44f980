//! Assembles a pack from replicas that may each lack some of its blocks.
//!
//! A source that refuses one block leaves the whole fetch. A range that no source delivers is
//! therefore fetched again in halves, down to single blocks.

use blindcast_format::{BlockRange, PackRef, Payload};
use blindcast_protocol::{Priority, Timestamp, signal::Source};
use blindcast_transfer::{Endpoint, FetchId, FetchRequest};

pub(crate) struct Salvage {
    /// The fetch in progress, and its request.
    fetch: FetchId,
    request: FetchRequest,
    /// Ranges that follow the one in progress, the next one last.
    waiting: Vec<BlockRange>,
    /// Content of the ranges that precede it.
    parts: Vec<Payload>,
}

impl Salvage {
    pub(crate) fn start(
        now: Timestamp,
        pack: PackRef,
        sources: Vec<Source>,
        priority: Priority,
        endpoint: &mut Endpoint,
    ) -> Self {
        let request = FetchRequest { pack, blocks: pack.get_all_blocks(), sources, priority };
        let fetch = endpoint.start_fetch(now, request.clone());
        Self { fetch, request, waiting: Vec::new(), parts: Vec::new() }
    }

    pub(crate) fn get_fetch(&self) -> FetchId {
        self.fetch
    }

    /// Applies to the later ranges.
    pub(crate) fn set_sources(&mut self, sources: Vec<Source>, priority: Priority) {
        (self.request.sources, self.request.priority) = (sources, priority);
    }

    /// Takes the content of the range in progress. Returns the pack if that was the last range.
    pub(crate) fn add_part(
        &mut self,
        now: Timestamp,
        part: Payload,
        endpoint: &mut Endpoint,
    ) -> Option<Payload> {
        self.parts.push(part);
        let Some(blocks) = self.waiting.pop() else {
            return Some(Payload::concatenate(self.parts.iter()));
        };
        self.fetch_range(now, blocks, endpoint);
        None
    }

    /// Halves the range that every source refused. Returns false if it is a single block.
    pub(crate) fn split_range(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool {
        let BlockRange { start, end } = self.request.blocks;
        let middle = start.midpoint(end);
        if middle > start {
            self.waiting.push(BlockRange { start: middle, end });
            self.fetch_range(now, BlockRange { start, end: middle }, endpoint);
        }
        middle > start
    }

    fn fetch_range(&mut self, now: Timestamp, blocks: BlockRange, endpoint: &mut Endpoint) {
        self.request.blocks = blocks;
        self.fetch = endpoint.start_fetch(now, self.request.clone());
    }
}
