use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Command, Output},
};

use super::*;
use crate::backup::{BackupOptions, create_backup};

fn run_backup(data_dir: &Path, output: &Path) -> Result<(), String> {
    let database = DatabaseOptions { data_dir: data_dir.into(), database_url: None };
    create_backup(BackupOptions { database, output: output.into() })
        .map(drop)
        .map_err(|error| format!("{error:#}"))
}

impl Fixture {
    pub(super) fn get_path(&self, name: &str) -> std::path::PathBuf {
        self.directory.path().join(name)
    }

    pub(super) fn save_backup(&self) {
        create_backup(BackupOptions {
            database: self.get_options("data"),
            output: self.get_path("backup"),
        })
        .unwrap();
    }

    /// Stops the storefront, runs the manual's commands, and starts it again.
    pub(super) fn restore_backup(self) -> Self {
        let (options, Self { database, directory, schema }) = (self.get_options("data"), self);
        drop(database);
        if schema.is_some() {
            restore_database(&options, &directory.path().join("backup")).unwrap();
        } else {
            let output = run_restore_commands(directory.path(), "backup");
            assert!(output.stdout == b"stop\nstart\n" && output.stderr.is_empty(), "{output:?}");
        }
        Self { database: Database::open(&options).unwrap(), directory, schema }
    }
}

/// Runs the manual's commands in `directory` as the current user. `systemctl` prints its verb.
fn run_restore_commands(directory: &Path, backup_path: &str) -> Output {
    let manual = include_str!("../../../../../../docs/operator/storefront-recovery.md");
    let blocks = manual.split("```sh\n").map(|text| text.split("```").next().unwrap());
    let mut blocks = blocks.filter(|block| block.contains("systemctl stop blindcast-storefront"));
    let commands = (blocks.next().unwrap())
        .replace("/var/lib/blindcast-storefront", directory.join("data").to_str().unwrap())
        .replace("BACKUP", backup_path)
        .replace("-o blindcast-storefront", "-o $(id -u)")
        .replace("-g blindcast-storefront", "-g $(id -g)");
    let script = format!("systemctl() {{ echo $1; }}\n{commands}");
    Command::new("sh").args(["-c", &script]).current_dir(directory).output().unwrap()
}

#[test]
fn documented_restore_creates_the_data_directory_of_a_new_machine() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.save_backup();
    fs::remove_dir_all(fixture.get_path("data")).unwrap();
    let fixture = fixture.restore_backup();
    assert_eq!(fixture.list_unlocked(0), [true, true, false]);
    assert_eq!(fs::metadata(fixture.get_path("data")).unwrap().mode() & 0o777, 0o700);
}

#[test]
fn documented_restore_of_a_missing_backup_moves_and_starts_nothing() {
    let Fixture { database, directory, .. } = Fixture::create_in_sqlite();
    drop(database);
    let output = run_restore_commands(directory.path(), "missing");
    assert!(!output.status.success() && output.stdout == b"stop\n", "{output:?}");
    assert!(directory.path().join("data").join(FILE_NAME).exists());
}

#[test]
fn backup_is_replaced_neither_by_an_empty_database_nor_by_another_storefront() {
    let fixture = Fixture::new();
    fixture.save_backup();
    let (output, empty) = (fixture.get_path("backup"), fixture.get_path("empty"));
    let expected = fs::read(&output).unwrap();
    fs::create_dir(&empty).unwrap();
    fs::write(empty.join(FILE_NAME), []).unwrap();
    assert!(run_backup(&empty, &output).unwrap_err().contains("is empty or damaged"));
    let other = Fixture::create_in_sqlite();
    assert!(run_backup(&other.get_path("data"), &output).unwrap_err().contains("another key"));
    assert!(fs::read(&output).unwrap() == expected);
    fixture.save_backup();
}

#[test]
fn restart_creates_no_database_in_place_of_a_missing_or_empty_one() {
    let Fixture { database, directory, .. } = Fixture::create_in_sqlite();
    drop(database);
    let (data_path, moved_path) = (directory.path().join("data"), directory.path().join("moved"));
    let path = data_path.join(FILE_NAME);
    fs::rename(&path, &moved_path).unwrap();
    let database = open_sqlite(&data_path).unwrap();
    let read_title = || database.transact_at(0, |store| store.get_title(TITLE_ID)).map(drop);
    assert!(matches!(read_title(), Err(ApiError::Storage(_))) && !path.exists());
    fs::write(&path, []).unwrap();
    assert!(matches!(read_title(), Err(ApiError::Storage(_))));
    assert!(open_sqlite(&data_path).is_err());
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(read_title(), Ok(()));
}

