//! What the commands report of a deleted title.

use std::{fs, process::Stdio};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    fixture::{Fixture, list_pack_paths},
    rollbacks::Archive,
    support::{ChildGuard, Cluster, wait_until},
};

#[test]
fn deletion_succeeds_beside_new_links() {
    let mut fixture = Fixture::start(1);
    (0..5).for_each(|_| fixture.save_file());
    for (index, (upload, _)) in fixture.files.iter().enumerate() {
        let (cluster, title_id) = (&fixture.cluster, &*upload.title_id);
        let grants = [(); 4].map(|()| {
            let mut command = cluster.create_command(&["grant", title_id]);
            ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
        });
        cluster.run_command(&["catalog", "delete", title_id][index % 2..]);
        drop(grants);
    }
}

#[test]
fn repeated_deletion_reports_which_routers_enforce_it() {
    let mut fixture = Fixture::start(3);
    fixture.save_file();
    let [first, second] = [0, 1].map(|index| fixture.files[index].0.title_id.clone());
    let commands = [&["delete", &first][..], &["catalog", "delete", &second]];
    let assert_skipped_routers = |fixture: &Fixture, expected: &[usize]| {
        for command in commands {
            assert_eq!(fixture.cluster.run_command(command)["skipped_routers"], json!(expected));
        }
    };
    let [_, follower, _] = fixture.list_roles();
    fixture.routers[follower].stop(Signal::KILL);
    assert_skipped_routers(&fixture, &[follower]);
    assert_skipped_routers(&fixture, &[follower]);
    fixture.routers[follower].start();
    fixture.wait_for_routers();
    assert_skipped_routers(&fixture, &[]);

    // The operator's deletion would bar `undelete`, which the owner's does not.
    let unknown = "1".repeat(32);
    for command in [
        &["delete", &unknown][..],
        &["catalog", "delete", &unknown],
        &["catalog", "delete", &first],
    ] {
        fixture.cluster.assert_failure(command, "not in the catalog");
    }
}

#[test]
fn verification_covers_the_deleted_titles_that_an_archive_must_keep() {
    let mut fixture = Fixture::start(1);
    let delete_last_title = |fixture: &Fixture| {
        fixture.cluster.run_command(&["delete", &fixture.files.last().unwrap().0.title_id]);
        fixture.cluster.run_command(&["catalog", "backup", "--output=catalog.backup"]);
    };
    let verify = ["catalog", "verify", "catalog.backup", "--store=first"];
    let store = fixture.cluster.get_path("first");
    fs::create_dir(&store).unwrap();
    // Without an archive, a deletion is final.
    delete_last_title(&fixture);
    fixture.cluster.run_command(&verify);

    let archive = Archive::enroll(&fixture, "first");
    fixture.save_file();
    delete_last_title(&fixture);
    fixture.cluster.run_command(&verify);
    drop(archive);
    fs::remove_file(list_pack_paths(&store).last().unwrap()).unwrap();
    let expected = format!("deleted title {}: 1", fixture.files[1].0.title_id);
    fixture.cluster.assert_failure(&verify, &expected);
    fixture.cluster.run_command(&[&verify[..], &["--skip-deleted"]].concat());
}

#[test]
fn deleted_title_is_restorable_only_while_parity_covers_its_lost_packs() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=6", "--tab-quota-mib=64"], &[]);
    let fixture = Fixture::with_cluster(cluster);
    let (cluster, mut archive) = (&fixture.cluster, Archive::enroll(&fixture, "first"));
    let mut content = vec![0; 24 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    fs::write(cluster.get_path("master.bin"), &content).unwrap();
    let title_id = &cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]).title_id;
    let pack_count = cluster.run_command(&["status", title_id])["pack_count"].as_u64().unwrap();
    cluster.run_command(&["delete", &fixture.files[0].0.title_id]);
    cluster.run_command(&["delete", title_id]);
    wait_until("the tabs have deleted the packs", || {
        cluster.tabs.iter().all(|tab| list_pack_paths(&tab.data_dir).is_empty())
    });
    let paths = list_pack_paths(&cluster.get_path("first"));
    let paths = &paths[paths.len() - pack_count as usize..];
    let is_listed = |command| cluster.run_command(&[command]).to_string().contains(title_id);
    for (lost_paths, expected) in [(&paths[..1], true), (&paths[2..], false)] {
        archive.process = None;
        fixture.wait_for_tab_counts(&[("archive_count", 0)]);
        lost_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        archive.start(&fixture);
        fixture.wait_for_complete_archives(1);
        assert_eq!(is_listed("undelete"), expected);
    }
    cluster.assert_failure(&["undelete", title_id], "stays deleted");
    assert!(!is_listed("list"));
    cluster.assert_failure(&["undelete", title_id, "--force"], "in the catalog again");
    assert!(is_listed("list"));
}

