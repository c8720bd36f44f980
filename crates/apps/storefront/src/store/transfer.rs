//! Copies of a whole database between PostgreSQL and a SQLite file, which is the format of backups.

use std::{fs, path::Path};

use anyhow::{Context, ensure};
use blindcast_process::files::write_file_with;

use super::{
    database::{DatabaseOptions, mark_directory},
    postgres::{DatabaseUrl, INSTANCE_LOCK, Session},
    sqlite::{FILE_NAME, MIGRATIONS, OpenFile, create_directory},
    transaction::{Connection, Identity},
    values::{Arguments, Parameters, Row},
};
use crate::error::ApiResult;

/// Each table, after those to which it refers, with the columns that order its rows uniquely.
/// Tables without such columns are small, and are read at once.
pub(super) const TABLES: [(&str, &str); 46] = [
    ("identity", ""),
    ("clock", ""),
    ("lost_intervals", "id"),
    ("revisions", "id"),
    ("titles", "id"),
    ("title_changes", "title_id, changed_ms"),
    ("search_words", "title_id"),
    ("title_facets", "facet, title_id"),
    ("posters", "title_id"),
    ("scaled_posters", "title_id, size"),
    ("former_free_subtitles", "sequence"),
    ("scope_losses", ""),
    ("confirmed_losses", ""),
    ("showings", "id"),
    ("rentals", "id"),
    ("vouchers", "code_hash"),
    ("orders", "id"),
    ("credits", "film_order_id, chapter_order_id"),
    ("seats", "showing_id, number"),
    ("refunds", ""),
    ("failed_refunds", ""),
    ("delayed_refunds", "refund_id"),
    ("refund_events", ""),
    ("held_payments", "id"),
    ("disputes", "id"),
    ("passes", "id"),
    ("pass_films", "pass_id, position"),
    ("pass_vouchers", "code_hash"),
    ("refund_parts", "order_id, refund_key"),
    ("co_producer_changes", "title_id, starts_at"),
    ("screeners", "title_id, ticket_id"),
    ("receipt_addresses", "viewer"),
    ("sent_mails", "link_viewer"),
    ("positions", "viewer, title_id"),
    ("screened_titles", "id"),
    ("audience_counts", "title_id, ticket_id, counter"),
    ("device_leases", "device, title_id"),
    ("revocations", "title_id, public_id"),
    ("viewer_aliases", "viewer"),
    ("viewer_joins", "guest, host"),
    ("rental_shares", "token, rental_id"),
    ("order_shares", "order_id, token"),
    ("receipt_senders", "sender"),
    ("televisions", "code"),
    ("nonces", "nonce"),
    ("leases", "name"),
];

/// A poster has up to 8 MiB.
fn get_batch_row_count(table: &str) -> usize {
    if table.ends_with("posters") { 8 } else { 500 }
}

fn list_placeholders(count: usize) -> String {
    format!("({})", vec!["?"; count].join(", "))
}

/// Returns the number of rows.
fn copy_table(
    source: &dyn Connection,
    target: &dyn Connection,
    (table, key): (&str, &str),
) -> ApiResult<usize> {
    let batch_length = get_batch_row_count(table);
    let (mut condition, mut position, mut row_count) = (String::new(), Arguments::default(), 0);
    loop {
        let order = match key {
            "" => String::new(),
            _ => format!("ORDER BY {key} LIMIT {batch_length}"),
        };
        let mut rows =
            source.query(&format!("SELECT * FROM {table} {condition} {order}"), &position)?;
        for batch in rows.chunks(batch_length) {
            let columns = &batch[0].columns;
            let placeholders = vec![list_placeholders(columns.len()); batch.len()].join(", ");
            let sql = format!("INSERT INTO {table} ({}) VALUES {placeholders}", columns.join(", "));
            let values = batch.iter().flat_map(|row| row.values.iter().cloned()).collect();
            row_count += target.execute(&sql, &Arguments { values, types: Vec::new() })?;
        }
        let Some(Row { columns, values }) = rows.pop().filter(|_| !key.is_empty()) else {
            return Ok(row_count);
        };
        let find_value =
            |name| Some(values[columns.iter().position(|other| other == name)?].clone());
        position.values = key.split(", ").filter_map(find_value).collect();
        condition = format!("WHERE ({key}) > {}", list_placeholders(position.values.len()));
    }
}

fn copy_tables(source: &dyn Connection, target: &dyn Connection) -> ApiResult<usize> {
    TABLES.into_iter().map(|table| copy_table(source, target, table)).sum()
}

/// Writes a snapshot of the PostgreSQL database to the empty file `path`, with the same schema version.
/// Returns its time.
pub(crate) fn export_database(options: &DatabaseOptions, path: &Path) -> anyhow::Result<u64> {
    let url = options.parse_url()?.context("the export needs --database-url")?;
    let session = Session::connect(&url).context("cannot read the PostgreSQL database")?;
    let version = session.begin_snapshot().context("cannot read the PostgreSQL database")?;
    let read_number = |sql| anyhow::Ok(session.run_batch(sql)?.unwrap_or_default().parse::<u64>()?);
    let time_s = read_number("SELECT floor(extract(epoch FROM now()))::bigint")?;
    let mut file = rusqlite::Connection::open(path)?;
    let copy = file.transaction()?;
    MIGRATIONS[..version].iter().try_for_each(|sql| copy.execute_batch(sql))?;
    copy.execute_batch(&format!("DELETE FROM clock; PRAGMA user_version = {version}"))?;
    for table in TABLES {
        if copy.table_exists(None, table.0)? {
            copy_table(&session, &*copy, table)?;
        }
    }
    let record_index = read_number("SELECT last_value - iif(is_called, 0, 1) FROM record_indices")?;
    copy.execute("UPDATE clock SET latest_record_index = ?", [record_index])?;
    copy.skip_rental_ids(read_number("SELECT last_value FROM rental_ids")?)?;
    copy.commit()?;
    Ok(time_s)
}

