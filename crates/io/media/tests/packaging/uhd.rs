//! Sources above 1080p or 12 Mbit/s, and HDR. `web/tests/hdr.test.js` plays them.

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, PackagedFilm};
use blindcast_packaging::MAX_HD_SEGMENT_LENGTH;

use crate::support::{H264, Workspace, assert_note, package_once};

const PICTURE: &str = "-f lavfi -i testsrc2=s=160x96:r=25:d=3 -pix_fmt yuv420p10le";
/// ffmpeg 9 takes the colors from the frames, and ignores `-color_trc`.
const BT2020: &str = "-vf setparams=color_primaries=bt2020:colorspace=bt2020nc:color_trc";
const X265: &str = "-c:v libx265 -x265-params log-level=error:keyint=25";
const DISPLAY: &str = "G(13250,34500)B(7500,3000)R(34000,16000)WP(15635,16450)L(10000000,50)";
const COLOR_ENTRIES: &str = "-show_entries stream=pix_fmt,color_transfer,color_primaries";

/// Returns the label and the codec of each track, without its level.
fn describe_tracks(film: &PackagedFilm) -> Vec<String> {
    let describe = |track: &blindcast_title::Track| {
        format!("{} {}", track.label, &track.get_codec_and_rate().unwrap().0[..7])
    };
    film.metadata.tracks.iter().map(describe).collect()
}

fn read_track(film: &PackagedFilm, name: &str) -> Vec<Vec<u8>> {
    let track = film.metadata.find_track(name).unwrap();
    let segments = (0..film.metadata.timeline.get_segment_count())
        .map(|index| film.read_segment(track, SegmentIndex(index)).unwrap());
    segments.chain([film.get_initialization(track)]).collect()
}

fn select_version(version: u32) -> PackageOptions {
    PackageOptions { packaging_version: Some(version), ..Default::default() }
}

#[test]
fn copies_hdr_beside_an_h264_rendition() {
    let workspace = Workspace::new();
    let hevc = format!("{X265}:open-gop=0");
    for (name, encoder, transfer, codec) in [
        ("a.mp4", &*hevc, "smpte2084", "hvc1.2."),
        ("a.ts", &*hevc, "arib-std-b67", "hvc1.2."),
        ("a.webm", "-c:v libvpx-vp9 -deadline realtime -g 25", "arib-std-b67", "vp09.02"),
        ("a.mkv", "-c:v libaom-av1 -cpu-used 8 -usage realtime -g 25", "smpte2084", "av01.0."),
    ] {
        let source =
            workspace.generate_source(name, &format!("{PICTURE} {BT2020}={transfer} {encoder}"));
        let options = PackageOptions { no_renditions: true, ..Default::default() };
        let film = workspace.package_checked(&source, &options);
        assert_note(&film, "video: copied");
        assert_eq!(describe_tracks(&film), [&format!("96p HDR {codec}"), "96p avc1.64"]);
        let export = workspace.export_film(&film);
        assert_eq!(workspace.hash_frames(&export), workspace.hash_frames(&source), "{name}");
        let expected = format!("yuv420p10le,{transfer},bt2020");
        assert_eq!(workspace.probe_entries(&export, COLOR_ENTRIES), [expected]);
    }
}

