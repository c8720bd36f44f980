//! Sources and subtitle files that packaging must refuse.

use std::path::{Path, PathBuf};

use blindcast_media::{PackageOptions, TrackFile, WorkDirectory, package_film, package_tracks};

use crate::support::{
    AUDIO, H264, VIDEO, Workspace, assert_note, package_once, patch_file, replace_edit_lists,
};

fn assert_refusal(path: &Path, options: &PackageOptions, expected: &str) {
    let error = package_once(path, options).err();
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
fn refuses_dolby_vision_without_a_compatible_base_layer() {
    let workspace = Workspace::new();
    let options = "-t 1 -c:v libx265 -preset ultrafast -x265-params log-level=none";
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {options}"));
    // Version 1.0, profile 5, level 1, with metadata and a base layer of compatibility 0.
    patch_file(&source, b"btrt", 0, b"dvcC\x01\x00\x0a\x0d\x00");
    assert_refusal(
        &source,
        &PackageOptions::default(),
        "Dolby Vision without a compatible base layer",
    );
    // Profile 8, compatible with SDR.
    patch_file(&source, b"dvcC", 6, b"\x10\x0d\x20");
    workspace.package_checked(&source, &PackageOptions::default());
}

#[test]
fn refuses_a_film_above_the_duration_limit_before_decoding_it() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mkv", "-f lavfi -i color=s=16x16:r=1/600:d=87000");
    let (options, work) = (PackageOptions::default(), WorkDirectory::create_temporary().unwrap());
    let error = package_film(&source, &options, &work, &|_| panic!("decoding started")).err();
    assert!(error.unwrap().to_string().contains("above the limit of 86400"));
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
        ("1\n00:00:01,000 -> 00:00:02,000\nText\n", 1, "line 2"),
        ("1\n00:00:01,000 --> 00:00:02,000\nText\n", 2, "more than once"),
    ] {
        let file =
            TrackFile { language: "en".into(), path: workspace.write_file("a.srt", content) };
        let options = PackageOptions { subtitles: vec![file; count], ..Default::default() };
        assert_refusal(&source, &options, expected);
    }
}

#[test]
fn refuses_files_that_are_cut_or_end_in_zeros() {
    let workspace = Workspace::new();
    for (name, options, is_preallocated) in [
        ("a.wmv", "", false),
        ("a.ogv", "", false),
        ("a.mkv", H264, true),
        ("a.flv", H264, true),
        ("a.mp4", "-movflags faststart", true),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {AUDIO} {options}"));
        package_once(&source, &PackageOptions::default()).unwrap();
        let mut bytes = std::fs::read(source).unwrap();
        let length = bytes.len();
        bytes.truncate(length / 2);
        bytes.resize(if is_preallocated { length } else { length / 2 }, 0);
        assert_refusal(
            &workspace.write_file(name, bytes),
            &PackageOptions::default(),
            "is truncated",
        );
    }
}

#[test]
fn accepts_a_complete_file_whose_sound_outlasts_its_picture() {
    let workspace = Workspace::new();
    for name in ["a.wmv", "a.mkv", "a.flv"] {
        let source = workspace.generate_source(name, &format!("{VIDEO} -f lavfi -i sine=d=10"));
        package_once(&source, &PackageOptions::default()).unwrap();
    }
}

#[test]
fn accepts_an_ogg_file_that_ends_in_zeros_unless_it_is_cut() {
    let workspace = Workspace::new();
    let mut bytes =
        std::fs::read(workspace.generate_source("a.ogv", &format!("{VIDEO} {AUDIO}"))).unwrap();
    let length = bytes.len();
    bytes.resize(length + 300_000, 0);
    workspace.package_checked(&workspace.write_file("a.ogv", &bytes), &PackageOptions::default());
    bytes[length / 2..].fill(0);
    let path = workspace.write_file("a.ogv", bytes);
    assert_refusal(&path, &PackageOptions::default(), "is truncated");
}

