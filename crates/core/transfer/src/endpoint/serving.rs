//! Answers reads from the owner's store or from the memory cache.

use std::collections::BTreeMap;

use blindcast_format::{BLOCK_LENGTH, BlockRange, ChunkTree, MAX_CHUNK_LENGTH, Slice};
use blindcast_protocol::{
    ConnectionId, Output, Priority, RequestId, Timestamp,
    locate::{LocateMessage, TreeRequest},
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage},
};

use super::{Endpoint, EndpointEvent, reply_order::ReplyKey};

/// Concurrent cache fills above which a caching peer replies `Busy`.
const MAX_FILL_COUNT: usize = 256;

/// Blocks that wait for the store, above which reads on data channels are refused as `Busy`. Routers
/// limit their own reads, which wait behind these blocks, and are the fallback of a refused reader.
const MAX_PENDING_BLOCK_COUNT: u64 = (32 << 20) / BLOCK_LENGTH as u64;

/// The blocks of each read that waits for the store.
pub(super) type StoreReads = BTreeMap<ReplyKey, BlockRange>;

/// Identifies the reader of one [`EndpointEvent::ReadRequested`].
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

impl Endpoint {
    /// Sends `slice`, or reports the pack as missing if it is `None`.
    pub fn complete_read(&mut self, token: ReadToken, slice: Option<Slice>) {
        for (token, slice) in self.reply_order.complete_reply(token.key, (token, slice)) {
            self.send_reply(token, slice);
        }
    }

    /// Returns whether the reader has cancelled the pending read or has disconnected.
    pub fn is_read_cancelled(&self, token: ReadToken) -> bool {
        token.chunk.is_none() && !self.uncancelled_reads.contains_key(&token.key)
    }

    /// Ends a cancelled read without a reply.
    pub fn abort_read(&mut self, token: ReadToken) {
        self.complete_read(ReadToken { is_aborted: true, ..token }, None);
    }

    fn send_reply(&mut self, token: ReadToken, slice: Option<Slice>) {
        self.uncancelled_reads.remove(&token.key);
        let ReadToken {
            key: (connection, request, _), priority, deadline, block_count, chunk, ..
        } = token;
        self.pending_block_count -= u64::from(block_count);
        match (slice, chunk) {
            (Some(slice), Some((offset, length))) => {
                let end = slice.payload.len().min((offset + length) as usize);
                let tree = ChunkTree::build(&slice.payload.slice(end.min(offset as usize)..end));
                self.outbox.send_control(connection, LocateMessage::ChunkTree(tree.into()));
            }
            (None, Some(_)) => {}
            (Some(slice), None) => {
                let message = TransferMessage::Data { request, slice }.into();
                self.outbox.push(Output::Send { connection, priority, deadline, message });
            }
            (None, None) if token.is_aborted => {}
            (None, None) => self.refuse_read(connection, request, RefusalReason::Missing),
        }
    }

    /// Returns the stored bytes that seeks may still be waiting for.
    pub fn count_recent_seek_bytes(&self, now: Timestamp) -> u64 {
        self.recent_reads.count_bytes(now)
    }

    /// Replaces the limit on other peers' channels, whose default suits a browser.
    pub fn set_max_incoming_count(&mut self, channel_count: usize) {
        self.dialer.channels.max_incoming_count = channel_count;
    }

    /// While `is_serving` is false, the endpoint refuses reads and incoming channels.
    pub fn set_serving(&mut self, now: Timestamp, is_serving: bool) {
        self.is_serving = is_serving;
        if !is_serving {
            self.dialer
                .channels
                .list_incoming()
                .into_iter()
                .for_each(|connection| self.close_channel(now, connection));
        }
        self.process_changes(now);
    }

    pub(super) fn handle_read(&mut self, now: Timestamp, connection: ConnectionId, mut read: Read) {
        if let Err(reason) = self.authorize_read(now, connection, &mut read) {
            return self.refuse_read(connection, read.request, reason);
        }
        self.record_transfer(now);
        let byte_count = u64::from(read.get_block_count()) * u64::from(BLOCK_LENGTH);
        self.access_link.record_read(read.priority, byte_count);
        self.access_link.record_reader(now, connection);
        match read.origin {
            ReadOrigin::Store
                if self.pending_block_count >= MAX_PENDING_BLOCK_COUNT
                    && self.dialer.channels.contains(connection) =>
            {
                self.refuse_read(connection, read.request, RefusalReason::Busy);
            }
            ReadOrigin::Store => {
                self.pending_block_count += u64::from(read.get_block_count());
                let Read { request, pack, priority, .. } = read;
                let create_event = |blocks: BlockRange| {
                    let deadline = (priority <= Priority::Seek)
                        .then(|| self.recent_reads.assign_deadline(now, pack.serial, blocks));
                    let token = ReadToken {
                        deadline,
                        key: self.reply_order.reserve_reply(connection, request),
                        priority,
                        block_count: blocks.len(),
                        chunk: None,
                        is_aborted: false,
                    };
                    self.uncancelled_reads.insert(token.key, blocks);
                    EndpointEvent::ReadRequested { token, pack, blocks }
                };
                self.events.extend(read.slices.into_iter().map(create_event));
            }
            ReadOrigin::Upstream
                if self.is_caching
                    && (self.proxy.get_fill_count() >= MAX_FILL_COUNT
                        || self.proxy.has_max_waiters(connection)) =>
            {
                self.refuse_read(connection, read.request, RefusalReason::Busy);
            }
            ReadOrigin::Upstream if self.is_caching => {
                if let Some(upstream_read) =
                    self.proxy.handle_read(now, Some(connection), read, &mut self.outbox)
                {
                    self.start_fill(now, upstream_read);
                }
            }
            ReadOrigin::Upstream
            | ReadOrigin::UpstreamIfIdle
            | ReadOrigin::HoldersIfIdle
            | ReadOrigin::Relay(_)
            | ReadOrigin::Holders => {
                self.refuse_read(connection, read.request, RefusalReason::Denied)
            }
        }
    }

