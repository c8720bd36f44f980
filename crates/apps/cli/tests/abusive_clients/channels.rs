//! Viewers that misbehave toward a test's own tabs, over data channels.
//!
//! Their sessions come from 127.0.0.1, which has no quota, so they stand for many addresses.

use std::{collections::BTreeMap, convert::Infallible};

use blindcast_format::{BlockRange, PackRef, SigningKey, Ticket};
use blindcast_native::{DriverConfig, Handle, get_time};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Outbox, Output, PeerAddress, Priority, RequestId,
    Timestamp,
    capability::SignedCapability,
    locate::{LocateMessage, ReadMode},
    session::{Hello, Role, SessionMessage},
    signal::{OfferId, SignalBody, SignalMessage},
    transfer::{Read, ReadOrigin, TransferMessage},
};
use tokio::runtime::Runtime;

use super::{
    PAUSE, Target, create_locate, create_open, create_runtime, session::generate_identity,
};

/// As many as an ordinary seek opens.
const CHANNELS_PER_HOLDER: usize = 4;

/// Blocks per read, each in a slice of its own: 1 MiB.
const READ_BLOCK_COUNT: u32 = 64;

/// Reads per channel and round of [`ChannelBehavior::ReadFlood`].
const ROUND_READ_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChannelBehavior {
    /// Channels that stay open and read nothing.
    IdleChannels,
    /// Channels that close as soon as they open.
    HandshakeFlood,
    /// One read after another on every channel, with this priority.
    ContinuousReads(Priority),
    /// Reads without waiting for their data.
    ReadFlood,
}

impl ChannelBehavior {
    pub(crate) const ALL: [Self; 5] = [
        Self::IdleChannels,
        Self::HandshakeFlood,
        Self::ContinuousReads(Priority::Seek),
        Self::ContinuousReads(Priority::Fill),
        Self::ReadFlood,
    ];
}

/// Runs until it is dropped.
pub(crate) struct ChannelAbuse {
    viewers: Vec<Handle<Viewer>>,
    _runtime: Runtime,
}

impl ChannelAbuse {
    /// Starts viewers that each keep channels to every holder of the target's first pack.
    pub(crate) fn start(target: &Target, behavior: ChannelBehavior, viewer_count: usize) -> Self {
        let runtime = create_runtime();
        let start_viewer = |_| {
            let _guard = runtime.enter();
            let viewer = Viewer::new(target, behavior);
            blindcast_native::spawn(viewer, DriverConfig::default()).unwrap().0
        };
        Self { viewers: (0..viewer_count).map(start_viewer).collect(), _runtime: runtime }
    }

    /// Counts closed channels too.
    pub(crate) fn count_opened_channels(&self) -> usize {
        self.viewers.iter().map(|viewer| viewer.call(|viewer, _| viewer.opened_count)).sum()
    }

    pub(crate) fn count_received_blocks(&self) -> u32 {
        self.viewers.iter().map(|viewer| viewer.call(|viewer, _| viewer.block_count)).sum()
    }
}

struct Channel {
    holder: PeerAddress,
    is_open: bool,
    pending_block_count: u32,
}

/// Replaces its closed and rejected channels in each round.
struct Viewer {
    behavior: ChannelBehavior,
    identity: SigningKey,
    ticket: Ticket,
    capability: Option<SignedCapability>,
    pack: PackRef,
    holders: Vec<PeerAddress>,
    session: ConnectionId,
    address: Option<PeerAddress>,
    channels: BTreeMap<ConnectionId, Channel>,
    next_round: Timestamp,
    opened_count: usize,
    block_count: u32,
    outbox: Outbox,
}

impl Viewer {
    fn new(target: &Target, behavior: ChannelBehavior) -> Self {
        let (mut outbox, pack) = (Outbox::default(), target.located.chunks[0].pack);
        let sources = target.located.packs.iter().find(|sources| sources.serial == pack.serial);
        let session = outbox.allocate_connection();
        outbox.push(Output::Connect {
            connection: session,
            url: target.urls[0].clone(),
            early_open: None,
        });
        Self {
            behavior,
            identity: generate_identity(),
            ticket: target.ticket.clone(),
            capability: None,
            pack,
            holders: sources.unwrap().holders.iter().map(|holder| holder.address).collect(),
            session,
            address: None,
            channels: BTreeMap::new(),
            next_round: get_time(),
            opened_count: 0,
            block_count: 0,
            outbox,
        }
    }

