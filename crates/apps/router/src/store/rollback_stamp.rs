//! Proof that the Raft log has not been rolled back since the machine started.
//!
//! Nothing on a volume reveals the rollback of that whole volume. So each log transaction stores a
//! random stamp, which the router copies to a file in shared memory before it acknowledges the
//! transaction. That file outlives the process, but no reboot, and no volume snapshot contains it.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, fchown},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::RouterConfig;

const STAMP_FILE_DIRECTORY: &str = "/dev/shm";
/// Every release uses this prefix, so that an upgrade does not count as a reboot.
const STAMP_FILE_PREFIX: &str = "blindcast-witness-";

/// Time for which the stamp file of a missing directory is kept, in case that is being moved.
const MIN_ORPHAN_AGE: Duration = Duration::from_secs(3600);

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

/// Where a router's stamp file is. Its name follows the router, so that a moved directory keeps its
/// proof, and a former one loses it.
pub(super) struct StampLocation {
    path: PathBuf,
    data_directory: PathBuf,
}

impl StampLocation {
    pub(super) fn new(config: &RouterConfig) -> io::Result<Self> {
        let key = blake3::derive_key("blindcast v1 stamp name", config.cluster_secret.as_bytes());
        let router = format!("{} {}", config.id.0, config.listen_address);
        let hash = blake3::keyed_hash(&key, router.as_bytes()).to_hex();
        let path =
            Path::new(STAMP_FILE_DIRECTORY).join(format!("{STAMP_FILE_PREFIX}{}", &hash[..32]));
        Ok(Self { path, data_directory: config.data_directory.canonicalize()? })
    }

    /// Falls back to the file that the directory had under an earlier release or configuration.
    fn find_path(&self) -> io::Result<PathBuf> {
        if fs::exists(&self.path)? {
            return Ok(self.path.clone());
        }
        let file = list_stamp_files()?.find(|(_, directory)| *directory == self.data_directory);
        Ok(file.ok_or(io::ErrorKind::NotFound)?.0)
    }

    /// Compares the stamp file with the `stamps` of the log.
    pub(super) fn open_file(&self, stamps: Option<Stamps>) -> Evidence {
        let read_stamp = || {
            let mut stamp = [0; 16];
            File::open(self.find_path()?)?.read_exact_at(&mut stamp, 0).map(|()| stamp)
        };
        match stamps.zip(read_stamp().ok()) {
            None => Evidence::Absent,
            Some((stamps, stamp)) if [stamps.previous, stamps.latest].contains(&stamp) => {
                self.write_file(stamp).map_or(Evidence::Absent, Evidence::Current)
            }
            Some(_) => Evidence::RolledBack,
        }
    }

    /// Replaces the stamp file with one that matches no log.
    pub(super) fn create_file(&self) -> io::Result<StampFile> {
        self.write_file(rand::random())
    }

    /// Like [`Self::create_file`], if there is a stamp file.
    pub(super) fn revoke_stamp(&self) {
        if let Ok(path) = self.find_path()
            && self.create_file().is_err()
        {
            fs::remove_file(path).ok();
        }
    }

    /// Lets the first start in this boot prove that the log with `marker_name` is new. A bootstrap
    /// may run as root before the router's user owns the directory, and that user could not replace
    /// a stamp file.
    pub(super) fn create_bootstrap_file(&self, marker_name: &str) -> io::Result<()> {
        fs::remove_file(&self.path).ok();
        File::create(get_bootstrap_path(marker_name)).map(drop)
    }

    /// Returns whether the log with `marker_name` was created in this boot, and has had no stamp.
    pub(super) fn take_bootstrap_file(&self, marker_name: &str) -> bool {
        let path = get_bootstrap_path(marker_name);
        let is_new = path.exists() && self.find_path().is_err();
        fs::remove_file(path).ok();
        is_new
    }

    /// Also removes the directory's other stamp files and the orphans, which is always safe.
    fn write_file(&self, stamp: Stamp) -> io::Result<StampFile> {
        let mut file = tempfile::NamedTempFile::new_in(STAMP_FILE_DIRECTORY)?;
        file.write_all(&[&stamp, self.data_directory.as_os_str().as_bytes()].concat())?;
        // An offline command may run as root, whose file the router's user could not replace. The
        // call fails for other users, who keep their own file.
        fchown(&file, Some(fs::metadata(&self.data_directory)?.uid()), None).ok();
        let file = file.persist(&self.path)?;
        for (path, directory) in list_stamp_files()?.filter(|(path, _)| *path != self.path) {
            if directory == self.data_directory || is_orphan(&path, &directory) {
                fs::remove_file(path).ok();
            }
        }
        Ok(StampFile { file, stamp })
    }
}

