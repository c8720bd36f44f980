//! A repair packages a source by the rules of the saved revision's packaging version.

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::PackageOptions;

use crate::support::{AUDIO, H264, VIDEO, Workspace, assert_note, package_once, patch_file};

#[test]
fn version_2_keeps_the_bitstream_and_the_trimmed_sound_that_version_3_changes() {
    let workspace = Workspace::new();
    let master = workspace.generate_source("master.mp4", &format!("{VIDEO} {AUDIO} {H264}"));
    let trimmed = workspace.generate_source("a.mp4", "-ss 3 -i master.mp4 -c copy");
    let master_bytes = std::fs::read(&master).unwrap();
    let [old, new] = [2, 3].map(|version| {
        let options = PackageOptions { packaging_version: Some(version), ..Default::default() };
        let [copy, excerpt] = [&master, &trimmed].map(|path| package_once(path, &options).unwrap());
        assert_eq!(copy.metadata.packaging_version, version);
        let header = copy.get_initialization(TrackIndex(0));
        let offset = header.windows(4).position(|name| name == b"avcC").unwrap();
        let has_source_header =
            master_bytes.windows(36).any(|bytes| bytes == &header[offset..][..36]);
        let audio_start = excerpt.get_table(TrackIndex(1)).unwrap().get_samples()[0].decode_time;
        let segment = copy.read_segment(TrackIndex(0), SegmentIndex(0)).unwrap();
        ((has_source_header, audio_start < -4800), segment)
    });
    assert_eq!((old.0, new.0), ((true, true), (false, false)));
    assert!(old.1 == new.1, "the frames of a copy depend on the version");
}

#[test]
fn version_3_labels_the_tracks_of_an_mp4_file_with_their_titles() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", "1\n00:00:01,000 --> 00:00:02,000\nText\n");
    let options = format!(
        "{VIDEO} {AUDIO} -i a.srt -map 0 -map 1 -map 1 -map 2 -map 2 {H264} -c:s mov_text \
         -metadata:s language=eng -metadata:s:a:1 title=Commentary -metadata:s:s:0 title=Général"
    );
    let source = workspace.generate_source("a.mp4", &options);
    for (version, expected) in [
        (3, ["English", "English (Commentary)", "English (Général)", "English"]),
        (2, ["English", "English 2", "English", "English 2"]),
    ] {
        let options = PackageOptions { packaging_version: Some(version), ..Default::default() };
        let tracks = package_once(&source, &options).unwrap().metadata.tracks;
        assert_eq!(Vec::from_iter(tracks[1..].iter().map(|track| &track.label)), expected);
    }
}

#[test]
fn a_short_audio_tail_is_left_out_only_to_keep_the_saved_duration() {
    let workspace = Workspace::new();
    for (video_options, audio_s, saved_duration_ms, expected_ms) in [
        (H264, 7.06, None, 7060),
        (H264, 7.06, Some(7000), 7000),
        (H264, 7.06, Some(6960), 7060),
        (H264, 7.2, Some(7000), 7200),
        ("-c:v mpeg4", 7.01, None, 7000),
        ("-c:v mpeg4", 7.09, Some(7000), 7000),
    ] {
        let inputs = format!("{VIDEO} -f lavfi -i sine=r=48000:d={audio_s} {video_options}");
        let source = workspace.generate_source("a.mp4", &inputs);
        let [film, repair] = [saved_duration_ms, Some(expected_ms)].map(|saved_duration_ms| {
            let options = PackageOptions { saved_duration_ms, ..Default::default() };
            let film = package_once(&source, &options).unwrap();
            let bytes = std::fs::read(workspace.export_film(&film)).unwrap();
            (film.metadata, film.notes, bytes)
        });
        assert_eq!(film.0.timeline.get_duration_ms(), expected_ms, "{inputs}");
        let has_note = film.1.iter().any(|note| note.contains("after the last frame"));
        assert_eq!(has_note, saved_duration_ms == Some(expected_ms), "{:?}", film.1);
        assert!(film == repair, "{inputs}");
    }
}

#[test]
fn version_3_reads_the_macintosh_languages_that_ffmpeg_misnames() {
    let workspace = Workspace::new();
    let options = format!(
        "{VIDEO} {AUDIO} -map 0 -map 1 -map 1 -map 1 {H264} -metadata:s:a:0 language=sve \
         -metadata:s:a:1 language=iri -metadata:s:a:2 language=ger"
    );
    let source = workspace.generate_source("a.mov", &options);
    for (version, expected) in [(3, ["sv", "ga", "de"]), (2, ["sve", "iri", "de"])] {
        let options = PackageOptions { packaging_version: Some(version), ..Default::default() };
        let tracks = package_once(&source, &options).unwrap().metadata.tracks;
        assert_eq!(Vec::from_iter(tracks.iter().flat_map(|track| &track.language)), expected);
    }
}

#[test]
fn version_3_leaves_out_the_sound_of_other_mpeg_ts_programs() {
    let workspace = Workspace::new();
    let inputs = format!(
        "{VIDEO} {AUDIO} -map 0 -map 1 -map 1 {H264} -c:a aac -metadata:s:a:0 language=fra \
         -metadata:s:a:1 language=deu"
    );
    for (programs, recording_count, version, expected) in [
        ("-program st=1 -program st=0:st=2", 1, 3, &["de"][..]),
        ("-program st=1 -program st=0:st=2", 2, 3, &["de"]),
        ("-program st=1 -program st=0:st=2", 1, 2, &["fr", "de"]),
        ("-program st=1:st=2 -program st=0:st=1:st=2", 1, 3, &["fr", "de"]),
        ("-map 0 -program st=0 -program st=3:st=1 -program st=2", 1, 3, &["de"]),
    ] {
        let parts = vec![format!("{inputs} {programs}"); recording_count];
        let options = PackageOptions { packaging_version: Some(version), ..Default::default() };
        let film = package_once(&workspace.concatenate_sources("a.ts", &parts), &options).unwrap();
        let languages = film.metadata.tracks.iter().flat_map(|track| &track.language);
        assert_eq!(Vec::from_iter(languages), expected, "{programs}");
        if expected.len() == 1 {
            assert_note(&film, "left out, because it belongs to another program");
        }
    }
}

#[test]
fn version_6_numbers_the_streams_that_ffmpeg_leaves_out() {
    let workspace = Workspace::new();
    workspace.write_file("a.srt", "1\n00:00:01,000 --> 00:00:02,000\nText\n");
    workspace.write_file("a.vtt", "WEBVTT\n\n00:01.000 --> 00:02.000\nText\n");
    let options = format!("{VIDEO} {AUDIO} -map 0 -map 1 -map 1 -map 1 {H264} -c:a:1 ac3");
    workspace.generate_source("a.mp4", &options);
    workspace.run_mkvmerge("-o a.mkv a.mp4 a.vtt --track-name 0:Captions a.srt");
    let source = workspace.get_path("a.mkv");
    patch_file(&source, b"A_AC3", 0, b"A_XYZ");
    let list_names = |version| {
        let options = PackageOptions { packaging_version: Some(version), ..Default::default() };
        let mut tracks = package_once(&source, &options).unwrap().metadata.tracks;
        tracks.retain(|track| track.is_audio() || track.label == "Captions");
        Vec::from_iter(tracks.into_iter().map(|track| track.name))
    };
    assert_eq!(list_names(6), ["audio", "audio:3", "subtitle:und:2"]);
    assert_eq!(list_names(5)[..2], ["audio", "audio:2"]);
}
