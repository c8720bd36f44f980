//! WebSocket connections, opened and accepted.

mod accepted;
mod batch;
mod client;
mod offload;
mod signatures;
mod socket;
mod stream;
mod table;

pub(crate) use accepted::AcceptedSocket;
pub(crate) use offload::PendingTasks;
pub(crate) use socket::{BoxedSocket, Dialer, connect_to_any, upgrade_request};
pub use socket::{bind_listener, select_congestion_control, wait_for_shaped_path};
pub(crate) use table::WebSockets;
