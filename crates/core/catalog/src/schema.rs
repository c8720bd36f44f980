//! The tables and their stored rows.

use std::{ops::RangeInclusive, sync::Arc};

use blindcast_format::{
    Fingerprint, MerkleRoot, PackId, PackRef, PackSerial, PublicKey, Revision, TitleId,
};
use blindcast_protocol::{RouterId, WallTime, session::AccessDenial};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use crate::records::RevisionNumber;
use crate::{
    Archive, CatalogNode, CatalogTime, Cluster, CommandPosition, Conflict, DeletedTitle, Head,
    LeaseId, LivePack, Member, RetentionHold, RouterRecord, Title, TitleHead, Totals,
    key::TableKey,
};

/// Version of the table set and of the encoding of its rows and of `Command`.
pub const SCHEMA_VERSION: u32 = 6;

/// Versions that are read. Each has only added tables and commands to the one before it.
pub const READABLE_SCHEMA_VERSIONS: RangeInclusive<u32> = 1..=SCHEMA_VERSION;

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
    pub expires: CatalogTime,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BookingRow {
    /// Planned pack bytes that are not reserved yet.
    pub remaining_bytes: u64,
    /// The booking does not count from this time until the title's next reservation.
    pub expires: CatalogTime,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReservationRow {
    pub serial: PackSerial,
    pub lease_count: u32,
}

/// What a member's reserved, live and deleted titles take of the catalog.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UsageRow {
    pub pack_count: u64,
    /// The sum of `Revision::get_catalog_length`, and of the lengths of ticket notes.
    pub manifest_length: u64,
    /// The rows of each `AccessRow`.
    pub access_row_counts: [u64; 3],
}

