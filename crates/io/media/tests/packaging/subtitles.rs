//! Subtitle formats, character encodings and embedded streams.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use blindcast_format::SegmentIndex;
use blindcast_media::{PackageOptions, PackagedFilm, TrackFile, package_tracks};
use blindcast_packaging::{
    join_subtitle_segments,
    subtitles::{create_segment, parse_segment},
};
use blindcast_title::Metadata;
use clap::builder::TypedValueParser;

use crate::support::{
    AUDIO, H264, VIDEO, Workspace, assert_note, create_chapter_file, package_once, patch_file,
    replace_edit_lists,
};

const SRT: &str = "1\n00:00:01,000 --> 00:00:02,000\nL’été à <i>Sète</i>\n\n\
    2\n00:00:05,000 --> 00:00:06,000\nÇa coûte 5 € de trop\n";
const WEBVTT: &str = "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nL’été à <i>Sète</i>\n\n\
    00:00:05.000 --> 00:00:06.000\nÇa coûte 5 € de trop\n";
const ASS: &str = "[Script Info]\nScriptType: v4.00+\n\n[Events]\n\
    Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n\
    Dialogue: 0,0:00:01.00,0:00:02.00,Default,,0,0,0,,{\\an8}L’été à {\\i1}Sète{\\i0}\n\
    Dialogue: 0,0:00:05.00,0:00:06.00,Default,,0,0,0,,Ça coûte 5 € de trop\n";

fn read_segments(film: &PackagedFilm, name: &str) -> Vec<Vec<u8>> {
    let track = film.metadata.find_track(name).unwrap();
    let segments = (0..film.metadata.chapters.len() as u32).map(SegmentIndex);
    segments.map(|segment| film.read_segment(track, segment).unwrap()).collect()
}

#[test]
fn reads_files_in_every_format_and_encoding() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    let mut subtitles = Vec::new();
    let texts = [SRT, WEBVTT, ASS].map(|text| ["\r\n", "\r"].map(|end| text.replace('\n', end)));
    for text in texts.concat() {
        let marked = format!("\u{feff}{text}");
        for bytes in [
            text.clone().into_bytes(),
            marked.clone().into_bytes(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ] {
            let language = format!("fr-{}", subtitles.len());
            let path = workspace.write_file(&format!("{language}.vtt"), bytes);
            subtitles.push(TrackFile { language, path });
        }
    }
    let options = PackageOptions { subtitles, ..Default::default() };
    let film = package_once(&source, &options).unwrap();
    for TrackFile { language, .. } in &options.subtitles {
        let segments = read_segments(&film, &format!("subtitle:{language}"));
        assert_eq!(join_subtitle_segments(&segments).unwrap(), WEBVTT, "{language}");
    }
}

#[test]
fn decodes_other_encodings_only_if_they_are_named() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    let metadata = package_once(&source, &PackageOptions::default()).unwrap().metadata;
    for (language, name, bytes, text) in [
        ("eng", "latin1", &b"na\xefve"[..], "naïve"),
        ("srp", "windows-1250", b"\xe6e\x9a", "ćeš"),
        ("chi", "big5", b"\xa7\x41\xa6\x6e", "你好"),
        ("fre", "utf-8", b"\xc3\xa9t\xe9", "ét\u{fffd}"),
    ] {
        let path =
            workspace.write_file("a.srt", [b"1\n00:00:01,000 --> 00:00:02,000\n", bytes].concat());
        let arguments = format!("-i a.mp4 -i a.srt -c copy -metadata:s:s language={language}");
        let embedded = workspace.generate_source("a.mkv", &format!("-v fatal {arguments}"));
        let package_both = |subtitle_encodings| {
            let options = PackageOptions { subtitle_encodings, ..Default::default() };
            let subtitles = vec![TrackFile { language: language.into(), path: path.clone() }];
            [
                package_once(&embedded, &options),
                package_tracks(&metadata, &PackageOptions { subtitles, ..options }),
            ]
        };
        for result in package_both(Vec::new()) {
            let message = result.err().unwrap().to_string();
            assert!(message.contains("line 3 is not valid UTF-8"), "{message}");
        }
        for result in package_both(vec![format!("{language}={name}").parse().unwrap()]) {
            let segments = read_segments(&result.unwrap(), &format!("subtitle:{language}"));
            let expected = format!("WEBVTT\n\n00:00:01.000 --> 00:00:02.000\n{text}\n");
            assert_eq!(join_subtitle_segments(&segments).unwrap(), expected);
        }
    }
    let utf32: Vec<_> = format!("\u{feff}{SRT}")
        .chars()
        .flat_map(|letter| u32::from(letter).to_le_bytes())
        .collect();
    let subtitles =
        vec![TrackFile { language: "fr".into(), path: workspace.write_file("a.srt", utf32) }];
    let error =
        package_tracks(&metadata, &PackageOptions { subtitles, ..Default::default() }).err();
    assert!(error.unwrap().to_string().contains("UTF-32"));
}

