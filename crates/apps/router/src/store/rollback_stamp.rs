//! Proof that the Raft log has not been rolled back since the machine started.
//!
//! Nothing on a volume reveals the rollback of that whole volume. So each log transaction stores a
//! random stamp, which the router copies to a file in shared memory before it acknowledges the
//! transaction. That file outlives the process, but no reboot, and no volume snapshot contains it.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, Write},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

const STAMP_FILE_DIRECTORY: &str = "/dev/shm";
/// Every release uses this name, so that an upgrade does not count as a reboot.
const STAMP_FILE_PREFIX: &str = "blindcast-witness-";

type Stamp = [u8; 16];

/// The log's record. A process that ends after a commit leaves `previous` in the stamp file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stamps {
    previous: Stamp,
    latest: Stamp,
}

pub(super) enum Evidence {
    /// The log has every transaction that the router acknowledged.
    Current(StampFile),
    RolledBack,
    /// The machine has restarted, or the log has no stamps.
    Absent,
}

/// A file that holds the latest stamp, then the path of its data directory.
pub(super) struct StampFile {
    file: File,
    stamp: Stamp,
}

fn get_stamp_file_path(data_directory: &Path) -> PathBuf {
    let hash = blake3::hash(data_directory.as_os_str().as_bytes()).to_hex();
    Path::new(STAMP_FILE_DIRECTORY).join(format!("{STAMP_FILE_PREFIX}{}", &hash[..32]))
}

impl StampFile {
    /// Compares the stamp file of `data_directory` with the `stamps` of its log.
    pub(super) fn open(data_directory: &Path, stamps: Option<Stamps>) -> Evidence {
        let read_stamp_file = || {
            let path = get_stamp_file_path(&data_directory.canonicalize()?);
            let (file, mut stamp) = (File::options().read(true).write(true).open(path)?, [0; 16]);
            file.read_exact_at(&mut stamp, 0)?;
            io::Result::Ok(Self { file, stamp })
        };
        match stamps.zip(read_stamp_file().ok()) {
            None => Evidence::Absent,
            Some((stamps, stamp_file))
                if [stamps.previous, stamps.latest].contains(&stamp_file.stamp) =>
            {
                Evidence::Current(stamp_file)
            }
            Some(_) => Evidence::RolledBack,
        }
    }

    /// Replaces the stamp file of `data_directory` with one that matches no log.
    pub(super) fn create(data_directory: &Path) -> io::Result<Self> {
        remove_orphans()?;
        let (data_directory, stamp) = (data_directory.canonicalize()?, rand::random::<Stamp>());
        let mut file = tempfile::NamedTempFile::new_in(STAMP_FILE_DIRECTORY)?;
        file.write_all(&[&stamp, data_directory.as_os_str().as_bytes()].concat())?;
        Ok(Self { file: file.persist(get_stamp_file_path(&data_directory))?, stamp })
    }

    /// Returns the record for the log's next transaction.
    pub(super) fn generate_stamps(&self) -> Stamps {
        Stamps { previous: self.stamp, latest: rand::random() }
    }

    /// Call it after the transaction with `stamps` has committed, and before acknowledging it.
    pub(super) fn record_commit(&mut self, stamps: Stamps) -> io::Result<()> {
        self.stamp = stamps.latest;
        self.file.write_all_at(&self.stamp, 0)
    }
}

/// Removes the stamp files of deleted data directories. Removing a stamp file is always safe.
fn remove_orphans() -> io::Result<()> {
    for entry in fs::read_dir(STAMP_FILE_DIRECTORY)?.flatten() {
        let is_stamp_file = entry.file_name().as_bytes().starts_with(STAMP_FILE_PREFIX.as_bytes())
            && entry.file_type().is_ok_and(|kind| kind.is_file());
        // The files of other users can be neither read nor removed.
        if is_stamp_file
            && let Ok(bytes) = fs::read(entry.path())
            && let Some(directory) = bytes.get(size_of::<Stamp>()..)
            && matches!(fs::exists(OsStr::from_bytes(directory)), Ok(false))
        {
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_log_with_every_recorded_commit() {
        let directory = tempfile::tempdir().unwrap();
        let open = |stamps| StampFile::open(directory.path(), stamps);
        let mut stamp_file = StampFile::create(directory.path()).unwrap();
        let first = stamp_file.generate_stamps();
        stamp_file.record_commit(first).unwrap();
        let second = stamp_file.generate_stamps();
        assert!(matches!(open(Some(first)), Evidence::Current(_)));
        assert!(matches!(open(Some(second)), Evidence::Current(_)));
        stamp_file.record_commit(second).unwrap();
        assert!(matches!(open(Some(first)), Evidence::RolledBack));
        assert!(matches!(open(None), Evidence::Absent));
    }

    #[test]
    fn removes_the_stamp_file_of_a_deleted_directory() {
        let [deleted, kept] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = get_stamp_file_path(&deleted.path().canonicalize().unwrap());
        StampFile::create(deleted.path()).unwrap();
        assert!(path.exists());
        drop(deleted);
        StampFile::create(kept.path()).unwrap();
        assert!(!path.exists());
    }
}
