//! Commands whose standard output cannot be written.

#![cfg(target_os = "linux")]

mod support;

use std::{fs::File, io, process::Stdio};

use support::{Cluster, create_command};

#[test]
fn full_or_closed_output_is_an_error_and_no_panic() {
    let cluster = Cluster::start(1, 3);
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/minimal-scenario.toml");
    for arguments in [
        &["member", "list"][..],
        &["member", "list", "--json"],
        &["list", "--json"],
        &["sim", scenario],
        &["sim", scenario, "--json"],
        &["sweep", "--print", "0"],
        &["sweep", "--count", "1"],
        &["sweep", "--count", "1", "--json"],
        &["bench", scenario],
    ] {
        let full_device = File::options().write(true).open("/dev/full").unwrap();
        let (_, closed_pipe) = io::pipe().unwrap();
        for stdout in [Stdio::from(full_device), closed_pipe.into()] {
            let mut command = create_command();
            command.env("BLINDCAST_CONFIG", cluster.get_config_path()).args(arguments);
            let output = command.stdout(stdout).output().unwrap();
            assert_eq!(output.status.code(), Some(1), "{arguments:?}: {output:?}");
            assert!(String::from_utf8(output.stderr).unwrap().contains("standard output"));
        }
    }
}
