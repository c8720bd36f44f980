//! The interface through which tests and benchmarks put an emulated network under a driver.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use bytes::Bytes;

use crate::SctpAssociation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Uplink,
    Downlink,
}

/// The emulated network of one node. Shapers hold what is pushed until it would have arrived.
pub trait LinkShaper: Send + Sync {
    /// Returns the addresses that the node sees on an interface whose real address is `ip`.
    fn list_host_ips(&self, ip: IpAddr) -> Vec<IpAddr>;

    /// `remote` is the destination on the uplink, and the source on the downlink.
    fn push_datagram(
        &self,
        now: Timestamp,
        direction: Direction,
        remote: SocketAddr,
        datagram: Vec<u8>,
    );

    /// Returns the datagrams that are due, each with its translated remote address.
    fn pop_datagrams(&self, now: Timestamp, direction: Direction) -> Vec<(SocketAddr, Vec<u8>)>;

    /// Returns when the next datagram in `direction` is due.
    fn get_deadline(&self, direction: Direction) -> Option<Timestamp>;

    /// Starts an SCTP association that behaves like a browser's, if the node stands for one.
    fn create_association(&self, now: Timestamp) -> Option<Box<dyn SctpAssociation>>;

    /// Returns the RTT to the router at `url`, or `None` while that router is unreachable.
    fn get_router_rtt(&self, url: &str) -> Option<Duration>;

    /// Shapes one direction of a WebSocket to `url`, or of an accepted one. `None` adds no delay.
    fn open_stream(&self, url: Option<&str>, direction: Direction)
    -> Option<Box<dyn StreamShaper>>;
}

pub trait StreamShaper: Send {
    fn is_empty(&self) -> bool;
    /// Returns whether the sender's socket would accept another frame.
    fn has_capacity(&self) -> bool;
    fn push_frame(&mut self, now: Timestamp, frame: Bytes);
    /// Returns the next frame that has arrived.
    fn pop_frame(&mut self, now: Timestamp) -> Option<Bytes>;
    /// Returns when to call `pop_frame` again.
    fn get_deadline(&self) -> Option<Timestamp>;

    /// On a downlink, returns a frame for the sender's shaper, which the real socket carries without delay.
    fn poll_feedback(&mut self) -> Option<Bytes> {
        None
    }

    /// On an uplink, consumes a received `frame` and returns true if it is from `poll_feedback`.
    fn handle_feedback(&mut self, _frame: &[u8]) -> bool {
        false
    }
}
