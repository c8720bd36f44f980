//! One read: verifies the router's reply, fetches block ranges and verifies the chunks in them.

use std::{ops::Range, time::Duration};

use blindcast_format::{
    BLOCK_LENGTH, BlockRange, MAX_PACK_LENGTH, MerkleRoot, PackRef, Payload, VerifiedChunk,
    VerifiedHeader, VerifiedLeaf,
};
use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    locate::{
        ChunkPosition, LocateMessage, Located, Push, ReadMode, get_chunk_blocks, list_block_ranges,
    },
    signal::{PreparedOffer, Source},
};
use blindcast_transfer::{Endpoint, FetchId, FetchReport, SeekRequest, SourceSet};

use crate::reader::{
    ReadError, ReadId, ReadOptions, ReadReport, Reader, ReaderEvent, ReplyError,
    progress::ChunkProgress,
};

/// Bounds the deadline that a router names for a seek.
const MAX_SEEK_DEADLINE: Duration = Duration::from_millis(1600);

/// A seek that fails or is canceled after this time is reported like one that completes.
const MAX_SEEK_LATENCY: Duration = Duration::from_secs(2);

/// Shorter than the two seconds that the previous segment plays.
pub(crate) const PLAYBACK_DEADLINE: Duration = Duration::from_millis(1500);

/// A failed attempt is repeated until this time after the start.
const INTERACTIVE_RETRY_DURATION: Duration = Duration::from_secs(6);
const DOWNLOAD_RETRY_DURATION: Duration = Duration::from_secs(20);

/// One block range of one pack, and the chunks in it.
#[derive(Debug)]
pub(crate) struct Span {
    pack: PackRef,
    blocks: BlockRange,
    /// The blocks in `blocks` that a seek's layout leaves out.
    skipped: Option<BlockRange>,
    /// Index in the read, leaf and byte offset in the pack.
    pub(crate) chunks: Vec<(usize, VerifiedLeaf, u32)>,
}

impl Span {
    /// Returns the length of the blocks that are fetched.
    pub(crate) fn count_bytes(&self) -> u64 {
        u64::from(
            (self.blocks.len() - self.skipped.map_or(0, |blocks| blocks.len())) * BLOCK_LENGTH,
        )
    }

    /// Returns the pack's `bytes` from the `payload` of a completed fetch, unless some were skipped.
    pub(crate) fn slice_payload(&self, payload: &Payload, bytes: Range<u32>) -> Option<Payload> {
        let skipped = self.skipped.map_or(0..0, |blocks| blocks.to_byte_range(self.pack.length));
        let skipped_length = if skipped.end <= bytes.start { skipped.len() } else { 0 };
        let start = (bytes.start - self.blocks.start * BLOCK_LENGTH) as usize - skipped_length;
        (skipped.end <= bytes.start || bytes.end <= skipped.start)
            .then(|| payload.slice(start..start + bytes.len()))
    }
}

#[derive(Debug)]
pub(crate) struct Part {
    pub(crate) fetch: FetchId,
    pub(crate) span: Span,
    /// The router that named the location.
    pub(crate) router: RouterId,
}

#[derive(Debug)]
pub(crate) struct ActiveRead {
    pub(crate) root: MerkleRoot,
    pub(crate) positions: Vec<ChunkPosition>,
    pub(crate) options: ReadOptions,
    /// Limits the priority that the capability grants to playback.
    pub(crate) max_priority: Priority,
    pub(crate) started_at: Timestamp,
    pub(crate) fails_at: Timestamp,
    /// When to send the next locate request. `None` while no reply is needed.
    pub(crate) locate_at: Option<Timestamp>,
    /// When to repeat the request, for a new capability.
    pub(crate) renew_at: Option<Timestamp>,
    /// The routers that hold an unanswered request, and its send time.
    pub(crate) asked_routers: Vec<(RouterId, Timestamp)>,
    pub(crate) distrusted_router: Option<RouterId>,
    /// The latest request could not ask for lanes.
    pub(crate) was_relay_only: bool,
    pub(crate) offers: Vec<PreparedOffer>,
    pub(crate) parts: Vec<Part>,
    chunks: Vec<Option<VerifiedChunk>>,
    /// Of each chunk of a seek. Empty for other reads.
    pub(crate) progress: Vec<ChunkProgress>,
    pub(crate) last_error: Option<ReadError>,
    pub(crate) report: ReadReport,
}

impl ActiveRead {
    pub(crate) fn new(
        now: Timestamp,
        root: MerkleRoot,
        positions: Vec<ChunkPosition>,
        options: ReadOptions,
    ) -> Self {
        let mode = options.mode;
        let progress_count = if mode == ReadMode::Seek { positions.len() } else { 0 };
        let retry_duration = if mode == ReadMode::Download {
            DOWNLOAD_RETRY_DURATION
        } else {
            INTERACTIVE_RETRY_DURATION
        };
        Self {
            root,
            chunks: vec![None; positions.len()],
            progress: vec![ChunkProgress::default(); progress_count],
            positions,
            options,
            max_priority: Priority::Control,
            started_at: now,
            fails_at: now + retry_duration,
            locate_at: None,
            renew_at: None,
            asked_routers: Vec::new(),
            distrusted_router: None,
            was_relay_only: false,
            offers: Vec::new(),
            parts: Vec::new(),
            last_error: None,
            report: ReadReport::default(),
        }
    }

