//! Makes the range servers that routers offer look like any other connection to the fetcher.
//!
//! Each `Read` becomes one HTTP request with its token. HTTP can cancel only a whole request, which
//! happens once the fetcher needs none of its blocks. A connection opens with its first request, or at a router's
//! suggestion.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use blindcast_format::{BlockRange, PackSerial, PeerId};
use blindcast_protocol::{
    ConnectionId, Message, Outbox, Output, Priority, RequestId, Timestamp,
    capability::{LIFETIME, SignedCapability},
    range::{RangeMessage, RangeOffer, RangeRead},
    transfer::{Read, ReadOrigin, TransferMessage},
};

use crate::{FetchSpec, Path, PathRole, proxy::subtract_blocks};

/// Offers of one reply that are used.
const MAX_OFFER_COUNT: usize = 4;

/// TCP and TLS 1.3.
const SETUP_RTT_COUNT: u32 = 2;

/// In playback, an edge precedes a router's range endpoint by this much, which spares the router's
/// uplink. That endpoint precedes the router's session likewise, whose bytes pass its core thread.
const SERVER_LEAD: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct Grant {
    received_at: Timestamp,
    capability: SignedCapability,
    offers: Vec<RangeOffer>,
}

impl Grant {
    fn covers(&self, serial: PackSerial, slices: &[BlockRange]) -> bool {
        let grant = &self.capability.get_unverified().grant;
        slices.iter().all(|blocks| grant.covers(serial, *blocks))
    }
}

#[derive(Debug)]
struct Server {
    id: PeerId,
    url: Arc<str>,
    is_dialed: bool,
    /// Set if it was dialed before its first offer.
    preconnected_at: Option<Timestamp>,
    has_replied: bool,
}

#[derive(Debug)]
struct PendingRequest {
    connection: ConnectionId,
    /// The fetcher's ID, which its successive reads share.
    fetch_request: RequestId,
    missing: Vec<BlockRange>,
    has_canceled_blocks: bool,
}

#[derive(Debug, Default)]
pub(crate) struct RangeClient {
    /// Oldest first.
    grants: VecDeque<Grant>,
    servers: BTreeMap<ConnectionId, Server>,
    requests: BTreeMap<RequestId, PendingRequest>,
    last_request: u64,
    outbox: Outbox,
}

impl RangeClient {
    /// Connects to the servers that the next reply will probably offer, unless others are known.
    pub(crate) fn preconnect(
        &mut self,
        now: Timestamp,
        servers: Box<[(PeerId, Arc<str>)]>,
        outbox: &mut Outbox,
    ) {
        let count = if self.servers.is_empty() { MAX_OFFER_COUNT } else { 0 };
        for (id, url) in servers.into_iter().take(count) {
            let connection = outbox.allocate_connection();
            self.outbox.push(Output::ConnectRange { connection, url: url.to_string() });
            let server =
                Server { id, url, is_dialed: true, preconnected_at: Some(now), has_replied: false };
            self.servers.insert(connection, server);
        }
    }

    /// Returns the connections that it has closed, because no token for their server is left.
    pub(crate) fn add_offers(
        &mut self,
        now: Timestamp,
        capability: SignedCapability,
        offers: &[RangeOffer],
    ) -> Vec<ConnectionId> {
        while self.grants.pop_front_if(|grant| now - grant.received_at >= LIFETIME).is_some() {}
        let is_plausible =
            |offer: &&RangeOffer| offer.rtt.max(offer.backlog) < LIFETIME && offer.bytes_per_s > 0;
        let offers =
            Vec::from_iter(offers.iter().filter(is_plausible).take(MAX_OFFER_COUNT).cloned());
        self.grants.extend((!offers.is_empty()).then_some(Grant {
            received_at: now,
            capability,
            offers,
        }));
        let is_offered = |server: &Server| {
            self.grants
                .iter()
                .flat_map(|grant| &grant.offers)
                .any(|offer| offer.server == server.id)
        };
        let unused = self.servers.iter().filter(|(_, server)| !is_offered(server));
        let connections = Vec::from_iter(unused.map(|(connection, _)| *connection));
        for &connection in &connections {
            self.remove_connection(connection);
            self.outbox.push(Output::Close { connection });
        }
        connections
    }

    /// Returns a path to each server that the latest reply for the blocks of `spec` has offered.
    pub(crate) fn build_paths(
        &mut self,
        now: Timestamp,
        spec: &FetchSpec,
        is_usable: impl Fn(PeerId) -> bool,
        outbox: &mut Outbox,
    ) -> Vec<Path> {
        let grant = self.grants.iter().rfind(|grant| grant.covers(spec.pack.serial, &spec.units));
        let (Some(grant), Some(deadline), false) = (grant, spec.deadline, spec.bypasses_caches)
        else {
            return Vec::new();
        };
        let mut paths = Vec::new();
        for offer in grant.offers.iter().filter(|offer| is_usable(offer.server)) {
            let known = self.servers.iter().find(|(_, server)| server.id == offer.server);
            let connection = known.map_or_else(|| outbox.allocate_connection(), |entry| *entry.0);
            let server = self.servers.entry(connection).or_insert_with(|| Server {
                id: offer.server,
                url: offer.url.clone(),
                is_dialed: false,
                preconnected_at: None,
                has_replied: false,
            });
            let lead = SERVER_LEAD * (1 + u32::from(offer.is_edge));
            let mut until = now + (deadline - now).saturating_sub(lead);
            if spec.priority <= Priority::Seek {
                until = grant.received_at + offer.peer_allowance;
            }
            let connected_at = server.preconnected_at.unwrap_or(now) + offer.rtt * SETUP_RTT_COUNT;
            let setup_duration = (connected_at - now) * u32::from(!server.has_replied);
            let start_delay =
                setup_duration + offer.backlog.saturating_sub(now - grant.received_at);
            paths.push(Path {
                connection,
                origin: ReadOrigin::Upstream,
                peer: Some(offer.server),
                role: PathRole::Reserve { until },
                rtt: offer.rtt,
                bytes_per_s: offer.bytes_per_s,
                expected_open_at: None,
                start_delay,
                is_persistent: true,
                affinity: None,
            });
        }
        paths
    }

