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

#[test]
fn copy_of_a_running_archive_becomes_a_second_archive() {
    let mut fixture = Fixture::start(3);
    let mut original = Archive::enroll(&fixture, "first");
    fixture.wait_for_complete_archives(1);
    original.process = None;
    let [first, second] = ["first", "second"].map(|name| fixture.cluster.get_path(name));
    fs::create_dir(&second).unwrap();
    for entry in fs::read_dir(&first).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), second.join(entry.file_name())).unwrap();
    }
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