#[test]
fn accepts_a_path_that_is_not_utf8() {
    let (command, argument) =
        (clap::Command::new("upload"), OsStr::from_bytes(b"fr=\xe9t\xe9.srt"));
    let file = TrackFile::create_parser().parse_ref(&command, None, argument).unwrap();
    assert_eq!(file.path.as_os_str().as_bytes(), b"\xe9t\xe9.srt");
}

#[test]
fn extracts_embedded_streams_into_one_segment_per_chapter() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", SRT);
    workspace.write_file("chapters", create_chapter_file(&[0, 4000], 7000));
    let replacement = workspace.write_file("de.srt", "1\n00:00:01,000 --> 00:00:02,000\nHallo\n");
    let subtitles = vec![TrackFile { language: "ger".into(), path: replacement }];
    let options = PackageOptions { subtitles, ..Default::default() };
    for (name, codec) in [("a.mkv", "srt"), ("b.mkv", "ass"), ("a.mp4", "mov_text")] {
        let arguments = format!(
            "{VIDEO} {AUDIO} -i a.srt -i chapters -map 0 -map 1 -map 2 -map 2 -map 2 {H264} \
             -c:a aac -c:s {codec} -metadata:s:s language=fre -metadata:s:s:2 language=ger"
        );
        let source = workspace.generate_source(name, &arguments);
        let film = package_once(&source, &options).unwrap();
        assert_note(&film, "a file provides subtitle:ger");
        for track in ["subtitle:fre", "subtitle:fre:2"] {
            let segments = read_segments(&film, track);
            assert_eq!(segments[0].len(), segments[1].len());
            assert!(!String::from_utf8_lossy(&segments[1]).contains("Sète"));
            assert_eq!(join_subtitle_segments(&segments).unwrap(), WEBVTT, "{name}");
        }
    }
}

#[test]
fn applies_the_edit_list_of_an_mp4_text_track() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", SRT);
    let arguments = format!("{VIDEO} -i a.srt -c:v mpeg4 -g 1 -c:s mov_text");
    for (edits_ms, expected) in [
        (
            &[(5400, 1600)][..],
            &["00:00:00.000 --> 00:00:00.400", "00:00:03.400 --> 00:00:04.400"][..],
        ),
        (&[(4000, 3000)], &["00:00:02.000 --> 00:00:03.000"]),
        (
            &[(2400, 0), (3000, 4000)],
            &["00:00:01.000 --> 00:00:02.000", "00:00:03.400 --> 00:00:04.400"],
        ),
    ] {
        let source = workspace.generate_source("a.mp4", &arguments);
        let [video_edits, text_edits] = [12_800_u64, 1_000_000].map(|timescale| {
            let to_ticks = |start_ms: u64| (start_ms * timescale / 1000) as u32;
            edits_ms
                .iter()
                .map(|&(duration_ms, start_ms)| (duration_ms, to_ticks(start_ms)))
                .collect::<Vec<_>>()
        });
        replace_edit_lists(&source, &[&video_edits, &text_edits]);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let document = join_subtitle_segments(&read_segments(&film, "subtitle:und")).unwrap();
        assert_eq!(Vec::from_iter(document.lines().filter(|line| line.contains("-->"))), expected);
    }
}