    /// A router needs no capability on its own session, on which it names the key that signs them.
    fn authorize_read(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        read: &mut Read,
    ) -> Result<(), RefusalReason> {
        if !self.is_serving || !read.is_valid() {
            return Err(RefusalReason::Denied);
        }
        if !self.dialer.channels.contains(connection) {
            return Ok(());
        }
        let reader = self.dialer.channels.get_peer(connection).ok_or(RefusalReason::Denied)?;
        self.authorizer.authorize_read(now, &self.clocks, (connection, reader), read)
    }

    /// `connection` must be a router's.
    pub(super) fn handle_tree_request(&mut self, connection: ConnectionId, request: &TreeRequest) {
        let TreeRequest { pack, offset, length, .. } = *request;
        let blocks = BlockRange::cover(offset..offset.saturating_add(length));
        if self.is_serving && length <= MAX_CHUNK_LENGTH && pack.get_all_blocks().contains(blocks) {
            self.pending_block_count += u64::from(blocks.len());
            let token = ReadToken {
                key: self.reply_order.reserve_reply(connection, RequestId(0)),
                priority: Priority::Seek,
                deadline: None,
                block_count: blocks.len(),
                chunk: Some((offset % BLOCK_LENGTH, length)),
                is_aborted: false,
            };
            self.events.push_back(EndpointEvent::ReadRequested { token, pack, blocks });
        }
    }

    pub(super) fn handle_prefetch(&mut self, now: Timestamp, read: Read) {
        if self.is_serving
            && self.is_caching
            && read.is_valid()
            && let Some(upstream_read) = self.proxy.handle_read(now, None, read, &mut self.outbox)
        {
            self.start_fill(now, upstream_read);
        }
    }

    pub(super) fn cancel_reads(&mut self, connection: ConnectionId, request: Option<RequestId>) {
        let (first, last) = (request.unwrap_or(RequestId(0)), request.unwrap_or(RequestId(!0)));
        let keys = (connection, first, 0)..(connection, last, u64::MAX);
        self.uncancelled_reads.extract_if(keys, |_, _| true).for_each(drop);
        let fills = self.proxy.cancel_reads(connection, request, &mut self.outbox);
        fills.into_iter().for_each(|fill| self.cancel_fetch(fill));
    }

    pub(super) fn cancel_blocks(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        blocks: BlockRange,
    ) {
        let keys = (connection, request, 0)..(connection, request, u64::MAX);
        self.uncancelled_reads.extract_if(keys, |_, read| blocks.contains(*read)).for_each(drop);
        let fills = self.proxy.cancel_blocks(
            connection,
            request,
            blocks,
            &mut self.fetcher,
            &mut self.outbox,
        );
        fills.into_iter().for_each(|fill| self.cancel_fetch(fill));
    }

    fn refuse_read(&mut self, connection: ConnectionId, request: RequestId, reason: RefusalReason) {
        self.outbox.send_control(connection, TransferMessage::Refuse { request, reason });
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackRef, PackSerial, SigningKey};

    use super::{
        super::{EndpointConfig, Role},
        *,
    };

    #[test]
    fn cancellation_marks_only_the_store_reads_that_it_names() {
        let urls = vec!["ws://127.0.0.1:1".to_owned()];
        let config = EndpointConfig::new(urls, SigningKey::from_seed(&[1; 32]), Role::Tab, 1);
        let mut endpoint = Endpoint::new(config, Timestamp(0));
        let slices = [0, 1].map(|start| BlockRange { start, end: start + 1 });
        for (connection, request) in [(1, 1), (1, 2), (2, 1)] {
            let read = Read {
                deadline: None,
                request: RequestId(request),
                pack: PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 << 20 },
                slices: slices.to_vec(),
                priority: Priority::Seek,
                origin: ReadOrigin::Store,
                capability: None,
            };
            endpoint.handle_read(Timestamp(0), ConnectionId(connection), read);
        }
        let list_cancelled = |endpoint: &Endpoint| {
            let states = endpoint.events.iter().filter_map(|event| match event {
                EndpointEvent::ReadRequested { token, .. } => {
                    Some(endpoint.is_read_cancelled(*token))
                }
                _ => None,
            });
            states.map(u8::from).collect::<Vec<_>>()
        };
        endpoint.cancel_blocks(ConnectionId(1), RequestId(1), slices[1]);
        assert_eq!(list_cancelled(&endpoint), [0, 1, 0, 0, 0, 0]);
        endpoint.cancel_reads(ConnectionId(1), Some(RequestId(2)));
        assert_eq!(list_cancelled(&endpoint), [0, 1, 1, 1, 0, 0]);
        endpoint.cancel_reads(ConnectionId(1), None);
        assert_eq!(list_cancelled(&endpoint), [1, 1, 1, 1, 0, 0]);
    }
}
