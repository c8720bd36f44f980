//! Copying, encoding and cutting of video and audio.

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, PackagedFilm, package_film};
use blindcast_title::TrackKind;

use crate::support::{AUDIO, H264, VIDEO, Workspace, assert_note, create_chapter_file};

fn get_size(film: &PackagedFilm, name: &str) -> (u32, u32) {
    match film.metadata.get_track(film.metadata.find_track(name).unwrap()).unwrap().kind {
        TrackKind::Video { width, height, .. } => (width, height),
        _ => panic!("{name} is not a video track"),
    }
}

fn list_durations_ms(film: &PackagedFilm) -> Vec<u32> {
    film.metadata.timeline.clone().into()
}

/// Sets the display matrix of an MP4. ffmpeg's option for this differs between versions.
fn rotate_first_track(mut bytes: Vec<u8>) -> Vec<u8> {
    let matrix_offset = bytes.windows(4).position(|name| name == b"tkhd").unwrap() + 44;
    let quarter_turn = [0, 1 << 16, 0, -1 << 16, 0].map(i32::to_be_bytes);
    bytes[matrix_offset..][..20].copy_from_slice(quarter_turn.as_flattened());
    bytes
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
        ("default interval.mp4", "-c:v libx264".into()),
        ("variable.mp4", format!("{AUDIO} {H264} {variable_rate}")),
        ("vp9.webm", format!("{AUDIO} -c:v libvpx-vp9 -g 50 -deadline realtime -c:a libopus")),
        ("av1.mkv", "-c:v libaom-av1 -g 50 -usage realtime -cpu-used 8".into()),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {options}"));
        let film = workspace.package_checked(&source, &PackageOptions::default());
        assert!(film.notes.iter().all(|note| note.contains("copied")), "{name}: {:?}", film.notes);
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
    let plain = workspace.generate_source("plain.mp4", &format!("{VIDEO} {AUDIO} {H264}"));
    workspace.write_file("rotated.mp4", rotate_first_track(std::fs::read(plain).unwrap()));
    let hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none";
    let hdr =
        "-pix_fmt yuv420p10le -color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc";
    let still = "-f lavfi -i testsrc2=s=160x90:r=1:d=1 -f lavfi -i sine=d=13";
    let open_groups = "-f lavfi -i testsrc2=s=160x90:r=25:d=12 -x264-params open-gop=1:keyint=49:bframes=3:b-adapt=0";
    let noise = "-f lavfi -i color=s=640x360:r=25:d=2,noise=alls=100:allf=t -preset ultrafast";
    for (name, arguments, reason, size, frame_count) in [
        ("a.mov", format!("{VIDEO} -c:v prores"), "prores", (160, 90), 175),
        ("a.mkv", format!("{VIDEO} {hevc}"), "hevc", (160, 90), 175),
        ("hdr.mkv", format!("{VIDEO} {hevc} {hdr}"), "hevc", (160, 90), 175),
        (
            "a.webm",
            format!("{VIDEO} -s 161x91 -c:v vp9 -deadline realtime"),
            "161x91",
            (160, 90),
            175,
        ),
        ("b.mp4", format!("{VIDEO} -pix_fmt yuv444p"), "yuv444p", (160, 90), 175),
        ("c.mp4", "-i rotated.mp4 -an -c copy".into(), "rotated", (90, 160), 175),
        ("d.mp4", "-ss 1 -i plain.mp4 -an -c copy".into(), "edit list", (160, 90), 150),
        ("e.mp4", format!("{VIDEO} -s 160x96 -flags +ildct"), "interlaced", (160, 96), 175),
        ("f.mp4", still.into(), "takes 13.0 s", (160, 90), 130),
        ("g.mp4", format!("{noise} -crf 10"), "bytes", (640, 360), 50),
        ("h.mkv", open_groups.into(), "only IDR frames", (160, 90), 300),
        ("a.dv", format!("{VIDEO} -t 0.4 -target pal-dv"), "dvvideo", (720, 576), 10),
        ("a.avi", format!("{VIDEO} -c:v mpeg4"), "mpeg4", (160, 90), 175),
    ] {
        let source = workspace.generate_source(name, &arguments);
        let film = workspace.package_checked(&source, &PackageOptions::default());
        assert_note(&film, "video: re-encoded");
        assert_note(&film, reason);
        assert_eq!(get_size(&film, "video"), size, "{name}");
        assert_eq!(
            workspace.hash_frames(&workspace.export_film(&film)).len(),
            frame_count,
            "{name}"
        );
    }
}

/// Each frame's brightness encodes its index, so a repeated or missing frame at a seam shows.
#[test]
fn encodes_spans_seamlessly_and_deterministically() {
    let workspace = Workspace::new();
    let pattern = "color=s=32x32:r=24000/1001:d=45,geq=lum='20+20*mod(N,11)':cb=128:cr=128";
    let source =
        workspace.generate_source("a.mkv", &format!("-f lavfi -i {pattern} -c:v mpeg4 -bf 2 -q 2"));
    let film = workspace.package_checked(&source, &PackageOptions::default());
    let arguments = "-i {} -fps_mode passthrough -vf extractplanes=y,crop=2:2 -f rawvideo -";
    let pixels = workspace.run_program("ffmpeg", arguments, &workspace.export_film(&film));
    let indices: Vec<_> = pixels.chunks(4).map(|frame| (frame[0] - 10) / 20).collect();
    let expected: Vec<_> = (0..11).cycle().take(workspace.hash_frames(&source).len()).collect();
    assert_eq!(indices, expected);

    let second = package_film(&source, &PackageOptions::default(), &|_| {}).unwrap();
    for segment in (0..film.metadata.timeline.get_segment_count()).map(SegmentIndex) {
        let read_video = |film: &PackagedFilm| film.read_segment(TrackIndex(0), segment).unwrap();
        assert_eq!(read_video(&film), read_video(&second));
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
