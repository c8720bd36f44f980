//! Downloads that are interrupted.

mod support;

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use rustix::process::Signal;
use support::{ChildGuard, Cluster, hash_frames, wait_until};

#[test]
fn continues_after_a_crash_where_it_stopped() {
    let cluster = Cluster::start(1, 3);
    let (film, film_upload) = cluster.upload_film();
    let raw_upload = cluster.upload_file(&film.path, &["--raw"]);
    fs::create_dir(cluster.get_path("out")).unwrap();
    for (link, name) in [(&film_upload.link, "out/film.mp4"), (&raw_upload.link, "out/raw.bin")] {
        let arguments = ["download", link, "-o", name];
        // The kernel kills the process when a file reaches 2,500 blocks of 512 bytes.
        let download = cluster.create_command(&arguments);
        let mut limited = Command::new("sh");
        limited.args(["-c", "ulimit -c 0; ulimit -f 2500; exec \"$0\" \"$@\""]);
        limited.arg(download.get_program()).args(download.get_args());
        limited.envs(download.get_envs().filter_map(|(name, value)| Some((name, value?))));
        assert!(!limited.current_dir(cluster.get_path("")).output().unwrap().status.success());
        assert!(!cluster.get_path(name).exists());

        let report = cluster.run_command(&arguments);
        assert!(report["resumed_chunk_count"].as_u64().unwrap() > 0, "{report}");
        assert_eq!(hash_frames("", &cluster.get_path(name)), film.frames);
    }
    assert!(fs::read(cluster.get_path("out/raw.bin")).unwrap() == fs::read(&film.path).unwrap());
    assert_eq!(fs::read_dir(cluster.get_path("out")).unwrap().count(), 2);
}

#[test]
fn waits_for_the_end_of_an_outage() {
    let cluster = Cluster::start(1, 3);
    let content = b"outage".repeat(100_000);
    fs::write(cluster.get_path("file"), &content).unwrap();
    let upload = cluster.upload_file(&cluster.get_path("file"), &["--raw"]);
    fs::create_dir(cluster.get_path("out")).unwrap();

    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::STOP));
    let mut command = cluster.create_command(&["download", &upload.link, "-o", "out/file"]);
    let mut download =
        ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    wait_until("the download has opened the title", || {
        let mut entries = fs::read_dir(cluster.get_path("out")).unwrap();
        entries.any(|entry| entry.unwrap().path().join("index").exists())
    });
    cluster.routers[0].send_signal(Signal::STOP);
    let mut messages = BufReader::new(download.0.stderr.take().unwrap()).lines();
    let is_retrying = messages.any(|message| message.unwrap().contains("retrying"));
    cluster.routers.iter().chain(&cluster.tabs).for_each(|node| node.send_signal(Signal::CONT));
    let later_messages: Vec<_> = messages.collect();
    assert!(is_retrying && download.0.wait().unwrap().success(), "{later_messages:?}");
    assert!(fs::read(cluster.get_path("out/file")).unwrap() == content);
}
