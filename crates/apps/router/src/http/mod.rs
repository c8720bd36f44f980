//! The router's TCP port: WebSockets, replication, probes, pages and the operator's API.

mod api;
mod limiter;
mod listener;
mod metrics;
mod routes;
mod tls;

pub(crate) use self::{
    limiter::{ConnectionLimiter, ROUTER_RESERVE_COUNT},
    listener::serve,
    tls::create_client,
};
