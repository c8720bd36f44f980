//! State machine of a router. It holds no decryption key.
//!
//! This crate dispatches inputs to the `membership`, `repair` and `delivery` crates, and has the
//! parts that need several of them:
//!
//! - `owner` serves uploads and other requests of owners.
//! - `rebalancing` evens out the tabs' sessions over the routers.

mod context;
mod deferral;
mod job;
mod owner;
mod rebalancing;
mod router;

pub use blindcast_router_delivery::{
    DeliveryStatistics, EdgeStatistics, HotTitle, SEEK_LATENCY_BOUNDS_MS,
};
pub use blindcast_router_directory::{
    ArchivePacks, CapacityStatistics, HealthStatistics, PackHealth, RepairStatistics, TabCounts,
    classify_pack, classify_stripe,
};
pub use blindcast_router_membership::{
    CatalogFreshness, DEFAULT_RELAY_SHARE, NetworkStatistics, ReplicationMode, RouterConfig,
    TokenBucket, derive_archive_token, derive_checkpoint_key, is_majority,
};
pub use blindcast_router_repair::{
    PlacementKey, PlannedTab, plan_placement, recommend_pack_length,
};
pub use context::{CatalogToken, RouterEvent};
pub use job::{Job, JobResult};
pub use router::{Router, RouterStatistics};