#[test]
fn decodes_an_mp4_text_track_that_is_not_utf8() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", "1\n00:00:01,000 --> 00:00:02,000\nQZQZQZ\n");
    for (bytes, encodings) in [(b"\xfe\xff\0\xe9\0t", &[][..]), (b"\xe9t    ", &["und=latin1"])] {
        let source =
            workspace.generate_source("a.mp4", &format!("{VIDEO} -i a.srt {H264} -c:s mov_text"));
        patch_file(&source, b"QZQZQZ", 0, bytes);
        let subtitle_encodings = encodings.iter().map(|text| text.parse().unwrap()).collect();
        let film =
            package_once(&source, &PackageOptions { subtitle_encodings, ..Default::default() });
        let document = join_subtitle_segments(&read_segments(&film.unwrap(), "subtitle:und"));
        assert_eq!(document.unwrap(), "WEBVTT\n\n00:00:01.000 --> 00:00:02.000\nét\n");
    }
}

#[test]
fn keeps_the_cues_of_a_fragmented_mp4() {
    let workspace = Workspace::new();
    let cues =
        "1\n00:00:00,000 --> 00:00:01,900\n<i>One</i>\n\n2\n00:00:03,000 --> 00:00:04,500\nTwo\n";
    workspace.write_file("a.srt", cues);
    let [plain, fragmented] = ["", "-movflags frag_keyframe+delay_moov"].map(|flags| {
        let options = format!("{VIDEO} -i a.srt -c:s mov_text {flags}");
        let source = workspace.generate_source("a.mp4", &options);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        String::from_utf8(read_segments(&film, "subtitle:und").concat()).unwrap()
    });
    assert!(plain.contains("00:00:04.500\nTwo"), "{plain}");
    assert_eq!(fragmented, plain);
}

#[test]
fn keeps_cues_and_sound_in_sync_with_fragments_that_have_negative_offsets() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", "1\n00:00:03,000 --> 00:00:04,500\nOne\n");
    let tone = r"-f lavfi -i aevalsrc=sin(3000*t)*gte(t\,3):d=7 -c:a alac";
    // Without `empty_moov`, the first 25 frames are in the movie box, and a gap follows them.
    for flags in
        ["cmaf", "cmaf+delay_moov", "negative_cts_offsets", "empty_moov", "empty_moov -f ismv"]
    {
        let options =
            format!("{VIDEO} -i a.srt {tone} -g 25 -c:s mov_text -movflags frag_keyframe+{flags}");
        let source = workspace.generate_source("a.mp4", &options);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let export = workspace.export_film(&film);
        let frames =
            workspace.probe_entries(&export, "-select_streams v -show_entries frame=pts_time");
        let frame_ms = (frames[75].parse::<f64>().unwrap() * 1000.0).round() as i64;
        let cues = parse_segment(&read_segments(&film, "subtitle:und")[0]).unwrap();
        assert_eq!(cues[0].start_ms, frame_ms, "{flags}");
        let arguments = "-copyts -i {} -af aresample=async=1:first_pts=0 -ar 8000 -f u8 -";
        let samples = workspace.run_program("ffmpeg", arguments, &export);
        let tone_ms = samples.iter().position(|sample| *sample > 160).unwrap() as i64 / 8;
        assert!(
            tone_ms.abs_diff(frame_ms) <= 5,
            "{flags}: tone at {tone_ms}, frame at {frame_ms} ms"
        );
    }
}

