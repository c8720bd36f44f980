//! Owner requests with retries.
//!
//! A request is repeated after a transient error, a change of gateway or a long silence, until it
//! has a final result or is canceled. The caller sets the deadline.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindcast_format::{BlockRange, ClusterId, PackRef, Signed, SigningKey, Slice};
use blindcast_protocol::{
    Input, Message, Node, Output, PeerAddress, RequestId, RouterId, Timestamp,
    owner::{
        Authorization, MAX_RESPONSE_LENGTH, OwnerMessage, Part, PartAssembler, Request,
        RequestError, RequestResult,
    },
    session::Role,
};
use blindcast_transfer::{Endpoint, EndpointConfig, EndpointEvent, ReadToken};
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// The delay after a transient error doubles from the first value to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Covers a session that was replaced unnoticed. A router ignores a request that it is working on.
const RESEND_INTERVAL: Duration = Duration::from_secs(15);

/// Time for which a gateway may answer a request with `Unavailable` before the standby replaces it.
/// It covers a leader election, which no other router would shorten.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Time allowed for sending each part of a long request before it is repeated.
const PART_SEND_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct OwnerClientConfig {
    pub router_urls: Vec<String>,
    /// Secret and unique per client, because the session identity is derived from it.
    pub seed: [u8; 32],
    pub is_relay_only: bool,
}

impl OwnerClientConfig {
    /// Returns the configuration of an endpoint with a session identity of its own.
    pub fn to_endpoint_config(&self) -> EndpointConfig {
        let mut rng = StdRng::from_seed(self.seed);
        let identity = SigningKey::from_seed(&rng.random());
        let config =
            EndpointConfig::new(self.router_urls.clone(), identity, Role::Client, rng.random());
        EndpointConfig { is_relay_only: self.is_relay_only, ..config }
    }
}

#[derive(Debug)]
pub enum ClientEvent {
    /// The final result of a request.
    Response { id: RequestId, result: RequestResult },
    /// A part of a long response has arrived, or a request has advanced in its queue.
    Receiving,
    /// A request failed with a transient error, and will be repeated.
    Retrying { error: RequestError },
    /// A tab reads a pack that a `ConfirmPack` request offered. See [`OwnerClient::complete_read`].
    ReadRequested { token: ReadToken, pack: PackRef, blocks: BlockRange },
}

struct PendingRequest {
    request: Request,
    /// When the request was first due at the current gateway.
    first_send: Timestamp,
    next_send: Timestamp,
    retry_delay: Duration,
}

pub struct OwnerClient {
    endpoint: Endpoint,
    signing_key: SigningKey,
    /// The only cluster that `signing_key` signs for. Unless it is set, the first that answers.
    cluster: Option<ClusterId>,
    authorization: Option<Signed<Authorization>>,
    gateway: Option<RouterId>,
    assembler: PartAssembler,
    pending: BTreeMap<RequestId, PendingRequest>,
    last_request: u64,
    /// The latest transient error, with its request.
    last_error: Option<(RequestId, RequestError)>,
    /// Other endpoints of this process that serve the packs of `ConfirmPack` requests.
    senders: Vec<PeerAddress>,
    events: VecDeque<ClientEvent>,
}

impl OwnerClient {
    /// `signing_key` is an owner's, a delegate's or the operator's.
    pub fn new(config: &OwnerClientConfig, signing_key: SigningKey, now: Timestamp) -> Self {
        Self {
            endpoint: Endpoint::new(config.to_endpoint_config(), now),
            signing_key,
            cluster: None,
            authorization: None,
            gateway: None,
            assembler: PartAssembler::default(),
            pending: BTreeMap::new(),
            last_request: 0,
            last_error: None,
            senders: Vec::new(),
            events: VecDeque::new(),
        }
    }

    /// The `source` of a `ConfirmPack` request is updated whenever the request is sent.
    pub fn send_request(&mut self, now: Timestamp, request: Request) -> RequestId {
        self.last_request += 1;
        let id = RequestId(self.last_request);
        let pending = PendingRequest {
            request,
            first_send: now,
            next_send: now,
            retry_delay: MIN_RETRY_DELAY,
        };
        self.pending.insert(id, pending);
        self.send_due_requests(now);
        id
    }

    /// Stops repeating the request `id`. It may still take effect.
    pub fn cancel_request(&mut self, id: RequestId) {
        self.pending.remove(&id);
    }

    /// Stops repeating all requests and discards their results. They may still take effect.
    pub fn cancel_requests(&mut self) {
        self.pending.clear();
        self.events.retain(|event| matches!(event, ClientEvent::ReadRequested { .. }));
    }

    pub fn complete_read(&mut self, token: ReadToken, slice: Option<Slice>) {
        self.endpoint.complete_read(token, slice);
    }

