//! The router process and the operator's commands.
//!
//! A router runs the `blindcast-router-core` state machine on the native
//! driver, over a catalog that `raft` replicates and `store` keeps on disk.

mod archive;
mod archive_progress;
mod bootstrap;
mod checkpoints;
mod commands;
mod comparison;
mod config;
mod core_thread;
mod faults;
mod http;
mod http_client;
mod monitor;
mod operator;
mod polling;
mod process;
mod raft;
mod raft_types;
mod restore;
mod secret;
mod server;
mod sleep;
mod startup;
mod status;
mod store;
#[cfg(test)]
mod test_cluster;
mod title_scan;
mod watchdog;

pub use archive_progress::ArchiveStatus;
pub use blindcast_https::TlsConfig;
pub use bootstrap::{bootstrap, bootstrap_with_revisions, open_catalog};
pub use commands::{Command, run};
pub use config::{Limits, RaftConfig, RangeEndpointConfig, RouterConfig};
pub use operator::{
    CommandReceipt, MemberEntry, OperatorClient, OperatorConfig, retry_until_success,
};
pub use process::{RouterHandle, create_runtime, start_router, start_router_with};
pub use raft::leader::MAX_VOTER_COUNT;
pub use secret::Secret;
pub use status::{CatalogStatistics, RouterStatus};
pub use title_scan::{TitleCounts, TitleHealth};