#[test]
fn packaging_version_2_omits_the_cues_of_a_fragmented_mp4_if_ffmpeg_does() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", "1\n00:00:03,000 --> 00:00:04,500\nTwo\n");
    let options = format!("{VIDEO} -i a.srt -c:s mov_text -movflags frag_keyframe+delay_moov");
    let source = workspace.generate_source("a.mp4", &options);
    let output = (std::process::Command::new("ffmpeg").arg("-i").arg(&source))
        .args("-v error -copyts -map 0:s -f srt -".split(' '))
        .output();
    let document = String::from_utf8(output.unwrap().stdout).unwrap();
    let times = document.lines().find_map(|line| line.split_once(" --> ")).unwrap();
    let options = PackageOptions { packaging_version: Some(2), ..Default::default() };
    let film = package_once(&source, &options).unwrap();
    let cues = String::from_utf8(read_segments(&film, "subtitle:und").concat()).unwrap();
    assert_eq!(cues.contains("Two"), times.0 != times.1, "{document}\n{cues}");
}

/// Packages a source whose picture starts 0.2 s after its sound, with a cue at the source's 1 s.
fn package_late_picture() -> PackagedFilm {
    let workspace = Workspace::new();
    let options = "-f lavfi -i sine=r=48000:d=7 -g 25 -vf trim=start=0.2 -fps_mode passthrough";
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {options}"));
    let path = workspace.write_file("a.srt", "1\n00:00:01,000 --> 00:00:02,000\nOne\n");
    let subtitles = vec![TrackFile { language: "en".into(), path }];
    package_once(&source, &PackageOptions { subtitles, ..Default::default() }).unwrap()
}

#[test]
fn notes_sound_that_precedes_the_first_frame() {
    let notes = package_late_picture().notes;
    assert!(
        notes.concat().contains("the 0.200 s before the first frame are left out"),
        "{notes:?}"
    );
}

#[test]
fn keeps_a_subtitle_file_in_sync_with_a_picture_that_starts_late() {
    let cues =
        String::from_utf8(read_segments(&package_late_picture(), "subtitle:en").concat()).unwrap();
    assert!(cues.contains("00:00:00.800 -->"), "{cues}");
}

#[test]
fn edit_keeps_added_files_in_sync_with_a_picture_that_starts_late() {
    let workspace = Workspace::new();
    let metadata = Metadata::decode(&package_late_picture().metadata.encode()).unwrap();
    let path = workspace.write_file("a.srt", "1\n00:00:01,000 --> 00:00:02,000\nOne\n");
    let subtitles = vec![TrackFile { language: "fr".into(), path }];
    let tone = r"-f lavfi -i aevalsrc=sin(3000*t)*gte(t\,1):d=7";
    // A file with its own picture is aligned by that picture.
    for (name, video, expected_ms) in
        [("a.wav", "", 800), ("a.m4a", "", 800), ("a.mp4", VIDEO, 1000)]
    {
        let path = workspace.generate_source(name, &format!("{video} {tone}"));
        let audio = vec![TrackFile { language: "fr".into(), path }];
        let options = PackageOptions { subtitles: subtitles.clone(), audio, ..Default::default() };
        let tracks = package_tracks(&metadata, &options).unwrap();
        let arguments = "-copyts -i {} -af aresample=async=1:first_pts=0 -ar 8000 -f u8 -";
        let samples = workspace.run_program("ffmpeg", arguments, &workspace.export_film(&tracks));
        let actual_ms = samples.iter().position(|sample| *sample > 160).unwrap() / 8;
        assert!(actual_ms.abs_diff(expected_ms) <= 5, "{name}: the tone starts at {actual_ms} ms");
        let cues = join_subtitle_segments(&read_segments(&tracks, "subtitle:fr")).unwrap();
        assert_eq!(cues, "WEBVTT\n\n00:00:00.800 --> 00:00:01.800\nOne\n");
    }
}

