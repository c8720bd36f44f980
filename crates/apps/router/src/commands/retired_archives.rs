//! The archives that the operator has retired, in a file beside the operator's credentials.
//!
//! A node that is retired while it is stopped still has a catalog that lists it as enrolled. Once
//! the routers' disks are lost, only this file keeps a restore from ending on that catalog.

use std::{collections::BTreeSet, fs, path::Path, time::Duration};

use blindcast_format::PublicKey;
use blindcast_process::files::{read_json, write_json};

use super::{options::load_client, report::Report};
use crate::{RouterConfig, restore::RETIRED_ARCHIVES_FILE_NAME};

/// The archives that only rehearsals have skipped. Such a cluster may yet replace the running one.
const REHEARSED_RETIREMENTS_FILE_NAME: &str = "rehearsed-retirements-v1.json";

/// Bounds the delay of a command that needs no router.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

fn read_keys(operator_path: &Path, file_name: &str) -> anyhow::Result<BTreeSet<PublicKey>> {
    let path = std::path::absolute(operator_path)?.with_file_name(file_name);
    if fs::exists(&path)? { read_json(&path) } else { Ok(BTreeSet::new()) }
}

pub(super) fn read_retired_archives(operator_path: &Path) -> anyhow::Result<BTreeSet<PublicKey>> {
    read_keys(operator_path, RETIRED_ARCHIVES_FILE_NAME)
}

/// Excludes concurrent commands, unless the file system cannot lock a directory.
fn lock_directory(operator_path: &Path) -> Option<fs::File> {
    let directory = fs::File::open(std::path::absolute(operator_path).ok()?.parent()?).ok()?;
    directory.lock().ok().map(|()| directory)
}

/// The caller holds the directory's lock.
fn update_list(
    operator_path: &Path,
    file_name: &str,
    key: PublicKey,
    is_listed: bool,
) -> anyhow::Result<()> {
    let mut keys = read_keys(operator_path, file_name)?;
    let is_changed = if is_listed { keys.insert(key) } else { keys.remove(&key) };
    let path = std::path::absolute(operator_path)?.with_file_name(file_name);
    if is_changed { write_json(&path, &keys) } else { Ok(()) }
}

fn write_retirement(operator_path: &Path, key: PublicKey, is_retired: bool) -> anyhow::Result<()> {
    update_list(operator_path, RETIRED_ARCHIVES_FILE_NAME, key, is_retired)?;
    update_list(operator_path, REHEARSED_RETIREMENTS_FILE_NAME, key, false)
}

pub(super) fn record_retirement(
    operator_path: &Path,
    key: PublicKey,
    is_retired: bool,
    report: &mut Report,
) {
    let _lock = lock_directory(operator_path);
    report_failure(write_retirement(operator_path, key, is_retired), key, report);
}

/// Returns whether the operator's file leads to a running cluster that a restore with `config` neither
/// stops nor replaces. A cluster that does not answer may be lost, so the restore is then real.
pub(super) async fn is_rehearsal(operator_path: &Path, config: &RouterConfig) -> bool {
    let compare_clusters = async {
        let (client, url) = (load_client(operator_path)?, config.to_record()?.url);
        client.is_separate_cluster(&url, &config.cluster_secret).await
    };
    compare_clusters.await.unwrap_or(false)
}

pub(super) fn record_rehearsed_retirement(
    operator_path: &Path,
    key: PublicKey,
    report: &mut Report,
) {
    let _lock = lock_directory(operator_path);
    let result = update_list(operator_path, REHEARSED_RETIREMENTS_FILE_NAME, key, true);
    report_failure(result, key, report);
}

pub(super) fn has_rehearsed_retirements(operator_path: &Path) -> bool {
    read_keys(operator_path, REHEARSED_RETIREMENTS_FILE_NAME).is_ok_and(|keys| !keys.is_empty())
}

/// Records the retirements that are in effect in the cluster of the operator's file. They include
/// those of 0.2.0, of other machines, of routers and of a rehearsal that has become that cluster.
pub(super) async fn import_retirements(operator_path: &Path, report: &mut Report) {
    // Taken before the listing, so that a concurrent readmission is recorded last.
    let _lock = lock_directory(operator_path);
    let listing = async { load_client(operator_path)?.list_archives().await };
    if let Ok(Ok(archives)) = tokio::time::timeout(LISTING_TIMEOUT, listing).await {
        for archive in archives.iter().filter(|archive| archive.is_retired) {
            report_failure(write_retirement(operator_path, archive.key, true), archive.key, report);
        }
    }
}

/// The change has already taken effect, so a failure is added to `report`.
fn report_failure(result: anyhow::Result<()>, key: PublicKey, report: &mut Report) {
    if let Err(error) = result {
        report.text += &format!(
            "\nA later restore may not know of this change to archive {key}, because it is not \
             recorded beside the operator's file: {error:#}"
        );
        report.json["record_error"] = format!("{error:#}").into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_retirements_are_all_listed() {
        let directory = tempfile::tempdir().unwrap();
        let (path, barrier) =
            (&directory.path().join("operator.toml"), &std::sync::Barrier::new(16));
        std::thread::scope(|scope| {
            for index in 0..16 {
                scope.spawn(move || {
                    let mut report = Report { text: String::new(), json: serde_json::json!({}) };
                    barrier.wait();
                    record_retirement(path, PublicKey([index; 32]), true, &mut report);
                });
            }
        });
        assert_eq!(read_retired_archives(path).unwrap().len(), 16);
    }
}