#[test]
fn accepts_an_avi_file_that_was_written_to_a_pipe_unless_it_is_cut() {
    let workspace = Workspace::new();
    let options = format!("{VIDEO} {AUDIO} -q:v 2 -seekable 0");
    let source = workspace.generate_source("a.avi", &options);
    let bytes = std::fs::read(&source).unwrap();
    assert_eq!(bytes[..8], *b"RIFF\xff\xff\xff\xff");
    workspace.package_checked(&source, &PackageOptions::default());
    let path = workspace.write_file("a.avi", &bytes[..bytes.len() / 2]);
    assert_refusal(&path, &PackageOptions::default(), "is truncated");
}

/// The decoders of these codecs accept a packet that ends in zeros.
const INTRA_CODECS: &str = "-c:v mjpeg -c:a pcm_s16le";

/// Returns a copy of `source` in which zeros replace `length` bytes, or all of them, from the
/// first `marker` in its second half on.
fn write_zeros(
    workspace: &Workspace,
    source: &Path,
    marker: &[u8],
    length: Option<usize>,
) -> PathBuf {
    let mut bytes = std::fs::read(source).unwrap();
    let middle = bytes.len() / 2;
    let offset = bytes[middle..].windows(marker.len()).position(|window| window == marker).unwrap();
    bytes[middle + offset..]
        .iter_mut()
        .take(length.unwrap_or(usize::MAX))
        .for_each(|byte| *byte = 0);
    workspace.write_file("zeros", bytes)
}

#[test]
fn refuses_a_file_without_a_declared_length_whose_end_is_zeros() {
    let workspace = Workspace::new();
    for (name, options, marker) in [
        ("a.avi", &*format!("{INTRA_CODECS} -seekable 0"), &b"00dc"[..]),
        ("a.mp4", "-g 25 -movflags frag_keyframe+empty_moov", b"moof"),
        ("a.mxf", "-seekable 0", b"\x06\x0e\x2b\x34\x02\x05"),
        ("a.mkv", "-g 25 -seekable 0", b"\x1f\x43\xb6\x75"),
        ("a.wmv", "-seekable 0", b"\x82\0\0"),
        ("a.dv", "-t 1 -s 720x576 -ac 2", b"\x1f\x07\0"),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {AUDIO} {options}"));
        let options = PackageOptions { no_renditions: true, ..Default::default() };
        let notes = package_once(&source, &options).unwrap().notes;
        assert!(!notes.concat().contains("damaged"), "{name}: {notes:?}");
        let path = write_zeros(&workspace, &source, marker, None);
        assert_refusal(&path, &options, "zeros instead of data");
        let repair_options = PackageOptions { packaging_version: Some(2), ..options };
        assert_note(&package_once(&path, &repair_options).unwrap(), "container: damaged");
    }
}

#[test]
fn refuses_a_fragmented_mp4_whose_later_fragments_follow_zeros() {
    let workspace = Workspace::new();
    let options = format!("{VIDEO} -g 25 -movflags frag_keyframe+empty_moov");
    let source = workspace.generate_source("a.mp4", &options);
    let path = write_zeros(&workspace, &source, b"moof", Some(4096));
    assert_refusal(&path, &PackageOptions::default(), "zeros instead of data");
}

#[test]
fn reports_zeros_within_a_file_but_not_after_its_declared_end() {
    let workspace = Workspace::new();
    for (name, options, marker) in [
        ("a.avi", INTRA_CODECS, Some(&b"00dc"[..])),
        ("a.mxf", "", Some(b"\x06\x0e\x2b\x34\x02\x05")),
        ("a.wmv", "", Some(b"\x82\0\0")),
        ("a.mp4", "-g 25 -movflags frag_keyframe+empty_moov", None),
        ("b.mp4", "", None),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {AUDIO} {options}"));
        let options = PackageOptions { no_renditions: true, ..Default::default() };
        let padded = [std::fs::read(&source).unwrap(), vec![0; 10_000]].concat();
        let notes = package_once(&workspace.write_file("padded", padded), &options).unwrap().notes;
        assert!(!notes.concat().contains("zeros"), "{name}: {notes:?}");
        if let Some(marker) = marker {
            let path = write_zeros(&workspace, &source, marker, Some(12_800));
            assert_note(&package_once(&path, &options).unwrap(), "container: damaged");
        }
    }
}

