//! Copying, encoding and cutting of video and audio.

use blindcast_media::{PackageOptions, PackagedFilm};
use blindcast_title::TrackKind;

use crate::support::{
    AUDIO, H264, VIDEO, Workspace, assert_note, create_chapter_file, package_once,
};

fn get_size(film: &PackagedFilm, name: &str) -> (u32, u32) {
    match film.metadata.get_track(film.metadata.find_track(name).unwrap()).unwrap().kind {
        TrackKind::Video { width, height, .. } => (width, height),
        _ => panic!("{name} is not a video track"),
    }
}

fn list_durations_ms(film: &PackagedFilm) -> Vec<u32> {
    film.metadata.timeline.clone().into()
}

#[test]
fn copies_playable_streams_with_identical_frames() {
    let workspace = Workspace::new();
    let variable_rate = "-vf select='not(between(n,20,45))' -fps_mode vfr -force_key_frames 2,4,6";
    for (name, options) in [
        ("-leading dash.mp4", format!("{AUDIO} {H264}")),
        ("b-frames.mkv", format!("{AUDIO} {H264} -c:a aac")),
        ("surround.mov", format!("{AUDIO} {H264} -ac 6")),
        ("broadcast.ts", format!("{AUDIO} {H264} -c:a aac")),
        ("silent.mp4", H264.into()),
        ("variable.mp4", format!("{AUDIO} {H264} {variable_rate}")),
        ("vp9.webm", format!("{AUDIO} -c:v libvpx-vp9 -g 50 -deadline realtime -c:a libopus")),
        ("av1.mkv", "-c:v libaom-av1 -g 50 -usage realtime -cpu-used 8".into()),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {options}"));
        let film = workspace.package_checked(&source, &PackageOptions::default());
        let (fallbacks, notes): (Vec<_>, Vec<_>) =
            film.notes.iter().partition(|note| note.starts_with("video:90p: encoded as H.264"));
        assert!(notes.iter().all(|note| note.contains("copied")), "{name}: {notes:?}");
        assert_eq!(fallbacks.len(), usize::from(matches!(name, "vp9.webm" | "av1.mkv")), "{name}");
        let exported = workspace.export_film(&film);
        assert_eq!(workspace.hash_frames(&exported), workspace.hash_frames(&source), "{name}");
        let options = "-select_streams a -count_packets -show_entries stream=nb_read_packets";
        let [actual, expected] =
            [&exported, &source].map(|path| workspace.probe_entries(path, options).pop());
        assert_eq!(actual, expected, "audio packets of {name}");
    }
}

#[test]
fn encodes_other_video_and_says_why() {
    let workspace = Workspace::new();
    workspace.generate_source("plain.mp4", &format!("{VIDEO} {AUDIO} {H264}"));
    let hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none";
    let hdr = "-pix_fmt yuv420p10le -vf setparams=color_trc=smpte2084:color_primaries=bt2020:colorspace=bt2020nc";
    let still = "-f lavfi -i testsrc2=s=160x90:r=1:d=1 -f lavfi -i sine=d=13";
    let open_groups = "-f lavfi -i testsrc2=s=160x90:r=25:d=12 -x264-params open-gop=1:keyint=49:bframes=3:b-adapt=0";
    let noise = "-f lavfi -i color=s=640x360:r=25:d=2,noise=alls=100:allf=t -preset ultrafast";
    for (name, arguments, reason, size, frame_count) in [
        ("a.mov", format!("{VIDEO} -c:v prores"), "prores", (160, 90), 175),
        ("a.mkv", format!("{VIDEO} {hevc} -pix_fmt yuv422p"), "hevc", (160, 90), 175),
        ("hdr.mkv", format!("{VIDEO} {hevc} {hdr}"), "10-bit HEVC", (160, 90), 175),
        (
            "a.webm",
            format!("{VIDEO} -s 161x91 -c:v vp9 -deadline realtime"),
            "161x91",
            (160, 90),
            175,
        ),
        (
            "hlg.mkv",
            format!("{VIDEO} {H264} -vf setparams=color_trc=arib-std-b67"),
            "10-bit HEVC",
            (160, 90),
            175,
        ),
        ("b.mp4", format!("{VIDEO} -pix_fmt yuv444p"), "yuv444p", (160, 90), 175),
        ("c.mp4", VIDEO.into(), "takes 7.0 s", (160, 90), 175),
        ("d.mp4", "-ss 1 -i plain.mp4 -an -c copy".into(), "edit list", (160, 90), 150),
        ("e.mp4", format!("{VIDEO} -s 160x96 -flags +ildct"), "interlaced", (170, 96), 175),
        ("f.mp4", still.into(), "lasts 13.00 s", (160, 90), 130),
        ("g.mp4", format!("{noise} -crf 10"), "bit rate", (640, 360), 50),
        ("h.mkv", open_groups.into(), "open GOP", (160, 90), 300),
        ("a.dv", format!("{VIDEO} -t 0.4 -target pal-dv -aspect 4:3"), "dvvideo", (768, 576), 10),
        ("a.avi", format!("{VIDEO} -c:v mpeg4"), "mpeg4", (160, 90), 175),
    ] {
        let source = workspace.generate_source(name, &arguments);
        let film = workspace.package_checked(&source, &PackageOptions::default());
        assert_note(&film, "video: re-encoded");
        assert_note(&film, reason);
        assert!(list_durations_ms(&film).iter().all(|duration_ms| *duration_ms <= 2250), "{name}");
        assert_eq!(get_size(&film, "video"), size, "{name}");
        assert_eq!(
            workspace.hash_frames(&workspace.export_film(&film)).len(),
            frame_count,
            "{name}"
        );
    }
}

