//! The operator's commands for members, titles and routers.

use std::{fs, thread};

use blindcast_catalog::Command;
use blindcast_protocol::{RouterId, WallTime};
use blindcast_router::{OperatorClient, RouterConfig, create_runtime};
use rustix::process::Signal;

use crate::{
    fixture::{FILE_LENGTH, Fixture},
    rollbacks::Archive,
    router::Router,
    support::wait_until,
};

#[test]
fn operator_manages_members_and_titles() {
    let fixture = Fixture::start(1);
    let (cluster, upload) = (&fixture.cluster, fixture.files[0].0.clone());
    let member = cluster.run_command(&["member", "list"])["members"][0].clone();
    let key = member["key"].as_str().unwrap();
    assert!(member["used_bytes"].as_u64().unwrap() > FILE_LENGTH as u64);
    fs::write(cluster.get_path("other.bin"), "other").unwrap();
    assert_eq!(cluster.run_command(&["member", "add", key, "--quota=1kB"])["name"], member["name"]);
    cluster.assert_failure(&["upload", "other.bin", "--raw"], "quota");
    cluster.run_command(&["member", "remove", key]);
    cluster.assert_failure(&["upload", "other.bin", "--raw"], "enroll");

    cluster.run_command(&["catalog", "takedown", &upload.title_id]);
    cluster.assert_failure(&["download", &upload.link, "--output=denied"], "down");
    cluster.run_command(&["catalog", "takedown", &upload.title_id, "--lift"]);
    fixture.assert_files_are_readable();
    cluster.run_command(&["catalog", "delete", &upload.title_id]);
    let expected = serde_json::json!([{
        "key": key, "name": member["name"], "quota_bytes": 1000, "used_bytes": 0, "is_enrolled": false
    }]);
    assert_eq!(cluster.run_command(&["member", "list"])["members"], expected);
    cluster.assert_failure(&["routers", "remove", "0"], "only router");
}

#[test]
fn deletion_of_an_earlier_version_keeps_the_title() {
    let fixture = Fixture::start(3);
    let text = fs::read_to_string(fixture.cluster.get_path("cluster/operator.toml")).unwrap();
    let client = OperatorClient::from_config(&toml::from_str(&text).unwrap()).unwrap();
    let command = Command::DeleteTitleVersion {
        requester: client.get_public_key(),
        title: fixture.files[0].0.title_id.parse().unwrap(),
        updated: WallTime(1),
    };
    let error = create_runtime().unwrap().block_on(client.execute(&command)).unwrap_err();
    assert!(error.to_string().contains("is kept"), "{error}");
    fixture.assert_recovery(3);
    // The owner's deletion after the operator's lookup bars no undeletion.
    fixture.cluster.run_command(&["delete", &fixture.files[0].0.title_id, "--force"]);
    let error = create_runtime().unwrap().block_on(client.execute(&command)).unwrap_err();
    assert!(error.to_string().contains("not in the catalog"), "{error}");
}

fn start_fourth_router(fixture: &Fixture) -> Router {
    start_added_router(fixture, 3)
}

fn start_added_router(fixture: &Fixture, id: u16) -> Router {
    let directory = fixture.cluster.get_path(&format!("added-{id}"));
    let ports = blindcast_process::ports::find_free_ports(2).unwrap();
    let mut config = RouterConfig {
        id: RouterId(id),
        data_directory: directory.clone(),
        listen_address: ([127, 0, 0, 1], ports[0]).into(),
        public_url: None,
        ..fixture.routers[0].config.clone()
    };
    config.range_endpoint.as_mut().unwrap().listen_address.set_port(ports[1]);
    let (config_path, log) = (directory.with_extension("toml"), directory.with_extension("log"));
    fs::write(&config_path, toml::to_string(&config).unwrap()).unwrap();
    let mut added = Router { config_path, config, log, pid: fixture.routers[0].pid, child: None };
    added.start();
    added
}

#[test]
fn routers_are_added_and_removed_while_running() {
    let mut fixture = Fixture::start(3);
    let added = start_fourth_router(&fixture);
    let [leader, follower, _] = fixture.list_roles();
    fixture.routers.push(added);
    wait_until("the router has joined", || fixture.list_statuses().len() == 4);
    fixture.assert_recovery(4);

    fixture.cluster.run_command(&["routers", "remove", &leader.to_string()]);
    fixture.routers[leader].wait_for_exit();
    fixture.assert_recovery(3);
    // The quorum now needs the added router.
    fixture.routers[follower].stop(Signal::KILL);
    fixture.save_file();
    fixture.routers[follower].start();

    let argument = fixture.get_config_argument(leader);
    fixture.cluster.assert_failure(&["router", &argument], "was removed");
    fixture.cluster.run_command(&["routers", "add", &leader.to_string()]);
    fixture.routers[leader].start();
    wait_until("the router has joined again", || fixture.list_statuses().len() == 4);
    fixture.assert_recovery(4);
}

