//! The keys that an archive node's store has had, which are remembered outside the store.
//!
//! A store that is erased continues under a new key. Routers would await the old one after every
//! reboot and in every restore, so the node names it until they have retired it. With it goes its
//! last log position, which shows whether the routers were rolled back past a confirmed command.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
};

use blindcast_format::{PublicKey, Signed, SigningKey};
use blindcast_process::files::{read_json, write_json};
use blindcast_protocol::archive::PolledPosition;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use crate::volume::get_state_directory;

/// Former keys that are kept, which bounds the length of a poll.
const MAX_FORMER_KEY_COUNT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct KeyRecord {
    /// The current key is the first.
    keys: Vec<Signed<PolledPosition>>,
    /// The current key was created at this location. A store that arrives with its key shows
    /// nothing about the fate of the former ones.
    is_successor: bool,
    /// The catalog file that ends at the current key's position.
    #[serde(default)]
    last_file_name: Option<String>,
}

/// Clones share their content.
#[derive(Clone, Default)]
pub(crate) struct KeyHistory {
    path: Option<PathBuf>,
    record: Arc<Mutex<KeyRecord>>,
    has_write_failed: Arc<AtomicBool>,
}

impl KeyHistory {
    /// `directory` is `None` if `store` is a bucket's URL.
    pub(crate) fn load(store: &str, directory: Option<&Path>) -> Self {
        let location = match directory {
            Some(directory) => format!("{:?}", std::path::absolute(directory).ok()),
            None => format!("{store} {:?}", ["AWS_ENDPOINT", "AWS_ENDPOINT_URL"].map(env::var_os)),
        };
        let name = format!("archives/{:.32}-v1.json", blake3::hash(location.as_bytes()).to_hex());
        Self::read_file(get_state_directory().join(name))
    }

    fn read_file(path: PathBuf) -> Self {
        let mut record: KeyRecord = read_record(&path).unwrap_or_default();
        // The current key of another location belongs to a store that was moved, not erased.
        for (_, other) in read_other_histories(&path) {
            if let Some(moved) = other.keys.first() {
                record.keys.retain(|key| key.get_signer() != moved.get_signer());
            }
        }
        let record = Arc::new(Mutex::new(record));
        Self { path: Some(path), record, has_write_failed: Arc::default() }
    }

    fn lock_keys(&self) -> MutexGuard<'_, KeyRecord> {
        self.record.lock().expect("no holder of the lock panics")
    }

    async fn update_keys(&self, update: impl FnOnce(&mut KeyRecord) + Send + 'static) {
        let history = self.clone();
        let write = move || {
            let mut keys = history.lock_keys();
            update(&mut keys);
            let Some(path) = &history.path else { return };
            let result = fs::create_dir_all(path.with_file_name("")).map_err(anyhow::Error::from);
            if let Err(error) = result.and_then(|()| write_json(path, &*keys)) {
                // An outdated position would hide a rollback past the later commands.
                fs::remove_file(path).ok();
                if !history.has_write_failed.swap(true, Ordering::Relaxed) {
                    tracing::info!(?path, %error, "a restart will not detect an erased store");
                }
            }
        };
        spawn_blocking(write).await.ok();
    }

    /// Makes the signer the current key. Call it before the poll that confirms `position`, at which
    /// the file `file_name` ends.
    pub(crate) async fn record_position(
        &self,
        position: Signed<PolledPosition>,
        file_name: Option<String>,
    ) {
        self.set_current_key(position, file_name, false).await;
    }

    pub(crate) fn get_last_file_name(&self) -> Option<String> {
        self.lock_keys().last_file_name.clone()
    }

    /// Records that the store had no identity, and has taken `key`.
    pub(crate) async fn record_new_key(&self, key: &SigningKey) {
        self.set_current_key(key.sign(PolledPosition(None)), None, true).await;
    }

    async fn set_current_key(
        &self,
        position: Signed<PolledPosition>,
        file_name: Option<String>,
        is_new: bool,
    ) {
        let current = self.lock_keys().keys.first().cloned();
        let key = position.get_signer();
        if current.as_ref() != Some(&position) || self.get_last_file_name() != file_name {
            self.update_keys(move |KeyRecord { keys, is_successor, last_file_name }| {
                *last_file_name = file_name;
                let is_known = keys.iter().any(|other| other.get_signer() == key);
                *is_successor = is_new || (*is_successor && is_known);
                keys.retain(|other| other.get_signer() != position.get_signer());
                keys.truncate(MAX_FORMER_KEY_COUNT);
                keys.insert(0, position);
            })
            .await;
        }
        if current.is_none_or(|current| current.get_signer() != key)
            && let Some(path) = self.path.clone()
        {
            spawn_blocking(move || remove_key_from_other_histories(&path, key)).await.ok();
        }
    }

    pub(crate) fn list_former_keys(&self) -> Vec<Signed<PolledPosition>> {
        self.lock_keys().keys.iter().skip(1).cloned().collect()
    }

    pub(crate) fn is_successor(&self) -> bool {
        self.lock_keys().is_successor
    }

    /// Call it if `key` belongs to another node, so that this one never has it retired.
    pub(crate) async fn forget_key(&self, key: PublicKey) {
        self.update_keys(move |record| record.keys.retain(|other| other.get_signer() != key)).await;
    }

    pub(crate) async fn forget_former_keys(&self) {
        self.update_keys(|record| record.keys.truncate(1)).await;
    }
}

