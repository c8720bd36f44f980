//! Upload, seek, download and play on real processes.

mod support;

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::Stdio,
};

use blindcast_client::{ClientConfig, fetch_title};
use blindcast_format::{SegmentIndex, TitleId, TrackIndex};
use blindcast_keys::Link;
use blindcast_media::{PackageOptions, WorkDirectory, package_film};
use blindcast_packaging::layout::SeekIndex;
use rustix::process::Signal;
use serde_json::Value;
use support::{
    CANARY, ChildGuard, Cluster, create_command, create_subtitles, hash_frames, list_streams,
    run_program, wait_until,
};

/// Starts `blindcast play` and returns it with its HLS and DASH URLs.
fn start_playback(cluster: &Cluster, arguments: &[&str]) -> (ChildGuard, [PathBuf; 2]) {
    let mut command = cluster.create_command(&[&["play"], arguments].concat());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
    let guard = ChildGuard(child);
    let reply: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    let get_url = |key| reply[key].as_str().unwrap_or_else(|| panic!("{reply}")).into();
    (guard, ["url", "dash_url"].map(get_url))
}

#[test]
fn downloads_seeks_and_plays_identical_frames() {
    let cluster = Cluster::start(3, 12);
    let (film, upload) = cluster.upload_film();
    assert_eq!(upload.chunk_count, 12 + 12 + 2 * 3);

    let hash_audio = |path| run_program("ffmpeg", "-i {} -map 0:a -c copy -f md5 -", &[path]);
    let downloads = [("out.mp4", "mov_text"), ("out.mkv", "subrip")]
        .map(|(name, codec)| (cluster.download_link(&upload.link, name), codec));
    for (path, subtitle_codec) in &downloads {
        assert_eq!(hash_frames("", path), film.frames);
        assert_eq!(hash_audio(path), hash_audio(&film.path));
        assert_eq!(list_streams(path)[..4], ["h264", "aac", subtitle_codec, subtitle_codec]);
        let chapters =
            run_program("ffprobe", "-show_entries chapter_tags=title -of csv=p=0 {}", &[path]);
        assert_eq!(chapters.lines().nth(2), Some(&*format!("Act 3 {CANARY}")));
    }

    for (time, segment, mode) in
        [("0", 0, None), ("9.99", 4, None), ("23.9", 11, Some("--relay-only"))]
    {
        let arguments = ["seek", &upload.link, "--time", time, "--output", "clip.mp4"];
        let reply = cluster.run_command(&[&arguments[..], mode.as_slice()].concat());
        assert_eq!(reply["segment_index"], segment);
        assert!(mode.is_none() || reply["direct_bytes"] == 0);
        let clip = cluster.get_path("clip.mp4");
        assert_eq!(list_streams(&clip), ["h264", "aac"]);
        assert_eq!(hash_frames("", &clip), film.get_frames(2 * segment, 2 * segment + 2));
    }

    let (_player, [url, dash_url]) = start_playback(&cluster, &[&upload.link]);
    assert_eq!(hash_frames("", &dash_url), film.frames);
    assert_eq!(hash_frames("", &url), film.frames);
    assert_eq!(hash_frames("-ss 16", &url), film.get_frames(16, 24));
    let (_player, [url, _]) = start_playback(&cluster, &[&upload.link, "--cmaf"]);
    assert_eq!(hash_frames("", &url), film.frames);
}

