//! With an archive node, on a directory or in an S3 bucket, the catalog survives losing every tab.

mod support;

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
};

use blindcast_catalog::CatalogTime;
use blindcast_holder_core::store::parse_record_name;
use blindcast_router::OperatorClient;
use rustix::process::Signal;
use serde_json::Value;
use support::{ChildGuard, Cluster, Node, create_command, run_program, wait_until};

const FILE_LENGTH: usize = 24 << 20;
const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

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
fn catalog_survives_in_s3_bucket() {
    let executable = find_or_install_seaweedfs();
    let directory = tempfile::tempdir().unwrap();
    let (_server, endpoint, filer) = start_seaweedfs(&executable, directory.path());
    let environment = [
        ("AWS_ENDPOINT", endpoint.as_str()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
    ];
    std::thread::scope(|scope| {
        scope.spawn(|| check_recovery("s3://films/archive", &environment));
        scope.spawn(|| check_night(&environment));
        scope.spawn(|| check_seek_cost(&endpoint, &environment));
        check_temporary_not_found(&filer, &environment);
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
fn check_seek_cost(endpoint: &str, environment: &[(&str, &str)]) {
    let (proxy, ranges) = start_counting_proxy(endpoint);
    let environment = [environment, &[("AWS_ENDPOINT", &proxy)]].concat();
    let arguments = ["--routers=3", "--tabs=3", "--archive=s3://films/seek"];
    let cluster = Cluster::start_with(&arguments, &environment);
    let path = cluster.get_path("film.mp4");
    let options = "-f lavfi -i testsrc2=s=320x180:r=25,noise=alls=60:allf=t -f lavfi -i sine -t 24 \
        -c:v libx264 -preset superfast -b:v 4600k -g 50 -sc_threshold 0 -c:a aac {}";
    run_program("ffmpeg", options, &[&path]);
    let link = cluster.upload_file(&path, &[]).link;
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_for_tab_counts(&cluster, "counted_count", 0);
    let measure_seek = |time: &str| {
        ranges.try_iter().for_each(drop);
        cluster.run_command(&["seek", &link, "--time", time, "--output", "clip.mp4"]);
        let lengths: Vec<u64> = ranges.try_iter().collect();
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

/// Forwards to `endpoint`. Returns its own URL, and the length of each range that is requested.
fn start_counting_proxy(endpoint: &str) -> (String, mpsc::Receiver<u64>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (address, (sender, ranges)) = (endpoint.replace("http://", ""), mpsc::channel());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut server, sender) = (TcpStream::connect(&address).unwrap(), sender.clone());
            let [mut reader, mut writer] =
                [&server, &client].map(|stream| stream.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut reader, &mut writer));
            std::thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let length @ 1.. = client.read(&mut buffer).ok()? {
                    let text = String::from_utf8_lossy(&buffer[..length]);
                    for range in text.lines().filter_map(|line| line.strip_prefix("range: bytes="))
                    {
                        let (first, last) = range.split_once('-').unwrap();
                        let [first, last] =
                            [first, last].map(|offset| offset.parse::<u64>().unwrap());
                        sender.send(last + 1 - first).ok()?;
                    }
                    server.write_all(&buffer[..length]).ok()?;
                }
                Some(())
            });
        }
    });
    (url, ranges)
}

/// Without any viewer, the archive notices that its objects answer 404, and later that they are back.
fn check_temporary_not_found(filer: &str, environment: &[(&str, &str)]) {
    let arguments = ["--routers=1", "--tabs=3", "--archive=s3://films/outage"];
    let cluster = Cluster::start_with(&arguments, environment);
    fs::write(cluster.get_path("master.bin"), [1; 1000]).unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let pack_count = cluster.run_command(&["status"])["pack_count"].as_u64().unwrap();
    wait_for_tab_counts(&cluster, "archived_pack_count", pack_count);
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    for (from, to, expected) in [("outage", "hidden", 0), ("hidden", "outage", pack_count)] {
        let url = format!("{filer}/buckets/films/{to}?mv.from=/buckets/films/{from}");
        reqwest::blocking::Client::new().post(url).send().unwrap().error_for_status().unwrap();
        wait_for_tab_counts(&cluster, "archived_pack_count", expected);
    }
    assert_eq!(fs::read(cluster.download_link(&upload.link, "output.bin")).unwrap(), [1; 1000]);
}

fn find_or_install_seaweedfs() -> PathBuf {
    let prefix = Path::new(env!("CARGO_TARGET_TMPDIR")).join("seaweedfs");
    let installed = prefix.join("bin/weed");
    let is_runnable = |path: &Path| Command::new(path).arg("version").output().is_ok();
    if let Some(path) =
        ["weed".into(), installed.clone()].into_iter().find(|path: &PathBuf| is_runnable(path))
    {
        return path;
    }
    let arguments =
        ["create", "--yes", "--quiet", "--channel=conda-forge", "seaweedfs", "--prefix"];
    let status = Command::new("micromamba")
        .args(arguments)
        .arg(prefix)
        .status()
        .expect("the S3 test needs `weed` (SeaweedFS) or `micromamba` on PATH");
    assert!(status.success(), "micromamba could not install seaweedfs: {status}");
    installed
}

/// Returns the server, which listens only on loopback and has a bucket `films`, its S3 endpoint
/// and the URL of its file API.
fn start_seaweedfs(executable: &Path, directory: &Path) -> (ChildGuard, String, String) {
    let identities = serde_json::json!({ "identities": [{
        "name": "test",
        "credentials": [{ "accessKey": ACCESS_KEY, "secretKey": SECRET_KEY }],
        "actions": ["Admin", "Read", "List", "Write"],
    }] });
    fs::write(directory.join("s3.json"), identities.to_string()).unwrap();
    let ports = blindcast_process::ports::find_free_ports(8).unwrap();
    let mut command = Command::new(executable);
    command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null());
    command.args(["-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false"]);
    command.args(["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"]);
    command.args(["-volume.preStopSeconds=0", "-filer.localSocket=filer.socket"]);
    command.args(["-s3", "-s3.config=s3.json", "-s3.localSocket=s3.socket", "-s3.port.iceberg=0"]);
    for (service, ports) in ["master", "volume", "filer", "s3"].iter().zip(ports.chunks(2)) {
        command.arg(format!("-{service}.port={}", ports[0]));
        command.arg(format!("-{service}.port.grpc={}", ports[1]));
    }
    let server = ChildGuard(command.spawn().unwrap());
    let [filer, endpoint] = [ports[4], ports[6]].map(|port| format!("http://127.0.0.1:{port}"));
    let client = reqwest::blocking::Client::new();
    wait_until("SeaweedFS stores a file in the bucket and serves S3", || {
        let upload =
            client.put(format!("{filer}/buckets/films/ready")).body(vec![0; 1 << 16]).send();
        upload.is_ok_and(|response| response.status().is_success())
            && client.get(&endpoint).send().is_ok()
    });
    (server, endpoint, filer)
}
