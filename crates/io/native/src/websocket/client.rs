//! The state of an accepted connection that the node does not trust.

use std::{collections::VecDeque, net::IpAddr};

use blindcast_protocol::{ConnectionId, Input, Timestamp};
use blindcast_transport::FairQueue;

pub(super) struct Client {
    pub(super) network: IpAddr,
    /// The messages of the last frames that the node has not handled yet.
    pub(super) inputs: VecDeque<Input>,
    /// The connection is in `WebSockets::fair_queue`.
    pub(super) is_waiting: bool,
}

impl Client {
    pub(super) fn request_turn(
        &mut self,
        fair_queue: &mut FairQueue,
        connection: ConnectionId,
        now: Timestamp,
    ) {
        if !std::mem::replace(&mut self.is_waiting, true) {
            fair_queue.push(self.network, connection, now);
        }
    }

    pub(super) fn discard_inputs(&mut self) {
        self.inputs.clear();
    }
}