/// Deletes a title twice, and leaves the archive `kept_count` packs of the later deletion.
/// Returns the title's ID and the root of that deletion.
fn lose_later_deletion(kept_count: usize) -> (Fixture, Archive, String, String) {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=6", "--tab-quota-mib=64"], &[]);
    let fixture = Fixture::with_cluster(cluster);
    let (cluster, mut archive) = (&fixture.cluster, Archive::enroll(&fixture, "first"));
    cluster.run_command(&["delete", &fixture.files[0].0.title_id]);
    let mut content = vec![0; 16 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let path = cluster.get_path("master.bin");
    fs::write(&path, &content).unwrap();
    let [(first, first_paths), (second, all_paths)] = [(); 2].map(|()| {
        let upload = cluster.upload_file(&path, &["--raw"]);
        cluster.run_command(&["delete", &upload.title_id]);
        (upload, list_pack_paths(&cluster.get_path("first")))
    });
    wait_until("the tabs are empty", || {
        cluster.tabs.iter().all(|tab| list_pack_paths(&tab.data_dir).is_empty())
    });
    archive.process = None;
    fixture.wait_for_tab_counts(&[("archive_count", 0)]);
    let later_paths = all_paths.iter().filter(|path| !first_paths.contains(path));
    later_paths.skip(kept_count).for_each(|path| fs::remove_file(path).unwrap());
    archive.start(&fixture);
    fixture.wait_for_complete_archives(1);
    (fixture, archive, first.title_id, second.merkle_root)
}

#[test]
fn undeletion_restores_the_listed_deletion_instead_of_a_later_lost_one() {
    let (fixture, _archive, title_id, lost_root) = lose_later_deletion(1);
    let reply = fixture.cluster.run_command(&["undelete", &title_id]);
    assert_eq!(reply["skipped_roots"], json!([lost_root]));
}

#[test]
fn undeletion_names_a_later_deletion_without_any_pack() {
    let (fixture, _archive, title_id, lost_root) = lose_later_deletion(0);
    let reply = fixture.cluster.run_command(&["undelete", &title_id]);
    assert_eq!(reply["skipped_roots"], json!([lost_root]));
}

#[test]
fn forced_undeletion_does_not_take_a_deletion_without_any_pack() {
    let (fixture, mut archive, title_id, erased_root) = lose_later_deletion(0);
    archive.process = None;
    fixture.wait_for_tab_counts(&[("archive_count", 0)]);
    // The longest pack is of the earlier deletion.
    let mut paths = Vec::from_iter(list_pack_paths(&fixture.cluster.get_path("first")));
    paths.sort_by_key(|path| fs::metadata(path).unwrap().len());
    paths.iter().rev().skip(1).for_each(|path| fs::remove_file(path).unwrap());
    archive.start(&fixture);
    fixture.wait_for_tab_counts(&[("archive_count", 1)]);
    let command = ["undelete", &title_id, "--force"];
    fixture
        .cluster
        .assert_failure(&[&command[..], &["--root", &erased_root]].concat(), "not among");
    fixture.cluster.assert_failure(&command, "in the catalog again");
}

#[test]
fn resumed_undeletion_names_the_skipped_deletion() {
    let (fixture, mut archive, title_id, lost_root) = lose_later_deletion(1);
    let cluster = &fixture.cluster;
    // The archive lists these packs but cannot confirm them, so the command waits after its commit.
    let packs =
        Vec::from_iter(list_pack_paths(&cluster.get_path("first")).into_iter().map(|path| {
            let content = fs::read(&path).unwrap();
            fs::write(&path, vec![0; content.len()]).unwrap();
            (path, content)
        }));
    let process = ChildGuard(cluster.create_command(&["undelete", &title_id]).spawn().unwrap());
    wait_until("the title is in the catalog", || {
        cluster.run_command(&["list"]).to_string().contains(&title_id)
    });
    drop(process);
    archive.process = None;
    packs.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    archive.start(&fixture);
    let reply = cluster.run_command(&["undelete", &title_id]);
    assert_eq!(reply["skipped_roots"], json!([lost_root]));
}
