//! The two databases, and copies between them.
//!
//! With `BLINDCAST_TEST_DATABASE_URL`, which `scripts/with-postgres` sets, each fixture is a schema
//! of that PostgreSQL database. The ignored tests need it.

use std::{collections::BTreeSet, path::Path};

use super::{
    super::{database::Locking, postgres::Session, transfer::TABLES, values::Value},
    *,
};

pub(super) struct TestSchema {
    name: String,
    pub(super) url: String,
}

impl TestSchema {
    pub(super) fn create() -> Option<Self> {
        let url = std::env::var("BLINDCAST_TEST_DATABASE_URL").ok()?;
        let name = format!("test_{}", rand::random::<u64>());
        let separator = if url.contains('?') { '&' } else { '?' };
        let schema = Self { url: format!("{url}{separator}options=-csearch_path%3D{name}"), name };
        schema.run_batch(&format!("CREATE SCHEMA {}", schema.name));
        Some(schema)
    }

    pub(super) fn require() -> Self {
        Self::create().expect("run this test with scripts/with-postgres")
    }

    pub(super) fn run_batch(&self, sql: &str) {
        Session::connect(&self.url.parse().unwrap()).unwrap().run_batch(sql).unwrap();
    }
}

impl Drop for TestSchema {
    fn drop(&mut self) {
        self.run_batch(&format!("DROP SCHEMA {} CASCADE", self.name));
    }
}

pub(super) fn open_sqlite(directory: &Path) -> anyhow::Result<Database> {
    Database::open(&DatabaseOptions { data_dir: directory.into(), database_url: None })
}

impl Database {
    pub(super) fn transact_at<T>(
        &self,
        now_s: u64,
        operation: impl FnMut(&Store) -> ApiResult<T>,
    ) -> ApiResult<T> {
        self.run_transaction(Locking::Optimistic, Some(now_s * 1000), operation)
    }
}

impl Fixture {
    pub(super) fn create_empty(schema: Option<TestSchema>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let database_url = schema.as_ref().map(|schema| schema.url.clone());
        let options = DatabaseOptions { data_dir: directory.path().join("data"), database_url };
        Self { database: Database::open(&options).unwrap(), directory, schema }
    }

    /// Opens the SQLite database that is directly in `directory`.
    pub(super) fn open_directory(directory: tempfile::TempDir) -> Self {
        Self { database: open_sqlite(directory.path()).unwrap(), directory, schema: None }
    }

    /// Returns the options of the instance whose data directory has the `name`.
    pub(super) fn get_options(&self, name: &str) -> DatabaseOptions {
        let database_url = self.schema.as_ref().map(|schema| schema.url.clone());
        DatabaseOptions { data_dir: self.get_path(name), database_url }
    }

    /// Returns another instance. With SQLite, it is the same one.
    pub(super) fn open_instance(&self, name: &str) -> Database {
        match self.schema {
            Some(_) => Database::open(&self.get_options(name)).unwrap(),
            None => self.database.clone(),
        }
    }
}

/// Rows as sets of named values.
type Table = BTreeSet<BTreeSet<(String, Value)>>;

fn read_tables(database: &Database) -> Vec<(&'static str, Table)> {
    let read_table = |store: &Store, table| {
        let rows = store.query_rows(&format!("SELECT * FROM {table}"), (), |row| {
            Ok(BTreeSet::from_iter(row.columns.iter().cloned().zip(row.values.iter().cloned())))
        });
        Ok((table, BTreeSet::from_iter(rows?)))
    };
    let read = |store: &Store| TABLES.iter().map(|(table, _)| read_table(store, *table)).collect();
    database.transact_at(0, read).unwrap()
}

/// Returns a storefront that has more rentals than a batch of a copy.
fn create_used_storefront() -> Fixture {
    let fixture = Fixture::create_in_sqlite();
    fixture.transact(|store| {
        store.set_poster(TITLE_ID, &[0, 1, 2])?;
        let member = super::co_producers::get_member(1);
        store.set_co_producer(
            TITLE_ID,
            member,
            Some("Ana"),
            Some(blindcast_listing::Share(1250)),
        )?;
        store.create_screener(TITLE_ID, member, "Jury", None, None)?;
        store.set_co_producer(TITLE_ID, member, None, None)?;
        (0..600_u16).try_for_each(|index| {
            let viewer = ViewerId(*blake3::hash(&index.to_le_bytes()).as_bytes());
            store.settle_order(&store.create_order(viewer, &parse_offer("film"))?)
        })
    });
    let payment = fixture.pay_offer("film");
    fixture.rent_subtitles(0);
    fixture.transact(|store| store.refund_order(&payment.order_id));
    fixture.record_heartbeat(1, Ok(()));
    fixture
}