#[test]
fn cuts_segments_at_chapters() {
    let workspace = Workspace::new();
    for (start_ms, note, durations_ms, first_segment) in [
        (4040, "video: copied", vec![2000, 2000, 2000, 1000], 2),
        (3000, "chapter 2 starts at 3.000 s", vec![2000, 1000, 2000, 2000], 2),
    ] {
        workspace.write_file("chapters", create_chapter_file(&[0, start_ms], 7000));
        let source = workspace.generate_source("a.mkv", &format!("{VIDEO} -i chapters {H264}"));
        let film = workspace.package_checked(&source, &PackageOptions::default());
        assert_note(&film, note);
        assert_eq!(list_durations_ms(&film), durations_ms);
        let chapter = &film.metadata.chapters[1];
        assert_eq!(
            (&chapter.title, chapter.first_segment.0),
            (&format!("At {start_ms}"), first_segment)
        );
    }
}

#[test]
fn packages_several_audio_tracks_and_renditions() {
    let workspace = Workspace::new();
    let source = workspace.generate_source(
        "a.mkv",
        &format!(
            "-f lavfi -i testsrc2=s=320x180:r=25:d=7 {AUDIO} -f lavfi -i sine=d=3 -map 0 -map 1 \
             -map 1 -map 2 {H264} -c:a aac -c:a:1 ac3 -ac:a:1 6 -metadata:s:a:0 language=eng \
             -metadata:s:a:1 language=fre"
        ),
    );
    let renditions = vec!["90p".parse().unwrap(), "480p".parse().unwrap()];
    let film =
        workspace.package_checked(&source, &PackageOptions { renditions, ..Default::default() });
    let tracks: Vec<_> =
        film.metadata.tracks.iter().map(|track| (&*track.name, &*track.label)).collect();
    let expected = [
        ("video", "180p"),
        ("audio", "English"),
        ("audio:2", "French"),
        ("audio:3", "Audio"),
        ("video:90p", "90p"),
    ];
    assert_eq!(tracks, expected);
    assert_eq!(get_size(&film, "video:90p"), (160, 90));
    for note in ["audio: copied", "play ac3", "covers only", "video:480p: left out"] {
        assert_note(&film, note);
    }
    let options = "-select_streams a -show_entries stream=channel_layout";
    assert_eq!(
        workspace.probe_entries(&workspace.export_film(&film), options),
        ["mono", "5.1", "mono"]
    );
}

#[test]
fn adds_a_rendition_for_slow_links_unless_told_not_to() {
    let workspace = Workspace::new();
    let noise = "-f lavfi -i color=s=854x480:r=25:d=2,noise=alls=40:allf=t -preset ultrafast";
    let source = workspace.generate_source("a.mp4", &format!("{noise} -maxrate 4M -bufsize 1M"));
    let film = workspace.package_checked(&source, &PackageOptions::default());
    assert_note(&film, "video: copied");
    let smallest = &film.metadata.tracks[1].kind;
    assert!(matches!(smallest, TrackKind::Video { height: 360, peak_bit_s: ..1_000_000, .. }));
    let options = PackageOptions { no_renditions: true, ..Default::default() };
    assert_eq!(package_once(&source, &options).unwrap().notes, ["video: copied (h264)"]);
}

#[test]
fn keeps_a_rendition_within_its_peak_when_grain_starts() {
    let workspace = Workspace::new();
    let grain = "-f lavfi -i smptebars=s=426x240:r=24:d=6,noise=alls=60:allf=t:enable='gte(t,2)'";
    let source =
        workspace.generate_source("a.mp4", &format!("{grain} -preset ultrafast -g 48 -b:v 2M"));
    let options =
        PackageOptions { renditions: vec!["240p".parse().unwrap()], ..Default::default() };
    let kind = &package_once(&source, &options).unwrap().metadata.tracks[1].kind;
    assert!(matches!(kind, TrackKind::Video { peak_bit_s: ..=300_000, .. }), "{kind:?}");
}

#[test]
fn copies_what_the_manual_says_to_export() {
    let workspace = Workspace::new();
    let manual = include_str!("../../../../../docs/filmmaker/media.md");
    let command = manual.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0;
    let master =
        "-f lavfi -i testsrc2=s=64x36:r=12 -f lavfi -i sine -t 10 -c:v prores -c:a pcm_s16le";
    let source = workspace
        .generate_source("master.mov", &format!("{master} -af aformat=channel_layouts=5.1(side)"));
    let mut shell = std::process::Command::new("sh");
    let output = shell.args(["-c", command]).current_dir(source.parent().unwrap()).output();
    assert!(output.unwrap().status.success());
    let film = package_once(&workspace.get_path("film.mp4"), &PackageOptions::default()).unwrap();
    assert_eq!(film.notes, ["video: copied (h264)", "audio: copied (aac)"]);
}
