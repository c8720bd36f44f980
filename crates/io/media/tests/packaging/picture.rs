//! Orientation, aspect ratio and interlacing. `web/tests/ingest.test.js` checks the colors.

use std::{fs, path::Path};

use blindcast_media::PackageOptions;

use crate::support::{Workspace, assert_note, package_once, patch_file};

/// Packages `source`, and returns the brightness of each pixel of each frame after `filters`.
fn read_pixels(workspace: &Workspace, source: &Path, filters: &str) -> Vec<u8> {
    let film = workspace.package_checked(source, &PackageOptions::default());
    let arguments = format!("-i {{}} -vf format=gray,{filters} -f rawvideo -");
    workspace.run_program("ffmpeg", &arguments, &workspace.export_film(&film))
}

#[test]
fn honors_every_display_matrix() {
    let workspace = Workspace::new();
    let marked_corner = "-f lavfi -i color=s=64x32:d=0.2,drawbox=0:0:16:16:white:fill";
    let source = workspace.generate_source("a.mp4", marked_corner);
    for ([a, b, c, d], expected_cells) in [
        ([1, 0, 0, 1], [0, 4]),
        ([-1, 0, 0, 1], [3, 7]),
        ([1, 0, 0, -1], [8, 12]),
        ([-1, 0, 0, -1], [11, 15]),
        ([0, 1, 1, 0], [0, 1]),
        ([0, 1, -1, 0], [2, 3]),
        ([0, -1, 1, 0], [12, 13]),
        ([0, -1, -1, 0], [14, 15]),
    ] {
        let matrix = [a, b, 0, c, d].map(|value: i32| (value << 16).to_be_bytes());
        patch_file(&source, b"tkhd", 44, matrix.as_flattened());
        let pixels = read_pixels(&workspace, &source, "scale=4:4:flags=area");
        let bright_cells: Vec<_> = (0..16).filter(|index| pixels[*index] > 128).collect();
        assert_eq!(bright_cells, expected_cells, "{:?}", [a, b, c, d]);
    }
}

#[test]
fn adds_borders_where_the_aspect_ratio_changes() {
    let workspace = Workspace::new();
    let parts = [(12, "4:3"), (20, "16:9")].map(|(duration_s, aspect)| {
        format!("-f lavfi -i color=white:s=96x72:d={duration_s} -bf 2 -aspect {aspect}")
    });
    let source = workspace.concatenate_sources("a.ts", &parts);
    let pixels = read_pixels(&workspace, &source, "crop=128:1");
    let widths: Vec<_> =
        pixels.chunks(128).map(|row| row.iter().filter(|pixel| **pixel > 128).count()).collect();
    assert_eq!((widths.len(), widths[295], widths[305]), (800, 96, 128));
}

#[test]
fn deinterlaces_whether_frames_or_headers_declare_it() {
    let workspace = Workspace::new();
    let fields = "-f lavfi -i color=white:s=720x576:r=50:d=0.2,fade=in:0:10,interlace=bff:off";
    for (name, options) in [("a.dv", "-target pal-dv"), ("a.mov", "-c:v v210 -field_order bb")] {
        let source = workspace.generate_source(name, &format!("{fields} {options}"));
        let rows = read_pixels(&workspace, &source, "crop=1:2");
        assert!(rows[4].abs_diff(rows[5]) <= 8, "{name}: {rows:?}");
    }
}

#[test]
fn converts_the_colors_that_only_the_container_declares() {
    let workspace = Workspace::new();
    let picture = "-f lavfi -i color=0x28b43c:s=64x36:d=0.2,format=rgb24";
    for (name, range, codec) in
        [("a.webm", "tv", "libvpx"), ("b.webm", "pc", "libvpx"), ("a.mov", "tv", "prores_ks")]
    {
        let arguments = format!(
            "{picture} -vf scale=out_color_matrix=bt709:out_range={range},format=yuv420p -c:v {codec} \
             -color_range {range} -colorspace bt709 -color_primaries bt709 -color_trc bt709"
        );
        let film = package_once(&workspace.generate_source(name, &arguments), &Default::default());
        let arguments =
            "-i {} -vf scale=flags=accurate_rnd+full_chroma_int -pix_fmt rgb24 -f rawvideo -";
        let rgb =
            workspace.run_program("ffmpeg", arguments, &workspace.export_film(&film.unwrap()));
        let is_close =
            rgb.iter().zip([40, 180, 60]).all(|(actual, expected)| actual.abs_diff(expected) <= 5);
        assert!(is_close, "{name}: {:?}", &rgb[..3]);
    }
}

