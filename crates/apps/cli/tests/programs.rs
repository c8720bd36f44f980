//! Commands that run in another program beside `blindcast`.

#![cfg(target_os = "linux")]

mod support;

use std::{
    fs,
    os::unix::{fs::symlink, net::UnixListener},
    process::Command,
};

use support::{ChildGuard, Cluster, create_command, wait_until};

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

#[test]
fn operator_file_is_found_beside_the_default_client_configuration() {
    let cluster = Cluster::start(1, 3);
    let directory = cluster.get_path("configuration");
    fs::create_dir(&directory).unwrap();
    symlink(cluster.get_config_path().parent().unwrap(), directory.join("blindcast")).unwrap();
    let mut command = create_command();
    command.env_remove("BLINDCAST_CONFIG").env("XDG_CONFIG_HOME", directory);
    let output = command.args(["member", "list"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn backups_follow_a_symbolic_link_and_replace_no_special_file() {
    let cluster = Cluster::start(1, 3);
    let data_directory = cluster.storefront.data_dir.to_str().unwrap();
    let _listener = UnixListener::bind(cluster.get_path("socket")).unwrap();
    symlink("target", cluster.get_path("link")).unwrap();
    symlink("unmounted/target", cluster.get_path("dangling")).unwrap();
    for command in
        [&["catalog", "backup"][..], &["storefront-backup", "--data-dir", data_directory]]
    {
        fs::write(cluster.get_path("target"), "").unwrap();
        cluster.run_command(&[command, &["--output=link"]].concat());
        assert_ne!(fs::metadata(cluster.get_path("target")).unwrap().len(), 0);
        cluster.assert_failure(&[command, &["--output=socket"]].concat(), "not a regular file");
        cluster.assert_failure(&[command, &["--output=dangling"]].concat(), "symbolic link");
    }
}
