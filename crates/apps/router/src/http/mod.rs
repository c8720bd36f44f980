//! The router's TCP port: WebSockets, replication, health checks, pages and the operator's API.

mod api;
mod archive;
mod health;
mod listener;
mod message;
mod metrics;
mod routes;

pub(crate) use self::{
    archive::create_replay_routes, health::create_fault_routes, listener::Listener,
    routes::create_routes,
};