    pub(crate) fn is_overdue(&self, now: Timestamp) -> bool {
        self.started_at + MAX_SEEK_LATENCY < now
    }

    pub(crate) fn get_locate_time(&self) -> Option<Timestamp> {
        self.locate_at.or(self.renew_at)
    }

    /// Returns the send time of the request that `router` has answered or lost.
    pub(crate) fn remove_request(&mut self, router: RouterId) -> Option<Timestamp> {
        self.asked_routers
            .extract_if(.., |(asked, _)| *asked == router)
            .next()
            .map(|(_, time)| time)
    }

    pub(crate) fn cancel_requests(&mut self, read: ReadId, endpoint: &mut Endpoint) {
        for (router, _) in self.asked_routers.drain(..) {
            let cancel = LocateMessage::CancelLocate { request: RequestId(read.0) };
            endpoint.send_to_router(router, Priority::Control, cancel);
        }
    }

    pub(crate) fn cancel_fetches(&mut self, endpoint: &mut Endpoint) {
        self.parts.drain(..).for_each(|part| endpoint.cancel_fetch(part.fetch));
    }

    /// Starts the fetches, or adds sources to the running ones.
    pub(crate) fn start_fetches(
        &mut self,
        now: Timestamp,
        router: RouterId,
        header: &VerifiedHeader,
        located: &mut Located,
        lanes: &[Option<Source>],
        endpoint: &mut Endpoint,
    ) -> Result<(), ReplyError> {
        let bypasses_caches = self.options.bypasses_caches;
        let get_sources = |pack: &PackRef| {
            let Some(sources) = located.packs.iter().find(|sources| sources.serial == pack.serial)
            else {
                return SourceSet { bypasses_caches, ..SourceSet::default() };
            };
            let is_hot = sources.is_hot && !bypasses_caches;
            let lanes = if is_hot { lanes.to_vec() } else { Vec::new() };
            let first_hot = located.packs.iter().find(|sources| sources.is_hot);
            let is_first_hot = first_hot.is_some_and(|first| first.serial == pack.serial);
            let complete_lanes =
                located.complete_lanes.map(|is_complete| is_complete && is_first_hot);
            SourceSet {
                holders: sources.holders.clone(),
                lanes,
                complete_lanes,
                is_hot,
                bypasses_caches,
                channel_pushes: Vec::new(),
            }
        };
        if !self.parts.is_empty() {
            self.parts.iter().for_each(|part| {
                let sources = get_sources(&part.span.pack);
                endpoint.set_first_lanes(part.fetch, &sources);
                endpoint.add_sources(now, part.fetch, sources.holders)
            });
            return Ok(());
        }
        self.report.located = now - self.started_at;
        self.report.router = Some((router, located.load));
        for span in self.list_missing_spans(header, located)? {
            let sources = get_sources(&span.pack);
            self.report.is_cached |= sources.is_hot;
            let Span { pack, blocks, .. } = span;
            let fetch = match self.options.mode {
                ReadMode::Seek => {
                    let is_in_span = |push: &mut Push| {
                        push.pack == pack && push.units.iter().all(|unit| blocks.contains(*unit))
                    };
                    let pushes = located.pushes.extract_if(.., is_in_span).collect();
                    let mut channel_pushes = located.channel_pushes.clone();
                    channel_pushes
                        .retain(|push| push.serial == pack.serial && blocks.contains(push.blocks));
                    let sources = SourceSet { channel_pushes, ..sources };
                    let deadline = self.started_at + located.seek_deadline.min(MAX_SEEK_DEADLINE);
                    let (chunks, layout) = (&located.chunks, self.options.layout);
                    endpoint.start_seek(
                        now,
                        SeekRequest { pack, blocks, chunks, layout, sources, deadline, pushes },
                    )
                }
                mode @ (ReadMode::Playback | ReadMode::Download) => {
                    let deadline = (mode == ReadMode::Playback).then(|| {
                        self.started_at
                            + self.options.deadline.unwrap_or(
                                located
                                    .seek_deadline
                                    .clamp(PLAYBACK_DEADLINE, INTERACTIVE_RETRY_DURATION),
                            )
                    });
                    endpoint.start_fetch_with_deadline(
                        now,
                        pack,
                        blocks,
                        located.capability.get_unverified().grant.priority.max(self.max_priority),
                        sources,
                        deadline,
                    )
                }
                ReadMode::Prepare => {
                    endpoint.connect_sources(now, &sources);
                    continue;
                }
            };
            self.parts.push(Part { fetch, span, router });
        }
        Ok(())
    }

