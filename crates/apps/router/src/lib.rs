//! The router process and the operator's commands.
//!
//! A router listens on one port. It runs the `blindcast-router-core` state machine on the native
//! driver, over a catalog that `raft` replicates and `store` keeps on disk.

mod bootstrap;
mod commands;
mod config;
mod core_thread;
mod file_limit;
mod http;
mod monitor;
mod operator;
mod process;
mod raft;
mod secret;
mod status;
mod store;

pub use bootstrap::{bootstrap, bootstrap_with_revisions, open_catalog, restore};
pub use commands::{Command, run};
pub use config::{Limits, RouterConfig, TlsConfig};
pub use operator::{MemberEntry, OperatorClient, OperatorConfig, retry_until_success};
pub use process::{RouterHandle, create_runtime, start_router, start_router_with};
pub use raft::leader::MAX_VOTER_COUNT;
pub use secret::Secret;
pub use status::{CatalogStatistics, RouterStatus};
