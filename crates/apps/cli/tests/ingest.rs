//! `upload` compares each packaged track with its source before it saves anything.

mod support;

use std::{env, fs, os::unix::fs::PermissionsExt};

use support::{Cluster, run_program};

/// Runs the next ffmpeg on `PATH`, and adds `$FAULT_OPTIONS` to each track's output options.
const FAULTY_FFMPEG: &str = r#"#!/bin/bash
arguments=()
for argument; do
  [[ $argument == -movflags ]] && arguments+=($FAULT_OPTIONS)
  arguments+=("$argument")
done
PATH=${PATH#*:} exec ffmpeg "${arguments[@]}"
"#;

#[test]
fn refuses_a_track_that_differs_from_its_source() {
    let cluster = Cluster::start(1, 3);
    let sources = "-f lavfi -i testsrc2=s=160x90:d=2 -f lavfi -i sine=r=48000:d=2 -bf 0 {}";
    run_program("ffmpeg", sources, &[&cluster.get_path("film.mp4")]);
    let script_path = cluster.get_path("ffmpeg");
    fs::write(&script_path, FAULTY_FFMPEG).unwrap();
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o755)).unwrap();
    let search_path = format!("{}:{}", cluster.get_path("").display(), env::var("PATH").unwrap());
    for (options, expected) in [
        ("-bsf:v noise=drop=eq(n\\,20)", "expected 50 frames, actual 49"),
        ("-bsf:v setts=ts=2*TS", "expected a frame at 0.040 s"),
        ("-bsf:a noise=drop=gt(n\\,20)", "audio frames"),
    ] {
        let mut command = cluster.create_command(&["upload", "film.mp4"]);
        command.env("PATH", &search_path).env("FAULT_OPTIONS", options);
        let output = command.env("TMPDIR", cluster.get_path("")).output().unwrap();
        let message = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && message.contains(expected), "{options}: {message}");
    }
    assert_eq!(cluster.run_command(&["list"])["titles"].as_array().unwrap().len(), 0);

    // A refused track is not kept as a finished step.
    let mut command = cluster.create_command(&["upload", "film.mp4"]);
    let output = command.env("TMPDIR", cluster.get_path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
