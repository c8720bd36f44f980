//! A viewer that sends a real viewer's requests to its routers, but reads no block.

use std::time::Duration;

use blindcast_format::{SegmentIndex, SigningKey, Ticket, TrackIndex};
use blindcast_protocol::{
    Input, Message, Node, Output, PeerAddress, Priority, RequestId, Timestamp,
    locate::{LANE_COUNT, Locate, LocateMessage, ReadMode},
    session::Role,
    signal::{OfferId, PreparedOffer, SessionDescription},
};
use blindcast_transfer::{Endpoint, EndpointConfig, EndpointEvent};

use crate::{
    catalog::{DATA_PACK_COUNT, TRACK_COUNT},
    population::poll_output_without_udp,
};

const PLAYBACK_INTERVAL: Duration = Duration::from_secs(2);
const DESCRIPTION_LENGTH: usize = 100;

pub(crate) struct LoadViewer {
    endpoint: Endpoint,
    ticket: Ticket,
    address: Option<PeerAddress>,
    lanes: Vec<Option<blindcast_format::PeerId>>,
    seek_time: Timestamp,
    /// Request 0 is the seek, and the others continue the playback.
    request_count: u32,
    /// Time from the seek to the router's answer.
    pub(crate) locate_latency: Option<Duration>,
}

impl LoadViewer {
    pub(crate) fn new(
        router_urls: Vec<String>,
        ticket: Ticket,
        seek_time: Timestamp,
        now: Timestamp,
    ) -> Self {
        let identity = SigningKey::from_seed(&rand::random());
        let config = EndpointConfig::new(router_urls, identity, Role::Client, rand::random());
        Self {
            endpoint: Endpoint::new(EndpointConfig { is_relay_only: true, ..config }, now),
            ticket,
            address: None,
            lanes: vec![None; LANE_COUNT],
            seek_time,
            request_count: 0,
            locate_latency: None,
        }
    }

    fn get_request_time(&self) -> Timestamp {
        self.seek_time + PLAYBACK_INTERVAL * self.request_count
    }

    fn send_locate(&mut self) {
        let (index, is_seek) = (self.request_count, self.request_count == 0);
        self.request_count += 1;
        let Some(address) = self.address else { return };
        // A pack lasts 30 s.
        let segment = SegmentIndex(index / 15 % DATA_PACK_COUNT);
        let create_offer = |id| PreparedOffer {
            id: OfferId(id),
            description: SessionDescription(vec![0; DESCRIPTION_LENGTH].into()),
        };
        let locate = Locate {
            request: RequestId(index.into()),
            root: self.ticket.get_root(),
            chunks: (0..TRACK_COUNT as u16).map(|track| (TrackIndex(track), segment)).collect(),
            mode: if is_seek { ReadMode::Seek } else { ReadMode::Playback },
            offers: (0..LANE_COUNT as u64).filter(|_| is_seek).map(create_offer).collect(),
            urgent_percent: None,
            layout: None,
            other_router: None,
            elapsed: Default::default(),
            connected_peers: Vec::new(),
            failed_peers: Vec::new(),
            lanes: self.lanes.clone(),
        };
        self.endpoint.send_to_router(
            address.gateway,
            Priority::Control,
            LocateMessage::Locate(Box::new(locate)),
        );
    }

    /// Opens the title on each router that `address` adds.
    fn set_address(&mut self, address: Option<PeerAddress>) {
        let previous = std::mem::replace(&mut self.address, address);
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
            if previous.is_none() {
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
                    self.locate_latency.get_or_insert(now - self.seek_time);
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
        self.endpoint.handle_input(now, input);
        self.process_events(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        if now >= self.get_request_time() {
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
        self.endpoint.poll_timeout().into_iter().chain([self.get_request_time()]).min()
    }
}
