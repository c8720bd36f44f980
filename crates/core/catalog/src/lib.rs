//! The catalog: members, routers, archives, titles, revisions, packs and upload leases.
//!
//! [`apply()`] is a deterministic function of the tables, a time and a [`Command`], so replicas that
//! apply the same log agree. It is written over [`table`]; routers store the tables on disk and
//! simulations use [`MemoryCatalog`]. The router core reads through [`CatalogView`].
//!
//! Invariants:
//! - A pack serial is assigned once. A removed pack never becomes live again.
//! - Only a logged command removes a pack: an absent row proves nothing.
//! - A root is saved once, because each revision names the one before it, across deletions too.
//! - A live pack is either saved by one revision or reserved by at least one lease.
//! - A member's `used_bytes` is the total length of its live packs.
//! - A rejected command changes nothing, and a repeated command at most raises a title's version.

mod allowances;
mod apply;
mod checkpoints;
mod clock;
mod command;
mod conflicts;
mod credentials;
mod deletion;
mod former_retirements;
mod history;
mod key;
mod leases;
mod memory;
mod migration;
mod notes;
mod records;
mod relocation;
mod rentals;
mod restore;
mod restore_plan;
pub mod schema;
mod serials;
mod summary;
pub mod table;
mod titles;
mod transaction;
mod versions;
mod view;

pub use allowances::MAX_TITLE_MANIFEST_LENGTH;
pub use apply::{MAX_TEXT_LENGTH, apply};
pub use clock::{CLOCK_STEP, ClockTicker};
pub use command::{
    Change, Command, MAX_LEASE_COUNT, MAX_LEASE_DURATION, MAX_RESERVATION_PACK_COUNT, Outcome,
    PackReservation, Rejection, RevocationTarget,
};
pub use conflicts::Conflict;
pub use credentials::CredentialStatus;
pub use deletion::{RETENTION_PERIOD, hold_deleted_titles};
pub use history::{CommandPosition, MAX_SERIAL_GAP, apply_entry, has_version};
pub use memory::MemoryCatalog;
pub use notes::check_note_length;
pub use records::{
    Archive, CatalogTime, Cluster, DeletedTitle, LeaseId, LivePack, Member, PackStatus,
    RetentionHold, RouterRecord, Title, TitleHead, Totals,
};
pub use restore::{order_after_summary, prepare_restored_catalog};
pub use restore_plan::{
    ArchiveAnswer, Refusal, RestorePlan, RestoreSource, RestoreWait, SavedSummary,
};
pub use serials::{LiveSerials, SerialSet, scan_live_serials};
pub use summary::{CatalogNode, Comparison, Head, Summary};
pub use titles::preload_revision;
pub use transaction::Applied;
pub use view::{AccessError, CatalogView, TableSource, iterate_packs};