    /// Call it before the first request.
    pub fn set_cluster_id(&mut self, cluster: Option<ClusterId>) {
        self.cluster = cluster;
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// Returns the URLs of the cluster's routers, or none unless the expected cluster has answered.
    pub fn get_cluster_urls(&self) -> &[String] {
        if self.endpoint.get_cluster_id() == self.cluster {
            self.endpoint.get_cluster_urls()
        } else {
            &[]
        }
    }

    /// See [`Endpoint::list_sites`].
    pub fn list_sites(&self) -> Vec<Vec<String>> {
        if self.get_cluster_urls().is_empty() { Vec::new() } else { self.endpoint.list_sites() }
    }

    pub(crate) fn get_address(&self) -> Option<PeerAddress> {
        self.endpoint.get_address()
    }

    pub(crate) fn set_senders(&mut self, senders: Vec<PeerAddress>) {
        self.senders = senders;
    }

    /// Returns the known reason why requests are unanswered, for a timeout's message.
    pub fn describe_delay(&self) -> Option<String> {
        if self.gateway.is_some() {
            return self.last_error.as_ref().map(|(_, error)| error.to_string());
        }
        let cause = self.endpoint.get_last_error().unwrap_or("no answer");
        Some(format!("no router is reachable: {cause}"))
    }

    fn send_due_requests(&mut self, now: Timestamp) {
        let (Some(address), Some(cluster), Some(url)) =
            (self.get_address(), self.endpoint.get_cluster_id(), self.endpoint.get_gateway_url())
        else {
            return;
        };
        let expected = *self.cluster.get_or_insert(cluster);
        if cluster != expected {
            let error = RequestError::ClusterMismatch { expected, actual: cluster };
            let ids = std::mem::take(&mut self.pending).into_keys();
            return self
                .events
                .extend(ids.map(|id| ClientEvent::Response { id, result: Err(error.clone()) }));
        }
        self.authorization.take_if(|signed| signed.get_unverified().router_url != url);
        let authorization = (self.authorization).get_or_insert_with(|| {
            self.signing_key.sign(Authorization {
                cluster,
                router_url: url.into(),
                peer: address.id,
            })
        });
        for (&id, pending) in
            self.pending.iter_mut().filter(|(_, pending)| pending.next_send <= now)
        {
            if let Request::ConfirmPack { source: Some(source), .. } = &mut pending.request {
                let index = id.0.checked_rem(self.senders.len() as u64);
                *source = index.map_or(address, |index| self.senders[index as usize]);
            }
            pending.next_send = now + RESEND_INTERVAL;
            for part in Part::split(&pending.request) {
                pending.next_send += PART_SEND_DURATION;
                let (priority, authorization) = (part.get_priority(), authorization.clone().into());
                self.endpoint
                    .send_to_gateway(priority, OwnerMessage::Request { id, authorization, part });
            }
        }
    }

    fn handle_response(&mut self, now: Timestamp, id: RequestId, part: Part) {
        if !part.is_last {
            // A repeated request would queue a second copy behind this response.
            for pending in self.pending.values_mut() {
                pending.next_send = pending.next_send.max(now + RESEND_INTERVAL);
            }
            self.events.push_back(ClientEvent::Receiving);
        }
        let Some(decoded) = self.assembler.add_part(id, part, MAX_RESPONSE_LENGTH) else { return };
        let Some(pending) = self.pending.get_mut(&id) else { return };
        match decoded.unwrap_or_else(|cause| Err(RequestError::Refused(cause))) {
            Err::<_, RequestError>(error) if error.is_transient() => {
                pending.next_send = now + pending.retry_delay;
                pending.retry_delay = MAX_RETRY_DELAY.min(2 * pending.retry_delay);
                if let RequestError::Unavailable(cause) = &error
                    && now - pending.first_send >= UNAVAILABLE_TIMEOUT
                    && self.get_address().is_some_and(|address| address.standby.is_some())
                {
                    self.endpoint.replace_gateway(now, cause);
                } else if let RequestError::UrlMismatch { actual, .. } = &error
                    && self.endpoint.get_gateway_url() == Some(actual)
                {
                    self.endpoint.replace_gateway(now, &error.to_string());
                }
                self.last_error = Some((id, error.clone()));
                self.events.push_back(ClientEvent::Retrying { error });
            }
            result => {
                self.pending.remove(&id);
                self.last_error.take_if(|(failed_id, _)| !self.pending.contains_key(failed_id));
                self.events.push_back(ClientEvent::Response { id, result });
            }
        }
    }

    fn process_endpoint_events(&mut self, now: Timestamp) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                EndpointEvent::SessionsChanged { address } => {
                    let gateway = address.map(|address| address.gateway);
                    if std::mem::replace(&mut self.gateway, gateway) != gateway {
                        self.assembler = PartAssembler::default();
                        for pending in self.pending.values_mut() {
                            (pending.first_send, pending.next_send) = (now, now);
                        }
                    }
                }
                EndpointEvent::Message {
                    router,
                    message: Message::Owner(OwnerMessage::Response { id, part }),
                } if Some(router) == self.gateway => self.handle_response(now, id, part),
                EndpointEvent::Message {
                    message: Message::Owner(OwnerMessage::Progress { id }),
                    ..
                } if self.pending.contains_key(&id) => {
                    self.events.push_back(ClientEvent::Receiving)
                }
                EndpointEvent::ReadRequested { token, pack, blocks } => {
                    self.events.push_back(ClientEvent::ReadRequested { token, pack, blocks });
                }
                _ => {}
            }
        }
        self.send_due_requests(now);
    }
}

impl Node for OwnerClient {
    type Event = ClientEvent;

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.endpoint.handle_input(now, input);
        self.process_endpoint_events(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        self.endpoint.handle_timeout(now);
        self.process_endpoint_events(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.endpoint.poll_output()
    }

    fn poll_event(&mut self) -> Option<ClientEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let next_send = self.pending.values().map(|pending| pending.next_send).min();
        self.gateway.and(next_send).into_iter().chain(self.endpoint.poll_timeout()).min()
    }
}
