//! An owner's commands, from joining to editing and deleting a title, against real routers and tabs.

mod support;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    time::UNIX_EPOCH,
};

use blindcast_format::SigningKey;
use blindcast_holder_core::store::parse_record_name;
use blindcast_protocol::invitation::{Invitation, InvitationLink};
use rustix::process::Signal;
use serde_json::{Value, json};
use support::{
    ChildGuard, Cluster, Film, Node, create_subtitles, hash_frames, run_program, wait_until,
};

fn get_title(cluster: &Cluster) -> Value {
    cluster.run_command(&["list"])["titles"][0].clone()
}

fn download_subtitles(cluster: &Cluster, title_id: &str, track: &str) -> String {
    let link = cluster.grant_link(title_id, &["--track", track]);
    let path = cluster.download_link(&link, "download.vtt");
    let text = cluster.read_subtitles(&path);
    fs::remove_file(path).unwrap();
    text
}

#[test]
fn edit_changes_only_what_it_names() {
    let cluster = Cluster::start(1, 3);
    let film = Film::generate(&cluster.get_path(""));
    let options =
        ["--subtitle=en=en.vtt", "--subtitle=fr=fr.vtt", "--rendition=144p", "--name=Harbour"];
    let title_id = &*cluster.upload_file(&film.path, &options).title_id;
    let tracks = get_title(&cluster)["tracks"].clone();
    let correct_subtitles = |text| {
        let corrected = create_subtitles("en", &[1, 2, 3]).replace("en 2", text);
        fs::write(cluster.get_path("en.vtt"), corrected).unwrap();
    };

    correct_subtitles("first correction");
    let revision =
        cluster.upload_file(&film.path, &["--revision-of", title_id, "--subtitle=en=en.vtt"]);
    let title = get_title(&cluster);
    assert_eq!(
        (&title["name"], &title["tracks"], revision.new_chunk_count),
        (&json!("Harbour"), &tracks, 1)
    );

    cluster.assert_failure(&["upload", "film.mp4", "--name=Screener"], "one file is one title");
    cluster
        .assert_failure(&["upload", "film.mp4", "--raw", "--revision-of", title_id], "is a film");
    cluster.assert_failure(&["upload", "film.mp4", "--rotate-keys"], "subtitle:en, subtitle:fr");
    cluster.assert_failure(&["edit", title_id], "nothing to change");
    cluster.assert_failure(&["edit", title_id, "--remove-track=subtitle:xx"], "has no track");
    cluster.assert_failure(&["edit", title_id, "--remove-track=video"], "main track");
    assert_eq!(get_title(&cluster), title);

    run_program("ffmpeg", "-f lavfi -i sine=f=880:d=24 {}", &[&cluster.get_path("de.wav")]);
    fs::remove_file(&film.path).unwrap();
    correct_subtitles("second correction");
    for (option, expected_count) in [
        ("--subtitle=en=en.vtt", 1),
        ("--remove-track=video:144p", 0),
        ("--remove-track=video:144p", 0),
        ("--subtitle=de=fr.vtt", 3),
        ("--audio=de=de.wav", 12),
        ("--name=Port", 0),
    ] {
        assert_eq!(
            cluster.run_command(&["edit", title_id, option])["new_chunk_count"],
            expected_count,
            "{option}"
        );
    }
    let title = get_title(&cluster);
    assert_eq!(title["name"], "Port");
    assert_eq!(
        title["tracks"],
        json!(["video", "audio", "subtitle:en", "subtitle:fr", "subtitle:de", "audio:de"])
    );
    assert!(download_subtitles(&cluster, title_id, "subtitle:en").contains("second correction"));
    assert!(download_subtitles(&cluster, title_id, "subtitle:fr").contains("fr 2"));
    let download = cluster.download_link(&cluster.grant_link(title_id, &[]), "download.mp4");
    assert_eq!(hash_frames("", &download), film.frames);
}

#[test]
fn revision_renames_a_raw_file_without_a_transfer() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let options = ["--raw", "--revision-of", &upload.title_id, "--name=Master"];
    let renamed = cluster.upload_file(&cluster.get_path("master.bin"), &options);
    assert_eq!((renamed.new_chunk_count, &get_title(&cluster)["name"]), (0, &json!("Master")));
    assert_eq!(fs::read(cluster.download_link(&renamed.link, "download.bin")).unwrap(), b"master");
}

/// Returns the controlling side of a pseudoterminal, and the side for a command.
fn open_terminal() -> (fs::File, Stdio) {
    let flags = rustix::pty::OpenptFlags::RDWR | rustix::pty::OpenptFlags::NOCTTY;
    let terminal = fs::File::from(rustix::pty::openpt(flags).unwrap());
    rustix::pty::unlockpt(&terminal).unwrap();
    let input = Stdio::from(rustix::pty::ioctl_tiocgptpeer(&terminal, flags).unwrap());
    (terminal, input)
}

