//! The native tab and archive processes: a tab state machine, the native driver and a store.

mod location;
mod pack_store;

pub use location::Location;
pub use pack_store::{Inventory, InventoryCheck, PackStore, StoreError};
