//! The `storefront-backup` command.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use blindcast_process::files::{record_backup_time, resolve_output_path, write_file_with};
use rusqlite::{Connection, OpenFlags};
use serde_json::json;

use crate::{
    owner::commands::Report,
    store::{CREATE_BACKUP_TIME_SQL, FILE_NAME},
};

#[derive(clap::Args)]
pub struct BackupOptions {
    /// The storefront's data directory; the storefront may be running
    #[arg(long, value_name = "DIR")]
    pub(crate) data_dir: PathBuf,
    /// Replaced only by a complete copy. It holds title keys, so only its owner can read it
    #[arg(long, value_name = "FILE")]
    pub(crate) output: PathBuf,
}

/// Does not migrate the database, so it also backs up that of an earlier release.
pub(crate) fn create_backup(
    BackupOptions { data_dir, output }: BackupOptions,
) -> anyhow::Result<Report> {
    let path = data_dir.join(FILE_NAME);
    let database = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .with_context(|| format!("cannot open {path:?}"))?;
    let seed = read_seed(&database).with_context(|| {
        format!("{path:?} is empty or damaged, so the previous backup was kept")
    })?;
    let output = resolve_output_path(&output)?;
    let output_directory = output.parent().and_then(|parent| parent.canonicalize().ok());
    ensure!(
        output_directory != Some(data_dir.canonicalize()?),
        "--output {output:?} is in --data-dir, where it could replace the database"
    );
    let previous = Connection::open_with_flags(&output, OpenFlags::SQLITE_OPEN_READ_ONLY);
    ensure!(
        previous.and_then(|previous| read_seed(&previous)).ok().is_none_or(|other| other == seed),
        "--output {output:?} is the backup of a storefront with another key: restore it, or move it away"
    );
    write_file_with(&output, |file| copy_database(&database, file.path()))?;
    if let Err(error) = record_backup_time(&data_dir) {
        tracing::warn!("the backup is complete, but the metrics will not show it: {error:#}");
    }
    let length = output.metadata()?.len();
    let text = format!("Saved {length} bytes to {}.", output.display());
    Ok(Report { text, json: json!({ "bytes": length }) })
}

fn read_seed(database: &Connection) -> rusqlite::Result<[u8; 32]> {
    database.query_row("SELECT seed FROM identity", [], |row| row.get(0))
}

fn copy_database(database: &Connection, path: &Path) -> anyhow::Result<()> {
    let start_s = crate::clock::get_unix_seconds();
    database.execute("VACUUM INTO ?", [path.to_str().context("the path is not UTF-8")?])?;
    let copy = Connection::open(path)?;
    // The time tells a storefront that it was restored. Schema versions before 4 lack the column.
    if copy.column_exists(None::<&str>, "clock", "backup_at")? {
        copy.execute("UPDATE clock SET backup_at = coalesce(backup_at, ?)", [start_s])?;
    } else {
        copy.execute_batch(CREATE_BACKUP_TIME_SQL)?;
        copy.execute("INSERT INTO backup_time VALUES (?)", [start_s])?;
    }
    let result: String = copy.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
    ensure!(result == "ok", "the database is damaged: {result}");
    Ok(())
}
