//! The owner's commands against real routers and tabs.

mod importing;
mod support;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Child, Stdio},
};

use blindcast_format::{ChunkId, PackRef, decode_pack_header};
use blindcast_holder_core::store::parse_record_name;
use rustix::process::Signal;
use serde_json::Value;
use support::{ChildGuard, Cluster, Film, Upload, create_subtitles, hash_frames, wait_until};

const MIB: usize = 1 << 20;

fn write_random_file(cluster: &Cluster, name: &str, length: usize) -> (PathBuf, Vec<u8>) {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    fs::write(cluster.get_path(name), &bytes).unwrap();
    (cluster.get_path(name), bytes)
}

fn assert_downloads(cluster: &Cluster, upload: &Upload, expected: &[u8]) {
    let path = cluster.download_link(&upload.link, "download.bin");
    assert!(fs::read(&path).unwrap() == expected, "the download differs from the source");
    fs::remove_file(path).unwrap();
}

/// Returns the pack records in the tabs' stores.
fn list_pack_files(cluster: &Cluster) -> Vec<(PackRef, PathBuf)> {
    let entries = cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((parse_record_name(path.file_name()?.to_str()?)?, path))).collect()
}

/// Returns the number of copies of each chunk, parity included, from the tabs' disks.
fn count_stored_chunks(cluster: &Cluster) -> BTreeMap<ChunkId, usize> {
    let mut counts = BTreeMap::new();
    for (pack, path) in list_pack_files(cluster) {
        let record = fs::read(path).unwrap();
        for entry in
            decode_pack_header(&record[record.len() - pack.length as usize..], pack.length).unwrap()
        {
            *counts.entry(entry.chunk_id).or_default() += 1;
        }
    }
    counts
}

fn count_parity_packs(status: &Value) -> u64 {
    let packs = status["packs"].as_array().unwrap();
    packs.iter().filter(|pack| pack["is_parity"] == true).count() as u64
}

fn start_raw_upload(cluster: &Cluster, path: &Path) -> Child {
    let mut command = cluster.create_command(&["upload", "--raw", path.to_str().unwrap()]);
    command.stdout(Stdio::piped()).spawn().unwrap()
}

#[test]
fn concurrent_uploads_leave_one_replica_set_and_owners_share_no_chunk() {
    let cluster = Cluster::start(3, 12);
    let (path, bytes) = write_random_file(&cluster, "master.bin", 96 * MIB);
    let copy_path = cluster.get_path("another name.bin");
    fs::copy(&path, &copy_path).unwrap();

    // The first device is stopped while it is the only source, so the others must take its packs over.
    let mut first_device = ChildGuard(start_raw_upload(&cluster, &path));
    while list_pack_files(&cluster).is_empty() {
        assert!(
            first_device.0.try_wait().unwrap().is_none(),
            "the upload ended without storing a pack"
        );
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    rustix::process::kill_process(rustix::process::Pid::from_child(&first_device.0), Signal::STOP)
        .unwrap();
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 0);
    let devices = [&path, &path, &copy_path].map(|path| start_raw_upload(&cluster, path));
    first_device.0.kill().unwrap();
    let uploads: [Upload; 3] = devices.map(|device| {
        let output = device.wait_with_output().unwrap();
        assert!(output.status.success());
        serde_json::from_slice(&output.stdout).unwrap()
    });
    let upload = &uploads[0];
    assert!(uploads.iter().all(|other| other.merkle_root == upload.merkle_root));
    assert_eq!(uploads.iter().map(|upload| upload.new_chunk_count).sum::<u64>(), 96);
    assert_downloads(&cluster, upload, &bytes);

    let status = cluster.run_command(&["status", &upload.title_id]);
    assert_eq!(status["under_replicated_pack_count"], 0);
    assert_eq!(cluster.run_command(&["status"])["pack_count"], status["pack_count"]);
    let chunks = count_stored_chunks(&cluster);
    assert_eq!(chunks.len() as u64, upload.chunk_count + count_parity_packs(&status));
    assert_eq!(chunks.values().collect::<BTreeSet<_>>(), [&3].into());

    let key = cluster.run_command(&["keygen", "--output=second.toml"]);
    let second_upload = ["upload", "--config=second.toml", "--raw", "master.bin"];
    cluster.assert_failure(&second_upload, "not an enrolled member");
    cluster.run_command(&["member", "add", key["public_key"].as_str().unwrap()]);
    let second = cluster.run_command(&second_upload);
    let second_title = second["title_id"].as_str().unwrap();
    assert!(second_title != upload.title_id && second["new_chunk_count"] == 96);
    assert_eq!(count_stored_chunks(&cluster).len(), 2 * chunks.len());

    cluster.assert_failure(&["delete", second_title], "neither the owner");
    cluster.run_command(&["delete", "--config=second.toml", second_title]);
    let file_count = 3 * status["pack_count"].as_u64().unwrap() as usize;
    wait_until("the deleted title is collected", || list_pack_files(&cluster).len() == file_count);
    assert_eq!(count_stored_chunks(&cluster), chunks);
}

