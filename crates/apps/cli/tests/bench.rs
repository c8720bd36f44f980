//! `bench` and `cluster`: complete reports, every kind of fault, several machines, and cleanup.

mod support;

use std::{
    fs,
    net::{TcpListener, UdpSocket},
    path::Path,
    process::{Command, Stdio},
};

use serde_json::Value;
use support::{ChildGuard, Cluster, create_command, wait_until};

const SMOKE_SCENARIO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios/smoke.toml");

/// Faults are sequential, so that three routers keep their quorum.
const EVERY_FAULT: &str = r#"faults=[
    { at_s = 1, kind = "kill_router", target = "leader", duration_s = 3 },
    { at_s = 9, kind = "partition_router", target = "leader", duration_s = 3 },
    { at_s = 16, kind = "pause_router", duration_s = 2 },
    { at_s = 22, kind = "wipe_router", duration_s = 1 },
    { at_s = 5, kind = "close_tabs", ratio = 0.08, window_s = 1, duration_s = 8 },
    { at_s = 18, kind = "pause_tabs", ratio = 0.08, duration_s = 3 },
]"#;

/// Runs smoke.toml in `directory`, which also receives the temporary files.
fn create_bench_command(directory: &Path, overrides: &[&str]) -> Command {
    let mut command = create_command();
    command.current_dir(directory).env("TMPDIR", directory).args(["bench", SMOKE_SCENARIO]);
    command.args(overrides.iter().flat_map(|assignment| ["--set", assignment]));
    command
}

