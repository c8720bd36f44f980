//! The replicated directory: every live tab, and the holders of every pack.
//!
//! Every router has all of it. The crates that change it do so through a [`Scope`], and those that
//! serve readers see it through a [`SourceDirectory`].

mod directory;
mod failed_repairs;
mod pack_table;
mod partitions;
mod popularity;
mod replication;
mod risk;
mod scope;
mod serial_set;
mod source_directory;
mod statistics;
mod synchronization;
mod title_health;
mod transfers;

pub use directory::{Directory, MAX_SOURCE_COUNT, TabEntry, create_source, sample_sources};
pub use pack_table::{
    LengthTotals, PackEntry, PackHealth, PackState, PackTable, PackTotals, is_backing,
};
pub use partitions::{PARTITION_COUNT, Partitions, mix_bits};
pub use popularity::Popularity;
pub use replication::Replication;
pub use risk::{
    BACKED_REPLICA_COUNT, ENDANGERED_RISK, EVICTION_FACTOR, LOST_RISK, RESERVE_RISK,
    SINGLE_DISK_RISK, UPLOAD_RISK,
};
pub use scope::{SCAN_INTERVAL, Scope, TabSession};
pub use serial_set::SerialSet;
pub use source_directory::SourceDirectory;
pub use statistics::{
    ArchivePacks, CapacityStatistics, HealthStatistics, RepairStatistics, TabCounts,
};
pub use synchronization::{FAILOVER_GRACE_PERIOD, Synchronization};
pub use title_health::{classify_pack, classify_stripe};
pub use transfers::Transfers;
