//! Every source frame appears once and on time, whatever the source's clock does.

use std::path::{Path, PathBuf};

use blindcast_media::{PackageOptions, PackagedFilm, TrackFile};

use crate::support::{
    AUDIO, H264, VIDEO, Workspace, assert_note, create_chapter_file, package_once, patch_file,
    replace_edit_lists,
};

/// Returns input options for frames whose brightness encodes their index modulo 11.
fn create_counter(rate: &str, frame_count: usize) -> String {
    format!(
        "-f lavfi -i color=s=32x32:r={rate},trim=end_frame={frame_count},\
         geq=lum='20+20*mod(N,11)':cb=128:cr=128"
    )
}

/// Returns the index modulo 11 that each frame of `film` shows.
fn read_counter(workspace: &Workspace, film: &PackagedFilm) -> Vec<u8> {
    let arguments = "-i {} -fps_mode passthrough -enc_time_base 1/90000 -vf extractplanes=y,crop=2:2 -f rawvideo -";
    let pixels = workspace.run_program("ffmpeg", arguments, &workspace.export_film(film));
    pixels.chunks(4).map(|frame| (frame[0] - 10) / 20).collect()
}

/// Requires that the packaged `source` counts through `frame_count` frames in `duration_ms`.
fn assert_counter(workspace: &Workspace, source: &Path, frame_count: usize, duration_ms: u64) {
    let film = workspace.package_checked(source, &PackageOptions::default());
    let indices = read_counter(workspace, &film);
    let first_wrong =
        indices.iter().zip((0..11).cycle()).position(|(actual, expected)| *actual != expected);
    assert_eq!((indices.len(), first_wrong), (frame_count, None), "{source:?}");
    let actual_ms = film.metadata.timeline.get_duration_ms();
    assert!(actual_ms.abs_diff(duration_ms) <= 100, "{source:?}: {actual_ms}");
}

#[test]
fn keeps_every_frame_across_spans() {
    let workspace = Workspace::new();
    for (name, codec) in
        [("a.mkv", "mpeg4"), ("a.avi", "mpeg4"), ("a.vob", "mpeg2video"), ("a.ts", "libx264")]
    {
        let arguments = format!("{} -c:v {codec} -bf 2 -q 2", create_counter("24000/1001", 1079));
        assert_counter(&workspace, &workspace.generate_source(name, &arguments), 1079, 45_000);
    }
}

#[test]
fn keeps_a_variable_frame_rate() {
    let workspace = Workspace::new();
    let options = "-vf setpts='if(lt(N,120),N,4*N-360)' -fps_mode passthrough -c:v ffv1";
    let arguments = format!("{} {options}", create_counter("60", 450));
    assert_counter(&workspace, &workspace.generate_source("a.mkv", &arguments), 450, 23_950);
}

#[test]
fn halves_a_very_high_frame_rate() {
    let workspace = Workspace::new();
    let arguments = format!("{} -c:v ffv1", create_counter("120", 120));
    let source = workspace.generate_source("a.mkv", &arguments);
    let film = workspace.package_checked(&source, &PackageOptions::default());
    assert_note(&film, "60 frames left out");
    assert_eq!(workspace.hash_frames(&workspace.export_film(&film)).len(), 60);
}

#[test]
fn keeps_every_frame_of_soft_telecine() {
    let workspace = Workspace::new();
    let arguments = format!("{} -q 2", create_counter("30000/1001", 600));
    let mut bytes = std::fs::read(workspace.generate_source("a.m2v", &arguments)).unwrap();
    let mut field_flags = [0x82, 0x00, 0x02, 0x80].into_iter().cycle();
    for offset in 0..bytes.len() {
        match &mut bytes[offset..] {
            // The sequence extension's progressive_sequence.
            [0, 0, 1, 0xb5, 0x10..0x20, flags, ..] => *flags &= !0x08,
            // The picture coding extension's top_field_first and repeat_first_field.
            [0, 0, 1, 0xb5, 0x80..0x90, _, _, flags, ..] => *flags |= field_flags.next().unwrap(),
            _ => {}
        }
    }
    workspace.write_file("a.m2v", bytes);
    for name in ["a.vob", "a.mkv"] {
        let source = workspace.generate_source(name, "-fflags +genpts -i a.m2v -c copy");
        assert_counter(&workspace, &source, 600, 25_025);
    }
}