#[test]
fn refuses_concatenated_recordings_with_different_streams() {
    let workspace = Workspace::new();
    for (name, options) in [
        ("pids.ts", &["", "-mpegts_start_pid 512"][..]),
        ("middle.ts", &["", "-mpegts_start_pid 512", ""]),
        ("silent.ts", &["-an", ""]),
        ("audio codecs.ts", &["-c:a mp2", "-c:a ac3"]),
        ("video codecs.ts", &["", "-c:v libx264", ""]),
        ("codecs.vob", &["-c:a mp2", "-c:a ac3"]),
    ] {
        let parts: Vec<_> =
            options.iter().map(|options| format!("{VIDEO} {AUDIO} -q:v 2 {options}")).collect();
        let source = workspace.concatenate_sources(name, &parts);
        assert_refusal(&source, &PackageOptions::default(), "recordings with different streams");
    }
}

#[test]
fn refuses_hevc_with_separate_fields() {
    let workspace = Workspace::new();
    let options = "-t 1 -s 160x96 -vf setfield=tff,separatefields -c:v libx265 \
        -x265-params log-level=none:interlace=tff";
    let source = workspace.generate_source("a.ts", &format!("{VIDEO} {options}"));
    assert_refusal(&source, &PackageOptions::default(), "separate fields");
}

#[test]
fn accepts_a_whole_matroska_file_that_declares_a_longer_duration() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} {H264} -write_crc32 0"));
    patch_file(&source, b"\x44\x89\x88", 3, &12_000_f64.to_be_bytes());
    package_once(&source, &PackageOptions::default()).unwrap();
}

#[test]
fn refuses_an_edit_list_that_changes_the_speed() {
    let workspace = Workspace::new();
    let film = workspace.generate_source("film.mp4", &format!("{VIDEO} {H264}"));
    for (inputs, rate) in
        [(VIDEO.into(), 2_u32 << 16), (format!("{VIDEO} {AUDIO}"), 1 << 15), (AUDIO.into(), 0)]
    {
        let path = workspace.generate_source("a.mov", &inputs);
        patch_file(&path, b"elst", 20, &rate.to_be_bytes());
        let mut options = PackageOptions::default();
        options.audio.extend(
            (inputs == AUDIO).then(|| TrackFile { language: "fr".into(), path: path.clone() }),
        );
        let source = if inputs == AUDIO { &film } else { &path };
        assert_refusal(source, &options, "speed change that exists only in its edit list");
        package_once(source, &PackageOptions { packaging_version: Some(2), ..options }).unwrap();
    }
}

#[test]
fn refuses_an_empty_edit_after_media() {
    let workspace = Workspace::new();
    let (empty, whole) = (u32::MAX, [(7000, 0)]);
    for (video_edits, audio_edits, is_refused) in [
        (&[(2400, 0), (2000, empty)][..], &whole[..], true),
        (&whole, &[(2000, 0), (1000, empty), (4000, 144_000)], true),
        (&[(1000, empty), (6000, 0)], &[(6980, 0), (20, empty)], false),
    ] {
        let source =
            workspace.generate_source("a.mov", &format!("{VIDEO} {AUDIO} -c:v mpeg4 -c:a aac"));
        replace_edit_lists(&source, &[video_edits, audio_edits]);
        let mut options = PackageOptions::default();
        if is_refused {
            assert_refusal(&source, &options, "a gap that exists only in its edit list");
            options.packaging_version = Some(2);
        }
        package_once(&source, &options).unwrap();
    }
}

