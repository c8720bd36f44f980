//! The archives that the operator has retired, in a file beside the operator's credentials.
//!
//! A node that is retired while it is stopped still has a catalog that lists it as enrolled. Once
//! the routers' disks are lost, only this file keeps a restore from ending on that catalog.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use blindcast_format::PublicKey;
use blindcast_process::files::{read_json, write_json};

use super::report::Report;
use crate::restore::RETIRED_ARCHIVES_FILE_NAME;

fn get_list_path(operator_path: &Path) -> anyhow::Result<PathBuf> {
    Ok(std::path::absolute(operator_path)?.with_file_name(RETIRED_ARCHIVES_FILE_NAME))
}

pub(super) fn read_retired_archives(operator_path: &Path) -> anyhow::Result<BTreeSet<PublicKey>> {
    let path = get_list_path(operator_path)?;
    if fs::exists(&path)? { read_json(&path) } else { Ok(BTreeSet::new()) }
}

/// Excludes concurrent commands, unless the file system cannot lock a directory.
fn lock_directory(operator_path: &Path) -> Option<fs::File> {
    let directory = fs::File::open(std::path::absolute(operator_path).ok()?.parent()?).ok()?;
    directory.lock().ok().map(|()| directory)
}

/// The change has already taken effect, so a failure is added to `report`.
pub(super) fn record_retirement(
    operator_path: &Path,
    key: PublicKey,
    is_retired: bool,
    report: &mut Report,
) {
    let _lock = lock_directory(operator_path);
    let result = read_retired_archives(operator_path).and_then(|mut keys| {
        let is_changed = if is_retired { keys.insert(key) } else { keys.remove(&key) };
        if is_changed { write_json(&get_list_path(operator_path)?, &keys) } else { Ok(()) }
    });
    if let Err(error) = result {
        report.text += &format!(
            "\nA later restore may not know of this change to archive {key}, because it is not \
             recorded beside the operator's file: {error:#}"
        );
        report.json["record_error"] = format!("{error:#}").into();
    }
}