/// Connects, and starts the transaction that replaces the database.
fn begin_import(url: &DatabaseUrl) -> anyhow::Result<(Session, Option<Identity>)> {
    url.prepare_import();
    let session = Session::connect(url)?;
    let lock_sql = format!("SELECT 1 WHERE pg_try_advisory_lock({INSTANCE_LOCK})");
    // The server notices a closed connection a moment after its process has ended.
    let is_locked = (0..20).any(|index| {
        std::thread::sleep(std::time::Duration::from_millis(index * 10));
        session.run_batch(&lock_sql).is_ok_and(|row| row.is_some())
    });
    ensure!(
        is_locked,
        "a storefront is connected to the PostgreSQL database: stop all of them first"
    );
    if !session.begin_schema_change()? {
        session.create_tables()?;
        return Ok((session, None));
    }
    let identity = Identity::read_from(&session)?;
    let has_titles = session.run_batch("SELECT 1 FROM titles LIMIT 1")?.is_some();
    Ok((session, has_titles.then_some(identity)))
}

/// Returns the number of rows.
fn complete_import(session: &Session, source: &rusqlite::Connection) -> anyhow::Result<usize> {
    session
        .run_batch(&format!("TRUNCATE instances, {}", TABLES.map(|(name, _)| name).join(", ")))?;
    let row_count = copy_tables(source, session)?;
    let sql = "SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'rentals'";
    session.skip_rental_ids(source.query_row(sql, [], |row| row.get(0))?)?;
    let index: u64 =
        source.query_row("SELECT latest_record_index FROM clock", [], |row| row.get(0))?;
    session.query("SELECT setval('record_indices', ? + 1, FALSE)", &[index].into_arguments()?)?;
    session.start_term()?;
    session.run_batch("COMMIT")?;
    Ok(row_count)
}

/// Moves the SQLite database of a stopped storefront to an unused PostgreSQL database. Returns the
/// number of rows, and the path at which the file remains.
pub(crate) fn move_database(
    options: &DatabaseOptions,
) -> anyhow::Result<(usize, std::path::PathBuf)> {
    let url = options.parse_url()?.context("pass --database-url, or set BLINDCAST_DATABASE_URL")?;
    let path = options.data_dir.join(FILE_NAME);
    let (session, previous) = begin_import(&url)?;
    const USED_MESSAGE: &str = "the PostgreSQL database already has a storefront's titles";
    ensure!(previous.is_none() || path.exists(), USED_MESSAGE);
    // The lock lasts until the connection closes, so no storefront adds to the file meanwhile.
    let file = OpenFile::open_with_lock(&path, false, true)
        .with_context(|| format!("cannot open {path:?}; is its storefront stopped?"))?;
    // An interrupted move has left a copy of this file, on which no instance has run.
    let is_unused = session.run_batch("SELECT 1 FROM instances LIMIT 1")?.is_none();
    let seed = Identity::read_from(&file.connection)?.seed;
    ensure!(previous.is_none_or(|identity| is_unused && identity.seed == seed), USED_MESSAGE);
    let row_count = complete_import(&session, &file.connection)?;
    // This merges the log into the file, which is then a complete backup.
    file.connection.execute_batch("PRAGMA journal_mode = DELETE")?;
    mark_directory(&options.data_dir);
    let moved_path = path.with_extension("sqlite.moved");
    fs::rename(&path, &moved_path)
        .with_context(|| format!("the data is moved, but {path:?} remains"))?;
    Ok((row_count, moved_path))
}

/// Replaces the PostgreSQL database by a backup, with the compensations of the data directory's
/// heartbeat files. Returns the number of rows.
pub(crate) fn restore_database(options: &DatabaseOptions, backup: &Path) -> anyhow::Result<usize> {
    let url = options.parse_url()?.context("pass --database-url, or set BLINDCAST_DATABASE_URL")?;
    let (session, previous) = begin_import(&url)?;
    create_directory(&options.data_dir)?;
    let path = options.data_dir.join("restored.sqlite");
    // SQLite would roll the journal of an interrupted restore into this copy.
    for suffix in ["-journal", "-wal"] {
        let journal_path = path.with_extension(format!("sqlite{suffix}"));
        if journal_path.try_exists()? {
            fs::remove_file(&journal_path)
                .with_context(|| format!("cannot delete {journal_path:?}"))?;
        }
    }
    write_file_with(&path, |file| {
        let mut source =
            fs::File::open(backup).with_context(|| format!("cannot open {backup:?}"))?;
        Ok(std::io::copy(&mut source, &mut file.as_file()).map(drop)?)
    })?;
    let import = || {
        let seed = Identity::read_from(&rusqlite::Connection::open(&path)?)
            .map_err(|_| anyhow::anyhow!("{backup:?} is not the backup of a storefront"))?
            .seed;
        ensure!(
            previous.is_none_or(|identity| identity.seed == seed),
            "the PostgreSQL database has the titles of a storefront with another key"
        );
        // Opening the copy migrates it, and applies the heartbeat files beside it.
        complete_import(&session, &OpenFile::open_with_lock(&path, false, true)?.connection)
    };
    let result = import();
    fs::remove_file(&path)?;
    result.inspect(|_| mark_directory(&options.data_dir))
}
