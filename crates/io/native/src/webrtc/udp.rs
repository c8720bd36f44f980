//! A node's UDP socket, with batched system calls.

use std::{
    cell::RefCell,
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    task::{Context, Poll},
};

use blindcast_protocol::Timestamp;
use blindcast_transport::shaping::Direction;
use bytes::{Buf, BytesMut};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::{io::Interest, net::UdpSocket};

use crate::{clock::find_earliest, context::ConnectionContext, dual_stack::bind_dual_stack};

/// Bytes. With segmentation offload, one buffer holds many datagrams of one peer.
const BATCH_LENGTH: usize = 64 * 1024;
const MAX_SEND_BATCH_LENGTH: usize = 63 * 1024;
const RECEIVE_BATCH_COUNT: usize = 8;

/// Bytes requested for each kernel buffer. The system's limit may be lower.
const SOCKET_BUFFER_LENGTH: usize = 4 * 1024 * 1024;

thread_local! {
    /// Shared by the drivers on a thread. Only the pages that datagrams reach become resident.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; RECEIVE_BATCH_COUNT * BATCH_LENGTH]);
}

pub(super) fn to_canonical(address: SocketAddr) -> SocketAddr {
    match address.ip().to_canonical() {
        ip @ IpAddr::V4(_) => SocketAddr::new(ip, address.port()),
        IpAddr::V6(_) => address,
    }
}

struct Datagram {
    address: SocketAddr,
    length: usize,
}

/// Datagrams that wait for the end of the step.
///
/// Their bytes are adjacent, so a batch goes to the kernel without a copy.
#[derive(Default)]
pub(super) struct DatagramQueue {
    datagrams: VecDeque<Datagram>,
    bytes: BytesMut,
}

impl DatagramQueue {
    /// Queues an outgoing datagram that consists of `prefix` and `body`.
    pub(super) fn send(
        &mut self,
        context: &mut ConnectionContext,
        address: SocketAddr,
        prefix: &[u8],
        body: &[u8],
    ) {
        match &context.shaper {
            _ if context.outage.is_outbound_blocked => {}
            Some(shaper) => shaper.push_datagram(
                context.now,
                Direction::Uplink,
                address,
                [prefix, body].concat(),
            ),
            None => self.push(address, [prefix, body]),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.remove_front(self.datagrams.len());
    }

    fn push(&mut self, address: SocketAddr, parts: [&[u8]; 2]) {
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        let length = parts[0].len() + parts[1].len();
        self.datagrams.push_back(Datagram { address, length });
    }

    fn remove_front(&mut self, count: usize) {
        self.bytes.advance(self.datagrams.drain(..count).map(|datagram| datagram.length).sum());
        if self.is_empty() {
            // An idle node keeps no buffer.
            self.bytes = BytesMut::new();
        }
    }

    /// Returns the count and the bytes of the leading datagrams that one system call can send.
    ///
    /// They have one destination and one length, except that the last may be shorter.
    fn get_batch(&self, max_count: usize) -> (usize, &[u8]) {
        let (first, mut count, mut length) = (&self.datagrams[0], 0, 0);
        for datagram in self.datagrams.iter().take(max_count) {
            if datagram.address != first.address
                || datagram.length > first.length
                || length != count * first.length
                || length + datagram.length > MAX_SEND_BATCH_LENGTH
            {
                break;
            }
            (count, length) = (count + 1, length + datagram.length);
        }
        (count, &self.bytes[..length])
    }
}

pub(super) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    local_address: SocketAddr,
    is_send_blocked: bool,
}

