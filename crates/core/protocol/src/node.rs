//! The contract between a sans-IO state machine and the native, browser or simulator driver.
//!
//! A connection carries messages reliably: a WebSocket, a WebRTC data channel, or HTTP requests to a
//! range endpoint. Messages of one priority arrive in order; a message may overtake those of a
//! lower priority.

use std::{collections::VecDeque, net::IpAddr, ops::Range, time::Duration};

use crate::{
    Message, Priority, RequestId, Timestamp, signal::SessionDescription, time::WallTime,
    upgrade::EarlyOpen,
};

/// Identifies a connection within one node. IDs are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// Drivers number accepted connections from this value; nodes number their own connections below it.
    pub const FIRST_ACCEPTED: Self = Self(1 << 48);
}

/// A state machine.
///
/// After every `handle_*` call and every call of an inherent method, the driver drains
/// `poll_output` and `poll_event`, then sets its timer from `poll_timeout`. An early or repeated
/// `handle_timeout` call is harmless.
pub trait Node {
    /// Results for the application, and requests other than network I/O, such as storage.
    type Event;

    fn handle_input(&mut self, now: Timestamp, input: Input);
    fn handle_timeout(&mut self, now: Timestamp);
    fn poll_output(&mut self) -> Option<Output>;
    fn poll_event(&mut self) -> Option<Self::Event>;
    fn poll_timeout(&self) -> Option<Timestamp>;

    /// Passes a fresh reading of the wall clock. It precedes every call that has a new `now`.
    fn set_wall_time(&mut self, _wall_time: WallTime) {}

    /// Passes the total that has been charged to the egress rate, whether or not one is set. It
    /// precedes the inputs of each step.
    fn set_sent_bytes(&mut self, _wire_byte_count: u64) {}

    /// Sets the part of that total that had `Priority::Control`. Only a router needs it.
    fn set_sent_control_bytes(&mut self, _wire_byte_count: u64) {}

    /// Passes the time for which the next input has waited for the node. Only a router needs it.
    fn set_input_delay(&mut self, _delay: Duration) {}

    /// Returns whether an accepted WebSocket is exempt, from now on, from the native driver's limits
    /// on the time and the memory that one client may use.
    fn is_connection_trusted(&self, _connection: ConnectionId) -> bool {
        true
    }

    /// Precedes a timeout while the driver lags behind all untrusted connections, so that a reply that
    /// seems late may only be unread.
    fn handle_overload(&mut self, _now: Timestamp) {}
}

#[derive(Debug)]
pub enum Input {
    /// A router accepted a WebSocket, which is open.
    Accepted {
        connection: ConnectionId,
        remote_ip: IpAddr,
        early_open: Option<Box<EarlyOpen>>,
    },
    /// The first answer to `Output::ProbeStunServers`. Some browsers do not name its sender's `address`.
    Probed {
        connection: ConnectionId,
        address: Option<String>,
    },
    /// A range endpoint accepted a connection. Each HTTP request on it is received as a
    /// `RangeMessage::Read`, and its abortion as a `Cancel`. The node replies with `Data` or `Refuse`.
    RangeAccepted {
        connection: ConnectionId,
        remote_ip: IpAddr,
    },
    /// The local description that `CreateOffer` or `AcceptOffer` requested. It may be
    /// described again with more candidates, so that the handshake need not wait for STUN.
    Described {
        connection: ConnectionId,
        description: SessionDescription,
    },
    /// A connection that this node created is open. No message precedes this input.
    Opened {
        connection: ConnectionId,
    },
    Received {
        connection: ConnectionId,
        message: Message,
    },
    /// The connection failed or the remote node closed it. Not reported after `Output::Close`.
    Closed {
        connection: ConnectionId,
        reason: String,
    },
}

impl Input {
    pub fn get_connection(&self) -> ConnectionId {
        let (Self::Accepted { connection, .. }
        | Self::RangeAccepted { connection, .. }
        | Self::Probed { connection, .. }
        | Self::Described { connection, .. }
        | Self::Opened { connection }
        | Self::Received { connection, .. }
        | Self::Closed { connection, .. }) = self;
        *connection
    }
}