#[test]
fn applies_a_matroska_crop() {
    let workspace = Workspace::new();
    let letterbox = "-f lavfi -i color=white:s=64x32:d=0.2,pad=64:48:0:16";
    let source =
        workspace.generate_source("a.mkv", &format!("{letterbox} -color_range tv -write_crc32 0"));
    // Replaces the `Colour` element with a `PixelCropTop` of 16.
    patch_file(&source, b"\x55\xb0\x84", 0, b"\x54\xbb\x84\0\0\0\x10");
    let pixels = read_pixels(&workspace, &source, "trim=end_frame=1");
    assert_eq!((pixels.len(), pixels.iter().all(|pixel| *pixel > 200)), (64 * 32, true));
}

#[test]
fn applies_a_clean_aperture() {
    let workspace = Workspace::new();
    let letterbox = "-f lavfi -i color=white:s=64x32:d=0.2,pad=64:48:0:16";
    let options = "-color_range tv -colorspace bt470bg -movflags write_colr";
    let source = workspace.generate_source("a.mp4", &format!("{letterbox} {options}"));
    // One box replaces the `colr`, `pasp` and `btrt` boxes that end the sample entry.
    let mut bytes = std::fs::read(&source).unwrap();
    let [start, end] =
        [b"colr", b"stts"].map(|name| bytes.windows(4).rposition(|word| word == name).unwrap() - 4);
    let fields = [(end - start) as u32, u32::from_be_bytes(*b"clap"), 64, 1, 32, 1, 0, 1, 16, 2];
    bytes[start..end][..40].copy_from_slice(fields.map(u32::to_be_bytes).as_flattened());
    let pixels = read_pixels(&workspace, &workspace.write_file("a.mp4", bytes), "trim=end_frame=1");
    assert_eq!((pixels.len(), pixels.iter().all(|pixel| *pixel > 200)), (64 * 32, true));
}

/// mkvpropedit moves an element that has grown to the end of the file.
#[test]
fn applies_a_matroska_crop_that_follows_the_clusters() {
    let workspace = Workspace::new();
    let [segment_id, seek_head_id, tracks_id] =
        [b"\x18\x53\x80\x67", b"\x11\x4d\x9b\x74", b"\x16\x54\xae\x6b"];
    let letterbox = "-f lavfi -i color=white:s=64x32:d=0.2,pad=64:48:0:16";
    let create_seek_head = |id: &[u8; 4], position: usize| {
        let position = (position as u32).to_be_bytes();
        [&seek_head_id[..], b"\x91\x4d\xbb\x8e\x53\xab\x84", id, b"\x53\xac\x84", &position]
            .concat()
    };
    let overwrite_with_void = |bytes: &mut [u8]| {
        let length = (bytes.len() as u64 - 9) | 1 << 56;
        bytes.fill(0);
        bytes[0] = 0xec;
        bytes[1..9].copy_from_slice(&length.to_be_bytes());
    };
    for has_second_seek_head in [false, true] {
        let source = workspace
            .generate_source("a.mkv", &format!("{letterbox} -color_range tv -write_crc32 0"));
        patch_file(&source, b"\x55\xb0\x84", 0, b"\x54\xbb\x84\0\0\0\x10");
        let mut bytes = fs::read(&source).unwrap();
        let find_id = |id: &[u8; 4], start: usize| {
            start + bytes[start..].windows(4).position(|window| window == id).unwrap()
        };
        // ffmpeg writes SeekHead, Void, Info, Tracks and Tags, in this order.
        let segment_start = find_id(segment_id, 0) + 12;
        let seek_head_end = segment_start + 5 + usize::from(bytes[segment_start + 4] & 0x7f);
        let tracks_start = find_id(tracks_id, seek_head_end);
        let tracks = tracks_start..find_id(b"\x12\x54\xc3\x67", tracks_start);

        let mut seek_head = create_seek_head(tracks_id, bytes.len() - segment_start);
        bytes.extend_from_within(tracks.clone());
        overwrite_with_void(&mut bytes[tracks]);
        if has_second_seek_head {
            let position = bytes.len() - segment_start;
            bytes.extend(seek_head);
            seek_head = create_seek_head(seek_head_id, position);
        }
        bytes[segment_start..][..seek_head.len()].copy_from_slice(&seek_head);
        overwrite_with_void(&mut bytes[segment_start + seek_head.len()..seek_head_end]);
        let segment_length = (bytes.len() - segment_start) as u64 | 1 << 56;
        bytes[segment_start - 8..segment_start].copy_from_slice(&segment_length.to_be_bytes());
        fs::write(&source, bytes).unwrap();

        let pixels = read_pixels(&workspace, &source, "trim=end_frame=1");
        assert_eq!(pixels.len(), 64 * 32, "has_second_seek_head: {has_second_seek_head}");
        assert!(pixels.iter().all(|pixel| *pixel > 200));
    }
}

