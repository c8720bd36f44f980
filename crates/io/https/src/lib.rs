//! What the listeners of routers and edges share: TLS, connection limits and the range endpoint.

mod batched_stream;
mod connection_limiter;
mod file_limit;
mod range_listener;
mod range_service;
mod stream;
mod tls;

pub use connection_limiter::{ConnectionLimiter, ConnectionLimits};
pub use file_limit::apply_file_limit;
pub use range_listener::RangeListener;
pub use range_service::ReadinessCheck;
pub use stream::{CountedStream, accept_stream, bind_server_listener};
pub use tls::{ReloadingAcceptor, TlsConfig};
