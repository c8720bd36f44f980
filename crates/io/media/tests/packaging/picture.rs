//! Orientation, aspect ratio and interlacing. `web/tests/ingest.test.js` checks the colors.

use std::path::Path;

use blindcast_media::PackageOptions;

use crate::support::{Workspace, patch_file};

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
