//! An output file that appears under its name only when it is complete.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;
use blindcast_media::WorkDirectory;
use tempfile::TempDir;

/// Dropping it removes the temporary file and leaves an existing file untouched.
pub(super) struct OutputFile {
    scratch: TempDir,
    work: WorkDirectory,
    path: PathBuf,
}

impl OutputFile {
    pub(super) fn create(path: &Path) -> anyhow::Result<Self> {
        let path = blindcast_process::files::resolve_output_path(path)?;
        let directory = path.parent().expect("only the root directory has no parent");
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let (scratch, work) = WorkDirectory::open_in(directory, name)
            .and_then(|work| Ok((work.create_scratch()?, work)))
            .with_context(|| format!("cannot create output {path:?}"))?;
        Ok(Self { scratch, work, path })
    }

    pub(super) fn get_temporary_path(&self) -> PathBuf {
        self.scratch.path().join("output")
    }

    /// Returns a directory beside the output, whose files remain until some run commits it.
    pub(super) fn get_work_directory(&self) -> &Path {
        self.work.get_path()
    }

    /// Makes `bytes` the output, and returns their length.
    pub(super) fn commit_bytes(&self, bytes: &[u8]) -> anyhow::Result<u64> {
        let path = self.get_temporary_path();
        fs::write(&path, bytes).with_context(|| format!("cannot write {:?}", self.path))?;
        self.commit_file(&path)
    }

    /// Moves `source`, which is within the work directory, to the output. Returns its length.
    pub(super) fn commit_file(&self, source: &Path) -> anyhow::Result<u64> {
        let file = fs::File::open(source)?;
        if let Ok(previous) = self.path.metadata() {
            // Some file systems have no permissions.
            let _ = fs::set_permissions(source, previous.permissions());
        }
        let length = source.metadata()?.len();
        let rename_durably = || {
            file.sync_all()?;
            fs::rename(source, &self.path)?;
            // Some file systems and modes do not permit this. The output is then complete or absent.
            let _ = self.path.parent().map(|path| fs::File::open(path)?.sync_all());
            std::io::Result::Ok(())
        };
        rename_durably().with_context(|| format!("cannot write {:?}", self.path))?;
        self.work.remove();
        Ok(length)
    }
}
