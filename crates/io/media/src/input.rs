//! A file that ffmpeg reads, and the resumable steps that depend on its content.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::{
    MediaError, WorkDirectory,
    ffmpeg::{Invocation, compute_step_key, run_pipeline},
};

/// Demuxers for sources. Playlist formats are absent, because they would open other files.
const FORMATS: &str =
    "mov,matroska,avi,mpegts,mpeg,mxf,flv,ogg,asf,dv,wav,w64,aiff,caf,flac,mp3,aac,ac3,eac3,dts";

#[derive(Clone)]
pub(crate) struct Input {
    /// Absolute, because ffmpeg runs in its output directory.
    pub(crate) path: PathBuf,
    /// The owner's file. It differs from `path` if that is a remux of it.
    pub(crate) original_path: PathBuf,
    pub(crate) work: WorkDirectory,
    /// Distinguishes this input's steps from those of the other inputs in `work`.
    name: String,
    change_stamp: (u64, i64, i64),
}

/// Returns the inode and its change time, which a writer cannot set back.
fn get_change_stamp(metadata: &std::fs::Metadata) -> (u64, i64, i64) {
    (metadata.ino(), metadata.ctime(), metadata.ctime_nsec())
}

impl Input {
    pub(crate) fn open(name: &str, path: &Path, work: &WorkDirectory) -> Result<Self, MediaError> {
        let unreadable = |cause| MediaError::Unreadable { path: path.into(), cause };
        let metadata = path.metadata().map_err(unreadable)?;
        if !metadata.is_file() {
            return Err(unreadable(io::Error::other("not a regular file")));
        }
        let path = std::path::absolute(path).map_err(unreadable)?;
        Ok(Self {
            original_path: path.clone(),
            path,
            work: work.clone(),
            name: name.into(),
            change_stamp: get_change_stamp(&metadata),
        })
    }

    /// Returns the input for `path`, a remux of this one.
    pub(crate) fn open_remux(&self, path: PathBuf) -> Self {
        Self { path, name: format!("{} remux", self.name), ..self.clone() }
    }

    pub(crate) fn add_to(&self, invocation: Invocation) -> Invocation {
        invocation.add_input(&self.path, FORMATS)
    }

    /// Like `WorkDirectory::run_step`, but keeps no result that may come from other content.
    /// `run` receives `pipeline`, which reads this input.
    pub(crate) fn run_step<P: AsRef<[Invocation]>>(
        &self,
        pipeline: P,
        run: impl FnOnce(P, &Path) -> Result<(), MediaError>,
    ) -> Result<PathBuf, MediaError> {
        self.work.run_step(&compute_step_key(&self.name, pipeline.as_ref())?, |directory| {
            let result = run(pipeline, directory);
            let metadata = self.original_path.metadata();
            if !metadata.is_ok_and(|metadata| get_change_stamp(&metadata) == self.change_stamp) {
                return Err(MediaError::SourceChanged { path: self.original_path.clone() });
            }
            result
        })
    }

    /// Runs `pipeline` as a step, and returns the directory of its output files.
    pub(crate) fn run_encoding(
        &self,
        pipeline: Vec<Invocation>,
        action: &str,
        report_time: &mut dyn FnMut(i64),
    ) -> Result<PathBuf, MediaError> {
        self.run_step(pipeline, |pipeline, directory| {
            run_pipeline(pipeline, directory, action, report_time).map(drop)
        })
    }
}
