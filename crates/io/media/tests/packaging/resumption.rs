//! Encoding continues after an interruption.

use std::{
    collections::BTreeSet,
    os::unix::fs::{DirEntryExt, FileExt},
    panic::catch_unwind,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
};

use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{
    MediaError, PackageOptions, PackagedFilm, PackagingProgress, WorkDirectory, package_film,
};

use crate::support::{Workspace, package_once};

fn generate_three_spans(workspace: &Workspace) -> PathBuf {
    workspace.generate_source("a.mkv", "-f lavfi -i testsrc2=s=32x32:d=45 -c:v mpeg4")
}

fn open_work_directory(workspace: &Workspace) -> WorkDirectory {
    std::fs::create_dir_all(workspace.get_path("work")).unwrap();
    WorkDirectory::open_in(&workspace.get_path("work"), b"fingerprint").unwrap()
}

fn read_video(film: &PackagedFilm) -> Vec<Vec<u8>> {
    let segments = (0..film.metadata.timeline.get_segment_count()).map(SegmentIndex);
    segments.map(|segment| film.read_segment(TrackIndex(0), segment).unwrap()).collect()
}

/// Returns the inode of each finished step.
fn list_steps(workspace: &Workspace) -> BTreeSet<u64> {
    let directories = workspace.get_path("work").read_dir().unwrap();
    let steps = directories.flat_map(|entry| entry.unwrap().path().read_dir().unwrap());
    steps.map(|entry| entry.unwrap().ino()).collect()
}

#[test]
fn repeats_no_finished_step_and_gives_the_same_segments() {
    let workspace = Workspace::new();
    let (source, options) = (generate_three_spans(&workspace), PackageOptions::default());
    let interrupt = |progress: PackagingProgress| {
        assert!(progress.stage != "Encoding" || progress.ratio < 0.999, "interrupted");
    };
    let run = || package_film(&source, &options, &open_work_directory(&workspace), &interrupt);
    assert!(catch_unwind(run).is_err());
    let finished_steps = list_steps(&workspace);

    let work = open_work_directory(&workspace);
    let resumed = package_film(&source, &options, &work, &|_| {}).unwrap();
    let all_steps = list_steps(&workspace);
    assert!((1..all_steps.len()).contains(&finished_steps.len()));
    assert!(all_steps.is_superset(&finished_steps));
    assert_eq!(read_video(&resumed), read_video(&package_once(&source, &options).unwrap()));

    // No speed is measured, because no process runs.
    package_film(&source, &options, &work, &|progress| assert_eq!(progress.remaining, None))
        .unwrap();
    work.remove();
    assert!(list_steps(&workspace).is_empty());
}

#[test]
fn keeps_nothing_that_was_read_while_the_source_changed() {
    let workspace = Workspace::new();
    let source = generate_three_spans(&workspace);
    let is_changed = AtomicBool::new(false);
    let change_source = |_| {
        if !is_changed.swap(true, Ordering::Relaxed) {
            let file = std::fs::File::options().write(true).open(&source).unwrap();
            let modified = file.metadata().unwrap().modified().unwrap();
            file.write_all_at(b"changed", 20_000).unwrap();
            file.set_modified(modified).unwrap();
        }
    };
    let work = open_work_directory(&workspace);
    let result = package_film(&source, &PackageOptions::default(), &work, &change_source);
    assert!(matches!(result, Err(MediaError::SourceChanged { .. })));
    assert!(list_steps(&workspace).is_empty());
}
