//! With an archive node, on a directory or in an S3 bucket, the catalog survives losing every tab.

mod support;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    time::Instant,
};

use axum::extract::Request;
use blindcast_catalog::CatalogTime;
use blindcast_holder_core::store::{PROOFS_NAME, parse_record_name};
use blindcast_router::OperatorClient;
use rustix::process::Signal;
use serde_json::Value;
use support::{ChildGuard, Cluster, Node, create_command, run_program, wait_until};

const FILE_LENGTH: usize = 24 << 20;
const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

/// The path and the length of each range that the S3 server was asked for.
type RangeReads = Arc<Mutex<Vec<(String, u64)>>>;

fn get_archive(cluster: &Cluster) -> Node {
    let description = fs::read(cluster.get_path("cluster/cluster.json")).unwrap();
    let mut description: Value = serde_json::from_slice(&description).unwrap();
    serde_json::from_value(description["archive"].take()).unwrap()
}

fn wait_for_tab_counts(cluster: &Cluster, field: &str, expected: u64) {
    wait_until(&format!("every router reports {field} {expected}"), || {
        let routers = cluster.run_command(&["routers", "list"])["routers"].take();
        let mut routers = routers.as_array().unwrap().iter();
        routers.all(|router| router["status"]["statistics"]["tabs"][field] == expected)
    });
}

/// Loses every tab with its store, reads from a restarted archive, repairs from it, and deletes
/// the title.
fn check_recovery(location: &str, environment: &[(&str, &str)]) {
    let arguments = ["--routers=3", "--tabs=5", "--tab-quota-mib=64", "--archive", location];
    let cluster = Cluster::start_with(&arguments, environment);
    let mut content = vec![0; FILE_LENGTH];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    fs::write(cluster.get_path("master.bin"), &content).unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let assert_readable = |name: &str| {
        assert!(
            fs::read(cluster.download_link(&upload.link, name)).unwrap() == content,
            "{name} differs"
        );
    };
    let pack_count = cluster.run_command(&["status"])["pack_count"].as_u64().unwrap();
    assert!(pack_count > 1, "pack_count is {pack_count}");
    wait_for_tab_counts(&cluster, "archived_pack_count", pack_count);

    let archive = get_archive(&cluster);
    for node in cluster.tabs.iter().chain([&archive]) {
        node.send_signal(Signal::KILL);
    }
    wait_for_tab_counts(&cluster, "counted_count", 0);
    wait_for_tab_counts(&cluster, "archive_count", 0);
    cluster.tabs.iter().for_each(|tab| fs::remove_dir_all(&tab.data_dir).unwrap());
    let start_archive = || {
        ChildGuard(
            archive.create_restart_command().envs(environment.iter().copied()).spawn().unwrap(),
        )
    };
    let archive_process = start_archive();
    wait_for_tab_counts(&cluster, "archived_pack_count", pack_count);
    assert_readable("from-archive.bin");

    let start_tab = |node: &Node| {
        let mut command = Command::new(
            Path::new(env!("CARGO_BIN_EXE_blindcast")).with_file_name("blindcast-tab"),
        );
        ChildGuard(command.args(&node.command[2..]).stderr(Stdio::null()).spawn().unwrap())
    };
    let _tabs: Vec<_> = cluster.tabs.iter().map(start_tab).collect();
    wait_until("repair has restored three replicas", || {
        cluster.run_command(&["status"])["under_replicated_pack_count"] == 0
    });
    drop(archive_process);
    wait_for_tab_counts(&cluster, "archive_count", 0);
    assert_readable("from-new-tabs.bin");

    let _archive_process = start_archive();
    wait_for_tab_counts(&cluster, "archived_pack_count", pack_count);

    cluster.run_command(&["delete", &upload.title_id]);
    let config = fs::read_to_string(cluster.get_path("cluster/operator.toml")).unwrap();
    let operator = OperatorClient::from_config(&toml::from_str(&config).unwrap()).unwrap();
    let end_of_retention = blindcast_catalog::Command::AdvanceClock { time: CatalogTime(1 << 62) };
    tokio::runtime::Runtime::new().unwrap().block_on(operator.execute(&end_of_retention)).unwrap();
    wait_for_tab_counts(&cluster, "archived_pack_count", 0);
    wait_until("the archive has deleted the packs", || {
        let mut entries = fs::read_dir(location).into_iter().flatten().flatten();
        entries.all(|entry| parse_record_name(&entry.file_name().to_string_lossy()).is_none())
    });
}

#[test]
fn catalog_survives_on_directory() {
    let directory = tempfile::tempdir().unwrap();
    check_recovery(directory.path().to_str().unwrap(), &[]);
}

