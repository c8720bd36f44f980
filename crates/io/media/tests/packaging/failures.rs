//! Sources and subtitle files that packaging must refuse.

use std::path::Path;

use blindcast_media::{PackageOptions, SubtitleFile, package_film};

use crate::support::{AUDIO, H264, VIDEO, Workspace};

fn assert_refusal(path: &Path, options: &PackageOptions, expected: &str) {
    let error = package_film(path, options, &|_| {}).err();
    let message = error.unwrap_or_else(|| panic!("{path:?} was accepted")).to_string();
    assert!(message.contains(expected), "{path:?}: {message}");
}

#[test]
fn refuses_truncated_files() {
    let workspace = Workspace::new();
    for (name, options) in [
        ("index last.mp4", H264),
        ("index first.mp4", "-movflags faststart"),
        ("fragmented.mp4", "-movflags empty_moov -frag_duration 1000000"),
        ("a.mkv", H264),
        ("a.webm", "-deadline realtime"),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {AUDIO} {options}"));
        let bytes = std::fs::read(source).unwrap();
        for percent in [30, 90] {
            let path = workspace.write_file(name, &bytes[..bytes.len() * percent / 100]);
            assert_refusal(&path, &PackageOptions::default(), "is truncated");
        }
    }
}

#[test]
fn refuses_concatenated_recordings_and_accepts_their_remux() {
    let workspace = Workspace::new();
    let part = workspace.generate_source("part.vob", &format!("{VIDEO} {AUDIO} -bf 2"));
    let joined = workspace.write_file("joined.vob", std::fs::read(part).unwrap().repeat(2));
    assert_refusal(&joined, &PackageOptions::default(), "restart after 7.0 s");
    let arguments = "-fflags +genpts -i joined.vob -map 0:v -map 0:a? -c copy";
    let remux = workspace.generate_source("film.mkv", arguments);
    let film = package_film(&remux, &PackageOptions::default(), &|_| {}).unwrap();
    assert!(film.metadata.timeline.get_duration_ms().abs_diff(14_000) <= 100);
}

#[test]
fn refuses_files_that_are_not_films() {
    let workspace = Workspace::new();
    workspace.generate_source("film.mp4", VIDEO);
    for (path, expected) in [
        (workspace.get_path("missing.mp4"), "No such file"),
        (workspace.get_path(""), "not a regular file"),
        (workspace.write_file("empty.mp4", ""), "the file is empty"),
        (workspace.write_file("notes.txt", "Notes\n".repeat(2000)), "not a readable video file"),
        (workspace.write_file("notes.mp4", "Notes\n".repeat(2000)), "not a readable video file"),
        (workspace.write_file("list.mkv", "ffconcat version 1.0\nfile film.mp4\n"), "container"),
        (workspace.generate_source("music.m4a", AUDIO), "no video stream"),
    ] {
        assert_refusal(&path, &PackageOptions::default(), expected);
    }
}

#[test]
fn refuses_invalid_subtitle_files() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("film.mp4", VIDEO);
    for (content, count, expected) in [
        ("Only prose.", 1, "no cue"),
        ("1\n00:00:03,000 --> 00:00:02,000\nText\n", 1, "line 2"),
        ("1\n00:00:01,000 --> 00:00:02,000\nText\n", 2, "more than once"),
    ] {
        let file =
            SubtitleFile { language: "en".into(), path: workspace.write_file("a.srt", content) };
        let options = PackageOptions { subtitles: vec![file; count], ..Default::default() };
        assert_refusal(&source, &options, expected);
    }
}