    fn list_missing_spans(
        &self,
        header: &VerifiedHeader,
        located: &Located,
    ) -> Result<Vec<Span>, ReplyError> {
        let (expected, actual) = (self.positions.len(), located.chunks.len());
        if expected != actual || expected == 0 {
            return Err(ReplyError::ChunkCountMismatch { expected, actual });
        }
        let mut missing = Vec::new();
        for (index, (&(track, segment), chunk)) in
            self.positions.iter().zip(&located.chunks).enumerate()
        {
            let leaf = header.verify_leaf(track, segment, chunk.leaf, &chunk.proof)?;
            let (pack, offset) = (chunk.pack, chunk.offset);
            let end = offset.saturating_add(leaf.length);
            if end > pack.length || pack.length > MAX_PACK_LENGTH || leaf.length == 0 {
                return Err(ReplyError::OutsidePack { offset, end, pack_length: pack.length });
            }
            if self.chunks[index].is_none() {
                missing.push((index, leaf, chunk));
            }
        }
        let create_span = |(pack, blocks): (PackRef, BlockRange)| {
            let contained = missing.iter().filter(|(.., chunk)| {
                chunk.pack == pack && blocks.contains(get_chunk_blocks(chunk))
            });
            let skipped = (contained.clone())
                .filter_map(|(index, _, chunk)| {
                    Some(self.options.get_layout(*index)?.get_skipped_blocks(chunk))
                })
                .find(|blocks| !blocks.is_empty());
            let chunks = contained.map(|&(index, leaf, chunk)| (index, leaf, chunk.offset));
            Span { pack, blocks, skipped, chunks: chunks.collect() }
        };
        let ranges = list_block_ranges(missing.iter().map(|(.., chunk)| *chunk));
        Ok(ranges.into_iter().map(create_span).collect())
    }

    /// Returns whether `fetch` has skipped a part of a chunk whose other parts no tree can verify.
    fn lacks_tree(&self, fetch: FetchId) -> bool {
        self.parts.iter().any(|part| part.fetch == fetch && part.span.skipped.is_some())
            && (self.options.layout)
                .is_some_and(|layout| !self.progress[usize::from(layout.chunk_index)].has_tree())
    }

    /// Verifies the chunks of the part `fetch`, whose blocks are `payload`.
    fn complete_part(
        &mut self,
        fetch: FetchId,
        payload: &Payload,
        report: FetchReport,
    ) -> Result<(), ReadError> {
        let Some(Part { span, router, .. }) =
            self.parts.extract_if(.., |part| part.fetch == fetch).next()
        else {
            return Ok(());
        };
        let located = self.report.located;
        self.report.connected =
            self.report.connected.or(report.first_channel_delay.map(|delay| located + delay));
        self.report.first_slice = self.report.first_slice.max(located + report.first_slice_delay);
        self.report.direct_bytes += report.direct_bytes;
        self.report.relayed_bytes += report.relayed_bytes;
        self.report.path_count += report.path_count;
        for &(index, leaf, offset) in &span.chunks {
            let Some(bytes) = span.slice_payload(payload, offset..offset + leaf.length) else {
                continue;
            };
            // The blocks match the pack ID, so a mismatch means that the location was wrong.
            let chunk = leaf.verify_chunk(bytes);
            self.chunks[index] = Some(chunk.map_err(|error| ReadError::from_reply(router, error))?);
            self.report.chunk_bytes += u64::from(leaf.length);
        }
        Ok(())
    }
}

impl Reader {
    /// Ignores a `read` that is not a seek.
    pub(crate) fn report_seek_latency(&mut self, now: Timestamp, read: ReadId) {
        let seek = self.reads.get(&read).filter(|active| active.options.mode == ReadMode::Seek);
        let Some(seek) = seek else { return };
        let latency_ms = (now - seek.started_at).as_millis().try_into().unwrap_or(u16::MAX);
        self.endpoint
            .send_to_gateway(Priority::Control, LocateMessage::SeekCompleted { latency_ms });
    }

    pub(crate) fn find_read(&self, fetch: FetchId) -> Option<ReadId> {
        self.reads
            .iter()
            .find(|(_, active)| active.parts.iter().any(|part| part.fetch == fetch))
            .map(|(&read, _)| read)
    }

    pub(crate) fn handle_fetch_completed(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        payload: &Payload,
        report: FetchReport,
    ) {
        let Some(read) = self.find_read(fetch) else { return };
        let active = self.reads.get_mut(&read).expect("find_read returns an active read");
        if active.lacks_tree(fetch) {
            active.options.layout = None;
            active.cancel_fetches(&mut self.endpoint);
            return self.send_locate(now, read);
        }
        let result = self.release_parts(read, fetch, Some(payload));
        let active = self.reads.get_mut(&read).expect("find_read returns an active read");
        if let Err(error) = result.and_then(|()| active.complete_part(fetch, payload, report)) {
            return self.retry_read(now, read, error);
        }
        if active.parts.is_empty() {
            let chunks = active.chunks.drain(..).flatten().collect();
            let report = ReadReport { completed: now - active.started_at, ..active.report };
            self.report_seek_latency(now, read);
            self.remove_read(read);
            self.events.push_back(ReaderEvent::ReadCompleted { read, chunks, report });
        }
    }
}