/// Firefox and MPEG-TS ignore the boxes of the MP4 header.
#[test]
fn declares_colors_and_aspect_ratio_in_the_bitstream_of_a_copy() {
    let workspace = Workspace::new();
    workspace.generate_source("square.mp4", "-f lavfi -i testsrc2=s=160x90:d=1");
    let source = workspace.generate_source("a.mp4", "-i square.mp4 -c copy -aspect 64:27");
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_note(&film, "video: copied");
    workspace.export_film(&film);
    let bitstream = workspace.generate_source("a.h264", "-i export.mp4 -c copy");
    let entries =
        workspace.probe_entries(&bitstream, "-show_entries stream=sample_aspect_ratio,color_space");
    assert_eq!(entries, ["4:3,smpte170m"]);
}

/// mkvmerge declares the display size of the uncropped picture, unless it is given another.
#[test]
fn keeps_the_pixel_ratio_of_a_cropped_anamorphic_matroska_file() {
    let workspace = Workspace::new();
    let [top_id, left_id] = [0xbb, 0xcc];
    // The coded picture is 64x48, and its pixels are twice as wide as they are high.
    for (codec, margin_id, [width, height], expected_size) in [
        ("libx264", top_id, [128, 48], "128,32"),
        ("libx264", top_id, [128, 32], "128,32"),
        ("libx264", left_id, [128, 48], "96,48"),
        ("libx264", left_id, [96, 48], "96,48"),
        ("libvpx-vp9", top_id, [128, 48], "128,32"),
        ("libvpx-vp9", top_id, [128, 32], "128,32"),
        ("libx264", top_id, [8, 3], "128,32"),
    ] {
        let picture = "-f lavfi -i color=white:s=64x48:d=0.2,setsar=2";
        let source =
            workspace.generate_source("a.mkv", &format!("{picture} -c:v {codec} -write_crc32 0"));
        // Replaces `DisplayWidth` and `DisplayHeight`, and `DisplayUnit` with a margin of 16.
        let elements =
            [0x54, 0xb0, 0x81, width, 0x54, 0xba, 0x81, height, 0x54, margin_id, 0x81, 16];
        patch_file(&source, b"\x54\xb0\x81\x08\x54\xba\x81\x03\x54\xb2", 0, &elements);
        let film = package_once(&source, &PackageOptions::default()).unwrap();
        let size = workspace
            .probe_entries(&workspace.export_film(&film), "-show_entries stream=width,height");
        assert_eq!(size, [expected_size], "{codec}, {width}x{height}");
        assert!(!film.notes.concat().contains("ambiguous"), "{:?}", film.notes);
    }
}

/// ffmpeg declares only an aspect ratio, which mkvmerge keeps when it adds a crop.
#[test]
fn notes_an_ambiguous_display_size_of_a_cropped_matroska_file() {
    let workspace = Workspace::new();
    let picture = "-f lavfi -i color=white:s=64x48:d=0.2,setsar=2 -c:v libvpx-vp9 -write_crc32 0";
    let source = workspace.generate_source("a.mkv", picture);
    // Replaces `DisplayUnit` with a `PixelCropTop` of 16.
    patch_file(&source, b"\x54\xb0\x81\x08\x54\xba\x81\x03\x54\xb2", 8, b"\x54\xbb\x81\x10");
    let film = package_once(&source, &PackageOptions::default()).unwrap();
    assert_note(&film, "ambiguous display size 8x3");
    let size =
        workspace.probe_entries(&workspace.export_film(&film), "-show_entries stream=width,height");
    assert_eq!(size, ["86,32"]);
}

#[test]
fn refuses_an_orientation_that_only_the_bitstream_declares() {
    let workspace = Workspace::new();
    for (change, is_refused) in
        [("rotate=90", true), ("flip=horizontal", true), ("rotate=0", false)]
    {
        let filter = format!("-bsf:v h264_metadata=display_orientation=insert:{change}");
        let source = workspace.generate_source("a.mp4", &format!("-f lavfi -i color=d=1 {filter}"));
        let error = package_once(&source, &PackageOptions::default()).err();
        let actual = error.map(|error| error.to_string().contains("SEI message"));
        assert_eq!(actual, is_refused.then_some(true), "{change}");
        let options = PackageOptions { packaging_version: Some(2), ..Default::default() };
        assert_note(&package_once(&source, &options).unwrap(), "video: copied");
    }
}