#[test]
fn repair_stops_at_the_daily_refill_limit_and_viewers_do_not() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().to_str().unwrap();
    let cluster = Cluster::start_with(
        &["--routers=1", "--tabs=5", "--tab-quota-mib=64", "--archive", location],
        &[],
    );
    let content = vec![1; FILE_LENGTH];
    fs::write(cluster.get_path("master.bin"), &content).unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let archive = get_archive(&cluster);
    cluster.tabs.iter().chain([&archive]).for_each(|node| node.send_signal(Signal::KILL));
    wait_for_tab_counts(&cluster, "counted_count", 0);
    wait_for_tab_counts(&cluster, "archive_count", 0);
    let _tabs = Vec::from_iter(cluster.tabs.iter().map(|tab| {
        fs::remove_dir_all(&tab.data_dir).unwrap();
        ChildGuard(tab.create_restart_command().spawn().unwrap())
    }));
    wait_for_tab_counts(&cluster, "counted_count", 5);

    // The first pack spends the limit of 1,000 bytes.
    let _archive = ChildGuard(
        archive.create_restart_command().arg("--daily-refill-gb=0.000001").spawn().unwrap(),
    );
    let count_refilled_packs = || {
        let status = cluster.run_command(&["status"]);
        status["pack_count"].as_u64().unwrap() - status["unavailable_pack_count"].as_u64().unwrap()
    };
    wait_until("repair has copied a pack", || count_refilled_packs() > 0);
    assert!(fs::read(cluster.download_link(&upload.link, "copy.bin")).unwrap() == content);
    assert_eq!(count_refilled_packs(), 1);
}

#[test]
fn ticket_revocations_wait_for_an_offline_archive_together() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    let uploads = Vec::from_iter((0..10).map(|index| {
        fs::write(cluster.get_path("master.bin"), [index]).unwrap();
        cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"])
    }));
    get_archive(&cluster).send_signal(Signal::KILL);
    let start = Instant::now();
    let reply = cluster.run_command(&["revoke", &uploads[0].title_id, "--ticket=0123456789abcdef"]);
    assert_eq!(reply["is_archive_pending"], true);
    assert!(start.elapsed().as_secs() < 30, "each title's request waited 4 s in turn");
}

fn create_s3_environment(endpoint: &str) -> [(&str, &str); 4] {
    [
        ("AWS_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
    ]
}

#[test]
fn title_in_a_silent_bucket_waits_for_its_archive() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("films")).unwrap();
    let (_server, endpoint, reads) = start_s3_server(directory.path());
    let arguments = ["--routers=1", "--tabs=3", "--archive=s3://films/archive"];
    let cluster = Cluster::start_with(&arguments, &create_s3_environment(&endpoint));
    let [read, unread] = ["read.bin", "unread.bin"].map(|name| {
        fs::write(cluster.get_path(name), name.repeat(200_000)).unwrap();
        cluster.upload_file(&cluster.get_path(name), &["--raw"])
    });
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_for_tab_counts(&cluster, "counted_count", 0);

    let (silence, start) = (reads.lock().unwrap(), Instant::now());
    let mut command = cluster.create_command(&["download", &read.link, "--output=copy.bin"]);
    let mut download = ChildGuard(command.spawn().unwrap());
    wait_until("the archive is offline", || {
        cluster.run_command(&["status", &unread.title_id])["state"] == "archive_offline"
    });
    drop(silence);
    // Rentals are compensated only from this moment.
    assert!(start.elapsed().as_secs() < 30, "the archive waited for the timeout of a read");
    assert!(download.0.wait().unwrap().success());
}

/// Returns the paths in ascending order.
/// A named pipe in place of one file keeps the store from opening, as the listing of a large bucket does.
#[test]
fn archive_stores_commands_while_its_store_is_being_opened() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--routers=1", "--tabs=3", "--archive", directory.path().to_str().unwrap()];
    let cluster = Cluster::start_with(&arguments, &[]);
    fs::write(cluster.get_path("master.bin"), "content").unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let archive = get_archive(&cluster);
    archive.send_signal(Signal::KILL);
    wait_for_tab_counts(&cluster, "archive_count", 0);
    assert!(
        Command::new("mkfifo").arg(directory.path().join(PROOFS_NAME)).status().unwrap().success()
    );
    let mut process = archive.create_restart_command().spawn().unwrap();
    let (start, mut is_stored) = (Instant::now(), false);
    while !is_stored && start.elapsed().as_secs() < 60 {
        let reply = cluster.run_command(&["revoke", &upload.title_id, "--ticket=0123456789abcdef"]);
        is_stored = reply["is_archive_pending"] == false;
    }
    // A termination would wait for the blocked read.
    process.kill().unwrap();
    process.wait().unwrap();
    assert!(is_stored, "the archive stored no command within 60 s");
}

