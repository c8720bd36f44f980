//! Routers and tabs never see a key or plaintext.

mod support;

use std::{
    fs,
    path::{Path, PathBuf},
};

use aho_corasick::AhoCorasick;
use blindcast_client::{ClientConfig, fetch_title};
use blindcast_format::SegmentIndex;
use blindcast_keys::Link;
use blindcast_title::Metadata;
use data_encoding::{BASE64_NOPAD, BASE64URL_NOPAD, HEXLOWER};
use rustix::process::Signal;
use support::{CANARY, Cluster, Node, Upload, hash_frames, wait_until};

/// Returns every key of the title's tree, from the root secret down to the chunk keys.
fn list_keys(cluster: &Cluster, upload: &Upload) -> Vec<Vec<u8>> {
    let config = ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    let issuer = fetch_title(&config, upload.title_id.parse().unwrap()).unwrap();
    let metadata = Metadata::decode(&issuer.decrypt_metadata().unwrap()).unwrap();
    let mut keys = vec![
        *config.get_owner().unwrap().expose_bytes(),
        *issuer.title_key.expose_bytes(),
        *issuer.title_key.derive_metadata_key().expose_bytes(),
    ];
    for (track, header) in metadata.tracks.iter().zip(issuer.header.get_tracks()) {
        let track_key = issuer.title_key.derive_track_key(&track.name);
        keys.extend([
            *track_key.expose_bytes(),
            *track_key.derive_initialization_key().expose_bytes(),
        ]);
        for range in header.list_ranges() {
            let range_key = track_key.derive_range_key(range.clone());
            keys.push(*range_key.expose_bytes());
            keys.extend(
                range.map(|index| *range_key.derive_chunk_key(SegmentIndex(index)).expose_bytes()),
            );
        }
    }
    let link: Link = upload.link.parse().unwrap();
    assert!(link.grant.expose_keys().iter().all(|key| keys.contains(key)));
    keys.into_iter().map(Vec::from).collect()
}

