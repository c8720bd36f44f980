//! Commands that run in another program beside `blindcast`.

#![cfg(target_os = "linux")]

mod support;

use std::{fs, process::Command};

use support::{ChildGuard, create_command, wait_until};

#[test]
fn tab_runs_in_the_key_blind_program() {
    let directory = tempfile::tempdir().unwrap();
    let router = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = create_command();
    command.args(["--json", "--log", "off", "tab", "--config", "unused"]);
    command.arg(format!("--router=ws://{}", router.local_addr().unwrap()));
    let tab = ChildGuard(command.arg("--data-dir").arg(directory.path()).spawn().unwrap());
    wait_until("the store exists", || directory.path().join("identity").exists());
    let path = fs::read_link(format!("/proc/{}/exe", tab.0.id())).unwrap();
    assert_eq!(path.file_name().unwrap(), "blindcast-tab");
}

#[test]
fn forwards_options_to_the_simulator() {
    let output = create_command().args(["sweep", "--help"]).output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("--first-seed"));
}

#[test]
fn names_a_missing_program() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = directory.path().join("blindcast");
    fs::hard_link(env!("CARGO_BIN_EXE_blindcast"), &program).unwrap();
    let output = Command::new(program).arg("router").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("blindcast-router"));
}
