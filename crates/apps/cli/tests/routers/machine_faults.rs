//! Routers that run out of space or descriptors, lose their volume, or find their catalog damaged.

use std::{fs, process::Stdio};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, prlimit};

use crate::{fixture::Fixture, router::Router, support::wait_until};

/// Sets a soft limit of `router`. `None` raises it to the hard limit.
fn set_limit(router: &Router, resource: Resource, limit: Option<u64>) {
    let maximum = getrlimit(resource).maximum;
    prlimit(Some(router.pid), resource, Rlimit { current: limit.or(maximum), maximum }).unwrap();
}

#[test]
fn routers_with_full_disks_keep_serving_and_recover() {
    let mut fixture = Fixture::start(3);
    // With SIGXFSZ ignored, a write beyond the file size limit fails as one to a full disk does.
    for router in &mut fixture.routers {
        router.stop(Signal::TERM);
        router.start_after("trap '' XFSZ", Stdio::null());
    }
    fixture.assert_recovery(3);
    let [leader, ..] = fixture.list_roles();
    set_limit(&fixture.routers[leader], Resource::Fsize, Some(0));
    fixture.save_file();
    fixture.routers[leader].wait_for_response("/health", "File too large");
    // A failed write must leave files that open and have every acknowledged entry.
    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[leader].start_after("trap '' XFSZ", Stdio::null());
    fixture.assert_recovery(3);

    fixture.routers.iter().for_each(|router| set_limit(router, Resource::Fsize, Some(0)));
    fixture.cluster.assert_failure(&["routers", "add", "9"], "the catalog is unavailable");
    fixture.assert_files_are_readable();

    fixture.routers.iter().for_each(|router| set_limit(router, Resource::Fsize, None));
    fixture.save_file();
    fixture.assert_recovery(3);

    // The retried writes must be on disk, and no router may have replaced its catalog.
    fixture.routers.iter_mut().for_each(|router| router.stop(Signal::KILL));
    fixture.routers.iter_mut().for_each(Router::start);
    fixture.assert_recovery(3);
    for router in &fixture.routers {
        assert!(!router.config.data_directory.join("damaged-1/catalog.redb").exists());
    }
}

#[test]
fn router_without_descriptors_names_the_cause_and_recovers() {
    let mut fixture = Fixture::start(3);
    let router = &fixture.routers[2];
    let directory = format!("/proc/{}/fd", router.pid);
    let mut limit = fs::read_dir(&directory).unwrap().count() as u64 * 2 / 3;
    wait_until("/health names the cause", || {
        set_limit(router, Resource::Nofile, Some(limit));
        let Ok(response) = router.fetch_response("/health") else { return false };
        // The limit applies to a descriptor's number, so a closed one below it is still free.
        let is_free = |number: &u64| fs::read_link(format!("{directory}/{number}")).is_err();
        limit = (0..limit).find(is_free).unwrap_or(limit);
        response.contains("Too many open files")
    });
    fixture.save_file();
    set_limit(&fixture.routers[2], Resource::Nofile, None);
    fixture.assert_recovery(3);
}

#[test]
fn router_writes_nothing_to_the_mount_point_of_its_volume() {
    let mut fixture = Fixture::start(1);
    let directory = fixture.routers[0].config.data_directory.clone();
    let volume = directory.with_extension("volume");
    fs::rename(&directory, &volume).unwrap();
    fs::create_dir(&directory).unwrap();
    fixture.routers[0].wait_for_response("/ready", "unmounted");
    fixture.save_file();
    fixture.routers[0].wait_for_response("/health", "cannot write a marker file");
    fs::remove_dir(&directory).expect("the mount point is empty");
    fs::rename(&volume, &directory).unwrap();
    fixture.assert_recovery(1);
}

