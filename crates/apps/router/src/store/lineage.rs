//! The histories from which a catalog was restored, and which log positions it includes.

use blindcast_catalog::{
    includes_position,
    schema::{CurrentTerm, LastCommand},
    table::ReadTables,
};
use blindcast_format::{ClusterId, PublicKey};
use blindcast_protocol::archive::LogPosition;
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use super::tables::{META_TABLE, Raw, Tables, WritableTables};
use crate::Secret;

const ANCESTORS_KEY: &[u8] = b"ancestors";
const SECRET_DIGEST_KEY: &[u8] = b"bootstrap_secret_digest";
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
    /// That archive was known to be retired when it supplied the catalog.
    pub(crate) was_archive_retired: bool,
    /// Of the backup, which every adopted catalog includes.
    pub(crate) backup_position: Option<LogPosition>,
}

fn compute_secret_digest(secret: &Secret) -> [u8; 32] {
    blake3::derive_key("blindcast v3 cluster secret digest", secret.as_bytes())
}

impl<T: ReadableTable<Raw, Raw>> Tables<T> {
    /// Returns the position of the last applied entry, without its hash.
    pub(crate) fn read_position(&self) -> anyhow::Result<Option<LogPosition>> {
        let meta = self.read_meta()?;
        let Some((history, log_id)) = meta.history.zip(meta.last_applied) else { return Ok(None) };
        Ok(Some(LogPosition {
            cluster: history.cluster,
            history: history.created.0,
            index: log_id.index,
            entry_hash: None,
            term_id: self.get::<CurrentTerm>(&())?,
            last_command: self.get::<LastCommand>(&())?,
            mac: None,
        }))
    }

    /// Returns the history and index from which each restore started, oldest first.
    pub(crate) fn read_ancestors(&self) -> anyhow::Result<Vec<LogPosition>> {
        let rows: Vec<Ancestor> = self.read_value(META_TABLE, ANCESTORS_KEY)?.unwrap_or_default();
        let to_position = |(cluster, history, index, entry_hash)| LogPosition {
            cluster,
            history,
            index,
            entry_hash,
            term_id: None,
            last_command: None,
            mac: None,
        };
        Ok(rows.into_iter().map(to_position).collect())
    }

    pub(crate) fn read_origin(&self) -> anyhow::Result<Option<RestoreOrigin>> {
        // A restore that an earlier release prepared has only its ancestor.
        let ancestor = self.read_ancestors()?.pop().map(|position| RestoreOrigin {
            position,
            archive: None,
            was_archive_retired: false,
            backup_position: Some(position),
        });
        Ok(self.read_value(META_TABLE, ORIGIN_KEY)?.or(ancestor))
    }

    /// Returns false after a change of the cluster secret or `remove_bootstrap_secret`, and for a
    /// cluster from before 0.3.0.
    pub(crate) fn was_bootstrapped_with(&self, secret: &Secret) -> anyhow::Result<bool> {
        Ok(self.read_value(META_TABLE, SECRET_DIGEST_KEY)? == Some(compute_secret_digest(secret)))
    }

    fn read_lineage(&self) -> anyhow::Result<Vec<LogPosition>> {
        Ok(self.read_ancestors()?.into_iter().chain(self.read_position()?).collect())
    }

    /// Returns whether this catalog has every command up to `position`. Without a `last_command`,
    /// only the index can be compared.
    pub(crate) fn includes_position(&self, position: &LogPosition) -> anyhow::Result<bool> {
        if let Some(command) = position.last_command {
            return Ok(includes_position(self, command)?);
        }
        let lineage = self.read_lineage()?;
        Ok(lineage.iter().any(|end| end.has_same_history(position) && position.index <= end.index))
    }
}

impl WritableTables<'_> {
    pub(crate) fn record_bootstrap_secret(&mut self, secret: &Secret) -> anyhow::Result<()> {
        Ok(self.write_value(META_TABLE, SECRET_DIGEST_KEY, &compute_secret_digest(secret))?)
    }

    /// Call it when the catalog may have lost commands, which may have had another secret.
    pub(crate) fn remove_bootstrap_secret(&mut self) -> anyhow::Result<()> {
        Ok(self.replace_row(META_TABLE, SECRET_DIGEST_KEY, None)?)
    }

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