#[test]
fn upload_with_two_tabs_is_not_saved_and_says_why() {
    let cluster = Cluster::start(1, 2);
    write_random_file(&cluster, "master.bin", MIB);
    cluster.assert_failure(&["upload", "--raw", "master.bin"], "not saved: too few tabs: 2 online");
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 0);
    assert_eq!(list_pack_files(&cluster).len(), 0);
}

#[test]
fn revisions_deduplicate_and_rotation_does_not() {
    let cluster = Cluster::start(1, 4);
    let film = Film::generate(&cluster.get_path(""));
    let first = cluster.upload_file(&film.path, &["--subtitle=en=en.vtt"]);
    let revision_option = format!("--revision-of={}", first.title_id);

    // Without ffmpeg in the path, this succeeds only if the film is not packaged again.
    let mut command = cluster.create_command(&["upload", "film.mp4", "--subtitle=en=en.vtt"]);
    let repeated: Upload =
        serde_json::from_slice(&command.env("PATH", "").output().unwrap().stdout).unwrap();
    assert_eq!((&repeated.merkle_root, repeated.new_chunk_count), (&first.merkle_root, 0));

    let corrected = create_subtitles("en", &[1, 2, 3]).replace("en 2", "corrected");
    fs::write(cluster.get_path("en.vtt"), corrected).unwrap();
    let options = ["--subtitle=en=en.vtt", "--subtitle=fr=fr.vtt", &revision_option];
    let second = cluster.upload_file(&film.path, &options);
    assert_eq!((second.chunk_count, second.new_chunk_count), (first.chunk_count + 3, 1 + 3));

    let rotated = cluster.upload_file(&film.path, &[&options[..], &["--rotate-keys"]].concat());
    assert_eq!((&rotated.title_id, rotated.new_chunk_count), (&first.title_id, second.chunk_count));
    let title = &cluster.run_command(&["list"])["titles"][0];
    assert!(title["revision_count"] == 3 && title["merkle_root"] == rotated.merkle_root);
    let granted = cluster.grant_link(&first.title_id, &[]);
    for (link, name) in [(&first.link, "first.mp4"), (&granted, "rotated.mp4")] {
        assert_eq!(hash_frames("", &cluster.download_link(link, name)), film.frames);
    }

    cluster.run_command(&["announce", &first.title_id]);
    let other = cluster.upload_file(&cluster.get_path("en.vtt"), &["--raw"]);
    for link in [&granted, &first.link] {
        cluster.assert_failure(&["revoke", &other.title_id, "--link", link], "is not a link to");
        cluster.run_command(&["revoke", &first.title_id, "--link", link]);
        cluster.assert_failure(&["download", link, "--output=revoked.mp4"], "revoked");
    }
    let unknown_title = format!("--revision-of={}", "0".repeat(32));
    cluster.assert_failure(&["upload", "film.mp4", &unknown_title], "is not in the catalog");
}

#[test]
fn raw_files_of_any_length_download_unchanged() {
    let cluster = Cluster::start(1, 3);
    for (length, chunk_count) in [(0, 1), (1, 1), (MIB, 1), (2 * MIB + 1, 3)] {
        let (path, bytes) = write_random_file(&cluster, &format!("{length}.bin"), length);
        let upload = cluster.upload_file(&path, &["--raw"]);
        assert_eq!(upload.chunk_count, chunk_count);
        assert_downloads(&cluster, &upload, &bytes);
    }
    cluster.assert_failure(&["upload", "--raw", "cluster"], "not a regular file");
    cluster.assert_failure(&["upload", "--raw", "missing.bin"], "cannot read missing.bin");
}