/// Matches `secrets` as bytes, as `Debug` output and in base64, and all of those in hexadecimal.
fn create_matcher(secrets: &[Vec<u8>]) -> AhoCorasick {
    let mut patterns = Vec::new();
    for secret in secrets {
        patterns.extend([secret.clone(), format!("{secret:?}").trim_matches(['[', ']']).into()]);
        for offset in 0..3 {
            let groups = &secret[offset..][..(secret.len() - offset) / 3 * 3];
            patterns.extend(
                [BASE64_NOPAD, BASE64URL_NOPAD].map(|base| base.encode(groups).into_bytes()),
            );
        }
    }
    let encode_hex = |pattern: &Vec<u8>| HEXLOWER.encode(pattern).into_bytes();
    patterns.extend(patterns.iter().map(encode_hex).collect::<Vec<_>>());
    AhoCorasick::new(patterns).unwrap()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn find_match(matcher: &AhoCorasick, paths: &[PathBuf]) -> Option<PathBuf> {
    paths.iter().find(|path| matcher.is_match(&fs::read(path).unwrap_or_default())).cloned()
}

#[test]
fn no_disk_log_or_received_message_holds_a_key_or_plaintext() {
    let captures = tempfile::tempdir().unwrap();
    let environment = [
        ("BLINDCAST_LOG", "trace"),
        ("BLINDCAST_CAPTURE_DIRECTORY", captures.path().to_str().unwrap()),
    ];
    let cluster = Cluster::start_with(&["--routers=3", "--tabs=6"], &environment);
    let (film, upload) = cluster.upload_film();
    let chapter_link = cluster.grant_link(&upload.title_id, &["--chapter", "2"]);
    cluster.run_command(&["publish", &upload.title_id, "--offer", "film=free"]);
    cluster.run_command(&["seek", &chapter_link, "--time", "9", "-o", "clip.mp4"]);
    cluster.run_command(&["download", &upload.link, "--relay-only", "-o", "out.mp4"]);
    assert_eq!(hash_frames("", &cluster.get_path("out.mp4")), film.frames);
    let killed = cluster.list_holders(&upload.title_id)[0][0];
    killed.send_signal(Signal::KILL);
    wait_until("the pack is repaired", || {
        cluster.list_holders(&upload.title_id)[0].iter().filter(|tab| tab.id != killed.id).count()
            >= 3
    });

    let source = fs::read(&film.path).unwrap();
    let mut secrets = list_keys(&cluster, &upload);
    secrets.push(CANARY.into());
    // Samples of compressed frames, away from the container's header and index.
    secrets.extend((1..20).map(|index| source[index * source.len() / 21..][..32].to_vec()));
    let matcher = create_matcher(&secrets);
    let nodes = || cluster.routers.iter().chain(&cluster.tabs);
    let logs: Vec<_> = nodes().map(|node| node.log.clone()).collect();
    let stores: Vec<_> = nodes().flat_map(|node| list_files(&node.data_dir)).collect();
    let get_capture_path = |node: &Node| captures.path().join(format!("{}.messages", node.pid));
    let messages: Vec<_> = nodes().map(get_capture_path).collect();
    assert_eq!(find_match(&matcher, &messages), None);
    assert_eq!(find_match(&matcher, &logs), None);
    assert_eq!(find_match(&matcher, &stores), None);

    // The search finds secrets where they belong: the storefront holds the title key in base64.
    assert!(
        find_match(&create_matcher(&secrets[1..2]), &list_files(&cluster.storefront.data_dir))
            .is_some()
    );
    assert!(
        find_match(&create_matcher(&[CANARY.into()]), &[cluster.get_path("clip.mp4")]).is_some()
    );
    // The captures are complete: a holder and a relaying router both received the ciphertext.
    // Only data packs are relayed, so the sample must not come from a parity pack.
    let status = cluster.run_command(&["status", &upload.title_id]);
    let data_pack =
        status["packs"].as_array().unwrap().iter().find(|pack| pack["is_parity"] == false);
    let pack_id = data_pack.unwrap()["id"].as_str().unwrap();
    let holder = cluster.list_holders(&upload.title_id)[0][0];
    let pack_path = list_files(&holder.data_dir)
        .into_iter()
        .find(|path| path.to_str().unwrap().contains(pack_id));
    let pack = fs::read(pack_path.unwrap()).unwrap();
    let samples: Vec<_> =
        (1..9).map(|index| pack[index * pack.len() / 10..][..32].to_vec()).collect();
    let ciphertext_matcher = create_matcher(&samples);
    assert!(find_match(&ciphertext_matcher, &[get_capture_path(holder)]).is_some());
    assert!(find_match(&ciphertext_matcher, &messages[..cluster.routers.len()]).is_some());
}

#[test]
fn no_log_level_prints_a_credential() {
    let arguments = ["--routers=2", "--tabs=3", "--archive=archive"];
    let cluster = Cluster::start_with(&arguments, &[("BLINDCAST_LOG", "trace")]);
    let run_traced = |arguments: &[&str]| {
        let log = fs::File::create(cluster.get_path(&format!("{}.log", arguments[0]))).unwrap();
        let output =
            cluster.create_command(arguments).arg("--log=trace").stderr(log).output().unwrap();
        assert!(output.status.success(), "{} failed", arguments[0]);
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    };
    fs::write(cluster.get_path("file"), CANARY).unwrap();
    let upload: Upload = serde_json::from_value(run_traced(&["upload", "--raw", "file"])).unwrap();
    run_traced(&["download", &upload.link, "--output=copy"]);
    let dashboard = run_traced(&["dashboard"]);
    run_traced(&["archives", "list"]);

    let config_path = Path::new(cluster.routers[0].command.last().unwrap());
    let cluster_secret = blindcast_router::RouterConfig::load(config_path).unwrap().cluster_secret;
    let archive =
        run_traced(&["catalog", "archive-token", "--config-file", config_path.to_str().unwrap()]);
    let link: Link = upload.link.parse().unwrap();
    let mut secrets =
        vec![cluster_secret.as_bytes().to_vec(), postcard::to_vec(&link.ticket).unwrap()];
    secrets.extend(link.grant.expose_keys().iter().map(|key| key.to_vec()));
    secrets.extend(
        [archive, dashboard]
            .map(|reply| HEXLOWER.decode(reply["token"].as_str().unwrap().as_bytes()).unwrap()),
    );
    let mut logs = list_files(&cluster.get_path(""));
    logs.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    assert!(logs.contains(&cluster.routers[0].log));
    assert!(find_match(&create_matcher(&[b"session started".into()]), &logs).is_some());
    assert_eq!(find_match(&create_matcher(&secrets), &logs), None);
}
