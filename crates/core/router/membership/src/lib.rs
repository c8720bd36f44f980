//! A router's authenticated connections to peers and to other routers, and their liveness.

mod capabilities;
mod catalog_lag;
mod checkpoints;
mod config;
mod deadlines;
mod denials;
mod freshness;
mod heartbeats;
mod majority;
mod mesh;
mod network;
mod quotas;
mod redirects;
mod relayed_heartbeats;
mod router_table;
mod sessions;
mod state;
mod suspensions;

pub use blindcast_transfer::{RelayBucket, TokenBucket};
pub use capabilities::CapabilityIssuer;
pub use checkpoints::derive_checkpoint_key;
pub use config::{DEFAULT_RELAY_SHARE, ReplicationMode, RouterConfig, derive_archive_token};
pub use deadlines::DeadlineQueue;
pub use freshness::CatalogFreshness;
pub use majority::is_majority;
pub use router_table::RouterTable;
pub use state::{Network, NetworkEvent, NetworkStatistics, Sender, Session};
pub use suspensions::Suspensions;
