//! Detection of catalog rows that were lost or changed after they were written.
//!
//! redb's checksums miss damage that a later transaction has copied, and backups and snapshots do
//! not carry them. The row digest covers all of these. See `journal/catalog-checksums.md`.

use anyhow::ensure;
use blindcast_catalog::{
    schema::{Counters, OwnerTitles, Packs, RevisionNumbers, Revisions, Titles},
    table::{ReadTables, Table},
};
use redb::ReadableTable;

use super::{
    database::CorruptionError,
    tables::{Raw, RowDigest, Tables},
};

impl<T: ReadableTable<Raw, Raw>> Tables<T> {
    /// Reads every row. Fails with [`CorruptionError`] if one is missing or changed. Blocks.
    pub(crate) fn verify_rows(&self) -> anyhow::Result<()> {
        self.verify_digest(self.compute_digest()?)
    }

    /// Like [`Self::verify_rows`], for a caller that has read the rows and hashed them to `actual`.
    pub(super) fn verify_digest(&self, actual: RowDigest) -> anyhow::Result<()> {
        self.read_meta()?;
        let Some(expected) = self.read_digest()? else { return self.verify_row_counts() };
        let cause = format!("expected row digest {expected:032x}, actual {actual:032x}");
        ensure!(actual == expected, CorruptionError(cause));
        Ok(())
    }

    /// A catalog of schema version 1 has no digest, but its counters imply most tables' lengths.
    fn verify_row_counts(&self) -> anyhow::Result<()> {
        let totals = self.get::<Counters>(&())?.unwrap_or_default().totals;
        let titles = self.list_all::<Titles>()?;
        let revision_count = titles.iter().map(|(_, title)| title.revisions.len() as u64).sum();
        for (name, expected) in [
            (Packs::NAME, totals.pack_count),
            (Titles::NAME, totals.title_count),
            (OwnerTitles::NAME, totals.title_count),
            (RevisionNumbers::NAME, revision_count),
            (Revisions::NAME, revision_count),
        ] {
            let mut rows = self.get_raw_table(name).iter()?;
            let actual: u64 = rows.try_fold(0, |count, row| row.map(|_| count + 1))?;
            let cause = format!("table {name} has {actual} rows: expected {expected}");
            ensure!(actual == expected, CorruptionError(cause));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::{
        schema::{CounterRow, Takedowns},
        table::WriteTables,
    };
    use blindcast_format::TitleId;

    use super::*;
    use crate::store::{
        backup::write_backup,
        catalog::DiskCatalog,
        snapshot::{SnapshotFile, read_batches},
        tables::{CatalogMeta, WritableTables},
    };

    #[test]
    fn lost_row_fails_a_backup_and_a_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let catalog = DiskCatalog::open(directory.path(), 1).unwrap();
        catalog.write(|tables| Ok(tables.write_meta(&CatalogMeta::default())?)).unwrap();
        let change_rows = |tables: &mut WritableTables| {
            for byte in [1, 2, 2, 3] {
                tables.insert::<Takedowns>(TitleId([byte; 16]), ())?;
            }
            Ok(tables.remove::<Takedowns>(&TitleId([3; 16]))?)
        };
        catalog.write(change_rows).unwrap();
        write_backup(&catalog.get_version(), Vec::new()).unwrap();

        let lose_row = |tables: &mut WritableTables| {
            Ok(tables.get_raw_table_mut(Takedowns::NAME)?.remove(&[1; 16][..])?.is_some())
        };
        assert!(catalog.write(lose_row).unwrap());
        let error = write_backup(&catalog.get_version(), Vec::new()).unwrap_err();
        assert!(error.is::<CorruptionError>(), "{error}");
        let mut file = SnapshotFile::create(directory.path()).unwrap();
        read_batches(&catalog.get_version(), |batch| file.append(&batch)).unwrap();
        assert!(file.finish().unwrap_err().is::<CorruptionError>());
    }

    #[test]
    fn catalog_without_a_digest_must_match_its_counters() {
        let directory = tempfile::tempdir().unwrap();
        let file = SnapshotFile::create(directory.path()).unwrap();
        let mut counters = CounterRow::default();
        counters.totals.pack_count = 8;
        file.write(|tables| Ok(tables.insert::<Counters>((), counters)?)).unwrap();
        let error = file.finish().unwrap_err().to_string();
        assert!(error.contains("table packs has 0 rows: expected 8"), "{error}");
    }
}