#[test]
fn delete_asks_the_storefront_again_after_its_question() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let (mut terminal, input) = open_terminal();
    let mut command = cluster.create_command(&["delete", &upload.title_id]);
    let mut deletion = command.stdin(input).stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(deletion.stderr.take().unwrap());
    messages.skip_until(b'?').unwrap();
    cluster.storefront.send_signal(Signal::KILL);
    terminal.write_all(b"y\n").unwrap();
    assert!(!deletion.wait().unwrap().success() && !get_title(&cluster).is_null());
}

#[test]
fn delete_asks_on_a_terminal_and_its_links_never_work_again() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    for (answer, is_deleted) in [("\n", false), ("y\n", true)] {
        let (mut terminal, input) = open_terminal();
        terminal.write_all(answer.as_bytes()).unwrap();
        let output =
            cluster.create_command(&["delete", &upload.title_id]).stdin(input).output().unwrap();
        assert_eq!(
            (output.status.success(), get_title(&cluster).is_null()),
            (is_deleted, is_deleted)
        );
    }
    assert_eq!(cluster.run_command(&["undelete"])["titles"], json!([]));
    cluster.assert_failure(&["undelete", &upload.title_id], "no archive is enrolled");
    let repeated = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    cluster.download_link(&repeated.link, "download.bin");
    cluster.assert_failure(&["download", &upload.link, "--output=denied.bin"], "deleted");
}

#[test]
fn undelete_restores_a_title_from_the_archive_under_new_links() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    let (film, upload) = cluster.upload_film();
    cluster.run_command(&["edit", &upload.title_id, "--name=Harbour"]);
    assert_eq!(cluster.run_command(&["delete", &upload.title_id])["is_archive_pending"], false);
    wait_until("the tabs have deleted the packs", || {
        let mut entries = cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap());
        entries
            .all(|entry| parse_record_name(entry.unwrap().file_name().to_str().unwrap()).is_none())
    });
    assert_eq!(cluster.run_command(&["undelete"])["titles"][0]["name"], "Harbour");
    let restored = cluster.run_command(&["undelete", &upload.title_id]);
    let download = cluster.download_link(restored["link"].as_str().unwrap(), "download.mp4");
    assert_eq!(hash_frames("", &download), film.frames);
    cluster.assert_failure(&["download", &upload.link, "--output=denied.mp4"], "deleted");
    wait_until("the tabs hold the title again", || {
        cluster.run_command(&["status", &upload.title_id])["state"] == "safe"
    });
}

#[test]
fn repeated_undelete_confirms_the_title_of_a_run_that_failed_after_its_commit() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    let title_id = &cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]).title_id;
    cluster.run_command(&["delete", title_id]);
    let description = fs::read(cluster.get_path("cluster/cluster.json")).unwrap();
    let description: Value = serde_json::from_slice(&description).unwrap();
    let archive: Node = serde_json::from_value(description["archive"].clone()).unwrap();
    archive.send_signal(Signal::STOP);
    let interrupted = ChildGuard(cluster.create_command(&["undelete", title_id]).spawn().unwrap());
    wait_until("the undeletion is committed", || !get_title(&cluster).is_null());
    drop(interrupted);
    archive.send_signal(Signal::CONT);
    let restored = cluster.run_command(&["undelete", title_id]);
    let download = cluster.download_link(restored["link"].as_str().unwrap(), "download.bin");
    assert_eq!(fs::read(download).unwrap(), b"master");
    cluster.assert_failure(&["undelete", title_id], "is not deleted");
}

#[test]
fn frozen_title_cannot_be_granted_published_or_deleted() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*cluster.upload_film().1.title_id;
    let assert_frozen = |expected| {
        for command in [
            &["grant"][..],
            &["publish", "--offer=film=1"],
            &["delete", "--force"],
            &["edit", "--name=x"],
        ] {
            cluster.assert_failure(&[command, &[title_id]].concat(), expected);
        }
    };
    cluster.run_command(&["catalog", "takedown", title_id]);
    assert_frozen("the operator has taken");
    cluster.run_command(&["catalog", "takedown", title_id, "--lift"]);
    let members = cluster.run_command(&["member", "list"]);
    cluster.run_command(&["member", "remove", members["members"][0]["key"].as_str().unwrap()]);
    assert_frozen("not an enrolled member");
}

#[test]
fn undelete_lists_no_title_that_the_operator_has_deleted_or_taken_down() {
    let cluster = Cluster::start_with(&["--routers=1", "--tabs=3", "--archive=archive"], &[]);
    let title_id = &cluster.upload_film().1.title_id;
    let count_listed = || cluster.run_command(&["undelete"])["titles"].as_array().unwrap().len();
    for (command, expected) in
        [("delete", "operator has deleted"), ("takedown", "operator has taken")]
    {
        cluster.run_command(&["catalog", command, title_id]);
        assert_eq!(count_listed(), 0);
        cluster.assert_failure(&["undelete", title_id], expected);
        cluster.run_command(&["catalog", "takedown", title_id, "--lift"]);
        assert_eq!(count_listed(), 1);
    }
}