fn list_record_paths(store: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(store).unwrap().map(Result::unwrap);
    let records =
        entries.filter(|entry| parse_record_name(&entry.file_name().to_string_lossy()).is_some());
    let mut paths = Vec::from_iter(records.map(|entry| entry.path()));
    paths.sort();
    paths
}

/// The scrub reads 1 MiB/s, so it would find the last missing record about 50 s after the first.
#[test]
fn first_missing_record_of_a_directory_archive_reveals_the_others() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--routers=1", "--tabs=3", "--archive", directory.path().to_str().unwrap()];
    let cluster = Cluster::start_with(&arguments, &[]);
    fs::write(cluster.get_path("master.bin"), vec![1; 3 * FILE_LENGTH]).unwrap();
    cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let paths = Vec::from_iter(list_record_paths(directory.path()).into_iter().step_by(4));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the archive has one of them again", || paths.iter().any(|path| path.exists()));
    let start = Instant::now();
    wait_until("the archive has every record again", || paths.iter().all(|path| path.exists()));
    assert!(start.elapsed().as_secs() < 30, "the archive waited for its scrub");
}

#[test]
fn running_archive_refills_a_bucket_that_lost_its_records() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("films")).unwrap();
    let (_server, endpoint, _) = start_s3_server(directory.path());
    let arguments = ["--routers=1", "--tabs=3", "--archive=s3://films/archive"];
    let cluster = Cluster::start_with(&arguments, &create_s3_environment(&endpoint));
    std::thread::scope(|scope| {
        for index in 0..12 {
            let (cluster, path) = (&cluster, cluster.get_path(&format!("{index}.bin")));
            fs::write(&path, [index]).unwrap();
            scope.spawn(move || cluster.upload_file(&path, &["--raw"]));
        }
    });
    let paths = list_record_paths(&directory.path().join("films/archive"));
    assert!(paths.len() >= 30, "{paths:?}");
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the bucket has every record again", || paths.iter().all(|path| path.exists()));
}

#[test]
fn catalog_survives_in_s3_bucket() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = directory.path().join("films");
    fs::create_dir(&bucket).unwrap();
    let (_server, endpoint, reads) = start_s3_server(directory.path());
    let environment = create_s3_environment(&endpoint);
    std::thread::scope(|scope| {
        scope.spawn(|| check_recovery("s3://films/archive", &environment));
        scope.spawn(|| check_night(&environment));
        scope.spawn(|| check_seek_cost(&reads, &environment));
        check_temporary_not_found(&bucket, &environment);
    });

    fs::write(directory.path().join("token"), "00".repeat(32)).unwrap();
    let mut command = create_command();
    command.current_dir(&directory).envs(environment).env("AWS_SECRET_ACCESS_KEY", "incorrect");
    command.args(["archive", "--store=s3://films/archive", "--token-file=token", "--router"]);
    let output = command.arg(endpoint.replace("http", "ws")).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("cannot open store s3://films/archive") && message.contains("403"),
        "{message}"
    );
}

/// An upload evicts archived packs from full tabs, and both titles survive the loss of one archive.
fn check_night(environment: &[(&str, &str)]) {
    let bucket = "s3://films/night";
    let arguments = ["--routers=1", "--tabs=5", "--tab-quota-mib=16", "--archive", bucket];
    let cluster = Cluster::start_with(&arguments, environment);
    let (mut archive, directory) = (get_archive(&cluster), cluster.get_path("second-archive"));
    for argument in &mut archive.command {
        *argument = argument.replace(bucket, directory.to_str().unwrap());
    }
    let second_archive = ChildGuard(archive.create_restart_command().spawn().unwrap());
    wait_for_tab_counts(&cluster, "archive_count", 2);
    let list_archives = || cluster.run_command(&["archives", "list"])["archives"].take();
    wait_until("both archives have enrolled", || !list_archives()[1].is_null());
    for archive in list_archives().as_array().unwrap() {
        cluster.run_command(&["archives", "approve", archive["key"].as_str().unwrap()]);
    }
    let save_file = |name: &str, length: usize| {
        let mut content = vec![0; length];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut content);
        fs::write(cluster.get_path(name), &content).unwrap();
        (cluster.upload_file(&cluster.get_path(name), &["--raw"]).link, content)
    };
    let first = save_file("day.bin", 18 << 20);
    cluster.tabs[..2].iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_for_tab_counts(&cluster, "counted_count", 3);
    let second = save_file("night.bin", 6 << 20);
    drop(second_archive);
    for (index, (link, expected)) in [first, second].iter().enumerate() {
        let actual = fs::read(cluster.download_link(link, &format!("{index}.bin"))).unwrap();
        assert!(actual == *expected, "title {index} differs");
    }
}

