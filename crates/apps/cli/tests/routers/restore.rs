//! Backups of the catalog, and clusters that are restored from them.

use std::{fs, thread::sleep};

use rustix::process::Signal;

use crate::{
    fixture::{Fixture, OBSERVATION_TIME},
    router::Router,
    support::wait_until,
};

#[test]
fn lost_operator_key_is_replaced_from_a_stopped_router() {
    let mut fixture = Fixture::start(1);
    fixture.routers[0].stop(Signal::TERM);
    let (operator_path, argument) =
        (fixture.cluster.get_path("cluster/operator.toml"), fixture.get_config_argument(0));
    fs::rename(operator_path, fixture.cluster.get_path("old.toml")).unwrap();
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup", &argument]);
    fixture.routers[0].wipe();
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--replace-operator",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[0].start();
    fixture.assert_recovery(1);
    fixture
        .cluster
        .assert_failure(&["member", "list", "--operator-file=old.toml"], "not signed by");
}

#[test]
fn restored_catalog_serves_its_titles_and_keeps_later_packs() {
    let mut fixture = Fixture::start(3);
    fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    fixture.save_file();
    let (lost_upload, _) = fixture.files.pop().unwrap();
    let status = fixture.cluster.run_command(&["status", &lost_upload.title_id]);
    let lost_pack_id = status["packs"][0]["id"].as_str().unwrap();
    let count_lost_replicas = |fixture: &Fixture| {
        let entries =
            fixture.cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap());
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.contains(lost_pack_id)).count()
    };
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));

    let argument = fixture.get_config_argument(1);
    fixture.cluster.assert_failure(
        &["catalog", "restore", "catalog.backup", &argument],
        "already has a catalog",
    );
    fixture.routers[..2].iter().for_each(Router::wipe);
    let backup = fs::read(fixture.cluster.get_path("catalog.backup")).unwrap();
    let mut flipped = backup.clone();
    flipped[backup.len() / 2] ^= 1;
    for bytes in [&flipped[..], &backup[..backup.len() - 36]] {
        fs::write(fixture.cluster.get_path("damaged.backup"), bytes).unwrap();
        fixture
            .cluster
            .assert_failure(&["catalog", "restore", "damaged.backup", &argument], "the backup is");
    }
    fixture.cluster.run_command(&[
        "catalog",
        "restore",
        "catalog.backup",
        "--backup-only",
        &argument,
    ]);
    fixture.routers[..2].iter_mut().for_each(Router::start);
    wait_until("two routers run", || fixture.list_statuses().len() == 2);
    fixture.cluster.assert_failure(&["router", &fixture.get_config_argument(2)], "was restored");
    fixture.routers[2].wipe();
    fixture.routers[2].start();
    wait_until("three routers run", || fixture.list_statuses().len() == 3);
    fixture.assert_recovery(3);
    fixture
        .cluster
        .assert_failure(&["download", &lost_upload.link, "--output=lost"], "not in the catalog");

    sleep(OBSERVATION_TIME);
    assert!(count_lost_replicas(&fixture) >= 3, "tabs deleted unknown packs");
    fixture.cluster.run_command(&["catalog", "collect-unknown"]);
    wait_until("tabs delete the unknown packs", || count_lost_replicas(&fixture) == 0);
    fixture.save_file();
    fixture.assert_recovery(3);
}
