//! The tables and their stored rows.

use std::sync::Arc;

use blindcast_format::{MerkleRoot, PackId, PackRef, PackSerial, PublicKey, Revision, TitleId};
use blindcast_protocol::{RouterId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Cluster, LeaseId, LivePack, Member, RouterRecord, Title, Totals, table::Table};

/// Version of the table set and of the encoding of its rows and of `Command`.
pub const SCHEMA_VERSION: u32 = 1;

/// Number of a commit. Unlike a root, it is not repeated when a deleted title is uploaded again,
/// so a cache keyed by it needs no invalidation.
pub type RevisionNumber = u64;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CounterRow {
    pub totals: Totals,
    pub next_revision_number: RevisionNumber,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PackRow {
    pub id: PackId,
    pub length: u32,
    pub title: TitleId,
    pub is_parity: bool,
    /// The revision that saved the pack and whose stripes cover it.
    pub revision: Option<RevisionNumber>,
}

impl PackRow {
    pub(crate) fn to_live_pack(self, serial: PackSerial) -> LivePack {
        LivePack {
            pack: PackRef { serial, id: self.id, length: self.length },
            title: self.title,
            is_saved: self.revision.is_some(),
            is_parity: self.is_parity,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseRow {
    pub title: TitleId,
    pub expires: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReservationRow {
    pub serial: PackSerial,
    pub lease_count: u32,
}

macro_rules! define_tables {
    ($($(#[$attribute:meta])* $table:ident, $field:ident: $key:ty => $value:ty;)*) => {
        /// Every table as a persistent map.
        #[derive(Clone, Default)]
        pub struct MemoryTables {
            $($field: imbl::OrdMap<$key, $value>,)*
        }

        pub const TABLE_NAMES: &[&str] = &[$(stringify!($field)),*];

        $(
            $(#[$attribute])*
            pub struct $table;

            impl Table for $table {
                const NAME: &'static str = stringify!($field);
                type Key = $key;
                type Value = $value;

                fn get_map(tables: &MemoryTables) -> &imbl::OrdMap<$key, $value> {
                    &tables.$field
                }

                fn get_map_mut(tables: &mut MemoryTables) -> &mut imbl::OrdMap<$key, $value> {
                    &mut tables.$field
                }
            }
        )*
    };
}

define_tables! {
    Clusters, cluster: () => Cluster;
    Counters, counters: () => CounterRow;
    Members, members: PublicKey => Member;
    Routers, routers: RouterId => RouterRecord;
    RemovedRouters, removed_routers: RouterId => ();
    Titles, titles: TitleId => Title;
    OwnerTitles, owner_titles: (PublicKey, TitleId) => ();
    RevisionNumbers, revision_numbers: MerkleRoot => RevisionNumber;
    Revisions, revisions: RevisionNumber => Arc<Revision>;
    Packs, packs: PackSerial => PackRow;
    Leases, leases: (PublicKey, LeaseId) => LeaseRow;
    /// The packs that each lease reserved while they were unsaved.
    LeasePacks, lease_packs: ((PublicKey, LeaseId), PackSerial) => ();
    /// Every unsaved pack.
    Reservations, reservations: ((PublicKey, TitleId), PackId) => ReservationRow;
    /// Outlives the title, as does the denylist: a new upload has the same root and tickets.
    Takedowns, takedowns: TitleId => ();
    /// Keyed by `RevocationTarget::to_key`.
    Revocations, revocations: (TitleId, [u8; 33]) => ();
    /// Start and exclusive end of serial ranges whose history a restore lost.
    UnknownSerials, unknown_serials: PackSerial => PackSerial;
}