#[test]
fn refuses_a_stream_format_that_ends_within_a_packet() {
    let workspace = Workspace::new();
    let dv = "-t 0.4 -s 720x576 -pix_fmt yuv420p -ac 2";
    for (name, options) in [("a.ts", H264), ("a.m2ts", H264), ("a.mpg", ""), ("a.dv", dv)] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {AUDIO} {options}"));
        package_once(&source, &PackageOptions::default()).unwrap();
        let bytes = std::fs::read(source).unwrap();
        let path = workspace.write_file(name, &bytes[..bytes.len() / 2 / 4096 * 4096 + 1001]);
        assert_refusal(&path, &PackageOptions::default(), "is truncated");
        // A film that was saved from this file stays repairable.
        package_once(&path, &PackageOptions { packaging_version: Some(5), ..Default::default() })
            .unwrap();
    }
}

#[test]
fn refuses_a_dub_that_is_shorter_than_its_header_declares() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    let options = PackageOptions { packaging_version: Some(5), ..Default::default() };
    let metadata = package_once(&source, &options).unwrap().metadata;
    for (name, muxer_options, is_preallocated) in [
        ("a.wav", "", false),
        ("rf64.wav", "-rf64 always", false),
        ("a.aiff", "", false),
        ("a.flac", "", false),
        ("a.flac", "", true),
        ("a.mp3", "", false),
        ("a.mp3", "", true),
        ("a.opus", "", false),
        ("a.m4a", "-movflags faststart", true),
    ] {
        let noise = format!("-f lavfi -i anoisesrc=d=7:r=48000:seed=1 {muxer_options}");
        let path = workspace.generate_source(name, &noise);
        let audio = vec![TrackFile { language: "fr".into(), path: path.clone() }];
        let options = PackageOptions { audio, ..Default::default() };
        package_tracks(&metadata, &options).unwrap();
        let mut bytes = std::fs::read(path).unwrap();
        let length = bytes.len();
        bytes.truncate(length / 2);
        bytes.resize(if is_preallocated { length } else { length / 2 }, 0);
        workspace.write_file(name, bytes);
        let error = package_tracks(&metadata, &options).err();
        let message = error.unwrap_or_else(|| panic!("{name} was accepted")).to_string();
        assert!(message.contains("is truncated"), "{name}: {message}");
        // Earlier releases accepted these files, so their repair does.
        let options = PackageOptions { repaired_dub_version: Some(5), ..options };
        package_tracks(&metadata, &options).unwrap();
    }
    // The header of a trimmed copy declares the source's length, which matters only within the film.
    workspace.generate_source("long.flac", "-f lavfi -i sine=d=20");
    let trim_copy = |duration_s: u64| {
        let options = format!("-i long.flac -t {duration_s} -c copy");
        let path = workspace.generate_source("trimmed.flac", &options);
        let audio = vec![TrackFile { language: "fr".into(), path }];
        PackageOptions { audio, ..Default::default() }
    };
    let duration_s = metadata.timeline.get_duration_ms() / 1000;
    let options = trim_copy(duration_s);
    package_tracks(&metadata, &options).unwrap();
    package_once(&source, &options).unwrap();
    let options = trim_copy(duration_s - 2);
    // This film lasts as long as its sound.
    let short_picture = VIDEO.replace("d=7", "d=3");
    let other = workspace.generate_source("b.mp4", &format!("{short_picture} {AUDIO} {H264}"));
    let results = [&source, &other].map(|path| package_once(path, &options));
    for result in results.into_iter().chain([package_tracks(&metadata, &options)]) {
        let message = result.err().expect("the short file was accepted").to_string();
        assert!(message.contains("-c:a flac"), "{message}");
    }
    // A file that was written to a pipe declares no length.
    for format in ["wav", "flac", "mp3"] {
        let bytes = workspace.run_program("ffmpeg", &format!("{AUDIO} -f {format} -"), &source);
        let path = workspace.write_file("pipe", bytes);
        let audio = vec![TrackFile { language: "fr".into(), path }];
        package_tracks(&metadata, &PackageOptions { audio, ..Default::default() }).unwrap();
    }
}
