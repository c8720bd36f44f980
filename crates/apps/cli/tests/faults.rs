//! Reads after crashes and during pauses, on real processes.

mod support;

use std::time::{Duration, Instant};

use rustix::process::Signal;
use support::{Cluster, Film, Node, hash_frames};

/// The promised bound on a seek, here for the whole command. It is not a performance target.
const SEEK_DEADLINE: Duration = Duration::from_secs(2);

#[test]
fn killing_every_process_loses_nothing_that_was_saved() {
    let cluster = Cluster::start(3, 12);
    let (film, upload) = cluster.upload_film();
    let raw = cluster.upload_file(&film.path, &["--raw"]);

    let cluster = cluster.crash_and_restart();
    assert_eq!(hash_frames("", &cluster.download_link(&upload.link, "out.mp4")), film.frames);
    let raw_bytes = std::fs::read(cluster.download_link(&raw.link, "master.bin")).unwrap();
    assert!(raw_bytes == std::fs::read(&film.path).unwrap(), "the raw file differs");
    assert!(cluster.list_holders(&upload.title_id).iter().all(|holders| holders.len() >= 3));
    let repeated = cluster.upload_file(&film.path, &["--raw"]);
    assert_eq!((repeated.merkle_root, repeated.new_chunk_count), (raw.merkle_root, 0));
}

fn seek_while_paused(cluster: &Cluster, film: &Film, link: &str, paused: &[&Node]) {
    paused.iter().for_each(|node| node.send_signal(Signal::STOP));
    let started_at = Instant::now();
    let output = cluster.create_command(&["seek", link, "--time", "3", "-o", "clip.mp4"]).output();
    let elapsed = started_at.elapsed();
    paused.iter().for_each(|node| node.send_signal(Signal::CONT));
    let (output, logs) = (output.unwrap(), paused.iter().map(|node| &node.log).collect::<Vec<_>>());
    assert!(
        output.status.success(),
        "{logs:?} paused: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    println!("seek with {} paused: {elapsed:?}", paused.len());
    assert!(elapsed < SEEK_DEADLINE, "{logs:?} paused: the seek took {elapsed:?}");
    assert_eq!(hash_frames("", &cluster.get_path("clip.mp4")), film.get_frames(2, 4));
}

#[test]
fn a_new_seek_answers_with_two_holders_or_any_router_paused() {
    let cluster = Cluster::start(3, 12);
    let (film, upload) = cluster.upload_film();
    for running_index in 0..3 {
        let mut holders = Vec::new();
        support::wait_until("the first pack has 3 holders", || {
            holders = cluster.list_holders(&upload.title_id).swap_remove(0);
            holders.len() >= 3
        });
        holders.remove(running_index);
        seek_while_paused(&cluster, &film, &upload.link, &holders);
    }
    for router in &cluster.routers {
        seek_while_paused(&cluster, &film, &upload.link, &[router]);
    }
}

#[test]
fn repeated_upload_replaces_replicas_with_one_damaged_byte() {
    let cluster = Cluster::start(3, 12);
    let (path, content) = (cluster.get_path("master.bin"), vec![7; 3_000_000]);
    std::fs::write(&path, &content).unwrap();
    let upload = cluster.upload_file(&path, &["--raw"]);
    let entries = cluster.tabs.iter().flat_map(|tab| std::fs::read_dir(&tab.data_dir).unwrap());
    let records: Vec<_> = entries
        .map(|entry| entry.unwrap().path())
        .filter(|record| record.extension().is_some_and(|extension| extension == "pack"))
        .collect();
    assert!(records.len() >= 3);
    for record in records {
        let mut bytes = std::fs::read(&record).unwrap();
        bytes[content.len() / 2] ^= 1;
        std::fs::write(record, bytes).unwrap();
    }

    cluster.upload_file(&path, &["--raw"]);
    let downloaded = std::fs::read(cluster.download_link(&upload.link, "out.bin")).unwrap();
    assert!(downloaded == content, "the raw file differs");
}
