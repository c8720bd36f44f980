//! Upgrades of a PostgreSQL database in place.

use super::{
    super::{
        postgres::{POSTGRES_MIGRATIONS, Session},
        sqlite::{MIGRATIONS, SCHEMA_VERSION},
    },
    *,
};

/// Returns a database as 0.4.0 creates it, with one rental.
fn create_version_7() -> TestSchema {
    let schema = TestSchema::require();
    schema.run_batch(&format!(
        "{}; INSERT INTO schema_version VALUES (7); INSERT INTO identity VALUES (sha256('seed'));
        INSERT INTO clock DEFAULT VALUES;
        INSERT INTO rentals (viewer, title_id, scope, source, created_at, expires_at, revision_id, public_id)
            VALUES (sha256('viewer'), '{TITLE_ID}', 'film', 'payment', 1, 2, 1, '{}')",
        POSTGRES_MIGRATIONS[0],
        RentalId([7; 16]),
    ));
    schema
}

fn get_options(schema: &TestSchema, data_dir: std::path::PathBuf) -> DatabaseOptions {
    DatabaseOptions { data_dir, database_url: Some(schema.url.clone()) }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn concurrent_instances_migrate_once_and_stop_an_instance_of_the_previous_release() {
    [false, true].into_iter().for_each(start_instances_on_version_7);
}

fn start_instances_on_version_7(has_run_before: bool) {
    let (schema, directory) = (create_version_7(), tempfile::tempdir().unwrap());
    let previous = Session::connect(&schema.url.parse().unwrap()).unwrap();
    let start_sql = "SELECT catalog_tag FROM schema_version";
    previous.run_batch(start_sql).unwrap();
    let snapshot =
        Database::read_snapshot(&get_options(&schema, directory.path().into()), |_| Ok(()));
    assert!(format!("{:#}", snapshot.unwrap_err()).contains("start this release's storefront"));
    std::thread::scope(|scope| {
        for index in 0..6 {
            let options = get_options(&schema, directory.path().join(index.to_string()));
            if has_run_before {
                std::fs::create_dir_all(options.data_dir.join("client-state")).unwrap();
            }
            scope.spawn(move || {
                let database = Database::open(&options).unwrap();
                let rentals = database.transact_at(0, |store| store.list_title_rentals(TITLE_ID));
                assert_eq!(rentals.unwrap()[0].public_id, RentalId([7; 16]));
            });
        }
    });
    let version = previous.run_batch("SELECT version FROM schema_version");
    assert_eq!(version, Ok(Some(SCHEMA_VERSION.to_string())));
    assert!(previous.run_batch(start_sql).is_err());
}

#[test]
#[ignore = "needs PostgreSQL"]
fn running_instance_refuses_the_schema_of_a_later_release() {
    let fixture = Fixture::create_empty(Some(TestSchema::require()));
    fixture.schema.as_ref().unwrap().run_batch("UPDATE schema_version SET version = version + 1");
    let error = fixture.database.transact_at(0, |_| Ok(())).unwrap_err().to_string();
    assert!(error.contains("unsupported schema version"), "{error}");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn backup_replaces_a_database_of_the_previous_release() {
    let (schema, source) = (create_version_7(), Fixture::create_in_sqlite());
    source.pay_offer("film");
    source.save_backup();
    let options = get_options(&schema, source.get_path("restored"));
    restore_database(&options, &source.get_path("backup")).unwrap();
    let list_ids = |database: &Database| {
        let rentals = database.transact_at(0, |store| store.list_title_rentals(TITLE_ID));
        Vec::from_iter(rentals.unwrap().iter().map(|rental| rental.public_id))
    };
    assert_eq!(list_ids(&Database::open(&options).unwrap()), list_ids(&source.database));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn backup_of_the_previous_release_keeps_its_version_and_restores() {
    let (schema, directory) = (create_version_7(), tempfile::tempdir().unwrap());
    schema.run_batch(&format!("INSERT INTO revisions (id, title_id, delegated_title, tag) VALUES (1, '{TITLE_ID}', '', 1);
        INSERT INTO titles VALUES ('{TITLE_ID}', '{{}}', TRUE, NULL, 0, 1, 0)"));
    let (data_dir, output) = (directory.path().join("data"), directory.path().join(FILE_NAME));
    std::fs::create_dir(&data_dir).unwrap();
    let database = get_options(&schema, data_dir);
    crate::backup::create_backup(crate::backup::BackupOptions { database, output: output.clone() })
        .unwrap();
    let backup = rusqlite::Connection::open(output).unwrap();
    assert_eq!(backup.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(7));
    let rentals =
        Fixture::open_directory(directory).transact(|store| store.list_title_rentals(TITLE_ID));
    assert_eq!(rentals[0].public_id, RentalId([7; 16]));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn dump_of_the_previous_release_migrates_beside_the_tables_that_its_restore_has_left() {
    let (schema, directory) = (create_version_7(), tempfile::tempdir().unwrap());
    let open_database = || Database::open(&get_options(&schema, directory.path().into()));
    schema.run_batch("CREATE TABLE disputes (id TEXT)");
    let error = format!("{:#}", open_database().err().unwrap());
    assert!(error.contains("\"disputes\" already exists"), "{error}");
    let later = Fixture::create_empty(Some(TestSchema::require()));
    let sql = "SELECT tablename::text FROM pg_tables WHERE schemaname = current_schema()";
    for name in later.transact(|store| store.query_rows(sql, (), |row| row.get::<String>(0))) {
        schema.run_batch(&format!("CREATE TABLE IF NOT EXISTS {name} (id TEXT)"));
    }
    let count_rows = |store: &Store| {
        Ok([store.list_title_rentals(TITLE_ID)?.len(), store.list_lost_intervals()?.len()])
    };
    assert_eq!(open_database().unwrap().transact_at(0, count_rows), Ok([1, 1]));
}

#[test]
fn upgrade_keeps_the_claim_of_a_rental_that_ends_in_a_takedown_before_the_next_check() {
    let (fixture, now_s) = (Fixture::new(), crate::clock::get_unix_seconds());
    let payment = fixture.create_order("film").unwrap();
    fixture.database.transact_at(now_s - 10, |store| store.settle_order(&payment)).unwrap();
    fixture.record_check(now_s - 5, None);
    fixture.record_check(now_s - 4, Some(false));
    fixture.transact(|store| {
        store.execute("DELETE FROM confirmed_losses", ())?;
        store.execute("UPDATE rentals SET is_interrupted = TRUE", ())
    });
    fixture.repeat_migration_statement("INSERT INTO confirmed_losses");
    fixture.transact(|store| store.execute("UPDATE rentals SET is_interrupted = FALSE", ()));
    fixture.record_check(now_s + 2 * PERIOD_S, Some(true));
    assert_eq!(fixture.list_evidence(), ["deletion"]);
}

impl Fixture {
    /// Applies the statement of a migration after 7 that begins with `prefix` to the present rows.
    pub(super) fn repeat_migration_statement(&self, prefix: &str) {
        let migration =
            if self.schema.is_some() { &POSTGRES_MIGRATIONS[1..] } else { &MIGRATIONS[7..] }
                .concat();
        let (_, rest) = migration.split_once(prefix).unwrap();
        let statement = format!("{prefix}{}", rest.split_once(';').unwrap().0);
        self.transact(|store| store.execute(&statement, ()));
    }
}