#[test]
#[ignore = "needs PostgreSQL"]
fn both_schemas_have_the_same_columns_and_a_copy_covers_every_table() {
    let list_columns = |fixture: Fixture, sql| {
        BTreeSet::from_iter(fixture.transact(|store| {
            store.query_rows(sql, (), |row| Ok((row.get::<String>(0)?, row.get::<String>(1)?)))
        }))
    };
    let sql = "SELECT tables.name, columns.name FROM sqlite_schema AS tables, pragma_table_info(tables.name) AS columns
        WHERE tables.type = 'table' AND tables.name != 'sqlite_sequence'";
    let expected = list_columns(Fixture::create_empty(None), sql);
    let sql = "SELECT table_name::text, column_name::text FROM information_schema.columns
        WHERE table_schema = current_schema() AND table_name != 'schema_version'";
    assert_eq!(list_columns(Fixture::create_empty(Some(TestSchema::require())), sql), expected);
    let copied = BTreeSet::from_iter(TABLES.map(|(name, _)| name).into_iter().chain(["instances"]));
    assert_eq!(BTreeSet::from_iter(expected.iter().map(|(table, _)| table.as_str())), copied);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn move_keeps_every_row_and_refuses_a_running_or_repeated_source() {
    let Fixture { database, directory, .. } = create_used_storefront();
    let (expected, schema) = (read_tables(&database), TestSchema::require());
    let options = DatabaseOptions {
        data_dir: directory.path().join("data"),
        database_url: Some(schema.url.clone()),
    };
    let describe_error = |error: anyhow::Error| format!("{error:#}");
    assert!(
        describe_error(move_database(&options).unwrap_err()).contains("is its storefront stopped")
    );
    drop(database);
    assert!(describe_error(Database::open(&options).err().unwrap()).contains("storefront-move"));
    // An interruption after PostgreSQL's commit leaves the file in its place.
    let (_, moved_path) = move_database(&options).unwrap();
    std::fs::rename(moved_path, options.data_dir.join(FILE_NAME)).unwrap();
    move_database(&options).unwrap();
    assert!(describe_error(move_database(&options).unwrap_err()).contains("already has"));
    let stale = open_sqlite(&options.data_dir).unwrap();
    assert!(matches!(stale.transact_at(0, |_| Ok(())), Err(ApiError::Storage(_))));
    let fixture =
        Fixture { database: Database::open(&options).unwrap(), directory, schema: Some(schema) };
    assert!(read_tables(&fixture.database) == expected);
    fixture.pay_offer("film");
    assert_eq!(fixture.transact(|store| store.get_latest_rental_id()), 603);
    let sql = "SELECT count(DISTINCT record_index) FROM rentals";
    assert_eq!(fixture.transact(|store| store.query_value::<u64>(sql, ())), 603);
    assert_eq!(fixture.transact(|store| store.list_lost_intervals()), []);

    // A backup of PostgreSQL is a SQLite database too.
    fixture.save_backup();
    let restored = tempfile::tempdir().unwrap();
    std::fs::copy(fixture.get_path("backup"), restored.path().join(FILE_NAME)).unwrap();
    let list_rentals =
        |fixture: &Fixture| fixture.transact(|store| store.list_title_rentals(TITLE_ID));
    assert_eq!(list_rentals(&Fixture::open_directory(restored)), list_rentals(&fixture));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn restore_refuses_running_instances_and_another_storefronts_backup() {
    let fixture = Fixture::create_empty(Some(TestSchema::require())).publish_first_revision();
    fixture.save_backup();
    let (options, other) = (fixture.get_options("data"), Fixture::create_in_sqlite());
    other.save_backup();
    let restore = |path: &Path| format!("{:#}", restore_database(&options, path).unwrap_err());
    assert!(restore(&fixture.get_path("backup")).contains("stop all of them"));
    let Fixture { database, directory, schema: _schema } = fixture;
    drop(database);
    assert!(restore(&other.get_path("backup")).contains("another key"));
    assert!(restore(&directory.path().join("data/database-created")).contains("is not the backup"));
    let database = Database::open(&options).unwrap();
    assert_eq!(database.transact_at(0, |store| store.list_lost_intervals()), Ok(Vec::new()));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn instances_complete_a_rollback_by_postgresql_itself_once() {
    let fixture = Fixture::create_empty(Some(TestSchema::require())).publish_first_revision();
    fixture.pay_offer("film");
    fixture.record_heartbeat(10, Ok(()));
    fixture.transact(|store| {
        store.execute("CREATE TABLE saved_clock AS SELECT * FROM clock", ())?;
        store.execute("CREATE TABLE saved_rentals AS SELECT * FROM rentals", ())
    });
    fixture.record_heartbeat(20, Ok(()));
    fixture.resume_service(50);
    fixture.record_heartbeat(200, Ok(()));
    let other = fixture.open_instance("other");
    other.record_heartbeat(200, Ok(()));
    fixture.schema.as_ref().unwrap().run_batch(
        "DELETE FROM clock; INSERT INTO clock SELECT * FROM saved_clock;
        UPDATE rentals SET (expires_at, extension_s) = (SELECT expires_at, extension_s FROM saved_rentals)",
    );
    for name in ["data", "other", "data"] {
        fixture.open_instance(name).record_heartbeat(201, Ok(()));
        assert_eq!(fixture.transact(|store| store.list_lost_intervals()).len(), 1);
    }
    fixture.resume_service(202);
    assert_eq!(
        (fixture.list_expiries(), fixture.list_refund_reasons()),
        (vec![PERIOD_S + 31], vec![])
    );
}

#[test]
fn concurrent_instances_use_a_voucher_and_a_payment_once_and_save_every_rental() {
    let fixture = Fixture::new();
    let codes =
        [(); 20].map(|()| fixture.transact(|store| store.create_voucher(&parse_offer("film"))));
    let get_viewer = |first: usize, second: usize| {
        ViewerId(*blake3::hash(&[first as u8, second as u8]).as_bytes())
    };
    let payments = Vec::from_iter((0..codes.len()).map(|index| {
        fixture.transact(|store| store.create_order(get_viewer(9, index), &parse_offer("film")))
    }));
    std::thread::scope(|scope| {
        for instance in 0..4 {
            let (database, codes, payments) =
                (fixture.open_instance(&instance.to_string()), &codes, &payments);
            scope.spawn(move || {
                for (index, (code, payment)) in codes.iter().zip(payments).enumerate() {
                    let viewer = get_viewer(instance, index);
                    let claim = database.transact_at(0, |store| {
                        store.claim_offer(viewer, &parse_offer("film"), Some(code))
                    });
                    assert!(matches!(claim, Ok(()) | Err(ApiError::Forbidden(_))), "{claim:?}");
                    database.transact_at(0, |store| store.settle_order(payment)).unwrap();
                }
            });
        }
        (0..20).for_each(|_| fixture.record_heartbeat(1, Ok(())));
    });
    assert_eq!((fixture.list_expiries().len(), fixture.list_refund_reasons()), (40, vec![]));
    // A rental that the heartbeat file lacked would count as not served.
    fixture.save_backup();
    fixture.record_heartbeat(2 * PERIOD_S, Ok(()));
    let fixture = fixture.restore_backup();
    fixture.resume_service(2 * PERIOD_S);
    assert_eq!(fixture.list_refund_reasons(), [""; 0]);
}

#[test]
fn transactions_see_each_change_of_the_catalog_and_none_that_is_rolled_back() {
    let fixture = Fixture::new();
    let other = fixture.open_instance("other");
    let read_catalog = |store: &Store| {
        let title = store.get_title(TITLE_ID)?;
        let revision = (store.get_denial(1)?, store.is_revision_deliverable(TITLE_ID, 1)?);
        let scopes = (store.list_lost_scopes(1)?, store.get_subtitle_sequence()?);
        Ok((title.is_listed, title.has_poster, title.showing.is_some(), revision, scopes))
    };
    for sql in [
        "UPDATE titles SET is_listed = FALSE",
        "INSERT INTO posters SELECT id, seed FROM titles, identity",
        "INSERT INTO showings (id, title_id, starts_at, duration_s, time_zone, release_key)
            SELECT 1, id, 9, 9, 'UTC', seed FROM titles, identity",
        "UPDATE revisions SET is_deleted = TRUE",
        "UPDATE revisions SET denial = 'deleted'",
        "INSERT INTO scope_losses VALUES (1, 'film', 0)",
        "DELETE FROM scope_losses",
        "INSERT INTO former_free_subtitles SELECT 9, id, 'subtitle:de' FROM titles",
    ] {
        let previous = fixture.transact(read_catalog);
        let aborted = fixture.database.transact_at(0, |store| {
            store.execute(sql, ())?;
            assert_ne!(read_catalog(store)?, previous, "{sql}");
            ApiResult::<()>::Err(ApiError::Busy)
        });
        assert_eq!((aborted, &fixture.transact(read_catalog)), (Err(ApiError::Busy), &previous));
        other.transact_at(0, |store| store.execute(sql, ())).unwrap();
        assert_ne!(fixture.transact(read_catalog), previous, "{sql}");
    }
}

#[test]
fn reader_waits_for_an_exclusive_transaction_and_for_no_other() {
    let fixture = Fixture::new();
    let run = |locking, operation: &mut dyn FnMut(&Store) -> ApiResult<bool>| {
        fixture.database.run_transaction(locking, Some(0), operation).unwrap()
    };
    for (locking, timeout_ms, expected) in
        [(Locking::Optimistic, 4000, true), (Locking::Exclusive, 100, false)]
    {
        let is_listed = fixture.transact(|store| store.get_title(TITLE_ID)).is_listed;
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            let is_concurrent = run(locking, &mut |store| {
                store.execute("UPDATE titles SET is_listed = NOT is_listed", ())?;
                let sender = sender.clone();
                scope.spawn(move || {
                    let mut read = |store: &Store| Ok(store.get_title(TITLE_ID)?.is_listed);
                    assert_eq!(run(Locking::ReadOnly, &mut read) == is_listed, expected);
                    sender.send(()).unwrap();
                });
                Ok(receiver.recv_timeout(Duration::from_millis(timeout_ms)).is_ok())
            });
            assert_eq!(is_concurrent, expected);
        });
    }
}

#[test]
fn reader_follows_a_restore_that_replaces_the_file() {
    let fixture = Fixture::create_in_sqlite();
    fixture.save_backup();
    fixture.pay_offer("film");
    let read_state = || {
        fixture.database.run_transaction(Locking::ReadOnly, Some(0), |store| {
            Ok((store.list_title_rentals(TITLE_ID)?.len(), store.list_lost_intervals()?.len()))
        })
    };
    assert_eq!(read_state(), Ok((1, 0)));
    std::fs::rename(fixture.get_path("data"), fixture.get_path("replaced")).unwrap();
    assert!(matches!(read_state(), Err(ApiError::Storage(_))));
    std::fs::create_dir(fixture.get_path("data")).unwrap();
    std::fs::copy(fixture.get_path("backup"), fixture.get_path("data").join(FILE_NAME)).unwrap();
    assert_eq!([read_state(), read_state()], [Ok((0, 1)), Ok((0, 1))]);
}

#[test]
fn lease_has_one_holder_until_it_is_released_or_expires() {
    let (fixture, [first, second]) = (Fixture::new(), [(); 2].map(|()| InstanceId::generate()));
    let acquire = |now_s, holder| {
        fixture.database.transact_at(now_s, |store| store.acquire_lease("job", holder, 15)).unwrap()
    };
    let attempts =
        [(100, first), (110, second), (110, first), (124, second), (125, second), (50, first)];
    assert_eq!(
        attempts.map(|(now_s, holder)| acquire(now_s, holder)),
        [true, false, true, false, true, true]
    );
    for (holder, expected) in [(second, false), (first, true)] {
        fixture.transact(|store| store.release_lease("job", holder));
        assert_eq!(acquire(51, second), expected);
    }
}

#[test]
fn transactions_that_share_a_commit_return_after_it_and_fail_alone() {
    let fixture = Fixture::create_in_sqlite();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let run_thread = |thread: u8| {
        let reader = rusqlite::Connection::open(fixture.get_path("data").join(FILE_NAME)).unwrap();
        for index in 0..40 {
            let nonce = [[thread, index]; 8].concat().try_into().unwrap();
            let expected = match (thread + index) % 8 {
                0 => Err(ApiError::PaymentRequired),
                1 => Err(ApiError::Storage("its disk is full".into())),
                _ => Ok(()),
            };
            let result = expected.clone();
            let write = move |store: &Store| store.record_nonce(nonce).and(result.clone());
            assert_eq!(runtime.block_on(fixture.database.transact(write)), expected);
            let sql = "SELECT count(*) FROM nonces WHERE nonce = ?";
            assert_eq!(reader.query_row(sql, [nonce], |row| row.get(0)), Ok(expected.is_ok()));
        }
    };
    std::thread::scope(|scope| {
        (0..8).for_each(|thread| drop(scope.spawn(move || run_thread(thread))))
    });
}

#[test]
fn prefetch_changes_no_result_and_a_sent_write_precedes_the_next_read() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.transact(|store| store.merge_viewers(OTHER_VIEWER, VIEWER));
    let sql = "UPDATE rentals SET is_revoked = TRUE WHERE viewer = ?";
    for viewer in [VIEWER, OTHER_VIEWER] {
        let result = fixture.database.transact_at(0, |store| -> ApiResult<()> {
            store.prefetch_access(viewer, TITLE_ID, true)?;
            assert_eq!(store.list_active_rentals(viewer, TITLE_ID)?.len(), 1);
            store.send_write(sql, [VIEWER.0])?;
            assert!(store.list_active_rentals(viewer, TITLE_ID)?.is_empty());
            store.send_write("DELETE FROM viewer_aliases", ())?;
            Err(ApiError::Busy)
        });
        assert_eq!(result, Err(ApiError::Busy));
    }
    // A write that fails beside the commit undoes the others.
    let write_rows = |store: &Store| {
        store.send_write(sql, [VIEWER.0])?;
        store.send_write("UPDATE rentals SET source = 'unknown'", ())
    };
    assert!(matches!(fixture.database.transact_at(0, write_rows), Err(ApiError::Internal(_))));
    assert_eq!(
        fixture.transact(|store| store.list_active_rentals(OTHER_VIEWER, TITLE_ID)).len(),
        1
    );
}