#[test]
fn owner_reaches_a_router_through_an_alias() {
    let cluster = Cluster::start(1, 3);
    let config = fs::read_to_string(cluster.get_config_path()).unwrap();
    assert!(config.contains("ws://127.0.0.1"));
    fs::write(cluster.get_config_path(), config.replace("ws://127.0.0.1", "ws://localhost"))
        .unwrap();
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    assert_eq!(cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]).new_chunk_count, 1);
}

#[test]
fn grant_counts_the_expiry_from_the_routers_clock() {
    let cluster = Cluster::start(1, 3);
    fs::write(cluster.get_path("master.bin"), "master").unwrap();
    let upload = cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]);
    let output = Command::new("faketime")
        .args(["-m", "-f", "-3h", env!("CARGO_BIN_EXE_blindcast"), "--json", "grant"])
        .args([&upload.title_id, "--expires=1h"])
        .env("BLINDCAST_CONFIG", cluster.get_config_path())
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        .output()
        .unwrap();
    let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
    let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!((now_s + 3000..now_s + 3602).contains(&reply["expires_at"].as_u64().unwrap()));
    cluster.download_link(reply["link"].as_str().unwrap(), "download.bin");
}

#[test]
fn source_that_is_overwritten_after_its_hashing_is_not_saved() {
    let cluster = Cluster::start(1, 3);
    let (path, original) = (cluster.get_path("master.bin"), vec![1; 3 << 20]);
    fs::write(&path, &original).unwrap();
    // The command opens its first socket after the hashing, and then waits for the router.
    cluster.routers[0].send_signal(Signal::STOP);
    let mut command = cluster.create_command(&["upload", "--raw", "master.bin"]);
    let upload = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the upload has a socket", || {
        let entries = fs::read_dir(format!("/proc/{}/fd", upload.id())).unwrap().flatten();
        let mut targets = entries.flat_map(|entry| fs::read_link(entry.path()));
        targets.any(|target| target.to_string_lossy().starts_with("socket:"))
    });
    let file = fs::File::options().write(true).open(&path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[2; 100], 2 << 20).unwrap();
    file.set_modified(modified).unwrap();
    cluster.routers[0].send_signal(Signal::CONT);
    let output = upload.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("changed during the upload"), "{message}");
    assert!(get_title(&cluster).is_null());

    fs::write(&path, &original).unwrap();
    let link = cluster.upload_file(&path, &["--raw"]).link;
    assert!(fs::read(cluster.download_link(&link, "download.bin")).unwrap() == original);
}

#[test]
fn member_joins_by_invitation_and_protects_the_key_with_a_passphrase() {
    let cluster = Cluster::start(1, 3);
    let [link, revoked_link, expired_link] =
        ["--expires=1h", "--expires=1h", "--expires=0s"].map(|option| {
            let reply = cluster.run_command(&["member", "invite", "--name=member", option]);
            reply["link"].as_str().unwrap().to_owned()
        });
    let run_as_member = |passphrase: &str, arguments: &[&str]| {
        let mut command = cluster.create_command(arguments);
        command.env("BLINDCAST_CONFIG", "member.toml").env("BLINDCAST_PASSPHRASE", passphrase);
        let output = command.env("BLINDCAST_NEW_PASSPHRASE", "second passphrase").output().unwrap();
        let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
        if output.status.success() { Ok(reply) } else { Err(reply.to_string()) }
    };
    let error = run_as_member("first passphrase", &["join", &expired_link]).unwrap_err();
    assert!(error.contains("has expired"), "{error}");
    cluster.run_command(&["member", "revoke-invitation", &revoked_link]);
    cluster.assert_failure(&["--config=other.toml", "join", &revoked_link], "has been revoked");
    let key = run_as_member("first passphrase", &["join", &link]).unwrap();
    let config = fs::read_to_string(cluster.get_path("member.toml")).unwrap();
    assert!(!config.contains(&key["recovery_code"].as_str().unwrap()[..8]));
    cluster.assert_failure(&["--config=other.toml", "join", &link], "already been used");
    cluster.assert_failure(&["--config=other.toml", "join", &link[..90]], "incomplete");
    let mut forged: InvitationLink = link.parse().unwrap();
    let invitation = Invitation { id: [0; 16], ..forged.invitation.get_unverified().clone() };
    forged.invitation = SigningKey::from_seed(&[1; 32]).sign(invitation);
    cluster.assert_failure(&["--config=other.toml", "join", &forged.to_url("")], "not from this");

    cluster.assert_failure(&["--config=member.toml", "list"], "BLINDCAST_PASSPHRASE");
    run_as_member("first passphrase", &["passphrase"]).unwrap();
    assert!(run_as_member("first passphrase", &["list"]).unwrap_err().contains("incorrect"));
    run_as_member("second passphrase", &["upload", "--raw", "other.toml"]).unwrap();
}
