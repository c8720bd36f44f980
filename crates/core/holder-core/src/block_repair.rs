//! Restores a pack from its damaged replicas, and decodes only the blocks that all of them lack.
//!
//! The code treats each position of the rows separately, so this works with any number of damaged
//! rows, unless more of them lack one position than there are parity rows.

use blindcast_format::{BlockRange, DecodedPart, ShardBuilder};
use blindcast_protocol::{
    Timestamp,
    storage::{CopySources, DecodingOrder},
};
use blindcast_transfer::{Endpoint, FetchId};

use crate::{
    decoding::{Decoder, RowFetches},
    download::{Download, FetchResult},
};

pub(crate) struct BlockRepair {
    order: DecodingOrder,
    target_row: usize,
    download: Download,
    shard: ShardBuilder,
    /// The missing blocks of the pack whose decoding has been queued.
    queued_blocks: Vec<BlockRange>,
    /// Blocks of the shard that have yet to be decoded.
    pending_blocks: Vec<BlockRange>,
    /// The download pauses during a decoding, so that an unrecoverable block ends the repair early.
    decoding: Option<(BlockRange, Box<RowFetches>)>,
    /// Bytes that the ended decodings have read.
    row_bytes: u64,
    is_failed: bool,
}

impl BlockRepair {
    /// Returns `None` for a malformed order.
    pub(crate) fn new(order: &DecodingOrder) -> Option<Self> {
        let (target_row, pack) = order
            .stripe
            .list_packs()
            .enumerate()
            .find(|(_, pack)| order.targets == [pack.serial])?;
        let sources = CopySources::Holders(order.sources.get(target_row)?.clone());
        Some(Self {
            order: order.clone(),
            target_row,
            download: Download::new(*pack, sources, order.priority, true, |_| None),
            shard: ShardBuilder::new(&order.stripe, target_row)?,
            queued_blocks: Vec::new(),
            pending_blocks: Vec::new(),
            decoding: None,
            row_bytes: 0,
            is_failed: false,
        })
    }

    /// Returns whether a fetch is pending, or `None` if a block is unrecoverable.
    fn advance_repair(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> Option<bool> {
        loop {
            if let Some((blocks, mut rows)) = self.decoding.take() {
                if rows.continue_reading(now, endpoint) {
                    self.decoding = Some((blocks, rows));
                    return Some(true);
                }
                self.row_bytes += rows.measure_progress(endpoint);
                rows.cancel_fetches(endpoint);
                match rows.finish() {
                    Some(parts) => self.shard.add_decoded_part(blocks, parts.first()?),
                    None if blocks.len() == 1 => return None,
                    None => self.pending_blocks.extend(blocks.split(blocks.len().div_ceil(2))),
                }
            } else if let Some(blocks) = self.pending_blocks.pop() {
                let mut rows = Box::new(RowFetches::new(&self.order, blocks)?);
                rows.update_order(now, self.order.clone(), endpoint);
                self.decoding = Some((blocks, rows));
            } else {
                let is_new = |blocks: &BlockRange| !self.queued_blocks.contains(blocks);
                let Some(blocks) = self.download.list_missing_blocks().find(is_new) else {
                    return Some(!self.download.start_fetches(now, endpoint));
                };
                self.queued_blocks.push(blocks);
                self.pending_blocks.push(self.shard.to_shard_blocks(blocks));
            }
        }
    }
}

impl Decoder for BlockRepair {
    fn update_order(&mut self, now: Timestamp, order: DecodingOrder, endpoint: &mut Endpoint) {
        let sources = order.sources.get(self.target_row).cloned().unwrap_or_default();
        self.download.update_order(now, CopySources::Holders(sources), order.priority, endpoint);
        if let Some((_, rows)) = &mut self.decoding {
            rows.update_order(now, order.clone(), endpoint);
        }
        self.order = order;
    }

    fn measure_progress(&mut self, endpoint: &Endpoint) -> u64 {
        self.download.measure_progress(endpoint)
            + self.row_bytes
            + self.decoding.as_mut().map_or(0, |(_, rows)| rows.measure_progress(endpoint))
    }

    fn record_result(&mut self, now: Timestamp, fetch: FetchId, result: FetchResult) {
        if let Some(index) = self.download.find_range(fetch) {
            self.is_failed |= !self.download.record_result(index, result);
        } else if let Some((_, rows)) = &mut self.decoding {
            rows.record_result(now, fetch, result);
        }
    }

    fn continue_reading(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool {
        let is_pending = if self.is_failed { None } else { self.advance_repair(now, endpoint) };
        self.is_failed = is_pending.is_none();
        is_pending == Some(true)
    }

    fn cancel_fetches(&self, endpoint: &mut Endpoint) {
        self.download.cancel_fetches(endpoint);
        self.decoding.iter().for_each(|(_, rows)| rows.cancel_fetches(endpoint));
    }

    fn finish(mut self: Box<Self>) -> Option<Vec<DecodedPart>> {
        if self.is_failed {
            return None;
        }
        for slice in self.download.take_slices() {
            self.shard.add_pack_blocks(slice.get_blocks(), slice.get_payload());
        }
        Some(vec![self.shard.finish()])
    }
}
