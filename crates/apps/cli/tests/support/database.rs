//! The storefront's database: SQLite, or under `scripts/with-postgres` a schema of that server.

use std::{fs, path::Path, process::Command};

use super::Cluster;

pub(crate) const URL_VARIABLE: &str = "BLINDCAST_DATABASE_URL";

/// Returns the URL of a schema that is named after `directory`, or `None` for SQLite.
pub(super) fn create_schema(directory: &Path) -> Option<String> {
    let url = std::env::var("BLINDCAST_TEST_DATABASE_URL").ok()?;
    let name = format!("test_{}", hex::encode(directory.file_name()?.as_encoded_bytes()));
    run_psql(&url, &format!("CREATE SCHEMA IF NOT EXISTS {name}"));
    Some(format!("{url}&options=-csearch_path%3D{name}"))
}

fn run_psql(url: &str, sql: &str) -> String {
    let output = Command::new("psql").args([url, "-XAtqc", sql]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

impl Cluster {
    fn open_sqlite(&self) -> rusqlite::Connection {
        rusqlite::Connection::open(self.storefront.data_dir.join("storefront.sqlite")).unwrap()
    }

    /// Returns the integer that `sql` selects from the storefront's database.
    pub(crate) fn query_number(&self, sql: &str) -> i64 {
        match &self.storefront.database_url {
            Some(url) => run_psql(url, sql).parse().unwrap(),
            None => self.open_sqlite().query_row(sql, [], |row| row.get(0)).unwrap(),
        }
    }

    /// Makes the storefront's changes of titles fail, at least while the result exists.
    pub(crate) fn refuse_writes(&self) -> Option<rusqlite::Connection> {
        let Some(url) = &self.storefront.database_url else {
            return Some(self.open_sqlite())
                .inspect(|writer| writer.execute_batch("BEGIN IMMEDIATE").unwrap());
        };
        run_psql(
            url,
            "CREATE FUNCTION fail_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
            CREATE TRIGGER full_disk BEFORE UPDATE ON revisions EXECUTE FUNCTION fail_write()",
        );
        None
    }

    /// Replaces the data directory and the database of the stopped storefront by `backup`.
    pub(crate) fn restore_storefront(&self, backup: &Path) {
        let directory = &self.storefront.data_dir;
        fs::remove_dir_all(directory).unwrap();
        fs::create_dir(directory).unwrap();
        if self.storefront.database_url.is_some() {
            let [backup, directory] = [backup, directory].map(|path| path.to_str().unwrap());
            self.run_command(&["storefront-restore", backup, "--data-dir", directory]);
        } else {
            fs::copy(backup, directory.join("storefront.sqlite")).unwrap();
        }
    }
}