#[test]
#[ignore = "needs PostgreSQL"]
fn new_timeline_or_new_tables_are_a_restore_for_any_instance() {
    let fixture = Fixture::create_empty(Some(TestSchema::require())).publish_first_revision();
    let count_intervals = |database: &Database| {
        database.transact_at(0, |store| store.list_lost_intervals()).unwrap().len()
    };
    let schema = fixture.schema.as_ref().unwrap();
    assert_eq!(count_intervals(&fixture.open_instance("first")), 0);
    // The instance has no heartbeat file.
    schema.run_batch(
        "UPDATE schema_version SET origin = replace(origin, ' 00000001 ', ' 00000000 ')",
    );
    assert_eq!(
        ["second", "third"].map(|name| count_intervals(&fixture.open_instance(name))),
        [1, 1]
    );
    // The instance stays connected.
    schema.run_batch(
        "ALTER TABLE schema_version RENAME TO dumped_version;
        CREATE TABLE schema_version AS SELECT * FROM dumped_version",
    );
    assert_eq!(count_intervals(&fixture.database), 2);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn restore_ignores_the_journal_of_an_interrupted_one() {
    let fixture = Fixture::create_empty(Some(TestSchema::require())).publish_first_revision();
    fixture.save_backup();
    // A transaction that exceeds the cache has a journal that SQLite would roll back.
    let older = rusqlite::Connection::open(fixture.get_path("backup")).unwrap();
    let sql = "PRAGMA cache_size = 1; BEGIN; DELETE FROM titles; DELETE FROM orders;
        UPDATE rentals SET id = id; INSERT INTO nonces VALUES (zeroblob(1 << 20), 0, NULL)";
    older.execute_batch(&format!("PRAGMA foreign_keys = OFF; {sql}")).unwrap();
    let journal = std::fs::read(fixture.get_path("backup-journal")).unwrap();
    drop(older);
    fixture.change_listing(change_offers("film=9")).unwrap();
    fixture.save_backup();
    std::fs::write(fixture.get_path("data/restored.sqlite-journal"), journal).unwrap();
    assert_eq!(fixture.restore_backup().create_order("film").unwrap().amount, Amount(9000));
}