#[test]
fn documented_restore_can_be_repeated_and_keeps_the_ids_of_running_rentals() {
    let mut fixture = Fixture::new();
    let rental_period = Some(Duration::from_secs(100 * 365 * 86_400));
    fixture.change_listing(ListingChanges { rental_period, ..Default::default() }).unwrap();
    fixture.pay_offer("film");
    for count in 1..=2 {
        fixture.save_backup();
        let rental_ids = fixture.list_link_rentals(0);
        fixture.rent_subtitles(0);
        fixture = fixture.restore_backup();
        assert_eq!(fixture.list_unlocked(0), [true, true, false]);
        assert_eq!(fixture.list_link_rentals(0), rental_ids);
        fixture.record_check(0, None);
        assert_eq!(fixture.transact(|store| store.list_lost_intervals()).len(), count);
    }
}

#[test]
fn statement_neither_migrates_the_database_nor_waits_for_a_writer() {
    let directory = tempfile::tempdir().unwrap();
    let connection = rusqlite::Connection::open(directory.path().join(FILE_NAME)).unwrap();
    connection.execute_batch(include_str!("../migrations/1.sql")).unwrap();
    let sql = "PRAGMA user_version = 1; INSERT INTO identity VALUES (zeroblob(32))";
    connection.execute_batch(sql).unwrap();
    let read_rows = |options: DatabaseOptions| {
        Database::read_snapshot(&options, |store| {
            crate::statement::list_rows(store, "1970-01", None)
        })
    };
    let error =
        read_rows(DatabaseOptions { data_dir: directory.path().into(), database_url: None })
            .map(drop)
            .unwrap_err();
    assert!(format!("{error:#}").contains("storefront first"), "{error:#}");
    assert_eq!(connection.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(1));

    let fixture = Fixture::new();
    fixture.pay_offer("film");
    fixture.transact(|store| {
        store.record_nonce([1; 16])?;
        assert_eq!(read_rows(fixture.get_options("data")).unwrap().len(), 2);
        Ok(())
    });
}

/// Creates a database of 0.2.0 with one title, and with the SQL `rows` of schema version 1.
pub(super) fn create_previous_database(
    path: &Path,
    denial: &str,
    rows: &str,
) -> rusqlite::Connection {
    let connection = rusqlite::Connection::open(path).unwrap();
    let title =
        create_title(&SigningKey::from_seed(&[0; 32]), 0, ["", ""], "subtitle:fr").to_text();
    let listing =
        r#"{"name":"A","description":"","currency":"EUR","rental_period_s":100,"offers":[]}"#;
    for sql in [
        include_str!("../migrations/1.sql"),
        "INSERT INTO identity VALUES (zeroblob(32))",
        &format!(
            "INSERT INTO titles VALUES ('{TITLE_ID}', '{title}', '{listing}', '', 1, {denial}, 0, 0)"
        ),
        rows,
        include_str!("../migrations/2.sql"),
        include_str!("../migrations/3.sql"),
        "PRAGMA user_version = 3",
    ] {
        connection.execute_batch(sql).unwrap();
    }
    connection
}

impl Fixture {
    /// Upgrades a live database of 0.2.0, whose two paid rentals of the film start at `start_s` and
    /// last 100 s and 10,000 s. A copy of it remains as the backup.
    fn upgrade_database(start_s: u64) -> Self {
        let rows = [(1, 100), (2, 10_000)].map(|(id, period_s)| {
            let key = format!("x'{}', '{TITLE_ID}', 'film'", hex::encode([id; 32]));
            format!(
                "INSERT INTO rentals VALUES ({id}, {key}, 'payment', {start_s}, {start_s} + {period_s}, 0);
                INSERT INTO orders VALUES ({id}, {key}, 350, 'EUR', {period_s}, {start_s}, {id}, 0);"
            )
        });
        let directory = tempfile::tempdir().unwrap();
        let [backup, data] = ["backup", "data"].map(|name| directory.path().join(name));
        let sql = "PRAGMA journal_mode = WAL";
        create_previous_database(&backup, "NULL", &rows.concat()).execute_batch(sql).unwrap();
        fs::create_dir(&data).unwrap();
        fs::copy(backup, data.join(FILE_NAME)).unwrap();
        Self { database: open_sqlite(&data).unwrap(), directory, schema: None }
    }

    /// Like `upgrade_database` 1,000 s ago, with a heartbeat 10 s later. Also returns its `start_s`.
    fn create_served_upgrade() -> (Self, u64) {
        let start_s = crate::clock::get_unix_seconds() - 1000;
        let fixture = Self::upgrade_database(start_s);
        fixture.record_heartbeat(start_s + 10, Ok(()));
        (fixture, start_s)
    }