#[test]
fn joins_concatenated_recordings() {
    let workspace = Workspace::new();
    for (name, options) in [
        ("a.vob", ["-bf 2 -q 2"; 2]),
        ("same.ts", [H264; 2]),
        ("profiles.ts", [H264, "-c:v libx264 -g 50 -profile:v baseline"]),
        ("sizes.ts", [H264, "-c:v libx264 -s 64x48 -pix_fmt yuv422p -output_ts_offset 5000"]),
    ] {
        let inputs = format!("{} {AUDIO} -t 2.2", create_counter("25", 55));
        let parts = options.map(|options| format!("{inputs} {options}"));
        assert_counter(&workspace, &workspace.concatenate_sources(name, &parts), 110, 4400);
    }
}

#[test]
fn conceals_a_lost_transport_packet() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.ts", &format!("{VIDEO} {AUDIO} {H264}"));
    let mut bytes = std::fs::read(source).unwrap();
    bytes.drain(10 * 188..11 * 188);
    let source = workspace.write_file("a.ts", bytes);
    let film = workspace.package_checked(&source, &PackageOptions::default());
    assert_note(&film, "because it is damaged");
    assert_eq!(workspace.hash_frames(&workspace.export_film(&film)).len(), 175);
}

#[test]
fn holds_one_picture_for_several_identical_spans() {
    let workspace = Workspace::new();
    let inputs = "-f lavfi -i color=s=32x32:r=30:d=0.03 -f lavfi -i sine=r=8000:d=160";
    let film = package_once(&workspace.generate_source("a.mp4", inputs), &Default::default());
    assert_eq!(film.unwrap().metadata.timeline.get_duration_ms() / 1000, 160);
}

#[test]
fn takes_a_static_scene_under_continuous_audio_for_no_join() {
    let workspace = Workspace::new();
    let inputs = "-f lavfi -i testsrc2=s=32x32:r=24:d=30 -f lavfi -i sine=d=30";
    let frames = "-vf select='lt(t,4)+between(t,18.5,19.5)+gte(t,29.95)' -fps_mode vfr";
    let source = workspace.generate_source("a.ts", &format!("{inputs} {frames} {H264}"));
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_eq!(film.metadata.timeline.get_duration_ms().div_ceil(1000) / 2, 15, "{:?}", film.notes);
}

#[test]
fn thins_out_144_frames_per_second() {
    let workspace = Workspace::new();
    let source =
        workspace.generate_source("a.mp4", "-f lavfi -i testsrc2=s=32x32:r=144:d=20 -c:v mpeg4");
    assert_note(
        &package_once(&source, &PackageOptions::default()).unwrap(),
        "1440 frames left out",
    );
}

#[test]
fn keeps_the_times_of_frames_that_start_between_two_ticks() {
    let workspace = Workspace::new();
    let inputs = "-f lavfi -i testsrc2=s=32x32:r=24:d=1 -f lavfi -i sine=d=2";
    workspace.generate_source("a.mkv", &format!("{inputs} -c:v ffv1 -c:a flac"));
    let remux = "-itsoffset 1.52 -i a.mkv -i a.mkv -map 0:v -map 1:a -c copy";
    let source = workspace.generate_source("b.mkv", remux);
    let exported = workspace.export_film(&package_once(&source, &Default::default()).unwrap());
    let [expected_s, actual_s] = [source, exported].map(|path| {
        let times =
            workspace.probe_entries(&path, "-select_streams v -show_entries frame=pts_time");
        times.last().unwrap().parse::<f64>().unwrap()
    });
    assert!((actual_s - expected_s).abs() <= 0.002, "expected {expected_s}, actual {actual_s}");
}

#[test]
fn seeks_only_to_keyframes_that_the_bitstream_confirms() {
    let workspace = Workspace::new();
    let arguments = "-f lavfi -i testsrc2=s=64x64:r=25:d=25 -c:v mpeg4 -q:v 3 -g 250";
    let source = workspace.generate_source("a.mp4", arguments);
    let hash_result = || {
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        workspace.hash_frames(&workspace.export_film(&film))
    };
    let expected = hash_result();
    // Without its table of sync samples, the file flags every frame as one.
    patch_file(&source, b"stss", 0, b"free");
    assert!(hash_result() == expected);
}