#[track_caller]
fn run_for_report(mut command: Command, directory: &Path) -> Value {
    let output = command.current_dir(directory).arg("--report=report.json").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

#[track_caller]
fn assert_correct(report: &Value) {
    for pointer in [
        "/seek/error_count",
        "/read/wrong_bytes_count",
        "/durability/lost_chunk_count",
        "/durability/orphan_chunk_count",
        "/upload/error_count",
        "/upload/early_ack_count",
        "/upload/duplicate_set_count",
        "/harness/missing_seek_count",
        "/bench/unverified_revision_count",
    ] {
        assert_eq!(report.pointer(pointer), Some(&0.into()), "{pointer}: {}", report["violations"]);
    }
    // P4's latencies and stalls depend on the machine's load. A failed seek is an error above.
    let violations = report["violations"].as_object().unwrap();
    assert!(violations.keys().all(|promise| promise == "P4"), "{violations:?}");
    assert_eq!(report["bench"]["process_failures"], serde_json::json!([]));
    assert!(report["seek"]["count"].as_u64().unwrap() > 0);
    assert!(report["durability"]["saved_chunk_count"].as_u64().unwrap() > 0);
}

/// Counts the live processes whose command line names a file in `directory`.
fn count_processes(directory: &Path) -> usize {
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let command_lines = processes.filter_map(|entry| fs::read(entry.path().join("cmdline")).ok());
    let name = directory.to_str().unwrap();
    command_lines.filter(|line| String::from_utf8_lossy(line).contains(name)).count()
}

fn count_in_file(path: &Path, text: &str) -> usize {
    fs::read_to_string(path).unwrap_or_default().matches(text).count()
}

#[test]
fn smoke_scenario_keeps_promises_and_leaves_only_its_report() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_bench_command(directory.path(), &[]);
    command.arg("--scan-secrets");
    let report = run_for_report(command, directory.path());
    assert_correct(&report);
    assert_eq!(report["upload"]["saved_count"], 1);
    // No seek can be faster than the shaped link's two round trips.
    assert!(report["seek"]["p50_ms"].as_f64().unwrap() > 40.0);
    for field in ["max_cpu_cores", "max_core_busy_ratio", "max_rss_mib", "control_messages_per_s"] {
        assert!(report["router"][field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn regions_nats_split_and_killed_archive_lose_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let overrides = [
        "network={jitter_ms=4,nat={open=0.4,port_restricted=0.4,symmetric=0.2},ipv6_ratio=0.5}",
        "regions=[{share=0,router_count=3,rtt_ms=[0,80]},{share=1,rtt_ms=[80,0]}]",
        "storage={archive_mbit_s=100,archive_count=2}",
        "faults=[{kind='split_routers',at_s=2,duration_s=6},{kind='kill_archive',at_s=3,duration_s=2}]",
        "loads.0.cold_start=true",
    ];
    let report =
        run_for_report(create_bench_command(directory.path(), &overrides), directory.path());
    assert_correct(&report);
    // A WebSocket to the other region takes three round trips, and the seek at least one more.
    assert!(report["seek"]["playable_p50_ms"].as_f64().unwrap() > 4.0 * 80.0);
    assert!(report["archive"]["sent_bytes"].as_u64().unwrap() > 0);
}

#[test]
fn edges_carry_a_relayed_premiere_although_one_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let overrides = [
        "duration_s=8",
        "tabs.count=8",
        "routers.uplink_mbit_s=20",
        "links.0.relay_only=true",
        "catalog.title_count=1",
        "edges={count=2,uplink_mbit_s=1000}",
        "loads=[{kind='premiere',start_s=1,window_s=2,viewer_count=24,play_s=4,title_index=0,position_ratio=0.5}]",
        "faults=[{kind='kill_edge',at_s=2,duration_s=1}]",
    ];
    let report =
        run_for_report(create_bench_command(directory.path(), &overrides), directory.path());
    assert_correct(&report);
    let get_ratio = |role: &str| report[role]["viewer_bytes_ratio"].as_f64().unwrap();
    assert!(get_ratio("server") > 0.9 && get_ratio("router") < 0.8, "{report}");
}

#[test]
fn killed_region_and_destroyed_archive_lose_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let overrides = [
        "regions=[{share=0.5,router_count=2,rtt_ms=[0,9]},{share=0.5,router_count=1,rtt_ms=[9,0]}]",
        "storage={archive_mbit_s=100,archive_count=2}",
        "faults=[{kind='kill_router',at_s=2,target='region',region_index=1,duration_s=3},\
         {kind='destroy_archive',at_s=3}]",
    ];
    let report =
        run_for_report(create_bench_command(directory.path(), &overrides), directory.path());
    assert_correct(&report);
    let faults = report["bench"]["router_faults"].as_array().unwrap();
    assert_eq!(Vec::from_iter(faults.iter().map(|fault| &fault["router"])), [2]);
}

#[test]
fn every_fault_and_dishonest_tab_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let overrides = [
        EVERY_FAULT,
        "duration_s=28",
        "loads.0.duration_s=28",
        "tabs.silent_departure_ratio=0.5",
        "tabs.corrupt_ratio=0.04",
        "tabs.stall_ratio=0.04",
        "tabs.discard_ratio=0.04",
    ];
    let report =
        run_for_report(create_bench_command(directory.path(), &overrides), directory.path());
    assert_correct(&report);
    assert_eq!(report["bench"]["router_faults"].as_array().unwrap().len(), 4);
    assert!(report["repair"]["departed_bytes"].as_u64().unwrap() > 0);
}