/// Checks the track of a source `name` whose only cue has a valid timing line in its text.
fn check_quoted_timing_line(name: &str, codec: &str) {
    let workspace = Workspace::new();
    workspace.write_file(
        "a.srt",
        "1\n00:00:01,000 --> 00:00:02,000\nOne\nPLACEHOLDER_OF_29_CHARACTERS_\nTwo\n",
    );
    let source = workspace.generate_source(name, &format!("{VIDEO} -i a.srt {H264} -c:s {codec}"));
    let read_cues = || {
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        join_subtitle_segments(&read_segments(&film, "subtitle:und")).unwrap()
    };
    assert_eq!(read_cues().matches(" --> ").count(), 1);
    // ffmpeg's SubRip demuxer would split the cue, so the line is written after muxing.
    let mut bytes = std::fs::read(&source).unwrap();
    let line = b"00:00:05,000 --> 00:00:06,000";
    let offset = bytes.windows(11).position(|window| window == b"PLACEHOLDER").unwrap();
    bytes[offset..][..line.len()].copy_from_slice(line);
    std::fs::write(&source, bytes).unwrap();
    let text = "One\n00:00:05,000 --&gt; 00:00:06,000\nTwo";
    assert_eq!(read_cues(), format!("WEBVTT\n\n00:00:01.000 --> 00:00:02.000\n{text}\n"));
    let options = PackageOptions { packaging_version: Some(2), ..Default::default() };
    let segments = read_segments(&package_once(&source, &options).unwrap(), "subtitle:und");
    assert_eq!(join_subtitle_segments(&segments).unwrap().matches(" --> ").count(), 2);
}

#[test]
fn keeps_a_timing_line_in_the_text_of_an_mp4_cue() {
    check_quoted_timing_line("a.mp4", "mov_text");
}

#[test]
fn keeps_a_timing_line_in_the_text_of_a_matroska_cue() {
    check_quoted_timing_line("a.mkv", "copy -write_crc32 0");
}

#[test]
fn separates_the_cues_that_a_muxer_joined_for_lack_of_a_blank_line() {
    let workspace = Workspace::new();
    workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    workspace.write_file("a.srt", SRT.replace("\n\n", "\n"));
    workspace.write_file("a.vtt", WEBVTT.replace("</i>\n\n", "</i>\n"));
    workspace.run_mkvmerge("-o a.mkv --sync 0:100 a.mp4 --sub-charset 0:UTF-8 a.srt");
    workspace.generate_source("b.mkv", "-itsoffset 0.1 -i a.mp4 -i a.vtt -c copy");
    let expected = "WEBVTT\n\n00:00:00.900 --> 00:00:01.900\nL’été à <i>Sète</i>\n\n\
        00:00:04.900 --> 00:00:05.900\nÇa coûte 5 € de trop\n";
    for name in ["a.mkv", "b.mkv"] {
        let film = package_once(&workspace.get_path(name), &PackageOptions::default()).unwrap();
        let actual = join_subtitle_segments(&read_segments(&film, "subtitle:und")).unwrap();
        assert_eq!(actual, expected, "{name}");
        assert_note(&film, "1 separated from the text of other cues");
    }
}

#[test]
fn packaging_version_2_leaves_the_edit_list_of_a_text_track_to_ffmpeg() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", SRT);
    let arguments = format!("{VIDEO} -i a.srt -c:v mpeg4 -g 1 -c:s mov_text");
    let source = workspace.generate_source("a.mp4", &arguments);
    replace_edit_lists(&source, &[&[(4000, 38_400)], &[(4000, 3_000_000)]]);
    let document = workspace.run_program("ffmpeg", "-copyts -i {} -map 0:s -f srt -", &source);
    let options = PackageOptions { packaging_version: Some(2), ..Default::default() };
    let segments = read_segments(&package_once(&source, &options).unwrap(), "subtitle:und");
    let cues = parse_segment(&document).unwrap();
    assert_eq!(segments, [create_segment(&cues, 0..4000).unwrap()]);
}
