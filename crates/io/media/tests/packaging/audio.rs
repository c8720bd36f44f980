//! Audio stays audible and synchronized.

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, PackagedFilm, TrackFile, package_tracks};

use crate::support::{
    AUDIO, H264, VIDEO, Workspace, assert_note, package_once, patch_file, replace_edit_lists,
};

/// A tone that starts at 3 s.
const LATE_TONE: &str = "-f lavfi -i aevalsrc='gte(t,3)*sin(6000*t)':s=48000:d=7";

/// Returns for each 10 ms whether it is audible. Like a browser, it ignores the timestamps.
fn detect_sound(workspace: &Workspace, film: &PackagedFilm, track: TrackIndex) -> Vec<bool> {
    let mut bytes = film.get_initialization(track);
    for segment in (0..film.metadata.timeline.get_segment_count()).map(SegmentIndex) {
        bytes.extend(film.read_segment(track, segment).unwrap());
    }
    let path = workspace.write_file("track.mp4", bytes);
    let arguments = "-copyts -i {} -af atrim=start=0 -ar 8000 -ac 1 -f u8 -";
    let samples = workspace.run_program("ffmpeg", arguments, &path);
    samples.chunks(80).map(|chunk| chunk.iter().any(|sample| *sample > 131)).collect()
}

fn assert_tone_starts_at_3_s(sound: &[bool]) {
    let start_ms = 10 * sound.iter().position(|is_audible| *is_audible).unwrap();
    assert!(start_ms.abs_diff(3000) <= 20, "the tone starts at {start_ms} ms");
}

/// A flash and a tone both start at 3 s in every source.
#[test]
fn keeps_audio_and_video_synchronized() {
    let workspace = Workspace::new();
    let inputs = "-f lavfi -i color=s=32x32:r=25:d=5,geq=lum='if(gte(T,3),235,16)':cb=128:cr=128 \
        -f lavfi -i aevalsrc='gte(t,3)*sin(6000*t)':s=48000:d=5";
    for (name, options) in [
        ("copied.mp4", H264),
        ("copied.mkv", "-c:v libx264 -c:a aac"),
        ("opus.mkv", "-c:v libx264 -c:a libopus"),
        ("encoded.mov", "-c:v prores -c:a pcm_s16le"),
        ("encoded.ts", "-c:v mpeg2video -bf 2 -c:a mp2"),
        ("late video.mkv", "-vf trim=start=1 -fps_mode passthrough -c:a flac"),
    ] {
        let source = workspace.generate_source(name, &format!("{inputs} {options}"));
        let film = workspace.package_checked(&source, &PackageOptions::default());
        let exported = workspace.export_film(&film);
        let run_ffmpeg = |arguments| workspace.run_program("ffmpeg", arguments, &exported);
        let frames = run_ffmpeg(
            "-copyts -i {} -vf fps=25:start_time=0,scale=1:1 -pix_fmt gray -f rawvideo -",
        );
        let samples = run_ffmpeg(
            "-copyts -i {} -af aresample=8000:first_pts=0:min_comp=0:min_hard_comp=0 -f u8 -",
        );
        let flash_ms = 40 * frames.iter().position(|luma| *luma > 128).unwrap();
        let tone_ms = samples.iter().position(|sample| *sample > 200).unwrap() / 8;
        assert!(flash_ms == 3000 && tone_ms.abs_diff(3000) <= 10, "{name}: {flash_ms}, {tone_ms}");
    }
}

#[test]
fn fills_gaps_with_silence() {
    let workspace = Workspace::new();
    let gaps = "-c:a aac -af aselect='not(between(mod(t,1),0.5,0.56))'";
    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} {LATE_TONE} {H264} {gaps}"));
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_tone_starts_at_3_s(&detect_sound(&workspace, &film, TrackIndex(1)));
}

#[test]
fn continues_across_changes_of_format() {
    let workspace = Workspace::new();
    for formats in
        [["ac3 -ac 2", "ac3 -ac 6"], ["aac -ac 6", "aac -ac 1"], ["aac", "aac -ar 44100"]]
    {
        let parts = formats.map(|format| format!("{VIDEO} {AUDIO} -t 3 {H264} -c:a {format}"));
        let source = workspace.concatenate_sources("a.ts", &parts);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let sound = detect_sound(&workspace, &film, TrackIndex(1));
        let audible_ms = 10 * sound.iter().filter(|is_audible| **is_audible).count();
        assert!(
            audible_ms.abs_diff(6000) <= 100 && sound.len() <= 620,
            "{formats:?}: {audible_ms} of {}0 ms",
            sound.len()
        );
    }
}