impl DatagramSocket {
    /// The unspecified IPv6 address also receives IPv4, and stands for it on a host without IPv6.
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = bind_dual_stack(address, bind_socket)?;
        let state = UdpSocketState::new((&socket).into())?;
        let socket = UdpSocket::from_std(socket.into())?;
        let local_address = socket.local_addr()?;
        Ok(Self { socket, state, local_address, is_send_blocked: false })
    }

    pub(super) fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub(super) fn get_deadline(
        &self,
        context: &ConnectionContext,
        outbound: &DatagramQueue,
    ) -> Option<Timestamp> {
        find_earliest([
            (!outbound.is_empty() && !self.is_send_blocked).then_some(context.now),
            context.get_shaper_deadline(Direction::Uplink),
            context.get_shaper_deadline(Direction::Downlink),
        ])
    }

    /// Passes one batch of datagrams to `deliver`. Returns whether the socket may have more.
    pub(super) fn receive(
        &mut self,
        task: &mut Context<'_>,
        context: &mut ConnectionContext,
        mut deliver: impl FnMut(&mut ConnectionContext, SocketAddr, &[u8]),
    ) -> bool {
        for (address, datagram) in pop_shaped_datagrams(context, Direction::Downlink) {
            deliver(context, address, &datagram);
        }
        if self.socket.poll_recv_ready(task).is_pending() {
            return false;
        }
        BUFFER.with_borrow_mut(|buffer| {
            let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_COUNT];
            let batch_count = self.read_batches(buffer, &mut metadata);
            for (batch, meta) in buffer.chunks(BATCH_LENGTH).zip(&metadata[..batch_count]) {
                let address = to_canonical(meta.addr);
                for bytes in batch[..meta.len].chunks(meta.stride.max(1)) {
                    match &context.shaper {
                        _ if context.outage.is_inbound_blocked => {}
                        Some(shaper) => shaper.push_datagram(
                            context.now,
                            Direction::Downlink,
                            address,
                            bytes.to_vec(),
                        ),
                        None => deliver(context, address, bytes),
                    }
                }
            }
        });
        self.socket.poll_recv_ready(task).is_ready()
    }

    fn read_batches(&self, buffer: &mut [u8], metadata: &mut [RecvMeta]) -> usize {
        let mut batches = buffer.chunks_mut(BATCH_LENGTH).map(IoSliceMut::new);
        let mut batches: [_; RECEIVE_BATCH_COUNT] =
            std::array::from_fn(|_| batches.next().expect("the buffer holds every batch"));
        let mut batch_count = 0;
        // Other errors report an earlier datagram that was not delivered.
        let _ = self.socket.try_io(Interest::READABLE, || {
            batch_count = self.state.recv((&self.socket).into(), &mut batches, metadata)?;
            // A short read has emptied the socket, which saves the call that would find it empty.
            let is_drained = batch_count < RECEIVE_BATCH_COUNT.min(quinn_udp::BATCH_SIZE);
            if is_drained { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        batch_count
    }

    /// Sends the datagrams of `outbound`, and those that the shaper releases.
    pub(super) fn flush(
        &mut self,
        task: &mut Context<'_>,
        context: &ConnectionContext,
        outbound: &mut DatagramQueue,
    ) {
        self.is_send_blocked = false;
        for (address, datagram) in pop_shaped_datagrams(context, Direction::Uplink) {
            outbound.push(address, [&[], &datagram]);
        }
        while let Some(first) = outbound.datagrams.front() {
            if !matches!(self.socket.poll_send_ready(task), Poll::Ready(Ok(()))) {
                self.is_send_blocked = true;
                return;
            }
            let destination = match (first.address, self.local_address) {
                (SocketAddr::V4(address), SocketAddr::V6(_)) => {
                    (address.ip().to_ipv6_mapped(), address.port()).into()
                }
                (address, _) => address,
            };
            let segment_size = Some(first.length);
            let (count, contents) = outbound.get_batch(self.state.max_gso_segments());
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            let send = || self.state.try_send((&self.socket).into(), &transmit);
            let result = self.socket.try_io(Interest::WRITABLE, send);
            // Any other error, such as an unreachable candidate, is a lost datagram.
            if !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                outbound.remove_front(count);
            }
        }
    }
}

fn pop_shaped_datagrams(
    context: &ConnectionContext,
    direction: Direction,
) -> Vec<(SocketAddr, Vec<u8>)> {
    context
        .shaper
        .as_ref()
        .map_or(Vec::new(), |shaper| shaper.pop_datagrams(context.now, direction))
}

/// Binds the socket of a STUN server. `[::]` serves both IP versions, whatever the system's default.
pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = bind_dual_stack(address, bind_socket)?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket.into())
}

fn bind_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(SOCKET_BUFFER_LENGTH)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_LENGTH)?;
    socket.bind(&address.into())?;
    Ok(socket)
}
