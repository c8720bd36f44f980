//! The histories from which a catalog was restored, and how far it has each.

use blindcast_protocol::archive::LogPosition;
use redb::ReadableTable;

use super::tables::{CatalogMeta, META_TABLE, Raw, Tables, WritableTables};

const ANCESTORS_KEY: &[u8] = b"ancestors";

impl CatalogMeta {
    /// Returns the position of the last applied entry.
    pub(crate) fn to_position(&self) -> Option<LogPosition> {
        let (history, index) = (self.history?, self.last_applied?.index);
        Some(LogPosition {
            cluster: history.cluster,
            history: history.created.0,
            index,
            entry_hash: None,
        })
    }
}

impl<T: ReadableTable<Raw, Raw>> Tables<T> {
    /// Returns the position from which each restore started, oldest first.
    pub(crate) fn read_ancestors(&self) -> anyhow::Result<Vec<LogPosition>> {
        Ok(self.read_value(META_TABLE, ANCESTORS_KEY)?.unwrap_or_default())
    }

    fn read_lineage(&self) -> anyhow::Result<Vec<LogPosition>> {
        Ok(self.read_ancestors()?.into_iter().chain(self.read_meta()?.to_position()).collect())
    }

    /// Returns whether the entries up to `position` have been applied to this catalog.
    pub(crate) fn includes_position(&self, position: &LogPosition) -> anyhow::Result<bool> {
        let lineage = self.read_lineage()?;
        Ok(lineage.iter().any(|end| end.has_same_history(position) && position.index <= end.index))
    }
}

impl WritableTables<'_> {
    /// Call it before a restore starts a new history.
    pub(crate) fn record_ancestor(&mut self) -> anyhow::Result<()> {
        Ok(self.write_value(META_TABLE, ANCESTORS_KEY, &self.read_lineage()?)?)
    }
}
