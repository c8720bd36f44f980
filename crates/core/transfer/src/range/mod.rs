//! Both ends of the HTTPS range endpoint, without HTTP. See [`blindcast_protocol::range`].

mod client;
mod gate;
mod queue;

pub(crate) use client::RangeClient;
pub use gate::RangeGate;
pub use queue::ServerQueue;
