//! One command in progress, and the writes that several commands share.

use blindcast_format::{PackSerial, PublicKey};
use blindcast_protocol::WallTime;

use crate::{
    CatalogTime, Change, Member, Outcome, Rejection,
    schema::{Clock, CounterRow, Counters, Members, PackRow, Packs},
    serials::record_removal,
    table::{StorageError, StorageResult, WriteTables},
};

#[derive(Debug)]
pub struct Applied {
    pub result: Result<Outcome, Rejection>,
    pub changes: Vec<Change>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ApplyError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

pub(crate) type ApplyResult<T = ()> = Result<T, ApplyError>;

/// One command in progress. Its methods finish every check before their first write.
pub(crate) struct Transaction<'a, T> {
    pub(crate) tables: &'a mut T,
    pub(crate) wall_time: WallTime,
    /// `None` until a version 1 catalog is migrated.
    pub(crate) clock: Option<CatalogTime>,
    pub(crate) counters: CounterRow,
    pub(crate) changes: Vec<Change>,
}

impl<'a, T: WriteTables> Transaction<'a, T> {
    pub(crate) fn run(
        tables: &'a mut T,
        wall_time: WallTime,
        operation: impl FnOnce(&mut Self) -> ApplyResult<Outcome>,
    ) -> StorageResult<Applied> {
        let counters = tables.get::<Counters>(&())?.unwrap_or_default();
        let clock = tables.get::<Clock>(&())?;
        let mut transaction = Self { tables, wall_time, clock, counters, changes: Vec::new() };
        let result = match operation(&mut transaction) {
            Ok(outcome) => {
                transaction.tables.insert::<Counters>((), transaction.counters)?;
                Ok(outcome)
            }
            Err(ApplyError::Rejected(rejection)) => Err(rejection),
            Err(ApplyError::Storage(error)) => return Err(error),
        };
        for change in transaction.changes.iter().filter(|_| transaction.clock.is_some()) {
            if let Change::PackRemoved(PackSerial(serial)) = *change {
                record_removal(transaction.tables, serial..serial + 1)?;
            }
        }
        Ok(Applied { result, changes: transaction.changes })
    }

    /// Updates a member. Before the first term, a removed member that stores nothing is dropped.
    pub(crate) fn update_member(
        &mut self,
        key: PublicKey,
        update: impl FnOnce(&mut Member),
    ) -> StorageResult<()> {
        let row = self.tables.get::<Members>(&key)?;
        let is_kept = row.is_some() && self.has_term()?;
        let mut member = row.unwrap_or_default();
        update(&mut member);
        if is_kept || member.is_enrolled || member.used_bytes > 0 {
            self.tables.insert::<Members>(key, member)
        } else {
            self.tables.remove::<Members>(&key)
        }
    }

    /// Inserts a pack under the next serial. The caller charges its owner.
    pub(crate) fn add_pack(&mut self, row: PackRow) -> StorageResult<PackSerial> {
        let serial = PackSerial(self.counters.totals.next_serial);
        self.counters.totals.next_serial += 1;
        self.insert_pack(serial, row).map(|()| serial)
    }

    /// Makes a pack live. The caller charges its owner.
    pub(crate) fn insert_pack(&mut self, serial: PackSerial, row: PackRow) -> StorageResult<()> {
        self.counters.totals.pack_count += 1;
        self.counters.totals.pack_bytes += u64::from(row.length);
        self.changes.push(Change::PackAdded(row.to_live_pack(serial)));
        self.tables.insert::<Packs>(serial, row)
    }

    /// Removes a pack for good, if it is live.
    pub(crate) fn remove_pack(
        &mut self,
        owner: PublicKey,
        serial: PackSerial,
    ) -> StorageResult<()> {
        match self.take_pack(owner, serial)? {
            Some(_) => self.record_pack_removal(owner, serial),
            None => Ok(()),
        }
    }

    /// For a pack of `owner` that was live or retained.
    pub(crate) fn record_pack_removal(
        &mut self,
        owner: PublicKey,
        serial: PackSerial,
    ) -> StorageResult<()> {
        self.changes.push(Change::PackRemoved(serial));
        self.update_usage(owner, |usage| usage.pack_count = usage.pack_count.saturating_sub(1))
    }

    /// Takes a pack out of the live ones, and credits its length to `owner`.
    pub(crate) fn take_pack(
        &mut self,
        owner: PublicKey,
        serial: PackSerial,
    ) -> StorageResult<Option<PackRow>> {
        let Some(row) = self.tables.get::<Packs>(&serial)? else { return Ok(None) };
        self.tables.remove::<Packs>(&serial)?;
        self.counters.totals.pack_count -= 1;
        self.counters.totals.pack_bytes -= u64::from(row.length);
        self.update_member(owner, |member| member.used_bytes -= u64::from(row.length))?;
        Ok(Some(row))
    }
}

pub(crate) fn check_limit(name: &str, actual: usize, limit: usize) -> Result<(), Rejection> {
    if actual > limit {
        let (actual, limit) = (actual as u64, limit as u64);
        return Err(Rejection::LimitExceeded { name: name.to_owned(), actual, limit });
    }
    Ok(())
}
