//! The viewer's state machine. It returns ciphertext that is verified against a title's Merkle
//! root, or an explicit error, and holds no decryption key.

mod error;
mod gateway;
mod later_segments;
mod locating;
mod peers;
mod preloaded;
mod premiere;
mod progress;
mod read;
mod titles;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindcast_format::{MerkleRoot, Ticket, VerifiedChunk, VerifiedHeader, VerifiedPart};
pub use blindcast_protocol::locate::{ChunkPosition, Denial, ReadMode};
use blindcast_protocol::{
    Input, Message, Node, Output, Priority, RequestId, RouterId, Timestamp,
    locate::{LocateMessage, RouterLoad},
    seek_layout::SeekLayout,
    signal::PREPARED_OFFER_COUNT,
    transfer::TransferMessage,
};
use blindcast_transfer::{Endpoint, EndpointEvent};
pub use blindcast_transfer::{EndpointConfig, TransferTotals};
use serde::{Deserialize, Serialize};

pub use crate::reader::{
    error::{ReadError, ReplyError},
    progress::ReadProgress,
};
use crate::reader::{read::ActiveRead, titles::Title};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    pub mode: ReadMode,
    /// For playback: bytes that data channels would deliver later than this are relayed.
    pub deadline: Option<Duration>,
    /// For a seek: the share of the bytes that the first frame needs.
    pub urgent_percent: u8,
    /// For a seek: the needed parts of one chunk.
    pub layout: Option<SeekLayout>,
    /// For playback or a download: the read completes only if holders, not caches, deliver every block.
    pub bypasses_caches: bool,
    /// For a seek: it only continues playback whose buffer is empty, so it yields to other seeks at a busy router.
    pub is_continuation: bool,
}

impl ReadOptions {
    pub fn new(mode: ReadMode) -> Self {
        Self {
            mode,
            deadline: None,
            urgent_percent: 0,
            layout: None,
            bypasses_caches: false,
            is_continuation: false,
        }
    }

    fn get_layout(&self, chunk_index: usize) -> Option<SeekLayout> {
        let is_seek = self.mode == ReadMode::Seek;
        self.layout.filter(|layout| is_seek && usize::from(layout.chunk_index) == chunk_index)
    }
}

#[derive(Debug)]
pub enum ReaderEvent {
    /// Answers each [`Reader::open_title`], unless `OpenFailed` does.
    TitleOpened {
        header: VerifiedHeader,
    },
    OpenFailed {
        root: MerkleRoot,
        error: ReadError,
    },
    /// The next bytes of the chunk at `index` of a seek, or of the head or the tail of its layout. They
    /// cover all that the seek needs before `ReadCompleted`.
    ReadProgressed {
        read: ReadId,
        index: usize,
        part: VerifiedPart,
    },
    /// `chunks` are in the order of the request, without one of which a layout has skipped a part.
    ReadCompleted {
        read: ReadId,
        chunks: Vec<VerifiedChunk>,
        report: ReadReport,
    },
    ReadFailed {
        read: ReadId,
        error: ReadError,
    },
}

/// The phases of a completed read. Durations count from its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReport {
    /// Until a router had named the sources.
    pub located: Duration,
    /// Until the first data channel was open, or `None` if none was.
    pub connected: Option<Duration>,
    pub first_slice: Duration,
    pub completed: Duration,
    pub chunk_bytes: u64,
    /// Received over data channels and from routers, duplicates included.
    pub direct_bytes: u64,
    pub relayed_bytes: u64,
    pub path_count: u32,
    /// Locate requests, hedges included.
    pub locate_count: u32,
    /// Whether the chunks came from caches of hot content and not from their holders.
    pub is_cached: bool,
    /// The router that named the sources, and the load in its reply.
    pub router: Option<(RouterId, RouterLoad)>,
}

#[derive(Debug)]
pub struct Reader {
    endpoint: Endpoint,
    titles: BTreeMap<MerkleRoot, Title>,
    reads: BTreeMap<ReadId, ActiveRead>,
    preloaded: BTreeMap<(MerkleRoot, ChunkPosition), VerifiedChunk>,
    last_request: u64,
    /// The `is_caching` of an `allow_peers_if_busy` that has not taken effect.
    deferred_caching: Option<bool>,
    is_router_busy: bool,
    /// `None` once a read has started.
    idle_gateway: Option<Option<RouterId>>,
    /// See [`Self::should_await_offers`].
    is_awaiting_offers: bool,
    /// The time of the latest input or timeout, which are frequent during a seek.
    last_active_at: Timestamp,
    events: VecDeque<ReaderEvent>,
}

