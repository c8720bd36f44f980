//! The `storefront-backup`, `storefront-restore` and `storefront-move` commands.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use blindcast_process::files::{record_backup_time, resolve_output_path, write_file_with};
use rusqlite::{Connection, OpenFlags};
use serde_json::json;

use crate::{
    owner::commands::Report,
    store::{
        CREATE_BACKUP_TIME_SQL, DatabaseOptions, FILE_NAME, export_database, move_database,
        restore_database,
    },
};

#[derive(clap::Args)]
pub struct BackupOptions {
    #[command(flatten)]
    pub(crate) database: DatabaseOptions,
    /// Replaced only by a complete copy. It holds title keys, so only its owner can read it
    #[arg(long, value_name = "FILE")]
    pub(crate) output: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// A file of `storefront-backup`, from either database
    pub(crate) backup: PathBuf,
    #[command(flatten)]
    pub(crate) database: DatabaseOptions,
}

#[derive(clap::Args)]
pub struct MoveOptions {
    #[command(flatten)]
    database: DatabaseOptions,
}

pub(crate) fn restore_backup(
    RestoreOptions { backup, database }: RestoreOptions,
) -> anyhow::Result<Report> {
    let row_count = restore_database(&database, &backup)?;
    let text = format!("Restored {row_count} rows. Start the storefronts.");
    Ok(Report { text, json: json!({ "row_count": row_count }) })
}

pub(crate) fn move_storefront(MoveOptions { database }: MoveOptions) -> anyhow::Result<Report> {
    let (row_count, path) = move_database(&database)?;
    let text = format!(
        "Moved {row_count} rows to PostgreSQL. Start the storefront with --database-url.\n\
         {} still holds title keys; delete it after the next backup.",
        path.display()
    );
    Ok(Report { text, json: json!({ "row_count": row_count, "previous_path": path }) })
}

/// Does not migrate the database, so it also backs up that of an earlier release.
pub(crate) fn create_backup(
    BackupOptions { database, output }: BackupOptions,
) -> anyhow::Result<Report> {
    let data_dir = &database.data_dir;
    let source = database.database_url.is_none().then(|| open_source(data_dir)).transpose()?;
    let output = resolve_output_path(&output)?;
    let output_directory = output.parent().and_then(|parent| parent.canonicalize().ok());
    ensure!(
        output_directory
            != Some(data_dir.canonicalize().with_context(|| format!("cannot open {data_dir:?}"))?),
        "--output {output:?} is in --data-dir, where it could replace the database"
    );
    let previous = Connection::open_with_flags(&output, OpenFlags::SQLITE_OPEN_READ_ONLY);
    let previous_seed = previous.and_then(|previous| read_seed(&previous)).ok();
    write_file_with(&output, |file| {
        let start_s = match &source {
            Some(source) => copy_database(source, file.path())?,
            None => export_database(&database, file.path())?,
        };
        let copy = Connection::open(file.path())?;
        let seed = read_seed(&copy)?;
        ensure!(
            previous_seed.is_none_or(|other| other == seed),
            "it is the backup of a storefront with another key: restore it, or move it away"
        );
        mark_backup(&copy, start_s)
    })?;
    if let Err(error) = record_backup_time(data_dir) {
        tracing::warn!("the backup is complete, but the metrics will not show it: {error:#}");
    }
    let length = output.metadata()?.len();
    let text = format!("Saved {length} bytes to {}.", output.display());
    Ok(Report { text, json: json!({ "bytes": length }) })
}

fn read_seed(database: &Connection) -> rusqlite::Result<[u8; 32]> {
    database.query_row("SELECT seed FROM identity", [], |row| row.get(0))
}

fn open_source(directory: &Path) -> anyhow::Result<Connection> {
    let path = directory.join(FILE_NAME);
    let database = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)
        .with_context(|| format!("cannot open {path:?}"))?;
    read_seed(&database).with_context(|| {
        format!("{path:?} is empty or damaged, so the previous backup was kept")
    })?;
    Ok(database)
}

/// Returns the time of the copy.
fn copy_database(database: &Connection, path: &Path) -> anyhow::Result<u64> {
    let start_s = crate::clock::get_unix_seconds();
    database.execute("VACUUM INTO ?", [path.to_str().context("the path is not UTF-8")?])?;
    Ok(start_s)
}

fn mark_backup(copy: &Connection, start_s: u64) -> anyhow::Result<()> {
    // The time tells a storefront that it was restored. Schema versions before 4 lack the column.
    if copy.column_exists(None::<&str>, "clock", "backup_at")? {
        copy.execute("UPDATE clock SET backup_at = coalesce(backup_at, ?)", [start_s])?;
        // A read-only copy lacks what another one has stored since it took over.
        if copy.column_exists(None::<&str>, "clock", "superseded_at")? {
            copy.execute(
                "UPDATE clock SET backup_at = superseded_at WHERE superseded_at < backup_at",
                [],
            )?;
        }
    } else {
        copy.execute_batch(CREATE_BACKUP_TIME_SQL)?;
        copy.execute("INSERT INTO backup_time VALUES (?)", [start_s])?;
    }
    let result: String = copy.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
    ensure!(result == "ok", "the database is damaged: {result}");
    Ok(())
}
