//! How schema version 4 recorded conflicts and retirements, and their migration.
//!
//! Its logs must replay to the same rows on every replica, so its rules apply until the first
//! `Command::RecordSigningKey`.

use blindcast_format::PublicKey;
use blindcast_protocol::WallTime;

use crate::{
    Archive, CatalogNode, Conflict,
    schema::{Archives, ComparedRetirements, Conflicts, Exclusions, HeadTime, UncomparedArchives},
    table::{ReadTables, StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction},
};

/// Returns the retirements of an unmigrated catalog that gave up a log, as exclusions of the heads
/// from before schema version 5.
pub(crate) fn list_former_exclusions(
    tables: &impl ReadTables,
) -> StorageResult<Vec<(CatalogNode, WallTime)>> {
    let mut exclusions = Vec::new();
    if tables.get::<HeadTime>(&())?.is_none() {
        for (key, archive) in tables.list_all::<Archives>()? {
            if archive.is_retired && tables.get::<ComparedRetirements>(&key)?.is_none() {
                exclusions.push((CatalogNode::Archive(key), WallTime(1)));
            }
        }
    }
    Ok(exclusions)
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn migrate_retirements(&mut self) -> StorageResult<()> {
        for (node, time) in list_former_exclusions(self.tables)? {
            self.tables.insert::<Exclusions>(node, time)?;
        }
        for (key, archive) in self.tables.list_all::<Archives>()? {
            if archive.is_conflicting_v4 && !archive.is_retired {
                let conflict = Conflict { head: None, is_authentic: true };
                self.tables.insert::<Conflicts>(CatalogNode::Archive(key), conflict)?;
            }
            self.tables.remove::<ComparedRetirements>(&key)?;
            self.set_archive(key, Archive { is_conflicting_v4: false, ..archive })?;
        }
        Ok(())
    }

    pub(crate) fn set_conflict_v4(&mut self, key: PublicKey, is_conflicting: bool) -> ApplyResult {
        let mut archive = Archive { is_conflicting_v4: is_conflicting, ..self.read_archive(key)? };
        if is_conflicting && self.tables.get::<ComparedRetirements>(&key)?.is_some() {
            self.tables.remove::<ComparedRetirements>(&key)?;
            archive.is_retired = false;
        }
        Ok(self.set_enrollment_v4(key, archive)?)
    }

    /// Call it with the row from before the retirement.
    pub(crate) fn record_retirement_v4(
        &mut self,
        key: PublicKey,
        archive: &Archive,
    ) -> StorageResult<()> {
        if self.tables.get::<HeadTime>(&())?.is_none()
            && !archive.is_retired
            && !archive.is_conflicting_v4
            && self.tables.get::<UncomparedArchives>(&key)?.is_none()
        {
            self.tables.insert::<ComparedRetirements>(key, ())?;
        }
        Ok(())
    }

    /// In a migrated catalog this only stores the row.
    pub(crate) fn set_enrollment_v4(
        &mut self,
        key: PublicKey,
        archive: Archive,
    ) -> StorageResult<()> {
        if !archive.is_retired {
            self.tables.remove::<ComparedRetirements>(&key)?;
            if archive.is_conflicting_v4 && self.has_term()? {
                self.tables.insert::<UncomparedArchives>(key, false)?;
            }
        }
        self.set_archive(key, archive)
    }
}