#[test]
fn reordered_segments_are_restored_exactly_also_after_an_edit() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.mp4");
    let options = "-f lavfi -i testsrc2=s=320x180:r=25:d=6,noise=c0s=60:c0f=t -c:v libx264 \
        -preset superfast -b:v 4M -x264-params b-adapt=0:keyint=50:scenecut=0 {}";
    run_program("ffmpeg", options, &[&path]);
    let title_id = cluster.upload_file(&path, &["--no-renditions"]).title_id;
    let edit = cluster.run_command(&["edit", &title_id, "--name=Edited"]);
    assert_eq!(edit["new_chunk_count"], 0);
    let link = edit["link"].as_str().unwrap();
    let config = ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    let header = fetch_title(&config, title_id.parse().unwrap()).unwrap().header;
    let (grant, track) = (link.parse::<Link>().unwrap().grant, TrackIndex(0));
    let index = SeekIndex::parse(&grant.decrypt_initialization(&header, track).unwrap());
    assert!(index.unwrap().is_reordered(SegmentIndex(1)));

    let frames = hash_frames("", &path);
    assert_eq!(hash_frames("", &cluster.download_link(link, "out.mp4")), frames);
    cluster.run_command(&["seek", link, "--time=3", "--output=clip.mp4"]);
    assert_eq!(hash_frames("", &cluster.get_path("clip.mp4")), frames[50..100]);
    let options = PackageOptions { no_renditions: true, ..Default::default() };
    let film = package_film(&path, &options, &WorkDirectory::create_temporary().unwrap(), &|_| ())
        .unwrap();
    let (_player, [url, _]) = start_playback(&cluster, &[link, "--cmaf"]);
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let fetch_file = |name| {
        client.get(url.with_file_name(name).to_str().unwrap()).send().unwrap().bytes().unwrap()
    };
    assert!(fetch_file("0.mp4") == film.get_initialization(track));
    assert!(fetch_file("0-1.m4s") == film.read_segment(track, SegmentIndex(1)).unwrap());
}

#[test]
fn seeks_in_vp9_through_the_dash_url() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.webm");
    let options =
        "-f lavfi -i testsrc2=s=160x90:r=25:d=12 -c:v libvpx-vp9 -deadline realtime -g 50 {}";
    run_program("ffmpeg", options, &[&path]);
    let (_player, [_, dash_url]) =
        start_playback(&cluster, &[&cluster.upload_file(&path, &[]).link]);
    assert_eq!(hash_frames("-ss 9", &dash_url), hash_frames("", &path)[9 * 25..]);
}

#[test]
fn seeks_between_keyframes_through_the_hls_url() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.mp4");
    let options = "-f lavfi -i testsrc2=s=160x90:r=24000/1001:d=12 -f lavfi -i sine=d=12 -g 50 {}";
    run_program("ffmpeg", options, &[&path]);
    let (_player, [url, _]) = start_playback(&cluster, &[&cluster.upload_file(&path, &[]).link]);
    let frames = hash_frames("", &path);
    for time_s in [3, 5, 7, 9, 11] {
        let actual = hash_frames(&format!("-ss {time_s}"), &url);
        // The stream starts with the audio's lead, which is less than one frame.
        let first_index = frames.len() - actual.len();
        assert!(first_index.abs_diff(24 * time_s) <= 1, "{time_s} s: frame {first_index}");
        assert_eq!(actual, frames[first_index..]);
    }
}

#[test]
fn seeks_in_a_reordered_rendition_of_baseline_video_through_the_hls_url() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.mp4");
    let options = "-f lavfi -i testsrc2=s=320x180:r=25:d=12 -profile:v baseline -g 50 {}";
    run_program("ffmpeg", options, &[&path]);
    let link = cluster.upload_file(&path, &["--rendition=144p"]).link;
    let (_player, [url, _]) = start_playback(&cluster, &[&link]);
    for (track, time_s) in [(0, 3), (1, 3), (1, 9)] {
        let options =
            format!("-ss {time_s} -i {{}} -map 0:v:{track} -fps_mode passthrough -f framemd5 -");
        let table = run_program("ffmpeg", &options, &[&url]);
        let frame_count = table.lines().filter(|line| line.starts_with("0,")).count();
        assert_eq!(frame_count, 25 * (12 - time_s), "track {track}, {time_s} s");
    }
}