    /// Replaces the copy from `upgrade_database` by its backup, on which it runs `sql`.
    fn convert_copy_to_backup(&self, sql: &str) {
        let [backup, copy] = ["backup", "copy"].map(|name| self.get_path(name));
        fs::rename(&backup, &copy).unwrap();
        let open_database = |path| rusqlite::Connection::open(path).unwrap();
        open_database(&copy).execute("VACUUM INTO ?", [backup.to_str()]).unwrap();
        open_database(&backup).execute_batch(sql).unwrap();
    }

    /// Returns to 0.2.0 with a backup from before `upgrade_database`, and upgrades again.
    fn repeat_upgrade(self) -> Self {
        self.convert_copy_to_backup("PRAGMA journal_mode = WAL");
        self.restore_backup()
    }
}

#[test]
fn rental_of_an_earlier_release_has_no_device_limit() {
    let (fixture, start_s) = Fixture::create_served_upgrade();
    let merge_viewers = |store: &Store| {
        assert_eq!(store.list_active_rentals(VIEWER, TITLE_ID)?.len(), 1);
        (11..=14).try_for_each(|byte| store.merge_viewers(ViewerId([byte; 32]), VIEWER))
    };
    fixture.database.transact_at(start_s + 10, merge_viewers).unwrap();
    for byte in 11..=14 {
        let acquire_lease =
            |store: &Store| store.acquire_device_lease(ViewerId([byte; 32]), TITLE_ID);
        assert_eq!(fixture.database.transact_at(start_s + 10, acquire_lease), Ok(()), "{byte}");
    }
}

#[test]
fn second_upgrade_repays_the_earlier_releases_time_and_names_a_lost_interval() {
    let (fixture, start_s) = Fixture::create_served_upgrade();
    let upgraded_id = fixture.transact(|store| store.list_title_rentals(TITLE_ID))[0].public_id;
    let fixture = fixture.repeat_upgrade();
    fixture.resume_service(start_s + 1000);
    fixture.assert_no_refund();
    assert_eq!((fixture.list_owed_times()[0], fixture.list_expiries()[1]), (90, start_s + 10_990));
    assert_eq!(fixture.transact(|store| store.list_lost_intervals()).len(), 1);
    fixture.transact(|store| store.repeat_revocation(TITLE_ID, 2));
    assert!(fixture.is_link_revoked(&[upgraded_id]));
}

#[test]
fn second_upgrade_names_lost_changes_that_affect_no_rental_and_follow_the_last_heartbeat() {
    for change in ["payment", "listing"] {
        let (fixture, start_s) = Fixture::create_served_upgrade();
        if change == "payment" {
            let payment = Fixture::new().create_order("film").unwrap();
            let currency = "JPY".parse().unwrap();
            let payment = Payment { order_id: "2".into(), currency, ..payment };
            fixture.transact(|store| store.settle_order(&payment));
            assert_eq!(fixture.list_refund_reasons(), ["wrong amount"]);
        } else {
            fixture.change_listing(change_offers("film=1")).unwrap();
        }
        let intervals = fixture.repeat_upgrade().transact(|store| store.list_lost_intervals());
        assert_eq!(Vec::from_iter(intervals.iter().map(|lost| lost.start_at)), [start_s]);
    }
}

#[test]
fn file_copy_from_before_the_upgrade_is_compensated_like_a_backup() {
    let (mut fixture, start_s) = Fixture::create_served_upgrade();
    let now_s = start_s + 1000;
    for _ in 0..2 {
        fixture = fixture.restore_backup();
        assert_eq!(fixture.transact(|store| store.list_lost_intervals()).len(), 1);
    }
    fixture.resume_service(now_s);
    assert_eq!((fixture.list_refund_reasons(), fixture.list_owed_times()[0]), (vec![], 90));
    assert_eq!(fixture.list_expiries()[1], start_s + 10_000 + 990);
}

#[test]
fn lost_interval_of_a_second_upgrade_without_rentals_has_an_unknown_start() {
    let (fixture, _) = Fixture::create_served_upgrade();
    let sql = "PRAGMA journal_mode = WAL; DELETE FROM orders; DELETE FROM rentals";
    fixture.convert_copy_to_backup(sql);
    let intervals = fixture.restore_backup().transact(|store| store.list_lost_intervals());
    let reply = serde_json::json!({ "lost_intervals": intervals });
    let lines = crate::owner::commands::format_unsettled_items(&reply);
    assert!(lines[0].contains("from an unknown time to 2"), "{lines:?}");
}

