//! The check of P5: no plaintext and no key in what routers and tabs receive, store or log.

use std::{fs, sync::Arc};

use blindcast_native::Tap;
use blindcast_testkit::{EventKind, Plan, Scenario, secrets::SecretScanner};
use walkdir::WalkDir;

use crate::{history::HistoryWriter, process_name::ProcessName, run_directory::RunDirectory};

pub(crate) fn create_tap(scenario: &Scenario, history: HistoryWriter, name: ProcessName) -> Tap {
    let scanner = SecretScanner::new(Plan::new(scenario).list_contents());
    Arc::new(move |message| {
        if let Some(secret) = scanner.find_secret(message) {
            let description = format!("{name} received {secret}");
            history.record(EventKind::SecretExposed { description });
        }
    })
}

/// Searches the data directories and logs, whose processes must have ended.
pub(crate) fn scan_files(
    plan: &Plan,
    directory: &RunDirectory,
    history: &HistoryWriter,
) -> anyhow::Result<()> {
    let scanner = SecretScanner::new(plan.list_contents());
    let roots = [directory.get_node_directory(), directory.get_log_directory()];
    for entry in roots.into_iter().flat_map(WalkDir::new) {
        let entry = entry?;
        if entry.file_type().is_file()
            && let Some(secret) = scanner.find_secret(&fs::read(entry.path())?)
        {
            let description = format!("{} contains {secret}", entry.path().display());
            history.record(EventKind::SecretExposed { description });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use blindcast_testkit::content::CANARY;

    use super::*;
    use crate::history::HistoryReader;

    #[test]
    fn records_plaintext_in_message_and_key_in_file() {
        let scenario =
            Scenario::parse(include_str!("../../../../scenarios/smoke.toml"), &[]).unwrap();
        let plan = Plan::new(&scenario);
        let root = tempfile::tempdir().unwrap();
        let (directory, history_path) =
            (RunDirectory(root.path().into()), root.path().join("history"));
        let history = HistoryWriter::open(&history_path).unwrap();
        let store = directory.get_data_directory(ProcessName::Tab(0));
        fs::create_dir_all(&store).unwrap();
        fs::create_dir_all(directory.get_log_directory()).unwrap();
        fs::write(store.join("clean"), b"ciphertext").unwrap();
        fs::write(store.join("leak"), plan.catalog[0].get_owner().expose_bytes()).unwrap();

        let tap = create_tap(&scenario, history.clone(), ProcessName::Router(0));
        tap(b"ciphertext");
        tap(CANARY);
        scan_files(&plan, &directory, &history).unwrap();
        let entries = HistoryReader::open(&history_path).unwrap().read_new_entries().unwrap();
        let descriptions: Vec<_> =
            entries.iter().map(|entry| format!("{:?}", entry.kind)).collect();
        assert_eq!(descriptions.len(), 2, "{descriptions:?}");
        assert!(descriptions[0].contains("router-0 received plaintext"));
        assert!(descriptions[1].contains("leak contains a root secret"));
    }
}
