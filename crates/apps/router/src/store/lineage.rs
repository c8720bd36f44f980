//! A stored catalog's log position and summary, and the logs from which it was restored.

use blindcast_catalog::{
    CommandPosition, Summary,
    schema::{CurrentTerm, HeadTime, LastCommand},
    table::ReadTables,
};
use blindcast_format::{ClusterId, PublicKey};
use blindcast_protocol::archive::{LogPosition, PositionProof};
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use super::tables::{META_TABLE, Raw, Tables, WritableTables};
use crate::Secret;

const ANCESTORS_KEY: &[u8] = b"ancestors";
const ORIGIN_KEY: &[u8] = b"restore_origin";

/// The stored fields of an ancestor's position: cluster, history, index and entry hash.
type Ancestor = (ClusterId, u64, u64, Option<u64>);

/// Where the catalog of the latest restore came from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RestoreOrigin {
    /// Of the catalog before the restore changed it.
    pub(crate) position: LogPosition,
    /// The archive that supplied it, unless it is the backup.
    pub(crate) archive: Option<PublicKey>,
    /// Only 0.3.0 adopted the catalog of a retired archive, and set this.
    pub(crate) was_archive_retired: bool,
    /// Of the backup, which every adopted catalog covers.
    pub(crate) backup_position: Option<LogPosition>,
}

impl RestoreOrigin {
    pub(crate) fn from_backup(position: LogPosition) -> Self {
        let backup_position = Some(position);
        Self { position, archive: None, was_archive_retired: false, backup_position }
    }
}

fn to_position((cluster, history, index, entry_hash): Ancestor) -> LogPosition {
    let (term_id, last_command, proof) = (None, None, PositionProof::Absent);
    LogPosition { cluster, history, index, entry_hash, term_id, last_command, proof }
}

impl<T: ReadableTable<Raw, Raw>> Tables<T> {
    /// Returns the position of the last applied entry, without its hash and proof.
    pub(crate) fn read_position(&self) -> anyhow::Result<Option<LogPosition>> {
        let meta = self.read_meta()?;
        let Some((history, log_id)) = meta.history.zip(meta.last_applied) else { return Ok(None) };
        Ok(Some(LogPosition {
            term_id: self.get::<CurrentTerm>(&())?,
            last_command: self.get::<LastCommand>(&())?,
            ..to_position((history.cluster, history.created.0, log_id.index, None))
        }))
    }

    /// Adds this catalog's head time and a signature to its `position`.
    pub(crate) fn sign_position(
        &self,
        position: LogPosition,
        secret: &Secret,
    ) -> anyhow::Result<LogPosition> {
        let head_time = self.get::<HeadTime>(&())?.unwrap_or_default();
        Ok(position.with_signature(&secret.to_position_key(), head_time))
    }

    pub(crate) fn read_summary(&self) -> anyhow::Result<Summary> {
        let ends: Vec<CommandPosition> =
            self.read_lineage()?.iter().map(LogPosition::get_end).collect();
        Ok(Summary::read(self, &ends)?)
    }

    /// Returns the history and index from which each restore started, oldest first.
    pub(crate) fn read_ancestors(&self) -> anyhow::Result<Vec<LogPosition>> {
        let rows: Vec<Ancestor> = self.read_value(META_TABLE, ANCESTORS_KEY)?.unwrap_or_default();
        Ok(rows.into_iter().map(to_position).collect())
    }

    pub(crate) fn read_origin(&self) -> anyhow::Result<Option<RestoreOrigin>> {
        // A restore that 0.2.0 prepared has only its ancestor.
        let ancestor = self.read_ancestors()?.pop().map(RestoreOrigin::from_backup);
        Ok(self.read_value(META_TABLE, ORIGIN_KEY)?.or(ancestor))
    }

    fn read_lineage(&self) -> anyhow::Result<Vec<LogPosition>> {
        Ok(self.read_ancestors()?.into_iter().chain(self.read_position()?).collect())
    }
}

impl WritableTables<'_> {
    /// Call it before a restore starts a new history.
    pub(crate) fn record_ancestor(&mut self, origin: RestoreOrigin) -> anyhow::Result<()> {
        let lineage = self.read_lineage()?.into_iter();
        let rows: Vec<Ancestor> =
            lineage.map(|end| (end.cluster, end.history, end.index, end.entry_hash)).collect();
        self.write_origin(origin)?;
        Ok(self.write_value(META_TABLE, ANCESTORS_KEY, &rows)?)
    }

    pub(crate) fn write_origin(&mut self, origin: RestoreOrigin) -> anyhow::Result<()> {
        Ok(self.write_value(META_TABLE, ORIGIN_KEY, &origin)?)
    }
}