#[test]
fn encodes_hdr_that_it_cannot_copy_as_hevc_with_its_metadata() {
    let workspace = Workspace::new();
    let options = format!("{BT2020}=smpte2084 {X265}:master-display={DISPLAY}:max-cll=900,300");
    let source = workspace
        .generate_source("a.mp4", &format!("{} {options}", PICTURE.replace("d=3", "d=23")));
    let film = workspace.package_checked(&source, &PackageOptions::default());
    assert_note(&film, "re-encoded as 10-bit HEVC");
    assert_eq!(describe_tracks(&film), ["96p HDR hvc1.2.", "96p avc1.64"]);
    let export = workspace.export_film(&film);
    let entries =
        "-read_intervals %+#1 -show_entries frame_side_data=red_x,min_luminance,max_content";
    // ffprobe 9 prints an empty field for the side data that names the encoder.
    let [actual, expected] = [&export, &source]
        .map(|path| workspace.probe_entries(path, entries).concat().trim_matches(',').to_owned());
    assert!(actual == expected && actual.contains("34000/50000"), "{actual}, expected {expected}");
    let [actual, expected] = [&export, &source].map(|path| {
        workspace.run_program(
            "ffmpeg",
            "-i {} -vf scale=8:8:flags=area -pix_fmt yuv420p -f rawvideo -",
            path,
        )
    });
    assert!(
        actual.len() == expected.len()
            && actual.iter().zip(expected).all(|(a, b)| a.abs_diff(b) <= 3)
    );

    // A repair reproduces each track, whichever others the title still has.
    let options = PackageOptions { renditions: vec!["64p".parse().unwrap()], ..Default::default() };
    let repair = package_once(&source, &options).unwrap();
    assert!(
        ["video", "video:96p"]
            .iter()
            .all(|name| read_track(&film, name) == read_track(&repair, name))
    );
    let old = package_once(&source, &select_version(4)).unwrap();
    assert_eq!(describe_tracks(&old), ["96p avc1.64"]);
}

#[test]
fn keeps_2160p_from_version_5_on_without_changing_a_rendition() {
    let workspace = Workspace::new();
    let source =
        workspace.generate_source("a.mp4", "-f lavfi -i testsrc2=s=3840x2160:d=0.12 -c:v mpeg4");
    let [old, new] = [4, 5].map(|version| package_once(&source, &select_version(version)).unwrap());
    let list_labels = |film: &PackagedFilm| {
        Vec::from_iter(film.metadata.tracks.iter().map(|track| track.label.clone()))
    };
    assert_eq!(list_labels(&old), ["1080p", "1080p 2", "720p", "480p", "360p"]);
    assert_eq!(list_labels(&new), ["2160p", "1080p", "720p", "480p", "360p"]);
    assert!(read_track(&old, "video:720p") == read_track(&new, "video:720p"));
}

#[test]
fn copies_35_mbit_s_from_version_5_on() {
    let workspace = Workspace::new();
    let source = workspace.generate_source(
        "a.mp4",
        "-f lavfi -i testsrc2=s=480x270:r=25:d=2 -g 25 -b:v 35M -minrate 35M -maxrate 35M -bufsize 2M \
         -x264-params filler=1",
    );
    let film = workspace.package_checked(&source, &PackageOptions::default());
    assert_note(&film, "video: copied");
    assert_note(&film, "video:270p: encoded");
    assert!(film.get_segment_length(TrackIndex(0), SegmentIndex(0)) as u64 > MAX_HD_SEGMENT_LENGTH);
    assert_note(&package_once(&source, &select_version(4)).unwrap(), "above the limit of 12");

    // The encoding of version 4 needed no rendition, but its replacement does.
    let options =
        PackageOptions { no_renditions: true, replaces_hd_revision: true, ..Default::default() };
    assert_note(&package_once(&source, &options).unwrap(), "video:240p: encoded");
}

#[test]
fn exact_seeks_in_a_copied_source_yield_the_renditions_of_version_4() {
    let workspace = Workspace::new();
    for name in ["a.mp4", "a.mkv"] {
        let source =
            workspace.generate_source(name, &format!("-f lavfi -i testsrc2=s=160x90:d=44 {H264}"));
        let [old, new] = [4, 5].map(|version| {
            let renditions = vec!["64p".parse().unwrap()];
            package_once(&source, &PackageOptions { renditions, ..select_version(version) })
                .unwrap()
        });
        assert_note(&new, "video: copied");
        assert!(read_track(&old, "video:64p") == read_track(&new, "video:64p"), "{name}");
    }
}

