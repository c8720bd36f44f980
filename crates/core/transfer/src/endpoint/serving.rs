//! Answers reads from the owner's store or from the memory cache.

use blindcast_format::{BLOCK_LENGTH, BlockRange, MAX_CHUNK_LENGTH, Slice};
use blindcast_protocol::{
    ConnectionId, RequestId, Timestamp,
    locate::{LocateMessage, SceneCopy, TreeRequest},
    transfer::{Read, ReadOrigin, RefusalReason, TransferMessage, UNREPORTED_PREFETCH},
};

use super::{Endpoint, EndpointEvent};
use crate::{UpstreamRead, store_reads::ReadToken};

/// Concurrent cache fills above which a caching peer replies `Busy`.
const MAX_FILL_COUNT: usize = 256;

/// Prefetches that wait for their report. One whose fill has failed stays until later ones displace it.
const MAX_REPORTED_PREFETCH_COUNT: usize = 8;

impl Endpoint {
    /// Sends `slice`, or reports the pack as missing if it is `None`. A cancelled read gets no reply.
    pub fn complete_read(&mut self, token: ReadToken, slice: Option<Slice>) {
        self.store_reads.complete_read(token, slice, &mut self.outbox);
    }

    /// Returns whether the reader has cancelled the pending read or has disconnected.
    pub fn is_read_cancelled(&self, token: ReadToken) -> bool {
        self.store_reads.is_cancelled(token)
    }

    /// Returns the stored bytes that seeks may still be waiting for.
    pub fn count_recent_seek_bytes(&self, now: Timestamp) -> u64 {
        self.store_reads.count_recent_seek_bytes(now)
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
        self.access_link.record_read(now, read.priority, byte_count);
        self.access_link.record_reader(now, connection);
        match read.origin {
            ReadOrigin::Store
                if !self
                    .store_reads
                    .backlog
                    .admits_read(&read, self.dialer.channels.contains(connection)) =>
            {
                self.refuse_read(connection, read.request, RefusalReason::Busy);
            }
            ReadOrigin::Store => {
                for &blocks in &read.slices {
                    let token = self.store_reads.start_slice_read(now, connection, &read, blocks);
                    self.events.push_back(EndpointEvent::ReadRequested {
                        token,
                        pack: read.pack,
                        blocks,
                    });
                }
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
            | ReadOrigin::UncachedHolders
            | ReadOrigin::UncachedRelay(_)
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

    /// `connection` must be a router's. A tree only shortens a seek, so a refusal needs no reply.
    pub(super) fn handle_tree_request(&mut self, connection: ConnectionId, request: &TreeRequest) {
        let TreeRequest { pack, offset, length, .. } = *request;
        let blocks = BlockRange::cover(offset..offset.saturating_add(length));
        if self.is_serving
            && self.store_reads.backlog.admits_tree()
            && length <= MAX_CHUNK_LENGTH
            && pack.get_all_blocks().contains(blocks)
        {
            let token = self.store_reads.start_tree_read(connection, request, blocks);
            self.events.push_back(EndpointEvent::ReadRequested { token, pack, blocks });
        }
    }

    pub(super) fn handle_prefetch(&mut self, now: Timestamp, connection: ConnectionId, read: Read) {
        if let Some(upstream_read) = self.admit_prefetch(now, connection, read) {
            self.start_fill(now, upstream_read);
        }
    }

    pub(super) fn copy_scene(&mut self, now: Timestamp, connection: ConnectionId, copy: SceneCopy) {
        if let Some(upstream_read) = self.admit_prefetch(now, connection, copy.read) {
            let deadline = upstream_read.deadline.unwrap_or(now);
            self.fill_from_lanes(now, upstream_read, copy.lanes.to_vec(), deadline);
        }
    }

    /// Returns the blocks of `read` that this cache neither has nor fetches.
    fn admit_prefetch(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        read: Read,
    ) -> Option<UpstreamRead> {
        if !(self.is_serving && self.is_caching && read.is_valid()) {
            return None;
        }
        if read.request != UNREPORTED_PREFETCH {
            self.reported_prefetches.truncate(MAX_REPORTED_PREFETCH_COUNT - 1);
            self.reported_prefetches.push_front((connection, read.clone()));
            self.report_prefetches();
        }
        self.proxy.handle_read(now, None, read, &mut self.outbox)
    }

    /// Tells the routers which of their prefetches have ended.
    pub(super) fn report_prefetches(&mut self) {
        self.reported_prefetches.retain(|(connection, read)| {
            let is_cached = self.proxy.has_cached(read.pack, &read.slices);
            if is_cached {
                let request = read.request;
                self.outbox.send_control(*connection, LocateMessage::SceneCopied { request });
            }
            !is_cached
        });
    }

    pub(super) fn cancel_reads(&mut self, connection: ConnectionId, request: Option<RequestId>) {
        self.store_reads.cancel_reads(connection, request);
        let fills = self.proxy.cancel_reads(connection, request, &mut self.outbox);
        fills.into_iter().for_each(|fill| self.cancel_fetch(fill));
    }

    pub(super) fn cancel_blocks(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        blocks: BlockRange,
    ) {
        self.store_reads.cancel_blocks(connection, request, blocks);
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
mod tests;