impl Reader {
    /// `config.is_caching` opts in to serving other viewers.
    pub fn new(config: EndpointConfig, now: Timestamp) -> Self {
        let mut endpoint = Endpoint::new(config, now);
        endpoint.schedule_gateway_return(now);
        endpoint.set_prepared_offer_count(now, PREPARED_OFFER_COUNT);
        Self {
            endpoint,
            titles: BTreeMap::new(),
            reads: BTreeMap::new(),
            preloaded: BTreeMap::new(),
            last_request: 0,
            deferred_caching: None,
            is_router_busy: false,
            idle_gateway: Some(None),
            is_awaiting_offers: false,
            last_active_at: now,
            events: VecDeque::new(),
        }
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// See [`Endpoint::get_downlink_bytes_per_s`].
    pub fn get_downlink_bytes_per_s(&self) -> Option<f64> {
        self.endpoint.get_downlink_bytes_per_s()
    }

    /// Opens the ticket's revision. For an open revision it replaces the ticket, and reads go on.
    pub fn open_title(&mut self, now: Timestamp, ticket: Ticket) {
        self.start_open(now, ticket);
    }

    /// Reads up to 32 `chunks` of a revision for which `open_title` has been called.
    pub fn read(
        &mut self,
        now: Timestamp,
        root: MerkleRoot,
        chunks: &[ChunkPosition],
        mode: ReadMode,
    ) -> ReadId {
        self.read_with_options(now, root, chunks, ReadOptions::new(mode))
    }

    pub fn read_with_options(
        &mut self,
        now: Timestamp,
        root: MerkleRoot,
        chunks: &[ChunkPosition],
        options: ReadOptions,
    ) -> ReadId {
        let read = ReadId(self.allocate_request().0);
        if options.mode != ReadMode::Prepare && self.complete_preloaded_read(read, root, chunks) {
            return read;
        }
        if options.mode != ReadMode::Prepare {
            self.keep_gateway();
        }
        self.reads.insert(read, ActiveRead::new(now, root, chunks.to_vec(), options));
        if !self.try_start_located_read(now, read) {
            self.send_locate(now, read);
        }
        self.process_endpoint_events(now);
        read
    }

    /// Opens channels to the sources of `chunks`, so that a later read needs no handshake.
    pub fn prepare(&mut self, now: Timestamp, root: MerkleRoot, chunks: &[ChunkPosition]) {
        self.read(now, root, chunks, ReadMode::Prepare);
    }

    /// Ends `read` without an event. Its sources discard the data that they have not sent.
    pub fn cancel(&mut self, read: ReadId) {
        if self.reads.get(&read).is_some_and(|active| active.is_overdue(self.last_active_at)) {
            self.report_seek_latency(self.last_active_at, read);
        }
        self.remove_read(read);
    }

    fn remove_read(&mut self, read: ReadId) {
        if let Some(mut active) = self.reads.remove(&read) {
            active.cancel_requests(read, &mut self.endpoint);
            active.cancel_fetches(&mut self.endpoint);
            active.offers.iter().for_each(|offer| self.endpoint.release_offer(offer.id));
        }
    }

    /// Like [`Self::cancel`], but also frees the downlink at the cost of the read's channels.
    pub fn abort(&mut self, now: Timestamp, read: ReadId) {
        for part in self.reads.get(&read).into_iter().flat_map(|active| &active.parts) {
            self.endpoint.abort_fetch(now, part.fetch);
        }
        self.cancel(read);
    }

    fn allocate_request(&mut self) -> RequestId {
        self.last_request += 1;
        RequestId(self.last_request)
    }

    fn fail_read(&mut self, read: ReadId, error: ReadError) {
        if self.reads.get(&read).is_some_and(|active| active.options.mode != ReadMode::Prepare) {
            self.events.push_back(ReaderEvent::ReadFailed { read, error });
        }
        self.cancel(read);
    }

    fn create_unreachable_error(&self) -> ReadError {
        if let Some(mismatch) = self.endpoint.get_required_upgrade() {
            return ReadError::UpgradeRequired(mismatch);
        }
        ReadError::RouterUnreachable(
            self.endpoint.get_last_error().unwrap_or("the request timed out").to_owned(),
        )
    }

    fn process_endpoint_events(&mut self, now: Timestamp) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                EndpointEvent::SessionsChanged { .. } | EndpointEvent::HelloSent { .. } => {
                    if let EndpointEvent::HelloSent { router } = event {
                        self.reads
                            .values_mut()
                            .for_each(|active| _ = active.remove_request(router));
                    }
                    self.replace_idle_lanes(now);
                    self.open_titles_on_new_routers(now);
                    self.resend_lost_locates(now);
                    self.offer_sharing();
                }
                EndpointEvent::HeaderReceived { request, header, load } => {
                    self.record_uplink_price(now, &load);
                    self.handle_early_header(now, request, *header)
                }
                EndpointEvent::ReachabilityChanged { .. } => self.offer_sharing(),
                EndpointEvent::Message { router, message: Message::Locate(message) } => {
                    self.handle_reply(now, router, message)
                }
                EndpointEvent::FetchCompleted { fetch, payload, report, .. } => {
                    self.handle_fetch_completed(now, fetch, &payload, report)
                }
                EndpointEvent::FetchProgressed { fetch } => self.handle_fetch_progress(now, fetch),
                EndpointEvent::FetchStarved { fetch } => {
                    self.endpoint.check_routers(now);
                    self.find_read(fetch).into_iter().for_each(|read| self.send_locate(now, read));
                }
                EndpointEvent::FetchFailed { fetch, error } => {
                    self.find_read(fetch)
                        .into_iter()
                        .for_each(|read| self.retry_read(now, read, error.clone().into()));
                }
                EndpointEvent::SourceFailed { peer, pack, fault } => {
                    self.endpoint.send_to_gateway(
                        Priority::Control,
                        LocateMessage::Report { peer, pack, fault },
                    );
                }
                EndpointEvent::ReadRequested { token, .. } => {
                    self.endpoint.complete_read(token, None)
                }
                EndpointEvent::SessionRefused { .. }
                | EndpointEvent::UplinkChanged { .. }
                | EndpointEvent::Message { .. } => {}
            }
        }
        self.send_awaiting_locates(now);
    }

    fn handle_reply(&mut self, now: Timestamp, router: RouterId, message: LocateMessage) {
        match message {
            LocateMessage::Opened { request, header, load } => {
                self.endpoint.record_router_load(now, router, *load);
                self.record_uplink_price(now, &load);
                self.handle_opened(now, router, request, Ok(header.map(|header| *header)))
            }
            LocateMessage::OpenRefused { request, denial } => {
                self.handle_opened(now, router, request, Err(denial))
            }
            LocateMessage::Located(mut located) => {
                self.endpoint.record_router_load(now, router, located.load);
                self.handle_located(now, router, &mut located);
                for push in located.pushes {
                    let cancel = TransferMessage::Cancel { request: push.request };
                    self.endpoint.send_to_router(push.router, Priority::Control, cancel);
                }
                self.record_uplink_price(now, &located.load);
                self.request_missing_lanes(now, ReadId(located.request.0));
            }
            LocateMessage::ChunkTree(tree) => self.handle_chunk_tree(now, &tree),
            LocateMessage::LocateRefused { request, denial } => {
                self.handle_denial(now, router, ReadId(request.0), denial)
            }
            // Only the gateway assigns the lanes.
            LocateMessage::Premiere { root, duration }
                if self.endpoint.list_request_routers().first() == Some(&router) =>
            {
                self.handle_premiere(now, root, duration)
            }
            _ => {}
        }
    }

    fn offer_sharing(&mut self) {
        if self.endpoint.is_caching()
            && self.endpoint.get_reachability() == Some(true)
            && let Some(rtt) = self.endpoint.get_gateway_rtt()
        {
            let rtt_ms = rtt.as_millis().try_into().unwrap_or(u16::MAX);
            self.endpoint.send_to_gateway(Priority::Control, LocateMessage::Share { rtt_ms });
        }
    }
}

impl Node for Reader {
    type Event = ReaderEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.last_active_at = now;
        self.endpoint.handle_input(now, input);
        self.process_endpoint_events(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.last_active_at = now;
        self.endpoint.handle_timeout(now);
        self.process_endpoint_events(now);
        self.handle_open_timeouts(now);
        self.handle_locate_timeouts(now);
        self.warm_premieres(now);
        self.process_endpoint_events(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        let mut output = self.endpoint.poll_output()?;
        if let Output::Connect { connection, early_open, .. } = &mut output
            && self.endpoint.is_session_attempt(*connection)
        {
            *early_open = self.create_early_open();
        }
        Some(output)
    }

    fn poll_event(&mut self) -> Option<ReaderEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let read_timeouts = self.reads.values().filter_map(ActiveRead::get_locate_time);
        let title_timeouts = self.titles.values().filter_map(Title::get_timeout);
        read_timeouts.chain(title_timeouts).chain(self.endpoint.poll_timeout()).min()
    }
}
