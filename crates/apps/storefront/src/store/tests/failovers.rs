//! The choice between a promoted PostgreSQL standby and its former primary.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use super::{super::postgres::Session, *};

/// Runs a promoted copy of the server on the port 5433, until its input ends.
const PROMOTION_SCRIPT: &str = r#"set -e
    directory=${BLINDCAST_TEST_DATABASE_URL#*host=}; directory=${directory%%&*}
    copy="$BLINDCAST_TEST_PG_CTL --pgdata=$directory/copy"
    $BLINDCAST_TEST_PG_CTL stop; cp -a "$directory/data" "$directory/copy"; $BLINDCAST_TEST_PG_CTL start
    cp -a "$directory/copy/PG_VERSION" "$directory/copy/standby.signal"
    trap '$copy stop --mode=immediate' EXIT
    $copy --options=-p5433 start; $copy promote
    echo "directory $directory"; cat"#;

#[test]
#[ignore = "needs PostgreSQL"]
fn instances_and_commands_avoid_a_former_primary_that_accepts_writes() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/with-postgres");
    let mut command = Command::new(script);
    command.args(["sh", "-c", PROMOTION_SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let (mut servers, directory) = (command.spawn().unwrap(), tempfile::tempdir().unwrap());
    let mut lines = BufReader::new(servers.stdout.take().unwrap()).lines().map(Result::unwrap);
    let host = lines.find_map(|line| Some(line.strip_prefix("directory ")?.to_owned())).unwrap();
    let format_url = |ports: &str| {
        format!("postgres:///postgres?user=blindcast&host={host}&host={host}&port={ports}")
    };
    let get_options = |name: &str, ports: &str| DatabaseOptions {
        data_dir: directory.path().join(name),
        database_url: Some(format_url(ports)),
    };
    let read_port =
        |store: &Store| store.query_value::<String>("SELECT current_setting('port')", ());
    Database::open(&get_options("former", "5432,5432")).unwrap();
    let options = get_options("data", "5432,5433");
    assert_eq!(Database::open(&options).unwrap().transact_at(0, read_port), Ok("5433".into()));
    assert_eq!(
        Database::read_snapshot(&get_options("new", "5432,5433"), read_port).unwrap(),
        "5433"
    );

    // The promoted one is down at the next start.
    let options = get_options("data", "5432,5434");
    let error = Database::open(&options).unwrap().transact_at(0, read_port).unwrap_err();
    assert!(error.to_string().contains("former primary"), "{error}");
    assert!(Database::read_snapshot(&options, read_port).is_err());

    // An instance that has missed the promotion follows once it learns of another database.
    let promoted = Session::connect(&format_url("5433,5433").parse().unwrap()).unwrap();
    promoted.run_batch("ALTER ROLE blindcast SET default_transaction_read_only = on").unwrap();
    let database = Database::open(&get_options("late", "5432,5433")).unwrap();
    promoted.run_batch("ALTER ROLE blindcast RESET ALL").unwrap();
    assert_eq!(database.transact_at(0, read_port), Ok("5432".into()));
    database.reconsider_host();
    assert_eq!(database.transact_at(0, read_port), Ok("5433".into()));
    drop(servers.stdin.take());
    servers.wait().unwrap();
}
