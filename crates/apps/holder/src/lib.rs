//! The native tab and archive processes: a tab state machine, the native driver and a store.

mod bucket_client;
mod catalog_files;
mod catalog_follower;
mod catalog_keys;
mod command;
mod disk_queue;
mod flat_directory;
mod health;
mod location;
mod monitor;
mod pack_store;
mod preemption;
mod process;
mod range_cache;
mod store;
mod store_verification;
mod volume;

pub use catalog_follower::CatalogFollower;
pub use command::{Command, TabArguments, run};
pub use location::Location;
pub use pack_store::{Inventory, InventoryCheck, PackStore};
pub use process::create_runtime;
pub use store::{Store, StoreError, serve_store};