#[test]
fn recovery_code_restores_the_owner_and_keygen_never_replaces_a_secret() {
    let cluster = Cluster::start(1, 3);
    let key = cluster.run_command(&["keygen", "--output=first.toml"]);
    let mode = fs::metadata(cluster.get_path("first.toml")).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    cluster.assert_failure(&["keygen", "--output=first.toml"], "already has a root secret");
    cluster.run_command(&["member", "add", key["public_key"].as_str().unwrap()]);
    let (path, bytes) = write_random_file(&cluster, "master.bin", 1000);
    let upload = cluster.upload_file(&path, &["--raw", "--config=first.toml"]);

    let mut command = cluster.create_command(&["keygen", "--restore", "--output=restored.toml"]);
    let mut restore = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    writeln!(restore.stdin.take().unwrap(), "{}", key["recovery_code"].as_str().unwrap()).unwrap();
    assert!(restore.wait().unwrap().success());
    let link = cluster.grant_link(&upload.title_id, &["--config=restored.toml"]);
    assert_downloads(&cluster, &Upload { link, ..upload }, &bytes);
}

#[test]
fn revoked_ticket_id_stops_its_link_whichever_title_is_named() {
    let cluster = Cluster::start(1, 3);
    let [named_id, other_id, frozen_id] = ["named", "other", "frozen"].map(|name| {
        fs::write(cluster.get_path(name), name).unwrap();
        cluster.upload_file(&cluster.get_path(name), &["--raw"]).title_id
    });
    cluster.run_command(&["catalog", "takedown", &frozen_id]);
    let kept = cluster.run_command(&["grant", &other_id]);
    for options in [&[][..], &["--label=Festival"]] {
        let grant = cluster.run_command(&[&["grant", &other_id], options].concat());
        let [link, ticket_id] = ["link", "ticket_id"].map(|key| grant[key].as_str().unwrap());
        cluster.run_command(&["revoke", &named_id, "--ticket", ticket_id]);
        cluster.assert_failure(&["download", link, "-o", "output.bin"], "revoked");
    }
    assert_eq!(cluster.run_command(&["screeners", &other_id])["screeners"][0]["is_revoked"], true);
    cluster.run_command(&["download", kept["link"].as_str().unwrap(), "-o", "kept.bin"]);
}

/// A package upgrade replaces the unit, and keeps a configuration file that lacks the key.
#[test]
fn packaged_router_refuses_uploads_without_an_archive_unless_its_file_allows_them() {
    let packaged_config = include_str!("../../../../packaging/router.toml");
    let unit = include_str!("../../../../packaging/systemd/blindcast-router.service");
    let packaged_key = packaged_config.lines().find(|line| line.starts_with("requires_archive"));
    let unit_option = unit.split_whitespace().find(|word| *word == "--require-archive");
    let cluster = Cluster::start(1, 3);
    let router = &cluster.routers[0];
    let config_path = router.command.last().unwrap();
    let config = fs::read_to_string(config_path).unwrap();
    fs::write(cluster.get_path("file.bin"), "content").unwrap();
    let restart_router = |key: &str, option: Option<&str>| {
        fs::write(config_path, format!("{key}\n{config}")).unwrap();
        ChildGuard(router.create_restart_command().args(option).spawn().unwrap())
    };
    let arguments = ["upload", "--raw", "file.bin"];
    router.send_signal(Signal::KILL);
    let address = router.url.as_deref().unwrap().trim_start_matches("ws://");
    wait_until("the router exits", || std::net::TcpStream::connect(address).is_err());
    for (key, option) in [(packaged_key.unwrap(), None), ("", unit_option)] {
        let _process = restart_router(key, option);
        cluster.assert_failure(&arguments, "must start `blindcast archive`");
    }
    let _process = restart_router("requires_archive = false", unit_option);
    cluster.run_command(&arguments);
}
