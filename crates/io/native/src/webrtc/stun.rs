//! Unauthenticated STUN binding messages (RFC 8489), and the server that routers run.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use stun_types::{
    attribute::XorMappedAddress,
    message::{BINDING, Message, MessageClass, MessageWriteVec, TransactionId},
    prelude::*,
};
use tokio::{io::Interest, net::UdpSocket, time::Instant};

use super::udp::to_canonical;

/// Bytes. With receive offload, one buffer holds several requests of one client.
const BUFFER_LENGTH: usize = 4096;

/// Responses that wait for their delay. Further requests are dropped.
const MAX_QUEUE_LENGTH: usize = 1 << 14;

struct Response {
    send_at: Instant,
    client: SocketAddr,
    local_ip: Option<IpAddr>,
    bytes: Vec<u8>,
}

/// Answers each binding request on `socket` after `get_delay()`, until the future is dropped.
pub async fn serve_stun(socket: UdpSocket, get_delay: impl Fn() -> Duration) -> io::Result<()> {
    let state = UdpSocketState::new((&socket).into())?;
    let (mut buffer, mut queue) = ([0; BUFFER_LENGTH], VecDeque::<Response>::new());
    loop {
        let send_at = queue.front().map(|response| response.send_at);
        let receive = || receive_requests(&socket, &state, &mut buffer, get_delay(), &mut queue);
        // An error concerns one datagram or one client, which retries.
        let reception = socket.async_io(Interest::READABLE, receive);
        match send_at {
            Some(time) => _ = tokio::time::timeout_at(time, reception).await,
            None => _ = reception.await,
        }
        while let Some(response) = queue.pop_front_if(|response| response.send_at <= Instant::now())
        {
            // A host may have several addresses, and a NAT admits only the one that the client used.
            let transmit = Transmit {
                destination: response.client,
                ecn: None,
                contents: &response.bytes,
                segment_size: None,
                src_ip: response.local_ip,
            };
            state.try_send((&socket).into(), &transmit).ok();
        }
    }
}

fn receive_requests(
    socket: &UdpSocket,
    state: &UdpSocketState,
    buffer: &mut [u8],
    delay: Duration,
    queue: &mut VecDeque<Response>,
) -> io::Result<()> {
    let mut metadata = [RecvMeta::default()];
    state.recv(socket.into(), &mut [IoSliceMut::new(buffer)], &mut metadata)?;
    let [RecvMeta { addr: client, len: length, stride, dst_ip: local_ip, .. }] = metadata;
    let requests = buffer[..length].chunks(stride.max(1));
    let responses = requests.filter_map(|request| create_response(request, to_canonical(client)));
    let (send_at, room) = (Instant::now() + delay, MAX_QUEUE_LENGTH - queue.len());
    queue.extend(responses.take(room).map(|bytes| Response { send_at, client, local_ip, bytes }));
    Ok(())
}

fn parse_binding(datagram: &[u8], class: MessageClass) -> Option<Message<'_>> {
    let message = Message::from_bytes(datagram).ok()?;
    (message.has_class(class) && message.has_method(BINDING)).then_some(message)
}

fn create_response(datagram: &[u8], source: SocketAddr) -> Option<Vec<u8>> {
    let request = parse_binding(datagram, MessageClass::Request)?;
    let mut response = Message::builder_success(&request, MessageWriteVec::new());
    response.add_attribute(&XorMappedAddress::new(source, request.transaction_id())).ok()?;
    Some(response.finish())
}

/// A client's request for its own address.
pub(super) struct BindingRequest {
    transaction: TransactionId,
    pub(super) bytes: Vec<u8>,
}

impl BindingRequest {
    pub(super) fn generate() -> Self {
        let request = Message::builder_request(BINDING, MessageWriteVec::new());
        Self { transaction: request.transaction_id(), bytes: request.finish() }
    }

    /// Returns the client's address if `datagram` is a response to this request.
    pub(super) fn read_response(&self, datagram: &[u8]) -> Option<SocketAddr> {
        let response = parse_binding(datagram, MessageClass::Success)
            .filter(|response| response.transaction_id() == self.transaction)?;
        Some(response.attribute::<XorMappedAddress>().ok()?.addr(self.transaction))
    }
}