impl StampFile {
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

fn get_bootstrap_path(marker_name: &str) -> PathBuf {
    Path::new(STAMP_FILE_DIRECTORY).join(format!("blindcast-bootstrap-{marker_name}"))
}

/// Returns the path and the data directory of each stamp file. Those of other users are unreadable.
fn list_stamp_files() -> io::Result<impl Iterator<Item = (PathBuf, PathBuf)>> {
    let entries = fs::read_dir(STAMP_FILE_DIRECTORY)?.flatten().filter(|entry| {
        entry.file_name().as_bytes().starts_with(STAMP_FILE_PREFIX.as_bytes())
            && entry.file_type().is_ok_and(|kind| kind.is_file())
    });
    Ok(entries.filter_map(|entry| {
        let bytes = fs::read(entry.path()).ok()?;
        Some((entry.path(), OsStr::from_bytes(bytes.get(size_of::<Stamp>()..)?).into()))
    }))
}

fn is_orphan(path: &Path, data_directory: &Path) -> bool {
    let read_age = || fs::metadata(path).ok()?.modified().ok()?.elapsed().ok();
    matches!(fs::exists(data_directory), Ok(false)) && read_age() >= Some(MIN_ORPHAN_AGE)
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use blindcast_protocol::RouterId;

    use super::*;
    use crate::Secret;

    fn create_location(directory: &Path, secret: &Secret) -> StampLocation {
        let address = ([127, 0, 0, 1], 1).into();
        let config = RouterConfig::new(RouterId(0), directory.into(), address, secret.clone());
        StampLocation::new(&config).unwrap()
    }

    fn record_commit(stamp_file: &mut StampFile) -> Option<Stamps> {
        let stamps = stamp_file.generate_stamps();
        stamp_file.record_commit(stamps).unwrap();
        Some(stamps)
    }

    #[test]
    fn accepts_only_a_log_with_every_recorded_commit() {
        let directory = tempfile::tempdir().unwrap();
        let location = create_location(directory.path(), &Secret::generate());
        let open = |stamps| location.open_file(stamps);
        let mut stamp_file = location.create_file().unwrap();
        let first = record_commit(&mut stamp_file);
        let second = stamp_file.generate_stamps();
        assert!(matches!(open(first), Evidence::Current(_)));
        let Evidence::Current(mut stamp_file) = open(Some(second)) else { panic!("not current") };
        stamp_file.record_commit(second).unwrap();
        assert!(matches!(open(first), Evidence::RolledBack));
        assert!(matches!(open(None), Evidence::Absent));
    }

    #[test]
    fn proof_follows_the_router_to_another_directory_and_another_name() {
        let (directories, secret) =
            ([(); 2].map(|()| tempfile::tempdir().unwrap()), Secret::generate());
        let [former, moved] =
            directories.each_ref().map(|path| create_location(path.path(), &secret));
        let former_stamps = record_commit(&mut former.create_file().unwrap());
        let Evidence::Current(mut stamp_file) = moved.open_file(former_stamps) else {
            panic!("a moved directory has lost its proof")
        };
        let stamps = record_commit(&mut stamp_file);
        assert!(matches!(former.open_file(former_stamps), Evidence::RolledBack));
        let renamed = create_location(directories[1].path(), &Secret::generate());
        assert!(matches!(renamed.open_file(stamps), Evidence::Current(_)));
    }

    #[test]
    fn bootstrap_file_proves_nothing_once_the_router_has_had_a_stamp() {
        let directory = tempfile::tempdir().unwrap();
        let location = create_location(directory.path(), &Secret::generate());
        let name = &format!("{:016x}", rand::random::<u64>());
        assert!(!location.take_bootstrap_file(name));
        location.create_bootstrap_file(name).unwrap();
        assert!(!location.path.exists() && location.take_bootstrap_file(name));
        // The router's user cannot remove root's file.
        location.create_bootstrap_file(name).unwrap();
        location.create_file().unwrap();
        assert!(!location.take_bootstrap_file(name));
    }

    #[test]
    fn stamp_file_belongs_to_the_owner_of_the_directory() {
        let directory = tempfile::tempdir().unwrap();
        // Only root can change the owner, or write the stamp file of another user's directory.
        std::os::unix::fs::chown(&directory, Some(65534), None).ok();
        let location = create_location(directory.path(), &Secret::generate());
        let actual = location.create_file().unwrap().file.metadata().unwrap().uid();
        assert_eq!(actual, fs::metadata(&directory).unwrap().uid());
    }

    #[test]
    fn removes_the_stamp_file_of_a_deleted_directory() {
        let [deleted, kept] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [orphan, other] =
            [&deleted, &kept].map(|path| create_location(path.path(), &Secret::generate()));
        let stamp_file = orphan.create_file().unwrap();
        drop(deleted);
        other.create_file().unwrap();
        assert!(orphan.path.exists());
        stamp_file.file.set_modified(SystemTime::now() - MIN_ORPHAN_AGE).unwrap();
        other.create_file().unwrap();
        assert!(!orphan.path.exists());
    }
}
