//! A viewer that sends a real viewer's requests to its routers, and discards any block.

use std::time::Duration;

use blindcast_format::{BlockRange, SegmentIndex, SigningKey, Ticket, TrackIndex};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Output, PeerAddress, Priority, RequestId, Timestamp,
    locate::{LANE_COUNT, Locate, LocateMessage, Located, ReadMode, list_block_ranges},
    range::{RangeMessage, RangeRead},
    session::Role,
    signal::{OfferId, PreparedOffer, SessionDescription},
    transfer::{Read, ReadOrigin, TransferMessage},
};
use blindcast_transfer::{Endpoint, EndpointConfig, EndpointEvent};
use serde::{Deserialize, Serialize};

use crate::{
    burst::{Burst, Delivery},
    catalog::{DATA_PACK_COUNT, TRACK_COUNT},
    population::poll_output_without_udp,
};

const PLAYBACK_INTERVAL: Duration = Duration::from_secs(2);
const DESCRIPTION_LENGTH: usize = 100;
const BLOCKS_PER_READ: u32 = 4;
/// The endpoint numbers its own connections from 1.
const RANGE_CONNECTION: ConnectionId = ConnectionId(ConnectionId::FIRST_ACCEPTED.0 - 1);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ViewerResult {
    /// Time from the seek to the router's answer.
    pub(crate) locate_latency: Option<Duration>,
    pub(crate) has_range_offer: bool,
    /// Time from the seek to the last block from the range endpoint.
    pub(crate) range_latency: Option<Duration>,
}

pub(crate) struct LoadViewer {
    endpoint: Endpoint,
    ticket: Ticket,
    /// `None` for a viewer that is connected before its seek, and plays without end.
    /// Otherwise it has the viewer's lifetime too.
    burst: Option<(Burst, Duration)>,
    first_segment: u32,
    address: Option<PeerAddress>,
    lanes: Vec<Option<blindcast_format::PeerId>>,
    seek_time: Timestamp,
    /// Request 0 is the seek, and the others continue the playback.
    request_count: u32,
    /// The segments that the latest reply has located in advance, and the viewer has not played.
    later_segment_count: usize,
    /// Requested from the range endpoint, and not yet received.
    missing_block_count: u32,
    pub(crate) result: ViewerResult,
}

fn split_blocks(blocks: BlockRange) -> impl Iterator<Item = BlockRange> {
    let starts = blocks.iter().step_by(BLOCKS_PER_READ as usize);
    starts.map(move |start| BlockRange { start, end: blocks.end.min(start + BLOCKS_PER_READ) })
}

impl LoadViewer {
    pub(crate) fn new(
        router_urls: Vec<String>,
        ticket: Ticket,
        burst: Option<(Burst, Duration)>,
        seek_time: Timestamp,
        now: Timestamp,
    ) -> Self {
        let identity = SigningKey::from_seed(&rand::random());
        let config = EndpointConfig::new(router_urls, identity, Role::Client, rand::random());
        let is_relayed = burst.is_some_and(|(burst, _)| burst.delivery == Delivery::Relay);
        Self {
            endpoint: Endpoint::new(EndpointConfig { is_relay_only: true, ..config }, now),
            ticket,
            burst,
            first_segment: if is_relayed { rand::random_range(0..DATA_PACK_COUNT) } else { 0 },
            address: None,
            lanes: vec![None; LANE_COUNT],
            seek_time,
            request_count: 0,
            later_segment_count: 0,
            missing_block_count: 0,
            result: ViewerResult::default(),
        }
    }

    fn get_delivery(&self) -> Delivery {
        self.burst.map_or(Delivery::Lanes, |(burst, _)| burst.delivery)
    }

    fn has_lanes(&self) -> bool {
        matches!(self.get_delivery(), Delivery::Lanes | Delivery::Range)
    }

    fn get_request_time(&self) -> Option<Timestamp> {
        let Some((Burst { playback_count, .. }, lifetime)) = self.burst else {
            return Some(self.seek_time + PLAYBACK_INTERVAL * self.request_count);
        };
        (self.address.is_some() && self.request_count <= playback_count)
            .then(|| self.seek_time + lifetime * self.request_count / (playback_count + 1))
    }

    fn send_locate(&mut self) {
        let (index, is_seek) = (self.request_count, self.request_count == 0);
        self.request_count += 1;
        if let Some(count) = self.later_segment_count.checked_sub(1) {
            return self.later_segment_count = count;
        }
        let Some(address) = self.address else { return };
        // Outside a burst, a viewer stays at each position for the 30 s of a pack.
        let offset = if self.burst.is_some() { index } else { index / 15 };
        let segment = SegmentIndex((self.first_segment + offset) % DATA_PACK_COUNT);
        let has_lanes = self.has_lanes();
        let create_offer = |id| PreparedOffer {
            id: OfferId(id),
            description: SessionDescription(vec![0; DESCRIPTION_LENGTH].into()),
        };
        let locate = Locate {
            request: RequestId(index.into()),
            root: self.ticket.get_root(),
            chunks: (0..TRACK_COUNT as u16).map(|track| (TrackIndex(track), segment)).collect(),
            mode: if is_seek { ReadMode::Seek } else { ReadMode::Playback },
            offers: (0..LANE_COUNT as u64)
                .filter(|_| is_seek && has_lanes)
                .map(create_offer)
                .collect(),
            urgent_percent: (is_seek && self.get_delivery() == Delivery::Push).then_some(0),
            layout: None,
            other_router: None,
            downlink_bytes_per_s: None,
            is_downlink_slow: false,
            elapsed: Default::default(),
            slack: Default::default(),
            connected_peers: Vec::new(),
            failed_peers: Vec::new(),
            lanes: if has_lanes { self.lanes.clone() } else { Vec::new() },
        };
        self.endpoint.send_to_router(
            address.gateway,
            Priority::Control,
            LocateMessage::Locate(Box::new(locate)),
        );
    }