    fn handle_message(&mut self, connection: ConnectionId, message: Message) {
        match message {
            Message::Session(SessionMessage::Challenge { router, nonce, .. }) => {
                let hello = self.identity.sign(Hello { router, nonce, role: Role::Client });
                let id = hello.get_signer().to_peer_id();
                self.address = Some(PeerAddress { id, gateway: router, standby: None });
                self.outbox.send_control(connection, SessionMessage::Hello(Box::new(hello)));
                self.outbox.send_control(connection, create_open(&self.ticket));
                self.outbox
                    .send_control(connection, create_locate(&self.ticket, ReadMode::Seek, 0));
            }
            Message::Locate(LocateMessage::Located(located)) => {
                self.capability = Some(located.capability)
            }
            Message::Signal(SignalMessage { offer, body: SignalBody::Answer(answer), .. }) => {
                self.outbox
                    .push(Output::AcceptAnswer { connection: ConnectionId(offer.0), answer });
            }
            Message::Signal(SignalMessage { offer, body: SignalBody::Reject, .. }) => {
                self.close_channel(ConnectionId(offer.0));
            }
            Message::Transfer(reply) => {
                let Some(channel) = self.channels.get_mut(&connection) else { return };
                channel.pending_block_count = match reply {
                    TransferMessage::Data { .. } => {
                        self.block_count += 1;
                        channel.pending_block_count.saturating_sub(1)
                    }
                    _ => 0,
                };
            }
            _ => {}
        }
    }

    fn close_channel(&mut self, connection: ConnectionId) {
        self.channels.remove(&connection);
        self.outbox.push(Output::Close { connection });
    }

    fn create_missing_channels(&mut self) {
        for &holder in &self.holders {
            let count = self.channels.values().filter(|channel| channel.holder == holder).count();
            for _ in count..CHANNELS_PER_HOLDER {
                let connection = self.outbox.allocate_connection();
                self.outbox.push(Output::CreateOffer { connection });
                let channel = Channel { holder, is_open: false, pending_block_count: 0 };
                self.channels.insert(connection, channel);
            }
        }
    }

    fn send_reads(&mut self) {
        for (&connection, channel) in
            self.channels.iter_mut().filter(|(_, channel)| channel.is_open)
        {
            let (read_count, priority) = match self.behavior {
                ChannelBehavior::IdleChannels | ChannelBehavior::HandshakeFlood => return,
                ChannelBehavior::ContinuousReads(priority) => {
                    (usize::from(channel.pending_block_count < READ_BLOCK_COUNT), priority)
                }
                ChannelBehavior::ReadFlood => (ROUND_READ_COUNT, Priority::Seek),
            };
            for _ in 0..read_count {
                channel.pending_block_count += READ_BLOCK_COUNT;
                let slices =
                    (0..READ_BLOCK_COUNT).map(|start| BlockRange { start, end: start + 1 });
                let read = Read {
                    deadline: Some(std::time::Duration::ZERO),
                    request: RequestId(0),
                    pack: self.pack,
                    slices: slices.collect(),
                    priority,
                    origin: ReadOrigin::Store,
                    capability: self.capability.clone(),
                };
                assert!(read.is_valid(), "the pack has under {READ_BLOCK_COUNT} blocks");
                self.outbox.send_control(connection, TransferMessage::Read(Box::new(read)));
            }
        }
    }
}

impl Node for Viewer {
    type Event = Infallible;

    fn handle_input(&mut self, _: Timestamp, input: Input) {
        match input {
            Input::Described { connection, description } => {
                if let Some((from, channel)) = self.address.zip(self.channels.get(&connection)) {
                    let (offer, body) = (OfferId(connection.0), SignalBody::Offer(description));
                    let signal = SignalMessage { from, to: channel.holder, offer, body };
                    self.outbox.send_control(self.session, signal);
                }
            }
            Input::Opened { connection } => {
                let Some(channel) = self.channels.get_mut(&connection) else { return };
                channel.is_open = true;
                self.opened_count += 1;
                if self.behavior == ChannelBehavior::HandshakeFlood {
                    self.close_channel(connection);
                }
            }
            Input::Received { connection, message } => self.handle_message(connection, message),
            Input::Closed { connection, .. } => _ = self.channels.remove(&connection),
            Input::Accepted { .. } | Input::Probed { .. } | Input::RangeAccepted { .. } => {}
        }
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        if self.poll_timeout().is_some_and(|time| time <= now) {
            self.next_round = now + PAUSE;
            self.create_missing_channels();
            self.send_reads();
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    fn poll_event(&mut self) -> Option<Infallible> {
        None
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.capability.as_ref().map(|_| self.next_round)
    }
}