/// A seek that only the bucket can serve takes at most 3 requests and 1.2 times its bytes.
fn check_seek_cost(reads: &RangeReads, environment: &[(&str, &str)]) {
    let arguments = ["--routers=3", "--tabs=3", "--archive=s3://films/seek"];
    let cluster = Cluster::start_with(&arguments, environment);
    let path = cluster.get_path("film.mp4");
    let options = "-f lavfi -i testsrc2=s=320x180:r=25,noise=alls=60:allf=t -f lavfi -i sine -t 24 \
        -c:v libx264 -preset superfast -b:v 4600k -g 50 -sc_threshold 0 -c:a aac {}";
    run_program("ffmpeg", options, &[&path]);
    let link = cluster.upload_file(&path, &[]).link;
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_for_tab_counts(&cluster, "counted_count", 0);
    let measure_seek = |time: &str| {
        reads.lock().unwrap().clear();
        cluster.run_command(&["seek", &link, "--time", time, "--output", "clip.mp4"]);
        let own_reads = reads
            .lock()
            .unwrap()
            .clone()
            .into_iter()
            .filter(|(path, _)| path.starts_with("/films/seek/"));
        let lengths: Vec<_> = own_reads.map(|(_, length)| length).collect();
        let clip_length = fs::metadata(cluster.get_path("clip.mp4")).unwrap().len();
        println!("a seek of {clip_length} bytes read {lengths:?}");
        (lengths.len(), lengths.iter().sum::<u64>() as f64 / clip_length as f64)
    };
    // The scrub and audits read single blocks at times of their own, which adds to some seeks.
    let costs = ["21", "17", "13", "9", "5", "1"].map(measure_seek);
    let cheap_costs =
        costs.iter().filter(|(count, ratio)| *count <= 3 && (0.9..=1.2).contains(ratio));
    assert!(cheap_costs.count() >= costs.len() / 2, "requests and byte ratios: {costs:?}");
}

/// Without any viewer, the archive notices that its objects answer 404, and later that they are back.
fn check_temporary_not_found(bucket: &Path, environment: &[(&str, &str)]) {
    let arguments = ["--routers=1", "--tabs=3", "--archive=s3://films/outage"];
    let cluster = Cluster::start_with(&arguments, environment);
    fs::write(cluster.get_path("master.bin"), [1; 1000]).unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let pack_count = cluster.run_command(&["status"])["pack_count"].as_u64().unwrap();
    wait_for_tab_counts(&cluster, "archived_pack_count", pack_count);
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    let (prefix, hidden) = (bucket.join("outage"), bucket.join("hidden"));
    fs::rename(&prefix, &hidden).unwrap();
    wait_for_tab_counts(&cluster, "archived_pack_count", 0);
    // The archive may have written its catalog again, and those objects stay.
    fs::create_dir_all(&prefix).unwrap();
    for entry in fs::read_dir(hidden).unwrap().map(Result::unwrap) {
        let path = prefix.join(entry.file_name());
        if !path.exists() {
            fs::rename(entry.path(), path).unwrap();
        }
    }
    wait_for_tab_counts(&cluster, "archived_pack_count", pack_count);
    assert_eq!(fs::read(cluster.download_link(&upload.link, "output.bin")).unwrap(), [1; 1000]);
}

/// Serves each subdirectory of `directory` as a bucket on loopback. Returns the server and its URL.
fn start_s3_server(directory: &Path) -> (tokio::runtime::Runtime, String, RangeReads) {
    let mut builder =
        s3s::service::S3ServiceBuilder::new(s3s_fs::FileSystem::new(directory).unwrap());
    builder.set_auth(s3s::auth::SimpleAuth::from_single(ACCESS_KEY, SECRET_KEY));
    let (service, reads) = (builder.build(), RangeReads::default());
    let log = reads.clone();
    let handle_request = move |request: Request| async move {
        // A test silences the server by holding this lock.
        drop(log.lock());
        if let Some(range) = request.headers().get("range") {
            let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
            let [first, last] = [first, last].map(|offset| offset.parse::<u64>().unwrap());
            log.lock().unwrap().push((request.uri().path().to_owned(), last + 1 - first));
        }
        service.call(request.map(s3s::Body::http_body_unsync)).await.unwrap()
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    runtime
        .spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    (runtime, endpoint, reads)
}