/// The HLS demuxer of ffmpeg 5.1 cannot seek in fragmented MP4.
#[test]
fn seeks_in_vp9_through_the_hls_url() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.webm");
    let options = "-f lavfi -i testsrc2=s=160x90:r=25:d=12 -deadline realtime -g 50 {}";
    run_program("ffmpeg", options, &[&path]);
    let (_player, [url, _]) = start_playback(&cluster, &[&cluster.upload_file(&path, &[]).link]);
    assert_eq!(hash_frames("-ss 9", &url), hash_frames("", &path)[9 * 25..]);
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for (agent, expected) in
        [("libmpv", "<MPD"), ("VLC/3.0.24 LibVLC/3.0.24", "#EXTM3U"), ("Lavf/62.3.100", "#EXTM3U")]
    {
        let response = client.get(url.to_str().unwrap()).header("user-agent", agent).send();
        assert!(response.unwrap().text().unwrap().contains(expected), "{agent}");
    }
}

/// DASH numbers the segments of the excerpt, and HLS those of the title.
#[test]
fn plays_vp9_chapter_links_through_the_hls_url() {
    let cluster = Cluster::start(1, 3);
    let [chapters, path] = ["chapters.txt", "film.webm"].map(|name| cluster.get_path(name));
    let sections = [0, 6, 12]
        .map(|start_s| format!("[CHAPTER]\nTIMEBASE=1/1\nSTART={start_s}\nEND={}\n", start_s + 6));
    fs::write(&chapters, format!(";FFMETADATA1\n{}", sections.concat())).unwrap();
    let options = "-f lavfi -i testsrc2=s=160x90:r=25:d=18 -i {} -map_chapters 1 \
        -deadline realtime -g 50 {}";
    run_program("ffmpeg", options, &[&chapters, &path]);
    let (title_id, frames) = (cluster.upload_file(&path, &[]).title_id, hash_frames("", &path));
    for (options, expected) in [
        (&["--chapter=2"][..], frames[150..300].to_vec()),
        (&["--chapter=1", "--chapter=3"], [&frames[..150], &frames[300..]].concat()),
    ] {
        let link = cluster.grant_link(&title_id, options);
        let (_player, [url, _]) = start_playback(&cluster, &[&link]);
        assert_eq!(hash_frames("", &url), expected, "{options:?}");
        assert_eq!(hash_frames("-ss 3", &url), expected[75..], "{options:?}");
    }
}

#[test]
fn audio_only_playlist_has_the_default_track_as_its_only_variant() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.mkv");
    // A player that selects a variant by bit rate would prefer the second track.
    let options = "-f lavfi -i testsrc2=s=160x90:r=25:d=4 -f lavfi -i sine=d=4 \
        -f lavfi -i anoisesrc=d=4 -map 0 -map 1 -map 2 -c:v libx264 -g 50 -c:a aac \
        -b:a:0 32k -b:a:1 128k -metadata:s:a:1 title=Commentary {}";
    run_program("ffmpeg", options, &[&path]);
    let link = cluster.grant_link(&cluster.upload_file(&path, &[]).title_id, &["--track=audio"]);
    let (_player, [url, _]) = start_playback(&cluster, &[&link]);
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let [master, commentary] = [url.clone(), url.with_file_name("2.m3u8")]
        .map(|url| client.get(url.to_str().unwrap()).send().unwrap().text().unwrap());
    let variants: Vec<_> = master.lines().filter(|line| !line.starts_with('#')).collect();
    assert_eq!(variants, ["1.m3u8"]);
    assert!(commentary.contains("2-0.ts"), "the link must grant both tracks: {commentary}");
}

#[test]
fn only_the_first_granted_audio_track_is_a_default_at_the_dash_url() {
    let cluster = Cluster::start(1, 3);
    let path = cluster.get_path("film.mkv");
    let options = "-f lavfi -i testsrc2=s=160x90:r=25:d=4 -f lavfi -i sine=d=4 \
        -map 0 -map 1 -map 1 -map 1 -c:v libx264 -g 50 -c:a aac -ac:a:2 6 {}";
    run_program("ffmpeg", options, &[&path]);
    let upload = cluster.upload_file(&path, &[]);
    let dub_link = cluster.grant_link(&upload.title_id, &["--track=audio:2", "--track=audio:3"]);
    for (link, expected) in [(upload.link, &["1", "0", "0"][..]), (dub_link, &["1", "0"])] {
        let (_player, [_, dash_url]) = start_playback(&cluster, &[&link]);
        let options = "-select_streams a -show_entries stream_disposition=default -of flat {}";
        let entries = run_program("ffprobe", options, &[&dash_url]);
        let flags = entries.lines().filter(|line| line.starts_with("streams."));
        assert_eq!(Vec::from_iter(flags.filter_map(|line| line.rsplit('=').next())), expected);
    }
}

