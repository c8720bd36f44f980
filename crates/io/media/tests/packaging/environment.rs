//! A failure of the machine fails the command, and is never taken for a property of the source.
//!
//! Each test runs itself again in a child process whose `PATH` starts with wrappers of ffmpeg and ffprobe.

use std::{os::unix::fs::PermissionsExt, process::Command};

use blindcast_media::{PackageOptions, WorkDirectory, package_film};

use crate::support::{AUDIO, H264, VIDEO, Workspace, assert_note};

const FAULT_VARIABLE: &str = "BLINDCAST_TEST_FAULT_PATH";

/// Runs the shell commands in the fault file, if there is one, and then the real program. If the
/// wrapper's standard error is a file, it is discarded, as on a full disk.
const WRAPPER: &str = r#"#!/bin/sh
PATH=${PATH#*:}
if [ -f "$BLINDCAST_TEST_FAULT_PATH" ]; then
    if [ -f /dev/stderr ]; then exec 2>/dev/null; fi
    . "$BLINDCAST_TEST_FAULT_PATH"
fi
exec "${0##*/}" "$@"
"#;

/// Returns the path of the fault file in the child process, and `None` after the child has passed.
fn enter_child_process() -> Option<String> {
    if let Ok(path) = std::env::var(FAULT_VARIABLE) {
        return Some(path);
    }
    let workspace = Workspace::new();
    let wrapper = workspace.write_file("ffmpeg", WRAPPER);
    std::fs::set_permissions(&wrapper, PermissionsExt::from_mode(0o755)).unwrap();
    std::fs::hard_link(&wrapper, workspace.get_path("ffprobe")).unwrap();
    let directory = wrapper.parent().unwrap().display();
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("PATH", format!("{directory}:{}", std::env::var("PATH").unwrap()))
        .env(FAULT_VARIABLE, workspace.get_path("fault"))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("1 passed"), "{report}");
    None
}

#[test]
fn fails_instead_of_encoding_when_the_machine_interrupts_a_copy() {
    let Some(fault_path) = enter_child_process() else { return };
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", &format!("{VIDEO} {AUDIO} {H264} -t 2"));
    let (options, work) = (PackageOptions::default(), WorkDirectory::create_temporary().unwrap());
    for stream_index in [0, 1] {
        for (fault, expected) in [
            ("echo 'av_write_frame(): No space left on device' >&2; exit 1", "No space left"),
            ("echo 'av_write_frame(): Input/output error' >&2; exit 1", "Input/output error"),
            ("kill -KILL $$", "SIGKILL"),
            ("exit 255", "255"),
        ] {
            let script = format!(r#"case "$*" in *"0:{stream_index} -c copy"*) {fault};; esac"#);
            std::fs::write(&fault_path, script).unwrap();
            let error = package_film(&source, &options, &work, &|_| {}).err().expect(fault);
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
    std::fs::remove_file(fault_path).unwrap();
    assert_note(&package_film(&source, &options, &work, &|_| {}).unwrap(), "video: copied");
}

#[test]
fn keeps_no_step_whose_last_write_failed() {
    let Some(fault_path) = enter_child_process() else { return };
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mkv", &format!("{VIDEO} -t 2 -c:v mpeg4"));
    let (options, work) = (PackageOptions::default(), WorkDirectory::create_temporary().unwrap());
    let script = r#"case "$*" in *libx264*)
        ffmpeg "$@"; head -c 9000 0 > part; mv part 0
        echo 'Error writing trailer of file:0: No space left on device' >&2; exit 0;;
    esac"#;
    std::fs::write(&fault_path, script).unwrap();
    let error = package_film(&source, &options, &work, &|_| {}).err().unwrap();
    assert!(error.to_string().contains("No space left on device"), "{error}");
    std::fs::remove_file(fault_path).unwrap();
    package_film(&source, &options, &work, &|_| {}).unwrap();
}

#[test]
fn decodes_every_frame_of_a_video_once() {
    let Some(fault_path) = enter_child_process() else { return };
    let workspace = Workspace::new();
    let script = r#"case "$*" in *-skip_frame*) ;; *pix_fmt,sample_aspect_ratio*|*libx264*)
        printf . >> "$BLINDCAST_TEST_FAULT_PATH.passes";;
    esac"#;
    let hevc = "-c:v libx265 -x265-params log-level=error:open-gop=0";
    for (name, encoder, expected_note) in [
        ("hevc.mp4", hevc, "video: copied"),
        ("h264.mp4", H264, "video: copied"),
        ("vp9.webm", "-c:v libvpx-vp9", "video: copied"),
        ("422.mp4", "-c:v libx264 -pix_fmt yuv422p", "video: re-encoded"),
    ] {
        let source = workspace.generate_source(name, &format!("{VIDEO} {encoder} -t 2"));
        let passes_path = format!("{fault_path}.passes");
        std::fs::write(&passes_path, "").unwrap();
        std::fs::write(&fault_path, script).unwrap();
        let options =
            PackageOptions { renditions: vec!["64p".parse().unwrap()], ..Default::default() };
        let work = WorkDirectory::create_temporary().unwrap();
        assert_note(&package_film(&source, &options, &work, &|_| {}).unwrap(), expected_note);
        std::fs::remove_file(&fault_path).unwrap();
        assert_eq!(std::fs::read(passes_path).unwrap().len(), 1, "{name}");
    }
}

#[test]
fn a_change_of_size_between_keyframes_prevents_a_copy() {
    let Some(fault_path) = enter_child_process() else { return };
    let source_options = "-f lavfi -i testsrc2=s=320x192:r=25:d=1 -c:v libsvtav1 \
        -svtav1-params resize-mode=1:resize-denom=16:resize-kf-denom=8";
    let workspace = Workspace::new();
    let source = workspace.generate_source("a.mp4", source_options);
    // The AV1 decoder of ffmpeg 5 ignores `-skip_frame`.
    let script = r#"case "$*" in *-skip_frame*) ffprobe "$@" | grep key_frame=1; exit;; esac"#;
    std::fs::write(&fault_path, script).unwrap();
    // An encoder finds the change, or without renditions a pass of its own.
    for no_renditions in [false, true] {
        let options = PackageOptions { no_renditions, ..Default::default() };
        let work = WorkDirectory::create_temporary().unwrap();
        assert_note(&package_film(&source, &options, &work, &|_| {}).unwrap(), "video: re-encoded");
    }
}