/// Changes one bit in every copy of a title's ID in the stopped router's catalog.
fn damage_catalog(fixture: &Fixture, router: usize) {
    let title_id = data_encoding::HEXLOWER.decode(fixture.files[0].0.title_id.as_bytes()).unwrap();
    let path = fixture.routers[router].config.data_directory.join("catalog.redb");
    let mut bytes = fs::read(&path).unwrap();
    for offset in 0..bytes.len() {
        bytes[offset] ^= u8::from(bytes[offset..].starts_with(&title_id));
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn damaged_catalog_is_not_backed_up_and_is_replaced_from_the_leader() {
    let mut fixture = Fixture::start(3);
    fixture.assert_recovery(3);
    fixture.routers[1].stop(Signal::TERM);
    damage_catalog(&fixture, 1);
    let argument = fixture.get_config_argument(1);
    fixture.cluster.assert_failure(&["catalog", "backup", "--output=b", &argument], "is damaged");
    fixture.routers[1].start();
    fixture.assert_recovery(3);
    assert!(fixture.routers[1].config.data_directory.join("damaged-1/catalog.redb").exists());
    [0, 2].into_iter().for_each(|other| fixture.routers[other].stop(Signal::KILL));
    fixture.assert_files_are_readable();
}

#[test]
fn returning_router_exits_if_another_has_taken_its_id() {
    let mut fixture = Fixture::start(3);
    let original_argument = fixture.get_config_argument(2);
    let router = &mut fixture.routers[2];
    router.stop(Signal::KILL);
    let ports = blindcast_process::ports::find_free_ports(2).unwrap();
    router.config.listen_address.set_port(ports[0]);
    router.config.range_endpoint.as_mut().unwrap().listen_address.set_port(ports[1]);
    router.config.public_url = None;
    router.config.data_directory = fixture.cluster.get_path("second");
    router.config_path = fixture.cluster.get_path("second.toml");
    blindcast_process::files::write_toml(&router.config_path, &router.config).unwrap();
    router.start();
    fixture.assert_recovery(3);
    fixture.cluster.assert_failure(&["router", &original_argument], "also has id 2");
    fixture.save_file();
    fixture.assert_recovery(3);
}

/// Also returns the leader, the follower whose disk is full, and the other follower.
fn start_with_full_follower() -> (Fixture, [usize; 3]) {
    let mut fixture = Fixture::start(3);
    let [leader, follower, other] = fixture.list_roles();
    fixture.routers[follower].stop(Signal::TERM);
    fixture.routers[follower].start_after("trap '' XFSZ", Stdio::null());
    fixture.assert_recovery(3);
    set_limit(&fixture.routers[follower], Resource::Fsize, Some(0));
    (fixture, [leader, follower, other])
}

#[test]
fn removal_is_refused_beside_a_voter_with_a_full_disk() {
    let (mut fixture, [_, follower, other]) = start_with_full_follower();
    fixture.save_file();
    fixture.routers[follower].wait_for_response("/health", "File too large");
    fixture.cluster.assert_failure(&["routers", "remove", &other.to_string()], "no quorum");
    fixture.cluster.run_command(&["routers", "remove", &follower.to_string()]);
    fixture.save_file();
}

#[test]
fn router_with_a_full_disk_exits_on_sigterm() {
    let (mut fixture, [leader, follower, other]) = start_with_full_follower();
    // In the election, Raft itself waits for the write of the follower's vote.
    fixture.routers[leader].stop(Signal::KILL);
    fixture.routers[follower].wait_for_response("/health", "File too large");
    fixture.routers[other].stop(Signal::KILL);
    fixture.routers[follower].stop(Signal::TERM);
}

#[test]
fn router_that_starts_on_a_full_disk_waits_for_space() {
    let mut fixture = Fixture::start(1);
    fixture.routers[0].stop(Signal::KILL);
    fixture.routers[0].start_after("trap '' XFSZ; ulimit -S -f 0", Stdio::null());
    fixture.routers[0].wait_for_response("/ready", "File too large");
    set_limit(&fixture.routers[0], Resource::Fsize, None);
    fixture.assert_recovery(1);
}

#[test]
fn router_that_waits_for_space_at_its_start_exits_on_sigterm() {
    let mut fixture = Fixture::start(1);
    let router = &mut fixture.routers[0];
    router.stop(Signal::KILL);
    router.start_after("trap '' XFSZ; ulimit -S -f 0", Stdio::null());
    router.wait_for_response("/ready", "File too large");
    router.stop(Signal::TERM);
    assert!(router.child.as_mut().unwrap().0.wait().unwrap().success());
    router.start();
    fixture.assert_recovery(1);
}