#[test]
fn chapter_and_subtitle_links_open_exactly_their_part() {
    let cluster = Cluster::start(1, 3);
    let (film, upload) = cluster.upload_film();
    let chapter_link = cluster.grant_link(&upload.title_id, &["--chapter", "2"]);
    let subtitle_link = cluster.grant_link(&upload.title_id, &["--track", "subtitle:fr"]);

    assert_eq!(
        hash_frames("", &cluster.download_link(&chapter_link, "2.mp4")),
        film.get_frames(8, 16)
    );
    let (_player, [url, _]) = start_playback(&cluster, &[&chapter_link]);
    assert_eq!(hash_frames("", &url), film.get_frames(8, 16));
    cluster.run_command(&["download", &chapter_link, "--track", "subtitle:en", "-o", "2.vtt"]);
    assert_eq!(cluster.read_subtitles("2.vtt"), create_subtitles("en", &[2]));
    for (time, expected) in [("7.999", "chapter 1"), ("16", "chapter 3")] {
        cluster.assert_failure(&["seek", &chapter_link, "--time", time, "-o", "x.mp4"], expected);
    }
    let subtitles = cluster.read_subtitles(cluster.download_link(&subtitle_link, "out.vtt"));
    assert_eq!(subtitles, create_subtitles("fr", &[1, 2, 3]));
    cluster.assert_failure(&["download", &subtitle_link, "-o", "x.mp4"], "only subtitles");
    cluster.assert_failure(
        &["download", &subtitle_link, "--track=subtitle:en", "-o", "x.vtt"],
        "not grant",
    );

    let outer_link = cluster.grant_link(&upload.title_id, &["--chapter=1", "--chapter=3"]);
    let outer_frames = [film.get_frames(0, 8), film.get_frames(16, 24)].concat();
    let outer_path = cluster.download_link(&outer_link, "outer.mp4");
    let (_player, [url, dash_url]) = start_playback(&cluster, &[&outer_link]);
    for input in [&outer_path, &url, &dash_url] {
        assert_eq!(hash_frames("", input), outer_frames);
        // A constant frame rate fills any gap between the chapters with repeated frames.
        let table = run_program("ffmpeg", "-i {} -map 0:v -vf fps=25 -f framecrc -", &[input]);
        let frame_count = table.lines().filter(|line| line.starts_with("0,")).count();
        assert_eq!(frame_count, outer_frames.len(), "{input:?}");
    }
    for input in [&outer_path, &url.with_file_name("subtitles/2/en.vtt")] {
        let cues = run_program("ffmpeg", "-copyts -i {} -map 0:s:0 -f webvtt -", &[input]);
        assert!(cues.contains("00:09.000 --> 00:11.000\nen 3"), "{input:?}: {cues}");
    }

    // The links hold these keys and no others, whatever routers and commands refuse.
    let config = ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    let issuer = fetch_title(&config, upload.title_id.parse::<TitleId>().unwrap()).unwrap();
    let list_keys = |link: &str| -> BTreeSet<[u8; 32]> {
        link.parse::<Link>().unwrap().grant.expose_keys().into_iter().copied().collect()
    };
    let metadata_key = *issuer.title_key.derive_metadata_key().expose_bytes();
    let mut chapter_keys = BTreeSet::from([metadata_key]);
    for (name, range) in
        [("video", 4..8), ("audio", 4..8), ("subtitle:en", 1..2), ("subtitle:fr", 1..2)]
    {
        let track_key = issuer.title_key.derive_track_key(name);
        chapter_keys.insert(*track_key.derive_initialization_key().expose_bytes());
        chapter_keys.insert(*track_key.derive_range_key(range).expose_bytes());
    }
    assert_eq!(list_keys(&chapter_link), chapter_keys);
    let french_key = *issuer.title_key.derive_track_key("subtitle:fr").expose_bytes();
    assert_eq!(list_keys(&subtitle_link), BTreeSet::from([metadata_key, french_key]));

    // The routers enforce the ticket, whatever keys accompany it.
    let [whole, chapter] = [&upload.link, &chapter_link].map(|link| link.parse::<Link>().unwrap());
    let mixed = Link { ticket: chapter.ticket, grant: whole.grant }.to_fragment();
    cluster.assert_failure(
        &["seek", &mixed, "--time", "0", "-o", "x.mp4"],
        "does not grant segment 0",
    );
}