pub trait Table: 'static {
    const NAME: &'static str;
    type Key: TableKey;
    type Value: Clone + Serialize + DeserializeOwned;

    fn get_map(tables: &MemoryTables) -> &imbl::OrdMap<Self::Key, Self::Value>;
    fn get_map_mut(tables: &mut MemoryTables) -> &mut imbl::OrdMap<Self::Key, Self::Value>;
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
    /// The packs that each lease reserved. Before schema version 4, only those that were unsaved.
    LeasePacks, lease_packs: ((PublicKey, LeaseId), PackSerial) => ();
    /// The space that admitted uploads still need. A row ends with the title's last lease.
    Bookings, bookings: (PublicKey, TitleId) => BookingRow;
    /// Every unsaved pack.
    Reservations, reservations: ((PublicKey, TitleId), PackId) => ReservationRow;
    /// Outlives the title, as does the denylist.
    Takedowns, takedowns: TitleId => ();
    /// Keyed by `RevocationTarget::to_key`.
    Revocations, revocations: (TitleId, [u8; 33]) => ();
    /// Start and exclusive end of serial ranges that a restore or a rollback may have lost.
    UnknownSerials, unknown_serials: PackSerial => PackSerial;
    /// Exclusive end and start of the maximal serial ranges that logged commands removed.
    RemovedSerials, removed_serials: PackSerial => PackSerial;
    /// Empty until a version 1 catalog is migrated.
    Clock, clock: () => CatalogTime;
    Tombstones, tombstones: (PublicKey, TitleId) => TitleHead;
    /// Keyed by owner, title and latest root. Their revisions stay in `Revisions`.
    DeletedTitles, deleted_titles: ((PublicKey, TitleId), MerkleRoot) => DeletedTitle;
    /// The packs of `DeletedTitles`.
    RetainedPacks, retained_packs: PackSerial => PackRow;
    /// Keyed by the revisions of `DeletedTitles`.
    RetentionHolds, retention_holds: RevisionNumber => RetentionHold;
    Archives, archives: PublicKey => Archive;
    /// Every withdrawal of access since the migration, numbered from 0 in log order.
    Denials, denials: u64 => AccessDenial;
    DenialCount, denial_count: () => u64;
    UsedInvitations, used_invitations: [u8; 16] => ();
    /// The time of registration of each `CredentialId`.
    Credentials, credentials: (PublicKey, [u8; 32]) => WallTime;
    /// Removed members whose tickets and delegations are valid only if they are in `Credentials`.
    RestrictedOwners, restricted_owners: PublicKey => ();
    /// The rows that `revoked_period` took from `Credentials`, until their owner is enrolled again.
    RevokedCredentials, revoked_credentials: (PublicKey, [u8; 32]) => WallTime;
    /// The titles and latest roots of `DeletedTitles` that their owners may not restore.
    OperatorDeletions, operator_deletions: (TitleId, MerkleRoot) => ();
    /// Keyed by title and ticket ID.
    TicketNotes, ticket_notes: (TitleId, u64) => Vec<u8>;
    RevokedTokens, revoked_tokens: [u8; 32] => ();
    /// The ID in the latest `BeginTerm`.
    CurrentTerm, current_term: () => u64;
    /// The index of the last command of each term that had one. Never purged.
    Terms, terms: u64 => u64;
    /// The latest accepted command for which `Command::is_bookkeeping` does not hold.
    LastCommand, last_command: () => CommandPosition;
    /// The index of the latest command for which `Command::is_withdrawal` holds.
    LastWithdrawal, last_withdrawal: () => u64;
    /// Enrolled archives that have not compared their log since a rollback became possible.
    /// The value is true once the operator has declared that there was none.
    UncomparedArchives, uncompared_archives: PublicKey => bool;
    /// The keys of `Tombstones`, by title. Empty before the first `BeginTerm`.
    FormerOwners, former_owners: (TitleId, PublicKey) => ();
    /// The titles and latest roots of `DeletedTitles` that were deleted before any archive enrolled.
    FinalDeletions, final_deletions: (TitleId, MerkleRoot) => ();
    /// Only in schema version 4: the retired archives whose retirement gave up no log.
    ComparedRetirements, compared_retirements: PublicKey => ();
    /// The `Head::time` of `LastCommand`. Empty before the first `RecordSigningKey`.
    HeadTime, head_time: () => WallTime;
    /// The keys with which routers have signed log positions, one for each `cluster_secret`.
    SigningKeys, signing_keys: PublicKey => ();
    /// Like `Terms`, for the commands of other copies that may be overwritten.
    DiscardedTerms, discarded_terms: u64 => u64;
    /// A node's copy causes no conflict if its `Head::time` is below this time.
    Exclusions, exclusions: CatalogNode => WallTime;
    Conflicts, conflicts: CatalogNode => Conflict;
    /// The URLs of the routers that have not answered since a rollback became possible. Never empty.
    AwaitedRouters, awaited_routers: () => Vec<String>;
    /// The last URLs of the removed routers, from schema version 5 on. A restore keeps them.
    RemovedRouterUrls, removed_router_urls: RouterId => String;
    /// The archives whose stores the operator has declared to survive the loss of any one disk.
    RedundantArchives, redundant_archives: PublicKey => ();
    /// The latest `Command::RaiseSchemaVersion`. Empty before schema version 6.
    LoggedVersion, logged_version: () => u32;
    /// The index of the last change of each `Command::get_setting_key`, from schema version 6 on.
    SettingChanges, setting_changes: [u8; 33] => u64;
    /// The archives that a restore has excluded, each with the histories that this restore ended.
    ExcludedHistories, excluded_histories: (PublicKey, u64) => ();
    /// Counts an owner's commands that confirmed a title as it was. An absent row is 0.
    TitleVersions, title_versions: (PublicKey, TitleId) => u64;
    /// Each owner's most recently released leases, oldest first, from schema version 6 on.
    ReleasedLeases, released_leases: PublicKey => Vec<LeaseId>;
    /// The time of the entry that registered a credential, if the log's head was dated later.
    CredentialEntryTimes, credential_entry_times: (PublicKey, [u8; 32]) => WallTime;
    /// The sources that have repaired a superseded revision of a title, oldest first.
    RepairSources, repair_sources: TitleId => Vec<Fingerprint>;
    /// The latest command that added to `Denials`, from schema version 6 on.
    LastDenial, last_denial: () => Head;
    /// The operator has given up the checkpoints of this catalog's history that are dated earlier.
    CheckpointExclusion, checkpoint_exclusion: () => WallTime;
    /// The later histories whose checkpoints the operator has given up.
    DiscardedHistories, discarded_histories: u64 => ();
    /// Counts from schema version 6 on.
    CatalogUsages, catalog_usages: PublicKey => UsageRow;
    /// The archives that the operator has approved, and those that enrolled before schema version 6.
    ApprovedArchives, approved_archives: PublicKey => ();
    /// The accepted signers of checkpoints. The value is true for that of the latest `cluster_secret`.
    CheckpointKeys, checkpoint_keys: PublicKey => bool;
    /// Each root from its commit beside an archive until an upload reports it as saved.
    UnconfirmedRoots, unconfirmed_roots: (TitleId, MerkleRoot) => ();
}