#[test]
fn mixes_down_any_channel_count() {
    let workspace = Workspace::new();
    let counts = [3, 7, 9, 10, 16].map(|count| ("a.mkv", format!("-ac {count}"), count));
    let layouts = ["FL+LFE", "DL+DR"].map(|name| ("a.mov", format!("-ch_layout {name}"), 2));
    for (name, layout, count) in counts.into_iter().chain(layouts) {
        let square_wave = (0..44_100 * count).map(|index| [110, 146][index / count / 20 % 2]);
        workspace.write_file("tone", square_wave.collect::<Vec<u8>>());
        let audio = format!("-f u8 {layout} -i tone -c:a copy");
        let source = workspace.generate_source(name, &format!("{VIDEO} {audio} -t 1"));
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        assert!(detect_sound(&workspace, &film, TrackIndex(1))[50], "{layout}");
    }
}

#[test]
fn leaves_out_a_stream_that_ffmpeg_cannot_decode() {
    let workspace = Workspace::new();
    let arguments = format!("{VIDEO} {AUDIO} -map 0 -map 1 -map 1 -t 1 -c:a:1 ac3");
    let source = workspace.generate_source("a.mp4", &arguments);
    patch_file(&source, b"ac-3", 0, b"apac");
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_note(&film, "stream 2: left out, because ffmpeg cannot decode its audio");
    assert_eq!(film.metadata.tracks.len(), 2);
}

#[test]
fn packages_track_files_for_an_existing_title() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    let metadata = package_once(&source, &PackageOptions::default()).unwrap().metadata;
    let create_files = |path| vec![TrackFile { language: "fr".into(), path }];
    for (name, options, note) in [
        ("a.m4a", "", "audio:fr: copied"),
        ("a.wav", "-t 4", "its 4.0 s were cut or padded to the film's 7.0 s"),
        ("a.mp3", "-af apad=pad_dur=3", "cut or padded"),
    ] {
        let options = PackageOptions {
            audio: create_files(workspace.generate_source(name, &format!("{LATE_TONE} {options}"))),
            subtitles: create_files(workspace.write_file("a.srt", "0:01 --> 0:02\nOui")),
            ..Default::default()
        };
        let film = package_tracks(&metadata, &options).unwrap();
        assert_note(&film, note);
        let names: Vec<_> = film.metadata.tracks.iter().map(|track| &track.name).collect();
        assert_eq!(names, ["audio:fr", "subtitle:fr"]);
        let sound = detect_sound(&workspace, &film, TrackIndex(0));
        assert_tone_starts_at_3_s(&sound);
        assert!(sound.len().abs_diff(700) <= 3, "{name}: {}", sound.len());
    }
}

#[test]
fn gives_each_audio_file_its_own_sound() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mov", &format!("{VIDEO} {AUDIO} {H264}"));
    let files = [("de", "de.ts", 1, "-c:a aac"), ("es", "es.wav", 2, ""), ("fr", "fr.wav", 3, "")];
    let audio = files.map(|(language, name, start_s, options)| {
        let tone = LATE_TONE.replace("gte(t,3)", &format!("gte(t,{start_s})"));
        let path = workspace.generate_source(name, &format!("{tone} {options}"));
        TrackFile { language: language.into(), path }
    });
    let options = PackageOptions { audio: audio.into(), ..Default::default() };
    let uploaded = package_once(&source, &options).unwrap();
    for film in [&uploaded, &package_tracks(&uploaded.metadata, &options).unwrap()] {
        for (language, _, start_s, _) in files {
            let track = film.metadata.find_track(&format!("audio:{language}")).unwrap();
            let sound = detect_sound(&workspace, film, track);
            let start_ms = 10 * sound.iter().position(|is_audible| *is_audible).unwrap();
            assert!(start_ms.abs_diff(1000 * start_s) <= 30, "{language}: {start_ms}");
        }
    }
}

#[test]
fn leaves_out_the_middle_part_that_an_edit_list_cuts() {
    let workspace = Workspace::new();
    let tone = LATE_TONE.replace("gte(t,3)", "gte(t,5)");
    for (video_options, video_delay) in [("-c:v prores", 0), (H264, 1024)] {
        let arguments = format!("{VIDEO} {tone} {video_options} -c:a aac");
        let source = workspace.generate_source("a.mov", &arguments);
        // Plays 0 to 1.52 s and 3.52 to 7 s.
        let video_edits = [(1520, video_delay), (3480, video_delay + 45_056)];
        replace_edit_lists(&source, &[&video_edits, &[(1520, 1024), (3480, 1024 + 168_960)]]);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        assert_tone_starts_at_3_s(&detect_sound(&workspace, &film, TrackIndex(1)));
    }
}