/// Also reads the records of 0.3.0, whose positions have an optional `mac` instead of a `proof`.
/// Both have the same signed encoding.
fn read_record(path: &Path) -> anyhow::Result<KeyRecord> {
    let mut record: Value = read_json(path)?;
    let keys = record.get_mut("keys").and_then(Value::as_array_mut).into_iter().flatten();
    for position in keys.filter_map(|key| key.get_mut("value")?.as_object_mut()) {
        if let Some(mac) = position.remove("mac") {
            let proof = if mac.is_null() { json!("Absent") } else { json!({ "Mac": mac }) };
            position.insert("proof".to_owned(), proof);
        }
    }
    Ok(serde_json::from_value(record)?)
}

fn read_other_histories(path: &Path) -> Vec<(PathBuf, KeyRecord)> {
    let entries = fs::read_dir(path.with_file_name("")).into_iter().flatten().flatten();
    // A kill can leave the temporary file of a write, whose name starts with a dot.
    let entries = entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let paths = entries.map(|entry| entry.path()).filter(|other| other != path);
    paths.filter_map(|other| read_record(&other).ok().map(|keys| (other, keys))).collect()
}

/// Leaves `path` as the only location whose current key is `key`.
fn remove_key_from_other_histories(path: &Path, key: PublicKey) {
    for (other_path, KeyRecord { keys, .. }) in read_other_histories(path) {
        if let [current, former_keys @ ..] = &keys[..]
            && current.get_signer() == key
            && let record = (KeyRecord { keys: former_keys.to_vec(), ..KeyRecord::default() })
            && let Err(error) = write_json(&other_path, &record)
        {
            tracing::info!(?other_path, %error, "a restart will not detect an erased store");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn key_of_a_store_at_another_path_is_no_former_key() {
        let directory = tempfile::tempdir().unwrap();
        let read_history = |name| KeyHistory::read_file(directory.path().join(name));
        let [erased, moved, current] =
            [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]).sign(PolledPosition(None)));
        for (name, key) in [("first", &erased), ("first", &moved), ("second", &moved)] {
            read_history(name).record_position(key.clone(), None).await;
        }
        let history = read_history("first");
        history.record_position(current, None).await;
        assert_eq!(history.list_former_keys(), [erased]);
    }

    #[test]
    fn record_of_0_3_0_keeps_its_signature() {
        /// The encoding of `PolledPosition` in that release.
        #[derive(Serialize)]
        struct Position {
            cluster: blindcast_format::ClusterId,
            history: u64,
            index: u64,
            entry_hash: Option<u64>,
            term_id: Option<u64>,
            last_command: Option<()>,
            mac: Option<[u8; 16]>,
        }
        #[derive(Serialize)]
        struct Polled(Option<Position>);
        impl blindcast_format::Signable for Polled {
            const DOMAIN: &'static str = PolledPosition::DOMAIN;
        }
        let directory = tempfile::tempdir().unwrap();
        let keys = [None, Some([7; 16])].map(|mac| {
            SigningKey::from_seed(&[1; 32]).sign(Polled(Some(Position {
                cluster: blindcast_format::ClusterId([1; 16]),
                history: 2,
                index: 3,
                entry_hash: Some(4),
                term_id: Some(5),
                last_command: None,
                mac,
            })))
        });
        let path = directory.path().join("first");
        write_json(&path, &json!({ "keys": keys, "is_successor": true })).unwrap();
        let keys = read_record(&path).unwrap().keys;
        assert_eq!(keys.iter().filter(|key| key.verify().is_ok()).count(), 2);
    }

    #[tokio::test]
    async fn temporary_file_is_no_record_of_another_location() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("first");
        let [erased, current] =
            [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]).sign(PolledPosition(None)));
        KeyHistory::read_file(path.clone()).record_position(erased.clone(), None).await;
        fs::copy(&path, directory.path().join(".tmpABCDEF")).unwrap();
        let history = KeyHistory::read_file(path);
        history.record_position(current, None).await;
        assert_eq!(history.list_former_keys(), [erased]);
    }

    #[tokio::test]
    async fn key_of_a_store_that_was_moved_and_then_erased_is_a_former_key() {
        for names in [&["first", "second"][..], &["first", "second", "first"]] {
            let directory = tempfile::tempdir().unwrap();
            let read_history = |name| KeyHistory::read_file(directory.path().join(name));
            let [erased, current] =
                [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]).sign(PolledPosition(None)));
            for name in names {
                read_history(name).record_position(erased.clone(), None).await;
            }
            let history = read_history(names.last().unwrap());
            history.record_position(current, None).await;
            assert_eq!(history.list_former_keys(), [erased], "{names:?}");
        }
    }
}
