//! Small files that other processes read.

use std::{
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use blindcast_native::get_wall_time;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

const BACKUP_TIME_FILE_NAME: &str = "backup-time-v1.json";

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    write_file_with(path, |file| Ok(file.write_all(content)?))
}

/// Like [`write_file`], with the content that `write_content` leaves in a temporary file.
pub fn write_file_with(
    path: &Path,
    write_content: impl FnOnce(&mut NamedTempFile) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let write = || {
        // The parent of a bare file name is the empty path, which cannot be opened.
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no parent")?;
        let mut file = NamedTempFile::new_in(directory)?;
        write_content(&mut file)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(fs::File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the absolute path to rename a file to, so that it replaces neither a symbolic link nor a device.
pub fn resolve_output_path(path: &Path) -> anyhow::Result<PathBuf> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    ensure!(!path.is_symlink(), "output {path:?} is a symbolic link to a missing file");
    ensure!(path.is_file() || !path.exists(), "output {path:?} is not a regular file");
    Ok(path)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_file(path, &serde_json::to_vec_pretty(value)?)
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_file(path, toml::to_string(value)?.as_bytes())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Records in `data_directory` that a backup of it has just been completed.
pub fn record_backup_time(data_directory: &Path) -> anyhow::Result<()> {
    write_file_with(&data_directory.join(BACKUP_TIME_FILE_NAME), |file| {
        // The service reads it, and another user, such as root, may have made the backup.
        file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
        Ok(serde_json::to_writer(file, &get_wall_time().to_unix_seconds())?)
    })
}

/// Returns the Unix time of the latest [`record_backup_time`], or 0.
pub fn read_backup_time_s(data_directory: &Path) -> u64 {
    read_json(&data_directory.join(BACKUP_TIME_FILE_NAME)).unwrap_or(0)
}