/// Returns the times in units of 10 ms at which `sound` starts or ends.
fn list_sound_changes(sound: &[bool]) -> Vec<usize> {
    (1..sound.len()).filter(|index| sound[*index] != sound[index - 1]).collect()
}

#[test]
fn keeps_long_audio_frames_synchronized_after_a_cut_in_an_edit_list() {
    let workspace = Workspace::new();
    let tone = LATE_TONE.replace("gte(t,3)", "gte(t,5)");
    let source =
        workspace.generate_source("a.mov", &format!("{VIDEO} {tone} -c:v mpeg4 -g 1 -c:a alac"));
    // Plays 0 to 1 s and 3 to 7 s.
    replace_edit_lists(&source, &[&[(1000, 0), (4000, 38_400)], &[(1000, 0), (4000, 144_000)]]);
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_tone_starts_at_3_s(&detect_sound(&workspace, &film, TrackIndex(1)));

    // A repair reproduces the early sound of version 3, but a new dub for such a title is exact.
    let options = PackageOptions { packaging_version: Some(3), ..Default::default() };
    let saved = package_once(&source, &options).unwrap();
    let saved_sound = detect_sound(&workspace, &saved, TrackIndex(1));
    assert!(list_sound_changes(&saved_sound)[0] < 295);
    let audio = vec![TrackFile { language: "fr".into(), path: source }];
    let mut options = PackageOptions { audio, ..Default::default() };
    let dub = package_tracks(&saved.metadata, &options).unwrap();
    assert_tone_starts_at_3_s(&detect_sound(&workspace, &dub, TrackIndex(0)));
    options.repaired_dub_version = Some(3);
    let dub = package_tracks(&saved.metadata, &options).unwrap();
    assert_eq!(detect_sound(&workspace, &dub, TrackIndex(0)), saved_sound);
}

#[test]
fn cuts_repeated_and_reordered_excerpts_at_their_samples() {
    let workspace = Workspace::new();
    for (codec_options, rate, delay) in [
        ("-c:a alac -ar 44100", 44_100, 0),
        ("-c:a flac -strict -2 -ac 6", 48_000, 0),
        ("-c:a aac", 48_000, 1024),
    ] {
        // The second audio track has no cut.
        let arguments =
            format!("{VIDEO} {LATE_TONE} -map 0 -map 1 -map 1 -c:v mpeg4 -g 1 {codec_options}");
        let source = workspace.generate_source("a.mp4", &arguments);
        // Plays nothing for 0.5 s, then 2.5 to 3.5 s twice, 0 to 1 s, 4 to 4.5 s, and 1 s past the end.
        let to_ticks = |time_ms: u32| time_ms * (rate / 100) / 10 + delay;
        let edits = [(1000, 2500), (1000, 2500), (1000, 0), (500, 4000), (1000, 9000)];
        let edits = edits.map(|(duration_ms, start_ms)| (duration_ms, to_ticks(start_ms)));
        let edits = [&[(500, u32::MAX)][..], &edits].concat();
        replace_edit_lists(&source, &[&[(5000, 0)], &edits, &[(5000, delay)]]);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let actual = list_sound_changes(&detect_sound(&workspace, &film, TrackIndex(1)));
        let expected = [100, 150, 200, 250, 350, 400];
        let is_near = |(actual, expected): (&usize, usize)| actual.abs_diff(expected) <= 1;
        assert!(
            actual.len() == 6 && actual.iter().zip(expected).all(is_near),
            "{codec_options}: {actual:?}"
        );
        assert_tone_starts_at_3_s(&detect_sound(&workspace, &film, TrackIndex(2)));
    }
}

#[test]
fn keeps_the_delay_of_a_dub_in_its_container() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    let metadata = package_once(&source, &PackageOptions::default()).unwrap().metadata;
    for (name, options) in [
        ("dub.mkv", format!("{VIDEO} -c:a flac")),
        ("dub.mp4", format!("{VIDEO} -c:a aac")),
        ("dub.ts", format!("{VIDEO} -c:a mp2")),
        ("dub.mka", "-c:a flac".into()),
    ] {
        let path =
            workspace.generate_source(name, &format!("{LATE_TONE} {options} -af atrim=start=0.6"));
        let audio = vec![TrackFile { language: "fr".into(), path }];
        let film = package_tracks(&metadata, &PackageOptions { audio, ..Default::default() });
        assert_tone_starts_at_3_s(&detect_sound(&workspace, &film.unwrap(), TrackIndex(0)));
    }
}

