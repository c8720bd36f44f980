//! The reads that wait for the owner's store: their limit, cancellation and order of replies.

mod recent_reads;
mod reply_order;

use std::collections::BTreeMap;

use blindcast_format::{BLOCK_LENGTH, BlockRange, ChunkTree, Slice};
use blindcast_protocol::{
    ConnectionId, Outbox, Output, Priority, RequestId, Timestamp,
    locate::{LocateMessage, TreeRequest},
    transfer::{Read, RefusalReason, TransferMessage},
};

pub(crate) use self::recent_reads::MAX_SEEK_DURATION;
use self::{
    recent_reads::RecentReads,
    reply_order::{ReplyKey, ReplyOrder},
};

/// Blocks that wait for the store, above which reads on data channels are refused as `Busy`. Routers
/// limit their own reads, which wait behind these blocks, and are the fallback of a refused reader.
const MAX_PENDING_BLOCK_COUNT: u64 = (32 << 20) / BLOCK_LENGTH as u64;

/// Identifies the reader of one [`EndpointEvent::ReadRequested`](crate::EndpointEvent::ReadRequested).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadToken {
    key: ReplyKey,
    priority: Priority,
    /// See `Output::Send`.
    deadline: Option<Timestamp>,
    block_count: u32,
    /// The offset in the slice, and the length, of a chunk whose tree is sent instead of the slice.
    chunk: Option<(u32, u32)>,
    is_aborted: bool,
}

impl ReadToken {
    pub fn get_priority(&self) -> Priority {
        self.priority
    }
}

#[derive(Debug)]
pub(crate) struct StoreReads {
    /// Blocks of the reads that have not been answered.
    pending_block_count: u64,
    reply_order: ReplyOrder<(ReadToken, Option<Slice>)>,
    /// The blocks of each read of slices whose reader still waits.
    uncancelled_reads: BTreeMap<ReplyKey, BlockRange>,
    recent_reads: RecentReads,
}

impl StoreReads {
    pub(crate) fn new() -> Self {
        Self {
            pending_block_count: 0,
            reply_order: ReplyOrder::new(),
            uncancelled_reads: BTreeMap::new(),
            recent_reads: RecentReads::default(),
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.pending_block_count >= MAX_PENDING_BLOCK_COUNT
    }

    pub(crate) fn count_recent_seek_bytes(&self, now: Timestamp) -> u64 {
        self.recent_reads.count_bytes(now)
    }

    /// Registers `blocks`, which is one of the slices of `read`.
    pub(crate) fn start_slice_read(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        read: &Read,
        blocks: BlockRange,
    ) -> ReadToken {
        self.pending_block_count += u64::from(blocks.len());
        let deadline = (read.priority <= Priority::Seek)
            .then(|| self.recent_reads.assign_deadline(now, read.pack.serial, blocks));
        let key = self.reply_order.reserve_reply(connection, read.request);
        self.uncancelled_reads.insert(key, blocks);
        ReadToken {
            key,
            priority: read.priority,
            deadline,
            block_count: blocks.len(),
            chunk: None,
            is_aborted: false,
        }
    }

    /// Registers `blocks`, which cover the chunk whose tree `request` names.
    pub(crate) fn start_tree_read(
        &mut self,
        connection: ConnectionId,
        request: &TreeRequest,
        blocks: BlockRange,
    ) -> ReadToken {
        self.pending_block_count += u64::from(blocks.len());
        ReadToken {
            key: self.reply_order.reserve_reply(connection, RequestId(0)),
            priority: Priority::Seek,
            deadline: None,
            block_count: blocks.len(),
            chunk: Some((request.offset % BLOCK_LENGTH, request.length)),
            is_aborted: false,
        }
    }

    pub(crate) fn complete_read(
        &mut self,
        token: ReadToken,
        slice: Option<Slice>,
        outbox: &mut Outbox,
    ) {
        for (token, slice) in self.reply_order.complete_reply(token.key, (token, slice)) {
            self.send_reply(token, slice, outbox);
        }
    }

    pub(crate) fn abort_read(&mut self, token: ReadToken, outbox: &mut Outbox) {
        self.complete_read(ReadToken { is_aborted: true, ..token }, None, outbox);
    }

    pub(crate) fn is_cancelled(&self, token: ReadToken) -> bool {
        token.chunk.is_none() && !self.uncancelled_reads.contains_key(&token.key)
    }

    /// Cancels the reads of `request`, or all of `connection` if it is `None`.
    pub(crate) fn cancel_reads(&mut self, connection: ConnectionId, request: Option<RequestId>) {
        let (first, last) = (request.unwrap_or(RequestId(0)), request.unwrap_or(RequestId(!0)));
        let keys = (connection, first, 0)..(connection, last, u64::MAX);
        self.uncancelled_reads.extract_if(keys, |_, _| true).for_each(drop);
    }

    pub(crate) fn cancel_blocks(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        blocks: BlockRange,
    ) {
        let keys = (connection, request, 0)..(connection, request, u64::MAX);
        self.uncancelled_reads.extract_if(keys, |_, read| blocks.contains(*read)).for_each(drop);
    }

    fn send_reply(&mut self, token: ReadToken, slice: Option<Slice>, outbox: &mut Outbox) {
        self.uncancelled_reads.remove(&token.key);
        let ReadToken {
            key: (connection, request, _), priority, deadline, block_count, chunk, ..
        } = token;
        self.pending_block_count -= u64::from(block_count);
        match (slice, chunk) {
            (Some(slice), Some((offset, length))) => {
                let end = slice.payload.len().min((offset + length) as usize);
                let tree = ChunkTree::build(&slice.payload.slice(end.min(offset as usize)..end));
                outbox.send_control(connection, LocateMessage::ChunkTree(tree.into()));
            }
            (None, Some(_)) => {}
            (Some(slice), None) => {
                let message = TransferMessage::Data { request, slice }.into();
                outbox.push(Output::Send { connection, priority, deadline, message });
            }
            (None, None) if token.is_aborted => {}
            (None, None) => {
                let reason = RefusalReason::Missing;
                outbox.send_control(connection, TransferMessage::Refuse { request, reason });
            }
        }
    }
}
