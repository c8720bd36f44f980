//! `blindcast tab` runs in `blindcast-tab` where that program is installed.

#![cfg(target_os = "linux")]

mod support;

use std::{fs, path::Path, process::Command};

use support::{ChildGuard, wait_until};

const PROGRAM: &str = env!("CARGO_BIN_EXE_blindcast");

/// Starts a tab through `program`, and returns the name of the program that opens its store.
fn find_tab_program(program: &Path) -> String {
    let directory = tempfile::tempdir().unwrap();
    let router = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = Command::new(program);
    command.env_remove("CARGO").args(["--json", "--log", "off", "tab", "--config", "unused"]);
    command.arg(format!("--router=ws://{}", router.local_addr().unwrap()));
    let tab = ChildGuard(command.arg("--data-dir").arg(directory.path()).spawn().unwrap());
    wait_until("the store exists", || directory.path().join("identity").exists());
    let path = fs::read_link(format!("/proc/{}/exe", tab.0.id())).unwrap();
    path.file_name().unwrap().to_string_lossy().into()
}

#[test]
fn tab_runs_in_the_smaller_program_or_else_in_the_main_one() {
    assert_eq!(find_tab_program(Path::new(PROGRAM)), "blindcast-tab");
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let lone_program = directory.path().join("blindcast");
    fs::hard_link(PROGRAM, &lone_program).unwrap();
    assert_eq!(find_tab_program(&lone_program), "blindcast");
}
