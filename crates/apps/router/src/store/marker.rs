//! Detection of a data directory that was copied back from a backup.
//!
//! The log names an empty marker file by its inode and creation time, which no copy preserves. A
//! running router keeps replacing the marker, so an old log that is written over the current one
//! names a file that no longer exists. The rollback of a whole volume is left to `rollback_stamp`.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use blindcast_protocol::RouterId;
use serde::{Deserialize, Serialize};

use super::files::sync_directory;

pub(super) const MARKER_PREFIX: &str = "marker-";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Marker {
    pub(super) router: RouterId,
    pub(super) file_name: String,
    inode: u64,
    /// `None` on a file system that does not record it.
    created: Option<SystemTime>,
}

impl Marker {
    pub(super) fn create(directory: &Path, router: RouterId) -> io::Result<Self> {
        let file_name = format!("{MARKER_PREFIX}{:016x}", rand::random::<u64>());
        fs::File::create_new(directory.join(&file_name))?.sync_all()?;
        sync_directory(directory)?;
        Self::read(directory, router, file_name)
    }

    fn read(directory: &Path, router: RouterId, file_name: String) -> io::Result<Self> {
        let metadata = fs::metadata(directory.join(&file_name))?;
        Ok(Self { router, file_name, inode: metadata.ino(), created: metadata.created().ok() })
    }

    pub(super) fn is_present(&self, directory: &Path) -> bool {
        Self::read(directory, self.router, self.file_name.clone()).is_ok_and(|file| file == *self)
    }
}
