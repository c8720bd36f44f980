//! The catalog: members, routers, titles, revisions, packs and upload leases.
//!
//! [`apply`] is a deterministic function of the tables, a time and a [`Command`], so replicas that
//! apply the same log agree. It is written over [`table`]; routers store the tables on disk and
//! simulations use [`MemoryCatalog`]. The router core reads through [`CatalogView`].
//!
//! Invariants:
//! - A pack serial is assigned once. A removed pack never becomes live again.
//! - A live pack is either saved by one revision or reserved by at least one lease.
//! - A member's `used_bytes` is the total length of its live packs.
//! - A rejected command changes nothing, and a repeated command has no further effect.

mod apply;
mod command;
mod leases;
mod memory;
mod records;
mod restore;
pub mod schema;
mod serials;
pub mod table;
mod titles;
mod view;

pub use apply::{Applied, apply};
pub use command::{
    Change, Command, LeaseId, MAX_LEASE_COUNT, MAX_LEASE_DURATION, MAX_RESERVATION_PACK_COUNT,
    Outcome, PackReservation, Rejection, RevocationTarget,
};
pub use memory::MemoryCatalog;
pub use records::{Cluster, LivePack, Member, PackStatus, RouterRecord, Title, Totals};
pub use restore::prepare_restored_catalog;
pub use serials::{LiveSerials, SerialSet, scan_live_serials};
pub use titles::{check_title_version, preload_revision};
pub use view::{AccessError, CatalogView, TableSource, iterate_packs};
