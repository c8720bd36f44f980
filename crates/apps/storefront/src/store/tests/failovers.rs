//! The choice between a promoted PostgreSQL standby and its former primary.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
};

use super::*;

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

    open_database("first", "5432,5432").record_heartbeat(5, Ok(()));
    writeln!(servers.stdin.as_ref().unwrap()).unwrap();
    lines.find(|line| line == "promoted").unwrap();

    // The copy has been promoted, but the storefront still uses the primary.
    let former = open_database("former", "5433,5432");
    former.record_heartbeat(10, Ok(()));
    assert_eq!(former.transact_at(0, read_port), Ok("5432".into()));
    assert_eq!(read_snapshot("former", "5433,5432").unwrap(), "5432");
    // A command's choice binds no instance.
    assert_eq!(read_snapshot("former", "5434,5433").unwrap(), "5433");
    assert_eq!(open_database("former", "5432,5434").transact_at(0, read_port), Ok("5432".into()));

    // Nor does a rehearsal on the copy, however recent.
    let copy = open_database("data", "5434,5433");
    let set_superseded = |value| {
        copy.transact_at(30, |store| store.set_superseded(&copy.get_heartbeat_file(), value))
            .unwrap()
    };
    copy.record_heartbeat(30, Ok(()));
    set_superseded(true);
    assert_eq!(read_snapshot("former", "5433,5432").unwrap(), "5432");

    // Once the copy serves, new processes follow it. A running instance stays with a host that works.
    set_superseded(false);
    assert_eq!(open_database("new", "5432,5433").transact_at(0, read_port), Ok("5433".into()));
    assert_eq!(read_snapshot("none", "5432,5433").unwrap(), "5433");
    assert_eq!(former.transact_at(0, read_port), Ok("5432".into()));

    // A restore on the lower timeline wins over a server that returns.
    former.record_heartbeat(40, Ok(()));
    assert_eq!(read_snapshot("former", "5433,5432").unwrap(), "5432");

    // The promoted one is down at the next start.
    let error = open_database("data", "5432,5434").transact_at(0, read_port).unwrap_err();
    assert!(error.to_string().contains("former primary"), "{error}");
    assert!(read_snapshot("data", "5432,5434").is_err());
    drop(servers.stdin.take());
    servers.wait().unwrap();
}
