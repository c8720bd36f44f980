//! The native tab and archive processes: a tab state machine, the native driver and a store.

mod command;
mod location;
mod pack_store;
mod process;
mod store;

pub use command::{Command, TabArguments, run};
pub use location::Location;
pub use pack_store::{Inventory, InventoryCheck, PackStore};
pub use process::create_runtime;
pub use store::{Store, StoreError, serve_store};