    pub(crate) fn has_connection(&self, connection: ConnectionId) -> bool {
        self.servers.contains_key(&connection)
    }

    /// Returns the server if it has left a request unanswered.
    pub(crate) fn remove_connection(&mut self, connection: ConnectionId) -> Option<PeerId> {
        let server = self.servers.remove(&connection)?;
        let pending = self.requests.extract_if(.., |_, pending| pending.connection == connection);
        (pending.count() > 0).then_some(server.id)
    }

    /// Returns the next output of `outbox`, or one that replaces it.
    pub(crate) fn poll_output(&mut self, outbox: &mut Outbox) -> Option<Output> {
        loop {
            if let Some(output) = self.outbox.pop() {
                return Some(output);
            }
            match outbox.pop()? {
                Output::Send { connection, message, .. } if self.has_connection(connection) => {
                    self.translate_message(connection, message)
                }
                output => return Some(output),
            }
        }
    }

    fn translate_message(&mut self, connection: ConnectionId, message: Message) {
        match message {
            Message::Transfer(TransferMessage::Read(read)) => self.send_read(connection, *read),
            Message::Transfer(TransferMessage::Cancel { request }) => {
                self.cancel_blocks(connection, request, BlockRange { start: 0, end: u32::MAX })
            }
            Message::Transfer(TransferMessage::CancelBlocks { request, blocks }) => {
                self.cancel_blocks(connection, request, blocks)
            }
            _ => {}
        }
    }

    fn send_read(&mut self, connection: ConnectionId, mut read: Read) {
        let server = self.servers.get_mut(&connection).expect("the caller found the server");
        let tokens = self.grants.iter().filter_map(|grant| {
            Some((grant, grant.offers.iter().find(|offer| offer.server == server.id)?.token))
        });
        // The server refuses a token that does not cover the read, which ends the path.
        let latest = tokens.max_by_key(|(grant, _)| grant.covers(read.pack.serial, &read.slices));
        let (grant, token) = latest.expect("add_offers removes a server with its last token");
        if !std::mem::replace(&mut server.is_dialed, true) {
            self.outbox.push(Output::ConnectRange { connection, url: server.url.to_string() });
        }
        self.last_request += 1;
        let fetch_request = std::mem::replace(&mut read.request, RequestId(self.last_request));
        let pending = PendingRequest {
            connection,
            fetch_request,
            missing: read.slices.clone(),
            has_canceled_blocks: false,
        };
        self.requests.insert(read.request, pending);
        read.capability = Some(grant.capability.clone());
        self.outbox
            .send_control(connection, RangeMessage::Read(Box::new(RangeRead { token, read })));
    }

    fn cancel_blocks(&mut self, connection: ConnectionId, request: RequestId, blocks: BlockRange) {
        let unneeded = self.requests.extract_if(.., |_, pending| {
            if (pending.connection, pending.fetch_request) == (connection, request) {
                subtract_blocks(&mut pending.missing, blocks, |_| {
                    pending.has_canceled_blocks = true
                });
            }
            pending.missing.is_empty()
        });
        for (request, _) in unneeded {
            self.outbox.send_control(connection, TransferMessage::Cancel { request });
        }
    }

    /// Returns `message` under the fetcher's request ID, if it answers a pending request.
    pub(crate) fn translate_reply(
        &mut self,
        connection: ConnectionId,
        message: Message,
    ) -> Option<TransferMessage> {
        let Message::Transfer(mut reply) = message else { return None };
        let (request, blocks) = match &mut reply {
            TransferMessage::Data { request, slice } => (request, Some(slice.blocks)),
            TransferMessage::Refuse { request, .. } => (request, None),
            _ => return None,
        };
        let id = *request;
        let pending =
            self.requests.get_mut(&id).filter(|pending| pending.connection == connection)?;
        self.servers.get_mut(&connection)?.has_replied = true;
        *request = pending.fetch_request;
        match blocks {
            Some(blocks) => subtract_blocks(&mut pending.missing, blocks, |_| {}),
            None => pending.missing.clear(),
        }
        if pending.missing.is_empty() {
            let pending = self.requests.remove(&id)?;
            // The response continues if it has blocks that the fetcher has canceled.
            if blocks.is_some() && pending.has_canceled_blocks {
                self.outbox.send_control(connection, TransferMessage::Cancel { request: id });
            }
        }
        Some(reply)
    }
}