#[test]
fn an_encoding_without_a_separate_pass_has_the_chunks_of_version_4() {
    let workspace = Workspace::new();
    workspace.generate_source("intact.mp4", "-f lavfi -i testsrc2=s=160x90:d=44 -g 150");
    // Without a reference frame, the decoder reports errors and conceals the damage.
    for (name, filter) in [("a.mkv", "null"), ("damaged.mp4", r"noise=drop=eq(n\,751)")] {
        let source =
            workspace.generate_source(name, &format!("-i intact.mp4 -c copy -bsf:v {filter}"));
        let [old, new] =
            [4, 5].map(|version| package_once(&source, &select_version(version)).unwrap());
        assert_note(&new, "video: re-encoded");
        assert!(read_track(&old, "video") == read_track(&new, "video"), "{name}");
    }
}

#[test]
fn damage_between_keyframes_prevents_a_copy_of_hevc() {
    let workspace = Workspace::new();
    workspace.generate_source("intact.mp4", &format!("{PICTURE} {X265}:open-gop=0"));
    let source =
        workspace.generate_source("a.mp4", r"-i intact.mp4 -c copy -bsf:v noise=drop=eq(n\,26)");
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_note(&film, "because it is damaged");
}

/// ffmpeg 8 and later can remove the second clip's parameter sets from a copy.
#[test]
fn joined_hevc_with_other_parameter_sets_is_encoded() {
    let workspace = Workspace::new();
    for preset in ["fast", "ultrafast"] {
        let options = format!("{PICTURE} -pix_fmt yuv420p -preset {preset} {X265}:open-gop=0");
        workspace.generate_source(&format!("{preset}.ts"), &options);
    }
    workspace.write_file("list.txt", "file fast.ts\nfile ultrafast.ts\n");
    for name in ["a.mkv", "a.ts"] {
        let source = workspace.generate_source(name, "-f concat -i list.txt -c copy");
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        assert_note(&film, "changes the decoder configuration");
        assert_eq!(workspace.hash_frames(&workspace.export_film(&film)).len(), 150);
    }
}

#[test]
fn a_copy_of_hevc_has_the_chunks_of_version_5() {
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{PICTURE} {X265}:open-gop=0"));
    let [old, new] = [select_version(5), PackageOptions::default()]
        .map(|options| package_once(&source, &options).unwrap());
    assert_note(&new, "video: copied");
    assert!(read_track(&old, "video") == read_track(&new, "video"));
}

#[test]
fn tone_mapping_has_one_peak_for_all_frames() {
    let workspace = Workspace::new();
    let gray = "-f lavfi -i color=c=0x909090:s=160x96:r=25:d=4 -pix_fmt yuv420p10le";
    let encoder = "-c:v libvpx-vp9 -deadline realtime -g 50";
    workspace.generate_source("a.webm", &format!("{gray} {BT2020}=smpte2084 {encoder}"));
    workspace.run_mkvmerge("-o a.mkv --max-content-light 0:4000 --max-frame-light 0:400 a.webm");
    let [default_lumas, declared_lumas] = ["a.webm", "a.mkv"].map(|name| {
        let film = package_once(&workspace.get_path(name), &PackageOptions::default()).unwrap();
        let mut parts = read_track(&film, "video:96p");
        parts.rotate_right(1);
        let path = workspace.write_file("rendition.mp4", parts.concat());
        workspace.run_program("ffmpeg", "-i {} -vf scale=1:1,format=gray -f rawvideo -", &path)
    });
    let is_constant = declared_lumas.iter().all(|luma| luma.abs_diff(declared_lumas[0]) <= 2);
    assert!(is_constant && declared_lumas[0] + 5 < default_lumas[0], "{declared_lumas:?}");
}

#[test]
fn trimmed_hdr_keeps_its_metadata() {
    let workspace = Workspace::new();
    let options = format!("{BT2020}=smpte2084 {X265}:master-display={DISPLAY}:max-cll=900,300");
    workspace.generate_source("master.mp4", &format!("{PICTURE} {options}"));
    let source = workspace.generate_source("a.mp4", "-ss 0.4 -i master.mp4 -c copy");
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_note(&film, "re-encoded as 10-bit HEVC");
    let entries = "-read_intervals %+#1 -show_entries frame_side_data=red_x,max_content";
    let actual = workspace.probe_entries(&workspace.export_film(&film), entries).concat();
    assert!(actual.contains("34000/50000") && actual.contains("900"), "{actual}");
}