/// An instruction to the driver. Drivers ignore instructions for closed connections.
#[derive(Debug)]
pub enum Output {
    /// Opens a WebSocket to a router.
    Connect {
        connection: ConnectionId,
        url: String,
        early_open: Option<Box<EarlyOpen>>,
    },
    /// Sends a binding request to each `host:port` of `addresses` at once. Until it is closed, `connection` is
    /// described once the requests have left, and then with the public addresses in their answers.
    ProbeStunServers {
        connection: ConnectionId,
        addresses: Vec<String>,
    },
    /// Opens the other end of `Input::RangeAccepted`. A browser does not see its handshakes, so the
    /// node sends at once, and must not wait for `Input::Opened`.
    ConnectRange {
        connection: ConnectionId,
        url: String,
    },
    /// Prepares a data channel. An unanswered offer stays valid until its connection is closed.
    CreateOffer {
        connection: ConnectionId,
    },
    AcceptOffer {
        connection: ConnectionId,
        offer: SessionDescription,
    },
    /// Repeated for each version of the answer. The driver adds the new candidates.
    AcceptAnswer {
        connection: ConnectionId,
        answer: SessionDescription,
    },
    /// Queues a message. If the connection is not open yet, the message is sent when it opens.
    Send {
        connection: ConnectionId,
        priority: Priority,
        /// Orders `TransferMessage::Data` within its priority, the earliest first. `None` is due at once.
        deadline: Option<Timestamp>,
        message: Message,
    },
    /// Discards the queued `TransferMessage::Data` messages of `request` that have not started.
    Discard {
        connection: ConnectionId,
        request: RequestId,
        /// Only the slices within this range of block indices, or all if `None`.
        blocks: Option<Range<u32>>,
    },
    /// Closes the connection after its queued `Priority::Control` messages.
    Close {
        connection: ConnectionId,
    },
    /// Sets the `host:port` addresses of the STUN servers for later offers and answers.
    SetStunServers {
        addresses: Vec<String>,
    },
    /// Delays the answers of a router's own STUN server.
    SetStunDelay(Duration),
    /// Paces the node's whole egress, so that queues form in the driver, where priorities apply.
    SetEgressRate(EgressRate),
}

/// All messages, and the acknowledgements of received data channel frames, are charged to the rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EgressRate {
    pub wire_bytes_per_s: u64,
    /// Repair also waits for this rate, so it gets only what the other messages leave of it.
    pub repair_bytes_per_s: u64,
    /// Messages of this priority and lower wait for the rate. Unless it is theirs, control messages never wait.
    pub first_paced_priority: Priority,
    /// How far the priorities between those two may run ahead of the rate.
    pub max_lead: Duration,
}

impl EgressRate {
    /// Stands for no pacing.
    pub const UNLIMITED_BYTES_PER_S: u64 = 1 << 40;

    /// A data channel acknowledges every second packet, with about 95 bytes on the wire. At a
    /// downlink of ten times the uplink, acknowledgements are more than a third of the uplink.
    pub const BYTES_PER_ACKNOWLEDGEMENT_BYTE: usize = 24;

    /// A `max_lead` with which messages never wait. It also bounds how long they delay paced ones.
    pub const UNLIMITED_LEAD: Duration = Duration::from_millis(500);

    /// Messages within a limited lead drain this much faster. The paced rate is that far below the
    /// link's, and they may use all of the link.
    pub const LEAD_SPEEDUP: f64 = 1.12;

    /// Returns a rate that every priority but `Priority::Control` waits for.
    pub fn limit_all(wire_bytes_per_s: u64) -> Self {
        Self {
            wire_bytes_per_s,
            repair_bytes_per_s: wire_bytes_per_s,
            first_paced_priority: Priority::Fill,
            max_lead: Duration::ZERO,
        }
    }

    /// Returns a rate just below a server's uplink, so that queues form where priorities apply. Control messages
    /// wait for it too. They can fill the uplink, which would then lose the routers' heartbeats.
    pub fn for_server(uplink_bytes_per_s: u64) -> Self {
        Self {
            first_paced_priority: Priority::Control,
            ..Self::limit_all(uplink_bytes_per_s / 100 * 94)
        }
    }

    /// Returns how far messages of `priority` may run ahead of the rate.
    pub fn get_lead(&self, priority: Priority) -> Duration {
        match priority {
            _ if priority >= self.first_paced_priority => Duration::ZERO,
            Priority::Control => Self::UNLIMITED_LEAD,
            _ => self.max_lead,
        }
    }
}

/// A node's queue of outputs and its connection ID allocator.
#[derive(Debug, Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    last_connection: u64,
}

impl Outbox {
    pub fn allocate_connection(&mut self) -> ConnectionId {
        self.last_connection += 1;
        ConnectionId(self.last_connection)
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        message: impl Into<Message>,
    ) {
        self.push(Output::Send { connection, priority, deadline: None, message: message.into() });
    }

    pub fn send_control(&mut self, connection: ConnectionId, message: impl Into<Message>) {
        self.send(connection, Priority::Control, message);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