/// Has 25 frames per second, a keyframe every 2 s, and 12,800 ticks per second in MP4.
fn generate_av1_counter(workspace: &Workspace, frame_count: usize) -> PathBuf {
    let encoder = "-c:v libaom-av1 -g 50 -usage realtime -cpu-used 8 -crf 1";
    workspace.generate_source("a.mp4", &format!("{} {encoder}", create_counter("25", frame_count)))
}

#[test]
fn leaves_out_the_av1_frames_that_an_edit_list_hides() {
    let workspace = Workspace::new();
    // The longest excerpt has a second span, which starts with a seek.
    for frames in [30..175, 0..110, 70..130, 30..690] {
        let source = generate_av1_counter(&workspace, 700);
        replace_edit_lists(&source, &[&[(frames.len() as u32 * 40, frames.start * 512)]]);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let expected = Vec::from_iter(frames.map(|index| (index % 11) as u8));
        assert_eq!(read_counter(&workspace, &film), expected);
    }
}

#[test]
fn refuses_av1_whose_edit_list_hides_frames_in_the_middle() {
    let workspace = Workspace::new();
    let source = generate_av1_counter(&workspace, 175);
    replace_edit_lists(&source, &[&[(2400, 0), (2000, 120 * 512)]]);
    match package_once(&source, &PackageOptions::default()) {
        // An ffmpeg whose decoder drops the hidden frames.
        Ok(film) => assert_eq!(read_counter(&workspace, &film).len(), 110),
        Err(error) => assert!(error.to_string().contains("that its edit list hides"), "{error}"),
    }
}

#[test]
fn aligns_a_dub_by_the_first_av1_frame_that_is_not_hidden() {
    let workspace = Workspace::new();
    let film = workspace.generate_source("film.mp4", &format!("{VIDEO} {H264}"));
    generate_av1_counter(&workspace, 175);
    workspace.generate_source("b.mp4", &format!("-i a.mp4 {AUDIO} -c:v copy"));
    let dub = workspace.generate_source("dub.mp4", "-ss 1.2 -i b.mp4 -c copy");
    let audio = vec![TrackFile { language: "fr".into(), path: dub }];
    let film = package_once(&film, &PackageOptions { audio, ..Default::default() }).unwrap();
    assert!(film.notes.iter().all(|note| !note.contains("starts at")), "{:?}", film.notes);
}

#[test]
fn applies_the_edit_list_of_a_chapter_track() {
    let workspace = Workspace::new();
    workspace.write_file("chapters", create_chapter_file(&[0, 2000, 5000], 7000));
    for (edits_ms, expected) in [
        (&[(7000, 0)][..], &[("At 0", 0), ("At 2000", 2000), ("At 5000", 5000)][..]),
        (&[(6200, 800)], &[("At 0", 0), ("At 2000", 1200), ("At 5000", 4200)]),
        (&[(4000, 3000)], &[("At 2000", 0), ("At 5000", 2000)]),
        (&[(3000, 0), (3000, 4000)], &[("At 0", 0), ("At 2000", 2000), ("At 5000", 4000)]),
    ] {
        let source =
            workspace.generate_source("a.mov", &format!("{VIDEO} -i chapters -c:v mpeg4 -g 1"));
        let [video_edits, chapter_edits] = [12_800_u32, 1000].map(|timescale| {
            let convert_edit =
                |&(duration_ms, start_ms): &(u32, u32)| (duration_ms, start_ms * timescale / 1000);
            Vec::from_iter(edits_ms.iter().map(convert_edit))
        });
        replace_edit_lists(&source, &[&video_edits, &chapter_edits]);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let actual = (film.metadata.chapters.iter().enumerate()).map(|(index, chapter)| {
            (&*chapter.title, film.metadata.get_chapter_times_ms(index).start)
        });
        assert_eq!(Vec::from_iter(actual), expected);
        if expected.len() < 3 {
            assert_note(&film, "chapters: 1 left out");
        }
    }
}
