//! An output file that appears under its name only when it is complete.

use std::{
    fs::{File, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use tempfile::NamedTempFile;

/// Dropping it removes the temporary file and leaves an existing file untouched.
pub(super) struct OutputFile {
    temporary: NamedTempFile,
    path: PathBuf,
}

impl OutputFile {
    pub(super) fn create(path: &Path) -> anyhow::Result<Self> {
        // Renaming would replace a symbolic link or a device instead of writing to it.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        ensure!(path.is_file() || !path.exists(), "output {path:?} is not a regular file");
        let directory = path.parent().expect("only the root directory has no parent");
        let default_permissions = Permissions::from_mode(0o666);
        let temporary = tempfile::Builder::new()
            .prefix(".blindcast-")
            .permissions(path.metadata().map_or(default_permissions, |old| old.permissions()))
            .tempfile_in(directory)
            .with_context(|| format!("cannot create output {path:?}"))?;
        Ok(Self { temporary, path })
    }

    pub(super) fn get_temporary_path(&self) -> &Path {
        self.temporary.path()
    }

    pub(super) fn get_file(&self) -> &File {
        self.temporary.as_file()
    }

    /// Returns the file's length.
    pub(super) fn commit(self) -> anyhow::Result<u64> {
        let Self { temporary, path } = self;
        let file = temporary.persist(&path).with_context(|| format!("cannot write {path:?}"))?;
        Ok(file.metadata()?.len())
    }
}