#[test]
fn migration_repairs_orphaned_purchases_and_a_denial_without_a_start() {
    let directory = tempfile::tempdir().unwrap();
    let [viewer, alias] = [VIEWER, OTHER_VIEWER].map(|viewer| hex::encode(viewer.0));
    let rows = format!(
        "INSERT INTO rentals VALUES (1, x'{alias}', '{TITLE_ID}', 'film', 'payment', 0, 1 << 40, 0);
        INSERT INTO orders VALUES ('a', x'{alias}', '{TITLE_ID}', 'film', 350, 'EUR', 100, 0, 1, 0);"
    );
    create_previous_database(&directory.path().join(FILE_NAME), "'deleted'", &rows)
        .execute_batch(&format!("INSERT INTO viewer_aliases VALUES (x'{alias}', x'{viewer}')"))
        .unwrap();
    let fixture = Fixture::open_directory(directory);
    // That release has not recorded whether the denial is final.
    fixture.assert_no_refund();
    let later_s = crate::clock::get_unix_seconds() + 50;
    fixture.database.transact_at(later_s, |store| store.set_denial(TITLE_ID, 1, None)).unwrap();
    let rentals = fixture.transact(|store| store.list_viewer_rentals(VIEWER, None));
    assert!(rentals[0].expires_at >= (1 << 40) + 50);
}

#[test]
fn repeated_revocation_after_a_restore_ends_no_other_rental() {
    let mut fixture = Fixture::new();
    fixture.save_backup();
    let mut lost_ids = Vec::new();
    for _ in 0..3 {
        fixture.pay_offer("film");
        for id in &lost_ids {
            let result =
                fixture.database.transact_at(0, |store| store.revoke_rental(TITLE_ID, *id));
            assert_eq!(result, Err(ApiError::NotFound("rental")));
        }
        lost_ids.push(fixture.transact(|store| store.get_latest_rental_id()));
        fixture.record_heartbeat(1, Ok(()));
        assert_eq!(fs::metadata(fixture.get_path("data/heartbeat")).unwrap().len().div_ceil(64), 2);
        fs::remove_dir_all(fixture.get_path("data")).unwrap();
        fixture = fixture.restore_backup();
    }
}

#[test]
fn backup_of_an_earlier_release_names_its_lost_interval_and_its_live_database_does_not() {
    let directory = tempfile::tempdir().unwrap();
    let create_path = |name: &str| {
        fs::create_dir(directory.path().join(name)).unwrap();
        directory.path().join(name).join(FILE_NAME)
    };
    let [live, new_backup, old_backup, rolled_back] =
        ["live", "new", "old", "rolled-back"].map(create_path);
    let connection = rusqlite::Connection::open(&live).unwrap();
    for sql in [
        "PRAGMA journal_mode = WAL; PRAGMA user_version = 3",
        include_str!("../migrations/1.sql"),
        include_str!("../migrations/2.sql"),
        include_str!("../migrations/3.sql"),
        "INSERT INTO identity VALUES (zeroblob(32))",
    ] {
        connection.execute_batch(sql).unwrap();
    }
    let start_s = crate::clock::get_unix_seconds();
    for output in [&new_backup, &rolled_back] {
        run_backup(live.parent().unwrap(), output).unwrap();
    }
    // This is the backup of 0.2.0, and then its start on a restored backup.
    connection.execute("VACUUM INTO ?", [old_backup.to_str()]).unwrap();
    rusqlite::Connection::open(&rolled_back)
        .unwrap()
        .execute_batch("PRAGMA journal_mode = WAL")
        .unwrap();
    // Whether the start of each lost interval is the backup's time, instead of an earlier bound.
    for (path, expected) in
        [(live, &[][..]), (new_backup, &[true]), (old_backup, &[false]), (rolled_back, &[])]
    {
        for _ in 0..2 {
            let database = open_sqlite(path.parent().unwrap()).unwrap();
            let intervals = database.transact_at(0, |store| store.list_lost_intervals()).unwrap();
            let actual = Vec::from_iter(intervals.iter().map(|lost| lost.start_at >= start_s));
            assert_eq!(actual, expected, "{path:?}");
        }
    }
}

#[test]
fn backup_by_another_user_leaves_a_time_that_the_storefront_can_read() {
    let fixture = Fixture::new();
    fixture.save_backup();
    let metadata = fs::metadata(fixture.get_path("data/backup-time-v1.json")).unwrap();
    assert_eq!(metadata.mode() & 0o777, 0o644);
}