#[test]
fn sigkill_leaves_no_process_and_no_file() {
    let (directory, history) =
        (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let pause = r#"faults=[{ at_s = 0, kind = "pause_tabs", ratio = 0.5 }]"#;
    let mut command =
        create_bench_command(directory.path(), &[pause, "duration_s=600", "tabs.count=8"]);
    let mut bench = ChildGuard(command.arg("--history").arg(history.path()).spawn().unwrap());
    wait_until("tabs are paused", || count_in_file(history.path(), "TabPaused") > 0);
    assert!(count_processes(directory.path()) > 8);
    bench.0.kill().unwrap();
    wait_until("every process has ended", || count_processes(directory.path()) == 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

/// Machine 0 has the routers and is restarted, 1 to 8 have the tabs, and 9 has the clients.
#[test]
fn merges_machines_of_which_one_resumes_and_one_is_lost() {
    const MACHINE_COUNT: usize = 10;
    const LOST_MACHINE: usize = 4;
    let directory = tempfile::tempdir().unwrap();
    let first_port = 7010 + std::process::id() % 3 * 1000;
    let format_address =
        |machine| format!("127.0.0.{}:{}", machine + 10, first_port + 100 * machine);
    let machines: Vec<_> = (0..MACHINE_COUNT as u32).map(format_address).collect();
    let start_machine = |machine: usize, options: &[&str]| {
        let overrides =
            ["duration_s=12", "loads.0.duration_s=4", "loads.1.start_s=0", "tabs.count=16"];
        let mut command = create_bench_command(directory.path(), &overrides);
        command.args([
            "--machines",
            &machines.join(","),
            "--router-machines=1",
            "--client-machines=1",
        ]);
        command.args([format!("--machine-index={machine}"), format!("--history={machine}.jsonl")]);
        command.args([&format!("--data-dir={machine}"), "--verify-timeout-s=20"]).args(options);
        ChildGuard(command.stdout(Stdio::null()).spawn().unwrap())
    };
    let mut processes: Vec<_> =
        (0..MACHINE_COUNT).map(|machine| start_machine(machine, &[])).collect();
    let client_history = directory.path().join(format!("{}.jsonl", MACHINE_COUNT - 1));
    wait_until("the viewers and uploaders have finished", || {
        count_in_file(&client_history, r#""ProcessFinished":{"Viewers""#) == 1
            && count_in_file(&client_history, r#""ProcessFinished":{"Device""#) == 2
    });
    for machine in [0, LOST_MACHINE] {
        processes[machine].0.kill().unwrap();
    }
    wait_until("the routers have ended", || count_processes(&directory.path().join("0")) == 0);
    // An exiting process loses its command line before it closes its sockets.
    wait_until("the routers' ports are free", || {
        (first_port..first_port + 10).all(|port| {
            let address = format!("127.0.0.10:{port}");
            TcpListener::bind(&address).is_ok() && UdpSocket::bind(&address).is_ok()
        })
    });
    processes[0] = start_machine(0, &["--resume"]);
    processes.remove(LOST_MACHINE);
    assert!(processes.iter_mut().all(|process| process.0.wait().unwrap().success()));

    let mut command = create_command();
    let machines = (0..MACHINE_COUNT).filter(|machine| *machine != LOST_MACHINE);
    command.args(["bench", "merge"]).args(machines.map(|machine| format!("{machine}.jsonl")));
    let report = run_for_report(command, directory.path());
    assert_correct(&report);
    for (machine, figures) in report["bench"]["machines"].as_array().unwrap().iter().enumerate() {
        assert_eq!(figures["is_complete"], machine != LOST_MACHINE, "machine {machine}");
    }
}

#[test]
fn names_unknown_scenario_key() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_bench_command(directory.path(), &["tabs.colour=1"]).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("colour"));
}

#[test]
fn cluster_is_exclusive_and_ends_its_nodes_when_killed() {
    let cluster = Cluster::start(1, 0);
    assert_eq!(cluster.run_command(&["status"])["tab_count"], 0);
    cluster.assert_failure(&["cluster", "--data-dir=cluster"], "another cluster is running");
    assert!(cluster.get_path("cluster/cluster.json").exists());

    let directory = cluster.get_path("second");
    let mut second = ChildGuard(
        cluster
            .create_command(&["cluster", "--data-dir=second", "--routers=2", "--tabs=2"])
            .stdout(Stdio::null())
            .spawn()
            .unwrap(),
    );
    wait_until("the second cluster is ready", || directory.join("cluster.json").exists());
    assert_eq!(count_processes(&directory), 5);
    second.0.kill().unwrap();
    wait_until("every node has ended", || count_processes(&directory) == 0);
    cluster.assert_failure(&["cluster", "--data-dir=second", "--routers=1"], "has 2 routers");
}
