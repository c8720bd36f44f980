//! State machine of a volunteer tab or archive node. It holds no decryption key.
//!
//! A tab registers its store with a gateway, copies or reconstructs the packs that the gateway
//! orders, serves block reads and scrubs its store. The driver owns the store and answers each
//! [`TabEvent`].

mod block_repair;
mod concurrency;
mod config;
mod copies;
mod damaged_eviction;
mod decoding;
mod deletion_nonces;
mod download;
mod event;
mod failed_deletions;
mod inventory;
mod limits;
mod proofs;
mod read_faults;
mod receipts;
mod registration;
mod scrub;
mod statistics;
pub mod store;
mod store_health;
mod survey;
mod tab;
mod usage;

pub use blindcast_protocol::storage::ReadError;
pub use config::{ArchiveConfig, TabConfig, TabLimits};
pub use event::{StoreToken, TabEvent, WriteError};
pub use statistics::{TabState, TabStatistics};
pub use tab::Tab;
pub use usage::Usage;
