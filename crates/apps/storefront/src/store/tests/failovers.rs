//! The choice between a promoted PostgreSQL standby and its former primary.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
};

use super::{deadlines::create_runtime, *};
use crate::store::postgres::Session;

/// After a line of input, runs a promoted copy of the server on the port 5433, until its input ends.
const PROMOTION_SCRIPT: &str = r#"set -e
    directory=${BLINDCAST_TEST_DATABASE_URL#*host=}; directory=${directory%%&*}
    copy="$BLINDCAST_TEST_PG_CTL --pgdata=$directory/copy"
    echo "directory $directory"; read -r line
    $BLINDCAST_TEST_PG_CTL stop; cp -a "$directory/data" "$directory/copy"; $BLINDCAST_TEST_PG_CTL start
    cp -a "$directory/copy/PG_VERSION" "$directory/copy/standby.signal"
    trap '$copy stop --mode=immediate' EXIT
    $copy --options=-p5433 start; $copy promote
    echo promoted; cat"#;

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
    let open_database = |name, ports| Database::open(&get_options(name, ports)).unwrap();
    let read_snapshot = |name, ports| Database::read_snapshot(&get_options(name, ports), read_port);

    let run_sql = |ports, sql: &str| {
        let url = format!("postgres:///postgres?user=blindcast&host={host}&port={ports}");
        Session::connect(&url.parse().unwrap()).unwrap().run_batch(sql).unwrap()
    };
    let runtime = create_runtime();
    let discard_hosts =
        |database: &Database| runtime.block_on(database.discard_other_hosts()).unwrap();
    let expect_refusal = |name, ports, cause: &str| {
        let message = format!("{:#}", read_snapshot(name, ports).unwrap_err());
        assert!(message.contains(cause), "{message}");
        message[message.find("UPDATE").unwrap()..].to_owned()
    };

    open_database("primary", "5432,5432").record_heartbeat(5, Ok(()));
    writeln!(servers.stdin.as_ref().unwrap()).unwrap();
    lines.find(|line| line == "promoted").unwrap();

    // The copy has been promoted, but the storefront still uses the primary. Nothing listens on 5434.
    let former = open_database("primary", "5433,5432");
    former.record_heartbeat(10, Ok(()));
    assert_eq!(former.transact_at(0, read_port), Ok("5432".into()));
    assert_eq!(read_snapshot("primary", "5433,5432").unwrap(), "5432");
    // A command's choice binds no instance.
    assert_eq!(read_snapshot("primary", "5434,5433").unwrap(), "5433");
    assert_eq!(open_database("primary", "5432,5434").transact_at(0, read_port), Ok("5432".into()));

    // Once an instance has seen both, no process takes the copy, even after a rehearsal on it.
    discard_hosts(&former);
    let database_url = Some(format!("postgres:///postgres?user=blindcast&host={host}&port=5433"));
    let options = DatabaseOptions { database_url, ..get_options("rehearsal", "") };
    Database::open(&options).unwrap().record_heartbeat(30, Ok(()));
    assert_eq!(read_snapshot("none", "5433,5432").unwrap(), "5432");
    let override_sql = expect_refusal("none", "5434,5433", "lacks its commits");
    assert!(Database::open(&get_options("new", "5434,5433")).is_err());

    // The error's statement makes it the successor. New processes and running instances follow.
    run_sql("5433", &override_sql);
    let copy = open_database("copy", "5432,5433");
    assert_eq!(copy.transact_at(0, read_port), Ok("5433".into()));
    assert_eq!(read_snapshot("none", "5432,5433").unwrap(), "5433");
    discard_hosts(&former);
    assert_eq!(former.transact_at(0, read_port), Ok("5433".into()));

    // The promoted one is down at the next start.
    let error = open_database("copy", "5432,5434").transact_at(0, read_port).unwrap_err();
    assert!(error.to_string().contains("former primary"), "{error}");
    expect_refusal("copy", "5432,5434", "former primary");

    // An instance that reaches only the former primary leaves it when another one has discarded that.
    let isolated = open_database("isolated", "5432,5434");
    assert_eq!(isolated.transact_at(0, read_port), Ok("5432".into()));
    discard_hosts(&copy);
    assert!(isolated.transact_at(0, read_port).is_err());

    // A restore on the former primary wins over the server that returns.
    let backup = directory.path().join("backup");
    crate::store::export_database(&get_options("copy", "5432,5433"), &backup).unwrap();
    crate::store::restore_database(&get_options("copy", "5432,5434"), &backup).unwrap();
    assert_eq!(read_snapshot("none", "5433,5432").unwrap(), "5432");
    drop(servers.stdin.take());
    servers.wait().unwrap();
}
