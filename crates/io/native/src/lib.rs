//! Runs any [`Node`](blindcast_protocol::Node) on tokio, over WebSockets and WebRTC data channels.
//!
//! One task does all of a node's network I/O, so a message reaches the node without crossing a
//! channel or a thread, and a process can host one node or hundreds.

mod clock;
mod config;
mod context;
mod driver;
mod dual_stack;
mod handle;
pub mod memory;
mod network;
mod paced_writer;
mod pacing_limit;
mod process;
mod range;
mod resolver;
mod sctp;
mod time_share;
mod webrtc;
mod websocket;

pub use blindcast_transport::{Tap, Traffic, TrafficCounters, shaping::LinkShaper};
pub use clock::{get_time, get_wall_time};
pub use config::{Activity, ActivityObserver, DriverConfig};
pub use driver::{Driver, spawn};
pub use handle::{Handle, has_several_cores};
pub use paced_writer::PacedWriter;
pub use process::{
    exit_process, listen_for_termination, parse_range_url, parse_router_url, parse_storefront_url,
};
pub use range::{RangeChunk, RangeConnection, RangeResponse};
pub use resolver::resolve_host;
pub use webrtc::{bind_udp_socket, serve_stun};
pub use websocket::{bind_listener, select_congestion_control, wait_for_shaped_path};
