//! Subtitle formats, character encodings and embedded streams.

use blindcast_format::SegmentIndex;
use blindcast_media::{
    PackageOptions, PackagedFilm, SubtitleFile, join_subtitle_segments, package_film,
};

use crate::support::{AUDIO, H264, VIDEO, Workspace, assert_note, create_chapter_file};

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
            encoding_rs::WINDOWS_1252.encode(&text).0.into_owned(),
        ] {
            let language = format!("fr-{}", subtitles.len());
            let path = workspace.write_file(&format!("{language}.vtt"), bytes);
            subtitles.push(SubtitleFile { language, path });
        }
    }
    let options = PackageOptions { subtitles, ..Default::default() };
    let film = package_film(&source, &options, &|_| {}).unwrap();
    for SubtitleFile { language, .. } in &options.subtitles {
        let segments = read_segments(&film, &format!("subtitle:{language}"));
        assert_eq!(join_subtitle_segments(&segments).unwrap(), WEBVTT, "{language}");
    }
}

#[test]
fn decodes_short_legacy_text_by_its_language() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    for (language, encoding, text) in [
        ("en", encoding_rs::WINDOWS_1252, "naïve"),
        ("en", encoding_rs::WINDOWS_1252, "£5"),
        ("pol", encoding_rs::WINDOWS_1250, "Łódź"),
        ("ru", encoding_rs::WINDOWS_1251, "Привет, море"),
    ] {
        let document = format!("WEBVTT\n\n00:00:01.000 --> 00:00:02.000\n{text}\n");
        let path = workspace.write_file("a.srt", encoding.encode(&document).0);
        let subtitles = vec![SubtitleFile { language: language.into(), path }];
        let options = PackageOptions { subtitles, ..Default::default() };
        let film = package_film(&source, &options, &|_| {}).unwrap();
        let segments = read_segments(&film, &format!("subtitle:{language}"));
        assert_eq!(join_subtitle_segments(&segments).unwrap(), document);
    }
}

#[test]
fn extracts_embedded_streams_into_one_segment_per_chapter() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", SRT);
    workspace.write_file("chapters", create_chapter_file(&[0, 4000], 7000));
    let replacement = workspace.write_file("de.srt", "1\n00:00:01,000 --> 00:00:02,000\nHallo\n");
    let subtitles = vec![SubtitleFile { language: "ger".into(), path: replacement }];
    let options = PackageOptions { subtitles, ..Default::default() };
    for (name, codec) in [("a.mkv", "srt"), ("b.mkv", "ass"), ("a.mp4", "mov_text")] {
        let arguments = format!(
            "{VIDEO} {AUDIO} -i a.srt -i chapters -map 0 -map 1 -map 2 -map 2 -map 2 {H264} \
             -c:a aac -c:s {codec} -metadata:s:s language=fre -metadata:s:s:2 language=ger"
        );
        let source = workspace.generate_source(name, &arguments);
        let film = package_film(&source, &options, &|_| {}).unwrap();
        assert_note(&film, "a file provides subtitle:ger");
        for track in ["subtitle:fre", "subtitle:fre:2"] {
            let segments = read_segments(&film, track);
            assert_eq!(segments[0].len(), segments[1].len());
            assert!(!String::from_utf8_lossy(&segments[1]).contains("Sète"));
            assert_eq!(join_subtitle_segments(&segments).unwrap(), WEBVTT, "{name}");
        }
    }
}
