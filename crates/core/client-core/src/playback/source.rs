//! Starts and cancels the reads of a stream's loads.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, MerkleRoot};
use blindcast_protocol::Timestamp;
use blindcast_title::OpenTitle;

use super::{
    load::{Load, LoadState},
    writer::ChunkWriter,
};
use crate::reader::{ChunkPosition, ReadId, ReadOptions, ReadProgress, Reader};

/// The part of [`Reader`] that a stream uses.
pub trait ChunkSource {
    fn start_read(
        &mut self,
        now: Timestamp,
        root: MerkleRoot,
        chunks: &[ChunkPosition],
        options: ReadOptions,
    ) -> ReadId;
    fn cancel_read(&mut self, read: ReadId);
    /// Cancels a read whose bytes in flight would delay a seek.
    fn abort_read(&mut self, _now: Timestamp, read: ReadId) {
        self.cancel_read(read);
    }
    /// Returns `None` until the read's chunks are located.
    fn get_progress(&self, read: ReadId) -> Option<ReadProgress>;
    /// Returns the rate that the link has shown, which may be less than its capacity.
    fn get_downlink_bit_s(&self) -> Option<f64>;
    /// Returns whether that rate is the link's capacity, which is known only for a slow link.
    fn is_downlink_slow(&self) -> bool;
    /// Returns the time for which the gateway has lately said that urgent bytes wait.
    fn get_router_delay(&self, now: Timestamp) -> Duration;
    /// See [`Reader::is_router_busy`].
    fn is_router_busy(&self) -> bool;
    /// Returns the round-trip time to the nearest router.
    fn get_rtt(&self) -> Duration;
    /// Returns the bytes that the link carries for a read beyond its chunks.
    fn get_read_overhead_bytes(&self) -> u32;
}

impl ChunkSource for Reader {
    fn start_read(
        &mut self,
        now: Timestamp,
        root: MerkleRoot,
        chunks: &[ChunkPosition],
        options: ReadOptions,
    ) -> ReadId {
        self.read_with_options(now, root, chunks, options)
    }

    fn cancel_read(&mut self, read: ReadId) {
        self.cancel(read);
    }

    fn abort_read(&mut self, now: Timestamp, read: ReadId) {
        self.abort(now, read);
    }

    fn get_progress(&self, read: ReadId) -> Option<ReadProgress> {
        self.get_read_progress(read)
    }

    fn get_downlink_bit_s(&self) -> Option<f64> {
        self.get_downlink_bytes_per_s().map(|bytes_per_s| 8.0 * bytes_per_s)
    }

    fn is_downlink_slow(&self) -> bool {
        self.get_endpoint().is_downlink_slow()
    }

    fn get_router_delay(&self, now: Timestamp) -> Duration {
        let endpoint = self.get_endpoint();
        let gateway = endpoint.list_request_routers().first().copied();
        let load = gateway.and_then(|router| endpoint.get_router_load(now, router));
        load.map_or(Duration::ZERO, |load| load.request_delay.saturating_add(load.backlog))
    }

    fn is_router_busy(&self) -> bool {
        Reader::is_router_busy(self)
    }

    fn get_rtt(&self) -> Duration {
        self.get_endpoint().get_gateway_rtt().unwrap_or_default()
    }

    /// The rest of the chunks' first and last blocks, a router's reply, and handshakes. That is an eighth of
    /// a 1.5 Mbit/s link (journal/browser-seek-phases.md).
    fn get_read_overhead_bytes(&self) -> u32 {
        3 * BLOCK_LENGTH
    }
}

pub(super) fn start_read(
    now: Timestamp,
    source: &mut impl ChunkSource,
    title: &OpenTitle,
    load: &mut Load<impl ChunkWriter>,
    options: ReadOptions,
) {
    let chunks: Vec<_> = load.variant.iter_tracks().map(|track| (track, load.segment)).collect();
    load.set_read(
        now,
        source.start_read(now, title.get_header().get_root(), &chunks, options),
        options.deadline,
    );
}

pub(super) fn cancel_reads<W>(
    source: &mut impl ChunkSource,
    loads: impl IntoIterator<Item = Load<W>>,
) {
    for load in loads {
        if let LoadState::Reading(read) = load.state {
            source.cancel_read(read);
        }
    }
}
