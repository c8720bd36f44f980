//! Archive nodes whose stores are copied or change their paths.

use std::{fs, thread::sleep};

use serde_json::Value;

use crate::{
    archived_catalog::start_archive_in,
    fixture::{Fixture, OBSERVATION_TIME, list_pack_paths},
    rollbacks::Archive,
    support::wait_until,
};

fn count_archives(fixture: &Fixture, flag: &str) -> usize {
    let reply = fixture.cluster.run_command(&["archives", "list"]);
    let has_flag = |status: &&Value| status[flag] == true;
    reply["archives"].as_array().unwrap().iter().filter(has_flag).count()
}

/// Returns a stopped archive in the directory `first`, which has been copied to `second`.
fn enroll_and_copy_archive(fixture: &Fixture) -> Archive {
    let mut original = Archive::enroll(fixture, "first");
    fixture.wait_for_complete_archives(1);
    original.process = None;
    let [first, second] = ["first", "second"].map(|name| fixture.cluster.get_path(name));
    fs::create_dir(&second).unwrap();
    for entry in fs::read_dir(&first).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), second.join(entry.file_name())).unwrap();
    }
    original
}

#[test]
fn copy_of_a_running_archive_becomes_a_second_archive() {
    let mut fixture = Fixture::start(3);
    let mut original = enroll_and_copy_archive(&fixture);
    let [first, second] = ["first", "second"].map(|name| fixture.cluster.get_path(name));
    fs::remove_file(&list_pack_paths(&second)[0]).unwrap();
    original.start(&fixture);
    let _copy = start_archive_in(&fixture, "second");
    fixture.wait_for_complete_archives(2);
    fixture.save_file();
    let pack_count = fixture.cluster.run_command(&["status"])["pack_count"].clone();
    wait_until("both stores have every pack", || {
        [&first, &second].iter().all(|store| list_pack_paths(store).len() == pack_count)
    });
    wait_until("both follow the catalog", || count_archives(&fixture, "is_online") == 2);
    assert_eq!(count_archives(&fixture, "is_retired"), 0);
}

#[test]
fn copy_does_not_retire_an_original_that_stops_while_the_copy_takes_a_new_identity() {
    let fixture = Fixture::start(1);
    let mut original = enroll_and_copy_archive(&fixture);
    let read_identity = || fs::read(fixture.cluster.get_path("second/identity")).ok();
    let shared_identity = read_identity();
    original.start(&fixture);
    wait_until("the original follows the catalog", || fixture.enroll_member().1);
    let _copy = start_archive_in(&fixture, "second");
    wait_until("the copy gives up the identity", || read_identity() != shared_identity);
    original.process = None;
    wait_until("the original is offline", || count_archives(&fixture, "is_known_offline") == 1);
    sleep(OBSERVATION_TIME);
    assert_eq!(count_archives(&fixture, "is_online"), 1);
    assert_eq!(count_archives(&fixture, "is_retired"), 0);
}

#[test]
fn moved_store_is_listed_with_its_new_location() {
    let fixture = Fixture::start(1);
    drop(Archive::enroll(&fixture, "first"));
    fs::rename(fixture.cluster.get_path("first"), fixture.cluster.get_path("moved")).unwrap();
    let _moved = start_archive_in(&fixture, "moved");
    wait_until("the archive has its new name", || {
        fixture.cluster.run_command(&["archives", "list"])["archives"][0]["name"] == "moved"
    });
}

#[test]
fn archive_does_not_retire_the_one_with_which_it_swapped_paths() {
    let fixture = Fixture::start(1);
    let mut archives = ["first", "second"].map(|store| Archive::enroll(&fixture, store));
    archives.iter_mut().for_each(|archive| archive.process = None);
    for (from, to) in [("first", "moved"), ("second", "first"), ("moved", "second")] {
        fs::rename(fixture.cluster.get_path(from), fixture.cluster.get_path(to)).unwrap();
    }
    archives[0].start(&fixture);
    wait_until("one archive is offline", || count_archives(&fixture, "is_online") == 1);
    sleep(OBSERVATION_TIME);
    assert_eq!(count_archives(&fixture, "is_retired"), 0);
    archives[1].start(&fixture);
    fixture.wait_for_complete_archives(2);
}