    fn send_reads(&mut self, located: &Located) {
        let Some(address) = self.address else { return };
        for (pack, blocks) in list_block_ranges(&located.chunks) {
            for slice in split_blocks(blocks) {
                let read = Read {
                    request: located.request,
                    pack,
                    slices: vec![slice],
                    priority: Priority::Playback,
                    deadline: Some(PLAYBACK_INTERVAL),
                    origin: ReadOrigin::Upstream,
                    capability: Some(located.capability.clone()),
                };
                let message = TransferMessage::Read(Box::new(read));
                self.endpoint.send_to_router(address.gateway, Priority::Control, message);
            }
        }
    }

    /// Requests all of the located segment from the first range endpoint that the router offers.
    fn send_range_reads(&mut self, located: &Located) {
        let Some(offer) = located.range_offers.first() else { return };
        let connection = RANGE_CONNECTION;
        self.result.has_range_offer = true;
        self.endpoint.push_output(Output::ConnectRange { connection, url: offer.url.to_string() });
        for (request, (pack, blocks)) in (0..).zip(list_block_ranges(&located.chunks)) {
            self.missing_block_count += blocks.end - blocks.start;
            let read = Read {
                request: RequestId(request),
                pack,
                slices: split_blocks(blocks).collect(),
                priority: Priority::Seek,
                deadline: Some(PLAYBACK_INTERVAL),
                origin: ReadOrigin::Upstream,
                capability: Some(located.capability.clone()),
            };
            self.endpoint.push_output(Output::Send {
                connection,
                priority: Priority::Control,
                deadline: None,
                message: RangeMessage::Read(Box::new(RangeRead { token: offer.token, read }))
                    .into(),
            });
        }
    }

    fn handle_range_input(&mut self, now: Timestamp, input: Input) {
        if let Input::Received {
            message: Message::Transfer(TransferMessage::Data { slice, .. }),
            ..
        } = input
        {
            self.missing_block_count -= slice.blocks.end - slice.blocks.start;
            self.result.range_latency =
                (self.missing_block_count == 0).then(|| now - self.seek_time);
        }
    }

    /// Opens the title on each router that `address` adds. A new gateway gets an unanswered seek again.
    fn set_address(&mut self, address: Option<PeerAddress>) {
        let previous = std::mem::replace(&mut self.address, address);
        let gateways = [previous, address].map(|address| Some(address?.gateway));
        if gateways[0] != gateways[1] && self.result.locate_latency.is_none() {
            self.request_count = 0;
        }
        let routers = address.iter().flat_map(|address| [Some(address.gateway), address.standby]);
        for router in routers.flatten() {
            if previous.is_none_or(|previous| !previous.uses_router(router)) {
                let ticket = Box::new(self.ticket.clone());
                let open = LocateMessage::Open {
                    request: RequestId(0),
                    ticket,
                    needs_header: previous.is_none(),
                };
                self.endpoint.send_to_router(router, Priority::Control, open);
            }
            if previous.is_none() && self.has_lanes() {
                self.endpoint.send_to_router(
                    router,
                    Priority::Control,
                    LocateMessage::FindProbeTargets,
                );
            }
        }
    }

    fn process_events(&mut self, now: Timestamp) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                EndpointEvent::SessionsChanged { address } => self.set_address(address),
                EndpointEvent::Message {
                    message: Message::Locate(LocateMessage::Located(located)),
                    ..
                } => {
                    if self.result.locate_latency.is_none() {
                        self.result.locate_latency = Some(now - self.seek_time);
                        if self.get_delivery() == Delivery::Range {
                            self.send_range_reads(&located);
                        }
                    }
                    if self.get_delivery() == Delivery::Relay {
                        self.send_reads(&located);
                    } else {
                        self.later_segment_count =
                            located.later_chunks.len() / located.chunks.len();
                    }
                    for (lane, cache) in self.lanes.iter_mut().zip(located.lanes) {
                        *lane = cache.map(|cache| cache.get_id()).or(*lane);
                    }
                }
                _ => {}
            }
        }
    }
}

impl Node for LoadViewer {
    type Event = std::convert::Infallible;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        if input.get_connection() == RANGE_CONNECTION {
            return self.handle_range_input(now, input);
        }
        // The endpoint has no fetch for these blocks, so it would cancel them.
        if matches!(&input, Input::Received { message, .. } if message.get_payload_length().is_some())
        {
            return;
        }
        self.endpoint.handle_input(now, input);
        self.process_events(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        if self.get_request_time().is_some_and(|time| time <= now) {
            self.send_locate();
        }
        self.endpoint.handle_timeout(now);
        self.process_events(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        poll_output_without_udp(&mut self.endpoint)
    }

    fn poll_event(&mut self) -> Option<Self::Event> {
        None
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.endpoint.poll_timeout().into_iter().chain(self.get_request_time()).min()
    }
}