#[test]
fn waiting_covers_a_router_that_the_answering_router_has_missed() {
    let mut fixture = Fixture::start(3);
    let [leader, follower, lagging] = fixture.list_roles();
    fixture.routers[lagging].stop(Signal::KILL);
    let added = start_fourth_router(&fixture);
    fixture.routers.push(added);
    wait_until("the router has joined", || fixture.list_statuses().len() == 3);

    let others = [leader, follower, 3];
    others.iter().for_each(|&index| fixture.routers[index].send_signal(Signal::STOP));
    fixture.routers[lagging].start();
    wait_until("the lagging router answers", || fixture.list_statuses().len() == 1);
    thread::scope(|scope| {
        let waiting =
            scope.spawn(|| fixture.cluster.run_command(&["routers", "wait", "--timeout=2m"]));
        // This takes longer than the first request of `routers wait`, which has the same answer.
        let listing = fixture.cluster.run_command(&["routers", "list"]);
        others.iter().for_each(|&index| fixture.routers[index].send_signal(Signal::CONT));
        assert_eq!(listing["routers"].as_array().unwrap().len(), 3);
        assert_eq!(waiting.join().unwrap()["router_count"], 4);
    });
}

#[test]
fn removal_revokes_recent_links_unless_the_key_is_trusted() {
    let fixture = Fixture::start(1);
    let cluster = &fixture.cluster;
    let link = cluster.grant_link(&fixture.files[0].0.title_id, &[]);
    let members = cluster.run_command(&["member", "list"]);
    let key = members["members"][0]["key"].as_str().unwrap();
    cluster.run_command(&["member", "remove", key]);
    cluster.download_link(&link, "granted");
    cluster.run_command(&["member", "remove", key, "--revoke-since=1h"]);
    cluster.assert_failure(&["download", &link, "--output=denied"], "revoked");
    cluster.run_command(&["member", "remove", key, "--trust-key"]);
    cluster.download_link(&link, "trusted");
}

#[test]
fn owner_keeps_working_after_its_only_configured_router_is_gone() {
    let mut fixture = Fixture::start(3);
    let path = fixture.cluster.get_config_path();
    let mut config = blindcast_client::ClientConfig::load(Some(&path)).unwrap();
    config.router_urls.truncate(1);
    config.save(&path).unwrap();
    fixture.cluster.run_command(&["status"]);
    fixture.routers[0].stop(Signal::KILL);
    fixture.save_file();
}

#[test]
fn removal_of_a_running_router_is_refused_if_it_would_end_the_quorum() {
    let mut fixture = Fixture::start(3);
    let [_, running, dead] = fixture.list_roles();
    fixture.routers[dead].stop(Signal::KILL);
    // A withdrawal ends once the leader counts the dead router as silent.
    fixture.revoke_new_link();
    fixture.cluster.assert_failure(&["routers", "remove", &running.to_string()], "no quorum");
    fixture.cluster.run_command(&["routers", "remove", &dead.to_string()]);
    fixture.assert_recovery(2);
}

#[test]
fn removal_is_refused_just_after_another_voter_has_stopped() {
    let mut fixture = Fixture::start(3);
    let [_, running, dead] = fixture.list_roles();
    fixture.routers[dead].stop(Signal::KILL);
    fixture.cluster.assert_failure(&["routers", "remove", &running.to_string()], "no quorum");
    fixture.save_file();
}

#[test]
fn archive_follows_routers_that_joined_after_it() {
    let mut fixture = Fixture::start(1);
    let _archive = Archive::enroll(&fixture, "first");
    let _added = [1, 2].map(|id| start_added_router(&fixture, id));
    fixture.assert_recovery(3);
    fixture.save_file();
    fixture.routers[0].stop(Signal::KILL);
    fixture.save_file();
}

#[test]
fn removed_router_is_no_voter_when_the_command_succeeds() {
    let mut fixture = Fixture::start(2);
    for _ in 0..3 {
        let follower = 1 - fixture.find_leader().unwrap();
        fixture.cluster.run_command(&["routers", "remove", &follower.to_string()]);
        assert_eq!(fixture.list_statuses()[0]["voters"], serde_json::json!([1 - follower]));
        fixture.routers[follower].wait_for_exit();
        fixture.cluster.run_command(&["routers", "add", &follower.to_string()]);
        fixture.routers[follower].start();
        fixture.assert_recovery(2);
    }
}

#[test]
fn concurrent_removals_leave_a_quorum() {
    let mut fixture = Fixture::start(4);
    let leader = fixture.find_leader().unwrap();
    let [dead, running @ ..] = [1, 2, 3].map(|offset| (leader + offset) % 4);
    fixture.routers[dead].stop(Signal::KILL);
    // Both quorum checks wait until the leader counts the dead router as silent.
    let children = running.map(|router| {
        let arguments = ["routers", "remove", &router.to_string()];
        fixture.cluster.create_command(&arguments).spawn().unwrap()
    });
    let [first, second] = children.map(|mut child| child.wait().unwrap().success());
    assert_ne!(first, second);
}