#[test]
fn failures_name_their_cause_and_leave_no_file() {
    let cluster = Cluster::start(1, 3);
    let (film, upload) = cluster.upload_film();
    let link = &*upload.link;
    fs::create_dir(cluster.get_path("out")).unwrap();
    fs::write(cluster.get_path("out/kept.mp4"), "earlier").unwrap();
    let bytes = fs::read(&film.path).unwrap();
    fs::write(cluster.get_path("cut.mp4"), &bytes[..bytes.len() / 2]).unwrap();
    for (arguments, expected) in [
        (&["upload", "cut.mp4"][..], "truncated"),
        (&["upload", "en.vtt"], "not a readable video file"),
        (&["seek", link, "--time", "25", "-o", "out/kept.mp4"], "end of the film"),
        (&["seek", link, "--time", "-1", "-o", "out/a.mp4"], "non-negative"),
        (&["seek", &link[..link.len() - 9], "--time", "0", "-o", "out/a.mp4"], "truncated"),
        (&["seek", link, "--time", "0", "-o", "missing/a.mp4"], "cannot create output"),
        (&["seek", link, "--time", "0", "-o", "out"], "not a regular file"),
        (&["download", link, "-o", "out/a.avi"], ".mp4, .mkv or .vtt"),
        (&["download", link, "-o", "out/a.vtt"], "subtitle:en, subtitle:fr"),
        (&["download", link, "-o", "out/a.mp4", "--track", "sound"], "no track \"sound\""),
    ] {
        cluster.assert_failure(arguments, expected);
    }
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 1);

    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::STOP));
    let mut command = cluster.create_command(&["download", link, "-o", "out/kept.mp4"]);
    let download = ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let count_outputs = || fs::read_dir(cluster.get_path("out")).unwrap().count();
    wait_until("the download has a temporary file", || count_outputs() == 2);
    drop(download);
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::CONT));

    cluster.run_command(&["delete", &upload.title_id]);
    cluster.assert_failure(&["download", link, "-o", "out/kept.mp4"], "not in the catalog");
    assert_eq!(count_outputs(), 1);
    assert_eq!(fs::read_to_string(cluster.get_path("out/kept.mp4")).unwrap(), "earlier");
}

#[test]
fn playback_skips_no_segment_in_an_outage_of_the_routers() {
    let cluster = Cluster::start(1, 3);
    let (film, upload) = cluster.upload_film();
    let mut command = cluster.create_command(&["play", &upload.link]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
    let mut messages = BufReader::new(child.stderr.take().unwrap()).lines();
    let _playback = ChildGuard(child);
    let reply: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    let url = PathBuf::from(reply["url"].as_str().unwrap());

    cluster.routers[0].send_signal(Signal::STOP);
    let player = std::thread::spawn(move || hash_frames("", &url));
    let has_failed = messages.any(|line| line.unwrap().contains("cannot read"));
    cluster.routers[0].send_signal(Signal::CONT);
    assert!(has_failed, "no read has failed");
    assert_eq!(player.join().unwrap(), film.frames);
}

#[test]
fn demo_runs_to_its_end_and_removes_its_data() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command();
    let output = command
        .args(["demo", "--exit", "--json"])
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && log.contains("Killed 2 of the 3 tabs"), "{log}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["film_url"].as_str().unwrap().ends_with(report["title_id"].as_str().unwrap()));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