#[test]
fn keeps_the_channels_that_the_default_downmix_drops() {
    let workspace = Workspace::new();
    for (name, layout, count) in [("a.mkv", "-ac 3", 3), ("a.mov", "-ch_layout FL+FR+TFL+TFR", 4)] {
        let get_sample =
            |index: usize| if index % count == 2 { [60, 196][index / count / 20 % 2] } else { 128 };
        workspace.write_file("tone", (0..44_100 * count).map(get_sample).collect::<Vec<u8>>());
        let audio = format!("-f u8 {layout} -i tone -c:a copy");
        let source = workspace.generate_source(name, &format!("{VIDEO} {audio} -t 1"));
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        assert!(detect_sound(&workspace, &film, TrackIndex(1))[50], "{:?}", film.notes);
    }
}

#[test]
fn encodes_aac_that_has_a_program_configuration() {
    let workspace = Workspace::new();
    let source =
        workspace.generate_source("a.mp4", &format!("{VIDEO} {AUDIO} -t 1 -ac 2 -aac_pce 1"));
    assert_note(&package_once(&source, &PackageOptions::default()).unwrap(), "audio: re-encoded");
}

/// Returns for each channel of a 5.1 track the second in which it has a tone.
fn list_tone_seconds(workspace: &Workspace, film: &PackagedFilm, name: &str) -> Vec<Option<usize>> {
    let track = film.metadata.find_track(name).unwrap();
    let mut bytes = film.get_initialization(track);
    for segment in (0..film.metadata.timeline.get_segment_count()).map(SegmentIndex) {
        bytes.extend(film.read_segment(track, segment).unwrap());
    }
    let path = workspace.write_file("track.mp4", bytes);
    let samples = workspace.run_program("ffmpeg", "-i {} -ar 1000 -f u8 -", &path);
    let find_tone = |channel| {
        let index = samples[channel..].iter().step_by(6).position(|sample| *sample > 150)?;
        Some((index + 500) / 1000)
    };
    (0..6).map(find_tone).collect()
}

#[test]
fn routes_each_channel_of_a_quicktime_master_to_its_declared_speaker() {
    let workspace = Workspace::new();
    let saved_film = workspace.generate_source("a.mp4", &format!("{VIDEO} {H264}"));
    let options = PackageOptions { packaging_version: Some(5), ..Default::default() };
    let saved = package_once(&saved_film, &options).unwrap().metadata;
    // The layouts MPEG_5_1_A to MPEG_5_1_D, MPEG_7_1_A and B, EAC3_7_1_A and AAC_7_1_B, with the standard index of each channel's speaker.
    for (tag, speakers) in [
        (121, &[0, 1, 2, 3, 4, 5][..]),
        (122, &[0, 1, 4, 5, 2, 3]),
        (123, &[0, 2, 1, 4, 5, 3]),
        (124, &[2, 0, 1, 4, 5, 3]),
        (126, &[0, 1, 2, 3, 4, 5, 0, 1]),
        (127, &[2, 0, 1, 0, 1, 4, 5, 3]),
        (160, &[0, 2, 1, 4, 5, 3, 4, 5]),
        (183, &[2, 0, 1, 4, 5, 4, 5, 3]),
    ] {
        let tones = speakers.iter().map(|speaker| format!("0.5*sin(500*t)*eq(floor(t),{speaker})"));
        let (tones, channel_count) = (Vec::from_iter(tones).join("|"), speakers.len() as u8);
        let sound = format!("-f lavfi -i aevalsrc='{tones}':c={channel_count}c:s=48000:d=7");
        let path = workspace.generate_source("a.mov", &format!("{VIDEO} {sound} -c:a pcm_s16le"));
        patch_file(&path, b"chan", 8, &[0, tag, 0, channel_count, 0, 0, 0, 0]);
        let film = package_once(&path, &PackageOptions::default()).unwrap();
        let audio = vec![TrackFile { language: "fr".into(), path }];
        let dub = package_tracks(&saved, &PackageOptions { audio, ..Default::default() }).unwrap();
        for (film, name) in [(film, "audio"), (dub, "audio:fr")] {
            let actual = list_tone_seconds(&workspace, &film, name);
            assert_eq!(actual, [0, 1, 2, 3, 4, 5].map(Some), "{name} with layout tag {tag}");
        }
    }
}
