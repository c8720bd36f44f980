//! The router's TCP port: WebSockets, replication, probes, pages and the operator's API.

mod api;
mod archive;
mod health;
mod limiter;
mod listener;
mod message;
mod metrics;
mod routes;
mod tls;

pub(crate) use self::{
    archive::create_replay_routes,
    health::create_fault_routes,
    limiter::{ConnectionLimiter, ROUTER_RESERVE_COUNT},
    listener::Listener,
    routes::create_routes,
    tls::create_client,
};
