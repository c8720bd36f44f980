//! The reads that wait for the owner's store: their limit, cancellation and order of replies.

mod backlog;
mod recent_reads;
mod reply_order;

use std::{collections::BTreeMap, ops::Range};

use blindcast_format::{BLOCK_LENGTH, BlockRange, ChunkTree, PackSerial, Slice};
use blindcast_protocol::{
    ConnectionId, Outbox, Output, Priority, RequestId, Timestamp,
    locate::{LocateMessage, TreeRequest},
    transfer::{Read, RefusalReason, TransferMessage},
};

pub(crate) use self::recent_reads::MAX_SEEK_DURATION;
use self::{
    backlog::Backlog,
    recent_reads::RecentReads,
    reply_order::{ReplyKey, ReplyOrder},
};

/// Identifies the reader of one [`EndpointEvent::ReadRequested`](crate::EndpointEvent::ReadRequested).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadToken {
    key: ReplyKey,
    priority: Priority,
    /// See `Output::Send`.
    deadline: Option<Timestamp>,
    serial: PackSerial,
    block_count: u32,
    /// The offset in the slice, and the length, of a chunk whose tree is sent instead of the slice.
    chunk: Option<(u32, u32)>,
}

impl ReadToken {
    pub fn get_priority(&self) -> Priority {
        self.priority
    }
}

#[derive(Debug)]
pub(crate) struct StoreReads {
    pub(crate) backlog: Backlog,
    reply_order: ReplyOrder<(ReadToken, Option<Slice>)>,
    /// The reads of slices whose reader still waits.
    uncancelled_reads: BTreeMap<ReplyKey, (PackSerial, BlockRange)>,
    recent_reads: RecentReads,
}

impl StoreReads {
    pub(crate) fn new() -> Self {
        Self {
            backlog: Backlog::default(),
            reply_order: ReplyOrder::new(),
            uncancelled_reads: BTreeMap::new(),
            recent_reads: RecentReads::default(),
        }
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
        self.backlog.add_read(read.priority, blocks.len());
        let deadline = (read.priority <= Priority::Seek)
            .then(|| self.recent_reads.assign_deadline(now, read.pack.serial, blocks));
        let key = self.reply_order.reserve_reply(connection, read.request);
        self.uncancelled_reads.insert(key, (read.pack.serial, blocks));
        ReadToken {
            key,
            priority: read.priority,
            deadline,
            serial: read.pack.serial,
            block_count: blocks.len(),
            chunk: None,
        }
    }

    /// Registers `blocks`, which cover the chunk whose tree `request` names.
    pub(crate) fn start_tree_read(
        &mut self,
        connection: ConnectionId,
        request: &TreeRequest,
        blocks: BlockRange,
    ) -> ReadToken {
        self.backlog.add_read(Priority::Seek, blocks.len());
        ReadToken {
            key: self.reply_order.reserve_reply(connection, RequestId(0)),
            priority: Priority::Seek,
            deadline: None,
            serial: request.pack.serial,
            block_count: blocks.len(),
            chunk: Some((request.offset % BLOCK_LENGTH, request.length)),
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

    pub(crate) fn is_cancelled(&self, token: ReadToken) -> bool {
        token.chunk.is_none() && !self.uncancelled_reads.contains_key(&token.key)
    }

    /// Cancels the reads of `request`, or all of `connection` if it is `None`.
    pub(crate) fn cancel_reads(&mut self, connection: ConnectionId, request: Option<RequestId>) {
        let (first, last) = (request.unwrap_or(RequestId(0)), request.unwrap_or(RequestId(!0)));
        let keys = (connection, first, 0)..(connection, last, u64::MAX);
        self.cancel_matching_reads(keys, |_| true);
    }

    pub(crate) fn cancel_blocks(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        blocks: BlockRange,
    ) {
        let keys = (connection, request, 0)..(connection, request, u64::MAX);
        self.cancel_matching_reads(keys, |read| blocks.contains(read));
    }

    fn cancel_matching_reads(
        &mut self,
        keys: Range<ReplyKey>,
        is_match: impl Fn(BlockRange) -> bool,
    ) {
        let cancelled = self.uncancelled_reads.extract_if(keys, |_, read| is_match(read.1));
        cancelled.for_each(|(_, (serial, blocks))| self.backlog.cancel_read(serial, blocks.len()));
    }

    fn send_reply(&mut self, token: ReadToken, slice: Option<Slice>, outbox: &mut Outbox) {
        let ReadToken {
            key: (connection, request, _),
            priority,
            deadline,
            serial,
            block_count,
            chunk,
        } = token;
        self.backlog.remove_read(priority, block_count);
        if self.is_cancelled(token) {
            return self.backlog.remove_cancellation(serial, block_count);
        }
        self.uncancelled_reads.remove(&token.key);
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
            (None, None) => {
                let reason = RefusalReason::Missing;
                outbox.send_control(connection, TransferMessage::Refuse { request, reason });
            }
        }
    }
}
