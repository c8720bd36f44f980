//! Adjustments that make a backup safe to use as the current catalog, and the packs that it forgot.

use std::collections::{BTreeMap, BTreeSet};

use blindcast_format::{PackRef, PackSerial, PublicKey, TitleId};
use blindcast_protocol::WallTime;

use crate::{
    Archive, CatalogNode, Change, Outcome, SavedSummary,
    schema::{
        Archives, CheckpointKeys, Conflicts, Exclusions, HeadTime, LastWithdrawal, Leases,
        RemovedRouters, Routers, SettingChanges, UnknownSerials,
    },
    table::{StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction},
};

/// Serials per second of wall-clock time. No cluster reserves packs at this rate, so a serial
/// derived from the time of a restore exceeds those of a lost log without terms. The random gap of
/// the next term separates it from the other logs.
const SERIALS_PER_SECOND: u64 = 1 << 20;

/// Prepares the tables of a backup, which the lost catalog may have been ahead of.
///
/// Serials that may have been assigned since the backup, and those of uploads that may have been
/// saved since, become unknown instead of removed. The router list and the conflicts are cleared.
pub fn prepare_restored_catalog(tables: &mut impl WriteTables, now: WallTime) -> StorageResult<()> {
    Transaction::run(tables, now, |transaction| {
        transaction.migrate_schema()?;
        for ((owner, lease), _) in transaction.tables.list_all::<Leases>()? {
            transaction.end_lease(owner, lease)?;
        }
        for (id, ()) in transaction.tables.list_all::<RemovedRouters>()? {
            transaction.tables.remove::<RemovedRouters>(&id)?;
            // Its URL stays removed, so that no reboot awaits it.
            transaction.tables.remove::<Exclusions>(&CatalogNode::Router(id))?;
        }
        transaction.set_awaited_routers(&[])?;
        let Transaction { tables, counters, changes, .. } = transaction;
        for change in changes.drain(..) {
            if let Change::PackRemoved(serial) = change {
                tables.insert::<UnknownSerials>(serial, PackSerial(serial.0 + 1))?;
            }
        }
        let start = counters.totals.next_serial;
        // The second term covers a clock that is behind.
        let end = ((now.to_unix_seconds() + 1) * SERIALS_PER_SECOND).max(start + (1 << 32));
        tables.insert::<UnknownSerials>(PackSerial(start), PackSerial(end))?;
        counters.totals.next_serial = end;
        for (id, _) in tables.list_all::<Routers>()? {
            tables.remove::<Routers>(&id)?;
        }
        for (node, _) in tables.list_all::<Conflicts>()? {
            tables.remove::<Conflicts>(&node)?;
        }
        for (key, archive) in tables.list_all::<Archives>()? {
            tables.insert::<Archives>(key, Archive { is_conflicting_v4: false, ..archive })?;
        }
        for (key, _) in tables.list_all::<CheckpointKeys>()? {
            tables.remove::<CheckpointKeys>(&key)?;
        }
        // The indexes of the new history start at 0.
        tables.remove::<LastWithdrawal>(&())?;
        for (key, _) in tables.list_all::<SettingChanges>()? {
            tables.remove::<SettingChanges>(&key)?;
        }
        Ok(Outcome::Done)
    })
    .map(drop)
}

/// Orders a restored catalog's next commands after the head that the operator has seen, whatever
/// the clocks of the two logs read. Call it after `Command::RecordSigningKey`.
pub fn order_after_summary(
    tables: &mut impl WriteTables,
    saved: &SavedSummary,
) -> StorageResult<()> {
    let time = tables.get::<HeadTime>(&())?.unwrap_or_default();
    tables.insert::<HeadTime>((), time.max(saved.head.time))
}

impl<T: WriteTables> Transaction<'_, T> {
    /// An unknown pack may be the last copy of a lost revision's, unless the same bytes are saved.
    pub(crate) fn remove_duplicates(
        &mut self,
        owner: PublicKey,
        title: TitleId,
        packs: &[PackRef],
    ) -> ApplyResult {
        self.authorize_change(owner, title)?;
        let saved_ids =
            BTreeSet::from_iter(self.list_saved_packs(title)?.iter().map(|pack| pack.id));
        let mut ranges = BTreeMap::from_iter(self.tables.list_all::<UnknownSerials>()?);
        for &PackRef { serial, .. } in packs.iter().filter(|pack| saved_ids.contains(&pack.id)) {
            let range = ranges.range(..=serial).next_back().filter(|(_, end)| serial < **end);
            let Some((&start, &end)) = range else { continue };
            ranges.remove(&start);
            self.tables.remove::<UnknownSerials>(&start)?;
            for (start, end) in [(start, serial), (PackSerial(serial.0 + 1), end)] {
                if start < end {
                    ranges.insert(start, end);
                    self.tables.insert::<UnknownSerials>(start, end)?;
                }
            }
            self.changes.push(Change::PackRemoved(serial));
        }
        Ok(())
    }
}
