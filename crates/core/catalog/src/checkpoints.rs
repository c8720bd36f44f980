//! Compares the catalog with the checkpoints that tabs present. See `journal/tabs-as-witnesses.md`.

use blindcast_format::PublicKey;
use blindcast_protocol::{WallTime, session::Checkpoint};

use crate::{
    CommandPosition,
    conflicts::{compute_head_time, increment_time},
    history::has_version,
    schema::{
        CheckpointExclusion, CheckpointKeys, Clusters, DenialCount, DiscardedHistories,
        DiscardedTerms, LastDenial, Terms,
    },
    table::{ReadTables, StorageResult, WriteTables},
    transaction::Transaction,
};

pub(crate) fn read_checkpoint(
    tables: &impl ReadTables,
    history: u64,
) -> StorageResult<Option<Checkpoint>> {
    let Some(cluster) = tables.get::<Clusters>(&())? else { return Ok(None) };
    let head = tables.get::<LastDenial>(&())?.unwrap_or_default();
    let denial_count = tables.get::<DenialCount>(&())?.unwrap_or(0);
    let (position, time) = (head.position, head.time);
    Ok(Some(Checkpoint { cluster: cluster.id, history, position, time, denial_count }))
}

/// Returns whether the catalog, whose log is of `history`, neither has nor gives up `checkpoint`.
pub(crate) fn lacks_checkpoint(
    tables: &impl ReadTables,
    history: u64,
    checkpoint: &Checkpoint,
) -> StorageResult<bool> {
    // A restore has chosen which commands of the earlier histories survive.
    if checkpoint.history != history {
        return Ok(checkpoint.history > history
            && tables.get::<DiscardedHistories>(&checkpoint.history)?.is_none());
    }
    let CommandPosition { term_id, index } = checkpoint.position;
    Ok(checkpoint.position != CommandPosition::default()
        && tables.get::<Terms>(&term_id)? < Some(index)
        && tables.get::<DiscardedTerms>(&term_id)? < Some(index)
        && tables.get::<CheckpointExclusion>(&())? <= Some(checkpoint.time))
}

impl<T: WriteTables> Transaction<'_, T> {
    /// Gives up the earlier checkpoints of this history. Call it for each command with which the
    /// operator accepts the loss of another log, because tabs may know more of it than any node.
    pub(crate) fn exclude_checkpoints(&mut self, latest_time: WallTime) -> StorageResult<()> {
        if !has_version(self.tables, 6)? {
            return Ok(());
        }
        // A secret is replaced because it has leaked, and its thief could sign a later time.
        self.remove_former_checkpoint_keys()?;
        let now = compute_head_time(self.tables, self.wall_time)?.unwrap_or(self.wall_time);
        let previous = self.tables.get::<CheckpointExclusion>(&())?.unwrap_or_default();
        // The clock of the lost commands may have been ahead.
        let time = now.max(previous).max(increment_time(latest_time));
        self.tables.insert::<CheckpointExclusion>((), time)
    }

    pub(crate) fn set_checkpoint_key(&mut self, key: PublicKey) -> StorageResult<()> {
        for (former, _) in self.tables.list_all::<CheckpointKeys>()? {
            self.tables.insert::<CheckpointKeys>(former, false)?;
        }
        self.tables.insert::<CheckpointKeys>(key, true)
    }

    fn remove_former_checkpoint_keys(&mut self) -> StorageResult<()> {
        let keys = self.tables.list_all::<CheckpointKeys>()?.into_iter();
        let mut former_keys = keys.filter(|(_, is_latest)| !is_latest);
        former_keys.try_for_each(|(key, _)| self.tables.remove::<CheckpointKeys>(&key))
    }

    pub(crate) fn discard_checkpoint(&mut self, checkpoint: Checkpoint) -> StorageResult<()> {
        self.tables.insert::<DiscardedHistories>(checkpoint.history, ())?;
        self.exclude_checkpoints(checkpoint.time)
    }
}
