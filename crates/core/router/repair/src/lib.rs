//! Keeps every saved pack on as many tabs as its target.
//!
//! Every router has the whole directory and two roles. As the `coordinator` of a share of the
//! packs, it decides that a pack needs a replica and asks a gateway for one. As the `gateway` of
//! its tabs, it chooses the tab, orders the copy and challenges the result.

mod blocked_uploads;
mod capacity;
mod compaction;
mod confirmation;
mod coordinator;
mod decoding_queue;
mod duration;
mod evictable;
mod eviction;
mod gateway;
mod lost_packs;
mod method;
mod moves;
mod placement;
mod pool;
mod preload;
mod queue;
mod scheduler;
mod sources;
mod storage;

pub use blindcast_router_audit::PlacementKey;
pub use capacity::recommend_pack_length;
pub use confirmation::{ConfirmationError, ConfirmationId, ConfirmationResult};
pub use preload::{PlannedTab, plan_placement};
pub use storage::{Environment, Storage};
