//! What identifies the content of a log, and the order of the operator's commands.
//!
//! Raft's term and index repeat after a rollback of most voters. A leader therefore starts with
//! [`Command::BeginTerm`], whose ID is random. Nothing here applies before the first such command,
//! so the logs of earlier schema versions replay unchanged.

use blindcast_format::PackSerial;
use blindcast_protocol::WallTime;
pub use blindcast_protocol::archive::CommandPosition;

use crate::{
    Applied, Change, Command, Head, Rejection, apply,
    conflicts::compute_head_time,
    schema::{
        Archives, CurrentTerm, DenialCount, FormerOwners, HeadTime, LastCommand, LastDenial,
        LastWithdrawal, LoggedVersion, SettingChanges, Terms, Tombstones, UncomparedArchives,
        UnknownSerials,
    },
    table::{ReadTables, StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction},
};

/// Exclusive limit of a term's random gap in the serials. Two diverged logs share a serial only if
/// their gaps differ by less than the packs that they add.
pub const MAX_SERIAL_GAP: u64 = 1 << 36;

/// Serials past its own that a catalog collects with the unknown ones. A discarded log has assigned
/// serials below that, unless it had over 64 more terms.
pub(crate) const COLLECTED_SERIAL_COUNT: u64 = 64 * MAX_SERIAL_GAP;

/// Applies the command of log entry `index`, whose proposer had seen the log up to `base_index`.
pub fn apply_entry(
    tables: &mut impl WriteTables,
    index: u64,
    base_index: u64,
    wall_time: WallTime,
    command: &Command,
) -> StorageResult<Applied> {
    let Some(term_id) = tables.get::<CurrentTerm>(&())? else {
        return apply(tables, wall_time, command);
    };
    let mut setting_key = command.get_setting_key();
    if setting_key.is_some() && !has_version(tables, 6)? {
        setting_key = None;
    }
    let last_change = setting_key.map_or(Ok(None), |key| tables.get::<SettingChanges>(&key))?;
    if Some(base_index) < last_change
        || (command.yields_to_withdrawals()
            && Some(base_index) < tables.get::<LastWithdrawal>(&())?)
    {
        return Ok(Applied { result: Err(Rejection::Superseded), changes: Vec::new() });
    }
    let denial_count = tables.get::<DenialCount>(&())?;
    let mut applied = apply(tables, wall_time, command)?;
    let is_head = command.can_be_head()
        && (!command.is_bookkeeping() || tables.get::<LastCommand>(&())?.is_none());
    if applied.result.is_ok() && is_head {
        let position = CommandPosition { term_id, index };
        if let Some(time) = compute_head_time(tables, wall_time)? {
            tables.insert::<HeadTime>((), time)?;
            if tables.get::<DenialCount>(&())? != denial_count && has_version(tables, 6)? {
                tables.insert::<LastDenial>((), Head { position, time })?;
                applied.changes.push(Change::CheckpointChanged);
            }
        }
        tables.insert::<Terms>(term_id, index)?;
        tables.insert::<LastCommand>((), position)?;
        if command.is_withdrawal() {
            tables.insert::<LastWithdrawal>((), index)?;
        }
        if let Some(key) = setting_key {
            tables.insert::<SettingChanges>(key, index)?;
        }
    }
    Ok(applied)
}

/// Returns whether the rules of schema `version`, which is at least 6, apply to the next entry.
pub fn has_version(tables: &impl ReadTables, version: u32) -> StorageResult<bool> {
    Ok(tables.get::<LoggedVersion>(&())? >= Some(version))
}

impl<T: WriteTables> Transaction<'_, T> {
    /// Returns whether the rules of schema version 4 apply.
    pub(crate) fn has_term(&self) -> StorageResult<bool> {
        Ok(self.tables.get::<CurrentTerm>(&())?.is_some())
    }

    pub(crate) fn begin_term(
        &mut self,
        term_id: u64,
        serial_gap: u64,
        is_rollback_possible: bool,
    ) -> ApplyResult {
        if self.tables.get::<CurrentTerm>(&())? == Some(term_id) {
            return Ok(());
        }
        if serial_gap >= MAX_SERIAL_GAP {
            let reason = format!("serial gap {serial_gap} is not below {MAX_SERIAL_GAP}");
            return Err(Rejection::Invalid { reason }.into());
        }
        self.skip_serials(serial_gap)?;
        if !self.has_term()? {
            for ((owner, title), _) in self.tables.list_all::<Tombstones>()? {
                self.tables.insert::<FormerOwners>((title, owner), ())?;
            }
        }
        self.tables.insert::<CurrentTerm>((), term_id)?;
        for (key, archive) in self.tables.list_all::<Archives>()? {
            if is_rollback_possible && !archive.is_retired {
                self.tables.insert::<UncomparedArchives>(key, false)?;
            }
        }
        Ok(())
    }

    /// Makes the next `count` serials unknown.
    pub(crate) fn skip_serials(&mut self, count: u64) -> ApplyResult {
        let start = self.counters.totals.next_serial;
        let end = start.checked_add(count).ok_or_else(|| Rejection::Invalid {
            reason: format!("serial gap {count} after serial {start} is too large"),
        })?;
        if end > start {
            self.tables.insert::<UnknownSerials>(PackSerial(start), PackSerial(end))?;
            self.counters.totals.next_serial = end;
        }
        Ok(())
    }

    /// Lets routers serve. Nothing expires yet, because after a wrong confirmation that would
    /// delete packs for good.
    pub(crate) fn confirm_history(&mut self) -> StorageResult<()> {
        for (key, _) in self.tables.list_all::<UncomparedArchives>()? {
            self.tables.insert::<UncomparedArchives>(key, true)?;
        }
        Ok(())
    }
}
