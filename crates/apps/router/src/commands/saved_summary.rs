//! The latest summary of the catalog that the operator has seen, in a file beside the credentials.
//!
//! An archive node that is retired while it is stopped still has a catalog that lists it as
//! enrolled. Once the routers' disks are lost, only this file keeps a restore from ending on that.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use blindcast_catalog::SavedSummary;
use blindcast_process::files::{read_json, write_json};

use super::{options::load_client, report::Report};

/// The list of retired archives that 0.3.0 kept. Its other list affected no restore.
const RETIREMENTS_FILE_NAME: &str = "retired-archives-v1.json";
const REHEARSALS_FILE_NAME: &str = "rehearsed-retirements-v1.json";

/// Bounds the delay of a command that has already succeeded.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn get_summary_path(operator_path: &Path) -> PathBuf {
    operator_path.with_extension("summary-v1.json")
}

pub(super) fn read_saved_summary(operator_path: &Path) -> anyhow::Result<Option<SavedSummary>> {
    let path = get_summary_path(operator_path);
    let list_path = operator_path.with_file_name(RETIREMENTS_FILE_NAME);
    Ok(if fs::exists(&path)? {
        Some(read_json(&path)?)
    } else if fs::exists(&list_path)? {
        Some(SavedSummary::from_retired_archives(read_json(&list_path)?))
    } else {
        None
    })
}

/// Excludes concurrent commands, unless the file system cannot lock a directory.
fn lock_directory(operator_path: &Path) -> Option<fs::File> {
    let directory = fs::File::open(std::path::absolute(operator_path).ok()?.parent()?).ok()?;
    directory.lock().ok().map(|()| directory)
}

async fn update_saved_summary(operator_path: &Path) -> anyhow::Result<()> {
    let _lock = lock_directory(operator_path);
    // The running cluster's summary replaces a damaged file.
    let saved = read_saved_summary(operator_path).unwrap_or_default();
    let client = load_client(operator_path)?;
    let request = client.fetch_summary(saved.as_ref().map(|saved| saved.head));
    let (summary, is_later) = tokio::time::timeout(REQUEST_TIMEOUT, request).await??;
    let saved_retirements = saved.as_ref().map(|saved| saved.retirements.clone());
    let has_new_retirements = saved_retirements.unwrap_or_default() != summary.retirements;
    if !has_new_retirements && (!is_later || saved.is_none_or(|saved| saved == summary)) {
        return Ok(());
    }
    anyhow::ensure!(
        is_later,
        "it has later commands than the running cluster; if those are given up, move it away"
    );
    if let Err(error) = write_json(&get_summary_path(operator_path), &summary) {
        // A read-only directory is worth a message only once the archives have changed.
        return if has_new_retirements { Err(error) } else { Ok(()) };
    }
    for name in [RETIREMENTS_FILE_NAME, REHEARSALS_FILE_NAME] {
        fs::remove_file(operator_path.with_file_name(name)).ok();
    }
    Ok(())
}

/// Saves the running cluster's summary if it supersedes the saved one. The command has already
/// taken effect, so a failure is added to `report`.
pub(super) async fn save_summary(operator_path: &Path, report: &mut Report) {
    if let Err(error) = update_saved_summary(operator_path).await {
        report.text += &format!(
            "\nA later restore may not know the current archive nodes, because {} was not updated: \
             {error:#}",
            get_summary_path(operator_path).display()
        );
        report.json["record_error"] = format!("{error:#}").into();
    }
}

#[cfg(test)]
mod tests {
    use blindcast_catalog::Command;
    use blindcast_format::PublicKey;

    use super::*;
    use crate::{OperatorConfig, test_cluster::TestCluster};

    #[test]
    fn summary_is_fetched_only_after_a_concurrent_command_has_saved_its_own() {
        let TestCluster { routers: [router], router_urls, runtime, .. } = &TestCluster::start();
        let (replica, directory) = (&router.server.replica, tempfile::tempdir().unwrap());
        let path = &directory.path().join("operator.toml");
        let config = OperatorConfig {
            router_urls: router_urls.to_vec(),
            operator_secret: replica.config.cluster_secret.clone(),
            trusted_certificates_file: None,
        };
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        let enroll_archive = |byte| {
            let command =
                Command::EnrollArchive { key: PublicKey([byte; 32]), name: String::new() };
            runtime.block_on(replica.propose(command)).unwrap();
        };
        enroll_archive(1);
        let lock = lock_directory(path).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| runtime.block_on(update_saved_summary(path)).unwrap());
            std::thread::sleep(Duration::from_secs(1));
            enroll_archive(2);
            drop(lock);
        });
        assert_eq!(read_saved_summary(path).unwrap().unwrap().retirements.len(), 2);
    }
}
